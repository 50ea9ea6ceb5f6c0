//! Selection of the response to a `GET` or `HEAD` request.

mod directory;
mod file;
mod redirect;

use std::{cell::Cell, ops::Range};

use http::StatusCode;
use splitkey_catalog::state::{CatalogState, Resolution};

use super::{
    Body, Capabilities, HttpConfig, Request, Response, Settings,
    conditions::{RangeVersion, Validators},
    range::parse_ranges,
    redirect_index::RedirectIndex,
    resume_guard::{Hazard, is_shared_cache_revalidation},
    settings::Rules,
    target::{Target, join_path},
    url_history::{Source, UrlHistory},
};

/// One request with the settings that apply to it.
pub(super) struct Selection<'a> {
    pub config: &'a HttpConfig,
    pub settings: &'a Settings,
    pub unix_time: u64,
    pub redirects: &'a RedirectIndex,
    pub request: &'a Request<'a>,
    /// The capabilities of `request`, with the overrides of its own URL's settings.
    pub client: Capabilities,
    /// That of `request`, or of a redirect's destination.
    pub host: &'a str,
    /// Paths must be resolved with [`Self::resolve_path`].
    pub state: &'a CatalogState,
    /// See [`Response::is_affected_by_open_change`].
    pub is_affected_by_open_change: &'a Cell<bool>,
    pub target: Target<'a>,
    pub rules: Rules<'a>,
}

impl Selection<'_> {
    pub fn create_response(&self) -> Response {
        if let Some((status, url)) = &self.rules.redirect {
            return self.serve_redirect(*status, url);
        }
        let root = self.settings.get_root(self.host);
        let catalog_path = join_path(root, &self.target.path);
        match self.resolve_path(&catalog_path) {
            Resolution::File(file) => self.serve_file(&catalog_path, file),
            Resolution::Directory(listing) => self.serve_directory(root, listing),
            Resolution::NotFound => {
                Response::with_message(StatusCode::NOT_FOUND, "The path is not published.")
            }
        }
    }

    fn resolve_path(&self, catalog_path: &[u8]) -> Resolution {
        if self.state.is_affected_by_open_change(catalog_path) {
            self.is_affected_by_open_change.set(true);
        }
        self.state.resolve(catalog_path)
    }

    /// Returns the selection that the same request would have at another URL.
    fn select_url<'a>(&'a self, host: &'a str, path: Vec<u8>) -> Selection<'a> {
        Selection {
            host,
            rules: self.settings.find_rules(host, &path),
            target: Target::from_path(path),
            ..*self
        }
    }

    /// Like [`UrlHistory::find_change_date`], for this URL.
    fn find_change_date(&self, source: Source) -> Option<u64> {
        self.collect_history().find_change_date(self.state, source)
    }

    fn collect_history(&self) -> UrlHistory {
        let path = &self.target.path;
        UrlHistory::collect(
            self.state,
            self.settings,
            self.request,
            (self.host, path),
            path.len(),
            u64::MAX,
        )
    }

    /// Whether the resume guard applies to a URL with `rules` that last changed at the Unix time `changed_at`.
    fn is_guarded(&self, rules: &Rules, changed_at: u64) -> bool {
        let age = self.unix_time.saturating_sub(changed_at);
        (rules.resume_guard).is_none_or(|duration| age < duration.as_secs())
    }

    fn get_ranges(&self, range_version: RangeVersion, size: u64) -> Option<Vec<Range<u64>>> {
        let is_applicable = self.request.method == "GET" && range_version != RangeVersion::Other;
        parse_ranges(self.request.range.filter(|_| is_applicable)?, size)
    }

    /// Returns `N` of `Range: bytes=N-`, which is the size of a resuming client's copy.
    fn get_resume_offset(&self) -> Option<u64> {
        match self.get_ranges(RangeVersion::Unknown, u64::MAX)?[..] {
            [
                Range {
                    start,
                    end: u64::MAX,
                },
            ] => Some(start),
            _ => None,
        }
    }

    /// Returns the size of the copy that the request's conditions describe, if `Range` gives it.
    fn get_own_copy_size(&self) -> Option<u64> {
        let is_own_copy = self.client.contains(Capabilities::DATES_RESUMED_COPY);
        is_own_copy.then(|| self.get_resume_offset())?
    }

    /// Evaluates the preconditions, calls `create_response` if they hold, and adds the validators.
    fn respond_conditionally(
        &self,
        validators: &Validators,
        create_response: impl FnOnce(RangeVersion) -> Response,
    ) -> Response {
        let version = self.target.get_version();
        let Some(range_version) = validators.evaluate(self.request, version.as_deref()) else {
            return create_version_mismatch();
        };
        let mut response = if validators.is_not_modified(self.request, self.client) {
            // After a 304, a cache serves the range from its own copy, so the resume guard comes
            // first. Only a response with a blob can wait for its `Digest`.
            (is_shared_cache_revalidation(self.request, self.client)
                && !validators.is_copy_complete)
                .then(|| create_response(range_version))
                .filter(|response| {
                    response.status == Hazard::EarlierVersion.get_status(self.client)
                        || response.needs_digest
                        || response.status == StatusCode::NOT_MODIFIED
                })
                .unwrap_or_else(|| Response::new(StatusCode::NOT_MODIFIED, Body::None))
        } else {
            create_response(range_version)
        };
        if !response.status.is_client_error() {
            if self.client.contains(Capabilities::SAVES_ETAG_EARLY)
                && self.request.has_placeholder_tag()
            {
                let etag = String::from_utf8_lossy(validators.etag);
                response.trailer = format!("ETag: \"{etag}\"\r\n");
            } else {
                response.add_field("ETag", &[b"\"", validators.etag, b"\""]);
            }
            if !(validators.omits_date || validators.is_date_discarded(self.request, self.client)) {
                response.add_formatted_field("Last-Modified", validators.last_modified);
            } else if self.request.if_modified_since.is_some() && response.status.is_success() {
                // A cache's other clients would date their copies by the download. `Vary` covers
                // a cache that is configured to ignore `private`.
                response.is_private = true;
                response.add_field("Vary", &[b"If-Modified-Since"]);
            }
        }
        response
    }
}

fn create_version_mismatch() -> Response {
    Response::with_message(
        StatusCode::PRECONDITION_FAILED,
        "The requested version is not the current one. Start the download again.",
    )
}
