//! An origin's own index of the retained blobs, which follows the differences between states
//! (journal/blob-index.md).
//!
//! An answer is exact for the state that the caller names, or it is an error: each page of the index is
//! verified by its hash, and an index that is damaged or cannot be updated is rebuilt from the catalog.

mod checkpoint;
mod counts;
mod deltas;
mod releases;
#[cfg(test)]
mod tests;

use std::{
    collections::BTreeMap,
    io,
    path::PathBuf,
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use parking_lot::{Mutex, RwLock};
use splitkey_pages::catch_read_error;
use splitkey_store::BlobRef;

use self::{
    checkpoint::Saver,
    counts::{Counts, merge_deltas},
    deltas::DeltaRange,
};
pub use self::{counts::RetainedBlobs, releases::ReleasedBlobs};
use super::page_stores::PageStores;
use crate::state::{CatalogState, PublicationId, RetainedTrees};

/// The changed blobs that an update holds in memory, at 48 bytes each. A larger one takes several passes.
const DELTA_CAPACITY: usize = 1 << 22;
/// After updates have failed for this long, the index is rebuilt. The unreadable page may belong to the
/// indexed state alone, and then no other origin need have it.
const UPDATE_RETRY_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone, Default)]
struct IndexedState {
    trees: RetainedTrees,
    /// Those of `trees`.
    counts: Counts,
    reservations: BTreeMap<PublicationId, Vec<Arc<[BlobRef]>>>,
    /// Increases when anything but a checkpoint replaces `counts.stored`.
    base_version: u64,
    /// The references that have been added or removed since the last checkpoint.
    unsaved_change_count: usize,
    failing_since: Option<Instant>,
}

pub struct BlobIndex {
    directory: PathBuf,
    pages: PageStores,
    delta_capacity: usize,
    /// Held during a checkpoint, and taken before `indexed`.
    saver: Mutex<Saver>,
    /// Held during an update.
    indexed: Mutex<IndexedState>,
    /// The result of the last update. Never held during I/O.
    latest: RwLock<RetainedBlobs>,
    subscribers: Mutex<Vec<Weak<ReleasedBlobs>>>,
    is_stopped: AtomicBool,
}

impl BlobIndex {
    /// Does no I/O, and `directory` need not exist.
    pub fn new(directory: PathBuf, cache_size: usize) -> Self {
        Self {
            pages: PageStores::new(&directory, cache_size),
            directory,
            delta_capacity: DELTA_CAPACITY,
            saver: Mutex::default(),
            indexed: Mutex::default(),
            latest: RwLock::default(),
            subscribers: Mutex::default(),
            is_stopped: AtomicBool::new(false),
        }
    }

    /// Returns the retained blobs of `state`. The cost follows its difference from the state of the previous
    /// call, which may be a later one. Blocks.
    pub fn get_blobs(&self, state: &CatalogState) -> io::Result<RetainedBlobs> {
        // An origin has this state until it has loaded the catalog, which must not empty the index.
        if state.generation() == 0 {
            return Ok(RetainedBlobs::default());
        }
        let mut indexed = self.indexed.lock();
        if !(self.pages.get_current().store.recheck_unreadable_pages()).is_empty() {
            self.discard_counts(&mut indexed, "it is damaged");
        } else if (indexed.failing_since).is_some_and(|time| time.elapsed() > UPDATE_RETRY_TIMEOUT)
        {
            self.discard_counts(&mut indexed, "a page of the catalog is unreadable");
        }
        match catch_read_error(|| self.apply_differences(&indexed, state)) {
            Ok(Ok(updated)) => *indexed = updated,
            Ok(Err(error)) => {
                self.discard_if_invalid(&mut indexed, &error);
                return Err(error);
            }
            Err(error) => {
                indexed.failing_since.get_or_insert_with(Instant::now);
                return Err(error.into());
            }
        }
        let blobs = RetainedBlobs {
            counts: indexed.counts.clone(),
            takedowns: state.share_takedowns(),
        };
        let _replaced = std::mem::replace(&mut *self.latest.write(), blobs.clone());
        Ok(blobs)
    }

    /// Returns the last result of [`Self::get_blobs`], which may be stale or empty, so nothing may be deleted
    /// by it. Does not block.
    pub fn get_recent_blobs(&self) -> RetainedBlobs {
        self.latest.read().clone()
    }

    pub fn subscribe_to_releases(&self) -> Arc<ReleasedBlobs> {
        let queue = Arc::default();
        self.subscribers.lock().push(Arc::downgrade(&queue));
        queue
    }

    /// Ends a checkpoint or a large update soon, and every later one. Small updates continue in memory.
    pub fn stop_writing(&self) {
        self.is_stopped.store(true, Relaxed);
        self.pages.get_current().store.stop_collections();
    }

    /// Like [`Self::stop_writing`], and waits for a write in progress.
    pub fn close(&self) {
        self.stop_writing();
        self.pages
            .list_open()
            .iter()
            .for_each(|store| store.close());
    }

    fn check_cancellation(&self) -> io::Result<()> {
        match self.is_stopped.load(Relaxed) {
            true => Err(io::ErrorKind::Interrupted.into()),
            false => Ok(()),
        }
    }

    fn notify_subscribers(&self, notify: impl Fn(&ReleasedBlobs)) {
        (self.subscribers.lock().iter().filter_map(Weak::upgrade)).for_each(|queue| notify(&queue));
    }

    fn discard_if_invalid(&self, indexed: &mut IndexedState, error: &io::Error) {
        if error.kind() == io::ErrorKind::InvalidData {
            self.discard_counts(indexed, error);
        }
    }

    fn discard_counts(&self, indexed: &mut IndexedState, cause: impl std::fmt::Display) {
        tracing::warn!("rebuilding the blob index: {cause}");
        *indexed = IndexedState {
            base_version: indexed.base_version + 1,
            ..IndexedState::default()
        };
        self.pages.select_new_store();
        self.notify_subscribers(ReleasedBlobs::mark_unknown);
    }

    fn apply_differences(
        &self,
        old: &IndexedState,
        state: &CatalogState,
    ) -> io::Result<IndexedState> {
        let reservations = (state.iter_publications())
            .filter_map(|(id, _)| Some((id, state.get_reserved_blobs(id)?.to_vec())));
        let mut new = IndexedState {
            trees: state.get_retained_trees(),
            counts: old.counts.clone(),
            reservations: reservations.collect(),
            failing_since: None,
            ..*old
        };
        let changes = new.trees.compare_references(&old.trees);
        let sum_changes = |start| {
            DeltaRange::sum_changes(&changes, start, self.delta_capacity, || {
                self.check_cancellation()
            })
        };
        let mut range = sum_changes(None)?;
        new.unsaved_change_count += range.change_count;
        if range.end.is_none() {
            let deltas = &range.deltas;
            (deltas.iter()).for_each(|(blob, delta)| new.counts.add_delta(*blob, *delta));
            let is_added = |blob: &BlobRef| {
                (deltas.binary_search_by_key(blob, |entry| entry.0))
                    .is_ok_and(|index| deltas[index].1 > 0)
            };
            let ended =
                (old.reservations.iter()).filter(|(id, _)| !new.reservations.contains_key(id));
            let unreserved = ended
                .flat_map(|(_, batches)| batches)
                .flat_map(|batch| batch.iter().copied());
            let unreferenced = deltas
                .iter()
                .filter(|entry| entry.1 < 0)
                .map(|entry| entry.0);
            let released =
                Vec::from_iter(unreferenced.chain(unreserved.filter(|blob| !is_added(blob))));
            self.notify_subscribers(|queue| queue.add_blobs(released.iter().copied()));
            return Ok(new);
        }
        let store = self.pages.get_current().store;
        let save_pages = |counts: &_| {
            self.check_cancellation()?;
            // While the disk refuses them, the pages stay in memory.
            let result = store.save_value(counts).map(drop);
            result.or_else(|error| {
                (error.kind() != io::ErrorKind::InvalidData)
                    .then_some(())
                    .ok_or(error)
            })
        };
        let (stored, earlier) = (
            &mut new.counts.stored,
            std::mem::take(&mut new.counts.deltas),
        );
        merge_deltas(
            stored,
            earlier.iter().map(|item| (*item.key(), *item)),
            save_pages,
        )?;
        loop {
            merge_deltas(stored, range.deltas.into_iter(), save_pages)?;
            let Some(start) = range.end else { break };
            range = sum_changes(Some(start))?;
        }
        new.base_version += 1;
        self.notify_subscribers(ReleasedBlobs::mark_unknown);
        Ok(new)
    }
}
