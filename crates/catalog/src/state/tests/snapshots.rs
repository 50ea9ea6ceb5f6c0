//! A state that was loaded from a snapshot must apply each command as the saved state does.

use rand::rngs::Xoshiro256PlusPlus as Random;
use splitkey_link::rpc::RequestId;

use super::*;

/// What `earlier_formats_apply_commands_as_release_0_4_0_does` computes with that release.
const EXPECTED_HASH: &str = "dcaada1eaa4ecb6429291998907ea2d989aeddc411e73549ad7f4714aa03c8fa";
/// What `seventh_format_applies_commands_as_release_0_5_0_does` computes with that release.
const EXPECTED_SEVENTH_HASH: &str =
    "08b41dcf2b69d0b7c06875cfa0c0891af198c8562833fbd0e0c3e50c984038e8";

const PREFIXES: [&str; 9] = ["", "a", "b", "a/a", "a/b", "b/a", "b/b", "c/a/a", "c/b/a"];

fn generate_path(random: &mut Random, prefix: &CatalogPath) -> CatalogPath {
    parse_path(&format!("{prefix}/{}", PREFIXES.choose(random).unwrap()))
}

fn generate_change(random: &mut Random, state: &CatalogState, id: PublicationId) -> Change {
    let blob = hash_content(["0", "1", "2"].choose(random).unwrap());
    let provenance = match &state.earlier_format {
        Some(earlier) => earlier.state.get_publication_provenance(id),
        None => state.get_publication_provenance(id),
    };
    let path = match provenance.map(|own| &own.prefix) {
        Some(Some(prefix)) => generate_path(random, prefix),
        Some(None) => return Change::SetTakenDown(blob, random.random()),
        None => {
            let path = generate_path(random, &CatalogPath::default());
            return Change::Put(path, Content::File(blob).into());
        }
    };
    if state.get_format_version() >= FormatVersion::SEVENTH && random.random_bool(0.15) {
        return match random.random_range(0..4) {
            0 => Change::MarkCompared(path),
            1 => Change::NameArchive(path),
            _ => Change::SetArchive(path, random.random()),
        };
    }
    // A third of the publications become confirmations.
    if state.get_format_version() >= FormatVersion::FIFTH && id.nonce.is_multiple_of(3) {
        return match random.random_bool(0.9) {
            true => Change::MarkUncompared(path),
            false => Change::SetImmutable(path, false),
        };
    }
    let content = match random.random_range(0..16) {
        0..=2 => return Change::Remove(path),
        3 => return Change::SetImmutable(path, random.random()),
        4 => return Change::AllowReplacement(path),
        5 if state.get_format_version() >= FormatVersion::THIRD => {
            return Change::SetHeld(path, random.random());
        }
        6 if state.get_format_version() >= FormatVersion::FIFTH => {
            return Change::MarkPrivate(path);
        }
        7 | 8 => Content::Directory,
        9 | 10 => {
            let target = ["a", "b/a", "../a", "../b"].choose(random).unwrap();
            Content::Symlink(target.as_bytes().into())
        }
        _ => Content::File(blob),
    };
    let expiry =
        NonZeroU32::new(*[0, 0, 0, 60, NOW as u32].choose(random).unwrap()).map(PathExpiry::from);
    let attributes = FileAttributes {
        modified: *[None, Some(0), Some(NOW - 9)].choose(random).unwrap(),
        sha256: random.random_bool(0.5).then_some(blob.hash.0),
    };
    Change::PutFile(path, Entry { content, expiry }, attributes)
}

fn generate_begin(random: &mut Random, state: &CatalogState, time: u64) -> Command {
    let id = PublicationId {
        base_generation: state
            .generation
            .saturating_sub(random.random_bool(0.2).into()),
        nonce: random.random(),
    };
    if state.get_format_version() == FormatVersion::FIRST {
        return Command::Begin { id, time };
    }
    let provenance = Provenance {
        author: random.random_range(0..2).to_string(),
        prefix: (random.random_bool(0.95)).then(|| parse_path(PREFIXES.choose(random).unwrap())),
        is_archive: random.random(),
    };
    let quota = Some(Quota::new(random.random_range(4..30))).filter(|_| random.random());
    Command::BeginScoped {
        id,
        time,
        provenance,
        quota,
    }
}

fn generate_extension_command(random: &mut Random, state: &CatalogState, time: u64) -> Command {
    let blobs = vec![hash_content(["0", "1", "2"].choose(random).unwrap())];
    let name = random.random_range(0..3).to_string();
    let rules = UrlRules::from([(Vec::new(), UrlRule::from_root("host", &name))]);
    Command::Extension(match random.random_range(0..7) {
        0 => ExtensionCommand::SetSiteSettings {
            text: name.as_str().into(),
            roots: [("host".into(), name)].into(),
        },
        1 => ExtensionCommand::UpdateSiteSettings(SettingsUpdate {
            text: name.into(),
            rules,
            previous_rules: UrlRules::new(),
            time,
            max_date: u64::MAX,
        }),
        2 => ExtensionCommand::RecordRepeatedUploads(blobs),
        3 => ExtensionCommand::RecordStoredBlobs {
            blobs,
            takedown_version: state.get_takedown_version(),
        },
        4 => ExtensionCommand::ReadGroups(ReadGroupCommand::Prepare),
        5 => return Command::Revoke { edge: name },
        _ => {
            let ordered = OrderedCommand {
                id: RequestId {
                    term: 1,
                    index: random.random_range(0..9),
                    nonce: 0,
                },
                subject: "subject".into(),
                command: None,
            };
            ExtensionCommand::Authorized {
                revocation_key: name,
                command: Box::new(ordered.into()),
            }
        }
    })
}

pub(super) fn generate_command(
    random: &mut Random,
    state: &CatalogState,
    max_format: FormatVersion,
) -> Command {
    let time = NOW + random.random_range(0..100);
    if random.random_bool(0.04) {
        return generate_extension_command(random, state, time);
    }
    let open_ids =
        (state.iter_publications().map(|(id, _)| id)).filter(|id| state.get_outcome(*id).is_none());
    let Some(&id) = Vec::from_iter(open_ids).choose(random) else {
        return generate_begin(random, state, time);
    };
    let batch_count = state.get_reserved_blobs(id).unwrap().len();
    match random.random_range(0..100) {
        0..=29 => generate_begin(random, state, time),
        30 => Command::Begin { id, time },
        31 => Command::Abort { id },
        32 => Command::Abandon { id },
        33 if random.random_bool(0.2) => Command::RecordHistoryLoss { time },
        34 | 35 => Command::RaiseFormat(FormatVersion(random.random_range(1..=max_format.0))),
        36 => Command::ExpireGenerations {
            oldest_retained: random.random_range(0..=state.generation),
        },
        37..=39 if state.get_format_version() >= FormatVersion::THIRD => {
            let prefixes = [0, 1].map(|_| parse_path(PREFIXES[1..].choose(random).unwrap()));
            let expiry = match random.random_range(0..3) {
                0 => Expiry::Whole,
                1 if state.get_format_version() >= FormatVersion::SIXTH => {
                    Expiry::OutsideAll(prefixes.into())
                }
                _ => Expiry::Outside(prefixes[0].clone()),
            };
            Command::ExpireListedGenerations(vec![(
                random.random_range(0..=state.generation),
                expiry,
            )])
        }
        40..=89 if batch_count > 0 => Command::Commit {
            id,
            batch_count,
            durability_epoch: state.get_durability_epoch(),
            time,
            description: String::new(),
        },
        _ => Command::Stage {
            id,
            batch_index: batch_count,
            changes: (0..random.random_range(0..4))
                .map(|_| generate_change(random, state, id))
                .collect(),
        },
    }
}

#[test]
fn random_snapshots_change_no_outcome_and_no_state() {
    for seed in 0..1200 {
        let mut random = Random::seed_from_u64(seed);
        let mut state = CatalogState::default();
        let format = FormatVersion(1 + seed % FormatVersion::LATEST.0);
        state.apply(Command::RaiseFormat(format)).unwrap();
        let mut replica = state.clone();
        for _ in 0..80 {
            if random.random_bool(0.3) {
                replica = replica.reload_snapshot();
            }
            let command = generate_command(&mut random, &state, FormatVersion::LATEST);
            // The commit of a draft of format 1 discards the settings' date, as in release 0.3.0.
            if format == FormatVersion::FIRST
                && matches!(
                    command,
                    Command::Extension(ExtensionCommand::UpdateSiteSettings(_))
                )
            {
                continue;
            }
            let [expected, actual] =
                [&mut state, &mut replica].map(|state| state.apply(command.clone()));
            // Formats 2 and 3 keep the defect of `snapshot_in_third_format_keeps_staged_path_count`.
            let exceeds_quota = |outcome| format!("{outcome:?}").contains("max_staged_paths");
            if state.get_format_version() < FormatVersion::FOURTH
                && exceeds_quota(&expected)
                && actual.is_ok()
            {
                replica = state.clone();
                continue;
            }
            assert_eq!(actual, expected, "seed {seed}, {command:?}");
        }
        assert!(
            replica.encode_snapshot() == state.encode_snapshot(),
            "seed {seed}"
        );
    }
}

/// Returns a hash of random commands, their outcomes and the snapshots, in catalogs that begin at
/// `get_first_format(seed)` and reach at most `max_format`.
fn hash_transcripts(
    get_first_format: fn(u64) -> FormatVersion,
    max_format: FormatVersion,
) -> String {
    let mut hash = hash_content("").hash;
    for seed in 0..600 {
        let (mut random, mut state) = (Random::seed_from_u64(seed), CatalogState::default());
        (state.apply(Command::RaiseFormat(get_first_format(seed)))).unwrap();
        let mut transcript = hash.0.to_vec();
        for step in 0..120 {
            let command = generate_command(&mut random, &state, max_format);
            transcript.extend(postcard::to_vec(&command).unwrap());
            transcript.extend(postcard::to_vec(&state.apply(command)).unwrap());
            if step % 10 == 9 {
                transcript.extend(state.encode_snapshot());
                let responses = PREFIXES.map(|path| state.get_response(path));
                transcript.extend(postcard::to_vec(&responses).unwrap());
            }
        }
        hash = BlobRef::from_content(&transcript).hash;
    }
    hash.to_string()
}

/// Origins of both releases apply one log during an upgrade, and send each other snapshots.
#[test]
fn earlier_formats_apply_commands_as_release_0_4_0_does() {
    let hash = hash_transcripts(|seed| FormatVersion(1 + seed % 6), FormatVersion::SIXTH);
    assert_eq!(hash, EXPECTED_HASH);
}

#[test]
fn seventh_format_applies_commands_as_release_0_5_0_does() {
    let hash = hash_transcripts(|_| FormatVersion::SEVENTH, FormatVersion::SEVENTH);
    assert_eq!(hash, EXPECTED_SEVENTH_HASH);
}

/// An expected failure: the open part of L64. Format 3 must apply commands and write snapshots
/// as release 0.3.0 does.
#[test]
#[should_panic(expected = "staged_path_count differs")]
fn snapshot_in_third_format_keeps_staged_path_count() {
    let mut state = create_state_in(FormatVersion::THIRD);
    let [open_id, committed_id] = [0, 1].map(|nonce| {
        let id = PublicationId {
            base_generation: 0,
            nonce,
        };
        let provenance = Provenance {
            author: String::new(),
            prefix: Some(parse_path(&format!("parent/{nonce}"))),
            is_archive: true,
        };
        let quota = Some(Quota::new(100));
        state
            .apply(Command::BeginScoped {
                id,
                time: NOW,
                provenance,
                quota,
            })
            .unwrap();
        state
            .stage_first_batch(id, parse_changes(&format!("parent/{nonce}/file=1")))
            .unwrap()
    });
    state.apply(state.build_commit(committed_id)).unwrap();
    let [actual, expected] = [state.reload_snapshot(), state]
        .map(|state| state.publications[&open_id].staged_path_count);
    assert_eq!(actual, expected, "staged_path_count differs");
}
