//! Decides when a response may lack `Last-Modified`: only while its date can be withheld (docs/publishing.md).
//! That such a response matches no date follows from the rule that a date belongs to one content.

use std::{
    collections::{HashMap, HashSet},
    ops::Range,
};

use crate::history::{Event, Exchange, WriteOutcome};

const MICROSECONDS_PER_SECOND: i64 = 1_000_000;
/// A change advances the dates by a second, and a date is withheld once it is this far ahead of the clock.
const MAX_LEAD_SECONDS: i64 = 3600;
/// The manual promises 2 s. The rest is for a busy machine.
const RELEASE_MICROSECONDS: u64 = 10_000_000;

/// The files to which a change can give a new date. Any change can redate a listing.
#[derive(Clone, Copy)]
enum RedatedFiles {
    All,
    Planned { generation: u64 },
    None,
}

pub struct WithheldDates<'a> {
    /// When the dates may first have been [`MAX_LEAD_SECONDS`] ahead, if ever.
    earliest_time: Option<u64>,
    /// From the start of each change to the latest release of its date.
    changes: Vec<(Range<u64>, RedatedFiles)>,
    /// By generation.
    planned_paths: HashMap<u64, HashSet<&'a str>>,
}

/// `changes` is sorted by start.
fn find_earliest_time(changes: &[(Range<u64>, RedatedFiles)]) -> Option<u64> {
    // From change `first` to change `last`, the lead grows by their count and shrinks by the time between them.
    let mut max_offset = i64::MIN;
    changes.iter().zip(0..).find_map(|((time, _), index)| {
        let [start, end] =
            [time.start, time.end].map(|time| (time / MICROSECONDS_PER_SECOND as u64) as i64);
        max_offset = max_offset.max(end - index);
        let lead_seconds = (index + 1).min(index + 1 - start + max_offset);
        (lead_seconds >= MAX_LEAD_SECONDS).then_some(time.start)
    })
}

impl<'a> WithheldDates<'a> {
    pub fn new(history: &'a [Event]) -> Self {
        let find_recovery_end = |start: u64| {
            let ends = history.iter().filter_map(|event| match event {
                Event::Recovery { time } if time.start >= start => Some(time.end),
                _ => None,
            });
            ends.min().unwrap_or(u64::MAX)
        };
        let (mut changes, mut faults) = (Vec::new(), Vec::new());
        let mut planned_paths = HashMap::<_, HashSet<_>>::new();
        for event in history {
            match event {
                Event::Plan {
                    generation,
                    changes,
                } => (planned_paths.entry(*generation).or_default())
                    .extend(changes.keys().map(String::as_str)),
                Event::Write(write) if write.outcome != WriteOutcome::Rejected => {
                    let files = match write.subcommand.as_str() {
                        "takedown" => RedatedFiles::All,
                        _ => RedatedFiles::Planned {
                            generation: write.generation,
                        },
                    };
                    changes.push((write.time.clone(), files))
                }
                Event::SettingsWrite(write) => {
                    changes.push((write.time.clone(), RedatedFiles::All))
                }
                &Event::Expiry {
                    generation,
                    ref period,
                } => changes.push((period.clone(), RedatedFiles::Planned { generation })),
                // Its time is unknown.
                Event::ForeignGeneration(_) => changes.push((0..u64::MAX, RedatedFiles::None)),
                Event::Fault { time, .. } => faults.push(time.start..find_recovery_end(time.start)),
                _ => {}
            }
        }
        changes.sort_unstable_by_key(|(time, _)| time.start);
        faults.sort_unstable_by_key(|time| time.start);
        let earliest_time = find_earliest_time(&changes);
        for (time, _) in &mut changes {
            time.end = time.end.saturating_add(RELEASE_MICROSECONDS);
            // The release is a log entry, which a fault can delay.
            for fault in &faults {
                if fault.start <= time.end {
                    time.end = time.end.max(fault.end.saturating_add(RELEASE_MICROSECONDS));
                }
            }
        }
        Self {
            earliest_time,
            changes,
            planned_paths,
        }
    }

    pub fn allows_missing_date(&self, exchange: &Exchange, head_time: u64) -> bool {
        let path = exchange.request.path.as_str();
        let is_redated = |files| match files {
            _ if path.ends_with('/') => true,
            RedatedFiles::All => true,
            RedatedFiles::Planned { generation } => {
                (self.planned_paths.get(&generation)).is_some_and(|paths| paths.contains(path))
            }
            RedatedFiles::None => false,
        };
        self.earliest_time.is_some_and(|time| time <= head_time)
            && (self.changes.iter()).any(|(time, files)| {
                time.start <= head_time && exchange.request_time <= time.end && is_redated(*files)
            })
    }
}
