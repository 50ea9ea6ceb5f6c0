//! Fetches the retained blobs that this origin lacks.

use std::{
    sync::LazyLock,
    time::{Duration, Instant},
};

use backon::{BackoffBuilder, ExponentialBuilder};
use futures::StreamExt;
use prometheus::{IntGauge, register_int_gauge};
use rustc_hash::FxHashSet;
use splitkey_store::BlobRef;
use tokio::time::sleep;

use super::Replicator;

/// A catch-up reports its progress after this many blobs.
const REPAIR_BATCH_LENGTH: usize = 32_768;
const MAX_URGENT_REPAIRS: usize = 64;
/// While the publishes bring all their blobs, several share one round.
const COMPLETE_CHECK_INTERVAL: Duration = Duration::from_millis(500);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(100);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(10);
const REPAIR_BACKOFF: ExponentialBuilder = ExponentialBuilder::new()
    .with_min_delay(MIN_RETRY_DELAY)
    .with_max_delay(MAX_RETRY_DELAY)
    .without_max_times();

static MISSING_BLOBS: LazyLock<IntGauge> = LazyLock::new(|| {
    register_int_gauge!(
        "splitkey_origin_missing_blobs",
        "Retained blobs that are missing or corrupt on this origin"
    )
    .expect("the metric is registered once")
});

pub(super) async fn list_missing(replicator: &Replicator) -> std::io::Result<Vec<BlobRef>> {
    let state = replicator.0.catalog.subscribe().borrow().clone();
    replicator
        .run_blocking(move |inner| inner.inventory.list_missing(&state))
        .await
}

fn is_taken_down(replicator: &Replicator, blob: BlobRef) -> bool {
    replicator
        .0
        .catalog
        .subscribe()
        .borrow()
        .get_takedowns()
        .contains(&blob)
}

/// A client may be waiting for these blobs, so they do not queue behind a catch-up.
pub(super) async fn repair_reported_blobs(replicator: Replicator) {
    let reports = futures::stream::unfold(
        replicator.0.store.subscribe_to_damage(),
        |mut receiver| async { Some((receiver.recv().await, receiver)) },
    );
    let repair = async |report| {
        replicator.0.repair_signal.notify_one();
        if let Ok(blob) = report
            && !replicator.is_fetching(blob)
            && !is_taken_down(&replicator, blob)
            && !replicator.writes_to_bucket()
            && let Err(error) = replicator.ensure_blob(blob).await
        {
            tracing::debug!("cannot repair a blob at once: {error:#}");
        }
    };
    reports
        .for_each_concurrent(MAX_URGENT_REPAIRS, repair)
        .await;
}

pub(super) async fn repair_missing_blobs(replicator: Replicator) {
    let mut states = replicator.0.catalog.subscribe();
    let mut views = replicator.0.catalog.subscribe_cluster();

    let mut retry_delays = REPAIR_BACKOFF.build();
    let mut reported_losses = FxHashSet::default();
    loop {
        let generation = states.borrow().generation();
        let missing = list_missing(&replicator).await.unwrap_or_else(|error| {
            tracing::error!("cannot list the blob store: {error}");
            Vec::new()
        });
        let missing_count = missing.len();
        MISSING_BLOBS.set(missing_count as i64);
        let progress = &replicator.0.progress;
        progress.set_missing(&missing, Instant::now());
        let mut remaining = Vec::<BlobRef>::new();
        for batch in missing.chunks(REPAIR_BATCH_LENGTH) {
            let unrepaired = replicator
                .store_with_progress(batch.to_vec(), Some(progress))
                .await;
            MISSING_BLOBS.sub((batch.len() - unrepaired.len()) as i64);
            remaining.extend(&unrepaired);
            let batch = batch.to_vec();
            replicator
                .run_blocking(move |inner| inner.inventory.record_repair(&batch, &unrepaired))
                .await;
        }
        drop(missing);
        progress.set_missing(&remaining, Instant::now());
        *replicator.0.unrepaired_blobs.lock() = remaining.clone();
        let search = search_for_copies(&replicator, &remaining).await;
        if !search.may_find_copy {
            replicator.0.complete_generation.send_replace(generation);
        }
        for blob in search.unavailable.difference(&reported_losses) {
            replicator.0.store.report_loss(*blob);
        }
        reported_losses = search.unavailable;
        let state = states.borrow().clone();
        if let Err(error) = replicator.record_unconfirmed(&search.lost, &state).await {
            tracing::debug!("cannot record the lost blobs: {error:#}");
        }
        if remaining.is_empty() || remaining.len() < missing_count {
            retry_delays = REPAIR_BACKOFF.build();
        }
        let retry_delay = retry_delays.next().unwrap_or(MAX_RETRY_DELAY);
        if retry_delay >= MAX_RETRY_DELAY {
            tracing::error!(missing_count, example = %remaining[0].hash, "cannot repair blobs");
        }
        sleep(MIN_RETRY_DELAY).await;
        let wait_for_generation = async {
            if missing_count == 0 {
                splitkey_link::wait_for_tick(COMPLETE_CHECK_INTERVAL).await;
            }
            drop(
                states
                    .wait_for(|state| state.generation() != generation)
                    .await,
            );
        };
        tokio::select! {
            () = wait_for_generation => {}
            _ = views.changed() => {}
            () = replicator.0.repair_signal.notified() => {}
            () = sleep(retry_delay), if !remaining.is_empty() => {}
        }
    }
}

#[derive(Default)]
struct CopySearch {
    /// Some blob has a holder, or too few voters have answered to tell.
    may_find_copy: bool,
    /// A majority of the voters has answered, and none of those that did has these.
    unavailable: FxHashSet<BlobRef>,
    /// Every member lacks these, so a copy that appears later may come from a failed upload.
    lost: Vec<BlobRef>,
}

/// Asks the members about the `blobs` that a round of repair could not fetch. That also makes each
/// notice the loss of its own copies.
async fn search_for_copies(replicator: &Replicator, blobs: &[BlobRef]) -> CopySearch {
    let view = replicator.get_cluster_view();
    let (mut counts, mut search) = (replicator.count_copies(&view, blobs), CopySearch::default());
    while let Some(count) = counts.next().await {
        // An origin that has just loaded the catalog may know no member yet.
        if !view.is_quorum(|name| count.has_answered(name)) {
            search.may_find_copy = true;
            continue;
        }
        let unavailable =
            Vec::from_iter((count.blobs.iter().copied()).filter(|blob| !count.has_holder(blob)));
        search.may_find_copy |= unavailable.len() < count.blobs.len();
        if (view.members.iter()).all(|member| count.has_answered(&member.endpoint.name)) {
            search.lost.extend(&unavailable);
        }
        search.unavailable.extend(unavailable);
    }
    search
}
