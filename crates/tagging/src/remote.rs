//! Finishes the tasks whose content this origin's disk lacks or is slow to read. Such a task leaves its thread, so that
//! no other task waits for the network.

use std::{sync::Arc, time::Instant};

use bytes::Bytes;
use splitkey_store::{BlobRef, RemoteReader, Segment, VerifiedSegment};

use super::{
    CHUNK_SIZE, ChunkCache, ContentError,
    executor::{BulkExecutor, StartedTask},
    task::ReadTask,
};

/// Returns the bytes from `offset` to the end of its chunk. Without `fetched`, it reads the disk again:
/// a repair may have ended meanwhile, and otherwise that gives the task its error.
fn get_content(
    fetched: Option<&VerifiedSegment>,
    cache: &ChunkCache,
    blob: BlobRef,
    offset: u64,
) -> Result<Bytes, ContentError> {
    let end = (offset + 1).next_multiple_of(CHUNK_SIZE).min(blob.size);
    match fetched {
        // A slice would keep the memory of the whole segment.
        Some(fetched) => Ok(Bytes::copy_from_slice(fetched.get_content(offset..end))),
        None => cache.load_content(blob, offset),
    }
}

pub(super) fn finish_read_task(mut task: ReadTask, reader: &RemoteReader, cache: Arc<ChunkCache>) {
    // Reads of local content need the permit.
    task.permit = None;
    let (blob, offset) = (task.pin.blob(), task.offset);
    reader.spawn_range_read(blob, offset..offset + 1, move |fetched| {
        task.send_result(get_content(fetched.as_deref(), &cache, blob, offset));
    });
}

/// Tags the chunks of `task` that have no tags yet, one segment at a time.
pub(super) fn finish_bulk_task(
    mut task: StartedTask,
    reader: &RemoteReader,
    cache: Arc<ChunkCache>,
) {
    let Some((blob, offset)) = task.get_next_chunk() else {
        return send_bulk_result(task, Ok(()));
    };
    let (segment, next_reader) = (Segment::from_offset(blob, offset), reader.clone());
    reader.spawn_read(segment, move |fetched| {
        while let Some((_, offset)) = task.get_next_chunk()
            && segment.range().contains(&offset)
        {
            match get_content(fetched.as_deref(), &cache, blob, offset) {
                Ok(content) => task.tag_next_chunk(&content),
                Err(error) => return send_bulk_result(task, Err(error)),
            }
        }
        finish_bulk_task(task, &next_reader, cache);
    });
}

fn send_bulk_result(task: StartedTask, result: Result<(), ContentError>) {
    let mut executor = BulkExecutor::default();
    executor.send_result(task, result, Instant::now());
    executor.wake_workers();
}
