//! The memory through which uploads pass to the bucket, and each credential's share of it.

use std::{collections::HashMap, io, sync::Arc, time::Duration};

use parking_lot::{Condvar, Mutex};

/// For all uploads at one origin. One publish uses up to 640 MiB, and two with blobs of 64 MiB use 1 GiB.
const MEMORY_SIZE: u64 = 1280 << 20;
/// A credential may hold at most this multiple of the unused memory, so one alone gets 4/5.
const SHARE_FACTOR: u64 = 4;
/// An upload that waits holds up the others on its connection, so it is soon sent to another origin.
const MEMORY_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct UploadMemory {
    /// Has no entry for a credential that holds nothing.
    size_by_credential: Mutex<HashMap<Arc<str>, u64>>,
    release_signal: Condvar,
}

/// Returns its memory when dropped.
pub(super) struct MemoryPermit {
    memory: Arc<UploadMemory>,
    credential: Arc<str>,
    size: u64,
}

fn has_room(sizes: &HashMap<Arc<str>, u64>, credential: &str, size: u64) -> bool {
    let unused_size = MEMORY_SIZE.checked_sub(sizes.values().sum::<u64>() + size);
    let own_size = sizes.get(credential).unwrap_or(&0) + size;
    unused_size.is_some_and(|unused_size| own_size <= SHARE_FACTOR * unused_size)
}

impl UploadMemory {
    /// Blocks.
    pub fn reserve_memory(
        self: &Arc<Self>,
        credential: &Arc<str>,
        size: u64,
    ) -> io::Result<MemoryPermit> {
        let mut sizes = self.size_by_credential.lock();
        let is_full = |sizes: &mut HashMap<_, _>| !has_room(sizes, credential, size);
        if (self
            .release_signal
            .wait_while_for(&mut sizes, is_full, MEMORY_TIMEOUT))
        .timed_out()
        {
            return Err(io::Error::other(format!(
                "{size} more bytes would exceed the share of {credential} in this origin's upload memory"
            )));
        }
        *sizes.entry(credential.clone()).or_default() += size;
        Ok(MemoryPermit {
            memory: self.clone(),
            credential: credential.clone(),
            size,
        })
    }
}

impl Drop for MemoryPermit {
    fn drop(&mut self) {
        let mut sizes = self.memory.size_by_credential.lock();
        match sizes.get_mut(&self.credential) {
            Some(size) if *size > self.size => *size -= self.size,
            _ => drop(sizes.remove(&self.credential)),
        }
        self.memory.release_signal.notify_all();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn credentials_that_take_their_shares_leave_memory_for_another() {
        const SIZE: u64 = 16 << 20;
        let memory = Arc::<UploadMemory>::default();
        let mut permits = ["first", "second", "third"].map(|credential| {
            Vec::from_iter(std::iter::from_fn(|| {
                let has_room = has_room(&memory.size_by_credential.lock(), credential, SIZE);
                has_room.then(|| memory.reserve_memory(&credential.into(), SIZE).unwrap())
            }))
        });
        assert_eq!(permits.each_ref().map(Vec::len), [64, 12, 3]);
        std::thread::scope(|scope| {
            scope.spawn(|| memory.reserve_memory(&"second".into(), SIZE).unwrap());
            permits[0].clear();
        });
        drop(permits);
        assert!(memory.size_by_credential.lock().is_empty());
    }
}
