//! Bounds on the current time that a minority of wrong clocks cannot move.

mod steady;

use std::time::Duration;

use futures::{StreamExt, stream::FuturesUnordered};
use splitkey_admin_api::publishing::get_unix_time;
use splitkey_catalog::ClusterView;
pub(crate) use steady::read_steady_time;
use tokio::time::{Instant, timeout_at};

use super::{Replicator, peer_api::GetTime};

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

pub(super) struct ClusterTime {
    /// For dates, which clients compare with their own clocks.
    pub wall: TimeBounds,
    /// For retention and expiry. They also hold if a recent step of this origin's clock was wrong.
    pub steady: TimeBounds,
}

/// Reads the voters' clocks. Returns `None` unless a majority answers.
pub(super) async fn read_time_bounds(replicator: &Replicator) -> Option<ClusterTime> {
    let started_at = Instant::now();
    let view = replicator.get_cluster_view();
    let voters = view.members.iter().filter(|member| member.is_voter);
    let mut replies = FuturesUnordered::from_iter(voters.map(|voter| async {
        let endpoint = &voter.endpoint;
        let time = if endpoint.name == replicator.0.name {
            get_unix_time()
        } else {
            let client = &replicator.0.control_client;
            client.invoke(GetTime, endpoint, &()).await.ok()?
        };
        Some((endpoint.name.as_str(), time))
    }));
    let (mut readings, mut bounds) = (Vec::new(), None);
    let mut timeout = MAJORITY_TIMEOUT;
    while let Ok(Some(reading)) = timeout_at(started_at + timeout, replies.next()).await {
        readings.extend(reading);
        bounds = compute_bounds(&view, &readings);
        if bounds.is_some_and(|bounds| bounds.latest.abs_diff(bounds.earliest) <= AGREEMENT_SECONDS)
        {
            break;
        }
        if bounds.is_some() {
            timeout = REPLY_TIMEOUT;
        }
    }
    let wall = bounds?;
    readings.retain(|(name, _)| *name != replicator.0.name);
    readings.push((&replicator.0.name, read_steady_time()));
    let unstepped = compute_bounds(&view, &readings)?;
    let steady = TimeBounds {
        earliest: wall.earliest.min(unstepped.earliest),
        latest: wall.latest.max(unstepped.latest),
    };
    Some(ClusterTime { wall, steady })
}

impl Replicator {
    /// Returns a Unix time that the clocks of a majority of the voters have reached, or this origin's
    /// own if no majority answers.
    pub async fn read_majority_time(&self) -> u64 {
        (read_time_bounds(self).await).map_or_else(get_unix_time, |time| time.wall.earliest)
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
}
