//! `splitkey stats`, `splitkey top`, the status page's tables and the `finished` log.

use std::{fs, process::Command};

use anyhow::{Context, Result};
use serde_json::{Value, json};
use splitkey_harness::{
    Cluster, ClusterOptions, Mode, RunCommand, dev_cluster::fetch_plain_http, wait_until,
};
use splitkey_load::{
    generator::{LoadGenerator, LoadOptions},
    history::Outcome,
};

use crate::{create_get_command, wait_for_json};

const IMAGE_SIZE: u64 = 100 << 20;

fn start_counting_cluster(origin_count: usize, edge_count: usize) -> Result<Cluster> {
    let options = ClusterOptions::new(origin_count, edge_count);
    Cluster::start_with(options.with_origin_setting("access_log.statistics=true"))
}

fn get_count(object: &Value, key: &str) -> u64 {
    object[key].as_u64().unwrap_or(0)
}

fn find_row<'a>(report: &'a Value, dimension: &str, key: &str) -> &'a Value {
    let mut rows = report["by"][dimension].as_array().into_iter().flatten();
    rows.find(|row| row["key"] == key).unwrap_or(&Value::Null)
}

#[test]
fn site_wide_bytes_agree_with_the_load_generator() -> Result<()> {
    let cluster = start_counting_cluster(3, 2)?;
    let options: LoadOptions =
        "--packages 60 --images 0 --mix package --clients 8 --downloads 600 --duration 1h \
        --modes sha1,sha256,tls13 --source-addresses 127.0.1.1,127.0.2.1"
            .parse()?;
    cluster.publish_corpus(&options.corpus, 1)?;
    let load = LoadGenerator::start(&cluster.get_target(), &options)?.wait_for_report()?;
    assert_eq!(load.count_downloads(Outcome::Complete), 600);
    let verified_bytes = load.sum_timeline().verified_bytes;

    let report = wait_for_json(&cluster, "stats --limit 100", |report| {
        get_count(report, "responses") >= 600
    })?;
    for dimension in ["archive", "path", "network", "agent", "mode"] {
        let rows = report["by"][dimension].as_array().context("no table")?;
        let bytes: u64 = rows.iter().map(|row| get_count(row, "bytes")).sum();
        assert_eq!(bytes, get_count(&report, "bytes"), "{dimension}");
        assert!(
            bytes.abs_diff(verified_bytes) <= verified_bytes / 50,
            "{bytes} of {verified_bytes}"
        );
    }
    for (dimension, key) in [
        ("mode", "split"),
        ("mode", "passthrough"),
        ("network", "127.0.1.0/24"),
        ("network", "127.0.2.0/24"),
    ] {
        assert!(
            get_count(find_row(&report, dimension, key), "bytes") > 0,
            "{key} in {report}"
        );
    }

    cluster.origins[2].kill()?;
    let report = wait_for_json(&cluster, "stats --last 0s", Value::is_object)?;
    let names = report["incomplete_origins"]
        .as_object()
        .context("no origins")?
        .keys();
    assert_eq!(Vec::from_iter(names), [&cluster.origins[2].name]);
    Ok(())
}

#[test]
fn aborted_downloads_count_what_was_sent_in_the_statistics_and_in_goaccess() -> Result<()> {
    let options = ClusterOptions::new(1, 1)
        .with_origin_setting("access_log.path=access.txt")
        .with_origin_setting("access_log.format=finished")
        .with_origin_setting("access_log.outcome_path=outcomes.txt");
    let cluster = Cluster::start_with(options)?;
    cluster.publish_seeded_file("/image", 1, IMAGE_SIZE)?;
    cluster.publish_seeded_file("/package", 1, 3_000_000)?;
    let read_edge_bytes = || {
        anyhow::Ok(
            cluster.edges[0]
                .read_metrics()?
                .sum("splitkey_edge_sent_bytes_total") as u64,
        )
    };
    let initial_edge_bytes = read_edge_bytes()?;
    for mode in [Mode::Sha1, Mode::Tls13].repeat(10) {
        let mut client = cluster.connect(0, mode)?;
        client.send_request("GET", "/image", &[("User-Agent", "quoted \" agent")])?;
        client.read_head()?;
        client.read_bytes(800_000)?;
    }
    let report = wait_for_json(&cluster, "stats --by path", |report| {
        find_row(report, "path", "/image")["responses"] == 20
    })?;
    let image_bytes = get_count(find_row(&report, "path", "/image"), "bytes");
    let edge_bytes = read_edge_bytes()? - initial_edge_bytes;
    assert!(
        image_bytes >= 20 * 800_000 && image_bytes.abs_diff(edge_bytes) < edge_bytes / 20,
        "{image_bytes} of {edge_bytes}"
    );

    let directory = cluster.create_directory()?;
    create_get_command(&cluster, "/package", &directory.join("package")).run_checked()?;
    cluster
        .connect(0, Mode::Sha1)?
        .send_bytes("not a request\r\n\r\n")?;
    wait_for_json(&cluster, "stats", |report| {
        find_row(report, "mode", "digest")["bytes"] == 3_000_000
    })?;
    let [access_log, outcome_log] =
        ["access.txt", "outcomes.txt"].map(|name| cluster.origins[0].config.with_file_name(name));
    wait_until("the malformed request is logged", || {
        fs::read_to_string(&access_log).is_ok_and(|log| log.contains("\" 400 "))
    })?;
    let report = wait_for_json(&cluster, "stats", Value::is_object)?;
    cluster.origins[0].terminate()?;

    let (lines, outcomes) = (
        fs::read_to_string(&access_log)?,
        fs::read_to_string(outcome_log)?,
    );
    assert_eq!(lines.lines().count(), outcomes.lines().count());
    for (line, outcome) in lines.lines().zip(outcomes.lines()) {
        let outcome: Value = serde_json::from_str(outcome)?;
        assert!(
            line.contains(outcome["id"].as_str().context("no ID")?),
            "{line}"
        );
    }
    let full_format = r#"--log-format=%h %^[%d:%t %^] "%r" %s %b "%R" "%u" "%v" %T %^"#;
    for format in [
        &["--log-format=COMBINED"][..],
        &[full_format, "--date-format=%d/%b/%Y", "--time-format=%T"],
    ] {
        let output = Command::new("goaccess")
            .arg(&access_log)
            .args(["--no-global-config", "--output=json"])
            .args(format)
            .run_checked()?;
        let analysis: Value = serde_json::from_str(&output)?;
        assert_eq!(
            json!(
                ["valid_requests", "failed_requests", "bandwidth"]
                    .map(|key| &analysis["general"][key])
            ),
            json!([report["responses"], 0, report["bytes"]]),
            "{lines}"
        );
    }
    Ok(())
}

#[test]
fn running_download_is_shown_and_client_text_stays_text() -> Result<()> {
    let cluster = start_counting_cluster(1, 1)?;
    cluster.publish_seeded_file("/image", 1, IMAGE_SIZE)?;
    let mut client = cluster.connect(0, Mode::Sha256)?;
    client.send_request(
        "GET",
        "/x/../im%61ge?query",
        &[("User-Agent", "<script>\u{9b}2J")],
    )?;
    client.read_head()?;
    wait_until("top shows the download", || {
        client.read_bytes(20_000).unwrap();
        let text = cluster
            .create_admin_command("top --once --by agent")
            .run_checked()
            .unwrap();
        text.contains("<script>\\u{9b}2J\n")
    })?;
    let report = wait_for_json(&cluster, "stats", Value::is_object)?;
    let row = find_row(&report, "path", "/image");
    assert!(
        row["responses"] == 0 && get_count(row, "bytes") > 0,
        "{report}"
    );
    let (_, page) = fetch_plain_http(cluster.origins[0].metrics_address, "/")?;
    assert!(
        page.contains("<td>&lt;script&gt;\\u{9b}2J</td>") && !page.contains("<script>"),
        "{page}"
    );
    Ok(())
}

#[test]
fn responses_count_for_the_innermost_archive_of_their_path() -> Result<()> {
    let cluster = start_counting_cluster(1, 1)?;
    cluster.publish_files(&[("/file", "1")])?;
    for (prefix, content) in [("/debian", "22"), ("/debian/security", "4444")] {
        let tree = cluster.create_directory()?;
        fs::write(tree.join("file"), content)?;
        cluster
            .create_admin_command("publish")
            .args(["--prefix", prefix])
            .arg(tree)
            .run_checked()?;
    }
    for path in ["/file", "/debian/file", "/debian/security/file"] {
        assert_eq!(cluster.get(0, path)?.status, 200);
    }
    wait_for_json(&cluster, "stats --by archive", |report| {
        let has_bytes = |(archive, bytes)| find_row(report, "archive", archive)["bytes"] == bytes;
        [("/", 1), ("/debian", 2), ("/debian/security", 4)]
            .into_iter()
            .all(has_bytes)
    })
    .map(drop)
}

#[test]
fn origin_without_statistics_is_named() -> Result<()> {
    let cluster = Cluster::start(1, 1)?;
    let error = cluster
        .create_admin_command("stats")
        .run_checked()
        .unwrap_err();
    assert!(
        format!("{error:#}").contains("set `access_log.statistics = true`"),
        "{error:#}"
    );
    Ok(())
}
