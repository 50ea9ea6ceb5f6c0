//! Refuses the range requests with which a client could join two versions of a file.
//!
//! See journal/resume-guard.md.

use std::ops::Range;

use http::StatusCode;

use super::{HttpConfig, Request, Response};

const ARIA2_WANT_DIGEST: &[u8] = b"SHA-512;q=1, SHA-256;q=1, SHA;q=0.1";
/// The start of wget2's default `Accept-Encoding`.
const WGET2_ENCODINGS: &[u8] = b"gzip, deflate, bzip2, xz, lzma";
/// These verify a repository's packages, but also resume a package that a URL names, for which they
/// have no checksum. Their other ranges, such as zchunk's, have a last position.
const UNVERIFIED_RESUME_AGENTS: [&str; 5] = ["dnf", "libdnf", "librepo", "pacman", "Pamac"];

/// Why a request without a validator could produce a wrong file.
#[derive(Clone, Copy)]
pub(super) enum Hazard {
    /// The client may hold bytes of an earlier version.
    EarlierVersion,
    /// lftp's segments leave a gap at the start of the file. It fills the gap with a request that has
    /// no range and may get a later version, or, after a failure, takes the file for complete.
    Gap,
    /// Another server would compare the date of a copy from before the redirect with its own file's.
    EarlierDate,
    /// wget would write the redirect's target after, or beside, its partial file.
    LostOffset,
}

impl Hazard {
    pub fn create_response(self, request: &Request) -> Response {
        let message = match self {
            Self::EarlierVersion => {
                "This path has held other content, and the request does not say which version it \
                 resumes, so the result could mix two versions.\n\
                 Delete the partial file and download it again with one connection, or identify the \
                 version: send If-Range or If-Match, or append ?version=ETAG to the URL."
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
        let mut response = Response::with_message(self.get_status(request), message);
        // A cache would tell its other clients that the file does not exist.
        response.is_private = response.status == StatusCode::NOT_FOUND;
        response
    }

    pub fn get_status(self, request: &Request) -> StatusCode {
        // libalpm deletes its partial file after an HTTP error. In a resumption, libcurl reports
        // a 412 as a lack of range support instead, after which the file remains.
        let is_libalpm = request.has_user_agent("pacman") || request.has_user_agent("Pamac");
        match self {
            Self::EarlierVersion if is_libalpm => StatusCode::RANGE_NOT_SATISFIABLE,
            // wget2 exits with 0 after a 412.
            _ if is_wget2(request) => StatusCode::NOT_FOUND,
            _ => StatusCode::PRECONDITION_FAILED,
        }
    }
}

/// Whether a connection's last `User-Agent` was exempt. libtorrent sends that field only in the first
/// request of a connection.
#[derive(Default)]
pub struct GuardExemption(bool);

impl GuardExemption {
    /// Extends the exemption to a `request` that has only `Host` and `Range`. One with more fields may
    /// come from another client of a proxy.
    pub fn apply_to(&mut self, request: &mut Request, config: &HttpConfig) {
        if request.user_agent.is_none() && request.field_count == 2 {
            request.inherits_exemption = self.0;
        } else {
            self.0 = request.range.is_some() && has_exempt_agent(request, config);
        }
    }
}

fn has_exempt_agent(request: &Request, config: &HttpConfig) -> bool {
    (config.resume_guard_exempt_agents.iter()).any(|agent| request.has_user_agent(agent))
}

/// aria2 verifies the assembled file against the `Digest` of the first response of each run, even
/// one that it did not ask for.
pub(super) fn is_aria2(request: &Request) -> bool {
    request.has_user_agent("aria2/") || request.want_digest == Some(ARIA2_WANT_DIGEST)
}

pub(super) fn is_wget2(request: &Request) -> bool {
    request.has_user_agent("wget2/")
        || request.has_user_agent("Wget/2.")
        || (request.accept_encoding).is_some_and(|value| value.starts_with(WGET2_ENCODINGS))
}

/// Whether `If-None-Match` or `If-Modified-Since` may describe a shared cache's copy, while `Range` is
/// that of the cache's client. A browser revalidates ranges of its own copy, and `wget -N -c` its file.
pub(super) fn is_shared_cache_revalidation(request: &Request) -> bool {
    request.range.is_some()
        && (request.is_proxied || !(request.if_none_match.is_empty() || request.is_from_browser))
}

/// Returns the hazard of answering with the satisfiable `ranges` of a file of `size` bytes, whatever
/// the path's history. No range at all counts as a part, because wget and curl take 416
/// to mean that their partial file is complete. Without `size`, the file is not this site's, so it
/// may come without `Digest`.
pub(super) fn find_hazard(
    request: &Request,
    ranges: &[Range<u64>],
    size: Option<u64>,
    config: &HttpConfig,
) -> Option<Hazard> {
    // `bytes=0-0` asks for the size or for range support; no downloader has so short a segment.
    let is_whole_file_or_probe =
        matches!(ranges, [range] if *range == (0..size.unwrap_or(u64::MAX)) || *range == (0..1));
    let is_open_ended = request.range.is_some_and(|field| field.ends_with(b"-"));
    let is_unverified_resume = is_open_ended
        && (UNVERIFIED_RESUME_AGENTS.iter()).any(|agent| request.has_user_agent(agent));
    let is_verified = (is_aria2(request) && size.is_some() && !ranges.is_empty())
        || request.inherits_exemption
        || (has_exempt_agent(request, config) && !is_unverified_resume);
    // axel repeats refused segments without limit, and stops only if its probe is refused.
    if is_verified || (is_whole_file_or_probe && !request.has_user_agent("Axel")) {
        None
    } else if request.has_user_agent("lftp/") && !is_open_ended {
        // lftp resumes with `bytes=N-`. Only the segments of `pget` have a last position.
        Some(Hazard::Gap)
    } else {
        Some(Hazard::EarlierVersion)
    }
}
