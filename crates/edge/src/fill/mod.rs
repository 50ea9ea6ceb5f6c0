//! Fill: fetches a segment from its regional owner, its global owner or an origin, and hedges past
//! nodes that are slow, dead or lying.

mod connections;
mod health;
mod hedging;
mod locality;
mod metrics;
mod round_trip;
mod route;
#[cfg(test)]
mod simulation;

use std::{
    sync::{Arc, LazyLock, Weak},
    time::{Duration, Instant},
};

use bytesize::ByteSize;
use futures::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use http::StatusCode;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use splitkey_link::{
    Credentials, Endpoint,
    fill::{HOLDER_STATUS, Hedge, Purpose, SEGMENT_ROUTE, SegmentRequest},
    fleet::Member,
    rpc, spawn_supervised,
};
use splitkey_store::{BlobHash, RendezvousSeed, SEGMENT_SIZE};
use tokio::{
    sync::{Notify, watch},
    time::timeout,
};

use self::{
    connections::Clients,
    health::Health,
    hedging::{Action, Attempt, Failure, Hedging},
    locality::Locality,
    metrics::METRICS,
    route::{Distance, Node, OwnerSet, Step, Target, View},
};
use crate::{
    cache::{Fetch, FetchError, ReceiveError, Source},
    distance::OriginDistances,
};

/// A request ends after this time without a chunk. Hedging, not this timeout, bounds the latency of a fill.
/// It outlasts the server's own, since a request may be waiting for an origin's uplink.
const REQUEST_TIMEOUT: Duration =
    (SEGMENT_ROUTE.limits.timeout).saturating_add(Duration::from_secs(10));
/// Connections that have closed are opened again at this interval.
const RECONNECT_INTERVAL: Duration = Duration::from_secs(5);
/// A holder is needed only from its frame until its fill starts.
const HOLDER_COUNT: usize = 1 << 16;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct FillConfig {
    /// How edges choose the peer to ask. Must be the same on every edge.
    pub topology: Topology,
    /// Shortest wait for a node before another is asked too. The wait grows with measured latency.
    #[serde(with = "humantime_serde")]
    pub hedge_delay: Duration,
    /// Bytes in flight from one peer or origin, in units of 2 MiB.
    pub concurrency: std::num::NonZeroU16,
    /// An obsolete key, which only causes a warning.
    #[serde(skip_serializing)]
    pub nearest_site_limit: Option<ByteSize>,
}

impl Default for FillConfig {
    fn default() -> Self {
        Self {
            topology: Topology::Rendezvous,
            hedge_delay: Duration::from_millis(300),
            concurrency: const { std::num::NonZeroU16::new(16).unwrap() },
            nearest_site_limit: None,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Topology {
    /// Each segment has one owner per region and one among the edges next to origins.
    Rendezvous,
    /// One edge per region fetches everything from the origins. This sends no bytes between
    /// regions and saves a hop on a cold miss. It is off by default because origins then send one
    /// copy per region and a region caches only one disk of the long tail. Use it where traffic
    /// between regions costs more than origin traffic. See journal/peer-fill.md.
    RegionalParent,
}

/// The peers and origins of one edge, as the [`Source`] of its cache.
#[derive(Clone)]
pub struct Upstream(Arc<Inner>);

struct Inner {
    config: FillConfig,
    name: String,
    region: String,
    membership: Mutex<Membership>,
    distances: OriginDistances,
    health: Arc<Mutex<Health>>,
    clients: Clients,
    holders: quick_cache::sync::Cache<BlobHash, RendezvousSeed>,
    runtime: tokio::runtime::Handle,
}

struct Membership {
    members: watch::Receiver<Arc<Vec<Member>>>,
    origins: watch::Receiver<Vec<Endpoint>>,
    locality: watch::Receiver<Locality>,
    view: Option<Arc<View>>,
}

#[derive(Debug, thiserror::Error)]
enum RequestError {
    #[error(transparent)]
    Rpc(#[from] rpc::Error),
    #[error(transparent)]
    Receive(#[from] ReceiveError),
    #[error("no chunk for {REQUEST_TIMEOUT:?}")]
    Timeout,
}

impl RequestError {
    fn classify(&self) -> Failure {
        match self {
            Self::Receive(ReceiveError::Corrupt(_)) => Failure::Corrupt,
            Self::Rpc(rpc::Error::Connect(_)) => Failure::Unreachable,
            Self::Rpc(rpc::Error::Status {
                status: StatusCode::TOO_MANY_REQUESTS,
                ..
            }) => Failure::Deferred,
            Self::Rpc(rpc::Error::Status {
                status: StatusCode::NOT_FOUND,
                ..
            }) => Failure::Missing,
            Self::Rpc(rpc::Error::Status { .. }) => Failure::Refused,
            _ => Failure::Interrupted,
        }
    }
}

/// The I/O of one fill, as its [`Hedging`] directs it.
struct Fill {
    upstream: Upstream,
    fetch: Arc<Fetch>,
    hedging: Arc<Mutex<Hedging>>,
    requests: FuturesUnordered<BoxFuture<'static, (Attempt, Result<(), RequestError>)>>,
    last_error: Option<String>,
    /// Is named to the regional owner.
    holder: Option<RendezvousSeed>,
    /// An origin may name a holder once.
    accepts_holder: bool,
}

impl Upstream {
    /// Must be called on a tokio runtime.
    pub fn new(
        config: &FillConfig,
        name: impl Into<String>,
        region: impl Into<String>,
        credentials: &Credentials,
        members: watch::Receiver<Arc<Vec<Member>>>,
        origins: watch::Receiver<Vec<Endpoint>>,
    ) -> Self {
        LazyLock::force(&METRICS);
        if config.nearest_site_limit.is_some() {
            tracing::warn!(
                "key `fill.nearest_site_limit` has no effect and should be removed: files of any size are filled through the nearest origins"
            );
        }
        let health = Arc::<Mutex<Health>>::default();
        let clients = Clients::new(credentials, &health);
        let (locality_sender, locality) = watch::channel(Locality::new());
        let distances = health.lock().origins.clone();
        spawn_supervised(locality::measure_origins(
            rpc::Client::new(credentials.clone()),
            origins.clone(),
            members.clone(),
            distances.clone(),
            locality_sender,
        ));
        let inner = Arc::new(Inner {
            config: config.clone(),
            name: name.into(),
            region: region.into(),
            membership: Mutex::new(Membership {
                members,
                origins,
                locality: locality.clone(),
                view: None,
            }),
            distances,
            health,
            clients,
            holders: quick_cache::sync::Cache::new(HOLDER_COUNT),
            runtime: tokio::runtime::Handle::current(),
        });
        spawn_supervised(maintain_connections(Arc::downgrade(&inner), locality));
        Self(inner)
    }

    /// Returns the estimates that the relay must share.
    pub fn get_distances(&self) -> OriginDistances {
        self.0.distances.clone()
    }

    fn get_view(&self) -> Arc<View> {
        let Membership {
            members,
            origins,
            locality,
            view,
        } = &mut *self.0.membership.lock();
        let (members, origins) = (members.borrow_and_update(), origins.borrow_and_update());
        let locality = locality.borrow_and_update();
        view.take_if(|_| members.has_changed() || origins.has_changed() || locality.has_changed());
        let Inner {
            config,
            name,
            region,
            ..
        } = &*self.0;
        view.get_or_insert_with(|| {
            let view = View::new(config.topology, name, region, &members, &origins, &locality);
            METRICS.peers.set(view.count_edges() as i64 - 1);
            Arc::new(view)
        })
        .clone()
    }

    /// A holder in another region replaces the gateway, and one in this region the regional owner too.
    fn choose_first_node(&self, fetch: &Fetch) -> Option<(Arc<Node>, Step)> {
        let (view, target, now) = (self.get_view(), self.create_target(fetch), Instant::now());
        let is_prefetch = fetch.is_prefetch();
        let health = self.0.health.lock();
        let is_avoided = |node: &Node| health.is_avoided(&node.endpoint, now);
        let (node, step) = view.choose_node(target, &[], is_avoided)?;
        let peers = if is_prefetch {
            OwnerSet::AllEdges
        } else {
            OwnerSet::NearestGateways
        };
        let holder = (self.0.holders.peek(&fetch.segment().blob.hash))
            .and_then(|seed| view.find_holder(seed, peers))
            .filter(|holder| fetch.segment().blob.size <= SEGMENT_SIZE && !is_avoided(holder))
            .filter(|holder| {
                holder.distance == Distance::Region || step != Step::RegionalOwner || is_prefetch
            });
        Some(holder.map_or((node.clone(), step), |holder| {
            (holder.clone(), Step::Holder)
        }))
    }

    fn create_target(&self, fetch: &Fetch) -> Target {
        Target {
            segment_id: fetch.segment_id(),
            owners: OwnerSet::choose_owners(fetch.segment()),
            is_for_gateway: fetch.is_for_gateway(),
        }
    }
}

/// Ends when the edge's [`Upstream`] has been dropped.
async fn maintain_connections(inner: Weak<Inner>, mut locality: watch::Receiver<Locality>) {
    while let Some(upstream) = inner.upgrade().map(Upstream) {
        let view = upstream.get_view();
        METRICS.gateways.set(view.count_gateways() as i64);
        upstream.0.clients.open_connections(&view).await;
        drop(upstream);
        if let Ok(Err(_)) = timeout(RECONNECT_INTERVAL, locality.changed()).await {
            return;
        }
    }
}

impl Fill {
    /// Returns at [`Action::Deliver`], [`Action::Fail`] or [`Action::Finish`].
    async fn run_actions(&mut self) -> Action {
        loop {
            if self.fetch.is_for_gateway() {
                self.hedging.lock().set_gateway_role();
            }
            let action = (self.hedging.lock()).poll_action(
                &mut self.upstream.0.health.lock(),
                self.fetch.get_wait_start(),
                Instant::now(),
            );
            match action {
                Action::Request(attempt) => {
                    METRICS
                        .hedged_requests
                        .inc_by(attempt.hedge.is_some().into());
                    if attempt.hedge == Some(Hedge::Origin) {
                        self.check_awaited_origins();
                    }
                    self.requests.push(self.request_unit(attempt).boxed());
                }
                Action::ReportAvoided(node, fault) => {
                    METRICS.avoided_nodes[fault as usize].inc();
                    tracing::info!(node = %node.endpoint, ?fault, last_error = self.last_error, "avoiding a fill source");
                }
                Action::Wait(deadline) => tokio::select! {
                    biased;
                    Some((attempt, result)) = self.requests.next() => self.handle_result(&attempt, result),
                    () = self.fetch.wait_for_gateway_request() => {}
                    () = tokio::time::sleep_until(deadline.into()) => {}
                },
                Action::Deliver | Action::Fail { .. } | Action::Finish => return action,
            }
        }
    }

    /// Origins of one region fail together, so this includes the one that has just been asked.
    fn check_awaited_origins(&self) {
        for origin in self.hedging.lock().list_awaited_origins() {
            (self.upstream.0.distances).check_liveness(origin, Instant::now());
        }
    }

    fn handle_result(&mut self, attempt: &Attempt, result: Result<(), RequestError>) {
        let result = result.map_err(|error| self.handle_error(attempt, &error));
        let mut hedging = self.hedging.lock();
        let health = &mut self.upstream.0.health.lock();
        hedging.handle_result(attempt.index, result, health, Instant::now());
    }

    fn handle_error(&mut self, attempt: &Attempt, error: &RequestError) -> Failure {
        self.last_error = Some(format!("{}: {error}", attempt.node.endpoint.name));
        match error {
            RequestError::Rpc(rpc::Error::Status {
                status: HOLDER_STATUS,
                message: name,
            }) if attempt.step == Step::Origin => {
                let view = self.upstream.get_view();
                let peers = OwnerSet::choose_holders(self.fetch.segment());
                if let Some(holder) = view.find_holder(RendezvousSeed::from_name(name), peers) {
                    self.hedging.lock().set_holder(holder.clone());
                }
                self.accepts_holder = false;
                Failure::Redirected
            }
            _ => error.classify(),
        }
    }

    fn request_unit(
        &self,
        attempt: Attempt,
    ) -> impl Future<Output = (Attempt, Result<(), RequestError>)> + use<> {
        let (upstream, fetch, hedging) = (
            self.upstream.0.clone(),
            self.fetch.clone(),
            self.hedging.clone(),
        );
        let purpose = match (attempt.step, self.holder) {
            (Step::Gateway, _) => Purpose::Gateway,
            (Step::Holder, _) => Purpose::Holder,
            (Step::Origin, _) if self.accepts_holder => Purpose::Holder,
            (Step::RegionalOwner, Some(holder)) => Purpose::FillFromHolder(holder),
            _ => Purpose::Fill,
        };
        async move {
            let (node, layout, hedge) = (&attempt.node, fetch.get_layout(), attempt.hedge);
            let chunk_signal = Notify::new();
            let transfer = async {
                let request = SegmentRequest {
                    layout,
                    purpose,
                    hedge,
                };
                let (client, _reservation) = upstream
                    .clients
                    .choose_client(node, layout.unit.uses_bulk_connection());
                let response = client
                    .request_segment(&node.endpoint, node.role(), request)
                    .await?;
                let report_chunk = |length| {
                    chunk_signal.notify_one();
                    METRICS.received_bytes[node.distance as usize].inc_by(length as u64);
                    (hedging.lock()).handle_chunk(
                        attempt.index,
                        &mut upstream.health.lock(),
                        Instant::now(),
                    );
                };
                Ok(fetch.receive_response(response, report_chunk).await?)
            };
            let wait_for_stall = async {
                while (timeout(REQUEST_TIMEOUT, chunk_signal.notified()).await).is_ok() {}
            };
            let result = tokio::select! {
                biased;
                result = transfer => result,
                () = wait_for_stall => Err(RequestError::Timeout),
            };
            (attempt, result)
        }
    }
}

impl Source for Upstream {
    fn fill_unit(&self, fetch: Arc<Fetch>) -> BoxFuture<'_, Result<(), FetchError>> {
        let mut hedging = Hedging::new(
            self.get_view(),
            self.create_target(&fetch),
            fetch.unit().uses_bulk_connection(),
            self.0.config.hedge_delay,
            Instant::now(),
        );
        let first_node = self.choose_first_node(&fetch);
        let mut holder = self.0.holders.remove(&fetch.segment().blob.hash);
        if let Some((node, Step::Holder)) = first_node {
            hedging.set_holder(node);
            holder = None;
        }
        let mut fill = Fill {
            holder: holder.map(|(_, edge)| edge),
            upstream: self.clone(),
            hedging: Arc::new(Mutex::new(hedging)),
            accepts_holder: fetch.unit().uses_bulk_connection() || !fetch.is_prefetch(),
            fetch,
            requests: FuturesUnordered::new(),
            last_error: None,
        };
        async move {
            if let Action::Fail { is_missing } = fill.run_actions().await {
                METRICS.failures.inc();
                let cause = fill
                    .last_error
                    .as_deref()
                    .unwrap_or("no origin is known")
                    .into();
                return Err(FetchError { cause, is_missing });
            }
            if fill.hedging.lock().has_overtaken_nodes() {
                tokio::spawn(async move { drop(fill.run_actions().await) });
            }
            Ok(())
        }
        .boxed()
    }

    fn get_hop_budget(&self) -> u64 {
        u64::from(self.0.config.concurrency.get()) * SEGMENT_SIZE
    }

    fn get_next_hop(&self, fetch: &Fetch) -> u64 {
        (self.choose_first_node(fetch)).map_or(0, |(node, step)| node.get_hop_id(step))
    }

    fn record_holder(&self, hash: BlobHash, edge: RendezvousSeed) {
        self.0.holders.insert(hash, edge);
    }

    fn handle_push(&self, fetch: &Fetch) {
        let view = self.get_view();
        if let Some(owner) = view.find_offer_recipient(self.create_target(fetch)) {
            let (client, owner) = (self.0.clients.small.clone(), owner.clone());
            let request = SegmentRequest::new(fetch.segment(), Purpose::Offer);
            self.0.runtime.spawn(async move {
                let offer = client.request_segment(&owner.endpoint, owner.role(), request);
                let _ = timeout(REQUEST_TIMEOUT, offer).await;
            });
        }
    }

    fn is_regional_owner(&self, segment_id: u64) -> bool {
        self.get_view().is_regional_owner(segment_id)
    }
}
