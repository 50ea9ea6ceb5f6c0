//! Chooses the origin of a new connection: the nearest one that has capacity. Does no I/O.
//!
//! Origins that are about equally near form a tier. The connection is offered to the tiers in
//! ascending order of latency, and within each in a weighted rotation by spare tag capacity. Each
//! origin takes the share of such offers that it has announced.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use splitkey_link::frame::{OriginDemand, OriginLoad};

use crate::distance::MinRoundTrip;

/// A new link is pinged this many times in a row, so that one slow sample cannot decide its latency.
const INITIAL_SAMPLE_COUNT: usize = 4;
/// Latencies that differ by less than this, plus an eighth, count as equal.
const LATENCY_TOLERANCE: Duration = Duration::from_millis(10);

/// Whether `latency` counts as no more than `least_latency`.
pub(super) fn is_equally_near(latency: Duration, least_latency: Duration) -> bool {
    latency <= least_latency + least_latency / 8 + LATENCY_TOLERANCE
}

/// Takes a share of a sequence of offers, evenly spaced.
#[derive(Default)]
struct OfferCounter {
    remainder: u8,
}

impl OfferCounter {
    fn take_offer(&mut self, share: u8) -> bool {
        let full_share = u16::from(OriginLoad::FULL_SHARE.get());
        let sum = u16::from(self.remainder) + u16::from(share);
        self.remainder = (sum % full_share) as u8;
        sum >= full_share
    }
}

/// What a worker knows about the origin at the end of one link.
#[derive(Default)]
pub(super) struct Candidate {
    pub round_trip: Arc<MinRoundTrip>,
    sample_count: usize,
    pub load: OriginLoad,
    /// `None` until the origin has reported it.
    pub demand: Option<OriginDemand>,
    /// It refuses every new client of this edge.
    pub is_at_connection_limit: bool,
    offers: OfferCounter,
    /// The connections that its weight has earned, minus those that it took.
    deficit: f64,
}

impl Candidate {
    pub fn record_round_trip(&mut self, sample: Duration, now: Instant) {
        self.round_trip.record_sample(sample, now);
        self.sample_count += 1;
    }

    pub fn needs_samples(&self) -> bool {
        self.sample_count < INITIAL_SAMPLE_COUNT
    }

    /// Returns the time from sending a request on this link to receiving its head.
    pub fn get_latency(&self) -> Option<Duration> {
        Some(self.round_trip.get_estimate()? + self.load.barrier_latency)
    }

    pub fn has_content(&self) -> bool {
        self.demand.is_none_or(|demand| !demand.is_catching_up)
    }

    /// Returns whether the origin is nearly full, and its latency. An unmeasured link is last.
    fn get_tier_key(&self) -> (bool, Duration) {
        let is_full = self.is_at_connection_limit
            || (self.demand)
                .is_some_and(|demand| demand.get_utilization() >= OriginDemand::SPILL_LIMIT);
        (
            is_full,
            self.get_latency().unwrap_or(Duration::from_hours(1)),
        )
    }
}

/// Returns the key of the candidate that takes the connection.
pub(super) fn choose_origin<Key: Copy>(mut candidates: Vec<(Key, &mut Candidate)>) -> Option<Key> {
    candidates.sort_by_key(|(_, candidate)| candidate.get_tier_key());
    if candidates
        .iter()
        .any(|(_, candidate)| candidate.has_content())
    {
        candidates.retain(|(_, candidate)| candidate.has_content());
    }
    let mut tier_start = 0;
    // No `share` is zero, so the loop ends.
    loop {
        let rest = &mut candidates[tier_start..];
        let (is_tier_full, least_latency) = rest.first()?.1.get_tier_key();
        let tier_length = rest.partition_point(|(_, candidate)| {
            let (is_full, latency) = candidate.get_tier_key();
            is_full == is_tier_full && is_equally_near(latency, least_latency)
        });
        if let Some(key) = offer_to_tier(&mut rest[..tier_length]) {
            return Some(key);
        }
        tier_start = (tier_start + tier_length) % candidates.len();
    }
}

/// Smooth weighted round robin. Reorders `tier`.
fn offer_to_tier<Key: Copy>(tier: &mut [(Key, &mut Candidate)]) -> Option<Key> {
    let has_demands = tier.iter().all(|(_, candidate)| candidate.demand.is_some());
    let get_weight = |candidate: &Candidate| match candidate.demand {
        Some(demand) if has_demands => demand.get_weight(),
        _ => 1.0,
    };
    let total_weight: f64 = tier
        .iter()
        .map(|(_, candidate)| get_weight(candidate))
        .sum();
    for (_, candidate) in &mut *tier {
        // The bound keeps declined offers from accumulating.
        candidate.deficit =
            (candidate.deficit + get_weight(candidate) / total_weight).clamp(-2.0, 2.0);
    }
    tier.sort_by(|(_, left), (_, right)| right.deficit.total_cmp(&left.deficit));
    tier.iter_mut().find_map(|(key, candidate)| {
        let is_taken = candidate.offers.take_offer(candidate.load.share.get());
        candidate.deficit -= f64::from(is_taken);
        is_taken.then_some(*key)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_candidate(round_trip_milliseconds: u64, share: u8) -> Candidate {
        let mut candidate = Candidate::default();
        candidate.record_round_trip(
            Duration::from_millis(round_trip_milliseconds),
            Instant::now(),
        );
        candidate.load.share = share.try_into().unwrap();
        candidate
    }

    /// An origin with a `capacity` of 0 is catching up.
    fn create_with_demand((milliseconds, committed, capacity): (u64, u64, u64)) -> Candidate {
        Candidate {
            demand: Some(OriginDemand {
                committed,
                capacity,
                is_catching_up: capacity == 0,
            }),
            ..create_candidate(milliseconds, 255)
        }
    }

    /// Opens 300 connections at once.
    fn count_choices<const N: usize>(mut candidates: [Candidate; N]) -> [u32; N] {
        let mut counts = [0; N];
        for _ in 0..300 {
            counts[choose_origin(candidates.iter_mut().enumerate().collect()).unwrap()] += 1;
        }
        counts
    }

    #[test]
    fn nearest_origins_rotate_unless_all_report_their_demand() {
        let mut candidates = [150, 20, 100, 24].map(|latency| create_candidate(latency, 255));
        candidates[1] = create_with_demand((20, 0, 1000));
        assert_eq!(count_choices(candidates), [0, 150, 0, 150]);
        assert_eq!(choose_origin::<()>(Vec::new()), None);
    }

    #[test]
    fn barrier_latency_counts_as_distance() {
        let mut candidates = [20, 100].map(|latency| create_candidate(latency, 255));
        candidates[0].load.barrier_latency = Duration::from_millis(140);
        assert_eq!(count_choices(candidates), [0, 300]);
    }

    #[test]
    fn nearest_origins_are_weighted_by_spare_capacity() {
        let demands = [
            (100, 0, 1000),
            (24, 800, 1000),
            (20, 600, 1000),
            (22, 600, 2000),
        ];
        assert_eq!(
            count_choices(demands.map(create_with_demand)),
            [0, 30, 60, 210]
        );
    }

    #[test]
    fn full_origin_takes_connections_only_if_all_are_full() {
        let demands = [(100, 800, 1000), (20, 900, 1000)];
        assert_eq!(count_choices(demands.map(create_with_demand)), [300, 0]);
        let demands = [(100, 900, 1000), (20, 1200, 1000), (20, 1000, 1000)];
        assert_eq!(
            count_choices(demands.map(create_with_demand)),
            [0, 150, 150]
        );
    }

    #[test]
    fn origin_that_lacks_content_takes_connections_only_if_it_is_alone() {
        let mut candidates = [(200, 1200, 1000), (20, 0, 0)].map(create_with_demand);
        candidates[0].load.share = 4.try_into().unwrap();
        assert_eq!(count_choices(candidates), [300, 0]);
        assert_eq!(count_choices([create_with_demand((20, 0, 0))]), [300]);
    }

    #[test]
    fn excess_goes_to_the_next_nearest_origin() {
        let candidates = [(150, 255), (20, 85), (100, 255)]
            .map(|(latency, share)| create_candidate(latency, share));
        assert_eq!(count_choices(candidates), [0, 100, 200]);
    }

    #[test]
    fn overloaded_origins_divide_connections_by_their_shares() {
        let candidates =
            [(150, 5), (20, 5), (100, 15)].map(|(latency, share)| create_candidate(latency, share));
        let counts = count_choices(candidates);
        assert_eq!(counts.map(|count| (count + 5) / 10), [6, 6, 18]);
    }
}
