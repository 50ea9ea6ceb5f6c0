//! The queries with which a plan reads one generation.

use std::collections::BTreeSet;

use futures::{StreamExt, TryStreamExt};
use splitkey_admin_api::publishing::{
    CatalogClock, GetClock, GetTakedownsSince, IsUnchangedSince, Scope,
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
        self.call(GetClock {}).await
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
        let is_unchanged = expected < current && self.session.call(request).await?;
        is_unchanged
            .then_some(())
            .ok_or(PublishError::Conflict { expected, current })
    }

    pub(super) async fn list_takedowns(self) -> Result<BTreeSet<BlobRef>> {
        let generation = self.generation;
        self.session.call(GetTakedownsSince { generation }).await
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
