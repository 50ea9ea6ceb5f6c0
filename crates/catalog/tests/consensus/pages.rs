//! The catalog's pages on disk: starts, catching up and damage.

use std::{fs, os::unix::fs::FileExt, path::PathBuf, time::Duration};

use bytesize::ByteSize;
use splitkey_catalog::{
    CatalogState, Command, Resolution, catch_read_error, read_cached,
    state::{CatalogPath, Change, Content, FormatVersion, PublicationId},
};
use splitkey_store::BlobRef;

use crate::cluster::{Cluster, wait_until};

const FILE_COUNT: u64 = 40_000;
const DAMAGED_INDEX: u64 = 7777;

fn get_path(index: u64) -> String {
    format!("pool/{}/package-{index:06}.deb", index % 50)
}

fn create_blob(index: u64, version: u64) -> BlobRef {
    BlobRef::from_content(format!("{index} {version}").as_bytes())
}

fn find_blob(state: &CatalogState, index: u64) -> Option<BlobRef> {
    match state.resolve(get_path(index)) {
        Resolution::File(file) => Some(file.blob),
        _ => None,
    }
}

/// Keeps no earlier generation.
async fn publish_files(cluster: &Cluster, indexes: std::ops::Range<u64>, version: u64) {
    let catalog = cluster.get_catalog(cluster.find_leader().await);
    wait_until("the format is raised", async || {
        catalog.require_format(FormatVersion::LATEST).await.is_ok()
    })
    .await;
    let changes = Vec::from_iter(indexes.map(|index| {
        let path = CatalogPath::parse(get_path(index)).unwrap();
        Change::Put(path, Content::File(create_blob(index, version)).into())
    }));
    let (base_generation, time) = (catalog.subscribe().borrow().generation(), 1000 + version);
    let id = PublicationId {
        base_generation,
        nonce: version.into(),
    };
    let mut commands = vec![Command::Begin { id, time }];
    commands.extend(
        changes
            .chunks(4096)
            .enumerate()
            .map(|(batch_index, batch)| Command::Stage {
                id,
                batch_index,
                changes: batch.into(),
            }),
    );
    commands.push(Command::Commit {
        id,
        batch_count: commands.len() - 1,
        durability_epoch: 0,
        time,
        description: String::new(),
    });
    commands.push(Command::ExpireGenerations {
        oldest_retained: u64::MAX,
    });
    for command in commands {
        let mut outcome = None;
        wait_until("the command commits", async || {
            outcome = catalog.propose(command.clone()).await.ok();
            outcome.is_some()
        })
        .await;
        outcome.unwrap().unwrap();
    }
}

fn get_database_path(cluster: &Cluster, index: usize) -> PathBuf {
    (cluster.get_directory(index)).join("pages-1/pages.sqlite")
}

/// Returns a cluster whose snapshots have version 0 of every file.
async fn create_cluster(origin_count: usize) -> Cluster {
    let cluster = Cluster::start_bootstrapped(origin_count).await;
    publish_initial_files(&cluster, origin_count).await;
    cluster
}

async fn publish_initial_files(cluster: &Cluster, origin_count: usize) {
    publish_files(cluster, 0..FILE_COUNT, 0).await;
    for index in 0..origin_count {
        // It is longer while it has the open publication.
        let path = cluster.get_directory(index).join("snapshot");
        wait_until("the snapshot has the commit", async || {
            fs::metadata(&path).is_ok_and(|metadata| metadata.len() < 100_000)
        })
        .await;
    }
}

/// Runs `statement` on the rows that have version 0 of the file `DAMAGED_INDEX`.
fn damage_page(cluster: &Cluster, index: usize, statement: &str) {
    damage_page_of_file(cluster, index, DAMAGED_INDEX, statement);
}

fn damage_page_of_file(cluster: &Cluster, index: usize, file_index: u64, statement: &str) {
    let connection = rusqlite::Connection::open(get_database_path(cluster, index)).unwrap();
    let statement = format!("{statement} WHERE instr(record, ?)");
    let row_count = connection.execute(&statement, [create_blob(file_index, 0).hash.0]);
    assert_eq!(row_count, Ok(1));
}

async fn wait_for_files(cluster: &Cluster, index: usize, get_version: impl Fn(u64) -> u64) {
    let check_files = |state: &CatalogState| {
        for index in 0..FILE_COUNT {
            assert_eq!(
                find_blob(state, index),
                Some(create_blob(index, get_version(index)))
            );
        }
    };
    wait_until("every file is readable", async || {
        let state = cluster.get_catalog(index).read_barrier().await;
        state.is_ok_and(|state| catch_read_error(|| check_files(&state)).is_ok())
    })
    .await;
}

/// Origin 2 is stopped, and has missed a publish. No origin has the page that this has replaced, as after a
/// collection.
async fn create_cluster_with_missed_publish() -> Cluster {
    let mut cluster = Cluster::create(3, Some(Duration::ZERO)).await;
    cluster.config.catalog_cache_size = ByteSize::mib(1);
    cluster.start_origins(0..3).await;
    assert!(cluster.bootstrap().await);
    publish_initial_files(&cluster, 3).await;
    cluster.stop_origins([2]).await;
    publish_files(&cluster, DAMAGED_INDEX..DAMAGED_INDEX + 1, 1).await;
    // This evicts the page, which they would send from their memory.
    for index in 0..2 {
        wait_for_files(&cluster, index, |index| u64::from(index == DAMAGED_INDEX)).await;
    }
    (0..3).for_each(|index| damage_page(&cluster, index, "DELETE FROM pages"));
    cluster
}

/// Commits long commands without effect, until the leader's log has no earlier entry.
async fn purge_log(cluster: &Cluster) {
    let leader = cluster.find_leader().await;
    let command = Command::Commit {
        id: PublicationId {
            base_generation: 0,
            nonce: 99,
        },
        batch_count: 0,
        durability_epoch: 0,
        time: 0,
        description: "x".repeat(12_000),
    };
    let (path, mut entry_count) = (cluster.get_directory(leader).join("log"), 0);
    wait_until("the log is purged", async || {
        entry_count += u64::from(
            cluster
                .get_catalog(leader)
                .propose(command.clone())
                .await
                .is_ok(),
        );
        entry_count > 100 && fs::metadata(&path).unwrap().len() < 800_000
    })
    .await;
}

/// Of all replicas in this process.
fn count_sent_bytes() -> f64 {
    let mut families = prometheus::gather().into_iter();
    let family = families.find(|family| family.name() == "splitkey_consensus_sent_bytes_total");
    family.unwrap().get_metric()[0].get_counter().get_value()
}

#[tokio::test]
async fn start_leaves_the_pages_on_disk() {
    let mut cluster = create_cluster(1).await;
    cluster.stop_origins([0]).await;
    cluster.start_origins([0]).await;
    cluster.wait_until_ready().await;
    let state = cluster.get_catalog(0).read_barrier().await.unwrap();
    assert!(read_cached(|| find_blob(&state, 5)).is_err());
    wait_for_files(&cluster, 0, |_| 0).await;
    assert!(read_cached(|| find_blob(&state, 5)).is_ok());
}

#[tokio::test]
async fn large_snapshot_is_replaced_before_the_log_has_half_its_length() {
    let cluster = create_cluster(1).await;
    let (catalog, path) = (
        cluster.get_catalog(0),
        cluster.get_directory(0).join("snapshot"),
    );
    // The snapshot has the description of each retained generation.
    let commit_description = async |length: usize| {
        let base_generation = catalog.subscribe().borrow().generation();
        let (id, time) = (
            PublicationId {
                base_generation,
                nonce: 1000 + u128::from(base_generation),
            },
            2000,
        );
        let path = CatalogPath::parse("index").unwrap();
        let change = Change::Put(path, Content::File(create_blob(0, base_generation)).into());
        for command in [
            Command::Begin { id, time },
            Command::Stage {
                id,
                batch_index: 0,
                changes: [change].into(),
            },
            Command::Commit {
                id,
                batch_count: 1,
                durability_epoch: 0,
                time,
                description: "x".repeat(length),
            },
        ] {
            catalog.propose(command).await.unwrap().unwrap();
        }
    };
    let mut expected_length = 0;
    for length in [1_200_000; 8] {
        commit_description(length).await;
        expected_length += length as u64;
        wait_until("the snapshot has the description", async || {
            fs::metadata(&path).unwrap().len() > expected_length
        })
        .await;
    }
}

#[tokio::test]
async fn origin_catches_up_with_the_changed_pages() {
    let mut cluster = create_cluster(3).await;
    cluster.stop_origins([2]).await;
    publish_files(&cluster, 0..10, 1).await;
    purge_log(&cluster).await;
    let earlier_count = count_sent_bytes();
    cluster.start_origins([2]).await;
    cluster.has_key(2, "").await;
    let sent_length = count_sent_bytes() - earlier_count;
    // Each file's hash alone has 32 bytes.
    assert!(sent_length < (FILE_COUNT * 32) as f64, "{sent_length}");
    wait_for_files(&cluster, 2, |index| u64::from(index < 10)).await;

    cluster.stop_origins([2]).await;
    cluster.erase_disk(2);
    cluster.start_origins([2]).await;
    wait_for_files(&cluster, 2, |index| u64::from(index < 10)).await;
}

#[tokio::test]
async fn damaged_page_is_repaired_from_a_peer() {
    let mut cluster = create_cluster(3).await;
    for statement in [
        "UPDATE pages SET record = zeroblob(500)",
        "DELETE FROM pages",
    ] {
        cluster.stop_origins([2]).await;
        damage_page(&cluster, 2, statement);
        cluster.start_origins([2]).await;
        wait_for_files(&cluster, 2, |_| 0).await;
        cluster.wait_until_ready().await;
    }
}

#[tokio::test]
async fn sole_origin_with_a_damaged_page_reads_the_others_and_applies_nothing_wrong() {
    let mut cluster = create_cluster(1).await;
    cluster.stop_origins([0]).await;
    damage_page(&cluster, 0, "DELETE FROM pages");
    cluster.start_origins([0]).await;
    cluster.wait_until_ready().await;
    let state = cluster.get_catalog(0).read_barrier().await.unwrap();
    assert!(catch_read_error(|| find_blob(&state, DAMAGED_INDEX)).is_err());
    assert_eq!(find_blob(&state, 0), Some(create_blob(0, 0)));
    let id = PublicationId {
        base_generation: state.generation(),
        nonce: 99,
    };
    let catalog = cluster.get_catalog(0);
    (catalog
        .propose(Command::Begin { id, time: 1 })
        .await
        .unwrap())
    .unwrap();
    let removal = Command::Stage {
        id,
        batch_index: 0,
        changes: [Change::Remove(
            CatalogPath::parse(get_path(DAMAGED_INDEX)).unwrap(),
        )]
        .into(),
    };
    let error = catalog.propose(removal).await.unwrap_err();
    assert!(error.to_string().contains("cannot read page"), "{error}");
    publish_files(&cluster, 0..1, 1).await;
}

#[tokio::test]
async fn origin_that_cannot_apply_an_entry_copies_a_later_state() {
    let mut cluster = create_cluster_with_missed_publish().await;
    cluster.start_origins([2]).await;
    wait_for_files(&cluster, 2, |index| u64::from(index == DAMAGED_INDEX)).await;
    cluster.wait_until_ready().await;
}

/// H260: the write of the copied state waited for a repair, which waited for that write.
#[tokio::test]
async fn origin_copies_a_later_state_although_its_database_is_malformed() {
    let mut cluster = create_cluster_with_missed_publish().await;
    damage_page_of_file(&cluster, 2, 5, "UPDATE pages SET record = zeroblob(500)");
    // Like damage in a part of the file that only writes read.
    let trigger =
        "CREATE TRIGGER damage BEFORE INSERT ON pages BEGIN SELECT RAISE(ABORT, 'malformed'); END";
    let connection = rusqlite::Connection::open(get_database_path(&cluster, 2)).unwrap();
    connection.execute_batch(trigger).unwrap();
    drop(connection);
    cluster.start_origins([2]).await;
    wait_for_files(&cluster, 2, |index| u64::from(index == DAMAGED_INDEX)).await;
    cluster.wait_until_ready().await;
}

#[tokio::test]
async fn origin_replaces_a_damaged_database() {
    let mut cluster = create_cluster(3).await;
    // The first case is noticed at the start, and the second only by later reads and writes.
    for (damaged_index, start_percent) in [(1, 0), (2, 20)] {
        cluster.stop_origins([damaged_index]).await;
        let path = get_database_path(&cluster, damaged_index);
        let connection = rusqlite::Connection::open(&path).unwrap();
        (connection.execute_batch("PRAGMA wal_checkpoint(TRUNCATE)")).unwrap();
        drop(connection);
        let file = fs::File::options().write(true).open(path).unwrap();
        let length = file.metadata().unwrap().len();
        (file.write_all_at(&vec![0; length as usize / 5], length * start_percent / 100)).unwrap();
        cluster.start_origins([damaged_index]).await;
        wait_for_files(&cluster, damaged_index, |_| 0).await;
        cluster.wait_until_ready().await;
    }
    purge_log(&cluster).await;
    cluster.stop_origins(0..3).await;
    cluster.start_origins(0..3).await;
    for index in 0..3 {
        wait_for_files(&cluster, index, |_| 0).await;
    }
}

/// openraft's queue for the state machine filled up, and the origin then stored no entry.
#[tokio::test]
async fn origin_that_cannot_apply_many_entries_still_stores_them() {
    let mut cluster = create_cluster_with_missed_publish().await;
    // An open connection would not see the origin's checkpoints, because it has another index of the log.
    let path = get_database_path(&cluster, 2);
    let execute_statement = |statement| {
        let connection = rusqlite::Connection::open(&path).unwrap();
        connection.execute_batch(statement).unwrap()
    };
    // Each copy fails while its snapshot's pages cannot be written.
    execute_statement(
        "CREATE TRIGGER failure BEFORE UPDATE ON counts BEGIN SELECT zeroblob(1 << 40); END",
    );
    let leader_index = cluster.find_leader().await;
    let leader = cluster.get_catalog(leader_index).clone();
    let views = leader.subscribe_cluster();
    let voters_version = views.borrow().voters_version;
    cluster.start_origins([2]).await;
    wait_until("the origin has regained its vote", async || {
        let view = views.borrow();
        view.voters_version > voters_version && view.voter_sets.len() == 1
    })
    .await;
    // Each commit now needs origin 2.
    cluster.stop_origins([1 - leader_index]).await;
    for _ in 0..3000 {
        let propose_command = async || leader.propose(Command::ReleaseDate(0)).await.is_ok();
        wait_until("the command commits", propose_command).await;
    }
    assert!(cluster.get_catalog(2).read_barrier().await.is_err());
    execute_statement("DROP TRIGGER failure");
    wait_for_files(&cluster, 2, |index| u64::from(index == DAMAGED_INDEX)).await;
}
