//! Sends one plan of sessions to a deployment, beside publishes, and computes the figures.

use std::fmt;
use std::num::NonZeroU64;
use std::path::Path;
use std::process::Command;
use std::str::FromStr;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use rayon::prelude::*;
use splitkey_crypto::MacAlgorithm;
use splitkey_harness::{
    Target,
    dev_cluster::{Metrics, Process, Signal},
    tls::Mode,
};

use super::deployment::Deployment;
use super::kernel::measure_hmac_rate;
use super::{DeployedBenchmarkOptions, get_value_name};
use crate::benchmark::isolation::{CpuAllocation, drop_kernel_caches};
use crate::benchmark::measurement::{Figures, SENT_BYTES, sum_cpu_seconds};
use crate::generator::sessions::{Arrivals, Plan, SessionLoad, SessionReport, Site, Traffic};

/// Concurrent sessions of the closed loop, for each edge.
const SATURATING_CLIENTS_PER_EDGE: u64 = 64;
/// Sessions that the closed loop draws. It repeats them if it needs more.
const SATURATING_SESSION_COUNT: f64 = 200_000.0;

#[derive(Clone, Copy)]
pub enum Phase {
    /// Open loop on empty caches, until a fixed multiple of the corpus is delivered.
    Cold { load_percent: u32 },
    /// Open loop with new sessions, after a warm-up.
    Warm { load_percent: u32 },
    /// Closed loop, after a warm-up.
    Saturated,
    /// Closed loop, after every file was downloaded through every edge.
    Hits,
}

impl FromStr for Phase {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (name, percent) = text.split_once('-').unwrap_or((text, ""));
        match (name, percent.parse()) {
            ("cold", Ok(load_percent @ 1..)) => Ok(Self::Cold { load_percent }),
            ("warm", Ok(load_percent @ 1..)) => Ok(Self::Warm { load_percent }),
            _ if text == "saturated" => Ok(Self::Saturated),
            _ if text == "hits" => Ok(Self::Hits),
            _ => Err("expected cold-PERCENT, warm-PERCENT, saturated or hits"),
        }
    }
}

impl fmt::Display for Phase {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Cold { load_percent } => write!(formatter, "cold-{load_percent}"),
            Self::Warm { load_percent } => write!(formatter, "warm-{load_percent}"),
            Self::Saturated => write!(formatter, "saturated"),
            Self::Hits => write!(formatter, "hits"),
        }
    }
}

/// The bytes that a cold phase requests, as a multiple of the corpus.
fn get_cold_multiple(traffic: Traffic) -> f64 {
    match traffic {
        Traffic::Packages => 5.0,
        Traffic::SmallFiles => 10.0,
        Traffic::LongTail => 2.0,
        // No cache then holds more than if the corpus were ten times the memory.
        Traffic::LargeCorpus => 0.1,
    }
}

/// Returns about the most memory that the caches of one run take.
pub fn estimate_cached_size(site: &Site, phases: &[Phase], edge_count: usize) -> u64 {
    const PROCESS_MEMORY: u64 = 1 << 30;
    let copy_count = match phases {
        // Each byte is on up to two edges and in an origin's memory.
        [Phase::Cold { .. }] => (3.0 * get_cold_multiple(site.traffic)).min(edge_count as f64),
        _ => edge_count as f64,
    };
    PROCESS_MEMORY + (site.sum_sizes() as f64 * copy_count) as u64
}

/// Returns the completed reads of the block device that holds `path`, by any process.
fn count_disk_reads(path: &Path) -> Option<u64> {
    let device = rustix::fs::stat(path).ok()?.st_dev;
    let (major, minor) = (rustix::fs::major(device), rustix::fs::minor(device));
    let counters = std::fs::read_to_string(format!("/sys/dev/block/{major}:{minor}/stat")).ok()?;
    counters.split_whitespace().next()?.parse().ok()
}

struct Sample {
    time: Instant,
    client_cpu_seconds: f64,
    role_cpu_seconds: Vec<f64>,
    metrics: Option<Metrics>,
    disk_read_count: Option<u64>,
}

pub struct PhaseRunner<'a> {
    options: &'a DeployedBenchmarkOptions,
    site: &'a Site,
    deployment: &'a Deployment,
    cpus: &'a CpuAllocation,
    /// The seed of the last plan. No two plans of one benchmark's run have the same.
    seed: u64,
    has_served: bool,
    is_warm: bool,
}

impl<'a> PhaseRunner<'a> {
    pub fn new(
        options: &'a DeployedBenchmarkOptions,
        site: &'a Site,
        deployment: &'a Deployment,
        cpus: &'a CpuAllocation,
        round_seed: u64,
    ) -> Self {
        Self {
            options,
            site,
            deployment,
            cpus,
            seed: round_seed << 16,
            has_served: false,
            is_warm: false,
        }
    }

    /// Returns the sessions per second of a closed loop, without a warm-up.
    pub fn measure_capacity(mut self) -> Result<f64> {
        self.is_warm = true;
        let (figures, _) = self.measure_phase(Phase::Saturated, 0.0)?;
        let figure = figures.iter().find(|figure| figure.0 == "sessions/s");
        Ok(figure.context("no session rate")?.1)
    }

    /// Returns the figures, and the fraction of the sessions that completed.
    pub fn measure_phase(&mut self, phase: Phase, capacity: f64) -> Result<(Figures, f64)> {
        let is_cold = matches!(phase, Phase::Cold { .. });
        ensure!(
            !is_cold || !self.has_served,
            "only the first phase can be cold"
        );
        self.has_served = true;
        if is_cold && self.site.traffic == Traffic::LargeCorpus {
            if self.options.dedicated {
                drop_kernel_caches()?;
            } else {
                self.deployment.evict_corpus()?;
            }
        } else if matches!(phase, Phase::Hits) {
            self.fill_caches()?;
        } else if !is_cold && !std::mem::replace(&mut self.is_warm, true) {
            let (plan, arrivals) = self.draw_plan(Phase::Saturated, capacity);
            self.send_plan(&plan, arrivals)?;
        }
        let (plan, arrivals) = self.draw_plan(phase, capacity);
        let start = self.take_sample(Instant::now())?;
        let profiler = (self.options.profiler.as_ref())
            .filter(|_| start.metrics.is_some())
            .map(|script| self.create_profiler_command(script, phase).spawn())
            .transpose()?;
        let algorithm = match self.options.mode {
            Mode::Sha1 => MacAlgorithm::Sha1,
            _ => MacAlgorithm::Sha256,
        };
        let (report, hmac_rate) = std::thread::scope(|scope| {
            let kernel = scope.spawn(|| {
                self.cpus.pin_client()?;
                std::thread::sleep(Duration::from_millis(500));
                anyhow::Ok(measure_hmac_rate(algorithm))
            });
            (self.send_plan(&plan, arrivals), kernel.join())
        });
        let end_time = Instant::now();
        // Work that outlasts the last response, such as a cache's writes, counts as CPU time.
        let end = (self.deployment.wait_until_idle(Duration::from_millis(100)))
            .and_then(|()| self.take_sample(end_time));
        if let Some(mut profiler) = profiler {
            Process::open(profiler.id())?.send_signal(Signal::INT);
            profiler.wait()?;
        }
        let report = report?;
        let hmac_rate = hmac_rate.map_err(|_| anyhow!("the kernel's thread panicked"))??;
        let distinct_bytes = is_cold.then(|| plan.sum_distinct_bytes());
        let session_count = report.complete_sessions + report.failed_sessions;
        Ok((
            self.compute_figures(&start, &end?, &report, distinct_bytes, hmac_rate),
            report.complete_sessions as f64 / session_count as f64,
        ))
    }

    fn create_load<'b>(
        &'b self,
        target: &'b Target,
        plan: &'b Plan,
        arrivals: Arrivals,
    ) -> SessionLoad<'b> {
        let cpu_count = NonZeroU64::new(self.cpus.client_cpus.len() as u64);
        SessionLoad {
            target,
            plan,
            arrivals,
            mode: self.options.mode,
            threads: (self.options.threads.or(cpu_count)).unwrap_or(NonZeroU64::MIN),
            confirmed_version: &self.deployment.confirmed_version,
        }
    }

    fn fill_caches(&self) -> Result<()> {
        let plan = Plan::cover_site(self.site);
        let target = self.deployment.get_target();
        target.addresses.par_iter().try_for_each(|address| {
            let target = Target {
                addresses: vec![*address],
                ..target.clone()
            };
            let report = self
                .create_load(&target, &plan, Arrivals::OpenLoop)
                .run_to_end()?;
            ensure!(
                report.failed_sessions + report.wrong_responses == 0,
                "cannot fill the cache of {address}: {:?}",
                report.errors
            );
            Ok(())
        })
    }

    fn draw_plan(&mut self, phase: Phase, capacity: f64) -> (Plan, Arrivals) {
        self.seed += 1;
        let (site, seed, duration) = (self.site, self.seed, self.options.duration);
        let compute_rate = |load_percent| capacity * f64::from(load_percent) / 100.0;
        match phase {
            Phase::Cold { load_percent } => {
                let byte_count = (site.sum_sizes() as f64 * get_cold_multiple(site.traffic)) as u64;
                let plan = Plan::draw_for_bytes(site, seed, compute_rate(load_percent), byte_count);
                (plan, Arrivals::OpenLoop)
            }
            Phase::Warm { load_percent } => (
                Plan::draw_for_duration(site, seed, compute_rate(load_percent), duration),
                Arrivals::OpenLoop,
            ),
            Phase::Saturated | Phase::Hits => (
                Plan::draw_for_duration(
                    site,
                    seed,
                    SATURATING_SESSION_COUNT / duration.as_secs_f64(),
                    duration,
                ),
                Arrivals::ClosedLoop {
                    client_count: SATURATING_CLIENTS_PER_EDGE * self.options.cluster.edges as u64,
                    duration,
                },
            ),
        }
    }

    fn create_profiler_command(&self, script: &str, phase: Phase) -> Command {
        let mut command = Command::new("sh");
        command.args(["-c", script]);
        command.env("TRAFFIC", get_value_name(&self.site.traffic));
        command.env("PHASE", phase.to_string());
        for (role, processes) in &self.deployment.roles {
            let pids = Vec::from_iter(processes.iter().map(|process| process.pid.to_string()));
            command.env(format!("{}_PIDS", role.to_uppercase()), pids.join(","));
        }
        command
    }

    fn send_plan(&self, plan: &Plan, arrivals: Arrivals) -> Result<SessionReport> {
        let target = self.deployment.get_target();
        let load = self.create_load(&target, plan, arrivals);
        let report = std::thread::scope(|scope| {
            let (stop_sender, stop_receiver) = mpsc::channel::<()>();
            let publisher = scope.spawn(move || {
                self.cpus.pin_client()?;
                let interval = self.options.publish_interval;
                let mut delay = interval / 2;
                while stop_receiver.recv_timeout(delay) == Err(RecvTimeoutError::Timeout) {
                    self.deployment.publish_update(self.site)?;
                    delay = interval;
                }
                anyhow::Ok(())
            });
            let client = scope.spawn(|| self.cpus.pin_client().and_then(|()| load.run_to_end()));
            let report = client.join();
            drop(stop_sender);
            (publisher.join()).map_err(|_| anyhow!("the publishing thread panicked"))??;
            report.map_err(|_| anyhow!("the client's thread panicked"))?
        })?;
        if !report.errors.is_empty() {
            eprintln!("  errors: {:?}", report.errors);
        }
        let wrong_count = report.wrong_responses;
        ensure!(wrong_count == 0, "{wrong_count} wrong or stale responses");
        Ok(report)
    }

    fn take_sample(&self, time: Instant) -> Result<Sample> {
        let roles = self.deployment.roles.iter();
        Ok(Sample {
            time,
            client_cpu_seconds: (Process::open(std::process::id())?.read_cpu_time()?).as_secs_f64(),
            role_cpu_seconds: roles
                .map(|(_, processes)| sum_cpu_seconds(processes))
                .collect::<Result<_>>()?,
            metrics: self.deployment.read_metrics()?,
            disk_read_count: count_disk_reads(&self.options.directory),
        })
    }

    fn compute_figures(
        &self,
        start: &Sample,
        end: &Sample,
        report: &SessionReport,
        distinct_bytes: Option<u64>,
        hmac_rate: f64,
    ) -> Figures {
        let seconds = (end.time - start.time).as_secs_f64();
        let byte_count = report.verified_bytes as f64;
        let mut figures = Figures::new();
        let mut add_figure = |name: &str, value: f64| figures.push((name.into(), value));
        for (index, (role, _)) in self.deployment.roles.iter().enumerate() {
            let cpu_seconds = end.role_cpu_seconds[index] - start.role_cpu_seconds[index];
            add_figure(&format!("{role} GB/CPU-s"), byte_count / 1e9 / cpu_seconds);
            add_figure(&format!("{role} cores"), cpu_seconds / seconds);
        }
        let client_cpu_seconds = end.client_cpu_seconds - start.client_cpu_seconds;
        add_figure("client cores", client_cpu_seconds / seconds);
        add_figure("GB/s", byte_count / 1e9 / seconds);
        add_figure("sessions/s", report.complete_sessions as f64 / seconds);
        add_figure("requests/s", report.complete_responses as f64 / seconds);
        for (name, quantile) in [("session p50 ms", 0.5), ("session p99 ms", 0.99)] {
            let time = report.session_time.get_quantile(quantile);
            add_figure(name, time.unwrap_or(Duration::ZERO).as_secs_f64() * 1e3);
        }
        add_figure(
            "retried connections",
            report.errors.values().sum::<u64>() as f64,
        );
        if let Some((start_count, end_count)) = start.disk_read_count.zip(end.disk_read_count) {
            let read_count = (end_count - start_count) as f64;
            add_figure(
                "disk reads/request",
                read_count / report.complete_responses as f64,
            );
        }
        let origin_cpu_seconds = end.role_cpu_seconds[0] - start.role_cpu_seconds[0];
        if let (Some(start), Some(end)) = (&start.metrics, &end.metrics) {
            let get_increase = |selector: &str| end.sum(selector) - start.sum(selector);
            add_figure("unshared HMAC GB/s", hmac_rate / 1e9);
            add_figure(
                "  origin reaches %",
                100.0 * byte_count / origin_cpu_seconds / hmac_rate,
            );
            let missed_bytes = get_increase("splitkey_edge_cache_read_bytes_total{tier=\"fill\"}");
            add_figure("edge miss bytes %", 100.0 * missed_bytes / byte_count);
            let fill_bytes = get_increase(&format!("{SENT_BYTES}{{kind=\"fill\"}}"));
            add_figure(
                "origin share %",
                100.0 * get_increase(SENT_BYTES) / byte_count,
            );
            add_figure("  fill %", 100.0 * fill_bytes / byte_count);
            let disk_bytes = get_increase("splitkey_origin_disk_read_bytes_total");
            add_figure("disk/verified bytes", disk_bytes / byte_count);
            if let Some(distinct_bytes) = distinct_bytes {
                add_figure("fill/distinct bytes", fill_bytes / distinct_bytes as f64);
            }
        }
        figures
    }
}
