//! A local cluster in which each node has its own disk, clock and network paths.

mod bucket;
mod disk;
mod membership;

use std::fs;
use std::net::SocketAddr;
use std::os::unix::fs::FileExt;
use std::os::unix::net::UnixDatagram;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use bucket::BucketServer;
use disk::{DISK_SIZE, copy_directory};
pub use disk::{
    DiskFault, clear_directory, corrupt_files, corrupt_pages, create_unreferenced_blobs, fill_disk,
    free_disk,
};
use parking_lot::Mutex;
use splitkey_harness::dev_cluster::DevCluster;
use splitkey_harness::{
    ClusterOptions, Direction, FAKETIME_LIBRARY, Node, Process, ProcessGroup, Proxy, RunCommand,
    create_faketime_command, remove_faketime_files, wait_until,
};

use crate::injector::InjectorOptions;
use crate::workload::Site;

/// Low enough that refilling emptied edges approaches it.
const UPLINK_MEGABITS_PER_SECOND: u64 = 200;
/// Origins per region.
pub const REGION_SIZE: usize = 2;
pub const MAX_VOTER_COUNT: usize = 5;
/// Enough to replace a majority of the voters.
const MAX_LEARNER_COUNT: usize = 3;
const AUDIT_INTERVAL_KEY: &str = "publishing.audit_interval";

/// Garbage collection, scrubbing, eviction and voter replacement all happen within a short run.
const ORIGIN_SETTINGS: [&str; 5] = [
    "workers=2",
    "drain_timeout=2s",
    "tagging.memory_cache_size=64MiB",
    "publishing.minimum_retention=30s",
    "consensus.voter_replacement_timeout=2s",
];
const EDGE_SETTINGS: [&str; 5] = [
    "relay.workers=2",
    "drain_timeout=2s",
    "cache.memory_size=32MiB",
    "cache.disk_size=256MiB",
    // Announced addresses would bypass the proxies.
    "control.discover_origins=false",
];

/// Carries the connections that one node opens to another.
struct NetworkPath {
    /// `None` stands for all edges, which share the address that an edge advertises.
    client_index: Option<usize>,
    server_index: usize,
    proxy: Proxy,
}

/// The nodes that start with the previous binary, if there is one.
#[derive(Clone, Copy, PartialEq)]
pub enum PreviousReleaseScope {
    AllNodes,
    /// origin-0 and edge-0.
    FirstNodes,
    NoNode,
}

/// Node indexes count the origins first, and then the edges. The last edge is the one to revoke.
pub struct Machines {
    pub cluster: DevCluster,
    /// The later origins are spares: stopped, and members only while the cluster has grown.
    pub origin_count: usize,
    pub has_regions: bool,
    pub bucket: Option<BucketServer>,
    /// Each origin's `origins` key with the spares.
    origin_lists: Vec<Vec<toml::Value>>,
    paths: Vec<NetworkPath>,
    previous_binary: Option<PathBuf>,
    previous_release_scope: Mutex<PreviousReleaseScope>,
}

impl Machines {
    pub fn start(
        shape: &InjectorOptions,
        has_short_reserve: bool,
        binary: &Path,
        log_directory: &Path,
    ) -> Result<Self> {
        let (origin_count, edge_count, has_regions) =
            (shape.origins, shape.edges + 1, shape.regions);
        let previous_binary = shape.previous_binary.as_deref();
        // The dynamic loader ignores a missing library.
        let year = create_faketime_command(Path::new("date"))
            .env("FAKETIME", "2001-06-01 00:00:00")
            .arg("+%Y")
            .run_checked()?;
        ensure!(
            year == "2001\n",
            "libfaketime has no effect: install the faketime package"
        );
        // A small cluster grows by adding voters, and a larger one replaces them with learners.
        let spare_count = match origin_count {
            ..MAX_VOTER_COUNT => MAX_VOTER_COUNT - origin_count,
            _ => (MAX_VOTER_COUNT + MAX_LEARNER_COUNT).saturating_sub(origin_count),
        };
        let mut options = ClusterOptions {
            origin_set: ORIGIN_SETTINGS.map(Into::into).into(),
            edge_set: EDGE_SETTINGS.map(Into::into).into(),
            ..ClusterOptions::new(origin_count + spare_count, edge_count)
                .with_regions(edge_count.min(2))
        }
        .with_origin_setting(&format!("concentrate_load={}", shape.concentrate_load))
        .with_origin_setting(&format!(
            "admission.uplink_megabits_per_second={UPLINK_MEGABITS_PER_SECOND}"
        ));
        if shape.small_catalog_cache {
            options = options.with_origin_setting("consensus.catalog_cache_size=64KiB");
        }
        if has_short_reserve {
            options = options.with_origin_setting("tagging.outage_reserve=5s");
        }
        options.origin_set.extend_from_slice(&shape.origin_set);
        options.edge_set.extend_from_slice(&shape.edge_set);
        let group = ProcessGroup::create(&std::env::temp_dir())?;
        let bucket = (shape.bucket.then(|| BucketServer::start(&group))).transpose()?;
        (options.origin_set).extend(bucket.iter().flat_map(BucketServer::list_origin_settings));
        let empty_tree = tempfile::tempdir_in(&group.directory)?;
        let first_binary = previous_binary.unwrap_or(binary);
        let mut machines = Self {
            cluster: DevCluster::start(first_binary, &options, empty_tree.path(), group)?,
            origin_count,
            has_regions,
            bucket,
            origin_lists: Vec::new(),
            paths: Vec::new(),
            previous_binary: previous_binary.map(Into::into),
            previous_release_scope: PreviousReleaseScope::AllNodes.into(),
        };
        machines.build_fault_library()?;
        machines.list_nodes().try_for_each(Node::kill)?;
        for index in 0..machines.list_nodes().count() {
            let paths = machines.insert_proxies(index)?;
            machines.paths.extend(paths);
            let node = machines.get_node(index);
            let log_path = std::path::absolute(log_directory.join(format!("{}.log", node.name)))?;
            fs::write(&log_path, "")?;
            std::os::unix::fs::symlink(log_path, machines.get_file_path(node, "restarted.log"))?;
            machines.save_disk(node)?;
            Command::new("mount")
                .args(["-t", "tmpfs", "-o", &format!("size={DISK_SIZE}"), "disk"])
                .arg(&node.data_directory)
                .run_checked()?;
            machines.restore_disk(node)?;
            machines.set_clock_offset(node, 0)?;
            fs::write(
                machines.get_file_path(node, "stopped-clock"),
                0_i64.to_ne_bytes(),
            )?;
            fs::write(machines.get_file_path(node, "disk-faults"), [0; 24])?;
        }
        for (index, node) in machines.cluster.origins.iter().enumerate() {
            let origins = node.read_config()?["origins"].clone();
            machines.origin_lists.push(origins.try_into()?);
            if has_regions && index < origin_count {
                node.set_config("region", format!("region-{}", index / REGION_SIZE))?;
            }
        }
        machines
            .list_nodes()
            .try_for_each(|node| machines.start_node(node))?;
        machines.list_nodes().try_for_each(Node::wait_until_ready)?;
        machines.remove_spare_origins()?;
        machines.cluster.binary = binary.into();
        if binary != first_binary {
            machines.set_previous_release_scope(PreviousReleaseScope::FirstNodes);
        }
        Ok(machines)
    }

    fn get_fault_library_path(&self) -> PathBuf {
        self.cluster.group.directory.join("faults.so")
    }

    fn build_fault_library(&self) -> Result<()> {
        let mut command = Command::new("cc");
        for (name, source) in [
            ("stopped_clock.c", include_str!("stopped_clock.c")),
            ("faulty_disk.c", include_str!("faulty_disk.c")),
        ] {
            let path = self.cluster.group.directory.join(name);
            fs::write(&path, source)?;
            command.arg(path);
        }
        command
            .args(["-O2", "-shared", "-fPIC", "-o"])
            .arg(self.get_fault_library_path())
            .run_checked()
            .map(drop)
    }

    fn insert_proxies(&self, index: usize) -> Result<Vec<NetworkPath>> {
        let node = self.get_node(index);
        let mut config = node.read_config()?;
        let mut paths = Vec::new();
        let mut insert_proxy = |address: &mut toml::Value, client_index, server_index| {
            let proxy = Proxy::start(
                address
                    .as_str()
                    .context("an address is not a string")?
                    .parse::<SocketAddr>()?,
            )?;
            *address = proxy.address.to_string().into();
            paths.push(NetworkPath {
                client_index,
                server_index,
                proxy,
            });
            anyhow::Ok(())
        };
        for origin_index in
            (0..self.cluster.origins.len()).filter(|origin_index| *origin_index != index)
        {
            insert_proxy(
                &mut config["origins"][origin_index]["address"],
                Some(index),
                origin_index,
            )?;
        }
        if let Some(address) = config.get_mut("advertised_link_address") {
            insert_proxy(address, None, index)?;
        }
        fs::write(&node.config, config.to_string())?;
        Ok(paths)
    }

    pub fn describe_site(&self) -> Site {
        let mut target = self.cluster.get_target();
        Site {
            revocable_edge: target.addresses.pop(),
            target,
            admin_config: self.cluster.admin_config.clone(),
            origin_metrics: self.cluster.origins[..self.origin_count]
                .iter()
                .map(|origin| origin.metrics_address)
                .collect(),
            uplink_megabits_per_second: UPLINK_MEGABITS_PER_SECOND,
            prefix: None,
        }
    }

    pub fn list_nodes(&self) -> impl Iterator<Item = &Node> {
        self.cluster.origins.iter().chain(&self.cluster.edges)
    }

    pub fn get_node(&self, index: usize) -> &Node {
        self.list_nodes()
            .nth(index)
            .expect("node index out of range")
    }

    fn get_file_path(&self, node: &Node, suffix: &str) -> PathBuf {
        self.cluster
            .group
            .directory
            .join(format!("{}-{suffix}", node.name))
    }

    pub fn start_node(&self, node: &Node) -> Result<()> {
        if node.name.starts_with("origin") {
            node.set_config(AUDIT_INTERVAL_KEY, "2s")?;
        }
        self.start_process(node)
    }

    pub fn start_origin_without_audits(&self, node: &Node) -> Result<()> {
        disable_audits(node)?;
        self.start_process(node)
    }

    /// Starts a process that cuts no response when it is replaced, and waits until it is ready.
    pub fn start_node_with_long_drain(&self, node: &Node) -> Result<()> {
        let drain_timeout = node.read_config()?["drain_timeout"].clone();
        node.set_config("drain_timeout", "1h")?;
        self.start_node(node)?;
        node.wait_until_ready()?;
        node.set_config("drain_timeout", drain_timeout)
    }

    fn start_process(&self, node: &Node) -> Result<()> {
        remove_faketime_files(node.get_process().pid);
        node.start_command(&mut self.create_node_command(node)?)
    }

    /// Starts a process with `--take-over`, and returns its predecessor.
    pub fn start_successor(&self, node: &Node) -> Result<Arc<Process>> {
        node.replace_process(self.create_node_command(node)?.arg("--take-over"))
    }

    /// Like [`Self::start_successor`], but returns once the predecessor has named the successor as
    /// the main process. It can then no longer refuse, and an origin keeps its vote for 2 s more.
    pub fn start_handover(&self, node: &Node) -> Result<Arc<Process>> {
        let path = self.get_file_path(node, "notify");
        let socket = UnixDatagram::bind(&path)?;
        socket.set_nonblocking(true)?;
        let predecessor = self.start_successor(node)?;
        let mut message = [0; 64];
        wait_until(&format!("{} has begun its handover", node.name), || {
            socket.recv(&mut message).is_ok() && message.starts_with(b"MAINPID=")
        })?;
        fs::remove_file(path)?;
        Ok(predecessor)
    }

    /// Counts the occurrences of `text` in the logs of all but the node's first process.
    pub fn count_log_matches(&self, node: &Node, text: &str) -> usize {
        (self.read_log(node)).map_or(0, |log| log.matches(text).count())
    }

    /// Waits for the report with which `splitkey restart` would exit with 0.
    pub fn wait_for_takeover(&self, node: &Node) -> Result<()> {
        let successor = node.get_process();
        let prefix = format!("process {} (version ", successor.pid);
        let is_report = |line: &str| line.contains(&prefix) && line.contains("has taken over");
        wait_until(&format!("{} has a new process", node.name), || {
            !successor.is_running()
                || (self.read_log(node)).is_ok_and(|log| log.lines().any(is_report))
        })?;
        ensure!(
            successor.is_running(),
            "the successor of {} exited",
            node.name
        );
        Ok(())
    }

    fn read_log(&self, node: &Node) -> Result<String> {
        Ok(fs::read_to_string(
            self.get_file_path(node, "restarted.log"),
        )?)
    }

    pub fn set_previous_release_scope(&self, scope: PreviousReleaseScope) {
        *self.previous_release_scope.lock() = scope;
    }

    /// Returns whether an upgrade is in progress.
    pub fn is_mixed(&self) -> bool {
        *self.previous_release_scope.lock() == PreviousReleaseScope::FirstNodes
    }

    fn create_node_command(&self, node: &Node) -> Result<Command> {
        let previous_binary =
            (self.previous_binary.as_ref()).filter(|_| match *self.previous_release_scope.lock() {
                PreviousReleaseScope::AllNodes => true,
                PreviousReleaseScope::FirstNodes => node.name.ends_with("-0"),
                PreviousReleaseScope::NoNode => false,
            });
        let subcommand = if node.name.starts_with("edge") {
            "edge"
        } else {
            "origin"
        };
        if subcommand == "origin" {
            // Between the sizes of the image and of the long file.
            node.set_config("tagging.min_takeover_size", "32MiB")?;
        }
        let libraries = format!(
            "{} {FAKETIME_LIBRARY}",
            self.get_fault_library_path().display()
        );
        let mut command = create_faketime_command(previous_binary.unwrap_or(&self.cluster.binary));
        command
            .args([subcommand, "--config"])
            .arg(&node.config)
            .env("LD_PRELOAD", libraries)
            .env("NOTIFY_SOCKET", self.get_file_path(node, "notify"))
            .env(
                "STOPPED_CLOCK_FILE",
                self.get_file_path(node, "stopped-clock"),
            )
            .env("DISK_FAULTS_FILE", self.get_file_path(node, "disk-faults"))
            .env("FAKETIME_TIMESTAMP_FILE", self.get_file_path(node, "clock"))
            .env("FAKETIME_CACHE_DURATION", "1");
        Ok(command)
    }

    /// Sets back the monotonic clock of a node that has been paused for at least `duration`.
    pub fn hide_pause(&self, node: &Node, duration: Duration) -> Result<()> {
        let path = self.get_file_path(node, "stopped-clock");
        let file = fs::File::options().read(true).write(true).open(path)?;
        let mut bytes = [0; 8];
        file.read_exact_at(&mut bytes, 0)?;
        let offset = i64::from_ne_bytes(bytes) + duration.as_nanos() as i64;
        Ok(file.write_all_at(&offset.to_ne_bytes(), 0)?)
    }

    /// Fails if the node has exited, unless a fault kept it from starting: `fsync` failed, or its clock
    /// was past the expiry of a credential that is still valid. Then it is started again, as the systemd unit would do.
    pub fn ensure_running(&self, node: &Node) -> Result<()> {
        if node.get_process().is_running() {
            return Ok(());
        }
        let log = self.read_log(node)?;
        let last_line = log.lines().next_back().unwrap_or_default();
        let expiry_time = (last_line.strip_prefix("splitkey: ")).and_then(|message| {
            let (time, _) = message.split_once(".pem expired at ")?.1.split_once(';')?;
            humantime::parse_rfc3339(time).ok()
        });
        // On an empty disk, the error also names the directory whose format marker was not synced.
        let blobs_prefix = format!("{}: ", node.data_directory.join("blobs").display());
        let message = last_line.replace(&blobs_prefix, "");
        ensure!(
            expiry_time.is_some_and(|time| time > SystemTime::now())
                || message.ends_with("key `data_directory`: Input/output error (os error 5)"),
            "{} exited by itself: {last_line}",
            node.name
        );
        self.start_node(node)
    }

    /// A panic may end only one task, or a process that a fault restarts before its exit is noticed.
    pub fn check_logs_for_panics(&self) -> Result<()> {
        for node in self.list_nodes() {
            let log = self.read_log(node)?;
            if let Some(line) = log.lines().find(|line| line.contains("panicked at")) {
                anyhow::bail!("{}: {line}", node.name);
            }
        }
        Ok(())
    }

    /// Steps the wall clock of a running node, within a second.
    pub fn set_clock_offset(&self, node: &Node, seconds: i64) -> Result<()> {
        let temporary_path = self.get_file_path(node, "clock.new");
        fs::write(&temporary_path, format!("{seconds:+}\n"))?;
        Ok(fs::rename(
            temporary_path,
            self.get_file_path(node, "clock"),
        )?)
    }

    /// Blocks exactly the traffic for which `is_blocked(sender index, receiver index)` is true.
    pub fn set_partition(&self, mut is_blocked: impl FnMut(Option<usize>, Option<usize>) -> bool) {
        for path in &self.paths {
            path.proxy.set_blocked(
                Direction::ToServer,
                is_blocked(path.client_index, Some(path.server_index)),
            );
            path.proxy.set_blocked(
                Direction::ToClient,
                is_blocked(Some(path.server_index), path.client_index),
            );
        }
    }

    /// Returns the proxy of the connections that one origin opens to another.
    pub fn get_proxy(&self, client_index: usize, server_index: usize) -> &Proxy {
        let is_match = |path: &&NetworkPath| {
            (path.client_index, path.server_index) == (Some(client_index), server_index)
        };
        &self
            .paths
            .iter()
            .find(is_match)
            .expect("the indexes are of two origins")
            .proxy
    }

    /// The proxies between a node and other nodes.
    pub fn list_proxies(&self, index: usize) -> impl Iterator<Item = &Proxy> {
        let paths = self
            .paths
            .iter()
            .filter(move |path| path.server_index == index || path.client_index == Some(index));
        paths.map(|path| &path.proxy)
    }

    /// Copies the disk of a stopped node, for [`Self::restore_disk`].
    pub fn save_disk(&self, node: &Node) -> Result<()> {
        copy_directory(&node.data_directory, &self.get_file_path(node, "backup"))
    }

    /// Copies the catalog of an origin that is not writing it, for [`Self::restore_catalog`].
    pub fn save_catalog(&self, node: &Node) -> Result<()> {
        copy_directory(
            &node.data_directory.join("catalog"),
            &self.get_file_path(node, "catalog"),
        )
    }

    pub fn restore_catalog(&self, node: &Node) -> Result<()> {
        copy_directory(
            &self.get_file_path(node, "catalog"),
            &node.data_directory.join("catalog"),
        )
    }

    pub fn restore_disk(&self, node: &Node) -> Result<()> {
        copy_directory(&self.get_file_path(node, "backup"), &node.data_directory)
    }
}

/// Applies to the origin's next process. Frequent audits would hide a defect that lasts until the next one.
pub fn disable_audits(node: &Node) -> Result<()> {
    node.set_config(AUDIT_INTERVAL_KEY, "10m")
}

impl Drop for Machines {
    fn drop(&mut self) {
        for node in self.list_nodes() {
            let _ = node.kill();
            remove_faketime_files(node.get_process().pid);
            let _ = Command::new("umount")
                .arg("--lazy")
                .arg(&node.data_directory)
                .output();
        }
    }
}
