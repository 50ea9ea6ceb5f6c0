//! System calls on the kernel's page cache that start no read.

use std::{fs::File, io, ops::Range, os::fd::AsRawFd};

/// The same on all architectures but Alpha and MIPS. Needs Linux 6.5.
const SYS_CACHESTAT: libc::c_long = 451;

/// Like [`File::sync_data`], but it neither commits the journal nor flushes the disk's cache, so it makes nothing
/// durable and costs nothing for a clean file. It does not reach the file below an overlay.
#[allow(unsafe_code)]
pub fn write_dirty_pages(file: &File) -> io::Result<()> {
    let flags = libc::SYNC_FILE_RANGE_WAIT_BEFORE
        | libc::SYNC_FILE_RANGE_WRITE
        | libc::SYNC_FILE_RANGE_WAIT_AFTER;
    // SAFETY: the call takes no pointer, and `file` keeps the descriptor open.
    match unsafe { libc::sync_file_range(file.as_raw_fd(), 0, 0, flags) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

/// Returns true if some page of `range` is neither cached nor being read. Returns false where the kernel
/// does not tell.
#[allow(unsafe_code)]
pub fn has_uncached_page(file: &File, range: Range<u64>) -> bool {
    if range.is_empty() {
        return false;
    }
    let request: [u64; 2] = [range.start, range.end - range.start];
    let mut page_counts = [0_u64; 5];
    // SAFETY: the arrays have the layouts of `struct cachestat_range` and `struct cachestat`, and the
    // kernel uses the pointers only during the call.
    let result = unsafe {
        libc::syscall(
            SYS_CACHESTAT,
            file.as_raw_fd(),
            request.as_ptr(),
            page_counts.as_mut_ptr(),
            0,
        )
    };
    let page_size = rustix::param::page_size() as u64;
    result == 0 && page_counts[0] < range.end.div_ceil(page_size) - range.start / page_size
}
