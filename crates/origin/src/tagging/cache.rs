//! The bounded memory cache of verified content. All tagged blob bytes are read through it.

use std::{hash::BuildHasher, sync::LazyLock};

use bytes::Bytes;
use prometheus::{IntCounter, register_int_counter};
use quick_cache::{Weighter, sync::Cache};
use rustc_hash::FxBuildHasher;
use splitkey_store::{BlobRef, BlobStore, ProofCache, ReadError};

use super::WINDOW_SIZE;

/// Memory that an entry needs beside its content: key, table slot, ghost entry and reference count.
const ENTRY_OVERHEAD: u64 = 256;

/// A window is inserted once it has missed this often. Until then it is read from the kernel's page
/// cache, which costs less than the first write to new memory (journal/verified-loading.md).
pub(super) const ADMISSION_MISS_COUNT: u8 = 4;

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
    /// The windows that have missed recently, by the hash of their key.
    miss_counts: Cache<u64, u8>,
}

impl WindowCache {
    pub fn new(store: BlobStore, capacity: u64) -> Self {
        LazyLock::force(&DISK_READ_BYTES);
        let window_count = capacity.div_ceil(WINDOW_SIZE) as usize;
        Self {
            store,
            windows: Cache::with_weighter(window_count, capacity, WindowWeighter),
            miss_counts: Cache::new(window_count),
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
        if self.record_miss(blob, start, 1) {
            self.windows.insert((blob, start), window.clone());
        }
        Some(skip_to_offset(window, offset))
    }

    /// Records that `connection_count` connections missed the window at `start`. Returns true if it
    /// should now be inserted.
    pub fn record_miss(&self, blob: BlobRef, start: u64, connection_count: usize) -> bool {
        let hash = FxBuildHasher.hash_one((blob, start));
        let count = usize::from(self.miss_counts.get(&hash).unwrap_or(0)) + connection_count;
        let is_admitted = count >= usize::from(ADMISSION_MISS_COUNT);
        if is_admitted {
            self.miss_counts.remove(&hash);
        } else {
            self.miss_counts.insert(hash, count as u8);
        }
        is_admitted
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
