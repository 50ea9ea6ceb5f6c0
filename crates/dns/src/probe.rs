//! A download through one edge in split mode, as an unmodified client makes it.

use std::{
    io,
    net::SocketAddr,
    pin::Pin,
    sync::{
        LazyLock,
        atomic::{AtomicBool, Ordering},
    },
    time::{Duration, Instant},
};

use anyhow::{Context, ensure};
use axum::body::Body;
use http::{Request, StatusCode, header::HOST, uri::PathAndQuery};
use http_body_util::BodyExt;
use hyper_util::rt::TokioIo;
use openssl::{
    ssl::{self, SslConnector, SslMethod, SslOptions, SslVersion},
    x509::{X509, store::X509StoreBuilder},
};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use splitkey_admin_api::{
    evidence::{PROBE_FIELD, ProbeToken},
    slow_edges::SlowCause,
};
use tokio::{net::TcpStream, time::timeout};
use tokio_openssl::SslStream;

use crate::{
    HealthConfig,
    health::ProbeError,
    verdicts::{Test, TestResult},
};

/// Allows for three round trips between the edge and a distant origin.
const PROBE_TIMEOUT: Duration = Duration::from_secs(3);
const X509_V_ERR_CERT_HAS_EXPIRED: i32 = 10;
/// Part of the body of a 503 from an origin without a quorum.
const NO_QUORUM_REASON: &[u8] = b"(no_quorum)";
const MAX_BODY_LENGTH: u64 = 256 << 10;
/// A test download that takes longer is inconclusive, unless it has stalled.
const TEST_TIMEOUT: Duration = Duration::from_secs(60);
const STALL_TIMEOUT: Duration = Duration::from_secs(10);
/// A test's body is slow if it takes longer than the sum of this time, its length at that rate, and
/// one round trip for each such window, which is what TCP keeps in flight at 0.3% loss.
const TEST_MARGIN: Duration = Duration::from_millis(500);
const MIN_TEST_BYTES_PER_SECOND: f64 = 1.25e6;
const MIN_WINDOW_LENGTH: f64 = 32e3;
const SPLIT_CIPHERS: &str = "ECDHE-ECDSA-AES128-SHA256:ECDHE-RSA-AES128-SHA256";
/// A sample's path is as a client sent it. An HTTP client would cut it at `#`, or refuse other characters
/// that an origin accepts, and so test another file or none. Escaped, it decodes to the same path.
const PATH_ESCAPES: &AsciiSet = &NON_ALPHANUMERIC
    .remove(b'%')
    .remove(b'/')
    .remove(b'-')
    .remove(b'.')
    .remove(b'_');

pub(crate) static PROBE_TOKEN: LazyLock<ProbeToken> = LazyLock::new(rand::random);

/// A request, and how far its response has come.
struct Download<'a> {
    host: &'a str,
    path: &'a str,
    max_length: u64,
    /// The duration of the TCP handshake.
    round_trip: Option<Duration>,
    status: Option<StatusCode>,
    body_duration: Duration,
    received_length: u64,
    /// See [`ProbeError::OriginUnusable`].
    is_origin_unusable: bool,
}

impl<'a> Download<'a> {
    fn new(host: &'a str, path: &'a str, max_length: u64) -> Self {
        Self {
            host,
            path,
            max_length,
            round_trip: None,
            status: None,
            body_duration: Duration::ZERO,
            received_length: 0,
            is_origin_unusable: false,
        }
    }

    fn detect_slowness(&self) -> Option<SlowCause> {
        let length = self.received_length as f64;
        let max_duration = TEST_MARGIN
            + Duration::from_secs_f64(length / MIN_TEST_BYTES_PER_SECOND)
            + self.round_trip?.mul_f64(length / MIN_WINDOW_LENGTH);
        (self.body_duration > max_duration).then(|| SlowCause::TestDownload {
            bytes_per_second: (length / self.body_duration.as_secs_f64()) as u32,
        })
    }
}

pub(crate) struct Prober {
    connector: SslConnector,
    hostname: String,
    path: PathAndQuery,
    is_path_missing: AtomicBool,
}

impl Prober {
    pub fn new(config: &HealthConfig, hostname: &str) -> anyhow::Result<Self> {
        let mut store = X509StoreBuilder::new()?;
        for certificate in
            splitkey_client::load_trusted_certificates(config.ca_certificate.as_deref())
                .context("key `health.ca_certificate`")?
        {
            store.add_cert(X509::from_der(&certificate)?)?;
        }
        let mut builder = SslConnector::builder(SslMethod::tls_client())?;
        builder.set_cert_store(store.build());
        builder.set_max_proto_version(Some(SslVersion::TLS1_2))?;
        builder.set_cipher_list(SPLIT_CIPHERS)?;
        // SSL_OP_IGNORE_UNEXPECTED_EOF: a closed socket is no corruption. HTTP detects truncation.
        builder.set_options(SslOptions::from_bits_retain(1 << 7));
        ensure!(
            config.path.starts_with('/'),
            "key `health.path`: {:?} does not start with a slash",
            config.path
        );
        Ok(Self {
            connector: builder.build(),
            hostname: hostname.trim_end_matches('.').to_owned(),
            path: config.path.parse().context("key `health.path`")?,
            is_path_missing: AtomicBool::new(false),
        })
    }

    /// Any authentic response but a 503 passes.
    pub async fn probe_edge(&self, address: SocketAddr) -> Result<(), ProbeError> {
        let mut download = Download::new(&self.hostname, self.path.as_str(), MAX_BODY_LENGTH);
        let start_time = Instant::now();
        let result = timeout(PROBE_TIMEOUT, self.download(address, &mut download)).await;
        let status = result
            .with_context(|| format!("no complete response within {PROBE_TIMEOUT:?}"))
            .flatten()
            .map_err(|error| match classify_error(error) {
                ProbeError::Unavailable(error) if download.round_trip.is_none() => {
                    ProbeError::Unreachable(error, start_time)
                }
                error => error,
            })?;
        if status == StatusCode::SERVICE_UNAVAILABLE {
            return Err(match download.is_origin_unusable {
                true => ProbeError::OriginUnusable,
                false => ProbeError::OriginUnavailable,
            });
        }
        let is_missing = status == StatusCode::NOT_FOUND;
        if !self.is_path_missing.swap(is_missing, Ordering::Relaxed) && is_missing {
            tracing::warn!(
                "health.path {} is not published, so probes do not test the edges' caches",
                self.path
            );
        }
        Ok(())
    }

    pub async fn run_test_download(&self, address: SocketAddr, test: &Test) -> TestResult {
        let host = Some(&test.file.host).filter(|host| !host.is_empty());
        let path = utf8_percent_encode(&test.file.path, PATH_ESCAPES).to_string();
        let mut download = Download::new(host.unwrap_or(&self.hostname), &path, test.length);
        let result = timeout(TEST_TIMEOUT, self.download(address, &mut download)).await;
        let Download {
            status,
            received_length,
            ..
        } = download;
        match (status, result) {
            (Some(StatusCode::OK), Ok(Ok(_))) => {
                (download.detect_slowness()).map_or(TestResult::Passed, TestResult::Slow)
            }
            (Some(StatusCode::OK), Ok(Err(error))) => {
                TestResult::Failed(format!("after {received_length} bytes: {error:#}"))
            }
            _ => TestResult::Inconclusive,
        }
    }

    async fn download(
        &self,
        address: SocketAddr,
        download: &mut Download<'_>,
    ) -> anyhow::Result<StatusCode> {
        let start_time = Instant::now();
        let socket = TcpStream::connect(address).await?;
        download.round_trip = Some(start_time.elapsed());
        socket.set_nodelay(true)?;
        let mut stream = SslStream::new(
            self.connector.configure()?.into_ssl(&self.hostname)?,
            socket,
        )?;
        let handshake_result = Pin::new(&mut stream).connect().await;
        // The library checks the dates last, so this is the site's certificate and no fault of the edge.
        if stream.ssl().verify_result().as_raw() == X509_V_ERR_CERT_HAS_EXPIRED {
            tracing::warn!(%address, "a probe got an expired certificate of the site");
            download.is_origin_unusable = true;
            return Ok(StatusCode::SERVICE_UNAVAILABLE);
        }
        handshake_result?;
        let (mut sender, connection) =
            hyper::client::conn::http1::handshake(TokioIo::new(stream)).await?;
        let request = Request::get(download.path)
            .header(HOST, download.host)
            .header(PROBE_FIELD, format!("{:032x}", *PROBE_TOKEN))
            .header("user-agent", "splitkey-dns");
        let exchange = async move {
            let mut response = sender.send_request(request.body(Body::empty())?).await?;
            download.status = Some(response.status());
            let head_time = Instant::now();
            while download.received_length < download.max_length
                && let Some(frame) = (timeout(STALL_TIMEOUT, response.frame()).await)
                    .with_context(|| format!("no data for {STALL_TIMEOUT:?}"))?
            {
                let data = frame?.into_data().unwrap_or_default();
                download.received_length += data.len() as u64;
                // The body of a refusal is one record.
                download.is_origin_unusable |= response.status() == StatusCode::SERVICE_UNAVAILABLE
                    && (data.windows(NO_QUORUM_REASON.len())).any(|text| text == NO_QUORUM_REASON);
            }
            download.body_duration = head_time.elapsed();
            Ok(response.status())
        };
        // A body reports some errors without their cause, which the connection's result has.
        match tokio::join!(exchange, connection) {
            // After a reset, the library fails the shutdown with the error code of a corrupt record.
            (Err(_), Err(cause)) if !cause.is_shutdown() => Err(cause.into()),
            (result, _) => result,
        }
    }
}

fn classify_error(error: anyhow::Error) -> ProbeError {
    let tls_error = error.chain().find_map(|cause| {
        cause
            .downcast_ref::<ssl::Error>()
            .or_else(|| cause.downcast_ref::<io::Error>()?.get_ref()?.downcast_ref())
    });
    let connect_error = error.downcast_ref::<io::Error>();
    match (
        tls_error.map(ssl::Error::code),
        connect_error.map(io::Error::kind),
    ) {
        (Some(ssl::ErrorCode::SSL), _) => ProbeError::Corrupt(error),
        (Some(ssl::ErrorCode::SYSCALL), _) | (_, Some(io::ErrorKind::ConnectionReset)) => {
            ProbeError::Refused(error)
        }
        _ => ProbeError::Unavailable(error),
    }
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn reset_is_a_refusal_and_a_closed_port_is_not() {
        let config = HealthConfig {
            path: "/".into(),
            ca_certificate: None,
        };
        let prober = Prober::new(&config, "localhost").unwrap();
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        for waits_for_hello in [false, true] {
            let reset_client = async {
                let (socket, _) = listener.accept().await.unwrap();
                socket.set_zero_linger().unwrap();
                if waits_for_hello {
                    socket.readable().await.unwrap();
                }
            };
            let (result, ()) = tokio::join!(prober.probe_edge(address), reset_client);
            assert!(matches!(result, Err(ProbeError::Refused(_))));
        }
        drop(listener);
        assert!(matches!(
            prober.probe_edge(address).await,
            Err(ProbeError::Unreachable(..))
        ));
    }
}
