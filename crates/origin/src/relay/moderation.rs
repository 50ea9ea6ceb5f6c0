//! Input moderation, which is to links what interrupt moderation is to a network card.
//!
//! A wake-up costs as much as several requests, so a worker whose connections would wake it more than
//! three times per interval reads its links only once per interval. The interval grows with the
//! origin's load, since at light load it saves little for its latency. A lone client is never delayed, and
//! neither is input for a saturated worker. journal/light-load.md and fixed-costs.md have the measurements.
//!
//! The reads are at multiples of the interval in Unix time, so that an edge can collect its input for
//! several origins with one wake-up (journal/read-schedule.md). A wrong clock costs only that saving.
//!
//! Below those rates, a worker whose edges are all distant pauses after each read, for a fraction of
//! their round trip (journal/daily-requests.md).

use std::time::{Duration, Instant};

use splitkey_link::frame::ReadTime;

const SAMPLE_PERIOD: Duration = Duration::from_millis(64);
/// From this many inputs per second at all workers together, the configured interval applies in full.
const FULL_RATE: f64 = 32_000.0;
/// Each interval divides the longer ones, so that origins with different intervals share read times.
const INTERVAL_FRACTIONS: [f64; 3] = [1.0, 0.5, 0.25];
const MIN_INPUTS_PER_INTERVAL: f64 = 3.0;

/// The mean wait of an input is half of a pause.
const PAUSES_PER_ROUND_TRIP: u32 = 5;
/// The timer of a shorter pause would cost more than it saves.
const MIN_PAUSE: Duration = Duration::from_millis(1);
/// A pause costs one wake-up itself.
const MIN_INPUTS_PER_PAUSE: f64 = 1.5;

/// Output waits this long for a barrier's responses, so that both share a write.
const MAX_OUTPUT_DELAY: Duration = Duration::from_millis(1);

pub(super) struct Moderation {
    max_interval: Duration,
    /// Zero while input is read at once.
    interval: Duration,
    /// Follows each read while `interval` is zero.
    pause: Duration,
    /// Of the nearest link that was read in this sample.
    round_trip: Duration,
    sample_start_time: Instant,
    input_count: u32,
    next_read_time: Instant,
    /// Whether the last barrier took less than [`MAX_OUTPUT_DELAY`].
    is_barrier_fast: bool,
}

impl Moderation {
    /// A `max_interval` of zero disables moderation.
    pub fn new(max_interval: Duration, now: Instant) -> Self {
        Self {
            max_interval,
            interval: Duration::ZERO,
            pause: Duration::ZERO,
            round_trip: Duration::MAX,
            sample_start_time: now,
            input_count: 0,
            next_read_time: now,
            is_barrier_fast: false,
        }
    }

    /// Records a read of the links. `input_count` is the number of times that a frame belonged to
    /// another connection than the frame before it, and `round_trip` is that of the nearest link.
    pub fn record_read(
        &mut self,
        input_count: u32,
        round_trip: Duration,
        active_worker_count: usize,
        unix_time: Duration,
        now: Instant,
    ) {
        self.input_count = self.input_count.saturating_add(input_count);
        self.round_trip = self.round_trip.min(round_trip);
        let max_pause = Some(
            self.max_interval
                .min(self.round_trip / PAUSES_PER_ROUND_TRIP),
        )
        .filter(|pause| *pause >= MIN_PAUSE);
        self.pause = self.pause.min(max_pause.unwrap_or_default());
        let elapsed = now - self.sample_start_time;
        if elapsed >= SAMPLE_PERIOD {
            let rate = f64::from(self.input_count) / elapsed.as_secs_f64();
            let fraction = rate * active_worker_count as f64 / FULL_RATE;
            let mut fractions = INTERVAL_FRACTIONS.into_iter();
            self.interval = (fractions.find(|step| *step <= fraction))
                .map(|step| self.max_interval.mul_f64(step))
                .filter(|interval| rate * interval.as_secs_f64() > MIN_INPUTS_PER_INTERVAL)
                .unwrap_or_default();
            self.pause = max_pause
                .filter(|pause| rate * pause.as_secs_f64() > MIN_INPUTS_PER_PAUSE)
                .filter(|_| self.interval.is_zero())
                .unwrap_or_default();
            (self.sample_start_time, self.input_count) = (now, 0);
            self.round_trip = round_trip;
        }
        let phase = unix_time.as_nanos().checked_rem(self.interval.as_nanos());
        self.next_read_time = phase.map_or(now + self.pause, |phase| {
            now + self.interval - Duration::from_nanos(phase as u64)
        });
    }

    /// Whether the worker pauses after each read, because its edges are distant.
    pub fn is_pausing(&self) -> bool {
        !self.pause.is_zero()
    }

    pub fn record_barrier_latency(&mut self, latency: Duration) {
        self.is_barrier_fast = latency < MAX_OUTPUT_DELAY;
    }

    /// Returns the time until which an idle worker ignores its links.
    pub fn get_next_read_time(&self, now: Instant) -> Option<Instant> {
        Some(self.next_read_time).filter(|time| now < *time)
    }

    /// Returns the answer, but for its `timestamp`, to a `Timestamp` frame that is read at `unix_time`.
    pub fn describe_read(&self, unix_time: Duration) -> ReadTime {
        let interval = u32::try_from(self.interval.as_micros()).ok();
        ReadTime {
            timestamp: 0,
            unix_time: unix_time.as_micros() as u64,
            interval: interval.unwrap_or(0),
        }
    }

    /// Returns the time until which output waits for the barrier that began at `barrier_start_time`.
    pub fn get_write_time(&self, barrier_start_time: Instant, now: Instant) -> Option<Instant> {
        Some(barrier_start_time + MAX_OUTPUT_DELAY)
            .filter(|_| !self.interval.is_zero() || self.is_pausing())
            .filter(|time| self.is_barrier_fast && now < *time)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MAX_INTERVAL: Duration = Duration::from_millis(4);

    #[test]
    fn reads_wait_for_a_multiple_of_an_interval_that_grows_with_the_input_rate() {
        let mut now = Instant::now();
        let mut moderation = Moderation::new(MAX_INTERVAL, now);
        let mut disabled = Moderation::new(Duration::ZERO, now);
        let mut unix_time = Duration::from_micros(300);
        // Inputs per millisecond, active workers, and the expected interval in microseconds.
        let cases = [
            (0, 1, 0),
            (2, 1, 0),
            (10, 1, 1000),
            (18, 1, 2000),
            (40, 1, 4000),
            (10, 4, 4000),
            (2, 4, 0),
        ];
        for (input_count, worker_count, interval) in cases {
            for _ in 0..200 {
                now += Duration::from_millis(1);
                unix_time += Duration::from_millis(1);
                moderation.record_read(input_count, Duration::ZERO, worker_count, unix_time, now);
                disabled.record_read(
                    100,
                    Duration::from_millis(100),
                    worker_count,
                    unix_time,
                    now,
                );
            }
            assert_eq!(moderation.describe_read(unix_time).interval, interval);
            let delay = interval
                .checked_sub(300)
                .map(|delay| Duration::from_micros(delay.into()));
            assert_eq!(
                moderation.get_next_read_time(now),
                delay.map(|delay| now + delay)
            );
            assert_eq!(
                moderation.get_next_read_time(now + delay.unwrap_or_default()),
                None
            );
            assert_eq!(disabled.get_next_read_time(now), None);
        }
    }

    #[test]
    fn worker_pauses_only_for_frequent_input_from_distant_edges() {
        let mut now = Instant::now();
        let mut moderation = Moderation::new(MAX_INTERVAL, now);
        // Inputs per millisecond, the round trip, and the expected pause, both in milliseconds.
        for (input_count, round_trip, pause) in [
            (0, 100, 0),
            (1, 100, 4),
            (1, 15, 3),
            (1, 6, 0),
            (3, 4, 0),
            (1, 20, 4),
        ] {
            for _ in 0..200 {
                now += Duration::from_millis(1);
                let round_trip = Duration::from_millis(round_trip);
                moderation.record_read(input_count, round_trip, 1, Duration::ZERO, now);
            }
            let expected_time = (pause > 0).then(|| now + Duration::from_millis(pause));
            assert_eq!(moderation.get_next_read_time(now), expected_time);
        }
        // One read from a near edge ends the pauses at once, and for the rest of the sample.
        for round_trip in [1, 100].map(Duration::from_millis) {
            moderation.record_read(1, round_trip, 1, Duration::ZERO, now);
            assert_eq!(moderation.get_next_read_time(now), None);
        }
    }

    #[test]
    fn output_waits_only_for_nearby_origins() {
        let mut moderation = Moderation::new(MAX_INTERVAL, Instant::now());
        let now = Instant::now();
        moderation.interval = MAX_INTERVAL;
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
