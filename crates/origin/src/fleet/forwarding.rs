//! Passes the heartbeats of a large fleet's edges on to the other origins.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use splitkey_catalog::Catalog;
use splitkey_link::{
    Endpoint, Role,
    fleet::{HEARTBEAT_INTERVAL, Heartbeat},
    rpc::{self, Route, Rpc},
};
use tokio::time::timeout;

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
    pub fn add_heartbeat(&self, edge_name: &str, mut heartbeat: Heartbeat) -> BTreeSet<String> {
        heartbeat.cursor = None;
        (self.pending.lock()).insert(edge_name.into(), (heartbeat, Instant::now()));
        self.unreached_names.lock().clone()
    }

    pub async fn forward_periodically(self: Arc<Self>, client: rpc::Client, catalog: Catalog) {
        let own_name = client.credentials().identity().name;
        loop {
            splitkey_link::wait_for_tick(HEARTBEAT_INTERVAL).await;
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
            (self.unreached_names.lock())
                .retain(|name| members.iter().any(|member| member.endpoint.name == *name));
            for peer in members.into_iter().map(|member| member.endpoint) {
                if peer.name != *own_name {
                    tokio::spawn(self.clone().forward_to_peer(
                        client.clone(),
                        peer,
                        heartbeats.clone(),
                    ));
                }
            }
        }
    }

    async fn forward_to_peer(
        self: Arc<Self>,
        client: rpc::Client,
        peer: Endpoint,
        heartbeats: Arc<Vec<ForwardedHeartbeat>>,
    ) {
        let call = client.invoke(ForwardHeartbeats, &peer, &heartbeats);
        if let Ok(Ok(())) = timeout(FORWARD_TIMEOUT, call).await {
            self.unreached_names.lock().remove(&peer.name);
        } else {
            self.unreached_names.lock().insert(peer.name);
        }
    }
}
