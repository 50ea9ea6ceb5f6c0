//! A token bucket that callers may overdraw.

use std::time::{Duration, Instant};

/// A sustained rate of events, and how many may occur at once after a pause.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Rate {
    pub per_second: u32,
    pub burst: u32,
}

impl Rate {
    pub const fn new(per_second: u32, burst: u32) -> Self {
        assert!(per_second > 0 && burst > 0);
        Self { per_second, burst }
    }
}

/// The generic cell rate algorithm.
#[derive(Clone, Copy)]
pub struct RateLimiter {
    rate: Rate,
    /// When the events so far will have been paid for.
    full_at: Instant,
}

impl RateLimiter {
    pub fn new(rate: Rate, now: Instant) -> Self {
        Self { rate, full_at: now }
    }

    /// Returns the time until another event is within the rate.
    pub fn get_delay(&self, now: Instant) -> Duration {
        let tolerance = self.get_interval() * (self.rate.burst - 1);
        self.full_at.saturating_duration_since(now + tolerance)
    }

    /// Records an event, even beyond the rate.
    pub fn record_event(&mut self, now: Instant) {
        self.full_at = self.full_at.max(now) + self.get_interval();
    }

    /// Records an event if it is within the rate.
    pub fn try_record_event(&mut self, now: Instant) -> bool {
        let is_allowed = self.get_delay(now).is_zero();
        if is_allowed {
            self.record_event(now);
        }
        is_allowed
    }

    fn get_interval(&self) -> Duration {
        Duration::from_secs(1) / self.rate.per_second
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn burst_is_followed_by_the_rate_and_an_excess_delays_later_events() {
        let start = Instant::now();
        let mut limiter = RateLimiter::new(Rate::new(10, 5), start);
        let mut count_allowed = |now| (0..100).filter(|_| limiter.try_record_event(now)).count();
        let counts =
            [0, 200, 60_000].map(|time| count_allowed(start + Duration::from_millis(time)));
        assert_eq!(counts, [5, 2, 5]);
        let now = start + Duration::from_secs(60);
        (0..9).for_each(|_| limiter.record_event(now));
        assert_eq!(limiter.get_delay(now), Duration::from_secs(1));
    }
}
