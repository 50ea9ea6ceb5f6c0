//! Fills a catalog directory so that an interruption leaves no catalog. The directory itself cannot be
//! renamed, because it may be a mount point or a symlink.

use std::{
    fs::{self, File},
    io,
    path::{Path, PathBuf},
};

use anyhow::{Context, ensure};
use splitkey_store::create_private_directory;

use super::directory::LOG_FILE;

const STAGING_DIRECTORY: &str = "restore.tmp";

/// A locked catalog directory without a catalog.
pub struct RestoreDirectory {
    path: PathBuf,
    handle: File,
}

/// Omits `lost+found`, which the file system has created.
fn list_entries(directory: &Path) -> io::Result<Vec<PathBuf>> {
    let paths = fs::read_dir(directory)?.map(|entry| Ok(entry?.path()));
    let mut paths = paths.collect::<io::Result<Vec<_>>>()?;
    paths.retain(|path| !path.ends_with("lost+found"));
    Ok(paths)
}

impl RestoreDirectory {
    /// Fails unless `path` is absent, is empty, or has only what an interrupted restore has left.
    pub fn check_unused(path: &Path) -> anyhow::Result<()> {
        let entries = match list_entries(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
            result => result.with_context(|| format!("cannot read {path:?}"))?,
        };
        let has_entry = |name| entries.contains(&path.join(name));
        ensure!(
            entries.is_empty() || (has_entry(STAGING_DIRECTORY) && !has_entry(LOG_FILE)),
            "{path:?} exists and is not empty; stop all origins and move their catalogs away"
        );
        Ok(())
    }

    /// Creates and locks `path`, and deletes what an interrupted restore has left there.
    pub fn open(path: &Path) -> anyhow::Result<Self> {
        let describe_failure = || format!("cannot write in {path:?}");
        create_private_directory(path).with_context(describe_failure)?;
        let handle = File::open(path).with_context(describe_failure)?;
        (handle.try_lock()).with_context(|| format!("{path:?} is in use by another process"))?;
        Self::check_unused(path)?;
        let directory = Self {
            path: path.into(),
            handle,
        };
        directory.clear().with_context(describe_failure)?;
        Ok(directory)
    }

    /// The staging directory stays, because it marks the other entries as incomplete.
    fn clear(&self) -> io::Result<()> {
        let staging_path = self.get_staging_path();
        fs::create_dir_all(&staging_path)?;
        for path in [list_entries(&self.path)?, list_entries(&staging_path)?].concat() {
            match path.symlink_metadata()?.is_dir() {
                true if path == staging_path => {}
                true => fs::remove_dir_all(path)?,
                false => fs::remove_file(path)?,
            }
        }
        self.handle.sync_all()
    }

    pub fn get_staging_path(&self) -> PathBuf {
        self.path.join(STAGING_DIRECTORY)
    }

    /// Durably moves the staged catalog into the directory. The log moves last: an origin takes a
    /// snapshot without a log for damaged.
    pub fn commit(self) -> anyhow::Result<()> {
        let staging_path = self.get_staging_path();
        let move_entries = || {
            let mut paths = list_entries(&staging_path)?;
            paths.sort_by_key(|path| path.ends_with(LOG_FILE));
            for path in paths {
                let name = path.file_name().expect("a directory's entry has a name");
                fs::rename(&path, self.path.join(name))?;
                self.handle.sync_all()?;
            }
            fs::remove_dir(&staging_path)?;
            File::open(self.path.join(".."))?.sync_all()
        };
        move_entries().with_context(|| format!("cannot write in {:?}", self.path))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_incomplete_restore_is_deleted() {
        for (names, is_unused) in [
            (&["lost+found"][..], true),
            (
                &["restore.tmp/log", "snapshot", "pages-1/pages.sqlite"],
                true,
            ),
            (&["restore.tmp/snapshot", "log"], false),
            (&["snapshot"], false),
        ] {
            let directory = tempfile::tempdir().unwrap();
            let paths = Vec::from_iter(names.iter().map(|name| directory.path().join(name)));
            for path in &paths {
                fs::create_dir_all(path.parent().unwrap()).unwrap();
                fs::write(path, "").unwrap();
            }
            assert_eq!(RestoreDirectory::open(directory.path()).is_ok(), is_unused);
            for path in paths {
                assert_eq!(path.exists(), !is_unused || path.ends_with("lost+found"));
            }
        }
    }
}
