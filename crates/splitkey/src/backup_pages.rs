//! The page stores of a backup. Each run adds only the pages that have changed (journal/backup.md).

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::{self, File},
    io::{self, Write},
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use anyhow::{Result, ensure};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use splitkey_catalog::{
    CatalogState,
    state::{FormatVersion, StoredState},
};
use splitkey_pages::{PageStore, SavedManifest, format_store_name, list_stores};
use splitkey_store::create_private_directory;

use crate::{
    backup_access::{SharedAccess, check_read_permission},
    files::{PUBLIC_MODE, copy_access},
};

const CACHE_SIZE: usize = 128 << 20;
/// SQLite opens no database whose path has more bytes than 512, less a suffix of its own.
const MAX_STORE_PATH_LENGTH: usize = 504 - "/pages.sqlite".len();

/// Returns what takes the place of a whole snapshot's format version, from catalog format 7.
pub fn get_manifest_tag(version: FormatVersion) -> Vec<u8> {
    format!("manifes{version}").into()
}

/// What a catalog file has instead of the pages.
#[derive(Serialize, Deserialize)]
struct SavedPages {
    store_number: u64,
    manifest: SavedManifest,
}

pub struct BackupPages {
    directory: PathBuf,
    access: SharedAccess,
    stores: Mutex<BTreeMap<u64, Arc<PageStore>>>,
    /// The store that takes new pages.
    current_number: AtomicU64,
}

/// Gives each file in `directory` an inode of its own. SQLite writes in place, which would damage a snapshot
/// made of hard links.
fn unshare_files(directory: &Path) -> io::Result<()> {
    let temporary_path = directory.join("copy.tmp");
    for entry in fs::read_dir(directory)?.collect::<io::Result<Vec<_>>>()? {
        if entry.path() != temporary_path && entry.metadata()?.nlink() > 1 {
            let _ = fs::remove_file(&temporary_path);
            fs::copy(entry.path(), &temporary_path)?;
            let copy = File::open(&temporary_path)?;
            copy_access(&copy, &entry.metadata()?, PUBLIC_MODE);
            copy.sync_all()?;
            fs::rename(&temporary_path, entry.path())?;
        }
    }
    File::open(directory)?.sync_all()
}

/// Fails with the cause if the store at `path` cannot be opened although it may be intact.
fn check_store_access(path: &Path) -> Result<()> {
    let length = fs::canonicalize(path).map_or(0, |path| path.as_os_str().len());
    ensure!(
        length <= MAX_STORE_PATH_LENGTH,
        "{path:?} has an absolute path of {length} bytes, and the limit is {MAX_STORE_PATH_LENGTH}; \
         move or mount the backup at a shorter path"
    );
    check_read_permission(path)?;
    let mut entries = fs::read_dir(path).into_iter().flatten().flatten();
    entries.try_for_each(|entry| check_read_permission(&entry.path()))
}

impl BackupPages {
    pub fn new(directory: &Path, access: SharedAccess) -> Result<Self> {
        let stores = list_stores(directory)?;
        (stores.iter()).try_for_each(|(_, path)| check_store_access(path))?;
        let numbers = stores.into_iter().map(|store| store.0);
        Ok(Self {
            directory: directory.into(),
            access,
            stores: Mutex::default(),
            current_number: numbers.max().unwrap_or(1).into(),
        })
    }

    /// Must precede the first read if the backup is to be changed.
    pub fn prepare_writes(&self) -> io::Result<()> {
        let path = self.get_current_path();
        match path.try_exists()? {
            true => unshare_files(&path),
            false => Ok(()),
        }
    }

    /// Makes the next download complete, because the stored pages may be damaged.
    pub fn start_empty_store(&self) {
        self.current_number.fetch_add(1, Relaxed);
    }

    /// Deletes the store of [`Self::start_empty_store`], which no catalog may name yet.
    pub fn remove_current_store(&self) -> io::Result<()> {
        fs::remove_dir_all(self.get_current_path())
    }

    fn get_current_path(&self) -> PathBuf {
        (self.directory).join(format_store_name(self.get_current_number()))
    }

    fn get_current_number(&self) -> u64 {
        self.current_number.load(Relaxed)
    }

    fn get_store(&self, number: u64) -> Arc<PageStore> {
        let path = self.directory.join(format_store_name(number));
        (self.stores.lock().entry(number))
            .or_insert_with(|| PageStore::open(path, CACHE_SIZE))
            .clone()
    }

    pub fn get_current_store(&self) -> Result<Arc<PageStore>> {
        let path = self.get_current_path();
        if !path.try_exists()? {
            create_private_directory(&path)?;
            self.access.apply_to(&path)?;
            check_store_access(&path)?;
        }
        Ok(self.get_store(self.get_current_number()))
    }

    /// Makes the pages of `stored` durable, and writes what [`Self::read_state`] needs.
    pub fn write_state(&self, stored: &StoredState, mut output: impl Write) -> Result<()> {
        let saved = SavedPages {
            store_number: self.get_current_number(),
            manifest: self.get_current_store()?.save_value(stored)?.manifest,
        };
        // SQLite creates its files with this process's group and umask.
        for entry in fs::read_dir(self.get_current_path())? {
            self.access.apply_to(&entry?.path())?;
        }
        Ok(output.write_all(&postcard::to_vec(&saved)?)?)
    }

    /// Returns the state and the number of its store, and advances `input` past it, even if the store is damaged.
    pub fn read_state(&self, input: &mut &[u8]) -> io::Result<(CatalogState, u64)> {
        let saved: SavedPages;
        (saved, *input) = postcard::take_from_bytes(input).map_err(io::Error::other)?;
        let store = self.get_store(saved.store_number);
        let state = CatalogState::from_stored_state(store.load_value(&saved.manifest)?)?;
        Ok((state, saved.store_number))
    }

    /// Deletes the stores other than the current one and `used_numbers`, and the pages of the current one
    /// that no state in this process has. Every catalog of the backup must be loaded.
    pub fn remove_unused_pages(&self, used_numbers: &BTreeSet<u64>) -> io::Result<()> {
        for (number, path) in list_stores(&self.directory)? {
            if number != self.get_current_number() && !used_numbers.contains(&number) {
                fs::remove_dir_all(path)?;
            }
        }
        let store = self.get_store(self.get_current_number());
        match store.is_collection_due() {
            true => store.collect_garbage().map(drop),
            false => Ok(()),
        }
    }
}
