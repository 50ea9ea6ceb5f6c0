//! Limits on the number of client connections, in total and per client.

use std::{
    collections::HashMap,
    net::{IpAddr, Ipv6Addr},
    sync::Arc,
};

use parking_lot::Mutex;
use rustix::process::{Resource, getrlimit};
use tokio_util::task::{TaskTracker, task_tracker::TaskTrackerToken};

use super::{RelayConfig, engine::INDEX_BITS};
use crate::metrics::{self, Outcome};

pub(super) struct ConnectionLimits {
    pub max_connections: usize,
    max_connections_per_client: usize,
    /// Holds one token per connection.
    pub tracker: TaskTracker,
    client_counts: Mutex<HashMap<IpAddr, usize>>,
}

/// Counts a connection against the limits, and delays the end of a drain, until it is dropped.
pub struct ClientPermit {
    limits: Arc<ConnectionLimits>,
    client: IpAddr,
    _token: TaskTrackerToken,
}

impl ConnectionLimits {
    pub fn new(config: &RelayConfig) -> Self {
        // Links, fill and the cache need descriptors too.
        let descriptor_limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX) as usize;
        let client_descriptors = descriptor_limit - (descriptor_limit / 4).min(1024);
        Self {
            max_connections: config
                .max_connections
                .min(client_descriptors)
                .min(1 << INDEX_BITS),
            max_connections_per_client: config.max_connections_per_client,
            tracker: TaskTracker::new(),
            client_counts: Mutex::default(),
        }
    }

    pub fn acquire_permit(self: &Arc<Self>, address: IpAddr) -> Result<ClientPermit, Outcome> {
        let client = match address.to_canonical() {
            IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
            address => address,
        };
        let mut client_counts = self.client_counts.lock();
        if self.tracker.len() >= self.max_connections {
            return Err(Outcome::Refused);
        }
        let count = client_counts.entry(client).or_default();
        if (1..=*count).contains(&self.max_connections_per_client) {
            return Err(Outcome::ClientLimit);
        }
        *count += 1;
        metrics::OPEN_CONNECTIONS.inc();
        Ok(ClientPermit {
            limits: Arc::clone(self),
            client,
            _token: self.tracker.token(),
        })
    }
}

impl Drop for ClientPermit {
    fn drop(&mut self) {
        metrics::OPEN_CONNECTIONS.dec();
        let mut client_counts = self.limits.client_counts.lock();
        match client_counts.get_mut(&self.client) {
            Some(count @ 2..) => *count -= 1,
            _ => drop(client_counts.remove(&self.client)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn limits_apply_per_ipv4_address_per_ipv6_prefix_and_in_total() {
        let limits = Arc::new(ConnectionLimits::new(&RelayConfig {
            max_connections: 3,
            max_connections_per_client: 1,
            ..RelayConfig::default()
        }));
        let acquire = |address: &str| limits.acquire_permit(address.parse().unwrap());
        let permits = ["192.0.2.1", "2001:db8::1"].map(|address| acquire(address).unwrap());
        for address in ["192.0.2.1", "::ffff:192.0.2.1", "2001:db8::2"] {
            assert_eq!(acquire(address).err(), Some(Outcome::ClientLimit));
        }
        let last_permit = acquire("2001:db8:0:1::1").unwrap();
        assert_eq!(acquire("192.0.2.2").err(), Some(Outcome::Refused));
        drop((permits, last_permit));
        assert!(limits.client_counts.lock().is_empty());
        assert!(acquire("192.0.2.1").is_ok());
    }
}
