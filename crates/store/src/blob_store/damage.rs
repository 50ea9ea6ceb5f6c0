//! Reports missing and corrupt blobs, and finds those that have become readable again.

use std::sync::atomic::Ordering::SeqCst;

use rustc_hash::FxHashSet;
use tokio::sync::broadcast;

use super::BlobStore;
use crate::BlobRef;

impl BlobStore {
    /// Reads the unreadable packs and the corrupt blobs again, because a read error may be transient.
    /// Returns whether any of them has become readable.
    pub fn recheck_damage(&self) -> bool {
        let mut has_become_readable = self
            .0
            .packs
            .reload_unreadable_packs(|blob| !self.contains(blob));
        for blob in self.0.corrupt.list_blobs() {
            has_become_readable |= self.has_copy(blob) && self.verify_blob(blob).is_ok();
        }
        // That content may have been taken down meanwhile, or may end a record of its loss.
        self.0
            .commit_count
            .fetch_add(has_become_readable.into(), SeqCst);
        has_become_readable
    }

    /// Subscribes to the blobs that reads find missing or corrupt. Every failed read reports again,
    /// so a receiver may ignore lag.
    pub fn subscribe_to_damage(&self) -> broadcast::Receiver<BlobRef> {
        self.0.damage_sender.subscribe()
    }

    /// Tells the subscribers that `blob` is needed and is missing or corrupt.
    pub fn report_damage(&self, blob: BlobRef) {
        self.0.damage_reports.lock().insert(blob);
        let _ = self.0.damage_sender.send(blob);
    }

    pub fn subscribe_to_losses(&self) -> broadcast::Receiver<BlobRef> {
        self.0.loss_sender.subscribe()
    }

    /// Tells the subscribers that `blob` is missing or corrupt, and that no remote source can supply it.
    pub fn report_loss(&self, blob: BlobRef) {
        let _ = self.0.loss_sender.send(blob);
    }

    /// Returns the blobs that were reported since the last call. Unlike a subscription, it omits none.
    pub fn take_damage_reports(&self) -> FxHashSet<BlobRef> {
        std::mem::take(&mut self.0.damage_reports.lock())
    }
}
