//! Commits that change nothing.
//!
//! Each takes the next number, so that a command which compared an earlier number cannot undo it. It
//! makes no generation: its number is another name for the generation that it confirms.

use std::{
    collections::{BTreeSet, VecDeque},
    sync::Arc,
};

use serde::{Deserialize, Serialize};

use crate::state::{CatalogPath, CatalogState, Change, Provenance, draft::Draft};

/// An older confirmation counts as an expired generation.
const MAX_CONFIRMATION_COUNT: usize = 16_384;
/// Bytes of one confirmation's uncompared paths. Further ones count as compared.
const MAX_UNCOMPARED_SIZE: usize = 4096;
/// Bytes of one confirmation's compared paths. With more, its whole prefix counts as compared.
pub const MAX_COMPARED_SIZE: usize = 4096;
/// Only this many of the newest confirmations keep their compared paths.
const MAX_COMPARED_CONFIRMATION_COUNT: usize = 1024;
/// Paths of confirmations that one commit examines. Past this, it conflicts.
const MAX_EXAMINED_PATH_COUNT: usize = 4096;

/// Oldest first.
pub type Confirmations = Arc<VecDeque<Arc<Confirmation>>>;

#[derive(Clone, Serialize, Deserialize)]
pub struct Confirmation {
    pub number: u64,
    pub nonce: u128,
    pub provenance: Option<Provenance>,
    pub confirmed_generation: u64,
    /// See [`Change::MarkUncompared`].
    pub uncompared_paths: Box<[CatalogPath]>,
    /// See [`Change::MarkCompared`]. Without any, the whole prefix is compared.
    pub compared_paths: Box<[CatalogPath]>,
}

impl Confirmation {
    pub fn get_prefix(&self) -> Option<&CatalogPath> {
        self.provenance.as_ref()?.prefix.as_ref()
    }

    /// Tells whether it overlaps the prefix of `provenance` but has not compared all of it. Whether they
    /// conflict then depends on that publication's changes.
    pub fn overlaps_partly(&self, provenance: Option<&Provenance>) -> bool {
        let other = provenance.and_then(|provenance| provenance.prefix.as_ref());
        self.get_prefix().zip(other).is_some_and(|(own, other)| {
            own.overlaps(other)
                && (!own.contains(other)
                    || !self.compared_paths.is_empty()
                    || self
                        .uncompared_paths
                        .iter()
                        .any(|path| path.overlaps(other)))
        })
    }
}

impl CatalogState {
    /// Tells whether `draft` may change a path that a confirmation after `base_generation` has compared.
    pub(in crate::state) fn may_undo_confirmation(
        &self,
        base_generation: u64,
        provenance: Option<&Provenance>,
        draft: &Draft,
    ) -> bool {
        let (mut examined, mut path_count) = (BTreeSet::new(), 0);
        self.iter_confirmations_after(base_generation)
            .filter(|later| later.overlaps_partly(provenance))
            .filter_map(|later| {
                let has_immutability = self
                    .records
                    .immutability_confirmations
                    .contains(&later.number);
                Some((
                    later.get_prefix()?,
                    &later.compared_paths,
                    &later.uncompared_paths,
                    has_immutability,
                ))
            })
            .filter(|scope| examined.insert(*scope))
            .any(
                |(prefix, compared_paths, uncompared_paths, has_immutability)| {
                    let compared_paths = match &compared_paths[..] {
                        [] => std::slice::from_ref(prefix),
                        paths => paths,
                    };
                    path_count += compared_paths.len() + uncompared_paths.len();
                    path_count > MAX_EXAMINED_PATH_COUNT
                        || (has_immutability && draft.changes_immutability_within(prefix))
                        || compared_paths
                            .iter()
                            .any(|path| draft.has_changes_within(path, uncompared_paths))
                },
            )
    }

    pub(in crate::state) fn append_confirmation(
        &mut self,
        nonce: u128,
        provenance: Option<Provenance>,
        batches: &[Arc<[Change]>],
    ) -> Arc<Confirmation> {
        let confirmed_generation = self.resolve_generation(self.generation);
        self.advance_generation(nonce);
        let changes = batches.iter().flat_map(|batch| batch.iter());
        let mut size = 0;
        let uncompared_paths = (changes.clone())
            .filter_map(|change| match change {
                Change::MarkUncompared(path) => Some(path.clone()),
                _ => None,
            })
            .take_while(|path| {
                size += path.measure_memory();
                size <= MAX_UNCOMPARED_SIZE
            });
        let mut compared_paths = Vec::from_iter(changes.filter_map(|change| match change {
            Change::MarkCompared(path) => Some(path.clone()),
            _ => None,
        }));
        if compared_paths
            .iter()
            .map(CatalogPath::measure_memory)
            .sum::<usize>()
            > MAX_COMPARED_SIZE
        {
            compared_paths.clear();
        }
        let confirmation = Arc::new(Confirmation {
            number: self.generation,
            nonce,
            provenance,
            confirmed_generation,
            uncompared_paths: uncompared_paths.collect(),
            compared_paths: compared_paths.into(),
        });
        let confirmations = Arc::make_mut(&mut self.records.confirmations);
        confirmations.push_back(confirmation.clone());
        if confirmations.len() > MAX_CONFIRMATION_COUNT
            && let Some(oldest) = confirmations.pop_front()
        {
            self.discard_drafts_before(&oldest);
        }
        self.discard_old_compared_paths();
        let is_uncompared = |change: &Change| matches!(change, Change::SetImmutable(prefix, _) if confirmation.uncompared_paths.iter().any(|path| path.overlaps(prefix)));
        if batches
            .iter()
            .flat_map(|batch| batch.iter())
            .any(is_uncompared)
        {
            let numbers = (self.records.immutability_confirmations.iter().copied())
                .filter(|number| self.get_confirmation(*number).is_some());
            self.records.immutability_confirmations =
                Arc::new(numbers.chain([confirmation.number]).collect());
        }
        confirmation
    }

    fn discard_old_compared_paths(&mut self) {
        let confirmations = Arc::make_mut(&mut self.records.confirmations);
        if let Some(old) = confirmations
            .iter_mut()
            .rev()
            .nth(MAX_COMPARED_CONFIRMATION_COUNT)
            && !old.compared_paths.is_empty()
        {
            let original = old.clone();
            Arc::make_mut(old).compared_paths = Box::default();
            self.discard_drafts_before(&original);
        }
    }

    pub(in crate::state) fn iter_confirmations_after(
        &self,
        number: u64,
    ) -> impl DoubleEndedIterator<Item = &Confirmation> {
        let confirmations = &self.records.confirmations;
        let start = confirmations.partition_point(|confirmation| confirmation.number <= number);
        confirmations.range(start..).map(Arc::as_ref)
    }

    pub(in crate::state) fn get_confirmation(&self, number: u64) -> Option<&Confirmation> {
        (self
            .iter_confirmations_after(number.saturating_sub(1))
            .next())
        .filter(|confirmation| confirmation.number == number)
    }

    /// Returns the generation that `number` confirms, or `number` if it is no known confirmation.
    pub(in crate::state) fn resolve_generation(&self, number: u64) -> u64 {
        self.get_confirmation(number)
            .map_or(number, |confirmation| confirmation.confirmed_generation)
    }

    /// Discards the confirmations of expired generations that precede `expired_generation`. No
    /// comparison reaches past that one.
    pub(in crate::state) fn expire_confirmations(&mut self, expired_generation: u64) {
        let confirmations = self.records.confirmations.iter().cloned();
        let (retained, expired): (VecDeque<_>, _) = confirmations.partition(|confirmation| {
            confirmation.number > expired_generation
                || (self
                    .get_history()
                    .generations
                    .get(&confirmation.confirmed_generation))
                .is_some()
        });
        self.records.confirmations = Arc::new(retained);
        for confirmation in expired {
            self.discard_drafts_before(&confirmation);
        }
    }
}
