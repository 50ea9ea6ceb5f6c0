//! Edge selection, the session pool and the retry loop.

use std::{
    collections::HashMap,
    net::SocketAddr,
    path::PathBuf,
    sync::Arc,
    time::{Duration, Instant},
};

use futures::{StreamExt, stream::FuturesUnordered};
use http::{HeaderMap, Method, Response, StatusCode, header};
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use rustls::pki_types::ServerName;
use tokio::sync::Notify;
use tokio_rustls::TlsConnector;
use url::{Position, Url};

use crate::{
    Body, Error,
    body::Source,
    retry::{RetryState, Step},
    session::{Session, SiteRequest, connect_socket},
    session_pool::SessionPool,
    tls::create_site_connector,
};

const MAX_REDIRECTS: usize = 10;
/// The next address is tried too if TCP's handshake takes this long (RFC 8305).
const CONNECTION_ATTEMPT_DELAY: Duration = Duration::from_millis(250);
/// The same for TLS. It is longer, because each further handshake costs an origin a signature.
const HANDSHAKE_ATTEMPT_DELAY: Duration = Duration::from_secs(2);
const MAX_REFUSAL_MESSAGE_LENGTH: usize = 4096;
/// An address that failed is tried last for this long.
const FAILURE_RETENTION: Duration = Duration::from_secs(300);

#[derive(Clone, Debug)]
pub struct ClientOptions {
    /// PEM file of the certificates to trust instead of the system's trust store.
    pub ca_certificates: Option<PathBuf>,
    /// Addresses to connect to instead of those that DNS gives for the URL's host. A redirect to another
    /// host does not use them.
    pub edges: Vec<SocketAddr>,
    /// Rounds of attempts after the first that may fail without progress. A round tries each address.
    pub max_retries: u32,
    /// An attempt fails when no data arrives for this long.
    pub stall_timeout: Duration,
}

impl Default for ClientOptions {
    fn default() -> Self {
        // Behind the proxy, pacman gives up after 10 s without data.
        Self {
            ca_certificates: None,
            edges: Vec::new(),
            max_retries: 5,
            stall_timeout: Duration::from_secs(8),
        }
    }
}

/// An HTTPS client that uses digest mode where the server offers it. Clones share one pool.
#[derive(Clone)]
pub struct Client(Arc<ClientState>);

struct ClientState {
    options: ClientOptions,
    connector: TlsConnector,
    idle_sessions: Mutex<HashMap<url::Origin, SessionPool>>,
    failure_times: Mutex<HashMap<SocketAddr, Instant>>,
}

impl Client {
    pub fn new(options: ClientOptions) -> anyhow::Result<Self> {
        let connector = create_site_connector(options.ca_certificates.as_deref())?;
        Ok(Self(Arc::new(ClientState {
            options,
            connector,
            idle_sessions: Mutex::default(),
            failure_times: Mutex::default(),
        })))
    }

    /// Gets `url`, following redirects. Any final status but 200 is an error. The plain-text body of a
    /// 403 is logged as a warning.
    pub async fn get(&self, url: &Url) -> Result<Response<Body>, Error> {
        let (first_host, mut url) = (url.host(), url.clone());
        for _ in 0..=MAX_REDIRECTS {
            let mut request = create_request(Method::GET, &url, HeaderMap::new());
            request.uses_configured_edges = url.host() == first_host;
            let response = self.send_site_request(request).await?;
            match (response.status(), response.headers().get(header::LOCATION)) {
                (StatusCode::OK, _) => return Ok(response),
                (status, Some(location)) if status.is_redirection() => {
                    let location = String::from_utf8_lossy(location.as_bytes());
                    url = (url.join(&escape_backslashes(&location)).ok())
                        .filter(|url| parse_server_name(url).is_ok())
                        .ok_or_else(|| {
                            Error::Redirect(format!("{location:?} is not an https:// URL"))
                        })?;
                }
                (status, _) => {
                    if status == StatusCode::FORBIDDEN {
                        log_refusal_message(response).await;
                    }
                    return Err(Error::Status(status));
                }
            }
        }
        Err(Error::Redirect(format!(
            "more than {MAX_REDIRECTS} redirects"
        )))
    }

    /// Sends a request without a body and returns the site's response, with any status but 429
    /// and 503, which are retried. The request may be sent several times.
    pub async fn send_request(
        &self,
        method: Method,
        url: &Url,
        headers: HeaderMap,
    ) -> Result<Response<Body>, Error> {
        self.send_site_request(create_request(method, url, headers))
            .await
    }

    pub(crate) async fn send_site_request(
        &self,
        request: SiteRequest,
    ) -> Result<Response<Body>, Error> {
        let mut retry = RetryState::default();
        let (session, response) = self.open_response(&request, &mut retry).await?;
        Ok(response.map(|source| Body::new(self.clone(), request, retry, session, source)))
    }

    pub(crate) async fn open_response(
        &self,
        request: &SiteRequest,
        retry: &mut RetryState,
    ) -> Result<(Session, Response<Source>), Error> {
        let server_name = parse_server_name(&request.url)?;
        // An idle session may have been closed at any time, so its loss counts against no edge.
        if !retry.has_failed()
            && let Some(mut session) = self.take_idle_session(request)
        {
            match Source::open(&mut session, request).await {
                Ok(response) => return Ok((session, response)),
                Err(Error::Network(_)) => self.deprioritize_address(session.address),
                Err(error) => self.record_failure(retry, session.address, error)?,
            }
        }
        loop {
            let addresses = (self.resolve_addresses(request).await)
                .or_else(|error| retry.record_failure(None, error).map(|()| Vec::new()))?;
            match retry.plan_attempt(&addresses, self.0.options.max_retries)? {
                Step::Wait(delay) => tokio::time::sleep(delay).await,
                Step::Connect(addresses) => {
                    let session = self.race_addresses(&server_name, &addresses, retry).await?;
                    let Some(mut session) = session else { continue };
                    match Source::open(&mut session, request).await {
                        Ok(response) => return Ok((session, response)),
                        Err(error) => self.record_failure(retry, session.address, error)?,
                    }
                }
            }
        }
    }

    /// Returns the first session that opens, or `None` if all of `addresses` have failed. Each attempt
    /// starts when an earlier one fails or the previous one is slow.
    async fn race_addresses(
        &self,
        server_name: &ServerName<'static>,
        addresses: &[SocketAddr],
        retry: &mut RetryState,
    ) -> Result<Option<Session>, Error> {
        let ClientState {
            connector, options, ..
        } = &*self.0;
        let open_session = |address, connected: Arc<Notify>| async move {
            let socket = connect_socket(address, options.stall_timeout).await?;
            connected.notify_one();
            Session::open(
                connector,
                server_name.clone(),
                address,
                socket,
                options.stall_timeout,
            )
            .await
        };
        let (mut attempts, mut next_index) = (FuturesUnordered::new(), 0);
        while next_index < addresses.len() || !attempts.is_empty() {
            let connected = Arc::new(Notify::new());
            if let Some(&address) = addresses.get(next_index) {
                let (index, attempt) = (next_index, open_session(address, connected.clone()));
                attempts.push(async move { (index, attempt.await) });
                next_index += 1;
            }
            let delay = async {
                if (tokio::time::timeout(CONNECTION_ATTEMPT_DELAY, connected.notified()).await)
                    .is_ok()
                {
                    tokio::time::sleep(HANDSHAKE_ATTEMPT_DELAY).await;
                }
            };
            tokio::select! {
                biased;
                Some((index, result)) = attempts.next() => match result {
                    Ok(session) => {
                        addresses[..index].iter().for_each(|address| self.record_failure_time(*address));
                        return Ok(Some(session));
                    }
                    Err(error) => self.record_failure(retry, addresses[index], error)?,
                },
                () = delay, if next_index < addresses.len() => {}
            }
        }
        Ok(None)
    }

    /// Returns the addresses in random order, followed by those that failed, most recent last.
    async fn resolve_addresses(&self, request: &SiteRequest) -> Result<Vec<SocketAddr>, Error> {
        let (url, mut addresses) = (&request.url, Vec::new());
        if request.uses_configured_edges {
            addresses.extend(&self.0.options.edges);
        }
        if addresses.is_empty() {
            let name = parse_server_name(url)?;
            let host = name.to_str();
            let resolved = tokio::net::lookup_host((&*host, url.port().unwrap_or(443))).await;
            addresses.extend(resolved.map_err(|error| Error::Network(format!("{host}: {error}")))?);
        }
        (self.0.idle_sessions.lock().entry(url.origin()).or_default())
            .record_answer(&addresses, Instant::now());
        addresses.shuffle(&mut rand::rng());
        let failure_times = self.0.failure_times.lock();
        addresses.sort_by_key(|address| {
            failure_times
                .get(address)
                .filter(|time| time.elapsed() < FAILURE_RETENTION)
        });
        Ok(addresses)
    }

    pub(crate) fn record_failure(
        &self,
        retry: &mut RetryState,
        address: SocketAddr,
        error: Error,
    ) -> Result<(), Error> {
        self.deprioritize_address(address);
        retry.record_failure(Some(address), error)
    }

    fn deprioritize_address(&self, address: SocketAddr) {
        for pool in self.0.idle_sessions.lock().values_mut() {
            pool.remove_sessions(address);
        }
        self.record_failure_time(address);
    }

    fn record_failure_time(&self, address: SocketAddr) {
        let mut failure_times = self.0.failure_times.lock();
        failure_times.retain(|_, time| time.elapsed() < FAILURE_RETENTION);
        failure_times.insert(address, Instant::now());
    }

    fn take_idle_session(&self, request: &SiteRequest) -> Option<Session> {
        let mut idle_sessions = self.0.idle_sessions.lock();
        let pool = idle_sessions.get_mut(&request.url.origin())?;
        let session = pool.take_session()?;
        if pool.claim_resolution(Instant::now()) {
            // No request waits for the answer, and the sessions outlast an outage of DNS.
            let (client, request) = (self.clone(), request.clone());
            tokio::spawn(async move { client.resolve_addresses(&request).await });
        }
        Some(session)
    }

    pub(crate) fn release_session(&self, url: &Url, session: Session) {
        let mut idle_sessions = self.0.idle_sessions.lock();
        (idle_sessions.entry(url.origin()).or_default()).add_session(session);
    }
}

fn create_request(method: Method, url: &Url, headers: HeaderMap) -> SiteRequest {
    SiteRequest {
        method,
        url: url.clone(),
        target: url[Position::BeforePath..Position::AfterQuery].into(),
        headers,
        uses_configured_edges: true,
    }
}

/// The body has the message of the site's rule. Its control characters must not reach a terminal.
async fn log_refusal_message(response: Response<Body>) {
    let (head, mut body) = response.into_parts();
    let content_type = head.headers.get(header::CONTENT_TYPE);
    if !content_type.is_some_and(|value| value.as_bytes().starts_with(b"text/plain")) {
        return;
    }
    let mut message = Vec::new();
    while message.len() < MAX_REFUSAL_MESSAGE_LENGTH
        && let Ok(Some(chunk)) = body.read_chunk().await
    {
        message.extend_from_slice(&chunk);
    }
    message.truncate(MAX_REFUSAL_MESSAGE_LENGTH);
    let message = String::from_utf8_lossy(&message).replace(char::is_control, " ");
    tracing::warn!("the server's message: {}", message.trim());
}

/// Prepares `text` for [`Url`], which would take a backslash in a file name for a slash.
pub fn escape_backslashes(text: &str) -> String {
    text.replace('\\', "%5C")
}

pub(crate) fn parse_server_name(url: &Url) -> Result<ServerName<'static>, Error> {
    let host = url.host_str().filter(|_| url.scheme() == "https");
    host.and_then(|host| host.trim_matches(['[', ']']).to_owned().try_into().ok())
        .ok_or_else(|| Error::InvalidUrl(format!("{url}: expected https://HOST/PATH")))
}
