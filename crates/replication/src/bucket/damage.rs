//! Records the blobs whose objects are missing or wrong, so that the next publish uploads them again.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use futures::{StreamExt, TryStreamExt};
use parking_lot::Mutex;
use splitkey_bucket::{
    Bucket, BucketError,
    layout::{list_part_segments, list_part_sizes, locate_segment},
};
use splitkey_catalog::{
    catch_async_read_error,
    state::{BlobLocation, BucketCommand, BucketState, ObjectId, StoredObject},
};
use splitkey_store::{BlobHash, BlobRef, SEGMENT_SIZE, Segment, is_small};
use tokio::time::sleep;

use crate::Replicator;

/// An object is damaged after this many failed reads, with a successful read of another between each two.
const FAILURE_COUNT: usize = 4;
const FAILURE_INTERVAL: Duration = Duration::from_secs(1);
const MAX_EXAMINATION_COUNT: usize = 32;
/// The segments of one object that are read at once.
const READ_CONCURRENCY: usize = 4;
/// Of the damaged blobs, in each `publishing.audit_interval`.
const RECHECK_COUNT: usize = 256;
const RECHECK_CONCURRENCY: usize = 8;
/// A command that needs damaged blobs waits this long for their reads.
const COMMAND_RECHECK_TIMEOUT: Duration = Duration::from_secs(5);
const MIN_RECHECK_INTERVAL: Duration = Duration::from_secs(1);

/// The objects that are being examined because a read has contradicted the catalog.
#[derive(Default)]
pub(super) struct Examinations(Mutex<BTreeSet<ObjectId>>);

impl Examinations {
    pub fn contains(&self, object: ObjectId) -> bool {
        self.0.lock().contains(&object)
    }

    fn try_insert(&self, object: ObjectId) -> bool {
        let mut objects = self.0.lock();
        objects.len() < MAX_EXAMINATION_COUNT && objects.insert(object)
    }
}

/// What one request reads.
#[derive(Clone, Copy)]
pub(super) enum ReadUnit<'a> {
    Pack(&'a StoredObject),
    Segment(Segment, BlobLocation),
}

impl<'a> ReadUnit<'a> {
    pub fn iter_object(object: &'a StoredObject) -> impl Iterator<Item = Self> + Send + use<'a> {
        let large_member = object
            .iter_locations()
            .next()
            .filter(|(blob, _)| !is_small(blob));
        let unit_count = large_member.map_or(1, |(blob, _)| blob.size.div_ceil(SEGMENT_SIZE));
        (0..unit_count).map(move |index| match large_member {
            Some((blob, location)) => Self::Segment(Segment { blob, index }, location),
            None => Self::Pack(object),
        })
    }

    pub fn get_size(self) -> u64 {
        match self {
            Self::Pack(object) => object.get_content_size(),
            Self::Segment(segment, _) => segment.size(),
        }
    }

    fn get_object_id(self) -> ObjectId {
        match self {
            Self::Pack(object) => object.name.id,
            Self::Segment(_, location) => location.object.id,
        }
    }

    fn list_segments(self) -> Vec<Segment> {
        match self {
            Self::Pack(object) => {
                Vec::from_iter((object.members.iter()).map(|blob| Segment::from_offset(*blob, 0)))
            }
            Self::Segment(segment, _) => vec![segment],
        }
    }

    /// Returns the segments that are absent or do not match their hash.
    async fn read_once(self, bucket: &Bucket) -> Result<Vec<Segment>, BucketError> {
        match self {
            Self::Pack(object) => {
                let contents = bucket.read_pack(object.clone()).await?;
                let members = self.list_segments().into_iter().zip(contents);
                let failed = members.filter(|(_, content)| content.is_none());
                Ok(failed.map(|(segment, _)| segment).collect())
            }
            Self::Segment(segment, location) => {
                match bucket.read_segment(segment, location).await {
                    Err(BucketError::Damaged(_)) => Ok(vec![segment]),
                    result => result.map(|_| Vec::new()),
                }
            }
        }
    }
}

/// Reads all of `object`, which need not be recorded.
pub(super) async fn is_object_intact(
    bucket: &Bucket,
    object: &StoredObject,
) -> Result<bool, BucketError> {
    let mut reads = futures::stream::iter(ReadUnit::iter_object(object))
        .map(|unit| unit.read_once(bucket))
        .buffer_unordered(READ_CONCURRENCY)
        .boxed();
    while let Some(failed) = reads.try_next().await? {
        if !failed.is_empty() {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Returns a segment of each member of `object` that does not fit into the parts that exist.
pub(super) fn list_absent_segments(
    object: &StoredObject,
    get_part_size: impl Fn(u64) -> u64,
) -> Vec<Segment> {
    let part_count = list_part_sizes(object).len() as u64;
    let find_absent = |(blob, location)| {
        let last_segments =
            (0..part_count).filter_map(|part| list_part_segments(blob, part).last());
        last_segments.into_iter().find(|segment| {
            let (part_index, range) = locate_segment(*segment, location);
            get_part_size(part_index) < range.end
        })
    };
    object.iter_locations().filter_map(find_absent).collect()
}

impl Replicator {
    /// Fails unless this origin reaches the site's bucket, because another one lacks intact objects.
    pub(super) async fn record_damage(
        &self,
        object: ObjectId,
        mut segments: Vec<Segment>,
    ) -> anyhow::Result<()> {
        let state = self.get_applied_state();
        segments.retain(|segment| {
            let location = state.get_bucket().get_location(segment.blob);
            location.is_some_and(|location| location.object.id == object)
                && !state.get_bucket().is_damaged(segment.blob)
        });
        let Some(example) = segments.first() else {
            return Ok(());
        };
        self.check_marker(&state).await?;
        self.check_not_replica(&state).await?;
        tracing::error!(
            blob_count = segments.len(),
            example = %example.blob.hash,
            "object {:016x} is missing or wrong in the bucket; publish its files again",
            object.nonce
        );
        self.set_damaged(object, segments, true).await
    }

    async fn set_damaged(
        &self,
        object: ObjectId,
        segments: Vec<Segment>,
        is_damaged: bool,
    ) -> anyhow::Result<()> {
        let command = BucketCommand::SetDamaged {
            object,
            segments,
            is_damaged,
        };
        Ok(self.propose_bucket_command(command).await?)
    }

    /// Returns the segments of `unit` that keep failing. Fails instead if the whole bucket does.
    async fn find_damage(&self, unit: ReadUnit<'_>) -> anyhow::Result<Vec<Segment>> {
        let bucket = self.0.bucket.get_bucket()?;
        for attempt in 1..=FAILURE_COUNT {
            match unit.read_once(bucket).await {
                Ok(failed) if failed.is_empty() || attempt > 1 => return Ok(failed),
                // A bucket that is briefly absent answers with 404 too.
                Ok(_) => drop(self.check_marker(&self.get_applied_state()).await?),
                Err(_) if attempt == FAILURE_COUNT => {}
                Err(_) => {
                    sleep(FAILURE_INTERVAL).await;
                    self.probe_bucket(Some(unit.get_object_id())).await?;
                }
            }
        }
        Ok(unit.list_segments())
    }

    /// Reads `unit`, records its damage, and returns the affected blobs.
    pub(super) async fn verify_unit(&self, unit: ReadUnit<'_>) -> anyhow::Result<Vec<BlobRef>> {
        let segments = self.find_damage(unit).await?;
        let blobs = Vec::from_iter(segments.iter().map(|segment| segment.blob));
        self.record_damage(unit.get_object_id(), segments).await?;
        Ok(blobs)
    }

    /// Like [`Self::verify_unit`], for all of `object`.
    pub(super) async fn verify_object(
        &self,
        object: &StoredObject,
    ) -> anyhow::Result<Vec<BlobRef>> {
        let mut reads = futures::stream::iter(ReadUnit::iter_object(object))
            .map(|unit| self.verify_unit(unit))
            .buffer_unordered(READ_CONCURRENCY)
            .boxed();
        while let Some(blobs) = reads.try_next().await? {
            if !blobs.is_empty() {
                return Ok(blobs);
            }
        }
        Ok(Vec::new())
    }

    /// Like [`Self::verify_object`], but it reads only a part that does not have the expected size.
    pub(super) async fn examine_object(
        &self,
        object: &StoredObject,
    ) -> anyhow::Result<Vec<BlobRef>> {
        let sizes = self.0.bucket.get_bucket()?.read_part_sizes(object).await?;
        if sizes == list_part_sizes(object) {
            return Ok(Vec::new());
        }
        let absent = list_absent_segments(object, |index| sizes[index as usize]);
        match (ReadUnit::iter_object(object).next(), absent.first()) {
            (Some(ReadUnit::Segment(_, location)), Some(&segment)) => {
                self.verify_unit(ReadUnit::Segment(segment, location)).await
            }
            _ => self.verify_object(object).await,
        }
    }

    /// Records the damage of `segment` if it keeps failing, and ends its record if it can be read.
    async fn examine_segment(
        &self,
        segment: Segment,
        location: BlobLocation,
    ) -> anyhow::Result<()> {
        let object = location.object.id;
        let failed = (self.find_damage(ReadUnit::Segment(segment, location))).await?;
        if !failed.is_empty() {
            return self.record_damage(object, failed).await;
        }
        if self
            .get_applied_state()
            .get_bucket()
            .get_damaged_segment(segment.blob)
            == Some(segment)
        {
            // A replica may have what the site's bucket has lost.
            self.0.bucket.replica_check.check_not_refuted()?;
            self.set_damaged(object, vec![segment], false).await?;
        }
        Ok(())
    }

    /// Runs [`Self::examine_segment`] in the background, because it takes longer than a request waits.
    pub(super) fn start_examination(&self, segment: Segment, location: BlobLocation) {
        let (replicator, object) = (self.clone(), location.object.id);
        if self.0.bucket.examinations.try_insert(object) {
            self.0.runtime.spawn(async move {
                let examination = replicator.examine_segment(segment, location);
                if let Ok(Err(error)) = catch_async_read_error(examination).await {
                    tracing::debug!("cannot examine object {:016x}: {error:#}", object.nonce);
                }
                replicator.0.bucket.examinations.0.lock().remove(&object);
            });
        }
    }

    /// Reads the damaged segments that `select` returns, until `stop` ends, and ends the record of each that is
    /// intact, as after an outage of a part of the store.
    async fn recheck_segments(
        &self,
        select: impl FnOnce(&BucketState) -> Vec<Segment> + Send + 'static,
        stop: impl Future<Output = ()>,
    ) -> anyhow::Result<()> {
        let state = self.get_applied_state();
        if state.get_bucket().count_damaged_blobs() == 0 {
            return Ok(());
        }
        let bucket = self.0.bucket.get_bucket()?;
        self.0.bucket.replica_check.check_not_refuted()?;
        let search = self.run_blocking(move |_| {
            let locate =
                |segment: Segment| Some((segment, state.get_bucket().get_location(segment.blob)?));
            Vec::from_iter(select(state.get_bucket()).into_iter().filter_map(locate))
        });
        let reads = futures::stream::iter(search.await)
            .map(|(segment, location)| async move {
                let result = bucket.read_segment(segment, location).await;
                result.ok().map(|_| (location.object.id, segment))
            })
            .buffer_unordered(RECHECK_CONCURRENCY)
            .take_until(stop);
        let mut intact = BTreeMap::<_, Vec<_>>::new();
        for (object, segment) in reads.collect::<Vec<_>>().await.into_iter().flatten() {
            intact.entry(object).or_default().push(segment);
        }
        for (object, segments) in intact {
            self.set_damaged(object, segments, false).await?;
        }
        Ok(())
    }

    /// Must precede a refusal to send `blobs` because of their records of damage.
    pub(crate) async fn recheck_blobs(&self, blobs: Vec<BlobRef>) {
        let select = move |bucket: &BucketState| {
            Vec::from_iter((blobs.iter()).filter_map(|blob| bucket.get_damaged_segment(*blob)))
        };
        if let Err(error) = (self.recheck_segments(select, sleep(COMMAND_RECHECK_TIMEOUT))).await {
            tracing::debug!("cannot read the damaged objects again: {error:#}");
        }
    }

    async fn recheck_damaged_blobs(&self) -> anyhow::Result<()> {
        let select = |bucket: &BucketState| {
            let start = BlobRef {
                hash: BlobHash(rand::random()),
                size: 0,
            };
            Vec::from_iter(bucket.iter_damaged_segments(start).take(RECHECK_COUNT))
        };
        self.recheck_segments(select, std::future::pending()).await
    }
}

pub(super) async fn recheck_periodically(replicator: Replicator) {
    loop {
        (replicator.wait_for_state(|state| state.get_bucket().count_damaged_blobs() > 0)).await;
        sleep(replicator.0.config.audit_interval.max(MIN_RECHECK_INTERVAL)).await;
        if replicator.is_bucket_worker()
            && let Err(error) = replicator.recheck_damaged_blobs().await
        {
            tracing::warn!("cannot read the damaged objects again: {error:#}");
        }
    }
}
