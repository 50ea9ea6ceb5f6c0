//! Selection of the response to a `GET` or `HEAD` request.

mod directory;
mod file;
mod redirect;

use std::ops::Range;

use http::StatusCode;
use splitkey_catalog::state::{CatalogState, Resolution};

use super::{
    Body, HttpConfig, Request, Response, Settings,
    conditions::{RangeVersion, Validators},
    range::parse_ranges,
    settings::Rules,
    target::{Target, join_path},
    url_history::{Source, UrlHistory},
};

/// One request with the settings that apply to it.
pub(super) struct Selection<'a> {
    pub config: &'a HttpConfig,
    pub settings: &'a Settings,
    pub unix_time: u64,
    pub request: &'a Request<'a>,
    pub state: &'a CatalogState,
    pub target: Target<'a>,
    pub rules: Rules<'a>,
}

impl Selection<'_> {
    pub fn create_response(&self) -> Response {
        if let Some((status, url)) = &self.rules.redirect {
            return self.serve_redirect(*status, url);
        }
        let root = self.settings.get_root(&self.request.host);
        let catalog_path = join_path(root, &self.target.path);
        match self.state.resolve(&catalog_path) {
            Resolution::File(file) => self.serve_file(&catalog_path, file),
            Resolution::Directory(listing) => self.serve_directory(root, listing),
            Resolution::NotFound => {
                Response::with_message(StatusCode::NOT_FOUND, "The path is not published.")
            }
        }
    }

    /// Like [`UrlHistory::find_change_date`], for this URL and the URLs that redirected to it.
    fn find_change_date(&self, source: Source) -> Option<u64> {
        let history = UrlHistory::collect(
            self.state,
            self.settings,
            &self.request.host,
            &self.target.path,
        );
        let redirect_date =
            (self.target.get_change_date()).filter(|date| *date <= self.state.get_latest_date());
        history
            .find_change_date(self.state, source)
            .max(redirect_date)
    }

    /// Whether the resume guard applies to a URL that last changed at the Unix time `changed_at`.
    fn is_guarded(&self, changed_at: u64) -> bool {
        let age = self.unix_time.saturating_sub(changed_at);
        (self.rules.resume_guard).is_none_or(|duration| age < duration.as_secs())
    }

    fn get_ranges(&self, range_version: RangeVersion, size: u64) -> Option<Vec<Range<u64>>> {
        let is_applicable = self.request.method == "GET" && range_version != RangeVersion::Other;
        parse_ranges(self.request.range.filter(|_| is_applicable)?, size)
    }

    /// Evaluates the preconditions, calls `create_response` if they hold, and adds the validators.
    fn respond_conditionally(
        &self,
        validators: &Validators,
        create_response: impl FnOnce(RangeVersion) -> Response,
    ) -> Response {
        let mut response =
            match validators.evaluate(self.request, self.target.get_version().as_deref()) {
                Ok(range_version) => create_response(range_version),
                Err(status @ StatusCode::NOT_MODIFIED) => Response::new(status, Body::None),
                Err(_) => create_version_mismatch(),
            };
        if !response.status.is_client_error() {
            response.add_field("ETag", &[b"\"", validators.etag, b"\""]);
            response.add_formatted_field("Last-Modified", validators.last_modified);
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
