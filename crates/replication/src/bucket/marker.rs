//! The site's marker object. By reading it, an origin knows that it has reached the site's bucket, that
//! the bucket works, and that no later cluster has replaced its own.

use std::{
    sync::atomic::Ordering::Relaxed,
    time::{Duration, Instant},
};

use anyhow::{Context, anyhow, ensure};
use splitkey_bucket::{Bucket, BucketError};
use splitkey_catalog::{CatalogState, state::StorePhase};
use splitkey_link::wait_for_tick;

use crate::Replicator;

const TICK_INTERVAL: Duration = Duration::from_millis(250);
const CHECK_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Clone)]
pub(super) struct MarkerCheck {
    marker: u64,
    checked_at: Instant,
    pub error: Option<String>,
}

impl Replicator {
    /// Returns the cluster epoch in `marker`.
    pub(super) async fn read_marker(&self, marker: u64) -> anyhow::Result<u64> {
        let bucket = self.0.bucket.get_bucket()?;
        bucket.read_marker(marker).await.map_err(|error| match error {
            BucketError::Damaged(_) => anyhow!(
                "{} is not this site's bucket: its object site-{marker:016x} is missing or wrong",
                bucket.get_url()
            ),
            BucketError::Unavailable(cause) => anyhow!("cannot read {}: {cause}", bucket.get_url()),
        })
    }

    /// Reads the site's marker now and returns its cluster epoch, which it first raises to this cluster's.
    pub(super) async fn check_marker(&self, state: &CatalogState) -> anyhow::Result<u64> {
        let marker = (state.get_bucket().get_summary().marker).context("the site has no bucket")?;
        let result = self.read_marker(marker).await;
        let check = MarkerCheck {
            marker,
            checked_at: Instant::now(),
            error: result.as_ref().err().map(|error| format!("{error:#}")),
        };
        let previous = self.0.bucket.marker_check.lock().replace(check.clone());
        match (previous.and_then(|check| check.error), check.error) {
            (None, Some(error)) => tracing::error!("{error}"),
            (Some(_), None) => tracing::info!("the bucket works again"),
            _ => {}
        }
        let stored_epoch = result?;
        match state.get_cluster_identity() {
            Some(identity) if !identity.is_rehearsal && identity.epoch > stored_epoch => {
                (self
                    .0
                    .bucket
                    .get_bucket()?
                    .write_marker(marker, identity.epoch))
                .await?;
                Ok(identity.epoch)
            }
            _ => Ok(stored_epoch),
        }
    }

    /// An object in another bucket would be recorded although no other origin can read it.
    pub(super) async fn get_writable_bucket(
        &self,
        state: &CatalogState,
    ) -> anyhow::Result<&Bucket> {
        let marker = state.get_bucket().get_summary().marker;
        let check = self.0.bucket.marker_check.lock().clone();
        if !check.is_some_and(|check| Some(check.marker) == marker && check.error.is_none()) {
            self.check_marker(state).await?;
        }
        self.0.bucket.get_bucket()
    }

    /// Fails if another history of the site may need what `state` does not.
    pub(super) async fn get_collectable_bucket(
        &self,
        state: &CatalogState,
    ) -> anyhow::Result<&Bucket> {
        ensure!(!state.is_collection_suspended(), "collection is suspended");
        self.get_owned_bucket(state).await
    }

    /// Fails if the bucket belongs to another cluster.
    pub(super) async fn get_owned_bucket(&self, state: &CatalogState) -> anyhow::Result<&Bucket> {
        let is_rehearsal =
            (state.get_cluster_identity()).is_some_and(|identity| identity.is_rehearsal);
        ensure!(
            !(is_rehearsal && state.is_collection_suspended()),
            "a rehearsal never deletes from the site's bucket"
        );
        let stored_epoch = self.check_marker(state).await?;
        ensure!(
            (state.get_cluster_identity()).is_some_and(|identity| identity.epoch >= stored_epoch),
            "a cluster with the later epoch {stored_epoch} uses the bucket"
        );
        self.0.bucket.get_bucket()
    }
}

pub(super) fn is_bucket_in_use(state: &CatalogState) -> bool {
    state.get_store_phase() != StorePhase::Local
}

pub(super) async fn follow_source_role(replicator: Replicator) {
    let store = &replicator.0.bucket;
    loop {
        replicator.wait_for_state(is_bucket_in_use).await;
        store.is_in_use.store(true, Relaxed);
        while let phase = replicator.get_applied_state().get_store_phase()
            && phase != StorePhase::Local
        {
            (store.is_only_store).store(phase == StorePhase::Bucket, Relaxed);
            let is_failing = store.bucket.as_ref().is_none_or(Bucket::is_failing);
            store.is_failing.store(is_failing, Relaxed);
            wait_for_tick(TICK_INTERVAL).await;
        }
        store.is_only_store.store(false, Relaxed);
        store.is_in_use.store(false, Relaxed);
    }
}

pub(super) async fn check_marker_periodically(replicator: Replicator) {
    let store = &replicator.0.bucket;
    loop {
        replicator.wait_for_state(is_bucket_in_use).await;
        let check = store.marker_check.lock().clone();
        if check.is_none_or(|check| {
            check.error.is_some() || check.checked_at.elapsed() >= CHECK_INTERVAL
        }) || store.bucket.as_ref().is_some_and(Bucket::needs_probe)
        {
            let _ = replicator
                .check_marker(&replicator.get_applied_state())
                .await;
        }
        wait_for_tick(TICK_INTERVAL).await;
    }
}
