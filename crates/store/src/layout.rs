//! The names of a store's files and directories.

use std::{fs, io, path::Path};

use crate::{BlobRef, corruption::is_damage};

pub(crate) fn format_relative_path(blob: BlobRef) -> String {
    format!("{:02x}/{}", blob.hash.0[0], format_file_name(blob))
}

pub(crate) fn format_file_name(blob: BlobRef) -> String {
    format!("{}-{}", blob.hash, blob.size)
}

/// Returns the blobs that have a file in `directory`, or none if it is missing or damaged.
pub(crate) fn list_directory(directory: &Path) -> io::Result<Vec<BlobRef>> {
    let read_names = || {
        let mut blobs = Vec::new();
        for entry in fs::read_dir(directory)? {
            blobs.extend(entry?.file_name().to_str().and_then(parse_file_name));
        }
        io::Result::Ok(blobs)
    };
    match read_names() {
        Err(error) if error.kind() == io::ErrorKind::NotFound || is_damage(&error) => {
            Ok(Vec::new())
        }
        result => result,
    }
}

pub(crate) fn parse_file_name(name: &str) -> Option<BlobRef> {
    let (hash, size) = name.split_once('-')?;
    Some(BlobRef {
        hash: hash.parse().ok()?,
        size: size.parse().ok()?,
    })
}

/// A backup may be read-only.
pub(crate) fn is_read_only(error: &io::Error) -> bool {
    matches!(
        error.kind(),
        io::ErrorKind::ReadOnlyFilesystem | io::ErrorKind::PermissionDenied
    )
}

/// Returns false if `path` stays absent, as in a read-only copy without empty directories.
pub(crate) fn create_directory_if_writable(path: &Path) -> io::Result<bool> {
    match fs::create_dir_all(path) {
        Err(error) if is_read_only(&error) => Ok(false),
        result => result.map(|()| true),
    }
}

pub(crate) fn ignore_not_found(result: io::Result<()>) -> io::Result<()> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result,
    }
}
