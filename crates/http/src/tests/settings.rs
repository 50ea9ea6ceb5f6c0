use splitkey_catalog::state::ExtensionCommand;

use super::*;

fn apply_settings(state: &mut CatalogState, text: &str) {
    let roots = Settings::parse(text).unwrap().get_roots().clone();
    let text = text.into();
    let command = ExtensionCommand::SetSiteSettings { text, roots };
    state.apply(Command::Extension(command)).unwrap();
}

fn create_state_with(settings_text: &str) -> CatalogState {
    let mut state = create_state();
    publish(
        &mut state,
        &["site/index.html", "site/plain/index.html"],
        CONTENT,
    );
    apply_settings(&mut state, settings_text);
    state
}

#[test]
fn directory_serves_its_index_and_a_listing_date_does_not_validate_it() {
    let state = create_state_with("[[location]]\nprefix = '/site/plain'\nindex = false");
    let reply = send(&state, "GET", "/site/", &[]);
    assert_eq!(
        (reply.body.as_bytes(), reply.get_field("Content-Type")),
        (CONTENT, Some("text/html"))
    );
    for (condition, field, expected_status) in [
        ("If-None-Match", "ETag", 304),
        ("If-Modified-Since", "Last-Modified", 200),
    ] {
        let condition = format!("{condition}: {}", reply.get_field(field).unwrap());
        assert_eq!(
            send(&state, "GET", "/site/", &[&condition]).status,
            expected_status
        );
    }
    assert_eq!(
        send(&state, "GET", "/site/", &["Range: bytes=5-"]).status,
        412
    );
    assert!(
        send(&state, "GET", "/site/plain/", &[])
            .body
            .contains("Index of /site/plain/")
    );
}

#[test]
fn host_name_selects_the_root() {
    let state = create_state_with("[roots]\n'Pool.test' = '/pool/'");
    for (host, target, expected_status) in [
        ("pool.test", "/primary.xml.gz", 200),
        ("POOL.test.:8443", "/primary.xml.gz", 200),
        ("[::1]:443", "https://pool.test/primary.xml.gz", 200),
        ("pool.test", "/file", 404),
        ("pool.test", "/../file", 400),
        ("other.test", "/file", 200),
    ] {
        assert_eq!(
            send_to_host(&state, host, "GET", target, &[]).status,
            expected_status,
            "{host} {target}"
        );
    }
    assert!(
        send_to_host(&state, "pool.test", "GET", "/", &[])
            .body
            .contains("<h1>Index of /</h1>")
    );
}

#[test]
fn change_of_root_counts_as_a_change_of_content() {
    let mut state = create_state();
    publish(&mut state, &["v1/changed"], b"earlier content");
    publish(&mut state, &["v1/same", "v2/same", "v2/changed"], CONTENT);
    apply_settings(&mut state, "roots.h = '/v1'");
    let listing = send(&state, "GET", "/", &[]);
    apply_settings(&mut state, "roots.h = '/v2'");
    for (path, expected_statuses) in [("/same", [206, 304]), ("/changed", [412, 200])] {
        let reply = send(&state, "GET", path, &[]);
        let condition = format!(
            "If-Modified-Since: {}",
            reply.get_field("Last-Modified").unwrap()
        );
        let statuses =
            ["Range: bytes=5-", &condition].map(|field| send(&state, "GET", path, &[field]).status);
        assert_eq!(statuses, expected_statuses, "{path}");
    }
    let condition = format!("If-None-Match: {}", listing.get_field("ETag").unwrap());
    assert_eq!(send(&state, "GET", "/", &[&condition]).status, 200);
}

#[test]
fn most_specific_redirect_applies() {
    let state = create_state_with(
        "location = [
            { prefix = '/old/', redirect = '/' },
            { prefix = '/old/iso', redirect = 'https://images.test/iso', redirect_status = 302 },
            { path = '/old/iso/faq', redirect = '/help?topic=iso' },
            { host = 'other', prefix = '/', redirect = 'https://h' },
        ]",
    );
    for (target, expected_status, expected_location) in [
        ("/old", 301, Some("/")),
        (
            "/old///evil.test/%5c%0d%0a?secret",
            301,
            Some("/evil.test/%5C%0D%0A"),
        ),
        ("/old/iso/a/", 302, Some("https://images.test/iso/a/")),
        ("/old/iso/faq", 301, Some("/help?topic=iso")),
        ("/old/iso/faq/", 302, Some("https://images.test/iso/faq/")),
        ("/older", 404, None),
    ] {
        let reply = send(&state, "GET", target, &[]);
        assert_eq!(
            (reply.status, reply.get_field("Location")),
            (expected_status, expected_location),
            "{target}"
        );
    }
    assert_eq!(
        send_to_host(&state, "other", "GET", "/a", &[]).get_field("Location"),
        Some("https://h/a")
    );
}

#[test]
fn headers_are_inherited_replaced_and_removed_on_every_status() {
    let state = create_state_with(
        "location = [
            { prefix = '/pool', headers = { x-a = 'pool', X-B = '', Cache-Control = 'max-age=60' } },
            { prefix = '/', headers = { X-A = 'root', X-B = 'root', X-C = 'root' } },
        ]",
    );
    for (method, target, field, expected_status, expected_cache_control) in [
        ("GET", "/pool/primary.xml.gz", "A: b", 200, "max-age=60"),
        (
            "GET",
            "/pool/primary.xml.gz",
            "If-None-Match: *",
            304,
            "max-age=60",
        ),
        ("GET", "/pool/absent", "A: b", 404, "max-age=60"),
        (
            "GET",
            "/pool/primary.xml.gz",
            "Range: bytes=99-",
            416,
            "no-cache, max-age=0",
        ),
        ("PUT", "/pool/", "A: b", 405, "no-cache, max-age=0"),
    ] {
        let reply = send(&state, method, target, &[field]);
        assert_eq!(reply.status, expected_status);
        assert_eq!(
            ["x-a", "X-A", "X-B", "X-C", "Cache-Control"].map(|name| reply.get_field(name)),
            [
                Some("pool"),
                None,
                None,
                Some("root"),
                Some(expected_cache_control)
            ]
        );
    }
    assert_eq!(
        send(&state, "GET", "/%", &[]).get_field("X-A"),
        Some("root")
    );
}

/// The path changed two hours before the site's time.
#[test]
fn resume_guard_can_be_lifted_or_limited_in_time() {
    for (duration, expected_status) in [("0s", 206), ("1h", 206), ("3h", 412)] {
        let state = create_state_with(&format!(
            "[[location]]\nprefix = '/'\nresume_guard = '{duration}'"
        ));
        assert_eq!(
            send(&state, "GET", "/replaced", &["Range: bytes=5-"]).status,
            expected_status,
            "{duration}"
        );
    }
}

#[test]
fn location_matches_whether_or_not_it_is_percent_encoded() {
    for (key, target) in [
        ("prefix = '/old isos'", "/old%20isos"),
        ("prefix = '/old%20isos/'", "/old%20isos"),
        ("path = '/données'", "/donn%C3%A9es"),
        ("path = '/donn%C3%A9es'", "/donn%c3%a9es"),
        ("path = '/%2A%25%ff'", "/*%25%FF"),
    ] {
        let state = create_state_with(&format!("location = [{{ {key}, redirect = '/new' }}]"));
        let reply = send(&state, "GET", target, &[]);
        assert_eq!(
            (reply.status, reply.get_field("Location")),
            (301, Some("/new")),
            "{key}"
        );
    }
}

#[test]
fn invalid_settings_name_the_cause() {
    for (text, expected) in [
        ("location = [{ prefix = '/a/*' }]", "wildcards and queries"),
        ("location = [{ path = '/a?b=c' }]", "wildcards and queries"),
        ("location = [{ path = '/100%' }]", "invalid percent escape"),
        (
            "location = [{ path = '/', headers = { A = 'x', a = 'y' } }]",
            "field name a is repeated",
        ),
        (
            "location = [{ path = '/', headers.A = 'café' }]",
            "not printable ASCII",
        ),
        (
            "location = [{ prefix = 'a' }]",
            "location 1: key `prefix`: \"a\" is not an absolute path",
        ),
        ("location = [{ index = true }]", "exactly one of"),
        (
            "location = [{ prefix = '/', header = {} }]",
            "unknown field `header`",
        ),
        (
            "location = [{ prefix = '/', headers.ETag = 'x' }]",
            "only the origin may set ETag",
        ),
        (
            "location = [{ prefix = '/', headers.A = \"x\\r\\nB: y\" }]",
            "key `headers.A`",
        ),
        (
            "location = [{ prefix = '/', redirect = 'a.test/b' }]",
            "key `redirect`",
        ),
        (
            "location = [{ prefix = '/', redirect = '/a?b' }]",
            "use `path`",
        ),
        (
            "location = [{ prefix = '/', redirect = '/a', redirect_status = 200 }]",
            "key `redirect_status`",
        ),
        ("roots.'a.test:443' = '/a'", "without a port"),
        ("roots.'*.test' = '/a'", "not an ASCII host name"),
        ("roots = { a = '/a', A = '/b' }", "repeated"),
        ("roots.a = '/..'", "not an absolute path"),
    ] {
        let error = format!("{:#}", Settings::parse(text).err().unwrap());
        assert!(error.contains(expected), "{text}: {error}");
    }
    let settings = Settings::parse("\u{feff}[roots]\r\na = '/b'\r\n").unwrap();
    assert_eq!(settings.get_roots()["a"], "/b");
}
