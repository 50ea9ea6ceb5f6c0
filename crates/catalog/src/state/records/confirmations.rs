//! Commits that change nothing.
//!
//! Each takes the next number, so that a command which compared an earlier number cannot undo it. It
//! makes no generation: its number is another name for the generation that it confirms.

use std::{collections::VecDeque, sync::Arc};

use serde::{Deserialize, Serialize};

use crate::state::{CatalogPath, CatalogState, Provenance};

/// An older confirmation's number counts as that of an expired generation.
const MAX_CONFIRMATION_COUNT: usize = 16_384;

/// Oldest first.
pub type Confirmations = Arc<VecDeque<Arc<Confirmation>>>;

#[derive(Clone, Serialize, Deserialize)]
pub struct Confirmation {
    pub number: u64,
    pub nonce: u128,
    pub provenance: Option<Provenance>,
    pub confirmed_generation: u64,
    /// Only before catalog format 7, which keeps them in the [commit log](super::commit_log).
    pub uncompared_paths: Box<[CatalogPath]>,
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
                    || self
                        .uncompared_paths
                        .iter()
                        .any(|path| path.overlaps(other)))
        })
    }
}

impl CatalogState {
    pub(in crate::state) fn append_confirmation(&mut self, nonce: u128, provenance: Provenance) {
        let confirmed_generation = self.resolve_generation(self.generation);
        self.advance_generation(nonce);
        let confirmations = Arc::make_mut(&mut self.records.confirmations);
        confirmations.push_back(Arc::new(Confirmation {
            number: self.generation,
            nonce,
            provenance: Some(provenance),
            confirmed_generation,
            uncompared_paths: Box::default(),
        }));
        if confirmations.len() > MAX_CONFIRMATION_COUNT {
            confirmations.pop_front();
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

    /// Discards the confirmations of the `expired` generations, which are in ascending order.
    pub(in crate::state) fn expire_confirmations(&mut self, expired: &[u64]) {
        let is_expired =
            |own: &Arc<Confirmation>| expired.binary_search(&own.confirmed_generation).is_ok();
        if self.records.confirmations.iter().any(is_expired) {
            Arc::make_mut(&mut self.records.confirmations).retain(|own| !is_expired(own));
        }
    }
}
