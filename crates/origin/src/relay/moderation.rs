//! Input moderation, which is to links what interrupt moderation is to a network card.
//!
//! A wake-up costs as much as several requests, so a worker whose connections would wake it more than
//! three times per interval reads its links only once per interval. A lone client is never delayed, and
//! neither is input for a saturated worker. journal/light-load.md has the measurements.

use std::time::{Duration, Instant};

/// The rate of input is counted over this many intervals.
const INTERVALS_PER_SAMPLE: u32 = 8;
const MIN_INPUTS_PER_INTERVAL: u32 = 3;

/// Output waits this long for a barrier's responses, so that both share a write.
const MAX_OUTPUT_DELAY: Duration = Duration::from_millis(1);

pub(super) struct Moderation {
    interval: Duration,
    is_active: bool,
    sample_start_time: Instant,
    input_count: u32,
    read_time: Instant,
    /// Whether the last barrier took less than [`MAX_OUTPUT_DELAY`].
    is_barrier_fast: bool,
}

impl Moderation {
    /// An `interval` of zero disables moderation.
    pub fn new(interval: Duration, now: Instant) -> Self {
        Self {
            interval,
            is_active: false,
            sample_start_time: now,
            input_count: 0,
            read_time: now,
            is_barrier_fast: false,
        }
    }

    /// Records a read of the links. `input_count` is the number of times that a frame belonged to
    /// another connection than the frame before it.
    pub fn record_read(&mut self, input_count: u32, now: Instant) {
        self.read_time = now;
        self.input_count = self.input_count.saturating_add(input_count);
        let elapsed = now - self.sample_start_time;
        if elapsed >= self.interval * INTERVALS_PER_SAMPLE {
            self.is_active = (self.interval.saturating_mul(self.input_count))
                > elapsed.saturating_mul(MIN_INPUTS_PER_INTERVAL);
            (self.sample_start_time, self.input_count) = (now, 0);
        }
    }

    pub fn record_barrier_latency(&mut self, latency: Duration) {
        self.is_barrier_fast = latency < MAX_OUTPUT_DELAY;
    }

    /// Returns the time until which an idle worker ignores its links.
    pub fn get_next_read_time(&self, now: Instant) -> Option<Instant> {
        Some(self.read_time + self.interval).filter(|time| self.is_active && now < *time)
    }

    /// Returns the time until which output waits for the barrier that began at `barrier_start_time`.
    pub fn get_write_time(&self, barrier_start_time: Instant, now: Instant) -> Option<Instant> {
        Some(barrier_start_time + MAX_OUTPUT_DELAY)
            .filter(|time| self.is_active && self.is_barrier_fast && now < *time)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const INTERVAL: Duration = Duration::from_millis(2);

    /// Reads 100 times, 1 ms apart, and returns the delay of the next read.
    fn measure_delay(moderation: &mut Moderation, input_count: u32) -> Option<Duration> {
        for _ in 0..100 {
            moderation.record_read(input_count, moderation.read_time + Duration::from_millis(1));
        }
        let now = moderation.read_time;
        moderation.get_next_read_time(now).map(|time| time - now)
    }

    #[test]
    fn reads_are_delayed_only_while_several_connections_share_an_interval() {
        let mut moderation = Moderation::new(INTERVAL, Instant::now());
        assert_eq!(measure_delay(&mut moderation, 0), None);
        assert_eq!(measure_delay(&mut moderation, 2), Some(INTERVAL));
        assert_eq!(
            moderation.get_next_read_time(moderation.read_time + INTERVAL),
            None
        );
        assert_eq!(measure_delay(&mut moderation, 1), None);
        let mut disabled = Moderation::new(Duration::ZERO, Instant::now());
        assert_eq!(measure_delay(&mut disabled, 100), None);
    }

    #[test]
    fn output_waits_only_for_nearby_origins() {
        let mut moderation = Moderation::new(INTERVAL, Instant::now());
        measure_delay(&mut moderation, 10);
        let now = moderation.read_time;
        moderation.record_barrier_latency(Duration::from_micros(200));
        assert_eq!(
            moderation.get_write_time(now, now),
            Some(now + MAX_OUTPUT_DELAY)
        );
        assert_eq!(moderation.get_write_time(now, now + MAX_OUTPUT_DELAY), None);
        moderation.record_barrier_latency(Duration::from_millis(10));
        assert_eq!(moderation.get_write_time(now, now), None);
    }
}
