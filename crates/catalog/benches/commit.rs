//! Times the commits whose work grows with the tree. Responses wait while a commit is applied.

use std::time::Instant;

use splitkey_catalog::state::{
    CatalogPath, CatalogState, Change, Command, Content, FileAttributes, FormatVersion, Provenance,
    PublicationId,
};
use splitkey_store::BlobRef;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const TIME: u64 = 1_800_000_000;

fn parse_path(path: &str) -> CatalogPath {
    CatalogPath::parse(path).unwrap()
}

/// Files with an index that is a multiple of `period` depend on `version`.
fn list_files(prefix: &str, count: usize, version: u64, period: usize) -> Vec<Change> {
    let create_change = |index| {
        let version = if index % period == 0 { version } else { 0 };
        let path = parse_path(&format!(
            "{prefix}/pool/{:05}/package_{index:07}_amd64.deb",
            index / 100
        ));
        let blob = BlobRef::from_content(format!("{index} {version}").as_bytes());
        let attributes = FileAttributes {
            modified: Some(1000 + version),
            sha256: Some(blob.hash.0),
        };
        Change::PutFile(path, Content::File(blob).into(), attributes)
    };
    (0..count).map(create_change).collect()
}

fn create_symlink(path: &str, target: &str) -> Change {
    Change::Put(
        parse_path(path),
        Content::Symlink(target.as_bytes().into()).into(),
    )
}

/// Returns the commit.
fn stage_changes(state: &mut CatalogState, prefix: &str, changes: &[Change]) -> Command {
    let id = PublicationId {
        base_generation: state.generation(),
        nonce: rand::random(),
    };
    let provenance = Provenance {
        author: "admin".into(),
        prefix: Some(parse_path(prefix)),
        is_archive: true,
    };
    state
        .apply(Command::BeginScoped {
            id,
            time: TIME,
            provenance,
            quota: None,
        })
        .unwrap();
    let batches = changes.chunks(4096);
    let batch_count = batches.len();
    for (batch_index, batch) in batches.enumerate() {
        state
            .apply(Command::Stage {
                id,
                batch_index,
                changes: batch.into(),
            })
            .unwrap();
    }
    Command::Commit {
        id,
        batch_count,
        durability_epoch: 0,
        time: TIME,
        description: String::new(),
    }
}

fn publish_changes(state: &mut CatalogState, prefix: &str, changes: &[Change]) {
    let commit = stage_changes(state, prefix, changes);
    state.apply(commit).unwrap();
}

fn time_commit(state: &mut CatalogState, commit: Command, description: &str) {
    // An origin still serves from the previous state, and frees it on another thread.
    let _previous_state = state.clone();
    let start = Instant::now();
    state.apply(commit).unwrap();
    println!(
        "{:>8.1} ms  {description}",
        start.elapsed().as_secs_f64() * 1e3
    );
}

fn create_state() -> CatalogState {
    let mut state = CatalogState::default();
    state
        .apply(Command::RaiseFormat(FormatVersion::LATEST))
        .unwrap();
    state
}

fn main() {
    let state = &mut create_state();
    for version in 0..2 {
        publish_changes(
            state,
            "a",
            &list_files(&format!("a/v{version}"), 50_000, 1 - version, 1),
        );
        let target = format!("../a/v{version}");
        let symlinks = (0..400).map(|index| create_symlink(&format!("b/{index}"), &target));
        let commit = stage_changes(state, "b", &Vec::from_iter(symlinks));
        time_commit(
            state,
            commit,
            &format!("400 symlinks to version {version} of 50,000 files"),
        );
    }
    for count in [400_000, 2_000_000] {
        println!("{count} files");
        let state = &mut create_state();
        let commit = stage_changes(state, "a", &list_files("a/v0", count, 0, 1));
        time_commit(state, commit, "new files");

        let commit = stage_changes(state, "a", &list_files("a/v1", count, 1, 100));
        publish_changes(state, "b", &list_files("b", 1, 1, 1));
        time_commit(state, commit, "new files, after another archive's commit");

        publish_changes(state, "a", &[create_symlink("a/latest", "v0")]);
        let commit = stage_changes(state, "a", &[create_symlink("a/latest", "v1")]);
        time_commit(
            state,
            commit,
            "a symlink moves to a snapshot in which 1% differ",
        );

        let commit = stage_changes(state, "a", &list_files("a/v1", 100, 2, 1));
        time_commit(state, commit, "100 files change behind that symlink");

        let commit = stage_changes(state, "a", &list_files("a/v0", count, 3, 1));
        publish_changes(state, "b", &list_files("b", 1, 2, 1));
        time_commit(
            state,
            commit,
            "replaced files, after another archive's commit",
        );
    }
    let state = &mut create_state();
    publish_changes(state, "a", &list_files("a", 2, 0, 1));
    for index in 0..2 {
        let target = format!("pool/00000/package_{index:07}_amd64.deb");
        let symlinks = (0..10_000).map(|index| create_symlink(&format!("a/{index}"), &target));
        publish_changes(state, "a", &Vec::from_iter(symlinks));
    }
    let commit = stage_changes(state, "b", &list_files("b", 1, 1, 1));
    time_commit(
        state,
        commit,
        "one file, in a site with 10,000 symlinks that have moved",
    );
}
