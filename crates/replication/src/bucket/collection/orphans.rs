//! Deletes what failed uploads have left in the closed epochs.

use std::{collections::BTreeSet, time::Instant};

use anyhow::{Context, anyhow};
use splitkey_catalog::{
    CatalogState,
    state::{BucketCommand, BucketSummary, ObjectId, ObjectName},
};
use tokio::time::sleep;

use super::{CHECK_INTERVAL, Task};
use crate::{Replicator, bucket::marker::MissingMarker};

#[derive(Default)]
struct Sweeper {
    /// The epochs after one that has failed.
    swept_epochs: BTreeSet<u32>,
    /// The first summary that was seen in the current phase.
    phase_start: Option<BucketSummary>,
}

impl Replicator {
    /// `state` must have closed `epoch`. Only this namespace is listed: in an earlier one, an unrecorded object may
    /// belong to history that was lost.
    async fn delete_orphans(&self, state: &CatalogState, epoch: u32) -> anyhow::Result<()> {
        let records = state.get_bucket();
        let namespace = (records.get_summary().collector).context("the site has no bucket")?;
        let listing = (self.0.bucket.get_bucket()?.list_epoch(namespace, epoch)).await?;
        let mut nonces = BTreeSet::from_iter(listing.keys().map(|(nonce, _)| *nonce));
        nonces.retain(|&nonce| records.get_object(ObjectId { epoch, nonce }).is_none());
        let orphans = (listing.into_keys()).filter(|(nonce, _)| nonces.contains(nonce));
        let parts = Vec::from_iter(orphans.map(|(nonce, part_index)| {
            let id = ObjectId { epoch, nonce };
            (ObjectName { namespace, id }, part_index)
        }));
        if !parts.is_empty() {
            let key_count = parts.len();
            tracing::info!(key_count, "deleting the objects of failed uploads");
        }
        let failures = self.delete_parts(&parts).await;
        (failures.into_values().next()).map_or(Ok(()), |cause| Err(anyhow!(cause)))
    }
}

impl Sweeper {
    /// Sweeps the epochs before `end_epoch`, which must be closed.
    async fn sweep_epochs(
        &mut self,
        replicator: &Replicator,
        end_epoch: u32,
    ) -> anyhow::Result<()> {
        let state = replicator.read_current_state().await?;
        let summary = *state.get_bucket().get_summary();
        if let Err(error) = replicator.get_collectable_bucket(&state).await {
            // The operator may empty or replace a bucket in which the site has no recorded object.
            let (None, Some(marker), true) = (
                summary.get_binding_marker(),
                summary.marker,
                error.is::<MissingMarker>(),
            ) else {
                return Err(error);
            };
            replicator.confirm_marker_loss(marker, &error).await?;
            return replicator.record_empty_bucket(summary).await;
        }
        let epochs = summary.first_unswept_epoch..end_epoch.min(summary.first_open_epoch);
        let (mut first_unswept_epoch, mut result) = (epochs.start, Ok(()));
        self.swept_epochs.retain(|epoch| epochs.contains(epoch));
        for epoch in epochs {
            if !self.swept_epochs.contains(&epoch) {
                match replicator.delete_orphans(&state, epoch).await {
                    Ok(()) => drop(self.swept_epochs.insert(epoch)),
                    error => result = result.and(error),
                }
            }
        }
        while self.swept_epochs.remove(&first_unswept_epoch) {
            first_unswept_epoch += 1;
        }
        if first_unswept_epoch > summary.first_unswept_epoch {
            let command = BucketCommand::CloseEpochs {
                first_open_epoch: 0,
                first_unswept_epoch,
            };
            replicator.propose_bucket_command(command).await?;
        }
        result?;
        self.end_collection_if_empty(replicator, summary).await
    }

    /// Records that the bucket is empty once the site has left it, and the epochs of its last uploads are swept.
    async fn end_collection_if_empty(
        &mut self,
        replicator: &Replicator,
        summary: BucketSummary,
    ) -> anyhow::Result<()> {
        (self.phase_start).take_if(|start| start.phase_version != summary.phase_version);
        let start = self.phase_start.get_or_insert(summary);
        if summary.get_binding_marker().is_none()
            && summary.first_unswept_epoch > start.epoch
            && summary.may_have_objects()
        {
            replicator.record_empty_bucket(summary).await?;
        }
        Ok(())
    }
}

pub(in crate::bucket) async fn sweep_periodically(replicator: Replicator) {
    let collection = &replicator.0.bucket.collection;
    let interval = replicator.0.config.audit_interval.max(CHECK_INTERVAL);
    // These outlast a change of the collector, which may come more often than a sweep.
    let (mut sweeper, mut closed_epochs) = (Sweeper::default(), None);
    loop {
        let work = async {
            loop {
                let (end_epoch, seen_at) = *closed_epochs.get_or_insert_with(|| {
                    let state = replicator.get_applied_state();
                    (
                        state.get_bucket().get_summary().first_open_epoch,
                        Instant::now(),
                    )
                });
                // This leaves a delayed request of a closed epoch time to arrive.
                sleep(interval.saturating_sub(seen_at.elapsed())).await;
                let result = sweeper.sweep_epochs(&replicator, end_epoch).await;
                collection.record_result(Task::Orphans, result);
                closed_epochs = None;
            }
        };
        (replicator.run_as_collector(|state| replicator.needs_collection(state), work)).await;
        collection.set_error(Task::Orphans, None);
    }
}
