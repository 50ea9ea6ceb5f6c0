//! A blob whose segments arrive in any order, and can be read before the others have arrived.

use std::{fs::File, io, num::NonZeroU64, os::unix::fs::FileExt, path::Path, sync::OnceLock};

use parking_lot::Mutex;
use rustix::fs::{Advice, fadvise};
use tempfile::{NamedTempFile, TempPath};

use crate::{
    BlobRef, GROUP_SIZE, Segment, StagedBlob,
    blob_file::{close_file, get_node_offset, get_segment_node},
    proof::compute_node,
    verified_segment::verify_range,
};

/// Methods block. Dropping it before [`Self::finish`] deletes what was written.
pub struct PartialBlob {
    blob: BlobRef,
    file: File,
    /// The kernel serializes writes to one file, and its waiters spin instead of sleeping.
    write_lock: Mutex<()>,
    path: Mutex<Option<TempPath>>,
    /// The encoded proof of each segment that has been written.
    proofs: Vec<OnceLock<Box<[u8]>>>,
}

impl PartialBlob {
    pub(crate) fn create(directory: &Path, blob: BlobRef) -> io::Result<Self> {
        assert!(blob.size > GROUP_SIZE, "a blob of one group has no tree");
        let (file, path) = NamedTempFile::new_in(directory)?.into_parts();
        file.set_len(blob.size)?;
        Ok(Self {
            blob,
            file,
            write_lock: Mutex::default(),
            path: Mutex::new(Some(path)),
            proofs: Segment::list(blob).map(|_| OnceLock::new()).collect(),
        })
    }

    /// Tells for each segment whether it has been written. Does not block.
    pub fn iter_presence(&self) -> impl Iterator<Item = bool> {
        self.proofs.iter().map(|proof| proof.get().is_some())
    }

    pub fn is_complete(&self) -> bool {
        self.iter_presence().all(|is_present| is_present)
    }

    /// Writes segment `index`. Fails with [`io::ErrorKind::InvalidData`], and writes nothing, unless
    /// `encoded` is that segment's [verified stream](crate::stream).
    pub fn write_segment(&self, index: u64, encoded: &[u8]) -> io::Result<()> {
        let blob = self.blob;
        let segment = Segment { blob, index };
        let range = segment.range();
        let (proof, content) = verify_range(segment, &range, encoded).ok_or_else(|| {
            let message = format!("content is not segment {index} of blob {}", blob.hash);
            io::Error::new(io::ErrorKind::InvalidData, message)
        })?;
        let (slot, encoded_proof) = (
            &self.proofs[index as usize],
            &encoded[..encoded.len() - content.len()],
        );
        if slot.get().is_some() {
            return Ok(());
        }
        let groups = get_segment_node(segment);
        let get_value = |node| compute_node(&node, &|node| proof.find_node(node));
        let leaves = Vec::from_iter(groups.clone().map(|group| get_value(group..group + 1)));
        let leaves_offset = get_node_offset(blob, groups.start);
        let node_offset = get_node_offset(blob, blob.size.div_ceil(GROUP_SIZE) + index);
        // Reading the hole allocates its cache pages outside the lock. In a virtual machine, that
        // can be most of a write's cost (journal/publish-speed.md).
        let length = NonZeroU64::new(segment.size());
        fadvise(&self.file, range.start, length, Advice::WillNeed)?;
        let (file, write_guard) = (&self.file, self.write_lock.lock());
        file.write_all_at(content, range.start)?;
        file.write_all_at(leaves.as_flattened(), leaves_offset)?;
        file.write_all_at(&get_value(groups), node_offset)?;
        drop(write_guard);
        // Linux starts writeback of dirty pages and keeps them cached, which shortens the `fsync`.
        fadvise(file, range.start, length, Advice::DontNeed)?;
        slot.get_or_init(|| encoded_proof.into());
        Ok(())
    }

    /// Returns the verified stream of segment `index` if it has been written. The content is not
    /// verified again.
    pub fn read_segment(&self, index: u64) -> io::Result<Option<Vec<u8>>> {
        let Some(proof) = self.proofs.get(index as usize).and_then(OnceLock::get) else {
            return Ok(None);
        };
        let blob = self.blob;
        let segment = Segment { blob, index };
        let mut encoded = vec![0; proof.len() + segment.size() as usize];
        let (prefix, content) = encoded.split_at_mut(proof.len());
        prefix.copy_from_slice(proof);
        self.file.read_exact_at(content, segment.range().start)?;
        Ok(Some(encoded))
    }

    /// Returns the complete blob to the first caller. Its segments stay readable.
    pub fn finish(&self) -> Option<io::Result<StagedBlob>> {
        let path = self.path.lock().take_if(|_| self.is_complete())?;
        let blob = self.blob;
        // Closing a duplicate reports the write errors of the open file.
        let result = self.file.try_clone().and_then(close_file);
        Some(result.map(|()| StagedBlob { blob, path }))
    }
}
