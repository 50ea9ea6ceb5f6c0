use std::time::Duration;

use crate::cluster::{Cluster, TIMEOUT, create_write};

#[tokio::test]
async fn cut_off_leader_refuses_and_the_others_continue() {
    let cluster = Cluster::start_bootstrapped(3).await;
    for (key, blocks_output, blocks_input) in
        [("a", true, false), ("b", false, true), ("c", true, true)]
    {
        let leader = cluster.find_leader().await;
        let others = [(leader + 1) % 3, (leader + 2) % 3];
        let links = others.map(|other| {
            [
                blocks_output.then_some((leader, other)),
                blocks_input.then_some((other, leader)),
            ]
        });
        cluster.block_links(links.into_iter().flatten().flatten());
        cluster.write_key(others[0], key).await;
        assert!(cluster.has_key(others[1], key).await);
        assert!(cluster.get_catalog(leader).read_barrier().await.is_err());
        cluster.block_links([]);
        cluster.assert_key_everywhere(key).await;
    }
}

#[tokio::test]
async fn follower_that_cannot_hear_the_leader_does_not_depose_it() {
    let mut cluster = Cluster::create(3, Some(Duration::from_millis(100))).await;
    cluster.config.election_timeout = Duration::from_secs(2);
    cluster.start_origins(0..3).await;
    cluster.bootstrap().await;
    let leader = cluster.find_leader().await;
    let view = cluster.get_catalog(leader).subscribe_cluster();
    let term = view.borrow().term;
    cluster.block_links([(leader, (leader + 1) % 3)]);
    tokio::time::sleep(2 * cluster.config.election_timeout).await;
    cluster.block_links([]);
    cluster.write_key(leader, "a").await;
    cluster.assert_key_everywhere("a").await;
    assert_eq!(view.borrow().term, term);
}

#[tokio::test]
async fn leader_that_reaches_one_of_four_voters_is_replaced() {
    let mut cluster = Cluster::start_bootstrapped(5).await;
    let leader = cluster.find_leader().await;
    let [stopped, first, second] = [1, 2, 3].map(|offset| (leader + offset) % 5);
    cluster.stop_origins([stopped]).await;
    cluster.block_links([(leader, first), (leader, second)]);
    cluster.write_key(first, "a").await;
    assert!(cluster.has_key(second, "a").await);
}

#[tokio::test]
async fn reads_need_no_leader() {
    let mut cluster = Cluster::create(3, None).await;
    cluster.config.election_timeout = Duration::from_secs(60);
    cluster.config.barrier_timeout = Duration::from_secs(20);
    cluster.start_origins(0..3).await;
    cluster.bootstrap().await;
    cluster
        .get_catalog(0)
        .propose(create_write("a"))
        .await
        .unwrap()
        .unwrap();
    cluster.assert_key_everywhere("a").await;
    cluster.stop_origins([0]).await;
    assert!(
        cluster
            .get_catalog(1)
            .read_barrier()
            .await
            .unwrap()
            .is_revoked("a")
    );
}

#[tokio::test]
async fn election_timeout_follows_the_round_trip() {
    let mut cluster = Cluster::create(3, Some(Duration::from_millis(150))).await;
    // A fixed timeout below two round trips would let no leader accept a write.
    cluster.config.election_timeout = Duration::from_millis(250);
    cluster.start_origins(0..3).await;
    cluster.bootstrap().await;
    cluster.write_key(0, "a").await;
    let leader = cluster.find_leader().await;
    cluster.stop_origins([leader]).await;
    cluster.write_key((leader + 1) % 3, "b").await;
    cluster.start_origins([leader]).await;
    cluster.assert_key_everywhere("b").await;
}

#[tokio::test]
async fn silence_of_an_origin_is_detected() {
    let cluster = Cluster::start_bootstrapped(3).await;
    cluster.block_links([(1, 0)]);
    let catalog = cluster.get_catalog(0);
    let silence = catalog.wait_until_silent(&cluster.endpoints[1]);
    tokio::time::timeout(TIMEOUT, silence).await.unwrap();
}
