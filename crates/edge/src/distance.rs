//! The process's estimate of the round trip to each origin. The relay's pings and fill's probes both
//! feed it, and both choose origins by it. It also tells whether an origin is silent. Does no I/O and reads no clock.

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
/// An origin is silent once a probe has been unanswered for this time plus [`PROBE_ROUND_TRIP_COUNT`]
/// round trips, which cover a new connection's handshakes.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(1);
const PROBE_ROUND_TRIP_COUNT: u32 = 4;

#[derive(Clone, Default)]
pub struct OriginDistances(Arc<Mutex<HashMap<Endpoint, Arc<MinRoundTrip>>>>);

impl OriginDistances {
    pub(crate) fn get_estimator(&self, origin: &Endpoint) -> Arc<MinRoundTrip> {
        self.0.lock().entry(origin.clone()).or_default().clone()
    }

    /// Whether `origin` has answered neither an overdue probe nor any later ping or probe.
    pub(crate) fn is_silent(&self, origin: &Endpoint, now: Instant) -> bool {
        (self.0.lock().get(origin)).is_some_and(|estimator| estimator.is_silent(now))
    }

    /// Requests a probe of `origin`, unless it has answered within [`SILENCE_TIMEOUT`] or is known to be silent.
    pub(crate) fn check_liveness(&self, origin: &Endpoint, now: Instant) {
        let estimator = self.get_estimator(origin);
        let send_time = estimator.get_latest_send_time();
        if send_time.is_none_or(|time| now > time + SILENCE_TIMEOUT) && !estimator.is_silent(now) {
            estimator.probe_request.notify_waiters();
        }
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
    /// The start of the first probe after that.
    unanswered_probe_time: Mutex<Option<Instant>>,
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
        self.record_answer(now.checked_sub(sample).unwrap_or(now));
    }

    /// Records the answer to a request that was sent at `send_time`.
    pub fn record_answer(&self, send_time: Instant) {
        let mut latest_time = self.latest_send_time.lock();
        *latest_time = Some(send_time).max(*latest_time);
        (self.unanswered_probe_time.lock()).take_if(|time| *time <= send_time);
    }

    pub fn record_probe_start(&self, now: Instant) {
        self.unanswered_probe_time.lock().get_or_insert(now);
    }

    fn is_silent(&self, now: Instant) -> bool {
        let timeout =
            SILENCE_TIMEOUT + PROBE_ROUND_TRIP_COUNT * self.get_estimate().unwrap_or_default();
        (self.unanswered_probe_time.lock()).is_some_and(|time| now > time + timeout)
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
    fn origin_is_silent_from_an_overdue_probe_until_it_answers_a_later_ping() {
        let (distances, origin) = (OriginDistances::default(), Endpoint::default());
        let (estimator, start_time) = (distances.get_estimator(&origin), Instant::now());
        let get_time = |milliseconds| start_time + Duration::from_millis(milliseconds);
        estimator.record_probe_start(get_time(100));
        estimator.record_sample(Duration::from_millis(100), get_time(150));
        assert!(!distances.is_silent(&origin, get_time(1500)));
        estimator.record_probe_start(get_time(1501));
        assert!(distances.is_silent(&origin, get_time(1501)));
        estimator.record_sample(Duration::from_millis(100), get_time(60_000));
        assert!(!distances.is_silent(&origin, get_time(90_000)));
    }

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
