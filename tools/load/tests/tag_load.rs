//! Runs `splitkey-load tag-load` against a real origin.

use std::process::{Command, Output};

use anyhow::{Context, Result};
use splitkey_harness::dev_cluster::{ClusterOptions, DevCluster, ProcessGroup, find_binary};
use splitkey_load::generator::LoadOptions;

const CORPUS_ARGUMENTS: &str = "--packages 0 --indexes 0 --images 2 --image-size 16MiB";
const LOAD_ARGUMENTS: &str =
    "--clients 8 --links 2 --client-rate 2MB --sample-interval 1 --ramp 0s --warmup 0s";

/// Publishes version 1 of the corpus and runs the tool with the additional `arguments`.
fn run_tag_load(arguments: &str) -> Result<Output> {
    let group = ProcessGroup::create(&std::env::temp_dir())?;
    let tree = group.directory.join("tree");
    CORPUS_ARGUMENTS
        .parse::<LoadOptions>()?
        .corpus
        .write_files(&tree, 1)?;
    let cluster = DevCluster::start(
        &find_binary("splitkey")?,
        &ClusterOptions::new(1, 1),
        &tree,
        group,
    )?;
    let origin = &cluster.origins[0];
    Ok(Command::new(env!("CARGO_BIN_EXE_splitkey-load"))
        .arg("tag-load")
        .args(format!("{CORPUS_ARGUMENTS} {LOAD_ARGUMENTS} {arguments}").split(' '))
        .arg("--cacert")
        .arg(&cluster.ca_certificate)
        .arg("--edge-config")
        .arg(&cluster.edges[0].config)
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
