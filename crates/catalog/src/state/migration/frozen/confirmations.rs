//! Commits that change nothing, from catalog format 5.

use serde::{Deserializer, Serializer};

use super::*;
use crate::state::records::confirmations::Confirmations;

/// An older confirmation counts as an expired generation.
const MAX_CONFIRMATION_COUNT: usize = 16_384;

/// Bytes of one confirmation's uncompared paths. Further ones count as compared.
const MAX_UNCOMPARED_SIZE: usize = 4096;

/// Paths of confirmations that one commit examines. Past this, it conflicts.
const MAX_EXAMINED_PATH_COUNT: usize = 4096;

/// Writes the fields that these formats have.
pub fn serialize<S: Serializer>(
    confirmations: &Confirmations,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    serializer.collect_seq(confirmations.iter().map(|own| {
        (
            own.number,
            own.nonce,
            &own.provenance,
            own.confirmed_generation,
            &own.uncompared_paths,
        )
    }))
}

pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Confirmations, D::Error> {
    let convert = |(number, nonce, provenance, confirmed_generation, uncompared_paths)| {
        Arc::new(Confirmation {
            number,
            nonce,
            provenance,
            confirmed_generation,
            uncompared_paths,
        })
    };
    Ok(Arc::new(
        Vec::deserialize(deserializer)?
            .into_iter()
            .map(convert)
            .collect(),
    ))
}

impl FrozenState {
    /// Tells whether `draft` may change a path that a confirmation after `base_generation` has compared.
    pub fn may_undo_confirmation(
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
                    .extensions_v6
                    .immutability_confirmations
                    .contains(&later.number);
                Some((
                    later.get_prefix()?,
                    &later.uncompared_paths,
                    has_immutability,
                ))
            })
            .filter(|scope| examined.insert(*scope))
            .any(|(prefix, uncompared_paths, has_immutability)| {
                path_count += 1 + uncompared_paths.len();
                path_count > MAX_EXAMINED_PATH_COUNT
                    || (has_immutability && draft.changes_immutability_within(prefix))
                    || draft.has_changes_within(prefix, uncompared_paths)
            })
    }

    pub fn append_confirmation(
        &mut self,
        nonce: u128,
        provenance: Option<Provenance>,
        batches: &[Arc<[Change]>],
    ) -> Arc<Confirmation> {
        let confirmed_generation = self.resolve_generation(self.generation);
        self.advance_generation(nonce);
        let mut size = 0;
        let uncompared_paths = (batches.iter().flat_map(|batch| batch.iter()))
            .filter_map(|change| match change {
                Change::MarkUncompared(path) => Some(path.clone()),
                _ => None,
            })
            .take_while(|path| {
                size += size_of_val(path) + path.as_bytes().len();
                size <= MAX_UNCOMPARED_SIZE
            });
        let confirmation = Arc::new(Confirmation {
            number: self.generation,
            nonce,
            provenance,
            confirmed_generation,
            uncompared_paths: uncompared_paths.collect(),
        });
        let confirmations = Arc::make_mut(&mut self.extensions_v5.confirmations);
        confirmations.push_back(confirmation.clone());
        if confirmations.len() > MAX_CONFIRMATION_COUNT
            && let Some(oldest) = confirmations.pop_front()
        {
            self.discard_drafts_before(&oldest);
        }
        let is_uncompared = |change: &Change| matches!(change, Change::SetImmutable(prefix, _) if confirmation.uncompared_paths.iter().any(|path| path.overlaps(prefix)));
        if self.has_sixth_format()
            && batches
                .iter()
                .flat_map(|batch| batch.iter())
                .any(is_uncompared)
        {
            let numbers = (self
                .extensions_v6
                .immutability_confirmations
                .iter()
                .copied())
            .filter(|number| self.get_confirmation(*number).is_some());
            self.extensions_v6.immutability_confirmations =
                Arc::new(numbers.chain([confirmation.number]).collect());
        }
        confirmation
    }

    pub fn iter_confirmations_after(
        &self,
        number: u64,
    ) -> impl DoubleEndedIterator<Item = &Confirmation> {
        let confirmations = &self.extensions_v5.confirmations;
        let start = confirmations.partition_point(|confirmation| confirmation.number <= number);
        confirmations.range(start..).map(Arc::as_ref)
    }

    pub fn get_confirmation(&self, number: u64) -> Option<&Confirmation> {
        (self
            .iter_confirmations_after(number.saturating_sub(1))
            .next())
        .filter(|confirmation| confirmation.number == number)
    }

    /// Returns the generation that `number` confirms, or `number` if it is no known confirmation.
    pub fn resolve_generation(&self, number: u64) -> u64 {
        self.get_confirmation(number)
            .map_or(number, |confirmation| confirmation.confirmed_generation)
    }

    /// Discards the confirmations of expired generations that precede `expired_generation`. No
    /// comparison reaches past that one.
    pub fn expire_confirmations(&mut self, expired_generation: u64) {
        let confirmations = self.extensions_v5.confirmations.iter().cloned();
        let (retained, expired): (VecDeque<_>, _) = confirmations.partition(|confirmation| {
            confirmation.number > expired_generation
                || (self.generations.get(&confirmation.confirmed_generation)).is_some()
        });
        self.extensions_v5.confirmations = Arc::new(retained);
        for confirmation in expired {
            self.discard_drafts_before(&confirmation);
        }
    }
}
