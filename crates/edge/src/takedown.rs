//! Deletes content that the site has taken down from the cache. No response depends on this: origins
//! stop naming the content when the takedown is confirmed.

use std::{collections::BTreeSet, time::Duration};

use futures::{FutureExt, future::BoxFuture};
use splitkey_link::{
    Endpoint,
    fill::takedown::{PollTakedownChanges, PollTakedowns},
    rpc,
    tables::{Table, messages::TableVersions},
};
use splitkey_store::BlobRef;
use tokio::{
    sync::watch,
    time::{sleep, timeout},
};
use tokio_util::sync::CancellationToken;

use crate::cache::Cache;

/// Deletes what was cached again, and bounds the wait for a disk.
const ENFORCEMENT_INTERVAL: Duration = Duration::from_secs(5);
/// All processes of an edge share the routes' rates, so replaced ones spread their requests over this time.
const MAX_REPLACED_PROCESS_DELAY: Duration = Duration::from_secs(5);

#[derive(Default)]
struct Takedowns {
    version: u64,
    blobs: BTreeSet<BlobRef>,
}

/// Versions count only within one history, so each cluster and epoch needs a new table.
pub(crate) struct TakedownTable {
    takedowns: watch::Sender<Takedowns>,
    handover_signal: CancellationToken,
}

impl TakedownTable {
    pub fn new(handover_signal: CancellationToken) -> Self {
        Self {
            takedowns: watch::Sender::default(),
            handover_signal,
        }
    }

    /// Never returns.
    pub async fn remove_blobs(&self, cache: &Cache) {
        let mut takedowns = self.takedowns.subscribe();
        // An earlier cluster's list must end, also if this one has none.
        takedowns.mark_changed();
        loop {
            let has_changed = timeout(ENFORCEMENT_INTERVAL, takedowns.changed())
                .await
                .is_ok();
            let new_list = has_changed.then(|| {
                takedowns
                    .borrow_and_update()
                    .blobs
                    .iter()
                    .copied()
                    .collect()
            });
            let _ = timeout(ENFORCEMENT_INTERVAL, cache.enforce_takedowns(new_list)).await;
        }
    }

    async fn fetch_changes(&self, client: &rpc::Client, origin: &Endpoint) -> anyhow::Result<()> {
        if self.handover_signal.is_cancelled() {
            sleep(MAX_REPLACED_PROCESS_DELAY.mul_f64(rand::random())).await;
        }
        let version = self.takedowns.borrow().version;
        if let Some(changes) = client.invoke(PollTakedownChanges, origin, &version).await? {
            self.takedowns.send_if_modified(|takedowns| {
                // The changes are relative to `version`, and another origin may have answered first.
                let is_applicable = takedowns.version == version && !changes.is_empty();
                for change in changes.into_iter().filter(|_| is_applicable) {
                    takedowns.version = change.version;
                    takedowns.blobs.extend(change.added_blobs);
                    for blob in &change.lifted_blobs {
                        takedowns.blobs.remove(blob);
                    }
                }
                is_applicable
            });
        } else if let Some(list) = client.invoke(PollTakedowns, origin, &version).await? {
            self.takedowns.send_if_modified(|takedowns| {
                let is_newer = list.version > takedowns.version;
                if is_newer {
                    (takedowns.version, takedowns.blobs) =
                        (list.version, list.blobs.into_iter().collect());
                }
                is_newer
            });
        }
        Ok(())
    }
}

impl Table for TakedownTable {
    fn select_version(&self, versions: &TableVersions) -> u64 {
        versions.takedowns
    }

    fn has_version(&self, version: u64) -> bool {
        version <= self.takedowns.borrow().version
    }

    fn fetch_update<'a>(
        &'a self,
        client: &'a rpc::Client,
        origin: &'a Endpoint,
    ) -> BoxFuture<'a, anyhow::Result<()>> {
        self.fetch_changes(client, origin).boxed()
    }
}
