//! Reads the pages that a command will need in parallel, since applying it reads them one by one.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use splitkey_pages::{catch_read_error, read_cached};

use super::{CatalogState, Change};

/// Half of a page store's readers, so that requests keep the others.
const MAX_THREAD_COUNT: usize = 8;
/// Starting a thread costs about as much as one read.
const MIN_LOOKUPS_PER_THREAD: usize = 2;

/// Calls `look_up` with those of `keys` for which it needs a page that is not in memory. That has no effect
/// on any state, so it ignores errors.
pub(super) fn prefetch_pages<Key: Sync>(keys: &[Key], look_up: impl Fn(&Key) + Sync) {
    let is_cached = |key| read_cached(|| look_up(key)).is_ok();
    // Each miss unwinds, so the search ends once all threads have work.
    let misses = (0..keys.len()).filter(|index| !is_cached(&keys[*index]));
    let misses = Vec::from_iter(misses.take(MAX_THREAD_COUNT * MIN_LOOKUPS_PER_THREAD));
    let thread_count = misses.len() / MIN_LOOKUPS_PER_THREAD;
    if thread_count < 2 {
        return;
    }
    let next_index = AtomicUsize::new(misses[0]);
    let run_lookups = || {
        while let Some(key) = keys.get(next_index.fetch_add(1, Relaxed))
            && catch_read_error(|| look_up(key)).is_ok()
        {}
    };
    std::thread::scope(|scope| {
        for _ in 1..thread_count {
            let _ = std::thread::Builder::new().spawn_scoped(scope, run_lookups);
        }
        run_lookups();
    });
}

impl CatalogState {
    pub(super) fn prefetch_changes(&self, changes: &[Change]) {
        prefetch_pages(changes, |change| {
            if let Some(path) = change.get_path() {
                self.site.tree.0.get_node(path.as_bytes());
                self.site.get_former_content(path);
            }
            if let Change::Put(_, entry) | Change::PutFile(_, entry, _) = change {
                (entry.content.as_blob()).and_then(|blob| self.get_bucket().get_location(*blob));
            }
        });
    }
}
