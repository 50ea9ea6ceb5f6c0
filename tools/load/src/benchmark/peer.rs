//! Another file server than nginx, which a script in `scripts/peers` configures and runs.

use std::fs;
use std::net::TcpStream;
use std::path::Path;
use std::process::Command;
use std::sync::Arc;

use anyhow::{Result, ensure};
use splitkey_harness::{
    Target,
    dev_cluster::{Process, ProcessGroup, wait_until},
};

use super::nginx::create_target;

pub struct PeerServer {
    pub target: Target,
    pub group: ProcessGroup,
    process: Process,
}

fn list_process_tree(pid: u32) -> Vec<u32> {
    let children = fs::read_to_string(format!("/proc/{pid}/task/{pid}/children"));
    let children = children.unwrap_or_default();
    let children = children.split_whitespace().flat_map(str::parse);
    Vec::from_iter(children.flat_map(list_process_tree).chain([pid]))
}

impl PeerServer {
    /// Runs `script` in a directory that has `site.pem` and `site.key`, with TREE, PORT and WORKERS set.
    pub fn start(
        script: &Path,
        tree: &Path,
        worker_count: usize,
        group: ProcessGroup,
    ) -> Result<Self> {
        let target = create_target(&group)?;
        let mut command = Command::new(fs::canonicalize(script)?);
        command.current_dir(&group.directory).env("TREE", tree);
        command.env("PORT", target.addresses[0].port().to_string());
        command.env("WORKERS", worker_count.to_string());
        let process = group.spawn(&mut command, "peer")?;
        wait_until("the peer accepts connections", || {
            TcpStream::connect(target.addresses[0]).is_ok() || !process.is_running()
        })?;
        let logs = group.read_logs(20);
        ensure!(process.is_running(), "{script:?} exited\n{logs}");
        // A server may listen before it starts its workers.
        std::thread::sleep(std::time::Duration::from_secs(1));
        Ok(Self {
            target,
            group,
            process,
        })
    }

    pub fn list_processes(&self) -> Result<Vec<Arc<Process>>> {
        let pids = list_process_tree(self.process.pid).into_iter();
        pids.map(|pid| Process::open(pid).map(Arc::new)).collect()
    }
}
