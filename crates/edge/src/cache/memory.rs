//! The memory tier: verified chunks under a scan-resistant policy.

use std::{
    collections::HashSet,
    io,
    ops::Range,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use quick_cache::{OptionsBuilder, Weighter};
use splitkey_link::fill::{ChunkBuffer, FillUnit};
use splitkey_store::{BlobRef, Proof};

use super::{
    disk::{Checksum, compute_checksum},
    metrics::Tier,
};

/// Bytes charged per chunk for its index entry, its header and its share of a proof.
const CHUNK_OVERHEAD: u64 = 512;
/// The rest holds chunks that were read once or that await their reader.
const HOT_FRACTION: f64 = 0.75;
/// `quick_cache` admits a recently evicted ("ghost") key to its hot queue at the expense of its cold
/// queue, which can shrink until new entries are evicted before their first use.
const GHOST_FRACTION: f64 = 0.0;
const MIN_SHARD_SIZE: u64 = 256 << 20;

/// Up to 256 KiB of verified bytes: those of a segment that start at a multiple of that size, or an
/// excerpt.
pub(super) struct Chunk {
    pub key: ChunkKey,
    pub data: Bytes,
    /// Proof of the whole segment or excerpt.
    pub proof: Arc<Proof>,
    pub segment_id: u64,
    checksum: OnceLock<Checksum>,
    source_tier: Tier,
    /// All readers so far.
    reader_count: AtomicU64,
}

impl Chunk {
    pub fn new(
        key: ChunkKey,
        data: impl Into<Bytes>,
        proof: Arc<Proof>,
        segment_id: u64,
        source_tier: Tier,
    ) -> Arc<Self> {
        Arc::new(Self {
            key,
            data: data.into(),
            proof,
            segment_id,
            checksum: OnceLock::new(),
            source_tier,
            reader_count: 0.into(),
        })
    }

    /// Returns the tier that a read is attributed to, after `earlier_reader_count` others.
    pub fn get_tier(&self, earlier_reader_count: u64) -> Tier {
        if earlier_reader_count > 0 {
            Tier::Memory
        } else {
            self.source_tier
        }
    }

    /// Returns the checksum that the disk tier stores. The first call computes it.
    pub fn get_checksum(&self) -> Checksum {
        *(self.checksum).get_or_init(|| compute_checksum(self.key.blob, self.key.start, &self.data))
    }

    /// Returns the bytes from the blob offset `offset` to the end of the chunk.
    pub fn slice_from(&self, offset: u64) -> Bytes {
        self.data.slice((offset - self.key.start) as usize..)
    }

    /// Returns the blob offset after the last byte.
    pub fn get_end(&self) -> u64 {
        self.key.start + self.data.len() as u64
    }

    /// Returns the pieces of a verified stream: the proof of `unproved_range`, if any, and the bytes
    /// at the blob offsets `range`.
    pub fn encode(
        &self,
        unproved_range: Option<Range<u64>>,
        range: Range<u64>,
    ) -> impl Iterator<Item = Bytes> + use<> {
        let mut data = self.slice_from(range.start);
        data.truncate((range.end - range.start) as usize);
        let proof = unproved_range.map(|range| self.proof.encode(&range));
        proof
            .filter(|proof| !proof.is_empty())
            .into_iter()
            .chain([data])
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct ChunkKey {
    blob: BlobRef,
    start: u64,
    /// 0 for a chunk of a whole segment.
    excerpt_size: u64,
}

impl ChunkKey {
    /// Names the chunk of `unit` that starts at the blob offset `start`.
    pub fn new(unit: FillUnit, start: u64) -> Self {
        Self {
            blob: unit.segment().blob,
            start,
            excerpt_size: if unit.is_excerpt() { unit.size() } else { 0 },
        }
    }
}

#[derive(Clone)]
struct ChunkWeighter;

impl Weighter<ChunkKey, Arc<Chunk>> for ChunkWeighter {
    fn weight(&self, _: &ChunkKey, chunk: &Arc<Chunk>) -> u64 {
        chunk.data.len() as u64 + CHUNK_OVERHEAD
    }
}

pub(super) struct MemoryTier {
    chunks: quick_cache::sync::Cache<ChunkKey, Arc<Chunk>, ChunkWeighter>,
    /// The preallocated memory for which no chunk has been inserted yet.
    reserve_size: AtomicU64,
}

impl MemoryTier {
    pub fn new(capacity: u64) -> Self {
        let options = OptionsBuilder::new()
            .weight_capacity(capacity)
            .hot_allocation(HOT_FRACTION)
            .ghost_allocation(GHOST_FRACTION)
            .shards((capacity / MIN_SHARD_SIZE).clamp(1, 64) as usize)
            .build()
            .expect("the options are constants");
        let chunks = quick_cache::sync::Cache::with_options(
            options,
            ChunkWeighter,
            Default::default(),
            Default::default(),
        );
        Self {
            chunks,
            reserve_size: 0.into(),
        }
    }

    /// Starts a thread that faults in the tier's capacity as buffers for full chunks.
    pub fn start_preallocation(&self) -> io::Result<()> {
        self.reserve_size.store(self.chunks.capacity(), Relaxed);
        ChunkBuffer::set_reserve_size(self.chunks.capacity());
        let builder = std::thread::Builder::new().name("cache-prefault".into());
        builder.spawn(ChunkBuffer::prefault_reserve).map(drop)
    }

    /// A chunk that is not full is on the heap, so the reserve must give up as much.
    fn reduce_reserve(&self, size: u64) {
        let subtract_size = |reserve: u64| (reserve > 0).then(|| reserve.saturating_sub(size));
        if (self
            .reserve_size
            .try_update(Relaxed, Relaxed, subtract_size))
        .is_ok()
        {
            ChunkBuffer::set_reserve_size(self.reserve_size.load(Relaxed));
        }
    }

    /// Looks up a chunk without affecting eviction.
    pub fn peek_chunk(&self, key: &ChunkKey) -> Option<Arc<Chunk>> {
        self.chunks.peek(key)
    }

    pub fn insert_chunk(&self, chunk: Arc<Chunk>) {
        self.reduce_reserve(ChunkWeighter.weight(&chunk.key, &chunk));
        self.chunks.insert(chunk.key, chunk);
    }

    /// Visits every chunk, because the keys of excerpts cannot be enumerated.
    pub fn remove_blobs(&self, blobs: &HashSet<BlobRef>) {
        self.chunks.retain(|key, _| !blobs.contains(&key.blob));
    }

    /// Records one more reader of `chunk` and returns the number of earlier ones. The first reader
    /// is the one that the chunk was fetched for: counting it as a hit would promote every scan.
    pub fn record_reader(&self, chunk: &Chunk) -> u64 {
        let earlier_count = chunk.reader_count.fetch_add(1, Relaxed);
        if earlier_count > 0 {
            self.chunks.get(&chunk.key);
        }
        earlier_count
    }

    /// Keeps a quarter of the capacity, which is twice what read-ahead may use.
    pub fn shrink(&self) {
        self.reduce_reserve(u64::MAX);
        self.chunks.set_capacity(self.chunks.capacity() / 4);
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.chunks.weight()
    }
}
