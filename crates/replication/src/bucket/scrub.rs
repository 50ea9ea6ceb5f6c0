//! Finds the objects that have vanished or changed in the bucket. The leader runs it.

use std::{ops::Range, time::Duration};

use splitkey_bucket::{Bucket, BucketError};
use splitkey_catalog::state::StoredObject;
use splitkey_store::{Segment, is_small};
use tokio::time::sleep;

use super::{damage::list_absent_segments, marker::is_bucket_in_use};
use crate::Replicator;

const MIN_INTERVAL: Duration = Duration::from_secs(1);
/// The keys in one reply of S3's ListObjectsV2.
const PAGE_LENGTH: usize = 1000;
/// The pages that are listed in each `publishing.audit_interval`: one a second by default.
const PAGES_PER_INTERVAL: u32 = 600;

impl Replicator {
    /// Checks the objects of the first epoch in `epochs` that has any, and returns that epoch.
    async fn scrub_next_epoch(&self, epochs: Range<u32>) -> anyhow::Result<Option<u32>> {
        let (bucket, state) = (self.0.bucket.get_bucket()?, self.get_applied_state());
        let page_interval = match state.is_collection_suspended() {
            true => Duration::ZERO,
            false => self.0.config.audit_interval / PAGES_PER_INTERVAL,
        };
        let search = self.run_blocking(move |_| {
            let mut objects = state.get_bucket().iter_objects(epochs.start).peekable();
            let epoch =
                Some(objects.peek()?.name.id.epoch).filter(|epoch| epochs.contains(epoch))?;
            Some((
                epoch,
                Vec::from_iter(objects.take_while(|object| object.name.id.epoch == epoch)),
            ))
        });
        let Some((epoch, mut objects)) = search.await else {
            return Ok(None);
        };
        objects.sort_by_key(|object| object.name.namespace);
        let groups = Vec::from_iter(
            objects.chunk_by(|left, right| left.name.namespace == right.name.namespace),
        );
        for objects in groups {
            let listing = bucket.list_epoch(objects[0].name.namespace, epoch).await?;
            for object in objects {
                let get_size = |index| {
                    listing
                        .get(&(object.name.id.nonce, index))
                        .copied()
                        .unwrap_or(0)
                };
                // Some stores list new objects late.
                if !list_absent_segments(object, get_size).is_empty() {
                    self.examine_object(object).await?;
                } else if self.0.bucket.config.scrub_rate.as_u64() > 0 {
                    self.verify_object(bucket, object).await?;
                }
            }
            sleep(page_interval * (1 + listing.len() / PAGE_LENGTH) as u32).await;
        }
        Ok(Some(epoch))
    }

    async fn verify_object(&self, bucket: &Bucket, object: &StoredObject) -> anyhow::Result<()> {
        let rate = self.0.bucket.config.scrub_rate.as_u64() as f64;
        let wait_for_budget = |size: u64| sleep(Duration::from_secs_f64(size as f64 / rate));
        let mut damaged = Vec::new();
        if object.members.iter().all(is_small) {
            let members = object
                .members
                .iter()
                .zip(bucket.read_pack(object.clone()).await?);
            let unread = members.filter(|(_, content)| content.is_none());
            damaged.extend(unread.map(|(blob, _)| Segment::from_offset(*blob, 0)));
            wait_for_budget(object.get_content_size()).await;
        } else if let Some((blob, location)) = { object.iter_locations().next() } {
            for segment in Segment::list(blob) {
                match bucket.read_segment(segment, location).await {
                    Ok(_) => wait_for_budget(segment.size()).await,
                    Err(BucketError::Damaged(_)) => {
                        damaged.push(segment);
                        break;
                    }
                    Err(error) => return Err(error.into()),
                }
            }
        }
        self.record_damage(object.name.id, damaged).await
    }

    async fn run_scrub_pass(&self) -> anyhow::Result<()> {
        // From a fixed start, frequent restarts would keep the last epochs from ever being checked.
        let start =
            rand::random_range(0..=self.get_applied_state().get_bucket().get_summary().epoch);
        for mut epochs in [start..u32::MAX, 0..start] {
            while self.is_bucket_worker()
                && let Some(epoch) = self.scrub_next_epoch(epochs.clone()).await?
            {
                epochs.start = epoch + 1;
            }
        }
        Ok(())
    }
}

pub(super) async fn scrub_periodically(replicator: Replicator) {
    let mut scrubbed_identity = None;
    loop {
        replicator.wait_for_state(is_bucket_in_use).await;
        // A restored catalog may name objects that are gone, so it is checked at once.
        let is_restored = |state: &splitkey_catalog::CatalogState| {
            state.is_collection_suspended()
                && state.get_cluster_identity() != scrubbed_identity.as_ref()
        };
        let interval = replicator.0.config.audit_interval;
        let _ = tokio::time::timeout(interval, replicator.wait_for_state(is_restored)).await;
        sleep(MIN_INTERVAL).await;
        if replicator.is_bucket_worker() {
            let identity = replicator
                .get_applied_state()
                .get_cluster_identity()
                .copied();
            match replicator.run_scrub_pass().await {
                Ok(()) => scrubbed_identity = identity,
                Err(error) => tracing::warn!("cannot scrub the bucket: {error:#}"),
            }
        }
    }
}
