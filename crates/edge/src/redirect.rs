//! Redirects plain HTTP to HTTPS, or to the site's own plain server. It serves no content, and no
//! request reaches an origin.

use std::{convert::Infallible, sync::Arc, time::Duration};

use axum::{
    body::Body,
    response::{IntoResponse, Response},
};
use http::{Request, StatusCode, header, uri::Authority};
use hyper::{server::conn::http1, service::service_fn};
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use percent_encoding::{CONTROLS, utf8_percent_encode};
use splitkey_link::{
    Listener,
    plain_http::{PlainHttpServers, escape_request_line},
};
use tokio::{
    io::{AsyncRead, AsyncReadExt},
    sync::{Semaphore, watch},
};

use crate::client_counts::ClientCounts;

/// Further clients wait in the backlog, so that this port cannot take the descriptors of HTTPS.
const MAX_CONNECTION_COUNT: usize = 4096;
/// A client may hold this many connections for each unused one, so alone it can use 8/9 of them.
const CLIENT_SHARE_FACTOR: usize = 8;
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(10);
/// Clients of a starting edge wait in the backlog this long, so that they get the site's redirect.
const FIRST_POLL_TIMEOUT: Duration = Duration::from_secs(3);
const MAX_HEAD_LENGTH: usize = 32 << 10;

/// `https_port` is the port at which clients reach this edge's HTTPS listener.
pub(crate) async fn serve_redirects(
    listener: Listener,
    https_port: u16,
    mut servers: watch::Receiver<Option<PlainHttpServers>>,
) {
    let _ = tokio::time::timeout(FIRST_POLL_TIMEOUT, servers.changed()).await;
    let permits = Arc::new(Semaphore::new(MAX_CONNECTION_COUNT));
    let client_counts = Arc::new(Mutex::new(ClientCounts::default()));
    while let Ok(permit) = permits.clone().acquire_owned().await {
        let (mut socket, address) = tokio::select! {
            connection = listener.accept() => connection,
            () = listener.wait_for_release() => return,
        };
        let client_count = client_counts.lock().get_count(address.ip());
        if client_count > CLIENT_SHARE_FACTOR * permits.available_permits() {
            continue;
        }
        client_counts.lock().add_connection(address.ip());
        let client_counts = client_counts.clone();
        let servers = servers.clone();
        let service = service_fn(move |request| {
            let response = create_redirect(&request, https_port, servers.borrow().as_ref());
            std::future::ready(Ok::<_, Infallible>(response))
        });
        let connection = async move {
            let (mut input, output) = socket.split();
            let start = read_request_line(&mut input).await?;
            let start = escape_request_line(&start).unwrap_or(start);
            let stream = tokio::io::join(start.as_slice().chain(input), output);
            http1::Builder::new()
                .max_buf_size(MAX_HEAD_LENGTH)
                .half_close(true)
                .keep_alive(false)
                .serve_connection(TokioIo::new(stream), service)
                .await?;
            anyhow::Ok(())
        };
        tokio::spawn(async move {
            let _ = tokio::time::timeout(CONNECTION_TIMEOUT, connection).await;
            client_counts.lock().remove_connection(address.ip());
            drop(permit);
        });
    }
}

/// Reads at least up to the first control character, which ends the line or makes it invalid.
async fn read_request_line(input: &mut (impl AsyncRead + Unpin)) -> std::io::Result<Vec<u8>> {
    let mut bytes = Vec::with_capacity(1024);
    loop {
        let offset = bytes.len();
        if offset >= MAX_HEAD_LENGTH
            || input.read_buf(&mut bytes).await? == 0
            || bytes[offset..].iter().any(u8::is_ascii_control)
        {
            return Ok(bytes);
        }
    }
}

fn create_redirect<B>(
    request: &Request<B>,
    https_port: u16,
    servers: Option<&PlainHttpServers>,
) -> Response<Body> {
    let uri = request.uri();
    let authority = uri
        .authority()
        .cloned()
        .or_else(|| Authority::try_from(request.headers().get(header::HOST)?.as_bytes()).ok());
    let path_and_query = uri.path_and_query().map_or("/", |target| target.as_str());
    let Some(authority) = authority.filter(|_| path_and_query.starts_with('/')) else {
        return (
            StatusCode::BAD_REQUEST,
            "Expected a host and an absolute path.\n",
        )
            .into_response();
    };
    // A CA follows redirects, so whoever can add a file to the tree could pass `http-01`.
    if uri.path().starts_with("/.well-known/acme-challenge/") {
        return (
            StatusCode::NOT_FOUND,
            "This site does not answer http-01.\n",
        )
            .into_response();
    }
    // A redirect to HTTPS could be wrong for this host, and browsers would keep it.
    let Some(servers) = servers else {
        let message = "No origin has answered this edge yet.\n";
        let headers = [(header::RETRY_AFTER, "1")];
        return (StatusCode::SERVICE_UNAVAILABLE, headers, message).into_response();
    };
    let path_and_query = utf8_percent_encode(path_and_query, CONTROLS);
    let host = authority.host().trim_end_matches('.').to_ascii_lowercase();
    if let Some(url) = servers.get(&host) {
        // Browsers would keep a permanent redirect after the site has removed the server.
        let headers = [(header::LOCATION, format!("{url}{path_and_query}"))];
        return (StatusCode::FOUND, headers, "See the Location field.\n").into_response();
    }
    let location = match (authority.host(), https_port) {
        (host, 443) => format!("https://{host}{path_and_query}"),
        (host, port) => format!("https://{host}:{port}{path_and_query}"),
    };
    (
        StatusCode::MOVED_PERMANENTLY,
        [(header::LOCATION, location)],
        "Use HTTPS.\n",
    )
        .into_response()
}
