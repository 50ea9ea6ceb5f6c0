//! A worker thread: the sockets, timers and barrier futures around an [`Engine`].

use std::{
    collections::{BTreeSet, VecDeque},
    io,
    os::fd::{AsFd, AsRawFd},
    sync::{Arc, mpsc},
    task::{Context, Poll, Waker},
    time::{Duration, Instant, SystemTime},
};

use bytes::{Buf, BytesMut};
use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use mio::{Interest, Token, unix::SourceFd};
use rustc_hash::FxHashMap;
use splitkey_catalog::{BarrierHandle, BarrierSchedule, Catalog, CatalogState};
use splitkey_link::{PeerIdentity, RelayStream};
use tokio::{
    runtime::Handle,
    sync::{OwnedSemaphorePermit, oneshot, watch},
    task::JoinHandle,
};

use super::{
    BarrierBatch, Dependencies, Engine, InputClock, InputEpoch, LinkError, LinkIndex,
    LookupResults, PendingBarrier,
    load::{LoadConfig, LoadSampler},
    lookup::{LookupBatch, RemoteLookup},
    moderation::Moderation,
    poller::Poller,
    scheduler::ReadQuotas,
};
use crate::successor::Successor;

/// The most that one link is read, or written, in a turn of the loop.
const READ_LENGTH: usize = ReadQuotas::LENGTH;
const WRITE_LENGTH: usize = 256 << 10;

/// The wait of a link that the uplink cap holds back.
const THROTTLE_DELAY: Duration = Duration::from_millis(1);

/// The longest that a worker ignores its links to read a whole barrier round's requests at once.
const MAX_INPUT_DELAY: Duration = Duration::from_millis(4);

/// After a batch of this size, the next input is expected to contain requests too. Their barrier
/// begins before they are decrypted, so that its round trip overlaps with that work.
const MIN_EARLY_BARRIER_BATCH_SIZE: usize = 8;

/// The period of the barriers that detect the return of the quorum.
const PROBE_INTERVAL: Duration = Duration::from_millis(20);

/// The period of the barriers with which a worker without requests detects the loss of the quorum.
const IDLE_PROBE_INTERVAL: Duration = Duration::from_secs(2);

/// The least period of the barriers with which a replaced process learns that its catalog is obsolete.
const SUCCESSOR_PROBE_INTERVAL: Duration = Duration::from_millis(100);

/// After its last connection, a draining worker keeps its links open for this long, so that the
/// edges receive the final frames and connections that they had already opened are still served.
const DRAIN_LINGER: Duration = Duration::from_millis(500);

/// The period of the checks for [`Command::WaitForRequests`]. Connections that the edges opened before
/// they learned of the drain arrive before the first.
const REQUEST_CHECK_INTERVAL: Duration = Duration::from_millis(500);

/// While this many batches of lookups run, further lookups collect in the next batch.
const MAX_LOOKUP_BATCH_COUNT: usize = 4;

pub(super) enum Command {
    AddLink(PeerIdentity, Box<RelayStream>, OwnedSemaphorePermit),
    /// The worker drops the sender when no connection expects a request.
    WaitForRequests(oneshot::Sender<()>),
    CancelRequestWait,
    AnnounceSuccessor(Option<Successor>),
    /// The worker drops the sender when it ends.
    Drain(oneshot::Sender<()>),
}

struct Socket {
    stream: RelayStream,
    /// Counts the link against `MAX_LINKS_PER_EDGE`.
    _permit: OwnedSemaphorePermit,
    read_at: Instant,
    /// The start of a frame.
    partial_input: Vec<u8>,
    is_readable: bool,
    is_writable: bool,
    /// The edge has closed its side, so reading continues until the end of the stream.
    is_read_closed: bool,
    is_active: bool,
}

pub(super) struct Worker {
    engine: Engine,
    catalog: Catalog,
    barrier_handle: BarrierHandle,
    /// Repeats the barriers that fail because `catalog` has stopped.
    successor: Option<Successor>,
    catalog_state: watch::Receiver<Arc<CatalogState>>,
    /// The only source of revocations after the catalog has been handed over.
    revoked_keys: watch::Receiver<BTreeSet<String>>,
    poller: Poller,
    commands: mpsc::Receiver<Command>,
    sockets: FxHashMap<LinkIndex, Socket>,
    /// The links to read or write in this turn.
    active_links: Vec<LinkIndex>,
    read_order: Vec<(Instant, LinkIndex)>,
    read_quotas: ReadQuotas,
    /// In the order in which they began.
    barriers: VecDeque<PendingBarrier>,
    input_clock: InputClock,
    last_batch_size: usize,
    /// When the oldest of `barriers` began.
    barrier_start_time: Instant,
    moderation: Moderation,
    /// Runs `lookups` on its blocking threads.
    runtime: Handle,
    lookups: FuturesUnordered<JoinHandle<(LookupResults, Vec<RemoteLookup>)>>,
    /// At most one for each connection.
    remote_lookups: FuturesUnordered<JoinHandle<LookupResults>>,
    /// Batches whose disk reads the kernel has begun, each with the time of its second attempt.
    deferred_lookups: VecDeque<(Instant, LookupBatch)>,
    probe_at: Instant,
    /// With the time of the next check.
    request_wait: Option<(oneshot::Sender<()>, Instant)>,
    drain_signals: Vec<oneshot::Sender<()>>,
    /// When the drain began or a connection was last open.
    busy_at: Instant,
    ciphertext: Box<[u8]>,
    plaintext: BytesMut,
}

impl Worker {
    pub fn new(
        dependencies: &Dependencies,
        catalog: Catalog,
        revoked_keys: watch::Receiver<BTreeSet<String>>,
        commands: mpsc::Receiver<Command>,
        input_interval: Duration,
    ) -> anyhow::Result<Self> {
        let poller = Poller::create()?;
        let now = Instant::now();
        let mut engine = Engine::new(dependencies, poller.get_waker(), now)?;
        engine.set_has_quorum(false);
        Ok(Self {
            engine,
            catalog_state: catalog.subscribe(),
            barrier_handle: BarrierHandle::new(catalog.clone(), poller.get_waker()),
            successor: None,
            catalog,
            revoked_keys,
            poller,
            commands,
            sockets: FxHashMap::default(),
            active_links: Vec::new(),
            read_order: Vec::new(),
            read_quotas: ReadQuotas::default(),
            barriers: VecDeque::new(),
            input_clock: InputClock::default(),
            last_batch_size: 0,
            barrier_start_time: now,
            moderation: Moderation::new(input_interval, now),
            runtime: Handle::current(),
            lookups: FuturesUnordered::new(),
            remote_lookups: FuturesUnordered::new(),
            deferred_lookups: VecDeque::new(),
            probe_at: now,
            request_wait: None,
            drain_signals: Vec::new(),
            busy_at: now,
            ciphertext: vec![0; READ_LENGTH].into(),
            plaintext: BytesMut::new(),
        })
    }

    pub fn get_waker(&self) -> Waker {
        self.poller.get_waker()
    }

    /// Runs until a drain is complete or the relay is dropped.
    pub fn run(mut self, load_config: LoadConfig) {
        let mut events = mio::Events::with_capacity(1024);
        let waker = self.get_waker();
        let mut load_sampler = LoadSampler::new(load_config, Instant::now());
        loop {
            let (now, system_time) = (Instant::now(), SystemTime::now());
            if !self.handle_commands(now) {
                return;
            }
            self.engine.set_date(system_time);
            if let Some(load) = load_sampler.sample_load(|| self.catalog.get_barrier_latency(), now)
            {
                self.engine.set_load(load);
            }
            self.disconnect_refused_edges();
            let early_barrier = self.read_links(system_time, now);
            let schedule = self.drive_barriers(early_barrier, &waker, now);
            self.drive_lookups(&waker, now);
            for (index, error) in self.engine.handle_timeout(now) {
                self.remove_link(index, &error);
            }
            let has_tag_work = self.engine.run(now);
            let write_time = (self.moderation.get_write_time(self.barrier_start_time, now))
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
                return;
            }
            self.wait_for_events(&mut events, schedule, timeout);
        }
    }

    fn has_unsent_output(&self) -> bool {
        self.sockets
            .values()
            .any(|socket| socket.is_active || !socket.is_writable)
    }

    fn wait_for_events(
        &mut self,
        events: &mut mio::Events,
        schedule: BarrierSchedule,
        timeout: Duration,
    ) {
        let now = Instant::now();
        let timeout = (schedule.wake_time).map_or(timeout, |time| timeout.min(time - now));
        // A wake-up costs as much as several requests (journal/small-requests.md).
        let link_poll_time = (schedule.submission_time)
            .filter(|time| (now..now + MAX_INPUT_DELAY).contains(time))
            .max(self.moderation.get_next_read_time(now))
            .filter(|_| !timeout.is_zero());
        let replies = schedule.awaits_replies.then(|| self.barrier_handle.as_fd());
        self.poller.wait(events, replies, link_poll_time, timeout);
        for event in events.iter() {
            if let Some(socket) = self.activate_link(event.token().0) {
                socket.is_read_closed |= event.is_read_closed() || event.is_error();
                socket.is_readable |= event.is_readable() || socket.is_read_closed;
                socket.is_writable |= event.is_writable();
            }
        }
    }

    fn activate_link(&mut self, index: LinkIndex) -> Option<&mut Socket> {
        let socket = self.sockets.get_mut(&index)?;
        if !std::mem::replace(&mut socket.is_active, true) {
            self.active_links.push(index);
        }
        Some(socket)
    }

    /// Returns false if the relay was dropped.
    fn handle_commands(&mut self, now: Instant) -> bool {
        loop {
            match self.commands.try_recv() {
                Ok(Command::AddLink(identity, stream, permit)) => {
                    self.add_link(identity, *stream, permit, now)
                }
                Ok(Command::WaitForRequests(signal)) => {
                    self.engine.start_request_wait(now);
                    self.request_wait = Some((signal, now + REQUEST_CHECK_INTERVAL));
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

    fn add_link(
        &mut self,
        identity: PeerIdentity,
        stream: RelayStream,
        permit: OwnedSemaphorePermit,
        now: Instant,
    ) {
        let index = self.engine.add_link(identity, now);
        let interest = Interest::READABLE | Interest::WRITABLE;
        let registration = self.poller.get_registry().register(
            &mut SourceFd(&stream.as_raw_fd()),
            Token(index),
            interest,
        );
        let socket = Socket {
            stream,
            _permit: permit,
            read_at: now,
            partial_input: Vec::new(),
            is_readable: true,
            is_writable: true,
            is_read_closed: false,
            is_active: false,
        };
        self.sockets.insert(index, socket);
        self.activate_link(index);
        // The edge may have been revoked since the listener accepted it.
        self.catalog_state.mark_changed();
        if let Err(error) = registration {
            self.remove_link(index, &error.into());
        }
    }

    fn remove_link(&mut self, index: LinkIndex, error: &LinkError) {
        let edge = self.engine.get_edge_name(index);
        match error {
            LinkError::Io(_) => tracing::debug!(edge, %error, "link closed"),
            _ => tracing::warn!(edge, %error, "closing a link"),
        }
        self.engine.remove_link(index);
        self.sockets.remove(&index);
        self.active_links.retain(|other| *other != index);
    }

    /// A link may have been accepted before the catalog had loaded or caught up.
    fn disconnect_refused_edges(&mut self) {
        if self.catalog_state.has_changed().unwrap_or(false)
            || self.revoked_keys.has_changed().unwrap_or(false)
        {
            let state = self.catalog_state.borrow_and_update().clone();
            self.revoked_keys.mark_unchanged();
            for index in self.sockets.keys().copied().collect::<Vec<_>>() {
                let name = self.engine.get_edge_name(index);
                if state.is_revoked(name) || self.revoked_keys.borrow().contains(name) {
                    self.remove_link(index, &LinkError::Revoked);
                } else if let Err(mismatch) = (self.engine.get_expected_cluster(index))
                    .check_identity(state.get_cluster_identity())
                {
                    self.remove_link(index, &mismatch.into());
                }
            }
        }
    }

    /// The links of an edge share one quota, so the least recently read link is first.
    /// A returned barrier began before the last read was decoded.
    fn read_links(&mut self, system_time: SystemTime, now: Instant) -> Option<PendingBarrier> {
        let unix_time = (system_time.duration_since(SystemTime::UNIX_EPOCH)).unwrap_or_default();
        self.engine.read_time = self.moderation.describe_read(unix_time);
        self.read_quotas.reset_usage();
        let links = self.active_links.iter();
        self.read_order
            .extend(links.map(|index| (self.sockets[index].read_at, *index)));
        self.read_order
            .sort_unstable_by(|left, right| right.cmp(left));
        let (mut early_barrier, mut has_read) = (None, false);
        while let Some((_, index)) = self.read_order.pop() {
            let result = self.read_socket(index, now).and_then(|epoch| {
                let Some(epoch) = epoch else {
                    return Ok(());
                };
                has_read = true;
                let is_last_read = self.read_order.is_empty();
                if is_last_read && self.last_batch_size >= MIN_EARLY_BARRIER_BATCH_SIZE {
                    early_barrier = Some(self.start_barrier());
                    self.barrier_handle.run();
                }
                self.handle_plaintext(index, epoch, now)
            });
            if let Err(error) = result {
                self.remove_link(index, &error);
            }
        }
        if has_read {
            (self.moderation).record_read(self.engine.take_input_count(), unix_time, now);
        }
        early_barrier
    }

    /// Reads into `plaintext`. Returns `None` if the link cannot be read in this turn.
    fn read_socket(
        &mut self,
        index: LinkIndex,
        now: Instant,
    ) -> Result<Option<InputEpoch>, LinkError> {
        let socket = self
            .sockets
            .get_mut(&index)
            .expect("an active link has a socket");
        let edge = self.engine.get_edge_index(index);
        let may_read = socket.is_readable
            && self.engine.accepts_input(index)
            && self.read_quotas.has_quota(edge);
        if !may_read {
            return Ok(None);
        }
        socket.read_at = now;
        self.plaintext.clear();
        self.plaintext.extend_from_slice(&socket.partial_input);
        let receive = || {
            socket
                .stream
                .receive(&mut self.ciphertext, &mut self.plaintext)
        };
        let (has_more_input, epoch) = self.input_clock.read_input(receive);
        socket.is_readable = has_more_input? || socket.is_read_closed;
        // A read that filled the buffer is charged in full, even if it was all TLS padding.
        let read_length = if socket.is_readable {
            READ_LENGTH
        } else {
            self.plaintext.len()
        };
        self.read_quotas.charge_read(edge, read_length);
        Ok(Some(epoch))
    }

    fn handle_plaintext(
        &mut self,
        index: LinkIndex,
        epoch: InputEpoch,
        now: Instant,
    ) -> Result<(), LinkError> {
        let consumed_length = self.engine.receive(index, &self.plaintext, epoch, now)?;
        let socket = self.sockets.get_mut(&index).expect("the link was read");
        socket.partial_input = self.plaintext.chunk()[consumed_length..].to_vec();
        Ok(())
    }

    fn start_barrier(&mut self) -> PendingBarrier {
        self.input_clock.start_barrier(|| {
            let barrier = self
                .barrier_handle
                .read_barrier(self.last_batch_size.max(1));
            let barrier = barrier.map(|result| result.ok().map(Arc::new));
            let Some(successor) = self.successor.clone() else {
                return barrier.left_future();
            };
            let (runtime, catalog) = (self.runtime.clone(), self.catalog.clone());
            let barrier = async move {
                if let Some(state) = barrier.await {
                    return Some(state);
                }
                let task = runtime.spawn(successor.read_barrier(catalog));
                task.await.ok()?.map(Arc::new)
            };
            barrier.boxed().right_future()
        })
    }

    fn drive_barriers(
        &mut self,
        early_barrier: Option<PendingBarrier>,
        waker: &Waker,
        now: Instant,
    ) -> BarrierSchedule {
        let batch = self.engine.take_barrier_batch();
        let needs_probe = match self.engine.has_quorum() {
            true if self.successor.is_some() => now >= self.probe_at + SUCCESSOR_PROBE_INTERVAL,
            false if self.successor.is_some() => false,
            true => self.drain_signals.is_empty() && now >= self.probe_at + IDLE_PROBE_INTERVAL,
            false => now >= self.probe_at,
        };
        if batch.is_some() || early_barrier.is_some() || (needs_probe && self.barriers.is_empty()) {
            self.probe_at = now + PROBE_INTERVAL;
            self.last_batch_size = batch.as_ref().map_or(0, BarrierBatch::get_connection_count);
            let mut barrier = early_barrier.unwrap_or_else(|| self.start_barrier());
            let mut batch = batch;
            // A barrier that began before the last read is replaced.
            while let Some(Err(refused)) = batch.take().map(|batch| barrier.add_batch(batch)) {
                (barrier, batch) = (self.start_barrier(), Some(refused));
            }
            if self.barriers.is_empty() {
                self.barrier_start_time = now;
            }
            self.barriers.push_back(barrier);
        }
        let schedule = self.barrier_handle.run();
        while let Some(barrier) = self.barriers.front_mut()
            && let Poll::Ready(barrier) = barrier.poll_finish(&mut Context::from_waker(waker))
        {
            self.engine.set_has_quorum(barrier.get_state().is_some());
            self.barriers.pop_front();
            (self.moderation).record_barrier_latency(now - self.barrier_start_time);
            self.disconnect_refused_edges();
            self.engine.complete_barrier(barrier, now);
        }
        schedule
    }

    fn drive_lookups(&mut self, waker: &Waker, now: Instant) {
        while let Some((_, batch)) = self.deferred_lookups.pop_front_if(|(time, _)| *time <= now) {
            self.try_lookups(batch, None, now);
        }
        loop {
            // A batch fails only when the runtime shuts down.
            while let Poll::Ready(Some(Ok((results, remote_lookups)))) =
                (self.lookups).poll_next_unpin(&mut Context::from_waker(waker))
            {
                self.engine.complete_lookups(results, now);
                let queries = remote_lookups.into_iter().map(RemoteLookup::run);
                (self.remote_lookups).extend(queries.map(|query| self.runtime.spawn(query)));
            }
            while let Poll::Ready(Some(Ok(results))) =
                (self.remote_lookups).poll_next_unpin(&mut Context::from_waker(waker))
            {
                self.engine.complete_lookups(results, now);
            }
            if self.lookups.len() < MAX_LOOKUP_BATCH_COUNT
                && let Some(batch) = self.engine.take_lookup_batch()
            {
                // The worker wakes then anyway, so a second attempt saves two wake-ups.
                self.try_lookups(batch, self.moderation.get_next_read_time(now), now);
            } else {
                return;
            }
        }
    }

    /// Lookups that need the disk wait until `retry_time`, or else run on a blocking thread.
    fn try_lookups(&mut self, batch: LookupBatch, retry_time: Option<Instant>, now: Instant) {
        let (results, remainder) = batch.try_run();
        self.engine.complete_lookups(results, now);
        match (remainder, retry_time) {
            (Some(batch), Some(time)) => self.deferred_lookups.push_back((time, batch)),
            (Some(batch), None) => (self.lookups).push(self.runtime.spawn_blocking(|| batch.run())),
            (None, _) => {}
        }
    }

    /// Returns how long the links can wait for their next turn if no event arrives.
    fn write_links(&mut self, now: Instant) -> Duration {
        while let Some(index) = self.engine.pop_dirty_link() {
            self.activate_link(index);
        }
        let mut timeout = Duration::MAX;
        // The link that is first in line for a saturated uplink changes on each turn.
        if !self.active_links.is_empty() {
            self.active_links.rotate_right(1);
        }
        for position in (0..self.active_links.len()).rev() {
            let index = self.active_links[position];
            match self.write_link(index, now) {
                Ok(Some(delay)) => timeout = timeout.min(delay),
                Ok(None) => drop(self.active_links.remove(position)),
                Err(error) => self.remove_link(index, &error.into()),
            }
        }
        timeout
    }

    /// Returns the delay until the link needs another turn, or `None` if it waits for an event.
    fn write_link(&mut self, index: LinkIndex, now: Instant) -> io::Result<Option<Duration>> {
        let socket = self
            .sockets
            .get_mut(&index)
            .expect("an active link has a socket");
        socket.is_writable = socket.is_writable && socket.stream.flush()?;
        let max_length = if socket.is_writable { WRITE_LENGTH } else { 0 };
        let mut result = Ok(0);
        let remaining_length = self.engine.send_output(index, max_length, now, |frames| {
            result = socket.stream.enqueue(frames)
        });
        let is_throttled = result? < WRITE_LENGTH;
        socket.is_writable = socket.is_writable && socket.stream.flush()?;
        let delay = if socket.is_readable && self.engine.accepts_input(index) {
            Some(Duration::ZERO)
        } else if socket.is_writable && remaining_length > 0 {
            Some(if is_throttled {
                THROTTLE_DELAY
            } else {
                Duration::ZERO
            })
        } else {
            None
        };
        socket.is_active = delay.is_some();
        Ok(delay)
    }
}
