//! The blobs whose stored copy has failed a read. An empty marker file for each one carries that
//! finding across a restart.

use std::{
    fs::{self, File},
    io,
    path::{Path, PathBuf},
};

use parking_lot::RwLock;
use rustc_hash::FxHashSet;
use rustix::io::Errno;

use crate::{
    BlobRef,
    layout::{format_file_name, list_directory},
    ownership::ChangeGuard,
};

/// Tells whether `error` reports unreadable data. ext4 and XFS report damaged metadata as `EBADMSG`
/// or `EUCLEAN`, and the block layer a medium or integrity error as `ENODATA` or `EILSEQ`.
pub(crate) fn is_damage(error: &io::Error) -> bool {
    matches!(
        Errno::from_io_error(error),
        Some(Errno::IO | Errno::BADMSG | Errno::UCLEAN | Errno::NODATA | Errno::ILSEQ)
    )
}

pub(crate) struct CorruptBlobs {
    directory: PathBuf,
    blobs: RwLock<FxHashSet<BlobRef>>,
}

impl CorruptBlobs {
    pub fn open(store_directory: &Path) -> io::Result<Self> {
        let directory = store_directory.join("corrupt");
        let blobs = RwLock::new(FxHashSet::from_iter(list_directory(&directory)?));
        Ok(Self { directory, blobs })
    }

    pub fn contains(&self, blob: BlobRef) -> bool {
        self.blobs.read().contains(&blob)
    }

    pub fn list_blobs(&self) -> Vec<BlobRef> {
        Vec::from_iter(self.blobs.read().iter().copied())
    }

    /// Without a `guard`, it changes only this process's memory.
    pub fn insert(&self, blob: BlobRef, guard: Option<ChangeGuard>) {
        self.blobs.write().insert(blob);
        if guard.is_some() {
            // The disk may refuse writes too. Each failed read of `blob` tries again.
            let _ = self.create_marker(blob);
        }
    }

    pub fn remove(&self, blob: BlobRef, _guard: &ChangeGuard) {
        if self.blobs.write().remove(&blob) {
            // A marker that remains costs one verification of `blob` after the next start.
            let _ = fs::remove_file(self.directory.join(format_file_name(blob)));
        }
    }

    fn create_marker(&self, blob: BlobRef) -> io::Result<()> {
        fs::create_dir_all(&self.directory)?;
        File::create_new(self.directory.join(format_file_name(blob)))?;
        (self.directory.ancestors().take(2)).try_for_each(|path| File::open(path)?.sync_all())
    }
}
