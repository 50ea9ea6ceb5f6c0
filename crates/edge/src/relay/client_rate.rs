//! Estimates a client's rate, and sizes its socket's limit on unsent bytes (`TCP_NOTSENT_LOWAT`) by
//! it. Does no I/O.
//!
//! Large writes are cheaper, but thousands of slow clients with large buffers would exhaust
//! `net.ipv4.tcp_mem`, and the kernel would then drop packets of every connection.

use std::time::{Duration, Instant};

pub(super) const MIN_UNSENT_LENGTH: u32 = 64 << 10;
/// A socket is writable below half of its limit, so at this one a full write always fits.
pub(super) const MAX_UNSENT_LENGTH: u32 = 512 << 10;
/// A worker's connections start with equal shares of this, before their rates are known.
const INITIAL_UNSENT_BUDGET: usize = 32 << 20;
/// The limit approaches what the client receives in this time.
const BUFFER_TIME: Duration = Duration::from_secs(1);
/// The rate is averaged over this time, which spans the pauses of clients that read in bursts.
const AVERAGING_TIME: Duration = Duration::from_secs(4);

pub(crate) struct ClientRate {
    unsent_limit: u32,
    has_initial_limit: bool,
    sample_start_time: Instant,
    sample_length: u32,
    /// Decaying sums over the completed samples.
    total_length: f64,
    total_seconds: f64,
}

impl ClientRate {
    pub fn new(now: Instant) -> Self {
        Self {
            unsent_limit: MIN_UNSENT_LENGTH,
            has_initial_limit: false,
            sample_start_time: now,
            sample_length: 0,
            total_length: 0.0,
            total_seconds: 1e-3,
        }
    }

    pub fn get_bytes_per_second(&self, now: Instant) -> f64 {
        let (length, seconds) = self.compute_totals(now);
        length / seconds
    }

    /// Returns the limit for the first bulk write of one of `connection_count` connections, once.
    pub fn take_initial_limit(&mut self, connection_count: usize) -> Option<u32> {
        if std::mem::replace(&mut self.has_initial_limit, true) {
            return None;
        }
        let share = MAX_UNSENT_LENGTH.min((INITIAL_UNSENT_BUDGET / connection_count) as u32);
        (share > self.unsent_limit).then(|| {
            self.unsent_limit = share;
            share
        })
    }

    /// Returns the length that a writable socket takes without passing the limit.
    pub fn get_write_length(&self) -> usize {
        self.unsent_limit as usize / 2
    }

    /// Returns the new limit on unsent bytes if it changes. A sample spans twice the limit, because
    /// the first half can enter the socket's buffer without reaching the client.
    pub fn record_write(&mut self, written_length: usize, now: Instant) -> Option<u32> {
        self.sample_length += written_length as u32;
        if self.sample_length < 2 * self.unsent_limit {
            return None;
        }
        (self.total_length, self.total_seconds) = self.compute_totals(now);
        (self.sample_length, self.sample_start_time) = (0, now);
        let limit = ((self.get_bytes_per_second(now) * BUFFER_TIME.as_secs_f64()) as u32)
            .clamp(
                MIN_UNSENT_LENGTH,
                MAX_UNSENT_LENGTH.min(2 * self.unsent_limit),
            )
            .next_power_of_two();
        (std::mem::replace(&mut self.unsent_limit, limit) != limit).then_some(limit)
    }

    /// Returns the decaying sums with the current sample.
    fn compute_totals(&self, now: Instant) -> (f64, f64) {
        let sample_time = now - self.sample_start_time;
        let decay = (-sample_time.div_duration_f64(AVERAGING_TIME)).exp();
        (
            self.total_length * decay + f64::from(self.sample_length),
            self.total_seconds * decay + sample_time.as_secs_f64(),
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn limit_doubles_for_a_fast_client_and_drops_when_it_slows() {
        let mut now = Instant::now();
        let mut rate = ClientRate::new(now);
        for (bytes_per_second, expected_kibibytes) in [
            (30e3, vec![]),
            (f64::INFINITY, vec![128, 256, 512]),
            (1.25e6, vec![]),
            (30e3, vec![64]),
            (200e3, vec![128, 256]),
        ] {
            let mut kibibytes = Vec::new();
            for _ in 0..40 {
                let length = rate.get_write_length();
                now += Duration::from_secs_f64(length as f64 / bytes_per_second);
                kibibytes.extend(rate.record_write(length, now).map(|limit| limit >> 10));
            }
            assert_eq!(kibibytes, expected_kibibytes, "at {bytes_per_second} B/s");
        }
    }

    #[test]
    fn initial_limit_is_a_share_of_the_budget_until_the_rate_is_known() {
        let now = Instant::now();
        for (connection_count, expected_limit) in
            [(1, Some(512 << 10)), (256, Some(128 << 10)), (5000, None)]
        {
            let mut rate = ClientRate::new(now);
            assert_eq!(rate.take_initial_limit(connection_count), expected_limit);
            let slow_limit = rate.record_write(1 << 20, now + Duration::from_secs(30));
            assert_eq!(slow_limit, expected_limit.and(Some(MIN_UNSENT_LENGTH)));
            assert_eq!(rate.take_initial_limit(1), None);
        }
    }

    #[test]
    fn rate_spans_the_pauses_between_bursts_and_falls_during_a_stall() {
        let mut now = Instant::now();
        let mut rate = ClientRate::new(now);
        for _ in 0..10 {
            (0..8).for_each(|_| _ = rate.record_write(250_000, now));
            now += Duration::from_secs(2);
        }
        assert!((0.7e6..1.3e6).contains(&rate.get_bytes_per_second(now)));
        assert!(rate.get_bytes_per_second(now + Duration::from_secs(30)) < 50e3);
    }
}
