//! Bootstrap, rejoin and recovery.

use std::{fs, time::Duration};

use splitkey_catalog::{
    admin::{self, RecoveryOverride},
    state::FormatVersion,
};

use crate::{
    clients::read_through_handle,
    cluster::{Cluster, TIMEOUT, create_write, wait_until},
};

/// Fails if a read barrier on the origin succeeds before one is refused with `expected_cause`.
pub async fn assert_refused(cluster: &Cluster, index: usize, expected_cause: &str) {
    wait_until(expected_cause, async || {
        let error = cluster.get_catalog(index).read_barrier().await.err();
        error
            .expect("the barrier must fail")
            .to_string()
            .contains(expected_cause)
    })
    .await;
}

pub async fn force_recovery(
    cluster: &Cluster,
    lost: &[usize],
    accept_data_loss: bool,
) -> anyhow::Result<String> {
    let lost_origins = lost.iter().map(|index| format!("origin-{index}")).collect();
    let options = RecoveryOverride {
        lost_origins,
        accept_data_loss,
    };
    Ok(
        admin::recover(&cluster.client, &cluster.endpoints, &options)
            .await?
            .coordinator,
    )
}

/// Writes until every running origin has a snapshot and has purged the start of its log.
pub async fn compact_logs(cluster: &Cluster) {
    let running = cluster.list_running();
    for _ in 0..80 {
        cluster.write_key(running[0], &"x".repeat(16 << 10)).await;
    }
    for index in running {
        let path = cluster.get_directory(index).join("log");
        wait_until("the log is purged", async || {
            fs::metadata(&path).unwrap().len() < 1 << 20
        })
        .await;
    }
}

pub fn corrupt_file(cluster: &Cluster, index: usize, name: &str) {
    let path = cluster.get_directory(index).join(name);
    let mut bytes = fs::read(&path).unwrap();
    let middle = bytes.len() / 2;
    bytes[middle] ^= 1;
    fs::write(path, bytes).unwrap();
}

#[tokio::test]
async fn bootstrap_is_explicit_and_never_replaces_a_cluster() {
    let mut cluster = Cluster::create(3, None).await;
    cluster.start_origins(0..3).await;
    assert_refused(&cluster, 0, "splitkey bootstrap").await;
    let attempts =
        (0..3).map(|first| admin::bootstrap(&cluster.client, &cluster.endpoints[first..], TIMEOUT));
    let results = futures::future::try_join_all(attempts).await.unwrap();
    assert_eq!(results.iter().filter(|is_new| **is_new).count(), 1);
    cluster.write_key(0, "a").await;

    cluster.stop_origins(0..3).await;
    cluster.erase_disk(0);
    cluster.start_origins([0]).await;
    assert_refused(&cluster, 0, "splitkey bootstrap").await;
    let error = admin::bootstrap(&cluster.client, &cluster.endpoints[..1], TIMEOUT / 100)
        .await
        .unwrap_err();
    assert!(
        error.to_string().contains("cannot reach origin-1"),
        "{error}"
    );
    cluster.start_origins([1, 2]).await;
    assert!(!cluster.bootstrap().await);
    cluster.assert_key_everywhere("a").await;
}

#[tokio::test]
async fn single_origin_trusts_its_disk_unless_it_is_damaged() {
    let mut cluster = Cluster::start_bootstrapped(1).await;
    cluster.write_key(0, "a").await;
    compact_logs(&cluster).await;
    // It sends no heartbeats, and must remain the leader all the same.
    tokio::time::sleep(3 * cluster.config.election_timeout).await;
    cluster.write_key(0, "b").await;
    cluster.stop_origins([0]).await;
    cluster.start_origins([0]).await;
    assert!(cluster.has_key(0, "a").await && cluster.has_key(0, "b").await);

    cluster.stop_origins([0]).await;
    corrupt_file(&cluster, 0, "log");
    for _ in 0..2 {
        cluster.stop_origins([0]).await;
        cluster.start_origins([0]).await;
        assert_refused(&cluster, 0, "--accept-data-loss").await;
    }
    force_recovery(&cluster, &[], true).await.unwrap();
    cluster.assert_key_everywhere("a").await;
}

#[tokio::test]
async fn origins_rejoin_with_old_empty_and_corrupted_disks() {
    let damages: [fn(&Cluster); 4] = [
        |cluster| corrupt_file(cluster, 0, "log"),
        |cluster| corrupt_file(cluster, 0, "snapshot"),
        |cluster| cluster.restore_disk(0),
        |cluster| cluster.erase_disk(0),
    ];
    let mut cluster = Cluster::start_bootstrapped(3).await;
    cluster.back_up_disk(0);
    compact_logs(&cluster).await;
    for restarted_count in 1..=3 {
        for (index, damage_disk) in damages.iter().enumerate() {
            let key = format!("{restarted_count}-{index}");
            cluster.write_key(0, &key).await;
            cluster.stop_origins(0..restarted_count).await;
            damage_disk(&cluster);
            cluster.start_origins(0..restarted_count).await;
            cluster.assert_key_everywhere(&key).await;
        }
    }
}

/// Returns a stopped cluster in which origins 0 and 1 have the key "a", and origin 2 lacks it.
async fn create_cluster_with_stale_origin() -> Cluster {
    let mut cluster = Cluster::start_bootstrapped(3).await;
    cluster.back_up_disk(1);
    cluster.stop_origins([2]).await;
    cluster.write_key(0, "a").await;
    compact_logs(&cluster).await;
    cluster.stop_origins([0, 1]).await;
    cluster
}

#[tokio::test]
async fn majority_with_a_rolled_back_disk_waits_for_the_last_voter() {
    let mut cluster = create_cluster_with_stale_origin().await;
    cluster.restore_disk(1);
    cluster.start_origins([1, 2]).await;
    assert_refused(&cluster, 1, "recovery waits for origin-0").await;
    cluster.start_origins([0]).await;
    cluster.assert_key_everywhere("a").await;
}

#[tokio::test]
async fn operator_recovers_without_a_lost_voter() {
    let mut cluster = create_cluster_with_stale_origin().await;
    cluster.start_origins([1, 2]).await;
    assert_refused(&cluster, 2, "--without origin-0`").await;
    let error = force_recovery(&cluster, &[0, 1], true).await.unwrap_err();
    assert!(error.to_string().contains("origin-1 is running"), "{error}");
    assert_eq!(
        force_recovery(&cluster, &[0], false).await.unwrap(),
        "origin-1"
    );
    cluster.assert_key_everywhere("a").await;

    // origin-0 may have returned and become a voter again, for all that the others can prove.
    cluster.stop_origins([1, 2]).await;
    cluster.start_origins([1, 2]).await;
    assert_refused(&cluster, 2, "--without origin-0`").await;
    cluster.erase_disk(0);
    cluster.start_origins([0]).await;
    cluster.assert_key_everywhere("a").await;
}

#[tokio::test]
async fn erased_majority_needs_an_operator() {
    let mut cluster = create_cluster_with_stale_origin().await;
    cluster.erase_disk(0);
    cluster.erase_disk(1);
    cluster.start_origins(0..3).await;
    assert_refused(&cluster, 2, "--accept-data-loss").await;
    force_recovery(&cluster, &[], true).await.unwrap();
    cluster.write_key(0, "b").await;
    cluster.assert_key_everywhere("b").await;
}

#[tokio::test]
async fn stopped_replica_refuses_and_frees_its_directory() {
    for count in [1, 3] {
        let mut cluster = Cluster::start_bootstrapped(count).await;
        cluster.write_key(0, "a").await;
        let old_catalog = cluster.get_catalog(0).clone();
        old_catalog.stop().await;
        cluster.stop_origins([0]).await;
        cluster.start_origins([0]).await;
        cluster.assert_key_everywhere("a").await;
        assert!(old_catalog.read_barrier().await.is_err());
        assert!(read_through_handle(&old_catalog).await.is_err());
        assert!(old_catalog.propose(create_write("b")).await.is_err());
    }
}

/// An earlier format would give the next commit the number of a lost generation.
#[tokio::test]
async fn second_bootstrap_starts_in_the_latest_format() {
    let mut cluster = Cluster::create(3, Some(Duration::from_millis(40))).await;
    cluster.start_origins(0..3).await;
    let history = admin::SiteHistory::Lost;
    (admin::create_cluster(&cluster.client, &cluster.endpoints, history, TIMEOUT).await).unwrap();
    cluster.block_links([(0, 2), (1, 2)]);
    assert!(!cluster.has_key(0, "a").await);
    let state = cluster.get_catalog(0).subscribe().borrow().clone();
    assert_eq!(state.get_format_version(), FormatVersion::LATEST);
}
