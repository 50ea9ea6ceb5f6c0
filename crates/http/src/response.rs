//! Response heads and descriptions of bodies.

use std::{borrow::Cow, fmt::Display, io::Write, sync::Arc};

use http::StatusCode;
use splitkey_link::digest::Part;
use splitkey_store::BlobRef;

use super::{
    ListingBody, Request, Settings,
    framing::{Framing, encode_chunks, format_chunked_body_end},
    resume_guard::Hazard,
};

/// micromamba ignores `no-cache`, and revalidates only with `max-age=0`. Without `must-revalidate`, npm
/// uses its old copy when the revalidation fails.
const REVALIDATE_CACHE_CONTROL: &str = "no-cache, max-age=0, must-revalidate";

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
    pub(super) cache_control: Cow<'static, str>,
    /// No shared cache may store the response, whatever `cache_control` allows.
    pub(super) is_private: bool,
    /// The settings of the state that selected it. The worker's may change before it starts.
    pub(super) settings: Option<Arc<Settings>>,
    /// The length that a listing must have for the client's copy to be complete.
    pub(super) required_length: Option<u64>,
    /// Field lines that follow a blob or a listing. With any other body, they are part of the head.
    pub(super) trailer: String,
    head: Vec<u8>,
}

impl Response {
    pub(super) fn new(status: StatusCode, body: Body) -> Self {
        let mut head = Vec::with_capacity(384);
        let reason = status.canonical_reason().unwrap_or_default();
        for text in ["HTTP/1.1 ", status.as_str(), " ", reason, "\r\n"] {
            head.extend_from_slice(text.as_bytes());
        }
        Self {
            status,
            body,
            needs_digest: false,
            cache_control: REVALIDATE_CACHE_CONTROL.into(),
            is_private: false,
            settings: None,
            required_length: None,
            trailer: String::new(),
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
    pub fn check_listing_length(&mut self, request: &Request) {
        if self
            .required_length
            .is_some_and(|length| length != self.body.get_length())
        {
            *self = Self {
                settings: self.settings.take(),
                ..Hazard::EarlierVersion.create_response(request)
            };
        }
    }

    pub fn move_trailer_to_head(&mut self) {
        self.head.extend(std::mem::take(&mut self.trailer).bytes());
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

    /// Returns the head and the body to send. A text body is appended to the head.
    pub(super) fn finish(mut self, request: &Request, date: &str) -> (Vec<u8>, Body) {
        // A caller that must not block measures a listing beforehand, a slice at a time.
        while let Body::Listing(listing) = &mut self.body
            && !listing.is_measured()
        {
            listing.measure_slice();
        }
        let mut cache_control = std::mem::take(&mut self.cache_control);
        if self.is_private {
            cache_control.to_mut().push_str(", private");
        }
        self.add_field("Cache-Control", &[cache_control.as_bytes()]);
        self.add_field("Date", &[date.as_bytes()]);
        let has_body = request.method != "HEAD";
        if !(has_body && matches!(self.body, Body::Blob(..) | Body::Listing(_))) {
            self.move_trailer_to_head();
        }
        // A text body shares a TLS record with the head, so it cannot be truncated.
        let framing = match self.body {
            _ if !self.trailer.is_empty() => Framing::Chunked,
            Body::Blob(..) | Body::Listing(_) if has_body => request.framing,
            _ => Framing::Length,
        };
        if framing == Framing::Chunked {
            self.add_field("Transfer-Encoding", &[b"chunked"]);
            // wget can send the same request as urllib, and accepts an incomplete chunk unless it knows
            // the length. Another client that asked for a range could take this field for its answer.
            // wget then leaves the last chunk unread, so the connection must close, and no cache may get the field.
            if self.status == StatusCode::OK
                && request.may_be_direct_wget
                && !request.keep_alive
                && (request.range.is_none() || request.is_from_wget)
            {
                let length = self.body.get_length();
                self.add_formatted_field(
                    "Content-Range",
                    format_args!("bytes 0-{}/{length}", length - 1),
                );
            }
        } else if !matches!(self.body, Body::None) {
            let length = self.body.get_length();
            self.add_field(
                "Content-Length",
                &[itoa::Buffer::new().format(length).as_bytes()],
            );
        }
        if !request.keep_alive {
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
            Body::Blob(blob, parts) if framing == Framing::Chunked => {
                Body::Blob(blob, encode_chunks(parts, &self.trailer, &mut self.head))
            }
            Body::Listing(mut listing) if framing == Framing::Chunked => {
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
