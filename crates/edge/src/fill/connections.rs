//! The connections that fills use: several to a distant node, opened and grown ahead of use.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use futures::future::join_all;
use parking_lot::Mutex;
use splitkey_link::{
    Credentials, Role,
    fill::{
        Client,
        distance::{DISTANCE_MARGIN, MAX_PADDING_LENGTH},
    },
};

use super::{
    health::{Fault, Health},
    route::{Node, View},
};

const MAX_BULK_CONNECTION_COUNT: usize = 4;
/// With Linux's default `tcp_wmem`, a connection carries less than 4 MiB per round trip.
const CONNECTION_WINDOW: u64 = 3 << 20;
const SEGMENTS_PER_CONNECTION: u32 = 2;
/// The rate in bytes per second for which the connections to one site are sized.
const SITE_RATE: f64 = 125e6;
/// Connections on which one gateway sends padding, on average. Each edge pads its share, nearest first.
const PADDED_COUNT_PER_GATEWAY: usize = 96;
/// Connections to further nodes are opened on first use.
const MAX_OPENED_NODE_COUNT: usize = 64;
const OPEN_TIMEOUT: Duration = Duration::from_secs(10);

/// The bulk connections to one node.
#[derive(Debug, Default)]
pub(super) struct BulkConnections {
    /// 0 if the node is near or its distance unknown.
    round_trip: Duration,
    /// The node's share of the bandwidth-delay product, in bytes.
    window: u64,
    request_counts: [AtomicU32; MAX_BULK_CONNECTION_COUNT],
}

impl BulkConnections {
    /// `node_count` nodes at this `round_trip` share the site's rate.
    pub fn new(round_trip: Duration, node_count: usize) -> Self {
        Self {
            round_trip,
            window: (SITE_RATE * round_trip.as_secs_f64()) as u64 / node_count.max(1) as u64,
            request_counts: Default::default(),
        }
    }

    pub fn is_distant(&self) -> bool {
        self.round_trip > DISTANCE_MARGIN
    }

    fn count_connections(&self) -> usize {
        (self.window.div_ceil(CONNECTION_WINDOW) as usize).clamp(1, MAX_BULK_CONNECTION_COUNT)
    }

    /// Prefers the first connections, which keeps their congestion windows large.
    fn choose_index(&self) -> usize {
        let get_count = |index: &usize| {
            self.request_counts[*index]
                .load(Relaxed)
                .max(SEGMENTS_PER_CONNECTION - 1)
        };
        (0..self.count_connections())
            .min_by_key(get_count)
            .unwrap_or(0)
    }
}

/// Each client has one connection per node.
pub(super) struct Clients {
    pub small: Client,
    bulk: [Client; MAX_BULK_CONNECTION_COUNT],
}

/// Counts one request on a bulk connection until it is dropped.
pub(super) struct Reservation(Arc<Node>, usize);

impl Drop for Reservation {
    fn drop(&mut self) {
        self.0.connections.request_counts[self.1].fetch_sub(1, Relaxed);
    }
}

impl Clients {
    pub fn new(credentials: &Credentials, health: &Arc<Mutex<Health>>) -> Self {
        let create_client = || {
            let health = health.clone();
            // An origin that restarts in place closes its connections, and leaves new ones in its
            // backlog for seconds.
            Client::with_loss_handler(credentials.clone(), move |endpoint, role| {
                if role == Role::Origin {
                    (health.lock()).record_fault(endpoint, Fault::Unreachable, Instant::now());
                }
            })
        };
        Self {
            small: create_client(),
            bulk: std::array::from_fn(|_| create_client()),
        }
    }

    pub fn choose_client(&self, node: &Arc<Node>, is_bulk: bool) -> (&Client, Option<Reservation>) {
        if !is_bulk {
            return (&self.small, None);
        }
        let index = node.connections.choose_index();
        node.connections.request_counts[index].fetch_add(1, Relaxed);
        (&self.bulk[index], Some(Reservation(node.clone(), index)))
    }

    /// Opens the missing connections to distant gateways, or on a gateway to distant origins. A
    /// first fill would otherwise wait two round trips for the handshakes and six for slow start.
    pub async fn open_connections(&self, view: &View) {
        let mut nodes: Vec<_> = (view.list_regular_sources())
            .filter(|node| node.connections.is_distant())
            .collect();
        nodes.sort_by_key(|node| node.connections.round_trip);
        nodes.truncate(MAX_OPENED_NODE_COUNT);
        let padded_count = PADDED_COUNT_PER_GATEWAY * view.count_gateways() / view.count_edges();
        let connections = nodes.into_iter().flat_map(|node| {
            let bulk = &self.bulk[..node.connections.count_connections()];
            bulk.iter()
                .chain([&self.small])
                .map(move |client| (client, node))
        });
        let openings = connections
            .enumerate()
            .filter(|(_, (client, node))| !client.is_connected(&node.endpoint, node.role()))
            .map(|(index, (client, node))| {
                // An origin sends no padding, which would count toward its share.
                let length = if index < padded_count && node.role() == Role::Edge {
                    MAX_PADDING_LENGTH
                } else {
                    0
                };
                tokio::time::timeout(
                    OPEN_TIMEOUT,
                    client.open_connection(&node.endpoint, node.role(), length),
                )
            });
        join_all(openings).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn connections_follow_the_bandwidth_delay_product_and_fill_up_in_order() {
        for (milliseconds, node_count, expected_indexes) in [
            (0, 1, [0; 7]),
            (100, 10, [0; 7]),
            (100, 2, [0, 0, 1, 1, 0, 1, 0]),
            (300, 1, [0, 0, 1, 1, 2, 2, 3]),
        ] {
            let connections = BulkConnections::new(Duration::from_millis(milliseconds), node_count);
            let indexes = [(); 7].map(|()| {
                let index = connections.choose_index();
                connections.request_counts[index].fetch_add(1, Relaxed);
                index
            });
            assert_eq!(indexes, expected_indexes);
        }
    }
}
