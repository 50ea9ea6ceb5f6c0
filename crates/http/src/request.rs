//! Request heads, their limits and their framing.

use std::{borrow::Cow, mem::MaybeUninit};

use http::StatusCode;
use splitkey_http_clients::{
    Capabilities, EMPTY_ETAG, has_agent_prefix, is_placeholder_etag, recognize_client,
};

use super::target::{parse_host, split_authority};

/// Longest request line and header section: a 4,096-byte path in percent escapes and 512 ranges fit.
pub const MAX_HEAD_LENGTH: usize = 32 * 1024;
const MAX_TARGET_LENGTH: usize = 16 * 1024;
const MAX_HEADER_COUNT: usize = 128;

/// A request after which the next request's start is unknown, so the connection closes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RequestError {
    pub status: StatusCode,
    pub message: &'static str,
}

impl RequestError {
    pub const TIMEOUT: Self = Self {
        status: StatusCode::REQUEST_TIMEOUT,
        message: "The request head did not arrive within the timeout.",
    };
    const TARGET_TOO_LONG: Self = Self {
        status: StatusCode::URI_TOO_LONG,
        message: "The request target exceeds 16 KiB.",
    };
    const HEAD_TOO_LARGE: Self = Self {
        status: StatusCode::REQUEST_HEADER_FIELDS_TOO_LARGE,
        message: "The request head exceeds 32 KiB or 128 fields.",
    };
    const UNSUPPORTED_VERSION: Self = Self {
        status: StatusCode::HTTP_VERSION_NOT_SUPPORTED,
        message: "Only HTTP/1.0 and HTTP/1.1 are supported.",
    };

    const fn bad_request(message: &'static str) -> Self {
        Self {
            status: StatusCode::BAD_REQUEST,
            message,
        }
    }
}

/// The fields of a request head that affect the response or the access log.
#[derive(Clone, Debug, Default)]
pub struct Request<'a> {
    pub method: &'a str,
    pub target: &'a str,
    pub is_http_1_0: bool,
    pub keep_alive: bool,
    /// The response has `Connection: close`, but the close is left to the client.
    pub awaits_client_close: bool,
    pub user_agent: Option<&'a [u8]>,
    pub referer: Option<&'a [u8]>,
    /// The `splitkey-probe` field, with which a DNS server identifies itself.
    pub probe_token: Option<&'a [u8]>,
    /// The `splitkey-trace` field asks for `Server-Timing`. Its value is ignored.
    pub is_traced: bool,
    /// As recognized from the head, before any override by the settings.
    pub capabilities: Capabilities,
    /// Bytes of input that the head occupies.
    pub length: usize,
    /// In lowercase and without a port. It is empty if an HTTP/1.0 request names none.
    pub(super) host: Cow<'a, str>,
    /// `host` as the client wrote it, with any port.
    pub(super) authority: &'a [u8],
    pub(super) field_count: usize,
    pub(super) want_digest: Option<&'a [u8]>,
    pub(super) accept: Option<&'a [u8]>,
    pub(super) range: Option<&'a [u8]>,
    pub(super) if_range: Option<&'a [u8]>,
    pub(super) if_match: Vec<&'a [u8]>,
    pub(super) if_none_match: Vec<&'a [u8]>,
    pub(super) if_modified_since: Option<&'a [u8]>,
    pub(super) if_unmodified_since: Option<&'a [u8]>,
}

impl<'a> Request<'a> {
    /// Whether the client sends a request again if a reused connection closes without a response.
    pub fn repeats_after_close(&self) -> bool {
        !self.capabilities.contains(Capabilities::FAILS_AFTER_CLOSE)
    }

    /// Parses the first request of `input`. Returns `None` if it is incomplete.
    pub fn parse(input: &'a [u8]) -> Option<Result<Self, RequestError>> {
        let input = &input[..input.len().min(MAX_HEAD_LENGTH)];
        let mut headers = [const { MaybeUninit::uninit() }; MAX_HEADER_COUNT];
        let mut head = httparse::Request::new(&mut []);
        let result = head.parse_with_uninit_headers(input, &mut headers);
        Some(match result {
            _ if head
                .path
                .is_some_and(|target| target.len() > MAX_TARGET_LENGTH) =>
            {
                Err(RequestError::TARGET_TOO_LONG)
            }
            Ok(httparse::Status::Complete(length)) => Self::from_head(&head, length),
            Ok(httparse::Status::Partial) if input.len() < MAX_HEAD_LENGTH => return None,
            Ok(_) if head.method.is_some() && head.path.is_none() => {
                Err(RequestError::TARGET_TOO_LONG)
            }
            Ok(_) | Err(httparse::Error::TooManyHeaders) => Err(RequestError::HEAD_TOO_LARGE),
            Err(httparse::Error::Version) if has_later_major_version(input) => {
                Err(RequestError::UNSUPPORTED_VERSION)
            }
            Err(_) => Err(RequestError::bad_request("The request head is malformed.")),
        })
    }

    /// Returns what is known of the invalid or incomplete request at the start of `input`.
    pub fn from_rejected_input(input: &[u8]) -> Request<'static> {
        let is_head = input.trim_ascii_start().starts_with(b"HEAD ");
        Request {
            method: if is_head { "HEAD" } else { "" },
            ..Request::default()
        }
    }

    fn from_head(head: &httparse::Request<'_, 'a>, length: usize) -> Result<Self, RequestError> {
        let is_http_1_0 = head.version == Some(0);
        let mut request = Self {
            method: head.method.unwrap_or_default(),
            target: head.path.unwrap_or_default(),
            is_http_1_0,
            keep_alive: !is_http_1_0,
            awaits_client_close: false,
            length,
            field_count: head.headers.len(),
            capabilities: recognize_client(head.headers, is_http_1_0),
            ..Self::default()
        };
        let (mut host, mut content_length) = (None, None);
        let (mut has_close_option, mut has_body) = (false, false);
        for header in head.headers.iter() {
            let mut name_buffer = [0; "if-unmodified-since".len()];
            let Some(name) = name_buffer.get_mut(..header.name.len()) else {
                continue;
            };
            name.copy_from_slice(header.name.as_bytes());
            name.make_ascii_lowercase();
            let value = header.value;
            match &*name {
                b"host" => set_once(&mut host, value)?,
                b"content-length" => set_once(&mut content_length, value)?,
                b"range" => set_once(&mut request.range, value)?,
                b"if-range" => set_once(&mut request.if_range, value)?,
                b"if-modified-since" => set_once(&mut request.if_modified_since, value)?,
                b"if-unmodified-since" => set_once(&mut request.if_unmodified_since, value)?,
                b"if-match" => request.if_match.push(value),
                b"if-none-match" => request.if_none_match.push(value),
                b"user-agent" => request.user_agent = Some(value),
                b"want-digest" if !value.is_empty() => request.want_digest = Some(value),
                b"accept" => request.accept = Some(value),
                b"referer" => request.referer = Some(value),
                b"splitkey-probe" => request.probe_token = Some(value),
                b"splitkey-trace" => request.is_traced = true,
                b"transfer-encoding" => has_body = true,
                b"connection" => {
                    for option in split_list(value) {
                        has_close_option |= option.eq_ignore_ascii_case(b"close");
                        request.keep_alive |= option.eq_ignore_ascii_case(b"keep-alive");
                    }
                }
                _ => {}
            }
        }
        if host.is_none() && !is_http_1_0 {
            return Err(RequestError::bad_request("The Host field is missing."));
        }
        let target_authority =
            split_authority(request.target).map(|(authority, _)| authority.as_bytes());
        // The target's authority takes precedence, but both must be valid.
        for authority in [host, target_authority].into_iter().flatten() {
            request.host =
                parse_host(authority).ok_or(RequestError::bad_request("The host is invalid."))?;
            request.authority = authority;
        }
        if let Some(content_length) = content_length {
            let error = RequestError::bad_request("Content-Length is not a decimal number.");
            has_body |= parse_decimal(content_length).ok_or(error)? > 0;
        }
        if has_body && matches!(request.method, "GET" | "HEAD") {
            return Err(RequestError::bad_request(
                "GET and HEAD requests cannot have a body.",
            ));
        }
        // A body is never read, so that it cannot be mistaken for the next request.
        request.keep_alive &= !has_close_option && !has_body;
        // An unread last chunk would be taken for the next response.
        request.keep_alive &= !(request.capabilities)
            .contains(Capabilities::LEAVES_LAST_CHUNK | Capabilities::NEEDS_CHUNKED_BODY);
        Ok(request)
    }

    pub(super) fn has_empty_tag(&self) -> bool {
        self.if_none_match == [EMPTY_ETAG]
    }

    pub(super) fn has_placeholder_tag(&self) -> bool {
        matches!(self.if_none_match[..], [value] if is_placeholder_etag(value))
    }

    /// Whether `User-Agent` starts with `prefix`, in any case. Only for prefixes that an operator configures.
    pub(super) fn has_user_agent(&self, prefix: &str) -> bool {
        has_agent_prefix(self.user_agent.unwrap_or_default(), prefix)
    }

    pub fn get_host(&self) -> &str {
        &self.host
    }

    pub fn get_protocol(&self) -> &'static str {
        if self.is_http_1_0 {
            "HTTP/1.0"
        } else {
            "HTTP/1.1"
        }
    }
}

fn has_later_major_version(input: &[u8]) -> bool {
    let version = input.splitn(3, |&byte| byte == b' ').nth(2);
    let number = version.and_then(|version| version.strip_prefix(b"HTTP/"));
    matches!(number, Some([b'2'..=b'9', ..]))
}

fn set_once<'a>(field: &mut Option<&'a [u8]>, value: &'a [u8]) -> Result<(), RequestError> {
    match field.replace(value) {
        None => Ok(()),
        Some(_) => Err(RequestError::bad_request(
            "A single-value header field is repeated.",
        )),
    }
}

/// Iterates over the non-empty elements of a comma-separated field value.
pub(super) fn split_list(value: &[u8]) -> impl Iterator<Item = &[u8]> {
    let elements = value.split(|&byte| byte == b',').map(<[u8]>::trim_ascii);
    elements.filter(|element| !element.is_empty())
}

/// Parses one or more decimal digits. A number beyond `u64::MAX` saturates.
pub(super) fn parse_decimal(digits: &[u8]) -> Option<u64> {
    digits.first()?;
    digits.iter().try_fold(0u64, |number, &byte| {
        let digit = char::from(byte).to_digit(10)?;
        Some(number.saturating_mul(10).saturating_add(digit.into()))
    })
}
