//! Decides which ticks of an engine without clients visit its links. In a large fleet those visits are
//! most of an idle worker's CPU time (journal/idle-links.md).

use std::time::{Duration, Instant};

use splitkey_link::frame::HostExpiry;

/// The period of the ticks that apply the timeouts of idle links, and the time for which all ticks
/// follow any activity.
const IDLE_TICK_INTERVAL: Duration = Duration::from_secs(10);
/// A smaller change of the barrier's latency waits for the next idle tick.
const LATENCY_TOLERANCE: Duration = Duration::from_millis(5);

/// What edges are told unasked, apart from the barrier's latency, while no resource is scarce.
#[derive(Default, PartialEq)]
pub(super) struct AnnouncedState {
    pub is_learner: bool,
    pub is_catching_up: bool,
    pub host_expiry: HostExpiry,
}

pub(super) struct IdleTicks {
    activity_time: Instant,
    /// The time and the values of the last tick that was not skipped.
    tick_time: Instant,
    state: AnnouncedState,
    barrier_latency: Duration,
}

impl IdleTicks {
    pub fn new(now: Instant) -> Self {
        Self {
            activity_time: now,
            tick_time: now,
            state: AnnouncedState::default(),
            barrier_latency: Duration::ZERO,
        }
    }

    /// Call it for each connection or backlog, and while a resource may become scarce.
    pub fn record_activity(&mut self, now: Instant) {
        self.activity_time = now;
    }

    pub fn is_idle(&self, now: Instant) -> bool {
        now >= self.activity_time + IDLE_TICK_INTERVAL
    }

    /// Returns whether this tick may be skipped. Otherwise the caller must announce the arguments.
    pub fn try_skip_tick(
        &mut self,
        state: AnnouncedState,
        barrier_latency: Duration,
        now: Instant,
    ) -> bool {
        let is_skipped = self.is_idle(now)
            && now < self.tick_time + IDLE_TICK_INTERVAL
            && state == self.state
            && barrier_latency.abs_diff(self.barrier_latency) < LATENCY_TOLERANCE;
        if !is_skipped {
            (self.tick_time, self.state, self.barrier_latency) = (now, state, barrier_latency);
        }
        is_skipped
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn idle_engine_runs_a_tick_for_each_change_and_otherwise_seldom() {
        let start_time = Instant::now();
        let mut ticks = IdleTicks::new(start_time);
        let seconds = (0..60).filter(|second| {
            let now = start_time + Duration::from_secs(*second);
            if *second == 55 {
                ticks.record_activity(now);
            }
            let state = AnnouncedState {
                is_catching_up: *second < 32,
                ..AnnouncedState::default()
            };
            let latency = Duration::from_millis(if *second < 35 { 50 } else { second % 3 });
            !ticks.try_skip_tick(state, latency, now)
        });
        let expected_seconds = (0..10).chain([19, 29, 32, 35, 45]).chain(55..60);
        assert_eq!(Vec::from_iter(seconds), Vec::from_iter(expected_seconds));
    }
}
