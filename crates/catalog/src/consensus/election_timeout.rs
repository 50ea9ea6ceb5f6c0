//! Makes the election timeout follow the round trips between the voters.

use std::time::{Duration, Instant};

use super::{metrics::METRICS, node::Node};

/// openraft's leader refuses writes once its quorum's last acknowledgement is half an election
/// timeout old, and that age reaches a heartbeat interval, which is a fifth, plus a round trip.
const ROUND_TRIPS_PER_TIMEOUT: u32 = 6;
/// A change restarts Raft, and on the leader costs an election, so small ones are not made. The
/// heartbeat interval stays above the round trip, because only one heartbeat is in flight at a time.
const MIN_INCREASE_FACTOR: f64 = 1.15;
const MIN_DECREASE_FACTOR: f64 = 2.0;
const MIN_TIME_BEFORE_DECREASE: Duration = Duration::from_secs(60);

/// Returns the timeout that should replace `current`, which was set `age` ago.
fn plan_timeout(
    current: Duration,
    age: Duration,
    minimum: Duration,
    round_trip: Duration,
) -> Option<Duration> {
    let target = minimum.max(ROUND_TRIPS_PER_TIMEOUT * round_trip);
    let is_too_short = target > current.mul_f64(MIN_INCREASE_FACTOR);
    let is_too_long = target < current
        && (target == minimum
            && ROUND_TRIPS_PER_TIMEOUT * round_trip < minimum.div_f64(MIN_DECREASE_FACTOR)
            || target < current.div_f64(MIN_DECREASE_FACTOR));
    (is_too_short || is_too_long && age >= MIN_TIME_BEFORE_DECREASE).then_some(target)
}

impl Node {
    pub async fn run_timeout_adjustment(&self) {
        let mut change_time = Instant::now();
        loop {
            let (current, minimum) = (self.get_election_timeout(), self.config.election_timeout);
            METRICS.election_timeout.set(current.as_secs_f64());
            if let Some(round_trip) = self.barrier.get_longest_round_trip()
                && let Some(timeout) =
                    plan_timeout(current, change_time.elapsed(), minimum, round_trip)
                && self.set_election_timeout(timeout).await.is_ok()
            {
                tracing::info!(?timeout, ?round_trip, "changed the election timeout");
                change_time = Instant::now();
            }
            self.wait_for_tick().await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn timeout_rises_at_once_and_falls_after_a_minute() {
        for (current, age_seconds, round_trip, expected) in [
            (500, 0, 1, None),
            (500, 0, 90, None),
            (500, 0, 100, Some(600)),
            (500, 0, 180, Some(1080)),
            (1080, 600, 120, None),
            (1080, 59, 1, None),
            (1080, 60, 1, Some(500)),
            (660, 60, 80, None),
            (660, 60, 10, Some(500)),
            (2400, 60, 150, Some(900)),
        ] {
            let [current, minimum, round_trip] =
                [current, 500, round_trip].map(Duration::from_millis);
            assert_eq!(
                plan_timeout(
                    current,
                    Duration::from_secs(age_seconds),
                    minimum,
                    round_trip
                ),
                expected.map(Duration::from_millis)
            );
        }
    }
}
