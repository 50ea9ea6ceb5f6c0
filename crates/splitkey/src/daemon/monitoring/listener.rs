//! Serves the metrics port, whose clients are not authenticated, with a bounded number of sockets.

use std::{cmp::Reverse, net::IpAddr, time::Duration};

use axum::Router;
use hyper::server::conn::http1;
use hyper_util::{
    rt::{TokioIo, TokioTimer},
    service::TowerToHyperService,
};
use splitkey_link::Listener;
use tokio::task::JoinHandle;

const MAX_CONNECTION_COUNT: usize = 128;
/// Applies to a request's head and to an idle connection.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);
const LAST_RESPONSE_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_BUFFER_SIZE: usize = 64 << 10;

/// At the limit, a new connection replaces the oldest one of the address that has the most, so idle
/// connections cannot lock a scraper or a health check out.
pub(super) async fn serve_metrics_port(listener: Listener, router: Router) {
    let mut connections = Vec::<(IpAddr, JoinHandle<_>)>::new();
    loop {
        let (socket, address) = tokio::select! {
            connection = listener.accept() => connection,
            () = listener.wait_for_release() => break,
        };
        connections.retain(|(_, task)| !task.is_finished());
        let count_connections = |address| {
            connections
                .iter()
                .filter(|(other, _)| *other == address)
                .count()
        };
        if connections.len() == MAX_CONNECTION_COUNT
            && let Some(index) = (0..connections.len())
                .min_by_key(|index| Reverse(count_connections(connections[*index].0)))
        {
            let (_, task) = connections.remove(index);
            task.abort();
            // Its socket is closed when this returns.
            let _ = task.await;
        }
        let connection = http1::Builder::new()
            .timer(TokioTimer::new())
            .header_read_timeout(REQUEST_TIMEOUT)
            .max_buf_size(MAX_BUFFER_SIZE)
            .serve_connection(
                TokioIo::new(socket),
                TowerToHyperService::new(router.clone()),
            );
        connections.push((address.ip(), tokio::spawn(connection)));
    }
    // A successor has taken over, and scrapers must reach it instead.
    drop(listener);
    tokio::time::sleep(LAST_RESPONSE_TIMEOUT).await;
    connections.iter().for_each(|(_, task)| task.abort());
}
