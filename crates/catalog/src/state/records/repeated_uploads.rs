//! The retained blobs that a publisher has begun to upload again, and that are not yet known to be on a
//! majority. Their paths may be unchanged, so that no commit counts their copies.

use std::sync::Arc;

use splitkey_store::BlobRef;

use crate::state::{CatalogState, Outcome};

impl CatalogState {
    /// Returns the repeated uploads and the lifted blobs, in order.
    pub fn iter_unconfirmed_blobs(&self) -> impl Iterator<Item = BlobRef> {
        let repeated_uploads = &self.records.repeated_uploads;
        repeated_uploads.union(self.get_lifted_blobs()).copied()
    }

    /// Tells whether [`Self::iter_unconfirmed_blobs`] has `blob`.
    pub fn is_unconfirmed(&self, blob: &BlobRef) -> bool {
        self.records.repeated_uploads.contains(blob) || self.get_lifted_blobs().contains(blob)
    }

    pub(super) fn record_repeated_uploads(&mut self, blobs: Vec<BlobRef>) -> Outcome {
        Arc::make_mut(&mut self.records.repeated_uploads).extend(blobs);
        Ok(self.generation)
    }
}
