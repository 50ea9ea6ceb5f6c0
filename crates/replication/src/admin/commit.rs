//! The commit of a publication: counting its blobs' copies, and bounding its dates by the clock.

use std::{
    collections::HashMap,
    sync::Arc,
    time::{Duration, Instant},
};

use futures::{FutureExt, StreamExt, TryStreamExt};
use splitkey_admin_api::publishing::Commit;
use splitkey_catalog::{
    CatalogState, Command,
    state::{
        CatalogPath, CommitLimits, CommitRequest, FormatVersion, MAX_DATE_LEAD, Rejection,
        sanitize_description,
    },
};
use splitkey_link::PeerIdentity;
use tokio::{sync::Mutex, time::sleep};

use super::{Replicator, Reply, RequestError, admission::Admission};
use crate::{clock::TimeBounds, path_expiry::REMOVAL_DESCRIPTION};

/// Batches of reserved blobs whose copies a commit counts at once.
const COMMIT_CONCURRENCY: usize = 8;
/// Where a commit's date is too far ahead, a pause lets the clock catch up. It is bounded,
/// because a wrong clock must not stop publishing.
const MAX_COMMIT_DELAY_SECONDS: u64 = 2;

#[derive(Default)]
pub(crate) struct CommitQueue {
    publish_admission: Admission,
    /// Removals, holds, takedowns and rollbacks can be urgent, so they do not queue behind publishes.
    urgent_admission: Admission,
    /// These locks order the commits that wait for the clock in catalog format 6. Each author has one position
    /// at a time.
    author_locks: parking_lot::Mutex<HashMap<String, Arc<Mutex<()>>>>,
    commit_lock: Mutex<()>,
}

impl CommitQueue {
    /// `is_archive` is true for the publish of a directory.
    pub(super) fn get_admission(&self, is_archive: bool) -> &Admission {
        match is_archive {
            true => &self.publish_admission,
            false => &self.urgent_admission,
        }
    }

    async fn acquire_locks(&self, author: &str) -> impl Send {
        let author_lock = Arc::clone(self.author_locks.lock().entry(author.into()).or_default());
        (
            author_lock.lock_owned().await,
            self.commit_lock.lock().await,
        )
    }
}

/// A reading of the voters' clocks, from which a commit takes its time and its latest date.
pub(super) struct CommitBuilder {
    time: TimeBounds,
    started_at: Instant,
    clocks_read_at: Instant,
}

impl CommitBuilder {
    pub async fn read_clocks(replicator: &Replicator) -> Result<Self, RequestError> {
        let started_at = Instant::now();
        Ok(Self {
            time: (replicator.read_recent_time_bounds().await)
                .map_err(RequestError::from_transient)?,
            started_at,
            clocks_read_at: Instant::now(),
        })
    }

    /// In catalog format 6, durations count from this time, so it must not be too early.
    fn get_commit_time(&self) -> u64 {
        self.time.latest + self.started_at.elapsed().as_secs()
    }

    fn get_max_date(&self) -> u64 {
        self.time.earliest + self.clocks_read_at.elapsed().as_secs() + MAX_DATE_LEAD
    }

    /// `state` has the publication, and precedes the count of its blobs' copies.
    pub async fn build_request(
        &mut self,
        state: &CatalogState,
        commit: Commit,
        peer: Option<&PeerIdentity>,
    ) -> CommitRequest {
        if state.get_format_version() >= FormatVersion::SEVENTH {
            // The commit records this time for the next one, so it must not be too late.
            let time = self.time.select_time(state.get_recorded_time(commit.id));
            (self.time.earliest, self.time.latest) = (time, time);
            self.started_at = self.clocks_read_at;
        }
        let provenance = state.get_publication_provenance(commit.id);
        let prefix = provenance.and_then(|provenance| provenance.prefix.as_ref());
        let granted_prefixes = peer
            .and_then(PeerIdentity::get_prefixes)
            .unwrap_or_default();
        let granted_prefix = (granted_prefixes.iter().flat_map(CatalogPath::parse))
            .filter(|granted| prefix.is_some_and(|prefix| granted.contains(prefix)))
            .min();
        let mut request = CommitRequest {
            id: commit.id,
            batch_count: commit.batch_count,
            durability_epoch: state.get_durability_epoch(),
            time: self.get_commit_time(),
            description: sanitize_description(&commit.description),
            limits: CommitLimits {
                max_date: self.get_max_date(),
                granted_prefix,
                ..CommitLimits::default()
            },
        };
        // The leader recognizes its own removals by their description.
        if peer.is_some() && request.description == REMOVAL_DESCRIPTION {
            request.description.insert_str(0, "publish: ");
        }
        // A loss of history uses up the whole lead, so even a first change would have its date withheld.
        // Concurrent commits share this wait.
        if state.get_history_loss_date() > self.time.earliest
            && state.get_format_version() >= FormatVersion::SEVENTH
            && state.get_withheld_date().is_none()
        {
            self.wait_for_next_date(state, &mut request).await;
        }
        request
    }

    /// Waits for the clock, and raises the `max_date` of `request` past the latest date of `state`.
    async fn wait_for_next_date(&self, state: &CatalogState, request: &mut CommitRequest) {
        let next_date = state.get_latest_date() + 1;
        let delay = next_date.saturating_sub(self.get_max_date());
        sleep(Duration::from_secs(delay.min(MAX_COMMIT_DELAY_SECONDS))).await;
        request.limits.max_date = self.get_max_date().max(next_date);
    }
}

impl Replicator {
    pub(super) fn create_commit_command(
        &self,
        peer: Option<&PeerIdentity>,
        request: CommitRequest,
    ) -> Command {
        let command = Command::CommitWithLimits(request);
        self.attach_time(match peer {
            Some(peer) => self.0.catalog.attach_author(peer, command),
            None => command,
        })
    }
}

/// Commits after a read barrier.
pub(crate) async fn commit_publication(
    replicator: &Replicator,
    commit: Commit,
    peer: Option<&PeerIdentity>,
) -> Reply<Commit> {
    let state = replicator.0.catalog.read_barrier().await?;
    commit_with_state(replicator, &state, commit, peer, async {}).await
}

/// Counts the copies afresh: since the upload, a voter may have returned with an older disk.
/// `state` has all batches of the publication. `peer` is `None` for this origin's own publication.
/// The commit also waits for `replication`.
pub(super) async fn commit_with_state(
    replicator: &Replicator,
    state: &CatalogState,
    commit: Commit,
    peer: Option<&PeerIdentity>,
    replication: impl Future<Output = ()>,
) -> Reply<Commit> {
    let (id, catalog) = (commit.id, &replicator.0.catalog);
    if let Some(outcome) = state.get_outcome(id) {
        return Ok(outcome?);
    }
    let view = replicator.get_cluster_view();
    let batches = (state.get_reserved_blobs(id)).ok_or(Rejection::UnknownPublication)?;
    let provenance = state.get_publication_provenance(id);
    // Only the publish of a directory can upload a blob again.
    let can_upload = provenance.is_none_or(|provenance| provenance.is_archive);
    let count_copies = async {
        futures::stream::iter(batches.to_vec())
            .map(Ok)
            .try_for_each_concurrent(COMMIT_CONCURRENCY, |blobs| {
                // The origins delete a blob that was taken down after it was staged.
                let served = blobs
                    .iter()
                    .filter(|blob| !state.get_takedowns().contains(blob))
                    .filter(|blob| can_upload || !state.get_lifted_blobs().contains(blob));
                replicator.store_on_majority(&view, served.copied().collect())
            })
            .await
    };
    let read_clocks = CommitBuilder::read_clocks(replicator);
    let ((), mut builder, ()) = tokio::try_join!(count_copies, read_clocks, replication.map(Ok))?;
    let mut request = builder.build_request(state, commit, peer).await;
    let admission = replicator.0.commit_queue.get_admission(can_upload);
    let propose_request = async |request| {
        let _permit = admission
            .acquire_permit(peer.map_or("", |peer| &peer.name))
            .await;
        propose_commit(replicator, peer, request, view.voters_version).await
    };
    if let Some(generation) = propose_request(request.clone()).await? {
        return Ok(generation);
    }
    let author = provenance.map_or("", |provenance| &provenance.author);
    let _locks = replicator.0.commit_queue.acquire_locks(author).await;
    loop {
        // Of the commits that have waited for one date, on any origin, only the first gets it.
        builder
            .wait_for_next_date(&*catalog.read_barrier().await?, &mut request)
            .await;
        request.time = builder.get_commit_time();
        if let Some(generation) = propose_request(request.clone()).await? {
            return Ok(generation);
        }
    }
}

/// Returns `None` if, in catalog format 6, the latest date has reached the request's `max_date`.
async fn propose_commit(
    replicator: &Replicator,
    peer: Option<&PeerIdentity>,
    request: CommitRequest,
    voters_version: u64,
) -> Result<Option<u64>, RequestError> {
    let catalog = &replicator.0.catalog;
    let command = replicator.create_commit_command(peer, request);
    match catalog.propose_for_voters(command, voters_version).await? {
        Err(Rejection::DateLimitReached) => Ok(None),
        // No verdict on the publication: the caller repeats the request.
        Err(rejection @ Rejection::DurabilityEpochChanged) => {
            Err(RequestError::from_transient(rejection))
        }
        outcome => Ok(Some(outcome?)),
    }
}
