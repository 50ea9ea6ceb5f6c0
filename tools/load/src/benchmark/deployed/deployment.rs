//! Starts a server under comparison with empty caches, and publishes to it.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use splitkey_harness::{
    RunCommand, Target,
    dev_cluster::{DevCluster, Metrics, Node, Process, ProcessGroup},
};

use super::DeployedBenchmarkOptions;
use crate::benchmark::measurement::sum_cpu_seconds;
use crate::benchmark::nginx::{Nginx, NginxContent, NginxSettings};
use crate::generator::sessions::Site;

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum ServerKind {
    /// nginx serves the files itself, with as many workers as all origins have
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
    servers: Servers,
    tree: PathBuf,
    last_version: AtomicU32,
    update_group: ProcessGroup,
}

/// The workers that `splitkey dev` gives each of `node_count` nodes.
fn compute_worker_count(node_count: usize) -> Result<usize> {
    Ok((std::thread::available_parallelism()?.get() / 2 / node_count).clamp(1, 4))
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
    let origin_count = options.cluster.origins;
    let worker_count = origin_count * compute_worker_count(origin_count)?;
    let mut servers = vec![start_server(worker_count, NginxContent::Tree(tree))?];
    for _ in 0..cache_count {
        let content = NginxContent::CacheOf(servers[0].target.addresses[0]);
        servers.push(start_server(compute_worker_count(cache_count)?, content)?);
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
    ) -> Result<Self> {
        let update_group = ProcessGroup::create(&options.directory)?;
        site.write_update(tree, 1)?;
        let (target, roles, servers) = if kind == ServerKind::Splitkey {
            site.write_update(&update_group.directory, 1)?;
            let group = ProcessGroup::create(&options.directory)?;
            let cluster =
                DevCluster::start(binary, &options.cluster, &update_group.directory, group)?;
            publish_directory(&cluster, tree)?;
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
        let deployment = Self {
            target,
            roles,
            confirmed_version: AtomicU32::new(0),
            servers,
            tree: tree.into(),
            last_version: AtomicU32::new(1),
            update_group,
        };
        deployment.wait_until_idle()?;
        Ok(deployment)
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
