//! Atomic writes of configurations, certificates and keys.

use std::{
    fs::{File, Metadata, Permissions},
    io::{self, Write},
    os::unix::fs::{MetadataExt, PermissionsExt, fchown},
    path::Path,
};

use anyhow::Context;

pub const PUBLIC_MODE: u32 = 0o644;
pub const SECRET_MODE: u32 = 0o600;

/// Replaces `path` atomically, creating its directory if necessary. An existing file keeps its owner,
/// its group's permissions, and those of its other permissions that `mode` has.
pub fn write_file(path: &Path, content: impl AsRef<[u8]>, mode: u32) -> anyhow::Result<()> {
    replace_file(path, content.as_ref(), mode, |_| Ok(()))
}

/// Like [`write_file`], but the new content also survives a power loss once this returns.
pub fn write_file_durably(path: &Path, content: impl AsRef<[u8]>, mode: u32) -> anyhow::Result<()> {
    replace_file(path, content.as_ref(), mode, File::sync_all)
}

/// Gives `file` the owner of `source`, its group's permissions, and those of its other permissions that
/// `mode` has. It ignores failures: only root may give a file away, and some file systems have neither
/// owners nor modes.
pub fn copy_access(file: &File, source: &Metadata, mode: u32) {
    if fchown(file, None, Some(source.gid())).is_ok() {
        let mut mode = match fchown(file, Some(source.uid()), None) {
            Ok(()) => mode & source.mode(),
            Err(_) => mode,
        } | (source.mode() & 0o060);
        if file.metadata().is_ok_and(|metadata| metadata.is_dir()) {
            mode |= 0o700 | (mode & 0o040) >> 2;
        }
        let _ = file.set_permissions(Permissions::from_mode(mode));
    }
}

fn replace_file(
    path: &Path,
    content: &[u8],
    mode: u32,
    mut flush: impl FnMut(&File) -> io::Result<()>,
) -> anyhow::Result<()> {
    let mut write = || {
        let path = std::path::absolute(path)?;
        let directory = path.parent().unwrap_or(Path::new("/"));
        std::fs::create_dir_all(directory)?;
        let replaced = path.symlink_metadata().ok().filter(Metadata::is_file);
        let mut file = tempfile::Builder::new()
            .permissions(Permissions::from_mode(mode))
            .tempfile_in(directory)?;
        if let Some(replaced) = replaced {
            copy_access(file.as_file(), &replaced, mode);
        }
        file.write_all(content)?;
        flush(file.as_file())?;
        file.persist(&path)?;
        anyhow::Ok(flush(&File::open(directory)?)?)
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn content_is_synced_before_the_rename_and_the_directory_after_it() {
        let directory = tempfile::tempdir().unwrap();
        let (path, mut syncs) = (directory.path().join("file"), Vec::new());
        replace_file(&path, b"content", SECRET_MODE, |file| {
            syncs.push((file.metadata()?.is_dir(), path.exists()));
            Ok(())
        })
        .unwrap();
        assert_eq!(syncs, [(false, false), (true, true)]);
    }
}
