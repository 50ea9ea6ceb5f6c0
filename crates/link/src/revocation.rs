//! How edges and DNS servers, which have no catalog, learn of revocations.
//!
//! They ask every origin and take the union, so that no origin can withhold a revocation, whether
//! it is cut off, removed or itself the subject.

use std::{
    collections::{BTreeSet, HashSet},
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher},
    time::Duration,
};

use anyhow::Context;
use futures::{FutureExt, future::BoxFuture};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::{
    Credentials, Endpoint, Rate, Role,
    rpc::{Client, Limits, Route, Rpc},
    tables::{Table, messages::TableVersions},
};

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

pub fn compute_version(keys: &BTreeSet<String>) -> u64 {
    BuildHasherDefault::<DefaultHasher>::new().hash_one(keys)
}

/// Adds the origins' lists to a node's credentials.
pub(crate) struct RevocationTable {
    credentials: Credentials,
    /// Of the lists that have been added.
    versions: Mutex<HashSet<u64>>,
}

impl RevocationTable {
    pub fn new(credentials: &Credentials) -> Self {
        Self {
            credentials: credentials.clone(),
            versions: Mutex::default(),
        }
    }
}

impl Table for RevocationTable {
    fn select_version(&self, versions: &TableVersions) -> u64 {
        versions.revocations
    }

    /// An origin that answers a revoked node again has another list, whatever its version.
    fn has_version(&self, version: u64) -> bool {
        !self.credentials.is_own_name_revoked() && self.versions.lock().contains(&version)
    }

    fn fetch_update<'a>(
        &'a self,
        client: &'a Client,
        origin: &'a Endpoint,
    ) -> BoxFuture<'a, anyhow::Result<()>> {
        async move {
            let list = client.invoke(PollRevocations, origin, &None).await?;
            let list = list.context("the reply has no list")?;
            let own_key = self.credentials.identity().format_revocation_key();
            (self.credentials.is_own_name_revoked).send_replace(list.keys.contains(&own_key));
            self.credentials.add_revocations(list.keys);
            self.versions.lock().insert(list.version);
            Ok(())
        }
        .boxed()
    }
}
