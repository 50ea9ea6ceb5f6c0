//! A node's link port: authenticates peers, authorizes them by role and dispatches by protocol.

use std::{collections::HashMap, io, net::SocketAddr, sync::Arc, time::Duration};

use anyhow::{Context, bail, ensure};
use axum::{Router, response::IntoResponse};
use http::StatusCode;
use hyper_util::rt::{TokioExecutor, TokioIo};
use parking_lot::Mutex;
use tokio::{
    net::{TcpListener, TcpSocket, TcpStream},
    sync::{OwnedSemaphorePermit, Semaphore},
};
use tower::ServiceExt;

use crate::{Credentials, PeerIdentity, Protocol, Role, ServerStream, rpc};

/// An edge needs one relay link per worker and a few HTTP connections.
const MAX_CONNECTIONS_PER_EDGE: usize = 256;
const MAX_HANDSHAKES_PER_ADDRESS: usize = 1024;
const MAX_REQUESTS_PER_CONNECTION: u32 = 1024;

pub struct NodeListener {
    listener: TcpListener,
    credentials: Credentials,
}

impl NodeListener {
    /// Must be called on a tokio runtime.
    pub fn bind(address: SocketAddr, credentials: Credentials) -> anyhow::Result<Self> {
        let listen = || {
            let socket = if address.is_ipv4() {
                TcpSocket::new_v4()?
            } else {
                TcpSocket::new_v6()?
            };
            socket.set_reuseaddr(true)?;
            socket.bind(address)?;
            socket.listen(4096)
        };
        Ok(Self {
            listener: listen().with_context(|| format!("cannot listen on {address}"))?,
            credentials,
        })
    }

    pub fn local_addr(&self) -> io::Result<SocketAddr> {
        self.listener.local_addr()
    }

    /// Accepts connections until the future is dropped.
    ///
    /// `router` serves [`Protocol::Http`]. `handle_stream` takes [`Protocol::Relay`] streams from
    /// edges and [`Protocol::Consensus`] streams from origins. `is_revoked` is asked for each
    /// connection and each request.
    pub async fn serve(
        self,
        router: Router,
        is_revoked: impl Fn(&PeerIdentity) -> bool + Send + Sync + 'static,
        handle_stream: impl Fn(Protocol, PeerIdentity, ServerStream) + Send + Sync + 'static,
    ) {
        let server = Arc::new(Server {
            credentials: self.credentials,
            router: router.with_state(()),
            is_revoked: Box::new(is_revoked),
            handle_stream: Box::new(handle_stream),
            edge_connections: KeyedLimit::new(MAX_CONNECTIONS_PER_EDGE),
        });
        let handshakes = KeyedLimit::new(MAX_HANDSHAKES_PER_ADDRESS);
        loop {
            match self.listener.accept().await {
                Ok((socket, address)) => {
                    let Some(permit) = handshakes.try_acquire(address.ip()) else {
                        continue;
                    };
                    let server = server.clone();
                    tokio::spawn(async move {
                        if let Err(error) = server.serve_connection(socket, permit).await {
                            tracing::info!(%address, "link connection refused: {error:#}");
                        }
                    });
                }
                Err(error) => {
                    tracing::warn!("cannot accept a link connection: {error}");
                    tokio::time::sleep(Duration::from_millis(100)).await;
                }
            }
        }
    }
}

struct Server {
    credentials: Credentials,
    router: Router,
    is_revoked: Box<dyn Fn(&PeerIdentity) -> bool + Send + Sync>,
    handle_stream: Box<dyn Fn(Protocol, PeerIdentity, ServerStream) + Send + Sync>,
    edge_connections: KeyedLimit<Arc<str>>,
}

impl Server {
    async fn serve_connection(
        self: Arc<Self>,
        socket: TcpStream,
        handshake_permit: OwnedSemaphorePermit,
    ) -> anyhow::Result<()> {
        let (protocol, peer, mut stream) = self.credentials.accept(socket).await?;
        drop(handshake_permit);
        ensure!(
            !(self.is_revoked)(&peer),
            "{} {} is revoked",
            peer.role,
            peer.name
        );
        let _connection_permit = match peer.role {
            Role::Edge => Some(
                self.edge_connections
                    .try_acquire(peer.name.clone())
                    .with_context(|| {
                        format!(
                            "edge {} already has {MAX_CONNECTIONS_PER_EDGE} connections",
                            peer.name
                        )
                    })?,
            ),
            _ => None,
        };
        match (protocol, peer.role) {
            (Protocol::Relay, Role::Edge) | (Protocol::Consensus, Role::Origin) => {
                (self.handle_stream)(protocol, peer, stream)
            }
            (Protocol::Http, role) => {
                stream
                    .get_mut()
                    .1
                    .set_buffer_limit(Some(rpc::WRITE_BUFFER_SIZE));
                let window = if role == Role::Edge {
                    256 << 10
                } else {
                    16 << 20
                };
                let service = hyper::service::service_fn(|mut request: http::Request<_>| {
                    let authorization = self.authorize_request(&peer, request.uri().path());
                    request.extensions_mut().insert(peer.clone());
                    let router = self.router.clone();
                    async move {
                        match authorization {
                            Ok(()) => router.oneshot(request).await,
                            Err(message) => Ok((StatusCode::FORBIDDEN, message).into_response()),
                        }
                    }
                });
                let result = hyper::server::conn::http2::Builder::new(TokioExecutor::new())
                    .auto_date_header(false)
                    .initial_connection_window_size(window)
                    .initial_stream_window_size(window / 2)
                    .max_frame_size(rpc::MAX_FRAME_SIZE)
                    .max_concurrent_streams(MAX_REQUESTS_PER_CONNECTION)
                    .serve_connection(TokioIo::new(stream), service)
                    .await;
                tracing::debug!(peer = %peer.name, ?result, "link connection closed");
            }
            _ => bail!("role {} may not use {}", peer.role, protocol.alpn()),
        }
        Ok(())
    }

    fn authorize_request(&self, peer: &PeerIdentity, path: &str) -> Result<(), String> {
        if (self.is_revoked)(peer) {
            return Err(format!("{} {} is revoked", peer.role, peer.name));
        }
        let prefixes: &[&str] = match peer.role {
            Role::Origin => &["/"],
            Role::Edge => &["/edge/"],
            Role::Publisher => &["/admin/", "/steering/"],
            Role::Steering => &["/steering/"],
        };
        if prefixes.iter().any(|prefix| path.starts_with(prefix)) {
            Ok(())
        } else {
            Err(format!(
                "role {} may only request {}",
                peer.role,
                prefixes.join(" and ")
            ))
        }
    }
}

/// One semaphore per key.
struct KeyedLimit<K> {
    limit: usize,
    semaphores: Mutex<HashMap<K, Arc<Semaphore>>>,
}

impl<K: Eq + std::hash::Hash> KeyedLimit<K> {
    fn new(limit: usize) -> Self {
        Self {
            limit,
            semaphores: Mutex::default(),
        }
    }

    fn try_acquire(&self, key: K) -> Option<OwnedSemaphorePermit> {
        let mut semaphores = self.semaphores.lock();
        if semaphores.len() == semaphores.capacity() {
            semaphores.retain(|_, semaphore| Arc::strong_count(semaphore) > 1);
        }
        let semaphore = semaphores
            .entry(key)
            .or_insert_with(|| Arc::new(Semaphore::new(self.limit)));
        semaphore.clone().try_acquire_owned().ok()
    }
}
