//! Sends one plan of sessions to a deployment, beside publishes, and computes the figures.

use std::fmt;
use std::num::NonZeroU64;
use std::process::Command;
use std::str::FromStr;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use splitkey_harness::dev_cluster::{Metrics, Process, Signal};

use super::deployment::Deployment;
use super::{DeployedBenchmarkOptions, get_value_name};
use crate::benchmark::measurement::{Figures, SENT_BYTES, sum_cpu_seconds};
use crate::generator::sessions::{Arrivals, Plan, SessionLoad, SessionReport, Site, Traffic};

/// Concurrent sessions of the closed loop, for each client thread.
const SATURATING_CLIENTS_PER_THREAD: u64 = 48;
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
}

impl FromStr for Phase {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (name, percent) = text.split_once('-').unwrap_or((text, ""));
        match (name, percent.parse()) {
            ("cold", Ok(load_percent @ 1..)) => Ok(Self::Cold { load_percent }),
            ("warm", Ok(load_percent @ 1..)) => Ok(Self::Warm { load_percent }),
            _ if text == "saturated" => Ok(Self::Saturated),
            _ => Err("expected cold-PERCENT, warm-PERCENT or saturated"),
        }
    }
}

impl fmt::Display for Phase {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Cold { load_percent } => write!(formatter, "cold-{load_percent}"),
            Self::Warm { load_percent } => write!(formatter, "warm-{load_percent}"),
            Self::Saturated => write!(formatter, "saturated"),
        }
    }
}

/// The bytes that a cold phase requests, as a multiple of the corpus.
fn get_cold_multiple(traffic: Traffic) -> f64 {
    match traffic {
        Traffic::Packages | Traffic::SmallFiles => 10.0,
        Traffic::LongTail => 2.0,
        Traffic::LargeCorpus => 0.5,
    }
}

struct Sample {
    time: Instant,
    client_cpu_seconds: f64,
    role_cpu_seconds: Vec<f64>,
    metrics: Option<Metrics>,
}

pub struct PhaseRunner<'a> {
    options: &'a DeployedBenchmarkOptions,
    site: &'a Site,
    deployment: &'a Deployment,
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
        round_seed: u64,
    ) -> Self {
        Self {
            options,
            site,
            deployment,
            seed: round_seed << 16,
            has_served: false,
            is_warm: false,
        }
    }

    /// Returns the sessions per second of a closed loop.
    pub fn measure_capacity(mut self) -> Result<f64> {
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
        if !is_cold && !std::mem::replace(&mut self.is_warm, true) {
            let (plan, arrivals) = self.draw_plan(Phase::Saturated, capacity)?;
            self.send_plan(&plan, arrivals)?;
        }
        let (plan, arrivals) = self.draw_plan(phase, capacity)?;
        let start = self.take_sample()?;
        let profiler = (self.options.profiler.as_ref())
            .filter(|_| start.metrics.is_some())
            .map(|script| self.create_profiler_command(script, phase).spawn())
            .transpose()?;
        let report = self.send_plan(&plan, arrivals);
        let end = self.take_sample();
        if let Some(mut profiler) = profiler {
            Process::open(profiler.id())?.send_signal(Signal::INT);
            profiler.wait()?;
        }
        let report = report?;
        let distinct_bytes = is_cold.then(|| plan.sum_distinct_bytes());
        let session_count = report.complete_sessions + report.failed_sessions;
        Ok((
            self.compute_figures(&start, &end?, &report, distinct_bytes),
            report.complete_sessions as f64 / session_count as f64,
        ))
    }

    fn get_thread_count(&self) -> Result<NonZeroU64> {
        let cpu_count = std::thread::available_parallelism()?.get() as u64;
        let threads = self.options.threads.or(NonZeroU64::new(cpu_count / 2));
        Ok(threads.unwrap_or(NonZeroU64::MIN))
    }

    fn draw_plan(&mut self, phase: Phase, capacity: f64) -> Result<(Plan, Arrivals)> {
        self.seed += 1;
        let (site, seed, duration) = (self.site, self.seed, self.options.duration);
        let compute_rate = |load_percent| capacity * f64::from(load_percent) / 100.0;
        Ok(match phase {
            Phase::Cold { load_percent } => {
                let byte_count = (site.sum_sizes() as f64 * get_cold_multiple(site.traffic)) as u64;
                let plan = Plan::draw_for_bytes(site, seed, compute_rate(load_percent), byte_count);
                (plan, Arrivals::OpenLoop)
            }
            Phase::Warm { load_percent } => (
                Plan::draw_for_duration(site, seed, compute_rate(load_percent), duration),
                Arrivals::OpenLoop,
            ),
            Phase::Saturated => (
                Plan::draw_for_duration(
                    site,
                    seed,
                    SATURATING_SESSION_COUNT / duration.as_secs_f64(),
                    duration,
                ),
                Arrivals::ClosedLoop {
                    client_count: SATURATING_CLIENTS_PER_THREAD * self.get_thread_count()?.get(),
                    duration,
                },
            ),
        })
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
        let load = SessionLoad {
            target: &self.deployment.target,
            plan,
            arrivals,
            mode: self.options.mode,
            threads: self.get_thread_count()?,
            confirmed_version: &self.deployment.confirmed_version,
        };
        let report = std::thread::scope(|scope| {
            let (stop_sender, stop_receiver) = mpsc::channel::<()>();
            let publisher = scope.spawn(move || {
                let interval = self.options.publish_interval;
                let mut delay = interval / 2;
                while stop_receiver.recv_timeout(delay) == Err(RecvTimeoutError::Timeout) {
                    self.deployment.publish_update(self.site)?;
                    delay = interval;
                }
                anyhow::Ok(())
            });
            let report = load.run_to_end();
            drop(stop_sender);
            (publisher.join()).map_err(|_| anyhow!("the publishing thread panicked"))??;
            report
        })?;
        if !report.errors.is_empty() {
            eprintln!("  errors: {:?}", report.errors);
        }
        let wrong_count = report.wrong_responses;
        ensure!(wrong_count == 0, "{wrong_count} wrong or stale responses");
        Ok(report)
    }

    fn take_sample(&self) -> Result<Sample> {
        let roles = self.deployment.roles.iter();
        Ok(Sample {
            time: Instant::now(),
            client_cpu_seconds: (Process::open(std::process::id())?.read_cpu_time()?).as_secs_f64(),
            role_cpu_seconds: roles
                .map(|(_, processes)| sum_cpu_seconds(processes))
                .collect::<Result<_>>()?,
            metrics: self.deployment.read_metrics()?,
        })
    }

    fn compute_figures(
        &self,
        start: &Sample,
        end: &Sample,
        report: &SessionReport,
        distinct_bytes: Option<u64>,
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
        if let (Some(start), Some(end)) = (&start.metrics, &end.metrics) {
            let get_increase = |selector: &str| end.sum(selector) - start.sum(selector);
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
