//! The page stores in the catalog directory. The snapshot file names the one that has its pages.

use std::{
    io,
    path::{Path, PathBuf},
    sync::{Arc, Weak},
};

use parking_lot::Mutex;
use serde::Serialize;
use splitkey_pages::{PageStore, PinnedManifest, format_store_name, list_stores};

use super::directory::{KEPT_COPY_EXTENSIONS, SNAPSHOT_FILE};

#[derive(Clone)]
pub struct NumberedStore {
    pub number: u64,
    pub store: Arc<PageStore>,
}

struct Stores {
    current: NumberedStore,
    /// States may still read from them.
    earlier: Vec<Weak<PageStore>>,
    /// Set from the replacement of a damaged store until a snapshot is in the new one.
    is_replacing: bool,
}

pub struct PageStores {
    directory: PathBuf,
    pub cache_size: usize,
    stores: Mutex<Stores>,
}

fn open_store(directory: &Path, number: u64, cache_size: usize) -> NumberedStore {
    let store = PageStore::open(directory.join(format_store_name(number)), cache_size);
    NumberedStore { number, store }
}

impl PageStores {
    pub(super) fn new(directory: &Path, cache_size: usize) -> Self {
        let stores = Stores {
            current: open_store(directory, 1, cache_size),
            earlier: Vec::new(),
            is_replacing: false,
        };
        Self {
            directory: directory.to_owned(),
            cache_size,
            stores: Mutex::new(stores),
        }
    }

    pub fn get_current(&self) -> NumberedStore {
        self.stores.lock().current.clone()
    }

    /// Returns the stores that this process still uses, the current one first.
    pub fn list_open(&self) -> Vec<Arc<PageStore>> {
        let stores = self.stores.lock();
        let earlier = stores.earlier.iter().filter_map(Weak::upgrade);
        [stores.current.store.clone()]
            .into_iter()
            .chain(earlier)
            .collect()
    }

    pub(super) fn select_store(&self, number: u64) -> Arc<PageStore> {
        let (selected, mut stores) = (
            open_store(&self.directory, number, self.cache_size),
            self.stores.lock(),
        );
        let previous = std::mem::replace(&mut stores.current, selected.clone());
        stores.earlier.retain(|store| store.strong_count() > 0);
        stores.earlier.push(Arc::downgrade(&previous.store));
        // Closing a database waits for the disk.
        drop(stores);
        // Each has an index of its own, so only one may write.
        if previous.number == number {
            previous.store.close();
        }
        selected.store
    }

    fn find_last_number(&self) -> u64 {
        let numbers = list_stores(&self.directory).unwrap_or_default().into_iter();
        (numbers.map(|(number, _)| number)).fold(self.get_current().number, u64::max)
    }

    fn has_kept_snapshot(&self) -> bool {
        let path = self.directory.join(SNAPSHOT_FILE);
        (KEPT_COPY_EXTENSIONS.iter()).any(|extension| path.with_extension(extension).exists())
    }

    /// For a state that has no pages. The last store is reused, so that a restart does not repeat a
    /// transfer, unless a kept snapshot may need it. Blocks.
    pub(super) fn select_unused_store(&self) {
        self.select_store(self.find_last_number() + u64::from(self.has_kept_snapshot()));
    }

    /// Starts an empty store. Blocks.
    pub(super) fn select_new_store(&self) {
        self.select_store(self.find_last_number() + 1);
    }

    /// Starts an empty store, which the next snapshot or a peer fills. Does nothing while an earlier
    /// replacement is unfinished, because a failing disk would fill up with stores. Blocks.
    pub fn replace_damaged_store(&self) {
        if !std::mem::replace(&mut self.stores.lock().is_replacing, true) {
            let number = self.find_last_number() + 1;
            tracing::error!(
                "the catalog's page store is damaged; moving to {}",
                format_store_name(number)
            );
            let damaged = self.get_current().store;
            damaged.set_replacement(self.select_store(number));
        }
    }

    /// Like [`PageStore::save_value`], and replaces `store` if that finds it damaged. Blocks.
    pub fn save_value(
        &self,
        store: &Arc<PageStore>,
        value: &impl Serialize,
    ) -> io::Result<PinnedManifest> {
        store.save_value(value).inspect_err(|error| {
            if error.kind() == io::ErrorKind::InvalidData
                && Arc::ptr_eq(store, &self.get_current().store)
            {
                self.replace_damaged_store();
            }
        })
    }

    pub fn is_replacing(&self) -> bool {
        self.stores.lock().is_replacing
    }

    /// Follows a durable snapshot in store `number`. Blocks.
    pub(super) fn remove_earlier_stores(&self, number: u64) -> io::Result<()> {
        if number != self.get_current().number {
            return Ok(());
        }
        self.stores.lock().is_replacing = false;
        for (other_number, path) in list_stores(&self.directory)? {
            if other_number < number && !self.has_kept_snapshot() {
                PageStore::remove_unless_open(&path)?;
            }
        }
        Ok(())
    }
}
