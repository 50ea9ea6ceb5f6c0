//! Chooses the origin of a new connection: the nearest one that has capacity. Does no I/O.
//!
//! Origins that are about equally near form a tier. The connection is offered to the tiers in
//! ascending order of latency, and twice within each: by rank, which concentrates light load, and
//! then in rotation. Each origin takes the share of such offers that it has announced.

use std::time::{Duration, Instant};

use splitkey_link::frame::OriginLoad;

/// A latency is the least of this many round trips, so that it follows a change of route but not
/// a lost packet or a busy worker.
const SAMPLE_COUNT: usize = 8;
/// Latencies that differ by less than this, plus an eighth, count as equal.
const LATENCY_TOLERANCE: Duration = Duration::from_millis(10);
/// Offers by rank may add [`MIN_GROWTH`] plus a quarter to a link's connections in this time.
/// Connections never move, so a burst must be spread before the origin can report its effect.
const GROWTH_INTERVAL: Duration = Duration::from_secs(1);
const MIN_GROWTH: usize = 4;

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
    round_trips: [Duration; SAMPLE_COUNT],
    sample_count: usize,
    round_trip: Option<Duration>,
    pub load: OriginLoad,
    pub connection_count: usize,
    /// The limit on `connection_count` for offers by rank, and when it expires.
    growth_limit: Option<(usize, Instant)>,
    ranked_offers: OfferCounter,
    rotating_offers: OfferCounter,
    /// When it was last chosen, in the worker's count of choices.
    turn: u64,
}

impl Candidate {
    pub fn record_round_trip(&mut self, sample: Duration) {
        self.round_trips[self.sample_count % SAMPLE_COUNT] = sample;
        self.sample_count += 1;
        self.round_trip = self.round_trips.into_iter().take(self.sample_count).min();
    }

    /// Whether a few slow samples could still decide the latency.
    pub fn needs_samples(&self) -> bool {
        self.sample_count < SAMPLE_COUNT / 2
    }

    /// Returns the time from sending a request on this link to receiving its head.
    pub fn get_latency(&self) -> Option<Duration> {
        Some(self.round_trip? + self.load.barrier_latency)
    }

    fn take_ranked_offer(&mut self, now: Instant) -> bool {
        let count = self.connection_count;
        self.growth_limit.take_if(|(_, expiry)| *expiry <= now);
        let (limit, _) = *(self.growth_limit)
            .get_or_insert((count + count / 4 + MIN_GROWTH, now + GROWTH_INTERVAL));
        count < limit && self.ranked_offers.take_offer(self.load.ranked_share)
    }
}

/// Returns the key of the candidate that takes the connection. `turn` must increase between calls.
pub(super) fn choose_origin<Key: Copy>(
    mut candidates: Vec<(Key, &mut Candidate)>,
    turn: u64,
    now: Instant,
) -> Option<Key> {
    // A link that has not been measured yet is last.
    let get_latency =
        |candidate: &Candidate| candidate.get_latency().unwrap_or(Duration::from_hours(1));
    let mut tier_start = 0;
    // No `share` is zero, so the loop ends.
    let (key, candidate) = loop {
        let rest = &mut candidates[tier_start..];
        rest.sort_by_key(|(_, candidate)| get_latency(candidate));
        let least_latency = get_latency(rest.first()?.1);
        let tier_length = rest.partition_point(|(_, candidate)| {
            is_equally_near(get_latency(candidate), least_latency)
        });
        if let Some(index) = offer_to_tier(&mut rest[..tier_length], now) {
            break &mut candidates[tier_start + index];
        }
        tier_start = (tier_start + tier_length) % candidates.len();
    };
    candidate.turn = turn;
    Some(*key)
}

/// Reorders `tier`, and returns the index of the candidate that takes the offer.
fn offer_to_tier<Key>(tier: &mut [(Key, &mut Candidate)], now: Instant) -> Option<usize> {
    tier.sort_by_key(|(_, candidate)| (candidate.load.rank, candidate.turn));
    (tier.iter_mut())
        .position(|(_, candidate)| candidate.take_ranked_offer(now))
        .or_else(|| {
            tier.sort_by_key(|(_, candidate)| candidate.turn);
            tier.iter_mut().position(|(_, candidate)| {
                (candidate.rotating_offers).take_offer(candidate.load.share.get())
            })
        })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_candidate(round_trip_milliseconds: u64, ranked_share: u8, share: u8) -> Candidate {
        let mut candidate = Candidate::default();
        candidate.record_round_trip(Duration::from_millis(round_trip_milliseconds));
        candidate.load.ranked_share = ranked_share;
        candidate.load.share = share.try_into().unwrap();
        candidate
    }

    /// Opens 300 connections at once. The ranks are in the order of `candidates`.
    fn count_choices<const N: usize>(mut candidates: [Candidate; N], stays_open: bool) -> [u32; N] {
        for (rank, candidate) in (0..).zip(&mut candidates) {
            candidate.load.rank = rank;
        }
        let (mut counts, now) = ([0; N], Instant::now());
        for turn in 1..=300 {
            let index = choose_origin(candidates.iter_mut().enumerate().collect(), turn, now);
            counts[index.unwrap()] += 1;
            candidates[index.unwrap()].connection_count += usize::from(stays_open);
        }
        counts
    }

    #[test]
    fn nearest_origins_rotate_without_a_ranked_share() {
        let candidates = [150, 20, 100, 24].map(|latency| create_candidate(latency, 0, 255));
        assert_eq!(count_choices(candidates, false), [0, 150, 0, 150]);
        assert_eq!(choose_origin::<()>(Vec::new(), 1, Instant::now()), None);
    }

    #[test]
    fn barrier_latency_counts_as_distance() {
        let mut candidates = [20, 100].map(|latency| create_candidate(latency, 255, 255));
        candidates[0].load.barrier_latency = Duration::from_millis(140);
        assert_eq!(count_choices(candidates, false), [0, 300]);
    }

    #[test]
    fn light_load_fills_the_nearest_origins_in_order_of_rank() {
        let candidates = [(100, 255), (24, 170), (20, 255), (22, 255)]
            .map(|(latency, ranked_share)| create_candidate(latency, ranked_share, 255));
        assert_eq!(count_choices(candidates, false), [0, 200, 100, 0]);
    }

    #[test]
    fn burst_of_lasting_connections_is_spread_over_the_nearest_origins() {
        let candidates = [100, 24, 20, 22].map(|latency| create_candidate(latency, 255, 255));
        assert_eq!(count_choices(candidates, true), [0, 100, 100, 100]);
    }

    #[test]
    fn excess_goes_to_the_next_nearest_origin() {
        let candidates = [(150, 255), (20, 85), (100, 255)]
            .map(|(latency, share)| create_candidate(latency, 0, share));
        assert_eq!(count_choices(candidates, false), [0, 100, 200]);
    }

    #[test]
    fn overloaded_origins_divide_connections_by_their_shares() {
        let candidates = [(150, 5), (20, 5), (100, 15)]
            .map(|(latency, share)| create_candidate(latency, 0, share));
        let counts = count_choices(candidates, false);
        assert_eq!(counts.map(|count| (count + 5) / 10), [6, 6, 18]);
    }

    #[test]
    fn latency_ignores_one_slow_sample_and_follows_a_longer_route() {
        let mut candidate = Candidate::default();
        let mut record = |milliseconds| {
            candidate.record_round_trip(Duration::from_millis(milliseconds));
            candidate.get_latency().unwrap().as_millis()
        };
        assert_eq!([20, 300, 21].map(&mut record), [20, 20, 20]);
        assert_eq!([90; 8].map(record), [20, 20, 20, 20, 20, 21, 21, 90]);
    }
}
