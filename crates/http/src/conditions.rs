//! Conditional requests (RFC 9110, section 13). Dates match exactly, never by order.

use std::time::{Duration, SystemTime};

use httpdate::HttpDate;
use splitkey_http_clients::PROVISIONAL_ETAG_SUFFIX;

use super::{
    Capabilities,
    request::{Request, split_list},
};

/// The last second that an HTTP date can express.
const MAX_DATE_SECONDS: u64 = 253_402_300_799;

pub fn to_http_date(unix_seconds: u64) -> HttpDate {
    (SystemTime::UNIX_EPOCH + Duration::from_secs(unix_seconds.min(MAX_DATE_SECONDS))).into()
}

/// What identifies the current version of a path.
pub(super) struct Validators<'a> {
    /// Without quotes.
    pub etag: &'a [u8],
    pub last_modified: HttpDate,
    /// No other content has been served at the URL with this date. Otherwise no date matches.
    pub is_date_unique: bool,
    /// `If-Modified-Since` must not give 304, because the client needs the response to compare its copy.
    pub ignores_copy_date: bool,
    /// The request's conditions are its client's own, and its range starts at the end of the content.
    pub is_copy_complete: bool,
    /// The request's range starts at the end of the content, whoever has sent its conditions.
    pub is_resumed_at_end: bool,
    /// The client would discard a response with `last_modified`, although its copy may be an earlier version.
    pub omits_date: bool,
}

/// What a request's conditions say about the version to which its ranges refer.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum RangeVersion {
    Current,
    Other,
    Unknown,
}

impl Validators<'_> {
    /// Returns `None` if a precondition calls for 412. `version` is the query parameter.
    pub fn evaluate(&self, request: &Request, version: Option<&[u8]>) -> Option<RangeVersion> {
        let version_matches =
            version.map(|version| version == self.etag || self.is_same_etag(version));
        let precondition_matches = match request.if_match[..] {
            [] => request
                .if_unmodified_since
                .and_then(|date| self.is_same_date(date)),
            [b"*"] => None,
            _ => Some(iterate_etags(&request.if_match).any(|etag| self.is_same_etag(etag))),
        };
        let results = [version_matches, precondition_matches];
        if results.contains(&Some(false)) {
            return None;
        }
        Some(match request.if_range {
            Some(value) if self.is_same_etag(value) || self.is_same_date(value) == Some(true) => {
                RangeVersion::Current
            }
            Some(_) => RangeVersion::Other,
            None if results.contains(&Some(true)) => RangeVersion::Current,
            None => RangeVersion::Unknown,
        })
    }

    pub fn is_not_modified(&self, request: &Request, client: Capabilities) -> bool {
        if request.if_none_match.is_empty() {
            return self.matches_copy_date(request) && !self.ignores_copy_date;
        }
        // squid sends its client's tag with the date of its own entry, and applies a 304 to that entry.
        self.matches_copy_tag(request)
            && (client.contains(Capabilities::SENDS_OWN_CONDITIONS)
                // The variants of an index share their date, but a cache has an entry for each.
                || (request.if_modified_since.and_then(parse_date))
                    .is_none_or(|date| date == self.last_modified && !self.omits_date))
    }

    /// Whether `If-None-Match` has the current version's tag.
    fn matches_copy_tag(&self, request: &Request) -> bool {
        iterate_etags(&request.if_none_match)
            .any(|etag| etag == b"*" || self.is_same_etag(etag.strip_prefix(b"W/").unwrap_or(etag)))
            || (self.is_resumed_at_end && self.has_current_provisional_tag(request))
    }

    /// Whether the client would discard a response with `last_modified`, although its copy may be
    /// incomplete or of another version.
    pub fn is_date_discarded(&self, request: &Request, client: Capabilities) -> bool {
        if request.if_none_match.is_empty() {
            client.contains(Capabilities::DISCARDS_OLDER_RESPONSE)
                && (request.if_modified_since.and_then(parse_date))
                    .is_some_and(|date| date > self.last_modified)
        } else {
            self.has_outdated_tag(request, client)
        }
    }

    /// Whether the client's tag is of another version, although its copy is not older than this one.
    /// squid sends its client's tag with the date of its own entry, which can be equal but not later.
    /// An empty tag may belong to a current copy, which needs the date before a cache answers for it.
    fn has_outdated_tag(&self, request: &Request, client: Capabilities) -> bool {
        let has_own_conditions = client.contains(Capabilities::SENDS_OWN_CONDITIONS);
        (has_own_conditions || !request.has_empty_tag())
            && !self.matches_copy_tag(request)
            && (request.if_modified_since.and_then(parse_date)).is_some_and(|date| {
                date > self.last_modified
                    || (date == self.last_modified
                        && has_own_conditions
                        && !self.has_current_provisional_tag(request))
            })
    }

    /// Whether the client's copy is of this version, although it may be truncated.
    fn has_current_provisional_tag(&self, request: &Request) -> bool {
        matches!(request.if_none_match[..], [[b'"', rest @ ..]]
            if rest.strip_suffix(PROVISIONAL_ETAG_SUFFIX) == Some(self.etag))
    }

    /// Whether `If-Modified-Since` has the current version's date.
    pub fn matches_copy_date(&self, request: &Request) -> bool {
        (request.if_modified_since).is_some_and(|date| self.is_same_date(date) == Some(true))
    }

    fn is_same_etag(&self, quoted_etag: &[u8]) -> bool {
        matches!(quoted_etag, [b'"', etag @ .., b'"'] if etag == self.etag)
    }

    /// Returns `None` if `value` is not a date.
    fn is_same_date(&self, value: &[u8]) -> Option<bool> {
        parse_date(value).map(|date| self.is_date_unique && date == self.last_modified)
    }
}

/// Whether a condition ties the ranges of `request` to an entity tag, or to a date from the Unix time
/// `earliest_date` on.
pub(super) fn has_range_validator(request: &Request, earliest_date: u64) -> bool {
    let is_recent = |date| date >= to_http_date(earliest_date);
    let has_precondition = match request.if_match[..] {
        [] => (request.if_unmodified_since.and_then(parse_date)).is_some_and(is_recent),
        [b"*"] => false,
        _ => true,
    };
    has_precondition
        || (request.if_range).is_some_and(|value| parse_date(value).is_none_or(is_recent))
}

/// Whether `If-Modified-Since` decides on a 304, and precedes the Unix time `date`.
pub(super) fn has_copy_before(request: &Request, date: u64) -> bool {
    let copy_date = request.if_modified_since.and_then(parse_date);
    request.if_none_match.is_empty() && copy_date.is_some_and(|copy| copy < to_http_date(date))
}

fn parse_date(value: &[u8]) -> Option<HttpDate> {
    str::from_utf8(value).ok()?.parse().ok()
}

fn iterate_etags<'a>(field_lines: &[&'a [u8]]) -> impl Iterator<Item = &'a [u8]> {
    field_lines.iter().flat_map(|line| split_list(line))
}
