//! Origins whose logs hold confirmed writes that the cluster has dropped.

use splitkey_catalog::admin::{self, OriginRole};

use crate::{
    cluster::{Cluster, create_write},
    restarts::{assert_refused, compact_logs, force_recovery},
};

/// Fails unless the origin stays out of the cluster and says why.
pub async fn assert_diverged(cluster: &Cluster, index: usize) {
    assert_refused(cluster, index, "that the cluster has dropped").await;
    let error = admin::add_origin(
        &cluster.client,
        &cluster.endpoints,
        &cluster.endpoints[index],
    )
    .await
    .unwrap_err();
    assert!(error.to_string().contains("has dropped"), "{error}");
    let status = admin::get_status(&cluster.client, &cluster.endpoints).await;
    assert_eq!(status.unwrap().origins[index].role, OriginRole::Diverged);
}

/// Returns a cluster in which origin 2 runs alone with the key "b", after a forced recovery that
/// dropped the key "a" of the stopped origins 0 and 1.
async fn create_cluster_with_dropped_write(has_snapshots: bool) -> Cluster {
    let mut cluster = Cluster::start_bootstrapped(3).await;
    cluster.stop_origins([2]).await;
    cluster.write_key(0, "a").await;
    if has_snapshots {
        compact_logs(&cluster).await;
    }
    cluster.stop_origins([0, 1]).await;
    cluster.start_origins([2]).await;
    assert_refused(&cluster, 2, "--without origin-0,origin-1").await;
    let error = force_recovery(&cluster, &[0, 1], false).await.unwrap_err();
    assert!(error.to_string().contains("--accept-data-loss"), "{error}");
    force_recovery(&cluster, &[0, 1], true).await.unwrap();
    cluster.write_key(2, "b").await;
    cluster
}

#[tokio::test]
async fn origin_keeps_the_writes_that_a_forced_recovery_dropped() {
    for has_snapshots in [false, true] {
        let mut cluster = create_cluster_with_dropped_write(has_snapshots).await;
        cluster.start_origins([0, 1]).await;
        assert_diverged(&cluster, 0).await;

        // The operator's choice holds across a restart of all origins.
        cluster.stop_origins(0..3).await;
        cluster.erase_disk(1);
        cluster.start_origins(0..3).await;
        assert!(cluster.has_key(1, "b").await && !cluster.has_key(1, "a").await);
        assert_diverged(&cluster, 0).await;

        // The operator can still choose the other side.
        cluster.stop_origins(0..3).await;
        cluster.erase_disk(1);
        cluster.erase_disk(2);
        cluster.start_origins(0..3).await;
        assert_refused(&cluster, 0, "--accept-data-loss").await;
        force_recovery(&cluster, &[], true).await.unwrap();
        cluster.assert_key_everywhere("a").await;
    }
}

#[tokio::test]
async fn catalog_from_before_a_new_bootstrap_does_not_replace_the_new_one() {
    let mut cluster = create_cluster_with_dropped_write(false).await;
    cluster.stop_origins([2]).await;
    cluster.back_up_disk(2);
    (0..3).for_each(|index| cluster.erase_disk(index));
    cluster.start_origins(0..3).await;
    assert!(cluster.bootstrap().await);
    cluster.write_key(0, "c").await;
    cluster.stop_origins([2]).await;
    cluster.restore_disk(2);
    cluster.start_origins([2]).await;
    assert_diverged(&cluster, 2).await;

    // Its epoch is the highest, so its log counts as the most up to date.
    cluster.stop_origins(0..3).await;
    cluster.start_origins(0..3).await;
    for index in 0..3 {
        assert_refused(&cluster, index, "origin-0, origin-1 have diverged").await;
    }
    cluster.stop_origins([2]).await;
    cluster.erase_disk(2);
    cluster.start_origins([2]).await;
    assert_refused(&cluster, 0, "half or more of the voters").await;
    // Clients have seen the other catalog, so its loss must be recorded. Nothing else may change.
    assert!(force_recovery(&cluster, &[], false).await.is_err());
    assert_ne!(
        force_recovery(&cluster, &[], true).await.unwrap(),
        "origin-2"
    );
    cluster.assert_key_everywhere("c").await;
    for index in 0..3 {
        let state = cluster.get_catalog(index).read_barrier().await.unwrap();
        assert_eq!(*state.get_revoked_edges(), ["c".into()].into());
        assert!(state.get_latest_date() > 0, "the loss is recorded");
    }
}

#[tokio::test]
async fn backup_with_an_uncommitted_write_rejoins() {
    let mut cluster = Cluster::start_bootstrapped(3).await;
    let leader = cluster.find_leader().await;
    cluster
        .stop_origins((0..3).filter(|index| *index != leader))
        .await;
    let result = cluster.get_catalog(leader).propose(create_write("a")).await;
    assert!(result.is_err());
    cluster.stop_origins([leader]).await;
    cluster.back_up_disk(leader);
    cluster.erase_disk(leader);
    cluster.start_origins(0..3).await;
    cluster.write_key(leader, "b").await;
    cluster.wait_until_ready().await;
    cluster.stop_origins([leader]).await;
    cluster.restore_disk(leader);
    cluster.start_origins([leader]).await;
    cluster.assert_key_everywhere("b").await;
    assert!(!cluster.has_key(leader, "a").await);
}

#[tokio::test]
async fn disk_that_was_missing_during_a_forced_recovery_keeps_its_writes() {
    let mut cluster = Cluster::start_bootstrapped(3).await;
    cluster.stop_origins([2]).await;
    cluster.write_key(0, "a").await;
    cluster.stop_origins([0, 1]).await;
    for index in [0, 1] {
        cluster.back_up_disk(index);
        cluster.erase_disk(index);
    }
    cluster.start_origins(0..3).await;
    assert_refused(&cluster, 2, "--accept-data-loss").await;
    force_recovery(&cluster, &[], true).await.unwrap();
    cluster.write_key(2, "b").await;
    cluster.wait_until_ready().await;

    cluster.stop_origins([0]).await;
    cluster.restore_disk(0);
    cluster.start_origins([0]).await;
    assert_diverged(&cluster, 0).await;

    // The operator's choice holds across a restart of all origins.
    cluster.stop_origins(0..3).await;
    cluster.start_origins(0..3).await;
    assert!(cluster.has_key(1, "b").await);
    assert_diverged(&cluster, 0).await;
}

#[tokio::test]
async fn diverged_majority_waits_until_the_loss_is_accepted() {
    let mut cluster = create_cluster_with_dropped_write(false).await;
    cluster.start_origins([0, 1]).await;
    for index in [0, 1] {
        assert_diverged(&cluster, index).await;
    }
    cluster.stop_origins(0..3).await;
    cluster.erase_disk(2);
    cluster.start_origins(0..3).await;
    assert_refused(&cluster, 0, "--accept-data-loss").await;
    force_recovery(&cluster, &[], true).await.unwrap();
    cluster.assert_key_everywhere("a").await;
}

/// As after a rollback of all disks, which the origins cannot detect.
#[tokio::test]
async fn running_cluster_records_an_accepted_loss() {
    let cluster = Cluster::start_bootstrapped(3).await;
    let error = force_recovery(&cluster, &[], false).await.unwrap_err();
    assert!(error.to_string().contains("needs no recovery"), "{error}");
    force_recovery(&cluster, &[], true).await.unwrap();
}
