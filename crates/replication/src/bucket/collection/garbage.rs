//! Each `publishing.audit_interval`, releases the blobs that nothing needs, and deletes the retired objects that
//! are due.

use std::{collections::BTreeSet, sync::Arc, time::Instant};

use anyhow::anyhow;
use splitkey_catalog::{CatalogState, ReleasedBlobs, state::ObjectId};
use splitkey_store::BlobRef;
use tokio::{sync::mpsc, time::sleep};

use super::{
    CHECK_INTERVAL, Task,
    deletion::{get_keys, has_only_taken_down_members},
    repacking::RepackingPlan,
    round::{Removal, has_taken_down_member},
};
use crate::{Replicator, audit_cursor::SLICE_LENGTH};

struct Collector {
    released: Arc<ReleasedBlobs>,
    /// The last object that a round has examined in its turn.
    cursor: Option<ObjectId>,
    ended_at: Instant,
}

/// Returns the objects that hold `released`, and those after `cursor` that have [`SLICE_LENGTH`] members
/// together. Moves `cursor` past the latter.
fn select_objects(
    state: &CatalogState,
    released: &[BlobRef],
    cursor: &mut Option<ObjectId>,
) -> BTreeSet<ObjectId> {
    let (bucket, mut member_count) = (state.get_bucket(), 0);
    let locations = released
        .iter()
        .filter_map(|blob| bucket.get_location(*blob));
    let mut ids = BTreeSet::from_iter(locations.map(|location| location.object.id));
    for object in bucket.iter_objects_after(cursor.take().unwrap_or_default()) {
        ids.insert(object.name.id);
        member_count += object.members.len();
        if member_count >= SLICE_LENGTH {
            *cursor = Some(object.name.id);
            break;
        }
    }
    ids
}

fn is_mostly_unneeded(Removal { object, needed, .. }: &Removal) -> bool {
    2 * needed.iter().map(|blob| blob.size).sum::<u64>() < object.get_content_size()
}

impl Replicator {
    async fn delete_due_objects(&self) -> anyhow::Result<()> {
        let (state, delay) = (self.read_current_state().await?, self.get_deletion_delay());
        self.get_collectable_bucket(&state).await?;
        let search = self.run_blocking(move |inner| {
            let epoch_time = state.get_bucket().get_summary().epoch_time;
            // A purge has deleted the second kind, but could not forget those of an open epoch.
            let due = (state.get_bucket().iter_retired_objects()).filter(|(object, time)| {
                (delay.has_ended(*time, epoch_time) || has_only_taken_down_members(object, &state))
                    && !inner.bucket.collection.takedowns.contains(object.name.id)
            });
            Vec::from_iter(due.map(|(object, _)| get_keys(&object)))
        });
        let failures = self.delete_objects(&search.await).await;
        (failures.into_values().next()).map_or(Ok(()), |cause| Err(anyhow!(cause)))
    }
}

impl Collector {
    /// Examines the objects of `released` and a slice of the others, or all if those blobs are unknown.
    async fn release_garbage(
        &mut self,
        replicator: &Replicator,
        released: Option<Arc<[BlobRef]>>,
        repacking: &mpsc::Sender<RepackingPlan>,
    ) -> anyhow::Result<()> {
        let round = replicator.begin_round().await?;
        let (condition, deferred, mut cursor) =
            (round.condition, self.released.clone(), self.cursor);
        let planning = replicator.run_blocking(move |inner| {
            let (state, bucket) = (&*round.state, round.state.get_bucket());
            let retained = inner.catalog.get_blob_index().get_blobs(state)?;
            let selected = released.map(|blobs| select_objects(state, &blobs, &mut cursor));
            let objects: &mut dyn Iterator<Item = _> = match &selected {
                None => &mut bucket.iter_objects(0),
                Some(ids) => &mut ids.iter().filter_map(|id| bucket.get_object(*id)),
            };
            let plan = round.create_planner(Some(retained), |blob| deferred.add_blobs([blob]));
            let mut removals = Vec::new();
            for object in objects {
                if has_taken_down_member(&object, state) {
                    inner.bucket.collection.takedowns.add_object(object.name.id);
                } else {
                    removals.extend(Some(plan(object)).filter(is_mostly_unneeded));
                }
            }
            // A release skips the objects of a recent reservation, and a rewrite may fail.
            deferred.add_blobs(removals.iter().flat_map(|removal| removal.unneeded.clone()));
            anyhow::Ok((removals, cursor))
        });
        let removals: Vec<_>;
        (removals, self.cursor) = planning.await?;
        let (unused, packs): (Vec<_>, _) =
            (removals.into_iter()).partition(|removal| removal.needed.is_empty());
        // If an earlier plan still waits, a later round finds these packs again.
        let _ = repacking.try_send((packs, condition));
        replicator
            .release_unneeded_members(&unused, condition)
            .await
    }

    async fn run_rounds(
        &mut self,
        replicator: &Replicator,
        repacking: mpsc::Sender<RepackingPlan>,
    ) {
        let interval = replicator.0.config.audit_interval.max(CHECK_INTERVAL);
        self.released.mark_unknown();
        loop {
            sleep(interval.saturating_sub(self.ended_at.elapsed())).await;
            let released = self.released.take_blobs().map(Arc::from);
            let result = (self.release_garbage(replicator, released.clone(), &repacking)).await;
            match (&result, released) {
                (Ok(()), _) => {}
                (Err(_), Some(blobs)) => self.released.add_blobs(blobs.iter().copied()),
                (Err(_), None) => self.released.mark_unknown(),
            }
            let result = result.and(replicator.delete_due_objects().await);
            (replicator.0.bucket.collection).record_result(Task::Garbage, result);
            self.ended_at = Instant::now();
        }
    }
}

pub(in crate::bucket) async fn collect_periodically(replicator: Replicator) {
    let collection = &replicator.0.bucket.collection;
    let mut collector = Collector {
        released: (replicator.0.catalog.get_blob_index()).subscribe_to_releases(),
        cursor: None,
        ended_at: Instant::now(),
    };
    loop {
        let work = async {
            let (sender, plans) = mpsc::channel(1);
            tokio::join!(
                collector.run_rounds(&replicator, sender),
                replicator.run_repacking(plans)
            );
        };
        (replicator.run_as_collector(|state| replicator.needs_collection(state), work)).await;
        collector.released.mark_unknown();
        *collection.silent_since.lock() = None;
        collection.set_error(Task::Garbage, None);
        collection.set_error(Task::Repacking, None);
    }
}
