//! The state that answers requests while later commands are applied.

use super::*;

/// Applies `command` to `state`, and records the state before it.
fn record_command(
    state: &mut CatalogState,
    log: &mut Vec<(CatalogState, ResponseEffect)>,
    command: Command,
) -> Outcome {
    log.push((state.clone(), command.get_response_effect()));
    state.apply(command)
}

fn describe_response(state: &CatalogState, path: &str) -> Option<String> {
    state.get_response(path).map(|(body, _)| body)
}

#[test]
fn pending_changes_affect_every_request_whose_response_they_alter() {
    let request_paths = list_request_paths();
    let (mut altered_count, mut unaffected_count) = (0, 0);
    for seed in 0..40 {
        let mut random = StdRng::seed_from_u64(seed);
        let (mut state, mut log) = (CatalogState::new(), Vec::new());
        for nonce in 0..20 {
            let id = PublicationId {
                base_generation: state.generation,
                nonce,
            };
            // The second attempt opens the same ID with another prefix.
            for is_aborted in [true, false].into_iter().skip(random.random_range(0..2)) {
                let (prefix, changes) = dates::generate_scoped_changes(&mut random);
                let provenance = Provenance {
                    prefix: Some(parse_path(prefix)),
                    ..Provenance::for_whole_site()
                };
                let (time, quota, batch_index) = (NOW, None, 0);
                let begin = Command::BeginScoped {
                    id,
                    time,
                    provenance,
                    quota,
                };
                let _ = record_command(&mut state, &mut log, begin);
                let _ = record_command(
                    &mut state,
                    &mut log,
                    Command::Stage {
                        id,
                        batch_index,
                        changes,
                    },
                );
                let end = match is_aborted {
                    true => Command::Abort { id },
                    false => state.build_commit(id),
                };
                let _ = record_command(&mut state, &mut log, end);
            }
        }
        for start in 0..log.len() - 8 {
            let command_count = random.random_range(1..8);
            let effects = log[start..][..command_count].iter().map(|(_, own)| own);
            let (before, passed_count) = log[start].0.open_pending_changes(effects);
            assert_eq!(passed_count, command_count);
            let after = &log[start + command_count].0;
            for path in &request_paths {
                let response = describe_response(&before, path);
                let is_altered = response != describe_response(after, path);
                let is_affected = before.is_affected_by_open_change(path.as_bytes());
                assert!(is_affected || !is_altered, "seed {seed}, {start}, {path}");
                altered_count += usize::from(is_altered);
                unaffected_count += usize::from(!is_affected && response.is_some());
            }
        }
    }
    assert!(
        altered_count > 2000 && unaffected_count > 2000,
        "{altered_count} {unaffected_count}"
    );
}

#[test]
fn takedown_and_revocation_end_the_pending_changes() {
    let mut state = build_state(&["a/x=1 b/x=2"]);
    let change = Change::SetTakenDown(hash_content("1"), true);
    let takedown_id = state.stage_scoped(None, [change].into(), NOW).unwrap();
    let publish_id = state.stage_below("b", "b/x=3");
    let revocation = Command::Revoke { edge: "e".into() };
    for command in [state.build_commit(takedown_id), revocation] {
        let commit = state.build_commit(publish_id);
        let effects = [&commit, &command, &commit].map(Command::get_response_effect);
        let (pending, passed_count) = state.open_pending_changes(&effects);
        assert_eq!(passed_count, 1);
        assert!(pending.is_affected_by_open_change(b"/b/x"));
        assert!(!pending.is_affected_by_open_change(b"/a/x"));
    }
}
