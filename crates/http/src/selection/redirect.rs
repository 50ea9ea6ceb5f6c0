//! Configured redirects.
//!
//! A client repeats its `Range` and its conditions at the target, although they refer to whatever the
//! first URL led to before. A target on this site inherits that URL's history. Another server cannot,
//! so the redirect refuses what that server could answer wrongly.

use http::StatusCode;
use splitkey_catalog::state::Resolution;

use super::{Selection, create_version_mismatch, file::format_etag};
use crate::{
    Capabilities, Response,
    conditions::{RangeVersion, has_copy_before, has_range_validator},
    resume_guard::{Hazard, find_hazard},
    settings::Destination,
    target::{VERSION_PARAMETER, join_path},
    url_history::Source,
};

impl Selection<'_> {
    pub(super) fn serve_redirect(&self, status: StatusCode, url: &str) -> Response {
        let destination = (self.settings).parse_destination(self.request, self.host, url.into());
        let (host, path) = match self.settings.follow_redirects(self.request, destination) {
            Destination::Local(destination) => destination,
            Destination::External(destination) => {
                return (self.refuse_external_redirect(&destination))
                    .unwrap_or_else(|| create_redirect(status, url));
            }
        };
        let (root, destination) = (self.settings.get_root(&host), self.select_url(&host, path));
        let catalog_path = join_path(root, &destination.target.path);
        let blob = match self.resolve_path(&catalog_path) {
            Resolution::File(file) => Some(file.blob),
            // A directory's URL is always guarded, and its date follows the settings.
            Resolution::Directory(listing) => {
                let find_etag = || Some(destination.find_directory_etag(root, &listing));
                return (self.refuse_wget_retry(listing.last_modified))
                    .unwrap_or_else(|| self.redirect_with_version(status, url, find_etag));
            }
            Resolution::NotFound => None,
        };
        // The destination's `resume_guard` may be shorter than this URL's.
        if let Some(date) = self.find_change_date(Source::Catalog(&catalog_path, blob.as_ref()))
            && let Some(hazard) = self.find_redirect_hazard(date, blob.map(|blob| blob.size))
        {
            return hazard.create_response(self.client);
        }
        let encoding = destination.rules.content_encoding;
        let find_etag = || Some(format_etag(&blob?, encoding, &mut [0; 64]).into());
        (blob.and_then(|_| self.refuse_wget_retry(0)))
            .unwrap_or_else(|| self.redirect_with_version(status, url, find_etag))
    }

    /// A retrying wget loses its offset at a redirect, and then exits with 0 beside the partial file.
    /// It retries only at a URL that has served content. `target_date` can extend the guard.
    pub(super) fn refuse_wget_retry(&self, target_date: u64) -> Option<Response> {
        let is_wget_resume = self.client.contains(Capabilities::LOSES_OFFSET_AT_REDIRECT)
            && self.get_resume_offset() > Some(0)
            && self.target.get_version().is_none();
        let history = is_wget_resume.then(|| self.collect_history())?;
        // `wget -m -c` sends a range and a date for its copy of a directory, and must follow the redirect.
        if self.target.path.ends_with(b"/") && self.request.if_modified_since.is_some() {
            return None;
        }
        let date = history.find_content_change_date(self.state, &self.target.path)?;
        (self.is_guarded(&self.rules, date.max(target_date)))
            .then(|| Hazard::LostOffset.create_response(self.client))
    }

    /// Checks the `version` parameter against the destination's entity tag, and passes it on.
    pub(super) fn redirect_with_version(
        &self,
        status: StatusCode,
        url: &str,
        find_etag: impl FnOnce() -> Option<Vec<u8>>,
    ) -> Response {
        let mut location = url.to_owned();
        if let Some(version) = self.target.get_version()
            && let Some(etag) = find_etag()
        {
            let etag = String::from_utf8_lossy(&etag);
            if String::from_utf8_lossy(&version).trim_matches('"') != etag {
                return create_version_mismatch();
            }
            add_parameter(&mut location, VERSION_PARAMETER, &etag);
        }
        create_redirect(status, &location)
    }

    fn refuse_external_redirect(&self, destination: &str) -> Option<Response> {
        let date = (self.find_change_date(Source::External(destination)))
            .or(self.state.has_had_undated_settings().then_some(0))?;
        if let Some(hazard) = self.find_redirect_hazard(date, None) {
            return Some(hazard.create_response(self.client));
        }
        let needs_refusal = !self.client.contains(Capabilities::KEEPS_NEWER_INDEX);
        if !self.is_guarded(&self.rules, date) {
            None
        } else if self.target.get_version().is_some() {
            Some(create_version_mismatch())
        } else {
            (has_copy_before(self.request, date) && needs_refusal)
                .then(|| Hazard::EarlierDate.create_response(self.client))
        }
    }

    /// `size` is that of the file of this site at which the redirects end, if they do.
    fn find_redirect_hazard(&self, change_date: u64, size: Option<u64>) -> Option<Hazard> {
        let ranges = self.get_ranges(RangeVersion::Unknown, size.unwrap_or(u64::MAX))?;
        let has_validator = match size {
            Some(_) => has_range_validator(self.request, 0) || self.target.get_version().is_some(),
            // Another server would accept an earlier target's date if its own file has the same.
            None => has_range_validator(self.request, change_date),
        };
        find_hazard(self.request, self.client, &ranges, size)
            .filter(|_| !has_validator && self.is_guarded(&self.rules, change_date))
    }
}

fn add_parameter(url: &mut String, name: &str, value: &str) {
    let end = url.find('#').unwrap_or(url.len());
    let separator = if url[..end].contains('?') { '&' } else { '?' };
    url.insert_str(end, &format!("{separator}{name}={value}"));
}

/// `url` never has the request's query, because an edge can read responses.
fn create_redirect(status: StatusCode, url: &str) -> Response {
    let mut response = Response::with_message(status, "See the Location field.");
    // squid would revalidate a stored redirect with its `Date`, which looks like the date of a file.
    response.cache_control = "no-store".into();
    response.add_field("Location", &[url.as_bytes()]);
    response
}
