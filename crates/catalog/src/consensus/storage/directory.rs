//! The files of the catalog directory.

use std::{
    fs::{self, File},
    io,
    path::{Path, PathBuf},
    time::Duration,
};

use parking_lot::Mutex;
use tokio::sync::SetOnce;

use crate::{consensus::metrics::METRICS, state::FormatVersion};

pub const LOG_FILE: &str = "log";
pub const SNAPSHOT_FILE: &str = "snapshot";
pub const DAMAGED_EXTENSION: &str = "damaged";
pub const DIVERGED_EXTENSION: &str = "diverged";
pub const KEPT_COPY_EXTENSIONS: [&str; 2] = [DAMAGED_EXTENSION, DIVERGED_EXTENSION];
const FORMAT_NAME: &str = "splitkey-catalog";
/// A failed write is repeated until it succeeds. Meanwhile the origin acknowledges no entry, but it
/// still votes and serves.
pub const WRITE_RETRY_INTERVAL: Duration = Duration::from_secs(1);

pub struct Directory {
    pub path: PathBuf,
    /// Holds the lock.
    pub handle: File,
    /// The space that the log reserves for removals, which list each path.
    pub removal_length: Mutex<u64>,
    pub first_write_error: SetOnce<String>,
}

fn get_marker_path(directory: &Path, version: FormatVersion) -> PathBuf {
    directory.join(format!("FORMAT-{FORMAT_NAME}-{version}"))
}

pub fn find_marked_version(directory: &Path) -> Option<FormatVersion> {
    FormatVersion::iter_known().find(|version| get_marker_path(directory, *version).exists())
}

/// Creates `path` with the marker of format 1, or checks that it has a known marker.
pub fn check_format_marker(path: &Path) -> io::Result<()> {
    let version = find_marked_version(path).unwrap_or_default();
    splitkey_store::check_format_version(path, FORMAT_NAME, version.get_number() as u32)
}

/// Atomically replaces the file at `path` with what `write_content` writes, or leaves it unchanged
/// after an error. The replacement is durable once the directory is synced.
pub fn replace_file(
    path: &Path,
    write_content: impl FnOnce(&File) -> io::Result<()>,
) -> io::Result<File> {
    let temporary_path = path.with_extension("tmp");
    let file = File::create(&temporary_path)?;
    write_content(&file)
        .and_then(|()| file.sync_all())
        .inspect_err(|_| drop(fs::remove_file(&temporary_path)))?;
    fs::rename(temporary_path, path)?;
    Ok(file)
}

impl Directory {
    /// Makes an earlier release refuse files of format `version`, which it would take for damaged.
    pub fn update_format_marker(&self, version: FormatVersion) -> io::Result<()> {
        let Some(marked) = find_marked_version(&self.path).filter(|marked| *marked < version)
        else {
            return Ok(());
        };
        let [old_path, new_path] =
            [marked, version].map(|version| get_marker_path(&self.path, version));
        fs::rename(old_path, new_path)?;
        self.handle.sync_all()
    }

    /// See [`replace_file`].
    pub fn replace_file(
        &self,
        name: &str,
        write_content: impl FnOnce(&File) -> io::Result<()>,
    ) -> io::Result<File> {
        replace_file(&self.path.join(name), write_content)
    }

    /// Links the file `name`, if it exists, under a second name for an operator to inspect.
    pub fn keep_copy(&self, name: &str, extension: &str) {
        let path = self.path.join(name);
        let _ = fs::remove_file(path.with_extension(extension));
        let _ = fs::hard_link(&path, path.with_extension(extension));
    }

    pub fn report_write_error(&self, name: &str, error: &io::Error) {
        METRICS.disk_errors.inc();
        let message = format!("cannot write {}: {error}", self.path.join(name).display());
        tracing::error!("{message}; retrying");
        let _ = self.first_write_error.set(message);
    }
}
