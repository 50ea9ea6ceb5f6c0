//! Everything that a worker does apart from I/O: frames and time go in, frames come out.

mod agreements;
mod idle_ticks;
mod input;

use std::{
    mem,
    sync::Arc,
    time::{Duration, Instant, SystemTime},
};

use rustc_hash::FxHashMap;
use slab::Slab;
use slotmap::{Key, SlotMap};
use splitkey_http::Site;
use splitkey_link::{
    PeerIdentity,
    frame::{ConnectionId, LINK_ID, OriginFrame, OriginLoad, ReadTime, SUCCESSOR_PONG},
};
use splitkey_network::BlockList;
use splitkey_tagging::{Source, Wakers};

use self::idle_ticks::{AnnouncedState, IdleTicks};
use super::{
    DRAIN_NOTICE_PERIOD, DRAIN_REQUEST_TIMEOUT, Dependencies,
    epoch::{BarrierBatch, FinishedBarrier, InputEpoch},
    link::{Link, LinkError},
    lookup::{LookupBatch, LookupResults},
    scheduler::Scheduler,
    sink::FrameSink,
};
use crate::{
    access_log::LogBuffer,
    admission::{Admission, EdgeIndex, Queue, Stage, count_items_ahead},
    connection::{
        Connection, Context, Ending, Environment, Established, InputOffset, LookupRequest, Peer,
        Prefetch, ServedBlobs, Transition, WorkerAction, abort,
    },
    metrics::{METRICS, SentKind, add_link_overhead},
};

/// Rounds of one handshake step and one body slice in a call of `run`: at most about 1 ms.
const TURNS_PER_RUN: u32 = 8;

/// The shortest period at which the backlog of responses that wait for tags is sampled.
const BACKLOG_SAMPLE_INTERVAL: Duration = Duration::from_millis(10);

/// The period of the timeouts and of the reports to shared counters.
const TICK_INTERVAL: Duration = Duration::from_millis(500);

/// With more edges than this, idle links get fewer pings and ticks (journal/idle-links.md).
const MAX_SMALL_FLEET_EDGE_COUNT: usize = 32;

/// Up to this used fraction of each of its budgets, an origin is full for no edge.
const MAX_IDLE_USAGE: f64 = 0.5;

/// The delay before another attempt at a deferred request or a paced body.
const RETRY_DELAY: Duration = Duration::from_millis(10);

const MIN_BULK_REPORT_LENGTH: usize = 4 << 10;

slotmap::new_key_type! {
    pub(super) struct ConnectionKey;
}

/// Valid from [`Engine::add_link`] until [`Engine::remove_link`].
pub type LinkIndex = usize;

/// The sans-I/O core of a worker.
pub struct Engine {
    environment: Environment,
    admission: Admission,
    /// Set by the first connection that arrives during a drain.
    last_admission_time: Option<Instant>,
    /// Of the latest barrier's state.
    takedown_version: u64,
    /// The list against which the open connections have been checked.
    checked_block_list: Arc<BlockList>,
    loss_reports: tokio::sync::broadcast::Receiver<splitkey_store::BlobRef>,
    links: Slab<Link>,
    connections: SlotMap<ConnectionKey, (LinkIndex, Connection)>,
    next_batch: Vec<(ConnectionKey, InputOffset)>,
    /// Of the requests that a commit in progress affects.
    next_majority_batch: Vec<(ConnectionKey, InputOffset)>,
    /// Of the latest input.
    input_epoch: InputEpoch,
    /// Handshakes whose queued input may be the client's key.
    next_agreements: Vec<ConnectionKey>,
    next_lookups: Vec<(ConnectionKey, Vec<LookupRequest>)>,
    pub(super) next_prefetches: Vec<(ConnectionKey, Box<Prefetch>)>,
    tagging: splitkey_tagging::Tagging,
    /// Links with queued handshakes or bodies, which take turns.
    scheduler: Scheduler,
    /// When the previous call of `run` began, if it left turns queued.
    saturated_at: Option<Instant>,
    backlog_sampled_at: Instant,
    /// The last sample found queued responses.
    has_tag_delays: bool,
    /// The last sample refuses some work, so an idle worker must wake for the next one.
    is_shedding: bool,
    /// Links that may have new output.
    dirty_links: Vec<LinkIndex>,
    delayed_connections: Vec<ConnectionKey>,
    delayed_links: Vec<LinkIndex>,
    retry_at: Option<Instant>,
    tick_at: Instant,
    idle_ticks: IdleTicks,
    /// At the last tick.
    is_fleet_large: bool,
    date_seconds: u64,
    has_quorum: bool,
    /// As of the last tick.
    can_open_files: bool,
    /// The connection of the last frame, and how often that has changed.
    last_input: (LinkIndex, ConnectionId),
    input_count: u32,
    load: OriginLoad,
    /// Answers the `Timestamp` frames of the next input.
    pub(super) read_time: ReadTime,
}

impl Engine {
    /// `wakers` ask for a call of [`Self::run`].
    pub fn new(
        dependencies: &Dependencies,
        wakers: impl Into<Wakers>,
        now: Instant,
    ) -> anyhow::Result<Self> {
        Ok(Self {
            environment: Environment {
                origin_name: dependencies.origin_name.clone(),
                edge_distances: dependencies.edge_distances.clone(),
                site: Site::new(&dependencies.http)?,
                certificates: dependencies.certificates.clone(),
                store: dependencies.store.clone(),
                sent_blobs: dependencies.sent_blobs.clone(),
                sha256_cache: dependencies.sha256_cache.clone(),
                handle: dependencies.tagging.create_handle(wakers),
                token_signer: dependencies.token_signer.clone(),
                log: LogBuffer::new(&dependencies.access_log),
                client_controls: dependencies.client_controls.clone(),
                rule_cache: Default::default(),
                evidence: dependencies.evidence.clone(),
                response_counts: Default::default(),
                served_blobs: ServedBlobs::new(),
                manifest_types: quick_cache::unsync::Cache::new(
                    Environment::MAX_MANIFEST_TYPE_COUNT,
                ),
                listing_lengths: quick_cache::unsync::Cache::new(
                    Environment::MAX_LISTING_LENGTH_COUNT,
                ),
                is_draining: false,
                replacement_time: None,
                has_successor_barriers: false,
                has_last_barrier_failed: false,
                scarcity: None,
                date: httpdate::fmt_http_date(SystemTime::UNIX_EPOCH),
            },
            admission: dependencies.admission.clone(),
            last_admission_time: None,
            takedown_version: 0,
            checked_block_list: dependencies.client_controls.block_list.load_full(),
            loss_reports: dependencies.store.subscribe_to_losses(),
            links: Slab::new(),
            connections: SlotMap::with_key(),
            next_batch: Vec::new(),
            next_majority_batch: Vec::new(),
            input_epoch: InputEpoch::default(),
            next_agreements: Vec::new(),
            next_lookups: Vec::new(),
            next_prefetches: Vec::new(),
            tagging: dependencies.tagging.clone(),
            scheduler: Scheduler::new(),
            saturated_at: None,
            backlog_sampled_at: now,
            has_tag_delays: false,
            is_shedding: false,
            dirty_links: Vec::new(),
            delayed_connections: Vec::new(),
            delayed_links: Vec::new(),
            retry_at: None,
            tick_at: now,
            idle_ticks: IdleTicks::new(now),
            is_fleet_large: false,
            date_seconds: 0,
            has_quorum: true,
            can_open_files: true,
            last_input: (0, LINK_ID),
            input_count: 0,
            load: OriginLoad::default(),
            read_time: ReadTime::default(),
        })
    }

    /// Sets the time of the `Date` field.
    pub fn set_date(&mut self, time: SystemTime) {
        let seconds = time
            .duration_since(SystemTime::UNIX_EPOCH)
            .unwrap_or_default()
            .as_secs();
        if mem::replace(&mut self.date_seconds, seconds) != seconds {
            self.environment.date = splitkey_http::to_http_date(seconds).to_string();
            self.environment.site.set_unix_time(seconds);
        }
    }

    pub fn add_link(&mut self, identity: PeerIdentity, now: Instant) -> LinkIndex {
        let share = self.admission.get_edge_share(&identity.name);
        let peer = Peer {
            commitment: self.admission.tag_demand.open_link(share.get_edge_index()),
            share,
            tag_link: self.environment.handle.open_link(&identity.name),
            recorder: self.environment.evidence.create_recorder(&identity.name),
            identity,
            output: Default::default(),
            literal_encoder: None,
            accepts_open_descriptors: false,
            accepts_response_ends: false,
            silence_time: None,
            is_draining: false,
            controller: Default::default(),
            fill_report: None,
            late_refill_time: None,
            response_count: 0,
            offloaded_length: 0,
        };
        // The edge may have restarted with an empty cache.
        self.environment.served_blobs.clear();
        METRICS.open_links.inc();
        let index = self.links.insert(Link::new(peer, now));
        self.send_status(index);
        index
    }

    /// Drops the link's connections and their keys. Their descriptors remain.
    pub fn remove_link(&mut self, index: LinkIndex) {
        let mut link = self.links.remove(index);
        let context = &mut Context {
            now: link.received_at,
            peer: &mut link.peer,
            environment: &mut self.environment,
        };
        for key in link.connections.values() {
            if let Some((_, connection)) = self.connections.remove(*key) {
                connection.close(Ending::LinkLost, context);
            }
        }
        self.environment.handle.close_link(link.peer.tag_link);
        self.scheduler
            .remove_link(link.get_edge_index(), index, link.handshake_queue.len());
        self.dirty_links.retain(|other| *other != index);
        self.delayed_links.retain(|other| *other != index);
        METRICS.open_connections.sub(link.connections.len() as i64);
        METRICS.open_links.dec();
    }

    pub(crate) fn get_edge_name(&self, index: LinkIndex) -> &str {
        &self.links[index].peer.identity.name
    }

    pub(crate) fn get_expected_cluster(&self, index: LinkIndex) -> &splitkey_link::ExpectedCluster {
        &self.links[index].peer.identity.expected_cluster
    }

    pub(super) fn get_edge_index(&self, index: LinkIndex) -> EdgeIndex {
        self.links[index].get_edge_index()
    }

    fn remove_connection(&mut self, key: ConnectionKey, ending: Ending, now: Instant) {
        if let Some((index, connection)) = self.connections.remove(key) {
            self.links[index].connections.remove(&connection.id);
            let context = &mut Context {
                now,
                peer: &mut self.links[index].peer,
                environment: &mut self.environment,
            };
            connection.close(ending, context);
            METRICS.open_connections.dec();
        }
    }

    /// Applies `transition` if the connection still exists, and then arranges what it needs.
    #[inline]
    fn update(
        &mut self,
        key: ConnectionKey,
        now: Instant,
        transition: impl FnOnce(&mut Connection, &mut Context) -> Transition,
    ) {
        let Some((index, connection)) = self.connections.get_mut(key) else {
            return;
        };
        let (index, id) = (*index, connection.id);
        let context = &mut Context {
            now,
            peer: &mut self.links[index].peer,
            environment: &mut self.environment,
        };
        let action = transition(connection, context).and_then(|()| connection.poll_action(context));
        self.mark_dirty(index);
        self.idle_ticks.record_activity(now);
        let link = &mut self.links[index];
        match action {
            Ok(WorkerAction::Wait) => {}
            Ok(WorkerAction::StartBarrier(end)) => self.next_batch.push((key, end)),
            Ok(WorkerAction::StartMajorityBarrier(end)) => {
                self.next_majority_batch.push((key, end))
            }
            Ok(WorkerAction::LookUpBlobs(requests)) => self.next_lookups.push((key, requests)),
            Ok(WorkerAction::Prefetch(prefetch)) => self.next_prefetches.push((key, prefetch)),
            Ok(WorkerAction::RunHandshake { is_first }) => {
                self.scheduler.add_handshake(link.get_edge_index());
                if is_first {
                    link.handshake_queue.push_back(key)
                } else {
                    self.next_agreements.push(key);
                    link.handshake_queue.push_front(key)
                }
                self.mark_runnable(index);
            }
            Ok(WorkerAction::RunBody) => {
                link.body_queue.push_back(key);
                self.mark_runnable(index);
            }
            Ok(WorkerAction::Retry) => {
                self.delayed_connections.push(key);
                self.retry_at.get_or_insert(now + RETRY_DELAY);
            }
            Err(reason) => {
                link.peer
                    .output
                    .push(SentKind::Control, id, OriginFrame::Close(reason));
                self.remove_connection(key, Ending::ClosedByOrigin(reason), now);
            }
        }
    }

    fn mark_dirty(&mut self, index: LinkIndex) {
        if !mem::replace(&mut self.links[index].is_dirty, true) {
            self.dirty_links.push(index);
        }
    }

    fn mark_runnable(&mut self, index: LinkIndex) {
        if !mem::replace(&mut self.links[index].is_runnable, true) {
            self.scheduler.push_link(self.get_edge_index(index), index);
        }
    }

    /// Takes the requests that need a read barrier.
    pub fn take_barrier_batch(&mut self) -> Option<BarrierBatch> {
        (!self.next_batch.is_empty()).then(|| BarrierBatch {
            requests: mem::take(&mut self.next_batch),
            epoch: self.input_epoch,
        })
    }

    /// Starts the responses of the barrier's batch, or refuses them if it failed. Barriers must be
    /// passed in the order in which their batches were taken.
    pub fn complete_barrier(&mut self, barrier: FinishedBarrier, now: Instant) {
        let state = barrier.get_state();
        self.environment.has_last_barrier_failed = state.is_none();
        if let Some(version) = state.map(|state| state.get_takedown_version())
            && std::mem::replace(&mut self.takedown_version, version) != version
        {
            // A blob whose takedown was lifted has a path again, but may have been deleted.
            self.environment.served_blobs.clear();
        }
        (self.environment.served_blobs).remove_lost_blobs(&mut self.loss_reports);
        for &(key, end) in barrier.get_requests() {
            self.update(key, now, |connection, context| {
                connection.complete_barrier(end, state, context)
            });
        }
        self.environment.response_counts.flush();
    }

    /// Takes the requests that need a barrier of the majority.
    pub fn take_majority_batch(&mut self) -> Option<BarrierBatch> {
        (!self.next_majority_batch.is_empty()).then(|| BarrierBatch {
            requests: mem::take(&mut self.next_majority_batch),
            epoch: self.input_epoch,
        })
    }

    /// Like [`Self::complete_barrier`], for a batch of [`Self::take_majority_batch`], in any order.
    pub fn complete_majority_barrier(&mut self, barrier: FinishedBarrier, now: Instant) {
        for &(key, end) in barrier.get_requests() {
            self.update(key, now, |connection, context| {
                connection.run_scheduled(|established| {
                    established.complete_majority_barrier(end, barrier.get_state(), context)
                })
            });
        }
        self.environment.response_counts.flush();
    }

    /// Takes the requests that wait to learn whether the store has their blob.
    pub fn take_lookup_batch(&mut self) -> Option<LookupBatch> {
        (!self.next_lookups.is_empty()).then(|| LookupBatch {
            store: self.environment.store.clone(),
            tagging: self.tagging.clone(),
            lookups: (self.next_lookups.drain(..))
                .map(|(key, requests)| (key, requests, Vec::new()))
                .collect(),
        })
    }

    pub fn complete_lookups(&mut self, results: LookupResults, now: Instant) {
        for (key, lookups) in results.0 {
            self.update(key, now, |connection, context| {
                connection.complete_lookup(&lookups, context)
            });
        }
        self.environment.response_counts.flush();
    }

    pub(super) fn complete_prefetch(&mut self, key: ConnectionKey, has_failed: bool, now: Instant) {
        self.update(key, now, |connection, context| {
            connection
                .run_scheduled(|established| established.complete_prefetch(has_failed, context))
        });
        self.environment.response_counts.flush();
    }

    /// Tells the edges whether this origin can answer requests.
    pub(crate) fn set_has_quorum(&mut self, has_quorum: bool) {
        if mem::replace(&mut self.has_quorum, has_quorum) != has_quorum {
            self.broadcast_status();
        }
    }

    /// Sets what edges are told with the next answer on each link.
    pub(crate) fn set_load(&mut self, load: OriginLoad) {
        self.load = load;
    }

    fn measure_demand(&mut self, now: Instant) {
        let required_length = self.tagging.get_required_tag_length();
        if let Some(bytes_per_second) = self.admission.measure_spare_uplink(required_length, now) {
            self.tagging.set_spare_tag_rate(bytes_per_second, now);
        }
        let handle = &self.environment.handle;
        for source in [Source::Memory, Source::Disk] {
            (self.admission.tag_demand).set_capacity(source, handle.measure_capacity(source, now));
        }
        for (_, link) in &mut self.links {
            let commitment = handle.measure_commitment(link.peer.tag_link, now);
            link.peer.commitment.set_commitment(commitment);
        }
    }

    pub fn has_quorum(&self) -> bool {
        self.has_quorum
    }

    /// Asks the edges to use other origins, and closes each connection after its responses.
    pub fn start_drain(&mut self) {
        self.environment.is_draining = true;
        self.broadcast_status();
    }

    /// Starts a drain, and has the edges open new links, which another process will accept.
    pub(crate) fn announce_successor(&mut self, has_successor_barriers: bool, now: Instant) {
        self.environment.replacement_time = Some(now + DRAIN_NOTICE_PERIOD);
        // A later tick then falls on the end of the notice period.
        (self.last_admission_time, self.tick_at) = (self.environment.replacement_time, now);
        if has_successor_barriers {
            self.environment.has_successor_barriers = true;
            // The edges have no other link until the successor has started.
            self.last_admission_time = Some(now + DRAIN_REQUEST_TIMEOUT);
        }
        for (_, link) in &mut self.links {
            let frame = OriginFrame::Pong(SUCCESSOR_PONG);
            link.peer.output.push(SentKind::Control, LINK_ID, frame);
        }
        self.start_drain();
    }

    /// Whether [`Self::announce_successor`] has been called.
    pub(crate) fn is_replaced(&self) -> bool {
        self.environment.replacement_time.is_some()
    }

    pub fn get_connection_count(&self) -> usize {
        self.connections.len()
    }

    fn broadcast_status(&mut self) {
        let indexes: Vec<_> = self.links.iter().map(|(index, _)| index).collect();
        indexes
            .into_iter()
            .for_each(|index| self.send_status(index));
    }

    fn send_status(&mut self, index: LinkIndex) {
        let accepting = self.has_quorum && self.can_open_files && !self.environment.is_draining;
        self.links[index].announce_load(self.load, &self.environment.handle);
        self.links[index].announce_host_expiry(&self.environment.certificates);
        let peer = &mut self.links[index].peer;
        peer.is_draining |= self.environment.is_draining;
        peer.output.push(
            SentKind::Control,
            LINK_ID,
            OriginFrame::Status { accepting },
        );
        self.mark_dirty(index);
    }

    /// Does about 1 ms of the queued work at most. Returns whether more is ready.
    pub fn run(&mut self, now: Instant) -> bool {
        Self::prepare_agreements([&mut *self]);
        if let Some(start) = self.saturated_at {
            self.scheduler
                .record_turn_duration((now - start) / TURNS_PER_RUN);
        }
        for _ in 0..TURNS_PER_RUN {
            let Some(index) = self.scheduler.pop_link() else {
                break;
            };
            self.run_turn(index, now);
        }
        self.saturated_at = self.scheduler.has_runnable_link().then_some(now);
        let mut sink = FrameSink {
            links: &mut self.links,
            connections: &mut self.connections,
            dirty_links: &mut self.dirty_links,
            transitions: Vec::new(),
            has_failure: false,
            now,
        };
        let has_tag_work = self.environment.handle.run(now, &mut sink);
        if sink.has_failure {
            self.environment.served_blobs.clear();
        }
        for (key, transition) in sink.transitions {
            self.update(key, now, |_, _| transition);
        }
        if now >= self.backlog_sampled_at + BACKLOG_SAMPLE_INTERVAL {
            self.backlog_sampled_at = now;
            // A sample visits every link, which costs more than a request at light load.
            if self.environment.handle.take_backlog_hint() || self.has_tag_delays {
                self.report_tag_delays();
            }
        }
        has_tag_work || self.scheduler.has_runnable_link()
    }

    fn report_tag_delays(&mut self) {
        let backlogs = self.environment.handle.estimate_backlogs();
        let mut edge_microseconds = FxHashMap::<EdgeIndex, u64>::default();
        for (_, link) in &self.links {
            // Queued handshakes will add responses. Without a backlog they are only a burst to pace.
            if let Some(backlog) = backlogs.get(link.peer.tag_link) {
                let handshake_count = backlog.stream_count.min(link.handshake_queue.len() as u32);
                let duration =
                    backlog.duration + backlog.duration / backlog.stream_count * handshake_count;
                *edge_microseconds.entry(link.get_edge_index()).or_default() +=
                    duration.as_micros() as u64;
            }
        }
        (self.has_tag_delays, self.is_shedding) = (!edge_microseconds.is_empty(), false);
        for (_, link) in &mut self.links {
            let delay = (edge_microseconds.get(&link.get_edge_index())).map_or(0, |own| {
                count_items_ahead(edge_microseconds.values().copied(), *own)
            });
            let controller = &mut link.peer.controller;
            controller.report_delay(Queue::Tags, Duration::from_micros(delay));
            self.is_shedding |= controller.is_over_limit(Queue::Tags, Stage::Connection);
        }
    }

    fn run_turn(&mut self, index: LinkIndex, now: Instant) {
        let link = &mut self.links[index];
        link.is_runnable = false;
        // Responses in progress come first: each queued handshake would add another.
        if link
            .peer
            .controller
            .is_over_limit(Queue::Tags, Stage::Connection)
            && now < link.handshake_turn_at + RETRY_DELAY
        {
            self.delay_link(index, now);
        } else if let Some(key) = link.handshake_queue.pop_front() {
            link.handshake_turn_at = now;
            self.scheduler.remove_handshake(link.get_edge_index());
            if !link.handshake_queue.is_empty() {
                self.mark_runnable(index);
            }
            self.update(key, now, |connection, context| {
                connection.run_handshake(key.data().as_ffi(), context)
            });
        }
        let link = &mut self.links[index];
        // `send_output` makes the link runnable again when its backlog has shrunk.
        let Some(&key) = link.body_queue.front().filter(|_| link.has_room_for_bulk()) else {
            return;
        };
        if link.peer.share.may_send_body(now) {
            link.body_queue.pop_front();
            self.mark_runnable(index);
            self.update(key, now, |connection, context| {
                connection
                    .run_scheduled(|established| established.run_body(key.data().as_ffi(), context))
            });
        } else {
            self.delay_link(index, now);
        }
    }

    fn delay_link(&mut self, index: LinkIndex, now: Instant) {
        if !self.delayed_links.contains(&index) {
            self.delayed_links.push(index);
            self.retry_at.get_or_insert(now + RETRY_DELAY);
        }
    }

    /// Returns when [`Self::handle_timeout`] next has work.
    pub fn get_deadline(&self) -> Instant {
        let sample_at = self
            .is_shedding
            .then(|| self.backlog_sampled_at + BACKLOG_SAMPLE_INTERVAL);
        self.retry_at
            .into_iter()
            .chain(sample_at)
            .fold(self.tick_at, Instant::min)
    }

    /// Applies the timers that are due, and returns the links that must be removed.
    pub fn handle_timeout(&mut self, now: Instant) -> Vec<(LinkIndex, LinkError)> {
        if self.retry_at.take_if(|retry_at| *retry_at <= now).is_some() {
            for key in mem::take(&mut self.delayed_connections) {
                self.update(key, now, |connection, _| {
                    connection.run_scheduled(Established::resume)
                });
            }
            for index in mem::take(&mut self.delayed_links) {
                self.mark_runnable(index);
            }
        }
        if now < self.tick_at {
            return Vec::new();
        }
        // The phase stays, so that the engines of one worker share a wake-up.
        let phase = (now - self.tick_at).as_nanos() % TICK_INTERVAL.as_nanos();
        self.tick_at = now + TICK_INTERVAL - Duration::from_nanos(phase as u64);
        if self.try_skip_tick(now) {
            return Vec::new();
        }
        let can_open_files = self.environment.store.can_open_files();
        if mem::replace(&mut self.can_open_files, can_open_files) != can_open_files {
            if !can_open_files {
                tracing::warn!("the limit of open files is reached, so edges prefer other origins");
            }
            self.broadcast_status();
        }
        self.measure_demand(now);
        self.environment.scarcity = self.admission.get_scarcity();
        let block_list = self.environment.client_controls.block_list.load_full();
        let has_new_blocks = !Arc::ptr_eq(
            &mem::replace(&mut self.checked_block_list, block_list.clone()),
            &block_list,
        );
        let mut buffered_lengths = vec![0; self.links.capacity()];
        for key in self.connections.keys().collect::<Vec<_>>() {
            let index = self.connections[key].0;
            self.update(key, now, |connection, context| {
                if has_new_blocks && block_list.contains(connection.get_client_address()) {
                    return abort("blocked");
                }
                connection.handle_tick(context)?;
                buffered_lengths[index] += connection.get_buffered_length();
                Ok(())
            });
        }
        self.environment.response_counts.flush();
        self.environment.log.flush();
        let host_expiry = self.environment.certificates.get_host_expiry();
        let changed_links = self.links.iter_mut().filter_map(|(index, link)| {
            (link.announce_changes(self.load, &self.environment, &host_expiry)).then_some(index)
        });
        for index in Vec::from_iter(changed_links) {
            self.mark_dirty(index);
        }
        (self.links.iter_mut())
            .filter_map(|(index, link)| {
                Some((
                    index,
                    link.check_limits(buffered_lengths[index], now).err()?,
                ))
            })
            .collect()
    }

    fn try_skip_tick(&mut self, now: Instant) -> bool {
        self.is_fleet_large = self.admission.count_edges() > MAX_SMALL_FLEET_EDGE_COUNT;
        let demand = self.admission.tag_demand.get_demand();
        if !self.is_fleet_large
            || !self.connections.is_empty()
            || (demand.get_utilization()).max(self.admission.get_used_fraction()) > MAX_IDLE_USAGE
        {
            self.idle_ticks.record_activity(now);
        }
        let state = AnnouncedState {
            is_learner: self.load.is_learner,
            is_catching_up: demand.is_catching_up,
            host_expiry: self.environment.certificates.get_host_expiry(),
        };
        (self.idle_ticks).try_skip_tick(state, self.load.barrier_latency, now)
    }

    /// Returns a link that may have gained output since it was last returned.
    pub fn pop_dirty_link(&mut self) -> Option<LinkIndex> {
        let index = self.dirty_links.pop()?;
        self.links[index].is_dirty = false;
        Some(index)
    }

    /// Passes `send` as much of the link's backlog as `max_length` and the uplink cap allow, and
    /// returns the length that remains.
    pub fn send_output(
        &mut self,
        index: LinkIndex,
        max_length: usize,
        now: Instant,
        send: impl FnOnce(&[u8]),
    ) -> usize {
        let link = &mut self.links[index];
        let length = link.peer.output.get_unsent().len().min(max_length);
        link.peer.output.is_congested |= max_length == 0;
        if length > 0 {
            // Shorter lengths are no burst, and are not worth a lock.
            if link.peer.output.new_bulk_length >= MIN_BULK_REPORT_LENGTH {
                link.peer
                    .share
                    .add_bulk_tags(mem::take(&mut link.peer.output.new_bulk_length));
            }
            let wire_length = add_link_overhead(length);
            let urgent_length = add_link_overhead(link.peer.output.get_urgent_length());
            let granted_length = link.peer.share.take_uplink(wire_length, urgent_length, now);
            link.peer.output.is_congested |= granted_length < wire_length;
            let overhead =
                (add_link_overhead(granted_length) - granted_length).min(wire_length - length);
            let length = length.min(granted_length.saturating_sub(overhead));
            send(&link.peer.output.get_unsent()[..length]);
            link.record_sent(length, now);
        }
        let (has_room, remaining_length) = (
            link.has_room_for_bulk(),
            link.peer.output.get_unsent().len(),
        );
        link.peer.output.is_congested &= remaining_length > 0;
        if remaining_length > 0 {
            self.idle_ticks.record_activity(now);
        }
        self.environment
            .handle
            .set_link_paused(link.peer.tag_link, !has_room);
        if has_room && !link.body_queue.is_empty() {
            self.mark_runnable(index);
        }
        remaining_length
    }

    /// Whether [`Self::run`] or [`Self::take_barrier_batch`] has work that needs no outside event.
    pub(crate) fn has_ready_work(&self) -> bool {
        self.scheduler.has_runnable_link()
            || !self.next_batch.is_empty()
            || !self.next_majority_batch.is_empty()
            || !self.next_prefetches.is_empty()
    }
}
