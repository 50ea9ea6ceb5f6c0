//! Checks that the store's disk still works and is still mounted.

use std::{
    fs,
    io::{self, Write},
    os::unix::fs::MetadataExt,
};

use rustix::fs::{Mode, OFlags};

use super::BlobStore;
use crate::pack::PACK_DIRECTORY;

impl BlobStore {
    /// Writes and syncs a temporary file of one byte. On a read-only file system, which is what
    /// ext4 becomes when its device fails, it reads a stored file instead.
    pub fn probe_disk(&self) -> io::Result<()> {
        let mut file = match self.create_staged(|directory| tempfile::tempfile_in(directory)) {
            Err(error) if error.kind() == io::ErrorKind::ReadOnlyFilesystem => {
                return self.read_uncached_block();
            }
            result => result?,
        };
        file.write_all(&[0])?;
        file.sync_data()
    }

    /// Reads the first block of one blob file or pack, if any exists, with `O_DIRECT`.
    pub fn read_uncached_block(&self) -> io::Result<()> {
        #[repr(align(4096))]
        struct AlignedBlock([u8; 4096]);

        let shards = (0..=u8::MAX).map(|prefix| self.get_shard_directory(prefix));
        for directory in [self.0.directory.join(PACK_DIRECTORY)]
            .into_iter()
            .chain(shards)
        {
            let entry = match fs::read_dir(directory) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => None,
                entries => entries?.next(),
            };
            if let Some(entry) = entry {
                let flags = OFlags::RDONLY | OFlags::DIRECT | OFlags::CLOEXEC;
                let file = rustix::fs::open(entry?.path(), flags, Mode::empty())?;
                rustix::io::read(file, &mut AlignedBlock([0; 4096]).0)?;
                break;
            }
        }
        Ok(())
    }

    /// Returns false while the process or the system is at its limit of open files. Does not block.
    pub fn can_open_files(&self) -> bool {
        let result = rustix::fs::open("/", OFlags::PATH | OFlags::CLOEXEC, Mode::empty());
        !matches!(
            result,
            Err(rustix::io::Errno::MFILE | rustix::io::Errno::NFILE)
        )
    }

    /// Tells whether the store's directory has been deleted, moved or unmounted since it was opened.
    pub fn is_detached(&self) -> bool {
        let get_identity = |metadata: fs::Metadata| (metadata.dev(), metadata.ino());
        match fs::metadata(&self.0.directory).map(get_identity) {
            Ok(found) => {
                (self.0.directory_file.metadata()).is_ok_and(|own| get_identity(own) != found)
            }
            Err(error) => error.kind() == io::ErrorKind::NotFound,
        }
    }
}
