//! Finds the tracked symlinks whose paths a commit can change, so that it compares no others.

use std::{cell::RefCell, collections::BTreeSet};

use splitkey_pages::PagedMap;

use super::{
    CatalogPath, SubtreeSet, resolve::Dependency, site::Site,
    symlink_dates::MAX_RESOLUTION_STEP_COUNT,
};

/// Each key is a subtree on which a tracked symlink's resolution depends, a NUL byte, and that symlink's path.
pub(super) type SymlinkIndex = PagedMap<Box<[u8]>, ()>;

impl Site {
    /// Returns the keys of the symlink at `path`, or none unless it is tracked.
    fn list_index_keys(&self, path: &CatalogPath) -> BTreeSet<Box<[u8]>> {
        let keys = RefCell::new(BTreeSet::new());
        if self.symlink_dates.get(path).is_some() {
            self.visit_dependencies(path.as_bytes(), MAX_RESOLUTION_STEP_COUNT, &|dependency| {
                // Each directory on the way is a parent of such a subtree, unless `..` leaves it.
                if let Dependency::Subtree(subtree) = dependency {
                    (keys.borrow_mut()).insert([subtree, b"\0", path.as_bytes()].concat().into());
                }
            });
        }
        keys.into_inner()
    }

    pub fn list_tracked_symlinks(&self) -> BTreeSet<CatalogPath> {
        self.symlink_dates
            .iter()
            .map(|(path, _)| path.clone())
            .collect()
    }

    /// Returns at least the tracked symlinks behind which a change of `paths` changes a direct path.
    pub fn list_symlinks_affected_by(&self, paths: &SubtreeSet) -> BTreeSet<CatalogPath> {
        if self.symlinks_changed_at == u64::MAX {
            return self.list_tracked_symlinks();
        }
        let mut key_prefixes = BTreeSet::new();
        for path in paths.iter() {
            let separator = if path.is_root() { "" } else { "/" };
            key_prefixes.insert([path.as_bytes(), separator.as_bytes()].concat());
            let subtrees = std::iter::once(path.clone()).chain(path.iter_ancestors());
            key_prefixes.extend(subtrees.map(|subtree| [subtree.as_bytes(), b"\0"].concat()));
        }
        let keys = key_prefixes.iter().flat_map(|prefix| {
            (self.symlink_index.iter_after(&prefix[..]))
                .take_while(|item| item.key().starts_with(prefix))
        });
        let symlinks = keys.filter_map(|item| {
            Some(CatalogPath::from_tree(
                item.key().rsplit(|byte| *byte == 0).next()?,
            ))
        });
        symlinks.collect()
    }

    /// Replaces the keys that `symlinks` have in `old`, the site before the commit.
    pub fn update_symlink_index<'a>(
        &mut self,
        old: &Self,
        symlinks: impl IntoIterator<Item = &'a CatalogPath>,
    ) {
        for path in symlinks {
            let (old_keys, new_keys) = (old.list_index_keys(path), self.list_index_keys(path));
            for key in old_keys.difference(&new_keys) {
                self.symlink_index.remove(key);
            }
            for key in new_keys.difference(&old_keys) {
                self.symlink_index.insert(key.clone(), ());
            }
        }
    }
}
