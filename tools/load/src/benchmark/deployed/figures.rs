//! Samples the counters of a deployment, and computes a phase's figures from two samples.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::Result;
use splitkey_harness::dev_cluster::{Metrics, Process};

use super::deployment::Deployment;
use super::threads::ThreadSample;
use crate::benchmark::measurement::{Figures, SENT_BYTES};
use crate::generator::sessions::SessionReport;

/// A thread name is listed if it has this share of its role's CPU time.
const MIN_LISTED_THREAD_SHARE: f64 = 0.005;
/// The busiest origins are listed.
const LISTED_ORIGIN_COUNT: usize = 4;

struct RoleSample {
    name: &'static str,
    cpu_seconds_by_process: Vec<f64>,
    threads: ThreadSample,
}

pub struct UsageSample {
    time: Instant,
    client_cpu_seconds: f64,
    roles: Vec<RoleSample>,
    disk_read_count: Option<u64>,
}

/// Returns the completed reads of the block device that holds `path`, by any process.
fn count_disk_reads(path: &Path) -> Option<u64> {
    let device = rustix::fs::stat(path).ok()?.st_dev;
    let (major, minor) = (rustix::fs::major(device), rustix::fs::minor(device));
    let counters = std::fs::read_to_string(format!("/sys/dev/block/{major}:{minor}/stat")).ok()?;
    counters.split_whitespace().next()?.parse().ok()
}

impl UsageSample {
    pub fn read_deployment(deployment: &Deployment, directory: &Path) -> Result<Self> {
        let read_seconds = |process: &Process| Ok(process.read_cpu_time()?.as_secs_f64());
        let roles = deployment.roles.iter().map(|(name, processes)| {
            Ok(RoleSample {
                name,
                cpu_seconds_by_process: (processes.iter())
                    .map(|process| read_seconds(process))
                    .collect::<Result<_>>()?,
                threads: ThreadSample::read_processes(processes),
            })
        });
        Ok(Self {
            time: Instant::now(),
            client_cpu_seconds: read_seconds(&Process::open(std::process::id())?)?,
            roles: roles.collect::<Result<_>>()?,
            disk_read_count: count_disk_reads(directory),
        })
    }
}

/// Returns the fractions of the largest `values`, in descending order.
fn list_largest_shares(mut values: Vec<f64>) -> Vec<f64> {
    let sum: f64 = values.iter().sum();
    values.sort_by(|left, right| right.total_cmp(left));
    values.truncate(LISTED_ORIGIN_COUNT);
    Vec::from_iter(values.into_iter().map(|value| value / sum))
}

pub fn compute_usage_figures(
    start: &UsageSample,
    end: &UsageSample,
    report: &SessionReport,
) -> Figures {
    let seconds = (end.time - start.time).as_secs_f64();
    let gigabytes = report.verified_bytes as f64 / 1e9;
    let request_count = (report.complete_responses + report.aborted_responses) as f64;
    let mut figures = Figures::new();
    let mut add_figure = |name: &str, value: f64| figures.push((name.into(), value));
    add_figure("seconds", seconds);
    add_figure("requests", request_count);
    add_figure("sessions", report.complete_sessions as f64);
    add_figure("GB", gigabytes);
    for (name, quantile) in [("session p50 ms", 0.5), ("session p99 ms", 0.99)] {
        let time = report.session_time.get_quantile(quantile);
        add_figure(name, time.unwrap_or(Duration::ZERO).as_secs_f64() * 1e3);
    }
    let error_count: u64 = report.errors.values().sum();
    add_figure("retried connections", error_count as f64);
    let client_cpu_seconds = end.client_cpu_seconds - start.client_cpu_seconds;
    add_figure("client cores", client_cpu_seconds / seconds);
    if let Some((start_count, end_count)) = start.disk_read_count.zip(end.disk_read_count) {
        let read_count = (end_count - start_count) as f64;
        add_figure("disk reads/request", read_count / request_count);
    }
    for (start, end) in start.roles.iter().zip(&end.roles) {
        let role = end.name;
        let samples = (end.cpu_seconds_by_process.iter()).zip(&start.cpu_seconds_by_process);
        let seconds_by_process = Vec::from_iter(samples.map(|(end, start)| end - start));
        let cpu_seconds: f64 = seconds_by_process.iter().sum();
        let compute_cost = |cpu_seconds| cpu_seconds * 1e6 / request_count;
        add_figure(&format!("{role} CPU-s"), cpu_seconds);
        add_figure(&format!("{role} cores"), cpu_seconds / seconds);
        add_figure(&format!("{role} GB/CPU-s"), gigabytes / cpu_seconds);
        add_figure(&format!("{role} µs/request"), compute_cost(cpu_seconds));
        let mut unlisted_seconds = cpu_seconds;
        for (name, usage) in end.threads.sum_usage_since(&start.threads) {
            if usage.cpu_seconds >= MIN_LISTED_THREAD_SHARE * cpu_seconds {
                unlisted_seconds -= usage.cpu_seconds;
                let cost = compute_cost(usage.cpu_seconds);
                add_figure(&format!("  {role} {name}: µs/request"), cost);
                let switch_rate = usage.switch_count / seconds;
                add_figure(&format!("  {role} {name}: switches/s"), switch_rate);
            }
        }
        if unlisted_seconds >= MIN_LISTED_THREAD_SHARE * cpu_seconds {
            let cost = compute_cost(unlisted_seconds);
            add_figure(&format!("  {role} other threads: µs/request"), cost);
        }
        if role == "origin" {
            for (rank, share) in (1..).zip(list_largest_shares(seconds_by_process)) {
                add_figure(&format!("  origin {rank} by CPU %"), 100.0 * share);
            }
        }
    }
    figures
}

/// `start` and `end` have the metrics of each node. `distinct_bytes` is `Some` for a cold phase.
pub fn compute_metric_figures(
    start: &[Metrics],
    end: &[Metrics],
    report: &SessionReport,
    distinct_bytes: Option<u64>,
) -> Figures {
    let list_increases = |selector: &str| {
        let samples = start.iter().zip(end);
        Vec::from_iter(samples.map(|(start, end)| end.sum(selector) - start.sum(selector)))
    };
    let sum_increases = |selector: &str| list_increases(selector).iter().sum::<f64>();
    let compute_byte_ratio =
        |selector: &str| sum_increases(selector) / report.verified_bytes as f64;
    let mut figures = Figures::new();
    let mut add_figure = |name: &str, value: f64| figures.push((name.into(), value));
    for (unit, selector) in [
        ("requests", "splitkey_origin_responses_total"),
        ("tagged bytes", "splitkey_origin_tagged_bytes_total"),
    ] {
        for (rank, share) in (1..).zip(list_largest_shares(list_increases(selector))) {
            add_figure(&format!("origin {rank} by {unit} %"), 100.0 * share);
        }
    }
    for (name, selector) in [
        ("barriers", "splitkey_consensus_barrier_rounds_total"),
        ("refusals", "splitkey_origin_refusals_total"),
    ] {
        add_figure(name, sum_increases(selector));
    }
    let fill_selector = format!("{SENT_BYTES}{{kind=\"fill\"}}");
    for (name, selector) in [
        ("tagged", "splitkey_origin_tagged_bytes_total"),
        ("origin-loaded", "splitkey_origin_disk_read_bytes_total"),
        ("origin-sent", SENT_BYTES),
        ("fill", &fill_selector),
        (
            "edge-missed",
            "splitkey_edge_cache_read_bytes_total{tier=\"fill\"}",
        ),
    ] {
        let name = format!("{name}/delivered bytes");
        add_figure(&name, compute_byte_ratio(selector));
    }
    if let Some(distinct_bytes) = distinct_bytes {
        let ratio = sum_increases(&fill_selector) / distinct_bytes as f64;
        add_figure("fill/distinct bytes", ratio);
    }
    figures
}

/// Returns the CPU time of each further request between two phases of equal duration.
pub fn compute_marginal_figures(light: &Figures, heavy: &Figures) -> Figures {
    let compute_increase = |name: &str| {
        let find_value =
            |figures: &Figures| Some(figures.iter().find(|figure| figure.0 == name)?.1);
        Some(find_value(heavy)? - find_value(light)?)
    };
    Vec::from_iter(["server", "origin", "edge"].into_iter().filter_map(|role| {
        let cost = compute_increase(&format!("{role} CPU-s"))? / compute_increase("requests")?;
        Some((format!("{role} marginal µs/request"), cost * 1e6))
    }))
}
