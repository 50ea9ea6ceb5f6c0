//! Finds the paths of a job's earlier lists that a rollback or a restore has undone.

use std::{collections::BTreeSet, ops::Range};

use splitkey_admin_api::publishing::{GenerationKind, HistoryStart, LaterGenerations, Scope};
use splitkey_catalog::state::{CatalogPath, Content, Entry, Rejection};

use super::{ChangeList, Planner, PublishError, Result, list_log::ListLog};

fn list_numbers(later: &LaterGenerations, kind: GenerationKind) -> BTreeSet<u64> {
    let generations = later.generations.iter().filter(|own| own.kind == kind);
    BTreeSet::from_iter(generations.map(|own| own.number))
}

/// Turns the error for a generation that has expired, up to `last_number`, into `None`.
fn ignore_expired<T>(result: Result<T>, last_number: u64) -> Result<Option<T>> {
    match result {
        Err(PublishError::Rejected(Rejection::GenerationNotRetained(number)))
            if number <= last_number =>
        {
            Ok(None)
        }
        result => result.map(Some),
    }
}

impl Planner<'_> {
    /// Adds the paths that a restore has taken from the site since the source's last publish, and those that a
    /// rollback has, if a hold has been released since. Only that says that the source is repaired: otherwise any
    /// list would undo the rollback.
    pub(super) async fn add_undone_paths(
        self,
        list: &mut ChangeList,
        later: &LaterGenerations,
        log: Option<&ListLog>,
    ) -> Result<()> {
        let prefix = &list.prefix.clone();
        if let Some(log) = log.filter(|_| later.has_lost_history || !later.is_start_retained) {
            for lost_numbers in &later.lost_generations {
                let paths = self.list_lost_paths(log, lost_numbers).await?;
                if !paths.is_empty() {
                    let count = paths.len();
                    print_diagnostic!(
                        "also comparing {count} paths of lists that the site has lost"
                    );
                }
                (paths.into_iter()).for_each(|path| list.insert_implied_path(path));
            }
        }
        let last_release = (list_numbers(later, GenerationKind::Release).pop_last()).unwrap_or(0);
        let rollbacks = list_numbers(later, GenerationKind::Rollback);
        let mut is_incomplete = later.has_lost_history || rollbacks.last() > Some(&last_release);
        for &rollback in rollbacks.range(..last_release) {
            match ignore_expired(self.list_reverted_paths(rollback, prefix).await, rollback)? {
                Some(paths) if paths.is_empty() => {}
                Some(paths) => {
                    let count = paths.len();
                    print_diagnostic!(
                        "also comparing the {count} paths that generation {rollback} has rolled back"
                    );
                    (paths.into_iter()).for_each(|path| list.insert_implied_path(path));
                }
                None => is_incomplete = true,
            }
        }
        if is_incomplete {
            print_diagnostic!(
                "warning: a restore or a rollback may have undone earlier lists at {prefix}; a publish \
                 without a list repeats them"
            );
        }
        Ok(())
    }

    /// Returns the paths whose last list has written them in one of `lost_numbers`, and that no command has
    /// changed since the restore.
    async fn list_lost_paths(
        self,
        log: &ListLog,
        lost_numbers: &Range<u64>,
    ) -> Result<Vec<CatalogPath>> {
        let listings = log.read_last_listings().into_iter();
        let paths = Vec::from_iter(listings.filter_map(|(path, last)| {
            (!last.is_removal && lost_numbers.contains(&last.commit_number)).then_some(path)
        }));
        let restored_number = lost_numbers.start - 1;
        let result = self.select_unwritten_paths(paths, restored_number).await;
        Ok(ignore_expired(result, restored_number)?.unwrap_or_default())
    }

    /// Returns the paths that the generation `rollback` has replaced or withdrawn, and no later one has written.
    async fn list_reverted_paths(
        self,
        rollback: u64,
        prefix: &CatalogPath,
    ) -> Result<Vec<CatalogPath>> {
        let scope = Scope::ChangedSince(rollback);
        let earlier = (self
            .session
            .list_entries(rollback - 1, prefix.clone(), scope))
        .await?;
        let paths = Vec::from_iter(
            (earlier.into_iter())
                .filter_map(|(path, entry)| entry?.expiry.is_none().then_some(path)),
        );
        self.select_unwritten_paths(paths, rollback).await
    }

    /// Omits those of `paths` that have been written since `generation`. It omits directories too, which a list
    /// without removals cannot replace; one that is about to expire is the parent of other paths.
    async fn select_unwritten_paths(
        self,
        paths: Vec<CatalogPath>,
        generation: u64,
    ) -> Result<Vec<CatalogPath>> {
        let (earlier, current) = tokio::try_join!(
            self.session.get_entries(generation, &paths),
            self.session.get_entries(self.generation, &paths)
        )?;
        let is_unwritten = |earlier: Option<Entry>, current: Option<Entry>| {
            current.is_none_or(|current| {
                (current.content != Content::Directory || current.expiry.is_some())
                    && earlier == Some(current)
            })
        };
        let paths = paths.into_iter().zip(earlier.into_iter().zip(current));
        Ok(Vec::from_iter(paths.filter_map(
            |(path, (earlier, current))| is_unwritten(earlier, current).then_some(path),
        )))
    }

    /// Returns those of the published `paths` that a list in `log` has removed, and that a rollback or a restore
    /// has brought back.
    pub(super) async fn select_returned_paths(
        self,
        paths: impl Iterator<Item = &CatalogPath>,
        log: &ListLog,
        prefix: &CatalogPath,
    ) -> Result<BTreeSet<CatalogPath>> {
        let listings = log.read_last_listings();
        let removals = Vec::from_iter(paths.filter_map(|path| {
            let last = listings.get(path).filter(|last| last.is_removal)?;
            Some((path, last.commit_number))
        }));
        let mut returned = BTreeSet::new();
        let Some(start) = removals.iter().map(|(_, number)| *number).min() else {
            return Ok(returned);
        };
        let start = HistoryStart::Generation(start);
        let later = (self.list_later_generations(prefix, start).await?).unwrap_or_default();
        // The numbers of the removals that it can have undone, the generation before it, and whether that has a
        // path which it has brought back.
        let restores =
            (later.lost_generations.iter()).map(|own| (own.clone(), own.start - 1, true));
        let rollbacks = list_numbers(&later, GenerationKind::Rollback).into_iter();
        let events = restores.chain(rollbacks.map(|number| (0..number, number - 1, false)));
        for (numbers, generation, is_expected) in Vec::from_iter(events) {
            let paths = Vec::from_iter(
                (removals.iter())
                    .filter(|(_, number)| numbers.contains(number))
                    .map(|(path, _)| CatalogPath::clone(path)),
            );
            let result = self.session.get_entries(generation, &paths).await;
            let entries = ignore_expired(result, generation)?.unwrap_or_default();
            returned.extend(paths.into_iter().zip(entries).filter_map(|(path, entry)| {
                (entry.is_some_and(|entry| entry.expiry.is_none()) == is_expected).then_some(path)
            }));
        }
        Ok(returned)
    }
}
