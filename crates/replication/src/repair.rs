//! Background tasks that keep every retained blob, and nothing else, on every origin.

use std::{
    collections::{BTreeSet, HashMap},
    sync::{Arc, LazyLock},
    time::{Duration, Instant},
};

use anyhow::{bail, ensure};
use backon::{BackoffBuilder, ExponentialBuilder};
use futures::{StreamExt, stream::FuturesUnordered};
use prometheus::{IntGauge, register_int_gauge};
use rand::seq::SliceRandom;
use rustc_hash::FxHashSet;
use splitkey_admin_api::publishing::BATCH_LENGTH;
use splitkey_catalog::{BlobCheckRequest, CatalogState, Command};
use splitkey_link::{Endpoint, rpc};
use splitkey_store::{BlobRef, ReadError};
use tokio::time::{sleep, timeout};

use super::{
    Replicator,
    inventory::{PART_COUNT, get_part, select_retained},
    peer_api::{ExamineStore, ReportMissing, ReportMissingPart},
    replicator::ReplicatorState,
};

const MAX_REPORTED_BLOBS: usize = 100_000;
/// A catch-up reports its progress after this many blobs.
const REPAIR_BATCH_LENGTH: usize = 32_768;
const MAX_URGENT_REPAIRS: usize = 64;
const MAX_CONCURRENT_QUERIES: usize = 8;
const REPORT_TIMEOUT: Duration = Duration::from_secs(3);
/// For one batch, of which the peer examines each blob on its disk.
const ANNOUNCEMENT_TIMEOUT: Duration = Duration::from_secs(10);
const TAKEDOWN_CHECK_INTERVAL: Duration = Duration::from_millis(500);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(100);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(10);
const REPAIR_BACKOFF: ExponentialBuilder = ExponentialBuilder::new()
    .with_min_delay(MIN_RETRY_DELAY)
    .with_max_delay(MAX_RETRY_DELAY)
    .without_max_times();
/// An early audit waits this many times as long as the previous audit took.
const AUDIT_PAUSE_FACTOR: u32 = 4;
const MIN_RECHECK_INTERVAL: Duration = Duration::from_secs(5);
/// A recheck of damaged blobs waits this many times as long as the previous one took.
const RECHECK_PAUSE_FACTOR: u32 = 20;
/// Least that a blob counts toward the scrub rate, since each one costs a seek.
const MIN_SCRUB_COST: u64 = 256 << 10;

static MISSING_BLOBS: LazyLock<IntGauge> = LazyLock::new(|| {
    register_int_gauge!(
        "splitkey_origin_missing_blobs",
        "Retained blobs that are missing or corrupt on this origin"
    )
    .expect("the metric is registered once")
});

/// The retained blobs that an origin lacks; `None` if they are too many to list.
type Report = Option<FxHashSet<BlobRef>>;

async fn list_missing(replicator: &Replicator) -> std::io::Result<Vec<BlobRef>> {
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

fn read_fresh_state(inner: &ReplicatorState) -> anyhow::Result<CatalogState> {
    let state = futures::executor::block_on(inner.catalog.read_barrier())?;
    Ok(CatalogState::clone(&state))
}

/// Also audits at once when disk space is short.
pub(super) async fn audit_periodically(replicator: Replicator) {
    let mut audit_duration = Duration::ZERO;
    loop {
        let wait_for_early_audit = async {
            sleep(MIN_RETRY_DELAY.max(AUDIT_PAUSE_FACTOR * audit_duration)).await;
            replicator.0.free_space.shortage_signal.notified().await;
            abort_abandoned_publications(&replicator).await;
        };
        let interval = replicator.0.config.audit_interval.max(MIN_RETRY_DELAY);
        let _ = timeout(interval, wait_for_early_audit).await;
        let started_at = Instant::now();
        let audit =
            replicator.run_blocking(|inner| inner.inventory.run_audit(|| read_fresh_state(inner)));
        match audit.await {
            Ok(0) => {}
            Ok(deleted_count) => tracing::info!(deleted_count, "deleted unreferenced blobs"),
            Err(error) => tracing::warn!("cannot audit the blob store: {error:#}"),
        }
        audit_duration = started_at.elapsed();
        replicator.0.repair_signal.notify_one();
    }
}

/// Deletes each blob that is taken down as soon as no response pins it.
pub(super) async fn delete_taken_down_blobs(replicator: Replicator) {
    let states = replicator.0.catalog.subscribe();
    let (mut version, mut takedowns, mut pending) = (0, BTreeSet::new(), Vec::new());
    let (mut commit_count, mut next_warning_at) = (0, Instant::now());
    loop {
        sleep(TAKEDOWN_CHECK_INTERVAL).await;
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
        let blobs = pending.clone();
        let deletion = replicator.run_blocking(|inner| {
            inner
                .inventory
                .delete_taken_down(blobs, || read_fresh_state(inner))
        });
        let result = deletion.await.and_then(|(remaining, result)| {
            pending = remaining;
            Ok(result?)
        });
        if let Err(error) = result
            && next_warning_at <= Instant::now()
        {
            tracing::warn!("cannot delete the blobs that are taken down: {error:#}");
            next_warning_at = Instant::now() + MAX_RETRY_DELAY;
        }
    }
}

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
        sleep(config.audit_interval.max(MIN_RETRY_DELAY)).await;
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

pub(super) async fn report_missing(replicator: &Replicator, generation: u64) -> Report {
    let mut states = replicator.0.catalog.subscribe();
    states
        .wait_for(|state| state.generation() >= generation)
        .await
        .ok()?;
    // Examining millions of missing blobs again would take far longer than `REPORT_TIMEOUT`.
    let count_missing = replicator.run_blocking(|inner| inner.inventory.count_missing());
    if count_missing.await > MAX_REPORTED_BLOBS {
        return None;
    }
    let missing = list_missing(replicator).await.ok()?;
    (missing.len() <= MAX_REPORTED_BLOBS).then(|| missing.into_iter().collect())
}

pub(super) async fn report_missing_part(
    replicator: &Replicator,
    generation: u64,
    part: u8,
) -> Report {
    let mut states = replicator.0.catalog.subscribe();
    let state = states.wait_for(|state| state.generation() >= generation);
    let state = state.await.ok()?.clone();
    let report =
        replicator.run_blocking(move |inner| inner.inventory.list_missing_part(&state, part));
    report.await.ok()
}

pub(super) async fn examine_store(replicator: &Replicator) -> std::io::Result<()> {
    let state = replicator.0.catalog.subscribe().borrow().clone();
    (replicator.run_blocking(move |inner| inner.inventory.examine_store(&state))).await
}

/// Yields each member's name and report, or `None` for one that does not answer.
fn request_reports(
    replicator: &Replicator,
    generation: u64,
    needs_examination: bool,
) -> FuturesUnordered<impl Future<Output = Option<(String, Report)>>> {
    let members = replicator
        .get_cluster_view()
        .members
        .into_iter()
        .map(|member| member.endpoint);
    FuturesUnordered::from_iter(members.map(|member| async move {
        let report = if member.name == replicator.0.name {
            if needs_examination {
                timeout(REPORT_TIMEOUT, examine_store(replicator))
                    .await
                    .ok()?
                    .ok()?;
            }
            report_missing(replicator, generation).await
        } else {
            let client = &replicator.0.control_client;
            if needs_examination {
                let request = client.invoke(ExamineStore, &member, &());
                match timeout(REPORT_TIMEOUT, request).await.ok()? {
                    Err(error) if is_unknown_route(&error) => {}
                    result => result.ok()?,
                }
            }
            let request = client.invoke(ReportMissing, &member, &generation);
            timeout(REPORT_TIMEOUT, request).await.ok()?.ok()?
        };
        Some((member.name, report))
    }))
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

fn is_unknown_route(error: &rpc::Error) -> bool {
    matches!(
        error,
        rpc::Error::Status {
            status: http::StatusCode::NOT_FOUND,
            ..
        }
    )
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

/// Fails unless every retained blob is on a majority of `request.voters`. A blob is disregarded as
/// lost if no reachable origin holds it, and each of `request.required_members` has answered or was
/// declared lost for this removal.
pub(super) async fn check_voters(
    replicator: Replicator,
    request: BlobCheckRequest,
) -> anyhow::Result<()> {
    let state = replicator.0.catalog.read_barrier().await?;
    let generation = state.generation();
    let mut replies = request_reports(&replicator, generation, request.is_removal);
    let (voters, mut silent_members) = (request.voters, request.required_members);
    let lost_incarnations = &replicator.0.lost_incarnations;
    let is_own_request =
        |id| request.is_removal && request.request_id.is_none_or(|own| id == Some(own));
    silent_members.retain(|name, node_id| {
        (lost_incarnations.lock().get(name))
            .is_none_or(|(lost, id)| lost != node_id || !is_own_request(*id))
    });
    let mut reports = HashMap::new();
    while let Some(reply) = replies.next().await {
        if let Some((name, report)) = reply {
            lost_incarnations.lock().remove(&name);
            silent_members.remove(&name);
            reports.insert(name, report);
        }
        if has_majority_of_copies(&voters, &reports, false) {
            return Ok(());
        }
    }
    // The origins have deleted such a blob, so it is no reason to wait for a silent one.
    for blob in state.get_lifted_blobs() {
        if (reports.values()).all(|report| {
            report
                .as_ref()
                .is_some_and(|missing| missing.contains(blob))
        }) {
            for missing in reports.values_mut().flatten() {
                missing.remove(blob);
            }
        }
    }
    let is_complete = silent_members.is_empty();
    // Repair shortens a report that is too long, unless its blobs are lost on every origin.
    if has_majority_of_copies(&voters, &reports, is_complete)
        || !reports.is_empty()
            && reports.values().all(Option::is_none)
            && check_voters_by_part(&replicator, generation, &voters, &reports, is_complete).await
    {
        return Ok(());
    }
    ensure!(
        !has_majority_of_copies(&voters, &reports, true),
        "some files may be only on {}, which did not answer; start it or, if its disk is lost, run \
         `splitkey origins remove --accept-data-loss` for it; `splitkey status` names the files",
        Vec::from_iter(silent_members.into_keys()).join(" or ")
    );
    bail!(
        "some blobs are not yet known to be on a majority of the voters {}",
        voters.join(", ")
    )
}

/// Asks the members that have an entry in `reports` about each part in turn.
async fn check_voters_by_part(
    replicator: &Replicator,
    generation: u64,
    voters: &[String],
    reports: &HashMap<String, Report>,
    is_complete: bool,
) -> bool {
    let mut peers = replicator.list_peers();
    peers.retain(|peer| reports.contains_key(&peer.name));
    for part in 0..PART_COUNT {
        let (client, request) = (&replicator.0.control_client, &(generation, part));
        let requests = peers.iter().map(|peer| async move {
            let report = match client.invoke(ReportMissingPart, peer, request).await {
                Err(error) if is_unknown_route(&error) => query_part(replicator, peer, part).await,
                reply => reply.ok().flatten(),
            };
            (peer.name.clone(), report)
        });
        let (peer_reports, own_report) = tokio::join!(
            futures::future::join_all(requests),
            report_missing_part(replicator, generation, part)
        );
        let mut reports = HashMap::from_iter(peer_reports);
        reports.insert(replicator.0.name.clone(), own_report);
        if !has_majority_of_copies(voters, &reports, is_complete) {
            return false;
        }
    }
    true
}

/// Replaces [`ReportMissingPart`] for a `peer` of release 0.2.0.
async fn query_part(replicator: &Replicator, peer: &Endpoint, part: u8) -> Report {
    let state = replicator.0.catalog.subscribe().borrow().clone();
    let blobs = replicator.run_blocking(move |_| Vec::from_iter(list_part(&state, part)));
    let mut missing = FxHashSet::default();
    for batch in blobs.await.chunks(BATCH_LENGTH) {
        missing.extend(replicator.find_missing_at_peer(peer, batch, false).await?);
    }
    Some(missing)
}

fn has_majority_of_copies(
    voters: &[String],
    reports: &HashMap<String, Report>,
    is_complete: bool,
) -> bool {
    let voter_reports =
        Vec::from_iter(voters.iter().filter_map(|name| reports.get(name)?.as_ref()));
    let is_on_majority = |blob| {
        voter_reports
            .iter()
            .filter(|missing| !missing.contains(blob))
            .count()
            * 2
            > voters.len()
    };
    let is_lost = |blob| {
        is_complete
            && reports.values().all(|report| {
                report
                    .as_ref()
                    .is_some_and(|missing| missing.contains(blob))
            })
    };
    voter_reports.len() * 2 > voters.len()
        && voter_reports
            .iter()
            .copied()
            .flatten()
            .all(|blob| is_on_majority(blob) || is_lost(blob))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each report is an origin's name and the one-letter contents that it lacks; `*` is too many.
    fn check_reports(voters: &str, reports: &[(&str, &str)], is_complete: bool) -> bool {
        let reports = reports.iter().map(|(name, missing)| {
            let blobs = missing
                .bytes()
                .map(|content| BlobRef::from_content(&[content]));
            (name.to_string(), (*missing != "*").then(|| blobs.collect()))
        });
        has_majority_of_copies(
            &Vec::from_iter(voters.chars().map(String::from)),
            &reports.collect(),
            is_complete,
        )
    }

    #[test]
    fn each_blob_needs_its_own_majority() {
        assert!(check_reports(
            "abc",
            &[("a", "x"), ("b", "y"), ("c", "z")],
            true
        ));
        assert!(check_reports(
            "abc",
            &[("a", ""), ("b", ""), ("c", "*")],
            true
        ));
        assert!(!check_reports(
            "abc",
            &[("a", ""), ("b", "x"), ("c", "*")],
            true
        ));
        assert!(!check_reports("abc", &[("a", ""), ("b", "x")], true));
        assert!(!check_reports("abc", &[("a", "")], true));
        assert!(!check_reports("ab", &[("a", ""), ("b", "*")], true));
    }

    #[test]
    fn only_a_blob_that_no_origin_holds_is_disregarded() {
        assert!(check_reports(
            "ab",
            &[("a", "x"), ("b", "x"), ("c", "x")],
            true
        ));
        assert!(!check_reports(
            "ab",
            &[("a", "x"), ("b", "x"), ("c", "")],
            true
        ));
        assert!(!check_reports("ab", &[("a", "x"), ("b", "x")], false));
    }
}
