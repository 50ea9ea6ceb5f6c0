//! The resident memory of the history of removed paths, with the origin's allocator.

use std::collections::VecDeque;

use splitkey_catalog::state::{
    CatalogPath, CatalogState, Change, Command, Content, FormatVersion, PublicationId,
};
use splitkey_store::BlobRef;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const PATHS_PER_GENERATION: u64 = 20_000;

fn read_resident_size() -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let (_, value) = status.split_once("RssAnon:").unwrap();
    value
        .split_whitespace()
        .next()
        .unwrap()
        .parse::<u64>()
        .unwrap()
        << 10
}

/// Replaces the previous generation's directory with one of another name.
fn publish_generation(state: &mut CatalogState) {
    let (base_generation, time) = (state.generation(), 1);
    let id = PublicationId {
        base_generation,
        nonce: 0,
    };
    let parse_path = |path: String| CatalogPath::parse(path).unwrap();
    let content = Content::File(BlobRef::from_content(b"content"));
    let files = (0..PATHS_PER_GENERATION).map(|index| {
        let path = parse_path(format!("{}/{index:05}", base_generation + 1));
        Change::Put(path, content.clone().into())
    });
    let removal = Change::Remove(parse_path(base_generation.to_string()));
    for command in [
        Command::Begin { id, time },
        Command::Stage {
            id,
            batch_index: 0,
            changes: files.chain([removal]).collect(),
        },
        Command::Commit {
            id,
            batch_count: 1,
            durability_epoch: 0,
            time,
            description: String::new(),
        },
        Command::ExpireGenerations {
            oldest_retained: u64::MAX,
        },
    ] {
        state.apply(command).unwrap();
    }
}

#[test]
fn removed_path_keeps_under_50_bytes() {
    let mut state = CatalogState::default();
    state
        .apply(Command::RaiseFormat(FormatVersion::LATEST))
        .unwrap();
    // An origin's inventory, blob index and snapshot writer each hold an earlier state.
    let mut earlier_states = VecDeque::new();
    let [initial_size, final_size] = [10, 100].map(|generation_count| {
        for _ in 0..generation_count {
            earlier_states.push_front(state.clone());
            earlier_states.truncate(3);
            publish_generation(&mut state);
        }
        read_resident_size()
    });
    let size_per_path = (final_size - initial_size) / (100 * PATHS_PER_GENERATION);
    println!("{size_per_path} bytes per removed path");
    assert!(size_per_path < 50);
}
