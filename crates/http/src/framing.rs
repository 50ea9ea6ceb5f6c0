//! Chunked framing for clients that take the end of the connection for the end of a body.
//!
//! Python's `http.client` (and so urllib, urllib3 1.x, requests and pip) and Java's
//! `HttpURLConnection` accept a body that is shorter than its `Content-Length`, but reject an
//! incomplete chunked body. See journal/truncation.md.

use httparse::Header;
use splitkey_link::digest::Part;

/// Java parses a chunk size as a signed 32-bit integer.
const MAX_CHUNK_LENGTH: u64 = 1 << 30;
pub(super) const CHUNKED_BODY_END: &str = "\r\n0\r\n\r\n";
const USER_AGENT_PREFIXES: [&str; 4] = ["Python-urllib/", "python-requests/", "pip/", "Java/"];
/// Clients that compare the length themselves, although their fields can have the order of one that
/// does not. `Python/` is aiohttp.
const LENGTH_CHECKING_AGENTS: [&str; 4] =
    ["conda/", "python-urllib3/2", "python-httpx/", "Python/"];
/// Fields that only an intermediary adds.
const INTERMEDIARY_FIELDS: [&str; 8] = [
    "Via",
    "Forwarded",
    "X-Forwarded-For",
    "X-Forwarded-Host",
    "X-Forwarded-Proto",
    "X-Real-IP",
    "CDN-Loop",
    "Surrogate-Capability",
];

/// How the end of a file or a listing is marked. RFC 9112, section 6.2, forbids using both.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Framing {
    #[default]
    Length,
    Chunked,
}

pub(super) fn has_intermediary_field(headers: &[Header]) -> bool {
    headers.iter().any(|header| {
        (INTERMEDIARY_FIELDS.iter()).any(|name| header.name.eq_ignore_ascii_case(name))
    })
}

/// Selects the framing for an HTTP/1.1 request. Either is valid for every client.
pub(super) fn select_framing(headers: &[Header], user_agent: &[u8], target: &str) -> Framing {
    if !ignores_truncation(headers, user_agent) {
        return Framing::Length;
    }
    let checks_length =
        (LENGTH_CHECKING_AGENTS.iter()).any(|prefix| user_agent.starts_with(prefix.as_bytes()));
    // pip cannot unpack a truncated archive, and needs the length to show progress and resume.
    let is_pip_archive = user_agent.starts_with(b"pip/")
        && ([".whl", ".zip", ".tar.gz"].iter()).any(|suffix| target.ends_with(suffix));
    if checks_length || is_pip_archive {
        Framing::Length
    } else {
        Framing::Chunked
    }
}

/// Recognizes a library by the order of its fields, because programs replace `User-Agent`, and
/// reverse proxies forward it.
fn ignores_truncation(headers: &[Header], user_agent: &[u8]) -> bool {
    let have_names = |headers: &[Header], names: &[&str]| {
        headers.len() >= names.len()
            && (headers.iter().zip(names))
                .all(|(header, name)| header.name.eq_ignore_ascii_case(name))
    };
    let is_identity =
        |header: &Header| header.name == "Accept-Encoding" && header.value == b"identity";
    let is_requests = have_names(
        headers,
        &[
            "Host",
            "User-Agent",
            "Accept-Encoding",
            "Accept",
            "Connection",
        ],
    );
    let is_http_client = match headers {
        [host, encoding, ..] if host.name == "Host" && is_identity(encoding) => {
            !user_agent.starts_with(b"Python-urllib/")
        }
        [encoding, .., last] if is_identity(encoding) => {
            !user_agent.is_empty() && last.name == "Connection" && last.value == b"close"
        }
        _ => false,
    };
    let is_java = headers.len() > 3
        && have_names(
            &headers[headers.len() - 3..],
            &["Host", "Accept", "Connection"],
        );
    // A proxy removes `Connection`, or puts its own directly after `Host`.
    let is_named = USER_AGENT_PREFIXES
        .iter()
        .any(|prefix| user_agent.starts_with(prefix.as_bytes()))
        && (headers.iter().skip(2)).any(|header| header.name == "Connection");
    is_requests || is_http_client || is_java || is_named
}

/// Returns `parts` with chunked framing, and appends the first chunk's size line to `head`.
pub(super) fn encode_chunks(parts: Vec<Part>, head: &mut Vec<u8>) -> Vec<Part> {
    let mut encoded = Vec::with_capacity(2 * parts.len());
    let mut push_chunk = |length: u64, part| {
        if encoded.is_empty() {
            head.extend(format!("{length:x}\r\n").as_bytes());
        } else {
            let text = format!("\r\n{length:x}\r\n");
            encoded.push(Part::Text { text });
        }
        encoded.push(part);
    };
    for part in parts {
        match part {
            Part::Text { ref text } => push_chunk(text.len() as u64, part),
            Part::Range { mut offset, length } => {
                let end = offset + length;
                while offset < end {
                    // Aligned chunks keep records on their grid of file offsets.
                    let length = (MAX_CHUNK_LENGTH - offset % MAX_CHUNK_LENGTH).min(end - offset);
                    push_chunk(length, Part::Range { offset, length });
                    offset += length;
                }
            }
        }
    }
    let text = CHUNKED_BODY_END.into();
    encoded.push(Part::Text { text });
    encoded
}
