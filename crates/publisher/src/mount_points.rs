//! Remembers which directories of a source were mount points, to tell a lost mount from a deletion.

use std::{
    collections::BTreeSet,
    fs,
    os::unix::ffi::OsStrExt,
    path::{Path, PathBuf},
};

use rustix::fs::CWD;
use splitkey_catalog::state::CatalogPath;

use super::{
    cache_file::{find_cache_path, write_cache_file},
    source::{Scanner, SourceDirectory, is_mount_point},
};

/// The cache file has the paths on the site, each followed by a NUL byte.
pub struct MountPoints {
    cache_path: Option<PathBuf>,
    previous: BTreeSet<CatalogPath>,
    current: BTreeSet<CatalogPath>,
}

impl MountPoints {
    /// Loads what earlier publishes of the absolute path `directory` at `prefix` have saved.
    pub fn open(directory: &Path, prefix: &CatalogPath) -> Self {
        let directory = PathBuf::from_iter(directory.components());
        let key = [directory.as_os_str().as_bytes(), prefix.as_bytes()].join(&0);
        let cache_path = find_cache_path("mounts-v1", &key);
        let content = cache_path
            .as_ref()
            .and_then(|path| fs::read(path).ok())
            .unwrap_or_default();
        let paths = (content.split_inclusive(|byte| *byte == 0))
            .filter_map(|record| CatalogPath::parse(record.strip_suffix(b"\0")?).ok());
        Self {
            cache_path,
            previous: paths.collect(),
            current: BTreeSet::new(),
        }
    }

    /// Returns the earlier mount points that are none in the source of `scanner`, which has read `directories`.
    pub fn record_scan(
        &mut self,
        scanner: &Scanner,
        directories: &[SourceDirectory],
    ) -> BTreeSet<CatalogPath> {
        let mounted = directories
            .iter()
            .filter(|directory| directory.is_mount_point);
        self.current = mounted
            .map(|directory| directory.catalog_path.clone())
            .collect();
        if scanner.change_list.is_some() {
            let source = scanner.get_local_paths();
            let is_mounted = |path: &&CatalogPath| is_mount_point(CWD, &source.get_disk_path(path));
            (self.current).extend(self.previous.iter().filter(is_mounted).cloned());
        }
        &self.previous - &self.current
    }

    /// Keeps the earlier mount points whose files the site may still have in `kept_paths`.
    pub fn retain_overlapping(&mut self, kept_paths: &[CatalogPath]) {
        let is_kept = |mount: &&CatalogPath| kept_paths.iter().any(|path| path.overlaps(mount));
        (self.current).extend(self.previous.iter().filter(is_kept).cloned());
    }

    /// Call it after the commit. Without `has_deleted`, the site still has a lost mount's files.
    pub fn save_paths(mut self, has_deleted: bool) {
        if !has_deleted {
            self.current.extend(self.previous.iter().cloned());
        }
        let parts = Vec::from_iter(
            self.current
                .iter()
                .flat_map(|path| [path.as_bytes(), b"\0"]),
        );
        if self.current != self.previous
            && let Err(error) = write_cache_file(self.cache_path.as_deref(), &parts)
        {
            print_diagnostic!("warning: cannot save the list of mount points: {error:#}");
        }
    }
}
