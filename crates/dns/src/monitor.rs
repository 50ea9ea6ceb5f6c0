//! Learns the edges from the origins and probes each of their addresses.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, HashMap, HashSet},
    net::{IpAddr, SocketAddr},
    sync::{Arc, atomic::Ordering::Relaxed},
    time::{Duration, Instant},
};

use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use parking_lot::Mutex;
use splitkey_admin_api::{
    evidence::{GetSteeringReport, SteeringReport},
    roster::{EdgeWeights, GetEdgeWeights},
};
use splitkey_link::{
    AddressCache, Endpoint, Role,
    fleet::{EdgeStatus, FleetStatus, GetFleetStatus},
    rpc,
    tables::TableFollower,
};
use tokio::{
    sync::watch,
    time::{sleep, timeout},
};
use tokio_util::task::AbortOnDropHandle;

use crate::{
    evidence::EvidenceExchange,
    health::Health,
    selection::{Candidate, EdgeTable},
    server::SteeringState,
    slow_edges::{Observation, SlowEdgeExchange},
};

const POLL_INTERVAL: Duration = Duration::from_secs(1);
const POLL_TIMEOUT: Duration = Duration::from_secs(2);
const REPLY_LIFETIME: Duration = POLL_INTERVAL.saturating_add(POLL_TIMEOUT);
/// Younger heartbeats count as equally new, so that an edge's entry does not alternate between origins.
const FRESH_HEARTBEAT_SECONDS: f64 = 3.0;
/// Within this time, a crash of the origins shows as their silence, and their return in the probes.
const REPORT_DELAY: Duration = Duration::from_secs(8);
pub(crate) const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// Replaces it after a slow probe, until further ones have decided.
pub(crate) const CONFIRMATION_INTERVAL: Duration = Duration::from_millis(200);
/// The probes that may overlap a slow one, each after [`CONFIRMATION_INTERVAL`].
const MAX_EXTRA_PROBE_COUNT: usize = 4;
const TABLE_INTERVAL: Duration = Duration::from_millis(100);
/// A restarted origin lists few edges at first, so an edge is dropped only when the replies omit it
/// for this many table intervals.
const MAX_OMISSION_COUNT: u32 = 100;

pub(crate) struct Monitor {
    state: Arc<SteeringState>,
    exchange: Arc<EvidenceExchange>,
    slow_edges: Arc<SlowEdgeExchange>,
    origin_addresses: AddressCache,
    /// By the origin's name.
    replies: Mutex<BTreeMap<String, Reply>>,
    targets: Mutex<HashMap<(String, SocketAddr), Target>>,
}

struct Reply {
    time: Instant,
    fleet: FleetStatus,
    /// `None` if that request has failed, as is `weights`.
    report: Option<SteeringReport>,
    weights: Option<Arc<EdgeWeights>>,
}

struct Target {
    edge: EdgeStatus,
    omission_count: u32,
    health: Arc<Mutex<Health>>,
    _probe_task: AbortOnDropHandle<()>,
}

/// A period in which no probe passed.
#[derive(Clone, Copy)]
struct Outage {
    /// Of the last probe that passed before it.
    start_time: Instant,
    end_time: Instant,
}

impl Outage {
    /// Whether it explains the failures of an address, which then include timeouts.
    fn explains_failures(&self, health: &Health) -> bool {
        self.end_time.elapsed() < REPORT_DELAY
            && !health.is_healthy()
            && (health.last_success_time).is_some_and(|time| time + REPORT_DELAY > self.start_time)
    }
}

impl Monitor {
    pub async fn run(state: Arc<SteeringState>, client: rpc::Client) {
        let monitor = Self {
            exchange: EvidenceExchange::new(state.clone(), client.clone()),
            state,
            slow_edges: Arc::default(),
            origin_addresses: AddressCache::default(),
            replies: Mutex::default(),
            targets: Mutex::default(),
        };
        tokio::join!(
            monitor.follow_tables(&client),
            monitor.follow_origins(&client),
            monitor.state.cluster.clone().run(client.clone()),
            (monitor.origin_addresses).follow_endpoints(|| monitor.list_origin_endpoints()),
            monitor.publish_tables(&client),
            monitor.exchange.run()
        );
    }

    /// Every origin is a contact.
    async fn follow_tables(&self, client: &rpc::Client) {
        let (cluster, (sender, contacts)) = (&self.state.cluster, watch::channel(Vec::new()));
        let update_contacts = || drop(sender.send_replace(cluster.list_origins()));
        tokio::join!(
            cluster.watch_origins(update_contacts),
            TableFollower::follow_revocations(client.clone(), cluster.clone(), contacts)
        );
    }

    async fn follow_origins(&self, client: &rpc::Client) {
        loop {
            let origins = self.state.cluster.list_origins();
            let wait_for_other_origins = async {
                while self.state.cluster.list_origins() == origins {
                    sleep(TABLE_INTERVAL).await;
                }
            };
            let follow_origin = async |origin| {
                tokio::join!(
                    self.poll_origin(client, origin),
                    self.slow_edges.follow_origin(client, origin)
                )
            };
            tokio::select! {
                _ = join_all(origins.iter().map(follow_origin)) => {}
                () = wait_for_other_origins => {}
            }
        }
    }

    /// An origin's configured address can differ from the one that it has as a member.
    fn list_origin_endpoints(&self) -> Vec<Endpoint> {
        let members = self.state.members.lock().clone();
        [self.state.settings.load().origins.clone(), members].concat()
    }

    async fn poll_origin(&self, client: &rpc::Client, origin: &Endpoint) {
        let mut has_failed = false;
        loop {
            let (fleet, report, weights) = tokio::join!(
                timeout(POLL_TIMEOUT, client.invoke(GetFleetStatus, origin, &())),
                timeout(POLL_TIMEOUT, client.invoke(GetSteeringReport, origin, &())),
                timeout(POLL_TIMEOUT, client.invoke(GetEdgeWeights, origin, &()))
            );
            let result = fleet.map_err(anyhow::Error::from).and_then(|fleet| {
                let reply = Reply {
                    time: Instant::now(),
                    fleet: fleet?,
                    report: report.ok().and_then(Result::ok),
                    weights: weights.ok().and_then(Result::ok).map(Arc::new),
                };
                self.replies.lock().insert(origin.name.clone(), reply);
                Ok(())
            });
            if let (Err(error), false) = (&result, has_failed) {
                tracing::warn!(%origin, "cannot list the edges: {error:#}");
            }
            has_failed = result.is_err();
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Drops obsolete replies, and takes the members from the others. Returns whether they are the first.
    fn update_members(&self) -> bool {
        let (origins, mut replies) = (self.state.cluster.list_origins(), self.replies.lock());
        replies.retain(|name, reply| {
            reply.time.elapsed() < REPLY_LIFETIME
                && origins.iter().any(|origin| origin.name == *name)
        });
        let members = replies.values().flat_map(|reply| &reply.fleet.origins);
        let members = BTreeMap::from_iter(members.map(|member| (&member.name, member)));
        let members = Vec::from_iter(members.into_values().cloned());
        !members.is_empty()
            && std::mem::replace(&mut *self.state.members.lock(), members).is_empty()
    }

    /// Returns each edge as the origin with its newest heartbeat lists it. Among origins with current
    /// heartbeats, one that may have missed a drain or its end comes last.
    fn merge_edges(&self) -> Vec<EdgeStatus> {
        let (replies, mut newest) = (self.replies.lock(), HashMap::new());
        for reply in replies.values() {
            let reply_age = reply.time.elapsed().as_secs_f64();
            let version = reply.weights.as_ref().map(|weights| weights.version);
            for edge in &reply.fleet.edges {
                let age = (edge.heartbeat_age_seconds + reply_age).max(FRESH_HEARTBEAT_SECONDS);
                let rank = (age, Reverse(version));
                let entry = newest.entry(&edge.name).or_insert((rank, edge));
                if rank < entry.0 {
                    *entry = (rank, edge);
                }
            }
        }
        newest.into_values().map(|(_, edge)| edge.clone()).collect()
    }

    fn find_newest_weights(&self) -> Option<Arc<EdgeWeights>> {
        let replies = self.replies.lock();
        let weights = replies.values().filter_map(|reply| reply.weights.clone());
        weights.max_by_key(|weights| weights.version)
    }

    /// Tells whether the origins may be the cause of an address's resets. `silence_time` is when none
    /// of them last replied.
    fn is_refused_by_origins(
        &self,
        edge_name: &str,
        health: &Health,
        silence_time: Instant,
    ) -> bool {
        let is_recent = |time: Instant| time.elapsed() < REPORT_DELAY;
        let has_passed_probe = health.last_success_time.is_some();
        health.last_success_time.is_some_and(is_recent)
            || (has_passed_probe && is_recent(silence_time))
            || self.replies.lock().values().any(|reply| {
                (reply.report.as_ref()).map_or(has_passed_probe, |report| {
                    report.refused_edges.contains(edge_name)
                })
            })
    }

    fn detect_outage(&self) -> Option<Outage> {
        let targets = self.targets.lock();
        let times = (targets.values()).filter_map(|target| target.health.lock().last_success_time);
        let start_time = times.max()?;
        (start_time.elapsed() > 2 * PROBE_INTERVAL).then(|| Outage {
            start_time,
            end_time: Instant::now(),
        })
    }

    fn update_targets(&self, edges: Vec<EdgeStatus>, origin_addresses: &HashSet<IpAddr>) {
        let is_resolved = (self.origin_addresses).has_results(&self.list_origin_endpoints());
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
                let key = (edge.name.clone(), address);
                // The address may be that of an origin whose name is still being resolved.
                if !is_resolved && !targets.contains_key(&key) {
                    continue;
                }
                let target = targets.entry(key).or_insert_with(|| {
                    let health = Arc::default();
                    let task = splitkey_link::spawn_supervised(run_probes(
                        self.state.clone(),
                        self.slow_edges.clone(),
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

    fn update_slow_findings(&self) {
        let (targets, verdicts) = (self.targets.lock(), self.exchange.verdicts.lock());
        let observations = targets.values().filter_map(|Target { edge, health, .. }| {
            let health = health.lock();
            (health.is_healthy() && !edge.load.is_draining).then(|| Observation {
                edge_name: &edge.name,
                region: &edge.region,
                mean_delay: health.latency.mean_delay,
                is_suspect: health.latency.is_suspect(),
                finding: (health.latency.get_finding()).or(verdicts.get_slow_finding(&edge.name)),
            })
        });
        self.slow_edges.update_findings(observations.collect());
    }

    async fn publish_tables(&self, client: &rpc::Client) {
        // A report outlasts its origin's silence, which must not expose another origin.
        let mut reported_addresses = HashMap::new();
        let mut silence_time = Instant::now();
        let mut contact_loss_time = None;
        let mut outage = None;
        let mut weights = Arc::default();
        let is_revoked = |name: &str| client.credentials().is_revoked(Role::Edge, name);
        loop {
            if self.update_members() {
                // The origins must know the probe token before the first probe.
                self.exchange.report_states().await;
            }
            if self.replies.lock().is_empty() {
                silence_time = Instant::now();
                contact_loss_time = (!self.targets.lock().is_empty()).then_some(silence_time);
            }
            outage = self.detect_outage().or(outage);
            for (name, reply) in &*self.replies.lock() {
                if let Some(report) = &reply.report {
                    reported_addresses.insert(name.clone(), report.origin_addresses.clone());
                }
            }
            let origins = self.state.cluster.list_origins();
            reported_addresses.retain(|name, _| origins.iter().any(|origin| origin.name == *name));
            let mut origin_addresses = HashSet::from_iter(self.origin_addresses.list_addresses());
            origin_addresses.extend(reported_addresses.values().flatten());
            weights = self.find_newest_weights().unwrap_or(weights);
            let mut edges = self.merge_edges();
            edges.retain(|edge| !is_revoked(&edge.name));
            self.update_targets(edges, &origin_addresses);
            (self.targets.lock()).retain(|(name, _), _| !is_revoked(name));
            self.update_slow_findings();
            let slow_names = self.slow_edges.list_excluded_names();
            let candidates = self
                .targets
                .lock()
                .iter()
                .map(|((_, address), target)| {
                    let verdict = self.exchange.verdicts.lock().get_verdict(&target.edge.name);
                    let mut health = target.health.lock().clone();
                    let mut edge = target.edge.clone();
                    // An origin that resumes from a pause has not yet read the heartbeats.
                    if contact_loss_time.is_some_and(|time| time.elapsed() < REPORT_DELAY) {
                        edge.heartbeat_age_seconds = 0.0;
                    }
                    let mut is_refused =
                        self.is_refused_by_origins(&target.edge.name, &health, silence_time);
                    if let Some(outage) = outage.filter(|outage| outage.explains_failures(&health))
                    {
                        (health.is_refusing, is_refused) = (true, true);
                        // Heartbeats resume one edge after another. A probe from during the outage may
                        // have failed because this server was cut off.
                        edge.is_live |= (health.unreachable_time)
                            .is_none_or(|time| time <= outage.end_time + TABLE_INTERVAL);
                    }
                    let weight = weights.get_weight(&edge.name);
                    Candidate::new(&edge, weight, *address, &health, verdict, is_refused)
                        .with_slowness(slow_names.contains(&edge.name))
                })
                .collect();
            self.state.table.store(Arc::new(EdgeTable::new(candidates)));
            sleep(TABLE_INTERVAL).await;
        }
    }
}

async fn run_probes(
    state: Arc<SteeringState>,
    slow_edges: Arc<SlowEdgeExchange>,
    edge: String,
    address: SocketAddr,
    health: Arc<Mutex<Health>>,
) {
    let time_probe = async || {
        let start_time = Instant::now();
        let result = state.settings.load_full().prober.probe_edge(address).await;
        if result.is_ok() {
            let fleet_delay = *slow_edges.fleet_delay.lock();
            (health.lock().latency).record_probe(start_time.elapsed(), fleet_delay, Instant::now());
        }
        result
    };
    loop {
        let overlap_probes = async {
            let fleet_delay = *slow_edges.fleet_delay.lock();
            let timely_duration = health.lock().latency.get_timely_duration(fleet_delay);
            sleep(timely_duration.unwrap_or(Duration::MAX)).await;
            let probes = (1..=MAX_EXTRA_PROBE_COUNT as u32).map(async |index| {
                sleep(CONFIRMATION_INTERVAL * index).await;
                if health.lock().is_healthy() && !slow_edges.has_common_cause.load(Relaxed) {
                    let _ = time_probe().await;
                }
            });
            FuturesUnordered::from_iter(probes).count().await;
            std::future::pending().await
        };
        let result = tokio::select! {
            result = time_probe() => result,
            result = overlap_probes => result,
        };
        let mut interval = PROBE_INTERVAL;
        {
            let mut health = health.lock();
            if result.is_ok()
                && health.latency.is_undecided()
                && !slow_edges.has_common_cause.load(Relaxed)
            {
                interval = CONFIRMATION_INTERVAL;
            }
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
        sleep(interval.mul_f64(rand::random_range(0.75..1.25))).await;
    }
}
