//! A *record* is a segment on disk: its content, a checksum of each chunk, and its proof.

use std::{
    fs::File,
    io::{self, ErrorKind},
    os::fd::AsRawFd,
    sync::Arc,
};

use bytes::Bytes;
use splitkey_link::fill::ChunkBuffer;
use splitkey_store::{BlobRef, Proof, Segment, has_uncached_page};
use twox_hash::XxHash3_64;

use crate::cache::{CHUNK_SIZE, memory::Chunk};

pub(in crate::cache) type Checksum = [u8; 8];

/// What follows a segment's content.
pub(super) struct Trailer {
    segment: Segment,
    pub proof: Arc<Proof>,
    checksums: Vec<Checksum>,
}

impl Trailer {
    pub fn get_size(segment: &Segment) -> u64 {
        let proof_size = Proof::get_encoded_size(segment.blob, &segment.range());
        (get_checksums_size(segment) + proof_size) as u64
    }

    /// `chunks` are all those of `segment`.
    pub fn encode(segment: &Segment, chunks: &[Arc<Chunk>]) -> Vec<u8> {
        let mut trailer = Vec::from_iter(chunks.iter().flat_map(|chunk| chunk.get_checksum()));
        trailer.extend_from_slice(&chunks[0].proof.encode(&segment.range()));
        trailer
    }

    pub fn decode(segment: Segment, bytes: &[u8]) -> io::Result<Self> {
        let (checksums, encoded) = bytes.split_at(get_checksums_size(&segment));
        let proof = Proof::decode(segment.blob, &segment.range(), encoded);
        Ok(Self {
            segment,
            proof: Arc::new(proof.map_err(io::Error::other)?),
            checksums: checksums.as_chunks().0.into(),
        })
    }

    fn check_chunk(&self, index: usize, data: &[u8]) -> io::Result<()> {
        let offset = self.segment.range().start + index as u64 * CHUNK_SIZE;
        if compute_checksum(self.segment.blob, offset, data) != self.checksums[index] {
            return Err(io::Error::other(format!(
                "chunk {index} does not match its checksum"
            )));
        }
        Ok(())
    }
}

/// A segment in a file of its own or in a pack.
pub(super) struct StoredSegment<'a> {
    pub segment: Segment,
    pub file: &'a File,
    pub offset: u64,
    /// If false, only the page cache is read.
    pub may_wait: bool,
}

impl StoredSegment<'_> {
    pub fn read_trailer(&self) -> io::Result<Trailer> {
        let bytes = self.read_range(self.segment.size(), Trailer::get_size(&self.segment))?;
        Trailer::decode(self.segment, &bytes)
    }

    /// Returns chunk `index` of the segment, if it matches its checksum.
    pub fn read_chunk(&self, trailer: &Trailer, index: usize) -> io::Result<Bytes> {
        let offset = index as u64 * CHUNK_SIZE;
        let data = self.read_range(offset, CHUNK_SIZE.min(self.segment.size() - offset))?;
        trailer.check_chunk(index, &data)?;
        Ok(data)
    }

    /// Reads and checks a segment of one chunk, with one system call.
    pub fn read_only_chunk(&self) -> io::Result<(Bytes, Arc<Proof>)> {
        let size = self.segment.size();
        let mut data = self.read_range(0, size + Trailer::get_size(&self.segment))?;
        let trailer = Trailer::decode(self.segment, &data[size as usize..])?;
        data.truncate(size as usize);
        trailer.check_chunk(0, &data)?;
        Ok((data, trailer.proof))
    }

    #[allow(unsafe_code)]
    fn read_range(&self, offset: u64, length: u64) -> io::Result<Bytes> {
        // `RWF_NOWAIT` submits reads of missing pages, also of those after the requested range, which blocks
        // while the disk's queue is full.
        let content_end = self.segment.size().max(offset + length);
        let range = self.offset + offset..self.offset + content_end;
        if !self.may_wait && has_uncached_page(self.file, range) {
            return Err(ErrorKind::WouldBlock.into());
        }
        if length == CHUNK_SIZE {
            let mut data = ChunkBuffer::allocate();
            // SAFETY: `data` has `length` bytes.
            unsafe { self.read_exact(offset, data.as_mut_ptr(), data.len())? };
            return Ok(data.into());
        }
        let mut data = Vec::with_capacity(length as usize);
        // SAFETY: `data` has capacity for `length` bytes, which a successful read initializes.
        unsafe {
            self.read_exact(offset, data.as_mut_ptr(), length as usize)?;
            data.set_len(length as usize);
        }
        Ok(data.into())
    }

    /// Reads into uninitialized memory, which rustix's `preadv2` cannot do. A regular file gives a
    /// short read only at its end, at an error, or where `RWF_NOWAIT` stops it.
    ///
    /// # Safety
    /// `output` must be valid for writes of `length` bytes.
    #[allow(unsafe_code)]
    unsafe fn read_exact(&self, offset: u64, output: *mut u8, length: usize) -> io::Result<()> {
        let buffer = libc::iovec {
            iov_base: output.cast(),
            iov_len: length,
        };
        let (descriptor, offset) = (self.file.as_raw_fd(), self.offset + offset);
        let flags = if self.may_wait { 0 } else { libc::RWF_NOWAIT };
        // SAFETY: the caller guarantees that `buffer` is writable.
        let result = unsafe { libc::preadv2(descriptor, &buffer, 1, offset as _, flags) };
        if usize::try_from(result).map_err(|_| io::Error::last_os_error())? != length {
            return Err(ErrorKind::UnexpectedEof.into());
        }
        Ok(())
    }
}

fn get_checksums_size(segment: &Segment) -> usize {
    segment.size().div_ceil(CHUNK_SIZE) as usize * size_of::<Checksum>()
}

/// Detects damage to a chunk that BLAKE3 verified before it was written, at a fraction of the cost.
/// The seed binds the chunk to its blob and offset, so a misplaced chunk fails too.
pub(in crate::cache) fn compute_checksum(blob: BlobRef, offset: u64, data: &[u8]) -> Checksum {
    XxHash3_64::oneshot_with_seed(XxHash3_64::oneshot_with_seed(offset, &blob.hash.0), data)
        .to_le_bytes()
}
