//! The units of work that background threads execute.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use splitkey_record::Reservation;
use splitkey_store::{BlobPin, BlobRef};

use super::{
    ContentError, StreamId, TaggingState, ThreadRole,
    commitment::get_cost,
    mailbox::{Mailbox, Message, Recipient, StreamEvent},
    read_queue::ReadPermit,
    remote::finish_read_task,
};

/// Tags a few whole chunks of one blob for several connections, whose streams pin the blob.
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

/// Loads the chunk that a worker did not find in the cache.
pub(super) struct ReadTask {
    pub pin: BlobPin,
    pub offset: u64,
    pub mailbox: Arc<Mailbox>,
    pub requester: Requester,
    pub permit: Option<ReadPermit>,
}

pub(super) enum Requester {
    Stream(StreamId),
    Passthrough { token: u64 },
}

impl ReadTask {
    pub fn execute(self, shared: &Arc<TaggingState>) {
        let (blob, offset) = (self.pin.blob(), self.offset);
        let read = || shared.cache.load_content(blob, offset);
        let Ok((task, result)) = shared.read_disk(ThreadRole::Loader, self, read, finish_read_task)
        else {
            return;
        };
        match shared.cache.get_store().get_fallback_reader(&result) {
            Some(reader) => finish_read_task(task, reader, shared.cache.clone()),
            None => task.send_result(result),
        }
    }

    /// The content travels in the message, so that an eviction cannot cause another load.
    pub fn send_result(self, result: Result<Bytes, ContentError>) {
        let offset = self.offset;
        // After an error the permit is dropped here, before the handle wakes.
        let result = result.map(|content| match self.permit {
            Some(permit) => permit.attach_to(content),
            None => content,
        });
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

impl BulkTask {
    /// Returns the bytes to tag, each weighted by its MAC's cost.
    pub fn get_weighted_length(&self) -> u64 {
        let lengths = self.members.iter().map(|member| {
            (member.end - self.range.start) * get_cost(member.reservation.algorithm())
        });
        lengths.sum()
    }
}
