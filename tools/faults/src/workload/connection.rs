//! Sends requests and describes what comes back. Judging it is left to the checker.

use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::time::{Duration, UNIX_EPOCH};

use anyhow::Result;
use openssl::ssl::{ErrorCode, SslContext, SslStream};
use splitkey_checker::history::{
    Body, ClientKind, Condition, Failure, Listing, Request, Response, Session,
};
use splitkey_harness::read_head;
use splitkey_harness::{content::Verifier, http::format_request, tls::create_session};

use super::Site;
use super::administrator::VERSION_HEADER;
use super::multipart::parse_multipart;
use super::tree::get_content_name;
use crate::recorder::Recorder;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// Longer than a fault, so that the answers of a resumed or reconnected node are recorded.
const READ_TIMEOUT: Duration = Duration::from_secs(20);

enum Stream {
    Plain(TcpStream),
    Tls(SslStream<TcpStream>),
}

impl Read for Stream {
    /// Returns 0 only for `close_notify`; any other end of the stream is an error.
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        match self {
            Self::Plain(socket) => match socket.read(buffer)? {
                0 => Err(io::ErrorKind::UnexpectedEof.into()),
                length => Ok(length),
            },
            Self::Tls(stream) => match stream.ssl_read(buffer) {
                Err(error) if error.code() == ErrorCode::ZERO_RETURN => Ok(0),
                result => result.map_err(io::Error::other),
            },
        }
    }
}

pub struct Connection {
    stream: BufReader<Stream>,
    host: String,
    /// The multipart boundary of the last response head.
    boundary: Option<String>,
    /// `None` for a connection to `splitkey proxy`.
    pub edge: Option<SocketAddr>,
    pub request_count: u64,
}

impl Connection {
    pub fn open_plain(address: SocketAddr) -> Result<Self> {
        Ok(Self::new(
            Stream::Plain(open_socket(address)?),
            address.to_string(),
            None,
        ))
    }

    pub fn open_tls(
        address: SocketAddr,
        hostname: &str,
        client: ClientKind,
        context: &SslContext,
    ) -> Result<(Self, Session)> {
        let stream = create_session(context, hostname)?.connect(open_socket(address)?)?;
        let ssl = stream.ssl();
        let mut server_random = [0; 32];
        ssl.server_random(&mut server_random);
        let session = Session {
            client,
            cipher: ssl
                .current_cipher()
                .map_or("", |cipher| cipher.name())
                .into(),
            server_random: hex::encode(server_random),
            server_key_share: blake3::hash(&ssl.peer_tmp_key()?.public_key_to_der()?).to_string(),
        };
        Ok((
            Self::new(Stream::Tls(stream), hostname.into(), Some(address)),
            session,
        ))
    }

    fn new(stream: Stream, host: String, edge: Option<SocketAddr>) -> Self {
        Self {
            stream: BufReader::with_capacity(64 << 10, stream),
            host,
            boundary: None,
            edge,
            request_count: 0,
        }
    }

    pub fn send_request(&mut self, site: &Site, request: &Request, is_last: bool) -> Result<()> {
        let format_date =
            |date: &u64| httpdate::fmt_http_date(UNIX_EPOCH + Duration::from_secs(*date));
        let mut target = site.resolve_path(&request.path);
        let mut headers = Vec::new();
        match &request.condition {
            Some(Condition::IfNoneMatch(tag)) => {
                headers.push(("If-None-Match", format!("\"{tag}\"")))
            }
            Some(Condition::IfModifiedSince(date)) => {
                headers.push(("If-Modified-Since", format_date(date)))
            }
            Some(Condition::IfMatch(tag)) => headers.push(("If-Match", format!("\"{tag}\""))),
            Some(Condition::VersionQuery(tag)) => target += &format!("?version={tag}"),
            Some(Condition::IfRangeTag(tag)) => headers.push(("If-Range", format!("\"{tag}\""))),
            Some(Condition::IfRangeDate(date)) => headers.push(("If-Range", format_date(date))),
            None => {}
        }
        if !request.ranges.is_empty() {
            let ranges = request
                .ranges
                .iter()
                .map(|range| format!("{}-{}", range.start, range.end - 1));
            headers.push((
                "Range",
                format!("bytes={}", Vec::from_iter(ranges).join(",")),
            ));
        }
        headers.extend(is_last.then(|| ("Connection", "close".into())));
        let headers: Vec<_> = headers
            .iter()
            .map(|(name, value)| (*name, value.as_str()))
            .collect();
        let text = format_request(
            if request.is_head { "HEAD" } else { "GET" },
            &target,
            &self.host,
            &headers,
        );
        self.request_count += 1;
        Ok(match self.stream.get_mut() {
            Stream::Plain(socket) => socket.write_all(text.as_bytes()),
            Stream::Tls(stream) => stream.write_all(text.as_bytes()),
        }?)
    }

    pub fn read_head(&mut self, recorder: &Recorder) -> Result<Response, Failure> {
        let head = read_head(&mut self.stream).map_err(classify_error)?;
        let parse_date = |text| {
            Some(
                httpdate::parse_http_date(text)
                    .ok()?
                    .duration_since(UNIX_EPOCH)
                    .ok()?
                    .as_secs(),
            )
        };
        let parse_number = |name| head.get_header(name)?.parse().ok();
        self.boundary = head.get_header("content-type").and_then(|value| {
            Some(
                value
                    .strip_prefix("multipart/byteranges; boundary=")?
                    .into(),
            )
        });
        // OpenSSL derives an ID from a ticket, and has read TLS 1.3 tickets before the head.
        let session = match self.stream.get_ref() {
            Stream::Plain(_) => None,
            Stream::Tls(stream) => stream.ssl().session(),
        };
        Ok(Response {
            head_time: recorder.get_time(),
            status: head.status,
            etag: head
                .get_header("etag")
                .map(|tag| tag.trim_matches('"').into()),
            last_modified: head.get_header("last-modified").and_then(parse_date),
            cache_control: head.get_header("cache-control").map(Into::into),
            content_length: parse_number("content-length"),
            location: head.get_header("location").map(Into::into),
            settings_version: parse_number(VERSION_HEADER),
            retry_after: parse_number("retry-after"),
            is_session_resumable: session.is_some_and(|session| !session.id().is_empty()),
            content_range: head.get_header("content-range").map(Into::into),
            ..Response::default()
        })
    }

    /// Sets the body fields of `response` from the bytes that arrive, also if the rest does not.
    pub fn read_body(
        &mut self,
        request: &Request,
        response: &mut Response,
        get_read_delay: impl Fn() -> Duration,
    ) -> Result<(), Failure> {
        if request.is_head || response.status == 304 {
            return Ok(());
        }
        if let Some(boundary) = self.boundary.take() {
            return self.read_multipart_body(request, response, &boundary);
        }
        let is_listing = request.path.ends_with('/');
        let range = request.ranges.first().filter(|_| response.status == 206);
        let mut verifier = Verifier::new(
            get_content_name(&request.path),
            range.map_or(0, |range| range.start),
        );
        let mut body = (&mut self.stream).take(response.content_length.unwrap_or(0));
        let (mut buffer, mut text) = (vec![0; 64 << 10], Vec::new());
        while body.limit() > 0 {
            let length = body.read(&mut buffer).map_err(classify_error)?;
            if length == 0 {
                return Err(Failure::CloseNotify);
            }
            response.received_bytes += length as u64;
            if is_listing || !matches!(response.status, 200 | 206) {
                text.extend(&buffer[..length]);
            } else if !matches!(response.body, Body::Mismatch(_)) {
                response.body = match verifier.verify_next(&mut buffer[..length]) {
                    Ok(()) => verifier
                        .get_version()
                        .map_or(Body::Unidentified, Body::Version),
                    Err(mismatch) => Body::Mismatch(mismatch.offset),
                };
            }
            std::thread::sleep(get_read_delay());
        }
        if response.status == 503 {
            response.refusal_message = Some(String::from_utf8_lossy(&text).into());
        }
        if is_listing && response.status == 200 {
            response.body = Body::Listing(parse_listing(&String::from_utf8_lossy(&text)));
        }
        Ok(())
    }

    fn read_multipart_body(
        &mut self,
        request: &Request,
        response: &mut Response,
        boundary: &str,
    ) -> Result<(), Failure> {
        let mut body = (&mut self.stream).take(response.content_length.unwrap_or(0));
        let mut bytes = Vec::new();
        let result = body.read_to_end(&mut bytes);
        let is_complete = body.limit() == 0;
        response.received_bytes = bytes.len() as u64;
        response.body = parse_multipart(
            get_content_name(&request.path),
            boundary,
            &bytes,
            is_complete,
            &mut response.part_ranges,
        );
        result.map_err(classify_error)?;
        is_complete.then_some(()).ok_or(Failure::CloseNotify)
    }

    /// Verifies the `close_notify` that follows the last response.
    pub fn read_end(&mut self) -> Result<(), Failure> {
        match self.stream.fill_buf().map_err(classify_error) {
            Ok([]) | Err(Failure::Network(_)) => Ok(()),
            Ok(_) => Err(Failure::TrailingBytes),
            Err(failure) => Err(failure),
        }
    }
}

fn open_socket(address: SocketAddr) -> io::Result<TcpStream> {
    let socket = TcpStream::connect_timeout(&address, CONNECT_TIMEOUT)?;
    socket.set_nodelay(true)?;
    socket.set_read_timeout(Some(READ_TIMEOUT))?;
    Ok(socket)
}

pub fn classify_error(error: impl Into<anyhow::Error>) -> Failure {
    let text = format!("{:#}", error.into());
    if text.contains("bad record mac") {
        Failure::Verification(text)
    } else {
        Failure::Network(text)
    }
}

fn parse_listing(html: &str) -> Listing {
    let parse_line = |line: &str| {
        let name = line.strip_prefix("<a href=\"")?.split('"').next()?;
        Some((
            name.into(),
            line.split_whitespace().next_back()?.parse().ok()?,
        ))
    };
    html.lines().filter_map(parse_line).collect()
}
