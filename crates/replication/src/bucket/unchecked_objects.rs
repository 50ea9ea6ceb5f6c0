//! Knows which recorded objects may be gone although no damage is recorded, and asks the bucket for those.
//! A restored catalog may name objects that have been deleted since its backup.

use std::{collections::BTreeMap, sync::Arc};

use anyhow::Context;
use futures::{StreamExt, TryStreamExt};
use parking_lot::Mutex;
use rand::seq::IndexedRandom;
use rustc_hash::FxHashSet;
use splitkey_bucket::{BucketError, MetadataKey};
use splitkey_catalog::{
    CatalogState,
    state::{BucketState, Namespace, ObjectName, StoredObject},
};
use splitkey_store::BlobRef;

use crate::{Replicator, admin::RequestError};

pub(super) const CHECK_CONCURRENCY: usize = 32;
/// The blobs among which [`Replicator::probe_sample`] looks for one with an object.
const SAMPLE_COUNT: usize = 16;

/// The objects that await a complete pass of the scrub.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Unchecked {
    None,
    /// Those that an earlier cluster wrote.
    Inherited,
    /// The bucket has lost its marker together with every object that was tried, or a sample of a publish.
    All,
}

/// What this origin last read from [`MetadataKey::Scrubbed`] of a namespace.
#[derive(Default)]
pub(super) struct UncheckedObjects(Mutex<Option<(Namespace, Unchecked)>>);

impl UncheckedObjects {
    pub fn reset(&self, state: &CatalogState) {
        *self.0.lock() = (get_namespace(state).ok()).map(|namespace| (namespace, Unchecked::All));
    }

    /// While collection is suspended, another cluster may still delete objects.
    pub fn get_unchecked(&self, state: &CatalogState) -> Unchecked {
        let namespace = get_namespace(state).ok();
        let known = (*self.0.lock()).filter(|(own, _)| Some(*own) == namespace);
        let unchecked = known.map_or(get_default(state), |(_, unchecked)| unchecked);
        match state.is_collection_suspended() {
            true => unchecked.max(Unchecked::Inherited),
            false => unchecked,
        }
    }
}

fn get_namespace(state: &CatalogState) -> anyhow::Result<Namespace> {
    let identity = state.get_cluster_identity();
    Ok(identity.context("the cluster has no identity yet")?.into())
}

/// Each restore and forced recovery raises the epoch.
fn get_default(state: &CatalogState) -> Unchecked {
    match state
        .get_cluster_identity()
        .map_or(0, |identity| identity.epoch)
    {
        0 => Unchecked::None,
        _ => Unchecked::Inherited,
    }
}

/// Returns each selected object that holds some of `blobs`, with those. Blocks.
pub(super) fn group_by_object(
    bucket: &BucketState,
    blobs: Vec<BlobRef>,
    is_selected: impl Fn(ObjectName) -> bool,
) -> Vec<(StoredObject, Vec<BlobRef>)> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for blob in blobs {
        if let Some(location) = bucket.get_location(blob)
            && is_selected(location.object)
        {
            groups.entry(location.object.id).or_default().push(blob);
        }
    }
    let load_object = |(id, blobs)| Some((bucket.get_object(id)?, blobs));
    groups.into_iter().filter_map(load_object).collect()
}

impl Replicator {
    /// Reads from the bucket whether a scrub has ended, or another origin has asked for one.
    pub(super) async fn update_unchecked_objects(
        &self,
        state: &CatalogState,
    ) -> anyhow::Result<()> {
        let (namespace, known) = (get_namespace(state)?, &self.0.bucket.unchecked_objects.0);
        let key = MetadataKey::Scrubbed(namespace);
        let unchecked = match self.0.bucket.get_bucket()?.read_metadata(key).await? {
            None => get_default(state),
            Some([0]) => Unchecked::All,
            Some(_) if *known.lock() == Some((namespace, Unchecked::None)) => return Ok(()),
            Some(_) => {
                // The applied state must have the damage that the scrub has recorded.
                self.0.catalog.read_barrier().await?;
                Unchecked::None
            }
        };
        *known.lock() = Some((namespace, unchecked));
        Ok(())
    }

    pub(super) async fn mark_all_objects_unchecked(
        &self,
        state: &CatalogState,
    ) -> anyhow::Result<()> {
        self.write_scrub_state(state, false).await
    }

    /// Must follow a complete pass that began while collection was not suspended.
    pub(super) async fn mark_all_objects_checked(
        &self,
        state: &CatalogState,
    ) -> anyhow::Result<()> {
        self.write_scrub_state(state, true).await
    }

    async fn write_scrub_state(&self, state: &CatalogState, is_done: bool) -> anyhow::Result<()> {
        let key = MetadataKey::Scrubbed(get_namespace(state)?);
        (self
            .0
            .bucket
            .get_bucket()?
            .write_metadata(key, &[is_done.into()]))
        .await?;
        self.update_unchecked_objects(state).await
    }

    /// Probes the object of one of `blobs`, and takes its absence for a sign that any other may be gone. The marker
    /// cannot show that, because the origins write it again until the last object is deleted.
    pub(crate) async fn probe_sample(&self, state: Arc<CatalogState>, blobs: &[BlobRef]) {
        let unchecked_objects = &self.0.bucket.unchecked_objects;
        let samples = Vec::from_iter(blobs.sample(&mut rand::rng(), SAMPLE_COUNT).copied());
        let searched_state = state.clone();
        let find_location = move |_: &_| {
            let bucket = searched_state.get_bucket();
            (samples.into_iter().filter(|blob| !bucket.is_damaged(*blob)))
                .find_map(|blob| bucket.get_location(blob))
        };
        if let Some(bucket) = &self.0.bucket.bucket
            && !bucket.is_failing()
            && unchecked_objects.get_unchecked(&state) != Unchecked::All
            && let Some(location) = self.run_blocking(find_location).await
            && let Err(BucketError::Damaged(_)) = bucket.probe_object(location.object, 0).await
        {
            // The other origins learn of it, and the leader lists all objects. A failure only delays that.
            if self.check_marker(&state).await.is_ok()
                && self.check_not_replica(&state).await.is_ok()
            {
                let _ = self.mark_all_objects_unchecked(&state).await;
            }
            unchecked_objects.reset(&state);
        }
    }

    /// Returns those of `blobs` of which the bucket has no intact copy. It asks the bucket about unchecked objects.
    pub(crate) async fn select_unstored(
        &self,
        state: Arc<CatalogState>,
        blobs: Vec<BlobRef>,
    ) -> Result<Vec<BlobRef>, RequestError> {
        let unchecked = self.0.bucket.unchecked_objects.get_unchecked(&state);
        // A scrub may have ended since `state` was read.
        let newest_state = self.get_applied_state();
        let examination = self.run_blocking(move |_| {
            let (bucket, namespace) = (state.get_bucket(), get_namespace(&state).ok());
            let (stored, unstored): (Vec<_>, Vec<_>) = blobs.into_iter().partition(|blob| {
                bucket.has_intact_copy(*blob) && !newest_state.get_bucket().is_damaged(*blob)
            });
            let groups = match unchecked {
                Unchecked::None => Vec::new(),
                Unchecked::Inherited => {
                    group_by_object(bucket, stored, |name| Some(name.namespace) != namespace)
                }
                Unchecked::All => group_by_object(bucket, stored, |_| true),
            };
            (unstored, groups)
        });
        let (mut unstored, groups) = examination.await;
        let absent = futures::stream::iter(groups)
            .map(|(object, mut blobs)| async move {
                let absent = FxHashSet::from_iter(self.examine_object(&object).await?);
                blobs.retain(|blob| absent.contains(blob));
                anyhow::Ok(blobs)
            })
            .buffer_unordered(CHECK_CONCURRENCY)
            .try_concat();
        unstored.extend(absent.await.map_err(RequestError::from_transient)?);
        Ok(unstored)
    }
}
