//! The retained generations and their expiry.
//!
//! A generation is a tree of the whole site. If one archive's old generations stayed whole, they
//! would keep every other archive's files of that time on disk. So they are *narrowed* to their
//! archive: outside it, their tree becomes that of the next retained generation, which costs neither
//! blobs, memory nor snapshot records.

use std::{collections::BTreeSet, sync::Arc};

use serde::{Deserialize, Serialize};
use splitkey_store::BlobRef;

use super::{CatalogPath, CatalogState, Provenance, Rejection, Totals, Tree};

const MAX_DESCRIPTION_LENGTH: usize = 1024;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GenerationSummary {
    pub generation: u64,
    /// Unix time in seconds, by the clock of the origin that proposed the commit.
    pub published_at: u64,
    pub description: String,
    pub change_count: u64,
    pub totals: Totals,
}

impl GenerationSummary {
    /// Returns the `--prefix` of a `publish`. It is below [`Provenance::prefix`] if `--immutable` or
    /// `--mutable` named a path outside it. Returns `None` for other commands, and if `description`
    /// may be truncated, is ambiguous, or has escapes in the prefix.
    pub fn parse_published_prefix(&self) -> Option<CatalogPath> {
        let is_complete = self.description.chars().count() < MAX_DESCRIPTION_LENGTH;
        let arguments = self.description.strip_prefix("publish \"")?;
        match Vec::from_iter(arguments.split("\" at /"))[..] {
            [_, prefix] if is_complete && !prefix.contains('\\') => CatalogPath::parse(prefix).ok(),
            _ => None,
        }
    }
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
    /// `None` in catalog format 1.
    #[serde(skip)]
    pub provenance: Option<Provenance>,
    #[serde(skip)]
    pub tree: Tree,
    /// `tree` is this generation's own only at and below this path and its further retained prefixes.
    #[serde(skip)]
    pub retained_prefix: CatalogPath,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Expiry {
    Whole,
    /// Narrows the generation to this prefix, unless it is outside the retained one.
    Outside(CatalogPath),
    /// Like `Outside`, for several prefixes. It needs catalog format 6.
    OutsideAll(Vec<CatalogPath>),
}

impl CatalogState {
    /// Fails unless the whole site is retained in `generation`.
    pub fn get_tree(&self, generation: u64) -> Result<&Tree, Rejection> {
        self.get_tree_for_paths(generation, &[CatalogPath::default()])
    }

    /// Returns a tree that is that of `generation` at and below each of `paths`.
    pub fn get_tree_for_paths(
        &self,
        generation: u64,
        paths: &[CatalogPath],
    ) -> Result<&Tree, Rejection> {
        let resolved = self.resolve_generation(generation);
        if resolved == self.resolve_generation(self.generation) {
            return Ok(&self.site.tree);
        }
        let retained = self.generations.get(&resolved);
        let retained = retained.ok_or(Rejection::GenerationNotRetained(generation))?;
        if paths.iter().all(|path| self.is_retained_at(resolved, path)) {
            Ok(&retained.tree)
        } else {
            Err(Rejection::GenerationNotRetained(generation))
        }
    }

    /// Iterates over the retained generations, oldest first. Their numbers may have gaps.
    pub fn iter_generations(&self) -> impl Iterator<Item = &GenerationSummary> {
        self.generations
            .iter()
            .map(|(_, retained)| &retained.summary)
    }

    /// Like [`Self::iter_generations`], with each generation's tree, which may be narrowed.
    pub fn iter_trees(&self) -> impl Iterator<Item = (u64, &Tree)> {
        (self.generations.iter()).map(|(generation, retained)| (*generation, &retained.tree))
    }

    /// Returns `None` if `generation` is not retained, or was made in catalog format 1.
    pub fn get_provenance(&self, generation: u64) -> Option<&Provenance> {
        self.generations.get(&generation)?.provenance.as_ref()
    }

    /// Iterates over the number, nonce and provenance of each generation and each confirmation after
    /// `number` that has not expired, in no particular order.
    pub fn iter_commits_after(
        &self,
        number: u64,
    ) -> impl Iterator<Item = (u64, u128, Option<&Provenance>)> {
        let generations = (self.generations.iter_after(&number))
            .map(|(number, later)| (*number, later.nonce, later.provenance.as_ref()));
        let confirmations = (self.iter_confirmations_after(number))
            .map(|later| (later.number, later.nonce, later.provenance.as_ref()));
        generations.chain(confirmations)
    }

    /// Iterates over the parts of the site for which `generation` is retained.
    pub fn iter_retained_prefixes(&self, generation: u64) -> impl Iterator<Item = &CatalogPath> {
        let further = self.records.further_retained_prefixes.get(&generation);
        (self.get_retained_prefix(generation).into_iter()).chain(further.into_iter().flatten())
    }

    pub fn is_retained_at(&self, generation: u64, path: &CatalogPath) -> bool {
        (self.iter_retained_prefixes(generation)).any(|prefix| prefix.contains(path))
    }

    /// Returns the first of [`Self::iter_retained_prefixes`].
    pub fn get_retained_prefix(&self, generation: u64) -> Option<&CatalogPath> {
        Some(&self.generations.get(&generation)?.retained_prefix)
    }

    /// Returns the prefixes at which a directory was published, and that have retained generations.
    pub fn list_archives(&self) -> BTreeSet<CatalogPath> {
        let prefixes = self.generations.iter().flat_map(|(_, retained)| {
            let provenance = retained.provenance.as_ref().filter(|own| own.is_archive);
            [
                provenance.and_then(|own| own.prefix.as_ref()),
                Some(&retained.retained_prefix).filter(|prefix| !prefix.is_root()),
            ]
        });
        let recorded = self.records.archives.iter();
        prefixes.flatten().chain(recorded).cloned().collect()
    }

    /// Records those of `archives` that contain the prefix of a retained generation or, from catalog
    /// format 6, for which one is retained or that one has changed.
    fn record_archives(&mut self, mut archives: BTreeSet<CatalogPath>) {
        let prefixes = (self.generations.iter())
            .filter_map(|(_, retained)| retained.provenance.as_ref()?.prefix.clone());
        let paths = prefixes.flat_map(|prefix| prefix.iter_ancestors().chain([prefix]));
        let retained_prefixes = (self.generations.iter())
            .flat_map(|(generation, _)| self.iter_retained_prefixes(*generation).cloned())
            .filter(|prefix| !prefix.is_root());
        let paths = paths.chain(retained_prefixes);
        let mut recorded = BTreeSet::from_iter(paths.filter_map(|path| archives.take(&path)));
        if let Some(&(oldest, _)) = self.generations.iter().next() {
            let current = self.resolve_generation(self.generation);
            recorded.extend(archives.into_iter().filter(|archive| {
                let date = self.get_change_date(current, archive);
                date.is_some() && date != self.get_change_date(oldest, archive)
            }));
        }
        self.records.archives = Arc::new(recorded);
    }

    /// Returns the date of the last change at or below `path` up to `generation`, or `None` if
    /// `path` is absent. A narrowed generation has later dates outside its prefix.
    pub fn get_change_date(&self, generation: u64, path: &CatalogPath) -> Option<u64> {
        let root = &self.generations.get(&generation)?.tree.0;
        match path.is_root() {
            true => Some(root.modified),
            false => Some(root.get_node(path.as_bytes())?.get_modified()),
        }
    }

    /// Increases whenever generations expire, in whole or in part.
    pub fn get_expiry_version(&self) -> u64 {
        let oldest = self.generations.iter().next();
        oldest.map_or(0, |(generation, _)| *generation) + self.records.expiry_count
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
        let mut previous = &earlier.site.tree;
        for (_, retained) in self.generations.iter_after(&earlier.generation) {
            retained.tree.visit_added_blobs(previous, |blob| {
                if !takedowns.contains(&blob) {
                    visit(blob);
                }
            });
            previous = &retained.tree;
        }
    }

    pub(super) fn expire_generations_before(&mut self, oldest_retained: u64) {
        let current = self.resolve_generation(self.generation);
        let generations = Arc::make_mut(&mut self.generations);
        while let Some(&(oldest, _)) = generations.iter().next()
            && oldest < oldest_retained.min(current)
        {
            generations.remove(&oldest);
        }
    }

    pub(super) fn expire_listed_generations(&mut self, expiries: Vec<(u64, Expiry)>) {
        self.records.expiry_count += 1;
        let archives = self.list_archives();
        let (current, mut last_expired) = (self.resolve_generation(self.generation), 0);
        for (generation, expiry) in expiries {
            if generation == current || self.generations.get(&generation).is_none() {
                continue;
            }
            let is_whole = expiry == Expiry::Whole;
            let mut prefixes = match expiry {
                Expiry::Whole => Vec::new(),
                Expiry::Outside(prefix) => vec![prefix],
                Expiry::OutsideAll(prefixes) => prefixes,
            };
            prefixes.retain(|prefix| self.is_retained_at(generation, prefix));
            let generations = Arc::make_mut(&mut self.generations);
            let further_prefixes = Arc::make_mut(&mut self.records.further_retained_prefixes);
            if is_whole {
                generations.remove(&generation);
                further_prefixes.remove(&generation);
                last_expired = last_expired.max(generation);
            } else if let Some((first, further)) = prefixes.split_first()
                && let Some(retained) = generations.get_mut(&generation)
            {
                Arc::make_mut(retained).retained_prefix = first.clone();
                match further {
                    [] => further_prefixes.remove(&generation),
                    _ => further_prefixes.insert(generation, further.into()),
                };
            }
        }
        let generations = Arc::make_mut(&mut self.generations);
        let mut next_tree = self.site.tree.clone();
        let oldest_first = Vec::from_iter(generations.iter().cloned());
        for (generation, mut retained) in oldest_first.into_iter().rev() {
            if retained.retained_prefix.is_root() {
                next_tree = retained.tree.clone();
            } else {
                let further = self.records.further_retained_prefixes.get(&generation);
                for prefix in further
                    .into_iter()
                    .flatten()
                    .chain([&retained.retained_prefix])
                {
                    next_tree.copy_subtree(prefix, &retained.tree);
                }
                Arc::make_mut(&mut retained).tree = next_tree.clone();
                generations.insert(generation, retained);
            }
        }
        self.record_archives(archives);
        self.expire_confirmations(last_expired);
        self.expire_private_paths();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn published_prefix_is_parsed_only_if_unambiguous() {
        let truncated = format!("publish \"/src\" at /{}", "a/".repeat(600));
        for (description, expected) in [
            (r#"publish "/src at /x" at /a/b c"#, Some("/a/b c")),
            (r#"publish "/src\" at /x" at /a"#, None),
            (r#"publish "/src" at /a\nb"#, None),
            ("rollback to generation 1 at /a", None),
            (&truncated, None),
        ] {
            let summary = GenerationSummary {
                generation: 1,
                published_at: 0,
                description: sanitize_description(description),
                change_count: 1,
                totals: Totals::default(),
            };
            let expected = expected.map(|prefix| CatalogPath::parse(prefix).unwrap());
            assert_eq!(summary.parse_published_prefix(), expected, "{description}");
        }
    }
}
