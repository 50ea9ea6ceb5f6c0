//! The smoothed time from a request to its first verified chunk, and its variance, as in RFC 6298.

use std::time::Duration;

/// Limit of samples and of the timeout.
pub(super) const MAX_TIMEOUT: Duration = Duration::from_secs(4);

pub(super) struct RoundTripEstimator {
    smoothed: Duration,
    variance: Duration,
}

impl Default for RoundTripEstimator {
    /// A timeout of 1 s covers TCP and TLS handshakes and slow start over wide-area paths.
    fn default() -> Self {
        Self {
            smoothed: Duration::from_millis(320),
            variance: Duration::from_millis(170),
        }
    }
}

impl RoundTripEstimator {
    /// The variance falls more slowly than it rises, because a run of hits at a peer says nothing
    /// about its next miss.
    pub fn record_sample(&mut self, sample: Duration) {
        let sample = sample.min(MAX_TIMEOUT);
        let deviation = sample.abs_diff(self.smoothed);
        let divisor = if deviation > self.variance { 4 } else { 16 };
        self.variance = (self.variance * (divisor - 1) + deviation) / divisor;
        self.smoothed = (self.smoothed * 7 + sample) / 8;
    }

    /// Records that a round trip takes at least `lower_bound`.
    pub fn record_lower_bound(&mut self, lower_bound: Duration) {
        if lower_bound > self.smoothed {
            self.record_sample(lower_bound);
        }
    }

    pub fn get_timeout(&self) -> Duration {
        (self.smoothed + 4 * self.variance).min(MAX_TIMEOUT)
    }
}
