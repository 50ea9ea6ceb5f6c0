//! Deletes the content that is taken down, without waiting for an audit.

use std::{
    collections::BTreeSet,
    time::{Duration, Instant},
};

use super::{
    Replicator, audit::prepare_deletion, unreadable_packs::delete_unreadable_packs_periodically,
};

const WARNING_INTERVAL: Duration = Duration::from_secs(10);

const TAKEDOWN_CHECK_INTERVAL: Duration = Duration::from_millis(500);

pub(super) async fn delete_taken_down_blobs(replicator: Replicator) {
    tokio::join!(
        delete_unreadable_packs_periodically(replicator.clone()),
        delete_blobs_periodically(replicator)
    );
}

/// Deletes each blob that is taken down as soon as no response pins it.
async fn delete_blobs_periodically(replicator: Replicator) {
    let states = replicator.0.catalog.subscribe();
    let (mut version, mut takedowns, mut pending) = (0, BTreeSet::new(), Vec::new());
    let (mut commit_count, mut next_warning_at) = (0, Instant::now());
    loop {
        splitkey_link::wait_for_tick(TAKEDOWN_CHECK_INTERVAL).await;
        let state = states.borrow().clone();
        if state.get_takedown_version() != version {
            pending.extend(state.get_takedowns().difference(&takedowns));
            (version, takedowns) = (state.get_takedown_version(), state.get_takedowns().clone());
        }
        // A pull or an upload may have stored a blob after its deletion.
        let latest_count = replicator.0.store.get_commit_count();
        if std::mem::replace(&mut commit_count, latest_count) != latest_count
            && !takedowns.is_empty()
        {
            let mut blobs = takedowns.clone();
            let select_stored = replicator.run_blocking(move |inner| {
                blobs.retain(|blob| inner.store.has_copy(*blob));
                blobs
            });
            pending.extend(select_stored.await);
            pending.sort_unstable();
            pending.dedup();
        }
        if pending.is_empty() {
            continue;
        }
        let (blobs, deleter) = (pending.clone(), replicator.clone());
        let deletion = replicator.run_blocking(move |inner| {
            inner
                .inventory
                .delete_taken_down(blobs.clone(), || prepare_deletion(&deleter, Some(blobs)))
        });
        let result = deletion.await.and_then(|(remaining, result)| {
            pending = remaining;
            Ok(result?)
        });
        if let Err(error) = result
            && next_warning_at <= Instant::now()
        {
            tracing::warn!("cannot delete the blobs that are taken down: {error:#}");
            next_warning_at = Instant::now() + WARNING_INTERVAL;
        }
    }
}
