//! File access that either waits for the disk or is answered from the kernel's caches.

use std::{
    fs::File,
    io::{self, IoSliceMut},
    os::unix::fs::FileExt,
};

use rustix::{
    fs::{Mode, OFlags, ResolveFlags, openat, openat2},
    io::{Errno, ReadWriteFlags, preadv2},
};

use crate::page_cache::has_uncached_page;

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum IoMode {
    Blocking,
    /// Fails instead of using the disk. It also fails where the kernel or the file system has no
    /// such mode (tmpfs), so an error says nothing about the file.
    Nonblocking,
}

impl IoMode {
    /// Opens `path`, which is relative to `directory`, for reading.
    pub fn open_file(self, directory: &File, path: &str) -> io::Result<File> {
        // Updating the access time costs a disk write, and could wait for the file system's journal.
        let flags = OFlags::RDONLY | OFlags::CLOEXEC | OFlags::NOATIME;
        let descriptor = match self {
            Self::Blocking => match openat(directory, path, flags, Mode::empty()) {
                // Only a file's owner may use `NOATIME`.
                Err(Errno::PERM) => openat(directory, path, flags - OFlags::NOATIME, Mode::empty()),
                result => result,
            },
            Self::Nonblocking => {
                openat2(directory, path, flags, Mode::empty(), ResolveFlags::CACHED)
            }
        };
        Ok(descriptor?.into())
    }

    /// The kernel may read ahead up to `read_ahead_end`, even if all requested pages are cached.
    pub fn read_exact_at(
        self,
        file: &File,
        buffer: &mut [u8],
        offset: u64,
        read_ahead_end: u64,
    ) -> io::Result<()> {
        if self == Self::Blocking {
            return file.read_exact_at(buffer, offset);
        }
        let expected_length = buffer.len();
        // `RWF_NOWAIT` submits reads of missing pages, which blocks while the disk's queue is full.
        let end = read_ahead_end.max(offset + expected_length as u64);
        if has_uncached_page(file, offset..end) {
            return Err(io::ErrorKind::WouldBlock.into());
        }
        let buffers = &mut [IoSliceMut::new(buffer)];
        if preadv2(file, buffers, offset, ReadWriteFlags::NOWAIT)? < expected_length {
            return Err(io::ErrorKind::WouldBlock.into());
        }
        Ok(())
    }
}
