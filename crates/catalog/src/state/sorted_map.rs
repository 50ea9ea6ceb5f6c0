//! Ordered map in memory whose clones share unchanged chunks. A map that grows with the number of
//! paths is a [`PagedMap`](splitkey_pages::PagedMap) instead.

use std::{borrow::Borrow, cmp::Ordering, sync::Arc};

use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// Bytes that a change copies, besides the pointers to the chunks.
const MAX_CHUNK_SIZE: usize = 2304;

type Chunk<K, V> = Arc<Vec<(K, V)>>;

/// A clone copies one pointer per chunk. No chunk is empty.
#[derive(Clone)]
pub struct SortedMap<K, V> {
    chunks: Vec<Chunk<K, V>>,
}

impl<K, V> Default for SortedMap<K, V> {
    fn default() -> Self {
        Self { chunks: Vec::new() }
    }
}

impl<K: Ord + Clone, V: Clone + PartialEq> PartialEq for SortedMap<K, V> {
    fn eq(&self, other: &Self) -> bool {
        self.zip_unshared(other)
            .all(|(_, left, right)| left == right)
    }
}

impl<K: Ord + Clone + Serialize, V: Clone + Serialize> Serialize for SortedMap<K, V> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        Vec::from_iter(self.iter()).serialize(serializer)
    }
}

impl<'de, K: Ord + Clone + Deserialize<'de>, V: Clone + Deserialize<'de>> Deserialize<'de>
    for SortedMap<K, V>
{
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut map = Self::default();
        for (key, value) in Vec::deserialize(deserializer)? {
            map.insert(key, value);
        }
        Ok(map)
    }
}

impl<K: Ord + Clone, V: Clone> SortedMap<K, V> {
    const MAX_CHUNK_LENGTH: usize = MAX_CHUNK_SIZE / size_of::<(K, V)>();

    /// Returns the index of the chunk where `key` belongs and the search result in that chunk.
    fn locate<Q: Ord + ?Sized>(&self, key: &Q) -> (usize, Result<usize, usize>)
    where
        K: Borrow<Q>,
    {
        let Some(later_chunks) = self.chunks.get(1..) else {
            return (0, Err(0));
        };
        let chunk_index = later_chunks.partition_point(|chunk| chunk[0].0.borrow() <= key);
        let position = self.chunks[chunk_index].binary_search_by(|item| item.0.borrow().cmp(key));
        (chunk_index, position)
    }

    /// Tries the last key first, because publishes and snapshots proceed in ascending order.
    fn locate_for_update<Q: Ord + ?Sized>(&self, key: &Q) -> (usize, Result<usize, usize>)
    where
        K: Borrow<Q>,
    {
        match self
            .chunks
            .last()
            .map(|chunk| (chunk.len(), key.cmp(chunk[chunk.len() - 1].0.borrow())))
        {
            Some((length, Ordering::Equal)) => (self.chunks.len() - 1, Ok(length - 1)),
            Some((length, Ordering::Greater)) => (self.chunks.len() - 1, Err(length)),
            _ => self.locate(key),
        }
    }

    pub fn len(&self) -> usize {
        self.chunks.iter().map(|chunk| chunk.len()).sum()
    }

    pub fn get<Q: Ord + ?Sized>(&self, key: &Q) -> Option<&V>
    where
        K: Borrow<Q>,
    {
        self.get_item(key).map(|(_, value)| value)
    }

    pub fn get_item<Q: Ord + ?Sized>(&self, key: &Q) -> Option<&(K, V)>
    where
        K: Borrow<Q>,
    {
        let (chunk_index, position) = self.locate(key);
        position.ok().map(|index| &self.chunks[chunk_index][index])
    }

    /// Combines two maps that were derived from `base` by insertions at disjoint keys. The cost
    /// follows the one with fewer insertions.
    pub fn merge(base: &Self, left: Arc<Self>, right: Arc<Self>) -> Arc<Self>
    where
        V: PartialEq,
    {
        let mut insertions = [&left, &right].map(|map| {
            let differences = base.zip_unshared(map).filter(|(_, old, new)| old != new);
            (
                differences.filter_map(|(key, _, new)| Some((key, new?))),
                Vec::new(),
            )
        });
        let mut side = 0;
        while let Some(item) = insertions[side].0.next() {
            insertions[side].1.push(item);
            side = 1 - side;
        }
        let mut merged = [&right, &left][side].clone();
        for &(key, value) in &insertions[side].1 {
            Arc::make_mut(&mut merged).insert(key.clone(), value.clone());
        }
        merged
    }

    pub fn get_mut<Q: Ord + ?Sized>(&mut self, key: &Q) -> Option<&mut V>
    where
        K: Borrow<Q>,
    {
        let (chunk_index, position) = self.locate_for_update(key);
        let index = position.ok()?;
        Some(&mut Arc::make_mut(&mut self.chunks[chunk_index])[index].1)
    }

    pub fn insert(&mut self, key: K, value: V) {
        let (chunk_index, position) = self.locate_for_update(&key);
        let is_last_chunk = chunk_index + 1 == self.chunks.len();
        let Some(chunk) = self.chunks.get_mut(chunk_index) else {
            self.chunks = vec![Arc::new(vec![(key, value)])];
            return;
        };
        // Ascending insertion leaves full chunks.
        if is_last_chunk && position == Err(Self::MAX_CHUNK_LENGTH) {
            self.chunks.push(Arc::new(vec![(key, value)]));
            return;
        }
        let chunk = Arc::make_mut(chunk);
        match position {
            Ok(index) => chunk[index].1 = value,
            Err(index) => {
                if chunk.len() == chunk.capacity() {
                    chunk.reserve_exact(1 + chunk.len() / 8);
                }
                chunk.insert(index, (key, value));
            }
        }
        if chunk.len() > Self::MAX_CHUNK_LENGTH {
            let upper_half = chunk.split_off(Self::MAX_CHUNK_LENGTH / 2);
            chunk.shrink_to_fit();
            self.chunks.insert(chunk_index + 1, Arc::new(upper_half));
        }
    }

    pub fn remove<Q: Ord + ?Sized>(&mut self, key: &Q)
    where
        K: Borrow<Q>,
    {
        if let (chunk_index, Ok(index)) = self.locate(key) {
            if self.chunks[chunk_index].len() == 1 {
                self.chunks.remove(chunk_index);
            } else {
                Arc::make_mut(&mut self.chunks[chunk_index]).remove(index);
            }
        }
    }

    pub fn iter(&self) -> Iter<'_, K, V> {
        Iter {
            items: &[],
            chunks: &self.chunks,
        }
    }

    /// Iterates over the items whose key is greater than `key`.
    pub fn iter_after<Q: Ord + ?Sized>(&self, key: &Q) -> Iter<'_, K, V>
    where
        K: Borrow<Q>,
    {
        let (chunk_index, position) = self.locate(key);
        let start = position.map_or_else(|index| index, |index| index + 1);
        match &self.chunks[chunk_index..] {
            [chunk, chunks @ ..] => Iter {
                items: &chunk[start..],
                chunks,
            },
            [] => self.iter(),
        }
    }

    /// Pairs the values of both maps by key, skipping the chunks that they share.
    pub fn zip_unshared<'a>(
        &'a self,
        other: &'a Self,
    ) -> impl Iterator<Item = (&'a K, Option<&'a V>, Option<&'a V>)> {
        let (mut left, mut right) = (self.iter(), other.iter());
        std::iter::from_fn(move || {
            while let ([], [], [left_chunk, left_rest @ ..], [right_chunk, right_rest @ ..]) =
                (left.items, right.items, left.chunks, right.chunks)
                && Arc::ptr_eq(left_chunk, right_chunk)
            {
                (left.chunks, right.chunks) = (left_rest, right_rest);
            }
            let order = match (left.clone().next(), right.clone().next()) {
                (Some(left_item), Some(right_item)) => left_item.0.cmp(&right_item.0),
                (Some(_), None) => Ordering::Less,
                (None, _) => Ordering::Greater,
            };
            let left_item = if order.is_le() { left.next() } else { None };
            let right_item = if order.is_ge() { right.next() } else { None };
            let key = &left_item.or(right_item)?.0;
            Some((
                key,
                left_item.map(|item| &item.1),
                right_item.map(|item| &item.1),
            ))
        })
    }
}

#[derive(Clone)]
pub struct Iter<'a, K, V> {
    items: &'a [(K, V)],
    chunks: &'a [Chunk<K, V>],
}

impl<'a, K, V> Iterator for Iter<'a, K, V> {
    type Item = &'a (K, V);

    fn next(&mut self) -> Option<Self::Item> {
        if self.items.is_empty() {
            self.items = self.chunks.split_off_first()?;
        }
        self.items.split_off_first()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;

    #[test]
    fn matches_btree_map() {
        let mut random = StdRng::seed_from_u64(1);
        let (mut map, mut expected) = (SortedMap::default(), BTreeMap::new());
        for round in 0..300u32 {
            let (previous, mut patched) = (map.clone(), expected.clone());
            for _ in 0..random.random_range(0..120) {
                let key = random.random_range(0..1500u32);
                if round < 150 && random.random_bool(0.8) {
                    map.insert(key, round);
                    expected.insert(key, round);
                } else {
                    map.remove(&key);
                    expected.remove(&key);
                }
                assert_eq!(map.get(&key), expected.get(&key));
            }
            assert!(map.iter().copied().eq(expected.clone()));
            let start = random.random_range(0..1500);
            let expected_keys = expected.range(start + 1..).map(|item| item.0);
            assert!(map.iter_after(&start).map(|item| &item.0).eq(expected_keys));
            for (key, old, new) in previous.zip_unshared(&map) {
                assert_eq!(patched.remove(key).as_ref(), old);
                patched.extend(new.map(|value| (*key, *value)));
            }
            assert_eq!(patched, expected);
        }
    }
}
