//! Reads stored blobs, to find those that have become corrupt or readable again.

use std::time::{Duration, Instant};

use rand::seq::SliceRandom;
use rustc_hash::FxHashSet;
use splitkey_catalog::{CatalogState, state::StorePhase};
use splitkey_store::{BlobRef, ReadError};
use tokio::time::sleep;

use super::{
    Replicator,
    inventory::{PART_COUNT, get_part},
};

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

fn list_part(state: &CatalogState, part: u8) -> FxHashSet<BlobRef> {
    let mut blobs = FxHashSet::default();
    if state.get_store_phase() == StorePhase::Bucket {
        return blobs;
    }
    state.visit_retained_blobs(&CatalogState::default(), |blob| {
        blobs.extend((get_part(blob) == part).then_some(blob));
    });
    blobs
}

/// The store reports each damaged blob to `repair_missing_blobs`.
pub(super) async fn scrub_periodically(replicator: Replicator) {
    let config = &replicator.0.config;
    let mut parts = Vec::from_iter(0..PART_COUNT);
    while config.scrub_rate.as_u64() > 0 {
        sleep(config.audit_interval.max(MIN_SCRUB_INTERVAL)).await;
        // In a fixed order, frequent restarts would keep the last parts from ever being read.
        parts.shuffle(&mut rand::rng());
        for &part in &parts {
            let state = replicator.0.catalog.subscribe().borrow().clone();
            for blob in replicator
                .run_blocking(move |_| list_part(&state, part))
                .await
            {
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
                sleep(Duration::from_secs_f64(
                    cost / config.scrub_rate.as_u64() as f64,
                ))
                .await;
            }
        }
    }
}
