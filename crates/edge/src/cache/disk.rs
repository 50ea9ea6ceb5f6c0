//! The disk tier: one file per segment, holding its content, a checksum of each block, and its proof.
//!
//! Files are never synced. A read verifies what it returns, so a file that is torn by a power
//! loss, truncated or rotted is deleted and counts as a miss. Reads do not need the index.

use std::{
    fs::{self, File},
    io::{self, ErrorKind, Write},
    path::PathBuf,
    sync::{Arc, Weak},
};

use parking_lot::Mutex;
use rustix::buffer::spare_capacity;
use splitkey_store::{BlobRef, Proof, SEGMENT_SIZE, Segment, check_format_version};
use tokio::sync::Semaphore;
use twox_hash::XxHash3_64;

use super::{
    BLOCK_SIZE, CacheConfig, Load, Source,
    disk_index::{DiskIndex, FileKey},
    memory::Block,
    metrics::{METRICS, Tier},
};

const MAX_CONCURRENT_READS: usize = 32;
const MAX_CONCURRENT_WRITES: usize = 4;
/// Bytes evicted when a write finds the file system full.
const FULL_DISK_EVICTION_SIZE: u64 = 4 * SEGMENT_SIZE;

pub(super) struct DiskTier {
    directory: PathBuf,
    index: Mutex<DiskIndex>,
    source: Arc<dyn Source>,
    read_permits: Semaphore,
    write_permits: Semaphore,
}

impl DiskTier {
    pub fn open(
        directory: PathBuf,
        config: &CacheConfig,
        source: Arc<dyn Source>,
    ) -> io::Result<Arc<Self>> {
        check_format_version(&directory, "splitkey-edge-cache", 1)?;
        let disk = Arc::new(Self {
            directory,
            index: Mutex::new(DiskIndex::new(config.disk_size.0, config.pooled_percent)),
            source,
            read_permits: Semaphore::new(MAX_CONCURRENT_READS),
            write_permits: Semaphore::new(MAX_CONCURRENT_WRITES),
        });
        let (shards, weak_disk) = (fs::read_dir(&disk.directory)?, Arc::downgrade(&disk));
        std::thread::Builder::new()
            .name("cache-scan".into())
            .spawn(move || index_existing_files(shards, &weak_disk))?;
        Ok(disk)
    }

    /// Publishes the blocks of `load` whose bits are set in `block_mask`. Returns false on a miss.
    pub async fn read_blocks(self: &Arc<Self>, load: &Arc<Load>, block_mask: u8) -> bool {
        let _permit = self.read_permits.acquire().await;
        let (disk, load) = (self.clone(), load.clone());
        let read = move || match disk.read_file(&load, block_mask) {
            Ok(()) => true,
            Err(error) if error.kind() == ErrorKind::NotFound => false,
            Err(error) => {
                tracing::warn!(path = %disk.get_path(&load.file_key).display(), %error, "discarding a cached segment");
                METRICS.corrupt_segments.inc();
                disk.discard_file(load.file_key);
                false
            }
        };
        tokio::task::spawn_blocking(read).await.unwrap_or(false)
    }

    /// Stores all `blocks` of one segment. After a failure the segment is only in memory.
    pub async fn write_segment(self: &Arc<Self>, load: &Load, blocks: Vec<Arc<Block>>) {
        let _permit = self.write_permits.acquire().await;
        let (disk, key, segment) = (self.clone(), load.file_key, load.segment());
        let write = move || {
            let is_owned = |segment_id| disk.source.is_regional_owner(segment_id);
            let evicted = disk.index.lock().insert(key, &is_owned);
            disk.delete_files(&evicted);
            let mut result = disk.write_file(&key, &segment, &blocks);
            if let Err(ErrorKind::StorageFull | ErrorKind::QuotaExceeded) =
                result.as_ref().map_err(io::Error::kind)
            {
                let evicted = disk
                    .index
                    .lock()
                    .free_space(FULL_DISK_EVICTION_SIZE, &is_owned);
                disk.delete_files(&evicted);
                result = disk.write_file(&key, &segment, &blocks);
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

    pub fn get_used_bytes(&self) -> u64 {
        self.index.lock().get_used_bytes()
    }

    fn read_file(&self, load: &Load, block_mask: u8) -> io::Result<()> {
        let (segment, range) = (load.segment(), load.segment().range());
        // Failing to open, as for lack of descriptors, says nothing about the content.
        let file = File::open(self.get_path(&load.file_key)).map_err(|_| ErrorKind::NotFound)?;
        let trailer = read_range(
            &file,
            segment.size(),
            u64::from(load.file_key.file_size) - segment.size(),
        )?;
        let (checksums, encoded) = trailer.split_at(get_checksums_size(&segment));
        let proof =
            Arc::new(Proof::decode(segment.blob, &range, encoded).map_err(io::Error::other)?);
        for (index, block_range) in load.list_block_ranges().enumerate() {
            if block_mask & (1 << index) != 0 {
                let data = read_range(
                    &file,
                    block_range.start - range.start,
                    block_range.end - block_range.start,
                )?;
                if compute_checksum(segment.blob, block_range.start, &data)
                    != checksums.as_chunks().0[index]
                {
                    return Err(io::Error::other(format!(
                        "block {index} does not match its checksum"
                    )));
                }
                load.publish_block(index, data, &proof, Tier::Disk);
            }
        }
        Ok(())
    }

    fn write_file(
        &self,
        key: &FileKey,
        segment: &Segment,
        blocks: &[Arc<Block>],
    ) -> io::Result<()> {
        let path = self.get_path(key);
        let mut file = File::create(&path).or_else(|_| {
            fs::create_dir_all(path.with_file_name(""))?;
            File::create(&path)
        })?;
        let mut trailer = Vec::new();
        for (block, offset) in blocks
            .iter()
            .zip(segment.range().step_by(BLOCK_SIZE as usize))
        {
            trailer.extend(compute_checksum(segment.blob, offset, &block.data));
            file.write_all(&block.data)?;
        }
        trailer.extend_from_slice(&blocks[0].proof.encode(&segment.range()));
        file.write_all(&trailer)
    }

    fn discard_file(&self, key: FileKey) {
        self.index.lock().remove(&key);
        self.delete_files(&[key]);
    }

    fn delete_files(&self, keys: &[FileKey]) {
        for key in keys {
            let _ = fs::remove_file(self.get_path(key));
        }
        METRICS.disk_used_bytes.set(self.get_used_bytes() as i64);
    }

    fn get_path(
        &self,
        FileKey {
            segment_id,
            file_size,
        }: &FileKey,
    ) -> PathBuf {
        self.directory.join(format!(
            "{:02x}/{segment_id:016x}-{file_size}",
            segment_id >> 56
        ))
    }
}

pub(super) fn get_checksums_size(segment: &Segment) -> usize {
    segment.size().div_ceil(BLOCK_SIZE) as usize * size_of::<u64>()
}

/// Detects damage to a block that BLAKE3 verified before it was written, at a fraction of the cost.
/// The seed binds the block to its blob and offset, so a misplaced block fails too.
fn compute_checksum(blob: BlobRef, offset: u64, data: &[u8]) -> [u8; 8] {
    XxHash3_64::oneshot_with_seed(XxHash3_64::oneshot_with_seed(offset, &blob.hash.0), data)
        .to_le_bytes()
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
        let Some(disk) = disk.upgrade() else { return };
        let evicted = disk
            .index
            .lock()
            .insert(key, &|segment_id| disk.source.is_regional_owner(segment_id));
        disk.delete_files(&evicted);
    }
}

/// Reads into uninitialized memory. A regular file gives a short read only at its end or at an error.
fn read_range(file: &File, offset: u64, length: u64) -> io::Result<Vec<u8>> {
    let mut data = Vec::with_capacity(length as usize);
    if length > 0 && rustix::io::pread(file, spare_capacity(&mut data), offset)? as u64 != length {
        return Err(ErrorKind::UnexpectedEof.into());
    }
    Ok(data)
}
