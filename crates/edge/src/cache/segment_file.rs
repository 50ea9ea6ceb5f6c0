//! The format of a segment's file: its content, a checksum of each chunk, and its proof.

use std::{
    fs::File,
    io::{self, ErrorKind, Write},
    os::fd::AsRawFd,
    sync::Arc,
};

use splitkey_store::{BlobRef, Proof, Segment};
use twox_hash::XxHash3_64;

use super::{CHUNK_SIZE, disk_index::FileKey, memory::Chunk};

type Checksum = [u8; 8];

/// What follows the content in a segment's file.
pub(super) struct Trailer {
    pub segment: Segment,
    pub file_key: FileKey,
    pub proof: Arc<Proof>,
    checksums: Vec<Checksum>,
}

pub(super) struct SegmentFile {
    pub file: File,
    pub read_flags: libc::c_int,
}

impl SegmentFile {
    pub fn read_trailer(&self, segment: Segment, file_key: FileKey) -> io::Result<Trailer> {
        let length = u64::from(file_key.file_size) - segment.size();
        let trailer = self.read_range(segment.size(), length)?;
        let (checksums, encoded) = trailer.split_at(get_checksums_size(&segment));
        let proof = Proof::decode(segment.blob, &segment.range(), encoded);
        Ok(Trailer {
            segment,
            file_key,
            proof: Arc::new(proof.map_err(io::Error::other)?),
            checksums: checksums.as_chunks().0.into(),
        })
    }

    /// Returns chunk `index` of the segment, if it matches its checksum.
    pub fn read_chunk(&self, trailer: &Trailer, index: usize) -> io::Result<Vec<u8>> {
        let (segment, offset) = (trailer.segment, index as u64 * CHUNK_SIZE);
        let data = self.read_range(offset, CHUNK_SIZE.min(segment.size() - offset))?;
        let checksum = compute_checksum(segment.blob, segment.range().start + offset, &data);
        if checksum != trailer.checksums[index] {
            return Err(io::Error::other(format!(
                "chunk {index} does not match its checksum"
            )));
        }
        Ok(data)
    }

    /// Reads into uninitialized memory, which rustix's `preadv2` cannot do. A regular file gives a
    /// short read only at its end, at an error, or where `RWF_NOWAIT` stops it.
    #[allow(unsafe_code)]
    fn read_range(&self, offset: u64, length: u64) -> io::Result<Vec<u8>> {
        let mut data = Vec::<u8>::with_capacity(length as usize);
        let buffer = libc::iovec {
            iov_base: data.as_mut_ptr().cast(),
            iov_len: length as usize,
        };
        let descriptor = self.file.as_raw_fd();
        // SAFETY: `buffer` lies within the allocation of `data`.
        let result = unsafe { libc::preadv2(descriptor, &buffer, 1, offset as _, self.read_flags) };
        if u64::try_from(result).map_err(|_| io::Error::last_os_error())? != length {
            return Err(ErrorKind::UnexpectedEof.into());
        }
        // SAFETY: the kernel has initialized `length` bytes.
        unsafe { data.set_len(length as usize) };
        Ok(data)
    }
}

/// Writes all `chunks` of `segment`, and then its trailer.
pub(super) fn write_chunks(
    mut file: File,
    segment: &Segment,
    chunks: &[Arc<Chunk>],
) -> io::Result<()> {
    let mut trailer = Vec::new();
    for (chunk, offset) in chunks
        .iter()
        .zip(segment.range().step_by(CHUNK_SIZE as usize))
    {
        trailer.extend(compute_checksum(segment.blob, offset, &chunk.data));
        file.write_all(&chunk.data)?;
    }
    trailer.extend_from_slice(&chunks[0].proof.encode(&segment.range()));
    file.write_all(&trailer)
}

pub(super) fn get_checksums_size(segment: &Segment) -> usize {
    segment.size().div_ceil(CHUNK_SIZE) as usize * size_of::<Checksum>()
}

/// Detects damage to a chunk that BLAKE3 verified before it was written, at a fraction of the cost.
/// The seed binds the chunk to its blob and offset, so a misplaced chunk fails too.
fn compute_checksum(blob: BlobRef, offset: u64, data: &[u8]) -> Checksum {
    XxHash3_64::oneshot_with_seed(XxHash3_64::oneshot_with_seed(offset, &blob.hash.0), data)
        .to_le_bytes()
}
