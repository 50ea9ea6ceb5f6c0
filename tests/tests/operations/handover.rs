//! `splitkey restart`, `--take-over` and `splitkey reload`.

mod guards;
mod lifecycle;

use std::{
    fs,
    os::unix::fs::{PermissionsExt, symlink},
    path::Path,
    process::Command,
};

use anyhow::{Context, Result};
use splitkey_harness::{
    Client, Cluster, CommandOutput, Mode, Node, Process, RunCommand, Signal, TIMEOUT,
    identify_version, wait_until,
};
use splitkey_load::{
    generator::{LoadGenerator, LoadOptions},
    history::Outcome,
};

use crate::{assert_contains, wait_for_load};

/// More than socket buffers and the initial lookahead hold.
const IMAGE_SIZE: u64 = 40 << 20;

fn send_command(cluster: &Cluster, command: &str, node: &Node) -> Result<CommandOutput> {
    Command::new(&cluster.binary)
        .args([command, "--config"])
        .arg(&node.config)
        .run_unchecked()
}

/// Returns the successor.
fn restart_in_place(cluster: &Cluster, node: &Node) -> Result<Process> {
    let output = send_command(cluster, "restart", node)?;
    assert!(output.status.success(), "{output:?}");
    let pid = output.stdout.split(' ').nth(1).context("no process ID")?;
    Process::open(pid.parse()?)
}

/// Returns a client of each mode that has read only the head of the image's response.
fn start_downloads(cluster: &Cluster) -> Result<Vec<Client>> {
    let start_download = |mode| {
        let mut client = cluster.connect(0, mode)?;
        client.send_request("GET", "/image", &[])?;
        assert_eq!(client.read_head()?.status, 200);
        Ok(client)
    };
    Mode::ALL.into_iter().map(start_download).collect()
}

fn finish_downloads(clients: Vec<Client>) -> Result<()> {
    for mut client in clients {
        assert_eq!(
            identify_version("/image", 0, &client.read_bytes(IMAGE_SIZE)?)?,
            1
        );
    }
    Ok(())
}

#[test]
fn restarts_in_place_under_load_refuse_no_connection_and_lose_no_download() -> Result<()> {
    let cluster = Cluster::start(3, 2)?;
    // The nodes of `splitkey dev` cannot start successors.
    (cluster.origins.iter().chain(&cluster.edges)).try_for_each(Node::restart)?;
    let options: LoadOptions = "--packages 100 --package-size 60kB --image-size 8MB --mix package=60,index=30,image=10 \
        --clients 32 --slow 0.9 --slow-rate 8MB --modes sha1=4,sha256=4,tls13=1 --new-connections 1 --retries 0 --duration 1h --threads 2"
        .parse()?;
    cluster.publish_corpus(&options.corpus, 1)?;
    let load = LoadGenerator::start(&cluster.get_target(), &options)?;
    let wait_for_downloads = || wait_for_load(&load, 100, 0);
    for node in (cluster.edges.iter().chain(&cluster.origins)).chain(&cluster.edges) {
        wait_for_downloads()?;
        restart_in_place(&cluster, node)?;
        assert!(node.is_ready());
        node.get_process().wait_for_exit(TIMEOUT)?;
    }
    wait_for_downloads()?;
    let report = load.stop_and_report()?;
    println!("{report}");
    report.ensure_correct()?;
    for outcome in [Outcome::Failed, Outcome::Refused] {
        assert_eq!(report.count_downloads(outcome), 0);
    }
    Ok(())
}

#[test]
fn new_binary_serves_from_the_cache_while_the_old_process_finishes_its_downloads() -> Result<()> {
    let cluster = Cluster::start(1, 1)?;
    let (edge, directory) = (&cluster.edges[0], cluster.create_directory()?);
    cluster.publish_seeded_file("/image", 1, IMAGE_SIZE)?;
    let (program, new_binary) = (directory.join("splitkey"), directory.join("new"));
    symlink(&cluster.binary, &program)?;
    edge.kill()?;
    edge.start_command(
        Command::new(&program)
            .args(["edge", "--config"])
            .arg(&edge.config),
    )?;
    edge.wait_until_ready()?;
    finish_downloads(start_downloads(&cluster)?)?;
    wait_until("the image is on the edge's disk", || {
        cluster
            .get_status()
            .is_ok_and(|status| status["edges"][0]["cache_used_bytes"].as_u64() >= Some(IMAGE_SIZE))
    })?;
    let clients = start_downloads(&cluster)?;

    let marker = directory.join("marker");
    let script = format!(
        "#!/bin/sh\ntouch {marker:?}\nexec {:?} \"$@\"\n",
        cluster.binary
    );
    fs::write(&new_binary, script)?;
    fs::set_permissions(&new_binary, fs::Permissions::from_mode(0o755))?;
    fs::rename(new_binary, &program)?;
    let successor = restart_in_place(&cluster, edge)?;
    assert!(marker.exists());

    finish_downloads(start_downloads(&cluster)?)?;
    let metrics = edge.read_metrics()?;
    assert_eq!(metrics.sum("splitkey_edge_fill_received_bytes_total"), 0.0);
    assert!(metrics.sum("splitkey_edge_sent_bytes_total") < 4.0 * IMAGE_SIZE as f64);

    // A service manager sends SIGTERM to both processes.
    edge.get_process().send_signal(Signal::TERM);
    successor.send_signal(Signal::TERM);
    wait_until("the successor drains", || !edge.is_ready())?;
    finish_downloads(clients)?;
    edge.get_process().wait_for_exit(TIMEOUT)?;
    successor.wait_for_exit(TIMEOUT)
}

#[test]
fn only_origin_serves_again_while_its_old_process_finishes_downloads() -> Result<()> {
    let cluster = lifecycle::start_cluster_without_retention()?;
    let origin = &cluster.origins[0];
    cluster.publish_seeded_file("/image", 1, IMAGE_SIZE)?;
    cluster.publish_seeded_file("/unread", 1, IMAGE_SIZE / 8)?;
    cluster.wait_until_serving(0)?;
    let clients = start_downloads(&cluster)?;
    // The pins must pass through a process that has no response of its own.
    let intermediate = restart_in_place(&cluster, origin)?;
    restart_in_place(&cluster, origin)?;
    cluster.publish_files(&[("/image", "replaced"), ("/unread", "replaced")])?;
    wait_until("the edge uses the new process", || {
        (cluster.get(0, "/image")).is_ok_and(|response| response.get_text() == "replaced")
    })?;
    wait_until("a collection has deleted the unread blob", || {
        count_large_blobs(origin).is_ok_and(|count| count < 2)
    })?;
    assert!(origin.get_process().is_running());
    finish_downloads(clients)?;
    assert_eq!(count_large_blobs(origin)?, 1);
    intermediate.wait_for_exit(TIMEOUT)?;
    origin.get_process().wait_for_exit(TIMEOUT)
}

fn count_large_blobs(origin: &Node) -> Result<usize> {
    let mut command = Command::new("find");
    command
        .arg(origin.data_directory.join("blobs"))
        .args(["-size", "+1M"]);
    Ok(command.run_checked()?.lines().count())
}

fn assert_failure(output: CommandOutput, expected_text: &str) {
    assert_eq!(output.status.code(), Some(1), "{output:?}");
    assert_contains(&output.stderr, &[expected_text]);
}

#[test]
fn failed_reload_or_restart_is_reported_and_changes_nothing() -> Result<()> {
    let cluster = Cluster::start(1, 1)?;
    let (origin, edge) = (&cluster.origins[0], &cluster.edges[0]);
    assert_failure(send_command(&cluster, "restart", edge)?, "splitkey dev");
    for node in [origin, edge] {
        node.kill()?;
        assert_failure(send_command(&cluster, "reload", node)?, "is running with");
        node.restart()?;
        assert_eq!(send_command(&cluster, "reload", node)?.stdout, "reloaded\n");
    }
    cluster.publish_files(&[("/file", "content")])?;

    let with_content = |path: &Path, content: &str, check: &dyn Fn() -> Result<()>| {
        let original = fs::read(path)?;
        fs::write(path, content)?;
        check()?;
        anyhow::Ok(fs::write(path, original)?)
    };
    let key_file = cluster.state_directory.join("site/ecdsa.key");
    for (node, path, content, expected_text) in [
        (origin, &key_file, "", "ecdsa.key"),
        (origin, &origin.config, "unknown_key = 1", "unknown_key"),
        (edge, &edge.config, "unknown_key = 1", "unknown_key"),
    ] {
        with_content(path, content, &|| {
            for command in ["reload", "restart"] {
                assert_failure(send_command(&cluster, command, node)?, expected_text);
            }
            Ok(())
        })?;
    }
    edge.set_config("link_address", origin.metrics_address.to_string())?;
    assert_contains(
        &send_command(&cluster, "reload", edge)?.stdout,
        &["link_address"],
    );
    assert_failure(send_command(&cluster, "restart", edge)?, "link_address");

    assert!(origin.get_process().is_running() && edge.get_process().is_running());
    assert_eq!(cluster.get(0, "/file")?.get_text(), "content");
    Ok(())
}

#[test]
fn old_process_makes_way_when_its_successor_has_crashed() -> Result<()> {
    let cluster = Cluster::start(1, 1)?;
    let edge = &cluster.edges[0];
    cluster.publish_seeded_file("/image", 1, IMAGE_SIZE)?;
    let _clients = start_downloads(&cluster)?;
    let mut command = Command::new(&cluster.binary);
    command
        .args(["edge", "--take-over", "--config"])
        .arg(&edge.config);
    let successor = cluster.group.spawn(&mut command, "successor")?;
    wait_until("the successor has taken over", || {
        cluster.group.read_logs(100).contains("has taken over")
    })?;
    successor.send_signal(Signal::KILL);
    successor.wait_for_exit(TIMEOUT)?;
    assert!(edge.get_process().is_running());
    // The stalled downloads would otherwise keep it for `relay.send_timeout`.
    edge.terminate()?;
    assert!(
        !cluster
            .group
            .read_logs(100)
            .contains("drain_timeout has passed")
    );
    edge.restart()
}
