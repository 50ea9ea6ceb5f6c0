//! Only one process changes a store, and its findings outlive it.

use std::{fs, io::Write};

use splitkey_store::{BlobRef, BlobStore};

#[test]
fn store_refuses_every_change_after_its_handover() {
    let directory = tempfile::tempdir().unwrap();
    let store = BlobStore::open(&directory).unwrap();
    let (stored, staged) = (store.insert(b"a").unwrap(), BlobRef::from_content(b"b"));
    let mut writer = store.create_writer(staged).unwrap();
    writer.write_all(b"b").unwrap();
    store.hand_over().unwrap();

    assert!(store.remove(stored).is_err() && store.contains(stored));
    assert!(store.commit(vec![writer.finish().unwrap()]).is_err() && !store.has_copy(staged));
    assert!(store.create_writer(staged).is_err());
}

#[test]
fn corruption_is_known_after_a_restart_until_the_blob_is_intact() {
    let directory = tempfile::tempdir().unwrap();
    let open_store = || BlobStore::open(&directory).unwrap();
    let blob = open_store().insert(b"a").unwrap();
    let path = open_store().get_path(blob);
    for is_transient in [false, true] {
        fs::write(&path, b"b").unwrap();
        assert!(open_store().verify_blob(blob).is_err());
        assert!(!open_store().contains(blob));
        if is_transient {
            fs::write(&path, b"a").unwrap();
            open_store().verify_blob(blob).unwrap();
        } else {
            open_store().insert(b"a").unwrap();
        }
        assert!(open_store().contains(blob));
    }
}

#[test]
fn successor_removes_blobs_once_its_predecessor_releases_the_removal_lock() {
    let directory = tempfile::tempdir().unwrap();
    let predecessor = BlobStore::open(&directory).unwrap();
    let blob = predecessor.insert(b"a").unwrap();
    predecessor.hand_over().unwrap();
    let successor = BlobStore::open(&directory).unwrap();
    assert!(!successor.remove(blob).unwrap());
    predecessor.release_removal_lock().unwrap();
    assert!(successor.remove(blob).unwrap());
}

/// As after a lazy unmount, the store's path leads to another directory.
#[test]
fn detached_store_writes_nothing_at_its_former_path() {
    let parent = tempfile::tempdir().unwrap();
    let path = parent.path().join("blobs");
    let store = BlobStore::open(&path).unwrap();
    std::fs::rename(&path, parent.path().join("detached")).unwrap();
    std::fs::create_dir(&path).unwrap();
    assert!(store.insert(b"content").is_err());
    assert_eq!(path.read_dir().unwrap().count(), 0);
}
