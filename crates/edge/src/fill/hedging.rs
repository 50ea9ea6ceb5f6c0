//! The state machine of one fill: which node to ask, when to ask the next, and which to avoid
//! afterwards. Does no I/O and reads no clock.
//!
//! There is one deadline rule: the next node is asked when a fill has made no progress for
//! `timeout × 2^level`. The timeout comes from the edge's [`RoundTripEstimator`]. Every expired
//! deadline and every late timer is a sample too, so general congestion or a lack of CPU lengthens
//! the deadlines of all fills before most of them hedge.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use splitkey_link::{Endpoint, fill::Hedge};

use super::{
    health::{Fault, Health},
    round_trip::{MAX_TIMEOUT, RoundTripEstimator},
    route::{Distance, Node, Step, Target, View},
};

/// Limit of one wait, unless `fill.hedge_delay` is longer.
const MAX_WAIT: Duration = MAX_TIMEOUT.saturating_mul(2);
/// Limit of the sum of a reader's waits for peers. An origin is then asked, before any further peer.
/// It also limits a reader's wait for each origin.
const MAX_PEER_WAIT: Duration = Duration::from_secs(4);
/// Limit of a reader's wait for one peer.
const MAX_OWNER_WAIT: Duration = Duration::from_secs(2);
/// The same for a gateway that waits for another, which its requester has usually found slow already.
/// The sum of the two is below [`MAX_PEER_WAIT`], so one gateway asks an origin before all its requesters do.
const MAX_GATEWAY_WAIT: Duration = Duration::from_millis(1500);
/// These three limits rise to this multiple of the edge's mean wait for a chunk. If all transfers are
/// slow, a hedge only adds to the congestion.
const CONGESTED_WAIT_FACTOR: u32 = 12;
/// A peer that sees congestion, or runs release 0.5.0, may wait this long for a faulty node before it asks an origin.
const MAX_BYPASS_TIME: Duration = Duration::from_secs(8);
/// The wait for a peer that is asked after that, such as the holder that the origin names.
const OVERDUE_WAIT: Duration = Duration::from_secs(1);
/// An edge that lacks CPU time is itself the bottleneck, and a hedge would only add work. It waits for
/// [`STARVED_WAIT_FACTOR`] times the mean lag of its timers, up to this limit.
const MAX_STARVED_WAIT: Duration = Duration::from_secs(20);
/// Run queues delay some fills far longer than the mean.
const STARVED_WAIT_FACTOR: u32 = 3 * WAKE_UPS_PER_ROUND_TRIP;
/// A deadline depends on other fills and on waiters, so it is computed again at this interval.
const POLL_INTERVAL: Duration = Duration::from_millis(100);
const TIMER_RESOLUTION: Duration = Duration::from_millis(2);
/// About how often the nodes of a fill's path are woken. Each wake-up is as late as a timer.
const WAKE_UPS_PER_ROUND_TRIP: u32 = 50;
/// Limit of the time in which an overtaken node may still finish without being avoided.
const MAX_GRACE_PERIOD: Duration = Duration::from_secs(2);
/// How long an overtaken request stays open after that, to learn whether its node has recovered.
const LATE_DELIVERY_TIMEOUT: Duration = Duration::from_secs(5);

/// One request of a fill.
#[derive(Debug)]
pub(super) struct Attempt {
    pub index: usize,
    pub node: Arc<Node>,
    pub step: Step,
    pub hedge: Option<Hedge>,
}

#[derive(Debug)]
pub(super) enum Action {
    Request(Attempt),
    ReportAvoided(Arc<Node>, Fault),
    /// Poll again at this time, or after the next result.
    Wait(Instant),
    /// The content is complete. Polling continues if [`Hedging::has_overtaken_nodes`].
    Deliver,
    /// Every node has failed. `is_missing` if every origin has answered that it lacks the blob.
    Fail {
        is_missing: bool,
    },
    /// Cancel the requests that are still open.
    Finish,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Failure {
    Corrupt,
    Unreachable,
    /// Status 429, with which an origin says that its own uplink delays the earlier request.
    Deferred,
    /// An origin has named a holder instead.
    Redirected,
    /// Status 404.
    Missing,
    /// Another error status.
    Refused,
    Interrupted,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum AttemptState {
    Open,
    /// The node is avoided if a later one delivers.
    Failed,
    /// The node delivered, or is an origin that may refuse.
    Closed,
    /// The node will be asked again after a wait.
    Deferred,
    /// The node may be asked again at once.
    Redirected,
}

struct AttemptRecord {
    node: Arc<Node>,
    step: Step,
    asked_at: Instant,
    is_hedge: bool,
    /// Time of the last chunk.
    chunk_at: Option<Instant>,
    state: AttemptState,
}

impl AttemptRecord {
    fn may_be_repeated(&self) -> bool {
        matches!(
            self.state,
            AttemptState::Deferred | AttemptState::Redirected
        )
    }
}

#[derive(Clone, Copy)]
enum Phase {
    Fetching,
    /// Attempt `winner_index` is complete.
    Complete {
        winner_index: usize,
    },
    /// Overtaken nodes that finish by `until` were waiting for the same upstream node.
    Grace {
        until: Instant,
    },
    /// Overtaken nodes are avoided, and may end that by finishing before `until`.
    AwaitingLateDelivery {
        until: Instant,
    },
}

pub(super) struct Hedging {
    view: Arc<View>,
    target: Target,
    is_bulk: bool,
    min_timeout: Duration,
    attempts: Vec<AttemptRecord>,
    phase: Phase,
    holder: Option<Arc<Node>>,
    /// Time of the last request or chunk.
    progress_at: Instant,
    /// Time of the last [`Action::Wait`], until the next poll.
    timer_at: Option<Instant>,
    /// The timeout when the last deadline expired.
    grace_period: Duration,
    /// Whether the results from origins, if there are any, are all [`Failure::Missing`].
    is_missing: Option<bool>,
    newly_avoided: Vec<(Arc<Node>, Fault)>,
}

impl Hedging {
    pub fn new(
        view: Arc<View>,
        target: Target,
        is_bulk: bool,
        min_timeout: Duration,
        now: Instant,
    ) -> Self {
        Self {
            view,
            target,
            is_bulk,
            min_timeout,
            attempts: Vec::new(),
            phase: Phase::Fetching,
            holder: None,
            progress_at: now,
            timer_at: None,
            grace_period: min_timeout,
            is_missing: None,
            newly_avoided: Vec::new(),
        }
    }

    /// `wait_start` is when the longest current wait of a client or peer for a chunk began.
    pub fn poll_action(
        &mut self,
        health: &mut Health,
        wait_start: Option<Instant>,
        now: Instant,
    ) -> Action {
        if let Some((node, fault)) = self.newly_avoided.pop() {
            return Action::ReportAvoided(node, fault);
        }
        match self.phase {
            Phase::Fetching => self.poll_fetch(health, wait_start, now),
            Phase::Complete { winner_index } => {
                self.attempts.truncate(winner_index);
                // A peer that waits for a faulty node has bypassed it by then.
                let bypass_times = (self.list_open_attempts())
                    .filter(|attempt| matches!(attempt.step, Step::RegionalOwner | Step::Gateway))
                    .map(|attempt| attempt.asked_at + MAX_BYPASS_TIME);
                let until =
                    bypass_times.fold(now, Instant::max) + self.grace_period.min(MAX_GRACE_PERIOD);
                self.phase = Phase::Grace { until };
                Action::Deliver
            }
            Phase::Grace { until } | Phase::AwaitingLateDelivery { until }
                if now < until && self.list_open_attempts().next().is_some() =>
            {
                Action::Wait(until)
            }
            Phase::Grace { .. } => {
                let overtaken: Vec<_> = self.list_overtaken_nodes().cloned().collect();
                for node in overtaken {
                    self.avoid_node(node, Fault::Slow, health, now);
                }
                let until = now + LATE_DELIVERY_TIMEOUT;
                self.phase = Phase::AwaitingLateDelivery { until };
                self.poll_action(health, wait_start, now)
            }
            Phase::AwaitingLateDelivery { .. } => Action::Finish,
        }
    }

    /// Records that a peer has joined the fill with a gateway request.
    pub fn set_gateway_role(&mut self) {
        self.target.is_for_gateway = true;
    }

    /// Makes the fill ask `node` next and without waiting, unless it has been asked.
    pub fn set_holder(&mut self, node: Arc<Node>) {
        let was_asked =
            |attempt: &AttemptRecord| attempt.node.seed == node.seed && !attempt.may_be_repeated();
        self.holder = (!self.attempts.iter().any(was_asked)).then_some(node);
    }

    /// Records that attempt `index` has delivered one more verified chunk.
    pub fn handle_chunk(&mut self, index: usize, health: &mut Health, now: Instant) {
        self.progress_at = now;
        let Some(attempt) = self.attempts.get_mut(index) else {
            return;
        };
        let wait = now - attempt.chunk_at.unwrap_or(attempt.asked_at);
        health.chunk_wait = (health.chunk_wait * 7 + wait.min(MAX_WAIT)) / 8;
        if attempt.chunk_at.replace(now).is_none() {
            let round_trip = health.get_round_trip(attempt.node.distance, self.is_bulk);
            round_trip.record_sample(wait);
        }
    }

    pub fn handle_result(
        &mut self,
        index: usize,
        result: Result<(), Failure>,
        health: &mut Health,
        now: Instant,
    ) {
        let Some(attempt) = self.attempts.get_mut(index) else {
            return;
        };
        let (node, is_origin) = (
            attempt.node.clone(),
            attempt.node.distance == Distance::Origin,
        );
        attempt.state = match result {
            Err(Failure::Deferred) if is_origin && attempt.is_hedge => AttemptState::Deferred,
            Err(Failure::Deferred | Failure::Missing | Failure::Refused) if is_origin => {
                AttemptState::Closed
            }
            Err(Failure::Redirected) if is_origin => AttemptState::Redirected,
            Err(Failure::Missing) if attempt.step == Step::Holder => AttemptState::Redirected,
            Err(_) => AttemptState::Failed,
            Ok(()) => AttemptState::Closed,
        };
        if is_origin && !attempt.may_be_repeated() {
            *self.is_missing.get_or_insert(true) &= result == Err(Failure::Missing);
        }
        match (result, self.phase) {
            (Ok(()), Phase::Fetching) => {
                health.record_timely_delivery(&node.endpoint);
                self.phase = Phase::Complete {
                    winner_index: index,
                };
            }
            (Ok(()), Phase::AwaitingLateDelivery { .. }) => {
                health.record_late_delivery(&node.endpoint);
            }
            (Err(Failure::Corrupt), _) => self.avoid_node(node, Fault::Corrupt, health, now),
            (Err(Failure::Unreachable), _) => {
                self.avoid_node(node, Fault::Unreachable, health, now)
            }
            _ => {}
        }
    }

    /// Whether a node that was asked before the one that delivered may have to be avoided.
    pub fn has_overtaken_nodes(&self) -> bool {
        self.list_overtaken_nodes().next().is_some()
    }

    pub fn list_awaited_origins(&self) -> impl Iterator<Item = &Endpoint> {
        (self.list_open_attempts())
            .filter(|attempt| attempt.step == Step::Origin)
            .map(|attempt| &attempt.node.endpoint)
    }

    /// Returns the node to ask next.
    fn choose_node(
        &self,
        health: &Health,
        skips_peers: bool,
        now: Instant,
    ) -> Option<(Arc<Node>, Step)> {
        let asked: Vec<_> = (self.attempts.iter())
            .filter(|attempt| !attempt.may_be_repeated())
            .map(|attempt| attempt.node.clone())
            .collect();
        let is_avoided = |node: &Node| {
            skips_peers && node.distance != Distance::Origin
                || health.is_avoided(&node.endpoint, now)
        };
        let (node, step) = self.view.choose_node(self.target, &asked, is_avoided)?;
        Some((node.clone(), step))
    }

    fn poll_fetch(
        &mut self,
        health: &mut Health,
        wait_start: Option<Instant>,
        now: Instant,
    ) -> Action {
        let timer_at = self.timer_at.take();
        if let Some(holder) = self.holder.take()
            && !health.is_avoided(&holder.endpoint, now)
        {
            return self.start_attempt(holder, Step::Holder, now);
        }
        let next_node = self.choose_node(health, false, now);
        // Waiting is pointless for a peer that another fill has found to be at fault, or that may
        // be waiting for this edge. So it is for a silent origin, unless the next is no better.
        let is_avoided = |node: &Node| health.is_avoided(&node.endpoint, now);
        let awaited = self.list_open_attempts().filter(|attempt| {
            if attempt.step == Step::Origin {
                return !health.origins.is_silent(&attempt.node.endpoint, now)
                    || next_node.as_ref().is_none_or(|(node, _)| is_avoided(node));
            }
            !is_avoided(&attempt.node)
                && (self.view).may_wait_for(self.target, &attempt.node, attempt.step)
        });
        let awaited_distance = awaited.last().map(|attempt| attempt.node.distance);
        let Some((mut node, mut step)) = next_node else {
            return match self.list_open_attempts().next() {
                Some(_) => Action::Wait(now + MAX_WAIT),
                None => Action::Fail {
                    is_missing: self.is_missing == Some(true),
                },
            };
        };
        let awaited_distance = match self.attempts.last().map(|last| last.state) {
            // The wait before the redirected request is not repeated.
            Some(AttemptState::Redirected) => None,
            Some(AttemptState::Deferred) if self.list_open_attempts().next().is_some() => {
                awaited_distance.or(Some(Distance::Origin))
            }
            _ => awaited_distance,
        };
        if let Some(distance) = awaited_distance {
            let timer_lag = timer_at.map_or(Duration::ZERO, |time| now - (time + TIMER_RESOLUTION));
            if timer_at.is_some_and(|time| time <= now) {
                let sample = timer_lag.min(2 * MAX_STARVED_WAIT / WAKE_UPS_PER_ROUND_TRIP);
                health.timer_lag = (health.timer_lag * 7 + sample) / 8;
            }
            let starved_wait = (health.timer_lag * STARVED_WAIT_FACTOR).min(MAX_STARVED_WAIT);
            let congested_wait = (health.chunk_wait * CONGESTED_WAIT_FACTOR).min(MAX_WAIT);
            let round_trip = health.get_round_trip(distance, self.is_bulk);
            round_trip.record_lower_bound(timer_lag * WAKE_UPS_PER_ROUND_TRIP);
            let mut deadline = self.compute_deadline(round_trip, &node, wait_start, congested_wait);
            let origin_deadline = self.compute_origin_deadline(wait_start, congested_wait);
            deadline = origin_deadline.map_or(deadline, |time| time.min(deadline));
            deadline = deadline.max(self.progress_at + starved_wait);
            if now < deadline {
                return Action::Wait(*self.timer_at.insert(deadline.min(now + POLL_INTERVAL)));
            }
            self.grace_period = round_trip.get_timeout().max(self.min_timeout);
            round_trip.record_lower_bound(now - self.progress_at);
            if origin_deadline.is_some_and(|time| time <= now) {
                (node, step) = self.choose_node(health, true, now).unwrap_or((node, step));
            }
        }
        self.start_attempt(node, step, now)
    }

    /// The level rises with each open hedge, and for a hedge to an origin, so that the edge nearest
    /// to a fault bypasses it before the edges behind it do. It also rises for a transfer that is
    /// ahead of all its readers, which still must not hold its budget indefinitely.
    fn compute_deadline(
        &self,
        round_trip: &RoundTripEstimator,
        next_node: &Node,
        wait_start: Option<Instant>,
        congested_wait: Duration,
    ) -> Instant {
        let has_begun = self
            .attempts
            .iter()
            .any(|attempt| attempt.chunk_at.is_some());
        let level = self.list_open_attempts().count().clamp(1, 3) as u32 - 1
            + u32::from(next_node.distance == Distance::Origin)
            + 2 * u32::from(has_begun && wait_start.is_none());
        let max_wait = match wait_start.and(self.attempts.last()).map(|last| last.step) {
            None => MAX_WAIT,
            Some(Step::Origin) => MAX_PEER_WAIT,
            Some(_) if self.target.is_for_gateway => MAX_GATEWAY_WAIT,
            Some(_) => MAX_OWNER_WAIT,
        };
        let wait = (round_trip.get_timeout() * (1 << level)).min(max_wait.max(congested_wait));
        let wait = wait.max(self.min_timeout * (1 << level));
        let Some((last, wait_start)) =
            (self.attempts.last().zip(wait_start)).filter(|(last, _)| last.step != Step::Origin)
        else {
            return self.progress_at + wait;
        };
        // A peer chooses the order of its chunks, so only the awaited one is progress.
        let deadline = wait_start.clamp(last.asked_at, self.progress_at) + wait;
        match last.step {
            // Any peer can become a holder, so it gets one wait per MiB, not per chunk.
            Step::Holder => deadline.min(last.asked_at + wait * (1 + u32::from(self.is_bulk))),
            _ => deadline,
        }
    }

    /// Returns `None` unless a reader waits, and the last request went to a peer.
    fn compute_origin_deadline(
        &self,
        wait_start: Option<Instant>,
        congested_wait: Duration,
    ) -> Option<Instant> {
        let last = (self.attempts.last()).filter(|last| last.step != Step::Origin)?;
        let wait_start = wait_start?.max(self.attempts[0].asked_at);
        let max_wait = (2 * congested_wait).clamp(MAX_PEER_WAIT, MAX_BYPASS_TIME - OVERDUE_WAIT);
        let deadline = wait_start + max_wait.max(8 * self.min_timeout);
        Some(deadline.max(last.asked_at + OVERDUE_WAIT))
    }

    fn start_attempt(&mut self, node: Arc<Node>, step: Step, now: Instant) -> Action {
        let get_kind = |attempt: &AttemptRecord| match attempt.node.distance {
            Distance::Origin => Hedge::Origin,
            _ => Hedge::Peer,
        };
        let hedge = self.list_open_attempts().map(get_kind).max();
        self.progress_at = now;
        self.attempts.push(AttemptRecord {
            node: node.clone(),
            step,
            asked_at: now,
            is_hedge: hedge.is_some(),
            chunk_at: None,
            state: AttemptState::Open,
        });
        Action::Request(Attempt {
            index: self.attempts.len() - 1,
            node,
            step,
            hedge,
        })
    }

    fn list_open_attempts(&self) -> impl Iterator<Item = &AttemptRecord> {
        (self.attempts.iter()).filter(|attempt| attempt.state == AttemptState::Open)
    }

    fn list_overtaken_nodes(&self) -> impl Iterator<Item = &Arc<Node>> {
        (self.attempts.iter())
            .filter(|attempt| matches!(attempt.state, AttemptState::Open | AttemptState::Failed))
            .map(|attempt| &attempt.node)
    }

    fn avoid_node(&mut self, node: Arc<Node>, fault: Fault, health: &mut Health, now: Instant) {
        if health.record_fault(&node.endpoint, fault, now) {
            self.newly_avoided.push((node, fault));
        }
    }
}
