//! Reads the directory that is being published.

use std::{
    ffi::{OsStr, OsString},
    fs::File,
    io::Write,
    os::{
        fd::{AsFd, OwnedFd},
        unix::{
            ffi::{OsStrExt, OsStringExt},
            fs::FileExt,
        },
    },
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail, ensure};
use rayon::prelude::*;
use rustix::fs::{
    AtFlags, CWD, Dir, DirEntry, FileType, Mode, OFlags, Stat, StatxAttributes, StatxFlags, fstat,
    openat, readlinkat, statat, statx,
};
use splitkey_admin_api::pack::CHUNK_SIZE;
use splitkey_catalog::state::{CatalogPath, Content};
use splitkey_store::{BlobHash, BlobRef};

use super::{
    PatternSet, SymlinkMapper,
    skipped::{SkipReason, is_secret, report_skipped_paths},
};

/// Where `rsync --delay-updates` keeps files until its transfer ends.
const RSYNC_STAGING_DIRECTORY: &[u8] = b".~tmp~";

/// Tells whether a web server that runs as another user could read the file or list the directory.
fn is_public(status: &Stat) -> bool {
    let required = match FileType::from_raw_mode(status.st_mode).is_dir() {
        true => Mode::ROTH | Mode::XOTH,
        false => Mode::ROTH,
    };
    Mode::from_raw_mode(status.st_mode).contains(required)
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

impl From<&Stat> for FileVersion {
    fn from(status: &Stat) -> Self {
        Self {
            device: status.st_dev,
            inode: status.st_ino,
            size: status.st_size as u64,
            modified: [status.st_mtime, status.st_mtime_nsec as _],
            status_changed: [status.st_ctime, status.st_ctime_nsec as _],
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
        let version = FileVersion::from(&fstat(&file).with_context(describe_failure)?);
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
    pub(super) is_mount_point: bool,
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

fn open_directory(parent: impl AsFd, path: &Path) -> rustix::io::Result<OwnedFd> {
    let flags = OFlags::RDONLY | OFlags::CLOEXEC | OFlags::NOFOLLOW | OFlags::DIRECTORY;
    openat(parent, path, flags, Mode::empty())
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
    /// Lists the directories below the root, parents first, without following symlinks. It reads
    /// each twice and fails on a difference, so the result is the tree between the two passes.
    pub fn scan_source(&self) -> Result<Vec<SourceDirectory>> {
        let root = open_directory(CWD, self.root)
            .with_context(|| format!("cannot read directory {:?}", self.root))?;
        let directories = self.scan_directory(&root, self.root.into(), self.prefix.clone())?;
        directories
            .par_iter()
            .try_for_each(|directory| self.check_unchanged(directory))?;
        report_skipped_paths(&directories);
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

    /// Fails if release 0.3.0 would have classified `path` otherwise, by a pattern that no longer matches.
    pub(super) fn check_legacy_match(&self, path: &CatalogPath, is_directory: bool) -> Result<()> {
        let relative_path = self.prefix.strip_from(path.as_bytes()).unwrap_or_default();
        let (patterns, option) = match is_secret(relative_path, is_directory, self.included_secrets)
        {
            true => (self.included_secrets, "--include-secret"),
            false => (self.exclusions, "--exclude"),
        };
        patterns.check_legacy_match(option, relative_path, is_directory)
    }

    /// Opens `disk_path` from the descriptor `root`, a component at a time, so that no symlink can lead
    /// out of the tree.
    fn open_below_root(&self, root: &OwnedFd, disk_path: &Path) -> Result<OwnedFd> {
        let mut descriptor = root.try_clone()?;
        for name in disk_path.strip_prefix(self.root)? {
            descriptor = open_directory(&descriptor, Path::new(name))?;
        }
        Ok(descriptor)
    }

    fn scan_directory(
        &self,
        root: &OwnedFd,
        disk_path: PathBuf,
        catalog_path: CatalogPath,
    ) -> Result<Vec<SourceDirectory>> {
        let descriptor = (self.open_below_root(root, &disk_path))
            .with_context(|| format!("cannot read directory {disk_path:?}"))?;
        self.check_public(&descriptor, &disk_path)?;
        let directory = self.read_directory(&descriptor, disk_path, catalog_path)?;
        self.check_public(&descriptor, &directory.disk_path)?;
        // A descriptor for each level on each thread would exceed the process's limit.
        drop(descriptor);
        let subdirectories = Vec::from_iter(
            (directory.children.iter()).filter(|child| child.content == Content::Directory),
        );
        let descendants: Vec<_> = subdirectories
            .into_par_iter()
            .map(|child| {
                self.scan_directory(
                    root,
                    directory.disk_path.join(OsStr::from_bytes(&child.name)),
                    directory.catalog_path.join(&child.name)?,
                )
            })
            .collect::<Result<_>>()?;
        Ok(std::iter::once(directory)
            .chain(descendants.into_iter().flatten())
            .collect())
    }

    fn check_public(&self, descriptor: &OwnedFd, disk_path: &Path) -> Result<()> {
        let status =
            fstat(descriptor).with_context(|| format!("cannot read directory {disk_path:?}"))?;
        ensure!(
            self.includes_private || disk_path == self.root || is_public(&status),
            "{disk_path:?} became private during the scan; publish again"
        );
        Ok(())
    }

    /// Fails if a published child of `directory` was added, removed or changed since the scan.
    fn check_unchanged(&self, directory: &SourceDirectory) -> Result<()> {
        let SourceDirectory {
            disk_path,
            catalog_path,
            ..
        } = directory;
        let descriptor = open_directory(CWD, disk_path)
            .with_context(|| format!("cannot read directory {disk_path:?}"))?;
        let current = self.read_directory(&descriptor, disk_path.clone(), catalog_path.clone())?;
        let equal_count = (directory.children.iter().zip(&current.children))
            .take_while(|(old, new)| {
                (&old.name, &old.content) == (&new.name, &new.content)
                    && (old.content.as_blob().is_none() || old.version == new.version)
            })
            .count();
        let differing = [directory, &current].map(|listing| listing.children.get(equal_count));
        if let Some(child) = differing
            .into_iter()
            .flatten()
            .min_by_key(|child| &child.name)
        {
            let path = directory.get_file(child).path;
            bail!(
                "{path:?} changed while it was read; publish again once the directory is complete"
            );
        }
        Ok(())
    }

    fn read_directory(
        &self,
        descriptor: &OwnedFd,
        disk_path: PathBuf,
        catalog_path: CatalogPath,
    ) -> Result<SourceDirectory> {
        let entries: Vec<DirEntry> = Dir::new(descriptor.try_clone()?)
            .and_then(Iterator::collect)
            .with_context(|| format!("cannot read directory {disk_path:?}"))?;
        let scanned: Vec<ScannedEntry> = entries
            .into_par_iter()
            .with_min_len(1024)
            .filter_map(|entry| {
                let path = disk_path.join(OsStr::from_bytes(entry.file_name().to_bytes()));
                self.scan_entry(descriptor, &entry, &path, &catalog_path)
                    .with_context(|| format!("cannot read {path:?}"))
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
        // Linux reports this attribute from version 5.8.
        let is_mount_point = statx(descriptor, "", AtFlags::EMPTY_PATH, StatxFlags::empty())
            .is_ok_and(|status| status.stx_attributes.contains(StatxAttributes::MOUNT_ROOT));
        Ok(SourceDirectory {
            is_mount_point,
            catalog_path,
            disk_path,
            children,
            skipped_children,
        })
    }

    /// `entry` is in the directory `descriptor`, which the site has at `parent`.
    fn scan_entry(
        &self,
        descriptor: &OwnedFd,
        entry: &DirEntry,
        disk_path: &Path,
        parent: &CatalogPath,
    ) -> Result<Option<ScannedEntry>> {
        let name = entry.file_name().to_bytes();
        if matches!(name, b"." | b".." | RSYNC_STAGING_DIRECTORY) {
            return Ok(None);
        }
        let path = parent.join(name)?;
        let skip_entry = |reason| Ok(Some(ScannedEntry::Skipped(path.clone(), reason)));
        let read_status = || statat(descriptor, name, AtFlags::SYMLINK_NOFOLLOW);
        // An excluded entry may vanish or be unreadable, so its status is read only if necessary.
        let file_type = match entry.file_type() {
            FileType::Unknown => FileType::from_raw_mode(read_status()?.st_mode),
            listed_type => listed_type,
        };
        self.check_legacy_match(&path, file_type.is_dir())?;
        if let Some(reason) = self.classify_name(&path, file_type.is_dir()) {
            return skip_entry(reason);
        }
        let (is_directory, status) = (file_type.is_dir(), read_status()?);
        let file_type = FileType::from_raw_mode(status.st_mode);
        ensure!(
            file_type.is_dir() == is_directory,
            "its type changed during the scan"
        );
        if !self.includes_private && !file_type.is_symlink() && !is_public(&status) {
            return skip_entry(SkipReason::classify_private(disk_path, is_directory));
        }
        let version = FileVersion::from(&status);
        let content = match file_type {
            FileType::RegularFile => Content::File(BlobRef {
                hash: BlobHash([0; 32]),
                size: version.size,
            }),
            FileType::Directory => Content::Directory,
            FileType::Symlink => {
                let target = OsString::from_vec(readlinkat(descriptor, name, [])?.into_bytes());
                match self
                    .symlink_mapper
                    .translate_target(disk_path, target.into(), parent)
                {
                    Some(target) => Content::Symlink(target.into_os_string().into_vec().into()),
                    None => return skip_entry(SkipReason::Unsupported { is_symlink: true }),
                }
            }
            _ => return skip_entry(SkipReason::Unsupported { is_symlink: false }),
        };
        Ok(Some(ScannedEntry::Published(SourceEntry {
            name: name.into(),
            content,
            sha256: None,
            version,
        })))
    }
}
