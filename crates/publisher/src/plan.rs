//! Computes the changes that turn one generation into the requested tree.

use std::{
    collections::{HashMap, HashSet},
    num::NonZeroU32,
};

use rayon::prelude::*;
use splitkey_admin_api::publishing::{GetDirectoryHashes, GetLostBlobs, Scope, hash_directory};
use splitkey_catalog::state::{CatalogPath, Change, Content, Entry};
use splitkey_store::BlobRef;

use super::{
    Exclusions, Planner, PublishError, Result,
    deletion_limit::{FileTotals, check_deletion},
    hashing::collect_attributes,
    planner::PathEntry,
    source::{SourceDirectory, SourceFile},
};

/// ftpsync's names, which end with a host name.
const LOCK_FILE_PREFIXES: [&[u8]; 2] = [b"Archive-Update-in-Progress", b"Archive-Update-Required"];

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

impl FromIterator<Change> for Plan {
    fn from_iter<I: IntoIterator<Item = Change>>(changes: I) -> Self {
        Self {
            changes: changes.into_iter().collect(),
            sources: Vec::new(),
        }
    }
}

impl Planner<'_> {
    /// Compares whole directories by hash first, so the traffic follows the number of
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
            ..
        } = self;
        let paths = Vec::from_iter(
            directories
                .iter()
                .map(|directory| directory.catalog_path.clone()),
        );
        let hashes = session
            .call_in_batches(&paths, |paths| GetDirectoryHashes { generation, paths })
            .await?;
        let changed = Vec::from_par_iter(directories.par_iter().zip(hashes).filter_map(
            |(directory, hash)| {
                let children = directory
                    .children
                    .iter()
                    .map(|child| (&child.name[..], child.content.clone().into()));
                hash.is_none_or(|hash| hash != hash_directory(children))
                    .then_some((directory, hash.is_some()))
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
            if entries != [None] {
                let message = format!("--prefix {prefix} is a file or a symlink in the catalog");
                return Err(PublishError::InvalidRequest(message));
            }
            plan.changes
                .push(Change::Put(prefix.clone(), Content::Directory.into()));
        }
        let (takedowns, mut written_files) = (self.get_takedowns().await?, Vec::new());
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
                        if deletion == Deletion::Never {
                            return Err(PublishError::InvalidRequest(format!(
                                "{path} is a directory in the catalog; replacing it needs --delete"
                            )));
                        }
                        replaced_directories.push((path.clone(), old));
                    }
                    Some(_) => {}
                    None => added.add_content(&entry.content),
                }
                if let Content::File(blob) = entry.content {
                    if takedowns.contains(&blob) {
                        eprintln!("warning: {path} is not served: its content is taken down");
                    } else if planned_blobs.insert(blob) {
                        plan.sources.push((blob, directory.get_file(child)));
                    }
                    written_files.push((plan.changes.len(), directory, child));
                }
                plan.changes.push(Change::Put(path, entry));
            }
        }

        if self.has_second_format() {
            let files = Vec::from_iter(
                written_files
                    .iter()
                    .map(|&(_, directory, child)| (directory, child)),
            );
            let attributes = collect_attributes(&files).map_err(PublishError::Local)?;
            for (&(index, ..), attributes) in written_files.iter().zip(attributes) {
                if let Change::Put(path, entry) = &plan.changes[index] {
                    plan.changes[index] = Change::PutFile(path.clone(), entry.clone(), attributes);
                }
            }
        }

        // Restores content of which every origin has lost its copy.
        let mut lost: HashSet<_> = session
            .call(GetLostBlobs {})
            .await?
            .into_iter()
            .filter(|blob| !planned_blobs.contains(blob) && !takedowns.contains(blob))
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
                is_lock_file(path)
                    || private_paths.contains(path)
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
        if paths.iter().any(CatalogPath::is_root) {
            let message = "the root directory cannot be removed; name the paths in it";
            return Err(PublishError::InvalidRequest(message.into()));
        }
        let removed = self.find_entries(self.generation, paths).await?;
        Ok(convert_to_removals(self.add_descendants(removed).await?).collect())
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
}

/// Downstream mirrors wait while such a file exists, so it gets no `--delete-after` period.
fn is_lock_file(path: &CatalogPath) -> bool {
    path.split_last().is_some_and(|(_, name)| {
        LOCK_FILE_PREFIXES
            .iter()
            .any(|prefix| name.starts_with(prefix))
    })
}

/// Removes path by path, children first: a large directory removed by one change would make
/// responses wait while that log entry is applied.
pub(super) fn convert_to_removals(entries: Vec<PathEntry>) -> impl Iterator<Item = Change> {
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
