//! States whose open publications need a page that is lost.

use rand::rngs::Xoshiro256PlusPlus as Random;

use super::{snapshots::generate_command, *};

/// Leaves each draft as a load does if that draft needs an unreadable page.
fn remove_batches_from_drafts(state: &mut CatalogState) {
    let batches = Vec::from_iter(
        (Arc::make_mut(&mut state.publications).values_mut())
            .map(|publication| std::mem::take(&mut Arc::make_mut(publication).batches)),
    );
    *state = state.reload_snapshot();
    for (publication, batches) in Arc::make_mut(&mut state.publications)
        .values_mut()
        .zip(batches)
    {
        let publication = Arc::make_mut(publication);
        publication.batches = batches;
        (publication.draft.iter_mut()).for_each(|draft| draft.is_incomplete = true);
    }
}

#[test]
fn incomplete_drafts_change_no_outcome_and_no_state() {
    let mut incomplete_count = 0;
    for seed in 0..400 {
        let mut random = Random::seed_from_u64(seed);
        let mut state = create_state_in(FormatVersion::SEVENTH);
        let mut replica = state.clone();
        for _ in 0..80 {
            if random.random_bool(0.3) {
                remove_batches_from_drafts(&mut replica);
            }
            for id in replica.list_incomplete_drafts() {
                assert_eq!(replica.list_draft_paths(id), state.list_draft_paths(id));
                incomplete_count += 1;
            }
            let command = generate_command(&mut random, &state, FormatVersion::LATEST);
            assert_eq!(
                replica.apply(command.clone()),
                state.apply(command),
                "seed {seed}"
            );
        }
        assert!(
            replica.encode_snapshot() == state.encode_snapshot(),
            "seed {seed}"
        );
    }
    assert!(incomplete_count > 1000, "{incomplete_count}");
}

#[test]
fn partial_replay_keeps_the_effect_of_each_commit() {
    let encode_content = |state: &CatalogState| {
        let mut bytes = Vec::new();
        let content = (state.generation, state.site.clone(), state.history.clone());
        (splitkey_pages::Export::new(content).unwrap())
            .write_stream(&mut bytes)
            .unwrap();
        bytes
    };
    for seed in 0..1000 {
        let mut random = Random::seed_from_u64(seed);
        let mut state = create_state_in(FormatVersion::SEVENTH);
        let mut apply_commands = |state: &mut CatalogState| {
            Vec::from_iter((0..50).map(|_| {
                let command = generate_command(&mut random, state, FormatVersion::LATEST);
                let _ = state.apply(command.clone());
                command
            }))
        };
        apply_commands(&mut state);
        let (mut replica, mut replay) = (state.clone(), PartialReplay::default());
        let commands = apply_commands(&mut state);
        (commands.iter()).for_each(|command| replay.record_commit(command.clone()));
        for mut command in commands {
            replay.prepare_command(&mut replica, &mut command).unwrap();
            let _ = replica.apply(command);
        }
        PartialReplay::finish(&mut replica);
        assert!(
            encode_content(&replica) == encode_content(&state),
            "seed {seed}"
        );
        assert!(replica.publications.values().all(|own| !own.can_commit()));
    }
}
