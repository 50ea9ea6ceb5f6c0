//! The disk tier's queue of writes, which blocking threads take in batches.

use std::{
    collections::{HashMap, VecDeque},
    io::{self, ErrorKind},
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use bytes::Bytes;
use splitkey_store::{SEGMENT_SIZE, Segment};

use super::{DiskTier, record::Trailer, storage::Location};
use crate::cache::{memory::Chunk, metrics::METRICS};

/// Bytes evicted from each shard when a write finds the file system full.
const FULL_DISK_EVICTION_SIZE: u64 = 4 * SEGMENT_SIZE;
/// Segments that arrive within this time share one wake-up and one write.
const BATCH_DELAY: Duration = Duration::from_millis(25);
/// A writer takes about this much at a time. Another starts when twice this is queued per writer.
const BATCH_SIZE: u64 = SEGMENT_SIZE;
const MAX_WRITER_COUNT: u64 = 4;

/// Is called when a segment is on disk, or will not be.
pub(in crate::cache) type EndReport = Box<dyn FnOnce() + Send>;

pub(in crate::cache) struct Write {
    pub segment: Segment,
    pub segment_id: u64,
    /// All chunks of the segment.
    pub chunks: Vec<Arc<Chunk>>,
    /// No other edge is known to have the segment.
    pub is_only_copy: bool,
}

impl Write {
    fn list_record_parts(&self) -> Vec<Bytes> {
        let trailer = Trailer::encode(&self.segment, &self.chunks);
        let chunks = self.chunks.iter().map(|chunk| chunk.data.clone());
        chunks.chain([trailer.into()]).collect()
    }
}

#[derive(Default)]
pub(super) struct WriteQueue {
    writes: VecDeque<(Write, EndReport)>,
    size: u64,
    /// A disk that is slower than the network loses writes, and delays no fill.
    capacity: u64,
    writer_count: u64,
    /// Of the batches that writers have taken, by the batch's ID. One that is absent was abandoned.
    batch_reports: HashMap<u64, Vec<EndReport>>,
    last_batch_id: u64,
}

struct Batch {
    id: u64,
    writes: Vec<Write>,
}

impl WriteQueue {
    pub fn new(capacity: u64) -> Self {
        Self {
            capacity,
            ..Self::default()
        }
    }

    /// `None` ends the writer.
    fn take_batch(&mut self) -> Option<Batch> {
        let (mut writes, mut reports, initial_size) = (Vec::new(), Vec::new(), self.size);
        while initial_size - self.size < BATCH_SIZE
            && let Some((write, report_end)) = self.writes.pop_front()
        {
            self.size -= write.segment.size();
            writes.push(write);
            reports.push(report_end);
        }
        if writes.is_empty() {
            self.writer_count -= 1;
            return None;
        }
        self.last_batch_id += 1;
        let id = self.last_batch_id;
        self.batch_reports.insert(id, reports);
        Some(Batch { id, writes })
    }
}

impl DiskTier {
    /// Does not block.
    pub fn queue_write(self: &Arc<Self>, write: Write, report_end: EndReport) {
        let mut queue = self.write_queue.lock();
        if queue.size >= queue.capacity {
            drop(queue);
            self.report_error(&io::Error::other("the disk is slower than the fills"));
            return report_end();
        }
        queue.size += write.segment.size();
        queue.writes.push_back((write, report_end));
        if queue.writer_count < MAX_WRITER_COUNT.min(queue.size.div_ceil(2 * BATCH_SIZE)) {
            queue.writer_count += 1;
            drop(queue);
            let disk = self.clone();
            (self.settings.runtime).spawn_blocking(move || disk.run_writer());
        }
    }

    /// Reports the end of the writes that are queued or in progress, so that a disk that hangs holds
    /// neither their fetches nor their fill budget.
    pub fn abandon_writes(&self) {
        let mut queue = self.write_queue.lock();
        let mut reports = Vec::from_iter(queue.writes.drain(..).map(|(_, report)| report));
        reports.extend(queue.batch_reports.drain().flat_map(|(_, reports)| reports));
        queue.size = 0;
        drop(queue);
        reports.into_iter().for_each(|report_end| report_end());
    }

    fn run_writer(&self) {
        self.pack_scan.wait();
        let mut buffer = Vec::new();
        let take_batch = || self.write_queue.lock().take_batch();
        while let Some(Batch { id, writes }) = take_batch() {
            let locations = match self.is_read_only() {
                true => Vec::new(),
                false => self.write_batch(&writes, &mut buffer),
            };
            let reports = self.write_queue.lock().batch_reports.remove(&id);
            // A takedown, in this process or in its successor, may have passed while the disk hung.
            if reports.is_none() || self.is_read_only() {
                for location in locations
                    .iter()
                    .filter(|record| self.unindex_record(record))
                {
                    self.storage.erase_record(location);
                }
            }
            self.write_count.fetch_add(1, Relaxed);
            reports
                .into_iter()
                .flatten()
                .for_each(|report_end| report_end());
            if self.write_queue.lock().size < BATCH_SIZE {
                std::thread::sleep(BATCH_DELAY);
            }
        }
    }

    /// Returns the records that it has stored.
    fn write_batch(&self, batch: &[Write], buffer: &mut Vec<u8>) -> Vec<Location> {
        let mut remaining = Vec::from_iter(batch);
        remaining.retain(|write| !self.contains(write.segment_id));
        let mut stored = Vec::new();
        let mut result = self.append_writes(&mut remaining, &mut stored, buffer);
        if let Err(ErrorKind::StorageFull | ErrorKind::QuotaExceeded) =
            result.as_ref().map_err(io::Error::kind)
        {
            for shard in &self.shards {
                let used_bytes = shard.read().get_used_bytes();
                let max_size = used_bytes.saturating_sub(FULL_DISK_EVICTION_SIZE);
                let evicted = shard.write().evict_to(max_size, &*self.settings.is_owned);
                self.erase_records(&evicted);
            }
            result = self.append_writes(&mut remaining, &mut stored, buffer);
        }
        if let Err(error) = result {
            remaining.iter().for_each(|_| self.report_error(&error));
        }
        self.report_used_bytes();
        stored
    }

    /// Removes from `writes` those that it has stored, and adds their records to `stored`.
    fn append_writes(
        &self,
        writes: &mut Vec<&Write>,
        stored: &mut Vec<Location>,
        buffer: &mut Vec<u8>,
    ) -> io::Result<()> {
        while !writes.is_empty() {
            let records =
                (writes.iter()).map(|write| (write.segment_id, write.list_record_parts()));
            let locations = self
                .storage
                .append_records(&Vec::from_iter(records), buffer)?;
            for (write, location) in writes.drain(..locations.len()).zip(locations) {
                self.insert_record(location, write.is_only_copy);
                stored.push(location);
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
