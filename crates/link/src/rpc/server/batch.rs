//! Applies the routes' limits to [batched calls](crate::rpc::batch), and passes them to the router.

use std::{
    sync::{Arc, LazyLock},
    time::Duration,
};

use anyhow::{Context, ensure};
use axum::body::Body;
use http::Request;
use prometheus::{IntCounter, register_int_counter};
use tokio::time::timeout;
use tower::ServiceExt;

use super::{Connection, RpcServer};
use crate::{
    PeerIdentity, Role, ServerStream, TaskQueue,
    polled_stream::{PolledStream, StreamPoller},
    rpc::{
        Limits,
        batch::{ArrivalTime, BATCH_INTERVAL, MAX_REPLY_LENGTH, encode_fields},
    },
    wait_for_tick,
};

const MAX_PATH_LENGTH: usize = 64;
/// At each multiple of this period, the connections that had no request during it are closed.
const IDLE_PERIOD: Duration = Duration::from_secs(60);

static BATCHED_CALLS: LazyLock<IntCounter> = LazyLock::new(|| {
    register_int_counter!(
        "splitkey_link_batched_calls_total",
        "Periodic calls of other nodes that were answered in batches."
    )
    .expect("the metric's name is valid and unique")
});

impl RpcServer {
    /// Ends at the first request that is refused.
    pub async fn serve_batch(
        self: &Arc<Self>,
        peer: PeerIdentity,
        stream: ServerStream,
    ) -> anyhow::Result<()> {
        let queue = (self.edge_queue.get_or_try_init(async || TaskQueue::start())).await?;
        let start_poller = async || StreamPoller::start(queue, BATCH_INTERVAL);
        let poller = self.batch_poller.get_or_try_init(start_poller).await?;
        let connection = self.admit_connection(peer).await?;
        let (server, mut stream) = (self.clone(), poller.add_stream(stream)?);
        let serving = queue.spawn(async move {
            let answer_calls = async {
                loop {
                    if let Err(error) = server.answer_call(&connection, &mut stream).await {
                        tracing::debug!(peer = %connection.peer.name, "batch connection closed: {error:#}");
                        return;
                    }
                    stream.wait_for_input().await;
                }
            };
            let wait_until_idle = async {
                while connection.activity.request_time.lock().elapsed() < IDLE_PERIOD {
                    wait_for_tick(IDLE_PERIOD).await;
                }
            };
            let wait_until_revoked = async {
                let mut trust_changes = server.credentials.watch_trust();
                while server.check_revocation(&connection.peer).is_ok() {
                    trust_changes.wait_for_change().await;
                }
            };
            tokio::select! {
                () = answer_calls => {}
                () = wait_until_revoked => {}
                () = wait_until_idle => {}
                () = connection.activity.eviction_signal.notified() => {}
            }
        });
        serving.await;
        Ok(())
    }

    async fn answer_call(
        &self,
        connection: &Connection,
        stream: &mut PolledStream,
    ) -> anyhow::Result<()> {
        let path_length = stream.read_u32().await? as usize;
        ensure!(
            path_length <= MAX_PATH_LENGTH,
            "the path has {path_length} bytes; expected at most {MAX_PATH_LENGTH}"
        );
        let path = String::from_utf8(stream.read_bytes(path_length).await?)?;
        let body_length = stream.read_u32().await?;
        let (limits, _permit) = (self.admit_request(connection, &path, body_length.into()))
            .map_err(|(status, message)| anyhow::anyhow!("{message} ({status})"))?;
        // Replies are held in memory, so other routes could exceed an untrusted peer's share of it.
        ensure!(
            *limits == Limits::CONTROL || connection.peer.role == Role::Origin,
            "{path} takes no batched calls"
        );
        let exchange = async {
            let body = stream.read_bytes(body_length as usize).await?;
            let request = Request::post(path)
                .extension(connection.peer.clone())
                .extension(ArrivalTime(stream.get_input_time()?))
                .body(Body::from(body))?;
            let Ok(response) = self.router.clone().oneshot(request).await;
            let status = response.status();
            ensure!(status.is_success(), "the handler answered {status}");
            let reply = axum::body::to_bytes(response.into_body(), MAX_REPLY_LENGTH).await?;
            BATCHED_CALLS.inc();
            Ok(stream.write_all(&encode_fields(&[&reply])).await?)
        };
        (timeout(limits.timeout, exchange).await)
            .context("the call exceeded its route's timeout")?
    }
}
