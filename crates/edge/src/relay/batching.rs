//! Decides when a worker lets events accumulate, as interrupt moderation does. Does no I/O.

use std::time::{Duration, Instant};

/// A pause costs one wake-up itself, so it must be expected to collect this many events.
const MIN_BATCH_SIZE: f32 = 1.5;
/// The event rate is averaged over this many delays.
const AVERAGED_DELAY_COUNT: f32 = 32.0;

pub(super) struct Batching {
    delay: Duration,
    /// Events per `delay`.
    event_rate: f32,
    turn_time: Instant,
}

impl Batching {
    pub fn new(delay: Duration, now: Instant) -> Self {
        Self {
            delay,
            event_rate: 0.0,
            turn_time: now,
        }
    }

    /// Records a turn that began at `now`, and returns the earliest time for the next.
    pub fn record_turn(&mut self, event_count: usize, now: Instant) -> Option<Instant> {
        if self.delay.is_zero() {
            return None;
        }
        let elapsed = now - std::mem::replace(&mut self.turn_time, now);
        let decay = (-elapsed.div_duration_f32(self.delay) / AVERAGED_DELAY_COUNT).exp();
        self.event_rate = self.event_rate * decay + event_count as f32 / AVERAGED_DELAY_COUNT;
        (event_count > 0 && self.event_rate >= MIN_BATCH_SIZE).then(|| now + self.delay)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn worker_pauses_only_while_events_are_frequent() {
        let (delay, mut now) = (Duration::from_millis(1), Instant::now());
        let mut batching = Batching::new(delay, now);
        for (microseconds, event_count, is_paused) in [
            (1000, 1, false),
            (300, 1, true),
            (1000, 3, true),
            (5000, 3, false),
        ] {
            let mut next_time = None;
            for _ in 0..500 {
                now += Duration::from_micros(microseconds);
                next_time = batching.record_turn(event_count, now);
            }
            assert_eq!(next_time, is_paused.then(|| now + delay));
        }
        assert_eq!(
            Batching::new(Duration::ZERO, now).record_turn(1000, now),
            None
        );
    }
}
