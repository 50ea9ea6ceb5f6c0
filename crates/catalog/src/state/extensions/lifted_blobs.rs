//! The blobs whose takedown was lifted, and that the origins have not stored again. Unlike any other
//! retained blob, such a one is absent without having been lost.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use splitkey_store::{BlobHash, BlobRef};

use crate::state::{CatalogState, Outcome};

impl CatalogState {
    /// Omits the takedowns that were lifted by a generation which expired before catalog format 5.
    pub fn get_lifted_blobs(&self) -> &BTreeSet<BlobRef> {
        &self.extensions_v5.lifted_blobs
    }

    /// Like [`Self::get_lifted_blobs`], also before catalog format 5, where it reads every generation.
    pub fn list_lifted_blobs(&self) -> Arc<BTreeSet<BlobRef>> {
        let mut state = self.clone();
        if !self.has_fifth_format() {
            state.record_earlier_lifts();
        }
        state.extensions_v5.lifted_blobs
    }

    /// Before format 5, only the description of its generation records a lift.
    pub(in crate::state) fn record_earlier_lifts(&mut self) {
        let hashes: BTreeSet<_> = (self.generations.iter().map(|(_, generation)| generation))
            .filter(|generation| {
                (generation.provenance.as_ref()).is_some_and(|own| own.prefix.is_none())
            })
            .filter_map(|generation| {
                generation
                    .summary
                    .description
                    .strip_prefix("lift the takedown of ")
            })
            .flat_map(|hashes| {
                hashes
                    .split(' ')
                    .filter_map(|hash| hash.to_ascii_lowercase().parse::<BlobHash>().ok())
            })
            .collect();
        if !hashes.is_empty() {
            let mut blobs = BTreeSet::new();
            self.visit_retained_blobs(&CatalogState::default(), |blob| {
                blobs.extend(hashes.contains(&blob.hash).then_some(blob));
            });
            self.extensions_v5.lifted_blobs = Arc::new(blobs);
        }
    }

    /// `changes` tells for each blob whether the commit in progress leaves it taken down.
    pub(in crate::state) fn update_lifted_blobs(&mut self, changes: &BTreeMap<BlobRef, bool>) {
        for (blob, is_taken_down) in changes {
            let lifted_blobs = Arc::make_mut(&mut self.extensions_v5.lifted_blobs);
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
            let lifted_blobs = Arc::make_mut(&mut self.extensions_v5.lifted_blobs);
            let repeated_uploads = Arc::make_mut(&mut self.extensions_v6.repeated_uploads);
            for blob in blobs {
                lifted_blobs.remove(blob);
                repeated_uploads.remove(blob);
            }
        }
        Ok(self.generation)
    }
}
