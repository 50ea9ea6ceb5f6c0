//! Erases taken-down content from one disk.

use std::{collections::HashSet, time::Duration};

use parking_lot::Mutex;
use splitkey_store::{BlobRef, Segment};

use super::{DiskTier, misnamed_records::MisnamedRecordSearch, storage::Location};

/// In a restart in place, the previous process stops writing within this time.
const MAX_RESTART_TIME: Duration = Duration::from_mins(2);

#[derive(Default)]
pub(super) struct DiskTakedowns {
    /// Those that have been removed from memory, but not yet from this disk.
    pending_blobs: Mutex<HashSet<BlobRef>>,
    /// Its lock keeps a disk that hangs from taking one more thread at each call.
    progress: Mutex<Progress>,
}

#[derive(Default)]
struct Progress {
    /// Whether the blobs that were taken down before the disk was opened have been erased.
    has_caught_up: bool,
    search: MisnamedRecordSearch,
}

impl DiskTier {
    /// Erases `added_blobs`, and all of `list_blobs` from what it has not seen before. Waits for the
    /// disk, unless an earlier call still does: the next call then erases them.
    pub fn erase_blobs(
        &self,
        added_blobs: &HashSet<BlobRef>,
        list_blobs: impl Fn() -> Vec<BlobRef>,
    ) {
        self.takedowns.pending_blobs.lock().extend(added_blobs);
        let Some(mut progress) = self.takedowns.progress.try_lock() else {
            return;
        };
        self.release_space();
        let has_other_writer = self.opened_at.elapsed() < MAX_RESTART_TIME || self.is_read_only();
        let mut blobs = std::mem::take(&mut *self.takedowns.pending_blobs.lock());
        if self.index_foreign_records(has_other_writer || !blobs.is_empty())
            || !progress.has_caught_up
        {
            blobs.extend(list_blobs());
        }
        progress.has_caught_up = true;
        if !blobs.is_empty() {
            for segment in blobs.iter().copied().flat_map(Segment::list) {
                self.remove_segment(&segment);
            }
            self.remove_unpadded_packs();
            progress.search.add_blobs(self, blobs);
        }
        progress.search.advance(self);
    }

    /// Waits for the disk.
    fn remove_segment(&self, segment: &Segment) {
        self.index_completion.wait();
        let segment_id = segment.compute_id();
        if let Some(location) = self.find_location(segment_id) {
            self.discard_record(&location);
        }
    }

    /// Erases the records that release 0.2 has packed. Its two processes overwrote each other's records
    /// in a restart in place, so any of them can hold taken-down content. Waits for the disk.
    fn remove_unpadded_packs(&self) {
        let pack_ids = self.storage.take_unpadded_pack_ids();
        let is_in_packs =
            |location: &Location| (location.get_pack_id()).is_some_and(|id| pack_ids.contains(&id));
        for shard in self.shards.iter().filter(|_| !pack_ids.is_empty()) {
            let locations = Vec::from_iter(shard.read().list_locations().filter(is_in_packs));
            for location in &locations {
                self.discard_record(location);
            }
        }
    }

    /// Closes the open packs, which may have been deleted, and repeats the erasures that have failed.
    /// Waits for the disk.
    fn release_space(&self) {
        self.storage.close_files();
        let record_count = self.storage.retry_erasures();
        if record_count > 0 {
            tracing::warn!(record_count, "cannot erase records from the cache");
        }
    }

    /// Indexes the packs that an earlier scan could not read and, if `has_other_writer`, what that process
    /// has written since. Returns whether there was anything. Waits for the disk.
    fn index_foreign_records(&self, has_other_writer: bool) -> bool {
        let mut scan = self.pack_scan.wait().lock();
        (has_other_writer || scan.has_failed) && self.index_packs(&mut scan)
    }
}
