//! Deletes the pages that nothing in this process can reach.
//!
//! The roots are the slots that exist when a collection starts. Every later slot is a descendant of one of
//! those, or names a page that was inserted since. So a reader needs no pin: holding a map keeps its pages.

use std::{
    cmp::Reverse,
    io,
    sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst},
};

use parking_lot::{Mutex, MutexGuard, RwLock, RwLockReadGuard};
use rustc_hash::FxHashSet;

use crate::{
    PageHash, PageStore,
    database::{Database, Row},
    record::split_record,
};

/// A smaller store is not worth a collection.
const MIN_GARBAGE_PAGE_COUNT: u64 = 4096;
/// Rows in one transaction, so that a checkpoint never waits long.
const BATCH_LENGTH: usize = 2048;

#[derive(Default)]
pub(crate) struct Collector {
    /// Held exclusively during a collection.
    run_lock: RwLock<()>,
    start_lock: RwLock<()>,
    /// The threads that wait for `run_lock`.
    waiting_count: AtomicUsize,
    is_closed: AtomicBool,
    /// During a collection, the prefixes of the hashes that were inserted since its start.
    protected: Mutex<Option<FxHashSet<u128>>>,
}

impl Collector {
    /// For a thread that creates slots for pages that it has found or inserted.
    pub fn defer_start(&self) -> RwLockReadGuard<'_, ()> {
        self.start_lock.read()
    }

    /// Cancels a running collection, and prevents others. For a thread that relies on pages that may be garbage.
    pub fn exclude_collections(&self) -> RwLockReadGuard<'_, ()> {
        self.waiting_count.fetch_add(1, SeqCst);
        let guard = self.run_lock.read();
        self.waiting_count.fetch_sub(1, SeqCst);
        guard
    }

    pub fn protect_page(&self, hash: PageHash) {
        if let Some(protected) = &mut *self.protected.lock() {
            protected.insert(hash.get_prefix());
        }
    }

    fn check_cancellation(&self) -> io::Result<()> {
        match self.waiting_count.load(SeqCst) > 0 || self.is_closed.load(SeqCst) {
            true => Err(io::ErrorKind::Interrupted.into()),
            false => Ok(()),
        }
    }
}

impl PageStore {
    /// Tells whether this store has the page and will keep it. A running collection may be about to delete
    /// it, and a page that cannot be looked up has to be written again.
    pub(crate) fn can_reuse_page(&self, hash: PageHash) -> bool {
        let is_safe = (self.collector.protected.lock().as_ref())
            .is_none_or(|protected| protected.contains(&hash.get_prefix()));
        is_safe && self.contains_page(hash).unwrap_or(false)
    }

    /// Ends a running collection soon, and every later one.
    pub fn stop_collections(&self) {
        self.collector.is_closed.store(true, SeqCst);
    }

    /// Tells whether the database has grown by half since its last collection, which keeps the work of
    /// collections proportional to the pages written.
    pub fn is_collection_due(&self) -> bool {
        let counts = self.get_counts();
        counts.page_count > counts.live_page_count * 3 / 2 + MIN_GARBAGE_PAGE_COUNT
    }

    /// Returns the number of pages that no map in this process has. Fails with `Interrupted` while a
    /// transfer or another process uses the store. Blocks.
    pub fn collect_garbage(&self) -> io::Result<usize> {
        let collector = &self.collector;
        let (Some(database), Some(_guard)) = (&self.database, collector.run_lock.try_write())
        else {
            return Err(io::ErrorKind::Interrupted.into());
        };
        if database.has_other_reader()? {
            return Err(io::ErrorKind::Interrupted.into());
        }
        let roots = {
            let _guard = collector.start_lock.write();
            *collector.protected.lock() = Some(FxHashSet::default());
            self.cache.list_live_hashes()
        };
        // Garbage in the write buffer must not outlive its children.
        let result = (self.flush_buffer(0).and_then(|()| self.mark_pages(roots)))
            .and_then(|marked| self.sweep_pages(database, marked));
        *collector.protected.lock() = None;
        result
    }

    /// Brings the database's indexes, about 2% of its size, into the kernel's cache. A page then costs one
    /// disk read instead of up to three. [`Self::stop_collections`] ends it. Blocks.
    pub fn preload_indexes(&self) -> io::Result<()> {
        let Some(database) = &self.database else {
            return Ok(());
        };
        database.preload_inner_nodes(|| self.collector.check_cancellation())?;
        self.visit_rows(database, |_| {})
    }

    fn visit_rows(&self, database: &Database, mut visit: impl FnMut(Row)) -> io::Result<()> {
        let mut last_hash = None;
        loop {
            self.collector.check_cancellation()?;
            let rows = database.list_rows(last_hash, BATCH_LENGTH as u32)?;
            let Some(last_row) = rows.last() else {
                return Ok(());
            };
            last_hash = Some(last_row.hash);
            rows.into_iter().for_each(&mut visit);
        }
    }

    fn mark_pages(&self, mut pending: Vec<PageHash>) -> io::Result<FxHashSet<u128>> {
        let mut marked = FxHashSet::default();
        while let Some(hash) = pending.pop() {
            if marked.insert(hash.get_prefix()) && hash.has_children() {
                self.collector.check_cancellation()?;
                pending.extend(split_record(&self.read_record(hash)?)?.0);
            }
        }
        Ok(marked)
    }

    fn sweep_pages(&self, database: &Database, marked: FxHashSet<u128>) -> io::Result<usize> {
        let mut garbage = Vec::new();
        self.visit_rows(database, |row| {
            garbage.extend((!marked.contains(&row.hash.get_prefix())).then_some(row))
        })?;
        drop(marked);
        garbage.sort_unstable_by_key(|row| Reverse(row.id));
        for batch in garbage.chunks(BATCH_LENGTH) {
            self.collector.check_cancellation()?;
            // A page that is protected after this check is in the write buffer, and is written again.
            let mut writer = database.lock_writer();
            let mut rows = batch.to_vec();
            if let Some(protected) = &*self.collector.protected.lock() {
                rows.retain(|row| !protected.contains(&row.hash.get_prefix()));
            }
            database.delete_rows(&mut writer, rows.into_iter())?;
            MutexGuard::unlock_fair(writer);
        }
        database.record_collection()?;
        database.empty_log();
        Ok(garbage.len())
    }
}
