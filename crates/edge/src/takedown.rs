//! Deletes content that the site has taken down from the cache. No response depends on this: origins
//! stop naming the content when the takedown is confirmed.

use std::{collections::BTreeSet, time::Duration};

use splitkey_link::{
    Credentials, Endpoint,
    fill::takedown::{PollTakedownChanges, PollTakedowns},
    rpc,
};
use splitkey_store::BlobRef;
use tokio::{
    sync::watch,
    time::{sleep, timeout},
};

use crate::cache::Cache;

const POLL_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Default)]
struct Takedowns {
    version: u64,
    blobs: BTreeSet<BlobRef>,
}

impl Takedowns {
    async fn update_from(&mut self, client: &rpc::Client, origin: &Endpoint) {
        if let Ok(Some(changes)) = client
            .invoke(PollTakedownChanges, origin, &self.version)
            .await
        {
            for change in changes {
                self.version = change.version;
                self.blobs.extend(change.added_blobs);
                for blob in &change.lifted_blobs {
                    self.blobs.remove(blob);
                }
            }
        } else if let Ok(Some(list)) = client.invoke(PollTakedowns, origin, &self.version).await {
            (self.version, self.blobs) = (list.version, list.blobs.into_iter().collect());
        }
    }
}

/// Asks each origin in turn, so that an edge also learns of what was taken down while it was off.
pub async fn remove_taken_down_blobs(
    cache: Cache,
    credentials: Credentials,
    origins: watch::Receiver<Vec<Endpoint>>,
) {
    let client = rpc::Client::new(credentials);
    let mut takedowns = Takedowns::default();
    for poll_index in 0.. {
        sleep(POLL_INTERVAL).await;
        let origins = origins.borrow().clone();
        let old_version = takedowns.version;
        if let Some(origin) = origins.get(poll_index % origins.len().max(1)) {
            let _ = timeout(POLL_INTERVAL, takedowns.update_from(&client, origin)).await;
        }
        let new_list =
            (takedowns.version != old_version).then(|| takedowns.blobs.iter().copied().collect());
        cache.enforce_takedowns(new_list).await;
    }
}
