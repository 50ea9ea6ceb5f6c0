//! The long poll in which an origin announces the versions of all tables.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{
    ClusterIdentity, Rate, Role,
    rpc::{Limits, Route, Rpc},
};

/// The origin replies once [`TableQuery::is_answered_by`] its versions, and to all polls once in
/// [`Self::MAX_WAIT`]. It answers a peer that expects another cluster too. Release 0.5.0 lacks it.
pub struct PollTables;

impl PollTables {
    pub const MAX_WAIT: Duration = Duration::from_secs(60);
}

impl Rpc for PollTables {
    const ROUTE: Route = Route {
        path: "/{role}/tables",
        roles: &[Role::Edge, Role::Steering],
        // Each replaced process of an edge has a poll open too.
        limits: Limits {
            timeout: Duration::from_secs(70),
            rate: Rate::new(50, 256),
            max_concurrency: 128,
            ..Limits::CONTROL
        },
    };
    type Request = TableQuery;
    type Reply = TableVersions;
}

#[derive(Serialize, Deserialize)]
pub struct TableQuery {
    /// The follower's, for `splitkey status`.
    pub release: String,
    /// The last reply of this origin.
    pub known_versions: Option<TableVersions>,
    /// Whether a new [`TableVersions::cluster`] ends the poll. It changes at each restart of an origin,
    /// when the origins have no time to tell every edge.
    pub is_contact: bool,
}

impl TableQuery {
    pub fn is_answered_by(&self, versions: &TableVersions) -> bool {
        self.known_versions.is_none_or(|mut known| {
            if !self.is_contact {
                known.cluster = versions.cluster;
            }
            known != *versions
        })
    }
}

/// No read barrier precedes them. Origins with the same state have the same versions.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableVersions {
    pub identity: Option<ClusterIdentity>,
    /// [`ClusterReport::version`](crate::cluster_follower::messages::ClusterReport::version).
    pub cluster: u64,
    /// [`RevocationList::version`](crate::revocation::RevocationList::version).
    pub revocations: u64,
    /// [`BlockDifferences::hash`](crate::blocks::BlockDifferences::hash).
    pub blocks: u64,
    /// [`TakedownList::version`](crate::fill::takedown::TakedownList::version).
    pub takedowns: u64,
    /// From [`plain_http::compute_version`](crate::plain_http::compute_version).
    pub plain_http: u64,
}
