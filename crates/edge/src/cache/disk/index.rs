//! The index and the eviction policy of the disk tier. Does no I/O.
//!
//! This is S3-FIFO with a third queue. A segment enters the *probation* queue. At the end of a queue,
//! it moves to the *protected* one if it had a hit, else to the *pooled* one if this edge keeps it for
//! its region, and is deleted otherwise. A region thus holds many copies of popular segments and one
//! of the long tail.

use std::{
    collections::VecDeque,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

use rustc_hash::FxHashMap;

use super::storage::Location;

/// Bounds the number of entries.
const MIN_WEIGHT: u64 = 8 << 10;
/// Shares of the capacity that the pooled queue cannot take from the other two.
const MIN_PROBATION_PERCENT: u64 = 5;
const MIN_PROTECTED_PERCENT: u64 = 30;
const BYTES_PER_FINGERPRINT: u64 = 64 << 10;
const MAX_FINGERPRINT_COUNT: u64 = 1 << 20;

#[derive(Clone, Copy, PartialEq)]
enum QueueKind {
    Probation,
    Protected,
    Pooled,
}
use QueueKind::*;

#[derive(Default)]
struct Queue {
    /// Oldest first. Includes segments that have been removed.
    segment_ids: VecDeque<u64>,
    weight: u64,
}

struct Entry {
    location: Location,
    queue_kind: QueueKind,
    is_only_copy: bool,
    has_hit: AtomicBool,
}

pub(super) struct Index {
    capacity: u64,
    pooled_percent: u64,
    entries: FxHashMap<u64, Entry>,
    queues: [Queue; 3],
    /// A direct-mapped table of evicted segments. Filling one again counts as its first hit.
    evicted_fingerprints: Vec<u16>,
}

impl Index {
    pub fn new(capacity: u64, pooled_percent: u8) -> Self {
        let fingerprint_count = (capacity / BYTES_PER_FINGERPRINT).clamp(1, MAX_FINGERPRINT_COUNT);
        Self {
            capacity,
            pooled_percent: pooled_percent.into(),
            entries: FxHashMap::default(),
            queues: Default::default(),
            evicted_fingerprints: vec![0; fingerprint_count as usize],
        }
    }

    pub fn find_location(&self, segment_id: u64) -> Option<Location> {
        Some(self.entries.get(&segment_id)?.location)
    }

    /// Returns whether the segment is indexed.
    pub fn record_hit(&self, segment_id: u64) -> bool {
        let entry = self.entries.get(&segment_id);
        (entry.inspect(|entry| entry.has_hit.store(true, Relaxed))).is_some()
    }

    /// Returns the location that `location` replaces. `is_only_copy` makes the segment pooled, whichever
    /// edge owns it.
    pub fn insert(&mut self, location: Location, is_only_copy: bool) -> Option<Location> {
        let segment_id = location.segment_id;
        let replaced = self.remove(segment_id);
        let (stored, fingerprint) = self.find_fingerprint(segment_id);
        let entry = Entry {
            location,
            queue_kind: Probation,
            is_only_copy,
            has_hit: (*stored == fingerprint).into(),
        };
        self.push_entry(segment_id, entry);
        replaced
    }

    pub fn remove(&mut self, segment_id: u64) -> Option<Location> {
        Some(self.take_entry(segment_id)?.location)
    }

    pub fn list_locations(&self) -> impl Iterator<Item = Location> {
        self.entries.values().map(|entry| entry.location)
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.queues.iter().map(|queue| queue.weight).sum()
    }

    /// Evicts down to the capacity or to `max_size`, whichever is less, and returns what to erase.
    pub fn evict_to(&mut self, max_size: u64, is_owned: &dyn Fn(u64) -> bool) -> Vec<Location> {
        let (capacity, mut evicted) = (self.capacity.min(max_size), Vec::new());
        while self.get_used_bytes() > capacity {
            let queue_kind = self.choose_queue(capacity);
            let segment_id = (self.queues[queue_kind as usize].segment_ids.pop_front())
                .expect("a queue with weight has a segment");
            if (self.entries.get(&segment_id)).is_none_or(|entry| entry.queue_kind != queue_kind) {
                continue;
            }
            let mut entry = self.take_entry(segment_id).expect("it was just found");
            entry.queue_kind = if std::mem::take(entry.has_hit.get_mut()) {
                Protected
            } else if queue_kind != Pooled && (entry.is_only_copy || is_owned(segment_id)) {
                Pooled
            } else {
                let (stored, fingerprint) = self.find_fingerprint(segment_id);
                *stored = fingerprint;
                evicted.push(entry.location);
                continue;
            };
            self.push_entry(segment_id, entry);
        }
        evicted
    }

    /// The queues exceed `capacity`, so the result is not empty.
    fn choose_queue(&self, capacity: u64) -> QueueKind {
        let exceeds = |kind: QueueKind, percent: u64| {
            self.queues[kind as usize].weight > capacity / 100 * percent
        };
        let unpooled_percent = 100 - MIN_PROBATION_PERCENT - self.pooled_percent;
        if exceeds(Protected, unpooled_percent.max(MIN_PROTECTED_PERCENT)) {
            Protected
        } else if exceeds(Pooled, self.pooled_percent) || !exceeds(Probation, MIN_PROBATION_PERCENT)
        {
            Pooled
        } else {
            Probation
        }
    }

    fn push_entry(&mut self, segment_id: u64, entry: Entry) {
        let queue = &mut self.queues[entry.queue_kind as usize];
        queue.segment_ids.push_back(segment_id);
        queue.weight += get_weight(&entry);
        self.entries.insert(segment_id, entry);
    }

    fn take_entry(&mut self, segment_id: u64) -> Option<Entry> {
        let entry = self.entries.remove(&segment_id)?;
        self.queues[entry.queue_kind as usize].weight -= get_weight(&entry);
        Some(entry)
    }

    /// Returns the table's element for the segment, and the segment's fingerprint, which is not 0.
    fn find_fingerprint(&mut self, segment_id: u64) -> (&mut u16, u16) {
        let index = segment_id as u32 as usize % self.evicted_fingerprints.len();
        let fingerprint = (segment_id >> 48) as u16 | 1;
        (&mut self.evicted_fingerprints[index], fingerprint)
    }
}

fn get_weight(entry: &Entry) -> u64 {
    u64::from(entry.location.length).max(MIN_WEIGHT)
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;

    const SEGMENT_COUNT: u64 = 1000;
    const LENGTH: u32 = 256 << 10;
    const CAPACITY: u64 = SEGMENT_COUNT * LENGTH as u64;

    /// Requests the segments `numbers`, of which one in `edge_count` is owned, and counts the hits.
    fn count_hits(index: &mut Index, numbers: Range<u64>, edge_count: u64) -> u64 {
        let mut hit_count = 0;
        for segment_id in numbers.map(|number| number.wrapping_mul(0x9e37_79b9_7f4a_7c15)) {
            if index.find_location(segment_id).is_some() {
                index.record_hit(segment_id);
                hit_count += 1;
            } else {
                index.insert(Location::of_file(segment_id, LENGTH), false);
                index.evict_to(u64::MAX, &|id| (id >> 40).is_multiple_of(edge_count));
            }
            assert!(index.get_used_bytes() <= CAPACITY);
        }
        hit_count
    }

    #[test]
    fn hot_quarter_survives_a_scan_of_three_times_the_capacity() {
        for edge_count in [1, 3, 10] {
            for (earlier_count, pass_count) in [(0, 2), (5000, 3)] {
                let mut index = Index::new(CAPACITY, 80);
                count_hits(&mut index, 10_000..10_000 + earlier_count, edge_count);
                for _ in 0..pass_count {
                    count_hits(&mut index, 0..250, edge_count);
                }
                count_hits(&mut index, 1000..4000, edge_count);
                let hit_count = count_hits(&mut index, 0..250, edge_count);
                assert!(hit_count >= 240, "{hit_count} with {edge_count} edges");
            }
        }
    }

    #[test]
    fn scan_leaves_the_owned_segments_and_a_new_hot_set_replaces_the_old() {
        let mut index = Index::new(CAPACITY, 80);
        count_hits(&mut index, 0..5000, 10);
        assert!((450..650).contains(&count_hits(&mut index, 0..5000, 10)));
        for start in [10_000, 20_000, 30_000] {
            let counts = [(); 3].map(|()| count_hits(&mut index, start..start + 250, 10));
            assert_eq!(counts[2], 250);
        }
        assert_eq!(index.evict_to(CAPACITY / 2, &|_| true).len(), 500);
        assert_eq!(index.evict_to(0, &|_| true).len(), 500);
    }
}
