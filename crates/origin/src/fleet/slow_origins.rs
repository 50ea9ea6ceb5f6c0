//! Keeps the edges' reports of slow origins for the status. Nothing else may depend on these claims.

use std::{
    collections::BTreeMap,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::ensure;
use parking_lot::Mutex;
use splitkey_link::{
    rpc::Routes,
    slow_origins::{
        GetSlowOriginReports, MAX_REPORTED_ORIGIN_COUNT, ReportSlowOrigins, SlowOrigins,
    },
    validate_name,
};

use crate::operations::reject_as_invalid;

const REPORT_LIFETIME: Duration = Duration::from_secs(4);

pub(super) fn create_routes() -> Routes {
    // Only the cluster's CA can add a key.
    let reports = Arc::new(Mutex::new(BTreeMap::<String, (Instant, SlowOrigins)>::new()));
    let stored_reports = reports.clone();
    Routes::default()
        .add_rpc(ReportSlowOrigins, async move |edge, report: SlowOrigins| {
            validate_report(&report).map_err(reject_as_invalid)?;
            (reports.lock()).insert(edge.name.to_string(), (Instant::now(), report));
            Ok(())
        })
        .add_rpc(GetSlowOriginReports, async move |_, ()| {
            let mut reports = stored_reports.lock();
            reports.retain(|_, (time, _)| time.elapsed() < REPORT_LIFETIME);
            let reports = reports.iter();
            Ok((reports.map(|(edge, (_, report))| (edge.clone(), report.clone()))).collect())
        })
}

fn validate_report(report: &SlowOrigins) -> anyhow::Result<()> {
    ensure!(
        report.len() <= MAX_REPORTED_ORIGIN_COUNT,
        "{} origins; expected at most {MAX_REPORTED_ORIGIN_COUNT}",
        report.len()
    );
    report.keys().try_for_each(|name| validate_name(name))
}
