//! Makes the election timeout follow the round trips between the voters.

use std::time::{Duration, Instant};

use super::{metrics::METRICS, node::Node};

/// openraft's leader refuses writes once its quorum's last acknowledgement is half an election
/// timeout old, and that age reaches two round trips.
const ROUND_TRIPS_PER_TIMEOUT: u32 = 6;
/// A change restarts Raft, and on the leader costs an election, so small ones are not made.
const MIN_INCREASE_FACTOR: f64 = 1.15;
const MIN_DECREASE_FACTOR: f64 = 1.5;
/// How long the timeout must have been too long without interruption.
const MIN_TIME_BEFORE_DECREASE: Duration = Duration::from_secs(60);
/// The multiples of the configured timeout that peaks can cause. Peaks vary, so the steps are large.
const PEAK_FACTORS: [u32; 2] = [2, 4];

#[derive(Clone, Copy, Debug)]
struct RoundTrips {
    /// To the farthest voter, without the delays of load.
    sustained: Duration,
    /// What load often adds to the round trip to a majority.
    peak_delay: Duration,
}

/// Chooses the election timeout. No I/O and no clock.
struct TimeoutPlanner {
    minimum: Duration,
    /// When the timeout in force was last not too long.
    last_needed_time: Instant,
}

impl TimeoutPlanner {
    /// Returns the timeout that should replace `current`.
    fn plan_timeout(
        &mut self,
        current: Duration,
        round_trips: RoundTrips,
        now: Instant,
    ) -> Option<Duration> {
        let minimum = self.minimum;
        let [sustained, peak] = [round_trips.sustained, round_trips.peak_delay]
            .map(|time| ROUND_TRIPS_PER_TIMEOUT * time);
        let mut target = minimum.max(sustained);
        for factor in PEAK_FACTORS {
            if peak > target.mul_f64(MIN_INCREASE_FACTOR) {
                target = target.max(factor * minimum);
            }
        }
        let is_too_long = target < current
            && (target == minimum && sustained.max(peak) < minimum.div_f64(MIN_DECREASE_FACTOR)
                || target < current.div_f64(MIN_DECREASE_FACTOR));
        let is_due = match is_too_long {
            true => now >= self.last_needed_time + MIN_TIME_BEFORE_DECREASE,
            false => target > current.mul_f64(MIN_INCREASE_FACTOR),
        };
        if is_due || !is_too_long {
            self.last_needed_time = now;
        }
        is_due.then_some(target)
    }
}

impl Node {
    pub async fn run_timeout_adjustment(&self) {
        let mut planner = TimeoutPlanner {
            minimum: self.config.election_timeout,
            last_needed_time: Instant::now(),
        };
        loop {
            let current = self.get_election_timeout();
            METRICS.election_timeout.set(current.as_secs_f64());
            if let Some(sustained) = self.barrier.get_longest_round_trip()
                && let peak_delay = self.barrier.get_peak_delay().unwrap_or_default()
                && let round_trips = (RoundTrips {
                    sustained,
                    peak_delay,
                })
                && let Some(timeout) = planner.plan_timeout(current, round_trips, Instant::now())
                && self.set_election_timeout(timeout).await.is_ok()
            {
                tracing::info!(?timeout, ?round_trips, "changed the election timeout");
            }
            self.wait_for_tick().await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each step has a time in seconds, and the sustained round trip and the peak delay in milliseconds.
    /// Returns the timeout after the last, in milliseconds.
    fn run_steps(initial_timeout: u64, steps: &[(u64, u64, u64)]) -> u128 {
        let (start_time, mut timeout) = (Instant::now(), Duration::from_millis(initial_timeout));
        let mut planner = TimeoutPlanner {
            minimum: Duration::from_millis(500),
            last_needed_time: start_time,
        };
        for &(seconds, sustained, peak_delay) in steps {
            let [sustained, peak_delay] = [sustained, peak_delay].map(Duration::from_millis);
            let now = start_time + Duration::from_secs(seconds);
            let next = planner.plan_timeout(
                timeout,
                RoundTrips {
                    sustained,
                    peak_delay,
                },
                now,
            );
            timeout = next.unwrap_or(timeout);
        }
        timeout.as_millis()
    }

    #[test]
    fn timeout_rises_at_once_and_falls_after_a_minute() {
        for (current, seconds, round_trip, expected) in [
            (500, 0, 1, 500),
            (500, 0, 90, 500),
            (500, 0, 100, 600),
            (500, 0, 180, 1080),
            (1080, 600, 130, 1080),
            (2000, 60, 180, 1080),
            (1080, 59, 1, 1080),
            (1080, 60, 1, 500),
            (660, 60, 80, 660),
            (660, 60, 10, 500),
            (2400, 60, 150, 900),
        ] {
            let step = (seconds, round_trip, 0);
            assert_eq!(run_steps(current, &[step]), expected, "{current} {step:?}");
        }
    }

    #[test]
    fn peaks_raise_the_timeout_in_two_steps() {
        for (sustained, peak, expected) in [
            (1, 90, 500),
            (1, 100, 1000),
            (1, 200, 2000),
            (1, 900, 2000),
            (180, 200, 1080),
            (180, 300, 2000),
            (400, 900, 2400),
        ] {
            let step = (0, sustained, peak);
            assert_eq!(run_steps(500, &[step]), expected, "{step:?}");
        }
    }

    /// H402.
    #[test]
    fn one_short_round_trip_under_load_keeps_the_timeout() {
        let steps = [(0, 1, 300), (70, 1, 300), (71, 1, 1), (130, 1, 1)];
        assert_eq!(run_steps(500, &steps[..3]), 2000);
        assert_eq!(run_steps(500, &steps), 500);
    }
}
