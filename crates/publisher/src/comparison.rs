//! Reads a source in batches and compares each with a generation. It forgets the subtrees that need no
//! change, so that memory follows the changed directories and not the size of the source.

use std::{
    collections::{BTreeSet, HashMap, HashSet, VecDeque},
    panic::resume_unwind,
    thread,
};

use futures::future::try_join_all;
use rayon::prelude::*;
use splitkey_admin_api::publishing::{GetDirectoryHashes, StrictCopyCheck, hash_directory};
use splitkey_catalog::state::{CatalogPath, Content};
use splitkey_store::BlobRef;
use tokio::runtime::Handle;

use super::{
    Hasher, Planner, PublishError, Result, Scanner,
    skipped::report_skipped_paths,
    source::{Difference, SourceDirectory},
};

/// A batch ends once it has this many entries, with the directories that were being read.
const BATCH_ENTRY_COUNT: usize = 1 << 16;
const MAX_CONCURRENT_DIRECTORY_COUNT: usize = 256;
/// An origin answers each query on one thread, so a batch is split into queries of about this many entries.
const QUERY_ENTRY_COUNT: usize = BATCH_ENTRY_COUNT / 4;

pub struct Comparison {
    /// Parents first. It has every directory that differs, has skipped entries or is a mount point,
    /// their ancestors, and the subdirectories of all these.
    pub directories: Vec<SourceDirectory>,
    /// Published files of `directories` that are short of copies.
    pub(super) blobs_to_upload: HashSet<BlobRef>,
    /// Published files of `directories` whose majority of copies would need a silent voter.
    pub(super) unproved_blobs: HashSet<BlobRef>,
    pub takedowns: BTreeSet<BlobRef>,
}

/// What the origins are asked about each batch.
#[derive(Clone, Copy)]
struct BatchQuery<'a> {
    planner: Planner<'a>,
    checks_copies: bool,
    /// The source is read by a change list.
    is_partial: bool,
}

impl BatchQuery<'_> {
    /// Sets the `difference` of each directory of `batch`, whose files must have their hashes.
    async fn compare_batch(self, batch: &mut [SourceDirectory]) -> Result<Vec<StrictCopyCheck>> {
        let entry_count: usize = batch.iter().map(|own| 1 + own.children.len()).sum();
        let query_count = (entry_count / QUERY_ENTRY_COUNT).max(1);
        let parts = batch.chunks_mut(batch.len().div_ceil(query_count));
        try_join_all(parts.map(|part| self.compare_part(part))).await
    }

    async fn compare_part(self, part: &mut [SourceDirectory]) -> Result<StrictCopyCheck> {
        let check_copies = async {
            match self.checks_copies {
                true => self.planner.check_copies(part, self.is_partial).await,
                false => Ok(Default::default()),
            }
        };
        let differences = find_differences(self.planner, part, self.is_partial);
        let (check, differences) = tokio::try_join!(check_copies, differences)?;
        for (directory, difference) in part.iter_mut().zip(differences) {
            directory.difference = difference;
        }
        Ok(check)
    }
}

struct Comparer<'a> {
    query: BatchQuery<'a>,
    scanner: &'a Scanner<'a>,
    hasher: &'a mut Hasher,
    blobs_to_upload: HashSet<BlobRef>,
    unproved_blobs: HashSet<BlobRef>,
    takedowns: BTreeSet<BlobRef>,
}

impl Planner<'_> {
    /// Reads each directory twice and fails on a difference, so the result is the tree between the two
    /// passes. With `checks_copies`, the origins count the copies of the published files.
    pub async fn compare_source(
        self,
        scanner: &Scanner<'_>,
        hasher: &mut Hasher,
        checks_copies: bool,
    ) -> Result<Comparison> {
        let mut comparer = Comparer {
            query: BatchQuery {
                planner: self,
                checks_copies,
                is_partial: scanner.change_list.is_some(),
            },
            scanner,
            hasher,
            blobs_to_upload: HashSet::new(),
            unproved_blobs: HashSet::new(),
            takedowns: self.list_takedowns().await?,
        };
        let result = comparer.compare_root().await;
        comparer.hasher.finish_scan(result.is_ok());
        let directories = result?;
        report_skipped_paths(&directories);
        Ok(Comparison {
            directories,
            blobs_to_upload: comparer.blobs_to_upload,
            unproved_blobs: comparer.unproved_blobs,
            takedowns: comparer.takedowns,
        })
    }
}

impl Planner<'_> {
    /// Brings `comparison` up to this generation. `stale` are directories that it has had, and whose difference may have
    /// changed. Returns `None` if the source has changed in one of them.
    pub(super) async fn compare_again(
        self,
        mut comparison: Comparison,
        stale: Vec<SourceDirectory>,
        scanner: &Scanner<'_>,
        hasher: &mut Hasher,
    ) -> Result<Option<Comparison>> {
        let mut comparer = Comparer {
            query: BatchQuery {
                planner: self,
                checks_copies: true,
                is_partial: false,
            },
            scanner,
            hasher,
            blobs_to_upload: comparison.blobs_to_upload,
            unproved_blobs: HashSet::new(),
            takedowns: comparison.takedowns,
        };
        let (collapsed, mut listed): (Vec<_>, Vec<_>) =
            stale.into_iter().partition(SourceDirectory::is_collapsed);
        let expanded = comparer.compare_subtrees(
            collapsed
                .iter()
                .map(|own| own.catalog_path.clone())
                .collect(),
        );
        comparer.hasher.finish_scan(false);
        if !(collapsed.par_iter().chain(&listed)).all(|own| scanner.check_unchanged(own).is_ok()) {
            return Ok(None);
        }
        let checks = comparer.query.compare_batch(&mut listed).await?;
        comparer.record_checks(checks);
        comparison
            .directories
            .extend(listed.into_iter().chain(expanded?));
        (comparison.directories)
            .par_sort_unstable_by(|left, right| left.catalog_path.cmp(&right.catalog_path));
        comparison.unproved_blobs.extend(comparer.unproved_blobs);
        Ok(Some(Comparison {
            blobs_to_upload: comparer.blobs_to_upload,
            takedowns: comparer.takedowns,
            ..comparison
        }))
    }
}

impl Comparer<'_> {
    /// The first batch is kept whole, so that a plan can name the paths that it has compared. It is
    /// hashed after the second pass, so a small source may grow while that takes long.
    async fn compare_root(&mut self) -> Result<Vec<SourceDirectory>> {
        let mut pending = VecDeque::from([self.scanner.prefix.clone()]);
        let mut directories = self.read_batch(&mut pending)?;
        let remaining = self.compare_subtrees(pending)?;
        (directories.par_iter().chain(&remaining))
            .try_for_each(|directory| self.scanner.check_unchanged(directory))
            .map_err(PublishError::Local)?;
        (self.hasher.hash_files(&mut directories)).map_err(PublishError::Local)?;
        let checks = self.query.compare_batch(&mut directories).await?;
        self.record_checks(checks);
        directories.extend(remaining);
        directories.par_sort_unstable_by(|left, right| left.catalog_path.cmp(&right.catalog_path));
        Ok(directories)
    }

    /// Returns the directories `roots` and those below them that a plan needs, parents first. Blocks.
    /// Another thread waits for the origins' replies about a batch while this one reads the next.
    fn compare_subtrees(
        &mut self,
        mut roots: VecDeque<CatalogPath>,
    ) -> Result<Vec<SourceDirectory>> {
        thread::scope(|scope| {
            let (mut kept, mut unfinished) = (Vec::new(), VecDeque::new());
            while !roots.is_empty() {
                let mut batch = self.read_batch(&mut roots)?;
                (self.hasher.hash_files(&mut batch)).map_err(PublishError::Local)?;
                // The batch has appended the subdirectories that it has not read.
                let paths =
                    HashSet::<_>::from_iter(batch.iter().map(|read| read.catalog_path.clone()));
                let unread_count = (roots.iter().rev())
                    .take_while(|path| {
                        find_parent(path).is_some_and(|parent| paths.contains(&parent))
                    })
                    .count();
                let unread = roots.split_off(roots.len() - unread_count);
                let (query, runtime) = (self.query, Handle::current());
                let comparison = scope.spawn(move || {
                    let result = runtime.block_on(query.compare_batch(&mut batch));
                    result.map(|checks| (batch, checks))
                });
                unfinished.push_back((comparison, self.compare_subtrees(unread)?));
                let finished_count = unfinished.len() - usize::from(!roots.is_empty());
                for (comparison, below) in unfinished.drain(..finished_count) {
                    let result = comparison.join();
                    let (mut batch, checks) =
                        result.unwrap_or_else(|panic| resume_unwind(panic))?;
                    self.record_checks(checks);
                    batch.extend(below);
                    kept.extend(self.collapse_subtrees(batch));
                }
            }
            Ok(kept)
        })
    }

    /// Reads directories from the front of `pending`, and appends their subdirectories.
    fn read_batch(&self, pending: &mut VecDeque<CatalogPath>) -> Result<Vec<SourceDirectory>> {
        let (mut batch, mut entry_count) = (Vec::new(), 0);
        while entry_count < BATCH_ENTRY_COUNT && !pending.is_empty() {
            // The size of the directories so far predicts how many more fit.
            let count = (BATCH_ENTRY_COUNT - entry_count) * batch.len() / entry_count.max(1);
            let count = count
                .min(MAX_CONCURRENT_DIRECTORY_COUNT)
                .max(rayon::current_num_threads());
            let paths = Vec::from_iter(pending.drain(..count.min(pending.len())));
            let directories: Vec<_> = (paths.into_par_iter())
                .map(|path| self.scanner.read_directory(path))
                .collect::<anyhow::Result<_>>()
                .map_err(PublishError::Local)?;
            for directory in directories {
                pending.extend(directory.list_subdirectories()?);
                entry_count += 1 + directory.children.len();
                batch.push(directory);
            }
        }
        Ok(batch)
    }

    fn record_checks(&mut self, checks: Vec<StrictCopyCheck>) {
        for check in checks {
            self.blobs_to_upload.extend(check.blobs_to_upload);
            self.unproved_blobs.extend(check.unproved_blobs);
        }
    }

    fn is_needed(&self, directory: &SourceDirectory) -> bool {
        let mut blobs = (directory.children.iter()).filter_map(|child| child.content.as_blob());
        directory.difference != Difference::None
            || directory.is_mount_point
            || !directory.skipped_children.is_empty()
            || blobs.any(|blob| {
                self.blobs_to_upload.contains(blob)
                    || self.unproved_blobs.contains(blob)
                    || self.takedowns.contains(blob)
            })
    }

    /// Replaces each subtree without a needed directory by its root's summary. `directories` lists
    /// parents first, and has the subdirectories of each one that is not a summary.
    fn collapse_subtrees(&self, directories: Vec<SourceDirectory>) -> Vec<SourceDirectory> {
        // Whether a subdirectory is needed, and the subdirectories, for each parent yet to be visited.
        let mut by_parent: HashMap<CatalogPath, (bool, Vec<SourceDirectory>)> = HashMap::new();
        let mut kept = Vec::new();
        for mut directory in directories.into_iter().rev() {
            let (has_needed_child, subdirectories) =
                (by_parent.remove(&directory.catalog_path)).unwrap_or_default();
            let is_needed = has_needed_child || self.is_needed(&directory);
            match is_needed {
                true => kept.extend(subdirectories),
                false => directory.collapse(&subdirectories),
            }
            let parent = find_parent(&directory.catalog_path).unwrap_or_default();
            let (is_parent_needed, siblings) = by_parent.entry(parent).or_default();
            *is_parent_needed |= is_needed;
            siblings.push(directory);
        }
        kept.extend(by_parent.into_values().flat_map(|(_, roots)| roots));
        kept.reverse();
        kept
    }
}

fn find_parent(path: &CatalogPath) -> Option<CatalogPath> {
    path.iter_ancestors().next()
}

/// Whole directories are compared by hash, so the traffic follows their number. Those of a change
/// list, which `is_partial` marks, have only the listed entries.
async fn find_differences(
    Planner {
        session,
        generation,
    }: Planner<'_>,
    batch: &[SourceDirectory],
    is_partial: bool,
) -> Result<Vec<Difference>> {
    let paths = Vec::from_iter(batch.iter().map(|directory| directory.catalog_path.clone()));
    if is_partial {
        let entries = session.get_entries(generation, &paths).await?;
        return Ok(Vec::from_iter(entries.into_iter().map(|entry| {
            match entry.is_some_and(|entry| entry.content == Content::Directory) {
                true => Difference::Entries,
                false => Difference::Unpublished,
            }
        })));
    }
    let hashes =
        (session.call_in_batches(&paths, |paths| GetDirectoryHashes { generation, paths })).await?;
    let differences = batch.par_iter().zip(hashes).map(|(directory, hash)| {
        let children = (directory.children.iter())
            .map(|child| (&child.name[..], child.content.clone().into()));
        match hash {
            None => Difference::Unpublished,
            Some(hash) if hash == hash_directory(children) => Difference::None,
            Some(_) => Difference::Entries,
        }
    });
    Ok(differences.collect())
}
