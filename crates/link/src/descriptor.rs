//! Access to a descriptor that the process has inherited.

use std::{
    fs::File,
    io,
    os::fd::{FromRawFd, RawFd},
};

/// The duplicate shares the caller's file offset and `O_APPEND`, which opening its file would not.
#[allow(unsafe_code)]
pub fn duplicate_descriptor(number: RawFd) -> io::Result<File> {
    // SAFETY: `fcntl` accepts any number, and returns -1 or a new descriptor that nothing else owns.
    unsafe {
        match libc::fcntl(number, libc::F_DUPFD_CLOEXEC, 0) {
            -1 => Err(io::Error::last_os_error()),
            duplicate => Ok(File::from_raw_fd(duplicate)),
        }
    }
}
