//! The retained generations: their descriptions, their trees and their expiry.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use serde::{Deserialize, Serialize};
use splitkey_store::BlobRef;

use super::{
    CatalogPath, CatalogState, ElapsedTime, HistoryExpiry, HistoryKey, LastPublish, Provenance,
    Rejection, Totals, Tree, Version, versions::VersionContent,
};

const MAX_DESCRIPTION_LENGTH: usize = 1024;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GenerationSummary {
    pub generation: u64,
    /// Unix time in seconds, which a wrong minority of the voters' clocks does not advance.
    pub published_at: u64,
    pub description: String,
    pub change_count: u64,
    pub totals: Totals,
}

/// Returns at most `MAX_DESCRIPTION_LENGTH` characters of `description`, with those escaped that
/// could start a line or control a terminal.
pub fn sanitize_description(description: &str) -> String {
    let characters = description.chars().flat_map(|character| {
        let is_line_separator = matches!(character, '\u{2028}' | '\u{2029}');
        let is_bidirectional =
            matches!(character, '\u{202a}'..='\u{202e}' | '\u{2066}'..='\u{2069}');
        let is_escaped = character.is_control() || is_line_separator || is_bidirectional;
        let escape = is_escaped.then(|| character.escape_default());
        (escape.into_iter().flatten()).chain((!is_escaped).then_some(character))
    });
    characters.take(MAX_DESCRIPTION_LENGTH).collect()
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Generation {
    pub summary: GenerationSummary,
    pub nonce: u128,
    /// `None` if it was made in catalog format 1.
    pub provenance: Option<Provenance>,
    /// The prefix at which it has published a directory.
    pub published_archive: Option<CatalogPath>,
    pub committed_at: ElapsedTime,
}

impl Generation {
    pub fn get_prefix(&self) -> Option<&CatalogPath> {
        self.provenance.as_ref()?.prefix.as_ref()
    }

    pub fn describe_publish(&self) -> Option<Arc<LastPublish>> {
        Some(Arc::new(LastPublish {
            time: self.summary.published_at,
            author: self.provenance.as_ref()?.author.clone(),
            prefix: self.published_archive.clone()?,
        }))
    }
}

/// How much of each path a read of an earlier generation needs.
#[derive(Clone, Copy, PartialEq)]
pub enum ReadDepth {
    /// The tree lacks the nested archives whose versions have expired.
    OwnArchive,
    NestedArchives,
}

/// The archives of one generation.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct GenerationArchives {
    /// The prefix at which the generation has published a directory.
    pub published: Option<CatalogPath>,
    /// Tells for each archive whether its version is retained.
    pub retention: BTreeMap<CatalogPath, bool>,
    /// The archives that have had a command of their own since. A command's prefix can be wider than its
    /// archive, and its generation can have expired.
    pub published_later: BTreeSet<CatalogPath>,
}

/// An earlier version of an archive.
pub struct PastVersion<'a> {
    pub generation: u64,
    pub tree: &'a Tree,
    /// A retained tree that has the archive's next content.
    pub successor: &'a Tree,
}

impl CatalogState {
    /// Fails unless the whole site is retained in `generation`.
    pub fn get_tree(&self, generation: u64) -> Result<Tree, Rejection> {
        self.get_tree_for_paths(
            generation,
            &[CatalogPath::default()],
            ReadDepth::NestedArchives,
        )
    }

    /// Returns a tree that is that of `generation` at and below each of `paths`, as far as `depth` asks.
    /// It needs only the versions of those paths' archives, so `generation` itself may have expired.
    pub fn get_tree_for_paths(
        &self,
        generation: u64,
        paths: &[CatalogPath],
        depth: ReadDepth,
    ) -> Result<Tree, Rejection> {
        let number = self.resolve_generation(generation);
        if number == self.resolve_generation(self.generation) {
            return Ok(self.site.tree.clone());
        }
        let (history, expired) = (
            self.get_history(),
            Rejection::GenerationNotRetained(generation),
        );
        if !self.has_known_versions(number) {
            return Err(expired);
        }
        let prefix = CatalogPath::find_common_prefix(paths);
        let mut archives = Vec::from_iter(prefix.iter_ancestors());
        archives.reverse();
        archives.extend(history.iter_archives_within(&prefix).cloned());
        let (mut tree, mut retention) = (Tree::default(), BTreeMap::new());
        for archive in archives {
            let content = history.get_content(&archive, number);
            if let Some(own) = content.as_tree() {
                tree.copy_subtree(&archive, own);
            }
            if !matches!(content, VersionContent::Absent) {
                retention.insert(archive, content.as_tree().is_some());
            }
        }
        let expired_archives =
            Vec::from_iter(retention.iter().filter(|(_, is_retained)| !**is_retained));
        let is_retained = |path: &CatalogPath| {
            let mut owners = std::iter::once(path.clone()).chain(path.iter_ancestors());
            owners.find_map(|owner| retention.get(&owner)) != Some(&false)
                && (depth == ReadDepth::OwnArchive
                    || !expired_archives
                        .iter()
                        .any(|(archive, _)| path.contains(archive)))
        };
        (expired_archives.is_empty() || paths.iter().all(is_retained))
            .then_some(tree)
            .ok_or(expired)
    }

    /// Tells whether the archives' versions are right for the generation `number`, even if it has expired.
    fn has_known_versions(&self, number: u64) -> bool {
        let history = self.get_history();
        // No commit has the number 0. An export of that empty tree would delete every file of its directory.
        history.generations.get(&number).is_some()
            || ((history.first_exact_number.max(1)..self.generation).contains(&number)
                && !self.is_skipped_generation(number))
    }

    pub fn get_generation_archives(
        &self,
        generation: u64,
    ) -> Result<GenerationArchives, Rejection> {
        let (history, number) = (self.get_history(), self.resolve_generation(generation));
        let retained = history.generations.get(&number);
        if !self.has_known_versions(number) && number != self.resolve_generation(self.generation) {
            return Err(Rejection::GenerationNotRetained(generation));
        }
        let retention = history.versions.keys().flatten().filter_map(|archive| {
            let content = history.get_content(archive, number);
            (!matches!(content, VersionContent::Absent))
                .then(|| (archive.clone(), content.as_tree().is_some()))
        });
        let named = history.versions.iter().filter_map(|(archive, versions)| {
            let mut later = (versions.iter().rev()).take_while(|own| own.generation > number);
            archive
                .as_ref()
                .filter(|_| later.any(|version| version.has_own_command))
        });
        let begun = self.iter_archives().filter_map(|(archive, last_publish)| {
            (matches!(history.get_content(archive, number), VersionContent::Absent)
                && last_publish.is_none_or(|publish| publish.prefix == *archive))
            .then_some(archive)
        });
        Ok(GenerationArchives {
            published_later: named.chain(begun).cloned().collect(),
            published: retained.and_then(|own| own.published_archive.clone()),
            retention: retention.collect(),
        })
    }

    /// Returns the generations in which some archive has expired, each with an archive that retains it.
    pub fn list_partial_generations(&self) -> BTreeMap<u64, CatalogPath> {
        let history = self.get_history();
        // For each number, the change in the count of archives that have expired from there on.
        let (mut steps, mut retainers) = (BTreeMap::<u64, i64>::new(), BTreeMap::new());
        for (archive, versions) in &history.versions {
            let mut was_expired = false;
            for version in versions.iter() {
                let is_expired = matches!(version.content, VersionContent::Expired);
                *steps.entry(version.generation).or_default() +=
                    i64::from(is_expired) - i64::from(was_expired);
                was_expired = is_expired;
                if let Some(archive) = archive.as_ref().filter(|_| version.is_listed()) {
                    retainers.entry(version.generation).or_insert(archive);
                }
            }
        }
        let mut expired_count = 0;
        let partial = steps.into_iter().filter_map(|(number, step)| {
            expired_count += step;
            let archive = retainers.get(&number).filter(|_| expired_count > 0)?;
            Some((number, CatalogPath::clone(archive)))
        });
        partial.collect()
    }

    /// Iterates over the retained generations, oldest first. Their numbers may have gaps.
    pub fn iter_generations(&self) -> impl Iterator<Item = &GenerationSummary> {
        (self.get_history().generations.iter()).map(|(_, retained)| &retained.summary)
    }

    /// Iterates over the archives' versions, oldest first. An archive has ended unless its last one has content.
    pub fn iter_histories(&self) -> impl Iterator<Item = (&HistoryKey, &[Version])> {
        (self.get_history().versions.iter()).map(|(archive, versions)| (archive, &versions[..]))
    }

    /// Iterates over the retained contents that began after `generation` and are not current.
    pub fn iter_past_versions(&self, generation: u64) -> impl Iterator<Item = PastVersion<'_>> {
        self.iter_histories().flat_map(move |(_, versions)| {
            let mut successor = &self.site.tree;
            let later = versions
                .iter()
                .rev()
                .take_while(move |version| version.generation > generation);
            later.skip(1).filter_map(move |version| {
                let tree = version.content.as_tree()?;
                Some(PastVersion {
                    generation: version.generation,
                    tree,
                    successor: std::mem::replace(&mut successor, tree),
                })
            })
        })
    }

    /// Returns `None` if `generation` is not retained, or was made in catalog format 1.
    pub fn get_provenance(&self, generation: u64) -> Option<&Provenance> {
        self.get_history()
            .generations
            .get(&generation)?
            .provenance
            .as_ref()
    }

    /// Returns `None` if `generation` is not retained.
    pub fn get_commit_time(&self, generation: u64) -> Option<ElapsedTime> {
        Some(
            self.get_history()
                .generations
                .get(&generation)?
                .committed_at,
        )
    }

    /// Iterates over the number, nonce and provenance of each generation and each confirmation after
    /// `number` that has not expired, in no particular order.
    pub fn iter_commits_after(
        &self,
        number: u64,
    ) -> impl Iterator<Item = (u64, u128, Option<&Provenance>)> {
        let generations = (self.get_history().generations.iter_after(&number))
            .map(|(number, later)| (*number, later.nonce, later.provenance.as_ref()));
        let confirmations = (self.iter_confirmations_after(number))
            .map(|later| (later.number, later.nonce, later.provenance.as_ref()));
        generations.chain(confirmations)
    }

    /// Increases whenever versions expire.
    pub fn get_expiry_version(&self) -> u64 {
        self.expiry_version
    }

    /// Visits, at least once, each retained blob that was not retained in `earlier`. With the
    /// default state as `earlier`, that is every retained blob. Blobs that are taken down are not
    /// retained.
    pub fn visit_retained_blobs(&self, earlier: &Self, mut visit: impl FnMut(BlobRef)) {
        let takedowns = self.get_takedowns();
        if !std::ptr::eq(earlier.get_takedowns(), takedowns)
            && !earlier.get_takedowns().is_subset(takedowns)
        {
            return self.visit_retained_blobs(&Self::default(), visit);
        }
        if self.generation <= earlier.generation {
            return;
        }
        let mut visit_served = |blob| {
            if !takedowns.contains(&blob) {
                visit(blob);
            }
        };
        (self.site.tree).visit_added_blobs(&earlier.site.tree, &mut visit_served);
        for version in self.iter_past_versions(earlier.generation) {
            (version.tree).visit_added_blobs(version.successor, &mut visit_served);
        }
    }

    /// Expires every version that has ended by `oldest_retained`.
    pub(super) fn expire_generations_before(&mut self, oldest_retained: u64) {
        let expiries = self.iter_histories().map(|(archive, versions)| {
            let ended = (versions.windows(2)).filter(|pair| pair[1].generation <= oldest_retained);
            HistoryExpiry {
                archive: archive.clone(),
                generations: ended.map(|pair| pair[0].generation).collect(),
            }
        });
        self.expire_history(&Vec::from_iter(expiries));
    }

    pub(super) fn expire_history(&mut self, expiries: &[HistoryExpiry]) {
        self.expiry_version += 1;
        let current = self.resolve_generation(self.generation);
        let expired = Arc::make_mut(&mut self.history).expire_versions(expiries, current);
        self.expire_confirmations(&expired);
        self.expire_private_paths();
    }
}
