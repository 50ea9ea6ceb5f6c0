//! Writes and evictions of the disk tier, on blocking threads.

use std::{
    fs::{self, File},
    io::{self, ErrorKind, Write},
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use parking_lot::{Mutex, MutexGuard};
use splitkey_store::SEGMENT_SIZE;

use super::DiskTier;
use crate::cache::{
    Load,
    disk_index::FileKey,
    memory::Chunk,
    metrics::METRICS,
    pack::{PACK_SIZE, Record},
    segment_file::Trailer,
};

/// Bytes evicted when a write finds the file system full.
const FULL_DISK_EVICTION_SIZE: u64 = 4 * SEGMENT_SIZE;
/// Small segments that arrive within this time share one hand-off and one write.
const PACK_DELAY: Duration = Duration::from_millis(50);
/// A fill that brings the queue to this size writes it at once, and holds its permit meanwhile.
const MAX_QUEUED_SIZE: u32 = PACK_SIZE / 2;

#[derive(Default)]
pub(super) struct PackQueue {
    batch: Mutex<Batch>,
    /// Held from taking a batch until it is indexed.
    flush_lock: Mutex<()>,
}

#[derive(Default)]
struct Batch {
    records: Vec<Record>,
    chunks: Vec<Arc<Chunk>>,
    size: u32,
}

impl DiskTier {
    /// Stores all `chunks` of one segment, a small one shortly after it returns. After a failure
    /// the segment is only in memory.
    pub async fn write_segment(self: &Arc<Self>, load: &Load, chunks: Vec<Arc<Chunk>>) {
        if self.is_read_only.load(Relaxed) {
            return;
        }
        let (disk, key, segment) = (self.clone(), load.file_key, load.segment());
        let Some(queue) = self.pack_queue.as_ref().filter(|_| chunks.len() == 1) else {
            let write = move || disk.write_file(key, &Trailer::encode(&segment, &chunks), &chunks);
            return self.run_write(write).await;
        };
        let record = Record {
            segment_id: key.segment_id,
            is_owned: self.source.is_regional_owner(key.segment_id),
            parts: [
                chunks[0].data.clone(),
                Trailer::encode(&segment, &chunks).into(),
            ],
        };
        let (count, size) = {
            let mut batch = queue.batch.lock();
            batch.size += record.get_length();
            batch.records.push(record);
            batch.chunks.extend(chunks);
            (batch.records.len(), batch.size)
        };
        let flush = async move {
            let writer = disk.clone();
            disk.run_write(move || drop(writer.flush_pack_queue()))
                .await;
        };
        if size >= MAX_QUEUED_SIZE {
            flush.await;
        } else if count == 1 {
            tokio::spawn(async move {
                tokio::time::sleep(PACK_DELAY).await;
                flush.await;
            });
        }
    }

    /// Appends the queued segments. No other batch is appended while the result is held.
    pub(super) fn flush_pack_queue(&self) -> Option<MutexGuard<'_, ()>> {
        let queue = self.pack_queue.as_ref()?;
        let guard = queue.flush_lock.lock();
        let batch = std::mem::take(&mut *queue.batch.lock());
        if !self.is_read_only.load(Relaxed)
            && self.try_write(|| self.append_records(&batch.records))
        {
            (batch.chunks.iter()).for_each(|chunk| self.memory.record_stored(chunk));
        }
        Some(guard)
    }

    /// Adds a file to the index, and evicts others to make room for it.
    pub(super) fn charge_file(&self, key: FileKey) {
        let evicted = self.index.lock().insert(key, &|key| self.is_owned(key));
        self.evict_files(evicted);
    }

    async fn run_write(&self, write: impl FnOnce() + Send + 'static) {
        let _permit = self.write_permits.acquire().await;
        let _ = tokio::task::spawn_blocking(write).await;
    }

    fn write_file(&self, key: FileKey, trailer: &[u8], chunks: &[Arc<Chunk>]) {
        self.charge_file(key);
        let path = self.get_path(&key);
        let is_written = self.try_write(|| {
            let file = File::create(&path).or_else(|_| {
                fs::create_dir_all(path.with_file_name(""))?;
                File::create(&path)
            })?;
            // One write of 2 MiB would take a huge page, which a virtual machine is slow to provide.
            let mut parts = chunks.iter().map(|chunk| &chunk.data[..]).chain([trailer]);
            parts.try_for_each(|part| (&file).write_all(part))
        });
        // The key may have been evicted during the write.
        if is_written && self.index.lock().contains(&key) {
            chunks
                .iter()
                .for_each(|chunk| self.memory.record_stored(chunk));
        } else {
            self.discard_file(key);
        }
    }

    fn append_records(&self, records: &[Record]) -> io::Result<()> {
        let mut created_ids = Vec::new();
        let result = self.packs.append_records(records, &mut created_ids);
        (created_ids.into_iter()).for_each(|pack_id| self.charge_file(FileKey::from_pack(pack_id)));
        result
    }

    /// Returns whether `write` succeeded, if necessary after making room on a full file system.
    fn try_write(&self, write: impl Fn() -> io::Result<()>) -> bool {
        let mut result = write();
        if let Err(ErrorKind::StorageFull | ErrorKind::QuotaExceeded) =
            result.as_ref().map_err(io::Error::kind)
        {
            let evicted =
                (self.index.lock()).free_space(FULL_DISK_EVICTION_SIZE, &|key| self.is_owned(key));
            self.evict_files(evicted);
            result = write();
        }
        if let Err(error) = &result {
            METRICS.write_errors.inc();
            let error_count = METRICS.write_errors.get();
            if error_count.is_power_of_two() {
                tracing::warn!(directory = %self.directory.display(), %error, error_count, "cannot write to the cache");
            }
        }
        result.is_ok()
    }

    /// The index decides how many packs there are, but not which: the oldest of a class goes, and
    /// its segments with a hit are appended again. That can evict further files.
    fn evict_files(&self, mut keys: Vec<FileKey>) {
        while let Some(key) = keys.pop() {
            let Some(pack_id) = key.get_pack_id() else {
                self.delete_file(&key);
                continue;
            };
            let mut created_ids = Vec::new();
            let delete_pack = |pack_id| self.delete_file(&FileKey::from_pack(pack_id));
            self.packs
                .recycle_oldest_pack(pack_id, delete_pack, &mut created_ids);
            for key in created_ids.into_iter().map(FileKey::from_pack) {
                keys.extend(self.index.lock().insert(key, &|key| self.is_owned(key)));
            }
        }
        METRICS.disk_used_bytes.set(self.get_used_bytes() as i64);
    }

    fn is_owned(&self, key: &FileKey) -> bool {
        match key.get_pack_id() {
            Some(pack_id) => pack_id % 2 == 1,
            None => self.source.is_regional_owner(key.segment_id),
        }
    }
}
