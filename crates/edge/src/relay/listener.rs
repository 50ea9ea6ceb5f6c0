//! Accepts clients and distributes them over the workers.

use std::{cmp::Reverse, io, sync::atomic::Ordering::Relaxed, time::Duration};

use socket2::Socket;
use splitkey_link::Listener;

use super::{Relay, unsent_limit::MIN_UNSENT_LENGTH};
use crate::metrics::Outcome;

/// A starting edge leaves clients in the backlog until it has a link, for at most this long. They
/// would otherwise be reset, and most clients try no other address after a reset.
const FIRST_LINK_TIMEOUT: Duration = Duration::from_secs(3);

/// Accepted sockets inherit the listener's options.
pub(super) fn set_client_options(listener: &Socket) -> io::Result<()> {
    listener.set_tcp_nodelay(true)?;
    listener.set_tcp_notsent_lowat(MIN_UNSENT_LENGTH)?;
    // If the process dies, its clients get a reset at once. The kernel would otherwise drop many of
    // the orphaned sockets silently, and their clients would wait for their own timeouts.
    listener.set_linger(Some(Duration::ZERO))
}

/// Returns when a drain has begun and the backlog is empty.
pub(super) async fn accept_clients(listener: Listener, relay: &Relay) {
    let wait_for_link = async {
        while !relay.is_ready() {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    };
    let _ = tokio::time::timeout(FIRST_LINK_TIMEOUT, wait_for_link).await;
    let mut last_worker_index = 0;
    loop {
        let (socket, address) = tokio::select! {
            biased;
            connection = listener.accept() => connection,
            () = relay.drain_signal.cancelled() => return,
        };
        let Ok(socket) = socket.into_std() else {
            continue;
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
