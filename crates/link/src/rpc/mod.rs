//! Requests between nodes: HTTP/2 over mutual TLS, with postcard or streamed bodies.

mod batch;
mod fill_server;
mod frame_meter;
mod keep_alive;
mod request_id;
mod route;
mod server;

use std::{collections::HashMap, sync::Arc, time::Duration};

use axum::{
    body::Body,
    extract::FromRequest,
    response::{IntoResponse, Response},
};
use futures::{FutureExt, future::Shared};
use http::{Request, StatusCode};
use http_body_util::{BodyExt, LengthLimitError};
use hyper::client::conn::http2::{self, SendRequest};
use hyper_util::rt::{TokioExecutor, TokioIo};
use parking_lot::Mutex;
use serde::{Serialize, de::DeserializeOwned};
use tokio::sync::oneshot;

pub use self::batch::BATCH_INTERVAL;
use self::keep_alive::{PING_INTERVAL, PING_TIMEOUT, ProgressTimer};
pub use self::keep_alive::{SilentRequest, wait_for_silence};
pub use self::request_id::RequestId;
pub use self::route::{Limits, Rejection, Route, Routes, Rpc};
pub(crate) use self::server::RpcServer;
pub use self::server::hold_until_sent;
use crate::{Credentials, Endpoint, PeerIdentity, Protocol, Role, UPGRADE_INSTRUCTION};

const MAX_FRAME_SIZE: u32 = 256 << 10;
/// Lets one socket write carry a whole HTTP/2 frame.
const WRITE_BUFFER_SIZE: usize = 288 << 10;
const MAX_ERROR_LENGTH: usize = 64 << 10;

/// Returns the size limit of a postcard message whose sender has `role`.
fn get_message_limit(role: Role) -> usize {
    match role {
        Role::Edge | Role::Steering => 64 << 10,
        Role::Origin | Role::Admin | Role::Publisher => 1 << 30,
    }
}

pub(crate) fn create_timeout_rejection(timeout: Duration) -> Rejection {
    let message = format!("no response within {timeout:?}");
    (StatusCode::REQUEST_TIMEOUT, message)
}

#[derive(Clone, Debug, thiserror::Error)]
pub enum Error {
    /// The request was not sent.
    #[error("{0}")]
    Connect(String),
    /// The peer may or may not have run the request.
    #[error("request failed: {0}")]
    Transport(String),
    /// The peer answered with a status other than 2xx.
    #[error("{message} ({status})")]
    Status { status: StatusCode, message: String },
}

impl Error {
    /// Whether the peer has answered 404, as it does if its release lacks the route.
    pub fn is_unknown_route(&self) -> bool {
        matches!(self, Self::Status { status, .. } if *status == StatusCode::NOT_FOUND)
    }

    fn from_transport(error: impl Into<anyhow::Error>) -> Self {
        Self::Transport(format!("{:#}", error.into()))
    }
}

/// Extractor and response for a postcard body.
pub struct Postcard<T>(pub T);

impl<T: DeserializeOwned, S: Send + Sync> FromRequest<S> for Postcard<T> {
    type Rejection = (StatusCode, String);

    async fn from_request(request: Request<Body>, _: &S) -> Result<Self, Self::Rejection> {
        let role = request
            .extensions()
            .get::<PeerIdentity>()
            .map_or(Role::Edge, |peer| peer.role);
        let result = axum::body::to_bytes(request.into_body(), get_message_limit(role)).await;
        let bytes = result.map_err(|error| {
            let error = anyhow::Error::new(error);
            match error.root_cause().is::<LengthLimitError>() {
                true => (
                    StatusCode::PAYLOAD_TOO_LARGE,
                    "the body exceeds the route's limit".into(),
                ),
                false => (
                    StatusCode::BAD_REQUEST,
                    Error::from_transport(error).to_string(),
                ),
            }
        })?;
        (decode_message(&bytes).map(Self))
            .map_err(|error| (StatusCode::BAD_REQUEST, error.to_string()))
    }
}

impl<T: Serialize> IntoResponse for Postcard<T> {
    fn into_response(self) -> Response {
        Response::new(encode_body(&self.0))
    }
}

fn encode_body(message: &impl Serialize) -> Body {
    postcard::to_vec(message)
        .expect("link messages have a postcard encoding")
        .into()
}

/// Returns the length of a short [`Postcard`] response, with its HTTP/2 frames and TLS record.
pub fn estimate_wire_length(message: &impl Serialize) -> usize {
    const OVERHEAD: usize = 2 * 9 + 6 + 22;
    postcard::serialized_size(message).unwrap_or_default() + OVERHEAD
}

/// Reads a postcard body, within the size limit for `sender`.
pub async fn decode_body<T: DeserializeOwned>(body: Body, sender: Role) -> Result<T, Error> {
    let bytes = axum::body::to_bytes(body, get_message_limit(sender))
        .await
        .map_err(Error::from_transport)?;
    decode_message(&bytes)
}

fn decode_message<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Error> {
    postcard::from_bytes_exact(bytes)
        .map_err(|error| Error::Transport(format!("malformed message: {error:?}")))
}

type Sender = (SendRequest<Body>, ProgressTimer);
type Connection = Shared<oneshot::Receiver<Result<Sender, Error>>>;

/// Keeps one HTTP/2 connection per peer, shared by its clones. Traffic that must not queue behind
/// bulk transfers takes a client of its own. Callers set their own timeouts.
#[derive(Clone)]
pub struct Client {
    credentials: Credentials,
    connections: Arc<Mutex<HashMap<(Endpoint, Role), Connection>>>,
    batch_connections: batch::BatchConnections,
}

impl Client {
    pub fn new(credentials: Credentials) -> Self {
        Self {
            credentials,
            connections: Arc::default(),
            batch_connections: Default::default(),
        }
    }

    pub fn credentials(&self) -> &Credentials {
        &self.credentials
    }

    /// Calls `rpc` at `endpoint`.
    pub async fn invoke<R: Rpc>(
        &self,
        _rpc: R,
        endpoint: &Endpoint,
        request: &R::Request,
    ) -> Result<R::Reply, Error> {
        let path = R::ROUTE.format_path(self.credentials.identity().role);
        self.call(endpoint, R::SERVER, &path, request).await
    }

    /// Like [`Self::invoke`], for a long poll.
    pub async fn invoke_silently<R: Rpc>(
        &self,
        _rpc: R,
        endpoint: &Endpoint,
        request: &R::Request,
        silence: SilentRequest,
    ) -> Result<R::Reply, Error> {
        let path = R::ROUTE.format_path(self.credentials.identity().role);
        let head = Request::post(path).extension(silence);
        self.post_message(endpoint, R::SERVER, head, request).await
    }

    /// Posts `message` to a handler that takes and returns [`Postcard`].
    pub async fn call<Reply: DeserializeOwned>(
        &self,
        endpoint: &Endpoint,
        role: Role,
        path: &str,
        message: &impl Serialize,
    ) -> Result<Reply, Error> {
        self.post_message(endpoint, role, Request::post(path), message)
            .await
    }

    async fn post_message<Reply: DeserializeOwned>(
        &self,
        endpoint: &Endpoint,
        role: Role,
        head: http::request::Builder,
        message: &impl Serialize,
    ) -> Result<Reply, Error> {
        let request = (head.body(encode_body(message))).map_err(Error::from_transport)?;
        decode_body(self.send(endpoint, role, request).await?.into_body(), role).await
    }

    /// Sends `request`, whose URI is a path and query, and returns a 2xx response with its body unread.
    pub async fn send(
        &self,
        endpoint: &Endpoint,
        role: Role,
        mut request: Request<Body>,
    ) -> Result<Response, Error> {
        let path = request.uri().clone();
        *request.uri_mut() = format!("https://node{path}")
            .parse()
            .map_err(Error::from_transport)?;
        let (mut sender, timer) = self
            .get_connection(endpoint, role)
            .await
            .map_err(Error::from_transport)??;
        let mut guard =
            (timer.start_request(request.extensions().get())).map_err(Error::from_transport)?;
        let response = (sender.send_request(request).await).map_err(Error::from_transport)?;
        guard.has_response = true;
        let hold_guard = move |error| {
            let _guard = &guard;
            error
        };
        let response = response.map(|body| Body::new(body.map_err(hold_guard)));
        let status = response.status();
        if status.is_success() {
            return Ok(response);
        }
        let body = axum::body::to_bytes(response.into_body(), MAX_ERROR_LENGTH)
            .await
            .unwrap_or_default();
        let message = match String::from_utf8_lossy(&body) {
            text if text == server::UNKNOWN_ROUTE_MESSAGE => format!(
                "{} runs an older release, which lacks {path}, so upgrade it; {UPGRADE_INSTRUCTION}",
                endpoint.name
            ),
            text => text.into_owned(),
        };
        Err(Error::Status { status, message })
    }

    /// Whether a connection to `endpoint` is open or being opened.
    pub fn is_connected(&self, endpoint: &Endpoint, role: Role) -> bool {
        let connections = self.connections.lock();
        connections.contains_key(&(endpoint.clone(), role))
    }

    /// The connection is made in a task of its own, so that it survives the caller's timeout.
    fn get_connection(&self, endpoint: &Endpoint, role: Role) -> Connection {
        let mut connections = self.connections.lock();
        let connection = connections
            .entry((endpoint.clone(), role))
            .or_insert_with_key(|key| {
                let (result_sender, result_receiver) = oneshot::channel();
                let (key, credentials, pool) = (
                    key.clone(),
                    self.credentials.clone(),
                    Arc::downgrade(&self.connections),
                );
                tokio::spawn(async move {
                    let remove_entry = || pool.upgrade().map(|pool| pool.lock().remove(&key));
                    match open_connection(&credentials, &key.0, role).await {
                        Ok((sender, driver)) => {
                            let _ = result_sender.send(Ok(sender));
                            let result = driver.await;
                            remove_entry();
                            tracing::debug!(peer = %key.0, ?result, "link connection closed");
                        }
                        Err(error) => {
                            remove_entry();
                            let _ = result_sender.send(Err(Error::Connect(format!("{error:#}"))));
                        }
                    }
                });
                result_receiver.shared()
            });
        connection.clone()
    }
}

async fn open_connection(
    credentials: &Credentials,
    endpoint: &Endpoint,
    role: Role,
) -> anyhow::Result<(Sender, impl Future<Output = hyper::Result<()>> + use<>)> {
    let mut stream = credentials.connect(endpoint, role, Protocol::Http).await?;
    stream.get_mut().0.enable_read_buffer();
    stream.get_mut().1.set_buffer_limit(Some(WRITE_BUFFER_SIZE));
    let timer = ProgressTimer::new(stream.get_ref().0)?;
    let (sender, driver) = http2::Builder::new(TokioExecutor::new())
        .timer(timer.clone())
        .keep_alive_interval(PING_INTERVAL)
        .keep_alive_timeout(PING_TIMEOUT)
        .initial_connection_window_size(64 << 20)
        .initial_stream_window_size(8 << 20)
        .max_frame_size(MAX_FRAME_SIZE)
        .handshake(TokioIo::new(stream))
        .await?;
    Ok(((sender, timer), driver))
}
