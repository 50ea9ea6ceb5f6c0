//! The benchmark of the deployed shape: client sessions on several origins and edges with default
//! settings, beside nginx alone and nginx behind nginx caches.

mod deployment;
mod phase;

use std::num::NonZeroU64;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use deployment::{Deployment, ServerKind};
use humantime::parse_duration;
use phase::{Phase, PhaseRunner};
use splitkey_harness::{
    dev_cluster::{ClusterOptions, ProcessGroup, find_binary},
    tls::Mode,
};

use super::summary::{Series, format_run, print_summary};
use crate::generator::raise_descriptor_limit;
use crate::generator::sessions::{Site, Traffic};

#[derive(clap::Args)]
#[command(
    mut_arg("origins", |argument| argument.default_value("3")),
    mut_arg("edges", |argument| argument.default_value("6")),
    mut_arg("regions", |argument| argument.default_value("2"))
)]
pub struct DeployedBenchmarkOptions {
    #[arg(
        value_delimiter = ',',
        default_value = "packages,small-files,long-tail"
    )]
    traffic: Vec<Traffic>,
    /// Binary to measure; repeat it to compare builds [default: the one beside this program]
    #[arg(long)]
    splitkey: Vec<PathBuf>,
    /// nginx binary, not a wrapper script
    #[arg(long, default_value = "/opt/nginx/sbin/nginx")]
    nginx: PathBuf,
    /// Servers to measure. Each round starts them anew
    #[arg(
        long,
        value_delimiter = ',',
        default_value = "nginx,nginx-cache,splitkey"
    )]
    servers: Vec<ServerKind>,
    /// Phases of each run, in order: cold-PERCENT, warm-PERCENT or saturated. PERCENT is of --capacity
    #[arg(
        long,
        value_delimiter = ',',
        default_value = "cold-30,warm-30,warm-80,saturated"
    )]
    phases: Vec<Phase>,
    /// Sessions per second that are 100% [default: measured on the last server, in a closed loop]
    #[arg(long)]
    capacity: Option<f64>,
    /// Runs of each server
    #[arg(long, default_value = "3")]
    rounds: NonZeroU64,
    /// Length of a warm or saturated phase, and of the warm-up before the first
    #[arg(long, default_value = "6s", value_parser = parse_duration)]
    duration: Duration,
    /// Time between publishes, each of which replaces 16 indexes and 20 packages
    #[arg(long, default_value = "5s", value_parser = parse_duration)]
    publish_interval: Duration,
    /// What clients offer beside TLS 1.3, which nginx selects
    #[arg(long, default_value = "sha256")]
    mode: Mode,
    /// Client threads [default: half of the usable CPUs]
    #[arg(long)]
    threads: Option<NonZeroU64>,
    /// Multiplies the number of packages and the size of images
    #[arg(long, default_value_t = 1.0)]
    scale: f64,
    /// Seed of the first round's sessions
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Parent of the temporary directories of the corpus and the nodes
    #[arg(long, default_value = "/var/tmp")]
    directory: PathBuf,
    /// Shell command that runs during each phase of splitkey and gets SIGINT at its end, with TRAFFIC,
    /// PHASE, ORIGIN_PIDS and EDGE_PIDS set: 'exec perf record -p $ORIGIN_PIDS -o $PHASE.data'
    #[arg(long)]
    profiler: Option<String>,
    #[command(flatten)]
    cluster: ClusterOptions,
}

impl DeployedBenchmarkOptions {
    /// Lists the name, kind and binary of each server.
    fn list_servers(&self) -> Result<Vec<(String, ServerKind, PathBuf)>> {
        let mut servers = Vec::new();
        for &kind in &self.servers {
            let name = get_value_name(&kind);
            match (kind, &self.splitkey[..]) {
                (ServerKind::Splitkey, []) => servers.push((name, kind, find_binary("splitkey")?)),
                (ServerKind::Splitkey, [binary]) => servers.push((name, kind, binary.clone())),
                (ServerKind::Splitkey, binaries) => servers.extend(
                    (binaries.iter()).map(|path| (path.display().to_string(), kind, path.clone())),
                ),
                _ => servers.push((name, kind, self.nginx.clone())),
            }
        }
        Ok(servers)
    }
}

fn get_value_name(value: &impl ValueEnum) -> String {
    (value.to_possible_value()).map_or_else(String::new, |value| value.get_name().into())
}

pub fn run_deployed_benchmark(options: &DeployedBenchmarkOptions) -> Result<()> {
    raise_descriptor_limit()?;
    (options.traffic.iter()).try_for_each(|traffic| run_traffic(options, *traffic))
}

fn run_traffic(options: &DeployedBenchmarkOptions, traffic: Traffic) -> Result<()> {
    let traffic_name = get_value_name(&traffic);
    let site = Site::new(traffic, options.scale);
    let corpus_group = ProcessGroup::create(&options.directory)?;
    let tree = &corpus_group.directory;
    site.write_pool(tree, rand::random())?;
    let servers = options.list_servers()?;

    let capacity = match options.capacity {
        Some(capacity) => capacity,
        None => {
            let (_, kind, binary) = servers.last().context("--servers is empty")?;
            let deployment = Deployment::start(options, *kind, binary, &site, tree)?;
            PhaseRunner::new(options, &site, &deployment, 0).measure_capacity()?
        }
    };
    println!(
        "{traffic_name}: {} files, {:.2} GB, --capacity {capacity:.0}",
        site.packages.len() + site.indexes.len() + site.images.len(),
        site.sum_sizes() as f64 / 1e9
    );

    let create_series = |(name, ..): &(String, _, _)| Series {
        name: name.clone(),
        runs: Vec::new(),
    };
    let mut series_by_phase: Vec<Vec<Series>> = (options.phases.iter())
        .map(|_| servers.iter().map(create_series).collect())
        .collect();
    let mut lowest_completion = 1.0_f64;
    for round in 0..options.rounds.get() {
        for (server_index, (name, kind, binary)) in servers.iter().enumerate() {
            let deployment = Deployment::start(options, *kind, binary, &site, tree)?;
            let mut runner = PhaseRunner::new(options, &site, &deployment, options.seed + round);
            for (phase, all_series) in options.phases.iter().zip(&mut series_by_phase) {
                let (figures, completion) = (runner.measure_phase(*phase, capacity))
                    .with_context(|| deployment.read_logs())?;
                eprintln!("{traffic_name} {phase}, {name}: {}", format_run(&figures));
                lowest_completion = lowest_completion.min(completion);
                all_series[server_index].runs.push(figures);
            }
        }
    }
    for (phase, all_series) in options.phases.iter().zip(&series_by_phase) {
        print_summary(&format!("{traffic_name} {phase}"), all_series)?;
    }
    ensure!(
        lowest_completion >= 0.999,
        "the figures do not count: a run's completion is {lowest_completion}"
    );
    Ok(())
}
