//! What a worker's recent responses show about the store and the edges' caches.

use std::{
    cell::Cell,
    time::{Duration, Instant},
};

use quick_cache::unsync::Cache;
use splitkey_store::BlobRef;

/// About 10 MB.
const MAX_BLOB_COUNT: usize = 100_000;
/// Edges evict content, and lose disks, without telling an origin.
const WARM_DURATION: Duration = Duration::from_secs(60);

#[derive(Default)]
struct Entry {
    /// Saturates.
    response_count: Cell<u8>,
    /// The bytes in the latest run of responses that edges delivered, and the start of the last one.
    deliveries: Cell<Option<(u64, Instant)>>,
}

/// Blobs that are known to be in the store.
pub(crate) struct ServedBlobs {
    entries: Cache<BlobRef, Entry>,
    /// Content that was served until this time may have been lost with an edge.
    cache_lost_at: Option<Instant>,
}

impl ServedBlobs {
    pub fn new() -> Self {
        Self {
            entries: Cache::new(MAX_BLOB_COUNT),
            cache_lost_at: None,
        }
    }

    pub fn clear(&mut self) {
        self.entries.clear();
    }

    pub fn contains(&self, blob: BlobRef) -> bool {
        self.entries.get(&blob).is_some()
    }

    pub fn insert(&mut self, blob: BlobRef, response_count: u8) {
        let entry = Entry {
            response_count: response_count.into(),
            ..Entry::default()
        };
        self.entries.insert(blob, entry);
    }

    /// Counts a response, and returns the number of earlier ones. Returns `None` for an unknown blob.
    pub fn count_response(&self, blob: BlobRef) -> Option<u8> {
        let count = &self.entries.get(&blob)?.response_count;
        Some(count.replace(count.get().saturating_add(1)))
    }

    pub fn record_cache_loss(&mut self, time: Instant) {
        self.cache_lost_at = self.cache_lost_at.max(Some(time));
    }

    /// Counts `length` bytes of `blob` that an edge is about to deliver.
    pub fn record_delivery(&self, blob: BlobRef, length: u64, now: Instant) {
        if let Some(entry) = self.entries.get(&blob) {
            let length = self.get_recent_length(entry, now).saturating_add(length);
            entry.deliveries.set(Some((length, now)));
        }
    }

    /// Whether serving `blob` again probably causes no fill from an origin.
    pub fn is_warm(&self, blob: BlobRef, now: Instant) -> bool {
        (self.entries.get(&blob))
            .is_some_and(|entry| self.get_recent_length(entry, now) >= blob.size)
    }

    fn get_recent_length(&self, entry: &Entry, now: Instant) -> u64 {
        let deliveries = entry.deliveries.get();
        deliveries
            .filter(|&(_, time)| Some(time) > self.cache_lost_at && now < time + WARM_DURATION)
            .map_or(0, |(length, _)| length)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn blob_is_warm_only_after_recent_deliveries_of_its_size_without_a_cache_loss() {
        let (mut blobs, now) = (ServedBlobs::new(), Instant::now());
        let blob = BlobRef::from_content(&[0; 100]);
        blobs.insert(blob, 0);
        for (length, is_warm) in [(1, false), (99, true)] {
            blobs.record_delivery(blob, length, now);
            assert_eq!(blobs.is_warm(blob, now), is_warm);
        }
        assert!(!blobs.is_warm(blob, now + WARM_DURATION));
        blobs.record_cache_loss(now);
        assert!(!blobs.is_warm(blob, now) && blobs.contains(blob));
    }
}
