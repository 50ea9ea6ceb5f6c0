//! What in a site's status needs an operator's attention, what it means and what to do.

mod avoidance;
mod bucket;
mod clusters;
mod edges;
mod origins;
mod site;

use serde::Serialize;

pub use self::{
    avoidance::{Avoidance, find_avoidance},
    edges::find_edge_problem,
    origins::CERTIFICATE_WARNING_TIME,
};
use crate::{health::RequestSample, status::SiteStatus};

/// From this ratio, refusals are a problem.
const MIN_REFUSAL_RATIO: f64 = 0.01;
/// From this ratio and count, refusals are an outage.
const OUTAGE_REFUSAL_RATIO: f64 = 0.9;
const OUTAGE_REFUSAL_COUNT: u64 = 20;

const LOW_SPACE_ACTION: &str = "Enlarge the disk, or remove files and lower `publishing.retained_generations` and \
    `publishing.minimum_retention`. A removed file keeps its space while a retained generation has it.";

/// Returns whether so many attempts were refused that clients cannot download.
fn is_outage(refused_count: u64, attempt_count: u64) -> bool {
    refused_count >= OUTAGE_REFUSAL_COUNT
        && refused_count as f64 >= OUTAGE_REFUSAL_RATIO * attempt_count as f64
}

/// Returns whether the last few seconds had requests, and `count_refusals` finds at most `max_ratio`
/// times as many refusals in them.
fn have_refusals_ended(
    status: &SiteStatus,
    max_ratio: f64,
    count_refusals: impl Fn(&RequestSample) -> u64,
) -> bool {
    let samples = || status.latest_requests.iter().flatten();
    let request_count: u64 = samples().map(|sample| sample.counts.requests).sum();
    let refused_count = samples().map(count_refusals).fold(0, u64::saturating_add);
    request_count > 0 && refused_count as f64 <= max_ratio * request_count as f64
}

#[derive(Debug, PartialEq, Serialize)]
pub struct Problem {
    pub kind: ProblemKind,
    pub severity: Severity,
    /// The name of a node or a region, or `site`.
    pub subject: String,
    /// Set if the subject is an edge or a region.
    pub region: Option<String>,
    pub message: String,
    /// What clients and publishers notice.
    pub impact: &'static str,
    pub action: &'static str,
}

impl Problem {
    fn new(kind: ProblemKind, subject: &str, message: impl Into<String>) -> Self {
        let (severity, impact, action) = kind.get_explanation();
        Self {
            kind,
            severity,
            subject: subject.into(),
            region: None,
            message: message.into(),
            impact,
            action,
        }
    }

    fn with_region(self, region: &str) -> Self {
        let region = Some(region.into());
        Self { region, ..self }
    }

    /// Turns refusals that have ended into a warning.
    fn with_end_if(mut self, has_ended: bool) -> Self {
        if has_ended {
            self.severity = Severity::Warning;
            self.message += "; that has ended";
            self.action = "Nothing, unless it recurs. This warning lasts for up to a minute.";
        }
        self
    }

    fn with_severity_if(mut self, condition: bool, severity: Severity) -> Self {
        if condition {
            self.severity = severity;
        }
        self
    }
}

/// The most serious first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Severity {
    Unknown,
    Outage,
    Degraded,
    Warning,
    Ok,
}

/// Within a severity, causes precede their effects.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ProblemKind {
    NoQuorum,
    ClusterRefused,
    NoEdge,
    CertificateExpired,
    BucketFailing,
    DiskFault,
    DamagedObjects,
    LostFiles,
    NoEdgeInDns,
    Refusals,
    PublishingBlocked,
    OtherCluster,
    OnlyDrainedEdges,
    NoRedundancy,
    OriginFailed,
    RegionDown,
    CertificateExpires,
    LostOldFiles,
    TakedownOverdue,
    CollectionStopped,
    CacheDiskFault,
    LowDiskSpace,
    CatchingUp,
    MissingBlobs,
    SlowMember,
    SlowOrigin,
    CutsDownloads,
    Down,
    SlowEdge,
    OutOfDns,
    RefusesConnections,
    MacFailures,
    LostCacheDisk,
    LowCacheSpace,
    OriginShare,
}

impl ProblemKind {
    /// Returns the default severity, the impact and the action.
    fn get_explanation(self) -> (Severity, &'static str, &'static str) {
        use Severity::{Degraded, Outage, Warning};
        match self {
            Self::NoQuorum => (
                Outage,
                "New requests are refused, and publishing is stopped.",
                "Start or reconnect the missing origins. If they are lost, `splitkey origins list` says how to recover.",
            ),
            Self::ClusterRefused => (
                Degraded,
                "Such an edge serves none of this cluster's content, and such a DNS server gets no list of edges from it.",
                "If this cluster is meant to be the site, run `splitkey recover --accept-data-loss --replace-site`. Otherwise stop it.",
            ),
            Self::OtherCluster => (
                Warning,
                "A command may reach that origin, and change a cluster that is not the site.",
                "Stop the origin, or delete it from `origins` in this configuration file.",
            ),
            Self::NoEdge => (
                Outage,
                "Clients cannot connect. Publishing is not affected.",
                "Start an edge. If one runs, `splitkey doctor` on its machine says why it reaches no origin.",
            ),
            Self::CertificateExpired => (
                Degraded,
                "Every client that gets an expired certificate rejects the connection.",
                "Renew the certificate, and run `splitkey reload` on each origin.",
            ),
            Self::DiskFault => (
                Warning,
                "The origin cannot store files, and may be unable to read them. Edges avoid it.",
                "Check the disk that holds the origin's `blobs` directory.",
            ),
            Self::BucketFailing => (
                Warning,
                "The origin serves only what its region has cached, and takes no uploads. Edges prefer other origins.",
                "Check the bucket, the network to it, the origin's clock and its `[store]` table.",
            ),
            Self::DamagedObjects => (
                Degraded,
                "Requests for these files get 503, unless they are cached.",
                "Publish the source again, which uploads them. Look for a lifecycle rule or a program that changes the bucket.",
            ),
            Self::TakedownOverdue => (
                Warning,
                "Clients cannot download the content, but it is still stored. The origin keeps trying to delete it.",
                "Remove the cause that the message names.",
            ),
            Self::CollectionStopped => (
                Warning,
                "The bucket keeps objects that the site does not need.",
                "After a restore or a forced recovery, resume once the former cluster is given up. Otherwise check the bucket's permissions.",
            ),
            Self::CacheDiskFault => (
                Warning,
                "The origin caches less, and reads more from the bucket.",
                "Check the directories in `store.cache_disks`, and restart the origin if it could not open one.",
            ),
            Self::LostFiles => (
                Degraded,
                "Requests for these files get 503.",
                "Start any origin that is down, or publish a directory that has the files.",
            ),
            Self::NoEdgeInDns => (
                Degraded,
                "Clients probably fail as the DNS servers' probes do.",
                "Read each edge's error in a DNS server's /edges.json, and check that server's own network.",
            ),
            Self::Refusals => (
                Degraded,
                "These clients got 503, and their downloads fail unless they retry.",
                "Look up the reason under Admission in the manual's http.md; it names the limit or the fault.",
            ),
            Self::PublishingBlocked => (
                Warning,
                "Publishes and takedowns fail. The other origins keep serving.",
                "Start or reconnect one of these origins. If all are stopped, run `splitkey origins declare-stopped`.",
            ),
            Self::OnlyDrainedEdges => (
                Warning,
                "DNS keeps naming drained edges. Stopping them would stop the site.",
                "Run `splitkey edges undrain`, or start another edge.",
            ),
            Self::NoRedundancy => (
                Warning,
                "One more failure would stop the site.",
                "Restore or add nodes before you stop, restart or upgrade another.",
            ),
            Self::OriginFailed => (
                Warning,
                "Such an origin takes no clients and no publishes; the others carry its load if they have a quorum.",
                "Start the origin, or check its network. `splitkey doctor` prints the connection error.",
            ),
            Self::RegionDown => (
                Warning,
                "The region's clients can download only if DNS sends them to another region.",
                "Start the region's edges, or `splitkey revoke` them if they are retired.",
            ),
            Self::CertificateExpires => (
                Warning,
                "From then on, clients will reject the connection.",
                "Renew the certificate, and run `splitkey reload` on each origin.",
            ),
            Self::LostOldFiles => (
                Warning,
                "No current path is affected, but a rollback to those generations would lack them.",
                "Start any origin that is down. Otherwise this ends when the generations expire.",
            ),
            Self::LowDiskSpace => (
                Warning,
                "Once only `publishing.min_free_space` is left, this origin stores no new file. Publishes fail if a majority cannot.",
                LOW_SPACE_ACTION,
            ),
            Self::LowCacheSpace => (
                Warning,
                "On a full disk the edge cannot cache new files, and fills them again for later clients.",
                "Free space on the edge, or lower `cache.disk_size` or the `size` in `cache.extra_disks`.",
            ),
            Self::CatchingUp => (
                Warning,
                "Edges avoid the origin until it has every file, so the others carry its load.",
                "Wait. If it makes no progress, check the origin's free disk space and its log.",
            ),
            Self::MissingBlobs => (
                Warning,
                "These files have one copy less. This origin serves them from the other origins' copies.",
                "Check the origin's free disk space and its log.",
            ),
            Self::SlowMember => (
                Warning,
                "The origin does not lead, and leaves a read group of three or more. In a pair it delays its partner's requests.",
                "Check the origin's CPU load and its packet loss. This warning outlasts the cause by 30 s or more.",
            ),
            Self::SlowOrigin => (
                Warning,
                "Edges send clients to other origins while those have room.",
                "Check the origin's CPU load, its packet loss and its disk. Edges return within 20 s of the repair.",
            ),
            Self::CutsDownloads => (
                Warning,
                "Long downloads through the edge fail while DNS names it.",
                "Have the edge's operator check its network, or `splitkey revoke` it.",
            ),
            Self::Down => (
                Warning,
                "Clients that DNS still sends to the edge must try another address.",
                "Start the edge, or `splitkey revoke` it if it is retired.",
            ),
            Self::SlowEdge => (
                Warning,
                "Clients that still use the edge get slow responses.",
                "Check the edge's CPU, network and disks. It returns by itself once it is fast.",
            ),
            Self::LostCacheDisk => (
                Warning,
                "The edge fills that disk's content again.",
                "Read the edge's log, and mount or replace the disk.",
            ),
            Self::OutOfDns => (
                Warning,
                "DNS names other edges instead, as long as any passes its probes.",
                "Read the edge's error in a DNS server's /edges.json.",
            ),
            Self::RefusesConnections => (
                Degraded,
                "These clients were disconnected before the handshake.",
                "If the origins are up and refuse nothing, check the edge's CPU and `relay.max_connections`.",
            ),
            Self::MacFailures => (
                Warning,
                "Those downloads failed; no client accepted a wrong byte.",
                "If the count grows, suspect the edge's hardware or tampering, and `splitkey revoke` it.",
            ),
            Self::OriginShare => (
                Warning,
                "If the origins' uplinks fill, requests are refused.",
                "Expected while caches are cold. If it lasts, see `splitkey_origin_sent_bytes_total` by kind.",
            ),
        }
    }
}

/// The most serious first. Problems with equal messages are adjacent.
pub(crate) fn list_problems(status: &SiteStatus) -> Vec<Problem> {
    let mut problems = site::list_problems(status);
    problems.extend(bucket::list_problems(status));
    problems.extend(clusters::list_problems(status));
    problems.extend(origins::list_problems(status));
    problems.extend(edges::list_problems(status));
    problems.sort_by_cached_key(|problem| {
        let (message, region) = (problem.message.clone(), problem.region.clone());
        (problem.severity, problem.kind, message, region)
    });
    problems
}
