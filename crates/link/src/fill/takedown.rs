//! How edges learn which content to delete from their caches.

use serde::{Deserialize, Serialize};
use splitkey_store::BlobRef;

use crate::{
    Rate, Role,
    rpc::{Limits, Route, Rpc},
};

#[derive(Default, Serialize, Deserialize)]
pub struct TakedownList {
    /// Increases with each change of `blobs`. It is zero before the first.
    pub version: u64,
    pub blobs: Vec<BlobRef>,
}

/// Takes the version that the edge has, and returns the list if it is newer.
pub struct PollTakedowns;

impl Rpc for PollTakedowns {
    const ROUTE: Route = Route {
        path: "/edge/takedowns",
        roles: &[Role::Edge],
        limits: Limits {
            rate: Rate::new(1, 5),
            max_concurrency: 2,
            ..Limits::CONTROL
        },
    };
    type Request = u64;
    type Reply = Option<TakedownList>;
}

/// The step from one version of the list to `version`.
#[derive(Clone, Serialize, Deserialize)]
pub struct TakedownChange {
    pub version: u64,
    pub added_blobs: Vec<BlobRef>,
    pub lifted_blobs: Vec<BlobRef>,
}

/// Takes the version that the edge has, and returns the later changes in order, or `None` if the
/// origin does not have them all or they exceed [`Self::MAX_BLOB_COUNT`].
pub struct PollTakedownChanges;

impl PollTakedownChanges {
    /// Bounds the uplink and the memory that an edge can use within the route's limits.
    pub const MAX_BLOB_COUNT: usize = 256;
}

impl Rpc for PollTakedownChanges {
    const ROUTE: Route = Route {
        path: "/edge/takedown-changes",
        // Each replaced process of an edge polls too.
        limits: Limits {
            rate: Rate::new(16, 100),
            max_concurrency: 64,
            ..Limits::CONTROL
        },
        ..PollTakedowns::ROUTE
    };
    type Request = u64;
    type Reply = Option<Vec<TakedownChange>>;
}
