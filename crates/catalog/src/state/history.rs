//! What paths have held before.

use std::{ops::ControlFlow, rc::Rc, sync::Arc};

use serde::{Deserialize, Serialize};
use splitkey_store::BlobRef;

use super::{
    CatalogPath, CatalogState, Content, HistoryUsage, Resolution,
    path::{push_component, split_path},
    resolve::MAX_SYMLINK_COUNT,
    site::Site,
    sorted_map::SortedMap,
    tree::{Directory, Kind, Node},
};

/// Path components that a search examines before it assumes a match.
const MAX_HISTORY_STEPS: usize = 20_000;
/// Bytes of a path or a target that take about as long as one component.
const BYTES_PER_STEP: usize = 128;
/// Set in a former fingerprint when the path has held more than one content.
const SEVERAL_CONTENTS: u64 = 1;
const DIRECTORY_FINGERPRINT: u64 = 0;
/// Enough for every date until the year 36,000.
const DATE_BITS: u32 = 40;

pub(super) type SymlinkTargets = Arc<SortedMap<Box<[u8]>, ()>>;

/// The last file or directory that was removed from a path or replaced there.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) struct FormerContent {
    pub fingerprint: u64,
    /// The low [`DATE_BITS`] hold the date and the others the first epoch, because records are never pruned.
    date_and_epoch: u64,
}

/// The result of a search through a request path's history, and its cost.
pub(super) struct SearchResult {
    /// Also set if the search has reached [`MAX_HISTORY_STEPS`].
    pub may_match: bool,
    pub step_count: usize,
    /// Resolutions that the search has left unfinished.
    pub unfinished_count: usize,
}

/// Selects the content that [`Site::search_history`] looks for.
#[derive(Clone, Copy)]
pub(super) struct HistoryQuery<'a> {
    pub ignored_blob: Option<&'a BlobRef>,
    /// Content that a path has first held in or after this [epoch](Site::find_epoch) need not count.
    pub end_epoch: u64,
    /// Only resolutions with at least this many symlinks count.
    pub min_symlink_count: usize,
    /// Long paths and targets take further steps. Commits before catalog format 4 depend on the counts
    /// without them.
    pub counts_bytes: bool,
}

impl HistoryQuery<'_> {
    pub const ANY_CONTENT: Self = Self {
        ignored_blob: None,
        end_epoch: u64::MAX,
        min_symlink_count: 0,
        counts_bytes: true,
    };
}

/// Each of these can err only toward `true`.
impl CatalogState {
    /// Whether the request path of a file may ever have been answered with other content.
    pub fn has_held_other_content(&self, path: impl AsRef<[u8]>) -> bool {
        match self.resolve(&path) {
            Resolution::File(file) => self.has_held_other_content_than(path, &file.blob),
            _ => true,
        }
    }

    /// Like [`Self::has_held_other_content`], for any `blob`, and also if `path` is absent now.
    pub fn has_held_other_content_than(&self, path: impl AsRef<[u8]>, blob: &BlobRef) -> bool {
        let query = HistoryQuery {
            ignored_blob: Some(blob),
            ..HistoryQuery::ANY_CONTENT
        };
        self.site.search_history(path.as_ref(), query).may_match
    }

    /// Whether the request path may ever have been a file or a directory.
    pub fn has_held_content(&self, path: impl AsRef<[u8]>) -> bool {
        self.has_held_content_before(path, u64::MAX)
    }

    /// Whether the request path may have been a file or a directory before `end_date`.
    pub fn has_held_content_before(&self, path: impl AsRef<[u8]>, end_date: u64) -> bool {
        (self
            .site
            .search_history(path.as_ref(), self.create_history_query(end_date)))
        .may_match
    }

    /// Whether the request path may have been a file before `end_date`, within the recorded history.
    pub fn has_held_file_before(&self, path: impl AsRef<[u8]>, end_date: u64) -> bool {
        (self.site).has_held_file(path.as_ref(), self.create_history_query(end_date))
    }

    /// The whole epoch of the last second before `end_date` counts, so the first epoch always does.
    fn create_history_query(&self, end_date: u64) -> HistoryQuery<'static> {
        HistoryQuery {
            end_epoch: self.site.find_epoch(end_date.saturating_sub(1)) + 1,
            ..HistoryQuery::ANY_CONTENT
        }
    }
}

impl FormerContent {
    /// `first_epoch` saturates, which is safe because an earlier one only makes more content count.
    pub fn new(fingerprint: u64, date: u64, first_epoch: u64) -> Self {
        Self {
            fingerprint,
            date_and_epoch: date | first_epoch.min(u64::MAX >> DATE_BITS) << DATE_BITS,
        }
    }

    /// Returns the file's `Last-Modified`. It is zero for a directory and where it is unknown.
    pub fn get_date(&self) -> u64 {
        self.date_and_epoch & !(u64::MAX << DATE_BITS)
    }

    /// Returns the [epoch](Site::find_epoch) in which the path got its first file or directory.
    pub fn get_first_epoch(&self) -> u64 {
        self.date_and_epoch >> DATE_BITS
    }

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
        self.former_contents.get(hash_path(path.as_bytes()))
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
            Some(node) => node.is_transparent(),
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
        match self.tree.0.copy_node(path.as_bytes()) {
            Some(mut node) if node.is_symlink() => {
                node.set_transparent();
                Arc::make_mut(&mut self.tree.0).set_node(path.as_bytes(), Some(node), 0);
                return true;
            }
            Some(_) => {}
            None => {
                let record = FormerContent::new(SEVERAL_CONTENTS, 0, 0);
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
            let fingerprint = match &node.kind {
                Kind::File(blob, ..) => compute_fingerprint(blob),
                Kind::Directory(..) => DIRECTORY_FINGERPRINT,
                Kind::Symlink(target, ..) => {
                    usage.symlink_size +=
                        i64::from(is_uncharged) * HistoryUsage::measure_symlink(path, target);
                    return symlink_paths.push(CatalogPath::from_tree(path));
                }
            };
            let date = get_date(node).unwrap_or_default();
            let content = FormerContent::new(fingerprint, date, self.find_epoch(node.created));
            usage.path_count +=
                u64::from(self.record_former_content(path, content) && is_uncharged);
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
        let earlier = self.former_contents.get(path_hash);
        if let Some(earlier) = earlier {
            if earlier.fingerprint != content.fingerprint {
                content.fingerprint |= SEVERAL_CONTENTS;
            }
            let first_epoch = content.get_first_epoch().min(earlier.get_first_epoch());
            content = FormerContent::new(content.fingerprint, content.get_date(), first_epoch);
        }
        Arc::make_mut(&mut self.former_contents).insert(path_hash, content);
        earlier.is_none()
    }

    /// Tells whether `request_path` may ever have returned the content that `query` selects.
    pub fn search_history(&self, request_path: &[u8], query: HistoryQuery) -> SearchResult {
        if self.min_date > 0 {
            return assume_match(0, 0);
        }
        let ignored_fingerprint = query.ignored_blob.map(compute_fingerprint);
        self.search_resolutions(request_path, query, |path, node, former| {
            let holds_content = match node.map(|node| &node.kind) {
                Some(Kind::File(blob, ..)) => Some(blob) != query.ignored_blob,
                Some(Kind::Directory(..)) => true,
                Some(Kind::Symlink(..)) | None => path.is_empty(),
            };
            holds_content
                || former.is_some_and(|former| Some(former.fingerprint) != ignored_fingerprint)
        })
    }

    /// Like [`Self::search_history`], for files only, and only within the recorded history.
    fn has_held_file(&self, request_path: &[u8], query: HistoryQuery) -> bool {
        let result = self.search_resolutions(request_path, query, |_, node, former| {
            node.is_some_and(|node| matches!(node.kind, Kind::File(..)))
                || former.is_some_and(|former| former.fingerprint != DIRECTORY_FINGERPRINT)
        });
        result.may_match
    }

    /// Calls `is_match` with each path to which `request_path` could ever have resolved, and with its node
    /// and former content before `query.end_epoch`.
    ///
    /// Each component is taken both as a directory and as each symlink that has been there. Ignoring when
    /// each existed can only add matches.
    fn search_resolutions(
        &self,
        request_path: &[u8],
        query: HistoryQuery,
        is_match: impl Fn(&[u8], Option<&Node>, Option<&FormerContent>) -> bool,
    ) -> SearchResult {
        let mut step_count = 0;
        let count_steps = |length: usize| usize::from(query.counts_bytes) * length / BYTES_PER_STEP;
        // Linked lists of components with shared tails. Each item has the index of the next.
        let mut names = Vec::new();
        // A pending walk follows a target from a directory, and then a list in `names`.
        let mut walks = vec![(Rc::<[u8]>::default(), request_path, None, 0)];
        let mut path = Vec::new();
        'walks: while let Some((directory, target, mut next_index, symlink_count)) = walks.pop() {
            // Splitting reads single bytes, so it is slower than copying or comparing.
            step_count += count_steps(directory.len() + 4 * target.len());
            if step_count > MAX_HISTORY_STEPS {
                return assume_match(step_count, walks.len());
            }
            directory[..].clone_into(&mut path);
            for name in split_path(target).rev() {
                names.push((name, next_index));
                next_index = Some(names.len() - 1);
            }
            step_count += usize::from(query.counts_bytes && next_index.is_none());
            while let Some(index) = next_index {
                let name;
                (name, next_index) = names[index];
                step_count += 1 + count_steps(path.len());
                if step_count + walks.len() > MAX_HISTORY_STEPS {
                    return assume_match(step_count, walks.len());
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
                    step_count += usize::from(query.counts_bytes) * skipped_count;
                    let directory = Rc::<[u8]>::from(&path[..parent_length]);
                    for (target, ()) in targets.iter().skip(skipped_count) {
                        walks.push((directory.clone(), target, next_index, symlink_count + 1));
                    }
                }
            }
            if symlink_count < query.min_symlink_count {
                continue;
            }
            let node = (self.tree.0.get_node(&path))
                .filter(|node| self.find_epoch(node.created) < query.end_epoch);
            let former = (self.former_contents.get(hash_path(&path)))
                .filter(|former| former.get_first_epoch() < query.end_epoch);
            if is_match(&path, node.as_deref(), former.as_ref()) {
                return assume_match(step_count, walks.len());
            }
        }
        SearchResult {
            may_match: false,
            step_count,
            unfinished_count: 0,
        }
    }
}

fn assume_match(step_count: usize, unfinished_count: usize) -> SearchResult {
    SearchResult {
        may_match: true,
        step_count,
        unfinished_count,
    }
}
