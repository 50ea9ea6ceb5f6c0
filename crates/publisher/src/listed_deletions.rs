//! Limits what a comparison of the whole source deletes for rsync's list without marks. That is the job of release
//! 0.5.0, which may share its archive with other directories, or keep only a part of it on disk.

use std::collections::HashSet;

use splitkey_catalog::state::CatalogPath;

use super::{
    ChangeList, Planner, Result,
    list_log::ListLog,
    listed_writes::{ListedWrites, UNLISTED_REMEDY},
    planner::PathEntry,
    skipped::report_paths,
};

pub struct ListedDeletions {
    pub(super) list: ChangeList,
    pub(super) log: Option<ListLog>,
    /// The source lacks a written path. Unless rsync was interrupted, it is the wrong directory.
    pub(super) lacks_written_path: bool,
    pub(super) writes: ListedWrites,
}

impl ListedDeletions {
    /// Takes from `absent` the paths that stay, with their parents.
    pub(super) async fn split_unlisted(
        &self,
        planner: Planner<'_>,
        absent: &mut Vec<PathEntry>,
    ) -> Result<Vec<PathEntry>> {
        let mut unlisted = Vec::from_iter(
            (absent.iter())
                .filter(|(path, _)| !self.list.is_removed(path))
                .map(|(path, entry)| (path, entry.expiry.is_some())),
        );
        let mut permanent = (unlisted.iter())
            .filter_map(|(path, is_expiring)| (!is_expiring).then_some(*path))
            .peekable();
        if let Some(log) = self.log.as_ref().filter(|_| permanent.peek().is_some()) {
            let prefix = &self.list.prefix;
            let returned = (planner.select_returned_paths(permanent, log, prefix)).await?;
            unlisted.retain(|(path, _)| !returned.contains(*path));
        }
        let mut kept = HashSet::new();
        for (path, _) in unlisted {
            if kept.insert(path.clone()) {
                kept.extend(path.iter_ancestors());
            }
        }
        Ok(Vec::from_iter(
            absent.extract_if(.., |(path, _)| kept.contains(path)),
        ))
    }
}

/// Returns the outermost of the `unlisted` paths that do not expire, and warns of them.
pub(super) fn report_unlisted_paths(unlisted: &[PathEntry]) -> Vec<CatalogPath> {
    let permanent = || (unlisted.iter()).filter(|(_, entry)| entry.expiry.is_none());
    let paths = HashSet::<_>::from_iter(permanent().map(|(path, _)| path));
    let outermost = Vec::from_iter(
        (permanent().map(|(path, _)| path.clone()))
            .filter(|path| (path.split_last()).is_none_or(|(parent, _)| !paths.contains(&parent))),
    );
    report_paths(outermost.iter(), |path| {
        format!(
            "the directory lacks {path}, but no list deletes it, so it stays; {UNLISTED_REMEDY} with --delete, or else --exclude it"
        )
    });
    outermost
}
