//! Chooses the origin of a new connection: the nearest one that has capacity. Does no I/O.
//!
//! Origins that are about equally near form a tier. The connection is offered to the tiers in
//! ascending order of latency, and within each in a rotation over the tier's window, weighted by spare
//! tag capacity. Each origin takes the share of such offers that it has announced. In a large fleet the
//! workers divide the window among themselves instead, so that requests share packets
//! (journal/bugs/h803-concentration-ignores-packet-rate.md).

use std::{
    hash::BuildHasher,
    ops::Deref,
    sync::Arc,
    time::{Duration, Instant},
};

use rand::{RngExt, SeedableRng, rngs::SmallRng};
use rustc_hash::FxBuildHasher;
use splitkey_link::frame::{OriginDemand, OriginLoad};

use super::outliers::LinkEvidence;
use super::window::{TARGET_TAG_UTILIZATION, TARGET_UTILIZATION, compute_window};
use crate::distance::MinRoundTrip;

/// A new link is pinged this many times in a row, so that one slow sample cannot decide its latency.
const INITIAL_SAMPLE_COUNT: usize = 4;
/// Latencies that differ by less than this, plus an eighth, count as equal.
const LATENCY_TOLERANCE: Duration = Duration::from_millis(10);
/// An origin above this utilization leaves the window while another in it has under half of its load.
const OVERLOAD_UTILIZATION: f64 = 0.8;
/// Of a candidate's `deficit`, in connections.
const MAX_DEFICIT: f64 = 2.0;
/// With this many edges for each origin, workers that each keep to one origin spread evenly enough.
const MIN_AFFINITY_EDGES_PER_ORIGIN: usize = 12;

/// Whether each worker may send all of its connections to one origin.
pub(super) fn allows_affinity(edge_count: usize, origin_count: usize) -> bool {
    edge_count >= MIN_AFFINITY_EDGES_PER_ORIGIN * origin_count
}

/// Whether `latency` counts as no more than `least_latency`.
pub(super) fn is_equally_near(latency: Duration, least_latency: Duration) -> bool {
    latency <= least_latency + least_latency / 8 + LATENCY_TOLERANCE
}

/// Takes a share of a sequence of offers, evenly spaced.
#[derive(Clone, Default)]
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

/// What all links of this process to one origin share.
#[derive(Clone, Default)]
pub(super) struct OriginProfile {
    pub name: Arc<str>,
    pub round_trip: Arc<MinRoundTrip>,
}

/// What a worker knows about the origin at the end of one link.
#[derive(Clone, Default)]
pub(super) struct Candidate {
    pub origin: OriginProfile,
    sample_count: usize,
    pub load: OriginLoad,
    /// `None` until the origin has reported it.
    pub demand: Option<OriginDemand>,
    /// It refuses every new client of this edge.
    pub is_at_connection_limit: bool,
    pub evidence: LinkEvidence,
    offers: OfferCounter,
    /// The connections that its weight has earned, minus those that it took.
    deficit: f64,
}

impl Candidate {
    pub fn new(origin: OriginProfile) -> Self {
        Self {
            origin,
            ..Self::default()
        }
    }

    pub fn record_round_trip(&mut self, sample: Duration, now: Instant) {
        self.origin.round_trip.record_sample(sample, now);
        self.sample_count += 1;
    }

    pub fn needs_samples(&self) -> bool {
        self.sample_count < INITIAL_SAMPLE_COUNT
    }

    /// Returns the time from sending a request on this link to receiving its head.
    pub fn get_latency(&self) -> Option<Duration> {
        let round_trip = self.origin.round_trip.get_estimate()?;
        Some(round_trip + self.load.barrier_latency + self.evidence.get_penalty())
    }

    pub fn has_content(&self) -> bool {
        self.demand.is_none_or(|demand| !demand.is_catching_up)
    }

    /// Returns `None` if the origin asks edges not to concentrate load.
    pub fn get_utilization(&self) -> Option<f64> {
        let tag_utilization = self.demand.map_or(0.0, |demand| demand.get_utilization());
        let scale = TARGET_UTILIZATION / TARGET_TAG_UTILIZATION;
        Some(self.load.get_utilization()?.max(scale * tag_utilization))
    }

    /// Whether the origin has less than half the utilization of `other`. The margin keeps load that
    /// moves from `other` to this origin from moving back.
    pub fn has_under_half_load_of(&self, other: &Self) -> bool {
        (self.get_utilization().zip(other.get_utilization()))
            .is_some_and(|(utilization, other_utilization)| utilization < other_utilization / 2.0)
    }

    fn is_overloaded(&self) -> bool {
        (self.load.get_utilization()).is_some_and(|utilization| utilization > OVERLOAD_UTILIZATION)
    }

    /// Whether the origin is nearly full.
    pub fn is_full(&self) -> bool {
        self.is_at_connection_limit
            || (self.demand)
                .is_some_and(|demand| demand.get_utilization() >= OriginDemand::SPILL_LIMIT)
    }

    /// Returns an exponentially distributed number that is fixed for `seed` and this origin. Divided by
    /// the weights, each origin's is the least for a part of all seeds that is in proportion to its weight.
    fn get_rendezvous_score(&self, seed: u64) -> f64 {
        let seed = seed ^ FxBuildHasher.hash_one(&self.origin.name);
        -(1.0 - SmallRng::seed_from_u64(seed).random::<f64>()).ln()
    }

    /// An unmeasured link is last.
    fn get_tier_key(&self) -> (bool, Duration) {
        let latency = self.get_latency().unwrap_or(Duration::from_hours(1));
        (self.is_full(), latency)
    }
}

/// Sorts `candidates` by tier, and each tier in an order that is the same on all edges. Returns the
/// tiers' lengths.
pub(super) fn rank_origins<Key>(
    candidates: &mut [(Key, impl Deref<Target = Candidate>)],
) -> Vec<usize> {
    // Other threads change the round trips, so each key must be read only once.
    candidates.sort_by_cached_key(|(_, candidate)| candidate.get_tier_key());
    let (mut rest, mut tier_lengths) = (candidates, Vec::new());
    while let Some(((_, first), others)) = rest.split_first() {
        let (is_tier_full, least_latency) = first.get_tier_key();
        let others = others.iter().take_while(|(_, candidate)| {
            let (is_full, latency) = candidate.get_tier_key();
            is_full == is_tier_full && is_equally_near(latency, least_latency)
        });
        let tier_length = 1 + others.count();
        let tier;
        (tier, rest) = rest.split_at_mut(tier_length);
        tier.sort_by(|(_, left), (_, right)| {
            (left.load.is_learner, &left.origin.name)
                .cmp(&(right.load.is_learner, &right.origin.name))
        });
        tier_lengths.push(tier_length);
    }
    tier_lengths
}

/// Returns the key of the candidate that takes the connection. With `is_surge`, the window is the whole
/// tier. With an `affinity_seed`, the choice changes only with the weights.
pub(super) fn choose_origin<Key: Copy>(
    mut candidates: Vec<(Key, &mut Candidate)>,
    is_surge: bool,
    affinity_seed: Option<u64>,
) -> Option<Key> {
    if candidates
        .iter()
        .any(|(_, candidate)| candidate.has_content())
    {
        candidates.retain(|(_, candidate)| candidate.has_content());
    }
    let mut tier_start = 0;
    // No `share` is zero, so the loop ends.
    (rank_origins(&mut candidates).into_iter().cycle()).find_map(|tier_length| {
        let tier = &mut candidates[tier_start..][..tier_length];
        let key = offer_to_tier(tier, is_surge, affinity_seed);
        tier_start = (tier_start + tier_length) % candidates.len();
        key
    })
}

/// Smooth weighted round robin, or weighted rendezvous hashing with an `affinity_seed`.
fn offer_to_tier<Key: Copy>(
    tier: &mut [(Key, &mut Candidate)],
    is_surge: bool,
    affinity_seed: Option<u64>,
) -> Option<Key> {
    let candidates = tier.iter().map(|(_, candidate)| candidate);
    let has_demands = (candidates.clone()).all(|candidate| candidate.demand.is_some());
    let may_concentrate =
        (candidates.clone()).all(|candidate| candidate.load.utilization.is_some());
    let is_concentrated = may_concentrate && !is_surge;
    let window =
        compute_window(candidates.clone().map(|candidate| {
            (candidate.get_utilization().filter(|_| is_concentrated)).unwrap_or(1.0)
        }));
    let parts = Vec::from_iter(candidates.zip(window));
    let weights = Vec::from_iter(parts.iter().map(|(candidate, part)| {
        // Long-lived connections accumulate on the first origins, which equal parts would fill.
        let is_excluded = is_concentrated
            && candidate.is_overloaded()
            && (parts.iter())
                .any(|(other, part)| *part > 0.0 && other.has_under_half_load_of(candidate));
        let demand = candidate.demand.filter(|_| has_demands);
        match is_excluded {
            true => 0.0,
            false => part * demand.map_or(1.0, |demand| demand.get_weight()),
        }
    }));
    let total_weight: f64 = weights.iter().sum();
    let mut queue = Vec::from_iter(tier.iter_mut().zip(weights).map(
        |((key, candidate), weight)| {
            // The bound keeps declined offers from accumulating. An origin outside the window is last.
            candidate.deficit = match weight {
                0.0 => -MAX_DEFICIT,
                _ => (candidate.deficit + weight / total_weight).clamp(-MAX_DEFICIT, MAX_DEFICIT),
            };
            let rank = match affinity_seed.filter(|_| may_concentrate) {
                Some(seed) => candidate.get_rendezvous_score(seed) / weight,
                None => -candidate.deficit,
            };
            (rank, key, candidate)
        },
    ));
    queue.sort_by(|(left, ..), (right, ..)| left.total_cmp(right));
    queue.into_iter().find_map(|(_, key, candidate)| {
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
            let candidates = candidates.iter_mut().enumerate().collect();
            counts[choose_origin(candidates, false, None).unwrap()] += 1;
        }
        counts
    }

    #[test]
    fn nearest_origins_rotate_unless_all_report_their_demand() {
        let mut candidates = [150, 20, 100, 24].map(|latency| create_candidate(latency, 255));
        candidates[1] = create_with_demand((20, 0, 1000));
        assert_eq!(count_choices(candidates), [0, 150, 0, 150]);
        assert_eq!(choose_origin::<()>(Vec::new(), false, None), None);
    }

    #[test]
    fn light_load_fills_the_nearest_voters_in_the_order_of_their_names() {
        let create_candidates = |utilization: f64| {
            [(20, "d"), (24, "c"), (22, "b"), (100, "a")].map(|(latency, name)| {
                let mut candidate = create_candidate(latency, 255);
                candidate.origin.name = name.into();
                candidate.load.utilization = Some(OriginLoad::encode_utilization(utilization));
                candidate
            })
        };
        assert_eq!(count_choices(create_candidates(0.1)), [0, 0, 300, 0]);
        assert_eq!(count_choices(create_candidates(0.25)), [0, 57, 243, 0]);
        assert_eq!(count_choices(create_candidates(0.5)), [100, 100, 100, 0]);
        let mut candidates = create_candidates(0.1);
        candidates[2].load.is_learner = true;
        assert_eq!(count_choices(candidates), [0, 300, 0, 0]);
        let mut candidates = create_candidates(0.1);
        candidates[0].load.utilization = None;
        assert_eq!(count_choices(candidates), [100, 100, 100, 0]);
    }

    /// No connection ends or is drained, and each origin's limit is 100.
    #[test]
    fn long_lived_connections_fill_no_origin_while_others_have_capacity() {
        for report_interval in [1, 5, 15] {
            let mut candidates = ["a", "b", "c"].map(|name| {
                let mut candidate = create_candidate(20, 255);
                candidate.origin.name = name.into();
                candidate
            });
            let mut counts = [0; 3];
            for connection_index in 0..150 {
                if connection_index % report_interval == 0 {
                    for (candidate, count) in candidates.iter_mut().zip(counts) {
                        let utilization = OriginLoad::encode_utilization(f64::from(count) / 100.0);
                        candidate.load.utilization = Some(utilization);
                    }
                }
                let candidates = candidates.iter_mut().enumerate().collect();
                counts[choose_origin(candidates, false, None).unwrap()] += 1;
            }
            assert!(
                counts.iter().all(|count| (10..88).contains(count)),
                "{counts:?} with a report every {report_interval} connections"
            );
        }
    }

    #[test]
    fn workers_of_a_large_fleet_keep_to_one_origin_and_divide_the_window_by_weight() {
        let choose = |names: &[&str], utilization: f64, seed| {
            let mut candidates = Vec::from_iter(names.iter().map(|name| {
                let mut candidate = create_candidate(20, 255);
                candidate.origin.name = (*name).into();
                candidate.load.utilization = Some(OriginLoad::encode_utilization(utilization));
                candidate
            }));
            let mut choices = Vec::from_iter((0..10).map(|_| {
                choose_origin(
                    candidates.iter_mut().enumerate().collect(),
                    false,
                    Some(seed),
                )
            }));
            choices.dedup();
            assert_eq!(choices.len(), 1, "seed {seed}");
            choices[0].unwrap()
        };
        let names = ["origin-0", "origin-1", "origin-2", "origin-3"];
        // In the second row, the window's parts are 1, 0.75, 0.625 and 0.5.
        for (utilization, expected_counts) in [
            (0.1, [2000, 0, 0, 0]),
            (0.35, [640, 480, 400, 320].map(|count| count * 2000 / 1840)),
            (0.5, [500; 4]),
        ] {
            let mut counts = [0_u32; 4];
            (0..2000).for_each(|seed| counts[choose(&names, utilization, seed)] += 1);
            let is_close =
                |(count, expected): (&u32, u32)| count.abs_diff(expected) <= expected / 8;
            assert!(
                counts.iter().zip(expected_counts).all(is_close),
                "{counts:?}"
            );
        }
        // The loss of an origin moves only its own workers.
        for seed in 0..200 {
            let choice = choose(&names, 0.5, seed);
            assert!(choice == 3 || choose(&names[..3], 0.5, seed) == choice);
        }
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
