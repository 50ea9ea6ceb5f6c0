//! An ordered map whose clones share unchanged pages.

mod iter;
pub(crate) mod page;

use std::borrow::Borrow;

use serde::{Deserialize, Serialize, de::DeserializeOwned};

pub use self::iter::{Item, ItemPair, Iter};
pub(crate) use self::page::Page;
use self::page::{Insertion, get_child_index, search_entries};
use crate::link::Link;

/// A key or a value. Equal ones must have equal encodings.
pub trait PageData: Clone + Serialize + DeserializeOwned + Send + Sync + 'static {}

impl<T: Clone + Serialize + DeserializeOwned + Send + Sync + 'static> PageData for T {}

/// Cloning is O(1). Every method but `len`, `is_empty` and `clone` may wait for the disk or unwind; see
/// [`catch_read_error`](crate::catch_read_error).
#[derive(Serialize, Deserialize)]
#[serde(bound = "K: PageData, V: PageData")]
pub struct PagedMap<K, V> {
    item_count: usize,
    root: Option<Link<K, V>>,
}

impl<K, V> Default for PagedMap<K, V> {
    fn default() -> Self {
        Self {
            item_count: 0,
            root: None,
        }
    }
}

impl<K, V> Clone for PagedMap<K, V> {
    fn clone(&self) -> Self {
        Self {
            item_count: self.item_count,
            root: self.root.clone(),
        }
    }
}

impl<K: PageData + Ord, V: PageData> PagedMap<K, V> {
    pub fn len(&self) -> usize {
        self.item_count
    }

    pub fn is_empty(&self) -> bool {
        self.root.is_none()
    }

    #[inline]
    pub fn get<Q: Ord + ?Sized>(&self, key: &Q) -> Option<Item<K, V>>
    where
        K: Borrow<Q>,
    {
        let mut page = self.root.as_ref()?.get_page_for_lookup();
        loop {
            page = match &*page {
                Page::Branch { children, .. } => {
                    let index = get_child_index(search_entries(children, key));
                    children[index].1.link.get_page_for_lookup()
                }
                Page::Leaf(items) => {
                    let index = search_entries(items, key).ok()?;
                    return Some(Item { leaf: page, index });
                }
            };
        }
    }

    /// Copies the pages on the way to `key` even if it is absent.
    pub fn get_mut<Q: Ord + ?Sized>(&mut self, key: &Q) -> Option<&mut V>
    where
        K: Borrow<Q>,
    {
        self.root.as_mut()?.make_mut().get_mut(key)
    }

    pub fn insert(&mut self, key: K, value: V) {
        let Some(root) = &mut self.root else {
            (self.item_count, self.root) =
                (1, Some(Link::from_page(Page::Leaf(vec![(key, value)]))));
            return;
        };
        let root = root.make_mut();
        if let Insertion::Added(_) = root.insert(key, value) {
            self.item_count += 1;
            root.raise_root();
        }
    }

    pub fn remove<Q: Ord + ?Sized>(&mut self, key: &Q)
    where
        K: Borrow<Q>,
    {
        if self.get(key).is_none() {
            return;
        }
        self.item_count -= 1;
        self.root.take_if(|_| self.item_count == 0);
        if let Some(root) = &mut self.root {
            let root = root.make_mut();
            root.remove(key);
            root.lower_root();
        }
    }

    /// Calls `update` on each value that `is_selected`. Reads every page, and copies those that have one.
    pub fn update_values(&mut self, is_selected: impl Fn(&V) -> bool, update: impl Fn(&mut V)) {
        let selected = self.iter().filter(|item| is_selected(item));
        for key in Vec::from_iter(selected.map(|item| item.key().clone())) {
            self.get_mut(&key).map(&update);
        }
    }

    pub fn iter(&self) -> Iter<K, V> {
        Iter::new(self.root.as_ref())
    }

    /// Iterates over the items whose key is greater than `key`.
    pub fn iter_after<Q: Ord + ?Sized>(&self, key: &Q) -> Iter<K, V>
    where
        K: Borrow<Q>,
    {
        self.iter().skip_to(key, true)
    }

    /// Tells without a read whether the maps are equal. Can err only toward `false`.
    pub fn has_same_root(&self, other: &Self) -> bool {
        match (&self.root, &other.root) {
            (Some(own), Some(other)) => own.has_same_page(other),
            (own, other) => own.is_none() && other.is_none(),
        }
    }

    /// Pairs the items of both maps by key, and skips pages that they share. Which of the equal pairs it
    /// skips differs between processes.
    pub fn zip_unshared(&self, other: &Self) -> impl Iterator<Item = ItemPair<K, V>> + use<K, V> {
        self.zip_unshared_from::<K>(other, None)
    }

    /// Like [`Self::zip_unshared`], without the keys before `start`.
    pub fn zip_unshared_from<Q: Ord + ?Sized>(
        &self,
        other: &Self,
        start: Option<&Q>,
    ) -> impl Iterator<Item = ItemPair<K, V>> + use<K, V, Q>
    where
        K: Borrow<Q>,
    {
        let is_different = !self.has_same_root(other);
        let [mut left, mut right] = [self, other].map(|map| {
            let items = Iter::new(map.root.as_ref().filter(|_| is_different));
            match start {
                Some(start) => items.skip_to(start, false),
                None => items,
            }
        });
        std::iter::from_fn(move || left.next_unshared(&mut right))
    }

    /// Combines two maps that were derived from `base` by insertions at disjoint keys. The cost
    /// follows the one with fewer insertions.
    pub fn merge(base: &Self, left: &Self, right: &Self) -> Self
    where
        V: PartialEq,
    {
        let mut insertions = [left, right].map(|map| {
            let differences = base.zip_unshared(map).filter_map(|pair| {
                let (key, old, new) = pair.as_parts();
                Some((key.clone(), new.filter(|_| old != new)?.clone()))
            });
            (differences, Vec::new())
        });
        let mut side = 0;
        while let Some(item) = insertions[side].0.next() {
            insertions[side].1.push(item);
            side = 1 - side;
        }
        let mut merged = [right, left][side].clone();
        for (key, value) in insertions[side].1.drain(..) {
            merged.insert(key, value);
        }
        merged
    }
}

impl<K: PageData + Ord, V: PageData> FromIterator<(K, V)> for PagedMap<K, V> {
    fn from_iter<Items: IntoIterator<Item = (K, V)>>(items: Items) -> Self {
        let mut map = Self::default();
        (items.into_iter()).for_each(|(key, value)| map.insert(key, value));
        map
    }
}
