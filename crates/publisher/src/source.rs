//! Reads the directory that is being published.

use std::{
    ffi::{OsStr, OsString},
    fs::File,
    hash::{DefaultHasher, Hash, Hasher},
    io::Write,
    ops::Range,
    os::{
        fd::{AsFd, OwnedFd},
        unix::{
            ffi::{OsStrExt, OsStringExt},
            fs::{FileExt, MetadataExt},
        },
    },
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result, bail, ensure};
use rayon::prelude::*;
use rustix::fs::{
    AtFlags, CWD, Dir, FileType, Mode, OFlags, Stat, StatxAttributes, StatxFlags, fstat, openat,
    readlinkat, statat, statx,
};
use splitkey_admin_api::pack::CHUNK_SIZE;
use splitkey_catalog::state::{CatalogPath, Content, InvalidPath};
use splitkey_store::{BlobHash, BlobRef};

use super::{
    BucketSource, ChangeList, PatternSet, SymlinkMapper,
    bucket_source::BucketListing,
    deletion_limit::FileTotals,
    local_paths::LocalPaths,
    planner::PathEntry,
    skipped::{SkipReason, is_secret, is_temporary_name},
};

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
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct FileVersion {
    pub device: u64,
    pub inode: u64,
    pub size: u64,
    /// Seconds and nanoseconds.
    pub modified: [i64; 2],
    pub status_changed: [i64; 2],
}

impl FileVersion {
    fn create_unhashed_content(self) -> Content {
        Content::File(BlobRef {
            hash: BlobHash([0; 32]),
            size: self.size,
        })
    }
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
    /// Set if the file is an object of this bucket.
    pub bucket: Option<Arc<BucketSource>>,
}

/// Writes the contents of `files`, which are of one source, in order. Blocks.
pub(super) fn copy_files(
    files: &[SourceFile],
    output: &mut dyn Write,
    mut report_progress: impl FnMut(u64),
) -> Result<()> {
    match files.first().and_then(|file| file.bucket.as_ref()) {
        Some(bucket) => bucket.copy_objects(files, output, report_progress),
        None => (files.iter()).try_for_each(|file| file.copy_content(output, &mut report_progress)),
    }
}

impl SourceFile {
    /// Calls `read` with a local file, and fails if that has changed since the scan.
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

    /// Replaces `content` with `range` of the file. Blocks.
    pub fn read_range(&self, range: Range<u64>, content: &mut Vec<u8>) -> Result<()> {
        content.resize((range.end - range.start) as usize, 0);
        match &self.bucket {
            Some(bucket) => {
                content.copy_from_slice(&bucket.runtime.block_on(bucket.read_range(self, range))?);
                Ok(())
            }
            None => self.read_unchanged(|file| file.read_exact_at(content, range.start)),
        }
    }

    fn copy_content(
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

impl SourceEntry {
    /// Hashes what the second pass compares. Reading a file does not change it.
    fn compute_fingerprint(&self, directory: &CatalogPath) -> u64 {
        let mut hasher = DefaultHasher::new();
        (directory, &self.name).hash(&mut hasher);
        match &self.content {
            Content::File(_) => self.version.hash(&mut hasher),
            Content::Symlink(target) => target.hash(&mut hasher),
            Content::Directory => {}
        }
        hasher.finish()
    }
}

/// How a directory's own entries differ from the published ones.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Difference {
    None,
    Entries,
    /// The generation has no directory at this path.
    Unpublished,
}

/// What remains of a subtree that equals the published one.
#[derive(Clone, Copy, Default)]
struct SubtreeSummary {
    totals: FileTotals,
    /// The wrapping sum of those of its entries.
    fingerprint: u64,
}

pub struct SourceDirectory {
    pub(super) catalog_path: CatalogPath,
    pub(super) disk_path: PathBuf,
    pub(super) bucket: Option<Arc<BucketSource>>,
    pub(super) is_mount_point: bool,
    /// In name order.
    pub(super) children: Vec<SourceEntry>,
    /// Left out of `children`.
    pub(super) skipped_children: Vec<(CatalogPath, SkipReason)>,
    pub(super) difference: Difference,
    /// If set, it stands for `children`, which is empty, and for all below them.
    summary: Option<SubtreeSummary>,
}

impl SourceDirectory {
    fn new(catalog_path: CatalogPath, disk_path: PathBuf, scanned: Vec<ScannedEntry>) -> Self {
        let (mut children, mut skipped_children) = (Vec::with_capacity(scanned.len()), Vec::new());
        for entry in scanned {
            match entry {
                ScannedEntry::Published(child) => children.push(child),
                ScannedEntry::Skipped(path, reason) => skipped_children.push((path, reason)),
            }
        }
        skipped_children.sort_unstable();
        children.sort_unstable_by(|left, right| left.name.cmp(&right.name));
        Self {
            catalog_path,
            disk_path,
            bucket: None,
            is_mount_point: false,
            children,
            skipped_children,
            difference: Difference::Unpublished,
            summary: None,
        }
    }

    pub(super) fn get_file(&self, child: &SourceEntry) -> SourceFile {
        SourceFile {
            path: self.disk_path.join(OsStr::from_bytes(&child.name)),
            version: child.version,
            bucket: self.bucket.clone(),
        }
    }

    /// Counts the children, or all descendants if the directory is collapsed.
    pub(super) fn sum_files(&self) -> FileTotals {
        let mut totals = self.summary.unwrap_or_default().totals;
        (self.children.iter()).for_each(|child| totals.add_content(&child.content));
        totals
    }

    pub fn has_files(&self) -> bool {
        self.sum_files().has_files()
    }

    pub(super) fn is_collapsed(&self) -> bool {
        self.summary.is_some()
    }

    pub(super) fn is_empty(&self) -> bool {
        self.children.is_empty() && !self.is_collapsed()
    }

    pub(super) fn list_subdirectories(&self) -> Result<Vec<CatalogPath>, InvalidPath> {
        (self.children.iter())
            .filter(|child| child.content == Content::Directory)
            .map(|child| self.catalog_path.join(&child.name))
            .collect()
    }

    fn compute_fingerprint(&self) -> u64 {
        (self.children.iter())
            .map(|child| child.compute_fingerprint(&self.catalog_path))
            .fold(
                self.summary.unwrap_or_default().fingerprint,
                u64::wrapping_add,
            )
    }

    /// Replaces the children by a summary of them and of `subdirectories`, which are collapsed.
    pub(super) fn collapse(&mut self, subdirectories: &[Self]) {
        if self.children.is_empty() {
            return;
        }
        let mut summary = SubtreeSummary::default();
        for directory in subdirectories.iter().chain([&*self]) {
            summary.totals.add_totals(directory.sum_files());
            summary.fingerprint = summary
                .fingerprint
                .wrapping_add(directory.compute_fingerprint());
        }
        (self.children, self.summary) = (Vec::new(), Some(summary));
    }
}

fn open_directory(parent: impl AsFd, path: &Path) -> rustix::io::Result<OwnedFd> {
    let flags = OFlags::RDONLY | OFlags::CLOEXEC | OFlags::NOFOLLOW | OFlags::DIRECTORY;
    openat(parent, path, flags, Mode::empty())
}

/// Linux reports this attribute from version 5.8.
pub(super) fn is_mount_point(parent: impl AsFd, path: &Path) -> bool {
    statx(parent, path, AtFlags::EMPTY_PATH, StatxFlags::empty())
        .is_ok_and(|status| status.stx_attributes.contains(StatxAttributes::MOUNT_ROOT))
}

/// What the scan makes of one directory entry.
enum ScannedEntry {
    Published(SourceEntry),
    Skipped(CatalogPath, SkipReason),
}

pub struct Scanner<'a> {
    /// A canonical path, or a bucket's URL. Its own mode does not matter.
    pub root: &'a Path,
    pub tree: SourceTree,
    pub prefix: &'a CatalogPath,
    pub exclusions: &'a PatternSet,
    /// The well-known secrets that are published nevertheless.
    pub included_secrets: &'a PatternSet,
    /// `None` keeps every symlink's target as it is.
    pub symlink_mapper: Option<&'a SymlinkMapper>,
    /// Also publish what other users may not read.
    pub includes_private: bool,
    /// Limits the scan to these paths and their parents.
    pub change_list: Option<&'a ChangeList>,
    /// Has what `--remove-from` names. The source counts as lacking the paths that it withholds.
    pub removals: &'a ChangeList,
}

/// What a [`Scanner`] reads.
pub enum SourceTree {
    Directory(OwnedFd),
    Bucket(Arc<BucketSource>, BucketListing),
}

impl SourceTree {
    pub fn open_directory(root: &Path) -> Result<Self> {
        let result = open_directory(CWD, root).map(Self::Directory);
        result.with_context(|| format!("cannot read directory {root:?}"))
    }
}

impl Scanner<'_> {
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

    /// Iterates from the parent of `path` up to the prefix.
    pub(super) fn iter_parents(&self, path: &CatalogPath) -> impl Iterator<Item = CatalogPath> {
        (path.iter_ancestors()).take_while(|parent| self.prefix.contains(parent))
    }

    pub(super) fn get_local_paths(&self) -> LocalPaths<'_> {
        LocalPaths {
            root: self.root,
            prefix: self.prefix,
        }
    }

    /// A bucket has none.
    pub(super) fn has_local_path(&self, path: &CatalogPath) -> bool {
        matches!(self.tree, SourceTree::Directory(_)) && !self.get_local_paths().lacks_path(path)
    }

    /// Tells whether the directory lacks `path`, which no pattern matches, and its nearest parent is unchanged since
    /// before the Unix time `time`. A publish at that time has then not found `path` here.
    pub(super) fn has_lacked_since(&self, path: &CatalogPath, time: u64) -> bool {
        let source = self.get_local_paths();
        matches!(self.tree, SourceTree::Directory(_))
            && source.lacks_path(path)
            && self.classify_name(path, false).is_none()
            && (self.iter_parents(path)).all(|parent| self.classify_name(&parent, true).is_none())
            && (self.iter_parents(path))
                .find_map(|parent| source.read_metadata(&parent).ok())
                .is_some_and(|metadata| metadata.ctime() < time as i64)
    }

    /// Tells whether the source has a directory with any entry at `path`, even if the scan skips it.
    pub(super) fn has_entries(&self, path: &CatalogPath) -> bool {
        let relative_path = self.prefix.strip_from(path.as_bytes()).unwrap_or_default();
        match &self.tree {
            SourceTree::Bucket(_, listing) => listing.iter_entries(relative_path).next().is_some(),
            SourceTree::Directory(_) => {
                let disk_path = self.get_local_paths().get_disk_path(path);
                !disk_path.is_symlink()
                    && (disk_path.read_dir()).is_ok_and(|mut entries| entries.next().is_some())
            }
        }
    }

    /// Omits what `--remove-from` withdraws although the source has it, which no lost mount explains.
    pub(super) fn select_vanished<'a>(&self, withdrawn: &[&'a PathEntry]) -> Vec<&'a PathEntry> {
        let is_present = |path| self.removals.is_removed(path) && self.has_local_path(path);
        Vec::from_iter((withdrawn.iter().copied()).filter(|(path, _)| !is_present(path)))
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

    /// Opens `relative_path` from the root, a component at a time, so that no symlink can lead out of
    /// the tree.
    fn open_below_root(root: &OwnedFd, relative_path: &Path) -> Result<OwnedFd> {
        let mut descriptor = open_directory(root, Path::new("."))?;
        for name in relative_path {
            descriptor = open_directory(&descriptor, Path::new(name))?;
        }
        Ok(descriptor)
    }

    /// Reads the directory that the site has at `catalog_path`, without following symlinks.
    pub(super) fn read_directory(&self, catalog_path: CatalogPath) -> Result<SourceDirectory> {
        let relative_name = self
            .prefix
            .strip_from(catalog_path.as_bytes())
            .unwrap_or_default();
        let relative_path = Path::new(OsStr::from_bytes(relative_name));
        let mut disk_path = self.root.to_owned();
        disk_path.extend(relative_path);
        let root = match &self.tree {
            SourceTree::Directory(root) => root,
            SourceTree::Bucket(bucket, listing) => {
                let scanned = (listing.iter_entries(relative_name))
                    .filter(|(name, _)| !is_temporary_name(name))
                    .filter_map(|(name, version)| {
                        self.scan_object(name, version, &catalog_path).transpose()
                    })
                    .collect::<Result<_>>()?;
                return Ok(SourceDirectory {
                    bucket: Some(bucket.clone()),
                    ..SourceDirectory::new(catalog_path, disk_path, scanned)
                });
            }
        };
        let descriptor = Self::open_below_root(root, relative_path)
            .with_context(|| format!("cannot read directory {disk_path:?}"))?;
        self.check_public(&descriptor, &disk_path)?;
        let directory = self.read_entries(&descriptor, disk_path, catalog_path)?;
        self.check_public(&descriptor, &directory.disk_path)?;
        Ok(directory)
    }

    fn compute_subtree_fingerprint(&self, path: CatalogPath) -> Result<u64> {
        let (fingerprint, subdirectories) = {
            let directory = self.read_directory(path)?;
            (
                directory.compute_fingerprint(),
                directory.list_subdirectories()?,
            )
        };
        let below = (subdirectories.into_par_iter())
            .map(|path| self.compute_subtree_fingerprint(path))
            .try_reduce(|| 0, |left, right| Ok(left.wrapping_add(right)))?;
        Ok(fingerprint.wrapping_add(below))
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

    /// Fails if a published child of `directory`, or any descendant of a collapsed one, was added,
    /// removed or changed since the scan.
    pub(super) fn check_unchanged(&self, directory: &SourceDirectory) -> Result<()> {
        let path = directory.catalog_path.clone();
        if let Some(summary) = directory.summary {
            ensure!(
                self.compute_subtree_fingerprint(path)? == summary.fingerprint,
                "a path below {:?} changed while it was read; publish again once the directory is complete",
                directory.disk_path
            );
            return Ok(());
        }
        let current = self.read_directory(path)?;
        let equal_count = (directory.children.iter().zip(&current.children))
            .take_while(|(old, new)| {
                old.name == new.name
                    && match (&old.content, &new.content) {
                        (Content::File(_), Content::File(_)) => old.version == new.version,
                        (old, new) => old == new,
                    }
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

    /// Returns the names in a directory, with their types where known.
    fn list_names(
        &self,
        descriptor: &OwnedFd,
        path: &CatalogPath,
    ) -> rustix::io::Result<Vec<(Box<[u8]>, FileType)>> {
        let Some(list) = self.change_list else {
            return (Dir::new(rustix::io::fcntl_dupfd_cloexec(descriptor, 0)?)?)
                .map(|entry| {
                    entry.map(|entry| (entry.file_name().to_bytes().into(), entry.file_type()))
                })
                .collect();
        };
        (list.iter_names(path))
            .filter_map(
                |name| match statat(descriptor, name, AtFlags::SYMLINK_NOFOLLOW) {
                    Ok(status) => Some(Ok((name.into(), FileType::from_raw_mode(status.st_mode)))),
                    Err(rustix::io::Errno::NOENT) => None,
                    Err(error) => Some(Err(error)),
                },
            )
            .collect()
    }

    fn read_entries(
        &self,
        descriptor: &OwnedFd,
        disk_path: PathBuf,
        catalog_path: CatalogPath,
    ) -> Result<SourceDirectory> {
        let names = (self.list_names(descriptor, &catalog_path))
            .with_context(|| format!("cannot read directory {disk_path:?}"))?;
        let scanned: Vec<ScannedEntry> = names
            .into_par_iter()
            .with_min_len(1024)
            .filter_map(|(name, listed_type)| {
                let path = disk_path.join(OsStr::from_bytes(&name));
                self.scan_entry(descriptor, &name, listed_type, &path, &catalog_path)
                    .with_context(|| format!("cannot read {path:?}"))
                    .transpose()
            })
            .collect::<Result<_>>()?;
        Ok(SourceDirectory {
            is_mount_point: is_mount_point(descriptor, Path::new("")),
            ..SourceDirectory::new(catalog_path, disk_path, scanned)
        })
    }

    /// `version` is `None` for a directory.
    fn scan_object(
        &self,
        name: &[u8],
        version: Option<FileVersion>,
        parent: &CatalogPath,
    ) -> Result<Option<ScannedEntry>> {
        let path = parent.join(name)?;
        if let Some(reason) = self.classify_name(&path, version.is_none()) {
            return Ok(Some(ScannedEntry::Skipped(path, reason)));
        }
        if self.removals.is_withheld(&path) {
            return Ok(None);
        }
        Ok(Some(ScannedEntry::Published(SourceEntry {
            name: name.into(),
            content: version.map_or(Content::Directory, FileVersion::create_unhashed_content),
            sha256: None,
            version: version.unwrap_or_default(),
        })))
    }

    /// `name` is in the directory `descriptor`, which the site has at `parent`.
    fn scan_entry(
        &self,
        descriptor: &OwnedFd,
        name: &[u8],
        listed_type: FileType,
        disk_path: &Path,
        parent: &CatalogPath,
    ) -> Result<Option<ScannedEntry>> {
        if matches!(name, b"." | b"..") || is_temporary_name(name) {
            return Ok(None);
        }
        let path = parent.join(name)?;
        let skip_entry = |reason| Ok(Some(ScannedEntry::Skipped(path.clone(), reason)));
        let read_status = || statat(descriptor, name, AtFlags::SYMLINK_NOFOLLOW);
        // An excluded entry may vanish or be unreadable, so its status is read only if necessary.
        let file_type = match listed_type {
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
        if self.removals.is_withheld(&path) {
            return Ok(None);
        }
        let version = FileVersion::from(&status);
        let content = match file_type {
            FileType::RegularFile => version.create_unhashed_content(),
            FileType::Directory => Content::Directory,
            FileType::Symlink => {
                let target = OsString::from_vec(readlinkat(descriptor, name, [])?.into_bytes());
                let target = match self.symlink_mapper {
                    Some(mapper) => mapper.translate_target(disk_path, target.into(), parent),
                    None => Some(target.into()),
                };
                match target {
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
