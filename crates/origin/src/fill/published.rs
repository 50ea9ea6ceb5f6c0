//! Tells published blobs from those that a publisher has only uploaded.

use std::sync::Arc;

use parking_lot::RwLock;
use rustc_hash::FxHashSet;
use splitkey_catalog::state::CatalogState;
use splitkey_store::{BlobRef, Segment};
use tokio::sync::{Mutex, watch};

/// 64-bit fingerprints of the blobs of retained generations, updated when a lookup fails. Those of
/// expired blobs, which garbage collection deletes anyway, stay until the set has doubled.
pub(super) struct PublishedBlobs {
    states: watch::Receiver<Arc<CatalogState>>,
    fingerprints: Arc<RwLock<FxHashSet<u64>>>,
    indexed: Arc<Mutex<Indexed>>,
}

#[derive(Default)]
struct Indexed {
    state: Arc<CatalogState>,
    rebuild_at_count: usize,
}

impl PublishedBlobs {
    pub fn new(states: watch::Receiver<Arc<CatalogState>>) -> Self {
        Self {
            states,
            fingerprints: Arc::default(),
            indexed: Arc::default(),
        }
    }

    pub async fn contains(&self, blob: BlobRef) -> bool {
        let fingerprint = compute_fingerprint(blob);
        if self.fingerprints.read().contains(&fingerprint) {
            return true;
        }
        self.update_index().await;
        self.fingerprints.read().contains(&fingerprint)
    }

    async fn update_index(&self) {
        let mut indexed = self.indexed.clone().lock_owned().await;
        let state = self.states.borrow().clone();
        if state.generation() == indexed.state.generation() {
            return;
        }
        let fingerprints = self.fingerprints.clone();
        let update = move || {
            let must_rebuild = fingerprints.read().len() >= indexed.rebuild_at_count
                || state.generation() < indexed.state.generation();
            if must_rebuild {
                indexed.state = Arc::default();
            }
            let mut added = FxHashSet::default();
            state.visit_retained_blobs(&indexed.state, |blob| {
                added.insert(compute_fingerprint(blob));
            });
            if must_rebuild {
                indexed.rebuild_at_count = 2 * added.len();
                std::mem::swap(&mut *fingerprints.write(), &mut added);
            } else {
                fingerprints.write().extend(added);
            }
            indexed.state = state;
        };
        let _ = tokio::task::spawn_blocking(update).await;
    }
}

fn compute_fingerprint(blob: BlobRef) -> u64 {
    Segment::from_offset(blob, 0).compute_id()
}
