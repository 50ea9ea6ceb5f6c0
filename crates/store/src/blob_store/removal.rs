//! Deletes blobs and unreadable packs.

use std::{fs, io, path::PathBuf};

use super::BlobStore;
use crate::{BlobRef, layout::ignore_not_found};

impl BlobStore {
    /// Deletes `blob` and returns true, or returns false if it is pinned. The caller decides again
    /// later, because the blob may be published anew before its last pin is dropped.
    /// After an error, the copies on the other disks are gone. [`Self::erase_removed_blobs`] must follow a series of removals.
    pub fn remove(&self, blob: BlobRef) -> io::Result<bool> {
        let guard = self.0.ownership.begin_change()?;
        if self.is_pinned(blob) || self.0.ownership.has_earlier_reader(&guard)? {
            return Ok(false);
        }
        let result = ignore_not_found(fs::remove_file(self.get_path(blob)));
        self.0.open_files.remove(&blob);
        self.0.packs.remove_blob(blob);
        if result.is_ok() {
            self.0.corrupt.remove(blob, &guard);
        }
        let cache = self.get_segment_cache();
        (result.and(cache.map_or(Ok(()), |cache| cache.remove_blob(blob)))).map(|()| true)
    }

    /// Returns the packs whose table could not be read. Their blobs count as missing, and
    /// [`Self::remove`] does not reach them.
    pub fn list_unreadable_packs(&self) -> Vec<PathBuf> {
        self.0.packs.list_unreadable_packs()
    }

    /// Has [`Self::erase_removed_blobs`] delete these results of [`Self::list_unreadable_packs`].
    pub fn remove_unreadable_packs(&self, paths: &[PathBuf]) {
        self.0.packs.remove_unreadable_packs(paths);
    }

    /// Erases the removed and replaced blobs in packs, and frees their space.
    pub fn erase_removed_blobs(&self) -> io::Result<()> {
        let (mut erasures, mut result) = (self.0.packs.erase_removed_blobs(), Ok(()));
        // An earlier process may still read a copy that this one has replaced.
        while let guard = self.0.ownership.begin_change()?
            && !self.0.ownership.has_earlier_reader(&guard)?
            && let Some(erasure) = erasures.next()
        {
            result = result.and(erasure);
        }
        result
    }
}
