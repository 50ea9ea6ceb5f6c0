//! The queries with which a plan reads one generation.

use std::collections::BTreeSet;

use futures::{StreamExt, TryStreamExt};
use splitkey_admin_api::publishing::{
    CatalogClock, CountSkippedGenerations, GetClock, GetCommitTime, GetProvenances, GetTakedowns,
    GetTakedownsSince, IsUnchangedSince, Scope,
};
use splitkey_catalog::state::{CatalogPath, Content, Entry, Escaped};
use splitkey_store::BlobRef;

use super::{
    PublishError, Result, Session,
    session::{QUERY_CONCURRENCY, describe_absent_path},
};

pub(super) type PathEntry = (CatalogPath, Entry);

/// Fails if a command would leave the symlink `prefix` as `entry`, which it already is. Commands do
/// not follow symlinks, so it would not affect the paths that clients reach through `prefix`.
pub(super) fn refuse_unchanged_symlink(
    prefix: &CatalogPath,
    entry: &Entry,
    current: Option<&Entry>,
) -> Result<()> {
    match &entry.content {
        Content::Symlink(target) if current == Some(entry) => {
            Err(PublishError::InvalidRequest(format!(
                "{prefix} is a symlink to {}, which this command does not follow; name its target or a \
             directory that contains both",
                Escaped(target)
            )))
        }
        _ => Ok(()),
    }
}

#[derive(Clone, Copy)]
pub struct Planner<'a> {
    pub(super) session: &'a Session,
    /// The generation that the plan will be applied to.
    pub(super) generation: u64,
}

impl Session {
    /// Returns what converts the deadlines of paths to Unix times.
    pub async fn read_clock(&self) -> Result<CatalogClock> {
        match self.call(GetClock {}).await {
            // The deadlines of an origin of release 0.4.0 are Unix times.
            Err(error) if error.is_unknown_route() => Ok(CatalogClock::from_unix_time(
                self.call(GetCommitTime {}).await?,
            )),
            result => result,
        }
    }
}

impl Planner<'_> {
    /// Fails unless every generation after `expected` is known not to overlap `prefix`. Without a
    /// prefix, any generation counts.
    pub(super) async fn check_unchanged_since(
        self,
        expected: u64,
        prefix: Option<&CatalogPath>,
    ) -> Result<()> {
        let current = self.generation;
        if expected == current {
            return Ok(());
        }
        let request = IsUnchangedSince {
            generation: expected,
            prefix: prefix.cloned(),
        };
        let is_unchanged = match self.session.call(request).await {
            Err(error) if error.is_unknown_route() => {
                self.has_only_disjoint_commits(expected, prefix).await?
            }
            result => expected < current && result?,
        };
        is_unchanged
            .then_some(())
            .ok_or(PublishError::Conflict { expected, current })
    }

    /// Answers [`IsUnchangedSince`] from the retained generations of an origin of release 0.4.0.
    async fn has_only_disjoint_commits(
        self,
        expected: u64,
        prefix: Option<&CatalogPath>,
    ) -> Result<bool> {
        let current = self.generation;
        let provenances = self
            .session
            .call(GetProvenances {
                first_generation: expected,
            })
            .await?;
        let disjoint_count = (provenances.iter())
            .filter(|&(&number, later)| {
                expected < number && number <= current && !later.overlaps(prefix)
            })
            .count() as u64;
        let request = CountSkippedGenerations {
            first_generation: expected,
            last_generation: current,
        };
        let skipped_count = self.session.call(request).await?;
        Ok(prefix.is_some()
            && current.checked_sub(expected) == Some(disjoint_count + skipped_count))
    }

    pub(super) async fn list_takedowns(self) -> Result<BTreeSet<BlobRef>> {
        let generation = self.generation;
        match self.session.call(GetTakedownsSince { generation }).await {
            Err(error) if error.is_unknown_route() => self.session.call(GetTakedowns {}).await,
            result => result,
        }
    }

    /// Fails if any of `paths` is absent.
    pub(super) async fn find_entries(
        self,
        generation: u64,
        paths: &[CatalogPath],
    ) -> Result<Vec<PathEntry>> {
        let entries = self.session.get_entries(generation, paths).await?;
        (paths.iter().zip(entries))
            .map(|(path, entry)| {
                Ok((
                    path.clone(),
                    entry.ok_or_else(|| describe_absent_path(path, generation))?,
                ))
            })
            .collect()
    }

    pub(super) async fn list_directories(
        self,
        paths: Vec<CatalogPath>,
        scope: Scope,
    ) -> Result<Vec<PathEntry>> {
        let listings = futures::stream::iter(paths)
            .map(|path| self.session.list_entries(self.generation, path, scope));
        let entries = listings.buffered(QUERY_CONCURRENCY).try_concat().await?;
        Ok(entries
            .into_iter()
            .filter_map(|(path, entry)| Some((path, entry?)))
            .collect())
    }

    /// Returns `entries` and everything below them, parents first.
    pub(super) async fn add_descendants(
        self,
        mut entries: Vec<PathEntry>,
    ) -> Result<Vec<PathEntry>> {
        let directories = entries
            .iter()
            .filter(|(_, entry)| entry.content == Content::Directory);
        let paths = directories.map(|(path, _)| path.clone()).collect();
        entries.extend(self.list_directories(paths, Scope::Descendants).await?);
        entries.sort_by(|left, right| left.0.cmp(&right.0));
        entries.dedup();
        Ok(entries)
    }
}
