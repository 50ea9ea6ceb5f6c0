use std::{collections::BTreeSet, fs, path::Path};

use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus, seq::IndexedRandom};
use splitkey_pages::PageStore;

use super::*;
use crate::state::{
    FormatVersion,
    tests::{apply_random_step, create_state_in},
};

/// Makes a checkpoint due after any change.
const CACHE_SIZE: usize = 512;

fn scan_blobs(state: &CatalogState) -> Vec<BlobRef> {
    let mut blobs = BTreeSet::new();
    state.visit_retained_blobs(&CatalogState::default(), |blob| blobs.extend([blob]));
    Vec::from_iter(blobs)
}

fn list_blobs(index: &BlobIndex, state: &CatalogState) -> io::Result<Vec<BlobRef>> {
    let blobs = index.get_blobs(state)?;
    Ok(catch_read_error(|| Vec::from_iter(blobs.iter_after(None)))?)
}

fn open_index(directory: &Path) -> (BlobIndex, Arc<PageStore>) {
    let index = BlobIndex::new(directory.join("index"), CACHE_SIZE);
    let catalog_store = PageStore::open(directory.join("catalog"), CACHE_SIZE);
    index.load_checkpoint(|| catalog_store.clone());
    (index, catalog_store)
}

fn save_checkpoint(index: &BlobIndex, catalog_store: &Arc<PageStore>) {
    index.saver.lock().pause_end = None;
    index.save_checkpoint_if_due(Some(catalog_store));
}

/// Each of `indexes` is a path, with its own content in each `version`.
fn publish_files(state: &mut CatalogState, indexes: std::ops::Range<usize>, version: usize) {
    let changes = indexes.map(|index| format!("a/{}/{index}={index}-{version} ", index / 100));
    state.publish_changes(&String::from_iter(changes)).unwrap();
}

/// Covers archives that begin and end, thinned histories, takedowns and the migration. The index also goes
/// back to earlier states, and continues with other histories.
#[test]
fn index_equals_a_scan_in_any_order_of_states() {
    let (directory, mut released_count) = (tempfile::tempdir().unwrap(), 0);
    let index = BlobIndex::new(directory.path().into(), CACHE_SIZE);
    let released = index.subscribe_to_releases();
    let mut previous_blobs = Vec::new();
    for seed in 0..200 {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
        let mut states = vec![create_state_in(
            [FormatVersion::SIXTH, FormatVersion::SEVENTH][seed as usize % 2],
        )];
        for _ in 0..250 {
            let mut state = states[states.len() - 1].clone();
            apply_random_step(&mut random, &mut state);
            states.push(state);
            let state = match random.random_range(0..10) {
                0 => states.choose(&mut random).unwrap(),
                1 => continue,
                _ => &states[states.len() - 1],
            };
            if state.generation() == 0 {
                continue;
            }
            let (blobs, expected) = (index.get_blobs(state).unwrap(), scan_blobs(state));
            assert_eq!(
                Vec::from_iter(blobs.iter_after(None)),
                expected,
                "seed {seed}"
            );
            assert!(expected.iter().all(|blob| blobs.contains(*blob)));
            let hints = released.take_blobs().unwrap_or_default();
            for blob in std::mem::replace(&mut previous_blobs, expected) {
                if !previous_blobs.contains(&blob) {
                    assert!(!blobs.contains(blob), "seed {seed}");
                    assert!(hints.contains(&blob) || state.get_takedowns().contains(&blob));
                    released_count += 1;
                }
            }
        }
    }
    assert!(released_count > 1000, "{released_count}");
}

#[test]
fn update_that_exceeds_its_memory_takes_several_passes() {
    let directory = tempfile::tempdir().unwrap();
    let ((mut index, _), mut state) = (open_index(directory.path()), CatalogState::new());
    index.delta_capacity = 64;
    let mut states = Vec::new();
    for (indexes, version) in [(0..10, 0), (0..1000, 1), (5..20, 0), (500..1500, 2)] {
        publish_files(&mut state, indexes, version);
        states.push(state.clone());
    }
    for state in states.iter().chain(states.iter().rev()) {
        assert_eq!(list_blobs(&index, state).unwrap(), scan_blobs(state));
        assert!(index.indexed.lock().counts.deltas.len() < 2 * index.delta_capacity);
    }
}

#[test]
fn start_reads_only_the_differences_from_the_checkpoint() {
    let directory = tempfile::tempdir().unwrap();
    let ((index, catalog_store), mut state) = (open_index(directory.path()), CatalogState::new());
    publish_files(&mut state, 0..5000, 0);
    index.get_blobs(&state).unwrap();
    save_checkpoint(&index, &catalog_store);
    publish_files(&mut state, 0..10, 1);
    catalog_store.save_value(&state.to_stored_state()).unwrap();
    drop(index);

    let (index, catalog_store) = open_index(directory.path());
    index.get_blobs(&state).unwrap();
    assert_eq!(index.indexed.lock().counts.deltas.len(), 10);
    assert!(catalog_store.get_statistics().read_count < 30);
    assert_eq!(list_blobs(&index, &state).unwrap(), scan_blobs(&state));
}

#[test]
fn updates_during_a_checkpoint_are_kept() {
    let directory = tempfile::tempdir().unwrap();
    let ((mut index, catalog_store), mut state) =
        (open_index(directory.path()), CatalogState::new());
    index.delta_capacity = 256;
    let mut random = Xoshiro256PlusPlus::seed_from_u64(0);
    std::thread::scope(|scope| {
        let updates = scope.spawn(|| {
            for version in 1..100 {
                let start = random.random_range(0..300);
                publish_files(
                    &mut state,
                    start..start + random.random_range(1..150),
                    version as usize % 7,
                );
                let oldest_retained = version - random.random_range(0..version.min(4));
                (state.apply(crate::Command::ExpireGenerations { oldest_retained })).unwrap();
                assert_eq!(list_blobs(&index, &state).unwrap(), scan_blobs(&state));
            }
        });
        while !updates.is_finished() {
            save_checkpoint(&index, &catalog_store);
        }
    });
    drop(index);
    assert_eq!(
        list_blobs(&open_index(directory.path()).0, &state).unwrap(),
        scan_blobs(&state)
    );
}

/// A lookup may fail, but never reports a retained blob as absent.
#[test]
fn damaged_index_is_rebuilt() {
    let edit_database = |directory: &Path, statement| {
        let connection = rusqlite::Connection::open(directory.join("pages.sqlite")).unwrap();
        assert!(connection.execute(statement, []).unwrap() > 0);
    };
    let (index_pages, checkpoint) = ("index/pages-2", "index/checkpoint");
    let faults: [&dyn Fn(&Path); 6] = [
        &|path| edit_database(&path.join(index_pages), "DELETE FROM pages WHERE id = 7"),
        &|path| edit_database(&path.join(index_pages), "UPDATE pages SET record = x'0000'"),
        &|path| fs::remove_dir_all(path.join(index_pages)).unwrap(),
        &|path| fs::remove_dir_all(path.join("catalog")).unwrap(),
        &|path| edit_database(&path.join("catalog"), "DELETE FROM pages"),
        &|path| {
            let mut bytes = fs::read(path.join(checkpoint)).unwrap();
            bytes[20] ^= 1;
            fs::write(path.join(checkpoint), bytes).unwrap();
        },
    ];
    for (fault_index, inject_fault) in faults.into_iter().enumerate() {
        let directory = tempfile::tempdir().unwrap();
        let create_state = || {
            let mut state = CatalogState::new();
            publish_files(&mut state, 0..2000, 0);
            state
        };
        let (index, catalog_store) = open_index(directory.path());
        index.get_blobs(&create_state()).unwrap();
        save_checkpoint(&index, &catalog_store);
        drop((index, catalog_store));
        inject_fault(directory.path());

        let ((index, catalog_store), state) = (open_index(directory.path()), create_state());
        let (blobs, expected) = (index.get_blobs(&state).unwrap(), scan_blobs(&state));
        for blob in &expected {
            let result = catch_read_error(|| blobs.contains(*blob));
            assert!(!matches!(result, Ok(false)), "fault {fault_index}");
        }
        assert_eq!(
            list_blobs(&index, &state).unwrap(),
            expected,
            "fault {fault_index}"
        );
        save_checkpoint(&index, &catalog_store);
        let stored_count = open_index(directory.path())
            .0
            .indexed
            .lock()
            .counts
            .stored
            .len();
        assert_eq!(stored_count, expected.len(), "fault {fault_index}");
    }
}

#[test]
fn index_works_on_a_disk_that_refuses_writes() {
    let directory = tempfile::tempdir().unwrap();
    std::os::unix::fs::symlink("absent/index", directory.path().join("index")).unwrap();
    let ((mut index, catalog_store), mut state) =
        (open_index(directory.path()), CatalogState::new());
    index.delta_capacity = 256;
    for indexes in [0..100, 0..1000, 50..60] {
        publish_files(&mut state, indexes.clone(), indexes.end);
        assert_eq!(list_blobs(&index, &state).unwrap(), scan_blobs(&state));
        save_checkpoint(&index, &catalog_store);
    }
    assert!(index.indexed.lock().unsaved_change_count > 1000);
}
