//! An origin's use of a bucket as the durable store of blobs (journal/bucket.md).

mod collection;
mod config;
mod damage;
mod delegation;
mod health;
mod local_copies;
mod marker;
mod moves;
mod owners;
mod reads;
mod replicas;
mod report;
mod routes;
mod scrub;
mod unchecked_objects;
mod upload_memory;
mod uploads;
mod writer;

use std::{
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use anyhow::Context;
use bytesize::ByteSize;
use futures::{FutureExt, future::BoxFuture};
use parking_lot::Mutex;
use splitkey_admin_api::bucket::MoveProgress;
use splitkey_bucket::Bucket;
use splitkey_catalog::{
    CatalogState, Command,
    state::{BucketCommand, ExtensionCommand},
};
use splitkey_store::{SegmentCache, SourceRole};

pub use self::config::StoreConfig;
use self::{
    damage::Examinations, marker::MarkerCheck, owners::Owners, replicas::ReplicaCheck,
    unchecked_objects::UncheckedObjects, uploads::Uploads, writer::OpenEpochs,
};
use super::{Replicator, admin::RequestError};

const STATE_CHECK_INTERVAL: Duration = Duration::from_millis(500);

/// What an origin has of the bucket, which is nothing without `store.url`.
pub struct BucketStore {
    config: StoreConfig,
    bucket: Option<Bucket>,
    /// Until the blob store takes it.
    pub(super) cache: Option<SegmentCache>,
    /// These three follow the catalog and the bucket with a short delay, and cost a read no lock.
    is_in_use: AtomicBool,
    is_only_store: AtomicBool,
    is_failing: AtomicBool,
    marker_check: Mutex<Option<MarkerCheck>>,
    replica_check: ReplicaCheck,
    examinations: Examinations,
    unchecked_objects: UncheckedObjects,
    owners: Owners,
    uploads: Uploads,
    open_epochs: OpenEpochs,
    collection: collection::Collection,
    delegation: delegation::Delegation,
    move_progress: Mutex<Option<MoveProgress>>,
}

impl BucketStore {
    pub fn open(
        config: &StoreConfig,
        data_directory: &Path,
        region: Option<String>,
        min_free_space: ByteSize,
    ) -> anyhow::Result<Self> {
        splitkey_bucket::register_metrics();
        let bucket = config.open_bucket()?;
        let cache = bucket.is_some().then(|| {
            let disks = config.list_cache_disks(data_directory, min_free_space);
            let (cache, errors) = SegmentCache::open(&disks);
            for error in errors {
                tracing::error!("cannot use a cache disk: {error}");
            }
            cache
        });
        Ok(Self {
            config: config.clone(),
            bucket,
            cache,
            is_in_use: false.into(),
            is_only_store: false.into(),
            is_failing: false.into(),
            marker_check: Mutex::default(),
            replica_check: ReplicaCheck::default(),
            examinations: Examinations::default(),
            unchecked_objects: UncheckedObjects::default(),
            owners: Owners::new(region),
            uploads: Uploads::default(),
            open_epochs: OpenEpochs::default(),
            collection: Default::default(),
            delegation: Default::default(),
            move_progress: Mutex::default(),
        })
    }

    pub(super) fn get_source_role(&self) -> SourceRole {
        match (self.is_in_use.load(Relaxed), self.is_failing.load(Relaxed)) {
            (false, _) => SourceRole::Fallback,
            (true, false) => SourceRole::Primary,
            (true, true) => SourceRole::FailingPrimary,
        }
    }

    pub(super) fn is_only_store(&self) -> bool {
        self.is_only_store.load(Relaxed)
    }

    fn get_bucket(&self) -> anyhow::Result<&Bucket> {
        (self.bucket.as_ref()).context("this origin's configuration has no `store.url`")
    }
}

pub(super) fn list_tasks(replicator: &Replicator) -> Vec<BoxFuture<'static, ()>> {
    vec![
        health::follow_source_role(replicator.clone()).boxed(),
        health::probe_periodically(replicator.clone()).boxed(),
        marker::check_marker_periodically(replicator.clone()).boxed(),
        delegation::delegate_periodically(replicator.clone()).boxed(),
        collection::purge_periodically(replicator.clone()).boxed(),
        collection::collect_periodically(replicator.clone()).boxed(),
        collection::sweep_periodically(replicator.clone()).boxed(),
        scrub::scrub_periodically(replicator.clone()).boxed(),
        scrub::verify_periodically(replicator.clone()).boxed(),
        damage::recheck_periodically(replicator.clone()).boxed(),
        moves::run_moves(replicator.clone()).boxed(),
        report::update_metrics_periodically(replicator.clone()).boxed(),
    ]
}

impl Replicator {
    /// The state is at least as new as that of any barrier that has ended.
    pub(super) fn get_applied_state(&self) -> Arc<CatalogState> {
        self.0.catalog.subscribe().borrow().clone()
    }

    /// Returns once the state satisfies `condition`, which is never if the catalog has stopped. It notices a
    /// new store phase at once, and any other change within [`STATE_CHECK_INTERVAL`].
    async fn wait_for_state(&self, condition: impl Fn(&CatalogState) -> bool) {
        let catalog = &self.0.catalog;
        let (mut states, mut settings) = (catalog.subscribe(), catalog.subscribe_settings());
        while !condition(&states.borrow_and_update()) {
            let wait_for_change = async {
                splitkey_link::wait_for_tick(STATE_CHECK_INTERVAL).await;
                states.changed().await
            };
            tokio::select! {
                Ok(()) = wait_for_change => {}
                Ok(()) = settings.changed() => {}
                else => std::future::pending().await,
            }
        }
    }

    fn is_leader(&self) -> bool {
        self.0.catalog.subscribe_cluster().borrow().leader.as_ref() == Some(&self.0.name)
    }

    /// A rejection is no verdict on a publication, so it counts as transient.
    async fn propose_bucket_command(&self, command: BucketCommand) -> Result<(), RequestError> {
        let outcome = self.0.catalog.propose(wrap_command(command)).await?;
        outcome.map(drop).map_err(RequestError::from_transient)
    }
}

fn wrap_command(command: BucketCommand) -> Command {
    Command::Extension(ExtensionCommand::Bucket(command))
}
