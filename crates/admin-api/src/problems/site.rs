//! Problems of the whole site.

use super::{
    LOW_SPACE_ACTION, MIN_REFUSAL_RATIO, OUTAGE_REFUSAL_RATIO, Problem, ProblemKind, Severity,
    have_refusals_ended, is_outage,
};
use crate::{
    format::{format_count, format_names, format_rate, format_ratio, format_reasons},
    health::RequestCounts,
    status::{EdgeStatus, MIN_SIGNIFICANT_RATE, ORIGIN_SHARE_LIMIT, OriginStatus, SiteStatus},
};

pub(super) fn list_problems(status: &SiteStatus) -> Vec<Problem> {
    let checks = [
        check_quorum,
        check_origin_redundancy,
        check_free_space,
        check_edges,
        check_dns,
        check_lost_files,
        check_refusals,
        check_origin_share,
    ];
    let problems = checks.iter().filter_map(|check| check(status));
    problems.chain(check_read_groups(status)).collect()
}

fn create_problem(kind: ProblemKind, message: impl Into<String>) -> Problem {
    Problem::new(kind, "site", message)
}

fn list_origins(status: &SiteStatus, condition: impl Fn(&OriginStatus) -> bool) -> Vec<&str> {
    let origins = status.origins.iter().filter(|origin| condition(origin));
    origins.map(|origin| &*origin.endpoint.name).collect()
}

fn check_quorum(status: &SiteStatus) -> Option<Problem> {
    if status.generation.is_some() {
        return None;
    }
    let reachable = list_origins(status, OriginStatus::is_reachable);
    let message = format!(
        "no reachable origin has a quorum; {} of {} can be reached",
        reachable.len(),
        status.origins.len()
    );
    let mut problem = create_problem(ProblemKind::NoQuorum, message);
    let is_whole = |names: &Vec<String>| names.iter().all(|name| reachable.contains(&&**name));
    if reachable.is_empty() {
        problem.severity = Severity::Unknown;
        problem.impact =
            "Unless only this machine is cut off, downloads and publishing are stopped.";
        problem.action = "Run `splitkey doctor` to check this machine's network and credential, and start the origins.";
    } else if !status.has_read_group_lease && status.read_groups.values().any(is_whole) {
        problem.severity = Severity::Degraded;
        problem.impact = "Publishing is stopped. Only a region whose origins have all kept running may still serve.";
    }
    Some(problem)
}

/// A site with one origin has no redundancy by design, which is a note and not a problem.
fn check_origin_redundancy(status: &SiteStatus) -> Option<Problem> {
    let view = (status.cluster.as_ref()).filter(|view| view.members.len() > 1)?;
    let voters = list_origins(status, |origin| matches!(origin.state, "leader" | "voter"));
    let complete = list_origins(status, |origin| {
        origin.error.is_none() && origin.catch_up.is_none()
    });
    let required = list_origins(status, |origin| {
        let name = &*origin.endpoint.name;
        let has_quorum_without = view.is_quorum(|other| other != name && voters.contains(&other));
        (voters.contains(&name) && !has_quorum_without) || complete == [name]
    });
    let message = match &required[..] {
        [] => return None,
        [name] => format!("cannot lose {name}"),
        names => format!("cannot lose any of {}", format_names(names.iter().copied())),
    };
    Some(create_problem(ProblemKind::NoRedundancy, message))
}

fn check_read_groups(status: &SiteStatus) -> impl Iterator<Item = Problem> {
    let available = list_origins(status, |origin| origin.error.is_none());
    (status.read_groups.iter())
        .filter(move |(_, names)| {
            !available.is_empty() && !names.iter().any(|name| available.contains(&&**name))
        })
        .map(|(region, names)| {
            let names = names.join(", ");
            let message = format!("publishing waits for region {region}: {names}");
            create_problem(ProblemKind::PublishingBlocked, message)
        })
}

fn check_free_space(status: &SiteStatus) -> Option<Problem> {
    let full = list_origins(status, |origin| origin.is_store_full);
    let writable = list_origins(status, |origin| {
        origin.error.is_none() && !origin.is_store_full
    });
    if full.is_empty()
        || status
            .cluster
            .as_ref()?
            .is_quorum(|name| writable.contains(&name))
    {
        return None;
    }
    let names = format_names(full.into_iter());
    let message = format!("no majority can store new files; no space is left on {names}");
    Some(Problem {
        impact: "Publishes of new content fail. Downloads are not affected.",
        action: LOW_SPACE_ACTION,
        ..create_problem(ProblemKind::PublishingBlocked, message)
    })
}

fn check_edges(status: &SiteStatus) -> Option<Problem> {
    let mut up_edges = status.edges.iter().filter(|edge| edge.state == "up");
    match (up_edges.next(), up_edges.next()) {
        _ if status.is_fleet_unknown() => None,
        (None, _) if status.edges.iter().any(EdgeStatus::is_only_drained) => Some(create_problem(
            ProblemKind::OnlyDrainedEdges,
            "only drained edges accept clients",
        )),
        (None, _) => Some(create_problem(ProblemKind::NoEdge, "no edge is up")),
        (Some(edge), None) if status.edges.len() > 1 => Some(create_problem(
            ProblemKind::NoRedundancy,
            format!("cannot lose {}, the only edge that is up", edge.name),
        )),
        _ => None,
    }
}

fn check_dns(status: &SiteStatus) -> Option<Problem> {
    let has_edge = status.regions.iter().any(|region| region.up_count > 0);
    let message = "no edge passes the DNS servers' probes, so they name those that passed last";
    (has_edge && status.count_edges_in_dns() == Some(0))
        .then(|| create_problem(ProblemKind::NoEdgeInDns, message))
}

fn check_lost_files(status: &SiteStatus) -> Option<Problem> {
    let lost = Some(&status.lost_files).filter(|lost| lost.blob_count > 0)?;
    let bound = if lost.is_truncated { "at least " } else { "" };
    if lost.paths.is_empty() {
        let count = format_count(lost.blob_count as u64, "file");
        let message = format!("every reachable origin lacks {bound}{count} of earlier generations");
        return Some(create_problem(ProblemKind::LostOldFiles, message));
    }
    let path_count = lost.paths.len() as u64;
    let message = format!(
        "every reachable origin lacks {bound}{}: {}",
        format_count(path_count, "file"),
        format_names(lost.paths.iter().map(String::as_str))
    );
    let problem = create_problem(ProblemKind::LostFiles, message);
    Some(problem.with_severity_if(Some(path_count) == status.file_count, Severity::Outage))
}

fn check_refusals(status: &SiteStatus) -> Option<Problem> {
    let counts = &status.recent_requests;
    let ratio = counts.refused_requests as f64 / counts.requests.max(1) as f64;
    let message = format!(
        "{} of {} refused in the last minute ({})",
        counts.refused_requests,
        format_count(counts.requests, "request"),
        format_reasons(counts)
    );
    let latest_counts: Option<RequestCounts> = (status.latest_requests.as_ref())
        .map(|samples| samples.iter().map(|sample| &sample.counts).sum());
    let mut problem = create_problem(ProblemKind::Refusals, message);
    let main_reason = (counts.refusals_by_reason.iter()).max_by_key(|(_, count)| **count);
    let main_reason = main_reason.map_or("", |(reason, _)| reason);
    let has_quorum_returned = main_reason == "no_quorum"
        && (status.origins.iter()).all(|origin| origin.state != "unavailable")
        && latest_counts
            .as_ref()
            .is_some_and(|latest| latest.refused_requests == 0);
    problem.action = match main_reason {
        "passthrough" => {
            "Clients without a CBC suite have used up their budget. Raise `admission.passthrough_percent` or `admission.passthrough_burst`, or set `overflow_redirect`."
        }
        "uplink" => "Add origins, or raise `admission.uplink_megabits_per_second`.",
        "tag_work" | "handshakes" => "The origins are at their limit. Add origins or cores.",
        "no_quorum" => "Restore the quorum, if an origin still lacks it.",
        "blob_unavailable" => "Repair the missing files.",
        _ => problem.action,
    };
    // The last few seconds decide, unless they had no request.
    let current = (latest_counts.as_ref())
        .filter(|latest| latest.requests > 0)
        .unwrap_or(counts);
    let is_outage = is_outage(counts.refused_requests, counts.requests)
        && current.refused_requests as f64 >= OUTAGE_REFUSAL_RATIO * current.requests as f64;
    let has_ended = has_quorum_returned
        || have_refusals_ended(status, MIN_REFUSAL_RATIO, |sample| {
            sample.counts.refused_requests
        });
    (ratio >= MIN_REFUSAL_RATIO).then(|| {
        problem
            .with_severity_if(is_outage, Severity::Outage)
            .with_end_if(has_ended)
    })
}

fn check_origin_share(status: &SiteStatus) -> Option<Problem> {
    let sent_rate = status.origin_sent_bytes_per_second;
    let is_significant = sent_rate.min(status.delivered_bytes_per_second) >= MIN_SIGNIFICANT_RATE;
    (is_significant && status.origin_share >= Some(ORIGIN_SHARE_LIMIT)).then(|| {
        let (share, rate) = (format_ratio(status.origin_share), format_rate(sent_rate));
        let message = format!("origins sent {share} of the last minute's bytes, at {rate}");
        create_problem(ProblemKind::OriginShare, message)
    })
}
