//! Sans-I/O decision on which slow edges steering and peer fill leave.
//!
//! An edge can report only itself. Its claim ranks below every finding of a DNS server, and does not
//! count towards a common cause of those, so it cannot keep another edge in use either.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::{Duration, Instant},
};

use splitkey_admin_api::slow_edges::{EdgeCondition, SlowCause, is_common_cause};
use splitkey_link::disk_space::DiskFaults;

/// An excluded edge is idle and may seem well, so it counts as slow for a while after the last report.
/// That time doubles with each recurrence.
const MIN_HOLD_TIME: Duration = Duration::from_secs(10);
const MAX_HOLD_TIME: Duration = Duration::from_mins(10);
/// Edges repeat their claims every second.
const CLAIM_LIFETIME: Duration = Duration::from_secs(4);
/// One edge in this many can be excluded, so that the others are not overloaded in turn.
const EDGES_PER_EXCLUSION: usize = 4;

struct Episode {
    cause: SlowCause,
    start_time: Instant,
    report_time: Instant,
    hold_time: Duration,
}

impl Episode {
    fn is_active(&self, now: Instant) -> bool {
        now < self.report_time + self.hold_time
    }

    fn is_claim(&self) -> bool {
        matches!(self.cause, SlowCause::Disk { .. })
    }
}

#[derive(Default)]
pub(super) struct SlowEdges {
    /// The latest of each edge.
    episodes: BTreeMap<String, Episode>,
    lost_disks: BTreeMap<String, (Vec<u8>, Instant)>,
    excluded_names: BTreeSet<String>,
}

impl SlowEdges {
    pub fn record_report(&mut self, name: &str, cause: SlowCause, now: Instant) {
        let (start_time, hold_time) = match self.episodes.get(name) {
            Some(last) if last.is_active(now) => (last.start_time, last.hold_time),
            Some(last) => (now, MAX_HOLD_TIME.min(2 * last.hold_time)),
            None => (now, MIN_HOLD_TIME),
        };
        let episode = Episode {
            cause,
            start_time,
            report_time: now,
            hold_time,
        };
        self.episodes.insert(name.into(), episode);
    }

    pub fn record_disk_faults(&mut self, name: &str, faults: DiskFaults, now: Instant) {
        let has_finding =
            (self.episodes.get(name)).is_some_and(|last| last.is_active(now) && !last.is_claim());
        if let Some(index) = faults.slow_index.filter(|_| !has_finding) {
            self.record_report(name, SlowCause::Disk { index }, now);
        }
        (self.lost_disks).insert(name.into(), (faults.lost_indexes, now));
    }

    /// `usable_names` are the edges that are up and do not drain. The longest episodes come first.
    pub fn update_exclusions(&mut self, usable_names: &BTreeSet<&str>, now: Instant) {
        (self.episodes).retain(|_, last| now < last.report_time + last.hold_time + MAX_HOLD_TIME);
        (self.lost_disks).retain(|_, (_, time)| now < *time + CLAIM_LIFETIME);
        let mut slow_edges = Vec::from_iter((self.episodes.iter()).filter(|(name, episode)| {
            episode.is_active(now) && usable_names.contains(name.as_str())
        }));
        slow_edges.sort_by_key(|(_, episode)| (episode.is_claim(), episode.start_time));
        let finding_count = slow_edges.partition_point(|(_, episode)| !episode.is_claim());
        let count = [slow_edges.len(), finding_count]
            .into_iter()
            .find(|count| !is_common_cause(*count, usable_names.len()))
            .unwrap_or(0)
            .min((usable_names.len() / EDGES_PER_EXCLUSION).max(1));
        let names = slow_edges[..count].iter().map(|(name, _)| (*name).clone());
        self.excluded_names = names.collect();
    }

    pub fn is_empty(&self) -> bool {
        self.episodes.is_empty() && self.lost_disks.is_empty()
    }

    pub fn get_excluded_names(&self) -> &BTreeSet<String> {
        &self.excluded_names
    }

    pub fn list_conditions(&self, now: Instant) -> BTreeMap<String, EdgeCondition> {
        let mut conditions = BTreeMap::<_, EdgeCondition>::new();
        for (name, episode) in self.episodes.iter().filter(|(_, last)| last.is_active(now)) {
            let condition = conditions.entry(name.clone()).or_default();
            condition.slow_cause = Some(episode.cause);
            condition.is_excluded = self.excluded_names.contains(name);
        }
        for (name, (indexes, _)) in &self.lost_disks {
            conditions.entry(name.clone()).or_default().lost_disks = indexes.clone();
        }
        conditions
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NAMES: [&str; 8] = ["a", "b", "c", "d", "e", "f", "g", "h"];
    const FINDING: SlowCause = SlowCause::TestDownload {
        bytes_per_second: 1,
    };

    fn list_exclusions(edges: &mut SlowEdges, edge_count: usize, now: Instant) -> String {
        edges.update_exclusions(&NAMES[..edge_count].iter().copied().collect(), now);
        edges.get_excluded_names().iter().cloned().collect()
    }

    #[test]
    fn exclusions_are_limited_and_claims_displace_no_finding() {
        for (edge_count, claimed_names, found_names, expected_names) in [
            (8, "", "cba", "bc"),
            (8, "ab", "h", "ah"),
            (8, "abcdefg", "h", "h"),
            (8, "abcde", "", ""),
            (8, "", "abcde", ""),
            (2, "", "b", "b"),
            (2, "", "h", ""),
            (1, "a", "", ""),
        ] {
            let (mut edges, mut now) = (SlowEdges::default(), Instant::now());
            for name in claimed_names.chars().chain(found_names.chars()) {
                now += Duration::from_millis(1);
                let cause = match claimed_names.contains(name) {
                    true => SlowCause::Disk { index: 0 },
                    false => FINDING,
                };
                edges.record_report(&name.to_string(), cause, now);
            }
            assert_eq!(list_exclusions(&mut edges, edge_count, now), expected_names);
            assert_eq!(
                edges.list_conditions(now).len(),
                claimed_names.len() + found_names.len()
            );
        }
    }

    #[test]
    fn hold_time_doubles_with_each_recurrence_and_is_forgotten() {
        let (mut edges, start_time) = (SlowEdges::default(), Instant::now());
        let get_time = |seconds| start_time + Duration::from_secs(seconds);
        for (report_second, end_second) in [(0, 10), (12, 32), (40, 80), (1000, 1010)] {
            assert_eq!(list_exclusions(&mut edges, 4, get_time(report_second)), "");
            edges.record_report("a", FINDING, get_time(report_second));
            assert_eq!(
                list_exclusions(&mut edges, 4, get_time(end_second - 1)),
                "a"
            );
            assert_eq!(list_exclusions(&mut edges, 4, get_time(end_second)), "");
        }
    }
}
