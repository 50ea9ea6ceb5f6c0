//! The applied catalog and its snapshots. A snapshot is an immutable version of the state in
//! memory, which other threads encode for the disk or a peer while entries keep being applied.

use std::{
    fs::{self, File},
    io::{self, BufWriter, Read, Write},
    sync::Arc,
};

use futures::{Stream, TryStreamExt};
use openraft::{
    EntryPayload, LogIdOptionExt, RaftSnapshotBuilder, Snapshot, SnapshotMeta,
    alias::{SnapshotMetaOf, SnapshotOf},
    storage::{EntryResponder, RaftStateMachine},
};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::{
    sync::{Mutex as AsyncMutex, OwnedMutexGuard, watch},
    task::spawn_blocking,
};

use super::{
    directory::{Directory, SNAPSHOT_FILE, WRITE_RETRY_INTERVAL},
    frames::{FrameReader, FrameWriter},
    log_store::LogStore,
    log_writer::WriteRequest,
};
use crate::{
    consensus::{
        encoding::{decode_message, encode_message},
        position::SharedPosition,
        types::{Entry, LogHistory, LogId, StoredMembership, Types},
    },
    state::{CatalogState, Outcome},
};

/// A snapshot is taken when the log after the last one exceeds both this length and half of that
/// snapshot's, which keeps the bytes written proportional to the bytes proposed.
const MIN_LOG_LENGTH_PER_SNAPSHOT: u64 = 1 << 20;

/// What the consensus layer derives from the applied entries.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Progress {
    pub log_id: Option<LogId>,
    pub membership: StoredMembership,
    /// One more than the index of the last entry that changed the voters.
    pub voters_version: u64,
    pub history: LogHistory,
}

#[derive(Clone, Default)]
pub struct Applied {
    pub progress: Progress,
    pub catalog: Arc<CatalogState>,
    /// No entry from this index on has changed `catalog`.
    pub unchanged_from_index: u64,
}

impl Applied {
    /// Whether this log has the entry `log_id`, and the catalog is as it was after that entry.
    pub fn is_unchanged_since(&self, log_id: Option<LogId>) -> bool {
        self.progress.history.has_prefix(log_id) && self.unchanged_from_index <= log_id.next_index()
    }

    pub fn from_snapshot(progress: Progress, catalog: Arc<CatalogState>) -> Self {
        Self {
            unchanged_from_index: progress.log_id.next_index(),
            progress,
            catalog,
        }
    }

    fn apply_entry(&mut self, entry: Entry) -> io::Result<Option<Outcome>> {
        let progress = &mut self.progress;
        progress.log_id = Some(entry.log_id);
        progress.history.insert(entry.log_id);
        match entry.payload {
            EntryPayload::Normal(proposal)
                if proposal
                    .voters_version
                    .is_none_or(|version| version == progress.voters_version) =>
            {
                let command = decode_message(&proposal.command)?;
                if !self.catalog.get_read_groups().skips(&command) {
                    self.unchanged_from_index = entry.log_id.index + 1;
                    let catalog = Arc::make_mut(&mut self.catalog);
                    let position = (entry.log_id.leader_id.term, entry.log_id.index);
                    return Ok(Some(catalog.apply_entry(command, position)));
                }
            }
            EntryPayload::Membership(membership) => {
                if membership.get_joint_config() != progress.membership.get_joint_config() {
                    progress.voters_version = entry.log_id.index + 1;
                }
                progress.membership = StoredMembership::new(progress.log_id, membership);
            }
            _ => {}
        }
        Ok(None)
    }

    /// Returns the number of bytes written.
    pub fn write_to(&self, output: impl Write) -> io::Result<u64> {
        let mut frames = FrameWriter { output, offset: 0 };
        frames.write_frame(&encode_message(&self.progress))?;
        let mut buffered = BufWriter::with_capacity(256 << 10, &mut frames);
        self.catalog.write_snapshot(&mut buffered)?;
        buffered.into_inner()?.write_frame(&[])?;
        frames.flush()?;
        Ok(frames.offset)
    }

    pub fn read_from(input: impl Read) -> io::Result<Self> {
        let mut frames = FrameReader::new(input);
        let progress = decode_message(&frames.read_frame()?)?;
        let catalog = Arc::new(CatalogState::read_snapshot(&mut frames)?);
        io::copy(&mut frames, &mut io::sink())?;
        Ok(Self::from_snapshot(progress, catalog))
    }

    pub fn into_snapshot(self: Arc<Self>) -> SnapshotOf<Types, Arc<Self>> {
        let meta = SnapshotMeta {
            last_log_id: self.progress.log_id,
            last_membership: self.progress.membership.clone(),
        };
        Snapshot {
            meta,
            snapshot: self,
        }
    }
}

/// Outlives incarnations, so that a recovery does not load the catalog again.
pub struct StateStore {
    directory: Arc<Directory>,
    position: SharedPosition,
    applied: watch::Sender<Arc<Applied>>,
    catalog: watch::Sender<Arc<CatalogState>>,
    log: LogStore,
    /// The latest snapshot. One that was installed may not be on the disk yet.
    snapshot: Mutex<Arc<Applied>>,
    /// Held during file I/O, so the consensus thread never takes it.
    snapshot_file_lock: Mutex<()>,
    state_machine_lock: Arc<AsyncMutex<()>>,
}

impl StateStore {
    pub(super) fn new(directory: Arc<Directory>, log: LogStore, position: SharedPosition) -> Self {
        Self {
            directory,
            position,
            applied: watch::Sender::default(),
            catalog: watch::Sender::default(),
            snapshot: Mutex::default(),
            log,
            snapshot_file_lock: Mutex::default(),
            state_machine_lock: Arc::default(),
        }
    }

    pub fn get_applied(&self) -> Arc<Applied> {
        self.applied.borrow().clone()
    }

    pub fn subscribe_applied(&self) -> watch::Receiver<Arc<Applied>> {
        self.applied.subscribe()
    }

    pub fn subscribe_catalog(&self) -> watch::Receiver<Arc<CatalogState>> {
        self.catalog.subscribe()
    }

    /// Waits until the previous incarnation has dropped its state machine.
    pub async fn acquire_state_machine(self: &Arc<Self>) -> StateMachine {
        StateMachine {
            _guard: self.state_machine_lock.clone().lock_owned().await,
            store: self.clone(),
        }
    }

    pub fn is_snapshot_due(&self) -> bool {
        let index = self.snapshot.lock().progress.log_id.next_index();
        let length = *self.directory.snapshot_length.lock();
        self.log.estimate_length_from(index) > MIN_LOG_LENGTH_PER_SNAPSHOT.max(length / 2)
    }

    pub(super) fn load_snapshot(&self) -> io::Result<()> {
        let file = match File::open(self.directory.path.join(SNAPSHOT_FILE)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
            result => result?,
        };
        let applied = Arc::new(Applied::read_from(&file)?);
        *self.directory.snapshot_length.lock() = file.metadata()?.len();
        *self.snapshot.lock() = applied.clone();
        self.set_applied(applied);
        Ok(())
    }

    pub(super) async fn clear(self: &Arc<Self>) {
        self.replace_state(Arc::default());
        self.position.lock().committed = None;
        self.log.flush().await;
    }

    /// Takes effect at once, so that an origin whose disk refuses writes still serves. The snapshot
    /// file is written before any later change of the log.
    fn replace_state(self: &Arc<Self>, applied: Arc<Applied>) {
        drop_in_background(std::mem::replace(
            &mut *self.snapshot.lock(),
            applied.clone(),
        ));
        self.set_applied(applied);
        self.log.send_request(self.create_save_request());
    }

    fn set_applied(&self, applied: Arc<Applied>) {
        self.position
            .lock()
            .advance_committed(applied.progress.log_id);
        self.catalog.send_if_modified(|catalog| {
            !Arc::ptr_eq(
                &std::mem::replace(catalog, applied.catalog.clone()),
                catalog,
            )
        });
        drop_in_background(self.applied.send_replace(applied));
    }

    pub(super) fn create_save_request(self: &Arc<Self>) -> WriteRequest {
        let store = self.clone();
        WriteRequest::SaveSnapshot(Box::new(move || store.save_snapshot().map(drop)))
    }

    /// Writes the applied state to the snapshot file, and returns it. An empty state has no file.
    /// Blocks.
    fn save_snapshot(&self) -> io::Result<Arc<Applied>> {
        let _guard = self.snapshot_file_lock.lock();
        let (directory, applied) = (&self.directory, self.get_applied());
        let (path, mut length) = (directory.path.join(SNAPSHOT_FILE), 0);
        if applied.progress.log_id.is_some() {
            directory.update_format_marker(applied.catalog.get_format_version())?;
            directory.replace_file(SNAPSHOT_FILE, |file| {
                applied.write_to(file).map(|written| length = written)
            })?;
        } else if path.try_exists()? {
            fs::remove_file(path)?;
        }
        directory.handle.sync_all()?;
        *self.directory.snapshot_length.lock() = length;
        Ok(applied)
    }
}

/// Freeing the last reference to a large catalog takes longer than an election timeout.
fn drop_in_background(value: impl Send + 'static) {
    spawn_blocking(move || drop(value));
}

pub struct StateMachine {
    store: Arc<StateStore>,
    _guard: OwnedMutexGuard<()>,
}

impl RaftStateMachine<Types> for StateMachine {
    type SnapshotData = Arc<Applied>;
    type SnapshotBuilder = Arc<StateStore>;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, StoredMembership)> {
        let progress = &self.store.get_applied().progress;
        Ok((progress.log_id, progress.membership.clone()))
    }

    async fn apply<Entries>(&mut self, entries: Entries) -> io::Result<()>
    where
        Entries: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        let (entries, responders): (Vec<_>, Vec<_>) = entries.try_collect().await?;
        let mut applied = Applied::clone(&self.store.get_applied());
        let directory = self.store.directory.clone();
        let (outcomes, applied) = spawn_blocking(move || {
            let old_version = applied.catalog.get_format_version();
            let outcomes = entries.into_iter().map(|entry| applied.apply_entry(entry));
            let outcomes = outcomes.collect::<io::Result<Vec<_>>>();
            let version = applied.catalog.get_format_version();
            if version > old_version {
                // After a failure, the next snapshot tries again.
                let _ = directory.update_format_marker(version);
            }
            (outcomes, applied)
        })
        .await?;
        let outcomes = outcomes?;
        self.store.set_applied(Arc::new(applied));
        for (responder, outcome) in responders.into_iter().zip(outcomes) {
            if let Some(responder) = responder {
                responder.send(outcome);
            }
        }
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> Arc<StateStore> {
        self.store.clone()
    }

    async fn install_snapshot(
        &mut self,
        _: &SnapshotMetaOf<Types>,
        applied: Arc<Applied>,
    ) -> io::Result<()> {
        self.store.replace_state(applied);
        Ok(())
    }

    async fn get_current_snapshot(
        &mut self,
    ) -> io::Result<Option<SnapshotOf<Types, Arc<Applied>>>> {
        let applied = self.store.snapshot.lock().clone();
        Ok(applied.progress.log_id.map(|_| applied.into_snapshot()))
    }
}

impl RaftSnapshotBuilder<Types> for Arc<StateStore> {
    type SnapshotData = Arc<Applied>;

    async fn build_snapshot(&mut self) -> io::Result<SnapshotOf<Types, Arc<Applied>>> {
        let applied = loop {
            let store = self.clone();
            match spawn_blocking(move || store.save_snapshot()).await? {
                Ok(applied) => break applied,
                Err(error) => self.directory.report_write_error(SNAPSHOT_FILE, &error),
            }
            tokio::time::sleep(WRITE_RETRY_INTERVAL).await;
        };
        // A snapshot may have been installed, or the state cleared, in the meantime.
        let (mut snapshot, log_id) = (self.snapshot.lock(), applied.progress.log_id);
        if (snapshot.progress.log_id..=self.get_applied().progress.log_id).contains(&log_id) {
            drop_in_background(std::mem::replace(&mut *snapshot, applied.clone()));
        }
        Ok(applied.into_snapshot())
    }
}
