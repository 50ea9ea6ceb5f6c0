//! An edge that misbehaves, for tests. It holds an ordinary edge's credential and nothing more.
//!
//! [`FaultyEdge`] runs the real relay and cache, and corrupts what they send to clients and peers.
//! [`RawLink`] sends arbitrary frames to an origin.

#![forbid(unsafe_code)]

mod fault;
mod raw_link;
mod record_proxy;
mod stream_server;
mod withholding;

use std::{
    io,
    net::SocketAddr,
    ops::Range,
    sync::{Arc, OnceLock},
    task::{Context, Poll},
};

use bytes::Bytes;
use parking_lot::Mutex;
use splitkey_edge::{
    cache::{Cache, Reader},
    config::EdgeConfig,
    control::Control,
    fill::Upstream,
    relay::{self, ContentSource, Relay, RelayInputs},
};
use splitkey_link::{Credentials, Endpoint, NodeListener};
use splitkey_store::BlobRef;
use tokio::{
    net::TcpListener,
    runtime::{self, Runtime},
    sync::{mpsc, watch},
};

use self::withholding::Withholding;
pub use self::{
    fault::{Fault, Injection},
    raw_link::RawLink,
};

/// Behaves correctly until [`Self::inject_fault`] is called. It stops listening when it is dropped.
pub struct FaultyEdge {
    cache: FaultyCache,
    relay: Relay,
    credentials: Credentials,
    origin: Endpoint,
    _runtime: Runtime,
}

impl FaultyEdge {
    /// Takes over the addresses in `config`. The real relay listens on `relay_address`, behind the
    /// proxy that tampers with its records.
    pub fn start(config: &EdgeConfig, relay_address: SocketAddr) -> anyhow::Result<Self> {
        let runtime = runtime::Builder::new_multi_thread()
            .worker_threads(2)
            .enable_all()
            .build()?;
        let client_listener = runtime.block_on(TcpListener::bind(config.https_address))?;
        let _guard = runtime.enter();
        let credentials = Credentials::load(&config.credentials)?;
        let control = Control::new(config, &credentials);
        // Without peers it fills from the origins, and so cannot form a request loop.
        let (_, no_peers) = watch::channel(Arc::default());
        let name = credentials.identity().name;
        let upstream = Upstream::new(
            &config.fill,
            &*name,
            &config.region,
            &credentials,
            no_peers,
            control.subscribe_origins(),
        );
        let cache = FaultyCache {
            cache: Cache::open(
                config.data_directory.join("faulty"),
                &config.cache,
                upstream,
            )?,
            injection: Arc::default(),
            withholding: Arc::default(),
        };
        let (digest_sender, digest_receiver) = mpsc::channel(64);
        let inputs = RelayInputs {
            listen_address: relay_address,
            credentials: credentials.clone(),
            origins: control.subscribe_origins(),
            distances: Default::default(),
            cache: cache.clone(),
            digest_clients: digest_sender,
        };
        let relay = relay::start(config.relay.clone(), inputs, &Default::default())?;
        let peer_listener = NodeListener::bind(config.link_address, credentials.clone())?;
        let router = stream_server::create_router(cache.clone());
        let routes = stream_server::create_peer_routes(cache.clone());
        tokio::spawn(peer_listener.serve(routes, |_| false, |_, _, _| ()));
        tokio::spawn(stream_server::serve_digest_clients(
            digest_receiver,
            credentials.clone(),
            router,
        ));
        tokio::spawn(record_proxy::serve_clients(
            client_listener,
            relay_address,
            cache.clone(),
        ));
        let placement = splitkey_link::Placement {
            region: config.region.clone(),
            link_address: config.advertised_link_address.clone(),
            public_addresses: config.public_addresses.clone(),
        };
        let load_relay = relay.clone();
        let client = control.start(&config.control, &credentials, placement, move || {
            load_relay.get_load()
        });
        tokio::spawn(splitkey_link::tables::TableFollower::follow_revocations(
            client,
            control.get_cluster(),
            control.subscribe_contacts(),
        ));
        Ok(Self {
            cache,
            relay,
            credentials,
            origin: config.origins[0].clone(),
            _runtime: runtime,
        })
    }

    pub fn is_ready(&self) -> bool {
        self.relay.is_ready()
    }

    /// Replaces the current fault. New transfers get about `intact_length` bytes in all, and then `fault`.
    pub fn inject_fault(&self, fault: Fault, intact_length: u64) -> Arc<Injection> {
        let injection = Arc::new(Injection::new(fault, intact_length));
        *self.cache.injection.lock() = injection.clone();
        injection
    }

    /// From now on answers no peer, while it appears to wait for the first origin's uplink.
    pub fn withhold_segments(&self) {
        self.cache.withholding.get_or_init(|| Withholding {
            credentials: self.credentials.clone(),
            origin: self.origin.clone(),
        });
    }

    pub fn clear_fault(&self) {
        *self.cache.injection.lock() = Arc::default();
    }
}

#[derive(Clone)]
struct FaultyCache {
    cache: Cache,
    injection: Arc<Mutex<Arc<Injection>>>,
    withholding: Arc<OnceLock<Withholding>>,
}

impl FaultyCache {
    fn get_injection(&self) -> Arc<Injection> {
        self.injection.lock().clone()
    }
}

impl ContentSource for FaultyCache {
    type Reader = (Reader, Arc<Injection>);

    fn open_reader(&self, blob: BlobRef, range: Range<u64>) -> Self::Reader {
        let injection = self.get_injection();
        (
            self.cache
                .open_reader(injection.substitute_blob(blob), range),
            injection,
        )
    }

    fn poll_read(
        (reader, injection): &mut Self::Reader,
        context: &mut Context,
        offset: u64,
    ) -> Poll<io::Result<Bytes>> {
        Cache::poll_read(reader, context, offset).map_ok(|content| injection.alter_content(content))
    }
}
