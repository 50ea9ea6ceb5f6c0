//! Exchanges descriptors with the other origins, so that each can continue any long response.

use std::{
    collections::HashMap,
    sync::Arc,
    time::{Duration, Instant},
};

use http::StatusCode;
use splitkey_catalog::{Catalog, ClusterView};
use splitkey_link::{
    Credentials, Endpoint, Role,
    rpc::{Client, Limits, Route, Routes, Rpc},
    spawn_periodic, spawn_supervised, wait_for_tick,
};
use splitkey_replication::Uplink;
use splitkey_tagging::{DescriptorSender, DescriptorTable, Update, UpdateReply};
use tokio::{
    sync::{mpsc, watch},
    time::{sleep, timeout},
};
use tokio_util::task::AbortOnDropHandle;

use crate::metrics::METRICS;

/// After an update, changes are batched for this long for each other origin. So an origin sends about 20
/// updates a second at most, whatever their number.
const UPDATE_INTERVAL_PER_PEER: Duration = Duration::from_millis(50);
const MIN_UPDATE_INTERVAL: Duration = Duration::from_millis(100);
/// Edges must find a descriptor before they give up on it after 3 s.
const MAX_UPDATE_INTERVAL: Duration = Duration::from_secs(1);
/// The delay of a probe is the time since the peer's start or last failure, divided by this.
const PROBE_BACKOFF_DIVISOR: u32 = 4;
const MAX_PROBE_DELAY_PER_PEER: Duration = Duration::from_secs(5);
const UPDATE_TIMEOUT: Duration = Duration::from_secs(30);
/// The period at which a replaced process asks its successor which downloads have ended.
const SUCCESSOR_CHECK_INTERVAL: Duration = Duration::from_millis(500);
const MAINTENANCE_INTERVAL: Duration = Duration::from_millis(500);

struct UpdateDescriptors;

impl Rpc for UpdateDescriptors {
    const ROUTE: Route = Route {
        path: "/origin/descriptors",
        roles: &[Role::Origin],
        limits: Limits::TRUSTED,
    };
    const SERVER: Role = Role::Origin;
    type Request = Update;
    type Reply = UpdateReply;
}

#[derive(Clone)]
pub(crate) struct DescriptorExchange {
    pub table: DescriptorTable,
    pub credentials: Credentials,
    /// This origin's.
    pub endpoint: Endpoint,
    pub uplink: Arc<dyn Uplink>,
}

impl DescriptorExchange {
    /// Starts sending to the cluster's other members, and returns the route on which they send.
    pub fn start(&self, catalog: &Catalog) -> Routes {
        spawn_periodic(self.clone().maintain_table(catalog.clone()));
        let (exchange, views) = (self.clone(), catalog.subscribe_cluster());
        Routes::default().add_rpc(UpdateDescriptors, async move |peer, update| {
            // A removed origin's certificate stays valid until the CA is rotated.
            let is_member = *peer.name == exchange.endpoint.name
                || (views.borrow().members.iter()).any(|member| member.endpoint.name == *peer.name);
            if !is_member {
                let message = format!("origin {} is not a member of the cluster", peer.name);
                return Err((StatusCode::FORBIDDEN, message));
            }
            if *peer.name == exchange.endpoint.name {
                (exchange.table).record_predecessor_copies(&update, Instant::now());
            }
            let reply = exchange.table.apply_update(update, Instant::now());
            exchange.update_gauge();
            Ok(reply)
        })
    }

    /// Starts sending to the process that has taken over this origin's port. It may be the only
    /// other holder.
    pub fn add_successor(&self) {
        spawn_supervised(self.clone().serve_successor());
    }

    fn update_gauge(&self) {
        METRICS
            .descriptors
            .set(self.table.count_descriptors() as i64);
    }

    /// Advances the table's time, and keeps one sender for each incarnation of another member.
    async fn maintain_table(self, catalog: Catalog) {
        let (mut views, states) = (catalog.subscribe_cluster(), catalog.subscribe());
        let mut senders = HashMap::new();
        loop {
            let members = views.borrow_and_update().members.clone().into_iter();
            let peers = members.filter(|member| member.endpoint.name != self.endpoint.name);
            senders = HashMap::from_iter(peers.map(|peer| {
                let key = (peer.node_id, peer.endpoint);
                let sender = senders.remove(&key).unwrap_or_else(|| {
                    let sending = self.clone().serve_peer(key.1.clone(), views.clone());
                    AbortOnDropHandle::new(spawn_supervised(sending))
                });
                (key, sender)
            }));
            let state = states.borrow().clone();
            self.table
                .advance_time(state.get_takedowns(), Instant::now());
            drop(state);
            self.update_gauge();
            tokio::select! {
                Ok(()) = views.changed() => {}
                () = wait_for_tick(MAINTENANCE_INTERVAL) => {}
            }
        }
    }

    /// Sends each change, and otherwise only the probes that detect a restart of `peer`. A restart also
    /// starts this task anew, but the old process may still have the port then.
    async fn serve_peer(self, peer: Endpoint, views: watch::Receiver<ClusterView>) {
        let (client, mut sender) = (Client::new(self.credentials), self.table.create_sender());
        let (length_sender, lengths) = mpsc::unbounded_channel();
        let _charging = AbortOnDropHandle::new(tokio::spawn(charge_uplink(self.uplink, lengths)));
        let mut connected_at = Instant::now();
        loop {
            if !send_updates(&mut sender, &client, &peer).await {
                connected_at = Instant::now();
            }
            if let length @ 1.. = sender.take_sent_length() {
                let _ = length_sender.send(length);
            }
            let peer_count = views.borrow().members.len().saturating_sub(1).max(1) as u32;
            let interval = UPDATE_INTERVAL_PER_PEER * peer_count;
            sleep(interval.clamp(MIN_UPDATE_INTERVAL, MAX_UPDATE_INTERVAL)).await;
            let probe_delay = (connected_at.elapsed() / PROBE_BACKOFF_DIVISOR)
                .min(MAX_PROBE_DELAY_PER_PEER * peer_count);
            let _ = timeout(probe_delay, sender.wait_for_change()).await;
        }
    }

    /// A replaced process sees no change of the members, so it polls.
    async fn serve_successor(self) {
        let (client, mut sender) = (Client::new(self.credentials), self.table.create_sender());
        let mut checked_at = Instant::now();
        loop {
            send_updates(&mut sender, &client, &self.endpoint).await;
            if checked_at.elapsed() >= SUCCESSOR_CHECK_INTERVAL {
                checked_at = Instant::now();
                sender.check_delivered_descriptors();
            }
            sleep(MIN_UPDATE_INTERVAL).await;
        }
    }
}

/// Takes the bytes of sent descriptors from the uplink cap, in turn with fill. An update that waited for
/// that could be too late for a takeover.
async fn charge_uplink(uplink: Arc<dyn Uplink>, mut receiver: mpsc::UnboundedReceiver<usize>) {
    let mut lengths = Vec::new();
    while receiver.recv_many(&mut lengths, usize::MAX).await > 0 {
        let mut remaining_length: usize = lengths.drain(..).sum();
        while let length @ 1.. = remaining_length.min(uplink.get_max_length()) {
            uplink.acquire_bytes(length, true).await;
            remaining_length -= length;
        }
    }
}

/// Sends updates until `receiver` is up to date. Returns false if one has failed.
async fn send_updates(sender: &mut DescriptorSender, client: &Client, receiver: &Endpoint) -> bool {
    while let Some(update) = sender.create_update(Instant::now()) {
        let call = client.invoke(UpdateDescriptors, receiver, &update);
        let reply = async { anyhow::Ok(timeout(UPDATE_TIMEOUT, call).await??) }.await;
        let reply = reply.inspect_err(|error| {
            tracing::debug!(origin = receiver.name, %error, "cannot send descriptors");
        });
        let is_answered = reply.is_ok();
        if !sender.handle_reply(reply.ok()) {
            return is_answered;
        }
    }
    true
}
