//! Tells one history of generations from another: a different site's, or one that was lost.

use std::{
    cmp::Ordering,
    ops::{ControlFlow, Range},
    sync::Arc,
};

use serde::{Deserialize, Serialize};

use crate::state::{CatalogPath, CatalogState, tree::Directory};

/// Exceeds the rate of commits that a site can sustain.
pub const MAX_GENERATIONS_PER_SECOND: u64 = 1000;

/// Oldest first. Each ends where the next begins.
pub type Lineage = Arc<Vec<Branch>>;

/// Consecutive generations, from the first commit in catalog format 4 or after a loss of history.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Branch {
    /// The generation that was current before that commit.
    pub parent_generation: u64,
    /// That commit's nonce, which is random.
    pub nonce: u128,
}

impl CatalogState {
    /// Advances the generation number for the commit with `nonce`. It skips
    /// every number that a lost history can have used.
    pub(in crate::state) fn advance_generation(&mut self, nonce: u128) {
        let parent_generation = self.generation;
        self.generation += 1;
        let min_generation = self.site.min_date * MAX_GENERATIONS_PER_SECOND;
        if self.records.lineage.is_empty() || parent_generation < min_generation {
            self.generation = self.generation.max(min_generation);
            Arc::make_mut(&mut self.records.lineage).push(Branch {
                parent_generation,
                nonce,
            });
        }
        let skipped = parent_generation + 1..self.generation;
        if !skipped.is_empty() {
            Arc::make_mut(&mut self.records.skipped_generations).push(skipped);
        }
    }

    pub(in crate::state) fn is_skipped_generation(&self, number: u64) -> bool {
        (self.records.skipped_generations.iter()).any(|skipped| skipped.contains(&number))
    }

    /// Tells whether `number` was given before the latest loss of history, even if no commit has followed that.
    pub fn precedes_history_loss(&self, number: u64) -> bool {
        number < self.site.min_date * MAX_GENERATIONS_PER_SECOND
    }

    /// Returns the numbers that lost histories can have used, even if no commit has followed the latest loss.
    pub fn list_lost_generations(&self) -> Vec<Range<u64>> {
        let pending = self.generation + 1..self.site.min_date * MAX_GENERATIONS_PER_SECOND;
        let ranges = (self.records.skipped_generations.iter().cloned()).chain([pending]);
        Vec::from_iter(ranges.filter(|range| !range.is_empty()))
    }

    /// Returns the nonce of the site's first commit in catalog format 4, which a restored site keeps.
    pub fn get_first_nonce(&self) -> Option<u128> {
        (self.records.lineage.first()).map(|branch| branch.nonce)
    }

    /// Returns the date of the latest loss of history, such as a `restore`, or 0.
    pub fn get_history_loss_date(&self) -> u64 {
        self.site.min_date
    }

    /// Returns the encoded log history of the backup from which this log was restored, or no bytes.
    pub fn get_restored_log(&self) -> &[u8] {
        (self.eighth_records.as_ref()).map_or(&[], |records| &records.restored_log)
    }

    /// For a state in format 8 with which another log starts.
    pub(crate) fn set_restored_log(&mut self, log_history: Vec<u8>) {
        let records = self.eighth_records.as_mut();
        records.expect("the format has been raised").restored_log = Arc::new(log_history);
    }

    fn find_nonce(&self, number: u64) -> Option<u128> {
        (self
            .get_history()
            .generations
            .get(&number)
            .map(|own| own.nonce))
        .or_else(|| Some(self.get_confirmation(number)?.nonce))
        .or_else(|| self.records.commit_log.find_nonce(number))
    }

    /// Tells whether this state retains the last commit of `earlier`, which proves its descent.
    pub fn has_last_commit_of(&self, earlier: &Self) -> bool {
        self.find_nonce(earlier.generation) == earlier.find_nonce(earlier.generation)
    }

    /// Tells whether the current generation of `earlier` is part of this state's history. Unless
    /// [`Self::has_last_commit_of`] holds, it can err toward `true`.
    pub fn is_descendant_of(&self, earlier: &Self) -> bool {
        let [lineage, earlier_lineage] = [self, earlier].map(|state| &state.records.lineage);
        let Some(later_branches) = lineage.strip_prefix(&earlier_lineage[..]) else {
            return false;
        };
        let last_generation =
            (later_branches.first()).map_or(self.generation, |branch| branch.parent_generation);
        let has_equal_nonces = (earlier.iter_commits_after(0))
            .all(|(number, expected, _)| self.find_nonce(number).is_none_or(|own| own == expected));
        // A lineage does not show that the disks have returned to an earlier state.
        earlier.generation <= last_generation
            && has_equal_nonces
            && (self.has_last_commit_of(earlier) || self.has_record_of_paths(earlier))
    }

    /// Tells whether each node of `earlier` is still present, or is recorded as replaced or removed.
    /// Nothing else remains of an expired generation.
    fn has_record_of_paths(&self, earlier: &Self) -> bool {
        let result = earlier.site.tree.0.visit_differences(
            &Directory::default(),
            &mut Vec::new(),
            &[],
            &mut |path, _, node| {
                let (site, path) = (&self.site, CatalogPath::from_tree(path));
                let own = site.tree.0.get_node(path.as_bytes());
                let has_record = match own
                    .zip(node)
                    .map(|(own, node)| own.created.cmp(&node.created))
                {
                    Some(Ordering::Equal) => true,
                    Some(Ordering::Less) => false,
                    Some(Ordering::Greater) | None => {
                        site.get_former_content(&path).is_some() || site.has_symlink_history(&path)
                    }
                };
                match has_record {
                    true => ControlFlow::Continue(()),
                    false => ControlFlow::Break(()),
                }
            },
        );
        result.is_continue()
    }
}
