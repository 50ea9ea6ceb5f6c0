//! A set of paths, each of which stands for everything below it.

use std::{collections::BTreeSet, ops::Bound, sync::Arc};

use serde::{Deserialize, Serialize};

use super::CatalogPath;

/// Cloning is O(1), and a lookup is logarithmic in the number of prefixes.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct PrefixSet(Arc<BTreeSet<CatalogPath>>);

impl PrefixSet {
    pub fn as_set(&self) -> &BTreeSet<CatalogPath> {
        &self.0
    }

    pub fn set_membership(&mut self, prefix: &CatalogPath, is_member: bool) {
        match (self.0.contains(prefix), is_member) {
            (false, true) => Arc::make_mut(&mut self.0).insert(prefix.clone()),
            (true, false) => Arc::make_mut(&mut self.0).remove(prefix),
            _ => false,
        };
    }

    /// Returns a member that is `path` or one of its parents.
    pub fn find_containing(&self, path: &[u8]) -> Option<&CatalogPath> {
        if self.0.is_empty() {
            return None;
        }
        let separators = (0..path.len()).filter(|index| path[*index] == b'/');
        (separators.chain([0, path.len()])).find_map(|end| self.0.get(&path[..end]))
    }

    /// Iterates over the members at or below `path`.
    pub fn iter_within<'a>(
        &'a self,
        path: &'a CatalogPath,
    ) -> impl Iterator<Item = &'a CatalogPath> {
        let separator = if path.is_root() { "" } else { "/" };
        let start = [path.as_bytes(), separator.as_bytes()].concat();
        let later = (self.0).range::<[u8], _>((Bound::Excluded(&start[..]), Bound::Unbounded));
        let descendants = later.take_while(|member| path.contains(member));
        self.0.get(path).into_iter().chain(descendants)
    }

    pub fn find_overlapping<'a>(&'a self, path: &'a CatalogPath) -> Option<&'a CatalogPath> {
        if self.0.is_empty() {
            return None;
        }
        (self.find_containing(path.as_bytes())).or_else(|| self.iter_within(path).next())
    }

    /// Tells whether the members at or below `path` differ from those of `other`.
    pub fn differs_within(&self, other: &Self, path: &CatalogPath) -> bool {
        !Arc::ptr_eq(&self.0, &other.0) && self.iter_within(path).ne(other.iter_within(path))
    }

    /// Repeats the changes at or below `path` by which `changed` differs from `base`.
    pub fn apply_differences(&mut self, base: &Self, changed: &Self, path: &CatalogPath) {
        if changed.differs_within(base, path) {
            for member in base.iter_within(path).chain(changed.iter_within(path)) {
                if base.0.contains(member) != changed.0.contains(member) {
                    self.set_membership(member, changed.0.contains(member));
                }
            }
        }
    }

    /// Replaces the members at or below `path` with those of `source`.
    pub fn replace_within(&mut self, source: &Self, path: &CatalogPath) {
        if self.differs_within(source, path) {
            let members = Arc::make_mut(&mut self.0);
            members.retain(|member| !path.contains(member));
            members.extend(source.iter_within(path).cloned());
        }
    }
}
