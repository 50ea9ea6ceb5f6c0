//! Sans-I/O decisions on which edges cut downloads, and on which to test next.
//!
//! An origin cannot tell an edge's cut from a client's abort, and sees neither if the edge's credits
//! are false. So an edge leaves DNS when it fails a test download, or when many networks' downloads
//! are cut, which covers an edge that recognizes this server.

use std::{
    collections::HashMap,
    time::{Duration, Instant},
};

use splitkey_admin_api::{
    cuts::{CutEvidence, CutFinding, SampleFile},
    slow_edges::SlowCause,
};

/// The least time between two tests of one edge, unless a finding is new.
const TEST_INTERVAL: Duration = Duration::from_secs(30);
/// An excluded edge gets no clients, so the evidence against it expires long before this.
const EXCLUSION_DURATION: Duration = Duration::from_mins(10);
/// The most that a test reads of an edge without a finding.
const ROUTINE_TEST_LENGTH: u64 = 2 << 20;
/// The bytes per second of all tests of edges without and with evidence against them.
const ROUTINE_TEST_RATE: f64 = (1 << 20) as f64;
const URGENT_TEST_RATE: f64 = (8 << 20) as f64;
/// Findings alone exclude one edge in this many. More suggest a cause at the origins or the clients.
const EDGES_PER_UNTESTED_EXCLUSION: usize = 10;
/// Failed tests exclude one edge in this many. More suggest a common cause, such as a faulty fill peer,
/// which must not be left with all the clients.
const EDGES_PER_TESTED_EXCLUSION: usize = 4;

#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Test {
    pub edge: String,
    pub file: SampleFile,
    pub length: u64,
    is_urgent: bool,
}

impl Test {
    /// Returns the delay before the next test may start.
    pub fn get_pacing_delay(&self) -> Duration {
        let rate = match self.is_urgent {
            true => URGENT_TEST_RATE,
            false => ROUTINE_TEST_RATE,
        };
        Duration::from_secs_f64(self.length as f64 / rate)
    }
}

pub(crate) enum TestResult {
    Passed,
    /// The body was complete, but took too long for the edge's distance.
    Slow(SlowCause),
    /// The body ended early or stalled.
    Failed(String),
    /// There was no 200 response, or no other edge could deliver the file either.
    Inconclusive,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) enum Verdict {
    #[default]
    Accepted,
    /// There is a finding, and the last test was inconclusive; or a test failed, but too many edges
    /// are excluded already.
    Unverified,
    /// With the reason.
    Excluded(String),
}

#[derive(Default)]
struct EdgeState {
    finding: Option<CutFinding>,
    sample_file: Option<SampleFile>,
    tested_at: Option<Instant>,
    is_testing: bool,
    is_inconclusive: bool,
    /// The test that failed, which is repeated, with its error and time.
    failure: Option<(Test, String, Instant)>,
    /// The last test, if it was slow. It is repeated too.
    slow_test: Option<(Test, SlowCause)>,
    /// Whether `failure` counts against the limit of exclusions.
    is_excluded: bool,
    /// When a finding was last widespread. A passed test does not refute it.
    widespread_at: Option<Instant>,
}

impl EdgeState {
    fn create_test(&self, edge: &str) -> Option<Test> {
        if let Some((test, ..)) = &self.failure {
            return Some(Test {
                is_urgent: true,
                ..test.clone()
            });
        }
        if let Some((test, _)) = &self.slow_test {
            return Some(test.clone());
        }
        let file = self.sample_file.clone()?;
        let threshold = self.finding.map_or(0, |finding| finding.max_threshold);
        Some(Test {
            edge: edge.to_owned(),
            length: threshold.max(ROUTINE_TEST_LENGTH).min(file.length),
            file,
            is_urgent: self.finding.is_some(),
        })
    }
}

#[derive(Default)]
pub(crate) struct Verdicts {
    edges: HashMap<String, EdgeState>,
    fleet_size: usize,
}

impl Verdicts {
    /// `evidence` is the sum over all origins, and `edge_count` the size of the fleet.
    pub fn update_evidence(
        &mut self,
        mut evidence: HashMap<String, CutEvidence>,
        edge_count: usize,
        now: Instant,
    ) {
        for name in evidence.keys() {
            self.edges.entry(name.clone()).or_default();
        }
        let is_expired = |time: Instant| now - time >= EXCLUSION_DURATION;
        self.edges.retain(|name, edge| {
            let evidence = evidence.remove(name).unwrap_or_default();
            let finding = evidence.find_cuts();
            if finding.is_some() && edge.finding.is_none() {
                (edge.tested_at, edge.is_inconclusive) = (None, evidence.sample_file.is_none());
            }
            (edge.finding, edge.sample_file) = (finding, evidence.sample_file);
            edge.failure.take_if(|(.., time)| is_expired(*time));
            edge.widespread_at.take_if(|time| is_expired(*time));
            edge.finding.is_some()
                || edge.sample_file.is_some()
                || edge.widespread_at.is_some()
                || edge.tested_at.is_some_and(|time| !is_expired(time))
                || edge.failure.is_some()
        });
        self.fleet_size = edge_count;
        self.update_exclusions();
        let limit = (edge_count / EDGES_PER_UNTESTED_EXCLUSION).max(1);
        let edges = self.edges.values();
        let mut count = edges.filter(|edge| edge.widespread_at.is_some()).count();
        for edge in self.edges.values_mut() {
            if edge.finding.is_some_and(|finding| finding.is_widespread())
                && (edge.widespread_at.is_some() || count < limit)
            {
                count += usize::from(edge.widespread_at.replace(now).is_none());
            }
        }
    }

    /// Returns the next test, whose result must be given to [`Self::finish_test`].
    pub fn start_test(&mut self, now: Instant) -> Option<Test> {
        let due_edges = self.edges.iter_mut().filter(|(_, edge)| {
            !edge.is_testing
                && (edge.sample_file.is_some()
                    || edge.failure.is_some()
                    || edge.slow_test.is_some())
                && edge
                    .tested_at
                    .is_none_or(|time| now - time >= TEST_INTERVAL)
        });
        let (name, edge) = due_edges.min_by_key(|(_, edge)| {
            (
                edge.finding.is_none() && edge.failure.is_none() && edge.slow_test.is_none(),
                edge.tested_at,
            )
        })?;
        (edge.is_testing, edge.tested_at) = (true, Some(now));
        edge.create_test(name)
    }

    pub fn finish_test(&mut self, test: Test, result: TestResult, now: Instant) {
        let edge = self.edges.entry(test.edge.clone()).or_default();
        edge.is_testing = false;
        edge.is_inconclusive = matches!(result, TestResult::Inconclusive);
        edge.slow_test = None;
        match result {
            TestResult::Passed => edge.failure = None,
            TestResult::Slow(cause) => (edge.failure, edge.slow_test) = (None, Some((test, cause))),
            TestResult::Failed(error) => edge.failure = Some((test, error, now)),
            TestResult::Inconclusive => {}
        }
        self.update_exclusions();
    }

    /// Edges that are excluded keep that state, so that answers do not flap.
    fn update_exclusions(&mut self) {
        let limit = (self.fleet_size / EDGES_PER_TESTED_EXCLUSION).max(1);
        let mut edges = Vec::from_iter(self.edges.values_mut());
        edges.sort_by_key(|edge| (edge.failure.is_none(), !edge.is_excluded));
        for (index, edge) in edges.into_iter().enumerate() {
            edge.is_excluded = edge.failure.is_some() && index < limit;
        }
    }

    pub fn get_slow_finding(&self, edge_name: &str) -> Option<SlowCause> {
        Some(self.edges.get(edge_name)?.slow_test.as_ref()?.1)
    }

    pub fn get_verdict(&self, edge_name: &str) -> Verdict {
        match self.edges.get(edge_name) {
            Some(EdgeState {
                failure: Some((test, error, _)),
                is_excluded: true,
                ..
            }) => Verdict::Excluded(format!(
                "a test download of {} failed: {error}",
                test.file.path
            )),
            Some(edge) if edge.widespread_at.is_some() => {
                Verdict::Excluded("the downloads of most client networks were cut".into())
            }
            Some(edge) if edge.finding.is_some() && edge.is_inconclusive => Verdict::Unverified,
            Some(edge) if edge.failure.is_some() => Verdict::Unverified,
            _ => Verdict::Accepted,
        }
    }
}

#[cfg(test)]
mod tests {
    use splitkey_admin_api::cuts::{CutCounts, NetworkHash};

    use super::*;

    const LENGTH: u64 = 8 << 20;

    /// Each of the edges "0", "1" and so on has its number of networks whose downloads are cut.
    fn create_evidence(network_counts: &[u8]) -> HashMap<String, CutEvidence> {
        let edges = network_counts.iter().enumerate().map(|(index, count)| {
            let mut counts = CutCounts::default();
            counts.sample_file = Some(SampleFile {
                length: LENGTH,
                host: "mirror.example".into(),
                path: "/image".into(),
            });
            for network_index in (0..*count).flat_map(|index| [index; 3]) {
                let network = NetworkHash::new([10, network_index, 0, 1].into());
                counts.add_start(network, LENGTH);
                counts.add_cut(network, LENGTH, 500_000);
            }
            (index.to_string(), counts.to_evidence())
        });
        edges.collect()
    }

    #[test]
    fn finding_from_one_network_is_tested_first_and_only_a_failure_excludes() {
        let (mut verdicts, mut now) = (Verdicts::default(), Instant::now());
        verdicts.update_evidence(create_evidence(&[0, 1]), 2, now);
        for (result, is_excluded) in [
            (TestResult::Passed, false),
            (TestResult::Inconclusive, false),
            (TestResult::Failed("reset".into()), true),
            (TestResult::Inconclusive, true),
            (TestResult::Passed, false),
        ] {
            let test = verdicts.start_test(now).unwrap();
            assert_eq!((&*test.edge, test.length), ("1", LENGTH));
            verdicts.finish_test(test, result, now);
            assert_eq!(
                matches!(verdicts.get_verdict("1"), Verdict::Excluded(_)),
                is_excluded
            );
            now += TEST_INTERVAL;
        }
    }

    #[test]
    fn failed_tests_exclude_at_most_a_quarter_of_the_edges() {
        let (mut verdicts, now) = (Verdicts::default(), Instant::now());
        let list_exclusions = |verdicts: &Verdicts, tests: &[Test]| {
            let verdicts = tests.iter().map(|test| verdicts.get_verdict(&test.edge));
            Vec::from_iter(verdicts.map(|verdict| matches!(verdict, Verdict::Excluded(_))))
        };
        verdicts.update_evidence(create_evidence(&[0; 3]), 4, now);
        let tests = Vec::from_iter(std::iter::from_fn(|| verdicts.start_test(now)));
        for test in &tests {
            verdicts.finish_test(test.clone(), TestResult::Failed("stalled".into()), now);
        }
        assert_eq!(list_exclusions(&verdicts, &tests), [true, false, false]);
        assert_eq!(verdicts.get_verdict(&tests[2].edge), Verdict::Unverified);
        for test in &tests[..2] {
            verdicts.finish_test(test.clone(), TestResult::Passed, now);
        }
        assert_eq!(list_exclusions(&verdicts, &tests), [false, false, true]);
    }

    #[test]
    fn edge_without_a_finding_gets_short_tests_at_intervals() {
        let (mut verdicts, now) = (Verdicts::default(), Instant::now());
        verdicts.update_evidence(create_evidence(&[0]), 1, now);
        let test = verdicts.start_test(now).unwrap();
        assert_eq!(test.get_pacing_delay(), Duration::from_secs(2));
        assert_eq!(verdicts.start_test(now + TEST_INTERVAL), None);
        verdicts.finish_test(test.clone(), TestResult::Passed, now);
        assert_eq!(verdicts.start_test(now), None);
        assert_eq!(verdicts.start_test(now + TEST_INTERVAL), Some(test));
    }

    #[test]
    fn widespread_findings_exclude_a_tenth_of_the_edges_for_a_limited_time() {
        let (mut verdicts, now) = (Verdicts::default(), Instant::now());
        let count_exclusions = |verdicts: &Verdicts| {
            let verdicts = (0..30).map(|index| verdicts.get_verdict(&index.to_string()));
            verdicts
                .filter(|verdict| *verdict != Verdict::Accepted)
                .count()
        };
        verdicts.update_evidence(create_evidence(&[20; 30]), 30, now);
        while let Some(test) = verdicts.start_test(now) {
            verdicts.finish_test(test, TestResult::Passed, now);
        }
        verdicts.update_evidence(HashMap::new(), 30, now + EXCLUSION_DURATION / 2);
        assert_eq!(count_exclusions(&verdicts), 3);
        verdicts.update_evidence(HashMap::new(), 30, now + EXCLUSION_DURATION);
        assert_eq!((count_exclusions(&verdicts), verdicts.edges.len()), (0, 0));
    }
}
