//! The units of work that background threads execute.

use std::{ops::Range, sync::Arc};

use splitkey_record::{Reservation, WINDOW_LENGTH, WINDOW_RECORD_COUNT, count_records, tag_window};
use splitkey_store::{BlobPin, BlobRef};

use super::{
    ContentError, StreamId,
    cache::WindowCache,
    mailbox::{Mailbox, Message, Recipient, StreamEvent, TaggedRange},
};

/// Tags a few whole windows of one blob for several connections, whose streams pin the blob.
pub(super) struct BulkTask {
    pub blob: BlobRef,
    pub range: Range<u64>,
    pub members: Vec<TaskMember>,
}

pub(super) struct TaskMember {
    pub recipient: Arc<Recipient>,
    pub reservation: Reservation,
    /// The end of the task's range, or of the member's own range if that comes first.
    pub end: u64,
    /// True if the result must wake the member's worker.
    pub is_urgent: bool,
}

impl BulkTask {
    pub fn execute(mut self, cache: &WindowCache) {
        match self.compute_tags(cache).map_err(Arc::new) {
            Ok(outputs) => {
                for (member, tags) in self.members.iter().zip(outputs) {
                    let range = self.range.start..member.end;
                    member
                        .recipient
                        .send_tags(TaggedRange { range, tags }, member.is_urgent);
                }
            }
            Err(error) => {
                for member in &self.members {
                    member.recipient.send_failure(Arc::clone(&error));
                }
            }
        }
    }

    fn compute_tags(&mut self, cache: &WindowCache) -> Result<Vec<Vec<u8>>, ContentError> {
        let mut outputs: Vec<_> = (self.members.iter())
            .map(|member| {
                let record_count = count_records(self.range.start..member.end) as usize;
                vec![0; record_count * member.reservation.algorithm().tag_length()]
            })
            .collect();
        for (index, offset) in self.range.clone().step_by(WINDOW_LENGTH).enumerate() {
            let content = cache.load_content(self.blob, offset)?;
            let window = content
                .first_chunk()
                .expect("scheduled ranges hold whole windows");
            let connections =
                self.members
                    .iter_mut()
                    .zip(&mut outputs)
                    .filter_map(|(member, tags)| {
                        let length =
                            WINDOW_RECORD_COUNT * member.reservation.algorithm().tag_length();
                        Some((&mut member.reservation, tags.chunks_mut(length).nth(index)?))
                    });
            tag_window(window, connections);
        }
        Ok(outputs)
    }
}

/// Loads the window that a worker did not find in the cache.
pub(super) struct LoadTask {
    pub pin: BlobPin,
    pub offset: u64,
    pub mailbox: Arc<Mailbox>,
    pub requester: Requester,
}

pub(super) enum Requester {
    Stream(StreamId),
    Passthrough { token: u64 },
}

impl LoadTask {
    /// The content travels in the message, so that an eviction cannot cause another load.
    pub fn execute(self, cache: &WindowCache) {
        let offset = self.offset;
        let result = cache.load_content(self.pin.blob(), offset);
        self.mailbox.send_urgent(match (self.requester, result) {
            (Requester::Passthrough { token }, result) => Message::Content {
                token,
                offset,
                result,
            },
            (Requester::Stream(id), Ok(content)) => {
                Message::Stream(id, StreamEvent::Loaded(content))
            }
            (Requester::Stream(id), Err(error)) => {
                Message::Stream(id, StreamEvent::Failed(error.into()))
            }
        });
    }
}
