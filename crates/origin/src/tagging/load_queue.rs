//! Bounds the windows that loaders have read for one port and that it has not tagged yet.

use std::{cell::RefCell, collections::VecDeque, sync::Arc};

use bytes::Bytes;

use super::{TaggingState, task::LoadTask};

/// 16 MiB. Loaders that run further ahead of the port only move windows out of the CPU's cache.
const MAX_WINDOW_COUNT: usize = 64;

/// Counts one window against [`MAX_WINDOW_COUNT`] until it is dropped.
pub(super) struct LoadPermit {
    _reference: Arc<()>,
}

impl LoadPermit {
    /// Returns `content` as bytes that hold this permit.
    pub fn attach_to(self, content: Bytes) -> Bytes {
        struct Owner {
            content: Bytes,
            _permit: LoadPermit,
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
pub(super) struct LoadQueue {
    tasks: RefCell<VecDeque<LoadTask>>,
    permits: Arc<()>,
}

impl LoadQueue {
    pub fn push_task(&self, task: LoadTask) {
        self.tasks.borrow_mut().push_back(task);
    }

    /// Gives the loaders the tasks for which there are permits.
    pub fn submit_tasks(&mut self, shared: &TaggingState) {
        while Arc::strong_count(&self.permits) <= MAX_WINDOW_COUNT
            && let Some(mut task) = self.tasks.get_mut().pop_front()
        {
            task.permit = Some(LoadPermit {
                _reference: Arc::clone(&self.permits),
            });
            shared.submit_load(task);
        }
    }
}
