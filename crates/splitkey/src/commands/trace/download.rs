//! One timed download, with the TLS offer of a stock OpenSSL client.

use std::{
    net::SocketAddr,
    pin::Pin,
    time::{Duration, Instant},
};

use anyhow::Context;
use axum::body::Body;
use http::{
    HeaderMap, Method, Request, StatusCode,
    header::{HOST, RANGE, USER_AGENT},
};
use http_body_util::BodyExt;
use hyper_util::rt::TokioIo;
use openssl::{
    ssl::{SslConnector, SslMethod, SslVerifyMode},
    x509::{X509, store::X509StoreBuilder},
};
use splitkey_client::{Url, load_trusted_certificates};
use splitkey_link::digest::BLOB_ALPN;
use tokio::{net::TcpStream, time::timeout};
use tokio_openssl::SslStream;
use tokio_util::task::AbortOnDropHandle;

use super::Arguments;

/// The metrics of a response's `Server-Timing` fields. Unknown and malformed ones are ignored.
#[derive(Default)]
pub(super) struct ServerTiming(String);

impl ServerTiming {
    pub fn from_headers(headers: &HeaderMap) -> Self {
        let values = headers.get_all("server-timing").iter();
        Self(Vec::from_iter(values.filter_map(|value| value.to_str().ok())).join(","))
    }

    fn get_parameter(&self, metric: &str, parameter: &str) -> Option<&str> {
        let prefix = format!("{metric};{parameter}=");
        (self.0.split(',')).find_map(|entry| entry.trim().strip_prefix(&prefix))
    }

    pub fn get_description(&self, metric: &str) -> Option<String> {
        self.get_parameter(metric, "desc").map(String::from)
    }

    pub fn get_seconds(&self, metric: &str) -> Option<f64> {
        let milliseconds: f64 = self.get_parameter(metric, "dur")?.parse().ok()?;
        (milliseconds.is_finite() && milliseconds >= 0.0).then_some(milliseconds / 1e3)
    }
}

pub(super) struct Download {
    pub connect: Duration,
    pub handshake: Duration,
    /// Of [`Downloader::time_edge_handshake`], at the same time as `handshake`.
    pub edge_handshake: Option<Duration>,
    pub protocol: &'static str,
    pub cipher_suite: &'static str,
    /// From the request to the response's head.
    pub head: Duration,
    /// From the head to the body's first byte.
    pub first_byte: Duration,
    /// From the head to the body's end.
    pub body: Duration,
    pub body_length: u64,
    pub body_error: Option<anyhow::Error>,
    pub status: StatusCode,
    pub location: Option<String>,
    /// The start of the body of an error.
    pub message: Option<String>,
    pub timing: ServerTiming,
    /// Of a further request on the connection. It describes the body of the first.
    pub next_timing: ServerTiming,
}

impl Download {
    pub fn is_complete_success(&self) -> bool {
        self.status.is_success() && self.body_error.is_none()
    }
}

pub(super) struct Downloader {
    connector: SslConnector,
    url: Url,
    max_length: u64,
    stall_timeout: Duration,
}

impl Downloader {
    const MAX_MESSAGE_LENGTH: usize = 300;

    pub fn new(arguments: &Arguments) -> anyhow::Result<Self> {
        let mut store = X509StoreBuilder::new()?;
        for certificate in load_trusted_certificates(arguments.cacert.as_deref())? {
            store.add_cert(X509::from_der(&certificate)?)?;
        }
        let mut builder = SslConnector::builder(SslMethod::tls_client())?;
        builder.set_cert_store(store.build());
        Ok(Self {
            connector: builder.build(),
            url: arguments.url.clone(),
            max_length: arguments.max_size.0,
            stall_timeout: arguments.stall_timeout.into(),
        })
    }

    /// Returns the result of `future` and its duration. An error names `step`.
    async fn time_step<T, E: Into<anyhow::Error>>(
        &self,
        step: &str,
        future: impl Future<Output = Result<T, E>>,
    ) -> anyhow::Result<(T, Duration)> {
        let start_time = Instant::now();
        let result = (timeout(self.stall_timeout, future).await)
            .map_err(|_| anyhow::anyhow!("no progress"))
            .and_then(|result| result.map_err(Into::into));
        let duration = start_time.elapsed();
        let value = result.with_context(|| format!("{step} failed after {duration:.1?}"))?;
        Ok((value, duration))
    }

    fn create_request(&self, method: Method) -> http::Result<Request<Body>> {
        let url = &self.url;
        let query = url.query().map_or(String::new(), |text| format!("?{text}"));
        let port = url.port().map_or(String::new(), |port| format!(":{port}"));
        Request::builder()
            .method(method)
            .uri(format!("{}{query}", url.path()))
            .header(HOST, url.host_str().unwrap_or_default().to_owned() + &port)
            .header(USER_AGENT, "splitkey-trace")
            .header(RANGE, format!("bytes=0-{}", self.max_length - 1))
            .header("splitkey-trace", "1")
            .body(Body::empty())
    }

    /// Returns the duration of a digest-mode handshake, which the edge answers without an origin. No
    /// request follows, so the edge's key needs no verification.
    pub async fn time_edge_handshake(&self, address: SocketAddr) -> anyhow::Result<Duration> {
        let (socket, _) = self
            .time_step("connect", TcpStream::connect(address))
            .await?;
        socket.set_nodelay(true)?;
        let mut session = self.connector.configure()?.into_ssl("edge")?;
        session.set_verify(SslVerifyMode::NONE);
        session.set_alpn_protos(&[&[BLOB_ALPN.len() as u8], BLOB_ALPN.as_bytes()].concat())?;
        let mut stream = SslStream::new(session, socket)?;
        let handshake = Pin::new(&mut stream).connect();
        let ((), duration) = self.time_step("handshake", handshake).await?;
        let protocol = stream.ssl().selected_alpn_protocol();
        anyhow::ensure!(
            protocol == Some(BLOB_ALPN.as_bytes()),
            "{address} is not an edge"
        );
        Ok(duration)
    }

    /// Fails if no head arrives.
    pub async fn download(&self, address: SocketAddr) -> anyhow::Result<Download> {
        let step = format!("the connection to {address}");
        let (socket, connect) = self.time_step(&step, TcpStream::connect(address)).await?;
        socket.set_nodelay(true)?;
        let host = self.url.host_str().unwrap_or_default();
        let session = (self.connector.configure()?).into_ssl(host.trim_matches(['[', ']']))?;
        let mut stream = SslStream::new(session, socket)?;
        let step = format!(
            "{address} accepted the connection in {connect:.1?}, but the TLS handshake with an origin"
        );
        let ((), handshake) = (self.time_step(&step, Pin::new(&mut stream).connect())).await?;
        let protocol = stream.ssl().version_str();
        let cipher_suite = (stream.ssl().current_cipher()).map_or("", |cipher| cipher.name());
        let (mut sender, connection) =
            hyper::client::conn::http1::handshake(TokioIo::new(stream)).await?;
        let _connection = AbortOnDropHandle::new(tokio::spawn(connection));
        let step = format!("the handshake through {address} took {handshake:.1?}, but the request");
        let request = sender.send_request(self.create_request(Method::GET)?);
        let (mut response, head) = self.time_step(&step, request).await?;
        let head_time = Instant::now();
        let (mut first_byte, mut body_length, mut body_error) = (None, 0, None);
        let mut message = Vec::new();
        // A listing ignores `Range`.
        while body_length <= self.max_length {
            let frame = async { response.frame().await.transpose() };
            match self.time_step("reading the body", frame).await {
                Ok((Some(frame), _)) => {
                    let data = frame.into_data().unwrap_or_default();
                    first_byte.get_or_insert_with(|| head_time.elapsed());
                    body_length += data.len() as u64;
                    message.extend(data.iter().take(Self::MAX_MESSAGE_LENGTH - message.len()));
                }
                Ok((None, _)) => break,
                Err(error) => {
                    body_error = Some(error);
                    break;
                }
            }
        }
        let body = head_time.elapsed();
        let mut next_timing = ServerTiming::default();
        if body_error.is_none() && body_length <= self.max_length {
            let request = self.create_request(Method::OPTIONS)?;
            let exchange = async {
                sender.ready().await?;
                sender.send_request(request).await
            };
            if let Ok(Ok(response)) = timeout(self.stall_timeout, exchange).await {
                next_timing = ServerTiming::from_headers(response.headers());
            }
        }
        let (status, headers) = (response.status(), response.headers());
        let message = String::from_utf8_lossy(&message).replace(char::is_control, " ");
        Ok(Download {
            connect,
            handshake,
            edge_handshake: None,
            protocol,
            cipher_suite,
            head,
            first_byte: first_byte.unwrap_or(body),
            body,
            body_length,
            body_error,
            status,
            location: (headers.get("location"))
                .and_then(|value| Some(value.to_str().ok()?.to_owned())),
            message: (status.as_u16() >= 400).then(|| message.trim().to_owned()),
            timing: ServerTiming::from_headers(headers),
            next_timing,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn server_timing_ignores_foreign_and_invalid_metrics() {
        let timing = ServerTiming(
            "origin;desc=o-1, link;dur=12.5,cache;desc=\"a, b\", barrier;dur=NaN, lookup;dur=-1, ;;="
                .into(),
        );
        assert_eq!(timing.get_description("origin").as_deref(), Some("o-1"));
        assert_eq!(timing.get_seconds("link"), Some(0.0125));
        for metric in ["barrier", "lookup", "admission", "origin"] {
            assert_eq!(timing.get_seconds(metric), None, "{metric}");
        }
    }
}
