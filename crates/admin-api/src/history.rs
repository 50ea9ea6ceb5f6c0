//! The last hour's rates. Each origin keeps those of all origins, so they outlive any one of them.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use splitkey_link::{
    Role,
    rpc::{Limits, Route, Rpc},
};

use crate::evidence::HistoryPoint;

pub const MINUTE_SECONDS: u64 = 60;
pub(crate) const HOUR_SECONDS: u64 = 3600;

pub struct GetRateHistory;

impl Rpc for GetRateHistory {
    const ROUTE: Route = Route {
        path: "/admin/rate-history",
        roles: &[Role::Origin, Role::Admin, Role::Publisher],
        limits: Limits::TRUSTED,
    };
    type Request = ();
    type Reply = RateHistory;
}

/// The sampled seconds and their means, by origin and by the minute's start.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct RateHistory(BTreeMap<String, BTreeMap<u64, (f64, HistoryPoint)>>);

impl RateHistory {
    /// Adds the means of the `duration_seconds` before `sample.unix_time`, and drops the minutes
    /// outside the hour that ends then.
    pub fn add_sample(&mut self, origin: &str, duration_seconds: f64, mut sample: HistoryPoint) {
        let start = sample.unix_time - sample.unix_time % MINUTE_SECONDS;
        self.0.retain(|_, minutes| {
            // The clock may have been set back.
            minutes.retain(|time, _| (*time..time + HOUR_SECONDS).contains(&start));
            !minutes.is_empty()
        });
        let minutes = self.0.entry(origin.into()).or_default();
        let (seconds, point) = minutes.entry(start).or_default();
        *seconds += duration_seconds;
        point.unix_time = start;
        for (mean, value) in list_means(point).into_iter().zip(list_means(&mut sample)) {
            *mean += (*value - *mean) * duration_seconds / *seconds;
        }
    }

    /// Keeps, of each origin's minute, the copy with more sampled seconds.
    pub fn merge_copy(&mut self, other: &Self) {
        for (origin, other_minutes) in &other.0 {
            let minutes = self.0.entry(origin.clone()).or_default();
            for (time, other_minute) in other_minutes {
                let minute = minutes.entry(*time).or_insert(*other_minute);
                if other_minute.0 > minute.0 {
                    *minute = *other_minute;
                }
            }
        }
    }

    /// Overwrites minutes of `origin` with those that it has reported itself.
    pub(crate) fn set_points(&mut self, origin: &str, points: &[HistoryPoint]) {
        let entries = points.iter();
        (self.0.entry(origin.into()).or_default())
            .extend(entries.map(|point| (point.unix_time, (MINUTE_SECONDS as f64, *point))));
    }

    /// Oldest first.
    pub fn list_points(&self, origin: &str) -> Vec<HistoryPoint> {
        let minutes = self.0.get(origin).into_iter().flatten();
        minutes.map(|(_, (_, point))| *point).collect()
    }

    /// Returns the site's points, oldest first.
    pub(crate) fn sum_origins(&self) -> Vec<HistoryPoint> {
        let mut sums = BTreeMap::<u64, HistoryPoint>::new();
        for (time, (_, point)) in self.0.values().flatten() {
            let sum = sums.entry(*time).or_default();
            sum.unix_time = *time;
            sum.origin_sent_bytes_per_second += point.origin_sent_bytes_per_second;
            sum.responses_per_second += point.responses_per_second;
            sum.cut_responses_per_second += point.cut_responses_per_second;
            sum.refusals_per_second += point.refusals_per_second;
            // Every origin counts these for the whole fleet.
            sum.delivered_bytes_per_second =
                (sum.delivered_bytes_per_second).max(point.delivered_bytes_per_second);
            sum.up_edge_count = sum.up_edge_count.max(point.up_edge_count);
        }
        sums.into_values().collect()
    }
}

fn list_means(point: &mut HistoryPoint) -> [&mut f64; 6] {
    [
        &mut point.delivered_bytes_per_second,
        &mut point.origin_sent_bytes_per_second,
        &mut point.responses_per_second,
        &mut point.cut_responses_per_second,
        &mut point.refusals_per_second,
        &mut point.up_edge_count,
    ]
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_point(unix_time: u64, refusals_per_second: f64) -> HistoryPoint {
        HistoryPoint {
            unix_time,
            refusals_per_second,
            ..HistoryPoint::default()
        }
    }

    #[test]
    fn history_has_the_means_of_the_last_sixty_minutes() {
        let mut history = RateHistory::default();
        for seconds in (0..=7230).step_by(30) {
            history.add_sample("a", 30.0, create_point(seconds, seconds as f64));
        }
        let points = history.list_points("a");
        assert_eq!((points.len(), points[0].unix_time), (60, 3660));
        assert_eq!(points[59], create_point(7200, 7215.0));
    }

    #[test]
    fn each_origin_counts_once_with_its_newest_copy() {
        let mut history = RateHistory::default();
        history.add_sample("a", 1.0, create_point(1, 2.0));
        let mut copy = history.clone();
        history.add_sample("a", 1.0, create_point(2, 4.0));
        copy.add_sample("b", 1.0, create_point(2, 10.0));
        history.merge_copy(&copy);
        copy.merge_copy(&history);
        for history in [history, copy] {
            assert_eq!(history.sum_origins(), [create_point(0, 13.0)]);
        }
    }
}
