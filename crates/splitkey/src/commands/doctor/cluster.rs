//! Checks that the nodes agree on which cluster is the site.

use futures::future::join_all;
use splitkey_admin_api::{bucket::StorePhase, problems::ProblemKind, status::SiteStatus};
use splitkey_link::{
    Endpoint,
    cluster_follower::{
        RecordPaths,
        messages::{ClusterQuery, PollCluster},
    },
    rpc,
};
use tokio::time::timeout;

use super::{
    NETWORK_TIMEOUT,
    findings::{Findings, Severity},
};

/// Compares the record of an edge or a DNS server with each of `origins` that has a quorum.
pub async fn check_record(
    findings: &mut Findings,
    client: &rpc::Client,
    origins: &[Endpoint],
    record_paths: &RecordPaths,
) {
    let record = record_paths.read_record();
    let Some(followed) = record.checkpoint.map(|checkpoint| checkpoint.identity) else {
        return;
    };
    findings.report(
        Severity::Ok,
        "identity",
        format!("this node follows {followed}"),
    );
    let query = ClusterQuery {
        expected: record.get_expected_cluster(),
        known_version: None,
    };
    let polls = (origins.iter())
        .map(|origin| timeout(NETWORK_TIMEOUT, client.invoke(PollCluster, origin, &query)));
    for (origin, result) in origins.iter().zip(join_all(polls).await) {
        if let Ok(Ok(report)) = result
            && let Some(mismatch) = report.mismatch
        {
            let actual = (report.checkpoint)
                .map_or("a cluster without an identity".into(), |actual| {
                    actual.identity.to_string()
                });
            let message = format!(
                "refusing {actual}: {mismatch}. If that is meant to be the site, run `splitkey recover \
                 --accept-data-loss --replace-site` on it; to move only this node, stop it and delete {record_paths}"
            );
            findings.report(
                Severity::Failure,
                &format!("identity of {}", origin.name),
                message,
            );
        }
    }
}

pub fn check_status(findings: &mut Findings, status: &SiteStatus) {
    if let Some(identity) = status.identity {
        findings.report(Severity::Ok, "identity", identity);
    }
    for problem in &status.problems {
        if matches!(
            problem.kind,
            ProblemKind::ClusterRefused
                | ProblemKind::OtherCluster
                | ProblemKind::BucketFailing
                | ProblemKind::DamagedObjects
        ) {
            let message = format!("{}. {}", problem.message, problem.action);
            findings.report(Severity::Failure, &problem.subject, message);
        }
    }
    for (name, report) in &status.store.origins {
        if let Some(report) = report.as_ref().filter(|report| report.error.is_none())
            && let Some(url) = &report.url
        {
            let (severity, message) = match report.phase {
                StorePhase::Local => (
                    Severity::Warning,
                    format!("{url} is not in use; see `splitkey store move`"),
                ),
                _ => (Severity::Ok, format!("reads {url}")),
            };
            findings.report(severity, &format!("bucket of {name}"), message);
        }
    }
}
