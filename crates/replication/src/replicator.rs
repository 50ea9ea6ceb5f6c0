//! Copies blobs between origins. An origin always pulls what it lacks, so uploads, repair and the
//! catch-up of a new origin share one path.

use std::{
    collections::hash_map::Entry,
    io::{self, Write},
    sync::{Arc, LazyLock},
    time::Duration,
};

use anyhow::{bail, ensure};
use axum::{body::Body, extract::State, routing::post};
use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use prometheus::{IntCounter, register_int_counter};
use rustc_hash::{FxHashMap, FxHashSet};
use splitkey_admin_api::{
    pack,
    publishing::{FindAbsent, is_segmented},
};
use splitkey_catalog::{Catalog, ClusterView, DeclareLost};
use splitkey_link::{
    Credentials, Endpoint,
    rpc::{self, Postcard, Routes},
};
use splitkey_store::{BlobRef, BlobStore};
use tokio::{
    sync::{Notify, OwnedSemaphorePermit, Semaphore, watch},
    time::sleep,
};
use tokio_util::sync::{CancellationToken, DropGuard};

use super::{
    PublishingConfig,
    admin::{CommitQueue, RequestError},
    audit,
    clock::{self, SavedClock},
    disk_probe::DiskProbe,
    exchange::Exchange,
    expiry,
    free_space::FreeSpace,
    inventory::Inventory,
    peer_api::{ExamineStore, GetClocks, PACK_ROUTE, ReportMissing, ReportMissingPart, StoreBlobs},
    progress::{self, RepairProgress},
    repair, scrub, takedown_deletion, unconfirmed_blobs, voter_check,
};

/// Packs that an origin pulls at once for publishes and background repair.
const MAX_BULK_TRANSFERS: usize = 8;
/// Uploads and downloads of one credential, each of which has a thread. A publish has up to 32.
const MAX_CLIENT_TRANSFERS: usize = 1024;
/// A transfer that could not write lasts this much longer, so that requests do not repeat it at once.
const WRITE_RETRY_DELAY: Duration = Duration::from_secs(1);
const PROBE_DELAY: Duration = Duration::from_millis(20);

pub(super) static SENT_BYTES: LazyLock<IntCounter> = LazyLock::new(|| {
    register_int_counter!(
        "splitkey_origin_replication_bytes_total",
        "Blob bytes sent to other origins"
    )
    .expect("the metric is registered once")
});

#[derive(Clone)]
pub struct Replicator(pub(super) Arc<ReplicatorState>);

pub(super) struct ReplicatorState {
    pub name: String,
    pub config: PublishingConfig,
    pub store: BlobStore,
    pub catalog: Catalog,
    pub commit_queue: CommitQueue,
    pub inventory: Inventory,
    pub disk_probe: DiskProbe,
    pub steady_clock: SavedClock,
    pub exchange: Arc<Exchange>,
    pub free_space: Arc<FreeSpace>,
    /// The blobs that the last round of repair could not fetch.
    pub lost_blobs: Mutex<Vec<BlobRef>>,
    /// The node ID of each member whose disk an operator has declared lost, and the ID of that request,
    /// until the member answers again.
    pub lost_incarnations: Mutex<FxHashMap<String, (u64, Option<rpc::RequestId>)>>,
    pub progress: RepairProgress,
    /// The latest generation of which this origin was found to have all blobs that others have.
    pub complete_generation: watch::Sender<u64>,
    /// Signals that `inventory` has new missing blobs.
    pub repair_signal: Notify,
    /// Signals that a round of repair has set `lost_blobs`.
    pub announcement_signal: Notify,
    pub control_client: rpc::Client,
    /// Store requests wait for packs, so they must not be able to use up the streams of packs.
    store_client: rpc::Client,
    pack_client: rpc::Client,
    bulk_permits: Semaphore,
    /// By the name of a credential.
    client_permits: Mutex<FxHashMap<Arc<str>, Arc<Semaphore>>>,
    /// Blobs being pulled. The token is cancelled when the transfer ends.
    transfers: Mutex<FxHashMap<BlobRef, CancellationToken>>,
    /// Ends the background tasks.
    stop_signal: CancellationToken,
    runtime: tokio::runtime::Handle,
}

/// Removes its entries from `transfers` however its task ends, or later fetches would wait for ever.
struct Transfer {
    replicator: Replicator,
    blobs: Vec<BlobRef>,
    _end_guard: DropGuard,
}

impl Drop for Transfer {
    fn drop(&mut self) {
        let mut transfers = self.replicator.0.transfers.lock();
        for blob in &self.blobs {
            transfers.remove(blob);
        }
    }
}

impl Replicator {
    /// Starts repair, garbage collection and expiry on the current runtime.
    pub fn start(
        config: PublishingConfig,
        name: String,
        credentials: &Credentials,
        store: BlobStore,
        catalog: Catalog,
    ) -> Self {
        LazyLock::force(&SENT_BYTES);
        let free_space = Arc::new(FreeSpace::new(store.clone(), config.min_free_space));
        let replicator = Self(Arc::new(ReplicatorState {
            exchange: Exchange::new(&name, credentials, store.clone(), free_space.clone()),
            free_space,
            name,
            config,
            commit_queue: CommitQueue::default(),
            disk_probe: DiskProbe::new(store.clone()),
            steady_clock: SavedClock::load(store.get_directory()),
            client_permits: Mutex::default(),
            inventory: Inventory::new(store.clone()),
            store,
            catalog,
            control_client: rpc::Client::new(credentials.clone()),
            store_client: rpc::Client::new(credentials.clone()),
            pack_client: rpc::Client::new(credentials.clone()),
            bulk_permits: Semaphore::new(MAX_BULK_TRANSFERS),
            transfers: Mutex::default(),
            repair_signal: Notify::new(),
            announcement_signal: Notify::new(),
            lost_blobs: Mutex::default(),
            lost_incarnations: Mutex::default(),
            stop_signal: CancellationToken::new(),
            progress: RepairProgress::default(),
            complete_generation: watch::Sender::new(0),
            runtime: tokio::runtime::Handle::current(),
        }));
        let checker = replicator.clone();
        replicator.0.catalog.set_blob_check(move |request| {
            voter_check::check_voters(checker.clone(), request).boxed()
        });
        for task in [
            repair::repair_missing_blobs(replicator.clone()).boxed(),
            repair::repair_reported_blobs(replicator.clone()).boxed(),
            repair::announce_unrepaired_blobs(replicator.clone()).boxed(),
            scrub::recheck_damage_periodically(replicator.clone()).boxed(),
            audit::audit_periodically(replicator.clone()).boxed(),
            takedown_deletion::delete_taken_down_blobs(replicator.clone()).boxed(),
            scrub::scrub_periodically(replicator.clone()).boxed(),
            expiry::expire_periodically(replicator.clone()).boxed(),
            progress::find_paths_periodically(replicator.clone()).boxed(),
            unconfirmed_blobs::confirm_periodically(replicator.clone()).boxed(),
            replicator.0.disk_probe.clone().probe_periodically().boxed(),
            clock::save_periodically(replicator.clone()).boxed(),
        ] {
            let stop_signal = replicator.0.stop_signal.clone();
            splitkey_link::spawn_supervised(stop_signal.run_until_cancelled_owned(task).map(drop));
        }
        replicator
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

    /// Fetches `blob` from another origin if it is missing or corrupt here. It never queues behind
    /// bulk transfers of other blobs.
    pub(super) async fn ensure_blob(&self, blob: BlobRef) -> anyhow::Result<()> {
        // The first transfer may be another caller's, begun before any peer held the blob.
        for _ in 0..2 {
            if self
                .run_blocking(move |inner| inner.store.contains(blob))
                .await
            {
                return Ok(());
            }
            self.fetch_once(vec![blob], true).await;
        }
        let is_stored = self
            .run_blocking(move |inner| inner.store.contains(blob))
            .await;
        ensure!(is_stored, "no reachable origin holds blob {}", blob.hash);
        Ok(())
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

    /// Pulls those of `blobs` that this origin lacks, and returns the ones that it still lacks.
    pub(super) async fn store_locally(&self, blobs: Vec<BlobRef>) -> Vec<BlobRef> {
        self.store_with_progress(blobs, None).await
    }

    /// Like [`Self::store_locally`], and records each transfer in `progress`.
    pub(super) async fn store_with_progress(
        &self,
        blobs: Vec<BlobRef>,
        progress: Option<&RepairProgress>,
    ) -> Vec<BlobRef> {
        let missing = self.find_missing(blobs).await;
        let packs = Vec::from_iter(
            pack::split_into_packs(&missing, |blob| *blob)
                .into_iter()
                .map(<[_]>::to_vec),
        );
        let results = futures::stream::iter(packs).map(|blobs| async move {
            // The pull of a larger blob can last as long as its upload. It needs no permit, because it
            // has only one descriptor, and the exchange limits the segments in transit.
            let _permit = match blobs[0].size {
                ..=pack::MAX_PACK_SIZE => Some(self.0.bulk_permits.acquire().await),
                _ => None,
            };
            let has_joined_transfer = self.fetch_once(blobs.clone(), false).await;
            let mut failed = self.find_missing(blobs.clone()).await;
            // Another caller's transfer may have queried the peers before one of them held the blobs.
            if has_joined_transfer && !failed.is_empty() {
                self.fetch_once(failed.clone(), false).await;
                failed = self.find_missing(failed).await;
            }
            progress.inspect(|progress| progress.record_transfer(&blobs, &failed));
            failed
        });
        // Half of the permits, so that a publish never waits for the whole of a catch-up.
        results
            .buffer_unordered(MAX_BULK_TRANSFERS / 2)
            .concat()
            .await
    }

    /// Returns once `blobs` are durable on a majority of the voters of `view`. The other origins
    /// continue in the background. The blobs must already be reserved in the log.
    pub(super) async fn store_on_majority(
        &self,
        view: &ClusterView,
        blobs: Arc<[BlobRef]>,
    ) -> Result<(), RequestError> {
        if blobs.is_empty() {
            return Ok(());
        }
        let list_members = |is_voter| {
            let members = view.members.iter();
            members
                .filter(move |member| member.is_voter == is_voter)
                .map(|member| member.endpoint.clone())
        };
        let mut requests = FuturesUnordered::from_iter(list_members(true).map(|voter| {
            let name = voter.name.clone();
            let request = self.clone().store_on_member(voter, blobs.clone());
            tokio::spawn(request.map(|result| (name, result)))
        }));
        let (segmented, packed): (Vec<_>, Vec<_>) = blobs.iter().copied().partition(is_segmented);
        self.start_storing_on(list_members(false), segmented.into());
        let (mut holders, mut failures) = (Vec::new(), Vec::new());
        while let Some(reply) = requests.next().await {
            match reply.map_err(RequestError::from_transient)? {
                (name, Ok(())) => holders.push(name),
                (name, Err(error)) => failures.push(format!("{name}: {error:#}")),
            }
            if view.is_quorum(|name| holders.iter().any(|holder| holder == name)) {
                // Learners pull packs only now, and so spread them over several sources.
                self.start_storing_on(list_members(false), packed.into());
                return Ok(());
            }
        }
        Err(RequestError::Unavailable(format!(
            "cannot store the blobs on a majority of the voters ({})",
            failures.join("; ")
        )))
    }

    /// Has `members` pull `blobs` in the background.
    pub(super) fn start_storing_on(
        &self,
        members: impl IntoIterator<Item = Endpoint>,
        blobs: Arc<[BlobRef]>,
    ) {
        for member in members.into_iter().filter(|_| !blobs.is_empty()) {
            let request = self.clone().store_on_member(member, blobs.clone());
            self.0.runtime.spawn(request);
        }
    }

    /// Returns once every origin has stored `blobs`, has failed to, or has stopped responding.
    pub(super) async fn store_on_all(&self, blobs: Arc<[BlobRef]>) {
        let view = self.get_cluster_view();
        let members = view.members.iter().map(|member| &member.endpoint);
        let responsive = members.filter(|member| !self.0.catalog.is_silent(&member.name));
        let requests = responsive.map(|member| async {
            let request = self.clone().store_on_member(member.clone(), blobs.clone());
            // The barrier's probes cover a silence that began before this request.
            let barrier_silence = async {
                while !self.0.catalog.is_silent(&member.name) {
                    sleep(PROBE_DELAY).await;
                }
            };
            tokio::select! {
                _ = self.run_unless_silent(member, request) => {}
                () = barrier_silence => {}
            }
        });
        futures::future::join_all(requests).await;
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

    pub(super) async fn find_missing_at_peer(
        &self,
        peer: &Endpoint,
        blobs: &[BlobRef],
        should_repair: bool,
    ) -> Option<Vec<BlobRef>> {
        let request = FindAbsent {
            blobs: blobs.into(),
            should_repair,
        };
        let reply = request.send_to(&self.0.control_client, peer);
        self.run_unless_silent(peer, reply).await.ok()?
    }

    /// The pack ends with an error if `peer` falls silent and no more of it arrives.
    async fn request_pack(&self, peer: &Endpoint, blobs: &[BlobRef]) -> anyhow::Result<Body> {
        let request = pack::request_body(&self.0.pack_client, peer, PACK_ROUTE, blobs);
        let chunks = self
            .run_unless_silent(peer, request)
            .await??
            .into_data_stream();
        let source = (self.clone(), peer.clone(), chunks);
        let chunks = futures::stream::try_unfold(source, |(replicator, peer, mut chunks)| async {
            let chunk = replicator.run_unless_silent(&peer, chunks.next()).await?;
            let chunk = chunk.transpose().map_err(io::Error::other)?;
            io::Result::Ok(chunk.map(|chunk| (chunk, (replicator, peer, chunks))))
        });
        Ok(Body::from_stream(chunks))
    }

    async fn store_on_member(self, member: Endpoint, blobs: Arc<[BlobRef]>) -> anyhow::Result<()> {
        let missing = if member.name == self.0.name {
            self.0
                .disk_probe
                .run_unless_stalled(self.store_locally(blobs.to_vec()))
                .await?
        } else {
            self.0
                .store_client
                .invoke(StoreBlobs, &member, &blobs.to_vec())
                .await?
        };
        match missing.first() {
            Some(blob) => bail!(
                "cannot fetch {} blobs, such as {}, or has no disk space for them",
                missing.len(),
                blob.hash
            ),
            None => Ok(()),
        }
    }

    pub(super) fn is_fetching(&self, blob: BlobRef) -> bool {
        self.0.transfers.lock().contains_key(&blob)
    }

    /// Waits for one attempt to pull each of `blobs`, sharing attempts in progress. Returns whether
    /// it shared one.
    async fn fetch_once(&self, mut blobs: Vec<BlobRef>, is_urgent: bool) -> bool {
        let own_token = CancellationToken::new();
        let mut tokens = vec![own_token.clone()];
        {
            let mut transfers = self.0.transfers.lock();
            blobs.retain(|blob| match transfers.entry(*blob) {
                Entry::Occupied(transfer) => {
                    tokens.push(transfer.get().clone());
                    false
                }
                Entry::Vacant(transfer) => {
                    transfer.insert(own_token.clone());
                    true
                }
            });
        }
        let transfer = Transfer {
            replicator: self.clone(),
            blobs,
            _end_guard: own_token.drop_guard(),
        };
        self.0.runtime.spawn(async move {
            let Transfer {
                replicator, blobs, ..
            } = &transfer;
            let pull = replicator.pull_from_peers(blobs.clone(), is_urgent);
            replicator.0.stop_signal.run_until_cancelled(pull).await;
        });
        for token in &tokens {
            token.cancelled().await;
        }
        tokens.len() > 1
    }

    async fn pull_from_peers(&self, blobs: Vec<BlobRef>, is_urgent: bool) {
        let missing = self.find_missing(blobs).await;
        let (segmented, packed): (Vec<_>, _) = missing.into_iter().partition(is_segmented);
        let pull_segments = async {
            if segmented.is_empty() {
                return;
            }
            let (exchange, peers) = (&self.0.exchange, self.list_peers());
            let wait_until_silent = |peer| self.0.catalog.wait_until_silent(peer);
            if let Err(error) = exchange
                .download_blobs(&segmented, &peers, is_urgent, wait_until_silent)
                .await
            {
                tracing::warn!("cannot store blobs: {error}");
                sleep(WRITE_RETRY_DELAY).await;
            }
        };
        tokio::join!(pull_segments, self.pull_packs(packed));
    }

    /// Asks all peers at once and pulls in the order of their replies, so that a dead or distant
    /// peer costs no time while another one holds the blobs.
    async fn pull_packs(&self, mut missing: Vec<BlobRef>) {
        let requested = &missing.clone();
        let mut replies =
            FuturesUnordered::from_iter(self.list_peers().into_iter().map(|peer| async move {
                let missing_at_peer = self.find_missing_at_peer(&peer, requested, false).await?;
                Some((peer, FxHashSet::from_iter(missing_at_peer)))
            }));
        while !missing.is_empty()
            && let Some(reply) = replies.next().await
        {
            let Some((peer, missing_at_peer)) = reply else {
                continue;
            };
            let available = Vec::from_iter(
                missing
                    .iter()
                    .copied()
                    .filter(|blob| !missing_at_peer.contains(blob)),
            );
            if available.is_empty() {
                continue;
            }
            let transfer = async {
                let body = self.request_pack(&peer, &available).await?;
                anyhow::Ok(self.receive_pack(body, |_| Ok(())).await?)
            };
            if let Err(error) = transfer.await {
                tracing::warn!(%peer, "cannot copy blobs from a peer: {error:#}");
                if let Some(
                    io::ErrorKind::StorageFull
                    | io::ErrorKind::QuotaExceeded
                    | io::ErrorKind::ReadOnlyFilesystem,
                ) = error.downcast_ref().map(io::Error::kind)
                {
                    return sleep(WRITE_RETRY_DELAY).await;
                }
            }
            missing = self.find_missing(missing).await;
        }
    }

    /// Fails if the credential `name` has [`MAX_CLIENT_TRANSFERS`] in progress.
    pub(super) fn acquire_client_permit(
        &self,
        name: &Arc<str>,
    ) -> Result<OwnedSemaphorePermit, RequestError> {
        let create_permits = || Arc::new(Semaphore::new(MAX_CLIENT_TRANSFERS));
        let permits = self
            .0
            .client_permits
            .lock()
            .entry(name.clone())
            .or_insert_with(create_permits)
            .clone();
        permits.try_acquire_owned().map_err(|_| {
            RequestError::Unavailable(format!(
                "{name} already has {MAX_CLIENT_TRANSFERS} transfers at this origin"
            ))
        })
    }

    /// Stores a pack durably and returns its blobs. After a failure, the complete ones are kept.
    /// `prepare_blobs` runs before any of them is written, and may block.
    pub(super) async fn receive_pack(
        &self,
        body: Body,
        prepare_blobs: impl FnOnce(&[BlobRef]) -> io::Result<()> + Send + 'static,
    ) -> io::Result<Arc<[BlobRef]>> {
        let inner = self.0.clone();
        pack::receive_body(body, move |body| {
            let (blobs, input) = pack::decode_body::<Vec<BlobRef>>(body)?;
            prepare_blobs(&blobs)?;
            pack::store_pack(blobs, input, &inner.store, |size| {
                inner.free_space.reserve_space(size)
            })
            .map(Arc::from)
        })
        .await
    }

    /// The pack ends early at a blob that is missing or corrupt, which the store then reports.
    pub(super) fn send_pack(
        &self,
        blobs: Vec<BlobRef>,
        sent_bytes: Option<&'static IntCounter>,
        permit: Option<OwnedSemaphorePermit>,
    ) -> Body {
        let store = self.0.store.clone();
        let header = blobs.clone();
        let mut buffer = Vec::new();
        let write_content = move |index: usize, output: &mut dyn Write| {
            let (blob, _permit) = (blobs[index], &permit);
            pack::write_stored_blob(&store, blob, &mut buffer, output)?;
            sent_bytes.inspect(|counter| counter.inc_by(blob.size));
            Ok(())
        };
        pack::encode_pack(&header, write_content).0
    }

    /// Routes for the other origins.
    pub(super) fn create_peer_routes(&self) -> Routes {
        let (storer, reporter, part_reporter) = (self.clone(), self.clone(), self.clone());
        let (examiner, loss_recorder, clock_reader) = (self.clone(), self.clone(), self.clone());
        let send = |State(replicator): State<Self>, Postcard(blobs)| async move {
            replicator.send_pack(blobs, Some(&SENT_BYTES), None)
        };
        (self.0.exchange.create_routes())
            .add_rpc(StoreBlobs, async move |_, blobs| {
                let storing = storer
                    .0
                    .disk_probe
                    .run_unless_stalled(storer.store_locally(blobs));
                Ok(storing.await.map_err(RequestError::Storage)?)
            })
            .add_rpc(ReportMissing, async move |_, generation| {
                Ok(voter_check::report_missing(&reporter, generation).await)
            })
            .add_rpc(ReportMissingPart, async move |_, (generation, part)| {
                Ok(voter_check::report_missing_part(&part_reporter, generation, part).await)
            })
            .add_rpc(ExamineStore, async move |_, ()| {
                Ok(voter_check::examine_store(&examiner)
                    .await
                    .map_err(RequestError::Storage)?)
            })
            .add_rpc_with_id(DeclareLost, async move |_, id, name| {
                let mut members = loss_recorder.get_cluster_view().members.into_iter();
                if let Some(member) = members.find(|member| member.endpoint.name == name) {
                    loss_recorder
                        .0
                        .lost_incarnations
                        .lock()
                        .insert(name, (member.node_id, id));
                }
                Ok(())
            })
            .add_rpc(GetClocks, async move |_, ()| Ok(clock_reader.read_clocks()))
            .add_route(PACK_ROUTE, post(send).with_state(self.clone()))
    }
}
