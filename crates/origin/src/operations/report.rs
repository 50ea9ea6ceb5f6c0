//! Samples and serves this origin's report.

use std::{
    sync::Arc,
    time::{Duration, Instant, UNIX_EPOCH},
};

use parking_lot::Mutex;
use prometheus::{register_int_gauge, register_int_gauge_vec};
use splitkey_admin_api::report::{CatalogSummary, GetReport, OriginReport, TrafficRates};
use splitkey_catalog::Catalog;
use splitkey_link::rpc::Routes;
use splitkey_tls::SiteCertificates;

use super::traffic::TrafficWindow;
use crate::{admission::Admission, fleet::Fleet, metrics::METRICS};

const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub struct Reporter {
    pub catalog: Catalog,
    pub fleet: Fleet,
    pub admission: Admission,
    pub certificates: SiteCertificates,
}

impl Reporter {
    /// Starts sampling on the current tokio runtime, and returns the route of [`GetReport`].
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
        let traffic = Arc::new(Mutex::new(TrafficWindow::default()));
        let (reporter, reported_traffic) = (self.clone(), traffic.clone());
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
                traffic.lock().record_counters(
                    Instant::now(),
                    METRICS.sent_bytes.iter().map(|counter| counter.get()).sum(),
                    edges
                        .into_iter()
                        .map(|edge| (edge.name, edge.load.sent_bytes))
                        .collect(),
                );
                tokio::time::sleep(SAMPLE_INTERVAL).await;
            }
        });
        let send_report = async move |_, ()| {
            let rates = reported_traffic.lock().get_rates();
            Ok(reporter.create_report(rates).await)
        };
        Ok(Routes::default().add_rpc(GetReport, send_report))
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
