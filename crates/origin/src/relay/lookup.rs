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
