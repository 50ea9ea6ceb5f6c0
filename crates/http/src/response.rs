//! Response heads and descriptions of bodies.

use std::{borrow::Cow, fmt::Display, io::Write, sync::Arc};

use http::StatusCode;
use splitkey_http_clients::PROVISIONAL_ETAG_SUFFIX;
use splitkey_link::digest::Part;
use splitkey_store::BlobRef;

use super::{
    Capabilities, ListingBody, Request, Settings,
    chunks::{encode_chunks, format_chunked_body_end},
    resume_guard::Hazard,
};

/// micromamba ignores `no-cache`, and revalidates only with `max-age=0`. Without `must-revalidate`, npm
/// uses its old copy when the revalidation fails.
const REVALIDATE_CACHE_CONTROL: &str = "no-cache, max-age=0, must-revalidate";

/// The head of a file with validators and a `Digest` field fits without a reallocation.
const FILE_HEAD_CAPACITY: usize = 512;

pub enum Body {
    /// A 204 or 304 response, which has no `Content-Length` either.
    None,
    Text(Vec<u8>),
    /// Non-empty ranges of one blob, and the multipart text around them.
    Blob(BlobRef, Vec<Part>),
    Listing(Box<ListingBody>),
}

impl Body {
    /// For a listing whose measurement has not ended, this is a lower bound.
    pub fn get_length(&self) -> u64 {
        match self {
            Self::None => 0,
            Self::Text(text) => text.len() as u64,
            Self::Listing(listing) => listing.get_length(),
            Self::Blob(_, parts) => (parts.iter())
                .map(|part| match part {
                    Part::Range { length, .. } => *length,
                    Part::Text { text } => text.len() as u64,
                })
                .sum(),
        }
    }
}

/// A response whose head can only be obtained from [`super::Site::finish_response`], with its framing.
pub struct Response {
    pub status: StatusCode,
    pub body: Body,
    /// The response must not start without a `Digest` field, and the catalog lacks the blob's SHA-256.
    pub needs_digest: bool,
    /// A commit in progress may change it, so it needs a state that [covers](splitkey_catalog::FreshState::covers_open_changes) that.
    pub is_affected_by_open_change: bool,
    /// The response must not start without the `Content-Type` of [`super::detect_manifest_type`].
    pub needs_manifest_type: bool,
    /// The normalized path below the host's root, with the name of the index file if that is served. It is
    /// empty if the request named none.
    pub catalog_path: Vec<u8>,
    /// The symlinks that `catalog_path` follows, and their target. Set only if the site has rules for clients.
    pub symlink_steps: Vec<Vec<u8>>,
    /// The client's capabilities, with the overrides of the settings.
    pub(super) client: Capabilities,
    pub(super) cache_control: Cow<'static, str>,
    /// No shared cache may store the response, whatever `cache_control` allows.
    pub(super) is_private: bool,
    /// The settings of the state that selected it. The worker's may change before it starts.
    pub(super) settings: Option<Arc<Settings>>,
    /// The length that a listing must have for the client's copy to be complete. A 304 has the
    /// listing as its body until that is checked.
    pub(super) required_length: Option<u64>,
    /// Field lines that follow a blob or a listing. With any other body, they are part of the head.
    pub(super) trailer: String,
    /// Where a server that the site trusts has the same file.
    pub(super) overflow_url: Option<Box<str>>,
    head: Vec<u8>,
}

impl Response {
    pub(super) fn new(status: StatusCode, body: Body) -> Self {
        let mut head = Vec::with_capacity(FILE_HEAD_CAPACITY);
        let reason = status.canonical_reason().unwrap_or_default();
        for text in ["HTTP/1.1 ", status.as_str(), " ", reason, "\r\n"] {
            head.extend_from_slice(text.as_bytes());
        }
        Self {
            status,
            body,
            needs_digest: false,
            is_affected_by_open_change: false,
            needs_manifest_type: false,
            catalog_path: Vec::new(),
            symlink_steps: Vec::new(),
            client: Capabilities::empty(),
            cache_control: REVALIDATE_CACHE_CONTROL.into(),
            is_private: false,
            settings: None,
            required_length: None,
            trailer: String::new(),
            overflow_url: None,
            head,
        }
    }

    /// Creates a response with a plain-text body. apt does not retry a 503 that has no body.
    pub fn with_message(status: StatusCode, message: &str) -> Self {
        let mut response = Self::new(status, Body::Text(format!("{status}\n{message}\n").into()));
        response.add_field("Content-Type", &[b"text/plain"]);
        response
    }

    /// Creates a 503 response.
    pub fn with_refusal(reason: &str, delay_seconds: u32) -> Self {
        let message = format!("The request was refused ({reason}). Retry in {delay_seconds} s.");
        let mut response = Self::with_message(StatusCode::SERVICE_UNAVAILABLE, &message);
        response.add_formatted_field("Retry-After", delay_seconds);
        response
    }

    /// Applies the part of the resume guard that needs a listing's length. The caller must have measured it.
    pub fn check_listing_length(&mut self) {
        match self.required_length.take() {
            Some(length) if length != self.body.get_length() => {
                *self = Self {
                    settings: self.settings.take(),
                    catalog_path: std::mem::take(&mut self.catalog_path),
                    ..Hazard::EarlierVersion.create_response(self.client)
                };
            }
            Some(_) if self.status == StatusCode::NOT_MODIFIED => self.body = Body::None,
            _ => {}
        }
    }

    pub fn has_overflow_url(&self) -> bool {
        self.overflow_url.is_some()
    }

    /// Replaces the response with a temporary redirect to the location's `overflow_redirect`, if it has one.
    pub fn redirect_to_overflow_url(&mut self) {
        if let Some(url) = self.overflow_url.take() {
            let message = "The passthrough budget is used up. See the Location field.";
            *self = Self {
                settings: self.settings.take(),
                catalog_path: std::mem::take(&mut self.catalog_path),
                is_private: true,
                ..Self::with_message(StatusCode::FOUND, message)
            };
            self.add_field("Location", &[url.as_bytes()]);
        }
    }

    /// Puts the body's length and its entity tag in the head, whichever program the request names.
    pub fn disable_chunks(&mut self) {
        self.client.remove(Capabilities::NEEDS_CHUNKED_BODY);
        self.move_trailer_to_head();
    }

    fn move_trailer_to_head(&mut self) {
        self.head.extend(std::mem::take(&mut self.trailer).bytes());
    }

    /// Without any tag, the client's next request would look like one for a current copy from elsewhere.
    fn replace_trailer_with_provisional_tag(&mut self) {
        if let Some(field) = std::mem::take(&mut self.trailer).strip_suffix("\"\r\n") {
            (self.head).extend([field.as_bytes(), PROVISIONAL_ETAG_SUFFIX, b"\r\n"].concat());
            // A cache that stored this tag would match it, and give it to its other clients. `Vary` covers
            // a cache that is configured to ignore `private`.
            self.is_private = true;
            self.add_field("Vary", &[b"If-None-Match"]);
        }
    }

    /// Adds a field whose value is the concatenation of `value_parts`.
    #[inline]
    pub fn add_field(&mut self, name: &str, value_parts: &[&[u8]]) {
        self.head.extend_from_slice(name.as_bytes());
        self.head.extend_from_slice(b": ");
        for part in value_parts {
            self.head.extend_from_slice(part);
        }
        self.head.extend_from_slice(b"\r\n");
    }

    pub(super) fn add_formatted_field(&mut self, name: &str, value: impl Display) {
        write!(self.head, "{name}: {value}\r\n").expect("writing to a Vec cannot fail");
    }

    /// Without chunks, the trailer is not sent.
    fn needs_chunks(&self, request: &Request) -> bool {
        let needs_trailer = !self.trailer.is_empty();
        // The settings can ask for chunks where they would corrupt the connection.
        let is_valid = !(request.is_http_1_0
            || (request.keep_alive && self.client.contains(Capabilities::LEAVES_LAST_CHUNK)));
        is_valid && (needs_trailer || self.client.contains(Capabilities::NEEDS_CHUNKED_BODY))
    }

    /// Returns the head and the body to send. A text body is appended to the head.
    pub(super) fn finish(mut self, request: &Request, date: &str) -> (Vec<u8>, Body) {
        // A caller that must not block measures a listing beforehand, a slice at a time.
        while let Body::Listing(listing) = &mut self.body
            && !listing.is_measured()
        {
            listing.measure_slice();
        }
        self.check_listing_length();
        // A text body shares a TLS record with the head, so it cannot be truncated.
        let can_be_truncated =
            request.method != "HEAD" && matches!(self.body, Body::Blob(..) | Body::Listing(_));
        if !can_be_truncated {
            self.move_trailer_to_head();
        } else if request.is_http_1_0 || self.client.contains(Capabilities::LOSES_TRAILERS) {
            self.replace_trailer_with_provisional_tag();
        }
        let mut cache_control = std::mem::take(&mut self.cache_control);
        if self.is_private || request.is_traced {
            cache_control.to_mut().push_str(", private");
        }
        self.add_field("Cache-Control", &[cache_control.as_bytes()]);
        self.add_field("Date", &[date.as_bytes()]);
        let is_chunked = can_be_truncated && self.needs_chunks(request);
        if is_chunked {
            self.add_field("Transfer-Encoding", &[b"chunked"]);
            // wget can send the same request as urllib. It leaves the last chunk unread after this field,
            // so the connection must close.
            if self.status == StatusCode::OK
                && self.client.contains(Capabilities::NEEDS_CONTENT_RANGE)
                && !request.keep_alive
            {
                let length = self.body.get_length();
                self.add_formatted_field(
                    "Content-Range",
                    format_args!("bytes 0-{}/{length}", length - 1),
                );
            }
        }
        if !matches!(self.body, Body::None)
            && (!is_chunked || (self.client).contains(Capabilities::ACCEPTS_BOTH_LENGTH_FIELDS))
        {
            let length = self.body.get_length();
            self.add_field(
                "Content-Length",
                &[itoa::Buffer::new().format(length).as_bytes()],
            );
        }
        if !request.keep_alive || request.awaits_client_close {
            self.add_field("Connection", &[b"close"]);
        } else if request.is_http_1_0 {
            self.add_field("Connection", &[b"keep-alive"]);
        }
        self.head.extend_from_slice(b"\r\n");
        let body = match self.body {
            _ if request.method == "HEAD" => Body::None,
            Body::Text(text) => {
                self.head.extend(text);
                Body::None
            }
            Body::Blob(blob, parts) if is_chunked => {
                Body::Blob(blob, encode_chunks(parts, &self.trailer, &mut self.head))
            }
            Body::Listing(mut listing) if is_chunked => {
                self.head
                    .extend(format!("{:x}\r\n", listing.get_length()).as_bytes());
                listing.suffix = format_chunked_body_end(&self.trailer);
                Body::Listing(listing)
            }
            body => body,
        };
        (self.head, body)
    }
}
