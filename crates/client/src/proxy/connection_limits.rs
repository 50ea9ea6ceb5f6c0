//! Limits the proxy's connections, in total and for each client address.

use std::{collections::HashMap, net::IpAddr, sync::Arc};

use futures::future::maybe_done;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    task::unconstrained,
};

use super::ProxyOptions;

/// A paused reader keeps its connection without a timeout. So in a shared proxy, one address must leave
/// `max_connections` divided by this to the others.
const RESERVE_DIVISOR: usize = 4;

pub(super) struct ConnectionLimits {
    total_permits: Arc<Semaphore>,
    /// Each open or waiting connection holds a reference to its address's semaphore.
    address_permits: HashMap<IpAddr, Arc<Semaphore>>,
    max_open_per_address: usize,
    /// Bounds the descriptors of the connections that wait for their address's permits.
    max_accepted_per_address: usize,
}

/// A connection that must acquire its permits before it is served.
pub(super) struct AcceptedConnection {
    total_permits: Arc<Semaphore>,
    address_permits: Arc<Semaphore>,
}

async fn acquire_permit(semaphore: Arc<Semaphore>) -> OwnedSemaphorePermit {
    (semaphore.acquire_owned().await).expect("the semaphore is never closed")
}

impl ConnectionLimits {
    pub fn new(options: &ProxyOptions) -> Self {
        let max_connections = usize::from(options.max_connections);
        let (reserved_count, max_accepted_per_address) = match options.allowed_networks {
            Some(_) => (max_connections / RESERVE_DIVISOR, 2 * max_connections),
            None => (0, usize::MAX),
        };
        Self {
            total_permits: Arc::new(Semaphore::new(max_connections)),
            address_permits: HashMap::new(),
            max_open_per_address: max_connections - reserved_count,
            max_accepted_per_address,
        }
    }

    /// While all permits are in use, further connections stay in the listener's backlog.
    pub async fn wait_for_capacity(&self) {
        drop(acquire_permit(self.total_permits.clone()).await);
    }

    /// Returns `None` if `address` has too many waiting connections.
    pub fn add_connection(&mut self, address: IpAddr) -> Option<AcceptedConnection> {
        (self.address_permits).retain(|_, permits| Arc::strong_count(permits) > 1);
        let permits = (self.address_permits.entry(address))
            .or_insert_with(|| Arc::new(Semaphore::new(self.max_open_per_address)));
        (Arc::strong_count(permits) <= self.max_accepted_per_address).then(|| AcceptedConnection {
            total_permits: self.total_permits.clone(),
            address_permits: permits.clone(),
        })
    }
}

impl AcceptedConnection {
    /// Runs `serve` in a new task once the connection has its permits. They are requested before this
    /// returns, because tasks start in any order, and an earlier connection must not wait for a later one.
    /// The address's permit comes first, so that a connection that waits for it delays no other address.
    pub async fn spawn_with_permits(self, serve: impl Future<Output = ()> + Send + 'static) {
        let mut permits = Box::pin(maybe_done(unconstrained(async {
            [
                acquire_permit(self.address_permits).await,
                acquire_permit(self.total_permits).await,
            ]
        })));
        let _ = futures::poll!(&mut permits);
        tokio::spawn(async move {
            permits.as_mut().await;
            serve.await;
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// On this runtime, no spawned task runs before the assertion.
    #[tokio::test]
    async fn permits_are_acquired_before_the_task_starts() {
        let mut limits = ConnectionLimits::new(&ProxyOptions {
            max_connections: 2,
            ..ProxyOptions::new(Vec::new())
        });
        for expected_permit_count in [1, 0] {
            let connection = limits.add_connection([127, 0, 0, 1].into()).unwrap();
            connection.spawn_with_permits(async {}).await;
            assert_eq!(
                limits.total_permits.available_permits(),
                expected_permit_count
            );
        }
    }
}
