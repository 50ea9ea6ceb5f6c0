//! Requests between origins: length-prefixed postcard messages on [`Protocol::Consensus`] streams.
//! Concurrent requests use separate connections, so a heartbeat never queues behind bulk data.

use std::{collections::HashMap, io, time::Duration};

use anyhow::{Context, anyhow};
use bytes::BytesMut;
use futures::FutureExt;
use openraft::raft::{AppendEntriesRequest, TransferLeaderRequest, VoteRequest};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use splitkey_link::{ClientStream, Credentials, Endpoint, Protocol, Role};
use tokio::{
    io::{AsyncBufRead, AsyncBufReadExt, AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    time::Instant,
};

use super::{
    leader::LeaderRequest,
    metrics::METRICS,
    recovery::{Fence, RecoveryOverride},
    types::{NodeId, Types, Vote},
};

pub const RETRY_INTERVAL: Duration = Duration::from_millis(20);
pub const MAX_COMMAND_LENGTH: usize = 32 << 20;
const MAX_MESSAGE_LENGTH: usize = 2 * MAX_COMMAND_LENGTH;
const MAX_IDLE_CONNECTIONS_PER_PEER: usize = 16;

/// The reply to each request is a `Result<_, String>`.
#[derive(Serialize, Deserialize)]
pub enum Request {
    GetPosition,
    GetReport,
    AppendEntries(NodeId, AppendEntriesRequest<Types>),
    Recover(RecoveryOverride),
    ToLeader(LeaderRequest),
    /// Refused by every other incarnation of the origin.
    ToIncarnation(NodeId, IncarnationRequest),
    /// Release 0.1.0 closes the connection at this request and at all below it.
    GetLatestFormat,
    GetDetailedReport,
}

#[derive(Serialize, Deserialize)]
pub enum IncarnationRequest {
    Vote(VoteRequest<Types>),
    PreVote(VoteRequest<Types>),
    TransferLeader(TransferLeaderRequest<Types>),
    /// Followed on the stream by a snapshot in its file format.
    InstallSnapshot(Vote),
    Fence(Fence),
    DiscardStorage,
}

pub fn encode_message(message: &impl Serialize) -> Vec<u8> {
    postcard::to_vec(message).expect("consensus messages have a postcard encoding")
}

pub fn decode_message<T: DeserializeOwned>(bytes: &[u8]) -> io::Result<T> {
    postcard::from_bytes_exact(bytes)
        .map_err(|error| io::Error::other(format!("malformed message: {error:?}")))
}

/// Returns `message` with its length prefix, and counts it as sent.
pub fn frame_message(message: &impl Serialize) -> Vec<u8> {
    let mut bytes = encode_message(&([0u8; 4], message));
    let length = bytes.len() as u32 - 4;
    bytes[..4].copy_from_slice(&length.to_le_bytes());
    METRICS.sent_bytes.inc_by(bytes.len() as u64);
    bytes
}

pub async fn write_message(
    stream: &mut (impl AsyncWrite + Unpin),
    message: &impl Serialize,
) -> io::Result<()> {
    stream.write_all(&frame_message(message)).await?;
    stream.flush().await
}

fn check_message_length(length: u32) -> io::Result<usize> {
    if length as usize > MAX_MESSAGE_LENGTH {
        let message = format!("message of {length} bytes exceeds {MAX_MESSAGE_LENGTH}");
        return Err(io::Error::other(message));
    }
    Ok(length as usize)
}

/// Waits until [`read_message`] can start or would fail. Unlike that function, it may be cancelled.
pub async fn wait_for_message(stream: &mut (impl AsyncBufRead + Unpin)) {
    let _ = stream.fill_buf().await;
}

pub async fn read_message<T: DeserializeOwned>(
    stream: &mut (impl AsyncRead + Unpin),
) -> io::Result<T> {
    let length = check_message_length(stream.read_u32_le().await?)?;
    let mut bytes = vec![0; length];
    stream.read_exact(&mut bytes).await?;
    decode_message(&bytes)
}

pub async fn read_reply<T: DeserializeOwned>(
    stream: &mut (impl AsyncRead + Unpin),
) -> anyhow::Result<T> {
    read_message::<Result<T, String>>(stream)
        .await?
        .map_err(anyhow::Error::msg)
}

/// Removes the first reply from `input`, if it is complete.
pub fn take_reply<T: DeserializeOwned>(input: &mut BytesMut) -> anyhow::Result<Option<T>> {
    let Some((prefix, rest)) = input.split_first_chunk() else {
        return Ok(None);
    };
    let length = check_message_length(u32::from_le_bytes(*prefix))?;
    if rest.len() < length {
        return Ok(None);
    }
    let reply: Result<T, String> = decode_message(&input.split_to(4 + length)[4..])?;
    reply.map(Some).map_err(anyhow::Error::msg)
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
    loop {
        match start_attempt().await {
            Err(_) if Instant::now() < deadline => tokio::time::sleep(RETRY_INTERVAL).await,
            result => return result,
        }
    }
}

pub struct Transport {
    credentials: Credentials,
    /// The origins in this origin's configuration file, itself included.
    pub configured: Vec<Endpoint>,
    /// Limits a connection attempt or a request that needs no disk write.
    pub request_timeout: Duration,
    idle_connections: Mutex<HashMap<Endpoint, Vec<ClientStream>>>,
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
            request_timeout,
            idle_connections: Mutex::default(),
        }
    }

    /// An address in the configuration file overrides the one in the membership.
    pub fn resolve_endpoint<'a>(&'a self, endpoint: &'a Endpoint) -> &'a Endpoint {
        let mut configured = self.configured.iter();
        configured
            .find(|other| other.name == endpoint.name)
            .unwrap_or(endpoint)
    }

    pub async fn connect(&self, endpoint: &Endpoint) -> anyhow::Result<ClientStream> {
        let endpoint = self.resolve_endpoint(endpoint);
        let connection = self
            .credentials
            .connect(endpoint, Role::Origin, Protocol::Consensus);
        run_with_timeout(self.request_timeout, async { Ok(connection.await?) }).await
    }

    /// Returns an idle connection that the peer has not closed, or a new one.
    pub async fn acquire_connection(&self, endpoint: &Endpoint) -> anyhow::Result<ClientStream> {
        let pop_idle = || self.idle_connections.lock().get_mut(endpoint)?.pop();
        while let Some(mut stream) = pop_idle() {
            if wait_for_message(&mut stream).now_or_never().is_none() {
                return Ok(stream);
            }
        }
        self.connect(endpoint).await
    }

    pub fn release_connection(&self, endpoint: &Endpoint, stream: ClientStream) {
        let mut idle_connections = self.idle_connections.lock();
        let streams = idle_connections.entry(endpoint.clone()).or_default();
        if streams.len() < MAX_IDLE_CONNECTIONS_PER_PEER {
            streams.push(stream);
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
        mut stream: ClientStream,
        request: &Request,
        timeout: Duration,
    ) -> anyhow::Result<T> {
        let exchange = async {
            write_message(&mut stream, request).await?;
            Ok(read_message::<Result<T, String>>(&mut stream).await?)
        };
        let reply = run_with_timeout(timeout, exchange)
            .await
            .inspect_err(|_| self.close_idle_connections(endpoint))
            .with_context(|| format!("request to {} failed", endpoint.name))?;
        self.release_connection(endpoint, stream);
        reply.map_err(anyhow::Error::msg)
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
