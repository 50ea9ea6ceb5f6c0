//! Full restarts in which every origin that answers remembers an obsolete set of voters.

use std::time::Duration;

use crate::{
    cluster::Cluster,
    membership::{add_origin, wait_for_voters},
    restarts::assert_refused,
};

/// Returns a cluster of the first `member_count` origins, which know of no others.
async fn start_small_cluster(member_count: usize, origin_count: usize) -> Cluster {
    let mut cluster = Cluster::create(origin_count, None).await;
    cluster.configured_count = member_count;
    cluster.start_origins(0..member_count).await;
    cluster.bootstrap().await;
    cluster.configured_count = origin_count;
    cluster
}

#[tokio::test]
async fn disk_from_before_the_cluster_grew_does_not_fork_it() {
    let mut cluster = start_small_cluster(1, 3).await;
    cluster.back_up_disk(0);
    cluster.start_origins([1, 2]).await;
    add_origin(&cluster, 1).await;
    add_origin(&cluster, 2).await;
    wait_for_voters(&cluster, &[0, 1, 2]).await;
    cluster.write_key(1, "a").await;
    cluster.stop_origins(0..3).await;
    cluster.restore_disk(0);
    cluster.start_origins([0]).await;
    assert_refused(&cluster, 0, "recovery waits for origin-1, origin-2").await;
    cluster.start_origins([1, 2]).await;
    cluster.assert_key_everywhere("a").await;
}

#[tokio::test]
async fn first_three_origins_wait_for_the_two_that_were_added() {
    let mut cluster = start_small_cluster(3, 5).await;
    cluster.back_up_disk(1);
    cluster.stop_origins([0]).await;
    cluster.start_origins([3, 4]).await;
    add_origin(&cluster, 3).await;
    add_origin(&cluster, 4).await;
    wait_for_voters(&cluster, &[1, 0, 2, 3, 4]).await;
    cluster.write_key(1, "a").await;
    cluster.stop_origins(1..5).await;
    cluster.restore_disk(1);
    cluster.erase_disk(2);
    // Only the configuration file of origin-2, which does not coordinate, lists the new origins.
    cluster.configured_count = 3;
    cluster.start_origins([0, 1]).await;
    cluster.configured_count = 5;
    cluster.start_origins([2]).await;
    for index in 0..2 {
        assert_refused(&cluster, index, "recovery waits for origin-3, origin-4;").await;
    }
    cluster.start_origins([3, 4]).await;
    cluster.assert_key_everywhere("a").await;
}

#[tokio::test]
async fn replaced_voters_wait_for_the_learners_that_took_their_votes() {
    let mut cluster = Cluster::create(8, Some(Duration::ZERO)).await;
    cluster.config.voter_replacement_timeout = Duration::from_secs(4);
    cluster.start_origins(0..8).await;
    cluster.bootstrap().await;
    cluster.back_up_disk(2);
    cluster.back_up_disk(3);
    cluster.stop_origins([0, 1]).await;
    wait_for_voters(&cluster, &[2, 3, 4, 5, 6]).await;
    cluster.stop_origins([4]).await;
    wait_for_voters(&cluster, &[2, 3, 5, 6, 7]).await;
    cluster.write_key(5, "a").await;

    // Two of the five voters have old disks, and the learner origin-4 has an empty one. The other
    // three voters keep running behind a partition.
    cluster.stop_origins([2, 3]).await;
    cluster.restore_disk(2);
    cluster.restore_disk(3);
    cluster.erase_disk(4);
    let links = (0..5).flat_map(|old| (5..8).flat_map(move |new| [(old, new), (new, old)]));
    cluster.block_links(links);
    cluster.start_origins(0..5).await;
    for index in 0..4 {
        let cause = "recovery waits for origin-5, origin-6, origin-7;";
        assert_refused(&cluster, index, cause).await;
    }
    cluster.write_key(5, "b").await;
    cluster.block_links([]);
    cluster.assert_key_everywhere("a").await;
    cluster.assert_key_everywhere("b").await;
}
