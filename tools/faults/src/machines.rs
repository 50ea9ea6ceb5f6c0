//! A local cluster in which each node has its own disk, clock and network paths.

use std::fs;
use std::net::SocketAddr;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use rand::prelude::*;
use splitkey_harness::dev_cluster::DevCluster;
use splitkey_harness::{
    ClusterOptions, Direction, Node, ProcessGroup, Proxy, RunCommand, create_faketime_command,
    find_binary, remove_faketime_files,
};

use crate::workload::Site;

/// Low enough that refilling emptied edges approaches it.
const UPLINK_MEGABITS_PER_SECOND: u64 = 200;
const DISK_SIZE: &str = "4G";

/// Garbage collection, scrubbing, eviction and voter replacement all happen within a short run.
const ORIGIN_SETTINGS: [&str; 6] = [
    "workers=2",
    "drain_timeout=2s",
    "tagging.memory_cache_size=64MiB",
    "publishing.minimum_retention=30s",
    "publishing.audit_interval=2s",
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

/// Node indexes count the origins first, and then the edges. The last edge is the one to revoke.
pub struct Machines {
    pub cluster: DevCluster,
    paths: Vec<NetworkPath>,
    previous_binary: Option<PathBuf>,
}

impl Machines {
    pub fn start(
        origin_count: usize,
        edge_count: usize,
        previous_binary: Option<&Path>,
        log_directory: &Path,
    ) -> Result<Self> {
        // The dynamic loader ignores a missing library.
        let year = create_faketime_command(Path::new("date"))
            .env("FAKETIME", "2001-06-01 00:00:00")
            .arg("+%Y")
            .run_checked()?;
        ensure!(
            year == "2001\n",
            "libfaketime has no effect: install the faketime package"
        );
        let options = ClusterOptions {
            origin_set: ORIGIN_SETTINGS.map(Into::into).into(),
            edge_set: EDGE_SETTINGS.map(Into::into).into(),
            ..ClusterOptions::new(origin_count, edge_count).with_regions(edge_count.min(2))
        }
        .with_origin_setting(&format!(
            "admission.uplink_megabits_per_second={UPLINK_MEGABITS_PER_SECOND}"
        ));
        let group = ProcessGroup::create(&std::env::temp_dir())?;
        let empty_tree = tempfile::tempdir_in(&group.directory)?;
        let binary = find_binary("splitkey")?;
        let first_binary = previous_binary.unwrap_or(&binary);
        let mut machines = Self {
            cluster: DevCluster::start(first_binary, &options, empty_tree.path(), group)?,
            paths: Vec::new(),
            previous_binary: previous_binary.map(Into::into),
        };
        machines.list_nodes().try_for_each(Node::kill)?;
        for index in 0..origin_count + edge_count {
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
        }
        machines
            .list_nodes()
            .try_for_each(|node| machines.start_node(node))?;
        machines.list_nodes().try_for_each(Node::wait_until_ready)?;
        machines.cluster.binary = binary;
        Ok(machines)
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
            origin_metrics: self
                .cluster
                .origins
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

    /// Repeats `splitkey ARGUMENTS` until it succeeds, or fails with `accepted_error`.
    pub fn run_admin_command(
        &self,
        arguments: &[&str],
        accepted_error: Option<&str>,
    ) -> Result<()> {
        let mut command = Command::new(&self.cluster.binary);
        command
            .args(arguments)
            .arg("--config")
            .arg(&self.cluster.admin_config);
        splitkey_harness::wait_until(&format!("{arguments:?} succeeds"), || {
            let Err(error) = command.run_checked() else {
                return true;
            };
            eprintln!("{error}");
            accepted_error.is_some_and(|text| error.to_string().contains(text))
        })
    }

    /// With a previous binary, the first origin and the first edge are never upgraded.
    pub fn start_node(&self, node: &Node) -> Result<()> {
        let previous_binary = self
            .previous_binary
            .as_ref()
            .filter(|_| node.name.ends_with("-0"));
        remove_faketime_files(node.get_process().pid);
        node.start_command(
            create_faketime_command(previous_binary.unwrap_or(&self.cluster.binary))
                .args([
                    if node.region.is_some() {
                        "edge"
                    } else {
                        "origin"
                    },
                    "--config",
                ])
                .arg(&node.config)
                .env("FAKETIME_TIMESTAMP_FILE", self.get_file_path(node, "clock"))
                .env("FAKETIME_CACHE_DURATION", "1"),
        )
    }

    /// Fails if the node has exited, unless it refused to start because its clock was past the
    /// expiry of its credential. Then it is started again, as the systemd unit would do.
    pub fn ensure_running(&self, node: &Node) -> Result<()> {
        if node.get_process().is_running() {
            return Ok(());
        }
        let log = fs::read_to_string(self.get_file_path(node, "restarted.log"))?;
        let last_line = log.lines().next_back().unwrap_or_default();
        ensure!(
            last_line.starts_with("splitkey: ") && last_line.contains(".pem expired at "),
            "{} exited by itself: {last_line}",
            node.name
        );
        self.start_node(node)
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

    pub fn restore_disk(&self, node: &Node) -> Result<()> {
        copy_directory(&self.get_file_path(node, "backup"), &node.data_directory)
    }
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

fn copy_directory(source: &Path, destination: &Path) -> Result<()> {
    fs::create_dir_all(destination)?;
    clear_directory(destination)?;
    Command::new("cp")
        .arg("-aT")
        .args([source, destination])
        .run_checked()
        .map(drop)
}

pub fn clear_directory(directory: &Path) -> Result<()> {
    Command::new("find")
        .arg(directory)
        .args(["-mindepth", "1", "-delete"])
        .run_checked()
        .map(drop)
}

/// Shrinks the node's file system to what it holds, so that writes fail with ENOSPC.
pub fn fill_disk(node: &Node) -> Result<()> {
    // The remount fails if the node has allocated more since `df` ran.
    splitkey_harness::wait_until("the disk is shrunk", || {
        let output = Command::new("df")
            .args(["--output=used", "-B1"])
            .arg(&node.data_directory)
            .run_checked();
        output
            .and_then(|output| {
                resize_disk(
                    node,
                    output
                        .split_whitespace()
                        .nth(1)
                        .filter(|size| *size != "0")
                        .unwrap_or("1"),
                )
            })
            .is_ok()
    })
}

pub fn free_disk(node: &Node) -> Result<()> {
    resize_disk(node, DISK_SIZE)
}

fn resize_disk(node: &Node, size: &str) -> Result<()> {
    let options = format!("remount,size={size}");
    Command::new("mount")
        .args(["--options-mode=ignore", "-o", &options])
        .arg(&node.data_directory)
        .run_checked()
        .map(drop)
}

/// Flips a bit of, truncates, zeroes or deletes each nonempty file of the node that `is_selected` accepts.
pub fn corrupt_files(
    node: &Node,
    random: &mut StdRng,
    is_selected: impl Fn(&Path) -> bool,
) -> Result<()> {
    let entries = walkdir::WalkDir::new(&node.data_directory)
        .sort_by_file_name()
        .into_iter()
        .flatten();
    for entry in entries.filter(|entry| entry.file_type().is_file() && is_selected(entry.path())) {
        match corrupt_file(entry.path(), random) {
            // A running node may have deleted it.
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => {}
            result => {
                result.with_context(|| format!("cannot corrupt {}", entry.path().display()))?
            }
        }
    }
    Ok(())
}

fn corrupt_file(path: &Path, random: &mut StdRng) -> std::io::Result<()> {
    let bytes = fs::read(path)?;
    if bytes.is_empty() {
        return Ok(());
    }
    let file = fs::File::options().write(true).open(path)?;
    let offset = random.random_range(..bytes.len());
    match random.random_range(0..4) {
        0 => file.write_all_at(
            &[bytes[offset] ^ 1 << random.random_range(0..8)],
            offset as u64,
        ),
        1 => file.set_len(offset as u64),
        2 => file.write_all_at(&vec![0; (bytes.len() - offset).min(4096)], offset as u64),
        _ => fs::remove_file(path),
    }
}
