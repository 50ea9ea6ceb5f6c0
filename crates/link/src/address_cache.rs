//! The IP addresses of endpoints, resolved in the background.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::IpAddr,
    time::Duration,
};

use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::{Endpoint, resolver::wait_for_addresses};

const CHECK_INTERVAL: Duration = Duration::from_millis(250);
const REFRESH_INTERVAL: Duration = Duration::from_secs(2);

/// Holds the result of each listed endpoint's last successful lookup.
#[derive(Default)]
pub struct AddressCache(Mutex<BTreeMap<String, BTreeSet<IpAddr>>>);

impl AddressCache {
    /// Resolves what `list_endpoints` returns, until the future is dropped.
    pub async fn follow_endpoints(&self, list_endpoints: impl Fn() -> Vec<Endpoint>) {
        loop {
            let endpoints = list_endpoints();
            (self.0.lock()).retain(|key, _| endpoints.iter().any(|other| other.address == *key));
            join_all(endpoints.iter().map(|other| self.resolve_endpoint(other))).await;
            let refresh_time = Instant::now() + REFRESH_INTERVAL;
            while Instant::now() < refresh_time && list_endpoints() == endpoints {
                crate::wait_for_tick(CHECK_INTERVAL).await;
            }
        }
    }

    async fn resolve_endpoint(&self, endpoint: &Endpoint) {
        let addresses = wait_for_addresses(&endpoint.address).await.into_iter();
        let addresses = addresses.map(|address| address.ip().to_canonical());
        (self.0.lock()).insert(endpoint.address.clone(), addresses.collect());
    }

    /// Returns whether a lookup of each of `endpoints` has ended, with or without a result.
    pub fn has_results(&self, endpoints: &[Endpoint]) -> bool {
        let results = self.0.lock();
        (endpoints.iter()).all(|endpoint| results.contains_key(&endpoint.address))
    }

    pub fn list_addresses(&self) -> BTreeSet<IpAddr> {
        self.0.lock().values().flatten().copied().collect()
    }
}
