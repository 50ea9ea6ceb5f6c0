//! The private copy of the site to which a publication applies its changes.

use std::{collections::BTreeMap, sync::Arc};

use splitkey_store::BlobRef;

use super::{
    CatalogPath, Change, CommitLimits, Content, ElapsedTime, Entry, FileAttributes, HistoryUsage,
    PathExpiry, Rejection, Tree,
    archives::ArchiveChanges,
    dates::leaves_named_directory,
    footprint::Footprint,
    former_contents::FormerContents,
    limits::{MAX_PREFIX_COUNT, MAX_REMOVED_PATHS_PER_BATCH},
    merge::{Merge, MergeConflict},
    prefix_set::PrefixSet,
    site::Site,
    sorted_map::SortedMap,
    symlink_dates::TrackingLimits,
    tree::{FileDate, Kind, Node},
};

/// Each this many bytes of a change's path and target count as one more staged path.
const BYTES_PER_PATH: usize = 256;
/// Bytes of the marks of a comparison that count for no quota. `splitkey publish` sends fewer.
const MAX_FREE_MARK_SIZE: usize = 2 * super::MAX_COMPARED_SIZE;

#[derive(Clone)]
pub(super) struct Draft {
    base: Arc<Site>,
    site: Site,
    /// The `created` date of new nodes. It exceeds every date in the part of `base` that changes.
    date: u64,
    /// The publisher's clock, as a Unix time.
    time: u64,
    /// Where a symlink was removed, or one that is not transparent was put.
    symlink_paths: Arc<SortedMap<CatalogPath, ()>>,
    /// The dates that new files would have if no symlink had ever been at or above their paths.
    conditional_dates: Arc<SortedMap<CatalogPath, FileDate>>,
    replaceable_prefixes: PrefixSet,
    /// Changes of immutable, replaceable and held prefixes.
    prefix_change_count: usize,
    takedowns: BTreeMap<BlobRef, bool>,
    has_expiry_delays: bool,
    /// It is counted only under a quota.
    mark_size: usize,
    /// What the commit makes of [`Site::symlinks_changed_at`] at least, if it puts or removes a symlink.
    min_symlink_date: Option<u64>,

    /// Set if it lacks the publication's batches, because one needed an unreadable page.
    pub is_incomplete: bool,
    pub footprint: Footprint,
    pub history_usage: HistoryUsage,
    pub archive_changes: ArchiveChanges,
}

impl Draft {
    pub fn new(base: &Arc<Site>, prefix: Option<CatalogPath>, date: u64, time: u64) -> Self {
        Self {
            base: base.clone(),
            site: Site::clone(base),
            date,
            time,
            symlink_paths: Arc::default(),
            conditional_dates: Arc::default(),
            replaceable_prefixes: PrefixSet::default(),
            prefix_change_count: 0,
            takedowns: BTreeMap::new(),
            has_expiry_delays: false,
            mark_size: 0,
            min_symlink_date: None,

            is_incomplete: false,
            footprint: Footprint::new(prefix),
            history_usage: HistoryUsage::default(),
            archive_changes: ArchiveChanges::default(),
        }
    }

    /// Returns the tree at `Begin`. The draft's size and its footprint depend on
    /// the directories in it, also outside the publication's prefix.
    pub fn get_base_tree(&self) -> &Tree {
        &self.base.tree
    }

    /// Returns a footprint with every path on whose state the checks and the effect of `changes` depend.
    pub fn describe_batch(&self, changes: &[Change]) -> Footprint {
        let mut footprint = Footprint::new(self.footprint.prefix.clone());
        for change in changes {
            match change {
                Change::SetImmutable(prefix, is_immutable) => {
                    footprint.record_comparison(change);
                    if self.site.immutable_prefixes.as_set().contains(prefix) != *is_immutable {
                        footprint.record_change(prefix);
                    }
                }
                Change::Put(path, _)
                | Change::PutFile(path, ..)
                | Change::Remove(path)
                | Change::SetArchive(path, _) => footprint.record_change(path),
                Change::SetHeld(prefix, _) => footprint.record_hold(prefix),
                _ => {}
            }
        }
        footprint
    }

    /// Fails if `change` exceeds a limit or changes a held path. `removed_count` counts
    /// the paths that the batch has replaced or removed.
    pub fn check_change(
        &self,
        change: &Change,
        is_archive: bool,
        removed_count: &mut usize,
    ) -> Result<(), Rejection> {
        let path = match change {
            Change::Put(path, _) | Change::PutFile(path, ..) | Change::Remove(path) => path,
            Change::SetImmutable(..)
            | Change::SetHeld(..)
            | Change::AllowReplacement(_)
            | Change::SetArchive(..)
                if self.prefix_change_count >= MAX_PREFIX_COUNT =>
            {
                return Err(Rejection::Refused(format!(
                    "one command may name at most {MAX_PREFIX_COUNT} immutable or held prefixes or archives"
                )));
            }
            _ => return Ok(()),
        };
        if is_archive {
            self.check_holds(path)?;
        }
        let content = change.get_entry().map(|entry| &entry.content);
        match self.site.tree.0.get_node(path.as_bytes()) {
            Some(old) if Some(&old.to_entry().content) != content => {
                self.check_removal(path, &old, removed_count)
            }
            _ => Ok(()),
        }
    }

    /// A publish may not make a held path immutable or
    /// mutable, and a removed symlink counts as an immutable path's former content.
    pub fn check_immutability(&self, change: &Change, is_archive: bool) -> Result<(), Rejection> {
        match change {
            Change::SetImmutable(prefix, is_immutable)
                if is_archive
                    && self.base.immutable_prefixes.as_set().contains(prefix) != *is_immutable =>
            {
                self.check_holds(prefix)
            }
            Change::Put(path, entry) | Change::PutFile(path, entry, _)
                if self.replaces_removed_symlink(path, &entry.content) =>
            {
                self.check_replacement(path)
            }
            _ => Ok(()),
        }
    }

    /// Fails if `change` creates a parent directory at an immutable path that has held other content. A publish may
    /// replace only paths within its prefix, so the permission for the path of `change` covers its parents.
    pub fn check_new_parents(&self, change: &Change) -> Result<(), Rejection> {
        let Some((path, _)) = change.get_path().zip(change.get_entry()) else {
            return Ok(());
        };
        if self.site.immutable_prefixes.as_set().is_empty()
            || (self.replaceable_prefixes.find_containing(path.as_bytes())).is_some()
        {
            return Ok(());
        }
        (path.iter_ancestors())
            .take_while(|parent| !parent.is_root() && self.site.tree.get_entry(parent).is_none())
            .filter(|parent| {
                let former = self.site.get_former_content(parent);
                former.is_some_and(|former| !former.matches(&Content::Directory))
                    || self.replaces_removed_symlink(parent, &Content::Directory)
            })
            .try_for_each(|parent| self.check_replacement(&parent))
    }

    fn replaces_removed_symlink(&self, path: &CatalogPath, content: &Content) -> bool {
        self.site.symlink_targets.get(path).is_some_and(|targets| {
            self.site.tree.0.get_node(path.as_bytes()).is_none()
                && self.site.get_former_content(path).is_none()
                && !matches!(content, Content::Symlink(target) if targets.get(target).is_some())
        })
    }

    /// Fails unless `path` may get other content than it has had.
    fn check_replacement(&self, path: &CatalogPath) -> Result<(), Rejection> {
        if self.site.overlaps_immutable_prefix(path)
            && (self.replaceable_prefixes.find_containing(path.as_bytes())).is_none()
        {
            return Err(Rejection::Immutable(path.clone()));
        }
        Ok(())
    }

    fn check_holds(&self, path: &CatalogPath) -> Result<(), Rejection> {
        match self.site.holds.find_overlapping(path) {
            Some(held) => Err(Rejection::Refused(format!(
                "{held} is held, and this publish would change {path}; nothing was changed. \
                 `splitkey hold --release {held}` ends the hold"
            ))),
            None => Ok(()),
        }
    }

    fn check_removal(
        &self,
        path: &CatalogPath,
        node: &Node,
        removed_count: &mut usize,
    ) -> Result<(), Rejection> {
        // Each version would advance the path's date by a second, beyond the catalog's latest date.
        if node.created == self.date {
            return Err(Rejection::Refused(format!(
                "the change of {path} replaces what the same publication has written"
            )));
        }
        *removed_count += 1;
        if *removed_count > MAX_REMOVED_PATHS_PER_BATCH {
            return Err(Rejection::Refused(format!(
                "with {path}, one batch of changes removes more than \
                 {MAX_REMOVED_PATHS_PER_BATCH} paths; remove the paths below it first"
            )));
        }
        let directory = node.as_directory().into_iter();
        (directory.flat_map(|directory| directory.children.iter()))
            .try_for_each(|child| self.check_removal(path, &child, removed_count))
    }

    /// Returns the blob that `change` adds.
    pub fn apply_change(&mut self, change: &Change) -> Result<Option<BlobRef>, Rejection> {
        self.footprint.record_comparison(change);
        match change {
            Change::Put(path, _) | Change::PutFile(path, ..) | Change::Remove(path)
                if path.is_root() =>
            {
                return Err(Rejection::RootChanged);
            }
            Change::Put(path, entry) => return self.put_entry(path, entry, &Default::default()),
            Change::PutFile(path, entry, attributes) => {
                return self.put_entry(path, entry, attributes);
            }
            Change::Remove(path) => {
                if let Some(old) = self.site.tree.0.copy_node(path.as_bytes()) {
                    self.record_removal(path, &old);
                    self.set_node(path, None, self.date)?;
                }
            }
            Change::SetImmutable(prefix, is_immutable) => {
                self.prefix_change_count += 1;
                if self.site.immutable_prefixes.as_set().contains(prefix) != *is_immutable {
                    self.footprint.record_immutability_change(prefix);
                }
                (self.site.immutable_prefixes).set_membership(prefix, *is_immutable);
            }
            Change::SetHeld(prefix, is_held) => {
                self.prefix_change_count += 1;
                self.footprint.record_hold(prefix);
                self.site.holds.set_membership(prefix, *is_held);
            }
            Change::AllowReplacement(prefix) => {
                self.prefix_change_count += 1;
                self.replaceable_prefixes.set_membership(prefix, true);
            }
            Change::NameArchive(prefix) => self.archive_changes.named = Some(prefix.clone()),
            Change::SetArchive(prefix, is_archive) => {
                if prefix.is_root() && !is_archive {
                    return Err(Rejection::Refused("/ is always an archive".into()));
                }
                if *is_archive && !self.site.tree.is_directory(prefix) {
                    return Err(Rejection::Refused(format!(
                        "{prefix} is not a directory, so it cannot be an archive"
                    )));
                }
                self.prefix_change_count += 1;
                self.footprint.record_change(prefix);
                (self.archive_changes.memberships).insert(prefix.clone(), *is_archive);
            }
            Change::MarkPrivate(_)
            | Change::MarkUncompared(_)
            | Change::MarkCompared(_)
            | Change::MarkConditional(_) => {}
            Change::SetTakenDown(blob, is_taken_down) => {
                self.takedowns.insert(*blob, *is_taken_down);
            }
        }
        Ok(None)
    }

    /// Like [`Self::apply_change`], and adds the change's memory to `path_count`, in paths: itself,
    /// the parents that it creates, and the files that it removes.
    pub fn apply_counted_change(
        &mut self,
        change: &Change,
        path_count: &mut u64,
    ) -> Result<Option<BlobRef>, Rejection> {
        if let Change::MarkCompared(path)
        | Change::MarkUncompared(path)
        | Change::MarkConditional(path) = change
        {
            self.mark_size += path.measure_memory();
            if self.mark_size <= MAX_FREE_MARK_SIZE {
                return self.apply_change(change);
            }
        }
        let path = change.get_path().map_or(&[][..], CatalogPath::as_bytes);
        let target_length = match change.get_entry().map(|entry| &entry.content) {
            Some(Content::Symlink(target)) => target.len(),
            _ => 0,
        };
        let root = &self.site.tree.0;
        let parent_ends = Vec::from_iter((0..path.len()).filter(|index| path[*index] == b'/'));
        let missing_count = parent_ends.len()
            - parent_ends.partition_point(|end| root.get_node(&path[..*end]).is_some());
        let file_count = self.site.tree.get_totals().file_count;
        let blob = self.apply_change(change)?;
        *path_count += (1 + missing_count + (path.len() + target_length) / BYTES_PER_PATH) as u64
            + file_count.saturating_sub(self.site.tree.get_totals().file_count);
        Ok(blob)
    }

    /// Turns the staged expiry delays into deadlines that count from `time`.
    pub fn start_expiry_delays(&mut self, time: ElapsedTime) {
        if self.has_expiry_delays {
            Arc::make_mut(&mut self.site.tree.0).start_expiry_delays(time);
        }
    }

    /// Returns for each blob that a change names whether it is to be taken down.
    pub fn get_takedowns(&self) -> &BTreeMap<BlobRef, bool> {
        &self.takedowns
    }

    pub fn lifts_takedown(&self) -> bool {
        self.takedowns.values().any(|is_taken_down| !is_taken_down)
    }

    fn set_node(
        &mut self,
        path: &CatalogPath,
        node: Option<Node>,
        date: u64,
    ) -> Result<(), Rejection> {
        if !self.footprint.changed.contains(path.as_bytes()) {
            let is_missing = |parent: &CatalogPath| self.site.tree.get_entry(parent).is_none();
            let new_parent = path.iter_ancestors().take_while(is_missing).last();
            (self.footprint).record_change(new_parent.as_ref().unwrap_or(path));
        }
        Arc::make_mut(&mut self.site.tree.0)
            .set_node(path.as_bytes(), node, date)
            .ok_or_else(|| Rejection::ParentNotDirectory(path.clone()))
    }

    fn record_removal(&mut self, path: &CatalogPath, node: &Node) {
        let draft_date = self.date;
        let get_date = |node: &Node| get_final_date(node, draft_date);
        for path in self
            .site
            .record_removed_subtree(path, node, get_date, &mut self.history_usage)
        {
            self.min_symlink_date.get_or_insert(0);
            Arc::make_mut(&mut self.symlink_paths).insert(path, ());
        }
    }

    /// Charges a path's removal when it gets an expiry time, because the leader makes that removal.
    fn charge_expiry(&mut self, path: &CatalogPath, entry: &Entry, had_expiry: bool) {
        let sign = i64::from(entry.expiry.is_some()) - i64::from(had_expiry);
        if let Content::Symlink(target) = &entry.content {
            self.history_usage.symlink_size +=
                sign * HistoryUsage::measure_symlink(path.as_bytes(), target);
        } else if sign > 0 && self.site.get_former_content(path).is_none() {
            self.history_usage.path_count += 1;
        }
    }

    fn put_entry(
        &mut self,
        path: &CatalogPath,
        entry: &Entry,
        attributes: &FileAttributes,
    ) -> Result<Option<BlobRef>, Rejection> {
        self.has_expiry_delays |= matches!(entry.expiry, Some(PathExpiry::Delay(_)));
        let old = self.site.tree.0.copy_node(path.as_bytes());
        if let Some(old) = &old
            && old.to_entry().content == entry.content
        {
            self.charge_expiry(path, entry, old.get_expiry().is_some());
            if old.to_entry() != *entry {
                // Clients cannot see an expiry time, so no date changes.
                self.set_node(path, Some(old.clone().with_expiry(entry.expiry)), 0)?;
            }
            return Ok(None);
        }
        let former = self.site.get_former_content(path);
        if old.is_some() || former.is_some_and(|former| !former.matches(&entry.content)) {
            self.check_replacement(path)?;
        }
        let mut node = Node::new(entry.clone(), self.date);
        match &entry.content {
            Content::File(_) => {
                node.sha256 = attributes.sha256.unwrap_or_default();
                match self.choose_file_date(path, entry, attributes, old.as_ref()) {
                    Some(date) if old.is_none() && self.site.has_symlink_history(path) => {
                        Arc::make_mut(&mut self.conditional_dates).insert(path.clone(), date);
                    }
                    date => node.set_file_date(date.unwrap_or(FileDate::CREATION)),
                }
            }
            Content::Symlink(target) => {
                let leaves_directory = leaves_named_directory(target);
                let min_date = if leaves_directory { u64::MAX } else { 0 };
                self.min_symlink_date = self.min_symlink_date.max(Some(min_date));
                if old.is_none()
                    && former.is_none()
                    && !self.site.has_symlink_history(path)
                    // What precedes such a component could have been a symlink.
                    && !leaves_directory
                {
                    node.set_transparent();
                } else {
                    Arc::make_mut(&mut self.symlink_paths).insert(path.clone(), ());
                }
                if !self.site.record_symlink_target(path, target) {
                    self.history_usage.symlink_size -=
                        HistoryUsage::measure_symlink(path.as_bytes(), target);
                }
            }
            Content::Directory => {}
        }
        if let Some(old) = &old {
            self.record_removal(path, old);
        }
        self.charge_expiry(path, entry, false);
        self.set_node(path, Some(node), self.date)?;
        Ok(entry.content.as_blob().copied())
    }

    /// Returns `None` if the path's earlier dates are unknown, so that only `created` is safe.
    fn choose_file_date(
        &self,
        path: &CatalogPath,
        entry: &Entry,
        attributes: &FileAttributes,
        old: Option<&Node>,
    ) -> Option<FileDate> {
        let time = self.time;
        let previous_date = match old {
            Some(old) => get_final_date(old, self.date)?,
            None => match self.site.get_former_content(path) {
                None if (attributes.modified, self.site.get_min_file_date()) == (Some(0), 0) => {
                    return Some(FileDate::UNIX_EPOCH);
                }
                None => 0,
                Some(former) if former.get_date() == 0 => return None,
                Some(former) if former.matches(&entry.content) => {
                    return Some(FileDate::new(former.get_date()));
                }
                Some(former) => former.get_date(),
            },
        };
        let earliest_date = previous_date.max(self.site.get_min_file_date()) + 1;
        let is_safe = |modified: &u64| (earliest_date..=time).contains(modified);
        let date = (attributes.modified.filter(is_safe)).unwrap_or(time.max(earliest_date));
        Some(FileDate::new(date))
    }

    /// Tells whether [`Self::merge_into`] would change `current`.
    pub fn differs_from(&self, current: &Site, prefix: Option<&CatalogPath>) -> bool {
        !Arc::ptr_eq(&self.site.tree.0, &self.base.tree.0)
            || (self.takedowns.iter())
                .any(|(blob, is_taken_down)| current.takedowns.contains(blob) != *is_taken_down)
            || prefix.is_some_and(|prefix| {
                (self.site.immutable_prefixes).differs_within(&self.base.immutable_prefixes, prefix)
                    || self.site.holds.differs_within(&self.base.holds, prefix)
            })
    }

    /// Fails if the changes below `prefix` take the immutable prefixes or the holds that `current`
    /// has within `granted_prefix` past their limit.
    pub fn check_prefix_counts(
        &self,
        current: &Site,
        prefix: &CatalogPath,
        granted_prefix: &CatalogPath,
    ) -> Result<(), Rejection> {
        for ([new, base, current], kind) in [
            (
                [&self.site, &self.base, current].map(|site| &site.immutable_prefixes),
                "immutable prefixes",
            ),
            (
                [&self.site, &self.base, current].map(|site| &site.holds),
                "holds",
            ),
        ] {
            let [new_count, base_count] = [new, base].map(|set| set.iter_within(prefix).count());
            let added_count = new_count.saturating_sub(base_count);
            if added_count > 0
                && current.iter_within(granted_prefix).count() + added_count > MAX_PREFIX_COUNT
            {
                return Err(Rejection::Refused(format!(
                    "{granted_prefix} may have at most {MAX_PREFIX_COUNT} {kind}; name their \
                     parent directories instead"
                )));
            }
        }
        Ok(())
    }

    /// Returns `current` with this draft's changes, at the Unix time `time`.
    pub fn merge_into(
        &self,
        current: &Site,
        time: u64,
        limits: &CommitLimits,
    ) -> Result<Site, MergeConflict> {
        let is_indirection = self.min_symlink_date.is_some() || !self.takedowns.is_empty();
        let date_rule = current.create_date_rule(time, is_indirection);
        let max_date = limits.max_date.max(time);
        let mut merged = current.clone();
        for (blob, is_taken_down) in &self.takedowns {
            let takedowns = Arc::make_mut(&mut merged.takedowns);
            match is_taken_down {
                true => takedowns.insert(*blob),
                false => takedowns.remove(blob),
            };
            merged.takedowns_changed_at = date_rule.get_next_date(0);
        }
        if let Some(prefix) = &self.footprint.prefix {
            let (base, site) = (&self.base, &self.site);
            let merge = Merge {
                date_rule,
                draft_date: self.date,
            };
            merged.tree = merge.merge_trees(&current.tree, &base.tree, &site.tree)?;
            merged.former_contents = Arc::new(FormerContents::merge(
                &base.former_contents,
                &site.former_contents,
                &current.former_contents,
            ));
            merged.symlink_targets = SortedMap::merge(
                &base.symlink_targets,
                site.symlink_targets.clone(),
                merged.symlink_targets,
            );
            (merged.immutable_prefixes).apply_differences(
                &base.immutable_prefixes,
                &site.immutable_prefixes,
                prefix,
            );
            (merged.holds).apply_differences(&base.holds, &site.holds, prefix);
            if let Some(min_date) = self.min_symlink_date {
                merged.symlinks_changed_at =
                    (date_rule.get_next_date(0).max(min_date)).max(current.symlinks_changed_at);
            }
            merged.update_withheld_date(current, max_date);
            self.update_dates_behind_symlinks(&mut merged, current, prefix, limits);
        }
        merged.update_withheld_date(current, max_date);
        Ok(merged)
    }

    fn update_dates_behind_symlinks(
        &self,
        merged: &mut Site,
        current: &Site,
        prefix: &CatalogPath,
        limits: &CommitLimits,
    ) {
        let symlink_paths = (self.symlink_paths.iter().map(|(path, ())| path.clone()))
            .filter(|path| !merged.carry_over_transparency(current, path))
            .collect();
        let affected = current.list_symlinks_affected_by(&self.footprint.changed);
        let limits = Some(TrackingLimits {
            own_prefix: limits.granted_prefix.as_ref().unwrap_or(prefix),
            max_step_count: limits.max_symlink_step_count,
            counts_bytes: true,
        });
        merged.set_dates_below_former_symlinks(current, &self.conditional_dates);
        merged.update_symlink_dates(current, &symlink_paths, &affected, limits);
        merged.update_symlink_index(current, symlink_paths.union(&affected));
    }
}

/// Returns `None` unless `node` is a file whose date the commit of its draft cannot raise.
fn get_final_date(node: &Node, draft_date: u64) -> Option<u64> {
    let is_final = node.get_own_date().is_some() || node.created != draft_date;
    (matches!(node.kind, Kind::File(..)) && is_final).then(|| node.get_file_date())
}
