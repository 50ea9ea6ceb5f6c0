//! Chooses the origins of downloads that move, by committed demand. Does no I/O.
//!
//! Distance does not count here: tags arrive seconds before they are needed. Each worker of each
//! edge decides alone, at random and on reports that are seconds old (journal/balancing.md).

#[cfg(test)]
mod simulation;

use rand::{Rng, RngExt, seq::IndexedRandom};
use splitkey_link::frame::OriginDemand;

use super::window::TARGET_TAG_UTILIZATION;

/// The part of an origin's excess over the mean that moves in a second. The control loop does not
/// overshoot while this times the reports' age in seconds is below 1/e, and is stable below π/2.
const GAIN: f64 = 0.15;
/// Downloads move between two origins only if their utilizations differ by this part of the mean,
/// plus [`MIN_UTILIZATION_GAP`].
const RELATIVE_TOLERANCE: f64 = 0.06;
/// Keeps the downloads of a nearly idle cluster on the origins that have their content in memory.
const MIN_UTILIZATION_GAP: f64 = 0.004;

/// Draws one of `holders` in proportion to its spare capacity.
pub(super) fn choose_holder(
    holders: &[(usize, OriginDemand)],
    random: &mut impl Rng,
) -> Option<usize> {
    let choice = holders.choose_weighted(random, |(_, demand)| demand.get_weight());
    choice.ok().map(|(key, _)| *key)
}

/// One round of moves toward equal utilization.
pub(super) struct Rebalancer {
    holders: Vec<(usize, OriginDemand)>,
    /// Origins above it lose downloads to those below it.
    level: f64,
}

impl Rebalancer {
    /// With `is_concentrated`, downloads move only from origins above [`TARGET_TAG_UTILIZATION`], to the
    /// first of `holders` that have room for them.
    pub fn new(holders: Vec<(usize, OriginDemand)>, is_concentrated: bool) -> Self {
        let demands = holders.iter().map(|(_, demand)| demand);
        let committed: f64 = demands.clone().map(|demand| demand.committed as f64).sum();
        let capacity: f64 = demands.map(|demand| demand.capacity as f64).sum();
        let level = (committed / capacity).max(TARGET_TAG_UTILIZATION * f64::from(is_concentrated));
        let get_deficit = |demand: &OriginDemand| compute_deficit(demand, level);
        let mut total_excess: f64 = (holders.iter())
            .map(|(_, demand)| (-get_deficit(demand)).max(0.0))
            .sum();
        let mut holders = holders;
        holders.retain(|(_, demand)| {
            let (deficit, is_needed) = (get_deficit(demand), total_excess > 0.0);
            total_excess -= deficit.max(0.0);
            is_needed || deficit < 0.0
        });
        Self { holders, level }
    }

    /// Decides whether a download at the holder with key `source` moves in this round, and to which.
    pub fn choose_destination(
        &self,
        source: usize,
        bytes_per_second: f64,
        random: &mut impl Rng,
    ) -> Option<usize> {
        let (_, source) = self.holders.iter().find(|(key, _)| *key == source)?;
        let excess = -compute_deficit(source, self.level);
        // A download that exceeds the excess would only move the imbalance elsewhere.
        if excess <= bytes_per_second
            || !random.random_bool(GAIN * excess / source.committed as f64)
        {
            return None;
        }
        let max_utilization =
            source.get_utilization() - RELATIVE_TOLERANCE * self.level - MIN_UTILIZATION_GAP;
        let choice = self.holders.choose_weighted(random, |(_, demand)| {
            compute_deficit(demand, self.level).max(0.0)
        });
        let (key, destination) = choice.ok()?;
        (destination.get_utilization() < max_utilization.min(1.0)).then_some(*key)
    }
}

/// Returns the demand that would bring an origin to the utilization `level`.
fn compute_deficit(demand: &OriginDemand, level: f64) -> f64 {
    level * demand.capacity as f64 - demand.committed as f64
}
