//! The locks by which only one process changes a store, while the processes that it replaced still read.

use std::{
    fs::{self, File, Permissions},
    io,
    os::unix::fs::PermissionsExt,
    path::Path,
};

use parking_lot::{Mutex, RwLock, RwLockReadGuard};
use rustix::{
    fs::{MemfdFlags, memfd_create},
    io::Errno,
};

use crate::{damaged_directory::has_damaged_inode, layout::create_directory_if_writable};

/// Creates `directory` if necessary, and gives only its owner access. Whoever can read a directory
/// can lock it, and so block the node that uses it.
pub fn create_private_directory(directory: &Path) -> io::Result<()> {
    fs::create_dir_all(directory)?;
    match fs::set_permissions(directory, Permissions::from_mode(0o700)) {
        // Another user owns it, as with a mounted volume, and has chosen its mode.
        Err(error) if error.kind() == io::ErrorKind::PermissionDenied => Ok(()),
        result => result,
    }
}

pub(crate) struct Ownership {
    /// Locked exclusively until the handover.
    directory: File,
    /// Each process holds a shared lock on this file while it may read blobs that only it has pinned.
    /// The owner skips a removal while another process holds one.
    removal_lock: Mutex<File>,
    is_handed_over: RwLock<bool>,
}

/// Delays the handover until it is dropped. A thread must hold at most one.
pub(crate) type ChangeGuard<'a> = RwLockReadGuard<'a, bool>;

impl Ownership {
    pub fn acquire(directory: &Path) -> io::Result<Self> {
        let acquire_locks = || {
            let directory_file = File::open(directory)?;
            directory_file.try_lock()?;
            // A directory with a damaged inode stays in a store that is a mount point.
            let first_shard = (0..=u8::MAX)
                .map(|prefix| directory.join(format!("{prefix:02x}")))
                .find(|path| !has_damaged_inode(path))
                .ok_or(Errno::BADMSG)?;
            let removal_lock = match create_directory_if_writable(&first_shard)? {
                true => File::open(first_shard)?,
                // No other process can have locked an absent directory.
                false => memfd_create("removal-lock", MemfdFlags::CLOEXEC)?.into(),
            };
            removal_lock.lock_shared()?;
            io::Result::Ok(Self {
                directory: directory_file,
                removal_lock: Mutex::new(removal_lock),
                is_handed_over: RwLock::new(false),
            })
        };
        acquire_locks().map_err(|error| {
            io::Error::other(format!(
                "cannot lock {}, which another process may be using: {error}",
                directory.display()
            ))
        })
    }

    /// Fails after [`Self::hand_over`].
    pub fn begin_change(&self) -> io::Result<ChangeGuard<'_>> {
        Some(self.is_handed_over.read())
            .filter(|is_handed_over| !**is_handed_over)
            .ok_or_else(|| io::Error::other("another process has taken over the blob store"))
    }

    /// Waits for the changes in progress.
    pub fn hand_over(&self) -> io::Result<()> {
        *self.is_handed_over.write() = true;
        self.directory.unlock()
    }

    pub fn release_removal_lock(&self) -> io::Result<()> {
        self.removal_lock.lock().unlock()
    }

    /// Tells whether another process holds the removal lock.
    pub fn has_earlier_reader(&self, _guard: &ChangeGuard) -> io::Result<bool> {
        let file = self.removal_lock.lock();
        // Linux releases the shared lock only if the conversion fails, and so only while another
        // process holds one.
        let is_shared = file.try_lock().is_err();
        file.lock_shared()?;
        Ok(is_shared)
    }
}
