//! Checks that the nodes agree on which cluster is the site.

use futures::future::join_all;
use splitkey_admin_api::{bucket::StorePhase, problems::ProblemKind, status::SiteStatus};
use splitkey_link::{
    Checkpoint, Endpoint, Role,
    cluster_follower::{
        RecordPaths, UNPROVEN_SITE_MESSAGE,
        messages::{ClusterQuery, PollCluster},
    },
    rpc,
};
use tokio::time::timeout;

use super::{
    NETWORK_TIMEOUT,
    findings::{Findings, Severity},
};

/// Compares the record of an edge, a DNS server or a command with each of `origins` that has a quorum.
pub async fn check_record(
    findings: &mut Findings,
    client: &rpc::Client,
    origins: &[Endpoint],
    record_paths: &RecordPaths,
) {
    let record = record_paths.read_record();
    let is_command = matches!(
        client.credentials().identity().role,
        Role::Admin | Role::Publisher
    );
    match record.checkpoint {
        Some(Checkpoint { identity, .. }) => findings.report(
            Severity::Ok,
            "identity",
            format!("this node follows {identity}"),
        ),
        None if is_command => return,
        None => {}
    }
    let query = ClusterQuery {
        expected: record.get_expected_cluster(),
        known_version: None,
    };
    let polls = (origins.iter())
        .map(|origin| timeout(NETWORK_TIMEOUT, client.invoke(PollCluster, origin, &query)));
    for (origin, result) in origins.iter().zip(join_all(polls).await) {
        let (Ok(Ok(report)), subject) = (result, format!("identity of {}", origin.name)) else {
            continue;
        };
        if let Some(mismatch) = report.mismatch {
            let actual = (report.checkpoint)
                .map_or("a cluster without an identity".into(), |actual| {
                    actual.identity.to_string()
                });
            let message = format!(
                "refusing {actual}: {mismatch}. If that is meant to be the site, run `splitkey recover \
                 --accept-data-loss --replace-site` on it; to move only this node, stop it and delete {record_paths}"
            );
            findings.report(Severity::Failure, &subject, message);
        } else if !record.accepts_cluster(&origin.name, &report, origins) {
            findings.report(Severity::Failure, &subject, UNPROVEN_SITE_MESSAGE);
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
