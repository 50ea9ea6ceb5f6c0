//! Reads stored blobs, to find those that have become corrupt or readable again.

use std::{
    io,
    time::{Duration, Instant},
};

use splitkey_store::{BlobRef, ReadError};
use tokio::time::sleep;

use super::Replicator;

const BATCH_LENGTH: usize = 4096;
const MIN_SCRUB_INTERVAL: Duration = Duration::from_millis(100);

const MIN_RECHECK_INTERVAL: Duration = Duration::from_secs(5);
/// A recheck of damaged blobs waits this many times as long as the previous one took.
const RECHECK_PAUSE_FACTOR: u32 = 20;
/// Least that a blob counts toward the scrub rate, since each one costs a seek.
const MIN_SCRUB_COST: u64 = 256 << 10;

/// Returns to service the blobs whose read error was transient.
pub(super) async fn recheck_damage_periodically(replicator: Replicator) {
    loop {
        let started_at = Instant::now();
        if replicator
            .run_blocking(|inner| inner.store.recheck_damage())
            .await
        {
            replicator.0.repair_signal.notify_one();
        }
        sleep(MIN_RECHECK_INTERVAL.max(RECHECK_PAUSE_FACTOR * started_at.elapsed())).await;
    }
}

/// Returns the next retained blobs after `cursor`.
async fn list_batch(replicator: &Replicator, cursor: Option<BlobRef>) -> io::Result<Vec<BlobRef>> {
    let state = replicator.get_applied_state();
    let listing = replicator.run_blocking(move |inner| {
        let blobs = inner.inventory.get_local_blobs(&state)?.iter_after(cursor);
        Ok(blobs.take(BATCH_LENGTH).collect())
    });
    listing.await
}

async fn scrub_blob(replicator: &Replicator, blob: BlobRef) {
    // An absent file may be collected garbage. Audits find those that are not.
    let verify = replicator.run_blocking(move |inner| {
        if inner.store.has_copy(blob) {
            inner.store.verify_blob(blob)
        } else {
            Ok(())
        }
    });
    if let Err(error @ (ReadError::Corrupt(_) | ReadError::Io(_))) = verify.await {
        tracing::warn!("scrub: {error}");
    }
    let cost = blob.size.max(MIN_SCRUB_COST) as f64;
    let rate = replicator.0.config.scrub_rate.as_u64() as f64;
    sleep(Duration::from_secs_f64(cost / rate)).await;
}

async fn run_scrub_pass(replicator: &Replicator) -> io::Result<()> {
    // From a fixed start, frequent restarts would keep the last blobs from ever being read.
    let start = BlobRef::from_content(&rand::random::<[u8; 8]>());
    for (mut cursor, end) in [(Some(start), None), (None, Some(start))] {
        loop {
            let mut blobs = list_batch(replicator, cursor).await?;
            blobs.retain(|blob| end.is_none_or(|end| *blob <= end));
            cursor = blobs.get(BATCH_LENGTH - 1).copied();
            for blob in blobs {
                scrub_blob(replicator, blob).await;
            }
            if cursor.is_none() {
                break;
            }
        }
    }
    Ok(())
}

/// The store reports each damaged blob to `repair_missing_blobs`.
pub(super) async fn scrub_periodically(replicator: Replicator) {
    let config = &replicator.0.config;
    while config.scrub_rate.as_u64() > 0 {
        sleep(config.audit_interval.max(MIN_SCRUB_INTERVAL)).await;
        if let Err(error) = run_scrub_pass(&replicator).await {
            tracing::warn!("cannot scrub the blob store: {error}");
        }
    }
}
