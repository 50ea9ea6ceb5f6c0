//! Sizes a client socket's limit on unsent bytes (`TCP_NOTSENT_LOWAT`) by its speed. Does no I/O.
//!
//! Large writes are cheaper, but thousands of slow clients with large buffers would exhaust
//! `net.ipv4.tcp_mem`, and the kernel would then drop packets of every connection.

use std::time::{Duration, Instant};

pub(super) const MIN_UNSENT_LENGTH: u32 = 64 << 10;
/// A socket is writable below half of its limit, so at this one a full write always fits.
pub(super) const MAX_UNSENT_LENGTH: u32 = 512 << 10;
/// The limit approaches what the client receives in this time.
const BUFFER_TIME: Duration = Duration::from_secs(1);

pub(super) struct UnsentLimit {
    length: u32,
    sample_start_time: Instant,
    sample_length: u32,
}

impl UnsentLimit {
    pub fn new(now: Instant) -> Self {
        Self {
            length: MIN_UNSENT_LENGTH,
            sample_start_time: now,
            sample_length: 0,
        }
    }

    /// Returns the length that a writable socket takes without passing the limit.
    pub fn get_write_length(&self) -> usize {
        self.length as usize / 2
    }

    /// Returns the new limit if it changes. A sample spans twice the limit, because the first half
    /// can enter the socket's buffer without reaching the client.
    pub fn record_write(
        &mut self,
        written_length: usize,
        get_time: impl FnOnce() -> Instant,
    ) -> Option<u32> {
        self.sample_length += written_length as u32;
        if self.sample_length < 2 * self.length {
            return None;
        }
        let now = get_time();
        let sample_time = now - std::mem::replace(&mut self.sample_start_time, now);
        let desired_length = f64::from(std::mem::take(&mut self.sample_length))
            * BUFFER_TIME.div_duration_f64(sample_time);
        let length = (desired_length as u32)
            .clamp(MIN_UNSENT_LENGTH, MAX_UNSENT_LENGTH.min(2 * self.length))
            .next_power_of_two();
        (std::mem::replace(&mut self.length, length) != length).then_some(length)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn limit_doubles_for_a_fast_client_and_drops_when_it_slows() {
        let mut now = Instant::now();
        let mut limit = UnsentLimit::new(now);
        for (bytes_per_second, expected_kibibytes) in [
            (30e3, vec![]),
            (f64::INFINITY, vec![128, 256, 512]),
            (1.25e6, vec![]),
            (30e3, vec![64]),
            (200e3, vec![128, 256]),
        ] {
            let mut kibibytes = Vec::new();
            for _ in 0..40 {
                let length = limit.get_write_length();
                now += Duration::from_secs_f64(length as f64 / bytes_per_second);
                kibibytes.extend(limit.record_write(length, || now).map(|limit| limit >> 10));
            }
            assert_eq!(kibibytes, expected_kibibytes, "at {bytes_per_second} B/s");
        }
    }
}
