//! Recent rates of the bytes that this origin sends and that the fleet delivers.

use std::{collections::HashMap, time::Instant};

use serde::{Deserialize, Serialize};
use splitkey_admin_api::report::TrafficRates;

use super::window::{AVERAGING_PERIOD, SampleWindow};

#[derive(Default, Serialize, Deserialize)]
struct Interval {
    sent_bytes: f64,
    delivered_bytes: f64,
}

#[derive(Default, Serialize, Deserialize)]
pub struct RecentTraffic {
    intervals: SampleWindow<Interval>,
    #[serde(skip)]
    origin_counter: u64,
    #[serde(skip)]
    edge_counters: HashMap<String, u64>,
}

impl RecentTraffic {
    /// Takes this origin's and each edge's cumulative count of sent bytes. The first count of an
    /// edge adds nothing, and neither does one that a restart has reset. Returns the
    /// increases of the origin's count and of the edges' sum.
    pub fn record_counters(
        &mut self,
        now: Instant,
        origin_counter: u64,
        edge_counters: HashMap<String, u64>,
    ) -> (f64, f64) {
        let increases = (edge_counters.iter())
            .filter_map(|(name, counter)| counter.checked_sub(*self.edge_counters.get(name)?));
        let sent_bytes = (origin_counter - self.origin_counter) as f64;
        let delivered_bytes = increases.fold(0.0, |sum, increase| sum + increase as f64);
        self.intervals.add_sample(
            now,
            Interval {
                sent_bytes,
                delivered_bytes,
            },
        );
        (self.origin_counter, self.edge_counters) = (origin_counter, edge_counters);
        (sent_bytes, delivered_bytes)
    }

    /// Returns the means over the whole [`AVERAGING_PERIOD`], so that the rates of origins with different
    /// start times can be added.
    pub fn get_rates(&self) -> TrafficRates {
        let mut rates = TrafficRates::default();
        for interval in self.intervals.iterate_samples(AVERAGING_PERIOD) {
            rates.sent_bytes_per_second += interval.sent_bytes / AVERAGING_PERIOD.as_secs_f64();
            rates.delivered_bytes_per_second +=
                interval.delivered_bytes / AVERAGING_PERIOD.as_secs_f64();
        }
        rates
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn rates_skip_first_counts_resets_and_old_intervals() {
        let (mut traffic, start) = (RecentTraffic::default(), Instant::now());
        let mut record_counters = |seconds, origin_counter, edge_counter| {
            let edge_counters = [("edge".to_owned(), edge_counter)].into();
            traffic.record_counters(
                start + Duration::from_secs(seconds),
                origin_counter,
                edge_counters,
            );
            let rates = traffic.get_rates();
            (
                rates.sent_bytes_per_second,
                rates.delivered_bytes_per_second,
            )
        };
        assert_eq!(record_counters(0, 0, 1_000_000), (0.0, 0.0));
        assert_eq!(record_counters(10, 60, 1_006_000), (1.0, 100.0));
        assert_eq!(record_counters(20, 60, 0), (1.0, 100.0));
        assert_eq!(record_counters(30, 180, 600), (3.0, 110.0));
        assert_eq!(record_counters(75, 180, 600), (2.0, 10.0));
    }
}
