//! How edges copy the site's blocked networks.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use splitkey_network::{Bucket, BucketHashes};

use crate::{
    Endpoint, Rate, Role,
    rpc::{Client, Error, Limits, Route, Rpc},
};

/// The default is that of a site that has never blocked a network.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockListVersion {
    /// Tells a list from an equal earlier one, because another origin may have reported what came between.
    pub change_count: u64,
    pub hash: u64,
}

impl BlockListVersion {
    pub fn format_tag(&self) -> String {
        format!("{:x}-{:x}", self.change_count, self.hash)
    }
}

/// Its path ends with the tag of the version that this origin last reported, or with any other word.
/// The origin replies with its [`BlockListVersion`] once that has another tag, or after
/// [`MAX_POLL_WAIT`]. It is called only if the edge or the origin runs release 0.5.0.
pub const POLL_ROUTE: Route = Route {
    path: "/edge/blocks/poll/{tag}",
    roles: &[Role::Edge],
    // Each replaced process of an edge has a poll open too.
    limits: Limits {
        max_request_size: 0,
        timeout: Duration::from_secs(120),
        rate: Rate::new(50, 100),
        max_concurrency: 64,
    },
};

/// Below the route's timeout, and so long that the polls add 1% to an edge's heartbeats.
pub const MAX_POLL_WAIT: Duration = Duration::from_secs(110);

pub(crate) async fn poll_blocks(
    client: &Client,
    origin: &Endpoint,
    known_version: Option<BlockListVersion>,
) -> Result<BlockListVersion, Error> {
    let tag = known_version.map_or("none".into(), |version| version.format_tag());
    let path = POLL_ROUTE.path.replace("{tag}", &tag);
    client.call(origin, Role::Origin, &path, &()).await
}

/// Returns some of the buckets that differ from the edge's, as of a read barrier, so that no origin
/// can take an edge back to an earlier list.
pub struct FetchBlocks;

impl FetchBlocks {
    /// A reply ends with the bucket that reaches this count: 800 kB for IPv4.
    pub const MAX_NETWORK_COUNT: usize = 128 << 10;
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
