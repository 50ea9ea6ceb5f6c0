//! The replicated counter of elapsed time, on which every duration is measured.
//!
//! A command that starts a duration takes a *start time*, which is slightly ahead of the counter. The
//! invariant is that the counter never exceeds a start time by more than the real time since its
//! command was committed. So no duration ends early, whatever the wall clocks and the message delays.
//!
//! Each origin extrapolates the counter with a [`Stopwatch`] on its monotonic clock, and any origin's
//! [`TimeReading`] may advance it. A reading knows nothing about the durations that started after it was
//! taken, so it advances the counter at most to the first of their start times.

use std::{
    collections::VecDeque,
    ops::Add,
    sync::Arc,
    time::{Duration, Instant},
};

use serde::{Deserialize, Serialize};

use super::{CatalogState, FormatVersion, MAX_EXPIRY_DELAY};

/// By which a start time is ahead of the counter. No time is lost while commands take less to commit.
const START_MARGIN: Duration = Duration::from_secs(1);
/// A reading that misses more durations than this advances nothing.
const MAX_START_TIME_COUNT: usize = 256;
/// Unix time in 2065. It leaves decades of room in the 32 bits of a path's deadline.
const MAX_INITIAL_SECONDS: u64 = 3_000_000_000;
/// Exceeds the number of durations that a lost history can have started.
const LOST_START_COUNT: u64 = 1 << 40;

/// A value of the counter. It begins near the Unix time, so that deadlines of catalog format 6 need no
/// conversion, and then falls behind by the time that no origin has measured.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ElapsedTime {
    milliseconds: u64,
}

impl ElapsedTime {
    pub const fn from_seconds(seconds: u64) -> Self {
        Self {
            milliseconds: seconds.saturating_mul(1000),
        }
    }

    pub fn round_up_to_seconds(self) -> u64 {
        self.milliseconds.div_ceil(1000)
    }

    /// Returns zero if `earlier` is later.
    pub fn get_duration_since(self, earlier: Self) -> Duration {
        Duration::from_millis(self.milliseconds.saturating_sub(earlier.milliseconds))
    }
}

impl Add<Duration> for ElapsedTime {
    type Output = Self;

    fn add(self, duration: Duration) -> Self {
        let milliseconds = u64::try_from(duration.as_millis()).unwrap_or(u64::MAX);
        Self {
            milliseconds: self.milliseconds.saturating_add(milliseconds),
        }
    }
}

/// An origin's measurement of the counter.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct TimeReading {
    pub time: ElapsedTime,
    /// The number of started durations that `time` takes into account.
    start_count: u64,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Counter {
    now: ElapsedTime,
    start_count: u64,
    /// Of the last durations, oldest first.
    start_times: Arc<VecDeque<ElapsedTime>>,
}

impl Counter {
    pub fn from_unix_time(seconds: u64) -> Self {
        let min_seconds = u64::from(MAX_EXPIRY_DELAY) + 1;
        Self {
            now: ElapsedTime::from_seconds(seconds.clamp(min_seconds, MAX_INITIAL_SECONDS)),
            start_count: 0,
            start_times: Arc::default(),
        }
    }

    pub fn get_time(&self) -> ElapsedTime {
        self.now
    }

    /// Returns the latest time, up to that of `reading`, that keeps the invariant.
    fn limit_reading(&self, reading: TimeReading) -> ElapsedTime {
        let limit = match self.start_count.checked_sub(reading.start_count) {
            Some(0) => Some(reading.time),
            missed_count => missed_count
                .and_then(|count| (self.start_times.len() as u64).checked_sub(count))
                .map(|index| self.start_times[index as usize]),
        };
        limit.map_or(self.now, |limit| reading.time.min(limit).max(self.now))
    }

    pub fn advance(&mut self, reading: TimeReading) {
        self.now = self.limit_reading(reading);
    }

    /// Moves a counter on which nothing has been measured yet to the Unix time `seconds`. Publishers of
    /// release 0.4.0 take deadlines for Unix times.
    pub fn align_unused(&mut self, seconds: u64) {
        if self.start_count == 0 {
            self.now = self.now.max(Self::from_unix_time(seconds).now);
        }
    }

    /// Invalidates every reading so far, including those of a lost history.
    pub fn discard_readings(&mut self) {
        self.start_count = self.start_count.wrapping_add(LOST_START_COUNT);
        self.start_times = Arc::default();
    }
}

impl CatalogState {
    /// Returns the counter as of the last command that carried a reading. Whatever is due by this
    /// time has waited for its whole duration.
    pub fn get_elapsed_time(&self) -> ElapsedTime {
        self.counter.now
    }

    /// Returns the time from which a duration counts that the current command starts. Its proposer
    /// must wrap it in [`Command::Timed`](super::Command::Timed), or the time since the last reading is lost.
    pub(super) fn start_duration(&mut self) -> ElapsedTime {
        let counter = &mut self.counter;
        let start_time = counter.now + START_MARGIN;
        let start_times = Arc::make_mut(&mut counter.start_times);
        start_times.push_back(start_time);
        if start_times.len() > MAX_START_TIME_COUNT {
            start_times.pop_front();
        }
        counter.start_count = counter.start_count.wrapping_add(1);
        start_time
    }
}

/// Extrapolates the counter between the commands that advance it.
#[derive(Default)]
pub struct Stopwatch {
    measurement: Option<Measurement>,
    has_lost_time: bool,
}

struct Measurement {
    reading: TimeReading,
    /// When the time was exactly that of `reading`.
    instant: Instant,
}

impl Stopwatch {
    /// `state` must have been applied before `now`. A stopwatch loses time unless it reads each state
    /// soon after that. Returns `None` before catalog format 7.
    pub fn read_time(&mut self, state: &CatalogState, now: Instant) -> Option<TimeReading> {
        let previous = self.measurement.take();
        if state.get_format_version() < FormatVersion::SEVENTH {
            return None;
        }
        let counter = &state.counter;
        let mut measurement = previous.unwrap_or(Measurement {
            reading: TimeReading {
                time: counter.now,
                start_count: counter.start_count,
            },
            instant: now,
        });
        let extrapolated = TimeReading {
            time: measurement.reading.time + now.saturating_duration_since(measurement.instant),
            ..measurement.reading
        };
        let time = counter.limit_reading(extrapolated);
        self.has_lost_time |= time + START_MARGIN < extrapolated.time;
        // Otherwise the earlier instant stays, so that rounding errors do not add up.
        if time != extrapolated.time {
            (measurement.reading.time, measurement.instant) = (time, now);
        }
        let start_count = counter.start_count;
        measurement.reading.start_count = start_count;
        self.measurement = Some(measurement);
        Some(TimeReading { time, start_count })
    }

    /// Tells whether it has been set back since the last call, because it has read a state long after its commit.
    pub fn take_time_loss(&mut self) -> bool {
        std::mem::take(&mut self.has_lost_time)
    }

    /// Continues from `reading`, which another origin has taken before `now`, if that is ahead.
    pub fn adopt_reading(&mut self, state: &CatalogState, reading: TimeReading, now: Instant) {
        let time = state.counter.limit_reading(reading);
        if let Some(own) = self.read_time(state, now).filter(|own| own.time < time) {
            self.measurement = Some(Measurement {
                reading: TimeReading { time, ..own },
                instant: now,
            });
        }
    }
}
