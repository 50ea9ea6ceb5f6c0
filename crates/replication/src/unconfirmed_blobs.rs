//! Maintains the catalog's unconfirmed blobs: retained ones of which one copy does not imply a majority.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use futures::StreamExt;
use rustc_hash::FxHashSet;
use splitkey_admin_api::publishing::BATCH_LENGTH;
use splitkey_catalog::{CatalogState, Command, state::ExtensionCommand};
use splitkey_store::BlobRef;

use super::{Replicator, admin::RequestError};

const CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// A check waits this many times as long as the previous search for retained blobs took.
const SEARCH_PAUSE_FACTOR: u32 = 20;

impl Replicator {
    /// Makes `blobs` unconfirmed, unless they already are in `state`. Until [`Self::confirm_blobs`], a
    /// publish then relies only on copies that it has counted.
    pub(super) async fn record_unconfirmed(
        &self,
        blobs: &[BlobRef],
        state: &CatalogState,
    ) -> Result<(), RequestError> {
        if !state.supports_repeated_uploads() {
            return Ok(());
        }
        let blobs =
            Vec::from_iter((blobs.iter().copied()).filter(|blob| !state.is_unconfirmed(blob)));
        for batch in blobs.chunks(BATCH_LENGTH) {
            self.propose_extension(ExtensionCommand::RecordRepeatedUploads(batch.into()))
                .await?;
        }
        Ok(())
    }

    /// Returns once `blobs` are on a majority of the voters, and ends their records as unconfirmed.
    pub(super) async fn confirm_blobs(&self, blobs: Arc<[BlobRef]>) -> Result<(), RequestError> {
        let state = self.0.catalog.subscribe().borrow().clone();
        (self.store_on_majority(&self.get_cluster_view(), blobs.clone())).await?;
        self.remove_records(&blobs, &state).await
    }

    pub(super) async fn remove_records(
        &self,
        blobs: &[BlobRef],
        state: &CatalogState,
    ) -> Result<(), RequestError> {
        let blobs = Vec::from_iter(
            blobs
                .iter()
                .copied()
                .filter(|blob| state.is_unconfirmed(blob)),
        );
        for batch in blobs.chunks(BATCH_LENGTH) {
            let command = ExtensionCommand::RecordStoredBlobs {
                blobs: batch.into(),
                takedown_version: state.get_takedown_version(),
            };
            self.propose_extension(command).await?;
        }
        Ok(())
    }

    async fn propose_extension(&self, command: ExtensionCommand) -> Result<(), RequestError> {
        (self.0.catalog.propose(Command::Extension(command))).await??;
        Ok(())
    }
}

pub(super) async fn confirm_periodically(replicator: Replicator) {
    let mut checked_inputs = None;
    let mut pause = Duration::ZERO;
    loop {
        let earliest_time = tokio::time::Instant::now() + pause;
        tokio::time::sleep_until(splitkey_link::get_next_tick(CHECK_INTERVAL, earliest_time)).await;
        let started_at = Instant::now();
        let state = replicator.0.catalog.subscribe().borrow().clone();
        let blobs = Vec::from_iter(state.iter_unconfirmed_blobs());
        let inputs = Some((
            blobs.clone(),
            state.get_takedown_version(),
            state.get_expiry_version(),
            state.get_bucket().get_summary().phase_version,
            replicator.0.store.get_commit_count(),
        ));
        pause = SEARCH_PAUSE_FACTOR * started_at.elapsed();
        if inputs != checked_inputs && !blobs.is_empty() {
            match confirm_stored_blobs(&replicator, blobs, state).await {
                Ok(()) => checked_inputs = inputs,
                Err(error) => tracing::debug!("cannot confirm the unconfirmed blobs: {error:#}"),
            }
        }
    }
}

/// Confirms those of `blobs` that this origin and a majority have, or the bucket if the site writes there, and
/// removes the records of those that are not retained.
async fn confirm_stored_blobs(
    replicator: &Replicator,
    mut blobs: Vec<BlobRef>,
    state: Arc<CatalogState>,
) -> Result<(), RequestError> {
    let (candidates, searched_state) = (blobs.clone(), state.clone());
    let started_at = Instant::now();
    let writes_to_bucket = state.get_store_phase().writes_to_bucket();
    let search = replicator.run_blocking(move |inner| {
        let mut retained = (inner.inventory).select_retained(candidates, &searched_state)?;
        let bucket = searched_state.get_bucket();
        retained.retain(|blob| !(writes_to_bucket && bucket.has_intact_copy(*blob)));
        std::io::Result::Ok(FxHashSet::from_iter(retained))
    });
    let mut retained = search.await?;
    let pause = SEARCH_PAUSE_FACTOR * started_at.elapsed();
    blobs.retain(|blob| !retained.contains(blob));
    if writes_to_bucket {
        retained.clear();
    }
    for blob in replicator
        .find_missing(Vec::from_iter(retained.clone()))
        .await
    {
        retained.remove(&blob);
    }
    let (removal, confirmation, ()) = tokio::join!(
        replicator.remove_records(&blobs, &state),
        confirm_counted_blobs(replicator, Vec::from_iter(retained), &state),
        tokio::time::sleep(pause)
    );
    removal.and(confirmation)
}

/// Fails unless a majority has each of `blobs`. It leaves the copying to repair, because a request to store
/// them would take the transfers that are reserved for publishes.
async fn confirm_counted_blobs(
    replicator: &Replicator,
    blobs: Vec<BlobRef>,
    state: &CatalogState,
) -> Result<(), RequestError> {
    let (view, mut short_count) = (replicator.get_cluster_view(), 0);
    let mut counts = replicator.count_copies(&view, &blobs);
    while let Some(mut count) = counts.next().await {
        let short_blobs = FxHashSet::from_iter(count.list_short_blobs(&view));
        short_count += short_blobs.len();
        count.blobs.retain(|blob| !short_blobs.contains(blob));
        replicator.remove_records(&count.blobs, state).await?;
    }
    match short_count {
        0 => Ok(()),
        _ => Err(RequestError::Unavailable(format!(
            "no majority has {short_count} of them"
        ))),
    }
}
