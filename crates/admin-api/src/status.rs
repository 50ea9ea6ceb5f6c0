//! The state of the whole site, merged from the reports of all origins.

use std::{
    collections::BTreeMap,
    net::SocketAddr,
    time::{Duration, SystemTime},
};

use futures::future::join_all;
use serde::Serialize;
use splitkey_catalog::ClusterView;
use splitkey_link::slow_origins::{GetSlowOriginReports, SlowOrigins};
use splitkey_link::{ClusterIdentity, Endpoint, fleet, rpc};
use splitkey_tls::{CertificateSummary, KeyType};
use tokio::time::timeout;

use crate::{
    bucket::{BucketReport, DeletionReport, GetBucketReport, GetDeletionReport, StoreStatus},
    cluster::{ClusterStanding, GetClusterStanding, serialize_identity},
    cuts::CutFinding,
    evidence::{
        ByteKind, Counts, DnsState, EdgeEvidence, EvidenceReport, GetEvidence, HistoryPoint,
    },
    health::{
        CatchUpProgress, EdgeRefusals, GenerationStatus, GetDiskFault, GetHealth,
        GetLatestRequests, HealthReport, RequestCounts, RequestSample, UnrepairedBlobs,
    },
    history::{GetRateHistory, RateHistory},
    problems::{Avoidance, find_avoidance},
    problems::{Problem, ProblemKind, Severity, find_edge_problem, list_problems},
    report::{EdgeStatistics, GetReport, OriginReport},
    roster::{Roster, UnconnectedEdge, fetch_roster},
    slow_edges::{EdgeCondition, GetEdgeConditions},
    storage::{ArchiveAge, DiskStatus, GetStorage, IsStoreFull, StorageReport},
};

const REPORT_TIMEOUT: Duration = Duration::from_secs(4);
/// The share of delivered bytes that the origins are expected to stay under.
pub const ORIGIN_SHARE_LIMIT: f64 = 0.05;
/// 5 Mbps, in bytes per second. Below it, heartbeats and handshakes dominate the origin share.
pub const MIN_SIGNIFICANT_RATE: f64 = 625e3;

/// The output of `splitkey status --json`. Rates are means over the last minute.
#[derive(Serialize)]
pub struct SiteStatus {
    #[serde(with = "humantime_serde")]
    pub time: SystemTime,
    /// That of the most serious problem.
    pub severity: Severity,
    /// `None` without a quorum, or before catalog format 7. If the origins belong to several
    /// clusters, it is that of the one which replaces the others.
    #[serde(serialize_with = "serialize_identity")]
    pub identity: Option<ClusterIdentity>,
    /// `None` without a quorum, like `file_count` and `byte_count`.
    pub generation: Option<u64>,
    pub file_count: Option<u64>,
    pub byte_count: Option<u64>,
    /// The newest that a reachable origin has, with or without a quorum.
    pub latest_generation: Option<GenerationStatus>,
    pub held_prefixes: Vec<String>,
    /// Parents first.
    pub archives: Vec<ArchiveAge>,
    pub lost_files: LostFiles,
    pub recent_requests: RequestCounts,
    /// The most serious first.
    pub problems: Vec<Problem>,
    pub store: StoreStatus,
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
    /// Sorted by name. They are not among `edges`.
    pub never_connected_edges: Vec<UnconnectedEdge>,
    /// `None` without a quorum.
    #[serde(skip)]
    pub(crate) roster: Option<Roster>,
    pub revoked_edges: Vec<String>,
    /// The last hour, oldest first.
    pub history: Vec<HistoryPoint>,
    /// `None` without a quorum.
    #[serde(skip)]
    pub(crate) cluster: Option<ClusterView>,
    /// Those of the origins with a quorum, by name.
    #[serde(skip)]
    pub(crate) standings: BTreeMap<String, ClusterStanding>,
    #[serde(skip)]
    pub(crate) read_groups: BTreeMap<String, Vec<String>>,
    #[serde(skip)]
    pub(crate) has_read_group_lease: bool,
    /// Each reachable origin's counts of the last few seconds. `None` if one does not report them.
    #[serde(skip)]
    pub(crate) latest_requests: Option<Vec<RequestSample>>,
}

impl SiteStatus {
    pub(crate) fn is_fleet_unknown(&self) -> bool {
        self.generation.is_none() && self.edges.iter().all(|edge| edge.state == "unknown")
    }

    pub(crate) fn has_problem(&self, kind: ProblemKind) -> bool {
        self.problems.iter().any(|problem| problem.kind == kind)
    }

    /// Returns `None` while the fleet's state is unknown.
    pub fn count_up_edges(&self) -> Option<usize> {
        let up_edges = self.edges.iter().filter(|edge| edge.state == "up");
        (!self.is_fleet_unknown()).then(|| up_edges.count())
    }

    /// Returns `None` if no DNS server reports.
    pub(crate) fn count_edges_in_dns(&self) -> Option<usize> {
        let counts = self.regions.iter().flat_map(|region| region.in_dns_count);
        counts.reduce(|sum, count| sum + count)
    }
}

/// The retained blobs that every reachable origin lacks.
#[derive(Default, Serialize)]
pub struct LostFiles {
    pub blob_count: usize,
    /// Their paths in the current generation, sorted.
    pub paths: Vec<String>,
    /// Whether there may be more.
    pub is_truncated: bool,
}

/// What the origins count of the responses to clients, without the probes of DNS servers. A `total`
/// runs from each origin's start.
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
    pub recent_refusals: EdgeRefusals,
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
    /// Whether the site's `history` includes this origin.
    pub has_history: bool,
    /// The committed part of the tag capacity. Like the following fields, `None` if the origin is
    /// unreachable.
    pub demand_ratio: Option<f64>,
    pub catch_up: Option<CatchUpProgress>,
    pub unrepaired_blobs: Option<usize>,
    pub recent_requests: Option<RequestCounts>,
    /// Empty if the origin is unreachable.
    pub disks: Vec<DiskStatus>,
    #[serde(skip)]
    pub(crate) is_store_full: bool,
    /// Why the blob store is unusable.
    pub disk_fault: Option<String>,
    /// What a read from the blob store's disk takes. `None` where `disks` is empty.
    pub disk_delay_seconds: Option<f64>,
    /// Its mean delay, if the other origins have recently found it slow.
    pub answer_delay_seconds: Option<f64>,
    /// Present while edges avoid it because it is slow.
    pub avoidance: Option<Avoidance>,
}

impl OriginStatus {
    pub(crate) fn is_reachable(&self) -> bool {
        self.version.is_some()
    }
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
    /// `up`, `draining` or `down`; `unknown` if no origin has a quorum or any heartbeat.
    pub state: &'static str,
    /// By `splitkey edges drain`. False without a quorum.
    #[serde(skip)]
    pub(crate) is_drained: bool,
    /// The edge's own count, which includes digest-mode reads. 0 if it is down.
    #[serde(skip)]
    pub claimed_connection_count: u64,
    /// The time of the last heartbeat, if the edge is down.
    #[serde(with = "humantime_serde")]
    pub down_since: Option<SystemTime>,
    /// `None` if the edge has not recently announced one.
    pub version: Option<String>,
    /// `None` if no DNS server reports on the edge.
    pub dns_state: Option<DnsState>,
    pub condition: EdgeCondition,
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
    /// Empty if the edge has not recently announced any.
    pub disks: Vec<DiskStatus>,
    /// Connections that the edge refused without asking an origin.
    pub refused_connections: u64,
    pub recent_refusals: EdgeRefusals,
    #[serde(flatten)]
    pub counters: Counters,
    pub last_minute: Deliveries,
    pub total: Deliveries,
}

impl EdgeStatus {
    /// Returns whether the edge is out of DNS by the site's drain, and still accepts clients.
    pub(crate) fn is_only_drained(&self) -> bool {
        self.is_drained && self.state == "draining" && self.dns_state != Some(DnsState::ProbeFailed)
    }

    pub fn accepts_clients(&self) -> bool {
        self.state == "up" || self.is_only_drained()
    }
}

/// One origin's replies.
pub struct Reply {
    pub origin: Endpoint,
    pub report: Result<OriginReport, String>,
    /// Empty if the origin is unreachable.
    pub evidence: EvidenceReport,
    /// `None` if the origin is unreachable, when `history` is empty too.
    pub health: Option<HealthReport>,
    pub history: RateHistory,
    /// `None` if the origin is unreachable.
    pub latest_requests: Option<RequestSample>,
    pub disk_fault: Option<String>,
    pub standing: ClusterStanding,
    /// The mean delays of the origins that this one has found slow, by name.
    pub slow_origins: BTreeMap<String, Duration>,
    /// What edges say of slow origins, by edge name.
    pub edge_claims: BTreeMap<String, SlowOrigins>,
    /// `None` if the origin is unreachable.
    pub storage: Option<StorageReport>,
    pub is_store_full: bool,
    /// Like `storage`.
    pub bucket: Option<BucketReport>,
    /// `None` if the origin is unreachable or runs release 0.5.0.
    pub deletions: Option<DeletionReport>,
    pub edge_conditions: BTreeMap<String, EdgeCondition>,
}

/// Asks `origins`, and any further members that they name, for their reports.
pub async fn collect_status(client: &rpc::Client, origins: &[Endpoint]) -> SiteStatus {
    // Heartbeat ages are as of the replies, which a silent origin does not delay.
    let time = SystemTime::now();
    let fetch_report = |origin: Endpoint| async move {
        let (
            report,
            evidence,
            health,
            history,
            latest_requests,
            disk_fault,
            standing,
            storage,
            is_store_full,
            bucket,
            deletions,
            edge_conditions,
            slow_origins,
            edge_claims,
        ) = tokio::join!(
            timeout(REPORT_TIMEOUT, client.invoke(GetReport, &origin, &())),
            timeout(REPORT_TIMEOUT, client.invoke(GetEvidence, &origin, &())),
            timeout(REPORT_TIMEOUT, client.invoke(GetHealth, &origin, &())),
            timeout(REPORT_TIMEOUT, client.invoke(GetRateHistory, &origin, &())),
            timeout(
                REPORT_TIMEOUT,
                client.invoke(GetLatestRequests, &origin, &())
            ),
            timeout(REPORT_TIMEOUT, client.invoke(GetDiskFault, &origin, &())),
            timeout(
                REPORT_TIMEOUT,
                client.invoke(GetClusterStanding, &origin, &())
            ),
            timeout(REPORT_TIMEOUT, client.invoke(GetStorage, &origin, &())),
            timeout(REPORT_TIMEOUT, client.invoke(IsStoreFull, &origin, &())),
            timeout(REPORT_TIMEOUT, client.invoke(GetBucketReport, &origin, &())),
            timeout(
                REPORT_TIMEOUT,
                client.invoke(GetDeletionReport, &origin, &())
            ),
            timeout(
                REPORT_TIMEOUT,
                client.invoke(GetEdgeConditions, &origin, &())
            ),
            timeout(
                REPORT_TIMEOUT,
                splitkey_catalog::admin::list_slow_origins(client, &origin)
            ),
            timeout(
                REPORT_TIMEOUT,
                client.invoke(GetSlowOriginReports, &origin, &())
            ),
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
            health: health.ok().and_then(Result::ok),
            latest_requests: latest_requests.ok().and_then(Result::ok),
            disk_fault: disk_fault.ok().and_then(Result::ok).flatten(),
            standing: standing.ok().and_then(Result::ok).unwrap_or_default(),
            slow_origins: slow_origins.ok().and_then(Result::ok).unwrap_or_default(),
            edge_claims: edge_claims.ok().and_then(Result::ok).unwrap_or_default(),
            storage: storage.ok().and_then(Result::ok),
            is_store_full: matches!(is_store_full, Ok(Ok(true))),
            bucket: bucket.ok().and_then(Result::ok),
            deletions: deletions.ok().and_then(Result::ok),
            edge_conditions: edge_conditions
                .ok()
                .and_then(Result::ok)
                .unwrap_or_default(),
            history: history.ok().and_then(Result::ok).unwrap_or_default(),
        }
    };
    let (mut replies, roster) = tokio::join!(
        join_all(origins.iter().cloned().map(fetch_report)),
        timeout(REPORT_TIMEOUT, fetch_roster(client, origins))
    );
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
    let mut status = merge_replies(&replies, roster.ok().flatten(), time);
    status.update_unconnected_edges(BTreeMap::new());
    status
}

pub fn merge_replies(replies: &[Reply], roster: Option<Roster>, time: SystemTime) -> SiteStatus {
    let iterate_reports = || replies.iter().flat_map(|reply| &reply.report);
    let catalog = (iterate_reports().flat_map(|report| &report.catalog))
        .max_by_key(|catalog| (catalog.generation, catalog.revoked_edges.len()));
    let revoked_edges = catalog.map_or(Vec::new(), |catalog| catalog.revoked_edges.clone());

    let mut heartbeats = BTreeMap::<&str, &fleet::EdgeStatus>::new();
    for edge in iterate_reports().flat_map(|report| &report.edges) {
        let newest = heartbeats.entry(&edge.name).or_insert(edge);
        if (!edge.is_live, edge.heartbeat_age_seconds)
            < (!newest.is_live, newest.heartbeat_age_seconds)
        {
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
    let iterate_health = || replies.iter().flat_map(|reply| &reply.health);
    let mut refusals = BTreeMap::<&str, EdgeRefusals>::new();
    for (name, counts) in iterate_health().flat_map(|health| &health.edge_refusals) {
        let sum = refusals.entry(name).or_default();
        sum.by_origins += counts.by_origins;
        sum.by_edge = sum.by_edge.max(counts.by_edge);
    }
    // A restarted origin takes no heartbeats until it has a quorum.
    let is_fleet_unknown = catalog.is_none() && heartbeats.values().all(|edge| !edge.is_live);
    let no_evidence = EdgeEvidence::default();
    let mut sources: Vec<_> = (heartbeats.iter())
        .map(|(name, heartbeat)| EdgeSources {
            heartbeat,
            is_drained: (roster.as_ref().and_then(|roster| roster.get(*name)))
                .is_some_and(|entry| entry.is_drained),
            statistics: statistics.get(name).map_or(&[], Vec::as_slice),
            evidence: evidence.get(name).unwrap_or(&no_evidence),
            refusals: refusals.get(name).copied().unwrap_or_default(),
            condition: (replies.iter())
                .filter_map(|reply| reply.edge_conditions.get(*name))
                .max_by_key(|condition| (condition.is_excluded, condition.slow_cause.is_some())),
            disks: (replies.iter())
                .find_map(|reply| reply.storage.as_ref()?.edge_disks.get(*name))
                .map_or(&[], Vec::as_slice),
        })
        .collect();
    sources.sort_by_key(|edge| &edge.heartbeat.region);
    let (mut regions, mut edges) = (Vec::new(), Vec::new());
    for sources in
        sources.chunk_by(|first, second| first.heartbeat.region == second.heartbeat.region)
    {
        let start = edges.len();
        edges.extend(
            sources
                .iter()
                .map(|edge| describe_edge(edge, time, is_fleet_unknown)),
        );
        regions.push(describe_region(sources, &edges[start..], time));
    }
    let (last_minute, total) = sum_deliveries(evidence.values());

    let iterate_rates = || iterate_reports().map(|report| report.rates);
    let sent_rate = iterate_rates().fold(0.0, |sum, rates| sum + rates.sent_bytes_per_second);
    // Every origin counts the whole fleet's deliveries; one that has just started has seen fewer.
    let delivered_rate = iterate_rates().fold(0.0, |maximum, rates| {
        rates.delivered_bytes_per_second.max(maximum)
    });
    // An origin without a quorum may have generations that the cluster has dropped.
    let newest_health = (replies.iter())
        .filter_map(|reply| Some((reply.report.as_ref().ok()?, reply.health.as_ref()?)))
        .max_by_key(|(report, health)| {
            (
                report.catalog.is_ok(),
                health
                    .latest_generation
                    .as_ref()
                    .map(|latest| latest.generation),
            )
        })
        .map(|(_, health)| health);
    let newest_storage = (replies.iter())
        .filter_map(|reply| Some((reply.report.as_ref().ok()?, reply.storage.as_ref()?)))
        .max_by_key(|(report, storage)| {
            let times = storage.archives.iter().map(|archive| archive.published_at);
            let catalog = report.catalog.as_ref().ok();
            (catalog.map(|catalog| catalog.generation), times.max())
        });
    let mut history = RateHistory::default();
    for reply in replies {
        history.merge_copy(&reply.history);
    }
    let standings: BTreeMap<_, _> = (replies.iter())
        .filter(|reply| (reply.report.as_ref()).is_ok_and(|report| report.catalog.is_ok()))
        .map(|reply| (reply.origin.name.clone(), reply.standing.clone()))
        .collect();
    let edge_claims = BTreeMap::from_iter(replies.iter().flat_map(|reply| &reply.edge_claims));
    let live_edge_count = heartbeats.values().filter(|edge| edge.is_live).count();
    let mut status = SiteStatus {
        identity: (standings.values().filter_map(|standing| standing.identity)).reduce(
            |first, second| {
                if second.replaces(&first) {
                    second
                } else {
                    first
                }
            },
        ),
        standings,
        time,
        severity: Severity::Ok,
        latest_generation: newest_health.and_then(|health| health.latest_generation.clone()),
        held_prefixes: newest_health.map_or(Vec::new(), |health| health.held_prefixes.clone()),
        read_groups: newest_health.map_or(BTreeMap::new(), |health| health.read_groups.clone()),
        has_read_group_lease: newest_health.is_some_and(|health| health.has_read_group_lease),
        cluster: (iterate_reports().filter(|report| report.catalog.is_ok()))
            .max_by_key(|report| report.cluster.term)
            .map(|report| report.cluster.clone()),
        latest_requests: (replies.iter().filter(|reply| reply.report.is_ok()))
            .map(|reply| reply.latest_requests.clone())
            .collect(),
        archives: newest_storage.map_or(Vec::new(), |(_, storage)| storage.archives.clone()),
        lost_files: find_lost_files(replies).unwrap_or_default(),
        recent_requests: iterate_health().map(|health| &health.recent_requests).sum(),
        store: StoreStatus {
            origins: (replies
                .iter()
                .map(|reply| (reply.origin.name.clone(), reply.bucket.clone())))
            .collect(),
            deletions: (replies.iter())
                .filter_map(|reply| Some((reply.origin.name.clone(), reply.deletions.clone()?)))
                .collect(),
        },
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
            .map(|reply| OriginStatus {
                avoidance: find_avoidance(&reply.origin.name, &edge_claims, live_edge_count),
                ..describe_origin(reply, replies, &history)
            })
            .collect(),
        last_minute,
        total,
        regions,
        edges,
        never_connected_edges: Vec::new(),
        roster,
        revoked_edges,
        history: history.sum_origins(),
    };
    status.problems = list_problems(&status);
    status.severity = status
        .problems
        .first()
        .map_or(Severity::Ok, |problem| problem.severity);
    status
}

/// Returns `None` if a reachable origin has not reported what it lacks.
fn find_lost_files(replies: &[Reply]) -> Option<LostFiles> {
    // The catalog of an origin without a quorum may not have the file, so that it misses nothing.
    let get_rank = |reply: &Reply| Some(reply.report.as_ref().ok()?.catalog.is_ok());
    let best_rank = replies.iter().filter_map(get_rank).max()?;
    let reports: Vec<_> = (replies
        .iter()
        .filter(|reply| get_rank(reply) == Some(best_rank)))
    .map(|reply| Some(&reply.health.as_ref()?.unrepaired))
    .collect::<Option<_>>()?;
    let shortest = reports.iter().min_by_key(|report| report.count)?;
    let blobs = Vec::from_iter(
        (shortest.paths.iter())
            .filter(|(blob, _)| reports.iter().all(|report| report.may_contain(blob))),
    );
    let mut paths = Vec::from_iter(blobs.iter().flat_map(|(_, paths)| *paths).cloned());
    paths.sort();
    Some(LostFiles {
        blob_count: blobs.len(),
        is_truncated: shortest.count.max(paths.len()) >= UnrepairedBlobs::MAX_LISTED_COUNT,
        paths,
    })
}

fn describe_origin(reply: &Reply, replies: &[Reply], history: &RateHistory) -> OriginStatus {
    let (origin, result, health) = (&reply.origin, &reply.report, reply.health.as_ref());
    let (state, error) = match result {
        Err(error) => ("unreachable", Some(error)),
        Ok(OriginReport {
            catalog: Err(error),
            ..
        }) => ("unavailable", Some(&error.0)),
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
        has_history: !history.list_points(&origin.name).is_empty(),
        demand_ratio: health.map(|health| health.demand_ratio),
        catch_up: health.and_then(|health| health.catch_up),
        unrepaired_blobs: health.map(|health| health.unrepaired.count),
        recent_requests: health.map(|health| health.recent_requests.clone()),
        is_store_full: reply.is_store_full,
        disk_fault: reply.disk_fault.clone(),
        disk_delay_seconds: (reply.storage.as_ref())
            .map(|storage| storage.disk_delay.as_secs_f64()),
        avoidance: None,
        answer_delay_seconds: (replies.iter())
            .find_map(|other| other.slow_origins.get(&origin.name))
            .map(Duration::as_secs_f64),
        disks: (reply.storage.as_ref()).map_or(Vec::new(), |storage| storage.disks.clone()),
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
    is_drained: bool,
    statistics: &'a [&'a EdgeStatistics],
    evidence: &'a EdgeEvidence,
    refusals: EdgeRefusals,
    condition: Option<&'a EdgeCondition>,
    disks: &'a [DiskStatus],
}

fn describe_region(
    sources: &[EdgeSources],
    edges: &[EdgeStatus],
    time: SystemTime,
) -> RegionStatus {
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
        problem_count: edges
            .iter()
            .filter_map(|edge| find_edge_problem(edge, time))
            .count(),
        recent_refusals: sources
            .iter()
            .fold(EdgeRefusals::default(), |sum, edge| EdgeRefusals {
                by_origins: sum.by_origins + edge.refusals.by_origins,
                by_edge: sum.by_edge.saturating_add(edge.refusals.by_edge),
            }),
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

fn describe_edge(sources: &EdgeSources, time: SystemTime, is_fleet_unknown: bool) -> EdgeStatus {
    let (edge, evidence) = (sources.heartbeat, sources.evidence);
    let cut_finding = evidence.cuts.find_cuts();
    // A DNS server tests the edge when there is a finding, and its result overrides that of few networks.
    let is_untested = matches!(evidence.dns_state, None | Some(DnsState::Unverified));
    let condition = sources.condition.cloned().unwrap_or_default();
    EdgeStatus {
        down_since: (!edge.is_live && !is_fleet_unknown)
            .then(|| time - Duration::from_secs_f64(edge.heartbeat_age_seconds)),
        is_drained: sources.is_drained,
        claimed_connection_count: if edge.is_live {
            edge.load.connection_count
        } else {
            0
        },
        recent_refusals: sources.refusals,
        version: evidence.version.clone(),
        dns_state: match evidence.dns_state {
            Some(DnsState::Saturated) if condition.is_excluded => Some(DnsState::Slow),
            state => state,
        },
        condition,
        cuts_downloads: evidence.dns_state == Some(DnsState::CutsDownloads)
            || cut_finding.is_some_and(|finding| is_untested || finding.is_widespread()),
        cut_finding,
        last_minute: (&evidence.recent).into(),
        total: (&evidence.total).into(),
        name: edge.name.clone(),
        region: edge.region.clone(),
        state: match (edge.is_live, edge.load.is_draining) {
            _ if is_fleet_unknown => "unknown",
            (false, _) => "down",
            (true, true) => "draining",
            (true, false) => "up",
        },
        link_address: edge.link_address.clone(),
        public_addresses: edge.public_addresses.clone(),
        sent_bytes_per_second: edge.sent_bytes_per_second,
        cache_hit_ratio: compute_hit_ratio([edge]),
        cache_used_bytes: edge.load.cache_used_bytes,
        disks: sources.disks.to_vec(),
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
