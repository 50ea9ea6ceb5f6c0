//! Periodic calls that do not wake their server. A wake-up and HTTP/2 cost ten times as much as a short
//! handler, so the server reads all such calls once in [`BATCH_INTERVAL`] (journal/batched-calls.md).
//!
//! A connection carries one call at a time. A request is its path and its body, and a reply is its body.
//! Each of these fields is a big-endian `u32` length and that many bytes.

use std::{
    collections::HashMap,
    io,
    sync::Arc,
    time::{Duration, Instant},
};

use axum::{Extension, routing::post};
use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::{Client, Error, Postcard, Rejection, Routes, Rpc, decode_message};
use crate::{ClientStream, Endpoint, PeerIdentity, Protocol};

pub const BATCH_INTERVAL: Duration = Duration::from_millis(250);
/// After a failed handshake, which release 0.5.0 always causes.
const RECONNECT_DELAY: Duration = Duration::from_secs(60);
pub(super) const MAX_REPLY_LENGTH: usize = 16 << 20;

/// A request extension: when a batched request reached the socket.
#[derive(Clone, Copy)]
pub(super) struct ArrivalTime(pub Instant);

impl Routes {
    /// Like [`Self::add_rpc`], but `handle` also gets the time at which the request reached this node.
    pub fn add_rpc_with_arrival_time<R: Rpc, Handling>(
        self,
        _rpc: R,
        handle: impl FnOnce(PeerIdentity, Instant, R::Request) -> Handling
        + Clone
        + Send
        + Sync
        + 'static,
    ) -> Self
    where
        Handling: Future<Output = Result<R::Reply, Rejection>> + Send + 'static,
    {
        let handler = move |Extension(peer),
                            time: Option<Extension<ArrivalTime>>,
                            Postcard(request)| async move {
            let time = time.map_or_else(Instant::now, |Extension(ArrivalTime(time))| time);
            handle(peer, time, request).await.map(Postcard)
        };
        self.add_route(R::ROUTE, post(handler))
    }
}

pub(super) fn encode_fields(fields: &[&[u8]]) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(fields.iter().map(|field| 4 + field.len()).sum());
    for field in fields {
        bytes.extend((field.len() as u32).to_be_bytes());
        bytes.extend_from_slice(field);
    }
    bytes
}

#[derive(Default)]
struct Connection {
    stream: Option<ClientStream>,
    /// Of the last handshake, unless it has succeeded.
    attempt_time: Option<Instant>,
}

/// One for each origin, shared by the clones of a [`Client`].
#[derive(Clone, Default)]
pub(super) struct BatchConnections(
    Arc<Mutex<HashMap<Endpoint, Arc<tokio::sync::Mutex<Connection>>>>>,
);

impl Client {
    /// Like [`Self::invoke`], but up to [`BATCH_INTERVAL`] slower. `rpc` must be idempotent: a server
    /// closes the connection instead of sending an error, and the call is then repeated over HTTP/2.
    /// So is a call that finds the connection absent or in use.
    pub async fn invoke_batched<R: Rpc>(
        &self,
        rpc: R,
        endpoint: &Endpoint,
        request: &R::Request,
    ) -> Result<R::Reply, Error> {
        let shared = (self
            .batch_connections
            .0
            .lock()
            .entry(endpoint.clone())
            .or_default())
        .clone();
        // A cancelled call drops the stream, whose next reply would be its own.
        if let Ok(mut connection) = shared.try_lock()
            && let Some(mut stream) = connection.stream.take()
        {
            let path = R::ROUTE.format_path(self.credentials().identity().role);
            let body = postcard::to_vec(request).expect("link messages have a postcard encoding");
            if let Ok(reply) = exchange_messages(&mut stream, &path, &body).await {
                connection.stream = Some(stream);
                return decode_message(&reply);
            }
        }
        // Only a success leads to a handshake, so an origin that is down or overloaded gets no more of them.
        let reply = self.invoke(rpc, endpoint, request).await?;
        if let Ok(mut connection) = shared.try_lock()
            && connection.stream.is_none()
            && (connection.attempt_time).is_none_or(|time| time.elapsed() >= RECONNECT_DELAY)
        {
            connection.attempt_time = Some(Instant::now());
            let (credentials, endpoint) = (self.credentials().clone(), endpoint.clone());
            let shared = shared.clone();
            tokio::spawn(async move {
                match credentials
                    .connect(&endpoint, R::SERVER, Protocol::Batch)
                    .await
                {
                    Ok(stream) => {
                        *shared.lock().await = Connection {
                            stream: Some(stream),
                            attempt_time: None,
                        }
                    }
                    Err(error) => tracing::debug!("{error}"),
                }
            });
        }
        Ok(reply)
    }
}

async fn exchange_messages(
    stream: &mut ClientStream,
    path: &str,
    body: &[u8],
) -> io::Result<Vec<u8>> {
    (stream.write_all(&encode_fields(&[path.as_bytes(), body]))).await?;
    stream.flush().await?;
    let length = stream.read_u32().await? as usize;
    if length > MAX_REPLY_LENGTH {
        return Err(io::ErrorKind::InvalidData.into());
    }
    let mut reply = vec![0; length];
    stream.read_exact(&mut reply).await?;
    Ok(reply)
}
