//! Archives: the parts of the site that have histories of their own.
//!
//! A path belongs to the innermost archive that contains it, and the root is always one. An archive
//! begins when a directory is published at its prefix, or by [`Change::SetArchive`]. It ends by that
//! change, or while its prefix is no directory.
//!
//! [`Change::SetArchive`]: super::Change::SetArchive

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Bound,
    sync::Arc,
};

use serde::{Deserialize, Serialize};

use super::{
    CatalogPath, CatalogState, Generation, History, Rejection, Totals, Tree, VersionRole,
    limits::{MAX_ARCHIVE_DEPTH, MAX_PREFIX_COUNT},
    tree::{Directory, Node},
    versions::VersionContent,
};

/// The last `publish` that changed an archive, or that named its prefix.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LastPublish {
    /// Unix time in seconds.
    pub time: u64,
    pub author: String,
    /// That of the archive itself, or of an enclosing one.
    pub prefix: CatalogPath,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ArchiveSummary {
    pub prefix: CatalogPath,
    pub last_publish: Option<LastPublish>,
    /// Of its current content, without nested archives.
    pub totals: Totals,
    /// Those that it retains, oldest first.
    pub generations: Vec<u64>,
    /// Set if it has lost generations between those. It has all of its own from this one on.
    pub thinned_before: Option<u64>,
}

/// By prefix. Cloning is O(1).
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Archives(pub Arc<BTreeMap<CatalogPath, Option<Arc<LastPublish>>>>);

/// What a commit asks of the archives.
#[derive(Clone, Default)]
pub(super) struct ArchiveChanges {
    /// See [`Change::NameArchive`](super::Change::NameArchive).
    pub named: Option<CatalogPath>,
    /// See [`Change::SetArchive`](super::Change::SetArchive).
    pub memberships: BTreeMap<CatalogPath, bool>,
}

impl Default for Archives {
    fn default() -> Self {
        Self(Arc::new([(CatalogPath::default(), None)].into()))
    }
}

impl Archives {
    pub fn contains(&self, prefix: &CatalogPath) -> bool {
        self.0.contains_key(prefix)
    }

    /// Returns the innermost archive that contains `path`, which has no leading slash.
    pub fn find_owner(&self, path: &[u8]) -> &CatalogPath {
        static ROOT: CatalogPath = CatalogPath::ROOT;
        let separators = (0..path.len()).rev().filter(|index| path[*index] == b'/');
        let mut ends = std::iter::once(path.len()).chain(separators);
        (ends.find_map(|end| self.0.get_key_value(&path[..end])))
            .map_or(&ROOT, |(prefix, _)| prefix)
    }

    /// Iterates over the archives at or below `prefix`, parents first.
    pub fn iter_within<'a>(
        &'a self,
        prefix: &'a CatalogPath,
    ) -> impl Iterator<Item = &'a CatalogPath> {
        (self
            .0
            .range::<CatalogPath, _>((Bound::Included(prefix), Bound::Unbounded)))
        .map(|(archive, _)| archive)
        .take_while(|archive| archive.as_bytes().starts_with(prefix.as_bytes()))
        .filter(|archive| prefix.contains(archive))
    }

    /// Returns the paths of `tree` that belong to the archive at `prefix`, with their parents. A
    /// directory that only leads to nested archives is left out, so their first publishes change no other.
    pub fn extract_content(&self, tree: &Tree, prefix: &CatalogPath) -> VersionContent {
        if !tree.is_directory(prefix) {
            return VersionContent::Absent;
        }
        let mut own = Tree::default();
        own.copy_subtree(prefix, tree);
        let is_empty_parent = |node: &Node| {
            node.get_expiry().is_none()
                && (node.as_directory()).is_some_and(|directory| directory.children.is_empty())
        };
        for nested in self.iter_within(prefix).filter(|nested| *nested != prefix) {
            if !own.is_directory(nested) {
                continue;
            }
            let root = Arc::make_mut(&mut own.0);
            root.set_node(nested.as_bytes(), None, 0);
            for parent in nested
                .iter_ancestors()
                .take_while(|parent| parent != prefix)
            {
                if !root
                    .get_node(parent.as_bytes())
                    .is_some_and(|node| is_empty_parent(&node))
                {
                    break;
                }
                root.set_node(parent.as_bytes(), None, 0);
            }
        }
        VersionContent::Retained(own)
    }

    /// Returns at least the archives whose content differs between `old` and `new`. The cost follows the
    /// directories that have changed and lead to archives.
    pub fn list_changed(&self, old: &Tree, new: &Tree) -> BTreeSet<CatalogPath> {
        let mut changed = BTreeSet::new();
        self.collect_changed(&CatalogPath::ROOT, &old.0, &new.0, &mut changed);
        changed
    }

    fn collect_changed(
        &self,
        path: &CatalogPath,
        old: &Directory,
        new: &Directory,
        changed: &mut BTreeSet<CatalogPath>,
    ) {
        // An empty directory is content, but one that only leads to archives is not.
        let is_empty = |directory: &Directory| directory.children.is_empty();
        let mut is_owner_changed = is_empty(old) != is_empty(new);
        for pair in old.children.zip_unshared(&new.children) {
            let (name, old_node, new_node) = pair.as_parts();
            let nodes = [old_node, new_node];
            let has_same_entry = old_node.map(Node::to_entry) == new_node.map(Node::to_entry);
            let directories = nodes.map(|node| node.and_then(Node::as_directory));
            let is_unchanged = match directories {
                [Some(old), Some(new)] => {
                    has_same_entry && old.children.has_same_root(&new.children)
                }
                _ => has_same_entry,
            };
            let Some(child) = (!is_unchanged).then(|| path.join(name).ok()).flatten() else {
                continue;
            };
            match directories {
                [Some(old), Some(new)]
                    if has_same_entry && self.iter_within(&child).next().is_some() =>
                {
                    self.collect_changed(&child, old, new, changed)
                }
                _ => {
                    changed.extend(self.iter_within(&child).cloned());
                    is_owner_changed |= !self.contains(&child)
                        || (nodes.iter().flatten()).any(|node| node.as_directory().is_none());
                }
            }
        }
        if is_owner_changed {
            changed.insert(self.find_owner(path.as_bytes()).clone());
        }
    }

    /// Returns whether `prefix` was added or removed.
    fn set_membership(&mut self, prefix: &CatalogPath, is_member: bool) -> bool {
        match (self.contains(prefix), is_member) {
            (false, true) => Arc::make_mut(&mut self.0).insert(prefix.clone(), None),
            (true, false) => Arc::make_mut(&mut self.0).remove(prefix),
            _ => return false,
        };
        true
    }

    /// Does nothing unless `prefix` is an archive.
    pub fn record_publish(&mut self, prefix: &CatalogPath, publish: &Arc<LastPublish>) {
        if let Some(last_publish) = Arc::make_mut(&mut self.0).get_mut(prefix) {
            *last_publish = Some(publish.clone());
        }
    }
}

/// Fails unless a credential for `granted_prefix` may begin the archives `added`. Those that have ended
/// count while they have a history, because each commit above them examines them.
fn check_room<'a>(
    history: &History,
    granted_prefix: &CatalogPath,
    added: impl IntoIterator<Item = &'a CatalogPath>,
) -> Result<(), Rejection> {
    let mut added_count = 0;
    for archive in added {
        if archive.iter_ancestors().count() > MAX_ARCHIVE_DEPTH {
            return Err(Rejection::Refused(format!(
                "{archive} has more than {MAX_ARCHIVE_DEPTH} components, so it cannot be an archive"
            )));
        }
        added_count += usize::from(history.get_versions(archive).is_empty());
    }
    let has_room = added_count == 0
        || history.versions.len() + added_count <= MAX_PREFIX_COUNT
        || history.iter_archives_within(granted_prefix).count() + added_count <= MAX_PREFIX_COUNT;
    has_room.then_some(()).ok_or_else(|| {
        Rejection::Refused(format!(
            "{granted_prefix} may have at most {MAX_PREFIX_COUNT} archives, including ended ones with a history"
        ))
    })
}

impl CatalogState {
    /// Returns whether `changes` add or remove an archive. Fails if they exceed a limit.
    pub(super) fn check_archive_changes(
        &self,
        changes: &ArchiveChanges,
        granted_prefix: &CatalogPath,
    ) -> Result<bool, Rejection> {
        let mut differences = (changes.memberships.iter())
            .filter(|(prefix, is_member)| self.archives.contains(prefix) != **is_member);
        let added =
            (differences.clone()).filter_map(|(prefix, is_member)| is_member.then_some(prefix));
        check_room(&self.history, granted_prefix, added)?;
        Ok(differences.next().is_some())
    }

    /// Returns the prefix of the archive to which `path` belongs. `path` has no empty, `.` or `..` components.
    pub fn find_archive(&self, path: &[u8]) -> &CatalogPath {
        (self.archives).find_owner(path.strip_prefix(b"/").unwrap_or(path))
    }

    /// Iterates over the archives, parents first.
    pub fn iter_archives(&self) -> impl Iterator<Item = (&CatalogPath, Option<&LastPublish>)> {
        (self.archives.0.iter()).map(|(prefix, last_publish)| (prefix, last_publish.as_deref()))
    }

    pub fn summarize_archives(&self) -> Vec<ArchiveSummary> {
        let summaries = self.iter_archives().map(|(prefix, last_publish)| {
            let versions = self.get_history().get_versions(prefix);
            let content = versions
                .last()
                .and_then(|version| version.content.as_tree());
            let listed = versions.iter().filter(|version| version.is_listed());
            let span = versions.iter().skip_while(|version| !version.is_listed());
            let thinned_before = (span.filter(|own| own.role == VersionRole::Expired).last())
                .and_then(|gap| listed.clone().find(|own| own.generation > gap.generation));
            ArchiveSummary {
                thinned_before: thinned_before.map(|version| version.generation),
                prefix: prefix.clone(),
                last_publish: last_publish.cloned(),
                totals: content.map(Tree::get_totals).unwrap_or_default(),
                generations: listed.map(|version| version.generation).collect(),
            }
        });
        summaries.collect()
    }

    /// Updates the archives for the commit of `generation`, which has replaced `previous_tree`, and
    /// starts a version of each one whose content it has changed.
    pub(super) fn append_generation(
        &mut self,
        generation: Generation,
        previous_tree: &Tree,
        changes: &ArchiveChanges,
        granted_prefix: &CatalogPath,
    ) {
        let history = Arc::make_mut(&mut self.history);
        let Some(prefix) = generation.get_prefix() else {
            history.append_generation(generation, None, granted_prefix, []);
            return;
        };
        let (tree, archives) = (&self.site.tree, &mut self.archives);
        let mut candidates = BTreeSet::from_iter(archives.iter_within(prefix).cloned());
        candidates.extend(history.iter_archives_within(prefix).cloned());
        let was_archive = archives.contains(prefix);
        let mut has_other_archives = false;
        for archive in &candidates {
            let is_directory = tree.is_directory(archive);
            // An archive that still has a history returns with its directory, as in a rollback.
            if is_directory != previous_tree.is_directory(archive) {
                has_other_archives |= archives.set_membership(archive, is_directory);
            }
        }
        // Past the limits, the published paths belong to the enclosing archive.
        let published = (generation.published_archive.iter()).filter(|archive| {
            !archives.contains(archive) && check_room(history, granted_prefix, [*archive]).is_ok()
        });
        let mut memberships = BTreeMap::from_iter(published.map(|archive| (archive, true)));
        memberships.extend(
            changes
                .memberships
                .iter()
                .map(|(archive, is_member)| (archive, *is_member)),
        );
        for (archive, is_member) in memberships {
            has_other_archives |=
                archives.set_membership(archive, is_member && tree.is_directory(archive));
            candidates.insert(archive.clone());
        }
        candidates.insert(archives.find_owner(prefix.as_bytes()).clone());
        if has_other_archives {
            candidates.extend(
                prefix
                    .iter_ancestors()
                    .filter(|parent| archives.contains(parent)),
            );
        }
        let contents = candidates.into_iter().map(|archive| {
            let content = match archives.contains(&archive) {
                true => archives.extract_content(tree, &archive),
                false => VersionContent::Absent,
            };
            (archive, content)
        });
        let publish = generation.describe_publish();
        let own_prefix = generation.published_archive.as_ref().unwrap_or(prefix);
        // An archive's own command changes the enclosing one only as a side effect of its beginning or end.
        let is_own_command =
            changes.memberships.is_empty() && (was_archive || archives.contains(prefix));
        let scope = if is_own_command {
            prefix
        } else {
            granted_prefix
        }
        .clone();
        let owner = Some(archives.find_owner(own_prefix.as_bytes()))
            .filter(|owner| scope.contains(owner))
            .unwrap_or(&scope)
            .clone();
        let changed = history.append_generation(generation, Some(owner), &scope, contents);
        if let Some(publish) = publish {
            let nested = changed
                .iter()
                .filter(|archive| publish.prefix.contains(archive));
            for archive in nested.chain([&publish.prefix]) {
                archives.record_publish(archive, &publish);
            }
        }
    }
}
