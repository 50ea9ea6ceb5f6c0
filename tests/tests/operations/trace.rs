//! `splitkey trace` assigns each injected delay to the part that has it. The tests assert only lower
//! bounds, which a busy machine cannot break.

use std::{net::SocketAddr, process::Command, time::Duration};

use anyhow::Result;
use serde_json::Value;
use splitkey_harness::{Cluster, RunCommand, wait_until};

use crate::{assert_contains, assert_failure};

const ROUND_TRIP: Duration = Duration::from_millis(200);

fn create_trace_command(cluster: &Cluster, edge: impl ToString, path: &str) -> Command {
    let mut command = Command::new(&cluster.binary);
    command
        .args(["trace", &cluster.get_url(0, path), "--edge"])
        .arg(edge.to_string())
        .arg("--cacert")
        .arg(&cluster.ca_certificate);
    command
}

fn run_trace(cluster: &Cluster, edge: SocketAddr, path: &str) -> Result<Value> {
    let output = (create_trace_command(cluster, edge, path).arg("--json")).run_checked()?;
    eprintln!("{}", serde_json::from_str::<Value>(&output)?);
    Ok(serde_json::from_str(&output)?)
}

fn get_part_seconds(trace: &Value, name: &str) -> Option<f64> {
    let mut parts = trace["parts"].as_array()?.iter();
    parts.find(|part| part["name"] == name)?["seconds"].as_f64()
}

#[test]
fn trace_follows_the_split_path_and_names_its_nodes() -> Result<()> {
    let cluster = Cluster::start(1, 1)?;
    let content = vec![7; 3 << 20];
    cluster.publish_files(&[("large", &content[..]), ("empty", b"")])?;
    let edge = cluster.addresses[0];
    for expected_fill in ["first", "earlier"] {
        let trace = run_trace(&cluster, edge, "/large")?;
        assert_eq!(trace["mode"], "split");
        assert_eq!(trace["origin"], cluster.origins[0].name);
        assert_eq!(trace["edge"], cluster.edges[0].name);
        assert_eq!(trace["fill"], expected_fill);
        assert_eq!(trace["body_bytes"], content.len());
        for name in ["edge", "origin_queue", "origin_read"] {
            assert!(get_part_seconds(&trace, name).is_some(), "{name}");
        }
    }
    assert_eq!(run_trace(&cluster, edge, "/empty")?["status"], 200);
    let text = create_trace_command(&cluster, &cluster.edges[0].name, "/large")
        .args(["--max-size", "1MiB", "--config"])
        .arg(&cluster.admin_config)
        .run_checked()?;
    eprintln!("{text}");
    assert_contains(&text, &["206, 1.0 MiB", "split (TLSv1.2", "Slowest part"]);
    let mut command = create_trace_command(&cluster, edge, "/absent");
    assert_failure(&mut command, &["404", "read_barrier"])?;
    cluster.edges[0].kill()?;
    assert_failure(&mut command, &[&format!("the connection to {edge} failed")])
}

#[test]
fn server_timing_is_sent_only_on_request_and_repeats_nothing() -> Result<()> {
    let cluster = Cluster::start(1, 1)?;
    cluster.publish_files(&[("file", "content")])?;
    let fetch_head = |arguments: &[&str]| {
        let port = cluster.addresses[0].port();
        Command::new("curl")
            .args(["--silent", "--include", "--noproxy", "*", "--resolve"])
            .arg(format!("{}:{port}:127.0.0.1", cluster.hostname))
            .arg("--cacert")
            .arg(&cluster.ca_certificate)
            .args(arguments)
            .arg(cluster.get_url(0, "/file?secret"))
            .run_checked()
    };
    assert!(!fetch_head(&[])?.contains("Server-Timing"));
    let head = fetch_head(&["--header", "Splitkey-Trace: secret"])?;
    assert_contains(&head, &["Server-Timing: origin;", "fill;desc=", "private"]);
    assert!(!head.contains("secret"), "{head}");
    let head = fetch_head(&["--head", "--header", "Splitkey-Trace: 1"])?;
    assert!(
        head.contains("barrier;dur=") && !head.contains("fill;"),
        "{head}"
    );
    Ok(())
}

#[test]
fn distant_edge_shows_in_its_link_and_its_first_fill() -> Result<()> {
    let cluster = Cluster::start(1, 1)?;
    cluster.publish_files(&[("small", "content")])?;
    let _proxies = cluster.delay_paths_to_origins(&cluster.edges, ROUND_TRIP)?;
    let (edge, seconds) = (cluster.addresses[0], ROUND_TRIP.as_secs_f64());
    wait_until("the origin has measured the edge's distance", || {
        run_trace(&cluster, edge, "/small")
            .is_ok_and(|trace| get_part_seconds(&trace, "edge_origin_link") >= Some(2.9 * seconds))
    })?;
    // The fill is inferred from the repetition, so one that takes a round trip can hide all of it.
    const FILE_SIZE: usize = 3 << 20;
    let mut trace = Value::Null;
    for index in 0..5 {
        let path = format!("/cold-{index}");
        cluster.publish_files(&[(&path, vec![index; FILE_SIZE])])?;
        trace = run_trace(&cluster, edge, &path)?;
        assert_eq!(trace["fill"], "first");
        if trace["repeat_bytes_per_second"].as_f64() > Some(FILE_SIZE as f64 / seconds) {
            break;
        }
    }
    let body_seconds = ["cache_fill", "transfer"].map(|name| get_part_seconds(&trace, name));
    assert!(
        body_seconds[0] > Some(0.0) && body_seconds[0] > body_seconds[1].map(|time| time / 10.0)
    );
    Ok(())
}

#[test]
fn distant_peer_origins_show_in_the_read_barrier() -> Result<()> {
    let cluster = Cluster::start(3, 1)?;
    cluster.publish_files(&[("small", "content")])?;
    let _proxies = cluster.delay_paths_to_origins(&cluster.origins, ROUND_TRIP)?;
    cluster.wait_until_serving(0)?;
    let trace = run_trace(&cluster, cluster.addresses[0], "/small")?;
    let seconds = get_part_seconds(&trace, "read_barrier");
    assert!(seconds >= Some(0.9 * ROUND_TRIP.as_secs_f64()));
    Ok(())
}
