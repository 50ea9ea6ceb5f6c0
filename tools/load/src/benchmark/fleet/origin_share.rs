//! Scenarios that count the bytes that leave the origins.

use std::{
    sync::mpsc::{self, RecvTimeoutError},
    thread,
    time::{Duration, Instant},
};

use crate::generator::{LoadGenerator, LoadOptions};
use crate::report::Report;
use anyhow::Result;
use splitkey_harness::{Cluster, Metrics, write_file};
use splitkey_harness::{
    Target,
    corpus::{Corpus, FileKind},
};

use super::Arguments;

const PUBLISH_INTERVAL: Duration = Duration::from_secs(10);
/// Each publish replaces every index and this fraction of the packages.
const REPLACED_FRACTION: f64 = 0.02;

pub fn run_cold_image(cluster: &Cluster, arguments: &Arguments) -> Result<()> {
    let mut options: LoadOptions =
        "--clients 1 --downloads 1 --threads 1 --mix image --duration 10m".parse()?;
    options.corpus = arguments.load.corpus.clone();
    let paused_edges = &cluster.edges[..arguments.paused_edges];
    let (before, started_at) = (cluster.read_metrics()?, Instant::now());
    paused_edges.iter().for_each(|edge| edge.pause());
    let loads = cluster.addresses[paused_edges.len()..]
        .iter()
        .map(|address| {
            LoadGenerator::start(
                &Target {
                    addresses: vec![*address],
                    ..cluster.get_target()
                },
                &options,
            )
        })
        .collect::<Result<Vec<_>>>()?;
    let report = loads
        .into_iter()
        .map(LoadGenerator::wait_for_report)
        .collect::<Result<Report>>()?;
    let elapsed = started_at.elapsed();
    paused_edges.iter().for_each(|edge| edge.resume());
    let fill_bytes = print_traffic(cluster, &before, &report)?;
    println!(
        "{:.3} copies left the origins, in {elapsed:.1?}",
        fill_bytes / options.corpus.image_size as f64
    );
    Ok(())
}

pub fn run_zipf(cluster: &Cluster, options: &LoadOptions) -> Result<()> {
    let corpus = &options.corpus;
    let corpus_size: u64 = (0..corpus.count_all_files())
        .map(|index| corpus.get_nth_file(index).size)
        .sum();
    println!("corpus: {:.0} MB", corpus_size as f64 / 1e6);
    thread::scope(|scope| {
        let (stop_sender, stop_receiver) = mpsc::channel::<()>();
        let publisher = scope.spawn(move || {
            (2..)
                .take_while(|_| {
                    stop_receiver.recv_timeout(PUBLISH_INTERVAL) == Err(RecvTimeoutError::Timeout)
                })
                .try_for_each(|version| publish_update(cluster, corpus, version))
        });
        for (phase, seed) in ["cold", "warm"].into_iter().zip(2 * options.seed..) {
            let before = cluster.read_metrics()?;
            let report = LoadGenerator::start(
                &cluster.get_target(),
                &LoadOptions {
                    seed,
                    ..options.clone()
                },
            )?
            .wait_for_report()?;
            println!("\n{phase} phase");
            print_traffic(cluster, &before, &report)?;
        }
        drop(stop_sender);
        publisher.join().expect("the publisher does not panic")
    })
}

fn publish_update(cluster: &Cluster, corpus: &Corpus, version: u32) -> Result<()> {
    let tree = tempfile::tempdir()?;
    let stride = (1.0 / REPLACED_FRACTION) as usize;
    let packages = (0..corpus.packages)
        .skip(version as usize * 77 % stride)
        .step_by(stride);
    let indexes = (0..corpus.indexes).map(|index| corpus.get_file(FileKind::Index, index));
    for file in packages
        .map(|index| corpus.get_file(FileKind::Package, index))
        .chain(indexes)
    {
        write_file(tree.path(), &file.path, version, file.size)?;
    }
    cluster.publish_directory(tree.path())
}

/// Prints `report` and the traffic since `before`, and returns the bytes of fill from origins.
pub fn print_traffic(cluster: &Cluster, before: &Metrics, report: &Report) -> Result<f64> {
    let after = cluster.read_metrics()?;
    let get_increase = |selector: &str| after.sum(selector) - before.sum(selector);
    let print_bytes = |label: &str, selector: &str| {
        let bytes = get_increase(selector);
        let percent = 100.0 * bytes / report.sum_timeline().verified_bytes as f64;
        println!(
            "{label:<24}{:>10.1} MB{percent:>9.3}% of delivered bytes",
            bytes / 1e6
        );
    };
    print!("{report}");
    print_bytes("origin share", "splitkey_origin_sent_bytes_total");
    for kind in after.list_label_values("splitkey_origin_sent_bytes_total", "kind") {
        print_bytes(
            &format!("  {kind}"),
            &format!(r#"splitkey_origin_sent_bytes_total{{kind="{kind}"}}"#),
        );
    }
    for (label, source) in [
        ("fill within regions", "region"),
        ("fill between regions", "remote"),
    ] {
        print_bytes(
            label,
            &format!(r#"splitkey_edge_fill_received_bytes_total{{source="{source}"}}"#),
        );
    }
    println!(
        "{} hedged requests, {} nodes avoided",
        get_increase("splitkey_edge_fill_hedged_requests_total"),
        get_increase("splitkey_edge_fill_avoided_nodes_total")
    );
    report.ensure_correct()?;
    Ok(get_increase(
        r#"splitkey_origin_sent_bytes_total{kind="fill"}"#,
    ))
}
