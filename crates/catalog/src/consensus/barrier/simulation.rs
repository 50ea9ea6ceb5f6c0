//! Runs the driver against simulated peers on a simulated clock.
//!
//! Origin 0 runs the driver. Origins 0 to 4 vote. Origin 5 is a learner near origin 0, and the two
//! may form a read group.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::{Duration, Instant},
};

use rand::{RngExt, SeedableRng, rngs::StdRng};
use splitkey_link::Endpoint;

use super::driver::{Action, Driver, LocalState, Scope, Verdict};
use crate::{
    consensus::{
        config::ConsensusConfig,
        position::Position,
        types::{LeaderId, LogId, Member, Membership},
    },
    state::{GroupLayout, GroupMember, ReadGroupCommand, ReadGroups},
};

const MILLISECOND: Duration = Duration::from_millis(1);
const STEP: Duration = Duration::from_micros(250);
/// From origin 0, in milliseconds.
const ROUND_TRIPS: [u32; 6] = [0, 90, 100, 140, 180, 2];
const NEIGHBOR: usize = 5;
/// It includes the nearest majority.
const LARGE_GROUP: [usize; 4] = [0, 1, 2, NEIGHBOR];
const MAJORITY_ROUND_TRIP: Duration = Duration::from_millis(100);

enum Message {
    Probe(u64),
    Reply(u64, Position),
    Connection,
}

struct Call {
    scope: Scope,
    start_time: Instant,
    /// The state must include this entry.
    required_index: usize,
}

struct Simulation {
    driver: Driver<Call>,
    now: Instant,
    membership: Membership,
    /// The read groups after each committed entry.
    log: Vec<ReadGroups>,
    /// The last entry that changed responses.
    change_index: usize,
    applied_index: usize,
    /// That of a lookahead, if it exceeds `applied_index`.
    horizon_index: usize,
    /// Whether origin 1 reports that it leads, and `change_index`.
    has_leader: bool,
    /// The last index of each origin's log, which it reports as committed too.
    last_indexes: [usize; 6],
    silent_origins: BTreeSet<usize>,
    /// These peers have one more entry, which is not committed.
    uncommitted_origins: BTreeSet<usize>,
    /// It answers only in the last 30 ms of each 300 ms since the given time.
    starved_origin: Option<(usize, Instant)>,
    slow_peers: Vec<String>,
    /// By arrival time and order of sending, each with the origin that is not origin 0.
    messages: BTreeMap<(Instant, usize), (usize, Message)>,
    message_count: usize,
    probe_counts: [usize; 6],
    /// The duration and the verdict of each finished call.
    results: Vec<(Duration, Verdict)>,
}

fn create_endpoint(origin: usize) -> Endpoint {
    Endpoint {
        name: origin.to_string(),
        address: String::new(),
    }
}

fn create_log_id(index: usize) -> Option<LogId> {
    Some(LogId::new(
        LeaderId {
            term: 1,
            node_id: 1,
        },
        index as u64,
    ))
}

fn create_position(origin: usize, last_indexes: &[usize]) -> Position {
    let log_id = create_log_id(last_indexes[origin]);
    Position {
        node_id: origin as u64,
        vote: None,
        last_log_id: log_id,
        committed: log_id,
        acknowledged: log_id,
        last_change_index: None,
    }
}

fn create_layout(lease: Option<Duration>) -> GroupLayout {
    create_group(&[0, NEIGHBOR], lease)
}

fn create_group(origins: &[usize], lease: Option<Duration>) -> GroupLayout {
    let members = origins.iter().map(|&origin| GroupMember {
        node_id: origin as u64,
        endpoint: create_endpoint(origin),
    });
    GroupLayout {
        groups: [("near".into(), members.collect())].into(),
        lease,
    }
}

impl Simulation {
    /// Returns once the driver has measured its peers.
    fn start(layout: GroupLayout) -> Self {
        let members = (0..6).map(|origin| {
            (
                origin as u64,
                Member {
                    endpoint: create_endpoint(origin),
                    admission_index: 0,
                },
            )
        });
        let membership =
            Membership::new(vec![(0..5).collect()], BTreeMap::from_iter(members)).unwrap();
        let (now, mut read_groups) = (Instant::now(), ReadGroups::default());
        read_groups
            .apply(ReadGroupCommand::SetLayout(layout))
            .unwrap();
        let mut driver = Driver::new(ConsensusConfig::default(), now);
        let local = LocalState {
            applied: create_log_id(0),
            horizon: create_log_id(0),
            membership: &membership,
            read_groups: &read_groups,
            position: create_position(0, &[0]),
        };
        driver.set_peers(["1", "2", "3", "4", "5"], local);
        let mut simulation = Self {
            driver,
            now,
            membership,
            log: vec![read_groups],
            change_index: 0,
            applied_index: 0,
            horizon_index: 0,
            has_leader: false,
            last_indexes: [0; 6],
            silent_origins: BTreeSet::new(),
            uncommitted_origins: BTreeSet::new(),
            starved_origin: None,
            slow_peers: Vec::new(),
            messages: BTreeMap::new(),
            message_count: 0,
            probe_counts: [0; 6],
            results: Vec::new(),
        };
        (1..6).for_each(|origin| simulation.driver.handle_connection(origin - 1, now));
        simulation.advance_time(1500 * MILLISECOND);
        simulation.probe_counts = [0; 6];
        simulation
    }

    fn send_message(&mut self, origin: usize, message: Message) {
        self.message_count += 1;
        let mut arrival_time = self.now + ROUND_TRIPS[origin] * MILLISECOND / 2;
        if let (Some((starved_origin, start_time)), Message::Probe(_)) =
            (self.starved_origin, &message)
            && starved_origin == origin
        {
            let phase = (arrival_time - start_time).as_micros() as u64 % 300_000;
            arrival_time += Duration::from_micros(270_000_u64.saturating_sub(phase));
        }
        self.messages
            .insert((arrival_time, self.message_count), (origin, message));
    }

    fn run_driver(&mut self) {
        let local = LocalState {
            applied: create_log_id(self.applied_index),
            horizon: create_log_id(self.applied_index.max(self.horizon_index)),
            membership: &self.membership,
            read_groups: &self.log[self.applied_index],
            position: create_position(0, &self.last_indexes),
        };
        for action in Vec::from_iter(self.driver.run(local, self.now)) {
            match action {
                Action::SendProbe { peer, sequence } => {
                    self.probe_counts[peer + 1] += 1;
                    self.send_message(peer + 1, Message::Probe(sequence));
                }
                Action::Reconnect { peer } => self.send_message(peer + 1, Message::Connection),
                Action::SetSlowPeers(delays) => self.slow_peers = delays.into_keys().collect(),
                Action::FinishRound(calls, verdict) => {
                    for call in calls {
                        assert!(
                            verdict == Verdict::TimedOut
                                || self.applied_index >= call.required_index
                                || call.scope == Scope::Responses
                                    && self.horizon_index >= call.required_index,
                            "stale read"
                        );
                        self.results.push((self.now - call.start_time, verdict));
                    }
                }
            }
        }
    }

    /// Runs the driver only for a message or at its wake time, so that a missing timer fails a test.
    fn advance_time(&mut self, duration: Duration) {
        let end_time = self.now + duration;
        while self.now < end_time {
            self.now += STEP;
            let mut is_due = self
                .driver
                .get_wake_time()
                .is_some_and(|time| time <= self.now);
            while let Some(entry) = self
                .messages
                .first_entry()
                .filter(|entry| entry.key().0 <= self.now)
            {
                let (origin, message) = entry.remove();
                is_due |= !matches!(message, Message::Probe(_));
                match message {
                    Message::Connection => self.driver.handle_connection(origin - 1, self.now),
                    _ if self.silent_origins.contains(&origin) => {}
                    Message::Probe(sequence) => {
                        let mut position = create_position(origin, &self.last_indexes);
                        if self.uncommitted_origins.contains(&origin) {
                            position.last_log_id = create_log_id(self.last_indexes[origin] + 1);
                        }
                        if self.has_leader && origin == 1 {
                            position.vote = position.committed.map(|log_id| log_id.leader_id);
                            position.last_change_index = Some(self.change_index as u64);
                        }
                        self.send_message(origin, Message::Reply(sequence, position));
                    }
                    Message::Reply(sequence, position) => {
                        self.driver
                            .handle_reply(origin - 1, sequence, position, self.now)
                    }
                }
            }
            if is_due {
                self.run_driver();
            }
        }
    }

    fn start_call(&mut self, scope: Scope) {
        let required_index = match scope {
            Scope::Responses => self.change_index,
            Scope::Log => self.log.len() - 1,
        };
        self.driver.add_waiter(
            scope,
            Call {
                scope,
                start_time: self.now,
                required_index,
            },
            1,
        );
        self.run_driver();
    }

    /// Makes a call every millisecond for a second, and returns the longest duration and the verdicts.
    fn measure_calls(&mut self, scope: Scope) -> (Duration, Vec<Verdict>) {
        for _ in 0..1000 {
            self.start_call(scope);
            self.advance_time(MILLISECOND);
        }
        self.advance_time(2000 * MILLISECOND);
        assert_eq!(self.results.len(), 1000);
        let (durations, mut verdicts): (Vec<_>, Vec<_>) = self.results.drain(..).unzip();
        verdicts.dedup();
        (durations.into_iter().max().unwrap(), verdicts)
    }

    /// Commits an entry on `voters`.
    fn commit_command(
        &mut self,
        command: ReadGroupCommand,
        voters: impl IntoIterator<Item = usize>,
    ) {
        let mut read_groups = self.log.last().unwrap().clone();
        read_groups.apply(command).unwrap();
        voters
            .into_iter()
            .for_each(|voter| self.last_indexes[voter] = self.log.len());
        self.log.push(read_groups);
    }

    fn apply_entries(&mut self, last_index: usize) {
        self.applied_index = last_index;
        self.last_indexes[0] = self.last_indexes[0].max(last_index);
        self.run_driver();
    }
}

/// A round may wait this long for its start.
const BATCHING_DELAY: Duration = Duration::from_millis(5);

#[test]
fn overlapping_calls_wait_one_round_trip_to_the_nearest_majority() {
    let mut simulation = Simulation::start(GroupLayout::default());
    assert_eq!(
        simulation.driver.estimate_latency(simulation.now),
        MAJORITY_ROUND_TRIP
    );
    assert_eq!(
        simulation.driver.get_longest_round_trip(),
        Some(180 * MILLISECOND)
    );
    let (duration, verdicts) = simulation.measure_calls(Scope::Responses);
    assert!(
        duration <= MAJORITY_ROUND_TRIP + BATCHING_DELAY,
        "{duration:?}"
    );
    assert_eq!(verdicts, [Verdict::ProvenByMajority]);
    // The others get one probe per second.
    assert_eq!(simulation.probe_counts[3..], [3, 3, 3]);
}

#[test]
fn read_group_answers_requests_but_not_administrative_reads() {
    let mut simulation = Simulation::start(create_layout(None));
    assert_eq!(
        simulation.driver.estimate_latency(simulation.now),
        2 * MILLISECOND
    );
    let (duration, verdicts) = simulation.measure_calls(Scope::Responses);
    assert!(duration <= 2 * MILLISECOND + BATCHING_DELAY, "{duration:?}");
    assert_eq!(verdicts, [Verdict::ProvenByGroup]);
    assert_eq!(simulation.probe_counts[1..5], [3, 3, 3, 3]);
    assert_eq!(
        simulation.measure_calls(Scope::Log).1,
        [Verdict::ProvenByMajority]
    );
}

#[test]
fn majority_within_the_group_spares_its_other_members_except_during_a_write() {
    let mut simulation = Simulation::start(create_group(&LARGE_GROUP, None));
    let (duration, mut verdicts) = simulation.measure_calls(Scope::Responses);
    assert!(
        duration <= MAJORITY_ROUND_TRIP + BATCHING_DELAY,
        "{duration:?}"
    );
    // The periodic probe of every peer completes the group's proof.
    verdicts.retain(|verdict| *verdict != Verdict::ProvenByGroup);
    verdicts.dedup();
    assert_eq!(verdicts, [Verdict::ProvenByRegionalMajority]);
    assert_eq!(simulation.probe_counts[3..], [3, 3, 3]);

    // Origin 0 never learns of this entry.
    simulation.uncommitted_origins.extend([1, 2]);
    let (duration, verdicts) = simulation.measure_calls(Scope::Responses);
    let max_duration = MAJORITY_ROUND_TRIP + ROUND_TRIPS[NEIGHBOR] * MILLISECOND + BATCHING_DELAY;
    assert!(duration <= max_duration, "{duration:?}");
    assert_eq!(verdicts, [Verdict::ProvenByGroup]);
}

#[test]
fn open_prepare_or_silent_member_costs_one_round_trip_to_the_majority() {
    for is_member_silent in [false, true] {
        let mut simulation = Simulation::start(create_layout(None));
        if is_member_silent {
            simulation.silent_origins.insert(NEIGHBOR);
        } else {
            simulation.commit_command(ReadGroupCommand::Prepare, 0..6);
            simulation.apply_entries(1);
        }
        let (duration, verdicts) = simulation.measure_calls(Scope::Responses);
        assert!(
            duration <= MAJORITY_ROUND_TRIP + 30 * MILLISECOND,
            "{duration:?}"
        );
        assert_eq!(verdicts, [Verdict::ProvenByMajority]);
    }
}

#[test]
fn starved_voter_is_reported_and_avoided_until_it_recovers() {
    let mut simulation = Simulation::start(GroupLayout::default());
    simulation.advance_time(20_000 * MILLISECOND);
    assert!(simulation.slow_peers.is_empty());
    simulation.starved_origin = Some((1, simulation.now));
    simulation.advance_time(4000 * MILLISECOND);
    assert_eq!(simulation.slow_peers, ["1"]);
    let (duration, _) = simulation.measure_calls(Scope::Responses);
    assert!(
        duration <= 140 * MILLISECOND + BATCHING_DELAY,
        "{duration:?}"
    );
    simulation.starved_origin = None;
    simulation.advance_time(20_000 * MILLISECOND);
    assert!(simulation.slow_peers.is_empty());
    assert_eq!(
        simulation.driver.estimate_latency(simulation.now),
        MAJORITY_ROUND_TRIP
    );
}

#[test]
fn isolated_group_serves_until_its_lease_ends() {
    for (lease, expected) in [
        (None, Verdict::ProvenByGroup),
        (Some(2000 * MILLISECOND), Verdict::TimedOut),
    ] {
        let mut simulation = Simulation::start(create_layout(lease));
        simulation.silent_origins.extend(1..5);
        assert_eq!(
            simulation.measure_calls(Scope::Responses).1,
            [Verdict::ProvenByGroup]
        );
        assert_eq!(simulation.measure_calls(Scope::Responses).1, [expected]);
        simulation.silent_origins.clear();
        simulation.advance_time(1500 * MILLISECOND);
        assert_eq!(
            simulation.measure_calls(Scope::Responses).1,
            [Verdict::ProvenByGroup]
        );
    }
}

#[test]
fn calls_during_a_blackout_finish_a_round_trip_after_it() {
    let mut simulation = Simulation::start(GroupLayout::default());
    simulation.silent_origins.extend(1..6);
    simulation.start_call(Scope::Responses);
    simulation.advance_time(1000 * MILLISECOND);
    simulation.silent_origins.clear();
    simulation.advance_time(MAJORITY_ROUND_TRIP + 30 * MILLISECOND);
    assert!(matches!(
        simulation.results[..],
        [(_, Verdict::ProvenByMajority)]
    ));
}

#[test]
fn no_call_is_stale_or_lost_under_random_changes_and_partitions() {
    let mut verdicts = Vec::new();
    for seed in 0..30 {
        let (mut random, mut simulation) = (
            StdRng::seed_from_u64(seed),
            Simulation::start(match seed {
                ..20 => create_layout(None),
                _ => create_group(&LARGE_GROUP, None),
            }),
        );
        let mut call_count = 0;
        for _ in 0..2000 {
            let first_voter = random.random_range(0..5);
            let voters = (first_voter..first_voter + 3).map(|voter| voter % 5);
            let last_index = simulation.log.len() - 1;
            match (
                random.random_range(0..40),
                simulation.log[last_index].get_open_prepare(),
            ) {
                (0, None) => simulation.commit_command(ReadGroupCommand::Prepare, voters),
                (0, Some(number)) => {
                    // One member acknowledges the `Prepare`, and the next entry closes it.
                    simulation.last_indexes[[0, NEIGHBOR][random.random_range(0..2)]] = last_index;
                    simulation.commit_command(ReadGroupCommand::Abort(number), voters);
                    simulation.change_index = last_index + 1;
                }
                (1, _) => {
                    simulation.silent_origins = (1..6).filter(|_| random.random_bool(0.3)).collect()
                }
                (2..6, _) => simulation
                    .apply_entries(random.random_range(simulation.applied_index..=last_index)),
                (6..20, _) => {
                    simulation
                        .start_call([Scope::Responses, Scope::Log][random.random_range(0..2)]);
                    call_count += 1;
                }
                _ => simulation.advance_time(STEP * (1 << random.random_range(0..9))),
            }
        }
        simulation.advance_time(2000 * MILLISECOND);
        assert_eq!(simulation.results.len(), call_count, "seed {seed}");
        verdicts.extend(simulation.results.iter().map(|(_, verdict)| *verdict));
    }
    for verdict in [
        Verdict::ProvenByGroup,
        Verdict::ProvenByMajority,
        Verdict::ProvenByRegionalMajority,
        Verdict::TimedOut,
    ] {
        assert!(
            verdicts.contains(&verdict),
            "no round ended with {verdict:?}"
        );
    }
}

/// H621.
#[test]
fn requests_pass_neutral_entries_that_have_not_arrived() {
    let mut simulation = Simulation::start(GroupLayout::default());
    simulation.has_leader = true;
    simulation.commit_command(ReadGroupCommand::Abort(0), 1..5);
    let (_, verdicts) = simulation.measure_calls(Scope::Responses);
    assert_eq!(verdicts, [Verdict::ProvenByMajority]);
    assert_eq!(simulation.measure_calls(Scope::Log).1, [Verdict::TimedOut]);
    simulation.change_index = 1;
    simulation.commit_command(ReadGroupCommand::Abort(0), 1..5);
    let (_, verdicts) = simulation.measure_calls(Scope::Responses);
    assert_eq!(verdicts, [Verdict::TimedOut]);
}

/// H631.
#[test]
fn only_requests_pass_a_commit_that_is_being_applied() {
    let mut simulation = Simulation::start(GroupLayout::default());
    simulation.commit_command(ReadGroupCommand::Abort(0), 0..5);
    (simulation.change_index, simulation.horizon_index) = (1, 1);
    simulation.start_call(Scope::Log);
    let (duration, verdicts) = simulation.measure_calls(Scope::Responses);
    assert_eq!(verdicts, [Verdict::ProvenByMajority]);
    assert!(duration <= MAJORITY_ROUND_TRIP + BATCHING_DELAY);
    simulation.advance_time(500 * MILLISECOND);
    simulation.apply_entries(1);
    let (_, verdicts): (Vec<_>, Vec<_>) = simulation.results.drain(..).unzip();
    assert_eq!(verdicts, [Verdict::ProvenByMajority]);

    simulation.commit_command(ReadGroupCommand::Abort(0), 0..5);
    simulation.horizon_index = 2;
    simulation.start_call(Scope::Log);
    simulation.advance_time(11_000 * MILLISECOND);
    assert!(matches!(simulation.results[..], [(_, Verdict::TimedOut)]));
}
