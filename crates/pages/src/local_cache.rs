//! Lets a thread take a page repeatedly without writing to memory that other threads share.
//!
//! Taking a page from its slot writes to a lock and a reference count. For the pages near the root, which
//! every request needs, moving those between cores costs more than the lookup (journal/catalog-on-disk.md).

use std::{any::Any, cell::RefCell, ops::Deref, sync::Arc};

use rustc_hash::FxHashMap;

use crate::{
    link::Link,
    map::{Page, PageData},
};

/// Bounds the pages that one batch keeps from being freed.
const MAX_PAGE_COUNT: usize = 1024;

#[derive(Default)]
struct LocalCache {
    is_enabled: bool,
    /// By the address of the slot.
    pages: FxHashMap<usize, Arc<dyn Any + Send + Sync>>,
}

thread_local! {
    static CACHE: RefCell<LocalCache> = RefCell::default();
}

/// Has a reference count of its own.
pub(crate) struct LocalPage<K, V> {
    page: Arc<Page<K, V>>,
    /// Keeps the slot's address and content from changing.
    _link: Link<K, V>,
}

pub(crate) enum PageRef<K, V> {
    Shared(Arc<Page<K, V>>),
    Local(Arc<LocalPage<K, V>>),
}

impl<K, V> Clone for PageRef<K, V> {
    fn clone(&self) -> Self {
        match self {
            Self::Shared(page) => Self::Shared(page.clone()),
            Self::Local(local) => Self::Local(local.clone()),
        }
    }
}

impl<K, V> Deref for PageRef<K, V> {
    type Target = Page<K, V>;

    #[inline]
    fn deref(&self) -> &Page<K, V> {
        match self {
            Self::Shared(page) => page,
            Self::Local(local) => &local.page,
        }
    }
}

/// Runs `batch`, whose lookups on this thread share the pages that they take. It holds those until it ends.
pub fn batch_lookups<T>(batch: impl FnOnce() -> T) -> T {
    struct Guard;

    impl Drop for Guard {
        fn drop(&mut self) {
            CACHE.with_borrow_mut(|cache| {
                cache.is_enabled = false;
                cache.pages.clear();
            });
        }
    }

    CACHE.with_borrow_mut(|cache| cache.is_enabled = true);
    let _guard = Guard;
    batch()
}

impl<K: PageData, V: PageData> Link<K, V> {
    /// Like [`Self::get_page`], through the cache of a running [`batch_lookups`].
    #[inline]
    pub fn get_page_for_lookup(&self) -> PageRef<K, V> {
        let local = CACHE.with_borrow_mut(|cache| {
            if !cache.is_enabled {
                return None;
            }
            if let Some(local) = cache.pages.get(&self.get_address()) {
                return local.clone().downcast().ok();
            }
            if cache.pages.len() == MAX_PAGE_COUNT {
                return None;
            }
            let local = Arc::new(LocalPage {
                page: self.get_cached_page()?,
                _link: self.clone(),
            });
            cache.pages.insert(self.get_address(), local.clone());
            Some(local)
        });
        local.map_or_else(|| PageRef::Shared(self.get_page()), PageRef::Local)
    }
}
