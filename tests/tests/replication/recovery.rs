//! What a recovery does to blobs that few origins hold.

use std::{fs, path::PathBuf, process::Command, time::Duration};

use anyhow::{Context, Result};
use splitkey_harness::{Cluster, ClusterOptions, Node, RunCommand, wait_until};

use crate::{assert_serves, list_origins, publish_version};

fn find_blob_file(origin: &Node, content: &str) -> Option<PathBuf> {
    let shards = fs::read_dir(origin.data_directory.join("blobs")).ok()?;
    let entries = (shards.flatten()).flat_map(|shard| fs::read_dir(shard.path()));
    let mut paths = entries.flatten().flatten().map(|entry| entry.path());
    // A large blob's file continues with its hash tree.
    let has_content = |stored: Vec<u8>| match content.len() > FILE_SIZE_LIMIT {
        true => stored.starts_with(content.as_bytes()),
        false => stored == content.as_bytes(),
    };
    paths.find(|path| fs::read(path).is_ok_and(has_content))
}

/// `create_large_content` returns more than this many bytes, and the catalog stays below it.
const FILE_SIZE_LIMIT: usize = 4 << 20;

fn create_large_content() -> String {
    "x".repeat(FILE_SIZE_LIMIT + 1)
}

fn start_with_file_size_limit(origin: &Node, cluster: &Cluster) -> Result<()> {
    let script = format!(
        r#"trap "" XFSZ; exec prlimit --fsize={FILE_SIZE_LIMIT} "$0" origin --config "$1""#
    );
    origin.start_command(
        Command::new("sh")
            .args(["-c", &script])
            .args([&cluster.binary, &origin.config]),
    )
}

#[test]
fn recovered_origins_are_not_ready_while_a_blob_has_one_copy() -> Result<()> {
    let cluster = Cluster::start(3, 1)?;
    let [emptied, holder, stale] = [0, 1, 2].map(|index| &cluster.origins[index]);
    stale.kill()?;
    let content = create_large_content();
    publish_version(&cluster, &content)?;
    emptied.kill()?;
    holder.kill()?;
    fs::remove_dir_all(&emptied.data_directory)?;
    // Neither can copy the blob.
    for origin in [emptied, stale] {
        start_with_file_size_limit(origin, &cluster)?;
    }
    holder.start()?;
    for origin in &cluster.origins {
        wait_until("the origin has a leader", || {
            (origin.read_metrics())
                .is_ok_and(|metrics| metrics.sum("splitkey_consensus_has_leader") > 0.0)
        })?;
        assert!(!origin.is_ready(), "{} is ready", origin.name);
    }

    cluster.origins.iter().try_for_each(Node::kill)?;
    [emptied, holder].into_iter().try_for_each(Node::start)?;
    start_with_file_size_limit(stale, &cluster)?;
    holder.wait_until_ready()?;
    holder.kill()?;
    assert_serves(&cluster, &content)
}

#[test]
fn recovered_origins_become_ready_after_all_have_lost_over_100_000_blobs() -> Result<()> {
    const FILE_COUNT: usize = 101_000;
    let cluster = Cluster::start(2, 1)?;
    let names = Vec::from_iter((0..FILE_COUNT).map(|index| index.to_string()));
    cluster.publish_files(&Vec::from_iter(names.iter().map(|name| (&**name, name))))?;
    cluster.origins.iter().try_for_each(Node::kill)?;
    for origin in &cluster.origins {
        fs::remove_dir_all(origin.data_directory.join("blobs"))?;
    }
    cluster.origins.iter().try_for_each(Node::start)?;
    for origin in &cluster.origins {
        origin.wait_until_ready()?;
        wait_until("the origin counts the lost blobs", || {
            (origin.read_metrics()).is_ok_and(|metrics| {
                metrics.sum("splitkey_origin_missing_blobs") >= FILE_COUNT as f64
            })
        })?;
    }
    publish_version(&cluster, "current")?;
    assert_serves(&cluster, "current")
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

#[test]
fn running_learner_with_the_only_copy_of_a_blob_is_not_removed() -> Result<()> {
    let cluster = Cluster::start(6, 1)?;
    let content = create_large_content();
    publish_version(&cluster, &content)?;
    let find_learner = || {
        let list = list_origins(&cluster).ok()?;
        let mut origins = list["origins"].as_array()?.iter();
        origins.clone().find(|origin| origin["role"] == "leader")?;
        origins.position(|origin| origin["role"] == "learner")
    };
    let learner_index = find_learner().context("no learner")?;
    let learner = &cluster.origins[learner_index];
    wait_until("every origin has the blob", || {
        (cluster.origins.iter()).all(|origin| find_blob_file(origin, &content).is_some())
    })?;
    cluster.origins.iter().try_for_each(Node::kill)?;
    for voter in (cluster.origins.iter()).filter(|origin| origin.name != learner.name) {
        fs::remove_file(find_blob_file(voter, &content).context("no blob")?)?;
        start_with_file_size_limit(voter, &cluster)?;
    }
    learner.start()?;
    wait_until("the cluster has recovered", || {
        find_learner() == Some(learner_index)
    })?;

    let command = format!("origins remove {}", learner.name);
    let mut removal = cluster.create_admin_command(&command).spawn()?;
    std::thread::sleep(Duration::from_secs(3));
    let early_status = removal.try_wait()?;
    learner.kill()?;
    assert!(!removal.wait()?.success());
    assert_eq!(early_status, None);
    let mut forced_removal = cluster.create_admin_command(&format!("{command} --accept-data-loss"));
    assert!(forced_removal.status()?.success());
    Ok(())
}
