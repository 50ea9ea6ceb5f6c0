//! Counts what a connection has queued and emitted, and checks the edge's credits against it.

use std::collections::VecDeque;

use splitkey_link::frame::{ConnectionId, OriginFrame, Splice};
use splitkey_store::BlobRef;

use super::{Peer, Transition, abort};
use crate::metrics::SentKind;

/// Counts `Raw` bytes and the plaintext of tagged records, as credits do.
#[derive(Clone, Copy, Default)]
pub(super) struct OutputLengths {
    /// Given to the link or to the tag handle.
    pub queued: u64,
    /// Given to the link.
    pub emitted: u64,
    /// Written to the client, according to the edge.
    pub drained: u64,
}

impl OutputLengths {
    /// Counts bytes that go straight to the link.
    pub fn add_raw(&mut self, length: usize) {
        self.queued += length as u64;
        self.emitted += length as u64;
    }

    /// Returns the progress. Fails if the credit goes backwards or exceeds what was emitted.
    pub fn apply_credit(&mut self, drained_length: u64) -> Transition<u64> {
        if !(self.drained..=self.emitted).contains(&drained_length) {
            return abort("false_credit");
        }
        Ok(drained_length - std::mem::replace(&mut self.drained, drained_length))
    }
}

/// Turns a connection's tagged records into frames.
pub(crate) struct RecordOutput {
    pub(super) id: ConnectionId,
    pub(super) lengths: OutputLengths,
    /// The end offsets of the blob ranges that are queued and not yet fully emitted.
    pub(super) range_ends: VecDeque<u64>,
}

impl RecordOutput {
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
            splitkey_link::release_spare_capacity(&mut self.range_ends);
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
        self.lengths.emitted += length as u64;
        peer.output.push(kind, self.id, frame);
    }
}
