//! The wall clock without its recent steps.

use std::{
    fs::{self, File},
    io::{self, Write},
    path::{Path, PathBuf},
    time::{Duration, SystemTime},
};

use anyhow::Context;
use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

const CLOCK_FILE: &str = "clock";
const BOOT_ID_PATH: &str = "/proc/sys/kernel/random/boot_id";
/// A step that lasts this long counts as a correction.
const STEP_CONFIRMATION_DELAY: Duration = Duration::from_hours(24);
/// A smaller difference between the clocks is the delay between reading them.
const MIN_STEP: Duration = Duration::from_millis(500);

/// Times are durations since the Unix epoch (`wall_time`) or since the boot (`boot_time`).
#[derive(Clone, Copy, Serialize, Deserialize)]
struct SteadyClock {
    /// The accepted Unix time of the boot.
    booted_at: Duration,
    /// The boot time of the last reading.
    read_at: Duration,
    /// For how long the wall clock has been seen to disagree with `booted_at`.
    step_duration: Duration,
}

impl SteadyClock {
    fn new(wall_time: Duration, boot_time: Duration) -> Self {
        Self {
            booted_at: wall_time.saturating_sub(boot_time),
            read_at: boot_time,
            step_duration: Duration::ZERO,
        }
    }

    /// Continues in another process. The downtime before a reboot cannot be told from a wrong clock,
    /// so it counts as a step.
    fn resume(&mut self, is_same_boot: bool, boot_time: Duration) {
        if !is_same_boot {
            // `boot_time` may be that of another machine, which has run for longer than the downtime.
            self.booted_at =
                (self.booted_at.saturating_add(self.read_at)).saturating_sub(boot_time);
        }
        self.read_at = boot_time;
    }

    fn filter_time(&mut self, wall_time: Duration, boot_time: Duration) -> Duration {
        let expected = self.booted_at.saturating_add(boot_time);
        let elapsed = boot_time.saturating_sub(std::mem::replace(&mut self.read_at, boot_time));
        self.step_duration = self.step_duration.saturating_add(elapsed);
        if wall_time.abs_diff(expected) < MIN_STEP {
            self.step_duration = Duration::ZERO;
        } else if self.step_duration >= STEP_CONFIRMATION_DELAY {
            *self = Self::new(wall_time, boot_time);
        } else {
            return expected;
        }
        wall_time
    }
}

/// Returns the wall time and the boot time.
fn read_system_clocks() -> (Duration, Duration) {
    (
        SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default(),
        Duration::try_from(clock_gettime(ClockId::Boottime)).unwrap_or_default(),
    )
}

/// A [`SteadyClock`] that outlives its process in a file.
pub(crate) struct SavedClock {
    path: PathBuf,
    boot_id: String,
    clock: Mutex<SteadyClock>,
    /// Accepts the wall clock at this process's start.
    process_clock: Mutex<SteadyClock>,
}

impl SavedClock {
    /// Without an intact file in `directory`, it accepts the wall clock.
    pub fn load(directory: &Path) -> Self {
        let path = directory.join(CLOCK_FILE);
        let boot_id = fs::read_to_string(BOOT_ID_PATH).unwrap_or_default();
        let (wall_time, boot_time) = read_system_clocks();
        let content = fs::read(&path).unwrap_or_default();
        let clock = match postcard::from_bytes::<(String, SteadyClock)>(&content) {
            Ok((saved_id, mut clock)) => {
                clock.resume(saved_id == boot_id && clock.read_at <= boot_time, boot_time);
                clock
            }
            Err(_) => SteadyClock::new(wall_time, boot_time),
        };
        Self {
            path,
            boot_id,
            clock: Mutex::new(clock),
            process_clock: Mutex::new(SteadyClock::new(wall_time, boot_time)),
        }
    }

    /// Returns the Unix time in seconds, ignoring the unconfirmed steps. Those before this process's
    /// start count only for a sole voter, because the other voters outvote a wrong start.
    pub fn read_time(&self, is_sole_voter: bool) -> u64 {
        let times = [&self.process_clock, &self.clock].map(|clock| {
            let mut clock = clock.lock();
            let (wall_time, boot_time) = read_system_clocks();
            clock.filter_time(wall_time, boot_time).as_secs()
        });
        times[usize::from(is_sole_voter)]
    }

    /// Blocks.
    pub fn save(&self) -> anyhow::Result<()> {
        let content = postcard::to_vec(&(&self.boot_id, *self.clock.lock()))?;
        let temporary_path = self.path.with_extension("new");
        let write_file = || -> io::Result<()> {
            let mut file = File::create(&temporary_path)?;
            file.write_all(&content)?;
            file.sync_all()?;
            fs::rename(&temporary_path, &self.path)
        };
        write_file().with_context(|| format!("cannot write {}", self.path.display()))
    }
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

    #[test]
    fn clock_that_is_ahead_at_a_start_counts_as_a_step() {
        let [day, boot_time, wall_time] = [86_400, 100_000, 900_000].map(Duration::from_secs);
        for (is_same_boot, expected) in [(true, 599_900), (false, 500_000)] {
            let mut clock =
                SteadyClock::new(Duration::from_secs(500_000), Duration::from_secs(100));
            clock.resume(is_same_boot, boot_time);
            assert_eq!(clock.filter_time(wall_time, boot_time).as_secs(), expected);
            assert_eq!(
                clock.filter_time(wall_time + day, boot_time + day),
                wall_time + day
            );
        }
    }
}
