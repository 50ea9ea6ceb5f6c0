//! What downloads ask of the bulk threads, and what those can do.
//!
//! All lengths and rates here are weighted by [`get_cost`].

use std::{
    ops::{AddAssign, SubAssign},
    time::{Duration, Instant},
};

use splitkey_record::MacAlgorithm;

/// Downloads with more than this left to tag are admitted by their demand. Packages are shorter.
pub const LONG_DOWNLOAD_LENGTH: u64 = 64 << 20;
/// A download counts with at most 25 Mbit/s. A faster one takes what capacity is left, and must not
/// make its origin look full.
const MAX_COMMITTED_RATE: u64 = 3_125_000;
/// The rate assumed for a new download while no other has been measured: 10 Mbit/s.
const DEFAULT_RATE: u64 = 1_250_000;
const DEEP_RESERVE_SECONDS: u64 = 30;
/// Bytes per second of one thread, before any measurement.
const NOMINAL_THREAD_RATE: f64 = 6e9;
const SAMPLE_INTERVAL: Duration = Duration::from_millis(500);
const AVERAGING_TIME: Duration = Duration::from_secs(20);
const PEAK_DECAY_TIME: Duration = Duration::from_mins(10);
/// The measurement replaces the nominal rate once all threads were recently busy for this long,
/// which exceeds the time in which they first load an image into memory.
const MIN_BUSY_SECONDS: f64 = 5.0;
/// Replaces it for [`AVERAGING_TIME`] after tags were late, which disproves the nominal rate.
const MIN_LATE_BUSY_SECONDS: f64 = 0.1;

/// Returns the time that a MAC takes, relative to HMAC-SHA1.
pub(super) fn get_cost(algorithm: MacAlgorithm) -> u64 {
    match algorithm {
        MacAlgorithm::Sha1 => 1,
        MacAlgorithm::Sha256 => 2,
    }
}

/// A sum over downloads.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Commitment {
    measured_rate: u64,
    /// The sums of the costs of the downloads whose rates are known, and of the others.
    measured_cost: u64,
    unmeasured_cost: u64,
    /// The sum of the costs of the downloads below [`LONG_DOWNLOAD_LENGTH`].
    short_cost: u64,
    /// Bytes that are tagged and not drained.
    queued_length: u64,
}

impl Commitment {
    pub fn for_download(algorithm: MacAlgorithm, bytes_per_second: Option<u64>) -> Self {
        let cost = get_cost(algorithm);
        Self {
            measured_rate: cost * bytes_per_second.unwrap_or(0).min(MAX_COMMITTED_RATE),
            measured_cost: cost * u64::from(bytes_per_second.is_some()),
            unmeasured_cost: cost * u64::from(bytes_per_second.is_none()),
            ..Self::default()
        }
    }

    /// Adds the state of a single download.
    pub(super) fn with_lengths(self, queued_length: u64, untagged_length: u64) -> Self {
        let cost = self.measured_cost + self.unmeasured_cost;
        Self {
            short_cost: cost * u64::from(untagged_length <= LONG_DOWNLOAD_LENGTH),
            // The limit keeps a few long queues, or an edge's claims, from hiding empty ones.
            queued_length: (cost * queued_length).min(self.measured_rate * DEEP_RESERVE_SECONDS),
            ..self
        }
    }

    /// Whether refusing short downloads would free a noticeable part of the capacity.
    pub fn has_many_short_downloads(&self) -> bool {
        self.short_cost * 4 >= self.measured_cost + self.unmeasured_cost
    }

    /// Whether the rates of most downloads are still unknown.
    pub fn is_mostly_unmeasured(&self) -> bool {
        self.unmeasured_cost > self.measured_cost
    }

    /// Returns 1 if every download has tags for [`DEEP_RESERVE_SECONDS`], and 0 if none has any.
    pub fn get_reserve_fraction(&self) -> f64 {
        self.queued_length as f64
            / (self.get_bytes_per_second(self) * DEEP_RESERVE_SECONDS).max(1) as f64
    }

    /// Counts each unmeasured download with the mean rate of `population`.
    pub fn get_bytes_per_second(&self, population: &Self) -> u64 {
        let mean_rate = (population.measured_rate).checked_div(population.measured_cost);
        self.measured_rate + self.unmeasured_cost * mean_rate.unwrap_or(DEFAULT_RATE)
    }
}

impl AddAssign for Commitment {
    fn add_assign(&mut self, other: Self) {
        self.measured_rate += other.measured_rate;
        self.measured_cost += other.measured_cost;
        self.unmeasured_cost += other.unmeasured_cost;
        self.short_cost += other.short_cost;
        self.queued_length += other.queued_length;
    }
}

impl SubAssign for Commitment {
    fn sub_assign(&mut self, other: Self) {
        self.measured_rate -= other.measured_rate;
        self.measured_cost -= other.measured_cost;
        self.unmeasured_cost -= other.unmeasured_cost;
        self.short_cost -= other.short_cost;
        self.queued_length -= other.queued_length;
    }
}

/// In bytes per second.
#[derive(Clone, Copy, Default)]
pub struct Capacity {
    pub current: u64,
    /// The highest measurement of the last minutes, and at least `current`.
    pub peak: u64,
}

/// Divides the tagged bytes by the time that the threads were busy. That is wall time, so it
/// includes disk reads and the CPU time that workers and other programs take.
pub(super) struct CapacityMeter {
    thread_count: f64,
    sample_start_time: Option<Instant>,
    sample_length: u64,
    sample_busy_time: Duration,
    /// Decaying sums over the completed samples.
    total_length: f64,
    total_busy_seconds: f64,
    peak_rate: f64,
    /// When tags were last late.
    pub late_at: Option<Instant>,
}

impl CapacityMeter {
    pub fn new(thread_count: usize) -> Self {
        Self {
            thread_count: thread_count as f64,
            sample_start_time: None,
            sample_length: 0,
            sample_busy_time: Duration::ZERO,
            total_length: 0.0,
            total_busy_seconds: 0.0,
            peak_rate: 0.0,
            late_at: None,
        }
    }

    pub fn record_task(&mut self, length: u64, duration: Duration) {
        self.sample_length += length;
        // A pause of the process says nothing about its capacity afterwards.
        self.sample_busy_time += duration.min(SAMPLE_INTERVAL);
    }

    /// Includes the sample in progress.
    pub fn measure_capacity(&mut self, now: Instant) -> Capacity {
        let elapsed = now - *self.sample_start_time.get_or_insert(now);
        let decay = (-elapsed.div_duration_f64(AVERAGING_TIME)).exp();
        // Each of the two queues has `thread_count` threads, which share as many cores.
        let busy_time = self.sample_busy_time.div_f64(self.thread_count);
        let busy_seconds = self.total_busy_seconds * decay + busy_time.min(elapsed).as_secs_f64();
        let length = self.total_length * decay + self.sample_length as f64;
        if elapsed >= SAMPLE_INTERVAL {
            self.sample_start_time = Some(now);
            (self.total_busy_seconds, self.total_length) = (busy_seconds, length);
            (self.sample_busy_time, self.sample_length) = (Duration::ZERO, 0);
        }
        let nominal_rate = NOMINAL_THREAD_RATE * self.thread_count;
        let measured_rate = length.max(1.0) / busy_seconds.max(1e-9);
        let min_busy_seconds = match self.late_at {
            Some(time) if now < time + AVERAGING_TIME => MIN_LATE_BUSY_SECONDS,
            _ => MIN_BUSY_SECONDS,
        };
        let confidence = (busy_seconds / min_busy_seconds).min(1.0);
        let rate = nominal_rate * (measured_rate / nominal_rate).powf(confidence);
        if elapsed >= SAMPLE_INTERVAL && confidence == 1.0 {
            let decay = (-elapsed.div_duration_f64(PEAK_DECAY_TIME)).exp();
            self.peak_rate = rate + (self.peak_rate - rate).max(0.0) * decay;
        }
        Capacity {
            current: rate as u64,
            peak: self.peak_rate.max(rate) as u64,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn capacity_is_the_throughput_at_saturation_and_is_extrapolated_below_it() {
        let (mut meter, mut now) = (CapacityMeter::new(8), Instant::now());
        // The second row has both queues' threads busy on 8 cores.
        for (busy_thread_count, gigabytes_per_second, expected) in
            [(0, 0, 48), (16, 60, 60), (2, 20, 80), (8, 1, 1), (0, 0, 48)]
        {
            let mut capacity = 0;
            for _ in 0..300 {
                now += Duration::from_secs(1);
                for _ in 0..2 * busy_thread_count {
                    meter.record_task(
                        gigabytes_per_second * 500_000_000 / busy_thread_count,
                        SAMPLE_INTERVAL,
                    );
                }
                capacity = meter.measure_capacity(now).current;
            }
            assert_eq!((capacity as f64 / 1e9).round() as u64, expected);
        }
    }

    #[test]
    fn new_download_counts_at_once_with_the_mean_rate() {
        let mut total = Commitment::for_download(MacAlgorithm::Sha256, None);
        assert_eq!(total.get_bytes_per_second(&total), 2 * DEFAULT_RATE);
        total += Commitment::for_download(MacAlgorithm::Sha1, Some(1000));
        assert_eq!(total.get_bytes_per_second(&total), 3000);
        let unpaced = Commitment::for_download(MacAlgorithm::Sha256, Some(u64::MAX));
        assert_eq!(unpaced.get_bytes_per_second(&total), 2 * MAX_COMMITTED_RATE);
    }
}
