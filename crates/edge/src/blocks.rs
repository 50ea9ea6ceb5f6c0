//! Keeps this edge's copy of the site's blocked networks up to date. Until it is, origins refuse
//! those clients themselves.

use std::{
    sync::{Arc, LazyLock},
    time::Duration,
};

use futures::future::join_all;
use prometheus::IntGauge;
use splitkey_link::{
    Endpoint,
    blocks::{FetchBlocks, poll_blocks},
    rpc,
};
use tokio::{
    sync::{Mutex, watch},
    task::spawn_blocking,
    time::{sleep, timeout},
};

use crate::{metrics::register, relay::Relay};

const MIN_POLL_INTERVAL: Duration = Duration::from_millis(200);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// Origins of release 0.4.0 lack the routes.
const UNSUPPORTED_RETRY_INTERVAL: Duration = Duration::from_secs(10);
/// An origin that falls silent during a fetch delays those from the others by this much.
const FETCH_TIMEOUT: Duration = Duration::from_secs(10);

static NETWORK_COUNT: LazyLock<IntGauge> = LazyLock::new(|| {
    register(IntGauge::new(
        "splitkey_edge_blocked_networks",
        "Networks in this edge's copy of the block list",
    ))
});

struct Follower {
    client: rpc::Client,
    /// Locked during an update, so that the edge fetches each change from only one origin.
    relay: Mutex<Relay>,
}

/// Polls each of `origins`, so that none that is cut off can withhold a change.
pub(crate) async fn follow_blocks(
    relay: Relay,
    client: rpc::Client,
    mut origins: watch::Receiver<Vec<Endpoint>>,
) {
    LazyLock::force(&NETWORK_COUNT);
    let follower = Follower {
        client,
        relay: Mutex::new(relay),
    };
    loop {
        let current_origins = origins.borrow_and_update().clone();
        let polls = join_all(
            current_origins
                .iter()
                .map(|origin| follower.follow_origin(origin)),
        );
        tokio::select! {
            _ = polls, if !current_origins.is_empty() => {}
            result = origins.changed() => if result.is_err() {
                return;
            }
        }
    }
}

impl Follower {
    async fn follow_origin(&self, origin: &Endpoint) {
        let mut known_version = None;
        loop {
            let next_poll = sleep(MIN_POLL_INTERVAL);
            let update = async {
                let version = poll_blocks(&self.client, origin, known_version).await?;
                self.update_list(origin, version.hash).await?;
                anyhow::Ok(version)
            };
            match update.await {
                Ok(version) => known_version = Some(version),
                Err(error) => {
                    // Heartbeats report an unreachable origin.
                    tracing::debug!(%origin, "cannot update the block list: {error:#}");
                    let is_unsupported = error
                        .downcast_ref()
                        .is_some_and(rpc::Error::is_unknown_route);
                    sleep(if is_unsupported {
                        UNSUPPORTED_RETRY_INTERVAL
                    } else {
                        RETRY_INTERVAL
                    })
                    .await;
                }
            }
            next_poll.await;
        }
    }

    async fn update_list(&self, origin: &Endpoint, mut expected_hash: u64) -> anyhow::Result<()> {
        let relay = self.relay.lock().await;
        let mut list = relay.get_block_list();
        while list.compute_hash() != expected_hash {
            let fetch = self
                .client
                .invoke(FetchBlocks, origin, list.get_bucket_hashes());
            let differences = timeout(FETCH_TIMEOUT, fetch).await??;
            expected_hash = differences.hash;
            list =
                Arc::new(spawn_blocking(move || list.replace_buckets(differences.buckets)).await?);
            relay.set_block_list(list.clone());
            NETWORK_COUNT.set(list.count_networks() as i64);
        }
        Ok(())
    }
}
