//! Eviction policy of the disk tier. Does no I/O.
//!
//! Every segment enters the *local* partition, which keeps what is popular on this edge. A segment
//! that it evicts moves to the *pooled* partition if this edge owns it for its region, and is
//! deleted otherwise. A region thus holds many copies of popular segments and one of the long tail.
//! The local partition uses whatever space the pooled one does not.

use std::sync::Arc;

use parking_lot::Mutex;
use quick_cache::{DefaultHashBuilder, Lifecycle, OptionsBuilder, Weighter, unsync::Cache};
use splitkey_store::Segment;

use super::{
    GHOST_FRACTION,
    pack::{PACK_SIZE, PackId},
    segment_file::Trailer,
};

const FILE_SYSTEM_BLOCK_SIZE: u64 = 4096;
/// ext4 provides one inode per 16 KiB by default. This minimum also bounds the size of the index.
const MIN_FILE_WEIGHT: u64 = 16 << 10;
/// The rest of a partition holds segments that were requested only once.
const HOT_FRACTION: f64 = 0.8;

/// Name of a segment's file, or of a pack. Two segments with one key evict each other, because reads verify.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct FileKey {
    pub segment_id: u64,
    pub file_size: u32,
}

impl FileKey {
    pub fn from_segment(segment: &Segment) -> Self {
        Self {
            segment_id: segment.compute_id(),
            file_size: (segment.size() + Trailer::get_size(segment)) as u32,
        }
    }

    /// A pack is charged in full from its creation.
    pub fn from_pack(pack_id: PackId) -> Self {
        Self {
            segment_id: pack_id.into(),
            file_size: PACK_SIZE,
        }
    }

    pub fn get_pack_id(&self) -> Option<PackId> {
        (self.file_size == PACK_SIZE).then_some(self.segment_id as PackId)
    }
}

#[derive(Clone)]
struct FileWeighter;

impl Weighter<FileKey, ()> for FileWeighter {
    fn weight(&self, key: &FileKey, _: &()) -> u64 {
        u64::from(key.file_size)
            .next_multiple_of(FILE_SYSTEM_BLOCK_SIZE)
            .max(MIN_FILE_WEIGHT)
    }
}

#[derive(Clone, Default)]
struct EvictedKeys(Arc<Mutex<Vec<FileKey>>>);

impl Lifecycle<FileKey, ()> for EvictedKeys {
    type RequestState = ();

    fn on_evict(&self, _: &mut (), key: FileKey, _: ()) {
        self.0.lock().push(key);
    }
}

type Partition = Cache<FileKey, (), FileWeighter, DefaultHashBuilder, EvictedKeys>;

pub(super) struct DiskIndex {
    capacity: u64,
    pooled_percent: u8,
    local: Partition,
    pooled: Partition,
    evicted: EvictedKeys,
}

impl DiskIndex {
    pub fn new(capacity: u64, pooled_percent: u8) -> Self {
        let evicted = EvictedKeys::default();
        let [local, pooled] = [(); 2].map(|()| {
            let options = OptionsBuilder::new()
                .weight_capacity(u32::MAX.into())
                .hot_allocation(HOT_FRACTION)
                .ghost_allocation(GHOST_FRACTION)
                .build();
            let options = options.expect("the options are constants");
            Cache::with_options(options, FileWeighter, Default::default(), evicted.clone())
        });
        let mut index = Self {
            capacity,
            pooled_percent,
            local,
            pooled,
            evicted,
        };
        index.evict_to(capacity, &|_| false);
        index
    }

    /// Adds `key` and returns the files to delete.
    pub fn insert(&mut self, key: FileKey, is_owned: &dyn Fn(&FileKey) -> bool) -> Vec<FileKey> {
        if !self.contains(&key) {
            self.local.insert(key, ());
        }
        self.evict_to(self.capacity, is_owned)
    }

    /// Frees `size` bytes and returns the files to delete.
    pub fn free_space(&mut self, size: u64, is_owned: &dyn Fn(&FileKey) -> bool) -> Vec<FileKey> {
        // A partition forgets its hot fraction at a capacity near zero.
        let target = self
            .get_used_bytes()
            .saturating_sub(size)
            .max(MIN_FILE_WEIGHT);
        [
            self.evict_to(target, is_owned),
            self.evict_to(self.capacity, is_owned),
        ]
        .concat()
    }

    pub fn record_hit(&self, key: &FileKey) {
        self.local.get(key).or_else(|| self.pooled.get(key));
    }

    pub fn contains(&self, key: &FileKey) -> bool {
        self.local.contains_key(key) || self.pooled.contains_key(key)
    }

    pub fn remove(&mut self, key: &FileKey) {
        self.local.remove(key);
        self.pooled.remove(key);
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.local.weight() + self.pooled.weight()
    }

    fn evict_to(&mut self, capacity: u64, is_owned: &dyn Fn(&FileKey) -> bool) -> Vec<FileKey> {
        let mut deleted = Vec::new();
        loop {
            let evicted_from_local = std::mem::take(&mut *self.evicted.0.lock());
            self.pooled
                .set_capacity(capacity / 100 * u64::from(self.pooled_percent));
            for key in evicted_from_local {
                if is_owned(&key) {
                    self.pooled.insert(key, ());
                } else {
                    deleted.push(key);
                }
            }
            deleted.append(&mut self.evicted.0.lock());
            self.local.set_capacity(capacity - self.pooled.weight());
            if self.evicted.0.lock().is_empty() {
                return deleted;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    const FILE_SIZE: u32 = 1 << 20;
    const CAPACITY: u64 = 100 * FILE_SIZE as u64;

    fn create_key(segment_id: u64) -> FileKey {
        FileKey {
            segment_id,
            file_size: FILE_SIZE,
        }
    }

    #[test]
    fn scan_displaces_neither_popular_nor_owned_segments() {
        let is_owned = |key: &FileKey| (200..260).contains(&key.segment_id);
        let mut index = DiskIndex::new(CAPACITY, 80);
        let mut files = HashSet::new();
        for key in (0..5000).map(create_key) {
            files.insert(key);
            for deleted in index.insert(key, &is_owned) {
                assert!(files.remove(&deleted));
            }
            if (500..510).contains(&key.segment_id) {
                index.record_hit(&key);
            }
            assert_eq!(
                index.get_used_bytes(),
                files.len() as u64 * u64::from(FILE_SIZE)
            );
            assert!(index.get_used_bytes() <= CAPACITY);
        }
        assert!(
            (200..260)
                .chain(500..510)
                .all(|segment_id| files.contains(&create_key(segment_id)))
        );
        assert_eq!(index.free_space(CAPACITY / 2, &is_owned).len(), 50);
    }
}
