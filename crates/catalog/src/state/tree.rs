//! Persistent directory tree. Generations share everything that did not change between them.

use std::{collections::HashSet, num::NonZeroU32, ops::ControlFlow, sync::Arc, time::Duration};

use serde::{Deserialize, Serialize};
use splitkey_pages::{Item, PagedMap, scan_pages};
use splitkey_store::BlobRef;

use super::{
    CatalogPath, Content, ElapsedTime, Entry, FileAttributes, PathExpiry,
    path::{push_component, split_path},
};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Totals {
    pub file_count: u64,
    pub byte_count: u64,
    /// Paths that have an expiry time.
    pub expiring_count: u64,
}

impl Totals {
    fn replace(&mut self, old: Self, new: Self) {
        self.file_count = self.file_count + new.file_count - old.file_count;
        self.expiring_count = self.expiring_count + new.expiring_count - old.expiring_count;
        // Staged sizes are not verified yet, and applying a log entry must not panic.
        self.byte_count = self
            .byte_count
            .wrapping_add(new.byte_count)
            .wrapping_sub(old.byte_count);
    }
}

/// A node of a directory, with its name as the key.
pub(super) type Child = Item<Box<[u8]>, Node>;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Directory {
    pub children: PagedMap<Box<[u8]>, Node>,
    /// Date of the last change at any depth.
    pub modified: u64,
    /// Symlinks among the direct children.
    pub symlink_count: usize,
    pub totals: Totals,
}

/// The encoded [`PathExpiry`] is repeated in each variant, where it occupies the discriminant's padding.
#[derive(Clone, Serialize, Deserialize)]
pub(super) enum Kind {
    File(BlobRef, FileDate, Option<NonZeroU32>),
    Symlink(Box<[u8]>, SymlinkHistory, Option<NonZeroU32>),
    Directory(Arc<Directory>, Option<NonZeroU32>),
}

/// A file's `Last-Modified` at its own path, in the encoding of snapshots.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) struct FileDate(u64);

impl FileDate {
    /// The file has its node's `created` date, which the commit can still raise.
    pub const CREATION: Self = Self(0);
    pub const UNIX_EPOCH: Self = Self(u64::MAX);

    /// A `unix_time` of zero gives [`Self::CREATION`], which is always safe.
    pub fn new(unix_time: u64) -> Self {
        Self(unix_time)
    }
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) enum SymlinkHistory {
    /// The symlink is the only thing that its path has ever been. Paths through it have returned only
    /// what their targets have, so they can take their targets' dates.
    Transparent,
    /// Paths through it may have returned other content, and have the dates of
    /// [`symlink_dates`](super::symlink_dates).
    Opaque,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Node {
    pub kind: Kind,
    /// Date since which the name has held this blob, this target or a directory.
    pub created: u64,
    /// All zero if it is unknown.
    #[serde(with = "optional_sha256")]
    pub sha256: [u8; 32],
}

/// Stores an unknown hash in one byte.
mod optional_sha256 {
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    pub fn serialize<S: Serializer>(hash: &[u8; 32], serializer: S) -> Result<S::Ok, S::Error> {
        (*hash != [0; 32]).then_some(hash).serialize(serializer)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<[u8; 32], D::Error> {
        Option::deserialize(deserializer).map(Option::unwrap_or_default)
    }
}

impl Node {
    pub fn new(entry: Entry, created: u64) -> Self {
        let expiry = entry.expiry.map(NonZeroU32::from);
        let kind = match entry.content {
            Content::File(blob) => Kind::File(blob, FileDate::CREATION, expiry),
            Content::Symlink(target) => Kind::Symlink(target, SymlinkHistory::Opaque, expiry),
            Content::Directory => {
                let directory = Directory {
                    modified: created,
                    ..Directory::default()
                };
                Kind::Directory(Arc::new(directory), expiry)
            }
        };
        Self {
            kind,
            created,
            sha256: [0; 32],
        }
    }

    pub fn get_file_date(&self) -> u64 {
        self.get_own_date().unwrap_or(self.created)
    }

    /// Returns `None` unless this is a file whose date does not follow `created`.
    pub fn get_own_date(&self) -> Option<u64> {
        match self.kind {
            Kind::File(_, FileDate::CREATION, _) | Kind::Symlink(..) | Kind::Directory(..) => None,
            Kind::File(_, FileDate::UNIX_EPOCH, _) => Some(0),
            Kind::File(_, FileDate(date), _) => Some(date),
        }
    }

    /// Has no effect on anything but a file.
    pub fn set_file_date(&mut self, new_date: FileDate) {
        if let Kind::File(_, date, _) = &mut self.kind {
            *date = new_date;
        }
    }

    /// Returns the integer in which snapshots store a [`FileDate`] or a [`SymlinkHistory`].
    pub fn encode_date(&self) -> u64 {
        match self.kind {
            Kind::File(_, FileDate(date), _) => date,
            Kind::Symlink(..) | Kind::Directory(..) => self.is_transparent().into(),
        }
    }

    /// Reverses [`Self::encode_date`] on a new node.
    pub fn decode_date(&mut self, encoded_date: u64) {
        self.set_file_date(FileDate(encoded_date));
        if encoded_date != 0 {
            self.set_transparent();
        }
    }

    pub fn get_sha256(&self) -> Option<[u8; 32]> {
        (self.sha256 != [0; 32]).then_some(self.sha256)
    }

    pub fn is_transparent(&self) -> bool {
        matches!(self.kind, Kind::Symlink(_, SymlinkHistory::Transparent, _))
    }

    /// Has no effect on anything but a symlink.
    pub fn set_transparent(&mut self) {
        if let Kind::Symlink(_, history, _) = &mut self.kind {
            *history = SymlinkHistory::Transparent;
        }
    }

    fn replace_date(&mut self, old_date: u64, new_date: u64) {
        if self.created == old_date {
            self.created = new_date;
        }
        if let Kind::Directory(directory, _) = &mut self.kind {
            Arc::make_mut(directory).replace_date(old_date, new_date);
        }
    }

    pub fn to_entry(&self) -> Entry {
        let content = match &self.kind {
            Kind::File(blob, ..) => Content::File(*blob),
            Kind::Symlink(target, ..) => Content::Symlink(target.clone()),
            Kind::Directory(..) => Content::Directory,
        };
        Entry {
            content,
            expiry: self.get_expiry(),
        }
    }

    pub fn get_expiry(&self) -> Option<PathExpiry> {
        let (Kind::File(.., expiry) | Kind::Symlink(.., expiry) | Kind::Directory(_, expiry)) =
            self.kind;
        expiry.map(PathExpiry::from)
    }

    /// Tells whether this node or one below it has an expiry delay.
    fn has_expiry_delay(&self) -> bool {
        matches!(self.get_expiry(), Some(PathExpiry::Delay(_)))
            || self.as_directory().is_some_and(|directory| {
                directory.totals.expiring_count > 0
                    && (directory.children.iter()).any(|child| child.has_expiry_delay())
            })
    }

    pub fn with_expiry(mut self, new_expiry: Option<PathExpiry>) -> Self {
        let (Kind::File(.., expiry) | Kind::Symlink(.., expiry) | Kind::Directory(_, expiry)) =
            &mut self.kind;
        *expiry = new_expiry.map(NonZeroU32::from);
        self
    }

    pub fn as_directory(&self) -> Option<&Arc<Directory>> {
        match &self.kind {
            Kind::Directory(directory, _) => Some(directory),
            _ => None,
        }
    }

    pub fn get_modified(&self) -> u64 {
        self.as_directory()
            .map_or(self.created, |directory| directory.modified)
    }

    pub fn is_symlink(&self) -> bool {
        matches!(self.kind, Kind::Symlink(..))
    }

    fn get_totals(&self) -> Totals {
        let mut totals = match &self.kind {
            Kind::File(blob, ..) => Totals {
                file_count: 1,
                byte_count: blob.size,
                expiring_count: 0,
            },
            Kind::Symlink(..) => Totals::default(),
            Kind::Directory(directory, _) => directory.totals,
        };
        totals.expiring_count += u64::from(self.get_expiry().is_some());
        totals
    }
}

impl Directory {
    /// Looks `path` up without following symlinks. The root has no node.
    pub fn get_node(&self, path: &[u8]) -> Option<Child> {
        let mut names = split_path(path);
        let first = self.children.get(names.next()?)?;
        names.try_fold(first, |node, name| node.as_directory()?.children.get(name))
    }

    pub fn copy_node(&self, path: &[u8]) -> Option<Node> {
        self.get_node(path).as_deref().cloned()
    }

    pub fn get_subdirectory(&self, path: &[u8]) -> Option<Arc<Self>> {
        self.get_node(path)?.as_directory().cloned()
    }

    /// Replaces or removes the node at `path`, creates missing parents, and raises the parents'
    /// dates to `date`. Returns `None`, and changes nothing, if a parent is not a directory.
    pub fn set_node(&mut self, path: &[u8], node: Option<Node>, date: u64) -> Option<()> {
        if let Some(separator) = path.iter().position(|byte| *byte == b'/') {
            let name = &path[..separator];
            let Some(child) = self.children.get_mut(name) else {
                self.children
                    .insert(name.into(), Node::new(Content::Directory.into(), date));
                return self.set_node(path, node, date);
            };
            let Kind::Directory(child, _) = &mut child.kind else {
                return None;
            };
            let old_totals = child.totals;
            Arc::make_mut(child).set_node(&path[separator + 1..], node, date)?;
            self.totals.replace(old_totals, child.totals);
        } else {
            if let Some(old) = self.children.get(path) {
                self.totals.replace(old.get_totals(), Totals::default());
                self.symlink_count -= usize::from(old.is_symlink());
            }
            if let Some(node) = node {
                self.totals.replace(Totals::default(), node.get_totals());
                self.symlink_count += usize::from(node.is_symlink());
                self.children.insert(path.into(), node);
            } else {
                self.children.remove(path);
            }
        }
        self.modified = self.modified.max(date);
        Some(())
    }

    /// Visits, parents first, each path whose node or dates differ from those in `old`. A removed
    /// directory is visited once, with `None`. Paths up to the components `after` are skipped.
    pub fn visit_differences<B>(
        &self,
        old: &Self,
        path: &mut Vec<u8>,
        after: &[&[u8]],
        visit: &mut impl FnMut(&[u8], Option<&Node>, Option<&Node>) -> ControlFlow<B>,
    ) -> ControlFlow<B> {
        if std::ptr::eq(self, old) {
            return ControlFlow::Continue(());
        }
        let (parent_length, empty) = (path.len(), Self::default());
        let describe = |node: &Node| {
            (
                node.to_entry(),
                node.created,
                node.encode_date(),
                node.get_modified(),
            )
        };
        for pair in (old.children).zip_unshared_from(&self.children, after.first().copied()) {
            let (name, old_node, new_node) = pair.as_parts();
            let child_after = match after {
                [first, rest @ ..] if name[..] == **first => Some(rest),
                _ => None,
            };
            push_component(path, name);
            if child_after.is_none() && old_node.map(describe) != new_node.map(describe) {
                visit(path, old_node, new_node)?;
            }
            if let Some(child) = new_node.and_then(Node::as_directory) {
                let old_child = old_node
                    .and_then(Node::as_directory)
                    .map_or(&empty, Arc::as_ref);
                child.visit_differences(old_child, path, child_after.unwrap_or_default(), visit)?;
            }
            path.truncate(parent_length);
        }
        ControlFlow::Continue(())
    }

    /// Replaces `old_date`, the latest date in this directory, at every depth.
    fn replace_date(&mut self, old_date: u64, new_date: u64) {
        self.modified = new_date;
        self.children.update_values(
            |node| node.get_modified() == old_date,
            |node| node.replace_date(old_date, new_date),
        );
    }

    /// Turns each expiry delay, at every depth, into a deadline counted from `time`.
    pub fn start_expiry_delays(&mut self, time: ElapsedTime) {
        self.children.update_values(Node::has_expiry_delay, |node| {
            if let Kind::Directory(directory, _) = &mut node.kind {
                Arc::make_mut(directory).start_expiry_delays(time);
            }
            if let Some(PathExpiry::Delay(delay)) = node.get_expiry() {
                let deadline = time + Duration::from_secs(delay.into());
                *node = node
                    .clone()
                    .with_expiry(Some(PathExpiry::Deadline(deadline)));
            }
        });
    }

    /// Returns whether every child is due.
    fn collect_expired(
        &self,
        path: &mut Vec<u8>,
        now: ElapsedTime,
        expired: &mut ExpiredPaths,
    ) -> bool {
        let (parent_length, mut is_all_due) = (path.len(), true);
        for node in self.children.iter() {
            if node.get_totals().expiring_count == 0 {
                is_all_due = false;
                continue;
            }
            push_component(path, node.key());
            // A delay in a committed tree is a Unix time before 2002, which catalog format 4 accepted.
            let deadline = node
                .get_expiry()
                .map(|expiry| expiry.as_deadline().unwrap_or_default());
            let is_due = deadline.is_some_and(|deadline| deadline <= now);
            let is_emptied = node
                .as_directory()
                .is_none_or(|child| child.collect_expired(path, now, expired));
            if !is_due {
                expired.next_deadline = expired.next_deadline.into_iter().chain(deadline).min();
            } else if is_emptied {
                expired.paths.push(CatalogPath::from_tree(path));
            }
            is_all_due &= is_due && is_emptied;
            path.truncate(parent_length);
        }
        is_all_due
    }
}

pub struct ExpiredPaths {
    /// Children first. A directory is due only together with all that it holds.
    pub paths: Vec<CatalogPath>,
    pub next_deadline: Option<ElapsedTime>,
}

/// One generation's paths as they were published, with no symlink followed. Cloning is O(1).
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Tree(pub(super) Arc<Directory>);

impl Tree {
    pub fn get_totals(&self) -> Totals {
        self.0.totals
    }

    pub fn get_entry(&self, path: &CatalogPath) -> Option<Entry> {
        if path.is_root() {
            return Some(Content::Directory.into());
        }
        self.0.get_node(path.as_bytes()).map(|node| node.to_entry())
    }

    /// Returns the default for anything but a file.
    pub fn get_attributes(&self, path: &CatalogPath) -> FileAttributes {
        let node = self.0.get_node(path.as_bytes());
        let file = node
            .as_deref()
            .filter(|node| matches!(node.kind, Kind::File(..)));
        FileAttributes {
            modified: file.map(Node::get_file_date),
            sha256: file.and_then(Node::get_sha256),
        }
    }

    /// Takes the node at `prefix` from `draft`, whose changes have `draft_date` and get `date`.
    pub(super) fn replace_subtree(
        &mut self,
        prefix: &CatalogPath,
        draft: Self,
        draft_date: u64,
        date: u64,
    ) {
        if prefix.is_root() {
            *self = draft;
            if self.0.modified == draft_date && date != draft_date {
                Arc::make_mut(&mut self.0).replace_date(draft_date, date);
            }
            return;
        }
        let mut node = draft.0.copy_node(prefix.as_bytes());
        let is_visible_change = match &mut node {
            None if self.0.get_node(prefix.as_bytes()).is_none() => return,
            None => true,
            Some(node) if node.get_modified() != draft_date => false,
            Some(node) => {
                if date != draft_date {
                    node.replace_date(draft_date, date);
                }
                true
            }
        };
        let parent_date = if is_visible_change { date } else { 0 };
        // Staging has checked the parents, and a change to one of them would have conflicted.
        Arc::make_mut(&mut self.0).set_node(prefix.as_bytes(), node, parent_date);
    }

    /// Takes the node at `prefix` from `source`, and changes no date. A
    /// parent of `prefix` that is not a directory is replaced.
    pub(super) fn copy_subtree(&mut self, prefix: &CatalogPath, source: &Self) {
        if prefix.is_root() {
            return self.clone_from(source);
        }
        let root = Arc::make_mut(&mut self.0);
        for parent in prefix.iter_ancestors() {
            if (root.get_node(parent.as_bytes())).is_some_and(|node| node.as_directory().is_none())
            {
                root.set_node(parent.as_bytes(), None, 0);
            }
        }
        let node = source.0.copy_node(prefix.as_bytes());
        root.set_node(prefix.as_bytes(), node, 0);
    }

    pub(super) fn is_directory(&self, path: &CatalogPath) -> bool {
        self.get_directory(path).is_some()
    }

    fn get_directory(&self, path: &CatalogPath) -> Option<Arc<Directory>> {
        if path.is_root() {
            return Some(self.0.clone());
        }
        self.0.get_subdirectory(path.as_bytes())
    }

    /// Iterates over the children of directory `path` whose name sorts after `after`.
    pub fn iter_children(
        &self,
        path: &CatalogPath,
        after: &[u8],
    ) -> Option<impl Iterator<Item = (Box<[u8]>, Entry)> + use<>> {
        let children = self.get_directory(path)?.children.iter_after(after);
        Some(children.map(|node| (node.key().clone(), node.to_entry())))
    }

    /// Visits, parents first, the entries below directory `prefix` that differ from those in
    /// `old`, resuming after path `after`. A removed directory is visited once, with `None`. The
    /// cost follows the size of the difference.
    pub fn visit_differences<B>(
        &self,
        old: &Self,
        prefix: &CatalogPath,
        after: &CatalogPath,
        mut visit: impl FnMut(CatalogPath, Option<Entry>) -> ControlFlow<B>,
    ) -> ControlFlow<B> {
        let [old, new] = [old, self].map(|tree| tree.get_directory(prefix).unwrap_or_default());
        let after = Vec::from_iter(split_path(
            prefix.strip_from(after.as_bytes()).unwrap_or_default(),
        ));
        new.visit_differences(
            &old,
            &mut prefix.as_bytes().to_vec(),
            &after,
            &mut |path, old, new| {
                let entry = new.map(Node::to_entry);
                if old.map(Node::to_entry) == entry {
                    return ControlFlow::Continue(());
                }
                visit(CatalogPath::from_tree(path), entry)
            },
        )
    }

    /// Visits the blob of every file that is absent from `old` or differs there.
    pub(crate) fn visit_added_blobs(&self, old: &Self, mut visit: impl FnMut(BlobRef)) {
        let mut visit = |_: &[u8], _: Option<&Node>, node: Option<&Node>| {
            if let Some(Kind::File(blob, ..)) = node.map(|node| &node.kind) {
                visit(*blob);
            }
            ControlFlow::<()>::Continue(())
        };
        let _ = scan_pages(|| (self.0).visit_differences(&old.0, &mut Vec::new(), &[], &mut visit));
    }

    /// Returns the first `max_count` paths after path `after` whose content is among `blobs`.
    pub fn find_paths(
        &self,
        blobs: &HashSet<BlobRef>,
        after: &CatalogPath,
        max_count: usize,
    ) -> Vec<CatalogPath> {
        let (after, mut paths) = (Vec::from_iter(split_path(after.as_bytes())), Vec::new());
        let mut visit = |path: &[u8], _: Option<&Node>, node: Option<&Node>| {
            if let Some(Kind::File(blob, ..)) = node.map(|node| &node.kind)
                && blobs.contains(blob)
            {
                paths.push(CatalogPath::from_tree(path));
            }
            match paths.len() < max_count {
                true => ControlFlow::Continue(()),
                false => ControlFlow::Break(()),
            }
        };
        let _ = scan_pages(|| {
            (self.0).visit_differences(&Directory::default(), &mut Vec::new(), &after, &mut visit)
        });
        paths
    }

    pub fn find_expired_paths(&self, now: ElapsedTime) -> ExpiredPaths {
        let mut expired = ExpiredPaths {
            paths: Vec::new(),
            next_deadline: None,
        };
        if self.0.totals.expiring_count > 0 {
            self.0.collect_expired(&mut Vec::new(), now, &mut expired);
        }
        expired
    }
}
