//! The memory tier: verified chunks under a scan-resistant policy.
//!
//! A chunk that is on disk leaves with its last reader, until it has proved popular. Its buffer is
//! then reused, whereas a growing tier makes the kernel zero new pages (journal/edge-efficiency.md).

use std::{
    collections::HashSet,
    hash::BuildHasher,
    ops::Range,
    sync::{
        Arc, Weak,
        atomic::{
            AtomicBool, AtomicU32, AtomicU64,
            Ordering::{Relaxed, SeqCst},
        },
    },
};

use bytes::Bytes;
use quick_cache::{OptionsBuilder, Weighter};
use rustc_hash::FxBuildHasher;
use splitkey_link::fill::FillUnit;
use splitkey_store::{BlobRef, Proof, Segment};

use super::{CHUNK_SIZE, metrics::Tier};

/// Bytes charged per chunk for its index entry, its header and its share of a proof.
const CHUNK_OVERHEAD: u64 = 512;
/// The rest holds chunks that were read once or that await their reader.
const HOT_FRACTION: f64 = 0.75;
/// `quick_cache` admits a recently evicted ("ghost") key to its hot queue at the expense of its cold
/// queue, which can shrink until new entries are evicted before their first use.
const GHOST_FRACTION: f64 = 0.0;
const MIN_SHARD_SIZE: u64 = 256 << 20;
/// A chunk stays in memory from this many reads on.
const RETENTION_READ_COUNT: u64 = 8;
/// A fetch that had to wait for the disk counts as this many reads.
const BLOCKING_READ_WEIGHT: u64 = 3;
/// Reads are counted for one chunk per this many bytes of capacity.
const BYTES_PER_READ_COUNTER: u64 = 16 << 10;
const MAX_READ_COUNTER_COUNT: u64 = 1 << 20;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Provenance {
    Fill,
    PageCache,
    Disk,
}

/// Up to 256 KiB of verified bytes: those of a segment that start at a multiple of that size, or an
/// excerpt.
pub(super) struct Chunk {
    pub key: ChunkKey,
    pub data: Bytes,
    /// Proof of the whole segment or excerpt.
    pub proof: Arc<Proof>,
    pub segment_id: u64,
    provenance: Provenance,
    /// All readers so far.
    reader_count: AtomicU64,
    /// The chunk stays in memory, whatever `is_transient` says.
    is_retained: AtomicBool,
    /// Readers that hold a [`ChunkUse`].
    user_count: AtomicU32,
    /// The chunk is on disk, and not yet known to be popular.
    is_transient: AtomicBool,
}

/// A reader's use of a chunk, for [`MemoryTier::end_use`]. It does not keep the content in memory.
pub(super) struct ChunkUse(Weak<Chunk>);

impl Chunk {
    pub fn new(
        key: ChunkKey,
        data: impl Into<Bytes>,
        proof: Arc<Proof>,
        segment_id: u64,
        provenance: Provenance,
    ) -> Arc<Self> {
        Arc::new(Self {
            key,
            data: data.into(),
            proof,
            segment_id,
            provenance,
            reader_count: 0.into(),
            is_retained: false.into(),
            user_count: 0.into(),
            is_transient: (provenance != Provenance::Fill).into(),
        })
    }

    /// Returns the tier that a read is attributed to, after `earlier_reader_count` others.
    pub fn get_tier(&self, earlier_reader_count: u64) -> Tier {
        match self.provenance {
            _ if earlier_reader_count > 0 => Tier::Memory,
            Provenance::Fill => Tier::Fill,
            Provenance::PageCache | Provenance::Disk => Tier::Disk,
        }
    }

    /// Returns `None` for a chunk that stays in memory anyway.
    pub fn begin_use(self: &Arc<Self>) -> Option<ChunkUse> {
        (!self.is_retained.load(Relaxed)).then(|| {
            self.user_count.fetch_add(1, SeqCst);
            ChunkUse(Arc::downgrade(self))
        })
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
    fn is_whole_segment(&self) -> bool {
        Segment::from_offset(self.blob, self.start).size() <= CHUNK_SIZE
    }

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
    /// Reads of chunks that have left, by the hash of their key.
    read_counts: quick_cache::sync::Cache<u64, u8>,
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
        let counter_count = (capacity / BYTES_PER_READ_COUNTER).min(MAX_READ_COUNTER_COUNT);
        Self {
            chunks,
            read_counts: quick_cache::sync::Cache::new(counter_count as usize),
        }
    }

    /// Looks up a chunk without affecting eviction.
    pub fn peek_chunk(&self, key: &ChunkKey) -> Option<Arc<Chunk>> {
        self.chunks.peek(key)
    }

    pub fn insert_chunk(&self, chunk: Arc<Chunk>) {
        self.chunks.insert(chunk.key, chunk);
    }

    /// Visits every chunk, because the keys of excerpts cannot be enumerated.
    pub fn remove_blobs(&self, blobs: &HashSet<BlobRef>) {
        self.chunks.retain(|key, _| !blobs.contains(&key.blob));
    }

    /// Records one more reader of `chunk` and returns the number of earlier ones. The first reader
    /// is the one that the chunk was fetched for: counting it as a hit would promote every scan.
    pub fn record_reader(&self, chunk: &Chunk, is_client: bool) -> u64 {
        // Most chunks of larger files that one client reads are read by more.
        if is_client && !chunk.key.is_whole_segment() {
            chunk.is_retained.store(true, Relaxed);
        }
        let earlier_count = chunk.reader_count.fetch_add(1, Relaxed);
        if earlier_count > 0 {
            self.chunks.get(&chunk.key);
        }
        earlier_count
    }

    pub fn end_use(&self, chunk_use: ChunkUse) {
        if let Some(chunk) = chunk_use.0.upgrade()
            && chunk.user_count.fetch_sub(1, SeqCst) == 1
        {
            self.remove_if_transient(&chunk);
        }
    }

    /// Records that a filled chunk has been written to disk.
    pub fn record_stored(&self, chunk: &Chunk) {
        chunk.is_transient.store(true, SeqCst);
        if chunk.user_count.load(SeqCst) == 0 && chunk.reader_count.load(Relaxed) > 0 {
            self.remove_if_transient(chunk);
        }
    }

    fn remove_if_transient(&self, chunk: &Chunk) {
        if chunk.is_retained.load(Relaxed) || !chunk.is_transient.swap(false, SeqCst) {
            return;
        }
        let hash = FxBuildHasher.hash_one(chunk.key);
        let earlier_count = self.read_counts.get(&hash).unwrap_or(0);
        // A second fill shows that the disk is too small to keep the chunk.
        let is_refill = chunk.provenance == Provenance::Fill && earlier_count > 0;
        let read_count = u64::from(earlier_count)
            + chunk.reader_count.load(Relaxed)
            + BLOCKING_READ_WEIGHT * u64::from(chunk.provenance == Provenance::Disk);
        if read_count < RETENTION_READ_COUNT && !is_refill {
            self.read_counts.insert(hash, read_count as u8);
            self.chunks.remove(&chunk.key);
        } else {
            chunk.is_retained.store(true, Relaxed);
            self.read_counts.remove(&hash);
        }
    }

    /// Keeps a quarter of the capacity, which is twice what read-ahead may use.
    pub fn shrink(&self) {
        self.chunks.set_capacity(self.chunks.capacity() / 4);
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.chunks.weight()
    }
}
