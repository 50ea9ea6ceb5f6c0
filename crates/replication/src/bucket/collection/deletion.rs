//! Deletes keys, and ends the records of the objects whose keys are all gone.

use std::collections::BTreeMap;

use anyhow::Context;
use splitkey_admin_api::publishing::BATCH_LENGTH;
use splitkey_bucket::{MAX_DELETION_LENGTH, layout::list_part_sizes};
use splitkey_catalog::{
    CatalogState,
    state::{BucketCommand, BucketSummary, ObjectId, ObjectName, StorePhase, StoredObject},
};

use super::retirement_clock::DeletionDelay;
use crate::{Replicator, bucket::marker::MissingMarker};

/// An object's name, and the number of its parts.
pub(super) type ObjectKeys = (ObjectName, u64);

pub(super) fn get_keys(object: &StoredObject) -> ObjectKeys {
    (object.name, list_part_sizes(object).len() as u64)
}

/// No history of the site loses anything else by the deletion of such an object.
pub(super) fn has_only_taken_down_members(object: &StoredObject, state: &CatalogState) -> bool {
    (object.members.iter()).all(|blob| state.get_takedowns().contains(blob))
}

impl Replicator {
    pub(super) fn get_deletion_delay(&self) -> DeletionDelay {
        let delay = self.0.bucket.config.deletion_delay;
        DeletionDelay::new(delay, self.0.config.audit_interval)
    }

    /// Returns the cause for each object of which a part may remain.
    pub(super) async fn delete_parts(
        &self,
        parts: &[(ObjectName, u64)],
    ) -> BTreeMap<ObjectId, String> {
        let mut failures = BTreeMap::new();
        for batch in parts.chunks(MAX_DELETION_LENGTH) {
            let deletion = async {
                let bucket = self.get_owned_bucket(&self.get_applied_state()).await?;
                anyhow::Ok(bucket.delete_parts(batch).await?)
            };
            let results = deletion.await;
            for (index, (name, _)) in batch.iter().enumerate() {
                let cause = match &results {
                    Ok(results) => results[index].as_ref().err().map(ToString::to_string),
                    Err(error) => Some(format!("{error:#}")),
                };
                failures.extend(cause.map(|cause| (name.id, cause)));
            }
        }
        failures
    }

    /// `objects` must be retired. Returns the cause for each one that may remain.
    pub(super) async fn delete_objects(
        &self,
        objects: &[ObjectKeys],
    ) -> BTreeMap<ObjectId, String> {
        let mut failures = BTreeMap::new();
        for batch in objects.chunks(BATCH_LENGTH) {
            let parts = (batch.iter())
                .flat_map(|&(name, part_count)| (0..part_count).map(move |index| (name, index)));
            failures.extend(self.delete_parts(&Vec::from_iter(parts)).await);
            let mut ids = Vec::from_iter(batch.iter().map(|(name, _)| name.id));
            ids.retain(|id| !failures.contains_key(id));
            if let Err(error) = self.forget_objects(&ids).await {
                failures.extend(ids.into_iter().map(|id| (id, format!("{error:#}"))));
            }
        }
        failures
    }

    /// Ends the records of a site on local disks whose bucket is lost, emptied or no longer configured. Otherwise
    /// it would stay bound to that bucket.
    pub(in crate::bucket) async fn forget_absent_bucket(&self) -> anyhow::Result<()> {
        let state = self.read_current_state().await?;
        let summary = *state.get_bucket().get_summary();
        let (StorePhase::Local, Some(marker)) = (summary.phase, summary.get_binding_marker())
        else {
            return Ok(());
        };
        match self.read_marker(marker).await {
            Err(error) if error.is::<MissingMarker>() || self.0.bucket.bucket.is_none() => {
                self.confirm_marker_loss(marker, &error).await?;
                let object_count = summary.object_count;
                tracing::warn!(object_count, "forgetting the bucket's objects: {error:#}");
            }
            _ => return Ok(()),
        }
        let (epoch, time) = (summary.epoch + 1, summary.epoch_time);
        (self.propose_bucket_command(BucketCommand::AdvanceEpoch { epoch, time })).await?;
        let command = BucketCommand::CloseEpochs {
            first_open_epoch: epoch,
            first_unswept_epoch: epoch,
        };
        self.propose_bucket_command(command).await?;
        let search = self.run_blocking(move |_| {
            let retired = state.get_bucket().iter_retired_objects();
            Vec::from_iter(retired.map(|(object, _)| object.name.id))
        });
        self.forget_objects(&search.await).await?;
        self.record_empty_bucket(summary).await
    }

    /// `summary` must be on local disks. Ends collection, unless the site has moved since `summary` or still has an object.
    pub(super) async fn record_empty_bucket(&self, summary: BucketSummary) -> anyhow::Result<()> {
        let command = BucketCommand::SetPhase {
            phase: StorePhase::Local,
            phase_version: summary.phase_version,
            marker: summary.marker.context("the site has no bucket")?,
            time: 0,
        };
        Ok(self.propose_bucket_command(command).await?)
    }

    async fn forget_objects(&self, ids: &[ObjectId]) -> anyhow::Result<()> {
        for batch in ids.chunks(BATCH_LENGTH) {
            (self.propose_bucket_command(BucketCommand::ForgetObjects(batch.into()))).await?;
        }
        Ok(())
    }
}
