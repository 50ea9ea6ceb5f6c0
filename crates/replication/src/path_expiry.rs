//! The leader's removal of the paths whose `--delete-after` period has ended.
//!
//! It is never urgent, so it gives way to [claims](ClaimCommand). Like a command, it takes one after a loss.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use anyhow::Result;
use splitkey_admin_api::publishing::{Commit, get_unix_time, split_changes};
use splitkey_catalog::{
    CatalogState, Command,
    state::{
        CatalogPath, Change, ClaimCommand, ClaimedPaths, ElapsedTime, ExpiredPaths, FormatVersion,
        MAX_CLAIM_DURATION, Provenance, PublicationId, Rejection,
    },
};

use super::{
    PublishingConfig, Replicator,
    admin::{self, RequestError},
};

pub(super) const REMOVAL_DESCRIPTION: &str = "remove paths whose --delete-after period has ended";
/// One publish can give every path an expiry time of its own. So once removals fill a fifth of
/// `max_generations`, and at least this many, they are combined into one per interval.
const MIN_UNPACED_REMOVAL_COUNT: u64 = 16;
const PACED_REMOVAL_INTERVAL: Duration = Duration::from_hours(1);
/// No further archive's removal starts after this time, so that the leader's other expiries get their turn.
const MAX_ROUND_DURATION: Duration = Duration::from_secs(1);
const CLAIM_RENEWAL_INTERVAL: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct PathExpirer {
    /// The paths need no search before this generation changes or its next deadline comes.
    path_search: Option<PathSearch>,
    /// The only publication that this origin has open for due paths.
    removal: Option<Removal>,
    /// The next removal then takes a random archive, so that one whose removals fail delays no other.
    was_removal_rejected: bool,
    /// By archive, since when its due paths have given way to claims.
    deferral_times: BTreeMap<CatalogPath, Instant>,
}

#[derive(Clone, Copy)]
struct PathSearch {
    generation: u64,
    next_deadline: Option<ElapsedTime>,
}

/// Its commit fails for as long as a region is unreachable, and is repeated without staging again.
struct Removal {
    id: PublicationId,
    /// `None` until every batch is staged.
    batch_count: Option<usize>,
    /// It is not committed while an earlier claim has one of these.
    deferring_paths: ClaimedPaths,
}

/// The changes that remove some due paths.
struct RemovalPlan {
    prefix: CatalogPath,
    changes: Vec<Change>,
    touched_paths: ClaimedPaths,
}

impl RemovalPlan {
    fn new(paths: Vec<CatalogPath>, format: FormatVersion) -> Self {
        let prefix = CatalogPath::find_common_prefix(&paths);
        // Only the removed paths then count, for conflicts and for `--if-generation`.
        let marks = (paths.first().cloned().map(Change::MarkCompared).into_iter())
            .chain([Change::MarkUncompared(prefix.clone())])
            .filter(|_| format >= FormatVersion::SEVENTH);
        let changes = Vec::from_iter(paths.into_iter().map(Change::Remove).chain(marks));
        Self {
            touched_paths: ClaimedPaths::from_changes(&prefix, &changes),
            prefix,
            changes,
        }
    }
}

/// Returns the time at which paths may next be removed, or `None` if removals are not paced.
fn find_paced_removal_time(
    state: &CatalogState,
    config: &PublishingConfig,
    now: ElapsedTime,
) -> Option<ElapsedTime> {
    let times = (state.iter_generations())
        .filter(|summary| summary.description == REMOVAL_DESCRIPTION)
        .filter_map(|summary| state.get_commit_time(summary.generation));
    let times = Vec::from_iter(times.filter(|time| now < *time + config.minimum_retention));
    let max_count = (config.max_generations / 5).max(MIN_UNPACED_REMOVAL_COUNT);
    let latest = *times.last()?;
    (times.len() as u64 >= max_count).then(|| latest + PACED_REMOVAL_INTERVAL)
}

async fn find_due_paths(
    replicator: &Replicator,
    state: &CatalogState,
    now: ElapsedTime,
) -> ExpiredPaths {
    let tree = state.get_current_tree().clone();
    (replicator.run_blocking(move |_| tree.find_expired_paths(now))).await
}

impl PathExpirer {
    pub fn find_next_deadline(
        &self,
        state: &CatalogState,
        config: &PublishingConfig,
    ) -> Option<ElapsedTime> {
        let deadline = self.path_search?.next_deadline?;
        let paced_time = find_paced_removal_time(state, config, state.get_elapsed_time());
        Some(paced_time.map_or(deadline, |paced| paced.max(deadline)))
    }

    pub fn is_own_publication(&self, id: PublicationId) -> bool {
        self.removal.as_ref().is_some_and(|own| own.id == id)
    }

    /// Removes the paths that are due at `now`, in one generation for each archive unless removals are paced.
    pub async fn remove_due_paths(
        &mut self,
        replicator: &Replicator,
        state: &CatalogState,
        now: ElapsedTime,
    ) -> Result<()> {
        if self.removal.is_some() {
            return self.finish_removal(replicator).await.map(drop);
        }
        let generation = state.generation();
        let paced_time = find_paced_removal_time(state, &replicator.0.config, now);
        let is_paused = paced_time.is_some_and(|time| now < time);
        if self.path_search.is_some_and(|search| {
            search.generation == generation
                && (is_paused || search.next_deadline.is_none_or(|deadline| now < deadline))
        }) {
            return Ok(());
        }
        let ExpiredPaths {
            mut paths,
            next_deadline,
        } = find_due_paths(replicator, state, now).await;
        self.path_search = Some(PathSearch {
            generation,
            next_deadline: if paths.is_empty() {
                next_deadline
            } else {
                Some(now)
            },
        });
        (self.deferral_times).retain(|archive, _| paths.iter().any(|path| archive.contains(path)));
        let start = Instant::now();
        while !paths.is_empty() && !is_paused && start.elapsed() < MAX_ROUND_DURATION {
            let index = match std::mem::take(&mut self.was_removal_rejected) {
                true => rand::random_range(0..paths.len()),
                false => 0,
            };
            // The archives below it count too, so that a due directory keeps its children.
            let archive = match paced_time {
                Some(_) => CatalogPath::default(),
                None => state.find_archive(paths[index].as_bytes()).clone(),
            };
            let own_paths = Vec::from_iter(paths.extract_if(.., |path| archive.contains(path)));
            (self.remove_archive_paths(replicator, state, now, archive, own_paths)).await?;
        }
        Ok(())
    }

    async fn remove_archive_paths(
        &mut self,
        replicator: &Replicator,
        state: &CatalogState,
        now: ElapsedTime,
        archive: CatalogPath,
        paths: Vec<CatalogPath>,
    ) -> Result<()> {
        let (catalog, format) = (&replicator.0.catalog, state.get_format_version());
        let plan = (replicator.run_blocking(move |_| RemovalPlan::new(paths, format))).await;
        let create_id = || PublicationId {
            base_generation: state.generation(),
            nonce: rand::random(),
        };
        let id = create_id();
        let is_claimed = || {
            (replicator
                .get_applied_state()
                .find_overlapping_claim(id.nonce, &plan.touched_paths))
            .is_some()
        };
        // Consecutive claims must not keep a path public for good.
        let is_overdue = (self.deferral_times.get(&archive))
            .is_some_and(|time| time.elapsed() > MAX_CLAIM_DURATION);
        if !is_overdue && is_claimed() {
            self.deferral_times
                .entry(archive)
                .or_insert_with(Instant::now);
            self.was_removal_rejected = true;
            return Ok(());
        }
        let rejection = self.run_removal(replicator, id, &plan, is_overdue).await?;
        if rejection.is_none() {
            self.deferral_times.remove(&archive);
        }
        if !matches!(rejection, Some(Rejection::Conflict { .. }))
            || format < FormatVersion::SEVENTH
            || is_claimed()
        {
            return Ok(());
        }

        let id = create_id();
        let renewal =
            ClaimCommand::create_renewal(id, replicator.0.name.clone(), plan.touched_paths, format);
        let renew_claim = || catalog.propose(replicator.attach_time(renewal.clone().into()));
        let renewals = async {
            loop {
                tokio::time::sleep(CLAIM_RENEWAL_INTERVAL).await;
                let _ = renew_claim().await;
            }
        };
        let attempt = async {
            if renew_claim().await?.is_ok() {
                let state = catalog.read_barrier().await?;
                let mut paths = find_due_paths(replicator, &state, now).await.paths;
                paths.retain(|path| archive.contains(path));
                if !paths.is_empty() {
                    let plan =
                        (replicator.run_blocking(move |_| RemovalPlan::new(paths, format))).await;
                    let base_generation = state.generation();
                    let id = PublicationId {
                        base_generation,
                        ..id
                    };
                    self.run_removal(replicator, id, &plan, is_overdue).await?;
                }
            }
            anyhow::Ok(())
        };
        let result = tokio::select! {
            result = attempt => result,
            never = renewals => never,
        };
        catalog
            .propose(ClaimCommand::Release(id.nonce).into())
            .await??;
        result
    }

    /// Stages and commits `plan`, and returns the catalog's rejection. After an error, `self.removal` can stay open.
    async fn run_removal(
        &mut self,
        replicator: &Replicator,
        id: PublicationId,
        plan: &RemovalPlan,
        ignores_claims: bool,
    ) -> Result<Option<Rejection>> {
        // It becomes the date of the listings, which one clock that is ahead must not set.
        let time = (replicator.read_majority_time().await?).min(get_unix_time());
        let provenance = Provenance {
            author: replicator.0.name.clone(),
            prefix: Some(plan.prefix.clone()),
            is_archive: false,
        };
        let removal = self.removal.insert(Removal {
            id,
            batch_count: None,
            deferring_paths: match ignores_claims {
                true => ClaimedPaths::default(),
                false => plan.touched_paths.clone(),
            },
        });
        let begin = replicator.attach_time(Command::BeginScoped {
            id,
            time,
            provenance,
            quota: None,
        });
        let batches = split_changes(&plan.changes);
        for batch_index in std::iter::once(None).chain((0..batches.len()).map(Some)) {
            let command = batch_index.map_or_else(
                || begin.clone(),
                |batch_index| Command::Stage {
                    id,
                    batch_index,
                    changes: batches[batch_index].into(),
                },
            );
            if let Err(rejection) = replicator.0.catalog.propose(command).await? {
                return self.abort_removal(replicator, id, rejection).await;
            }
        }
        removal.batch_count = Some(batches.len());
        self.finish_removal(replicator).await
    }

    async fn finish_removal(&mut self, replicator: &Replicator) -> Result<Option<Rejection>> {
        let Some(Removal {
            id,
            batch_count,
            ref deferring_paths,
        }) = self.removal
        else {
            return Ok(None);
        };
        let claim =
            (replicator.get_applied_state()).find_overlapping_claim(id.nonce, deferring_paths);
        let rejection = match (batch_count, claim) {
            (None, _) => Rejection::Refused("its staging was interrupted".into()),
            (_, Some((author, path))) => Rejection::Refused(format!("{author} has claimed {path}")),
            (Some(batch_count), None) => {
                let commit = Commit {
                    id,
                    batch_count,
                    description: REMOVAL_DESCRIPTION.into(),
                };
                match admin::commit_publication(replicator, commit, None).await {
                    Ok(_) => {
                        self.removal = None;
                        return Ok(None);
                    }
                    Err(RequestError::Rejected(rejection)) => rejection,
                    Err(transient) => return Err(transient.into()),
                }
            }
        };
        self.abort_removal(replicator, id, rejection).await
    }

    async fn abort_removal(
        &mut self,
        replicator: &Replicator,
        id: PublicationId,
        cause: Rejection,
    ) -> Result<Option<Rejection>> {
        tracing::info!("expiry is postponed: {cause}");
        replicator
            .0
            .catalog
            .propose(Command::Abort { id })
            .await??;
        (self.removal, self.was_removal_rejected) = (None, true);
        Ok(Some(cause))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::retention::tests::publish_generation;

    #[test]
    fn removals_are_paced_while_they_fill_a_fifth_of_the_history() {
        let config = PublishingConfig::default();
        for (count, description, age, is_paced) in [
            (199, REMOVAL_DESCRIPTION, Duration::ZERO, false),
            (200, REMOVAL_DESCRIPTION, Duration::ZERO, true),
            (200, REMOVAL_DESCRIPTION, Duration::from_hours(45), false),
            (200, "publish", Duration::ZERO, false),
        ] {
            let mut state = CatalogState::new();
            (0..count).for_each(|_| publish_generation(&mut state, "a", description));
            let latest = state.get_commit_time(count).unwrap();
            let expected = is_paced.then(|| latest + Duration::from_hours(1));
            assert_eq!(
                find_paced_removal_time(&state, &config, latest + age),
                expected
            );
        }
    }
}
