use std::{
    collections::BTreeMap,
    fs, io,
    os::unix::fs::FileExt,
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use rand::{RngExt, SeedableRng, rngs::StdRng};
use serde::{Deserialize, Serialize};

use crate::{
    Export, HeldPages, LostPages, PageStore, PagedMap, SavedManifest, batch_lookups,
    catch_read_error,
    map::page::{MAX_PAGE_LENGTH, compute_rank},
    read_cached, scan_pages,
};

type Map = PagedMap<u32, String>;

const SMALL_CACHE_SIZE: usize = 32 << 10;

fn create_value(key: u32, version: u32) -> String {
    format!("value {key:08} of version {version:08}")
}

fn create_map(length: u32, version: u32) -> Map {
    Map::from_iter((0..length).map(|key| (key, create_value(key, version))))
}

fn list_items(map: &Map) -> BTreeMap<u32, String> {
    let items = Vec::from_iter(map.iter().map(|item| (*item.key(), item.value().clone())));
    assert!(items.is_sorted() && items.len() == map.len());
    items.into_iter().collect()
}

fn encode_stream(value: &(impl Serialize + Clone + Send + Sync + 'static)) -> Vec<u8> {
    let (export, mut stream) = (Export::new(value.clone()).unwrap(), Vec::new());
    export.write_stream(&mut stream).unwrap();
    stream
}

fn open_store(directory: &Path) -> Arc<PageStore> {
    PageStore::open(directory.join("pages"), SMALL_CACHE_SIZE)
}

fn reopen_map(directory: &Path, manifest: &SavedManifest) -> (Arc<PageStore>, Map) {
    let store = open_store(directory);
    let map = store.load_value(manifest).unwrap();
    (store, map)
}

#[test]
fn matches_btree_map_across_saves_restarts_and_collections() {
    let directory = tempfile::tempdir().unwrap();
    let (mut store, mut random) = (open_store(directory.path()), StdRng::seed_from_u64(1));
    let (mut map, mut expected) = (Map::default(), BTreeMap::new());
    for round in 0..300 {
        let (previous, mut patched) = (map.clone(), expected.clone());
        for _ in 0..random.random_range(0..400) {
            let key = random.random_range(0..5000);
            if round < 100 && random.random_bool(0.8) {
                map.insert(key, create_value(key, round));
                expected.insert(key, create_value(key, round));
            } else {
                map.remove(&key);
                expected.remove(&key);
            }
            assert_eq!(map.get(&key).as_deref(), expected.get(&key));
        }
        if round % 7 == 0 {
            let manifest = store.save_value(&map).unwrap().manifest;
            store.collect_garbage().map(drop).unwrap_or_else(|error| {
                assert_eq!(error.kind(), io::ErrorKind::Interrupted);
            });
            if round % 3 == 0 {
                store.close();
                (store, map) = reopen_map(directory.path(), &manifest);
            }
        }
        assert_eq!(list_items(&map), expected);
        let start = random.random_range(0..5000);
        let expected_keys = expected.range(start + 1..).map(|item| *item.0);
        assert!(
            map.iter_after(&start)
                .map(|item| *item.key())
                .eq(expected_keys)
        );
        let get_changed_key = |pair: crate::ItemPair<u32, String>| {
            let (key, old, new) = pair.as_parts();
            (old != new).then_some(*key)
        };
        let changed_keys = Vec::from_iter(previous.zip_unshared(&map).filter_map(get_changed_key));
        for start in changed_keys.iter().step_by(10).chain([&start]) {
            let pairs = previous.zip_unshared_from(&map, Some(start));
            let expected_keys = changed_keys.iter().copied().filter(|key| key >= start);
            assert!(pairs.filter_map(get_changed_key).eq(expected_keys));
        }
        for pair in previous.zip_unshared(&map) {
            let (key, old, new) = pair.as_parts();
            assert_eq!(patched.remove(key).as_ref(), old);
            patched.extend(new.map(|value| (*key, value.clone())));
        }
        assert_eq!(patched, expected);
        let rebuilt = Map::from_iter(expected.clone().into_iter().rev());
        assert!(
            encode_stream(&map) == encode_stream(&rebuilt),
            "round {round}"
        );
    }
}

#[test]
fn keys_without_boundaries_give_bounded_pages() {
    let keys = Vec::from_iter((0..5000u32).filter(|key| compute_rank(key) == 0));
    let mut map = Map::from_iter(keys.iter().map(|key| (*key, create_value(*key, 0))));
    let store = PageStore::create_in_memory();
    for removed in keys.chunks(1000) {
        store.save_value(&map).unwrap();
        let mut changed = map.clone();
        changed.insert(removed[0], String::new());
        assert!(map.zip_unshared(&changed).count() <= MAX_PAGE_LENGTH);
        removed.iter().for_each(|key| map.remove(key));
        assert!(
            map.iter()
                .all(|item| item.key() > &removed[removed.len() - 1])
        );
    }
    assert!(map.is_empty());
}

#[test]
fn batch_sees_the_changes_made_during_it() {
    let mut map = Map::default();
    batch_lookups(|| {
        for (key, version) in (0..3).flat_map(|version| (0..2000).map(move |key| (key, version))) {
            map.insert(key, create_value(key, version));
            assert_eq!(map.get(&key).as_deref(), Some(&create_value(key, version)));
        }
    });
}

#[test]
fn merges_disjoint_insertions() {
    let base = create_map(3000, 0);
    let (mut left, mut right, mut expected) = (base.clone(), base.clone(), list_items(&base));
    for (map, keys) in [(&mut left, 2900..3100), (&mut right, 10..20)] {
        for key in keys {
            map.insert(key, create_value(key, 1));
            expected.insert(key, create_value(key, 1));
        }
    }
    assert_eq!(list_items(&Map::merge(&base, &left, &right)), expected);
    assert_eq!(list_items(&Map::merge(&base, &right, &left)), expected);
}

#[test]
fn cache_is_bounded_and_a_miss_does_not_block() {
    let directory = tempfile::tempdir().unwrap();
    let (store, map) = (open_store(directory.path()), create_map(20_000, 0));
    let manifest = store.save_value(&map).unwrap().manifest;
    assert_eq!(map.iter().count(), 20_000);
    assert!(store.get_statistics().cached_size <= 2 * SMALL_CACHE_SIZE as u64);

    let store = PageStore::open(directory.path().join("pages"), 1 << 20);
    let map: Map = store.load_value(&manifest).unwrap();
    assert!(read_cached(|| map.get(&12_345)).is_err());
    assert_eq!(store.get_statistics().read_count, 0);
    assert!(map.get(&12_345).is_some());
    let value = read_cached(|| map.get(&12_345)).unwrap();
    assert_eq!(value.as_deref(), Some(&create_value(12_345, 0)));
    assert_eq!(store.get_statistics().read_count, 3);
    for _ in 0..3 {
        assert_eq!(scan_pages(|| map.iter().count()), 20_000);
    }
    assert!(read_cached(|| map.get(&12_345)).is_ok());
    assert!(read_cached(|| map.iter().count()).is_err());
    drop((value, map));
    assert_eq!(store.get_statistics().cached_size, 0);
}

#[test]
fn repeated_read_finds_its_held_pages_after_their_eviction() {
    let directory = tempfile::tempdir().unwrap();
    let (store, map) = (open_store(directory.path()), create_map(20_000, 0));
    store.save_value(&map).unwrap();
    let pages = HeldPages::record_reads(|| drop(map.get(&1234)));
    assert_eq!(map.iter().count(), 20_000);
    let get_value = || read_cached(|| map.get(&1234).as_deref().cloned()).ok();
    assert_eq!(get_value(), None);
    let value = pages.serve_reads(|| batch_lookups(get_value));
    assert_eq!(value, Some(Some(create_value(1234, 0))));
    assert_eq!(get_value(), None);
}

#[test]
fn damaged_page_is_an_error_until_it_is_repaired() {
    let directory = tempfile::tempdir().unwrap();
    let original = create_map(2000, 0);
    let manifest = open_store(directory.path())
        .save_value(&create_map(2000, 0))
        .unwrap()
        .manifest;
    let path = directory.path().join("pages/pages.sqlite");
    let (content, value) = (fs::read(&path).unwrap(), create_value(1000, 0));
    let offset = content
        .windows(value.len())
        .rposition(|bytes| bytes == value.as_bytes());
    let file = fs::File::options().write(true).open(&path).unwrap();
    file.write_all_at(b"V", offset.unwrap() as u64).unwrap();

    let (store, map) = reopen_map(directory.path(), &manifest);
    assert!(catch_read_error(|| map.get(&1000)).is_err());
    assert!(catch_read_error(|| map.iter().count()).is_err());
    assert!(map.get(&0).is_some());
    let (export, hashes) = (
        Export::new(original.clone()).unwrap(),
        store.recheck_unreadable_pages(),
    );
    assert_eq!(hashes.len(), 1);
    store
        .repair_pages(export.find_records(&hashes, Vec::new()))
        .unwrap();
    assert!(!store.has_unreadable_pages());
    assert_eq!(
        list_items(&reopen_map(directory.path(), &manifest).1),
        list_items(&original)
    );
}

#[test]
fn map_of_a_damaged_store_reads_from_its_replacement() {
    let [directory, new_directory] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let saved = open_store(directory.path()).save_value(&create_map(2000, 0));
    let (store, map) = reopen_map(directory.path(), &saved.unwrap().manifest);
    let connection = rusqlite::Connection::open(directory.path().join("pages/pages.sqlite"));
    (connection.unwrap().execute("DELETE FROM pages", [])).unwrap();
    let replacement = open_store(new_directory.path());
    store.set_replacement(replacement.clone());
    assert!(catch_read_error(|| map.get(&1000)).is_err());

    replacement.save_value(&create_map(2000, 0)).unwrap();
    assert_eq!(store.recheck_unreadable_pages(), []);
    assert_eq!(list_items(&map), list_items(&create_map(2000, 0)));
}

#[test]
fn save_fails_after_the_database_is_deleted() {
    let directory = tempfile::tempdir().unwrap();
    let (store, map) = (open_store(directory.path()), create_map(2000, 0));
    store.save_value(&map).unwrap();
    fs::remove_dir_all(directory.path().join("pages")).unwrap();
    // The second attempt has no open connection.
    for _ in 0..2 {
        let error = store.save_value(&map).err().unwrap();
        assert_eq!(error.kind(), io::ErrorKind::InvalidData);
    }
}

#[test]
fn old_copy_of_the_database_is_refused() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("pages/pages.sqlite");
    let save_version =
        |version| open_store(directory.path()).save_value(&create_map(2000, version));
    let earlier = save_version(0).unwrap().manifest;
    let old_content = fs::read(&path).unwrap();
    let later = save_version(1).unwrap().manifest;
    fs::write(path, old_content).unwrap();
    assert!(
        open_store(directory.path())
            .load_value::<Map>(&later)
            .is_err()
    );
    assert_eq!(
        list_items(&reopen_map(directory.path(), &earlier).1),
        list_items(&create_map(2000, 0))
    );
}

#[test]
fn manifest_without_its_database_is_refused() {
    let directory = tempfile::tempdir().unwrap();
    let manifest = open_store(directory.path())
        .save_value(&create_map(2000, 0))
        .unwrap()
        .manifest;
    fs::remove_dir_all(directory.path().join("pages")).unwrap();
    let result = open_store(directory.path()).load_value::<Map>(&manifest);
    assert_eq!(result.err().unwrap().kind(), io::ErrorKind::InvalidData);
}

/// Returns the copy, and the number of pages that it took.
fn pull_map(store: &Arc<PageStore>, map: &Map, max_reply_count: usize) -> (io::Result<Map>, usize) {
    let (export, mut reply_count, mut page_count) = (Export::new(map.clone()).unwrap(), 0, 0);
    let result = store.pull_value(export.get_manifest(), LostPages::Refused, |hashes| {
        reply_count += 1;
        let records = export.read_records(&hashes[..hashes.len().min(10)])?;
        page_count += records.len();
        (reply_count <= max_reply_count)
            .then_some(records)
            .ok_or(io::ErrorKind::TimedOut.into())
    });
    (result, page_count)
}

#[test]
fn pull_requests_only_missing_pages() {
    let directory = tempfile::tempdir().unwrap();
    let (store, mut map) = (open_store(directory.path()), create_map(20_000, 0));
    let total_count = pull_map(&PageStore::create_in_memory(), &map, usize::MAX).1;
    assert!(pull_map(&store, &map, 50).0.is_err());
    let (copy, resumed_count) = pull_map(&store, &map, usize::MAX);
    assert_eq!(list_items(&copy.unwrap()), list_items(&map));
    assert!(
        resumed_count < total_count - 300,
        "{resumed_count} of {total_count}"
    );
    map.insert(777, String::new());
    let (copy, changed_count) = pull_map(&store, &map, usize::MAX);
    assert_eq!(
        (list_items(&copy.unwrap()), changed_count),
        (list_items(&map), 3)
    );
}

#[test]
fn pull_refuses_a_wrong_record() {
    let export = Export::new(create_map(2000, 0)).unwrap();
    let store = PageStore::create_in_memory();
    for reply in [vec![], vec![vec![0, 1, 2].into()]] {
        assert!(
            store
                .pull_value::<Map>(export.get_manifest(), LostPages::Refused, |_| Ok(
                    reply.clone()
                ))
                .is_err()
        );
    }
}

#[test]
fn unwritable_store_keeps_serving_and_saves_later() {
    let directory = tempfile::tempdir().unwrap();
    // A file in the place of the parent directory fails every write, also for root.
    let parent = directory.path().join("parent");
    fs::write(&parent, "").unwrap();
    let (store, map) = (open_store(&parent), create_map(5000, 0));
    assert!(store.save_value(&map).is_err());
    let copy = pull_map(&store, &create_map(5000, 1), usize::MAX)
        .0
        .unwrap();
    assert_eq!(list_items(&copy), list_items(&create_map(5000, 1)));
    assert_eq!(list_items(&map), list_items(&create_map(5000, 0)));
    fs::remove_file(&parent).unwrap();
    let manifest = store.save_value(&(map, copy)).unwrap().manifest;
    let (map, copy): (Map, Map) = open_store(&parent).load_value(&manifest).unwrap();
    assert_eq!(list_items(&map), list_items(&create_map(5000, 0)));
    assert_eq!(list_items(&copy), list_items(&create_map(5000, 1)));
}

#[test]
fn collection_keeps_what_any_map_or_process_can_read() {
    let directory = tempfile::tempdir().unwrap();
    let store = open_store(directory.path());
    let [held, dropped] = [0, 1].map(|version| create_map(5000, version));
    store.save_value(&held).unwrap();
    let held_size = store.get_statistics().stored_size;
    let manifest = store.save_value(&dropped).unwrap().manifest;
    let other_process = reopen_map(directory.path(), &manifest);
    drop(dropped);
    assert_eq!(
        store.collect_garbage().unwrap_err().kind(),
        io::ErrorKind::Interrupted
    );
    assert_eq!(
        list_items(&other_process.1),
        list_items(&create_map(5000, 1))
    );
    drop(other_process);
    // Only an iterator refers to the pages.
    let iterator = held.iter();
    drop(held);
    assert!(store.collect_garbage().unwrap() > 100);
    assert!(store.get_statistics().stored_size <= held_size);
    assert_eq!(iterator.count(), 5000);
    store.collect_garbage().unwrap();
    assert_eq!(store.get_statistics().stored_size, 0);
}

#[test]
fn pages_that_recur_during_collections_survive() {
    let directory = tempfile::tempdir().unwrap();
    let (store, has_ended) = (open_store(directory.path()), AtomicBool::new(false));
    store.save_value(&create_map(3000, 0)).unwrap();
    std::thread::scope(|scope| {
        scope.spawn(|| {
            while !has_ended.load(Relaxed) {
                let error = store.collect_garbage().err();
                assert!(error.is_none_or(|error| error.kind() == io::ErrorKind::Interrupted));
            }
        });
        let result = catch_read_error(|| {
            (0..30).all(|round| {
                let original = create_map(3000, round % 2);
                let map = match round % 3 {
                    0 => create_map(3000, round % 2),
                    1 => pull_map(&store, &original, usize::MAX).0.unwrap(),
                    _ => PageStore::read_stream(&encode_stream(&original)[..]).unwrap(),
                };
                let saved_value = store.save_value(&map).unwrap();
                let saved = store.load_value(&saved_value.manifest).unwrap();
                drop(map);
                list_items(&saved) == list_items(&original)
            })
        });
        has_ended.store(true, Relaxed);
        assert!(result.unwrap());
    });
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Directory(PagedMap<u32, Directory>);

#[test]
fn nested_maps_are_inlined_while_small() {
    let mut directory = Directory::default();
    for _ in 0..256 {
        let siblings = (1..2000).step_by(20).map(|key| (key, Directory::default()));
        directory = Directory(siblings.chain([(0, directory)]).collect());
    }
    let stream = encode_stream(&directory);
    let copy: Directory = PageStore::read_stream(&stream[..]).unwrap();
    let levels = std::iter::successors(Some(copy), |parent| parent.0.get(&0).as_deref().cloned());
    assert_eq!(levels.count(), 257);
    for length in (0..stream.len()).step_by(stream.len() / 50) {
        assert!(PageStore::read_stream::<Directory>(&stream[..length]).is_err());
    }

    let small = Directory([(1, Directory::default())].into_iter().collect());
    let export = Export::new(Directory([(1, small)].into_iter().collect())).unwrap();
    assert_eq!(export.get_manifest().list_roots().unwrap(), []);
}

#[test]
fn store_maps_no_file() {
    let directory = tempfile::tempdir().unwrap();
    let saved = open_store(directory.path()).save_value(&create_map(2000, 0));
    let (store, map) = reopen_map(directory.path(), &saved.unwrap().manifest);
    store.save_value(&create_map(2000, 1)).unwrap();
    assert_eq!(list_items(&map), list_items(&create_map(2000, 0)));
    let mappings = fs::read_to_string("/proc/self/maps").unwrap();
    assert!(!mappings.contains(directory.path().to_str().unwrap()));
}

/// As in a restart in place.
#[test]
fn closed_store_keeps_reading_while_its_successor_writes() {
    let directory = tempfile::tempdir().unwrap();
    let get_length = |name| {
        let path = directory.path().join("pages").join(name);
        fs::metadata(path).unwrap().len()
    };
    let saved = open_store(directory.path()).save_value(&create_map(2000, 0));
    let (predecessor, map) = reopen_map(directory.path(), &saved.unwrap().manifest);
    predecessor.close();
    let (successor, initial_length) = (open_store(directory.path()), get_length("pages.sqlite"));
    let save_version = |version| successor.save_value(&create_map(20_000, version)).unwrap();
    let mut version = 0;
    while get_length("pages.sqlite-wal") < 20 << 20 {
        version += 1;
        save_version(version);
        assert_eq!(list_items(&map), list_items(&create_map(2000, 0)));
        assert_eq!(get_length("pages.sqlite"), initial_length);
    }
    let expected = list_items(&create_map(20_000, version));
    let manifest = save_version(version).manifest;
    assert_eq!(
        list_items(&reopen_map(directory.path(), &manifest).1),
        expected
    );
    drop((predecessor, map));
    save_version(version);
    assert_eq!(get_length("pages.sqlite-wal"), 0);
    assert_eq!(
        list_items(&reopen_map(directory.path(), &manifest).1),
        expected
    );
}

#[test]
fn concurrent_reads_are_unaffected_by_commits_and_checkpoints() {
    let directory = tempfile::tempdir().unwrap();
    let saved = open_store(directory.path()).save_value(&create_map(5000, 0));
    let (store, map) = reopen_map(directory.path(), &saved.unwrap().manifest);
    let expected = list_items(&create_map(5000, 0));
    std::thread::scope(|scope| {
        let writer = scope.spawn(|| {
            for version in 1..30 {
                store.save_value(&create_map(5000, version)).unwrap();
                store.collect_garbage().unwrap();
            }
        });
        let writer = Arc::new(writer);
        for _ in 0..4 {
            let (writer, map, expected) = (writer.clone(), &map, &expected);
            scope.spawn(move || {
                while !writer.is_finished() {
                    assert_eq!(list_items(map), *expected);
                }
            });
        }
    });
}

#[test]
fn save_fails_after_the_log_has_lost_commits() {
    let directory = tempfile::tempdir().unwrap();
    let saved = open_store(directory.path()).save_value(&create_map(2000, 0));
    // It prevents checkpoints.
    let _other_reader = reopen_map(directory.path(), &saved.unwrap().manifest);
    let (store, map) = (open_store(directory.path()), create_map(2000, 1));
    store.save_value(&map).unwrap();
    fs::write(directory.path().join("pages/pages.sqlite-wal"), b"").unwrap();
    let error = store.save_value(&map).err().unwrap();
    assert_eq!(error.kind(), io::ErrorKind::InvalidData);
}

#[test]
fn pull_to_unwritable_store_has_bounded_memory() {
    let directory = tempfile::tempdir().unwrap();
    fs::write(directory.path().join("file"), b"").unwrap();
    let (store, mut map) = (open_store(&directory.path().join("file")), Map::default());
    for key in 0..1000 {
        map.insert(key, key.to_string() + &"x".repeat(100_000));
    }
    assert!(pull_map(&store, &map, usize::MAX).0.is_err());
    assert!(store.get_statistics().stored_size < 70 << 20);
}

#[test]
fn pull_omits_only_pages_that_are_known_to_be_lost() {
    let directory = tempfile::tempdir().unwrap();
    let saved = open_store(directory.path()).save_value(&create_map(2000, 0));
    let connection = rusqlite::Connection::open(directory.path().join("pages/pages.sqlite"));
    let deletion = "DELETE FROM pages WHERE instr(record, ?)";
    assert_eq!(
        (connection.unwrap()).execute(deletion, [create_value(1000, 0).as_bytes()]),
        Ok(1)
    );
    let (store, map) = reopen_map(directory.path(), &saved.unwrap().manifest);
    let (export, receiver) = (Export::new(map).unwrap(), PageStore::create_in_memory());
    let pull_copy = |lost_pages| {
        receiver.pull_value::<Map>(export.get_manifest(), lost_pages, |hashes| {
            export.read_surviving_records(hashes)
        })
    };
    assert!(pull_copy(LostPages::Accepted).is_err());
    store.set_lost_pages(store.recheck_unreadable_pages());
    assert!(pull_copy(LostPages::Refused).is_err());
    let copy = pull_copy(LostPages::Accepted).unwrap();
    assert_eq!(
        receiver.recheck_unreadable_pages(),
        store.recheck_unreadable_pages()
    );
    assert!(catch_read_error(|| copy.get(&1000)).is_err());
    assert_eq!(*copy.get(&0).unwrap(), create_value(0, 0));
}

/// A connection with SQLite's own index stands for a process of release 0.5.0.
#[test]
fn reader_with_mapped_index_sees_later_commits() {
    let directory = tempfile::tempdir().unwrap();
    let store = open_store(directory.path());
    store.save_value(&create_map(2000, 0)).unwrap();
    let handle = fs::File::open(directory.path().join("pages")).unwrap();
    handle.lock_shared().unwrap();
    let connection =
        rusqlite::Connection::open(directory.path().join("pages/pages.sqlite")).unwrap();
    for version in 1..5 {
        let query = "SELECT commits FROM counts";
        let commit_count = connection.query_row(query, [], |row| row.get(0));
        assert_eq!(commit_count, Ok(store.get_counts().commit_count as i64));
        store.save_value(&create_map(2000, version)).unwrap();
    }
}
