//! A cluster with the operations that tests need.

use std::fs;
use std::net::{Ipv4Addr, SocketAddr, TcpStream};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use crate::corpus::Corpus;
use crate::dev_cluster::DevCluster;
use anyhow::{Context, Result};

use crate::{
    Client, ClusterOptions, Mode, Node, ProcessGroup, Proxy, Response, RunCommand, find_binary,
    wait_until, write_file,
};

/// Dereferences to [`DevCluster`], which has the nodes, addresses and metrics.
pub struct Cluster(DevCluster);

impl std::ops::Deref for Cluster {
    type Target = DevCluster;

    fn deref(&self) -> &DevCluster {
        &self.0
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        // The test runner shows captured output only if the test fails.
        eprintln!("{}", self.group.read_logs(40));
    }
}

impl Cluster {
    /// Starts a cluster with an empty catalog.
    pub fn start(origin_count: usize, edge_count: usize) -> Result<Self> {
        Self::start_with(ClusterOptions::new(origin_count, edge_count))
    }

    pub fn start_with(options: ClusterOptions) -> Result<Self> {
        Self::start_in_group(options, ProcessGroup::create(&std::env::temp_dir())?)
    }

    /// Starts from a state directory that holds the files of the tar `archive`.
    pub fn start_from_archive(options: ClusterOptions, archive: &str) -> Result<Self> {
        let group = ProcessGroup::create(&std::env::temp_dir())?;
        Command::new("tar")
            .args(["-xzf", archive, "--one-top-level=state"])
            .current_dir(&group.directory)
            .run_checked()?;
        Self::start_in_group(options, group)
    }

    /// Unless `options` set `concentrate_load`, edges rotate, so that a test's requests reach every origin.
    fn start_in_group(mut options: ClusterOptions, group: ProcessGroup) -> Result<Self> {
        (options.origin_set).insert(0, "concentrate_load=false".into());
        let empty_tree = tempfile::tempdir_in(&group.directory)?.keep();
        DevCluster::start(&find_binary("splitkey")?, &options, &empty_tree, group).map(Self)
    }

    /// Creates an empty directory that is deleted with the cluster.
    pub fn create_directory(&self) -> Result<PathBuf> {
        Ok(tempfile::TempDir::with_prefix_in("files-", &self.group.directory)?.keep())
    }

    /// Returns `splitkey SUBCOMMAND --config ADMIN_CONFIG`. `subcommand` may be several words.
    pub fn create_admin_command(&self, subcommand: &str) -> Command {
        let mut command = Command::new(&self.binary);
        command
            .args(subcommand.split(' '))
            .arg("--config")
            .arg(&self.admin_config);
        command
    }

    pub fn publish_directory(&self, directory: &Path) -> Result<()> {
        self.create_admin_command("publish")
            .arg(directory)
            .run_checked()
            .map(drop)
    }

    /// Publishes (path, content) pairs in one generation.
    pub fn publish_files(&self, files: &[(&str, impl AsRef<[u8]>)]) -> Result<()> {
        let tree = tempfile::tempdir_in(&self.group.directory)?;
        for (path, content) in files {
            let path = tree.path().join(path.trim_start_matches('/'));
            fs::create_dir_all(path.parent().unwrap_or(tree.path()))?;
            fs::write(path, content)?;
        }
        self.publish_directory(tree.path())
    }

    /// Publishes `size` bytes of seeded content, which [`crate::identify_version`] checks.
    pub fn publish_seeded_file(&self, path: &str, version: u32, size: u64) -> Result<()> {
        let tree = tempfile::tempdir_in(&self.group.directory)?;
        write_file(tree.path(), path, version, size)?;
        self.publish_directory(tree.path())
    }

    /// Publishes `version` of every file of `corpus`, for the load generator.
    pub fn publish_corpus(&self, corpus: &Corpus, version: u32) -> Result<()> {
        let tree = tempfile::tempdir_in(&self.group.directory)?;
        corpus.write_files(tree.path(), version)?;
        self.publish_directory(tree.path())
    }

    /// Restarts `nodes` with a delay on their connections to the origins. Keep the proxies alive.
    pub fn delay_paths_to_origins(
        &self,
        nodes: &[Node],
        round_trip_time: Duration,
    ) -> Result<Vec<Proxy>> {
        let mut proxies = Vec::new();
        for node in nodes {
            let mut endpoints = node.read_config()?["origins"].clone();
            for index in
                (0..self.origins.len()).filter(|&index| self.origins[index].name != node.name)
            {
                let address = &mut endpoints[index]["address"];
                let proxy = Proxy::start(address.as_str().context("no address")?.parse()?)?;
                proxy.set_delay(round_trip_time / 2);
                *address = proxy.address.to_string().into();
                proxies.push(proxy);
            }
            node.set_config("origins", endpoints)?;
            node.restart()?;
        }
        Ok(proxies)
    }

    /// The output of `splitkey status --json`.
    pub fn get_status(&self) -> Result<serde_json::Value> {
        Ok(serde_json::from_str(
            &self
                .create_admin_command("status")
                .arg("--json")
                .run_checked()?,
        )?)
    }

    /// Returns the first output of `splitkey status --json` that satisfies `condition`, with or
    /// without a quorum.
    pub fn wait_for_status(
        &self,
        description: &str,
        condition: impl Fn(&serde_json::Value) -> bool,
    ) -> Result<serde_json::Value> {
        let mut status = serde_json::Value::Null;
        let result = wait_until(description, || {
            let output = self.create_admin_command("status --json").run_unchecked();
            status = (output.ok())
                .and_then(|output| serde_json::from_str(&output.stdout).ok())
                .unwrap_or_default();
            condition(&status)
        });
        result.with_context(|| format!("the last status was {status}"))?;
        Ok(status)
    }

    pub fn get_generation(&self) -> Result<u64> {
        self.get_status()?["generation"]
            .as_u64()
            .context("status has no generation")
    }

    /// `path` starts with a slash.
    pub fn get_url(&self, edge_index: usize, path: &str) -> String {
        format!(
            "https://{}:{}{path}",
            self.hostname,
            self.addresses[edge_index].port()
        )
    }

    pub fn connect(&self, edge_index: usize, mode: Mode) -> Result<Client> {
        let context = mode.create_context_builder(&self.ca_certificate)?.build();
        Client::connect(self.addresses[edge_index], &self.hostname, &context)
    }

    /// Sends a GET on a new split-mode connection.
    pub fn get(&self, edge_index: usize, target: &str) -> Result<Response> {
        self.connect(edge_index, Mode::Sha256)?.get(target, &[])
    }

    /// Starts `splitkey proxy` with `edges` as the site's addresses, and returns its URL.
    pub fn start_local_proxy(&self, edges: &[SocketAddr]) -> Result<String> {
        let address = SocketAddr::from((Ipv4Addr::LOCALHOST, self.group.reserve_ports(1)?));
        let mut command = Command::new(&self.binary);
        command
            .args(["proxy", &self.hostname, "--cacert"])
            .arg(&self.ca_certificate)
            .arg(format!("--listen={address}"))
            .args(edges.iter().map(|edge| format!("--edge={edge}")));
        self.group.spawn(&mut command, "proxy")?;
        wait_until("the proxy listens", || TcpStream::connect(address).is_ok())?;
        Ok(format!("http://{address}"))
    }

    /// Waits until a request through the edge gets a status below 500.
    pub fn wait_until_serving(&self, edge_index: usize) -> Result<()> {
        wait_until(&format!("edge {edge_index} serves"), || {
            self.get(edge_index, "/")
                .is_ok_and(|response| response.status < 500)
        })
    }
}
