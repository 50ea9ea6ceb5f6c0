//! Asks the store whether it has blobs. That needs system calls, so the engine only batches them.

use splitkey_store::{BlobRef, BlobStore};

use super::engine::ConnectionKey;

/// The connections that wait for a lookup.
#[must_use]
pub struct LookupBatch {
    pub(super) store: BlobStore,
    pub(super) lookups: Vec<(ConnectionKey, BlobRef)>,
}

/// For each lookup of a batch, whether the store has the blob.
#[must_use]
pub struct LookupResults(pub(super) Vec<(ConnectionKey, BlobRef, bool)>);

impl LookupBatch {
    /// Returns the results if the kernel's caches show that the store has every blob, and otherwise
    /// the batch. Does not wait for the disk.
    pub(super) fn try_run(self) -> Result<LookupResults, Self> {
        if !(self.lookups.iter()).all(|(_, blob)| self.store.is_known_present(*blob)) {
            return Err(self);
        }
        let results = self
            .lookups
            .into_iter()
            .map(|(key, blob)| (key, blob, true));
        Ok(LookupResults(results.collect()))
    }

    /// Blocks on the file system, and reports the missing blobs for repair.
    pub fn run(self) -> LookupResults {
        let results = self.lookups.into_iter().map(|(key, blob)| {
            let is_present = self.store.contains(blob);
            if !is_present {
                self.store.report_damage(blob);
            }
            (key, blob, is_present)
        });
        LookupResults(results.collect())
    }
}
