//! A node's link port: authenticates peers, authorizes them by role and dispatches by protocol.

use std::{
    io,
    net::{IpAddr, SocketAddr},
    sync::Arc,
    time::Instant,
};

use anyhow::bail;
use tokio::{
    net::TcpStream,
    sync::{OwnedSemaphorePermit, Semaphore},
};

use crate::{
    Credentials, Listener, Listeners, PeerIdentity, Protocol, Rate, RateLimiter, Role,
    ServerStream,
    credentials::Accepted,
    join::JoinServer,
    rpc::{Routes, RpcServer},
    site_probe::{DigestSource, answer_probe},
    task_queue::spawn_task,
};

/// Anyone can start a handshake, so these limits are per source address. They allow for a whole
/// fleet behind one address.
const MAX_HANDSHAKES_PER_ADDRESS: usize = 1024;
const HANDSHAKE_RATE: Rate = Rate::new(500, 16_384);
const MAX_ADDRESS_COUNT: usize = 16_384;

pub struct NodeListener {
    listener: Listener,
    credentials: Credentials,
    digest_source: Option<DigestSource>,
}

impl NodeListener {
    pub fn new(listener: Listener, credentials: Credentials) -> Self {
        Self {
            listener,
            credentials,
            digest_source: None,
        }
    }

    /// Makes it answer [site probes](crate::site_probe).
    pub fn set_digest_source(&mut self, source: DigestSource) {
        self.digest_source = Some(source);
    }

    /// For a process that has no successor. Must be called on a tokio runtime.
    pub fn bind(address: SocketAddr, credentials: Credentials) -> anyhow::Result<Self> {
        Ok(Self::new(Listeners::default().bind(address)?, credentials))
    }

    pub fn local_addr(&self) -> io::Result<SocketAddr> {
        self.listener.local_addr()
    }

    /// Accepts connections until the future is dropped, or until a successor takes over the
    /// listener. That also closes the connections of `routes`, so that peers move to the successor.
    ///
    /// `routes` serve [`Protocol::Http`], [`Protocol::Batch`] and [`Protocol::Fill`]. `handle_stream` takes
    /// [`Protocol::Relay`] streams from edges and [`Protocol::Consensus`] streams from origins. `is_revoked` is
    /// asked for each connection and each request, and for each open connection of `routes`: periodically
    /// while it is active, and at each [`Credentials::add_revocations`].
    pub async fn serve(
        self,
        routes: Routes,
        is_revoked: impl Fn(&PeerIdentity) -> bool + Send + Sync + 'static,
        handle_stream: impl Fn(Protocol, PeerIdentity, ServerStream) + Send + Sync + 'static,
    ) {
        let credentials = self.credentials.clone();
        let is_revoked = move |peer: &PeerIdentity| {
            !credentials.trusts_issuer(peer)
                || credentials.is_revoked(peer.role, &peer.name)
                || is_revoked(peer)
        };
        let server = Arc::new(Server {
            credentials: self.credentials.clone(),
            digest_source: self.digest_source,
            join_server: routes.join_server.clone(),
            rpc: Arc::new(RpcServer::new(routes, self.credentials, is_revoked)),
            handle_stream: Box::new(handle_stream),
        });
        let mut handshakes = HandshakeLimiter(quick_cache::unsync::Cache::new(MAX_ADDRESS_COUNT));
        let listener = &self.listener;
        let accept_connections = async {
            loop {
                let (socket, address) = listener.accept().await;
                let Some(permit) = handshakes.try_acquire(address.ip()) else {
                    continue;
                };
                let (serving, release) = (
                    server.clone().serve_connection(socket, permit),
                    listener.wait_for_release(),
                );
                let task = spawn_task(async move {
                    tokio::select! {
                        result = serving => if let Err(error) = result {
                            tracing::info!(%address, "link connection refused: {error:#}");
                        },
                        () = release => {}
                    }
                });
                task.detach();
            }
        };
        tokio::select! {
            () = accept_connections => {}
            () = listener.wait_for_release() => {}
        }
    }
}

struct Server {
    credentials: Credentials,
    digest_source: Option<DigestSource>,
    join_server: Option<Arc<JoinServer>>,
    rpc: Arc<RpcServer>,
    handle_stream: Box<dyn Fn(Protocol, PeerIdentity, ServerStream) + Send + Sync>,
}

impl Server {
    async fn serve_connection(
        self: Arc<Self>,
        mut socket: TcpStream,
        handshake_permit: OwnedSemaphorePermit,
    ) -> anyhow::Result<()> {
        if let Some(source) = &self.digest_source
            && answer_probe(&mut socket, source).await?
        {
            return Ok(());
        }
        let accepting = (self.credentials).accept_client(socket, self.join_server.is_some());
        let (protocol, peer, stream) = match (accepting.await?, &self.join_server) {
            (Accepted::Node(protocol, peer, stream), _) => (protocol, peer, stream),
            // A stranger counts as a handshake until its connection ends.
            (Accepted::Stranger(stream), Some(server)) => return server.serve_stream(stream).await,
            (Accepted::Stranger(_), None) => bail!("this node issues no certificates"),
        };
        drop(handshake_permit);
        // An edge learns of its revocation from the 403 that each request gets, until the
        // connection's first periodic check closes it.
        if (protocol, peer.role) != (Protocol::Http, Role::Edge) {
            self.rpc.check_revocation(&peer)?;
        }
        match (protocol, peer.role) {
            (Protocol::Relay, Role::Edge) | (Protocol::Consensus, Role::Origin) => {
                (self.handle_stream)(protocol, peer, stream)
            }
            (Protocol::Http, _) => self.rpc.serve_http(peer, stream).await?,
            (Protocol::Fill, Role::Edge) => self.rpc.serve_fill(peer, stream).await?,
            (Protocol::Batch, Role::Edge | Role::Origin) => {
                self.rpc.serve_batch(peer, stream).await?
            }
            _ => bail!("role {} may not use {}", peer.role, protocol.alpn()),
        }
        Ok(())
    }
}

struct HandshakeLimiter(quick_cache::unsync::Cache<IpAddr, (RateLimiter, Arc<Semaphore>)>);

impl HandshakeLimiter {
    fn try_acquire(&mut self, address: IpAddr) -> Option<OwnedSemaphorePermit> {
        let now = Instant::now();
        let (mut limiter, permits) = self.0.get(&address).cloned().unwrap_or_else(|| {
            let permits = Arc::new(Semaphore::new(MAX_HANDSHAKES_PER_ADDRESS));
            (RateLimiter::new(HANDSHAKE_RATE, now), permits)
        });
        let permit = permits.clone().try_acquire_owned().ok();
        let permit = permit.filter(|_| limiter.try_record_event(now));
        self.0.insert(address, (limiter, permits));
        permit
    }
}
