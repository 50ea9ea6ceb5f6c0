//! Turns the tag port's output into frames.

use bytes::Bytes;
use slab::Slab;
use slotmap::{KeyData, SlotMap};
use splitkey_link::frame::OriginFrame;
use splitkey_record::ContentType;
use splitkey_store::BlobRef;

use super::{
    engine::{ConnectionKey, LinkIndex},
    link::Link,
};
use crate::{
    connection::{Connection, Peer, Transport},
    metrics::SentKind,
    tagging::{ContentError, TagSink},
};

pub(super) struct FrameSink<'a> {
    pub links: &'a mut Slab<Link>,
    pub connections: &'a mut SlotMap<ConnectionKey, (LinkIndex, Connection)>,
    pub dirty_links: &'a mut Vec<LinkIndex>,
    /// The connections whose needs must be polled once the port is no longer borrowed.
    pub changed_connections: Vec<ConnectionKey>,
    pub has_failure: bool,
}

impl FrameSink<'_> {
    #[inline]
    fn emit(&mut self, token: u64, emit_frame: impl FnOnce(&mut Transport, &mut Peer)) {
        let (index, connection) = &mut self.connections[KeyData::from_ffi(token).into()];
        let link = &mut self.links[*index];
        emit_frame(&mut connection.transport, &mut link.peer);
        if !std::mem::replace(&mut link.is_dirty, true) {
            self.dirty_links.push(*index);
        }
    }

    fn change_connection(&mut self, token: u64, change: impl FnOnce(&mut Connection)) {
        let key = KeyData::from_ffi(token).into();
        if let Some((_, connection)) = self.connections.get_mut(key) {
            change(connection);
            self.changed_connections.push(key);
        }
    }
}

impl TagSink for FrameSink<'_> {
    fn on_literal(&mut self, token: u64, content_type: ContentType, plaintext: &[u8], tag: &[u8]) {
        let frame = OriginFrame::Literal {
            content_type: content_type as u8,
            tag,
            plaintext,
        };
        self.emit(token, |transport, peer| {
            transport.emit(SentKind::Literal, frame, plaintext.len(), peer)
        });
    }

    fn on_splice(&mut self, token: u64, blob: BlobRef, offset: u64, length: u32, tags: &[u8]) {
        self.emit(token, |transport, peer| {
            transport.emit_splice(blob, offset, length, tags, peer)
        });
    }

    fn on_idle(&mut self, token: u64) {
        self.change_connection(token, |_| {});
    }

    fn on_failure(&mut self, token: u64, error: &ContentError) {
        if !std::mem::replace(&mut self.has_failure, true) {
            tracing::warn!(%error, "aborting responses whose content cannot be read");
        }
        self.change_connection(token, Connection::handle_content_failure);
    }

    fn on_content(&mut self, token: u64, _offset: u64, result: Result<Bytes, ContentError>) {
        match result {
            Ok(content) => {
                self.change_connection(token, |connection| connection.handle_content(content))
            }
            Err(error) => self.on_failure(token, &error),
        }
    }
}
