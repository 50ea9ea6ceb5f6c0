//! Recognizes the libraries that accept a body which is shorter than its `Content-Length`: Python's
//! `http.client` (and so urllib, urllib3 1, requests and pip) and Java's `HttpURLConnection`.
//!
//! The order of fields decides, because programs replace `User-Agent` and proxies forward it.
//! See journal/truncation.md.

use httparse::Header;

use super::{
    Capabilities,
    fields::{Fields, Name::*},
    programs::Parser,
};

/// The start of `HttpURLConnection`'s default `Accept` up to Java 17.
const JAVA_ACCEPT: &[u8] = b"text/html, image/gif, image/jpeg";

/// Returns the capabilities that select the framing for an HTTP/1.1 request.
pub(super) fn recognize_framing(fields: &Fields, parser: Parser) -> Capabilities {
    let chunked = Capabilities::NEEDS_CHUNKED_BODY | Capabilities::FAILS_AFTER_CLOSE;
    if checks_length(fields, parser) {
        Capabilities::empty()
    } else if is_exactly_urllib(fields, parser) {
        // An intermediary's field is the program's own, or that of a proxy which keeps the order.
        match fields.contains(Intermediary) {
            true => chunked,
            false => chunked | Capabilities::ACCEPTS_BOTH_LENGTH_FIELDS,
        }
    } else if has_library_order(fields) || may_be_library(fields, parser) {
        chunked
    } else {
        Capabilities::empty()
    }
}

fn checks_length(fields: &Fields, parser: Parser) -> bool {
    match parser {
        Parser::Strict => true,
        Parser::Pip => is_recent_pip_download(fields),
        _ => false,
    }
}

/// Recognizes pip's request for an archive, which it resumes only if it knows the length. From 26.1 on,
/// its urllib3 checks that length, also for other programs that use pip's session.
fn is_recent_pip_download(fields: &Fields) -> bool {
    let user_agent = fields.get_value(UserAgent);
    // pip follows its version with a JSON object.
    let product_length = user_agent.windows(2).position(|pair| pair == b" {");
    matches!(
        fields.get_names(),
        [_, UserAgent, AcceptEncoding, Accept, ..]
    ) && is_identity(&fields.headers[2])
        && product_length.and_then(|length| parse_version(&user_agent[..length])) >= Some((26, 1))
}

/// Returns the major and minor version of `product`, which has the form `NAME/VERSION`.
fn parse_version(product: &[u8]) -> Option<(u32, u32)> {
    let (_, version) = str::from_utf8(product).ok()?.split_once('/')?;
    let mut numbers = version.split('.').map(str::parse);
    Some((numbers.next()?.ok()?, numbers.next()?.ok()?))
}

/// These two compare the spelling too, which other libraries and some proxies change.
fn is_identity(header: &Header) -> bool {
    header.name == "Accept-Encoding" && header.value == b"identity"
}

fn ends_with_close(fields: &Fields) -> bool {
    (fields.headers.last()).is_some_and(|last| last.name == "Connection" && last.value == b"close")
}

/// urllib surrounds a program's fields with its own, and few proxies keep that order. If the program sets
/// `Accept-Encoding`, the order is also curl's and wget's, so the name must be urllib's.
fn is_exactly_urllib(fields: &Fields, parser: Parser) -> bool {
    ends_with_close(fields)
        && match fields.get_names() {
            [AcceptEncoding, Host, .., _] => {
                is_identity(&fields.headers[0]) && !fields.get_value(UserAgent).is_empty()
            }
            [Host, UserAgent, .., _] => {
                parser == Parser::Urllib
                    && fields.contains(AcceptEncoding)
                    && !fields.contains(Intermediary)
                    && !fields.has_wget_order()
            }
            _ => false,
        }
}

/// A cache moves `Host` or `Connection`, so a request in the order of requests or of Java has any
/// intermediary's field from the program itself.
fn has_library_order(fields: &Fields) -> bool {
    matches!(
        fields.get_names(),
        [Host, UserAgent, AcceptEncoding, Accept, Connection, ..]
            | [_, .., Host, Accept, Connection]
    )
}

/// Decides for a request that has no library's exact order.
fn may_be_library(fields: &Fields, parser: Parser) -> bool {
    // A cache needs the length to answer ranges.
    !fields.contains(Intermediary)
        && (!fields.has_squid_order() || is_library_behind_squid(fields, parser))
        && resembles_library(fields, parser)
        && !is_other_client(fields, parser)
}

/// squid never ends a chunked 206, and hides a cut chunked body from an HTTP/1.0 client, so resemblance
/// is not enough.
fn is_library_behind_squid(fields: &Fields, parser: Parser) -> bool {
    !fields.contains(Range)
        && (is_library_agent(parser)
            || fields.get_value(Accept).starts_with(JAVA_ACCEPT)
            || is_identity(&fields.headers[0])
            || (fields.get_names().windows(3))
                .any(|names| names == [UserAgent, AcceptEncoding, Accept]))
}

fn is_library_agent(parser: Parser) -> bool {
    matches!(
        parser,
        Parser::Urllib | Parser::Requests | Parser::Pip | Parser::Java
    )
}

/// Recognizes the clients that check the length, although their fields can resemble a library's.
fn is_other_client(fields: &Fields, parser: Parser) -> bool {
    // `http.client` adds its field before those of the program, and urllib surrounds them.
    let is_python = fields.headers.iter().take(2).any(is_identity)
        || (fields.starts_with_host()
            && ends_with_close(fields)
            && !(parser == Parser::Curl && fields.contains(Accept)));
    // Without the length, `aria2c --continue` keeps its partial file and starts another.
    let is_aria2 = fields.contains(WantDigest)
        || (fields.headers.iter())
            .any(|header| header.value.ends_with(b"application/metalink+xml"));
    // wget accepts an incomplete chunk. Java never puts `Host` first, and the `Connection` that it puts
    // after `Host` has a value in lower case.
    let is_wget = parser != Parser::Urllib3
        && fields.has_wget_order()
        && (fields.starts_with_host()
            || (fields.get_index(Host) < fields.get_index(Connection)
                && matches!(fields.get_value(Connection), b"Keep-Alive" | b"Close")));
    !is_python && (is_aria2 || is_wget || matches!(parser, Parser::Borrowed | Parser::Curl))
}

/// Recognizes what remains of a library's order when a program sets fields of its own.
fn resembles_library(fields: &Fields, parser: Parser) -> bool {
    let [host, agent, encoding, connection] =
        [Host, UserAgent, AcceptEncoding, Connection].map(|name| fields.get_index(name));
    let is_urllib = agent.is_some() && encoding.is_some() && ends_with_close(fields);
    let is_java =
        agent.is_some() && agent < host && fields.contains(Accept) && connection.is_some();
    let is_http_client = match encoding {
        _ if !fields.starts_with_host() || fields.headers[0].name != "Host" => false,
        Some(1) => {
            parser != Parser::Urllib && (is_identity(&fields.headers[1]) || connection.is_none())
        }
        // With any other `User-Agent`, these are also the fields of Go and of libcurl.
        _ => parser == Parser::Urllib3,
    };
    // A proxy removes `Connection`, or puts its own directly after `Host`.
    is_urllib || is_java || is_http_client || (is_library_agent(parser) && connection > Some(1))
}
