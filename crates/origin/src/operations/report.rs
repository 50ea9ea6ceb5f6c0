//! Samples and serves this origin's report.

use std::{
    sync::Arc,
    time::{Duration, Instant, SystemTime, UNIX_EPOCH},
};

use parking_lot::Mutex;
use prometheus::{register_int_gauge, register_int_gauge_vec};
use splitkey_admin_api::{
    evidence::{EvidenceReport, GetEvidence},
    report::{CatalogSummary, GetReport, OriginReport, TrafficRates},
};
use splitkey_catalog::Catalog;
use splitkey_link::rpc::Routes;
use splitkey_tls::SiteCertificates;

use super::{
    history::{History, Sample},
    traffic::RecentTraffic,
};
use crate::{
    admission::Admission,
    evidence::{Evidence, EvidenceMetrics},
    fleet::Fleet,
    metrics::METRICS,
};

const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub struct Reporter {
    pub catalog: Catalog,
    pub fleet: Fleet,
    pub admission: Admission,
    pub evidence: Evidence,
    pub certificates: SiteCertificates,
}

impl Reporter {
    /// Starts sampling on the current tokio runtime, and returns the routes of the reports.
    pub fn start(self) -> prometheus::Result<Routes> {
        let edge_counts = register_int_gauge_vec!(
            "splitkey_origin_edges",
            "Edges heard from in the last day, by whether their heartbeats arrive.",
            &["state"]
        )?;
        let certificate_expiry = register_int_gauge!(
            "splitkey_origin_certificate_expiry_timestamp_seconds",
            "When the first of the site's certificates expires."
        )?;
        let traffic = Arc::new(Mutex::new(RecentTraffic::default()));
        let (reporter, reported_traffic) = (self.clone(), traffic.clone());
        let history = Arc::new(Mutex::new(History::default()));
        let (evidence, reported_history) = (self.evidence.clone(), history.clone());
        let mut evidence_metrics = EvidenceMetrics::register()?;
        splitkey_link::spawn_supervised(async move {
            loop {
                let edges = self.fleet.get_edges();
                for (state, is_live) in [("up", true), ("down", false)] {
                    let count = edges.iter().filter(|edge| edge.is_live == is_live).count();
                    edge_counts.with_label_values(&[state]).set(count as i64);
                }
                let expiry = self
                    .certificates
                    .describe()
                    .iter()
                    .map(|summary| summary.expires_at)
                    .min();
                let expiry = expiry.and_then(|time| time.duration_since(UNIX_EPOCH).ok());
                certificate_expiry.set(expiry.unwrap_or_default().as_secs() as i64);
                let now = Instant::now();
                let counts = (self.evidence).advance_time(&edges, &mut evidence_metrics, now);
                let up_edge_count = edges.iter().filter(|edge| edge.is_live).count();
                let (sent_bytes, delivered_bytes) = traffic.lock().record_counters(
                    now,
                    METRICS.sent_bytes.iter().map(|counter| counter.get()).sum(),
                    edges
                        .into_iter()
                        .map(|edge| (edge.name, edge.load.sent_bytes))
                        .collect(),
                );
                let sample = Sample {
                    sent_bytes,
                    delivered_bytes,
                    counts,
                    total_refusal_count: METRICS.refusals.iter().map(|counter| counter.get()).sum(),
                    up_edge_count,
                };
                let unix_time = SystemTime::now().duration_since(UNIX_EPOCH);
                (history.lock()).add_sample(now, unix_time.unwrap_or_default().as_secs(), &sample);
                tokio::time::sleep(SAMPLE_INTERVAL).await;
            }
        });
        let send_report = async move |_, ()| {
            let rates = reported_traffic.lock().get_rates();
            Ok(reporter.create_report(rates).await)
        };
        let routes = evidence.create_routes().add_rpc(GetReport, send_report);
        Ok(routes.add_rpc(GetEvidence, async move |_, ()| {
            Ok(EvidenceReport {
                edges: evidence.list_edges(),
                history: reported_history.lock().list_points(),
            })
        }))
    }

    async fn create_report(&self, rates: TrafficRates) -> OriginReport {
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
            catalog: catalog.map_err(|error| error.to_string()),
            cluster: self.catalog.subscribe_cluster().borrow().clone(),
            rates,
            certificates: self.certificates.describe(),
            edges: self.fleet.get_edges(),
            edge_statistics: self.admission.get_edge_statistics(),
        }
    }
}
