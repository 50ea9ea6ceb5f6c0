//! Reference counts that protect blobs from removal.

use std::{fmt, sync::Arc};

use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use crate::BlobRef;

/// Aligned so that two shards never share a cache line.
#[derive(Default)]
#[repr(align(64))]
struct Shard(Mutex<FxHashMap<BlobRef, usize>>);

/// Pin counts, sharded by the first byte of the hash.
pub(crate) struct PinTable([Arc<Shard>; 256]);

impl PinTable {
    pub fn new() -> Self {
        Self(std::array::from_fn(|_| Arc::default()))
    }

    pub fn pin(&self, blob: BlobRef) -> BlobPin {
        BlobPin::new(self.get_shard(blob), blob)
    }

    pub fn is_pinned(&self, blob: BlobRef) -> bool {
        self.get_shard(blob).0.lock().contains_key(&blob)
    }

    fn get_shard(&self, blob: BlobRef) -> &Arc<Shard> {
        &self.0[usize::from(blob.hash.0[0])]
    }
}

/// Keeps [`BlobStore::remove`](crate::BlobStore::remove) from deleting a blob until dropped.
pub struct BlobPin {
    shard: Arc<Shard>,
    blob: BlobRef,
}

impl BlobPin {
    fn new(shard: &Arc<Shard>, blob: BlobRef) -> Self {
        *shard.0.lock().entry(blob).or_default() += 1;
        Self {
            shard: shard.clone(),
            blob,
        }
    }

    pub fn blob(&self) -> BlobRef {
        self.blob
    }
}

impl Clone for BlobPin {
    fn clone(&self) -> Self {
        Self::new(&self.shard, self.blob)
    }
}

impl Drop for BlobPin {
    fn drop(&mut self) {
        let mut counts = self.shard.0.lock();
        match counts.get_mut(&self.blob) {
            Some(count) if *count > 1 => *count -= 1,
            _ => drop(counts.remove(&self.blob)),
        }
    }
}

impl fmt::Debug for BlobPin {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("BlobPin").field(&self.blob).finish()
    }
}
