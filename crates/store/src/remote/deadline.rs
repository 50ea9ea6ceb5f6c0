//! Deadlines for reads from the local disk (journal/disk-deadlines.md).
//!
//! A blocked read cannot be interrupted. So its thread deposits the task that needs the content, and a
//! timer *diverts* that task to the remote source if the read is late. Until that read returns, the disk is
//! *stalled*, and further tasks are diverted without a read.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use parking_lot::Mutex;
use tokio::time::Instant;

use super::RemoteReader;

/// About ten seeks of a hard disk.
const READ_TIMEOUT: Duration = Duration::from_millis(150);
/// Applies for [`BACKOFF_DURATION`] after the source has failed a diverted read, as it does when all
/// disks are busy. Only a hanging disk exceeds it.
const BACKOFF_READ_TIMEOUT: Duration = Duration::from_secs(2);
const BACKOFF_DURATION: Duration = Duration::from_secs(10);

/// Why a task continues without the local disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Diversion {
    /// The disk was already stalled, so the read did not start.
    Skipped,
    /// The read is late, and blocks its thread for an unknown time.
    TimedOut,
}

type DivertFunction = Box<dyn FnOnce(&RemoteReader) + Send>;

#[derive(Default)]
struct PendingReads {
    /// In the order of their start times. The function is `None` once it has been called.
    entries: BTreeMap<u64, (Instant, Option<DivertFunction>)>,
    next_id: u64,
    has_timer: bool,
    backoff_end: Option<Instant>,
}

impl PendingReads {
    fn get_timeout(&self, now: Instant) -> Duration {
        match self.backoff_end {
            Some(end) if now < end => BACKOFF_READ_TIMEOUT,
            _ => READ_TIMEOUT,
        }
    }

    fn has_late_read(&self, now: Instant) -> bool {
        (self.entries.values().next()).is_some_and(|(start_time, divert)| {
            divert.is_none() && now >= *start_time + self.get_timeout(now)
        })
    }
}

#[derive(Default)]
pub(super) struct ReadDeadlines {
    reads: Mutex<PendingReads>,
    /// False if no pending read has been diverted. It saves the lock.
    may_be_stalled: AtomicBool,
}

impl ReadDeadlines {
    /// Records that the source has failed a read, which counts only while the disk is stalled.
    pub fn record_fetch_failure(&self) {
        let (mut reads, now) = (self.reads.lock(), Instant::now());
        if reads.has_late_read(now) {
            reads.backoff_end = Some(now + BACKOFF_DURATION);
        }
    }

    pub fn has_late_read(&self) -> bool {
        self.may_be_stalled.load(Relaxed) && self.reads.lock().has_late_read(Instant::now())
    }
}

impl RemoteReader {
    /// Tells whether a local read is past its deadline, and the source can stand in for the disk.
    pub fn is_disk_stalled(&self) -> bool {
        self.0.deadlines.has_late_read() && self.0.source.can_replace_disk()
    }

    pub(crate) fn read_with_deadline<Task: Send + 'static, T>(
        &self,
        task: Task,
        read: impl FnOnce() -> T,
        divert: impl FnOnce(Task, &Self, Diversion) + Send + 'static,
    ) -> Result<(Task, T), Diversion> {
        if self.is_disk_stalled() {
            divert(task, self, Diversion::Skipped);
            return Err(Diversion::Skipped);
        }
        let slot = Arc::new(Mutex::new(Some(task)));
        let timer_slot = Arc::clone(&slot);
        let id = self.add_read(Box::new(move |reader| {
            let task = timer_slot.lock().take();
            if let Some(task) = task {
                divert(task, reader, Diversion::TimedOut);
            }
        }));
        let value = read();
        let task = slot.lock().take();
        self.0.deadlines.reads.lock().entries.remove(&id);
        task.map(|task| (task, value)).ok_or(Diversion::TimedOut)
    }

    fn add_read(&self, divert: DivertFunction) -> u64 {
        let mut reads = self.0.deadlines.reads.lock();
        let id = reads.next_id;
        reads.next_id += 1;
        reads.entries.insert(id, (Instant::now(), Some(divert)));
        if !std::mem::replace(&mut reads.has_timer, true) {
            self.0.runtime.spawn(self.clone().run_deadline_timer());
        }
        id
    }

    /// Ends when no read is pending.
    async fn run_deadline_timer(self) {
        let deadlines = &self.0.deadlines;
        loop {
            tokio::time::sleep(READ_TIMEOUT / 3).await;
            let can_divert = self.0.source.can_replace_disk();
            let (mut reads, now) = (deadlines.reads.lock(), Instant::now());
            let timeout = reads.get_timeout(now);
            let late_reads = (reads.entries.values_mut())
                .take_while(|(start_time, _)| can_divert && now >= *start_time + timeout);
            let functions = Vec::from_iter(late_reads.filter_map(|(_, divert)| divert.take()));
            let has_diverted_read = reads.entries.values().any(|(_, divert)| divert.is_none());
            deadlines.may_be_stalled.store(has_diverted_read, Relaxed);
            reads.has_timer = !reads.entries.is_empty();
            if !reads.has_timer {
                return;
            }
            drop(reads);
            functions.into_iter().for_each(|divert| divert(&self));
        }
    }
}
