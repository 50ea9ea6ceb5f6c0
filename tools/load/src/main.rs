//! The `splitkey-load` command.

#![forbid(unsafe_code)]

use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use clap::Parser;
use splitkey_harness::{Target, corpus::Corpus};
use splitkey_load::benchmark::deployed::{DeployedBenchmarkOptions, run_deployed_benchmark};
use splitkey_load::benchmark::digest::{DigestBenchmarkOptions, run_digest_benchmark};
use splitkey_load::benchmark::{
    BenchmarkOptions, failover, fleet, origin, publish, publish_rate, run_benchmark,
};
use splitkey_load::generator::sessions::{
    SessionOptions, WriteSiteOptions, send_sessions, write_site,
};
use splitkey_load::generator::{LoadOptions, LoadProcesses, run_child_process};
use splitkey_load::report::Report;
use splitkey_load::tag_load;
use tokio::signal::unix::{SignalKind, signal};

/// With glibc's allocator, the generator spends a seventh of its time in allocation.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Load generator that checks every byte, and the benchmarks.
#[derive(Parser)]
#[command(name = "splitkey-load")]
enum Command {
    /// Writes one version of a corpus, to be published
    Corpus {
        directory: PathBuf,
        /// Content version. Clients read it back from the bytes
        #[arg(long, default_value_t = 1)]
        version: u32,
        #[command(flatten)]
        corpus: Corpus,
    },
    /// Downloads a published corpus. SIGINT or SIGTERM starts the drain early
    Run {
        #[command(flatten)]
        target: Target,
        #[command(flatten)]
        output: Output,
        #[command(flatten)]
        options: Box<LoadOptions>,
    },
    /// Writes the files of one kind of `bench-deployed` traffic, to be published
    Site(WriteSiteOptions),
    /// Sends the client sessions of `bench-deployed` to a published site
    Sessions(SessionOptions),
    /// Merges the JSON reports of several machines
    Merge {
        #[arg(required = true)]
        reports: Vec<PathBuf>,
        #[command(flatten)]
        output: Output,
    },
    /// Runs workloads against splitkey and nginx alternately
    Bench(BenchmarkOptions),
    /// Runs client sessions against several origins and edges, nginx and nginx caches alternately
    BenchDeployed(DeployedBenchmarkOptions),
    /// Runs `splitkey get` against splitkey and curl against nginx alternately
    BenchDigest(DigestBenchmarkOptions),
    /// Times publishing through the command line, on three origins
    #[command(subcommand)]
    BenchPublish(publish::Scenario),
    /// Publishes at a fixed rate into eight origins in four regions, under read load
    BenchPublishRate(publish_rate::PublishRateOptions),
    /// Measures peer fill and admission on a local fleet. Options override the scenario's defaults
    #[command(args_override_self = true)]
    BenchFleet(Box<fleet::Arguments>),
    /// Measures an origin's latency, or offers five times the capacity of one resource
    BenchOrigin { scenario: origin::Scenario },
    /// Measures how long clients and publishers wait when the leader fails
    BenchFailover(failover::FailoverOptions),
    /// Acts as edges that move no content, to measure how fast origins tag a corpus
    TagLoad(Box<tag_load::Arguments>),
    #[command(hide = true)]
    Child,
}

#[derive(clap::Args)]
struct Output {
    /// Also write the report to this file as JSON
    #[arg(long)]
    report: Option<PathBuf>,
    /// Also print one line for each second
    #[arg(long)]
    timeline: bool,
}

impl Output {
    /// Fails on a wrong or stale response, on no content, or on a completion under 99.9%.
    fn write_report(&self, report: &Report) -> Result<()> {
        for (second, totals) in report.timeline.iter().filter(|_| self.timeline) {
            let package_time = report
                .package_time_timeline
                .get(second)
                .cloned()
                .unwrap_or_default();
            println!("{second}: {totals:?}, package time: {package_time}");
        }
        print!("{report}");
        if let Some(path) = &self.report {
            fs::write(path, serde_json::to_vec(report)?)
                .with_context(|| format!("cannot write {}", path.display()))?;
        }
        report.ensure_correct()?;
        ensure!(
            report.sum_timeline().verified_bytes > 0,
            "no content was received"
        );
        ensure!(
            report.compute_completion() >= 0.999,
            "completion is under 99.9%"
        );
        Ok(())
    }
}

#[tokio::main(flavor = "current_thread")]
async fn run_load(target: &Target, options: &LoadOptions) -> Result<Report> {
    let (mut interrupt, mut terminate) = (
        signal(SignalKind::interrupt())?,
        signal(SignalKind::terminate())?,
    );
    let load = LoadProcesses::start(target, options)?;
    let stop_load = load.create_stop_function();
    tokio::spawn(async move {
        tokio::select! { _ = interrupt.recv() => {}, _ = terminate.recv() => {} }
        stop_load();
    });
    tokio::task::spawn_blocking(|| load.wait_for_report()).await?
}

fn read_report(path: &PathBuf) -> Result<Report> {
    let report = fs::read(path).and_then(|bytes| Ok(serde_json::from_slice(&bytes)?));
    report.with_context(|| format!("cannot read report {}", path.display()))
}

fn main() -> Result<()> {
    match Command::parse() {
        Command::Corpus {
            directory,
            version,
            corpus,
        } => corpus
            .write_files(&directory, version)
            .with_context(|| format!("cannot write the corpus to {}", directory.display())),
        Command::Run {
            target,
            output,
            options,
        } => output.write_report(&run_load(&target, &options)?),
        Command::Site(options) => write_site(&options),
        Command::Sessions(options) => send_sessions(&options),
        Command::Merge { reports, output } => {
            output.write_report(&reports.iter().map(read_report).collect::<Result<_>>()?)
        }
        Command::Bench(options) => run_benchmark(&options),
        Command::BenchDeployed(options) => run_deployed_benchmark(&options),
        Command::BenchDigest(options) => run_digest_benchmark(&options),
        Command::BenchPublish(scenario) => publish::run_scenario(scenario),
        Command::BenchPublishRate(options) => publish_rate::run_publish_rate(&options),
        Command::BenchFleet(arguments) => fleet::run_scenario(&arguments),
        Command::BenchOrigin { scenario } => origin::run_scenario(scenario),
        Command::BenchFailover(options) => failover::run_trials(&options),
        Command::TagLoad(arguments) => tag_load::run_tag_load(*arguments),
        Command::Child => run_child_process(),
    }
}
