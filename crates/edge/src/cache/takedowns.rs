//! The blobs that the site has taken down. They never reach the disk again, and are in memory only
//! while a response that began before the takedown reads them.

use std::{
    collections::{HashMap, HashSet},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use futures::future::join_all;
use parking_lot::RwLock;
use splitkey_store::BlobRef;

use super::{Cache, disk::DiskTier};

/// A reader that holds one defers the next removal of its blob from memory.
#[derive(Clone, Default)]
pub(super) struct Takedown {
    may_be_cached: Arc<AtomicBool>,
}

#[derive(Default)]
pub(super) struct Takedowns {
    blobs: RwLock<HashMap<BlobRef, Takedown>>,
}

impl Takedowns {
    pub fn find_takedown(&self, blob: BlobRef) -> Option<Takedown> {
        self.blobs.read().get(&blob).cloned()
    }

    /// Schedules another removal of `blob`, if it is taken down.
    pub fn record_insertion(&self, blob: BlobRef) {
        if let Some(takedown) = self.find_takedown(blob) {
            takedown.may_be_cached.store(true, Relaxed);
        }
    }

    /// Returns those of `blobs` that were not listed before.
    fn replace_list(&self, blobs: Vec<BlobRef>) -> HashSet<BlobRef> {
        let mut added_blobs = HashSet::from_iter(blobs);
        let mut takedowns = self.blobs.write();
        takedowns.retain(|blob, _| added_blobs.remove(blob));
        takedowns.extend(added_blobs.iter().map(|&blob| (blob, Takedown::default())));
        added_blobs
    }

    /// Returns the blobs that were inserted since their last removal, and have no reader now.
    fn take_reinserted_blobs(&self) -> Vec<BlobRef> {
        let takedowns = self.blobs.read();
        let reinserted = takedowns.iter().filter(|(_, Takedown { may_be_cached })| {
            Arc::strong_count(may_be_cached) == 1 && may_be_cached.swap(false, Relaxed)
        });
        reinserted.map(|(&blob, _)| blob).collect()
    }
}

impl Cache {
    /// Deletes taken-down content from memory and disks, and must be called periodically.
    /// `new_list` replaces the list of all taken-down blobs. A disk for which an earlier call still
    /// waits delays neither the memory tier nor another disk.
    pub async fn enforce_takedowns(&self, new_list: Option<Vec<BlobRef>>) {
        let cache = self.0.clone();
        let remove_from_memory = move || {
            let takedowns = &cache.takedowns;
            let mut blobs = new_list.map_or_else(HashSet::new, |list| takedowns.replace_list(list));
            blobs.extend(takedowns.take_reinserted_blobs());
            if !blobs.is_empty() {
                cache.memory.remove_blobs(&blobs);
            }
            // Started here, so that the erasures do not depend on the caller's waiting for them.
            let blobs = Arc::new(blobs);
            let erase_from_disk = |disk: Arc<DiskTier>| {
                let (inner, blobs) = (cache.clone(), blobs.clone());
                let list_blobs = move || inner.takedowns.blobs.read().keys().copied().collect();
                (cache.runtime).spawn_blocking(move || disk.erase_blobs(&blobs, list_blobs))
            };
            Vec::from_iter(cache.disks.list_open_disks().map(erase_from_disk))
        };
        let erasures = self.0.runtime.spawn_blocking(remove_from_memory).await;
        join_all(erasures.unwrap_or_default()).await;
    }
}
