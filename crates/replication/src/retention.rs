//! Decides which versions of the archives expire. No archive's publishes use up another's history,
//! unless the site is past `max_generations`.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, VecDeque},
};

use splitkey_catalog::{
    CatalogState,
    state::{CatalogPath, ElapsedTime, HistoryExpiry, HistoryKey, Version, VersionRole},
};

use super::PublishingConfig;

pub(super) struct RetentionPlan {
    pub expiries: Vec<HistoryExpiry>,
    /// When the next `minimum_retention` ends.
    pub next_deadline: Option<ElapsedTime>,
}

/// What remains of one archive's history while expiries are chosen.
struct RemainingHistory<'a> {
    archive: &'a HistoryKey,
    /// The generations that count toward `max_generations`, oldest first, without the current one.
    charged: VecDeque<u64>,
    listed: VecDeque<u64>,
    last_expired: Option<u64>,
}

impl RemainingHistory<'_> {
    fn expire_through(&mut self, generation: u64) {
        for numbers in [&mut self.charged, &mut self.listed] {
            numbers.drain(..numbers.partition_point(|number| *number <= generation));
        }
        self.last_expired = self.last_expired.max(Some(generation));
    }

    /// Tells whether the oldest charged generation precedes the newest `retained_generations`.
    fn has_surplus(&self, config: &PublishingConfig) -> bool {
        let oldest_retained = self
            .listed
            .iter()
            .rev()
            .nth(config.retained_generations.max(1) - 1);
        (self.charged.front().zip(oldest_retained))
            .is_some_and(|(oldest, retained)| oldest < retained)
    }
}

/// Indexes of histories by the components of their archives' prefixes.
#[derive(Default)]
struct HistoryTrie<'a> {
    index: Option<usize>,
    children: BTreeMap<&'a [u8], Self>,
    /// Includes the generations of `children`.
    charged_count: usize,
}

impl<'a> HistoryTrie<'a> {
    /// Adds `difference` to the counts on the way to `archive`, and returns its node.
    fn update_counts(&mut self, archive: &'a HistoryKey, difference: isize) -> &mut Self {
        let path = archive.as_ref().map_or(&b"\0"[..], CatalogPath::as_bytes);
        path.split(|byte| *byte == b'/').fold(self, |node, name| {
            let child = node.children.entry(name).or_default();
            child.charged_count = child.charged_count.saturating_add_signed(difference);
            child
        })
    }

    /// Descends into the part with the most generations at each level, and returns the history there.
    /// So a publisher gains no share by using many prefixes below its own. The oldest generation breaks a tie.
    fn find_largest(&self, histories: &[RemainingHistory]) -> Option<usize> {
        let own_count = self.index.map_or(0, |index| histories[index].charged.len());
        let max_count = self
            .children
            .values()
            .map(|child| child.charged_count)
            .max();
        (self.children.values())
            .filter(|child| {
                child.charged_count > own_count && Some(child.charged_count) == max_count
            })
            .filter_map(|child| child.find_largest(histories))
            .min_by_key(|index| histories[*index].charged.front())
            .or(self.index)
    }
}

/// Expires the oldest generations of the largest archives until `max_generations` are charged. An
/// archive keeps its newest `retained_generations` while any other has more.
fn apply_generation_limit(histories: &mut [RemainingHistory], config: &PublishingConfig) {
    let total_count = 1 + histories.iter().map(|own| own.charged.len()).sum::<usize>();
    let excess_count = total_count.saturating_sub(config.max_generations.max(1) as usize);
    if excess_count == 0 {
        return;
    }
    let mut trie = HistoryTrie::default();
    for (index, history) in histories.iter().enumerate() {
        trie.update_counts(history.archive, history.charged.len() as isize)
            .index = Some(index);
    }
    for _ in 0..excess_count {
        let with_surplus = (histories.iter().enumerate())
            .filter(|(_, history)| history.has_surplus(config))
            .max_by_key(|(_, history)| (history.listed.len(), Reverse(history.charged[0])));
        let Some(index) =
            (with_surplus.map(|(index, _)| index)).or_else(|| trie.find_largest(histories))
        else {
            return;
        };
        let history = &mut histories[index];
        history.expire_through(history.charged[0]);
        trie.update_counts(history.archive, -1);
    }
}

/// A generation and the time of its commit.
#[derive(Clone, Copy)]
struct Commit {
    generation: u64,
    time: ElapsedTime,
}

fn list_commits_after(commits: &[Commit], generation: u64) -> &[Commit] {
    &commits[commits.partition_point(|commit| commit.generation <= generation)..]
}

/// Returns the expiries that are due at `now`.
///
/// A version stays for `minimum_retention` after its successor, and while it has fewer than
/// `retained_generations` successors. An archive that has ended gets no more versions, so the
/// generations of the whole site count for it.
pub(super) fn plan_retention(
    state: &CatalogState,
    config: &PublishingConfig,
    now: ElapsedTime,
) -> RetentionPlan {
    let site_commits = Vec::from_iter(state.iter_generations().filter_map(|summary| {
        let generation = summary.generation;
        Some(Commit {
            generation,
            time: state.get_commit_time(generation)?,
        })
    }));
    let current = site_commits.last().map(|commit| commit.generation);
    let (mut histories, mut next_deadline) = (Vec::new(), None);
    for (archive, versions) in state.iter_histories() {
        let listed = versions.iter().filter(|version| version.is_listed());
        let own_commits = Vec::from_iter(listed.clone().map(|version| Commit {
            generation: version.generation,
            time: version.committed_at,
        }));
        let charged = listed.filter(|version| {
            version.role == VersionRole::Charged && Some(version.generation) != current
        });
        let mut history = RemainingHistory {
            archive,
            charged: charged.map(|version| version.generation).collect(),
            listed: own_commits.iter().map(|commit| commit.generation).collect(),
            last_expired: None,
        };
        let has_ended = !versions.last().is_some_and(Version::has_content);
        for version in
            (versions.iter()).filter(|version| version.is_listed() || version.has_content())
        {
            let own_successors = list_commits_after(&own_commits, version.generation);
            let successors = match has_ended {
                true => list_commits_after(&site_commits, version.generation),
                false => own_successors,
            };
            let Some(next) = own_successors.first().or(successors.first()) else {
                break;
            };
            let deadline = next.time + config.minimum_retention;
            // Generations that are charged to other archives must be bounded too.
            let exceeds_limit = own_successors.len() as u64 >= config.max_generations.max(1);
            if exceeds_limit || (deadline <= now && successors.len() >= config.retained_generations)
            {
                history.expire_through(version.generation);
            } else if deadline > now {
                next_deadline = next_deadline.into_iter().chain([deadline]).min();
                break;
            }
        }
        histories.push(history);
    }
    apply_generation_limit(&mut histories, config);
    let expiries = histories.into_iter().filter_map(|history| {
        Some(HistoryExpiry {
            archive: history.archive.clone(),
            last_generation: history.last_expired?,
        })
    });
    RetentionPlan {
        expiries: expiries.collect(),
        next_deadline,
    }
}

#[cfg(test)]
pub(super) mod tests {
    use std::time::{Duration, Instant};

    use splitkey_catalog::{
        Command,
        state::{Change, Content, FormatVersion, Provenance, PublicationId, Stopwatch},
    };
    use splitkey_store::BlobRef;

    use super::*;

    /// Commits at `PREFIX` or at `PREFIX,OTHER,...`, and writes a file in each of those directories.
    /// `-PATH` removes that path. Generation N is committed N minutes after the first.
    pub fn publish_generation(state: &mut CatalogState, command: &str, description: &str) {
        let paths = Vec::from_iter(
            (command.trim_start_matches('-').split(','))
                .map(|path| CatalogPath::parse(path).unwrap()),
        );
        let (base_generation, is_archive) = (state.generation(), !command.starts_with('-'));
        let content = Content::File(BlobRef::from_content(&base_generation.to_le_bytes()));
        let changes = paths.iter().map(|path| match is_archive {
            true => Change::Put(path.join(b"index").unwrap(), content.clone().into()),
            false => Change::Remove(path.clone()),
        });
        let (mut stopwatch, start) = (Stopwatch::default(), Instant::now());
        stopwatch.read_time(state, start);
        let reading = stopwatch.read_time(state, start + Duration::from_mins(1));
        let time = 1_800_000_000 + 60 * base_generation;
        let id = PublicationId {
            base_generation,
            nonce: base_generation.into(),
        };
        let provenance = Provenance {
            author: "admin".into(),
            prefix: Some(paths[0].clone()),
            is_archive,
        };
        for command in reading.map(Command::AdvanceTime).into_iter().chain([
            Command::BeginScoped {
                id,
                time,
                provenance,
                quota: None,
            },
            Command::Stage {
                id,
                batch_index: 0,
                changes: changes.collect(),
            },
            Command::Commit {
                id,
                batch_count: 1,
                durability_epoch: 0,
                time,
                description: description.into(),
            },
        ]) {
            state.apply(command).unwrap();
        }
    }

    /// Runs `commands`, and returns the generations that remain, each with its archive if it is partial.
    /// `limits` are `retained_generations`, `minimum_retention` in minutes and `max_generations`.
    fn list_retained(format: FormatVersion, commands: &str, limits: (usize, u64, u64)) -> String {
        let config = PublishingConfig {
            retained_generations: limits.0,
            minimum_retention: Duration::from_mins(limits.1),
            max_generations: limits.2,
            ..PublishingConfig::default()
        };
        let mut state = CatalogState::default();
        state.apply(Command::RaiseFormat(format)).unwrap();
        for command in commands.split_whitespace() {
            publish_generation(&mut state, command, "");
            let now = state.get_commit_time(state.generation()).unwrap();
            let plan_command = |state: &CatalogState| {
                state.create_expiry_command(plan_retention(state, &config, now).expiries)
            };
            if let Some(command) = plan_command(&state) {
                state.apply(command).unwrap();
            }
            assert!(
                plan_command(&state).is_none(),
                "{commands}: one command must suffice"
            );
        }
        let partial = state.list_partial_generations();
        let descriptions = state.iter_generations().map(|summary| {
            let archive = partial.get(&summary.generation).map(ToString::to_string);
            format!("{}{}", summary.generation, archive.unwrap_or_default())
        });
        Vec::from_iter(descriptions).join(" ")
    }

    #[test]
    fn generations_are_retained_by_count_and_age_up_to_a_limit() {
        for format in [FormatVersion::SIXTH, FormatVersion::LATEST] {
            for (limits, expected) in [
                ((2, 0, 99), "6 7"),
                ((2, 4, 99), "3 4 5 6 7"),
                ((9, 0, 99), "1 2 3 4 5 6 7"),
                ((9, 99, 3), "5 6 7"),
                ((0, 0, 0), "7"),
            ] {
                assert_eq!(
                    list_retained(format, &"/ ".repeat(7), limits),
                    expected,
                    "{format}"
                );
            }
        }
    }

    #[test]
    fn each_archive_keeps_its_own_history() {
        for (commands, limits, expected) in [
            ("a a a b b b b b", (2, 0, 99), "2 3 7 8"),
            ("a b b a b b b", (2, 0, 99), "1 4/a 6 7"),
            ("a b b b b a b b", (1, 3, 99), "1 5 6 7 8"),
            ("a -a/index b b b", (2, 0, 99), "1 2 4 5"),
            ("/ / b b b", (2, 0, 99), "1 2 4 5"),
            ("a a / / /", (2, 0, 99), "1 2 4 5"),
            // Nested archives, and commands that change several.
            ("a a/s a/s a/s a b b b", (2, 0, 99), "1 3 4 5 7 8"),
            ("a b /,a /,b /,b", (2, 0, 99), "1 3/a 4 5"),
            // An archive that has ended.
            ("a a -a b b b", (2, 0, 99), "5 6"),
            ("a a -a b b b", (2, 99, 99), "1 2 3 4 5 6"),
            ("a a -a", (2, 0, 99), "2 3"),
            ("a a/s -a/s b b b", (2, 0, 99), "1 5 6"),
        ] {
            assert_eq!(
                list_retained(FormatVersion::LATEST, commands, limits),
                expected,
                "{commands}"
            );
        }
    }

    #[test]
    fn generation_limit_reduces_the_largest_archive() {
        for (commands, limits, expected) in [
            ("a a b b b b b b", (9, 99, 6), "1 2 5 6 7 8"),
            ("a a b b b", (2, 99, 4), "1 2 4 5"),
            // Many prefixes below one directory get no larger share.
            ("a a b/1 b/2 b/3 b/4 b/5 b/6", (9, 99, 6), "1 2 5 6 7 8"),
            ("l/a l/a l/b l/b l/b l/b l/b l/b", (9, 99, 6), "1 2 5 6 7 8"),
            (
                "b/1 b/1 b/2 b/2 b/3 b/3 a a a a a",
                (2, 99, 10),
                "1 2 3 4 5 6 8 9 10 11",
            ),
            // Among equal archives, the oldest generation goes.
            ("z y x a", (2, 99, 3), "2 3 4"),
            // The root loses generation 2, which stays for the small archive that it has changed too.
            ("a /,a / / / /", (2, 99, 4), "1 2/a 4 5 6"),
        ] {
            assert_eq!(
                list_retained(FormatVersion::LATEST, commands, limits),
                expected,
                "{commands}"
            );
        }
    }
}
