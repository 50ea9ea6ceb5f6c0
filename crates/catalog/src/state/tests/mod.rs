use std::{
    collections::{HashMap, HashSet},
    num::NonZeroU32,
    ops::ControlFlow,
};

use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};

pub(crate) use self::archives::apply_random_step;
use super::*;

mod archives;
mod bucket;
mod claims;
mod commits;
mod conflicts;
mod dates;
mod elapsed_time;
mod generations;
mod limits;
mod lineage;
mod lost_pages;
mod quotas;
mod response_effects;
mod scopes;
mod snapshots;
mod withheld_dates;

const NOW: u64 = 1_800_000_000;

fn parse_path(path: &str) -> CatalogPath {
    CatalogPath::parse(path).unwrap()
}

fn hash_content(content: &str) -> BlobRef {
    BlobRef::from_content(content.as_bytes())
}

/// `PATH=CONTENT`, `PATH->TARGET`, `PATH/`, `-PATH`, or `!PATH` for an immutable prefix. `@TIME`
/// after an entry sets its expiry, and `~TIME` after a file's content its modification time.
fn parse_changes(changes: &str) -> Arc<[Change]> {
    let parse_change = |text: &str| {
        let (text, expiry) = text.split_once('@').map_or((text, None), |(text, time)| {
            (text, time.parse::<NonZeroU32>().ok().map(PathExpiry::from))
        });
        let put = |path, content| Change::Put(parse_path(path), Entry { content, expiry });
        if let Some((path, target)) = text.split_once("->") {
            put(path, Content::Symlink(target.as_bytes().into()))
        } else if let Some((path, content)) = text.split_once('=') {
            let Some((content, modified)) = content.split_once('~') else {
                return put(path, Content::File(hash_content(content)));
            };
            let attributes = FileAttributes {
                modified: modified.parse().ok(),
                sha256: Some(hash_content(content).hash.0),
            };
            Change::PutFile(
                parse_path(path),
                Content::File(hash_content(content)).into(),
                attributes,
            )
        } else if let Some(path) = text.strip_prefix('-') {
            Change::Remove(parse_path(path))
        } else if let Some(path) = text.strip_prefix('!') {
            Change::SetImmutable(parse_path(path), true)
        } else {
            put(text, Content::Directory)
        }
    };
    changes.split_whitespace().map(parse_change).collect()
}

impl CatalogState {
    fn stage_at(&mut self, changes: Arc<[Change]>, time: u64) -> Result<PublicationId, Rejection> {
        let id = PublicationId {
            base_generation: self.generation,
            nonce: rand::random(),
        };
        self.apply(Command::Begin { id, time })?;
        self.stage_first_batch(id, changes)
    }

    fn stage_first_batch(
        &mut self,
        id: PublicationId,
        changes: Arc<[Change]>,
    ) -> Result<PublicationId, Rejection> {
        self.apply(Command::Stage {
            id,
            batch_index: 0,
            changes,
        })?;
        Ok(id)
    }

    fn stage_changes(&mut self, changes: &str) -> PublicationId {
        self.stage_at(parse_changes(changes), NOW).unwrap()
    }

    fn build_commit(&self, id: PublicationId) -> Command {
        let durability_epoch = self.get_durability_epoch();
        Command::Commit {
            id,
            batch_count: 1,
            durability_epoch,
            time: NOW,
            description: String::new(),
        }
    }

    fn commit_with_limits(&mut self, id: PublicationId, limits: &CommitLimits) -> Outcome {
        self.apply(Command::CommitWithLimits(CommitRequest {
            id,
            batch_count: 1,
            durability_epoch: self.get_durability_epoch(),
            time: NOW,
            description: String::new(),
            limits: limits.clone(),
        }))
    }

    fn reload_snapshot(&self) -> Self {
        Self::read_snapshot(&self.encode_snapshot()[..]).unwrap()
    }

    pub(crate) fn publish_changes(&mut self, changes: &str) -> Outcome {
        let id = self.stage_at(parse_changes(changes), NOW)?;
        self.apply(self.build_commit(id))
    }

    fn list_rollback_changes(&self, generation: u64) -> Arc<[Change]> {
        let (root, mut changes) = (CatalogPath::default(), Vec::new());
        let _ = self.get_tree(generation).unwrap().visit_differences(
            self.get_current_tree(),
            &root,
            &root,
            |path, entry| {
                changes.push(entry.map_or(Change::Remove(path.clone()), |entry| {
                    Change::Put(path, entry)
                }));
                ControlFlow::<()>::Continue(())
            },
        );
        changes.into()
    }

    fn get_file(&self, path: &str) -> Option<ResolvedFile> {
        match self.resolve(path) {
            Resolution::File(file) => Some(file),
            _ => None,
        }
    }

    /// Returns a description of the response's body, and its date.
    fn get_response(&self, path: &str) -> Option<(String, u64)> {
        match self.resolve(path) {
            Resolution::File(file) => Some((file.blob.hash.to_string(), file.last_modified)),
            Resolution::Directory(listing) => {
                let children = Vec::from_iter(listing.iter_after(None));
                let entries = Vec::from_iter(children.iter().filter_map(|child| child.get_entry()));
                Some((format!("{entries:?}"), listing.last_modified))
            }
            Resolution::NotFound => None,
        }
    }

    fn encode_snapshot(&self) -> Vec<u8> {
        let mut snapshot = Vec::new();
        self.write_snapshot(&mut snapshot).unwrap();
        snapshot
    }
}

fn create_expiry(archive: &str, last_generation: u64) -> Command {
    Command::ExpireHistory(vec![HistoryExpiry {
        archive: Some(parse_path(archive)),
        generations: (0..=last_generation).collect(),
    }])
}

pub(crate) fn create_state_in(format: FormatVersion) -> CatalogState {
    let mut state = CatalogState::default();
    state.apply(Command::RaiseFormat(format)).unwrap();
    state
}

fn build_state(generations: &[&str]) -> CatalogState {
    build_state_in(FormatVersion::LATEST, generations)
}

fn build_state_in(format: FormatVersion, generations: &[&str]) -> CatalogState {
    let mut state = create_state_in(format);
    for changes in generations {
        state.publish_changes(changes).unwrap();
    }
    state
}

#[test]
fn staged_batches_become_visible_in_one_step() {
    let mut state = build_state(&["InRelease=1"]);
    let id = state.stage_changes("InRelease=2");
    let incomplete_commit = state.build_commit(id);
    let second_batch = Command::Stage {
        id,
        batch_index: 1,
        changes: parse_changes("pool/a.deb=2"),
    };
    for _ in 0..2 {
        assert_eq!(state.apply(second_batch.clone()), Ok(1));
    }
    assert_eq!(
        state.apply(incomplete_commit),
        Err(Rejection::BatchMismatch { staged_count: 2 })
    );
    assert_eq!(state.get_file("InRelease").unwrap().blob, hash_content("1"));
    assert_eq!(state.get_response("pool"), None);
    let commit = Command::Commit {
        id,
        batch_count: 2,
        durability_epoch: 0,
        time: NOW,
        description: String::new(),
    };
    assert_eq!(state.apply(commit), Ok(2));
    for path in ["/InRelease", "/pool/a.deb"] {
        assert_eq!(state.get_file(path).unwrap().blob, hash_content("2"));
    }
}

#[test]
fn repeated_or_delayed_commit_never_undoes_a_later_publish() {
    let mut state = build_state(&["a=1"]);
    let [winner, loser] = ["a=2", "a=3"].map(|changes| state.stage_changes(changes));
    assert_eq!(state.apply(state.build_commit(winner)), Ok(2));
    assert_eq!(state.publish_changes("a=4"), Ok(3));
    assert_eq!(
        state.apply(Command::Begin {
            id: winner,
            time: NOW
        }),
        Ok(2)
    );
    assert_eq!(state.apply(state.build_commit(winner)), Ok(2));
    assert_eq!(
        state.apply(state.build_commit(loser)),
        Err(Rejection::Conflict {
            expected: 1,
            current: 3
        })
    );
    assert_eq!(
        state.get_reserved_blobs(loser).unwrap().concat(),
        [hash_content("3")]
    );
    state
        .apply(Command::ExpireGenerations {
            oldest_retained: u64::MAX,
        })
        .unwrap();
    assert_eq!(state.apply(state.build_commit(winner)), Ok(2));
    assert_eq!(state.get_file("a").unwrap().blob, hash_content("4"));
}

#[test]
fn aborted_publication_cannot_be_committed_by_delayed_commands() {
    let mut state = CatalogState::new();
    let id = state.stage_changes("a=1");
    let commit = state.build_commit(id);
    state.apply(Command::Abort { id }).unwrap();
    assert_eq!(
        state.apply(state.build_commit(id)),
        Err(Rejection::UnknownPublication)
    );
    state.apply(Command::Begin { id, time: NOW }).unwrap();
    state
        .apply(Command::Stage {
            id,
            batch_index: 0,
            changes: parse_changes("a=1"),
        })
        .unwrap();
    assert_eq!(state.apply(commit), Err(Rejection::DurabilityEpochChanged));
}

#[test]
fn symlinks_switch_with_the_publish_and_never_leave_the_tree() {
    let mut state = build_state(&[
        "v1/image=1 v2/image=2 v2/image-2.iso=2 latest->v1 self->. v1/up->../v2/image",
        "escape->../v1 absolute->/v1 loop->loop indirect->self/../v1",
    ]);
    let before = state.get_file("latest/image").unwrap();
    assert!(!state.has_held_other_content("latest/image"));
    assert_eq!(
        state.get_file("self/self/latest/up").unwrap().blob,
        hash_content("2")
    );
    for path in [
        "escape/image",
        "absolute/image",
        "loop",
        "indirect/image",
        "v1/image/",
        "v1/image/x",
    ] {
        assert_eq!(state.get_response(path), None, "{path}");
    }
    state.publish_changes("latest->v2").unwrap();
    let after = state.get_file("latest/image").unwrap();
    assert_eq!(after.blob, hash_content("2"));
    assert!(after.last_modified > before.last_modified);
    assert!(state.has_held_other_content("latest/image"));
    for path in ["v2/image", "latest/image-2.iso", "self/latest/image-2.iso"] {
        assert!(!state.has_held_other_content(path), "{path}");
    }
}

#[test]
fn unchanged_paths_keep_their_dates() {
    let mut state = build_state(&["a/file=1 b/file=1 link->a"]);
    let paths = ["a", "a/file", "link/file"];
    let before = paths.map(|path| state.get_response(path));
    state
        .publish_changes("a/file=1@5 b/file=2 link->a")
        .unwrap();
    assert_eq!(paths.map(|path| state.get_response(path)), before);
}

#[test]
fn immutable_prefix_refuses_other_content() {
    let mut state = build_state(&[
        "d/pool/a=1 d/pool/b=1 d/pool/link->../pools d/pools=1 !d/pool",
        "-d/pool/b",
    ]);
    let flags =
        ["/d/pool/a", "d/pool/link", "d/pools"].map(|path| state.get_file(path).unwrap().immutable);
    assert_eq!(flags, [true, false, false]);
    for changes in [
        "d/pool/a=2",
        "d/pool/b=2",
        "d/pool/b->a",
        "-d/pool d/pool/a=2",
        "d->e",
        "-d d->e",
    ] {
        assert!(
            matches!(state.publish_changes(changes), Err(Rejection::Immutable(_))),
            "{changes}"
        );
    }
    assert_eq!(
        state.publish_changes("d/pool/a=1 d/pool/b=1 d/pool/c=3 d/pools=2"),
        Ok(3)
    );
}

#[test]
fn invalid_paths_are_refused() {
    for path in ["a/../b", "a\0", &"a".repeat(4097), &"a/".repeat(257)] {
        assert!(CatalogPath::parse(path).is_err());
    }
    assert!(postcard::from_bytes::<CatalogPath>(b"\x04../a").is_err());
    assert_eq!(
        CatalogPath::parse(b"//a/./\xe9\n/").unwrap().to_string(),
        r"/a/\xe9\n"
    );
    let mut state = build_state(&["file=1 link->."]);
    assert_eq!(state.publish_changes("-/"), Err(Rejection::RootChanged));
    for path in ["file/a", "link/a"] {
        assert_eq!(
            state.publish_changes(&format!("{path}=1")),
            Err(Rejection::ParentNotDirectory(parse_path(path)))
        );
    }
}

#[test]
fn directory_expires_only_with_all_of_its_content() {
    let state = build_state(&["a/@10 a/x=1@10 b/@10 b/x=1@20 c/@10 c/x=1"]);
    let expired = state
        .get_current_tree()
        .find_expired_paths(ElapsedTime::from_seconds(NOW + 15));
    assert_eq!(
        (expired.paths, expired.next_deadline),
        (
            ["a/x", "a"].map(parse_path).to_vec(),
            Some(ElapsedTime::from_seconds(NOW + 21))
        )
    );
}

#[test]
fn listing_resumes_after_any_path() {
    let state = build_state(&["p/a/b/c=1 p/a/d=1 p/a.b=1 p/a-/e=1 p/f->a q=1"]);
    let list_after = |after: &CatalogPath| {
        let mut paths = Vec::new();
        let _ = state.get_current_tree().visit_differences(
            &Tree::default(),
            &parse_path("p"),
            after,
            |path, _| {
                paths.push(path);
                ControlFlow::<()>::Continue(())
            },
        );
        paths
    };
    let paths = list_after(&CatalogPath::default());
    assert_eq!(paths.len(), 8);
    for (index, path) in paths.iter().enumerate() {
        assert_eq!(list_after(path), paths[index + 1..]);
    }
}

#[test]
fn damaged_snapshot_is_refused() {
    let mut snapshot = build_state(&["a/b=1 c->a", "a/b=2"]).encode_snapshot();
    for length in 0..snapshot.len() {
        assert!(CatalogState::read_snapshot(&snapshot[..length]).is_err());
    }
    snapshot[0] = 9;
    let error = CatalogState::read_snapshot(&snapshot[..]).err().unwrap();
    assert!(error.to_string().contains("format version 9"), "{error}");
}

fn generate_changes(random: &mut StdRng) -> Arc<[Change]> {
    let generate_path = |random: &mut StdRng, names: &[&str]| {
        Vec::from_iter((0..random.random_range(1..=3)).map(|_| *names.choose(random).unwrap()))
            .join("/")
    };
    let changes = (0..random.random_range(0..4)).map(|_| {
        let path = generate_path(random, &["a", "b", "c"]);
        match random.random_range(0..8) {
            0..=2 => format!("{path}={} ", random.random_range(0..3)),
            3..=5 => format!(
                "{path}->{} ",
                generate_path(random, &["a", "b", "c", ".", ".."])
            ),
            6 => format!("{path}/@{} ", random.random_range(0..2)),
            _ => format!("-{path} "),
        }
    });
    parse_changes(&changes.collect::<String>())
}

fn list_request_paths() -> Vec<String> {
    let mut paths = vec![String::new()];
    for index in 0..40 {
        paths.extend(["a", "b", "c"].map(|name| format!("{}/{name}", paths[index])));
    }
    paths
}

/// Compares `response` with the earlier `responses` of `path`, and adds it to them.
fn check_response<'a>(
    state: &CatalogState,
    path: &'a str,
    response: Option<(String, u64)>,
    responses: &mut HashMap<&'a str, Vec<(String, u64)>>,
    seed: u64,
) {
    let Some((body, date)) = response else {
        return;
    };
    let earlier_responses = responses.entry(path).or_default();
    for (earlier_body, earlier_date) in earlier_responses.iter() {
        assert!(date >= *earlier_date, "seed {seed}, {path}");
        if *earlier_body != body {
            assert!(date > *earlier_date, "seed {seed}, {path}");
            assert!(state.has_held_other_content(path), "seed {seed}, {path}");
        }
    }
    earlier_responses.push((body, date));
    earlier_responses.dedup();
}

/// Compares every request path's responses with all that it has returned before, under arbitrary
/// clocks, and a replica that restarts from a snapshot in the middle of each publish.
#[test]
fn random_histories_keep_dates_history_and_snapshots_consistent() {
    let request_paths = list_request_paths();
    for seed in 0..150 {
        let mut random = StdRng::seed_from_u64(seed);
        let mut state = build_state(&["first=1"]);
        let mut responses: HashMap<&str, Vec<(String, u64)>> = HashMap::new();
        for _ in 0..40 {
            let generations =
                Vec::from_iter(state.iter_generations().map(|summary| summary.generation));
            let earlier = *generations.choose(&mut random).unwrap();
            let is_rollback = random.random_bool(0.2);
            let changes = if is_rollback {
                state.list_rollback_changes(earlier)
            } else {
                generate_changes(&mut random)
            };
            let Ok(id) = state.stage_at(changes, NOW + random.random_range(0..30)) else {
                continue;
            };
            let mut replica = CatalogState::read_snapshot(&state.encode_snapshot()[..]).unwrap();
            for state in [&mut state, &mut replica] {
                state.apply(state.build_commit(id)).unwrap();
                state
                    .apply(Command::ExpireGenerations {
                        oldest_retained: earlier.saturating_sub(8),
                    })
                    .unwrap();
            }
            assert_eq!(
                state.encode_snapshot(),
                replica.encode_snapshot(),
                "seed {seed}"
            );
            assert!(!is_rollback || state.list_rollback_changes(earlier).is_empty());

            let (mut retained, mut expected) = (HashSet::new(), HashSet::new());
            replica.visit_retained_blobs(&CatalogState::default(), |blob| retained.extend([blob]));
            for summary in state.iter_generations() {
                let mut blobs = Vec::new();
                state
                    .get_tree(summary.generation)
                    .unwrap()
                    .visit_added_blobs(&Tree::default(), |blob| blobs.push(blob));
                assert_eq!(summary.totals.file_count, blobs.len() as u64);
                expected.extend(blobs);
            }
            assert_eq!(retained, expected, "seed {seed}");

            for path in &request_paths {
                let response = state.get_response(path);
                assert_eq!(response, replica.get_response(path), "seed {seed}, {path}");
                check_response(&replica, path, response, &mut responses, seed);
            }
        }
    }
}
