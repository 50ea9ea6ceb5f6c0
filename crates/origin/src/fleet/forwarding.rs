//! Passes the heartbeats of a large fleet's edges on to the other origins.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::{Duration, Instant},
};

use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use splitkey_catalog::Catalog;
use splitkey_link::{
    Endpoint, Role,
    fleet::{HEARTBEAT_INTERVAL, Heartbeat},
    rpc::{self, BATCH_INTERVAL, Route, Rpc},
};
use tokio::time::{timeout, timeout_at};

/// With the intervals before and after it, this is below the silence after which an edge is down.
const FORWARD_TIMEOUT: Duration = Duration::from_millis(1500);

pub(super) struct ForwardHeartbeats;

impl Rpc for ForwardHeartbeats {
    const ROUTE: Route = Route {
        path: "/origin/heartbeats",
        roles: &[Role::Origin],
        limits: rpc::Limits::TRUSTED,
    };
    type Request = Vec<ForwardedHeartbeat>;
    type Reply = ();
}

#[derive(Serialize, Deserialize)]
pub(super) struct ForwardedHeartbeat {
    pub edge_name: String,
    /// With the placement to which the edge is bound.
    pub heartbeat: Heartbeat,
    pub age: Duration,
}

#[derive(Default)]
pub(super) struct Forwarder {
    /// Only the latest of each edge, so that no edge can raise the traffic between origins.
    pending: Mutex<BTreeMap<String, (Heartbeat, Instant)>>,
    /// The origins to which the last call failed.
    unreached_names: Mutex<BTreeSet<String>>,
}

impl Forwarder {
    /// Returns the names of the origins that it will probably not reach.
    pub fn add_heartbeat(
        &self,
        edge_name: &str,
        mut heartbeat: Heartbeat,
        arrival_time: Instant,
    ) -> BTreeSet<String> {
        heartbeat.cursor = None;
        (self.pending.lock()).insert(edge_name.into(), (heartbeat, arrival_time));
        self.unreached_names.lock().clone()
    }

    pub async fn forward_periodically(self: Arc<Self>, client: rpc::Client, catalog: Catalog) {
        let own_name = client.credentials().identity().name;
        // Tasks of their own would wake other threads.
        let mut calls = FuturesUnordered::new();
        loop {
            // The heartbeats of edges with the same clock are in the batch before this tick.
            let tick = splitkey_link::wait_for_offset_tick(HEARTBEAT_INTERVAL, BATCH_INTERVAL);
            while timeout_at(tick.deadline(), calls.next()).await == Ok(Some(())) {}
            tick.await;
            let pending = std::mem::take(&mut *self.pending.lock());
            if pending.is_empty() {
                continue;
            }
            let heartbeats = pending.into_iter().map(|(edge_name, (heartbeat, time))| {
                let age = time.elapsed();
                ForwardedHeartbeat {
                    edge_name,
                    heartbeat,
                    age,
                }
            });
            let heartbeats = Arc::new(Vec::from_iter(heartbeats));
            let members = catalog.subscribe_cluster().borrow().members.clone();
            let mut peers = Vec::from_iter(members.into_iter().map(|member| member.endpoint));
            peers.retain(|peer| peer.name != *own_name);
            (self.unreached_names.lock())
                .retain(|name| peers.iter().any(|peer| peer.name == *name));
            for peer in peers {
                calls.push(self.forward_to_peer(&client, peer, heartbeats.clone()));
            }
        }
    }

    async fn forward_to_peer(
        &self,
        client: &rpc::Client,
        peer: Endpoint,
        heartbeats: Arc<Vec<ForwardedHeartbeat>>,
    ) {
        let call = client.invoke_batched(ForwardHeartbeats, &peer, &heartbeats);
        if let Ok(Ok(())) = timeout(FORWARD_TIMEOUT, call).await {
            self.unreached_names.lock().remove(&peer.name);
        } else {
            self.unreached_names.lock().insert(peer.name);
        }
    }
}
