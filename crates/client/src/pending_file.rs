//! Files that get their name only once they are complete and durable.

use std::{
    fs::{File, Permissions},
    io::{self, ErrorKind},
    os::unix::fs::{OpenOptionsExt, PermissionsExt},
    path::{Path, PathBuf},
};

use tempfile::TempPath;

/// A temporary file in the directory of its destination. Dropping it removes the file. A signal can
/// leave it behind, so `splitkey publish` skips its name: `.splitkey-` and six letters or digits.
pub struct PendingFile {
    temporary_path: TempPath,
    path: PathBuf,
}

impl PendingFile {
    /// Returns the file to write, which must pass [`close_file`] before [`Self::rename_file`].
    pub fn create(path: &Path, permissions: Permissions) -> io::Result<(File, Self)> {
        let path = std::path::absolute(path)?;
        let mut options = File::options();
        options
            .write(true)
            .create_new(true)
            .mode(permissions.mode());
        // Unlike `tempfile_in`, this keeps the error's `raw_os_error`.
        let (file, temporary_path) = tempfile::Builder::new()
            .prefix(".splitkey-")
            .make_in(path.parent().unwrap_or(&path), |path| options.open(path))?
            .into_parts();
        Ok((
            file,
            Self {
                temporary_path,
                path,
            },
        ))
    }

    /// Replaces the destination, and returns its directory for [`sync_directory`].
    pub fn rename_file(mut self) -> io::Result<PathBuf> {
        self.temporary_path.persist(&self.path)?;
        self.path.pop();
        Ok(self.path)
    }
}

/// Pipes, terminals and some file systems' directories have no `fsync`, and fail it with `EINVAL`.
fn sync_file(file: &File) -> io::Result<()> {
    match file.sync_all() {
        Err(error) if error.kind() == ErrorKind::InvalidInput => Ok(()),
        result => result,
    }
}

/// Syncs and closes `file`. Network file systems report a failed write only from these two calls.
pub fn close_file(file: File) -> io::Result<()> {
    sync_file(&file)?;
    Ok(nix::unistd::close(file)?)
}

/// Makes the entries of `directory` durable, unless this user may write but not open it.
pub fn sync_directory(directory: &Path) -> io::Result<()> {
    match File::open(directory) {
        Err(error) if error.kind() == ErrorKind::PermissionDenied => Ok(()),
        result => sync_file(&result?),
    }
}
