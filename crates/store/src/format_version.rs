//! Version markers of on-disk formats.

use std::{
    fs::{self, File},
    io,
    path::{Path, PathBuf},
};

pub(crate) const MARKER_PREFIX: &str = "FORMAT-";

/// Creates `directory` with the marker file `FORMAT-<name>-<version>`, or checks that an existing
/// marker has that name. The file is empty, so it cannot be torn or rot.
pub fn check_format_version(directory: &Path, name: &str, version: u32) -> io::Result<()> {
    check_or_create_marker(directory, &format!("{name}-{version}"))
        .map_err(|error| io::Error::new(error.kind(), format!("{}: {error}", directory.display())))
}

pub(crate) fn get_marker_path(directory: &Path, name: &str, version: u32) -> PathBuf {
    directory.join(format!("{MARKER_PREFIX}{name}-{version}"))
}

fn check_or_create_marker(directory: &Path, expected: &str) -> io::Result<()> {
    let directory = std::path::absolute(directory)?;
    fs::create_dir_all(&directory)?;
    let mut has_marker = false;
    for entry in fs::read_dir(&directory)? {
        match entry?
            .file_name()
            .to_string_lossy()
            .strip_prefix(MARKER_PREFIX)
        {
            Some(found) if found != expected => {
                let message = format!("unknown format {found:?}; this build reads {expected:?}");
                return Err(io::Error::new(io::ErrorKind::InvalidData, message));
            }
            found => has_marker |= found.is_some(),
        }
    }
    if !has_marker {
        File::create(directory.join(format!("{MARKER_PREFIX}{expected}")))?.sync_all()?;
        File::open(&directory)?.sync_all()?;
        // Any ancestor may be new. One that cannot be opened or synced (no read permission,
        // read-only file system) was not created by this program.
        for ancestor in directory.ancestors().skip(1) {
            let _ = File::open(ancestor).and_then(|ancestor| ancestor.sync_all());
        }
    }
    Ok(())
}
