//! Computes the tags of response records, from verified content only.
//!
//! Each worker has a [`TagHandle`], which emits every connection's output in sequence order. The handle
//! itself tags literals and ranges of up to [`INLINE_LIMIT`], batched across connections. Longer
//! ranges go to the scheduler, whose threads read each chunk of a blob once for all the
//! connections that are about to need it.

#![forbid(unsafe_code)]

mod cache;
mod commitment;
mod demand;
mod descriptor;
mod executor;
mod handle;
mod mailbox;
mod pacer;
mod read_queue;
mod remote;
mod scheduler;
mod stream;
mod task;
#[cfg(test)]
mod tests;
mod waste;

use std::{
    io,
    sync::{
        Arc, LazyLock,
        atomic::{AtomicBool, Ordering},
    },
    thread,
    time::{Duration, Instant},
};

use bytes::Bytes;
use bytesize::ByteSize;
use crossbeam_channel::{Receiver, Sender};
use parking_lot::{Condvar, Mutex, MutexGuard};
use prometheus::{IntCounter, register_int_counter};
use serde::{Deserialize, Serialize};
use splitkey_store::{BlobRef, BlobStore, Diversion, RemoteReader};

use self::{
    commitment::CapacityMeter,
    executor::BulkExecutor,
    scheduler::{PerQueue, Queue, Scheduler},
    task::{BulkTask, ReadTask},
    waste::WasteLimiter,
};
pub use cache::ChunkCache;
pub use commitment::{Capacity, Commitment, LONG_DOWNLOAD_LENGTH};
pub use demand::ReservePermit;
pub use descriptor::{
    Descriptor, DescriptorSender, DescriptorTable, DescriptorUse, ResponseSummary, Update,
    UpdateReply,
};
pub use handle::{AttachedStream, Backlog, LinkId, StreamId, TagHandle, TagSink};
pub use mailbox::Wakers;
pub use splitkey_store::ReadError as ContentError;

/// The longest blob range that a worker tags itself, without waiting for the scheduler.
pub const INLINE_LIMIT: u64 = 2 << 20;

/// In bytes per second (100 Mbit/s). Faster downloads slow down to it before any is refused.
const GUARANTEED_RATE: f64 = 12.5e6;

/// The unit of caching and of shared tagging: 16 records at an aligned blob offset.
const CHUNK_SIZE: u64 = splitkey_record::CHUNK_LENGTH as u64;

/// Number of concurrent disk reads for the workers' cache misses.
const LOADER_THREAD_COUNT: usize = 16;

/// A bulk thread wakes others once it has been busy for this long. Shorter bursts cost less on one.
const FAN_OUT_DELAY: Duration = Duration::from_millis(1);

/// Added to the nice value of bulk threads, so that a worker with a small request preempts them.
/// Beside a saturated worker, a bulk thread still gets a quarter of a core.
const BULK_NICE_INCREMENT: i32 = 5;

static DIVERTED_READS: LazyLock<IntCounter> = LazyLock::new(|| {
    register_int_counter!(
        "splitkey_origin_diverted_reads_total",
        "Tagging tasks that read from another origin because the disk was stalled"
    )
    .expect("the metric name is unique")
});

/// Where the tagging threads find a download's content.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Source {
    /// All of it is in the memory cache, so the disk's speed does not affect it.
    Memory,
    /// Any of it may be on disk.
    Disk,
}

#[derive(Clone, Debug, Deserialize, Serialize)]
#[serde(deny_unknown_fields, default)]
pub struct TaggingConfig {
    /// Capacity of the memory cache of verified content.
    #[serde(deserialize_with = "splitkey_link::deserialize_size")]
    pub memory_cache_size: ByteSize,
    /// How far the tags of one connection may run ahead of its outage reserve; values under 4 MiB act
    /// as 4 MiB. A larger value lets more downloads share a disk read. An edge buffers up to 0.2% of it.
    #[serde(deserialize_with = "splitkey_link::deserialize_size")]
    pub max_lookahead: ByteSize,
    /// How long an established download can continue at its current rate without this origin. Only
    /// spare capacity builds the reserve.
    #[serde(with = "humantime_serde")]
    pub outage_reserve: Duration,
    /// The content that one connection's outage reserve covers at most.
    #[serde(deserialize_with = "splitkey_link::deserialize_size")]
    pub max_outage_reserve: ByteSize,
    /// Bytes that may be tagged ahead for downloads that then abort, per 100 drained bytes. Beyond it,
    /// downloads earn their outage reserve and lookahead more slowly.
    pub max_waste_percent: u16,
    /// Any origin can continue the download of a file of at least this size. Its connection closes
    /// afterwards.
    #[serde(deserialize_with = "splitkey_link::deserialize_size")]
    pub min_takeover_size: ByteSize,
}

impl Default for TaggingConfig {
    fn default() -> Self {
        Self {
            memory_cache_size: ByteSize::gib(8),
            max_lookahead: ByteSize::mib(256),
            outage_reserve: Duration::from_mins(2),
            max_outage_reserve: ByteSize::gib(1),
            max_waste_percent: 15,
            min_takeover_size: ByteSize::mib(128),
        }
    }
}

/// An origin's tagging service. Its threads end when the last clone and the last handle are dropped.
#[derive(Clone)]
pub struct Tagging {
    shared: Arc<TaggingState>,
    _stop_guard: Arc<StopGuard>,
}

struct TaggingState {
    cache: Arc<ChunkCache>,
    config: TaggingConfig,
    descriptors: DescriptorTable,
    waste_limiter: WasteLimiter,
    /// False in simulations, whose course must not depend on the page cache.
    has_inline_loads: bool,
    scheduler: Mutex<Scheduler>,
    /// Indexed by [`Source`]: of the memory queue's tasks, and of all tasks.
    capacity_meters: Mutex<[CapacityMeter; 2]>,
    bulk_task_ready: PerQueue<Condvar>,
    /// The queues for which [`Tagging::wake_threads`] must wake a thread.
    needs_threads: PerQueue<AtomicBool>,
    /// `None` ends one loader thread.
    read_sender: Sender<Option<ReadTask>>,
    read_receiver: Receiver<Option<ReadTask>>,
    is_stopped: AtomicBool,
    /// The threads that were replaced while they waited for the disk.
    replaced_threads: Mutex<Vec<thread::ThreadId>>,
}

#[derive(Clone, Copy)]
enum ThreadRole {
    Bulk(Queue),
    Loader,
}

struct StopGuard(Arc<TaggingState>);

impl Tagging {
    /// Creates the service without threads, for simulations that call [`Self::run_background_work`].
    pub fn new(config: &TaggingConfig, store: BlobStore) -> Self {
        Self::create(config, store, false)
    }

    fn create(config: &TaggingConfig, store: BlobStore, has_inline_loads: bool) -> Self {
        LazyLock::force(&DIVERTED_READS);
        let (read_sender, read_receiver) = crossbeam_channel::unbounded();
        let shared = Arc::new(TaggingState {
            descriptors: DescriptorTable::new(store.clone()),
            waste_limiter: WasteLimiter::new(config.max_waste_percent),
            cache: ChunkCache::new(store, config.memory_cache_size.as_u64()).into(),
            config: config.clone(),
            has_inline_loads,
            scheduler: Mutex::default(),
            capacity_meters: Mutex::new([1; 2].map(CapacityMeter::new)),
            bulk_task_ready: PerQueue::default(),
            needs_threads: PerQueue::default(),
            read_sender,
            read_receiver,
            is_stopped: AtomicBool::new(false),
            replaced_threads: Mutex::default(),
        });
        Self {
            _stop_guard: Arc::new(StopGuard(Arc::clone(&shared))),
            shared,
        }
    }

    /// Creates the service with `thread_count` threads for long ranges in memory, and as many for
    /// those on disk.
    pub fn start(
        config: &TaggingConfig,
        store: BlobStore,
        thread_count: usize,
    ) -> io::Result<Self> {
        let tagging = Self::create(config, store, true);
        *tagging.shared.capacity_meters.lock() = [thread_count; 2].map(CapacityMeter::new);
        for (role, count) in [
            (ThreadRole::Bulk(Queue::Memory), thread_count),
            (ThreadRole::Bulk(Queue::Disk), thread_count),
            (ThreadRole::Loader, LOADER_THREAD_COUNT),
        ] {
            (0..count).try_for_each(|_| tagging.shared.spawn_thread(role))?;
        }
        Ok(tagging)
    }

    pub fn get_descriptors(&self) -> &DescriptorTable {
        &self.shared.descriptors
    }

    pub fn get_cache(&self) -> &ChunkCache {
        &self.shared.cache
    }

    /// Builds outage reserves only while all sweeps yield fewer bytes of tags than `bytes_per_second`.
    pub fn set_spare_tag_rate(&self, bytes_per_second: f64, now: Instant) {
        (self.shared).update_scheduler(|scheduler| scheduler.pacer.set_rate(bytes_per_second, now));
    }

    /// Returns the bytes of all tags that sweeps have yielded, without those for outage reserves.
    pub fn get_required_tag_length(&self) -> u64 {
        self.shared.scheduler.lock().pacer.required_length
    }

    /// Creates a worker's handle.
    pub fn create_handle(&self, wakers: impl Into<Wakers>) -> TagHandle {
        TagHandle::new(self.clone(), wakers.into())
    }

    /// Wakes threads for the long ranges that handles have scheduled. A worker must call it before it
    /// sleeps. Downloads of one blob that were scheduled since the last call share their first tasks.
    pub fn wake_threads(&self) {
        let needs_threads = self.shared.needs_threads.iter();
        for (is_needed, task_ready) in needs_threads.zip(&self.shared.bulk_task_ready) {
            if is_needed.load(Ordering::Relaxed) && is_needed.swap(false, Ordering::AcqRel) {
                task_ready.notify_one();
            }
        }
    }

    /// Runs at most one load and one task of each queue on the calling thread. Returns false if there was none.
    pub fn run_background_work(&self, now: Instant) -> bool {
        let shared = &self.shared;
        let read_task = self.shared.read_receiver.try_recv().ok().flatten();
        let mut had_work = read_task.map(|task| task.execute(shared)).is_some();
        let mut executor = BulkExecutor::default();
        for queue in Queue::ALL {
            let task = self
                .shared
                .take_task(&mut self.shared.scheduler.lock(), queue, now);
            had_work |= task
                .map(|task| executor.execute_task(task, queue, shared, now))
                .is_some();
        }
        executor.wake_workers();
        had_work
    }
}

impl TaggingState {
    fn spawn_thread(self: &Arc<Self>, role: ThreadRole) -> io::Result<()> {
        let name = match role {
            ThreadRole::Bulk(Queue::Memory) => "tag-memory",
            ThreadRole::Bulk(Queue::Disk) => "tag-disk",
            ThreadRole::Loader => "tag-loader",
        };
        let shared = Arc::clone(self);
        let run = move || match role {
            ThreadRole::Bulk(queue) => shared.run_bulk_thread(queue),
            ThreadRole::Loader => shared.run_loader_thread(),
        };
        thread::Builder::new()
            .name(name.into())
            .spawn(run)
            .map(drop)
    }

    /// Runs `read` on the calling thread, whose role is `role`, or has `finish_remotely` finish `task`.
    /// If `read` misses its deadline, a new thread takes over the role.
    fn read_disk<Task: Send + 'static, T>(
        self: &Arc<Self>,
        role: ThreadRole,
        task: Task,
        read: impl FnOnce() -> T,
        finish_remotely: fn(Task, &RemoteReader, Arc<ChunkCache>),
    ) -> Result<(Task, T), Diversion> {
        let (shared, thread_id) = (Arc::clone(self), thread::current().id());
        let divert = move |task, reader: &RemoteReader, diversion| {
            DIVERTED_READS.inc();
            finish_remotely(task, reader, Arc::clone(&shared.cache));
            if diversion == Diversion::TimedOut {
                match shared.spawn_thread(role) {
                    Ok(()) => shared.replaced_threads.lock().push(thread_id),
                    Err(error) => tracing::warn!(%error, "cannot replace a blocked tagging thread"),
                }
            }
        };
        (self.cache.get_store()).read_with_deadline(task, read, divert)
    }

    /// Returns the verified bytes from `offset` to the end of its chunk, unless a loader must read them.
    fn try_get_content(&self, blob: BlobRef, offset: u64) -> Option<Bytes> {
        if self.has_inline_loads {
            self.cache.try_load_content(blob, offset)
        } else {
            self.cache.get_content(blob, offset)
        }
    }

    /// Returns true, once, if the calling thread has a replacement and must end.
    fn take_replacement_notice(&self) -> bool {
        let mut thread_ids = self.replaced_threads.lock();
        let index = thread_ids
            .iter()
            .position(|id| *id == thread::current().id());
        index.map(|index| thread_ids.swap_remove(index)).is_some()
    }

    /// Applies `update` to the scheduler. [`Tagging::wake_threads`] must follow.
    fn update_scheduler<T>(&self, update: impl FnOnce(&mut Scheduler) -> T) -> T {
        let mut scheduler = self.scheduler.lock();
        let result = update(&mut scheduler);
        for queue in Queue::ALL {
            if scheduler.has_work(queue) {
                self.needs_threads[queue as usize].store(true, Ordering::Release);
            }
        }
        result
    }

    fn take_task(&self, scheduler: &mut Scheduler, queue: Queue, now: Instant) -> Option<BulkTask> {
        let task = scheduler.take_task(queue, now, |blob, offset| {
            self.cache.contains_chunk(blob, offset)
        });
        // Taking a task can move a sweep to the disk queue, or start one in the memory queue.
        for other_queue in Queue::ALL {
            if other_queue != queue && scheduler.has_work(other_queue) {
                self.bulk_task_ready[other_queue as usize].notify_one();
            }
        }
        task
    }

    fn submit_read(&self, task: ReadTask) {
        // This holds a receiver too, so the channel is connected.
        let _ = self.read_sender.send(Some(task));
    }

    fn run_bulk_thread(self: &Arc<Self>, queue: Queue) {
        // On Linux, a nice value belongs to the calling thread.
        if let Err(error) = rustix::process::nice(BULK_NICE_INCREMENT) {
            tracing::warn!(%error, "cannot lower the priority of a tagging thread");
        }
        let task_ready = &self.bulk_task_ready[queue as usize];
        let mut executor = BulkExecutor::default();
        let mut scheduler = self.scheduler.lock();
        let mut busy_since = None;
        while !self.is_stopped.load(Ordering::Relaxed) {
            let now = Instant::now();
            let Some(task) = self.take_task(&mut scheduler, queue, now) else {
                if executor.has_deferred_wakes() {
                    MutexGuard::unlocked(&mut scheduler, || executor.wake_workers());
                } else {
                    busy_since = None;
                    task_ready.wait(&mut scheduler);
                }
                continue;
            };
            let has_backlog =
                now > *busy_since.get_or_insert(now) + FAN_OUT_DELAY && scheduler.has_work(queue);
            MutexGuard::unlocked(&mut scheduler, || {
                if has_backlog {
                    task_ready.notify_one();
                }
                let length = task.get_weighted_length();
                if executor.execute_task(task, queue, self, now).is_err() {
                    return;
                }
                let (duration, meters) = (now.elapsed(), &mut *self.capacity_meters.lock());
                meters[Source::Disk as usize].record_task(length, duration);
                if queue == Queue::Memory {
                    meters[Source::Memory as usize].record_task(length, duration);
                }
            });
            if self.take_replacement_notice() {
                drop(scheduler);
                return executor.wake_workers();
            }
        }
    }

    fn run_loader_thread(self: &Arc<Self>) {
        while !self.take_replacement_notice()
            && let Ok(Some(task)) = self.read_receiver.recv()
        {
            task.execute(self);
        }
    }
}

impl Drop for StopGuard {
    fn drop(&mut self) {
        // Holding the lock keeps a thread from missing the flag between its check and its wait.
        let _scheduler = self.0.scheduler.lock();
        self.0.is_stopped.store(true, Ordering::Relaxed);
        for task_ready in &self.0.bulk_task_ready {
            task_ready.notify_all();
        }
        for _ in 0..LOADER_THREAD_COUNT {
            let _ = self.0.read_sender.send(None);
        }
    }
}
