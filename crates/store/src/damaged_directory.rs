//! Takes a damaged inode out of use. It can be neither opened nor removed, so its parent is replaced.

use std::{
    fs::{self, File},
    io,
    path::{Path, PathBuf},
    time::SystemTime,
};

use rustix::io::Errno;

use crate::{create_private_directory, format_version::MARKER_PREFIX};

/// A failed checksum or consistency check, which unlike `EIO` is never transient.
fn has_damaged_inode(path: &Path) -> bool {
    fs::symlink_metadata(path).is_err_and(|error| {
        matches!(
            Errno::from_io_error(&error),
            Some(Errno::BADMSG | Errno::UCLEAN)
        )
    })
}

/// If `directory` has entries with a damaged inode, replaces it with one that has only the others,
/// and returns the old one's new path. After an interruption, more entries can be missing.
pub fn move_damaged_entries(directory: &Path) -> io::Result<Option<PathBuf>> {
    let entries = fs::read_dir(directory)?.collect::<io::Result<Vec<_>>>()?;
    let (damaged, mut intact): (Vec<_>, Vec<_>) =
        (entries.iter()).partition(|entry| has_damaged_inode(&entry.path()));
    if damaged.is_empty() {
        return Ok(None);
    }
    let lock = File::open(directory)?;
    lock.try_lock()?;
    let suffix = SystemTime::UNIX_EPOCH
        .elapsed()
        .unwrap_or_default()
        .as_secs();
    let old_directory = directory.with_extension(format!("damaged-{suffix}"));
    fs::rename(directory, &old_directory)?;
    create_private_directory(directory)?;
    // The format marker comes first, or a start after an interruption would create an older one.
    intact.sort_by_key(|entry| {
        !entry
            .file_name()
            .to_string_lossy()
            .starts_with(MARKER_PREFIX)
    });
    for name in intact.iter().map(|entry| entry.file_name()) {
        fs::rename(old_directory.join(&name), directory.join(&name))?;
    }
    for path in [directory, &directory.join("..")] {
        File::open(path)?.sync_all()?;
    }
    Ok(Some(old_directory))
}
