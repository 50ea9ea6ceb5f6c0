//! Wakes the consensus thread for the barrier's replies, but only while that thread is the owner.

use std::{future::pending, io, os::fd::OwnedFd};

use tokio::net::unix::pipe;

/// The driver's epoll instance, which reports readiness like a pipe. A descriptor that is registered
/// with tokio wakes the thread even if no task waits for it.
pub enum ReplyWatcher {
    Enabled(pipe::Receiver),
    Disabled(OwnedFd),
}

impl ReplyWatcher {
    pub fn set_enabled(self, is_enabled: bool) -> Self {
        let result = match (self, is_enabled) {
            (Self::Disabled(descriptor), true) => {
                pipe::Receiver::from_owned_fd_unchecked(descriptor).map(Self::Enabled)
            }
            (Self::Enabled(receiver), false) => receiver.into_nonblocking_fd().map(Self::Disabled),
            (watcher, _) => Ok(watcher),
        };
        result.expect("epoll_ctl fails only when kernel memory is exhausted")
    }

    /// The caller must then read every reply that has arrived.
    pub async fn wait_for_reply(&self) {
        let Self::Enabled(receiver) = self else {
            return pending().await;
        };
        let _ = receiver.readable().await;
        // Clears tokio's readiness flag.
        let _ = receiver.try_io(|| Err::<(), _>(io::ErrorKind::WouldBlock.into()));
    }
}
