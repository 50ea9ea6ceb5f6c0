//! Commits that change nothing, from catalog format 5.
//!
//! Each takes the next number, so that a command which compared an earlier number cannot undo it. It
//! makes no generation: its number is another name for the generation that it confirms.

use std::{collections::VecDeque, sync::Arc};

use serde::{Deserialize, Serialize};

use crate::state::{CatalogState, Provenance};

/// An older confirmation counts as an expired generation.
const MAX_CONFIRMATION_COUNT: usize = 16_384;

/// Oldest first.
pub(super) type Confirmations = Arc<VecDeque<Arc<Confirmation>>>;

#[derive(Serialize, Deserialize)]
pub(in crate::state) struct Confirmation {
    pub number: u64,
    pub nonce: u128,
    pub provenance: Option<Provenance>,
    pub confirmed_generation: u64,
}

impl CatalogState {
    /// Returns the confirmation's number.
    pub(in crate::state) fn append_confirmation(
        &mut self,
        nonce: u128,
        provenance: Option<Provenance>,
    ) -> u64 {
        let confirmed_generation = self.resolve_generation(self.generation);
        self.advance_generation(nonce);
        let confirmations = Arc::make_mut(&mut self.extensions_v5.confirmations);
        if confirmations.len() == MAX_CONFIRMATION_COUNT {
            confirmations.pop_front();
        }
        confirmations.push_back(Arc::new(Confirmation {
            number: self.generation,
            nonce,
            provenance,
            confirmed_generation,
        }));
        self.generation
    }

    pub(in crate::state) fn iter_confirmations_after(
        &self,
        number: u64,
    ) -> impl DoubleEndedIterator<Item = &Confirmation> {
        let confirmations = &self.extensions_v5.confirmations;
        let start = confirmations.partition_point(|confirmation| confirmation.number <= number);
        confirmations.range(start..).map(Arc::as_ref)
    }

    /// Returns the generation that `number` confirms, or `number` if it is no known confirmation.
    pub(in crate::state) fn resolve_generation(&self, number: u64) -> u64 {
        (self
            .iter_confirmations_after(number.saturating_sub(1))
            .next())
        .filter(|confirmation| confirmation.number == number)
        .map_or(number, |confirmation| confirmation.confirmed_generation)
    }

    /// Discards the confirmations of expired generations that precede `expired_generation`. No
    /// comparison reaches past that one.
    pub(in crate::state) fn expire_confirmations(&mut self, expired_generation: u64) {
        Arc::make_mut(&mut self.extensions_v5.confirmations).retain(|confirmation| {
            confirmation.number > expired_generation
                || (self.generations.get(&confirmation.confirmed_generation)).is_some()
        });
    }
}
