//! Finds the objects that have vanished or changed in the bucket. The leader runs it. Listings find the
//! former within a day, and reads find the latter at `store.scrub_rate`.

use std::{ops::Range, time::Duration};

use anyhow::ensure;
use futures::StreamExt;
use splitkey_bucket::{layout::list_part_sizes, samples::choose_position};
use splitkey_catalog::state::{ObjectId, StoredObject};
use tokio::time::{Instant, sleep};

use super::{
    damage::ReadUnit,
    marker::is_bucket_in_use,
    unchecked_objects::{CHECK_CONCURRENCY, Unchecked},
};
use crate::Replicator;

const MIN_INTERVAL: Duration = Duration::from_secs(1);
/// The keys in one reply of S3's ListObjectsV2.
const PAGE_LENGTH: usize = 1000;
/// The pages that are listed in each `publishing.audit_interval`: one a second by default.
const PAGES_PER_INTERVAL: u32 = 600;
/// An urgent pass that has failed is repeated after this many times its duration.
const PAUSE_FACTOR: u32 = 4;
const MIN_PAUSE: Duration = Duration::from_secs(10);
/// Least that a request counts toward `store.scrub_rate`, since each one is billed.
const MIN_READ_COST: u64 = 256 << 10;

impl Replicator {
    /// Returns the objects of the first epoch in `epochs` that has any.
    async fn list_next_epoch(&self, epochs: Range<u32>) -> Vec<StoredObject> {
        let state = self.get_applied_state();
        let search = self.run_blocking(move |_| {
            let mut objects = state.get_bucket().iter_objects(epochs.start).peekable();
            let epoch = objects.peek().map(|object| object.name.id.epoch);
            let epoch = epoch.filter(|epoch| epochs.contains(epoch));
            Vec::from_iter(objects.take_while(|object| Some(object.name.id.epoch) == epoch))
        });
        search.await
    }

    /// Compares `objects`, which have one namespace and epoch, with a listing. Returns the number of its pages.
    async fn check_listing(&self, objects: &[StoredObject]) -> anyhow::Result<u32> {
        let (bucket, first) = (self.0.bucket.get_bucket()?, objects[0].name);
        let listing = bucket.list_epoch(first.namespace, first.id.epoch).await?;
        let is_listed = |object: &&StoredObject| {
            (list_part_sizes(object).iter().zip(0..))
                .all(|(size, index)| listing.get(&(object.name.id.nonce, index)) == Some(size))
        };
        // Some stores list new objects late.
        let unlisted = Vec::from_iter(objects.iter().filter(|object| !is_listed(object)));
        let mut results = futures::stream::iter(unlisted)
            .map(|object| async move {
                ensure!(!bucket.is_failing(), "the bucket does not answer");
                self.examine_object(object).await
            })
            .buffer_unordered(CHECK_CONCURRENCY)
            .boxed();
        let mut outcome = Ok((1 + listing.len() / PAGE_LENGTH) as u32);
        while let Some(result) = results.next().await {
            outcome = result.and(outcome);
        }
        outcome
    }

    /// Lists all objects, and returns the last error. A pass that is not urgent ends once `is_urgent` holds.
    async fn run_listing_pass(&self, is_urgent: impl Fn() -> bool) -> anyhow::Result<()> {
        let state = self.get_applied_state();
        self.check_marker(&state).await?;
        self.0.bucket.replica_check.check_not_refuted()?;
        // From a fixed start, frequent restarts would keep the last epochs from ever being checked.
        let start = rand::random_range(0..=state.get_bucket().get_summary().epoch);
        drop(state);
        let (was_urgent, mut outcome) = (is_urgent(), Ok(()));
        for mut epochs in [start..u32::MAX, 0..start] {
            while let mut objects = self.list_next_epoch(epochs.clone()).await
                && let Some(first) = objects.first()
            {
                ensure!(self.is_bucket_worker(), "another origin has taken over");
                epochs.start = first.name.id.epoch + 1;
                objects.sort_by_key(|object| object.name.namespace);
                let groups = Vec::from_iter(
                    objects.chunk_by(|left, right| left.name.namespace == right.name.namespace),
                );
                for objects in groups {
                    let result = self.check_listing(objects).await;
                    let page_count = *result.as_ref().unwrap_or(&1);
                    outcome = result.and(outcome);
                    for _ in 0..page_count * u32::from(!was_urgent) {
                        sleep(self.0.config.audit_interval / PAGES_PER_INTERVAL).await;
                        if is_urgent() {
                            return outcome;
                        }
                    }
                }
            }
        }
        outcome
    }

    /// Reads the object after `cursor`, and returns its ID.
    async fn verify_next_object(&self, cursor: ObjectId) -> Option<ObjectId> {
        let state = self.get_applied_state();
        let search =
            self.run_blocking(move |_| state.get_bucket().iter_objects_after(cursor).next());
        let (object, rate) = (search.await?, self.0.bucket.config.scrub_rate.as_u64());
        for unit in ReadUnit::iter_object(&object) {
            let result = self.verify_unit(unit).await;
            let cost = unit.get_size().max(MIN_READ_COST);
            sleep(Duration::from_secs_f64(cost as f64 / rate as f64)).await;
            if let Err(error) = &result {
                tracing::debug!("cannot scrub the bucket: {error:#}");
            }
            if !result.is_ok_and(|damaged| damaged.is_empty()) || !self.is_bucket_worker() {
                break;
            }
        }
        Some(object.name.id)
    }
}

pub(super) async fn scrub_periodically(replicator: Replicator) {
    let interval = replicator.0.config.audit_interval;
    let (mut scrubbed_identity, mut due_at) = (None, Instant::now() + interval);
    loop {
        replicator.wait_for_state(is_bucket_in_use).await;
        splitkey_link::wait_for_tick(MIN_INTERVAL).await;
        // Publishes ask for each unchecked object. A suspension keeps them unchecked after a pass.
        let is_urgent = || {
            let state = replicator.get_applied_state();
            replicator.0.bucket.unchecked_objects.get_unchecked(&state) != Unchecked::None
                && !(state.is_collection_suspended()
                    && state.get_cluster_identity() == scrubbed_identity.as_ref())
        };
        let (started_at, was_urgent) = (Instant::now(), is_urgent());
        if !replicator.is_bucket_worker() || !was_urgent && started_at < due_at {
            continue;
        }
        let state = replicator.get_applied_state();
        let (identity, was_suspended) = (
            state.get_cluster_identity().copied(),
            state.is_collection_suspended(),
        );
        drop(state);
        let mut result = replicator.run_listing_pass(is_urgent).await;
        let state = replicator.get_applied_state();
        if result.is_ok()
            && was_urgent
            && !was_suspended
            && state.get_cluster_identity() == identity.as_ref()
        {
            result = replicator.mark_all_objects_checked(&state).await;
        }
        drop(state);
        due_at = Instant::now() + interval;
        match result {
            Ok(()) if was_urgent => scrubbed_identity = identity,
            Ok(()) => {}
            Err(error) => {
                tracing::warn!("cannot scrub the bucket: {error:#}");
                sleep(
                    (PAUSE_FACTOR * started_at.elapsed())
                        .max(MIN_PAUSE)
                        .min(interval),
                )
                .await;
            }
        }
    }
}

pub(super) async fn verify_periodically(replicator: Replicator) {
    let mut cursor = None;
    while replicator.0.bucket.config.scrub_rate.as_u64() > 0 {
        replicator.wait_for_state(is_bucket_in_use).await;
        sleep(replicator.0.config.audit_interval.max(MIN_INTERVAL)).await;
        // From a fixed start, frequent restarts would keep the last objects from ever being read.
        let state = replicator.get_applied_state();
        let start = replicator.run_blocking(move |_| choose_position(state.get_bucket()));
        let cursor = cursor.get_or_insert(start.await);
        while replicator.is_bucket_worker() {
            let next = replicator.verify_next_object(*cursor).await;
            *cursor = next.unwrap_or_default();
            if next.is_none() {
                break;
            }
        }
    }
}
