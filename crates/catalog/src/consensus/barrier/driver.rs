//! The rounds that callers share. A round asks the nearest majority of the voters for their
//! positions, and all voters if that is slow or proves nothing. No method blocks.

use std::{
    collections::VecDeque,
    mem,
    time::{Duration, Instant},
};

use tokio::sync::mpsc;

use super::{
    BarrierResult, Position, Waiter, is_state_fresh,
    peer::{Connection, Peer, Reply},
};
use crate::consensus::{
    Unavailable,
    metrics::METRICS,
    node::Node,
    types::{NodeId, get_newest_members, get_voter_names},
};

/// How often a round asks all voters, to learn which are nearest.
const SAMPLING_INTERVAL: Duration = Duration::from_secs(1);
/// Added to twice the expected latency before a round asks all voters.
const HEDGE_MARGIN: Duration = Duration::from_millis(3);
/// How often all voters are asked again while a round remains unfinished.
const RETRY_INTERVAL: Duration = Duration::from_millis(25);

type FinishedRounds = Vec<(Vec<Waiter>, BarrierResult)>;

struct Round {
    /// Replies to this probe and to later ones were sampled after all waiters arrived.
    sequence: u64,
    deadline: Instant,
    hedge_time: Instant,
    /// The number of positions that should suffice.
    expected_position_count: usize,
    positions: Vec<Position>,
    waiters: Vec<Waiter>,
    request_count: usize,
}

pub struct Driver {
    /// The peers' sockets.
    poll: mio::Poll,
    events: mio::Events,
    /// The voters other than this origin.
    peers: Vec<Peer>,
    voter_ids: Vec<NodeId>,
    /// How many peers make a quorum with this origin.
    required_peer_count: usize,
    /// The waiters of the next round, and the number of requests that they stand for.
    queued_waiters: Vec<Waiter>,
    queued_request_count: usize,
    rounds: VecDeque<Round>,
    sequence: u64,
    /// While set, callers queue up for the next round.
    next_round_time: Option<Instant>,
    next_sampling_time: Instant,
    next_retry_time: Instant,
}

impl Driver {
    pub fn new(poll: mio::Poll) -> Self {
        Self {
            poll,
            // More than the voters of a joint membership, so one poll returns every event.
            events: mio::Events::with_capacity(64),
            peers: Vec::new(),
            voter_ids: Vec::new(),
            required_peer_count: 0,
            queued_waiters: Vec::new(),
            queued_request_count: 0,
            rounds: VecDeque::new(),
            sequence: 0,
            next_round_time: None,
            next_sampling_time: Instant::now(),
            next_retry_time: Instant::now(),
        }
    }

    pub fn add_waiter(&mut self, waiter: Waiter, request_count: usize) {
        self.queued_waiters.push(waiter);
        self.queued_request_count += request_count;
    }

    pub fn get_waiter_count(&self) -> usize {
        let counts = self.rounds.iter().map(|round| round.waiters.len());
        self.queued_waiters.len() + counts.sum::<usize>()
    }

    pub fn get_next_round_time(&self) -> Option<Instant> {
        self.next_round_time
    }

    pub fn is_batching(&self) -> bool {
        self.next_round_time
            .is_some_and(|time| Instant::now() < time)
    }

    /// Does all work that is due.
    pub fn run(&mut self, node: &Node) -> FinishedRounds {
        let (now, mut finished_rounds) = (Instant::now(), Vec::new());
        self.read_replies(now);
        self.finish_rounds(node, now, &mut finished_rounds);
        self.handle_timers(node, now, &mut finished_rounds);
        if self.next_round_time.is_none() && !self.queued_waiters.is_empty() {
            self.start_round(node, now);
            // This origin may have become the only voter.
            self.finish_rounds(node, now, &mut finished_rounds);
        }
        finished_rounds
    }

    pub fn add_connection(&mut self, connection: Connection) {
        let mut peers = self.peers.iter_mut();
        if let Some(peer) = peers.find(|peer| peer.endpoint == connection.endpoint) {
            peer.set_connection(connection, self.poll.registry());
        }
    }

    /// Must be called on the consensus thread, which passes `connections` to [`Self::add_connection`].
    pub fn update_peers(&mut self, node: &Node, connections: &mpsc::UnboundedSender<Connection>) {
        let applied = node.storage.state.get_applied();
        let membership = applied.progress.membership.membership();
        let voter_sets = get_voter_names(membership);
        let mut old_peers = mem::take(&mut self.peers);
        for (name, (_, member)) in get_newest_members(membership) {
            if name != node.endpoint.name && voter_sets.iter().any(|names| names.contains(name)) {
                let existing = old_peers
                    .extract_if(.., |peer| peer.endpoint == member.endpoint)
                    .next();
                self.peers.push(existing.unwrap_or_else(|| {
                    Peer::new(
                        member.endpoint.clone(),
                        node.transport.clone(),
                        connections.clone(),
                    )
                }));
            }
        }
        self.voter_ids = membership.voter_ids().collect();
        let node_id = node.get_position().node_id;
        self.required_peer_count = match membership.get_joint_config().as_slice() {
            [voters] => voters.len() / 2 + usize::from(!voters.contains(&node_id)),
            _ => self.peers.len(),
        };
    }

    pub fn get_wake_time(&self) -> Option<Instant> {
        let round_time = (self.rounds.front()).map(|round| {
            round
                .hedge_time
                .max(self.next_retry_time)
                .min(round.deadline)
        });
        let start_time = self
            .next_round_time
            .filter(|_| !self.queued_waiters.is_empty());
        round_time.into_iter().chain(start_time).min()
    }

    fn start_round(&mut self, node: &Node, now: Instant) {
        let position = node.get_position();
        METRICS.barrier_rounds.inc();
        self.sequence += 1;
        self.peers.sort_by_key(|peer| {
            (
                !self.voter_ids.contains(&peer.node_id),
                peer.estimate_latency(now),
            )
        });
        let mut peer_count = self.required_peer_count.min(self.peers.len());
        let farthest_peer = self.peers[..peer_count].last();
        let latency = farthest_peer.map_or(Duration::ZERO, |peer| peer.estimate_latency(now));
        // During a write, the proof needs the leader's position.
        if position.last_log_id > position.committed || now >= self.next_sampling_time {
            peer_count = self.peers.len();
            self.next_sampling_time = now + SAMPLING_INTERVAL;
        }
        self.send_probes(peer_count, now);
        let config = &node.config;
        self.rounds.push_back(Round {
            sequence: self.sequence,
            deadline: now + config.barrier_timeout,
            hedge_time: now + (2 * latency + HEDGE_MARGIN).min(config.election_timeout / 2),
            expected_position_count: 1 + peer_count,
            positions: vec![position],
            waiters: mem::take(&mut self.queued_waiters),
            request_count: mem::take(&mut self.queued_request_count),
        });
        // Rounds overlap when voters are far away. The interval grows to bound their number.
        let interval = config.barrier_interval * (1 + self.rounds.len() as u32 / 32);
        self.next_round_time = (!interval.is_zero()).then_some(now + interval);
    }

    fn send_probes(&mut self, peer_count: usize, now: Instant) {
        for peer in &mut self.peers[..peer_count] {
            peer.send_probe(self.sequence, now);
        }
    }

    fn record_position(&mut self, sequence: u64, position: Position) {
        for round in self
            .rounds
            .iter_mut()
            .take_while(|round| round.sequence <= sequence)
        {
            // Under one vote, a later position of a node proves no more than an earlier one.
            let is_known = |known: &Position| {
                (known.node_id, known.vote, known.is_established_leader())
                    == (
                        position.node_id,
                        position.vote,
                        position.is_established_leader(),
                    )
            };
            if !round.positions.iter().any(is_known) {
                round.positions.push(position);
            }
        }
    }

    fn read_replies(&mut self, now: Instant) {
        (self.poll.poll(&mut self.events, Some(Duration::ZERO)))
            .expect("epoll_wait with a zero timeout is not interrupted");
        let mut replies = Vec::new();
        for event in &self.events {
            for peer in &mut self.peers {
                peer.read_replies(event, now, &mut replies);
            }
        }
        for Reply { sequence, position } in replies {
            self.record_position(sequence, position);
        }
    }

    fn handle_timers(&mut self, node: &Node, now: Instant, finished_rounds: &mut FinishedRounds) {
        self.next_round_time.take_if(|time| *time <= now);
        while let Some(round) = self.rounds.pop_front_if(|round| round.deadline <= now) {
            METRICS.barrier_timeouts.inc();
            let error = Unavailable(node.describe_unavailability());
            finished_rounds.push((round.waiters, Err(error)));
        }
        if self
            .rounds
            .front()
            .is_some_and(|round| round.hedge_time.max(self.next_retry_time) <= now)
        {
            self.next_retry_time = now + RETRY_INTERVAL;
            self.sequence += 1;
            self.record_position(self.sequence, node.get_position());
            self.send_probes(self.peers.len(), now);
            self.finish_rounds(node, now, finished_rounds);
        }
    }

    fn finish_rounds(&mut self, node: &Node, now: Instant, finished_rounds: &mut FinishedRounds) {
        let applied = node.storage.state.get_applied();
        let mut request_count = 0;
        // A proof for one round holds for all earlier rounds.
        let last_index = self
            .rounds
            .iter()
            .rposition(|round| is_state_fresh(&applied, &round.positions));
        for round in self.rounds.drain(..last_index.map_or(0, |index| index + 1)) {
            request_count += round.request_count;
            finished_rounds.push((round.waiters, Ok(applied.clone())));
        }
        // A request that overlaps with no other gains nothing from waiting for a batch.
        if request_count == 1 && self.get_waiter_count() == 0 {
            self.next_round_time = None;
        }
        if let Some(round) = self.rounds.front_mut()
            && round.positions.len() >= round.expected_position_count
        {
            round.expected_position_count = usize::MAX;
            self.send_probes(self.peers.len(), now);
        }
    }
}
