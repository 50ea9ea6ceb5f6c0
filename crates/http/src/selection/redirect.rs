//! Configured redirects.
//!
//! A client repeats its `Range` and its conditions at the target, although they refer to whatever the
//! first URL led to before. The target does not know that URL, so the redirect applies the resume
//! guard, and passes on the date of its own change.

use http::StatusCode;
use splitkey_catalog::state::Resolution;

use super::{Selection, create_version_mismatch, file::format_etag};
use crate::{
    Request, Response,
    conditions::{RangeVersion, has_range_validator},
    resume_guard::{Hazard, find_hazard},
    settings::Destination,
    target::{CHANGE_DATE_PARAMETER, VERSION_PARAMETER, join_path},
    url_history::Source,
};

impl Selection<'_> {
    pub(super) fn serve_redirect(&self, status: StatusCode, url: &str) -> Response {
        let mut location = url.to_owned();
        let destination = self
            .settings
            .follow_redirects(&self.request.host, url.into());
        let (change_date, size) = match &destination {
            Destination::External(url) => (self.find_change_date(Source::External(url)), None),
            Destination::Local((host, path)) => {
                let catalog_path = join_path(self.settings.get_root(host), path);
                let blob = match self.state.resolve(&catalog_path) {
                    Resolution::File(file) => Some(file.blob),
                    // A directory's URL is always guarded, and its date follows the settings.
                    Resolution::Directory(_) => return create_redirect(status, url),
                    Resolution::NotFound => None,
                };
                if let Some((blob, version)) = blob.zip(self.target.get_version()) {
                    let encoding = self.settings.find_rules(host, path).content_encoding;
                    let etag = format_etag(&blob, encoding, &mut [0; 64])
                        .escape_ascii()
                        .to_string();
                    if String::from_utf8_lossy(&version).trim_matches('"') != etag {
                        return create_version_mismatch();
                    }
                    add_parameter(&mut location, VERSION_PARAMETER, &etag);
                }
                let source = Source::Catalog(&catalog_path, blob.as_ref());
                (self.find_change_date(source), blob.map(|blob| blob.size))
            }
        };
        if let Some(date) = change_date {
            if let Some(hazard) = self.find_redirect_hazard(date, size) {
                return hazard.create_response();
            }
            // Another server's query may be signed.
            if compares_dates(self.request) && (size.is_some() || !url.contains('?')) {
                add_parameter(&mut location, CHANGE_DATE_PARAMETER, &date.to_string());
            }
        }
        create_redirect(status, &location)
    }

    /// `size` is that of the file of this site at which the redirects end, if they do.
    fn find_redirect_hazard(&self, change_date: u64, size: Option<u64>) -> Option<Hazard> {
        let ranges = self.get_ranges(RangeVersion::Unknown, size.unwrap_or(u64::MAX))?;
        let has_validator = match size {
            Some(_) => has_range_validator(self.request, 0) || self.target.get_version().is_some(),
            // Another server would accept an earlier target's date if its own file has the same.
            None => has_range_validator(self.request, change_date),
        };
        find_hazard(self.request, &ranges, size, self.config)
            .filter(|_| !has_validator && self.is_guarded(change_date))
    }
}

/// Whether the client will compare the target's date with that of its own copy. Other clients get the
/// plain target, because some name their file after it.
fn compares_dates(request: &Request) -> bool {
    request.if_modified_since.is_some()
        || request.if_unmodified_since.is_some()
        || request
            .if_range
            .is_some_and(|value| !value.ends_with(b"\""))
        || request.has_user_agent("rclone/")
        || request.has_user_agent("lftp/")
        || (request.method == "HEAD" && request.has_user_agent("Wget/"))
}

fn add_parameter(url: &mut String, name: &str, value: &str) {
    let end = url.find('#').unwrap_or(url.len());
    let separator = if url[..end].contains('?') { '&' } else { '?' };
    url.insert_str(end, &format!("{separator}{name}={value}"));
}

/// `url` never has the request's query, because an edge can read responses.
pub(super) fn create_redirect(status: StatusCode, url: &str) -> Response {
    let mut response = Response::with_message(status, "See the Location field.");
    response.add_field("Location", &[url.as_bytes()]);
    response
}
