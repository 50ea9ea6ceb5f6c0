//! Confirmations, expiry delays and lifted takedowns in catalog format 5.

use super::*;

fn create_fifth_format_state() -> CatalogState {
    let mut state = CatalogState::default();
    (state.apply(Command::RaiseFormat(FormatVersion::FIFTH))).unwrap();
    state
}

#[test]
fn confirmation_takes_a_number_and_makes_no_generation() {
    let mut state = create_fifth_format_state();
    assert_eq!(state.publish_below("a", ""), 1);
    let base = state.publish_below("a", "a/x=1");
    let id = state.stage_below("a", "a/x=1");
    assert_eq!(state.apply(state.build_commit(id)), Ok(base + 1));
    (state.apply(Command::ExpireListedGenerations(vec![(
        base,
        Expiry::Whole,
    )])))
    .unwrap();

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
    (state.apply(Command::ExpireListedGenerations(vec![(
        base,
        Expiry::Whole,
    )])))
    .unwrap();
    assert!(state.get_tree(base + 1).is_err());
    assert!(state.begin_scoped(base, Some("b"), NOW).is_ok());
}

#[test]
fn staged_expiry_delay_counts_from_the_commit() {
    let mut state = create_fifth_format_state();
    state.publish_below("", "a/b/x=1 a/y=1@1900000000 c/z=1");
    let id = state.stage_below("a", "a/b@7 a/b/x=1@5");
    for mut state in [state.reload_snapshot(), state] {
        state.apply(state.build_commit(id)).unwrap();
        let expiries = ["a", "a/b", "a/b/x", "a/y", "c/z"].map(|path| {
            let entry = state.get_current_tree().get_entry(&parse_path(path));
            entry
                .unwrap()
                .expires_at
                .map_or(0, |time| u64::from(time.get()))
        });
        assert_eq!(expiries, [0, NOW + 7, NOW + 5, 1_900_000_000, 0]);
    }
}

#[test]
fn revocation_stops_a_commit_but_does_not_hide_an_earlier_one() {
    let mut state = create_fifth_format_state();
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
    let mut state = create_fifth_format_state();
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
    let mut state = create_fifth_format_state();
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
    let mut state = create_fifth_format_state();
    let (path, earlier) = (parse_path("a/x"), state.publish_below("", "a/x=1 b/x=1"));
    let changes = [
        Change::Remove(path.clone()),
        Change::MarkPrivate(path.clone()),
    ];
    let id = state.stage_scoped(Some("a"), changes.into(), NOW).unwrap();
    let withdrawing = state.apply(state.build_commit(id)).unwrap();
    assert_eq!(state.iter_private_paths(withdrawing).count(), 0);
    for (expiry, expected) in [
        (Expiry::Outside(parse_path("a")), Some(&path)),
        (Expiry::Whole, None),
    ] {
        (state.apply(Command::ExpireListedGenerations(vec![(earlier, expiry)]))).unwrap();
        assert_eq!(
            state.reload_snapshot().iter_private_paths(earlier).next(),
            expected
        );
    }
}

#[test]
fn only_first_content_of_a_publication_of_the_fifth_format_has_the_date_zero() {
    let mut state = create_fourth_format_state();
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
    let mut state = create_fifth_format_state();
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
