//! Concurrent commits at one prefix.

use super::{archives::list_entries, *};

impl CatalogState {
    /// Stages `changes` at the root, with marks for the `compared` paths, and for the uncompared after `!`.
    fn stage_marked(&mut self, changes: &str, compared: &str) -> Result<PublicationId, Rejection> {
        let marks = compared
            .split_whitespace()
            .map(|path| match path.strip_prefix('!') {
                Some(path) => Change::MarkUncompared(parse_path(path)),
                None => Change::MarkCompared(parse_path(path)),
            });
        let changes = parse_changes(changes)
            .iter()
            .cloned()
            .chain(marks)
            .collect();
        self.stage_scoped(Some(""), changes, NOW)
    }
}

#[test]
fn commands_conflict_only_if_one_changes_what_the_other_has_compared() {
    for (first, second, is_conflict) in [
        (("d/a=2", "d/a"), ("d/b=2", "d/b"), false),
        (("d/new=2", "d/new"), ("-d/b", "d/b"), false),
        (("d/a=2", "d/a"), ("d/a=3", "d/a"), true),
        // The second has confirmed the first's path, or depends on it.
        (("d/a=2", "d/a"), ("d/b=2", "d/a d/b"), true),
        // Without marks, as with --delete, the whole prefix is compared.
        (("d/new=2", "d/new"), ("-d/b", ""), true),
        (("d/new=2", "d/new"), ("-e/a", "!d"), false),
        (("e/new=2", "e/new"), ("-e/a", "!d"), true),
        // A change counts although its path is not marked.
        (("d/a=2", "d/a"), ("-d", "e/a"), true),
        (("d/a=2", "d/a"), ("-d/a", "!d"), true),
        (("d/a=2", "d/a"), ("!d", "e/a"), true),
        (("d/a=2", "d/a"), ("!e", "e/a"), false),
        (("d/a=2 !f", "d/a"), ("d/b=2 !f", "d/b"), false),
        (("n/a=1", "n/a"), ("n=1", "n"), true),
        (("", "d/a"), ("", "d/a"), false),
    ] {
        for order in [[first, second], [second, first]] {
            let mut state = build_state(&["d/a=1 d/b=1 e/a=1 !f"]);
            let mut serial = state.clone();
            let ids =
                order.map(|(changes, compared)| state.stage_marked(changes, compared).unwrap());
            state.apply(state.build_commit(ids[0])).unwrap();
            let mut state = state.reload_snapshot();
            let outcome = state.apply(state.build_commit(ids[1]));
            assert_eq!(outcome.is_err(), is_conflict, "{order:?}");
            for (changes, _) in &order[..2 - usize::from(is_conflict)] {
                serial.publish_changes(changes).unwrap();
            }
            assert_eq!(
                list_entries(state.get_current_tree()),
                list_entries(serial.get_current_tree())
            );
            assert_eq!(
                state.get_immutable_prefixes(),
                serial.get_immutable_prefixes()
            );
        }
    }
}

#[test]
fn conditional_command_conflicts_with_every_change_whose_prefix_overlaps() {
    for (other_prefix, other_text, is_conditional, is_conflict) in [
        ("", "e/a=2", true, true),
        ("", "e/a=2", false, false),
        ("", "", true, false),
        ("e", "e/a=2", true, false),
    ] {
        for reloads_snapshot in [true, false] {
            let mut state = build_state(&["d/a=1 e/a=1"]);
            let mut other_changes = parse_changes(other_text).to_vec();
            other_changes.push(Change::MarkCompared(parse_path("e/a")));
            let mut changes = parse_changes("d/a=2").to_vec();
            changes.extend(is_conditional.then(|| Change::MarkConditional(parse_path("d"))));
            let other_id = state.stage_scoped(Some(other_prefix), other_changes.into(), NOW);
            let id = (state.stage_scoped(Some("d"), changes.into(), NOW)).unwrap();
            state.apply(state.build_commit(other_id.unwrap())).unwrap();
            if reloads_snapshot {
                state = state.reload_snapshot();
            }
            let outcome = state.apply(state.build_commit(id));
            assert_eq!(
                matches!(outcome, Err(Rejection::Conflict { .. })),
                is_conflict,
                "prefix {other_prefix:?}, changes {other_text:?}, is_conditional {is_conditional}: {outcome:?}"
            );
            assert_eq!(outcome.is_ok(), !is_conflict);
        }
    }
}

/// B608 and B609.
#[test]
fn commit_that_has_compared_nothing_fails_a_condition_only_by_its_changes() {
    for (other_text, format, is_changed, is_conflict) in [
        ("-e/a", FormatVersion::SEVENTH, false, true),
        ("-e/a", FormatVersion::EIGHTH, false, false),
        ("-d/b", FormatVersion::EIGHTH, true, true),
    ] {
        for own_text in ["", "d/a=2"] {
            let mut state = build_state_in(format, &["d/a=1 d/b=1 e/a=1"]);
            let mut changes = parse_changes(own_text).to_vec();
            changes.push(Change::MarkCompared(parse_path("d/a")));
            changes.push(Change::MarkConditional(parse_path("d")));
            let id = (state.stage_scoped(Some("d"), changes.into(), NOW)).unwrap();
            let other_id = state.stage_marked(other_text, "!/").unwrap();
            state.apply(state.build_commit(other_id)).unwrap();
            let mut state = state.reload_snapshot();
            assert_eq!(
                state.is_unchanged_since(1, Some(&parse_path("d"))),
                !is_changed
            );
            assert_eq!(
                state.apply(state.build_commit(id)).is_err(),
                is_conflict,
                "{other_text} {own_text}"
            );
        }
    }
}

/// W231.
#[test]
fn hold_conflicts_only_with_holds_its_own_entry_and_later_changes() {
    let stage_hold = |state: &mut CatalogState, is_held| {
        let changes = [
            Change::SetHeld(parse_path("d"), is_held),
            Change::MarkUncompared(parse_path("d/*")),
            Change::MarkUncompared(parse_path("d")),
        ];
        state.stage_scoped(Some("d"), changes.into(), NOW).unwrap()
    };
    let commit_both = |mut state: CatalogState, [first, second]: [PublicationId; 2]| {
        state.apply(state.build_commit(first)).unwrap();
        let mut state = state.reload_snapshot();
        state.apply(state.build_commit(second)).is_ok()
    };
    for (changes, compared, is_compatible) in [
        ("d/a=2", "d/a", true),
        ("", "d/a", true),
        ("-d", "d", false),
    ] {
        let mut state = build_state(&["d/a=1"]);
        let hold = stage_hold(&mut state, true);
        let publish = state.stage_marked(changes, compared).unwrap();
        assert_eq!(commit_both(state.clone(), [publish, hold]), is_compatible);
        assert!(!commit_both(state, [hold, publish]), "{changes}");
    }
    let mut state = build_state(&["d/a=1"]);
    let [hold, release] = [true, false].map(|is_held| stage_hold(&mut state, is_held));
    assert!(!commit_both(state.clone(), [hold, release]));
    assert!(!commit_both(state, [release, hold]));
}

/// H65.
#[test]
fn slow_job_commits_beside_a_source_with_thousands_of_names() {
    let names = Vec::from_iter((0..2000).map(|index| format!("name-{index}"))).join(" ");
    let mut state = build_state(&[&(names.replace(' ', "=1 ") + "=1")]);
    let slow = state.stage_marked("own=1", "own").unwrap();
    for _ in 0..3 {
        let id = state.stage_marked("", &names).unwrap();
        state.apply(state.build_commit(id)).unwrap();
    }
    assert!(state.apply(state.build_commit(slow)).is_ok());
}

#[test]
fn commits_that_the_log_has_folded_conflict_only_at_their_prefixes() {
    let mut state = build_state(&["busy/x=0 quiet/x=0"]);
    let first = state.stage_below("busy", "busy/x=1");
    let open = state.stage_below("quiet/open", "quiet/open/x=1");
    state.apply(state.build_commit(first)).unwrap();
    for index in 0..22_000 {
        state.publish_below(&format!("other/{index}"), "");
    }
    let mut state = state.reload_snapshot();
    let unknown = Err(Rejection::GenerationNotRetained(2));
    assert_eq!(state.apply(state.build_commit(first)), unknown);
    for (prefix, is_unchanged) in [("busy/x", false), ("other/0", false), ("quiet/new", true)] {
        assert_eq!(
            state.is_unchanged_since(1, Some(&parse_path(prefix))),
            is_unchanged
        );
        assert_eq!(
            state.begin_scoped(1, Some(prefix), NOW).is_ok(),
            is_unchanged
        );
    }
    assert!(state.apply(state.build_commit(open)).is_ok());
}

fn generate_flag(random: &mut StdRng) -> Option<Change> {
    let path = parse_path(["a", "b", "a/b", "c/a"].choose(random).unwrap());
    match random.random_range(0..24) {
        0 => Some(Change::SetImmutable(path, random.random())),
        1 => Some(Change::SetHeld(path, random.random())),
        _ => None,
    }
}

/// Each commit must leave what its changes would have made of the site at that moment, with every check
/// passed. A replica that restarts at random must agree on each outcome.
#[test]
fn concurrent_commits_equal_their_serial_execution() {
    let mut concurrent_count = 0;
    for seed in 0..400 {
        let mut random = StdRng::seed_from_u64(seed);
        let (mut state, mut open) = (build_state(&["a/a/ a/b/ b/a/ b/b/ c/a/"]), Vec::new());
        let mut replica = state.clone();
        for nonce in 0..120 {
            if random.random_bool(0.1) {
                replica = replica.reload_snapshot();
            }
            let index = random.random_range(0..=open.len().min(4));
            let command = match open.get_mut(index).filter(|_| index < 4) {
                None => {
                    let base_generation = state.generation() - u64::from(random.random_bool(0.2));
                    let id = PublicationId {
                        base_generation,
                        nonce,
                    };
                    open.push((id, Vec::<Arc<[Change]>>::new()));
                    let provenance = Provenance {
                        is_archive: true,
                        ..Provenance::for_whole_site()
                    };
                    Command::BeginScoped {
                        id,
                        time: NOW,
                        provenance,
                        quota: None,
                    }
                }
                Some((id, batches)) if batches.len() < 2 => {
                    let mut changes = generate_changes(&mut random).to_vec();
                    changes.truncate(1);
                    let mark = changes.first().and_then(Change::get_path).cloned();
                    changes.extend(generate_flag(&mut random));
                    changes.push(Change::MarkCompared(mark.unwrap_or(parse_path("none"))));
                    let (batch_index, changes) = (batches.len(), Arc::<[Change]>::from(changes));
                    batches.push(changes.clone());
                    Command::Stage {
                        id: *id,
                        batch_index,
                        changes,
                    }
                }
                Some((id, _)) => Command::Commit {
                    id: *id,
                    batch_count: 2,
                    durability_epoch: state.get_durability_epoch(),
                    time: NOW,
                    description: String::new(),
                },
            };
            let (mut serial, is_commit) =
                (state.clone(), matches!(command, Command::Commit { .. }));
            let outcome = state.apply(command.clone());
            assert_eq!(replica.apply(command), outcome, "seed {seed}");
            if outcome.is_ok() && !is_commit {
                continue;
            }
            let (id, batches) = open.remove(index.min(open.len() - 1));
            if outcome.is_ok() {
                concurrent_count += usize::from(serial.generation() > id.base_generation);
                let id = serial
                    .stage_scoped(Some(""), batches.concat().into(), NOW)
                    .unwrap();
                serial.apply(serial.build_commit(id)).unwrap();
                let describe = |state: &CatalogState| {
                    let flags =
                        [state.get_immutable_prefixes(), state.get_holds()].map(Clone::clone);
                    (
                        list_entries(state.get_current_tree()),
                        state.get_totals(),
                        flags,
                    )
                };
                assert_eq!(describe(&state), describe(&serial), "seed {seed}");
            }
        }
        assert!(
            replica.encode_snapshot() == state.encode_snapshot(),
            "seed {seed}"
        );
    }
    assert!(concurrent_count > 1000, "{concurrent_count}");
}

/// The model of regional barriers assumes this.
#[test]
fn open_change_affects_every_request_whose_response_it_alters() {
    let request_paths = list_request_paths();
    let (mut altered_count, mut unaffected_count) = (0, 0);
    for seed in 0..150 {
        let mut random = StdRng::seed_from_u64(seed);
        let mut state = CatalogState::new();
        for _ in 0..30 {
            let staged = [0, 1].map(|_| {
                let (prefix, changes) = dates::generate_scoped_changes(&mut random);
                let mark = Change::MarkCompared(parse_path(&format!("{prefix}/none")));
                state.stage_scoped(Some(prefix), [&changes[..], &[mark]].concat().into(), NOW)
            });
            let commits = Vec::from_iter(staged.into_iter().flatten().map(|id| {
                let commit = state.build_commit(id);
                let paths = state.list_changed_paths(&commit).unwrap();
                let number = state.apply(OpenChangeCommand::Prepare(paths.into()).into());
                Command::from(OpenChangeCommand::Commit(number.unwrap(), commit.into()))
            }));
            let before = state.clone();
            for commit in commits {
                assert!(!state.skips(&commit));
                let _ = state.apply(commit);
            }
            assert!(state.get_open_changes().is_empty());
            for path in &request_paths {
                let describe = |state: &CatalogState| match state.resolve(path) {
                    Resolution::File(file) => Some(file.blob.hash.to_string()),
                    Resolution::Directory(_) => state.get_response(path).map(|(body, _)| body),
                    Resolution::NotFound => None,
                };
                let is_altered = describe(&before) != describe(&state);
                let is_affected = before.is_affected_by_open_change(path.as_bytes());
                assert!(is_affected || !is_altered, "seed {seed}, {path}");
                altered_count += usize::from(is_altered);
                unaffected_count += usize::from(!is_affected && describe(&before).is_some());
            }
        }
    }
    assert!(
        altered_count > 5000 && unaffected_count > 5000,
        "{altered_count} {unaffected_count}"
    );
}

#[test]
fn log_skips_a_commit_whose_open_change_lacks_its_paths() {
    let mut state = CatalogState::new();
    let id = state.stage_below("a", "a/x=1");
    for (path, is_aborted, is_skipped) in
        [("b", false, true), ("a", true, true), ("a", false, false)]
    {
        let paths = Arc::new(parse_path(path).into());
        let number = state
            .apply(OpenChangeCommand::Prepare(paths).into())
            .unwrap();
        if is_aborted {
            state
                .apply(OpenChangeCommand::Abort(vec![number]).into())
                .unwrap();
        }
        let commit = OpenChangeCommand::Commit(number, state.build_commit(id).into());
        assert_eq!(state.reload_snapshot().skips(&commit.into()), is_skipped);
    }
    let change = Change::SetTakenDown(hash_content("1"), true);
    let takedown = state.stage_scoped(None, [change].into(), NOW).unwrap();
    assert_eq!(
        state.list_changed_paths(&state.build_commit(takedown)),
        None
    );
}
