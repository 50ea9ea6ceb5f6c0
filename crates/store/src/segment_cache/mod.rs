//! A bounded cache of remote segments on an origin's disks (journal/bucket-cache.md). Nothing is synced:
//! each read verifies its bytes against the blob's hash, and a file that fails counts as a miss.

mod disk;
mod remover;

use std::{
    io,
    ops::Range,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
};

use rustix::process::{Resource, getrlimit};

use self::disk::CacheDisk;
pub use self::disk::{format_segment_name, parse_segment_name};
use crate::{
    BlobRef, ReadError, RendezvousSeed, Segment, VerifiedSegment, blob_file::BlobFile,
    io_mode::IoMode,
};

/// Also the limit of a blob in a bucket.
pub const MAX_CACHED_BLOB_SIZE: u64 = 1 << 40;

/// Each keeps about 1.5 KiB of the kernel's memory.
const MAX_OPEN_FILE_COUNT: u64 = 32_768;
/// The rest of the process's descriptors are for sockets and other files.
const DESCRIPTOR_LIMIT_DIVISOR: u64 = 16;

/// Decides what a full cache evicts first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CacheClass {
    /// This origin keeps the segment for its region.
    Owned,
    /// Another origin keeps it too.
    Copy,
}

#[derive(Clone, Debug)]
pub struct CacheDiskConfig {
    pub directory: PathBuf,
    /// With 0, the disk is emptied and gets no writes.
    pub size: u64,
    /// The cache shrinks to leave this many bytes free, up to a tenth of the file system.
    pub min_free_space: u64,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct CacheUsage {
    pub used_size: u64,
    pub capacity: u64,
    pub corrupt_segment_count: u64,
    /// Disks that could not be opened, or whose last write failed.
    pub failed_disk_count: u64,
}

pub struct SegmentCache {
    disks: Vec<Arc<CacheDisk>>,
    unopened_disk_count: u64,
    is_read_only: AtomicBool,
    corrupt_segment_count: AtomicU64,
}

impl SegmentCache {
    /// Indexes the existing files in the background. Omits each disk that cannot be opened, and returns
    /// its error.
    pub fn open(configs: &[CacheDiskConfig]) -> (Self, Vec<io::Error>) {
        let mut errors = Vec::new();
        let descriptor_limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        let max_open_count = (descriptor_limit / DESCRIPTOR_LIMIT_DIVISOR).min(MAX_OPEN_FILE_COUNT);
        let disk_count = configs.iter().filter(|config| config.size > 0).count();
        let max_open_count = max_open_count as usize / disk_count.max(1);
        let open_disk = |config| {
            (CacheDisk::open(config, max_open_count).map_err(|error| errors.push(error))).ok()
        };
        let cache = Self {
            disks: configs.iter().filter_map(open_disk).collect(),
            unopened_disk_count: errors.len() as u64,
            is_read_only: AtomicBool::new(false),
            corrupt_segment_count: AtomicU64::new(0),
        };
        (cache, errors)
    }

    /// Does not block.
    pub fn contains(&self, segment: Segment) -> bool {
        self.disks.iter().any(|disk| disk.contains(segment))
    }

    /// Iterates over the segments that overlap `range` and are not cached. Does not block.
    pub fn iter_uncached(
        &self,
        blob: BlobRef,
        range: Range<u64>,
    ) -> impl Iterator<Item = Segment> + '_ {
        Segment::list_overlapping(blob, range).filter(|segment| !self.contains(*segment))
    }

    /// Returns what the cache uses of the file system `device`. Does not block.
    pub fn get_used_size_on(&self, device: u64) -> u64 {
        let disks = self.disks.iter().filter(|disk| disk.device == device);
        disks.map(|disk| disk.get_used_size()).sum()
    }

    pub fn get_usage(&self) -> CacheUsage {
        let failed_disks = self.disks.iter().filter(|disk| disk.has_failed());
        CacheUsage {
            used_size: self.disks.iter().map(|disk| disk.get_used_size()).sum(),
            capacity: self.disks.iter().map(|disk| disk.config.size).sum(),
            corrupt_segment_count: self.corrupt_segment_count.load(Relaxed),
            failed_disk_count: self.unopened_disk_count + failed_disks.count() as u64,
        }
    }

    /// Returns `None` on a miss. A blocking read discards a file that is damaged.
    pub(crate) fn read_segment<T>(
        &self,
        segment: Segment,
        mode: IoMode,
        read: impl FnOnce(&BlobFile) -> Result<T, ReadError>,
    ) -> Option<T> {
        let (disk, class) =
            (self.disks.iter()).find_map(|disk| Some((disk, disk.record_hit(segment)?)))?;
        let result = (disk.open_file(segment, class, mode))
            .map_err(|error| ReadError::from_io(segment.blob, error))
            .and_then(|file| read(&BlobFile::from_cached_segment(file, segment)));
        match (&result, mode) {
            (Err(error @ (ReadError::Missing(_) | ReadError::Corrupt(_))), IoMode::Blocking) => {
                let is_corrupt = matches!(error, ReadError::Corrupt(_));
                (self.corrupt_segment_count).fetch_add(is_corrupt.into(), Relaxed);
                let _ = disk.remove_segment(segment);
                None
            }
            _ => result.ok(),
        }
    }

    /// Has each disk on the file system of `directory` delete up to `size` bytes, for content that is no cache.
    pub fn release_space(&self, directory: &Path, size: u64) -> io::Result<()> {
        let device = directory.metadata()?.dev();
        (self.disks.iter()).try_for_each(|disk| disk.release_space(device, size))
    }

    /// A successor indexes the directories only once, so it would never evict a later file.
    pub(crate) fn stop_writing(&self) {
        self.is_read_only.store(true, Relaxed);
    }

    /// `content` must be a whole segment. It goes to the next disk if a write fails.
    pub(crate) fn write_segment(&self, content: &VerifiedSegment, class: CacheClass) {
        let segment = content.get_segment();
        if self.is_read_only.load(Relaxed) || self.contains(segment) {
            return;
        }
        // Weighted rendezvous hashing fills the disks in proportion to their sizes.
        let segment_id = segment.compute_id();
        let get_distance = |disk: &CacheDisk| {
            let seed = RendezvousSeed::from_name(&disk.config.directory.to_string_lossy());
            let fraction = (seed.compute_score(segment_id) as f64 + 1.0) / u64::MAX as f64;
            -fraction.ln() / disk.config.size as f64
        };
        let disks = self.disks.iter().filter(|disk| disk.config.size > 0);
        let mut disks = Vec::from_iter(disks.map(|disk| (get_distance(disk), disk)));
        disks.sort_by(|left, right| left.0.total_cmp(&right.0));
        let _ = (disks.iter()).any(|(_, disk)| disk.write_segment(content, class).is_ok());
    }

    /// Deletes every segment of `blob`, also those that are not indexed yet. A disk that fails or hangs delays no other.
    pub(crate) fn remove_blob(&self, blob: BlobRef) -> io::Result<()> {
        // A takedown may name a blob of any size, which no bucket could have held.
        if blob.size > MAX_CACHED_BLOB_SIZE {
            return Ok(());
        }
        let results = (self.disks.iter()).map(|disk| disk.remover.remove_blob(disk, blob));
        results.fold(Ok(()), Result::and)
    }

    pub(crate) fn remove_segment(&self, segment: Segment) -> io::Result<()> {
        let results = self.disks.iter().map(|disk| disk.remove_segment(segment));
        results.fold(Ok(()), Result::and)
    }
}
