//! Reads the directory that is being published.

use std::{
    ffi::OsStr,
    fs::{self, DirEntry, File, Metadata},
    io::Write,
    os::unix::{
        ffi::{OsStrExt, OsStringExt},
        fs::{FileExt, MetadataExt},
    },
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use rayon::prelude::*;
use rustix::fs::{Mode, OFlags};
use splitkey_admin_api::pack::CHUNK_SIZE;
use splitkey_catalog::state::{CatalogPath, Content};
use splitkey_store::{BlobHash, BlobRef};

use super::{
    PatternSet, SymlinkMapper,
    skipped::{SkipReason, is_secret, report_confidential_paths},
};

/// Where `rsync --delay-updates` keeps files until its transfer ends.
const RSYNC_STAGING_DIRECTORY: &[u8] = b".~tmp~";

/// Tells whether a web server that runs as another user could read the file or list the directory.
fn is_public(metadata: &Metadata) -> bool {
    let required = match metadata.is_dir() {
        true => Mode::ROTH | Mode::XOTH,
        false => Mode::ROTH,
    };
    Mode::from_raw_mode(metadata.mode()).contains(required)
}

/// Changes whenever a file is written or replaced. Programs can restore the size and the
/// modification time, but not the status change time.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct FileVersion {
    pub device: u64,
    pub inode: u64,
    pub size: u64,
    /// Seconds and nanoseconds.
    pub modified: [i64; 2],
    pub status_changed: [i64; 2],
}

impl From<&Metadata> for FileVersion {
    fn from(metadata: &Metadata) -> Self {
        Self {
            device: metadata.dev(),
            inode: metadata.ino(),
            size: metadata.size(),
            modified: [metadata.mtime(), metadata.mtime_nsec()],
            status_changed: [metadata.ctime(), metadata.ctime_nsec()],
        }
    }
}

/// A file as the scan found it.
#[derive(Clone)]
pub(super) struct SourceFile {
    pub path: PathBuf,
    pub version: FileVersion,
}

impl SourceFile {
    /// Calls `read`, and fails if the file has changed since the scan.
    pub fn read_unchanged<T>(&self, read: impl FnOnce(&File) -> std::io::Result<T>) -> Result<T> {
        let describe_failure = || format!("cannot read {:?}", self.path);
        let flags = OFlags::RDONLY | OFlags::CLOEXEC | OFlags::NOFOLLOW | OFlags::NONBLOCK;
        let file = File::from(
            rustix::fs::open(&self.path, flags, Mode::empty()).with_context(describe_failure)?,
        );
        let result = read(&file);
        let version = FileVersion::from(&file.metadata().with_context(describe_failure)?);
        ensure!(
            version == self.version,
            "{:?} changed while it was read; publish again once it is complete",
            self.path
        );
        result.with_context(describe_failure)
    }

    pub fn copy_content(
        &self,
        output: &mut dyn Write,
        mut report_progress: impl FnMut(u64),
    ) -> Result<()> {
        let size = self.version.size;
        let mut chunk = vec![0; size.min(CHUNK_SIZE as u64) as usize];
        self.read_unchanged(|file| {
            for offset in (0..size).step_by(CHUNK_SIZE) {
                chunk.truncate((size - offset) as usize);
                file.read_exact_at(&mut chunk, offset)?;
                output.write_all(&chunk)?;
                report_progress(chunk.len() as u64);
            }
            Ok(())
        })
    }
}

pub(super) struct SourceEntry {
    pub name: Box<[u8]>,
    /// A file's hash is zero until the [`Hasher`](super::Hasher) has run.
    pub content: Content,
    /// Set if the [`Hasher`](super::Hasher) has read the file.
    pub sha256: Option<Box<[u8; 32]>>,
    pub version: FileVersion,
}

pub struct SourceDirectory {
    pub(super) catalog_path: CatalogPath,
    pub(super) disk_path: PathBuf,
    /// In name order.
    pub(super) children: Vec<SourceEntry>,
    /// Left out of `children`.
    pub(super) skipped_children: Vec<(CatalogPath, SkipReason)>,
}

impl SourceDirectory {
    pub(super) fn get_file(&self, child: &SourceEntry) -> SourceFile {
        SourceFile {
            path: self.disk_path.join(OsStr::from_bytes(&child.name)),
            version: child.version,
        }
    }

    pub fn has_files(&self) -> bool {
        self.children
            .iter()
            .any(|child| matches!(child.content, Content::File(_)))
    }
}

/// What the scan makes of one directory entry.
enum ScannedEntry {
    Published(SourceEntry),
    Skipped(CatalogPath, SkipReason),
}

pub struct Scanner<'a> {
    /// Must be canonical. Its own mode does not matter.
    pub root: &'a Path,
    pub prefix: &'a CatalogPath,
    pub exclusions: &'a PatternSet,
    /// The well-known secrets that are published nevertheless.
    pub included_secrets: &'a PatternSet,
    pub symlink_mapper: SymlinkMapper,
    /// Also publish what other users may not read.
    pub includes_private: bool,
}

impl Scanner<'_> {
    /// Lists the directories below the root, parents first, without following symlinks.
    pub fn scan_source(&self) -> Result<Vec<SourceDirectory>> {
        let directories = self.scan_directory(self.root.into(), self.prefix.clone())?;
        report_confidential_paths(&directories);
        Ok(directories)
    }

    /// The parents of `path` are not tested.
    pub(super) fn classify_name(
        &self,
        path: &CatalogPath,
        is_directory: bool,
    ) -> Option<SkipReason> {
        let relative_path = self.prefix.strip_from(path.as_bytes()).unwrap_or_default();
        let is_excluded = self.exclusions.is_match(relative_path, is_directory);
        if is_secret(relative_path, is_directory, self.included_secrets) {
            return Some(SkipReason::Secret { is_excluded });
        }
        is_excluded.then_some(SkipReason::Excluded)
    }

    fn scan_directory(
        &self,
        disk_path: PathBuf,
        catalog_path: CatalogPath,
    ) -> Result<Vec<SourceDirectory>> {
        let entries: Vec<DirEntry> = fs::read_dir(&disk_path)
            .and_then(Iterator::collect)
            .with_context(|| format!("cannot read directory {disk_path:?}"))?;
        let scanned: Vec<ScannedEntry> = entries
            .into_par_iter()
            .with_min_len(1024)
            .filter_map(|entry| {
                self.scan_entry(&entry, &catalog_path)
                    .with_context(|| format!("cannot read {:?}", entry.path()))
                    .transpose()
            })
            .collect::<Result<_>>()?;
        let (mut children, mut skipped_children) = (Vec::with_capacity(scanned.len()), Vec::new());
        for entry in scanned {
            match entry {
                ScannedEntry::Published(child) => children.push(child),
                ScannedEntry::Skipped(path, reason) => skipped_children.push((path, reason)),
            }
        }
        skipped_children.sort_unstable();
        children.sort_unstable_by(|left, right| left.name.cmp(&right.name));
        let subdirectories = Vec::from_iter(
            children
                .iter()
                .filter(|child| child.content == Content::Directory),
        );
        let descendants: Vec<_> = subdirectories
            .into_par_iter()
            .map(|child| {
                self.scan_directory(
                    disk_path.join(OsStr::from_bytes(&child.name)),
                    catalog_path.join(&child.name)?,
                )
            })
            .collect::<Result<_>>()?;
        let directory = SourceDirectory {
            catalog_path,
            disk_path,
            children,
            skipped_children,
        };
        Ok(std::iter::once(directory)
            .chain(descendants.into_iter().flatten())
            .collect())
    }

    fn scan_entry(&self, entry: &DirEntry, parent: &CatalogPath) -> Result<Option<ScannedEntry>> {
        let name = entry.file_name().into_vec().into_boxed_slice();
        let path = parent.join(&name)?;
        if *name == *RSYNC_STAGING_DIRECTORY {
            return Ok(None);
        }
        if let Some(reason) = self.classify_name(&path, entry.file_type()?.is_dir()) {
            return Ok(Some(ScannedEntry::Skipped(path, reason)));
        }
        let metadata = entry.metadata()?;
        if !self.includes_private && !metadata.is_symlink() && !is_public(&metadata) {
            let reason = SkipReason::classify_private(&entry.path(), metadata.is_dir());
            return Ok(Some(ScannedEntry::Skipped(path, reason)));
        }
        let content = if metadata.is_file() {
            Content::File(BlobRef {
                hash: BlobHash([0; 32]),
                size: metadata.size(),
            })
        } else if metadata.is_dir() {
            Content::Directory
        } else if !metadata.is_symlink() {
            print_diagnostic!(
                "warning: skipped {:?}: not a regular file, directory or symlink",
                entry.path()
            );
            return Ok(Some(ScannedEntry::Skipped(path, SkipReason::Unsupported)));
        } else if let Some(target) = self.symlink_mapper.read_target(&entry.path(), parent)? {
            Content::Symlink(target.into_os_string().into_vec().into())
        } else {
            print_diagnostic!(
                "warning: skipped {:?}: the symlink leaves the published directory; see --symlink-to",
                entry.path()
            );
            return Ok(Some(ScannedEntry::Skipped(path, SkipReason::Unsupported)));
        };
        Ok(Some(ScannedEntry::Published(SourceEntry {
            name,
            content,
            sha256: None,
            version: (&metadata).into(),
        })))
    }
}
