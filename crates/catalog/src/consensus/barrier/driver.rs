//! The rounds that callers share. No I/O and no clock.
//!
//! A round asks this origin's read group or the nearest majority of the voters for their positions,
//! and all of them if that is slow or proves nothing. Rounds overlap, so a caller waits for one round
//! trip.

use std::{
    collections::VecDeque,
    mem,
    time::{Duration, Instant},
};

use super::{
    delay::select_slow_peers,
    pacing::Pacing,
    peer::Peer,
    rule::{has_fresh_responses, is_fresh, is_regionally_fresh},
};
use crate::{
    consensus::{
        config::ConsensusConfig,
        messages::PeerDelays,
        position::Position,
        types::{LogId, Membership, NodeId, get_voter_names},
    },
    state::ReadGroups,
};

/// How often every peer is asked, to learn which are nearest and to renew a lease.
const SAMPLING_INTERVAL: Duration = Duration::from_secs(1);
/// Added to twice the expected latency before a round asks all peers.
const HEDGE_MARGIN: Duration = Duration::from_millis(3);
/// How often all peers are asked again while a round remains unfinished.
const RETRY_INTERVAL: Duration = Duration::from_millis(25);
/// How often a round starts again, instead of timing out, while this origin applies a long commit.
const MAX_RESTART_COUNT: u32 = 6;

/// What a barrier must prove.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Scope {
    /// The state has every committed change of responses. A read group can prove that.
    Responses,
    /// The state has every entry that any origin has applied. Only a majority can prove that.
    Log,
}

/// How a round ended.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Verdict {
    ProvenByMajority,
    ProvenByGroup,
    /// By a majority that consists of members of the read group.
    ProvenByRegionalMajority,
    TimedOut,
}

/// This origin's state at one moment.
#[derive(Clone, Copy)]
pub struct LocalState<'a> {
    pub applied: Option<LogId>,
    /// The last entry that the state for [`Scope::Responses`] stands for: `applied`, or the horizon of a
    /// [lookahead](crate::consensus::storage::Lookahead), where the membership and the groups are the same.
    pub horizon: Option<LogId>,
    pub membership: &'a Membership,
    pub read_groups: &'a ReadGroups,
    /// Sampled after every waiter so far was added.
    pub position: Position,
}

/// Peers are indexes into the names that [`Driver::set_peers`] was given.
#[derive(Debug, PartialEq)]
pub enum Action<Waiter> {
    SendProbe {
        peer: usize,
        sequence: u64,
    },
    /// After a partition, TCP's retransmission backoff would outlast a new connection.
    Reconnect {
        peer: usize,
    },
    /// The peers that answer much later than the others have changed, or their delays have.
    SetSlowPeers(PeerDelays),
    /// A proof holds for the [`LocalState`] of the [`Driver::run`] that produced it.
    FinishRound(Vec<Waiter>, Verdict),
}

/// The earliest start of the next round, which is `interval` after the last.
#[derive(Clone, Copy, PartialEq)]
pub struct NextRound {
    pub time: Instant,
    pub interval: Duration,
}

struct Batch<Waiter> {
    waiters: Vec<Waiter>,
    /// The number of requests that the waiters stand for.
    request_count: usize,
    restart_count: u32,
}

impl<Waiter> Default for Batch<Waiter> {
    fn default() -> Self {
        Self {
            waiters: Vec::new(),
            request_count: 0,
            restart_count: 0,
        }
    }
}

struct Round<Waiter> {
    scope: Scope,
    /// Whether it began by asking only members of the read group.
    is_regional: bool,
    /// Replies to this probe and to later ones were sampled after all waiters arrived.
    sequence: u64,
    start_time: Instant,
    /// `start_time` on the lease's clock.
    lease_start_time: Instant,
    hedge_time: Instant,
    /// The peers whose replies should complete a proof; `None` once all have been asked. A change of
    /// the peers leaves wrong indexes here, which moves the hedge and affects no proof.
    awaited_peers: Option<Vec<usize>>,
    positions: Vec<Position>,
    batch: Batch<Waiter>,
}

pub struct Driver<Waiter> {
    config: ConsensusConfig,
    /// How long a peer may leave a probe unanswered before its connection is replaced.
    request_timeout: Duration,
    peers: Vec<Peer>,
    voter_ids: Vec<NodeId>,
    /// How many voters make a quorum with this origin.
    required_voter_count: usize,
    /// The waiters of the next rounds, by [`Scope`].
    queued: [Batch<Waiter>; 2],
    rounds: VecDeque<Round<Waiter>>,
    actions: Vec<Action<Waiter>>,
    sequence: u64,
    has_slow_peers: bool,
    /// The start of the latest round that a majority proved, on the lease's clock.
    lease_start_time: Option<Instant>,
    /// The time that [`Instant`] has not counted. The lease's clock is ahead by this much.
    suspended_duration: Duration,
    /// While set, callers queue up for the next round.
    next_round: Option<NextRound>,
    pacing: Pacing,
    next_sampling_time: Instant,
    next_retry_time: Instant,
}

impl<Waiter> Driver<Waiter> {
    pub fn new(config: ConsensusConfig, now: Instant) -> Self {
        Self {
            request_timeout: config.get_request_timeout(),
            config,
            peers: Vec::new(),
            voter_ids: Vec::new(),
            required_voter_count: 0,
            queued: Default::default(),
            rounds: VecDeque::new(),
            actions: Vec::new(),
            sequence: 0,
            has_slow_peers: false,
            lease_start_time: None,
            suspended_duration: Duration::ZERO,
            next_round: None,
            pacing: Pacing::new(now),
            next_sampling_time: now,
            next_retry_time: now,
        }
    }

    pub fn set_timeouts(&mut self, barrier_timeout: Duration, request_timeout: Duration) {
        (self.config.barrier_timeout, self.request_timeout) = (barrier_timeout, request_timeout);
    }

    pub fn record_suspension(&mut self, duration: Duration) {
        self.suspended_duration += duration;
    }

    /// Drops all waiters and peers.
    pub fn clear(&mut self) {
        *self = Self::new(self.config.clone(), self.next_retry_time);
    }

    /// `names` are the other origins. They include the voters and this origin's read group.
    pub fn set_peers<'a>(&mut self, names: impl IntoIterator<Item = &'a str>, local: LocalState) {
        let (voter_sets, node_id) = (get_voter_names(local.membership), local.position.node_id);
        let group = local.read_groups.find_group(node_id).unwrap_or_default();
        let mut old_peers = mem::take(&mut self.peers);
        for name in names {
            let existing = old_peers.extract_if(.., |peer| peer.name == name).next();
            let mut peer = existing.unwrap_or_else(|| Peer::new(name));
            peer.is_voter = voter_sets.iter().any(|names| names.contains(name));
            let member = group.iter().find(|member| member.endpoint.name == name);
            peer.group_member_id = member.map(|member| member.node_id);
            self.peers.push(peer);
        }
        self.voter_ids = local.membership.voter_ids().collect();
        self.required_voter_count = match local.membership.get_joint_config().as_slice() {
            [voters] => voters.len() / 2 + usize::from(!voters.contains(&node_id)),
            _ => self.peers.len(),
        };
    }

    pub fn add_waiter(&mut self, scope: Scope, waiter: Waiter, request_count: usize) {
        let batch = &mut self.queued[scope as usize];
        batch.waiters.push(waiter);
        batch.request_count += request_count;
    }

    /// Repeats the last probe on the new connection.
    pub fn handle_connection(&mut self, peer: usize, now: Instant) {
        let sequence = self.peers[peer].requested_sequence;
        self.peers[peer].record_connection(now);
        self.peers[peer].record_probe(sequence, now);
        self.actions.push(Action::SendProbe { peer, sequence });
    }

    /// `position` was sampled after the probe `sequence` was requested.
    pub fn handle_reply(&mut self, peer: usize, sequence: u64, position: Position, now: Instant) {
        self.peers[peer].record_reply(sequence, position.node_id, now);
        if self.peers[peer].delays.record_reply(sequence, now) {
            self.update_slow_peers();
        }
        self.record_position(sequence, position);
        let rounds = (self.rounds.iter_mut()).take_while(|round| round.sequence <= sequence);
        for peers in rounds.filter_map(|round| round.awaited_peers.as_mut()) {
            peers.retain(|awaited| *awaited != peer);
        }
        if self.peers[peer].needs_samples() {
            self.sequence += 1;
            self.send_probe(peer, now);
        }
    }

    /// Does all work that is due, and returns what the caller must do, in order.
    pub fn run(&mut self, local: LocalState, now: Instant) -> impl Iterator<Item = Action<Waiter>> {
        self.finish_rounds(local, now);
        self.handle_timers(local, now);
        if self.next_round.is_none() && self.has_queued_waiters() {
            for scope in [Scope::Responses, Scope::Log] {
                let batch = mem::take(&mut self.queued[scope as usize]);
                if !batch.waiters.is_empty() {
                    self.pacing.record_requests(batch.request_count, now);
                    self.start_round(scope, batch, local, now);
                }
            }
            // Rounds overlap when peers are far away. The interval grows to bound their number.
            let interval = self.pacing.scale_interval(self.config.barrier_interval)
                * (1 + self.rounds.len() as u32 / 32);
            self.next_round = (!interval.is_zero()).then_some(NextRound {
                time: now + interval,
                interval,
            });
            // This origin may have become the only voter.
            self.finish_rounds(local, now);
        }
        self.actions.drain(..)
    }

    pub fn count_waiters(&self, scope: Scope) -> usize {
        let rounds = self.rounds.iter().filter(|round| round.scope == scope);
        let batches = rounds.map(|round| &round.batch);
        (batches.chain([&self.queued[scope as usize]]))
            .map(|batch| batch.waiters.len())
            .sum()
    }

    pub fn get_next_round(&self) -> Option<NextRound> {
        self.next_round
    }

    /// Returns when [`Self::run`] is due, unless a reply, a waiter or a new state comes first.
    pub fn get_wake_time(&self) -> Option<Instant> {
        let deadline = (self.rounds.front()).map(|round| self.get_deadline(round));
        let start_time = self
            .next_round
            .filter(|_| self.has_queued_waiters())
            .map(|round| round.time);
        let sampling_time = (!self.peers.is_empty()).then_some(self.next_sampling_time);
        let times = [deadline, self.get_hedge_time(), start_time, sampling_time];
        let series_times = self
            .peers
            .iter()
            .map(|peer| peer.delays.get_next_probe_time());
        times.into_iter().chain(series_times).flatten().min()
    }

    /// Returns how long a round for [`Scope::Responses`] takes while no `Prepare` is open.
    pub fn estimate_latency(&self, now: Instant) -> Duration {
        let (_, majority_latency) = self.select_majority(now);
        (self.estimate_group_latency(now))
            .map_or(majority_latency, |latency| latency.min(majority_latency))
    }

    /// Returns the sustained round trip to the farthest voter or, while no voter is known, peer.
    pub fn get_longest_round_trip(&self) -> Option<Duration> {
        let peers = self.peers.iter();
        (peers.filter(|peer| peer.is_voter || self.voter_ids.is_empty()))
            .filter_map(Peer::get_sustained_round_trip)
            .max()
    }

    /// Returns the peak delay of the fastest voters that make a quorum with this origin. A slow
    /// minority does not raise it.
    pub fn get_peak_delay(&self, now: Instant) -> Option<Duration> {
        let voters = self.peers.iter().filter(|peer| peer.is_voter);
        let required_count = voters.clone().count().div_ceil(2);
        let mut peaks = Vec::from_iter(
            voters
                .filter(|peer| peer.get_silence(now) < Some(self.request_timeout))
                .filter_map(|peer| peer.delays.get_peak_delay()),
        );
        peaks.sort_unstable();
        peaks.into_iter().take(required_count).next_back()
    }

    pub fn get_silence(&self, name: &str, now: Instant) -> Option<Duration> {
        let mut peers = self.peers.iter();
        peers.find(|peer| peer.name == name)?.get_silence(now)
    }

    fn update_slow_peers(&mut self) {
        let delays =
            (self.peers.iter()).filter_map(|peer| Some((&peer.name, peer.delays.get_delay()?)));
        let slow_peers = select_slow_peers(delays.collect()).into_iter();
        let delays = PeerDelays::from_iter(slow_peers.map(|(name, delay)| (name.clone(), delay)));
        if mem::replace(&mut self.has_slow_peers, !delays.is_empty()) || self.has_slow_peers {
            self.actions.push(Action::SetSlowPeers(delays));
        }
    }

    fn has_queued_waiters(&self) -> bool {
        self.queued.iter().any(|batch| !batch.waiters.is_empty())
    }

    fn get_deadline(&self, round: &Round<Waiter>) -> Instant {
        round.start_time + self.config.barrier_timeout
    }

    fn get_hedge_time(&self) -> Option<Instant> {
        let earliest = self.rounds.iter().map(|round| round.hedge_time).min();
        earliest.map(|time| time.max(self.next_retry_time))
    }

    /// Returns the nearest voters that make a quorum with this origin, and their latency.
    fn select_majority(&self, now: Instant) -> (Vec<usize>, Duration) {
        let mut voters = self.select_peers(|peer| peer.is_voter);
        let get_latency = |index: &usize| self.peers[*index].estimate_latency(now);
        voters.sort_by_key(|index| {
            let node_id = self.peers[*index].node_id;
            let can_vote = node_id.is_some_and(|node_id| self.voter_ids.contains(&node_id));
            let delay = self.peers[*index].delays.get_delay().unwrap_or_default();
            (!can_vote, get_latency(index) + delay)
        });
        voters.truncate(self.required_voter_count);
        let latency = voters.iter().map(get_latency).max().unwrap_or_default();
        (voters, latency)
    }

    fn select_peers(&self, is_selected: impl Fn(&Peer) -> bool) -> Vec<usize> {
        Vec::from_iter((0..self.peers.len()).filter(|index| is_selected(&self.peers[*index])))
    }

    /// Returns `None` without a group, or if one of its members has restarted or never answered.
    fn estimate_group_latency(&self, now: Instant) -> Option<Duration> {
        let mut members = (self.peers.iter()).filter(|peer| peer.group_member_id.is_some());
        let latency = members.clone().map(|peer| peer.estimate_latency(now)).max();
        latency.filter(|_| members.all(|peer| peer.node_id == peer.group_member_id))
    }

    /// The leader may dissolve a group with a lease once no member's lease can be valid.
    fn has_valid_lease(&self, local: LocalState, now: Instant) -> bool {
        let now = now + self.suspended_duration;
        (local.read_groups.get_layout().lease)
            .is_none_or(|lease| self.lease_start_time.is_some_and(|time| now < time + lease))
    }

    fn start_round(&mut self, scope: Scope, batch: Batch<Waiter>, local: LocalState, now: Instant) {
        let (mut peers, mut latency) = self.select_majority(now);
        let is_write_pending = local.position.last_log_id > local.position.committed;
        let mut is_regional = false;
        if let Some(group_latency) = self.estimate_group_latency(now)
            && scope == Scope::Responses
            && group_latency <= latency + HEDGE_MARGIN
            && local.read_groups.get_open_prepare().is_none()
            && self.has_valid_lease(local, now)
        {
            let members = self.select_peers(|peer| peer.group_member_id.is_some());
            // A majority within the group takes fewer probes, but a write would delay its proof.
            if is_write_pending || !peers.iter().all(|peer| members.contains(peer)) {
                (peers, latency) = (members, group_latency);
            }
            is_regional = true;
        } else if is_write_pending {
            // During a write, the proof needs the leader's position.
            peers = self.select_peers(|peer| peer.is_voter);
        }
        self.sequence += 1;
        self.rounds.push_back(Round {
            scope,
            is_regional,
            sequence: self.sequence,
            start_time: now,
            lease_start_time: now + self.suspended_duration,
            hedge_time: now + (2 * latency + HEDGE_MARGIN).min(self.config.election_timeout / 2),
            awaited_peers: Some(peers.clone()),
            positions: vec![local.position],
            batch,
        });
        peers
            .into_iter()
            .for_each(|peer| self.send_probe(peer, now));
    }

    fn send_probe(&mut self, peer: usize, now: Instant) {
        let (sequence, timeout) = (self.sequence, self.request_timeout);
        let is_new = self.peers[peer].record_probe(sequence, now);
        if self.peers[peer].take_expired_connection(timeout, now) {
            self.actions.push(Action::Reconnect { peer });
        } else if is_new {
            self.actions.push(Action::SendProbe { peer, sequence });
        }
    }

    fn sample_delay(&mut self, peer: usize, now: Instant) {
        self.peers[peer].delays.record_probe(self.sequence, now);
        self.send_probe(peer, now);
    }

    /// Asks every peer that can contribute to a proof.
    fn send_hedged_probes(&mut self, now: Instant) {
        for peer in self.select_peers(|peer| peer.is_voter || peer.group_member_id.is_some()) {
            self.send_probe(peer, now);
        }
    }

    fn record_position(&mut self, sequence: u64, position: Position) {
        // Under one vote, a later position of a node proves no more than an earlier one.
        let get_key = |position: &Position| {
            (
                position.node_id,
                position.vote,
                position.is_established_leader(),
            )
        };
        for round in (self.rounds.iter_mut()).take_while(|round| round.sequence <= sequence) {
            if (round.positions.iter()).all(|known| get_key(known) != get_key(&position)) {
                round.positions.push(position);
            }
        }
    }

    fn handle_timers(&mut self, local: LocalState, now: Instant) {
        self.next_round.take_if(|round| round.time <= now);
        while let Some(round) =
            (self.rounds.front()).filter(|round| self.get_deadline(round) <= now)
        {
            // The quorum is there, and this origin is applying the entries that the round needs. A new round
            // keeps every proof younger than the timeout.
            if local.horizon > local.applied
                && round.batch.restart_count < MAX_RESTART_COUNT
                && is_fresh(local.horizon, local.membership, &round.positions)
            {
                let Round {
                    scope, mut batch, ..
                } = self.rounds.pop_front().expect("it exists");
                batch.restart_count += 1;
                self.start_round(scope, batch, local, now);
            } else {
                self.finish_round(0, Verdict::TimedOut);
            }
        }
        if self.get_hedge_time().is_some_and(|time| time <= now) {
            self.next_retry_time = now + RETRY_INTERVAL;
            self.sequence += 1;
            self.record_position(self.sequence, local.position);
            self.send_hedged_probes(now);
            self.finish_rounds(local, now);
        }
        if self.next_sampling_time <= now {
            let lease = local.read_groups.get_layout().lease;
            self.next_sampling_time =
                now + lease.map_or(SAMPLING_INTERVAL, |lease| SAMPLING_INTERVAL.min(lease / 4));
            match lease {
                Some(_) => self.start_round(Scope::Log, Batch::default(), local, now),
                None => self.sequence += 1,
            }
            (0..self.peers.len()).for_each(|peer| self.sample_delay(peer, now));
        }
        for peer in 0..self.peers.len() {
            if (self.peers[peer].delays.get_next_probe_time()).is_some_and(|time| time <= now) {
                self.sequence += 1;
                self.sample_delay(peer, now);
            }
        }
    }

    /// Returns the round's number of requests.
    fn finish_round(&mut self, index: usize, mut verdict: Verdict) -> usize {
        let round = self.rounds.remove(index).expect("the round exists");
        if verdict == Verdict::ProvenByMajority
            && round.is_regional
            && round.awaited_peers.is_some_and(|peers| peers.is_empty())
        {
            verdict = Verdict::ProvenByRegionalMajority;
        }
        if !round.batch.waiters.is_empty() {
            (self.actions).push(Action::FinishRound(round.batch.waiters, verdict));
        }
        round.batch.request_count
    }

    fn finish_rounds(&mut self, local: LocalState, now: Instant) {
        let (mut has_majority_proof, mut has_group_proof, mut request_count) = (false, false, 0);
        let (has_lease, mut has_response_proof) = (self.has_valid_lease(local, now), false);
        // A proof for one round holds for all earlier rounds.
        for index in (0..self.rounds.len()).rev() {
            let Round {
                scope,
                positions,
                lease_start_time,
                ..
            } = &self.rounds[index];
            has_majority_proof =
                has_majority_proof || is_fresh(local.applied, local.membership, positions);
            has_response_proof = has_response_proof
                || has_majority_proof
                || has_fresh_responses(local.horizon, local.membership, positions);
            has_group_proof = has_group_proof
                || has_lease && is_regionally_fresh(local.horizon, local.read_groups, positions);
            // The `Prepare` of an eviction is not neutral, so either proof by a majority has seen it.
            if has_response_proof {
                self.lease_start_time = self.lease_start_time.max(Some(*lease_start_time));
            }
            if has_group_proof && *scope == Scope::Responses {
                request_count += self.finish_round(index, Verdict::ProvenByGroup);
            } else if has_majority_proof || has_response_proof && *scope == Scope::Responses {
                request_count += self.finish_round(index, Verdict::ProvenByMajority);
            }
        }
        // A request that overlaps with no other gains nothing from waiting for a batch.
        if request_count == 1
            && self.count_waiters(Scope::Responses) + self.count_waiters(Scope::Log) == 0
        {
            self.next_round = None;
        }
        let mut is_inconclusive = false;
        for round in &mut self.rounds {
            is_inconclusive |= round
                .awaited_peers
                .take_if(|peers| peers.is_empty())
                .is_some();
        }
        if is_inconclusive {
            self.send_hedged_probes(now);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;
    use crate::{
        consensus::types::Member,
        state::{GroupLayout, GroupMember, ReadGroupCommand},
    };

    const LEASE: Duration = Duration::from_secs(8);

    /// Returns whether a group serves without a majority after a pause that the monotonic clock has
    /// missed, and of which the other clocks have counted `measured_duration`.
    fn is_proven_after_pause(measured_duration: Duration) -> bool {
        let members = BTreeMap::from([1, 2].map(|node_id| (node_id, Member::default())));
        let membership = Membership::new(vec![[1, 2].into()], members).unwrap();
        let member = GroupMember {
            node_id: 1,
            endpoint: Default::default(),
        };
        let layout = GroupLayout {
            groups: [("region".into(), vec![member])].into(),
            lease: Some(LEASE),
        };
        let mut read_groups = ReadGroups::default();
        read_groups
            .apply(ReadGroupCommand::SetLayout(layout))
            .unwrap();
        let [position, peer_position] = [1, 2].map(|node_id| Position {
            node_id,
            ..Position::default()
        });
        let local = LocalState {
            applied: None,
            horizon: None,
            membership: &membership,
            read_groups: &read_groups,
            position,
        };
        let now = Instant::now();
        let mut driver = Driver::new(ConsensusConfig::default(), now);
        driver.set_peers(["peer"], local);
        driver.run(local, now).for_each(drop);
        driver.handle_reply(0, driver.sequence, peer_position, now);
        driver.run(local, now).for_each(drop);
        driver.record_suspension(measured_duration);
        driver.add_waiter(Scope::Responses, (), 1);
        let proof = Action::FinishRound(vec![()], Verdict::ProvenByGroup);
        driver.run(local, now).any(|action| action == proof)
    }

    #[test]
    fn suspension_counts_against_the_lease() {
        assert!(is_proven_after_pause(LEASE / 2));
        assert!(!is_proven_after_pause(LEASE));
    }

    /// An expected failure: the open part of W15.
    #[test]
    #[should_panic(expected = "the lease outlived the pause")]
    fn pause_of_all_clocks_ends_the_lease() {
        assert!(
            !is_proven_after_pause(Duration::ZERO),
            "the lease outlived the pause"
        );
    }
}
