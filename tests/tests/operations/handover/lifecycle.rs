//! When replaced and stopped processes exit, and when commands return.

use std::{fs, os::unix::fs::OpenOptionsExt, process::Command};

use anyhow::Result;
use splitkey_harness::{Cluster, ClusterOptions, RunCommand, Signal, TIMEOUT, wait_until};

use super::{
    IMAGE_SIZE, assert_failure, finish_downloads, restart_in_place, send_command, start_downloads,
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
