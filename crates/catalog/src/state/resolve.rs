//! Resolution of request paths, and their dates.
//!
//! A request path's *change date* is the latest `created` date of the nodes that its resolution
//! visits. Whenever a generation changes the result, the first node at which the two resolutions
//! diverge is new in that generation, so the change date [exceeds](super::dates) every date served there before. It is
//! therefore always safe as `Last-Modified`. Two records replace it with a better date:
//! [`FileDate`](super::tree::FileDate) for a file's own path, and [`symlink_dates`](super::symlink_dates) for a path
//! through a symlink that has a history.

use std::{
    cell::{Cell, RefCell},
    sync::Arc,
};

use smallvec::SmallVec;
use splitkey_store::BlobRef;

use super::{
    SubtreeSet,
    path::{push_component, split_path},
    site::Site,
    tree::{Child, Directory, Kind, Node},
};

/// Symlinks followed in one resolution, as on Linux.
pub(super) const MAX_SYMLINK_COUNT: usize = 40;
/// Components followed for one request path or listed entry, including those of symlink targets.
const MAX_REQUEST_STEP_COUNT: usize = 4096;

#[derive(Clone)]
pub enum Resolution {
    File(ResolvedFile),
    Directory(Listing),
    NotFound,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ResolvedFile {
    pub blob: BlobRef,
    /// Unix time in seconds: the source's modification time where that is safe. It exceeds the
    /// date of all other content that the request path has had.
    pub last_modified: u64,
    /// Unix time of the publish that last changed how the request path resolves. It exceeds every
    /// date that the path was served with before that publish.
    pub changed_at: u64,
    /// `None` for a file that was published in catalog format 1.
    pub sha256: Option<[u8; 32]>,
    /// The path is below an immutable prefix and passes through no symlink.
    pub immutable: bool,
}

#[derive(Clone)]
pub struct Listing {
    /// Unix time in seconds. Unless it is withheld, it strictly increases whenever the request path's
    /// listing or the site's settings change.
    pub last_modified: u64,
    /// While `last_modified` is withheld, the state's generation, which tells its listings apart. Otherwise zero.
    pub revision: u64,
    site: Arc<Site>,
    path: Box<[u8]>,
    directory: Arc<Directory>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ListingEntry<'a> {
    pub name: &'a [u8],
    /// `None` for a directory.
    pub size: Option<u64>,
    pub last_modified: u64,
}

/// A child of a listed directory.
pub struct ListingChild {
    node: Child,
    /// Without its name, which is in `node`.
    entry: Option<ListingEntry<'static>>,
    /// The components that were followed to resolve it, and at least 1.
    pub step_count: usize,
}

impl ListingChild {
    pub fn get_name(&self) -> &[u8] {
        self.node.key()
    }

    /// Returns `None` for a dangling symlink and for a file that is taken down.
    pub fn get_entry(&self) -> Option<ListingEntry<'_>> {
        let name = self.get_name();
        self.entry.map(|entry| ListingEntry { name, ..entry })
    }
}

/// A part of the tree that a resolution has read, by its path without symlinks.
#[derive(Clone, Copy)]
pub(super) enum Dependency<'a> {
    /// A directory that it has passed through.
    Entry(&'a [u8]),
    /// A symlink that it has followed, or the path at which it has ended, whether or not that exists.
    Subtree(&'a [u8]),
}

impl Dependency<'_> {
    pub fn is_changed_by(self, paths: &SubtreeSet) -> bool {
        match self {
            Self::Entry(path) => paths.contains(path),
            Self::Subtree(path) => paths.overlaps(path),
        }
    }
}

/// The part of a walk from its first symlink that is not transparent.
#[derive(Clone)]
pub(super) struct Detour {
    pub symlink_path: SmallVec<[u8; 64]>,
    /// The components that followed the symlink, without those of the targets that replace them.
    pub suffix: Vec<u8>,
    /// Components at a greater nesting depth belong to such targets.
    suffix_depth: usize,
    /// A component of `suffix` is a symlink or `..`.
    pub has_nested_symlink: bool,
    /// The change date of `symlink_path` joined with `suffix`.
    pub changed_at: u64,
}

#[derive(Clone)]
pub(super) struct Walk<'a> {
    pub site: &'a Site,
    /// From below the root to the current directory.
    directories: SmallVec<[Child; 8]>,
    file: Option<Child>,
    pub changed_at: u64,
    pub symlink_count: usize,
    pub detour: Option<Detour>,
    /// Components that the walk may still follow.
    remaining_step_count: usize,
    visit_dependency: Option<&'a dyn Fn(Dependency)>,
    /// Collects the path of each symlink, with the components that have been followed after its target.
    symlink_steps: Option<&'a RefCell<Vec<Vec<u8>>>>,
}

impl<'a> Walk<'a> {
    pub fn start(site: &'a Site) -> Self {
        Self {
            site,
            directories: SmallVec::new(),
            file: None,
            changed_at: site.get_min_file_date(),
            symlink_count: 0,
            detour: None,
            remaining_step_count: usize::MAX,
            visit_dependency: None,
            symlink_steps: None,
        }
    }

    /// Returns the last directory that the walk entered.
    pub fn get_directory(&self) -> &Arc<Directory> {
        let last = self.directories.last().and_then(|node| node.as_directory());
        last.unwrap_or(&self.site.tree.0)
    }

    /// Returns the file at which the walk has ended.
    pub fn get_file(&self) -> Option<(&BlobRef, &Node)> {
        let node = self.file.as_deref()?;
        match &node.kind {
            Kind::File(blob, ..) => Some((blob, node)),
            Kind::Symlink(..) | Kind::Directory(..) => None,
        }
    }

    /// Returns `None` if `path` is absent, loops or leaves the tree.
    pub fn follow_path(mut self, path: &[u8]) -> Option<Self> {
        self.follow_components(path, 0).map(|()| self)
    }

    /// Like [`Self::follow_path`], and subtracts the components that it follows from `step_count`.
    /// If that reaches zero, `None` says nothing about `path`.
    pub fn follow_limited_path(mut self, path: &[u8], step_count: &mut usize) -> Option<Self> {
        self.remaining_step_count = *step_count;
        let result = self.follow_components(path, 0);
        *step_count = std::mem::replace(&mut self.remaining_step_count, usize::MAX);
        result.map(|()| self)
    }

    /// See [`Site::visit_dependencies`].
    fn visit_dependencies(
        mut self,
        path: &[u8],
        mut step_count: usize,
        visit: &'a dyn Fn(Dependency),
    ) -> Option<Arc<Directory>> {
        self.visit_dependency = Some(visit);
        let walk =
            (self.follow_limited_path(path, &mut step_count)).filter(|walk| walk.file.is_none())?;
        visit(Dependency::Subtree(&walk.join_directories(b"")));
        Some(walk.get_directory().clone())
    }

    /// `depth` counts the symlinks whose targets `path` is nested in.
    fn follow_components(&mut self, path: &[u8], depth: usize) -> Option<()> {
        let first_step_index = self.symlink_steps.map_or(0, |steps| steps.borrow().len());
        for name in split_path(path) {
            self.remaining_step_count = self.remaining_step_count.checked_sub(1)?;
            if let Some(steps) = self.symlink_steps {
                for step in &mut steps.borrow_mut()[first_step_index..] {
                    push_component(step, name);
                }
            }
            if self.file.is_some() {
                return None;
            }
            if let Some(detour) = &mut self.detour
                && depth <= detour.suffix_depth
            {
                push_component(&mut detour.suffix, name);
                detour.suffix_depth = depth;
                detour.has_nested_symlink |= name == b"..";
            }
            if name == b".." {
                self.directories.pop()?;
                continue;
            }
            let node = self.get_directory().children.get(name);
            if let Some(visit) = self.visit_dependency {
                let path = self.join_directories(name);
                visit(match node.as_deref().and_then(Node::as_directory) {
                    Some(_) => Dependency::Entry(&path),
                    None => Dependency::Subtree(&path),
                });
            }
            let node = node?;
            self.changed_at = self.changed_at.max(node.created);
            if let Some(detour) = &mut self.detour {
                detour.changed_at = detour.changed_at.max(node.created);
            }
            match &node.kind {
                Kind::File(..) => self.file = Some(node),
                Kind::Directory(..) => self.directories.push(node),
                Kind::Symlink(target, ..) => {
                    self.symlink_count += 1;
                    if self.symlink_count > MAX_SYMLINK_COUNT || target.starts_with(b"/") {
                        return None;
                    }
                    // Components that `split_path` skips take time too.
                    self.remaining_step_count =
                        self.remaining_step_count.saturating_sub(target.len() / 32);
                    match &mut self.detour {
                        Some(detour) => detour.has_nested_symlink |= depth <= detour.suffix_depth,
                        None if node.is_transparent() => {}
                        None => self.begin_detour(name, &node, depth),
                    }
                    if let Some(steps) = self.symlink_steps {
                        (steps.borrow_mut())
                            .push([b"/", &self.join_directories(name)[..]].concat());
                    }
                    self.follow_components(target, depth + 1)?;
                }
            }
        }
        (self.file.is_none() || !path.ends_with(b"/")).then_some(())
    }

    /// Returns the path of `name` in the current directory, or that directory's if `name` is empty.
    fn join_directories(&self, name: &[u8]) -> SmallVec<[u8; 64]> {
        let mut path = SmallVec::new();
        for parent in &self.directories {
            path.extend_from_slice(parent.key());
            path.push(b'/');
        }
        path.extend_from_slice(name);
        if name.is_empty() {
            path.pop();
        }
        path
    }

    fn begin_detour(&mut self, name: &[u8], symlink: &Node, depth: usize) {
        self.detour = Some(Detour {
            symlink_path: self.join_directories(name),
            suffix: Vec::new(),
            suffix_depth: depth,
            has_nested_symlink: false,
            changed_at: symlink.created,
        });
    }

    /// Returns `Last-Modified` of `file`, at which the walk has ended.
    pub fn get_file_date(&self, file: &Node) -> u64 {
        let date = match &self.detour {
            None => file.get_file_date(),
            Some(detour) => self.site.get_detour_date(detour, file),
        };
        date.max(self.site.get_min_file_date())
    }
}

impl super::CatalogState {
    /// Returns the forms that the request path `path` takes while it is resolved, with a leading slash: each
    /// symlink's own path with the remaining components, and the path at which it ends. Returns none if it
    /// follows no symlink.
    pub fn list_symlink_steps(&self, path: &[u8]) -> Vec<Vec<u8>> {
        let (steps, end_path) = (RefCell::default(), Cell::default());
        let visit = |dependency: Dependency| {
            if let Dependency::Subtree(subtree) = dependency {
                end_path.set([b"/", subtree].concat());
            }
        };
        let start = Walk {
            symlink_steps: Some(&steps),
            ..Walk::start(&self.site)
        };
        start.visit_dependencies(path, MAX_REQUEST_STEP_COUNT, &visit);
        let mut steps = steps.take();
        if !steps.is_empty() {
            steps.push(end_path.take());
        }
        steps
    }
}

impl Site {
    /// Visits what the resolution of `path` reads within `step_count` components. Returns the directory
    /// at which it ends, if any.
    pub fn visit_dependencies(
        &self,
        path: &[u8],
        step_count: usize,
        visit: &dyn Fn(Dependency),
    ) -> Option<Arc<Directory>> {
        Walk::start(self).visit_dependencies(path, step_count, visit)
    }

    /// Tells whether the response for the request path `path` has a dependency that satisfies `is_match`.
    pub fn has_dependency(&self, path: &[u8], is_match: impl Fn(Dependency) -> bool) -> bool {
        let has_match = Cell::new(false);
        let visit = |dependency: Dependency| has_match.set(has_match.get() || is_match(dependency));
        let directory = self.visit_dependencies(path, MAX_REQUEST_STEP_COUNT, &visit);
        // A symlink is listed as its target, which may be anywhere in the tree.
        if directory.is_some_and(|directory| directory.symlink_count > 0) {
            visit(Dependency::Subtree(b""));
        }
        has_match.get()
    }

    /// `path` must have no `..` component. `generation` is that of this site.
    pub fn resolve(self: &Arc<Self>, path: &[u8], generation: u64) -> Option<Resolution> {
        let mut step_count = MAX_REQUEST_STEP_COUNT;
        let walk = Walk::start(self).follow_limited_path(path, &mut step_count)?;
        if let Some((blob, node)) = walk.get_file() {
            let immutable = walk.symlink_count == 0
                && self.is_immutable(path.strip_prefix(b"/").unwrap_or(path));
            let file = ResolvedFile {
                blob: *blob,
                last_modified: walk.get_file_date(node),
                changed_at: walk.changed_at,
                sha256: node.get_sha256(),
                immutable,
            };
            return (!self.takedowns.contains(blob)).then_some(Resolution::File(file));
        }
        let directory = walk.get_directory();
        // A symlink is listed as its target, which may be anywhere in the tree.
        let scope = if directory.symlink_count > 0 {
            &self.tree.0
        } else {
            directory
        };
        let last_modified = (walk.changed_at.max(scope.modified)).max(self.get_min_listing_date());
        Some(Resolution::Directory(Listing {
            last_modified,
            revision: generation * u64::from(self.is_withheld(last_modified)),
            site: self.clone(),
            path: path.into(),
            directory: directory.clone(),
        }))
    }
}

impl Listing {
    /// An upper bound: dangling symlinks and files that are taken down are counted but not listed.
    pub fn get_entry_count(&self) -> usize {
        self.directory.children.len()
    }

    /// Iterates in byte order over the children whose name sorts after `after`. Each item takes a
    /// bounded time.
    pub fn iter_after<'a>(
        &'a self,
        after: Option<&[u8]>,
    ) -> impl Iterator<Item = ListingChild> + use<'a> {
        let site = &*self.site;
        let parent = Walk::start(site).follow_path(&self.path).map(|mut walk| {
            // A symlink from catalog format 1 has no records, and lists its target's own dates.
            (walk.detour)
                .take_if(|detour| site.symlink_dates.get(&detour.symlink_path[..]).is_none());
            walk.changed_at = 0;
            walk
        });
        let has_own_dates = parent.as_ref().is_some_and(|walk| site.has_own_dates(walk));
        let children = (self.directory.children).iter_after(after.unwrap_or_default());
        let resolve_child = move |node: &Child, step_count: &mut usize| {
            let parent = parent.as_ref()?;
            let (blob, date) = match &node.kind {
                Kind::File(blob, ..) if has_own_dates => (Some(*blob), node.get_file_date()),
                Kind::Directory(directory, _) => (None, directory.modified),
                Kind::File(..) | Kind::Symlink(..) => {
                    let walk = parent.clone().follow_limited_path(node.key(), step_count)?;
                    match walk.get_file() {
                        Some((blob, file)) => (Some(*blob), walk.get_file_date(file)),
                        None => (None, walk.changed_at.max(walk.get_directory().modified)),
                    }
                }
            };
            let entry = ListingEntry {
                name: &[],
                size: blob.map(|blob| blob.size),
                last_modified: date.max(site.get_min_file_date()),
            };
            (blob.is_none_or(|blob| !site.takedowns.contains(&blob))).then_some(entry)
        };
        children.map(move |node| {
            let mut remaining_count = MAX_REQUEST_STEP_COUNT;
            ListingChild {
                entry: resolve_child(&node, &mut remaining_count),
                step_count: (MAX_REQUEST_STEP_COUNT - remaining_count).max(1),
                node,
            }
        })
    }
}
