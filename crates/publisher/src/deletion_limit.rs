//! Refuses a `--delete` that looks like the result of a failed mount or transfer.

use std::collections::HashMap;

use bytesize::ByteSize;
use splitkey_catalog::state::{CatalogPath, Content, Entry};

use super::{skipped::SkipReason, source::SourceDirectory};

/// Below these amounts, a deletion is plausible whatever share of the tree it is.
const MIN_FILE_COUNT: u64 = 10;
const MIN_FILE_COUNT_IF_ONE_REMAINS: u64 = 3;
const MIN_SIZE: ByteSize = ByteSize::gib(1);
const MIN_SIZE_IF_NONE_REMAINS: ByteSize = ByteSize::mib(100);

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
        None => describe_shrinkage(removed, added, remaining)
            .or_else(|| describe_emptied_directory(directories, withdrawn)),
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

/// An unmounted file system leaves its mount point empty, but for directories and perhaps a marker
/// file. `directories` lists parents first.
fn describe_emptied_directory(
    directories: &[SourceDirectory],
    withdrawn: &[&(CatalogPath, Entry)],
) -> Option<String> {
    let private_directories = (directories
        .iter()
        .flat_map(|directory| &directory.skipped_children))
    .filter_map(|(path, reason)| {
        (*reason == SkipReason::PrivateAndEmpty).then_some((path, &[][..]))
    });
    let listings = directories
        .iter()
        .map(|directory| (&directory.catalog_path, &directory.children[..]));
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
        for child in children {
            remaining.add_content(&child.content);
        }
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
        }
        if let Some([_, in_parent]) = path
            .split_last()
            .and_then(|(parent, _)| totals.get_mut(&parent))
        {
            in_parent.count += remaining.count;
            in_parent.size = in_parent.size.saturating_add(remaining.size);
        }
    }
    description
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
