//! The bounded memory cache of verified content, which is the only source of tagged blob bytes.

use std::sync::LazyLock;

use bytes::Bytes;
use prometheus::{IntCounter, register_int_counter};
use quick_cache::{Weighter, sync::Cache};
use splitkey_store::{BlobRef, BlobStore, ReadError};

use super::WINDOW_SIZE;

/// Memory that an entry needs beside its content: key, table slot, ghost entry and reference count.
const ENTRY_OVERHEAD: u64 = 256;

static DISK_READ_BYTES: LazyLock<IntCounter> = LazyLock::new(|| {
    register_int_counter!(
        "splitkey_origin_disk_read_bytes_total",
        "Bytes read from the blob store and verified into the memory cache"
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

/// Holds windows in anonymous memory, because an evicted page of a mapped file would return unverified.
pub(super) struct WindowCache {
    store: BlobStore,
    windows: Cache<WindowKey, Bytes, WindowWeighter>,
}

impl WindowCache {
    pub fn new(store: BlobStore, capacity: u64) -> Self {
        LazyLock::force(&DISK_READ_BYTES);
        let window_count = capacity.div_ceil(WINDOW_SIZE) as usize;
        Self {
            store,
            windows: Cache::with_weighter(window_count, capacity, WindowWeighter),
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
            let mut buffer = vec![0; (blob.size - start).min(WINDOW_SIZE) as usize];
            self.store.read_verified(blob, start, &mut buffer)?;
            DISK_READ_BYTES.inc_by(buffer.len() as u64);
            Ok::<_, ReadError>(buffer.into())
        })?;
        Ok(skip_to_offset(window, offset))
    }
}

fn skip_to_offset(mut window: Bytes, offset: u64) -> Bytes {
    bytes::Buf::advance(&mut window, (offset % WINDOW_SIZE) as usize);
    window
}
