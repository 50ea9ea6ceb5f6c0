//! Combines what a request's `User-Agent`, its default fields and its route say.

use httparse::Header;

use super::{
    Capabilities,
    fields::{Fields, Name::*, has_wget_revalidation_order},
    framing::recognize_framing,
    is_placeholder_etag,
    programs::{ARIA2, CURL, Parser, Program, WGET, WGET2},
};

const ARIA2_WANT_DIGEST: &[u8] = b"SHA-512;q=1, SHA-256;q=1, SHA;q=0.1";
/// The start of wget2's default `Accept-Encoding`.
const WGET2_ENCODINGS: &[u8] = b"gzip, deflate, bzip2, xz, lzma";
const WGET2_ACCEPT: &[u8] = b"text/html,application/xhtml+xml,application/xml;q=0.9,*/*;q=0.8";

/// The words of [`super::WGET_FIELD`]. They stand for what is recognized by fields that a proxy drops.
const WGET_REPORTS: [(&str, Capabilities); 3] = [
    ("1", WGET),
    ("2", WGET2),
    ("order", Capabilities::LOSES_OFFSET_AT_REDIRECT),
];

/// Returns the value of [`super::WGET_FIELD`] for a proxy's client that has sent `headers`, if it needs one.
pub fn format_wget_report(headers: &[Header]) -> Option<String> {
    let capabilities = recognize_client(headers, false);
    let reports = (WGET_REPORTS.iter()).filter(|(_, reported)| capabilities.contains(*reported));
    let words = Vec::from_iter(reports.map(|(word, _)| *word));
    (!words.is_empty()).then(|| words.join(" "))
}

/// Returns the capabilities of the client that sent `headers`, without allocating. A request that fits
/// several clients gets the capabilities of each.
pub fn recognize_client(headers: &[Header], is_http_1_0: bool) -> Capabilities {
    let fields = Fields::new(headers);
    let user_agent = fields.get_value(UserAgent);
    let program = Program::find(user_agent);
    let mut capabilities = recognize_default_fields(&fields) | recognize_route(&fields);
    match program {
        Some(program) => capabilities |= program.capabilities,
        // curl is the only common client with `Accept` and without `Connection`.
        None if fields.contains(Accept)
            && !fields.contains(Connection)
            && !capabilities.contains(WGET) =>
        {
            capabilities |= CURL
        }
        None => {}
    }
    if is_placeholder_etag(fields.get_value(IfNoneMatch)) {
        capabilities |= Capabilities::SAVES_ETAG_EARLY;
    }
    // HTTP/1.0 has neither chunks nor trailers.
    if is_http_1_0 {
        return capabilities;
    }
    let parser = program.map_or(Parser::Unknown, |program| program.get_parser(user_agent));
    capabilities |= recognize_framing(&fields, parser);
    if !fields.contains(Intermediary) && fields.has_wget_order() {
        // Another client that asked for a range could take `Content-Range` for its answer.
        if !fields.contains(Range) || capabilities.contains(WGET) {
            capabilities |= Capabilities::NEEDS_CONTENT_RANGE;
        }
        if !fields.excludes_wget_retry() {
            capabilities |= Capabilities::LOSES_OFFSET_AT_REDIRECT;
        }
    }
    capabilities
}

/// Recognizes the programs whose `User-Agent` has been replaced.
fn recognize_default_fields(fields: &Fields) -> Capabilities {
    let mut capabilities = Capabilities::empty();
    for (word, reported) in WGET_REPORTS {
        let mut words = fields.get_value(WgetReport).split(|byte| *byte == b' ');
        if words.any(|own| own == word.as_bytes()) {
            capabilities |= reported;
        }
    }
    if has_wget_values(fields)
        || (fields.contains(IfModifiedSince)
            && has_wget_revalidation_order(fields.get_names().iter().copied()))
    {
        capabilities |= WGET;
    }
    if fields.contains(SecFetchMode) {
        capabilities |= Capabilities::REVALIDATES_OWN_RANGES;
    }
    // Browsers, and the programs that imitate them, have wget2's `Accept` after `User-Agent`.
    if fields
        .get_value(AcceptEncoding)
        .starts_with(WGET2_ENCODINGS)
        || (fields.get_value(Accept) == WGET2_ACCEPT
            && fields.get_index(Accept) < fields.get_index(UserAgent)
            && !fields.contains(SecFetchMode))
    {
        capabilities |= WGET2;
    }
    if fields.get_value(WantDigest) == ARIA2_WANT_DIGEST {
        capabilities |= ARIA2;
    }
    capabilities
}

/// Other clients with these fields write these values of `Connection` in lower case.
fn has_wget_values(fields: &Fields) -> bool {
    matches!(fields.get_value(Connection), b"Keep-Alive" | b"Close")
        && match fields.get_value(AcceptEncoding) {
            b"identity" => true,
            // OkHttp has the same values in the other order.
            b"gzip" => {
                fields.get_value(Accept) == b"*/*"
                    && fields.get_index(AcceptEncoding) < fields.get_index(Connection)
            }
            _ => false,
        }
}

fn recognize_route(fields: &Fields) -> Capabilities {
    if fields.contains(Intermediary) {
        return Capabilities::IS_SHARED_CACHE | Capabilities::LOSES_TRAILERS;
    }
    // curl puts `Host` first, and `splitkey proxy` removes `Connection`. squid does neither.
    if fields.contains(Connection) && !fields.starts_with_host() {
        return Capabilities::LOSES_TRAILERS;
    }
    // A cache puts its entry's date before its client's fields, and curl puts its date after `Range`.
    match fields.get_index(IfModifiedSince) {
        index @ Some(_) if index < fields.get_index(Range) => Capabilities::SENDS_OWN_CONDITIONS,
        _ => Capabilities::SENDS_OWN_CONDITIONS | Capabilities::DATES_RESUMED_COPY,
    }
}
