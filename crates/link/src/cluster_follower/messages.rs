//! What origins tell edges and DNS servers about their cluster.

use std::{collections::BTreeSet, time::Duration};

use serde::{Deserialize, Serialize};

use crate::{
    Checkpoint, ClusterIdentity, ClusterMismatch, Endpoint, ExpectedCluster, Role,
    revocation::PollRevocations,
    rpc::{Route, Rpc},
};

/// The origin replies once its report has another version or after [`Self::MAX_WAIT`], and only
/// with a quorum. It answers a peer that expects another cluster too. Release 0.5.0 refuses publishers.
pub struct PollCluster;

impl PollCluster {
    /// Leaves time for a read barrier within the route's timeout.
    pub const MAX_WAIT: Duration = Duration::from_secs(6);
}

impl Rpc for PollCluster {
    const ROUTE: Route = Route {
        path: "/{role}/cluster",
        roles: &[Role::Edge, Role::Steering, Role::Admin, Role::Publisher],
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
    /// `None` before catalog format 7.
    pub checkpoint: Option<Checkpoint>,
    pub members: Vec<Endpoint>,
    pub revoked_origins: BTreeSet<String>,
    /// Why the origin does not satisfy [`ClusterQuery::expected`]. One that knows of a replacement of
    /// its cluster satisfies no query.
    pub mismatch: Option<ClusterMismatch>,
}

impl ClusterReport {
    pub fn get_identity(&self) -> Option<ClusterIdentity> {
        self.checkpoint.map(|checkpoint| checkpoint.identity)
    }

    pub fn has_member(&self, name: &str) -> bool {
        self.members.iter().any(|member| member.name == name)
    }

    pub fn is_declared_replacement(&self) -> bool {
        (self.get_identity()).is_some_and(|identity| identity.replaces_cluster(None))
    }

    /// Tells whether a peer that has no record, and lists `origins`, may take this cluster for the site.
    /// Two disjoint clusters cannot both have most of them as members.
    pub fn is_default_site(&self, origins: &[Endpoint]) -> bool {
        let members = origins
            .iter()
            .filter(|origin| self.has_member(&origin.name));
        2 * members.count() > origins.len() || self.is_declared_replacement()
    }
}

/// What release 0.4.0 has instead of [`PollCluster`]. It is always refused.
pub struct PollMembers;

impl Rpc for PollMembers {
    const ROUTE: Route = Route {
        path: "/{role}/members",
        ..PollRevocations::ROUTE
    };
    type Request = Option<u64>;
    type Reply = ();
}
