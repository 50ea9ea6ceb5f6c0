//! Finds the paths that an itemized change affects although rsync does not list them.

use std::{
    collections::{HashMap, HashSet},
    ffi::OsStr,
    fs::Metadata,
    io::{self, ErrorKind},
    os::unix::{ffi::OsStrExt, fs::MetadataExt},
    path::{Path, PathBuf},
};

use anyhow::Context;
use splitkey_catalog::state::{CatalogPath, Content};
use walkdir::WalkDir;

use super::{ChangeList, Planner, PublishError, Result, skipped::is_temporary_name};

/// The device and the inode number.
type FileId = [u64; 2];

fn get_file_id(metadata: &Metadata) -> FileId {
    [metadata.dev(), metadata.ino()]
}

impl Planner<'_> {
    /// Returns `list` with the content of each directory that a new mode may have made public, and with
    /// all hard links of each file that has changed in place. It only selects paths below the canonical
    /// path `root`; the scan decides which of them are published.
    pub async fn add_implied_paths(self, list: &ChangeList, root: &Path) -> Result<ChangeList> {
        let paths = Vec::from_iter(list.directories_with_new_mode.iter().cloned());
        let entries = self.session.get_entries(self.generation, &paths).await?;
        let mut completed = list.clone();
        for (path, entry) in paths.iter().zip(entries) {
            if entry.is_none_or(|entry| entry.content != Content::Directory) {
                (completed.add_descendants(root, path, |_| true)).map_err(PublishError::Local)?;
            }
        }
        let files = completed.find_files_with_unlisted_links(root);
        // Any file can be the last link of an unknown inode.
        let has_unknown_inode = list.has_unknown_inode();
        if has_unknown_inode || !files.is_empty() {
            let is_link = |metadata: &Metadata| {
                metadata.is_file() && (has_unknown_inode || files.contains(&get_file_id(metadata)))
            };
            (completed.add_descendants(root, &list.prefix, is_link))
                .map_err(PublishError::Local)?;
        }
        Ok(completed)
    }
}

impl ChangeList {
    fn get_disk_path(&self, root: &Path, path: &CatalogPath) -> PathBuf {
        let relative_path = self.prefix.strip_from(path.as_bytes());
        root.join(OsStr::from_bytes(relative_path.unwrap_or_default()))
    }

    /// Without `--inplace`, rsync gives new content a new inode and lists all its links. So the result
    /// is usually empty, which saves reading the tree.
    fn find_files_with_unlisted_links(&self, root: &Path) -> HashSet<FileId> {
        let read_metadata = |path| self.get_disk_path(root, path).symlink_metadata().ok();
        let mut unlisted_counts: HashMap<_, _> = (self.updated_files.iter())
            .filter_map(read_metadata)
            .filter(|metadata| metadata.is_file() && metadata.nlink() > 1)
            .map(|metadata| (get_file_id(&metadata), metadata.nlink()))
            .collect();
        if !unlisted_counts.is_empty() {
            for metadata in self.written.iter().filter_map(read_metadata) {
                (unlisted_counts.entry(get_file_id(&metadata)))
                    .and_modify(|count| *count = count.saturating_sub(1));
            }
        }
        unlisted_counts.retain(|_, count| *count > 0);
        unlisted_counts.into_keys().collect()
    }

    /// Omits what the list removes, and what is absent or unreadable: the scan skips such a directory
    /// if it is private or excluded, and otherwise fails if it is listed.
    fn add_descendants(
        &mut self,
        root: &Path,
        directory: &CatalogPath,
        is_selected: impl Fn(&Metadata) -> bool,
    ) -> anyhow::Result<()> {
        let disk_path = self.get_disk_path(root, directory);
        let walk = (WalkDir::new(&disk_path)
            .follow_root_links(false)
            .into_iter())
        .filter_entry(|entry| !is_temporary_name(entry.file_name().as_bytes()));
        for result in walk {
            let result = result.map_err(io::Error::from);
            match result.and_then(|entry| Ok((entry.path().symlink_metadata()?, entry))) {
                Ok((metadata, entry)) if is_selected(&metadata) => {
                    let relative_path = entry.path().strip_prefix(root)?.as_os_str();
                    let path = self.prefix.join(relative_path.as_bytes())?;
                    if !self.is_removed(&path) {
                        self.insert_written_path(path);
                    }
                }
                Ok(_) => {}
                Err(error) => match error.kind() {
                    ErrorKind::NotFound
                    | ErrorKind::NotADirectory
                    | ErrorKind::PermissionDenied => {}
                    _ => return Err(error).with_context(|| format!("cannot read {disk_path:?}")),
                },
            }
        }
        Ok(())
    }
}
