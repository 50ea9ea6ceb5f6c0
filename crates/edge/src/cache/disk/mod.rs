//! The cache in one directory: an [`Index`] decides which segments are kept, and a [`Storage`] holds their records.
//!
//! Files are never synced. A read verifies what it returns, so a segment that is torn by a power
//! loss, truncated or rotted is erased and counts as a miss.

mod direct_write;
mod index;
mod misnamed_records;
mod reads;
mod record;
mod storage;
mod takedowns;
mod write;

use std::{
    collections::BTreeSet,
    io::{self, ErrorKind},
    path::PathBuf,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant, SystemTime},
};

use bytes::Bytes;
use bytesize::ByteSize;
use parking_lot::{Mutex, RwLock};
use splitkey_store::{Proof, Segment, check_format_version};
use tokio::runtime::Handle;

use self::{
    index::Index,
    reads::DiskReads,
    record::{StoredSegment, Trailer},
    storage::{Location, PackId, Storage},
    takedowns::DiskTakedowns,
    write::WriteQueue,
};
pub(super) use self::{
    record::{Checksum, compute_checksum},
    write::{EndReport, Write},
};
use super::{CHUNK_SIZE, metrics::METRICS};

/// Shards keep the growth of an index of millions of segments from blocking lookups.
const MAX_SHARD_COUNT: u64 = 64;
const MIN_SHARD_SIZE: u64 = 1 << 30;
const TRAILER_COUNT: usize = 1024;
/// Covers the granularity of modification times.
const FILE_TIME_MARGIN: Duration = Duration::from_secs(2);

struct PackScan {
    /// The start of the last scan that could list the packs.
    completed_at: SystemTime,
    /// The packs that the next scan must read, however old they are.
    failed_pack_ids: BTreeSet<PackId>,
    has_failed: bool,
}

/// What all disks of a cache have in common.
#[derive(Clone)]
pub(super) struct DiskSettings {
    pub pooled_percent: u8,
    /// The memory that may wait for one disk.
    pub write_queue_size: u64,
    /// Whether this edge keeps a segment for its region, by the segment's ID.
    pub is_owned: Arc<dyn Fn(u64) -> bool + Send + Sync>,
    pub runtime: Handle,
}

pub(super) struct DiskTier {
    pub reads: DiskReads,
    /// Counts the reads that have waited for the disk and ended.
    pub read_count: AtomicU64,
    /// Counts the probes and batches of writes that have ended.
    pub write_count: AtomicU64,
    takedowns: DiskTakedowns,
    opened_at: Instant,
    /// This disk's part of `METRICS.disk_used_bytes`.
    reported_bytes: AtomicU64,
    shards: Box<[RwLock<Index>]>,
    storage: Storage,
    write_queue: Mutex<WriteQueue>,
    /// Of the segments of several chunks that were read last.
    trailers: quick_cache::sync::Cache<(Segment, Location), Arc<Trailer>>,
    settings: DiskSettings,
    /// Set once the packs that existed at the start have been listed.
    pack_scan: OnceLock<Mutex<PackScan>>,
    /// Set once the records with files of their own are indexed too.
    index_completion: OnceLock<()>,
    is_read_only: AtomicBool,
}

impl DiskTier {
    /// Waits for the disk. If `may_recreate`, a write creates the directory again after its deletion.
    pub fn open(
        directory: PathBuf,
        size: ByteSize,
        may_recreate: bool,
        settings: DiskSettings,
    ) -> io::Result<Arc<Self>> {
        // An earlier release ignores the records that it does not know.
        check_format_version(&directory, "splitkey-edge-cache", 1)?;
        let shard_count = (size.0 / MIN_SHARD_SIZE).clamp(1, MAX_SHARD_COUNT);
        let create_shard = |_| Index::new(size.0 / shard_count, settings.pooled_percent);
        let disk = Arc::new(Self {
            reads: DiskReads::new(),
            read_count: 0.into(),
            write_count: 0.into(),
            takedowns: DiskTakedowns::default(),
            opened_at: Instant::now(),
            reported_bytes: 0.into(),
            shards: (0..shard_count)
                .map(create_shard)
                .map(RwLock::new)
                .collect(),
            storage: Storage::new(directory, may_recreate),
            write_queue: WriteQueue::new(settings.write_queue_size).into(),
            trailers: quick_cache::sync::Cache::new(TRAILER_COUNT),
            settings,
            pack_scan: OnceLock::new(),
            index_completion: OnceLock::new(),
            is_read_only: false.into(),
        });
        let scanned_disk = disk.clone();
        std::thread::Builder::new()
            .name("cache-scan".into())
            .spawn(move || scanned_disk.index_existing_records())?;
        Ok(disk)
    }

    pub fn contains(&self, segment_id: u64) -> bool {
        self.find_location(segment_id).is_some()
    }

    /// Until then, [`Self::read_chunk`] can find a segment that [`Self::contains`] does not.
    pub fn is_index_complete(&self) -> bool {
        self.index_completion.get().is_some()
    }

    /// Returns whether this disk has the segment.
    pub fn record_hit(&self, segment_id: u64) -> bool {
        self.get_shard(segment_id).read().record_hit(segment_id)
    }

    /// Returns chunk `index` of `segment`. Unless `may_wait`, reads only the page cache, and does not
    /// determine whether a chunk is damaged or merely not resident.
    pub fn read_chunk(
        &self,
        (segment, segment_id): (Segment, u64),
        index: usize,
        may_wait: bool,
    ) -> Option<(Bytes, Arc<Proof>)> {
        if may_wait {
            self.pack_scan.wait();
        }
        let is_index_complete = self.is_index_complete();
        let location = self.find_location(segment_id).or_else(|| {
            (!is_index_complete).then(|| locate_unpacked_record(&segment, segment_id))
        })?;
        let file = match self.storage.open_file(&location, may_wait) {
            Ok(file) => file,
            Err(error) => {
                // Other errors, as for lack of descriptors, say nothing about the content.
                if may_wait && error.kind() == ErrorKind::NotFound {
                    self.discard_record(&location);
                }
                return None;
            }
        };
        let stored = StoredSegment {
            segment,
            file: &file,
            offset: location.offset.into(),
            may_wait,
        };
        let result = self.read_stored_chunk(&stored, location, index);
        if may_wait {
            self.read_count.fetch_add(1, Relaxed);
        }
        if let Err(error) = &result
            && may_wait
        {
            // In a restart in place, the other process evicts records that this one has indexed.
            let is_erased = Storage::is_record_erased(&file, &location);
            // A record that has left the index was evicted during the read.
            if self.discard_record(&location) && !is_erased {
                tracing::warn!(blob = %segment.blob.hash, index = segment.index, %error, "discarding a cached segment");
                METRICS.corrupt_segments.inc();
            }
        }
        result.ok()
    }

    pub fn stop_writing(&self) {
        self.is_read_only.store(true, Relaxed);
    }

    pub fn is_read_only(&self) -> bool {
        self.is_read_only.load(Relaxed)
    }

    pub fn get_used_bytes(&self) -> u64 {
        let shards = self.shards.iter();
        shards.map(|shard| shard.read().get_used_bytes()).sum()
    }

    fn report_used_bytes(&self) {
        let used_bytes = self.get_used_bytes();
        let previous = self.reported_bytes.swap(used_bytes, Relaxed);
        (METRICS.disk_used_bytes).add(used_bytes as i64 - previous as i64);
    }

    fn read_stored_chunk(
        &self,
        stored: &StoredSegment,
        location: Location,
        index: usize,
    ) -> io::Result<(Bytes, Arc<Proof>)> {
        if stored.segment.size() <= CHUNK_SIZE {
            return stored.read_only_chunk();
        }
        let trailer = match self.trailers.get(&(stored.segment, location)) {
            Some(trailer) => trailer,
            None => {
                let trailer = Arc::new(stored.read_trailer()?);
                (self.trailers).insert((stored.segment, location), trailer.clone());
                trailer
            }
        };
        Ok((stored.read_chunk(&trailer, index)?, trailer.proof.clone()))
    }

    fn index_existing_records(&self) {
        let mut scan = PackScan {
            completed_at: SystemTime::UNIX_EPOCH,
            failed_pack_ids: BTreeSet::new(),
            has_failed: false,
        };
        self.index_packs(&mut scan);
        let _ = self.pack_scan.set(scan.into());
        for location in self.storage.list_unpacked_records() {
            self.insert_record(location, false);
        }
        self.report_used_bytes();
        let _ = self.index_completion.set(());
    }

    fn index_packs(&self, scan: &mut PackScan) -> bool {
        let start_time = SystemTime::now();
        let min_time = scan.completed_at.min(start_time) - FILE_TIME_MARGIN;
        let is_new =
            |location: &Location| self.find_location(location.segment_id) != Some(*location);
        let (mut has_new_records, mut last_error) = (false, None);
        let mut pack_ids = std::mem::take(&mut scan.failed_pack_ids);
        match self.storage.list_foreign_packs(min_time) {
            Ok(listed_ids) => {
                pack_ids.extend(listed_ids);
                scan.completed_at = start_time;
            }
            Err(error) => last_error = Some(error),
        }
        for pack_id in pack_ids {
            let result = (self.storage).list_records(pack_id, !self.is_read_only(), is_new);
            // A pack that cannot be modified is still served.
            let result = result.or_else(|error| {
                last_error = Some(error);
                scan.failed_pack_ids.insert(pack_id);
                self.storage.list_records(pack_id, false, is_new)
            });
            for location in result.unwrap_or_default() {
                self.insert_record(location, false);
                has_new_records = true;
            }
            self.read_count.fetch_add(1, Relaxed);
        }
        if let Some(error) = last_error.as_ref().filter(|_| !scan.has_failed) {
            tracing::warn!(%error, "cannot index all packs of the cache");
        }
        scan.has_failed = last_error.is_some();
        has_new_records
    }

    /// Indexes a record, and erases others to make room for it.
    fn insert_record(&self, location: Location, is_only_copy: bool) {
        let mut shard = self.get_shard(location.segment_id).write();
        let replaced = shard.insert(location, is_only_copy);
        let evicted = shard.evict_to(u64::MAX, &*self.settings.is_owned);
        drop(shard);
        self.erase_records(replaced.iter().chain(&evicted));
    }

    /// Returns whether the record was in the index, and has been erased.
    fn discard_record(&self, location: &Location) -> bool {
        self.unindex_record(location) && self.erase_records([location])
    }

    /// Returns whether the record was in the index.
    fn unindex_record(&self, location: &Location) -> bool {
        let mut shard = self.get_shard(location.segment_id).write();
        if shard.find_location(location.segment_id) != Some(*location) {
            return false;
        }
        shard.remove(location.segment_id);
        drop(shard);
        self.report_used_bytes();
        true
    }

    /// Returns false if the files belong to another process.
    fn erase_records<'a>(&self, locations: impl IntoIterator<Item = &'a Location>) -> bool {
        let is_writable = !self.is_read_only();
        for location in locations.into_iter().filter(|_| is_writable) {
            self.storage.erase_record(location);
        }
        is_writable
    }

    fn find_location(&self, segment_id: u64) -> Option<Location> {
        self.get_shard(segment_id).read().find_location(segment_id)
    }

    fn get_shard(&self, segment_id: u64) -> &RwLock<Index> {
        &self.shards[(segment_id >> 32) as u16 as usize % self.shards.len()]
    }
}

impl Drop for DiskTier {
    fn drop(&mut self) {
        (METRICS.disk_used_bytes).sub(*self.reported_bytes.get_mut() as i64);
    }
}

fn locate_unpacked_record(segment: &Segment, segment_id: u64) -> Location {
    Location::of_file(
        segment_id,
        (segment.size() + Trailer::get_size(segment)) as u32,
    )
}
