//! The leader's expiry of generations, abandoned publications and paths kept by `--delete-after`.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use splitkey_admin_api::publishing::{Commit, split_changes};
use splitkey_catalog::{
    CatalogState, Command,
    state::{CatalogPath, Change, Provenance, PublicationId},
};

use super::{
    PublishingConfig, Replicator,
    admin::{self, RequestError},
    clock::{ClusterTime, read_time_bounds},
    retention::{Archives, create_expiry_command},
};

const CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// A publisher renews its publication every 10 s.
const ABANDONMENT_TIMEOUT: Duration = Duration::from_mins(2);

const REMOVAL_DESCRIPTION: &str = "remove paths whose --delete-after period has ended";
/// One publish can give every path an expiry time of its own. So once removals fill a fifth of
/// `max_generations`, and at least this many, they are combined into one per interval.
const MIN_UNPACED_REMOVAL_COUNT: u64 = 16;
const PACED_REMOVAL_INTERVAL: Duration = Duration::from_hours(1);

#[derive(Default)]
struct Expirer {
    /// When this origin first saw each renewal. Comparing the renewal's own time with this
    /// origin's clock would let a skewed clock abort every publish.
    renewals: BTreeMap<(PublicationId, u64), Instant>,
    /// A generation and the Unix time at which its next path expires.
    next_path_expiry: (u64, u64),
    /// The only publication that this origin has open for due paths.
    removal: Option<Removal>,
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
    loop {
        // A follower must see the steps of its clock too.
        replicator.read_clocks();
        tokio::time::sleep(CHECK_INTERVAL).await;
        if let Err(error) = expirer.expire_due_items(&replicator).await {
            tracing::info!("expiry is postponed: {error:#}");
        }
    }
}

/// Returns the Unix time at which paths may next be removed, or `None` if removals are not paced.
fn find_paced_removal_time(
    state: &CatalogState,
    config: &PublishingConfig,
    now: u64,
) -> Option<u64> {
    let removals = Vec::from_iter(state.iter_generations().filter(|summary| {
        summary.description == REMOVAL_DESCRIPTION
            && now.saturating_sub(summary.published_at) < config.minimum_retention.as_secs()
    }));
    let max_count = (config.max_generations / 5).max(MIN_UNPACED_REMOVAL_COUNT);
    let latest = removals.last()?.published_at;
    (removals.len() as u64 >= max_count).then(|| latest + PACED_REMOVAL_INTERVAL.as_secs())
}

/// Keeps only the paths in the first path's archive, so that their removal conflicts with no other.
fn retain_first_archive(state: &CatalogState, paths: &mut Vec<CatalogPath>) {
    let archives = Archives::new(state);
    if let Some(archive) = paths
        .first()
        .and_then(|path| archives.find_containing(path))
    {
        paths.retain(|path| archive.contains(path));
    }
}

impl Expirer {
    async fn expire_due_items(&mut self, replicator: &Replicator) -> anyhow::Result<()> {
        let (catalog, config) = (&replicator.0.catalog, &replicator.0.config);
        let is_leader = replicator.get_cluster_view().leader.as_ref() == Some(&replicator.0.name);
        let checked_at = Instant::now();
        // After a pause, this origin may lack the renewals that another leader has committed.
        if is_leader && !self.renewals.is_empty() {
            catalog.read_barrier().await?;
        }
        let state = catalog.subscribe().borrow().clone();
        self.renewals = BTreeMap::from_iter(state.iter_publications().map(|renewal| {
            (
                renewal,
                self.renewals
                    .get(&renewal)
                    .copied()
                    .unwrap_or_else(Instant::now),
            )
        }));
        if !is_leader {
            return Ok(());
        }
        for (&(id, _), first_seen) in &self.renewals {
            let age = checked_at.saturating_duration_since(*first_seen);
            if age > config.publication_timeout {
                catalog.propose(Command::Abort { id }).await??;
            } else if age > ABANDONMENT_TIMEOUT
                && state.get_publication_provenance(id).is_some()
                && !state.is_abandoned(id)
                && self.removal.is_none_or(|removal| removal.id != id)
            {
                catalog.propose(Command::Abandon { id }).await??;
            }
        }
        // Without the clocks of a majority, only `max_generations` takes effect.
        let time = read_time_bounds(replicator, ClusterTime::is_expiry_time_precise).await;
        let now = time.map_or(0, |time| time.steady.earliest);
        if let Some(command) = create_expiry_command(&state, config, now) {
            catalog.propose(command).await??;
        }
        if self.removal.is_none() {
            self.stage_removal(replicator, &state, now).await?;
        }
        self.finish_removal(replicator).await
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
        self.removal = None;
        Ok(())
    }

    /// Opens `self.removal` if paths are due at Unix time `now`.
    async fn stage_removal(
        &mut self,
        replicator: &Replicator,
        state: &CatalogState,
        now: u64,
    ) -> anyhow::Result<()> {
        let (catalog, config) = (&replicator.0.catalog, &replicator.0.config);
        let base_generation = state.generation();
        if self.next_path_expiry.0 == base_generation && now < self.next_path_expiry.1 {
            return Ok(());
        }
        let paced_time = find_paced_removal_time(state, config, now);
        if paced_time.is_some_and(|time| now < time) {
            return Ok(());
        }
        let tree = state.get_current_tree().clone();
        let mut expired = replicator
            .run_blocking(move |_| tree.find_expired_paths(now))
            .await;
        if expired.paths.is_empty() {
            self.next_path_expiry = (base_generation, expired.next_expiry);
            return Ok(());
        }
        if paced_time.is_none() {
            retain_first_archive(state, &mut expired.paths);
        }
        let provenance = Provenance {
            author: replicator.0.name.clone(),
            prefix: Some(CatalogPath::find_common_prefix(&expired.paths)),
            is_archive: false,
        };
        let changes = Vec::from_iter(expired.paths.into_iter().map(Change::Remove));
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
            time: now,
            provenance,
            quota: None,
        };
        catalog.propose(begin).await??;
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
        for (count, description, now, expected) in [
            (199, REMOVAL_DESCRIPTION, 300, None),
            (200, REMOVAL_DESCRIPTION, 300, Some(200 + 3600)),
            (200, REMOVAL_DESCRIPTION, 1 + 48 * 3600, None),
            (200, "publish", 300, None),
        ] {
            let mut state = CatalogState::default();
            (0..count).for_each(|_| publish_generation(&mut state, "a", description));
            assert_eq!(find_paced_removal_time(&state, &config, now), expected);
        }
    }
}
