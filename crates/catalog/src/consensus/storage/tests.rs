use std::fs;

use openraft::{
    EntryPayload, LogIdOptionExt, RaftSnapshotBuilder,
    storage::{RaftLogStorage, RaftStateMachine},
};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use tempfile::TempDir;

use super::{
    log_file::{LogContent, Record, estimate_length},
    *,
};
use crate::consensus::types::{Entry, LeaderId, LogId, Proposal};

const CACHE_SIZE: usize = 1 << 20;

fn create_entry(index: u64) -> Entry {
    Entry {
        log_id: LogId::new(
            LeaderId {
                term: 1,
                node_id: 1,
            },
            index,
        ),
        payload: EntryPayload::Blank,
    }
}

fn load_files(files: &[(&str, &[u8])]) -> (Storage, TempDir) {
    let directory = tempfile::tempdir().unwrap();
    for (name, content) in files {
        fs::write(directory.path().join(name), content).unwrap();
    }
    let storage = Storage::open(directory.path(), SharedPosition::default(), CACHE_SIZE).unwrap();
    storage.load();
    // A write in progress would keep `directory` from being deleted.
    futures::executor::block_on(tokio::task::unconstrained(storage.log.flush()));
    (storage, directory)
}

/// Returns the disk's condition and the last index after loading `files`.
fn inspect_files(files: &[(&str, &[u8])]) -> (DiskCondition, Option<u64>) {
    let (Storage { log, .. }, _directory) = load_files(files);
    (
        log.get_metadata().condition,
        log.get_last_log_id().map(|log_id| log_id.index),
    )
}

/// Returns the log file after each of the entries 0 to 2.
async fn write_entries(storage: &Storage) -> Vec<Vec<u8>> {
    storage
        .log
        .update_metadata(|metadata| metadata.condition = DiskCondition::Intact);
    let mut versions = Vec::new();
    for index in 0..3 {
        storage.log.append_entry(create_entry(index));
        storage.log.flush().await;
        versions.push(fs::read(storage.directory.path.join(LOG_FILE)).unwrap());
    }
    versions
}

/// Returns each truncation of `content`, and `content` with each byte altered.
fn list_damaged_versions(content: &[u8]) -> impl Iterator<Item = Vec<u8>> {
    (0..content.len()).flat_map(|offset| {
        let mut altered = content.to_vec();
        altered[offset] ^= 0x40;
        [altered, content[..offset].to_vec()]
    })
}

#[tokio::test]
async fn torn_append_is_dropped_and_is_not_damage() {
    let (storage, _directory) = load_files(&[]);
    let versions = write_entries(&storage).await;
    let (durable, appended) = (&versions[1], &versions[2][versions[1].len()..]);
    for torn in list_damaged_versions(appended) {
        let content = [&durable[..], &torn].concat();
        assert_eq!(
            inspect_files(&[(LOG_FILE, &content)]),
            (DiskCondition::Intact, Some(1))
        );
    }
    // The entry was synced and acknowledged, but the header's update was lost.
    let content = [durable, appended].concat();
    assert_eq!(
        inspect_files(&[(LOG_FILE, &content)]),
        (DiskCondition::Intact, Some(2))
    );
}

/// Returns the number of bytes that this thread has passed to write system calls.
fn count_written_bytes() -> usize {
    let counters = fs::read_to_string("/proc/thread-self/io").unwrap();
    let mut lines = counters.lines();
    let count = lines.find_map(|line| line.strip_prefix("wchar: "));
    count.unwrap().parse().unwrap()
}

/// After a failed `fsync`, the page cache holds such entries as clean pages that the disk lacks.
#[tokio::test]
async fn entries_past_the_durable_length_are_written_again_at_load() {
    let (storage, _directory) = load_files(&[]);
    let versions = write_entries(&storage).await;
    let (durable, unconfirmed) = (&versions[0], &versions[2][versions[0].len()..]);
    // The log's writer must do so before any of the loaded entries is acknowledged.
    let count_bytes_written_by_load = async |content: &[u8]| {
        let directory = tempfile::tempdir().unwrap();
        fs::write(directory.path().join(LOG_FILE), content).unwrap();
        let storage =
            Storage::open(directory.path(), SharedPosition::default(), CACHE_SIZE).unwrap();
        storage.load();
        storage
            .log
            .wait_until_durable(Some(create_entry(2).log_id))
            .await;
        let loaded = fs::read(directory.path().join(LOG_FILE)).unwrap();
        assert_eq!(loaded, versions[2]);
        let (sender, receiver) = std::sync::mpsc::channel();
        let send_count = move || sender.send(count_written_bytes()).map_err(io::Error::other);
        storage
            .log
            .send_request(log_writer::WriteRequest::SaveSnapshot(Box::new(send_count)));
        receiver.recv().unwrap()
    };
    assert_eq!(
        count_bytes_written_by_load(&[durable, unconfirmed].concat()).await,
        count_bytes_written_by_load(&versions[2]).await + unconfirmed.len()
    );
}

#[tokio::test]
async fn any_damage_to_either_file_is_detected() {
    let (mut storage, directory) = load_files(&[]);
    let unpurged_log = write_entries(&storage).await.remove(0);
    let entries = futures::stream::iter([0, 1].map(|index| Ok((create_entry(index), None))));
    storage
        .state
        .acquire_state_machine()
        .await
        .apply(entries)
        .await
        .unwrap();
    storage.state.build_snapshot().await.unwrap();
    storage.log.purge(create_entry(1).log_id).await.unwrap();
    storage.log.flush().await;
    let [log, snapshot] =
        [LOG_FILE, SNAPSHOT_FILE].map(|name| fs::read(directory.path().join(name)).unwrap());
    let (log, snapshot) = ((LOG_FILE, &log[..]), (SNAPSHOT_FILE, &snapshot[..]));

    assert_eq!(inspect_files(&[]), (DiskCondition::Empty, None));
    assert_eq!(
        inspect_files(&[log, snapshot]),
        (DiskCondition::Intact, Some(2))
    );
    // A crash between installing a snapshot and purging the log.
    assert_eq!(
        inspect_files(&[(LOG_FILE, &unpurged_log), snapshot]),
        (DiskCondition::Intact, Some(1))
    );
    for ((name, content), other_file) in [(log, snapshot), (snapshot, log)] {
        assert_eq!(inspect_files(&[other_file]).0, DiskCondition::Damaged);
        for damaged in list_damaged_versions(content) {
            assert_eq!(
                inspect_files(&[(name, &damaged), other_file]).0,
                DiskCondition::Damaged
            );
        }
    }
}

#[test]
fn directory_is_locked() {
    let directory = tempfile::tempdir().unwrap();
    let open_storage = || Storage::open(directory.path(), SharedPosition::default(), CACHE_SIZE);
    let _storage = open_storage().unwrap();
    assert!(
        open_storage().is_err_and(|error| error.to_string().contains("in use by another origin"))
    );
}

#[tokio::test]
async fn rejected_files_stay_until_the_log_changes() {
    let (storage, _directory) = load_files(&[]);
    let log = write_entries(&storage).await.remove(2);
    let files = [
        (LOG_FILE, &log[..log.len() - 1]),
        (SNAPSHOT_FILE, b"unreadable"),
    ];
    let directory = tempfile::tempdir().unwrap();
    for (name, content) in files {
        fs::write(directory.path().join(name), content).unwrap();
    }
    let storage = Storage::open(directory.path(), SharedPosition::default(), CACHE_SIZE).unwrap();
    storage.load();
    storage.close();
    for (name, content) in files {
        assert_eq!(fs::read(directory.path().join(name)).unwrap(), content);
    }
    let (_storage, directory) = load_files(&files);
    assert!(!directory.path().join(SNAPSHOT_FILE).exists());
}

#[tokio::test]
async fn entry_below_its_predecessor_is_damage() {
    let (storage, directory) = load_files(&[]);
    write_entries(&storage).await;
    let mut entry = create_entry(3);
    entry.log_id.leader_id.term = 0;
    storage.log.append_entry(entry);
    storage.log.flush().await;
    let log = fs::read(directory.path().join(LOG_FILE)).unwrap();
    assert_eq!(
        inspect_files(&[(LOG_FILE, &log)]),
        (DiskCondition::Damaged, Some(2))
    );
}

#[tokio::test]
async fn appends_continue_after_a_failed_compaction() {
    let (mut storage, directory) = load_files(&[]);
    write_entries(&storage).await;
    fs::create_dir(directory.path().join("log.tmp")).unwrap();
    storage.log.purge(create_entry(1).log_id).await.unwrap();
    storage.log.append_entry(create_entry(3));
    (tokio::time::timeout(Duration::from_secs(30), storage.log.flush()).await).unwrap();
    let log = fs::read(directory.path().join(LOG_FILE)).unwrap();
    assert_eq!(
        inspect_files(&[(LOG_FILE, &log)]),
        (DiskCondition::Intact, Some(3))
    );
}

#[tokio::test]
async fn reservation_fails_until_the_log_is_loaded() {
    let directory = tempfile::tempdir().unwrap();
    let storage = Storage::open(directory.path(), SharedPosition::default(), CACHE_SIZE).unwrap();
    assert!(storage.log.reserve_space(1).await.is_err());
    storage.load();
    storage.log.flush().await;
    assert!(storage.log.reserve_space(1).await.unwrap());
}

#[test]
fn estimated_length_equals_the_sum_over_the_entries() {
    let (mut content, mut rng) = (LogContent::default(), StdRng::seed_from_u64(1));
    for _ in 0..2000 {
        let first_index = content.metadata.purged.next_index();
        let next_index = content.get_last_log_id().next_index();
        let index = rng.random_range(first_index..=next_index);
        match rng.random_range(0..50) {
            0 => content.clear(),
            1..3 => content.purge_entries(create_entry(index).log_id),
            3..5 => content.apply_record(Record::Truncation {
                first_removed_index: index,
            }),
            _ => content.apply_record(Record::Entry(Entry {
                payload: EntryPayload::Normal(Proposal {
                    command: vec![0; rng.random_range(0..100)].into(),
                    voters_version: None,
                }),
                ..create_entry(next_index)
            })),
        }
        for index in [0, index, next_index, next_index + 1] {
            let expected: u64 = content.iter_entries_from(index).map(estimate_length).sum();
            assert_eq!(content.estimate_length_from(index), expected);
        }
    }
}
