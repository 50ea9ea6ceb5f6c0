//! Child processes that cannot outlive their owner, and their resource usage.

use std::fs::{self, File};
use std::os::fd::OwnedFd;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::process::{Pid, PidfdFlags, Signal};

use super::PortRange;

/// Runs once standard input closes, which happens even if the owner is killed.
const WATCHDOG_SCRIPT: &str = r#"trap "" HUP; read _; exec setsid --wait sh -c \
    'kill -KILL -"$0"; rm -rf "$1" 2>/dev/null || { sleep 1; rm -rf "$1"; }' $$ "$0""#;

/// A process group and a temporary directory. When this value is dropped or its owner dies, every
/// process in the group is killed and the directory is deleted.
pub struct ProcessGroup {
    pub directory: PathBuf,
    watchdog: Child,
    children: Mutex<Vec<Child>>,
    ports: Mutex<Vec<PortRange>>,
}

impl ProcessGroup {
    /// Creates the directory under `parent_directory`.
    pub fn create(parent_directory: &Path) -> Result<Self> {
        let directory = tempfile::TempDir::with_prefix_in("splitkey-", parent_directory)?;
        let watchdog = Command::new("sh")
            .args(["-c", WATCHDOG_SCRIPT])
            .arg(directory.path())
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .process_group(0)
            .spawn()?;
        Ok(Self {
            directory: directory.keep(),
            watchdog,
            children: Mutex::default(),
            ports: Mutex::default(),
        })
    }

    /// Reserves `port_count` consecutive ports for the group's lifetime, and returns the first.
    pub fn reserve_ports(&self, port_count: usize) -> Result<u16> {
        let range = PortRange::reserve(port_count)?;
        let first_port = range.first_port;
        self.ports.lock().push(range);
        Ok(first_port)
    }

    /// Starts `command` in the group, appending its output to `<log_name>.log` in the directory.
    pub fn spawn(&self, command: &mut Command, log_name: &str) -> Result<Process> {
        let log_path = self.directory.join(format!("{log_name}.log"));
        let log = File::options().create(true).append(true).open(log_path)?;
        let child = command
            .stdin(Stdio::null())
            .stdout(log.try_clone()?)
            .stderr(log)
            .process_group(self.watchdog.id() as i32)
            .spawn()
            .with_context(|| format!("cannot start {command:?}"))?;
        let process = Process::open(child.id());
        self.children.lock().push(child);
        process
    }

    /// Returns the last `line_count` lines of every `*.log` file under the directory.
    pub fn read_logs(&self, line_count: usize) -> String {
        let mut output = String::new();
        for entry in walkdir::WalkDir::new(&self.directory)
            .max_depth(3)
            .sort_by_file_name()
            .into_iter()
            .flatten()
        {
            if entry
                .path()
                .extension()
                .is_some_and(|extension| extension == "log")
                && let Ok(log) = fs::read_to_string(entry.path())
            {
                let lines: Vec<_> = log.lines().collect();
                let tail = lines[lines.len().saturating_sub(line_count)..].join("\n");
                output += &format!("==> {} <==\n{tail}\n", entry.path().display());
            }
        }
        output
    }
}

impl Drop for ProcessGroup {
    fn drop(&mut self) {
        // `wait` closes the watchdog's standard input. Its output closes after the deletion.
        let _ = self.watchdog.wait();
        let _ = self.watchdog.stdout.take().map(std::io::read_to_string);
        for child in self.children.get_mut() {
            let _ = child.kill().and_then(|()| child.wait());
        }
    }
}

/// A process, held by descriptor so that a signal never reaches a later holder of its ID.
pub struct Process {
    pub pid: u32,
    descriptor: OwnedFd,
}

impl Process {
    pub fn open(pid: u32) -> Result<Self> {
        let id = Pid::from_raw(pid as i32).context("process ID is 0")?;
        let descriptor = rustix::process::pidfd_open(id, PidfdFlags::empty())
            .with_context(|| format!("cannot open process {pid}"))?;
        Ok(Self { pid, descriptor })
    }

    /// Does nothing if the process has exited.
    pub fn send_signal(&self, signal: Signal) {
        let _ = rustix::process::pidfd_send_signal(&self.descriptor, signal);
    }

    pub fn wait_for_exit(&self, timeout: Duration) -> Result<()> {
        let mut descriptors = [PollFd::new(&self.descriptor, PollFlags::IN)];
        let poll_timeout = timeout.try_into()?;
        let ready_count =
            rustix::io::retry_on_intr(|| poll(&mut descriptors, Some(&poll_timeout)))?;
        ensure!(
            ready_count == 1,
            "process {} did not exit within {timeout:?}",
            self.pid
        );
        Ok(())
    }

    /// Waits until SIGSTOP has taken effect on every thread.
    pub fn wait_until_stopped(&self) -> Result<()> {
        super::wait_until("the process has stopped", || {
            let threads = fs::read_dir(format!("/proc/{}/task", self.pid));
            threads.into_iter().flatten().flatten().all(|thread| {
                fs::read_to_string(thread.path().join("status")).map_or(true, |status| {
                    status.contains("State:\tT") || status.contains("State:\tZ")
                })
            })
        })
    }

    pub fn is_running(&self) -> bool {
        self.wait_for_exit(Duration::ZERO).is_err()
    }

    /// User and system time of all threads.
    pub fn read_cpu_time(&self) -> Result<Duration> {
        let clock = nix::time::clock_getcpuclockid(nix::unistd::Pid::from_raw(self.pid as i32))?;
        Ok(clock.now()?.into())
    }

    /// Resident bytes, without mapped files and socket buffers.
    pub fn read_anonymous_memory(&self) -> Result<u64> {
        let status = fs::read_to_string(format!("/proc/{}/status", self.pid))?;
        let value = status
            .split_whitespace()
            .skip_while(|word| *word != "RssAnon:")
            .nth(1);
        Ok(value
            .with_context(|| format!("process {} has exited", self.pid))?
            .parse::<u64>()?
            * 1024)
    }
}
