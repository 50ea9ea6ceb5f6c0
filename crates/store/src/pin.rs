//! Reference counts that protect blobs from removal.

use std::{fmt, sync::Arc, time::Instant};

use parking_lot::{Mutex, MutexGuard};
use rustc_hash::FxHashMap;

use crate::{BlobRef, SavedLease, lease::LeaseTable};

/// Aligned so that two shards never share a cache line.
#[derive(Default)]
#[repr(align(64))]
struct Shard {
    counts: Mutex<FxHashMap<BlobRef, usize>>,
    leases: Mutex<LeaseTable>,
}

/// Pin counts and leases, sharded by the first byte of the hash.
pub(crate) struct PinTable([Arc<Shard>; 256]);

impl PinTable {
    pub fn new() -> Self {
        Self(std::array::from_fn(|_| Arc::default()))
    }

    pub fn pin(&self, blob: BlobRef) -> BlobPin {
        BlobPin::new(self.get_shard(blob), blob)
    }

    pub fn is_pinned(&self, blob: BlobRef) -> bool {
        self.get_shard(blob).counts.lock().contains_key(&blob)
            || self.lock_leases(blob).is_leased(blob, Instant::now())
    }

    pub fn list_pins(&self) -> Vec<(BlobRef, usize)> {
        Vec::from_iter(self.0.iter().flat_map(|shard| shard.counts.lock().clone()))
    }

    pub fn lock_leases(&self, blob: BlobRef) -> MutexGuard<'_, LeaseTable> {
        self.get_shard(blob).leases.lock()
    }

    pub fn list_leases(&self) -> Vec<SavedLease> {
        let (mut leases, now) = (Vec::new(), Instant::now());
        for shard in &self.0 {
            leases.extend(shard.leases.lock().iter_leases(now));
        }
        leases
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
        *shard.counts.lock().entry(blob).or_default() += 1;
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
        let mut counts = self.shard.counts.lock();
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
