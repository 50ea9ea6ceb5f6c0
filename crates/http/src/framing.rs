//! Chunked framing for clients that take the end of the connection for the end of a body.
//!
//! Python's `http.client` (and so urllib, urllib3 1.x, requests and pip) and Java's
//! `HttpURLConnection` accept a body that is shorter than its `Content-Length`, but reject an
//! incomplete chunked body. See journal/truncation.md.

use httparse::Header;
use splitkey_link::digest::{INTERMEDIARY_FIELDS, Part};

/// Java parses a chunk size as a signed 32-bit integer.
const MAX_CHUNK_LENGTH: u64 = 1 << 30;
const USER_AGENT_PREFIXES: [&str; 4] = ["Python-urllib/", "python-requests/", "pip/", "Java/"];
/// Clients that compare the length themselves, although their fields can have the order of one that
/// does not. `Python/` is aiohttp.
const LENGTH_CHECKING_AGENTS: [&str; 4] =
    ["conda/", "python-urllib3/2", "python-httpx/", "Python/"];
/// The same for clients whose fields can only resemble that order. Python programs borrow these names.
const RESEMBLING_AGENTS: [&str; 13] = [
    "Apt-Cacher-NG/",
    "Microsoft BITS/",
    "aria2/",
    "Wget/",
    "curl/",
    "rclone/",
    "npm/",
    "pnpm/",
    "yarn/",
    "axios/",
    "node",
    "Ruby",
    "bundler/",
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
pub(super) fn select_framing(headers: &[Header], user_agent: &[u8], is_proxied: bool) -> Framing {
    // A cache needs the length to answer ranges. It moves `Host` or `Connection`, so a request in a
    // library's own order has its proxy's field from the program itself.
    let has_agent = |prefixes: &[&str]| {
        (prefixes.iter()).any(|prefix| user_agent.starts_with(prefix.as_bytes()))
    };
    // Without the length, `aria2c --continue` keeps its partial file and starts another.
    let is_aria2 = headers.iter().any(|header| {
        header.name == "Want-Digest" || header.value.ends_with(b"application/metalink+xml")
    });
    // `http.client` adds the first field before those of the program, and urllib surrounds them.
    // curl can have urllib's order, but always sends `Accept`.
    let is_curl = has_agent(&["curl/"]) && headers.iter().any(|header| header.name == "Accept");
    let is_python = headers.iter().take(2).any(is_identity)
        || (matches!(headers, [first, .., last] if first.name == "Host" && is_close(last))
            && !is_curl);
    let is_other_client = !is_python && (is_aria2 || has_agent(&RESEMBLING_AGENTS));
    let may_ignore_truncation = has_library_order(headers, user_agent)
        || (!is_proxied && !is_other_client && resembles_library(headers, user_agent));
    let checks_length =
        has_agent(&LENGTH_CHECKING_AGENTS) || is_recent_pip_download(headers, user_agent);
    if may_ignore_truncation && !checks_length {
        Framing::Chunked
    } else {
        Framing::Length
    }
}

/// Recognizes pip's request for an archive, which it resumes only if it knows the length. From 26.1 on,
/// its urllib3 checks that length, also for other programs that use pip's session.
fn is_recent_pip_download(headers: &[Header], user_agent: &[u8]) -> bool {
    let parse_version = || {
        let text = str::from_utf8(user_agent.strip_prefix(b"pip/")?).ok()?;
        let mut numbers = text.split_once(" {")?.0.split('.').map(str::parse::<u32>);
        Some((numbers.next()?.ok()?, numbers.next()?.ok()?))
    };
    parse_version() >= Some((26, 1))
        && matches!(headers, [_, agent, encoding, accept, ..]
            if agent.name == "User-Agent" && is_identity(encoding) && accept.name == "Accept")
}

fn is_identity(header: &Header) -> bool {
    header.name == "Accept-Encoding" && header.value == b"identity"
}

fn is_close(header: &Header) -> bool {
    header.name == "Connection" && header.value == b"close"
}

/// Recognizes urllib, requests and Java by the order of their default fields, because programs replace
/// `User-Agent`, and reverse proxies forward it.
fn has_library_order(headers: &[Header], user_agent: &[u8]) -> bool {
    let have_names = |headers: &[Header], names: &[&str]| {
        headers.len() >= names.len()
            && (headers.iter().zip(names))
                .all(|(header, name)| header.name.eq_ignore_ascii_case(name))
    };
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
    let is_urllib = matches!(headers, [encoding, host, .., last]
        if is_identity(encoding) && host.name == "Host" && is_close(last) && !user_agent.is_empty());
    let is_java = headers.len() > 3
        && have_names(
            &headers[headers.len() - 3..],
            &["Host", "Accept", "Connection"],
        );
    is_requests || is_urllib || is_java
}

/// Recognizes what remains of a library's order when a program sets fields of its own.
fn resembles_library(headers: &[Header], user_agent: &[u8]) -> bool {
    let [host, agent, accept, encoding, connection] = [
        "Host",
        "User-Agent",
        "Accept",
        "Accept-Encoding",
        "Connection",
    ]
    .map(|name| (headers.iter()).position(|header| header.name.eq_ignore_ascii_case(name)));
    let has_library_agent =
        (USER_AGENT_PREFIXES.iter()).any(|prefix| user_agent.starts_with(prefix.as_bytes()));
    let is_urllib = agent.is_some() && encoding.is_some() && headers.last().is_some_and(is_close);
    let is_java = agent.is_some() && agent < host && accept.is_some() && connection.is_some();
    let is_http_client = match (headers, encoding) {
        ([first, ..], _) if first.name != "Host" => false,
        (_, Some(1)) => {
            !user_agent.starts_with(b"Python-urllib/")
                && (is_identity(&headers[1]) || connection.is_none())
        }
        // With any other `User-Agent`, these are also the fields of Go and of libcurl.
        _ => user_agent.starts_with(b"python-urllib3/"),
    };
    // A proxy removes `Connection`, or puts its own directly after `Host`.
    is_urllib || is_java || is_http_client || (has_library_agent && connection > Some(1))
}

/// Returns `parts` with chunked framing and the field lines `trailer`, and appends the first chunk's size line to `head`.
pub(super) fn encode_chunks(parts: Vec<Part>, trailer: &str, head: &mut Vec<u8>) -> Vec<Part> {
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
    let text = format_chunked_body_end(trailer);
    encoded.push(Part::Text { text });
    encoded
}

pub(super) fn format_chunked_body_end(trailer: &str) -> String {
    format!("\r\n0\r\n{trailer}\r\n")
}
