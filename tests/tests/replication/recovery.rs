//! What a recovery does to blobs that few origins hold.

use std::{fs, path::PathBuf};

use anyhow::{Context, Result};
use splitkey_harness::{Cluster, ClusterOptions, Node, RunCommand, wait_until};

use crate::{assert_serves, list_origins, publish_version};

fn find_blob_file(origin: &Node, content: &str) -> Option<PathBuf> {
    let shards = fs::read_dir(origin.data_directory.join("blobs")).ok()?;
    let entries = (shards.flatten()).flat_map(|shard| fs::read_dir(shard.path()));
    let mut paths = entries.flatten().flatten().map(|entry| entry.path());
    paths.find(|path| fs::read(path).is_ok_and(|stored| stored == content.as_bytes()))
}

#[test]
fn recovered_origins_are_not_ready_while_a_blob_has_one_copy() -> Result<()> {
    let cluster = Cluster::start(3, 1)?;
    let [emptied, holder, stale] = [0, 1, 2].map(|index| &cluster.origins[index]);
    stale.kill()?;
    publish_version(&cluster, "confirmed")?;
    emptied.kill()?;
    holder.kill()?;
    fs::remove_dir_all(&emptied.data_directory)?;
    // Neither can copy the blob.
    for origin in [emptied, stale] {
        origin.set_config("publishing.min_free_space", "1000TB")?;
    }
    cluster.origins.iter().try_for_each(Node::start)?;
    for origin in &cluster.origins {
        wait_until("the origin has a leader", || {
            (origin.read_metrics())
                .is_ok_and(|metrics| metrics.sum("splitkey_consensus_has_leader") > 0.0)
        })?;
        assert!(!origin.is_ready(), "{} is ready", origin.name);
    }

    emptied.set_config("publishing.min_free_space", "0B")?;
    cluster.origins.iter().try_for_each(Node::kill)?;
    cluster.origins.iter().try_for_each(Node::start)?;
    holder.wait_until_ready()?;
    holder.kill()?;
    assert_serves(&cluster, "confirmed")
}

#[test]
fn disk_that_returns_after_a_forced_recovery_raises_the_alarm_and_keeps_its_blobs() -> Result<()> {
    let options = ClusterOptions::new(3, 1).with_origin_setting("publishing.audit_interval=100ms");
    let cluster = Cluster::start_with(options)?;
    cluster.origins[2].kill()?;
    publish_version(&cluster, "dropped")?;
    let get_original_directory = |origin: &Node| origin.data_directory.with_extension("original");
    for origin in &cluster.origins[..2] {
        origin.kill()?;
        fs::rename(&origin.data_directory, get_original_directory(origin))?;
    }
    cluster.origins.iter().try_for_each(Node::start)?;
    wait_until("the recovery succeeds", || {
        (cluster.create_admin_command("recover --accept-data-loss"))
            .run_checked()
            .is_ok()
    })?;
    cluster
        .origins
        .iter()
        .try_for_each(Node::wait_until_ready)?;

    let origin = &cluster.origins[0];
    origin.kill()?;
    fs::remove_dir_all(&origin.data_directory)?;
    fs::rename(get_original_directory(origin), &origin.data_directory)?;
    origin.start()?;
    wait_until("the origin raises the alarm", || {
        assert!(!origin.is_ready(), "{} has joined", origin.name);
        (origin.read_metrics())
            .is_ok_and(|metrics| metrics.sum("splitkey_consensus_diverged") > 0.0)
    })?;
    publish_version(&cluster, "current")?;
    assert_serves(&cluster, "current")?;
    assert_eq!(list_origins(&cluster)?["origins"][0]["role"], "diverged");
    find_blob_file(origin, "dropped").context("the dropped blob was deleted")?;
    Ok(())
}
