//! The disk tier's queue of writes, which blocking threads take in batches.

use std::{
    collections::VecDeque,
    io::{self, ErrorKind},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use splitkey_store::{Proof, SEGMENT_SIZE, Segment};

use super::{DiskTier, record::Trailer};
use crate::cache::{CacheConfig, metrics::METRICS};

/// Bytes evicted from each shard when a write finds the file system full.
const FULL_DISK_EVICTION_SIZE: u64 = 4 * SEGMENT_SIZE;
/// Segments that arrive within this time share one wake-up and one write.
const BATCH_DELAY: Duration = Duration::from_millis(25);
/// A writer takes about this much at a time. Another starts when twice this is queued per writer.
const BATCH_SIZE: u64 = SEGMENT_SIZE;
const MAX_WRITER_COUNT: u64 = 4;
const MIN_QUEUE_CAPACITY: u64 = 64 << 20;

pub(in crate::cache) struct Write {
    pub segment: Segment,
    pub segment_id: u64,
    /// All chunks of the segment.
    pub chunks: Vec<Bytes>,
    pub proof: Arc<Proof>,
    /// No other edge is known to have the segment.
    pub is_only_copy: bool,
    /// Is called when the segment is on disk, or will not be.
    pub report_end: Box<dyn FnOnce() + Send>,
}

pub(super) struct WriteQueue {
    writes: VecDeque<Write>,
    size: u64,
    /// A disk that is slower than the network loses writes, and delays no fill.
    capacity: u64,
    writer_count: u64,
}

impl WriteQueue {
    pub fn new(config: &CacheConfig) -> Self {
        Self {
            writes: VecDeque::new(),
            size: 0,
            // Queued chunks are shared with the part of the memory tier that holds new ones.
            capacity: (config.memory_size.0 / 4).max(MIN_QUEUE_CAPACITY),
            writer_count: 0,
        }
    }

    /// An empty batch ends its writer.
    fn take_batch(&mut self) -> Vec<Write> {
        let (mut batch, initial_size) = (Vec::new(), self.size);
        while initial_size - self.size < BATCH_SIZE
            && let Some(write) = self.writes.pop_front()
        {
            self.size -= write.segment.size();
            batch.push(write);
        }
        self.writer_count -= u64::from(batch.is_empty());
        batch
    }
}

impl DiskTier {
    /// Does not block.
    pub fn queue_write(self: &Arc<Self>, write: Write) {
        let mut queue = self.write_queue.lock();
        if queue.size >= queue.capacity {
            drop(queue);
            self.report_error(&io::Error::other("the disk is slower than the fills"));
            return (write.report_end)();
        }
        queue.size += write.segment.size();
        queue.writes.push_back(write);
        if queue.writer_count < MAX_WRITER_COUNT.min(queue.size.div_ceil(2 * BATCH_SIZE)) {
            queue.writer_count += 1;
            drop(queue);
            let disk = self.clone();
            self.runtime.spawn_blocking(move || disk.run_writer());
        }
    }

    fn run_writer(&self) {
        self.pack_scan.wait();
        let mut buffer = Vec::new();
        loop {
            let mut batch = self.write_queue.lock().take_batch();
            if batch.is_empty() {
                return;
            }
            if !self.is_read_only() {
                self.write_batch(&mut batch, &mut buffer);
            }
            for write in batch {
                (write.report_end)();
            }
            if self.write_queue.lock().size < BATCH_SIZE {
                std::thread::sleep(BATCH_DELAY);
            }
        }
    }

    fn write_batch(&self, batch: &mut [Write], buffer: &mut Vec<u8>) {
        for write in &mut *batch {
            let trailer = Trailer::encode(&write.segment, &write.chunks, &write.proof);
            write.chunks.push(trailer.into());
        }
        let mut remaining = Vec::from_iter(&*batch);
        remaining.retain(|write| !self.contains(write.segment_id));
        let mut result = self.append_writes(&mut remaining, buffer);
        if let Err(ErrorKind::StorageFull | ErrorKind::QuotaExceeded) =
            result.as_ref().map_err(io::Error::kind)
        {
            for shard in &self.shards {
                let used_bytes = shard.read().get_used_bytes();
                let max_size = used_bytes.saturating_sub(FULL_DISK_EVICTION_SIZE);
                let evicted = shard.write().evict_to(max_size, &self.is_owned);
                self.erase_records(&evicted);
            }
            result = self.append_writes(&mut remaining, buffer);
        }
        if let Err(error) = result {
            remaining.iter().for_each(|_| self.report_error(&error));
        }
        METRICS.disk_used_bytes.set(self.get_used_bytes() as i64);
    }

    /// Removes from `writes` those that it has stored.
    fn append_writes(&self, writes: &mut Vec<&Write>, buffer: &mut Vec<u8>) -> io::Result<()> {
        while !writes.is_empty() {
            let records = (writes.iter()).map(|write| (write.segment_id, &write.chunks[..]));
            let locations = self
                .storage
                .append_records(&Vec::from_iter(records), buffer)?;
            for (write, location) in writes.drain(..locations.len()).zip(locations) {
                self.insert_record(location, write.is_only_copy);
            }
        }
        Ok(())
    }

    fn report_error(&self, error: &io::Error) {
        METRICS.write_errors.inc();
        let (error_count, directory) = (METRICS.write_errors.get(), &self.storage.directory);
        if error_count.is_power_of_two() {
            tracing::warn!(directory = %directory.display(), %error, error_count, "cannot write to the cache");
        }
    }
}
