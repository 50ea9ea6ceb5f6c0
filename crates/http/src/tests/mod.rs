mod clients;
mod redirect_targets;
mod settings;
mod url_history;

use proptest::prelude::*;
use splitkey_catalog::state::{
    CatalogPath, CatalogState, Change, Command, Content, FileAttributes, FormatVersion, Provenance,
    PublicationId,
};
use splitkey_link::digest::Part;
use splitkey_store::BlobRef;

use super::{range::parse_ranges, *};

const PUBLISH_TIME: u64 = 1_700_000_000;
const CONTENT: &[u8] = b"0123456789abcdefghij";

fn publish<P: AsRef<[u8]>>(state: &mut CatalogState, paths: &[P], content: &[u8]) {
    publish_with_date(state, paths, content, None);
}

fn publish_with_date<P: AsRef<[u8]>>(
    state: &mut CatalogState,
    paths: &[P],
    content: &[u8],
    modified: Option<u64>,
) {
    let attributes = FileAttributes {
        modified,
        sha256: None,
    };
    let id = PublicationId {
        base_generation: state.generation(),
        nonce: rand::random(),
    };
    let file = Content::File(BlobRef::from_content(content));
    let changes = (paths.iter())
        .map(|path| {
            Change::PutFile(
                CatalogPath::parse(path).unwrap(),
                file.clone().into(),
                attributes,
            )
        })
        .collect();
    let time = PUBLISH_TIME;
    let provenance = Provenance {
        author: "test".into(),
        prefix: Some(CatalogPath::default()),
        is_archive: false,
    };
    state
        .apply(Command::BeginScoped {
            id,
            time,
            provenance,
            quota: None,
        })
        .unwrap();
    state
        .apply(Command::Stage {
            id,
            batch_index: 0,
            changes,
        })
        .unwrap();
    let commit = Command::Commit {
        id,
        batch_count: 1,
        durability_epoch: state.get_durability_epoch(),
        time,
        description: String::new(),
    };
    state.apply(commit).unwrap();
}

/// Every file holds `CONTENT`, and `/replaced` has held something else.
fn create_state() -> CatalogState {
    let mut state = CatalogState::default();
    state
        .apply(Command::RaiseFormat(FormatVersion::LATEST))
        .unwrap();
    publish(&mut state, &["replaced"], b"earlier content");
    let paths = [
        "replaced",
        "file",
        "pool/a_1+b~rc1.deb",
        "pool/primary.xml.gz",
        "a b/c",
    ];
    publish(&mut state, &paths, CONTENT);
    state
}

struct Reply {
    status: u16,
    head: String,
    body: String,
}

impl Reply {
    fn get_field(&self, name: &str) -> Option<&str> {
        (self.head.lines()).find_map(|line| line.strip_prefix(name)?.strip_prefix(": "))
    }
}

fn send(state: &CatalogState, method: &str, target: &str, fields: &[&str]) -> Reply {
    send_to_host(state, "h", method, target, fields)
}

fn send_to_host(
    state: &CatalogState,
    host: &str,
    method: &str,
    target: &str,
    fields: &[&str],
) -> Reply {
    let fields: String = fields.iter().flat_map(|field| [field, "\r\n"]).collect();
    let input = format!("{method} {target} HTTP/1.1\r\nHost: {host}\r\n{fields}\r\n");
    let request = Request::parse(input.as_bytes()).unwrap().unwrap();
    let mut site = Site::new(&HttpConfig::default()).unwrap();
    site.set_unix_time(PUBLISH_TIME + 7200);
    let mut response = site.select_response(&request, state);
    if let Body::Listing(listing) = &mut response.body {
        while !listing.is_measured() {
            listing.measure_slice();
        }
    }
    response.check_listing_length();
    let status = response.status.as_u16();
    let (mut output, body) = site.finish_response(response, &request, "date");
    match body {
        Body::Blob(_, parts) => parts.iter().for_each(|part| match part {
            Part::Text { text } => output.extend(text.as_bytes()),
            Part::Range { offset, length } => {
                output.extend(&CONTENT[*offset as usize..][..*length as usize])
            }
        }),
        Body::Listing(mut listing) => {
            while !listing.is_finished() {
                output.extend(listing.render_slice());
            }
        }
        _ => {}
    }
    let (head, body) = str::from_utf8(&output)
        .unwrap()
        .split_once("\r\n\r\n")
        .unwrap();
    let reply = Reply {
        status,
        head: head.into(),
        body: body.into(),
    };
    if method == "HEAD" || status == 304 {
        assert_eq!(reply.body, "");
    } else if reply.get_field("Transfer-Encoding").is_none() {
        assert_eq!(
            reply.get_field("Content-Length").unwrap(),
            body.len().to_string()
        );
    }
    reply
}

fn get(target: &str, fields: &[&str]) -> Reply {
    send(&create_state(), "GET", target, fields)
}

#[test]
fn targets_are_normalized() {
    for (target, expected_status) in [
        ("/pool/a_1+b~rc1.deb", 200),
        ("/pool/a_1%2bb%7Erc1.deb", 200),
        ("//pool/.//x/../a_1+b~rc1.deb?ignored", 200),
        ("https://h/file", 200),
        ("/a+b/c", 404),
        ("/file/", 404),
        ("/../file", 400),
        ("/pool/%2e%2e/%2e%2e/file", 400),
        ("/file%00", 400),
        ("/file%2", 400),
        ("file", 400),
    ] {
        assert_eq!(get(target, &[]).status, expected_status, "{target}");
    }
    assert_eq!(
        get("//a%20b?C=N", &[]).get_field("Location"),
        Some("/a%20b/")
    );
}

#[test]
fn head_has_the_fields_of_get_and_compressed_files_have_no_encoding() {
    let reply = get(
        "/pool/primary.xml.gz",
        &["Accept: */*", "Accept-Encoding: gzip"],
    );
    assert_eq!(reply.get_field("Content-Type"), Some("application/gzip"));
    assert_eq!(reply.get_field("Content-Encoding"), None);
    assert_eq!(
        send(&create_state(), "HEAD", "/pool/primary.xml.gz", &[]).head,
        reply.head
    );
    assert_eq!(
        send(&create_state(), "PUT", "/file", &[]).get_field("Allow"),
        Some("GET, HEAD, OPTIONS")
    );
}

#[test]
fn conditions_and_the_resume_guard_select_the_status() {
    let reply = get("/replaced", &[]);
    let (etag, date) = (
        reply.get_field("ETag").unwrap(),
        reply.get_field("Last-Modified").unwrap(),
    );
    for (fields, expected_status) in [
        ("If-None-Match: \"x\", W/ETAG", 304),
        ("If-None-Match: \"x\"|If-None-Match: ETAG", 304),
        ("If-None-Match: *", 304),
        ("If-None-Match: \"x\"|If-Modified-Since: DATE", 200),
        ("If-Modified-Since: DATE", 304),
        ("If-Modified-Since: DATE|User-Agent: Wget/1.21", 200),
        ("If-Modified-Since: LATER", 200),
        ("If-Match: W/ETAG", 412),
        ("If-Unmodified-Since: LATER", 412),
        ("Range: bytes=5-", 412),
        ("Range: bytes=0-4", 412),
        ("Range: bytes=-5", 412),
        ("Range: bytes=0-4|User-Agent: ClamAV/1", 206),
        ("Range: bytes=1-4", 412),
        ("Range: bytes=15-19", 412),
        ("Range: bytes=0-4|User-Agent: rclone/v1.60", 412),
        ("Range: bytes=-5|User-Agent: rclone/v1.60", 412),
        ("Range: bytes=0-9,10-19", 412),
        ("Range: bytes=20-", 412),
        ("Range: bytes=0-", 206),
        ("Range: bytes=0-0", 206),
        ("Range: bytes=1-1", 412),
        ("Range: bytes=5-|User-Agent: aria2/1.37.0", 206),
        ("Range: bytes=20-|User-Agent: aria2/1.37.0", 412),
        ("Range: bytes=5-|Want-Digest: SHA-256", 412),
        ("Range: bytes=5-|User-Agent: PackageKit/1.2.6", 206),
        ("Range: bytes=5-|If-Match: *", 412),
        ("Range: bytes=5-|If-None-Match: \"x\"", 412),
        ("Range: bytes=5-|If-Unmodified-Since: not a date", 412),
        ("Range: bytes=5-|User-Agent: Wget/1.21 (not pacman)", 412),
        ("Range: bytes=5-|User-Agent: pacman/7.1.0", 416),
        ("Range: bytes=5-|User-Agent: Pamac/11.7", 416),
        (
            "Range: bytes=19-|If-Modified-Since: DATE|User-Agent: Wget/1",
            412,
        ),
        (
            "Range: bytes=20-|If-Modified-Since: DATE|User-Agent: Wget/1",
            304,
        ),
        (
            "Range: bytes=21-|If-Modified-Since: DATE|User-Agent: Wget/1",
            412,
        ),
        (
            "Range: bytes=20-|If-Modified-Since: LATER|User-Agent: Wget/1",
            412,
        ),
        ("Range: bytes=20-|User-Agent: libdnf", 412),
        ("Range: bytes=5-9|User-Agent: libdnf", 206),
        ("Range: bytes=0-|User-Agent: Axel/2.17.11", 412),
        ("Range: bytes=5-|If-None-Match: ETAG", 412),
        (
            "Range: bytes=19-|User-Agent: curl/8|If-None-Match: ETAG",
            412,
        ),
        (
            "Range: bytes=20-|User-Agent: curl/8|If-None-Match: ETAG",
            304,
        ),
        (
            "Range: bytes=20-|User-Agent: curl/8|If-Modified-Since: DATE|If-None-Match: ETAG",
            304,
        ),
        (
            "If-Modified-Since: DATE|If-None-Match: ETAG|Range: bytes=20-|User-Agent: curl/8",
            412,
        ),
        ("Range: bytes=5-|If-Modified-Since: DATE|Via: 1.1 a", 412),
        ("Range: bytes=5-|If-Modified-Since: DATE", 304),
        ("Range: bytes=5-|If-None-Match: ETAG|If-Range: ETAG", 304),
        (
            "Range: bytes=5-|If-None-Match: ETAG|Sec-Fetch-Mode: cors",
            304,
        ),
        ("Range: bytes=5-|If-Match: ETAG", 206),
        ("Range: bytes=5-|If-Unmodified-Since: DATE", 206),
        ("Range: bytes=5-|If-Range: ETAG", 206),
        ("Range: bytes=5-|If-Range: DATE", 206),
        ("Range: bytes=20-|If-Range: DATE", 416),
        ("Range: bytes=5-|If-Range: W/ETAG", 200),
        ("Range: bytes=5-|If-Range: LATER", 200),
    ] {
        let text = (fields.replace("ETAG", etag).replace("DATE", date))
            .replace("LATER", "Fri, 01 Jan 2100 00:00:00 GMT");
        let reply = get("/replaced", &text.split('|').collect::<Vec<_>>());
        assert_eq!(reply.status, expected_status, "{fields}");
    }
    for version in [etag.replace('"', ""), etag.replace('"', "%22")] {
        assert_eq!(
            get(
                &format!("/replaced?a&version={version}"),
                &["Range: bytes=5-"]
            )
            .status,
            206
        );
    }
    assert_eq!(get("/file?version=other", &[]).status, 412);
}

#[test]
fn wget_revalidates_a_date_from_before_the_publish() {
    let mut state = create_state();
    publish_with_date(&mut state, &["old"], CONTENT, Some(1000));
    let condition = format!("If-Modified-Since: {}", to_http_date(1000));
    let fields = [&*condition, "User-Agent: Wget/1.21"];
    assert_eq!(send(&state, "GET", "/old", &fields).status, 304);
}

#[test]
fn wget_revalidates_only_a_complete_listing() {
    let state = create_state();
    let reply = send(&state, "GET", "/pool/", &[]);
    let condition = format!(
        "If-Modified-Since: {}",
        reply.get_field("Last-Modified").unwrap()
    );
    let length: u64 = reply.get_field("Content-Length").unwrap().parse().unwrap();
    for (offset, expected_status) in [(length, 200), (length - 1, 412)] {
        let range = format!("Range: bytes={offset}-");
        let fields = [&*condition, &*range, "User-Agent: Wget/1.21"];
        assert_eq!(
            send(&state, "GET", "/pool/", &fields).status,
            expected_status
        );
    }
}

#[test]
fn time_of_a_request_is_linear_in_its_segment_count() {
    let mut state = create_state();
    settings::apply_settings(
        &mut state,
        "location = [{ prefix = '/a', redirect = '/b' }]",
    );
    // Other processes can only add time, so the minimum is that of an idle machine.
    let measure_request = |segment_count| {
        let target = "/a".repeat(segment_count);
        let durations = (0..40).map(|_| {
            let start_time = std::time::Instant::now();
            send(&state, "GET", &target, &[]);
            start_time.elapsed()
        });
        durations.min().unwrap()
    };
    let (short, long) = (measure_request(500), measure_request(8000));
    assert!(
        long < 60 * short,
        "{long:?} for 16 times the segments of {short:?}"
    );
}

#[test]
fn lftp_resumes_but_gets_no_segment() {
    for (range, expected_status) in [
        ("Range: bytes=5-", 206),
        ("Range: bytes=5-19", 412),
        ("Range: bytes=20-", 416),
    ] {
        let reply = get("/file", &[range, "User-Agent: lftp/4.9.2"]);
        assert_eq!(reply.status, expected_status, "{range}");
    }
}

#[test]
fn chunked_bodies_decode_to_the_ordinary_ones() {
    for (target, field) in [
        ("/file", "A: b"),
        ("/file", "Range: bytes=9-12,0-1"),
        ("/pool/", "A: b"),
    ] {
        let reply = get(target, &["Accept-Encoding: identity", field]);
        let (mut rest, mut decoded) = (&reply.body[..], String::new());
        while rest != "0\r\n\r\n" {
            let (size, data) = rest.split_once("\r\n").unwrap();
            let (chunk, tail) = data.split_at(usize::from_str_radix(size, 16).unwrap());
            decoded += chunk;
            rest = tail.strip_prefix("\r\n").unwrap();
        }
        assert_eq!(decoded, get(target, &[field]).body);
        assert_eq!(reply.get_field("Content-Length"), None);
    }
    let (mut head, length) = (Vec::new(), 5 << 30);
    let parts = chunks::encode_chunks(vec![Part::Range { offset: 1, length }], "", &mut head);
    assert_eq!((&head[..], parts.len()), (&b"3fffffff\r\n"[..], 12));
}

#[test]
fn whole_chunked_body_states_its_length() {
    for target in ["/file", "/pool/"] {
        let length = get(target, &[]).body.len();
        let reply = get(target, &["Accept-Encoding: identity"]);
        assert_eq!(reply.get_field("Content-Range"), None);
        let reply = get(target, &["Accept-Encoding: identity", "Connection: close"]);
        assert_eq!(reply.get_field("Content-Range"), None);
        let get_in_wget_order = |user_agent, connection| {
            let fields = [
                user_agent,
                "Accept: */*",
                "Accept-Encoding: identity",
                connection,
            ];
            get(target, &fields)
        };
        // Java never puts `Host` first, so this is wget.
        let reply = get_in_wget_order("User-Agent: Java/17", "Connection: Keep-Alive");
        assert_eq!(reply.get_field("Transfer-Encoding"), None);
        assert_eq!(
            reply.get_field("Content-Length"),
            Some(&*length.to_string())
        );
        for reply in [
            get_in_wget_order("User-Agent: Java/17", "Connection: close"),
            get_in_wget_order("User-Agent: python-urllib3/1.26", "Connection: Keep-Alive"),
        ] {
            assert_eq!(reply.get_field("Connection"), Some("close"));
            assert_eq!(reply.get_field("Transfer-Encoding"), Some("chunked"));
            assert_eq!(
                reply.get_field("Content-Range"),
                Some(&*format!("bytes 0-{}/{length}", length - 1))
            );
        }
    }
    let reply = get(
        "/file",
        &[
            "User-Agent: tool",
            "Accept: */*",
            "Accept-Encoding: identity",
            "Range: bytes=1-",
            "If-Range: \"other\"",
            "Connection: close",
        ],
    );
    assert_eq!(
        (reply.status, reply.get_field("Content-Range")),
        (200, None)
    );
    assert_eq!(reply.get_field("Transfer-Encoding"), Some("chunked"));
}

#[test]
fn etag_follows_a_file_only_for_an_empty_tag() {
    const CONDITION: &str = "If-None-Match: \"\"";
    for target in ["/file", "/pool/"] {
        let head = send(&create_state(), "HEAD", target, &[CONDITION]);
        let (reply, etag) = (get(target, &[CONDITION]), head.get_field("ETag").unwrap());
        assert_eq!(reply.get_field("ETag"), None);
        assert!(
            reply
                .body
                .ends_with(&format!("\r\n0\r\nETag: {etag}\r\n\r\n"))
        );
    }
    assert!(
        get("/file", &["If-None-Match: \"other\""])
            .get_field("ETag")
            .is_some()
    );
    for target in ["/file", "/pool/"] {
        let reply = get(target, &[CONDITION, "Via: 1.1 cache"]);
        assert!(reply.get_field("Content-Length").is_some());
        let etag = reply.get_field("ETag").unwrap();
        assert!(etag.ends_with("-provisional\""));
        assert!((reply.get_field("Cache-Control").unwrap()).ends_with(", private"));
        let condition = format!("If-None-Match: {etag}");
        let next = get(target, &[&condition, "Via: 1.1 cache"]);
        assert_eq!((next.status, next.get_field("ETag")), (200, Some(etag)));
        assert_eq!(get(target, &[&condition]).get_field("ETag"), None);
    }
}

#[test]
fn resume_guard_404_is_private() {
    let reply = get("/pool/", &["Range: bytes=1-", "User-Agent: wget2/1.99.1"]);
    assert_eq!(reply.status, 404);
    assert!(
        reply
            .get_field("Cache-Control")
            .unwrap()
            .ends_with(", private")
    );
}

#[test]
fn ranges_select_bytes() {
    for (field, expected_status, expected_range) in [
        ("bytes=2-4", 206, Some("bytes 2-4/20")),
        ("bytes=-300", 206, Some("bytes 0-19/20")),
        (
            "bytes=18-99999999999999999999999",
            206,
            Some("bytes 18-19/20"),
        ),
        ("bytes=50-60, 3-3", 206, Some("bytes 3-3/20")),
        ("bytes=20-", 416, Some("bytes */20")),
        ("bytes=-0", 416, Some("bytes */20")),
        ("bytes=4-2", 200, None),
        ("bytes=0-,0-", 200, None),
        ("lines=1-2", 200, None),
    ] {
        let reply = get("/file", &[&format!("Range: {field}")]);
        assert_eq!(
            (reply.status, reply.get_field("Content-Range")),
            (expected_status, expected_range),
            "{field}"
        );
    }
    let reply = get("/file", &["Range: bytes=10-12,0-1"]);
    let (_, boundary) = reply
        .get_field("Content-Type")
        .unwrap()
        .split_once("boundary=")
        .unwrap();
    let expected_body = "\r\n--B\r\nContent-Type: application/octet-stream\r\nContent-Range: bytes 10-12/20\r\n\r\nabc\
        \r\n--B\r\nContent-Type: application/octet-stream\r\nContent-Range: bytes 0-1/20\r\n\r\n01\r\n--B--\r\n";
    assert_eq!(reply.body.replace(boundary, "B"), expected_body);

    let repeat_range = |count| format!("bytes={}", "1-1,".repeat(count)).into_bytes();
    assert_eq!(
        parse_ranges(&repeat_range(512), 1 << 40).unwrap().len(),
        512
    );
    assert_eq!(parse_ranges(&repeat_range(513), 1 << 40), None);
}

#[test]
fn range_of_a_whole_empty_file_is_ignored() {
    let mut state = create_state();
    publish(&mut state, &["empty", "replaced"], b"");
    for (range, expected_statuses) in [
        ("0-", [200; 2]),
        ("0-99", [200; 2]),
        ("-5", [200; 2]),
        ("5-", [416, 412]),
    ] {
        let field = format!("Range: bytes={range}");
        let statuses =
            ["/empty", "/replaced"].map(|url| send(&state, "GET", url, &[&field]).status);
        assert_eq!(statuses, expected_statuses, "{range}");
    }
}

#[test]
fn listing_escapes_names_and_spans_slices() {
    let mut state = CatalogState::default();
    let mut paths: Vec<Vec<u8>> = (0..3000)
        .map(|index| format!("<d>/{index:05}").into())
        .collect();
    paths.extend(
        [
            &b"<d>/\"><script>&"[..],
            b"<d>/javascript:x/y",
            b"<d>/caf\xe9",
        ]
        .map(Vec::from),
    );
    publish(&mut state, &paths, CONTENT);
    let body = send(&state, "GET", "/%3Cd%3E/", &[]).body;
    assert_eq!(body.matches("<a href").count(), 3004);
    for expected in [
        "<h1>Index of /&lt;d&gt;/</h1>",
        "<a href=\"%22%3E%3Cscript%3E%26\">&quot;&gt;&lt;script&gt;&amp;</a>",
        "<a href=\"javascript%3Ax/\">",
        "<a href=\"caf%E9\">",
        " 14-Nov-2023 22:13             20\n",
    ] {
        assert!(body.contains(expected), "{expected}");
    }
    assert_eq!(send(&state, "GET", "/", &["Range: bytes=9-"]).status, 412);
}

#[test]
fn invalid_heads_are_rejected() {
    let long_text = "a".repeat(MAX_HEAD_LENGTH);
    for (input, expected_status) in [
        ("\x16\x03\x01".into(), 400),
        ("GET / HTTP/1.1\r\n\r\n".into(), 400),
        ("GET / HTTP/1.1\r\nHost: a\r\nHost: b\r\n\r\n".into(), 400),
        ("GET / HTTP/1.1\r\nHost:\r\n\r\n".into(), 400),
        ("GET / HTTP/1.1\r\nHost: a b\r\n\r\n".into(), 400),
        ("GET / HTTP/1.1\r\nHost: a/b\r\n\r\n".into(), 400),
        ("GET / HTTP/1.1\r\nHost: a..b\r\n\r\n".into(), 400),
        ("GET / HTTP/1.1\r\nHost: a:x\r\n\r\n".into(), 400),
        ("GET / HTTP/1.1\r\nHost: [::1\r\n\r\n".into(), 400),
        ("GET https://u@a/ HTTP/1.1\r\nHost: a\r\n\r\n".into(), 400),
        ("GET / HTTP/1.1\r\nHost : a\r\n\r\n".into(), 400),
        (
            "GET / HTTP/1.1\r\nHost: a\r\nContent-Length: 5\r\n\r\n".into(),
            400,
        ),
        (
            "GET / HTTP/1.1\r\nHost: a\r\nContent-Length: +0\r\n\r\n".into(),
            400,
        ),
        (
            "GET / HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\n".into(),
            400,
        ),
        ("GET /a b HTTP/1.1\r\n".into(), 400),
        ("PRI * HTTP/2.0\r\n\r\n".into(), 505),
        (format!("GET /{long_text}"), 414),
        (
            format!("GET / HTTP/1.1\r\nCookie: {long_text}\r\n\r\n"),
            431,
        ),
        (format!("GET / HTTP/1.1\r\n{}", "A: b\r\n".repeat(200)), 431),
    ] {
        let error = Request::parse(input.as_bytes()).unwrap().unwrap_err();
        assert_eq!(error.status, expected_status, "{input:.80}");
    }
}

#[test]
fn persistence_follows_the_version_options_and_body() {
    for (input, expected_keep_alive) in [
        (
            "GET / HTTP/1.1\r\nHost: a\r\nContent-Length: 0\r\n\r\n",
            true,
        ),
        (
            "GET / HTTP/1.1\r\nHost: a\r\nConnection: TE, Close\r\n\r\n",
            false,
        ),
        ("GET / HTTP/1.0\r\n\r\n", false),
        ("\r\nGET / HTTP/1.0\nConnection: Keep-Alive\n\n", true),
        (
            "POST / HTTP/1.1\r\nHost: a\r\nContent-Length: 5\r\n\r\n",
            false,
        ),
    ] {
        let request = Request::parse(input.as_bytes()).unwrap().unwrap();
        assert_eq!(
            (request.keep_alive, request.length),
            (expected_keep_alive, input.len()),
            "{input}"
        );
        assert!(Request::parse(&input.as_bytes()[..input.len() - 1]).is_none());
    }
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: proptest::test_runner::RngSeed::Fixed(1), cases: 2000, ..Default::default() })]

    #[test]
    fn replaced_file_is_served_without_a_validator_only_to_readers_of_its_ends(specifiers in "([0-9]{0,2}-[0-9]{0,2} ?,?){1,3}") {
        let field = format!("Range: bytes={specifiers}");
        let reply = get("/replaced", &[&field, "User-Agent: ClamAV/1.4.3"]);
        let has_only_end_ranges = specifiers.split(',').map(str::trim).all(|specifier| {
            specifier.is_empty() || specifier.starts_with('-') || (specifier.starts_with("0-") && specifier != "0-")
        });
        let unguarded = get("/file", &[&field]);
        prop_assert!(matches!(unguarded.status, 200 | 206 | 416));
        let is_protected = |reply: &Reply| {
            reply.status == 412 || reply.body.as_bytes() == CONTENT
                || reply.get_field("Content-Range") == Some("bytes 0-0/20")
        };
        if has_only_end_ranges && unguarded.status != 416 {
            prop_assert_eq!(reply.status, unguarded.status);
            prop_assert_eq!(reply.get_field("Content-Range"), unguarded.get_field("Content-Range"));
        } else {
            prop_assert!(is_protected(&reply));
        }
        prop_assert!(is_protected(&get("/replaced", &[&field])));
        prop_assert!(is_protected(&get("/replaced", &[&field, "User-Agent: rclone/v1.60"])));
    }
}

#[test]
fn response_that_starts_late_has_the_fields_of_its_own_settings() {
    let request = Request::parse(b"GET /absent HTTP/1.1\r\nHost: h\r\n\r\n")
        .unwrap()
        .unwrap();
    let mut site = Site::new(&HttpConfig::default()).unwrap();
    let (old_state, mut new_state) = (create_state(), create_state());
    settings::apply_settings(
        &mut new_state,
        "[[location]]\nprefix = '/'\nheaders.X-Version = 'new'",
    );
    let response = site.select_response(&request, &new_state);
    site.select_response(&request, &old_state);
    let (head, _) = site.finish_response(response, &request, "date");
    assert!(String::from_utf8(head).unwrap().contains("X-Version: new"));
}
