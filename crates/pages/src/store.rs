//! The pages of one database, with its cache and its write buffer.
//!
//! A page is inserted after its children and deleted before them, so a store that has a page has all its
//! descendants.

use std::{
    collections::BTreeSet,
    fs, io,
    path::{Path, PathBuf},
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use indexmap::IndexMap;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{
    Manifest, PageHash, ReadError,
    cache::Cache,
    catch_read_error,
    collection::Collector,
    database::{Counts, Database},
    encoding::{Encoder, decode_record},
    link::Link,
    record::describe_invalid_data,
};

/// Bytes of records in one transaction.
const MAX_TRANSACTION_LENGTH: usize = 32 << 20;
const MEMORY_STORE_CACHE_SIZE: usize = 256 << 20;
const MAX_UNREADABLE_COUNT: usize = 1024;

/// The records that the database lacks, in the order of their insertion. They are readable, so that a
/// disk that refuses writes stops no reader.
#[derive(Default)]
struct WriteBuffer {
    records: IndexMap<PageHash, Bytes>,
    length: usize,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct StoreStatistics {
    /// Estimated bytes of the pages in the cache.
    pub cached_size: u64,
    /// Bytes of the records in the database and the write buffer, including those not yet collected.
    pub stored_size: u64,
    /// Pages that were read from the database.
    pub read_count: u64,
    pub unreadable_count: u64,
}

/// A manifest whose pages are durable in one store.
#[derive(Clone, Serialize, Deserialize)]
pub struct SavedManifest {
    manifest: Manifest,
    /// A database with fewer commits is an old copy, or has lost its log.
    commit_count: u64,
}

/// Keeps the pages of a manifest from collection.
#[derive(Clone)]
pub struct PinnedManifest {
    pub manifest: SavedManifest,
    pub(crate) roots: Vec<Link<(), ()>>,
}

pub struct PageStore {
    /// Without it, every record stays in `buffer`.
    pub(crate) database: Option<Database>,
    pub(crate) cache: Cache,
    pub(crate) collector: Collector,
    buffer: Mutex<WriteBuffer>,
    /// The pages whose last read has failed.
    pub(crate) unreadable: Mutex<BTreeSet<PageHash>>,
    /// Those that the last repair has found nowhere.
    pub(crate) lost: Mutex<Vec<PageHash>>,
    read_count: AtomicU64,
    pub(crate) last_manifest_length: AtomicUsize,
    /// Is asked for the pages that this store cannot read.
    replacement: OnceLock<Arc<PageStore>>,
}

impl PageStore {
    fn new(database: Option<Database>, cache_size: usize) -> Arc<Self> {
        Arc::new(Self {
            database,
            cache: Cache::new(cache_size),
            collector: Collector::default(),
            buffer: Mutex::default(),
            unreadable: Mutex::default(),
            lost: Mutex::default(),
            read_count: AtomicU64::new(0),
            last_manifest_length: AtomicUsize::new(0),
            replacement: OnceLock::new(),
        })
    }

    /// Does no I/O, and `directory` need not exist. Only one process may write to it at a time.
    pub fn open(directory: PathBuf, cache_size: usize) -> Arc<Self> {
        Self::new(Some(Database::new(directory)), cache_size)
    }

    pub fn create_in_memory() -> Arc<Self> {
        Self::new(None, MEMORY_STORE_CACHE_SIZE)
    }

    /// Deletes the store in `directory` unless some process has used it and still may. Blocks.
    pub fn remove_unless_open(directory: &Path) -> io::Result<()> {
        let handle = fs::File::open(directory)?;
        match handle.try_lock() {
            Ok(()) => fs::remove_dir_all(directory),
            Err(_) => Ok(()),
        }
    }

    /// Ends a collection, and refuses all later writes. Reads continue. Blocks.
    pub fn close(&self) {
        self.stop_collections();
        self.database.as_ref().map(Database::close_writer);
    }

    /// Moves the pages that were saved beside another process from SQLite's log into the database, because
    /// damage to the log loses every later commit. Returns false while such a process runs. Blocks.
    pub fn empty_inherited_log(&self) -> bool {
        (self.database.as_ref()).is_none_or(Database::empty_inherited_log)
    }

    pub fn get_statistics(&self) -> StoreStatistics {
        StoreStatistics {
            cached_size: self.cache.size.load(Relaxed) as u64,
            stored_size: self.get_counts().byte_count + self.buffer.lock().length as u64,
            read_count: self.read_count.load(Relaxed),
            unreadable_count: self.unreadable.lock().len() as u64,
        }
    }

    /// Makes every page of `value` durable, and lets the cache evict the new ones. After an error, the
    /// next call continues. Blocks.
    pub fn save_value(self: &Arc<Self>, value: &impl Serialize) -> io::Result<PinnedManifest> {
        let _guard = self.collector.defer_start();
        self.flush_full_buffer()?;
        let (manifest, _) =
            catch_read_error(|| Encoder::new(self.clone(), None).encode_value(value))??;
        self.flush_buffer(0)?;
        self.database.as_ref().map(Database::empty_log);
        let commit_count = self.get_counts().commit_count;
        self.pin_manifest(SavedManifest {
            manifest,
            commit_count,
        })
    }

    /// This store must have the pages of `manifest`, and no collection may be about to delete them.
    pub fn pin_manifest(self: &Arc<Self>, manifest: SavedManifest) -> io::Result<PinnedManifest> {
        let roots = BTreeSet::from_iter(manifest.manifest.list_roots()?).into_iter();
        let roots = Vec::from_iter(roots.map(|hash| Link::from_hash(hash, self.clone())));
        self.cache.register_slots(roots.iter().map(Link::downgrade));
        Ok(PinnedManifest { manifest, roots })
    }

    /// Tells whether this store has the roots of `saved`, and with them all its pages. Blocks.
    pub fn contains_value(&self, saved: &SavedManifest) -> io::Result<bool> {
        (saved.manifest.list_roots()?.into_iter()).try_fold(true, |has_all, hash| {
            Ok(has_all && self.contains_page(hash)?)
        })
    }

    /// Fails if the database is older than `saved`. Reads no page. Blocks.
    pub fn load_value<T: DeserializeOwned>(
        self: &Arc<Self>,
        saved: &SavedManifest,
    ) -> io::Result<T> {
        let _guard = self.collector.defer_start();
        self.database
            .as_ref()
            .map_or(Ok(()), Database::load_counts)?;
        let (actual, expected) = (self.get_counts().commit_count, saved.commit_count);
        if actual < expected {
            return Err(describe_invalid_data(format_args!(
                "the page store has {actual} commits instead of at least {expected}"
            )));
        }
        self.decode_manifest(&saved.manifest)
    }

    pub(crate) fn decode_manifest<T: DeserializeOwned>(
        self: &Arc<Self>,
        manifest: &Manifest,
    ) -> io::Result<T> {
        Ok(decode_record(&manifest.0, self)?.0)
    }

    pub(crate) fn get_counts(&self) -> Counts {
        let database = self.database.as_ref();
        database.map_or_else(Counts::default, |database| *database.counts.lock())
    }

    pub(crate) fn contains_page(&self, hash: PageHash) -> io::Result<bool> {
        let is_buffered = self.buffer.lock().records.contains_key(&hash);
        match &self.database {
            Some(database) if !is_buffered => database.contains_page(hash),
            _ => Ok(is_buffered),
        }
    }

    /// For a damaged store. A map keeps reading from the store that it was loaded from or first saved to,
    /// so it needs this to reach the intact copies in `replacement`.
    pub fn set_replacement(&self, replacement: Arc<Self>) {
        let _ = self.replacement.set(replacement);
    }

    /// Returns the verified record of `hash`, or `None` if this store and its replacement lack it. Blocks.
    pub(crate) fn find_record(&self, hash: PageHash) -> io::Result<Option<Bytes>> {
        let result = self.find_own_record(hash);
        if !matches!(result, Ok(Some(_)))
            && let Some(replacement) = self.replacement.get()
            && let Ok(Some(record)) = replacement.find_record(hash)
        {
            return Ok(Some(record));
        }
        result
    }

    fn find_own_record(&self, hash: PageHash) -> io::Result<Option<Bytes>> {
        let buffered = self.buffer.lock().records.get(&hash).cloned();
        let Some(database) = self.database.as_ref().filter(|_| buffered.is_none()) else {
            return Ok(buffered);
        };
        self.read_count.fetch_add(1, Relaxed);
        match database.read_record(hash)? {
            Some(record) if PageHash::from_record(&record) != hash => {
                database.clear_read_caches();
                Err(describe_invalid_data("its content has another hash"))
            }
            record => Ok(record),
        }
    }

    /// Like [`Self::find_record`], for a page that this store must have. A failure lists it for repair.
    pub(crate) fn read_record(&self, hash: PageHash) -> Result<Bytes, ReadError> {
        let record = (self.find_record(hash))
            .and_then(|record| record.ok_or_else(|| describe_invalid_data("it is missing")));
        record.map_err(|cause| {
            let (error, mut unreadable) = (ReadError { hash, cause }, self.unreadable.lock());
            if unreadable.len() < MAX_UNREADABLE_COUNT && unreadable.insert(hash) {
                tracing::error!("{error}");
            }
            error
        })
    }

    pub fn has_unreadable_pages(&self) -> bool {
        !self.unreadable.lock().is_empty()
    }

    /// Reads the pages again whose last read has failed, and returns those that still fail. Blocks.
    pub fn recheck_unreadable_pages(&self) -> Vec<PageHash> {
        let mut hashes = Vec::from_iter(self.unreadable.lock().iter().copied());
        hashes.retain(|hash| {
            !(matches!(self.find_record(*hash), Ok(Some(_))) && self.unreadable.lock().remove(hash))
        });
        hashes
    }

    /// Lets [`Export::read_surviving_records`](crate::Export::read_surviving_records) omit these pages, and
    /// no others.
    pub fn set_lost_pages(&self, hashes: Vec<PageHash>) {
        *self.lost.lock() = hashes;
    }

    /// For when no reader needs them any more. The next failed read lists a page again.
    pub fn forget_unreadable_pages(&self) {
        self.unreadable.lock().clear();
    }

    /// Returns, for [`Self::repair_pages`], the records of those of `hashes` whose pages are in memory.
    pub fn encode_cached_pages(&self, hashes: &[PageHash]) -> Vec<Bytes> {
        self.cache.encode_cached_pages(hashes)
    }

    /// Takes those of `records` that replace unreadable pages. They are readable even if the write
    /// fails, unless [`Self::limit_buffer`] does. Blocks.
    pub fn repair_pages(&self, records: impl IntoIterator<Item = Bytes>) -> io::Result<()> {
        self.limit_buffer()?;
        for record in records {
            let hash = PageHash::from_record(&record);
            if self.unreadable.lock().remove(&hash) {
                self.insert_record(hash, record);
            }
        }
        self.flush_buffer(0)
    }

    /// This store must have the record's children.
    pub(crate) fn insert_record(&self, hash: PageHash, record: Bytes) {
        self.collector.protect_page(hash);
        let (length, mut buffer) = (record.len(), self.buffer.lock());
        if buffer.records.insert(hash, record).is_none() {
            buffer.length += length;
        }
    }

    pub(crate) fn flush_full_buffer(&self) -> io::Result<()> {
        if self.buffer.lock().length < MAX_TRANSACTION_LENGTH {
            return Ok(());
        }
        self.flush_buffer(MAX_TRANSACTION_LENGTH - 1)
    }

    /// Like [`Self::flush_full_buffer`], but fails only once the write buffer also exceeds the cache's capacity.
    pub(crate) fn limit_buffer(&self) -> io::Result<()> {
        match self.flush_full_buffer() {
            Err(_) if self.buffer.lock().length <= self.cache.capacity => Ok(()),
            result => result,
        }
    }

    /// Commits at least once, and until at most `max_length` bytes are left in the write buffer.
    pub(crate) fn flush_buffer(&self, max_length: usize) -> io::Result<()> {
        let Some(database) = &self.database else {
            return Ok(());
        };
        let mut writer = database.lock_writer();
        loop {
            let (mut records, mut length) = (Vec::new(), 0);
            for (hash, record) in &self.buffer.lock().records {
                records.push((*hash, record.clone()));
                length += record.len();
                if length >= MAX_TRANSACTION_LENGTH {
                    break;
                }
            }
            database.write_records(&mut writer, &records)?;
            let mut buffer = self.buffer.lock();
            buffer.records.drain(..records.len());
            buffer.length -= length;
            if buffer.length <= max_length {
                return Ok(());
            }
        }
    }
}
