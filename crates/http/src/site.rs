//! Selection of the response to a request.

use std::ops::Range;

use anyhow::ensure;
use http::{HeaderValue, StatusCode};
use percent_encoding::percent_encode;
use splitkey_catalog::{
    FreshState,
    state::{CatalogState, Listing, Resolution, ResolvedFile},
};
use splitkey_link::digest::Part;
use splitkey_store::BlobRef;

use super::{
    Body, HttpConfig, ListingBody, Request, Response,
    conditions::{RangeVersion, Validators, to_http_date},
    range::parse_ranges,
    response::REVALIDATE_CACHE_CONTROL,
    resume_guard::{Hazard, find_hazard, is_aria2},
    target::{Target, URL_ESCAPES},
};

/// The HTTP behaviour of the site.
#[derive(Clone)]
pub struct Site(HttpConfig);

impl Site {
    pub fn new(config: &HttpConfig) -> anyhow::Result<Self> {
        for (extension, media_type) in &config.content_types {
            ensure!(
                media_type.contains('/') && HeaderValue::from_str(media_type).is_ok(),
                "http.content_types.{extension}: {media_type:?} is not a media type"
            );
        }
        Ok(Self(config.clone()))
    }

    pub fn get_config(&self) -> &HttpConfig {
        &self.0
    }

    /// `state` proves that a read barrier began after the request arrived.
    pub fn create_response(&self, request: &Request, state: &FreshState) -> Response {
        self.select_response(request, state)
    }

    #[cfg(feature = "fuzzing")]
    pub fn create_response_without_barrier(
        &self,
        request: &Request,
        state: &CatalogState,
    ) -> Response {
        self.select_response(request, state)
    }

    pub(super) fn select_response(&self, request: &Request, state: &CatalogState) -> Response {
        if !matches!(request.method, "GET" | "HEAD") {
            let message = "Only GET and HEAD are supported.";
            let mut response = Response::with_message(StatusCode::METHOD_NOT_ALLOWED, message);
            response.add_field("Allow", &[b"GET, HEAD"]);
            return response;
        }
        let target = match Target::parse(request.target) {
            Ok(target) => target,
            Err(message) => return Response::with_message(StatusCode::BAD_REQUEST, message),
        };
        match state.resolve(&target.path) {
            Resolution::File(file) => self.serve_file(request, &target, file, state),
            Resolution::Directory(_) if !target.path.ends_with(b"/") => {
                redirect_to_directory(&target)
            }
            Resolution::Directory(listing) if self.0.listings => {
                serve_listing(request, target, listing)
            }
            Resolution::Directory(_) => {
                Response::with_message(StatusCode::FORBIDDEN, "Directory listings are disabled.")
            }
            Resolution::NotFound => {
                Response::with_message(StatusCode::NOT_FOUND, "The path is not published.")
            }
        }
    }

    fn serve_file(
        &self,
        request: &Request,
        target: &Target,
        file: ResolvedFile,
        state: &CatalogState,
    ) -> Response {
        let blob = file.blob;
        let mut etag = [0; 64];
        hex::encode_to_slice(blob.hash.0, &mut etag).expect("a hash has 64 hexadecimal digits");
        let validators = Validators {
            etag: &etag,
            last_modified: to_http_date(file.last_modified),
        };
        let mut response = respond_conditionally(
            request,
            target,
            &validators,
            file.immutable,
            |range_version| {
                let content_type = self.get_content_type(&target.path);
                let Some(ranges) = get_ranges(request, range_version, blob.size) else {
                    return create_blob_response(StatusCode::OK, blob, 0..blob.size, content_type);
                };
                let hazard = find_hazard(request, &ranges, blob.size, &self.0);
                match hazard.filter(|_| range_version == RangeVersion::Unknown) {
                    Some(hazard @ (Hazard::Gap | Hazard::Preallocation)) => {
                        hazard.create_response()
                    }
                    Some(_) if state.has_held_other_content(&target.path) => {
                        Hazard::EarlierVersion.create_response()
                    }
                    _ => create_range_response(blob, &ranges, content_type),
                }
            },
        );
        // aria2 needs the field before the path changes too: it ignores one that first appears later
        // in its run.
        response.needs_digest = request.want_digest.is_some() || is_aria2(request);
        response
    }

    fn get_content_type(&self, path: &[u8]) -> &str {
        let separator_index = path.iter().rposition(|byte| matches!(byte, b'.' | b'/'));
        let extension = match &path[separator_index.unwrap_or(0)..] {
            [b'.', extension @ ..] => str::from_utf8(extension).unwrap_or_default(),
            _ => "",
        };
        if let Some(media_type) = self.0.content_types.get(extension) {
            return media_type;
        }
        // Extensions that the library lacks or gives a meaning other than a mirror's.
        match extension {
            "deb" | "udeb" | "ddeb" => "application/vnd.debian.binary-package",
            "rpm" | "drpm" => "application/x-rpm",
            "iso" => "application/x-iso9660-image",
            "zst" => "application/zstd",
            "dsc" | "changes" | "buildinfo" | "repo" | "diff" | "patch" | "sha256" => "text/plain",
            _ => {
                (mime_guess::from_ext(extension).first_raw()).unwrap_or("application/octet-stream")
            }
        }
    }
}

/// Evaluates the preconditions, calls `create_response` if they hold, and adds the validators.
fn respond_conditionally(
    request: &Request,
    target: &Target,
    validators: &Validators,
    is_immutable: bool,
    create_response: impl FnOnce(RangeVersion) -> Response,
) -> Response {
    let mut response = match validators.evaluate(request, target.get_version().as_deref()) {
        Ok(range_version) => create_response(range_version),
        Err(status @ StatusCode::NOT_MODIFIED) => Response::new(status, Body::None),
        Err(status) => Response::with_message(
            status,
            "The requested version is not the current one. Start the download again.",
        ),
    };
    if !response.status.is_client_error() {
        response.add_field("ETag", &[b"\"", validators.etag, b"\""]);
        response.add_formatted_field("Last-Modified", validators.last_modified);
        let cache_control = if is_immutable {
            "public, max-age=31536000, immutable"
        } else {
            REVALIDATE_CACHE_CONTROL
        };
        response.add_field("Cache-Control", &[cache_control.as_bytes()]);
    }
    response
}

fn get_ranges(
    request: &Request,
    range_version: RangeVersion,
    size: u64,
) -> Option<Vec<Range<u64>>> {
    let is_applicable = request.method == "GET" && range_version != RangeVersion::Other;
    parse_ranges(request.range.filter(|_| is_applicable)?, size)
}

fn to_part(range: &Range<u64>) -> Part {
    Part::Range {
        offset: range.start,
        length: range.end - range.start,
    }
}

fn create_blob_response(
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
    response.add_field("Content-Type", &[content_type.as_bytes()]);
    response.add_field("Accept-Ranges", &[b"bytes"]);
    response
}

fn create_range_response(blob: BlobRef, ranges: &[Range<u64>], content_type: &str) -> Response {
    let format_range =
        |range: &Range<u64>| format!("bytes {}-{}/{}", range.start, range.end - 1, blob.size);
    let (mut response, content_range) = match ranges {
        [] => (
            Response::with_message(
                StatusCode::RANGE_NOT_SATISFIABLE,
                "No range overlaps the file.",
            ),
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
    response.add_field("Content-Range", &[content_range.as_bytes()]);
    response
}

/// The query is dropped, because an edge can read responses and must not learn a request's text.
fn redirect_to_directory(target: &Target) -> Response {
    let location = format!("{}/", percent_encode(&target.path, URL_ESCAPES));

    let mut response =
        Response::with_message(StatusCode::MOVED_PERMANENTLY, "The path is a directory.");
    response.add_field("Location", &[location.as_bytes()]);
    response
}

fn serve_listing(request: &Request, target: Target, listing: Listing) -> Response {
    let etag = format!("listing-{}", listing.last_modified);
    let validators = Validators {
        etag: etag.as_bytes(),
        last_modified: to_http_date(listing.last_modified),
    };
    respond_conditionally(request, &target, &validators, false, |range_version| {
        // A listing is always sent whole, but wget resumes from a 200 by skipping its first bytes.
        let ranges = get_ranges(request, range_version, u64::MAX).unwrap_or_default();
        if range_version == RangeVersion::Unknown && ranges.iter().any(|range| range.start > 0) {
            return Hazard::EarlierVersion.create_response();
        }
        let body = ListingBody::new(target.path.clone(), listing);
        let mut response = Response::new(StatusCode::OK, Body::Listing(Box::new(body)));
        response.add_field("Content-Type", &[b"text/html; charset=utf-8"]);
        response
    })
}
