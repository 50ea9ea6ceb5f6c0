//! Runs `splitkey dev` and controls its nodes, for the benchmark and the end-to-end tests.

mod metrics;
mod node;
mod ports;
mod process;

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
pub use metrics::{Metrics, fetch_plain_http};
pub use node::{Node, NodeDescription};
pub use ports::PortRange;
pub use process::{Process, ProcessGroup};
pub use rustix::process::Signal;

use crate::Target;

/// Ends a wait that would otherwise hang. It is long so that a busy machine fails no test.
pub const TIMEOUT: Duration = Duration::from_secs(120);
const PORTS_PER_NODE: usize = 4;

/// Polls `condition` until it is true, for at most [`TIMEOUT`].
pub fn wait_until(description: &str, mut condition: impl FnMut() -> bool) -> Result<()> {
    let start = Instant::now();
    while !condition() {
        ensure!(
            start.elapsed() < TIMEOUT,
            "timed out after {TIMEOUT:?} waiting until {description}"
        );
        std::thread::sleep(Duration::from_millis(10));
    }
    Ok(())
}

/// Returns the path of the workspace binary `name` in this executable's target directory.
pub fn find_binary(name: &str) -> Result<PathBuf> {
    let mut path = std::env::current_exe()?;
    path.pop();
    if path.ends_with("deps") {
        path.pop();
    }
    path.push(name);
    ensure!(
        path.exists(),
        "{} is missing: run `cargo build --workspace` with this profile",
        path.display()
    );
    Ok(path)
}

#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Cluster")]
pub struct ClusterOptions {
    /// Number of origin processes
    #[arg(long, default_value_t = 1)]
    pub origins: usize,
    /// Number of edge processes
    #[arg(long, default_value_t = 1)]
    pub edges: usize,
    /// Number of regions
    #[arg(long, default_value_t = 1)]
    pub regions: usize,
    /// Number of regions of the origins
    #[arg(long)]
    pub origin_regions: Option<usize>,
    /// Sets a dotted configuration key on every origin
    #[arg(long, value_name = "KEY=VALUE")]
    pub origin_set: Vec<String>,
    /// Sets a dotted configuration key on every edge
    #[arg(long, value_name = "KEY=VALUE")]
    pub edge_set: Vec<String>,
}

impl ClusterOptions {
    pub fn new(origins: usize, edges: usize) -> Self {
        Self {
            origins,
            edges,
            regions: 1,
            origin_regions: None,
            origin_set: Vec::new(),
            edge_set: Vec::new(),
        }
    }

    pub fn with_regions(self, regions: usize) -> Self {
        Self { regions, ..self }
    }

    /// `setting` is `dotted.key=value`.
    pub fn with_origin_setting(mut self, setting: &str) -> Self {
        self.origin_set.push(setting.into());
        self
    }

    /// `setting` is `dotted.key=value`.
    pub fn with_edge_setting(mut self, setting: &str) -> Self {
        self.edge_set.push(setting.into());
        self
    }
}

#[derive(serde::Deserialize)]
struct ClusterDescription {
    hostname: String,
    ca_certificate: PathBuf,
    admin_config: PathBuf,
    origins: Vec<NodeDescription>,
    edges: Vec<NodeDescription>,
}

/// A running `splitkey dev`. Dropping it kills every node and deletes its files.
pub struct DevCluster {
    pub binary: PathBuf,
    pub hostname: String,
    pub ca_certificate: PathBuf,
    pub admin_config: PathBuf,
    pub state_directory: PathBuf,
    pub origins: Vec<Node>,
    pub edges: Vec<Node>,
    /// The HTTPS address of each edge.
    pub addresses: Vec<SocketAddr>,
    pub group: Arc<ProcessGroup>,
}

impl DevCluster {
    /// Returns once `tree` is published and every edge serves.
    pub fn start(
        binary: &Path,
        options: &ClusterOptions,
        tree: &Path,
        group: ProcessGroup,
    ) -> Result<Self> {
        let first_port = group.reserve_ports(PORTS_PER_NODE * (options.origins + options.edges))?;
        let state_directory = group.directory.join("state");
        let mut command = Command::new(binary);
        command
            .arg("dev")
            .arg(tree)
            .arg("--state-dir")
            .arg(&state_directory)
            .arg(format!("--origins={}", options.origins))
            .arg(format!("--edges={}", options.edges))
            .arg(format!("--regions={}", options.regions))
            .args((options.origin_regions).map(|count| format!("--origin-regions={count}")))
            .arg(format!("--base-port={first_port}"))
            .args(
                options
                    .origin_set
                    .iter()
                    .map(|setting| format!("--origin-set={setting}")),
            )
            .args(
                options
                    .edge_set
                    .iter()
                    .map(|setting| format!("--edge-set={setting}")),
            );
        let process = group.spawn(&mut command, "dev")?;

        let description_path = state_directory.join("cluster.json");
        let description = wait_until("cluster.json exists", || {
            description_path.exists() || !process.is_running()
        })
        .and_then(|()| Ok(std::fs::read(&description_path)?))
        .with_context(|| format!("{command:?} wrote no cluster.json\n{}", group.read_logs(40)))?;
        let description: ClusterDescription = serde_json::from_slice(&description)?;

        let group = Arc::new(group);
        let open_nodes = |nodes: Vec<NodeDescription>, subcommand| -> Result<Vec<Node>> {
            nodes
                .into_iter()
                .map(|node| Node::open(node, subcommand, binary.into(), group.clone()))
                .collect()
        };
        Ok(Self {
            binary: binary.into(),
            hostname: description.hostname,
            ca_certificate: description.ca_certificate,
            admin_config: description.admin_config,
            state_directory,
            addresses: description
                .edges
                .iter()
                .filter_map(|edge| edge.https_address)
                .collect(),
            origins: open_nodes(description.origins, "origin")?,
            edges: open_nodes(description.edges, "edge")?,
            group,
        })
    }

    /// Directs the load generator at every edge.
    pub fn get_target(&self) -> Target {
        Target {
            addresses: self.addresses.clone(),
            hostname: self.hostname.clone(),
            ca_certificate: self.ca_certificate.clone(),
        }
    }

    /// Reads the metrics of every running node. A paused node makes this time out.
    pub fn read_metrics(&self) -> Result<Metrics> {
        let nodes = self
            .origins
            .iter()
            .chain(&self.edges)
            .filter(|node| node.get_process().is_running());
        Metrics::fetch(nodes.map(|node| node.metrics_address))
    }
}
