//! The catalog directory: one snapshot file and one log file.

mod directory;
mod frames;
mod log_file;
mod log_store;
mod state_machine;
#[cfg(test)]
mod tests;

use std::{fs::File, io, path::Path, sync::Arc};

use anyhow::Context;

use self::directory::{Directory, LOG_FILE, SNAPSHOT_FILE};
pub use self::{
    log_file::DiskCondition,
    log_store::LogStore,
    state_machine::{Applied, Progress, StateMachine, StateStore},
};
use super::{metrics::METRICS, position::SharedPosition};

pub struct Storage {
    pub log: LogStore,
    pub state: Arc<StateStore>,
    directory: Arc<Directory>,
}

impl Storage {
    /// Locks `path` and checks its format version. The storage is empty until [`Self::load`].
    pub fn open(path: &Path, position: SharedPosition) -> anyhow::Result<Self> {
        directory::check_format_marker(path)?;
        let handle = File::open(path)?;
        handle
            .try_lock()
            .with_context(|| format!("{} is in use by another origin", path.display()))?;
        // A file that this process may not open must not be taken for damaged and replaced.
        for path in [LOG_FILE, SNAPSHOT_FILE].map(|name| path.join(name)) {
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
        });
        Ok(Self {
            log: LogStore::new(position.clone()),
            state: Arc::new(StateStore::new(directory.clone(), position)),
            directory,
        })
    }

    /// Reads both files and keeps what is undamaged. Blocks.
    pub fn load(&self) {
        let snapshot_result = self.state.load_snapshot();
        let (mut content, file) = log_file::read_log(&self.directory);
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
            self.directory.keep_copy(name, "damaged");
            content.metadata.condition = DiskCondition::Damaged;
            file = None;
        }
        if let Some(log_id) = snapshot_log_id.filter(|log_id| !content.contains(log_id)) {
            content.clear();
            content.metadata.purged = Some(log_id);
            file = None;
        }
        self.log.start_writer(self.directory.clone(), content, file);
        if snapshot_log_id.is_none() {
            self.directory.remove_snapshot();
        }
    }

    /// Waits for the log's writes and unlocks the directory. Blocks. Nothing may use the storage
    /// afterwards.
    pub fn close(&self) {
        self.log.stop_writer();
        if let Err(error) = self.directory.handle.unlock() {
            tracing::error!("cannot unlock {}: {error}", self.directory.path.display());
        }
    }

    /// Empties the storage and keeps copies of the files. Raft must be stopped.
    pub async fn discard(&self) {
        self.directory.keep_copy(LOG_FILE, "diverged");
        self.directory.keep_copy(SNAPSHOT_FILE, "diverged");
        self.log.clear().await;
        self.state.clear().await;
    }
}
