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
use parking_lot::Mutex;
use rustix::mm::{Advice, MapFlags, ProtFlags, madvise, mmap_anonymous};

use super::CHUNK_SIZE;

const BUFFER_SIZE: usize = CHUNK_SIZE as usize;
/// Address space is mapped in regions of this size, which are never unmapped.
const REGION_SIZE: usize = 64 << 20;
/// The pages of further free buffers are returned to the kernel.
const MAX_RESIDENT_COUNT: usize = 64;

type Memory = &'static mut [u8];

/// The free buffers.
struct Pool {
    resident: Vec<Memory>,
    unbacked: Vec<Memory>,
}

static POOL: Mutex<Pool> = Mutex::new(Pool {
    resident: Vec::new(),
    unbacked: Vec::new(),
});

/// [`CHUNK_SIZE`] bytes, which initially are zeros or the content of an earlier chunk.
pub struct ChunkBuffer(Memory);

impl ChunkBuffer {
    pub fn allocate() -> Self {
        let Pool { resident, unbacked } = &mut *POOL.lock();
        loop {
            if let Some(memory) = resident.pop().or_else(|| unbacked.pop()) {
                return Self(memory);
            }
            unbacked.extend(map_region().chunks_exact_mut(BUFFER_SIZE).rev());
        }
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

impl Drop for ChunkBuffer {
    fn drop(&mut self) {
        let (memory, mut pool) = (std::mem::take(&mut self.0), POOL.lock());
        if pool.resident.len() < MAX_RESIDENT_COUNT {
            return pool.resident.push(memory);
        }
        drop(pool);
        // SAFETY: `memory` is whole pages of a private mapping, and is borrowed exclusively. It reads as zeros afterwards.
        let _ = unsafe {
            madvise(
                memory.as_mut_ptr().cast(),
                BUFFER_SIZE,
                Advice::LinuxDontNeed,
            )
        };
        POOL.lock().unbacked.push(memory);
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
