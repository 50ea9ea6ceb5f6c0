//! Executes bulk tasks on one thread and delivers their results.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use splitkey_record::{CHUNK_LENGTH, CHUNK_RECORD_COUNT, count_records, tag_chunk};

use super::{
    ContentError,
    cache::{ChunkCache, ScanBuffer},
    mailbox::{Recipient, TaggedRange},
    task::BulkTask,
};

/// Consecutive tasks for one download share a wake-up of its worker for up to this long. A wake-up
/// costs about half as much as tagging 1 MiB.
const MAX_WAKE_DELAY: Duration = Duration::from_millis(4);

#[derive(Default)]
pub(super) struct BulkExecutor {
    scan_buffer: ScanBuffer,
    /// The recipients with urgent results whose workers have not been woken, and since when.
    deferred_wakes: Vec<(Arc<Recipient>, Instant)>,
}

impl BulkExecutor {
    /// The caller must follow this with another task or with [`Self::wake_workers`].
    pub fn execute_task(&mut self, mut task: BulkTask, cache: &ChunkCache, now: Instant) {
        let can_defer = self.deferred_wakes.iter().all(|(recipient, time)| {
            matches!(&task.members[..], [member] if Arc::ptr_eq(&member.recipient, recipient))
                && now < *time + MAX_WAKE_DELAY
        });
        if !can_defer {
            self.wake_workers();
        }
        match self.compute_tags(&mut task, cache).map_err(Arc::new) {
            Ok(outputs) => {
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
        task: &mut BulkTask,
        cache: &ChunkCache,
    ) -> Result<Vec<Vec<u8>>, ContentError> {
        let mut outputs: Vec<_> = (task.members.iter())
            .map(|member| {
                let record_count = count_records(task.range.start..member.end) as usize;
                vec![0; record_count * member.reservation.algorithm().tag_length()]
            })
            .collect();
        for (index, offset) in task.range.clone().step_by(CHUNK_LENGTH).enumerate() {
            let cached;
            let content = if task.members.len() == 1 && cache.should_bypass(task.blob, offset) {
                cache.read_chunk(task.blob, offset, &mut self.scan_buffer)?
            } else {
                cached = cache.load_content(task.blob, offset)?;
                &cached
            };
            let chunk = content
                .first_chunk()
                .expect("scheduled ranges hold whole chunks");
            let members = task.members.iter_mut().zip(&mut outputs);
            let connections = members.filter_map(|(member, tags)| {
                let length = CHUNK_RECORD_COUNT * member.reservation.algorithm().tag_length();
                Some((&mut member.reservation, tags.chunks_mut(length).nth(index)?))
            });
            tag_chunk(chunk, connections);
        }
        Ok(outputs)
    }
}
