//! What one origin reports about itself and the edges.

use serde::{Deserialize, Serialize};
use splitkey_catalog::ClusterView;
use splitkey_link::{
    Role,
    fleet::EdgeStatus,
    rpc::{Limits, Route, Rpc},
};
use splitkey_tls::CertificateSummary;

pub struct GetReport;

impl Rpc for GetReport {
    const ROUTE: Route = Route {
        path: "/admin/report",
        roles: &[Role::Origin, Role::Admin, Role::Publisher],
        limits: Limits::TRUSTED,
    };
    type Request = ();
    type Reply = OriginReport;
}

#[derive(Serialize, Deserialize)]
pub struct OriginReport {
    pub version: String,
    /// Read after a barrier; the error says why there is no quorum.
    pub catalog: Result<CatalogSummary, splitkey_catalog::Unavailable>,
    pub cluster: ClusterView,
    pub rates: TrafficRates,
    pub certificates: Vec<CertificateSummary>,
    pub edges: Vec<EdgeStatus>,
    pub edge_statistics: Vec<EdgeStatistics>,
}

#[derive(Serialize, Deserialize)]
pub struct CatalogSummary {
    pub generation: u64,
    pub file_count: u64,
    pub byte_count: u64,
    pub revoked_edges: Vec<String>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TrafficRates {
    pub sent_bytes_per_second: f64,
    pub delivered_bytes_per_second: f64,
}

/// What this origin has seen of one edge. All counts but `open_connections` are cumulative.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EdgeStatistics {
    pub name: String,
    pub open_connections: u64,
    pub split_connections: u64,
    pub passthrough_connections: u64,
    pub digest_connections: u64,
    pub responses: u64,
    pub refusals: u64,
    /// Authenticated `bad_record_mac` alerts from clients of this edge.
    pub mac_failures: u64,
}
