//! How an edge learns where to redirect plain HTTP.

use std::collections::BTreeMap;

use crate::{
    Role,
    rpc::{Limits, Route, Rpc},
};

/// A lower-case host name to the `http://` URL, without a trailing slash, of the site's own plain server.
pub type PlainHttpServers = BTreeMap<String, String>;

pub fn compute_version(servers: &PlainHttpServers) -> u64 {
    let encoding = postcard::to_vec(servers).expect("the type has a postcard encoding");
    u64::from_le_bytes(std::array::from_fn({
        let hash = blake3::hash(&encoding);
        move |index| hash.as_bytes()[index]
    }))
}

/// Returns the `plain_http` table of the site's settings, after a read barrier.
pub struct FetchPlainHttpServers;

impl Rpc for FetchPlainHttpServers {
    const ROUTE: Route = Route {
        path: "/edge/plain-http",
        roles: &[Role::Edge],
        limits: Limits::CONTROL,
    };
    type Request = ();
    type Reply = PlainHttpServers;
}
