//! Requests that take a publication from its beginning to its end.

use std::{
    sync::Arc,
    time::{Duration, SystemTime},
};

use splitkey_admin_api::publishing::*;
use splitkey_catalog::{
    CatalogState, Command, ProposeError,
    state::{
        CatalogPath, Change, Content, ExtensionCommand, FormatVersion, MAX_PATH_LENGTH, Outcome,
        Provenance, PublicationId, Quota, Rejection,
    },
};
use splitkey_store::BlobRef;

use super::{
    Context, MAX_REQUEST_TIMEOUT, Reply, RequestError, admission::Permit, commit::commit_with_state,
};
use crate::clock::read_time_bounds;

/// On a full disk a proposal fails after this time, instead of after the catalog's commit timeout.
const FULL_DISK_TIMEOUT: Duration = Duration::from_secs(2);

/// Changes for which a recent check of the logs' space suffices.
const MAX_SMALL_BATCH_LENGTH: usize = 32;

impl Context {
    /// This is the only check of a credential's prefixes. The catalog keeps a publication's changes
    /// within its prefix, and only its publisher knows the nonce with which later requests name it.
    pub(super) fn create_provenance(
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
        self.peer.get_prefixes()?;
        Some(Quota::new(self.replicator.0.config.max_staged_paths))
    }

    /// Fails if this publisher has replaced or removed more than the origins remember for one.
    fn check_history_usage(&self) -> Result<(), Rejection> {
        let (inner, author) = (&self.replicator.0, &self.peer.name);
        let usage = inner.catalog.subscribe().borrow().get_history_usage(author);
        let key = if usage.path_count > inner.config.max_former_paths {
            "max_former_paths"
        } else if usage.symlink_size as u64 > inner.config.max_former_symlink_size.as_u64() {
            "max_former_symlink_size"
        } else {
            return Ok(());
        };
        Err(Rejection::Refused(format!(
            "publisher {author} has replaced or removed {} paths and {} bytes of symlinks, which the \
             origins keep in memory; raise publishing.{key} on them",
            usage.path_count, usage.symlink_size
        )))
    }

    pub(super) async fn admit_publication(&self, begin: &BeginScoped) -> Result<Permit, Rejection> {
        let admission = self
            .replicator
            .0
            .commit_queue
            .get_admission(begin.is_archive);
        admission.admit_publication(&self.peer.name).await
    }

    /// Returns a copy of the applied state after `command`, which is not proposed.
    pub(super) async fn preview_command(
        &self,
        command: Command,
    ) -> Result<CatalogState, Rejection> {
        let mut state = CatalogState::clone(&self.replicator.get_applied_state());
        (self.replicator)
            .run_blocking(move |_| state.apply(command).map(|_| state))
            .await
    }

    pub(super) async fn propose(&self, command: Command) -> Result<u64, RequestError> {
        (self.wait_for_outcome(self.replicator.0.catalog.propose(command))).await
    }

    pub(super) async fn wait_for_outcome(
        &self,
        proposal: impl Future<Output = Result<Outcome, ProposeError>>,
    ) -> Result<u64, RequestError> {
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
            outcome = proposal => Ok(outcome??),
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

impl Context {
    fn create_begin(&self, request: BeginScoped) -> Result<Command, Rejection> {
        Ok(self.replicator.attach_time(Command::BeginScoped {
            id: request.id,
            time: limit_time(request.time),
            provenance: self.create_provenance(request.prefix, request.is_archive)?,
            quota: self.create_quota(),
        }))
    }

    pub(super) fn create_staged_begin(&self, request: &BeginStaged) -> Result<Command, Rejection> {
        self.check_changes(&request.changes)?;
        let stage = Command::Stage {
            id: request.begin.id,
            batch_index: 0,
            changes: request.changes.clone(),
        };
        let commands = Box::new([self.create_begin(request.begin.clone())?, stage]);
        Ok(Command::Extension(ExtensionCommand::BeginStaged(commands)))
    }

    pub(super) async fn check_space_for_begin(
        &self,
        request: &BeginStaged,
    ) -> Result<(), RequestError> {
        let is_small = request.changes.len() <= MAX_SMALL_BATCH_LENGTH;
        if request.begin.is_archive && !(is_small && self.has_recent_space_check()) {
            (self.replicator.0.catalog)
                .check_reserved_log_space(adds_file(&request.changes))
                .await?;
        }
        Ok(())
    }

    fn check_changes(&self, changes: &[Change]) -> Result<(), Rejection> {
        check_batch(changes)?;
        if self.create_quota().is_some()
            && changes.iter().any(|change| change.get_entry().is_some())
        {
            self.check_history_usage()?;
        }
        Ok(())
    }
}

fn adds_file(changes: &[Change]) -> bool {
    (changes.iter()).any(|change| matches!(change, Change::PutFile(..)))
}

pub(super) async fn begin_scoped(context: Context, request: BeginScoped) -> Reply<BeginScoped> {
    context.replicator.adopt_bucket_if_new().await?;
    let is_renewal = (context
        .replicator
        .get_applied_state()
        .get_reserved_blobs(request.id))
    .is_some();
    let _permit = match is_renewal {
        true => None,
        false => Some(context.admit_publication(&request).await?),
    };
    if request.is_archive {
        (context.replicator.0.catalog.check_reserved_log_space(false)).await?;
    }
    context.propose(context.create_begin(request)?).await
}

pub(super) async fn begin_staged(context: Context, request: BeginStaged) -> Reply<BeginStaged> {
    context.replicator.adopt_bucket_if_new().await?;
    context
        .wait_for_claims(&request, &context.create_staged_begin(&request)?)
        .await;
    let _permit = context.admit_publication(&request.begin).await?;
    context.check_space_for_begin(&request).await?;
    context
        .propose(context.create_staged_begin(&request)?)
        .await
}

/// Bounds the time for which responses wait while every origin applies `changes`.
fn check_batch(changes: &[Change]) -> Result<(), Rejection> {
    for change in changes {
        if let Some((path, entry)) = change.get_path().zip(change.get_entry())
            && matches!(&entry.content, Content::Symlink(target) if target.len() > MAX_PATH_LENGTH)
        {
            return Err(Rejection::Refused(format!(
                "the target of symlink {path} is longer than {MAX_PATH_LENGTH} bytes"
            )));
        }
    }
    if split_changes(changes).len() > 1 {
        return Err(Rejection::Refused(format!(
            "a batch may have at most {BATCH_LENGTH} changes and {MAX_BATCH_SIZE} bytes of names"
        )));
    }
    Ok(())
}

pub(super) async fn stage(context: Context, request: Stage) -> Reply<Stage> {
    let Stage {
        id,
        batch_index,
        changes,
    } = request;
    context.check_changes(&changes)?;
    if adds_file(&changes)
        && (context
            .read_state_with(id)
            .await?
            .get_publication_provenance(id))
        .is_some_and(|own| own.is_archive)
    {
        context.check_space_for_additions().await?;
    }
    context
        .propose(Command::Stage {
            id,
            batch_index,
            changes,
        })
        .await
}

pub(super) async fn check_log_space(context: Context, _: CheckLogSpace) -> Reply<CheckLogSpace> {
    Ok(context
        .replicator
        .0
        .catalog
        .check_reserved_log_space(true)
        .await?)
}

pub(super) async fn get_clock(context: Context, _: GetClock) -> Reply<GetClock> {
    context.read_state().await?;
    let bounds =
        (read_time_bounds(&context.replicator).await).map_err(RequestError::from_transient)?;
    let Some(reading) = context.replicator.read_elapsed_time() else {
        return Ok(CatalogClock::from_unix_time(bounds.latest));
    };
    let own_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    // This origin's clock is the more precise, unless the majority shows that it is wrong.
    let seconds = match (bounds.earliest..=bounds.latest + 2).contains(&own_time.as_secs()) {
        true => own_time.as_secs(),
        false => bounds.latest,
    };
    Ok(CatalogClock {
        elapsed: reading.time,
        since_epoch: Duration::new(seconds, own_time.subsec_nanos()),
    })
}

pub(super) async fn read_reserved_blobs(
    context: &Context,
    id: PublicationId,
) -> Result<Vec<BlobRef>, RequestError> {
    let state = context.read_state().await?;
    let batches = state.get_reserved_blobs(id);
    Ok(batches.ok_or(Rejection::UnknownPublication)?.concat())
}

impl Context {
    async fn store_on_all(&self, blobs: Vec<BlobRef>, timeout: Duration) {
        let storing = self.replicator.store_on_all(blobs.into());
        if (tokio::time::timeout(timeout.min(MAX_REQUEST_TIMEOUT), storing).await).is_err() {
            tracing::info!("a publish proceeds while some origins still lack its blobs");
        }
    }

    /// The log checks the commit against all that a stale state can lack.
    async fn read_staged_state(&self, commit: &Commit) -> Result<Arc<CatalogState>, RequestError> {
        let is_staged = |state: &CatalogState| {
            let batches = state.get_reserved_blobs(commit.id);
            batches.is_some_and(|batches| batches.len() == commit.batch_count)
                && state.get_format_version() >= FormatVersion::SEVENTH
        };
        self.read_state_unless(is_staged).await
    }
}

pub(super) async fn replicate(context: Context, request: Replicate) -> Reply<Replicate> {
    let blobs = read_reserved_blobs(&context, request.id).await?;
    context.store_on_all(blobs, request.timeout).await;
    Ok(())
}

pub(super) async fn commit(context: Context, request: Commit) -> Reply<Commit> {
    let state = context.read_staged_state(&request).await?;
    commit_with_state(
        &context.replicator,
        &state,
        request,
        Some(&context.peer),
        async {},
    )
    .await
}

pub(super) async fn replicate_and_commit(
    context: Context,
    ReplicateAndCommit { commit, timeout }: ReplicateAndCommit,
) -> Reply<ReplicateAndCommit> {
    let state = context.read_staged_state(&commit).await?;
    let blobs = (state.get_reserved_blobs(commit.id).unwrap_or_default()).concat();
    let replication = context.store_on_all(blobs, timeout);
    commit_with_state(
        &context.replicator,
        &state,
        commit,
        Some(&context.peer),
        replication,
    )
    .await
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
