//! Deletes content that the site has taken down from the cache. No response depends on this: origins
//! stop naming the content when the takedown is confirmed.

use std::time::{Duration, Instant};

use futures::StreamExt;
use splitkey_link::{
    Credentials, Endpoint,
    fill::takedown::{PollTakedowns, TakedownList},
    rpc,
};
use tokio::{
    sync::watch,
    time::{sleep, timeout},
};

use crate::cache::Cache;

const POLL_INTERVAL: Duration = Duration::from_secs(5);
/// A response that began before a takedown can bring its content back into the cache.
const REPEAT_INTERVAL: Duration = Duration::from_mins(5);
const REMOVAL_CONCURRENCY: usize = 16;

/// Asks each origin in turn, so that an edge also learns of what was taken down while it was off.
pub async fn remove_taken_down_blobs(
    cache: Cache,
    credentials: Credentials,
    origins: watch::Receiver<Vec<Endpoint>>,
) {
    let client = rpc::Client::new(credentials);
    let (mut list, mut removed_at) = (TakedownList::default(), Instant::now());
    for poll_index in 0.. {
        sleep(POLL_INTERVAL).await;
        let origins = origins.borrow().clone();
        let Some(origin) = origins.get(poll_index % origins.len().max(1)) else {
            continue;
        };
        match timeout(
            POLL_INTERVAL,
            client.invoke(PollTakedowns, origin, &list.version),
        )
        .await
        {
            Ok(Ok(Some(newer))) => list = newer,
            _ if removed_at.elapsed() < REPEAT_INTERVAL => continue,
            _ => {}
        }
        futures::stream::iter(list.blobs.clone())
            .for_each_concurrent(REMOVAL_CONCURRENCY, |blob| cache.remove_blob(blob))
            .await;
        removed_at = Instant::now();
    }
}
