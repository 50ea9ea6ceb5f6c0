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

use super::{PublishingConfig, Replicator, admin, clock::read_time_bounds};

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
}

pub(super) async fn expire_periodically(replicator: Replicator) {
    let mut expirer = Expirer::default();
    loop {
        tokio::time::sleep(CHECK_INTERVAL).await;
        if let Err(error) = expirer.expire_due_items(&replicator).await {
            tracing::info!("expiry is postponed: {error:#}");
        }
    }
}

fn find_oldest_retained(state: &CatalogState, config: &PublishingConfig, now: u64) -> u64 {
    let summaries = Vec::from_iter(state.iter_generations());
    let mut changed_count = 0;
    let oldest = summaries.into_iter().rev().find(|summary| {
        changed_count += usize::from(summary.change_count > 0);
        // The previous generation was superseded when this one was published.
        changed_count >= config.retained_generations
            && now.saturating_sub(summary.published_at) >= config.minimum_retention.as_secs()
    });
    let oldest_allowed = (state.generation() + 1).saturating_sub(config.max_generations);
    oldest
        .map_or(0, |summary| summary.generation)
        .max(oldest_allowed)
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
    let provenances =
        (state.iter_generations()).filter_map(|summary| state.get_provenance(summary.generation));
    let archive = (provenances.filter(|provenance| provenance.is_archive))
        .filter_map(|provenance| provenance.prefix.as_ref())
        .filter(|prefix| paths.first().is_some_and(|path| prefix.contains(path)))
        .max_by_key(|prefix| prefix.as_bytes().len());
    if let Some(archive) = archive {
        paths.retain(|path| archive.contains(path));
    }
}

impl Expirer {
    async fn expire_due_items(&mut self, replicator: &Replicator) -> anyhow::Result<()> {
        let (catalog, config) = (&replicator.0.catalog, &replicator.0.config);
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
        if replicator.get_cluster_view().leader.as_ref() != Some(&replicator.0.name) {
            return Ok(());
        }
        for (&(id, _), first_seen) in &self.renewals {
            if first_seen.elapsed() > config.publication_timeout {
                catalog.propose(Command::Abort { id }).await??;
            } else if first_seen.elapsed() > ABANDONMENT_TIMEOUT
                && state.get_publication_provenance(id).is_some()
                && !state.is_abandoned(id)
            {
                catalog.propose(Command::Abandon { id }).await??;
            }
        }
        // Without the clocks of a majority, only `max_generations` takes effect.
        let now = (read_time_bounds(replicator).await).map_or(0, |bounds| bounds.earliest);
        let oldest_retained = find_oldest_retained(&state, config, now);
        if state
            .iter_generations()
            .next()
            .is_some_and(|oldest| oldest.generation < oldest_retained)
        {
            catalog
                .propose(Command::ExpireGenerations { oldest_retained })
                .await??;
        }

        let base_generation = state.generation();
        if self.next_path_expiry.0 == base_generation && now < self.next_path_expiry.1 {
            return Ok(());
        }
        let paced_time = find_paced_removal_time(&state, config, now);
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
            retain_first_archive(&state, &mut expired.paths);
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
        catalog
            .propose(replicator.create_begin_command(id, now, provenance, None))
            .await??;
        for (batch_index, &batch) in batches.iter().enumerate() {
            catalog
                .propose(Command::Stage {
                    id,
                    batch_index,
                    changes: batch.into(),
                })
                .await??;
        }
        let description = REMOVAL_DESCRIPTION.into();
        admin::commit_publication(
            replicator,
            Commit {
                id,
                batch_count: batches.len(),
                description,
            },
        )
        .await?;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use splitkey_catalog::state::Content;

    use super::*;

    /// Generation N is published at time N; only the odd ones have a change.
    fn build_state(generation_count: u64, description: &str) -> CatalogState {
        let mut state = CatalogState::default();
        for time in 1..=generation_count {
            let id = PublicationId {
                base_generation: time - 1,
                nonce: 0,
            };
            let change = Change::Put(CatalogPath::parse("a").unwrap(), Content::Directory.into());
            for command in [
                Command::Begin { id, time },
                Command::Stage {
                    id,
                    batch_index: 0,
                    changes: vec![change; time as usize % 2].into(),
                },
                Command::Commit {
                    id,
                    batch_count: 1,
                    durability_epoch: 0,
                    time,
                    description: description.into(),
                },
            ] {
                state.apply(command).unwrap();
            }
        }
        state
    }

    #[test]
    fn removals_are_paced_while_they_fill_a_fifth_of_the_history() {
        let config = PublishingConfig::default();
        for (count, description, now, expected) in [
            (199, REMOVAL_DESCRIPTION, 300, None),
            (200, REMOVAL_DESCRIPTION, 300, Some(200 + 3600)),
            (200, REMOVAL_DESCRIPTION, 1 + 48 * 3600, None),
            (200, "publish", 300, None),
        ] {
            let state = build_state(count, description);
            assert_eq!(find_paced_removal_time(&state, &config, now), expected);
        }
    }

    #[test]
    fn generations_are_retained_by_count_and_age_up_to_a_limit() {
        let state = build_state(10, "");
        for (retained_generations, seconds, max_generations, expected) in
            [(2, 0, 99, 7), (2, 6, 99, 4), (9, 0, 99, 0), (9, 99, 3, 8)]
        {
            let config = PublishingConfig {
                retained_generations,
                minimum_retention: Duration::from_secs(seconds),
                max_generations,
                ..PublishingConfig::default()
            };
            assert_eq!(find_oldest_retained(&state, &config, 10), expected);
        }
    }
}
