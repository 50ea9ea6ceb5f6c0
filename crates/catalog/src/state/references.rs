//! Counts the references to each blob, so that the counts of any state follow from those of any other and
//! the differences of their trees (journal/blob-index.md).
//!
//! Each file of the current tree is a reference. So is each file of an archive's earlier version that its
//! next version lacks. A blob is retained while it has a reference and is not taken down.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::ControlFlow,
    sync::Arc,
};

use serde::{Deserialize, Serialize};
use splitkey_pages::scan_pages;
use splitkey_store::BlobRef;

use super::{
    CatalogState, HistoryKey, Tree, Version,
    tree::{Kind, Node},
};

/// The part of a state that refers to blobs.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct RetainedTrees {
    current: Tree,
    versions: BTreeMap<HistoryKey, Arc<Vec<Version>>>,
}

/// Stands for the files of `tree` that `other` lacks.
struct Difference {
    tree: Tree,
    other: Tree,
}

/// Each difference with the amount that its files add to their blobs' counts.
pub struct ReferenceChanges(Vec<(Difference, i64)>);

fn get_blob(node: Option<&Node>) -> Option<BlobRef> {
    match node?.kind {
        Kind::File(blob, ..) => Some(blob),
        Kind::Symlink(..) | Kind::Directory(..) => None,
    }
}

/// Visits the blob of each file of `tree` whose path has other content in `other`.
fn visit_own_blobs<B>(
    tree: &Tree,
    other: &Tree,
    mut visit: impl FnMut(BlobRef) -> ControlFlow<B>,
) -> ControlFlow<B> {
    let mut visit_node = |_: &[u8], other_node: Option<&Node>, node: Option<&Node>| {
        let blob = get_blob(node).filter(|blob| get_blob(other_node) != Some(*blob));
        blob.map_or(ControlFlow::Continue(()), &mut visit)
    };
    scan_pages(|| (tree.0).visit_differences(&other.0, &mut Vec::new(), &[], &mut visit_node))
}

fn has_same_files(left: &Tree, right: &Tree) -> bool {
    let is_subset =
        |tree, other| visit_own_blobs(tree, other, |_| ControlFlow::Break(())).is_continue();
    Arc::ptr_eq(&left.0, &right.0) || (is_subset(left, right) && is_subset(right, left))
}

/// Returns, by its generation, each earlier version's tree and that of the next version with content. The
/// last version has no references of its own, because its content is part of the current tree.
fn list_earlier_versions<'a>(
    versions: &'a [Version],
    empty: &'a Tree,
) -> BTreeMap<u64, [&'a Tree; 2]> {
    let mut trees = (versions.iter().rev()).map(|own| (own.generation, own.content.as_tree()));
    let mut next_tree = trees.next().and_then(|(_, tree)| tree).unwrap_or(empty);
    BTreeMap::from_iter(trees.filter_map(|(generation, tree)| {
        Some((
            generation,
            [tree?, std::mem::replace(&mut next_tree, tree?)],
        ))
    }))
}

impl CatalogState {
    pub(crate) fn share_takedowns(&self) -> Arc<BTreeSet<BlobRef>> {
        self.site.takedowns.clone()
    }

    pub fn get_retained_trees(&self) -> RetainedTrees {
        RetainedTrees {
            current: self.site.tree.clone(),
            versions: self.get_history().versions.clone(),
        }
    }
}

impl RetainedTrees {
    /// Returns what turns the counts of `old` into those of `self`. Neither has to descend from the other.
    pub fn compare_references(&self, old: &Self) -> ReferenceChanges {
        let (empty, mut changes) = (Tree::default(), Vec::new());
        let mut add_change = |[tree, other]: [&Tree; 2], amount| {
            let (tree, other) = (tree.clone(), other.clone());
            changes.push((Difference { tree, other }, amount));
        };
        add_change([&self.current, &old.current], 1);
        add_change([&old.current, &self.current], -1);
        let ended = (old.versions.keys()).filter(|archive| !self.versions.contains_key(archive));
        for archive in self.versions.keys().chain(ended) {
            let histories = [old, self].map(|trees| trees.versions.get(archive));
            if matches!(histories, [Some(old), Some(new)] if Arc::ptr_eq(old, new)) {
                continue;
            }
            let [mut removed, added] = histories
                .map(|versions| list_earlier_versions(versions.map_or(&[], |own| own), &empty));
            for (generation, new) in added {
                let is_equal = |old: &[&Tree; 2]| {
                    has_same_files(old[0], new[0]) && has_same_files(old[1], new[1])
                };
                match removed.get(&generation).is_some_and(is_equal) {
                    true => drop(removed.remove(&generation)),
                    false => add_change(new, 1),
                }
            }
            (removed.into_values()).for_each(|trees| add_change(trees, -1));
        }
        ReferenceChanges(changes)
    }
}

impl ReferenceChanges {
    /// Visits each added reference with 1 and each removed one with -1. A blob may have several of both.
    pub fn visit_changes<B>(
        &self,
        mut visit: impl FnMut(BlobRef, i64) -> ControlFlow<B>,
    ) -> ControlFlow<B> {
        (self.0.iter()).try_for_each(|(Difference { tree, other }, amount)| {
            visit_own_blobs(tree, other, |blob| visit(blob, *amount))
        })
    }
}
