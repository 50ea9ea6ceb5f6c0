//! Records the blobs whose objects are missing or wrong, so that the next publish uploads them again.

use std::{collections::BTreeMap, sync::Arc};

use futures::{StreamExt, TryStreamExt};
use splitkey_bucket::{
    Bucket, BucketError,
    layout::{list_part_segments, list_part_sizes, locate_segment},
};
use splitkey_catalog::{
    CatalogState,
    state::{BucketCommand, ObjectId, StoredObject},
};
use splitkey_store::{BlobHash, BlobRef, Segment};

use crate::{Replicator, admin::RequestError};

const CHECK_CONCURRENCY: usize = 32;
/// Of the damaged blobs, in each round of collection.
const RECHECK_COUNT: usize = 256;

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
    /// Fails unless the marker can be read, because a wrong bucket lacks every object.
    pub(super) async fn record_damage(
        &self,
        object: ObjectId,
        segments: Vec<Segment>,
    ) -> anyhow::Result<()> {
        let state = self.get_applied_state();
        let segments = Vec::from_iter(
            (segments.into_iter()).filter(|segment| !state.get_bucket().is_damaged(segment.blob)),
        );
        let Some(example) = segments.first() else {
            return Ok(());
        };
        self.check_marker(&state).await?;
        tracing::error!(
            blob_count = segments.len(),
            example = %example.blob.hash,
            "object {:016x} is missing or wrong in the bucket; publish its files again",
            object.nonce
        );
        let is_damaged = true;
        Ok(self
            .propose_bucket_command(BucketCommand::SetDamaged {
                object,
                segments,
                is_damaged,
            })
            .await?)
    }

    /// Records the damage of `object` if the bucket lacks some of it, and returns the affected blobs.
    pub(super) async fn examine_object(
        &self,
        object: &StoredObject,
    ) -> anyhow::Result<Vec<BlobRef>> {
        let sizes = self.0.bucket.get_bucket()?.read_part_sizes(object).await?;
        let segments = list_absent_segments(object, |index| sizes[index as usize]);
        let blobs = Vec::from_iter(segments.iter().map(|segment| segment.blob));
        self.record_damage(object.name.id, segments).await?;
        Ok(blobs)
    }

    /// Returns those of `blobs` of which the bucket has no intact copy. A restored catalog may name objects
    /// that have been deleted since, so while collection is suspended it asks the bucket for each.
    pub(crate) async fn select_unstored(
        &self,
        state: Arc<CatalogState>,
        blobs: Vec<BlobRef>,
    ) -> Result<Vec<BlobRef>, RequestError> {
        let examination = self.run_blocking(move |_| {
            let (bucket, mut doubtful) = (state.get_bucket(), BTreeMap::<_, (_, Vec<_>)>::new());
            let (stored, unstored): (Vec<_>, Vec<_>) = blobs
                .into_iter()
                .partition(|blob| bucket.has_intact_copy(*blob));
            for blob in stored
                .into_iter()
                .filter(|_| state.is_collection_suspended())
            {
                let namespace = state.get_cluster_identity().map(Into::into);
                if let Some(name) = bucket.get_location(blob).map(|location| location.object)
                    && Some(name.namespace) != namespace
                    && let Some(object) = bucket.get_object(name.id)
                {
                    doubtful
                        .entry(name.id)
                        .or_insert((object, Vec::new()))
                        .1
                        .push(blob);
                }
            }
            (unstored, doubtful)
        });
        let (mut unstored, doubtful) = examination.await;
        let absent = futures::stream::iter(doubtful.into_values())
            .map(|(object, mut blobs)| async move {
                let absent = self.examine_object(&object).await?;
                blobs.retain(|blob| absent.contains(blob));
                anyhow::Ok(blobs)
            })
            .buffer_unordered(CHECK_CONCURRENCY)
            .try_concat();
        unstored.extend(absent.await.map_err(RequestError::from_transient)?);
        Ok(unstored)
    }

    /// Ends the record of each damaged blob that can be read again, as after a fault of the network.
    pub(super) async fn recheck_damaged_blobs(
        &self,
        bucket: &Bucket,
        state: &CatalogState,
    ) -> anyhow::Result<()> {
        let start = BlobRef {
            hash: BlobHash(rand::random()),
            size: 0,
        };
        let segments = Vec::from_iter(
            state
                .get_bucket()
                .iter_damaged_segments(start)
                .take(RECHECK_COUNT),
        );
        let mut intact = BTreeMap::<_, Vec<_>>::new();
        for segment in segments {
            let Some(location) = state.get_bucket().get_location(segment.blob) else {
                continue;
            };
            match bucket.read_segment(segment, location).await {
                Ok(_) => intact.entry(location.object.id).or_default().push(segment),
                Err(BucketError::Damaged(_)) => {}
                Err(error) => return Err(error.into()),
            }
        }
        for (object, segments) in intact {
            let is_damaged = false;
            self.propose_bucket_command(BucketCommand::SetDamaged {
                object,
                segments,
                is_damaged,
            })
            .await?;
        }
        Ok(())
    }
}
