//! Runs `splitkey-load tag-load` against a real origin.

use std::process::{Command, Output, Stdio};

use anyhow::{Context, Result};
use splitkey_harness::dev_cluster::{
    ClusterOptions, DevCluster, ProcessGroup, find_binary, wait_until,
};
use splitkey_load::generator::LoadOptions;

const CORPUS_ARGUMENTS: &str = "--packages 0 --indexes 0 --images 2 --image-size 64MiB";
const LOAD_ARGUMENTS: &str = "--links 2 --sample-interval 1 --ramp 0s --warmup 0s";

/// Publishes version 1 of the corpus.
fn start_cluster(origin_count: usize) -> Result<DevCluster> {
    let group = ProcessGroup::create(&std::env::temp_dir())?;
    let tree = group.directory.join("tree");
    CORPUS_ARGUMENTS
        .parse::<LoadOptions>()?
        .corpus
        .write_files(&tree, 1)?;
    DevCluster::start(
        &find_binary("splitkey")?,
        &ClusterOptions::new(origin_count, 1).with_origin_setting("tagging.min_takeover_size=1MiB"),
        &tree,
        group,
    )
}

fn create_command(cluster: &DevCluster, arguments: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_splitkey-load"));
    command
        .arg("tag-load")
        .args(format!("{CORPUS_ARGUMENTS} {LOAD_ARGUMENTS} {arguments}").split(' '))
        .arg("--cacert")
        .arg(&cluster.ca_certificate)
        .arg("--edge-config")
        .arg(&cluster.edges[0].config);
    command
}

/// Runs the tool against one origin with the additional `arguments`.
fn run_tag_load(arguments: &str) -> Result<Output> {
    let cluster = start_cluster(1)?;
    let origin = &cluster.origins[0];
    Ok(create_command(
        &cluster,
        &format!("--clients 8 --client-rate 2MB {arguments}"),
    )
    .arg(format!("--origin-metrics={}", origin.metrics_address))
    .arg(format!("--origin-pid={}", origin.get_process().pid))
    .output()?)
}

#[test]
fn reports_verified_tags_and_origin_usage() -> Result<()> {
    let output = run_tag_load("--duration 5s")?;
    assert!(output.status.success(), "{output:?}");
    let report = String::from_utf8(output.stdout)?;
    let get_figure = |label: &str| -> Result<f64> {
        let value = report.lines().find_map(|line| line.strip_prefix(label));
        Ok(value
            .with_context(|| format!("no {label:?} in {report}"))?
            .parse()?)
    };
    // The response headers account for only one tag per download.
    assert!(get_figure("tags verified: ")? > 100.0, "{report}");
    assert!(get_figure("disk/tagged bytes: ")? > 0.0, "{report}");
    assert!(get_figure("tagged GB/CPU-s: ")? > 0.0, "{report}");
    Ok(())
}

#[test]
fn fails_on_tags_of_other_content() -> Result<()> {
    let output = run_tag_load("--duration 120s --content-version 2")?;
    assert!(!output.status.success(), "{output:?}");
    assert!(
        String::from_utf8_lossy(&output.stderr).contains("wrong tag"),
        "{output:?}"
    );
    Ok(())
}

#[test]
fn moves_the_downloads_of_a_dead_origin() -> Result<()> {
    let cluster = start_cluster(3)?;
    let mut child = create_command(&cluster, "--clients 64 --client-rate 20kB --duration 300s")
        .stdout(Stdio::null())
        .spawn()?;
    let get_metric = |index: usize, name: &str| {
        (cluster.origins[index].read_metrics()).map_or(0.0, |metrics| metrics.sum(name))
    };
    let result = (|| {
        // The two links lead to origin-0 and origin-1, with 32 clients each. One descriptor would not suffice,
        // because its download may already have all its tags.
        wait_until("origin-0 has descriptors of origin-1", || {
            get_metric(0, "splitkey_origin_descriptors") > 48.0
        })?;
        cluster.origins[1].kill()?;
        wait_until("origin-0 takes over a download", || {
            get_metric(0, "splitkey_origin_takeovers_total") > 0.0
        })
    })();
    child.kill()?;
    child.wait()?;
    result
}
