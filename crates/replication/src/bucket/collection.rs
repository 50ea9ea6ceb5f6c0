//! Deletes the objects that nothing needs, and rewrites the packs that hold mostly such content or any
//! that is taken down. The leader runs it; the catalog's rules keep it safe if two origins do.

use std::{
    collections::BTreeSet,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::ensure;
use futures::future::join_all;
use rustc_hash::FxHashSet;
use splitkey_admin_api::{format::format_count, pack, publishing::BATCH_LENGTH};
use splitkey_bucket::{Bucket, layout::list_part_sizes};
use splitkey_catalog::{
    CatalogState, ReleasedBlobs, RetainedBlobs,
    state::{BucketCommand, Namespace, ObjectId, ObjectName, StorePhase, StoredObject},
};
use splitkey_store::{BlobRef, Segment, VerifiedSegment};
use tokio::time::{sleep, timeout};

use super::writer::ObjectWriter;
use crate::{
    Replicator,
    audit_cursor::SLICE_LENGTH,
    clock::read_time_bounds,
    inventory::{abbreviate_blob, iter_reserved_blobs},
    peer_api::{BucketUse, GetBucketUse},
};

const MIN_INTERVAL: Duration = Duration::from_secs(1);
/// A round that a takedown asks for waits this many times as long as the previous one took.
const PAUSE_FACTOR: u32 = 4;
const QUERY_TIMEOUT: Duration = Duration::from_secs(5);
/// The responses of an origin that does not answer may still read any object. After this time they may be cut.
const SILENCE_TIMEOUT: Duration = Duration::from_hours(1);
/// The packs whose remaining members are written together.
const REWRITE_BATCH_LENGTH: usize = 8;

/// What the origins' responses and uploads need.
pub(super) struct ClusterUse {
    pub held_blobs: FxHashSet<BlobRef>,
    oldest_upload_epoch: Option<u32>,
    pub is_complete: bool,
}

/// The members of one object that it still holds for the catalog.
struct Removal {
    object: StoredObject,
    needed: Vec<BlobRef>,
    unneeded: Vec<BlobRef>,
}

struct Collector {
    released: Arc<ReleasedBlobs>,
    /// The last object that a round has examined in its turn.
    cursor: Option<ObjectId>,
    /// Since when some member has not answered.
    silent_since: Option<Instant>,
    /// The takedowns of this version have left the bucket.
    purged_takedown_version: Option<u64>,
    /// No object of an earlier epoch has been recorded since the state of the last successful round.
    first_open_epoch: u32,
}

fn has_taken_down_member(object: &StoredObject, state: &CatalogState) -> bool {
    (object.members.iter()).any(|blob| state.get_takedowns().contains(blob))
}

/// Returns the objects that hold `released`, and those after `cursor` that have [`SLICE_LENGTH`] members
/// together. Moves `cursor` past the latter. Also returns the objects from `first_takedown_epoch` on that have a
/// taken-down member.
fn select_objects(
    state: &CatalogState,
    released: &[BlobRef],
    first_takedown_epoch: u32,
    cursor: &mut Option<ObjectId>,
) -> BTreeSet<ObjectId> {
    let (bucket, mut member_count) = (state.get_bucket(), 0);
    let locations = released
        .iter()
        .filter_map(|blob| bucket.get_location(*blob));
    let mut ids = BTreeSet::from_iter(locations.map(|location| location.object.id));
    // No location leads to a pack whose member has been released, or uploaded again.
    if !state.get_takedowns().is_empty() {
        let objects = (bucket.iter_objects(first_takedown_epoch))
            .filter(|object| has_taken_down_member(object, state));
        ids.extend(objects.map(|object| object.name.id));
    }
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

/// Returns the removals among `objects`. Unless `may_release_garbage`, it removes only what is taken down.
/// Also returns whether a response still reads such content, and adds to `deferred` the garbage that must stay.
fn plan_removals(
    state: &CatalogState,
    retained: &RetainedBlobs,
    objects: impl Iterator<Item = StoredObject>,
    held_blobs: &FxHashSet<BlobRef>,
    may_release_garbage: bool,
    deferred: &ReleasedBlobs,
) -> (Vec<Removal>, bool) {
    let mut reserved = Vec::from_iter(iter_reserved_blobs(state).map(abbreviate_blob));
    reserved.sort_unstable();
    let is_needed = |blob: &BlobRef| {
        let is_served = !state.get_takedowns().contains(blob);
        if is_served
            && (retained.contains(*blob) || reserved.binary_search(&abbreviate_blob(*blob)).is_ok())
        {
            return true;
        }
        let is_deferred = held_blobs.contains(blob) || (is_served && !may_release_garbage);
        deferred.add_blobs(is_deferred.then_some(*blob));
        is_deferred
    };
    let (bucket, mut removals, mut is_takedown_held) = (state.get_bucket(), Vec::new(), false);
    for object in objects {
        let members = bucket.iter_located_members(&object);
        let (needed, unneeded): (Vec<_>, Vec<_>) = members.partition(is_needed);
        let needed_size: u64 = needed.iter().map(|blob| blob.size).sum();
        if needed
            .iter()
            .any(|blob| state.get_takedowns().contains(blob))
        {
            is_takedown_held = true;
        } else if 2 * needed_size < object.get_content_size()
            || has_taken_down_member(&object, state)
        {
            removals.push(Removal {
                object,
                needed,
                unneeded,
            });
        }
    }
    (removals, is_takedown_held)
}

impl Replicator {
    pub(crate) async fn get_bucket_use(&self) -> std::io::Result<BucketUse> {
        Ok(BucketUse {
            held_blobs: self.list_holds(None).await?,
            oldest_upload_epoch: self.0.bucket.open_epochs.get_oldest(),
        })
    }

    /// Must follow a barrier, so that it covers the responses that started before that barrier's state.
    pub(super) async fn query_cluster_use(&self) -> ClusterUse {
        let peers = self.list_peers();
        let replies = join_all(peers.iter().map(|peer| async move {
            let request = self.0.control_client.invoke(GetBucketUse, peer, &());
            timeout(QUERY_TIMEOUT, self.run_unless_silent(peer, request))
                .await
                .ok()?
                .ok()?
                .ok()
        }));
        let (mut replies, own) = tokio::join!(replies, self.get_bucket_use());
        replies.push(own.ok());
        ClusterUse {
            is_complete: replies.iter().all(Option::is_some),
            oldest_upload_epoch: (replies.iter().flatten())
                .filter_map(|reply| reply.oldest_upload_epoch)
                .min(),
            held_blobs: replies
                .into_iter()
                .flatten()
                .flat_map(|reply| reply.held_blobs)
                .collect(),
        }
    }

    /// Copies the needed members of each pack to new ones. One that cannot be read stays where it is, even
    /// beside content that is taken down, because the failure may be transient and the pack is its only copy.
    /// Returns the number of members that delay a takedown in this way.
    async fn rewrite_packs(
        &self,
        removals: &[Removal],
        state: &CatalogState,
    ) -> anyhow::Result<usize> {
        let scope = self.open_upload_scope().await?;
        let mut contents = Vec::<VerifiedSegment>::new();
        let mut blocking_count = 0;
        for Removal { object, needed, .. } in removals {
            let mut unread = FxHashSet::from_iter(needed.iter().copied());
            let members = scope
                .bucket
                .read_pack(object.clone())
                .await?
                .into_iter()
                .flatten();
            contents.extend(members.filter(|member| unread.remove(&member.get_segment().blob)));
            if has_taken_down_member(object, state) {
                blocking_count += unread.len();
            }
            let segments = unread.into_iter().flat_map(Segment::list).collect();
            self.record_damage(object.name.id, segments).await?;
        }
        let mut writer = ObjectWriter::new(scope.clone(), REWRITE_BATCH_LENGTH);
        let writing = pack::spawn_transfer(move || {
            for content in contents {
                writer.write_blob(content.get_segment().blob, |_| Ok(content.encode().into()))?;
            }
            writer.finish()
        });
        self.record_checked_objects(&scope.bucket, writing.await??)
            .await?;
        Ok(blocking_count)
    }

    /// Deletes the retired objects whose delay has ended, and those with content that is taken down.
    async fn delete_retired_objects(
        &self,
        bucket: &Bucket,
        state: Arc<CatalogState>,
    ) -> anyhow::Result<()> {
        let (summary, delay) = (
            *state.get_bucket().get_summary(),
            self.0.bucket.config.deletion_delay,
        );
        let search = self.run_blocking(move |_| {
            let due = state
                .get_bucket()
                .iter_retired_objects()
                .filter(|(object, time)| {
                    summary.epoch_time >= time.saturating_add(delay.as_secs())
                        || has_taken_down_member(object, &state)
                });
            Vec::from_iter(
                due.map(|(object, _)| (object.name, list_part_sizes(&object).len() as u64)),
            )
        });
        let own_id = summary.collector.map(|namespace| namespace.cluster_id);
        for batch in search.await.chunks(BATCH_LENGTH) {
            let own = batch
                .iter()
                .filter(|(name, _)| Some(name.namespace.cluster_id) == own_id);
            let parts =
                own.flat_map(|&(name, part_count)| (0..part_count).map(move |index| (name, index)));
            bucket.delete_parts(parts.collect()).await?;
            let ids = batch.iter().map(|(name, _)| name.id).collect();
            self.propose_bucket_command(BucketCommand::ForgetObjects(ids))
                .await?;
        }
        Ok(())
    }

    /// Deletes what failed uploads have left in `epoch`, which `state` must have closed. Only this
    /// namespace is listed: in an earlier one, an unrecorded object may belong to history that was lost.
    async fn delete_orphans(
        &self,
        bucket: &Bucket,
        state: &CatalogState,
        namespace: Namespace,
        epoch: u32,
    ) -> anyhow::Result<()> {
        let listing = bucket.list_epoch(namespace, epoch).await?;
        let mut nonces = BTreeSet::from_iter(listing.keys().map(|(nonce, _)| *nonce));
        nonces.retain(|&nonce| {
            state
                .get_bucket()
                .get_object(ObjectId { epoch, nonce })
                .is_none()
        });
        let orphans = listing
            .into_keys()
            .filter(|(nonce, _)| nonces.contains(nonce));
        let parts = Vec::from_iter(orphans.map(|(nonce, part_index)| {
            let id = ObjectId { epoch, nonce };
            (ObjectName { namespace, id }, part_index)
        }));
        if !parts.is_empty() {
            tracing::info!(
                key_count = parts.len(),
                "deleting the objects of failed uploads"
            );
            bucket.delete_parts(parts).await?;
        }
        Ok(())
    }
}

impl Collector {
    /// Examines the objects of `released` and a slice of the others, or all if those blobs are unknown.
    async fn run_round(
        &mut self,
        replicator: &Replicator,
        released: Option<Arc<[BlobRef]>>,
    ) -> anyhow::Result<()> {
        let read_state = async || {
            anyhow::Ok(Arc::new(CatalogState::clone(
                &*replicator.0.catalog.read_barrier().await?,
            )))
        };
        let earlier_state = read_state().await?;
        let bucket = replicator.get_collectable_bucket(&earlier_state).await?;
        let earlier = *earlier_state.get_bucket().get_summary();
        let (epoch, time) = (
            earlier.epoch + 1,
            read_time_bounds(replicator).await?.earliest,
        );
        (replicator.propose_bucket_command(BucketCommand::AdvanceEpoch { epoch, time })).await?;
        // These were closed a round ago, which leaves a delayed request time to arrive.
        for closed_epoch in earlier.first_unswept_epoch..earlier.first_open_epoch {
            let namespace = earlier
                .collector
                .expect("a site with a marker has a collector");
            (replicator.delete_orphans(bucket, &earlier_state, namespace, closed_epoch)).await?;
        }

        let state = read_state().await?;
        let usage = replicator.query_cluster_use().await;
        let command = BucketCommand::CloseEpochs {
            first_open_epoch: (usage.oldest_upload_epoch)
                .map_or(earlier.epoch, |oldest| oldest.min(earlier.epoch)),
            first_unswept_epoch: earlier.first_open_epoch,
        };
        replicator.propose_bucket_command(command).await?;
        self.silent_since =
            (!usage.is_complete).then(|| self.silent_since.unwrap_or_else(Instant::now));
        let may_release_garbage =
            (self.silent_since).is_none_or(|time| time.elapsed() >= SILENCE_TIMEOUT);
        let takedown_version = state.get_takedown_version();
        // An upload that began before a takedown can record its object after the purge.
        let first_takedown_epoch = match self.purged_takedown_version == Some(takedown_version) {
            true => self.first_open_epoch,
            false => 0,
        };
        let (planned_state, deferred, mut cursor) =
            (state.clone(), self.released.clone(), self.cursor);
        let planning = replicator.run_blocking(move |inner| {
            let (state, bucket) = (&*planned_state, planned_state.get_bucket());
            let retained = inner.catalog.get_blob_index().get_blobs(state)?;
            let selected = released
                .map(|blobs| select_objects(state, &blobs, first_takedown_epoch, &mut cursor));
            let objects: &mut dyn Iterator<Item = StoredObject> = match &selected {
                None => &mut bucket.iter_objects(0),
                Some(ids) => &mut ids.iter().filter_map(|id| bucket.get_object(*id)),
            };
            let held_blobs = &usage.held_blobs;
            let plan = plan_removals(
                state,
                &retained,
                objects,
                held_blobs,
                may_release_garbage,
                &deferred,
            );
            anyhow::Ok((plan, cursor))
        });
        let (mut removals, is_takedown_held);
        ((removals, is_takedown_held), self.cursor) = planning.await?;
        removals.sort_by_key(|removal| removal.needed.is_empty());
        let pack_count = removals.partition_point(|removal| !removal.needed.is_empty());
        let mut blocking_count = 0;
        for batch in removals[..pack_count].chunks(REWRITE_BATCH_LENGTH) {
            blocking_count += replicator.rewrite_packs(batch, &state).await?;
        }
        let unneeded = Vec::from_iter(
            removals
                .iter()
                .flat_map(|removal| removal.unneeded.iter().copied()),
        );
        // A release skips the objects of a recent reservation.
        self.released.add_blobs(unneeded.iter().copied());
        for blobs in unneeded.chunks(BATCH_LENGTH).map(Vec::from) {
            let command = BucketCommand::ReleaseBlobs {
                blobs,
                epoch,
                takedown_version,
            };
            replicator.propose_bucket_command(command).await?;
        }

        let final_state = read_state().await?;
        replicator.get_collectable_bucket(&final_state).await?;
        replicator
            .delete_retired_objects(bucket, final_state.clone())
            .await?;
        // Only a round that finds nothing left to do shows that a takedown is complete.
        let is_purged = !is_takedown_held
            && !removals
                .iter()
                .any(|removal| has_taken_down_member(&removal.object, &state));
        self.purged_takedown_version = is_purged.then_some(takedown_version);
        self.first_open_epoch = state.get_bucket().get_summary().first_open_epoch;
        (replicator.recheck_damaged_blobs(bucket, &final_state)).await?;
        ensure!(
            blocking_count == 0,
            "content that is taken down shares an object with {} that cannot be read; publish the source again",
            format_count(blocking_count as u64, "retained file")
        );
        Ok(())
    }
}

fn needs_collection(state: &CatalogState) -> bool {
    let summary = state.get_bucket().get_summary();
    (summary.phase != StorePhase::Local || summary.object_count > 0)
        && !state.is_collection_suspended()
}

pub(super) async fn collect_periodically(replicator: Replicator) {
    let mut collector = Collector {
        released: replicator
            .0
            .catalog
            .get_blob_index()
            .subscribe_to_releases(),
        cursor: None,
        silent_since: None,
        purged_takedown_version: None,
        first_open_epoch: 0,
    };
    let mut ended_at = Instant::now();
    loop {
        replicator.wait_for_state(needs_collection).await;
        splitkey_link::wait_for_tick(MIN_INTERVAL).await;
        let (state, error) = (
            replicator.get_applied_state(),
            &replicator.0.bucket.collection_error,
        );
        let has_takedown = !state.get_takedowns().is_empty()
            && collector.purged_takedown_version != Some(state.get_takedown_version());
        drop(state);
        if !replicator.is_leader() {
            *error.lock() = None;
            collector.released.mark_unknown();
        } else if has_takedown || ended_at.elapsed() >= replicator.0.config.audit_interval {
            let started_at = Instant::now();
            let released = collector.released.take_blobs().map(Arc::from);
            let result = collector.run_round(&replicator, released.clone()).await;
            match (&result, released) {
                (Ok(()), _) => {}
                (Err(_), Some(blobs)) => collector.released.add_blobs(blobs.iter().copied()),
                (Err(_), None) => collector.released.mark_unknown(),
            }
            let cause = result.err().map(|error| format!("{error:#}"));
            if let Some(cause) = cause.as_ref().filter(|_| error.lock().is_none()) {
                tracing::warn!("cannot collect the bucket's garbage: {cause}");
            }
            (*error.lock(), ended_at) = (cause, Instant::now());
            sleep((PAUSE_FACTOR * started_at.elapsed()).min(replicator.0.config.audit_interval))
                .await;
        }
    }
}

#[cfg(test)]
mod tests {
    use splitkey_catalog::state::{Change, Command, ExtensionCommand};
    use splitkey_link::{ClusterId, ClusterIdentity};

    use super::*;
    use crate::{
        bucket::wrap_command,
        inventory::tests::{commit_publication, publish_blobs, stage_changes},
    };

    #[test]
    fn round_selects_a_late_object_with_a_taken_down_member_outside_its_slice() {
        let [taken_down, other] = [b"a", b"b"].map(|content| BlobRef::from_content(content));
        let (mut state, identity) = (CatalogState::new(), ClusterIdentity::new(ClusterId(1)));
        publish_blobs(&mut state, &[taken_down, other]);
        let changes = vec![Change::SetTakenDown(taken_down, true)];
        let id = stage_changes(&mut state, None, changes);
        commit_publication(&mut state, id);
        let objects = [(1, other), (2, taken_down)].map(|(nonce, blob)| StoredObject {
            name: ObjectName {
                namespace: (&identity).into(),
                id: ObjectId { epoch: 3, nonce },
            },
            members: [blob].into(),
        });
        for command in [
            Command::Extension(ExtensionCommand::SetClusterIdentity(identity)),
            wrap_command(BucketCommand::SetPhase {
                phase: StorePhase::MovingToBucket,
                phase_version: 0,
                marker: 1,
                time: 1,
            }),
            wrap_command(BucketCommand::RecordObjects(objects.to_vec())),
        ] {
            state.apply(command).unwrap();
        }
        let late_id = objects[1].name.id;
        for (first_epoch, expected) in [(0, &[late_id][..]), (3, &[late_id]), (4, &[])] {
            let selected = select_objects(&state, &[], first_epoch, &mut Some(late_id));
            assert_eq!(Vec::from_iter(selected), expected);
        }
    }
}
