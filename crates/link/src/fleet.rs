//! Heartbeats from edges to origins, and the fleet membership that origins return.

use std::{collections::BTreeSet, net::SocketAddr, time::Duration};

use serde::{Deserialize, Serialize};

use crate::{
    Endpoint, Placement, Rate, Role,
    digest::TokenKey,
    rpc::{BATCH_INTERVAL, Limits, Route, Rpc},
};

pub struct SendHeartbeat;

impl Rpc for SendHeartbeat {
    const ROUTE: Route = Route {
        path: "/edge/heartbeat",
        roles: &[Role::Edge],
        limits: Limits::CONTROL,
    };
    type Request = Heartbeat;
    type Reply = HeartbeatReply;
}

/// Like [`SendHeartbeat`], but the origin forwards the heartbeat to the other origins.
pub struct ShareHeartbeat;

impl Rpc for ShareHeartbeat {
    const ROUTE: Route = Route {
        path: "/edge/shared-heartbeat",
        ..SendHeartbeat::ROUTE
    };
    type Request = Heartbeat;
    type Reply = SharedHeartbeatReply;
}

#[derive(Serialize, Deserialize)]
pub struct SharedHeartbeatReply {
    pub reply: HeartbeatReply,
    /// The origins that did not take the last forwarded heartbeats.
    pub unreached_names: BTreeSet<String>,
}

/// An edge states its release to each new origin process, and then every [`VERSION_INTERVAL`].
pub struct AnnounceVersion;

impl Rpc for AnnounceVersion {
    const ROUTE: Route = Route {
        path: "/edge/version",
        roles: &[Role::Edge],
        limits: Limits::CONTROL,
    };
    type Request = String;
    type Reply = ();
}

pub struct GetFleetStatus;

impl Rpc for GetFleetStatus {
    const ROUTE: Route = Route {
        path: "/steering/fleet",
        roles: &[Role::Origin, Role::Admin, Role::Publisher, Role::Steering],
        // Several DNS servers may share one credential.
        limits: Limits {
            rate: Rate::new(200, 1000),
            max_concurrency: 256,
            ..Limits::CONTROL
        },
    };
    type Request = ();
    type Reply = FleetStatus;
}

pub const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(1);
/// An edge sends its heartbeat this long after each multiple of the interval. If the clocks agree, it then
/// arrives just before the origin's batch of the next multiple.
pub const HEARTBEAT_OFFSET: Duration =
    HEARTBEAT_INTERVAL.saturating_sub(BATCH_INTERVAL.checked_div(2).unwrap());
pub const VERSION_INTERVAL: Duration = Duration::from_secs(60);

/// An edge, as its peers know it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub endpoint: Endpoint,
    pub region: String,
}

/// What an edge claims about its state. Counters run from the start of its process.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EdgeLoad {
    pub is_draining: bool,
    pub connection_count: u64,
    pub connection_limit: u64,
    pub refused_connection_count: u64,
    /// Bytes sent to clients.
    pub sent_bytes: u64,
    pub cache_hit_bytes: u64,
    pub cache_miss_bytes: u64,
    pub cache_used_bytes: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Heartbeat {
    /// An origin uses it only for an edge that is not bound to one.
    pub placement: Placement,
    /// The edge's uplink, if its operator stated it.
    pub capacity_bytes_per_second: Option<u64>,
    pub load: EdgeLoad,
    /// Set only toward the one origin that the edge takes its membership from.
    pub cursor: Option<Cursor>,
}

/// A version of one origin process's membership. The default matches none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cursor {
    pub epoch: u64,
    pub version: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeartbeatReply {
    pub token_key: TokenKey,
    /// Present if the heartbeat had a cursor and the origin has run long enough to know the fleet.
    pub delta: Option<MembershipDelta>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MembershipDelta {
    pub cursor: Cursor,
    /// Whether `changes` start from an empty membership instead of the heartbeat's cursor.
    pub is_snapshot: bool,
    pub changes: Vec<Change>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    /// Adds the edge or replaces its entry.
    Join(Member),
    Leave(String),
    /// The edge leaves, and its peers refuse its credential.
    Revoke(String),
    /// Edges ignore it. It ends each snapshot, which therefore is never empty.
    Origins(Vec<Endpoint>),
}

/// An origin's view of one edge.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct EdgeStatus {
    pub name: String,
    pub region: String,
    pub link_address: String,
    pub public_addresses: Vec<SocketAddr>,
    pub capacity_bytes_per_second: Option<u64>,
    pub load: EdgeLoad,
    pub sent_bytes_per_second: u64,
    /// Whether heartbeats arrive.
    pub is_live: bool,
    pub heartbeat_age_seconds: f64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct FleetStatus {
    pub origins: Vec<Endpoint>,
    pub edges: Vec<EdgeStatus>,
}
