//! Exchanges descriptors with the other origins, so that each can continue any long response.

use std::{
    collections::HashMap,
    time::{Duration, Instant},
};

use http::StatusCode;
use splitkey_catalog::Catalog;
use splitkey_link::{
    Credentials, Endpoint, Role,
    rpc::{Client, Limits, Route, Routes, Rpc},
    spawn_supervised,
};
use splitkey_tagging::{DescriptorTable, Update, UpdateReply};
use tokio::{
    sync::oneshot,
    time::{sleep, timeout},
};

use crate::metrics::METRICS;

/// Changes are batched for this long. A restarted origin is noticed as soon.
const UPDATE_INTERVAL: Duration = Duration::from_millis(100);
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
}

impl DescriptorExchange {
    /// Starts sending to the cluster's other members, and returns the route on which they send.
    pub fn start(&self, catalog: &Catalog) -> Routes {
        spawn_supervised(self.clone().maintain_table(catalog.clone()));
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
        spawn_supervised(self.clone().send_updates(self.endpoint.clone()));
    }

    fn update_gauge(&self) {
        METRICS
            .descriptors
            .set(self.table.count_descriptors() as i64);
    }

    /// Advances the table's time, and keeps one sender for each other member.
    async fn maintain_table(self, catalog: Catalog) {
        let (mut views, states) = (catalog.subscribe_cluster(), catalog.subscribe());
        // Dropping a value ends its sender.
        let mut senders = HashMap::<Endpoint, oneshot::Sender<()>>::new();
        loop {
            let members = views.borrow_and_update().members.clone();
            senders.retain(|endpoint, _| members.iter().any(|member| member.endpoint == *endpoint));
            let endpoints = members.into_iter().map(|member| member.endpoint);
            for endpoint in endpoints.filter(|endpoint| endpoint.name != self.endpoint.name) {
                senders.entry(endpoint).or_insert_with_key(|endpoint| {
                    let (stop_guard, stop_signal) = oneshot::channel();
                    let sending = self.clone().send_updates(endpoint.clone());
                    spawn_supervised(async {
                        tokio::select! {
                            () = sending => {}
                            _ = stop_signal => {}
                        }
                    });
                    stop_guard
                });
            }
            let state = states.borrow().clone();
            self.table
                .advance_time(state.get_takedowns(), Instant::now());
            drop(state);
            self.update_gauge();
            tokio::select! {
                Ok(()) = views.changed() => {}
                () = sleep(MAINTENANCE_INTERVAL) => {}
            }
        }
    }

    async fn send_updates(self, endpoint: Endpoint) {
        let (client, mut sender) = (Client::new(self.credentials), self.table.create_sender());
        let mut checked_at = Instant::now();
        loop {
            while let Some(update) = sender.create_update(Instant::now()) {
                let call = client.invoke(UpdateDescriptors, &endpoint, &update);
                let reply = async { anyhow::Ok(timeout(UPDATE_TIMEOUT, call).await??) }.await;
                let reply = reply.inspect_err(|error| {
                    tracing::debug!(origin = endpoint.name, %error, "cannot send descriptors");
                });
                if !sender.handle_reply(reply.ok()) {
                    break;
                }
            }
            if endpoint == self.endpoint && checked_at.elapsed() >= SUCCESSOR_CHECK_INTERVAL {
                checked_at = Instant::now();
                sender.check_delivered_descriptors();
            }
            sleep(UPDATE_INTERVAL).await;
        }
    }
}
