//! The blobs that the site has taken down. They never reach the disk again, and are in memory only
//! while a response that began before the takedown reads them.

use std::{
    collections::{HashMap, HashSet},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use parking_lot::{Mutex, RwLock};
use splitkey_store::{BlobRef, Segment};

use super::{Cache, Inner};

/// In a restart in place, the previous process stops writing within this time.
const MAX_RESTART_TIME: Duration = Duration::from_mins(2);

/// A reader that holds one defers the next removal of its blob from memory.
#[derive(Clone, Default)]
pub(super) struct Takedown {
    may_be_cached: Arc<AtomicBool>,
}

#[derive(Default)]
pub(super) struct Takedowns {
    blobs: RwLock<HashMap<BlobRef, Takedown>>,
    /// Those that have been removed from memory, but not yet from the disk.
    pending_blobs: Mutex<HashSet<BlobRef>>,
    /// Keeps a disk that hangs from taking one more thread at each call.
    disk_lock: Mutex<()>,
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

impl Inner {
    /// Waits for the disk.
    fn remove_pending_blobs(&self) {
        self.disk.release_space();
        let has_other_writer =
            self.opened_at.elapsed() < MAX_RESTART_TIME || self.disk.is_read_only();
        let mut blobs = std::mem::take(&mut *self.takedowns.pending_blobs.lock());
        if (self.disk).index_foreign_records(has_other_writer || !blobs.is_empty()) {
            blobs.extend(self.takedowns.blobs.read().keys());
        }
        if !blobs.is_empty() {
            for segment in blobs.iter().copied().flat_map(Segment::list) {
                self.disk.remove_segment(&segment);
            }
            self.disk.remove_unpadded_packs();
        }
    }
}

impl Cache {
    /// Deletes taken-down content from memory and disk, and must be called periodically.
    /// `new_list` replaces the list of all taken-down blobs. While an earlier call waits for the
    /// disk, this one changes only the memory tier.
    pub async fn enforce_takedowns(&self, new_list: Option<Vec<BlobRef>>) {
        let cache = self.0.clone();
        let remove_blobs = move || {
            let takedowns = &cache.takedowns;
            let mut blobs = new_list.map_or_else(HashSet::new, |list| takedowns.replace_list(list));
            blobs.extend(takedowns.take_reinserted_blobs());
            if !blobs.is_empty() {
                cache.memory.remove_blobs(&blobs);
            }
            takedowns.pending_blobs.lock().extend(blobs);
            if let Some(_guard) = takedowns.disk_lock.try_lock() {
                cache.remove_pending_blobs();
            }
        };
        let _ = self.0.runtime.spawn_blocking(remove_blobs).await;
    }
}
