//! Responses with the content of a file.

use std::{borrow::Cow, ops::Range};

use http::StatusCode;
use splitkey_link::digest::Part;
use splitkey_store::BlobRef;

use super::{Body, HttpConfig, Response};

/// Stands for the type of a non-empty file that only the origin's store can read. No media type is empty.
pub(super) const MANIFEST_TYPE_PLACEHOLDER: &str = "";

pub(super) fn get_content_type<'a>(path: &[u8], config: &'a HttpConfig) -> Cow<'a, str> {
    let separator_index = path.iter().rposition(|byte| matches!(byte, b'.' | b'/'));
    let extension = match &path[separator_index.unwrap_or(0)..] {
        [b'.', extension @ ..] => str::from_utf8(extension).unwrap_or_default(),
        _ => "",
    };
    if let Some(media_type) = config.content_types.get(extension) {
        return media_type.into();
    }
    // Extensions that the library lacks or gives a meaning other than a mirror's.
    let media_type = match extension {
        "deb" | "udeb" | "ddeb" => "application/vnd.debian.binary-package",
        "rpm" | "drpm" => "application/x-rpm",
        "iso" => "application/x-iso9660-image",
        "zst" => "application/zstd",
        "dsc" | "changes" | "buildinfo" | "repo" | "diff" | "patch" | "sha256" => "text/plain",
        _ => (mime_guess::from_ext(extension).first_raw()).unwrap_or("application/octet-stream"),
    };
    match media_type.strip_prefix("text/") {
        // The field would override the encoding that these formats declare themselves.
        None | Some("html" | "xml" | "css") => media_type.into(),
        Some(_) => format!("{media_type}; charset=utf-8").into(),
    }
}

fn to_part(range: &Range<u64>) -> Part {
    Part::Range {
        offset: range.start,
        length: range.end - range.start,
    }
}

pub(super) fn create_blob_response(
    status: StatusCode,
    blob: BlobRef,
    range: Range<u64>,
    content_type: &str,
) -> Response {
    let body = if range.is_empty() {
        Body::Text(Vec::new())
    } else {
        Body::Blob(blob, vec![to_part(&range)])
    };
    let mut response = Response::new(status, body);
    match content_type {
        MANIFEST_TYPE_PLACEHOLDER => response.needs_manifest_type = true,
        _ => response.add_field("Content-Type", &[content_type.as_bytes()]),
    }
    response
}

pub(super) fn create_range_response(
    blob: BlobRef,
    ranges: &[Range<u64>],
    content_type: &str,
) -> Response {
    let format_range =
        |range: &Range<u64>| format!("bytes {}-{}/{}", range.start, range.end - 1, blob.size);
    let (mut response, content_range) = match ranges {
        [] => (
            create_unsatisfiable_response(content_type),
            format!("bytes */{}", blob.size),
        ),
        [range] => (
            create_blob_response(
                StatusCode::PARTIAL_CONTENT,
                blob,
                range.clone(),
                content_type,
            ),
            format_range(range),
        ),
        _ => {
            // A file cannot feasibly contain 128 bits of its own hash.
            let boundary = hex::encode(&blob.hash.0[..16]);
            let mut parts = Vec::with_capacity(2 * ranges.len() + 1);
            for range in ranges {
                let text = format!(
                    "\r\n--{boundary}\r\nContent-Type: {content_type}\r\nContent-Range: {}\r\n\r\n",
                    format_range(range)
                );
                parts.extend([Part::Text { text }, to_part(range)]);
            }
            let text = format!("\r\n--{boundary}--\r\n");
            parts.push(Part::Text { text });
            let mut response = Response::new(StatusCode::PARTIAL_CONTENT, Body::Blob(blob, parts));
            response.add_field(
                "Content-Type",
                &[b"multipart/byteranges; boundary=", boundary.as_bytes()],
            );
            return response;
        }
    };
    if !ranges.is_empty() {
        response.add_field("Accept-Ranges", &[b"bytes"]);
    }
    response.add_field("Content-Range", &[content_range.as_bytes()]);
    response
}

/// Whether `wget -r` parses a file of this type.
pub(super) fn may_have_links(content_type: &str) -> bool {
    ["text/html", "application/xhtml+xml", "text/css"]
        .iter()
        .any(|prefix| content_type.starts_with(prefix))
}

/// `wget -r -c` follows the links in a complete copy only if the 416 has a type that it parses.
fn create_unsatisfiable_response(content_type: &str) -> Response {
    let status = StatusCode::RANGE_NOT_SATISFIABLE;
    if !may_have_links(content_type) {
        return Response::with_message(status, "No range overlaps the file.");
    }
    let mut response = Response::new(status, Body::Text(Vec::new()));
    response.add_field("Content-Type", &[content_type.as_bytes()]);
    response
}
