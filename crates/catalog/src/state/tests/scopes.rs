//! Publications of catalog format 2: prefixes, takedowns and abandonment.

use super::*;

impl CatalogState {
    pub(super) fn begin_scoped(
        &mut self,
        base_generation: u64,
        prefix: Option<&str>,
        time: u64,
    ) -> Result<PublicationId, Rejection> {
        let id = PublicationId {
            base_generation,
            nonce: rand::random(),
        };
        let provenance = Provenance {
            author: "admin".into(),
            prefix: prefix.map(parse_path),
            is_archive: true,
        };
        self.apply(Command::BeginScoped {
            id,
            time,
            provenance,
            quota: None,
        })?;
        Ok(id)
    }

    pub(super) fn stage_scoped(
        &mut self,
        prefix: Option<&str>,
        changes: Arc<[Change]>,
        time: u64,
    ) -> Result<PublicationId, Rejection> {
        let id = self.begin_scoped(self.generation, prefix, time)?;
        self.stage_first_batch(id, changes)
    }

    pub(super) fn stage_below(&mut self, prefix: &str, changes: &str) -> PublicationId {
        self.stage_scoped(Some(prefix), parse_changes(changes), NOW)
            .unwrap()
    }

    pub(super) fn publish_below(&mut self, prefix: &str, changes: &str) -> u64 {
        let id = self.stage_below(prefix, changes);
        self.apply(self.build_commit(id)).unwrap()
    }

    pub(super) fn set_taken_down(&mut self, content: &str, is_taken_down: bool) {
        let change = Change::SetTakenDown(hash_content(content), is_taken_down);
        let id = self.stage_scoped(None, [change].into(), NOW).unwrap();
        self.apply(self.build_commit(id)).unwrap();
    }

    fn is_retained(&self, earlier: &Self, content: &str) -> bool {
        let mut is_retained = false;
        self.visit_retained_blobs(earlier, |blob| is_retained |= blob == hash_content(content));
        is_retained
    }
}

#[test]
fn only_overlapping_publications_conflict() {
    let mut state = build_state(&["linux/debian/a=1 linux/debian/b=1"]);
    let debian = state.stage_below(
        "linux/debian",
        "linux/debian/a=2 -linux/debian/b !linux/debian/pool",
    );
    let [parent, child] = ["linux", "linux/debian/a"].map(|prefix| state.stage_below(prefix, ""));
    state.publish_below("linux/debian-cd", "linux/debian-cd/a=3 !linux/debian-cd");
    state.publish_below("bsd", "bsd/a=4");
    for _ in 0..2 {
        assert_eq!(state.apply(state.build_commit(debian)), Ok(4));
    }
    let conflict = Rejection::Conflict {
        expected: 1,
        current: 4,
    };
    for id in [parent, child] {
        assert_eq!(state.apply(state.build_commit(id)), Err(conflict.clone()));
    }
    assert_eq!(state.begin_scoped(1, Some("bsd/b"), NOW), Err(conflict));
    assert!(state.begin_scoped(1, Some("linux/fedora"), NOW).is_ok());
    for (path, content) in [
        ("linux/debian/a", "2"),
        ("linux/debian-cd/a", "3"),
        ("bsd/a", "4"),
    ] {
        assert_eq!(state.get_file(path).unwrap().blob, hash_content(content));
    }
    assert_eq!(
        (
            state.get_totals().file_count,
            state.get_immutable_prefixes().len()
        ),
        (3, 2)
    );
    assert!(state.has_held_other_content("linux/debian/a"));
}

#[test]
fn rejected_change_frees_its_publication() {
    let mut state = build_state(&["a/pool/x=1 !a/pool"]);
    for changes in ["a/new=1 b/x=1", "a/new=1 !b", "a/new=1 a/pool/x=2"] {
        assert!(
            state
                .stage_scoped(Some("a"), parse_changes(changes), NOW)
                .is_err()
        );
        assert_eq!(state.iter_publications().count(), 0, "{changes}");
    }
    let permission = Change::AllowReplacement(parse_path("a/pool/x"));
    let changes = [&[permission][..], &parse_changes("a/pool/x=2")].concat();
    let id = state.stage_scoped(Some("a"), changes.into(), NOW).unwrap();
    assert_eq!(state.apply(state.build_commit(id)), Ok(2));
    assert!(state.has_held_other_content("a/pool/x"));
}

#[test]
fn each_archive_keeps_the_reservations_of_one_abandoned_publication() {
    let mut state = CatalogState::new();
    let ids = [("a", "a/x=1"), ("a", "a/x=2"), ("b", "b/x=3")].map(|(prefix, changes)| {
        let id = state.stage_below(prefix, changes);
        state.apply(Command::Abandon { id }).unwrap();
        id
    });
    let list_reservations =
        |state: &CatalogState| ids.map(|id| state.get_reserved_blobs(id).is_some());
    assert_eq!(list_reservations(&state), [false, true, true]);
    assert!(matches!(
        state.apply(state.build_commit(ids[1])),
        Err(Rejection::Conflict { .. })
    ));
    state.publish_below("a", "a/x=2");
    assert_eq!(list_reservations(&state), [false, false, true]);
}

#[test]
fn takedown_hides_content_at_every_path_until_it_is_lifted() {
    let mut state = build_state(&["a/x=bad a/hard=bad a/y=1 a/link->x"]);
    let open = state.stage_below("b", "b/x=bad");
    let (_, listing_date) = state.get_response("a").unwrap();
    state.set_taken_down("bad", true);
    state.apply(state.build_commit(open)).unwrap();
    let id = state.stage_below("c", "c/x=bad");
    assert_eq!(state.get_reserved_blobs(id).unwrap().concat(), []);

    let hidden = CatalogState::read_snapshot(&state.encode_snapshot()[..]).unwrap();
    for path in ["a/x", "a/hard", "a/link", "b/x"] {
        assert_eq!(hidden.get_response(path), None, "{path}");
    }
    let (listing, date) = hidden.get_response("a").unwrap();
    assert!(
        listing.matches("name").count() == 1 && date > listing_date,
        "{listing}"
    );
    assert!(!hidden.is_retained(&CatalogState::default(), "bad"));

    state.set_taken_down("bad", false);
    assert!(state.get_file("a/x").is_some() && state.is_retained(&hidden, "bad"));
    assert!(matches!(
        state.apply(state.build_commit(id)),
        Err(Rejection::Conflict { .. })
    ));
}

/// B605.
#[test]
fn only_a_retry_releases_an_abandoned_publication_from_format_8() {
    for (format, changes, is_reserved) in [
        (FormatVersion::SEVENTH, "a/index=i", false),
        (FormatVersion::EIGHTH, "a/index=i", true),
        (FormatVersion::EIGHTH, "a/x=1 a/y=2 a/z=changed", false),
    ] {
        let mut state = create_state_in(format);
        let id = state.stage_below("a", "a/index=i a/x=1 a/y=2 a/z=3");
        state.apply(Command::Abandon { id }).unwrap();
        let mut state = state.reload_snapshot();
        let mut failed = state.clone();
        let other_id = failed.stage_below("a", changes);
        failed.apply(Command::Abandon { id: other_id }).unwrap();
        assert_eq!(failed.get_reserved_blobs(id).is_some(), is_reserved);
        state.publish_below("a", changes);
        assert_eq!(
            state.get_reserved_blobs(id).is_some(),
            is_reserved,
            "{format} {changes}"
        );
    }
}

/// B705.
#[test]
fn new_parent_replaces_no_immutable_path_from_format_8() {
    for former in ["pool/a=1", "pool/a->b"] {
        let mut state = build_state_in(
            FormatVersion::SEVENTH,
            &[&format!("{former} pool/d/a=1 !pool"), "-pool/a -pool/d"],
        );
        let earlier_id = state.stage_below("pool/a/v2", "pool/a/v2/x=2");
        (state.apply(Command::RaiseFormat(FormatVersion::EIGHTH))).unwrap();
        let outcome = state.stage_scoped(Some("pool/a/v2"), parse_changes("pool/a/v2/x=2"), NOW);
        assert_eq!(outcome, Err(Rejection::Immutable(parse_path("pool/a"))));
        state.publish_below("pool/d/v2", "pool/d/v2/x=2");
        // A batch that format 7 has accepted commits on every origin.
        for mut state in [state.reload_snapshot(), state] {
            state.apply(state.build_commit(earlier_id)).unwrap();
        }
    }
}
