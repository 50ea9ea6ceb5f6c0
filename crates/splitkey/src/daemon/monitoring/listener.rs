//! Serves the metrics port, whose clients are not authenticated, with a bounded number of sockets.

use std::time::Duration;

use axum::Router;
use hyper::server::conn::http1;
use hyper_util::{
    rt::{TokioIo, TokioTimer},
    service::TowerToHyperService,
};
use splitkey_link::{ConnectionTasks, Listener};

const MAX_CONNECTION_COUNT: usize = 128;
/// Applies to a request's head and to an idle connection.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);
const LAST_RESPONSE_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_BUFFER_SIZE: usize = 64 << 10;

pub(super) async fn serve_metrics_port(listener: Listener, router: Router) {
    let mut connections = ConnectionTasks::new(MAX_CONNECTION_COUNT);
    loop {
        let (socket, address) = tokio::select! {
            connection = listener.accept() => connection,
            () = listener.wait_for_release() => break,
        };
        let connection = http1::Builder::new()
            .timer(TokioTimer::new())
            .header_read_timeout(REQUEST_TIMEOUT)
            .max_buf_size(MAX_BUFFER_SIZE)
            .serve_connection(
                TokioIo::new(socket),
                TowerToHyperService::new(router.clone()),
            );
        connections.spawn_connection(address.ip(), connection).await;
    }
    // A successor has taken over, and scrapers must reach it instead.
    drop(listener);
    tokio::time::sleep(LAST_RESPONSE_TIMEOUT).await;
}
