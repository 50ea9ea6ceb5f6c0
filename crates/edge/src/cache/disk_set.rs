//! The disks of a cache. Each is a complete [`DiskTier`], and a read asks all of their indexes, so adding
//! or losing a disk moves no content.

use std::{
    io,
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::SeqCst},
    },
};

use arc_swap::ArcSwapOption;
use bytes::Bytes;
use prometheus::IntGauge;
use splitkey_link::disk_space::DiskFaults;
use splitkey_store::{Proof, RendezvousSeed, Segment};
use tokio::runtime::Handle;

use super::{
    CacheConfig, DiskConfig,
    disk::{DiskSettings, DiskTier, EndReport, Write},
    disk_monitor::start_monitors,
    metrics::METRICS,
};

const MIN_WRITE_QUEUE_SIZE: u64 = 64 << 20;
const MIN_DISK_WRITE_QUEUE_SIZE: u64 = 16 << 20;

/// One configured disk, which may be out of use.
pub(super) struct DiskSlot {
    pub config: DiskConfig,
    seed: RendezvousSeed,
    pub tier: ArcSwapOption<DiskTier>,
    /// The disk does not answer. It gets no reads or writes, but keeps its index and its takedowns.
    pub is_suspended: AtomicBool,
    /// The disk completes no write, and gets none. It may still complete reads.
    pub is_unwritable: AtomicBool,
    /// The configured size, or less if other data has filled the file system.
    pub capacity: AtomicU64,
    /// The directory belongs to another process, or the cache has been dropped.
    pub is_released: AtomicBool,
}

impl DiskSlot {
    fn new(config: DiskConfig) -> Arc<Self> {
        Arc::new(Self {
            seed: RendezvousSeed::from_name(&config.directory.to_string_lossy()),
            capacity: config.size.0.into(),
            config,
            is_unwritable: false.into(),
            tier: ArcSwapOption::empty(),
            is_suspended: false.into(),
            is_released: false.into(),
        })
    }

    pub fn get_up_gauge(&self) -> IntGauge {
        (METRICS.disk_up).with_label_values(&[self.config.directory.to_string_lossy()])
    }

    /// Returns `None` if the disk is out of use.
    fn use_tier<T>(&self, function: impl FnOnce(&Arc<DiskTier>) -> Option<T>) -> Option<T> {
        let tier = self.tier.load();
        function(tier.as_ref().filter(|_| !self.is_suspended.load(SeqCst))?)
    }

    /// Weighted rendezvous hashing: the highest score wins, in proportion to the disk's capacity. A segment
    /// returns to the disk that remembers its eviction.
    fn compute_score(&self, segment_id: u64) -> f64 {
        let fraction = ((self.seed.compute_score(segment_id) >> 12) as f64 + 0.5) / 2f64.powi(52);
        self.capacity.load(SeqCst) as f64 / -fraction.ln()
    }
}

pub(super) struct DiskSet(Box<[Arc<DiskSlot>]>);

impl DiskSet {
    /// A sole disk is opened here and never taken out of use, because nothing could replace it. With
    /// several, no disk can fail or delay this call.
    pub fn open(
        directory: PathBuf,
        config: &CacheConfig,
        is_owned: impl Fn(u64) -> bool + Send + Sync + 'static,
    ) -> io::Result<Self> {
        // Queued chunks are shared with the part of the memory tier that holds new ones.
        let queue_size = (config.memory_size.0 / 4).max(MIN_WRITE_QUEUE_SIZE);
        let settings = DiskSettings {
            pooled_percent: config.pooled_percent,
            write_queue_size: (queue_size / config.count_disks() as u64)
                .max(MIN_DISK_WRITE_QUEUE_SIZE),
            is_owned: Arc::new(is_owned),
            runtime: Handle::current(),
        };
        let size = config.disk_size;
        let first = DiskConfig { directory, size };
        let configs = std::iter::once(first).chain(config.extra_disks.iter().cloned());
        let disks = Self(configs.map(DiskSlot::new).collect());
        match &*disks.0 {
            [slot] => {
                let tier = DiskTier::open(slot.config.directory.clone(), size, true, settings)?;
                slot.tier.store(Some(tier));
                slot.get_up_gauge().set(1);
            }
            slots => start_monitors(slots, &settings)?,
        }
        Ok(disks)
    }

    pub fn contains(&self, segment_id: u64) -> bool {
        (self.find_map(|disk| disk.contains(segment_id).then_some(()))).is_some()
    }

    /// Returns the disks that have the segment or, if none is known to, those that are being indexed.
    pub fn list_possible_holders(&self, segment_id: u64) -> Vec<Arc<DiskTier>> {
        let list_disks = |condition: &dyn Fn(&DiskTier) -> bool| {
            let select_disk = |disk: &Arc<DiskTier>| condition(disk).then(|| disk.clone());
            Vec::from_iter(self.0.iter().filter_map(|slot| slot.use_tier(select_disk)))
        };
        // Listed first, so that an index that completes in between cannot hide the segment.
        let unindexed = list_disks(&|disk| !disk.is_index_complete());
        match list_disks(&|disk| disk.contains(segment_id)) {
            holders if holders.is_empty() => unindexed,
            holders => holders,
        }
    }

    /// Returns chunk `index` of a segment, if the page cache has it. Does not block.
    pub fn read_resident_chunk(
        &self,
        segment: (Segment, u64),
        index: usize,
    ) -> Option<(Bytes, Arc<Proof>)> {
        self.find_map(|disk| disk.read_chunk(segment, index, false))
    }

    pub fn record_hit(&self, segment_id: u64) {
        self.find_map(|disk| disk.record_hit(segment_id).then_some(()));
    }

    /// Does not block.
    pub fn queue_write(&self, write: Write, report_end: EndReport) {
        let rank_disk = |slot: &Arc<DiskSlot>| {
            let score = slot.compute_score(write.segment_id);
            slot.use_tier(|disk| match disk.contains(write.segment_id) {
                true => Some((f64::INFINITY, disk.clone())),
                false => Some((score, disk.clone())),
            })
        };
        let writable_disks = (self.0.iter()).filter(|slot| !slot.is_unwritable.load(SeqCst));
        let ranked_disks = writable_disks.filter_map(rank_disk);
        match ranked_disks.max_by(|left, right| left.0.total_cmp(&right.0)) {
            Some((_, disk)) => disk.queue_write(write, report_end),
            None => {
                METRICS.write_errors.inc();
                report_end();
            }
        }
    }

    pub fn list_faults(&self) -> DiskFaults {
        let mut faults = DiskFaults::default();
        for (index, slot) in (0..).zip(&self.0) {
            match slot.use_tier(|disk| Some(disk.reads.is_slow())) {
                _ if slot.is_released.load(SeqCst) => {}
                _ if slot.is_unwritable.load(SeqCst) => faults.lost_indexes.push(index),
                Some(true) => faults.slow_index = Some(index),
                Some(false) => {}
                None => faults.lost_indexes.push(index),
            }
        }
        faults
    }

    /// Includes those that are suspended.
    pub fn list_open_disks(&self) -> impl Iterator<Item = Arc<DiskTier>> {
        self.0.iter().filter_map(|slot| slot.tier.load_full())
    }

    pub fn get_used_bytes(&self) -> u64 {
        (self.list_open_disks().map(|disk| disk.get_used_bytes())).sum()
    }

    pub fn stop_writing(&self) {
        self.release_slots();
        self.list_open_disks().for_each(|disk| disk.stop_writing());
    }

    fn release_slots(&self) {
        (self.0.iter()).for_each(|slot| slot.is_released.store(true, SeqCst));
    }

    fn find_map<T>(&self, function: impl Fn(&Arc<DiskTier>) -> Option<T>) -> Option<T> {
        self.0.iter().find_map(|slot| slot.use_tier(&function))
    }
}

impl Drop for DiskSet {
    fn drop(&mut self) {
        self.release_slots();
    }
}
