//! Refuses a `--delete` that looks like the result of a failed mount or transfer.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use bytesize::ByteSize;
use splitkey_catalog::state::{CatalogPath, Content};
use splitkey_store::BlobRef;

use super::{planner::PathEntry, skipped::SkipReason, source::SourceDirectory};

/// Below these amounts, a deletion is plausible whatever share of the tree it is.
const MIN_FILE_COUNT: u64 = 10;
const MIN_FILE_COUNT_IF_ONE_REMAINS: u64 = 3;
const MIN_FILE_COUNT_IF_TENTH_OF_PREFIX: u64 = 100;
const MIN_SIZE: ByteSize = ByteSize::gib(1);
const MIN_SIZE_IF_NONE_REMAINS: ByteSize = ByteSize::mib(100);
const MIN_SIZE_IF_TENTH_OF_PREFIX: ByteSize = ByteSize::mib(64);
/// A directory of this size counts as a possible mount in a prefix of any size.
const LARGE_DIRECTORY_SIZE: ByteSize = ByteSize::gib(10);
/// A name with this many digits counts as dated, as in `YYMMDD`.
const MIN_DATE_DIGIT_COUNT: usize = 6;

#[derive(Debug, thiserror::Error)]
#[error(
    "this publish would withdraw {file_count} files ({size}), {reason}; nothing was changed. Check \
     the source directory, or pass --max-delete {file_count}"
)]
pub struct ExcessiveDeletion {
    file_count: u64,
    size: ByteSize,
    reason: String,
}

#[derive(Clone, Copy, Default)]
pub(super) struct FileTotals {
    count: u64,
    size: u64,
    symlink_count: u64,
}

impl FileTotals {
    pub fn add_content(&mut self, content: &Content) {
        if let Content::File(blob) = content {
            self.count += 1;
            self.size = self.size.saturating_add(blob.size);
        }
        self.symlink_count += u64::from(matches!(content, Content::Symlink(_)));
    }

    pub fn add_totals(&mut self, other: Self) {
        self.count += other.count;
        self.size = self.size.saturating_add(other.size);
        self.symlink_count += other.symlink_count;
    }

    pub fn has_files(&self) -> bool {
        self.count > 0
    }

    /// Tells whether a test of the directory that loses this can fail if it keeps only `remaining`.
    pub fn could_be_implausible(&self, remaining: Self) -> bool {
        (self.count + self.symlink_count >= MIN_FILE_COUNT_IF_ONE_REMAINS
            || self.size >= MIN_SIZE_IF_NONE_REMAINS.as_u64())
            && (remaining.count <= 2 || self.size / 9 > remaining.size)
    }

    /// Each test is made with and without this, so that remaining symlinks hide no loss of files.
    fn include_symlinks(self) -> Self {
        Self {
            count: self.count + self.symlink_count,
            size: self.size,
            symlink_count: 0,
        }
    }

    /// Tells a mount from a package's directory. `prefix` is what the prefix keeps.
    fn is_large_directory(&self, prefix: Self) -> bool {
        self.size >= LARGE_DIRECTORY_SIZE.as_u64()
            || (self.count >= MIN_FILE_COUNT
                && self.size >= MIN_SIZE_IF_TENTH_OF_PREFIX.as_u64()
                && self.size >= prefix.size / 9)
            || (self.count >= MIN_FILE_COUNT_IF_TENTH_OF_PREFIX && self.count >= prefix.count / 9)
    }
}

pub struct DeletionLimit {
    /// `--max-delete`, which replaces every other test.
    pub max_file_count: Option<u64>,
    /// Mount points of an earlier publish that are none now.
    pub lost_mount_points: BTreeSet<CatalogPath>,
}

fn sum_contents<'a>(contents: impl Iterator<Item = &'a Content>) -> FileTotals {
    let mut totals = FileTotals::default();
    contents.for_each(|content| totals.add_content(content));
    totals
}

/// A directory that the publish keeps.
pub(super) struct RemainingDirectory {
    pub path: CatalogPath,
    /// Of the files below it that are in no other listed directory.
    pub totals: FileTotals,
    pub is_empty: bool,
}

impl From<&SourceDirectory> for RemainingDirectory {
    fn from(directory: &SourceDirectory) -> Self {
        Self {
            path: directory.catalog_path.clone(),
            totals: directory.sum_files(),
            is_empty: directory.is_empty(),
        }
    }
}

/// A publish that removes or sets to expire `withdrawn` and `explained`.
pub(super) struct DeletionCheck<'a> {
    /// The result of its scan.
    pub directories: &'a [SourceDirectory],
    /// Those of `directories` that the catalog lacks.
    pub new_directories: &'a HashSet<CatalogPath>,
    pub withdrawn: &'a [&'a PathEntry],
    /// Only `--max-delete` counts these.
    pub explained: &'a [&'a PathEntry],
    /// The files that it puts at new paths.
    pub added: FileTotals,
    pub limit: &'a DeletionLimit,
}

impl DeletionCheck<'_> {
    /// `kept` lists parents first. `vanished` is the part of `withdrawn` that the source lacks.
    pub fn check_remaining(
        &self,
        kept: &[RemainingDirectory],
        vanished: &[&PathEntry],
    ) -> Result<(), ExcessiveDeletion> {
        let Self {
            directories,
            new_directories,
            withdrawn,
            explained,
            added,
            limit,
        } = *self;
        let entries = withdrawn.iter().chain(explained);
        let total = sum_contents(entries.map(|(_, entry)| &entry.content)).include_symlinks();
        if total.count == 0 {
            return Ok(());
        }
        let removed = sum_contents(withdrawn.iter().map(|(_, entry)| &entry.content));
        let mut remaining = FileTotals::default();
        (kept.iter()).for_each(|directory| remaining.add_totals(directory.totals));
        let reason = match limit.max_file_count {
            Some(limit) => (total.count > limit).then(|| format!("more than --max-delete {limit}")),
            None => describe_lost_mount(vanished, &limit.lost_mount_points)
                .or_else(|| describe_shrinkage(removed, added, remaining))
                .or_else(|| {
                    describe_shrinkage(
                        removed.include_symlinks(),
                        added.include_symlinks(),
                        remaining.include_symlinks(),
                    )
                })
                .or_else(|| {
                    describe_missing_directory(
                        directories,
                        kept,
                        new_directories,
                        vanished,
                        remaining,
                    )
                })
                .or_else(|| describe_emptied_directory(directories, kept, vanished, remaining)),
        };
        reason.map_or(Ok(()), |reason| {
            Err(ExcessiveDeletion {
                file_count: total.count,
                size: ByteSize(total.size),
                reason,
            })
        })
    }
}

fn describe_lost_mount(
    withdrawn: &[&PathEntry],
    mount_points: &BTreeSet<CatalogPath>,
) -> Option<String> {
    let mut parents = withdrawn.iter().flat_map(|(path, _)| path.iter_ancestors());
    let path = parents.find(|parent| mount_points.contains(parent))?;
    Some(format!("and {path} is no longer a mount point"))
}

/// Added files offset removed ones, so one snapshot may replace another.
fn describe_shrinkage(
    removed: FileTotals,
    added: FileTotals,
    remaining: FileTotals,
) -> Option<String> {
    let lost_count = removed.count.saturating_sub(added.count);
    let lost_size = removed.size.saturating_sub(added.size);
    let is_implausible = (removed.count >= MIN_FILE_COUNT && lost_count > remaining.count)
        || (removed.count >= MIN_FILE_COUNT_IF_ONE_REMAINS && remaining.count <= 1)
        || (lost_size >= MIN_SIZE.as_u64() && lost_size / 9 > remaining.size);
    let (count, size) = (remaining.count, ByteSize(remaining.size));
    is_implausible.then(|| format!("and leave only {count} ({size})"))
}

/// An unmounted file system leaves its mount point empty, but for directories and perhaps marker
/// files.
fn describe_emptied_directory(
    directories: &[SourceDirectory],
    kept: &[RemainingDirectory],
    withdrawn: &[&PathEntry],
    prefix: FileTotals,
) -> Option<String> {
    let private_directories = (directories
        .iter()
        .flat_map(|directory| &directory.skipped_children))
    .filter_map(|(path, reason)| {
        (*reason == SkipReason::PrivateAndEmpty).then_some((path, FileTotals::default()))
    });
    let listings = (kept.iter()).map(|directory| (&directory.path, directory.totals));
    let listings = Vec::from_iter(listings.chain(private_directories));
    // The removed and the remaining files at any depth.
    let mut totals: HashMap<_, [FileTotals; 2]> = (listings.iter())
        .map(|(path, _)| (CatalogPath::clone(path), Default::default()))
        .collect();
    for (path, entry) in withdrawn {
        for ancestor in path.iter_ancestors() {
            if let Some([removed, _]) = totals.get_mut(&ancestor) {
                removed.add_content(&entry.content);
            }
        }
    }
    let mut description = None;
    for (path, children) in listings.into_iter().rev() {
        let [removed, mut remaining] = totals[path];
        remaining.add_totals(children);
        let without_symlinks = [removed, remaining, prefix];
        for [removed, remaining, prefix] in [
            without_symlinks,
            without_symlinks.map(FileTotals::include_symlinks),
        ] {
            if remaining.count == 0
                && (removed.count >= MIN_FILE_COUNT_IF_ONE_REMAINS
                    || removed.size >= MIN_SIZE_IF_NONE_REMAINS.as_u64())
            {
                description = Some(format!("and {path} is now an empty directory"));
            } else if remaining.count == 1
                && (removed.count >= MIN_FILE_COUNT
                    || (removed.size >= MIN_SIZE.as_u64() && removed.size / 9 > remaining.size))
            {
                description = Some(format!("and leave only one file in {path}"));
            } else if (remaining.count == 2 && removed.count >= 2 * MIN_FILE_COUNT)
                || (removed.is_large_directory(prefix) && removed.size / 9 > remaining.size)
            {
                let (count, size) = (remaining.count, ByteSize(remaining.size));
                // Ancestors may match too, but the deepest match is the mount point.
                description
                    .get_or_insert(format!("and leave only {count} files ({size}) in {path}"));
            }
        }
        if let Some([_, in_parent]) = path
            .split_last()
            .and_then(|(parent, _)| totals.get_mut(&parent))
        {
            in_parent.add_totals(remaining);
        }
    }
    description
}

/// An automounter removes the mount point too. A directory that was moved, that a new sibling
/// replaces, or that is one of a dated series and at most two thirds of the prefix, is not missing.
fn describe_missing_directory(
    directories: &[SourceDirectory],
    kept: &[RemainingDirectory],
    new_directories: &HashSet<CatalogPath>,
    withdrawn: &[&PathEntry],
    prefix: FileTotals,
) -> Option<String> {
    // For each directory of the source, the total size of the trees of its new subdirectories.
    let mut new_sizes: HashMap<_, u64> = (kept.iter())
        .map(|directory| (directory.path.clone(), 0))
        .collect();
    let mut moved_blobs = HashSet::<&BlobRef>::new();
    for directory in directories {
        if !new_directories.contains(&directory.catalog_path) {
            continue;
        }
        let mut added = FileTotals::default();
        for child in &directory.children {
            added.add_content(&child.content);
            moved_blobs.extend(child.content.as_blob());
        }
        let is_old = |path: &CatalogPath| !new_directories.contains(path);
        if let Some((parent, _)) = find_nearest_ancestor(&directory.catalog_path, is_old)
            && let Some(size) = new_sizes.get_mut(&parent)
        {
            *size = size.saturating_add(added.size);
        }
    }
    let mut missing = BTreeMap::<_, FileTotals>::new();
    for (path, entry) in withdrawn {
        if (entry.content.as_blob()).is_some_and(|blob| !moved_blobs.contains(&blob))
            && let Some(key) = find_nearest_ancestor(path, |path| new_sizes.contains_key(path))
            && key.1 != *path
        {
            missing.entry(key).or_default().add_content(&entry.content);
        }
    }
    let remaining_series: HashSet<_> = new_sizes.keys().filter_map(get_series_key).collect();
    // Such a parent is the mount point, which `describe_emptied_directory` names.
    let empty_directories: HashSet<_> = (kept.iter())
        .filter_map(|directory| directory.is_empty.then_some(&directory.path))
        .collect();
    let ((_, path), _) = missing.iter().find(|((parent, path), removed)| {
        removed.is_large_directory(prefix)
            && !empty_directories.contains(parent)
            && new_sizes[parent] < removed.size / 2
            && (removed.size / 2 > prefix.size
                || get_series_key(path).is_none_or(|key| !remaining_series.contains(&key)))
    })?;
    Some(format!("and the directory {path} is missing"))
}

/// Returns the nearest ancestor of `path` that satisfies `predicate`, and its child toward `path`.
fn find_nearest_ancestor(
    path: &CatalogPath,
    predicate: impl Fn(&CatalogPath) -> bool,
) -> Option<(CatalogPath, CatalogPath)> {
    let mut child = path.clone();
    loop {
        let (parent, _) = child.split_last()?;
        if predicate(&parent) {
            return Some((parent, child));
        }
        child = parent;
    }
}

/// Returns the parent of `path` and its name without digits, if the name is dated.
fn get_series_key(path: &CatalogPath) -> Option<(CatalogPath, Vec<u8>)> {
    let (parent, name) = path.split_last()?;
    let (digits, others): (Vec<u8>, _) = name.iter().partition(|byte| byte.is_ascii_digit());
    (digits.len() >= MIN_DATE_DIGIT_COUNT).then_some((parent, others))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_totals((count, size): (u64, u64)) -> FileTotals {
        FileTotals {
            count,
            size,
            symlink_count: 0,
        }
    }

    #[test]
    fn large_directory_is_judged_by_size_and_by_share_of_the_prefix() {
        const GIB: u64 = 1 << 30;
        for (count, size, prefix_size, expected) in [
            (90, 60 * GIB, 5000 * GIB, true),
            (3, 12 * GIB, 5000 * GIB, true),
            (400, 9 * GIB, 5000 * GIB, false),
            (90, GIB, 9 * GIB, true),
            (90, GIB, 10 * GIB, false),
            (9, GIB, GIB, false),
            (90, 63 << 20, 1, false),
        ] {
            let is_large = create_totals((count, size))
                .is_large_directory(create_totals((100_000, prefix_size)));
            assert_eq!(is_large, expected, "{count} {size} {prefix_size}");
        }
    }

    #[test]
    fn shrinkage_is_judged_by_count_and_by_size() {
        const GIB: u64 = 1 << 30;
        for (removed, added, remaining, is_refused) in [
            ((2, 2), (0, 0), (1, 1), false),
            ((3, 3), (1, 1), (1, 1), true),
            ((9, 9), (0, 0), (2, 2), false),
            ((10, 10), (0, 0), (9, 9), true),
            ((10, 10), (0, 0), (10, 10), false),
            ((1000, 9 * GIB), (900, 8 * GIB), (900, 8 * GIB), false),
            ((1, 4 * GIB), (0, 0), (20, 1 << 20), true),
            ((1, 4 * GIB), (0, 0), (20, GIB), false),
        ] {
            let totals = [removed, added, remaining].map(create_totals);
            let reason = describe_shrinkage(totals[0], totals[1], totals[2]);
            assert_eq!(
                reason.is_some(),
                is_refused,
                "{removed:?} {added:?} {remaining:?}"
            );
        }
    }
}
