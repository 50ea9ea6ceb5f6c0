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
use splitkey_catalog::Catalog;
use splitkey_link::rpc::{self, Routes};
use splitkey_network::BlockList;

use self::allowance::ClientUsage;
pub use self::statistics::Statistics;
pub(crate) use self::{
    admin::create_admin_routes,
    allowance::{Allowance, Excess, LimitedClient},
    record::{Field, RecordText, RequestedContent, ResponseRecord},
    statistics::StatisticsRecorder,
};
use crate::admission::Admission;

/// What the workers share in order to block and limit clients.
#[derive(Clone, Default)]
pub struct ClientControls {
    pub(crate) block_list: Arc<ArcSwap<BlockList>>,
    pub(crate) usage: Arc<ClientUsage>,
}

impl ClientControls {
    /// Follows the catalog on the current tokio runtime, and returns the routes for other nodes.
    pub(crate) fn start(
        &self,
        catalog: &Catalog,
        admission: Admission,
        client: rpc::Client,
    ) -> Routes {
        blocks::start_indexer(self.block_list.clone(), catalog.clone(), admission.clone())
            .merge(plain_http::create_routes(catalog.clone(), admission))
            .merge(exchange::start_exchange(
                self.usage.clone(),
                client,
                catalog.clone(),
            ))
    }
}
