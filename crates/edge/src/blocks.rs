//! This edge's copy of the site's blocked networks. Until it is up to date, origins refuse those clients
//! themselves.

use std::sync::{Arc, LazyLock};

use anyhow::ensure;
use futures::{FutureExt, future::BoxFuture};
use prometheus::IntGauge;
use splitkey_link::{
    Endpoint,
    blocks::FetchBlocks,
    rpc,
    tables::{Table, messages::TableVersions},
};
use tokio::{sync::Mutex, task::spawn_blocking};

use crate::{metrics::register, relay::Relay};

static NETWORK_COUNT: LazyLock<IntGauge> = LazyLock::new(|| {
    register(IntGauge::new(
        "splitkey_edge_blocked_networks",
        "Networks in this edge's copy of the block list",
    ))
});

pub(crate) struct BlockTable {
    relay: Relay,
    /// Locked while a reply is applied. A reply counts only if no other was applied since its request,
    /// because only then is its read barrier the later one.
    reply_count: Mutex<u64>,
}

impl BlockTable {
    pub fn new(relay: Relay) -> Self {
        LazyLock::force(&NETWORK_COUNT);
        Self {
            relay,
            reply_count: Mutex::default(),
        }
    }

    /// Returns whether the copy then equals the list of `origin`.
    async fn fetch_buckets(&self, client: &rpc::Client, origin: &Endpoint) -> anyhow::Result<bool> {
        let (initial_count, mut list) =
            (*self.reply_count.lock().await, self.relay.get_block_list());
        let differences = (client.invoke(FetchBlocks, origin, list.get_bucket_hashes())).await?;
        let mut reply_count = self.reply_count.lock().await;
        ensure!(
            *reply_count == initial_count,
            "another origin has answered first"
        );
        if !differences.buckets.is_empty() {
            list =
                Arc::new(spawn_blocking(move || list.replace_buckets(differences.buckets)).await?);
            self.relay.set_block_list(list.clone());
            NETWORK_COUNT.set(list.count_networks() as i64);
        }
        *reply_count += 1;
        Ok(list.compute_hash() == differences.hash)
    }
}

impl Table for BlockTable {
    fn select_version(&self, versions: &TableVersions) -> u64 {
        versions.blocks
    }

    fn has_version(&self, version: u64) -> bool {
        self.relay.get_block_list().compute_hash() == version
    }

    fn fetch_update<'a>(
        &'a self,
        client: &'a rpc::Client,
        origin: &'a Endpoint,
    ) -> BoxFuture<'a, anyhow::Result<()>> {
        async move {
            while !self.fetch_buckets(client, origin).await? {}
            Ok(())
        }
        .boxed()
    }
}
