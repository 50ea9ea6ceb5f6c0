//! Deletes the packs whose table cannot be read, since they may hold taken-down content. The failure may
//! be transient, so a pack stays while it may be needed as a copy of any other blob.

use std::time::{Duration, Instant};

use futures::StreamExt;
use tokio::time::sleep;

use super::{Replicator, takedown_deletion::TakedownDelay};

const CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// A check examines every small blob, so it waits this many times as long as that last took.
const CHECK_PAUSE_FACTOR: u32 = 20;

pub(super) async fn delete_unreadable_packs_periodically(replicator: Replicator) {
    loop {
        splitkey_link::wait_for_tick(CHECK_INTERVAL).await;
        let state = replicator.0.catalog.subscribe().borrow().clone();
        let result = match state.get_takedowns().is_empty() {
            true => Ok(()),
            false => delete_unless_needed(&replicator).await,
        };
        let mut status = replicator.0.local_takedowns.unreadable_packs.lock();
        *status = result.err().map(|error| {
            let mut delay = status.take().unwrap_or_else(TakedownDelay::start);
            delay.start_attempt();
            delay.cause = Some(format!("{error:#}"));
            delay
        });
    }
}

/// Deletes the packs if a majority of the voters shows each blob that they could hold.
async fn delete_unless_needed(replicator: &Replicator) -> anyhow::Result<()> {
    let packs = (replicator.run_blocking(|inner| inner.store.list_unreadable_packs())).await;
    if packs.is_empty() {
        return Ok(());
    }
    // The state has every reservation of their blobs, because it is read later.
    let state = replicator.0.catalog.read_barrier().await?;
    let started_at = Instant::now();
    let candidates =
        replicator.run_blocking(move |inner| inner.inventory.list_missing_small(&state));
    let (candidates, view) = (candidates.await?, replicator.get_cluster_view());
    let pause = CHECK_PAUSE_FACTOR * started_at.elapsed();
    let counts = replicator.count_copies(&view, &candidates);
    let is_dispensable =
        counts.all(|count| std::future::ready(count.list_short_blobs(&view).is_empty()));
    let is_dispensable = is_dispensable.await;
    if is_dispensable {
        let deletion = replicator.run_blocking(move |inner| {
            inner.store.remove_unreadable_packs(&packs);
            inner.store.erase_removed_blobs()
        });
        deletion.await?;
    }
    sleep(pause).await;
    anyhow::ensure!(
        is_dispensable,
        "they may hold a needed copy of another file"
    );
    Ok(())
}
