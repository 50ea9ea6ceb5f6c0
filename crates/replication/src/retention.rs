//! Decides which generations expire, so that no archive's publishes use up another's history.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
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

/// The prefix of an archive. Takedowns, which have none, count as one archive.
type Owner<'a> = Option<&'a CatalogPath>;

/// The archives for which each generation counts toward `max_generations`.
type OwnersByGeneration<'a> = BTreeMap<u64, BTreeSet<Owner<'a>>>;

/// Generations by the components of their archives' prefixes.
#[derive(Default)]
struct GenerationTrie {
    /// Those of the archive at this prefix.
    generations: BTreeSet<u64>,
    children: BTreeMap<Vec<u8>, Self>,
    /// Includes the generations of `children`.
    all_generations: BTreeSet<u64>,
}

impl GenerationTrie {
    /// Calls `update` with each set that has the generations of `owner`.
    fn update_sets(&mut self, owner: Owner, update: impl Fn(&mut BTreeSet<u64>) -> bool) {
        let path = owner.map_or(&b"\0"[..], CatalogPath::as_bytes);
        let mut node = self;
        for name in path.split(|byte| *byte == b'/') {
            node = node.children.entry(name.into()).or_default();
            update(&mut node.all_generations);
        }
        update(&mut node.generations);
    }

    /// Descends into the part with the most generations at each level, and returns those of the
    /// archive there. So a publisher gains no share by using many prefixes below its own.
    fn find_largest(&self) -> &BTreeSet<u64> {
        (self.children.values())
            .filter(|child| child.all_generations.len() > self.generations.len())
            .max_by_key(|child| {
                let generations = &child.all_generations;
                (generations.len(), Reverse(generations.first()))
            })
            .map_or(&self.generations, Self::find_largest)
    }
}

/// Returns the generations of `owners` that must expire to leave `max_generations`, counting
/// `latest`, which stays. An archive's *surplus* is what precedes its newest `retained_generations`.
/// Each generation is chosen by the first rule that applies:
///
/// 1. The oldest in a largest archive's surplus that is also in the surplus of its other archives.
/// 2. One in a largest archive's surplus.
/// 3. One of [`GenerationTrie::find_largest`].
///
/// Rules 2 and 3 maximize the least number of successors that it has in any of its archives.
fn list_excess_generations(
    owners: &OwnersByGeneration,
    latest: u64,
    config: &PublishingConfig,
) -> Vec<u64> {
    let total_count = owners.range(..latest).count() + 1;
    let excess_count = total_count.saturating_sub(config.max_generations as usize);
    let (mut histories, mut trie) = (BTreeMap::<_, Vec<_>>::new(), GenerationTrie::default());
    for (&generation, archives) in owners {
        for &archive in archives {
            histories.entry(archive).or_default().push(generation);
            if generation < latest {
                trie.update_sets(archive, |set| set.insert(generation));
            }
        }
    }
    let count_surplus =
        |history: &[u64]| (history.len()).saturating_sub(config.retained_generations.max(1));
    let protected = BTreeSet::from_iter(
        (histories.values()).flat_map(|history| history[count_surplus(history)..].iter().copied()),
    );
    let remove_generation = || {
        let select_most_superseded = |candidates: &mut dyn Iterator<Item = &u64>| {
            candidates.copied().max_by_key(|generation| {
                let successor_counts = owners[generation].iter().map(|archive| {
                    let history = &histories[archive];
                    history.len() - history.partition_point(|other| other <= generation)
                });
                (successor_counts.min(), Reverse(*generation))
            })
        };
        let max_length = histories.values().map(Vec::len).max()?;
        let surpluses = (histories.values())
            .filter(|history| history.len() == max_length)
            .map(|history| &history[..count_surplus(history)]);
        let unprotected = (surpluses.clone())
            .filter_map(|surplus| surplus.iter().find(|number| !protected.contains(number)));
        let generation = (unprotected.min().copied())
            .or_else(|| select_most_superseded(&mut surpluses.flatten()))
            .or_else(|| select_most_superseded(&mut trie.find_largest().iter()))?;
        for archive in &owners[&generation] {
            let history = histories.get_mut(archive)?;
            history.remove(history.binary_search(&generation).ok()?);
            trie.update_sets(*archive, |set| set.remove(&generation));
        }
        Some(generation)
    };
    Vec::from_iter(std::iter::from_fn(remove_generation).take(excess_count))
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
    let mut expiries = BTreeMap::new();
    // The generations without changes of catalog format 4 have a limit of their own, so that they
    // displace no others.
    let [mut changed, mut unchanged] = <[OwnersByGeneration; 2]>::default();
    for (index, &(summary, prefix)) in history.iter().enumerate() {
        let (generation, has_changes) = (summary.generation, summary.change_count > 0);
        let later = (history[index + 1..].iter())
            .filter(|(later, _)| later.change_count > 0 || !has_changes);
        let archive = prefix.and_then(|prefix| archives.find_containing(prefix));
        let is_retained_for_archive = |archive: &&CatalogPath| {
            let mut previous = generation;
            let successors = later.clone().filter(|(later, prefix)| {
                prefix.is_some_and(|prefix| {
                    if !prefix.overlaps(archive) || !state.is_retained_at(later.generation, archive)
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
        // Catalog format 3 knows an archive only by its generations, so its last own publish stays.
        // The root needs none, because its newest generations are retained whole.
        let is_last_record_of = |archive: &CatalogPath| {
            let is_own_publish = |generation: &u64| {
                (state.get_provenance(*generation))
                    .is_some_and(|own| own.is_archive && own.prefix.as_ref() == Some(archive))
            };
            let mut generations = history.iter().map(|(summary, _)| summary.generation);
            state.has_third_format()
                && state.get_format_version() < splitkey_catalog::state::FormatVersion::FOURTH
                && !archive.is_root()
                && state.get_current_tree().get_entry(archive).is_some()
                && generations.rfind(is_own_publish) == Some(generation)
        };
        if !is_retained(later.clone().map(|(summary, _)| *summary), config, now) {
            // It is a generation of each archive that contains its prefix, so it is narrowed to
            // the outermost that still retains it.
            let enclosing_archives = (archive.into_iter().flat_map(CatalogPath::iter_ancestors))
                .filter_map(|parent| archives.0.get(&parent));
            let retaining_archives = (archive.into_iter().chain(enclosing_archives))
                .filter(|archive| state.is_retained_at(generation, archive))
                .filter(|archive| is_retained_for_archive(archive) || is_last_record_of(archive));
            if let Some(archive) = retaining_archives.min() {
                if !state.iter_retained_prefixes(generation).eq([archive]) {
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
        if history.len() as u64 > config.max_generations {
            let mut owners = BTreeSet::new();
            if has_changes {
                let archive = archive.filter(|archive| state.is_retained_at(generation, archive));
                owners.extend(archive.into_iter().chain(changed_archives).map(Some));
            }
            if owners.is_empty() {
                owners.insert(archive.or(prefix));
            }
            match has_changes {
                true => changed.insert(generation, owners),
                false => unchanged.insert(generation, owners),
            };
        }
    }
    let latest_change = changed.keys().next_back().copied().unwrap_or_default();
    let excess = ([(changed, latest_change), (unchanged, state.generation())].into_iter())
        .flat_map(|(owners, latest)| list_excess_generations(&owners, latest, config));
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

    use rand::{RngExt, SeedableRng, rngs::StdRng};
    use splitkey_catalog::state::{Change, Content, FormatVersion, Provenance, PublicationId};
    use splitkey_store::BlobRef;

    use super::*;

    /// Publishes generation N at time N. A `prefix` that starts with `-` is removed, and one that
    /// starts with `=` is unchanged.
    pub fn publish_generation(state: &mut CatalogState, prefix: &str, description: &str) {
        let (is_archive, has_changes) = (!prefix.starts_with('-'), !prefix.starts_with('='));
        let prefix = CatalogPath::parse(prefix.trim_start_matches(['-', '='])).unwrap();
        let change = match is_archive {
            true => create_index_change(state, &prefix),
            false => Change::Remove(prefix.clone()),
        };
        let changes = Vec::from_iter(has_changes.then_some(change));
        commit_changes(state, prefix, is_archive, changes, description);
    }

    fn create_index_change(state: &CatalogState, directory: &CatalogPath) -> Change {
        let blob = BlobRef::from_content(&(state.generation() + 1).to_le_bytes());
        Change::Put(
            directory.join(b"index").unwrap(),
            Content::File(blob).into(),
        )
    }

    fn commit_changes(
        state: &mut CatalogState,
        prefix: CatalogPath,
        is_archive: bool,
        changes: Vec<Change>,
        description: &str,
    ) {
        let base_generation = state.generation();
        let (time, nonce) = (base_generation + 1, base_generation.into());
        let id = PublicationId {
            base_generation,
            nonce,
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
                changes: changes.into(),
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
            ("a a b b b", (2, 99, 4), "1 2 4 5"),
            ("a a/s a/s a b b b", (2, 0, 99), "2/a/s 3/a 4/a 6 7"),
            (
                "a a/s b b b a/s b b b a b b",
                (2, 0, 99),
                "2/a/s 6/a 10/a 11 12",
            ),
            ("a a/s a/s a/s b b b", (2, 0, 99), "1/a 3/a 4/a 6 7"),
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

    /// Returns the first generation of each retained version of `archive` that a command at or
    /// above it has made, oldest first. Unlike `list_expiries`, it compares contents.
    fn list_versions(state: &CatalogState, archive: &CatalogPath) -> Vec<u64> {
        let (path, mut previous) = (archive.join(b"index").unwrap(), None);
        let versions = state.iter_trees().filter(|(generation, tree)| {
            let content = tree.get_entry(&path).map(|entry| entry.content);
            let is_changed = std::mem::replace(&mut previous, content) != previous;
            let prefix = state.get_provenance(*generation).unwrap().prefix.as_ref();
            prefix.unwrap().contains(archive) && (is_changed || archive.is_root())
        });
        versions.map(|(generation, _)| generation).collect()
    }

    #[test]
    fn generation_limit_reduces_the_largest_archive() {
        for seed in 0..300 {
            let mut random = StdRng::seed_from_u64(seed);
            let config = PublishingConfig {
                retained_generations: random.random_range(2..6),
                max_generations: random.random_range(10..25),
                ..PublishingConfig::default()
            };
            let archives = ["/", "a", "b", "c", "d", "e/1", "e/2", "e/3"];
            let archives = archives.map(|prefix| CatalogPath::parse(prefix).unwrap());
            let archives = &archives[..random.random_range(2..=archives.len())];
            let root_probability = random.random_range(0.0..0.9);
            let mut state = CatalogState::default();
            (state.apply(Command::RaiseFormat(FormatVersion::SIXTH))).unwrap();
            for step in 0..60 {
                let index = match step < archives.len() {
                    true => step,
                    false if random.random_bool(root_probability) => 0,
                    false => random.random_range(1..archives.len()),
                };
                let prefix = &archives[index];
                let changes = (archives.iter())
                    .filter(|other| *other == prefix || index == 0 && random.random_bool(0.2))
                    .map(|archive| create_index_change(&state, archive));
                let changes = changes.collect();
                commit_changes(&mut state, prefix.clone(), true, changes, "");

                let known = state.list_archives();
                let histories = Vec::from_iter(known.iter().map(|own| list_versions(&state, own)));
                let is_recent = |history: &Vec<u64>, generation: u64| {
                    let mut newest = history.iter().rev().take(config.retained_generations);
                    newest.any(|recent| *recent == generation)
                };
                let is_protected =
                    |generation| histories.iter().any(|own| is_recent(own, generation));
                let mut expired = Vec::from_iter(state.iter_trees().map(|(number, _)| number));
                let excess_count = expired
                    .len()
                    .saturating_sub(config.max_generations as usize);
                while let Some(command) = create_expiry_command(&state, &config, 0) {
                    state.apply(command).unwrap();
                }
                expired.retain(|generation| state.get_tree(*generation).is_err());
                let context = format!("seed {seed}: {expired:?} expired of {histories:?}");
                assert_eq!(expired.len(), excess_count, "{context}");
                let [expired] = expired[..] else { continue };
                let max_length = histories.iter().map(Vec::len).max().unwrap();
                let surplus_count = max_length.saturating_sub(config.retained_generations);
                let largest = histories.iter().filter(|own| own.len() == max_length);
                let surplus = BTreeSet::from_iter(largest.flat_map(|own| &own[..surplus_count]));
                match surplus.iter().find(|number| !is_protected(***number)) {
                    Some(oldest) => assert_eq!(expired, **oldest, "{context}"),
                    None => assert!(
                        surplus.is_empty() || surplus.contains(&expired),
                        "{context}"
                    ),
                }
            }
        }
    }

    #[test]
    fn generation_limit_counts_a_generation_for_each_of_its_archives() {
        // Each word lists the archives of one generation, starting with generation 1.
        for (archives, retained_generations, expected) in [
            ("q q q /,a /,b /,c /,d /,e", 3, &[4, 5][..]),
            ("q q q /,a /,b /,c /,d /,e /,f", 9, &[4, 5]),
            ("/,q q /,a /,a /,a /,b /,c", 3, &[3]),
            ("/,q q / / / /", 9, &[3, 4]),
            ("q q q q p,p/a,p/b,p/c p,p/a,p/b,p/c z", 9, &[1, 2]),
        ] {
            let prefixes = Vec::from_iter(archives.split(' ').map(|word| {
                Vec::from_iter(word.split(',').map(|own| CatalogPath::parse(own).unwrap()))
            }));
            let owners = prefixes.iter().map(|own| own.iter().map(Some).collect());
            let config = PublishingConfig {
                retained_generations,
                max_generations: (prefixes.len() - expected.len()) as u64,
                ..PublishingConfig::default()
            };
            let (owners, latest) = ((1..).zip(owners).collect(), prefixes.len() as u64);
            assert_eq!(
                list_excess_generations(&owners, latest, &config),
                expected,
                "{archives}"
            );
        }
    }
}
