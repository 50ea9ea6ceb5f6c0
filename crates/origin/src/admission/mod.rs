//! Admission control: an origin's budgets, shared fairly between edges.

mod budget;
mod tag_backlog;
mod uplink;

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use bytesize::ByteSize;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use splitkey_admin_api::report::EdgeStatistics;

use self::{budget::Budget, uplink::Uplink};
pub(crate) use self::{budget::EdgeIndex, tag_backlog::TagBacklog};
use crate::metrics;

/// Memory charged for a connection apart from its buffered input.
const CONNECTION_MEMORY: f64 = 32.0 * 1024.0;

/// An edge whose segments take this long because of the cap gets no downloads that need more fill.
const FILL_DELAY_LIMIT: Duration = Duration::from_secs(1);

/// The `[admission]` table. Every limit applies to one origin.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct AdmissionConfig {
    /// Hard cap on the TCP payload sent to edges in any second, cache fill included. 0 is no cap.
    pub uplink_megabits_per_second: u32,
    /// Sustained rate of client handshakes, and also their burst size.
    pub handshakes_per_second: u32,
    /// Open client connections.
    pub max_connections: u32,
    /// Memory for connections (32 KiB each), their buffered requests and link buffers.
    pub connection_memory: ByteSize,
    /// Bytes of passthrough bodies and large listings allowed per 100 bytes that edges deliver.
    pub passthrough_percent: u8,
    /// Such bytes allowed per second in addition, so that a site without other traffic serves them.
    pub passthrough_base_rate: ByteSize,
    /// Unused allowance that can accumulate. The part of a body above 3/4 of it becomes debt.
    pub passthrough_burst: ByteSize,
}

impl Default for AdmissionConfig {
    fn default() -> Self {
        Self {
            uplink_megabits_per_second: 2500,
            handshakes_per_second: 20_000,
            max_connections: 100_000,
            connection_memory: ByteSize::gib(4),
            passthrough_percent: 3,
            passthrough_base_rate: ByteSize::mib(1),
            passthrough_burst: ByteSize::gib(6),
        }
    }
}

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
}

impl Refusal {
    pub const ALL: [Self; 9] = [
        Self::Uplink,
        Self::Handshakes,
        Self::Connections,
        Self::Memory,
        Self::TagWork,
        Self::Passthrough,
        Self::NoQuorum,
        Self::BlobUnavailable,
        Self::DigestPending,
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
        }
    }
}

/// What a worker refuses an edge because of a backlog. Each level includes the earlier ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Shedding {
    None,
    /// Refusing a connection costs less than a handshake and a 503.
    Connections,
    /// Requests other than a connection's first, which may have queued for its handshake.
    LaterRequests,
    AllRequests,
}

/// First-in, first-out queues for the uplink: one for small fills and one for bulk fills.
type FillQueues = [tokio::sync::Mutex<()>; 2];

struct ConnectionBudgets {
    handshakes: Budget,
    connections: Budget,
    memory: Budget,
}

struct Budgets {
    uplink: Option<Mutex<Uplink>>,
    /// Each holds at most one fill chunk of each edge.
    fill_queues: FillQueues,
    connection: Mutex<ConnectionBudgets>,
    passthrough: Mutex<Budget>,
    passthrough_fraction: f64,
}

/// The budgets of one origin.
#[derive(Clone)]
pub struct Admission {
    budgets: Arc<Budgets>,
    shares: Arc<Mutex<BTreeMap<String, EdgeShare>>>,
}

impl Admission {
    pub fn new(config: &AdmissionConfig) -> Self {
        let uplink_rate = f64::from(config.uplink_megabits_per_second) * 1e6 / 8.0;
        let handshake_rate = f64::from(config.handshakes_per_second);
        let budgets = Budgets {
            uplink: (uplink_rate > 0.0).then(|| Mutex::new(Uplink::new(uplink_rate))),
            fill_queues: Default::default(),
            connection: Mutex::new(ConnectionBudgets {
                handshakes: Budget::new(handshake_rate, handshake_rate),
                connections: Budget::new(config.max_connections.into(), 0.0),
                memory: Budget::new(config.connection_memory.0 as f64, 0.0),
            }),
            passthrough: Mutex::new(Budget::new(
                config.passthrough_burst.0 as f64,
                config.passthrough_base_rate.0 as f64,
            )),
            passthrough_fraction: f64::from(config.passthrough_percent) / 100.0,
        };
        Self {
            budgets: Arc::new(budgets),
            shares: Arc::default(),
        }
    }

    /// Returns the handle through which all links and fills of `edge_name` draw on the budgets.
    pub fn get_edge_share(&self, edge_name: &str) -> EdgeShare {
        let mut shares = self.shares.lock();
        let index = shares.len();
        let share = shares.entry(edge_name.to_owned()).or_insert_with(|| {
            // Prometheus sees the first failures as an increase only if the series starts at zero.
            crate::metrics::METRICS
                .mac_failures
                .with_label_values(&[edge_name]);
            EdgeShare(Arc::new(EdgeState {
                index,
                budgets: self.budgets.clone(),
                fill_queues: Default::default(),
                delayed_fill_counts: Default::default(),
                statistics: Mutex::new(EdgeStatistics {
                    name: edge_name.to_owned(),
                    ..Default::default()
                }),
            }))
        });
        share.clone()
    }

    /// Returns the statistics of every edge that has contacted this origin, in name order.
    pub fn get_edge_statistics(&self) -> Vec<EdgeStatistics> {
        let get_statistics = |EdgeShare(edge): &EdgeShare| {
            let usage = (self.budgets.connection.lock().connections).get_usage(edge.index);
            EdgeStatistics {
                open_connections: usage as u64,
                ..edge.statistics.lock().clone()
            }
        };
        self.shares.lock().values().map(get_statistics).collect()
    }
}

struct EdgeState {
    index: EdgeIndex,
    budgets: Arc<Budgets>,
    fill_queues: FillQueues,
    /// Small and bulk transfers that wait for the uplink and are older than `FILL_DELAY_LIMIT`.
    delayed_fill_counts: [AtomicUsize; 2],
    statistics: Mutex<EdgeStatistics>,
}

/// One edge's access to the budgets.
#[derive(Clone)]
pub struct EdgeShare(Arc<EdgeState>);

impl EdgeShare {
    pub(crate) fn get_edge_index(&self) -> EdgeIndex {
        self.0.index
    }

    /// Waits until `payload_length` bytes of fill may be sent. Edges are served in round-robin
    /// order, and a package never queues behind the chunks of images, for which `is_bulk` is true.
    /// `requested_at` is when the edge asked for the segment.
    pub async fn acquire_uplink(
        &self,
        payload_length: usize,
        is_bulk: bool,
        requested_at: Instant,
    ) {
        let edge = &*self.0;
        let Some(uplink) = &edge.budgets.uplink else {
            return;
        };
        let mut acquisition = std::pin::pin!(async {
            let _edge_turn = edge.fill_queues[usize::from(is_bulk)].lock().await;
            let _origin_turn = edge.budgets.fill_queues[usize::from(is_bulk)].lock().await;
            let mut remaining = metrics::add_link_overhead(payload_length);
            loop {
                let delay = uplink.lock().take_for_fill(&mut remaining, Instant::now());
                if remaining == 0 {
                    break;
                }
                tokio::time::sleep(delay).await;
            }
        });
        if futures::poll!(&mut acquisition).is_pending() {
            let delayed_count = &edge.delayed_fill_counts[usize::from(is_bulk)];
            let increment = usize::from(requested_at.elapsed() > FILL_DELAY_LIMIT);
            delayed_count.fetch_add(increment, Relaxed);
            scopeguard::defer! { delayed_count.fetch_sub(increment, Relaxed); }
            acquisition.await;
        }
    }

    /// Returns the largest `payload_length` for which `acquire_uplink` keeps the cap in every second.
    pub fn get_max_fill_length(&self) -> usize {
        let uplink = self.0.budgets.uplink.as_ref();
        uplink.map_or(usize::MAX, |uplink| uplink.lock().max_fill_length)
    }

    /// Returns how many of `wire_length` bytes a link may send now. The first `urgent_length` end
    /// with a refusal.
    pub(crate) fn take_uplink(
        &self,
        wire_length: usize,
        urgent_length: usize,
        now: Instant,
    ) -> usize {
        let Some(mut uplink) = self.0.budgets.uplink.as_ref().map(Mutex::lock) else {
            return wire_length;
        };
        match uplink.take_for_relay(self.0.index, wire_length, now) {
            0 => uplink.take_for_refusals(self.0.index, urgent_length.min(wire_length), now),
            granted_length => granted_length,
        }
    }

    /// Whether another slice of a passthrough body or listing may be produced now.
    pub(crate) fn may_send_body(&self, now: Instant) -> bool {
        let uplink = self.0.budgets.uplink.as_ref();
        uplink.is_none_or(|uplink| uplink.lock().may_send_body(now))
    }

    /// Records the length of a slice that `may_send_body` allowed.
    pub(crate) fn charge_body(&self, length: usize) {
        if let Some(uplink) = &self.0.budgets.uplink {
            uplink.lock().charge_body(length);
        }
    }

    /// Whether relay traffic alone, without fill, saturates the uplink.
    pub(crate) fn has_relay_excess(&self, now: Instant) -> bool {
        let uplink = self.0.budgets.uplink.as_ref();
        uplink.is_some_and(|uplink| uplink.lock().has_relay_excess(now))
    }

    /// Whether downloads in progress on this edge already wait for fill.
    pub(crate) fn has_delayed_fill(&self, is_bulk: bool) -> bool {
        self.0.delayed_fill_counts[usize::from(is_bulk)].load(Relaxed) > 0
    }

    /// Takes a handshake, a connection and its memory from the budgets.
    pub(crate) fn admit_connection(&self, now: Instant) -> Result<ConnectionPermit, Refusal> {
        let index = self.0.index;
        let mut budgets = self.0.budgets.connection.lock();
        if !budgets.connections.fits(index, 1.0) {
            return Err(Refusal::Connections);
        }
        if !budgets.memory.fits(index, CONNECTION_MEMORY) {
            return Err(Refusal::Memory);
        }
        if !budgets.handshakes.advance_to(now).try_take(index, 1.0) {
            return Err(Refusal::Handshakes);
        }
        let uplink = self.0.budgets.uplink.as_ref();
        if uplink.is_some_and(|uplink| !uplink.lock().try_admit_connection(index, now)) {
            budgets.handshakes.add_usage(index, -1.0);
            return Err(Refusal::Uplink);
        }
        budgets.connections.add_usage(index, 1.0);
        budgets.memory.add_usage(index, CONNECTION_MEMORY);
        Ok(ConnectionPermit(self.clone()))
    }

    /// Records that this edge's buffers grew by `change` bytes, and returns whether it must shed them.
    pub(crate) fn account_buffers(&self, change: i64) -> bool {
        let memory = &mut self.0.budgets.connection.lock().memory;
        memory.add_usage(self.0.index, change as f64);
        memory.is_fraction_exhausted(1.0) && memory.is_overdrawn_by(self.0.index)
    }

    /// Takes a whole body that the origin sends itself from the passthrough budget.
    pub(crate) fn admit_body(&self, length: u64, now: Instant) -> Result<BodyPermit, Refusal> {
        let mut budget = self.0.budgets.passthrough.lock();
        let debt = budget
            .advance_to(now)
            .try_take_with_debt(self.0.index, length as f64)
            .ok_or(Refusal::Passthrough)?;
        Ok(BodyPermit {
            share: self.clone(),
            unsent_length: length,
            debt,
        })
    }

    /// Adds the allowance for `offloaded_length` bytes that edges delivered from their caches.
    pub(crate) fn refill_passthrough(&self, offloaded_length: u64) {
        let budgets = &self.0.budgets;
        let amount = offloaded_length as f64 * budgets.passthrough_fraction;
        budgets.passthrough.lock().refill(amount);
    }

    pub(crate) fn update_statistics(&self, update: impl FnOnce(&mut EdgeStatistics)) {
        update(&mut self.0.statistics.lock());
    }
}

/// Returns a connection and its memory to the budgets when dropped.
pub(crate) struct ConnectionPermit(EdgeShare);

impl Drop for ConnectionPermit {
    fn drop(&mut self) {
        let EdgeShare(edge) = &self.0;
        let mut budgets = edge.budgets.connection.lock();
        budgets.connections.add_usage(edge.index, -1.0);
        budgets.memory.add_usage(edge.index, -CONNECTION_MEMORY);
    }
}

/// Returns the unsent part of a body to the passthrough budget when dropped.
pub(crate) struct BodyPermit {
    share: EdgeShare,
    unsent_length: u64,
    /// The part of the body that was charged as debt.
    debt: f64,
}

impl BodyPermit {
    pub fn record_sent(&mut self, length: u64) {
        self.unsent_length = self.unsent_length.saturating_sub(length);
    }
}

impl Drop for BodyPermit {
    fn drop(&mut self) {
        let EdgeShare(edge) = &self.share;
        if self.unsent_length > 0 {
            let mut budget = edge.budgets.passthrough.lock();
            let unsent_debt = self.debt.min(self.unsent_length as f64);
            budget.repay_debt(unsent_debt);
            budget.add_usage(edge.index, unsent_debt - self.unsent_length as f64);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn oversized_body_blocks_only_other_oversized_bodies_until_its_debt_is_repaid() {
        const LENGTH: u64 = 20 << 30;
        let share = Admission::new(&AdmissionConfig::default()).get_edge_share("edge");
        let start = Instant::now();
        // An aborted body leaves neither usage nor debt.
        drop(share.admit_body(LENGTH, start).unwrap());
        share.admit_body(LENGTH, start).unwrap().record_sent(LENGTH);
        assert!(share.admit_body(500 << 20, start).is_ok());
        // The base rate of 1 MiB/s repays 20 GiB in 20,480 s.
        for (seconds, is_admitted) in [(0, false), (20_479, false), (20_481, true)] {
            let now = start + Duration::from_secs(seconds);
            assert_eq!(
                share.admit_body(LENGTH, now).is_ok(),
                is_admitted,
                "at {seconds} s"
            );
        }
    }
}
