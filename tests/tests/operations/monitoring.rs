use std::{fs, process::Command};

use anyhow::Result;
use serde_json::Value;
use splitkey_harness::{
    Cluster, ClusterOptions, Mode, RunCommand, fetch_plain_http, programs::create_isolated_command,
    wait_until,
};

use crate::assert_contains;

const IMAGE_SIZE: u64 = 8 << 20;

#[test]
fn status_and_its_page_show_traffic_and_failures() -> Result<()> {
    let cluster = Cluster::start_with(ClusterOptions::new(3, 2).with_regions(2))?;
    cluster.publish_seeded_file("/image", 1, IMAGE_SIZE)?;
    // Rates count from an origin's first sample of an edge's counter.
    wait_until("the origins have sampled both edges", || {
        (cluster.read_metrics())
            .is_ok_and(|metrics| metrics.sum(r#"splitkey_origin_edges{state="up"}"#) == 6.0)
    })?;
    for mode in [Mode::Sha1, Mode::Sha256, Mode::Sha256, Mode::Tls13] {
        assert_eq!(cluster.connect(0, mode)?.get("/image", &[])?.status, 200);
    }
    cluster.edges[1].kill()?;
    let mut status = Value::Null;
    wait_until("edge-1 is reported down", || {
        status = cluster.get_status().unwrap_or_default();
        status["edges"][1]["state"] == "down"
    })?;
    assert_eq!(status["generation"], 1);
    assert_eq!(status["byte_count"], IMAGE_SIZE);
    assert_eq!(status["edges"][0]["split_connections"], 3);
    assert_eq!(status["edges"][0]["passthrough_connections"], 1);
    // Of the four copies delivered, the origins sent one as fill and one as passthrough.
    assert!(
        (0.49..0.52).contains(&status["origin_share"].as_f64().unwrap()),
        "{status}"
    );
    let table = cluster.create_admin_command("status").run_checked()?;
    assert_contains(
        &table,
        &[
            "1 of 2 (!)",
            "75/0/25%",
            "edge-1  region-1  down for ",
            "leader",
        ],
    );

    let page = create_isolated_command("chromium", &cluster.create_directory()?)
        .args([
            "--headless",
            "--no-sandbox",
            "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
            "--dump-dom",
        ])
        .arg(format!("http://{}/", cluster.origins[0].metrics_address))
        .run_checked()?;
    assert_contains(
        &page,
        &[
            r#"<dt>Generation</dt><dd class="value">1</dd>"#,
            r#"<dt>Origin share</dt><dd class="value">"#,
            "too little traffic to matter",
            r#"region-1</a></td><td class="problem">down for "#,
            "75/0/25%",
        ],
    );

    cluster.origins[1].kill()?;
    cluster.origins[2].pause_and_wait()?;
    let output = cluster
        .create_admin_command("status --json")
        .run_unchecked()?;
    let status: Value = serde_json::from_str(&output.stdout)?;
    assert_eq!(
        (output.status.code(), &status["generation"]),
        (Some(1), &Value::Null)
    );
    let states = [0, 1, 2].map(|index| status["origins"][index]["state"].clone());
    assert_eq!(states, ["unavailable", "unreachable", "unreachable"]);
    let address = cluster.origins[0].metrics_address;
    assert_eq!(
        (
            fetch_plain_http(address, "/health")?.0,
            fetch_plain_http(address, "/ready")?.0
        ),
        (200, 503)
    );
    Ok(())
}

#[test]
fn every_metric_is_documented_and_every_alert_and_panel_has_its_metrics() -> Result<()> {
    let cluster = Cluster::start(1, 1)?;
    cluster.publish_files(&[("file", "content")])?;
    cluster.get(0, "/file")?;
    wait_until("the origin has counted the edge's response", || {
        (cluster.read_metrics())
            .is_ok_and(|metrics| metrics.sum("splitkey_origin_edge_responses_total") > 0.0)
    })?;
    wait_until("the origin has exported the archive's age", || {
        let name = "splitkey_origin_archive_publish_timestamp_seconds";
        (cluster.read_metrics()).is_ok_and(|metrics| metrics.sum(name) > 0.0)
    })?;
    let metrics = cluster.read_metrics()?;
    assert_eq!(metrics.sum("splitkey_ready"), 2.0);
    let names: Vec<_> = metrics
        .0
        .iter()
        .map(|(series, _)| series.split('{').next().unwrap())
        .collect();
    let manual = include_str!("../../../docs/metrics.md");
    for name in &names {
        assert!(name.starts_with("splitkey_"), "{name}");
        let histogram_name = ["_bucket", "_count", "_sum"]
            .iter()
            .find_map(|suffix| name.strip_suffix(suffix));
        let family = histogram_name.unwrap_or(name);
        assert!(
            manual.contains(&format!("`{family}")),
            "docs/metrics.md lacks {family}"
        );
    }
    let dashboard = include_str!("../../../packaging/grafana-dashboard.json");
    let panels = &serde_json::from_str::<Value>(dashboard)?["panels"];
    assert_contains(&panels[1]["targets"][0]["expr"].to_string(), &["splitkey_"]);
    for (file, text) in [
        ("alerts.yml", include_str!("../../../packaging/alerts.yml")),
        ("grafana-dashboard.json", dashboard),
    ] {
        let words =
            text.split(|character: char| !character.is_ascii_alphanumeric() && character != '_');
        for name in words.filter(|word| word.starts_with("splitkey_")) {
            assert!(
                names.contains(&name),
                "packaging/{file} uses {name}, which no node exports"
            );
        }
    }
    Ok(())
}

#[test]
fn the_log_can_be_json() -> Result<()> {
    let cluster = Cluster::start(1, 1)?;
    let edge = &cluster.edges[0];
    edge.kill()?;
    edge.start_command(
        Command::new(&cluster.binary)
            .args(["edge", "--log-format=json", "--config"])
            .arg(&edge.config),
    )?;
    edge.wait_until_ready()?;
    edge.terminate()?;
    let log = fs::read_to_string(cluster.group.directory.join("edge-0-restarted.log"))?;
    let events: Vec<Value> = log
        .lines()
        .map(serde_json::from_str)
        .collect::<Result<_, _>>()?;
    assert!(
        events
            .iter()
            .any(|event| event["message"] == "edge started" && event["name"] == "edge-0"),
        "{log}"
    );
    Ok(())
}
