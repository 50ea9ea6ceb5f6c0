//! The choice between a directory's index files and its listing.

use std::{borrow::Cow, cmp::Reverse};

use http::StatusCode;
use percent_encoding::percent_encode;
use splitkey_catalog::state::{Listing, Resolution};

use super::{
    Selection,
    file::{Representation, format_etag},
};
use crate::{
    Body, Capabilities, ListingBody, Response,
    accept::get_weight,
    conditions::{RangeVersion, Validators, to_http_date},
    file::get_content_type,
    resume_guard::{Hazard, is_end_read},
    target::{URL_ESCAPES, join_path, trim_final_slash},
};

fn format_listing_etag(root: &str, listing: &Listing) -> String {
    // `v2` is the version of the markup, which changes with no new date.
    let mut etag = format!("listing-v2-{}", listing.last_modified);
    if listing.revision > 0 {
        etag += &format!(".{}", listing.revision);
    }
    if !root.is_empty() {
        etag += &format!("-{}", hex::encode(root));
    }
    etag
}

/// The file that a directory's URL serves.
struct IndexFile<'a> {
    catalog_path: Vec<u8>,
    representation: Representation<'a>,
}

impl Selection<'_> {
    pub(super) fn serve_directory(&self, root: &str, listing: Listing) -> Response {
        if !self.target.path.ends_with(b"/") {
            let url = format!("{}/", percent_encode(&self.target.path, URL_ESCAPES));
            let find_etag = || Some(self.find_directory_etag(root, &listing));
            return self
                .refuse_wget_retry(listing.last_modified)
                .unwrap_or_else(|| {
                    self.redirect_with_version(StatusCode::MOVED_PERMANENTLY, &url, find_etag)
                });
        }
        let mut response = match self.select_index(root, &listing) {
            Some(index) => {
                let mut response = self.serve_representation(index.representation);
                // A rule that names the file must apply at both of its URLs.
                response.catalog_path = index.catalog_path;
                response
            }
            None if self.rules.listings.unwrap_or(self.config.listings) => {
                self.serve_listing(root, listing)
            }
            None => {
                Response::with_message(StatusCode::FORBIDDEN, "Directory listings are disabled.")
            }
        };
        if self.rules.get_index_names().len() > 1 {
            response.add_field("Vary", &[b"Accept"]);
        }
        response
    }

    /// Returns the entity tag of the directory's index or listing, without quotes.
    pub(super) fn find_directory_etag(&self, root: &str, listing: &Listing) -> Vec<u8> {
        let path = [trim_final_slash(&self.target.path), b"/"].concat();
        match self.select_url(self.host, path).select_index(root, listing) {
            Some(IndexFile { representation, .. }) => format_etag(
                &representation.file.blob,
                representation.content_encoding,
                &mut [0; 64],
            )
            .into(),
            None => format_listing_etag(root, listing).into(),
        }
    }

    fn select_index(&self, root: &str, listing: &Listing) -> Option<IndexFile<'_>> {
        let accept = self.request.accept.unwrap_or_default();
        (self.rules.get_index_names().iter())
            .filter_map(|name| self.find_index(root, name, listing.last_modified))
            .min_by_key(|index| Reverse(get_weight(accept, &index.representation.content_type)))
    }

    /// The URL may have served a listing or another index with a later date than the file's, so the
    /// file gets `directory_date`, which increases with each of those changes.
    fn find_index(&self, root: &str, name: &str, directory_date: u64) -> Option<IndexFile<'_>> {
        let path = [&self.target.path, name.as_bytes()].concat();
        let catalog_path = join_path(root, &path).into_owned();
        let Resolution::File(mut file) = self.resolve_path(&catalog_path) else {
            return None;
        };
        (file.last_modified, file.changed_at) = (directory_date, directory_date);
        let mut rules = self.settings.find_rules(self.host, &path);
        if self.rules.has_exact_content_type {
            rules.content_type = self.rules.content_type;
        }
        if self.rules.has_exact_content_encoding {
            rules.content_encoding = self.rules.content_encoding;
        }
        let representation = Representation {
            file,
            content_type: (rules.content_type)
                .map_or_else(|| get_content_type(&path, self.config), Cow::from),
            content_encoding: rules.content_encoding,
            history_path: None,
            has_redirect_history: false,
            // All variants share the date.
            is_date_unique: false,
        };
        Some(IndexFile {
            catalog_path,
            representation,
        })
    }

    fn serve_listing(&self, root: &str, listing: Listing) -> Response {
        let etag = format_listing_etag(root, &listing);
        let has_own_date = self.state.has_unique_listing_markup() && listing.revision == 0;
        let validators = Validators {
            etag: etag.as_bytes(),
            last_modified: to_http_date(listing.last_modified),
            // In catalog format 2, a change of the settings advanced no date.
            is_date_unique: has_own_date
                && (self.state.get_settings_date() > 0
                    || self.state.get_site_settings().is_empty()),
            // wget needs a 200 for a complete copy too: it follows no link after a 304.
            ignores_copy_date: (self.client)
                .intersects(Capabilities::COMPARES_SIZE | Capabilities::FOLLOWS_LINKS),
            is_copy_complete: false,
            is_resumed_at_end: false,
            omits_date: !has_own_date,
        };
        self.respond_conditionally(&validators, |range_version| {
            // A listing is always sent whole, but wget resumes from a 200 by skipping its first bytes.
            let ranges = self.get_ranges(range_version, u64::MAX).unwrap_or_default();
            let is_guarded = range_version == RangeVersion::Unknown
                && ranges.iter().any(|range| range.start > 0)
                && !is_end_read(self.request, self.client, &ranges);
            let is_not_modified = validators.is_not_modified(self.request, self.client);
            let copy_length = match is_not_modified {
                _ if !is_guarded => None,
                true => self.get_own_copy_size(),
                false => self.get_resume_offset().filter(|_| {
                    validators.ignores_copy_date && validators.matches_copy_date(self.request)
                }),
            };
            if is_guarded && copy_length.is_none() {
                return Hazard::EarlierVersion.create_response(self.client);
            }
            let listing = ListingBody::new(root, self.target.path.clone(), listing);
            let body = Body::Listing(Box::new(listing));
            let mut response;
            if is_not_modified && copy_length.is_some() {
                response = Response::new(StatusCode::NOT_MODIFIED, body);
            } else {
                response = Response::new(StatusCode::OK, body);
                response.add_field("Content-Type", &[b"text/html; charset=utf-8"]);
            }
            response.required_length = copy_length;
            response
        })
    }
}
