//! The applied catalog and its snapshots. A snapshot is an immutable version of the state, whose
//! new pages other threads write to the disk or a peer while entries keep being applied. Applying an entry
//! writes nothing.

use std::{
    fs::{self, File},
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    time::{Duration, Instant},
};

use futures::{Stream, TryStreamExt};
use openraft::{
    EntryPayload, LogIdOptionExt, RaftSnapshotBuilder, Snapshot, SnapshotMeta,
    alias::{SnapshotMetaOf, SnapshotOf},
    storage::{EntryResponder, RaftStateMachine},
};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use splitkey_pages::{PinnedManifest, catch_read_error};
use tokio::{
    sync::{Mutex as AsyncMutex, OwnedMutexGuard, watch},
    task::spawn_blocking,
};

use super::{
    directory::{Directory, SNAPSHOT_FILE, WRITE_RETRY_INTERVAL},
    log_store::LogStore,
    log_writer::WriteRequest,
    page_stores::{NumberedStore, PageStores},
    snapshot_file::{SavedPages, SnapshotContent, read_snapshot, write_snapshot},
};
use crate::{
    consensus::{
        encoding::decode_message,
        position::SharedPosition,
        types::{Entry, LogHistory, LogId, Proposal, StoredMembership, Types},
    },
    state::{CatalogState, FormatVersion, Outcome, PartialReplay, PublicationId},
};

/// The snapshot file is written when the log after it exceeds both this length and a fraction of its own, which
/// keeps the bytes written proportional to the bytes proposed. A start applies that log again.
const MIN_LOG_LENGTH_PER_SNAPSHOT: u64 = 1 << 20;
/// That fraction. It is a half while the file has a long open publication, which each write repeats.
const SNAPSHOT_LENGTH_PER_LOG_BYTE: u64 = 16;
/// A byte of the log can change this many bytes of pages, which stay in memory until they are written.
/// So a small cache lowers [`MIN_LOG_LENGTH_PER_SNAPSHOT`].
const CACHE_SIZE_PER_LOG_BYTE: u64 = 64;
/// The log is purged when it exceeds half of the catalog or this length, because a lagging origin gets
/// entries more cheaply than pages.
const MAX_UNPURGED_LOG_LENGTH: u64 = 32 << 20;
/// A start stages the snapshot's open publications again, so the end of a longer one causes a snapshot.
const MAX_ENDED_BATCH_COUNT: usize = 2;
/// Enough to list about 15 million paths.
const MAX_REMOVAL_LENGTH: u64 = 1 << 30;
/// A start cannot apply the log after the snapshot file if that needs a page that has been lost meanwhile.
/// So a change is saved once the file is this old, however short that log is.
pub const MIN_PERIODIC_SAVE_INTERVAL: Duration = Duration::from_secs(60);
/// Lengthens that interval for a file with large open publications.
const MAX_PERIODIC_SAVE_BYTES_PER_SECOND: u64 = 1 << 20;
/// The states that were replaced within this time are freed together, which saves a wake-up for each entry.
const RELEASE_INTERVAL: Duration = Duration::from_millis(250);
const MAX_REPLACED_STATE_COUNT: usize = 16;
const APPLY_RETRY_INTERVAL: Duration = Duration::from_millis(250);

/// SQLite reports a failed read as damage, so neither can be told from the other.
#[derive(Debug, thiserror::Error)]
#[error("its pages are unreadable: {0}")]
pub(super) struct PageLoadError(io::Error);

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

    /// Applies `entries` without the changes of the publications that they do not commit, and makes those
    /// conflict. The result differs from that of any other origin.
    pub fn apply_committed_publications(mut self, entries: Vec<Entry>) -> io::Result<Self> {
        let mut replay = PartialReplay::default();
        for entry in &entries {
            if let EntryPayload::Normal(proposal) = &entry.payload {
                replay.record_commit(decode_message(&proposal.command)?);
            }
        }
        for mut entry in entries {
            if let EntryPayload::Normal(proposal) = &mut entry.payload {
                let mut command = decode_message(&proposal.command)?;
                replay.prepare_command(Arc::make_mut(&mut self.catalog), &mut command)?;
                *proposal = Proposal::new(&command, proposal.voters_version);
            }
            self.apply_entry(entry)?;
        }
        PartialReplay::finish(Arc::make_mut(&mut self.catalog));
        Ok(self)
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
                if !self.catalog.skips(&command) {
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

/// It does not hold the file's state, which would keep the drafts of ended publications in memory.
#[derive(Clone, Default)]
struct SnapshotFile {
    log_id: Option<LogId>,
    has_earlier_format: bool,
    /// The open publications with more than [`MAX_ENDED_BATCH_COUNT`] batches.
    long_publication_ids: Vec<PublicationId>,
    length: u64,
    /// When this process wrote or loaded it, or else first looked for a change to save.
    recorded_at: Option<Instant>,
}

/// Outlives incarnations, so that a recovery does not load the catalog again.
pub struct StateStore {
    directory: Arc<Directory>,
    position: SharedPosition,
    applied: watch::Sender<Arc<Applied>>,
    catalog: watch::Sender<Arc<CatalogState>>,
    /// Has the same value as `catalog`, and notifies less often.
    settings: watch::Sender<Arc<CatalogState>>,
    /// While it is not empty, a task is about to free them.
    replaced_states: Arc<Mutex<Vec<Arc<Applied>>>>,
    log: LogStore,
    /// The latest that Raft knows. The file may have a later one, or lack one that was just installed.
    snapshot: Mutex<Arc<Applied>>,
    pub pages: PageStores,
    snapshot_file: Mutex<SnapshotFile>,
    /// Those that the snapshot file may have after a crash. Held during file I/O, so the consensus thread
    /// never takes it.
    saved_manifests: Mutex<Vec<PinnedManifest>>,
    state_machine_lock: Arc<AsyncMutex<()>>,
    /// Set while an incarnation waits for `state_machine_lock`.
    is_state_machine_awaited: AtomicBool,
    /// Set while the next entry needs a page that cannot be read.
    is_apply_blocked: AtomicBool,
}

impl StateStore {
    pub(super) fn new(
        directory: Arc<Directory>,
        pages: PageStores,
        log: LogStore,
        position: SharedPosition,
    ) -> Self {
        Self {
            directory,
            position,
            applied: watch::Sender::default(),
            catalog: watch::Sender::default(),
            settings: watch::Sender::default(),
            replaced_states: Arc::default(),
            snapshot: Mutex::default(),
            log,
            pages,
            snapshot_file: Mutex::default(),
            saved_manifests: Mutex::default(),
            is_state_machine_awaited: AtomicBool::new(false),
            is_apply_blocked: AtomicBool::new(false),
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

    pub fn subscribe_settings(&self) -> watch::Receiver<Arc<CatalogState>> {
        self.settings.subscribe()
    }

    /// Waits until the previous incarnation has dropped its state machine.
    pub async fn acquire_state_machine(self: &Arc<Self>) -> StateMachine {
        self.is_state_machine_awaited.store(true, SeqCst);
        let guard = self.state_machine_lock.clone().lock_owned().await;
        self.is_state_machine_awaited.store(false, SeqCst);
        self.is_apply_blocked.store(false, SeqCst);
        StateMachine {
            _guard: guard,
            store: self.clone(),
        }
    }

    pub fn is_apply_blocked(&self) -> bool {
        self.is_apply_blocked.load(SeqCst)
    }

    /// Tells whether the log after `log_id` exceeds `length` and the least length per snapshot.
    fn is_log_longer(&self, log_id: Option<LogId>, length: u64) -> bool {
        let min_length =
            MIN_LOG_LENGTH_PER_SNAPSHOT.min(self.pages.cache_size as u64 / CACHE_SIZE_PER_LOG_BYTE);
        (self.log).estimate_length_from(log_id.next_index()) > length.max(min_length)
    }

    /// Tells whether Raft should take a snapshot, after which it purges the log.
    pub fn is_snapshot_due(&self) -> bool {
        let (log_id, catalog_length) = (
            self.snapshot.lock().progress.log_id,
            *self.directory.removal_length.lock(),
        );
        let file_length = self.snapshot_file.lock().length;
        let max_length = (MAX_UNPURGED_LOG_LENGTH.min(catalog_length / 2)).max(file_length / 2);
        self.is_log_longer(log_id, max_length)
    }

    pub fn has_unsaved_changes(&self) -> bool {
        let log_id = self.snapshot_file.lock().log_id;
        self.get_applied().unchanged_from_index > log_id.next_index()
    }

    /// Tells whether to write the snapshot file even if Raft takes no snapshot.
    pub fn is_save_due(&self) -> bool {
        let recorded_at = *(self.snapshot_file.lock().recorded_at).get_or_insert_with(Instant::now);
        let saved = self.snapshot_file.lock().clone();
        let interval = Duration::from_secs(saved.length / MAX_PERIODIC_SAVE_BYTES_PER_SECOND);
        let is_outdated = recorded_at.elapsed() >= interval.max(MIN_PERIODIC_SAVE_INTERVAL)
            && self.has_unsaved_changes();
        let applied = self.get_applied();
        let has_ended_publication = (saved.long_publication_ids.iter())
            .any(|id| applied.catalog.get_reserved_blobs(*id).is_none());
        let max_length = match saved.long_publication_ids.is_empty() {
            true => saved.length / SNAPSHOT_LENGTH_PER_LOG_BYTE,
            false => saved.length / 2,
        };
        applied.catalog.get_format_version() >= FormatVersion::SEVENTH
            && applied.progress.log_id > saved.log_id
            && (saved.has_earlier_format
                || has_ended_publication
                || is_outdated
                || self.is_log_longer(saved.log_id, max_length))
    }

    /// Writes the snapshot file, and returns its state. Repeats a failed write.
    pub async fn save_state(self: &Arc<Self>) -> io::Result<Arc<Applied>> {
        loop {
            if let Some(applied) = self.try_save_state().await? {
                return Ok(applied);
            }
            tokio::time::sleep(WRITE_RETRY_INTERVAL).await;
        }
    }

    /// One attempt of [`Self::save_state`]. Reports a failed write, and then returns `None`.
    pub async fn try_save_state(self: &Arc<Self>) -> io::Result<Option<Arc<Applied>>> {
        let store = self.clone();
        let result = spawn_blocking(move || store.save_snapshot()).await?;
        let report_error = |error| self.directory.report_write_error(SNAPSHOT_FILE, &error);
        Ok(result.map_err(report_error).ok())
    }

    /// Returns that of the snapshot file. Blocks.
    pub fn get_saved_manifest(&self) -> Option<PinnedManifest> {
        self.saved_manifests.lock().last().cloned()
    }

    pub(super) fn has_saved_pages(&self) -> bool {
        !self.saved_manifests.lock().is_empty()
    }

    fn record_snapshot_file(&self, applied: &Applied, length: u64) {
        let page_length = self.pages.get_current().store.get_statistics().stored_size;
        let (log_id, catalog) = (applied.progress.log_id, &applied.catalog);
        let is_long = |id: &PublicationId| {
            (catalog.get_reserved_blobs(*id))
                .is_some_and(|batches| batches.len() > MAX_ENDED_BATCH_COUNT)
        };
        let ids = catalog.iter_publications().map(|(id, _)| id);
        *self.snapshot_file.lock() = SnapshotFile {
            log_id,
            has_earlier_format: log_id.is_some()
                && catalog.get_format_version() < FormatVersion::SEVENTH,
            long_publication_ids: Vec::from_iter(ids.filter(is_long)),
            length,
            recorded_at: Some(Instant::now()),
        };
        *self.directory.removal_length.lock() = (length + page_length).min(MAX_REMOVAL_LENGTH);
    }

    pub(super) fn load_snapshot(&self) -> io::Result<()> {
        let file = match File::open(self.directory.path.join(SNAPSHOT_FILE)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
            result => result?,
        };
        let length = file.metadata()?.len();
        let applied = Arc::new(match read_snapshot::<SavedPages>(&file)? {
            (progress, SnapshotContent::Whole(catalog)) => {
                Applied::from_snapshot(progress, catalog)
            }
            (progress, SnapshotContent::Paged(paged)) => {
                let store = self.pages.select_store(paged.store_number);
                let catalog = (store.load_value(&paged.manifest))
                    .and_then(CatalogState::from_stored_state)
                    .map_err(|cause| io::Error::other(PageLoadError(cause)))?;
                *self.saved_manifests.lock() = vec![store.pin_manifest(paged.manifest)?];
                Applied::from_snapshot(progress, Arc::new(catalog))
            }
        });
        self.record_snapshot_file(&applied, length);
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
    pub fn replace_state(self: &Arc<Self>, applied: Arc<Applied>) {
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
        self.settings.send_if_modified(|catalog| {
            !std::mem::replace(catalog, applied.catalog.clone()).has_same_settings(catalog)
        });
        let replaced = self.applied.send_replace(applied);
        let mut states = self.replaced_states.lock();
        states.push(replaced);
        if states.len() == MAX_REPLACED_STATE_COUNT {
            drop_in_background(std::mem::take(&mut *states));
        } else if states.len() == 1 {
            let states = self.replaced_states.clone();
            tokio::spawn(async move {
                splitkey_link::wait_for_tick(RELEASE_INTERVAL).await;
                let states = std::mem::take(&mut *states.lock());
                if !states.is_empty() {
                    drop_in_background(states);
                }
            });
        }
    }

    pub(super) fn create_save_request(self: &Arc<Self>) -> WriteRequest {
        let store = self.clone();
        WriteRequest::SaveSnapshot(Box::new(move || store.save_snapshot().map(drop)))
    }

    /// Writes the applied state to the snapshot file, and returns it. An empty state has no file.
    /// Blocks.
    fn save_snapshot(&self) -> io::Result<Arc<Applied>> {
        let mut saved_manifests = self.saved_manifests.lock();
        let (directory, applied) = (&self.directory, self.get_applied());
        let NumberedStore { number, store } = self.pages.get_current();
        let (path, mut length) = (directory.path.join(SNAPSHOT_FILE), 0);
        let replaced_count = saved_manifests.len();
        if applied.progress.log_id.is_some() {
            directory.update_format_marker(applied.catalog.get_format_version())?;
            let stored = applied.catalog.to_stored_state();
            let pinned = stored.map(|stored| self.pages.save_value(&store, &stored));
            let pinned = pinned.transpose()?;
            let content = match &pinned {
                Some(pinned) => SnapshotContent::Paged(SavedPages {
                    store_number: number,
                    manifest: pinned.manifest.clone(),
                }),
                None => SnapshotContent::Whole(applied.catalog.clone()),
            };
            directory.replace_file(SNAPSHOT_FILE, |file| {
                write_snapshot(&applied.progress, &content, file).map(|written| length = written)
            })?;
            saved_manifests.extend(pinned);
        } else if path.try_exists()? {
            fs::remove_file(path)?;
        }
        directory.handle.sync_all()?;
        saved_manifests.drain(..replaced_count);
        self.record_snapshot_file(&applied, length);
        if let Err(error) = self.pages.remove_earlier_stores(number) {
            tracing::warn!("cannot delete an unused page store of the catalog: {error}");
        }
        Ok(applied)
    }

    /// Returns the state after `entries`, and their outcomes. Blocks.
    fn apply_entries(&self, entries: &[Entry]) -> io::Result<(Applied, Vec<Option<Outcome>>)> {
        let mut applied = Applied::clone(&self.get_applied());
        let old_version = applied.catalog.get_format_version();
        let outcomes = entries
            .iter()
            .map(|entry| applied.apply_entry(entry.clone()));
        let outcomes = outcomes.collect::<io::Result<Vec<_>>>()?;
        let version = applied.catalog.get_format_version();
        if version > old_version {
            // After a failure, the next snapshot tries again.
            let _ = self.directory.update_format_marker(version);
        }
        Ok((applied, outcomes))
    }
}

/// Freeing the last reference to a large catalog takes longer than an election timeout.
pub fn drop_in_background(value: impl Send + 'static) {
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
        let entries = Arc::<[Entry]>::from(entries);
        // An unreadable page has no effect on the state and gives no outcome, because other origins may
        // read it. Meanwhile this origin's barriers fail.
        let (applied, outcomes) = loop {
            let (store, entries) = (self.store.clone(), entries.clone());
            let attempt =
                spawn_blocking(move || catch_read_error(|| store.apply_entries(&entries)));
            let result = attempt.await?;
            self.store.is_apply_blocked.store(result.is_err(), SeqCst);
            match result {
                Ok(result) => break result?,
                Err(error) if self.store.is_state_machine_awaited.load(SeqCst) => {
                    return Err(error.into());
                }
                Err(_) => tokio::time::sleep(APPLY_RETRY_INTERVAL).await,
            }
        };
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
        let applied = self.save_state().await?;
        // A snapshot may have been installed, or the state cleared, in the meantime.
        let (mut snapshot, log_id) = (self.snapshot.lock(), applied.progress.log_id);
        if (snapshot.progress.log_id..=self.get_applied().progress.log_id).contains(&log_id) {
            drop_in_background(std::mem::replace(&mut *snapshot, applied.clone()));
        }
        Ok(applied.into_snapshot())
    }
}
