//! Purges the objects that have a taken-down member. Each has attempts of its own, which wait for no other work.
//!
//! A purge destroys only what is taken down, so it also runs while collection is suspended. A pack's other members
//! are copied, and the pack is then redacted, because earlier backups of the catalog still name it.

use std::{
    collections::BTreeMap,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::{Duration, Instant},
};

use futures::{StreamExt, future::join_all};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use splitkey_admin_api::format::format_count;
use splitkey_catalog::{
    CatalogState,
    state::{BucketSummary, ObjectId, StoredObject},
};
use splitkey_store::BlobRef;
use tokio::sync::Semaphore;

use super::{
    CHECK_INTERVAL, Task,
    deletion::{get_keys, has_only_taken_down_members},
    round::{Removal, has_taken_down_member},
};
use crate::{Replicator, takedown_deletion::TakedownDelay};

const MAX_RETRY_DELAY: Duration = Duration::from_secs(16);
/// The packs that are rewritten or redacted at once.
const PACK_CONCURRENCY: usize = 8;
/// After this many failures, which take about 20 s, a redaction also erases the members that fail verification.
const MAX_REDACTION_FAILURE_COUNT: u32 = 5;
/// From this failure on, which comes after about 40 s, a failed redaction deletes the pack, at the cost of the earlier
/// backups.
const DELETION_FAILURE_COUNT: u32 = 7;

#[derive(Clone)]
enum Outcome {
    /// With the members that have left the object.
    Purged(Vec<BlobRef>),
    /// A response still reads the content.
    Held,
    /// A publish or a later takedown has made the catalog ignore the release.
    Unreleased,
    Failed(String),
}

impl From<anyhow::Error> for Outcome {
    fn from(error: anyhow::Error) -> Self {
        Self::Failed(format!("{error:#}"))
    }
}

struct PendingObject {
    delay: TakedownDelay,
    /// `None` during an attempt.
    next_attempt_at: Option<Instant>,
    retry_delay: Duration,
    /// A search has found it again since the attempt began.
    needs_repetition: bool,
    has_ended_attempt: bool,
    redaction_failure_count: u32,
    /// Present for a recheck, which may follow the end of the pack's record.
    overwritten_pack: Option<StoredObject>,
}

/// How the collector's purges fare.
#[derive(Clone, Serialize, Deserialize)]
pub(in crate::bucket) enum PurgeStatus {
    /// It has not tried every object yet.
    Unknown,
    Working,
    Failing {
        description: String,
        /// The collector reports the failure itself.
        is_overdue: bool,
    },
}

#[derive(Default)]
pub(in crate::bucket) struct PendingObjects {
    objects: Mutex<BTreeMap<ObjectId, PendingObject>>,
    /// The members that have left each object that is still recorded.
    purged: Mutex<BTreeMap<ObjectId, Vec<BlobRef>>>,
    /// When each overwritten pack is purged again. Without `If-Match`, a delayed request can undo a later redaction or
    /// deletion.
    rechecks: Mutex<BTreeMap<ObjectId, (Instant, StoredObject)>>,
    /// This origin has looked for objects since it became the collector.
    has_searched: AtomicBool,
}

impl PendingObjects {
    pub(super) fn contains(&self, id: ObjectId) -> bool {
        self.objects.lock().contains_key(&id)
    }

    pub(super) fn add_object(&self, id: ObjectId) {
        let mut objects = self.objects.lock();
        let object = objects.entry(id).or_insert_with(|| PendingObject {
            delay: TakedownDelay::start(),
            next_attempt_at: Some(Instant::now()),
            retry_delay: CHECK_INTERVAL / 2,
            needs_repetition: false,
            has_ended_attempt: false,
            redaction_failure_count: 0,
            overwritten_pack: None,
        });
        object.needs_repetition = true;
    }

    /// Adds those of `objects` that have not been purged of all their taken-down members.
    fn add_unpurged_objects(&self, objects: &[StoredObject], state: &CatalogState) {
        let mut purged = self.purged.lock().clone();
        for object in objects {
            if purged.get(&object.name.id) != Some(&list_taken_down_members(object, state)) {
                self.add_object(object.name.id);
            }
        }
        purged.retain(|id, _| state.get_bucket().get_retirement_time(*id).is_none());
        (self.purged.lock()).retain(|id, _| !purged.contains_key(id));
    }

    fn start_due_attempts(&self) -> Vec<ObjectId> {
        let (now, mut ids) = (Instant::now(), Vec::new());
        let rechecks =
            Vec::from_iter((self.rechecks.lock()).extract_if(.., |_, (time, _)| *time <= now));
        for (id, (_, pack)) in rechecks {
            self.add_object(id);
            (self.objects.lock().entry(id))
                .and_modify(|object| object.overwritten_pack = Some(pack));
        }
        for (id, object) in self.objects.lock().iter_mut() {
            if object
                .next_attempt_at
                .take_if(|time| *time <= now)
                .is_some()
            {
                object.needs_repetition = false;
                object.delay.start_attempt();
                ids.push(*id);
            }
        }
        ids
    }

    fn end_attempt(&self, id: ObjectId, outcome: Outcome) {
        let mut objects = self.objects.lock();
        let Some(object) = objects.get_mut(&id) else {
            return;
        };
        (object.next_attempt_at, object.has_ended_attempt) = (Some(Instant::now()), true);
        match outcome {
            Outcome::Purged(blobs) if !object.needs_repetition => {
                objects.remove(&id);
                self.purged.lock().insert(id, blobs);
            }
            Outcome::Purged(_) | Outcome::Held => object.delay.record_wait(),
            Outcome::Unreleased => {}
            Outcome::Failed(cause) => {
                object.delay.cause = Some(cause);
                object.next_attempt_at = Some(Instant::now() + object.retry_delay);
                object.retry_delay = (2 * object.retry_delay).min(MAX_RETRY_DELAY);
            }
        }
    }

    fn get_redaction_failure_count(&self, id: ObjectId) -> u32 {
        (self.objects.lock().get(&id)).map_or(0, |object| object.redaction_failure_count)
    }

    fn get_overwritten_pack(&self, id: ObjectId) -> Option<StoredObject> {
        self.objects.lock().get(&id)?.overwritten_pack.clone()
    }

    /// Forgets the attempts, which another origin may continue.
    fn clear(&self) {
        self.has_searched.store(false, Relaxed);
        self.objects.lock().clear();
        self.purged.lock().clear();
    }

    fn get_error(&self) -> Option<String> {
        let objects = self.objects.lock();
        let cause = (objects.values()).find_map(|object| object.delay.cause.as_ref())?;
        Some(format!("content that is taken down stays: {cause}"))
    }

    pub fn describe_overdue(&self) -> Option<String> {
        self.describe_delays(TakedownDelay::describe_if_overdue)
    }

    fn describe_delays(&self, get_cause: fn(&TakedownDelay) -> Option<&str>) -> Option<String> {
        let objects = self.objects.lock();
        let causes = Vec::from_iter(
            objects
                .values()
                .filter_map(|object| get_cause(&object.delay)),
        );
        let count = format_count(causes.len() as u64, "object");
        (causes.first()).map(|cause| format!("{count} of the bucket: {cause}"))
    }

    pub fn get_status(&self, state: &CatalogState) -> PurgeStatus {
        let has_tried_all = self.has_searched.load(Relaxed)
            && (self.objects.lock().values()).all(|object| object.has_ended_attempt);
        match self.describe_delays(|delay| delay.cause.as_deref()) {
            Some(description) => PurgeStatus::Failing {
                description,
                is_overdue: self.describe_overdue().is_some(),
            },
            None if has_tried_all || !needs_purges(state) => PurgeStatus::Working,
            None => PurgeStatus::Unknown,
        }
    }
}

fn list_taken_down_members(object: &StoredObject, state: &CatalogState) -> Vec<BlobRef> {
    let members = object.members.iter().copied();
    Vec::from_iter(members.filter(|blob| state.get_takedowns().contains(blob)))
}

#[derive(Clone, Copy, Default)]
struct Search {
    /// The takedown version and the summary of the state that was last searched.
    searched: Option<(u64, BucketSummary)>,
    /// That state had a location of a taken-down blob.
    had_location: bool,
}

impl Search {
    fn is_current(self, state: &CatalogState) -> bool {
        let summary = *state.get_bucket().get_summary();
        self.searched == Some((state.get_takedown_version(), summary))
    }

    /// Returns at least those objects with a taken-down member that no earlier call has returned. Blocks.
    fn find_objects(&mut self, state: &CatalogState) -> Vec<StoredObject> {
        if self.is_current(state) {
            return Vec::new();
        }
        let (bucket, version) = (state.get_bucket(), state.get_takedown_version());
        let summary = *bucket.get_summary();
        let has_location =
            (state.get_takedowns().iter()).any(|blob| bucket.get_location(*blob).is_some());
        let had_location = std::mem::replace(&mut self.had_location, has_location);
        let first_epoch = match self.searched.replace((version, summary)) {
            // An upload that began before a takedown can record its object after the purge. It gives the blob a
            // location, unless the site has left the bucket since, or the purge's release has followed the record.
            Some((earlier_version, earlier)) if earlier_version == version => {
                if earlier.phase_version == summary.phase_version && !has_location && !had_location
                {
                    return Vec::new();
                }
                earlier.first_open_epoch
            }
            // No location leads to a pack whose member has been released, or uploaded again.
            _ => 0,
        };
        let objects = bucket.iter_recorded_objects(first_epoch);
        Vec::from_iter(objects.filter(|object| has_taken_down_member(object, state)))
    }
}

struct Purger<'a> {
    replicator: &'a Replicator,
    pending: &'a PendingObjects,
    pack_permits: Semaphore,
}

impl Purger<'_> {
    /// Waits for the next tick, and returns the objects that are due for an attempt.
    async fn select_due_objects(&self, mut search: Search) -> (Vec<ObjectId>, Search) {
        splitkey_link::wait_for_tick(CHECK_INTERVAL).await;
        let state = self.replicator.get_applied_state();
        if !search.is_current(&state) {
            let searching = self.replicator.run_blocking(move |inner| {
                let objects = search.find_objects(&state);
                if !objects.is_empty() {
                    (inner.bucket.collection.takedowns).add_unpurged_objects(&objects, &state);
                }
                search
            });
            search = searching.await;
        }
        self.pending.has_searched.store(true, Relaxed);
        self.report_error();
        (self.pending.start_due_attempts(), search)
    }

    fn report_error(&self) {
        let collection = &self.replicator.0.bucket.collection;
        collection.set_error(Task::Takedowns, self.pending.get_error());
    }

    /// For attempts that could not begin, as in an outage. The count toward [`MAX_REDACTION_FAILURE_COUNT`] starts again.
    fn end_attempts(&self, ids: &[ObjectId], outcome: Outcome) {
        for id in ids {
            if let Some(object) = self.pending.objects.lock().get_mut(id) {
                object.redaction_failure_count = 0;
            }
            self.pending.end_attempt(*id, outcome.clone());
        }
    }

    /// Releases what is not needed of the objects `ids`, and returns the packs whose other members must be copied.
    async fn release_members(&self, ids: Vec<ObjectId>) -> anyhow::Result<Vec<Removal>> {
        let round = self.replicator.begin_round().await?;
        let condition = round.condition;
        let planning = self.replicator.run_blocking(move |inner| {
            let state = &*round.state;
            let retained = inner.catalog.get_blob_index().get_blobs(state).ok();
            let objects = ids.iter().flat_map(|id| state.get_bucket().get_object(*id));
            let objects = objects.filter(|object| has_taken_down_member(object, state));
            Vec::from_iter(objects.map(round.create_planner(retained, drop)))
        });
        let removals = planning.await;
        (self
            .replicator
            .release_unneeded_members(&removals, condition))
        .await?;
        Ok(removals)
    }

    async fn purge_objects(&self, mut ids: Vec<ObjectId>) {
        let mut removals = match self.release_members(ids.clone()).await {
            Ok(removals) => removals,
            Err(error) => return self.end_attempts(&ids, error.into()),
        };
        removals.retain(|removal| removal.is_takedown_held || !removal.needed.is_empty());
        // Both are in the order of their IDs.
        ids.retain(|id| (removals.binary_search_by_key(id, |item| item.object.name.id)).is_err());
        let rewrites = join_all(removals.into_iter().map(|removal| self.purge_pack(removal)));
        tokio::join!(self.erase_members(ids), rewrites);
    }

    async fn purge_pack(&self, removal: Removal) {
        let (id, is_held) = (removal.object.name.id, removal.is_takedown_held);
        if !removal.needed.is_empty() {
            let _permit = self.pack_permits.acquire().await;
            if let Err(error) = self.replicator.rewrite_packs(&[removal]).await.flatten() {
                return self.pending.end_attempt(id, error.into());
            }
        }
        match is_held {
            true => self.pending.end_attempt(id, Outcome::Held),
            false => self.erase_members(vec![id]).await,
        }
    }

    /// Deletes or redacts those of the objects `ids` that are retired.
    async fn erase_members(&self, ids: Vec<ObjectId>) {
        let state = match self.replicator.read_current_state().await {
            Ok(state) => state,
            Err(error) => return self.end_attempts(&ids, error.into()),
        };
        let delay = self.replicator.get_deletion_delay();
        let sorting = self.replicator.run_blocking(move |inner| {
            let (bucket, pending) = (state.get_bucket(), &inner.bucket.collection.takedowns);
            let (mut deletions, mut redactions) = (Vec::new(), Vec::new());
            for id in ids {
                let object = bucket.get_object(id);
                if let (None, Some(pack)) = (&object, pending.get_overwritten_pack(id)) {
                    deletions.push((pack, Vec::new()));
                    continue;
                }
                let Some(object) = object.filter(|object| has_taken_down_member(object, &state))
                else {
                    pending.end_attempt(id, Outcome::Purged(Vec::new()));
                    continue;
                };
                let Some(time) = bucket.get_retirement_time(id) else {
                    pending.end_attempt(id, Outcome::Unreleased);
                    continue;
                };
                let is_due = delay.has_ended(time, bucket.get_summary().epoch_time);
                let blobs = list_taken_down_members(&object, &state);
                if has_only_taken_down_members(&object, &state)
                    || is_due && !state.is_collection_suspended()
                {
                    deletions.push((object, blobs));
                } else {
                    redactions.push((object, blobs));
                }
            }
            (deletions, redactions)
        });
        let (deletions, redactions) = sorting.await;
        let redacting = redactions.into_iter().map(async |(object, blobs)| {
            let id = object.name.id;
            match self.redact_pack(object.clone(), blobs.clone()).await {
                Err(_)
                    if self.pending.get_redaction_failure_count(id) >= DELETION_FAILURE_COUNT
                        && !(self.replicator.get_applied_state()).is_collection_suspended() =>
                {
                    self.delete_objects(vec![(object, blobs)]).await
                }
                outcome => (self.pending).end_attempt(id, outcome.unwrap_or_else(Outcome::from)),
            }
        });
        tokio::join!(self.delete_objects(deletions), join_all(redacting));
    }

    /// Each of `objects` comes with its taken-down members.
    async fn delete_objects(&self, objects: Vec<(StoredObject, Vec<BlobRef>)>) {
        let keys = Vec::from_iter(objects.iter().map(|(object, _)| get_keys(object)));
        let mut failures = self.replicator.delete_objects(&keys).await;
        for (object, blobs) in objects {
            let id = object.name.id;
            let outcome = (failures.remove(&id)).map_or(Outcome::Purged(blobs), Outcome::Failed);
            self.pending.end_attempt(id, outcome);
        }
    }

    async fn redact_pack(
        &self,
        object: StoredObject,
        blobs: Vec<BlobRef>,
    ) -> anyhow::Result<Outcome> {
        let (id, _permit) = (object.name.id, self.pack_permits.acquire().await);
        let state = self.replicator.get_applied_state();
        let bucket = self.replicator.get_owned_bucket(&state).await?;
        let erases_damage =
            self.pending.get_redaction_failure_count(id) >= MAX_REDACTION_FAILURE_COUNT;
        let result = (bucket.redact_members(object.clone(), blobs.clone(), erases_damage)).await;
        if let (Err(_), Some(object)) = (&result, self.pending.objects.lock().get_mut(&id)) {
            object.redaction_failure_count += 1;
        }
        if let Ok(false) = result {
            // A bucket that is briefly absent answers with 404 too.
            self.replicator.check_marker(&state).await?;
        } else {
            let time = Instant::now() + self.replicator.0.config.audit_interval;
            self.pending.rechecks.lock().insert(id, (time, object));
        }
        result?;
        Ok(Outcome::Purged(blobs))
    }
}

fn needs_purges(state: &CatalogState) -> bool {
    let is_rehearsal = (state.get_cluster_identity()).is_some_and(|identity| identity.is_rehearsal);
    !state.get_takedowns().is_empty()
        && state.get_bucket().get_summary().object_count > 0
        && !(is_rehearsal && state.is_collection_suspended())
}

pub(in crate::bucket) async fn purge_periodically(replicator: Replicator) {
    let purger = &Purger {
        replicator: &replicator,
        pending: &replicator.0.bucket.collection.takedowns,
        pack_permits: Semaphore::new(PACK_CONCURRENCY),
    };
    loop {
        purger.pending.clear();
        purger.report_error();
        let selections = futures::stream::unfold(Search::default(), |search| async move {
            Some(purger.select_due_objects(search).await)
        });
        let work = selections.for_each_concurrent(None, |ids| async move {
            if !ids.is_empty() {
                purger.purge_objects(ids).await;
                purger.report_error();
            }
        });
        replicator.run_as_collector(needs_purges, work).await;
    }
}

#[cfg(test)]
mod tests {
    use splitkey_catalog::state::{
        BucketCommand, Change, Command, ExtensionCommand, ObjectName, StorePhase,
    };
    use splitkey_link::{ClusterId, ClusterIdentity};

    use super::*;
    use crate::{
        bucket::wrap_command,
        inventory::tests::{commit_publication, publish_blobs, stage_changes},
    };

    #[test]
    fn search_finds_a_late_object_with_a_taken_down_member() {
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
        ] {
            state.apply(command).unwrap();
        }
        let mut search = Search::default();
        assert_eq!(search.find_objects(&state), []);
        // The second upload of the same content takes the location from the first.
        let mut repeated = objects[1].clone();
        repeated.name.id.nonce = 3;
        let expected = [objects[1].clone(), repeated.clone()];
        let command = BucketCommand::RecordObjects([&objects[..], &[repeated]].concat());
        state.apply(wrap_command(command)).unwrap();
        assert_eq!(search.find_objects(&state), expected);
        assert_eq!(search.find_objects(&state), []);
        // A release removes the location that the third upload has just taken.
        let mut released = objects[1].clone();
        released.name.id.nonce = 4;
        for command in [
            BucketCommand::RecordObjects(vec![released.clone()]),
            BucketCommand::ReleaseBlobs {
                blobs: vec![taken_down],
                epoch: 0,
                takedown_version: state.get_takedown_version(),
            },
        ] {
            state.apply(wrap_command(command)).unwrap();
        }
        assert!(search.find_objects(&state).contains(&released));
    }
}
