//! Dates of the request paths through a symlink that has been retargeted or has replaced something.
//!
//! Such a path cannot take the date of the file that it reaches, which may be older than what the
//! path returned before. Its change date is safe, but moves with every retargeting. So each commit
//! compares what these paths returned before and after it, and records a better date. A record
//! counts only while the path's change date is the recorded one, so one that is missing or outdated
//! costs a needless download, never a wrong answer.

use std::{collections::BTreeSet, sync::Arc};

use serde::{Deserialize, Serialize};

use super::{
    CatalogPath,
    history::hash_path,
    path::push_component,
    resolve::{Detour, Walk},
    site::Site,
    sorted_map::SortedMap,
    tree::{Directory, Node},
};

/// Paths that one commit compares. It bounds the time for which responses wait for that commit.
const MAX_STEP_COUNT: usize = 2_000_000;
/// Symlinks to directories that are entered below the symlink itself. They can form loops.
const MAX_NESTED_SYMLINK_COUNT: usize = 1;

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) struct SymlinkDate {
    changed_at: u64,
    date: u64,
}

/// Keyed by the hash of the path below the symlink.
pub(super) type SymlinkDates = SortedMap<u64, SymlinkDate>;

impl Site {
    pub fn get_detour_date(&self, detour: &Detour) -> u64 {
        let dates = self.symlink_dates.get(&detour.symlink_path[..]);
        let record = dates.and_then(|dates| dates.get(&hash_path(&detour.suffix)));
        let record = record.filter(|record| record.changed_at == detour.changed_at);
        record.map_or(detour.changed_at, |record| record.date)
    }

    /// Carries dates over from `old`, the site before the commit. `changed_paths` are those at
    /// which the commit has put or removed a symlink that needs it.
    pub fn update_symlink_dates(&mut self, old: &Self, changed_paths: &BTreeSet<CatalogPath>) {
        let new = self.clone();
        let recorded_paths = new.symlink_dates.iter().map(|(path, _)| path);
        let unchanged_paths = recorded_paths.filter(|path| !changed_paths.contains(*path));
        let mut remaining_step_count = MAX_STEP_COUNT;
        for path in changed_paths.iter().chain(unchanged_paths) {
            let mut comparison = Comparison {
                old,
                path: path.as_bytes().to_vec(),
                remaining_step_count: &mut remaining_step_count,
                records: Vec::new(),
                file_dates: Vec::new(),
            };
            let node = new.tree.0.get_node(path.as_bytes());
            let [old_walk, new_walk] =
                [old, &new].map(|site| Walk::start(site).follow_path(path.as_bytes()));
            if let Some(new_walk) = new_walk.filter(|_| node.is_some()) {
                comparison.compare_walks(old_walk, new_walk, 0);
            }
            for (path, date) in comparison.file_dates {
                self.set_file_date(&path, date);
            }
            let is_changed = changed_paths.contains(path);
            if !node.is_some_and(Node::is_symlink) {
                Arc::make_mut(&mut self.symlink_dates).remove(path);
            } else if is_changed || !comparison.records.is_empty() {
                let kept = new.symlink_dates.get(path).filter(|_| !is_changed);
                let mut dates = kept
                    .map(|dates| SymlinkDates::clone(dates))
                    .unwrap_or_default();
                comparison.records.sort_unstable_by_key(|(hash, _)| *hash);
                for (hash, record) in comparison.records {
                    dates.insert(hash, record);
                }
                Arc::make_mut(&mut self.symlink_dates).insert(path.clone(), Arc::new(dates));
            }
        }
    }

    fn set_file_date(&mut self, path: &[u8], date: u64) {
        if let Some(mut node) = self.tree.0.get_node(path).cloned() {
            node.date = date;
            Arc::make_mut(&mut self.tree.0).set_node(path, Some(node), 0);
        }
    }
}

/// Compares the request paths at and below one present or former symlink.
struct Comparison<'a> {
    old: &'a Site,
    path: Vec<u8>,
    remaining_step_count: &'a mut usize,
    records: Vec<(u64, SymlinkDate)>,
    /// For files that have replaced the symlink and have the content that it led to.
    file_dates: Vec<(Vec<u8>, u64)>,
}

impl Comparison<'_> {
    fn compare_walks<'a>(
        &mut self,
        old: Option<Walk<'a>>,
        new: Walk<'a>,
        nested_symlink_count: usize,
    ) {
        let is_same_resolution = (old.as_ref()).is_some_and(|old| {
            let [old, new] = [old, &new].map(|walk| walk.detour.as_ref());
            old.zip(new)
                .is_some_and(|(old, new)| old.changed_at == new.changed_at)
        });
        if new.file.is_some() {
            if !is_same_resolution {
                self.compare_files(old, &new);
            }
            return;
        }
        let empty = Directory::default();
        let unchanged = match &old {
            Some(old) if is_same_resolution => old.get_directory(),
            _ => &empty,
        };
        let directory = new.get_directory();
        if std::ptr::eq(unchanged, &**directory) {
            return;
        }
        let parent_length = self.path.len();
        let get_dates = |node: &Node| (node.created, node.get_modified());
        for (name, old_node, new_node) in unchanged.children.zip_unshared(&directory.children) {
            // Sharing differs between origins, so an unchanged child must cost no step.
            let Some(node) =
                new_node.filter(|node| old_node.map(get_dates) != Some(get_dates(node)))
            else {
                continue;
            };
            if !self.take_steps(1) {
                return;
            }
            // Below a former symlink, a new one has a comparison of its own.
            if node.is_symlink() && new.detour.is_none() {
                continue;
            }
            let Some(child) = new.clone().follow_path(name) else {
                continue;
            };
            let is_nested = node.is_symlink() && child.file.is_none();
            let nested_symlink_count = nested_symlink_count + usize::from(is_nested);
            if nested_symlink_count <= MAX_NESTED_SYMLINK_COUNT {
                push_component(&mut self.path, name);
                let old_child = old.clone().and_then(|old| old.follow_path(name));
                self.compare_walks(old_child, child, nested_symlink_count);
                self.path.truncate(parent_length);
            }
        }
    }

    fn compare_files(&mut self, old: Option<Walk>, new: &Walk) {
        let Some((blob, file)) = new.file else {
            return;
        };
        let old_file = (old.as_ref()).map(|old| {
            (old.file).map(|(old_blob, old_file)| (old_blob, old.get_file_date(old_file)))
        });
        let date = match old_file {
            Some(Some((old_blob, old_date))) if old_blob == blob => old_date,
            _ if new.detour.is_none() => return,
            Some(Some((_, old_date))) if file.get_file_date() > old_date => file.get_file_date(),
            None if !self.may_have_been_served() => file.get_file_date(),
            _ => return,
        };
        match &new.detour {
            Some(detour) => {
                let changed_at = detour.changed_at;
                (self.records).push((hash_path(&detour.suffix), SymlinkDate { changed_at, date }));
            }
            None => self.file_dates.push((self.path.clone(), date)),
        }
    }

    fn may_have_been_served(&mut self) -> bool {
        let (has_held_content, step_count) = self.old.has_held_content(&self.path, None);
        !self.take_steps(step_count / 4) || has_held_content
    }

    fn take_steps(&mut self, count: usize) -> bool {
        *self.remaining_step_count = self.remaining_step_count.saturating_sub(count);
        *self.remaining_step_count > 0
    }
}
