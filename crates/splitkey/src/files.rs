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
        // Only root may give a file away, and some file systems have neither owners nor modes.
        if let Some(replaced) = replaced
            && fchown(&file, None, Some(replaced.gid())).is_ok()
        {
            let mode = match fchown(&file, Some(replaced.uid()), None) {
                Ok(()) => mode & replaced.mode(),
                Err(_) => mode,
            };
            let permissions = Permissions::from_mode(mode | (replaced.mode() & 0o060));
            let _ = file.as_file().set_permissions(permissions);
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
