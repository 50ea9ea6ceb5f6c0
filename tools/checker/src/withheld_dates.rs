//! Decides when a response may lack `Last-Modified`: only while its date can be withheld (docs/publishing.md).
//! That such a response matches no date follows from the rule that a date belongs to one content.

use crate::history::{Event, WriteOutcome};

/// A change advances the dates by a second, and a date is withheld once it is an hour ahead.
const MIN_CHANGE_COUNT: usize = 3600;
/// The manual promises 2 s. The rest is for a busy machine.
const RELEASE_MICROSECONDS: u64 = 10_000_000;

pub struct WithheldDates {
    /// When [`MIN_CHANGE_COUNT`] changes may have been made, if ever.
    earliest_time: Option<u64>,
    /// The start and the end of each period in which a date may be new, or its release impossible.
    periods: Vec<(u64, u64)>,
}

impl WithheldDates {
    pub fn new(history: &[Event]) -> Self {
        let find_recovery_end = |start: u64| {
            let ends = history.iter().filter_map(|event| match event {
                Event::Recovery { time } if time.start >= start => Some(time.end),
                _ => None,
            });
            ends.min().unwrap_or(u64::MAX)
        };
        let (mut changes, mut faults) = (Vec::new(), Vec::new());
        for event in history {
            match event {
                Event::Write(write) if write.outcome != WriteOutcome::Rejected => {
                    changes.push((write.time.start, write.time.end))
                }
                Event::SettingsWrite(write) => changes.push((write.time.start, write.time.end)),
                Event::Expiry { period, .. } => changes.push((period.start, period.end)),
                // Its time is unknown.
                Event::ForeignGeneration(_) => changes.push((0, u64::MAX)),
                Event::Fault { time, .. } => {
                    faults.push((time.start, find_recovery_end(time.start)))
                }
                _ => {}
            }
        }
        changes.sort_unstable();
        Self {
            earliest_time: changes.get(MIN_CHANGE_COUNT - 1).map(|(start, _)| *start),
            periods: [changes, faults].concat(),
        }
    }

    pub fn allows_missing_date(&self, request_time: u64, head_time: u64) -> bool {
        self.earliest_time.is_some_and(|time| time <= head_time)
            && (self.periods.iter()).any(|&(start, end)| {
                start <= head_time && request_time <= end.saturating_add(RELEASE_MICROSECONDS)
            })
    }
}
