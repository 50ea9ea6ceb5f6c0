//! The state of the whole site, merged from the reports of all origins.

use std::{
    collections::BTreeMap,
    net::SocketAddr,
    time::{Duration, SystemTime},
};

use futures::future::join_all;
use serde::Serialize;
use splitkey_link::{Endpoint, fleet, rpc};
use splitkey_tls::{CertificateSummary, KeyType};
use tokio::time::timeout;

use crate::{
    cuts::CutFinding,
    evidence::{
        ByteKind, Counts, DnsState, EdgeEvidence, EvidenceReport, GetEvidence, HistoryPoint,
    },
    problems::{Problem, find_edge_problem, list_problems},
    report::{EdgeStatistics, GetReport, OriginReport},
};

const REPORT_TIMEOUT: Duration = Duration::from_secs(4);

/// The output of `splitkey status --json`. Rates are means over the last minute.
#[derive(Serialize)]
pub struct SiteStatus {
    /// `None` without a quorum, like `file_count` and `byte_count`.
    pub generation: Option<u64>,
    pub file_count: Option<u64>,
    pub byte_count: Option<u64>,
    /// The most serious first.
    pub problems: Vec<Problem>,
    pub delivered_bytes_per_second: f64,
    pub origin_sent_bytes_per_second: f64,
    /// `None` if nothing was delivered.
    pub origin_share: Option<f64>,
    pub cache_hit_ratio: Option<f64>,
    #[serde(flatten)]
    pub counters: Counters,
    pub last_minute: Deliveries,
    pub total: Deliveries,
    pub origins: Vec<OriginStatus>,
    /// Sorted by name.
    pub regions: Vec<RegionStatus>,
    /// Sorted by region, then by name.
    pub edges: Vec<EdgeStatus>,
    pub revoked_edges: Vec<String>,
    /// The last hour, oldest first.
    pub history: Vec<HistoryPoint>,
}

/// What the origins count of the responses to clients, without the probes of DNS servers. A `total`
/// runs from each origin's start. Origins of release 0.1.0 add nothing.
#[derive(Clone, Copy, Serialize)]
pub struct Deliveries {
    pub ended_responses: u64,
    pub cut_responses: u64,
    pub released_bytes: u64,
    pub claimed_bytes: u64,
    pub digest_bytes: u64,
    pub probe_bytes: u64,
    pub handshake_median_seconds: Option<f64>,
    pub handshake_p90_seconds: Option<f64>,
}

impl From<&Counts> for Deliveries {
    fn from(counts: &Counts) -> Self {
        Self {
            ended_responses: counts.get_response_count(),
            cut_responses: counts.get_cut_count(),
            released_bytes: counts.get_bytes(ByteKind::Released),
            claimed_bytes: counts.get_bytes(ByteKind::Claimed),
            digest_bytes: counts.get_bytes(ByteKind::Digest),
            probe_bytes: counts.get_bytes(ByteKind::Probe),
            handshake_median_seconds: counts.estimate_handshake_seconds(0.5),
            handshake_p90_seconds: counts.estimate_handshake_seconds(0.9),
        }
    }
}

#[derive(Serialize)]
pub struct RegionStatus {
    pub name: String,
    pub edge_count: usize,
    pub up_count: usize,
    pub draining_count: usize,
    /// `None` if no DNS server reports on any of the edges.
    pub in_dns_count: Option<usize>,
    /// The edges that have a problem.
    pub problem_count: usize,
    pub sent_bytes_per_second: f64,
    pub cache_hit_ratio: Option<f64>,
    #[serde(flatten)]
    pub counters: Counters,
    pub last_minute: Deliveries,
    pub total: Deliveries,
}

/// Counted by the origins since each of them started, so an edge cannot falsify them.
#[derive(Clone, Copy, Default, Serialize)]
pub struct Counters {
    pub open_connections: u64,
    pub split_connections: u64,
    pub digest_connections: u64,
    pub passthrough_connections: u64,
    pub responses: u64,
    pub refusals: u64,
    pub mac_failures: u64,
}

#[derive(Serialize)]
pub struct OriginStatus {
    #[serde(flatten)]
    pub endpoint: Endpoint,
    /// `leader`, `voter`, `learner`, `unavailable` (no quorum) or `unreachable`.
    pub state: &'static str,
    /// Why the origin is unavailable or unreachable.
    pub error: Option<String>,
    pub version: Option<String>,
    pub sent_bytes_per_second: f64,
    #[serde(flatten)]
    pub counters: Counters,
    pub certificates: Vec<CertificateStatus>,
}

#[derive(Serialize)]
pub struct CertificateStatus {
    pub host_names: Vec<String>,
    pub key_type: KeyType,
    #[serde(with = "humantime_serde")]
    pub expires_at: SystemTime,
}

#[derive(Serialize)]
pub struct EdgeStatus {
    pub name: String,
    pub region: String,
    /// `up`, `draining` or `down`.
    pub state: &'static str,
    /// `None` for release 0.1.0, which announces none.
    pub version: Option<String>,
    /// `None` if no DNS server reports on the edge.
    pub dns_state: Option<DnsState>,
    /// Whether the edge must be assumed to cut downloads.
    pub cuts_downloads: bool,
    /// The origins' evidence of the last minute, which aborting clients can cause too.
    pub cut_finding: Option<CutFinding>,
    pub link_address: String,
    pub public_addresses: Vec<SocketAddr>,
    /// Between the last two heartbeats.
    pub sent_bytes_per_second: u64,
    pub cache_hit_ratio: Option<f64>,
    pub cache_used_bytes: u64,
    /// Connections that the edge refused without asking an origin.
    pub refused_connections: u64,
    #[serde(flatten)]
    pub counters: Counters,
    pub last_minute: Deliveries,
    pub total: Deliveries,
}

/// One origin's replies.
pub struct Reply {
    pub origin: Endpoint,
    pub report: Result<OriginReport, String>,
    /// Empty if the origin is unreachable or runs release 0.1.0.
    pub evidence: EvidenceReport,
}

/// Asks `origins`, and any further members that they name, for their reports.
pub async fn collect_status(client: &rpc::Client, origins: &[Endpoint]) -> SiteStatus {
    let fetch_report = |origin: Endpoint| async move {
        let (report, evidence) = tokio::join!(
            timeout(REPORT_TIMEOUT, client.invoke(GetReport, &origin, &())),
            timeout(REPORT_TIMEOUT, client.invoke(GetEvidence, &origin, &())),
        );
        let report = match report {
            Ok(result) => result.map_err(|error| error.to_string()),
            Err(_) => Err(format!("no reply within {REPORT_TIMEOUT:?}")),
        };
        let evidence = evidence.ok().and_then(Result::ok).unwrap_or_default();
        Reply {
            origin,
            report,
            evidence,
        }
    };
    let mut replies = join_all(origins.iter().cloned().map(fetch_report)).await;
    let unlisted_members: BTreeMap<_, _> = (replies.iter().flat_map(|reply| &reply.report))
        .flat_map(|report| &report.cluster.members)
        .filter(|member| {
            origins
                .iter()
                .all(|origin| origin.name != member.endpoint.name)
        })
        .map(|member| (member.endpoint.name.clone(), member.endpoint.clone()))
        .collect();
    replies.extend(join_all(unlisted_members.into_values().map(fetch_report)).await);
    merge_replies(&replies)
}

pub fn merge_replies(replies: &[Reply]) -> SiteStatus {
    let iterate_reports = || replies.iter().flat_map(|reply| &reply.report);
    let catalog = (iterate_reports().flat_map(|report| &report.catalog))
        .max_by_key(|catalog| (catalog.generation, catalog.revoked_edges.len()));
    let revoked_edges = catalog.map_or(Vec::new(), |catalog| catalog.revoked_edges.clone());

    let mut heartbeats = BTreeMap::<&str, &fleet::EdgeStatus>::new();
    for edge in iterate_reports().flat_map(|report| &report.edges) {
        let newest = heartbeats.entry(&edge.name).or_insert(edge);
        if edge.heartbeat_age_seconds < newest.heartbeat_age_seconds {
            *newest = edge;
        }
    }
    for name in &revoked_edges {
        heartbeats.remove(name.as_str());
    }
    let mut statistics = BTreeMap::<&str, Vec<&EdgeStatistics>>::new();
    for entry in iterate_reports().flat_map(|report| &report.edge_statistics) {
        statistics.entry(&entry.name).or_default().push(entry);
    }
    let mut evidence = BTreeMap::<&str, EdgeEvidence>::new();
    for (name, entry) in replies.iter().flat_map(|reply| &reply.evidence.edges) {
        *evidence.entry(name).or_default() += entry;
    }
    let no_evidence = EdgeEvidence::default();
    let mut sources: Vec<_> = (heartbeats.iter())
        .map(|(name, heartbeat)| EdgeSources {
            heartbeat,
            statistics: statistics.get(name).map_or(&[], Vec::as_slice),
            evidence: evidence.get(name).unwrap_or(&no_evidence),
        })
        .collect();
    sources.sort_by_key(|edge| &edge.heartbeat.region);
    let (mut regions, mut edges) = (Vec::new(), Vec::new());
    for sources in
        sources.chunk_by(|first, second| first.heartbeat.region == second.heartbeat.region)
    {
        let start = edges.len();
        edges.extend(sources.iter().map(describe_edge));
        regions.push(describe_region(sources, &edges[start..]));
    }
    let (last_minute, total) = sum_deliveries(evidence.values());

    let iterate_rates = || iterate_reports().map(|report| report.rates);
    let sent_rate = iterate_rates().fold(0.0, |sum, rates| sum + rates.sent_bytes_per_second);
    // Every origin counts the whole fleet's deliveries; one that has just started has seen fewer.
    let delivered_rate = iterate_rates().fold(0.0, |maximum, rates| {
        rates.delivered_bytes_per_second.max(maximum)
    });
    let mut status = SiteStatus {
        problems: Vec::new(),
        generation: catalog.map(|catalog| catalog.generation),
        file_count: catalog.map(|catalog| catalog.file_count),
        byte_count: catalog.map(|catalog| catalog.byte_count),
        delivered_bytes_per_second: delivered_rate,
        origin_sent_bytes_per_second: sent_rate,
        origin_share: (delivered_rate > 0.0).then(|| sent_rate / delivered_rate),
        cache_hit_ratio: compute_hit_ratio(heartbeats.values().copied()),
        counters: sum_counters(statistics.values().flatten().copied()),
        origins: replies
            .iter()
            .map(|reply| describe_origin(&reply.origin, &reply.report))
            .collect(),
        last_minute,
        total,
        regions,
        edges,
        revoked_edges,
        history: merge_histories(replies),
    };
    status.problems = list_problems(&status);
    status
}

fn merge_histories(replies: &[Reply]) -> Vec<HistoryPoint> {
    let mut sums = BTreeMap::<u64, HistoryPoint>::new();
    for point in replies.iter().flat_map(|reply| &reply.evidence.history) {
        let sum = sums.entry(point.unix_time).or_default();
        sum.unix_time = point.unix_time;
        sum.origin_sent_bytes_per_second += point.origin_sent_bytes_per_second;
        sum.responses_per_second += point.responses_per_second;
        sum.cut_responses_per_second += point.cut_responses_per_second;
        sum.refusals_per_second += point.refusals_per_second;
        // Every origin counts these for the whole fleet.
        sum.delivered_bytes_per_second =
            (sum.delivered_bytes_per_second).max(point.delivered_bytes_per_second);
        sum.up_edge_count = sum.up_edge_count.max(point.up_edge_count);
    }
    sums.into_values().collect()
}

fn describe_origin(origin: &Endpoint, result: &Result<OriginReport, String>) -> OriginStatus {
    let (state, error) = match result {
        Err(error) => ("unreachable", Some(error)),
        Ok(OriginReport {
            catalog: Err(error),
            ..
        }) => ("unavailable", Some(error)),
        Ok(report) if report.cluster.leader.as_ref() == Some(&origin.name) => ("leader", None),
        Ok(report)
            if (report.cluster.members.iter())
                .any(|member| member.is_voter && member.endpoint.name == origin.name) =>
        {
            ("voter", None)
        }
        Ok(_) => ("learner", None),
    };
    let report = result.as_ref().ok();
    OriginStatus {
        endpoint: origin.clone(),
        state,
        error: error.cloned(),
        version: report.map(|report| report.version.clone()),
        sent_bytes_per_second: report.map_or(0.0, |report| report.rates.sent_bytes_per_second),
        counters: sum_counters(result.iter().flat_map(|report| &report.edge_statistics)),
        certificates: (result.iter().flat_map(|report| &report.certificates))
            .map(CertificateStatus::from)
            .collect(),
    }
}

impl From<&CertificateSummary> for CertificateStatus {
    fn from(summary: &CertificateSummary) -> Self {
        Self {
            host_names: summary.host_names.clone(),
            key_type: summary.key_type,
            expires_at: summary.expires_at,
        }
    }
}

/// All that the origins have reported about one edge.
struct EdgeSources<'a> {
    heartbeat: &'a fleet::EdgeStatus,
    statistics: &'a [&'a EdgeStatistics],
    evidence: &'a EdgeEvidence,
}

fn describe_region(sources: &[EdgeSources], edges: &[EdgeStatus]) -> RegionStatus {
    let count_edges =
        |condition: fn(&EdgeStatus) -> bool| edges.iter().filter(|edge| condition(edge)).count();
    let (last_minute, total) = sum_deliveries(sources.iter().map(|edge| edge.evidence));
    RegionStatus {
        name: edges[0].region.clone(),
        edge_count: edges.len(),
        up_count: count_edges(|edge| edge.state == "up"),
        draining_count: count_edges(|edge| edge.state == "draining"),
        in_dns_count: (count_edges(|edge| edge.dns_state.is_some()) > 0).then(|| {
            count_edges(|edge| {
                matches!(edge.dns_state, Some(DnsState::InDns | DnsState::Unverified))
            })
        }),
        problem_count: count_edges(|edge| find_edge_problem(edge).is_some()),
        sent_bytes_per_second: (edges.iter())
            .fold(0.0, |sum, edge| sum + edge.sent_bytes_per_second as f64),
        cache_hit_ratio: compute_hit_ratio(sources.iter().map(|edge| edge.heartbeat)),
        counters: sum_counters(sources.iter().flat_map(|edge| edge.statistics).copied()),
        last_minute,
        total,
    }
}

/// Returns the sums of the last minute and the totals.
fn sum_deliveries<'a>(edges: impl Iterator<Item = &'a EdgeEvidence>) -> (Deliveries, Deliveries) {
    let (mut recent, mut total) = <(Counts, Counts)>::default();
    for edge in edges {
        recent += &edge.recent;
        total += &edge.total;
    }
    ((&recent).into(), (&total).into())
}

fn describe_edge(sources: &EdgeSources) -> EdgeStatus {
    let (edge, evidence) = (sources.heartbeat, sources.evidence);
    let cut_finding = evidence.cuts.find_cuts();
    // A DNS server tests the edge when there is a finding, and its result overrides that of few networks.
    let is_untested = matches!(evidence.dns_state, None | Some(DnsState::Unverified));
    EdgeStatus {
        version: evidence.version.clone(),
        dns_state: evidence.dns_state,
        cuts_downloads: evidence.dns_state == Some(DnsState::CutsDownloads)
            || cut_finding.is_some_and(|finding| is_untested || finding.is_widespread()),
        cut_finding,
        last_minute: (&evidence.recent).into(),
        total: (&evidence.total).into(),
        name: edge.name.clone(),
        region: edge.region.clone(),
        state: match (edge.is_live, edge.load.is_draining) {
            (false, _) => "down",
            (true, true) => "draining",
            (true, false) => "up",
        },
        link_address: edge.link_address.clone(),
        public_addresses: edge.public_addresses.clone(),
        sent_bytes_per_second: edge.sent_bytes_per_second,
        cache_hit_ratio: compute_hit_ratio([edge]),
        cache_used_bytes: edge.load.cache_used_bytes,
        refused_connections: edge.load.refused_connection_count,
        counters: sum_counters(sources.statistics.iter().copied()),
    }
}

/// Sums in floating point, because edges may claim any counts.
fn compute_hit_ratio<'a>(edges: impl IntoIterator<Item = &'a fleet::EdgeStatus>) -> Option<f64> {
    let (mut hit_bytes, mut read_bytes) = (0.0, 0.0);
    for fleet::EdgeStatus { load, .. } in edges {
        hit_bytes += load.cache_hit_bytes as f64;
        read_bytes += load.cache_hit_bytes as f64 + load.cache_miss_bytes as f64;
    }
    (read_bytes > 0.0).then(|| hit_bytes / read_bytes)
}

fn sum_counters<'a>(statistics: impl Iterator<Item = &'a EdgeStatistics>) -> Counters {
    statistics.fold(Counters::default(), |sum, entry| Counters {
        open_connections: sum.open_connections + entry.open_connections,
        split_connections: sum.split_connections + entry.split_connections,
        digest_connections: sum.digest_connections + entry.digest_connections,
        passthrough_connections: sum.passthrough_connections + entry.passthrough_connections,
        responses: sum.responses + entry.responses,
        refusals: sum.refusals + entry.refusals,
        mac_failures: sum.mac_failures + entry.mac_failures,
    })
}
