//! Archives, and the trees that their versions compose.

use rand::rngs::Xoshiro256PlusPlus;

use super::{snapshots::generate_command, *};

pub(super) fn list_entries(tree: &Tree) -> Vec<(CatalogPath, Option<Entry>)> {
    let (root, mut entries) = (CatalogPath::default(), Vec::new());
    let _ = tree.visit_differences(&Tree::default(), &root, &root, |path, entry| {
        entries.push((path, entry));
        ControlFlow::<()>::Continue(())
    });
    entries
}

/// Returns each archive with the generations that it lists.
fn describe_archives(state: &CatalogState) -> String {
    let archives = state.summarize_archives().into_iter();
    Vec::from_iter(archives.map(|own| format!("{}{:?}", own.prefix, own.generations))).join(" ")
}

fn commit_change(state: &mut CatalogState, change: Change) -> Outcome {
    let id = state.stage_scoped(Some(""), [change].into(), NOW)?;
    state.apply(state.build_commit(id))
}

#[test]
fn commit_starts_a_version_of_only_the_archives_that_it_changes() {
    let mut state = CatalogState::new();
    state.publish_below("p/a", "p/a/x=1");
    state.publish_below("p/a/s", "p/a/s/x=1");
    state.publish_below("", "p/a/s/x=2");
    assert_eq!(describe_archives(&state), "/[] /p/a[1] /p/a/s[2, 3]");
    state.publish_below("", "index=1 p/a/x=2 p/b/x=1");
    assert_eq!(describe_archives(&state), "/[4] /p/a[1, 4] /p/a/s[2, 3]");
    for (path, expected) in [
        ("/p/a/s/x", "p/a/s"),
        ("p/a/sx", "p/a"),
        ("/p/a/", "p/a"),
        ("p", ""),
    ] {
        assert_eq!(*state.find_archive(path.as_bytes()), parse_path(expected));
    }

    commit_change(&mut state, Change::SetArchive(parse_path("p/b"), true)).unwrap();
    commit_change(&mut state, Change::SetArchive(parse_path("p/a/s"), false)).unwrap();
    assert_eq!(describe_archives(&state), "/[4, 5] /p/a[1, 4, 6] /p/b[5]");
    for (path, is_archive) in [("", false), ("index", true), ("absent", true)] {
        assert!(
            commit_change(&mut state, Change::SetArchive(parse_path(path), is_archive)).is_err()
        );
    }

    // An archive ends with its directory, and returns with it.
    state.publish_below("", "-p/b");
    assert_eq!(describe_archives(&state), "/[4, 5] /p/a[1, 4, 6]");
    state.publish_below("", "p/b/x=1");
    assert_eq!(
        describe_archives(&state),
        "/[4, 5] /p/a[1, 4, 6] /p/b[5, 7, 8]"
    );
}

#[test]
fn confirmation_conflicts_only_with_changes_of_the_paths_that_it_marks() {
    for (changes, is_conflict) in [
        ("other=2 d/other=2 new=1", false),
        ("own=2", true),
        ("-d", true),
        ("d/own=2", true),
    ] {
        let mut state = build_state(&["own=1 other=1 d/own=1 d/other=1"]);
        let slow = state.stage_below("", changes);
        let marks = ["own", "d/own"].map(|path| Change::MarkCompared(parse_path(path)));
        let id = state.stage_scoped(Some(""), marks.into(), NOW).unwrap();
        state.apply(state.build_commit(id)).unwrap();
        let outcome = state.reload_snapshot().apply(state.build_commit(slow));
        assert_eq!(outcome.is_err(), is_conflict, "{changes}");
    }
}

/// Checks each read that succeeds against the tree that the number had, and that its blobs are
/// retained. Returns the number of generations of which only a part is readable.
fn check_generations(state: &CatalogState, trees: &HashMap<u64, Tree>, seed: u64) -> usize {
    let mut retained = HashSet::<BlobRef>::from_iter(state.get_takedowns().iter().copied());
    state.visit_retained_blobs(&CatalogState::default(), |blob| retained.extend([blob]));
    let partial = state.list_partial_generations();
    let listed = HashSet::<u64>::from_iter(state.iter_generations().map(|own| own.generation));
    for (&generation, expected) in trees {
        let expected = list_entries(expected);
        match state.get_tree(generation) {
            Ok(tree) => assert_eq!(list_entries(&tree), expected, "seed {seed}, {generation}"),
            Err(_) => assert!(
                partial.contains_key(&generation)
                    || !listed.contains(&generation)
                    || state
                        .get_provenance(generation)
                        .is_some_and(|own| own.prefix.is_none()),
                "seed {seed}, {generation}"
            ),
        }
        for (path, entry) in expected {
            let paths = std::slice::from_ref(&path);
            if let Ok(tree) = state.get_tree_for_paths(generation, paths, ReadDepth::NestedArchives)
            {
                assert_eq!(
                    tree.get_entry(&path),
                    entry,
                    "seed {seed}, {generation}, {path}"
                );
                let blob = entry.and_then(|entry| entry.content.as_blob().copied());
                assert!(
                    blob.is_none_or(|blob| retained.contains(&blob)),
                    "seed {seed}"
                );
            }
        }
    }
    partial.len()
}

pub(crate) fn apply_random_step(random: &mut Xoshiro256PlusPlus, state: &mut CatalogState) {
    let archives = Vec::from_iter(state.iter_histories().map(|(archive, _)| archive.clone()));
    let command = match archives.choose(random) {
        Some(archive) if random.random_bool(0.03) => {
            let last_generation = state.generation().saturating_sub(random.random_range(0..6));
            let first_generation = last_generation.saturating_sub(random.random_range(0..12));
            state.create_expiry_command(vec![HistoryExpiry {
                archive: archive.clone(),
                generations: Vec::from_iter(first_generation..=last_generation),
            }])
        }
        _ => Some(generate_command(random, state, FormatVersion::LATEST)),
    };
    let _ = command.map(|command| state.apply(command));
}

/// The format rises at random, so this covers the view of each earlier format and its migration.
#[test]
fn random_histories_compose_the_trees_that_were_committed() {
    let mut partial_count = 0;
    for seed in 0..400 {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
        let (mut state, mut trees) = (create_state_in(FormatVersion(6 + seed % 2)), HashMap::new());
        for step in 0..250 {
            let earlier = state.clone();
            apply_random_step(&mut random, &mut state);
            trees.insert(state.generation(), state.get_current_tree().clone());
            if step % 25 == 24 {
                partial_count += check_generations(&state.reload_snapshot(), &trees, seed);
            }
            let (mut known, empty) = (HashSet::new(), CatalogState::default());
            earlier.visit_retained_blobs(&empty, |blob| known.extend([blob]));
            state.visit_retained_blobs(&earlier, |blob| known.extend([blob]));
            state
                .visit_retained_blobs(&empty, |blob| assert!(known.contains(&blob), "seed {seed}"));
        }
    }
    assert!(partial_count > 500, "{partial_count}");
}

#[test]
fn archive_prefix_has_a_limited_depth() {
    let mut state = CatalogState::new();
    let [allowed, refused] = [16, 17].map(|depth| vec!["d"; depth].join("/"));
    state.publish_below(&refused, &format!("{refused}/x=1"));
    assert_eq!(describe_archives(&state), "/[1]");
    let outcome = commit_change(&mut state, Change::SetArchive(parse_path(&refused), true));
    assert!(matches!(outcome, Err(Rejection::Refused(cause)) if cause.contains("16 components")));
    commit_change(&mut state, Change::SetArchive(parse_path(&allowed), true)).unwrap();
    assert_eq!(
        *state.find_archive(refused.as_bytes()),
        parse_path(&allowed)
    );
}

/// The view's durations end by wall clocks, so an earlier time would shorten `minimum_retention`.
#[test]
fn view_of_the_sixth_format_keeps_commit_times_that_a_slow_publisher_precedes() {
    let mut state = create_state_in(FormatVersion::SIXTH);
    let changes = [Change::Put(parse_path("a"), Content::Directory.into())];
    let id = state
        .stage_scoped(Some(""), changes.into(), NOW - 5000)
        .unwrap();
    let generation = state.apply(state.build_commit(id)).unwrap();
    assert_eq!(state.get_latest_date(), NOW - 5000);
    let expected = ElapsedTime::from_seconds(NOW);
    assert_eq!(state.get_commit_time(generation), Some(expected));
}

/// B130: the view converts its history after each commit, and examines only these archives.
#[test]
fn commit_in_one_of_many_archives_lists_only_that_one_as_changed() {
    let mut state = CatalogState::new();
    for index in 0..100 {
        state.publish_below(&format!("p/{index}"), &format!("p/{index}/x=1"));
    }
    for (archive, changes) in [("p/7", "p/7/x=2"), ("p/new", "p/new/x=1"), ("", "p/x=1")] {
        let old = state.get_current_tree().clone();
        state.publish_below(archive, changes);
        let changed = state.archives.list_changed(&old, state.get_current_tree());
        assert_eq!(Vec::from_iter(changed), [parse_path(archive)]);
    }
}
