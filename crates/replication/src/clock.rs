//! The two clocks of a cluster. Dates follow bounds on the wall clocks that a wrong minority cannot
//! move. Durations follow the catalog's counter of elapsed time, which no wall clock affects.

use std::{sync::Arc, time::Duration};

use anyhow::Context;
use futures::{StreamExt, stream::FuturesUnordered};
use serde::{Deserialize, Serialize};
use splitkey_admin_api::publishing::get_unix_time;
use splitkey_catalog::{ClusterView, Command, state::TimeReading};
use splitkey_link::{Endpoint, rpc};

use tokio::{
    sync::Notify,
    time::{Instant, timeout, timeout_at},
};

use super::{
    Replicator,
    peer_api::{GetClocks, GetElapsedTime},
};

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

impl TimeBounds {
    /// Returns the time nearest to `reached_time` within the bounds. They differ while one voter is silent
    /// and another's clock is wrong. A time that is known to have passed then excludes a slow clock, and
    /// does not admit a fast one.
    pub fn select_time(&self, reached_time: u64) -> u64 {
        reached_time.min(self.latest).max(self.earliest)
    }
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

/// One origin's Unix time in seconds.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct ClockReading {
    wall: u64,
    /// Equals `wall`. Origins of release 0.5.0 decode the field.
    steady: u64,
}

/// Reads the voters' clocks until the bounds agree. Fails unless a majority answers.
pub(super) async fn read_time_bounds(replicator: &Replicator) -> anyhow::Result<TimeBounds> {
    let started_at = Instant::now();
    let view = replicator.get_cluster_view();
    let voters = view.members.iter().filter(|member| member.is_voter);
    let mut replies = FuturesUnordered::from_iter(voters.map(|voter| async {
        let reading = replicator.fetch_clocks(&voter.endpoint).await.ok()?;
        Some((voter.endpoint.name.as_str(), reading.wall))
    }));
    let (mut readings, mut bounds) = (Vec::new(), None);
    let mut timeout = MAJORITY_TIMEOUT;
    while let Ok(Some(reading)) = timeout_at(started_at + timeout, replies.next()).await {
        readings.extend(reading);
        bounds = compute_bounds(&view, &readings);
        match bounds {
            Some(bounds) if bounds.latest.abs_diff(bounds.earliest) <= AGREEMENT_SECONDS => break,
            Some(_) => timeout = REPLY_TIMEOUT,
            None => {}
        }
    }
    bounds.context("cannot read the clocks of a majority of the voters")
}

/// Shows each applied state to the stopwatch, which otherwise loses time.
pub(super) async fn run_stopwatch(replicator: Replicator) {
    let catalog = replicator.0.catalog.clone();
    let mut states = catalog.subscribe();
    let time_loss = Arc::new(Notify::new());
    let (follower, notifier) = (replicator.clone(), time_loss.clone());
    let follow_states = async move {
        loop {
            follower.read_elapsed_time();
            if follower.0.stopwatch.lock().take_time_loss() {
                notifier.notify_one();
            }
            if states.changed().await.is_err() {
                return;
            }
        }
    };
    let recover_time = async {
        loop {
            time_loss.notified().await;
            let _ = timeout(MAJORITY_TIMEOUT, adopt_peer_readings(&replicator)).await;
        }
    };
    tokio::select! {
        () = catalog.run_on_consensus_thread(follow_states) => {}
        () = recover_time => {}
    }
}

/// A duration that this origin started from a reading that is behind would set every other stopwatch back.
async fn adopt_peer_readings(replicator: &Replicator) {
    let (inner, view) = (&replicator.0, replicator.get_cluster_view());
    let cluster = &replicator
        .get_applied_state()
        .get_cluster_identity()
        .copied();
    let peers = (view.members.iter()).filter(|member| member.endpoint.name != inner.name);
    let adoptions = peers.map(|peer| async move {
        let reply = (inner.control_client).invoke(GetElapsedTime, &peer.endpoint, cluster);
        let reading = reply.await.ok()??;
        // A state that lacks some of the reading's durations cannot use it.
        inner.catalog.read_barrier().await.ok()?;
        let mut stopwatch = inner.stopwatch.lock();
        let state = inner.catalog.subscribe().borrow().clone();
        stopwatch.adopt_reading(&state, reading, std::time::Instant::now());
        Some(())
    });
    futures::future::join_all(adoptions).await;
}

impl Replicator {
    /// Returns `None` before catalog format 7.
    pub fn read_elapsed_time(&self) -> Option<TimeReading> {
        // Under the lock, so that the stopwatch sees the states in order.
        let mut stopwatch = self.0.stopwatch.lock();
        let state = self.0.catalog.subscribe().borrow().clone();
        stopwatch.read_time(&state, std::time::Instant::now())
    }

    /// Prepares a command that starts a duration.
    pub fn attach_time(&self, command: Command) -> Command {
        match self.read_elapsed_time() {
            Some(reading) => Command::Timed(reading, command.into()),
            None => command,
        }
    }

    /// Returns a Unix time that the clocks of a majority of the voters have reached.
    pub async fn read_majority_time(&self) -> anyhow::Result<u64> {
        Ok(read_time_bounds(self).await?.earliest)
    }

    pub(super) fn read_clocks(&self) -> ClockReading {
        let wall = get_unix_time();
        ClockReading { wall, steady: wall }
    }

    async fn fetch_clocks(&self, origin: &Endpoint) -> Result<ClockReading, rpc::Error> {
        if origin.name == self.0.name {
            return Ok(self.read_clocks());
        }
        self.0.control_client.invoke(GetClocks, origin, &()).await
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
    fn reached_time_decides_only_between_clocks_that_differ() {
        for (earliest, latest, reached_time, expected) in [
            (1, 100, 90, 90),
            (100, 900, 90, 100),
            (100, 100, 900, 100),
            (100, 100, 0, 100),
        ] {
            let bounds = TimeBounds { earliest, latest };
            assert_eq!(bounds.select_time(reached_time), expected, "{bounds:?}");
        }
    }
}
