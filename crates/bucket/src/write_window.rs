//! Limits the bytes in an origin's concurrent PUTs to what its link completes well within their timeout. The
//! library reports no progress of a request's body, so the requests that have lately ended decide. No I/O.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use crate::layout::MAX_PART_SIZE;

/// A smaller request does not wait for the window.
pub(crate) const MIN_LIMITED_SIZE: u64 = 128 << 10;
/// The window has what the link has carried in this time, and [`BASE_SIZE`].
const RATE_INTERVAL: Duration = Duration::from_secs(10);
const BASE_SIZE: u64 = 4 * MAX_PART_SIZE;

#[derive(Default)]
pub(crate) struct WriteWindow {
    running_size: u64,
    /// The end of each recent request, with the bytes that it sent in the [`RATE_INTERVAL`] before that.
    completions: VecDeque<(Instant, u64)>,
    completed_size: u64,
    /// From a timeout until a prompt request, the window lacks [`BASE_SIZE`].
    is_reduced: bool,
    /// Requests that wait fail when this changes, or an outage would cost each of them a timeout in turn.
    pub outage_count: u64,
    last_success_at: Option<Instant>,
}

impl WriteWindow {
    pub fn has_room(&self, size: u64) -> bool {
        let base_size = BASE_SIZE * u64::from(!self.is_reduced);
        self.running_size == 0 || self.running_size + size <= base_size + self.completed_size
    }

    pub fn start_request(&mut self, size: u64, now: Instant) {
        self.running_size += size;
        self.expire_completions(now);
    }

    /// Must follow each request, also a cancelled one.
    pub fn end_request(&mut self, size: u64) {
        self.running_size -= size;
    }

    pub fn record_success(&mut self, size: u64, duration: Duration, now: Instant) {
        let fraction = RATE_INTERVAL.div_duration_f64(duration).min(1.0);
        let size = (size as f64 * fraction) as u64;
        self.completions.push_back((now, size));
        self.completed_size += size;
        self.last_success_at = Some(now);
        self.is_reduced &= duration > RATE_INTERVAL;
        self.expire_completions(now);
    }

    /// Returns whether another request has succeeded since `started_at`. The link then works, and has only
    /// starved or lost this one.
    pub fn record_timeout(&mut self, started_at: Instant) -> bool {
        let has_progress = self.last_success_at > Some(started_at);
        self.is_reduced = true;
        self.outage_count += u64::from(!has_progress);
        has_progress
    }

    fn expire_completions(&mut self, now: Instant) {
        let has_expired = |(time, _): &mut (Instant, u64)| *time + RATE_INTERVAL < now;
        while let Some((_, size)) = self.completions.pop_front_if(has_expired) {
            self.completed_size -= size;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Fills the window, and completes its requests together over a link of `rate` bytes per second. Returns
    /// their number and duration.
    fn run_round(window: &mut WriteWindow, now: &mut Instant, rate: f64) -> (u64, Duration) {
        let mut count = 0;
        while count < 128 && window.has_room(MAX_PART_SIZE) {
            window.start_request(MAX_PART_SIZE, *now);
            count += 1;
        }
        let duration = Duration::from_secs_f64(0.05 + (count * MAX_PART_SIZE) as f64 / rate);
        *now += duration;
        for _ in 0..count {
            window.record_success(MAX_PART_SIZE, duration, *now);
            window.end_request(MAX_PART_SIZE);
        }
        (count, duration)
    }

    #[test]
    fn window_follows_the_rate_of_the_link() {
        let (mut window, mut now) = (WriteWindow::default(), Instant::now());
        for rate in [1e6, 5e6, 5e7, 2e7] {
            let rounds = [(); 20].map(|()| run_round(&mut window, &mut now, rate));
            assert!(
                rounds.iter().all(|(_, duration)| duration.as_secs() < 45),
                "{rounds:?}"
            );
        }
        let mut window = WriteWindow::default();
        let counts = [(); 6].map(|()| run_round(&mut window, &mut now, 1e9).0);
        assert_eq!(counts, [4, 8, 16, 32, 64, 128]);
    }

    #[test]
    fn timeout_leaves_one_request_on_a_slow_link() {
        let (mut window, mut now) = (WriteWindow::default(), Instant::now());
        assert!(!window.record_timeout(now));
        assert_eq!(
            [(); 3].map(|()| run_round(&mut window, &mut now, 3e5).0),
            [1; 3]
        );
        assert_eq!(
            [(); 2].map(|()| run_round(&mut window, &mut now, 1e9).0),
            [1, 5]
        );
    }
}
