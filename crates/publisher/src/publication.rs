//! Turns a plan into a generation: stage the changes, upload the missing blobs, commit.

use std::{
    collections::HashSet,
    io::Write,
    time::{Duration, Instant},
};

use backon::{BackoffBuilder, ExponentialBuilder};
use bytesize::ByteSize;
use futures::{StreamExt, TryStreamExt};
use splitkey_admin_api::{
    pack,
    publishing::{
        Abandon, Abort, BeginScoped, CheckSpace, Commit, FindMissing, GetCapabilities,
        GetGeneration, Prefetch, Replicate, Stage, get_unix_time, split_changes,
    },
};
use splitkey_catalog::state::{CatalogPath, Change, PublicationId, Rejection};
use splitkey_store::BlobRef;

use super::{
    Plan, Planner, PublishError, Result, Session, build_path_parser, create_progress_bar,
    source::SourceFile,
    summary::{print_changes, summarize_changes},
    upload::upload_blobs,
};

const UPLOAD_CONCURRENCY: usize = 8;
const RENEWAL_INTERVAL: Duration = Duration::from_secs(10);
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
    /// Exit with code 3 if a later generation overlaps this command's paths; makes a retry safe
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
        request,
        opened_ids: Vec::new(),
        uploaded_count: 0,
        uploaded_size: 0,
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
    /// Attempts that lost a conflict stay open, so that their uploads remain reserved.
    opened_ids: Vec<PublicationId>,
    uploaded_count: usize,
    uploaded_size: u64,
}

impl Publication<'_> {
    async fn run_attempt(
        &mut self,
        build_plan: &mut impl AsyncFnMut(Planner) -> Result<Plan>,
    ) -> Result<()> {
        let session = self.session;
        let (generation, capabilities) = tokio::try_join!(
            session.call(GetGeneration {}),
            session.call(GetCapabilities {})
        )?;
        let planner = Planner {
            session,
            generation,
            origin_time: capabilities.time,
        };
        if let Some(expected) = self.options.if_generation {
            planner
                .check_unchanged_since(expected, self.request.prefix.as_ref())
                .await?;
        }
        let attempt = async {
            let mut plan = build_plan(planner).await?;
            let replaceable_prefixes = self.request.replacement.replace_immutable.iter().cloned();
            (plan.changes).splice(0..0, replaceable_prefixes.map(Change::AllowReplacement));
            if self.options.dry_run {
                return print_changes(&plan.changes).map_err(PublishError::from_local);
            }
            let new_generation = self.commit_plan(planner, &plan).await?;
            self.opened_ids.pop();
            // A closed standard output must not change the exit code.
            let _ = writeln!(
                std::io::stdout(),
                "generation {new_generation} confirmed: {}; uploaded {} blobs ({})",
                summarize_changes(&plan.changes),
                self.uploaded_count,
                ByteSize(self.uploaded_size),
            );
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

    async fn commit_plan(&mut self, planner: Planner<'_>, plan: &Plan) -> Result<u64> {
        let session = self.session;
        let id = PublicationId {
            base_generation: planner.generation,
            nonce: rand::random(),
        };
        let (prefix, is_archive) = (self.request.prefix.clone(), self.request.is_archive);
        let begin = async || {
            let (time, prefix) = (get_unix_time(), prefix.clone());
            session
                .call(BeginScoped {
                    id,
                    time,
                    prefix,
                    is_archive,
                })
                .await
        };
        begin().await?;
        self.opened_ids.push(id);
        let renewals = async {
            loop {
                tokio::time::sleep(RENEWAL_INTERVAL).await;
                let _ = begin().await;
            }
        };
        let steps = async {
            let batches = split_changes(&plan.changes);
            for (batch_index, &batch) in batches.iter().enumerate() {
                session
                    .call(Stage {
                        id,
                        batch_index,
                        changes: batch.into(),
                    })
                    .await?;
            }
            if !plan.sources.is_empty() {
                let upload_start = Instant::now();
                self.upload_missing(&plan.sources).await?;
                // An origin refuses the requests for a blob that it is still fetching.
                session
                    .call(Replicate {
                        id,
                        timeout: 2 * upload_start.elapsed(),
                    })
                    .await?;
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
            self.commit(id, batches.len()).await
        };
        tokio::select! {
            result = steps => result,
            never = renewals => never,
        }
    }

    async fn upload_missing(&mut self, sources: &[(BlobRef, SourceFile)]) -> Result<()> {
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
        let progress = &create_progress_bar("uploading", size);
        futures::stream::iter(pack::split_into_packs(&sources, |(blob, _)| *blob))
            .map(Ok)
            .try_for_each_concurrent(UPLOAD_CONCURRENCY, |sources| {
                session.run_transfer_with_failover(move |origin, activity| {
                    upload_blobs(session, origin, sources, progress, activity)
                })
            })
            .await?;
        self.uploaded_count += missing.len();
        self.uploaded_size += size;
        Ok(())
    }

    async fn commit(&self, id: PublicationId, batch_count: usize) -> Result<u64> {
        let description = self.request.description.clone();
        let cause = match self
            .session
            .call(Commit {
                id,
                batch_count,
                description,
            })
            .await
        {
            Err(
                error @ (PublishError::Rpc(_)
                | PublishError::Unavailable { .. }
                | PublishError::Rejected(Rejection::GenerationNotRetained(_))),
            ) => Box::new(error),
            verdict => return verdict,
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
