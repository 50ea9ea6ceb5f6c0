//! Decides which generations expire, so that no archive's publishes use up another's history.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet, VecDeque},
};

use splitkey_catalog::{
    CatalogState, Command,
    state::{CatalogPath, Expiry, GenerationSummary},
};

use super::PublishingConfig;

/// The result of [`CatalogState::list_archives`].
pub(super) struct Archives(BTreeSet<CatalogPath>);

impl Archives {
    pub fn new(state: &CatalogState) -> Self {
        Self(state.list_archives())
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

/// The superseded generations of each archive, oldest first.
type GenerationsByArchive<'a> = BTreeMap<Option<&'a CatalogPath>, VecDeque<u64>>;

/// Returns the generations that must expire to leave `max_generations` with the current one. The
/// archive with the most loses its oldest, until none has more than `retained_generations`.
fn list_excess_generations(
    mut superseded: GenerationsByArchive,
    config: &PublishingConfig,
) -> Vec<u64> {
    let total_count = superseded.values().map(VecDeque::len).sum::<usize>() + 1;
    let excess_count = total_count.saturating_sub(config.max_generations as usize);
    let remove_from_largest = || {
        (superseded.values_mut())
            .filter(|generations| generations.len() >= config.retained_generations)
            .max_by_key(|generations| (generations.len(), Reverse(generations.front().copied())))?
            .pop_front()
    };
    let mut excess = Vec::from_iter(std::iter::from_fn(remove_from_largest).take(excess_count));
    let mut trie = GenerationTrie::default();
    for (archive, generations) in superseded {
        for generation in generations {
            trie.insert_generation(archive, generation);
        }
    }
    excess.extend((excess.len()..excess_count).map_while(|_| trie.remove_from_largest()));
    excess
}

/// Tells whether a generation is retained, given the later ones that supersede it, oldest first.
fn is_retained<'a>(
    successors: impl Iterator<Item = &'a GenerationSummary>,
    config: &PublishingConfig,
    now: u64,
) -> bool {
    let mut successors = successors.peekable();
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
    let mut generation_owners = Vec::new();
    let mut expiries = BTreeMap::new();
    // The generations without changes of catalog format 4 have a limit of their own, so that they
    // displace no others.
    let [mut changed, mut unchanged] = <[GenerationsByArchive; 2]>::default();
    for (index, &(summary, prefix)) in history.iter().enumerate() {
        let (generation, has_changes) = (summary.generation, summary.change_count > 0);
        let later = (history[index + 1..].iter())
            .filter(|(later, _)| later.change_count > 0 || !has_changes);
        let archive = prefix.and_then(|prefix| archives.find_containing(prefix));
        let is_retained_for_archive = |archive: &&CatalogPath| {
            let mut previous = generation;
            let successors = later.clone().filter(|(later, prefix)| {
                prefix.is_some_and(|prefix| {
                    if !prefix.overlaps(archive)
                        || !(state.iter_retained_prefixes(later.generation))
                            .any(|retained| retained.overlaps(archive))
                    {
                        return false;
                    }
                    let previous = std::mem::replace(&mut previous, later.generation);
                    // A command at an enclosing prefix counts only if it has changed the archive.
                    archive.contains(prefix)
                        || state.get_change_date(previous, archive)
                            != state.get_change_date(later.generation, archive)
                })
            });
            // No later publish would expire the files of a removed archive.
            state.get_current_tree().get_entry(archive).is_some()
                && has_changes
                && is_retained(successors.map(|(summary, _)| *summary), config, now)
        };
        let is_changed = |inner: &&CatalogPath| {
            let mut earlier = history[..index]
                .iter()
                .map(|(summary, _)| summary.generation);
            let previous = earlier.rfind(|earlier| state.is_retained_at(*earlier, inner));
            previous.and_then(|previous| state.get_change_date(previous, inner))
                != state.get_change_date(generation, inner)
        };
        let changed_archives = (archives.0.iter())
            .filter(|inner| prefix.is_some_and(|prefix| prefix.contains(inner)))
            .filter(|inner| state.is_retained_at(generation, inner))
            .filter(is_changed);
        let is_whole = state.get_retained_prefix(generation) == Some(&root);
        if !is_retained(later.clone().map(|(summary, _)| *summary), config, now) {
            if let Some(archive) = archive.filter(is_retained_for_archive) {
                if is_whole && !archive.is_root() {
                    expiries.insert(generation, Expiry::Outside(archive.clone()));
                }
            } else {
                let inner_archives = changed_archives.clone().filter(is_retained_for_archive);
                match &Vec::from_iter(inner_archives.cloned())[..] {
                    [] => {
                        expiries.insert(generation, Expiry::Whole);
                        continue;
                    }
                    prefixes if prefixes.iter().eq(state.iter_retained_prefixes(generation)) => {
                        None
                    }
                    [prefix] => expiries.insert(generation, Expiry::Outside(prefix.clone())),
                    _ if !state.has_sixth_format() => None,
                    prefixes => expiries.insert(generation, Expiry::OutsideAll(prefixes.into())),
                };
            }
        }
        if generation != state.generation() && later.clone().next().is_some() {
            let owner = archive.or(prefix);
            if !has_changes {
                unchanged.entry(owner).or_default().push_back(generation);
            } else if history.len() as u64 > config.max_generations {
                let owners = std::iter::once(owner).chain(changed_archives.map(Some));
                generation_owners.push((generation, BTreeSet::from_iter(owners)));
            } else {
                changed.entry(owner).or_default().push_back(generation);
            }
        }
    }
    // A generation of several archives counts for the one that the fewest generations have changed.
    let mut generation_counts = BTreeMap::<_, usize>::new();
    for owner in generation_owners.iter().flat_map(|(_, owners)| owners) {
        *generation_counts.entry(*owner).or_default() += 1;
    }
    for (generation, owners) in generation_owners {
        let owner = owners
            .into_iter()
            .min_by_key(|owner| generation_counts[owner]);
        changed
            .entry(owner.flatten())
            .or_default()
            .push_back(generation);
    }
    let excess = ([changed, unchanged].into_iter())
        .flat_map(|superseded| list_excess_generations(superseded, config));
    expiries.extend(excess.map(|generation| (generation, Expiry::Whole)));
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

    /// Publishes generation N at time N. A `prefix` that starts with `-` is removed, and one that
    /// starts with `=` is unchanged.
    pub fn publish_generation(state: &mut CatalogState, prefix: &str, description: &str) {
        let (base_generation, is_archive) = (state.generation(), !prefix.starts_with('-'));
        let (time, nonce) = (base_generation + 1, base_generation.into());
        let id = PublicationId {
            base_generation,
            nonce,
        };
        let has_changes = !prefix.starts_with('=');
        let prefix = prefix.trim_start_matches(['-', '=']);
        let prefix = CatalogPath::parse(prefix).unwrap();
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
                changes: has_changes.then_some(change).into_iter().collect(),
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
    fn removals_and_unchanged_publishes_leave_an_archive_its_history() {
        for (prefixes, limits, expected) in [
            ("a a =a =a =a =a", (2, 0, 99), "1 2 5 6"),
            ("a a a =a =a =a =a =a", (2, 99, 3), "1 2 3 6 7 8"),
        ] {
            assert_eq!(
                list_retained(FormatVersion::FOURTH, prefixes, limits),
                expected,
                "{prefixes}"
            );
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
            ("a a / / /", (2, 0, 99), "1/a 2/a 4 5"),
            (
                "b/1 b/1 b/2 b/2 b/3 b/3 a a a a a",
                (2, 99, 10),
                "1 2 3 4 5 6 8 9 10 11",
            ),
        ] {
            assert_eq!(
                list_retained(FormatVersion::THIRD, prefixes, limits),
                expected,
                "{prefixes}"
            );
        }
    }
}
