//! A replaced origin of a release up to 0.3.0 continues its audit with an outdated catalog, and only
//! another process's lock keeps it from deleting confirmed blobs. A child process shares that lock, so
//! that it survives a crash of the successor. It also locks the file of the replaced origin's pins, which
//! later releases do themselves.

use std::{fs::File, io, process::Stdio};

use rustix::event::{PollFd, PollFlags, poll};
use tokio::signal::unix::{SignalKind, signal};

use super::control::ControlStream;

/// Starts a process that keeps `lock` and `pin_file` open until `predecessor` exits.
pub(super) fn start_holder(
    lock: File,
    pin_file: Option<File>,
    predecessor: &ControlStream,
) -> io::Result<()> {
    tokio::process::Command::new("/proc/self/exe")
        .arg0("splitkey")
        .arg("hold-lock")
        .stdin(predecessor.duplicate_socket()?)
        .stdout(lock)
        .stderr(pin_file.map_or_else(Stdio::null, Stdio::from))
        .spawn()
        .map(drop)
}

/// Returns when the peer of standard input has closed it. SIGTERM ends the process, and so lets a
/// predecessor that is being stopped notice its successor's crash.
pub fn run_holder() -> anyhow::Result<()> {
    // Neither a reload nor a signal to the node's process group concerns this process.
    let _hangups = signal(SignalKind::hangup())?;
    rustix::process::setsid()?;
    let input = io::stdin();
    rustix::io::retry_on_intr(|| poll(&mut [PollFd::new(&input, PollFlags::RDHUP)], None))?;
    Ok(())
}
