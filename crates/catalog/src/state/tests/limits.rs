//! What one publisher can do to the others in catalog format 3.

use super::*;
use crate::state::history::HistoryQuery;
use crate::state::limits::{MAX_PREFIX_COUNT, MAX_REMOVED_PATHS_PER_BATCH};

/// Repeats `pattern` with each index below `count` in place of `#`.
fn repeat_change(pattern: &str, count: usize) -> String {
    String::from_iter((0..count).map(|index| pattern.replace('#', &format!("{index:06}")) + " "))
}

fn create_publisher_limits(prefix: &str) -> CommitLimits {
    CommitLimits {
        granted_prefix: Some(parse_path(prefix)),
        ..CommitLimits::default()
    }
}

#[test]
fn rejected_publications_do_not_invalidate_the_blob_count_of_another() {
    let mut state = CatalogState::new();
    let id = state.stage_below("a", "a/x=1");
    let commit = state.build_commit(id);
    assert!(
        state
            .stage_scoped(Some("b"), parse_changes("c/x=1"), NOW)
            .is_err()
    );
    assert_eq!(state.reload_snapshot().apply(commit.clone()), Ok(1));

    // Its own abort does, although delayed commands reopen it.
    state.apply(Command::Abort { id }).unwrap();
    state.apply(Command::Begin { id, time: NOW }).unwrap();
    state.stage_first_batch(id, parse_changes("a/x=1")).unwrap();
    assert_eq!(
        state.reload_snapshot().apply(commit),
        Err(Rejection::DurabilityEpochChanged)
    );
}

#[test]
fn only_one_commit_of_the_sixth_format_gets_the_last_allowed_date() {
    let mut state = create_state_in(FormatVersion::SIXTH);
    state.publish_below("a", "a/x=1");
    let limits = CommitLimits {
        max_date: NOW + 1,
        ..CommitLimits::default()
    };
    let outcomes = [("b", "b/x=1"), ("c", "c/x=1"), ("a", "a/x=1")]
        .map(|(prefix, changes)| state.stage_below(prefix, changes))
        .map(|id| state.commit_with_limits(id, &limits));
    assert_eq!(outcomes, [Ok(2), Err(Rejection::DateLimitReached), Ok(3)]);
    assert_eq!(state.get_latest_date(), NOW + 1);
}

#[test]
fn symlinks_moved_to_another_archive_take_bounded_memory_and_keep_safe_dates() {
    let mut state = CatalogState::new();
    state.publish_below(
        "big",
        &repeat_change("big/v1/#=1~100 big/v2/#=1~200", 50_000),
    );
    state.publish_below("c", "c/v1/x=1~100 c/v2/x=1~200 c/latest->v1");
    state.publish_below("c", "c/latest->v2");
    for target in ["v1", "v2"] {
        state.publish_below("a", &repeat_change(&format!("a/#->../big/{target}"), 400));
    }
    let record_count: usize = state
        .site
        .symlink_dates
        .iter()
        .map(|(_, dates)| dates.len())
        .sum();
    assert!((50_000..=300_000).contains(&record_count), "{record_count}");
    let get_date = |state: &CatalogState, path| state.get_file(path).unwrap().last_modified;
    assert_eq!(
        ["c/latest/x", "a/000000/000007", "a/000399/000007"].map(|path| get_date(&state, path)),
        [100, 100, state.get_latest_date()]
    );
    state.publish_below("big", "big/v2/000007=2~300");
    assert_eq!(get_date(&state, "a/000399/000007"), state.get_latest_date());
}

#[test]
fn each_publisher_has_a_bounded_number_of_tracked_symlinks_with_short_resolutions() {
    let mut state = CatalogState::new();
    let detour = "d/../".repeat(40);
    for (prefix, pattern, count, expected_count) in [
        ("a/1", "a/1/#->x", 6000, 6000),
        ("a/2", "a/2/#->x", 6000, MAX_PREFIX_COUNT),
        ("b", "b/#->x", 1, MAX_PREFIX_COUNT + 1),
        (
            "c",
            &*format!("c/d/ c/#->{detour}x"),
            1,
            MAX_PREFIX_COUNT + 1,
        ),
    ] {
        for version in 0..2 {
            let id = state.stage_below(
                prefix,
                &repeat_change(&format!("{pattern}{version}"), count),
            );
            (state.commit_with_limits(id, &create_publisher_limits(&prefix[..1]))).unwrap();
        }
        assert_eq!(state.site.symlink_dates.len(), expected_count, "{prefix}");
    }
}

#[test]
fn each_publisher_has_a_bounded_number_of_immutable_prefixes() {
    let mut state = CatalogState::new();
    for (prefix, count, is_accepted) in [
        ("a/0", MAX_PREFIX_COUNT + 1, false),
        ("a/1", MAX_PREFIX_COUNT, true),
        ("a/2", 1, false),
        ("b/1", 1, true),
    ] {
        let changes = parse_changes(&repeat_change(&format!("!{prefix}/#"), count));
        let outcome = (state.stage_scoped(Some(prefix), changes, NOW))
            .and_then(|id| state.commit_with_limits(id, &create_publisher_limits(&prefix[..1])));
        assert_eq!(outcome.is_ok(), is_accepted, "{prefix}: {outcome:?}");
    }
}

#[test]
fn prefix_lookups_match_a_linear_search() {
    let paths = ["", "a", "a-b", "a.b/c", "a/a", "a/b", "a/b/c", "a0", "b"].map(parse_path);
    for selection in 0..1 << paths.len() {
        let mut set = prefix_set::PrefixSet::default();
        for (index, path) in paths.iter().enumerate() {
            set.set_membership(path, selection >> index & 1 == 1);
        }
        for path in &paths {
            let members = || set.as_set().iter();
            assert!(
                set.iter_within(path)
                    .eq(members().filter(|member| path.contains(member)))
            );
            assert_eq!(
                set.find_containing(path.as_bytes()).is_some(),
                members().any(|member| member.contains(path))
            );
            assert_eq!(
                set.find_overlapping(path).is_some(),
                members().any(|member| member.overlaps(path))
            );
        }
    }
}

#[test]
fn one_batch_cannot_remove_a_huge_directory_or_rewrite_a_path() {
    let mut state = CatalogState::new();
    state.publish_below(
        "a",
        &repeat_change("a/pool/#=1", MAX_REMOVED_PATHS_PER_BATCH),
    );
    for (changes, expected) in [
        ("-a/pool", "remove the paths below it first"),
        ("a/pool=1", "remove the paths below it first"),
        ("a/x=1 a/x=2", "the same publication"),
        ("a/d/x=1 -a/d", "the same publication"),
    ] {
        let rejection = state
            .stage_scoped(Some("a"), parse_changes(changes), NOW)
            .unwrap_err();
        assert!(rejection.to_string().contains(expected), "{rejection}");
    }
}

#[test]
fn history_search_counts_the_bytes_of_targets_with_few_components() {
    let mut state = CatalogState::new();
    for index in 0..300 {
        state.publish_below("", &format!("link->{}{index}", "./".repeat(2000)));
    }
    let query = HistoryQuery {
        counts_bytes: false,
        ..HistoryQuery::ANY_CONTENT
    };
    let result = state.site.search_history(b"link/x", query);
    assert_eq!(
        (result.may_match, result.step_count, result.unfinished_count),
        (false, 602, 0)
    );
    assert!(state.has_held_content("link/x"));
}
