//! A set of subtrees that widens as far as it must to stay within a size.

use std::{collections::BTreeSet, ops::Bound};

use serde::{Deserialize, Serialize};

use super::{CatalogPath, path::split_path};

/// Contains at least the subtrees that were inserted. No member is below another.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SubtreeSet {
    members: BTreeSet<CatalogPath>,
    /// The sum of the members' [`CatalogPath::measure_memory`].
    size: usize,
    /// Once the set has been widened, members have at most this many components.
    max_depth: Option<usize>,
}

impl From<CatalogPath> for SubtreeSet {
    fn from(path: CatalogPath) -> Self {
        let mut set = Self::default();
        set.insert(&path, usize::MAX);
        set
    }
}

impl SubtreeSet {
    pub fn is_empty(&self) -> bool {
        self.members.is_empty()
    }

    pub fn get_size(&self) -> usize {
        self.size
    }

    pub fn iter(&self) -> impl Iterator<Item = &CatalogPath> {
        self.members.iter()
    }

    /// Adds `path` and all below it, and then [limits the size](Self::limit_size) to `max_size`.
    pub fn insert(&mut self, path: &CatalogPath, max_size: usize) {
        if self.contains(path.as_bytes()) {
            return;
        }
        let names = split_path(path.as_bytes()).take(self.max_depth.unwrap_or(usize::MAX));
        let length = names.map(|name| name.len() + 1).sum::<usize>();
        // A copy, because a slice would keep the whole path in memory.
        let member = CatalogPath::from_tree(&path.as_bytes()[..length.saturating_sub(1)]);
        for covered in Vec::from_iter(self.iter_below(member.as_bytes()).cloned()) {
            self.size -= covered.measure_memory();
            self.members.remove(&covered);
        }
        self.size += member.measure_memory();
        self.members.insert(member);
        self.limit_size(max_size);
    }

    /// Replaces the deepest members with their parents until the set has `max_size` bytes or one member.
    pub fn limit_size(&mut self, max_size: usize) {
        while self.size > max_size && self.members.len() > 1 {
            let depths = (self.members.iter()).map(|member| split_path(member.as_bytes()).count());
            let mut widened = Self {
                max_depth: depths.max().map(|depth| depth - 1),
                ..Self::default()
            };
            for member in &self.members {
                widened.insert(member, usize::MAX);
            }
            *self = widened;
        }
    }

    /// Tells whether `path`, which has no leading slash, is at or below a member.
    pub fn contains(&self, path: &[u8]) -> bool {
        let separators = (0..path.len()).filter(|index| path[*index] == b'/');
        !self.members.is_empty()
            && (separators.chain([0, path.len()])).any(|end| self.members.contains(&path[..end]))
    }

    /// Iterates over the members strictly below `path`.
    pub fn iter_below<'a>(
        &'a self,
        path: &[u8],
    ) -> impl Iterator<Item = &'a CatalogPath> + use<'a> {
        let start = [path, if path.is_empty() { b"" } else { b"/" }].concat();
        let later =
            (self.members).range::<[u8], _>((Bound::Excluded(&start[..]), Bound::Unbounded));
        later.take_while(move |member| member.as_bytes().starts_with(&start))
    }

    pub fn overlaps(&self, path: &[u8]) -> bool {
        self.contains(path) || self.iter_below(path).next().is_some()
    }

    /// Iterates over the subtrees that are in both sets. The cost follows the set with fewer members.
    pub fn iter_intersection<'a>(
        &'a self,
        other: &'a Self,
    ) -> impl Iterator<Item = &'a CatalogPath> {
        let (smaller, larger) = match self.members.len() <= other.members.len() {
            true => (self, other),
            false => (other, self),
        };
        smaller.iter().flat_map(|member| {
            let is_contained = larger.contains(member.as_bytes());
            (is_contained.then_some(member).into_iter()).chain(larger.iter_below(member.as_bytes()))
        })
    }

    pub fn intersects(&self, other: &Self) -> bool {
        self.iter_intersection(other).next().is_some()
    }

    pub fn is_superset(&self, other: &Self) -> bool {
        other.iter().all(|member| self.contains(member.as_bytes()))
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};

    use super::*;

    #[test]
    fn set_only_widens_and_matches_a_linear_search() {
        let mut random = StdRng::seed_from_u64(1);
        for _ in 0..2000 {
            let max_size = *[0, 100, 300, usize::MAX].choose(&mut random).unwrap();
            let mut generate_paths = || {
                Vec::from_iter((0..random.random_range(0..12)).map(|_| {
                    let names = (0..random.random_range(1..5))
                        .map(|_| *["a", "a-", "a0", "b"].choose(&mut random).unwrap());
                    CatalogPath::parse(Vec::from_iter(names).join("/")).unwrap()
                }))
            };
            let paths = [generate_paths(), generate_paths()];
            let [left, right] = paths.each_ref().map(|paths| {
                let mut set = SubtreeSet::default();
                paths.iter().for_each(|path| set.insert(path, max_size));
                assert!(paths.iter().all(|path| set.contains(path.as_bytes())));
                assert!(set.get_size() <= max_size || set.iter().count() == 1);
                assert!(max_size < usize::MAX || set.iter().all(|own| paths.contains(own)));
                set
            });
            let overlaps_left = |path: &CatalogPath| left.iter().any(|own| own.overlaps(path));
            assert_eq!(left.intersects(&right), right.iter().any(overlaps_left));
            for path in &paths[1] {
                assert_eq!(left.overlaps(path.as_bytes()), overlaps_left(path));
            }
        }
    }
}
