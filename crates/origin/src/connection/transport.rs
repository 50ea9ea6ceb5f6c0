//! An established connection's record layer in each mode, and its flow-control counters.

use splitkey_link::frame::{ConnectionId, MAX_ORIGIN_PAYLOAD, OriginFrame};
use splitkey_store::BlobPin;
use splitkey_tagging::{StreamId, TagHandle};
use splitkey_tls::{Mode, OrdinarySession, ReadError, RecordReader};

use super::{Context, Peer, RecordOutput, Transition, output::OutputLengths};
use crate::metrics::{METRICS, SentKind};

pub(super) const ALERT_LENGTH: u64 = 2;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Alert {
    CloseNotify = 0,
    UnexpectedMessage = 10,
    BadRecordMac = 20,
    HandshakeFailure = 40,
}

impl Alert {
    /// Returns the level and the description.
    pub fn to_bytes(self) -> [u8; 2] {
        [if self == Self::CloseNotify { 1 } else { 2 }, self as u8]
    }
}

enum Session {
    Split(RecordReader, StreamId),
    Ordinary(OrdinarySession, Mode),
}

pub(crate) struct Transport {
    pub output: RecordOutput,
    session: Session,
    /// The part of the output that the tag handle does not know of.
    handshake_length: u64,
}

impl Transport {
    /// In `split` mode, grants the encryption key to the edge and gives the tagger to the tag handle.
    pub(super) fn open(
        id: ConnectionId,
        session: splitkey_tls::Established,
        lengths: OutputLengths,
        token: u64,
        context: &mut Context,
    ) -> Self {
        let peer = &mut *context.peer;
        let session = match session {
            splitkey_tls::Established::Ordinary(session, mode) => Session::Ordinary(session, mode),
            splitkey_tls::Established::Split(reader, tagger, key) => {
                let frame = OriginFrame::KeyGrant {
                    key: &key.into_bytes(),
                    tag_length: tagger.algorithm().tag_length() as u8,
                };
                peer.output.push(SentKind::Handshake, id, frame);
                let handle = &mut context.environment.handle;
                Session::Split(reader, handle.open_stream(tagger, peer.tag_link, token))
            }
        };
        let transport = Self {
            output: RecordOutput {
                id,
                lengths,
                range_ends: Default::default(),
            },
            session,
            handshake_length: lengths.emitted,
        };
        let mode = transport.get_mode();
        METRICS.handshakes[mode as usize].inc();
        peer.share.update_statistics(|statistics| match mode {
            Mode::Split => statistics.split_connections += 1,
            Mode::Passthrough => statistics.passthrough_connections += 1,
            Mode::Digest => statistics.digest_connections += 1,
        });
        transport
    }

    pub(super) fn get_mode(&self) -> Mode {
        match self.session {
            Session::Split(..) => Mode::Split,
            Session::Ordinary(_, mode) => mode,
        }
    }

    /// Returns the stream that [`Self::splice`] needs, which only `split` mode has.
    pub(super) fn get_stream(&self) -> Option<StreamId> {
        match self.session {
            Session::Split(_, stream) => Some(stream),
            Session::Ordinary(..) => None,
        }
    }

    /// Whether the session has discarded output, so that the connection must be aborted.
    pub(super) fn has_failed(&self) -> bool {
        matches!(&self.session, Session::Ordinary(session, _) if session.has_failed())
    }

    /// Returns what the session holds for input that has not become plaintext.
    pub(super) fn estimate_input_memory(&self) -> usize {
        match &self.session {
            Session::Split(reader, _) => reader.estimate_memory(),
            Session::Ordinary(session, _) => session.estimate_memory(),
        }
    }

    pub(super) fn has_responded(&self) -> bool {
        self.output.lengths.queued > self.handshake_length
    }

    pub(super) fn is_flushed(&self) -> bool {
        self.output.lengths.emitted == self.output.lengths.queued
    }

    pub(super) fn has_unemitted_content(&self) -> bool {
        !self.output.range_ends.is_empty()
    }

    /// Whether the edge may still have to fetch a blob that this connection pins.
    pub(super) fn pins_blob(&self, handle: &mut TagHandle) -> bool {
        matches!(self.session, Session::Split(_, stream) if handle.has_undrained_content(stream))
    }

    pub(super) fn get_queued_length(&self) -> u64 {
        self.output.lengths.queued
    }

    pub(super) fn get_emitted_length(&self) -> u64 {
        self.output.lengths.emitted
    }

    pub(super) fn get_drained_length(&self) -> u64 {
        self.output.lengths.drained
    }

    pub(super) fn get_undrained_length(&self) -> u64 {
        self.output.lengths.queued - self.output.lengths.drained
    }

    /// Returns the progress.
    pub(super) fn apply_credit(
        &mut self,
        drained_length: u64,
        context: &mut Context,
    ) -> Transition<u64> {
        let progress = self.output.lengths.apply_credit(drained_length)?;
        if let Session::Split(_, stream) = self.session {
            context.environment.handle.report_drained(
                stream,
                drained_length.saturating_sub(self.handshake_length),
                context.now,
            );
        }
        Ok(progress)
    }

    pub(super) fn read(
        &mut self,
        ciphertext: &[u8],
        plaintext: &mut Vec<u8>,
        context: &mut Context,
    ) -> Result<(), ReadError> {
        let result = match &mut self.session {
            Session::Split(reader, _) => return reader.read(ciphertext, plaintext),
            Session::Ordinary(session, _) => session.read(ciphertext, plaintext),
        };
        self.flush_library_output(context.peer);
        result
    }

    /// Sends bytes that the edge does not have.
    pub(super) fn write(&mut self, plaintext: bytes::Bytes, context: &mut Context) {
        match &mut self.session {
            Session::Split(_, stream) => {
                self.output.lengths.queued += plaintext.len() as u64;
                context.environment.handle.push_literal(*stream, plaintext);
            }
            Session::Ordinary(session, _) => {
                session.write(&plaintext);
                self.flush_library_output(context.peer);
            }
        }
    }

    /// Has the bytes that were just written tagged before the other connections' output.
    pub(super) fn prioritize_output(&self, handle: &mut TagHandle) {
        if let Session::Split(_, stream) = self.session {
            handle.prioritize_stream(stream);
        }
    }

    /// Has the edge send a range of a blob.
    pub(super) fn splice(
        &mut self,
        stream: StreamId,
        pin: BlobPin,
        offset: u64,
        length: u64,
        context: &mut Context,
    ) {
        self.start_range(offset + length);
        self.splice_slice(stream, pin, offset, length, context);
    }

    /// Announces a range of a blob that ends at `end_offset`, so that the edge fills it as one.
    pub(super) fn start_range(&mut self, end_offset: u64) {
        self.output.range_ends.push_back(end_offset);
    }

    /// Has the edge send the next part of the range that was started last.
    pub(super) fn splice_slice(
        &mut self,
        stream: StreamId,
        pin: BlobPin,
        offset: u64,
        length: u64,
        context: &mut Context,
    ) {
        self.output.lengths.queued += length;
        context
            .environment
            .handle
            .push_blob_range(stream, pin, offset, length);
    }

    pub(super) fn write_alert(&mut self, alert: Alert, context: &mut Context) {
        match &mut self.session {
            Session::Split(_, stream) => {
                self.output.lengths.queued += ALERT_LENGTH;
                context
                    .environment
                    .handle
                    .push_alert(*stream, alert.to_bytes());
            }
            Session::Ordinary(session, _) if alert == Alert::CloseNotify => {
                session.write_close_notify();
                self.flush_library_output(context.peer);
            }
            // The library has sent its own fatal alert.
            Session::Ordinary(..) => {}
        }
    }

    fn flush_library_output(&mut self, peer: &mut Peer) {
        if let Session::Ordinary(session, mode) = &mut self.session {
            let kind = if *mode == Mode::Digest {
                SentKind::Digest
            } else {
                SentKind::Passthrough
            };
            for output in session.take_output().chunks(MAX_ORIGIN_PAYLOAD) {
                self.output.lengths.add_raw(output.len());
                peer.output
                    .push(kind, self.output.id, OriginFrame::Raw(output));
            }
        }
    }

    /// Discards the connection's keys.
    pub fn close(self, handle: &mut TagHandle) {
        if let Session::Split(_, stream) = self.session {
            handle.close_stream(stream);
        }
    }
}
