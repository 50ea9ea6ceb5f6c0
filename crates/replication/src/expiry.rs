//! The leader's expiry of history, of abandoned publications and of paths kept by `--delete-after`,
//! and its release of a withheld date.
//!
//! It acts only on what is due by the catalog's own [elapsed time](splitkey_catalog::state::ElapsedTime),
//! and advances that counter only while some duration is running.

use std::time::{Duration, Instant};

use splitkey_catalog::{
    Catalog, CatalogState, Command,
    state::{ElapsedTime, PublicationId},
};

use super::{PublishingConfig, Replicator, path_expiry::PathExpirer, retention::plan_retention};

const CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// A publisher renews its publication every 10 s.
const ABANDONMENT_TIMEOUT: Duration = Duration::from_mins(2);
/// For a publication that may still be renewed.
const MIN_PUBLICATION_TIMEOUT: Duration = Duration::from_secs(15);

/// Longer than the second by which a release advances the dates, so the clock catches up with them.
const DATE_RELEASE_DELAY: Duration = Duration::from_millis(1250);

const MIN_RECORDING_INTERVAL: Duration = Duration::from_secs(5);
const MAX_RECORDING_INTERVAL: Duration = Duration::from_mins(5);

#[derive(Default)]
struct Expirer {
    paths: PathExpirer,
    /// The withheld date, and when this origin first saw it.
    withheld_date: Option<(u64, Instant)>,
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

/// Returns how much time may pass unrecorded while `remaining` is left until the next deadline. A
/// restart loses that much.
fn get_recording_interval(remaining: Duration) -> Duration {
    (remaining / 10).clamp(MIN_RECORDING_INTERVAL, MAX_RECORDING_INTERVAL)
}

fn get_publication_timeout(
    state: &CatalogState,
    id: PublicationId,
    config: &PublishingConfig,
) -> Duration {
    match state.is_abandoned(id) {
        true => config.publication_timeout,
        false => config.publication_timeout.max(MIN_PUBLICATION_TIMEOUT),
    }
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
        result.and(self.paths.remove_due_paths(replicator, &state, now).await)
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
            (abandonment
                .into_iter()
                .chain([get_publication_timeout(&state, id, config)]))
            .map(move |timeout| renewed_at + timeout)
        });
        let paths = self.paths.find_next_deadline(&state, config);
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
            if has_ended(get_publication_timeout(state, id, config)) {
                result = result.and(catalog.propose(Command::Abort { id }).await?.map(drop));
            } else if has_ended(ABANDONMENT_TIMEOUT)
                && !state.is_abandoned(id)
                && !self.paths.is_own_publication(id)
            {
                result = result.and(catalog.propose(Command::Abandon { id }).await?.map(drop));
            }
        }
        Ok(result?)
    }
}
