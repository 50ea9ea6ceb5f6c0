//! The process's estimate of the round trip to each origin. The relay's pings and fill's probes both
//! feed it, and both choose origins by it. Does no I/O and reads no clock.

use std::{
    collections::HashMap,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use splitkey_link::Endpoint;
use tokio::sync::Notify;

/// The estimate is the least sample of the current interval and the previous one, so that it follows a
/// change of route but not queueing, a lost packet or a busy thread.
const SAMPLE_INTERVAL: Duration = Duration::from_secs(30);

#[derive(Clone, Default)]
pub struct OriginDistances(Arc<Mutex<HashMap<Endpoint, Arc<MinRoundTrip>>>>);

impl OriginDistances {
    pub(crate) fn get_estimator(&self, origin: &Endpoint) -> Arc<MinRoundTrip> {
        self.0.lock().entry(origin.clone()).or_default().clone()
    }
}

#[derive(Default)]
pub(crate) struct MinRoundTrip {
    /// 0 before the first sample. Workers read it on every turn.
    nanoseconds: AtomicU64,
    /// The start and the least sample of the current interval.
    interval: Mutex<Option<(Instant, Duration)>>,
    /// When the latest answered ping or probe was sent.
    latest_send_time: Mutex<Option<Instant>>,
    /// Makes fill send its next probe at once, unless one is in progress.
    pub probe_request: Notify,
}

impl MinRoundTrip {
    pub fn record_sample(&self, sample: Duration, now: Instant) {
        let mut interval = self.interval.lock();
        let (start_time, least_sample) = interval.get_or_insert((now, sample));
        let mut estimate = self.get_estimate().unwrap_or(sample);
        if now >= *start_time + SAMPLE_INTERVAL {
            (estimate, *start_time, *least_sample) = (*least_sample, now, sample);
        }
        *least_sample = sample.min(*least_sample);
        let nanoseconds = estimate.min(sample).as_nanos() as u64;
        self.nanoseconds.store(nanoseconds.max(1), Relaxed);
        let mut send_time = self.latest_send_time.lock();
        *send_time = now.checked_sub(sample).max(*send_time);
    }

    pub fn get_latest_send_time(&self) -> Option<Instant> {
        *self.latest_send_time.lock()
    }

    pub fn get_estimate(&self) -> Option<Duration> {
        let nanoseconds = self.nanoseconds.load(Relaxed);
        (nanoseconds > 0).then(|| Duration::from_nanos(nanoseconds))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn estimate_is_shared_and_ignores_slow_samples_but_follows_a_longer_route() {
        let (distances, start_time) = (OriginDistances::default(), Instant::now());
        let get_estimator = || distances.get_estimator(&Endpoint::default());
        assert_eq!(get_estimator().get_estimate(), None);
        for (second, sample, expected_estimate) in [
            (0, 21, 21),
            (1, 300, 21),
            (2, 20, 20),
            (30, 95, 20),
            (59, 90, 20),
            (60, 300, 90),
        ] {
            let now = start_time + Duration::from_secs(second);
            get_estimator().record_sample(Duration::from_millis(sample), now);
            let estimate = get_estimator().get_estimate();
            assert_eq!(estimate, Some(Duration::from_millis(expected_estimate)));
        }
    }
}
