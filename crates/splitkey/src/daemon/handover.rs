//! Restart in place: a new process takes over the listeners while the old one finishes its responses.
//!
//! The successor asks for the sockets through the control socket, and reports when it serves. The two
//! keep that connection open, so that each notices the other's exit. A process that is replaced in
//! turn passes such connections on, so only the newest process waits for earlier ones.

use std::{
    ffi::OsString,
    net::SocketAddr,
    os::fd::OwnedFd,
    path::{Path, PathBuf},
    process::Stdio,
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, bail, ensure};
use rustix::{
    net::{AddressFamily, sockopt::socket_domain},
    process::geteuid,
};
use splitkey_link::Listeners;
use tokio::time::{sleep, timeout};

use super::control::{ControlListener, ControlStream, Reply, Request};

/// From starting a successor until it asks for the sockets.
const START_TIMEOUT: Duration = Duration::from_secs(30);
/// From a successor's report of a failed start until its exit.
const EXIT_TIMEOUT: Duration = Duration::from_secs(2);
/// A successor that is exiting closes its connection before it frees its ports and its disk.
const REPLACEMENT_DELAY: Duration = Duration::from_secs(1);
/// Tells a predecessor that the operator has stopped the node.
pub const TERMINATION_REPORT: &str = "SIGTERM stopped the new process before it was ready";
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

/// Whether `successor` has exited after the handover with `error`, and nothing else starts the node.
pub async fn needs_replacement(successor: &ControlStream, error: &anyhow::Error) -> bool {
    let is_supervised =
        std::env::var_os("NOTIFY_SOCKET").is_some() || crate::commands::dev::is_supervised_by_dev();
    !is_supervised
        && error.to_string() != TERMINATION_REPORT
        && (timeout(EXIT_TIMEOUT, successor.wait_for_close()).await).is_ok()
}

/// Starts the node as after a crash. This process must have closed its listeners and control socket.
pub async fn start_replacement() {
    sleep(REPLACEMENT_DELAY).await;
    let (program, arguments) = list_arguments();
    let mut command = tokio::process::Command::new(&program);
    if let Err(error) = command.args(arguments).stdin(Stdio::null()).spawn() {
        tracing::error!("cannot run {program:?}: {error}");
    }
}

/// Starts a successor, and returns its connection and its name once it asks to take over.
pub async fn start_successor(
    control: &ControlListener,
    listeners: &Listeners,
) -> anyhow::Result<(ControlStream, String)> {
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
                (stream, Request::ListAddresses) => {
                    stream
                        .send_reply(format_addresses(&listeners.list_addresses()))
                        .await
                }
                (stream, Request::Reload | Request::Restart | Request::ListDnsAddresses) => {
                    refuse_request(stream).await
                }
            }
        }
    };
    (timeout(START_TIMEOUT, start).await)
        .with_context(|| format!("{program:?} did not ask to take over within {START_TIMEOUT:?}"))?
}

pub async fn refuse_request(stream: ControlStream) {
    stream
        .send_reply(Err("a restart is in progress".into()))
        .await;
}

/// Returns the reply to [`Request::ListAddresses`].
pub fn format_addresses(addresses: &[SocketAddr]) -> Reply {
    Ok(Vec::from_iter(addresses.iter().map(ToString::to_string)).join(" "))
}

/// The sockets that pass from a process to its successor.
pub struct Inheritance {
    pub control: ControlListener,
    pub listeners: Listeners,
    /// Connections to the earlier processes that are still finishing responses.
    pub predecessors: Vec<Arc<ControlStream>>,
}

/// Returns the descriptors of an [`Inheritance`], with the control socket first.
pub fn duplicate_sockets(
    control: &ControlListener,
    listeners: &Listeners,
    predecessors: &[Arc<ControlStream>],
) -> anyhow::Result<Vec<OwnedFd>> {
    let mut sockets = listeners.duplicate_sockets()?;
    sockets.insert(0, control.duplicate_socket()?);
    for predecessor in predecessors.iter().filter(|stream| !stream.is_closed()) {
        sockets.push(predecessor.duplicate_socket()?);
    }
    Ok(sockets)
}

/// The process that a successor replaces.
pub struct Predecessor {
    config_file: PathBuf,
    /// Present once the sockets have been requested.
    stream: Option<Arc<ControlStream>>,
}

impl Predecessor {
    pub fn new(config_file: &Path) -> Self {
        Self {
            config_file: config_file.into(),
            stream: None,
        }
    }

    pub async fn take_sockets(&mut self, name: &str) -> anyhow::Result<Inheritance> {
        let stream = Arc::new(ControlStream::connect(&self.config_file)?);
        let (user, own_user) = (stream.peer.uid(), geteuid().as_raw());
        ensure!(
            user == own_user,
            "the running node has user {user}, but this process has {own_user}"
        );
        self.stream = Some(stream.clone());
        stream
            .send(&Request::TakeOver { name: name.into() }, &[])
            .await?;
        let (_, mut sockets) = stream.receive_reply().await?;
        ensure!(!sockets.is_empty(), "the running node sent no socket");
        let control = ControlListener::inherit(sockets.remove(0))?;
        let mut predecessors = vec![stream];
        for socket in sockets.extract_if(.., |socket| {
            socket_domain(socket) == Ok(AddressFamily::UNIX)
        }) {
            predecessors.push(Arc::new(ControlStream::new(socket)?));
        }
        Ok(Inheritance {
            control,
            listeners: Listeners::inherit(sockets),
            predecessors,
        })
    }

    pub async fn report_outcome(self, outcome: Reply) {
        if let Some(stream) = self.stream {
            stream.send_reply(outcome).await;
        } else if let (Err(error), Ok(stream)) =
            (outcome, ControlStream::connect(&self.config_file))
        {
            let _ = stream.send(&Request::ReportFailure { error }, &[]).await;
        }
    }
}
