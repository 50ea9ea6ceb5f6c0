//! Who takes what, and the operator's limits on it.

mod admin;
mod allowance;
mod blocks;
mod exchange;
mod plain_http;
mod record;
mod statistics;
mod usage;

use std::sync::Arc;

use arc_swap::ArcSwap;
use parking_lot::Mutex;
use splitkey_catalog::{Catalog, CatalogState};
use splitkey_link::{blocks::BlockListVersion, plain_http::PlainHttpServers, rpc::Routes};
use splitkey_network::BlockList;
use tokio::sync::watch;

use self::allowance::ClientUsage;
pub use self::statistics::Statistics;
pub(crate) use self::{
    admin::create_admin_routes,
    allowance::{Allowance, Excess, LimitedClient},
    exchange::UsageExchange,
    record::{Field, RecordText, RequestedContent, ResponseRecord},
    statistics::StatisticsRecorder,
};
use crate::admission::Admission;

/// What the workers share in order to block and limit clients.
#[derive(Clone, Default)]
pub struct ClientControls {
    pub(crate) block_list: Arc<ArcSwap<BlockList>>,
    pub(crate) usage: Arc<ClientUsage>,
    block_version: watch::Sender<BlockListVersion>,
    plain_http_servers: Arc<Mutex<plain_http::ServerCache>>,
}

impl ClientControls {
    pub(crate) fn subscribe_block_version(&self) -> watch::Receiver<BlockListVersion> {
        self.block_version.subscribe()
    }

    /// Returns the same `Arc` while the settings are unchanged.
    pub(crate) fn get_plain_http_servers(&self, state: &CatalogState) -> Arc<PlainHttpServers> {
        (self.plain_http_servers.lock()).get_servers(state.get_site_settings())
    }

    /// Follows the catalog on the current tokio runtime, and returns the routes for edges.
    pub(crate) fn start(&self, catalog: &Catalog, admission: Admission) -> Routes {
        blocks::start_indexer(
            self.block_list.clone(),
            self.block_version.clone(),
            catalog.clone(),
            admission.clone(),
        )
        .merge(plain_http::create_routes(
            self.plain_http_servers.clone(),
            catalog.clone(),
            admission,
        ))
    }
}
