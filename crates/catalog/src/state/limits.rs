//! Bounds on the work of one command in catalog format 3. Responses wait while it is applied.

use serde::{Deserialize, Serialize};

use super::CatalogPath;

/// For each of a publisher's immutable prefixes, holds, and symlinks whose dates are tracked, and
/// for the prefixes that one publication names.
pub(super) const MAX_PREFIX_COUNT: usize = 10_000;
/// Components of an archive's prefix. Each version has its own copy of the parents.
pub(super) const MAX_ARCHIVE_DEPTH: usize = 16;
/// Paths that one `Stage` command may replace or remove, including those below directories.
pub(super) const MAX_REMOVED_PATHS_PER_BATCH: usize = 65_536;

/// The proposer chooses them, so that every origin applies the same limits.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CommitLimits {
    /// A later date is [withheld](super::dates). Before catalog format 7, the commit is rejected instead
    /// if the latest date has reached this one.
    pub max_date: u64,
    /// The prefix of the author's credential, within which `MAX_PREFIX_COUNT` applies. `None`
    /// stands for the publication's prefix.
    pub granted_prefix: Option<CatalogPath>,
    /// For the comparison of the paths behind moved symlinks. A step takes about 50 ns.
    pub max_symlink_step_count: usize,
}

impl Default for CommitLimits {
    fn default() -> Self {
        Self {
            max_date: u64::MAX,
            granted_prefix: None,
            max_symlink_step_count: 4_000_000,
        }
    }
}
