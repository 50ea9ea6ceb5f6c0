//! Finishes the tasks that found this origin's copy of a blob corrupt or missing, with content from other
//! origins. It has a thread of its own, so that no other task waits for the network.

use std::time::{Duration, Instant};

use bytes::Bytes;
use splitkey_store::Segment;

use super::{
    CHUNK_SIZE, ChunkCache, ContentError,
    executor::{BulkExecutor, StartedTask},
    task::ReadTask,
};

/// A segment that no origin has sent is not requested again for this long.
const RETRY_DELAY: Duration = Duration::from_secs(2);

pub(super) enum DamagedTask {
    Read(ReadTask),
    Bulk(StartedTask),
}

pub(super) struct Recovery<Fetch> {
    /// Blocks, and returns the verified content of a segment.
    fetch_segment: Fetch,
    /// The last result, with its time, while tasks are queued.
    last_fetch: Option<(Segment, Option<Bytes>, Instant)>,
}

impl<Fetch: FnMut(Segment) -> Option<Bytes>> Recovery<Fetch> {
    pub fn new(fetch_segment: Fetch) -> Self {
        Self {
            fetch_segment,
            last_fetch: None,
        }
    }

    /// Delivers the task's result, or the local error if no other origin has the content.
    pub fn finish_task(&mut self, task: DamagedTask, cache: &ChunkCache) {
        let mut load_content = |blob, offset| {
            cache.load_content(blob, offset).or_else(|error| {
                let content = self.get_content(Segment::from_offset(blob, offset), offset);
                content.ok_or(error)
            })
        };
        match task {
            DamagedTask::Read(task) => {
                let result = load_content(task.pin.blob(), task.offset);
                task.send_result(result);
            }
            DamagedTask::Bulk(mut task) => {
                let (mut executor, mut result) =
                    (BulkExecutor::default(), Ok::<_, ContentError>(()));
                while result.is_ok()
                    && let Some((blob, offset)) = task.get_next_chunk()
                {
                    result =
                        load_content(blob, offset).map(|content| task.tag_next_chunk(&content));
                }
                executor.send_result(task, result, Instant::now());
                executor.wake_workers();
            }
        }
    }

    /// Returns the bytes from `offset` to the end of its chunk.
    fn get_content(&mut self, segment: Segment, offset: u64) -> Option<Bytes> {
        (self.last_fetch)
            .take_if(|(last, _, time)| *last != segment || time.elapsed() > RETRY_DELAY);
        let (_, content, _) = (self.last_fetch)
            .get_or_insert_with(|| (segment, (self.fetch_segment)(segment), Instant::now()));
        let start = (offset - segment.range().start) as usize;
        let end = (start + 1).next_multiple_of(CHUNK_SIZE as usize);
        // A slice would keep the memory of the whole segment.
        (content.as_ref())
            .map(|content| Bytes::copy_from_slice(&content[start..end.min(content.len())]))
    }
}
