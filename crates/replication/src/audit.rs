//! Deletes the blobs that nothing refers to, and finds those whose files have vanished.

use std::time::{Duration, Instant};

use splitkey_catalog::{CatalogState, Command};
use splitkey_store::BlobRef;
use tokio::time::{sleep, timeout};

use super::Replicator;

const MIN_AUDIT_INTERVAL: Duration = Duration::from_millis(100);

/// An early audit waits this many times as long as the previous audit took.
const AUDIT_PAUSE_FACTOR: u32 = 4;
/// The search for vanished files takes further slices for up to `publishing.audit_interval` divided by this.
const SEARCH_TIME_DIVISOR: u32 = 10;

/// Releases the uploads that were kept for a retry, so that any origin's audit can delete them.
async fn abort_abandoned_publications(replicator: &Replicator) {
    let catalog = &replicator.0.catalog;
    let state = catalog.subscribe().borrow().clone();
    let ids = Vec::from_iter(state.iter_publications().map(|(id, _)| id));
    for id in ids.into_iter().filter(|id| state.is_abandoned(*id)) {
        if let Err(error) = catalog.propose(Command::Abort { id }).await {
            return tracing::warn!("cannot release the uploads of a failed publish: {error}");
        }
    }
}

/// Also asks the peers which of `candidates`, or of all blobs, they hold. That follows the barrier, so it
/// covers the responses that have started before the returned state.
pub(super) fn prepare_deletion(
    replicator: &Replicator,
    candidates: Option<Vec<BlobRef>>,
) -> anyhow::Result<CatalogState> {
    futures::executor::block_on(async {
        let state = replicator.0.catalog.read_barrier().await?;
        replicator.query_holds(candidates).await;
        Ok(CatalogState::clone(&state))
    })
}

/// Deletes the copies of `blobs` that the bucket replaces. Returns their number, and whether that is all.
async fn delete_moved_blobs(
    replicator: &Replicator,
    blobs: Vec<BlobRef>,
) -> anyhow::Result<(usize, bool)> {
    let blob_count = blobs.len();
    let (stored, auditor) = (replicator.secure_in_bucket(blobs).await, replicator.clone());
    let is_complete = stored.len() == blob_count;
    if stored.is_empty() {
        return Ok((0, is_complete));
    }
    let deletion = replicator.run_blocking(move |inner| {
        (inner.inventory).delete_moved_blobs(stored, || prepare_deletion(&auditor, None))
    });
    Ok((deletion.await?, is_complete))
}

/// Returns the number of deleted blobs. A full audit takes a new state for each slice of the store, so it
/// never keeps a takedown waiting for long.
async fn run_audits(replicator: &Replicator) -> anyhow::Result<usize> {
    let deadline = Instant::now() + replicator.0.config.audit_interval / SEARCH_TIME_DIVISOR;
    let (mut total_count, mut has_kept_copies) = (0, false);
    let result = loop {
        let auditor = replicator.clone();
        let audit = replicator.run_blocking(move |inner| {
            let inventory = &inner.inventory;
            let result = inventory.run_audit(|| prepare_deletion(&auditor, None));
            let is_unfinished = inventory.is_full_audit_unfinished()
                || inventory.has_unexamined_blobs() && Instant::now() < deadline;
            (result, inventory.take_moved_blobs(), is_unfinished)
        });
        let (result, moved_blobs, is_unfinished) = audit.await;
        match result {
            Ok(deleted_count) => total_count += deleted_count,
            Err(error) => break Err(error),
        }
        let deletion = delete_moved_blobs(replicator, moved_blobs).await;
        has_kept_copies |= !matches!(deletion, Ok((_, true)));
        match deletion {
            Ok((deleted_count, _)) => total_count += deleted_count,
            Err(error) => break Err(error),
        }
        if !is_unfinished {
            break Ok(total_count);
        }
    };
    if has_kept_copies {
        (replicator.run_blocking(|inner| inner.inventory.request_full_audit())).await;
    }
    result
}

/// Also audits at once when disk space is short.
pub(super) async fn audit_periodically(replicator: Replicator) {
    let mut audit_duration = Duration::ZERO;
    loop {
        let wait_for_early_audit = async {
            sleep(MIN_AUDIT_INTERVAL.max(AUDIT_PAUSE_FACTOR * audit_duration)).await;
            replicator.0.free_space.shortage_signal.notified().await;
            abort_abandoned_publications(&replicator).await;
        };
        let interval = replicator.0.config.audit_interval.max(MIN_AUDIT_INTERVAL);
        let is_space_short = timeout(interval, wait_for_early_audit).await.is_ok();
        let started_at = Instant::now();
        if is_space_short {
            (replicator.run_blocking(|inner| inner.inventory.request_full_audit())).await;
        }
        match run_audits(&replicator).await {
            Ok(0) => {}
            Ok(deleted_count) => tracing::info!(deleted_count, "deleted unreferenced blobs"),
            Err(error) => tracing::warn!("cannot audit the blob store: {error:#}"),
        }
        audit_duration = started_at.elapsed();
        replicator.0.repair_signal.notify_one();
    }
}
