//! Full restarts in which every origin that answers remembers an obsolete set of voters.

use std::time::Duration;

use splitkey_catalog::state::FormatVersion;

use crate::{
    cluster::{Cluster, wait_until},
    divergence::assert_diverged,
    membership::{add_origin, wait_for_voters},
    restarts::{assert_refused, force_recovery},
};

/// Returns a cluster of the first `member_count` origins, which know of no others.
async fn start_small_cluster(member_count: usize, origin_count: usize) -> Cluster {
    let mut cluster = Cluster::create(origin_count, Some(Duration::ZERO)).await;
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

/// Returns a cluster of three with the key "a". Origin 0 is stopped, with a disk from when it was
/// the only origin.
async fn create_cluster_with_old_image() -> Cluster {
    let mut cluster = start_small_cluster(1, 3).await;
    (cluster
        .get_catalog(0)
        .require_format(FormatVersion::LATEST)
        .await)
        .unwrap();
    cluster.back_up_disk(0);
    cluster.start_origins([1, 2]).await;
    add_origin(&cluster, 1).await;
    add_origin(&cluster, 2).await;
    wait_for_voters(&cluster, &[0, 1, 2]).await;
    cluster.stop_origins([0]).await;
    cluster.write_key(1, "a").await;
    cluster.restore_disk(0);
    cluster
}

async fn start_with_old_configuration(cluster: &mut Cluster) {
    cluster.configured_count = 1;
    cluster.start_origins([0]).await;
    cluster.configured_count = 3;
}

#[tokio::test]
async fn old_disk_and_configuration_wait_for_running_origins() {
    let mut cluster = create_cluster_with_old_image().await;
    // The wait for an announcement grows with it, which keeps a busy machine from missing that.
    cluster.config.election_timeout = Duration::from_secs(10);
    start_with_old_configuration(&mut cluster).await;
    cluster.assert_key_everywhere("a").await;
}

#[tokio::test]
async fn added_origins_stop_one_that_has_recovered_alone() {
    for has_own_write in [false, true] {
        let mut cluster = create_cluster_with_old_image().await;
        cluster.stop_origins([1, 2]).await;
        start_with_old_configuration(&mut cluster).await;
        cluster.wait_until_ready().await;
        if has_own_write {
            cluster.write_key(0, "b").await;
        }
        cluster.start_origins([1, 2]).await;
        wait_until("the old state is no longer served", async || {
            let state = cluster.get_catalog(0).read_barrier().await.ok();
            state.is_none_or(|state| state.is_revoked("a"))
        })
        .await;
        match has_own_write {
            true => {
                for index in 0..3 {
                    assert_refused(&cluster, index, "have diverged from that of origin-0").await;
                }
                // Clients have seen "b", so the intact majority continues only with a recorded loss.
                cluster.stop_origins([0]).await;
                cluster.erase_disk(0);
                cluster.start_origins([0]).await;
                assert_refused(&cluster, 1, "half or more of the voters").await;
                force_recovery(&cluster, &[], true).await.unwrap();
                cluster.assert_key_everywhere("a").await;
            }
            false => cluster.assert_key_everywhere("a").await,
        }
    }
}

#[tokio::test]
async fn leader_stops_an_origin_that_has_recovered_behind_a_partition() {
    let mut cluster = create_cluster_with_old_image().await;
    cluster.block_links([(1, 0), (2, 0)]);
    start_with_old_configuration(&mut cluster).await;
    cluster.write_key(0, "b").await;
    cluster.block_links([]);
    wait_until("the old state is no longer served", async || {
        cluster.get_catalog(0).read_barrier().await.is_err()
    })
    .await;
    assert_diverged(&cluster, 0).await;
}
