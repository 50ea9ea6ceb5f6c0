//! Turns a plan into a generation: stage the changes, upload the missing blobs, commit.

use std::{
    collections::HashSet,
    sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering},
    time::{Duration, Instant},
};

use backon::{BackoffBuilder, ExponentialBuilder};
use splitkey_admin_api::{
    pack,
    publishing::{
        Abandon, Abort, BeginScoped, BeginStaged, Call, CheckLogSpace, CheckSpace, Commit,
        FindMissing, GetCapabilities, GetFormatVersion, GetGeneration, GetTakedowns, Prefetch,
        Replicate, ReplicateAndCommit, Stage, get_unix_time, split_changes,
    },
};
use splitkey_catalog::state::{
    CatalogPath, Change, FormatVersion, MAX_EXPIRY_DELAY, PathExpiry, PublicationId, Rejection,
};
use splitkey_link::rpc;
use splitkey_store::BlobRef;

use super::{
    Plan, Planner, PublishError, Result, Session, build_path_parser, create_progress_bar,
    source::SourceFile,
    summary::{Confirmation, print_changes},
    upload::upload_sources,
};

const RENEWAL_INTERVAL: Duration = Duration::from_secs(10);
/// The longest wait for the other origins' copies that a commit's own request includes.
const MAX_JOINED_REPLICATION: Duration = Duration::from_secs(2);
/// Attempts that may lose to another publisher, however long each one takes.
const MIN_ATTEMPT_COUNT: usize = 5;
const CONFLICT_BACKOFF: ExponentialBuilder = ExponentialBuilder::new()
    .with_min_delay(Duration::from_millis(15))
    .with_max_delay(Duration::from_millis(150))
    .with_jitter()
    .without_max_times();
/// The leader releases what a publisher could not release within this time.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(3);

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
    mut build_plan: impl AsyncFnMut(Planner) -> Result<Plan>,
) -> Result<()> {
    let mut publication = Publication {
        session,
        options,
        archive: request.prefix.clone().filter(|_| request.is_archive),
        request,
        opened_ids: Vec::new(),
        uploaded_count: 0.into(),
        uploaded_size: 0.into(),
    };
    let start = Instant::now();
    let mut delays = CONFLICT_BACKOFF.build().zip(1..);
    let result = loop {
        match (
            publication.run_attempt(&mut build_plan).await,
            delays.next(),
        ) {
            (Err(PublishError::Conflict { .. }), Some((delay, attempt_count)))
                if options.if_generation.is_none()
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

struct Publication<'a> {
    session: &'a Session,
    options: &'a CommitOptions,
    request: PublishRequest,
    /// The prefix of the published directory. A plan can widen that of `request`.
    archive: Option<CatalogPath>,
    /// Attempts that lost a conflict stay open, so that their uploads remain reserved.
    opened_ids: Vec<PublicationId>,
    uploaded_count: AtomicUsize,
    uploaded_size: AtomicU64,
}

impl Publication<'_> {
    async fn run_attempt(
        &mut self,
        build_plan: &mut impl AsyncFnMut(Planner) -> Result<Plan>,
    ) -> Result<()> {
        let session = self.session;
        let (generation, _) = tokio::try_join!(
            session.read_base_generation(),
            session.call(GetCapabilities {})
        )?;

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
                plan.changes
                    .extend(plan.create_expiry_changes(PathExpiry::Delay(1)));
                return print_changes(&plan.changes, self.options.json)
                    .map_err(PublishError::from_local);
            }
            let new_generation = self.commit_plan(planner, &mut plan).await?;
            self.opened_ids.pop();
            let confirmation = Confirmation {
                generation: new_generation,
                uploaded_count: self.uploaded_count.load(Ordering::Relaxed),
                uploaded_size: self.uploaded_size.load(Ordering::Relaxed),
            };
            // A closed standard output must not change the exit code.
            let _ = confirmation.print(&plan.changes, self.options.json);
            Ok(())
        };
        attempt.await.map_err(|error| match error {
            // Other publishes have pushed the compared generation out of the history.
            PublishError::Rejected(Rejection::GenerationNotRetained(expired))
                if (generation..=generation + 1).contains(&expired) =>
            {
                PublishError::Conflict {
                    expected: generation,
                    current: expired + 1,
                }
            }
            other => other,
        })
    }

    async fn check_expected_generation(&self, planner: Planner<'_>) -> Result<()> {
        let prefix = self.request.prefix.as_ref();
        match self.options.if_generation {
            Some(expected) => planner.check_unchanged_since(expected, prefix).await,
            None => Ok(()),
        }
    }

    /// After a failure, the uploads stay reserved for a retry while the origins have room for them.
    async fn release_attempts(&self, result: &Result<()>) {
        let is_final = matches!(
            result,
            Ok(()) | Err(PublishError::Immutable(_) | PublishError::Rejected(_))
        );
        for &id in &self.opened_ids {
            if is_final {
                let _ = self.session.call(Abort { id }).await;
            } else {
                let _ = self.session.call(Abandon { id }).await;
            }
        }
    }

    async fn commit_plan(&mut self, planner: Planner<'_>, plan: &mut Plan) -> Result<u64> {
        let session = self.session;
        let id = PublicationId {
            base_generation: planner.generation,
            nonce: rand::random(),
        };
        let (prefix, is_archive) = (self.request.prefix.clone(), self.request.is_archive);
        let named_archive =
            (self.archive.clone()).filter(|archive| Some(archive) != prefix.as_ref());
        let create_begin = || BeginScoped {
            id,
            time: get_unix_time(),
            prefix: prefix.clone(),
            is_archive,
        };
        let is_one_batch = |changes: &[Change]| split_changes(changes).len() <= 1;
        let mut records = self.list_records(plan, named_archive).await?;
        let first_batch =
            is_one_batch(&plan.changes).then(|| [&plan.changes[..], &records].concat());
        let is_staged = match first_batch.filter(|changes| is_one_batch(changes)) {
            Some(changes) => self.begin_staged(create_begin(), changes).await?,
            None => false,
        };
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
                    expected: planner.generation,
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
                    "prefetched {} of {} segments, counted once per region",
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

    /// Opens a publication with its first batch in one request. Returns `false` if the site cannot do that.
    async fn begin_staged(&mut self, begin: BeginScoped, changes: Vec<Change>) -> Result<bool> {
        if !self.supports_archive_records().await? {
            return Ok(false);
        }
        let (id, changes) = (begin.id, changes.into());
        let result = self.session.call(BeginStaged { begin, changes }).await;
        // After a conflict or a lost reply it may be open too.
        self.opened_ids.push(id);
        result.map(|_| true)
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
        } else {
            // `--if-generation` is a condition on the whole prefix, up to the commit.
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

    /// Returns the number of blobs that it has uploaded.
    async fn upload_missing(&self, sources: &[(BlobRef, SourceFile)]) -> Result<usize> {
        let session = self.session;
        let blobs = Vec::from_iter(sources.iter().map(|(blob, _)| *blob));
        let missing: HashSet<_> = session
            .call_in_batches(&blobs, |blobs| FindMissing { blobs })
            .await?
            .into_iter()
            .collect();
        let sources = Vec::from_iter(sources.iter().filter(|(blob, _)| missing.contains(blob)));
        let size = missing.iter().map(|blob| blob.size).sum();
        if size > pack::CHUNK_SIZE as u64 {
            session.call(CheckSpace { size }).await?;
        }
        upload_sources(session, &sources, &create_progress_bar("uploading", size)).await?;
        self.uploaded_count
            .fetch_add(missing.len(), Ordering::Relaxed);
        self.uploaded_size.fetch_add(size, Ordering::Relaxed);
        Ok(missing.len())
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
            Err(error) => Box::new(error),
            Ok(Err(rejection @ Rejection::GenerationNotRetained(_))) => Box::new(rejection.into()),
            Ok(verdict) => return Ok(verdict?),
        };
        // The commit may be in the log. Whichever of it and the abort is first decides.
        match self.session.call(Abort { id }).await {
            Ok(generation) => generation.ok_or(PublishError::Aborted(cause)),
            Err(_) => Err(PublishError::UnknownOutcome {
                base_generation: id.base_generation,
                cause,
            }),
        }
    }
}
