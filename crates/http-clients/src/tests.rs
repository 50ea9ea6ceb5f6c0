use super::{Capabilities as C, *};

const PIP: &str =
    "Host: h|User-Agent: pip/23.2|Accept-Encoding: gzip|Accept: */*|Connection: keep-alive";
const SQUID: &str = "Host: h|Cache-Control: max-age=259200|Connection: keep-alive";
const PAGE_TYPES: &str = "Accept: text/html,application/xhtml+xml,application/xml;q=0.9,*/*;q=0.8";
const BOTH: C = C::NEEDS_CHUNKED_BODY.union(C::ACCEPTS_BOTH_LENGTH_FIELDS);
const CHUNKED: C = C::NEEDS_CHUNKED_BODY;
const LENGTH: C = C::empty();

/// `|` separates the field lines of `fields`.
fn recognize_fields(fields: &str, is_http_1_0: bool) -> C {
    let headers = Vec::from_iter(fields.split_terminator('|').map(|line| {
        let (name, value) = line.split_once(": ").unwrap();
        let value = value.as_bytes();
        httparse::Header { name, value }
    }));
    recognize_client(&headers, is_http_1_0)
}

#[track_caller]
fn assert_framing(expected_framing: C, requests: &[&str]) {
    for fields in requests {
        let framing = recognize_fields(fields, false) & BOTH;
        assert_eq!(framing, expected_framing, "{fields}");
        assert_eq!(recognize_fields(fields, true) & BOTH, LENGTH, "{fields}");
    }
}

fn format_pip_fields(version: &str, encoding: &str) -> String {
    PIP.replace("23.2", version).replace("gzip", encoding)
}

#[test]
fn libraries_that_ignore_truncation_get_chunks() {
    assert_framing(
        CHUNKED,
        &[
            PIP,
            &format_pip_fields("26.0.1 {}", "identity"),
            &format_pip_fields("26.1", "identity"),
            &format_pip_fields("26.1 {}", "gzip"),
            &PIP.replace("pip/23.2", "python-requests/2.32"),
            &format_pip_fields("", "gzip, deflate, zstd").replace("pip/", "python-requests/2.28"),
            &format_pip_fields("", "gzip, deflate, zstd").replace("pip/", "python-requests/2.32"),
            &format_pip_fields("", "gzip, deflate, br, zstd")
                .replace("pip/", "python-requests/2.32"),
            "Accept-Encoding: identity|Host: h|User-Agent: Python-urllib/3.11|Via: 1.1 a|Connection: close",
            "Host: h|Accept-Encoding: gzip",
            "Host: h|Accept-Encoding: identity",
            "User-Agent: tool|Host: h|Accept: */*|Connection: keep-alive",
            "User-Agent: tool|Accept: */*|Accept-Encoding: identity|Host: h|Connection: keep-alive",
            "User-Agent: tool|Accept: */*|Accept-Encoding: gzip|Connection: Keep-Alive|Host: h",
            // Both urllib and `wget -N` can send these.
            "Host: h|If-Modified-Since: d|User-Agent: Wget/1.21|Accept: */*|Accept-Encoding: identity|Connection: close",
            &format!("User-Agent: python-requests/2.28|Accept: */*|{SQUID}"),
            &format!("User-Agent: tool|Accept-Encoding: gzip|Accept: */*|{SQUID}"),
        ],
    );
}

#[test]
fn only_urllib_itself_gets_both_length_fields() {
    assert_framing(
        BOTH,
        &[
            "Accept-Encoding: identity|Host: h|User-Agent: Python-urllib/3.11|Connection: close",
            "Accept-Encoding: identity|Host: h|User-Agent: tool|Range: bytes=1-|Connection: close",
            "Host: h|User-Agent: Python-urllib/3.11|Accept-Encoding: gzip|Connection: close",
        ],
    );
}

#[test]
fn other_clients_get_the_length() {
    assert_framing(
        LENGTH,
        &[
            "",
            &format_pip_fields("26.1 {}", "identity"),
            &format_pip_fields("27.0.1 {}", "identity"),
            "Host: h|User-Agent: go|Accept-Encoding: gzip",
            "Host: h|Accept-Encoding: identity|via: 1.1 cache",
            "Host: h|User-Agent: Wget|Accept: */*|Accept-Encoding: identity|Connection: Keep-Alive",
            "Host: h|User-Agent: Java/17|Accept: */*|Accept-Encoding: identity|Connection: keep-alive",
            // wget 1.20
            "User-Agent: tool|Accept: */*|Accept-Encoding: br|Host: h|Connection: Keep-Alive",
            // Node.js, and nginx as a reverse proxy for urllib and requests.
            "Accept-Encoding: identity|Host: h|Connection: close",
            "Host: h|Accept-Encoding: identity|User-Agent: Python-urllib/3.11",
            "Host: h|Connection: close|User-Agent: python-requests/2.28|Accept-Encoding: gzip|Accept: */*",
            &format!("User-Agent: tool|Accept: */*|{SQUID}"),
            &format!("Range: bytes=1-|User-Agent: python-requests/2.28|Accept: */*|{SQUID}"),
        ],
    );
}

#[test]
fn renamed_programs_are_recognized_by_their_fields() {
    let wget2 = format!("Host: h|{PAGE_TYPES}|User-Agent: tool|Connection: keep-alive");
    let imitator = format!("Host: h|User-Agent: Mozilla/5.0|{PAGE_TYPES}|Connection: keep-alive");
    let wget =
        "Host: h|User-Agent: tool|Accept: */*|Accept-Encoding: identity|Connection: Keep-Alive";
    let curl = "Host: h|User-Agent: tool|Accept: text/plain";
    for (fields, capability, is_expected) in [
        (&*wget2, C::NEEDS_404_REFUSAL, true),
        (&imitator, C::NEEDS_404_REFUSAL, false),
        (wget, C::COMPARES_SIZE, true),
        (wget, C::DISCARDS_OLDER_RESPONSE, false),
        (curl, C::DISCARDS_OLDER_RESPONSE, true),
        (
            &curl.replace("tool", "pacman/7"),
            C::DISCARDS_OLDER_RESPONSE,
            false,
        ),
        (
            &curl.replace("tool", "Debian APT-HTTP/1.3"),
            C::DISCARDS_OLDER_RESPONSE,
            false,
        ),
        (
            &format!("{curl}|splitkey-wget: 1"),
            C::DISCARDS_OLDER_RESPONSE,
            false,
        ),
    ] {
        let has_capability = recognize_fields(fields, false).contains(capability);
        assert_eq!(has_capability, is_expected, "{capability:?} of {fields}");
    }
}

#[test]
fn only_a_range_in_the_position_of_wget_loses_its_offset() {
    let defaults = "Accept: */*|Accept-Encoding: br|Connection: keep-alive";
    for (before, after, is_expected) in [
        ("Range: bytes=1-", "A: b", true),
        // `wget --header`
        ("Range: bytes=1-", "If-Range: d", true),
        // apt-cacher-ng
        ("If-Range: d|Range: bytes=1-", "A: b", false),
        // httpx
        ("A: b", "Range: bytes=1-", false),
    ] {
        let fields = format!("Host: h|{before}|{defaults}|{after}");
        let loses_offset = recognize_fields(&fields, false).contains(C::LOSES_OFFSET_AT_REDIRECT);
        assert_eq!(loses_offset, is_expected, "{fields}");
    }
}

#[test]
fn fields_beyond_the_limit_are_ignored() {
    let fields = "A: b|".repeat(300) + "Via: 1.1 cache";
    assert!(!recognize_fields(&fields, false).contains(C::IS_SHARED_CACHE));
}
