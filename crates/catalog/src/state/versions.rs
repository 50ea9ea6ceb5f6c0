//! The history of each archive, and the generations that it keeps.
//!
//! A *version* is an archive's content from one generation until that of its next version. The tree of
//! an earlier generation is composed from each archive's version at that number, so an archive's
//! history keeps no other archive's files. A generation is retained while a version lists it.
//!
//! A marker stands for each run of expired versions. So the versions are right for the numbers of expired
//! generations too, and a command can read its base generation however busy other archives are.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::{Bound, ControlFlow},
    sync::Arc,
};

use serde::{Deserialize, Serialize};
use splitkey_pages::read_cached;

use super::{CatalogPath, ElapsedTime, Generation, Tree, sorted_map::SortedMap};

/// The prefix of an archive, or `None` for the takedowns, which belong to none.
pub type HistoryKey = Option<CatalogPath>;

#[derive(Clone, Serialize, Deserialize)]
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
    /// It retains the generation, and counts toward its archive's `max_generations`.
    Listed,
    /// Another archive's command has begun it, so it stays only while a retained generation needs it.
    Unlisted,
    /// It was listed.
    Expired,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Version {
    pub generation: u64,
    pub committed_at: ElapsedTime,
    pub role: VersionRole,
    /// A command for this archive has begun it, not one for an enclosing archive. A marker has this flag if
    /// any version that it replaces had it.
    pub(super) has_own_command: bool,
    pub(super) content: VersionContent,
}

impl Version {
    pub fn is_listed(&self) -> bool {
        self.role == VersionRole::Listed
    }

    pub fn has_content(&self) -> bool {
        self.content.as_tree().is_some()
    }

    /// Tells whether its generation, such as a hold, has left the content of `previous` unchanged. Such
    /// versions share all pages, so this does not block.
    pub fn repeats_content(&self, previous: &Self) -> bool {
        read_cached(|| self.content.is_equivalent(&previous.content)).unwrap_or(false)
    }
}

/// Expires the versions of `archive` that `generations` have begun. Its current content stays.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistoryExpiry {
    pub archive: HistoryKey,
    pub generations: Vec<u64>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct History {
    pub generations: SortedMap<u64, Arc<Generation>>,
    /// Oldest first, and never empty. An archive that has ended stays until its versions have expired.
    pub versions: BTreeMap<HistoryKey, Arc<Vec<Version>>>,
    /// Below this number, `versions` are right only for the retained generations.
    pub first_exact_number: u64,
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

    /// Returns the content of `archive` in `generation`, which must be retained or at least `first_exact_number`.
    pub fn get_content(&self, archive: &CatalogPath, generation: u64) -> &VersionContent {
        let versions = self.get_versions(archive);
        let count = versions.partition_point(|version| version.generation <= generation);
        versions[..count]
            .last()
            .map_or(&VersionContent::Absent, |version| &version.content)
    }

    /// Retains `generation`, and starts a version of each archive whose content differs from that in
    /// `contents`. Only those at or below `scope` list it, so that it uses up no other archive's history.
    /// Returns those. If there is none, `owner` lists it.
    pub fn append_generation(
        &mut self,
        generation: Generation,
        owner: HistoryKey,
        scope: &CatalogPath,
        contents: impl IntoIterator<Item = (CatalogPath, VersionContent)>,
    ) -> Vec<CatalogPath> {
        let (number, committed_at) = (generation.summary.generation, generation.committed_at);
        let own_archives = [owner.clone(), generation.get_prefix().cloned()];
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
                VersionRole::Listed
            } else {
                VersionRole::Unlisted
            };
            changed.extend(is_change.then(|| archive.clone()));
            started.insert(Some(archive), (role, content));
        }
        if changed.is_empty() {
            let unchanged_content = (owner.as_ref()).map_or(VersionContent::Absent, |archive| {
                self.get_content(archive, number).clone()
            });
            (started.entry(owner))
                .or_insert((VersionRole::Listed, unchanged_content))
                .0 = VersionRole::Listed;
        }
        for (archive, (role, content)) in started {
            let has_own_command = own_archives.contains(&archive);
            Arc::make_mut(self.versions.entry(archive).or_default()).push(Version {
                generation: number,
                committed_at,
                role,
                has_own_command,
                content,
            });
        }
        changed
    }

    /// Applies `expiries`, and returns the generations that no version lists any more. `current` stays.
    pub fn expire_versions(&mut self, expiries: &[HistoryExpiry], current: u64) -> Vec<u64> {
        let mut expired = BTreeSet::new();
        for expiry in expiries {
            let Some(versions) = self.versions.get_mut(&expiry.archive) else {
                continue;
            };
            let versions = Arc::make_mut(versions);
            let last_index = versions.len().saturating_sub(1);
            for number in expiry
                .generations
                .iter()
                .filter(|number| **number != current)
            {
                let Ok(index) = versions.binary_search_by_key(number, |own| own.generation) else {
                    continue;
                };
                let version = &mut versions[index];
                if version.is_listed() {
                    version.role = VersionRole::Expired;
                    expired.insert(*number);
                }
                if index < last_index && version.has_content() {
                    version.content = VersionContent::Expired;
                }
            }
        }
        for version in (self.versions.values().flat_map(|versions| versions.iter()))
            .filter(|version| version.is_listed())
        {
            expired.remove(&version.generation);
        }
        for number in &expired {
            self.generations.remove(number);
        }
        let (generations, first_exact_number) = (&self.generations, &mut self.first_exact_number);
        self.versions.retain(|_, versions| {
            merge_unused_versions(versions, generations);
            let is_needed = (0..versions.len()).any(|index| {
                versions[index].is_listed()
                    || (!matches!(versions[index].content, VersionContent::Absent)
                        && is_in_retained_generation(versions, index, generations))
            });
            if let Some(last) = versions.last().filter(|_| !is_needed) {
                *first_exact_number = last.generation.max(*first_exact_number);
            }
            is_needed
        });
        Vec::from_iter(expired)
    }
}

/// Tells whether one of `generations`, which include the current one, has the version at `index`.
fn is_in_retained_generation(
    versions: &[Version],
    index: usize,
    generations: &SortedMap<u64, Arc<Generation>>,
) -> bool {
    let (start, next) = (versions[index].generation, versions.get(index + 1));
    generations.get(&start).is_some()
        || next.is_none_or(|next| {
            (generations.iter_after(&start).next()).is_some_and(|(own, _)| *own < next.generation)
        })
}

/// Replaces each run of versions that none of `generations` has with one marker.
fn merge_unused_versions(
    versions: &mut Arc<Vec<Version>>,
    generations: &SortedMap<u64, Arc<Generation>>,
) {
    let is_marker = |version: &Version| {
        !version.is_listed() && matches!(version.content, VersionContent::Expired)
    };
    let unused_indexes = Vec::from_iter((0..versions.len()).filter(|index| {
        !versions[*index].is_listed()
            && !is_marker(&versions[*index])
            && !is_in_retained_generation(versions, *index, generations)
    }));
    if unused_indexes.is_empty() && !versions.windows(2).any(|pair| pair.iter().all(is_marker)) {
        return;
    }
    let versions = Arc::make_mut(versions);
    for index in unused_indexes {
        versions[index].content = VersionContent::Expired;
    }
    versions.dedup_by(|later, earlier| {
        let is_repeated = is_marker(later) && is_marker(earlier);
        earlier.has_own_command |= is_repeated && later.has_own_command;
        if is_repeated && later.role == VersionRole::Expired {
            earlier.role = later.role;
        }
        is_repeated
    });
}
