//! Checks a change list against the source, and finds what it removes from the site.

use std::collections::{HashMap, HashSet};

use splitkey_catalog::state::{CatalogPath, Change, Content};

use super::{
    ChangeList, Plan, Planner, PublishError, Result, Scanner,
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
        if let Some(path) = absent.clone().next() {
            let create_error = match absent.all(|path| list.created.contains(path)) {
                true => PublishError::AbsentNewFiles,
                false => PublishError::InvalidRequest,
            };
            return Err(create_error(format!(
                "the list has a file for {path}, but {:?} lacks it; nothing was changed. Listed paths \
                 are relative to that directory, and do not lead through symlinks",
                directories[0].disk_path
            )));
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
            (entry.is_none() && !found.contains_key(path)).then_some(path)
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

impl ChangeList {
    /// Returns a path that `plan` changes in a way that this list does not name.
    pub fn find_unlisted_change<'a>(&self, plan: &'a Plan) -> Option<&'a CatalogPath> {
        let unlisted = plan.changes.iter().filter(|change| match change {
            Change::Put(path, _) | Change::PutFile(path, ..) => !self.is_written(path),
            Change::Remove(path) => !self.is_removed(path),
            _ => false,
        });
        let mut expiring = plan.expiring.iter().map(|(path, _)| path);
        (unlisted.filter_map(Change::get_path).next())
            .or_else(|| expiring.find(|path| !self.is_removed(path)))
    }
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
