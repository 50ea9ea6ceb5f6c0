//! Which nodes to avoid, and how long to wait before a hedged request. Does no I/O.

use std::{
    collections::HashMap,
    time::{Duration, Instant},
};

use splitkey_link::Endpoint;

const MIN_AVOIDANCE: Duration = Duration::from_secs(2);
const MAX_AVOIDANCE: Duration = Duration::from_secs(300);
/// With the doubling between hedges, this reaches a working source within pacman's 10 s timeout.
const MAX_HEDGE_DELAY: Duration = Duration::from_secs(2);
/// Covers TCP and TLS handshakes and slow start over wide-area paths, until there are samples.
const INITIAL_LATENCY: Duration = Duration::from_millis(330);
const HEDGE_LATENCY_FACTOR: u32 = 3;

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
}

pub(super) struct Health {
    avoided: HashMap<Endpoint, Avoidance>,
    /// Moving average of the time to the first byte, for small and for bulk segments.
    mean_latencies: [Duration; 2],
}

impl Health {
    pub fn new() -> Self {
        Self {
            avoided: HashMap::new(),
            mean_latencies: [INITIAL_LATENCY; 2],
        }
    }

    pub fn is_avoided(&self, endpoint: &Endpoint, now: Instant) -> bool {
        self.avoided
            .get(endpoint)
            .is_some_and(|avoidance| now < avoidance.until)
    }

    /// Avoids `endpoint`, for twice as long as last time if that was recent. Returns false if it is
    /// avoided already, because one fault fails many concurrent requests.
    pub fn record_fault(&mut self, endpoint: &Endpoint, fault: Fault, now: Instant) -> bool {
        if self.is_avoided(endpoint, now) {
            return false;
        }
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
            },
        );
        true
    }

    pub fn record_latency(&mut self, is_bulk: bool, latency: Duration) {
        let mean = &mut self.mean_latencies[usize::from(is_bulk)];
        *mean = (*mean * 15 + latency.min(MAX_HEDGE_DELAY)) / 16;
    }

    /// Grows with the latency of all fills, so that general congestion causes no extra requests.
    pub fn get_hedge_delay(&self, is_bulk: bool, minimum: Duration) -> Duration {
        (self.mean_latencies[usize::from(is_bulk)] * HEDGE_LATENCY_FACTOR)
            .min(MAX_HEDGE_DELAY)
            .max(minimum)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn avoidance_doubles_on_repeated_faults_and_resets_after_a_healthy_period() {
        let (mut health, endpoint, start) = (Health::new(), Endpoint::default(), Instant::now());
        let get_instant = |seconds| start + Duration::from_secs(seconds);
        for (fault_second, end_second) in [(0, 10), (10, 30), (31, 71), (1000, 1010)] {
            assert!(health.record_fault(&endpoint, Fault::Slow, get_instant(fault_second)));
            assert!(!health.record_fault(&endpoint, Fault::Slow, get_instant(end_second - 1)));
            assert!(!health.is_avoided(&endpoint, get_instant(end_second)));
        }
    }
}
