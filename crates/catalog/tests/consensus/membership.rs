//! Promotion, removal and replacement of voters.

use std::{collections::BTreeSet, sync::atomic::Ordering, time::Duration};

use splitkey_catalog::{ProposeError, admin};

use crate::{
    cluster::{Cluster, create_write, wait_until},
    restarts::{assert_refused, force_recovery},
};

pub async fn add_origin(cluster: &Cluster, index: usize) {
    wait_until("the origin is added", async || {
        admin::add_origin(
            &cluster.client,
            &cluster.endpoints,
            &cluster.endpoints[index],
        )
        .await
        .is_ok()
    })
    .await;
}

pub async fn wait_for_voters(cluster: &Cluster, expected: &[usize]) {
    let names = BTreeSet::from_iter(expected.iter().map(|index| format!("origin-{index}")));
    let view = cluster.get_catalog(expected[0]).subscribe_cluster();
    wait_until("the voters change", async || {
        view.borrow().voter_sets == [names.clone()]
    })
    .await;
}

#[tokio::test]
async fn restarted_origin_serves_but_votes_only_after_the_blob_check() {
    let mut cluster = Cluster::start_bootstrapped(3).await;
    wait_for_voters(&cluster, &[1, 0, 2]).await;
    let view = cluster.get_catalog(1).subscribe_cluster();
    let old_view = view.borrow().clone();
    cluster.has_blobs.store(false, Ordering::SeqCst);
    cluster.stop_origins([0]).await;
    cluster.write_key(1, "a").await;
    cluster.start_origins([0]).await;
    assert!(cluster.has_key(0, "a").await);
    tokio::time::sleep(Duration::from_millis(500)).await;
    assert!(cluster.get_catalog(0).check_ready().await.is_err());
    assert_eq!(view.borrow().voters_version, old_view.voters_version);

    cluster.has_blobs.store(true, Ordering::SeqCst);
    cluster.wait_until_ready().await;
    assert_ne!(
        view.borrow().members[0].node_id,
        old_view.members[0].node_id
    );
    let result = cluster
        .get_catalog(2)
        .propose_for_voters(create_write("b"), old_view.voters_version)
        .await;
    assert!(
        matches!(result, Err(ProposeError::NotCommitted(_))),
        "{result:?}"
    );
    assert!(!cluster.has_key(2, "b").await);
}

#[tokio::test]
async fn learners_replace_removed_and_lost_voters() {
    let mut cluster = Cluster::create(7, None).await;
    cluster.config.voter_replacement_timeout = Duration::from_secs(4);
    cluster.start_origins(0..7).await;
    cluster.bootstrap().await;
    wait_for_voters(&cluster, &[0, 1, 2, 3, 4]).await;
    admin::remove_origin(&cluster.client, &cluster.endpoints, "origin-0")
        .await
        .unwrap();
    cluster.stop_origins([1]).await;
    wait_for_voters(&cluster, &[2, 3, 4, 5, 6]).await;
    cluster.write_key(6, "a").await;
    assert!(cluster.get_catalog(0).read_barrier().await.is_err());

    cluster.stop_origins(cluster.list_running()).await;
    cluster.start_origins(2..7).await;
    assert_refused(&cluster, 2, "recovery waits for origin-0, origin-1;").await;
    force_recovery(&cluster, &[0, 1], false).await.unwrap();
    cluster.assert_key_everywhere("a").await;
}

#[tokio::test]
async fn idle_learner_gets_fewer_heartbeats_and_still_follows_its_leader() {
    const LEARNER: usize = 5;
    let mut cluster = Cluster::start_bootstrapped(6).await;
    wait_for_voters(&cluster, &[0, 1, 2, 3, 4]).await;
    let mut views = cluster.get_catalog(LEARNER).subscribe_cluster();
    wait_until(
        "the learner keeps its leader on half of a voter's messages",
        async || {
            let leader = cluster.find_leader().await;
            let count_messages =
                || [(leader + 1) % 5, LEARNER].map(|target| cluster.count_messages(leader, target));
            let (has_leader, initial) =
                (views.borrow_and_update().leader.is_some(), count_messages());
            tokio::time::sleep(Duration::from_secs(3)).await;
            let [voter_count, learner_count] =
                [0, 1].map(|index| count_messages()[index] - initial[index]);
            has_leader && !views.has_changed().unwrap() && 2 * learner_count < voter_count
        },
    )
    .await;

    cluster.block_links((0..5).map(|voter| (voter, LEARNER)));
    wait_until("the learner has no leader", async || {
        views.borrow().leader.is_none()
    })
    .await;
    cluster.block_links([]);
    cluster.write_key(LEARNER, "a").await;
    cluster.stop_origins([LEARNER]).await;
    cluster.start_origins([LEARNER]).await;
    cluster.assert_key_everywhere("a").await;
}

/// The running origins read their configuration files before the removal.
#[tokio::test]
async fn recovery_does_not_wait_for_a_removed_origin() {
    let mut cluster = Cluster::start_bootstrapped(4).await;
    cluster.stop_origins([3]).await;
    admin::remove_origin(&cluster.client, &cluster.endpoints, "origin-3")
        .await
        .unwrap();
    cluster.write_key(0, "a").await;
    cluster.configured_count = 3;
    cluster.stop_origins([1, 2]).await;
    cluster.start_origins([1, 2]).await;
    cluster.assert_key_everywhere("a").await;
}

#[tokio::test]
async fn cluster_shrinks_to_one_origin() {
    let mut cluster = Cluster::start_bootstrapped(3).await;
    cluster.stop_origins([2]).await;
    for name in ["origin-2", "origin-0"] {
        admin::remove_origin(&cluster.client, &cluster.endpoints, name)
            .await
            .unwrap();
    }
    cluster.stop_origins([0]).await;
    let error = admin::remove_origin(&cluster.client, &cluster.endpoints, "origin-1")
        .await
        .unwrap_err();
    assert_eq!(error.to_string(), "origin-1 is the only origin");
    cluster.write_key(1, "a").await;
    cluster.assert_key_everywhere("a").await;
}

#[tokio::test]
async fn rolling_restart_needs_no_recovery() {
    let mut cluster = Cluster::start_bootstrapped(3).await;
    for _ in 0..4 {
        let leader = cluster.find_leader().await;
        cluster.get_catalog(leader).drain().await;
        wait_until("another origin leads", async || {
            cluster.find_leader().await != leader
        })
        .await;
        cluster.stop_origins([leader]).await;
        cluster.write_key((leader + 1) % 3, "a").await;
        cluster.start_origins([leader]).await;
        let catalog = cluster.get_catalog(leader);
        wait_until("the origin is ready", async || {
            catalog.check_ready().await.is_ok()
        })
        .await;
    }
    let term = cluster.get_catalog(0).subscribe_cluster().borrow().term;
    assert_eq!(term / 1_000_000_000, 1, "the epoch changed");
}

#[tokio::test]
async fn recovered_cluster_serves_but_is_ready_only_after_the_blob_check() {
    let mut cluster = Cluster::start_bootstrapped(3).await;
    for restarted_count in [2, 3] {
        cluster.has_blobs.store(false, Ordering::SeqCst);
        cluster.stop_origins(0..restarted_count).await;
        cluster.start_origins(0..restarted_count).await;
        cluster.write_key(0, "a").await;
        for index in 0..3 {
            assert!(cluster.has_key(index, "a").await);
            assert!(cluster.get_catalog(index).check_ready().await.is_err());
        }
        cluster.has_blobs.store(true, Ordering::SeqCst);
        cluster.wait_until_ready().await;
    }
}

#[tokio::test]
async fn removed_origin_can_be_added_again_at_once() {
    let cluster = Cluster::start_bootstrapped(3).await;
    let (client, origins) = (&cluster.client, &cluster.endpoints);
    for origin in origins.iter().cycle().take(9) {
        admin::remove_origin(client, origins, &origin.name)
            .await
            .unwrap();
        admin::add_origin(client, origins, origin).await.unwrap();
        cluster.wait_until_ready().await;
        wait_for_voters(&cluster, &[0, 1, 2]).await;
    }
}

#[tokio::test]
async fn recovery_does_not_wait_for_an_origin_removed_before_a_restart() {
    let mut cluster = Cluster::start_bootstrapped(4).await;
    cluster.stop_origins([3]).await;
    admin::remove_origin(&cluster.client, &cluster.endpoints, "origin-3")
        .await
        .unwrap();
    cluster.stop_origins([0]).await;
    cluster.start_origins([0]).await;
    cluster.write_key(0, "a").await;
    cluster.wait_until_ready().await;
    cluster.configured_count = 3;
    cluster.stop_origins([1, 2]).await;
    cluster.start_origins([1, 2]).await;
    cluster.assert_key_everywhere("a").await;
}
