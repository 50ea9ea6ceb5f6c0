//! The wall clock without its recent steps.

use std::time::{Duration, SystemTime};

use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};

/// A step that lasts this long counts as a correction.
const STEP_CONFIRMATION_DELAY: Duration = Duration::from_hours(24);
/// A smaller difference between the clocks is the delay between reading them.
const MIN_STEP: Duration = Duration::from_millis(500);

/// Times are durations since the Unix epoch (`wall_time`) or since the boot (`boot_time`).
struct SteadyClock {
    /// The accepted Unix time of the boot.
    booted_at: Duration,
    /// The last boot time at which the wall clock agreed with `booted_at`.
    agreed_at: Duration,
}

impl SteadyClock {
    fn new(wall_time: Duration, boot_time: Duration) -> Self {
        Self {
            booted_at: wall_time.saturating_sub(boot_time),
            agreed_at: boot_time,
        }
    }

    fn filter_time(&mut self, wall_time: Duration, boot_time: Duration) -> Duration {
        let expected = self.booted_at + boot_time;
        if wall_time.abs_diff(expected) < MIN_STEP {
            self.agreed_at = boot_time;
        } else if boot_time >= self.agreed_at + STEP_CONFIRMATION_DELAY {
            *self = Self::new(wall_time, boot_time);
        } else {
            return expected;
        }
        wall_time
    }
}

/// Returns the Unix time in seconds, ignoring the unconfirmed steps since the first call.
pub(crate) fn read_steady_time() -> u64 {
    static CLOCK: Mutex<Option<SteadyClock>> = Mutex::new(None);
    let mut clock = CLOCK.lock();
    let wall_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    let boot_time = Duration::try_from(clock_gettime(ClockId::Boottime)).unwrap_or_default();
    let clock = clock.get_or_insert_with(|| SteadyClock::new(wall_time, boot_time));
    clock.filter_time(wall_time, boot_time).as_secs()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn step_is_ignored_until_it_has_lasted_a_day() {
        let mut clock = SteadyClock::new(Duration::from_secs(5000), Duration::ZERO);
        for (boot_time, wall_time, expected) in [
            (1, 9001, 5001),
            (2, 2, 5002),
            (3, 5003, 5003),
            (86_402, 95_402, 91_402),
            (86_403, 95_403, 95_403),
            (86_404, 91_404, 95_404),
        ] {
            let time = clock.filter_time(
                Duration::from_secs(wall_time),
                Duration::from_secs(boot_time),
            );
            assert_eq!(time.as_secs(), expected, "boot time {boot_time}");
        }
    }
}
