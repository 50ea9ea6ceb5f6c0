//! Requests between origins: length-prefixed postcard messages on [`Protocol::Consensus`] streams.
//! Concurrent requests use separate connections, so a heartbeat never queues behind bulk data.

use std::{collections::HashMap, io, os::fd::OwnedFd, time::Duration};

use anyhow::{Context, anyhow};
use backon::{ConstantBuilder, Retryable};
use bytes::Bytes;
use futures::{FutureExt, SinkExt, StreamExt};
use parking_lot::Mutex;
use rustix::net::{Shutdown, shutdown};
use serde::{Serialize, de::DeserializeOwned};
use splitkey_link::{ClientStream, Credentials, Endpoint, Protocol, Role};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite},
    sync::Notify,
    time::Instant,
};
use tokio_util::codec::{Framed, LengthDelimitedCodec};

use super::{
    encoding::{MAX_COMMAND_LENGTH, decode_message, encode_message},
    errors::Reply,
    messages::Request,
    metrics::METRICS,
    outdated_origins::OutdatedOrigins,
    types::Vote,
};

pub const RETRY_INTERVAL: Duration = Duration::from_millis(20);
const ADDRESS_RETRY_INTERVAL: Duration = Duration::from_secs(1);
const MAX_MESSAGE_LENGTH: usize = 2 * MAX_COMMAND_LENGTH;
const LENGTH_PREFIX_SIZE: usize = 4;
/// A new leader needs one for heartbeats and one for entries.
const MIN_IDLE_CONNECTIONS_PER_PEER: usize = 2;
const MAX_IDLE_CONNECTIONS_PER_PEER: usize = 16;

fn create_codec() -> LengthDelimitedCodec {
    LengthDelimitedCodec::builder()
        .length_field_length(LENGTH_PREFIX_SIZE)
        .little_endian()
        .max_frame_length(MAX_MESSAGE_LENGTH)
        .new_codec()
}

/// Returns the payload of a frame, and counts the frame as sent.
fn encode_payload(message: &impl Serialize) -> Bytes {
    let payload = encode_message(message);
    (METRICS.sent_bytes).inc_by((LENGTH_PREFIX_SIZE + payload.len()) as u64);
    payload.into()
}

/// Ends the I/O that another thread does on a socket.
pub struct ShutdownOnDrop(pub OwnedFd);

impl Drop for ShutdownOnDrop {
    fn drop(&mut self) {
        let _ = shutdown(&self.0, Shutdown::Both);
    }
}

pub struct Connection<Stream = ClientStream>(Framed<Stream, LengthDelimitedCodec>);

impl<Stream: AsyncRead + AsyncWrite + Unpin> Connection<Stream> {
    pub fn new(stream: Stream) -> Self {
        Self(Framed::new(stream, create_codec()))
    }

    pub async fn send_message(&mut self, message: &impl Serialize) -> io::Result<()> {
        self.0.send(encode_payload(message)).await
    }

    /// May be cancelled without losing input.
    pub async fn receive_message<T: DeserializeOwned>(&mut self) -> io::Result<T> {
        decode_message(&self.0.next().await.ok_or(io::ErrorKind::UnexpectedEof)??)
    }

    pub async fn receive_reply<T: DeserializeOwned>(&mut self) -> anyhow::Result<T> {
        Ok(self.receive_message::<Reply<T>>().await??)
    }

    /// Returns the unframed bytes that follow the last message.
    pub fn read_unframed(&mut self) -> impl AsyncRead + Unpin {
        io::Cursor::new(self.0.read_buffer_mut().split()).chain(self.0.get_mut())
    }

    /// Returns false if the peer has sent a message or closed the connection.
    pub fn is_idle(&mut self) -> bool {
        self.0.next().now_or_never().is_none()
    }

    pub fn get_ref(&self) -> &Stream {
        self.0.get_ref()
    }

    /// No input may be buffered.
    pub fn into_inner(self) -> Stream {
        self.0.into_inner()
    }
}

pub async fn run_with_timeout<T>(
    timeout: Duration,
    future: impl Future<Output = anyhow::Result<T>>,
) -> anyhow::Result<T> {
    let result = tokio::time::timeout(timeout, future).await;
    result.map_err(|_| anyhow!("no reply within {timeout:?}"))?
}

/// Returns the first success, or the first failure after `deadline`.
pub async fn retry_until<T, E, Attempt: Future<Output = Result<T, E>>>(
    deadline: Instant,
    start_attempt: impl Fn() -> Attempt,
) -> Result<T, E> {
    let backoff = ConstantBuilder::new().with_delay(RETRY_INTERVAL);
    let attempts = start_attempt.retry(backoff.without_max_times());
    attempts.when(|_| Instant::now() < deadline).await
}

pub struct Transport {
    pub credentials: Credentials,
    /// The origins in this origin's configuration file, itself included.
    pub configured: Vec<Endpoint>,
    /// By name, the endpoints that have been edited in that file since the start, and have answered.
    moved_endpoints: Mutex<HashMap<String, Endpoint>>,
    /// Notified when `moved_endpoints` changes.
    pub move_signal: Notify,
    request_timeout: Mutex<Duration>,
    pub outdated_origins: OutdatedOrigins,
    /// The leader with this vote has lost its quorum, and sends neither heartbeats nor entries.
    pub suspended_vote: Mutex<Option<Vote>>,
    idle_connections: Mutex<HashMap<Endpoint, Vec<Connection>>>,
}

impl Transport {
    pub fn new(
        credentials: Credentials,
        configured: Vec<Endpoint>,
        request_timeout: Duration,
    ) -> Self {
        Self {
            credentials,
            configured,
            moved_endpoints: Mutex::default(),
            move_signal: Notify::new(),
            request_timeout: Mutex::new(request_timeout),
            outdated_origins: OutdatedOrigins::default(),
            suspended_vote: Mutex::default(),
            idle_connections: Mutex::default(),
        }
    }

    /// Limits a connection attempt or a request that needs no disk write.
    pub fn get_request_timeout(&self) -> Duration {
        *self.request_timeout.lock()
    }

    pub fn set_request_timeout(&self, timeout: Duration) {
        *self.request_timeout.lock() = timeout;
    }

    /// An address in the configuration file overrides the one in the membership.
    pub fn resolve_endpoint(&self, endpoint: &Endpoint) -> Endpoint {
        (self.moved_endpoints.lock().get(&endpoint.name))
            .or_else(|| {
                self.configured
                    .iter()
                    .find(|other| other.name == endpoint.name)
            })
            .unwrap_or(endpoint)
            .clone()
    }

    /// Switches to the address of `endpoint` once that origin answers there, so a wrong one does no harm.
    /// `members` supplies the current address of an origin that is not in `configured`.
    pub async fn adopt_address(&self, endpoint: &Endpoint, members: &[Endpoint]) {
        let member = members.iter().find(|member| member.name == endpoint.name);
        if self.resolve_endpoint(member.unwrap_or(endpoint)) == *endpoint {
            return;
        }
        while self.open_connection(endpoint).await.is_err() {
            tokio::time::sleep(ADDRESS_RETRY_INTERVAL).await;
        }
        self.record_move(endpoint);
    }

    /// Switches to the address under which an origin is being added if it answers only there. The file
    /// may still have that of an earlier origin of this name.
    pub async fn adopt_added_address(&self, added: &Endpoint) {
        if self.resolve_endpoint(added) != *added
            && self.connect(added).await.is_err()
            && self.open_connection(added).await.is_ok()
        {
            self.record_move(added);
        }
    }

    fn record_move(&self, endpoint: &Endpoint) {
        tracing::info!(origin = %endpoint, "the origin has a new address");
        self.moved_endpoints
            .lock()
            .insert(endpoint.name.clone(), endpoint.clone());
        self.move_signal.notify_one();
    }

    pub async fn connect(&self, endpoint: &Endpoint) -> anyhow::Result<Connection> {
        self.outdated_origins.check_origin(&endpoint.name)?;
        self.open_connection(&self.resolve_endpoint(endpoint)).await
    }

    pub async fn open_connection(&self, endpoint: &Endpoint) -> anyhow::Result<Connection> {
        let connection = self
            .credentials
            .connect(endpoint, Role::Origin, Protocol::Consensus);
        run_with_timeout(self.get_request_timeout(), async {
            Ok(Connection::new(connection.await?))
        })
        .await
    }

    /// Returns an idle connection that the peer has not closed, or a new one.
    pub async fn acquire_connection(&self, endpoint: &Endpoint) -> anyhow::Result<Connection> {
        self.outdated_origins.check_origin(&endpoint.name)?;
        let pop_idle = || self.idle_connections.lock().get_mut(endpoint)?.pop();
        while let Some(mut stream) = pop_idle() {
            if stream.is_idle() {
                return Ok(stream);
            }
        }
        self.connect(endpoint).await
    }

    pub fn release_connection(&self, endpoint: &Endpoint, stream: Connection) {
        let mut idle_connections = self.idle_connections.lock();
        let streams = idle_connections.entry(endpoint.clone()).or_default();
        if streams.len() < MAX_IDLE_CONNECTIONS_PER_PEER {
            streams.push(stream);
        }
    }

    /// Opens a connection to `endpoint` if too few are idle.
    pub async fn replenish_connections(&self, endpoint: &Endpoint) {
        let idle_count = (self.idle_connections.lock().get_mut(endpoint)).map_or(0, |streams| {
            streams.retain_mut(Connection::is_idle);
            streams.len()
        });
        if idle_count < MIN_IDLE_CONNECTIONS_PER_PEER
            && let Ok(stream) = self.connect(endpoint).await
        {
            self.release_connection(endpoint, stream);
        }
    }

    /// What broke one connection has probably broken the idle ones too.
    pub fn close_idle_connections(&self, endpoint: &Endpoint) {
        self.idle_connections.lock().remove(endpoint);
    }

    /// Sends `request` on `stream`, which is a connection to `endpoint`, and reads the reply.
    pub async fn exchange_messages<T: DeserializeOwned>(
        &self,
        endpoint: &Endpoint,
        mut stream: Connection,
        request: &Request,
        timeout: Duration,
    ) -> anyhow::Result<T> {
        let exchange = async {
            stream.send_message(request).await?;
            Ok(stream.receive_message::<Reply<T>>().await?)
        };
        let reply = run_with_timeout(timeout, exchange)
            .await
            .inspect_err(|_| self.close_idle_connections(endpoint))
            .with_context(|| format!("request to {} failed", endpoint.name))?;
        self.release_connection(endpoint, stream);
        Ok(reply?)
    }

    pub async fn call<T: DeserializeOwned>(
        &self,
        endpoint: &Endpoint,
        request: &Request,
        timeout: Duration,
    ) -> anyhow::Result<T> {
        let stream = self.acquire_connection(endpoint).await?;
        self.exchange_messages(endpoint, stream, request, timeout)
            .await
    }
}
