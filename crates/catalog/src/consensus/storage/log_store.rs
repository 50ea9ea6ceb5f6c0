//! The Raft log. Entries are read from memory, and a thread writes each change to the log file.

use std::{
    fmt::Debug,
    io,
    ops::{Bound, RangeBounds},
    sync::Arc,
    thread::JoinHandle,
};

use openraft::{
    EntryPayload, LogIdOptionExt, LogState, RaftLogReader,
    storage::{IOFlushed, RaftLogStorage},
    type_config::TypeConfigExt,
};
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot, watch};

use super::{
    directory::Directory,
    log_file::{DiskCondition, LogContent, LogFile, Metadata, Record, estimate_length},
    log_writer::{LogWriter, WriteRequest},
    pending_entries::{Lookahead, PendingEntries, classify_entry},
    state_machine::Applied,
};
use crate::consensus::{
    position::SharedPosition,
    types::{Entry, LogHistory, LogId, Membership, TERMS_PER_EPOCH, Types, Vote, get_epoch},
};

/// An AppendEntries request takes no further entry once it has this many bytes. A follower sees no
/// entry of a request before it has all, and a failed connection discards the request in transit.
const REPLICATION_BATCH_LENGTH: u64 = 256 << 10;

#[derive(Clone)]
pub struct LogStore(Arc<Mutex<Log>>);

struct Log {
    content: LogContent,
    vote: Option<Vote>,
    position: SharedPosition,
    writer: Option<(mpsc::UnboundedSender<WriteRequest>, JoinHandle<Option<()>>)>,
    /// The requests that replace damaged files. They wait for the first change, so that a start
    /// which receives no other catalog leaves the files for the next one to read.
    deferred_requests: Vec<WriteRequest>,
    durable_log_id: Arc<Mutex<Option<LogId>>>,
    pending_entries: PendingEntries,
    /// The last entry that Raft has passed to the state machine.
    committed: watch::Sender<Option<LogId>>,
}

impl Log {
    fn send_request(&mut self, request: WriteRequest) {
        self.position.lock().last_log_id = self.content.get_last_log_id();
        let (writer, _) = self
            .writer
            .as_ref()
            .expect("the log is loaded before it is changed");
        for request in self.deferred_requests.drain(..).chain([request]) {
            assert!(writer.send(request).is_ok(), "the log writer has panicked");
        }
    }

    fn request_notification(&mut self, callback: IOFlushed<Types>) {
        self.send_request(WriteRequest::Notify(
            callback,
            self.content.get_last_log_id(),
        ));
    }

    fn append_record(&mut self, record: Record) {
        self.append_records(vec![record]);
    }

    /// The writer syncs `records` together.
    fn append_records(&mut self, records: Vec<Record>) {
        for record in &records {
            self.content.apply_record(record.clone());
        }
        self.send_request(WriteRequest::Append(records));
    }

    fn rewrite_file(&mut self) {
        self.send_request(WriteRequest::Replace(self.content.to_records()));
    }
}

impl LogStore {
    pub(super) fn new(position: SharedPosition) -> Self {
        let log = Log {
            content: LogContent::default(),
            vote: None,
            position,
            writer: None,
            deferred_requests: Vec::new(),
            durable_log_id: Arc::default(),
            pending_entries: PendingEntries::default(),
            committed: watch::Sender::default(),
        };
        Self(Arc::new(Mutex::new(log)))
    }

    /// Without `file`, the first change or flush replaces the log file with `content`, and then runs
    /// `repair_request`.
    pub(super) fn start_writer(
        &self,
        directory: Arc<Directory>,
        content: LogContent,
        file: Option<LogFile>,
        repair_request: Option<WriteRequest>,
    ) {
        let (sender, requests) = mpsc::unbounded_channel();
        let mut log = self.0.lock();
        log.position.lock().last_log_id = content.get_last_log_id();
        let replacement = (file.is_none()).then(|| WriteRequest::Replace(content.to_records()));
        log.deferred_requests = replacement.into_iter().chain(repair_request).collect();
        let writer = LogWriter {
            directory,
            file,
            requests,
            durable_log_id: log.durable_log_id.clone(),
        };
        let thread = std::thread::spawn(|| writer.run());
        (log.content, log.writer) = (content, Some((sender, thread)));
    }

    pub(super) fn send_request(&self, request: WriteRequest) {
        self.0.lock().send_request(request);
    }

    /// Blocks until the queued changes are written, or one attempt to write them has failed.
    pub(super) fn stop_writer(&self) {
        self.0.lock().deferred_requests.clear();
        let writer = self.0.lock().writer.take();
        if let Some(thread) = writer.map(|(_, thread)| thread) {
            thread.join().expect("the log writer has panicked");
        }
    }

    pub fn get_metadata(&self) -> Metadata {
        self.0.lock().content.metadata
    }

    pub fn get_last_log_id(&self) -> Option<LogId> {
        self.0.lock().content.get_last_log_id()
    }

    pub fn contains_entry(&self, log_id: &LogId) -> bool {
        self.0.lock().content.contains(log_id)
    }

    pub fn find_last_membership(&self) -> Option<Membership> {
        let log = self.0.lock();
        log.content
            .iter_entries_from(0)
            .rev()
            .find_map(|entry| match &entry.payload {
                EntryPayload::Membership(membership) => Some(membership.clone()),
                _ => None,
            })
    }

    /// Compacted entries count as commands.
    pub fn find_last_command(&self) -> Option<LogId> {
        let content = &self.0.lock().content;
        let is_command = |entry: &&Entry| matches!(entry.payload, EntryPayload::Normal(_));
        let entry = content.iter_entries_from(0).rfind(is_command);
        entry.map(|entry| entry.log_id).or(content.metadata.purged)
    }

    pub fn filter_map_entries<T>(&self, convert: impl Fn(&Entry) -> Option<T>) -> Vec<T> {
        let log = self.0.lock();
        log.content
            .iter_entries_from(0)
            .filter_map(convert)
            .collect()
    }

    pub fn extend_history(&self, history: &mut LogHistory) {
        self.0
            .lock()
            .content
            .iter_entries_from(0)
            .for_each(|entry| history.insert(entry.log_id));
    }

    pub fn estimate_length_from(&self, index: u64) -> u64 {
        self.0.lock().content.estimate_length_from(index)
    }

    /// Returns the lowest index from which the log has at most `length` bytes.
    pub fn find_suffix_start(&self, length: u64) -> u64 {
        self.0.lock().content.find_suffix_start(length)
    }

    pub fn subscribe_committed(&self) -> watch::Receiver<Option<LogId>> {
        self.0.lock().committed.subscribe()
    }

    /// Also forgets the effects of the entries that `applied` has.
    pub fn build_lookahead(
        &self,
        applied: &Applied,
        committed: Option<LogId>,
    ) -> Option<Lookahead> {
        let entries = &mut self.0.lock().pending_entries;
        entries.remove_applied_entries(applied.progress.log_id);
        entries.build_lookahead(
            applied,
            committed.filter(|_| committed > applied.progress.log_id)?,
        )
    }

    /// Returns whether `update` changed anything. The change is durable after [`Self::flush`].
    pub fn update_metadata(&self, update: impl FnOnce(&mut Metadata)) -> bool {
        let mut log = self.0.lock();
        let mut metadata = log.content.metadata;
        update(&mut metadata);
        let has_changed = metadata != log.content.metadata;
        if has_changed {
            log.append_record(Record::Metadata(metadata));
        }
        has_changed
    }

    /// Appends a record that changes nothing, so that [`Self::flush`] tests the disk.
    pub fn repeat_metadata(&self) {
        let mut log = self.0.lock();
        let record = Record::Metadata(log.content.metadata);
        log.append_record(record);
    }

    pub fn append_entry(&self, entry: Entry) {
        self.0.lock().append_record(Record::Entry(entry));
    }

    /// Waits until all earlier changes are durable.
    pub async fn flush(&self) {
        let (sender, receiver) = Types::oneshot();
        (self.0.lock()).request_notification(IOFlushed::signal(sender));
        assert!(
            matches!(receiver.await, Ok(Ok(()))),
            "the log writer has panicked"
        );
    }

    /// Like [`Self::flush`], but it replaces no rejected file while the log is unchanged.
    pub async fn flush_changes(&self) {
        if self.0.lock().deferred_requests.is_empty() {
            self.flush().await;
        }
    }

    /// Returns whether the log file has space for `length` more bytes. Fails while there is no such file.
    pub async fn reserve_space(&self, length: u64) -> anyhow::Result<bool> {
        let (sender, receiver) = oneshot::channel();
        {
            let mut log = self.0.lock();
            anyhow::ensure!(
                log.writer.is_some() && log.deferred_requests.is_empty(),
                "the log file is not open"
            );
            log.send_request(WriteRequest::Reserve(length, sender));
        }
        Ok(receiver.await?)
    }

    /// Waits until the entry `log_id`, which has been appended, is durable.
    pub async fn wait_until_durable(&self, log_id: Option<LogId>) {
        let durable_log_id = *self.0.lock().durable_log_id.lock();
        if durable_log_id < log_id {
            self.flush().await;
        }
    }

    /// Removes the entries up to `log_id`, or all if the log lacks that one. The snapshot file must be about
    /// to have it, and Raft must be stopped.
    pub fn purge_entries(&self, log_id: LogId) {
        let mut log = self.0.lock();
        if !log.content.contains(&log_id) {
            log.content.clear();
        }
        log.content.purge_entries(log_id);
        let metadata = &mut log.content.metadata;
        metadata.epoch = metadata.epoch.max(get_epoch(&log_id.leader_id));
        log.rewrite_file();
    }

    pub(super) async fn clear(&self) {
        {
            let mut log = self.0.lock();
            log.content.clear();
            log.content.metadata.condition = DiskCondition::Empty;
            log.rewrite_file();
        }
        self.flush().await;
    }
}

impl RaftLogReader<Types> for LogStore {
    async fn try_get_log_entries<Range: RangeBounds<u64> + Clone + Debug + Send>(
        &mut self,
        range: Range,
    ) -> io::Result<Vec<Entry>> {
        let start = match range.start_bound() {
            Bound::Included(index) => *index,
            Bound::Excluded(index) => index + 1,
            Bound::Unbounded => 0,
        };
        let log = self.0.lock();
        let entries = log.content.iter_entries_from(start);
        Ok(entries
            .take_while(|entry| range.contains(&entry.log_id.index))
            .cloned()
            .collect())
    }

    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> io::Result<Vec<Entry>> {
        let mut length = 0;
        let log = self.0.lock();
        let entries = log.content.iter_entries_from(start).take_while(|entry| {
            let has_capacity = length < REPLICATION_BATCH_LENGTH;
            length += estimate_length(entry);
            has_capacity && entry.log_id.index < end
        });
        Ok(entries.cloned().collect())
    }

    /// A new incarnation has cast no vote. It still rejects leaders of earlier epochs and leaders
    /// older than its last entry, which could truncate committed entries that a recovery needs.
    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        let log = self.0.lock();
        let mut minimum = Vote::new(log.content.metadata.epoch * TERMS_PER_EPOCH, 0);
        if let Some(log_id) = log.content.get_last_log_id() {
            minimum.leader_id = minimum.leader_id.max(log_id.leader_id);
        }
        Ok(log
            .vote
            .filter(|vote| vote.leader_id >= minimum.leader_id)
            .or(Some(minimum)))
    }
}

impl RaftLogStorage<Types> for LogStore {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        Ok(LogState {
            last_purged_log_id: self.get_metadata().purged,
            last_log_id: self.get_last_log_id(),
        })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    /// Does not wait for earlier appends, so that an origin whose disk refuses writes still votes and
    /// applies entries. openraft then takes them for durable, so each acknowledgement must also pass
    /// [`LogStore::wait_until_durable`]. A leader counts its own log only toward entries of its own
    /// term, which follow its vote.
    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        {
            let mut log = self.0.lock();
            log.vote = Some(*vote);
            log.position.lock().vote = Some(vote.leader_id);
        }
        let epoch = get_epoch(&vote.leader_id);
        if self.update_metadata(|metadata| metadata.epoch = metadata.epoch.max(epoch)) {
            self.flush().await;
        }
        Ok(())
    }

    async fn append<Entries: IntoIterator<Item = Entry> + Send>(
        &mut self,
        entries: Entries,
        callback: IOFlushed<Types>,
    ) -> io::Result<()> {
        let entries = Vec::from_iter(entries);
        let effects = Vec::from_iter(entries.iter().map(classify_entry));
        let mut log = self.0.lock();
        for (entry, effect) in entries.iter().zip(effects) {
            if !effect.is_neutral() {
                log.position.lock().last_change_index = Some(entry.log_id.index);
            }
            log.pending_entries.insert_entry(entry.log_id, effect);
        }
        log.append_records(entries.into_iter().map(Record::Entry).collect());
        log.request_notification(callback);
        Ok(())
    }

    /// Writes nothing, so a new incarnation learns of commits only from a leader.
    async fn save_committed(&mut self, log_id: Option<LogId>) -> io::Result<()> {
        self.0.lock().committed.send_replace(log_id);
        Ok(())
    }

    async fn truncate_after(&mut self, last_log_id: Option<LogId>) -> io::Result<()> {
        let first_removed_index = last_log_id.next_index();
        self.0.lock().append_record(Record::Truncation {
            first_removed_index,
        });
        Ok(())
    }

    async fn purge(&mut self, log_id: LogId) -> io::Result<()> {
        let mut log = self.0.lock();
        let is_in_log = log.content.contains(&log_id);
        log.content.purge_entries(log_id);
        let records = log.content.to_records();
        if !is_in_log {
            log.send_request(WriteRequest::Replace(records));
        } else if log.deferred_requests.is_empty() {
            log.send_request(WriteRequest::Compact(records));
        }
        Ok(())
    }
}
