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
    (state.apply(create_expiry("b", 2))).unwrap();
    assert!(is_conflict(
        state.begin_scoped(1, Some("b"), NOW).map(|_| 0)
    ));
    assert!(state.begin_scoped(1, Some("c"), NOW).is_ok());
    assert_eq!(
        ["b", "b/x", "", "c"].map(|prefix| state.is_unchanged_since(1, Some(&parse_path(prefix)))),
        [false, false, false, true]
    );
}
