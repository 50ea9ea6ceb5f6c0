//! Commits without changes, and the expiry of single generations.

use super::*;

fn is_conflict(outcome: Outcome) -> bool {
    matches!(outcome, Err(Rejection::Conflict { .. }))
}

#[test]
fn unchanged_commit_makes_a_generation_only_before_the_third_format() {
    for (mut state, expected) in [
        (CatalogState::default(), 2),
        (create_state_in(FormatVersion::THIRD), 1),
    ] {
        state.publish_below("a", "a/x=1 !a/pool");
        let id = state.stage_below("a", "a/x=1 -a/absent !a/pool");
        assert_eq!(state.apply(state.build_commit(id)), Ok(expected));
        assert_eq!(state.get_latest_date(), NOW);
        assert_eq!(state.publish_below("a", "a/x=1@5"), expected + 1);
        assert_eq!(
            state.reload_snapshot().apply(state.build_commit(id)),
            Ok(expected)
        );
    }
}

#[test]
fn delayed_commit_cannot_undo_an_unchanged_publish_or_a_repeated_takedown() {
    let mut state = CatalogState::new();
    state.publish_below("a", "a/x=1");
    let delayed = state.stage_below("a", "a/x=2");
    state.publish_below("a", "");
    assert!(is_conflict(state.apply(state.build_commit(delayed))));

    let stage_takedown = |state: &mut CatalogState, is_taken_down| {
        let change = Change::SetTakenDown(hash_content("1"), is_taken_down);
        let id = state.stage_scoped(None, [change].into(), NOW).unwrap();
        state.build_commit(id)
    };
    let takedown = stage_takedown(&mut state, true);
    state.apply(takedown).unwrap();
    let [delayed_lift, repeated] = [false, true].map(|value| stage_takedown(&mut state, value));
    state.apply(repeated).unwrap();
    assert!(is_conflict(state.apply(delayed_lift)));
    assert_eq!(state.get_response("a/x"), None);
}

#[test]
fn expired_generation_between_retained_ones_still_prevents_a_stale_publication() {
    let mut state = CatalogState::new();
    for (prefix, changes) in [
        ("a", "a/x=1"),
        ("b", "b/x=1"),
        ("a", "a/x=2"),
        ("b", "b/x=2"),
    ] {
        state.publish_below(prefix, changes);
    }
    (state.apply(Command::ExpireListedGenerations(vec![(3, Expiry::Whole)]))).unwrap();
    assert_eq!(
        state.begin_scoped(1, Some("a"), NOW),
        Err(Rejection::GenerationNotRetained(2))
    );
}

fn list_entries(tree: &Tree, prefix: &CatalogPath) -> Vec<(CatalogPath, Option<Entry>)> {
    let mut entries = vec![(prefix.clone(), tree.get_entry(prefix))];
    let _ = tree.visit_differences(
        &Tree::default(),
        prefix,
        &CatalogPath::default(),
        |path, entry| {
            entries.push((path, entry));
            ControlFlow::<()>::Continue(())
        },
    );
    entries
}

#[test]
fn narrowed_generations_retain_exactly_their_prefixes() {
    let mut narrowed_count = 0;
    for seed in 0..100 {
        let mut random = StdRng::seed_from_u64(seed);
        let (mut state, mut trees) = (CatalogState::new(), HashMap::new());
        for step in 0..60 {
            let prefix = *["a", "b", "a/a", "b/c/a"].choose(&mut random).unwrap();
            for changes in [
                generate_changes(&mut random),
                parse_changes(&format!("{prefix}/d={step}")),
            ] {
                if let Ok(id) = state.stage_scoped(Some(""), changes, NOW) {
                    let generation = state.apply(state.build_commit(id)).unwrap();
                    trees.insert(generation, state.get_current_tree().clone());
                }
            }
            let expiries = [Expiry::Whole, Expiry::Outside(parse_path(prefix))]
                .map(|expiry| (random.random_range(0..=state.generation()), expiry));
            let mut replica = state.reload_snapshot();
            for state in [&mut state, &mut replica] {
                (state.apply(Command::ExpireListedGenerations(expiries.to_vec()))).unwrap();
            }
            assert_eq!(
                state.encode_snapshot(),
                replica.encode_snapshot(),
                "seed {seed}"
            );

            let replica = state.reload_snapshot();
            let (mut retained, mut expected) = (HashSet::new(), HashSet::new());
            replica.visit_retained_blobs(&CatalogState::default(), |blob| retained.extend([blob]));
            for &GenerationSummary { generation, .. } in replica.iter_generations() {
                let prefix = replica.get_retained_prefix(generation).unwrap();
                let tree = replica.get_tree_for_paths(generation, std::slice::from_ref(prefix));
                let entries = list_entries(&trees[&generation], prefix);
                assert_eq!(list_entries(tree.unwrap(), prefix), entries, "seed {seed}");
                assert_eq!(replica.get_tree(generation).is_ok(), prefix.is_root());
                narrowed_count += usize::from(!prefix.is_root());
                expected.extend(
                    entries
                        .iter()
                        .filter_map(|(_, entry)| entry.as_ref()?.content.as_blob()),
                );
            }
            assert_eq!(retained, expected, "seed {seed}");
        }
    }
    assert!(narrowed_count > 1000, "{narrowed_count}");
}
