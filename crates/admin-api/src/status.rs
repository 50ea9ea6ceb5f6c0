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

use crate::report::{EdgeStatistics, GetReport, OriginReport};

const REPORT_TIMEOUT: Duration = Duration::from_secs(4);

/// The output of `splitkey status --json`. Rates are means over the last minute.
#[derive(Serialize)]
pub struct SiteStatus {
    /// `None` without a quorum, like `file_count` and `byte_count`.
    pub generation: Option<u64>,
    pub file_count: Option<u64>,
    pub byte_count: Option<u64>,
    pub delivered_bytes_per_second: f64,
    pub origin_sent_bytes_per_second: f64,
    /// `None` if nothing was delivered.
    pub origin_share: Option<f64>,
    pub cache_hit_ratio: Option<f64>,
    #[serde(flatten)]
    pub counters: Counters,
    pub origins: Vec<OriginStatus>,
    /// Sorted by region, then by name.
    pub edges: Vec<EdgeStatus>,
    pub revoked_edges: Vec<String>,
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
}

/// Asks `origins`, and any further members that they name, for their reports.
pub async fn collect_status(client: &rpc::Client, origins: &[Endpoint]) -> SiteStatus {
    let fetch_report = |origin: Endpoint| async move {
        let call = client.invoke(GetReport, &origin, &());
        let result = match tokio::time::timeout(REPORT_TIMEOUT, call).await {
            Ok(result) => result.map_err(|error| error.to_string()),
            Err(_) => Err(format!("no reply within {REPORT_TIMEOUT:?}")),
        };
        (origin, result)
    };
    let mut replies = join_all(origins.iter().cloned().map(fetch_report)).await;
    let unlisted_members: BTreeMap<_, _> = (replies.iter().flat_map(|(_, result)| result))
        .flat_map(|report| &report.cluster.members)
        .filter(|member| {
            origins
                .iter()
                .all(|origin| origin.name != member.endpoint.name)
        })
        .map(|member| (member.endpoint.name.clone(), member.endpoint.clone()))
        .collect();
    replies.extend(join_all(unlisted_members.into_values().map(fetch_report)).await);
    merge_reports(&replies)
}

fn merge_reports(replies: &[(Endpoint, Result<OriginReport, String>)]) -> SiteStatus {
    let iterate_reports = || replies.iter().flat_map(|(_, result)| result);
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
    let mut edges: Vec<_> = (heartbeats.iter())
        .map(|(name, edge)| {
            describe_edge(
                edge,
                sum_counters(statistics.get(name).into_iter().flatten().copied()),
            )
        })
        .collect();
    edges.sort_by(|first, second| first.region.cmp(&second.region));

    let iterate_rates = || iterate_reports().map(|report| report.rates);
    let sent_rate = iterate_rates().fold(0.0, |sum, rates| sum + rates.sent_bytes_per_second);
    // Every origin counts the whole fleet's deliveries; one that has just started has seen fewer.
    let delivered_rate = iterate_rates().fold(0.0, |maximum, rates| {
        rates.delivered_bytes_per_second.max(maximum)
    });
    SiteStatus {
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
            .map(|(origin, result)| describe_origin(origin, result))
            .collect(),
        edges,
        revoked_edges,
    }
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

fn describe_edge(edge: &fleet::EdgeStatus, counters: Counters) -> EdgeStatus {
    EdgeStatus {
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
        counters,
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
