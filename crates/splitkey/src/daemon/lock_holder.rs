//! A replaced origin of a release up to 0.3.0 continues its audit with an outdated catalog, and only
//! another process's lock keeps it from deleting confirmed blobs. A child process shares that lock, so
//! that it survives a crash of the successor. It also locks the file of the replaced origin's pins, which
//! later releases do themselves.
//!
//! That removal lock would stop a later process too, so each one replaces it with its own.

use std::{
    fs::File,
    io,
    os::fd::AsFd,
    path::{Path, PathBuf},
    process::Stdio,
};

use rustix::event::{PollFd, PollFlags, poll};
use tokio::signal::unix::{SignalKind, signal};

use super::control::{ControlListener, ControlStream, Request};

const MAX_HOLDER_COUNT: usize = 64;

/// Returns the paths that name the holders' control sockets, as `config_file` names the node's.
fn list_socket_names(config_file: &Path) -> impl Iterator<Item = PathBuf> {
    (0..MAX_HOLDER_COUNT).map(|index| config_file.with_added_extension(format!("holder-{index}")))
}

/// Has the holders that earlier processes of this node have started keep `lock` instead of theirs.
pub(super) async fn replace_held_locks(
    config_file: &Path,
    name: &str,
    lock: File,
) -> anyhow::Result<()> {
    let (request, descriptors) = (Request::TakeOver { name: name.into() }, [lock.into()]);
    for path in list_socket_names(config_file) {
        if let Ok(holder) = ControlStream::connect(&path) {
            holder.send(&request, &[]).await?;
            holder.send(&(), &descriptors).await?;
        }
    }
    Ok(())
}

/// Keeps the latest lock that it has received. The first comes from standard output.
async fn receive_locks(config_file: &Path) -> anyhow::Result<()> {
    let parent = ControlStream::new(io::stdout().as_fd().try_clone_to_owned()?)?;
    let ((), mut _lock) = parent.receive().await?;
    let listener =
        list_socket_names(config_file).find_map(|path| ControlListener::bind(&path).ok());
    while let Some(listener) = &listener {
        let (node, _) = listener.receive_request().await;
        if let Ok(((), descriptors)) = node.receive().await
            && !descriptors.is_empty()
        {
            _lock = descriptors;
        }
    }
    std::future::pending().await
}

/// Starts a process that keeps `lock` and `pin_file` open until `predecessor` exits.
pub(super) async fn start_holder(
    config_file: &Path,
    lock: File,
    pin_file: Option<File>,
    predecessor: &ControlStream,
) -> anyhow::Result<()> {
    // The process could not close one of its standard streams.
    let (sender, receiver) = ControlStream::create_pair()?;
    sender.send(&(), &[lock.into()]).await?;
    tokio::process::Command::new("/proc/self/exe")
        .arg0("splitkey")
        .args(["hold-lock", "--"])
        .arg(config_file)
        .stdin(predecessor.duplicate_socket()?)
        .stdout(receiver)
        .stderr(pin_file.map_or_else(Stdio::null, Stdio::from))
        .spawn()?;
    Ok(())
}

/// Returns when the peer of standard input has closed it. SIGTERM ends the process, and so lets a
/// predecessor that is being stopped notice its successor's crash.
pub async fn run_holder(config_file: &Path) -> anyhow::Result<()> {
    // Neither a reload nor a signal to the node's process group concerns this process.
    let _hangups = signal(SignalKind::hangup())?;
    rustix::process::setsid()?;
    let wait_for_close = tokio::task::spawn_blocking(|| {
        let input = io::stdin();
        rustix::io::retry_on_intr(|| poll(&mut [PollFd::new(&input, PollFlags::RDHUP)], None))
    });
    tokio::select! {
        result = wait_for_close => Ok(result?.map(drop)?),
        result = receive_locks(config_file) => result,
    }
}
