//! Limits on client connections: in total, per client, waiting for a worker, and from blocked networks.

use std::{
    net::IpAddr,
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use rustix::process::{Resource, getrlimit};
use splitkey_network::BlockList;
use tokio::sync::watch;
use tokio_util::task::{TaskTracker, task_tracker::TaskTrackerToken};

use super::{RelayConfig, engine::INDEX_BITS};
use crate::{
    client_counts::ClientCounts,
    metrics::{self, Outcome},
};

/// A worker that sends 1.3 GB/s gives this many connections 10 Mbit/s each.
const MAX_WRITE_BACKLOG: usize = 1024;
/// A shorter backlog is a burst, such as the readers of a block whose fill has just ended.
const MAX_BURST_DURATION: Duration = Duration::from_millis(500);
/// Descriptors kept for links, the cache and peers: up to four for each of 1,000 other edges.
pub const RESERVED_DESCRIPTOR_COUNT: usize = 5120;

/// Detects that a worker lacks the CPU time for more connections.
#[derive(Default)]
pub(super) struct WriteBacklog {
    started_at: Option<Instant>,
    pub is_overloaded: bool,
}

impl WriteBacklog {
    /// `ready_count` connections have both output and room in their sockets.
    pub fn record_sample(&mut self, ready_count: usize, now: Instant) {
        self.started_at =
            (ready_count >= MAX_WRITE_BACKLOG / 2).then(|| self.started_at.unwrap_or(now));
        self.is_overloaded = ready_count >= MAX_WRITE_BACKLOG
            && self
                .started_at
                .is_some_and(|start| now >= start + MAX_BURST_DURATION);
    }
}

pub(super) struct ConnectionLimits {
    pub max_connections: usize,
    max_connections_per_client: usize,
    /// Holds one token per connection.
    pub tracker: TaskTracker,
    client_counts: Mutex<ClientCounts>,
    pub block_list: watch::Sender<Arc<BlockList>>,
}

/// Counts a connection against the limits, and delays the end of a drain, until it is dropped.
pub struct ClientPermit {
    limits: Arc<ConnectionLimits>,
    client: IpAddr,
    _token: TaskTrackerToken,
}

impl ConnectionLimits {
    pub fn new(config: &RelayConfig) -> Self {
        let descriptor_limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX) as usize;
        let client_descriptors =
            descriptor_limit - (descriptor_limit / 4).min(RESERVED_DESCRIPTOR_COUNT);
        Self {
            max_connections: config
                .max_connections
                .min(client_descriptors)
                .min(1 << INDEX_BITS),
            max_connections_per_client: config.max_connections_per_client,
            tracker: TaskTracker::new(),
            client_counts: Mutex::default(),
            block_list: watch::Sender::default(),
        }
    }

    pub fn get_used_fraction(&self) -> f64 {
        self.tracker.len() as f64 / self.max_connections as f64
    }

    pub fn acquire_permit(self: &Arc<Self>, client: IpAddr) -> Result<ClientPermit, Outcome> {
        if self.block_list.borrow().contains(client) {
            return Err(Outcome::Blocked);
        }
        let mut client_counts = self.client_counts.lock();
        if self.tracker.len() >= self.max_connections {
            return Err(Outcome::Refused);
        }
        let count = client_counts.get_count(client);
        let is_scarce = self.tracker.len() >= self.max_connections / 2;
        if is_scarce && (1..=count).contains(&self.max_connections_per_client) {
            return Err(Outcome::ClientLimit);
        }
        client_counts.add_connection(client);
        metrics::OPEN_CONNECTIONS.inc();
        Ok(ClientPermit {
            limits: Arc::clone(self),
            client,
            _token: self.tracker.token(),
        })
    }
}

impl ClientPermit {
    pub async fn wait_until_blocked(&self) {
        let mut lists = self.limits.block_list.subscribe();
        drop(lists.wait_for(|list| list.contains(self.client)).await);
    }
}

impl Drop for ClientPermit {
    fn drop(&mut self) {
        metrics::OPEN_CONNECTIONS.dec();
        self.limits
            .client_counts
            .lock()
            .remove_connection(self.client);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_sustained_write_backlog_is_an_overload() {
        let (mut backlog, start) = (WriteBacklog::default(), Instant::now());
        for (millisecond, ready_count, is_overloaded) in [
            (0, 5000, false),
            (499, 5000, false),
            (500, 5000, true),
            (510, 1000, false),
            (520, 1100, true),
            (530, 100, false),
            (540, 5000, false),
        ] {
            backlog.record_sample(ready_count, start + Duration::from_millis(millisecond));
            assert_eq!(backlog.is_overloaded, is_overloaded, "at {millisecond} ms");
        }
    }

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
