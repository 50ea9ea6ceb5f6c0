//! Restart in place: a new process takes over the listeners while the old one finishes its responses.
//!
//! The successor asks for the sockets through the control socket, and reports when it serves. The two
//! keep that connection open, so that each notices the other's exit.

use std::{ffi::OsString, os::fd::OwnedFd, path::Path, process::Stdio, time::Duration};

use anyhow::{Context, bail, ensure};
use rustix::process::geteuid;
use splitkey_link::Listeners;
use tokio::time::timeout;

use super::control::{ControlListener, ControlStream, Reply, Request};

/// From starting a successor until it asks for the sockets.
const START_TIMEOUT: Duration = Duration::from_secs(30);
const TAKE_OVER_FLAG: &str = "--take-over";
const DETACH_FLAG: &str = "--detach";

/// When the old process stops serving new connections.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum HandoverOrder {
    /// Once its successor is ready. If that fails, the old process carries on.
    AfterReady,
    /// Before its successor starts, because only one process may use the node's disk and vote.
    BeforeStart,
    Unsupported,
}

/// This process's command line, without the flags that a restart adds. The program is looked up
/// again, so that a replaced file or symlink takes effect.
fn list_arguments() -> (OsString, Vec<OsString>) {
    let mut arguments = std::env::args_os();
    let program = arguments.next().unwrap_or_default();
    let is_own = |argument: &OsString| argument != TAKE_OVER_FLAG && argument != DETACH_FLAG;
    (program, arguments.filter(is_own).collect())
}

/// Starts the successor and exits. It then becomes a child of the service manager, which could not
/// otherwise notice its exit.
pub fn run_intermediate() -> anyhow::Result<()> {
    let (program, arguments) = list_arguments();
    let mut command = std::process::Command::new(program);
    command.args(arguments).arg(TAKE_OVER_FLAG).spawn()?;
    Ok(())
}

/// Starts a successor, and returns its connection and its name once it asks to take over.
pub async fn start_successor(control: &ControlListener) -> anyhow::Result<(ControlStream, String)> {
    ensure!(
        !crate::commands::dev::is_supervised_by_dev(),
        "`splitkey dev` could not stop a successor; start one yourself with {TAKE_OVER_FLAG}"
    );
    let (program, arguments) = list_arguments();
    let start = async {
        let mut command = tokio::process::Command::new(&program);
        command
            .args(arguments)
            .arg(DETACH_FLAG)
            .stdin(Stdio::null())
            .kill_on_drop(true);
        let status = command
            .status()
            .await
            .with_context(|| format!("cannot run {program:?}"))?;
        ensure!(
            status.success(),
            "{program:?} ended with {status}; the node's log has its output"
        );
        loop {
            match control.receive_request().await {
                (stream, Request::TakeOver { name }) => return Ok((stream, name)),
                (_, Request::ReportFailure { error }) => bail!(error),
                (stream, Request::Reload | Request::Restart) => {
                    stream
                        .send_reply(Err("a restart is in progress".into()))
                        .await;
                }
            }
        }
    };
    (timeout(START_TIMEOUT, start).await)
        .with_context(|| format!("{program:?} did not ask to take over within {START_TIMEOUT:?}"))?
}

/// The control socket, then the listeners.
pub fn duplicate_sockets(
    control: &ControlListener,
    listeners: &Listeners,
) -> anyhow::Result<Vec<OwnedFd>> {
    let mut sockets = listeners.duplicate_sockets()?;
    sockets.insert(0, control.duplicate_socket()?);
    Ok(sockets)
}

/// A successor's connection to the process that it replaces.
pub struct Predecessor {
    stream: ControlStream,
    has_requested: bool,
}

impl Predecessor {
    pub fn connect(config_file: &Path) -> anyhow::Result<Self> {
        let stream = ControlStream::connect(config_file)?;
        let (user, own_user) = (stream.peer.uid, geteuid());
        ensure!(
            user == own_user,
            "the running node has user {}, but this process has {}",
            user.as_raw(),
            own_user.as_raw()
        );
        Ok(Self {
            stream,
            has_requested: false,
        })
    }

    pub async fn take_sockets(
        &mut self,
        name: &str,
    ) -> anyhow::Result<(ControlListener, Listeners)> {
        self.has_requested = true;
        self.stream
            .send(&Request::TakeOver { name: name.into() }, &[])
            .await?;
        let (_, mut sockets) = self.stream.receive_reply().await?;
        ensure!(!sockets.is_empty(), "the running node sent no socket");
        let control = ControlListener::from_descriptor(sockets.remove(0))?;
        Ok((control, Listeners::inherit(sockets)))
    }

    pub async fn report_outcome(&self, outcome: Reply) {
        match outcome {
            Err(error) if !self.has_requested => {
                let _ = self
                    .stream
                    .send(&Request::ReportFailure { error }, &[])
                    .await;
            }
            outcome => self.stream.send_reply(outcome).await,
        }
    }

    pub async fn wait_for_exit(&self) {
        self.stream.wait_for_close().await;
    }
}
