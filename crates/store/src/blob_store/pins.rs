//! Pins and leases, which protect blobs from removal.

use std::{sync::Arc, time::Instant};

use tokio::sync::Notify;

use super::BlobStore;
use crate::{BlobPin, BlobRef, SavedLease};

impl BlobStore {
    /// Protects `blob` from removal, whether or not it is present. Makes no system call.
    pub fn pin(&self, blob: BlobRef) -> BlobPin {
        self.0.pins.pin(blob)
    }

    /// Pins `blob` for a few minutes. Does not block.
    pub fn grant_lease(&self, blob: BlobRef) {
        self.0
            .pins
            .lock_leases(blob)
            .grant_lease(blob, Instant::now());
    }

    /// Makes [`Self::prepare_lease`] ask for saves through `signal`.
    pub fn require_saved_leases(&self, signal: Arc<Notify>) {
        let _ = self.0.lease_save_signal.set(signal);
    }

    /// After [`Self::require_saved_leases`], grants a lease on `blob` and returns false until
    /// [`Self::mark_lease_saved`]. Does not block.
    pub fn prepare_lease(&self, blob: BlobRef) -> bool {
        let Some(signal) = self.0.lease_save_signal.get() else {
            return true;
        };
        self.grant_lease(blob);
        let is_saved = (self.0.pins.lock_leases(blob)).is_saved(blob, Instant::now());
        if !is_saved {
            signal.notify_one();
        }
        is_saved
    }

    pub fn mark_lease_saved(&self, blob: BlobRef) {
        self.0.pins.lock_leases(blob).mark_saved(blob);
    }

    /// Extends a current lease, up to a limit, and returns whether it did. Does not block.
    pub fn renew_lease(&self, blob: BlobRef) -> bool {
        self.0
            .pins
            .lock_leases(blob)
            .renew_lease(blob, Instant::now())
    }

    /// Ends the lease on the taken-down `blob`, unless a read is still renewing it. Does not block.
    pub fn end_idle_lease(&self, blob: BlobRef) {
        (self.0.pins.lock_leases(blob)).end_idle_lease(blob, Instant::now());
    }

    pub fn list_leases(&self) -> Vec<SavedLease> {
        self.0.pins.list_leases()
    }

    /// Takes over a lease that [`Self::list_leases`] returned in an earlier process.
    pub fn restore_lease(&self, lease: SavedLease) {
        (self.0.pins.lock_leases(lease.blob)).restore_lease(lease, Instant::now());
    }

    /// Returns each pinned blob with its number of pins.
    pub fn list_pins(&self) -> Vec<(BlobRef, usize)> {
        self.0.pins.list_pins()
    }

    pub fn is_pinned(&self, blob: BlobRef) -> bool {
        self.0.pins.is_pinned(blob)
    }
}
