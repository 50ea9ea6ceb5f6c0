//! Computes the changes that turn one generation into the requested tree.

use std::{
    collections::{HashMap, HashSet},
    num::NonZeroU32,
};

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt};
use rayon::prelude::*;
use splitkey_admin_api::publishing::{GetDigests, GetLostBlobs, Scope, compute_digest};
use splitkey_catalog::state::{CatalogPath, Change, Content, Entry};
use splitkey_store::BlobRef;

use super::{
    Exclusions, Session,
    deletion_limit::{FileTotals, check_deletion},
    session::{QUERY_CONCURRENCY, describe_absent_path},
    source::{SourceDirectory, SourceFile},
};

/// What happens to published paths that the source omits.
#[derive(Clone, Copy, PartialEq)]
pub enum Deletion {
    Never,
    Immediate,
    /// At this Unix time, unless a path has an expiry time already.
    Scheduled(NonZeroU32),
}

#[derive(Default)]
pub struct Plan {
    pub changes: Vec<Change>,
    /// Where to read the blobs that `changes` add, each once.
    pub(super) sources: Vec<(BlobRef, SourceFile)>,
}

#[derive(Clone, Copy)]
pub struct Planner<'a> {
    pub(super) session: &'a Session,
    /// The generation that the plan will be applied to.
    pub(super) generation: u64,
}

type PathEntry = (CatalogPath, Entry);

impl Planner<'_> {
    /// Compares whole directories by digest first, so the traffic follows the number of
    /// directories and the size of the changed ones.
    pub async fn plan_publish(
        self,
        directories: &[SourceDirectory],
        exclusions: &Exclusions,
        deletion: Deletion,
        max_deleted_count: Option<u64>,
    ) -> Result<Plan> {
        let Self {
            session,
            generation,
        } = self;
        let paths = Vec::from_iter(
            directories
                .iter()
                .map(|directory| directory.catalog_path.clone()),
        );
        let digests = session
            .call_in_batches(&paths, |paths| GetDigests { generation, paths })
            .await?;
        let changed = Vec::from_par_iter(directories.par_iter().zip(digests).filter_map(
            |(directory, digest)| {
                let children = directory
                    .children
                    .iter()
                    .map(|child| (&child.name[..], child.content.clone().into()));
                digest
                    .is_none_or(|digest| digest != compute_digest(children))
                    .then_some((directory, digest.is_some()))
            },
        ));
        let existing = Vec::from_iter(
            changed
                .iter()
                .filter_map(|&(directory, exists)| exists.then_some(directory)),
        );
        let mut published = self
            .read_children(&existing, deletion != Deletion::Never)
            .await?;

        let prefix = &directories[0].catalog_path;
        let (mut plan, mut planned_blobs, mut replaced_directories) =
            (Plan::default(), HashSet::new(), Vec::new());
        if changed
            .first()
            .is_some_and(|(directory, exists)| directory.catalog_path == *prefix && !exists)
        {
            let entries = session
                .get_entries(generation, std::slice::from_ref(prefix))
                .await?;
            ensure!(
                entries == [None],
                "--prefix {prefix} is a file or a symlink in the catalog"
            );
            plan.changes
                .push(Change::Put(prefix.clone(), Content::Directory.into()));
        }
        let mut added = FileTotals::default();
        for (directory, _) in changed {
            for child in &directory.children {
                let (path, entry) = (
                    directory.catalog_path.join(&child.name)?,
                    Entry::from(child.content.clone()),
                );
                match published.remove(&path) {
                    Some(old) if old == entry => continue,
                    Some(old)
                        if old.content == Content::Directory
                            && entry.content != Content::Directory =>
                    {
                        ensure!(
                            deletion != Deletion::Never,
                            "{path} is a directory in the catalog; replacing it needs --delete"
                        );
                        replaced_directories.push((path.clone(), old));
                    }
                    Some(_) => {}
                    None => added.add_content(&entry.content),
                }
                if let Content::File(blob) = entry.content
                    && planned_blobs.insert(blob)
                {
                    plan.sources.push((blob, directory.get_file(child)));
                }
                plan.changes.push(Change::Put(path, entry));
            }
        }

        // Restores content of which every origin has lost its copy.
        let mut lost: HashSet<_> = session
            .call(GetLostBlobs {})
            .await?
            .into_iter()
            .filter(|blob| !planned_blobs.contains(blob))
            .collect();
        for directory in directories {
            for child in &directory.children {
                if let Content::File(blob) = child.content
                    && !lost.is_empty()
                    && lost.remove(&blob)
                {
                    plan.sources.push((blob, directory.get_file(child)));
                }
            }
        }

        let mut omitted = self
            .add_descendants(published.into_iter().collect())
            .await?;
        drop_excluded(&mut omitted, prefix, exclusions);
        let mut removed = self.add_descendants(replaced_directories).await?;
        // Paths that have an expiry time were withdrawn by an earlier publish.
        let withdrawn =
            (omitted.iter().chain(&removed)).filter(|(_, entry)| entry.expires_at.is_none());
        check_deletion(
            directories,
            &Vec::from_iter(withdrawn),
            added,
            max_deleted_count,
        )?;
        if let Deletion::Scheduled(time) = deletion {
            let private_paths: HashSet<_> = (directories.iter())
                .flat_map(|directory| &directory.private_children)
                .collect();
            removed.extend(omitted.extract_if(.., |(path, _)| {
                private_paths.contains(path)
                    || (!private_paths.is_empty()
                        && path
                            .iter_ancestors()
                            .any(|ancestor| private_paths.contains(&ancestor)))
            }));
            for (path, entry) in omitted
                .into_iter()
                .filter(|(_, entry)| entry.expires_at.is_none())
            {
                plan.changes.push(Change::Put(
                    path,
                    Entry {
                        expires_at: Some(time),
                        ..entry
                    },
                ));
            }
        } else {
            removed.extend(omitted);
        }
        plan.changes.splice(0..0, convert_to_removals(removed));
        Ok(plan)
    }

    pub async fn plan_removal(self, paths: &[CatalogPath]) -> Result<Plan> {
        let mut removed = Vec::new();
        for (path, entry) in paths
            .iter()
            .zip(self.session.get_entries(self.generation, paths).await?)
        {
            ensure!(
                !path.is_root(),
                "the root directory cannot be removed; name the paths in it"
            );
            let entry = entry.with_context(|| describe_absent_path(path, self.generation))?;
            removed.push((path.clone(), entry));
        }
        let changes = convert_to_removals(self.add_descendants(removed).await?).collect();
        Ok(Plan {
            changes,
            sources: Vec::new(),
        })
    }

    pub async fn plan_rollback(self, target_generation: u64) -> Result<Plan> {
        let scope = Scope::ChangedSince(self.generation);
        let differences = self
            .session
            .list_entries(target_generation, CatalogPath::default(), scope)
            .await?;
        let paths = Vec::from_iter(differences.iter().map(|(path, _)| path.clone()));
        let current_entries = self.session.get_entries(self.generation, &paths).await?;
        let (mut removed, mut restored) = (Vec::new(), Vec::new());
        for ((path, target), current) in differences.into_iter().zip(current_entries) {
            if let Some(current) = current
                && target.as_ref().is_none_or(|target| {
                    current.content == Content::Directory && target.content != Content::Directory
                })
            {
                removed.push((path.clone(), current));
            }
            restored.extend(target.map(|entry| Change::Put(path, entry)));
        }
        let changes = convert_to_removals(self.add_descendants(removed).await?)
            .chain(restored)
            .collect();
        Ok(Plan {
            changes,
            sources: Vec::new(),
        })
    }

    /// Reads the published children of `directories`: all of them, or those that the source has.
    async fn read_children(
        self,
        directories: &[&SourceDirectory],
        includes_omitted: bool,
    ) -> Result<HashMap<CatalogPath, Entry>> {
        if includes_omitted {
            let paths = directories
                .iter()
                .map(|directory| directory.catalog_path.clone())
                .collect();
            return Ok(self
                .list_directories(paths, Scope::Children)
                .await?
                .into_iter()
                .collect());
        }
        let mut paths = Vec::new();
        for directory in directories {
            for child in &directory.children {
                paths.push(directory.catalog_path.join(&child.name)?);
            }
        }
        let entries = self.session.get_entries(self.generation, &paths).await?;
        Ok(paths
            .into_iter()
            .zip(entries)
            .filter_map(|(path, entry)| Some((path, entry?)))
            .collect())
    }

    async fn list_directories(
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
    async fn add_descendants(self, mut entries: Vec<PathEntry>) -> Result<Vec<PathEntry>> {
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

/// Removes path by path, children first: a large directory removed by one change would make
/// responses wait while that log entry is applied.
fn convert_to_removals(entries: Vec<PathEntry>) -> impl Iterator<Item = Change> {
    entries
        .into_iter()
        .rev()
        .map(|(path, _)| Change::Remove(path))
}

/// Protects excluded paths from deletion, as rsync does, with their descendants and parents.
fn drop_excluded(omitted: &mut Vec<PathEntry>, prefix: &CatalogPath, exclusions: &Exclusions) {
    let get_parent = |path: &CatalogPath| path.split_last().map(|(parent, _)| parent);
    let (mut excluded, mut parents) = (HashSet::new(), HashSet::new());
    for (path, entry) in omitted.iter() {
        let relative_path = prefix.strip_from(path.as_bytes()).unwrap_or_default();
        if get_parent(path).is_some_and(|parent| excluded.contains(&parent)) {
            excluded.insert(path.clone());
        } else if exclusions.is_excluded(relative_path, entry.content == Content::Directory) {
            excluded.insert(path.clone());
            parents.extend(path.iter_ancestors());
        }
    }
    omitted.retain(|(path, _)| !excluded.contains(path) && !parents.contains(path));
}
