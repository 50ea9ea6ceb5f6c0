//! Input moderation, which is to links what interrupt moderation is to a network card.
//!
//! A wake-up costs as much as several requests, so a worker whose connections would wake it more than
//! three times per interval reads its links only once per interval. A lone client is never delayed, and
//! neither is input for a saturated worker. journal/light-load.md has the measurements.

use std::time::{Duration, Instant};

/// The rate of input is counted over this many intervals.
const INTERVALS_PER_SAMPLE: u32 = 8;
const MIN_INPUTS_PER_INTERVAL: u32 = 3;

pub(super) struct Moderation {
    interval: Duration,
    is_active: bool,
    sample_start_time: Instant,
    input_count: u32,
    read_time: Instant,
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

    /// Returns the time until which an idle worker ignores its links.
    pub fn get_next_read_time(&self, now: Instant) -> Option<Instant> {
        Some(self.read_time + self.interval).filter(|time| self.is_active && now < *time)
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
}
