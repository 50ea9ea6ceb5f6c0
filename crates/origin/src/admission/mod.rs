//! Admission control. Work starts only if it passes two tests:
//!
//! - The [`Controller`] finds no queue that would delay it for too long.
//! - Its cost fits the shares of its client prefix and of its edge in the origin's budgets.

mod bucket_reads;
mod budget;
mod bulk_tags;
mod catalog_reads;
mod client;
mod cold;
mod config;
mod controller;
mod edge;
mod fairness;
mod fill_backlog;
mod handover;
mod outage_reserve;
mod passthrough;
mod peer_uplink;
mod scarcity;
mod tag_demand;
mod uplink;

use std::{
    collections::BTreeMap,
    ops::{Index, IndexMut},
    sync::Arc,
    time::Instant,
};

use parking_lot::Mutex;
use splitkey_admin_api::report::EdgeStatistics;
use splitkey_link::{fill::WriteLimiter, frame::ClientPrefix};

pub use self::config::AdmissionConfig;
pub(crate) use self::{
    bucket_reads::BucketRead,
    catalog_reads::CatalogReadPermit,
    client::{ClientShare, ConnectionPermit, Reservation},
    cold::{ColdBody, ColdPermit},
    controller::{Controller, Queue, Stage, Work},
    edge::{EdgeIndex, EdgeShare, MAX_LINKS_PER_EDGE},
    fairness::count_items_ahead,
    fill_backlog::PendingFill,
    outage_reserve::OutageReservePermit,
    passthrough::BodyPermit,
    scarcity::Scarcity,
    tag_demand::{LinkCommitment, TagDemand},
    uplink::MIN_GRANT_LENGTH,
};
use self::{
    budget::{Budget, Usage},
    client::PrefixTable,
    cold::{COLD_CONTENT_SECONDS, ColdClients},
    edge::EdgeAccount,
    fill_backlog::FillBacklog,
    handover::Predecessors,
    passthrough::OpenBodies,
    uplink::Uplink,
};
use crate::metrics::{SentKind, count_sent_bytes};

/// The capacity of [`Resource::UnreadResponses`]: this part of `connection_memory`, or the minimum.
const UNREAD_FRACTION: f64 = 1.0 / 32.0;
const MIN_UNREAD_CAPACITY: f64 = (4 << 20) as f64;

/// The time in which [`Resource::OutageReserve`] refills from empty. With the default settings,
/// wasted tags then take at most 5% of the uplink cap.
const OUTAGE_RESERVE_REFILL_SECONDS: f64 = 2400.0;

/// Per second, which costs about 5% of a core (journal/balancing.md).
const TAG_REFUSAL_RATE: f64 = 150.0;
const TAG_REFUSAL_BURST_SECONDS: f64 = 60.0;

/// Why a connection or a request was refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Refusal {
    Uplink,
    Handshakes,
    Connections,
    Memory,
    TagWork,
    Passthrough,
    NoQuorum,
    BlobUnavailable,
    DigestPending,
    CatalogReads,
    CatalogUnavailable,
    BucketReads,
}

impl Refusal {
    pub const ALL: [Self; 12] = [
        Self::Uplink,
        Self::Handshakes,
        Self::Connections,
        Self::Memory,
        Self::TagWork,
        Self::Passthrough,
        Self::NoQuorum,
        Self::BlobUnavailable,
        Self::DigestPending,
        Self::CatalogReads,
        Self::CatalogUnavailable,
        Self::BucketReads,
    ];

    /// The `reason` label of the metric, which the 503 body repeats.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Uplink => "uplink",
            Self::Handshakes => "handshakes",
            Self::Connections => "connections",
            Self::Memory => "memory",
            Self::TagWork => "tag_work",
            Self::Passthrough => "passthrough",
            Self::NoQuorum => "no_quorum",
            Self::BlobUnavailable => "blob_unavailable",
            Self::DigestPending => "digest_pending",
            Self::CatalogReads => "catalog_reads",
            Self::CatalogUnavailable => "catalog_unavailable",
            Self::BucketReads => "bucket_reads",
        }
    }
}

/// What an origin has a budget of, apart from its uplink.
#[derive(Clone, Copy)]
pub(crate) enum Resource {
    Connections,
    /// Downloads from other origins for which `Connections` or `Memory` has no room.
    MovedConnections,
    Memory,
    /// The part of `Memory` that queues responses for clients which have not shown that they read.
    UnreadResponses,
    Handshakes,
    /// Long downloads with [`Refusal::TagWork`], whose handshakes take CPU time from admitted downloads.
    TagRefusals,
    /// Running out of it shortens outage reserves, and refuses nothing.
    OutageReserve,
    /// The fill that admitted responses will cause. Without an uplink cap it is empty, and they cost nothing.
    ColdContent,
    CatalogReads,
    BucketReads,
    /// The bytes of multipart descriptors that go to the other origins. Running out of it delays such descriptors.
    DescriptorCopies,
    /// The passthrough content that edges buffer. Running out of it shortens windows, and refuses nothing.
    BodyWindows,
    Passthrough,
}

const RESOURCE_COUNT: usize = Resource::Passthrough as usize + 1;

/// Indexed by [`Resource`].
type Usages = [Usage; RESOURCE_COUNT];

struct Budgets {
    resources: [Budget; RESOURCE_COUNT],
    bodies: OpenBodies,
    cold_clients: ColdClients,
    fill_backlog: FillBacklog,
    predecessors: Predecessors,
    uplink: Option<Uplink>,
}

impl Index<Resource> for Budgets {
    type Output = Budget;

    fn index(&self, resource: Resource) -> &Budget {
        &self.resources[resource as usize]
    }
}

impl IndexMut<Resource> for Budgets {
    fn index_mut(&mut self, resource: Resource) -> &mut Budget {
        &mut self.resources[resource as usize]
    }
}

/// First-in, first-out queues for the uplink: one for small fills and one for bulk fills.
type FillQueues = [tokio::sync::Mutex<()>; 2];

struct OriginState {
    budgets: Mutex<Budgets>,
    prefixes: Mutex<PrefixTable>,
    /// Each holds at most one fill chunk of each edge.
    fill_queues: FillQueues,
    /// `None` if the uplink has no cap.
    max_fill_length: Option<usize>,
    passthrough_fraction: f64,
}

impl WriteLimiter for OriginState {
    fn take_tokens(&self, length: usize) -> usize {
        let uplink = &mut self.budgets.lock().uplink;
        (uplink.as_mut()).map_or(length, |uplink| {
            uplink.take_for_socket_write(length, Instant::now())
        })
    }

    fn charge_tokens(&self, length: i64) {
        if let Some(uplink) = &mut self.budgets.lock().uplink {
            uplink.charge_socket_write(length as f64, Instant::now());
        }
    }
}

/// The budgets of one origin.
#[derive(Clone)]
pub struct Admission {
    pub tag_demand: TagDemand,
    origin: Arc<OriginState>,
    edges: Arc<Mutex<BTreeMap<String, EdgeShare>>>,
}

impl Admission {
    pub fn new(config: &AdmissionConfig) -> Self {
        let uplink_rate = f64::from(config.uplink_megabits_per_second) * 1e6 / 8.0;
        let uplink = (uplink_rate > 0.0).then(|| Uplink::new(uplink_rate));
        let handshake_rate = f64::from(config.handshakes_per_second);
        let bucket_rate = config.bucket_read_rate.0 as f64;
        let memory = config.connection_memory.0 as f64;
        let tag_memory = config.outage_reserve_memory.0 as f64;
        let resources = [
            Budget::new(config.max_connections.into(), 0.0),
            Budget::new(config.max_connections.into(), 0.0),
            Budget::new(memory, 0.0),
            Budget::new(MIN_UNREAD_CAPACITY.max(memory * UNREAD_FRACTION), 0.0),
            Budget::new(handshake_rate, handshake_rate),
            Budget::new(
                TAG_REFUSAL_RATE * TAG_REFUSAL_BURST_SECONDS,
                TAG_REFUSAL_RATE,
            ),
            Budget::new(tag_memory, tag_memory / OUTAGE_RESERVE_REFILL_SECONDS),
            Budget::new(uplink_rate * COLD_CONTENT_SECONDS, 0.0),
            Budget::new(catalog_reads::MAX_CATALOG_READ_COUNT, 0.0),
            Budget::new(bucket_rate * bucket_reads::BURST_SECONDS, bucket_rate),
            peer_uplink::create_descriptor_budget(uplink_rate),
            Budget::new(passthrough::WINDOW_CAPACITY, 0.0),
            Budget::new(
                config.passthrough_burst.0 as f64,
                config.passthrough_base_rate.0 as f64,
            ),
        ];
        let origin = OriginState {
            max_fill_length: uplink.as_ref().map(|uplink| uplink.max_fill_length),
            budgets: Mutex::new(Budgets {
                resources,
                bodies: OpenBodies::default(),
                cold_clients: ColdClients::default(),
                fill_backlog: FillBacklog::default(),
                predecessors: Predecessors::default(),
                uplink,
            }),
            prefixes: Mutex::default(),
            fill_queues: Default::default(),
            passthrough_fraction: f64::from(config.passthrough_percent) / 100.0,
        };
        Self {
            tag_demand: TagDemand::default(),
            origin: Arc::new(origin),
            edges: Arc::default(),
        }
    }

    /// Returns the handle through which all links and fills of `edge_name` draw on the budgets.
    pub fn get_edge_share(&self, edge_name: &str) -> EdgeShare {
        let mut edges = self.edges.lock();
        let index = edges.len();
        let create_share = || EdgeShare::new(edge_name, index, self.origin.clone());
        (edges
            .entry(edge_name.to_owned())
            .or_insert_with(create_share))
        .clone()
    }

    /// Counts the edges that have used this process.
    pub(crate) fn count_edges(&self) -> usize {
        self.edges.lock().len()
    }

    /// Whether edges have links to this origin, and it has room for a new client of none.
    pub(crate) fn is_full(&self) -> bool {
        let edges = self.edges.lock();
        let mut linked_edges = edges.values().filter(|edge| edge.has_link()).peekable();
        linked_edges.peek().is_some() && linked_edges.all(EdgeShare::is_full)
    }

    /// Returns `None` if the uplink has no cap.
    pub(crate) fn get_write_limiter(&self) -> Option<Arc<dyn WriteLimiter>> {
        self.origin.max_fill_length?;
        Some(self.origin.clone())
    }

    /// Counts a control reply of `length` bytes. One that `is_charged` first waits for the edge's share
    /// of the uplink; the cap leaves room for the others.
    pub(crate) async fn admit_reply(&self, edge_name: &str, length: usize, is_charged: bool) {
        if is_charged {
            let share = self.get_edge_share(edge_name);
            share.acquire_uplink(length, false, Instant::now()).await;
        }
        count_sent_bytes(SentKind::Control, length);
    }

    /// Returns the statistics of every edge that has contacted this origin, in name order.
    pub fn get_edge_statistics(&self) -> Vec<EdgeStatistics> {
        Vec::from_iter(self.edges.lock().values().map(EdgeShare::get_statistics))
    }
}
