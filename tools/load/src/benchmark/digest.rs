//! Compares `splitkey get` from a cluster with curl from nginx.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use splitkey_harness::{
    Target,
    content::{identify_version, write_file},
    dev_cluster::{ClusterOptions, DevCluster, Process, ProcessGroup, find_binary},
};

use super::measurement::Figures;
use super::nginx::{Nginx, NginxContent, NginxSettings};
use super::summary::{Series, print_summary};

#[derive(clap::Args)]
pub struct DigestBenchmarkOptions {
    /// nginx binary, not a wrapper script
    #[arg(long, default_value = "/opt/nginx-peer/sbin/nginx")]
    nginx: PathBuf,
    #[arg(long, default_value = "1GiB")]
    image_size: ByteSize,
    /// Concurrent downloads while CPU time is measured: enough to saturate one worker
    #[arg(long, default_value_t = 8)]
    clients: usize,
    /// Runs of each server
    #[arg(long, default_value_t = 5)]
    rounds: usize,
    /// Parent of the temporary directories
    #[arg(long, default_value = "/dev/shm")]
    directory: PathBuf,
}

struct Server {
    client_program: PathBuf,
    client_arguments: &'static [&'static str],
    target: Target,
    processes: Vec<(&'static str, Arc<Process>)>,
}

pub fn run_digest_benchmark(options: &DigestBenchmarkOptions) -> Result<()> {
    let create_group = || ProcessGroup::create(&options.directory);
    let files = create_group()?;
    let (tree, output) = (files.directory.join("tree"), files.directory.join("output"));
    write_file(&tree, "image", 1, options.image_size.0)?;
    write_file(&tree, "package", 1, 59_000)?;
    let settings = NginxSettings {
        worker_count: 1,
        has_large_buffers: true,
        limits_send_buffer: false,
    };
    let nginx = Nginx::start(
        &options.nginx,
        &settings,
        NginxContent::Tree(&tree),
        create_group()?,
    )?;
    let cluster = ClusterOptions::new(1, 1)
        .with_origin_setting("workers=1")
        .with_edge_setting("relay.workers=1");
    let cluster = DevCluster::start(&find_binary("splitkey")?, &cluster, &tree, create_group()?)?;
    let nginx_server = Server {
        client_program: "curl".into(),
        client_arguments: &["--fail", "--no-progress-meter"],
        target: nginx.target.clone(),
        processes: vec![("nginx", nginx.workers[0].clone())],
    };
    let splitkey_server = Server {
        client_program: cluster.binary.clone(),
        client_arguments: &["get", "--quiet"],
        target: cluster.get_target(),
        processes: vec![
            ("origin", cluster.origins[0].get_process()),
            ("edge", cluster.edges[0].get_process()),
        ],
    };
    splitkey_server.download("image", &output)?;

    let mut series = ["nginx", "splitkey"].map(|name| Series {
        name: name.into(),
        runs: Vec::new(),
    });
    let delivered_bytes = (options.clients + 1) as f64 * options.image_size.0 as f64;
    for _ in 0..options.rounds {
        series[0]
            .runs
            .push(nginx_server.measure_round(options, &output)?);
        let before = cluster.read_metrics()?;
        let mut figures = splitkey_server.measure_round(options, &output)?;
        let after = cluster.read_metrics()?;
        for (name, metric) in [
            ("origin share %", "splitkey_origin_sent_bytes_total"),
            (
                "origin disk read %",
                "splitkey_origin_disk_read_bytes_total",
            ),
        ] {
            figures.push((
                name.into(),
                100.0 * (after.sum(metric) - before.sum(metric)) / delivered_bytes,
            ));
        }
        series[1].runs.push(figures);
    }
    print_summary("digest", &series)
}

impl Server {
    /// Returns the wall time in seconds.
    fn download(&self, path: &str, output: &Path) -> Result<f64> {
        let Target {
            hostname,
            addresses,
            ca_certificate,
        } = &self.target;
        let mut command = Command::new(&self.client_program);
        command
            .args(self.client_arguments)
            .arg("--cacert")
            .arg(ca_certificate)
            .arg("--output")
            .arg(output);
        command.arg(format!("https://{hostname}:{}/{path}", addresses[0].port()));
        let start = Instant::now();
        ensure!(command.status()?.success(), "{command:?} failed");
        Ok(start.elapsed().as_secs_f64())
    }

    fn measure_round(&self, options: &DigestBenchmarkOptions, output: &Path) -> Result<Figures> {
        let mut figures = Figures::new();
        for path in ["image", "package"] {
            std::fs::remove_file(output)?;
            figures.push((
                format!("one {path}, ms"),
                1000.0 * self.download(path, output)?,
            ));
            identify_version(path, 0, &std::fs::read(output)?)?;
        }
        let start_times = self
            .processes
            .iter()
            .map(|(_, process)| process.read_cpu_time())
            .collect::<Result<Vec<_>>>()?;
        std::thread::scope(|scope| {
            let download = || self.download("image", Path::new("/dev/null"));
            let threads: Vec<_> = (0..options.clients)
                .map(|_| scope.spawn(download))
                .collect();
            threads
                .into_iter()
                .try_for_each(|thread| thread.join().expect("a download panicked").map(drop))
        })?;
        let gigabytes = options.clients as f64 * options.image_size.as_gb();
        for ((role, process), start_time) in self.processes.iter().zip(start_times) {
            figures.push((
                format!("{role} GB/CPU-s"),
                gigabytes / (process.read_cpu_time()? - start_time).as_secs_f64(),
            ));
        }
        Ok(figures)
    }
}
