//! Refuses a `--delete` that looks like the result of a failed mount or transfer.

use std::collections::HashMap;

use bytesize::ByteSize;
use splitkey_catalog::state::{CatalogPath, Content, Entry};

use super::source::SourceDirectory;

/// Below these amounts, a deletion is plausible whatever share of the tree it is.
const MIN_FILE_COUNT: u64 = 10;
const MIN_FILE_COUNT_IF_ONE_REMAINS: u64 = 3;
const MIN_FILE_COUNT_PER_DIRECTORY: u64 = 100;
const MIN_SIZE: ByteSize = ByteSize::gib(1);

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
}

impl FileTotals {
    pub fn add_content(&mut self, content: &Content) {
        if let Content::File(blob) = content {
            self.count += 1;
            self.size = self.size.saturating_add(blob.size);
        }
    }
}

/// `withdrawn` are the entries that the publish removes or sets to expire, and `added` the files
/// that it puts at new paths. `max_file_count` replaces every other test.
pub(super) fn check_deletion(
    directories: &[SourceDirectory],
    withdrawn: &[&(CatalogPath, Entry)],
    added: FileTotals,
    max_file_count: Option<u64>,
) -> Result<(), ExcessiveDeletion> {
    let (mut removed, mut remaining) = (FileTotals::default(), FileTotals::default());
    for (_, entry) in withdrawn {
        removed.add_content(&entry.content);
    }
    if removed.count == 0 {
        return Ok(());
    }
    for child in directories.iter().flat_map(|directory| &directory.children) {
        remaining.add_content(&child.content);
    }
    let reason = match max_file_count {
        Some(limit) => (removed.count > limit).then(|| format!("more than --max-delete {limit}")),
        None => describe_shrinkage(removed, added, remaining).or_else(|| {
            let path = find_emptied_directory(directories, withdrawn)?;
            Some(format!("and {path} is now an empty directory"))
        }),
    };
    reason.map_or(Ok(()), |reason| {
        Err(ExcessiveDeletion {
            file_count: removed.count,
            size: ByteSize(removed.size),
            reason,
        })
    })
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

/// An unmounted file system leaves its mount point empty.
fn find_emptied_directory(
    directories: &[SourceDirectory],
    withdrawn: &[&(CatalogPath, Entry)],
) -> Option<CatalogPath> {
    let empty_directories = (directories.iter()).filter(|directory| directory.children.is_empty());
    let mut file_counts: HashMap<_, u64> = empty_directories
        .map(|directory| (directory.catalog_path.clone(), 0))
        .collect();
    let files = (withdrawn.iter()).filter(|(_, entry)| matches!(entry.content, Content::File(_)));
    for ancestor in files.flat_map(|(path, _)| path.iter_ancestors()) {
        if let Some(file_count) = file_counts.get_mut(&ancestor) {
            *file_count += 1;
            if *file_count >= MIN_FILE_COUNT_PER_DIRECTORY {
                return Some(ancestor);
            }
        }
    }
    None
}

#[cfg(test)]
mod tests {
    use super::*;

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
            let totals =
                [removed, added, remaining].map(|(count, size)| FileTotals { count, size });
            let reason = describe_shrinkage(totals[0], totals[1], totals[2]);
            assert_eq!(
                reason.is_some(),
                is_refused,
                "{removed:?} {added:?} {remaining:?}"
            );
        }
    }
}
