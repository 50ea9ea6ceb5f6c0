//! Any request (head, target, ranges, conditions) gets one well-formed response head, whose
//! `Content-Length` matches a body that lies within its blob.

use std::sync::LazyLock;

use splitkey_catalog::CatalogState;
use splitkey_http::{Body, Capabilities, Request, Site, detect_manifest_type};
use splitkey_link::digest::Part;

static STATE: LazyLock<CatalogState> = LazyLock::new(crate::catalog_snapshot::create_state);
static SITE: LazyLock<Site> = LazyLock::new(|| Site::new(&Default::default()).unwrap());

pub fn create_seeds() -> Vec<Vec<u8>> {
    [
        "GET //latest/./a_1%2bb~rc1.deb HTTP/1.1\r\nRange: bytes=0-9, 500-, -1",
        "GET /replaced?version=x HTTP/1.1\r\nRange: bytes=1-\r\nIf-Range: \"x\"\r\nUser-Agent: zsync",
        "HEAD https://localhost/pool/../replaced HTTP/1.0\r\nIf-None-Match: W/\"x\", *\r\nConnection: keep-alive",
        "GET /pool/ HTTP/1.1\r\nIf-Modified-Since: Tue, 14 Nov 2023 22:13:20 GMT\r\nContent-Length: 0",
        "GET /pool/ HTTP/1.1\r\nRange: bytes=9-\r\nUser-Agent: Wget/1\r\nAccept: */*\r\nIf-None-Match: *",
        "GET /pool?query HTTP/1.1\r\nIf-Match: \"x\"",
    ]
    .map(|start| format!("{start}\r\nHost: localhost\r\n\r\n"))
    .into_iter()
    .chain([
        "GET /replaced HTTP/1.1\r\nAccept-Encoding: identity\r\nHost: h\r\nUser-Agent: a\r\nConnection: close\r\n\r\n".into(),
        r#"{"mediaType": "application/vnd.oci.image.index.v1+json", "manifests": []}"#.into(),
    ])
    .map(String::into_bytes)
    .collect()
}

/// A necessary condition for both length fields that does not depend on the product's recognition.
fn may_be_direct_urllib(input: &[u8]) -> bool {
    let mut headers = [httparse::EMPTY_HEADER; 128];
    let mut request = httparse::Request::new(&mut headers);
    request.parse(input).unwrap();
    let has_field =
        |name| (request.headers.iter()).any(|header| header.name.eq_ignore_ascii_case(name));
    request.version == Some(1)
        && (request.headers.last())
            .is_some_and(|last| last.name == "Connection" && last.value == b"close")
        && ["User-Agent", "Accept-Encoding"].into_iter().all(has_field)
        && !["Via", "Forwarded", "X-Forwarded-For"]
            .into_iter()
            .any(has_field)
}

pub fn check_input(input: &[u8]) {
    // A published file's content can become a field's value too.
    assert!((detect_manifest_type(input).bytes()).all(|byte| byte.is_ascii_graphic()));
    let Some(Ok(request)) = Request::parse(input) else {
        return;
    };
    let mut site = SITE.clone();
    let mut response = site.create_response_without_barrier(&request, &STATE);
    match &mut response.body {
        Body::Listing(listing) => {
            while !listing.is_measured() {
                listing.measure_slice();
            }
        }
        Body::Blob(blob, parts) => assert!(parts.iter().all(|part| match *part {
            Part::Range { offset, length } => length > 0 && offset + length <= blob.size,
            Part::Text { .. } => true,
        })),
        Body::None | Body::Text(_) => {}
    }
    response.check_listing_length();
    let expected_length = (!matches!(response.status.as_u16(), 204 | 304))
        .then(|| response.body.get_length().to_string());
    let (output, _) = site.finish_response(response, &request, "date");
    let mut headers = [httparse::EMPTY_HEADER; 32];
    let mut head = httparse::Response::new(&mut headers);
    assert!(head.parse(&output).unwrap().is_complete());
    let lengths = head
        .headers
        .iter()
        .filter(|header| header.name.eq_ignore_ascii_case("content-length"));
    let lengths = Vec::from_iter(lengths.map(|header| header.value));
    let is_chunked = head
        .headers
        .iter()
        .any(|header| header.name == "Transfer-Encoding");
    let accepts_both = (request.capabilities).contains(Capabilities::ACCEPTS_BOTH_LENGTH_FIELDS);
    assert!(!accepts_both || may_be_direct_urllib(input));
    let expected_length = expected_length.filter(|_| !is_chunked || accepts_both);
    assert!(lengths == Vec::from_iter(expected_length.iter().map(String::as_bytes)));
    let location = head.headers.iter().find(|header| header.name == "Location");
    assert!(location.is_none_or(|header| !matches!(header.value, [b'/', b'/' | b'\\', ..])));
}
