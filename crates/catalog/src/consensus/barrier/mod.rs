//! The linearizable read barrier: the sockets, the clock and the threads around one [`Driver`] that
//! all callers share. The driver's *owner* waits for its replies and timers. That is the consensus
//! thread, unless one handle is the only caller.

mod delay;
mod driver;
mod frames;
mod ownership;
mod pacing;
mod peer;
mod reply_watcher;
mod responder;
pub mod rule;
#[cfg(test)]
mod simulation;
mod sockets;
mod suspension;
mod timer;

use std::{
    collections::BTreeMap,
    io,
    os::fd::{AsFd, BorrowedFd, OwnedFd},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use futures::{
    FutureExt,
    future::{Either, ready},
};
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::{Notify, mpsc, oneshot, watch};

use self::{
    driver::{Action, Driver, LocalState, NextRound, Scope, Verdict},
    ownership::Ownership,
    reply_watcher::ReplyWatcher,
    rule::is_fresh,
    sockets::{Connection, Sockets},
    suspension::ClockSample,
    timer::Timer,
};
pub use self::{ownership::Caller, responder::serve_probes};
use super::{
    config::ConsensusConfig,
    messages::PeerDelays,
    metrics::METRICS,
    position::{Position, SharedPosition},
    storage::{Applied, Lookahead, StateStore, drop_in_background},
    transport::Transport,
    types::get_newest_members,
};

/// `None` if the barrier has timed out.
pub type BarrierResult = Option<Arc<Applied>>;

pub struct Barrier {
    own_name: String,
    store: Arc<StateStore>,
    position: SharedPosition,
    transport: Arc<Transport>,
    state: Mutex<State>,
    /// The sockets' epoll instance, which is readable while a reply is unread.
    reply_descriptor: OwnedFd,
    /// Copies of the driver's values. The lock of `state` is held during system calls.
    next_round: Mutex<Option<NextRound>>,
    latency_microseconds: AtomicU64,
    answered_probe_count: AtomicU64,
    slow_peers: watch::Sender<PeerDelays>,
    consensus_wakeup: Notify,
}

struct State {
    driver: Driver<(Scope, oneshot::Sender<BarrierResult>)>,
    lookahead: Option<Lookahead>,
    sockets: Sockets,
    ownership: Ownership,
    next_estimation_time: Instant,
    clocks: ClockSample,
    is_closed: bool,
}

/// How often the copy of the latency is updated while barriers run.
const ESTIMATION_INTERVAL: Duration = Duration::from_millis(50);

impl Barrier {
    pub fn create(
        config: &ConsensusConfig,
        own_name: &str,
        store: Arc<StateStore>,
        position: SharedPosition,
        transport: Arc<Transport>,
    ) -> io::Result<Self> {
        let (sockets, now) = (Sockets::create()?, Instant::now());
        Ok(Self {
            own_name: own_name.to_owned(),
            store,
            position,
            transport,
            reply_descriptor: sockets.clone_descriptor()?,
            state: Mutex::new(State {
                driver: Driver::new(config.clone(), now),
                lookahead: None,
                sockets,
                ownership: Ownership::default(),
                next_estimation_time: now,
                clocks: ClockSample::read_clocks(now),
                is_closed: false,
            }),
            next_round: Mutex::default(),
            latency_microseconds: AtomicU64::new(0),
            answered_probe_count: AtomicU64::new(0),
            slow_peers: watch::Sender::default(),
            consensus_wakeup: Notify::new(),
        })
    }

    /// Returns a state with every entry that any origin had applied before this call.
    pub fn start(&self) -> impl Future<Output = BarrierResult> + Send + Unpin + use<> {
        self.add_waiter(Scope::Log, None, 1)
    }

    /// Like [`Self::start_for_handle`], for a single call from any thread.
    pub fn start_for_responses(
        &self,
    ) -> impl Future<Output = BarrierResult> + Send + Unpin + use<> {
        self.add_waiter(Scope::Responses, None, 1)
    }

    /// Returns a state with every change of responses that any origin had applied before this call.
    pub fn start_for_handle(
        &self,
        caller: &Arc<Caller>,
        request_count: usize,
    ) -> impl Future<Output = BarrierResult> + Send + Unpin + use<> {
        self.add_waiter(Scope::Responses, Some(caller), request_count)
    }

    /// If `caller` is the owner, runs the driver and returns its wake time.
    pub fn run_as_handle(&self, caller: &Caller) -> Option<Option<Instant>> {
        let state = caller.is_owner().then(|| self.state.lock())?;
        // Only the owner learns the new wake time.
        caller.is_owner().then(|| self.run_driver(state))
    }

    /// Makes the consensus thread the owner.
    pub fn release_handle(&self) {
        self.state.lock().ownership.release_handle();
        self.consensus_wakeup.notify_one();
    }

    /// Fails all barriers, now and from now on.
    pub fn close(&self) {
        let mut state = self.state.lock();
        state.is_closed = true;
        state.driver.clear();
        state.lookahead = None;
        state.sockets.clear();
        state.ownership.release_handle();
        *self.next_round.lock() = None;
    }

    /// Handles get the state of `lookahead` until its horizon is applied.
    pub fn set_lookahead(&self, lookahead: Option<Lookahead>) {
        if lookahead.is_some() {
            self.consensus_wakeup.notify_one();
        }
        let replaced = std::mem::replace(&mut self.state.lock().lookahead, lookahead);
        replaced.into_iter().for_each(drop_in_background);
    }

    pub fn set_timeouts(&self, barrier_timeout: Duration, request_timeout: Duration) {
        (self.state.lock().driver).set_timeouts(barrier_timeout, request_timeout);
    }

    pub fn get_next_round(&self) -> Option<NextRound> {
        *self.next_round.lock()
    }

    pub fn get_latency(&self) -> Duration {
        Duration::from_micros(self.latency_microseconds.load(Relaxed))
    }

    /// Returns the answer to a probe that has been read.
    pub fn answer_probe(&self) -> Position {
        self.answered_probe_count.fetch_add(1, Relaxed);
        *self.position.lock()
    }

    /// Grows at least once a second while any other origin can reach this voter.
    pub fn count_answered_probes(&self) -> u64 {
        self.answered_probe_count.load(Relaxed)
    }

    pub fn subscribe_slow_peers(&self) -> watch::Receiver<PeerDelays> {
        self.slow_peers.subscribe()
    }

    pub fn get_longest_round_trip(&self) -> Option<Duration> {
        self.state.lock().driver.get_longest_round_trip()
    }

    pub fn get_peak_delay(&self) -> Option<Duration> {
        self.state.lock().driver.get_peak_delay(Instant::now())
    }

    /// Returns for how long the origin `name` has left a probe unanswered.
    pub fn get_silence(&self, name: &str) -> Option<Duration> {
        self.state.lock().driver.get_silence(name, Instant::now())
    }

    fn sample_local_state<'a>(&self, applied: &'a Applied) -> LocalState<'a> {
        LocalState {
            applied: applied.progress.log_id,
            horizon: applied.progress.log_id,
            membership: applied.progress.membership.membership(),
            read_groups: applied.catalog.get_read_groups(),
            position: *self.position.lock(),
        }
    }

    fn add_waiter(
        &self,
        scope: Scope,
        caller: Option<&Arc<Caller>>,
        request_count: usize,
    ) -> impl Future<Output = BarrierResult> + Send + Unpin + use<> {
        // The only voter needs no other position.
        let applied = self.store.get_applied();
        let local = self.sample_local_state(&applied);
        if is_fresh(local.applied, local.membership, &[local.position]) {
            return Either::Left(ready(Some(applied)));
        }
        let (waiter, receiver) = oneshot::channel();
        let needs_consensus_thread = {
            let State {
                driver,
                ownership,
                is_closed,
                ..
            } = &mut *self.state.lock();
            if *is_closed {
                return Either::Left(ready(None));
            }
            let was_handle_owner = ownership.is_handle_owner();
            let is_batching =
                (driver.get_next_round()).is_some_and(|round| Instant::now() < round.time);
            driver.add_waiter(scope, (scope, waiter), request_count);
            // A handle's barriers may overtake those of the other scope, which no handle starts.
            let waiter_count = match driver.count_waiters(Scope::Log) {
                0 => driver.count_waiters(Scope::Responses),
                _ => usize::MAX,
            };
            ownership.record_call(caller, waiter_count, is_batching);
            !ownership.is_handle_owner() && (was_handle_owner || !is_batching)
        };
        if needs_consensus_thread {
            self.consensus_wakeup.notify_one();
        }
        Either::Right(receiver.map(|result| result.ok().flatten()))
    }

    /// Runs the driver, and returns when it must run again unless a reply or a caller arrives.
    fn run_driver(&self, mut state: MutexGuard<State>) -> Option<Instant> {
        let State {
            driver,
            lookahead,
            sockets,
            next_estimation_time,
            clocks,
            ..
        } = &mut *state;
        let (now, applied) = (Instant::now(), self.store.get_applied());
        driver.record_suspension(clocks.measure_suspension(now));
        let mut has_replies = false;
        sockets.read_replies(|peer, sequence, position| {
            has_replies = true;
            driver.handle_reply(peer, sequence, position, now)
        });
        let mut finished_rounds = Vec::new();
        let (mut local, mut response_state) = (self.sample_local_state(&applied), None);
        if let Some(lookahead) = lookahead
            && Some(lookahead.horizon) > local.applied
            && !self.store.is_apply_blocked()
        {
            local.horizon = Some(lookahead.horizon);
            response_state = Some(lookahead.applied.clone());
        }
        for action in driver.run(local, now) {
            match action {
                Action::SendProbe { peer, sequence } => sockets.send_probe(peer, sequence),
                Action::Reconnect { peer } => sockets.close_connection(peer),
                Action::SetSlowPeers(delays) => drop(self.slow_peers.send_replace(delays)),
                Action::FinishRound(waiters, verdict) => finished_rounds.push((waiters, verdict)),
            }
        }
        *self.next_round.lock() = driver.get_next_round();
        // An idle origin updates it with each reply, because no later run may follow for a second.
        if *next_estimation_time <= now || has_replies && finished_rounds.is_empty() {
            *next_estimation_time = now + ESTIMATION_INTERVAL;
            let latency = driver.estimate_latency(now);
            (self.latency_microseconds).store(latency.as_micros() as u64, Relaxed);
            METRICS.barrier_latency.set(latency.as_secs_f64());
        }
        let wake_time = driver.get_wake_time();
        drop(state);
        for (waiters, verdict) in finished_rounds {
            METRICS.barrier_rounds.inc();
            match verdict {
                Verdict::ProvenByMajority => {}
                Verdict::ProvenByGroup | Verdict::ProvenByRegionalMajority => {
                    METRICS.regional_barriers.inc()
                }
                Verdict::TimedOut => METRICS.barrier_timeouts.inc(),
            }
            for (scope, waiter) in waiters {
                let state = response_state
                    .as_ref()
                    .filter(|_| scope == Scope::Responses);
                let state = state.unwrap_or(&applied);
                let _ = waiter.send((verdict != Verdict::TimedOut).then(|| state.clone()));
            }
        }
        wake_time
    }

    /// Connects to the voters and to this origin's read group. Before the first membership is applied,
    /// it connects to the configured origins, whose round trips the first election needs.
    fn update_peers(&self, connections: &mpsc::UnboundedSender<Connection>) {
        let applied = self.store.get_applied();
        let local = self.sample_local_state(&applied);
        let members = get_newest_members(local.membership);
        let voters = (local.membership.voter_ids())
            .filter_map(|voter| local.membership.get_node(&voter))
            .map(|voter| &members[voter.endpoint.name.as_str()].1.endpoint);
        let group = local.read_groups.find_group(local.position.node_id);
        let configured = (self.transport.configured.iter()).filter(|_| members.is_empty());
        let mut endpoints = BTreeMap::from_iter(
            (group.into_iter().flatten().map(|member| &member.endpoint))
                .chain(voters)
                .chain(configured)
                .map(|endpoint| (endpoint.name.as_str(), endpoint)),
        );
        endpoints.remove(self.own_name.as_str());
        let State {
            driver, sockets, ..
        } = &mut *self.state.lock();
        driver.set_peers(endpoints.keys().copied(), local);
        sockets.set_peers(endpoints.into_values(), &self.transport, connections);
    }

    /// Returns the consensus thread's part: new entries, new connections, and the rounds that no
    /// handle owns. Must be called in that thread's runtime.
    pub fn create_task(self: Arc<Self>) -> io::Result<impl Future<Output = ()> + use<>> {
        let mut timer = Timer::create()?;
        let mut replies = ReplyWatcher::Disabled(self.reply_descriptor.try_clone()?);
        let (connection_sender, mut connections) = mpsc::unbounded_channel();
        let mut applied = self.store.subscribe_applied();
        applied.mark_changed();
        let mut wake_time = None;
        Ok(async move {
            loop {
                tokio::select! {
                    biased;
                    _ = applied.changed() => self.update_peers(&connection_sender),
                    Some(connection) = connections.recv() => self.add_connection(connection),
                    () = replies.wait_for_reply() => {}
                    () = self.consensus_wakeup.notified() => {}
                    () = timer.wait_until(wake_time) => {}
                }
                let state = self.state.lock();
                let owner_waker = state.ownership.get_handle_waker();
                wake_time = self.run_driver(state);
                replies = replies.set_enabled(owner_waker.is_none());
                if let Some(waker) = owner_waker {
                    wake_time = None;
                    // The run may have moved the owner's wake time.
                    waker.wake();
                } else {
                    // Callers do not wake this thread while the driver is batching.
                    wake_time = (wake_time
                        .into_iter()
                        .chain(self.get_next_round().map(|round| round.time)))
                    .min();
                }
            }
        })
    }

    fn add_connection(&self, connection: Connection) {
        let State {
            driver, sockets, ..
        } = &mut *self.state.lock();
        if let Some(peer) = sockets.add_connection(connection) {
            driver.handle_connection(peer, Instant::now());
        }
    }
}

impl AsFd for Barrier {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.reply_descriptor.as_fd()
    }
}
