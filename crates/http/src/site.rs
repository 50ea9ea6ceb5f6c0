//! The entry point: a request gives a response, under the site's current settings.

use std::sync::Arc;

use anyhow::ensure;
use http::{HeaderValue, StatusCode};
use splitkey_catalog::{FreshState, state::CatalogState};

use super::{
    Body, Capabilities, HttpConfig, Request, Response, Settings,
    redirect_index::RedirectIndex,
    resume_guard::has_exempt_agent,
    selection::Selection,
    settings::Rules,
    target::{Target, join_path},
};

/// The HTTP behaviour of the site. Each worker has its own.
#[derive(Clone)]
pub struct Site {
    config: Arc<HttpConfig>,
    /// The catalog's settings as of the last response.
    stored_settings: Arc<str>,
    /// `None` if this release cannot parse `stored_settings`.
    settings: Option<Arc<Settings>>,
    redirects: Arc<RedirectIndex>,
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
            config: Arc::new(config.clone()),
            stored_settings: Arc::default(),
            settings: Some(Arc::default()),
            redirects: Arc::default(),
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

    /// `state` proves that a read barrier began after the request arrived. The caller must check
    /// [`Response::is_affected_by_open_change`].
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
        let settings = response.settings.take();
        if let Some(settings) = (settings.as_ref().or(self.settings.as_ref()))
            .filter(|settings| settings.has_locations())
        {
            let path = Target::parse(request.target).map_or(Vec::new(), |target| target.path);
            // A cache must not keep a redirect, or an error that depends on the request or on the load.
            let is_cacheable = matches!(response.status.as_u16(), 200..300 | 304 | 404);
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
            // It comes first, because it may unwind.
            self.redirects = Arc::new(RedirectIndex::new(state));
            self.stored_settings = state.get_site_settings().clone();
            self.settings = Settings::parse(&self.stored_settings).ok().map(Arc::new);
        }
        let mut response = self.select_with_current_settings(request, state);
        response.settings.clone_from(&self.settings);
        response
    }

    fn select_with_current_settings(&self, request: &Request, state: &CatalogState) -> Response {
        let Some(settings) = &self.settings else {
            let message = "This origin's release cannot parse the site's settings.";
            return Response::with_message(StatusCode::INTERNAL_SERVER_ERROR, message);
        };
        if !matches!(request.method, "GET" | "HEAD") {
            let mut response = match request.method {
                "OPTIONS" => Response::new(StatusCode::NO_CONTENT, Body::None),
                _ => Response::with_message(
                    StatusCode::METHOD_NOT_ALLOWED,
                    "Only GET, HEAD and OPTIONS are supported.",
                ),
            };
            response.add_field("Allow", &[b"GET, HEAD, OPTIONS"]);
            return response;
        }
        let target = match Target::parse(request.target) {
            Ok(target) => target,
            Err(message) => return Response::with_message(StatusCode::BAD_REQUEST, message),
        };
        let rules = settings.find_rules(&request.host, &target.path);
        let selection = Selection {
            config: &self.config,
            settings,
            unix_time: self.unix_time,
            redirects: &self.redirects,
            request,
            client: self.resolve_capabilities(request, &rules),
            host: &request.host,
            state,
            is_affected_by_open_change: &Default::default(),
            rules,
            target,
        };
        let mut response = selection.create_response();
        response.client = selection.client;
        response.is_affected_by_open_change = selection.is_affected_by_open_change.get();
        if response.catalog_path.is_empty() {
            response.catalog_path = match settings.get_root(&request.host) {
                "" => selection.target.path,
                root => join_path(root, &selection.target.path).into_owned(),
            };
        }
        if !state.get_client_rules().is_empty() {
            response.symlink_steps = state.list_symlink_steps(&response.catalog_path);
        }
        response
    }

    /// The settings override the node's configuration, which extends what was recognized.
    fn resolve_capabilities(&self, request: &Request, rules: &Rules) -> Capabilities {
        let mut client = request.capabilities;
        if has_exempt_agent(request, &self.config) {
            client |= Capabilities::VERIFIES_RANGES;
        }
        (rules.client_overrides.iter().copied().flatten())
            .fold(client, |client, table| table.apply(request, client))
    }
}
