//! How edges and DNS servers, which have no catalog, learn of revocations.
//!
//! They ask every origin and take the union, so that no origin can withhold a revocation, whether
//! it is cut off, removed or itself the subject.

use std::{collections::BTreeSet, time::Duration};

use http::StatusCode;
use serde::{Deserialize, Serialize};

use crate::{
    Endpoint, Rate, Role,
    rpc::{Client, Error, Limits, Route, Rpc},
};

const MIN_POLL_INTERVAL: Duration = Duration::from_millis(500);

/// Takes the version of the last list from this origin, if any. The origin replies once its list has
/// another version, or with `None` after [`Self::MAX_WAIT`].
pub struct PollRevocations;

impl PollRevocations {
    /// Below the route's timeout.
    pub const MAX_WAIT: Duration = Duration::from_secs(8);
}

impl Rpc for PollRevocations {
    const ROUTE: Route = Route {
        path: "/{role}/revocations",
        roles: &[Role::Edge, Role::Steering],
        // Each replaced process of an edge has a poll open too. Past the limit of 64 connections they evict
        // each other's, and repeat them.
        limits: Limits {
            rate: Rate::new(50, 100),
            max_concurrency: 64,
            ..Limits::CONTROL
        },
    };
    type Request = Option<u64>;
    type Reply = Option<RevocationList>;
}

#[derive(Serialize, Deserialize)]
pub struct RevocationList {
    pub version: u64,
    /// From [`Role::format_revocation_key`].
    pub keys: BTreeSet<String>,
}

/// Adds the revocations that `origin` knows to the credentials of `client`, until the future is dropped.
pub async fn follow_revocations(client: &Client, origin: &Endpoint) {
    let credentials = client.credentials();
    let identity = credentials.identity();
    let own_key = identity.role.format_revocation_key(&identity.name);
    let (mut version, mut was_forbidden) = (None, false);
    loop {
        let next_poll = tokio::time::sleep(MIN_POLL_INTERVAL);
        let result = client.invoke(PollRevocations, origin, &version).await;
        was_forbidden &= result.is_err();
        match result {
            Ok(Some(list)) => {
                let is_revoked = list.keys.contains(&own_key);
                let has_changed = !is_revoked && version != Some(list.version);
                // An origin that answers this node again has another list, whatever its version.
                version = (!is_revoked).then_some(list.version);
                credentials.is_own_name_revoked.send_replace(is_revoked);
                credentials.add_revocations(list.keys);
                // An open poll reports the next revocation without delay.
                if has_changed {
                    continue;
                }
            }
            Ok(None) => {}
            Err(Error::Status {
                status: StatusCode::FORBIDDEN,
                ..
            }) => {
                // A connection from before a CA rotation gets it once too, and is then closed.
                if std::mem::replace(&mut was_forbidden, true) {
                    version = None;
                    credentials.is_own_name_revoked.send_replace(true);
                }
            }
            // The caller's other requests report an unreachable origin.
            Err(_) => tokio::time::sleep(MIN_POLL_INTERVAL).await,
        }
        next_poll.await;
    }
}
