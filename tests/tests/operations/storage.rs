//! Free space and the archives' ages in the status, on the page and in the metrics.

use std::fs;

use anyhow::Result;
use serde_json::Value;
use splitkey_harness::{Cluster, RunCommand, fetch_plain_http, wait_until};

use crate::assert_contains;

fn get_archive(cluster: &Cluster, prefix: &str) -> Value {
    let status = cluster.get_status().unwrap();
    let mut archives = status["archives"].as_array().unwrap().iter();
    (archives
        .find(|archive| archive["prefix"] == prefix)
        .cloned())
    .unwrap()
}

#[test]
fn status_and_metrics_have_the_free_space_of_every_disk() -> Result<()> {
    let cluster = Cluster::start(1, 1)?;
    let disk = cluster.create_directory()?;
    let extra_disks = format!(
        "disks = [{{ directory = {disk:?}, size = '1GiB' }}, {{ directory = {:?}, size = '1GiB' }}]",
        disk.join("unmounted")
    );
    let extra_disks = extra_disks.parse::<toml::Table>()?["disks"].clone();
    cluster.edges[0].set_config("cache.extra_disks", extra_disks)?;
    cluster.edges[0].restart()?;
    let mut status = Value::Null;
    wait_until("the edge has announced its disks", || {
        status = cluster.get_status().unwrap_or_default();
        status["edges"][0]["disks"][1]["size_bytes"].is_u64()
    })?;
    let (origin_disks, edge_disks) = (&status["origins"][0]["disks"], &status["edges"][0]["disks"]);
    for (disk, name) in [
        (&origin_disks[0], "blobs"),
        (&origin_disks[1], "catalog"),
        (&edge_disks[0], "cache"),
        (&edge_disks[1], "extra-1"),
    ] {
        assert_eq!(disk["name"], name);
        let (available, size) = (
            disk["available_bytes"].as_u64(),
            disk["size_bytes"].as_u64(),
        );
        assert!(available > Some(0) && available <= size, "{disk}");
    }
    assert_eq!(edge_disks[2]["available_bytes"], Value::Null);
    let text = cluster.create_admin_command("status").run_checked()?;
    assert_contains(&text, &["BLOBS FREE", "CATALOG FREE", "unknown on extra-2"]);
    let metrics = cluster.read_metrics()?;
    for (kind, expected_count) in [("blobs", 1), ("catalog", 1), ("cache", 2)] {
        let series = metrics.0.iter().filter(|(series, _)| {
            series.starts_with("splitkey_disk_available_bytes")
                && series.contains(&format!("kind=\"{kind}\""))
        });
        assert_eq!(series.count(), expected_count, "{kind}");
    }
    Ok(())
}

#[test]
fn archive_without_changes_differs_from_one_whose_job_has_stopped() -> Result<()> {
    let cluster = Cluster::start(1, 1)?;
    let directory = cluster.create_directory()?;
    fs::write(directory.join("file"), "content")?;
    let publish = |prefix: &str| {
        (cluster.create_admin_command("publish").arg(&directory))
            .args(["--prefix", prefix])
            .run_checked()
    };
    publish("/stopped")?;
    publish("/quiet")?;
    let [stopped, first] = ["/stopped", "/quiet"].map(|prefix| get_archive(&cluster, prefix));
    assert!(first["changed_at"].is_string() && first["changed_at"] == first["published_at"]);
    wait_until("an unchanged publish has a later second", || {
        publish("/quiet").is_ok()
            && get_archive(&cluster, "/quiet")["published_at"] != first["published_at"]
    })?;
    assert_eq!(
        get_archive(&cluster, "/quiet")["changed_at"],
        first["changed_at"]
    );
    assert_eq!(get_archive(&cluster, "/stopped"), stopped);

    let text = cluster.create_admin_command("status").run_checked()?;
    assert_contains(&text, &["LAST PUBLISH", "LAST CHANGE", "/stopped"]);
    let (_, page) = fetch_plain_http(cluster.origins[0].metrics_address, "/")?;
    assert_contains(&page, &["Last change", "/stopped", "Blobs free"]);

    let has_series = || {
        let metrics = cluster.read_metrics().unwrap();
        let name = "splitkey_origin_archive_publish_timestamp_seconds";
        (metrics.list_label_values(name, "archive")).contains("/stopped")
    };
    wait_until("the archive has a series", has_series)?;
    (cluster.create_admin_command("archives remove /stopped")).run_checked()?;
    wait_until("the archive has no series", || !has_series())
}
