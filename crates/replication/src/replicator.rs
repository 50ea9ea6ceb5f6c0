//! The state that an origin's publishing handlers and background tasks share.

use std::{
    io,
    sync::{Arc, OnceLock},
    time::Duration,
};

use futures::{FutureExt, future::BoxFuture};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use splitkey_catalog::{Catalog, ClusterView, catch_async_read_error};
use splitkey_link::{Credentials, Endpoint, rpc};
use splitkey_store::{BlobRef, BlobStore};
use tokio::{
    sync::{Notify, Semaphore, watch},
    time::sleep,
};
use tokio_util::sync::CancellationToken;

use super::{
    BucketStore, PublishingConfig, Uplink,
    admin::CommitQueue,
    audit, bucket, clock,
    copies::MAX_EXAMINATION_COUNT,
    disk_probe::DiskProbe,
    exchange::Exchange,
    expiry,
    free_space::FreeSpace,
    inventory::Inventory,
    metrics, page_scrub, peer_holds,
    peer_source::PeerSource,
    progress::{self, RepairProgress},
    pull::MAX_BULK_TRANSFERS,
    repair, scrub, takedown_deletion, unconfirmed_blobs, voter_check,
};

pub(super) const PROBE_DELAY: Duration = Duration::from_millis(20);
/// Leaves time for the repair of a page.
const TASK_RESTART_DELAY: Duration = Duration::from_secs(5);

#[derive(Clone)]
pub struct Replicator(pub(super) Arc<ReplicatorState>);

pub(super) struct ReplicatorState {
    pub name: String,
    pub config: PublishingConfig,
    pub store: BlobStore,
    pub bucket: BucketStore,
    pub uplink: OnceLock<Arc<dyn Uplink>>,
    pub catalog: Catalog,
    pub commit_queue: CommitQueue,
    pub recent_checks: crate::admin::RecentChecks,
    pub inventory: Inventory,
    pub local_takedowns: takedown_deletion::LocalTakedowns,
    pub disk_probe: DiskProbe,
    pub stopwatch: Mutex<splitkey_catalog::state::Stopwatch>,
    pub exchange: Arc<Exchange>,
    pub free_space: Arc<FreeSpace>,
    /// The blobs that the last round of repair could not fetch.
    pub unrepaired_blobs: Mutex<Vec<BlobRef>>,
    /// The node ID of each member whose disk an operator has declared lost, and the ID of that request,
    /// until the member answers again.
    pub lost_incarnations: Mutex<FxHashMap<String, (u64, Option<rpc::RequestId>)>>,
    pub progress: RepairProgress,
    /// The latest generation of which this origin was found to have all blobs that others have.
    pub complete_generation: watch::Sender<u64>,
    /// Signals that `inventory` has new missing blobs.
    pub repair_signal: Notify,
    pub control_client: rpc::Client,
    /// Store requests wait for packs, so they must not be able to use up the streams of packs.
    pub store_client: rpc::Client,
    pub pack_client: rpc::Client,
    pub bulk_permits: Semaphore,
    pub examination_permits: Arc<Semaphore>,
    /// By the name of a credential.
    pub client_permits: Mutex<FxHashMap<Arc<str>, Arc<Semaphore>>>,
    /// For checks of copies, by the name of a credential.
    pub check_permits: Mutex<FxHashMap<Arc<str>, Arc<Semaphore>>>,
    /// Blobs being pulled. The token is cancelled when the transfer ends.
    pub transfers: Mutex<FxHashMap<BlobRef, CancellationToken>>,
    /// Ends the background tasks.
    pub stop_signal: CancellationToken,
    pub runtime: tokio::runtime::Handle,
}

type TaskFactory = fn(&Replicator) -> Vec<BoxFuture<'static, ()>>;

impl Replicator {
    /// Starts repair, garbage collection and expiry on the current runtime.
    pub fn start(
        config: PublishingConfig,
        name: String,
        credentials: &Credentials,
        store: BlobStore,
        mut bucket: BucketStore,
        catalog: Catalog,
    ) -> Self {
        let cache = bucket.cache.take();
        metrics::register_metrics();
        let free_space = Arc::new(FreeSpace::new(store.clone(), config.min_free_space));
        let replicator = Self(Arc::new(ReplicatorState {
            exchange: Exchange::new(&name, credentials, store.clone(), free_space.clone()),
            free_space,
            name,
            config,
            commit_queue: CommitQueue::default(),
            recent_checks: Default::default(),
            disk_probe: DiskProbe::new(store.clone()),
            local_takedowns: Default::default(),
            stopwatch: Mutex::default(),
            client_permits: Mutex::default(),
            check_permits: Mutex::default(),
            inventory: Inventory::new(store.clone(), catalog.get_blob_index().clone()),
            store,
            bucket,
            uplink: OnceLock::new(),
            catalog,
            control_client: rpc::Client::new(credentials.clone()),
            store_client: rpc::Client::new(credentials.clone()),
            pack_client: rpc::Client::new(credentials.clone()),
            bulk_permits: Semaphore::new(MAX_BULK_TRANSFERS),
            examination_permits: Arc::new(Semaphore::new(MAX_EXAMINATION_COUNT)),
            transfers: Mutex::default(),
            repair_signal: Notify::new(),
            unrepaired_blobs: Mutex::default(),
            lost_incarnations: Mutex::default(),
            stop_signal: CancellationToken::new(),
            progress: RepairProgress::default(),
            complete_generation: watch::Sender::new(0),
            runtime: tokio::runtime::Handle::current(),
        }));
        (replicator.0.store).attach_remote_source(PeerSource::new(replicator.clone()), cache);
        let checker = replicator.clone();
        replicator.0.catalog.set_blob_check(move |request| {
            voter_check::check_voters(checker.clone(), request).boxed()
        });
        let prepare_task = |create_tasks: TaskFactory, index| {
            let task = replicator.clone().run_task(create_tasks, index);
            (replicator.0.stop_signal.clone())
                .run_until_cancelled_owned(task)
                .map(drop)
        };
        for index in 0..replicator.create_tasks().len() {
            splitkey_link::spawn_supervised(prepare_task(Self::create_tasks, index));
        }
        for index in 0..replicator.create_periodic_tasks().len() {
            splitkey_link::spawn_periodic(prepare_task(Self::create_periodic_tasks, index));
        }
        replicator
    }

    /// These use disks only on other threads, as [`splitkey_link::spawn_periodic`] requires.
    fn create_periodic_tasks(&self) -> Vec<BoxFuture<'static, ()>> {
        vec![
            peer_holds::send_holds_periodically(self.clone()).boxed(),
            takedown_deletion::delete_taken_down_blobs(self.clone()).boxed(),
            progress::find_paths_periodically(self.clone()).boxed(),
            unconfirmed_blobs::confirm_periodically(self.clone()).boxed(),
            self.0.disk_probe.clone().probe_periodically().boxed(),
        ]
    }

    fn create_tasks(&self) -> Vec<BoxFuture<'static, ()>> {
        let tasks = [
            repair::repair_missing_blobs(self.clone()).boxed(),
            repair::repair_reported_blobs(self.clone()).boxed(),
            scrub::recheck_damage_periodically(self.clone()).boxed(),
            audit::audit_periodically(self.clone()).boxed(),
            scrub::scrub_periodically(self.clone()).boxed(),
            page_scrub::scrub_pages_periodically(self.clone()).boxed(),
            expiry::expire_periodically(self.clone()).boxed(),
            clock::run_stopwatch(self.clone()).boxed(),
        ];
        tasks.into_iter().chain(bucket::list_tasks(self)).collect()
    }

    /// Starts task `index` of `create_tasks` again whenever it meets an unreadable page of the catalog.
    async fn run_task(self, create_tasks: TaskFactory, index: usize) {
        while let Err(error) = catch_async_read_error(create_tasks(&self).swap_remove(index)).await
        {
            tracing::warn!("restarting a background task: {error}");
            sleep(TASK_RESTART_DELAY).await;
        }
    }

    /// Fails while this origin's disk completes no write, or its blob store is detached.
    pub fn check_disk(&self) -> io::Result<()> {
        self.0.disk_probe.check_store()
    }

    /// Ends the background tasks, and then calls [`BlobStore::hand_over`].
    pub async fn hand_over(&self) -> io::Result<()> {
        self.0.stop_signal.cancel();
        self.run_blocking(|inner| inner.store.hand_over()).await
    }

    pub(super) async fn run_blocking<T: Send + 'static>(
        &self,
        function: impl FnOnce(&ReplicatorState) -> T + Send + 'static,
    ) -> T {
        let inner = self.0.clone();
        match self
            .0
            .runtime
            .spawn_blocking(move || function(&inner))
            .await
        {
            Ok(value) => value,
            Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
            // The runtime is shutting down.
            Err(_) => std::future::pending().await,
        }
    }

    pub(super) fn get_cluster_view(&self) -> ClusterView {
        self.0.catalog.subscribe_cluster().borrow().clone()
    }

    pub(super) fn list_peers(&self) -> Vec<Endpoint> {
        let members = self.get_cluster_view().members.into_iter();
        let endpoints = members.map(|member| member.endpoint);
        endpoints.filter(|peer| peer.name != self.0.name).collect()
    }

    pub(super) async fn find_missing(&self, blobs: Vec<BlobRef>) -> Vec<BlobRef> {
        self.run_blocking(|inner| inner.inventory.find_missing(blobs))
            .await
    }

    /// Gives up on `operation` once `origin` is paused or cut off. The connection's keep-alive would
    /// take seconds longer, because it must not fail under bulk transfers.
    pub(super) async fn run_unless_silent<T>(
        &self,
        origin: &Endpoint,
        operation: impl Future<Output = T>,
    ) -> io::Result<T> {
        let silence = async {
            // Most operations end before a probe is worth starting.
            sleep(PROBE_DELAY).await;
            self.0.catalog.wait_until_silent(origin).await
        };
        tokio::select! {
            output = operation => Ok(output),
            () = silence, if origin.name != self.0.name => {
                Err(io::Error::other(format!("{} stopped responding", origin.name)))
            }
        }
    }
}
