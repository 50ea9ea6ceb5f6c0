//! What a worker's recent responses show about the store and the edges' caches.

use std::{
    cell::Cell,
    time::{Duration, Instant},
};

use quick_cache::unsync::Cache;
use splitkey_store::BlobRef;
use tokio::sync::broadcast::{Receiver, error::TryRecvError};

/// About 10 MB.
const MAX_BLOB_COUNT: usize = 100_000;
/// Edges die, evict content and lose disks without telling an origin.
const HOT_DURATION: Duration = Duration::from_secs(2);
/// A longer time between two deliveries starts another run.
const MAX_RUN_GAP: Duration = Duration::from_secs(60);

#[derive(Default)]
struct Entry {
    /// Saturates.
    response_count: Cell<u8>,
    /// The bytes in the latest run of responses that edges delivered, and the start of the last one.
    deliveries: Cell<Option<(u64, Instant)>>,
    /// When a response last took a charge for the fill that it may cause.
    charged_at: Cell<Option<Instant>>,
}

/// Blobs that are known to be in the store.
pub(crate) struct ServedBlobs {
    entries: Cache<BlobRef, Entry>,
}

impl ServedBlobs {
    pub fn new() -> Self {
        Self {
            entries: Cache::new(MAX_BLOB_COUNT),
        }
    }

    pub fn clear(&mut self) {
        self.entries.clear();
    }

    /// Removes the blobs that [`splitkey_store::BlobStore::subscribe_to_losses`] has reported.
    pub fn remove_lost_blobs(&mut self, reports: &mut Receiver<BlobRef>) {
        loop {
            match reports.try_recv() {
                Ok(blob) => drop(self.entries.remove(&blob)),
                Err(TryRecvError::Lagged(_)) => {
                    *reports = reports.resubscribe();
                    return self.clear();
                }
                Err(TryRecvError::Empty | TryRecvError::Closed) => return,
            }
        }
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

    /// Counts `length` bytes of `blob` that an edge is about to deliver.
    pub fn record_delivery(&self, blob: BlobRef, length: u64, now: Instant) {
        if let Some(entry) = self.entries.get(&blob) {
            let total_length = entry
                .get_recent_length(MAX_RUN_GAP, now)
                .saturating_add(length);
            entry.deliveries.set(Some((total_length, now)));
        }
    }

    /// Whether earlier responses will cause the first fill of all of `blob`.
    pub fn is_requested(&self, blob: BlobRef, now: Instant) -> bool {
        (self.entries.get(&blob))
            .is_some_and(|entry| entry.get_recent_length(MAX_RUN_GAP, now) >= blob.size)
    }

    pub fn record_charge(&self, blob: BlobRef, now: Instant) {
        if let Some(entry) = self.entries.get(&blob) {
            entry.charged_at.set(Some(now));
        }
    }

    /// Whether a recent response's charge covers the fill of `blob`.
    pub fn is_charged(&self, blob: BlobRef, now: Instant) -> bool {
        let charged_at = (self.entries.get(&blob)).and_then(|entry| entry.charged_at.get());
        charged_at.is_some_and(|time| now < time + HOT_DURATION)
    }

    /// Whether some edge has just been told to deliver all of `blob`.
    pub fn is_hot(&self, blob: BlobRef, now: Instant) -> bool {
        (self.entries.get(&blob))
            .is_some_and(|entry| entry.get_recent_length(HOT_DURATION, now) >= blob.size)
    }
}

impl Entry {
    fn get_recent_length(&self, max_age: Duration, now: Instant) -> u64 {
        let deliveries = self
            .deliveries
            .get()
            .filter(|(_, time)| now < *time + max_age);
        deliveries.map_or(0, |(length, _)| length)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn blob_is_exempt_only_after_recent_deliveries_of_its_size() {
        let (mut blobs, now) = (ServedBlobs::new(), Instant::now());
        let blob = BlobRef::from_content(&[0; 100]);
        blobs.insert(blob, 0);
        for (length, is_hot) in [(1, false), (99, true)] {
            blobs.record_delivery(blob, length, now);
            assert_eq!(blobs.is_hot(blob, now), is_hot);
        }
        assert!(
            !blobs.is_hot(blob, now + HOT_DURATION) && blobs.is_requested(blob, now + HOT_DURATION)
        );
        assert!(!blobs.is_requested(blob, now + MAX_RUN_GAP) && blobs.contains(blob));
    }
}
