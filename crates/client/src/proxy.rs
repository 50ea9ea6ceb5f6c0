//! A loopback HTTP endpoint that fetches the configured sites in digest mode.

use std::{io, net::IpAddr, sync::Arc, time::Duration};

use anyhow::ensure;
use axum::{
    Router,
    body::Body,
    extract::{ConnectInfo, Request, connect_info::Connected},
    response::{IntoResponse, Response},
    serve::IncomingStream,
};
use futures::TryStreamExt;
use http::{HeaderName, HeaderValue, Method, StatusCode, header, request::Parts, uri::Authority};
use socket2::{SockRef, Socket};
use tokio::net::TcpListener;
use url::Url;

use crate::{Client, Error, client::parse_server_name};

const FORWARDED_HEADERS: [HeaderName; 9] = [
    header::ACCEPT,
    header::IF_MATCH,
    header::IF_MODIFIED_SINCE,
    header::IF_NONE_MATCH,
    header::IF_RANGE,
    header::IF_UNMODIFIED_SINCE,
    header::RANGE,
    // The origin's resume guard depends on which client will assemble the file.
    header::USER_AGENT,
    HeaderName::from_static("want-digest"),
];
const HOP_BY_HOP_HEADERS: [&str; 4] = ["connection", "keep-alive", "transfer-encoding", "upgrade"];

/// A second descriptor of a local client's socket.
#[derive(Clone)]
struct ClientSocket(Arc<io::Result<Socket>>);

impl Connected<IncomingStream<'_, TcpListener>> for ClientSocket {
    fn connect_info(stream: IncomingStream<'_, TcpListener>) -> Self {
        drop(stream.io().set_nodelay(true));
        Self(Arc::new(SockRef::from(stream.io()).try_clone()))
    }
}

impl ClientSocket {
    /// Some clients take an orderly close for the end of the body, but none accepts a reset.
    fn reset_on_close(&self) {
        if let Ok(socket) = &*self.0 {
            drop(socket.set_linger(Some(Duration::ZERO)));
        }
    }
}

/// Serves `sites` (each `https://HOST[:PORT]`) on `listener` until the future is dropped.
///
/// A request names its site as `http://HOST/PATH` (the proxy form) or `/HOST/PATH`. Any other path
/// belongs to the first site.
pub async fn serve(listener: TcpListener, client: Client, sites: Vec<Url>) -> anyhow::Result<()> {
    let address = listener.local_addr()?;
    ensure!(
        address.ip().is_loopback(),
        "{address} is not a loopback address: the proxy's plain HTTP must not leave this machine"
    );
    for site in &sites {
        parse_server_name(site)?;
        ensure!(
            site.path() == "/",
            "site {site} has a path: expected https://HOST[:PORT]"
        );
    }
    let handler = async move |ConnectInfo(socket): ConnectInfo<ClientSocket>, request: Request| {
        if let Err(error) = &*socket.0 {
            return (StatusCode::SERVICE_UNAVAILABLE, format!("{error}\n")).into_response();
        }
        let (head, _) = request.into_parts();
        if ![Method::GET, Method::HEAD].contains(&head.method) {
            let message = "this proxy accepts only GET and HEAD, for http:// URLs\n";
            return (
                StatusCode::METHOD_NOT_ALLOWED,
                [(header::ALLOW, "GET, HEAD")],
                message,
            )
                .into_response();
        }
        let Some((url, path_prefix)) = map_request(&head, &sites) else {
            return (
                StatusCode::FORBIDDEN,
                "this proxy serves only its configured sites\n",
            )
                .into_response();
        };
        forward_request(&client, head, &url, &path_prefix, socket)
            .await
            .unwrap_or_else(|error| {
                tracing::warn!(%url, "{error}");
                create_error_response(&error)
            })
    };
    let router = Router::new().fallback(handler);
    let service = router.into_make_service_with_connect_info::<ClientSocket>();
    Ok(axum::serve(listener, service).await?)
}

/// Returns the site's URL for the request, and the prefix that was removed from its path.
fn map_request(head: &Parts, sites: &[Url]) -> Option<(Url, String)> {
    let find_site = |host: &str| {
        sites.iter().find(|site| {
            site.host_str()
                .is_some_and(|name| name.eq_ignore_ascii_case(host))
        })
    };
    let path = head.uri.path();
    let (site, prefix_length) = if let Some(host) = head.uri.host() {
        (find_site(host)?, 0)
    } else {
        // Another host name means that a web page reached this port by DNS rebinding.
        let authority = Authority::try_from(head.headers.get(header::HOST)?.as_bytes()).ok()?;
        let host = authority.host().trim_matches(['[', ']']);
        if host != "localhost"
            && !host
                .parse()
                .is_ok_and(|address: IpAddr| address.is_loopback())
        {
            return None;
        }
        let first_segment = path.split('/').nth(1)?;
        match find_site(first_segment) {
            Some(site) => (site, 1 + first_segment.len()),
            None => (sites.first()?, 0),
        }
    };
    let mut url = site.clone();
    url.set_path(&path[prefix_length..]);
    url.set_query(head.uri.query());
    Some((url, path[..prefix_length].to_owned()))
}

async fn forward_request(
    client: &Client,
    head: Parts,
    url: &Url,
    path_prefix: &str,
    socket: ClientSocket,
) -> Result<Response, Error> {
    let headers = head
        .headers
        .iter()
        .filter(|(name, _)| FORWARDED_HEADERS.contains(name));
    let headers = headers
        .map(|(name, value)| (name.clone(), value.clone()))
        .collect();
    let mut response = client.send_request(head.method, url, headers).await?;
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
    let url = url.clone();
    Ok(response.map(|body| {
        Body::from_stream(body.into_stream().inspect_err(move |error| {
            tracing::warn!(%url, "{error}");
            socket.reset_on_close();
        }))
    }))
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
