//! Hands the pages that one thread has read to another that repeats the work, whatever the cache evicts in
//! between.

use std::{
    any::Any,
    cell::{Cell, RefCell},
    sync::Arc,
};

use rustc_hash::FxHashMap;

use crate::PageHash;

/// Bounds the memory outside the cache. Further pages are left to the cache.
const MAX_PAGE_COUNT: usize = 256;

#[derive(Default)]
pub struct HeldPages(FxHashMap<PageHash, Arc<dyn Any + Send + Sync>>);

thread_local! {
    static HELD: RefCell<HeldPages> = RefCell::default();
    static IS_RECORDING: Cell<bool> = const { Cell::new(false) };
}

/// Also runs when a read unwinds.
struct Guard;

impl Drop for Guard {
    fn drop(&mut self) {
        IS_RECORDING.set(false);
        HELD.take();
    }
}

impl HeldPages {
    /// Runs `read`, and returns the stored pages that it has used.
    pub fn record_reads(read: impl FnOnce()) -> Self {
        let _guard = Guard;
        IS_RECORDING.set(true);
        read();
        HELD.take()
    }

    /// Runs `read`, which finds these pages even if they have left the cache.
    pub fn serve_reads<T>(self, read: impl FnOnce() -> T) -> T {
        let _guard = Guard;
        HELD.set(self);
        read()
    }
}

#[inline]
pub(crate) fn record_page<Page: Any + Send + Sync>(
    get_hash: impl FnOnce() -> Option<PageHash>,
    page: &Arc<Page>,
) {
    if IS_RECORDING.get()
        && let Some(hash) = get_hash()
    {
        HELD.with_borrow_mut(|held| {
            if held.0.len() < MAX_PAGE_COUNT {
                held.0.insert(hash, page.clone());
            }
        });
    }
}

pub(crate) fn find_held_page<Page: Any + Send + Sync>(hash: PageHash) -> Option<Arc<Page>> {
    HELD.with_borrow(|held| held.0.get(&hash)?.clone().downcast().ok())
}
