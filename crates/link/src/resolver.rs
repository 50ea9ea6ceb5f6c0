//! Name resolution and TCP connections to other nodes.
//!
//! A lookup outlives its caller's timeout, and its result serves later connections. An obsolete
//! address is harmless, because TLS authenticates the peer.

use std::{
    collections::HashMap,
    io,
    net::{SocketAddr, ToSocketAddrs},
    sync::LazyLock,
    time::Duration,
};

use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use parking_lot::Mutex;
use tokio::{net::TcpStream, sync::watch, time::timeout};

use crate::Endpoint;

/// Covers two silent name servers at glibc's default timeout of 5 s.
const FIRST_LOOKUP_TIMEOUT: Duration = Duration::from_secs(12);
/// Once a lookup has taken this long, connections use the previous result.
const REFRESH_TIMEOUT: Duration = Duration::from_millis(100);
/// The Connection Attempt Delay of RFC 8305.
const ATTEMPT_DELAY: Duration = Duration::from_millis(250);

#[derive(Default)]
struct Resolution {
    /// From the last lookup that succeeded.
    addresses: Vec<SocketAddr>,
    /// From the last lookup that failed.
    error: Option<String>,
    /// The start of the lookup in progress.
    started_at: Option<std::time::Instant>,
}

static RESOLUTIONS: LazyLock<Mutex<HashMap<String, watch::Sender<Resolution>>>> =
    LazyLock::new(Mutex::default);

/// Starts a lookup of `address` unless one is in progress. It has a thread of its own, because it
/// would delay disk accesses on a runtime's blocking threads, and that runtime's shutdown.
fn start_lookup(address: &str) -> watch::Receiver<Resolution> {
    let resolution = (RESOLUTIONS.lock().entry(address.into()).or_default()).clone();
    resolution.send_if_modified(|state| {
        if state.started_at.is_none() {
            let (address, resolution) = (address.to_owned(), resolution.clone());
            let run_lookup = move || {
                let result = address.to_socket_addrs();
                resolution.send_modify(|state| {
                    state.started_at = None;
                    match result {
                        Ok(addresses) => state.addresses = addresses.collect(),
                        Err(error) => state.error = Some(error.to_string()),
                    }
                });
            };
            let builder = std::thread::Builder::new().name("resolver".into());
            match builder.spawn(run_lookup) {
                Ok(_) => state.started_at = Some(std::time::Instant::now()),
                Err(error) => state.error = Some(format!("cannot start a lookup: {error}")),
            }
        }
        false
    });
    resolution.subscribe()
}

/// Resolves `HOST:PORT`. Only the first lookup of a name can take long.
pub(crate) async fn resolve_address(address: &str) -> io::Result<Vec<SocketAddr>> {
    if let Ok(address) = address.parse() {
        return Ok(vec![address]);
    }
    let mut resolution = start_lookup(address);
    let wait_time = {
        let state = resolution.borrow();
        let lookup_timeout = match state.addresses.is_empty() && state.error.is_none() {
            true => FIRST_LOOKUP_TIMEOUT,
            false => REFRESH_TIMEOUT,
        };
        (state.started_at).map_or(Duration::ZERO, |start| {
            lookup_timeout.saturating_sub(start.elapsed())
        })
    };
    drop(
        timeout(
            wait_time,
            resolution.wait_for(|state| state.started_at.is_none()),
        )
        .await,
    );
    let state = resolution.borrow();
    match state.addresses.is_empty() {
        true => Err(io::Error::other(
            state
                .error
                .as_deref()
                .unwrap_or("no name server has answered"),
        )),
        false => Ok(state.addresses.clone()),
    }
}

/// Like [`resolve_address`], but returns no address only once a lookup has failed.
pub(crate) async fn wait_for_addresses(address: &str) -> Vec<SocketAddr> {
    if let Ok(addresses) = resolve_address(address).await {
        return addresses;
    }
    let mut resolution = RESOLUTIONS.lock()[address].subscribe();
    let state = resolution
        .wait_for(|state| state.started_at.is_none())
        .await;
    state.map_or(Vec::new(), |state| state.addresses.clone())
}

/// Resolves the names of `endpoints`, so that the timeouts of later requests do not include that.
/// Those requests report any failure.
pub async fn resolve_endpoints(endpoints: &[Endpoint]) {
    /// Runs once half of the names have resolved, so that one silent name delays no command.
    const STRAGGLER_TIMEOUT: Duration = Duration::from_millis(500);
    let lookups = (endpoints.iter()).map(|endpoint| resolve_address(&endpoint.address));
    let mut lookups = FuturesUnordered::from_iter(lookups);
    let mut resolved_count = 0;
    while resolved_count < endpoints.len().div_ceil(2)
        && let Some(result) = lookups.next().await
    {
        resolved_count += usize::from(result.is_ok());
    }
    drop(timeout(STRAGGLER_TIMEOUT, lookups.count()).await);
}

/// Like [`resolve_endpoints`], for a caller that reports on each of `endpoints`.
pub async fn resolve_all_endpoints(endpoints: &[Endpoint]) {
    join_all((endpoints.iter()).map(|endpoint| resolve_address(&endpoint.address))).await;
}

/// Returns the first connection that succeeds. Each attempt starts once an earlier one has failed,
/// or after [`ATTEMPT_DELAY`].
pub(crate) async fn connect_to_any(addresses: Vec<SocketAddr>) -> io::Result<TcpStream> {
    let (mut addresses, mut attempts) = (addresses.into_iter(), FuturesUnordered::new());
    let mut last_error = io::ErrorKind::AddrNotAvailable.into();
    loop {
        attempts.extend(addresses.next().map(TcpStream::connect));
        match timeout(ATTEMPT_DELAY, attempts.next()).await {
            Ok(Some(Ok(socket))) => return Ok(socket),
            Ok(Some(Err(error))) => last_error = error,
            Ok(None) => return Err(last_error),
            Err(_) => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn silent_first_address_does_not_prevent_a_connection() -> io::Result<()> {
        let silent = tokio::net::TcpSocket::new_v4()?;
        silent.bind(([127, 0, 0, 1], 0).into())?;
        // Linux drops a SYN while the accept queue is full.
        let silent = silent.listen(0)?;
        let _queued = TcpStream::connect(silent.local_addr()?).await?;
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await?;
        let addresses = vec![silent.local_addr()?, listener.local_addr()?];
        let socket = timeout(Duration::from_secs(20), connect_to_any(addresses)).await??;
        assert_eq!(socket.peer_addr()?, listener.local_addr()?);
        Ok(())
    }
}
