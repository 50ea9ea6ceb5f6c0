//! A tree together with what its paths have held before.

use std::{collections::BTreeSet, ops::ControlFlow, sync::Arc};

use splitkey_store::BlobRef;

use super::{
    CatalogPath, Change, Content, Entry, Rejection, Tree,
    path::{push_component, split_path},
    resolve::MAX_SYMLINK_COUNT,
    sorted_map::SortedMap,
    tree::{Directory, Kind, Node},
};

/// Path components that `has_held_other_content` examines before it assumes `true`.
const MAX_HISTORY_STEPS: usize = 20_000;
/// Set in a former fingerprint when the path has held more than one content.
const SEVERAL_CONTENTS: u64 = 1;
const DIRECTORY_FINGERPRINT: u64 = 0;

pub(super) type SymlinkTargets = Arc<BTreeSet<Box<[u8]>>>;

#[derive(Clone, Default)]
pub(super) struct Site {
    pub tree: Tree,
    /// Hash of a path to the fingerprint of the last file or directory removed from it. This is
    /// never pruned, hence 16 bytes per path.
    pub former_contents: Arc<SortedMap<u64, u64>>,
    /// Every target that a symlink at the path has had, including the current one.
    pub symlink_targets: Arc<SortedMap<CatalogPath, SymlinkTargets>>,
    pub immutable_prefixes: Arc<BTreeSet<CatalogPath>>,
    /// Zero, or after a loss of history a date above all that the lost generations can have had.
    /// No response has an earlier date.
    pub min_date: u64,
}

fn compute_fingerprint(blob: &BlobRef) -> u64 {
    u64::from_le_bytes(std::array::from_fn(|index| blob.hash.0[index])) & !SEVERAL_CONTENTS
}

fn hash_path(path: &[u8]) -> u64 {
    compute_fingerprint(&BlobRef::from_content(path))
}

impl Site {
    pub fn get_latest_date(&self) -> u64 {
        self.tree.0.modified.max(self.min_date)
    }

    pub fn is_immutable(&self, path: &[u8]) -> bool {
        self.immutable_prefixes
            .iter()
            .any(|prefix| prefix.strip_from(path).is_some())
    }

    /// The parents of a prefix count, because a symlink in their place would redirect it.
    fn overlaps_immutable_prefix(&self, path: &CatalogPath) -> bool {
        self.is_immutable(path.as_bytes())
            || self
                .immutable_prefixes
                .iter()
                .any(|prefix| path.strip_from(prefix.as_bytes()).is_some())
    }

    /// Returns the blob that `change` adds. `date` must exceed every date served so far.
    pub fn apply_change(
        &mut self,
        change: &Change,
        date: u64,
    ) -> Result<Option<BlobRef>, Rejection> {
        match change {
            Change::Put(path, _) | Change::Remove(path) if path.is_root() => {
                return Err(Rejection::RootChanged);
            }
            Change::Put(path, entry) => return self.put_entry(path, entry, date),
            Change::Remove(path) => {
                if let Some(old) = self.tree.0.get_node(path.as_bytes()).cloned() {
                    self.record_removed_subtree(path, &old);
                    self.set_node(path, None, date)?;
                }
            }
            Change::SetImmutable(prefix, true) => {
                Arc::make_mut(&mut self.immutable_prefixes).insert(prefix.clone());
            }
            Change::SetImmutable(prefix, false) => {
                Arc::make_mut(&mut self.immutable_prefixes).remove(prefix);
            }
        }
        Ok(None)
    }

    fn set_node(
        &mut self,
        path: &CatalogPath,
        node: Option<Node>,
        date: u64,
    ) -> Result<(), Rejection> {
        Arc::make_mut(&mut self.tree.0)
            .set_node(path.as_bytes(), node, date)
            .ok_or_else(|| Rejection::ParentNotDirectory(path.clone()))
    }

    fn put_entry(
        &mut self,
        path: &CatalogPath,
        entry: &Entry,
        date: u64,
    ) -> Result<Option<BlobRef>, Rejection> {
        if let Some(old) = self.tree.0.get_node(path.as_bytes()).cloned() {
            if old.to_entry().content == entry.content {
                // Clients cannot see an expiry time, so no date changes.
                self.set_node(path, Some(old.with_expiry(entry.expires_at)), 0)?;
                return Ok(None);
            }
            if self.overlaps_immutable_prefix(path) {
                return Err(Rejection::Immutable(path.clone()));
            }
            self.record_removed_subtree(path, &old);
        } else if self.overlaps_immutable_prefix(path)
            && self.differs_from_removed(path, &entry.content)
        {
            return Err(Rejection::Immutable(path.clone()));
        }
        self.set_node(path, Some(Node::new(entry.clone(), date)), date)?;
        match &entry.content {
            Content::File(blob) => return Ok(Some(*blob)),
            Content::Symlink(target) => {
                let mut targets = self.symlink_targets.get(path).cloned().unwrap_or_default();
                Arc::make_mut(&mut targets).insert(target.clone());
                Arc::make_mut(&mut self.symlink_targets).insert(path.clone(), targets);
            }
            Content::Directory => {}
        }
        Ok(None)
    }

    fn differs_from_removed(&self, path: &CatalogPath, content: &Content) -> bool {
        self.former_contents
            .get(&hash_path(path.as_bytes()))
            .is_some_and(|former| match content {
                Content::File(blob) => former & !SEVERAL_CONTENTS != compute_fingerprint(blob),
                Content::Directory => former & !SEVERAL_CONTENTS != DIRECTORY_FINGERPRINT,
                Content::Symlink(_) => true,
            })
    }

    fn record_removed_subtree(&mut self, path: &CatalogPath, node: &Node) {
        self.record_removed_node(path.as_bytes(), node);
        if let Some(directory) = node.as_directory() {
            let mut path = path.as_bytes().to_vec();
            let _ = directory.visit_differences(
                &Directory::default(),
                &mut path,
                &[],
                &mut |path, _, node| {
                    if let Some(node) = node {
                        self.record_removed_node(path, node);
                    }
                    ControlFlow::<()>::Continue(())
                },
            );
        }
    }

    fn record_removed_node(&mut self, path: &[u8], node: &Node) {
        let mut fingerprint = match &node.kind {
            Kind::File(blob, _) => compute_fingerprint(blob),
            Kind::Directory(..) => DIRECTORY_FINGERPRINT,
            Kind::Symlink(..) => return,
        };
        let path_hash = hash_path(path);
        if self
            .former_contents
            .get(&path_hash)
            .is_some_and(|former| *former != fingerprint)
        {
            fingerprint |= SEVERAL_CONTENTS;
        }
        Arc::make_mut(&mut self.former_contents).insert(path_hash, fingerprint);
    }

    /// Resolves `request_path` in every way that it could ever have resolved: each component is
    /// taken both as a directory and as each symlink that has been there. Ignoring when each
    /// existed can only turn `false` into `true`.
    pub fn has_held_other_content(&self, request_path: &[u8], blob: &BlobRef) -> bool {
        if self.min_date > 0 {
            return true;
        }
        let fingerprint = compute_fingerprint(blob);
        let mut step_count = 0;
        let mut walks = vec![(
            Vec::new(),
            Vec::from_iter(split_path(request_path).rev()),
            0,
        )];
        'walks: while let Some((mut path, mut remaining_names, symlink_count)) = walks.pop() {
            while let Some(name) = remaining_names.pop() {
                step_count += 1;
                if step_count + walks.len() > MAX_HISTORY_STEPS {
                    return true;
                }
                if name == b".." {
                    if path.is_empty() {
                        continue 'walks;
                    }
                    path.truncate(path.iter().rposition(|byte| *byte == b'/').unwrap_or(0));
                    continue;
                }
                let parent_length = path.len();
                push_component(&mut path, name);
                if symlink_count < MAX_SYMLINK_COUNT
                    && let Some(targets) = self.symlink_targets.get(&path[..])
                {
                    for target in targets.iter() {
                        let mut names = remaining_names.clone();
                        names.extend(split_path(target).rev());
                        walks.push((path[..parent_length].to_vec(), names, symlink_count + 1));
                    }
                }
            }
            let holds_other_content = match self.tree.0.get_node(&path).map(|node| &node.kind) {
                Some(Kind::File(other, _)) => other != blob,
                Some(Kind::Directory(..)) => true,
                Some(Kind::Symlink(..)) | None => path.is_empty(),
            };
            let former = self.former_contents.get(&hash_path(&path));
            if holds_other_content || former.is_some_and(|former| *former != fingerprint) {
                return true;
            }
        }
        false
    }
}
