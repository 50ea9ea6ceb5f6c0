//! Selection of the response to a request.

use std::{borrow::Cow, ops::Range, sync::Arc};

use anyhow::ensure;
use base64::{Engine, prelude::BASE64_STANDARD};
use http::{HeaderValue, StatusCode};
use percent_encoding::percent_encode;
use splitkey_catalog::{
    FreshState,
    state::{CatalogState, FormatVersion, Listing, Resolution, ResolvedFile},
};

use super::{
    Body, HttpConfig, ListingBody, Request, Response, Settings,
    conditions::{RangeVersion, Validators, to_http_date},
    file::{create_blob_response, create_range_response, get_content_type},
    range::parse_ranges,
    resume_guard::{Hazard, find_hazard, is_aria2},
    settings::Rules,
    target::{Target, URL_ESCAPES},
};

const INDEX_NAME: &[u8] = b"index.html";

/// The HTTP behaviour of the site. Each worker has its own.
#[derive(Clone)]
pub struct Site {
    config: HttpConfig,
    /// The catalog's settings as of the last response.
    stored_settings: Arc<str>,
    /// `None` if this release cannot parse `stored_settings`.
    settings: Option<Settings>,
    unix_time: u64,
}

impl Site {
    pub fn new(config: &HttpConfig) -> anyhow::Result<Self> {
        for (extension, media_type) in &config.content_types {
            ensure!(
                media_type.contains('/') && HeaderValue::from_str(media_type).is_ok(),
                "http.content_types.{extension}: {media_type:?} is not a media type"
            );
        }
        Ok(Self {
            config: config.clone(),
            stored_settings: Arc::default(),
            settings: Some(Settings::default()),
            unix_time: 0,
        })
    }

    pub fn get_config(&self) -> &HttpConfig {
        &self.config
    }

    /// Sets the time in seconds, which only a time-limited resume guard depends on.
    pub fn set_unix_time(&mut self, unix_time: u64) {
        self.unix_time = unix_time;
    }

    /// `state` proves that a read barrier began after the request arrived.
    pub fn create_response(&mut self, request: &Request, state: &FreshState) -> Response {
        self.select_response(request, state)
    }

    #[cfg(feature = "fuzzing")]
    pub fn create_response_without_barrier(
        &mut self,
        request: &Request,
        state: &CatalogState,
    ) -> Response {
        self.select_response(request, state)
    }

    /// Adds the configured fields, and returns the head and the body to send. A refusal or a rejection
    /// has no barrier, and uses the last known settings.
    pub fn finish_response(
        &self,
        mut response: Response,
        request: &Request,
        date: &str,
    ) -> (Vec<u8>, Body) {
        if let Some(settings) = self
            .settings
            .as_ref()
            .filter(|settings| settings.has_locations())
        {
            let path = Target::parse(request.target).map_or(Vec::new(), |target| target.path);
            // A cache must not keep an error that depends on the request or on the load.
            let is_cacheable = matches!(response.status.as_u16(), 200..400 | 404);
            for (name, value) in settings.find_rules(&request.host, &path).fields {
                if !name.eq_ignore_ascii_case("cache-control") {
                    response.add_field(name, &[value.as_bytes()]);
                } else if is_cacheable {
                    response.cache_control = value.to_owned().into();
                }
            }
        }
        response.finish(request, date)
    }

    pub(super) fn select_response(&mut self, request: &Request, state: &CatalogState) -> Response {
        if !Arc::ptr_eq(&self.stored_settings, state.get_site_settings()) {
            self.stored_settings = state.get_site_settings().clone();
            self.settings = Settings::parse(&self.stored_settings).ok();
        }
        let Some(settings) = &self.settings else {
            let message = "This origin's release cannot parse the site's settings.";
            return Response::with_message(StatusCode::INTERNAL_SERVER_ERROR, message);
        };
        if !matches!(request.method, "GET" | "HEAD") {
            let message = "Only GET and HEAD are supported.";
            let mut response = Response::with_message(StatusCode::METHOD_NOT_ALLOWED, message);
            response.add_field("Allow", &[b"GET, HEAD"]);
            return response;
        }
        let target = match Target::parse(request.target) {
            Ok(target) => target,
            Err(message) => return Response::with_message(StatusCode::BAD_REQUEST, message),
        };
        let selection = Selection {
            site: self,
            request,
            state,
            root: settings
                .get_roots()
                .get(&*request.host)
                .map_or("", String::as_str),
            rules: settings.find_rules(&request.host, &target.path),
            target,
        };
        selection.create_response()
    }
}

/// One request with the settings that apply to it.
struct Selection<'a> {
    site: &'a Site,
    request: &'a Request<'a>,
    state: &'a CatalogState,
    target: Target<'a>,
    /// The catalog path of the host's `/`, without a trailing slash.
    root: &'a str,
    rules: Rules<'a>,
}

impl Selection<'_> {
    fn create_response(&self) -> Response {
        if let Some((status, url)) = &self.rules.redirect {
            return create_redirect(*status, url);
        }
        let catalog_path = join_path(self.root, &self.target.path);
        let listing = match self.state.resolve(&catalog_path) {
            Resolution::File(file) => return self.serve_file(&catalog_path, file),
            Resolution::Directory(listing) => listing,
            Resolution::NotFound => {
                return Response::with_message(StatusCode::NOT_FOUND, "The path is not published.");
            }
        };
        if !self.target.path.ends_with(b"/") {
            let url = format!("{}/", percent_encode(&self.target.path, URL_ESCAPES));
            return create_redirect(StatusCode::MOVED_PERMANENTLY, &url);
        }
        let index_path = [&catalog_path, INDEX_NAME].concat();
        match self.state.resolve(&index_path) {
            Resolution::File(file) if self.rules.index != Some(false) => {
                self.serve_file(&index_path, file)
            }
            index if self.rules.listings.unwrap_or(self.site.config.listings) => {
                self.serve_listing(listing, matches!(index, Resolution::File(_)))
            }
            _ => Response::with_message(StatusCode::FORBIDDEN, "Directory listings are disabled."),
        }
    }

    /// The roots that the host has had, apart from the current one.
    fn iterate_former_roots(&self) -> impl Iterator<Item = &str> {
        let roots = self
            .state
            .iterate_root_history(&self.request.host)
            .chain([""]);
        roots.filter(|root| *root != self.root)
    }

    fn serve_file(&self, catalog_path: &[u8], file: ResolvedFile) -> Response {
        let (request, blob) = (self.request, file.blob);
        // The catalog's dates and history cover `catalog_path`. The URL may also have led elsewhere: to
        // a listing, or below another root.
        let has_other_source = self.target.path.ends_with(b"/")
            || self.iterate_former_roots().any(|root| {
                (self.state).has_held_other_content_than(join_path(root, &self.target.path), &blob)
            });
        let mut etag = [0; 64];
        hex::encode_to_slice(blob.hash.0, &mut etag).expect("a hash has 64 hexadecimal digits");
        let validators = Validators {
            etag: &etag,
            last_modified: to_http_date(file.last_modified),
            is_date_unique: !has_other_source,
        };
        let is_immutable = file.immutable && !has_other_source;
        let mut response = self.respond_conditionally(&validators, is_immutable, |range_version| {
            let content_type = get_content_type(catalog_path, &self.site.config);
            let Some(ranges) = get_ranges(request, range_version, blob.size) else {
                return create_blob_response(StatusCode::OK, blob, 0..blob.size, content_type);
            };
            // An origin of the first format sends aria2 no `Digest` for an unchanged path.
            let has_digest = self.state.get_format_version() >= FormatVersion::SECOND;
            let hazard = find_hazard(request, &ranges, blob.size, has_digest, &self.site.config)
                .filter(|_| {
                    range_version == RangeVersion::Unknown && self.is_guarded(file.changed_at)
                });
            match hazard {
                Some(Hazard::EarlierVersion)
                    if !has_other_source && !self.state.has_held_other_content(catalog_path) =>
                {
                    create_range_response(blob, &ranges, content_type)
                }
                Some(hazard) => hazard.create_response(),
                None => create_range_response(blob, &ranges, content_type),
            }
        });
        // aria2 needs the field before the path changes too: it ignores one that first appears later
        // in its run.
        if (request.want_digest.is_some() || is_aria2(request)) && response.status.is_success() {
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

    /// Whether the resume guard applies to a path that last changed at the Unix time `changed_at`.
    fn is_guarded(&self, changed_at: u64) -> bool {
        let age = self.site.unix_time.saturating_sub(changed_at);
        (self.rules.resume_guard).is_none_or(|duration| age < duration.as_secs())
    }

    /// With `has_index`, earlier settings may have served the index file, which can have the same date.
    fn serve_listing(&self, listing: Listing, has_index: bool) -> Response {
        let etag = match self.root {
            "" => format!("listing-{}", listing.last_modified),
            root => format!("listing-{}-{}", listing.last_modified, hex::encode(root)),
        };
        let validators = Validators {
            etag: etag.as_bytes(),
            last_modified: to_http_date(listing.last_modified),
            is_date_unique: !has_index && self.iterate_former_roots().next().is_none(),
        };
        self.respond_conditionally(&validators, false, |range_version| {
            // A listing is always sent whole, but wget resumes from a 200 by skipping its first bytes.
            let ranges = get_ranges(self.request, range_version, u64::MAX).unwrap_or_default();
            if range_version == RangeVersion::Unknown && ranges.iter().any(|range| range.start > 0)
            {
                return Hazard::EarlierVersion.create_response();
            }
            let body = ListingBody::new(self.root, self.target.path.clone(), listing);
            let mut response = Response::new(StatusCode::OK, Body::Listing(Box::new(body)));
            response.add_field("Content-Type", &[b"text/html; charset=utf-8"]);
            response
        })
    }

    /// Evaluates the preconditions, calls `create_response` if they hold, and adds the validators.
    fn respond_conditionally(
        &self,
        validators: &Validators,
        is_immutable: bool,
        create_response: impl FnOnce(RangeVersion) -> Response,
    ) -> Response {
        let mut response =
            match validators.evaluate(self.request, self.target.get_version().as_deref()) {
                Ok(range_version) => create_response(range_version),
                Err(status @ StatusCode::NOT_MODIFIED) => Response::new(status, Body::None),
                Err(status) => Response::with_message(
                    status,
                    "The requested version is not the current one. Start the download again.",
                ),
            };
        if !response.status.is_client_error() {
            response.add_field("ETag", &[b"\"", validators.etag, b"\""]);
            response.add_formatted_field("Last-Modified", validators.last_modified);
            if is_immutable {
                response.cache_control = "public, max-age=31536000, immutable".into();
            }
        }
        response
    }
}

fn join_path<'a>(root: &str, path: &'a [u8]) -> Cow<'a, [u8]> {
    match root {
        "" => path.into(),
        _ => [root.as_bytes(), path].concat().into(),
    }
}

fn get_ranges(
    request: &Request,
    range_version: RangeVersion,
    size: u64,
) -> Option<Vec<Range<u64>>> {
    let is_applicable = request.method == "GET" && range_version != RangeVersion::Other;
    parse_ranges(request.range.filter(|_| is_applicable)?, size)
}

/// `url` never has the request's query, because an edge can read responses.
fn create_redirect(status: StatusCode, url: &str) -> Response {
    let mut response = Response::with_message(status, "See the Location field.");
    response.add_field("Location", &[url.as_bytes()]);
    response
}
