//! Refuses the range requests with which a client could join two versions of a file.
//!
//! See journal/resume-guard.md.

use std::ops::Range;

use http::StatusCode;

use super::{Capabilities, HttpConfig, Request, Response, range::has_only_end_ranges};

/// The most that a request may read from the start and the end of a file without a validator.
const MAX_END_RANGES_LENGTH: u64 = 1 << 20;
/// The most of that from the start. It must be shorter than a cache's slice, of which 64 KiB to 1 MiB are
/// usual: a cache that gets its first slice answers 200, and can report a later refusal only by a cut.
const MAX_HEADER_LENGTH: u64 = 32 << 10;

/// Why a request without a validator could produce a wrong file.
#[derive(Clone, Copy)]
pub(super) enum Hazard {
    /// The client may hold bytes of an earlier version.
    EarlierVersion,
    /// lftp's segments leave a gap at the start of the file. It fills the gap with a request that has
    /// no range and may get a later version, or, after a failure, takes the file for complete.
    Gap,
    /// The client's copy has this version's date but not its size, so it may be another file of that name.
    OtherFile,
    /// Another server would compare the date of a copy from before the redirect with its own file's.
    EarlierDate,
    /// wget would write the redirect's target after, or beside, its partial file.
    LostOffset,
}

impl Hazard {
    pub fn create_response(self, client: Capabilities) -> Response {
        let message = match self {
            Self::EarlierVersion => {
                "This path has held other content, and the request does not say which version it \
                 resumes, so the result could mix two versions.\n\
                 Delete the partial file and download it again with one connection, or identify the \
                 version: send If-Range or If-Match, or append ?version=ETAG to the URL."
            }
            Self::OtherFile => {
                "The local file has this file's date but is shorter, so it may be another file.\n\
                 Delete it, or download again without --continue."
            }
            Self::LostOffset => {
                "This URL has become a redirect, after which a retrying wget writes a wrong file.\n\
                 Resume at the new URL, or delete the partial file and download it again."
            }
            Self::Gap => {
                "This client's segments could produce a wrong file after a cut connection.\n\
                 Download the file with one connection."
            }
            Self::EarlierDate => {
                "This URL has had other content and now redirects to another server, which could take \
                 the local copy for current.\n\
                 Download the file without If-Modified-Since."
            }
        };
        let mut response = Response::with_message(self.get_status(client), message);
        // A cache would tell its other clients that the file does not exist.
        response.is_private = response.status == StatusCode::NOT_FOUND;
        response
    }

    pub fn get_status(self, client: Capabilities) -> StatusCode {
        match self {
            Self::EarlierVersion if client.contains(Capabilities::NEEDS_416_REFUSAL) => {
                StatusCode::RANGE_NOT_SATISFIABLE
            }
            _ if client.contains(Capabilities::NEEDS_404_REFUSAL) => StatusCode::NOT_FOUND,
            _ => StatusCode::PRECONDITION_FAILED,
        }
    }
}

/// Whether a connection's last `User-Agent` was exempt. libtorrent sends that field only in the first
/// request of a connection.
#[derive(Clone, Default)]
pub struct GuardExemption(bool);

impl GuardExemption {
    /// Extends the exemption to a `request` that has only `Host` and `Range`. One with more fields may
    /// come from another client of a proxy.
    pub fn apply_to(&mut self, request: &mut Request, config: &HttpConfig) {
        if request.user_agent.is_none() && request.field_count == 2 {
            (request.capabilities).set(Capabilities::VERIFIES_RANGES, self.0);
        } else {
            self.0 = has_exempt_agent(request, config);
        }
    }
}

/// Whether `request` has a range and a `User-Agent` of `http.resume_guard_exempt_agents`.
pub(super) fn has_exempt_agent(request: &Request, config: &HttpConfig) -> bool {
    request.range.is_some()
        && (config.resume_guard_exempt_agents.iter()).any(|agent| request.has_user_agent(agent))
}

/// Whether `If-None-Match` or `If-Modified-Since` may describe a shared cache's copy, while `Range` is
/// that of the cache's client. A browser revalidates ranges of its own copy, and `wget -N -c` its file.
pub(super) fn is_shared_cache_revalidation(request: &Request, client: Capabilities) -> bool {
    request.range.is_some()
        && (client.contains(Capabilities::IS_SHARED_CACHE)
            || !(request.if_none_match.is_empty()
                || client.contains(Capabilities::REVALIDATES_OWN_RANGES)))
}

/// Whether `ranges` read only the header or the trailer of a file. A resumption starts at the length of
/// a copy, so it is neither `bytes=0-N` nor `bytes=-N`.
pub(super) fn is_end_read(request: &Request, client: Capabilities, ranges: &[Range<u64>]) -> bool {
    let length: u64 = ranges.iter().map(|range| range.end - range.start).sum();
    !client.contains(Capabilities::DOWNLOADS_SEGMENTS)
        && (1..=MAX_END_RANGES_LENGTH).contains(&length)
        && (ranges.iter()).all(|range| range.start > 0 || range.end <= MAX_HEADER_LENGTH)
        && request.range.is_some_and(has_only_end_ranges)
}

/// Returns the hazard of answering with the satisfiable `ranges` of a file of `size` bytes, whatever
/// the path's history. No range at all counts as a part, because wget and curl take 416
/// to mean that their partial file is complete. Without `size`, the file is not this site's, so it
/// may come without `Digest`.
pub(super) fn find_hazard(
    request: &Request,
    client: Capabilities,
    ranges: &[Range<u64>],
    size: Option<u64>,
) -> Option<Hazard> {
    // `bytes=0-0` asks for the size or for range support; no downloader has so short a segment.
    let is_whole_file_or_probe =
        matches!(ranges, [range] if *range == (0..size.unwrap_or(u64::MAX)) || *range == (0..1));
    let is_open_ended = request.range.is_some_and(|field| field.ends_with(b"-"));
    let has_digest = size.is_some() && !ranges.is_empty();
    let is_verified = (client.contains(Capabilities::VERIFIES_DIGEST) && has_digest)
        || (client.contains(Capabilities::VERIFIES_RANGES)
            && !(is_open_ended && client.contains(Capabilities::RESUMES_WITHOUT_CHECKSUM)));
    if is_verified
        || (is_whole_file_or_probe && !client.contains(Capabilities::PROBES_WITH_RANGE))
        || (client.contains(Capabilities::READS_FILE_ENDS) && is_end_read(request, client, ranges))
    {
        None
    } else if client.contains(Capabilities::LEAVES_GAPS) && !is_open_ended {
        // A resumption is `bytes=N-`. Only segments have a last position.
        Some(Hazard::Gap)
    } else {
        Some(Hazard::EarlierVersion)
    }
}
