//! Runs a workload against nginx and splitkey alternately, with the same client.

pub mod deployed;
pub mod digest;
pub mod failover;
pub mod fleet;
mod isolation;
mod machine;
mod measurement;
mod nginx;
pub mod origin;
mod peer;
pub mod publish;
pub mod publish_rate;
mod summary;
mod workloads;

use std::num::NonZeroU64;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use measurement::{Backend, Server};
use nginx::{Nginx, NginxContent, NginxSettings};
use splitkey_harness::dev_cluster::{ClusterOptions, DevCluster, ProcessGroup, find_binary};
use summary::Series;
use workloads::Workload;

use crate::generator::{LoadOptions, raise_descriptor_limit};

#[derive(clap::Args)]
pub struct BenchmarkOptions {
    #[arg(required = true, value_delimiter = ',')]
    workloads: Vec<Workload>,
    /// Binary to measure; repeat it to compare builds [default: the one beside this program]
    #[arg(long)]
    splitkey: Vec<PathBuf>,
    /// nginx binary, not a wrapper script
    #[arg(long, default_value = "/opt/nginx-peer/sbin/nginx")]
    nginx: PathBuf,
    /// Measure only this server
    #[arg(long, value_parser = ["nginx", "splitkey"])]
    only: Option<String>,
    /// Runs of each server
    #[arg(long, default_value = "3")]
    rounds: NonZeroU64,
    /// Data-path threads of each origin and edge, and nginx workers for each edge [default: 1; 2 for
    /// shared-scan and 4 for slow-clients]
    #[arg(long)]
    workers: Option<usize>,
    /// Do not download the corpus through each edge before the first round
    #[arg(long)]
    cold: bool,
    /// Parent of the temporary directories of the corpus and the nodes [default: /dev/shm; /var/tmp for
    /// edge-disk]
    #[arg(long)]
    directory: Option<PathBuf>,
    /// Options of `splitkey-load run` that replace the workload's: --modes sha256 --duration 10s
    #[arg(last = true)]
    load_options: Vec<String>,
    #[command(flatten)]
    cluster: ClusterOptions,
}

impl BenchmarkOptions {
    fn get_directory(&self, workload: Workload) -> &Path {
        self.directory
            .as_deref()
            .unwrap_or(workload.get_directory())
    }
}

pub fn run_benchmark(options: &BenchmarkOptions) -> Result<()> {
    options
        .workloads
        .iter()
        .try_for_each(|workload| run_workload(options, *workload))
}

fn run_workload(options: &BenchmarkOptions, workload: Workload) -> Result<()> {
    let workload_name = workload
        .to_possible_value()
        .context("workload has no name")?;
    let workload_name = workload_name.get_name();
    let arguments = format!(
        "{} {}",
        workload.get_load_arguments(),
        options.load_options.join(" ")
    );
    let mut load: LoadOptions = arguments.parse()?;
    eprintln!("{workload_name}: {arguments}");

    let corpus_group = ProcessGroup::create(options.get_directory(workload))?;
    load.corpus
        .write_files(&corpus_group.directory, rand::random())?;
    let (mut servers, mut all_series) = (Vec::new(), Vec::new());
    for (name, backend) in start_backends(options, workload, &load, &corpus_group.directory)? {
        let server = Server::prepare(backend, &load, options.cold)?;
        eprintln!("{name} process IDs: {}", server.format_pids());
        servers.push(server);
        all_series.push(Series {
            name,
            runs: Vec::new(),
        });
    }

    let mut lowest_completion = 1.0_f64;
    for round in 1..=options.rounds.get() {
        for (server, series) in servers.iter().zip(&mut all_series) {
            let (figures, report) = server
                .measure_load(&load)
                .with_context(|| server.read_logs())?;
            eprintln!(
                "round {round}, {}: {}",
                series.name,
                summary::format_run(&figures)
            );
            if report.sum_timeline().failed_requests > 0 {
                eprintln!(
                    "  statuses {:?}, errors {:?}",
                    report.statuses, report.errors
                );
            }
            report.ensure_correct()?;
            lowest_completion = lowest_completion.min(report.compute_completion());
            series.runs.push(figures);
        }
        load.seed += 1;
    }
    summary::print_summary(workload_name, &all_series)?;
    ensure!(
        lowest_completion >= 0.999,
        "the figures do not count: a run's completion is {lowest_completion}"
    );
    Ok(())
}

fn start_backends(
    options: &BenchmarkOptions,
    workload: Workload,
    load: &LoadOptions,
    tree: &Path,
) -> Result<Vec<(String, Backend)>> {
    let mut cluster = options.cluster.clone();
    let required_edge_count = load.clients.div_ceil(raise_descriptor_limit()? / 4 * 3);
    cluster.edges = cluster
        .edges
        .max(required_edge_count as usize)
        .max(workload.get_min_edge_count());
    let worker_count = options.workers.unwrap_or(workload.get_worker_count());
    let workers = format!("workers={worker_count}");
    cluster
        .origin_set
        .splice(0..0, workload.get_origin_setting().map(String::from));
    cluster
        .edge_set
        .splice(0..0, workload.get_edge_setting().map(String::from));
    cluster.edge_set.insert(0, format!("relay.{workers}"));
    cluster.origin_set.insert(0, workers);

    let mut backends = Vec::new();
    if options.only.as_deref() != Some("splitkey") {
        let settings = NginxSettings {
            worker_count: worker_count * cluster.edges,
            has_large_buffers: workload != Workload::SlowClients,
            limits_send_buffer: load.clients >= 1000,
        };
        let nginx = Nginx::start(
            &options.nginx,
            &settings,
            NginxContent::Tree(tree),
            ProcessGroup::create(options.get_directory(workload))?,
        )?;
        backends.push(("nginx".into(), Backend::Nginx(nginx)));
    }
    if options.only.as_deref() != Some("nginx") {
        let binaries = if options.splitkey.is_empty() {
            vec![find_binary("splitkey")?]
        } else {
            options.splitkey.clone()
        };
        for binary in &binaries {
            let name = if binaries.len() == 1 {
                "splitkey".into()
            } else {
                binary.display().to_string()
            };
            let cluster = DevCluster::start(
                binary,
                &cluster,
                tree,
                ProcessGroup::create(options.get_directory(workload))?,
            )?;
            backends.push((name, Backend::Splitkey(cluster)));
        }
    }
    Ok(backends)
}
