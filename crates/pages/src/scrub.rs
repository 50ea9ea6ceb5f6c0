//! Reads every page of a saved value from the database, including those that are in memory.

use std::{collections::BTreeSet, sync::Arc};

use rustc_hash::FxHashSet;

use crate::{PageHash, PageStore, PinnedManifest, record::split_record};

/// One pass. It lists each damaged page for repair, and leaves that page's descendants to the next pass.
pub struct PageScrub {
    store: Arc<PageStore>,
    pending: Vec<PageHash>,
    visited: FxHashSet<u128>,
    /// The pages that were listed as unreadable at the start, and that this pass has not reached.
    unreached: BTreeSet<PageHash>,
    _manifest: PinnedManifest,
}

impl PageScrub {
    /// Returns `None` if `manifest` has no pages.
    pub fn new(manifest: PinnedManifest) -> Option<Self> {
        let store = manifest.roots.first()?.get_store()?.clone();
        if let Some(database) = &store.database {
            database.clear_read_caches();
        }
        let unreached = store.unreadable.lock().clone();
        Some(Self {
            store,
            pending: Vec::from_iter(manifest.roots.iter().filter_map(|root| root.get_hash())),
            visited: FxHashSet::default(),
            unreached,
            _manifest: manifest,
        })
    }

    /// Verifies up to `max_count` more pages, and returns their number. A call that returns 0 ends the pass,
    /// and stops listing the unreadable pages that only earlier values have. Blocks.
    pub fn verify_pages(&mut self, max_count: usize) -> usize {
        let mut page_count = 0;
        while page_count < max_count
            && let Some(hash) = self.pending.pop()
        {
            if !self.visited.insert(hash.get_prefix()) {
                continue;
            }
            page_count += 1;
            self.unreached.remove(&hash);
            if let Ok(record) = self.store.read_record(hash)
                && let Ok((children, _)) = split_record(&record)
            {
                self.pending.extend(children);
            }
        }
        if page_count == 0 && self.pending.is_empty() {
            (self.store.unreadable.lock()).retain(|hash| !self.unreached.contains(hash));
        }
        page_count
    }
}
