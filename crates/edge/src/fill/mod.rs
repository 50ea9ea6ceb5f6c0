//! Fill: fetches a segment from its regional owner, its global owner or an origin, and hedges past
//! nodes that are slow, dead or lying.

mod health;
mod metrics;
mod route;

use std::{
    sync::{Arc, LazyLock},
    time::{Duration, Instant},
};

use anyhow::anyhow;
use axum::body::Body;
use futures::{FutureExt, StreamExt, TryStreamExt, future::BoxFuture, stream::FuturesUnordered};
use http::{Request, StatusCode};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use splitkey_link::{
    Credentials, Endpoint,
    fill::{FIRST_BLOCK_HEADER, Hedge, format_segment_uri, is_bulk, parse_first_block},
    fleet::Member,
    rpc,
};
use tokio::sync::{Semaphore, watch};

use self::{
    health::{Fault, Health, compute_lag_delay},
    metrics::METRICS,
    route::{Distance, Node, View},
};
use crate::cache::{Load, ReceiveError, Source};

/// Limit of one request. Hedging, not this timeout, bounds the latency of a fill.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(60);
/// How long an overtaken request stays open, to learn whether its node has recovered.
const LATE_DELIVERY_TIMEOUT: Duration = Duration::from_secs(5);
const WAITER_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A small segment is at most an eighth of a full one.
const SMALL_PERMIT_FACTOR: usize = 8;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct FillConfig {
    /// How edges choose the peer to ask. Must be the same on every edge.
    pub topology: Topology,
    /// Shortest wait for a node before another is asked too. The wait grows with measured latency.
    #[serde(with = "humantime_serde")]
    pub hedge_delay: Duration,
    /// Concurrent fills of 2 MiB from each of this region, other regions and the origins.
    pub concurrency: std::num::NonZeroU16,
}

impl Default for FillConfig {
    fn default() -> Self {
        Self {
            topology: Topology::Rendezvous,
            hedge_delay: Duration::from_millis(300),
            concurrency: const { std::num::NonZeroU16::new(48).unwrap() },
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Topology {
    /// Each segment has one owner per region and one global owner.
    Rendezvous,
    /// One edge per region fetches everything from the origins. This sends no bytes between
    /// regions and saves a hop on a cold miss. It is off by default because origins then send one
    /// copy per region and a region caches only one disk of the long tail. Use it where traffic
    /// between regions costs more than origin traffic. See journal/peer-fill.md.
    RegionalParent,
}

/// The peers and origins of one edge, as the [`Source`] of its cache.
#[derive(Clone)]
pub struct Upstream(Arc<Shared>);

struct Shared {
    config: FillConfig,
    name: String,
    region: String,
    membership: Mutex<Membership>,
    health: Mutex<Health>,
    /// For small and for bulk segments.
    classes: [SizeClass; 2],
}

struct Membership {
    members: watch::Receiver<Arc<Vec<Member>>>,
    origins: watch::Receiver<Vec<Endpoint>>,
    view: Option<Arc<View>>,
}

struct SizeClass {
    client: rpc::Client,
    /// Indexed by the [`Distance`] of the first node asked. With one semaphore, two edges could
    /// each use all permits to wait for the other.
    permits: [Semaphore; 3],
}

#[derive(Debug, thiserror::Error)]
enum RequestError {
    #[error(transparent)]
    Rpc(#[from] rpc::Error),
    #[error(transparent)]
    Receive(#[from] ReceiveError),
    #[error("incomplete after {REQUEST_TIMEOUT:?}")]
    Timeout,
}

type Requests = FuturesUnordered<BoxFuture<'static, (Arc<Node>, Result<(), RequestError>)>>;

impl Upstream {
    pub fn new(
        config: &FillConfig,
        name: impl Into<String>,
        region: impl Into<String>,
        credentials: &Credentials,
        members: watch::Receiver<Arc<Vec<Member>>>,
        origins: watch::Receiver<Vec<Endpoint>>,
    ) -> Self {
        LazyLock::force(&METRICS);
        Self(Arc::new(Shared {
            config: config.clone(),
            name: name.into(),
            region: region.into(),
            membership: Mutex::new(Membership {
                members,
                origins,
                view: None,
            }),
            health: Mutex::new(Health::new()),
            classes: [SMALL_PERMIT_FACTOR, 1].map(|factor| SizeClass {
                client: rpc::Client::new(credentials.clone()),
                permits: [(); 3]
                    .map(|()| Semaphore::new(factor * usize::from(config.concurrency.get()))),
            }),
        }))
    }

    fn get_view(&self) -> Arc<View> {
        let Membership {
            members,
            origins,
            view,
        } = &mut *self.0.membership.lock();
        let (members, origins) = (members.borrow_and_update(), origins.borrow_and_update());
        view.take_if(|_| members.has_changed() || origins.has_changed());
        let Shared {
            config,
            name,
            region,
            ..
        } = &*self.0;
        view.get_or_insert_with(|| {
            Arc::new(View::new(config.topology, name, region, &members, &origins))
        })
        .clone()
    }

    fn choose_node(&self, view: &View, load: &Load, asked: &[Arc<Node>]) -> Option<Arc<Node>> {
        let (health, now) = (self.0.health.lock(), Instant::now());
        view.choose_node(load.segment_id(), asked, |node| {
            health.is_avoided(&node.endpoint, now)
        })
        .cloned()
    }

    /// Asks one node after another until one delivers. The next is asked when all earlier ones
    /// have failed, or as a hedge when they deliver too slowly.
    async fn run_fill(&self, load: Arc<Load>) -> anyhow::Result<()> {
        let view = self.get_view();
        let hedge_delay = self
            .0
            .health
            .lock()
            .get_hedge_delay(is_bulk(&load.segment()), self.0.config.hedge_delay);
        let mut lag_delay = Duration::ZERO;
        let mut requests = Requests::new();
        let (mut asked, mut unfinished) = (Vec::<Arc<Node>>::new(), Vec::<Arc<Node>>::new());
        // Those of `asked` that are at fault if a later node delivers first.
        let mut suspects = Vec::new();
        let mut last_error = anyhow!("no origin is known");
        let (mut asked_at, mut initial_block_count) = (Instant::now(), 0);
        loop {
            let next_node = self.choose_node(&view, &load, &asked);
            // Each hedge waits twice as long as the one before, and a hedge to an origin twice as
            // long again, so that the edge nearest to a fault bypasses it before the edges behind
            // it do. Each block that arrives extends the wait by half.
            let is_origin_next = next_node
                .as_ref()
                .is_some_and(|node| node.distance == Distance::Origin);
            let doubling_count = unfinished.len().clamp(1, 3) - 1 + usize::from(is_origin_next);
            let received_count = load.count_blocks() - initial_block_count;
            let mut hedge_at = asked_at
                + hedge_delay.max(lag_delay) * ((2 + received_count) << doubling_count) / 2;
            // A transfer that is ahead of all its readers gets twice the time. It still holds a
            // fill permit, so a node must not be able to stall it for longer.
            if received_count > 0 && !load.has_waiter() {
                hedge_at = (Instant::now() + WAITER_POLL_INTERVAL)
                    .clamp(hedge_at, hedge_at + (hedge_at - asked_at));
            }
            match next_node {
                Some(node) if unfinished.is_empty() || Instant::now() >= hedge_at => {
                    let hedge = unfinished
                        .iter()
                        .map(|node| {
                            if node.distance == Distance::Origin {
                                Hedge::Origin
                            } else {
                                Hedge::Peer
                            }
                        })
                        .max();
                    METRICS.hedged_requests.inc_by(hedge.is_some().into());
                    asked.push(node.clone());
                    unfinished.push(node.clone());
                    suspects.push(node.clone());
                    requests.push(
                        self.clone()
                            .request_segment(load.clone(), node, hedge)
                            .boxed(),
                    );
                    (asked_at, initial_block_count) = (Instant::now(), load.count_blocks());
                    continue;
                }
                None if unfinished.is_empty() => {
                    METRICS.failures.inc();
                    return Err(last_error);
                }
                _ => {}
            }
            let (node, result) = tokio::select! {
                biased;
                Some(outcome) = requests.next() => outcome,
                () = tokio::time::sleep_until(hedge_at.into()), if next_node.is_some() => {
                    lag_delay = lag_delay.max(compute_lag_delay(hedge_at.elapsed()));
                    continue;
                }
            };
            let is_other = |other: &Arc<Node>| !Arc::ptr_eq(other, &node);
            unfinished.retain(is_other);
            let Err(error) = result else {
                self.0.health.lock().record_timely_delivery(&node.endpoint);
                let overtaken: Vec<_> = suspects.into_iter().take_while(is_other).collect();
                if !overtaken.is_empty() {
                    tokio::spawn(self.clone().avoid_overtaken_nodes(
                        overtaken,
                        requests,
                        hedge_delay,
                    ));
                }
                return Ok(());
            };
            match &error {
                RequestError::Receive(ReceiveError::Corrupt(_)) => {
                    self.avoid_node(&node, Fault::Corrupt, &error)
                }
                RequestError::Rpc(rpc::Error::Connect(_)) => {
                    self.avoid_node(&node, Fault::Unreachable, &error)
                }
                RequestError::Rpc(rpc::Error::Status { status, .. })
                    if node.distance == Distance::Origin =>
                {
                    suspects.retain(is_other);
                    // The origin's own uplink causes the delay. The hedge is repeated later.
                    if *status == StatusCode::TOO_MANY_REQUESTS {
                        asked.retain(is_other);
                    }
                }
                _ => {}
            }
            last_error = anyhow!("{}: {error}", node.endpoint.name);
        }
    }

    async fn request_segment(
        self,
        load: Arc<Load>,
        node: Arc<Node>,
        hedge: Option<Hedge>,
    ) -> (Arc<Node>, Result<(), RequestError>) {
        let is_bulk = is_bulk(&load.segment());
        let request = Request::get(format_segment_uri(&load.segment(), hedge))
            .header(FIRST_BLOCK_HEADER, u16::from(load.first_block_index()))
            .body(Body::empty());
        let transfer = async {
            let started_at = Instant::now();
            let client = &self.0.classes[usize::from(is_bulk)].client;
            let response = client
                .send(
                    &node.endpoint,
                    node.role(),
                    request.expect("the URI is valid"),
                )
                .await?;
            self.0
                .health
                .lock()
                .record_latency(is_bulk, started_at.elapsed());
            let received_bytes = &METRICS.received_bytes[node.distance as usize];
            let first_block_index = parse_first_block(response.headers());
            let chunks = response.into_body().into_data_stream();
            Ok(load
                .receive_stream(
                    chunks.inspect_ok(|chunk| received_bytes.inc_by(chunk.len() as u64)),
                    first_block_index,
                )
                .await?)
        };
        let result = tokio::time::timeout(REQUEST_TIMEOUT, transfer).await;
        (node, result.unwrap_or(Err(RequestError::Timeout)))
    }

    /// Avoids the nodes that were asked before the one that delivered, unless they finish within
    /// `grace_period`. Those that do were waiting for the same upstream node.
    async fn avoid_overtaken_nodes(
        self,
        mut nodes: Vec<Arc<Node>>,
        mut requests: Requests,
        grace_period: Duration,
    ) {
        let mut outcomes = std::pin::pin!(
            requests
                .by_ref()
                .take_until(tokio::time::sleep(grace_period))
        );
        while !nodes.is_empty()
            && let Some((node, result)) = outcomes.next().await
        {
            nodes.retain(|other| result.is_err() || !Arc::ptr_eq(other, &node));
        }
        if nodes.is_empty() {
            return;
        }
        for node in nodes {
            self.avoid_node(
                &node,
                Fault::Slow,
                &"a node that was asked later delivered first",
            );
        }
        let record_outcome = async |(node, result): (Arc<Node>, Result<_, _>)| {
            if result.is_ok() {
                self.0.health.lock().record_late_delivery(&node.endpoint);
            }
        };
        let _ =
            tokio::time::timeout(LATE_DELIVERY_TIMEOUT, requests.for_each(record_outcome)).await;
    }

    fn avoid_node(&self, node: &Node, fault: Fault, cause: &dyn std::fmt::Display) {
        if self
            .0
            .health
            .lock()
            .record_fault(&node.endpoint, fault, Instant::now())
        {
            METRICS.avoided_nodes[fault as usize].inc();
            tracing::info!(node = %node.endpoint, ?fault, cause = cause.to_string(), "avoiding a fill source");
        }
    }
}

impl Source for Upstream {
    fn fetch_segment(&self, load: Arc<Load>) -> BoxFuture<'_, anyhow::Result<()>> {
        self.run_fill(load).boxed()
    }

    fn get_fill_permits(&self, load: &Load) -> &Semaphore {
        let first_node = self.choose_node(&self.get_view(), load, &[]);
        let distance = first_node.map_or(Distance::Origin, |node| node.distance);
        &self.0.classes[usize::from(is_bulk(&load.segment()))].permits[distance as usize]
    }

    fn is_regional_owner(&self, segment_id: u64) -> bool {
        self.get_view().is_regional_owner(segment_id)
    }
}
