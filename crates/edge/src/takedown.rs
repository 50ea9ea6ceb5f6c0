//! Deletes content that the site has taken down from the cache. No response depends on this: origins
//! stop naming the content when the takedown is confirmed.

use std::time::Duration;

use splitkey_link::{Credentials, Endpoint, fill::takedown::PollTakedowns, rpc};
use tokio::{
    sync::watch,
    time::{sleep, timeout},
};

use crate::cache::Cache;

const POLL_INTERVAL: Duration = Duration::from_secs(5);

/// Asks each origin in turn, so that an edge also learns of what was taken down while it was off.
pub async fn remove_taken_down_blobs(
    cache: Cache,
    credentials: Credentials,
    origins: watch::Receiver<Vec<Endpoint>>,
) {
    let client = rpc::Client::new(credentials);
    let mut version = 0;
    for poll_index in 0.. {
        sleep(POLL_INTERVAL).await;
        let origins = origins.borrow().clone();
        let mut new_list = None;
        if let Some(origin) = origins.get(poll_index % origins.len().max(1))
            && let Ok(Ok(Some(list))) = timeout(
                POLL_INTERVAL,
                client.invoke(PollTakedowns, origin, &version),
            )
            .await
        {
            (version, new_list) = (list.version, Some(list.blobs));
        }
        cache.enforce_takedowns(new_list).await;
    }
}
