//! Everything that decides a response.

use std::{collections::BTreeSet, sync::Arc};

use splitkey_store::BlobRef;

use super::{
    CatalogPath, Tree, former_contents::FormerContents, history::SymlinkTargets,
    prefix_set::PrefixSet, sorted_map::SortedMap, symlink_dates::SymlinkDates,
};

/// Cloning is O(1).
#[derive(Clone, Default)]
pub(super) struct Site {
    pub tree: Tree,
    pub former_contents: Arc<FormerContents>,
    /// Every target that a symlink at the path has had, including the current one.
    pub symlink_targets: Arc<SortedMap<CatalogPath, SymlinkTargets>>,
    pub symlink_dates: Arc<SortedMap<CatalogPath, Arc<SymlinkDates>>>,
    pub immutable_prefixes: PrefixSet,
    /// Where the publish of an archive may change nothing.
    pub holds: PrefixSet,
    /// Content that no path returns, in whichever generation.
    pub takedowns: Arc<BTreeSet<BlobRef>>,
    /// No listing has an earlier date.
    pub takedowns_changed_at: u64,
    /// A copy of `CatalogState::get_settings_date`. No listing has an earlier date.
    pub settings_changed_at: u64,
    /// Zero, or after a loss of history a date above all that the lost generations can have had.
    /// No response has an earlier date.
    pub min_date: u64,
}

impl Site {
    pub fn get_latest_date(&self) -> u64 {
        (self.tree.0.modified.max(self.min_date))
            .max(self.takedowns_changed_at)
            .max(self.settings_changed_at)
    }

    pub fn is_immutable(&self, path: &[u8]) -> bool {
        self.immutable_prefixes.find_containing(path).is_some()
    }

    /// The parents of a prefix count, because a symlink in their place would redirect it.
    pub fn overlaps_immutable_prefix(&self, path: &CatalogPath) -> bool {
        self.immutable_prefixes.find_overlapping(path).is_some()
    }
}
