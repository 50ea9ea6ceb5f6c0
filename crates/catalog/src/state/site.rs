//! Everything that decides a response.

use std::{collections::BTreeSet, sync::Arc};

use serde::{Deserialize, Serialize};
use splitkey_store::BlobRef;

use super::{
    CatalogPath, Tree, former_contents::FormerContents, history::SymlinkTargets,
    prefix_set::PrefixSet, sorted_map::SortedMap, symlink_dates::SymlinkDates,
};

/// Cloning is O(1).
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Site {
    pub tree: Tree,
    pub former_contents: Arc<FormerContents>,
    /// Every target that a symlink at the path has had, including the current one.
    pub symlink_targets: Arc<SortedMap<CatalogPath, SymlinkTargets>>,
    pub symlink_dates: Arc<SortedMap<CatalogPath, Arc<SymlinkDates>>>,
    /// Empty before catalog format 7.
    pub symlink_index: super::symlink_index::SymlinkIndex,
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
    /// The date of the last commit that has put or removed a symlink. It is `u64::MAX` once a target has
    /// left a directory that it names, because that directory's date then counts for paths outside it.
    pub symlinks_changed_at: u64,
    /// See [`dates`](super::dates). It can only be the latest date.
    pub withheld_date: Option<u64>,
    pub migration: MigrationDates,
    /// The first date after the migration to catalog format 7, and then that of each change of the settings.
    pub epoch_dates: Arc<Vec<u64>>,
}

/// The bounds with which the migration to catalog format 7 has retired earlier dates, or zero.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct MigrationDates {
    /// No listing has an earlier date.
    pub min_listing_date: u64,
    /// No response has an earlier date.
    pub min_file_date: u64,
}

impl Site {
    pub fn get_latest_date(&self) -> u64 {
        self.tree.0.modified.max(self.get_min_listing_date())
    }

    /// Returns the number of the period between two changes of the settings that contains `date`.
    ///
    /// Epoch 0 is all the time before the migration. Its content always counts as a URL's history, because
    /// release 0.4.0 has served dates that depend on it, and a URL's date must not go back.
    pub fn find_epoch(&self, date: u64) -> u64 {
        self.epoch_dates.partition_point(|start| *start <= date) as u64
    }

    /// No response has an earlier date, because such a date may have been served with unknown content.
    pub fn get_min_file_date(&self) -> u64 {
        self.min_date.max(self.migration.min_file_date)
    }

    /// Returns the date of the last change that can affect every listing.
    pub fn get_min_listing_date(&self) -> u64 {
        (self
            .get_min_file_date()
            .max(self.migration.min_listing_date))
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
