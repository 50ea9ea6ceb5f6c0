//! Checks a change list against the source, and finds what it removes from the site.

use std::{
    collections::{HashMap, HashSet},
    path::Path,
};

use splitkey_catalog::state::{CatalogPath, Content};

use super::{
    ChangeList, Planner, PublishError, Result, Scanner,
    planner::PathEntry,
    skipped::{SkipReason, report_paths},
    source::{Difference, SourceDirectory},
};

impl Planner<'_> {
    /// Returns the published paths that `list` removes, parents first, except those that it writes.
    /// `directories` are the result of its scan.
    pub(super) async fn list_removed_entries(
        self,
        list: &ChangeList,
        scanner: &Scanner<'_>,
        directories: &[SourceDirectory],
    ) -> Result<Vec<PathEntry>> {
        // The value tells whether the source decides the paths below one too: it is no directory.
        let mut found = HashMap::new();
        let mut skipped = HashSet::new();
        for directory in directories {
            for child in &directory.children {
                let path = directory.catalog_path.join(&child.name)?;
                found.insert(path, child.content != Content::Directory);
            }
            skipped.extend(directory.skipped_children.iter().map(|(path, _)| path));
        }
        let is_skipped = |path: &CatalogPath| {
            skipped.contains(path)
                || path
                    .iter_ancestors()
                    .any(|parent| skipped.contains(&parent))
        };
        let mut absent = (list.written.iter()).filter(|path| {
            !found.contains_key(*path) && !is_skipped(path) && !list.is_removed(path)
        });
        if let Some(path) = absent.next() {
            return Err(describe_absent_file(path, scanner.root));
        }
        report_unlisted_content(directories);

        // The scan reads only the parents of written paths, so it has not classified the others.
        let (protected, paths): (Vec<_>, Vec<_>) =
            (list.removed.iter().cloned()).partition(|path| is_protected_by_parent(path, scanner));
        report_paths(protected.iter(), |path| {
            format!("{path} is listed for removal, but is in an excluded directory and stays")
        });
        let entries = self.session.get_entries(self.generation, &paths).await?;
        let unpublished = (paths.iter().zip(&entries)).filter_map(|(path, entry)| {
            let is_explicit = scanner.removals.removed.contains(path);
            (entry.is_none() && is_explicit && !found.contains_key(path)).then_some(path)
        });
        report_paths(unpublished, |path| {
            format!("{path} is listed for removal, but the site lacks it")
        });
        let entries =
            (paths.into_iter().zip(entries)).filter_map(|(path, entry)| Some((path, entry?)));
        let mut removed = self.add_descendants(entries.collect()).await?;
        removed.retain(|(path, _)| {
            !found.contains_key(path)
                && !is_skipped(path)
                && !(path.iter_ancestors()).any(|parent| found.get(&parent) == Some(&true))
        });
        Ok(removed)
    }
}

pub(super) fn describe_absent_file(path: &CatalogPath, root: &Path) -> PublishError {
    PublishError::InvalidRequest(format!(
        "the list has a file for \"{path}\", but {root:?} lacks it; nothing was changed. Listed paths are \
         relative to that directory, include any white space, and do not lead through symlinks"
    ))
}

/// An excluded directory protects all below it from deletion, except for secrets.
fn is_protected_by_parent(path: &CatalogPath, scanner: &Scanner) -> bool {
    let parent_reasons = (path.iter_ancestors())
        .take_while(|parent| parent != scanner.prefix)
        .filter_map(|parent| scanner.classify_name(&parent, true));
    let reasons = Vec::from_iter(parent_reasons);
    !reasons.is_empty()
        && (reasons
            .into_iter()
            .chain(scanner.classify_name(path, false)))
        .all(|reason| reason == SkipReason::Excluded)
}

/// A listed directory stands for itself alone, as in rsync, which its user may not expect.
fn report_unlisted_content(directories: &[SourceDirectory]) {
    let paths = directories.iter().filter_map(|directory| {
        (directory.difference == Difference::Unpublished
            && directory.is_empty()
            && directory.skipped_children.is_empty()
            && (directory.disk_path.read_dir()).is_ok_and(|mut entries| entries.next().is_some()))
        .then_some(&directory.catalog_path)
    });
    report_paths(paths, |path| {
        format!("{path} is published as an empty directory, because none of its files is listed")
    });
}
