//! Measures the time that passes while the monotonic clock stands still.

use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};

/// The first counts a suspension that the kernel takes part in. After a hypervisor's pause, only the
/// second may be corrected.
const CLOCKS: [ClockId; 2] = [ClockId::Boottime, ClockId::Realtime];

pub struct ClockSample {
    monotonic_time: Instant,
    other_times: [Duration; 2],
}

impl ClockSample {
    /// `now` must have been read just before.
    pub fn read_clocks(now: Instant) -> Self {
        Self {
            monotonic_time: now,
            other_times: CLOCKS.map(|clock| clock_gettime(clock).try_into().unwrap_or_default()),
        }
    }

    /// Takes a new sample, and returns by how much any clock has outrun the monotonic one since the
    /// last. An error only shortens a lease.
    pub fn measure_suspension(&mut self, now: Instant) -> Duration {
        let previous = std::mem::replace(self, Self::read_clocks(now));
        let times = self.other_times.iter().zip(previous.other_times);
        let elapsed = times.map(|(time, previous)| time.saturating_sub(previous));
        (elapsed.max().unwrap_or_default()).saturating_sub(now - previous.monotonic_time)
    }
}
