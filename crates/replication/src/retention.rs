//! Decides which generations expire, so that no archive's publishes use up another's history.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use splitkey_catalog::{
    CatalogState, Command,
    state::{CatalogPath, Expiry, GenerationSummary},
};

use super::PublishingConfig;

/// The prefixes at which retained generations have published a directory.
pub(super) struct Archives(BTreeSet<CatalogPath>);

impl Archives {
    pub fn new(state: &CatalogState) -> Self {
        let prefixes = state.iter_generations().flat_map(|summary| {
            let provenance = state.get_provenance(summary.generation);
            let published =
                provenance.and_then(|own| own.prefix.as_ref().filter(|_| own.is_archive));
            let retained = state.get_retained_prefix(summary.generation);
            [published, retained.filter(|prefix| !prefix.is_root())]
        });
        Self(prefixes.flatten().cloned().collect())
    }

    /// Returns the innermost archive that contains `path`.
    pub fn find_containing(&self, path: &CatalogPath) -> Option<&CatalogPath> {
        (self.0.get(path)).or_else(|| path.iter_ancestors().find_map(|parent| self.0.get(&parent)))
    }
}

/// Generations by the components of their archive's prefix.
#[derive(Default)]
struct GenerationTrie {
    /// Those of the archive at this prefix, oldest first.
    generations: VecDeque<u64>,
    children: BTreeMap<Vec<u8>, Self>,
    /// Includes the generations of `children`.
    total_count: u64,
}

impl GenerationTrie {
    /// Takedowns, which have no `prefix`, count as one archive.
    fn insert_generation(&mut self, prefix: Option<&CatalogPath>, generation: u64) {
        let path = prefix.map_or(&b"\0"[..], CatalogPath::as_bytes);
        let mut node = self;
        for name in path.split(|byte| *byte == b'/') {
            node.total_count += 1;
            node = node.children.entry(name.into()).or_default();
        }
        node.total_count += 1;
        node.generations.push_back(generation);
    }

    fn find_oldest(&self) -> Option<u64> {
        let descendants = self.children.values().filter_map(Self::find_oldest);
        descendants.chain(self.generations.front().copied()).min()
    }

    /// Descends into the part with the most generations at each level, and removes its oldest. So
    /// a publisher gains no share by using many prefixes below its own.
    fn remove_from_largest(&mut self) -> Option<u64> {
        self.total_count = self.total_count.checked_sub(1)?;
        let max_count = self.children.values().map(|child| child.total_count).max();
        let max_count = max_count.filter(|count| *count > self.generations.len() as u64);
        let largest = (self.children.values_mut())
            .filter(|child| Some(child.total_count) == max_count)
            .min_by_key(|child| child.find_oldest());
        match largest {
            Some(child) => child.remove_from_largest(),
            None => self.generations.pop_front(),
        }
    }
}

/// Tells whether a generation is retained, given the later ones that supersede it, oldest first.
fn is_retained<'a>(
    successors: impl Iterator<Item = &'a GenerationSummary>,
    config: &PublishingConfig,
    now: u64,
) -> bool {
    // Before catalog format 3, a publish without changes made a generation.
    let mut successors = successors.filter(|later| later.change_count > 0).peekable();
    successors.peek().is_none_or(|next| {
        now.saturating_sub(next.published_at) < config.minimum_retention.as_secs()
    }) || successors.take(config.retained_generations).count() < config.retained_generations
}

/// Returns the expiries that are due at Unix time `now`.
fn list_expiries(
    state: &CatalogState,
    config: &PublishingConfig,
    now: u64,
) -> BTreeMap<u64, Expiry> {
    let (archives, root) = (Archives::new(state), CatalogPath::default());
    let history = Vec::from_iter(state.iter_generations().map(|summary| {
        let provenance = state.get_provenance(summary.generation);
        (
            summary,
            provenance.map_or(Some(&root), |own| own.prefix.as_ref()),
        )
    }));
    let (mut expiries, mut superseded) = (BTreeMap::new(), GenerationTrie::default());
    for (index, &(summary, prefix)) in history.iter().enumerate() {
        let (generation, later) = (summary.generation, &history[index + 1..]);
        let archive = prefix.and_then(|prefix| archives.find_containing(prefix));
        let is_retained_for_archive = |archive: &&CatalogPath| {
            let overlapping = (later.iter())
                .filter(|(_, prefix)| prefix.is_some_and(|prefix| prefix.overlaps(archive)));
            // No later publish would expire the files of a removed archive.
            state.get_current_tree().get_entry(archive).is_some()
                && summary.change_count > 0
                && is_retained(overlapping.map(|(summary, _)| *summary), config, now)
        };
        let is_whole = state.get_retained_prefix(generation) == Some(&root);
        if !is_retained(later.iter().map(|(summary, _)| *summary), config, now) {
            let Some(archive) = archive.filter(is_retained_for_archive) else {
                expiries.insert(generation, Expiry::Whole);
                continue;
            };
            if is_whole && !archive.is_root() {
                expiries.insert(generation, Expiry::Outside(archive.clone()));
            }
        }
        if generation != state.generation() {
            superseded.insert_generation(archive.or(prefix), generation);
        }
    }
    while superseded.total_count >= config.max_generations
        && let Some(generation) = superseded.remove_from_largest()
    {
        expiries.insert(generation, Expiry::Whole);
    }
    expiries
}

/// Returns `None` if no generation is due at Unix time `now`.
pub(super) fn create_expiry_command(
    state: &CatalogState,
    config: &PublishingConfig,
    now: u64,
) -> Option<Command> {
    let expiries = list_expiries(state, config, now);
    if state.has_third_format() {
        return (!expiries.is_empty())
            .then(|| Command::ExpireListedGenerations(expiries.into_iter().collect()));
    }
    // Until every origin is upgraded, only the oldest generations can expire.
    let oldest_allowed = (state.generation() + 1).saturating_sub(config.max_generations.max(1));
    let generations = state.iter_generations().map(|summary| summary.generation);
    let due = generations.take_while(|generation| {
        *generation < oldest_allowed || expiries.get(generation) == Some(&Expiry::Whole)
    });
    Some(Command::ExpireGenerations {
        oldest_retained: due.last()? + 1,
    })
}

#[cfg(test)]
pub(super) mod tests {
    use std::time::Duration;

    use splitkey_catalog::state::{Change, Content, FormatVersion, Provenance, PublicationId};
    use splitkey_store::BlobRef;

    use super::*;

    /// Publishes generation N at time N. A `prefix` that starts with `-` is removed.
    pub fn publish_generation(state: &mut CatalogState, prefix: &str, description: &str) {
        let (base_generation, is_archive) = (state.generation(), !prefix.starts_with('-'));
        let (time, nonce) = (base_generation + 1, base_generation.into());
        let id = PublicationId {
            base_generation,
            nonce,
        };
        let prefix = CatalogPath::parse(prefix.trim_start_matches('-')).unwrap();
        let content = Content::File(BlobRef::from_content(&time.to_le_bytes()));
        let change = match is_archive {
            true => Change::Put(prefix.join(b"index").unwrap(), content.into()),
            false => Change::Remove(prefix.clone()),
        };
        let provenance = Provenance {
            author: "admin".into(),
            prefix: Some(prefix),
            is_archive,
        };
        for command in [
            Command::BeginScoped {
                id,
                time,
                provenance,
                quota: None,
            },
            Command::Stage {
                id,
                batch_index: 0,
                changes: [change].into(),
            },
            Command::Commit {
                id,
                batch_count: 1,
                durability_epoch: 0,
                time,
                description: description.into(),
            },
        ] {
            state.apply(command).unwrap();
        }
    }

    /// Publishes at each of `prefixes`, and returns the generations that remain afterwards.
    fn list_retained(format: FormatVersion, prefixes: &str, limits: (usize, u64, u64)) -> String {
        let config = PublishingConfig {
            retained_generations: limits.0,
            minimum_retention: Duration::from_secs(limits.1),
            max_generations: limits.2,
            ..PublishingConfig::default()
        };
        let mut state = CatalogState::default();
        state.apply(Command::RaiseFormat(format)).unwrap();
        for prefix in prefixes.split_whitespace() {
            publish_generation(&mut state, prefix, "");
            while let Some(command) = create_expiry_command(&state, &config, state.generation()) {
                state.apply(command).unwrap();
            }
        }
        let descriptions = state.iter_generations().map(|summary| {
            let prefix = state.get_retained_prefix(summary.generation).unwrap();
            format!(
                "{}{}",
                summary.generation,
                prefix.to_string().trim_end_matches('/')
            )
        });
        Vec::from_iter(descriptions).join(" ")
    }

    #[test]
    fn generations_are_retained_by_count_and_age_up_to_a_limit() {
        for format in [FormatVersion::SECOND, FormatVersion::THIRD] {
            for (limits, expected) in [
                ((2, 0, 99), "6 7"),
                ((2, 4, 99), "3 4 5 6 7"),
                ((9, 0, 99), "1 2 3 4 5 6 7"),
                ((9, 99, 3), "5 6 7"),
                ((0, 0, 0), "7"),
            ] {
                assert_eq!(list_retained(format, &"/ ".repeat(7), limits), expected);
            }
        }
    }

    #[test]
    fn each_archive_keeps_its_own_history() {
        for (prefixes, limits, expected) in [
            ("a a a b b b b b", (2, 0, 99), "2/a 3/a 7 8"),
            ("a b b b b a b b", (1, 3, 99), "1/a 5 6 7 8"),
            ("a a b b b b b b", (9, 99, 6), "1 2 5 6 7 8"),
            ("a a b/1 b/2 b/3 b/4 b/5 b/6", (9, 99, 6), "1 2 5 6 7 8"),
            ("l/a l/a l/b l/b l/b l/b l/b l/b", (9, 99, 6), "1 2 5 6 7 8"),
            ("a -a/index b b b", (2, 0, 99), "1/a 2/a 4 5"),
            ("a a -a b b b", (2, 0, 99), "5 6"),
            ("/ / b b b", (2, 0, 99), "4 5"),
        ] {
            assert_eq!(
                list_retained(FormatVersion::THIRD, prefixes, limits),
                expected,
                "{prefixes}"
            );
        }
    }
}
