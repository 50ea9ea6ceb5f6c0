//! The `popular paths` figures of the `large_catalog` benchmark, for a commit whose catalog is in memory.
//!
//! Copy it to `crates/catalog/examples/`, and run `cargo run --release -p splitkey-catalog --example popular_paths`.

use std::time::Instant;

use splitkey_catalog::state::{CatalogPath, CatalogState, Change, Command, Content, PublicationId};
use splitkey_store::BlobRef;

const PATH_COUNT: u64 = 4_000_000;

fn get_path(index: u64) -> String {
    let (archive, source) = (index / 1_000_000, index % 1_000_000 / 20);
    let letter = source / 2000;
    format!(
        "archive-{archive:03}/pool/{letter:02}/source-{source:05}/libexample-package-{index:09}_1.2.3-4_amd64.deb"
    )
}

fn main() {
    let (mut state, time) = (CatalogState::default(), 1);
    let id = PublicationId {
        base_generation: 0,
        nonce: 0,
    };
    let changes = (0..PATH_COUNT).map(|index| {
        let content = Content::File(BlobRef::from_content(&index.to_le_bytes()));
        Change::Put(CatalogPath::parse(get_path(index)).unwrap(), content.into())
    });
    let stage = Command::Stage {
        id,
        batch_index: 0,
        changes: changes.collect(),
    };
    let commit = Command::Commit {
        id,
        batch_count: 1,
        durability_epoch: 0,
        time,
        description: String::new(),
    };
    for command in [Command::Begin { id, time }, stage, commit] {
        state.apply(command).unwrap();
    }
    let choose_path = |_| get_path(100f64.powf(rand::random()) as u64 * 7_919_311 % PATH_COUNT);
    let paths = Vec::from_iter((0..1000).map(choose_path));
    let resolve_paths = || {
        for path in paths.iter().cycle().take(1_000_000) {
            std::hint::black_box(state.resolve(path));
        }
    };
    for thread_count in [1, 4] {
        let start_time = Instant::now();
        std::thread::scope(|scope| {
            (0..thread_count).for_each(|_| drop(scope.spawn(resolve_paths)))
        });
        let duration = start_time.elapsed() / 1_000_000;
        println!("popular paths on {thread_count} threads: {duration:.2?} each");
    }
}
