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
use splitkey_store::{BlobRef, BlobStore, ProofCache, ReadError};

use super::WINDOW_SIZE;

/// Memory that an entry needs beside its content: key, table slot, ghost entry and reference count.
const ENTRY_OVERHEAD: u64 = 256;

static DISK_READ_BYTES: LazyLock<IntCounter> = LazyLock::new(|| {
    register_int_counter!(
        "splitkey_origin_disk_read_bytes_total",
        "Bytes read from the blob store and verified for tagging or passthrough"
    )
    .expect("the metric name is unique")
});

/// A blob and the offset of one of its windows.
type WindowKey = (BlobRef, u64);

#[derive(Clone)]
struct WindowWeighter;

impl Weighter<WindowKey, Bytes> for WindowWeighter {
    fn weight(&self, _key: &WindowKey, window: &Bytes) -> u64 {
        window.len() as u64 + ENTRY_OVERHEAD
    }
}

/// Memory for one verified window. Reusing it keeps it in the CPU's cache.
#[derive(Default)]
pub(super) struct ScanBuffer {
    content: Vec<u8>,
    proof_cache: ProofCache,
}

/// Holds windows in anonymous memory, because an evicted page of a mapped file would return unverified.
pub(super) struct WindowCache {
    store: BlobStore,
    windows: Cache<WindowKey, Bytes, WindowWeighter>,
    /// The bytes that can be inserted before evictions begin.
    unused_capacity: AtomicU64,
    /// A direct-mapped table of the key hashes of windows that bypassed the cache.
    bypassed_hashes: Box<[AtomicU64]>,
}

impl WindowCache {
    pub fn new(store: BlobStore, capacity: u64) -> Self {
        LazyLock::force(&DISK_READ_BYTES);
        let window_count = capacity.div_ceil(WINDOW_SIZE) as usize;
        Self {
            store,
            windows: Cache::with_weighter(window_count, capacity, WindowWeighter),
            unused_capacity: capacity.into(),
            bypassed_hashes: (0..=window_count).map(|_| AtomicU64::new(0)).collect(),
        }
    }

    /// Returns the bytes from `offset` to the end of its window, if they are cached.
    pub fn get_content(&self, blob: BlobRef, offset: u64) -> Option<Bytes> {
        let window = self.windows.get(&(blob, offset - offset % WINDOW_SIZE))?;
        Some(skip_to_offset(window, offset))
    }

    /// Like [`Self::get_content`], but blocks to read and verify the window on a miss. Concurrent
    /// calls for one window share a read.
    pub fn load_content(&self, blob: BlobRef, offset: u64) -> Result<Bytes, ReadError> {
        let start = offset - offset % WINDOW_SIZE;
        let window = self.windows.get_or_insert_with(&(blob, start), || {
            let mut buffer = ScanBuffer::default();
            self.read_window(blob, start, &mut buffer)?;
            self.charge_capacity(&buffer.content);
            Ok::<_, ReadError>(buffer.content.into())
        })?;
        Ok(skip_to_offset(window, offset))
    }

    /// Like [`Self::get_content`], but on a miss also reads and verifies a window that is in the
    /// kernel's page cache. That costs less than waking a loader. Does not wait for the disk.
    pub fn try_load_content(&self, blob: BlobRef, offset: u64) -> Option<Bytes> {
        if let Some(content) = self.get_content(blob, offset) {
            return Some(content);
        }
        let start = offset - offset % WINDOW_SIZE;
        let range = start..blob.size.min(start + WINDOW_SIZE);
        let window = Bytes::from(self.store.try_read_verified(blob, range)?);
        DISK_READ_BYTES.inc_by(window.len() as u64);
        if !self.should_bypass(blob, start) {
            self.charge_capacity(&window);
            self.windows.insert((blob, start), window.clone());
        }
        Some(skip_to_offset(window, offset))
    }

    fn charge_capacity(&self, window: &[u8]) {
        let weight = window.len() as u64 + ENTRY_OVERHEAD;
        (self.unused_capacity).update(Relaxed, Relaxed, |unused| unused.saturating_sub(weight));
    }

    /// Returns true if inserting the window at `start` would evict another one, and it has not
    /// bypassed the cache recently. Content that is read only once is then never inserted.
    pub fn should_bypass(&self, blob: BlobRef, start: u64) -> bool {
        if self.unused_capacity.load(Relaxed) > 0 || self.contains_window(blob, start) {
            return false;
        }
        let hash = FxBuildHasher.hash_one((blob, start));
        self.bypassed_hashes[hash as usize % self.bypassed_hashes.len()].swap(hash, Relaxed) != hash
    }

    pub fn contains_window(&self, blob: BlobRef, start: u64) -> bool {
        self.windows.contains_key(&(blob, start))
    }

    /// Blocks to read and verify the window at `start`, without inserting it.
    pub fn read_window<'a>(
        &self,
        blob: BlobRef,
        start: u64,
        buffer: &'a mut ScanBuffer,
    ) -> Result<&'a [u8], ReadError> {
        let ScanBuffer {
            content,
            proof_cache,
        } = buffer;
        content.resize((blob.size - start).min(WINDOW_SIZE) as usize, 0);
        self.store
            .read_verified_with(blob, start, content, proof_cache)?;
        DISK_READ_BYTES.inc_by(content.len() as u64);
        Ok(content)
    }
}

fn skip_to_offset(mut window: Bytes, offset: u64) -> Bytes {
    bytes::Buf::advance(&mut window, (offset % WINDOW_SIZE) as usize);
    window
}
