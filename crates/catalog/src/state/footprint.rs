//! The paths that a command has compared and changed, and the rule for conflicts.
//!
//! Of two concurrent commands, the later to commit conflicts if either changes a path that the other
//! has compared or changed. So it neither undoes what the first has confirmed nor acts on what that
//! has replaced. Each set can err only toward more conflicts.
//!
//! A hold undoes nothing, so it is a change only for later commits and for other holds.

use std::borrow::Borrow;

use serde::{Deserialize, Serialize};

use super::{CatalogPath, Change, MAX_CLAIM_SIZE, SubtreeSet};

/// Bytes of the compared paths, and of the changed ones. Past this, their parents stand for them.
pub const MAX_COMPARED_SIZE: usize = 128 << 10;
/// Bytes of the uncompared paths. Further ones count as compared.
const MAX_UNCOMPARED_SIZE: usize = 4096;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Footprint {
    /// Contains all of the other paths. `None` is for takedowns, which name no path.
    pub prefix: Option<CatalogPath>,
    /// See [`Change::MarkCompared`]. Without any, the whole prefix is compared.
    compared: SubtreeSet,
    /// See [`Change::MarkUncompared`].
    uncompared: Vec<CatalogPath>,
    /// A new directory counts with all below it.
    pub changed: SubtreeSet,
    /// The prefixes that it holds or releases.
    holds: SubtreeSet,
    /// It has compared whether some prefix is immutable, which is no comparison of the paths there.
    names_immutability: bool,
    changes_immutability: bool,
    /// See [`Change::MarkConditional`]. Only a draft's value may be read, and a snapshot rebuilds that from its batches.
    #[serde(skip)]
    is_conditional: bool,
}

impl Footprint {
    pub fn new(prefix: Option<CatalogPath>) -> Self {
        Self {
            prefix,
            ..Self::default()
        }
    }

    /// For a command of which only the prefix is known.
    pub fn for_whole_prefix(prefix: Option<CatalogPath>) -> Self {
        let whole_prefix = prefix.clone().map(SubtreeSet::from).unwrap_or_default();
        Self {
            changed: whole_prefix.clone(),
            holds: whole_prefix,
            names_immutability: true,
            changes_immutability: true,
            ..Self::new(prefix)
        }
    }

    /// Returns a footprint that contains this one, and has no path but the prefix.
    pub fn widen_to_prefix(&self) -> Self {
        let mut widened = Self::for_whole_prefix(self.prefix.clone());
        widened.changes_immutability = self.changes_immutability;
        if self.changed.is_empty() {
            widened.changed = SubtreeSet::default();
        }
        if self.holds.is_empty() {
            widened.holds = SubtreeSet::default();
        }
        widened
    }

    /// Returns the bytes that [`Self::widen_to_prefix`] frees, or more.
    pub fn measure_paths(&self) -> usize {
        let sets = [&self.compared, &self.changed, &self.holds];
        sets.map(SubtreeSet::get_size).iter().sum::<usize>() + self.measure_uncompared_paths()
    }

    fn measure_uncompared_paths(&self) -> usize {
        self.uncompared
            .iter()
            .map(CatalogPath::measure_memory)
            .sum()
    }

    /// Records what `change` says about the command's comparison.
    pub fn record_comparison(&mut self, change: &Change) {
        match change {
            Change::MarkCompared(path) => self.compared.insert(path, MAX_COMPARED_SIZE),
            // The first path that does not fit is kept, so that no later one is: it may depend on an earlier one.
            Change::MarkUncompared(path)
                if self.measure_uncompared_paths() < MAX_UNCOMPARED_SIZE =>
            {
                self.uncompared.push(path.clone())
            }
            Change::MarkConditional(_) => self.is_conditional = true,
            Change::SetImmutable(..) => self.names_immutability = true,
            _ => {}
        }
    }

    /// Records a change at or below `path`. A new parent of the prefix counts as the prefix.
    pub fn record_change(&mut self, path: &CatalogPath) {
        // A path sorts after its ancestors.
        let path = self.prefix.as_ref().map_or(path, |prefix| prefix.max(path));
        self.changed.insert(path, MAX_COMPARED_SIZE);
    }

    /// Records that `prefix` is held or released.
    pub fn record_hold(&mut self, prefix: &CatalogPath) {
        self.holds.insert(prefix, MAX_COMPARED_SIZE);
    }

    pub fn record_immutability_change(&mut self, prefix: &CatalogPath) {
        self.changes_immutability = true;
        self.record_change(prefix);
    }

    /// Takedowns overlap each other, so that a delayed commit cannot undo a later one.
    pub fn overlaps_prefix(&self, prefix: Option<&CatalogPath>) -> bool {
        are_overlapping(self.prefix.as_ref(), prefix)
    }

    /// Tells whether it conflicts with every change at `prefix`.
    pub fn covers_prefix(&self, prefix: Option<&CatalogPath>) -> bool {
        let Some((own, prefix)) = self.prefix.as_ref().zip(prefix) else {
            return self.overlaps_prefix(prefix);
        };
        self.changed.contains(prefix.as_bytes())
            || self.holds.contains(prefix.as_bytes())
            || (own.contains(prefix)
                && (self.compared.is_empty() || self.compared.contains(prefix.as_bytes()))
                && !self.uncompared.iter().any(|path| path.overlaps(prefix)))
    }

    /// `other` is that of an earlier commit.
    pub fn conflicts_with(&self, other: &Self) -> bool {
        self.overlaps_prefix(other.prefix.as_ref())
            && (self.prefix.is_none()
                || (self.is_conditional
                    && other.has_changes()
                    && self.prefix.iter().any(|own| other.fails_condition_at(own)))
                || self.depends_on_changes_of(other)
                || self.has_compared(&other.changed)
                || self.has_compared(&other.holds)
                || other.has_compared(&self.changed)
                || (other.names_immutability && self.changes_immutability))
    }

    /// Like [`Self::conflicts_with`], where every change with an overlapping prefix fails a condition.
    pub fn conflicts_in_seventh_format(&self, other: &Self) -> bool {
        self.conflicts_with(other)
            || (self.is_conditional
                && self.overlaps_prefix(other.prefix.as_ref())
                && other.has_changes())
    }

    /// Tells whether `other` has changed state with which this command's own changes were applied.
    pub fn depends_on_changes_of(&self, other: &Self) -> bool {
        self.overlaps_prefix(other.prefix.as_ref())
            && (self.changed.intersects(&other.changed)
                || self.changed.intersects(&other.holds)
                || self.holds.intersects(&other.holds)
                || (self.names_immutability && other.changes_immutability))
    }

    fn has_changes(&self) -> bool {
        !(self.changed.is_empty() && self.holds.is_empty())
    }

    /// Tells whether it fails an earlier condition on `prefix`, which its own prefix overlaps. A commit that has compared
    /// nothing, as the leader's removal of due paths, counts only where it has changed something.
    pub fn fails_condition_at(&self, prefix: &CatalogPath) -> bool {
        (self.prefix.iter()).all(|own| !is_uncompared(&self.uncompared, own))
            || self.changed.overlaps(prefix.as_bytes())
            || self.holds.overlaps(prefix.as_bytes())
    }

    /// Tells whether it has compared or changes any of `paths`, apart from `uncompared`.
    pub fn touches(&self, paths: &SubtreeSet, uncompared: &[CatalogPath]) -> bool {
        !(self.changed.iter_intersection(paths)).all(|path| is_uncompared(uncompared, path))
            || self.has_compared_except(paths, uncompared)
    }

    fn has_compared(&self, paths: &SubtreeSet) -> bool {
        self.has_compared_except(paths, &[])
    }

    fn has_compared_except(&self, paths: &SubtreeSet, exceptions: &[CatalogPath]) -> bool {
        let whole_prefix;
        let compared = match &self.prefix {
            Some(prefix) if self.compared.is_empty() => {
                whole_prefix = SubtreeSet::from(prefix.clone());
                &whole_prefix
            }
            _ => &self.compared,
        };
        !(compared.iter_intersection(paths))
            .all(|path| is_uncompared(&self.uncompared, path) || is_uncompared(exceptions, path))
    }
}

/// The paths at which another command can conflict with one, and which it therefore claims.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ClaimedPaths {
    pub paths: SubtreeSet,
    /// The parts of `paths` that are not claimed. See [`Change::MarkUncompared`].
    pub uncompared: Vec<CatalogPath>,
}

impl ClaimedPaths {
    /// Takes them from the footprint of `changes`, so that they widen as those of the commit do.
    pub fn from_changes(
        prefix: &CatalogPath,
        changes: impl IntoIterator<Item = impl Borrow<Change>>,
    ) -> Self {
        let mut footprint = Footprint::new(Some(prefix.clone()));
        for change in changes {
            footprint.record_comparison(change.borrow());
            if let Change::Put(path, _)
            | Change::PutFile(path, ..)
            | Change::Remove(path)
            | Change::SetImmutable(path, _)
            | Change::SetHeld(path, _)
            | Change::SetArchive(path, _) = change.borrow()
            {
                footprint.record_change(path);
            }
        }
        let Footprint {
            compared,
            changed,
            mut uncompared,
            is_conditional,
            ..
        } = footprint;
        let mut paths = SubtreeSet::default();
        (compared.iter().chain(changed.iter())).for_each(|path| paths.insert(path, MAX_CLAIM_SIZE));
        // Widening can reach above the prefix.
        if compared.is_empty() || is_conditional || !paths.iter().all(|path| prefix.contains(path))
        {
            paths = prefix.clone().into();
        }
        uncompared.retain(|path| !is_conditional && !changed.overlaps(path.as_bytes()));
        Self { paths, uncompared }
    }
}

/// The entries of an uncompared path's parents are compared.
pub(super) fn is_uncompared(uncompared: &[CatalogPath], path: &CatalogPath) -> bool {
    uncompared.iter().any(|own| own.contains(path))
        && !(uncompared.iter()).any(|own| own != path && path.contains(own))
}

pub(super) fn are_overlapping(left: Option<&CatalogPath>, right: Option<&CatalogPath>) -> bool {
    (left.zip(right)).map_or(left == right, |(left, right)| left.overlaps(right))
}
