//! Deletes content that the site has taken down from the cache. No response depends on this: origins
//! stop naming the content when the takedown is confirmed.

use std::{collections::BTreeSet, time::Duration};

use splitkey_link::{
    Endpoint,
    fill::takedown::{PollTakedownChanges, PollTakedowns},
    rpc,
};
use splitkey_store::BlobRef;
use tokio::{sync::watch, task::JoinSet, time::timeout};

use crate::{cache::Cache, control::Control};

/// Each origin is asked once in this time.
const POLL_INTERVAL: Duration = Duration::from_secs(5);
const POLL_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Default)]
struct Takedowns {
    version: u64,
    blobs: BTreeSet<BlobRef>,
}

async fn poll_origin(client: rpc::Client, origin: Endpoint, takedowns: watch::Sender<Takedowns>) {
    let version = takedowns.borrow().version;
    let poll_changes = || client.invoke(PollTakedownChanges, &origin, &version);
    // The origin may have evicted the connection. The whole list is no substitute, because all processes
    // of an edge share its low rate.
    let changes = match poll_changes().await {
        Ok(changes) => changes,
        Err(error) if error.is_unknown_route() => None,
        Err(_) => match poll_changes().await {
            Ok(changes) => changes,
            Err(_) => return,
        },
    };
    if let Some(changes) = changes {
        takedowns.send_if_modified(|takedowns| {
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
    } else if let Ok(Some(list)) = client.invoke(PollTakedowns, &origin, &version).await {
        takedowns.send_if_modified(|takedowns| {
            let is_newer = list.version > takedowns.version;
            if is_newer {
                (takedowns.version, takedowns.blobs) =
                    (list.version, list.blobs.into_iter().collect());
            }
            is_newer
        });
    }
}

/// Versions count only within one history, so each cluster's list is followed from its start.
pub async fn remove_taken_down_blobs(cache: Cache, client: rpc::Client, control: Control) {
    loop {
        tokio::select! {
            biased;
            () = control.wait_for_other_cluster() => {}
            () = follow_takedowns(&cache, &client, control.subscribe_contacts()) => {}
        }
    }
}

/// Asks each origin in turn, so that an edge also learns of what was taken down while it was off.
/// No poll waits for another, so origins that are silent or behind delay nothing.
async fn follow_takedowns(
    cache: &Cache,
    client: &rpc::Client,
    origins: watch::Receiver<Vec<Endpoint>>,
) {
    let (sender, mut takedowns) = watch::channel(Takedowns::default());
    // An earlier cluster's list must end, also if this one has none.
    takedowns.mark_changed();
    let polling = async {
        let mut polls = JoinSet::new();
        for poll_index in 0.. {
            let origin_count = origins.borrow().len().max(1);
            splitkey_link::wait_for_tick(POLL_INTERVAL / origin_count as u32).await;
            if let Some(origin) = origins.borrow().get(poll_index % origin_count) {
                let poll = poll_origin(client.clone(), origin.clone(), sender.clone());
                polls.spawn(timeout(POLL_TIMEOUT, poll));
            }
            while polls.try_join_next().is_some() {}
        }
    };
    let enforcing = async {
        loop {
            let has_changed = timeout(POLL_INTERVAL, takedowns.changed()).await.is_ok();
            let new_list = has_changed.then(|| {
                takedowns
                    .borrow_and_update()
                    .blobs
                    .iter()
                    .copied()
                    .collect()
            });
            let _ = timeout(POLL_INTERVAL, cache.enforce_takedowns(new_list)).await;
        }
    };
    tokio::join!(polling, enforcing);
}
