//! The linearizable read barrier. Callers share rounds. A round asks the nearest majority of the
//! voters for their positions, and all voters if that is slow or proves nothing.

mod peer;
mod rule;
mod timer;

use std::{collections::VecDeque, sync::Arc, time::Duration};

use futures::{
    FutureExt,
    future::{Either, ready},
};
use parking_lot::Mutex;
use tokio::{
    sync::{mpsc, oneshot},
    time::Instant,
};

use self::peer::{Peer, Reply};
pub use self::{
    rule::{Position, is_fresh},
    timer::Timer,
};
use super::{
    Unavailable,
    metrics::METRICS,
    node::Node,
    storage::Applied,
    types::{NodeId, get_newest_members, get_voter_names},
};

/// How often a round asks all voters, to learn which are nearest.
const SAMPLING_INTERVAL: Duration = Duration::from_secs(1);
/// Added to twice the expected latency before a round asks all voters.
const HEDGE_MARGIN: Duration = Duration::from_millis(3);
/// How often all voters are asked again while a round remains unfinished.
const RETRY_INTERVAL: Duration = Duration::from_millis(25);

pub type SharedPosition = Arc<Mutex<Position>>;
type BarrierResult = Result<Arc<Applied>, Unavailable>;
pub type Waiter = oneshot::Sender<BarrierResult>;

/// Returns a state with every entry that any origin had applied before this call.
pub fn wait_for_barrier(node: &Node) -> impl Future<Output = BarrierResult> + Send + Unpin + use<> {
    // The only voter needs no other position.
    let applied = node.storage.state.get_applied();
    if is_state_fresh(&applied, &[node.get_position()]) {
        return Either::Left(ready(Ok(applied)));
    }
    let (waiter, receiver) = oneshot::channel();
    let _ = node.barrier_requests.send(waiter);
    Either::Right(
        receiver.map(|result| {
            result.unwrap_or_else(|_| Err(Unavailable("the origin is stopping".into())))
        }),
    )
}

fn is_state_fresh(applied: &Applied, positions: &[Position]) -> bool {
    let progress = &applied.progress;
    is_fresh(progress.log_id, progress.membership.membership(), positions)
}

struct Round {
    /// Replies to this probe and to later ones were sampled after all waiters arrived.
    sequence: u64,
    deadline: Instant,
    hedge_time: Instant,
    /// The number of positions that should suffice.
    expected_position_count: usize,
    positions: Vec<Position>,
    waiters: Vec<Waiter>,
}

struct Driver {
    node: Arc<Node>,
    /// The voters other than this origin.
    peers: Vec<Peer>,
    voter_ids: Vec<NodeId>,
    /// How many peers make a quorum with this origin.
    required_peer_count: usize,
    reply_sender: mpsc::UnboundedSender<Reply>,
    rounds: VecDeque<Round>,
    sequence: u64,
    /// While set, callers queue up for the next round.
    next_round_time: Option<Instant>,
    next_sampling_time: Instant,
    next_retry_time: Instant,
}

pub async fn run_barrier(
    node: Arc<Node>,
    mut requests: mpsc::UnboundedReceiver<Waiter>,
    mut timer: Timer,
) {
    let (reply_sender, mut replies) = mpsc::unbounded_channel();
    let mut applied = node.storage.state.subscribe_applied();
    applied.mark_changed();
    let mut driver = Driver {
        node,
        peers: Vec::new(),
        voter_ids: Vec::new(),
        required_peer_count: 0,
        reply_sender,
        rounds: VecDeque::new(),
        sequence: 0,
        next_round_time: None,
        next_sampling_time: Instant::now(),
        next_retry_time: Instant::now(),
    };
    loop {
        let mut waiters = Vec::new();
        tokio::select! {
            biased;
            _ = applied.changed() => driver.update_peers(),
            Some(reply) = replies.recv() => driver.handle_reply(reply),
            _ = requests.recv_many(&mut waiters, usize::MAX), if driver.next_round_time.is_none() => {
                driver.start_round(waiters)
            }
            () = timer.wait_until(driver.get_wake_time()) => driver.handle_timer(),
        }
        // A caller that overlaps with no other gains nothing from waiting for a batch.
        if driver.finish_rounds() == 1 && driver.rounds.is_empty() && requests.is_empty() {
            driver.next_round_time = None;
        }
    }
}

impl Driver {
    fn update_peers(&mut self) {
        let applied = self.node.storage.state.get_applied();
        let membership = applied.progress.membership.membership();
        let voter_sets = get_voter_names(membership);
        let mut old_peers = std::mem::take(&mut self.peers);
        for (name, (_, member)) in get_newest_members(membership) {
            if name != self.node.endpoint.name
                && voter_sets.iter().any(|names| names.contains(name))
            {
                let existing = old_peers
                    .extract_if(.., |peer| peer.endpoint == member.endpoint)
                    .next();
                self.peers.push(existing.unwrap_or_else(|| {
                    Peer::new(
                        member.endpoint.clone(),
                        self.node.transport.clone(),
                        self.reply_sender.clone(),
                    )
                }));
            }
        }
        self.voter_ids = membership.voter_ids().collect();
        let node_id = self.node.get_position().node_id;
        self.required_peer_count = match membership.get_joint_config().as_slice() {
            [voters] => voters.len() / 2 + usize::from(!voters.contains(&node_id)),
            _ => self.peers.len(),
        };
    }

    fn get_wake_time(&self) -> Option<Instant> {
        let round_time = (self.rounds.front()).map(|round| {
            round
                .hedge_time
                .max(self.next_retry_time)
                .min(round.deadline)
        });
        round_time.into_iter().chain(self.next_round_time).min()
    }

    fn start_round(&mut self, waiters: Vec<Waiter>) {
        let (now, position) = (Instant::now(), self.node.get_position());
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
        let config = &self.node.config;
        self.rounds.push_back(Round {
            sequence: self.sequence,
            deadline: now + config.barrier_timeout,
            hedge_time: now + (2 * latency + HEDGE_MARGIN).min(config.election_timeout / 2),
            expected_position_count: 1 + peer_count,
            positions: vec![position],
            waiters,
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

    fn handle_reply(
        &mut self,
        Reply {
            name,
            sequence,
            position,
        }: Reply,
    ) {
        if let Some(peer) = self
            .peers
            .iter_mut()
            .find(|peer| peer.endpoint.name == *name)
        {
            peer.node_id = position.node_id;
            peer.record_reply(sequence, Instant::now());
        }
        self.record_position(sequence, position);
    }

    fn handle_timer(&mut self) {
        let now = Instant::now();
        self.next_round_time.take_if(|time| *time <= now);
        while let Some(round) = self.rounds.pop_front_if(|round| round.deadline <= now) {
            METRICS.barrier_timeouts.inc();
            let error = Unavailable(self.node.describe_unavailability());
            for waiter in round.waiters {
                let _ = waiter.send(Err(error.clone()));
            }
        }
        if self
            .rounds
            .front()
            .is_some_and(|round| round.hedge_time.max(self.next_retry_time) <= now)
        {
            self.next_retry_time = now + RETRY_INTERVAL;
            self.sequence += 1;
            self.record_position(self.sequence, self.node.get_position());
            self.send_probes(self.peers.len(), now);
        }
    }

    /// Returns the number of waiters that it released.
    fn finish_rounds(&mut self) -> usize {
        let applied = self.node.storage.state.get_applied();
        let mut waiter_count = 0;
        // A proof for one round holds for all earlier rounds.
        let last_index = self
            .rounds
            .iter()
            .rposition(|round| is_state_fresh(&applied, &round.positions));
        let finished = self.rounds.drain(..last_index.map_or(0, |index| index + 1));
        for waiter in finished.flat_map(|round| round.waiters) {
            let _ = waiter.send(Ok(applied.clone()));
            waiter_count += 1;
        }
        if let Some(round) = self.rounds.front_mut()
            && round.positions.len() >= round.expected_position_count
        {
            round.expected_position_count = usize::MAX;
            self.send_probes(self.peers.len(), Instant::now());
        }
        waiter_count
    }
}
