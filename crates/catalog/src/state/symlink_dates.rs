//! Dates of the request paths through a symlink that has been retargeted or has replaced something.
//!
//! Such a path cannot always take the date of the file that it reaches, which may be older than what
//! the path returned before. Its change date is safe, but moves with every retargeting. So each commit
//! compares what these paths returned before and after it, and records the exceptions to two defaults:
//!
//! - A *direct* path, which continues below the symlink and meets no other, has its file's date. Every
//!   commit compares every such path that it changes.
//! - Any other path has its change date. These can be infinitely many, so some are not compared.
//!
//! A record counts only while the path's change date is the recorded one. A [withheld](super::dates) date
//! can stay the same across a change, so only direct paths, which are always compared, have records with it.
//!
//! A symlink is *tracked* while it has a map of such records. Without one, all of its paths have their
//! change dates, so a commit that reaches its [`TrackingLimits`] can drop the maps that it has not
//! brought up to date.

use std::{collections::BTreeSet, sync::Arc};

use serde::{Deserialize, Serialize};

use super::{
    CatalogPath,
    history::HistoryQuery,
    limits::MAX_PREFIX_COUNT,
    merge::is_same_subtree,
    path::push_component,
    resolve::{Detour, Walk},
    site::Site,
    sorted_map::SortedMap,
    tree::{FileDate, Kind, Node},
};

/// Bounds one commit's optional work, for which responses wait: comparing paths that are not
/// direct, and searching the history of new paths.
const MAX_STEP_COUNT: usize = 200_000;
/// Symlinks to directories that are entered below the symlink itself. They can form loops.
const MAX_NESTED_SYMLINK_COUNT: usize = 1;
/// Components in the resolution of a tracked symlink's own path.
pub(super) const MAX_RESOLUTION_STEP_COUNT: usize = 64;
/// The cost of a path that is compared by resolving it, besides its components.
const STEPS_PER_RESOLVED_PATH: usize = 12;

/// From catalog format 3, these bound all of a commit's work on symlinks.
pub(super) struct TrackingLimits<'a> {
    /// Its symlinks are compared first, and at most `MAX_PREFIX_COUNT` of them are tracked.
    pub own_prefix: &'a CatalogPath,
    pub max_step_count: usize,
    /// See [`HistoryQuery::counts_bytes`].
    pub counts_bytes: bool,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) struct SymlinkDate {
    changed_at: u64,
    date: u64,
}

/// Keyed by the path below the symlink. A symlink from catalog format 1 is not tracked.
pub(super) type SymlinkDates = SortedMap<Box<[u8]>, SymlinkDate>;

impl Detour {
    fn get_default_date(&self, file: &Node) -> u64 {
        match self.has_nested_symlink || self.suffix.is_empty() {
            true => self.changed_at,
            false => file.get_file_date(),
        }
    }
}

impl Site {
    pub fn get_detour_date(&self, detour: &Detour, file: &Node) -> u64 {
        let Some(dates) = self.symlink_dates.get(&detour.symlink_path[..]) else {
            return detour.changed_at;
        };
        let record = dates.get(&detour.suffix[..]);
        let record = record.filter(|record| record.changed_at == detour.changed_at);
        record.map_or_else(|| detour.get_default_date(file), |record| record.date)
    }

    /// Tells whether the files in the directory that `walk` has reached have their own dates.
    pub fn has_own_dates(&self, walk: &Walk) -> bool {
        let Some(detour) = &walk.detour else {
            return true;
        };
        let mut prefix = detour.suffix.clone();
        prefix.extend((!prefix.is_empty()).then_some(b'/'));
        let dates = self.symlink_dates.get(&detour.symlink_path[..]);
        dates
            .filter(|_| !detour.has_nested_symlink)
            .is_some_and(|dates| {
                let next = dates.iter_after(&prefix[..]).next();
                next.is_none_or(|(suffix, _)| !suffix.starts_with(&prefix))
            })
    }

    /// Carries dates over from `old`, the site before the commit. `changed_paths` are those at
    /// which the commit has put or removed a symlink that needs it. Of the other tracked symlinks,
    /// it compares the `affected` ones.
    pub fn update_symlink_dates(
        &mut self,
        old: &Self,
        changed_paths: &BTreeSet<CatalogPath>,
        affected: &BTreeSet<CatalogPath>,
        limits: Option<TrackingLimits>,
    ) {
        let mut comparison = Comparison {
            old,
            path: Vec::new(),
            remaining_step_count: MAX_STEP_COUNT,
            remaining_total_step_count: limits.as_ref().map(|limits| limits.max_step_count),
            counts_bytes: limits.as_ref().is_some_and(|limits| limits.counts_bytes),
            is_incomplete: false,
            records: Vec::new(),
            nested_suffixes: Vec::new(),
        };
        let is_own = |path: &&CatalogPath| {
            (limits.as_ref()).is_none_or(|limits| limits.own_prefix.contains(path))
        };
        let (own_paths, other_paths): (Vec<_>, Vec<_>) =
            affected.difference(changed_paths).partition(is_own);
        let kept_paths = (old.symlink_dates.iter().map(|(path, _)| path))
            .filter(|path| is_own(path) && !changed_paths.contains(*path));
        let mut tracked_count = if changed_paths.is_empty() {
            0
        } else {
            kept_paths.count()
        };
        // Files come first, because the defaults of symlinks depend on their dates.
        for path in changed_paths {
            let node = self.tree.0.get_node(path.as_bytes());
            let (is_present, is_symlink) =
                (node.is_some(), node.is_some_and(|node| node.is_symlink()));
            if is_symlink && (limits.is_none() || tracked_count < MAX_PREFIX_COUNT) {
                tracked_count += 1;
                Arc::make_mut(&mut self.symlink_dates).insert(path.clone(), Arc::default());
                continue;
            }
            Arc::make_mut(&mut self.symlink_dates).remove(path);
            if is_present && !is_symlink {
                for (path, record) in comparison.compare_path(self, path).unwrap_or_default() {
                    self.set_file_date(&path, FileDate::new(record.date));
                }
            }
        }
        for path in changed_paths.iter().chain(own_paths).chain(other_paths) {
            if self.symlink_dates.get(path).is_none() {
                continue;
            }
            let Some(records) = comparison.compare_path(self, path) else {
                Arc::make_mut(&mut self.symlink_dates).remove(path);
                if !changed_paths.contains(path) {
                    // Listings behind the symlink may show other dates now.
                    let next_date = old.create_date_rule(0, true).get_next_date(0);
                    self.takedowns_changed_at = self.get_latest_date().max(next_date);
                }
                continue;
            };
            if !(records.is_empty() && comparison.nested_suffixes.is_empty())
                && let Some(dates) = Arc::make_mut(&mut self.symlink_dates).get_mut(path)
            {
                let dates = Arc::make_mut(dates);
                for suffix in &comparison.nested_suffixes {
                    remove_withheld_records(dates, suffix, old);
                }
                for (suffix, record) in records {
                    dates.insert(suffix, record);
                }
            }
        }
    }

    /// Gives new files below former symlinks their `dates`, if no symlink in the history of `old` can have
    /// given their paths any content. That depends on other archives, so only a commit can decide it.
    pub fn set_dates_below_former_symlinks(
        &mut self,
        old: &Self,
        dates: &SortedMap<CatalogPath, FileDate>,
    ) {
        let mut total_step_count = 0;
        for (path, date) in dates.iter() {
            let query = HistoryQuery {
                min_symlink_count: 1,
                ..HistoryQuery::ANY_CONTENT
            };
            let result = old.search_history(path.as_bytes(), query);
            if !result.may_match {
                self.set_file_date(path.as_bytes(), *date);
            }
            total_step_count += 1 + result.step_count + result.unfinished_count;
            if total_step_count > MAX_STEP_COUNT {
                break;
            }
        }
    }

    fn set_file_date(&mut self, path: &[u8], date: FileDate) {
        if let Some(mut node) = self.tree.0.copy_node(path) {
            node.set_file_date(date);
            if self.is_withheld(node.created) {
                node.limit_file_date();
            }
            Arc::make_mut(&mut self.tree.0).set_node(path, Some(node), 0);
        }
    }
}

/// Removes the records at or below `suffix` whose change date `site` withholds.
fn remove_withheld_records(dates: &mut SymlinkDates, suffix: &[u8], site: &Site) {
    let start = [suffix, b"/"].concat();
    let below = (dates.iter_after(&start[..])).take_while(|(key, _)| key.starts_with(&start));
    let withheld = (dates.get_item(suffix).into_iter().chain(below))
        .filter(|(_, record)| site.is_withheld(record.changed_at));
    for key in Vec::from_iter(withheld.map(|(key, _)| key.clone())) {
        dates.remove(&key);
    }
}

struct Comparison<'a> {
    old: &'a Site,
    /// The request path that is being compared.
    path: Vec<u8>,
    /// For the optional work.
    remaining_step_count: usize,
    /// For all work. `None` in catalog format 2.
    remaining_total_step_count: Option<usize>,
    counts_bytes: bool,
    /// The comparison of the current symlink needed more steps than remained.
    is_incomplete: bool,
    records: Vec<(Box<[u8]>, SymlinkDate)>,
    /// While a date is withheld, the suffixes of the current symlink that are symlinks themselves.
    nested_suffixes: Vec<Vec<u8>>,
}

impl Comparison<'_> {
    /// Returns the dates that differ from their defaults. They are keyed by their suffix if `path`
    /// is a symlink in `new`, and by their whole path if it was one. Returns `None` past a limit.
    fn compare_path(
        &mut self,
        new: &Site,
        path: &CatalogPath,
    ) -> Option<Vec<(Box<[u8]>, SymlinkDate)>> {
        self.is_incomplete = false;
        self.nested_suffixes.clear();
        let [old_walk, new_walk] = [self.old, new].map(|site| {
            let mut step_count =
                (self.remaining_total_step_count).map_or(usize::MAX, |_| MAX_RESOLUTION_STEP_COUNT);
            let walk = Walk::start(site).follow_limited_path(path.as_bytes(), &mut step_count);
            self.is_incomplete |= step_count == 0;
            walk
        });
        if let Some(new_walk) = new_walk.filter(|_| !self.is_incomplete) {
            path.as_bytes().clone_into(&mut self.path);
            self.compare_walks(old_walk.as_ref(), &new_walk, 0);
        }
        Some(std::mem::take(&mut self.records)).filter(|_| !self.is_incomplete)
    }

    /// Subtracts from `remaining_total_step_count`, and returns whether the comparison may continue.
    fn charge_steps(&mut self, count_steps: impl FnOnce() -> usize) -> bool {
        if let Some(remaining) = &mut self.remaining_total_step_count {
            if *remaining > 0 {
                *remaining = remaining.saturating_sub(count_steps());
            }
            self.is_incomplete |= *remaining == 0;
        }
        !self.is_incomplete
    }

    fn follow_child<'a>(&mut self, walk: &Walk<'a>, name: &[u8]) -> Option<Walk<'a>> {
        let Some(remaining) = &mut self.remaining_total_step_count else {
            return walk.clone().follow_path(name);
        };
        let child = walk.clone().follow_limited_path(name, remaining);
        self.is_incomplete |= *remaining == 0;
        child
    }

    fn compare_walks(&mut self, old: Option<&Walk>, new: &Walk, nested_count: usize) {
        let get_change_date = |walk: &Walk| Some(walk.detour.as_ref()?.changed_at);
        let unchanged = old.filter(|old| {
            get_change_date(new).is_some_and(|date| {
                get_change_date(old) == Some(date) && !self.old.is_withheld(date)
            })
        });
        match (unchanged, new.get_file()) {
            (Some(_), Some(_)) => {}
            (None, Some(_)) => self.compare_files(old, new),
            (Some(old), None) => self.compare_changed_children(old, new, nested_count),
            (None, None) => self.compare_all_children(old, new, nested_count),
        }
    }

    /// Both walks have reached one directory in the same way.
    fn compare_changed_children(&mut self, old: &Walk, new: &Walk, nested_count: usize) {
        let (old_directory, new_directory) = (old.get_directory(), new.get_directory());
        let count_steps = || (old_directory.children.len() + new_directory.children.len()) / 32;
        let is_unchanged = old_directory.modified == new_directory.modified
            && !self.old.is_withheld(new_directory.modified);
        if is_unchanged || !self.charge_steps(count_steps) {
            return;
        }
        let get_dates = |node: &Node| (node.created, node.get_modified());
        for pair in old_directory.children.zip_unshared(&new_directory.children) {
            let (name, old_node, new_node) = pair.as_parts();
            // Sharing differs between origins, so an unchanged child must cost no step.
            if let Some(node) = new_node.filter(|node| {
                old_node.map(get_dates) != Some(get_dates(node))
                    || (self.old.is_withheld(node.get_modified())
                        && !is_same_subtree(old_node, new_node))
            }) {
                self.compare_child(Some(old), new, (name, node), nested_count);
            }
        }
    }

    fn compare_all_children(&mut self, old: Option<&Walk>, new: &Walk, nested_count: usize) {
        let is_direct = (new.detour.as_ref()).is_some_and(|detour| !detour.has_nested_symlink);
        let comparable =
            old.filter(|old| is_direct && old.get_file().is_none() && self.old.has_own_dates(old));
        let count_children = |walk: &Walk| walk.get_directory().children.len();
        if !self.charge_steps(|| count_children(new).max(comparable.map_or(0, count_children))) {
            return;
        }
        let old_children = comparable.map(|old| old.get_directory().children.iter());
        let mut old_children = old_children.into_iter().flatten().peekable();
        for child in new.get_directory().children.iter() {
            let (name, node) = (child.key(), child.value());
            while old_children.next_if(|old| old.key() < name).is_some() {}
            // Most files of a new snapshot end here.
            if let Some(old_node) = old_children.next_if(|old| old.key() == name)
                && let (Kind::File(old_blob, ..), Kind::File(blob, ..)) =
                    (&old_node.kind, &node.kind)
                && (old_blob, old_node.get_file_date()) == (blob, node.get_file_date())
            {
                continue;
            }
            self.compare_child(old, new, (name, node), nested_count);
        }
    }

    fn compare_child(
        &mut self,
        old: Option<&Walk>,
        new: &Walk,
        (name, node): (&[u8], &Node),
        nested_count: usize,
    ) {
        // Below a former symlink, a new one has a comparison of its own.
        if node.is_symlink() && new.detour.is_none() {
            return;
        }
        if let Some(detour) = &new.detour
            && node.is_symlink()
            && self.old.withheld_date.is_some()
        {
            let mut suffix = detour.suffix.clone();
            push_component(&mut suffix, name);
            self.nested_suffixes.push(suffix);
        }
        if (node.is_symlink() || nested_count > 0) && !self.take_steps(1) {
            return;
        }
        let path_length = self.path.len() + name.len();
        if !self.charge_steps(|| STEPS_PER_RESOLVED_PATH + path_length / 16) {
            return;
        }
        let Some(child) = self.follow_child(new, name) else {
            return;
        };
        let nested_count =
            nested_count + usize::from(node.is_symlink() && child.get_file().is_none());
        if nested_count <= MAX_NESTED_SYMLINK_COUNT {
            let parent_length = self.path.len();
            push_component(&mut self.path, name);
            let old_child = old.and_then(|old| self.follow_child(old, name));
            self.compare_walks(old_child.as_ref(), &child, nested_count);
            self.path.truncate(parent_length);
        }
    }

    fn compare_files(&mut self, old: Option<&Walk>, new: &Walk) {
        let Some((blob, file)) = new.get_file() else {
            return;
        };
        let old_file = old.and_then(|old| {
            let (old_blob, old_file) = old.get_file()?;
            Some((old_blob, old.get_file_date(old_file)))
        });
        let same_date = old_file.and_then(|(old_blob, date)| (old_blob == blob).then_some(date));
        let Some(detour) = &new.detour else {
            let record = same_date.map(|date| SymlinkDate {
                changed_at: file.created,
                date,
            });
            return self
                .records
                .extend(record.map(|record| (self.path[..].into(), record)));
        };
        let is_own_date_safe = match old_file {
            Some((_, old_date)) => file.get_file_date() > old_date,
            None => old.is_none() && !self.may_have_been_served(),
        };
        let changed_at = detour.changed_at;
        let date = same_date.unwrap_or(if is_own_date_safe {
            file.get_file_date()
        } else {
            changed_at
        });
        let needs_record = match detour.has_nested_symlink {
            true if new.site.is_withheld(changed_at) => false,
            // It replaces the record of an earlier change with the same date.
            false if self.old.is_withheld(changed_at) => true,
            _ => date != detour.get_default_date(file),
        };
        if needs_record {
            self.records
                .push((detour.suffix[..].into(), SymlinkDate { changed_at, date }));
        }
    }

    fn may_have_been_served(&mut self) -> bool {
        if !self.take_steps(1) {
            return true;
        }
        let query = HistoryQuery {
            counts_bytes: self.counts_bytes,
            ..HistoryQuery::ANY_CONTENT
        };
        let result = self.old.search_history(&self.path, query);
        let mut step_count = result.step_count;
        if self.remaining_total_step_count.is_some() {
            step_count += result.unfinished_count;
        }
        self.take_steps(step_count / 16);
        result.may_match
    }

    fn take_steps(&mut self, count: usize) -> bool {
        self.remaining_step_count = self.remaining_step_count.saturating_sub(count);
        self.remaining_step_count > 0
    }
}
