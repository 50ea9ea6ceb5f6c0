//! Problems of edges and their regions.

use std::time::SystemTime;

use bytesize::ByteSize;

use super::{MIN_REFUSAL_RATIO, Problem, ProblemKind, Severity, have_refusals_ended, is_outage};
use crate::{
    evidence::DnsState,
    format::{format_count, format_relative_time},
    status::{EdgeStatus, RegionStatus, SiteStatus},
    storage::{describe_low_space, format_cache_disk_name},
};

/// A single client can cause such a finding on a healthy edge.
const UNCONFIRMED_CUTS_ACTION: &str = "Download a large file through the edge. If it arrives whole, \
    the cause is clients that abort, and the edge needs nothing.";

pub(super) fn list_problems(status: &SiteStatus) -> impl Iterator<Item = Problem> {
    // Each edge counts for itself, so that one cannot claim an outage of the others.
    let is_site_refusing = (status.edges.iter().filter(|edge| edge.state == "up")).all(|edge| {
        let refused_count = edge.recent_refusals.by_edge;
        is_outage(
            refused_count,
            refused_count.saturating_add(edge.last_minute.ended_responses),
        )
    });
    let create_problem = move |edge: &EdgeStatus, (kind, message)| {
        let problem = Problem::new(kind, &edge.name, message).with_region(&edge.region);
        match kind {
            ProblemKind::CutsDownloads => {
                let fails_clients = edge.dns_state <= Some(DnsState::Unverified)
                    && (edge.cut_finding).is_some_and(|finding| finding.is_widespread());
                let mut problem = problem.with_severity_if(fails_clients, Severity::Degraded);
                if !fails_clients && edge.dns_state != Some(DnsState::CutsDownloads) {
                    problem.action = UNCONFIRMED_CUTS_ACTION;
                }
                problem
            }
            ProblemKind::RefusesConnections => {
                // The count includes the probes that keep such an edge out of DNS.
                let fails_probes = matches!(
                    edge.dns_state,
                    Some(DnsState::ProbeFailed | DnsState::NoUsableOrigin)
                );
                let has_ended = have_refusals_ended(status, 0.0, |sample| {
                    (sample.edges.get(&edge.name)).map_or(0, |counts| counts.by_edge)
                });
                (problem.with_severity_if(fails_probes, Severity::Warning))
                    .with_severity_if(is_site_refusing && edge.state == "up", Severity::Outage)
                    .with_end_if(has_ended)
            }
            _ => problem,
        }
    };
    let edge_problems = status.edges.iter().flat_map(move |edge| {
        (list_edge_problems(edge, status.time).into_iter())
            .map(move |problem| create_problem(edge, problem))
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

/// Returns the edge's first problem and its description. Draining is none.
pub fn find_edge_problem(edge: &EdgeStatus, now: SystemTime) -> Option<(ProblemKind, String)> {
    list_edge_problems(edge, now).into_iter().next()
}

fn list_edge_problems(edge: &EdgeStatus, now: SystemTime) -> Vec<(ProblemKind, String)> {
    if let Some(time) = edge.down_since {
        let message = format!("down since {}", format_relative_time(time, now));
        return vec![(ProblemKind::Down, message)];
    }
    let mut problems = Vec::new();
    if edge.cuts_downloads {
        problems.push((ProblemKind::CutsDownloads, describe_cuts(edge)));
    }
    if let Some(cause) = edge.condition.slow_cause {
        let state = match edge.condition.is_excluded {
            true => "is slow, and out of DNS and peer fill",
            false => "is slow, but too many edges are to leave it out",
        };
        problems.push((
            ProblemKind::SlowEdge,
            format!("{state}; {}", cause.describe()),
        ));
    }
    let dns_cause = match edge.dns_state {
        Some(DnsState::ProbeFailed) => Some("probes fail"),
        Some(DnsState::NoUsableOrigin) => Some("probes get 503"),
        Some(DnsState::Saturated) => Some("above 90% of a limit"),
        _ => None,
    };
    problems.extend(dns_cause.map(|cause| (ProblemKind::OutOfDns, format!("out of DNS; {cause}"))));
    let refused_count = edge.recent_refusals.by_edge;
    if refused_count as f64 > MIN_REFUSAL_RATIO * edge.last_minute.ended_responses as f64 {
        let count = format_count(refused_count, "connection");
        let message = format!("refused {count} in the last minute");
        problems.push((ProblemKind::RefusesConnections, message));
    }
    if edge.counters.mac_failures > 0 {
        let message = "clients have reported corrupt records";
        problems.push((ProblemKind::MacFailures, message.into()));
    }
    if !edge.condition.lost_disks.is_empty() {
        let indexes = edge.condition.lost_disks.iter();
        let names = Vec::from_iter(indexes.map(|&index| format_cache_disk_name(index.into())));
        let message = format!("carries on without a cache disk: {}", names.join(", "));
        problems.push((ProblemKind::LostCacheDisk, message));
    }
    problems.extend(describe_low_space(&edge.disks).map(|text| (ProblemKind::LowCacheSpace, text)));
    problems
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
