//! What paths have held before.

use std::{ops::ControlFlow, rc::Rc, sync::Arc};

use splitkey_store::BlobRef;

use super::{
    CatalogPath, Content, HistoryUsage,
    path::{push_component, split_path},
    resolve::MAX_SYMLINK_COUNT,
    site::Site,
    sorted_map::SortedMap,
    tree::{Directory, Kind, Node},
};

/// Path components that `has_held_content` examines before it assumes `true`.
const MAX_HISTORY_STEPS: usize = 20_000;
/// Bytes of a path or a target that take about as long as one component.
const BYTES_PER_STEP: usize = 128;
/// Set in a former fingerprint when the path has held more than one content.
const SEVERAL_CONTENTS: u64 = 1;
const DIRECTORY_FINGERPRINT: u64 = 0;

pub(super) type SymlinkTargets = Arc<SortedMap<Box<[u8]>, ()>>;

/// The last file or directory that was removed from a path or replaced there.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct FormerContent {
    pub fingerprint: u64,
    /// The file's `Last-Modified`. It is zero for a directory and where it is unknown.
    pub date: u64,
}

impl FormerContent {
    pub fn matches(&self, content: &Content) -> bool {
        let fingerprint = self.fingerprint & !SEVERAL_CONTENTS;
        match content {
            Content::File(blob) => fingerprint == compute_fingerprint(blob),
            Content::Directory => fingerprint == DIRECTORY_FINGERPRINT,
            Content::Symlink(_) => false,
        }
    }
}

fn compute_fingerprint(blob: &BlobRef) -> u64 {
    u64::from_le_bytes(std::array::from_fn(|index| blob.hash.0[index])) & !SEVERAL_CONTENTS
}

fn hash_path(path: &[u8]) -> u64 {
    compute_fingerprint(&BlobRef::from_content(path))
}

impl Site {
    pub fn get_former_content(&self, path: &CatalogPath) -> Option<FormerContent> {
        (self.former_contents.get(hash_path(path.as_bytes()))).copied()
    }

    /// Tells whether `path` or one of its parents has ever been a symlink.
    pub fn has_symlink_history(&self, path: &CatalogPath) -> bool {
        let path = path.as_bytes();
        let separators = (0..path.len()).filter(|index| path[*index] == b'/');
        (separators.chain([path.len()])).any(|end| self.symlink_targets.get(&path[..end]).is_some())
    }

    /// Keeps a symlink at `path` transparent across its removal, if it returns with the same target and
    /// the path has been nothing else. `old` is the site before the commit. Returns whether it has returned.
    pub fn carry_over_transparency(&mut self, old: &Self, path: &CatalogPath) -> bool {
        // No path has a NUL byte, so this record is not that of any former content.
        let key = hash_path(&[path.as_bytes(), b"\0"].concat());
        let was_transparent = match old.tree.0.get_node(path.as_bytes()) {
            Some(node) => node.is_symlink() && node.is_transparent(),
            None => old.former_contents.get(key).is_some(),
        };
        let has_other_history = || {
            self.get_former_content(path).is_some()
                || self
                    .symlink_targets
                    .get(path)
                    .is_none_or(|targets| targets.len() > 1)
                || path
                    .split_last()
                    .is_none_or(|(parent, _)| self.has_symlink_history(&parent))
        };
        if !was_transparent || has_other_history() {
            return false;
        }
        match self.tree.0.get_node(path.as_bytes()).cloned() {
            Some(mut node) if node.is_symlink() => {
                node.set_transparent();
                Arc::make_mut(&mut self.tree.0).set_node(path.as_bytes(), Some(node), 0);
                return true;
            }
            Some(_) => {}
            None => {
                let record = FormerContent {
                    fingerprint: SEVERAL_CONTENTS,
                    date: 0,
                };
                Arc::make_mut(&mut self.former_contents).insert(key, record);
            }
        }
        false
    }

    /// Returns whether `target` is new at `path`.
    pub fn record_symlink_target(&mut self, path: &CatalogPath, target: &[u8]) -> bool {
        let mut targets = self.symlink_targets.get(path).cloned().unwrap_or_default();
        let is_new = targets.get(target).is_none();
        Arc::make_mut(&mut targets).insert(target.into(), ());
        Arc::make_mut(&mut self.symlink_targets).insert(path.clone(), targets);
        is_new
    }

    /// Records `node` and all below it as former content, and returns the symlinks among them. Adds
    /// those without an expiry time to `usage`.
    pub fn record_removed_subtree(
        &mut self,
        path: &CatalogPath,
        node: &Node,
        get_date: impl Fn(&Node) -> Option<u64>,
        usage: &mut HistoryUsage,
    ) -> Vec<CatalogPath> {
        let mut symlink_paths = Vec::new();
        let mut record_node = |path: &[u8], node: &Node| {
            let is_uncharged = node.get_expiry().is_none();
            let (fingerprint, date) = match &node.kind {
                Kind::File(blob, _) => (
                    compute_fingerprint(blob),
                    get_date(node).unwrap_or_default(),
                ),
                Kind::Directory(..) => (DIRECTORY_FINGERPRINT, 0),
                Kind::Symlink(target, _) => {
                    usage.symlink_size +=
                        i64::from(is_uncharged) * HistoryUsage::measure_symlink(path, target);
                    return symlink_paths.push(CatalogPath::from_tree(path));
                }
            };
            usage.path_count += u64::from(
                self.record_former_content(path, FormerContent { fingerprint, date })
                    && is_uncharged,
            );
        };
        record_node(path.as_bytes(), node);
        if let Some(directory) = node.as_directory() {
            let mut path = path.as_bytes().to_vec();
            let empty = Directory::default();
            let _ = directory.visit_differences(&empty, &mut path, &[], &mut |path, _, node| {
                node.inspect(|node| record_node(path, node));
                ControlFlow::<()>::Continue(())
            });
        }
        symlink_paths
    }

    /// Returns whether `path` had no record.
    fn record_former_content(&mut self, path: &[u8], mut content: FormerContent) -> bool {
        let path_hash = hash_path(path);
        let earlier = self.former_contents.get(path_hash).copied();
        if earlier.is_some_and(|earlier| earlier.fingerprint != content.fingerprint) {
            content.fingerprint |= SEVERAL_CONTENTS;
        }
        Arc::make_mut(&mut self.former_contents).insert(path_hash, content);
        earlier.is_none()
    }

    /// Tells whether `request_path` may ever have returned anything but `ignored_blob`, and returns
    /// the number of steps taken and that of the resolutions left unfinished.
    ///
    /// It resolves the path in every way that it could ever have resolved: each component is taken
    /// both as a directory and as each symlink that has been there. Ignoring when each existed can
    /// only turn `false` into `true`.
    ///
    /// With `counts_bytes`, long paths and targets take further steps. Commits before catalog format
    /// 4 depend on the counts without them.
    pub fn has_held_content(
        &self,
        request_path: &[u8],
        ignored_blob: Option<&BlobRef>,
        counts_bytes: bool,
    ) -> (bool, usize, usize) {
        self.search_history(request_path, ignored_blob, counts_bytes, 0)
    }

    /// Like [`Self::has_held_content`], for the resolutions with at least `min_symlink_count` symlinks.
    pub fn search_history(
        &self,
        request_path: &[u8],
        ignored_blob: Option<&BlobRef>,
        counts_bytes: bool,
        min_symlink_count: usize,
    ) -> (bool, usize, usize) {
        if self.min_date > 0 {
            return (true, 0, 0);
        }
        let ignored_fingerprint = ignored_blob.map(compute_fingerprint);
        self.search_resolutions(request_path, counts_bytes, min_symlink_count, |path| {
            let holds_content = match self.tree.0.get_node(path).map(|node| &node.kind) {
                Some(Kind::File(blob, _)) => Some(blob) != ignored_blob,
                Some(Kind::Directory(..)) => true,
                Some(Kind::Symlink(..)) | None => path.is_empty(),
            };
            let former = self.former_contents.get(hash_path(path));
            holds_content
                || former.is_some_and(|former| Some(former.fingerprint) != ignored_fingerprint)
        })
    }

    /// Like [`Self::has_held_content`], for files only, and only within the recorded history.
    pub fn has_held_file(&self, request_path: &[u8]) -> bool {
        let is_match = |path: &[u8]| {
            let node = self.tree.0.get_node(path);
            let former = self.former_contents.get(hash_path(path));
            node.is_some_and(|node| matches!(node.kind, Kind::File(..)))
                || former.is_some_and(|former| former.fingerprint != DIRECTORY_FINGERPRINT)
        };
        self.search_resolutions(request_path, true, 0, is_match).0
    }

    /// Like [`Self::search_history`], for a resolved path that satisfies `is_match`.
    fn search_resolutions(
        &self,
        request_path: &[u8],
        counts_bytes: bool,
        min_symlink_count: usize,
        is_match: impl Fn(&[u8]) -> bool,
    ) -> (bool, usize, usize) {
        let mut step_count = 0;
        let count_steps = |length: usize| usize::from(counts_bytes) * length / BYTES_PER_STEP;
        // Linked lists of components with shared tails. Each item has the index of the next.
        let mut names = Vec::new();
        // A pending walk follows a target from a directory, and then a list in `names`.
        let mut walks = vec![(Rc::<[u8]>::default(), request_path, None, 0)];
        let mut path = Vec::new();
        'walks: while let Some((directory, target, mut next_index, symlink_count)) = walks.pop() {
            // Splitting reads single bytes, so it is slower than copying or comparing.
            step_count += count_steps(directory.len() + 4 * target.len());
            if step_count > MAX_HISTORY_STEPS {
                return (true, step_count, walks.len());
            }
            directory[..].clone_into(&mut path);
            for name in split_path(target).rev() {
                names.push((name, next_index));
                next_index = Some(names.len() - 1);
            }
            step_count += usize::from(counts_bytes && next_index.is_none());
            while let Some(index) = next_index {
                let name;
                (name, next_index) = names[index];
                step_count += 1 + count_steps(path.len());
                if step_count + walks.len() > MAX_HISTORY_STEPS {
                    return (true, step_count, walks.len());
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
                    // More than `MAX_HISTORY_STEPS` pending walks end the search.
                    let skipped_count = targets.len().saturating_sub(2 * MAX_HISTORY_STEPS);
                    step_count += usize::from(counts_bytes) * skipped_count;
                    let directory = Rc::<[u8]>::from(&path[..parent_length]);
                    for (target, ()) in targets.iter().skip(skipped_count) {
                        walks.push((directory.clone(), target, next_index, symlink_count + 1));
                    }
                }
            }
            if symlink_count < min_symlink_count {
                continue;
            }
            if is_match(&path) {
                return (true, step_count, walks.len());
            }
        }
        (false, step_count, 0)
    }
}
