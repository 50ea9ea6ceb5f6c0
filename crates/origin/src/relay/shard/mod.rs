//! A shard: the sockets, timers and barrier futures around an [`Engine`]. One worker thread runs it
//! at a time, and it changes threads only between two turns.

mod barriers;
mod links;
mod lookups;

use std::{
    collections::{BTreeSet, VecDeque},
    sync::{Arc, mpsc},
    task::Waker,
    time::{Duration, Instant, SystemTime},
};

use bytes::BytesMut;
use futures::stream::FuturesUnordered;
use mio::Registry;
use rustc_hash::FxHashMap;
use splitkey_catalog::{Catalog, CatalogState};
use splitkey_link::{PeerIdentity, RelayStream};
use splitkey_tagging::Wakers;
use tokio::{
    runtime::Handle,
    sync::{OwnedSemaphorePermit, Semaphore, oneshot, watch},
    task::JoinHandle,
};

pub(super) use self::links::{READ_LENGTH, get_shard_index};
use self::lookups::PrefetchResult;
use self::{
    barriers::PROBE_INTERVAL,
    links::{Socket, SocketRead},
};
use super::{
    Dependencies, Engine, InputClock, LinkIndex, LookupResults, PendingBarrier,
    lookup::{LookupBatch, RemoteLookup},
    moderation::Moderation,
    poller::{DeferredWaker, ShardWaker},
    scheduler::ReadQuotas,
};
use crate::successor::Successor;

/// After its last connection, a draining shard keeps its links open for this long, so that the
/// edges receive the final frames and connections that they had already opened are still served.
const DRAIN_LINGER: Duration = Duration::from_millis(500);

/// The period of the checks for [`Command::WaitForRequests`]. Connections that the edges opened before
/// they learned of the drain arrive before the first.
const REQUEST_CHECK_INTERVAL: Duration = Duration::from_millis(500);

pub(super) enum Command {
    AddLink(PeerIdentity, Box<RelayStream>, OwnedSemaphorePermit),
    /// The shard drops the sender when no connection expects a request.
    WaitForRequests(oneshot::Sender<()>),
    ExtendRequestWait,
    CancelRequestWait,
    AnnounceSuccessor(Option<Successor>),
    /// The shard drops the sender when it ends.
    Drain(oneshot::Sender<()>),
}

pub(super) struct Shard {
    pub index: usize,
    pub engine: Engine,
    pub notification: Arc<ShardWaker>,
    /// Sets `notification`.
    waker: Waker,
    /// When the next turn is due without an event or a notification. `None` means at once.
    pub turn_time: Option<Instant>,
    catalog: Catalog,
    /// Repeats the barriers that fail because `catalog` has stopped.
    successor: Option<Successor>,
    catalog_state: watch::Receiver<Arc<CatalogState>>,
    /// The only source of revocations after the catalog has been handed over.
    revoked_keys: watch::Receiver<BTreeSet<String>>,
    commands: mpsc::Receiver<Command>,
    sockets: FxHashMap<LinkIndex, Socket>,
    /// The links to read or write in this turn.
    active_links: Vec<LinkIndex>,
    read_order: Vec<(Instant, LinkIndex)>,
    read_quotas: ReadQuotas,
    /// The input that has been read but not decoded, and its parts.
    plaintext: BytesMut,
    reads: Vec<SocketRead>,
    /// In the order in which they began.
    barriers: VecDeque<PendingBarrier>,
    /// For the requests that a commit in progress affects. They take longer, and must delay no others.
    majority_barriers: VecDeque<PendingBarrier>,
    /// Began in this turn, before the input was decoded.
    early_barrier: Option<PendingBarrier>,
    input_clock: InputClock,
    last_batch_size: usize,
    /// When the oldest of `barriers` began.
    barrier_start_time: Instant,
    /// Runs `lookups` on its blocking threads.
    runtime: Handle,
    lookups: FuturesUnordered<oneshot::Receiver<(LookupResults, Vec<RemoteLookup>)>>,
    /// At most one for each connection.
    remote_lookups: FuturesUnordered<JoinHandle<LookupResults>>,
    /// One for each blocking thread that submits the disk reads of a deferred batch.
    prefetch_permits: Arc<Semaphore>,
    /// Batches whose disk reads are being submitted, each with the time of its second attempt.
    deferred_lookups: VecDeque<(Instant, LookupBatch)>,
    prefetches: FuturesUnordered<JoinHandle<PrefetchResult>>,
    probe_at: Instant,
    /// With the time of the next check.
    request_wait: Option<(oneshot::Sender<()>, Instant)>,
    drain_signals: Vec<oneshot::Sender<()>>,
    /// When the drain began or a connection was last open.
    busy_at: Instant,
}

impl Shard {
    /// Shards that are created with the same `now` have their periodic work at the same times.
    pub fn new(
        index: usize,
        dependencies: &Dependencies,
        catalog: Catalog,
        revoked_keys: watch::Receiver<BTreeSet<String>>,
        commands: mpsc::Receiver<Command>,
        notification: Arc<ShardWaker>,
        now: Instant,
    ) -> anyhow::Result<Self> {
        let waker = Waker::from(notification.clone());
        let mut engine = Engine::new(
            dependencies,
            Wakers {
                urgent: waker.clone(),
                bulk: Arc::new(DeferredWaker(notification.clone())).into(),
            },
            now,
        )?;
        engine.set_has_quorum(false);
        Ok(Self {
            index,
            engine,
            notification,
            waker,
            turn_time: None,
            catalog_state: catalog.subscribe(),
            successor: None,
            catalog,
            revoked_keys,
            commands,
            sockets: FxHashMap::default(),
            active_links: Vec::new(),
            read_order: Vec::new(),
            read_quotas: ReadQuotas::default(),
            plaintext: BytesMut::new(),
            reads: Vec::new(),
            barriers: VecDeque::new(),
            majority_barriers: VecDeque::new(),
            early_barrier: None,
            input_clock: InputClock::default(),
            last_batch_size: 0,
            barrier_start_time: now,
            runtime: Handle::current(),
            lookups: FuturesUnordered::new(),
            remote_lookups: FuturesUnordered::new(),
            prefetch_permits: Arc::new(Semaphore::new(lookups::MAX_LOOKUP_BATCH_COUNT)),
            deferred_lookups: VecDeque::new(),
            prefetches: FuturesUnordered::new(),
            probe_at: now,
            request_wait: None,
            drain_signals: Vec::new(),
            busy_at: now,
        })
    }

    pub fn is_due(&self, now: Instant) -> bool {
        self.turn_time.is_none_or(|time| time <= now)
    }

    /// Does the part of a turn that follows the input, and sets `turn_time`. Returns false when a
    /// drain is complete or the relay has been dropped.
    pub fn finish_turn(
        &mut self,
        registry: &Registry,
        moderation: &mut Moderation,
        system_time: SystemTime,
        now: Instant,
    ) -> bool {
        if !self.handle_commands(registry, now) {
            return false;
        }
        self.engine.set_date(system_time);
        self.disconnect_refused_edges();
        self.finish_barriers(moderation, now);
        self.drive_majority_barriers(now);
        self.drive_lookups(moderation, now);
        for (index, error) in self.engine.handle_timeout(now) {
            self.remove_link(index, &error);
        }
        let has_tag_work = self.engine.run(now);
        let write_time = (moderation.get_write_time(self.barrier_start_time, now))
            .filter(|_| !self.barriers.is_empty());
        let write_delay = write_time.map_or_else(|| self.write_links(now), |time| time - now);
        let mut timeout = write_delay.min(self.engine.get_deadline() - now);
        if let Some((time, _)) = self.deferred_lookups.front() {
            timeout = timeout.min(*time - now);
        }
        if let Some((signal, _)) = self.request_wait.take_if(|(_, time)| *time <= now)
            && self.engine.expects_request()
        {
            self.request_wait = Some((signal, now + REQUEST_CHECK_INTERVAL));
        }
        if let Some((_, time)) = &self.request_wait {
            timeout = timeout.min(*time - now);
        }
        if has_tag_work || self.engine.has_ready_work() {
            timeout = Duration::ZERO;
        } else if !self.engine.has_quorum() && self.barriers.is_empty() {
            timeout = timeout.min(PROBE_INTERVAL);
        }
        // A sole origin's edges close their links once they have others.
        let linger = match self.successor {
            Some(_) => super::DRAIN_REQUEST_TIMEOUT,
            None => DRAIN_LINGER,
        };
        if self.drain_signals.is_empty()
            || self.engine.get_connection_count() > 0
            || self.has_unsent_output()
        {
            self.busy_at = now;
        } else if self.sockets.is_empty() || now >= self.busy_at + linger {
            return false;
        }
        self.turn_time = (!timeout.is_zero()).then(|| now + timeout);
        true
    }

    /// Returns false if the relay was dropped.
    fn handle_commands(&mut self, registry: &Registry, now: Instant) -> bool {
        loop {
            match self.commands.try_recv() {
                Ok(Command::AddLink(identity, stream, permit)) => {
                    self.add_link(registry, identity, *stream, permit, now)
                }
                Ok(Command::WaitForRequests(signal)) => {
                    self.engine.start_request_wait(now);
                    self.request_wait = Some((signal, now + REQUEST_CHECK_INTERVAL));
                }
                Ok(Command::ExtendRequestWait) => {
                    if self.drain_signals.is_empty() && !self.engine.is_replaced() {
                        self.engine.start_request_wait(now);
                    }
                }
                Ok(Command::CancelRequestWait) => {
                    self.request_wait = None;
                    if self.drain_signals.is_empty() {
                        self.engine.cancel_request_wait();
                    }
                }
                Ok(Command::AnnounceSuccessor(successor)) => {
                    self.engine.announce_successor(successor.is_some(), now);
                    self.successor = successor;
                }
                Ok(Command::Drain(signal)) => {
                    self.engine.start_drain();
                    self.drain_signals.push(signal);
                    self.busy_at = now;
                }
                Err(error) => return error == mpsc::TryRecvError::Empty,
            }
        }
    }
}
