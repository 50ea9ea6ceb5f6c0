//! When replaced and stopped processes exit, and when commands return.

use std::{fs, os::unix::fs::OpenOptionsExt, process::Command};

use anyhow::Result;
use splitkey_harness::{
    Cluster, ClusterOptions, Mode, RunCommand, Signal, TIMEOUT, identify_version, wait_until,
};

use super::{
    IMAGE_SIZE, assert_failure, count_large_blobs, finish_downloads, restart_in_place,
    send_command, start_downloads,
};

#[test]
fn slow_download_keeps_only_its_own_process_alive() -> Result<()> {
    let cluster =
        Cluster::start_with(ClusterOptions::new(1, 1).with_edge_setting("relay.send_timeout=1h"))?;
    let edge = &cluster.edges[0];
    edge.restart()?;
    cluster.publish_seeded_file("/image", 1, IMAGE_SIZE)?;
    let clients = start_downloads(&cluster)?;
    let mut newest = restart_in_place(&cluster, edge)?;
    for _ in 0..3 {
        std::mem::replace(&mut newest, restart_in_place(&cluster, edge)?).wait_for_exit(TIMEOUT)?;
    }
    // At a stop, the first process must not take the exit of its own successor for a crash.
    edge.get_process().send_signal(Signal::TERM);
    newest.send_signal(Signal::TERM);
    wait_until("the newest process drains", || !edge.is_ready())?;
    finish_downloads(clients)?;
    edge.get_process().wait_for_exit(TIMEOUT)?;
    newest.wait_for_exit(TIMEOUT)
}

#[test]
fn commands_return_while_the_successor_is_blocked_on_its_disk() -> Result<()> {
    let cluster = Cluster::start(1, 1)?;
    let origin = &cluster.origins[0];
    origin.restart()?;
    // The successor blocks when it opens this FIFO.
    let path = origin.data_directory.join("revoked");
    Command::new("mkfifo").arg(&path).run_checked()?;
    let output = Command::new(&cluster.binary)
        .args(["restart", "--timeout=3s", "--config"])
        .arg(&origin.config)
        .run_unchecked()?;
    assert_failure(output, "no outcome within --timeout 3s");
    for command in ["reload", "restart"] {
        assert_failure(
            send_command(&cluster, command, origin)?,
            "a restart is in progress",
        );
    }
    let mut options = fs::File::options();
    options
        .write(true)
        .custom_flags(rustix::fs::OFlags::NONBLOCK.bits() as i32);
    wait_until("the successor has opened the FIFO", || {
        options.open(&path).is_ok()
    })?;
    origin.get_process().wait_for_exit(TIMEOUT)?;
    cluster.wait_until_serving(0)
}

pub fn start_cluster_without_retention() -> Result<Cluster> {
    let cluster = Cluster::start_with(
        ClusterOptions::new(1, 1)
            .with_origin_setting("publishing.max_generations=1")
            .with_origin_setting("publishing.audit_interval=100ms"),
    )?;
    cluster.origins[0].restart()?;
    cluster.wait_until_serving(0)?;
    Ok(cluster)
}

#[test]
fn cold_download_of_an_expired_generation_survives_a_restart() -> Result<()> {
    /// More than an edge reads ahead.
    const SIZE: u64 = 160 << 20;
    let cluster = start_cluster_without_retention()?;
    let origin = &cluster.origins[0];
    cluster.publish_seeded_file("/image", 1, SIZE)?;
    cluster.publish_seeded_file("/unread", 1, 4 << 20)?;
    let mut client = cluster.connect(0, Mode::Sha256)?;
    client.send_request("GET", "/image", &[])?;
    assert_eq!(client.read_head()?.status, 200);
    cluster.publish_files(&[("/image", "replaced"), ("/unread", "replaced")])?;
    wait_until("the generation has expired", || {
        count_large_blobs(origin).is_ok_and(|count| count == 1)
    })?;
    restart_in_place(&cluster, origin)?;
    assert_eq!(identify_version("/image", 0, &client.read_bytes(SIZE)?)?, 1);
    Ok(())
}

#[test]
fn inherited_pins_end_after_drain_timeout() -> Result<()> {
    let cluster = start_cluster_without_retention()?;
    let origin = &cluster.origins[0];
    origin.set_config("drain_timeout", "2s")?;
    origin.restart()?;
    cluster.publish_seeded_file("/image", 1, IMAGE_SIZE)?;
    cluster.wait_until_serving(0)?;
    let mut client = cluster.connect(0, Mode::Tls13)?;
    client.send_request("GET", "/image", &[])?;
    assert_eq!(client.read_head()?.status, 200);
    restart_in_place(&cluster, origin)?;
    cluster.publish_files(&[("/image", "replaced")])?;
    wait_until("the image is collected", || {
        count_large_blobs(origin).is_ok_and(|count| count == 0)
    })
}

#[test]
fn sigterm_ends_a_sole_origin_that_keeps_getting_clients() -> Result<()> {
    let cluster = Cluster::start_with(ClusterOptions::new(1, 1).with_origin_setting("workers=1"))?;
    cluster.publish_files(&[("/file", "content")])?;
    let _idle_client = cluster.connect(0, Mode::Sha256)?;
    let process = cluster.origins[0].get_process();
    process.send_signal(Signal::TERM);
    wait_until("the origin has exited", || {
        let _ = cluster.get(0, "/file");
        !process.is_running()
    })
}
