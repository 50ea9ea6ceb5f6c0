//! The rules that compare machines with each other, and with the times of publishes and of a kill.

use std::collections::HashSet;

use super::{Publish, Summary, Victim};
use crate::{Guarantee, Report};

/// The largest difference that is assumed between two machines' clocks, in microseconds.
const CLOCK_TOLERANCE: u64 = 100_000;
const RESUME_DEADLINE_SECONDS: u64 = 5;

/// `publishes` is in order of time, and does not return to a version that the run has served.
pub fn merge_summaries(
    summaries: &[Summary],
    publishes: &[Publish],
    kill_time: Option<u64>,
) -> Report {
    let mut report = Report::default();
    let mut session_hashes = HashSet::new();
    for summary in summaries {
        report.add_count("histories", 1);
        report.add_report(&summary.report);
        report.add_count("sessions", summary.session_hashes.len() as u64);
        for hash in &summary.session_hashes {
            if !session_hashes.insert(hash) {
                let description = format!("two connections had the server random with hash {hash}");
                report.add_violation(Guarantee::FreshSessions, description);
            }
        }
    }
    if !report.counts.contains_key("responses") {
        report.add_violation(Guarantee::Completion, "no history has a response".into());
    }
    check_versions(summaries, publishes, &mut report);
    if let Some(kill_time) = kill_time {
        let victims = summaries.iter().flat_map(|summary| &summary.victims);
        measure_resumption(victims, kill_time, &mut report);
    }
    report
}

fn check_versions(summaries: &[Summary], publishes: &[Publish], report: &mut Report) {
    let mut observations = Vec::new();
    for (summary_index, summary) in summaries.iter().enumerate() {
        for (&version, interval) in &summary.versions {
            report.add_count(format!("histories with version {version}"), 1);
            let Some(publish_index) = publishes.iter().rposition(|publish| {
                publish.version == version
                    && publish.start_time <= interval.first_head_time + CLOCK_TOLERANCE
            }) else {
                let description = format!("no publish of version {version} precedes {interval:?}");
                report.add_violation(Guarantee::Integrity, description);
                continue;
            };
            if let Some(publish) = publishes[publish_index..].iter().find(|publish| {
                publish.version != version
                    && publish.confirmation_time + CLOCK_TOLERANCE < interval.last_request_time
            }) {
                let description = format!("version {version} has {interval:?}, after {publish:?}");
                report.add_violation(Guarantee::Freshness, description);
            }
            observations.push((publish_index, version, summary_index, interval));
        }
    }
    observations.sort_by_key(|(publish_index, ..)| *publish_index);
    for (index, (_, version, summary_index, interval)) in observations.iter().enumerate() {
        for (_, newer_version, other_index, newer_interval) in &observations[index..] {
            let tolerance = CLOCK_TOLERANCE * u64::from(summary_index != other_index);
            if version != newer_version
                && newer_interval.first_head_time + tolerance < interval.last_request_time
            {
                let description = format!(
                    "version {version} has {interval:?}, and version {newer_version} {newer_interval:?}"
                );
                report.add_violation(Guarantee::Atomicity, description);
            }
        }
    }
}

fn measure_resumption<'a>(
    victims: impl Iterator<Item = &'a Victim>,
    kill_time: u64,
    report: &mut Report,
) {
    let victims = Vec::from_iter(victims.filter(|victim| {
        victim.head_time <= kill_time + CLOCK_TOLERANCE
            && kill_time <= victim.end_time + CLOCK_TOLERANCE
    }));
    let resume_times = victims.iter().filter_map(|victim| victim.resume_time);
    let mut delays = Vec::from_iter(resume_times.map(|time| time.saturating_sub(kill_time)));
    delays.sort_unstable();
    let deadline = RESUME_DEADLINE_SECONDS * 1_000_000;
    let resumed_count = delays.partition_point(|delay| *delay <= deadline);
    let end_times = victims.iter().map(|victim| victim.end_time);
    let ended_count = end_times
        .filter(|time| *time <= kill_time + deadline)
        .count();
    let period = format!("within {RESUME_DEADLINE_SECONDS} s of the kill");
    for (name, count) in [
        ("responses in progress at the kill".into(), victims.len()),
        (format!("ended {period}"), ended_count),
        (format!("delivered bytes again {period}"), resumed_count),
        (
            format!("delivered bytes again {period}, parts per million"),
            resumed_count * 1_000_000 / victims.len().max(1),
        ),
        ("never resumed".into(), victims.len() - delays.len()),
    ] {
        report.add_count(format!("victims: {name}"), count as u64);
    }
    for percentile in [50, 99, 100] {
        // Victims that never resumed rank last, and have no delay.
        let rank = (victims.len() * percentile).div_ceil(100);
        if let Some(delay) = delays.get(rank.saturating_sub(1)) {
            let name = format!("victims: ms from the kill to new bytes, p{percentile}");
            report.add_count(name, delay / 1000);
        }
    }
}
