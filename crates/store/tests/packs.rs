//! Durability, erasure and repair of packed blobs.

use std::{
    collections::BTreeSet,
    fs,
    io::{self, ErrorKind},
    os::unix::fs::{FileExt, MetadataExt},
    path::PathBuf,
};

use rand::prelude::*;
use splitkey_store::{BatchWriter, BlobRef, BlobStore, ReadError, check_format_version};
use tempfile::TempDir;

const ENTRY_SIZE: usize = 48;
const BLOB_COUNT: usize = 40;

fn generate_contents(seed: u64) -> Vec<Vec<u8>> {
    let mut random = StdRng::seed_from_u64(seed);
    let sizes = [32, 4095, 4096, 4097, 65_536, 65_537, 262_144, 1000];
    Vec::from_iter(sizes.iter().cycle().take(BLOB_COUNT).map(|size| {
        let mut content = vec![0; *size];
        random.fill_bytes(&mut content);
        content
    }))
}

fn stage_batch<'a>(
    store: &'a BlobStore,
    contents: &[Vec<u8>],
) -> io::Result<(BatchWriter<'a>, Vec<BlobRef>)> {
    let blobs = Vec::from_iter(
        contents
            .iter()
            .map(|content| BlobRef::from_content(content)),
    );
    let mut batch = BatchWriter::create(store, &blobs)?;
    for (blob, content) in blobs.iter().zip(contents) {
        batch.write_blob(*blob, |output| output.write_all(content))?;
    }
    Ok((batch, blobs))
}

fn insert_batch(store: &BlobStore, contents: &[Vec<u8>]) -> Vec<BlobRef> {
    let (batch, blobs) = stage_batch(store, contents).unwrap();
    batch.commit().unwrap();
    blobs
}

/// A store with one pack.
fn create_store() -> (TempDir, BlobStore, Vec<Vec<u8>>, Vec<BlobRef>) {
    let directory = TempDir::new().unwrap();
    let (store, contents) = (BlobStore::open(&directory).unwrap(), generate_contents(1));
    let blobs = insert_batch(&store, &contents);
    assert_eq!(list_packs(&store).len(), 1);
    (directory, store, contents, blobs)
}

fn reopen_store(store: BlobStore) -> BlobStore {
    let directory = store.get_directory().to_owned();
    drop(store);
    BlobStore::open(directory).unwrap()
}

fn list_packs(store: &BlobStore) -> Vec<PathBuf> {
    let entries = fs::read_dir(store.get_directory().join("packs")).unwrap();
    Vec::from_iter(entries.map(|entry| entry.unwrap().path()))
}

/// Returns each pack that has `bytes`, and their offset.
fn search_packs(store: &BlobStore, bytes: &[u8]) -> Vec<(fs::File, u64)> {
    Vec::from_iter(list_packs(store).into_iter().filter_map(|path| {
        let pack = fs::read(&path).unwrap();
        let offset = (pack.windows(bytes.len())).position(|window| window == bytes)?;
        Some((
            fs::File::options().write(true).open(path).unwrap(),
            offset as u64,
        ))
    }))
}

#[track_caller]
fn assert_blobs(store: &BlobStore, expected: &[BlobRef]) {
    let listed = BTreeSet::from_iter(store.list().map(Result::unwrap));
    assert_eq!(listed, BTreeSet::from_iter(expected.iter().copied()));
    for blob in listed {
        assert!(store.contains(blob));
        store.verify_blob(blob).unwrap();
        (store.read_verified(blob, 0, &mut vec![0; blob.size as usize])).unwrap();
    }
}

#[test]
fn store_of_version_1_keeps_its_files_and_its_version_until_the_first_pack() {
    let directory = TempDir::new().unwrap();
    let check_version_1 = || check_format_version(directory.path(), "splitkey-blob-store", 1);
    check_version_1().unwrap();
    let old_blob = BlobRef::from_content(b"old");
    let shard = directory.path().join(&old_blob.hash.to_string()[..2]);
    fs::create_dir(&shard).unwrap();
    fs::write(shard.join(format!("{}-3", old_blob.hash)), "old").unwrap();

    let store = BlobStore::open(&directory).unwrap();
    assert_blobs(&store, &[old_blob]);
    check_version_1().unwrap();
    let mut contents = generate_contents(1);
    contents.extend([Vec::new(), vec![1; 300_000]]);
    let mut blobs = insert_batch(&store, &contents);
    assert!(
        check_version_1().is_err(),
        "release 0.2.0 would ignore the pack"
    );
    blobs.push(old_blob);
    assert_blobs(&reopen_store(store), &blobs);
}

#[test]
fn batch_stores_only_verified_and_committed_blobs() {
    let (_directory, store, _, mut expected) = create_store();
    std::mem::forget(stage_batch(&store, &generate_contents(2)));
    let contents = generate_contents(3);
    let blobs = Vec::from_iter(
        contents
            .iter()
            .map(|content| BlobRef::from_content(content)),
    );
    let mut batch = BatchWriter::create(&store, &blobs).unwrap();
    for (index, (blob, mut content)) in blobs.into_iter().zip(contents).enumerate() {
        content[0] ^= u8::from(index % 3 == 0);
        match batch.write_blob(blob, |output| output.write_all(&content)) {
            Ok(()) => expected.push(blob),
            Err(error) => assert_eq!((error.kind(), index % 3), (ErrorKind::InvalidData, 0)),
        }
        assert!(!store.contains(blob));
    }
    batch.commit().unwrap();
    assert_blobs(&reopen_store(store), &expected);
}

#[test]
fn erasure_leaves_no_byte_of_any_copy_and_frees_the_space() {
    let (_directory, store, contents, blobs) = create_store();
    store.insert(&contents[6]).unwrap();
    insert_batch(&store, &contents[4..]);
    let count_blocks = || -> u64 {
        (list_packs(&store).iter())
            .map(|path| path.metadata().unwrap().blocks())
            .sum()
    };
    let (block_count, pin) = (count_blocks(), store.pin(blobs[7]));
    for blob in &blobs[5..] {
        assert_eq!(store.remove(*blob).unwrap(), *blob != pin.blob());
    }
    store.erase_removed_blobs().unwrap();
    assert!(count_blocks() < block_count / 10);
    for index in [5, 6, 8, BLOB_COUNT - 1] {
        let content = &contents[index];
        for bytes in [
            &content[..32],
            &content[content.len() - 32..],
            &blobs[index].hash.0,
        ] {
            assert!(search_packs(&store, bytes).is_empty(), "blob {index}");
        }
    }
    let (store, kept) = (reopen_store(store), [&blobs[..5], &blobs[7..8]].concat());
    assert_blobs(&store, &kept);
    assert!(kept.iter().all(|blob| store.remove(*blob).unwrap()));
    store.erase_removed_blobs().unwrap();
    assert!(list_packs(&store).is_empty());
}

#[test]
fn erasure_that_a_power_loss_interrupted_is_completed() {
    let (_directory, store, contents, blobs) = create_store();
    // Half of the first entry was cleared, and no hole was made.
    let (pack, _) = search_packs(&store, &contents[0]).remove(0);
    pack.write_all_at(&[0; ENTRY_SIZE / 2], 0).unwrap();
    let store = reopen_store(store);
    store.erase_removed_blobs().unwrap();
    assert!(search_packs(&store, &contents[0]).is_empty());
    assert_blobs(&store, &blobs[1..]);
}

#[test]
fn corrupt_blob_is_reported_and_its_repair_survives_a_restart() {
    for repair_count in [1, BLOB_COUNT] {
        let (_directory, store, contents, blobs) = create_store();
        let (pack, offset) = search_packs(&store, &contents[0]).remove(0);
        pack.write_all_at(b"corrupt", offset).unwrap();
        let mut damage = store.subscribe_to_damage();
        assert!(matches!(
            store.verify_blob(blobs[0]),
            Err(ReadError::Corrupt(_))
        ));
        assert_eq!(damage.try_recv(), Ok(blobs[0]));
        assert!(!store.contains(blobs[0]) && store.has_copy(blobs[0]));
        insert_batch(&store, &contents[..repair_count]);
        assert_blobs(&store, &blobs);
        assert_blobs(&reopen_store(store), &blobs);
    }
}

#[test]
fn damaged_pack_loses_only_the_affected_blobs() {
    let (_directory, store, contents, blobs) = create_store();
    let (pack, last_offset) = search_packs(&store, &contents[BLOB_COUNT - 1]).remove(0);
    pack.set_len(last_offset + 1).unwrap();
    // The first entry now names the blocks of the second.
    pack.write_all_at(&[2], 36).unwrap();
    let intact = &blobs[1..BLOB_COUNT - 1];
    assert_blobs(&store, intact);
    assert!(!store.contains(blobs[0]) && !store.contains(blobs[BLOB_COUNT - 1]));
    store.erase_removed_blobs().unwrap();
    let store = reopen_store(store);
    assert_blobs(&store, intact);

    let store = reopen_store(store);
    fs::remove_file(&list_packs(&store)[0]).unwrap();
    assert!(matches!(
        store.verify_blob(blobs[1]),
        Err(ReadError::Missing(_))
    ));
    assert!(!store.contains(blobs[1]));
    store.insert(&contents[1]).unwrap();
    assert_blobs(&store, &blobs[1..2]);
    assert!(!store.contains(blobs[2]));
}

#[test]
fn replaced_process_keeps_reading_and_adds_no_pack() {
    let (directory, old_store, contents, blobs) = create_store();
    let _pin = old_store.pin(blobs[0]);
    let (late_batch, _) = stage_batch(&old_store, &generate_contents(2)).unwrap();
    old_store.hand_over().unwrap();
    assert!(late_batch.commit().is_err());
    let store = BlobStore::open(&directory).unwrap();

    insert_batch(&store, &contents);
    assert!(!store.remove(blobs[0]).unwrap());
    store.erase_removed_blobs().unwrap();
    old_store.verify_blob(blobs[0]).unwrap();
    drop(old_store);
    store.erase_removed_blobs().unwrap();
    assert_eq!(list_packs(&store).len(), 1);
    assert_blobs(&store, &blobs);
}

#[test]
fn reads_succeed_while_their_copies_are_replaced_and_erased() {
    let (_directory, store, contents, blobs) = create_store();
    let mut damage = store.subscribe_to_damage();
    std::thread::scope(|scope| {
        let writer = scope.spawn(|| {
            for round in 0..16 {
                insert_batch(&store, &contents[round % 8..]);
                store.insert(&contents[round]).unwrap();
                store.erase_removed_blobs().unwrap();
            }
        });
        while !writer.is_finished() {
            (blobs.iter()).for_each(|blob| store.verify_blob(*blob).unwrap());
        }
    });
    assert!(damage.try_recv().is_err());
    assert_blobs(&reopen_store(store), &blobs);
}

#[test]
fn pack_that_was_unreadable_for_a_time_is_not_erased() {
    let (directory, store, _, blobs) = create_store();
    let (pack_path, moved_path) = (list_packs(&store).remove(0), directory.path().join("moved"));
    // The store treats ENOENT like the EIO of a storage outage.
    fs::rename(&pack_path, &moved_path).unwrap();
    assert_blobs(&store, &[]);
    assert!(!store.contains(blobs[0]));
    fs::rename(&moved_path, &pack_path).unwrap();
    store.erase_removed_blobs().unwrap();
    assert_blobs(&reopen_store(store), &blobs);
}

#[test]
fn replaced_process_clears_no_entry_that_its_successor_has_read() {
    let (directory, old_store, contents, blobs) = create_store();
    assert!(old_store.remove(blobs[1]).unwrap());
    old_store.hand_over().unwrap();
    let store = BlobStore::open(&directory).unwrap();
    assert!(store.contains(blobs[1]));
    assert!(old_store.insert(&contents[0]).is_err());
    assert!(old_store.erase_removed_blobs().is_err());
    drop(old_store);
    assert_blobs(&reopen_store(store), &blobs);
}

#[test]
fn store_opens_while_the_replaced_process_discards_its_unfinished_writes() {
    let (directory, mut store, _, blobs) = create_store();
    for _ in 0..20 {
        let writers = Vec::from_iter((0..200).map(|_| store.create_writer(blobs[0]).unwrap()));
        store.hand_over().unwrap();
        std::thread::scope(|scope| {
            scope.spawn(|| drop(writers));
            store = BlobStore::open(&directory).unwrap();
        });
    }
}

#[test]
fn blob_that_a_truncation_has_cut_is_no_copy() {
    let (_directory, store, contents, blobs) = create_store();
    let (file, offset) = search_packs(&store, &contents[2]).remove(0);
    file.set_len(offset + 1).unwrap();
    let presence = Vec::from_iter(blobs.iter().map(|blob| store.contains(*blob)));
    assert_eq!(
        presence,
        Vec::from_iter((0..BLOB_COUNT).map(|index| index < 2))
    );
    store.insert(&contents[2]).unwrap();
    assert!(store.contains(blobs[2]));
}
