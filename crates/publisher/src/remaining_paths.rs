//! Applies the [deletion limit](super::deletion_limit) to a change list, whose scan has not counted the files that
//! remain. It counts them in the catalog, and stops once they make the deletion plausible: more cannot refute that.

use std::collections::{BTreeMap, HashMap, HashSet};

use futures::{StreamExt, TryStreamExt};
use splitkey_admin_api::publishing::{BATCH_LENGTH, List, Scope};
use splitkey_catalog::state::{CatalogPath, Content};

use super::{
    Planner, Result, Scanner,
    deletion_limit::{DeletionCheck, FileTotals, RemainingDirectory},
    planner::PathEntry,
    session::QUERY_CONCURRENCY,
};

/// A directory that stays, and has withdrawn paths below it.
#[derive(Default)]
struct Ancestor {
    removed: FileTotals,
    remaining: FileTotals,
    /// The last descendant that has been read.
    cursor: CatalogPath,
    is_complete: bool,
}

/// A part of the paths that stay.
struct Sample<'a> {
    scanner: &'a Scanner<'a>,
    /// No path at or below one of these counts.
    ignored: HashSet<CatalogPath>,
    ancestors: BTreeMap<CatalogPath, Ancestor>,
    paths: HashSet<CatalogPath>,
    /// The totals of each directory's own children, and whether it has any.
    directories: HashMap<CatalogPath, (FileTotals, bool)>,
}

impl Sample<'_> {
    fn add_path(&mut self, path: CatalogPath, content: &Content) {
        if !self.paths.insert(path.clone()) {
            return;
        }
        for (depth, parent) in self.scanner.iter_parents(&path).enumerate() {
            if let Some(ancestor) = self.ancestors.get_mut(&parent) {
                ancestor.remaining.add_content(content);
            }
            let (totals, has_children) = self.directories.entry(parent).or_default();
            *has_children = true;
            if depth == 0 {
                totals.add_content(content);
            }
        }
        if *content == Content::Directory {
            self.directories.entry(path).or_default();
        }
    }

    /// Returns the outermost path that keeps `path` from counting.
    fn find_ignored_root(&self, path: &CatalogPath) -> Option<CatalogPath> {
        let paths = std::iter::once(path.clone()).chain(self.scanner.iter_parents(path));
        paths.filter(|path| self.ignored.contains(path)).last()
    }

    fn add_page(&mut self, directory: &CatalogPath, page: Vec<PathEntry>) {
        let is_complete = page.len() < BATCH_LENGTH;
        let mut cursor = page
            .last()
            .map(|(path, _)| path.clone())
            .unwrap_or_default();
        for (path, entry) in page {
            let is_directory = entry.content == Content::Directory;
            if self.scanner.classify_name(&path, is_directory).is_some() {
                self.ignored.insert(path);
            } else if entry.expiry.is_none() && self.find_ignored_root(&path).is_none() {
                self.add_path(path, &entry.content);
            }
        }
        // No name in UTF-8 sorts after this one.
        if let Some(root) = (self.find_ignored_root(&cursor)).filter(|root| *root != cursor)
            && let Ok(end) = root.join(&[0xff])
        {
            cursor = cursor.max(end);
        }
        if let Some(ancestor) = self.ancestors.get_mut(directory) {
            (ancestor.cursor, ancestor.is_complete) = (cursor, is_complete);
        }
    }

    /// Returns the innermost ancestors of which too little is known.
    fn list_undecided(&self) -> Vec<CatalogPath> {
        let undecided = Vec::from_iter(self.ancestors.iter().filter_map(|(path, own)| {
            (!own.is_complete && own.removed.could_be_implausible(own.remaining)).then_some(path)
        }));
        let parents =
            HashSet::<_>::from_iter(undecided.iter().flat_map(|own| own.iter_ancestors()));
        Vec::from_iter(
            undecided
                .into_iter()
                .filter(|own| !parents.contains(*own))
                .cloned(),
        )
    }

    /// A list can remove all files of a directory that the source has deleted, and not name that.
    fn list_directories(&self) -> Vec<RemainingDirectory> {
        let is_gone = |path: &CatalogPath| {
            (self.ancestors.get(path)).is_some_and(|own| !own.remaining.has_files())
                && path != self.scanner.prefix
                && !self.scanner.has_local_path(path)
        };
        let directories = (self.directories.iter()).filter(|(path, _)| !is_gone(path));
        let mut directories =
            Vec::from_iter(
                directories.map(|(path, (totals, has_children))| RemainingDirectory {
                    path: path.clone(),
                    totals: *totals,
                    is_empty: !has_children,
                }),
            );
        directories.sort_unstable_by(|left, right| left.path.cmp(&right.path));
        directories
    }
}

impl Planner<'_> {
    /// `ignored` has all paths that the publish removes or sets to expire, and the archives of other jobs.
    pub(super) async fn check_listed_deletion(
        self,
        check: &DeletionCheck<'_>,
        scanner: &Scanner<'_>,
        ignored: HashSet<CatalogPath>,
    ) -> Result<()> {
        if check.withdrawn.is_empty() || check.limit.max_file_count.is_some() {
            return Ok(check.check_remaining(&[], check.withdrawn)?);
        }
        let mut sample = Sample {
            scanner,
            ignored,
            ancestors: BTreeMap::new(),
            paths: HashSet::new(),
            directories: HashMap::new(),
        };
        for (path, entry) in check.withdrawn {
            for parent in (scanner.iter_parents(path)).filter(|own| !sample.ignored.contains(own)) {
                sample.directories.entry(parent.clone()).or_default();
                let ancestor = sample.ancestors.entry(parent).or_default();
                ancestor.removed.add_content(&entry.content);
            }
        }
        for directory in check.directories {
            for child in &directory.children {
                sample.add_path(directory.catalog_path.join(&child.name)?, &child.content);
            }
        }
        let vanished = scanner.select_vanished(check.withdrawn);
        let mut page_count = 1;
        loop {
            let undecided = sample.list_undecided();
            if !undecided.is_empty() {
                self.read_pages(&mut sample, undecided).await?;
                continue;
            }
            let result = check.check_remaining(&sample.list_directories(), &vanished);
            let is_complete = |sample: &Sample| {
                (sample.ancestors.get(scanner.prefix)).is_none_or(|own| own.is_complete)
            };
            if result.is_ok() || is_complete(&sample) {
                return Ok(result?);
            }
            for _ in 0..page_count {
                if !is_complete(&sample) {
                    (self.read_pages(&mut sample, vec![scanner.prefix.clone()])).await?;
                }
            }
            page_count *= 2;
        }
    }

    /// Reads the next page of each of `directories`.
    async fn read_pages(
        self,
        sample: &mut Sample<'_>,
        directories: Vec<CatalogPath>,
    ) -> Result<()> {
        let requests = Vec::from_iter(directories.iter().map(|directory| {
            self.session.call(List {
                generation: self.generation,
                prefix: directory.clone(),
                scope: Scope::Descendants,
                after: sample.ancestors[directory].cursor.clone(),
            })
        }));
        let mut pages = futures::stream::iter(requests).buffered(QUERY_CONCURRENCY);
        for directory in &directories {
            let page = pages.try_next().await?.into_iter().flatten();
            sample.add_page(
                directory,
                page.filter_map(|(path, entry)| Some((path, entry?)))
                    .collect(),
            );
        }
        Ok(())
    }
}
