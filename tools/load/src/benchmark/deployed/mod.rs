//! The benchmark of daily traffic: client sessions in an open loop on several origins and edges with
//! default settings, beside nginx alone and nginx behind nginx caches.

mod deployment;
mod figures;
mod kernel;
mod phase;
mod tables;
mod threads;

use std::fs::File;
use std::num::{NonZeroU64, NonZeroUsize};
use std::path::PathBuf;
use std::time::{Duration, Instant};

use super::isolation::{CpuAllocation, delete_files, drop_kernel_caches, prefault_memory};
use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use deployment::{Deployment, Server, ServerKind};
use figures::compute_marginal_figures;
use humantime::parse_duration;
use phase::{Phase, PhaseRunner, estimate_cached_size};
use splitkey_crypto::MacAlgorithm;
use splitkey_harness::dev_cluster::{ClusterOptions, ProcessGroup, find_binary};
use tables::{format_comparison, format_table};

use super::machine::describe_machine;
use super::measurement::Figures;
use super::summary::{Series, format_run};
use crate::generator::raise_descriptor_limit;
use crate::generator::sessions::{MacOffer, Site, Traffic};

#[derive(clap::Args)]
#[command(
    mut_arg("origins", |argument| argument.default_value("3")),
    mut_arg("edges", |argument| argument.default_value("4")),
    mut_arg("regions", |argument| argument.default_value("2"))
)]
pub struct DeployedBenchmarkOptions {
    #[arg(
        value_delimiter = ',',
        default_value = "packages,images,small-files,long-tail"
    )]
    traffic: Vec<Traffic>,
    /// Binary to measure; repeat it to compare builds [default: the one beside this program]
    #[arg(long)]
    splitkey: Vec<PathBuf>,
    /// nginx binary, as scripts/build-nginx makes it; repeat it to compare builds with the first
    #[arg(long, default_value = "/opt/nginx-peer/sbin/nginx")]
    nginx: Vec<PathBuf>,
    /// Script that runs another file server, such as scripts/peers/lighttpd; repeatable
    #[arg(long)]
    peer: Vec<PathBuf>,
    /// Servers to measure. Each round starts them anew, in a rotated order
    #[arg(long, value_delimiter = ',', default_value = "nginx,splitkey")]
    servers: Vec<ServerKind>,
    /// Phases of each run, in order: cold-RATE, warm-RATE, saturated or idle. RATE is light, medium,
    /// heavy or a number of requests per second
    #[arg(
        long,
        value_delimiter = ',',
        default_value = "cold-medium,warm-light,warm-heavy"
    )]
    phases: Vec<Phase>,
    /// Also measure the last --splitkey with these numbers of origins
    #[arg(long, value_delimiter = ',')]
    more_origins: Vec<usize>,
    /// Workers of each origin, edge and nginx
    #[arg(long, default_value = "4")]
    workers: NonZeroUsize,
    /// Give each origin, edge and nginx worker one CPU of its own, and the client the others
    #[arg(long)]
    pinned: bool,
    /// Nothing else runs on this machine: prefault memory, and drop the kernel's caches at the
    /// start and before each cold phase of large-corpus. Needs root
    #[arg(long)]
    dedicated: bool,
    /// Runs of each server
    #[arg(long, default_value = "3")]
    rounds: NonZeroU64,
    /// Length of a warm or saturated phase
    #[arg(long, default_value = "6s", value_parser = parse_duration)]
    duration: Duration,
    /// Time between publishes, each of which replaces 16 indexes and 20 packages
    #[arg(long, default_value = "5s", value_parser = parse_duration)]
    publish_interval: Duration,
    /// The MACs that every client offers beside TLS 1.3, which nginx selects [default: 40% of the
    /// clients offer sha1, 10% sha256 and 50% both]
    #[arg(long)]
    macs: Option<MacOffer>,
    /// Client threads. The bursts of heavy load need about 12 cores, and with fewer the latency is the client's own
    #[arg(long, default_value = "16")]
    threads: NonZeroU64,
    /// Multiplies the number of packages and the size of images
    #[arg(long, default_value_t = 1.0)]
    scale: f64,
    /// Seed of the corpus, and of the first round's sessions and order of servers
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Parent of the temporary directories of the corpus and the nodes
    #[arg(long, default_value = "/var/tmp")]
    directory: PathBuf,
    /// Shell command that runs during each phase of splitkey and gets SIGINT at its end, with TRAFFIC,
    /// PHASE, SERVER, ORIGIN_PIDS and EDGE_PIDS set: 'exec perf record -p $ORIGIN_PIDS -o $PHASE.data'
    #[arg(long)]
    profiler: Option<String>,
    /// Run --profiler for nginx and --peer too, with SERVER_PIDS set
    #[arg(long)]
    profile_peers: bool,
    #[command(flatten)]
    cluster: ClusterOptions,
}

impl DeployedBenchmarkOptions {
    fn list_servers(&self) -> Result<Vec<Server>> {
        let mut servers = Vec::new();
        for &kind in self.servers.iter().chain([&ServerKind::Peer]) {
            let binaries = match kind {
                ServerKind::Splitkey if self.splitkey.is_empty() => &vec![find_binary("splitkey")?],
                ServerKind::Splitkey => &self.splitkey,
                ServerKind::Nginx | ServerKind::NginxCache => &self.nginx,
                ServerKind::Peer => &self.peer,
            };
            for (binary, number) in binaries.iter().zip(1..) {
                let file_name = binary.file_name().unwrap_or_default().display();
                let name = match (kind, binaries.len()) {
                    (ServerKind::Peer, _) => format!("peer:{file_name}"),
                    (_, 1) => get_value_name(&kind),
                    (ServerKind::Splitkey, _) => format!("{number}-{file_name}"),
                    _ => format!("{}:{number}", get_value_name(&kind)),
                };
                servers.push(Server {
                    name,
                    kind,
                    binary: binary.clone(),
                    origin_count: self.cluster.origins,
                });
            }
            if let (ServerKind::Splitkey, Some(last)) = (kind, servers.last().cloned()) {
                servers.extend(self.more_origins.iter().map(|&origin_count| Server {
                    name: format!("{origin_count}-origins"),
                    origin_count,
                    ..last.clone()
                }));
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
    let process_count = options.cluster.origins + options.cluster.edges;
    let cpus = CpuAllocation::new(process_count, options.pinned)?;
    let mut comparisons = String::new();
    for traffic in &options.traffic {
        comparisons += &run_traffic(options, *traffic, &cpus)?;
    }
    let [sha1_rate, sha256_rate] = [MacAlgorithm::Sha1, MacAlgorithm::Sha256]
        .map(|algorithm| kernel::measure_hmac_rate(algorithm) / 1e9);
    println!("\n{}", describe_machine()?);
    println!("unshared HMAC, GB per CPU-second: SHA-1 {sha1_rate:.2}, SHA-256 {sha256_rate:.2}");
    print!("{comparisons}");
    Ok(())
}

/// Prints all figures, and returns one line for each phase and splitkey binary.
fn run_traffic(
    options: &DeployedBenchmarkOptions,
    traffic: Traffic,
    cpus: &CpuAllocation,
) -> Result<String> {
    let traffic_name = get_value_name(&traffic);
    let site = Site::new(traffic, options.scale, options.seed);
    let start_time = Instant::now();
    let report_progress = |step: &str| {
        let seconds = start_time.elapsed().as_secs_f64();
        eprintln!("{seconds:5.1} s: {traffic_name} {step}");
    };
    if options.dedicated {
        // ext4 allocates inodes slowly while it has recently deleted ones in its cache.
        drop_kernel_caches()?;
    }
    let corpus_group = ProcessGroup::create(&options.directory)?;
    let tree = &corpus_group.directory;
    site.write_pool(tree)?;
    site.write_update(tree, 1)?;
    report_progress("is written");
    let servers = options.list_servers()?;
    let phases = &options.phases;

    let mut deployments = Vec::new();
    let mut publish_series = Vec::new();
    for server in &servers {
        let deployment = Deployment::create(options, server, &site, tree)?;
        publish_series.push(Series {
            name: server.name.clone(),
            runs: vec![deployment.publish_figures.clone()],
        });
        deployments.push(deployment);
    }
    // The corpus's writeback would otherwise fall into some server's phase.
    rustix::fs::syncfs(File::open(tree)?)?;
    report_progress("is published");
    let mut prefaulted_memory = Vec::new();
    if options.dedicated {
        let cached_size = estimate_cached_size(&site, phases, options.cluster.edges);
        prefaulted_memory.extend(prefault_memory(cached_size)?);
        // Huge pages need whole free blocks. The first `cached_size` bytes reuse the partial ones.
        prefault_memory(3 * cached_size)?;
        report_progress("has its memory");
    }
    println!(
        "{traffic_name}: {} files, {:.2} GB",
        site.packages.len() + site.indexes.len() + site.images.len(),
        site.sum_sizes() as f64 / 1e9
    );

    let create_all_series = || {
        Vec::from_iter(servers.iter().map(|server| Series {
            name: server.name.clone(),
            runs: Vec::new(),
        }))
    };
    let mut series_by_phase = Vec::from_iter(phases.iter().map(|_| create_all_series()));
    let mut lowest_completion = 1.0_f64;
    for seed in (options.seed..).take(options.rounds.get() as usize) {
        for position in 0..servers.len() {
            let server_index = (seed as usize + position) % servers.len();
            let (name, deployment) = (&servers[server_index].name, &mut deployments[server_index]);
            deployment.start(options, cpus)?;
            report_progress(&format!("is served by {name}"));
            let mut runner = PhaseRunner::new(options, &site, deployment, cpus, seed);
            let mut first_warm_figures: Option<Figures> = None;
            for (phase, all_series) in phases.iter().zip(&mut series_by_phase) {
                let (mut figures, completion) =
                    (runner.measure_phase(*phase)).with_context(|| deployment.read_logs())?;
                if let Phase::Warm(_) = phase {
                    let light_figures = first_warm_figures.get_or_insert_with(|| figures.clone());
                    figures.extend(compute_marginal_figures(light_figures, &figures));
                }
                report_progress(&format!("{phase}, {name}: {}", format_run(&figures)));
                lowest_completion = lowest_completion.min(completion);
                all_series[server_index].runs.push(figures);
            }
            deployment.stop()?;
        }
    }
    print!(
        "{}",
        format_table(&format!("{traffic_name} publish"), &publish_series)
    );
    let mut comparisons = String::new();
    for (phase, all_series) in phases.iter().zip(&series_by_phase) {
        let name = format!("{traffic_name} {phase}");
        print!("{}", format_table(&name, all_series));
        comparisons += &format_comparison(&name, all_series);
    }
    ensure!(
        lowest_completion >= 0.999,
        "the figures do not count: a run's completion is {lowest_completion}"
    );
    drop(deployments);
    delete_files(tree);
    report_progress("is deleted");
    Ok(comparisons)
}
