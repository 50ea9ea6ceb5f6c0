//! Limits on what one publisher can make the origins hold or discard.

use serde::{Deserialize, Serialize};

use super::{CatalogState, Rejection};

/// A reserved blob takes about this fraction of the memory of a staged path.
const RESERVED_BLOBS_PER_PATH: u64 = 8;

/// The proposer derives it from its configuration, so that every origin applies the same limits.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Quota {
    /// For all open publications of the author together.
    pub max_staged_paths: u64,
    /// The author's generations published at or after `counted_since`, with its open publications.
    /// Only the log entries of release 0.2.0 limit them.
    pub max_recent_generations: u64,
    /// Unix time in seconds.
    pub counted_since: u64,
}

impl Quota {
    pub fn new(max_staged_paths: u64) -> Self {
        Self {
            max_staged_paths,
            max_recent_generations: u64::MAX,
            counted_since: u64::MAX,
        }
    }
}

impl CatalogState {
    /// Fails if `author`'s open publications and `added_count` more paths exceed `quota`.
    pub(super) fn check_staging_quota(
        &self,
        author: &str,
        quota: &Quota,
        added_count: u64,
    ) -> Result<(), Rejection> {
        let counts = self.iter_publications_of(author).map(|publication| {
            if publication.can_commit() {
                return publication.staged_path_count;
            }
            let blob_counts = publication.reserved_blobs.iter().map(|blobs| blobs.len());
            blob_counts.sum::<usize>() as u64 / RESERVED_BLOBS_PER_PATH
        });
        if counts.sum::<u64>() + added_count <= quota.max_staged_paths {
            return Ok(());
        }
        Err(Rejection::Refused(format!(
            "the open publishes of publisher {author} change more than {} paths; publish in parts, \
             or raise publishing.max_staged_paths on the origins",
            quota.max_staged_paths
        )))
    }
}
