//! The edge's content cache: verified chunks in memory, segments on disk, and a [`Source`] for misses.
//!
//! Network threads read only the memory tier and the page cache. A chunk enters the memory tier from
//! a source after BLAKE3 verification, or from a file after a checksum, so damage on disk is a miss
//! and fails no client.

mod disk;
mod disk_reads;
mod fetch;
mod memory;
mod metrics;
mod miss;
mod read_ahead;
mod reader;
mod receive;
mod scheduler;
mod server;
mod source;
mod takedowns;

use std::{collections::HashMap, io, ops::Range, path::PathBuf, sync::Arc, time::Instant};

use bytes::Bytes;
use bytesize::ByteSize;
use futures::{Stream, TryStreamExt, future::poll_fn, stream};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use splitkey_link::fill::{CHUNK_SIZE, FillUnit};
use splitkey_store::{BlobRef, Segment, align_to_groups};
use tokio::runtime::Handle;

use self::{
    disk::DiskTier,
    memory::{Chunk, MemoryTier},
    reader::Requester,
    scheduler::Scheduler,
};
pub use self::{
    fetch::Fetch,
    reader::Reader,
    receive::ReceiveError,
    source::{FetchError, Source},
};

const MIN_MEMORY_SIZE: ByteSize = ByteSize::mib(4);
/// Segments whose excerpts are counted. A segment that is forgotten starts again from zero.
const EXCERPT_COUNTER_COUNT: usize = 1 << 16;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct CacheConfig {
    /// Disk space for cached content.
    #[serde(deserialize_with = "splitkey_link::deserialize_size")]
    pub disk_size: ByteSize,
    /// Memory for verified content, allocated as it is used. Defaults to a quarter of the machine's memory.
    #[serde(deserialize_with = "splitkey_link::deserialize_size")]
    pub memory_size: ByteSize,
    /// Largest share of `disk_size` for rarely requested segments that this edge keeps for its region.
    pub pooled_percent: u8,
}

impl CacheConfig {
    pub fn validate(&self) -> io::Result<()> {
        let CacheConfig {
            memory_size,
            pooled_percent,
            ..
        } = *self;
        let reject = |message| Err(io::Error::new(io::ErrorKind::InvalidInput, message));
        if memory_size < MIN_MEMORY_SIZE {
            return reject(format!(
                "cache.memory_size is {memory_size}; expected at least {MIN_MEMORY_SIZE}"
            ));
        }
        if pooled_percent > 95 {
            return reject(format!(
                "cache.pooled_percent is {pooled_percent}; expected at most 95"
            ));
        }
        Ok(())
    }
}

impl Default for CacheConfig {
    fn default() -> Self {
        let system = rustix::system::sysinfo();
        Self {
            disk_size: ByteSize::gib(100),
            memory_size: ByteSize::mib(
                (system.totalram as u64 * u64::from(system.mem_unit) / 4) >> 20,
            ),
            pooled_percent: 80,
        }
    }
}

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
    disk: Arc<DiskTier>,
    disk_reads: disk_reads::DiskReads,
    source: Arc<dyn Source>,
    /// Is locked after `scheduler`, and before the state of a fetch.
    fetches: Mutex<HashMap<FillUnit, Arc<Fetch>>>,
    scheduler: Mutex<Scheduler<miss::Hop, Arc<Fetch>>>,
    takedowns: takedowns::Takedowns,
    /// Bytes filled as excerpts, by segment ID.
    excerpt_lengths: quick_cache::sync::Cache<u64, u64>,
    read_ahead_budget: Arc<read_ahead::Budget>,
    opened_at: Instant,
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
        Ok(Self(Arc::new(Inner {
            memory: Arc::new(MemoryTier::new(config.memory_size.0)),
            disk: DiskTier::open(directory.into(), config, is_owned)?,
            disk_reads: disk_reads::DiskReads::new(),
            fetches: Mutex::default(),
            scheduler: Scheduler::new(source.get_hop_budget()).into(),
            source,
            takedowns: Default::default(),
            excerpt_lengths: quick_cache::sync::Cache::new(EXCERPT_COUNTER_COUNT),
            read_ahead_budget: read_ahead::Budget::new(config.memory_size.0),
            opened_at: Instant::now(),
            runtime: Handle::current(),
        })))
    }

    /// Creates a reader without allocation or I/O. `range` bounds its fills.
    pub fn open_reader(&self, blob: BlobRef, range: Range<u64>) -> Reader {
        Reader::new(self.clone(), blob, range, Requester::Client)
    }

    /// Returns the verified stream of `range` for a client, without copying content.
    pub fn serve_stream(
        &self,
        blob: BlobRef,
        range: Range<u64>,
    ) -> impl Stream<Item = Result<Bytes, CacheError>> + Send + use<> {
        let is_empty = range.start >= range.end.min(blob.size);
        let Range { start, end } = if is_empty {
            0..0
        } else {
            align_to_groups(blob, &range)
        };
        self.read_chunks(blob, start..end, start..end, Requester::Client)
            .map_ok(move |(range, chunk)| {
                let segment_range = Segment::from_offset(blob, range.start).range();
                let part = segment_range.start.max(start)..segment_range.end.min(end);
                let unproved_range = (range.start == part.start).then_some(part);
                stream::iter(chunk.encode(unproved_range, range).map(Ok))
            })
            .try_flatten()
    }

    /// Leaves the directory to another process: from now on this cache reads it, but neither adds
    /// nor evicts files. It also gives up three quarters of its memory tier.
    pub fn stop_writing(&self) {
        self.0.disk.stop_writing();
        self.0.memory.shrink();
    }

    pub fn get_statistics(&self) -> CacheStatistics {
        let read_bytes = &metrics::METRICS.read_bytes;
        CacheStatistics {
            hit_bytes: read_bytes[metrics::Tier::Memory as usize].get()
                + read_bytes[metrics::Tier::Disk as usize].get(),
            miss_bytes: read_bytes[metrics::Tier::Fill as usize].get(),
            disk_used_bytes: self.0.disk.get_used_bytes(),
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
