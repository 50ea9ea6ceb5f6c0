//! The leader's expiry of history, of abandoned publications and of paths kept by `--delete-after`,
//! and its release of a withheld date.
//!
//! It acts only on what is due by the catalog's own [elapsed time](splitkey_catalog::state::ElapsedTime),
//! and advances that counter only while some duration is running.

use std::time::{Duration, Instant};

use splitkey_admin_api::publishing::{Commit, get_unix_time, split_changes};
use splitkey_catalog::{
    Catalog, CatalogState, Command,
    state::{CatalogPath, Change, ElapsedTime, FormatVersion, Provenance, PublicationId},
};

use super::{
    PublishingConfig, Replicator,
    admin::{self, RequestError},
    retention::plan_retention,
};

const CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// A publisher renews its publication every 10 s.
const ABANDONMENT_TIMEOUT: Duration = Duration::from_mins(2);

/// Longer than the second by which a release advances the dates, so the clock catches up with them.
const DATE_RELEASE_DELAY: Duration = Duration::from_millis(1250);

const MIN_RECORDING_INTERVAL: Duration = Duration::from_secs(5);
const MAX_RECORDING_INTERVAL: Duration = Duration::from_mins(5);

pub(super) const REMOVAL_DESCRIPTION: &str = "remove paths whose --delete-after period has ended";
/// One publish can give every path an expiry time of its own. So once removals fill a fifth of
/// `max_generations`, and at least this many, they are combined into one per interval.
const MIN_UNPACED_REMOVAL_COUNT: u64 = 16;
const PACED_REMOVAL_INTERVAL: Duration = Duration::from_hours(1);

#[derive(Default)]
struct Expirer {
    /// The paths need no search before this generation changes or its next deadline comes.
    path_search: Option<PathSearch>,
    /// The only publication that this origin has open for due paths.
    removal: Option<Removal>,
    /// The next removal then takes a random archive, so that one whose removals fail delays no other.
    was_removal_rejected: bool,
    /// The withheld date, and when this origin first saw it.
    withheld_date: Option<(u64, Instant)>,
}

#[derive(Clone, Copy)]
struct PathSearch {
    generation: u64,
    next_deadline: Option<ElapsedTime>,
}

/// Its commit fails for as long as a region is unreachable, and is repeated without staging again.
#[derive(Clone, Copy)]
struct Removal {
    id: PublicationId,
    /// `None` until every batch is staged.
    batch_count: Option<usize>,
}

pub(super) async fn expire_periodically(replicator: Replicator) {
    let mut expirer = Expirer::default();
    let mut views = replicator.0.catalog.subscribe_cluster();
    loop {
        drop((views.wait_for(|view| view.leader.as_ref() == Some(&replicator.0.name))).await);
        splitkey_link::wait_for_tick(CHECK_INTERVAL).await;
        if let Err(error) = expirer.expire_due_items(&replicator).await {
            tracing::info!("expiry is postponed: {error:#}");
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

/// Keeps only the paths at or below one path's archive, so that their removal conflicts with no
/// other archive's publish. A due directory thus keeps its children.
fn retain_one_archive(state: &CatalogState, paths: &mut Vec<CatalogPath>, index: usize) {
    if let Some(path) = paths.get(index) {
        let archive = state.find_archive(path.as_bytes());
        paths.retain(|path| archive.contains(path));
    }
}

/// Returns how much time may pass unrecorded while `remaining` is left until the next deadline. A
/// restart loses that much.
fn get_recording_interval(remaining: Duration) -> Duration {
    (remaining / 10).clamp(MIN_RECORDING_INTERVAL, MAX_RECORDING_INTERVAL)
}

async fn propose_command(catalog: &Catalog, command: Command) -> anyhow::Result<()> {
    catalog.propose(command).await??;
    Ok(())
}

impl Expirer {
    async fn expire_due_items(&mut self, replicator: &Replicator) -> anyhow::Result<()> {
        if replicator.get_cluster_view().leader.as_ref() != Some(&replicator.0.name) {
            return Ok(());
        }
        let (catalog, config) = (&replicator.0.catalog, &replicator.0.config);
        // No step depends on the success of an earlier one.
        let mut result = self.release_date(replicator).await;
        let (now, state) = match replicator.read_elapsed_time() {
            Some(_) => {
                result = result.and(self.advance_time(replicator).await);
                let state = catalog.subscribe().borrow().clone();
                result = result.and(self.expire_publications(replicator, &state).await);
                (state.get_elapsed_time(), state)
            }
            // Catalog format 6 has Unix times. Without a majority's, only `max_generations` applies.
            None => {
                let time = replicator.read_majority_time().await.unwrap_or(0);
                (
                    ElapsedTime::from_seconds(time),
                    catalog.subscribe().borrow().clone(),
                )
            }
        };
        let expiries = plan_retention(&state, config, now).expiries;
        if let Some(command) = state.create_expiry_command(expiries) {
            result = result.and(propose_command(catalog, command).await);
        }
        if self.removal.is_none() {
            result = result.and(self.stage_removal(replicator, &state, now).await);
        }
        result.and(self.finish_removal(replicator).await)
    }

    /// Releases a date that no commit has released, as at the end of a burst.
    async fn release_date(&mut self, replicator: &Replicator) -> anyhow::Result<()> {
        let catalog = &replicator.0.catalog;
        let date = catalog.subscribe().borrow().get_withheld_date();
        let known = (self.withheld_date).filter(|(known, _)| Some(*known) == date);
        self.withheld_date = known.or(date.map(|date| (date, Instant::now())));
        if let Some((date, _)) = known.filter(|(_, time)| time.elapsed() >= DATE_RELEASE_DELAY) {
            catalog.propose(Command::ReleaseDate(date)).await??;
        }
        Ok(())
    }

    /// Records this origin's reading if a duration has ended by it, or if a restart would lose much.
    async fn advance_time(&self, replicator: &Replicator) -> anyhow::Result<()> {
        let (catalog, config) = (&replicator.0.catalog, &replicator.0.config);
        let state = catalog.subscribe().borrow().clone();
        let recorded = state.get_elapsed_time();
        let publications = state.iter_publications().flat_map(|(id, renewed_at)| {
            let abandonment = (!state.is_abandoned(id)).then_some(ABANDONMENT_TIMEOUT);
            (abandonment.into_iter().chain([config.publication_timeout]))
                .map(move |timeout| renewed_at + timeout)
        });
        let paths = (self.path_search.and_then(|search| search.next_deadline)).map(|deadline| {
            find_paced_removal_time(&state, config, recorded)
                .map_or(deadline, |paced| paced.max(deadline))
        });
        let deadlines = (publications.chain(paths))
            .chain(state.get_blocks().get_next_expiry())
            .chain(state.find_next_claim_expiry())
            .chain(plan_retention(&state, config, recorded).next_deadline);
        let deadline = deadlines.filter(|deadline| *deadline > recorded).min();
        let Some((deadline, reading)) = deadline.zip(replicator.read_elapsed_time()) else {
            return Ok(());
        };
        let interval = get_recording_interval(deadline.get_duration_since(recorded));
        // On full disks, the log's reserved space is for the entries that can free some.
        if reading.time >= deadline
            || (reading.time >= recorded + interval
                && catalog.check_reserved_log_space(true).await.is_ok())
        {
            catalog.propose(Command::AdvanceTime(reading)).await??;
            catalog.read_barrier().await?;
        }
        Ok(())
    }

    async fn expire_publications(
        &self,
        replicator: &Replicator,
        state: &CatalogState,
    ) -> anyhow::Result<()> {
        let (catalog, config) = (&replicator.0.catalog, &replicator.0.config);
        let mut result = Ok(());
        for (id, renewed_at) in state.iter_publications() {
            let has_ended = |timeout| renewed_at + timeout <= state.get_elapsed_time();
            if has_ended(config.publication_timeout) {
                result = result.and(catalog.propose(Command::Abort { id }).await?.map(drop));
            } else if has_ended(ABANDONMENT_TIMEOUT)
                && !state.is_abandoned(id)
                && self.removal.is_none_or(|removal| removal.id != id)
            {
                result = result.and(catalog.propose(Command::Abandon { id }).await?.map(drop));
            }
        }
        Ok(result?)
    }

    async fn finish_removal(&mut self, replicator: &Replicator) -> anyhow::Result<()> {
        let Some(Removal { id, batch_count }) = self.removal else {
            return Ok(());
        };
        if let Some(batch_count) = batch_count {
            let description = REMOVAL_DESCRIPTION.into();
            let commit = Commit {
                id,
                batch_count,
                description,
            };
            match admin::commit_publication(replicator, commit, None).await {
                Ok(_) => {
                    self.removal = None;
                    return Ok(());
                }
                Err(RequestError::Rejected(cause)) => {
                    tracing::info!("expiry is postponed: {cause}")
                }
                Err(transient) => return Err(transient.into()),
            }
        }
        replicator
            .0
            .catalog
            .propose(Command::Abort { id })
            .await??;
        (self.removal, self.was_removal_rejected) = (None, true);
        Ok(())
    }

    /// Opens `self.removal` if paths are due at `now`.
    async fn stage_removal(
        &mut self,
        replicator: &Replicator,
        state: &CatalogState,
        now: ElapsedTime,
    ) -> anyhow::Result<()> {
        let (catalog, config) = (&replicator.0.catalog, &replicator.0.config);
        let base_generation = state.generation();
        let paced_time = find_paced_removal_time(state, config, now);
        let is_paused = paced_time.is_some_and(|time| now < time);
        if self.path_search.is_some_and(|search| {
            search.generation == base_generation
                && (is_paused || search.next_deadline.is_none_or(|deadline| now < deadline))
        }) {
            return Ok(());
        }
        let tree = state.get_current_tree().clone();
        let mut expired = replicator
            .run_blocking(move |_| tree.find_expired_paths(now))
            .await;
        self.path_search = Some(PathSearch {
            generation: base_generation,
            next_deadline: if expired.paths.is_empty() {
                expired.next_deadline
            } else {
                Some(now)
            },
        });
        if expired.paths.is_empty() || is_paused {
            return Ok(());
        }
        if paced_time.is_none() {
            let index = match std::mem::take(&mut self.was_removal_rejected) {
                true => rand::random_range(0..expired.paths.len()),
                false => 0,
            };
            retain_one_archive(state, &mut expired.paths, index);
        }
        // It becomes the date of the listings, which one clock that is ahead must not set.
        let time = (replicator.read_majority_time().await?).min(get_unix_time());
        let provenance = Provenance {
            author: replicator.0.name.clone(),
            prefix: Some(CatalogPath::find_common_prefix(&expired.paths)),
            is_archive: false,
        };
        // With one mark, only the removed paths count as compared, so a busy archive cannot starve this.
        let mark = (expired.paths.first().cloned().map(Change::MarkCompared))
            .filter(|_| state.get_format_version() >= FormatVersion::SEVENTH);
        let changes = Vec::from_iter(expired.paths.into_iter().map(Change::Remove).chain(mark));
        let batches = split_changes(&changes);
        let id = PublicationId {
            base_generation,
            nonce: rand::random(),
        };
        let removal = self.removal.insert(Removal {
            id,
            batch_count: None,
        });
        let begin = Command::BeginScoped {
            id,
            time,
            provenance,
            quota: None,
        };
        catalog.propose(replicator.attach_time(begin)).await??;
        for (batch_index, &batch) in batches.iter().enumerate() {
            catalog
                .propose(Command::Stage {
                    id,
                    batch_index,
                    changes: batch.into(),
                })
                .await??;
        }
        removal.batch_count = Some(batches.len());
        Ok(())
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
