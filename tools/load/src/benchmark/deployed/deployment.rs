//! Starts a server under comparison with empty caches, and publishes to it.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use parking_lot::Mutex;
use splitkey_harness::{
    RunCommand, Target,
    dev_cluster::{DevCluster, Metrics, Node, Process, ProcessGroup},
};

use super::DeployedBenchmarkOptions;
use crate::benchmark::isolation::{CpuAllocation, delete_files, evict_files, truncate_files};
use crate::benchmark::measurement::{Figures, sum_cpu_seconds};
use crate::benchmark::nginx::{Nginx, NginxContent, NginxSettings};
use crate::benchmark::peer::PeerServer;
use crate::generator::sessions::Site;

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum ServerKind {
    /// nginx serves the files itself, with --workers workers
    Nginx,
    /// In front of that nginx, one caching nginx takes the place of each edge
    NginxCache,
    Splitkey,
    #[value(skip)]
    Peer,
}

/// One of the servers under comparison.
#[derive(Clone)]
pub struct Server {
    pub name: String,
    pub kind: ServerKind,
    /// For a peer, its script.
    pub binary: PathBuf,
    pub origin_count: usize,
}

/// Where an origin saves which blobs it has pushed to edges.
const SENT_BLOBS_FILE_NAME: &str = "sent-blobs-1";

/// Versions increase over all deployments, because the file servers share one tree.
static NEXT_VERSION: AtomicU32 = AtomicU32::new(2);
/// nginx checks its open files each second, and a cache in front of it adds up to two.
const MAX_FILE_SERVER_STALENESS: Duration = Duration::from_secs(4);

enum Servers {
    /// The file server, and then the caches.
    Nginx(Vec<Nginx>),
    Peer(PeerServer),
    Splitkey(DevCluster),
}

pub struct Deployment {
    pub name: String,
    /// Processes whose CPU time is summed, by the name of their role.
    pub roles: Vec<(&'static str, Vec<Arc<Process>>)>,
    /// The version of the last confirmed publish. A file server must serve it once its caches
    /// have expired.
    pub confirmed_version: AtomicU32,
    /// The cost of publishing the corpus. Empty for nginx.
    pub publish_figures: Figures,
    kind: ServerKind,
    binary: PathBuf,
    servers: Servers,
    /// Their empty files are deleted after the last round.
    stopped_servers: Vec<Nginx>,
    tree: PathBuf,
    /// When the last update was renamed into `tree`, and its version.
    last_rename: Mutex<Option<(Instant, u32)>>,
    update_group: ProcessGroup,
}

fn start_nginx(
    options: &DeployedBenchmarkOptions,
    binary: &Path,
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
        Nginx::start(binary, &settings, content, group)
    };
    let worker_count = options.workers.get();
    let mut servers = vec![start_server(worker_count, NginxContent::Tree(tree))?];
    for _ in 0..cache_count {
        let content = NginxContent::CacheOf(servers[0].target.addresses[0]);
        servers.push(start_server(worker_count, content)?);
    }
    Ok(servers)
}

fn list_roles(cluster: &DevCluster) -> Vec<(&'static str, Vec<Arc<Process>>)> {
    let get_processes = |nodes: &[Node]| nodes.iter().map(Node::get_process).collect();
    vec![
        ("origin", get_processes(&cluster.origins)),
        ("edge", get_processes(&cluster.edges)),
    ]
}

impl Deployment {
    /// Publishes `tree`, which holds the site's pool, and leaves the servers stopped.
    pub fn create(
        options: &DeployedBenchmarkOptions,
        server: &Server,
        site: &Site,
        tree: &Path,
    ) -> Result<Self> {
        let (kind, binary) = (server.kind, &server.binary);
        let mut deployment = Self {
            name: server.name.clone(),
            roles: Vec::new(),
            confirmed_version: AtomicU32::new(0),
            publish_figures: Figures::new(),
            kind,
            binary: binary.into(),
            servers: Servers::Nginx(Vec::new()),
            stopped_servers: Vec::new(),
            tree: tree.into(),
            last_rename: Mutex::default(),
            update_group: ProcessGroup::create(&options.directory)?,
        };
        if kind == ServerKind::Splitkey {
            let update_directory = &deployment.update_group.directory;
            site.write_update(update_directory, 1)?;
            let group = ProcessGroup::create(&options.directory)?;
            let mut settings = options.cluster.clone();
            settings.origins = server.origin_count;
            let workers = format!("workers={}", options.workers);
            settings.edge_set.insert(0, format!("relay.{workers}"));
            settings.origin_set.insert(0, workers);
            let cluster = DevCluster::start(binary, &settings, update_directory, group)?;
            deployment.roles = list_roles(&cluster);
            let start_time = Instant::now();
            publish_directory(&cluster, tree)?;
            let seconds = start_time.elapsed().as_secs_f64();
            // A confirmed publish is on a majority of the origins, and the others are still copying it.
            deployment.wait_until_idle(Duration::from_secs(1))?;
            let cpu_seconds = sum_cpu_seconds(&deployment.roles[0].1)?;
            deployment.publish_figures = vec![
                ("seconds".into(), seconds),
                ("origin CPU-s".into(), cpu_seconds),
            ];
            deployment.servers = Servers::Splitkey(cluster);
            deployment.stop()?;
        }
        Ok(deployment)
    }

    /// Starts new processes with empty caches, and returns once they are idle.
    pub fn start(
        &mut self,
        options: &DeployedBenchmarkOptions,
        cpus: &CpuAllocation,
    ) -> Result<()> {
        self.roles = match &mut self.servers {
            Servers::Splitkey(cluster) => {
                for nodes in [&cluster.origins, &cluster.edges] {
                    nodes.iter().try_for_each(Node::start)?;
                    nodes.iter().try_for_each(Node::wait_until_ready)?;
                }
                list_roles(cluster)
            }
            _ if self.kind == ServerKind::Peer => {
                let group = ProcessGroup::create(&options.directory)?;
                let peer =
                    PeerServer::start(&self.binary, &self.tree, options.workers.get(), group)?;
                let processes = peer.list_processes()?;
                self.servers = Servers::Peer(peer);
                vec![("server", processes)]
            }
            Servers::Peer(_) => bail!("{} is already running", self.name),
            Servers::Nginx(servers) if self.kind == ServerKind::NginxCache => {
                *servers = start_nginx(options, &self.binary, options.cluster.edges, &self.tree)?;
                cpus.pin_servers(&servers[0].workers, 0)?;
                let workers = servers[1..].iter().flat_map(|cache| cache.workers.clone());
                vec![("edge", workers.collect())]
            }
            Servers::Nginx(servers) => {
                *servers = start_nginx(options, &self.binary, 0, &self.tree)?;
                vec![("server", servers[0].workers.clone())]
            }
        };
        self.wait_until_idle(Duration::from_millis(250))?;
        for (role, processes) in &self.roles {
            let first_index = usize::from(*role == "edge") * options.cluster.origins;
            cpus.pin_servers(processes, first_index)?;
        }
        Ok(())
    }

    /// Ends the processes, and discards everything but the published files.
    pub fn stop(&mut self) -> Result<()> {
        match &mut self.servers {
            Servers::Splitkey(cluster) => {
                (cluster.edges.iter().chain(&cluster.origins)).try_for_each(Node::kill)?;
                let discarded_directory = tempfile::tempdir_in(&cluster.group.directory)?.keep();
                for edge in &cluster.edges {
                    fs::rename(&edge.data_directory, discarded_directory.join(&edge.name))?;
                }
                for origin in &cluster.origins {
                    let path = origin.data_directory.join(SENT_BLOBS_FILE_NAME);
                    if path.exists() {
                        fs::remove_file(path)?;
                    }
                }
                truncate_files(&discarded_directory)
            }
            Servers::Peer(_) => {
                self.servers = Servers::Nginx(Vec::new());
                Ok(())
            }
            Servers::Nginx(servers) => {
                for server in &*servers {
                    server.stop()?;
                    truncate_files(&server.group.directory)?;
                }
                self.stopped_servers.append(servers);
                Ok(())
            }
        }
    }

    pub fn get_target(&self) -> Target {
        match &self.servers {
            Servers::Splitkey(cluster) => cluster.get_target(),
            Servers::Peer(peer) => peer.target.clone(),
            Servers::Nginx(servers) => {
                let fronts = &servers[usize::from(self.kind == ServerKind::NginxCache)..];
                Target {
                    addresses: Vec::from_iter(fronts.iter().map(|front| front.target.addresses[0])),
                    ..servers[0].target.clone()
                }
            }
        }
    }

    /// Drops the corpus of the origins, or of the file server, from the page cache.
    pub fn evict_corpus(&self) -> Result<()> {
        match &self.servers {
            Servers::Nginx(_) | Servers::Peer(_) => evict_files(&self.tree),
            Servers::Splitkey(cluster) => evict_files(&cluster.state_directory),
        }
    }

    /// Returns once every role has been idle for `interval`.
    pub fn wait_until_idle(&self, interval: Duration) -> Result<()> {
        const TIMEOUT: Duration = Duration::from_secs(600);
        const IDLE_CORES_PER_PROCESS: f64 = 0.05;
        let read_mean_cpu_seconds = || -> Result<Vec<f64>> {
            (self.roles.iter())
                .map(|(_, processes)| Ok(sum_cpu_seconds(processes)? / processes.len() as f64))
                .collect()
        };
        for _ in 0..TIMEOUT.div_duration_f64(interval) as u32 {
            let start_seconds = read_mean_cpu_seconds()?;
            std::thread::sleep(interval);
            if (read_mean_cpu_seconds()?.iter().zip(start_seconds))
                .all(|(end, start)| end - start < IDLE_CORES_PER_PROCESS * interval.as_secs_f64())
            {
                return Ok(());
            }
        }
        bail!("the servers are still busy after {TIMEOUT:?} without load")
    }

    pub fn publish_update(&self, site: &Site) -> Result<()> {
        let version = NEXT_VERSION.fetch_add(1, Ordering::Relaxed);
        let directory = &self.update_group.directory;
        let paths = site.write_update(directory, version)?;
        match &self.servers {
            Servers::Splitkey(cluster) => {
                publish_directory(cluster, directory)?;
                self.confirmed_version.store(version, Ordering::Release);
            }
            Servers::Nginx(_) | Servers::Peer(_) => {
                if let Some((time, version)) =
                    self.last_rename.lock().replace((Instant::now(), version))
                    && time.elapsed() >= MAX_FILE_SERVER_STALENESS
                {
                    self.confirmed_version.store(version, Ordering::Release);
                }
                for path in paths.iter().map(|path| path.trim_start_matches('/')) {
                    fs::rename(directory.join(path), self.tree.join(path))?;
                }
            }
        }
        Ok(())
    }

    /// Returns the metrics of each node, or `None` for nginx.
    pub fn read_metrics(&self) -> Result<Option<Vec<Metrics>>> {
        let Servers::Splitkey(cluster) = &self.servers else {
            return Ok(None);
        };
        let nodes = cluster.origins.iter().chain(&cluster.edges);
        let metrics = nodes.map(|node| Metrics::fetch([node.metrics_address]));
        metrics.collect::<Result<_>>().map(Some)
    }

    pub fn read_logs(&self) -> String {
        match &self.servers {
            Servers::Nginx(servers) => {
                String::from_iter(servers.iter().map(|server| server.group.read_logs(10)))
            }
            Servers::Peer(peer) => peer.group.read_logs(10),
            Servers::Splitkey(cluster) => cluster.group.read_logs(10),
        }
    }
}

impl Drop for Deployment {
    fn drop(&mut self) {
        if let Servers::Splitkey(cluster) = &self.servers {
            delete_files(&cluster.group.directory);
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
