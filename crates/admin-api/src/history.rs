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

/// An origin's count of delivered bytes is used if it saw this part of the most edge-seconds that any saw.
const MIN_RELATIVE_COVERAGE: f64 = 0.95;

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

/// The sampled seconds, their means and their least count of edges, by origin and by the minute's start.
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
        if *seconds == 0.0 || sample.up_edge_count < point.up_edge_count {
            point.up_edge_count = sample.up_edge_count;
        }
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

    /// Oldest first.
    pub fn list_points(&self, origin: &str) -> Vec<HistoryPoint> {
        let minutes = self.0.get(origin).into_iter().flatten();
        minutes.map(|(_, (_, point))| *point).collect()
    }

    /// Returns the site's points, oldest first.
    pub(crate) fn sum_origins(&self) -> Vec<HistoryPoint> {
        let mut minutes = BTreeMap::<u64, Vec<(f64, HistoryPoint)>>::new();
        for (time, (seconds, point)) in self.0.values().flatten() {
            // The sample after a pause covers earlier minutes too.
            let seconds = seconds.min(MINUTE_SECONDS as f64);
            minutes.entry(*time).or_default().push((seconds, *point));
        }
        let newest_time = minutes.keys().last().copied();
        let sum_minute = |(time, samples): (u64, Vec<(f64, HistoryPoint)>)| {
            let length = match Some(time) == newest_time {
                true => {
                    (samples.iter().map(|(seconds, _)| *seconds)).fold(f64::MIN_POSITIVE, f64::max)
                }
                false => MINUTE_SECONDS as f64,
            };
            HistoryPoint {
                unix_time: time,
                ..sum_samples(&samples, length)
            }
        };
        minutes.into_iter().map(sum_minute).collect()
    }
}

/// Returns the site's means over `length_seconds`, from each origin's sampled seconds and means.
fn sum_samples(samples: &[(f64, HistoryPoint)], length_seconds: f64) -> HistoryPoint {
    let get_coverage = |(seconds, point): &(f64, HistoryPoint)| seconds * point.up_edge_count;
    let best_coverage = samples.iter().map(get_coverage).fold(0.0, f64::max);
    let (mut sum, mut observer_count) = (HistoryPoint::default(), 0.0);
    for sample @ (seconds, point) in samples {
        let weight = seconds / length_seconds;
        sum.origin_sent_bytes_per_second += weight * point.origin_sent_bytes_per_second;
        sum.responses_per_second += weight * point.responses_per_second;
        sum.cut_responses_per_second += weight * point.cut_responses_per_second;
        sum.refusals_per_second += weight * point.refusals_per_second;
        // Every origin counts these two for the whole fleet. They may assign a heartbeat to different
        // minutes, so the maximum of the bytes would count it twice.
        sum.up_edge_count = sum.up_edge_count.max(point.up_edge_count);
        if get_coverage(sample) >= MIN_RELATIVE_COVERAGE * best_coverage {
            sum.delivered_bytes_per_second += weight * point.delivered_bytes_per_second;
            observer_count += 1.0;
        }
    }
    sum.delivered_bytes_per_second /= observer_count;
    sum
}

fn list_means(point: &mut HistoryPoint) -> [&mut f64; 5] {
    [
        &mut point.delivered_bytes_per_second,
        &mut point.origin_sent_bytes_per_second,
        &mut point.responses_per_second,
        &mut point.cut_responses_per_second,
        &mut point.refusals_per_second,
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
    fn minutes_add_up_to_the_bytes_and_responses_that_were_counted() {
        let mut history = RateHistory::default();
        // Origin a ends after 15 s, and b and c assign one download to different minutes.
        for (origin, unix_time, seconds, bytes, responses) in [
            ("a", 15, 15.0, 600.0, 60.0),
            ("b", 59, 60.0, 1200.0, 120.0),
            ("c", 59, 60.0, 600.0, 0.0),
            ("b", 119, 60.0, 0.0, 0.0),
            ("c", 119, 60.0, 600.0, 0.0),
        ] {
            let point = HistoryPoint {
                unix_time,
                delivered_bytes_per_second: bytes / seconds,
                responses_per_second: responses / seconds,
                up_edge_count: 1.0,
                ..HistoryPoint::default()
            };
            history.add_sample(origin, seconds, point);
        }
        let points = history.sum_origins().into_iter();
        let rates =
            points.map(|point| (point.delivered_bytes_per_second, point.responses_per_second));
        assert_eq!(Vec::from_iter(rates), [(15.0, 3.0), (5.0, 0.0)]);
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
            // 2 + 4 + 10 refusals in 2 s.
            assert_eq!(history.sum_origins(), [create_point(0, 8.0)]);
        }
    }
}
