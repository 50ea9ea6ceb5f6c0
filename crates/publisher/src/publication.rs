//! Turns a plan into a generation: stage the changes, upload the missing blobs, commit.

use std::{
    borrow::Cow,
    collections::HashSet,
    sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering},
    time::{Duration, Instant},
};

use backon::{BackoffBuilder, ExponentialBuilder};
use bytes::Bytes;
use splitkey_admin_api::{
    pack,
    publishing::{
        Abandon, Abort, BeginScoped, BeginStaged, Call, CheckLogSpace, CheckSpace, Commit,
        FindMissing, GetCapabilities, GetFormatVersion, GetGeneration, GetTakedowns,
        MAX_INLINE_SIZE, Prefetch, PublishSmall, Replicate, ReplicateAndCommit, Stage,
        get_unix_time, split_changes,
    },
};
use splitkey_catalog::state::{
    CatalogPath, Change, ClaimedPaths, FormatVersion, MAX_EXPIRY_DELAY, PathExpiry, PublicationId,
    Rejection,
};
use splitkey_link::rpc;
use splitkey_store::BlobRef;
use tokio::sync::Mutex;

use super::{
    Plan, Planner, PublishError, Result, Session, build_path_parser,
    claim::{Claim, create_claim_request},
    create_progress_bar,
    source::{SourceFile, copy_files},
    summary::{Confirmation, print_changes},
    upload::{join_local_task, upload_sources},
};

const RENEWAL_INTERVAL: Duration = Duration::from_secs(10);
/// The longest wait for the other origins' copies that a commit's own request includes.
const MAX_JOINED_REPLICATION: Duration = Duration::from_secs(2);
/// Attempts that may lose to another publisher, however long each one takes.
const MIN_ATTEMPT_COUNT: usize = 5;
/// Later attempts claim their paths.
const MAX_UNCLAIMED_ATTEMPT_COUNT: usize = 2;
/// A removal, hold or rollback can be urgent, so it waits only this long for the earlier claims. The timeout doubles
/// with each further loss, so that it gets its turn in a long queue of short claims too.
const INITIAL_GRANT_TIMEOUT: Duration = Duration::from_secs(2);
/// Other publishes do not wait for a longer upload, unless the command has given way to them before.
const MAX_CLAIMED_UPLOAD_SIZE: u64 = 16 << 20;
const CONFLICT_BACKOFF: ExponentialBuilder = ExponentialBuilder::new()
    .with_min_delay(Duration::from_millis(15))
    .with_max_delay(Duration::from_millis(150))
    .with_jitter()
    .without_max_times();
/// The leader releases what a publisher could not release within this time.
pub(super) const RELEASE_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(clap::Args)]
pub struct CommitOptions {
    /// Print the changes without making them
    #[arg(long)]
    pub dry_run: bool,
    /// Print the result as JSON
    #[arg(long)]
    pub json: bool,
    /// Exit with code 3 if a later command, even one without changes, overlaps this one's paths; makes a retry safe
    #[arg(long, value_name = "GENERATION")]
    if_generation: Option<u64>,
}

#[derive(Default, clap::Args)]
pub struct ReplacementOptions {
    /// Replace changed files at or below this immutable path; caches may keep the old content
    #[arg(long, value_name = "PATH", value_parser = build_path_parser())]
    pub replace_immutable: Vec<CatalogPath>,
}

/// What a command asks for, apart from its changes.
#[derive(Default)]
pub struct PublishRequest {
    pub description: String,
    /// Contains every path that the plan reads or changes. `None` is for takedowns.
    pub prefix: Option<CatalogPath>,
    /// `prefix` is the root of a published directory.
    pub is_archive: bool,
    pub replacement: ReplacementOptions,
    /// Longest wait for the edges to fetch new blobs before the commit.
    pub prefetch_timeout: Option<Duration>,
}

impl PublishRequest {
    /// Returns the part of each `--replace-immutable` path that is within `prefix`.
    fn iter_replaceable_prefixes(&self) -> impl Iterator<Item = &CatalogPath> {
        self.replacement
            .replace_immutable
            .iter()
            .filter_map(|path| {
                let prefix = self.prefix.as_ref()?;
                // A path sorts after its ancestors.
                path.overlaps(prefix).then(|| path.max(prefix))
            })
    }
}

/// Commits the plan that `build_plan` makes for the current generation and prints a summary. When
/// an overlapping publish commits first, the plan is built again, from the source as it is then.
pub async fn publish_plan(
    session: &Session,
    options: &CommitOptions,
    request: PublishRequest,
    build_plan: impl AsyncFnMut(Planner) -> Result<Plan>,
) -> Result<()> {
    (run_publication(session, options, request, build_plan).await).map(drop)
}

/// Like [`publish_plan`], and returns the commit's number. A dry run has none.
pub async fn run_publication(
    session: &Session,
    options: &CommitOptions,
    request: PublishRequest,
    mut build_plan: impl AsyncFnMut(Planner) -> Result<Plan>,
) -> Result<Option<u64>> {
    let mut publication = Publication {
        session,
        options,
        archive: request.prefix.clone().filter(|_| request.is_archive),
        request,
        opened_ids: Vec::new(),
        losses: Losses::default(),
        has_failed_condition: false,
        small_batch: None,
        claim: Mutex::default(),
        has_released_for_upload: false.into(),
        uploaded_count: 0.into(),
        uploaded_size: 0.into(),
    };
    let start = Instant::now();
    let mut delays = CONFLICT_BACKOFF.build().zip(1..);
    let result = loop {
        let result = publication.run_attempt(&mut build_plan).await;
        if result.is_err() || options.dry_run {
            publication.release_claim().await;
        }
        match (result, delays.next()) {
            (Err(PublishError::Conflict { .. }), Some((delay, attempt_count)))
                if !publication.has_failed_condition
                    && (attempt_count < MIN_ATTEMPT_COUNT
                        || start.elapsed() <= session.timeout) =>
            {
                tokio::time::sleep(delay).await;
            }
            (result, _) => break result,
        }
    };
    let _ = tokio::time::timeout(RELEASE_TIMEOUT, publication.release_attempts(&result)).await;
    result
}

/// What a command's lost attempts tell the next.
#[derive(Default)]
struct Losses {
    count: usize,
    /// The base of the last attempt.
    generation: u64,
    /// What the last plan has compared or changed.
    paths: ClaimedPaths,
    /// Other publishes have pushed an attempt's base generation out of the history.
    has_lost_base: bool,
}

struct Publication<'a> {
    session: &'a Session,
    options: &'a CommitOptions,
    request: PublishRequest,
    /// The prefix of the published directory. A plan can widen that of `request`.
    archive: Option<CatalogPath>,
    /// Attempts that lost a conflict stay open, so that their uploads remain reserved.
    opened_ids: Vec<PublicationId>,
    losses: Losses,
    /// `--if-generation` did not match. Any other conflict can be due to a claim, and is no verdict on it.
    has_failed_condition: bool,
    /// The changes of the current attempt, if it began as a small publish.
    small_batch: Option<BeginStaged>,
    claim: Mutex<Option<Claim>>,
    has_released_for_upload: AtomicBool,
    uploaded_count: AtomicUsize,
    uploaded_size: AtomicU64,
}

impl Publication<'_> {
    async fn run_attempt(
        &mut self,
        build_plan: &mut impl AsyncFnMut(Planner) -> Result<Plan>,
    ) -> Result<Option<u64>> {
        let session = self.session;
        let id = self.begin_attempt().await?;
        let generation = id.base_generation;
        let planner = Planner {
            session,
            generation,
        };
        self.check_expected_generation(planner).await?;
        let attempt = async {
            let mut plan = build_plan(planner).await?;
            if plan.prefix.is_some() && plan.prefix != self.request.prefix {
                self.request.prefix = plan.prefix.take();
                self.check_expected_generation(planner).await?;
            }
            let replaceable_prefixes = self.request.iter_replaceable_prefixes().cloned();
            (plan.changes).splice(0..0, replaceable_prefixes.map(Change::AllowReplacement));
            if let Some(description) = plan.description.take() {
                self.request.description = description;
            }
            if self.options.dry_run {
                plan.report_spared_archives();
                plan.changes
                    .extend(plan.create_expiry_changes(PathExpiry::Delay(1)));
                return print_changes(&plan.changes, self.options.json)
                    .map(|()| None)
                    .map_err(PublishError::from_local);
            }
            let new_generation = self.commit_plan(id, &mut plan).await?;
            self.opened_ids.retain(|opened| *opened != id);
            plan.report_spared_archives();
            let confirmation = Confirmation {
                generation: new_generation,
                uploaded_count: self.uploaded_count.load(Ordering::Relaxed),
                uploaded_size: self.uploaded_size.load(Ordering::Relaxed),
            };
            // A closed standard output must not change the exit code.
            let _ = confirmation.print(&plan.changes, self.options.json);
            Ok(Some(new_generation))
        };
        attempt.await.map_err(|error| match error {
            PublishError::Rejected(Rejection::GenerationNotRetained(expired))
                if (generation..=generation + 1).contains(&expired) =>
            {
                self.losses.has_lost_base = true;
                PublishError::Conflict {
                    expected: generation,
                    current: expired + 1,
                }
            }
            other => other,
        })
    }

    /// Chooses the attempt's base generation, and acquires a claim if earlier attempts have lost.
    async fn begin_attempt(&mut self) -> Result<PublicationId> {
        let (session, losses) = (self.session, &mut self.losses);
        // A claim without paths delays no other command, and only keeps the base generation.
        let paths = match losses.count >= MAX_UNCLAIMED_ATTEMPT_COUNT {
            true => Some(losses.paths.clone()),
            false => losses.has_lost_base.then(ClaimedPaths::default),
        };
        let claim = match paths.zip(self.request.prefix.as_ref()) {
            Some((paths, prefix)) => {
                let exponent = losses.count.saturating_sub(MAX_UNCLAIMED_ATTEMPT_COUNT);
                let grant_timeout = match self.request.is_archive {
                    true => Duration::MAX,
                    false => INITIAL_GRANT_TIMEOUT * 2u32.saturating_pow(exponent as u32),
                };
                Claim::acquire(session, losses.generation, prefix, &paths, grant_timeout).await?
            }
            None => None,
        };
        let id = match &claim {
            Some(claim) => claim.id,
            None => {
                let (base_generation, _) = tokio::try_join!(
                    session.read_base_generation(),
                    session.call(GetCapabilities {})
                )?;
                PublicationId {
                    base_generation,
                    nonce: rand::random(),
                }
            }
        };
        (losses.count, losses.generation) = (losses.count + 1, id.base_generation);
        *self.claim.get_mut() = claim;
        Ok(id)
    }

    async fn release_claim(&self) {
        if let Some(claim) = self.claim.lock().await.take() {
            claim.release(self.session).await;
        }
    }

    async fn check_expected_generation(&mut self, planner: Planner<'_>) -> Result<()> {
        let prefix = self.request.prefix.as_ref();
        let result = match self.options.if_generation {
            Some(expected) => planner.check_unchanged_since(expected, prefix).await,
            None => Ok(()),
        };
        self.has_failed_condition = result.is_err();
        result
    }

    /// After a failure, the uploads stay reserved for a retry while the origins have room for them.
    async fn release_attempts(&self, result: &Result<Option<u64>>) {
        let is_final = matches!(
            result,
            Ok(_) | Err(PublishError::Immutable(_) | PublishError::Rejected(_))
        );
        for &id in &self.opened_ids {
            if is_final {
                let _ = self.session.call(Abort { id }).await;
            } else {
                let _ = self.session.call(Abandon { id }).await;
            }
        }
    }

    async fn commit_plan(&mut self, id: PublicationId, plan: &mut Plan) -> Result<u64> {
        let prefix = self.request.prefix.clone();
        let named_archive =
            (self.archive.clone()).filter(|archive| Some(archive) != prefix.as_ref());
        let records = self.list_records(plan, named_archive).await?;
        if let Some(prefix) = &prefix {
            let expiring =
                (plan.expiring.iter()).map(|(path, _)| Cow::Owned(Change::Remove(path.clone())));
            let changes = plan.changes.iter().chain(&records).map(Cow::Borrowed);
            self.losses.paths = ClaimedPaths::from_changes(prefix, changes.chain(expiring));
        }
        let first_batch = (is_one_batch(&plan.changes))
            .then(|| [&plan.changes[..], &records].concat())
            .filter(|changes| is_one_batch(changes));
        let staged = match first_batch {
            Some(changes) if self.supports_archive_records().await? => Some(BeginStaged {
                begin: self.create_begin(id),
                changes: changes.into(),
            }),
            _ => None,
        };
        let small_request = match &staged {
            Some(staged) => self.create_small_request(staged, plan).await?,
            None => None,
        };
        let mut is_unsettled = false;
        self.small_batch = small_request.as_ref().map(|request| request.staged.clone());
        if let Some(request) = small_request {
            // After a conflict or a lost reply it may be open too.
            self.opened_ids.push(id);
            match self
                .run_behind_claims(id, self.publish_small(request))
                .await
            {
                Err(error @ PublishError::ClaimTimeout { .. }) => {
                    return self.settle_publication(id, error).await;
                }
                Ok(Ok(Some(generation))) => return Ok(generation),
                Ok(Ok(None)) => {}
                Ok(Err(Rejection::GenerationNotRetained(_))) | Err(_) => is_unsettled = true,
                Ok(Err(rejection)) => return Err(rejection.into()),
            }
        }
        match self.commit_in_steps(id, plan, staged, records).await {
            Err(error @ (PublishError::Aborted(_) | PublishError::UnknownOutcome { .. })) => {
                Err(error)
            }
            Err(error) if is_unsettled => self.settle_publication(id, error).await,
            result => result,
        }
    }

    async fn run_behind_claims<T>(
        &self,
        id: PublicationId,
        request: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let prefix = self.request.prefix.as_ref();
        let create_own = || Some(create_claim_request(id, prefix?, &self.losses.paths));
        self.session.run_behind_claims(create_own, request).await
    }

    fn create_begin(&self, id: PublicationId) -> BeginScoped {
        BeginScoped {
            id,
            time: get_unix_time(),
            prefix: self.request.prefix.clone(),
            is_archive: self.request.is_archive,
        }
    }

    /// Returns `None` if `plan` has large files, or needs a request between its first batch and its commit.
    async fn create_small_request(
        &self,
        staged: &BeginStaged,
        plan: &Plan,
    ) -> Result<Option<PublishSmall>> {
        let size: u64 = plan.sources.iter().map(|(blob, _)| blob.size).sum();
        if size > MAX_INLINE_SIZE
            || !plan.taken_down_blobs.is_empty()
            || !plan.expiring.is_empty()
            || self.request.prefetch_timeout.is_some()
        {
            return Ok(None);
        }
        let missing = self.find_missing(&plan.sources).await?;
        let (blobs, files): (Vec<_>, Vec<_>) = missing.into_iter().cloned().unzip();
        let read_files = tokio::task::spawn_blocking(move || {
            let mut content = Vec::new();
            copy_files(&files, &mut content, |_| {}).map(|()| Bytes::from(content))
        });
        let mut content = join_local_task(read_files).await?;
        let contents = (blobs.into_iter()).map(|blob| {
            (
                blob,
                content.split_to(content.len().min(blob.size as usize)),
            )
        });
        Ok(Some(PublishSmall {
            staged: staged.clone(),
            description: self.request.description.clone(),
            contents: contents.collect(),
        }))
    }

    /// Sends `request` only once, because the separate requests report the cause of a failure. After the
    /// outer error, the publication may yet be committed.
    async fn publish_small(&self, request: PublishSmall) -> Result<Result<Option<u64>, Rejection>> {
        let (client, request) = (&self.session.client, &request);
        let attempt = |origin| async move {
            Ok(client
                .invoke(Call::<PublishSmall>::default(), origin, request)
                .await?)
        };
        let reply = self.session.run_once(attempt).await?;
        if let Ok(Some(_)) = reply {
            self.record_uploads(request.contents.iter().map(|(blob, _)| *blob));
        }
        Ok(reply)
    }

    /// `staged` has the plan's changes and `records`, if the site takes them in one request.
    async fn commit_in_steps(
        &mut self,
        id: PublicationId,
        plan: &mut Plan,
        staged: Option<BeginStaged>,
        mut records: Vec<Change>,
    ) -> Result<u64> {
        let (session, begin, is_staged) = (self.session, self.create_begin(id), staged.is_some());
        let create_begin = || BeginScoped {
            time: get_unix_time(),
            ..begin.clone()
        };
        if let Some(staged) = staged {
            // After a conflict or a lost reply it may be open too.
            self.opened_ids.push(id);
            self.opened_ids.dedup();
            self.run_behind_claims(id, session.call(staged)).await?;
        }
        if !is_staged {
            // An origin would refuse the files only after the preceding batches of removals.
            if !plan.sources.is_empty() && !is_one_batch(&plan.changes) {
                session.call(CheckLogSpace {}).await?;
            }
            session.call(create_begin()).await?;
            self.opened_ids.push(id);
        }
        // A lift conflicts only with the publications that are open.
        if !plan.taken_down_blobs.is_empty() {
            let takedowns = session.call(GetTakedowns {}).await?;
            if !plan
                .taken_down_blobs
                .iter()
                .all(|blob| takedowns.contains(blob))
            {
                return Err(PublishError::Conflict {
                    expected: id.base_generation,
                    current: session.call(GetGeneration {}).await?,
                });
            }
        }
        let renewals = async {
            loop {
                tokio::time::sleep(RENEWAL_INTERVAL).await;
                let _ = session.call(create_begin()).await;
            }
        };
        let steps = async {
            let mut batch_count = 1;
            match is_staged {
                true => records.clear(),
                false => batch_count = self.stage_changes(id, 0, &plan.changes).await?,
            }
            let mut replication_timeout = None;
            if !plan.sources.is_empty() {
                let upload_start = Instant::now();
                self.upload_missing(&plan.sources).await?;
                // An origin refuses the requests for a blob that it is still fetching.
                let timeout = 2 * upload_start.elapsed();
                // The count of the copies must be recent, so it joins only a short wait.
                if is_staged
                    && timeout <= MAX_JOINED_REPLICATION
                    && self.request.prefetch_timeout.is_none()
                {
                    replication_timeout = Some(timeout);
                } else {
                    session.call(Replicate { id, timeout }).await?;
                }
            }
            // Taken by the first attempt that gets this far, so that edges cannot delay the retries too.
            if let Some(timeout) = self.request.prefetch_timeout.take() {
                let report = session.call(Prefetch { id, timeout }).await?;
                print_diagnostic!(
                    "prefetched {} of {} segments, counted once per region; a cache that is too small keeps only a part",
                    report.cached_segment_count,
                    report.requested_segment_count
                );
            }
            batch_count = self.stage_changes(id, batch_count, &records).await?;
            if !plan.expiring.is_empty() {
                let changes =
                    plan.create_expiry_changes(self.create_expiry(plan.expiry_delay).await?);
                batch_count = self.stage_changes(id, batch_count, &changes).await?;
                plan.changes.extend(changes);
            }
            self.commit(id, batch_count, &plan.sources, replication_timeout)
                .await
        };
        tokio::select! {
            result = steps => result,
            never = renewals => never,
        }
    }

    async fn supports_archive_records(&self) -> Result<bool> {
        Ok(self.session.call(GetFormatVersion {}).await? >= FormatVersion::SEVENTH)
    }

    /// Returns the changes that only tell the catalog what `plan` has done.
    async fn list_records(
        &self,
        plan: &mut Plan,
        named_archive: Option<CatalogPath>,
    ) -> Result<Vec<Change>> {
        let changes_paths = |change: &Change| {
            matches!(change, Change::Remove(_) | Change::SetHeld(..))
                || change.get_entry().is_some()
        };
        let mut records = Vec::from_iter(plan.private_paths.drain(..).map(Change::MarkPrivate));
        let mut newer_records = Vec::from_iter(named_archive.map(Change::NameArchive));
        let uncompared = plan.uncompared_paths.drain(..).map(Change::MarkUncompared);
        let compared = plan.compared_paths.drain(..).map(Change::MarkCompared);
        if !plan.changes.iter().any(changes_paths) {
            records.extend(uncompared);
            newer_records.extend(compared);
        } else if self.options.if_generation.is_none() {
            newer_records.extend(uncompared.chain(compared));
        }
        if self.options.if_generation.is_some() {
            // It is a condition on the whole prefix, up to the commit.
            newer_records.extend(self.request.prefix.clone().map(Change::MarkConditional));
        }
        if !newer_records.is_empty() && self.supports_archive_records().await? {
            records.extend(newer_records);
        }
        Ok(records)
    }

    /// Returns the expiry of a path that stays for at least `delay` after the commit.
    async fn create_expiry(&self, delay: Duration) -> Result<PathExpiry> {
        // Catalog format 6 rounds the time of the commit down.
        let margin = u64::from(!self.supports_archive_records().await?);
        let seconds = (delay.as_secs_f64().ceil() as u64).saturating_add(margin);
        Ok(match u32::try_from(seconds) {
            Ok(seconds @ ..=MAX_EXPIRY_DELAY) => PathExpiry::Delay(seconds),
            _ => PathExpiry::Deadline(
                self.session.read_clock().await?.elapsed + Duration::from_secs(seconds),
            ),
        })
    }

    /// Stages `changes` after the first `batch_count` batches, and returns the new count.
    async fn stage_changes(
        &self,
        id: PublicationId,
        batch_count: usize,
        changes: &[Change],
    ) -> Result<usize> {
        let batches = split_changes(changes);
        for (&batch, batch_index) in batches.iter().zip(batch_count..) {
            let changes = batch.into();
            self.session
                .call(Stage {
                    id,
                    batch_index,
                    changes,
                })
                .await?;
        }
        Ok(batch_count + batches.len())
    }

    async fn find_missing<'a>(
        &self,
        sources: &'a [(BlobRef, SourceFile)],
    ) -> Result<Vec<&'a (BlobRef, SourceFile)>> {
        let blobs = Vec::from_iter(sources.iter().map(|(blob, _)| *blob));
        let missing = (self.session).call_in_batches(&blobs, |blobs| FindMissing { blobs });
        let missing = HashSet::<_>::from_iter(missing.await?);
        Ok(Vec::from_iter(
            sources.iter().filter(|(blob, _)| missing.contains(blob)),
        ))
    }

    fn record_uploads(&self, blobs: impl Iterator<Item = BlobRef>) {
        for blob in blobs {
            self.uploaded_count.fetch_add(1, Ordering::Relaxed);
            self.uploaded_size.fetch_add(blob.size, Ordering::Relaxed);
        }
    }

    /// Returns the number of blobs that it has uploaded.
    async fn upload_missing(&self, sources: &[(BlobRef, SourceFile)]) -> Result<usize> {
        let (session, sources) = (self.session, self.find_missing(sources).await?);
        let size = sources.iter().map(|(blob, _)| blob.size).sum();
        if size > pack::CHUNK_SIZE as u64 {
            session.call(CheckSpace { size }).await?;
        }
        // If this attempt then loses, its uploads stay reserved for the next.
        if size > MAX_CLAIMED_UPLOAD_SIZE
            && self.claim.lock().await.is_some()
            && !self.has_released_for_upload.swap(true, Ordering::Relaxed)
        {
            self.release_claim().await;
        }
        upload_sources(session, &sources, &create_progress_bar("uploading", size)).await?;
        self.record_uploads(sources.iter().map(|(blob, _)| *blob));
        Ok(sources.len())
    }

    async fn commit(
        &self,
        id: PublicationId,
        batch_count: usize,
        sources: &[(BlobRef, SourceFile)],
        replication_timeout: Option<Duration>,
    ) -> Result<u64> {
        let (session, description) = (self.session, self.request.description.clone());
        let create_request = &|| Commit {
            id,
            batch_count,
            description: description.clone(),
        };
        let was_refused = &AtomicBool::new(false);
        let commit = session.run_transfer_with_failover(|origin, activity| async move {
            // The only origin that had a blob of an interrupted publish may have failed.
            if was_refused.load(Ordering::Relaxed) && self.upload_missing(sources).await? > 0 {
                activity.record_progress();
            }
            let (client, commit) = (&session.client, create_request());
            let reply = match replication_timeout {
                Some(timeout) => {
                    let request = ReplicateAndCommit { commit, timeout };
                    (client.invoke(Call::<ReplicateAndCommit>::default(), origin, &request)).await
                }
                None => (client.invoke(Call::<Commit>::default(), origin, &commit)).await,
            };
            was_refused.store(
                matches!(reply, Err(rpc::Error::Status { .. })),
                Ordering::Relaxed,
            );
            Ok(reply?)
        });
        let cause = match commit.await {
            Err(error) => error,
            Ok(Err(rejection @ Rejection::GenerationNotRetained(_))) => rejection.into(),
            Ok(verdict) => return Ok(verdict?),
        };
        (self.settle_publication(id, PublishError::Aborted(cause.into()))).await
    }

    /// Keeps the content of a small publish for a retry, under an ID that is never committed.
    async fn reserve_small_uploads(&self) -> Result<()> {
        if let Some(mut staged) = self.small_batch.clone() {
            staged.begin.id.nonce = rand::random();
            let id = staged.begin.id;
            self.session.call(staged).await?;
            self.session.call(Abandon { id }).await?;
        }
        Ok(())
    }

    /// A commit of `id` may be in the log, or on its way. Whichever of it and the abort is first decides.
    /// `error` is the result if that is the abort.
    async fn settle_publication(&self, id: PublicationId, error: PublishError) -> Result<u64> {
        let _ = tokio::time::timeout(RELEASE_TIMEOUT, self.reserve_small_uploads()).await;
        match self.session.call(Abort { id }).await {
            Ok(generation) => generation.ok_or(error),
            Err(_) => Err(PublishError::UnknownOutcome {
                base_generation: id.base_generation,
                cause: match error {
                    PublishError::Aborted(cause) => cause,
                    cause => cause.into(),
                },
            }),
        }
    }
}

fn is_one_batch(changes: &[Change]) -> bool {
    split_changes(changes).len() <= 1
}
