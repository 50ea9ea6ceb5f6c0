//! Recycled, page-aligned memory for full chunks.
//!
//! `O_DIRECT` writes such a chunk where it is. The allocator staggers blocks of this size within a page,
//! and takes a quarter more memory for an aligned one.

#![allow(unsafe_code)]

use std::{
    alloc::{Layout, handle_alloc_error},
    ops::{Deref, DerefMut},
    ptr::null_mut,
};

use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};
use rustix::mm::{Advice, MapFlags, ProtFlags, madvise, mmap_anonymous};

use super::CHUNK_SIZE;

const BUFFER_SIZE: usize = CHUNK_SIZE as usize;
/// Address space is mapped in regions of this size, which are never unmapped.
const REGION_SIZE: usize = 64 << 20;
const MIN_RESIDENT_LIMIT: usize = 64;
const MIN_PAGE_SIZE: usize = 4096;

type Memory = &'static mut [u8];

/// The free buffers.
struct Pool {
    resident: Vec<Memory>,
    resident_limit: usize,
    unbacked: Vec<Memory>,
}

impl Pool {
    fn take_unbacked(&mut self) -> Memory {
        if self.unbacked.is_empty() {
            (self.unbacked).extend(map_region().chunks_exact_mut(BUFFER_SIZE).rev());
        }
        self.unbacked.pop().expect("a region has buffers")
    }
}

static POOL: Mutex<Pool> = Mutex::new(Pool {
    resident: Vec::new(),
    resident_limit: MIN_RESIDENT_LIMIT,
    unbacked: Vec::new(),
});

/// [`CHUNK_SIZE`] bytes, which initially are zeros or the content of an earlier chunk.
pub struct ChunkBuffer(Memory);

impl ChunkBuffer {
    pub fn allocate() -> Self {
        let mut pool = POOL.lock();
        Self(pool.resident.pop().unwrap_or_else(|| pool.take_unbacked()))
    }

    /// Lets the process keep `size` bytes of free buffers in memory.
    pub fn set_reserve_size(size: u64) {
        let mut pool = POOL.lock();
        pool.resident_limit = MIN_RESIDENT_LIMIT.max((size / CHUNK_SIZE) as usize);
        release_excess(pool);
    }

    /// Blocks until the free buffers in memory have reached the reserve's size.
    pub fn prefault_reserve() {
        let mut pool = POOL.lock();
        while pool.resident.len() < pool.resident_limit {
            let memory = pool.take_unbacked();
            MutexGuard::unlocked(&mut pool, || {
                (memory.iter_mut().step_by(MIN_PAGE_SIZE)).for_each(|byte| *byte = 0);
            });
            pool.resident.push(memory);
        }
        release_excess(pool);
    }

    /// Copies `data` into a buffer if it is a full chunk, and otherwise to the heap.
    pub fn copy_chunk(data: &[u8]) -> Bytes {
        if data.len() != BUFFER_SIZE {
            return Bytes::copy_from_slice(data);
        }
        let mut buffer = Self::allocate();
        buffer.copy_from_slice(data);
        buffer.into()
    }
}

fn map_region() -> Memory {
    let protection = ProtFlags::READ | ProtFlags::WRITE;
    // SAFETY: the kernel chooses an unused address.
    let result = unsafe { mmap_anonymous(null_mut(), REGION_SIZE, protection, MapFlags::PRIVATE) };
    let Ok(address) = result else {
        handle_alloc_error(Layout::new::<[u8; REGION_SIZE]>());
    };
    // SAFETY: the advice changes no content. The mapping is zeroed, permanent and has no other reference.
    unsafe {
        let _ = madvise(address, REGION_SIZE, Advice::LinuxHugepage);
        std::slice::from_raw_parts_mut(address.cast(), REGION_SIZE)
    }
}

/// Returns to the kernel the pages of the free buffers beyond the limit.
fn release_excess(mut pool: MutexGuard<'_, Pool>) {
    while pool.resident.len() > pool.resident_limit
        && let Some(memory) = pool.resident.pop()
    {
        let address = memory.as_mut_ptr().cast();
        // SAFETY: `memory` is whole pages of a private mapping, and is borrowed exclusively. It reads as zeros afterwards.
        let discard_pages = || unsafe { madvise(address, BUFFER_SIZE, Advice::LinuxDontNeed) };
        let _ = MutexGuard::unlocked(&mut pool, discard_pages);
        pool.unbacked.push(memory);
    }
}

impl Drop for ChunkBuffer {
    fn drop(&mut self) {
        let mut pool = POOL.lock();
        pool.resident.push(std::mem::take(&mut self.0));
        release_excess(pool);
    }
}

impl Deref for ChunkBuffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        self.0
    }
}

impl DerefMut for ChunkBuffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        self.0
    }
}

impl AsRef<[u8]> for ChunkBuffer {
    fn as_ref(&self) -> &[u8] {
        self.0
    }
}

impl From<ChunkBuffer> for Bytes {
    fn from(buffer: ChunkBuffer) -> Self {
        Bytes::from_owner(buffer)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn live_chunks_are_aligned_and_keep_their_content_while_others_are_recycled() {
        let create_chunk = |index: usize| {
            let chunk = ChunkBuffer::copy_chunk(&vec![index as u8; BUFFER_SIZE]);
            assert!(chunk.as_ptr().addr().is_multiple_of(4096));
            (index, chunk)
        };
        let chunk_count = REGION_SIZE / BUFFER_SIZE + 1;
        let mut chunks = Vec::from_iter((0..chunk_count).map(create_chunk));
        chunks.retain(|(index, _)| index % 2 == 0);
        chunks.extend((1..chunk_count).step_by(2).map(create_chunk));
        for (index, chunk) in chunks {
            assert!(chunk == vec![index as u8; BUFFER_SIZE], "chunk {index}");
        }
    }
}
