//! Items, and iteration over one map or the difference of two.

use std::{borrow::Borrow, cmp::Ordering, ops::Deref, sync::Arc};

use super::{
    PageData,
    page::{Page, get_child_index, search_entries},
};
use crate::{link::Link, local_cache::PageRef};

/// Dereferences to a value of a map, and keeps its page in memory.
pub struct Item<K, V> {
    pub(super) leaf: PageRef<K, V>,
    pub(super) index: usize,
}

impl<K, V> Clone for Item<K, V> {
    fn clone(&self) -> Self {
        Self {
            leaf: self.leaf.clone(),
            index: self.index,
        }
    }
}

impl<K, V> Item<K, V> {
    #[inline]
    fn get_entry(&self) -> &(K, V) {
        match &*self.leaf {
            Page::Leaf(items) => &items[self.index],
            Page::Branch { .. } => unreachable!("an item is in a leaf"),
        }
    }

    #[inline]
    pub fn key(&self) -> &K {
        &self.get_entry().0
    }

    #[inline]
    pub fn value(&self) -> &V {
        &self.get_entry().1
    }
}

impl<K, V> Deref for Item<K, V> {
    type Target = V;

    #[inline]
    fn deref(&self) -> &V {
        self.value()
    }
}

/// The items of two maps that have one key. At least one is present.
pub struct ItemPair<K, V> {
    left: Option<Item<K, V>>,
    right: Option<Item<K, V>>,
}

impl<K, V> ItemPair<K, V> {
    /// Returns the key, the left value and the right value.
    pub fn as_parts(&self) -> (&K, Option<&V>, Option<&V>) {
        let item = self.left.as_ref().or(self.right.as_ref());
        let key = item.expect("a pair has an item").key();
        (key, self.left.as_deref(), self.right.as_deref())
    }
}

/// Iterates in key order over the map as it was, and reads no page before its first item is due.
#[derive(Clone)]
pub struct Iter<K, V> {
    /// From the root down, each page that has entries left, with the index of the next one.
    stack: Vec<(Arc<Page<K, V>>, usize)>,
}

impl<K: PageData + Ord, V: PageData> Iter<K, V> {
    pub(super) fn new(root: Option<&Link<K, V>>) -> Self {
        Self {
            stack: Vec::from_iter(root.map(|link| (link.get_page(), 0))),
        }
    }

    /// Skips the items before `key`, and with `is_key_skipped` its own. No item may have been taken.
    pub(super) fn skip_to<Q: Ord + ?Sized>(mut self, key: &Q, is_key_skipped: bool) -> Self
    where
        K: Borrow<Q>,
    {
        while let Some((page, index)) = self.stack.last_mut() {
            match &**page {
                Page::Branch { children, .. } => {
                    *index = get_child_index(search_entries(children, key));
                    self.enter_child();
                }
                Page::Leaf(items) => {
                    let skipped_count = match search_entries(items, key) {
                        Ok(index) => index + usize::from(is_key_skipped),
                        Err(index) => index,
                    };
                    self.skip_entries(skipped_count);
                    break;
                }
            }
        }
        self
    }

    fn skip_entries(&mut self, count: usize) {
        if let Some((page, index)) = self.stack.last_mut() {
            *index += count;
            if *index == page.len() {
                self.stack.pop();
            }
        }
    }

    fn peek_key(&self) -> Option<&K> {
        self.stack.last().map(|(page, index)| page.get_key(*index))
    }

    /// Returns 0 if the next entry is an item.
    fn peek_height(&self) -> u8 {
        self.stack.last().map_or(0, |(page, _)| page.get_height())
    }

    fn peek_link(&self) -> Option<&Link<K, V>> {
        let (page, index) = self.stack.last()?;
        match &**page {
            Page::Branch { children, .. } => Some(&children[*index].1.link),
            Page::Leaf(_) => None,
        }
    }

    /// Replaces the next entry by its page's entries. Returns false unless it is a child.
    fn enter_child(&mut self) -> bool {
        let Some(page) = self.peek_link().map(Link::get_page) else {
            return false;
        };
        self.skip_entries(1);
        self.stack.push((page, 0));
        true
    }

    /// Returns the next pair of items that are not in a page of both maps.
    pub(super) fn next_unshared(&mut self, other: &mut Self) -> Option<ItemPair<K, V>> {
        loop {
            let order = match (self.peek_key(), other.peek_key()) {
                (Some(left), Some(right)) => left.cmp(right),
                (Some(_), None) => Ordering::Less,
                (None, Some(_)) => Ordering::Greater,
                (None, None) => return None,
            };
            if order.is_eq() {
                let links = self.peek_link().zip(other.peek_link());
                if links.is_some_and(|(left, right)| left.has_same_page(right)) {
                    self.skip_entries(1);
                    other.skip_entries(1);
                    continue;
                }
                let is_left_higher = self.peek_height() >= other.peek_height();
                if (is_left_higher && self.enter_child()) || other.enter_child() {
                    continue;
                }
            }
            return Some(ItemPair {
                left: order.is_le().then(|| self.next()).flatten(),
                right: order.is_ge().then(|| other.next()).flatten(),
            });
        }
    }
}

impl<K: PageData + Ord, V: PageData> Iterator for Iter<K, V> {
    type Item = Item<K, V>;

    fn next(&mut self) -> Option<Item<K, V>> {
        while self.enter_child() {}
        let (leaf, index) = self.stack.last()?.clone();
        self.skip_entries(1);
        let leaf = PageRef::Shared(leaf);
        Some(Item { leaf, index })
    }
}
