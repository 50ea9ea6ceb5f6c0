//! Measures `store.deletion_delay` on monotonic clocks. No I/O.
//!
//! A retired object is stamped with the catalog's `epoch_time`, which each round advances by a *step*: the time
//! that its origin has measured since the previous one, up to a limit. Only the first step after a retirement can
//! include time before it, so an object waits for its delay and one longest step.

use std::time::{Duration, Instant};

/// So that a change of the default `publishing.audit_interval`, or a shorter one, does not change the limit.
const MIN_STEP_LIMIT: Duration = Duration::from_mins(20);
/// The part of a step that is lost to rounding counts toward the next.
const MAX_CARRY: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
pub(super) struct DeletionDelay {
    seconds: u64,
    max_step_seconds: u64,
}

impl DeletionDelay {
    pub fn new(delay: Duration, round_interval: Duration) -> Self {
        let max_step = round_interval.saturating_mul(2).max(MIN_STEP_LIMIT);
        Self {
            seconds: delay.as_secs(),
            max_step_seconds: max_step.min(delay).as_secs(),
        }
    }

    pub fn has_ended(self, retirement_time: u64, epoch_time: u64) -> bool {
        let margin = self.max_step_seconds.saturating_add(MAX_CARRY.as_secs());
        self.seconds == 0
            || epoch_time.saturating_sub(retirement_time) >= self.seconds.saturating_add(margin)
    }
}

/// The latest `epoch_time`, and the instant from which the next step counts.
#[derive(Default)]
pub(super) struct RetirementClock(Option<(u64, Instant)>);

impl RetirementClock {
    /// `epoch_time` must have been applied before `now`. Returns the time that counts toward the next step.
    pub fn observe_time(&mut self, epoch_time: u64, now: Instant) -> Duration {
        let elapsed = match self.0 {
            Some((time, start)) if time == epoch_time => now - start,
            Some((time, start)) if time < epoch_time => (now - start)
                .saturating_sub(Duration::from_secs(epoch_time - time))
                .min(MAX_CARRY),
            _ => Duration::ZERO,
        };
        self.0 = Some((epoch_time, now - elapsed));
        elapsed
    }

    /// Returns the time of the epoch that follows the one with `epoch_time`.
    pub fn read_time(&mut self, epoch_time: u64, now: Instant, delay: DeletionDelay) -> u64 {
        let step = self.observe_time(epoch_time, now).as_secs();
        epoch_time.saturating_add(step.min(delay.max_step_seconds))
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;

    const DELAY: Duration = Duration::from_hours(2);

    /// Runs rounds at random origins, `get_gap` apart. Returns the time for which an object has been retired when
    /// its delay ends.
    fn measure_delay(seed: u64, get_gap: fn(&mut StdRng) -> Duration) -> Duration {
        let delay = DeletionDelay::new(DELAY, Duration::from_mins(10));
        let (mut random, mut now) = (StdRng::seed_from_u64(seed), Instant::now());
        let (mut clocks, mut epoch_time) = (<[RetirementClock; 3]>::default(), 1000);
        let mut retirement = None;
        for round_index in 0.. {
            for clock in &mut clocks {
                clock.observe_time(epoch_time, now);
            }
            now += get_gap(&mut random);
            if round_index == 5 {
                retirement = Some((epoch_time, now));
            }
            epoch_time = clocks[random.random_range(0..3)].read_time(epoch_time, now, delay);
            if retirement.is_some_and(|(time, _)| delay.has_ended(time, epoch_time)) {
                break;
            }
        }
        now - retirement.unwrap().1
    }

    #[test]
    fn no_gap_between_rounds_shortens_the_delay() {
        for seed in 0..200 {
            let measured = measure_delay(seed, |random| match random.random_ratio(1, 6) {
                true => Duration::from_secs(random.random_range(0..3000)),
                false => Duration::from_millis(random.random_range(0..3000)),
            });
            assert!(measured >= DELAY, "seed {seed}: {measured:?}");
        }
    }

    #[test]
    fn rounding_loses_no_time() {
        let measured = measure_delay(0, |_| Duration::from_millis(1900));
        assert!(measured <= DELAY + MIN_STEP_LIMIT + Duration::from_secs(4));
    }
}
