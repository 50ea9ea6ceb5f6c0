//! The connections to one edge: one relayed to an origin, and one to the edge itself.

use std::{
    net::SocketAddr,
    ops::Range,
    sync::Arc,
    time::{Duration, SystemTime},
};

use bytes::Bytes;
use futures::{FutureExt, StreamExt, TryFutureExt, future::Shared, stream::BoxStream};
use http::{HeaderMap, Method, Request, Response, StatusCode, header};
use http_body_util::{BodyExt, Empty};
use hyper::client::conn::http1::{self, SendRequest};
use hyper_util::rt::TokioIo;
use rustls::pki_types::ServerName;
use splitkey_link::digest::{MANIFEST_ALPN, Manifest};
use tokio::{
    io::BufReader,
    net::TcpStream,
    sync::{oneshot, watch},
    time::timeout,
};
use tokio_rustls::TlsConnector;
use tokio_util::{io::InspectReader, task::AbortOnDropHandle};
use url::{Position, Url};

use crate::{
    Error,
    receive_buffer::ReceiveBuffer,
    tls::{create_edge_connector, get_key_fingerprint},
};

/// rustls reads at most one record per call, which would cost a system call each.
const READ_BUFFER_SIZE: usize = 256 << 10;
/// A TLS record has at most 31 segments of the least size. An edge must not prolong it byte by byte.
const MAX_ARRIVALS_PER_OPERATION: usize = 32;

pub(crate) const KEY_MISMATCH: &str = "the edge's key is not the one that the origin named";

pub(crate) type ByteStream = BoxStream<'static, Result<Bytes, Error>>;

#[derive(Clone, PartialEq)]
pub(crate) struct SiteRequest {
    pub method: Method,
    pub url: Url,
    /// The path and query to send. `url` replaces backslashes, and resolves `..` unlike the site.
    pub target: String,
    pub headers: HeaderMap,
    /// `false` after a redirect to another host, which the configured edges need not serve.
    pub uses_configured_edges: bool,
}

pub(crate) struct Session {
    pub address: SocketAddr,
    /// Whether the server is a splitkey site, so that its bodies can be manifests.
    pub is_digest: bool,
    server_name: ServerName<'static>,
    stall_timeout: Duration,
    site: Connection,
    edge: Option<Connection>,
    /// The next `edge`, whose handshake overlaps with a request for a manifest.
    opening_edge: Option<AbortOnDropHandle<Result<Connection, Error>>>,
}

struct Connection {
    key_fingerprint: Option<[u8; 32]>,
    sender: SendRequest<Empty<Bytes>>,
    timer: StallTimer,
    /// The error that ended the connection. A body reports some errors without their cause.
    failure: Shared<oneshot::Receiver<Arc<hyper::Error>>>,
}

impl Session {
    pub async fn open(
        connector: &TlsConnector,
        server_name: ServerName<'static>,
        address: SocketAddr,
        socket: TcpStream,
        stall_timeout: Duration,
    ) -> Result<Self, Error> {
        let (site, is_digest) =
            open_connection(connector, server_name.clone(), socket, stall_timeout).await?;
        Ok(Self {
            address,
            is_digest,
            server_name,
            stall_timeout,
            site,
            edge: None,
            opening_edge: None,
        })
    }

    pub fn is_closed(&self) -> bool {
        self.site.sender.is_closed()
    }

    pub async fn send_request(
        &mut self,
        request: &SiteRequest,
    ) -> Result<Response<ByteStream>, Error> {
        let SiteRequest {
            method,
            url,
            target,
            headers,
            ..
        } = request;
        self.edge.take_if(|edge| edge.sender.is_closed());
        if self.is_digest
            && method == Method::GET
            && self.edge.is_none()
            && self.opening_edge.is_none()
        {
            self.opening_edge = Some(AbortOnDropHandle::new(tokio::spawn(self.open_edge())));
        }
        let mut builder = Request::builder().method(method).uri(target).header(
            header::HOST,
            &url[Position::BeforeHost..Position::AfterPort],
        );
        // An origin recognizes a proxy's client by the order of its fields, so the default comes last.
        if let Some(fields) = builder.headers_mut() {
            const USER_AGENT: &str = concat!("splitkey/", env!("CARGO_PKG_VERSION"));
            fields.extend(headers.clone());
            (fields.entry(header::USER_AGENT))
                .or_insert(http::HeaderValue::from_static(USER_AGENT));
        }
        exchange_messages(&mut self.site, builder).await
    }

    fn open_edge(&self) -> impl Future<Output = Result<Connection, Error>> + use<> {
        let (server_name, address, timeout) =
            (self.server_name.clone(), self.address, self.stall_timeout);
        async move {
            let connector = create_edge_connector();
            let socket = connect_socket(address, timeout).await?;
            Ok(open_connection(&connector, server_name, socket, timeout)
                .await?
                .0)
        }
    }

    /// Returns a connection to a server that holds the key that `manifest` names.
    async fn take_edge(&mut self, manifest: &Manifest) -> Result<Connection, Error> {
        if let Some(task) = self.opening_edge.take() {
            // It may have been opened for an earlier request, so only a new failure is final.
            let was_finished = task.is_finished();
            match task.await.map_err(Error::from_transport)? {
                Err(error) if !was_finished => return Err(error),
                result => self.edge = result.ok(),
            }
        }
        let has_key = |edge: &Connection| edge.key_fingerprint == Some(manifest.edge_key);
        let edge = match self.edge.take() {
            Some(edge) if has_key(&edge) && !edge.sender.is_closed() => edge,
            _ => self.open_edge().await?,
        };
        (has_key(&edge).then_some(edge)).ok_or_else(|| Error::Tampering(KEY_MISMATCH.into()))
    }

    /// Returns the encoded verified stream of `range`.
    pub async fn read_blob(
        &mut self,
        manifest: &Manifest,
        range: &Range<u64>,
    ) -> Result<ByteStream, Error> {
        let edge = self.take_edge(manifest).await?;
        let start_time = tokio::time::Instant::now();
        let response = match self.request_blob(edge, manifest, range).await {
            // The request may have crossed the close of an idle connection, as in the edge's restart.
            // A new session would get no token for a version that has been replaced.
            Err(Error::Network(_)) if start_time.elapsed() < self.stall_timeout => {
                self.edge = None;
                let edge = self.take_edge(manifest).await?;
                self.request_blob(edge, manifest, range).await
            }
            response => response,
        };
        // A status from the edge is not authentic, so it never reaches the caller as the site's.
        match response {
            Ok(response) if response.status() == StatusCode::OK => Ok(response.into_body()),
            Ok(_) | Err(Error::Refused { .. }) => {
                Err(Error::Network("the edge refused to serve the blob".into()))
            }
            Err(error) => Err(error),
        }
    }

    async fn request_blob(
        &mut self,
        edge: Connection,
        manifest: &Manifest,
        range: &Range<u64>,
    ) -> Result<Response<ByteStream>, Error> {
        let request = Request::get(format!(
            "/blob/{}/{}/{}/{}",
            manifest.hash,
            manifest.size,
            range.start,
            range.end - range.start
        ))
        .header(header::HOST, self.address.to_string())
        .header(header::AUTHORIZATION, format!("Bearer {}", manifest.token));
        exchange_messages(self.edge.insert(edge), request).await
    }
}

pub(crate) async fn connect_socket(
    address: SocketAddr,
    stall_timeout: Duration,
) -> Result<TcpStream, Error> {
    (StallTimer::new(stall_timeout).run_operation(TcpStream::connect(address))).await
}

/// Also returns whether the server selected [`MANIFEST_ALPN`].
async fn open_connection(
    connector: &TlsConnector,
    server_name: ServerName<'static>,
    socket: TcpStream,
    stall_timeout: Duration,
) -> Result<(Connection, bool), Error> {
    let timer = StallTimer::new(stall_timeout);
    socket.set_nodelay(true).map_err(Error::from_transport)?;
    let (input, output) = socket.into_split();
    let socket = tokio::io::join(ReceiveBuffer::new(input), output);
    let arrivals = timer.arrivals.clone();
    let socket = InspectReader::new(socket, move |_| arrivals.send_replace(()));
    let socket = BufReader::with_capacity(READ_BUFFER_SIZE, socket);
    let stream = timer
        .run_operation(connector.connect(server_name, socket))
        .await?;
    let is_digest = stream.get_ref().1.alpn_protocol() == Some(MANIFEST_ALPN.as_bytes());
    let key_fingerprint = get_key_fingerprint(stream.get_ref().1);
    let (sender, connection) = timer
        .run_operation(http1::handshake(TokioIo::new(stream)))
        .await?;
    let (failure_sender, failure) = oneshot::channel();
    tokio::spawn(connection.map_err(|error| failure_sender.send(Arc::new(error))));
    Ok((
        Connection {
            key_fingerprint,
            sender,
            timer,
            failure: failure.shared(),
        },
        is_digest,
    ))
}

async fn exchange_messages(
    Connection {
        sender,
        timer,
        failure,
        ..
    }: &mut Connection,
    request: http::request::Builder,
) -> Result<Response<ByteStream>, Error> {
    let request = request
        .body(Empty::new())
        .map_err(|error| Error::InvalidUrl(error.to_string()))?;
    let response = timer
        .run_operation(async {
            sender.ready().await?;
            sender.send_request(request).await
        })
        .await?;
    let status = response.status();
    if matches!(
        status,
        StatusCode::SERVICE_UNAVAILABLE | StatusCode::TOO_MANY_REQUESTS
    ) {
        return Err(Error::Refused {
            status,
            retry_after: parse_retry_after(response.headers()),
        });
    }
    Ok(response.map(|body| {
        let state = (body.into_data_stream(), failure.clone(), timer.clone());
        futures::stream::try_unfold(state, |(mut body, failure, timer)| async move {
            let read_chunk = async {
                match body.next().await.transpose() {
                    Ok(chunk) => Ok(chunk),
                    Err(error) => Err(failure.clone().await.unwrap_or_else(|_| error.into())),
                }
            };
            let chunk = timer.run_operation(read_chunk).await?;
            Ok(chunk.map(|chunk| (chunk, (body, failure, timer))))
        })
        .boxed()
    }))
}

fn parse_retry_after(headers: &HeaderMap) -> Option<Duration> {
    let value = headers.get(header::RETRY_AFTER)?.to_str().ok()?;
    match value.parse() {
        Ok(seconds) => Some(Duration::from_secs(seconds)),
        Err(_) => httpdate::parse_http_date(value)
            .ok()?
            .duration_since(SystemTime::now())
            .ok(),
    }
}

/// Measures silence at a connection's socket. On a slow link, one TLS record can outlast `duration`.
#[derive(Clone)]
struct StallTimer {
    duration: Duration,
    arrivals: watch::Sender<()>,
}

impl StallTimer {
    fn new(duration: Duration) -> Self {
        let arrivals = watch::Sender::new(());
        Self { duration, arrivals }
    }

    async fn run_operation<T, E: Into<anyhow::Error>>(
        &self,
        operation: impl Future<Output = Result<T, E>>,
    ) -> Result<T, Error> {
        let mut arrivals = self.arrivals.subscribe();
        let silence = async {
            for _ in 0..MAX_ARRIVALS_PER_OPERATION {
                if timeout(self.duration, arrivals.changed()).await.is_err() {
                    return;
                }
            }
            tokio::time::sleep(self.duration).await;
        };
        tokio::select! {
            biased;
            result = operation => result.map_err(Error::from_transport),
            () = silence => Err(Error::Network(format!("no data for {:?}", self.duration))),
        }
    }
}
