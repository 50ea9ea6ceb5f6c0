//! Generation numbers and the identity of a history .

use super::*;

fn publish_and_expire(state: &mut CatalogState, changes: &str) -> u64 {
    let oldest_retained = state.publish_below("", changes);
    (state.apply(Command::ExpireGenerations { oldest_retained })).unwrap()
}

#[test]
fn unchanged_commit_makes_an_older_comparison_conflict() {
    let mut state = create_state_in(FormatVersion::FOURTH);
    let base = state.publish_below("a", "a/x=1");
    let response = state.get_response("a");
    assert_eq!(state.publish_below("a", "a/x=1"), base + 1);
    assert_eq!(state.iter_generations().last().unwrap().change_count, 0);
    assert_eq!(state.get_response("a"), response);
    assert!(state.begin_scoped(base, Some("a"), NOW).is_err());
    assert!(state.begin_scoped(base, Some("b"), NOW).is_ok());
}

#[test]
fn generation_numbers_of_a_lost_history_are_skipped() {
    // A second bootstrap records the loss before the format is raised.
    for backup in [CatalogState::default(), CatalogState::new()] {
        let mut lost_generation = 1_000_000;
        for time in [NOW, NOW + 1] {
            let mut state = backup.clone();
            state.apply(Command::RecordHistoryLoss { time }).unwrap();
            (state.apply(Command::RaiseFormat(FormatVersion::FOURTH))).unwrap();
            let generation = state.publish_below("", "x=1");
            assert!(generation > lost_generation);
            assert_eq!(
                state.reload_snapshot().publish_below("", "x=2"),
                generation + 1
            );
            lost_generation = generation + 999;
        }
    }
}

#[test]
fn only_a_continued_history_is_a_descendant_also_after_expiry() {
    for empty in [create_state_in(FormatVersion::THIRD), CatalogState::new()] {
        let mut state = empty.clone();
        publish_and_expire(&mut state, "index=1 pool/a=1 pool/b=1 link->pool");
        let older_backup = state.clone();
        publish_and_expire(&mut state, "index=2");
        let backup = state.reload_snapshot();
        let (mut restored, mut other_site) = (older_backup.clone(), empty);
        (restored.apply(Command::RecordHistoryLoss { time: NOW })).unwrap();
        for changes in ["index=3", "index=4 -link -pool/a", "index=5"] {
            let results = [&mut state, &mut restored, &mut other_site].map(|site| {
                (site.apply(Command::RaiseFormat(FormatVersion::FOURTH))).unwrap();
                publish_and_expire(site, changes);
                [&older_backup, &backup].map(|saved| site.reload_snapshot().is_descendant_of(saved))
            });
            assert_eq!(
                results,
                [[true, true], [true, false], [false, false]],
                "{changes}"
            );
        }
    }
}
