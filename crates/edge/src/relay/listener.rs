//! Accepts clients and distributes them over the workers.

use std::{cmp::Reverse, io, net::SocketAddr, sync::atomic::Ordering::Relaxed, time::Duration};

use socket2::SockRef;
use tokio::net::{TcpListener, TcpSocket};

use super::{Relay, unsent_limit::MIN_UNSENT_LENGTH};
use crate::metrics::Outcome;

/// Pause after a failed `accept`, which usually means that no descriptor is free.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);
/// A starting edge leaves clients in the backlog until it has a link, for at most this long. They
/// would otherwise be reset, and most clients try no other address after a reset.
const FIRST_LINK_TIMEOUT: Duration = Duration::from_secs(3);

pub(super) fn bind_listener(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = if address.is_ipv4() {
        TcpSocket::new_v4()
    } else {
        TcpSocket::new_v6()
    }?;
    socket.set_reuseaddr(true)?;
    // Accepted sockets inherit the TCP options.
    socket.set_nodelay(true)?;
    SockRef::from(&socket).set_tcp_notsent_lowat(MIN_UNSENT_LENGTH)?;
    // If the process dies, its clients get a reset at once. The kernel would otherwise drop many of
    // the orphaned sockets silently, and their clients would wait for their own timeouts.
    SockRef::from(&socket).set_linger(Some(Duration::ZERO))?;
    socket.bind(address)?;
    // The kernel lowers the backlog to net.core.somaxconn.
    socket.listen(i32::MAX as u32)
}

/// Returns when a drain has begun and the backlog is empty.
pub(super) async fn accept_clients(listener: TcpListener, relay: &Relay) {
    let wait_for_link = async {
        while !relay.is_ready() {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    };
    let _ = tokio::time::timeout(FIRST_LINK_TIMEOUT, wait_for_link).await;
    let mut last_worker_index = 0;
    loop {
        let result = tokio::select! {
            biased;
            result = listener.accept() => result,
            () = relay.drain_signal.cancelled() => return,
        };
        let (socket, address) =
            match result.and_then(|(socket, address)| Ok((socket.into_std()?, address))) {
                Ok(accepted) => accepted,
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a client");
                    tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                    continue;
                }
            };
        let workers = relay.workers.iter().enumerate();
        let (worker_index, worker) = workers
            .max_by_key(|&(index, worker)| {
                (
                    worker.health.load(Relaxed),
                    !worker.is_overloaded.load(Relaxed),
                    Reverse(worker.client_count.load(Relaxed)),
                    index < last_worker_index,
                )
            })
            .expect("there is at least one worker");
        let admission = if worker.is_overloaded.load(Relaxed) {
            Err(Outcome::Refused)
        } else {
            relay.limits.acquire_permit(address.ip())
        };
        match admission {
            Ok(permit) => {
                last_worker_index = worker_index;
                worker.add_client(socket, address, permit);
            }
            // With the inherited linger time, dropping the socket resets it.
            Err(outcome) => outcome.get_counter().inc(),
        }
    }
}
