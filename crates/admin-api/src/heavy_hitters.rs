//! A mergeable summary of the keys with the most bytes: Space-Saving with batched eviction.
//!
//! No key's bytes are overstated, and none are understated by more than `1 / CAPACITY` of the total,
//! after any sequence of additions and merges.

use foldhash::HashMap;
use serde::{Deserialize, Serialize};

/// An eviction keeps at most this many keys. It runs when there are more than twice as many.
pub const CAPACITY: usize = 1000;
/// Longer keys are truncated.
pub const MAX_KEY_LENGTH: usize = 256;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    pub bytes: u64,
    pub responses: u64,
}

impl std::ops::AddAssign for Usage {
    #[inline]
    fn add_assign(&mut self, other: Self) {
        self.bytes = self.bytes.saturating_add(other.bytes);
        self.responses = self.responses.saturating_add(other.responses);
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Estimate {
    /// What was counted while the key was in the summary.
    pub usage: Usage,
    /// The most that the key can have had while it was not.
    pub max_missed_bytes: u64,
}

impl Estimate {
    fn get_upper_bound(&self) -> u64 {
        self.usage.bytes.saturating_add(self.max_missed_bytes)
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct HeavyHitters {
    /// Clients choose the keys, so the hash function must be seeded.
    estimates: HashMap<Box<[u8]>, Estimate>,
    /// The most that a key without an estimate can have.
    max_absent_bytes: u64,
}

impl HeavyHitters {
    #[inline]
    pub fn add_usage(&mut self, key: &[u8], usage: Usage) {
        let key = &key[..key.len().min(MAX_KEY_LENGTH)];
        if let Some(estimate) = self.estimates.get_mut(key) {
            estimate.usage += usage;
            return;
        }
        let estimate = Estimate {
            usage,
            max_missed_bytes: self.max_absent_bytes,
        };
        self.estimates.insert(key.into(), estimate);
        self.evict_keys();
    }

    pub fn merge(&mut self, other: &Self) {
        for (key, estimate) in &mut self.estimates {
            let added = other.get_estimate(key);
            estimate.usage += added.usage;
            estimate.max_missed_bytes =
                (estimate.max_missed_bytes).saturating_add(added.max_missed_bytes);
        }
        for (key, estimate) in &other.estimates {
            if !self.estimates.contains_key(key) {
                let estimate = Estimate {
                    max_missed_bytes: (estimate.max_missed_bytes)
                        .saturating_add(self.max_absent_bytes),
                    ..*estimate
                };
                self.estimates.insert(key.clone(), estimate);
            }
        }
        self.max_absent_bytes = self.max_absent_bytes.saturating_add(other.max_absent_bytes);
        self.evict_keys();
    }

    /// Returns the keys in descending order of their counted bytes.
    pub fn list_estimates(&self) -> Vec<(&[u8], Estimate)> {
        let mut estimates =
            Vec::from_iter((self.estimates.iter()).map(|(key, estimate)| (&**key, *estimate)));
        estimates.sort_unstable_by_key(|(key, estimate)| {
            let Usage { bytes, responses } = estimate.usage;
            (std::cmp::Reverse((bytes, responses)), *key)
        });
        estimates
    }

    fn get_estimate(&self, key: &[u8]) -> Estimate {
        self.estimates.get(key).copied().unwrap_or(Estimate {
            usage: Usage::default(),
            max_missed_bytes: self.max_absent_bytes,
        })
    }

    /// More than [`CAPACITY`] keys each pay for an increase of `max_absent_bytes` with as many of
    /// their bytes, which bounds it by the total divided by [`CAPACITY`].
    fn evict_keys(&mut self) {
        if self.estimates.len() <= 2 * CAPACITY {
            return;
        }
        let mut bounds = Vec::from_iter(self.estimates.values().map(Estimate::get_upper_bound));
        let (_, &mut threshold, _) =
            bounds.select_nth_unstable_by(CAPACITY, |left, right| right.cmp(left));
        (self.estimates).retain(|_, estimate| estimate.get_upper_bound() > threshold);
        self.max_absent_bytes = threshold;
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;

    #[test]
    fn merged_summaries_bound_every_key_within_the_stated_error() {
        let mut random = StdRng::seed_from_u64(1);
        // Key ranks are distributed uniformly, and then as 1 / rank.
        for is_skewed in [false, true] {
            let (mut merged, mut exact_bytes) = (HeavyHitters::default(), vec![0; 100_000]);
            for _ in 0..12 {
                let mut part = HeavyHitters::default();
                for _ in 0..random.random_range(0..40_000) {
                    let rank = match is_skewed {
                        true => 100_000f64.powf(random.random()) as usize,
                        false => random.random_range(0..100_000),
                    };
                    let bytes = random.random_range(0..100_000);
                    exact_bytes[rank] += bytes;
                    let responses = 1;
                    part.add_usage(&rank.to_be_bytes(), Usage { bytes, responses });
                }
                merged.merge(&part);
                assert!(merged.estimates.len().max(part.estimates.len()) <= 2 * CAPACITY);
            }
            let max_error = exact_bytes.iter().sum::<u64>() / CAPACITY as u64;
            assert!(merged.max_absent_bytes > 0);
            for (rank, bytes) in exact_bytes.iter().enumerate() {
                let estimate = merged.get_estimate(&rank.to_be_bytes());
                assert!((estimate.usage.bytes..=estimate.get_upper_bound()).contains(bytes));
                assert!(estimate.max_missed_bytes <= max_error, "rank {rank}");
            }
            if is_skewed {
                let (key, estimate) = merged.list_estimates()[0];
                assert_eq!(key, 1usize.to_be_bytes());
                assert_eq!(estimate.usage.bytes, exact_bytes[1]);
            }
        }
    }

    #[test]
    fn long_keys_are_truncated() {
        let mut summary = HeavyHitters::default();
        for length in [MAX_KEY_LENGTH, 16 << 10] {
            summary.add_usage(&vec![b'a'; length], Usage::default());
        }
        assert_eq!(summary.list_estimates().len(), 1);
    }
}
