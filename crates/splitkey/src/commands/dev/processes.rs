//! The node processes of `splitkey dev`.

use std::{fs, process::Stdio, sync::Arc, time::Duration};

use anyhow::{Context, anyhow, ensure};
use rustix::process::{Signal, set_parent_process_death_signal};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    process::Command,
    sync::SetOnce,
};
use tokio_util::{sync::CancellationToken, task::TaskTracker};

use super::layout::Node;

/// Gives a node the process ID of the `dev` that started it.
const PARENT_VARIABLE: &str = "SPLITKEY_DEV_PID";

/// In a node of `dev`, has the kernel end the node when `dev`'s main thread dies, as by SIGKILL.
pub fn exit_with_parent() -> anyhow::Result<()> {
    if let Ok(expected_parent) = std::env::var(PARENT_VARIABLE) {
        set_parent_process_death_signal(Some(Signal::KILL))?;
        let parent = std::os::unix::process::parent_id().to_string();
        ensure!(parent == expected_parent, "`splitkey dev` has exited");
    }
    Ok(())
}

pub fn is_supervised_by_dev() -> bool {
    std::env::var_os(PARENT_VARIABLE).is_some()
}

#[derive(Default)]
pub struct Processes {
    supervisors: TaskTracker,
    stop_signal: CancellationToken,
    first_exit: Arc<SetOnce<String>>,
}

impl Processes {
    /// Runs `splitkey SUBCOMMAND` for `node` and sets `node.pid`. A node that exits is not restarted.
    pub fn spawn_node(
        &self,
        subcommand: &str,
        node: &mut Node,
        environment: &[(&str, &str)],
    ) -> anyhow::Result<()> {
        let log = fs::File::options()
            .create(true)
            .append(true)
            .open(&node.log)?;
        let mut child = Command::new(std::env::current_exe()?)
            .args([subcommand, "--config"])
            .arg(&node.config)
            .envs(environment.iter().copied())
            .env(PARENT_VARIABLE, std::process::id().to_string())
            .stdin(Stdio::null())
            .stdout(Stdio::null())
            .stderr(log)
            .spawn()
            .with_context(|| format!("cannot start {}", node.name))?;
        node.pid = child.id();
        let (name, log_file) = (node.name.clone(), node.log.clone());
        let (stop_signal, first_exit) = (self.stop_signal.clone(), self.first_exit.clone());
        self.supervisors.spawn(async move {
            let Some(Ok(status)) = stop_signal.run_until_cancelled(child.wait()).await else {
                // SIGKILL also ends a paused node, and nodes lose no confirmed data to it.
                return drop(child.kill().await);
            };
            if !status.success() {
                tracing::warn!(log = %log_file.display(), "{name} ended with {status}");
            }
            let log = fs::read_to_string(log_file).unwrap_or_default();
            let last_line = log.lines().next_back().unwrap_or_default();
            let _ = first_exit.set(format!("{name} ended with {status}: {last_line}"));
        });
        Ok(())
    }

    pub async fn wait_for_first_exit(&self) -> anyhow::Error {
        anyhow!("{}", self.first_exit.wait().await)
    }

    pub async fn stop_all(&self) {
        self.stop_signal.cancel();
        self.supervisors.close();
        self.supervisors.wait().await;
    }
}

pub async fn wait_until_ready(node: &Node) {
    let fetch_readiness = async || {
        let mut stream = TcpStream::connect(node.metrics_address).await?;
        stream.write_all(b"GET /ready HTTP/1.0\r\n\r\n").await?;
        let mut response = Vec::new();
        stream.read_to_end(&mut response).await?;
        std::io::Result::Ok(response.starts_with(b"HTTP/1.0 200"))
    };
    while !fetch_readiness().await.unwrap_or(false) {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}
