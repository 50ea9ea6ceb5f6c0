//! Accepts clients and distributes them over the workers.
//!
//! The first worker accepts, and keeps the clients itself while it has spare capacity. A thread of
//! its own for that would cost each connection two more wake-ups.

use std::{
    io::{self, ErrorKind},
    net::{SocketAddr, TcpStream},
    os::fd::{AsFd, AsRawFd, RawFd},
    sync::{Arc, atomic::Ordering::Relaxed},
    time::{Duration, Instant},
};

use rustix::event::{PollFd, PollFlags, Timespec};
use socket2::Socket;
use splitkey_link::{ACCEPT_RETRY_DELAY, Listener};
use tokio::sync::oneshot;

use super::{
    ClientPermit, Relay, client_rate::MIN_UNSENT_LENGTH, placement::Placement, worker::WorkerHandle,
};
use crate::metrics::Outcome;

/// Connections accepted in one turn of the worker.
const MAX_BATCH_SIZE: usize = 256;
/// A starting edge leaves clients in the backlog until it has a link, for at most this long. They
/// would otherwise be reset, and most clients try no other address after a reset.
const FIRST_LINK_TIMEOUT: Duration = Duration::from_secs(3);

/// Accepted sockets inherit the listener's options.
pub(super) fn set_client_options(listener: &Socket) -> io::Result<()> {
    listener.set_tcp_nodelay(true)?;
    // A connection then needs one wake-up for its acceptance and its ClientHello.
    defer_accept(listener)?;
    listener.set_tcp_notsent_lowat(MIN_UNSENT_LENGTH)?;
    // If the process dies, its clients get a reset at once. The kernel would otherwise drop many of
    // the orphaned sockets silently, and their clients would wait for their own timeouts.
    listener.set_linger(Some(Duration::ZERO))
}

/// Keeps a connection from `accept` until it has data, for at most a second.
fn defer_accept(listener: &Socket) -> io::Result<()> {
    splitkey_link::set_tcp_option(listener, libc::TCP_DEFER_ACCEPT, 1)
}

/// Returns when a drain has begun and the backlog is empty, or `listener` is released.
pub(super) async fn accept_clients(listener: Listener, relay: &Relay) {
    let wait_for_link = async {
        while !relay.is_ready() {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    };
    let _ = tokio::time::timeout(FIRST_LINK_TIMEOUT, wait_for_link).await;
    (relay
        .drain_signal
        .run_until_cancelled(listener.wait_for_activation()))
    .await;
    let release = listener.wait_for_release();
    let (closed_sender, closed_receiver) = oneshot::channel();
    relay.workers[0].start_accepting(Acceptor {
        listener,
        relay: relay.clone(),
        placement: Placement::new(relay.workers.len(), Instant::now()),
        ready_at: Some(Instant::now()),
        _closed_sender: closed_sender,
    });
    relay.drain_signal.run_until_cancelled(release).await;
    relay.workers[0].stop_accepting();
    let _ = closed_receiver.await;
}

pub(super) struct Acceptor {
    listener: Listener,
    relay: Relay,
    placement: Placement,
    /// When to call [`Self::accept_batch`]. `None` while the backlog is empty.
    pub ready_at: Option<Instant>,
    _closed_sender: oneshot::Sender<()>,
}

impl AsRawFd for Acceptor {
    fn as_raw_fd(&self) -> RawFd {
        self.listener.as_fd().as_raw_fd()
    }
}

impl Acceptor {
    /// Passes each admitted client, with the worker that is to serve it, to `add_client`.
    pub fn accept_batch(
        &mut self,
        now: Instant,
        mut add_client: impl FnMut(&Arc<WorkerHandle>, TcpStream, SocketAddr, ClientPermit),
    ) {
        for _ in 0..MAX_BATCH_SIZE {
            let (socket, address) = match self.listener.try_accept() {
                Ok(connection) => connection,
                Err(error) if error.kind() == ErrorKind::WouldBlock => return self.ready_at = None,
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a client");
                    return self.ready_at = Some(now + ACCEPT_RETRY_DELAY);
                }
            };
            let workers = &self.relay.workers;
            let worker =
                &workers[(self.placement).choose_worker(|index| workers[index].get_state(), now)];
            let admission = if worker.is_overloaded.load(Relaxed) {
                Err(Outcome::Refused)
            } else {
                self.relay.limits.acquire_permit(address.ip())
            };
            match admission {
                Ok(permit) => add_client(worker, socket, address, permit),
                // With the inherited linger time, dropping the socket resets it.
                Err(outcome) => outcome.get_counter().inc(),
            }
            // `accept` would allocate a socket and a file before it finds the backlog empty.
            let mut descriptors = [PollFd::new(&self.listener, PollFlags::IN)];
            if rustix::event::poll(&mut descriptors, Some(&Timespec::default())) == Ok(0) {
                return self.ready_at = None;
            }
        }
    }
}
