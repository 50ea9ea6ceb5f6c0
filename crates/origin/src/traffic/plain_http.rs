//! The route from which edges copy the `plain_http` table of the site's settings.

use std::sync::Arc;

use parking_lot::Mutex;
use splitkey_catalog::Catalog;
use splitkey_http::Settings;
use splitkey_link::{
    plain_http::{FetchPlainHttpServers, PlainHttpServers},
    rpc::{Routes, estimate_wire_length},
};

use crate::{admission::Admission, operations::reject_as_unavailable};

/// Settings can have 1 MiB, so they are parsed only when they have changed.
#[derive(Default)]
pub(super) struct ServerCache {
    settings_text: Arc<str>,
    servers: Arc<PlainHttpServers>,
}

impl ServerCache {
    pub fn get_servers(&mut self, settings_text: &Arc<str>) -> Arc<PlainHttpServers> {
        if !Arc::ptr_eq(&self.settings_text, settings_text) {
            self.settings_text = settings_text.clone();
            let settings = Settings::parse(settings_text).unwrap_or_default();
            self.servers = settings.into_plain_http_servers().into();
        }
        self.servers.clone()
    }
}

pub(super) fn create_routes(
    cache: Arc<Mutex<ServerCache>>,
    catalog: Catalog,
    admission: Admission,
) -> Routes {
    Routes::default().add_rpc(FetchPlainHttpServers, async move |edge, ()| {
        let state = (catalog.read_barrier().await).map_err(reject_as_unavailable)?;
        let servers = Arc::unwrap_or_clone(cache.lock().get_servers(state.get_site_settings()));
        let length = estimate_wire_length(&servers);
        (admission.admit_reply(&edge.name, length, !servers.is_empty())).await;
        Ok(servers)
    })
}
