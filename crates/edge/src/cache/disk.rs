//! The disk tier: one file per segment.
//!
//! Files are never synced. A read verifies what it returns, so a file that is torn by a power
//! loss, truncated or rotted is deleted and counts as a miss. Reads do not need the index.

use std::{
    fs::{self, File},
    io::{self, ErrorKind},
    path::PathBuf,
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use parking_lot::{Mutex, RwLock};
use rustix::fs::{CWD, Mode, OFlags, ResolveFlags, openat2};
use splitkey_store::{BlobRef, SEGMENT_SIZE, Segment, check_format_version};
use tokio::sync::Semaphore;

use super::{
    CHUNK_SIZE, CacheConfig, Load, Source,
    disk_index::{DiskIndex, FileKey},
    load::CHUNKS_PER_SEGMENT,
    memory::{Chunk, ChunkKey, MemoryTier, Provenance},
    metrics::METRICS,
    segment_file::{SegmentFile, Trailer, write_chunks},
};

const MAX_CONCURRENT_READS: usize = 32;
const MAX_CONCURRENT_WRITES: usize = 4;
/// Bytes evicted when a write finds the file system full.
const FULL_DISK_EVICTION_SIZE: u64 = 4 * SEGMENT_SIZE;

pub(super) struct DiskTier {
    directory: PathBuf,
    index: Mutex<DiskIndex>,
    source: Arc<dyn Source>,
    memory: Arc<MemoryTier>,
    is_read_only: AtomicBool,
    read_permits: Semaphore,
    write_permits: Semaphore,
    /// One per subdirectory. Closing a deleted file waits for the disk, so no file is deleted while
    /// a network thread has it open.
    deletion_locks: [RwLock<()>; 256],
}

impl DiskTier {
    pub fn open(
        directory: PathBuf,
        config: &CacheConfig,
        source: Arc<dyn Source>,
        memory: Arc<MemoryTier>,
    ) -> io::Result<Arc<Self>> {
        check_format_version(&directory, "splitkey-edge-cache", 1)?;
        let disk = Arc::new(Self {
            directory,
            index: Mutex::new(DiskIndex::new(config.disk_size.0, config.pooled_percent)),
            source,
            memory,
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

    /// Reads a chunk from the page cache, and never waits for the disk. `trailer` carries the
    /// segment's trailer to the next call. After `None`, [`Self::read_chunks`] determines whether
    /// the file is absent, damaged or merely not in the page cache.
    pub fn read_resident_chunk(
        &self,
        blob: BlobRef,
        chunk_index: u64,
        trailer: &mut Option<Box<Trailer>>,
    ) -> Option<Arc<Chunk>> {
        let segment = Segment::from_offset(blob, chunk_index * CHUNK_SIZE);
        trailer.take_if(|trailer| trailer.segment != segment);
        let file_key = trailer.as_ref().map_or_else(
            || FileKey::from_segment(&segment),
            |trailer| trailer.file_key,
        );
        let _guard = self.deletion_locks[file_key.get_shard_index()].try_read()?;
        // An update of the access time would wait for the file system's journal.
        let flags = OFlags::RDONLY | OFlags::CLOEXEC | OFlags::NOATIME;
        let path = self.get_path(&file_key);
        let descriptor = openat2(CWD, path, flags, Mode::empty(), ResolveFlags::CACHED).ok()?;
        let file = SegmentFile {
            file: descriptor.into(),
            read_flags: libc::RWF_NOWAIT,
        };
        let trailer = match trailer {
            Some(trailer) => trailer,
            None => trailer.insert(file.read_trailer(segment, file_key).ok()?.into()),
        };
        let index = (chunk_index % CHUNKS_PER_SEGMENT) as usize;
        let key = ChunkKey::new(segment.into(), chunk_index * CHUNK_SIZE);
        let data = file.read_chunk(trailer, index).ok()?;
        Some(Chunk::new(
            key,
            data,
            trailer.proof.clone(),
            file_key,
            Provenance::PageCache,
        ))
    }

    /// Publishes the chunks of `load` whose bits are set in `chunk_mask`. Returns false on a miss.
    pub async fn read_chunks(self: &Arc<Self>, load: &Arc<Load>, chunk_mask: u8) -> bool {
        let _permit = self.read_permits.acquire().await;
        let (disk, load) = (self.clone(), load.clone());
        let read = move || match disk.read_file(&load, chunk_mask) {
            Ok(()) => true,
            Err(error) if error.kind() == ErrorKind::NotFound => false,
            // The other process may still be writing the file.
            Err(_) if disk.is_read_only.load(Relaxed) => false,
            Err(error) => {
                tracing::warn!(path = %disk.get_path(&load.file_key).display(), %error, "discarding a cached segment");
                METRICS.corrupt_segments.inc();
                disk.discard_file(load.file_key);
                false
            }
        };
        tokio::task::spawn_blocking(read).await.unwrap_or(false)
    }

    /// Stores all `chunks` of one segment. After a failure the segment is only in memory.
    pub async fn write_segment(self: &Arc<Self>, load: &Load, chunks: Vec<Arc<Chunk>>) {
        let _permit = self.write_permits.acquire().await;
        if self.is_read_only.load(Relaxed) {
            return;
        }
        let (disk, key, segment) = (self.clone(), load.file_key, load.segment());
        let write = move || {
            let is_owned = |segment_id| disk.source.is_regional_owner(segment_id);
            let evicted = disk.index.lock().insert(key, &is_owned);
            disk.delete_files(&evicted);
            let mut result = disk.write_file(&key, &segment, &chunks);
            if let Err(ErrorKind::StorageFull | ErrorKind::QuotaExceeded) =
                result.as_ref().map_err(io::Error::kind)
            {
                let evicted = disk
                    .index
                    .lock()
                    .free_space(FULL_DISK_EVICTION_SIZE, &is_owned);
                disk.delete_files(&evicted);
                result = disk.write_file(&key, &segment, &chunks);
            }
            if let Err(error) = &result {
                METRICS.write_errors.inc();
                let error_count = METRICS.write_errors.get();
                if error_count.is_power_of_two() {
                    tracing::warn!(directory = %disk.directory.display(), %error, error_count, "cannot write to the cache");
                }
            }
            // The key may have been evicted during the write.
            if result.is_err() || !disk.index.lock().contains(&key) {
                disk.discard_file(key);
            } else {
                chunks
                    .iter()
                    .for_each(|chunk| disk.memory.record_stored(chunk));
            }
        };
        let _ = tokio::task::spawn_blocking(write).await;
    }

    /// Does not block: under contention the hit is not recorded.
    pub fn record_hit(&self, key: &FileKey) {
        if let Some(index) = self.index.try_lock() {
            index.record_hit(key);
        }
    }

    pub fn contains(&self, key: &FileKey) -> bool {
        self.index.lock().contains(key)
    }

    /// Waits for the disk.
    pub fn remove_blob(&self, blob: BlobRef) {
        for segment in Segment::list(blob) {
            self.discard_file(FileKey::from_segment(&segment));
        }
    }

    pub fn stop_writing(&self) {
        self.is_read_only.store(true, Relaxed);
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.index.lock().get_used_bytes()
    }

    fn read_file(&self, load: &Load, chunk_mask: u8) -> io::Result<()> {
        let file = SegmentFile {
            // Failing to open, as for lack of descriptors, says nothing about the content.
            file: File::open(self.get_path(&load.file_key)).map_err(|_| ErrorKind::NotFound)?,
            read_flags: 0,
        };
        let trailer = file.read_trailer(load.segment(), load.file_key)?;
        for index in (0..CHUNKS_PER_SEGMENT as usize).filter(|index| chunk_mask & (1 << index) != 0)
        {
            let data = file.read_chunk(&trailer, index)?;
            let start = load.segment().range().start + index as u64 * CHUNK_SIZE;
            load.publish_chunk(start, data, &trailer.proof, Provenance::Disk);
        }
        Ok(())
    }

    fn write_file(
        &self,
        key: &FileKey,
        segment: &Segment,
        chunks: &[Arc<Chunk>],
    ) -> io::Result<()> {
        let path = self.get_path(key);
        let file = File::create(&path).or_else(|_| {
            fs::create_dir_all(path.with_file_name(""))?;
            File::create(&path)
        })?;
        write_chunks(file, segment, chunks)
    }

    fn discard_file(&self, key: FileKey) {
        self.index.lock().remove(&key);
        self.delete_files(&[key]);
    }

    fn delete_files(&self, keys: &[FileKey]) {
        for key in keys {
            let _guard = self.deletion_locks[key.get_shard_index()].write();
            let _ = fs::remove_file(self.get_path(key));
        }
        METRICS.disk_used_bytes.set(self.get_used_bytes() as i64);
    }

    fn get_path(&self, key: &FileKey) -> PathBuf {
        self.directory.join(format!(
            "{:02x}/{:016x}-{}",
            key.get_shard_index(),
            key.segment_id,
            key.file_size
        ))
    }
}

/// File names hold sizes, so the scan reads directories only and no inodes.
fn index_existing_files(shards: fs::ReadDir, disk: &Weak<DiskTier>) {
    let parse_key = |entry: fs::DirEntry| {
        let name = entry.file_name();
        let (segment_id, file_size) = name.to_str()?.split_once('-')?;
        Some(FileKey {
            segment_id: u64::from_str_radix(segment_id, 16).ok()?,
            file_size: file_size.parse().ok()?,
        })
    };
    let entries = shards
        .flatten()
        .filter_map(|shard| fs::read_dir(shard.path()).ok())
        .flatten();
    for key in entries.flatten().filter_map(parse_key) {
        let Some(disk) = disk
            .upgrade()
            .filter(|disk| !disk.is_read_only.load(Relaxed))
        else {
            return;
        };
        let evicted = disk
            .index
            .lock()
            .insert(key, &|segment_id| disk.source.is_regional_owner(segment_id));
        disk.delete_files(&evicted);
    }
}
