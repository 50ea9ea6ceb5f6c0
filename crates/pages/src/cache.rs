//! Bounds the memory of stored pages with the CLOCK algorithm.
//!
//! The ring has every slot that names a stored page, whether or not that page is in memory. So it also
//! lists all that this process can still read, which a collection must keep.

use std::{
    cell::Cell,
    collections::{BTreeSet, VecDeque},
    sync::{
        Arc, Weak,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use parking_lot::Mutex;

use crate::PageHash;

const MIN_PRUNED_LENGTH: usize = 1024;

thread_local! {
    static IS_SCANNING: Cell<bool> = const { Cell::new(false) };
}

/// Runs `scan`, which reads each page once. Its pages do not enter the cache.
pub fn scan_pages<T>(scan: impl FnOnce() -> T) -> T {
    struct Guard(bool);

    impl Drop for Guard {
        fn drop(&mut self) {
            IS_SCANNING.set(self.0);
        }
    }

    let _guard = Guard(IS_SCANNING.replace(true));
    scan()
}

/// A slot of any key and value type.
pub(crate) trait CacheSlot: Send + Sync {
    fn get_hash(&self) -> Option<PageHash>;

    /// Frees the page unless it was read since the previous call.
    fn evict_if_unused(&self);

    /// Returns the page's record if the page is in memory.
    fn encode_cached_page(&self) -> Option<Bytes>;
}

#[derive(Default)]
struct Ring {
    slots: VecDeque<Weak<dyn CacheSlot>>,
    /// The length at which the dropped slots are next removed.
    pruned_length: usize,
}

pub(crate) struct Cache {
    pub capacity: usize,
    /// Estimated bytes of the stored pages that are in memory.
    pub size: AtomicUsize,
    /// Only threads that may block take it.
    ring: Mutex<Ring>,
}

impl Cache {
    pub fn new(capacity: usize) -> Self {
        Self {
            capacity,
            size: AtomicUsize::new(0),
            ring: Mutex::default(),
        }
    }

    pub fn register_slots(&self, slots: impl IntoIterator<Item = Weak<dyn CacheSlot>>) {
        let mut ring = self.ring.lock();
        ring.slots.extend(slots);
        if ring.slots.len() >= ring.pruned_length {
            ring.slots.retain(|slot| slot.strong_count() > 0);
            ring.pruned_length = MIN_PRUNED_LENGTH.max(2 * ring.slots.len());
        }
    }

    /// Tells whether to keep a page that this thread has read.
    pub fn admits_page(&self) -> bool {
        !IS_SCANNING.get()
    }

    /// Evicts pages until `added_size` more bytes fit, and counts them.
    pub fn reserve_memory(&self, added_size: usize) {
        let is_full = || self.size.load(Relaxed) + added_size > self.capacity;
        if is_full() {
            let mut ring = self.ring.lock();
            for _ in 0..2 * ring.slots.len() {
                let Some(weak_slot) = is_full().then(|| ring.slots.pop_front()).flatten() else {
                    break;
                };
                if let Some(slot) = weak_slot.upgrade() {
                    slot.evict_if_unused();
                    ring.slots.push_back(weak_slot);
                }
            }
        }
        self.size.fetch_add(added_size, Relaxed);
    }

    /// Returns the records of those of `hashes` whose pages are in memory.
    pub fn encode_cached_pages(&self, hashes: &[PageHash]) -> Vec<Bytes> {
        let hashes = BTreeSet::from_iter(hashes);
        let is_requested =
            |slot: &Arc<dyn CacheSlot>| slot.get_hash().is_some_and(|hash| hashes.contains(&hash));
        let ring = self.ring.lock();
        let slots = Vec::from_iter(
            ring.slots
                .iter()
                .filter_map(Weak::upgrade)
                .filter(is_requested),
        );
        drop(ring);
        Vec::from_iter(slots.iter().filter_map(|slot| slot.encode_cached_page()))
    }

    /// A slot that is being decoded is not listed, but the slot of its parent is.
    pub fn list_live_hashes(&self) -> Vec<PageHash> {
        let ring = self.ring.lock();
        let slots = ring.slots.iter().filter_map(Weak::upgrade);
        slots.filter_map(|slot| slot.get_hash()).collect()
    }
}
