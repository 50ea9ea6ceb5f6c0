//! The SQLite table from a page's hash to its record.
//!
//! With a write-ahead log, a failed or slow write never affects a reader. The process that a restart in place
//! has replaced keeps reading with an index of its own, so meanwhile the log only grows
//! (journal/catalog-on-disk.md).

use std::{
    fs::{self, File},
    io,
    os::unix::fs::{FileExt, MetadataExt},
    path::PathBuf,
    sync::{
        Arc, OnceLock, Weak,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::{Duration, SystemTime},
};

use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};
use percent_encoding::{NON_ALPHANUMERIC, percent_encode};
use rusqlite::{Connection, ErrorCode, OpenFlags, OptionalExtension, config::DbConfig};
use rustix::fs::{Access, access};

use crate::{
    PageHash,
    log_index::{IndexedConnection, LogIndex},
    record::describe_invalid_data,
};

const FILE_NAME: &str = "pages.sqlite";
const LOG_FILE_NAME: &str = "pages.sqlite-wal";
/// Where release 0.5.0 and other programs keep the log's index.
const INDEX_FILE_NAME: &str = "pages.sqlite-shm";
/// Both copies of that index's header.
const INDEX_HEADER_LENGTH: usize = 96;
/// The length of the log, in SQLite's pages, at which a commit moves it into the database.
const CHECKPOINT_PAGE_COUNT: u32 = 1000;
/// Bounds the concurrent reads. Each connection takes two descriptors.
const READER_COUNT: usize = 16;
/// A low estimate.
const ROWS_PER_INNER_NODE: i64 = 512;
const BUSY_TIMEOUT: Duration = Duration::from_secs(2);

/// `id` follows the order of insertion, so a parent's exceeds those of its children.
const SCHEMA: &str = "
    PRAGMA page_size = 8192;
    PRAGMA journal_mode = WAL;
    PRAGMA synchronous = FULL;
    PRAGMA journal_size_limit = 4194304;
    PRAGMA cache_size = -65536;
    BEGIN;
    CREATE TABLE IF NOT EXISTS pages (id INTEGER PRIMARY KEY, hash BLOB NOT NULL UNIQUE, record BLOB NOT NULL);
    CREATE TABLE IF NOT EXISTS counts AS SELECT 0 AS commits, 0 AS pages, 0 AS bytes, 0 AS live_pages;
    COMMIT;";

#[derive(Clone, Copy, Default)]
pub(crate) struct Counts {
    pub commit_count: u64,
    pub page_count: u64,
    pub byte_count: u64,
    /// `page_count` after the last collection.
    pub live_page_count: u64,
}

/// A row of the table, without its record.
#[derive(Clone, Copy)]
pub(crate) struct Row {
    pub id: i64,
    pub hash: PageHash,
}

#[derive(Default)]
pub(crate) struct Writer {
    connection: Option<IndexedConnection>,
    is_closed: bool,
    /// The log's length and time of modification when the index last matched it.
    log_version: Option<(u64, SystemTime)>,
}

/// The directory is created by the first write.
pub(crate) struct Database {
    directory: PathBuf,
    /// Holds a shared lock for as long as this process may read.
    directory_handle: OnceLock<File>,
    readers: [Mutex<Option<IndexedConnection>>; READER_COUNT],
    /// Spreads the threads that find no idle reader.
    wait_count: AtomicUsize,
    /// Ends with the last connection. The next one reads the log again.
    log_index: Mutex<Weak<LogIndex>>,
    /// Of the file that has this store's pages.
    inode: OnceLock<u64>,
    writer: Mutex<Writer>,
    pub counts: Mutex<Counts>,
}

/// Damage gives `InvalidData`.
fn convert_error(error: rusqlite::Error) -> io::Error {
    let kind = match error.sqlite_error_code() {
        Some(ErrorCode::DiskFull) => io::ErrorKind::StorageFull,
        Some(ErrorCode::DatabaseCorrupt | ErrorCode::NotADatabase | ErrorCode::Unknown) | None => {
            io::ErrorKind::InvalidData
        }
        Some(ErrorCode::ConstraintViolation) => io::ErrorKind::InvalidData,
        Some(_) => io::ErrorKind::Other,
    };
    io::Error::new(kind, error)
}

fn read_counts(connection: &Connection) -> rusqlite::Result<Counts> {
    let query = "SELECT pages, bytes, live_pages, commits FROM counts";
    connection.query_row(query, [], |row| {
        let get_count = |index| row.get(index).map(|count: i64| count.max(0) as u64);
        Ok(Counts {
            commit_count: get_count(3)?,
            page_count: get_count(0)?,
            byte_count: get_count(1)?,
            live_page_count: get_count(2)?,
        })
    })
}

/// Fails if the database has fewer than `min_commit_count` commits, as after the loss of its log.
fn commit_changes(
    connection: &Connection,
    checkpoint_page_count: u32,
    min_commit_count: u64,
    write: impl FnOnce(&Connection) -> rusqlite::Result<[i64; 2]>,
) -> io::Result<Counts> {
    let prepare_transaction = || {
        connection.pragma_update(None, "wal_autocheckpoint", checkpoint_page_count)?;
        let transaction = connection.unchecked_transaction()?;
        let update =
            "UPDATE counts SET commits = commits + 1, pages = pages + ?, bytes = bytes + ?";
        transaction.execute(update, write(&transaction)?)?;
        Ok((read_counts(&transaction)?, transaction))
    };
    let (counts, transaction) = prepare_transaction().map_err(convert_error)?;
    if counts.commit_count <= min_commit_count {
        return Err(describe_invalid_data(format_args!(
            "{FILE_NAME} has lost some of its {min_commit_count} commits"
        )));
    }
    transaction.commit().map_err(convert_error)?;
    Ok(counts)
}

impl Database {
    pub fn new(directory: PathBuf) -> Self {
        Self {
            directory,
            directory_handle: OnceLock::new(),
            readers: Default::default(),
            wait_count: AtomicUsize::new(0),
            log_index: Mutex::default(),
            inode: OnceLock::new(),
            writer: Mutex::default(),
            counts: Mutex::default(),
        }
    }

    fn lock_directory(&self) -> io::Result<&File> {
        if let Some(handle) = self.directory_handle.get() {
            return Ok(handle);
        }
        let handle = File::open(&self.directory)?;
        handle.lock_shared()?;
        Ok(self.directory_handle.get_or_init(|| handle))
    }

    /// Tells whether another process may read pages that this one does not know.
    pub fn has_other_reader(&self) -> io::Result<bool> {
        let handle = self.lock_directory()?;
        let is_shared = handle.try_lock().is_err();
        // A failed conversion also releases the shared lock.
        handle.lock_shared()?;
        Ok(is_shared)
    }

    /// Fails if the file has been deleted or replaced since the first call. A connection keeps writing to
    /// such a file, and a new file lacks the pages that a save takes to be stored.
    fn check_file_identity(&self) -> io::Result<()> {
        let inode = match fs::metadata(self.directory.join(FILE_NAME)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => None,
            result => Some(result?.ino()),
        };
        match (inode, self.inode.get()) {
            (None, None) => Ok(()),
            (Some(inode), _) if *self.inode.get_or_init(|| inode) == inode => Ok(()),
            _ => Err(describe_invalid_data(format_args!(
                "{FILE_NAME} has been deleted or replaced"
            ))),
        }
    }

    /// `parameters` is the query of a SQLite URI.
    fn open_connection(&self, flags: OpenFlags, parameters: &str) -> io::Result<IndexedConnection> {
        self.lock_directory()?;
        let index = {
            let mut shared_index = self.log_index.lock();
            let index = shared_index.upgrade().unwrap_or_default();
            *shared_index = Arc::downgrade(&index);
            index
        };
        let flags = flags | OpenFlags::SQLITE_OPEN_NO_MUTEX | OpenFlags::SQLITE_OPEN_URI;
        let path = self.directory.join(FILE_NAME);
        let path = percent_encode(path.as_os_str().as_encoded_bytes(), NON_ALPHANUMERIC);
        let open = || {
            let connection =
                Connection::open_with_flags(format!("file:{path}?{parameters}"), flags)?;
            let connection = IndexedConnection::new(connection, index);
            // The log stays, so that opening the database creates no file.
            connection.set_db_config(DbConfig::SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, true)?;
            connection.busy_timeout(BUSY_TIMEOUT)?;
            // Opens the log.
            connection.query_row("PRAGMA schema_version", [], |_| Ok(()))?;
            Ok(connection)
        };
        open().map_err(convert_error)
    }

    fn open_reader(&self) -> io::Result<IndexedConnection> {
        // Without a log, and the right to create one, SQLite opens a database only as immutable.
        let is_immutable = matches!(self.directory.join(LOG_FILE_NAME).try_exists(), Ok(false))
            && access(&self.directory, Access::WRITE_OK).is_err();
        let parameters = if is_immutable { "immutable=1" } else { "" };
        self.open_connection(OpenFlags::SQLITE_OPEN_READ_ONLY, parameters)
    }

    fn read_log_version(&self) -> Option<(u64, SystemTime)> {
        let metadata = fs::metadata(self.directory.join(LOG_FILE_NAME)).ok()?;
        Some((metadata.len(), metadata.modified().ok()?))
    }

    /// Closes all connections, and with them the index, if another process has written to the log.
    fn discard_outdated_index(&self, writer: &mut Writer) {
        let Some(version) = self.read_log_version() else {
            return;
        };
        if writer.log_version.replace(version) != Some(version) {
            let _readers = self.close_readers();
            writer.connection = None;
        }
    }

    /// Returns `None` if the database has not been created.
    fn acquire_reader(&self) -> io::Result<Option<MutexGuard<'_, Option<IndexedConnection>>>> {
        // A replaced process needs none of its successor's pages.
        if let Some(mut writer) = self.writer.try_lock().filter(|writer| !writer.is_closed) {
            self.discard_outdated_index(&mut writer);
        }
        let idle_reader = self.readers.iter().find_map(Mutex::try_lock);
        let mut reader = idle_reader.unwrap_or_else(|| {
            let index = self.wait_count.fetch_add(1, Relaxed);
            self.readers[index % READER_COUNT].lock()
        });
        if reader.is_none() {
            if !self.directory.join(FILE_NAME).try_exists()? {
                return Ok(None);
            }
            match self.open_reader() {
                Ok(connection) => *reader = Some(connection),
                // A process that has run out of descriptors reads through the connections that it has.
                Err(error) => {
                    drop(reader);
                    let mut readers = self.readers.iter().map(Mutex::lock);
                    return readers
                        .find(|reader| reader.is_some())
                        .map(Some)
                        .ok_or(error);
                }
            }
        }
        Ok(Some(reader))
    }

    /// Returns the default if the database has not been created.
    fn run_query<T: Default>(
        &self,
        query: impl FnOnce(&Connection) -> rusqlite::Result<T>,
    ) -> io::Result<T> {
        let Some(mut reader) = self.acquire_reader()? else {
            return Ok(T::default());
        };
        let connection = reader.as_ref().expect("an acquired reader is open");
        query(connection).map_err(|error| {
            // The connection's cache could keep what a faulty read has returned.
            *reader = None;
            convert_error(error)
        })
    }

    pub fn load_counts(&self) -> io::Result<()> {
        self.check_file_identity()?;
        let counts = self.run_query(read_counts)?;
        *self.counts.lock() = counts;
        Ok(())
    }

    /// The caller verifies the record.
    pub fn read_record(&self, hash: PageHash) -> io::Result<Option<Bytes>> {
        let query = |connection: &Connection| {
            let mut query = connection.prepare_cached("SELECT record FROM pages WHERE hash = ?")?;
            let record = query.query_row([hash.0], |row| row.get::<_, Vec<u8>>(0));
            Ok(record.optional()?.map(Bytes::from))
        };
        let result = self.run_query(query);
        // A successor of release 0.5.0 makes checkpoints under this process's index.
        if !matches!(result, Ok(Some(_)))
            && self
                .writer
                .try_lock()
                .is_some_and(|writer| writer.is_closed)
        {
            drop(self.close_readers());
            return self.run_query(query);
        }
        result
    }

    /// No reader opens a connection while the result exists.
    fn close_readers(&self) -> Vec<MutexGuard<'_, Option<IndexedConnection>>> {
        let mut readers = Vec::from_iter(self.readers.iter().map(Mutex::lock));
        readers.iter_mut().for_each(|reader| **reader = None);
        readers
    }

    /// Makes the next reads go to the file again.
    pub fn clear_read_caches(&self) {
        for mut reader in self.readers.iter().filter_map(Mutex::try_lock) {
            *reader = None;
        }
    }

    pub fn contains_page(&self, hash: PageHash) -> io::Result<bool> {
        self.run_query(|connection| {
            (connection.prepare_cached("SELECT 1 FROM pages WHERE hash = ?")?).exists([hash.0])
        })
    }

    /// Reads the inner nodes of the table, and with them one leaf for about each `ROWS_PER_INNER_NODE` rows.
    /// Ends with the first error of `check_cancellation`.
    pub fn preload_inner_nodes(
        &self,
        check_cancellation: impl Fn() -> io::Result<()>,
    ) -> io::Result<()> {
        let mut last_id = Some(i64::MIN);
        while let Some(id) = last_id {
            check_cancellation()?;
            last_id = self.run_query(|connection| {
                let query = "SELECT id FROM pages WHERE id > ? ORDER BY id LIMIT 1";
                let start = id.saturating_add(ROWS_PER_INNER_NODE);
                (connection
                    .prepare_cached(query)?
                    .query_row([start], |row| row.get(0)))
                .optional()
            })?;
        }
        Ok(())
    }

    /// Returns the first `max_count` rows in the order of their hashes. Reads only the index.
    pub fn list_rows(&self, after: Option<PageHash>, max_count: u32) -> io::Result<Vec<Row>> {
        self.run_query(|connection| {
            let query = "SELECT id, hash FROM pages WHERE hash > ? ORDER BY hash LIMIT ?";
            let after = after.as_ref().map_or(&[][..], |hash| &hash.0);
            let mut query = connection.prepare_cached(query)?;
            let rows = query.query_map((after, max_count), |row| {
                let (id, hash) = (row.get(0)?, PageHash(row.get(1)?));
                Ok(Row { id, hash })
            })?;
            rows.collect()
        })
    }

    pub fn lock_writer(&self) -> MutexGuard<'_, Writer> {
        self.writer.lock()
    }

    /// Waits for a running write, and refuses all later ones.
    pub fn close_writer(&self) {
        let mut writer = self.writer.lock();
        (writer.connection, writer.is_closed) = (None, true);
    }

    /// Makes a process of release 0.5.0 read the log again. Otherwise it would miss this process's commits
    /// if it became the writer, as after a failed restart in place.
    fn invalidate_index_file(&self) -> io::Result<()> {
        match File::options()
            .write(true)
            .open(self.directory.join(INDEX_FILE_NAME))
        {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            file => file?.write_all_at(&[0; INDEX_HEADER_LENGTH], 0),
        }
    }

    fn open_writer(&self) -> io::Result<IndexedConnection> {
        self.check_file_identity()?;
        fs::create_dir_all(&self.directory)?;
        let handle = self.lock_directory()?;
        let flags = OpenFlags::SQLITE_OPEN_READ_WRITE | OpenFlags::SQLITE_OPEN_CREATE;
        let connection = self.open_connection(flags, "")?;
        connection.execute_batch(SCHEMA).map_err(convert_error)?;
        handle.sync_all()?;
        File::open(self.directory.join(".."))?.sync_all()?;
        Ok(connection)
    }

    /// Commits the changes of `write`, which returns by how many pages and bytes the table has grown.
    /// Each commit syncs the log, so it also covers what a crashed process has left unsynced.
    fn run_transaction(
        &self,
        writer: &mut Writer,
        write: impl FnOnce(&Connection) -> rusqlite::Result<[i64; 2]>,
    ) -> io::Result<()> {
        if writer.is_closed {
            return Err(io::Error::other("the page store is closed"));
        }
        self.discard_outdated_index(writer);
        let commit = || {
            let connection = (writer.connection.take()).map_or_else(|| self.open_writer(), Ok)?;
            // A checkpoint would change the files under the other process's index.
            let has_other_reader = self.has_other_reader()?;
            let checkpoint_page_count = match has_other_reader {
                true => 0,
                false => CHECKPOINT_PAGE_COUNT,
            };
            let min_commit_count = self.counts.lock().commit_count;
            let counts =
                commit_changes(&connection, checkpoint_page_count, min_commit_count, write)?;
            if has_other_reader {
                self.invalidate_index_file()?;
            }
            self.check_file_identity()?;
            (*self.counts.lock(), writer.connection) = (counts, Some(connection));
            Ok(())
        };
        let result = { commit }();
        writer.log_version = self.read_log_version();
        result
    }

    /// Also replaces damaged copies of the records.
    pub fn write_records(
        &self,
        writer: &mut Writer,
        records: &[(PageHash, Bytes)],
    ) -> io::Result<()> {
        self.run_transaction(writer, |connection| {
            let insertion = "INSERT OR IGNORE INTO pages (hash, record) VALUES (?, ?)";
            let replacement = "UPDATE pages SET record = ?2 WHERE hash = ?1 AND record != ?2";
            let (mut insertion, mut replacement) = (
                connection.prepare_cached(insertion)?,
                connection.prepare_cached(replacement)?,
            );
            let (mut page_count, mut byte_count) = (0, 0);
            for (hash, record) in records {
                if insertion.execute((hash.0, &record[..]))? == 0 {
                    replacement.execute((hash.0, &record[..]))?;
                } else {
                    (page_count, byte_count) = (page_count + 1, byte_count + record.len() as i64);
                }
            }
            Ok([page_count, byte_count])
        })
    }

    pub fn delete_rows(
        &self,
        writer: &mut Writer,
        rows: impl Iterator<Item = Row>,
    ) -> io::Result<()> {
        self.run_transaction(writer, |connection| {
            let deletion = "DELETE FROM pages WHERE id = ? AND hash = ? RETURNING length(record)";
            let mut deletion = connection.prepare_cached(deletion)?;
            let (mut page_count, mut byte_count) = (0, 0);
            for Row { id, hash } in rows {
                let length = deletion.query_row((id, hash.0), |row| row.get::<_, i64>(0));
                if let Some(length) = length.optional()? {
                    (page_count, byte_count) = (page_count - 1, byte_count - length);
                }
            }
            Ok([page_count, byte_count])
        })
    }

    /// Moves the log into the database, unless another process reads it or a read outlasts `BUSY_TIMEOUT`.
    /// A start then reads no log, and damage to the log loses nothing.
    pub fn empty_log(&self) {
        let mut writer = self.lock_writer();
        self.discard_outdated_index(&mut writer);
        if let Some(connection) = &writer.connection
            && matches!(self.has_other_reader(), Ok(false))
        {
            let _ = connection.query_row("PRAGMA wal_checkpoint(TRUNCATE)", [], |_| Ok(()));
            // The connection's cache would hide damage to the file from the next write.
            let _ = connection.execute_batch("PRAGMA shrink_memory");
            writer.log_version = self.read_log_version();
        }
    }

    /// Like [`Self::empty_log`], also before this process's first write. Returns false while another process
    /// reads the log.
    pub fn empty_inherited_log(&self) -> bool {
        let mut writer = self.lock_writer();
        if matches!(self.has_other_reader(), Ok(true)) {
            return false;
        }
        self.discard_outdated_index(&mut writer);
        if !writer.is_closed && writer.log_version.is_some_and(|(length, _)| length > 0) {
            writer.connection = (writer.connection.take()).or_else(|| self.open_writer().ok());
            drop(writer);
            self.empty_log();
        }
        true
    }

    pub fn record_collection(&self) -> io::Result<()> {
        self.run_transaction(&mut self.lock_writer(), |connection| {
            (connection.execute("UPDATE counts SET live_pages = pages", [])).map(|_| [0, 0])
        })
    }
}
