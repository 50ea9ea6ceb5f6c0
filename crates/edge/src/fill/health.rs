//! Which nodes to avoid, and how long their responses take. Does no I/O.

use std::{
    collections::HashMap,
    time::{Duration, Instant},
};

use splitkey_link::Endpoint;

use super::{round_trip::RoundTripEstimator, route::Distance};
use crate::distance::OriginDistances;

const MIN_AVOIDANCE: Duration = Duration::from_secs(2);
const MAX_AVOIDANCE: Duration = Duration::from_secs(300);
/// Slowness after this many timely deliveries is treated as a transient stall.
const RELIABLE_DELIVERY_COUNT: u64 = 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Fault {
    /// Data failed verification.
    Corrupt,
    Unreachable,
    /// Another node delivered what this one did not.
    Slow,
}

struct Avoidance {
    until: Instant,
    duration: Duration,
    ends_on_response: bool,
}

#[derive(Default)]
pub(super) struct Health {
    avoided: HashMap<Endpoint, Avoidance>,
    /// Segments that each node delivered first since its last fault.
    delivery_counts: HashMap<Endpoint, u64>,
    /// By [`Distance`], for small and for bulk units. Nodes share them, so that a slow node cannot
    /// set its own deadline, and a node that is seldom asked has one.
    round_trips: [[RoundTripEstimator; 2]; 3],
    /// The moving average of how late the fills' timers are.
    pub timer_lag: Duration,
    /// The moving average of the time from a request or its previous chunk to a chunk.
    pub chunk_wait: Duration,
    pub origins: OriginDistances,
}

impl Health {
    /// A silent origin stays avoided until it answers a probe or a ping, so no fill has to test it.
    pub fn is_avoided(&self, endpoint: &Endpoint, now: Instant) -> bool {
        self.has_recent_fault(endpoint, now) || self.origins.is_silent(endpoint, now)
    }

    fn has_recent_fault(&self, endpoint: &Endpoint, now: Instant) -> bool {
        self.avoided
            .get(endpoint)
            .is_some_and(|avoidance| now < avoidance.until)
    }

    /// Avoids `endpoint`, for twice as long as last time if that was recent. Returns false if it is
    /// avoided already, because one fault fails many concurrent requests.
    pub fn record_fault(&mut self, endpoint: &Endpoint, fault: Fault, now: Instant) -> bool {
        let was_avoided = self.has_recent_fault(endpoint, now);
        if was_avoided && fault != Fault::Corrupt {
            return false;
        }
        // A longer avoidance would outlast the origin's silence.
        if fault == Fault::Slow && self.origins.is_silent(endpoint, now) {
            return false;
        }
        let delivery_count = self.delivery_counts.remove(endpoint).unwrap_or(0);
        self.avoided
            .retain(|_, avoidance| now < avoidance.until + 4 * avoidance.duration);
        let (minimum, maximum) = match fault {
            Fault::Corrupt => (MAX_AVOIDANCE, MAX_AVOIDANCE),
            // A restarted node should get its segments back soon.
            Fault::Unreachable => (MIN_AVOIDANCE, 4 * MIN_AVOIDANCE),
            Fault::Slow => (5 * MIN_AVOIDANCE, MAX_AVOIDANCE),
        };
        let previous = self
            .avoided
            .get(endpoint)
            .map_or(Duration::ZERO, |avoidance| avoidance.duration);
        let duration = (2 * previous).clamp(minimum, maximum);
        self.avoided.insert(
            endpoint.clone(),
            Avoidance {
                until: now + duration,
                duration,
                ends_on_response: fault == Fault::Slow && delivery_count >= RELIABLE_DELIVERY_COUNT,
            },
        );
        !was_avoided
    }

    pub fn record_timely_delivery(&mut self, endpoint: &Endpoint) {
        *self.delivery_counts.entry(endpoint.clone()).or_default() += 1;
    }

    /// Ends the avoidance of a reliable node whose stall is over. Avoiding it for longer would
    /// fetch the segments that only it holds from the origins again.
    pub fn record_late_delivery(&mut self, endpoint: &Endpoint) {
        if self
            .avoided
            .get(endpoint)
            .is_some_and(|avoidance| avoidance.ends_on_response)
        {
            self.avoided.remove(endpoint);
        }
    }

    pub fn get_round_trip(&mut self, distance: Distance, is_bulk: bool) -> &mut RoundTripEstimator {
        &mut self.round_trips[distance as usize][usize::from(is_bulk)]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn avoidance_doubles_on_repeated_faults_and_resets_after_a_healthy_period() {
        let (mut health, endpoint, start) =
            (Health::default(), Endpoint::default(), Instant::now());
        let get_instant = |seconds| start + Duration::from_secs(seconds);
        for (fault_second, end_second) in [(0, 10), (10, 30), (31, 71), (1000, 1010)] {
            assert!(health.record_fault(&endpoint, Fault::Slow, get_instant(fault_second)));
            assert!(!health.record_fault(&endpoint, Fault::Slow, get_instant(end_second - 1)));
            assert!(!health.is_avoided(&endpoint, get_instant(end_second)));
        }
    }

    #[test]
    fn late_delivery_ends_only_the_stall_of_a_reliable_node() {
        let (mut health, endpoint, now) = (Health::default(), Endpoint::default(), Instant::now());
        for (delivery_count, fault, stays_avoided) in [
            (20, Fault::Slow, false),
            (19, Fault::Slow, true),
            (20, Fault::Corrupt, true),
        ] {
            (0..delivery_count).for_each(|_| health.record_timely_delivery(&endpoint));
            health.record_fault(&endpoint, fault, now);
            assert!(health.is_avoided(&endpoint, now));
            health.record_late_delivery(&endpoint);
            assert_eq!(health.is_avoided(&endpoint, now), stays_avoided);
        }
        assert!(health.is_avoided(&endpoint, now + MAX_AVOIDANCE / 2));
    }
}
