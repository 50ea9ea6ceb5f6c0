//! Restarts, disk faults and membership commands on real origin processes.

mod delayed_requests;
mod recovery;
mod regions;

use std::{fs, process::Command};

use anyhow::{Context, Result};
use serde_json::{Value, json};
use splitkey_harness::{Cluster, ClusterOptions, RunCommand, wait_until};

fn list_origins(cluster: &Cluster) -> Result<Value> {
    let output = cluster
        .create_admin_command("origins list --json")
        .run_checked()?;
    Ok(serde_json::from_str(&output)?)
}

fn publish_version(cluster: &Cluster, version: &str) -> Result<()> {
    wait_until("a publish is confirmed", || {
        cluster.publish_files(&[("file", version)]).is_ok()
    })
}

/// The first response that is not a refusal must carry `expected_version`.
fn assert_serves(cluster: &Cluster, expected_version: &str) -> Result<()> {
    let mut response = None;
    wait_until("the edge serves", || {
        response = cluster
            .get(0, "/file")
            .ok()
            .filter(|response| response.status < 500);
        response.is_some()
    })?;
    assert_eq!(
        response.context("no response")?.get_text(),
        expected_version
    );
    Ok(())
}

#[test]
fn cluster_heals_after_any_number_of_crashes_with_one_lost_disk() -> Result<()> {
    let cluster = Cluster::start(3, 1)?;
    for crashed_count in 1..=3 {
        let (version, crashed) = (crashed_count.to_string(), &cluster.origins[..crashed_count]);
        publish_version(&cluster, &version)?;
        crashed.iter().try_for_each(|origin| origin.kill())?;
        fs::remove_dir_all(&crashed[crashed_count - 1].data_directory)?;
        crashed.iter().try_for_each(|origin| origin.start())?;
        assert_serves(&cluster, &version)?;
        let output = cluster
            .create_admin_command("bootstrap --timeout 2m")
            .run_checked()?;
        assert!(output.contains("already exists"), "{output}");
    }
    Ok(())
}

#[test]
fn operator_recovers_from_a_lost_majority_and_replaces_it() -> Result<()> {
    let cluster = Cluster::start(3, 1)?;
    for origin in &cluster.origins[1..] {
        origin.kill()?;
        fs::remove_dir_all(&origin.data_directory)?;
    }
    let command = "recover --without origin-1,origin-2";
    wait_until("the list names the remedy", || {
        cluster
            .create_admin_command("origins list")
            .run_checked()
            .is_ok_and(|output| output.contains(command))
    })?;
    let error = cluster
        .create_admin_command(command)
        .run_checked()
        .unwrap_err();
    assert!(
        format!("{error:#}").contains("--accept-data-loss"),
        "{error:#}"
    );
    cluster
        .create_admin_command(command)
        .arg("--accept-data-loss")
        .run_checked()?;
    publish_version(&cluster, "recovered")?;

    // One rebuilt origin rejoins by itself. The other was removed, so it must be added.
    cluster
        .create_admin_command("origins remove origin-2")
        .run_checked()?;
    cluster.origins[2].start()?;
    cluster.origins[1].restart()?;
    assert_eq!(list_origins(&cluster)?["origins"][2]["role"], "nonmember");
    let address = list_origins(&cluster)?["origins"][2]["address"].take();
    // The command waits for an origin that is still starting.
    cluster.origins[2].kill()?;
    cluster.origins[2].start()?;
    cluster
        .create_admin_command("origins add origin-2")
        .arg(address.as_str().context("no address")?)
        .run_checked()?;
    cluster
        .create_admin_command("origins remove origin-0")
        .run_checked()?;
    cluster.origins[0].kill()?;
    assert_serves(&cluster, "recovered")
}

#[test]
fn origin_that_cannot_write_serves_but_is_not_promoted() -> Result<()> {
    let cluster = Cluster::start(3, 1)?;
    let origin = &cluster.origins[0];
    origin.kill()?;
    let script = r#"trap "" XFSZ; ulimit -S -f 0; exec "$0" origin --config "$1" >/dev/null 2>&1"#;
    origin.start_command(
        Command::new("sh")
            .args(["-c", script])
            .arg(&cluster.binary)
            .arg(&origin.config),
    )?;
    publish_version(&cluster, "new")?;
    wait_until("the origin counts a failed write", || {
        origin
            .read_metrics()
            .is_ok_and(|metrics| metrics.sum("splitkey_consensus_disk_errors_total") > 0.0)
    })?;
    assert!(!origin.is_ready());
    assert_eq!(list_origins(&cluster)?["origins"][0]["disk"], "intact");
    assert_serves(&cluster, "new")?;
    let set_file_size_limit = |limit: &str| {
        let pid = origin.get_process().pid;
        Command::new("prlimit")
            .args([format!("--pid={pid}"), format!("--fsize={limit}:")])
            .run_checked()
    };
    set_file_size_limit("unlimited")?;
    origin.wait_until_ready()?;

    // A voter whose disk fails keeps serving what the others commit.
    set_file_size_limit("0")?;
    publish_version(&cluster, "newer")?;
    origin.wait_until_ready()
}

#[test]
fn silent_region_blocks_publishes_until_it_is_declared_stopped() -> Result<()> {
    let cluster = Cluster::start_with(ClusterOptions {
        origin_regions: Some(3),
        ..ClusterOptions::new(6, 1)
    })?;
    let mut expected = json!({
        "region-0": ["origin-0", "origin-1"],
        "region-1": ["origin-2", "origin-3"],
        "region-2": ["origin-4", "origin-5"],
    });
    wait_until("the read groups form", || {
        list_origins(&cluster).is_ok_and(|list| list["read_groups"] == expected)
    })?;
    publish_version(&cluster, "old")?;
    wait_until("a read group proves a barrier", || {
        cluster.get(0, "/file").is_ok()
            && (cluster.read_metrics()).is_ok_and(|metrics| {
                metrics.sum("splitkey_consensus_regional_barriers_total") > 0.0
            })
    })?;

    cluster.origins[4].kill()?;
    cluster.origins[5].kill()?;
    let generation = cluster.get_generation()?;
    let mut removal = cluster.create_admin_command("remove --timeout 3s");
    let error = format!("{:#}", removal.arg("/file").run_checked().unwrap_err());
    assert!(
        error.contains("read group region-2 (origin-4, origin-5)"),
        "{error}"
    );
    assert_eq!(cluster.get_generation()?, generation);
    assert_serves(&cluster, "old")?;

    (cluster.create_admin_command("origins declare-stopped region-2")).run_checked()?;
    publish_version(&cluster, "new")?;
    assert_serves(&cluster, "new")?;
    expected
        .as_object_mut()
        .context("not an object")?
        .remove("region-2");
    assert_eq!(list_origins(&cluster)?["read_groups"], expected);
    Ok(())
}
