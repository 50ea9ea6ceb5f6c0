//! Where blobs are in the bucket, and which objects may be deleted (journal/bucket.md).
//!
//! An object is recorded after it is durable, and retired once no location points to it. Nothing
//! else removes a location than [`BucketCommand::ReleaseBlobs`] and the end of a move to local disks.

use std::{collections::BTreeMap, sync::Arc};

use serde::{Deserialize, Serialize};
use splitkey_link::{ClusterId, ClusterIdentity};
use splitkey_pages::PagedMap;
use splitkey_store::{BlobRef, Segment, stream::get_encoded_size};

use crate::state::{CatalogState, Outcome, PublicationId, Rejection, prefetch::prefetch_pages};

/// Where published content must be durable.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum StorePhase {
    #[default]
    Local,
    MovingToBucket,
    Bucket,
    MovingToLocal,
}

impl StorePhase {
    /// Tells whether a commit requires its blobs in the bucket, instead of on a majority of the voters.
    pub fn writes_to_bucket(self) -> bool {
        matches!(self, Self::MovingToBucket | Self::Bucket)
    }
}

/// The cluster that has written an object. A rehearsal, a restore and a forced recovery each get another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Namespace {
    pub cluster_id: ClusterId,
    pub cluster_epoch: u64,
}

impl From<&ClusterIdentity> for Namespace {
    fn from(identity: &ClusterIdentity) -> Self {
        Self {
            cluster_id: identity.id,
            cluster_epoch: identity.epoch,
        }
    }
}

/// Names one attempt of an upload, so that no key is written twice.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ObjectId {
    /// The upload epoch in which the attempt began.
    pub epoch: u32,
    pub nonce: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ObjectName {
    pub namespace: Namespace,
    pub id: ObjectId,
}

/// One large blob, or a pack of the verified streams of small ones.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StoredObject {
    pub name: ObjectName,
    pub members: Arc<[BlobRef]>,
}

impl StoredObject {
    /// Returns each member with its location in this object.
    pub fn iter_locations(&self) -> impl Iterator<Item = (BlobRef, BlobLocation)> {
        self.members.iter().scan(0, |offset, &blob| {
            let location = BlobLocation {
                object: self.name,
                offset: *offset,
            };
            let first_segment = Segment::from_offset(blob, 0);
            *offset += get_encoded_size(blob, first_segment.range()) as u32;
            Some((blob, location))
        })
    }

    pub fn get_content_size(&self) -> u64 {
        self.members.iter().map(|blob| blob.size).sum()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BlobLocation {
    pub object: ObjectName,
    /// In a pack. It is 0 for a large blob.
    pub offset: u32,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct LocationEntry {
    object: ObjectId,
    offset: u32,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct ObjectEntry {
    namespace: Namespace,
    /// The last epoch in which it was recorded, or in which a publication reserved a member.
    reserved_epoch: u32,
    /// The locations that point to it.
    location_count: u32,
}

/// The part of the state whose size does not grow with the site.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct BucketSummary {
    pub phase: StorePhase,
    /// Counts the changes of `phase`.
    pub phase_version: u64,
    /// Names the object by which an origin knows that it has reached the site's bucket.
    pub marker: Option<u64>,
    /// Objects are deleted only while this is the cluster's namespace.
    pub collector: Option<Namespace>,
    /// Advances with each round of collection.
    pub epoch: u32,
    /// Seconds that the collectors have measured until `epoch` began, from a Unix time on. It only delays
    /// deletions. It is 0 while the bucket has nothing of the site.
    pub epoch_time: u64,
    /// No object of an earlier epoch can be recorded any more.
    pub first_open_epoch: u32,
    /// The unrecorded objects of earlier epochs have been deleted.
    pub first_unswept_epoch: u32,
    pub object_count: u64,
    /// The content of all recorded objects, in bytes.
    pub stored_size: u64,
}

impl BucketSummary {
    /// Returns `marker` while the site has content in its bucket, or writes there. Otherwise a move may choose
    /// another bucket.
    pub fn get_binding_marker(&self) -> Option<u64> {
        (self.marker).filter(|_| self.phase != StorePhase::Local || self.object_count > 0)
    }

    /// Tells whether the bucket may have objects of the site, be it only those of failed uploads.
    pub fn may_have_objects(&self) -> bool {
        self.get_binding_marker().is_some() || self.epoch_time != 0
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct BucketState {
    summary: BucketSummary,
    locations: PagedMap<BlobRef, LocationEntry>,
    objects: PagedMap<ObjectId, ObjectEntry>,
    members: PagedMap<ObjectId, Arc<[BlobRef]>>,
    /// Each with the `epoch_time` of its retirement.
    retired: PagedMap<ObjectId, u64>,
    /// Each with a segment that was missing or wrong.
    damaged: PagedMap<BlobRef, u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum BucketCommand {
    /// Has no effect unless `phase_version` is current. `marker` and `time` count only if the site is bound
    /// to no bucket.
    SetPhase {
        phase: StorePhase,
        phase_version: u64,
        marker: u64,
        time: u64,
    },
    /// Points the members' locations to these durable objects.
    RecordObjects(Vec<StoredObject>),
    AdvanceEpoch {
        epoch: u32,
        time: u64,
    },
    /// Raises the fields of [`BucketSummary`] with these names.
    CloseEpochs {
        first_open_epoch: u32,
        first_unswept_epoch: u32,
    },
    /// Removes the locations of `blobs`, which a state with `epoch` and `takedown_version` did not need.
    ReleaseBlobs {
        blobs: Vec<BlobRef>,
        epoch: u32,
        takedown_version: u64,
    },
    /// Ends the records of retired objects that have been deleted.
    ForgetObjects(Vec<ObjectId>),
    /// Marks each segment's blob as damaged or intact, if it is still in `object`.
    SetDamaged {
        object: ObjectId,
        segments: Vec<Segment>,
        is_damaged: bool,
    },
    ResumeCollection(Namespace),
}

fn get_last_id_before(epoch: u32) -> ObjectId {
    (epoch.checked_sub(1)).map_or(ObjectId::default(), |epoch| {
        let nonce = u64::MAX;
        ObjectId { epoch, nonce }
    })
}

impl BucketState {
    pub fn get_summary(&self) -> &BucketSummary {
        &self.summary
    }

    pub fn get_location(&self, blob: BlobRef) -> Option<BlobLocation> {
        let entry = *self.locations.get(&blob)?;
        Some(BlobLocation {
            object: self.get_name(entry.object)?,
            offset: entry.offset,
        })
    }

    fn get_name(&self, id: ObjectId) -> Option<ObjectName> {
        let namespace = self.objects.get(&id)?.namespace;
        Some(ObjectName { namespace, id })
    }

    /// Tells whether the bucket has `blob` and no damage to it is known. The empty blob needs no object.
    pub fn has_intact_copy(&self, blob: BlobRef) -> bool {
        match blob.size {
            0 => self.summary.phase != StorePhase::Local && blob == BlobRef::from_content(&[]),
            _ => self.locations.get(&blob).is_some() && !self.is_damaged(blob),
        }
    }

    pub fn get_object(&self, id: ObjectId) -> Option<StoredObject> {
        Some(StoredObject {
            name: self.get_name(id)?,
            members: self.members.get(&id)?.value().clone(),
        })
    }

    /// Iterates over the members of the recorded `object` whose locations point to it. If all do, it reads no
    /// location, so that a pass over the bucket does not fill the cache with them.
    pub fn iter_located_members(&self, object: &StoredObject) -> impl Iterator<Item = BlobRef> {
        let has_all = (self.objects.get(&object.name.id))
            .is_some_and(|entry| entry.location_count as usize == object.members.len());
        (object.iter_locations())
            .filter(move |(blob, location)| has_all || self.get_location(*blob) == Some(*location))
            .map(|(blob, _)| blob)
    }

    /// Iterates in order over the objects from `first_epoch` on that are not retired.
    pub fn iter_objects(&self, first_epoch: u32) -> impl Iterator<Item = StoredObject> {
        self.iter_objects_after(get_last_id_before(first_epoch))
    }

    /// Like [`Self::iter_objects`], with the retired ones.
    pub fn iter_recorded_objects(&self, first_epoch: u32) -> impl Iterator<Item = StoredObject> {
        (self.objects.iter_after(&get_last_id_before(first_epoch)))
            .filter_map(|item| self.get_object(*item.key()))
    }

    pub fn iter_objects_after(&self, id: ObjectId) -> impl Iterator<Item = StoredObject> {
        (self.objects.iter_after(&id))
            .filter(|item| item.location_count > 0)
            .filter_map(|item| self.get_object(*item.key()))
    }

    /// Returns the `epoch_time` at which the object `id` was retired.
    pub fn get_retirement_time(&self, id: ObjectId) -> Option<u64> {
        self.retired.get(&id).map(|time| *time)
    }

    /// Iterates over the retired objects, each with the `epoch_time` of its retirement.
    pub fn iter_retired_objects(&self) -> impl Iterator<Item = (StoredObject, u64)> {
        (self.retired.iter()).filter_map(|item| Some((self.get_object(*item.key())?, *item)))
    }

    /// Iterates once over the damaged blobs, starting after `start`, with the segment that has failed.
    pub fn iter_damaged_segments(&self, start: BlobRef) -> impl Iterator<Item = Segment> {
        let items = self.damaged.iter_after(&start).chain(self.damaged.iter());
        items.take(self.damaged.len()).map(|item| Segment {
            blob: *item.key(),
            index: *item,
        })
    }

    pub fn get_damaged_segment(&self, blob: BlobRef) -> Option<Segment> {
        let index = *self.damaged.get(&blob)?;
        Some(Segment { blob, index })
    }

    pub fn count_damaged_blobs(&self) -> usize {
        self.damaged.len()
    }

    pub fn is_damaged(&self, blob: BlobRef) -> bool {
        self.damaged.get(&blob).is_some()
    }

    fn record_object(&mut self, object: &StoredObject) {
        let id = object.name.id;
        let members = BTreeMap::from_iter(object.iter_locations());
        if self.objects.get(&id).is_some() || members.is_empty() {
            return;
        }
        prefetch_pages(&object.members, |blob| drop(self.locations.get(blob)));
        let entry = ObjectEntry {
            namespace: object.name.namespace,
            reserved_epoch: self.summary.epoch,
            location_count: members.len() as u32,
        };
        self.objects.insert(id, entry);
        self.members.insert(id, object.members.clone());
        self.summary.object_count += 1;
        self.summary.stored_size += object.get_content_size();
        for (blob, BlobLocation { offset, .. }) in members {
            self.remove_location(blob);
            self.locations
                .insert(blob, LocationEntry { object: id, offset });
        }
    }

    fn get_entry_of(&self, blob: BlobRef) -> Option<(ObjectId, ObjectEntry)> {
        let id = self.locations.get(&blob)?.object;
        Some((id, *self.objects.get(&id)?))
    }

    fn remove_location(&mut self, blob: BlobRef) {
        let Some((id, mut entry)) = self.get_entry_of(blob) else {
            return;
        };
        self.locations.remove(&blob);
        if self.is_damaged(blob) {
            self.damaged.remove(&blob);
        }
        entry.location_count -= 1;
        self.objects.insert(id, entry);
        if entry.location_count == 0 {
            self.retired.insert(id, self.summary.epoch_time);
        }
    }

    fn retire_all_objects(&mut self) {
        for item in self.objects.iter() {
            let (id, entry) = (*item.key(), *item);
            let location_count = 0;
            self.objects.insert(
                id,
                ObjectEntry {
                    location_count,
                    ..entry
                },
            );
            self.retired.insert(id, self.summary.epoch_time);
        }
        (self.locations, self.damaged) = Default::default();
    }

    /// While its epoch is open, a repeated `RecordObjects` could bring a forgotten object back.
    fn forget_object(&mut self, id: ObjectId) {
        if id.epoch < self.summary.first_open_epoch
            && let Some(object) = self.get_object(id)
            && self.retired.get(&id).is_some()
        {
            self.retired.remove(&id);
            self.objects.remove(&id);
            self.members.remove(&id);
            self.summary.object_count -= 1;
            self.summary.stored_size -= object.get_content_size();
        }
    }
}

impl CatalogState {
    pub fn get_bucket(&self) -> &BucketState {
        &self.records.bucket
    }

    pub fn get_store_phase(&self) -> StorePhase {
        self.records.bucket.summary.phase
    }

    /// Tells whether the site has a bucket, and has been restored or recovered with a loss since an
    /// operator last let it delete objects. Objects that it names may then be gone, too.
    pub fn is_collection_suspended(&self) -> bool {
        let collector = self.records.bucket.summary.collector;
        collector.is_some() && collector != self.get_cluster_identity().map(Namespace::from)
    }

    /// Tells whether the origins' disks must have `blob`, if it is retained.
    pub fn needs_local_copy(&self, blob: BlobRef) -> bool {
        self.get_store_phase() != StorePhase::Bucket && !self.records.bucket.has_intact_copy(blob)
    }

    /// Like [`Self::visit_retained_blobs`], for the blobs that the origins' disks must have.
    pub fn visit_local_blobs(&self, earlier: &Self, mut visit: impl FnMut(BlobRef)) {
        if self.get_store_phase() != StorePhase::Bucket {
            self.visit_retained_blobs(earlier, |blob| {
                if self.needs_local_copy(blob) {
                    visit(blob);
                }
            });
        }
    }

    /// For a state with which another log starts, and whose content is in the bucket.
    pub fn suspend_collection(&mut self) {
        if let Some(collector) = &mut self.records.bucket.summary.collector {
            collector.cluster_epoch = u64::MAX;
        }
    }

    /// For a state with which another log starts, and whose content is on local disks. Its objects are retired,
    /// so that takedowns reach them.
    pub fn leave_bucket(&mut self) {
        let summary = &mut self.records.bucket.summary;
        if summary.object_count == 0 {
            return self.forget_bucket();
        }
        (summary.phase, summary.phase_version) = (StorePhase::Local, summary.phase_version + 1);
        self.records.bucket.retire_all_objects();
        self.suspend_collection();
    }

    /// Like [`Self::leave_bucket`], for a cluster that must never delete the objects.
    pub fn forget_bucket(&mut self) {
        self.records.bucket = BucketState::default();
    }

    /// Keeps a round of collection that has not seen the last batch of `id` from releasing its blobs.
    pub(in crate::state) fn protect_staged_objects(&mut self, id: PublicationId) {
        let blobs = self.get_reserved_blobs(id).and_then(<[_]>::last).cloned();
        let bucket = &mut self.records.bucket;
        for &blob in blobs.iter().flat_map(|blobs| blobs.iter()) {
            if let Some((id, mut entry)) = bucket.get_entry_of(blob)
                && entry.reserved_epoch < bucket.summary.epoch
            {
                entry.reserved_epoch = bucket.summary.epoch;
                bucket.objects.insert(id, entry);
            }
        }
    }

    pub(super) fn apply_bucket_command(&mut self, command: BucketCommand) -> Outcome {
        let namespace = self.get_cluster_identity().map(Namespace::from);
        let bucket = &mut self.records.bucket;
        let summary = &mut bucket.summary;
        match command {
            BucketCommand::SetPhase {
                phase,
                phase_version,
                marker,
                time,
            } if phase_version == summary.phase_version => {
                if summary.get_binding_marker().is_none() {
                    (summary.marker, summary.collector) = (Some(marker), namespace);
                    summary.epoch_time = time;
                }
                (summary.phase, summary.phase_version) = (phase, phase_version + 1);
                match phase {
                    StorePhase::Local => bucket.retire_all_objects(),
                    StorePhase::Bucket => {}
                    StorePhase::MovingToBucket | StorePhase::MovingToLocal => {
                        self.invalidate_copy_counts()
                    }
                }
            }
            BucketCommand::SetPhase { .. } => {}
            BucketCommand::RecordObjects(objects) => {
                let is_open = |object: &StoredObject| {
                    Some(object.name.namespace) == namespace
                        && object.name.id.epoch >= summary.first_open_epoch
                };
                if summary.phase == StorePhase::Local || !objects.iter().all(is_open) {
                    let cause = "the upload's epoch has ended, or the site has left the bucket";
                    return Err(Rejection::Refused(cause.into()));
                }
                objects
                    .iter()
                    .for_each(|object| bucket.record_object(object));
            }
            BucketCommand::AdvanceEpoch { epoch, time } if epoch > summary.epoch => {
                (summary.epoch, summary.epoch_time) = (epoch, time)
            }
            BucketCommand::AdvanceEpoch { .. } => {}
            BucketCommand::CloseEpochs {
                first_open_epoch,
                first_unswept_epoch,
            } => {
                summary.first_open_epoch = summary.first_open_epoch.max(first_open_epoch);
                summary.first_unswept_epoch = summary.first_unswept_epoch.max(first_unswept_epoch);
            }
            BucketCommand::ReleaseBlobs {
                blobs,
                epoch,
                takedown_version,
            } => self.release_blobs(&blobs, epoch, takedown_version),
            BucketCommand::ForgetObjects(ids) => {
                ids.iter().for_each(|id| bucket.forget_object(*id))
            }
            BucketCommand::SetDamaged {
                object,
                segments,
                is_damaged,
            } => {
                for Segment { blob, index } in segments {
                    if bucket
                        .get_entry_of(blob)
                        .is_some_and(|(id, _)| id == object)
                    {
                        let damaged = &mut bucket.damaged;
                        match is_damaged {
                            true => damaged.insert(blob, index),
                            false => damaged.remove(&blob),
                        }
                    }
                }
            }
            BucketCommand::ResumeCollection(collector) if Some(collector) == namespace => {
                summary.collector = namespace
            }
            BucketCommand::ResumeCollection(_) => {}
        }
        Ok(self.generation)
    }

    /// The lift of a takedown retains a blob again without reserving it.
    fn release_blobs(&mut self, blobs: &[BlobRef], epoch: u32, takedown_version: u64) {
        if takedown_version != self.get_takedown_version() {
            return;
        }
        for &blob in blobs {
            let entry = self.records.bucket.get_entry_of(blob);
            if entry.is_some_and(|(_, entry)| entry.reserved_epoch < epoch)
                || self.get_takedowns().contains(&blob)
            {
                self.records.bucket.remove_location(blob);
            }
        }
    }

    /// Makes each commit that has examined its blobs in the previous phase examine them again.
    fn invalidate_copy_counts(&mut self) {
        self.records.durability_epoch += 1;
        for publication in Arc::make_mut(&mut self.publications).values_mut() {
            Arc::make_mut(publication).opened_in_epoch = self.records.durability_epoch;
        }
    }
}
