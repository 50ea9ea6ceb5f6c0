use std::{fs, net::TcpListener, path::Path, process::Command};

use anyhow::{Context, Result};
use serde_json::Value;
use splitkey_harness::{
    Cluster, Process, ProcessGroup, RunCommand, Signal, TIMEOUT, find_binary,
    programs::create_isolated_command, wait_until,
};

use crate::{assert_contains, assert_failure, create_command};

/// Returns the process, its cluster.json and the curl command that it printed.
fn start_dev(group: &ProcessGroup, base_port: u16) -> Result<(Process, Value, String)> {
    let mut command = Command::new(find_binary("splitkey")?);
    command.current_dir(&group.directory);
    command.args([
        "dev",
        "--state-dir",
        "the state",
        "--base-port",
        &base_port.to_string(),
    ]);
    let process = group.spawn(&mut command, &format!("dev-{base_port}"))?;
    let read_output = || {
        fs::read_to_string(group.directory.join(format!("dev-{base_port}.log"))).unwrap_or_default()
    };
    wait_until("dev has started", || {
        read_output().contains("Ctrl-C") || !process.is_running()
    })?;
    let output = read_output();
    let curl_command = output
        .lines()
        .find(|line| line.contains("curl"))
        .with_context(|| group.read_logs(40))?;
    let description =
        serde_json::from_slice(&fs::read(group.directory.join("the state/cluster.json"))?)?;
    Ok((process, description, curl_command.into()))
}

fn list_nodes(description: &Value) -> Vec<&Value> {
    ["origins", "edges"]
        .iter()
        .flat_map(|key| description[key].as_array().unwrap())
        .collect()
}

fn is_process_present(node: &Value) -> bool {
    Path::new(&format!("/proc/{}", node["pid"])).exists()
}

#[test]
fn default_cluster_serves_stops_and_restarts() -> Result<()> {
    let group = ProcessGroup::create(&std::env::temp_dir())?;
    let run_shell = |script: &str| {
        create_isolated_command("sh", &group.directory)
            .args(["-c", script])
            .run_checked()
    };
    let state_directory = group.directory.join("the state");
    let base_port = group.reserve_ports(20)?;
    let _occupied_port = TcpListener::bind(("127.0.0.1", base_port + 1))?;
    let (process, description, curl_command) = start_dev(&group, base_port)?;

    assert_contains(&run_shell(&curl_command)?, &["Hello from splitkey"]);
    assert_eq!(description["hostname"], "localhost");
    assert_eq!(
        description["edges"][0]["https_address"],
        format!("127.0.0.1:{base_port}")
    );
    let nodes = list_nodes(&description);
    let join_values = |key: &str| {
        nodes
            .iter()
            .filter_map(|node| node[key].as_str())
            .collect::<Vec<_>>()
            .join(" ")
    };
    assert_eq!(
        join_values("name"),
        "origin-0 origin-1 origin-2 edge-0 edge-1 edge-2 edge-3"
    );
    assert_eq!(join_values("region"), "region-0 region-0 region-1 region-1");
    let node_paths = nodes
        .iter()
        .flat_map(|node| [&node["config"], &node["data_directory"]]);
    for path in node_paths.chain([&description["ca_certificate"], &description["admin_config"]]) {
        let path = Path::new(path.as_str().unwrap());
        assert!(path.is_absolute() && path.exists(), "{path:?}");
    }
    assert!(nodes.iter().all(|node| is_process_present(node)));
    assert_failure(
        &mut create_command(&state_directory, "dev --state-dir .")?,
        &["another `splitkey dev`"],
    )?;

    run_shell(
        "mkdir tree && echo retained >tree/extra.txt && cp 'the state/site/ca.pem' first-ca.pem",
    )?;
    create_command(&state_directory, "publish --config admin.toml ../tree")?.run_checked()?;
    create_command(&state_directory, "revoke --config admin.toml edge-0")?.run_checked()?;
    Process::open(nodes[6]["pid"].as_u64().unwrap() as u32)?.send_signal(Signal::KILL);
    wait_until("dev has reaped the killed edge", || {
        !is_process_present(nodes[6])
    })?;
    assert!(process.is_running());
    process.send_signal(Signal::TERM);
    process.wait_for_exit(TIMEOUT)?;
    assert!(!nodes.iter().any(|node| is_process_present(node)));
    assert!(!state_directory.join("cluster.json").exists());

    assert_failure(
        &mut create_command(&state_directory, "dev --state-dir . --origins 1")?,
        &["pass --origins 3"],
    )?;
    // The data directories stay valid under a new cluster CA.
    fs::remove_file(state_directory.join("cluster-ca.key"))?;
    let (process, description, curl_command) = start_dev(&group, group.reserve_ports(20)?)?;
    let url = curl_command
        .rsplit(' ')
        .next()
        .unwrap()
        .replace("hello", "extra");
    assert_eq!(
        run_shell(&format!("curl --cacert first-ca.pem {url}"))?,
        "retained\n"
    );
    assert_eq!(description["edges"][0]["name"], "edge-1");
    process.send_signal(Signal::INT);
    process.wait_for_exit(TIMEOUT)?;
    assert!(
        !list_nodes(&description)
            .iter()
            .any(|node| is_process_present(node))
    );

    run_shell("rm -r 'the state'/origin-[01]/data")?;
    let arguments = format!("dev --state-dir . --base-port {}", group.reserve_ports(20)?);
    let mut command = Command::new(find_binary("splitkey")?);
    group.spawn(
        command
            .current_dir(&state_directory)
            .args(arguments.split(' ')),
        "lost",
    )?;
    wait_until("dev explains the loss of most disks", || {
        fs::read_to_string(group.directory.join("lost.log"))
            .is_ok_and(|log| log.contains("splitkey recover"))
    })
}

/// Runs `dev` through `env ENV_OPTION`, and returns the process and its cluster.json.
fn start_small_dev(group: &ProcessGroup, env_option: &str) -> Result<(Process, Value)> {
    let mut command = Command::new("env");
    command
        .current_dir(&group.directory)
        .arg(env_option)
        .arg(find_binary("splitkey")?)
        .args("dev --origins 1 --edges 1 --state-dir state".split(' '))
        .arg(format!("--base-port={}", group.reserve_ports(5)?));
    let process = group.spawn(&mut command, "dev")?;
    let description_file = group.directory.join("state/cluster.json");
    wait_until("dev has started", || description_file.exists())?;
    Ok((
        process,
        serde_json::from_slice(&fs::read(&description_file)?)?,
    ))
}

#[test]
fn nodes_end_when_dev_is_killed() -> Result<()> {
    let group = ProcessGroup::create(&std::env::temp_dir())?;
    let (process, description) = start_small_dev(&group, "--")?;
    let nodes = (list_nodes(&description).into_iter())
        .map(|node| Process::open(node["pid"].as_u64().unwrap() as u32))
        .collect::<Result<Vec<_>>>()?;
    process.send_signal(Signal::KILL);
    nodes
        .iter()
        .try_for_each(|node| node.wait_for_exit(TIMEOUT))
}

#[test]
fn hangup_stops_the_nodes_unless_it_is_ignored() -> Result<()> {
    for (option, is_ignored) in [
        ("--default-signal=HUP", false),
        ("--ignore-signal=HUP", true),
    ] {
        let group = ProcessGroup::create(&std::env::temp_dir())?;
        let (process, description) = start_small_dev(&group, option)?;
        let description_file = group.directory.join("state/cluster.json");
        process.send_signal(Signal::HUP);
        if is_ignored {
            create_command(&group.directory, "status --config state/admin.toml")?.run_checked()?;
        } else {
            process.wait_for_exit(TIMEOUT)?;
        }
        assert_eq!(description_file.exists(), is_ignored);
        for node in list_nodes(&description) {
            assert_eq!(is_process_present(node), is_ignored);
        }
    }
    Ok(())
}

#[test]
fn commands_keep_their_exit_code_when_their_output_is_closed() -> Result<()> {
    let cluster = Cluster::start(1, 1)?;
    for (arguments, expected_code) in [
        ("doctor", 0),
        ("bootstrap", 0),
        ("origins list", 141),
        ("remove absent", 1),
        ("revoke edge-0", 0),
    ] {
        let (_, writer) = std::io::pipe()?;
        let mut command = cluster.create_admin_command(arguments);
        let status = command
            .stdout(writer.try_clone()?)
            .stderr(writer)
            .status()?;
        assert_eq!(status.code(), Some(expected_code), "{arguments}");
    }
    Ok(())
}

#[test]
fn invalid_arguments_are_explained() -> Result<()> {
    let group = ProcessGroup::create(&std::env::temp_dir())?;
    let base_port = group.reserve_ports(20)?;
    for (arguments, expected_text) in [
        ("absent", "cannot read directory absent"),
        (". --state-dir state", "its private keys would be published"),
        ("--edges 0", "--edges"),
        ("--edge-set cache.size=1", "key `cache.size`: unknown field"),
        ("--origin-set workers.count=1", "is not a table"),
        (
            "--origin-set consensus.election_timeout=1ms",
            "election_timeout is 1ms",
        ),
    ] {
        let arguments = format!("dev --base-port {base_port} {arguments}");
        assert_failure(
            &mut create_command(&group.directory, &arguments)?,
            &[expected_text],
        )?;
    }
    assert_failure(
        &mut create_command(&group.directory, "dev --base-port 65535")?,
        &["the cluster needs 18 ports"],
    )
}
