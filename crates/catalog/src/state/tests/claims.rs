//! Claims, and commits that follow their own `Abort`.

use std::time::{Duration, Instant};

use super::*;

impl CatalogState {
    fn renew_claim_of(&mut self, nonce: u128, path: &str) -> Outcome {
        let command = ClaimCommand::Renew {
            id: PublicationId {
                base_generation: 0,
                nonce,
            },
            author: "claimant".into(),
            paths: SubtreeSet::from(parse_path(path)).into(),
        };
        self.apply(command.into())
    }

    /// Returns the command that opens a publication of `changes`, which has compared only `compared`.
    fn build_begin(
        &self,
        nonce: u128,
        changes: &str,
        compared: &str,
        is_archive: bool,
    ) -> (PublicationId, Command) {
        let id = PublicationId {
            base_generation: self.generation,
            nonce,
        };
        let begin = Command::BeginScoped {
            id,
            time: NOW,
            provenance: Provenance {
                is_archive,
                ..Provenance::for_whole_site()
            },
            quota: None,
        };
        let mark = Change::MarkCompared(parse_path(compared));
        let stage = Command::Stage {
            id,
            batch_index: 0,
            changes: [&parse_changes(changes)[..], &[mark]].concat().into(),
        };
        let command = ExtensionCommand::BeginStaged([begin, stage].into());
        (id, Command::Extension(command))
    }

    fn can_commit(&mut self, nonce: u128, changes: &str, compared: &str, is_archive: bool) -> bool {
        let (id, begin) = self.build_begin(nonce, changes, compared, is_archive);
        self.apply(begin).unwrap();
        self.apply(self.build_commit(id)).is_ok()
    }

    fn advance_by(&mut self, duration: Duration) {
        let (mut stopwatch, start) = (Stopwatch::default(), Instant::now());
        stopwatch.read_time(self, start);
        let reading = stopwatch.read_time(self, start + duration).unwrap();
        self.apply(Command::AdvanceTime(reading)).unwrap();
    }
}

#[test]
fn claim_blocks_only_the_publishes_that_change_or_compare_its_paths() {
    for (changes, compared, is_archive, expected) in [
        ("d/a=2", "d/a", true, false),
        ("", "d/a", true, false),
        ("e/a=2", "", true, false),
        ("e/a=2", "e/a", true, true),
        ("-d/a", "d/a", false, true),
    ] {
        let mut state = build_state(&["d/a=1 e/a=1"]);
        assert_eq!(state.renew_claim_of(1, "d"), Ok(1));
        let mut state = state.reload_snapshot();
        assert_eq!(
            state.can_commit(2, changes, compared, is_archive),
            expected,
            "{changes:?}, compared {compared:?}"
        );
    }
}

#[test]
fn overlapping_claims_are_granted_in_order_and_end_with_their_commits() {
    let mut state = build_state(&["d/a=1 d/b=1 e/a=1"]);
    assert_eq!(state.renew_claim_of(1, "d/a"), Ok(1));
    assert!(state.renew_claim_of(2, "d").is_err());
    // It must not overtake the wider claim, which could otherwise starve.
    assert!(state.renew_claim_of(3, "d/b").is_err());
    assert_eq!(state.renew_claim_of(4, "e"), Ok(1));
    assert!(state.can_commit(1, "d/a=2", "d/a", true));
    state.renew_claim_of(1, "d/a").unwrap();
    assert!(!state.has_claim(1));
    assert_eq!(state.renew_claim_of(2, "d"), Ok(2));
    assert!(state.is_claim_queued(3));
    state.apply(ClaimCommand::Release(2).into()).unwrap();
    assert_eq!(state.renew_claim_of(3, "d/b"), Ok(2));
}

#[test]
fn claim_ends_without_renewals_and_blocks_nothing_after_its_longest_duration() {
    let mut state = build_state(&["d/a=1"]);
    state.renew_claim_of(1, "d").unwrap();
    state.advance_by(Duration::from_secs(14));
    assert!(state.has_claim(1));
    state.advance_by(Duration::from_secs(3));
    assert!(!state.has_claims());

    state.renew_claim_of(2, "d").unwrap();
    for seconds in (10..1000).step_by(10) {
        state.advance_by(Duration::from_secs(10));
        state.renew_claim_of(2, "d").unwrap();
        // A renewal lasts 15 s, so the one at 580 s is the last that ends within 10 minutes.
        let is_blocked = !state.clone().can_commit(3, "d/a=2", "d/a", true);
        assert_eq!(is_blocked, seconds <= 580, "after {seconds} s");
        assert_eq!(state.has_claimed_paths(2), is_blocked, "after {seconds} s");
    }
}

#[test]
fn abort_prevents_a_later_begin_and_commit_even_after_its_eviction() {
    for other_abort_count in [0, 2000] {
        let mut state = build_state(&["d/a=1"]);
        let (id, begin) = state.build_begin(1, "d/a=2", "d/a", true);
        for nonce in 1..=1 + other_abort_count {
            let id = PublicationId { nonce, ..id };
            state.apply(Command::Abort { id }).unwrap();
        }
        let mut state = state.reload_snapshot();
        let rejection = Err(Rejection::UnknownPublication);
        assert_eq!(state.apply(begin.clone().require_unaborted(id)), rejection);
        // A delayed request of the separate ones may reopen it.
        state.apply(begin).unwrap();
        let commit = state.build_commit(id).require_unaborted(id);
        assert_eq!(state.apply(commit), rejection);
    }
}

#[test]
fn commit_that_requires_no_abort_is_prepared_and_repeatable_like_any_other() {
    let mut state = build_state(&["d/a=1"]);
    let (id, begin) = state.build_begin(1, "d/a=2", "d/a", true);
    state.apply(begin.require_unaborted(id)).unwrap();
    let commit = state.build_commit(id).require_unaborted(id);
    assert!(commit.needs_prepare());
    assert_eq!(
        state.list_changed_paths(&commit),
        Some(parse_path("d/a").into())
    );
    assert_eq!(state.apply(commit.clone()), Ok(2));
    state.apply(Command::Abort { id }).unwrap();
    assert_eq!(state.apply(commit), Ok(2));
}

#[test]
fn loss_of_history_ends_claims() {
    let mut state = build_state(&["d/a=1"]);
    state.renew_claim_of(1, "d").unwrap();
    (state.apply(Command::RecordHistoryLoss { time: NOW })).unwrap();
    assert!(state.can_commit(2, "d/a=2", "d/a", true));
}

/// B610.
#[test]
fn claim_leaves_its_uncompared_paths_to_others_from_format_8() {
    for format in [FormatVersion::SEVENTH, FormatVersion::EIGHTH] {
        let mut state = build_state_in(format, &["d/a=1 d/e/a=1"]);
        let (id, _) = state.build_begin(1, "", "d", true);
        let changes = [
            Change::MarkUncompared(parse_path("d/e")),
            Change::Remove(parse_path("d/a")),
        ];
        let claimed = ClaimedPaths::from_changes(&parse_path("d"), changes);
        let renewal = ClaimCommand::create_renewal(id, "outer".into(), claimed, format);
        state.apply(renewal.into()).unwrap();
        let mut state = state.reload_snapshot();
        let is_exempt = format == FormatVersion::EIGHTH;
        assert_eq!(state.get_format_version(), format);
        assert!(!state.clone().can_commit(2, "d/new=2", "d/new", true));
        assert!(!state.clone().can_commit(2, "d/e/a=2", "d", true));
        assert_eq!(
            state.clone().can_commit(2, "d/e/a=2", "d/e", true),
            is_exempt
        );
        assert_eq!(state.renew_claim_of(3, "d/e").is_ok(), is_exempt);
    }
}

/// X610.
#[test]
fn queued_claims_of_one_author_end_together_from_format_8() {
    for (format, expected) in [
        (FormatVersion::SEVENTH, true),
        (FormatVersion::EIGHTH, false),
    ] {
        let mut state = build_state_in(format, &["d/a=1"]);
        for _ in 0..61 {
            (1..=3).for_each(|nonce| drop(state.renew_claim_of(nonce, "d")));
            state.advance_by(Duration::from_secs(10));
            state = state.reload_snapshot();
        }
        assert_eq!(!state.can_commit(4, "d/a=2", "d/a", true), expected);
    }
}
