//! Requests that take a publication from its beginning to its end.

use std::time::{Duration, Instant};

use futures::{StreamExt, TryStreamExt};
use splitkey_admin_api::publishing::*;
use splitkey_catalog::{
    Command,
    state::{CatalogPath, MAX_DATE_LEAD, Provenance, PublicationId, Quota, Rejection},
};
use splitkey_store::BlobRef;

use super::{Context, Replicator, Reply, RequestError};
use crate::clock::read_time_bounds;

/// Batches of reserved blobs whose copies a commit counts at once.
const COMMIT_CONCURRENCY: usize = 8;
/// Each commit advances dates by a second, so this pause lets the clock catch up. It is bounded,
/// because a wrong clock must not stop publishing.
const MAX_COMMIT_DELAY_SECONDS: u64 = 2;

/// The part of `max_generations` that one publisher may fill within `minimum_retention`. By default
/// it allows a publish every 5 minutes.
const PUBLISHER_GENERATION_PERCENT: u64 = 60;
/// On a full disk a proposal fails after this time, instead of after the catalog's commit timeout.
const FULL_DISK_TIMEOUT: Duration = Duration::from_secs(2);

impl Context {
    /// This is the only check of a credential's prefixes. The catalog keeps a publication's changes
    /// within its prefix, and only its publisher knows the nonce with which later requests name it.
    fn create_provenance(
        &self,
        prefix: Option<CatalogPath>,
        is_archive: bool,
    ) -> Result<Provenance, Rejection> {
        let author = self.peer.name.to_string();
        let affected = prefix.clone().unwrap_or_default();
        let is_allowed = |allowed: &String| {
            CatalogPath::parse(allowed).is_ok_and(|allowed| allowed.contains(&affected))
        };
        match self.peer.get_prefixes() {
            Some(allowed) if !allowed.iter().any(is_allowed) => Err(Rejection::Refused(format!(
                "publisher {author} may change only {}, and this command affects {affected}",
                allowed.join(" or "),
            ))),
            _ => Ok(Provenance {
                author,
                prefix,
                is_archive,
            }),
        }
    }

    /// Returns `None` for an administrator.
    fn create_quota(&self) -> Option<Quota> {
        let config = &self.replicator.0.config;
        let is_root = |prefix: &String| CatalogPath::parse(prefix).is_ok_and(|path| path.is_root());
        let share = (config.max_generations).saturating_mul(PUBLISHER_GENERATION_PERCENT);
        Some(Quota {
            max_staged_paths: config.max_staged_paths,
            // With the prefix `/`, no archive belongs to another.
            max_recent_generations: if self.peer.get_prefixes()?.iter().any(is_root) {
                u64::MAX
            } else {
                share.div_ceil(100).max(1)
            },
            counted_since: get_unix_time().saturating_sub(config.minimum_retention.as_secs()),
        })
    }

    async fn propose(&self, command: Command) -> Result<u64, RequestError> {
        let replicator = &self.replicator;
        let wait_for_full_disk = async {
            loop {
                tokio::time::sleep(FULL_DISK_TIMEOUT).await;
                if (replicator.run_blocking(|inner| inner.free_space.is_disk_full())).await {
                    break;
                }
            }
        };
        tokio::select! {
            outcome = replicator.0.catalog.propose(command) => Ok(outcome??),
            () = wait_for_full_disk => Err(RequestError::from_transient(format!(
                "the log entry was not stored within {FULL_DISK_TIMEOUT:?}"
            ))),
        }
    }
}

/// Dates never go back, so one clock that is ahead must not be able to set them.
fn limit_time(publisher_time: u64) -> u64 {
    publisher_time.min(get_unix_time())
}

pub(super) async fn begin(context: Context, Begin { id, time }: Begin) -> Reply<Begin> {
    let provenance = context.create_provenance(Some(CatalogPath::default()), false)?;
    let (time, quota) = (limit_time(time), context.create_quota());
    let command = (context.replicator).create_begin_command(id, time, provenance, quota);
    context.propose(command).await
}

pub(super) async fn begin_scoped(context: Context, request: BeginScoped) -> Reply<BeginScoped> {
    let BeginScoped {
        id,
        time,
        prefix,
        is_archive,
    } = request;
    let provenance = context.create_provenance(prefix, is_archive)?;
    let time = limit_time(time);
    context
        .propose(Command::BeginScoped {
            id,
            time,
            provenance,
            quota: context.create_quota(),
        })
        .await
}

pub(super) async fn stage(context: Context, request: Stage) -> Reply<Stage> {
    let Stage {
        id,
        batch_index,
        changes,
    } = request;
    context
        .propose(Command::Stage {
            id,
            batch_index,
            changes,
        })
        .await
}

pub(super) async fn read_reserved_blobs(
    context: &Context,
    id: PublicationId,
) -> Result<Vec<BlobRef>, RequestError> {
    let state = context.read_state().await?;
    let batches = state.get_reserved_blobs(id);
    Ok(batches.ok_or(Rejection::UnknownPublication)?.concat())
}

pub(super) async fn replicate(context: Context, request: Replicate) -> Reply<Replicate> {
    let blobs = read_reserved_blobs(&context, request.id).await?;
    let storing = context.replicator.store_on_all(blobs.into());
    if tokio::time::timeout(request.timeout, storing)
        .await
        .is_err()
    {
        tracing::info!("a publish proceeds while some origins still lack its blobs");
    }
    Ok(())
}

pub(super) async fn commit(context: Context, request: Commit) -> Reply<Commit> {
    commit_publication(&context.replicator, request).await
}

/// Counts the copies afresh: since the upload, a voter may have returned with an older disk.
pub(crate) async fn commit_publication(replicator: &Replicator, request: Commit) -> Reply<Commit> {
    let Commit {
        id,
        batch_count,
        description,
    } = request;
    let catalog = &replicator.0.catalog;
    let latest_date = catalog.subscribe().borrow().get_latest_date();
    let excess_lead = (latest_date + 1).saturating_sub(get_unix_time() + MAX_DATE_LEAD);
    if excess_lead > 0 {
        tokio::time::sleep(Duration::from_secs(
            excess_lead.min(MAX_COMMIT_DELAY_SECONDS),
        ))
        .await;
    }
    let started_at = Instant::now();
    let (state, time_bounds) = tokio::join!(catalog.read_barrier(), read_time_bounds(replicator));
    let state = state?;
    if let Some(outcome) = state.get_outcome(id) {
        return Ok(outcome?);
    }
    let view = replicator.get_cluster_view();
    let batches = (state.get_reserved_blobs(id)).ok_or(Rejection::UnknownPublication)?;
    futures::stream::iter(batches.to_vec())
        .map(Ok)
        .try_for_each_concurrent(COMMIT_CONCURRENCY, |blobs| {
            replicator.store_on_majority(&view, blobs)
        })
        .await?;
    let command = Command::Commit {
        id,
        batch_count,
        durability_epoch: state.get_durability_epoch(),
        // The previous generation's retention counts from this time, so it must not be too early.
        // Origins of release 0.1.0 do not report their clocks.
        time: time_bounds.map_or_else(get_unix_time, |bounds| {
            bounds.latest + started_at.elapsed().as_secs()
        }),
        description,
    };
    match catalog
        .propose_for_voters(command, view.voters_version)
        .await?
    {
        // No verdict on the publication: the caller repeats the request.
        Err(rejection @ Rejection::DurabilityEpochChanged) => {
            Err(RequestError::from_transient(rejection))
        }
        outcome => Ok(outcome?),
    }
}

pub(super) async fn abandon(context: Context, Abandon { id }: Abandon) -> Reply<Abandon> {
    context.propose(Command::Abandon { id }).await.map(drop)
}

pub(super) async fn abort(context: Context, Abort { id }: Abort) -> Reply<Abort> {
    context.propose(Command::Abort { id }).await?;
    match context.read_state().await?.get_outcome(id) {
        None | Some(Err(Rejection::Conflict { .. })) => Ok(None),
        Some(outcome) => Ok(Some(outcome?)),
    }
}

impl Replicator {
    /// Drops `provenance` and `quota` while the catalog has format 1.
    pub(crate) fn create_begin_command(
        &self,
        id: PublicationId,
        time: u64,
        provenance: Provenance,
        quota: Option<Quota>,
    ) -> Command {
        let command = Command::BeginScoped {
            id,
            time,
            provenance,
            quota,
        };
        match self.0.catalog.subscribe().borrow().get_format_version()
            >= command.get_format_version()
        {
            true => command,
            false => Command::Begin { id, time },
        }
    }
}
