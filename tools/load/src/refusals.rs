//! How long refused requests took, from a load generator's history.

use std::{collections::BTreeMap, fmt, time::Duration};

use crate::{history::HistoryEntry, report::Histogram};

/// Times from before the connection attempt, or the request on an open connection, by kind of refusal.
#[derive(Default)]
pub struct RefusalTimes(BTreeMap<&'static str, Histogram>);

/// Returns how the request of `entry` was refused, or `None` if it was admitted.
pub fn classify_refusal(entry: &HistoryEntry) -> Option<&'static str> {
    match (entry.status, entry.request_time) {
        (None, None) => Some("connection refused"),
        (None, Some(_)) => Some("request unanswered"),
        (Some(503), _) if entry.request_index == 0 => Some("handshake and 503"),
        (Some(503), _) => Some("503"),
        (Some(_), _) => None,
    }
}

impl RefusalTimes {
    pub fn record_entry(&mut self, kind: &'static str, entry: &HistoryEntry) {
        let duration = Duration::from_micros(entry.end_time - entry.start_time);
        self.0.entry(kind).or_default().record(duration);
    }
}

impl fmt::Display for RefusalTimes {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        (self.0.iter()).try_for_each(|(kind, times)| writeln!(formatter, "  {kind}: {times}"))
    }
}
