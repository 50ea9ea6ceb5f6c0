//! Samples and serves this origin's reports.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::{Duration, Instant, SystemTime, UNIX_EPOCH},
};

use futures::future::join_all;
use prometheus::{register_int_gauge, register_int_gauge_vec};
use splitkey_admin_api::{
    evidence::{Counts, EvidenceReport, GetEvidence, HistoryPoint},
    health::{
        EdgeRefusals, GenerationStatus, GetDiskFault, GetHealth, GetLatestRequests, HealthReport,
        RequestCounts, RequestSample,
    },
    history::GetRateHistory,
    publishing::get_unix_time,
    report::{CatalogSummary, GetReport, OriginReport},
};
use splitkey_catalog::Catalog;
use splitkey_link::{
    Endpoint,
    fleet::EdgeStatus,
    rpc::{self, Routes},
};
use splitkey_replication::Replicator;
use splitkey_tls::SiteCertificates;
use tokio::time::timeout;

use super::{Archive, window::AVERAGING_PERIOD};
use crate::{
    admission::{Admission, Refusal},
    cluster_guard::{create_cluster_routes, require_expected_cluster},
    evidence::{Evidence, EvidenceMetrics},
    fleet::Fleet,
    metrics::METRICS,
};

const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
/// Also the timeout of one exchange.
const EXCHANGE_INTERVAL: Duration = Duration::from_secs(5);
/// More peers take turns, so that an idle origin's cost does not grow with their number. Each passes on
/// the histories of all.
const MAX_PEERS_PER_EXCHANGE: usize = 4;

pub struct Reporter {
    pub name: String,
    pub client: rpc::Client,
    pub catalog: Catalog,
    pub replicator: Replicator,
    pub fleet: Fleet,
    pub admission: Admission,
    pub evidence: Evidence,
    pub certificates: SiteCertificates,
    pub archive: Arc<Archive>,
}

impl Reporter {
    /// Starts sampling on the current tokio runtime, and returns the routes of the reports.
    pub fn start(self) -> prometheus::Result<Routes> {
        let reporter = Arc::new(self);
        reporter.clone().start_sampling()?;
        splitkey_link::spawn_periodic(reporter.clone().exchange_periodically());
        let (health_reporter, request_archive) = (reporter.clone(), reporter.archive.clone());
        let (evidence_reporter, archive) = (reporter.clone(), reporter.archive.clone());
        let replicator = reporter.replicator.clone();
        let steering_routes =
            super::steering::create_routes(&reporter.catalog, reporter.admission.clone());
        let (catalog, admission) = (reporter.catalog.clone(), reporter.admission.clone());
        let routes = (reporter.evidence.create_routes())
            .merge(steering_routes)
            .add_rpc(GetReport, async move |_, ()| {
                Ok(reporter.create_report().await)
            })
            .add_rpc(GetHealth, async move |_, ()| {
                Ok(health_reporter.create_health_report())
            })
            .add_rpc(GetLatestRequests, async move |_, ()| {
                Ok((request_archive.requests.lock()).sum_increases(GetLatestRequests::PERIOD))
            })
            .add_rpc(GetDiskFault, async move |_, ()| {
                Ok(replicator.check_disk().err().map(|error| error.to_string()))
            })
            .add_rpc(GetEvidence, async move |_, ()| {
                Ok(evidence_reporter.create_evidence_report())
            })
            .add_rpc(GetRateHistory, async move |_, ()| {
                Ok(archive.history.lock().clone())
            });
        Ok(require_expected_cluster(routes, &catalog)
            .merge(create_cluster_routes(catalog, admission)))
    }

    fn start_sampling(self: Arc<Self>) -> prometheus::Result<()> {
        let edge_counts = register_int_gauge_vec!(
            "splitkey_origin_edges",
            "Edges that have connected and are not revoked, by whether their heartbeats arrive.",
            &["state"]
        )?;
        let down_region_count = register_int_gauge!(
            "splitkey_origin_down_regions",
            "Regions whose edges are all down."
        )?;
        let certificate_expiry = register_int_gauge!(
            "splitkey_origin_certificate_expiry_timestamp_seconds",
            "When the first of the site's certificates expires."
        )?;
        let voter_count = register_int_gauge!(
            "splitkey_origin_voters",
            "Voters in this origin's view of the cluster, whether or not they run."
        )?;
        let mut evidence_metrics = EvidenceMetrics::register()?;
        splitkey_link::spawn_periodic(async move {
            let (mut previous_time, mut has_joined) = (None, false);
            loop {
                let edges = self.list_edges();
                for (state, is_live) in [("up", true), ("down", false)] {
                    let count = edges.iter().filter(|edge| edge.is_live == is_live).count();
                    edge_counts.with_label_values(&[state]).set(count as i64);
                }
                down_region_count.set(count_down_regions(&edges) as i64);
                let certificates = self.certificates.describe();
                let expiry = certificates.iter().map(|summary| summary.expires_at).min();
                let expiry = expiry.and_then(|time| time.duration_since(UNIX_EPOCH).ok());
                certificate_expiry.set(expiry.unwrap_or_default().as_secs() as i64);
                let view = self.catalog.subscribe_cluster().borrow().clone();
                voter_count.set(view.voter_sets.last().map_or(0, BTreeSet::len) as i64);
                // Until then this origin takes no heartbeats, so its rates would be a false 0.
                has_joined |= view.leader.is_some() || edges.iter().any(|edge| edge.is_live);
                let now = Instant::now();
                let revoked_names =
                    (self.client.credentials().subscribe_revocations().borrow()).clone();
                let counts = (self.evidence).advance_time(
                    &edges,
                    &revoked_names,
                    &mut evidence_metrics,
                    now,
                );
                self.record_sample(
                    &edges,
                    &counts,
                    previous_time.replace(now).filter(|_| has_joined),
                    now,
                );
                splitkey_link::wait_for_tick(SAMPLE_INTERVAL).await;
            }
        });
        Ok(())
    }

    fn record_sample(
        &self,
        edges: &[EdgeStatus],
        counts: &Counts,
        previous_time: Option<Instant>,
        now: Instant,
    ) {
        // A remembered edge's counter is as old as its last heartbeat.
        let live_edges = edges.iter().filter(|edge| edge.is_live);
        let (sent_bytes, delivered_bytes) = self.archive.traffic.lock().record_counters(
            now,
            METRICS.sent_bytes.iter().map(|counter| counter.get()).sum(),
            (live_edges.clone())
                .map(|edge| (edge.name.clone(), edge.load.sent_bytes))
                .collect(),
        );
        let totals = self.read_request_totals();
        let refusal_count = self.archive.requests.lock().record_totals(now, totals);
        let Some(seconds) = previous_time.map(|time| (now - time).as_secs_f64()) else {
            return;
        };
        let point = HistoryPoint {
            unix_time: get_unix_time(),
            delivered_bytes_per_second: delivered_bytes / seconds,
            origin_sent_bytes_per_second: sent_bytes / seconds,
            responses_per_second: counts.get_response_count() as f64 / seconds,
            cut_responses_per_second: counts.get_cut_count() as f64 / seconds,
            refusals_per_second: refusal_count as f64 / seconds,
            up_edge_count: live_edges.count() as f64,
        };
        (self.archive.history.lock()).add_sample(&self.name, seconds, point);
    }

    fn read_request_totals(&self) -> RequestSample {
        let statistics = self.admission.get_edge_statistics();
        let refusals =
            BTreeMap::from_iter(statistics.iter().map(|edge| (&edge.name, edge.refusals)));
        let edges = self.fleet.get_edges().into_iter().map(|edge| {
            let counts = EdgeRefusals {
                by_origins: refusals.get(&edge.name).copied().unwrap_or(0),
                by_edge: edge.load.refused_connection_count,
            };
            (edge.name, counts)
        });
        let read_reason = |reason: Refusal| {
            (
                reason.as_str().into(),
                METRICS.refusals[reason as usize].get(),
            )
        };
        RequestSample {
            counts: RequestCounts {
                requests: statistics.iter().map(|edge| edge.responses).sum(),
                refused_requests: METRICS.responses.with_label_values(&["503"]).get(),
                refusals_by_reason: Refusal::ALL.map(read_reason).into(),
            },
            edges: edges.collect(),
        }
    }

    fn list_edges(&self) -> Vec<EdgeStatus> {
        // Unlike the catalog's state, these are known before there is a quorum.
        let revoked_keys = (self.client.credentials().subscribe_revocations().borrow()).clone();
        (self.archive).complete_edges(self.fleet.get_edges(), &revoked_keys, SystemTime::now())
    }

    async fn exchange_periodically(self: Arc<Self>) {
        let mut views = self.catalog.subscribe_cluster();
        let mut copied_names = BTreeSet::new();
        for round in rand::random::<u16>() as usize.. {
            let members = views.borrow_and_update().members.clone();
            let peers = members.iter().map(|member| &member.endpoint);
            let peers = peers.filter(|peer| peer.name != self.name).enumerate();
            let turn_count = members
                .len()
                .saturating_sub(1)
                .div_ceil(MAX_PEERS_PER_EXCHANGE);
            let exchanges = Vec::from_iter(peers.filter_map(|(index, peer)| {
                let needs_edges = !copied_names.contains(&peer.name);
                (needs_edges || (index + round).is_multiple_of(turn_count))
                    .then(|| timeout(EXCHANGE_INTERVAL, self.copy_from_peer(peer, needs_edges)))
            }));
            copied_names.extend(join_all(exchanges).await.into_iter().flatten().flatten());
            let time = splitkey_link::get_next_tick(EXCHANGE_INTERVAL, tokio::time::Instant::now());
            if let Ok(Err(_)) = tokio::time::timeout_at(time, views.changed()).await {
                return;
            }
        }
    }

    /// Returns the peer's name. Edges are copied once, because they send heartbeats to all origins.
    async fn copy_from_peer(
        &self,
        peer: &Endpoint,
        needs_edges: bool,
    ) -> Result<String, rpc::Error> {
        if needs_edges {
            let report = self.client.invoke(GetReport, peer, &()).await?;
            self.archive.add_edges(&report.edges, SystemTime::now());
        }
        let (history, health) = tokio::join!(
            self.client.invoke(GetRateHistory, peer, &()),
            self.client.invoke(GetHealth, peer, &())
        );
        if let Ok(history) = history {
            self.archive.history.lock().merge_copy(&history);
        }
        // What the peer cannot fetch may be missing here too, unnoticed until the next audit.
        if let Ok(health) = health {
            let blobs = health.unrepaired.paths.into_keys().collect();
            self.replicator.check_presence(blobs).await;
        }
        Ok(peer.name.clone())
    }

    async fn create_report(&self) -> OriginReport {
        let catalog = self
            .catalog
            .read_barrier()
            .await
            .map(|state| CatalogSummary {
                generation: state.generation(),
                file_count: state.get_totals().file_count,
                byte_count: state.get_totals().byte_count,
                revoked_edges: state.get_revoked_edges().iter().cloned().collect(),
            });
        OriginReport {
            version: env!("CARGO_PKG_VERSION").into(),
            catalog,
            edges: self.list_edges(),
            cluster: self.catalog.subscribe_cluster().borrow().clone(),
            rates: self.archive.traffic.lock().get_rates(),
            certificates: self.certificates.describe(),
            edge_statistics: self.admission.get_edge_statistics(),
        }
    }

    fn create_evidence_report(&self) -> EvidenceReport {
        EvidenceReport {
            edges: self.evidence.list_edges(),
            history: self.archive.history.lock().list_points(&self.name),
        }
    }

    fn create_health_report(&self) -> HealthReport {
        let state = self.catalog.subscribe().borrow().clone();
        let layout = state.get_read_groups().get_layout();
        let read_groups = layout.groups.iter().map(|(region, members)| {
            let names = members.iter().map(|member| member.endpoint.name.clone());
            (region.clone(), names.collect())
        });
        let demand = self.admission.tag_demand.get_demand();
        let requests = self.archive.requests.lock().sum_increases(AVERAGING_PERIOD);
        HealthReport {
            latest_generation: GenerationStatus::from_state(&state),
            held_prefixes: state.get_holds().iter().map(ToString::to_string).collect(),
            read_groups: read_groups.collect(),
            has_read_group_lease: layout.lease.is_some(),
            demand_ratio: demand.get_utilization(),
            catch_up: (demand.is_catching_up).then(|| self.replicator.get_catch_up_progress()),
            unrepaired: self.replicator.get_unrepaired_blobs(),
            recent_requests: requests.counts,
            edge_refusals: requests.edges,
        }
    }
}

fn count_down_regions(edges: &[EdgeStatus]) -> usize {
    let mut regions = BTreeMap::<&str, bool>::new();
    for edge in edges {
        *regions.entry(&edge.region).or_default() |= edge.is_live;
    }
    regions.values().filter(|is_live| !**is_live).count()
}
