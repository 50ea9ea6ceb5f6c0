//! One link's connections, work queues and backpressure.

use std::{
    collections::{HashMap, VecDeque},
    ops::RangeInclusive,
    sync::LazyLock,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use splitkey_link::frame::{
    ConnectionId, FULL_PONG, FrameError, HostExpiry, LINK_ID, LINK_OUTAGE_TIMEOUT,
    LONG_IDLE_PING_DELAY, LONG_IDLE_PONG, MAX_RETRANSMISSION_DELAY, NOT_FULL_PONG, OriginDemand,
    OriginFrame, OriginLoad,
};
use splitkey_link::{Rate, RateLimiter};
use splitkey_tagging::TagHandle;
use splitkey_tls::SiteCertificates;

use super::engine::ConnectionKey;
use crate::{
    admission::{EdgeIndex, Queue, Stage},
    connection::{Environment, Peer},
    metrics::SentKind,
};

/// With more unsent bytes than this, a link gets no more bulk tags or body slices, so that small
/// responses never queue behind much.
const BULK_BACKLOG: usize = 128 << 10;

/// With more unsent bytes than this, a link is not read, so its edge can cause no more output.
const READ_BACKLOG: usize = 4 << 20;

/// A link without connections is closed when it has been silent, or has accepted none of its
/// backlog, for this long. One with connections outlasts [`LINK_OUTAGE_TIMEOUT`] by TCP's backoff.
const UNUSED_LINK_TIMEOUT: Duration = Duration::from_secs(30);

/// An edge pings a link with connections every 2 s, so this much silence is an outage.
const MIN_OUTAGE_DURATION: Duration = Duration::from_secs(10);

/// A smaller change of the utilization of the tag capacity is not announced.
const MIN_UTILIZATION_CHANGE: f64 = 0.0005;
/// A smaller fall of the barrier's latency is not announced unasked.
const MIN_LATENCY_CHANGE: Duration = Duration::from_millis(5);

/// Each `Padding` frame is twice as long as the last, as the congestion window is in slow start.
const PADDING_LENGTHS: RangeInclusive<usize> = 16 << 10..=256 << 10;

/// Of all workers. A large fleet would otherwise ask for gigabytes after each restart.
static PADDED_LINKS: LazyLock<Mutex<RateLimiter>> =
    LazyLock::new(|| Mutex::new(RateLimiter::new(Rate::new(2, 128), Instant::now())));

/// Why a link must be closed.
#[derive(Debug, thiserror::Error)]
pub enum LinkError {
    #[error(transparent)]
    Frame(#[from] FrameError),
    #[error("connection ID {0} is not greater than the previous one")]
    ReusedConnectionId(ConnectionId),
    #[error("the edge has sent nothing, or read nothing, for {0:?}")]
    Timeout(Duration),
    #[error("the edge's buffers exceed its share of admission.connection_memory")]
    MemoryExceeded,
    #[error("the edge is revoked")]
    Revoked,
    #[error(transparent)]
    OtherCluster(#[from] splitkey_link::ClusterMismatch),
    #[error(
        "the edge runs a release before 0.5.0; {}",
        splitkey_link::UPGRADE_INSTRUCTION
    )]
    OutdatedEdge,
    #[error(transparent)]
    Io(#[from] std::io::Error),
}

pub(super) struct Link {
    pub peer: Peer,
    /// The edge chooses the IDs, so the hash function must be keyed.
    pub connections: HashMap<ConnectionId, ConnectionKey>,
    last_id: ConnectionId,
    pub handshake_queue: VecDeque<ConnectionKey>,
    pub handshake_turn_at: Instant,
    pub body_queue: VecDeque<ConnectionKey>,
    pub is_runnable: bool,
    pub is_dirty: bool,
    /// `peer.is_draining` is also set while this origin drains.
    pub is_edge_draining: bool,
    /// The load that the edge assumes.
    announced_load: OriginLoad,
    announced_host_expiry: HostExpiry,
    announced_demand: Option<OriginDemand>,
    is_announced_full: bool,
    /// What [`LONG_IDLE_PONG`] has added to the timeout for input.
    idle_allowance: Duration,
    pub received_at: Instant,
    /// When the backlog last was empty or shrank.
    sent_at: Instant,
    /// When the link last had a connection.
    used_at: Instant,
    /// A past time, and how much of that time's backlog is still unsent.
    backlog_sample: (Instant, usize),
    accounted_memory: usize,
    next_padding_length: usize,
}

impl Link {
    pub fn new(peer: Peer, now: Instant) -> Self {
        Self {
            peer,
            connections: HashMap::new(),
            last_id: 0,
            handshake_queue: VecDeque::new(),
            handshake_turn_at: now,
            body_queue: VecDeque::new(),
            is_runnable: false,
            is_dirty: false,
            is_edge_draining: false,
            announced_load: OriginLoad::default(),
            announced_host_expiry: HostExpiry::default(),
            announced_demand: None,
            is_announced_full: false,
            idle_allowance: Duration::ZERO,
            received_at: now,
            sent_at: now,
            used_at: now,
            backlog_sample: (now, 0),
            accounted_memory: 0,
            next_padding_length: *PADDING_LENGTHS.start(),
        }
    }

    /// Sends `load` and the demand if they have changed. Call it when the edge gets an answer anyway,
    /// so that a change costs no write to each of thousands of idle links.
    pub fn announce_load(&mut self, load: OriginLoad, handle: &TagHandle) {
        let demand = self.peer.get_demand(handle);
        let is_announced = |announced: OriginDemand| {
            (announced.get_utilization() - demand.get_utilization()).abs() < MIN_UTILIZATION_CHANGE
                && announced.capacity.abs_diff(demand.capacity) <= demand.capacity / 64
                && announced.is_catching_up == demand.is_catching_up
        };
        if !self.announced_demand.is_some_and(is_announced) {
            self.announced_demand = Some(demand);
            let frame = OriginFrame::Demand(demand);
            self.peer.output.push(SentKind::Control, LINK_ID, frame);
        }
        if std::mem::replace(&mut self.announced_load, load) != load {
            let frame = OriginFrame::Load(load);
            self.peer.output.push(SentKind::Control, LINK_ID, frame);
        }
    }

    /// Sends the hosts' expiry if it has changed. Call it when the edge gets an answer anyway.
    pub fn announce_host_expiry(&mut self, certificates: &SiteCertificates) {
        let expiry = certificates.get_host_expiry();
        if expiry != self.announced_host_expiry {
            let payload = expiry.encode_payload();
            self.announced_host_expiry = expiry;
            let frame = OriginFrame::HostExpiry(&payload);
            self.peer.output.push(SentKind::Control, LINK_ID, frame);
        }
    }

    /// Sends, unasked, the changes that move this origin in the edge's ranking, because the edge
    /// seldom pings an idle link. Returns whether there was any.
    pub fn announce_changes(
        &mut self,
        load: OriginLoad,
        environment: &Environment,
        host_expiry: &HostExpiry,
    ) -> bool {
        let backlog_length = self.peer.output.get_unsent().len();
        let classify_demand = |demand: OriginDemand| {
            let is_full = demand.get_utilization() >= OriginDemand::SPILL_LIMIT;
            (demand.is_catching_up, is_full)
        };
        let (announced, demand) = (
            self.announced_load,
            self.peer.get_demand(&environment.handle),
        );
        // An edge learns of a rise of the latency by using the link.
        if self.announced_demand.map(classify_demand) != Some(classify_demand(demand))
            || announced.is_learner != load.is_learner
            || announced.barrier_latency > load.barrier_latency * 5 / 4 + MIN_LATENCY_CHANGE
        {
            self.announce_load(load, &environment.handle);
        }
        if *host_expiry != self.announced_host_expiry {
            self.announce_host_expiry(&environment.certificates);
        }
        let is_full = self.peer.share.is_full();
        if std::mem::replace(&mut self.is_announced_full, is_full) != is_full {
            let frame = OriginFrame::Pong(if is_full { FULL_PONG } else { NOT_FULL_PONG });
            self.peer.output.push(SentKind::Control, LINK_ID, frame);
        }
        self.peer.output.get_unsent().len() > backlog_length
    }

    /// Lets the edge ping seldom. Call it when the edge gets an answer anyway.
    pub fn announce_idle_allowance(&mut self) {
        if self.idle_allowance.is_zero() {
            self.idle_allowance = LONG_IDLE_PING_DELAY;
            let frame = OriginFrame::Pong(LONG_IDLE_PONG);
            self.peer.output.push(SentKind::Control, LINK_ID, frame);
        }
    }

    /// Checks the ID of a new connection.
    pub fn register_id(&mut self, id: ConnectionId) -> Result<(), LinkError> {
        if id <= std::mem::replace(&mut self.last_id, id) {
            return Err(LinkError::ReusedConnectionId(id));
        }
        Ok(())
    }

    /// Takes a new link through slow start with spare uplink capacity, so that pushes do not have to.
    pub fn send_padding(&mut self, now: Instant) {
        let (length, peer) = (self.next_padding_length, &mut self.peer);
        if PADDING_LENGTHS.contains(&length)
            && !peer.output.is_congested
            && (length > *PADDING_LENGTHS.start() || PADDED_LINKS.lock().try_record_event(now))
            && (peer.share).try_admit_push(length, peer.output.get_unsent().len(), now)
        {
            self.next_padding_length *= 2;
            (peer.output).push(SentKind::Control, LINK_ID, OriginFrame::Padding(length));
        }
    }

    pub fn get_edge_index(&self) -> EdgeIndex {
        self.peer.share.get_edge_index()
    }

    pub fn has_room_for_bulk(&self) -> bool {
        self.peer.output.get_unsent().len() < BULK_BACKLOG
    }

    pub fn has_room_for_input(&self) -> bool {
        self.peer.output.get_unsent().len() < READ_BACKLOG
    }

    pub fn record_sent(&mut self, length: usize, now: Instant) {
        self.peer.output.consume(length);
        self.sent_at = now;
        let backlog_length = self.peer.output.get_unsent().len();
        let (sampled_at, sampled_length) = self.backlog_sample;
        let delay = if backlog_length > 0 && sampled_length > 0 {
            now - sampled_at
        } else {
            Duration::ZERO
        };
        // A short delay has no effect, and a delay that fill causes is no reason to refuse clients.
        let is_relevant = delay >= Queue::Uplink.get_limit(Stage::Connection)
            && self.peer.share.has_relay_excess(now);
        let delay = delay * u32::from(is_relevant);
        // Until the sample is sent, its delay is only a lower bound.
        let is_sample_sent = length >= sampled_length;
        let controller = &mut self.peer.controller;
        if is_sample_sent || delay > controller.get_delay(Queue::Uplink) {
            controller.report_delay(Queue::Uplink, delay);
        }
        self.backlog_sample = if is_sample_sent {
            (now, backlog_length)
        } else {
            (sampled_at, sampled_length - length)
        };
    }

    /// Checks the timeouts, and charges the backlog and `buffered_length` of input to the edge.
    pub fn check_limits(&mut self, buffered_length: usize, now: Instant) -> Result<(), LinkError> {
        self.peer.report_counts();
        self.peer.controller.handle_tick();
        self.peer.output.release_idle_capacity();
        let backlog_length = self.peer.output.get_unsent().len();
        if backlog_length == 0 {
            self.sent_at = now;
        }
        if !self.connections.is_empty() {
            self.used_at = now;
        }
        if now >= self.received_at + MIN_OUTAGE_DURATION {
            self.peer.silence_time = Some(now);
        }
        // Connections that ended during the silence may have output that has not arrived.
        let timeout = if self.used_at > self.received_at.min(self.sent_at) {
            LINK_OUTAGE_TIMEOUT + MAX_RETRANSMISSION_DELAY
        } else if now < self.sent_at + UNUSED_LINK_TIMEOUT {
            UNUSED_LINK_TIMEOUT + self.idle_allowance
        } else {
            UNUSED_LINK_TIMEOUT
        };
        if now >= self.received_at.min(self.sent_at) + timeout {
            return Err(LinkError::Timeout(timeout));
        }
        let memory = buffered_length + backlog_length;
        let change = memory as i64 - std::mem::replace(&mut self.accounted_memory, memory) as i64;
        if (change, memory) != (0, 0)
            && self.peer.share.account_buffers(change)
            && memory > READ_BACKLOG
        {
            return Err(LinkError::MemoryExceeded);
        }
        Ok(())
    }
}

impl Drop for Link {
    fn drop(&mut self) {
        self.peer.report_counts();
        self.peer
            .share
            .account_buffers(-(self.accounted_memory as i64));
    }
}
