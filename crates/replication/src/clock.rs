//! Bounds on the current time that a minority of wrong clocks cannot move.

mod steady;

use std::time::Duration;

use anyhow::Context;
use futures::{StreamExt, stream::FuturesUnordered};
use serde::{Deserialize, Serialize};
use splitkey_admin_api::publishing::get_unix_time;
use splitkey_catalog::ClusterView;
use splitkey_link::{Endpoint, rpc};
pub(crate) use steady::SavedClock;
use tokio::time::{Instant, sleep, timeout_at};

use super::{Replicator, peer_api::GetClocks};

/// After a sole origin's reboot, expiry can be late by this much more than the downtime.
const SAVE_INTERVAL: Duration = Duration::from_mins(5);
/// Applies once a majority has answered.
const REPLY_TIMEOUT: Duration = Duration::from_secs(1);
const MAJORITY_TIMEOUT: Duration = Duration::from_secs(5);
/// Bounds that are this close need no further replies.
const AGREEMENT_SECONDS: u64 = 2;

/// Unix times in seconds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct TimeBounds {
    /// The clocks of a majority of the voters have reached this time.
    pub earliest: u64,
    /// The clocks of a majority of the voters have not passed this time.
    pub latest: u64,
}

fn compute_bounds(view: &ClusterView, readings: &[(&str, u64)]) -> Option<TimeBounds> {
    let is_majority = |is_counted: &dyn Fn(u64) -> bool| {
        view.is_quorum(|voter| {
            (readings.iter()).any(|&(name, time)| name == voter && is_counted(time))
        })
    };
    let times = readings.iter().map(|&(_, time)| time);
    Some(TimeBounds {
        earliest: (times
            .clone()
            .filter(|&bound| is_majority(&|time| time >= bound)))
        .max()?,
        latest: times
            .filter(|&bound| is_majority(&|time| time <= bound))
            .min()?,
    })
}

/// One origin's Unix times in seconds.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct ClockReading {
    wall: u64,
    /// Without the recent steps of the wall clock.
    steady: u64,
}

pub(super) struct ClusterTime {
    /// For dates, which clients compare with their own clocks.
    pub wall: TimeBounds,
    /// For retention and expiry. They also hold if the recent steps of all clocks were wrong.
    pub steady: TimeBounds,
}

impl ClusterTime {
    fn from_readings(view: &ClusterView, readings: &[(&str, ClockReading)]) -> Option<Self> {
        let compute_bounds_of = |get_time: fn(&ClockReading) -> u64| {
            let times = readings
                .iter()
                .map(|(name, reading)| (*name, get_time(reading)));
            compute_bounds(view, &Vec::from_iter(times))
        };
        Some(Self {
            wall: compute_bounds_of(|reading| reading.wall)?,
            steady: TimeBounds {
                earliest: compute_bounds_of(|reading| reading.wall.min(reading.steady))?.earliest,
                latest: compute_bounds_of(|reading| reading.wall.max(reading.steady))?.latest,
            },
        })
    }

    pub fn is_commit_time_precise(&self) -> bool {
        self.steady.latest.abs_diff(self.wall.earliest) <= AGREEMENT_SECONDS
    }

    pub fn is_expiry_time_precise(&self) -> bool {
        self.wall.latest.abs_diff(self.steady.earliest) <= AGREEMENT_SECONDS
    }
}

/// Reads the voters' clocks until `is_precise` holds. Fails unless a majority answers.
pub(super) async fn read_time_bounds(
    replicator: &Replicator,
    is_precise: fn(&ClusterTime) -> bool,
) -> anyhow::Result<ClusterTime> {
    let started_at = Instant::now();
    let view = replicator.get_cluster_view();
    let voters = view.members.iter().filter(|member| member.is_voter);
    let mut replies = FuturesUnordered::from_iter(voters.map(|voter| async {
        let reading = replicator.fetch_clocks(&voter.endpoint).await.ok()?;
        Some((voter.endpoint.name.as_str(), reading))
    }));
    let (mut readings, mut time) = (Vec::new(), None);
    let mut timeout = MAJORITY_TIMEOUT;
    while let Ok(Some(reading)) = timeout_at(started_at + timeout, replies.next()).await {
        readings.extend(reading);
        time = ClusterTime::from_readings(&view, &readings);
        match &time {
            Some(time) if is_precise(time) => break,
            Some(_) => timeout = REPLY_TIMEOUT,
            None => {}
        }
    }
    time.context("cannot read the clocks of a majority of the voters")
}

pub(super) async fn save_periodically(replicator: Replicator) {
    loop {
        if let Err(error) = replicator
            .run_blocking(|inner| inner.steady_clock.save())
            .await
        {
            tracing::warn!("{error:#}");
        }
        sleep(SAVE_INTERVAL).await;
    }
}

impl Replicator {
    pub(super) fn read_clocks(&self) -> ClockReading {
        let view = self.get_cluster_view();
        ClockReading {
            wall: get_unix_time(),
            steady: (self.0.steady_clock).read_time(view.is_quorum(|voter| voter == self.0.name)),
        }
    }

    async fn fetch_clocks(&self, origin: &Endpoint) -> Result<ClockReading, rpc::Error> {
        if origin.name == self.0.name {
            return Ok(self.read_clocks());
        }
        self.0.control_client.invoke(GetClocks, origin, &()).await
    }

    /// Returns a Unix time that the clocks of a majority of the voters have reached.
    pub async fn read_majority_time(&self) -> anyhow::Result<u64> {
        Ok(read_time_bounds(self, ClusterTime::is_commit_time_precise)
            .await?
            .wall
            .earliest)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_wrong_clock_of_three_never_narrows_the_bounds() {
        let view = ClusterView {
            voter_sets: vec![["a", "b", "c"].map(String::from).into()],
            ..ClusterView::default()
        };
        for (readings, expected) in [
            (&[("a", 900), ("b", 100), ("c", 100)][..], Some((100, 100))),
            (&[("a", 1), ("b", 100), ("c", 100)], Some((100, 100))),
            (&[("a", 900), ("b", 100)], Some((100, 900))),
            (&[("a", 1), ("b", 100)], Some((1, 100))),
            (&[("a", 100), ("learner", 100)], None),
        ] {
            let bounds = compute_bounds(&view, readings);
            assert_eq!(
                bounds.map(|bounds| (bounds.earliest, bounds.latest)),
                expected
            );
        }
    }

    #[test]
    fn steps_of_a_majority_narrow_no_bound_and_one_correction_is_outvoted() {
        let view = ClusterView {
            voter_sets: vec![["a", "b", "c"].map(String::from).into()],
            ..ClusterView::default()
        };
        // Each reading is a wall time and a steady time.
        for (times, expected) in [
            (
                &[(900, 100), (900, 100), (900, 100)][..],
                (100, 900, true, false),
            ),
            (&[(1, 100), (1, 100), (1, 100)], (1, 100, false, true)),
            (&[(100, 900), (100, 100)], (100, 900, false, true)),
            (&[(100, 1), (100, 100)], (1, 100, true, false)),
            (
                &[(100, 900), (100, 100), (100, 100)],
                (100, 100, true, true),
            ),
        ] {
            let readings = times
                .iter()
                .map(|&(wall, steady)| ClockReading { wall, steady });
            let readings = Vec::from_iter(["a", "b", "c"].into_iter().zip(readings));
            let time = ClusterTime::from_readings(&view, &readings).unwrap();
            let TimeBounds { earliest, latest } = time.steady;
            assert_eq!(
                (
                    earliest,
                    latest,
                    time.is_commit_time_precise(),
                    time.is_expiry_time_precise()
                ),
                expected
            );
        }
    }
}
