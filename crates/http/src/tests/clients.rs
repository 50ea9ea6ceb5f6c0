//! Responses that depend on a client's capabilities, and the settings that override those.

use super::{settings::apply_settings, *};

const LATER_DATE: &str = "If-Modified-Since: Fri, 01 Jan 2100 00:00:00 GMT";
const WGET: &str = "User-Agent: Wget/1.21";

fn format_date_condition(reply: &Reply) -> String {
    format!(
        "If-Modified-Since: {}",
        reply.get_field("Last-Modified").unwrap()
    )
}

#[test]
fn cache_gets_304_only_if_both_the_tag_and_the_date_match() {
    let current = get("/replaced", &[]);
    let tag = format!("If-None-Match: {}", current.get_field("ETag").unwrap());
    let earlier_date = "If-Modified-Since: Sat, 01 Jan 2000 00:00:00 GMT";
    for (date, route, expected_status) in [
        (&*format_date_condition(&current), "Via: 1.1 squid", 304),
        ("A: b", "Via: 1.1 squid", 304),
        (earlier_date, "Via: 1.1 squid", 200),
        (LATER_DATE, "Via: 1.1 squid", 200),
        (earlier_date, "A: b", 304),
        (LATER_DATE, "A: b", 304),
    ] {
        let status = get("/replaced", &[&tag, date, route]).status;
        assert_eq!(status, expected_status, "{date}, {route}");
    }

    let mut state = create_state();
    publish(&mut state, &["simple/index.html"], CONTENT);
    let index = send(&state, "GET", "/simple/", &[]);
    let fields = [&*tag, &format_date_condition(&index), "Via: 1.1 squid"];
    assert_eq!(send(&state, "GET", "/simple/", &fields).status, 304);
}

#[test]
fn ranges_at_the_ends_of_a_replaced_file_are_served_to_known_readers() {
    let mut state = create_state();
    publish(&mut state, &["replaced"], &vec![0; 3 << 20]);
    let mut site = Site::new(&HttpConfig::default()).unwrap();
    for (range, user_agent, expected_status) in [
        ("0-1023", "ClamAV/1", 206),
        ("0-32767", "ClamAV/1", 206),
        ("-1048576", "ClamAV/1", 206),
        ("-22", "ClamAV/1", 206),
        ("0-3,-8", "ClamAV/1", 206),
        ("0-32768", "ClamAV/1", 412),
        ("-8,0-32768", "ClamAV/1", 412),
        ("0-0,-1048576", "ClamAV/1", 412),
        ("-1048577", "ClamAV/1", 412),
        ("0-3,10-20", "ClamAV/1", 412),
        ("3145700-", "ClamAV/1", 412),
        ("-0", "ClamAV/1", 412),
        ("0-1023", "curl/8", 412),
        ("-22", "curl/8", 412),
        ("0-1023", "rclone/v1.60", 412),
        ("0-1023", "Axel/2.17", 412),
        ("0-1023", "lftp/4.9", 412),
        ("0-1023", "wget2/1.99", 404),
    ] {
        let input = format!(
            "GET /replaced HTTP/1.1\r\nHost: h\r\nRange: bytes={range}\r\nUser-Agent: {user_agent}\r\n\r\n"
        );
        let request = Request::parse(input.as_bytes()).unwrap().unwrap();
        let status = site.select_response(&request, &state).status;
        assert_eq!(status, expected_status, "{range} of {user_agent}");
    }
}

#[test]
fn date_is_omitted_only_for_a_client_that_would_discard_the_response() {
    for target in ["/file", "/pool/"] {
        for (user_agent, has_date) in [("curl/8", false), ("Wget/1", true), ("pacman/7", true)] {
            let reply = get(target, &[&format!("User-Agent: {user_agent}"), LATER_DATE]);
            let actual = (reply.status, reply.get_field("Last-Modified").is_some());
            assert_eq!(actual, (200, has_date), "{target} for {user_agent}");
        }
    }
}

#[test]
fn wget_appends_to_no_shorter_copy_of_a_recent_date() {
    let condition = format_date_condition(&get("/file", &[]));
    assert_eq!(
        get("/file", &[WGET, "Range: bytes=5-", &condition]).status,
        412
    );
    assert_eq!(
        get("/file", &[WGET, "Range: bytes=5-", LATER_DATE]).status,
        206
    );
}

#[test]
fn tagged_listing_is_current_only_if_it_is_complete() {
    let reply = get("/pool/", &[]);
    let condition = format!("If-None-Match: {}", reply.get_field("ETag").unwrap());
    for (offset, field, expected_status) in [
        (reply.body.len(), "A: b", 304),
        (reply.body.len() - 1, "A: b", 412),
        (reply.body.len(), "Via: 1.1 cache", 412),
    ] {
        let range = format!("Range: bytes={offset}-");
        let status = get("/pool/", &[&range, &condition, field]).status;
        assert_eq!(status, expected_status, "{range}, {field}");
    }
}

#[test]
fn settings_override_capabilities_by_location_and_user_agent() {
    let mut state = create_state();
    let text = "
        [[location]]
        prefix = '/'
        client = [{ user_agent = 'tool/', needs_chunked_body = true, verifies_ranges = true },
                  { user_agent = 'zsync', verifies_ranges = false }]
        [[location]]
        prefix = '/pool'
        client = [{ needs_chunked_body = false }]
        [[location]]
        path = '/file'
        client = [{ needs_chunked_body = true, accepts_both_length_fields = true }]";
    apply_settings(&mut state, text);
    for (target, user_agent, expected_fields) in [
        ("/replaced", "Tool/1", (true, false)),
        ("/replaced", "other tool/1", (false, true)),
        ("/pool/primary.xml.gz", "tool/1", (false, true)),
        ("/file", "other", (true, true)),
        // On a persistent connection, chunks would corrupt its next file.
        ("/file", "Wget/1.21", (false, true)),
    ] {
        let reply = send(
            &state,
            "GET",
            target,
            &[&format!("User-Agent: {user_agent}")],
        );
        let has_field = |name| reply.get_field(name).is_some();
        let fields = (has_field("Transfer-Encoding"), has_field("Content-Length"));
        assert_eq!(fields, expected_fields, "{target} for {user_agent}");
    }
    for (user_agent, expected_status) in [("tool/1", 206), ("zsync", 412), ("ZYpp", 206)] {
        let fields = ["Range: bytes=5-", &format!("User-Agent: {user_agent}")];
        let status = send(&state, "GET", "/replaced", &fields).status;
        assert_eq!(status, expected_status, "{user_agent}");
    }
}

#[test]
fn invalid_client_tables_are_refused_with_their_cause() {
    let too_many_tables = "{ verifies_ranges = true },".repeat(1001);
    for (tables, expected_message) in [
        ("{ verify_ranges = true }", "one of needs_chunked_body"),
        (
            "{ is_shared_cache = true }",
            "unknown key `client.is_shared_cache`",
        ),
        ("{ verifies_ranges = 'yes' }", "expected true or false"),
        ("{ user_agent = 'pip/' }", "sets no capability"),
        (
            "{ user_agent = 'pip/*', verifies_ranges = true }",
            "literal start",
        ),
        (
            "{ user_agent = '^pip/', verifies_ranges = true }",
            "literal start",
        ),
        (
            "{ user_agent = 'User-Agent: pip/', verifies_ranges = true }",
            "literal start",
        ),
        (
            "{ user_agent = '', verifies_ranges = true }",
            "the value is empty",
        ),
        (&too_many_tables, "more than 1000"),
    ] {
        let text = format!("[[location]]\nprefix = '/'\nclient = [{tables}]");
        let message = format!("{:#}", Settings::parse(&text).err().unwrap());
        assert!(message.contains(expected_message), "{message}");
    }
}

#[test]
fn manual_lists_every_configurable_capability() {
    let manual = include_str!("../../../../docs/clients.md");
    for (name, _) in Capabilities::CONFIGURABLE.iter_names() {
        let row_start = format!("| `{}` |", name.to_ascii_lowercase());
        assert!(manual.contains(&row_start), "{row_start}");
    }
}

#[test]
fn manifest_type_is_only_ever_a_registry_type() {
    const LIST_TYPE: &str = "application/vnd.docker.distribution.manifest.list.v2+json";
    for (content, expected_type) in [
        (
            &*format!("\u{feff}{{\"mediaType\": \"{LIST_TYPE}\"}}\r\n"),
            LIST_TYPE,
        ),
        (
            r#"{"manifests": [{"mediaType": "a/b"}]}"#,
            "application/vnd.oci.image.index.v1+json",
        ),
        (
            r#"{"layers": []}"#,
            "application/vnd.oci.image.manifest.v1+json",
        ),
        (r#"{"mediaType": "text/html"}"#, "application/octet-stream"),
        (
            r#"{"mediaType": "application/vnd.oci.a\r\nA: b+json"}"#,
            "application/octet-stream",
        ),
        (
            &format!("{{\"a\": {}", "[".repeat(1 << 20)),
            "application/octet-stream",
        ),
    ] {
        assert_eq!(detect_manifest_type(content.as_bytes()), expected_type);
    }
}
