//! The blobs whose takedown was lifted, and that the origins have not stored again. Unlike any other
//! retained blob, such a one is absent without having been lost.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use splitkey_store::BlobRef;

use crate::state::{CatalogState, Outcome};

impl CatalogState {
    /// Omits the takedowns that were lifted by a generation which expired before catalog format 5.
    pub fn get_lifted_blobs(&self) -> &BTreeSet<BlobRef> {
        &self.records.lifted_blobs
    }

    /// `changes` tells for each blob whether the commit in progress leaves it taken down.
    pub(in crate::state) fn update_lifted_blobs(&mut self, changes: &BTreeMap<BlobRef, bool>) {
        for (blob, is_taken_down) in changes {
            let lifted_blobs = Arc::make_mut(&mut self.records.lifted_blobs);
            if *is_taken_down {
                lifted_blobs.remove(blob);
            } else if self.site.takedowns.contains(blob) {
                lifted_blobs.insert(*blob);
            }
        }
    }

    pub(super) fn record_stored_blobs(
        &mut self,
        blobs: &[BlobRef],
        takedown_version: u64,
    ) -> Outcome {
        if takedown_version == self.get_takedown_version() {
            let lifted_blobs = Arc::make_mut(&mut self.records.lifted_blobs);
            let repeated_uploads = Arc::make_mut(&mut self.records.repeated_uploads);
            for blob in blobs {
                lifted_blobs.remove(blob);
                repeated_uploads.remove(blob);
            }
        }
        Ok(self.generation)
    }
}
