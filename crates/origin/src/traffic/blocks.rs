//! This origin's block list, which follows the catalog, and the routes from which edges copy it.

use std::sync::Arc;

use arc_swap::ArcSwap;
use axum::{Extension, extract::Path, routing::post};
use splitkey_catalog::{Catalog, state::ElapsedTime};
use splitkey_link::{
    PeerIdentity,
    blocks::{BlockDifferences, BlockListVersion, FetchBlocks, MAX_POLL_WAIT, POLL_ROUTE},
    rpc::{Postcard, Rejection, Routes, estimate_wire_length},
};
use splitkey_network::{BlockList, Blocks, BucketHashes};
use tokio::{
    sync::{Mutex, watch},
    task::spawn_blocking,
    time::timeout,
};

use crate::{admission::Admission, operations::reject_as_unavailable};

struct BlockIndexer {
    catalog: Catalog,
    /// What `list` was built from. Locked while another is built.
    source: Mutex<Arc<Blocks<ElapsedTime>>>,
    list: Arc<ArcSwap<BlockList>>,
    version: watch::Sender<BlockListVersion>,
}

/// Keeps `list` and `version` up to date on the current tokio runtime, and returns the edges' routes.
pub(super) fn start_indexer(
    list: Arc<ArcSwap<BlockList>>,
    version: watch::Sender<BlockListVersion>,
    catalog: Catalog,
    admission: Admission,
) -> Routes {
    let mut states = catalog.subscribe_settings();
    let indexer = Arc::new(BlockIndexer {
        catalog,
        source: Mutex::default(),
        list,
        version,
    });
    let (follower, versions) = (indexer.clone(), indexer.version.subscribe());
    splitkey_link::spawn_supervised(async move {
        loop {
            follower.update_list().await;
            if states.changed().await.is_err() {
                return;
            }
        }
    });
    let poll_admission = admission.clone();
    let wait_for_change = async move |Extension(edge): Extension<PeerIdentity>,
                                      Path(tag): Path<String>| {
        let mut versions = versions;
        drop(
            timeout(
                MAX_POLL_WAIT,
                versions.wait_for(|version| version.format_tag() != tag),
            )
            .await,
        );
        let version = *versions.borrow();
        (poll_admission.admit_reply(&edge.name, estimate_wire_length(&version), false)).await;
        Postcard(version)
    };
    Routes::default()
        .add_route(POLL_ROUTE, post(wait_for_change))
        .add_rpc(FetchBlocks, async move |edge, hashes| {
            let reply = indexer.find_differences(&hashes).await?;
            (admission.admit_reply(&edge.name, estimate_wire_length(&reply), true)).await;
            Ok(reply)
        })
}

impl BlockIndexer {
    async fn update_list(&self) {
        let mut source = self.source.lock().await;
        let blocks = self.catalog.subscribe().borrow().get_blocks().clone();
        if Arc::ptr_eq(&source, &blocks) {
            return;
        }
        let indexed_blocks = blocks.clone();
        let build_list =
            move || BlockList::from_iter(indexed_blocks.iter_entries().map(|entry| entry.network));
        // It fails only at shutdown.
        if let Ok(list) = spawn_blocking(build_list).await {
            let version = BlockListVersion {
                change_count: blocks.get_change_count(),
                hash: list.compute_hash(),
            };
            *source = blocks;
            self.list.store(Arc::new(list));
            self.version
                .send_if_modified(|current| std::mem::replace(current, version) != version);
        }
    }

    async fn find_differences(&self, hashes: &BucketHashes) -> Result<BlockDifferences, Rejection> {
        (self.catalog.read_barrier().await).map_err(reject_as_unavailable)?;
        self.update_list().await;
        let list = self.list.load();
        Ok(BlockDifferences {
            buckets: list.list_differences(hashes, FetchBlocks::MAX_NETWORK_COUNT),
            hash: list.compute_hash(),
        })
    }
}
