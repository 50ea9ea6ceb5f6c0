//! What the commits after a command's base generation have touched. It decides conflicts and the
//! outcome of a repeated commit, so neither depends on which generations are retained.
//!
//! It forgets in two steps, each of which can only add conflicts: a record is widened to its prefix, and
//! later only the prefix's last number remains.

use std::{collections::BTreeMap, sync::Arc};

use serde::{Deserialize, Serialize};

use crate::state::{
    CatalogPath, CatalogState, Outcome, PublicationId, Rejection,
    footprint::{Footprint, are_overlapping},
    sorted_map::SortedMap,
};

const MAX_RECORD_COUNT: usize = 16_384;
/// Bytes of the paths in all records.
const MAX_PATH_SIZE: usize = 16 << 20;
const MAX_FOLDED_PREFIX_COUNT: usize = 4096;

#[derive(Clone, Serialize, Deserialize)]
struct CommitRecord {
    nonce: u128,
    footprint: Footprint,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(in crate::state) struct CommitLog {
    /// By the commit's number.
    records: SortedMap<u64, Arc<CommitRecord>>,
    /// The records up to this number are widened.
    last_widened: u64,
    /// Of the records after `last_widened`.
    path_size: usize,
    /// For each prefix of the commits that have no record, the last of them.
    folded_prefixes: Arc<BTreeMap<Option<CatalogPath>, u64>>,
    /// The last commit that has no record.
    last_folded: u64,
    /// The last commit of which nothing is known, because it had expired in an earlier catalog format.
    last_unknown: u64,
}

/// Replaces the prefixes below one directory with that directory: the deepest that has a sixteenth of them.
fn merge_crowded_prefixes(prefixes: &mut BTreeMap<Option<CatalogPath>, u64>) {
    let mut counts = BTreeMap::<_, usize>::new();
    for parent in prefixes
        .keys()
        .flatten()
        .flat_map(CatalogPath::iter_ancestors)
    {
        *counts.entry(parent).or_default() += 1;
    }
    let crowded = (counts.into_iter()).filter(|(_, count)| *count >= prefixes.len() / 16);
    let parent = crowded
        .map(|(parent, _)| parent)
        .max_by_key(|parent| parent.as_bytes().len());
    let parent = parent.unwrap_or_default();
    let is_merged = |prefix: &Option<CatalogPath>, _: &mut u64| {
        prefix
            .as_ref()
            .is_some_and(|prefix| parent.contains(prefix))
    };
    let last_number = prefixes
        .extract_if(.., is_merged)
        .map(|(_, number)| number)
        .max();
    prefixes.insert(Some(parent), last_number.unwrap_or_default());
}

impl CommitLog {
    /// Returns a log that begins after the commit `last_unknown`.
    pub fn new(last_unknown: u64) -> Self {
        Self {
            last_folded: last_unknown,
            last_unknown,
            ..Self::default()
        }
    }

    pub fn append(&mut self, number: u64, nonce: u128, footprint: Footprint) {
        self.path_size += footprint.measure_paths();
        (self.records).insert(number, Arc::new(CommitRecord { nonce, footprint }));
        while self.path_size > MAX_PATH_SIZE {
            self.widen_next_record();
        }
        if self.records.len() > MAX_RECORD_COUNT {
            self.fold_oldest_record();
        }
    }

    fn widen_next_record(&mut self) {
        if let Some((number, record)) = self.records.iter_after(&self.last_widened).next().cloned()
        {
            self.path_size -= record.footprint.measure_paths();
            let widened = CommitRecord {
                nonce: record.nonce,
                footprint: record.footprint.widen_to_prefix(),
            };
            self.records.insert(number, Arc::new(widened));
            self.last_widened = number;
        }
    }

    fn fold_oldest_record(&mut self) {
        let Some((number, record)) = self.records.iter().next().cloned() else {
            return;
        };
        if number > self.last_widened {
            self.widen_next_record();
        }
        self.records.remove(&number);
        self.last_folded = number;
        let prefixes = Arc::make_mut(&mut self.folded_prefixes);
        prefixes.insert(record.footprint.prefix.clone(), number);
        if prefixes.len() > MAX_FOLDED_PREFIX_COUNT {
            merge_crowded_prefixes(prefixes);
        }
    }

    pub fn find_nonce(&self, number: u64) -> Option<u128> {
        Some(self.records.get(&number)?.nonce)
    }

    /// Tells whether a commit after `base_generation` overlaps `prefix` and satisfies `is_conflict`, or
    /// may have done so.
    pub fn has_conflict(
        &self,
        base_generation: u64,
        prefix: Option<&CatalogPath>,
        is_conflict: impl Fn(&Footprint) -> bool,
    ) -> bool {
        let has_folded_overlap = || {
            (self.folded_prefixes.iter()).any(|(own, number)| {
                *number > base_generation && are_overlapping(own.as_ref(), prefix)
            })
        };
        (base_generation < self.last_folded && has_folded_overlap())
            || (self.records.iter_after(&base_generation)).any(|(_, later)| {
                later.footprint.overlaps_prefix(prefix) && is_conflict(&later.footprint)
            })
    }
}

impl CatalogState {
    /// Returns the number of the commit of `id`, if its record remains.
    pub(in crate::state) fn find_commit(&self, id: PublicationId) -> Option<u64> {
        let mut later = (self.records.commit_log.records).iter_after(&id.base_generation);
        later.find_map(|(number, record)| (record.nonce == id.nonce).then_some(*number))
    }

    /// Returns `None` if `id` has certainly not been committed.
    pub(in crate::state) fn find_commit_outcome(&self, id: PublicationId) -> Option<Outcome> {
        let is_unknown = id.base_generation < self.records.commit_log.last_folded;
        (self.find_commit(id).map(Ok))
            .or(is_unknown.then(|| Err(Rejection::GenerationNotRetained(id.base_generation + 1))))
    }

    /// Fails unless the prefixes of all commits after `base_generation` are known. A skipped number
    /// belongs to a lost history.
    pub(in crate::state) fn check_base_generation(
        &self,
        base_generation: u64,
    ) -> Result<(), Rejection> {
        match base_generation < self.records.commit_log.last_unknown
            || self.is_skipped_generation(base_generation)
        {
            true => Err(Rejection::GenerationNotRetained(base_generation + 1)),
            false => Ok(()),
        }
    }

    /// Tells whether every commit after `generation` is known not to [count](Footprint::fails_condition_at) at
    /// `prefix`. Without a prefix, any commit counts.
    pub fn is_unchanged_since(&self, generation: u64, prefix: Option<&CatalogPath>) -> bool {
        if self.earlier_format.is_some() {
            let mut view = self.clone();
            view.records.commit_log = Arc::new(self.convert_commit_log());
            view.earlier_format = None;
            return view.is_unchanged_since(generation, prefix);
        }
        generation == self.generation
            || (generation < self.generation
                && self.check_base_generation(generation).is_ok()
                && prefix.is_some_and(|own| {
                    let is_conflict = |later: &Footprint| later.fails_condition_at(own);
                    !(self.records.commit_log).has_conflict(generation, prefix, is_conflict)
                }))
    }
}
