use splitkey_catalog::state::ExtensionCommand;

use super::*;

/// The change is half an hour before the site's time.
pub(super) fn apply_settings(state: &mut CatalogState, text: &str) {
    let update = Settings::create_update(state, text, PUBLISH_TIME + 5400);
    let command = ExtensionCommand::UpdateSiteSettings(update.unwrap());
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
fn index_date_does_not_validate_a_listing_after_undated_settings() {
    let mut state = create_state();
    publish(&mut state, &["site/index.html"], CONTENT);
    let index = send(&state, "GET", "/site/", &[]);
    assert_eq!(index.body.as_bytes(), CONTENT);
    let command = ExtensionCommand::SetSiteSettings {
        text: "[[location]]\nprefix = '/'\nindex = false".into(),
        roots: Default::default(),
    };
    state.apply(Command::Extension(command)).unwrap();
    let date = index.get_field("Last-Modified").unwrap();
    let listing = send(
        &state,
        "GET",
        "/site/",
        &[&format!("If-Modified-Since: {date}")],
    );
    assert_eq!(
        (listing.status, listing.get_field("Last-Modified")),
        (200, Some(date))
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
fn accept_selects_the_index_file_and_each_variant_has_its_own_validator() {
    let mut state = create_state_with(
        "location = [{ prefix = '/', index = ['absent.txt', 'index.html', 'index.json'] }]",
    );
    publish(&mut state, &["site/index.json"], &CONTENT[..9]);
    let html_etag = send(&state, "GET", "/site/", &[])
        .get_field("ETag")
        .unwrap()
        .to_owned();
    for (accept, is_html) in [
        ("*/*", true),
        ("image/png", true),
        ("application/json;q=x", true),
        ("application/json;q=0.2, text/*;q=0.3", true),
        ("Application/JSON", false),
        ("*/*, text/html;q=0", false),
        ("text/html; Q=0.01, application/*;level=1", false),
    ] {
        let accept = format!("Accept: {accept}");
        let send_with = |fields: &[&str]| {
            let reply = send(&state, "GET", "/site/", &[&[&*accept], fields].concat());
            assert_eq!(reply.get_field("Vary"), Some("Accept"));
            reply
        };
        let reply = send_with(&[]);
        assert_eq!(
            reply.get_field("Content-Type") == Some("text/html"),
            is_html,
            "{accept}"
        );
        let date = reply.get_field("Last-Modified").unwrap();
        let statuses = [
            send_with(&[&format!("If-None-Match: {html_etag}")]),
            send_with(&["Range: bytes=5-", &format!("If-Range: {html_etag}")]),
            send_with(&["Range: bytes=5-", &format!("If-Range: {date}")]),
            send_with(&["Range: bytes=5-"]),
        ]
        .map(|reply| reply.status);
        let expected_statuses = if is_html {
            [304, 206, 200, 412]
        } else {
            [200, 200, 200, 412]
        };
        assert_eq!(statuses, expected_statuses, "{accept}");
    }
}

#[test]
fn patterns_win_over_prefixes_and_content_fields_describe_only_files() {
    let state = create_state_with(
        "location = [
            { path = '/replaced', headers.Content-Type = 'a/path' },
            { pattern = '/*', headers.Content-Type = 'a/top' },
            { pattern = '/a%20?/{c,d}', headers.Content-Type = 'a/decoded' },
            { pattern = '/**/*.gz', headers = { content-type = 'text/xml', Content-Encoding = 'gzip' } },
            { pattern = '/**', host = 'other', headers.Content-Type = 'a/other' },
            { prefix = '/pool', headers.Content-Type = 'a/prefix' },
            { path = '/site/', headers.Content-Type = 'a/index' },
        ]",
    );
    for (target, expected_type, expected_encoding) in [
        ("/file", "a/top", None),
        ("/replaced", "a/path", None),
        ("/a%20b/c", "a/decoded", None),
        ("/pool/a_1+b~rc1.deb", "a/prefix", None),
        ("/pool/primary.xml.gz", "text/xml", Some("gzip")),
        ("/pool/absent.gz", "text/plain", None),
        ("/pool/", "text/html; charset=utf-8", None),
        ("/site/", "a/index", None),
    ] {
        let reply = send(&state, "GET", target, &[]);
        assert_eq!(reply.head.to_lowercase().matches("content-type").count(), 1);
        assert_eq!(
            ["Content-Type", "Content-Encoding"].map(|name| reply.get_field(name)),
            [Some(expected_type), expected_encoding],
            "{target}"
        );
    }
    let fields = ["Range: bytes=0-1,5-6", "User-Agent: zsync"];
    assert_eq!(
        send(&state, "GET", "/pool/primary.xml.gz", &fields).status,
        200
    );
}

#[test]
fn change_of_root_counts_as_a_change_of_content() {
    let mut state = create_state();
    publish(&mut state, &["v1/changed"], b"earlier content");
    publish(&mut state, &["v1/same", "v2/same", "v2/changed"], CONTENT);
    apply_settings(&mut state, "roots.h = '/v1'");
    let [listing, same, changed] =
        ["/", "/same", "/changed"].map(|path| send(&state, "GET", path, &[]));
    apply_settings(&mut state, "roots.h = '/v2'");
    for (path, reply, expected_statuses) in [
        ("/same", same, [206, 304]),
        ("/changed", changed, [412, 200]),
    ] {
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
        ("GET", "/pool", "A: b", 301, "no-store"),
        (
            "GET",
            "/pool/primary.xml.gz",
            "Range: bytes=99-",
            416,
            "no-cache, max-age=0, must-revalidate",
        ),
        (
            "PUT",
            "/pool/",
            "A: b",
            405,
            "no-cache, max-age=0, must-revalidate",
        ),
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
        (
            "location = [{ prefix = '/a', overflow_redirect = 'http://b' }]",
            "https://HOST",
        ),
        (
            "location = [{ prefix = '/a', overflow_redirect = 'https://b/?c' }]",
            "https://HOST",
        ),
        (
            "location = [{ path = '/a', overflow_redirect = 'https://b' }]",
            "with `prefix`",
        ),
        ("plain_http = { a = 'https://b' }", "http://HOST"),
        ("plain_http = { a = \"http://b\\r\\nC: d\" }", "http://HOST"),
        ("plain_http = { 'a:80' = 'http://b' }", "without a port"),
        (
            "plain_http = { a = 'http://b', A = 'http://c' }",
            "is repeated",
        ),
        (
            "plain_http = { a = 'http://B:80', b = 'http://c' }",
            "leads back",
        ),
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
        ("location = [{ pattern = '*.gz' }]", "\"/**/*.gz\""),
        (
            "location = [{ pattern = '/[a' }]",
            "location 1: key `pattern`",
        ),
        (
            "location = [{ pattern = '/*', redirect = '/a' }]",
            "not `pattern`",
        ),
        (
            "location = [{ prefix = '/', index = ['../a'] }]",
            "not one file name",
        ),
        (
            "location = [{ prefix = '/', index = 'a b' }]",
            "not one file name",
        ),
        (
            "location = [{ prefix = '/', index = 1 }]",
            "a list of file names",
        ),
        (
            "location = [{ path = '/', headers.Content-Type = 'json' }]",
            "not a media type",
        ),
        (
            "location = [{ path = '/', headers.Content-Encoding = 'a, b' }]",
            "not one content coding",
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
    assert_eq!(settings.get_root("a"), "/b");
}
