//! The edge's content cache: verified chunks in memory, segments on disk, and a [`Source`] for misses.
//!
//! Network threads read only the memory tier and the page cache. A chunk enters the memory tier from
//! a source after BLAKE3 verification, or from a file after a checksum, so damage on disk is a miss
//! and fails no client.

mod config;
mod disk;
mod disk_monitor;
mod disk_set;
mod fetch;
mod memory;
mod metrics;
mod miss;
mod queue_delay;
mod read_ahead;
mod reader;
mod receive;
mod scheduler;
mod server;
mod source;
mod stream_reader;
mod takedowns;

use std::{
    collections::HashMap,
    io,
    ops::Range,
    path::PathBuf,
    sync::{Arc, Weak},
};

use futures::{Stream, future::poll_fn, stream};
use parking_lot::Mutex;
use splitkey_link::{
    TaskQueue,
    disk_space::DiskFaults,
    fill::{CHUNK_SIZE, FillUnit},
};
use splitkey_store::{BlobRef, Segment, align_to_groups};
use tokio::runtime::Handle;

pub use self::{
    config::{CacheConfig, DiskConfig},
    fetch::Fetch,
    reader::Reader,
    receive::ReceiveError,
    source::{FetchError, Source},
    stream_reader::StreamReader,
};
use self::{
    disk_set::DiskSet,
    memory::{Chunk, MemoryTier},
    reader::Requester,
    scheduler::Scheduler,
};

/// Segments whose excerpts are counted. A segment that is forgotten starts again from zero.
const EXCERPT_COUNTER_COUNT: usize = 1 << 16;

/// Content that could not be obtained, retries included.
#[derive(Clone, Debug, thiserror::Error)]
pub enum CacheError {
    #[error("offset {offset} is past the end of blob {} ({} bytes)", blob.hash, blob.size)]
    OutOfRange { blob: BlobRef, offset: u64 },
    #[error("cannot fill segment {} of blob {}: {cause}", segment.index, segment.blob.hash)]
    Unavailable { segment: Segment, cause: FetchError },
}

/// `hit_bytes` and `miss_bytes` count client reads of the whole process since it started.
#[derive(Clone, Copy, Debug)]
pub struct CacheStatistics {
    pub hit_bytes: u64,
    pub miss_bytes: u64,
    pub disk_used_bytes: u64,
    pub memory_used_bytes: u64,
    /// Segments and excerpts that are queued, or being read, filled or written.
    pub fetch_count: usize,
}

#[derive(Clone)]
pub struct Cache(Arc<Inner>);

struct Inner {
    memory: Arc<MemoryTier>,
    disks: DiskSet,
    source: Arc<dyn Source>,
    /// Is locked after `scheduler`, and before the state of a fetch.
    fetches: Mutex<HashMap<FillUnit, Arc<Fetch>>>,
    /// `fetches` owns each fetch. A queue entry can outlast its fill, and must not keep the content.
    scheduler: Mutex<Scheduler<miss::Hop, (Weak<Fetch>, std::time::Instant)>>,
    queue_delays: queue_delay::QueueDelays,
    takedowns: takedowns::Takedowns,
    /// Bytes filled as excerpts, by segment ID.
    excerpt_lengths: quick_cache::sync::Cache<u64, u64>,
    read_ahead_budget: Arc<read_ahead::Budget>,
    tasks: TaskQueue,
    runtime: Handle,
}

impl Cache {
    /// Opens the cache on the current tokio runtime. A background thread indexes the existing segments.
    pub fn open(
        directory: impl Into<PathBuf>,
        config: &CacheConfig,
        source: impl Source,
    ) -> io::Result<Self> {
        config.validate()?;
        let source = Arc::new(source);
        let owners = source.clone();
        let is_owned = move |segment_id| owners.is_regional_owner(segment_id);
        let memory = Arc::new(MemoryTier::new(config.memory_size.0));
        if config.preallocate_memory {
            memory.start_preallocation()?;
        }
        Ok(Self(Arc::new(Inner {
            memory,
            disks: DiskSet::open(directory.into(), config, is_owned)?,
            fetches: Mutex::default(),
            scheduler: Scheduler::new(source.get_hop_budget()).into(),
            queue_delays: queue_delay::QueueDelays::new(),
            source,
            takedowns: Default::default(),
            excerpt_lengths: quick_cache::sync::Cache::new(EXCERPT_COUNTER_COUNT),
            read_ahead_budget: read_ahead::Budget::new(config.memory_size.0),
            tasks: TaskQueue::start()?,
            runtime: Handle::current(),
        })))
    }

    /// Returns the queue of the fills. Serving [`Self::create_routes`] in it saves hand-offs between threads.
    pub fn get_task_queue(&self) -> TaskQueue {
        self.0.tasks.clone()
    }

    pub(crate) fn get_fill_delays(
        &self,
        now: std::time::Instant,
    ) -> splitkey_link::frame::FillDelays {
        self.0.queue_delays.get_delays(now)
    }

    /// Creates a reader without allocation or I/O. `range` bounds its fills.
    pub fn open_reader(&self, blob: BlobRef, range: Range<u64>) -> Reader {
        Reader::new(self.clone(), blob, range, Requester::Client)
    }

    /// Opens the verified stream of `range` for a client.
    pub fn open_stream(&self, blob: BlobRef, range: Range<u64>) -> StreamReader {
        let is_empty = range.start >= range.end.min(blob.size);
        let range = if is_empty {
            0..0
        } else {
            align_to_groups(blob, &range)
        };
        StreamReader::new(self.open_reader(blob, range.clone()), range)
    }

    /// Leaves the directories to another process: from now on this cache reads them, but neither adds
    /// nor evicts files. It also gives up three quarters of its memory tier.
    pub fn stop_writing(&self) {
        self.0.disks.stop_writing();
        self.0.memory.shrink();
    }

    pub fn list_disk_faults(&self) -> DiskFaults {
        self.0.disks.list_faults()
    }

    pub fn get_statistics(&self) -> CacheStatistics {
        let read_bytes = &metrics::METRICS.read_bytes;
        CacheStatistics {
            hit_bytes: read_bytes[metrics::Tier::Memory as usize].get()
                + read_bytes[metrics::Tier::Disk as usize].get(),
            miss_bytes: read_bytes[metrics::Tier::Fill as usize].get(),
            disk_used_bytes: self.0.disks.get_used_bytes(),
            memory_used_bytes: self.0.memory.get_used_bytes(),
            fetch_count: self.0.fetches.lock().len(),
        }
    }

    /// Returns the chunks that hold `range`, each with its part of `range`. `fill_range`, which
    /// includes `range`, determines the units that are filled.
    fn read_chunks(
        &self,
        blob: BlobRef,
        fill_range: Range<u64>,
        Range { start, end }: Range<u64>,
        requester: Requester,
    ) -> impl Stream<Item = Result<(Range<u64>, Arc<Chunk>), CacheError>> + Send + use<> {
        let reader = Reader::new(self.clone(), blob, fill_range, requester);
        stream::try_unfold((reader, start), move |(mut reader, offset)| async move {
            if offset == end {
                return Ok(None);
            }
            let chunk = poll_fn(|context| reader.poll_chunk(context, offset)).await?;
            let next_offset = chunk.get_end().min(end);
            Ok(Some(((offset..next_offset, chunk), (reader, next_offset))))
        })
    }
}
