//! The pages of a map, and where they end.
//!
//! The shape of a tree depends only on its keys, so that equal maps have equal pages on every origin. Each
//! key has a *rank* from its hash. A page of height `h` begins at each key whose rank exceeds `h`, and the
//! root is the lowest level with at most [`MAX_ROOT_LENGTH`] entries. Only keys that were chosen for their
//! hashes reach [`MAX_PAGE_LENGTH`], where the shape starts to depend on the order of changes.

use std::{borrow::Borrow, sync::Arc};

use serde::{Deserialize, Serialize};

use super::PageData;
use crate::{encoding::count_decoded_page, link::Link};

const MEAN_PAGE_LENGTH: u64 = 24;
const MAX_ROOT_LENGTH: usize = 48;
pub(crate) const MAX_PAGE_LENGTH: usize = 512;
const MAX_RANK: u32 = 8;
/// The allocator's overhead for an item's key and value.
const ITEM_OVERHEAD: usize = 16;

#[derive(Clone, Serialize, Deserialize)]
#[serde(bound = "K: PageData, V: PageData")]
pub(crate) struct Child<K, V> {
    pub item_count: usize,
    pub link: Link<K, V>,
}

/// Its entries are in key order, and it has at least one. A child is listed under its first key.
#[derive(Clone, Serialize, Deserialize)]
#[serde(bound = "K: PageData, V: PageData", remote = "Self")]
pub(crate) enum Page<K, V> {
    Leaf(Vec<(K, V)>),
    Branch {
        height: u8,
        children: Vec<(K, Child<K, V>)>,
    },
}

impl<K: PageData, V: PageData> Serialize for Page<K, V> {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        Self::serialize(self, serializer)
    }
}

impl<'de, K: PageData, V: PageData> Deserialize<'de> for Page<K, V> {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let page = Self::deserialize(deserializer)?;
        if page.len() == 0 || matches!(page, Self::Branch { height: 0, .. }) {
            return Err(serde::de::Error::custom("a page is empty or has no height"));
        }
        count_decoded_page(page.estimate_memory_size());
        Ok(page)
    }
}

pub(crate) fn compute_rank(key: &impl Serialize) -> u8 {
    let hash = blake3::hash(&postcard::to_vec(key).expect("a key is serializable"));
    let number = u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"));
    let ranks = (1..=MAX_RANK).take_while(|rank| number % MEAN_PAGE_LENGTH.pow(*rank) == 0);
    ranks.count() as u8
}

/// Tries the last key first, because publishes proceed in ascending order.
fn search_for_update<K: Borrow<Q>, T, Q: Ord + ?Sized>(
    entries: &[(K, T)],
    key: &Q,
) -> Result<usize, usize> {
    match entries.last().map(|last| key.cmp(last.0.borrow())) {
        Some(std::cmp::Ordering::Equal) => Ok(entries.len() - 1),
        Some(std::cmp::Ordering::Greater) => Err(entries.len()),
        _ => search_entries(entries, key),
    }
}

#[inline]
pub(crate) fn search_entries<K: Borrow<Q>, T, Q: Ord + ?Sized>(
    entries: &[(K, T)],
    key: &Q,
) -> Result<usize, usize> {
    entries.binary_search_by(|entry| entry.0.borrow().cmp(key))
}

/// Returns the index of the child where a key belongs, given the result of a search for it.
#[inline]
pub(crate) fn get_child_index(position: Result<usize, usize>) -> usize {
    position.unwrap_or_else(|index| index.saturating_sub(1))
}

/// Grows `entries` by little, because most pages are small and never grow again.
fn insert_entry<T>(entries: &mut Vec<T>, index: usize, entry: T) {
    if entries.len() == entries.capacity() {
        entries.reserve_exact(1 + entries.len() / 8);
    }
    entries.insert(index, entry);
}

fn split_entries<T>(entries: &mut Vec<T>, index: usize) -> Vec<T> {
    let later_entries = entries.split_off(index);
    entries.shrink_to_fit();
    later_entries
}

pub(crate) enum Insertion {
    Replaced,
    /// With the index of an entry at which the page may now have to be split.
    Added(Option<usize>),
}

impl<K: PageData, V: PageData> Page<K, V> {
    pub fn len(&self) -> usize {
        match self {
            Self::Leaf(items) => items.len(),
            Self::Branch { children, .. } => children.len(),
        }
    }

    pub fn get_height(&self) -> u8 {
        match self {
            Self::Leaf(_) => 0,
            Self::Branch { height, .. } => *height,
        }
    }

    pub fn get_key(&self, index: usize) -> &K {
        match self {
            Self::Leaf(items) => &items[index].0,
            Self::Branch { children, .. } => &children[index].0,
        }
    }

    fn count_items(&self) -> usize {
        match self {
            Self::Leaf(items) => items.len(),
            Self::Branch { children, .. } => children.iter().map(|entry| entry.1.item_count).sum(),
        }
    }

    /// Leaves out links and data of variable length.
    pub fn estimate_memory_size(&self) -> usize {
        let entries_size = match self {
            Self::Leaf(items) => size_of_val(&items[..]),
            Self::Branch { children, .. } => size_of_val(&children[..]),
        };
        size_of::<Self>() + entries_size + (1 + self.len()) * ITEM_OVERHEAD
    }

    fn into_entry(self) -> (K, Child<K, V>) {
        let (first_key, item_count) = (self.get_key(0).clone(), self.count_items());
        let link = Link::from_page(self);
        (first_key, Child { item_count, link })
    }

    fn split_off(&mut self, index: usize) -> Self {
        match self {
            Self::Leaf(items) => Self::Leaf(split_entries(items, index)),
            Self::Branch { height, children } => Self::Branch {
                height: *height,
                children: split_entries(children, index),
            },
        }
    }

    fn append(&mut self, other: Arc<Self>) {
        match (self, Arc::unwrap_or_clone(other)) {
            (Self::Leaf(items), Self::Leaf(other)) => items.extend(other),
            (
                Self::Branch { children, .. },
                Self::Branch {
                    children: other, ..
                },
            ) => children.extend(other),
            _ => unreachable!("siblings have equal heights"),
        }
    }

    fn is_boundary(&self, index: usize) -> bool {
        compute_rank(self.get_key(index)) > self.get_height()
    }
}

/// Splits child `index` before its entry `boundary`, or else in halves if it is too long.
fn split_child<K: PageData, V: PageData>(
    children: &mut Vec<(K, Child<K, V>)>,
    index: usize,
    boundary: Option<usize>,
) {
    let child = &mut children[index].1;
    let page = child.link.make_mut();
    if let Some(boundary) = boundary.or((page.len() > MAX_PAGE_LENGTH).then_some(page.len() / 2)) {
        let sibling = page.split_off(boundary).into_entry();
        child.item_count -= sibling.1.item_count;
        insert_entry(children, index + 1, sibling);
    }
}

/// Joins child `index` of a branch of `height` to the previous one, unless its first key is a boundary.
fn join_child<K: PageData, V: PageData>(
    children: &mut Vec<(K, Child<K, V>)>,
    height: u8,
    index: usize,
) {
    if index == 0 || compute_rank(&children[index].0) >= height {
        return;
    }
    let (_, later) = children.remove(index);
    let earlier = &mut children[index - 1].1;
    earlier.item_count += later.item_count;
    let page = earlier.link.make_mut();
    let first_appended_index = page.len();
    page.append(later.link.get_page());
    if let Page::Branch { height, children } = page {
        join_child(children, *height, first_appended_index);
    }
    split_child(children, index - 1, None);
}

impl<K: PageData + Ord, V: PageData> Page<K, V> {
    /// `key` must be in the map.
    pub fn get_mut<Q: Ord + ?Sized>(&mut self, key: &Q) -> Option<&mut V>
    where
        K: Borrow<Q>,
    {
        match self {
            Self::Leaf(items) => {
                let index = search_for_update(items, key).ok()?;
                Some(&mut items[index].1)
            }
            Self::Branch { children, .. } => {
                let index = get_child_index(search_for_update(children, key));
                children[index].1.link.make_mut().get_mut(key)
            }
        }
    }

    pub fn insert(&mut self, key: K, value: V) -> Insertion {
        match self {
            Self::Leaf(items) => match search_for_update(items, &key) {
                Ok(index) => {
                    items[index].1 = value;
                    Insertion::Replaced
                }
                Err(index) => {
                    insert_entry(items, index, (key, value));
                    // Only a map's least key gets index 0. The previous one may now be a boundary.
                    Insertion::Added(Some(index.max(1)))
                }
            },
            Self::Branch { children, .. } => {
                let position = search_for_update(children, &key);
                let index = get_child_index(position);
                let (first_key, child) = &mut children[index];
                if position == Err(0) {
                    first_key.clone_from(&key);
                }
                let page = child.link.make_mut();
                let Insertion::Added(candidate) = page.insert(key, value) else {
                    return Insertion::Replaced;
                };
                child.item_count += 1;
                let boundary = candidate.filter(|candidate| page.is_boundary(*candidate));
                split_child(children, index, boundary);
                Insertion::Added(boundary.map(|_| index + 1))
            }
        }
    }

    /// `key` must be in the map, and the page may become empty.
    pub fn remove<Q: Ord + ?Sized>(&mut self, key: &Q)
    where
        K: Borrow<Q>,
    {
        match self {
            Self::Leaf(items) => {
                if let Ok(index) = search_entries(items, key) {
                    items.remove(index);
                }
            }
            Self::Branch { height, children } => {
                let position = search_entries(children, key);
                let index = get_child_index(position);
                let (first_key, child) = &mut children[index];
                child.item_count -= 1;
                if child.item_count == 0 {
                    children.remove(index);
                    return;
                }
                let page = child.link.make_mut();
                page.remove(key);
                if position.is_ok() {
                    first_key.clone_from(page.get_key(0));
                    join_child(children, *height, index);
                }
            }
        }
    }

    /// Adds levels above this root until it is short enough.
    pub fn raise_root(&mut self) {
        while self.len() > MAX_ROOT_LENGTH {
            let (height, mut children) = (self.get_height() + 1, Vec::new());
            for index in (1..self.len()).rev() {
                if self.is_boundary(index) {
                    children.push(self.split_off(index).into_entry());
                }
            }
            children.push(self.split_off(0).into_entry());
            children.reverse();
            *self = Self::Branch { height, children };
        }
    }

    /// Replaces this root by the level below while that is short enough.
    pub fn lower_root(&mut self) {
        while let Self::Branch { children, .. } = self {
            let (mut pages, mut length) = (Vec::new(), 0);
            for (_, child) in children {
                pages.push(child.link.get_page());
                length += pages[pages.len() - 1].len();
                if length > MAX_ROOT_LENGTH {
                    return;
                }
            }
            *self = Arc::unwrap_or_clone(pages.remove(0));
            pages.into_iter().for_each(|page| self.append(page));
        }
    }
}
