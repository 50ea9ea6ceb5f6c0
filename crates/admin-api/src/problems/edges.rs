//! Problems of edges and their regions.

use std::time::SystemTime;

use bytesize::ByteSize;

use super::{MIN_REFUSAL_RATIO, Problem, ProblemKind, Severity};
use crate::{
    evidence::DnsState,
    format::{format_count, format_relative_time},
    status::{EdgeStatus, RegionStatus, SiteStatus},
};

pub(super) fn list_problems(status: &SiteStatus) -> impl Iterator<Item = Problem> {
    let edge_problems = status.edges.iter().filter_map(|edge| {
        let (kind, message) = find_edge_problem(edge, status.time)?;
        let fails_clients = kind == ProblemKind::CutsDownloads
            && edge.dns_state <= Some(DnsState::Unverified)
            && (edge.cut_finding).is_some_and(|finding| finding.is_widespread());
        let problem = Problem::new(kind, &edge.name, message).with_region(&edge.region);
        Some(problem.with_severity_if(fails_clients, Severity::Degraded))
    });
    let regions = status.regions.iter();
    edge_problems.chain(regions.filter_map(|region| check_region(region, status)))
}

fn check_region(region: &RegionStatus, status: &SiteStatus) -> Option<Problem> {
    if region.up_count > 0 || status.regions.len() == 1 {
        return None;
    }
    let edges = (status.edges.iter()).filter(|edge| edge.region == region.name);
    let time = edges.filter_map(|edge| edge.down_since).max()?;
    let message = format!(
        "no edge up since {}",
        format_relative_time(time, status.time)
    );
    let problem = Problem::new(ProblemKind::RegionDown, &region.name, message);
    let lacks_steering = status.count_edges_in_dns().is_none();
    Some((problem.with_region(&region.name)).with_severity_if(lacks_steering, Severity::Degraded))
}

/// Returns the edge's most serious problem and its description. Draining is none.
pub fn find_edge_problem(edge: &EdgeStatus, now: SystemTime) -> Option<(ProblemKind, String)> {
    if let Some(time) = edge.down_since {
        let message = format!("down since {}", format_relative_time(time, now));
        return Some((ProblemKind::Down, message));
    }
    if edge.cuts_downloads {
        return Some((ProblemKind::CutsDownloads, describe_cuts(edge)));
    }
    let refused_count = edge.recent_refusals.by_edge;
    let (problem, message) = match edge.dns_state {
        Some(DnsState::ProbeFailed) => (ProblemKind::OutOfDns, "out of DNS; probes fail"),
        Some(DnsState::NoUsableOrigin) => (ProblemKind::OutOfDns, "out of DNS; probes get 503"),
        Some(DnsState::Saturated) => (ProblemKind::OutOfDns, "out of DNS; above 90% of a limit"),
        _ if refused_count as f64 > MIN_REFUSAL_RATIO * edge.last_minute.ended_responses as f64 => {
            let count = format_count(refused_count, "connection");
            let message = format!("refused {count} in the last minute");
            return Some((ProblemKind::RefusesConnections, message));
        }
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
