//! One run of a load against one server, and the figures that follow from it.

use std::sync::Arc;
use std::time::{Instant, SystemTime};

use anyhow::{Result, ensure};
use splitkey_harness::{
    Target,
    corpus::FileKind,
    dev_cluster::{DevCluster, Metrics, Node, Process},
};

use super::nginx::Nginx;
use crate::generator::{LoadGenerator, LoadOptions, LoadProcesses};
use crate::history::Outcome;
use crate::report::Report;

pub const SENT_BYTES: &str = "splitkey_origin_sent_bytes_total";

/// Named values, in the order in which they are printed.
pub type Figures = Vec<(String, f64)>;

pub enum Backend {
    Nginx(Nginx),
    Splitkey(DevCluster),
}

/// Processes whose usage is summed: nginx's workers, the origins or the edges.
struct Role {
    name: &'static str,
    processes: Vec<Arc<Process>>,
    /// Anonymous memory with warm caches and no client.
    idle_memory: u64,
}

pub fn sum_cpu_seconds(processes: &[Arc<Process>]) -> Result<f64> {
    processes
        .iter()
        .map(|process| Ok(process.read_cpu_time()?.as_secs_f64()))
        .sum()
}

fn sum_memory(processes: &[Arc<Process>]) -> Result<u64> {
    processes
        .iter()
        .map(|process| process.read_anonymous_memory())
        .sum()
}

struct Sample {
    time: Instant,
    client_cpu_seconds: f64,
    /// CPU seconds and memory of each role.
    usage: Vec<(f64, u64)>,
    metrics: Metrics,
}

pub struct Server {
    backend: Backend,
    target: Target,
    roles: Vec<Role>,
}

impl Server {
    /// Unless `is_cold`, first downloads every file through every address.
    pub fn prepare(backend: Backend, options: &LoadOptions, is_cold: bool) -> Result<Self> {
        let get_processes = |nodes: &[Node]| nodes.iter().map(Node::get_process).collect();
        let (target, roles) = match &backend {
            Backend::Nginx(nginx) => (nginx.target.clone(), vec![("nginx", nginx.workers.clone())]),
            Backend::Splitkey(cluster) => (
                cluster.get_target(),
                vec![
                    ("origin", get_processes(&cluster.origins)),
                    ("edge", get_processes(&cluster.edges)),
                ],
            ),
        };
        let file_count = options.corpus.count_all_files();
        let arguments = format!("--sequential --clients 8 --downloads {file_count} --duration 1h");
        let options = LoadOptions {
            corpus: options.corpus.clone(),
            threads: options.threads,
            ..arguments.parse()?
        };
        for address in target.addresses.iter().filter(|_| !is_cold) {
            let report = LoadGenerator::start(
                &Target {
                    addresses: vec![*address],
                    ..target.clone()
                },
                &options,
            )?
            .wait_for_report()?;
            ensure!(
                report.count_downloads(Outcome::Complete) == file_count,
                "cannot warm the caches\n{report}"
            );
        }
        let roles = roles.into_iter().map(|(name, processes)| {
            Ok(Role {
                name,
                idle_memory: sum_memory(&processes)?,
                processes,
            })
        });
        Ok(Self {
            backend,
            target,
            roles: roles.collect::<Result<_>>()?,
        })
    }

    fn take_sample(&self, time: SystemTime, clients: &[Arc<Process>]) -> Result<Sample> {
        std::thread::sleep(time.duration_since(SystemTime::now()).unwrap_or_default());
        let usage = self.roles.iter().map(|role| {
            Ok((
                sum_cpu_seconds(&role.processes)?,
                sum_memory(&role.processes)?,
            ))
        });
        Ok(Sample {
            time: Instant::now(),
            usage: usage.collect::<Result<_>>()?,
            client_cpu_seconds: sum_cpu_seconds(clients)?,
            metrics: match &self.backend {
                Backend::Nginx(_) => Metrics::default(),
                Backend::Splitkey(cluster) => cluster.read_metrics()?,
            },
        })
    }

    /// Lists the process IDs of each role, for attaching a profiler.
    pub fn format_pids(&self) -> String {
        let format_role = |role: &Role| {
            format!(
                "{} {:?}",
                role.name,
                Vec::from_iter(role.processes.iter().map(|process| process.pid))
            )
        };
        Vec::from_iter(self.roles.iter().map(format_role)).join(", ")
    }

    pub fn read_logs(&self) -> String {
        match &self.backend {
            Backend::Nginx(nginx) => nginx.group.read_logs(10),
            Backend::Splitkey(cluster) => cluster.group.read_logs(10),
        }
    }

    pub fn measure_load(&self, options: &LoadOptions) -> Result<(Figures, Report)> {
        let load = LoadProcesses::start(&self.target, options)?;
        let clients: Vec<_> = load
            .get_pids()
            .map(|pid| Process::open(pid).map(Arc::new))
            .collect::<Result<_>>()?;
        let start = self.take_sample(load.start_time + options.warmup, &clients)?;
        let end = self.take_sample(
            load.start_time + options.warmup + options.duration,
            &clients,
        )?;
        let report = load.wait_for_report()?;
        Ok((self.compute_figures(options, &start, &end, &report), report))
    }

    fn compute_figures(
        &self,
        options: &LoadOptions,
        start: &Sample,
        end: &Sample,
        report: &Report,
    ) -> Figures {
        let seconds = options.duration.as_secs_f64();
        let sampled_seconds = (end.time - start.time).as_secs_f64();
        let byte_rate = report.measured.verified_bytes as f64 / seconds;
        let request_rate = report.measured.complete_responses as f64 / seconds;
        let (unit, work_rate) = if options.corpus.images > 0 {
            ("GB", byte_rate / 1e9)
        } else {
            ("requests", request_rate)
        };

        // Not the client count, which would include clients that the server has refused.
        let open_download_count = report.unfinished_responses;

        let mut figures = Figures::new();
        let mut add_figure = |name: &str, value: f64| figures.push((name.into(), value));
        for (
            index,
            Role {
                name, idle_memory, ..
            },
        ) in self.roles.iter().enumerate()
        {
            let (cpu_seconds, memory) = end.usage[index];
            let cores = (cpu_seconds - start.usage[index].0) / sampled_seconds;
            add_figure(&format!("{name} {unit}/CPU-s"), work_rate / cores);
            add_figure(&format!("{name} cores"), cores);
            if open_download_count >= 1000 {
                let kibibytes = memory.saturating_sub(*idle_memory) as f64 / 1024.0;
                add_figure(
                    &format!("{name} KiB/connection"),
                    kibibytes / open_download_count as f64,
                );
            }
        }
        add_figure(
            "client cores",
            (end.client_cpu_seconds - start.client_cpu_seconds) / sampled_seconds,
        );
        add_figure("GB/s", byte_rate / 1e9);
        add_figure("requests/s", request_rate);
        add_figure("handshakes/s", report.measured.handshakes as f64 / seconds);
        let package_time = report.download_time.get(&FileKind::Package);
        for (name, histogram, quantile) in [
            ("package p50 ms", package_time, 0.5),
            ("package p99 ms", package_time, 0.99),
            ("longest stall ms", Some(&report.longest_stall), 1.0),
        ] {
            if let Some(duration) = histogram.and_then(|histogram| histogram.get_quantile(quantile))
            {
                add_figure(name, duration.as_secs_f64() * 1e3);
            }
        }
        add_figure("open downloads", open_download_count as f64);
        add_figure("completion %", 100.0 * report.compute_completion());
        add_figure(
            "failed requests",
            report.sum_timeline().failed_requests as f64,
        );

        if let Backend::Splitkey(_) = self.backend {
            let get_rate = |selector: &str| {
                (end.metrics.sum(selector) - start.metrics.sum(selector)) / sampled_seconds
            };
            add_figure("origin share %", 100.0 * get_rate(SENT_BYTES) / byte_rate);
            for kind in end.metrics.list_label_values(SENT_BYTES, "kind") {
                add_figure(
                    &format!("  {kind} %"),
                    100.0 * get_rate(&format!("{SENT_BYTES}{{kind=\"{kind}\"}}")) / byte_rate,
                );
            }
            add_figure(
                "replication %",
                100.0 * get_rate("splitkey_origin_replication_bytes_total") / byte_rate,
            );
            let tag_rate = get_rate("splitkey_origin_tagged_bytes_total");
            add_figure("tagged/verified bytes", tag_rate / byte_rate);
            add_figure(
                "disk/tagged bytes",
                get_rate("splitkey_origin_disk_read_bytes_total") / tag_rate,
            );
        }
        figures
    }
}
