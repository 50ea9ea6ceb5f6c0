//! The disk tier: one file per bulk segment, and packs of small ones.
//!
//! Files are never synced. A read verifies what it returns, so a segment that is torn by a power
//! loss, truncated or rotted is deleted and counts as a miss.

mod read;
mod write;

use std::{
    fs, io,
    path::PathBuf,
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use parking_lot::{Mutex, RwLock};
use splitkey_store::{BlobRef, Segment, check_format_version};
use tokio::sync::{Semaphore, SetOnce};

use self::{read::OpenFile, write::PackQueue};
use super::{
    CacheConfig, Source,
    disk_index::{DiskIndex, FileKey},
    memory::MemoryTier,
    metrics::METRICS,
    pack::{PACK_SIZE, Packs},
};

const MAX_CONCURRENT_READS: usize = 32;
const MAX_CONCURRENT_WRITES: usize = 4;
const OPEN_FILE_COUNT: usize = 192;
/// On a smaller disk, a pack would be too coarse a unit of eviction.
const MIN_PACKED_DISK_SIZE: u64 = 32 * PACK_SIZE as u64;

pub(super) struct DiskTier {
    directory: PathBuf,
    index: Mutex<DiskIndex>,
    packs: Packs,
    /// Absent if every segment gets a file of its own.
    pack_queue: Option<PackQueue>,
    open_files: quick_cache::sync::Cache<FileKey, Arc<OpenFile>>,
    source: Arc<dyn Source>,
    memory: Arc<MemoryTier>,
    packs_indexed: SetOnce<()>,
    /// A segment that is in no index is not on disk.
    is_index_complete: AtomicBool,
    is_read_only: AtomicBool,
    read_permits: Semaphore,
    write_permits: Semaphore,
    /// Closing a deleted file waits for the disk, so no file is deleted while a read has it open.
    deletion_locks: [RwLock<()>; 256],
}

impl DiskTier {
    pub fn open(
        directory: PathBuf,
        config: &CacheConfig,
        source: Arc<dyn Source>,
        memory: Arc<MemoryTier>,
    ) -> io::Result<Arc<Self>> {
        // Packs do not change the version: a build that knows none ignores them.
        check_format_version(&directory, "splitkey-edge-cache", 1)?;
        let disk = Arc::new(Self {
            index: Mutex::new(DiskIndex::new(config.disk_size.0, config.pooled_percent)),
            packs: Packs::new(directory.join("packs")),
            pack_queue: (config.disk_size.0 >= MIN_PACKED_DISK_SIZE).then(PackQueue::default),
            open_files: quick_cache::sync::Cache::new(OPEN_FILE_COUNT),
            directory,
            source,
            memory,
            packs_indexed: SetOnce::new(),
            is_index_complete: false.into(),
            is_read_only: false.into(),
            read_permits: Semaphore::new(MAX_CONCURRENT_READS),
            write_permits: Semaphore::new(MAX_CONCURRENT_WRITES),
            deletion_locks: [const { RwLock::new(()) }; _],
        });
        let (shards, weak_disk) = (fs::read_dir(&disk.directory)?, Arc::downgrade(&disk));
        std::thread::Builder::new()
            .name("cache-scan".into())
            .spawn(move || index_existing_files(shards, &weak_disk))?;
        Ok(disk)
    }

    /// Does not block: under contention the hit is not recorded.
    pub fn record_hit(&self, key: &FileKey) {
        if !self.packs.record_hit(key.segment_id)
            && let Some(index) = self.index.try_lock()
        {
            index.record_hit(key);
        }
    }

    pub fn contains(&self, key: &FileKey) -> bool {
        self.packs.find_record(key.segment_id).is_some() || self.index.lock().contains(key)
    }

    /// Waits for the disk.
    pub fn remove_blob(&self, blob: BlobRef) {
        futures::executor::block_on(self.packs_indexed.wait());
        let _no_appends = self.flush_pack_queue();
        for segment in Segment::list(blob) {
            let key = FileKey::from_segment(&segment);
            self.packs.erase_record(key.segment_id);
            self.discard_file(key);
        }
    }

    /// In a restart in place, the previous process appends to its packs until this one is ready.
    /// Returns whether there were new records. Waits for the disk.
    pub fn index_predecessor_packs(&self) -> bool {
        futures::executor::block_on(self.packs_indexed.wait());
        if self.is_read_only.load(Relaxed) {
            return false;
        }
        let (pack_ids, has_new_records) = self.packs.index_foreign_packs();
        (pack_ids.into_iter()).for_each(|pack_id| self.charge_file(FileKey::from_pack(pack_id)));
        has_new_records
    }

    pub fn stop_writing(&self) {
        self.is_read_only.store(true, Relaxed);
        self.open_files.clear();
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.index.lock().get_used_bytes()
    }

    fn discard_file(&self, key: FileKey) {
        self.index.lock().remove(&key);
        self.delete_file(&key);
    }

    fn delete_file(&self, key: &FileKey) {
        let _guard = self.get_deletion_lock(key).write();
        self.open_files.remove(key);
        let _ = fs::remove_file(self.get_path(key));
        METRICS.disk_used_bytes.set(self.get_used_bytes() as i64);
    }

    fn get_deletion_lock(&self, key: &FileKey) -> &RwLock<()> {
        &self.deletion_locks[key.segment_id as usize % self.deletion_locks.len()]
    }

    fn get_path(&self, key: &FileKey) -> PathBuf {
        let FileKey {
            segment_id,
            file_size,
        } = key;
        match key.get_pack_id() {
            Some(pack_id) => self.packs.get_path(pack_id),
            None => (self.directory).join(format!(
                "{:02x}/{segment_id:016x}-{file_size}",
                segment_id >> 56
            )),
        }
    }
}

/// File names hold sizes, so the scan reads directories and the tables of packs, but no other inodes.
fn index_existing_files(shards: fs::ReadDir, disk: &Weak<DiskTier>) -> Option<()> {
    let (pack_ids, _) = disk.upgrade()?.packs.index_foreign_packs();
    let _ = disk.upgrade()?.packs_indexed.set(());
    let parse_key = |entry: fs::DirEntry| {
        let name = entry.file_name();
        let (segment_id, file_size) = name.to_str()?.split_once('-')?;
        Some(FileKey {
            segment_id: u64::from_str_radix(segment_id, 16).ok()?,
            file_size: file_size.parse().ok().filter(|size| *size < PACK_SIZE)?,
        })
    };
    let entries = shards
        .flatten()
        .filter_map(|shard| fs::read_dir(shard.path()).ok())
        .flatten();
    let file_keys = entries.flatten().filter_map(parse_key);
    for key in pack_ids
        .into_iter()
        .map(FileKey::from_pack)
        .chain(file_keys)
    {
        let disk = disk
            .upgrade()
            .filter(|disk| !disk.is_read_only.load(Relaxed))?;
        disk.charge_file(key);
    }
    disk.upgrade()?.is_index_complete.store(true, Relaxed);
    Some(())
}
