//! Takes a damaged inode out of use. It can be neither opened nor removed, so its parent is replaced.

use std::{
    fs::{self, File},
    io,
    path::{Path, PathBuf},
    time::SystemTime,
};

use rustix::io::Errno;

use crate::{
    create_private_directory,
    format_version::MARKER_PREFIX,
    pack::{PACK_DIRECTORY, PackId},
};

/// A failed checksum or consistency check, which unlike `EIO` is never transient.
pub(crate) fn has_damaged_inode(path: &Path) -> bool {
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
    // A symlink to another disk must stay as it is.
    let directory = &*fs::canonicalize(directory)?;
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
    let old_directory =
        directory.with_file_name(format!("{}{suffix}", format_old_name_prefix(directory)));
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

fn format_old_name_prefix(directory: &Path) -> String {
    format!(
        "{}.damaged-",
        directory.file_name().unwrap_or_default().display()
    )
}

/// Returns to the store in `directory` what [`move_damaged_entries`] has left behind and `fsck` has
/// repaired since. It may include a last copy, or content that a takedown must delete.
pub fn restore_repaired_blobs(directory: &Path) -> io::Result<()> {
    let directory = fs::canonicalize(directory)?;
    let prefix = format_old_name_prefix(&directory);
    // A parent that cannot be listed could not be changed either.
    for entry in fs::read_dir(directory.join("..")).into_iter().flatten() {
        let entry = entry?;
        if entry.file_name().to_string_lossy().starts_with(&prefix) && entry.file_type()?.is_dir() {
            let lock = File::open(&directory)?;
            lock.try_lock()?;
            merge_directory(&entry.path(), &directory)?;
        }
    }
    Ok(())
}

/// Moves the intact entries of `source` to `target`, and removes `source` if it has no others.
fn merge_directory(source: &Path, target: &Path) -> io::Result<()> {
    fs::create_dir_all(target)?;
    for entry in fs::read_dir(source)?.collect::<io::Result<Vec<_>>>()? {
        let (path, mut target_path) = (entry.path(), target.join(entry.file_name()));
        if has_damaged_inode(&path) {
            continue;
        }
        if entry.file_type()?.is_dir() {
            merge_directory(&path, &target_path)?;
            continue;
        }
        // Only a pack's name does not determine its content.
        if target.ends_with(PACK_DIRECTORY)
            && let Some(mut id) = entry.file_name().to_str().and_then(PackId::parse)
        {
            while target_path.try_exists()? {
                id.sequence += 1;
                target_path = target.join(id.to_string());
            }
        }
        match target_path.try_exists()? {
            true => fs::remove_file(path)?,
            false => fs::rename(path, target_path)?,
        }
    }
    let _ = fs::remove_dir(source);
    Ok(())
}
