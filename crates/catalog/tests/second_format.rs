//! In catalog format 2, commands must have exactly the effect that they have in release 0.2.0.

use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus, seq::IndexedRandom};
use splitkey_catalog::state::*;
use splitkey_store::BlobRef;

/// What this test computes with the state machine of release 0.2.0.
const EXPECTED_HASH: &str = "d854fc529768c48b6092b75b252ac266249e1398fe2e01f2de0ac7830a55a8bd";

type Random = Xoshiro256PlusPlus;

fn generate_path(random: &mut Random, names: &[&str], min_depth: u32) -> String {
    let depth = random.random_range(min_depth..3);
    Vec::from_iter((0..depth).map(|_| *names.choose(random).unwrap())).join("/")
}

fn generate_change(random: &mut Random, prefix: Option<&CatalogPath>, time: u64) -> Change {
    let blob = BlobRef::from_content(&[random.random_range(0..4)]);
    let Some(prefix) = prefix else {
        return Change::SetTakenDown(blob, random.random());
    };
    let path = prefix
        .join(generate_path(random, &["a", "a-", "b"], 1).as_bytes())
        .unwrap();
    let attributes = FileAttributes {
        modified: Some(time - random.random_range(0..50)),
        sha256: None,
    };
    let content = match random.random_range(0..24) {
        0..10 => Content::File(blob),
        10..17 => Content::Symlink(
            generate_path(random, &["a", "a-", "b", ".."], 1)
                .as_bytes()
                .into(),
        ),
        17..19 => Content::Directory,
        19..22 => return Change::Remove(path),
        22 => return Change::SetImmutable(path, random.random_bool(0.3)),
        _ => return Change::AllowReplacement(prefix.clone()),
    };
    let expiry = std::num::NonZeroU32::new(random.random_range(0..2)).map(PathExpiry::from);
    Change::PutFile(path, Entry { content, expiry }, attributes)
}

/// Opens and stages one publication, and ends one of the recent `ids`.
fn generate_commands(
    random: &mut Random,
    state: &CatalogState,
    ids: &mut Vec<PublicationId>,
) -> [Command; 3] {
    let time = 1000 + 2 * ids.len() as u64;
    let base_generation = state
        .generation()
        .saturating_sub(random.random_range(0..9) / 7 * 2);
    let id = PublicationId {
        base_generation,
        nonce: ids.len() as u128,
    };
    ids.push(id);
    let prefix = CatalogPath::parse(generate_path(random, &["a", "a-", "b"], 0))
        .ok()
        .filter(|_| random.random_bool(0.85));
    let changes = (0..random.random_range(0..4))
        .map(|_| generate_change(random, prefix.as_ref(), time))
        .collect();
    let provenance = Provenance {
        author: "sync".into(),
        prefix,
        is_archive: true,
    };
    let quota = Quota {
        max_staged_paths: 50,
        max_recent_generations: 20,
        counted_since: time - 60,
    };
    let ended_id = *ids[ids.len().saturating_sub(3)..].choose(random).unwrap();
    let end = match random.random_range(0..20) {
        0 => Command::Abort { id: ended_id },
        1 => Command::Abandon { id: ended_id },
        2 => Command::ExpireGenerations {
            oldest_retained: base_generation,
        },
        kind => Command::Commit {
            id: ended_id,
            batch_count: 1,
            durability_epoch: state
                .get_durability_epoch()
                .saturating_sub((kind == 3).into()),
            time,
            description: String::new(),
        },
    };
    [
        end,
        Command::BeginScoped {
            id,
            time,
            provenance,
            quota: random.random_bool(0.3).then_some(quota),
        },
        Command::Stage {
            id,
            batch_index: 0,
            changes,
        },
    ]
}

#[test]
fn random_commands_give_the_outcomes_and_snapshots_of_the_second_release() {
    let mut hash = BlobRef::from_content(b"").hash;
    for seed in 0..100 {
        let (mut random, mut state) = (Random::seed_from_u64(seed), CatalogState::default());
        let mut ids = Vec::new();
        for _ in 0..400 {
            let mut transcript = hash.0.to_vec();
            for command in generate_commands(&mut random, &state, &mut ids) {
                transcript.extend(format!("{:?}", state.apply(command)).bytes());
            }
            state.write_snapshot(&mut transcript).unwrap();
            hash = BlobRef::from_content(&transcript).hash;
        }
        assert!(state.generation() > 20, "seed {seed}");
    }
    assert_eq!(hash.to_string(), EXPECTED_HASH);
}
