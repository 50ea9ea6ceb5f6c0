//! Decides which versions of the archives expire.
//!
//! An archive's history reaches back `minimum_retention` at any rate of publishes. Past its limit it is
//! *thinned*: the gaps between the remaining versions grow in proportion to their age.

use splitkey_catalog::{
    CatalogState,
    state::{ElapsedTime, HistoryExpiry, HistoryKey, Version},
};

use super::PublishingConfig;

/// The site keeps as many versions as this many archives at `max_generations`.
const FULL_ARCHIVE_COUNT: usize = 32;
/// However many archives there are, each may keep this many versions besides its `retained_generations`.
const MIN_THINNED_COUNT: usize = 16;
/// Thinning frees a share of the limit, so that it does not follow every commit.
const HEADROOM_DIVISOR: usize = 16;
/// This share of the limit is for the newest versions, which running publishes compare their sources with.
const NEWEST_DIVISOR: usize = 4;

pub(super) struct RetentionPlan {
    pub expiries: Vec<HistoryExpiry>,
    /// When the next `minimum_retention` ends.
    pub next_deadline: Option<ElapsedTime>,
}

/// One archive's history while expiries are chosen.
struct RemainingHistory<'a> {
    archive: &'a HistoryKey,
    /// The listed versions that have not expired, oldest first.
    lifetimes: Vec<Lifetime>,
    expired_generations: Vec<u64>,
    /// Of the versions that a command with a claim reads.
    claimed_generations: Vec<u64>,
}

/// The time for which a version was current, in milliseconds.
struct Lifetime {
    generation: u64,
    start: u64,
    end: u64,
}

fn convert_to_milliseconds(time: ElapsedTime) -> u64 {
    time.get_duration_since(ElapsedTime::default()).as_millis() as u64
}

impl Lifetime {
    /// Returns the largest power of two that has a multiple within this lifetime, relative to its age.
    ///
    /// So the versions that remain are those that were current at the multiples of some interval, which
    /// doubles with the age. All archives use the same multiples, which keeps the whole site at those times.
    fn compute_priority(&self, now: u64) -> f64 {
        let differing_bits = self.start.wrapping_sub(1) ^ self.end.wrapping_sub(1);
        let interval = differing_bits.checked_ilog2().map_or(0, |bit| 1u64 << bit);
        interval as f64 / (now.saturating_sub(self.end) + 1) as f64
    }
}

impl RemainingHistory<'_> {
    /// Keeps the newest `retained_generations` and then the oldest version, as far as `limit` allows.
    fn thin(&mut self, limit: usize, config: &PublishingConfig, now: ElapsedTime) {
        if self.lifetimes.len() <= limit {
            return;
        }
        let newest_count =
            (config.retained_generations.max(limit / NEWEST_DIVISOR)).clamp(1, limit);
        let kept_count = (limit - limit / HEADROOM_DIVISOR).max(limit.min(newest_count + 1));
        let oldest_count = usize::from(newest_count < limit);
        let (count, now) = (self.lifetimes.len(), convert_to_milliseconds(now));
        let candidates = &mut self.lifetimes[oldest_count..count - newest_count];
        candidates.sort_by(|left, right| {
            (left.compute_priority(now)).total_cmp(&right.compute_priority(now))
        });
        let expired = candidates[..count - kept_count].iter();
        (self.expired_generations).extend(expired.map(|lifetime| lifetime.generation));
    }
}

/// Returns the number of versions that each archive may keep. It is below `max_generations` only while
/// the site is full, and then the archives with the most versions lose first.
fn compute_version_limit(histories: &[RemainingHistory], config: &PublishingConfig) -> usize {
    let max_count = usize::try_from(config.max_generations.max(1)).unwrap_or(usize::MAX);
    let mut counts = Vec::from_iter(histories.iter().map(|own| own.lifetimes.len()));
    counts.sort_unstable();
    let mut remaining_count = max_count.saturating_mul(FULL_ARCHIVE_COUNT);
    for (index, count) in counts.iter().enumerate() {
        let share = remaining_count / (counts.len() - index);
        if *count > share {
            let min_count = config
                .retained_generations
                .saturating_add(MIN_THINNED_COUNT);
            return share.max(min_count).min(max_count);
        }
        remaining_count -= count;
    }
    max_count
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
    let (mut histories, mut next_deadline) = (Vec::new(), None);
    for (archive, versions) in state.iter_histories() {
        let listed = versions.iter().filter(|version| version.is_listed());
        let own_commits = Vec::from_iter(listed.map(|version| Commit {
            generation: version.generation,
            time: version.committed_at,
        }));
        let has_ended = !versions.last().is_some_and(Version::has_content);
        let mut expired_generations = Vec::new();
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
            if deadline > now {
                next_deadline = next_deadline.into_iter().chain([deadline]).min();
                break;
            }
            if successors.len() >= config.retained_generations {
                expired_generations.push(version.generation);
            }
        }
        let lifetimes = (versions.iter().enumerate())
            .filter(|(_, version)| {
                version.is_listed() && Some(&version.generation) > expired_generations.last()
            })
            .map(|(index, version)| Lifetime {
                generation: version.generation,
                start: convert_to_milliseconds(version.committed_at),
                end: convert_to_milliseconds(
                    (versions.get(index + 1)).map_or(now, |next| next.committed_at),
                ),
            });
        let claimed_generations = state.iter_claimed_generations().filter_map(|claimed| {
            let end = versions.partition_point(|version| version.generation <= claimed);
            Some(versions[..end].last()?.generation)
        });
        histories.push(RemainingHistory {
            claimed_generations: claimed_generations.collect(),
            archive,
            lifetimes: lifetimes.collect(),
            expired_generations,
        });
    }
    let limit = compute_version_limit(&histories, config);
    let expiries = histories.into_iter().filter_map(|mut history| {
        history.thin(limit, config, now);
        (history.expired_generations)
            .retain(|number| !history.claimed_generations.contains(number));
        (!history.expired_generations.is_empty()).then(|| HistoryExpiry {
            archive: history.archive.clone(),
            generations: history.expired_generations,
        })
    });
    RetentionPlan {
        expiries: expiries.collect(),
        next_deadline,
    }
}

#[cfg(test)]
pub(super) mod tests {
    use std::{
        collections::BTreeMap,
        time::{Duration, Instant},
    };

    use rand::{RngExt, SeedableRng, rngs::StdRng};
    use splitkey_catalog::{
        Command,
        state::{
            CatalogPath, Change, Content, FormatVersion, Provenance, PublicationId, ReadDepth,
            Stopwatch,
        },
    };
    use splitkey_store::BlobRef;

    use super::*;

    /// Commits at `PREFIX` or at `PREFIX,OTHER,...`, and writes a file in each of those directories.
    /// `-PATH` removes that path. Generation N is committed N minutes after the first.
    pub fn publish_generation(state: &mut CatalogState, command: &str, description: &str) {
        publish_after(state, command, description, Duration::from_mins(1));
    }

    /// Like [`publish_generation`], `delay` after the previous commit. Format 6 always has a minute.
    fn publish_after(state: &mut CatalogState, command: &str, description: &str, delay: Duration) {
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
        let reading = stopwatch.read_time(state, start + delay);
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
    fn generation_limit_applies_to_each_archive_and_keeps_its_oldest_version() {
        for (commands, limits, expected) in [
            ("a a b b b b b b", (3, 99, 3), "1 2 6 7 8"),
            ("a a b b b b b b", (2, 99, 3), "1 2 3 7 8"),
            ("z y x a", (2, 99, 3), "1 2 3 4"),
            // The root loses generation 3, which stays for the small archive that it has changed too.
            ("a / /,a / / /", (2, 99, 3), "1 2 3/a 5 6"),
        ] {
            assert_eq!(
                list_retained(FormatVersion::LATEST, commands, limits),
                expected,
                "{commands}"
            );
        }
    }

    fn apply_plan(state: &mut CatalogState, config: &PublishingConfig) -> ElapsedTime {
        let now = state.get_commit_time(state.generation()).unwrap();
        let expiries = plan_retention(state, config, now).expiries;
        state.apply(Command::ExpireHistory(expiries)).unwrap();
        now
    }

    fn read_index(state: &CatalogState, generation: u64, archive: &str) -> Option<Content> {
        let path = CatalogPath::parse(format!("{archive}/index")).unwrap();
        let paths = std::slice::from_ref(&path);
        let tree = state.get_tree_for_paths(generation, paths, ReadDepth::OwnArchive);
        Some(tree.ok()?.get_entry(&path)?.content)
    }

    /// Archives of very different rates, some nested, and commands that change several.
    #[test]
    fn random_histories_cover_the_retention_within_their_limits() {
        const ARCHIVES: [&str; 6] = ["a", "b", "b/n", "c/1", "c/2", "d"];
        let mut thinned_count = 0;
        for seed in 0..100 {
            let mut random = StdRng::seed_from_u64(seed);
            let retained_generations = random.random_range(1..5);
            let config = PublishingConfig {
                retained_generations,
                minimum_retention: Duration::from_secs(random.random_range(0..400)),
                max_generations: retained_generations as u64 + random.random_range(1..20),
                ..PublishingConfig::default()
            };
            let mut state = CatalogState::new();
            let mut commits = BTreeMap::<&str, Vec<(u64, ElapsedTime)>>::new();
            for step in 0..150 {
                let rank = random.random_range(0..6).min(random.random_range(0..6));
                let mut archives = vec![ARCHIVES[if step < 6 { step } else { rank }]];
                if step >= 6 && rank != 5 && random.random_bool(0.2) {
                    archives.push(ARCHIVES[5]);
                }
                let command = match &archives[..] {
                    [archive] => archive.to_string(),
                    _ => format!("/,{}", archives.join(",")),
                };
                let delay = Duration::from_millis(1 << random.random_range(0..15));
                publish_after(&mut state, &command, "", delay);
                let now = apply_plan(&mut state, &config);
                for archive in archives {
                    (commits.entry(archive).or_default()).push((state.generation(), now));
                }
                assert_eq!(plan_retention(&state, &config, now).expiries, []);
                for summary in state.summarize_archives().iter().skip(1) {
                    let archive = &summary.prefix.to_string()[1..];
                    let (own, retained) = (&commits[archive], &summary.generations);
                    assert!(retained.len() as u64 <= config.max_generations, "{seed}");
                    let is_recent = |time: ElapsedTime| now < time + config.minimum_retention;
                    // The generations from the one that was current `minimum_retention` ago.
                    let old_count = own.partition_point(|(_, time)| !is_recent(*time));
                    assert!(retained[0] <= own[old_count.max(1) - 1].0, "{seed}");
                    let newest = own.iter().rev().take(retained_generations);
                    assert!(
                        newest.into_iter().all(|own| retained.contains(&own.0)),
                        "{seed}"
                    );
                    let lost = (own.iter().map(|own| own.0))
                        .rfind(|number| *number > retained[0] && !retained.contains(number));
                    let next = retained
                        .iter()
                        .find(|number| lost.is_some_and(|lost| **number > lost));
                    assert_eq!(summary.thinned_before.as_ref(), next, "{seed}");
                    assert!(lost.is_none() || own.len() as u64 > config.max_generations);
                    thinned_count += usize::from(lost.is_some());
                    // A read at any number gives the right content, and succeeds if its version is listed.
                    let number = random.random_range(own[0].0..=state.generation());
                    let version = own.iter().rfind(|own| own.0 <= number).unwrap().0;
                    let blob = BlobRef::from_content(&(version - 1).to_le_bytes());
                    let expected = retained.contains(&version).then_some(Content::File(blob));
                    assert_eq!(read_index(&state, number, archive), expected, "{seed}");
                }
            }
        }
        assert!(thinned_count > 5000, "{thinned_count}");
    }

    #[test]
    fn thinned_history_keeps_the_whole_site_at_gaps_that_follow_the_age() {
        let config = PublishingConfig {
            max_generations: 100,
            ..PublishingConfig::default()
        };
        let (mut state, mut now) = (CatalogState::new(), ElapsedTime::default());
        let mut random = StdRng::seed_from_u64(1);
        for step in 0..12_000 {
            let archive = format!("archive-{}", random.random_range(0..5));
            publish_after(&mut state, &archive, "", Duration::from_millis(50));
            if step % 10 == 9 {
                now = apply_plan(&mut state, &config);
            }
        }
        let whole = (state.iter_generations().map(|summary| summary.generation))
            .filter(|number| state.get_tree(*number).is_ok());
        let ages =
            whole.map(|number| now.get_duration_since(state.get_commit_time(number).unwrap()));
        let ages = Vec::from_iter(ages);
        assert!(ages[0] >= Duration::from_secs(599), "{ages:?}");
        for pair in ages.windows(2) {
            assert!(
                pair[0] - pair[1] <= pair[0] / 4 + Duration::from_secs(1),
                "{ages:?}"
            );
        }
    }

    /// L92 and B131.
    #[test]
    fn full_site_leaves_each_archive_its_newest_and_oldest_versions() {
        let config = PublishingConfig {
            retained_generations: 2,
            max_generations: 20,
            ..PublishingConfig::default()
        };
        let mut state = CatalogState::new();
        let archives = Vec::from_iter((0..40).map(|index| format!("archive-{index}")));
        for archive in archives.iter().chain([&"quiet".into()]) {
            publish_generation(&mut state, archive, "");
        }
        for _ in 0..50 {
            publish_generation(&mut state, &format!("/,{}", archives.join(",")), "");
            apply_plan(&mut state, &config);
        }
        for summary in &state.summarize_archives()[1..41] {
            let numbers = &summary.generations;
            assert!(numbers.len() <= 18 && numbers[0] <= 40 && numbers.ends_with(&[90, 91]));
        }
        assert!(read_index(&state, 41, "quiet").is_some());
    }
}
