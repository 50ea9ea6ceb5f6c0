//! Chooses recorded objects at random, to probe the bucket with them.

use splitkey_catalog::state::{BucketState, ObjectId, ObjectName, StoredObject};

use crate::{Bucket, BucketError, MetadataKey, client::Result};

const SAMPLE_COUNT: usize = 8;
/// Bounds the search in a bucket whose objects are mostly damaged.
const MAX_EXAMINED_COUNT: usize = 64;

/// Returns a random position among the objects of `state`. Blocks.
pub fn choose_position(state: &BucketState) -> ObjectId {
    // Most epochs have no object, and one may have all.
    let first_epoch = rand::random_range(0..=state.get_summary().epoch);
    let object = (state.iter_objects(first_epoch).next()).or_else(|| state.iter_objects(0).next());
    ObjectId {
        epoch: object.map_or(0, |object| object.name.id.epoch),
        nonce: rand::random(),
    }
}

/// Returns a few objects of `state` that are in use and not known to be damaged. Blocks.
pub fn choose_samples(state: &BucketState) -> Vec<ObjectName> {
    let start = choose_position(state);
    let earlier = (state.iter_objects(0)).take_while(|object| object.name.id <= start);
    let is_intact = |object: &StoredObject| {
        (state.iter_located_members(object).next()).is_some_and(|blob| !state.is_damaged(blob))
    };
    let objects = (state.iter_objects_after(start).chain(earlier)).take(MAX_EXAMINED_COUNT);
    Vec::from_iter((objects.filter(is_intact).take(SAMPLE_COUNT)).map(|object| object.name))
}

impl Bucket {
    /// Fails unless the bucket has `marker`, or an object of `state`. Blocks.
    pub async fn check_site(&self, marker: u64, state: &BucketState) -> anyhow::Result<()> {
        let epoch = self.read_metadata::<1>(MetadataKey::Marker(marker)).await?;
        anyhow::ensure!(
            epoch.is_some() || self.has_any_object(&choose_samples(state)).await?,
            "it has neither the marker site-{marker:016x} nor the site's objects"
        );
        Ok(())
    }

    /// Tells whether one of `samples` can be read. Fails unless one can, or all are absent.
    pub async fn has_any_object(&self, samples: &[ObjectName]) -> Result<bool> {
        let mut result = Ok(false);
        for &object in samples {
            match self.probe_object(object, 0).await {
                Ok(()) => return Ok(true),
                Err(BucketError::Damaged(_)) => {}
                Err(error) => result = Err(error),
            }
        }
        result
    }
}
