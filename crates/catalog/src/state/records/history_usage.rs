//! Charges each author for the records of former contents, which are never pruned.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::state::CatalogState;

/// Roughly the bytes that the record of a symlink takes beside its path and target.
const SYMLINK_OVERHEAD: usize = 64;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistoryUsage {
    /// Distinct paths whose file or directory was replaced or removed.
    pub path_count: u64,
    /// Bytes of the symlinks that were replaced or removed, less those that were put back.
    pub symlink_size: i64,
}

impl HistoryUsage {
    pub(in crate::state) fn measure_symlink(path: &[u8], target: &[u8]) -> i64 {
        (path.len() + target.len() + SYMLINK_OVERHEAD) as i64
    }
}

impl CatalogState {
    /// Counts the commits from catalog format 5.
    pub fn get_history_usage(&self, author: &str) -> HistoryUsage {
        (self.records.history_usage.get(author).copied()).unwrap_or_default()
    }

    pub(in crate::state) fn add_history_usage(&mut self, author: &str, added: HistoryUsage) {
        let usages = Arc::make_mut(&mut self.records.history_usage);
        let usage = usages.entry(author.into()).or_default();
        usage.path_count += added.path_count;
        usage.symlink_size = (usage.symlink_size + added.symlink_size).max(0);
    }
}
