//! What origins tell edges and DNS servers about their cluster.

use std::{collections::BTreeSet, time::Duration};

use serde::{Deserialize, Serialize};

use crate::{
    Checkpoint, ClusterMismatch, Endpoint, ExpectedCluster, Role,
    revocation::PollRevocations,
    rpc::{Route, Rpc},
};

/// The origin replies once its report has another version or after [`Self::MAX_WAIT`], and only
/// with a quorum. It answers a peer that expects another cluster too.
pub struct PollCluster;

impl PollCluster {
    /// Leaves time for a read barrier within the route's timeout.
    pub const MAX_WAIT: Duration = Duration::from_secs(6);
}

impl Rpc for PollCluster {
    const ROUTE: Route = Route {
        path: "/{role}/cluster",
        roles: &[Role::Edge, Role::Steering, Role::Admin],
        ..PollRevocations::ROUTE
    };
    type Request = ClusterQuery;
    type Reply = ClusterReport;
}

#[derive(Serialize, Deserialize)]
pub struct ClusterQuery {
    /// The one in the connection's handshake may be older.
    pub expected: ExpectedCluster,
    /// That of the last report from this origin.
    pub known_version: Option<u64>,
}

#[derive(Serialize, Deserialize)]
pub struct ClusterReport {
    pub version: u64,
    /// `None` until every member has been upgraded from release 0.4.0.
    pub checkpoint: Option<Checkpoint>,
    pub members: Vec<Endpoint>,
    pub revoked_origins: BTreeSet<String>,
    /// Why the origin does not satisfy [`ClusterQuery::expected`].
    pub mismatch: Option<ClusterMismatch>,
}

/// What release 0.4.0 has instead of [`PollCluster`]. It takes the known version.
pub struct PollMembers;

impl Rpc for PollMembers {
    const ROUTE: Route = Route {
        path: "/{role}/members",
        ..PollRevocations::ROUTE
    };
    type Request = Option<u64>;
    type Reply = MemberReport;
}

#[derive(Serialize, Deserialize)]
pub struct MemberReport {
    pub version: u64,
    pub members: Vec<Endpoint>,
    /// Only followers of release 0.4.0 read it.
    pub history: Option<HistoryId>,
}

#[derive(Serialize, Deserialize)]
pub struct HistoryId {
    pub first_nonce: u128,
    pub loss_date: u64,
}
