//! Moves a running site's content to the bucket, and back. The leader does the work. A move
//! continues after any restart, which repeats only the reading back.

use std::{collections::BTreeSet, io, sync::Arc, time::Duration};

use anyhow::{Context, bail, ensure};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, future::try_join_all};
use rustc_hash::FxHashSet;
use splitkey_admin_api::{
    bucket::{MoveProgress, StoreKind},
    pack,
    publishing::get_unix_time,
};
use splitkey_bucket::{Bucket, MetadataKey};
use splitkey_catalog::{
    CatalogState, ClusterView,
    state::{
        BucketCommand, Command, FormatVersion, ObjectId, OrderedCommand, StorePhase, StoredObject,
    },
};
use splitkey_link::rpc::RequestId;
use splitkey_store::{BlobRef, BlobStore, Segment, is_small};
use tokio::time::{Instant, sleep, timeout};

use super::{
    damage::{is_object_intact, list_absent_segments},
    marker::MissingMarker,
    wrap_command,
    writer::{ObjectWriter, UploadScope},
};
use crate::{
    Replicator,
    admin::RequestError,
    peer_api::{CheckMarker, HasMarker},
};

pub(super) const MOVE_SUBJECT: &str = "the location of the content";
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// After a failure, a pass waits this many times as long as it took, up to [`CHECK_TIMEOUT`].
const PAUSE_FACTOR: u32 = 10;
const BATCH_CONCURRENCY: usize = 4;
const REQUEST_COUNT: usize = 4;
/// The objects that are read back at once.
const VERIFICATION_CONCURRENCY: usize = 8;
const CHECK_TIMEOUT: Duration = Duration::from_secs(10);
const LOSS_MESSAGE: &str = "the bucket has lost an object that it had just stored, or changed it";

/// An origin has answered that it cannot use the bucket, which an operator must correct.
#[derive(Debug, thiserror::Error)]
#[error("{origin}: {cause}")]
pub(super) struct AccessError {
    origin: String,
    cause: String,
}

/// Returns the verified stream of `segment`, from this origin's disk or from wherever else it is. Blocks.
fn read_encoded_segment(store: &BlobStore, segment: Segment) -> io::Result<Vec<Bytes>> {
    let result: Result<Vec<_>, _> = store.encode_range(segment.blob, segment.range()).collect();
    let fetch = store
        .get_fallback_reader(&result)
        .map(|reader| reader.read_segment(segment));
    match fetch.and_then(futures::executor::block_on) {
        Some(content) => Ok(content.encode().into()),
        None => result.map_err(io::Error::other),
    }
}

fn create_phase_command(state: &CatalogState, phase: StorePhase, marker: u64) -> BucketCommand {
    BucketCommand::SetPhase {
        phase,
        phase_version: state.get_bucket().get_summary().phase_version,
        marker,
        time: get_unix_time(),
    }
}

impl Replicator {
    /// Gives a site that has a `store.url` and has never had a generation its bucket.
    pub(crate) async fn adopt_bucket_if_new(&self) -> Result<(), RequestError> {
        let is_new = |state: &CatalogState| {
            state.generation() == 0 && state.get_bucket().get_summary().marker.is_none()
        };
        if self.0.bucket.bucket.is_some()
            && is_new(&self.get_applied_state())
            && is_new(&*self.0.catalog.read_barrier().await?)
        {
            (self.start_move(StoreKind::Bucket, None).await)
                .map_err(RequestError::from_transient)?;
        }
        Ok(())
    }

    /// Returns a phase version at which the move had started.
    pub(super) async fn start_move(
        &self,
        target: StoreKind,
        id: Option<RequestId>,
    ) -> anyhow::Result<u64> {
        self.0
            .catalog
            .require_format(FormatVersion::SEVENTH)
            .await?;
        let state = self.0.catalog.read_barrier().await?;
        id.map_or(Ok(()), |id| state.check_request_order(id, MOVE_SUBJECT))?;
        // Even a request that changes nothing must end the earlier ones that are still on their way.
        let propose_in_order = async |command: Option<Command>| {
            let subject = MOVE_SUBJECT.into();
            let command = match id {
                Some(id) => Some(
                    OrderedCommand {
                        id,
                        subject,
                        command: command.map(Box::new),
                    }
                    .into(),
                ),
                None => command,
            };
            if let Some(command) = command {
                self.0.catalog.propose(command).await??;
            }
            anyhow::Ok(())
        };
        if target == StoreKind::Bucket {
            self.accept_emptied_bucket(&state).await?;
        }
        if target.get_phases().contains(&state.get_store_phase()) {
            propose_in_order(None).await?;
            return Ok(state.get_bucket().get_summary().phase_version);
        }
        if let (StoreKind::Bucket, Err(error)) = (target, self.0.bucket.get_bucket()) {
            bail!(AccessError {
                origin: self.0.name.clone(),
                cause: error.to_string()
            });
        }
        let marker = match state.get_bucket().get_summary().get_binding_marker() {
            Some(marker) => marker,
            None => {
                let identity = state
                    .get_cluster_identity()
                    .context("the cluster has no identity yet")?;
                // With a fixed name, attempts at two origins could write it to two different buckets.
                let marker = rand::random();
                let bucket = self.0.bucket.get_bucket()?;
                (bucket.write_metadata(MetadataKey::Marker(marker), &[identity.epoch])).await?;
                marker
            }
        };
        if target == StoreKind::Bucket {
            self.check_origins(marker, state.generation() > 0).await?;
        }
        let command = create_phase_command(&state, target.get_phases()[0], marker);
        propose_in_order(Some(super::wrap_command(command))).await?;
        let summary = *self
            .0
            .catalog
            .read_barrier()
            .await?
            .get_bucket()
            .get_summary();
        ensure!(
            target.get_phases().contains(&summary.phase),
            "another move has intervened"
        );
        Ok(summary.phase_version)
    }

    /// Fails unless every other origin finds `marker` absent too. `error` is this origin's.
    pub(super) async fn confirm_marker_loss(
        &self,
        marker: u64,
        error: &anyhow::Error,
    ) -> anyhow::Result<()> {
        for peer in self.list_peers() {
            let request = self.0.control_client.invoke(HasMarker, &peer, &marker);
            let (origin, cause) = match timeout(CHECK_TIMEOUT, request).await {
                Ok(Ok(Ok(false))) => continue,
                Ok(Ok(Ok(true))) => (self.0.name.clone(), format!("{error:#}")),
                Ok(Ok(Err(cause))) => (peer.name, cause),
                Ok(Err(error)) if error.is_unknown_route() => (
                    peer.name,
                    "it must be upgraded to confirm that the bucket is lost".into(),
                ),
                _ => bail!("{} does not answer", peer.name),
            };
            bail!(AccessError { origin, cause });
        }
        Ok(())
    }

    /// Writes the marker to a bucket that has nothing of the site, unless another origin's bucket has it.
    async fn accept_emptied_bucket(&self, state: &CatalogState) -> anyhow::Result<()> {
        // A site on local disks stays bound to its bucket until it has deleted its objects there.
        let may_replace =
            state.get_store_phase() != StorePhase::Local || state.is_collection_suspended();
        if may_replace
            && let Some(marker) = state.get_bucket().get_summary().get_binding_marker()
            && let Err(error) = self.check_marker(state).await
            && error.is::<MissingMarker>()
        {
            self.confirm_marker_loss(marker, &error).await?;
            self.mark_all_objects_unchecked(state).await?;
            self.write_marker(state).await?;
        }
        Ok(())
    }

    /// Fails if an origin cannot read `marker` or, if `needs_all`, does not answer.
    async fn check_origins(&self, marker: u64, needs_all: bool) -> anyhow::Result<()> {
        self.read_marker(marker)
            .await
            .with_context(|| self.0.name.clone())?;
        let peers = self.list_peers();
        let checks = peers.iter().map(|peer| async move {
            match timeout(
                CHECK_TIMEOUT,
                self.0.control_client.invoke(CheckMarker, peer, &marker),
            )
            .await
            {
                Ok(Ok(Some(cause))) => bail!(AccessError {
                    origin: peer.name.clone(),
                    cause
                }),
                Ok(Ok(None)) => Ok(()),
                _ if needs_all => bail!("{} does not answer", peer.name),
                _ => Ok(()),
            }
        });
        try_join_all(checks).await.map(drop)
    }

    /// Like [`Self::record_objects`], for content whose other copies will be deleted and that no publisher
    /// is about to upload again. It reads each object back first.
    pub(super) async fn record_checked_objects(
        &self,
        bucket: &Bucket,
        objects: Vec<StoredObject>,
    ) -> anyhow::Result<()> {
        let checks = Vec::from_iter(objects.iter().map(|object| async move {
            ensure!(is_object_intact(bucket, object).await?, LOSS_MESSAGE);
            Ok(())
        }));
        (futures::stream::iter(checks)
            .buffer_unordered(VERIFICATION_CONCURRENCY)
            .try_collect::<()>())
        .await?;
        Ok(self.record_objects(objects).await?)
    }

    /// Returns the blobs that no origin could read, or fails at the first if `needs_all`.
    pub(super) async fn copy_to_bucket(
        &self,
        blobs: Vec<BlobRef>,
        needs_all: bool,
    ) -> Result<Vec<BlobRef>, RequestError> {
        if blobs.is_empty() {
            return Ok(blobs);
        }
        let (scope, objects, unread) = self.write_copies(blobs, needs_all).await?;
        (self.record_checked_objects(&scope.bucket, objects).await)
            .map_err(RequestError::from_transient)?;
        Ok(unread)
    }

    /// Like [`Self::copy_to_bucket`], but it checks only sizes and leaves the reading to [`Self::verify_move`].
    async fn copy_batch_of_move(&self, blobs: Vec<BlobRef>) -> anyhow::Result<()> {
        let (scope, objects, unread) = self.write_copies(blobs, false).await?;
        let checks = Vec::from_iter(objects.iter().map(|object| async {
            let sizes = scope.bucket.read_part_sizes(object).await?;
            let absent = list_absent_segments(object, |index| sizes[index as usize]);
            ensure!(absent.is_empty(), LOSS_MESSAGE);
            Ok(())
        }));
        (futures::stream::iter(checks)
            .buffer_unordered(4 * REQUEST_COUNT)
            .try_collect::<()>())
        .await?;
        self.record_objects(objects).await?;
        match unread.first() {
            Some(blob) => bail!("no reachable origin holds blob {}", blob.hash),
            None => Ok(()),
        }
    }

    /// Returns the new objects, which must be recorded while the scope is open, and the unread blobs.
    async fn write_copies(
        &self,
        blobs: Vec<BlobRef>,
        needs_all: bool,
    ) -> Result<(Arc<UploadScope>, Vec<StoredObject>, Vec<BlobRef>), RequestError> {
        let (scope, store) = (self.open_upload_scope().await?, self.0.store.clone());
        let mut writer = ObjectWriter::new(scope.clone(), REQUEST_COUNT);
        let copy = pack::spawn_transfer(move || {
            let mut unread = Vec::new();
            for blob in blobs {
                match writer.write_blob(blob, |segment| read_encoded_segment(&store, segment)) {
                    Err(error) if needs_all || writer.has_failed() => return Err(error),
                    result => unread.extend(result.is_err().then_some(blob)),
                }
            }
            Ok((writer.finish()?, unread))
        });
        let (objects, unread) = copy.await??;
        Ok((scope, objects, unread))
    }

    /// Stores on this origin's disk those of `blobs` that the bucket has, if the site is moving back.
    pub(crate) async fn pull_from_bucket(&self, blobs: Vec<BlobRef>) {
        let state = self.get_applied_state();
        if state.get_store_phase() != StorePhase::MovingToLocal {
            return;
        }
        let mut blobs = self.find_missing(blobs).await;
        blobs.retain(|blob| state.get_bucket().has_intact_copy(*blob));
        let absent = FxHashSet::from_iter(blobs.iter().copied());
        if !blobs.is_empty()
            && let Err(error) = self
                .receive_pack(self.send_client_pack(blobs, absent, ()))
                .await
        {
            tracing::warn!("cannot copy blobs from the bucket: {error}");
        }
    }

    /// Returns the lifted blobs that the bucket lacks, except those that no origin holds. A takedown
    /// deletes a copy only after its last response, and only at the origins that run.
    async fn list_held_lifted_blobs(
        &self,
        state: Arc<CatalogState>,
    ) -> Result<FxHashSet<BlobRef>, RequestError> {
        let search = self.run_blocking(move |_| {
            let blobs = state.get_lifted_blobs().iter().copied();
            Vec::from_iter(blobs.filter(|blob| !state.get_bucket().has_intact_copy(*blob)))
        });
        let blobs = search.await;
        let mut held = FxHashSet::from_iter(blobs.iter().copied());
        for count in self
            .find_shortages(&self.get_cluster_view(), &blobs)
            .await?
        {
            for blob in count.blobs.iter().filter(|blob| !count.has_holder(blob)) {
                held.remove(blob);
            }
        }
        Ok(held)
    }

    /// Has `copy` move each retained blob that is not at the target, and returns their number.
    async fn move_blobs<Copy: Future<Output = anyhow::Result<()>>>(
        &self,
        state: Arc<CatalogState>,
        copy: impl Fn(Vec<BlobRef>) -> Copy,
    ) -> anyhow::Result<usize> {
        let is_from_bucket = !state.get_store_phase().writes_to_bucket();
        let held_lifted_blobs = match is_from_bucket {
            true => FxHashSet::default(),
            false => self.list_held_lifted_blobs(state.clone()).await?,
        };
        let search = self.run_blocking(move |_| {
            let (mut blobs, mut seen) = (Vec::new(), FxHashSet::default());
            state.visit_retained_blobs(&CatalogState::default(), |blob| {
                let bucket = state.get_bucket();
                let must_move = match is_from_bucket {
                    true => bucket.has_intact_copy(blob) || bucket.is_damaged(blob),
                    false if state.get_lifted_blobs().contains(&blob) => {
                        held_lifted_blobs.contains(&blob)
                    }
                    false => !bucket.has_intact_copy(blob),
                };
                blobs.extend((must_move && seen.insert(blob)).then_some(blob));
            });
            blobs
        });
        let (blobs, progress) = (search.await, &self.0.bucket.move_progress);
        let sum_sizes = |blobs: &[BlobRef]| blobs.iter().map(|blob| blob.size).sum::<u64>();
        let update_progress =
            |update: &dyn Fn(&mut MoveProgress)| update(progress.lock().get_or_insert_default());
        update_progress(&|progress| {
            (progress.remaining_blob_count, progress.remaining_bytes) =
                (blobs.len() as u64, sum_sizes(&blobs))
        });
        let batches = Vec::from_iter(
            pack::split_into_packs(&blobs, |blob| *blob)
                .into_iter()
                .map(Vec::from),
        );
        let mut results = futures::stream::iter(batches)
            .map(|batch| {
                let (count, size, copying) = (batch.len() as u64, sum_sizes(&batch), copy(batch));
                async move { copying.await.map(|()| (count, size)) }
            })
            .buffer_unordered(BATCH_CONCURRENCY);
        let mut outcome = Ok(blobs.len());
        while let Some(result) = results.next().await {
            match result {
                Ok((count, size)) => update_progress(&|progress| {
                    progress.remaining_blob_count -= count;
                    progress.remaining_bytes -= size;
                }),
                Err(error) => {
                    update_progress(&|progress| progress.obstacle = Some(format!("{error:#}")));
                    outcome = Err(error);
                }
            }
        }
        outcome
    }

    /// Reads back the objects of `state` that are not in `verified`, and adds them to it. Returns false if it
    /// has recorded damage, which the next pass repairs from the origins' disks.
    async fn verify_move(
        &self,
        state: Arc<CatalogState>,
        verified: &mut BTreeSet<ObjectId>,
    ) -> anyhow::Result<bool> {
        let listed_state = state.clone();
        let listing = self.run_blocking(move |_| {
            let bucket = listed_state.get_bucket();
            // The pass has replaced every damaged blob that is retained.
            let objects = (bucket.iter_objects(0))
                .filter(|object| !object.members.iter().all(|blob| bucket.is_damaged(*blob)));
            Vec::from_iter(objects.map(|object| {
                (
                    object.name.id,
                    object.members.len() as u64,
                    object.get_content_size(),
                )
            }))
        });
        let (mut objects, progress) = (listing.await, &self.0.bucket.move_progress);
        objects.retain(|(id, ..)| !verified.contains(id));
        *progress.lock() = Some(MoveProgress {
            remaining_blob_count: objects.iter().map(|(_, count, _)| count).sum(),
            remaining_bytes: objects.iter().map(|(.., size)| size).sum(),
            obstacle: Some("the objects are being read back".into()),
        });
        let mut results = futures::stream::iter(objects)
            .map(|item| {
                let state = state.clone();
                async move {
                    let object = self.run_blocking(move |_| state.get_bucket().get_object(item.0));
                    let object = object.await.expect("the state has listed it");
                    let is_intact = self.verify_object(&object).await?.is_empty();
                    // The reading of a large blob stops at a damaged segment, whose record may end.
                    let is_read = is_intact || object.members.iter().all(is_small);
                    anyhow::Ok((item, is_intact, is_read))
                }
            })
            .buffer_unordered(VERIFICATION_CONCURRENCY);
        let mut are_all_intact = true;
        while let Some(((id, count, size), is_intact, is_read)) = results.try_next().await? {
            verified.extend(is_read.then_some(id));
            are_all_intact &= is_intact;
            if let Some(progress) = &mut *progress.lock() {
                progress.remaining_blob_count -= count;
                progress.remaining_bytes -= size;
            }
        }
        Ok(are_all_intact)
    }

    async fn copy_to_origins(&self, view: &ClusterView, blobs: Vec<BlobRef>) -> anyhow::Result<()> {
        self.recheck_blobs(self.find_missing(blobs.clone()).await)
            .await;
        let blobs = Arc::<[_]>::from(blobs);
        self.store_on_majority(view, blobs.clone()).await?;
        self.store_on_all(blobs).await;
        Ok(())
    }

    /// Like [`Self::copy_to_origins`], but does not fail for blobs that have expired since the pass began.
    async fn copy_retained_to_origins(
        &self,
        view: &ClusterView,
        mut blobs: Vec<BlobRef>,
    ) -> anyhow::Result<()> {
        while let Err(error) = self.copy_to_origins(view, blobs.clone()).await {
            let (count, state) = (blobs.len(), self.get_applied_state());
            blobs = (self
                .run_blocking(move |inner| inner.inventory.select_retained(blobs, &state)))
            .await?;
            ensure!(blobs.len() < count, error);
        }
        Ok(())
    }

    /// Every commit since the move began has put its own blobs at the target. A blob that is lifted after
    /// this pass has read the state stays unconfirmed until it is at the target too.
    async fn run_move_pass(&self, verified: &mut BTreeSet<ObjectId>) -> anyhow::Result<()> {
        let state = Arc::new(CatalogState::clone(&*self.0.catalog.read_barrier().await?));
        let marker = state.get_bucket().get_summary().marker.unwrap_or_default();
        match state.get_store_phase() {
            StorePhase::MovingToBucket => {
                let copy = |blobs| self.copy_batch_of_move(blobs);
                // A pass may take days, and an object that is damaged meanwhile still has its local copies.
                if self.move_blobs(state.clone(), copy).await? > 0
                    || !self.verify_move(state.clone(), verified).await?
                {
                    return Ok(());
                }
                Ok(self
                    .propose_bucket_command(create_phase_command(
                        &state,
                        StorePhase::Bucket,
                        marker,
                    ))
                    .await?)
            }
            StorePhase::MovingToLocal => {
                let view = &self.get_cluster_view();
                let copy = |blobs| self.copy_retained_to_origins(view, blobs);
                self.move_blobs(state.clone(), copy).await?;
                let usage = self.query_cluster_use().await;
                ensure!(usage.is_complete, "an origin does not answer");
                // A hold can outlast its response by an hour, so its blob is copied too.
                let mut held = self.find_missing(Vec::from_iter(usage.held_blobs)).await;
                let current = self.get_applied_state();
                held.retain(|blob| current.get_bucket().has_intact_copy(*blob));
                ensure!(
                    !held
                        .iter()
                        .any(|blob| current.get_takedowns().contains(blob)),
                    "a response still reads a file that is taken down from the bucket"
                );
                drop(current);
                for batch in pack::split_into_packs(&held, |blob| *blob) {
                    (self.copy_to_origins(view, batch.into()).await)
                        .context("a response still reads a replaced file from the bucket")?;
                }
                // The copies count only for the voters that were asked.
                let command = wrap_command(create_phase_command(&state, StorePhase::Local, marker));
                (self
                    .0
                    .catalog
                    .propose_for_voters(command, view.voters_version))
                .await??;
                Ok(())
            }
            StorePhase::Local | StorePhase::Bucket => Ok(()),
        }
    }
}

fn is_moving(state: &CatalogState) -> bool {
    matches!(
        state.get_store_phase(),
        StorePhase::MovingToBucket | StorePhase::MovingToLocal
    )
}

pub(super) async fn run_moves(replicator: Replicator) {
    let progress = &replicator.0.bucket.move_progress;
    let mut verified = BTreeSet::new();
    loop {
        let state = replicator.get_applied_state();
        if !is_moving(&state) || !replicator.is_bucket_worker() {
            *progress.lock() = None;
        }
        if state.get_store_phase() != StorePhase::MovingToBucket {
            verified.clear();
        }
        drop(state);
        replicator.wait_for_state(is_moving).await;
        let (started_at, version) = (
            Instant::now(),
            replicator
                .get_applied_state()
                .get_bucket()
                .get_summary()
                .phase_version,
        );
        let wait_until_superseded = async {
            while replicator.is_bucket_worker()
                && replicator
                    .get_applied_state()
                    .get_bucket()
                    .get_summary()
                    .phase_version
                    == version
            {
                sleep(RETRY_DELAY).await;
            }
        };
        tokio::select! {
            biased;
            () = wait_until_superseded => {}
            result = replicator.run_move_pass(&mut verified) => if let Err(error) = result {
                tracing::warn!("the move of the site's content is not finished: {error:#}");
                progress.lock().get_or_insert_default().obstacle = Some(format!("{error:#}"));
                sleep((PAUSE_FACTOR * started_at.elapsed()).min(CHECK_TIMEOUT)).await;
            }
        }
        sleep(RETRY_DELAY).await;
    }
}
