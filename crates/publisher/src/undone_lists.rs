//! Finds the paths of a job's earlier lists that a rollback or a restore has undone.

use std::{collections::BTreeSet, ops::Range};

use splitkey_admin_api::publishing::{GenerationKind, HistoryStart, LaterGenerations, Scope};
use splitkey_catalog::state::{CatalogPath, Content, Entry, Rejection};

use super::{
    ChangeList, Planner, PublishError, Result, list_log::ListLog, local_paths::LocalPaths,
};

pub(super) fn list_numbers(later: &LaterGenerations, kind: GenerationKind) -> BTreeSet<u64> {
    let generations = later.generations.iter().filter(|own| own.kind == kind);
    BTreeSet::from_iter(generations.map(|own| own.number))
}

pub(super) fn is_permanent(entry: &Option<Entry>) -> bool {
    entry.as_ref().is_some_and(|entry| entry.expiry.is_none())
}

/// Turns the error for a generation that has expired, up to `last_number`, into `None`.
pub(super) fn ignore_expired<T>(result: Result<T>, last_number: u64) -> Result<Option<T>> {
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
        source: Option<&LocalPaths<'_>>,
    ) -> Result<()> {
        let prefix = &list.prefix.clone();
        // The scan would publish what the directory has in place of an absent path's parent.
        let is_reachable = |path: &CatalogPath| source.is_none_or(|own| own.is_reachable(path));
        let last_release = (list_numbers(later, GenerationKind::Release).pop_last()).unwrap_or(0);
        let rollbacks = list_numbers(later, GenerationKind::Rollback);
        let mut is_incomplete = later.has_lost_history || rollbacks.last() > Some(&last_release);
        // Newest first, so that what a later rollback has withdrawn does not count as removed.
        for &rollback in rollbacks.range(..last_release).rev() {
            match ignore_expired(self.list_reverted_paths(rollback, list).await, rollback)? {
                Some(paths) if paths.is_empty() => {}
                Some(paths) => {
                    let count = paths.len();
                    print_diagnostic!(
                        "also comparing the {count} paths that generation {rollback} has rolled back"
                    );
                    (paths.into_iter().filter(is_reachable))
                        .for_each(|path| list.insert_implied_path(path));
                }
                None => is_incomplete = true,
            }
        }
        if let Some(log) = log.filter(|_| later.has_lost_history || !later.is_start_retained) {
            for lost_numbers in &later.lost_generations {
                let paths = self.list_lost_paths(log, lost_numbers, list).await?;
                if !paths.is_empty() {
                    let count = paths.len();
                    print_diagnostic!(
                        "also comparing {count} paths of lists that the site has lost"
                    );
                }
                (paths.into_iter().filter(is_reachable))
                    .for_each(|path| list.insert_implied_path(path));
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
        list: &ChangeList,
    ) -> Result<Vec<CatalogPath>> {
        let listings = log.read_last_listings().into_iter();
        let paths = Vec::from_iter(listings.filter_map(|(path, last)| {
            (!last.is_removal && lost_numbers.contains(&last.commit_number)).then_some(path)
        }));
        let paths = (self.omit_withdrawn_paths(paths, lost_numbers, &list.prefix)).await?;
        let restored_number = lost_numbers.start - 1;
        let result = self
            .select_unwritten_paths(paths, restored_number, list)
            .await;
        Ok(ignore_expired(result, restored_number)?.unwrap_or_default())
    }

    /// Returns the paths that the generation `rollback` has replaced or withdrawn, and no later one has written.
    async fn list_reverted_paths(
        self,
        rollback: u64,
        list: &ChangeList,
    ) -> Result<Vec<CatalogPath>> {
        let scope = Scope::ChangedSince(rollback);
        let earlier = (self
            .session
            .list_entries(rollback - 1, list.prefix.clone(), scope))
        .await?;
        let paths = Vec::from_iter(
            (earlier.into_iter())
                .filter_map(|(path, entry)| entry?.expiry.is_none().then_some(path)),
        );
        self.select_unwritten_paths(paths, rollback, list).await
    }

    /// Omits those of `paths` that have been replaced or removed since `generation`, also with a parent, unless
    /// `list` implies that path. It omits directories too, which a list without removals cannot replace; one
    /// that is about to expire is the parent of other paths.
    async fn select_unwritten_paths(
        self,
        mut paths: Vec<CatalogPath>,
        generation: u64,
        list: &ChangeList,
    ) -> Result<Vec<CatalogPath>> {
        let parents = BTreeSet::from_iter(paths.iter().flat_map(CatalogPath::iter_ancestors));
        let compared = Vec::from_iter(paths.iter().cloned().chain(parents));
        let (earlier, current) = tokio::try_join!(
            self.session.get_entries(generation, &compared),
            self.session.get_entries(self.generation, &compared)
        )?;
        let (mut changed, mut directories) = (BTreeSet::new(), BTreeSet::new());
        for ((path, earlier), current) in compared.iter().zip(earlier).zip(current) {
            let is_written = current.is_some() && current != earlier;
            let is_removed = is_permanent(&earlier) && !is_permanent(&current);
            let is_directory =
                (current.as_ref()).is_some_and(|own| own.content == Content::Directory);
            if is_directory && (is_written || is_permanent(&current)) {
                directories.insert(path);
            }
            if (is_removed || (is_written && !is_directory)) && !list.implied.contains(path) {
                changed.insert(path);
            }
        }
        paths.retain(|path| {
            !directories.contains(path)
                && !changed.contains(path)
                && !(path.iter_ancestors()).any(|parent| changed.contains(&parent))
        });
        Ok(paths)
    }

    /// Returns those of the published `paths` that a list in `log` has removed, and that a rollback or a restore
    /// has brought back with their current content.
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
        let Some(first_number) = removals.iter().map(|(_, number)| *number).min() else {
            return Ok(BTreeSet::new());
        };
        let start = HistoryStart::Generation(first_number);
        let later = (self.list_later_generations(prefix, start).await?).unwrap_or_default();
        // The numbers of the removals that it can have undone, the generation before it unless that is lost, and the
        // generation that it has resulted in.
        let restores =
            (later.lost_generations.iter()).map(|own| (own.clone(), None, own.start - 1));
        let rollbacks = list_numbers(&later, GenerationKind::Rollback).into_iter();
        let events = restores.chain(rollbacks.map(|number| (0..number, Some(number - 1), number)));
        let events = events.filter(|(numbers, ..)| numbers.end > first_number);
        // One event can bring a path back, and a later one give it other content.
        let (mut returned, mut unwritten) = (BTreeSet::new(), BTreeSet::new());
        let paths = Vec::from_iter(removals.iter().map(|(path, _)| CatalogPath::clone(path)));
        let current = self.session.get_entries(self.generation, &paths).await?;
        for (numbers, previous, generation) in Vec::from_iter(events) {
            let read_entries = async {
                let before = match previous {
                    Some(previous) => self.session.get_entries(previous, &paths).await?,
                    None => vec![None; paths.len()],
                };
                Ok((before, self.session.get_entries(generation, &paths).await?))
            };
            let (before, after) =
                ignore_expired(read_entries.await, generation)?.unwrap_or_default();
            for (index, (before, after)) in before.into_iter().zip(after).enumerate() {
                let (path, number) = removals[index];
                if numbers.contains(&number) && !is_permanent(&before) && is_permanent(&after) {
                    returned.insert(path.clone());
                }
                if before != after && after == current[index] {
                    unwritten.insert(path.clone());
                }
            }
        }
        Ok(&returned & &unwritten)
    }
}
