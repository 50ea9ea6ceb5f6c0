//! The last hour's rates, by minute of the wall clock, so that the origins' points can be added.

use std::{collections::BTreeMap, time::Instant};

use splitkey_admin_api::evidence::{Counts, HistoryPoint};

const MINUTE_SECONDS: u64 = 60;
const HOUR_SECONDS: u64 = 3600;

/// The increases since the previous sample, unless a field's name says otherwise.
#[derive(Default)]
pub struct Sample {
    pub sent_bytes: f64,
    pub delivered_bytes: f64,
    pub counts: Counts,
    pub total_refusal_count: u64,
    pub up_edge_count: usize,
}

#[derive(Default)]
pub struct History {
    /// The sampled seconds and the means, by the minute's start.
    minutes: BTreeMap<u64, (f64, HistoryPoint)>,
    /// The time and `total_refusal_count` of the previous sample.
    previous: Option<(Instant, u64)>,
}

impl History {
    pub fn add_sample(&mut self, now: Instant, unix_time: u64, sample: &Sample) {
        let Some((previous_time, previous_refusal_count)) =
            self.previous.replace((now, sample.total_refusal_count))
        else {
            return;
        };
        let start = unix_time - unix_time % MINUTE_SECONDS;
        // The clock may have been set back.
        (self.minutes).retain(|time, _| (*time..time + HOUR_SECONDS).contains(&start));
        let (seconds, point) = self.minutes.entry(start).or_default();
        let duration = (now - previous_time).as_secs_f64();
        let refusal_count = sample.total_refusal_count - previous_refusal_count;
        for (mean, increase) in [
            (
                &mut point.delivered_bytes_per_second,
                sample.delivered_bytes,
            ),
            (&mut point.origin_sent_bytes_per_second, sample.sent_bytes),
            (
                &mut point.responses_per_second,
                sample.counts.get_response_count() as f64,
            ),
            (
                &mut point.cut_responses_per_second,
                sample.counts.get_cut_count() as f64,
            ),
            (&mut point.refusals_per_second, refusal_count as f64),
            (
                &mut point.up_edge_count,
                sample.up_edge_count as f64 * duration,
            ),
        ] {
            *mean = (*mean * *seconds + increase) / (*seconds + duration);
        }
        *seconds += duration;
        point.unix_time = start;
    }

    pub fn list_points(&self) -> Vec<HistoryPoint> {
        self.minutes.values().map(|(_, point)| *point).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn history_has_the_means_of_the_last_sixty_minutes() {
        let (mut history, start) = (History::default(), Instant::now());
        for seconds in (0..=7210).step_by(2) {
            let sample = Sample {
                sent_bytes: (seconds / 60 * 2) as f64,
                total_refusal_count: seconds * 3,
                up_edge_count: 5,
                ..Sample::default()
            };
            history.add_sample(start + Duration::from_secs(seconds), seconds, &sample);
        }
        let points = history.list_points();
        assert_eq!((points.len(), points[0].unix_time), (60, 3660));
        let expected = HistoryPoint {
            unix_time: 7200,
            origin_sent_bytes_per_second: 120.0,
            refusals_per_second: 3.0,
            up_edge_count: 5.0,
            ..HistoryPoint::default()
        };
        assert_eq!(points[59], expected);
    }
}
