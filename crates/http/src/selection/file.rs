//! A file's validators, ranges and digest.

use std::borrow::Cow;

use base64::{Engine, prelude::BASE64_STANDARD};
use http::StatusCode;
use splitkey_catalog::state::ResolvedFile;
use splitkey_store::BlobRef;

use super::Selection;
use crate::{
    Response,
    conditions::{RangeVersion, Validators, to_http_date},
    file::{create_blob_response, create_range_response, get_content_type},
    resume_guard::{Hazard, find_hazard, is_aria2},
    url_history::Source,
};

/// A file as one URL serves it.
pub(super) struct Representation<'a> {
    /// With the URL's dates.
    pub file: ResolvedFile,
    pub content_type: Cow<'a, str>,
    pub content_encoding: Option<&'a str>,
    /// The catalog path whose history is all of the URL's. Without one, the URL counts as changed.
    pub history_path: Option<&'a [u8]>,
    pub is_date_unique: bool,
}

/// Returns the entity tag without quotes. A client stores other bytes if it decodes the content.
pub(super) fn format_etag<'a>(
    blob: &BlobRef,
    content_encoding: Option<&str>,
    buffer: &'a mut [u8; 64],
) -> Cow<'a, [u8]> {
    hex::encode_to_slice(blob.hash.0, buffer).expect("a hash has 64 hexadecimal digits");
    match content_encoding {
        None => Cow::Borrowed(buffer),
        Some(encoding) => [&buffer[..], b"-", encoding.as_bytes()].concat().into(),
    }
}

impl Selection<'_> {
    pub(super) fn serve_file(&self, catalog_path: &[u8], mut file: ResolvedFile) -> Response {
        let change_date = self.find_change_date(Source::Catalog(catalog_path, Some(&file.blob)));
        if let Some(date @ 1..) = change_date {
            // A source's modification time can precede `date`, even in a later publish.
            file.changed_at = file.changed_at.max(date);
            file.last_modified = file.changed_at;
        }
        self.serve_representation(Representation {
            file,
            content_type: (self.rules.content_type)
                .map_or_else(|| get_content_type(catalog_path, self.config), Cow::from),
            content_encoding: self.rules.content_encoding,
            history_path: change_date.is_none().then_some(catalog_path),
            is_date_unique: change_date != Some(0),
        })
    }

    pub(super) fn serve_representation(&self, representation: Representation) -> Response {
        let (request, file) = (self.request, &representation.file);
        let mut etag_buffer = [0; 64];
        let validators = Validators {
            etag: &format_etag(
                &file.blob,
                representation.content_encoding,
                &mut etag_buffer,
            ),
            last_modified: to_http_date(file.last_modified),
            is_date_unique: representation.is_date_unique,
        };
        let mut response = self.respond_conditionally(&validators, |range_version| {
            self.select_content(&representation, range_version)
        });
        let is_immutable = file.immutable && representation.history_path.is_some();
        if is_immutable && !response.status.is_client_error() {
            response.cache_control = "public, max-age=31536000, immutable".into();
        }
        if !response.status.is_success() {
            return response;
        }
        if let Some(encoding) = representation.content_encoding {
            response.add_field("Content-Encoding", &[encoding.as_bytes()]);
        }
        // aria2 needs the field before the path changes too: it ignores one that first appears later
        // in its run.
        if request.want_digest.is_some() || is_aria2(request) {
            match file.sha256 {
                Some(hash) => response.add_field(
                    "Digest",
                    &[b"SHA-256=", BASE64_STANDARD.encode(hash).as_bytes()],
                ),
                None => response.needs_digest = true,
            }
        }
        response
    }

    fn select_content(&self, representation: &Representation, version: RangeVersion) -> Response {
        let (blob, content_type) = (representation.file.blob, &representation.content_type);
        // A client would apply `Content-Encoding` to the multipart text.
        let ranges = (self.get_ranges(version, blob.size))
            .filter(|ranges| ranges.len() < 2 || representation.content_encoding.is_none());
        let Some(ranges) = ranges else {
            return create_blob_response(StatusCode::OK, blob, 0..blob.size, content_type);
        };
        let hazard =
            find_hazard(self.request, &ranges, Some(blob.size), self.config).filter(|_| {
                version == RangeVersion::Unknown && self.is_guarded(representation.file.changed_at)
            });
        let is_unchanged = |path| !self.state.has_held_other_content(path);
        match hazard {
            Some(Hazard::EarlierVersion)
                if representation.history_path.is_some_and(is_unchanged) =>
            {
                create_range_response(blob, &ranges, content_type)
            }
            Some(hazard) => hazard.create_response(),
            None => create_range_response(blob, &ranges, content_type),
        }
    }
}
