//! The data path: accepts clients, relays their bytes to origins, and assembles the origins'
//! instructions into TLS records.

mod assignment;
mod backoff;
mod balancing;
mod batching;
mod client_rate;
mod config;
mod connection;
mod connector;
mod download;
mod engine;
mod io;
mod limits;
mod link;
mod listener;
mod outliers;
mod placement;
mod poller;
mod queue;
mod read_schedule;
mod selection;
mod window;
mod worker;

use std::{
    net::{SocketAddr, TcpStream},
    sync::Arc,
};

use anyhow::Context;
use bytes::Bytes;
use splitkey_link::{Credentials, Endpoint, Listeners, fleet::EdgeLoad};
use splitkey_network::BlockList;
use tokio::sync::{mpsc, watch};
use tokio_util::sync::CancellationToken;

pub(crate) use self::{client_rate::ClientRate, worker::poll_socket_capacity};
pub use self::{
    config::RelayConfig,
    engine::Engine,
    io::{ClientSocket, ContentSource},
    limits::{ClientPermit, RESERVED_DESCRIPTOR_COUNT},
    link::LinkHealth,
};
use self::{limits::ConnectionLimits, worker::WorkerHandle};
use crate::{
    distance::OriginDistances,
    metrics::{self, Outcome},
};

/// Each may link to every origin. An origin allows an edge 256 links, which replaced processes share.
const MAX_WORKER_COUNT: usize = 64;

pub struct RelayInputs<Source> {
    pub listen_address: SocketAddr,
    pub credentials: Credentials,
    pub origins: watch::Receiver<Vec<Endpoint>>,
    pub distances: OriginDistances,
    pub cache: Source,
    /// Clients are reset while this channel is full.
    pub digest_clients: mpsc::Sender<DigestClient>,
}

/// A client that asked for the edge's own TLS identity.
pub struct DigestClient {
    /// Non-blocking.
    pub socket: TcpStream,
    /// The bytes already read from `socket`.
    pub received: Bytes,
    pub permit: ClientPermit,
}

#[derive(Clone)]
pub struct Relay {
    workers: Arc<[Arc<WorkerHandle>]>,
    limits: Arc<ConnectionLimits>,
    drain_signal: CancellationToken,
}

/// Starts the worker threads, and the listener and link tasks on the current tokio runtime.
pub fn start(
    config: RelayConfig,
    inputs: RelayInputs<impl ContentSource + Clone + Send + 'static>,
    listeners: &Listeners,
) -> anyhow::Result<Relay> {
    metrics::initialize();
    let listener = listeners.bind_with(inputs.listen_address, listener::set_client_options)?;
    let accepting_count = Arc::default();
    let limits = Arc::new(ConnectionLimits::new(&config));
    let workers = (0..config.workers.get().min(MAX_WORKER_COUNT)).map(|index| {
        WorkerHandle::spawn(
            index,
            config.clone(),
            inputs.cache.clone(),
            inputs.digest_clients.clone(),
            Arc::clone(&accepting_count),
            Arc::clone(&limits),
        )
    });
    let relay = Relay {
        workers: workers
            .collect::<Result<_, _>>()
            .context("cannot start a relay worker")?,
        limits,
        drain_signal: CancellationToken::new(),
    };
    splitkey_link::spawn_supervised(connector::maintain_links(
        relay.clone(),
        inputs.credentials,
        inputs.origins,
        inputs.distances,
    ));
    let task_relay = relay.clone();
    splitkey_link::spawn_supervised(async move {
        listener::accept_clients(listener, &task_relay).await;
        task_relay
            .workers
            .iter()
            .for_each(|worker| worker.start_drain());
        task_relay.limits.tracker.close();
    });
    Ok(relay)
}

impl Relay {
    /// Returns whether a new connection would reach an origin that accepts it.
    pub fn is_ready(&self) -> bool {
        !self.drain_signal.is_cancelled() && self.workers.iter().any(|worker| worker.is_accepting())
    }

    /// Returns whether such an origin is also below its limit of connections for this edge.
    pub fn has_origin_capacity(&self) -> bool {
        (self.workers.iter()).any(|worker| {
            worker
                .has_origin_capacity
                .load(std::sync::atomic::Ordering::Relaxed)
        })
    }

    /// Returns the load, with the cache's fields set to zero.
    pub fn get_load(&self) -> EdgeLoad {
        EdgeLoad {
            is_draining: self.drain_signal.is_cancelled(),
            connection_count: self.limits.tracker.len() as u64,
            connection_limit: self.limits.max_connections as u64,
            refused_connection_count: Outcome::Refused.get_counter().get(),
            sent_bytes: metrics::SENT_BYTES.get(),
            ..EdgeLoad::default()
        }
    }

    pub(crate) fn set_fleet_size(&self, edge_count: usize, origin_count: usize) {
        let has_affinity = selection::allows_affinity(edge_count, origin_count);
        for worker in self.workers.iter() {
            (worker.has_affinity).store(has_affinity, std::sync::atomic::Ordering::Relaxed);
        }
    }

    pub(crate) fn get_block_list(&self) -> Arc<BlockList> {
        self.limits.block_list.borrow().clone()
    }

    /// Resets the new and the open connections of the clients in `list`.
    pub(crate) fn set_block_list(&self, list: Arc<BlockList>) {
        self.limits.block_list.send_replace(list.clone());
        for worker in self.workers.iter() {
            worker.close_blocked_clients(list.clone());
        }
    }

    /// Closes the listener, and returns when every response in progress has finished.
    pub async fn drain(&self) {
        self.drain_signal.cancel();
        self.limits.tracker.wait().await;
    }
}
