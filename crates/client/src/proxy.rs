//! A loopback HTTP endpoint that fetches the configured sites in digest mode.

use std::net::IpAddr;

use anyhow::ensure;
use axum::{
    Router,
    body::Body,
    extract::Request,
    response::{IntoResponse, Response},
    serve::ListenerExt,
};
use futures::TryStreamExt;
use http::{HeaderName, HeaderValue, Method, StatusCode, header, request::Parts, uri::Authority};
use tokio::net::TcpListener;
use url::Url;

use crate::{Client, Error, client::parse_server_name};

const FORWARDED_HEADERS: [HeaderName; 8] = [
    header::ACCEPT,
    header::IF_MATCH,
    header::IF_MODIFIED_SINCE,
    header::IF_NONE_MATCH,
    header::IF_RANGE,
    header::IF_UNMODIFIED_SINCE,
    header::RANGE,
    // The origin's resume guard depends on which client will assemble the file.
    header::USER_AGENT,
];
const HOP_BY_HOP_HEADERS: [&str; 4] = ["connection", "keep-alive", "transfer-encoding", "upgrade"];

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
    let handler = async move |request: Request| {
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
        forward_request(&client, head, &url, &path_prefix)
            .await
            .unwrap_or_else(|error| {
                tracing::warn!(%url, "{error}");
                create_error_response(&error)
            })
    };
    let listener = listener.tap_io(|socket| drop(socket.set_nodelay(true)));
    Ok(axum::serve(listener, Router::new().fallback(handler)).await?)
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
        Body::from_stream(
            body.into_stream()
                .inspect_err(move |error| tracing::warn!(%url, "{error}")),
        )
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
