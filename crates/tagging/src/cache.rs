//! The bounded memory cache of verified content. All tagged blob bytes are read through it.

use std::{
    hash::BuildHasher,
    sync::{
        LazyLock,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use prometheus::{IntCounter, register_int_counter};
use quick_cache::{Weighter, sync::Cache};
use rustc_hash::FxBuildHasher;
use splitkey_store::{BlobRef, BlobStore, ProofCache, ReadError, Segment};

use super::CHUNK_SIZE;

/// Memory that an entry needs beside its content: key, table slot, ghost entry and reference count.
const ENTRY_OVERHEAD: u64 = 256;

static DISK_READ_BYTES: LazyLock<IntCounter> = LazyLock::new(|| {
    register_int_counter!(
        "splitkey_origin_disk_read_bytes_total",
        "Bytes read from the blob store and verified for tagging or passthrough"
    )
    .expect("the metric name is unique")
});

/// A blob and the offset of one of its chunks.
type ChunkKey = (BlobRef, u64);

#[derive(Clone)]
struct ChunkWeighter;

impl Weighter<ChunkKey, Bytes> for ChunkWeighter {
    fn weight(&self, _key: &ChunkKey, chunk: &Bytes) -> u64 {
        chunk.len() as u64 + ENTRY_OVERHEAD
    }
}

/// Memory for one verified chunk. Reusing it keeps it in the CPU's cache.
#[derive(Default)]
pub(super) struct ScanBuffer {
    content: Vec<u8>,
    proof_cache: ProofCache,
}

impl ScanBuffer {
    /// Verified only after a successful [`ChunkCache::read_chunk`].
    pub fn get_content(&self) -> &[u8] {
        &self.content
    }
}

/// Holds chunks in anonymous memory, because an evicted page of a mapped file would return unverified.
pub struct ChunkCache {
    store: BlobStore,
    chunks: Cache<ChunkKey, Bytes, ChunkWeighter>,
    /// The bytes that can be inserted before evictions begin.
    unused_capacity: AtomicU64,
    /// A direct-mapped table of the key hashes of chunks that bypassed the cache.
    bypassed_hashes: Box<[AtomicU64]>,
}

impl ChunkCache {
    pub(super) fn new(store: BlobStore, capacity: u64) -> Self {
        LazyLock::force(&DISK_READ_BYTES);
        let chunk_count = capacity.div_ceil(CHUNK_SIZE) as usize;
        Self {
            store,
            chunks: Cache::with_weighter(chunk_count, capacity, ChunkWeighter),
            unused_capacity: capacity.into(),
            bypassed_hashes: (0..=chunk_count).map(|_| AtomicU64::new(0)).collect(),
        }
    }

    /// Empties the cache and gives up three quarters of its capacity, for a successor's cache.
    pub fn shrink_capacity(&self) {
        self.unused_capacity.store(0, Relaxed);
        self.chunks.set_capacity(self.chunks.capacity() / 4);
        // Scattered survivors would keep most of the allocator's pages resident.
        self.chunks.clear();
    }

    pub(super) fn get_store(&self) -> &BlobStore {
        &self.store
    }

    /// Returns the bytes from `offset` to the end of its chunk, if they are cached.
    pub fn get_content(&self, blob: BlobRef, offset: u64) -> Option<Bytes> {
        let chunk = self.chunks.get(&(blob, offset - offset % CHUNK_SIZE))?;
        Some(skip_to_offset(chunk, offset))
    }

    /// Like [`Self::get_content`], but blocks to read and verify the chunk on a miss. Concurrent
    /// calls for one chunk share a read.
    pub fn load_content(&self, blob: BlobRef, offset: u64) -> Result<Bytes, ReadError> {
        let start = offset - offset % CHUNK_SIZE;
        let chunk = self.chunks.get_or_insert_with(&(blob, start), || {
            let mut buffer = ScanBuffer::default();
            self.read_chunk(blob, start, &mut buffer)?;
            self.charge_capacity(&buffer.content);
            Ok::<_, ReadError>(buffer.content.into())
        })?;
        Ok(skip_to_offset(chunk, offset))
    }

    /// Like [`Self::get_content`], but on a miss also reads and verifies a chunk that is in the
    /// kernel's page cache. That costs less than waking a loader. Does not wait for the disk.
    pub fn try_load_content(&self, blob: BlobRef, offset: u64) -> Option<Bytes> {
        if let Some(content) = self.get_content(blob, offset) {
            return Some(content);
        }
        let start = offset - offset % CHUNK_SIZE;
        let range = start..blob.size.min(start + CHUNK_SIZE);
        let chunk = Bytes::from(self.store.try_read_verified(blob, range)?);
        DISK_READ_BYTES.inc_by(chunk.len() as u64);
        if !self.should_bypass(blob, start) {
            self.charge_capacity(&chunk);
            self.chunks.insert((blob, start), chunk.clone());
        }
        Some(skip_to_offset(chunk, offset))
    }

    /// Blocks to read and verify all of a small blob at once, and caches its chunks for the tags.
    pub fn load_blob(&self, blob: BlobRef) -> Result<Bytes, ReadError> {
        let mut content = vec![0; blob.size as usize];
        self.store.read_verified(blob, 0, &mut content)?;
        Ok(self.insert_blob(blob, content.into()))
    }

    /// Like [`Self::load_blob`], but does not wait for the disk.
    pub fn try_load_blob(&self, blob: BlobRef) -> Option<Bytes> {
        let content = self.store.try_read_verified(blob, 0..blob.size)?;
        Some(self.insert_blob(blob, content.into()))
    }

    fn insert_blob(&self, blob: BlobRef, content: Bytes) -> Bytes {
        DISK_READ_BYTES.inc_by(blob.size);
        for (index, chunk) in content.chunks(CHUNK_SIZE as usize).enumerate() {
            self.charge_capacity(chunk);
            // A slice would keep the memory of evicted chunks.
            let chunk = match blob.size {
                ..=CHUNK_SIZE => content.clone(),
                _ => Bytes::copy_from_slice(chunk),
            };
            self.chunks.insert((blob, index as u64 * CHUNK_SIZE), chunk);
        }
        content
    }

    fn charge_capacity(&self, chunk: &[u8]) {
        let weight = chunk.len() as u64 + ENTRY_OVERHEAD;
        (self.unused_capacity).update(Relaxed, Relaxed, |unused| unused.saturating_sub(weight));
    }

    /// Returns true if inserting the chunk at `start` would evict another one, and it has not
    /// bypassed the cache recently. Content that is read only once is then never inserted.
    pub(super) fn should_bypass(&self, blob: BlobRef, start: u64) -> bool {
        if self.unused_capacity.load(Relaxed) > 0 || self.contains_chunk(blob, start) {
            return false;
        }
        let hash = FxBuildHasher.hash_one((blob, start));
        self.bypassed_hashes[hash as usize % self.bypassed_hashes.len()].swap(hash, Relaxed) != hash
    }

    pub(super) fn contains_chunk(&self, blob: BlobRef, start: u64) -> bool {
        self.chunks.contains_key(&(blob, start))
    }

    /// Blocks to read and verify the chunk at `start`, without inserting it. It uses a remote segment
    /// that has already been fetched, but does not wait for the network.
    pub(super) fn read_chunk<'a>(
        &self,
        blob: BlobRef,
        start: u64,
        buffer: &'a mut ScanBuffer,
    ) -> Result<&'a [u8], ReadError> {
        let ScanBuffer {
            content,
            proof_cache,
        } = buffer;
        content.resize((blob.size - start).min(CHUNK_SIZE) as usize, 0);
        let result = (self.store).read_verified_with(blob, start, content, proof_cache);
        if let Some(reader) = self.store.get_fallback_reader(&result)
            && let Some(fetched) = reader.get_cached_segment(Segment::from_offset(blob, start))
        {
            let range = start..start + content.len() as u64;
            content.copy_from_slice(fetched.get_content(range));
            return Ok(content);
        }
        result?;
        DISK_READ_BYTES.inc_by(content.len() as u64);
        Ok(content)
    }
}

fn skip_to_offset(mut chunk: Bytes, offset: u64) -> Bytes {
    bytes::Buf::advance(&mut chunk, (offset % CHUNK_SIZE) as usize);
    chunk
}
