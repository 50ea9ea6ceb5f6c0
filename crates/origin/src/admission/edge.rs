//! All of admission's state for one edge.

use std::{
    collections::BTreeSet,
    net::IpAddr,
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use parking_lot::{Mutex, MutexGuard};
use splitkey_admin_api::report::EdgeStatistics;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::{
    Budgets, ClientPrefix, ClientShare, FillQueues, OriginState, Resource, Usages,
    budget::Charge,
    client::{ClientTable, PrefixTable},
    uplink::{EdgeUplink, Uplink},
};
use crate::metrics;

/// An edge needs at most one link per worker of its own.
pub(crate) const MAX_LINKS_PER_EDGE: usize = 256;

/// Index of an edge name.
pub(crate) type EdgeIndex = usize;

struct EdgeState {
    index: EdgeIndex,
    origin: Arc<OriginState>,
    /// Locked after `origin.budgets`, when both are needed.
    account: Mutex<EdgeAccount>,
    link_permits: Arc<Semaphore>,
    fill_queues: FillQueues,
    statistics: Mutex<EdgeStatistics>,
    /// A connection that began at an earlier value ends after its next response.
    drain_count: AtomicU32,
}

#[derive(Default)]
pub(super) struct EdgeAccount {
    pub usages: Usages,
    pub clients: ClientTable,
    /// The entries of `clients` that hold a connection.
    pub connected_prefix_count: usize,
    pub uplink: EdgeUplink,
    opened_link_count: usize,
    /// The request time and a serial number of the small and bulk fills that wait for the uplink: the
    /// first fills, and the refills.
    waiting_fills: [[BTreeSet<(Instant, u64)>; 2]; 2],
    fill_wait_count: u64,
}

/// One edge's access to the budgets.
#[derive(Clone)]
pub struct EdgeShare(Arc<EdgeState>);

impl EdgeShare {
    pub(super) fn new(name: &str, index: EdgeIndex, origin: Arc<OriginState>) -> Self {
        // Prometheus sees the first failures as an increase only if the series starts at zero.
        metrics::METRICS.mac_failures.with_label_values(&[name]);
        Self(Arc::new(EdgeState {
            index,
            origin,
            account: Mutex::default(),
            link_permits: Arc::new(Semaphore::new(MAX_LINKS_PER_EDGE)),
            fill_queues: Default::default(),
            drain_count: AtomicU32::new(0),
            statistics: Mutex::new(EdgeStatistics {
                name: name.to_owned(),
                ..Default::default()
            }),
        }))
    }

    /// Drains the edge's open connections, but not its later ones.
    pub(crate) fn drain_connections(&self) {
        self.0.drain_count.fetch_add(1, Relaxed);
    }

    pub(crate) fn get_drain_count(&self) -> u32 {
        self.0.drain_count.load(Relaxed)
    }

    pub(crate) fn get_edge_index(&self) -> EdgeIndex {
        self.0.index
    }

    pub(crate) fn get_client_share(&self, address: IpAddr) -> ClientShare {
        ClientShare {
            edge: self.clone(),
            prefix: ClientPrefix::new(address),
        }
    }

    pub(super) fn lock_budgets(&self) -> (MutexGuard<'_, Budgets>, MutexGuard<'_, EdgeAccount>) {
        (self.0.origin.budgets.lock(), self.0.account.lock())
    }

    /// Must follow [`Self::lock_budgets`].
    pub(super) fn lock_prefixes(&self) -> MutexGuard<'_, PrefixTable> {
        self.0.origin.prefixes.lock()
    }

    /// Returns `None`, and takes no lock, if the uplink has no cap.
    fn update_uplink<T>(
        &self,
        update: impl FnOnce(&mut Uplink, &mut EdgeUplink) -> T,
    ) -> Option<T> {
        self.0.origin.max_fill_length?;
        let (mut budgets, mut account) = self.lock_budgets();
        Some(update(budgets.uplink.as_mut()?, &mut account.uplink))
    }

    pub(super) fn has_link(&self) -> bool {
        self.0.link_permits.available_permits() < MAX_LINKS_PER_EDGE
    }

    /// Returns a relay link's permit and a number that chooses its worker. An edge's links get
    /// consecutive numbers, and each edge starts at a different one.
    pub(crate) fn admit_link(&self) -> Option<(OwnedSemaphorePermit, usize)> {
        let permit = self.0.link_permits.clone().try_acquire_owned().ok()?;
        let mut account = self.0.account.lock();
        account.opened_link_count += 1;
        Some((permit, self.0.index + account.opened_link_count))
    }

    /// Waits until `payload_length` bytes of fill may be sent. Edges are served in round-robin
    /// order, and a package never queues behind the chunks of images, for which `is_bulk` is true.
    /// `requested_at` is when the edge asked for the content.
    pub async fn acquire_uplink(
        &self,
        payload_length: usize,
        is_bulk: bool,
        requested_at: Instant,
    ) {
        (self.acquire_for_fill(payload_length, is_bulk, false, requested_at)).await
    }

    /// Like [`Self::acquire_uplink`]. `is_refill` says that the content has left the origins before.
    pub(crate) async fn acquire_for_fill(
        &self,
        payload_length: usize,
        is_bulk: bool,
        is_refill: bool,
        requested_at: Instant,
    ) {
        let kind = usize::from(is_refill);
        let (edge, size_class) = (&*self.0, usize::from(is_bulk));
        if edge.origin.max_fill_length.is_none() {
            return;
        }
        let mut acquisition = std::pin::pin!(async {
            let _edge_turn = edge.fill_queues[size_class].lock().await;
            let _origin_turn = edge.origin.fill_queues[size_class].lock().await;
            let mut remaining = metrics::add_link_overhead(payload_length);
            while let Some(delay) =
                self.update_uplink(|uplink, _| uplink.take_for_fill(&mut remaining, Instant::now()))
                && remaining > 0
            {
                tokio::time::sleep(delay).await;
            }
        });
        if futures::poll!(&mut acquisition).is_pending() {
            let key = {
                let mut account = edge.account.lock();
                account.fill_wait_count += 1;
                let key = (requested_at, account.fill_wait_count);
                account.waiting_fills[size_class][kind].insert(key);
                key
            };
            scopeguard::defer! { edge.account.lock().waiting_fills[size_class][kind].remove(&key); }
            acquisition.await;
        }
    }

    /// Whether a fill of this or another edge waits for the uplink.
    pub(super) fn is_any_fill_waiting(&self, is_bulk: bool) -> bool {
        let queue = &self.0.origin.fill_queues[usize::from(is_bulk)];
        queue.try_lock().is_err()
    }

    /// Returns the age of this edge's oldest request whose fill waits for the uplink, with or without
    /// the first fills.
    pub(super) fn get_fill_delay(
        &self,
        is_bulk: bool,
        counts_first_fills: bool,
        now: Instant,
    ) -> Duration {
        let account = self.0.account.lock();
        let [first_fills, refills] = &account.waiting_fills[usize::from(is_bulk)];
        let oldest = (first_fills
            .first()
            .filter(|_| counts_first_fills)
            .into_iter())
        .chain(refills.first())
        .min();
        oldest.map_or(Duration::ZERO, |(requested_at, _)| now - *requested_at)
    }

    /// Returns the largest `payload_length` for which `acquire_uplink` keeps the cap in every second.
    pub fn get_max_fill_length(&self) -> usize {
        self.0.origin.max_fill_length.unwrap_or(usize::MAX)
    }

    /// Returns how many of `wire_length` bytes a link may send now. The first `urgent_length` end
    /// with a refusal.
    pub(crate) fn take_uplink(
        &self,
        wire_length: usize,
        urgent_length: usize,
        now: Instant,
    ) -> usize {
        let granted_length = self.update_uplink(|uplink, edge| {
            match uplink.take_for_relay(edge, wire_length, now) {
                0 => uplink.take_for_refusals(edge, urgent_length.min(wire_length), now),
                granted_length => granted_length,
            }
        });
        granted_length.unwrap_or(wire_length)
    }

    /// Whether a blob of `length` bytes may join a link's `backlog_length` bytes now, as fill.
    pub(crate) fn try_admit_push(
        &self,
        length: usize,
        backlog_length: usize,
        now: Instant,
    ) -> bool {
        (self
            .update_uplink(|uplink, edge| uplink.try_admit_push(edge, length, backlog_length, now)))
        .unwrap_or(true)
    }

    /// Whether another slice of a passthrough body or listing may be produced now.
    pub(crate) fn may_send_body(&self, now: Instant) -> bool {
        (self.update_uplink(|uplink, _| uplink.may_send_body(now))).unwrap_or(true)
    }

    /// Records the length of a slice that `may_send_body` allowed.
    pub(crate) fn charge_body(&self, length: usize) {
        self.update_uplink(|uplink, _| uplink.charge_body(length));
    }

    /// Whether relay traffic alone, without fill, saturates the uplink.
    pub(crate) fn has_relay_excess(&self, now: Instant) -> bool {
        (self.update_uplink(|uplink, _| uplink.has_relay_excess(now))).unwrap_or(false)
    }

    /// Records that this edge's buffers grew by `change` bytes, and returns whether it must shed them.
    pub(crate) fn account_buffers(&self, change: i64) -> bool {
        let (mut budgets, mut account) = self.lock_budgets();
        let memory = &mut budgets[Resource::Memory];
        let usage = &mut account.usages[Resource::Memory as usize];
        memory.charge_edge(usage, Charge::Hold(change as f64));
        memory.is_exhausted(1.0) && memory.is_over_share(usage, 1.0)
    }

    /// Adds the allowance for `offloaded_length` bytes that were tagged for edges to deliver.
    pub(crate) fn refill_passthrough(&self, offloaded_length: u64) {
        let origin = &self.0.origin;
        let amount = offloaded_length as f64 * origin.passthrough_fraction;
        origin.budgets.lock()[Resource::Passthrough].refill(amount);
    }

    pub(crate) fn update_statistics(&self, update: impl FnOnce(&mut EdgeStatistics)) {
        update(&mut self.0.statistics.lock());
    }

    pub(super) fn get_statistics(&self) -> EdgeStatistics {
        let open_connections = {
            let (budgets, account) = self.lock_budgets();
            let usage = &account.usages[Resource::Connections as usize];
            budgets[Resource::Connections].get_usage(usage) as u64
        };
        EdgeStatistics {
            open_connections,
            ..self.0.statistics.lock().clone()
        }
    }
}
