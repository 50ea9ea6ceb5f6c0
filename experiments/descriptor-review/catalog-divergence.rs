//! Applies random logs of catalog formats 1 and 2 to this state machine and to that of release 0.2.0,
//! and compares every outcome and snapshot (journal/descriptor-review.md). It applies at 077c31b:
//!
//!     d=crates/catalog/tests/divergence; mkdir $d; cp experiments/descriptor-review/catalog-divergence.rs $d/main.rs
//!     git archive 8e5b3ee:crates/catalog/src state | tar -x -C $d
//!     rm -r $d/state/tests; touch $d/state/tests.rs
//!     cargo nextest run --workspace --test divergence --no-capture releases_agree

#[allow(unused)]
#[rustfmt::skip]
mod state;

use std::num::NonZeroU32;

use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use splitkey_catalog::state::*;
use splitkey_store::BlobRef;

fn generate_change(random: &mut StdRng, prefix: Option<&str>, is_first_format: bool) -> Change {
    let generate_path = |random: &mut StdRng, names: &[&str], min_count| {
        let count = random.random_range(min_count..=2);
        Vec::from_iter((0..count).map(|_| *names.choose(random).unwrap())).join("/")
    };
    let blob = BlobRef::from_content(&[random.random_range(0..3)]);
    let Some(prefix) = prefix else {
        return Change::SetTakenDown(blob, random.random_bool(0.3));
    };
    let min_count = usize::from(prefix.is_empty() || random.random_bool(0.7));
    let suffix = generate_path(random, &["a", "b", "a-"], min_count);
    let path = CatalogPath::parse(format!("{prefix}/{suffix}")).unwrap();
    let expires_at = NonZeroU32::new(random.random_range(0..4) / 3);
    let to_entry = |content| Entry {
        content,
        expires_at,
    };
    match random.random_range(0..if is_first_format { 13 } else { 20 }) {
        0..3 => Change::Put(path, to_entry(Content::File(blob))),
        3..7 => {
            let target = generate_path(random, &["a", "b", "a-", ".", ".."], 1);
            Change::Put(path, to_entry(Content::Symlink(target.as_bytes().into())))
        }
        7..10 => Change::Put(path, to_entry(Content::Directory)),
        10..12 => Change::Remove(path),
        12 => Change::SetImmutable(path, random.random()),
        13 => Change::AllowReplacement(path),
        _ => {
            let modified = Some(1_800_000_000 - 20 + random.random_range(0..60));
            let sha256 = random.random_bool(0.5).then_some(blob.hash.0);
            Change::PutFile(
                path,
                to_entry(Content::File(blob)),
                FileAttributes { modified, sha256 },
            )
        }
    }
}

#[test]
fn releases_agree() {
    let (mut command_count, mut generation_count) = (0, 0);
    for seed in 0..4000 {
        let mut random = StdRng::seed_from_u64(seed);
        let (mut new, mut old) = (CatalogState::default(), state::CatalogState::default());
        let (mut publications, mut time) = (Vec::new(), 1_800_000_000);
        let mut log = Vec::<Command>::new();
        for step in 0..300 {
            let is_first_format = step < seed % 4 * 20;
            time += [0, 0, 0, 0, 1, 2, 5000].choose(&mut random).unwrap() * (seed % 3).min(1);
            let action = random.random_range(0..100);
            let command = if publications.is_empty() || action < 10 && publications.len() < 3 {
                let base_generation = new
                    .generation()
                    .saturating_sub(random.random_range(0..12u64).saturating_sub(8));
                let id = PublicationId {
                    base_generation,
                    nonce: random.random(),
                };
                let prefixes = [
                    Some(""),
                    Some("a"),
                    Some("b"),
                    Some("a-"),
                    Some("a/a"),
                    None,
                ];
                let prefix = if is_first_format {
                    Some("")
                } else {
                    *prefixes.choose(&mut random).unwrap()
                };
                publications.push((id, prefix, 0));
                let prefix = prefix.map(|prefix| CatalogPath::parse(prefix).unwrap());
                let provenance = Provenance {
                    author: "author".into(),
                    prefix,
                    is_archive: random.random(),
                };
                let quota = Quota {
                    max_staged_paths: 5,
                    max_recent_generations: 9,
                    counted_since: time - 9,
                };
                let quota = random.random_bool(0.1).then_some(quota);
                match is_first_format {
                    true => Command::Begin { id, time },
                    false => Command::BeginScoped {
                        id,
                        time,
                        provenance,
                        quota,
                    },
                }
            } else {
                let index = random.random_range(0..publications.len());
                let (id, prefix, batch_count) = publications[index];
                match action {
                    0..50 => {
                        publications[index].2 += 1;
                        let changes = (0..random.random_range(1..3))
                            .map(|_| generate_change(&mut random, prefix, is_first_format));
                        Command::Stage {
                            id,
                            batch_index: batch_count,
                            changes: changes.collect(),
                        }
                    }
                    50..53 => Command::Abort { id },
                    53..55 if !is_first_format => Command::Abandon { id },
                    55 if !is_first_format && seed % 7 == 0 => Command::RecordHistoryLoss { time },
                    56..59 => Command::ExpireGenerations {
                        oldest_retained: random.random_range(0..new.generation() + 2),
                    },
                    59..65 => log.choose(&mut random).unwrap().clone(),
                    _ => {
                        publications.swap_remove(index);
                        let durability_epoch = new
                            .get_durability_epoch()
                            .saturating_sub(u64::from(action == 99));
                        Command::Commit {
                            id,
                            batch_count,
                            durability_epoch,
                            time,
                            description: "a\nb".into(),
                        }
                    }
                }
            };
            let old_outcome = old
                .apply(postcard::from_bytes_exact(&postcard::to_vec(&command).unwrap()).unwrap());
            let new_outcome = new.apply(command.clone());
            let (mut old_snapshot, mut new_snapshot) = (Vec::new(), Vec::new());
            old.write_snapshot(&mut old_snapshot).unwrap();
            new.write_snapshot(&mut new_snapshot).unwrap();
            assert_eq!(
                format!("{old_outcome:?}"),
                format!("{new_outcome:?}"),
                "seed {seed}, {command:?}"
            );
            assert!(
                old_snapshot == new_snapshot,
                "seed {seed}, {command:?} after {log:?}"
            );
            if random.random_bool(0.02) {
                new = CatalogState::read_snapshot(&old_snapshot[..]).unwrap();
            }
            log.push(command);
            command_count += 1;
        }
        generation_count += new.generation();
    }
    println!("{command_count} commands, {generation_count} generations");
}
