//! A plain HTTP endpoint that fetches the configured sites in digest mode.

mod activity;
mod connection_limits;
mod freshness;
mod options;
mod pipeline;
mod range_read_ahead;

use std::{
    convert::Infallible,
    io,
    net::Shutdown,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use axum::{
    body::Body,
    response::{IntoResponse, Response},
    serve::Listener,
};
use futures::{FutureExt, StreamExt, TryStreamExt, stream::FuturesUnordered};
use http::{
    HeaderMap, HeaderName, HeaderValue, Method, StatusCode, Version, header, request::Parts,
    uri::Authority,
};
use http_body_util::BodyExt;
use hyper::{server::conn::http1, service::service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use parking_lot::Mutex;
use socket2::{SockRef, TcpKeepalive};
use splitkey_http_clients::{
    PROVISIONAL_ETAG_SUFFIX, WGET_FIELD, format_wget_report, is_intermediary_field,
    is_placeholder_etag,
};
use tokio::{
    net::{TcpListener, TcpStream},
    sync::{Semaphore, mpsc},
    time::MissedTickBehavior,
};
use url::Url;

pub use self::options::ProxyOptions;
use self::{
    activity::{ActivityMonitor, RequestState, wait_for_delivery},
    connection_limits::ConnectionLimits,
    pipeline::{MAX_PIPELINE_DEPTH, Pipeline, StartedRequest, read_requests},
};
use crate::{Client, Error, session::SiteRequest};

const FORWARDED_HEADERS: [HeaderName; 11] = [
    header::ACCEPT,
    header::IF_MATCH,
    header::IF_MODIFIED_SINCE,
    header::IF_NONE_MATCH,
    header::IF_RANGE,
    header::IF_UNMODIFIED_SINCE,
    header::RANGE,
    // The origin's resume guard depends on which client will assemble the file.
    header::USER_AGENT,
    header::VIA,
    HeaderName::from_static("sec-fetch-mode"),
    HeaderName::from_static("want-digest"),
];
const HOP_BY_HOP_HEADERS: [&str; 4] = ["connection", "keep-alive", "transfer-encoding", "upgrade"];
/// Holds the heads of the requests that have been started and wait for their turn.
const HEAD_BUFFER_SIZE: usize = 64 << 10;
/// With the default of several MiB, a slow client would stop the reads from the edge for longer than
/// the edge's timeout.
const MAX_UNSENT_LENGTH: u32 = 64 << 10;
/// A connection without a response in progress must send a request head in this time.
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);
/// While connections wait, open ones are considered for eviction this often.
const EVICTION_INTERVAL: Duration = Duration::from_millis(100);
/// Detects a vanished machine while the proxy has nothing to send to it.
const KEEPALIVE_TIME: Duration = Duration::from_secs(60);
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(10);

/// Serves `sites` (each `https://HOST[:PORT]`) on `listener` until the future is dropped.
///
/// A request names its site as `http://HOST/PATH` (the proxy form) or, if there are several sites, as
/// `/HOST/PATH`. Any other path belongs to the first site.
pub async fn serve(listener: TcpListener, client: Client, sites: Vec<Url>) -> anyhow::Result<()> {
    serve_with_options(listener, client, ProxyOptions::new(sites)).await
}

/// Like [`serve`], and can admit other machines.
pub async fn serve_with_options(
    mut listener: TcpListener,
    client: Client,
    options: ProxyOptions,
) -> anyhow::Result<()> {
    options.validate(listener.local_addr()?)?;
    let mut limits = ConnectionLimits::new(&options);
    let early_start_permits = Arc::new(Semaphore::new(options.max_connections.into()));
    let options = Arc::new(options);
    let mut tasks = FuturesUnordered::new();
    let mut eviction_timer = tokio::time::interval(EVICTION_INTERVAL);
    eviction_timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        tokio::select! {
            (socket, address) = Listener::accept(&mut listener), if limits.can_accept() => {
                if !options.allows_client(address.ip()) {
                    tracing::warn!("refused {address}, which is not in `allowed_networks`");
                } else if !limits.add_connection(address.ip(), socket) {
                    tracing::warn!("refused {address}, which has twice `max_connections` open or waiting");
                }
            }
            Some(id) = tasks.next() => limits.remove_connection(id),
            _ = eviction_timer.tick(), if limits.has_waiting_connections() => {
                limits.select_evictions().into_iter().for_each(ActivityMonitor::request_eviction);
            }
        }
        while let Some((id, socket, monitor)) = limits.admit_connection() {
            let pipeline = Pipeline::new(client.clone(), early_start_permits.clone());
            let options = options.clone();
            let task = tokio::spawn(async move {
                if let Err(error) = serve_connection(socket, pipeline, &options, &monitor).await {
                    tracing::warn!("reset a connection from {}: {error}", id.address);
                }
            });
            tasks.push(task.map(move |_| id));
        }
    }
}

fn configure_socket(socket: SockRef) -> io::Result<()> {
    socket.set_tcp_nodelay(true)?;
    let keepalive = TcpKeepalive::new().with_time(KEEPALIVE_TIME);
    socket.set_tcp_keepalive(&keepalive.with_interval(KEEPALIVE_INTERVAL))?;
    socket.set_tcp_notsent_lowat(MAX_UNSENT_LENGTH)?;
    // Some clients take an orderly close for the end of the body, but none accepts a reset. With
    // this option the kernel sends one even if the process is killed.
    socket.set_linger(Some(Duration::ZERO))
}

async fn serve_connection(
    mut socket: TcpStream,
    pipeline: Pipeline,
    options: &ProxyOptions,
    monitor: &ActivityMonitor,
) -> io::Result<()> {
    configure_socket(SockRef::from(&socket))?;
    let (input, output) = socket.split();
    let socket = input.as_ref();
    let input = create_reader(socket);
    let (head_writer, head_reader) = tokio::io::duplex(HEAD_BUFFER_SIZE);
    let (sender, started_requests) = mpsc::channel(MAX_PIPELINE_DEPTH);
    let mut started_user_agent = None;
    let mut request_count = 0;
    let reading = read_requests(input, head_writer, sender, |head| {
        let (request, _) = create_site_request(head, options, &mut started_user_agent).ok()?;
        request_count += 1;
        Some(pipeline.start_request(request, request_count - 1))
    });
    let started_requests = Mutex::new(started_requests);
    let user_agent = Mutex::new(None);
    // Each response holds a reference until its body is dropped.
    let (response_counter, is_used) = (Arc::new(()), AtomicBool::new(false));
    let service = service_fn(|request: http::Request<_>| {
        is_used.store(true, Ordering::Relaxed);
        let response_guard = response_counter.clone();
        let started = started_requests.lock().try_recv().ok().flatten();
        let (head, _) = request.into_parts();
        // `read_requests` adds `TE`, except after a request with a body.
        let has_etag_trailer = needs_etag_trailer(&head)
            && head.version == Version::HTTP_11
            && head.headers.contains_key(header::TE);
        let has_placeholder_tag = has_placeholder_tag(&head);
        let request = create_site_request(&head, options, &mut user_agent.lock());
        let response = handle_request(request, started, &pipeline);
        async move {
            let response = match has_placeholder_tag {
                true => defer_etag(response.await, has_etag_trailer),
                false => response.await,
            };
            // Unlike the other adapters, `map_err` keeps the body's length.
            let hold_guard = move |error| {
                let _ = &response_guard;
                error
            };
            Ok::<_, Infallible>(response.map(|body| body.map_err(hold_guard)))
        }
    });
    let get_request_state = || {
        if Arc::strong_count(&response_counter) > 1 || !started_requests.lock().is_empty() {
            RequestState::InProgress
        } else if is_used.load(Ordering::Relaxed) {
            RequestState::Answered
        } else {
            RequestState::Unused
        }
    };
    let stream = TokioIo::new(tokio::io::join(head_reader, output));
    let mut serving = pin!(
        http1::Builder::new()
            .half_close(true)
            .timer(TokioTimer::new())
            .header_read_timeout(IDLE_TIMEOUT)
            .serve_connection(stream, service)
    );
    let mut reading = pin!(reading.fuse());
    loop {
        tokio::select! {
            result = &mut serving => match result {
                Err(error) if !error.is_parse() && !error.is_timeout() => return Ok(()),
                _ => break,
            },
            result = &mut reading => if result.is_err() {
                return Ok(());
            },
            result = monitor.wait_for_eviction(socket, get_request_state) => {
                result?;
                serving.as_mut().graceful_shutdown();
            }
        }
    }
    SockRef::from(socket).set_linger(None)?;
    // This fails only if the connection has ended.
    let _ = SockRef::from(socket).shutdown(Shutdown::Write);
    tokio::select! {
        () = wait_for_delivery(socket) => Ok(()),
        result = monitor.wait_for_eviction(socket, || RequestState::InProgress) => {
            SockRef::from(socket).set_linger(Some(Duration::ZERO))?;
            result
        }
    }
}

/// Reads through a shared reference, so that the socket can be observed meanwhile.
fn create_reader(socket: &TcpStream) -> impl tokio::io::AsyncRead + Unpin {
    let chunks = futures::stream::poll_fn(move |context| {
        loop {
            std::task::ready!(socket.poll_read_ready(context))?;
            let mut chunk = bytes::BytesMut::with_capacity(4096);
            return std::task::Poll::Ready(match socket.try_read_buf(&mut chunk) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => continue,
                Ok(0) => None,
                result => Some(result.map(|_| chunk)),
            });
        }
    });
    tokio_util::io::StreamReader::new(chunks)
}

/// Whether this is `curl --etag-compare` without the tag of a complete download.
fn has_placeholder_tag(head: &Parts) -> bool {
    head.method == Method::GET
        && (head.headers.get(header::IF_NONE_MATCH))
            .is_some_and(|value| is_placeholder_etag(value.as_bytes()))
}

/// Also requires that no intermediary may drop the trailer.
fn needs_etag_trailer(head: &Parts) -> bool {
    has_placeholder_tag(head)
        && !(head.headers.keys()).any(|name| is_intermediary_field(name.as_str()))
}

/// curl saves the tag as soon as it arrives, so a truncated response must not have it.
fn defer_etag(mut response: Response, has_trailer: bool) -> Response {
    if !response.status().is_success() {
        return response;
    }
    let headers = response.headers_mut();
    let Some(etag) = headers.remove(header::ETAG) else {
        return response;
    };
    if !has_trailer {
        let provisional = (etag.as_bytes().strip_suffix(b"\"")).and_then(|start| {
            HeaderValue::try_from([start, PROVISIONAL_ETAG_SUFFIX].concat()).ok()
        });
        headers.extend(provisional.map(|value| (header::ETAG, value)));
        headers.append(header::CACHE_CONTROL, HeaderValue::from_static("private"));
        headers.append(header::VARY, HeaderValue::from_static("If-None-Match"));
        return response;
    }
    headers.remove(header::CONTENT_LENGTH);
    headers.insert(header::TRAILER, header::ETAG.into());
    let trailer = HeaderMap::from_iter([(header::ETAG, etag)]);
    response.map(|body| Body::new(body.with_trailers(async { Some(Ok(trailer)) })))
}

/// Also returns the prefix that was removed from the path. `user_agent` is that of the connection's
/// previous request.
fn create_site_request(
    head: &Parts,
    options: &ProxyOptions,
    user_agent: &mut Option<HeaderValue>,
) -> Result<(SiteRequest, String), Box<Response>> {
    if ![Method::GET, Method::HEAD].contains(&head.method) {
        let message = "this proxy accepts only GET and HEAD, for http:// URLs\n";
        let headers = [(header::ALLOW, "GET, HEAD")];
        return Err((StatusCode::METHOD_NOT_ALLOWED, headers, message)
            .into_response()
            .into());
    }
    let (site, path_prefix) = map_request(head, options).ok_or_else(|| {
        let message =
            "this proxy serves only its configured `sites`, at its addresses and `host_names`\n";
        (StatusCode::FORBIDDEN, message).into_response()
    })?;
    let path = &head.uri.path()[path_prefix.len()..];
    let query = (head.uri.query()).map_or_else(String::new, |query| format!("?{query}"));
    if path.is_empty() {
        // Relative links of `/HOST` would lead into the first site.
        let headers = [(header::LOCATION, format!("{path_prefix}/{query}"))];
        return Err((StatusCode::MOVED_PERMANENTLY, headers)
            .into_response()
            .into());
    }
    let mut headers: HeaderMap = (head.headers.iter())
        .filter(|(name, _)| FORWARDED_HEADERS.contains(name))
        .map(|(name, value)| (name.clone(), value.clone()))
        .collect();
    let fields = Vec::from_iter(head.headers.iter().map(|(name, value)| httparse::Header {
        name: name.as_str(),
        value: value.as_bytes(),
    }));
    if let Some(report) = format_wget_report(&fields) {
        let value = HeaderValue::try_from(report).expect("the words are ASCII");
        headers.insert(WGET_FIELD, value);
    }
    // libtorrent sends only `Host` and `Range` after a connection's first request. The site
    // remembers its exemption by connection, but each request may take another session.
    if head.headers.len() == 2 && headers.len() == 1 && headers.contains_key(header::RANGE) {
        headers.extend(user_agent.clone().map(|value| (header::USER_AGENT, value)));
    } else {
        *user_agent = headers.get(header::USER_AGENT).cloned();
    }
    let mut url = site.clone();
    url.set_path(path);
    url.set_query(head.uri.query());
    let request = SiteRequest {
        method: head.method.clone(),
        url,
        target: format!("{path}{query}"),
        headers,
        uses_configured_edges: true,
    };
    Ok((request, path_prefix.into()))
}

/// Returns the request's site, and the prefix of its path that names it.
fn map_request<'a>(head: &'a Parts, options: &'a ProxyOptions) -> Option<(&'a Url, &'a str)> {
    let (path, sites) = (head.uri.path(), &options.sites);
    let (site, prefix_length) = if let Some(authority) = head.uri.authority() {
        (find_site(sites, authority.as_str())?, 0)
    } else {
        let authority = Authority::try_from(head.headers.get(header::HOST)?.as_bytes()).ok()?;
        if !options.is_own_host(authority.host()) {
            return None;
        }
        let first_segment = path.split('/').nth(1)?;
        match find_site(sites, first_segment).filter(|_| sites.len() > 1) {
            Some(site) => (site, 1 + first_segment.len()),
            None => (sites.first()?, 0),
        }
    };
    Some((site, &path[..prefix_length]))
}

/// `authority` is `HOST` or `HOST:PORT`. Without a port, or with that of `http://`, it names the host's
/// site on port 443, or else its first one.
fn find_site<'a>(sites: &'a [Url], authority: &str) -> Option<&'a Url> {
    let host = authority.strip_suffix(":80").unwrap_or(authority);
    (sites.iter())
        .filter_map(|site| {
            let name = site.host_str()?;
            let is_exact =
                format!("{name}:{}", site.port_or_known_default()?).eq_ignore_ascii_case(authority);
            (is_exact || name.eq_ignore_ascii_case(host)).then_some((site, is_exact))
        })
        .min_by_key(|(site, is_exact)| (!is_exact, site.port().is_some()))
        .map(|(site, _)| site)
}

async fn handle_request(
    request: Result<(SiteRequest, String), Box<Response>>,
    started: Option<StartedRequest>,
    pipeline: &Pipeline,
) -> Response {
    let (request, path_prefix) = match request {
        Ok(request) => request,
        Err(response) => return *response,
    };
    let url = request.url.clone();
    let mut response = match pipeline.finish_request(started, request).await {
        Ok(response) => response,
        Err(error) => {
            tracing::warn!(%url, "{error}");
            return create_error_response(&error);
        }
    };
    let headers = response.headers_mut();
    for name in HOP_BY_HOP_HEADERS {
        headers.remove(name);
    }
    if let Some(location) = headers.get_mut(header::LOCATION)
        && location.as_bytes().starts_with(b"/")
        && let Ok(prefixed) =
            HeaderValue::from_bytes(&[path_prefix.as_bytes(), location.as_bytes()].concat())
    {
        *location = prefixed;
    }
    response.map(|body| {
        Body::from_stream(body.inspect_err(move |error| tracing::warn!(%url, "{error}")))
    })
}

fn create_error_response(error: &Error) -> Response {
    let message = format!("{error}\n");
    match *error {
        Error::Refused {
            status,
            retry_after,
        } => {
            let headers = retry_after.map(|delay| [(header::RETRY_AFTER, delay.as_secs())]);
            (status, headers, message).into_response()
        }
        Error::InvalidUrl(_) => (StatusCode::BAD_REQUEST, message).into_response(),
        _ => (StatusCode::BAD_GATEWAY, message).into_response(),
    }
}
