//! The catalog directory: one log file, one snapshot file, and the store with that snapshot's pages.

mod blob_index;
mod directory;
mod frames;
mod log_file;
mod log_store;
mod log_writer;
mod page_stores;
mod pending_entries;
mod restore_directory;
mod snapshot_file;
mod state_machine;
#[cfg(test)]
mod tests;

use std::{
    fs::{self, File},
    io,
    path::Path,
    sync::Arc,
    time::Duration,
};

use anyhow::Context;
use backon::{BlockingRetryable, ConstantBuilder};
use splitkey_pages::list_stores;
use tokio::sync::{Mutex, Semaphore};

pub use self::{
    blob_index::{BlobIndex, ReleasedBlobs, RetainedBlobs},
    log_file::DiskCondition,
    log_store::LogStore,
    pending_entries::Lookahead,
    restore_directory::RestoreDirectory,
    snapshot_file::{SnapshotContent, read_snapshot, write_snapshot},
    state_machine::drop_in_background,
    state_machine::{Applied, MIN_PERIODIC_SAVE_INTERVAL, Progress, StateMachine, StateStore},
};
use self::{
    directory::{DAMAGED_EXTENSION, DIVERGED_EXTENSION, Directory, LOG_FILE, SNAPSHOT_FILE},
    log_file::{LogContent, LogFile, is_read_error},
    page_stores::PageStores,
    state_machine::PageLoadError,
};
use super::{metrics::METRICS, position::SharedPosition, types::get_epoch};
use crate::state::FormatVersion;

const READ_RETRY_INTERVAL: Duration = Duration::from_secs(1);
const MAX_READ_RETRY_COUNT: usize = 4;
const BLOB_INDEX_DIRECTORY: &str = "blob-index";
/// The blob index has a cache of its own, this many times smaller than the catalog's.
const BLOB_INDEX_CACHE_DIVISOR: usize = 8;

/// Repeats `read` while the operating system fails it. Blocks.
fn retry_read<T>(name: &str, read: impl FnMut() -> io::Result<T>) -> io::Result<T> {
    let backoff = ConstantBuilder::new().with_delay(READ_RETRY_INTERVAL);
    read.retry(backoff.with_max_times(MAX_READ_RETRY_COUNT))
        .sleep(std::thread::sleep)
        .when(|error| {
            is_read_error(error)
                || error
                    .get_ref()
                    .is_some_and(|cause| cause.is::<PageLoadError>())
        })
        .notify(|error, _| {
            METRICS.disk_errors.inc();
            tracing::error!("cannot read the catalog's {name}: {error}; retrying")
        })
        .call()
}

pub struct Storage {
    pub log: LogStore,
    pub state: Arc<StateStore>,
    pub blob_index: Arc<BlobIndex>,
    /// Has a permit taken for each byte of the large commands that this leader is committing.
    pub proposed_bytes: Semaphore,
    /// While a page is unreadable, this leader holds it from the preview of a command until that is applied.
    pub preview_lock: Mutex<()>,
    directory: Arc<Directory>,
}

impl Storage {
    /// Returns the first error of a write that is being retried.
    pub async fn wait_for_write_error(&self) -> anyhow::Error {
        anyhow::Error::msg(self.directory.first_write_error.wait().await.clone())
    }

    /// Locks `path` and checks its format version. The storage is empty until [`Self::load`].
    pub fn open(path: &Path, position: SharedPosition, cache_size: usize) -> anyhow::Result<Self> {
        directory::check_format_marker(path)?;
        let handle = File::open(path)?;
        handle
            .try_lock()
            .with_context(|| format!("{} is in use by another origin", path.display()))?;
        // A file that this process may not open must not be taken for damaged and replaced.
        let mut paths = Vec::from([LOG_FILE, SNAPSHOT_FILE].map(|name| path.join(name)));
        for (_, store_path) in list_stores(path)? {
            let entries = fs::read_dir(&store_path);
            for entry in entries.with_context(|| format!("cannot open {}", store_path.display()))? {
                paths.push(entry?.path());
            }
        }
        for path in paths {
            if path.try_exists()? {
                File::options()
                    .read(true)
                    .write(true)
                    .open(&path)
                    .with_context(|| format!("cannot open {}", path.display()))?;
            }
        }
        let directory = Arc::new(Directory {
            path: path.to_owned(),
            handle,
            removal_length: Default::default(),
            first_write_error: Default::default(),
        });
        let log = LogStore::new(position.clone());
        Ok(Self {
            state: Arc::new(StateStore::new(
                directory.clone(),
                PageStores::new(path, cache_size),
                log.clone(),
                position,
            )),
            log,
            blob_index: Arc::new(BlobIndex::new(
                path.join(BLOB_INDEX_DIRECTORY),
                cache_size / BLOB_INDEX_CACHE_DIVISOR,
            )),
            proposed_bytes: Semaphore::new(Semaphore::MAX_PERMITS),
            preview_lock: Mutex::default(),
            directory,
        })
    }

    /// Blocks.
    pub fn load(&self) {
        self.blob_index.load_checkpoint(|| {
            self.load_snapshot_and_log();
            self.state.pages.get_current().store
        });
    }

    /// Reads both files and keeps what is undamaged. Neither is changed before the log is. Blocks.
    fn load_snapshot_and_log(&self) {
        let snapshot_result = retry_read(SNAPSHOT_FILE, || self.state.load_snapshot());
        let repair_request = (snapshot_result.is_err()).then(|| self.state.create_save_request());
        let mut content = LogContent::default();
        let file = retry_read(LOG_FILE, || LogFile::open(&self.directory, &mut content));
        let snapshot_log_id = self.state.get_applied().progress.log_id;
        let is_new = snapshot_log_id.is_none()
            && file
                .as_ref()
                .is_err_and(|error| error.kind() == io::ErrorKind::NotFound);

        let mut errors = Vec::from_iter(snapshot_result.err().map(|error| (SNAPSHOT_FILE, error)));
        let mut file = file
            .map_err(|error| errors.extend((!is_new).then_some((LOG_FILE, error))))
            .ok();
        if content.metadata.purged > snapshot_log_id {
            errors.push((
                LOG_FILE,
                io::Error::other("the snapshot that precedes it is missing"),
            ));
            content.clear();
        }
        for (name, error) in errors {
            METRICS.disk_errors.inc();
            let path = self.directory.path.join(name);
            tracing::error!("{} is damaged: {error}", path.display());
            self.directory.keep_copy(name, DAMAGED_EXTENSION);
            content.metadata.condition = DiskCondition::Damaged;
            file = None;
        }
        if !self.state.has_saved_pages() {
            self.state.pages.select_unused_store();
        }
        if let Some(log_id) = snapshot_log_id.filter(|log_id| !content.contains(log_id)) {
            content.clear();
            content.metadata.purged = Some(log_id);
            file = None;
        }
        // The record with the epoch may be lost.
        if let Some(log_id) = content.get_last_log_id() {
            content.metadata.epoch = content.metadata.epoch.max(get_epoch(&log_id.leader_id));
        }
        (self.log).start_writer(self.directory.clone(), content, file, repair_request);
    }

    /// Returns the highest format that this disk's log has reached, even before it is applied again.
    pub fn get_format_version(&self) -> FormatVersion {
        directory::find_marked_version(&self.directory.path).unwrap_or_default()
    }

    /// Returns the space that the log reserves for removals.
    pub fn get_removal_length(&self) -> u64 {
        *self.directory.removal_length.lock()
    }

    /// Waits for the log's writes and unlocks the directory. Blocks. Nothing may use the storage
    /// afterwards.
    pub fn close(&self) {
        self.log.stop_writer();
        self.blob_index.close();
        self.state
            .pages
            .list_open()
            .iter()
            .for_each(|store| store.close());
        if let Err(error) = self.directory.handle.unlock() {
            tracing::error!("cannot unlock {}: {error}", self.directory.path.display());
        }
    }

    /// Empties the storage and keeps copies of the files. Raft must be stopped.
    pub async fn discard(&self) {
        self.directory.keep_copy(LOG_FILE, DIVERGED_EXTENSION);
        self.directory.keep_copy(SNAPSHOT_FILE, DIVERGED_EXTENSION);
        self.state.pages.select_unused_store();
        self.log.clear().await;
        self.state.clear().await;
    }
}
