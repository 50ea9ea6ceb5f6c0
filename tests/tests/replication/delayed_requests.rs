//! Administrative commands whose first attempt reaches the leader after a later command.

use std::{
    fs,
    process::Command,
    slice,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail};
use splitkey_harness::{Cluster, ClusterOptions, Direction, Node, Proxy, RunCommand, wait_until};

use crate::list_origins;

/// Runs `splitkey ARGUMENTS... delayed` through a follower whose proposal is held back. It then
/// confirms the command for `delayed` and for `later` through the leader, and releases the proposal.
/// Returns the proxies between the follower and its peers.
fn run_with_delayed_attempt(
    cluster: &Cluster,
    arguments: &[&str],
    delayed: &str,
    later: &str,
) -> Result<Vec<Proxy>> {
    assert_eq!(list_origins(cluster)?["origins"][0]["role"], "leader");
    let (leader, follower) = (&cluster.origins[0], &cluster.origins[1]);
    let proxies = cluster.delay_paths_to_origins(slice::from_ref(follower), Duration::ZERO)?;
    let create_command = |origin_index: usize, value: &str| {
        let mut config: toml::Table = fs::read_to_string(&cluster.admin_config)?.parse()?;
        config["origins"] = vec![config["origins"][origin_index].clone()].into();
        let path = (cluster.admin_config).with_extension(format!("{origin_index}.toml"));
        fs::write(&path, config.to_string())?;
        let mut command = Command::new(&cluster.binary);
        command.args(arguments).arg(value).arg("--config").arg(path);
        anyhow::Ok(command)
    };
    let get_applied_index = || {
        anyhow::Ok(
            leader
                .read_metrics()?
                .sum("splitkey_consensus_applied_index"),
        )
    };
    // Nothing shows when the follower has sent its proposal, so a busy machine needs another attempt.
    for duration in [1, 4, 16].map(Duration::from_secs) {
        create_command(1, later)?.run_checked()?;
        proxies[0].set_blocked(Direction::ToServer, true);
        let mut attempt = create_command(1, delayed)?.spawn()?;
        std::thread::sleep(duration);
        attempt.kill()?;
        attempt.wait()?;
        create_command(0, delayed)?.run_checked()?;
        create_command(0, later)?.run_checked()?;

        let (index, deadline) = (get_applied_index()?, Instant::now() + duration);
        proxies[0].set_blocked(Direction::ToServer, false);
        while Instant::now() < deadline {
            if get_applied_index()? > index {
                return Ok(proxies);
            }
            std::thread::sleep(Duration::from_millis(10));
        }
    }
    bail!("no delayed proposal reached the leader")
}

fn start_cluster() -> Result<Cluster> {
    // The leader must not change.
    Cluster::start_with(
        ClusterOptions::new(3, 1).with_origin_setting("consensus.election_timeout=5s"),
    )
}

#[test]
fn delayed_settings_do_not_replace_later_ones() -> Result<()> {
    let cluster = start_cluster()?;
    let directory = cluster.create_directory()?;
    let write_settings = |name: &str| {
        let path = directory.join(name);
        fs::write(&path, format!("# {name}"))?;
        path.to_str()
            .map(str::to_owned)
            .context("the path is not UTF-8")
    };
    let _proxies = run_with_delayed_attempt(
        &cluster,
        &["settings"],
        &write_settings("delayed")?,
        &write_settings("later")?,
    )?;
    assert_eq!(
        cluster.create_admin_command("settings").run_checked()?,
        "# later"
    );
    Ok(())
}

#[test]
fn delayed_placement_does_not_replace_a_later_one() -> Result<()> {
    let cluster = start_cluster()?;
    let arguments = ["edges", "set", "edge-0", "--region"];
    let _proxies = run_with_delayed_attempt(&cluster, &arguments, "delayed", "later")?;
    // Origins report the placement as of the edge's last heartbeat, and after a restart await a new one.
    cluster.origins.iter().try_for_each(Node::kill)?;
    cluster.origins.iter().try_for_each(Node::start)?;
    cluster
        .origins
        .iter()
        .try_for_each(Node::wait_until_ready)?;
    wait_until("the status has the edge", || {
        (cluster.get_status()).is_ok_and(|status| status["edges"][0]["state"] == "up")
    })?;
    assert_eq!(cluster.get_status()?["edges"][0]["region"], "later");
    Ok(())
}
