//! Learns the edges from the origins and probes each of their addresses.

use std::{
    collections::{HashMap, HashSet},
    net::{IpAddr, SocketAddr},
    sync::Arc,
    time::{Duration, Instant},
};

use futures::future::join_all;
use parking_lot::Mutex;
use splitkey_link::{
    Role,
    fleet::{EdgeStatus, GetFleetStatus},
    revocation::follow_revocations,
    rpc,
};
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use crate::{
    evidence::EvidenceExchange,
    health::Health,
    selection::{Candidate, EdgeTable},
    server::SteeringState,
};

const POLL_INTERVAL: Duration = Duration::from_secs(1);
const POLL_TIMEOUT: Duration = Duration::from_secs(2);
const PROBE_INTERVAL: Duration = Duration::from_secs(1);
const TABLE_INTERVAL: Duration = Duration::from_millis(100);
/// A restarted origin lists few edges at first, so an edge is dropped only when this many
/// consecutive replies omit it.
const MAX_OMISSION_COUNT: u32 = 10;

pub(crate) struct Monitor {
    state: Arc<SteeringState>,
    exchange: Arc<EvidenceExchange>,
    targets: Mutex<HashMap<(String, SocketAddr), Target>>,
}

struct Target {
    edge: EdgeStatus,
    omission_count: u32,
    health: Arc<Mutex<Health>>,
    _probe_task: AbortOnDropHandle<()>,
}

impl Monitor {
    pub async fn run(state: Arc<SteeringState>, client: rpc::Client) {
        let monitor = Self {
            exchange: EvidenceExchange::new(state.clone(), client.clone()),
            state,
            targets: Mutex::default(),
        };
        tokio::join!(
            monitor.follow_revocations(&client),
            (monitor.exchange.membership)
                .follow_removed_origins(&client, || monitor.exchange.list_origins()),
            monitor.poll_origins(&client),
            monitor.publish_tables(),
            monitor.exchange.run()
        );
    }

    async fn follow_revocations(&self, client: &rpc::Client) {
        loop {
            let origins = self.exchange.list_origins();
            let wait_for_other_origins = async {
                while self.exchange.list_origins() == origins {
                    sleep(POLL_INTERVAL).await;
                }
            };
            let follow_origin = async |origin| {
                let list_origins = || self.exchange.list_origins();
                tokio::join!(
                    follow_revocations(client, origin),
                    (self.exchange.membership).follow_origin(client, origin, list_origins)
                )
            };
            tokio::select! {
                _ = join_all(origins.iter().map(follow_origin)) => {}
                () = wait_for_other_origins => {}
            }
        }
    }

    /// Asks one origin until it fails, then the next.
    async fn poll_origins(&self, client: &rpc::Client) {
        let mut origin_index = rand::random_range(0..self.state.settings.load().origins.len());
        // Addresses are only added, so that a failed name lookup cannot expose an origin.
        let mut origin_addresses = HashSet::new();
        loop {
            let settings = self.state.settings.load_full();
            let origins = self.exchange.list_origins();
            let origin = &origins[origin_index % origins.len()];
            let call = client.invoke(GetFleetStatus, origin, &());
            match async { anyhow::Ok(timeout(POLL_TIMEOUT, call).await??) }.await {
                Ok(fleet) => {
                    for origin in settings.origins.iter().chain(&fleet.origins) {
                        let addresses = tokio::net::lookup_host(&origin.address).await;
                        origin_addresses.extend(
                            addresses
                                .into_iter()
                                .flatten()
                                .map(|address| address.ip().to_canonical()),
                        );
                    }
                    let known_origins =
                        std::mem::replace(&mut *self.exchange.origins.lock(), fleet.origins);
                    if known_origins.is_empty() {
                        // The origins must know the probe token before the first probe.
                        self.exchange.report_states().await;
                    }
                    self.update_targets(fleet.edges, &origin_addresses);
                    (self.targets.lock())
                        .retain(|(name, _), _| !client.credentials().is_revoked(Role::Edge, name));
                }
                Err(error) => {
                    tracing::warn!(%origin, "cannot list the edges: {error:#}");
                    origin_index += 1;
                }
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    fn update_targets(&self, edges: Vec<EdgeStatus>, origin_addresses: &HashSet<IpAddr>) {
        let mut targets = self.targets.lock();
        // An origin that no edge can reach is no reason to forget the whole fleet.
        let omission = u32::from(!edges.is_empty());
        let listed_addresses: HashMap<_, _> = (edges
            .iter()
            .map(|edge| (&edge.name, &edge.public_addresses)))
        .collect();
        targets.retain(|(name, address), target| {
            target.omission_count += omission;
            target.omission_count <= MAX_OMISSION_COUNT
                && !origin_addresses.contains(&address.ip())
                && (listed_addresses.get(name))
                    .is_none_or(|listed| **listed == target.edge.public_addresses)
        });
        for edge in edges {
            let addresses = edge
                .public_addresses
                .iter()
                .map(|address| SocketAddr::new(address.ip().to_canonical(), address.port()));
            for address in addresses.filter(|address| {
                !origin_addresses.contains(&address.ip()) && !address.ip().is_unspecified()
            }) {
                let target = targets
                    .entry((edge.name.clone(), address))
                    .or_insert_with(|| {
                        let health = Arc::default();
                        let task = splitkey_link::spawn_supervised(run_probes(
                            self.state.clone(),
                            edge.name.clone(),
                            address,
                            Arc::clone(&health),
                        ));
                        Target {
                            edge: edge.clone(),
                            omission_count: 0,
                            health,
                            _probe_task: AbortOnDropHandle::new(task),
                        }
                    });
                target.edge = edge.clone();
                target.omission_count = 0;
            }
        }
    }

    async fn publish_tables(&self) {
        loop {
            let candidates = self
                .targets
                .lock()
                .iter()
                .map(|((_, address), target)| {
                    let verdict = self.exchange.verdicts.lock().get_verdict(&target.edge.name);
                    Candidate::new(&target.edge, *address, &target.health.lock(), verdict)
                })
                .collect();
            self.state.table.store(Arc::new(EdgeTable::new(candidates)));
            sleep(TABLE_INTERVAL).await;
        }
    }
}

async fn run_probes(
    state: Arc<SteeringState>,
    edge: String,
    address: SocketAddr,
    health: Arc<Mutex<Health>>,
) {
    loop {
        let result = state.settings.load_full().prober.probe_edge(address).await;
        {
            let mut health = health.lock();
            let had_error = health.error.is_some();
            health.record_probe(result, Instant::now());
            match &health.error {
                Some(error) if !had_error => {
                    tracing::warn!(edge, %address, error, "edge failed its probe")
                }
                None if had_error => tracing::info!(edge, %address, "edge is healthy again"),
                _ => {}
            }
        }
        // Jitter spreads the fleet's handshakes over the interval.
        sleep(PROBE_INTERVAL.mul_f64(rand::random_range(0.75..1.25))).await;
    }
}
