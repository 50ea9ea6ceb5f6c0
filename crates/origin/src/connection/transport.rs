//! A connection's record layer in each mode, and its flow-control counters.

use std::collections::VecDeque;

use splitkey_link::frame::{ConnectionId, OriginFrame, Splice};
use splitkey_record::ContentType;
use splitkey_store::{BlobPin, BlobRef};
use splitkey_tls::{
    Established, Handshake, HandshakeProgress, Mode, OrdinarySession, ReadError, RecordReader,
};

use super::{Context, Peer};
use crate::{
    metrics::{METRICS, SentKind},
    tagging::{StreamId, TagPort},
};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Alert {
    CloseNotify = 0,
    UnexpectedMessage = 10,
    BadRecordMac = 20,
    HandshakeFailure = 40,
}

enum Session {
    NotStarted,
    Handshaking(Handshake),
    Split(RecordReader, StreamId),
    Ordinary(OrdinarySession, Mode),
    Failed,
}

/// All lengths count `Raw` bytes and the plaintext of tagged records, as credits do.
pub(crate) struct Transport {
    pub id: ConnectionId,
    session: Session,
    /// Given to the link or to the tag port.
    queued_length: u64,
    /// Given to the link.
    emitted_length: u64,
    /// Written to the client, according to the edge.
    drained_length: u64,
    /// The part of the other lengths that the tag port does not know of.
    handshake_length: u64,
    /// The end offsets of the blob ranges that are queued and not yet fully emitted.
    range_ends: VecDeque<u64>,
}

impl Transport {
    pub(super) fn new(id: ConnectionId) -> Self {
        Self {
            id,
            session: Session::NotStarted,
            queued_length: 0,
            emitted_length: 0,
            drained_length: 0,
            handshake_length: 0,
            range_ends: VecDeque::new(),
        }
    }

    pub(super) fn has_started(&self) -> bool {
        !matches!(self.session, Session::NotStarted)
    }

    pub(super) fn is_established(&self) -> bool {
        matches!(self.session, Session::Split(..) | Session::Ordinary(..))
    }

    pub(super) fn get_mode(&self) -> Mode {
        match self.session {
            Session::Split(..) => Mode::Split,
            Session::Ordinary(_, mode) => mode,
            _ => unreachable!("requests are read only after the handshake"),
        }
    }

    pub(super) fn has_responded(&self) -> bool {
        self.queued_length > self.handshake_length
    }

    pub(super) fn is_flushed(&self) -> bool {
        self.emitted_length == self.queued_length
    }

    /// Whether the edge may still have to fetch a blob that this connection pins.
    pub(super) fn pins_blob(&self, port: &mut TagPort) -> bool {
        matches!(self.session, Session::Split(_, stream) if port.has_undrained_content(stream))
    }

    pub(super) fn get_drained_length(&self) -> u64 {
        self.drained_length
    }

    pub(super) fn get_undrained_length(&self) -> u64 {
        self.queued_length - self.drained_length
    }

    /// Returns the progress, or `None` if the credit goes backwards or exceeds what was emitted.
    pub(super) fn apply_credit(
        &mut self,
        drained_length: u64,
        context: &mut Context,
    ) -> Option<u64> {
        let progress = drained_length.checked_sub(self.drained_length)?;
        self.emitted_length.checked_sub(drained_length)?;
        self.drained_length = drained_length;
        if let Session::Split(_, stream) = self.session {
            context.environment.port.report_drained(
                stream,
                drained_length.saturating_sub(self.handshake_length),
                context.now,
            );
        }
        Some(progress)
    }

    pub(super) fn advance_handshake(
        &mut self,
        ciphertext: &[u8],
        token: u64,
        context: &mut Context,
    ) -> Result<(), String> {
        let handshake = match std::mem::replace(&mut self.session, Session::Failed) {
            Session::NotStarted => Handshake::new(&context.environment.certificates),
            Session::Handshaking(handshake) => handshake,
            _ => unreachable!("a handshake that has ended gets no turn"),
        };
        let (output, progress) = handshake.advance(ciphertext);
        self.write_raw(SentKind::Handshake, &output, context.peer);
        self.handshake_length = self.emitted_length;
        self.session = match progress {
            HandshakeProgress::Failed(error) => return Err(error),
            HandshakeProgress::Incomplete(handshake) => Session::Handshaking(handshake),
            HandshakeProgress::Complete(Established::Ordinary(session, mode)) => {
                Session::Ordinary(session, mode)
            }
            HandshakeProgress::Complete(Established::Split(reader, tagger, key)) => {
                let frame = OriginFrame::KeyGrant {
                    key: &key.into_bytes(),
                    tag_length: tagger.algorithm().tag_length() as u8,
                };
                context
                    .peer
                    .output
                    .push(SentKind::Handshake, self.id, frame);
                Session::Split(
                    reader,
                    context
                        .environment
                        .port
                        .open_stream(tagger, context.peer.tag_link, token),
                )
            }
        };
        if self.is_established() {
            let mode = self.get_mode();
            METRICS.handshakes[mode as usize].inc();
            context
                .peer
                .share
                .update_statistics(|statistics| match mode {
                    Mode::Split => statistics.split_connections += 1,
                    Mode::Passthrough => statistics.passthrough_connections += 1,
                    Mode::Digest => statistics.digest_connections += 1,
                });
        }
        Ok(())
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
            _ => unreachable!("records are read only after the handshake"),
        };
        self.flush_library_output(context.peer);
        result
    }

    /// Sends bytes that the edge does not have.
    pub(super) fn write(&mut self, plaintext: bytes::Bytes, context: &mut Context) {
        match &mut self.session {
            Session::Split(_, stream) => {
                self.queued_length += plaintext.len() as u64;
                context.environment.port.push_literal(*stream, plaintext);
            }
            Session::Ordinary(session, _) => {
                session.write(&plaintext);
                self.flush_library_output(context.peer);
            }
            _ => unreachable!("responses are written only after the handshake"),
        }
    }

    /// Has the bytes that were just written tagged before the other connections' output.
    pub(super) fn prioritize_output(&self, port: &mut TagPort) {
        if let Session::Split(_, stream) = self.session {
            port.prioritize_stream(stream);
        }
    }

    /// Has the edge send a range of a blob.
    pub(super) fn splice(&mut self, pin: BlobPin, offset: u64, length: u64, context: &mut Context) {
        let Session::Split(_, stream) = self.session else {
            unreachable!("only split mode splices");
        };
        self.queued_length += length;
        self.range_ends.push_back(offset + length);
        context
            .environment
            .port
            .push_blob_range(stream, pin, offset, length);
    }

    pub(super) fn write_alert(&mut self, alert: Alert, context: &mut Context) {
        let level = if alert == Alert::CloseNotify { 1 } else { 2 };
        match &mut self.session {
            Session::Split(_, stream) => {
                self.queued_length += 2;
                context
                    .environment
                    .port
                    .push_alert(*stream, [level, alert as u8]);
            }
            Session::Ordinary(session, _) if alert == Alert::CloseNotify => {
                session.write_close_notify();
                self.flush_library_output(context.peer);
            }
            // The library has sent its own fatal alert.
            Session::Ordinary(..) | Session::Failed => {}
            Session::NotStarted | Session::Handshaking(_) => {
                self.session = Session::Failed;
                let record = [ContentType::Alert as u8, 3, 3, 0, 2, level, alert as u8];
                self.write_raw(SentKind::Handshake, &record, context.peer);
            }
        }
    }

    fn flush_library_output(&mut self, peer: &mut Peer) {
        if let Session::Ordinary(session, mode) = &mut self.session {
            let kind = if *mode == Mode::Digest {
                SentKind::Digest
            } else {
                SentKind::Passthrough
            };
            let output = session.take_output();
            self.write_raw(kind, &output, peer);
        }
    }

    fn write_raw(&mut self, kind: SentKind, bytes: &[u8], peer: &mut Peer) {
        if !bytes.is_empty() {
            self.queued_length += bytes.len() as u64;
            self.emit(kind, OriginFrame::Raw(bytes), bytes.len(), peer);
        }
    }

    pub fn emit_splice(
        &mut self,
        blob: BlobRef,
        offset: u64,
        length: u32,
        tags: &[u8],
        peer: &mut Peer,
    ) {
        let range_end = self.range_ends[0];
        if offset + u64::from(length) == range_end {
            self.range_ends.pop_front();
        }
        peer.offloaded_length += u64::from(length);
        let frame = OriginFrame::Splice(Splice {
            blob,
            offset,
            length,
            range_end,
            tags,
        });
        self.emit(SentKind::Tag, frame, length as usize, peer);
    }

    /// Gives the link a frame that stands for `length` of the queued bytes.
    #[inline]
    pub fn emit(&mut self, kind: SentKind, frame: OriginFrame, length: usize, peer: &mut Peer) {
        self.emitted_length += length as u64;
        peer.output.push(kind, self.id, frame);
    }

    /// Discards the connection's keys.
    pub fn close(self, port: &mut TagPort) {
        if let Session::Split(_, stream) = self.session {
            port.close_stream(stream);
        }
    }
}
