//! Concentrates light load on the first origins of a ranking that all edges share. Does no I/O.
//!
//! Requests that meet at one origin share its wake-ups, read barriers, memory cache and tags
//! (journal/concentration.md).

use std::time::{Duration, Instant};

/// The next origin gets connections once those before it have this utilization.
pub(super) const TARGET_UTILIZATION: f64 = 0.4;
/// The same for committed tag demand. An origin whose downloads have no reserves yet refuses more from
/// 0.57, and a release-day ramp adds 0.1 each second while the reports are on their way.
pub(super) const TARGET_TAG_UTILIZATION: f64 = 0.2;

/// The time constant of the mean count of connections.
const SURGE_TIME_CONSTANT: Duration = Duration::from_secs(2);
/// A count of connections above this multiple of its mean, plus [`SURGE_MARGIN`], is a surge.
const SURGE_FACTOR: f64 = 1.25;
/// One origin takes this many handshakes in 40 ms. With 16, daily bursts spread a third of light load.
const SURGE_MARGIN: f64 = 256.0;

/// Returns each origin's part of a full weight, from 0 to 1, for `utilizations` in rank order.
///
/// A weight must depend only on the sum of the utilizations up to its origin. That sum is the same
/// however the load is divided, so late reports cannot make the weights oscillate.
pub(super) fn compute_window(utilizations: impl Iterator<Item = f64>) -> impl Iterator<Item = f64> {
    (utilizations.enumerate()).scan(0.0, |sum, (index, utilization)| {
        *sum += utilization;
        Some(match index {
            0 => 1.0,
            _ => (*sum / TARGET_UTILIZATION - index as f64).clamp(0.0, 1.0),
        })
    })
}

/// Detects a burst of connections, which would be placed before any origin has reported its load.
pub(super) struct SurgeDetector {
    mean_count: f64,
    update_time: Instant,
}

impl SurgeDetector {
    pub fn new(now: Instant) -> Self {
        Self {
            mean_count: 0.0,
            update_time: now,
        }
    }

    /// Records the worker's `connection_count` at a new connection. Returns whether it is a surge.
    pub fn detect_surge(&mut self, connection_count: usize, now: Instant) -> bool {
        let elapsed = now - std::mem::replace(&mut self.update_time, now);
        let gain = elapsed.div_duration_f64(SURGE_TIME_CONSTANT).min(1.0);
        self.mean_count += gain * (connection_count as f64 - self.mean_count);
        connection_count as f64 > SURGE_FACTOR * self.mean_count + SURGE_MARGIN
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn window_follows_the_total_load_however_it_is_divided() {
        for (utilizations, expected_percentages) in [
            ([0.0, 0.0, 0.0, 0.0], [100, 0, 0, 0]),
            ([0.1, 0.1, 0.1, 0.1], [100, 0, 0, 0]),
            ([0.6, 0.0, 0.0, 0.0], [100, 50, 0, 0]),
            ([0.3, 0.3, 0.0, 0.0], [100, 50, 0, 0]),
            ([1.0, 0.0, 0.0, 0.0], [100, 100, 50, 0]),
            ([0.4, 0.4, 0.4, 0.4], [100; 4]),
        ] {
            let weights = compute_window(utilizations.into_iter());
            let percentages = Vec::from_iter(weights.map(|weight| (100.0 * weight).round() as u32));
            assert_eq!(percentages, expected_percentages, "{utilizations:?}");
        }
    }

    #[test]
    fn only_a_sudden_rise_of_the_connection_count_is_a_surge() {
        let start_time = Instant::now();
        let mut detector = SurgeDetector::new(start_time);
        let surge_count = (1..=1000).filter(|count| detector.detect_surge(*count, start_time));
        assert_eq!(surge_count.count(), 744);
        for step in 0..2000 {
            let now = start_time + Duration::from_millis(10 * step);
            let is_surge = detector.detect_surge(1000 + step as usize % 100, now);
            assert!(step < 400 || !is_surge, "step {step}");
        }
    }
}
