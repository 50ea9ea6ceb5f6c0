//! What in a site's status needs an operator's attention.

use bytesize::ByteSize;
use serde::Serialize;

use crate::{
    evidence::DnsState,
    status::{EdgeStatus, SiteStatus},
};

#[derive(Debug, PartialEq, Serialize)]
pub struct Problem {
    pub kind: ProblemKind,
    /// The name of a node, or `site`.
    pub subject: String,
    pub message: String,
}

/// The most serious first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ProblemKind {
    NoQuorum,
    NoEdge,
    OriginFailed,
    CutsDownloads,
    Down,
    OutOfDns,
    MacFailures,
}

/// Returns the edge's most serious problem and its description. Draining is none.
pub fn find_edge_problem(edge: &EdgeStatus) -> Option<(ProblemKind, String)> {
    if edge.cuts_downloads {
        return Some((ProblemKind::CutsDownloads, describe_cuts(edge)));
    }
    let (problem, message) = match edge.dns_state {
        _ if edge.state == "down" => (ProblemKind::Down, "down; no heartbeat arrives"),
        Some(DnsState::ProbeFailed) => (ProblemKind::OutOfDns, "out of DNS; probes fail"),
        Some(DnsState::NoUsableOrigin) => (ProblemKind::OutOfDns, "out of DNS; probes get 503"),
        Some(DnsState::Saturated) => (ProblemKind::OutOfDns, "out of DNS; above 90% of a limit"),
        _ if edge.counters.mac_failures > 0 => (
            ProblemKind::MacFailures,
            "clients have reported corrupt records",
        ),
        _ => return None,
    };
    Some((problem, message.into()))
}

fn describe_cuts(edge: &EdgeStatus) -> String {
    let is_excluded = edge.dns_state == Some(DnsState::CutsDownloads);
    let Some(finding) = edge.cut_finding else {
        return "cuts downloads, and is out of DNS; the DNS server's /edges.json says why".into();
    };
    let evidence = format!(
        "{} responses to {} of {} client networks ended before {} in the last minute",
        finding.cut_responses,
        finding.cut_networks,
        finding.networks,
        ByteSize(finding.min_threshold),
    );
    match (is_excluded, finding.is_widespread()) {
        (true, _) => format!("cuts downloads, and is out of DNS; {evidence}"),
        (false, true) => format!("cuts downloads; {evidence}"),
        (false, false) => format!("cuts downloads, unless its clients abort them; {evidence}"),
    }
}

pub(crate) fn list_problems(status: &SiteStatus) -> Vec<Problem> {
    let create_problem = |kind, subject: &str, message: &str| Problem {
        kind,
        subject: subject.into(),
        message: message.into(),
    };
    let mut problems = Vec::new();
    if status.generation.is_none() {
        problems.push(create_problem(
            ProblemKind::NoQuorum,
            "site",
            "no reachable origin has a quorum",
        ));
    }
    if status.edges.iter().all(|edge| edge.state != "up") {
        problems.push(create_problem(ProblemKind::NoEdge, "site", "no edge is up"));
    }
    for origin in &status.origins {
        let error = origin.error.as_ref();
        problems.extend(
            error.map(|error| {
                create_problem(ProblemKind::OriginFailed, &origin.endpoint.name, error)
            }),
        );
    }
    let mut edge_problems: Vec<_> = (status.edges.iter())
        .filter_map(|edge| Some((find_edge_problem(edge)?, &edge.name)))
        .collect();
    edge_problems.sort();
    let edge_problems = edge_problems.iter();
    problems
        .extend(edge_problems.map(|((kind, message), name)| create_problem(*kind, name, message)));
    problems
}
