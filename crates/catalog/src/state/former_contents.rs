//! The map from the hash of a path to its former content. It is never pruned, so it must be compact.
//!
//! Its keys are random. In one [`SortedMap`], each large publish would copy every chunk, and every
//! state that is still referenced would hold its own copy. So most items are in exactly sized arrays,
//! which states share, and only the recent ones are in chunks.

use std::sync::Arc;

use super::{history::FormerContent, sorted_map::SortedMap};

/// Shards bound the copy that one insertion can cause.
const SHARD_COUNT: usize = 256;
/// A shard is compacted once it has had one insertion for this many compacted items.
const COMPACTION_RATIO: usize = 16;

type Item = (u64, FormerContent);

#[derive(Clone, Default)]
struct Shard {
    /// In key order.
    compacted: Arc<Vec<Item>>,
    /// Overrides `compacted`.
    recent: SortedMap<u64, FormerContent>,
    /// Since the last compaction.
    insertion_count: usize,
}

impl Shard {
    fn get(&self, key: u64) -> Option<&FormerContent> {
        self.recent.get(&key).or_else(|| {
            let index = self
                .compacted
                .binary_search_by_key(&key, |item| item.0)
                .ok()?;
            Some(&self.compacted[index].1)
        })
    }

    fn iter(&self) -> impl Iterator<Item = &Item> {
        let mut compacted = self.compacted.iter().peekable();
        let mut recent = self.recent.iter().peekable();
        std::iter::from_fn(move || {
            let Some(&&(key, _)) = recent.peek() else {
                return compacted.next();
            };
            (compacted
                .next_if(|item| item.0 <= key)
                .filter(|item| item.0 < key))
            .or_else(|| recent.next())
        })
    }

    fn insert(&mut self, key: u64, content: FormerContent) {
        self.recent.insert(key, content);
        self.insertion_count += 1;
        if self.insertion_count * COMPACTION_RATIO > self.compacted.len() {
            let mut items = Vec::with_capacity(self.compacted.len() + self.insertion_count);
            items.extend(self.iter());
            *self = Self {
                compacted: Arc::new(items),
                ..Self::default()
            };
        }
    }

    /// Repeats the insertions by which `derived` differs from `base`.
    fn copy_insertions(&mut self, base: &Self, derived: &Self) {
        if Arc::ptr_eq(&base.compacted, &derived.compacted) {
            for (key, old, new) in base.recent.zip_unshared(&derived.recent) {
                if let Some(content) = new.filter(|_| old != new) {
                    self.insert(*key, *content);
                }
            }
        } else {
            let mut base_items = base.iter().peekable();
            for item in derived.iter() {
                if base_items.next_if(|old| old.0 == item.0) != Some(item) {
                    self.insert(item.0, item.1);
                }
            }
        }
    }
}

#[derive(Clone)]
pub(super) struct FormerContents([Arc<Shard>; SHARD_COUNT]);

impl Default for FormerContents {
    fn default() -> Self {
        let empty = Arc::default();
        Self(std::array::from_fn(|_| Arc::clone(&empty)))
    }
}

fn get_shard_index(key: u64) -> usize {
    (key >> (u64::BITS - SHARD_COUNT.ilog2())) as usize
}

impl FormerContents {
    pub fn get(&self, key: u64) -> Option<&FormerContent> {
        self.0[get_shard_index(key)].get(key)
    }

    pub fn insert(&mut self, key: u64, content: FormerContent) {
        Arc::make_mut(&mut self.0[get_shard_index(key)]).insert(key, content);
    }

    /// Iterates in key order.
    pub fn iter(&self) -> impl Iterator<Item = &Item> {
        self.0.iter().flat_map(|shard| shard.iter())
    }

    /// Combines two maps that were derived from `base` by insertions at disjoint keys.
    pub fn merge(base: &Self, left: &Self, right: &Self) -> Self {
        Self(std::array::from_fn(|index| {
            let base = &base.0[index];
            let mut shards = [&left.0[index], &right.0[index]];
            shards.sort_by_key(|shard| {
                (
                    !Arc::ptr_eq(&shard.compacted, &base.compacted),
                    shard.insertion_count,
                )
            });
            let [less_changed, mut merged] = shards.map(Arc::clone);
            if !Arc::ptr_eq(&less_changed, base) {
                Arc::make_mut(&mut merged).copy_insertions(base, &less_changed);
            }
            merged
        }))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;

    #[test]
    fn merged_insertions_match_btree_map() {
        let mut random = StdRng::seed_from_u64(1);
        let (mut base, mut expected) = (FormerContents::default(), BTreeMap::new());
        for date in 0..400 {
            let [left, right] = [0, 1].map(|parity| {
                let mut derived = base.clone();
                for _ in 0..(1 << random.random_range(0..7)) - 1 {
                    let key = random.random_range(0..2u64) << 63
                        | random.random_range(0..500) << 1
                        | parity;
                    let content = FormerContent::new(parity, date, 0);
                    derived.insert(key, content);
                    expected.insert(key, content);
                }
                derived
            });
            base = FormerContents::merge(&base, &left, &right);
            assert!(base.iter().copied().eq(expected.clone()));
            assert!(
                expected
                    .iter()
                    .all(|(key, content)| base.get(*key) == Some(content))
            );
        }
    }
}
