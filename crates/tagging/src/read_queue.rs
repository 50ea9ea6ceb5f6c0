//! Bounds the chunks that loaders have read for one handle and that it has not tagged yet.

use std::{cell::RefCell, collections::VecDeque, sync::Arc};

use bytes::Bytes;

use super::{
    StreamId, TaggingState,
    task::{ReadTask, Requester},
};

/// 16 MiB. Loaders that run further ahead of the handle only move chunks out of the CPU's cache.
const MAX_CHUNK_COUNT: usize = 64;

/// Counts one chunk against [`MAX_CHUNK_COUNT`] until it is dropped.
pub(super) struct ReadPermit {
    _reference: Arc<()>,
}

impl ReadPermit {
    /// Returns `content` as bytes that hold this permit.
    pub fn attach_to(self, content: Bytes) -> Bytes {
        struct Owner {
            content: Bytes,
            _permit: ReadPermit,
        }
        impl AsRef<[u8]> for Owner {
            fn as_ref(&self) -> &[u8] {
                &self.content
            }
        }
        Bytes::from_owner(Owner {
            content,
            _permit: self,
        })
    }
}

#[derive(Default)]
pub(super) struct ReadQueue {
    tasks: RefCell<VecDeque<ReadTask>>,
    permits: Arc<()>,
}

impl ReadQueue {
    pub fn push_task(&self, task: ReadTask) {
        self.tasks.borrow_mut().push_back(task);
    }

    /// Gives the loaders the tasks for which there are permits. Drops those of closed streams, which
    /// admission no longer counts.
    pub fn submit_tasks(&mut self, shared: &TaggingState, is_open: impl Fn(StreamId) -> bool) {
        while Arc::strong_count(&self.permits) <= MAX_CHUNK_COUNT
            && let Some(mut task) = self.tasks.get_mut().pop_front()
        {
            if matches!(task.requester, Requester::Stream(id) if !is_open(id)) {
                continue;
            }
            task.permit = Some(ReadPermit {
                _reference: Arc::clone(&self.permits),
            });
            shared.submit_read(task);
        }
    }
}
