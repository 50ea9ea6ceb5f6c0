//! How edges copy the site's blocked networks.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use splitkey_network::{Bucket, BucketHashes};

use crate::{
    Rate, Role,
    rpc::{Limits, Route, Rpc},
};

/// The default is that of a site that has never blocked a network.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockListVersion {
    /// Tells a list from an equal earlier one, because another origin may have reported what came between.
    pub change_count: u64,
    pub hash: u64,
}

/// Takes the version that this origin last reported, if any. The origin replies once it has another,
/// or after [`Self::MAX_WAIT`]. The connection's keep-alive detects a lost origin.
pub struct PollBlocks;

impl PollBlocks {
    /// Below the route's timeout, and so long that the polls cost an idle origin nothing.
    pub const MAX_WAIT: Duration = Duration::from_mins(50);
}

impl Rpc for PollBlocks {
    const ROUTE: Route = Route {
        path: "/edge/blocks/poll",
        roles: &[Role::Edge],
        // Each replaced process of an edge has a poll open too.
        limits: Limits {
            timeout: Duration::from_hours(1),
            rate: Rate::new(50, 100),
            max_concurrency: 64,
            ..Limits::CONTROL
        },
    };
    type Request = Option<BlockListVersion>;
    type Reply = BlockListVersion;
}

/// Returns some of the buckets that differ from the edge's, as of a read barrier, so that no origin
/// can take an edge back to an earlier list.
pub struct FetchBlocks;

impl FetchBlocks {
    /// A reply ends with the bucket that reaches this count: 200 kB for IPv4.
    pub const MAX_NETWORK_COUNT: usize = 32 << 10;
}

impl Rpc for FetchBlocks {
    const ROUTE: Route = Route {
        path: "/edge/blocks/fetch",
        roles: &[Role::Edge],
        limits: Limits {
            max_concurrency: 4,
            ..Limits::CONTROL
        },
    };
    type Request = BucketHashes;
    type Reply = BlockDifferences;
}

#[derive(Serialize, Deserialize)]
pub struct BlockDifferences {
    pub buckets: Vec<Bucket>,
    /// That of the origin's whole list.
    pub hash: u64,
}
