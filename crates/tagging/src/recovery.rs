//! Finishes the tasks that found this origin's copy of a blob corrupt or missing, with content from other
//! origins. It has a thread of its own, so that no other task waits for the network.

use std::{collections::VecDeque, time::Instant};

use bytes::Bytes;
use rustc_hash::FxHashMap;
use splitkey_store::Segment;

use super::{
    CHUNK_SIZE, ChunkCache, ContentError,
    executor::{BulkExecutor, StartedTask},
    task::ReadTask,
};

/// Each fetch holds two copies of its segment, and one more for each hedged request.
const MAX_FETCH_COUNT: usize = 32;

pub(super) enum DamagedTask {
    Read(ReadTask),
    Bulk(StartedTask),
}

/// A segment with its verified content, or with `None` if no origin has sent it.
pub(super) type FetchResult = (Segment, Option<Bytes>);

/// A task waits only for the segment that it needs.
#[derive(Default)]
pub(super) struct Recovery {
    /// Each key is being fetched or in `queued_segments`.
    waiting_tasks: FxHashMap<Segment, Vec<DamagedTask>>,
    queued_segments: VecDeque<Segment>,
}

impl Recovery {
    /// Returns a segment to fetch. [`Self::finish_fetch`] must follow.
    pub fn start_fetch(&mut self) -> Option<Segment> {
        let fetch_count = self.waiting_tasks.len() - self.queued_segments.len();
        (fetch_count < MAX_FETCH_COUNT).then(|| self.queued_segments.pop_front())?
    }

    pub fn finish_fetch(&mut self, fetched: FetchResult, cache: &ChunkCache) {
        for task in self.waiting_tasks.remove(&fetched.0).unwrap_or_default() {
            self.advance_task(task, Some(&fetched), cache);
        }
    }

    /// Delivers the task's result, or the local error if no other origin has the content. A task that
    /// needs another segment than that of `fetched` waits for it.
    pub fn advance_task(
        &mut self,
        task: DamagedTask,
        fetched: Option<&FetchResult>,
        cache: &ChunkCache,
    ) {
        let load_content = |blob, offset| {
            let segment = Segment::from_offset(blob, offset);
            match fetched.filter(|(other, _)| *other == segment) {
                Some((_, Some(content))) => Ok(Ok(copy_chunk(segment, content, offset))),
                Some((_, None)) => Ok(cache.load_content(blob, offset)),
                None => cache.load_content(blob, offset).map(Ok).or(Err(segment)),
            }
        };
        match task {
            DamagedTask::Read(mut task) => {
                // Reads of intact content need the permit.
                task.permit = None;
                match load_content(task.pin.blob(), task.offset) {
                    Ok(result) => task.send_result(result),
                    Err(segment) => self.defer_task(segment, DamagedTask::Read(task)),
                }
            }
            DamagedTask::Bulk(mut task) => {
                let (mut executor, mut result) =
                    (BulkExecutor::default(), Ok::<_, ContentError>(()));
                while result.is_ok()
                    && let Some((blob, offset)) = task.get_next_chunk()
                {
                    result = match load_content(blob, offset) {
                        Ok(result) => result.map(|content| task.tag_next_chunk(&content)),
                        Err(segment) => return self.defer_task(segment, DamagedTask::Bulk(task)),
                    };
                }
                executor.send_result(task, result, Instant::now());
                executor.wake_workers();
            }
        }
    }

    fn defer_task(&mut self, segment: Segment, task: DamagedTask) {
        let tasks = self.waiting_tasks.entry(segment).or_default();
        if tasks.is_empty() {
            self.queued_segments.push_back(segment);
        }
        tasks.push(task);
    }
}

/// Returns the bytes from `offset` to the end of its chunk. A slice would keep the memory of all of
/// `content`, which is that of `segment`.
fn copy_chunk(segment: Segment, content: &[u8], offset: u64) -> Bytes {
    let start = (offset - segment.range().start) as usize;
    let end = (start + 1).next_multiple_of(CHUNK_SIZE as usize);
    Bytes::copy_from_slice(&content[start..end.min(content.len())])
}
