//! The timer of periodic tasks. A wake-up costs more than most of them (journal/fixed-costs.md).

use std::{
    sync::LazyLock,
    time::{Duration, SystemTime},
};

use tokio::time::{Instant, Sleep, sleep_until};

/// An instant, and its Unix time. Nodes whose clocks agree therefore tick together, and one wake-up
/// serves the periodic messages of several.
static REFERENCE: LazyLock<(Instant, Duration)> = LazyLock::new(|| {
    let unix_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    (Instant::now(), unix_time)
});

/// Returns the first multiple of `period` after `now`.
pub fn get_next_tick(period: Duration, now: Instant) -> Instant {
    let (instant, unix_time) = *REFERENCE;
    let time = (unix_time + (now - instant)).saturating_sub(instant - now);
    let phase = time.as_nanos().checked_rem(period.as_nanos());
    now + period - Duration::from_nanos_u128(phase.unwrap_or(0))
}

/// Sleeps until the next multiple of `period`, which may be at once. Tasks whose periods are multiples
/// of each other share their wake-ups.
pub fn wait_for_tick(period: Duration) -> Sleep {
    sleep_until(get_next_tick(period, Instant::now()))
}

/// Like [`wait_for_tick`], but for the ticks that are `offset` after the multiples of `period`.
pub fn wait_for_offset_tick(period: Duration, offset: Duration) -> Sleep {
    sleep_until(get_next_tick(period, Instant::now() - offset) + offset)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ticks_of_a_long_period_are_ticks_of_its_divisors() {
        let [short_period, long_period] = [250, 1000].map(Duration::from_millis);
        let now = Instant::now();
        let tick = get_next_tick(long_period, now);
        assert!(now < tick && tick <= now + long_period);
        assert_eq!(get_next_tick(long_period, tick), tick + long_period);
        assert_eq!(get_next_tick(short_period, tick - short_period / 3), tick);
    }
}
