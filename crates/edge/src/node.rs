//! Starts an edge's modules and connects them.

use std::{sync::Arc, time::Duration};

use anyhow::{Context, ensure};
use splitkey_link::{
    Credentials, Endpoint, Listeners, NodeListener,
    fleet::{EdgeLoad, Member},
};
use tokio::{
    runtime,
    sync::{mpsc, watch},
};
use tokio_util::sync::CancellationToken;

use crate::{
    cache::Cache,
    config::EdgeConfig,
    control::Control,
    digest::DigestServer,
    disk_space,
    fill::Upstream,
    lease::LeaseRenewer,
    plain_http::PlainHttpTable,
    redirect,
    relay::{self, Relay, RelayInputs},
    tables::{EdgeTables, delay_origins},
};

/// Digest-mode connections that may wait between a worker and the `digest` module.
const DIGEST_QUEUE_LENGTH: usize = 4096;
/// The time in which the workers send the final frames of a drain's last connections.
const DRAIN_LINGER: Duration = Duration::from_millis(250);
pub const FILL_THREAD_NAME: &str = "fill";
const MAX_FILL_THREAD_COUNT: usize = 8;
/// Exceeds what one disk can hold when it hangs.
const MAX_THREADS_PER_DISK: usize = 40;

/// A running edge. It serves until the process exits.
pub struct EdgeNode {
    relay: Relay,
    control: Control,
    cache: Cache,
    handover_signal: CancellationToken,
    drain_signal: CancellationToken,
    digest_drain_signal: CancellationToken,
    drain_delay: Duration,
}

impl EdgeNode {
    /// Must be called on the control runtime.
    pub fn start(
        config: &EdgeConfig,
        credentials: &Credentials,
        listeners: &Listeners,
    ) -> anyhow::Result<Self> {
        let listener = listeners
            .bind(config.link_address)
            .context("key `link_address`")?;
        let listener = NodeListener::new(listener, credentials.clone());
        let control = Control::new(config, credentials);
        let fill_runtime = start_fill_runtime(config).context("cannot start the fill threads")?;
        let fill_context = fill_runtime.enter();
        let upstream = Upstream::new(
            &config.fill,
            &*credentials.identity().name,
            &config.region,
            credentials,
            control.subscribe_members(),
            control.subscribe_origins(),
        );
        let distances = upstream.get_distances();
        let cache = Cache::open(config.data_directory.join("cache"), &config.cache, upstream)
            .context("keys `data_directory` and `cache`")?;
        drop(fill_context);

        let (digest_sender, digest_receiver) = mpsc::channel(DIGEST_QUEUE_LENGTH);
        let digest_drain_signal = CancellationToken::new();
        let digest_server = DigestServer {
            credentials: credentials.clone(),
            control: control.clone(),
            cache: cache.clone(),
            lease_renewer: LeaseRenewer::start(credentials, control.subscribe_origins()),
            drain_signal: digest_drain_signal.clone(),
        };
        digest_server.start(digest_receiver, config.relay.workers)?;
        let load_signal = CancellationToken::new();
        let inputs = RelayInputs {
            listen_address: config.https_address,
            credentials: credentials.clone(),
            origins: delay_origins(control.subscribe_origins(), load_signal.clone()),
            distances,
            cache: cache.clone(),
            digest_clients: digest_sender,
        };
        let relay = relay::start(config.relay.clone(), inputs, listeners)
            .context("keys `https_address` and `relay`")?;
        let task_relay = relay.clone();
        splitkey_link::spawn_supervised(follow_fleet_size(
            control.subscribe_members(),
            control.subscribe_origins(),
            move |edge_count, origin_count| task_relay.set_fleet_size(edge_count, origin_count),
        ));
        let plain_http = (config.http_address).map(|_| Arc::<PlainHttpTable>::default());
        if let Some((address, table)) = config.http_address.zip(plain_http.as_ref()) {
            let listener = listeners.bind(address).context("key `http_address`")?;
            let https_address = config
                .public_addresses
                .first()
                .unwrap_or(&config.https_address);
            splitkey_link::spawn_supervised(redirect::serve_redirects(
                listener,
                https_address.port(),
                table.servers.subscribe(),
            ));
        }

        let serving = listener.serve(cache.create_routes(), |_| false, |_, _, _| ());
        let mut members = control.subscribe_members();
        let (fill_context, fill_tasks) = (fill_runtime.enter(), cache.get_task_queue());
        splitkey_link::spawn_supervised(async move {
            // The revoked names arrive with the first membership snapshot.
            if members.changed().await.is_ok() {
                fill_tasks.spawn(serving).await;
            }
        });
        drop(fill_context);

        let placement = splitkey_link::Placement {
            region: config.region.clone(),
            link_address: config.advertised_link_address.clone(),
            public_addresses: config.public_addresses.clone(),
        };
        if let splitkey_link::Grant::Placement(enrolled) = &*credentials.identity().grant
            && *enrolled != placement
        {
            tracing::warn!(
                ?enrolled,
                "keys `region`, `public_addresses` and `advertised_link_address` differ from the certificate, \
                 which origins use unless `splitkey edges set` has changed this edge"
            );
        }
        let drain_signal = CancellationToken::new();
        let node = Self {
            relay: relay.clone(),
            control,
            cache: cache.clone(),
            handover_signal: CancellationToken::new(),
            drain_signal: drain_signal.clone(),
            digest_drain_signal,
            drain_delay: config.drain_delay,
        };
        let client = node
            .control
            .start(&config.control, credentials, placement, move || {
                let statistics = cache.get_statistics();
                EdgeLoad {
                    is_draining: drain_signal.is_cancelled(),
                    cache_hit_bytes: statistics.hit_bytes,
                    cache_miss_bytes: statistics.miss_bytes,
                    cache_used_bytes: statistics.disk_used_bytes,
                    ..relay.get_load()
                }
            });
        let announcements = futures::future::join(
            disk_space::announce_faults(
                node.cache.clone(),
                client.clone(),
                node.control.subscribe_origins(),
            ),
            disk_space::announce_space(config, client.clone(), node.control.subscribe_contacts())?,
        );
        let handover_signal = node.handover_signal.clone();
        splitkey_link::spawn_supervised(async move {
            handover_signal.run_until_cancelled(announcements).await;
        });
        let tables = EdgeTables {
            control: node.control.clone(),
            relay: node.relay.clone(),
            cache: node.cache.clone(),
            data_directory: config.data_directory.clone(),
            plain_http,
            handover_signal: node.handover_signal.clone(),
            load_signal,
        };
        splitkey_link::spawn_supervised(tables.run(client));
        Ok(node)
    }

    /// Succeeds if the edge can serve a new client.
    pub fn check_ready(&self) -> anyhow::Result<()> {
        ensure!(
            self.relay.is_ready(),
            "no origin accepts connections from this edge"
        );
        ensure!(
            self.control.is_ready(),
            "no origin has sent the fleet's membership"
        );
        ensure!(
            self.control.is_heard(),
            "no origin accepts this edge's heartbeats"
        );
        let load = self.relay.get_load();
        ensure!(
            load.connection_count < load.connection_limit,
            "all {} connections of `relay.max_connections` are in use",
            load.connection_limit
        );
        Ok(())
    }

    pub fn list_members(&self) -> Vec<Endpoint> {
        self.control.subscribe_origins().borrow().clone()
    }

    /// See [`Control::update_configured_origins`].
    pub fn update_configured_origins(&self, origins: &[Endpoint]) {
        self.control.update_configured_origins(origins);
    }

    pub fn check_capacity(&self) -> anyhow::Result<()> {
        ensure!(
            self.relay.has_origin_capacity(),
            "this edge has used its share of every origin's `admission.max_connections` or `admission.connection_memory`"
        );
        Ok(())
    }

    /// Leaves the cache's directory and the edge's place in the fleet to a successor.
    pub fn hand_over(&self) {
        self.control.stop_heartbeats();
        self.cache.stop_writing();
        self.handover_signal.cancel();
    }

    /// Leaves DNS, closes the listener after `drain_delay`, and returns when the responses in
    /// progress have finished.
    pub async fn drain(&self) {
        self.drain_signal.cancel();
        let _ = tokio::time::timeout(self.drain_delay, self.handover_signal.cancelled()).await;
        self.digest_drain_signal.cancel();
        self.relay.drain().await;
        tokio::time::sleep(DRAIN_LINGER).await;
    }
}

/// Calls `set_size` with the numbers of edges and origins whenever either list changes.
async fn follow_fleet_size(
    mut members: watch::Receiver<Arc<Vec<Member>>>,
    mut origins: watch::Receiver<Vec<Endpoint>>,
    set_size: impl Fn(usize, usize),
) {
    while let Ok(()) = tokio::select! {
        result = members.changed() => result,
        result = origins.changed() => result,
    } {
        let edge_count = members.borrow_and_update().len();
        set_size(edge_count, origins.borrow_and_update().len());
    }
}

/// Fills and peers' requests have their own runtime, so that they never delay a heartbeat.
fn start_fill_runtime(config: &EdgeConfig) -> std::io::Result<&'static runtime::Runtime> {
    let runtime = runtime::Builder::new_multi_thread()
        .worker_threads(
            config
                .relay
                .workers
                .get()
                .div_ceil(2)
                .min(MAX_FILL_THREAD_COUNT),
        )
        .max_blocking_threads(MAX_THREADS_PER_DISK * config.cache.count_disks())
        .thread_name(FILL_THREAD_NAME)
        .enable_all()
        .build()?;
    splitkey_link::retain_blocking_threads(runtime.handle());
    Ok(Box::leak(Box::new(runtime)))
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[tokio::test]
    async fn fleet_size_includes_origins_that_follow_the_members() {
        let (members, origins) = (watch::Sender::default(), watch::Sender::default());
        let size = Cell::new(None);
        let mut follower = std::pin::pin!(follow_fleet_size(
            members.subscribe(),
            origins.subscribe(),
            |edge_count, origin_count| size.set(Some((edge_count, origin_count))),
        ));
        members.send_replace(Arc::default());
        assert!(futures::poll!(&mut follower).is_pending());
        assert_eq!(size.get(), Some((0, 0)));
        origins.send_replace(vec![Endpoint::default(); 3]);
        assert!(futures::poll!(&mut follower).is_pending());
        assert_eq!(size.get(), Some((0, 3)));
    }
}
