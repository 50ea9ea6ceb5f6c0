//! Fetches the retained blobs that this origin lacks.

use std::{
    collections::{BTreeSet, HashMap},
    sync::{Arc, LazyLock},
    time::{Duration, Instant},
};

use anyhow::ensure;
use backon::{BackoffBuilder, ExponentialBuilder};
use futures::{StreamExt, stream::FuturesUnordered};
use prometheus::{IntGauge, register_int_gauge};
use rustc_hash::FxHashSet;
use splitkey_admin_api::publishing::BATCH_LENGTH;
use splitkey_store::BlobRef;
use tokio::time::{sleep, timeout};

use super::{
    Replicator,
    inventory::select_retained,
    voter_check::{REPORT_TIMEOUT, report_missing, request_reports},
};

/// A catch-up reports its progress after this many blobs.
const REPAIR_BATCH_LENGTH: usize = 32_768;
const MAX_URGENT_REPAIRS: usize = 64;
const MAX_CONCURRENT_QUERIES: usize = 8;
/// For one batch, of which the peer examines each blob on its disk.
const ANNOUNCEMENT_TIMEOUT: Duration = Duration::from_secs(10);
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
        *replicator.0.lost_blobs.lock() = remaining.clone();
        replicator.0.announcement_signal.notify_one();
        if remaining.is_empty() || !can_any_member_serve(&replicator, &remaining, generation).await
        {
            replicator.0.complete_generation.send_replace(generation);
        }
        if remaining.is_empty() {
            reported_losses.clear();
        } else if let Ok(lost) = find_lost_blobs(&replicator, generation).await {
            let lost = FxHashSet::from_iter(lost);
            for blob in lost.difference(&reported_losses) {
                replicator.0.store.report_loss(*blob);
            }
            reported_losses = lost;
        }
        if remaining.is_empty() || remaining.len() < missing_count {
            retry_delays = REPAIR_BACKOFF.build();
        }
        let retry_delay = retry_delays.next().unwrap_or(MAX_RETRY_DELAY);
        if retry_delay >= MAX_RETRY_DELAY {
            tracing::error!(missing_count, example = %remaining[0].hash, "cannot repair blobs");
        }
        sleep(MIN_RETRY_DELAY).await;
        tokio::select! {
            _ = async { states.wait_for(|state| state.generation() != generation).await.is_ok() } => {}
            _ = views.changed() => {}
            () = replicator.0.repair_signal.notified() => {}
            () = sleep(retry_delay), if !remaining.is_empty() => {}
        }
    }
}

/// Has each peer check its copies of the blobs that a round of repair could not fetch, since they may
/// have vanished unnoticed. A request starts a round of repair at the peer, so repeating one that it
/// has acknowledged would loop.
pub(super) async fn announce_unrepaired_blobs(replicator: Replicator) {
    let mut acknowledged = HashMap::<String, Arc<FxHashSet<BlobRef>>>::new();
    loop {
        replicator.0.announcement_signal.notified().await;
        let unrepaired = replicator.0.lost_blobs.lock().clone();
        let unrepaired = replicator.run_blocking(|_| Arc::new(FxHashSet::from_iter(unrepaired)));
        let (replicator, unrepaired) = (&replicator, &unrepaired.await);
        let notifications = Vec::from_iter(replicator.list_peers().into_iter().map(|peer| {
            let known = acknowledged.remove(&peer.name).unwrap_or_default();
            async move {
                let mut blobs = unrepaired.difference(&known);
                loop {
                    let batch = Vec::from_iter(blobs.by_ref().take(BATCH_LENGTH).copied());
                    if batch.is_empty() {
                        return Some((peer.name, unrepaired.clone()));
                    }
                    let request = replicator.find_missing_at_peer(&peer, &batch, true);
                    timeout(ANNOUNCEMENT_TIMEOUT, request).await.ok()??;
                }
            }
        }));
        let replies = futures::future::join_all(notifications).await;
        acknowledged = replies.into_iter().flatten().collect();
    }
}

/// Assumes so unless a quorum answers. An origin that has just loaded the catalog may know no member yet.
async fn can_any_member_serve(replicator: &Replicator, blobs: &[BlobRef], generation: u64) -> bool {
    let mut replies = request_reports(replicator, generation, false).filter_map(std::future::ready);
    let mut reporter_names = BTreeSet::new();
    while let Some((name, report)) = replies.next().await {
        if report.is_some_and(|missing| blobs.iter().any(|blob| !missing.contains(blob))) {
            return true;
        }
        reporter_names.insert(name);
    }
    !(replicator.get_cluster_view()).is_quorum(|name| reporter_names.contains(name))
}

/// Returns the retained blobs that no member is known to have. It does not wait for a round of repair,
/// which can take hours.
pub(super) async fn find_lost_blobs(
    replicator: &Replicator,
    generation: u64,
) -> anyhow::Result<Vec<BlobRef>> {
    let mut lost = report_missing(replicator, generation).await;
    let mut replies = request_reports(replicator, generation, false).filter_map(std::future::ready);
    let mut reporter_names = BTreeSet::new();
    while lost.as_ref().is_none_or(|lost| !lost.is_empty()) {
        let Some((name, report)) = replies.next().await else {
            ensure!(
                (replicator.get_cluster_view()).is_quorum(|name| reporter_names.contains(name)),
                "no majority of the voters has reported its missing files within {REPORT_TIMEOUT:?}"
            );
            break;
        };
        reporter_names.insert(name);
        lost = lost
            .into_iter()
            .chain(report)
            .reduce(|left, right| &left & &right);
    }
    Ok(match lost {
        Some(lost) => Vec::from_iter(lost),
        None => list_missing(replicator).await?,
    })
}

/// Returns the retained blobs that are missing here, and at every answering peer. Unlike the peers'
/// reports, this includes their files that have vanished unnoticed.
pub(super) async fn find_unrepairable_blobs(
    replicator: &Replicator,
    generation: u64,
) -> Vec<BlobRef> {
    let missing = match report_missing(replicator, generation).await {
        Some(known) => {
            let mut blobs = find_unnoticed_losses(replicator, &known).await;
            blobs.extend(known);
            blobs
        }
        None => replicator.0.lost_blobs.lock().clone(),
    };
    futures::stream::iter(Vec::from_iter(missing.chunks(BATCH_LENGTH).map(Vec::from)))
        .map(|batch| select_missing_at_peers(replicator, batch))
        .buffer_unordered(MAX_CONCURRENT_QUERIES)
        .concat()
        .await
}

/// Returns once each peer outside `reporter_names` is silent, and never if those are no quorum.
async fn wait_until_others_are_silent(replicator: &Replicator, reporter_names: &BTreeSet<String>) {
    if !(replicator.get_cluster_view()).is_quorum(|name| reporter_names.contains(name)) {
        return std::future::pending().await;
    }
    let (catalog, mut peers) = (&replicator.0.catalog, replicator.list_peers());
    peers.retain(|peer| !reporter_names.contains(&peer.name) && !catalog.is_silent(&peer.name));
    let silences = Vec::from_iter(peers.iter().map(|peer| catalog.wait_until_silent(peer)));
    futures::future::join_all(silences).await;
}

/// Reports and returns the blobs that are missing here and in the report of any responsive member,
/// except `known`.
async fn find_unnoticed_losses(
    replicator: &Replicator,
    known: &FxHashSet<BlobRef>,
) -> Vec<BlobRef> {
    // With generation 0, a member that is cut off from the leader reports for the one that it has.
    let mut replies = request_reports(replicator, 0, false).filter_map(std::future::ready);
    let (mut reporter_names, mut candidates) = (BTreeSet::new(), FxHashSet::default());
    while let Some((name, report)) = tokio::select! {
        biased;
        reply = replies.next() => reply,
        () = wait_until_others_are_silent(replicator, &reporter_names) => None,
    } {
        reporter_names.insert(name);
        candidates.extend(report.into_iter().flatten());
    }
    let missing = replicator
        .find_missing(Vec::from_iter(&candidates - known))
        .await;
    // Such a member may list blobs that have since expired or been taken down.
    let state = replicator.0.catalog.subscribe().borrow().clone();
    let missing = replicator
        .run_blocking(move |_| select_retained(FxHashSet::from_iter(missing), &state))
        .await;
    for blob in &missing {
        replicator.0.store.report_damage(*blob);
    }
    Vec::from_iter(missing)
}

pub(super) async fn select_missing_at_peers(
    replicator: &Replicator,
    batch: Vec<BlobRef>,
) -> Vec<BlobRef> {
    let (peers, batch) = (replicator.list_peers(), &batch);
    let mut replies = FuturesUnordered::from_iter(peers.iter().map(|peer| async move {
        Some((
            peer,
            replicator.find_missing_at_peer(peer, batch, false).await?,
        ))
    }));
    let (mut blobs, mut responders) = (batch.clone(), Vec::new());
    while !blobs.is_empty()
        && let Some(reply) = replies.next().await
    {
        if let Some((peer, missing)) = reply {
            let missing = FxHashSet::from_iter(missing);
            blobs.retain(|blob| missing.contains(blob));
            responders.push(peer);
        }
    }
    // The upload may move to a peer, which records it only if it knows of the loss.
    let notifications = (responders.into_iter().filter(|_| !blobs.is_empty()))
        .map(|peer| replicator.find_missing_at_peer(peer, &blobs, true));
    futures::future::join_all(Vec::from_iter(notifications)).await;
    blobs
}
