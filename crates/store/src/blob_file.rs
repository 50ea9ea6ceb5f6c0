//! One blob on an origin's disk: its content, the tree node of each group, and the tree node of
//! each segment. A blob of one group has no nodes. Stored nodes are as untrusted as the content.

use std::{
    fs::File,
    io::{self, Write},
    num::NonZeroU64,
    ops::Range,
    path::Path,
    sync::Arc,
};

use blake3::hazmat::ChainingValue;
use rustix::fs::{Advice, fadvise};
use tempfile::{NamedTempFile, TempPath};

use crate::{
    BlobRef, GROUP_SIZE, Proof, ReadError, SEGMENT_SIZE, Segment,
    io_mode::IoMode,
    proof::{NODE_SIZE, Node, compute_node, encode_proof, hash_group, matches_root},
    tree::TreeLevels,
};

const GROUPS_PER_SEGMENT: u64 = SEGMENT_SIZE / GROUP_SIZE;
const WRITE_SIZE: usize = 4 * GROUP_SIZE as usize;

pub(crate) fn get_file_size(blob: BlobRef) -> u64 {
    if blob.size <= GROUP_SIZE {
        return blob.size;
    }
    let node_count = blob.size.div_ceil(GROUP_SIZE) + blob.size.div_ceil(SEGMENT_SIZE);
    blob.size.saturating_add(node_count * NODE_SIZE as u64)
}

/// A network file system may report a write error only here, and not to a later `fsync` of another
/// descriptor.
pub(crate) fn close_file(file: File) -> io::Result<()> {
    Ok(nix::unistd::close(file)?)
}

/// Receives the content of one blob. Dropping it deletes what was written.
pub struct BlobWriter<Output = NamedTempFile> {
    blob: BlobRef,
    file: Output,
    buffer: Vec<u8>,
    leaves: Vec<ChainingValue>,
    has_failed: bool,
}

/// A verified blob that awaits [`BlobStore::commit`](crate::BlobStore::commit). It holds no file
/// descriptor. Dropping it deletes its file.
#[derive(Debug)]
pub struct StagedBlob {
    pub(crate) blob: BlobRef,
    pub(crate) path: TempPath,
}

impl StagedBlob {
    pub fn get_path(&self) -> &Path {
        &self.path
    }

    pub fn blob(&self) -> BlobRef {
        self.blob
    }
}

impl BlobWriter {
    pub(crate) fn create(directory: &Path, blob: BlobRef) -> io::Result<Self> {
        Ok(Self::new(NamedTempFile::new_in(directory)?, blob))
    }

    /// Fails with [`io::ErrorKind::InvalidData`] unless the content has the blob's size and hash.
    pub fn finish(self) -> io::Result<StagedBlob> {
        let (blob, (file, path)) = (self.blob, self.finish_output()?.into_parts());
        close_file(file)?;
        Ok(StagedBlob { blob, path })
    }

    /// Like [`Self::finish`], and syncs the descriptor that was written. A network file system may
    /// report a write error to no other descriptor.
    pub fn finish_durably(self) -> io::Result<StagedBlob> {
        let (blob, file) = (self.blob, self.finish_output()?);
        file.as_file().sync_all()?;
        let path = file.into_temp_path();
        Ok(StagedBlob { blob, path })
    }
}

impl<Output: Write> BlobWriter<Output> {
    pub(crate) fn new(file: Output, blob: BlobRef) -> Self {
        Self {
            blob,
            file,
            buffer: Vec::with_capacity(blob.size.min(WRITE_SIZE as u64) as usize),
            leaves: Vec::new(),
            has_failed: false,
        }
    }

    /// Verifies the content and writes the tree nodes.
    pub(crate) fn finish_output(mut self) -> io::Result<Output> {
        let blob = self.blob;
        if self.get_received_size() != blob.size {
            return Err(self.describe_mismatch("size"));
        }
        if blob.size <= GROUP_SIZE {
            if BlobRef::from_content(&self.buffer) != blob {
                return Err(self.describe_mismatch("hash"));
            }
            self.file.write_all(&self.buffer)?;
        } else {
            self.write_buffer()?;
            let find_leaf = |node: &Node| {
                (node.end - node.start == 1).then(|| self.leaves[node.start as usize])
            };
            if !matches_root(blob, &find_leaf) {
                return Err(self.describe_mismatch("hash"));
            }
            let segment_nodes: Vec<_> = Segment::list(blob)
                .map(|segment| compute_node(&get_segment_node(segment), &find_leaf))
                .collect();
            self.leaves.extend(segment_nodes);
            self.file.write_all(self.leaves.as_flattened())?;
        }
        Ok(self.file)
    }

    fn get_received_size(&self) -> u64 {
        self.leaves.len() as u64 * GROUP_SIZE + self.buffer.len() as u64
    }

    fn write_buffer(&mut self) -> io::Result<()> {
        // After a partial write, the file no longer matches the hashed bytes.
        if std::mem::replace(&mut self.has_failed, true) {
            return Err(io::Error::other("an earlier write of this blob failed"));
        }
        self.file.write_all(&self.buffer)?;
        self.has_failed = false;
        for group in self.buffer.chunks(GROUP_SIZE as usize) {
            self.leaves
                .push(hash_group(self.leaves.len() as u64 * GROUP_SIZE, group));
        }
        self.buffer.clear();
        Ok(())
    }

    fn describe_mismatch(&self, property: &str) -> io::Error {
        let BlobRef { hash, size } = self.blob;
        let message = format!("content does not have the {property} of blob {hash} ({size} bytes)");
        io::Error::new(io::ErrorKind::InvalidData, message)
    }
}

impl<Output: Write> Write for BlobWriter<Output> {
    fn write(&mut self, data: &[u8]) -> io::Result<usize> {
        if self.get_received_size() + data.len() as u64 > self.blob.size {
            return Err(self.describe_mismatch("size"));
        }
        if self.buffer.len() == WRITE_SIZE {
            self.write_buffer()?;
        }
        let length = data.len().min(WRITE_SIZE - self.buffer.len());
        self.buffer.extend_from_slice(&data[..length]);
        Ok(length)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// An open blob.
pub(crate) struct BlobFile {
    blob: BlobRef,
    file: Arc<File>,
    /// Of the blob in `file`.
    offset: u64,
    /// The tree from the segment nodes upward.
    upper_levels: TreeLevels,
    /// Set if `file` has only this segment's content, and then its proof.
    cached_segment: Option<Segment>,
}

impl BlobFile {
    /// `blob` must have only one segment.
    pub fn from_pack(file: Arc<File>, offset: u64, blob: BlobRef) -> Self {
        Self {
            blob,
            file,
            offset,
            upper_levels: TreeLevels::default(),
            cached_segment: None,
        }
    }

    /// Only `segment` may be read from the result.
    pub fn from_cached_segment(file: Arc<File>, segment: Segment) -> Self {
        Self {
            cached_segment: Some(segment),
            ..Self::from_pack(file, 0, segment.blob)
        }
    }

    /// `path` is relative to `directory`.
    pub fn open(
        directory: &File,
        path: &str,
        blob: BlobRef,
        mode: IoMode,
    ) -> Result<Self, ReadError> {
        let convert_error = |error| ReadError::from_io(blob, error);
        let file = mode.open_file(directory, path).map_err(convert_error)?;
        if file.metadata().map_err(convert_error)?.len() != get_file_size(blob) {
            return Err(ReadError::Corrupt(blob));
        }
        let mut opened = Self {
            blob,
            file: Arc::new(file),
            offset: 0,
            upper_levels: TreeLevels::default(),
            cached_segment: None,
        };
        if blob.size > SEGMENT_SIZE {
            let first_index = blob.size.div_ceil(GROUP_SIZE);
            let level = opened.read_nodes(
                first_index..first_index + blob.size.div_ceil(SEGMENT_SIZE),
                mode,
            )?;
            opened.upper_levels = TreeLevels::from_lowest(level);
        }
        Ok(opened)
    }

    /// Reads and verifies the proof of `part`, which must lie within one segment.
    pub fn read_proof(&self, part: &Range<u64>, mode: IoMode) -> Result<Proof, ReadError> {
        if let Some(range) = self.cached_segment.map(|segment| segment.range()) {
            let mut encoded = vec![0; Proof::get_encoded_size(self.blob, &range)];
            if !encoded.is_empty() {
                self.read_exact_at(&mut encoded, range.end, mode)?;
            }
            return Proof::decode(self.blob, &range, &encoded)
                .map_err(|_| ReadError::Corrupt(self.blob));
        }
        let segment_node = get_segment_node(Segment::from_offset(self.blob, part.start));
        let leaves = if self.blob.size > GROUP_SIZE {
            self.read_nodes(segment_node.clone(), mode)?
        } else {
            Vec::new()
        };
        let encoded = encode_proof(self.blob, part, &|node| {
            let group_count = node.end - node.start;
            if segment_node.contains(&node.start) {
                return (group_count == 1)
                    .then(|| leaves[(node.start - segment_node.start) as usize]);
            }
            let segments = node.start / GROUPS_PER_SEGMENT..node.end.div_ceil(GROUPS_PER_SEGMENT);
            Some(self.upper_levels.get_node(&segments))
        });
        Proof::decode(self.blob, part, &encoded).map_err(|_| ReadError::Corrupt(self.blob))
    }

    /// Reads whole groups at `offset` and verifies them against `proof`.
    pub fn read_data(
        &self,
        proof: &Proof,
        offset: u64,
        buffer: &mut [u8],
        mode: IoMode,
    ) -> Result<(), ReadError> {
        self.read_exact_at(buffer, offset, mode)?;
        proof
            .verify_data(offset, buffer)
            .map_err(|_| ReadError::Corrupt(self.blob))
    }

    /// Reads and verifies the whole content. That needs no stored nodes, and so only one read.
    pub fn read_all(&self, buffer: &mut [u8], mode: IoMode) -> Result<(), ReadError> {
        self.read_exact_at(buffer, 0, mode)?;
        if BlobRef::from_content(buffer) != self.blob {
            return Err(ReadError::Corrupt(self.blob));
        }
        Ok(())
    }

    /// Submits the read of the first segment's content.
    pub fn prefetch_content(&self) -> Result<(), ReadError> {
        let length = NonZeroU64::new(self.blob.size.min(SEGMENT_SIZE));
        if length.is_some() {
            fadvise(&*self.file, self.offset, length, Advice::WillNeed).map_err(io::Error::from)?;
        }
        Ok(())
    }

    fn read_nodes(
        &self,
        indexes: Range<u64>,
        mode: IoMode,
    ) -> Result<Vec<ChainingValue>, ReadError> {
        let mut nodes = vec![[0; NODE_SIZE]; (indexes.end - indexes.start) as usize];
        self.read_exact_at(
            nodes.as_flattened_mut(),
            get_node_offset(self.blob, indexes.start),
            mode,
        )?;
        Ok(nodes)
    }

    fn read_exact_at(&self, buffer: &mut [u8], offset: u64, mode: IoMode) -> Result<(), ReadError> {
        let content = (self.cached_segment).map_or(0..self.blob.size, |segment| segment.range());
        let to_file_offset = |offset| self.offset + offset - content.start;
        // A pack has no read-ahead, and a blob in it is read whole.
        let read_ahead_end = to_file_offset(content.end.min(offset + SEGMENT_SIZE));
        mode.read_exact_at(&self.file, buffer, to_file_offset(offset), read_ahead_end)
            .map_err(|error| ReadError::from_io(self.blob, error))
    }
}

/// Returns the file offset of the stored node with `index`.
pub(crate) fn get_node_offset(blob: BlobRef, index: u64) -> u64 {
    blob.size + index * NODE_SIZE as u64
}

pub(crate) fn get_segment_node(segment: Segment) -> Node {
    let range = segment.range();
    range.start / GROUP_SIZE..range.end.div_ceil(GROUP_SIZE)
}
