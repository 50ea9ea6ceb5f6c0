//! Looks up single paths of the site in a source directory. This only selects paths: the scan decides which of
//! them are published.

use std::{
    collections::{HashMap, HashSet},
    ffi::OsStr,
    fs::Metadata,
    io::{self, ErrorKind},
    os::unix::{ffi::OsStrExt, fs::MetadataExt},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use splitkey_catalog::state::CatalogPath;
use walkdir::WalkDir;

use super::{ChangeList, skipped::is_temporary_name};

/// The device and the inode number.
type FileId = [u64; 2];

fn get_file_id(metadata: &Metadata) -> FileId {
    [metadata.dev(), metadata.ino()]
}

fn is_absence(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory)
}

pub(super) struct LocalPaths<'a> {
    pub root: &'a Path,
    pub prefix: &'a CatalogPath,
}

impl LocalPaths<'_> {
    pub fn get_disk_path(&self, path: &CatalogPath) -> PathBuf {
        let relative_path = self.prefix.strip_from(path.as_bytes());
        (self.root).join(OsStr::from_bytes(relative_path.unwrap_or_default()))
    }

    pub fn read_metadata(&self, path: &CatalogPath) -> io::Result<Metadata> {
        self.get_disk_path(path).symlink_metadata()
    }

    /// An unreadable path may exist.
    pub fn lacks_path(&self, path: &CatalogPath) -> bool {
        (self.read_metadata(path)).is_err_and(|error| is_absence(&error))
    }

    /// Tells whether `path` may exist, and no symlink leads to it.
    pub fn is_reachable(&self, path: &CatalogPath) -> bool {
        !self.lacks_path(path) && !self.is_behind_symlink(path)
    }

    fn is_behind_symlink(&self, path: &CatalogPath) -> bool {
        (path.iter_ancestors())
            .take_while(|parent| parent != self.prefix)
            .any(|parent| {
                self.read_metadata(&parent)
                    .is_ok_and(|own| own.is_symlink())
            })
    }

    /// Returns those of `files` that have a hard link which `list` does not write. Unless a file was changed in
    /// place, the result is usually empty.
    pub fn find_unlisted_links<'a>(
        &self,
        files: impl IntoIterator<Item = &'a CatalogPath>,
        list: &ChangeList,
    ) -> Vec<(&'a CatalogPath, Metadata)> {
        let mut files = Vec::from_iter(
            (files.into_iter())
                .filter_map(|path| Some((path, self.read_metadata(path).ok()?)))
                .filter(|(_, metadata)| metadata.is_file() && metadata.nlink() > 1),
        );
        if !files.is_empty() {
            let mut listed_counts = HashMap::<_, u64>::new();
            for metadata in list
                .written
                .iter()
                .flat_map(|path| self.read_metadata(path))
            {
                *listed_counts.entry(get_file_id(&metadata)).or_default() += 1;
            }
            files.retain(|(_, metadata)| {
                listed_counts.get(&get_file_id(metadata)) < Some(&metadata.nlink())
            });
        }
        files
    }

    /// Returns every path of `files`. It omits unreadable directories, which are private or fail any scan.
    pub fn list_links(&self, files: &[Metadata]) -> Result<Vec<CatalogPath>> {
        let ids = HashSet::<_>::from_iter(files.iter().map(get_file_id));
        let walk = (WalkDir::new(self.root).min_depth(1).into_iter())
            .filter_entry(|entry| !is_temporary_name(entry.file_name().as_bytes()));
        let mut paths = Vec::new();
        for result in walk {
            let result = result.map_err(io::Error::from);
            match result.and_then(|entry| Ok((entry.path().symlink_metadata()?, entry))) {
                Ok((metadata, entry)) if ids.contains(&get_file_id(&metadata)) => {
                    let relative_path = entry.path().strip_prefix(self.root)?.as_os_str();
                    paths.extend(self.prefix.join(relative_path.as_bytes()));
                }
                Err(error)
                    if !is_absence(&error) && error.kind() != ErrorKind::PermissionDenied =>
                {
                    return Err(error).with_context(|| format!("cannot read {:?}", self.root));
                }
                _ => {}
            }
        }
        Ok(paths)
    }
}
