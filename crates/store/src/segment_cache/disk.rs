//! One directory of the cache. A segment is a file with its content and then its proof, and its name ends
//! with its class.

use std::{
    fs::{self, File},
    io::{self, Write},
    os::unix::fs::MetadataExt,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use quick_cache::{DefaultHashBuilder, Lifecycle, OptionsBuilder, Weighter, sync::Cache};
use rustix::{
    fs::{AtFlags, Mode, OFlags, fstatvfs, mkdirat, openat, statat, unlinkat},
    io::Errno,
};

use super::{CacheClass, CacheDiskConfig, remover::Remover};
use crate::{
    Segment, VerifiedSegment, check_format_version, create_private_directory,
    io_mode::IoMode,
    layout::{format_file_name, parse_file_name},
};

const FORMAT_NAME: &str = "splitkey-segment-cache";
/// The least that a file counts as. That bounds inodes, and the index to about 0.6% of the cache's size.
const MIN_FILE_SIZE: u64 = 16 << 10;
const BLOCK_SIZE: u64 = 4096;
/// More than the proof of any segment.
const MAX_PROOF_SIZE: u64 = 2048;
/// Copies get all the space that owned segments leave, and at least this fraction.
const MIN_COPY_DIVISOR: u64 = 20;
const MAX_RESERVE_DIVISOR: u64 = 10;
/// The blobs that have asked for space are written within this time, and then count as used.
const RELEASE_DURATION: Duration = Duration::from_mins(10);
/// The rest holds segments that have been read once, so that a crawl evicts nothing popular.
const REUSED_FRACTION: f64 = 0.7;

fn get_disk_size(segment: &Segment) -> u64 {
    let size = (segment.size() + MAX_PROOF_SIZE).next_multiple_of(BLOCK_SIZE);
    size.max(MIN_FILE_SIZE)
}

#[derive(Clone)]
struct DiskSizeWeighter;

impl Weighter<Segment, ()> for DiskSizeWeighter {
    fn weight(&self, segment: &Segment, (): &()) -> u64 {
        get_disk_size(segment)
    }
}

/// Collects the evicted segments, whose files are deleted outside the index's lock.
#[derive(Clone, Default)]
struct Evictions(Arc<Mutex<Vec<Segment>>>);

impl Lifecycle<Segment, ()> for Evictions {
    type RequestState = ();

    fn on_evict(&self, (): &mut (), segment: Segment, (): ()) {
        self.0.lock().push(segment);
    }
}

type Index = Cache<Segment, (), DiskSizeWeighter, DefaultHashBuilder, Evictions>;

pub(super) struct CacheDisk {
    pub config: CacheDiskConfig,
    pub remover: Remover,
    /// The file system of `directory`.
    pub device: u64,
    directory: File,
    owned: Index,
    copies: Index,
    /// Only of indexed segments. Opening a file costs more than reading 16 KiB of it.
    open_files: Cache<Segment, Arc<File>>,
    evictions: Evictions,
    /// Held while the capacities are computed and applied.
    insertion_lock: Mutex<()>,
    has_failed: AtomicBool,
    /// The size that [`Self::release_space`] has left, and the time until which it applies.
    size_limit: Mutex<Option<(u64, Instant)>>,
}

fn format_shard_name(segment: Segment) -> String {
    format!("{:02x}", segment.blob.hash.0[0] ^ segment.index as u8)
}

const CLASS_SUFFIXES: [(CacheClass, &str); 2] =
    [(CacheClass::Owned, "owned"), (CacheClass::Copy, "copy")];

pub fn format_segment_name(segment: Segment, class: CacheClass) -> String {
    let (name, suffix) = (
        format_file_name(segment.blob),
        CLASS_SUFFIXES[class as usize].1,
    );
    format!("{name}.{}.{suffix}", segment.index)
}

fn format_path(segment: Segment, class: CacheClass) -> String {
    format!(
        "{}/{}",
        format_shard_name(segment),
        format_segment_name(segment, class)
    )
}

/// Accepts only the results of [`format_segment_name`].
pub fn parse_segment_name(name: &str) -> Option<(Segment, CacheClass)> {
    let (blob, rest) = name.split_once('.')?;
    let (index, suffix) = rest.split_once('.')?;
    let segment = Segment {
        blob: parse_file_name(blob)?,
        index: index.parse().ok()?,
    };
    let class = CLASS_SUFFIXES.iter().find(|(_, known)| *known == suffix)?.0;
    (format_segment_name(segment, class) == name).then_some((segment, class))
}

impl CacheDisk {
    pub fn open(config: &CacheDiskConfig, max_open_count: usize) -> io::Result<Arc<Self>> {
        create_private_directory(&config.directory)?;
        check_format_version(&config.directory, FORMAT_NAME, 1)?;
        let evictions = Evictions::default();
        let create_index = || {
            let options = OptionsBuilder::new()
                .estimated_items_capacity(1024)
                .weight_capacity(config.size.max(MIN_FILE_SIZE))
                .hot_allocation(REUSED_FRACTION)
                .shards(1)
                .build()
                .expect("the options are valid");
            let hash_builder = DefaultHashBuilder::default();
            Index::with_options(options, DiskSizeWeighter, hash_builder, evictions.clone())
        };
        let disk = Arc::new(Self {
            config: config.clone(),
            remover: Remover::start()?,
            device: config.directory.metadata()?.dev(),
            directory: File::open(&config.directory)?,
            owned: create_index(),
            copies: create_index(),
            open_files: Cache::new(max_open_count),
            evictions,
            insertion_lock: Mutex::default(),
            has_failed: AtomicBool::new(false),
            size_limit: Mutex::default(),
        });
        let scanned_disk = disk.clone();
        std::thread::Builder::new()
            .name("cache-scan".into())
            .spawn(move || scanned_disk.index_existing_files())?;
        Ok(disk)
    }

    fn index_existing_files(&self) {
        let shards = (0..=u8::MAX).map(|shard| self.config.directory.join(format!("{shard:02x}")));
        for entry in shards.flat_map(fs::read_dir).flatten().flatten() {
            if let Some((segment, class)) = entry.file_name().to_str().and_then(parse_segment_name)
                && !self.contains(segment)
            {
                self.update_index(Some((segment, class)), self.config.size);
            }
        }
    }

    pub fn contains(&self, segment: Segment) -> bool {
        self.owned.contains_key(&segment) || self.copies.contains_key(&segment)
    }

    /// Returns `None` unless this disk has `segment`.
    pub fn record_hit(&self, segment: Segment) -> Option<CacheClass> {
        (self.owned.get(&segment).map(|()| CacheClass::Owned))
            .or_else(|| self.copies.get(&segment).map(|()| CacheClass::Copy))
    }

    pub fn get_used_size(&self) -> u64 {
        self.owned.weight() + self.copies.weight()
    }

    pub fn has_failed(&self) -> bool {
        self.has_failed.load(Relaxed)
    }

    pub fn open_file(
        &self,
        segment: Segment,
        class: CacheClass,
        mode: IoMode,
    ) -> io::Result<Arc<File>> {
        if let Some(file) = self.open_files.get(&segment) {
            return Ok(file);
        }
        let file = Arc::new(mode.open_file(&self.directory, &format_path(segment, class))?);
        self.open_files.insert(segment, file.clone());
        // A descriptor would keep the content of a concurrent removal on the disk.
        if !self.contains(segment) {
            self.open_files.remove(&segment);
        }
        Ok(file)
    }

    pub fn write_segment(&self, content: &VerifiedSegment, class: CacheClass) -> io::Result<()> {
        let segment = content.get_segment();
        // This comes first, so that a cache on a disk that something else has filled shrinks.
        let capacity = self.measure_capacity()?;
        self.update_index(None, capacity);
        let result = self.write_file(content, class);
        self.has_failed.store(result.is_err(), Relaxed);
        match result {
            Ok(()) => self.update_index(Some((segment, class)), capacity),
            Err(_) => drop(self.remove_segment(segment)),
        }
        result
    }

    /// Returns the size that the cache may have, given the free space.
    fn measure_capacity(&self) -> io::Result<u64> {
        let status = fstatvfs(&self.directory)?;
        let max_reserve = status.f_blocks * status.f_frsize / MAX_RESERVE_DIVISOR;
        let capacity = (self.get_used_size() + status.f_bavail * status.f_frsize)
            .saturating_sub(self.config.min_free_space.min(max_reserve));
        let size_limit = (*self.size_limit.lock()).filter(|(_, end)| Instant::now() < *end);
        Ok(capacity.min(size_limit.map_or(self.config.size, |(size, _)| size)))
    }

    /// Deletes up to `size` bytes if this cache is on `device`, and leaves them free for a while.
    pub fn release_space(&self, device: u64, size: u64) -> io::Result<()> {
        if self.device == device {
            let capacity = self.get_used_size().saturating_sub(size);
            *self.size_limit.lock() = Some((capacity, Instant::now() + RELEASE_DURATION));
            self.update_index(None, capacity);
        }
        Ok(())
    }

    fn write_file(&self, content: &VerifiedSegment, class: CacheClass) -> io::Result<()> {
        let segment = content.get_segment();
        let (path, flags) = (
            format_path(segment, class),
            OFlags::WRONLY | OFlags::CREATE | OFlags::CLOEXEC,
        );
        let create_file = || openat(&self.directory, &path, flags, Mode::from_raw_mode(0o666));
        let descriptor = match create_file() {
            Err(Errno::NOENT) => {
                let mode = Mode::from_raw_mode(0o777);
                let _ = mkdirat(&self.directory, format_shard_name(segment), mode);
                create_file()
            }
            result => result,
        };
        let ([proof, content], mut file) = (content.encode(), File::from(descriptor?));
        file.write_all(&content)?;
        file.write_all(&proof)
    }

    /// Inserts `entry`, and deletes what exceeds `capacity`.
    fn update_index(&self, entry: Option<(Segment, CacheClass)>, capacity: u64) {
        let guard = self.insertion_lock.lock();
        let reserved_size = (capacity / MIN_COPY_DIVISOR).min(self.copies.weight());
        // A capacity of 0 would reset an index's fraction of reused segments.
        self.owned
            .set_capacity((capacity - reserved_size).max(MIN_FILE_SIZE));
        if let Some((segment, CacheClass::Owned)) = entry {
            self.owned.insert(segment, ());
        }
        let spare_size = capacity.saturating_sub(self.owned.weight());
        (self.copies).set_capacity(
            spare_size
                .max(capacity / MIN_COPY_DIVISOR)
                .max(MIN_FILE_SIZE),
        );
        if let Some((segment, CacheClass::Copy)) = entry {
            self.copies.insert(segment, ());
            let remaining_size = capacity.saturating_sub(self.copies.weight());
            self.owned.set_capacity(remaining_size.max(MIN_FILE_SIZE));
        }
        drop(guard);
        let evicted = std::mem::take(&mut *self.evictions.0.lock());
        for segment in evicted {
            let _ = self.remove_segment(segment);
        }
    }

    pub fn remove_segment(&self, segment: Segment) -> io::Result<()> {
        self.owned.remove(&segment);
        self.copies.remove(&segment);
        self.open_files.remove(&segment);
        let results = CLASS_SUFFIXES.map(|(class, _)| {
            let path = format_path(segment, class);
            unlinkat(&self.directory, &path, AtFlags::empty()).or_else(|error| {
                // A read-only file system gives its error for an absent file too.
                match error == Errno::NOENT
                    || statat(&self.directory, &path, AtFlags::empty()).err() == Some(Errno::NOENT)
                {
                    true => Ok(()),
                    false => Err(io::Error::from(error)),
                }
            })
        });
        results
            .into_iter()
            .collect::<io::Result<()>>()
            .map_err(|error| {
                let message = format!("{}: {error}", self.config.directory.display());
                io::Error::new(error.kind(), message)
            })
    }
}
