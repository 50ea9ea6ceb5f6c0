//! Sizes a pipeline's window by its client's speed.
//!
//! A response that starts early hides the round trips for its tags and its fill behind the
//! responses ahead of it. But its version is chosen when it starts, so it must not start long
//! before it is delivered. The window is therefore a duration at the client's recent rate.

use std::time::{Duration, Instant};

use splitkey_link::frame::PIPELINE_WINDOW;

/// Several times a fill's latency across continents, because the waits for fills lower the rate.
const WINDOW_DURATION: Duration = Duration::from_secs(4);
const MAX_WINDOW: u64 = 64 << 20;

/// The bytes per second that a client is assumed to drain until its credits can tell.
const BURST_RATE: f64 = (64 << 20) as f64;
const MAX_BURST_LENGTH: u64 = 8 << 20;

/// Returns the bandwidth-delay product of a fast client that is `round_trip` from this origin.
pub(super) fn compute_burst_length(round_trip: Duration) -> u64 {
    MAX_BURST_LENGTH.min((BURST_RATE * round_trip.as_secs_f64()) as u64)
}

pub(super) struct PipelineWindow {
    /// Drained bytes, decaying exponentially with [`WINDOW_DURATION`] as the time constant.
    recent_length: f64,
    updated_at: Instant,
}

impl PipelineWindow {
    pub fn new(burst_length: u64, now: Instant) -> Self {
        Self {
            recent_length: burst_length as f64,
            updated_at: now,
        }
    }

    /// Records that `drained_length` more bytes were drained since the previous call.
    pub fn record_progress(&mut self, drained_length: u64, now: Instant) {
        let elapsed = now - std::mem::replace(&mut self.updated_at, now);
        self.recent_length = (self.recent_length + drained_length as f64)
            / (1.0 + elapsed.div_duration_f64(WINDOW_DURATION));
    }

    /// A response starts only when fewer undrained bytes than this are ahead of it.
    pub fn get_length(&self) -> u64 {
        (self.recent_length as u64).clamp(PIPELINE_WINDOW, MAX_WINDOW)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn window_is_four_seconds_of_the_recent_rate_within_its_bounds() {
        let mut now = Instant::now();
        let mut window = PipelineWindow::new(compute_burst_length(Duration::from_millis(100)), now);
        assert_eq!(window.get_length() >> 20, 6);
        for (mebibytes_per_second, expected_mebibytes) in [(0, 2), (5, 20), (50, 64), (0, 2)] {
            for _ in 0..400 {
                now += Duration::from_millis(125);
                window.record_progress((mebibytes_per_second << 20) / 8, now);
            }
            assert_eq!(window.get_length().div_ceil(1 << 20), expected_mebibytes);
        }
    }
}
