//! Input moderation, which is to links what interrupt moderation is to a network card.
//!
//! A wake-up costs as much as several requests, so a worker whose connections would wake it more than
//! three times per interval reads its links only once per interval. A lone client is never delayed, and
//! neither is input for a saturated worker. journal/light-load.md has the measurements.
//!
//! The reads are at multiples of the interval in Unix time, so that an edge can collect its input for
//! several origins with one wake-up (journal/read-schedule.md). A wrong clock costs only that saving.

use std::time::{Duration, Instant};

use splitkey_link::frame::ReadTime;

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
    next_read_time: Instant,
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
            next_read_time: now,
            is_barrier_fast: false,
        }
    }

    /// Records a read of the links. `input_count` is the number of times that a frame belonged to
    /// another connection than the frame before it.
    pub fn record_read(&mut self, input_count: u32, unix_time: Duration, now: Instant) {
        let phase = unix_time.as_nanos().checked_rem(self.interval.as_nanos());
        self.next_read_time = now + self.interval - Duration::from_nanos(phase.unwrap_or(0) as u64);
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
        Some(self.next_read_time).filter(|time| self.is_active && now < *time)
    }

    /// Returns the answer, but for its `timestamp`, to a `Timestamp` frame that is read at `unix_time`.
    pub fn describe_read(&self, unix_time: Duration) -> ReadTime {
        let interval = u32::try_from(self.interval.as_micros()).ok();
        ReadTime {
            timestamp: 0,
            unix_time: unix_time.as_micros() as u64,
            interval: interval.filter(|_| self.is_active).unwrap_or(0),
        }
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

    #[test]
    fn reads_wait_for_a_multiple_of_the_interval_only_while_several_connections_share_one() {
        let mut now = Instant::now();
        let mut moderation = Moderation::new(INTERVAL, now);
        let mut disabled = Moderation::new(Duration::ZERO, now);
        let mut unix_time = Duration::from_micros(300);
        for (input_count, is_delayed) in [(0, false), (2, true), (1, false)] {
            for _ in 0..100 {
                now += Duration::from_millis(1);
                unix_time += Duration::from_millis(1);
                moderation.record_read(input_count, unix_time, now);
                disabled.record_read(100, unix_time, now);
            }
            let expected_time = now + Duration::from_micros(1700);
            assert_eq!(
                moderation.get_next_read_time(now),
                is_delayed.then_some(expected_time)
            );
            assert_eq!(moderation.get_next_read_time(expected_time), None);
            assert_eq!(
                moderation.describe_read(unix_time).interval,
                if is_delayed { 2000 } else { 0 }
            );
            assert_eq!(disabled.get_next_read_time(now), None);
        }
    }

    #[test]
    fn output_waits_only_for_nearby_origins() {
        let mut moderation = Moderation::new(INTERVAL, Instant::now());
        let now = Instant::now();
        moderation.is_active = true;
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
