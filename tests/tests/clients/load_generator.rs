//! The load generator detects what it claims to detect.

use std::num::NonZeroU64;
use std::process::Command;
use std::time::Duration;

use anyhow::Result;
use splitkey_harness::{Cluster, ClusterOptions, Content, RunCommand, find_binary, wait_until};
use splitkey_load::generator::sessions::{Arrivals, Plan, SessionLoad, Site, Traffic};
use splitkey_load::history::read_history;
use splitkey_load::report::Report;
use splitkey_load::{
    generator::{LoadGenerator, LoadOptions},
    history::Outcome,
};

#[test]
fn several_processes_report_and_record_every_download() -> Result<()> {
    let cluster = Cluster::start(1, 2)?;
    let directory = cluster.create_directory()?;
    let run_tool = |arguments: &str| {
        Command::new(find_binary("splitkey-load")?)
            .current_dir(&directory)
            .args(arguments.split_whitespace())
            .run_checked()
    };
    run_tool("corpus tree --packages 20 --images 0 --version 5")?;
    cluster.publish_directory(&directory.join("tree"))?;
    std::fs::copy(&cluster.ca_certificate, directory.join("ca.pem"))?;
    run_tool(&format!(
        "run {},{} --cacert ca.pem --packages 20 --images 0 --clients 6 --downloads 200 --duration 1h \
         --modes sha1,sha256,tls13 --processes 2 --source-addresses 127.0.0.2,127.0.0.3 \
         --history history.jsonl --report report.json",
        cluster.addresses[0], cluster.addresses[1]
    ))?;
    run_tool("merge report.json report.json --report merged.json")?;

    let merged: Report = serde_json::from_slice(&std::fs::read(directory.join("merged.json"))?)?;
    assert_eq!(merged.count_downloads(Outcome::Complete), 400);
    assert_eq!(merged.ciphers.len(), 3, "{merged}");
    assert!(merged.statuses[&304] > 0);
    let history = read_history(&directory.join("history.jsonl"))?;
    let verified_bytes: u64 = history.iter().map(|entry| entry.verified_bytes).sum();
    assert_eq!(2 * verified_bytes, merged.sum_timeline().verified_bytes);
    assert!(
        history
            .iter()
            .all(|entry| entry.status != Some(200) || entry.version == Some(5))
    );
    Ok(())
}

#[test]
fn one_wrong_bit_is_reported() -> Result<()> {
    let cluster = Cluster::start(1, 1)?;
    let options: LoadOptions =
        "--mix image --image-size 1MB --clients 1 --downloads 1 --duration 1h".parse()?;
    let file = options.corpus.get_nth_file(0);
    let mut content = Content::new(&file.path, 1).generate_bytes(0, file.size as usize);
    content[777_777] ^= 1;
    cluster.publish_files(&[(&file.path, content)])?;
    let report = LoadGenerator::start(&cluster.get_target(), &options)?.wait_for_report()?;
    assert!(
        report
            .ensure_correct()
            .unwrap_err()
            .to_string()
            .contains("offset 777777")
    );
    Ok(())
}

#[test]
fn a_lower_version_is_reported_as_stale() -> Result<()> {
    let cluster = Cluster::start(1, 1)?;
    let options: LoadOptions = "--packages 1 --indexes 0 --images 0 --rate 100 --max-in-flight 1 --threads 1 --duration 1h".parse()?;
    cluster.publish_corpus(&options.corpus, 2)?;
    let load = LoadGenerator::start(&cluster.get_target(), &options)?;
    wait_until("version 2 is downloaded", || {
        load.count_complete_downloads() > 0
    })?;
    cluster.publish_corpus(&options.corpus, 1)?;
    let expected_count = load.count_complete_downloads() + 2;
    wait_until("version 1 is downloaded", || {
        load.count_complete_downloads() >= expected_count
    })?;
    assert!(load.stop_and_report()?.stale_responses > 0);
    Ok(())
}

#[test]
fn paced_downloads_resume_at_another_edge() -> Result<()> {
    let cluster = Cluster::start(1, 2)?;
    let mut options: LoadOptions =
        "--packages 0 --indexes 0 --image-size 16MB --clients 8 --downloads 8 \
        --slow 1 --hold 1h --duration 1h"
            .parse()?;
    let history_path = options
        .history
        .insert(cluster.create_directory()?.join("history.jsonl"))
        .clone();
    cluster.publish_corpus(&options.corpus, 1)?;
    let load = LoadGenerator::start(&cluster.get_target(), &options)?;
    wait_until("every download has begun", || {
        load.count_active_responses() == 8
    })?;
    cluster.edges[0].kill()?;
    let report = load.stop_and_report()?;
    assert_eq!(report.count_downloads(Outcome::Complete), 8, "{report}");
    assert_eq!(
        report.sum_timeline().verified_bytes,
        8 * options.corpus.image_size,
        "{report}"
    );
    assert!(report.interrupted_responses > 0, "{report}");
    let history = read_history(&history_path)?;
    let resumed = history
        .iter()
        .filter(|entry| entry.status == Some(206) && entry.if_range.is_some());
    assert_eq!(resumed.count() as u64, report.interrupted_responses);
    Ok(())
}

#[test]
fn a_pipelined_session_continues_without_an_error_after_connection_close() -> Result<()> {
    let options = ClusterOptions::new(1, 1).with_origin_setting("tagging.min_takeover_size=2MB");
    let cluster = Cluster::start_with(options)?;
    let mut site = Site::new(Traffic::Packages, 0.01, 1);
    let image = Site::new(Traffic::Images, 0.01, 1).images.remove(0);
    site.packages = vec![site.packages[0].clone(), image.clone()];
    let tree = cluster.create_directory()?;
    site.write_pool(&tree)?;
    // Each session has one request more than its pipeline holds.
    site.packages = vec![site.packages[0].clone(); 16 * 11];
    site.packages[16 * 9..16 * 10].fill(image);
    cluster.publish_directory(&tree)?;
    let load = SessionLoad {
        target: &cluster.get_target(),
        plan: &Plan::cover_site(&site),
        arrivals: Arrivals::OpenLoop,
        pool_version: site.pool_version,
        threads: NonZeroU64::MIN,
        confirmed_version: &0.into(),
    };
    let report = load.run_to_end()?;
    assert!(report.errors.is_empty(), "{:?}", report.errors);
    assert_eq!(report.complete_responses, 16 * 11);
    let handshake_count = (cluster.read_metrics()?).sum("splitkey_origin_handshakes_total");
    assert!(handshake_count > 16.0, "no connection was closed early");
    Ok(())
}

#[test]
fn sessions_abort_as_planned_and_report_another_version_as_wrong() -> Result<()> {
    let cluster = Cluster::start(1, 1)?;
    let site = Site::new(Traffic::Images, 0.002, 1);
    let tree = cluster.create_directory()?;
    site.write_pool(&tree)?;
    site.write_update(&tree, 1)?;
    cluster.publish_directory(&tree)?;
    let load = SessionLoad {
        target: &cluster.get_target(),
        plan: &Plan::draw_for_duration(&site, 1, 3000.0, Duration::from_secs(1)),
        arrivals: Arrivals::OpenLoop,
        pool_version: site.pool_version,
        threads: NonZeroU64::MIN,
        confirmed_version: &1.into(),
    };
    let report = load.run_to_end()?;
    assert_eq!((report.wrong_responses, report.failed_sessions), (0, 0));
    assert!(report.aborted_responses > 0, "{report:?}");

    let load = SessionLoad {
        plan: &Plan::cover_site(&site),
        pool_version: site.pool_version ^ 1,
        ..load
    };
    let report = load.run_to_end()?;
    assert_eq!(report.failed_sessions, site.images.len() as u64);
    assert!(report.wrong_responses > 0, "{report:?}");
    Ok(())
}

#[test]
fn deployed_benchmark_checks_sessions_beside_publishes_and_reports_every_phase() -> Result<()> {
    let arguments = "bench-deployed images --servers splitkey --edges 2 --rounds 2 --scale 0.01 \
        --threads 1 --workers 2 --phases cold-1000,warm-light,saturated --duration 500ms \
        --publish-interval 200ms";
    let output = Command::new(find_binary("splitkey-load")?)
        .args(arguments.split_whitespace())
        .run_checked()?;
    let list_values = |name: &str| -> Vec<f64> {
        let lines = output
            .lines()
            .filter_map(|line| line.trim().strip_prefix(name));
        Vec::from_iter(lines.filter_map(|rest| rest.split_whitespace().next()?.parse().ok()))
    };
    assert_eq!(list_values("origin GB/CPU-s").len(), 3, "{output}");
    assert!(
        matches!(list_values("fill/distinct bytes")[..], [ratio] if ratio >= 0.99),
        "{output}"
    );
    Ok(())
}
