//! Tells published blobs from those that a publisher has only uploaded.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use arc_swap::ArcSwap;
use parking_lot::RwLock;
use rustc_hash::FxHashSet;
use splitkey_catalog::state::CatalogState;
use splitkey_store::{BlobRef, Segment};
use tokio::{
    sync::{Mutex, watch},
    time::timeout,
};

/// Shards keep the growth of a set of millions from blocking lookups.
const SHARD_COUNT: usize = 256;
/// Bounds how long an edge can obtain new leases on the blobs of an expired generation.
const EXPIRY_CHECK_INTERVAL: Duration = Duration::from_mins(10);

/// 64-bit fingerprints of the blobs of retained generations. Those of expired blobs stay until the
/// set has doubled, or for at most twice `EXPIRY_CHECK_INTERVAL`.
#[derive(Clone)]
pub(crate) struct PublishedBlobs(Arc<Index>);

struct Index {
    states: watch::Receiver<Arc<CatalogState>>,
    fingerprints: ArcSwap<Fingerprints>,
    /// The newest state whose blobs are all in `fingerprints`.
    indexed_state: Arc<Mutex<Arc<CatalogState>>>,
}

struct Fingerprints([RwLock<FxHashSet<u64>>; SHARD_COUNT]);

impl Fingerprints {
    fn new() -> Self {
        Self(std::array::from_fn(|_| RwLock::default()))
    }

    fn get_shard(&self, blob: BlobRef) -> &RwLock<FxHashSet<u64>> {
        &self.0[usize::from(blob.hash.0[0])]
    }

    fn contains(&self, blob: BlobRef) -> bool {
        self.get_shard(blob)
            .read()
            .contains(&compute_fingerprint(blob))
    }

    fn count_blobs(&self) -> usize {
        self.0.iter().map(|shard| shard.read().len()).sum()
    }

    fn add_blobs(&self, state: &CatalogState, earlier: &CatalogState) {
        state.visit_retained_blobs(earlier, |blob| {
            let fingerprint = compute_fingerprint(blob);
            self.get_shard(blob).write().insert(fingerprint);
        });
    }
}

impl PublishedBlobs {
    /// Indexes each new generation in the background, so that a lookup seldom has to wait.
    pub fn new(mut states: watch::Receiver<Arc<CatalogState>>) -> Self {
        let index = Arc::new(Index {
            states: states.clone(),
            fingerprints: ArcSwap::from_pointee(Fingerprints::new()),
            indexed_state: Arc::default(),
        });
        let blobs = Self(index.clone());
        splitkey_link::spawn_supervised(async move {
            let (mut rebuild_at_count, mut rebuilt_at, mut indexed_expiry_version) =
                (0, Instant::now(), None);
            while !matches!(
                timeout(EXPIRY_CHECK_INTERVAL, states.changed()).await,
                Ok(Err(_))
            ) {
                let expiry_version = Some(states.borrow().get_expiry_version());
                index.add_new_generations().await;
                if index.fingerprints.load().count_blobs() > rebuild_at_count
                    || (expiry_version != indexed_expiry_version
                        && rebuilt_at.elapsed() >= EXPIRY_CHECK_INTERVAL)
                {
                    if rebuild_at_count > 0 {
                        index.remove_expired_blobs().await;
                    }
                    rebuild_at_count = 2 * index.fingerprints.load().count_blobs().max(1);
                    (rebuilt_at, indexed_expiry_version) = (Instant::now(), expiry_version);
                }
            }
        });
        blobs
    }

    pub async fn contains(&self, blob: BlobRef) -> bool {
        if self.0.fingerprints.load().contains(blob) {
            return true;
        }
        self.0.add_new_generations().await;
        self.0.fingerprints.load().contains(blob)
    }
}

impl Index {
    async fn add_new_generations(self: &Arc<Self>) {
        let mut indexed_state = self.indexed_state.clone().lock_owned().await;
        let (index, state) = (self.clone(), self.states.borrow().clone());
        if state.generation() == indexed_state.generation() {
            // It may retain fewer generations.
            *indexed_state = state;
            return;
        }
        let update = move || {
            // A recovery has discarded generations.
            if state.generation() < indexed_state.generation() {
                index.fingerprints.store(Arc::new(Fingerprints::new()));
                *indexed_state = Arc::default();
            }
            index
                .fingerprints
                .load_full()
                .add_blobs(&state, &indexed_state);
            *indexed_state = state;
        };
        let _ = tokio::task::spawn_blocking(update).await;
    }

    /// Builds a new set without the lock, so that lookups of new blobs do not wait for it.
    async fn remove_expired_blobs(self: &Arc<Self>) {
        let index = self.clone();
        let rebuild = move || {
            let replaced = index.fingerprints.load_full();
            let (state, fingerprints) = (
                index.indexed_state.blocking_lock().clone(),
                Fingerprints::new(),
            );
            fingerprints.add_blobs(&state, &CatalogState::default());
            let indexed_state = index.indexed_state.blocking_lock();
            // After a recovery, `indexed_state` does not descend from `state`.
            if Arc::ptr_eq(&replaced, &index.fingerprints.load()) {
                fingerprints.add_blobs(&indexed_state, &state);
                index.fingerprints.store(Arc::new(fingerprints));
            }
        };
        let _ = tokio::task::spawn_blocking(rebuild).await;
    }
}

fn compute_fingerprint(blob: BlobRef) -> u64 {
    Segment::from_offset(blob, 0).compute_id()
}
