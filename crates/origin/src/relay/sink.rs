//! Turns the tag handle's output into frames.

use bytes::Bytes;
use slab::Slab;
use slotmap::{KeyData, SlotMap};
use splitkey_link::frame::{CloseReason, OriginFrame};
use splitkey_record::ContentType;
use splitkey_store::BlobRef;
use splitkey_tagging::{ContentError, TagSink};

use super::{
    engine::{ConnectionKey, LinkIndex},
    link::Link,
};
use crate::{
    connection::{Connection, Peer, RecordOutput, Transition, abort},
    metrics::SentKind,
};

/// Up to this many bytes of tags that can wait are written with the link's next input or tick. A
/// write costs as much as tagging 100 KiB.
const MAX_DEFERRED_LENGTH: usize = 32 << 10;

pub(super) struct FrameSink<'a> {
    pub links: &'a mut Slab<Link>,
    pub connections: &'a mut SlotMap<ConnectionKey, (LinkIndex, Connection)>,
    pub dirty_links: &'a mut Vec<LinkIndex>,
    /// The connections to poll or to close once the handle is no longer borrowed.
    pub transitions: Vec<(ConnectionKey, Transition)>,
    pub has_failure: bool,
    pub now: std::time::Instant,
}

impl FrameSink<'_> {
    #[inline]
    fn emit(
        &mut self,
        token: u64,
        can_wait: bool,
        emit_frame: impl FnOnce(&mut RecordOutput, &mut Peer),
    ) {
        let (index, connection) = &mut self.connections[KeyData::from_ffi(token).into()];
        let Some(output) = connection.get_record_output() else {
            return;
        };
        let link = &mut self.links[*index];
        emit_frame(output, &mut link.peer);
        if let Some(established) = connection.get_established() {
            established.update_trace(self.now);
        }
        let is_deferred = can_wait && link.peer.output.get_unsent().len() < MAX_DEFERRED_LENGTH;
        if !is_deferred && !std::mem::replace(&mut link.is_dirty, true) {
            self.dirty_links.push(*index);
        }
    }

    fn push_transition(&mut self, token: u64, transition: Transition) {
        self.transitions
            .push((KeyData::from_ffi(token).into(), transition));
    }
}

impl TagSink for FrameSink<'_> {
    fn on_literal(&mut self, token: u64, content_type: ContentType, plaintext: &[u8], tag: &[u8]) {
        self.emit(token, false, |output, peer| {
            let packed = (peer.literal_encoder.as_mut())
                .filter(|_| content_type == ContentType::ApplicationData)
                .map(|encoder| encoder.encode_literal(plaintext));
            let frame = match &packed {
                Some(packed) => OriginFrame::PackedLiteral { tag, packed },
                None => OriginFrame::Literal {
                    content_type: content_type as u8,
                    tag,
                    plaintext,
                },
            };
            output.emit(SentKind::Literal, frame, plaintext.len(), peer)
        });
    }

    fn on_splice(
        &mut self,
        token: u64,
        blob: BlobRef,
        offset: u64,
        length: u32,
        tags: &[u8],
        can_wait: bool,
    ) {
        self.emit(token, can_wait, |output, peer| {
            let backlog_length = peer.output.get_unsent().len();
            output.emit_splice(blob, offset, length, tags, peer);
            // A worker's own fragments have one chunk at most.
            if can_wait || length as usize > splitkey_record::CHUNK_LENGTH {
                peer.output.new_bulk_length += peer.output.get_unsent().len() - backlog_length;
            }
        });
    }

    fn on_idle(&mut self, token: u64) {
        self.push_transition(token, Ok(()));
    }

    fn on_failure(&mut self, token: u64, error: &ContentError) {
        if !std::mem::replace(&mut self.has_failure, true) {
            tracing::warn!(%error, "aborting responses whose content cannot be read");
        }
        let transition = match self.connections.get(KeyData::from_ffi(token).into()) {
            Some((_, connection)) if connection.has_descriptor() => Err(CloseReason::Refused),
            Some(_) => abort("content_unavailable"),
            None => return,
        };
        self.push_transition(token, transition);
    }

    fn on_content(&mut self, token: u64, _offset: u64, result: Result<Bytes, ContentError>) {
        match result {
            Ok(content) => {
                if let Some((_, connection)) =
                    self.connections.get_mut(KeyData::from_ffi(token).into())
                    && let Some(established) = connection.get_established()
                {
                    established.handle_content(content);
                    self.push_transition(token, Ok(()));
                }
            }
            Err(error) => self.on_failure(token, &error),
        }
    }
}
