//! Tells published blobs from those that a publisher has only uploaded.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use arc_swap::ArcSwap;
use parking_lot::RwLock;
use rustc_hash::FxHashSet;
use splitkey_catalog::{CatalogState, ReadError, catch_read_error};
use splitkey_store::{BlobRef, Segment};
use tokio::{
    sync::{Mutex, watch},
    time::timeout,
};

use super::SentBlobs;

/// Shards keep the growth of a set of millions from blocking lookups.
pub(super) const SHARD_COUNT: usize = 256;
/// Bounds how long an edge can obtain new leases on the blobs of an expired generation.
const EXPIRY_CHECK_INTERVAL: Duration = Duration::from_mins(10);
const READ_RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// Failed comparisons with the indexed state, after which the whole catalog is read instead. The unreadable
/// page may belong to that state alone, and then no other origin need have it.
const MAX_COMPARISON_COUNT: usize = 5;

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

    fn contains(&self, fingerprint: u64) -> bool {
        (self.0[get_shard_index(fingerprint)].read()).contains(&fingerprint)
    }

    fn count_blobs(&self) -> usize {
        self.0.iter().map(|shard| shard.read().len()).sum()
    }

    fn add_blobs(&self, state: &CatalogState, earlier: &CatalogState) {
        state.visit_retained_blobs(earlier, |blob| {
            let fingerprint = compute_fingerprint(blob);
            self.0[get_shard_index(fingerprint)]
                .write()
                .insert(fingerprint);
        });
    }
}

impl PublishedBlobs {
    /// Indexes each new generation in the background, so that a lookup seldom has to wait.
    /// Expired blobs leave `sent_blobs` too.
    pub fn new(mut states: watch::Receiver<Arc<CatalogState>>, sent_blobs: SentBlobs) -> Self {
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
                        index.remove_expired_blobs(sent_blobs.clone()).await;
                    }
                    rebuild_at_count = 2 * index.fingerprints.load().count_blobs().max(1);
                    (rebuilt_at, indexed_expiry_version) = (Instant::now(), expiry_version);
                }
            }
        });
        blobs
    }

    /// A blob stops being published at its takedown, although its fingerprint stays.
    pub async fn contains(&self, blob: BlobRef) -> bool {
        if self.0.states.borrow().get_takedowns().contains(&blob) {
            return false;
        }
        let fingerprint = compute_fingerprint(blob);
        if self.0.fingerprints.load().contains(fingerprint) {
            return true;
        }
        self.0.add_new_generations().await;
        self.0.fingerprints.load().contains(fingerprint)
    }
}

impl Index {
    /// Waits while the catalog is unreadable, because an incomplete set would deny published blobs.
    async fn add_new_generations(self: &Arc<Self>) {
        for attempt_index in 0.. {
            let reads_whole_catalog = attempt_index >= MAX_COMPARISON_COUNT;
            if (self.try_add_new_generations(reads_whole_catalog).await).is_ok() {
                return;
            }
        }
    }

    async fn try_add_new_generations(
        self: &Arc<Self>,
        reads_whole_catalog: bool,
    ) -> Result<(), ReadError> {
        let mut indexed_state = self.indexed_state.clone().lock_owned().await;
        let (index, state) = (self.clone(), self.states.borrow().clone());
        if state.generation() == indexed_state.generation() {
            // It may retain fewer generations.
            *indexed_state = state;
            return Ok(());
        }
        let update = move || {
            // A recovery has discarded generations.
            if state.generation() < indexed_state.generation() {
                index.fingerprints.store(Arc::new(Fingerprints::new()));
                *indexed_state = Arc::default();
            }
            let fingerprints = index.fingerprints.load_full();
            let earlier = match reads_whole_catalog {
                true => Arc::default(),
                false => indexed_state.clone(),
            };
            catch_read_error(|| fingerprints.add_blobs(&state, &earlier))
                .map(|()| *indexed_state = state)
                // The lock makes every caller wait.
                .inspect_err(|_| std::thread::sleep(READ_RETRY_INTERVAL))
        };
        (tokio::task::spawn_blocking(update).await).unwrap_or(Ok(()))
    }

    /// Builds a new set without the lock, so that lookups of new blobs do not wait for it.
    async fn remove_expired_blobs(self: &Arc<Self>, sent_blobs: SentBlobs) {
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
                let fingerprints = Arc::new(fingerprints);
                index.fingerprints.store(fingerprints.clone());
                drop(indexed_state);
                sent_blobs.retain_fingerprints(|fingerprint| fingerprints.contains(fingerprint));
            }
        };
        let _ = tokio::task::spawn_blocking(rebuild).await;
    }
}

pub(super) fn compute_fingerprint(blob: BlobRef) -> u64 {
    Segment::from_offset(blob, 0).compute_id()
}

pub(super) fn get_shard_index(fingerprint: u64) -> usize {
    (fingerprint >> 56) as usize % SHARD_COUNT
}
