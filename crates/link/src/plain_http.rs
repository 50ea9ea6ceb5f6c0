//! How an edge learns where to redirect plain HTTP.

use std::collections::BTreeMap;

use crate::{
    Role,
    rpc::{Limits, Route, Rpc},
};

/// A lower-case host name to the `http://` URL, without a trailing slash, of the site's own plain server.
pub type PlainHttpServers = BTreeMap<String, String>;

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
