//! Executes bulk tasks on one thread and delivers their results.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use splitkey_record::{CHUNK_LENGTH, CHUNK_RECORD_COUNT, count_records, tag_chunk};
use splitkey_store::{BlobRef, Diversion, RemoteReader};

use super::{
    ContentError, TaggingState, ThreadRole,
    cache::{ChunkCache, ScanBuffer},
    mailbox::{Recipient, TaggedRange},
    remote::finish_bulk_task,
    scheduler::Queue,
    task::BulkTask,
};

/// Consecutive tasks for one download share a wake-up of its worker for up to this long. A wake-up
/// costs about half as much as tagging 1 MiB.
const MAX_WAKE_DELAY: Duration = Duration::from_millis(4);

/// A task with the tags of its first chunks, whose sequence numbers are consumed.
pub(super) struct StartedTask {
    task: BulkTask,
    /// One for each member.
    outputs: Vec<Vec<u8>>,
    tagged_count: usize,
}

impl StartedTask {
    fn new(task: BulkTask) -> Self {
        let outputs = (task.members.iter()).map(|member| {
            let record_count = count_records(task.range.start..member.end) as usize;
            vec![0; record_count * member.reservation.algorithm().tag_length()]
        });
        Self {
            outputs: outputs.collect(),
            task,
            tagged_count: 0,
        }
    }

    /// Returns the blob and the offset of the first chunk without tags.
    pub fn get_next_chunk(&self) -> Option<(BlobRef, u64)> {
        let offset = self.task.range.start + (self.tagged_count * CHUNK_LENGTH) as u64;
        (offset < self.task.range.end).then_some((self.task.blob, offset))
    }

    /// `content` is that of [`Self::get_next_chunk`], and verified.
    pub fn tag_next_chunk(&mut self, content: &[u8]) {
        let chunk = content
            .first_chunk()
            .expect("scheduled ranges hold whole chunks");
        let index = self.tagged_count;
        let members = self.task.members.iter_mut().zip(&mut self.outputs);
        let connections = members.filter_map(|(member, tags)| {
            let length = CHUNK_RECORD_COUNT * member.reservation.algorithm().tag_length();
            Some((&mut member.reservation, tags.chunks_mut(length).nth(index)?))
        });
        tag_chunk(chunk, connections);
        self.tagged_count += 1;
    }
}

#[derive(Default)]
pub(super) struct BulkExecutor {
    scan_buffer: ScanBuffer,
    /// The recipients with urgent results whose workers have not been woken, and since when.
    deferred_wakes: Vec<(Arc<Recipient>, Instant)>,
}

impl BulkExecutor {
    /// The caller must follow this with another task or with [`Self::wake_workers`].
    pub fn execute_task(
        &mut self,
        task: BulkTask,
        queue: Queue,
        shared: &Arc<TaggingState>,
        now: Instant,
    ) -> Result<(), Diversion> {
        let can_defer = self.deferred_wakes.iter().all(|(recipient, time)| {
            matches!(&task.members[..], [member] if Arc::ptr_eq(&member.recipient, recipient))
                && now < *time + MAX_WAKE_DELAY
        });
        if !can_defer {
            self.wake_workers();
        }
        let (task, result) = self.compute_tags(StartedTask::new(task), queue, shared)?;
        match shared.cache.get_store().get_fallback_reader(&result) {
            Some(reader) => finish_bulk_task(task, reader, shared.cache.clone()),
            None => self.send_result(task, result, now),
        }
        Ok(())
    }

    pub fn send_result(
        &mut self,
        StartedTask { task, outputs, .. }: StartedTask,
        result: Result<(), ContentError>,
        now: Instant,
    ) {
        match result.map_err(Arc::new) {
            Ok(()) => {
                for (member, tags) in task.members.into_iter().zip(outputs) {
                    let range = task.range.start..member.end;
                    if member.recipient.send_tags(TaggedRange { range, tags }) || member.is_urgent {
                        self.deferred_wakes.push((member.recipient, now));
                    }
                }
            }
            Err(error) => {
                for member in &task.members {
                    member.recipient.send_failure(Arc::clone(&error));
                }
            }
        }
    }

    pub fn has_deferred_wakes(&self) -> bool {
        !self.deferred_wakes.is_empty()
    }

    pub fn wake_workers(&mut self) {
        for (recipient, _) in self.deferred_wakes.drain(..) {
            recipient.mailbox.wake_worker();
        }
    }

    fn compute_tags(
        &mut self,
        mut task: StartedTask,
        queue: Queue,
        shared: &Arc<TaggingState>,
    ) -> Result<(StartedTask, Result<(), ContentError>), Diversion> {
        let cache = &shared.cache;
        while let Some((blob, offset)) = task.get_next_chunk() {
            if let Some(content) = cache.get_content(blob, offset) {
                task.tag_next_chunk(&content);
                continue;
            }
            let (is_shared, buffer) = (task.outputs.len() > 1, &mut self.scan_buffer);
            let read = move || match !is_shared && cache.should_bypass(blob, offset) {
                true => cache.read_chunk(blob, offset, buffer).map(|_| None),
                false => cache.load_content(blob, offset).map(Some),
            };
            let result;
            (task, result) = shared.read_disk(ThreadRole::Bulk(queue), task, read, divert_task)?;
            match result {
                Ok(Some(content)) => task.tag_next_chunk(&content),
                Ok(None) => task.tag_next_chunk(self.scan_buffer.get_content()),
                Err(error) => return Ok((task, Err(error))),
            }
        }
        Ok((task, Ok(())))
    }
}

fn divert_task(task: StartedTask, reader: &RemoteReader, cache: Arc<ChunkCache>) {
    // The blocked thread may have deferred this wake-up.
    if let [member] = &task.task.members[..] {
        member.recipient.mailbox.wake_worker();
    }
    finish_bulk_task(task, reader, cache);
}
