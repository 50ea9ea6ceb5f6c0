//! The edges that work but are slow. DNS servers and the edges themselves report them, and each origin
//! decides which ones steering and peer fill leave.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use splitkey_link::{
    Role,
    fleet::GetFleetStatus,
    rpc::{Limits, Route, Rpc},
};

use crate::{health::GetHealth, storage::format_cache_disk_name};

/// A DNS server reports the edges that it finds slow, and learns which edges are excluded.
pub struct ExchangeSlowEdges;

impl ExchangeSlowEdges {
    /// More than a quarter of the largest supported fleet.
    pub const MAX_EDGE_COUNT: usize = 500;
}

impl Rpc for ExchangeSlowEdges {
    const ROUTE: Route = Route {
        path: "/steering/slow-edges",
        roles: &[Role::Steering],
        limits: Limits {
            max_request_size: 64 << 10,
            ..GetFleetStatus::ROUTE.limits
        },
    };
    type Request = Vec<(String, SlowCause)>;
    type Reply = BTreeSet<String>;
}

/// Returns the conditions other than the default, by the edge's name.
pub struct GetEdgeConditions;

impl Rpc for GetEdgeConditions {
    const ROUTE: Route = Route {
        path: "/admin/edge-conditions",
        ..GetHealth::ROUTE
    };
    type Request = ();
    type Reply = BTreeMap<String, EdgeCondition>;
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct EdgeCondition {
    pub slow_cause: Option<SlowCause>,
    /// Steering and peer fill leave the edge, because it is slow.
    pub is_excluded: bool,
    /// The indexes of the cache disks that the edge says it has taken out of use.
    pub lost_disks: Vec<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SlowCause {
    Probes {
        milliseconds: u32,
        least_milliseconds: u32,
    },
    TestDownload {
        bytes_per_second: u32,
    },
    /// The edge's own claim.
    Disk {
        index: u8,
    },
}

impl SlowCause {
    pub fn describe(&self) -> String {
        match *self {
            Self::Probes {
                milliseconds,
                least_milliseconds,
            } => format!("probes took {milliseconds} ms instead of {least_milliseconds}"),
            Self::TestDownload { bytes_per_second } => format!(
                "a test download ran at {:.1} Mbit/s",
                f64::from(bytes_per_second) * 8e-6
            ),
            Self::Disk { index } => format!(
                "reads wait for its disk {}",
                format_cache_disk_name(index.into())
            ),
        }
    }
}

/// Slowness of most edges has a cause elsewhere, and the others could not take their clients.
pub fn is_common_cause(slow_count: usize, edge_count: usize) -> bool {
    2 * slow_count > edge_count
}
