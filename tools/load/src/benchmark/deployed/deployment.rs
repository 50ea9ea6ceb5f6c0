//! Starts a server under comparison with empty caches, and publishes to it.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use splitkey_harness::{
    RunCommand, Target,
    dev_cluster::{DevCluster, Metrics, Node, Process, ProcessGroup},
};

use super::DeployedBenchmarkOptions;
use crate::benchmark::isolation::{CpuAllocation, evict_files};
use crate::benchmark::measurement::{Figures, sum_cpu_seconds};
use crate::benchmark::nginx::{Nginx, NginxContent, NginxSettings};
use crate::generator::sessions::Site;

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum ServerKind {
    /// nginx serves the files itself, with one worker for each origin
    Nginx,
    /// In front of that nginx, one caching nginx takes the place of each edge
    NginxCache,
    Splitkey,
}

enum Servers {
    /// The file server, and then the caches.
    Nginx(Vec<Nginx>),
    Splitkey(DevCluster),
}

pub struct Deployment {
    pub target: Target,
    /// Processes whose CPU time is summed, by the name of their role.
    pub roles: Vec<(&'static str, Vec<Arc<Process>>)>,
    /// The version of the last confirmed publish. It stays 0 for nginx, which promises no freshness.
    pub confirmed_version: AtomicU32,
    /// The cost of publishing the corpus. Empty for nginx.
    pub publish_figures: Figures,
    servers: Servers,
    tree: PathBuf,
    last_version: AtomicU32,
    update_group: ProcessGroup,
}

fn start_nginx(
    options: &DeployedBenchmarkOptions,
    cache_count: usize,
    tree: &Path,
) -> Result<Vec<Nginx>> {
    let start_server = |worker_count, content| {
        let settings = NginxSettings {
            worker_count,
            has_large_buffers: true,
            limits_send_buffer: false,
        };
        let group = ProcessGroup::create(&options.directory)?;
        Nginx::start(&options.nginx, &settings, content, group)
    };
    let worker_count = options.cluster.origins;
    let mut servers = vec![start_server(worker_count, NginxContent::Tree(tree))?];
    for _ in 0..cache_count {
        let content = NginxContent::CacheOf(servers[0].target.addresses[0]);
        servers.push(start_server(1, content)?);
    }
    Ok(servers)
}

impl Deployment {
    /// Returns once `tree`, which holds the site's pool, is served and the servers are idle.
    pub fn start(
        options: &DeployedBenchmarkOptions,
        kind: ServerKind,
        binary: &Path,
        site: &Site,
        tree: &Path,
        cpus: &CpuAllocation,
    ) -> Result<Self> {
        let mut publish_figures = Figures::new();
        let update_group = ProcessGroup::create(&options.directory)?;
        site.write_update(tree, 1)?;
        let (target, roles, servers) = if kind == ServerKind::Splitkey {
            site.write_update(&update_group.directory, 1)?;
            let group = ProcessGroup::create(&options.directory)?;
            let mut settings = options.cluster.clone();
            settings.origin_set.insert(0, "workers=1".into());
            settings.edge_set.insert(0, "relay.workers=1".into());
            let cluster = DevCluster::start(binary, &settings, &update_group.directory, group)?;
            let start_time = Instant::now();
            publish_directory(&cluster, tree)?;
            publish_figures.push(("seconds".into(), start_time.elapsed().as_secs_f64()));
            let get_processes = |nodes: &[Node]| nodes.iter().map(Node::get_process).collect();
            let roles = vec![
                ("origin", get_processes(&cluster.origins)),
                ("edge", get_processes(&cluster.edges)),
            ];
            (cluster.get_target(), roles, Servers::Splitkey(cluster))
        } else if kind == ServerKind::NginxCache {
            let servers = start_nginx(options, options.cluster.edges, tree)?;
            let caches = &servers[1..];
            let target = Target {
                addresses: Vec::from_iter(caches.iter().map(|cache| cache.target.addresses[0])),
                ..servers[0].target.clone()
            };
            let workers = caches.iter().flat_map(|cache| cache.workers.clone());
            let roles = vec![("edge", workers.collect())];
            (target, roles, Servers::Nginx(servers))
        } else {
            let servers = start_nginx(options, 0, tree)?;
            let roles = vec![("nginx", servers[0].workers.clone())];
            (servers[0].target.clone(), roles, Servers::Nginx(servers))
        };
        let mut deployment = Self {
            publish_figures,
            target,
            roles,
            confirmed_version: AtomicU32::new(0),
            servers,
            tree: tree.into(),
            last_version: AtomicU32::new(1),
            update_group,
        };
        deployment.wait_until_idle()?;
        if kind == ServerKind::Splitkey {
            let cpu_seconds = sum_cpu_seconds(&deployment.roles[0].1)?;
            (deployment.publish_figures).push(("origin CPU seconds".into(), cpu_seconds));
        }
        for (role, processes) in &deployment.roles {
            let first_index = usize::from(*role == "edge") * options.cluster.origins;
            cpus.pin_servers(processes, first_index)?;
        }
        Ok(deployment)
    }

    /// Drops the corpus of the origins, or of the file server, from the page cache.
    pub fn evict_corpus(&self) -> Result<()> {
        match &self.servers {
            Servers::Nginx(_) => evict_files(&self.tree),
            Servers::Splitkey(cluster) => evict_files(&cluster.state_directory),
        }
    }

    /// A confirmed publish is on a majority of the origins, and the others are still copying it.
    fn wait_until_idle(&self) -> Result<()> {
        const TIMEOUT: Duration = Duration::from_secs(600);
        const INTERVAL: Duration = Duration::from_millis(500);
        const IDLE_CORES_PER_PROCESS: f64 = 0.03;
        let processes = &self.roles[0].1;
        let idle_cpu_seconds =
            IDLE_CORES_PER_PROCESS * processes.len() as f64 * INTERVAL.as_secs_f64();
        for _ in 0..TIMEOUT.div_duration_f64(INTERVAL) as u32 {
            let start_cpu_seconds = sum_cpu_seconds(processes)?;
            std::thread::sleep(INTERVAL);
            if sum_cpu_seconds(processes)? - start_cpu_seconds < idle_cpu_seconds {
                return Ok(());
            }
        }
        bail!("the servers are still busy {TIMEOUT:?} after the publish")
    }

    pub fn publish_update(&self, site: &Site) -> Result<()> {
        let version = self.last_version.fetch_add(1, Ordering::Relaxed) + 1;
        let directory = &self.update_group.directory;
        let paths = site.write_update(directory, version)?;
        match &self.servers {
            Servers::Splitkey(cluster) => {
                publish_directory(cluster, directory)?;
                self.confirmed_version.store(version, Ordering::Release);
            }
            Servers::Nginx(_) => {
                for path in paths.iter().map(|path| path.trim_start_matches('/')) {
                    fs::rename(directory.join(path), self.tree.join(path))?;
                }
            }
        }
        Ok(())
    }

    /// Returns `None` for nginx.
    pub fn read_metrics(&self) -> Result<Option<Metrics>> {
        match &self.servers {
            Servers::Nginx(_) => Ok(None),
            Servers::Splitkey(cluster) => cluster.read_metrics().map(Some),
        }
    }

    pub fn read_logs(&self) -> String {
        match &self.servers {
            Servers::Nginx(servers) => {
                String::from_iter(servers.iter().map(|server| server.group.read_logs(10)))
            }
            Servers::Splitkey(cluster) => cluster.group.read_logs(10),
        }
    }
}

fn publish_directory(cluster: &DevCluster, directory: &Path) -> Result<()> {
    let mut command = Command::new(&cluster.binary);
    command.args(["publish", "--config"]);
    command.args([&cluster.admin_config, directory]);
    // The hash cache of a temporary tree is deleted with the cluster.
    command.env("XDG_CACHE_HOME", &cluster.group.directory);
    command.run_checked().context("cannot publish")?;
    Ok(())
}
