//! The last minute's requests and refusals.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use serde::{Deserialize, Serialize};
use splitkey_admin_api::health::{EdgeRefusals, RequestSample};

use super::window::SampleWindow;

#[derive(Default, Serialize, Deserialize)]
pub struct RecentRequests {
    #[serde(skip)]
    totals: RequestSample,
    /// Without zero entries.
    increases: SampleWindow<RequestSample>,
}

impl RecentRequests {
    /// Returns the number of refusals since the previous call. An edge's first count adds nothing,
    /// and neither does one that a restart has reset.
    pub fn record_totals(&mut self, now: Instant, totals: RequestSample) -> u64 {
        let previous = std::mem::replace(&mut self.totals, totals);
        let counts = &self.totals.counts;
        let mut increase = RequestSample::default();
        increase.counts.requests = counts.requests - previous.counts.requests;
        increase.counts.refused_requests =
            counts.refused_requests - previous.counts.refused_requests;
        let reasons = &mut increase.counts.refusals_by_reason;
        for (reason, total) in &counts.refusals_by_reason {
            let count = total - previous.counts.refusals_by_reason.get(reason).unwrap_or(&0);
            reasons.extend((count > 0).then(|| (reason.clone(), count)));
        }
        let refusal_count = reasons.values().sum();
        for (name, total) in &self.totals.edges {
            let previous = previous.edges.get(name);
            let counts = EdgeRefusals {
                by_origins: total.by_origins - previous.map_or(0, |counts| counts.by_origins),
                by_edge: previous.map_or(0, |counts| total.by_edge.saturating_sub(counts.by_edge)),
            };
            if counts != EdgeRefusals::default() {
                increase.edges.insert(name.clone(), counts);
            }
        }
        self.increases.add_sample(now, increase);
        refusal_count
    }

    pub fn sum_increases(&self, period: Duration) -> RequestSample {
        let samples = self.increases.iterate_samples(period);
        let mut edges = BTreeMap::<String, EdgeRefusals>::new();
        for (name, counts) in samples.clone().flat_map(|sample| &sample.edges) {
            let sum = edges.entry(name.clone()).or_default();
            sum.by_origins += counts.by_origins;
            sum.by_edge = sum.by_edge.saturating_add(counts.by_edge);
        }
        let counts = samples.map(|sample| &sample.counts).sum();
        RequestSample { counts, edges }
    }
}

#[cfg(test)]
mod tests {
    use splitkey_admin_api::health::RequestCounts;

    use super::{super::window::AVERAGING_PERIOD, *};

    fn create_sample(count: u64, by_edge: u64) -> RequestSample {
        let refusals = EdgeRefusals {
            by_origins: count,
            by_edge,
        };
        RequestSample {
            counts: RequestCounts {
                requests: 2 * count,
                refused_requests: count,
                refusals_by_reason: [("uplink".into(), count)].into(),
            },
            edges: [("edge".into(), refusals)].into(),
        }
    }

    #[test]
    fn refusals_expire_after_a_minute_and_an_edge_may_claim_any_count() {
        let (mut recent, start) = (RecentRequests::default(), Instant::now());
        for (seconds, totals, expected) in [
            (0, create_sample(5, 900), create_sample(5, 0)),
            (10, create_sample(6, 903), create_sample(6, 3)),
            (20, create_sample(6, 0), create_sample(6, 3)),
            (60, create_sample(8, u64::MAX), create_sample(3, u64::MAX)),
            (120, create_sample(8, u64::MAX), RequestSample::default()),
        ] {
            recent.record_totals(start + Duration::from_secs(seconds), totals);
            assert_eq!(
                recent.sum_increases(AVERAGING_PERIOD),
                expected,
                "at {seconds} s"
            );
        }
    }
}
