//! Turns a plan into a generation: stage the changes, upload the missing blobs, commit.

use std::{
    collections::HashSet,
    io::{BufWriter, Write},
    time::{Duration, Instant},
};

use anyhow::Result;
use bytesize::ByteSize;
use futures::{StreamExt, TryStreamExt};
use splitkey_admin_api::{
    pack,
    publishing::{
        Abort, Begin, Commit, FindMissing, GetGeneration, Prefetch, Replicate, Stage,
        get_unix_time, split_changes,
    },
};
use splitkey_catalog::state::{Change, PublicationId, Rejection};
use splitkey_store::BlobRef;

use super::{
    Plan, Planner, Session, create_progress_bar, source::SourceFile, upload::upload_blobs,
};
use crate::PublishError;

const UPLOAD_CONCURRENCY: usize = 8;
const RENEWAL_INTERVAL: Duration = Duration::from_secs(10);
/// Attempts that may lose to another publisher, however long each one takes.
const MIN_ATTEMPT_COUNT: u32 = 5;

#[derive(clap::Args)]
pub struct CommitOptions {
    /// Print the changes without making them
    #[arg(long)]
    dry_run: bool,
    /// Exit with code 3 unless this is the current generation; makes a retry safe
    #[arg(long, value_name = "GENERATION")]
    if_generation: Option<u64>,
    /// Longest wait for the edges to fetch new blobs before the commit.
    #[arg(skip)]
    pub prefetch_timeout: Option<Duration>,
}

/// Commits the plan that `build_plan` makes for the current generation and prints a summary. When
/// another publisher commits first, the plan is built again, from the source as it is then.
pub async fn publish_plan(
    session: &Session,
    options: &CommitOptions,
    description: &str,
    mut build_plan: impl AsyncFnMut(Planner) -> Result<Plan>,
) -> Result<()> {
    let mut publication = Publication {
        session,
        description,
        prefetch_timeout: options.prefetch_timeout,
        opened_ids: Vec::new(),
        uploaded_count: 0,
        uploaded_size: 0,
    };
    let (start, mut attempt_count) = (Instant::now(), 0);
    let (generation, plan) = loop {
        attempt_count += 1;
        let attempt = async {
            let generation = session.call(GetGeneration {}).await?;
            if let Some(expected) = options
                .if_generation
                .filter(|expected| *expected != generation)
            {
                return Err(Rejection::Conflict {
                    expected,
                    current: generation,
                }
                .into());
            }
            let result = async {
                let plan = build_plan(Planner {
                    session,
                    generation,
                })
                .await?;
                let committed = if options.dry_run {
                    None
                } else {
                    Some(publication.run_attempt(generation, &plan).await?)
                };
                anyhow::Ok((committed, plan))
            };
            result.await.map_err(|error| match error.downcast_ref() {
                // Other publishes have pushed the compared generation out of the history.
                Some(&Rejection::GenerationNotRetained(expired)) if expired == generation => {
                    Rejection::Conflict {
                        expected: generation,
                        current: generation + 1,
                    }
                    .into()
                }
                _ => error,
            })
        };
        match attempt.await {
            Err::<_, anyhow::Error>(error)
                if matches!(error.downcast_ref(), Some(Rejection::Conflict { .. })) =>
            {
                if options.if_generation.is_some()
                    || (attempt_count >= MIN_ATTEMPT_COUNT && start.elapsed() > session.timeout)
                {
                    return Err(PublishError::Conflict(error).into());
                }
                tokio::time::sleep(
                    Duration::from_millis(50).mul_f64(rand::random()) * attempt_count.min(10),
                )
                .await;
            }
            result => break result?,
        }
    };
    let Some(generation) = generation else {
        return print_changes(&plan.changes);
    };
    // A closed standard output must not change the exit code.
    let _ = writeln!(
        std::io::stdout(),
        "generation {generation} confirmed: {}; uploaded {} blobs ({})",
        summarize_changes(&plan.changes),
        publication.uploaded_count,
        ByteSize(publication.uploaded_size),
    );
    publication.opened_ids.pop();
    // Reservations that are not released here time out.
    futures::future::join_all(
        publication
            .opened_ids
            .into_iter()
            .map(|id| session.call(Abort { id })),
    )
    .await;
    Ok(())
}

fn get_action_name(change: &Change) -> &'static str {
    match change {
        Change::Put(_, entry) if entry.expires_at.is_some() => "expire",
        Change::Put(..) => "write",
        Change::Remove(_) => "remove",
        Change::SetImmutable(_, true) => "immutable",
        Change::SetImmutable(_, false) => "mutable",
    }
}

fn summarize_changes(changes: &[Change]) -> String {
    let [written, removed, expiring] = ["write", "remove", "expire"].map(|name| {
        changes
            .iter()
            .filter(|change| get_action_name(change) == name)
            .count()
    });
    format!("{written} paths written, {removed} removed, {expiring} set to expire")
}

fn print_changes(changes: &[Change]) -> Result<()> {
    let mut output = BufWriter::new(std::io::stdout().lock());
    for change @ (Change::Put(path, _) | Change::Remove(path) | Change::SetImmutable(path, _)) in
        changes
    {
        writeln!(output, "{:9} {path}", get_action_name(change))?;
    }
    writeln!(output, "dry run: {}", summarize_changes(changes))?;
    Ok(output.flush()?)
}

struct Publication<'a> {
    session: &'a Session,
    description: &'a str,
    /// Taken by the first attempt that gets that far, so that edges cannot delay the retries too.
    prefetch_timeout: Option<Duration>,
    /// Attempts that lost a conflict stay open, so that their uploads remain reserved.
    opened_ids: Vec<PublicationId>,
    uploaded_count: usize,
    uploaded_size: u64,
}

impl Publication<'_> {
    async fn run_attempt(&mut self, base_generation: u64, plan: &Plan) -> Result<u64> {
        let session = self.session;
        let id = PublicationId {
            base_generation,
            nonce: rand::random(),
        };
        session
            .call(Begin {
                id,
                time: get_unix_time(),
            })
            .await?;
        self.opened_ids.push(id);
        let renewals = async {
            loop {
                tokio::time::sleep(RENEWAL_INTERVAL).await;
                let _ = session
                    .call(Begin {
                        id,
                        time: get_unix_time(),
                    })
                    .await;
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
            if let Some(timeout) = self.prefetch_timeout.take() {
                let report = session.call(Prefetch { id, timeout }).await?;
                eprintln!(
                    "prefetched {} of {} segments, counted once per region",
                    report.cached_segment_count, report.requested_segment_count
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
        let progress = &create_progress_bar("uploading", size);
        futures::stream::iter(pack::split_into_packs(&sources, |(blob, _)| *blob))
            .map(Ok)
            .try_for_each_concurrent(UPLOAD_CONCURRENCY, |sources| {
                session.run_with_failover(move |origin| {
                    upload_blobs(session, origin, sources, progress)
                })
            })
            .await?;
        self.uploaded_count += missing.len();
        self.uploaded_size += size;
        Ok(())
    }

    async fn commit(&self, id: PublicationId, batch_count: usize) -> Result<u64> {
        let error = match self
            .session
            .call(Commit {
                id,
                batch_count,
                description: self.description.into(),
            })
            .await
        {
            Err(error)
                if matches!(
                    error.downcast_ref(),
                    None | Some(Rejection::GenerationNotRetained(_))
                ) =>
            {
                error
            }
            verdict => return verdict,
        };
        // The commit may be in the log. Whichever of it and the abort is first decides.
        match self.session.call(Abort { id }).await {
            Ok(generation) => generation.ok_or(error.context("nothing was changed")),
            Err(_) => Err(PublishError::UnknownOutcome {
                base_generation: id.base_generation,
                error,
            }
            .into()),
        }
    }
}
