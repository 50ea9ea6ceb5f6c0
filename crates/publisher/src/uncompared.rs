//! The paths that a publish leaves alone, whatever they hold. If it changes nothing, it conflicts
//! with no change there.

use std::collections::{BTreeMap, HashMap, VecDeque};

use splitkey_catalog::state::{CatalogPath, MAX_COMPARED_SIZE};

use super::{Deletion, Scanner, archives::Archives, skipped::SkipReason, source::SourceDirectory};

/// The catalog keeps no more.
const MAX_PATH_COUNT: usize = 256;

/// Returns the outermost of `kept_paths`, of the paths that exclusions name and, unless `deletion`
/// applies, of the archives that the source lacks. Any prefix of the result is safe to record.
pub(super) fn list_uncompared_paths(
    directories: &[SourceDirectory],
    scanner: &Scanner,
    deletion: Deletion,
    archives: &Archives,
    kept_paths: &[CatalogPath],
) -> Vec<CatalogPath> {
    let directories: HashMap<_, _> = (directories.iter())
        .map(|directory| (&directory.catalog_path, directory))
        .collect();
    let is_ignored = |path: &CatalogPath| {
        deletion == Deletion::Never && !is_decided_by_source(path, &directories)
    };
    let published_paths = Vec::from_iter(
        (archives
            .iter_within(scanner.prefix)
            .filter(|path| is_ignored(path)))
        .chain(kept_paths),
    );
    // The value tells whether the path's own entry is compared, and only the paths below it are not.
    let mut subtrees = BTreeMap::new();
    for relative_path in scanner.exclusions.get_literal_paths() {
        let Ok(path) = scanner.prefix.join(relative_path.as_bytes()) else {
            continue;
        };
        let reasons = [false, true].map(|is_directory| scanner.classify_name(&path, is_directory));
        let is_excluded = reasons == [Some(SkipReason::Excluded); 2];
        if !reasons
            .iter()
            .flatten()
            .any(|reason| reason.is_confidential())
        {
            subtrees.insert(path.clone(), !is_excluded && !is_ignored(&path));
        }
    }
    subtrees.extend(published_paths.iter().map(|&path| (path.clone(), false)));
    let find_outermost = |path: &CatalogPath| {
        let ancestors = path
            .iter_ancestors()
            .filter(|parent| subtrees.contains_key(parent));
        ancestors.last().unwrap_or_else(|| path.clone())
    };
    let mut paths = Vec::new();
    for mut candidates in [published_paths, subtrees.keys().collect()] {
        candidates.sort_by_key(|&path| (path.as_bytes().len(), path));
        for path in candidates.into_iter().map(find_outermost) {
            if paths.len() >= MAX_PATH_COUNT {
                return paths;
            }
            if !paths.contains(&path) {
                match subtrees[&path] {
                    true => paths.extend(list_uncompared_descendants(&path)),
                    false => paths.push(path),
                }
            }
        }
    }
    paths
}

/// Returns the uncompared paths that stand for all below `path`, but not for its own entry. The catalog
/// counts the parent entry of each recorded path as compared.
pub(super) fn list_uncompared_descendants(path: &CatalogPath) -> Vec<CatalogPath> {
    (path.join(b"*")).map_or(Vec::new(), |child| vec![child, path.clone()])
}

/// Returns paths that, with all below them, include each that a publish without a deletion compares.
/// Directories are replaced by their children, outermost first, as far as the catalog keeps them.
/// `removed` are the paths that a change list removes.
pub(super) fn list_compared_paths(
    directories: &[SourceDirectory],
    removed: Vec<CatalogPath>,
) -> Vec<CatalogPath> {
    let root = &directories[0].catalog_path;
    let mut size: usize = removed
        .iter()
        .chain([root])
        .map(CatalogPath::measure_memory)
        .sum();
    if size > MAX_COMPARED_SIZE {
        return Vec::new();
    }
    if directories[0].is_empty() && directories[0].skipped_children.is_empty() {
        return removed;
    }
    let directories: HashMap<_, _> = (directories.iter())
        .map(|directory| (&directory.catalog_path, directory))
        .collect();
    let (mut pending, mut paths) = (VecDeque::from([root.clone()]), removed);
    while let Some(path) = pending.pop_front() {
        let children = (directories.get(&path))
            .filter(|directory| {
                // Only a published child shows that the directory itself is compared.
                !directory.children.is_empty()
                    && directory.children.len() * size_of::<CatalogPath>() <= MAX_COMPARED_SIZE
            })
            .map(|directory| {
                let published = directory
                    .children
                    .iter()
                    .flat_map(|child| path.join(&child.name));
                let withdrawn = (directory.skipped_children.iter())
                    .filter(|(_, reason)| reason.is_confidential())
                    .map(|(path, _)| path.clone());
                Vec::from_iter(published.chain(withdrawn))
            })
            .unwrap_or_default();
        let children_size: usize = children.iter().map(CatalogPath::measure_memory).sum();
        let refined_size = size - path.measure_memory() + children_size;
        if children.is_empty() || refined_size > MAX_COMPARED_SIZE {
            paths.push(path);
        } else {
            size = refined_size;
            pending.extend(children);
        }
    }
    if paths.contains(root) {
        paths.clear();
    }
    paths
}

/// Tells whether the source has or withdraws `path`, or replaces or withdraws one of its parents.
fn is_decided_by_source(
    path: &CatalogPath,
    directories: &HashMap<&CatalogPath, &SourceDirectory>,
) -> bool {
    let Some((parent, name)) = path.split_last() else {
        return true;
    };
    let Some(directory) = directories.get(&parent) else {
        return is_decided_by_source(&parent, directories);
    };
    let skipped = &directory.skipped_children;
    // A collapsed subtree equals the published one, so every path in it has been compared.
    directory.is_collapsed()
        || (directory
            .children
            .binary_search_by(|child| child.name[..].cmp(name)))
        .is_ok()
        || (skipped.binary_search_by(|(other, _)| other.cmp(path)))
            .is_ok_and(|index| skipped[index].1.is_confidential())
}
