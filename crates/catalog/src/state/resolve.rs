//! Resolution of request paths.
//!
//! A request path's date is the latest `created` date of the nodes that its resolution visits.
//! Whenever a generation changes the result, the first node at which the two resolutions diverge
//! is new in that generation, so the date strictly increases without any record per request path.

use std::sync::Arc;

use smallvec::SmallVec;
use splitkey_store::BlobRef;

use super::{
    path::split_path,
    site::Site,
    tree::{Directory, Kind},
};

/// Symlinks followed in one resolution, as on Linux.
pub(super) const MAX_SYMLINK_COUNT: usize = 40;

#[derive(Clone)]
pub enum Resolution {
    File(ResolvedFile),
    Directory(Listing),
    NotFound,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ResolvedFile {
    pub blob: BlobRef,
    /// Unix time in seconds. It runs ahead of the clock after several publishes in one second.
    pub last_modified: u64,
    /// Unix time of the publish that last changed how the request path resolves. It exceeds every
    /// date that any path had before that publish.
    pub changed_at: u64,
    /// `None` for a file that was published in catalog format 1.
    pub sha256: Option<[u8; 32]>,
    /// The path is below an immutable prefix and passes through no symlink.
    pub immutable: bool,
}

#[derive(Clone)]
pub struct Listing {
    /// Unix time in seconds. It strictly increases whenever the request path's listing changes.
    pub last_modified: u64,
    /// From the root to the listed directory.
    directories: Arc<[Arc<Directory>]>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ListingEntry<'a> {
    pub name: &'a [u8],
    /// `None` for a directory.
    pub size: Option<u64>,
    pub last_modified: u64,
}

#[derive(Default)]
struct Walk<'a> {
    /// From the root to the current directory.
    directories: SmallVec<[&'a Arc<Directory>; 16]>,
    file: Option<BlobRef>,
    date: u64,
    symlink_count: usize,
}

impl Walk<'_> {
    /// Returns `None` if `path` is absent, loops or leaves the tree.
    fn follow_path(&mut self, path: &[u8]) -> Option<()> {
        for name in split_path(path) {
            if self.file.is_some() {
                return None;
            }
            if name == b".." {
                self.directories.pop();
                self.directories.last()?;
                continue;
            }
            let node = self.directories.last()?.children.get(name)?;
            self.date = self.date.max(node.created);
            match &node.kind {
                Kind::File(blob, _) => self.file = Some(*blob),
                Kind::Directory(directory, _) => self.directories.push(directory),
                Kind::Symlink(target, _) => {
                    self.symlink_count += 1;
                    if self.symlink_count > MAX_SYMLINK_COUNT || target.starts_with(b"/") {
                        return None;
                    }
                    self.follow_path(target)?;
                }
            }
        }
        (self.file.is_none() || !path.ends_with(b"/")).then_some(())
    }
}

impl Site {
    pub fn resolve(&self, path: &[u8]) -> Option<Resolution> {
        let root = &self.tree.0;
        let mut walk = Walk {
            date: self.min_date,
            ..Walk::default()
        };
        walk.directories.push(root);
        walk.follow_path(path)?;
        if let Some(blob) = walk.file {
            let immutable = walk.symlink_count == 0
                && self.is_immutable(path.strip_prefix(b"/").unwrap_or(path));
            return Some(Resolution::File(ResolvedFile {
                blob,
                last_modified: walk.date,
                changed_at: walk.date,
                sha256: None,
                immutable,
            }));
        }
        let directory = *walk.directories.last()?;
        // A symlink is listed as its target, which may be anywhere in the tree.
        let scope = if directory.symlink_count > 0 {
            root
        } else {
            directory
        };
        Some(Resolution::Directory(Listing {
            last_modified: walk.date.max(scope.modified),
            directories: walk.directories.into_iter().cloned().collect(),
        }))
    }
}

impl Listing {
    fn get_directory(&self) -> &Directory {
        &self.directories[self.directories.len() - 1]
    }

    /// An upper bound: dangling symlinks are counted but not listed.
    pub fn get_entry_count(&self) -> usize {
        self.get_directory().children.len()
    }

    /// Iterates in byte order over the entries whose name sorts after `after`.
    pub fn iter_after<'a>(
        &'a self,
        after: Option<&[u8]>,
    ) -> impl Iterator<Item = ListingEntry<'a>> + use<'a> {
        let children = self
            .get_directory()
            .children
            .iter_after(after.unwrap_or_default());
        children.filter_map(|(name, node)| {
            let (size, last_modified) = match &node.kind {
                Kind::File(blob, _) => (Some(blob.size), node.created),
                Kind::Directory(directory, _) => (None, directory.modified),
                Kind::Symlink(..) => {
                    let mut walk = Walk {
                        directories: self.directories.iter().collect(),
                        ..Walk::default()
                    };
                    walk.follow_path(name)?;
                    match walk.file {
                        Some(blob) => (Some(blob.size), walk.date),
                        None => (None, walk.date.max(walk.directories.last()?.modified)),
                    }
                }
            };
            Some(ListingEntry {
                name,
                size,
                last_modified,
            })
        })
    }
}
