//! A file's validators, ranges and digest.

use std::borrow::Cow;

use base64::{Engine, prelude::BASE64_STANDARD};
use http::StatusCode;
use splitkey_catalog::state::ResolvedFile;
use splitkey_store::BlobRef;

use super::Selection;
use crate::{
    Body, Capabilities, Response,
    conditions::{RangeVersion, Validators, has_copy_before, to_http_date},
    file::{
        MANIFEST_TYPE_PLACEHOLDER, create_blob_response, create_range_response, get_content_type,
        may_have_links,
    },
    oci::MAX_MANIFEST_LENGTH,
    resume_guard::{Hazard, find_hazard},
    settings::{OverflowTarget, join_redirect},
    url_history::{Source, UrlHistory, VisitedUrl},
};

/// Seconds by which a client's clock may be behind the origins'. Each file within it costs wget a
/// connection per check, and can cause fill. See journal/bugs/w24-wget-partial-date.md.
const CLOCK_MARGIN: u64 = 300;
/// Seconds by which a commit can follow the date of its publish.
const COMMIT_MARGIN: u64 = 120;

/// Other URLs of a file whose aliases are examined for one request before they count as changed.
const MAX_OTHER_TARGET_COUNT: usize = 4;

/// A file as one URL serves it.
pub(super) struct Representation<'a> {
    /// With the URL's dates.
    pub file: ResolvedFile,
    pub content_type: Cow<'a, str>,
    pub content_encoding: Option<&'a str>,
    /// The catalog path whose history is all of the URL's. Without one, the URL counts as changed.
    pub history_path: Option<&'a [u8]>,
    /// Whether the resume guard applies because of a redirect to this URL, or an unrecorded one from it.
    pub has_redirect_history: bool,
    pub is_date_unique: bool,
}

/// What a file's URL inherits from those of its aliases that have had other content.
#[derive(Default)]
struct AliasHistory {
    change_date: Option<u64>,
    is_guarded: bool,
    /// The file's other URLs to which these aliases have led, whether or not they have had other content.
    other_targets: Vec<VisitedUrl>,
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
        let history = self.collect_history();
        let change_date =
            history.find_change_date(self.state, Source::Catalog(catalog_path, Some(&file.blob)));
        let mut aliases = self.collect_alias_history(catalog_path, &file);
        self.add_other_targets(&history, catalog_path, &mut aliases.other_targets);
        // A redirect to another URL of this file has passed on the date that the aliases of that URL gave it.
        let has_inherited_date = |url: &VisitedUrl| {
            let selection = self.select_url(&url.host, url.path.clone());
            (selection
                .collect_alias_history(catalog_path, &file)
                .change_date)
                .is_some()
        };
        if !aliases.other_targets.is_empty()
            && self.state.has_held_other_content(catalog_path)
            && (aliases.other_targets.len() > MAX_OTHER_TARGET_COUNT
                || aliases.other_targets.iter().any(has_inherited_date))
        {
            aliases.change_date = aliases.change_date.max(Some(file.changed_at));
        }
        if let Some(date @ 1..) = change_date.max(aliases.change_date) {
            // A source's modification time can precede `date`, even in a later publish.
            file.changed_at = file.changed_at.max(date);
            file.last_modified = file.changed_at;
        }
        let is_manifest =
            self.rules.has_oci_manifests && (1..=MAX_MANIFEST_LENGTH).contains(&file.blob.size);
        let content_type = (is_manifest.then_some(MANIFEST_TYPE_PLACEHOLDER))
            .or(self.rules.content_type)
            .map_or_else(|| get_content_type(catalog_path, self.config), Cow::from);
        self.serve_representation(Representation {
            file,
            content_type,
            content_encoding: self.rules.content_encoding,
            history_path: change_date.is_none().then_some(catalog_path),
            has_redirect_history: aliases.is_guarded || self.state.has_had_undated_settings(),
            is_date_unique: change_date != Some(0),
        })
    }

    /// Whether a mirror of a redirected directory may hold other content than `blob` for this URL, in a
    /// way that is too costly to examine for the date of every response.
    fn has_directory_history(&self, blob: &BlobRef) -> bool {
        let path = &self.target.path[..];
        self.redirects
            .has_other_home_content(self.state, path, blob)
            || UrlHistory::collect(
                self.state,
                self.settings,
                self.request,
                (self.host, path),
                path.len(),
                u64::MAX,
            )
            .has_unexamined_targets
    }

    /// Adds the other URLs of `catalog_path` to which the URL of `history` has redirected.
    fn add_other_targets(
        &self,
        history: &UrlHistory,
        catalog_path: &[u8],
        targets: &mut Vec<VisitedUrl>,
    ) {
        for url in history.iterate_targets_at(catalog_path) {
            let is_same = |host: &str, path: &[u8]| url.host == host && url.path == path;
            if targets.len() <= MAX_OTHER_TARGET_COUNT
                && !is_same(self.host, &self.target.path)
                && !targets
                    .iter()
                    .any(|other| is_same(&other.host, &other.path))
            {
                targets.push(url.clone());
            }
        }
    }

    fn collect_alias_history(&self, catalog_path: &[u8], file: &ResolvedFile) -> AliasHistory {
        let Some(aliases) = self.redirects.find_aliases(self.host, &self.target.path) else {
            return AliasHistory {
                change_date: Some(self.state.get_settings_date()),
                is_guarded: true,
                other_targets: Vec::new(),
            };
        };
        let source = Source::Catalog(catalog_path, Some(&file.blob));
        let mut inherited = AliasHistory::default();
        for alias in aliases {
            let url = (alias.host, &alias.path[..]);
            let collect_before = |end_date| {
                UrlHistory::collect(
                    self.state,
                    self.settings,
                    self.request,
                    url,
                    alias.redirect_length,
                    end_date,
                )
            };
            let find_date = |history: &UrlHistory| {
                Some(
                    file.changed_at
                        .max(history.find_change_date(self.state, source)?),
                )
            };
            let history = collect_before(u64::MAX);
            self.add_other_targets(&history, catalog_path, &mut inherited.other_targets);
            let Some(date) = find_date(&history) else {
                continue;
            };
            // A client that has followed a former alias requests this URL for the rest of its run.
            let rules = self.settings.find_rules(alias.host, &alias.path);
            inherited.is_guarded |= self.is_guarded(&rules, date);
            let change_date = match alias.period.end {
                u64::MAX => Some(date),
                end_date
                    if file.changed_at < end_date
                        && let Some(date) = find_date(&collect_before(end_date)) =>
                {
                    Some(date)
                }
                // A former alias may have given earlier content its date.
                _ => (self.state.has_held_other_content(catalog_path)).then_some(file.changed_at),
            };
            inherited.change_date = inherited.change_date.max(change_date);
        }
        inherited
    }

    pub(super) fn serve_representation(&self, representation: Representation) -> Response {
        let (request, file) = (self.request, &representation.file);
        let mut etag_buffer = [0; 64];
        let is_date_withheld = self.state.get_withheld_date() == Some(file.last_modified);
        let mut validators = Validators {
            etag: &format_etag(
                &file.blob,
                representation.content_encoding,
                &mut etag_buffer,
            ),
            last_modified: to_http_date(file.last_modified),
            is_date_unique: representation.is_date_unique && !is_date_withheld,
            // A download that was cut in the second of the file's date leaves a copy with that date.
            ignores_copy_date: self.client.contains(Capabilities::COMPARES_SIZE)
                && file.last_modified + CLOCK_MARGIN
                    >= self.state.get_earliest_commit_time(file.changed_at)
                && self.get_resume_offset() != Some(file.blob.size),
            is_copy_complete: self.get_own_copy_size() == Some(file.blob.size),
            is_resumed_at_end: self.get_resume_offset() == Some(file.blob.size),
            // `curl -z FILE` sends the time of its download, and compares the date of a 200 with that.
            // A client that repeats an earlier `Last-Modified` of the URL never sends a later date.
            omits_date: !has_copy_before(request, file.last_modified + 1)
                && (has_copy_before(request, file.changed_at + COMMIT_MARGIN)
                    && (representation.history_path)
                        .is_none_or(|path| self.state.has_held_other_content(path))
                    || (self.state.get_undated_settings_end())
                        .is_some_and(|date| has_copy_before(request, date + COMMIT_MARGIN))),
        };
        validators.omits_date |= is_date_withheld;
        // After a 200 or a 206, wget would append the end of the file to a shorter copy of its date.
        let may_be_other_file = validators.ignores_copy_date
            && request.if_none_match.is_empty()
            && validators.matches_copy_date(request)
            && (self.get_resume_offset())
                .is_some_and(|offset| (1..file.blob.size).contains(&offset))
            && self.is_guarded(&self.rules, file.changed_at);
        let is_current_page = self.client.contains(Capabilities::FOLLOWS_LINKS)
            && may_have_links(&representation.content_type)
            && (self.get_resume_offset()).is_none_or(|offset| offset >= file.blob.size)
            && validators.is_not_modified(request, self.client);
        validators.ignores_copy_date |= is_current_page;
        let wants_digest =
            request.want_digest.is_some() || self.client.contains(Capabilities::VERIFIES_DIGEST);
        let mut response = self.respond_conditionally(&validators, |range_version| {
            let range_version = match self.get_resume_offset() {
                // wget takes a 200 that is shorter than its copy for a cut one, so it gets 416.
                Some(offset) if is_current_page && offset > file.blob.size => RangeVersion::Current,
                _ if is_current_page => RangeVersion::Other,
                _ if may_be_other_file && range_version == RangeVersion::Unknown => {
                    return Hazard::OtherFile.create_response(self.client);
                }
                _ => range_version,
            };
            let mut response = self.select_content(&representation, range_version);
            response.needs_digest =
                wants_digest && file.sha256.is_none() && response.status.is_success();
            response
        });
        let is_immutable = file.immutable && representation.history_path.is_some();
        if is_immutable && !response.status.is_client_error() {
            response.cache_control = "public, max-age=31536000, immutable".into();
        }
        let is_success = response.status.is_success();
        if is_immutable && is_success {
            response.overflow_url = self.find_overflow_url(&representation, &response);
        }
        if is_success && let Some(encoding) = representation.content_encoding {
            response.add_field("Content-Encoding", &[encoding.as_bytes()]);
        }
        // Any client may be aria2, or a cache in front of it. aria2 needs the field before the path
        // changes too: it ignores one that first appears later in its run.
        if (is_success || (wants_digest && response.status == StatusCode::NOT_MODIFIED))
            && let Some(hash) = file.sha256
        {
            let value = BASE64_STANDARD.encode(hash);
            response.add_field("Digest", &[b"SHA-256=", value.as_bytes()]);
        }
        response
    }

    /// The other server knows nothing of a URL's history or of the fields that depend on the content, so
    /// it gets only requests that any copy of the file answers correctly.
    fn find_overflow_url(
        &self,
        representation: &Representation,
        response: &Response,
    ) -> Option<Box<str>> {
        let OverflowTarget { url, rest_length } = self.rules.overflow_target?;
        let is_redirectable = self.request.method == "GET"
            && self.request.if_match.is_empty()
            && self.request.if_unmodified_since.is_none()
            && !response.needs_manifest_type
            && representation.content_encoding.is_none()
            && !(representation.has_redirect_history && self.request.range.is_some())
            && !(self.state).has_held_other_content(representation.history_path?)
            && !(self.client.contains(Capabilities::LOSES_OFFSET_AT_REDIRECT)
                && self.get_resume_offset() > Some(0));
        let rest = &self.target.path[self.target.path.len() - rest_length..];
        is_redirectable.then(|| join_redirect(url, rest).into())
    }

    fn select_content(&self, representation: &Representation, version: RangeVersion) -> Response {
        let (blob, content_type) = (representation.file.blob, &representation.content_type);
        // A client would apply `Content-Encoding` to the multipart text, and each part needs the type.
        let allows_multipart =
            representation.content_encoding.is_none() && content_type != MANIFEST_TYPE_PLACEHOLDER;
        let ranges = (self.get_ranges(version, blob.size))
            .filter(|ranges| ranges.len() < 2 || allows_multipart);
        let is_guarded = self.is_guarded(&self.rules, representation.file.changed_at);
        let has_changed = || {
            representation.has_redirect_history
                || (representation.history_path)
                    .is_none_or(|path| self.state.has_held_other_content(path))
                || self.has_directory_history(&blob)
        };
        let Some(ranges) = ranges else {
            let mut response =
                create_blob_response(StatusCode::OK, blob, 0..blob.size, content_type);
            let relies_on_offer = self.client.contains(Capabilities::RELIES_ON_ACCEPT_RANGES);
            if !(relies_on_offer && is_guarded && has_changed()) {
                response.add_field("Accept-Ranges", &[b"bytes"]);
            }
            if self.request.method == "HEAD"
                && self.client.contains(Capabilities::PROBES_WITH_HEAD)
                && is_guarded
                && version == RangeVersion::Unknown
                && has_changed()
            {
                response.body = Body::None;
            }
            return response;
        };
        match find_hazard(self.request, self.client, &ranges, Some(blob.size))
            .filter(|_| version == RangeVersion::Unknown && is_guarded)
        {
            Some(hazard) if matches!(hazard, Hazard::Gap) || has_changed() => {
                hazard.create_response(self.client)
            }
            _ => create_range_response(blob, &ranges, content_type),
        }
    }
}
