//! The map from the hash of a path to its former content. It is never pruned.

use splitkey_pages::PagedMap;

use super::history::FormerContent;

/// Hashes are random, so their variable-length encoding would be longer than their bytes. Big-endian
/// bytes keep the numeric order, on which the snapshots of earlier formats depend.
type Key = [u8; 8];

#[derive(Clone, Default, serde::Serialize, serde::Deserialize)]
pub(super) struct FormerContents(PagedMap<Key, FormerContent>);

impl FormerContents {
    pub fn get(&self, path_hash: u64) -> Option<FormerContent> {
        self.0.get(&path_hash.to_be_bytes()).map(|item| *item)
    }

    pub fn insert(&mut self, path_hash: u64, content: FormerContent) {
        self.0.insert(path_hash.to_be_bytes(), content);
    }

    /// Iterates in the order of the hashes.
    pub fn iter(&self) -> impl Iterator<Item = (u64, FormerContent)> {
        (self.0.iter()).map(|item| (u64::from_be_bytes(*item.key()), *item))
    }

    /// Combines two maps that were derived from `base` by insertions at disjoint keys.
    pub fn merge(base: &Self, left: &Self, right: &Self) -> Self {
        Self(PagedMap::merge(&base.0, &left.0, &right.0))
    }
}
