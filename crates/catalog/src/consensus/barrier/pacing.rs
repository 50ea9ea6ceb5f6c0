//! Chooses the shortest time between two rounds. No I/O and no clock.
//!
//! At a low rate few requests would share a round, so a wait would add latency and save little. The
//! interval therefore grows in proportion to the rate of requests (journal/fixed-costs.md).

use std::time::{Duration, Instant};

const SAMPLE_PERIOD: Duration = Duration::from_millis(64);
/// From this many requests per second, the configured interval applies in full.
const FULL_RATE: f64 = 12_000.0;

pub struct Pacing {
    sample_start_time: Instant,
    request_count: usize,
    rate: f64,
}

impl Pacing {
    pub fn new(now: Instant) -> Self {
        Self {
            sample_start_time: now,
            request_count: 0,
            rate: 0.0,
        }
    }

    pub fn record_requests(&mut self, request_count: usize, now: Instant) {
        self.request_count += request_count;
        let elapsed = now - self.sample_start_time;
        if elapsed >= SAMPLE_PERIOD {
            self.rate = std::mem::take(&mut self.request_count) as f64 / elapsed.as_secs_f64();
            self.sample_start_time = now;
        }
    }

    pub fn scale_interval(&self, max_interval: Duration) -> Duration {
        max_interval.mul_f64((self.rate / FULL_RATE).min(1.0))
    }
}
