//! Requests with which edges learn who is near an origin, and open connections ahead of use.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{
    Rate, Role,
    rpc::{Limits, Route, Rpc},
};

/// Round trips that differ by less than this count as equal.
pub const DISTANCE_MARGIN: Duration = Duration::from_millis(15);

/// Declares requests for padding, which exist only on fill connections.
pub const PADDING_ROUTE: Route = Route {
    path: "/edge/padding",
    roles: &[Role::Edge],
    limits: Limits {
        max_request_size: 0,
        timeout: Duration::from_secs(30),
        rate: Rate::new(1, 32),
        max_concurrency: 16,
    },
};
/// More would often end slow start at a low rate (journal/fill-placement.md).
pub const MAX_PADDING_LENGTH: usize = 1 << 20;

/// An edge calls it twice in a row, and the origin times the interval. So an edge can appear to be
/// farther away than it is, but not nearer.
pub struct MeasureDistance;

impl Rpc for MeasureDistance {
    const ROUTE: Route = Route {
        path: "/edge/distance",
        roles: &[Role::Edge],
        limits: Limits::CONTROL,
    };
    type Request = DistanceProbe;
    type Reply = DistanceReply;
}

/// Like [`MeasureDistance`], but the origin also returns the longest time until the next pair of calls.
/// Release 0.5.0 lacks it.
pub struct MeasureDistanceWithInterval;

impl Rpc for MeasureDistanceWithInterval {
    const ROUTE: Route = Route {
        path: "/edge/distance-with-interval",
        ..MeasureDistance::ROUTE
    };
    type Request = DistanceProbe;
    type Reply = (DistanceReply, Duration);
}

/// Between two probes of a settled fleet, if it is small or its origin names no interval.
pub const BASE_PROBE_INTERVAL: Duration = Duration::from_secs(15);

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct DistanceProbe {
    /// The `nonce` of the reply that has just arrived.
    pub nonce: Option<u64>,
    /// The `version` of the gateways that the edge knows.
    pub known_version: u64,
    /// The edge has just started, perhaps elsewhere, so earlier samples are void.
    pub is_first: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DistanceReply {
    pub nonce: u64,
    /// The origin has too few samples of this edge to call it distant.
    pub needs_samples: bool,
    /// The origin has run long enough to have measured every edge.
    pub is_settled: bool,
    /// Present if the probe had a nonce and another version.
    pub gateways: Option<Gateways>,
}

/// The edges that are nearest to one origin.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Gateways {
    /// A hash of `names`, or 0 without any.
    pub version: u64,
    /// Sorted. Empty if no edge is farther away than the others.
    pub names: Vec<String>,
}
