//! One origin or edge process of a local cluster.

use std::fs;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::Command;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use serde::Deserialize;

use super::{Metrics, Process, ProcessGroup, Signal, TIMEOUT, fetch_plain_http, wait_until};

/// A node's entry in cluster.json.
#[derive(Deserialize)]
pub struct NodeDescription {
    pub name: String,
    pub config: PathBuf,
    pub data_directory: PathBuf,
    pub metrics_address: SocketAddr,
    /// `None` for an origin.
    pub region: Option<String>,
    pub(super) https_address: Option<SocketAddr>,
    pid: u32,
}

/// All methods take `&self`, so one thread can inject faults while others use the cluster.
pub struct Node {
    description: NodeDescription,
    subcommand: &'static str,
    binary: PathBuf,
    group: Arc<ProcessGroup>,
    process: Mutex<Arc<Process>>,
}

impl std::ops::Deref for Node {
    type Target = NodeDescription;

    fn deref(&self) -> &NodeDescription {
        &self.description
    }
}

impl Node {
    pub(super) fn open(
        description: NodeDescription,
        subcommand: &'static str,
        binary: PathBuf,
        group: Arc<ProcessGroup>,
    ) -> Result<Self> {
        let process = Mutex::new(Arc::new(Process::open(description.pid)?));
        Ok(Self {
            description,
            subcommand,
            binary,
            group,
            process,
        })
    }

    /// The process that was started last.
    pub fn get_process(&self) -> Arc<Process> {
        self.process.lock().clone()
    }

    /// Sends SIGKILL and waits for the exit.
    pub fn kill(&self) -> Result<()> {
        self.get_process().send_signal(Signal::KILL);
        self.get_process().wait_for_exit(TIMEOUT)
    }

    /// Sends SIGTERM and waits for the exit.
    pub fn terminate(&self) -> Result<()> {
        self.get_process().send_signal(Signal::TERM);
        self.get_process().wait_for_exit(TIMEOUT)
    }

    pub fn pause(&self) {
        self.get_process().send_signal(Signal::STOP);
    }

    /// Unlike `pause`, returns only once no thread of the node runs.
    pub fn pause_and_wait(&self) -> Result<()> {
        self.pause();
        self.get_process().wait_until_stopped()
    }

    pub fn resume(&self) {
        self.get_process().send_signal(Signal::CONT);
    }

    /// Starts a node that has exited, without waiting until it is ready.
    pub fn start(&self) -> Result<()> {
        self.start_command(
            Command::new(&self.binary)
                .args([self.subcommand, "--config"])
                .arg(&self.config),
        )
    }

    /// Like `start`, with another program or environment.
    pub fn start_command(&self, command: &mut Command) -> Result<()> {
        let is_running = self.get_process().is_running();
        ensure!(!is_running, "{} is already running", self.name);
        self.replace_process(command).map(drop)
    }

    /// Starts `command` as this node's process, and returns the previous one, which may be running.
    pub fn replace_process(&self, command: &mut Command) -> Result<Arc<Process>> {
        let process = (self.group).spawn(command, &format!("{}-restarted", self.name))?;
        Ok(std::mem::replace(&mut self.process.lock(), process.into()))
    }

    /// Kills the node if it is running, starts it and waits until it is ready.
    pub fn restart(&self) -> Result<()> {
        self.kill()?;
        self.start()?;
        self.wait_until_ready()
    }

    pub fn is_ready(&self) -> bool {
        matches!(
            fetch_plain_http(self.metrics_address, "/ready"),
            Ok((200, _))
        )
    }

    pub fn wait_until_ready(&self) -> Result<()> {
        let process = self.get_process();
        wait_until(&format!("{} is ready", self.name), || {
            !process.is_running() || self.is_ready()
        })?;
        ensure!(
            process.is_running(),
            "{} exited before it was ready",
            self.name
        );
        Ok(())
    }

    pub fn read_config(&self) -> Result<toml::Table> {
        Ok(fs::read_to_string(&self.config)?.parse()?)
    }

    /// Sets the dotted `key` in the configuration file, for the next start or reload.
    pub fn set_config(&self, key: &str, value: impl Into<toml::Value>) -> Result<()> {
        let mut config = toml::Value::Table(self.read_config()?);
        let mut entry = &mut config;
        for part in key.split('.') {
            let table = entry
                .as_table_mut()
                .with_context(|| format!("the parent of {part} in {key} is not a table"))?;
            entry = table.entry(part).or_insert(toml::Table::new().into());
        }
        *entry = value.into();
        Ok(fs::write(&self.config, toml::to_string(&config)?)?)
    }

    pub fn read_metrics(&self) -> Result<Metrics> {
        Metrics::fetch([self.metrics_address])
    }
}
