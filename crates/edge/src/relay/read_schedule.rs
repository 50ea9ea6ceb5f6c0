//! Predicts when an origin reads a link. Does no I/O.
//!
//! A busy origin reads its links once per interval. Until shortly before a read, an edge can therefore
//! leave its clients' input in their sockets without delaying any response, and then collect all of it
//! with one wake-up and one write. journal/read-schedule.md has the measurements.

use std::{
    collections::VecDeque,
    ops::RangeInclusive,
    time::{Duration, Instant},
};

use splitkey_link::frame::ReadTime;

const MIN_SAMPLE_COUNT: usize = 8;
const MAX_SAMPLE_COUNT: usize = 32;
/// Clocks whose rates differ by 50 ppm drift apart by 0.1 ms in this time.
const MAX_GAP_MICROSECONDS: u64 = 2_000_000;

pub(super) struct ReadSchedule {
    /// The time of timestamp 0.
    epoch: Instant,
    /// In microseconds, like `samples` and `offset`.
    interval: u32,
    /// Whether the origin used `interval` at the latest sample.
    is_active: bool,
    last_timestamp: u64,
    /// The origin's time of a read minus the timestamp that it read. That is the offset, plus a wait
    /// that is uniformly distributed over the interval.
    samples: VecDeque<i128>,
    /// Bounds of the difference of the two clocks plus the network delay.
    offset: Option<RangeInclusive<i128>>,
}

impl ReadSchedule {
    pub fn new(now: Instant) -> Self {
        Self {
            epoch: now,
            interval: 0,
            is_active: false,
            last_timestamp: 0,
            samples: VecDeque::new(),
            offset: None,
        }
    }

    pub fn get_timestamp(&self, now: Instant) -> u64 {
        (now - self.epoch).as_micros() as u64
    }

    /// Allows no slack until the next sample.
    pub fn suspend_predictions(&mut self) {
        self.is_active = false;
    }

    pub fn record_sample(&mut self, time: ReadTime) {
        self.is_active = time.interval > 0;
        if !self.is_active {
            return;
        }
        if self.interval != time.interval
            || self.last_timestamp.abs_diff(time.timestamp) > MAX_GAP_MICROSECONDS
        {
            self.samples.clear();
        }
        (self.interval, self.last_timestamp) = (time.interval, time.timestamp);
        self.samples.truncate(MAX_SAMPLE_COUNT - 1);
        (self.samples).push_front(i128::from(time.unix_time) - i128::from(time.timestamp));
        let mut samples = Vec::from_iter(self.samples.iter().copied());
        samples.sort_unstable();
        // The two ends of the distribution give the same offset, unless the delay varies or the origin
        // reads early or late. The largest eighth are taken for outliers.
        let from_shortest = samples[0];
        let from_longest = samples[samples.len() * 7 / 8] - i128::from(self.interval) * 7 / 8;
        self.offset = (samples.len() >= MIN_SAMPLE_COUNT)
            .then(|| from_shortest.min(from_longest)..=from_shortest.max(from_longest));
    }

    /// Returns how long a frame can wait, and still reach the same read as one that is sent `now`.
    pub fn get_slack(&self, now: Instant) -> Duration {
        let Some(offset) = self.offset.as_ref().filter(|_| self.is_active) else {
            return Duration::ZERO;
        };
        let interval = i128::from(self.interval);
        let earliest_arrival = i128::from(self.get_timestamp(now)) + offset.start();
        let wait = interval - earliest_arrival.rem_euclid(interval);
        Duration::from_micros((wait - (offset.end() - offset.start())).max(0) as u64)
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::SmallRng};

    use super::*;
    use crate::relay::engine::TIMESTAMP_INTERVAL;

    const INTERVAL: u64 = 4000;
    /// The origin's clock, plus a delay of 50.7 ms.
    const OFFSET: u64 = 1_800_000_000_050_700;

    /// Returns the slack in microseconds at each phase of the interval, with its timestamp.
    fn measure_slacks(interval: u32, mut get_read_time: impl FnMut(u64) -> u64) -> Vec<(u64, u64)> {
        let start_time = Instant::now();
        let mut schedule = ReadSchedule::new(start_time);
        for index in 0..100 {
            let timestamp = schedule.get_timestamp(start_time + index * TIMESTAMP_INTERVAL);
            schedule.record_sample(ReadTime {
                timestamp,
                unix_time: get_read_time(timestamp + OFFSET),
                interval: if index < 99 {
                    INTERVAL as u32
                } else {
                    interval
                },
            });
        }
        Vec::from_iter((7_000_000..7_000_000 + INTERVAL).map(|timestamp| {
            let slack = schedule.get_slack(start_time + Duration::from_micros(timestamp));
            (timestamp, slack.as_micros() as u64)
        }))
    }

    fn find_max_slack(slacks: &[(u64, u64)]) -> u64 {
        slacks.iter().map(|(_, slack)| *slack).max().unwrap()
    }

    #[test]
    fn frame_that_waits_for_its_slack_reaches_the_same_read() {
        // A busy origin goes on reading after the multiple of the interval.
        for (busy_time, min_slack) in [(0, 3700), (1500, 2200)] {
            let get_read_time = |arrival: u64| match arrival % INTERVAL < busy_time {
                true => arrival,
                false => arrival.next_multiple_of(INTERVAL),
            };
            let slacks = measure_slacks(INTERVAL as u32, get_read_time);
            let delayed = slacks.iter().filter(|(timestamp, slack)| {
                get_read_time(timestamp + slack + OFFSET) != get_read_time(timestamp + OFFSET)
            });
            assert!(delayed.count() <= slacks.len() / 32);
            assert!(find_max_slack(&slacks) >= min_slack);
        }
    }

    #[test]
    fn there_is_no_slack_with_jitter_or_once_the_origin_reads_at_once() {
        let mut random = SmallRng::seed_from_u64(1);
        let add_jitter =
            |arrival: u64| (arrival + random.random_range(0..20_000)).next_multiple_of(INTERVAL);
        let add_extreme_jitter = |arrival: u64| arrival / 8 % 2 * u64::MAX;
        for slacks in [
            measure_slacks(INTERVAL as u32, add_jitter),
            measure_slacks(INTERVAL as u32, add_extreme_jitter),
            measure_slacks(0, |arrival| arrival.next_multiple_of(INTERVAL)),
        ] {
            assert_eq!(find_max_slack(&slacks), 0);
        }
    }
}
