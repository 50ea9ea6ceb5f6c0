//! Atomic writes of configurations, certificates and keys.

use std::{
    fs::{File, Permissions},
    io::{self, Write},
    os::unix::fs::PermissionsExt,
    path::Path,
};

use anyhow::Context;

pub const PUBLIC_MODE: u32 = 0o644;
pub const SECRET_MODE: u32 = 0o600;

/// Replaces `path` atomically, creating its directory if necessary.
pub fn write_file(path: &Path, content: impl AsRef<[u8]>, mode: u32) -> anyhow::Result<()> {
    replace_file(path, content.as_ref(), mode, |_| Ok(()))
}

/// Like [`write_file`], but a power loss also leaves either the old or the new content.
pub fn write_file_durably(path: &Path, content: impl AsRef<[u8]>, mode: u32) -> anyhow::Result<()> {
    replace_file(path, content.as_ref(), mode, File::sync_all)
}

fn replace_file(
    path: &Path,
    content: &[u8],
    mode: u32,
    flush: fn(&File) -> io::Result<()>,
) -> anyhow::Result<()> {
    let write = || {
        let directory = path.parent().unwrap_or(Path::new("/"));
        std::fs::create_dir_all(directory)?;
        let mut file = tempfile::Builder::new()
            .permissions(Permissions::from_mode(mode))
            .tempfile_in(directory)?;
        file.write_all(content)?;
        flush(file.as_file())?;
        anyhow::Ok(file.persist(path)?)
    };
    write()
        .map(drop)
        .with_context(|| format!("cannot write {}", path.display()))
}
