//! Confirmations, expiry delays and lifted takedowns .

use super::*;

#[test]
fn confirmation_takes_a_number_and_makes_no_generation() {
    let mut state = CatalogState::new();
    assert_eq!(state.publish_below("a", ""), 1);
    let base = state.publish_below("a", "a/x=1");
    let id = state.stage_below("a", "a/x=1");
    assert_eq!(state.apply(state.build_commit(id)), Ok(base + 1));
    (state.apply(create_expiry("a", base))).unwrap();

    let mut state = state.reload_snapshot();
    assert_eq!(state.apply(state.build_commit(id)), Ok(base + 1));
    assert_eq!(state.iter_generations().count(), 1);
    assert!(state.begin_scoped(base, Some("a"), NOW).is_err());
    assert!(state.begin_scoped(base, Some("b"), NOW).is_ok());
    assert_eq!(state.publish_below("a", "a/x=2"), base + 2);
    let entry = state
        .get_tree(base + 1)
        .unwrap()
        .get_entry(&parse_path("a/x"));
    assert_eq!(entry, Some(Content::File(hash_content("1")).into()));

    // The expiry of the confirmed generation hides nothing that happened after it.
    (state.apply(create_expiry("a", base))).unwrap();
    assert!(state.get_tree(base + 1).is_err());
    assert!(state.begin_scoped(base, Some("b"), NOW).is_ok());
}

#[test]
fn staged_expiry_delay_counts_from_the_commit() {
    let mut state = CatalogState::new();
    state.publish_below("", "a/b/x=1 a/y=1@1900000000 c/z=1");
    let id = state.stage_below("a", "a/b@7 a/b/x=1@5");
    for mut state in [state.reload_snapshot(), state] {
        state.apply(state.build_commit(id)).unwrap();
        let expiries = ["a", "a/b", "a/b/x", "a/y", "c/z"].map(|path| {
            let entry = state.get_current_tree().get_entry(&parse_path(path));
            (entry.unwrap().expiry).map_or(0, |expiry| NonZeroU32::from(expiry).get().into())
        });
        assert_eq!(expiries, [0, NOW + 8, NOW + 6, 1_900_000_000, 0]);
    }
}

#[test]
fn revocation_stops_a_commit_but_does_not_hide_an_earlier_one() {
    let mut state = CatalogState::new();
    let [first, second] = ["a", "b"].map(|prefix| {
        let request = CommitRequest {
            id: state.stage_below(prefix, &format!("{prefix}/x=1")),
            batch_count: 1,
            durability_epoch: 0,
            time: NOW,
            description: String::new(),
            limits: CommitLimits::default(),
        };
        Command::Extension(ExtensionCommand::Authorized {
            revocation_key: "admin/job".into(),
            command: Command::CommitWithLimits(request).into(),
        })
    });
    assert_eq!(state.apply(first.clone()), Ok(1));
    (state.apply(Command::Revoke {
        edge: "admin/job".into(),
    }))
    .unwrap();
    assert_eq!(state.apply(first), Ok(1));
    assert_eq!(
        state.apply(second),
        Err(Rejection::Refused("admin/job is revoked".into()))
    );
    assert_eq!(state.get_response("b/x"), None);
}

#[test]
fn blob_counts_as_lifted_until_it_is_stored_after_its_last_lift() {
    let mut state = CatalogState::new();
    state.publish_below("a", "a/x=1");
    let create_record = |state: &CatalogState| {
        Command::Extension(ExtensionCommand::RecordStoredBlobs {
            blobs: vec![hash_content("1")],
            takedown_version: state.get_takedown_version(),
        })
    };
    for _ in 0..2 {
        let delayed_record = create_record(&state);
        state.set_taken_down("1", true);
        assert!(state.get_lifted_blobs().is_empty());
        state.set_taken_down("1", false);
        state.apply(delayed_record).unwrap();
        assert_eq!(
            *state.reload_snapshot().get_lifted_blobs(),
            [hash_content("1")].into()
        );
    }
    state.apply(create_record(&state)).unwrap();
    assert!(state.get_lifted_blobs().is_empty());
}

#[test]
fn author_is_charged_once_for_each_former_path_and_symlink() {
    let mut state = CatalogState::new();
    for (changes, path_count, symlink_size) in [
        ("a/x=1 a/l->b", 0, 0),
        ("a/x=2 a/l->cc", 1, 68),
        ("a/x=3 a/l->b", 1, 69),
        ("a/l->cc", 1, 68),
        ("-a", 2, 137),
        ("a/y=1 a/m->b", 2, 137),
        ("a/y=1@5 a/m->b@5", 3, 205),
        ("-a/y -a/m", 3, 205),
    ] {
        let generation = state.publish_below("a", changes);
        let author = &state.get_provenance(generation).unwrap().author;
        let expected = HistoryUsage {
            path_count,
            symlink_size,
        };
        assert_eq!(
            state.reload_snapshot().get_history_usage(author),
            expected,
            "{changes}"
        );
    }
}

#[test]
fn private_path_is_recorded_while_an_earlier_generation_is_retained_for_it() {
    let mut state = CatalogState::new();
    let (path, earlier) = (parse_path("a/x"), state.publish_below("", "a/x=1 b/x=1"));
    let changes = [
        Change::Remove(path.clone()),
        Change::MarkPrivate(path.clone()),
    ];
    let id = state.stage_scoped(Some("a"), changes.into(), NOW).unwrap();
    let withdrawing = state.apply(state.build_commit(id)).unwrap();
    assert_eq!(state.iter_private_paths(withdrawing).count(), 0);
    for (expiry, expected) in [
        (create_expiry("b", earlier), Some(&path)),
        (create_expiry("", earlier), None),
    ] {
        (state.apply(expiry)).unwrap();
        assert_eq!(
            state.reload_snapshot().iter_private_paths(earlier).next(),
            expected
        );
    }
}

#[test]
fn only_first_content_of_a_publication_of_the_fifth_format_has_the_date_zero() {
    let mut state = create_state_in(FormatVersion::FOURTH);
    let earlier = state.stage_below("a", "a/x=1~0");
    (state.apply(Command::RaiseFormat(FormatVersion::FIFTH))).unwrap();
    let later = state.stage_below("b", "b/x=1~0 b/y=1~0");
    for mut state in [state.reload_snapshot(), state] {
        for id in [earlier, later] {
            state.apply(state.build_commit(id)).unwrap();
        }
        state.publish_below("b", "b/y=2~0");
        let state = state.reload_snapshot();
        let dates = ["a/x", "b/x", "b/y"].map(|path| state.get_file(path).unwrap().last_modified);
        assert_eq!(dates, [NOW, 0, NOW]);
    }
}

#[test]
fn skipped_numbers_do_not_count_as_expired_generations() {
    let mut state = CatalogState::new();
    let base = state.publish_below("a", "a/x=1");
    for (time, changes) in [(NOW, "a/x=2"), (NOW + 10, "a/x=3")] {
        state.apply(Command::RecordHistoryLoss { time }).unwrap();
        state.publish_below("a", changes);
        state = state.reload_snapshot();
        assert!(state.begin_scoped(base, Some("b"), NOW).is_ok());
        assert!(state.begin_scoped(base, Some("a"), NOW).is_err());
        assert!(state.begin_scoped(base + 1, Some("b"), NOW).is_err());
    }
}

fn confirm_without(state: &mut CatalogState, prefix: &str, uncompared_path: &str) {
    let changes = [Change::MarkUncompared(parse_path(uncompared_path))].into();
    let id = state.stage_scoped(Some(prefix), changes, NOW).unwrap();
    state.apply(state.build_commit(id)).unwrap();
}

#[test]
fn confirmation_conflicts_only_with_changes_of_paths_that_it_has_compared() {
    for (prefix, changes, is_conflict) in [
        ("a/b/c", "a/b/c/x=2", false),
        ("a/b/c/d", "a/b/c/d/x=2", false),
        ("a", "-a/b/c", false),
        ("", "x=2 a/b/c/x=2", false),
        ("", "a/x=2", true),
        ("", "-a", true),
        ("a", "a/x=1@2000000000", true),
        ("a", "!a/b", true),
        ("a", "!a/b/c/d", false),
        ("a/b", "a/b/x=2", true),
        ("a/b", "a/b=2", true),
        ("a/x", "a/x=2", true),
    ] {
        for is_open in [false, true] {
            let mut state = CatalogState::new();
            let base = state.publish_below("", "a/x=1 a/b/c/x=1");
            let stage_changes = |state: &mut CatalogState| {
                let id = state.begin_scoped(base, Some(prefix), NOW)?;
                state.stage_first_batch(id, parse_changes(changes))
            };
            let staged = is_open.then(|| stage_changes(&mut state));
            confirm_without(&mut state, "a", "a/b/c");
            let mut state = state.reload_snapshot();
            let staged = staged.unwrap_or_else(|| stage_changes(&mut state));
            let outcome = staged.and_then(|id| state.apply(state.build_commit(id)));
            assert_eq!(outcome.is_err(), is_conflict, "{changes} at /{prefix}");
        }
    }
}

#[test]
fn oldest_confirmation_is_discarded_with_the_drafts_that_depend_on_it() {
    let mut state = CatalogState::new();
    let base = state.publish_below("", "a/x=1 b/x=1");
    let ids =
        [("", "a/x=2"), ("c", "c/x=2")].map(|(prefix, changes)| state.stage_below(prefix, changes));
    confirm_without(&mut state, "a", "a/y");
    (0..20_000).for_each(|index| {
        confirm_without(&mut state, &format!("b/{index}"), &format!("b/{index}/y"))
    });
    assert_eq!(state.iter_commits_after(base).count(), 16_384);
    assert_eq!(
        ids.map(|id| state.apply(state.build_commit(id)).is_ok()),
        [false, true]
    );
}

#[test]
fn reverted_disk_is_no_descendant_after_confirmations_or_expiry() {
    for changes in [["x=1"; 3], ["x=2", "x=3", "x=4"]] {
        let mut state = CatalogState::new();
        state.publish_below("", "x=1");
        let reverted = state.clone();
        state.publish_below("", "y=1");
        let backup = state.clone();
        for (mut site, expected) in [(state, true), (reverted, false)] {
            for change in changes {
                let oldest_retained = site.publish_below("", change);
                site.apply(Command::ExpireGenerations { oldest_retained })
                    .unwrap();
                assert_eq!(site.is_descendant_of(&backup), expected, "{change}");
            }
        }
    }
}

#[test]
fn only_the_dates_of_a_burst_may_be_far_ahead_of_their_commits() {
    let mut state = CatalogState::new();
    for index in 0..20 {
        state.publish_below("", &format!("x={index}"));
    }
    let state = state.reload_snapshot();
    let leads = [NOW, NOW + 10, NOW + 11].map(|date| date - state.get_earliest_commit_time(date));
    assert_eq!(leads, [10, 10, MAX_DATE_LEAD]);
}
