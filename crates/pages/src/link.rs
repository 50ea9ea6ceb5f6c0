//! The pointer to a page, which may be in memory, in a store or both.

use std::sync::{
    Arc, OnceLock, Weak,
    atomic::{AtomicBool, Ordering::Relaxed},
};

use bytes::Bytes;
use parking_lot::RwLock;

use crate::{
    Export, PageHash, PageStore, ReadError,
    cache::CacheSlot,
    encoding::decode_record,
    held_pages::{find_held_page, record_page},
    interruption::load_or_unwind,
    map::{Page, PageData},
};

struct Content<K, V> {
    /// Always set unless the slot has a store.
    page: Option<Arc<Page<K, V>>>,
    /// The bytes that the store's cache counts for `page`.
    size: usize,
}

/// Shared by every version of a map that has the page, so that an eviction frees it for all of them.
struct Slot<K, V> {
    /// Never held during I/O.
    content: RwLock<Content<K, V>>,
    /// The load itself does not set it, so that a page that is read once is evicted first.
    was_read: AtomicBool,
    /// Set once the page has been encoded, unless it is inlined in its parent.
    hash: OnceLock<PageHash>,
    store: OnceLock<Arc<PageStore>>,
}

impl<K, V> Drop for Slot<K, V> {
    fn drop(&mut self) {
        if let Some(store) = self.store.get() {
            (store.cache.size).fetch_sub(self.content.get_mut().size, Relaxed);
        }
    }
}

impl<K: PageData, V: PageData> Slot<K, V> {
    #[inline]
    fn get_cached_page(&self) -> Option<Arc<Page<K, V>>> {
        let page = self.content.read().page.clone()?;
        if !self.was_read.load(Relaxed) {
            self.was_read.store(true, Relaxed);
        }
        Some(page)
    }

    fn load_page(&self) -> Result<Arc<Page<K, V>>, ReadError> {
        let (&hash, store) =
            (self.hash.get().zip(self.store.get())).expect("only a stored page is evicted");
        let record = store.read_record(hash)?;
        let (page, size) = decode_record::<Page<K, V>>(&record, store)
            .map_err(|cause| ReadError { hash, cause })?;
        let page = Arc::new(page);
        if !store.cache.admits_page() {
            return Ok(page);
        }
        store.cache.reserve_memory(size);
        let mut content = self.content.write();
        // Another thread may have loaded it meanwhile.
        let unused_size = match content.page {
            Some(_) => size,
            None => std::mem::replace(&mut content.size, size),
        };
        store.cache.size.fetch_sub(unused_size, Relaxed);
        Ok(content.page.get_or_insert_with(|| page.clone()).clone())
    }
}

impl<K: PageData, V: PageData> CacheSlot for Slot<K, V> {
    fn get_hash(&self) -> Option<PageHash> {
        self.hash.get().copied()
    }

    fn evict_if_unused(&self) {
        if let Some(store) = self.store.get()
            && !self.was_read.swap(false, Relaxed)
        {
            let mut content = self.content.write();
            let (page, size) = (content.page.take(), std::mem::take(&mut content.size));
            drop(content);
            store.cache.size.fetch_sub(size, Relaxed);
            drop(page);
        }
    }

    fn encode_cached_page(&self) -> Option<Bytes> {
        // The manifest of a page is that page's record.
        Some(
            Export::new(self.get_cached_page()?)
                .ok()?
                .get_manifest()
                .0
                .clone(),
        )
    }
}

pub(crate) struct Link<K, V>(Arc<Slot<K, V>>);

impl<K, V> Clone for Link<K, V> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<K: PageData, V: PageData> Link<K, V> {
    /// Bytes of a slot, with its reference counts and its entries in the cache's ring.
    pub const MEMORY_SIZE: usize = 2 * size_of::<Slot<K, V>>() + 64;

    fn new(page: Option<Arc<Page<K, V>>>) -> Self {
        Self(Arc::new(Slot {
            content: RwLock::new(Content { page, size: 0 }),
            was_read: AtomicBool::new(false),
            hash: OnceLock::new(),
            store: OnceLock::new(),
        }))
    }

    pub fn from_page(page: Page<K, V>) -> Self {
        Self::new(Some(Arc::new(page)))
    }

    /// The caller registers [`Self::downgrade`] in the cache.
    pub fn from_hash(hash: PageHash, store: Arc<PageStore>) -> Self {
        let link = Self::new(None);
        link.set_hash(hash);
        let _ = link.0.store.set(store);
        link
    }

    pub fn downgrade(&self) -> Weak<dyn CacheSlot> {
        Arc::<Slot<K, V>>::downgrade(&self.0)
    }

    pub fn get_hash(&self) -> Option<PageHash> {
        self.0.get_hash()
    }

    pub fn set_hash(&self, hash: PageHash) {
        let _ = self.0.hash.set(hash);
    }

    pub fn get_store(&self) -> Option<&Arc<PageStore>> {
        self.0.store.get()
    }

    /// Lets the cache of `store`, which has the page, evict it. It takes `size` bytes.
    pub fn attach_store(&self, store: &Arc<PageStore>, size: usize) {
        store.cache.reserve_memory(size);
        let mut content = self.0.content.write();
        if self.0.store.set(store.clone()).is_err() {
            store.cache.size.fetch_sub(size, Relaxed);
            return;
        }
        content.size = size;
        drop(content);
        store.cache.register_slots([self.downgrade()]);
    }

    pub fn get_address(&self) -> usize {
        Arc::as_ptr(&self.0).addr()
    }

    pub fn get_cached_page(&self) -> Option<Arc<Page<K, V>>> {
        self.0.get_cached_page()
    }

    /// Unwinds if the page is unavailable.
    #[inline]
    pub fn get_page(&self) -> Arc<Page<K, V>> {
        let page = self.get_cached_page().unwrap_or_else(|| self.load_page());
        record_page(|| self.get_hash(), &page);
        page
    }

    #[cold]
    fn load_page(&self) -> Arc<Page<K, V>> {
        (self.get_hash().and_then(find_held_page))
            .unwrap_or_else(|| load_or_unwind(|| self.0.load_page()))
    }

    /// Copies the page unless this is the only link to it and it has no hash.
    pub fn make_mut(&mut self) -> &mut Page<K, V> {
        if self.get_hash().is_some() || Arc::strong_count(&self.0) > 1 {
            *self = Self::new(Some(self.get_page()));
        }
        let slot = Arc::get_mut(&mut self.0).expect("a slot without a hash is in no cache");
        let page = slot.content.get_mut().page.as_mut();
        Arc::make_mut(page.expect("only a stored page is evicted"))
    }

    /// Can err only toward `false`.
    pub fn has_same_page(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
            || (self.get_hash()).is_some_and(|hash| other.get_hash() == Some(hash))
    }
}
