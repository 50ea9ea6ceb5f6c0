//! Sends one plan of sessions to a deployment, beside publishes, and computes the figures.

use std::fmt;
use std::process::Command;
use std::str::FromStr;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use rand::RngExt;
use rayon::prelude::*;
use splitkey_harness::{
    Target,
    dev_cluster::{Process, Signal},
};

use super::deployment::Deployment;
use super::figures::{UsageSample, compute_metric_figures, compute_usage_figures};
use super::{DeployedBenchmarkOptions, get_value_name};
use crate::benchmark::isolation::{CpuAllocation, drop_kernel_caches};
use crate::benchmark::measurement::Figures;
use crate::generator::sessions::{Arrivals, Plan, SessionLoad, SessionReport, Site, Traffic};
use crate::generator::traffic::create_rng;

/// Concurrent sessions of the closed loop, for each edge.
const SATURATING_CLIENTS_PER_EDGE: u64 = 64;
/// Requests that the closed loop draws. It repeats them if it needs more.
const SATURATING_REQUEST_COUNT: f64 = 400_000.0;
/// Unmeasured load before a warm phase, in which the nodes adapt to its rate.
const LEAD_IN_DURATION: Duration = Duration::from_secs(1);
const IDLE_DURATION: Duration = Duration::from_secs(2);

#[derive(Clone, Copy)]
pub enum Rate {
    Light,
    Medium,
    Heavy,
    RequestsPerSecond(u32),
}

impl Rate {
    /// Heavy load is about 2 GB or 10,000 requests per second, whichever a traffic reaches first.
    fn get_requests_per_second(self, traffic: Traffic) -> f64 {
        let (light_rate, heavy_rate) = match traffic {
            Traffic::Packages => (500.0, 3000.0),
            Traffic::Images => (500.0, 2000.0),
            Traffic::SmallFiles | Traffic::LongTail | Traffic::LargeCorpus => (1000.0, 10_000.0),
        };
        match self {
            Self::Light => light_rate,
            Self::Medium => heavy_rate / 2.0,
            Self::Heavy => heavy_rate,
            Self::RequestsPerSecond(rate) => rate.into(),
        }
    }
}

impl fmt::Display for Rate {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Light => write!(formatter, "light"),
            Self::Medium => write!(formatter, "medium"),
            Self::Heavy => write!(formatter, "heavy"),
            Self::RequestsPerSecond(rate) => write!(formatter, "{rate}"),
        }
    }
}

/// Before the first phase that is not cold, every file is downloaded through every edge.
#[derive(Clone, Copy)]
pub enum Phase {
    /// Open loop on empty caches, until a fixed multiple of the corpus is delivered.
    Cold(Rate),
    /// Open loop.
    Warm(Rate),
    /// Closed loop.
    Saturated,
    /// No requests and no publishes.
    Idle,
}

impl FromStr for Phase {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        const USAGE: &str = "expected cold-RATE, warm-RATE, saturated or idle, \
            where RATE is light, medium, heavy or a number of requests per second";
        let parse_rate = |text: &str| match (text, text.parse()) {
            ("light", _) => Ok(Rate::Light),
            ("medium", _) => Ok(Rate::Medium),
            ("heavy", _) => Ok(Rate::Heavy),
            (_, Ok(rate @ 1..)) => Ok(Rate::RequestsPerSecond(rate)),
            _ => Err(USAGE),
        };
        match text.split_once('-') {
            Some(("cold", rate)) => parse_rate(rate).map(Self::Cold),
            Some(("warm", rate)) => parse_rate(rate).map(Self::Warm),
            None if text == "saturated" => Ok(Self::Saturated),
            None if text == "idle" => Ok(Self::Idle),
            _ => Err(USAGE),
        }
    }
}

impl fmt::Display for Phase {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Cold(rate) => write!(formatter, "cold-{rate}"),
            Self::Warm(rate) => write!(formatter, "warm-{rate}"),
            Self::Saturated => write!(formatter, "saturated"),
            Self::Idle => write!(formatter, "idle"),
        }
    }
}

/// The bytes that a cold phase requests, as a multiple of the corpus.
fn get_cold_multiple(traffic: Traffic) -> f64 {
    match traffic {
        Traffic::Packages | Traffic::Images => 5.0,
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

pub struct PhaseRunner<'a> {
    options: &'a DeployedBenchmarkOptions,
    site: &'a Site,
    deployment: &'a Deployment,
    cpus: &'a CpuAllocation,
    round_seed: u64,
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
            round_seed,
            has_served: false,
            is_warm: false,
        }
    }

    /// Returns the figures, and the fraction of the sessions that completed.
    pub fn measure_phase(&mut self, phase: Phase) -> Result<(Figures, f64)> {
        self.prepare_caches(phase)?;
        if let Phase::Warm(_) = phase {
            let (plan, arrivals) = self.draw_plan(phase, LEAD_IN_DURATION);
            self.send_plan(&plan, arrivals)?;
        }
        let (plan, arrivals) = self.draw_plan(phase, self.options.duration);
        let read_usage = || UsageSample::read_deployment(self.deployment, &self.options.directory);
        let start_metrics = self.deployment.read_metrics()?;
        let profiler = (self.options.profiler.as_ref())
            .filter(|_| start_metrics.is_some() || self.options.profile_peers)
            .map(|script| self.create_profiler_command(script, phase).spawn())
            .transpose()?;
        let measure_usage = || {
            let start = read_usage()?;
            let report = match phase {
                Phase::Idle => {
                    std::thread::sleep(IDLE_DURATION);
                    SessionReport::default()
                }
                _ => self.send_plan(&plan, arrivals)?,
            };
            // Work that outlasts the last response, such as a cache's writes, counts as CPU time.
            (self.deployment).wait_until_idle(Duration::from_millis(100))?;
            let figures = compute_usage_figures(&start, &read_usage()?, &report);
            anyhow::Ok((figures, report))
        };
        let result = measure_usage();
        if let Some(mut profiler) = profiler {
            Process::open(profiler.id())?.send_signal(Signal::INT);
            profiler.wait()?;
        }
        let (mut figures, report) = result?;
        if let Some((start, end)) = start_metrics.zip(self.deployment.read_metrics()?) {
            let distinct_bytes = matches!(phase, Phase::Cold(_)).then(|| plan.sum_distinct_bytes());
            figures.extend(compute_metric_figures(
                &start,
                &end,
                &report,
                distinct_bytes,
            ));
        }
        let session_count = report.complete_sessions + report.failed_sessions;
        let failed_fraction = report.failed_sessions as f64 / session_count.max(1) as f64;
        Ok((figures, 1.0 - failed_fraction))
    }

    fn prepare_caches(&mut self, phase: Phase) -> Result<()> {
        let has_served = std::mem::replace(&mut self.has_served, true);
        if let Phase::Cold(_) = phase {
            ensure!(!has_served, "only the first phase can be cold");
            match self.site.traffic {
                Traffic::LargeCorpus if self.options.dedicated => drop_kernel_caches()?,
                Traffic::LargeCorpus => self.deployment.evict_corpus()?,
                _ => {}
            }
        } else if !std::mem::replace(&mut self.is_warm, true) {
            self.fill_caches()?;
            (self.deployment).wait_until_idle(Duration::from_millis(250))?;
        }
        Ok(())
    }

    fn create_load<'b>(
        &'b self,
        target: &'b Target,
        plan: &'b Plan,
        arrivals: Arrivals,
    ) -> SessionLoad<'b> {
        SessionLoad {
            target,
            plan,
            arrivals,
            pool_version: self.site.pool_version,
            threads: self.options.threads,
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

    /// The plan depends on the round, `phase` and `duration`, and not on the other phases.
    fn draw_plan(&self, phase: Phase, duration: Duration) -> (Plan, Arrivals) {
        let (site, label) = (self.site, format!("{phase} {duration:?}"));
        let seed = create_rng(self.round_seed, &label, 0).random();
        let mut arrivals = Arrivals::OpenLoop;
        let mut plan = match phase {
            Phase::Cold(rate) => {
                let byte_count = (site.sum_sizes() as f64 * get_cold_multiple(site.traffic)) as u64;
                let rate = rate.get_requests_per_second(site.traffic);
                Plan::draw_for_bytes(site, seed, rate, byte_count)
            }
            Phase::Warm(rate) => {
                let rate = rate.get_requests_per_second(site.traffic);
                Plan::draw_for_duration(site, seed, rate, duration)
            }
            Phase::Saturated => {
                arrivals = Arrivals::ClosedLoop {
                    client_count: SATURATING_CLIENTS_PER_EDGE * self.options.cluster.edges as u64,
                    duration,
                };
                let rate = SATURATING_REQUEST_COUNT / duration.as_secs_f64();
                Plan::draw_for_duration(site, seed, rate, duration)
            }
            Phase::Idle => Plan::default(),
        };
        if let Some(mac_offer) = self.options.macs {
            plan.set_mac_offer(mac_offer);
        }
        (plan, arrivals)
    }

    fn create_profiler_command(&self, script: &str, phase: Phase) -> Command {
        let mut command = Command::new("sh");
        command.args(["-c", script]);
        command.env("TRAFFIC", get_value_name(&self.site.traffic));
        command.env("PHASE", phase.to_string());
        command.env("SERVER", &self.deployment.name);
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
}
