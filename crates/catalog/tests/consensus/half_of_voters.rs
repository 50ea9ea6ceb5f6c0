//! Recoveries by origins that cannot know whether the others have recovered without them.

use crate::{
    cluster::Cluster,
    divergence::assert_diverged,
    restarts::{assert_refused, force_recovery},
};

/// Returns a cluster in which origin 0 has recovered alone and written the key "a", and all origins
/// have then started while that disk was not mounted.
async fn start_without_current_disk(origin_count: usize) -> Cluster {
    let mut cluster = Cluster::start_bootstrapped(origin_count).await;
    let lost = Vec::from_iter(1..origin_count);
    cluster.stop_origins(lost.clone()).await;
    assert_refused(&cluster, 0, "recovery waits for").await;
    force_recovery(&cluster, &lost, true).await.unwrap();
    cluster.write_key(0, "a").await;
    cluster.stop_origins([0]).await;
    cluster.back_up_disk(0);
    cluster.erase_disk(0);
    cluster.start_origins(0..origin_count).await;
    cluster
}

async fn restart_with_current_disk(cluster: &mut Cluster) {
    cluster.stop_origins([0]).await;
    cluster.restore_disk(0);
    cluster.start_origins([0]).await;
}

#[tokio::test]
async fn half_of_the_voters_must_accept_a_loss() {
    for origin_count in [2, 4] {
        let mut cluster = Cluster::start_bootstrapped(origin_count).await;
        let lost = Vec::from_iter(origin_count / 2..origin_count);
        cluster.stop_origins(lost.clone()).await;
        assert_refused(&cluster, 0, "recovery waits for").await;
        let error = force_recovery(&cluster, &lost, false).await.unwrap_err();
        assert!(error.to_string().contains("--accept-data-loss"), "{error}");
    }
}

#[tokio::test]
async fn left_out_half_does_not_recover_automatically() {
    let mut cluster = start_without_current_disk(2).await;
    assert_refused(&cluster, 1, "half or more of the voters (origin-0)").await;
    restart_with_current_disk(&mut cluster).await;
    cluster.assert_key_everywhere("a").await;
}

#[tokio::test]
async fn disk_with_an_epoch_that_the_cluster_lacks_keeps_its_writes() {
    let mut cluster = start_without_current_disk(3).await;
    cluster.write_key(1, "b").await;
    cluster.wait_until_ready().await;
    restart_with_current_disk(&mut cluster).await;
    assert_diverged(&cluster, 0).await;
}
