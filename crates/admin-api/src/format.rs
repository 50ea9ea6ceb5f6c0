//! The text of the status's numbers, times and lists.

use std::{
    cmp::Reverse,
    time::{Duration, SystemTime},
};

use humantime_serde::re::humantime::format_rfc3339_seconds;

use crate::health::{CatchUpProgress, RequestCounts};

pub(crate) const ABSENT: &str = "-";
pub(crate) const MAX_LISTED_NAME_COUNT: usize = 8;

/// `noun` is singular, and has a regular plural.
pub fn format_count(count: u64, noun: &str) -> String {
    format!("{count} {noun}{}", if count == 1 { "" } else { "s" })
}

pub(crate) fn format_duration(duration: Duration) -> String {
    match duration.as_secs() / 60 {
        0 => "<1 min".into(),
        minutes @ ..120 => format!("{minutes} min"),
        minutes @ ..2880 => format!("{} h", minutes / 60),
        minutes => format!("{} days", minutes / 1440),
    }
}

/// Formats `time` as `2027-01-08 14:03 UTC`.
pub(crate) fn format_time(time: SystemTime) -> String {
    format_rfc3339_seconds(time).to_string()[..16].replace('T', " ") + " UTC"
}

/// Formats `time` as `2027-01-08 14:03 UTC (5 min ago)`.
pub(crate) fn format_relative_time(time: SystemTime, now: SystemTime) -> String {
    let distance = match now.duration_since(time) {
        Ok(age) => format!("{} ago", format_duration(age)),
        Err(error) => format!("in {}", format_duration(error.duration())),
    };
    format!("{} ({distance})", format_time(time))
}

pub(crate) fn format_progress(progress: &CatchUpProgress) -> String {
    let total_bytes = progress.copied_bytes + progress.missing_bytes;
    format!("{}%", progress.copied_bytes * 100 / total_bytes.max(1))
}

/// The most frequent first.
pub(crate) fn format_reasons(counts: &RequestCounts) -> String {
    let mut reasons = Vec::from_iter(&counts.refusals_by_reason);
    reasons.sort_by_key(|(_, count)| Reverse(**count));
    let texts = (reasons.iter()).map(|(reason, count)| format!("{reason}: {count}"));
    Vec::from_iter(texts).join(", ")
}

/// Lists the first few names, and the number of the others.
pub fn format_names<'a>(names: impl ExactSizeIterator<Item = &'a str>) -> String {
    let omitted_count = names.len().saturating_sub(MAX_LISTED_NAME_COUNT);
    let list = Vec::from_iter(names.take(MAX_LISTED_NAME_COUNT)).join(", ");
    match omitted_count {
        0 => list,
        _ => format!("{list} and {omitted_count} more"),
    }
}

pub fn format_rate(bytes_per_second: f64) -> String {
    let bits_per_second = bytes_per_second * 8.0;
    let units = [(1e12, "Tbps"), (1e9, "Gbps"), (1e6, "Mbps")];
    let (scale, unit) = units
        .into_iter()
        .find(|(scale, _)| bits_per_second >= *scale)
        .unwrap_or((1e3, "kbps"));
    format!("{:.1} {unit}", bits_per_second / scale)
}

pub(crate) fn format_ratio(ratio: Option<f64>) -> String {
    ratio.map_or(ABSENT.into(), |ratio| format!("{:.2}%", ratio * 100.0))
}
