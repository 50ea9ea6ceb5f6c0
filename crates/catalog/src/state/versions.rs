//! The history of each archive, and the generations that it keeps.
//!
//! A *version* is an archive's content from one generation until that of its next version. The tree of
//! an earlier generation is composed from each archive's version at that number, so an archive's
//! history keeps no other archive's files. A generation is retained while a version lists it.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::{Bound, ControlFlow},
    sync::Arc,
};

use serde::{Deserialize, Serialize};

use super::{CatalogPath, ElapsedTime, Generation, Tree, sorted_map::SortedMap};

/// The prefix of an archive, or `None` for the takedowns, which belong to none.
pub type HistoryKey = Option<CatalogPath>;

#[derive(Clone)]
pub(super) enum VersionContent {
    /// Has only the archive's own paths, and the parents of its prefix.
    Retained(Tree),
    /// There was no such archive.
    Absent,
    Expired,
}

impl VersionContent {
    pub fn as_tree(&self) -> Option<&Tree> {
        match self {
            Self::Retained(tree) => Some(tree),
            Self::Absent | Self::Expired => None,
        }
    }

    fn is_equivalent(&self, other: &Self) -> bool {
        let root = CatalogPath::default();
        match (self, other) {
            (Self::Retained(own), Self::Retained(other)) => {
                (own.visit_differences(other, &root, &root, |_, _| ControlFlow::Break(())))
                    .is_continue()
            }
            _ => std::mem::discriminant(self) == std::mem::discriminant(other),
        }
    }
}

/// How a version relates to the generation that began it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum VersionRole {
    /// It lists the generation, which counts toward `max_generations` for this archive.
    Charged,
    /// It lists the generation, which counts for another archive.
    Shared,
    Unlisted,
}

#[derive(Clone)]
pub struct Version {
    pub generation: u64,
    pub committed_at: ElapsedTime,
    pub role: VersionRole,
    pub(super) content: VersionContent,
}

impl Version {
    pub fn is_listed(&self) -> bool {
        self.role != VersionRole::Unlisted
    }

    pub fn has_content(&self) -> bool {
        self.content.as_tree().is_some()
    }
}

/// Expires the versions of `archive` up to `last_generation`. Its current content stays.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistoryExpiry {
    pub archive: HistoryKey,
    pub last_generation: u64,
}

#[derive(Clone, Default)]
pub(super) struct History {
    pub generations: SortedMap<u64, Arc<Generation>>,
    /// Oldest first, and never empty. An archive that has ended stays until its versions have expired.
    pub versions: BTreeMap<HistoryKey, Arc<Vec<Version>>>,
}

impl History {
    /// Iterates over the archives at or below `prefix` that have versions, parents first.
    pub fn iter_archives_within<'a>(
        &'a self,
        prefix: &'a CatalogPath,
    ) -> impl Iterator<Item = &'a CatalogPath> {
        (self
            .versions
            .range((Bound::Included(Some(prefix.clone())), Bound::Unbounded)))
        .filter_map(|(archive, _)| archive.as_ref())
        .take_while(|archive| archive.as_bytes().starts_with(prefix.as_bytes()))
        .filter(|archive| prefix.contains(archive))
    }

    pub fn get_versions(&self, archive: &CatalogPath) -> &[Version] {
        (self.versions.get(&Some(archive.clone()))).map_or(&[], |versions| versions)
    }

    /// Returns the content of `archive` in `generation`, which must be retained.
    pub fn get_content(&self, archive: &CatalogPath, generation: u64) -> &VersionContent {
        let versions = self.get_versions(archive);
        let count = versions.partition_point(|version| version.generation <= generation);
        versions[..count]
            .last()
            .map_or(&VersionContent::Absent, |version| &version.content)
    }

    /// Retains `generation`, and starts a version of each archive whose content differs from that in
    /// `contents`. Only those at or below `scope` list it, so that it uses up no other archive's history.
    /// Returns those. `owner` is charged if it is among them or there is none.
    pub fn append_generation(
        &mut self,
        generation: Generation,
        owner: HistoryKey,
        scope: &CatalogPath,
        contents: impl IntoIterator<Item = (CatalogPath, VersionContent)>,
    ) -> Vec<CatalogPath> {
        let (number, committed_at) = (generation.summary.generation, generation.committed_at);
        self.generations.insert(number, Arc::new(generation));
        let (mut started, mut changed) = (BTreeMap::new(), Vec::new());
        for (archive, content) in contents {
            let previous = self.get_content(&archive, number);
            // The root exists before any commit, and needs no version while it has been empty.
            let empty_root = VersionContent::Retained(Tree::default());
            let is_initial_root = archive.is_root() && matches!(previous, VersionContent::Absent);
            if content.is_equivalent(if is_initial_root {
                &empty_root
            } else {
                previous
            }) {
                continue;
            }
            // A migration can learn of the same content again after a gap.
            let known = (self.get_versions(&archive).iter().rev())
                .map(|version| &version.content)
                .find(|known| !matches!(known, VersionContent::Expired))
                .unwrap_or(if archive.is_root() {
                    &empty_root
                } else {
                    &VersionContent::Absent
                });
            let is_change = scope.contains(&archive)
                && !matches!(content, VersionContent::Expired)
                && !content.is_equivalent(known);
            let role = if is_change {
                VersionRole::Shared
            } else {
                VersionRole::Unlisted
            };
            changed.extend(is_change.then(|| archive.clone()));
            started.insert(Some(archive), (role, content));
        }
        let charged = match changed.first() {
            Some(first)
                if !changed
                    .iter()
                    .any(|archive| Some(archive) == owner.as_ref()) =>
            {
                Some(first.clone())
            }
            _ => owner,
        };
        let unchanged_content = (charged.as_ref()).map_or(VersionContent::Absent, |archive| {
            self.get_content(archive, number).clone()
        });
        started
            .entry(charged)
            .or_insert((VersionRole::Charged, unchanged_content))
            .0 = VersionRole::Charged;
        for (archive, (role, content)) in started {
            Arc::make_mut(self.versions.entry(archive).or_default()).push(Version {
                generation: number,
                committed_at,
                role,
                content,
            });
        }
        changed
    }

    /// Applies `expiries`, and returns the generations that no version lists any more. `current` stays.
    pub fn expire_versions(&mut self, expiries: &[HistoryExpiry], current: u64) -> Vec<u64> {
        for expiry in expiries {
            let Some(versions) = self.versions.get_mut(&expiry.archive) else {
                continue;
            };
            let last_index = versions.len().saturating_sub(1);
            let is_due = |version: &Version| {
                version.generation <= expiry.last_generation && version.generation != current
            };
            for (index, version) in Arc::make_mut(versions).iter_mut().enumerate() {
                if is_due(version) {
                    version.role = VersionRole::Unlisted;
                    if index < last_index && version.has_content() {
                        version.content = VersionContent::Expired;
                    }
                }
            }
        }
        let listed = (self.versions.values().flat_map(|versions| versions.iter()))
            .filter_map(|version| version.is_listed().then_some(version.generation));
        let listed = BTreeSet::from_iter(listed.chain([current]));
        let numbers = self.generations.iter().map(|(number, _)| *number);
        let expired = Vec::from_iter(numbers.filter(|number| !listed.contains(number)));
        for number in &expired {
            self.generations.remove(number);
        }
        self.versions.retain(|_, versions| {
            discard_unused_versions(versions, &listed);
            !versions.is_empty()
        });
        expired
    }
}

/// Discards the versions that make no difference to any of the `listed` generations, which include the current one.
fn discard_unused_versions(versions: &mut Arc<Vec<Version>>, listed: &BTreeSet<u64>) {
    let mut used: Vec<&Version> = Vec::new();
    for (index, version) in versions.iter().enumerate() {
        let end = versions
            .get(index + 1)
            .map_or(u64::MAX, |next| next.generation);
        let previous = used
            .last()
            .map_or(&VersionContent::Absent, |previous| &previous.content);
        let is_used = version.is_listed()
            || ((version.has_content() || !version.content.is_equivalent(previous))
                && listed
                    .range(version.generation..)
                    .next()
                    .is_some_and(|number| *number < end));
        used.extend(is_used.then_some(version));
    }
    if used.len() < versions.len() {
        *versions = Arc::new(used.into_iter().cloned().collect());
    }
}
