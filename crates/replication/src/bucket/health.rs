//! Follows whether this origin can read objects from the site's bucket.

use std::{sync::atomic::Ordering::Relaxed, time::Duration};

use rand::seq::SliceRandom;
use splitkey_bucket::{Bucket, BucketError, samples::choose_samples};
use splitkey_catalog::state::{ObjectId, ObjectName, StorePhase};
use splitkey_link::wait_for_tick;
use splitkey_store::SourceRole;

use super::marker::{MarkerCheck, is_bucket_in_use};
use crate::Replicator;

const TICK_INTERVAL: Duration = Duration::from_millis(250);

impl Replicator {
    pub(super) async fn choose_samples(&self) -> Vec<ObjectName> {
        let state = self.get_applied_state();
        (self.run_blocking(move |_| choose_samples(state.get_bucket()))).await
    }

    /// Succeeds if the bucket serves objects, as some other one than `excluded` shows. The marker stands in only
    /// where there is none, because it may be on a server that works while all objects fail.
    pub(super) async fn probe_bucket(&self, excluded: Option<ObjectId>) -> anyhow::Result<()> {
        let (bucket, mut samples) = (self.0.bucket.get_bucket()?, self.choose_samples().await);
        samples.retain(|object| Some(object.id) != excluded);
        samples.shuffle(&mut rand::rng());
        let is_examined = |object: &ObjectName| self.0.bucket.examinations.contains(object.id);
        if let Some(object) = samples.into_iter().min_by_key(is_examined) {
            match bucket.probe_object(object, 0).await {
                // Status 404 is an answer if it comes from the site's bucket.
                Err(BucketError::Damaged(_)) => {}
                result => return Ok(result?),
            }
        }
        self.check_marker(&self.get_applied_state()).await?;
        bucket.record_success();
        Ok(())
    }

    /// Returns why this origin cannot use the bucket.
    pub(super) fn describe_bucket_problem(&self) -> Option<String> {
        let store = &self.0.bucket;
        let refutation = store.replica_check.check_not_refuted().err();
        let check = store.marker_check.lock().clone();
        let is_failing = match store.get_source_role() {
            SourceRole::Fallback => false,
            SourceRole::Primary => check.as_ref().is_some_and(MarkerCheck::has_lasting_error),
            SourceRole::FailingPrimary => true,
        };
        let describe_failure = || {
            (check.and_then(|check| check.error))
                .unwrap_or_else(|| "the bucket does not answer requests for objects".into())
        };
        (refutation.map(|error| error.to_string())).or_else(|| is_failing.then(describe_failure))
    }
}

pub(super) async fn follow_source_role(replicator: Replicator) {
    let store = &replicator.0.bucket;
    loop {
        replicator.wait_for_state(is_bucket_in_use).await;
        store.is_in_use.store(true, Relaxed);
        while let phase = replicator.get_applied_state().get_store_phase()
            && phase != StorePhase::Local
        {
            (store.is_only_store).store(phase == StorePhase::Bucket, Relaxed);
            let is_failing = store.bucket.as_ref().is_none_or(Bucket::is_failing)
                || store.replica_check.is_outvoted();
            store.is_failing.store(is_failing, Relaxed);
            wait_for_tick(TICK_INTERVAL).await;
        }
        store.is_only_store.store(false, Relaxed);
        store.is_in_use.store(false, Relaxed);
    }
}

pub(super) async fn probe_periodically(replicator: Replicator) {
    loop {
        replicator.wait_for_state(is_bucket_in_use).await;
        if (replicator.0.bucket.bucket.as_ref()).is_some_and(Bucket::needs_probe) {
            let _ = replicator.probe_bucket(None).await;
        }
        wait_for_tick(TICK_INTERVAL).await;
    }
}
