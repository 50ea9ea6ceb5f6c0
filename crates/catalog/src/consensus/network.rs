//! Carries openraft's requests over the [`Transport`].

use std::{
    os::fd::AsFd,
    sync::Arc,
    time::{Duration, Instant},
};

use futures::{
    Stream, StreamExt,
    future::BoxFuture,
    stream::{self, BoxStream},
};
use openraft::{
    AnyError, RaftNetworkFactory, RaftNetworkV2,
    alias::SnapshotOf,
    errors::{RPCError, ReplicationClosed, StreamingError, Unreachable},
    network::RPCOption,
    raft::{
        AppendEntriesRequest, AppendError, AppendResult, ConflictHint, SnapshotResponse,
        TransferLeaderRequest, TransferLeaderResponse, VoteRequest, VoteResponse,
    },
};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use splitkey_link::{Endpoint, rpc::wait_for_silence};

use super::{
    errors::Reply,
    learner_heartbeats::{AcceptedHeartbeat, HeartbeatFilter},
    messages::{IncarnationRequest, Request},
    position::SharedPosition,
    snapshot_transfer::{guard_transfer, send_state},
    storage::Applied,
    transport::{Connection, Transport, run_with_timeout},
    types::{LogId, Member, NodeId, Types, Vote},
};

const MAX_UNANSWERED_APPENDS: usize = 1024;
const MAX_APPEND_TIMEOUT: Duration = Duration::from_secs(20);

/// The wire format of [`AppendResult`].
#[derive(Serialize, Deserialize)]
pub enum AppendReply {
    Accepted(Option<LogId>),
    Conflict(LogId, Option<Vec<LogId>>),
    HigherVote(Vote),
}

impl From<AppendResult<Types>> for AppendReply {
    fn from(result: AppendResult<Types>) -> Self {
        match result {
            Ok(log_id) => Self::Accepted(log_id),
            Err(AppendError::Conflict { log_id, hint }) => {
                Self::Conflict(log_id, hint.map(|hint| hint.log_ids))
            }
            Err(AppendError::HigherVote(vote)) => Self::HigherVote(vote),
        }
    }
}

impl From<AppendReply> for AppendResult<Types> {
    fn from(reply: AppendReply) -> Self {
        match reply {
            AppendReply::Accepted(log_id) => Ok(log_id),
            AppendReply::Conflict(log_id, hint) => Err(AppendError::Conflict {
                log_id,
                hint: hint.map(ConflictHint::new),
            }),
            AppendReply::HigherVote(vote) => Err(AppendError::HigherVote(vote)),
        }
    }
}

#[derive(Clone)]
pub struct Network {
    pub transport: Arc<Transport>,
    pub position: SharedPosition,
    pub heartbeat_filter: HeartbeatFilter,
}

impl RaftNetworkFactory<Types> for Network {
    type Network = PeerClient;

    async fn new_client(&mut self, node_id: NodeId, member: &Member) -> PeerClient {
        PeerClient {
            network: self.clone(),
            node_id,
            endpoint: member.endpoint.clone(),
            append_timeout: self.transport.get_request_timeout(),
            accepted_heartbeat: None,
        }
    }
}

pub struct PeerClient {
    network: Network,
    node_id: NodeId,
    endpoint: Endpoint,
    /// How long a connection may neither deliver entries nor answer. It doubles at each expiry, so that a
    /// broken connection is detected quickly and a slow disk still makes progress.
    append_timeout: Duration,
    accepted_heartbeat: Option<AcceptedHeartbeat>,
}

fn convert_error(error: anyhow::Error) -> Unreachable<Types> {
    Unreachable::new(&AnyError::error(format!("{error:#}")))
}

impl PeerClient {
    async fn call<T: DeserializeOwned>(
        &self,
        request: IncarnationRequest,
    ) -> Result<T, RPCError<Types>> {
        let (transport, request) = (
            &self.network.transport,
            Request::ToIncarnation(self.node_id, request),
        );
        let result = transport
            .call(&self.endpoint, &request, transport.get_request_timeout())
            .await;
        Ok(result.map_err(convert_error)?)
    }

    async fn send_snapshot(
        &self,
        vote: Vote,
        applied: Arc<Applied>,
    ) -> anyhow::Result<SnapshotResponse<Types>> {
        let mut connection = self.network.transport.connect(&self.endpoint).await?;
        let request =
            Request::ToIncarnation(self.node_id, IncarnationRequest::InstallSnapshot(vote));
        connection.send_message(&request).await?;
        let stream = connection.into_inner();
        // openraft requires that a cancelled transfer stops.
        let _guard = guard_transfer(stream.get_ref().0)?;
        send_state(stream, applied).await?.receive_reply().await
    }
}

type AppendReplies<'a> = BoxStream<'a, Result<AppendResult<Types>, RPCError<Types>>>;

/// Sends entries without waiting for replies. A follower replies after its disk write, but applies
/// an entry as soon as others have committed it, so its own slow disk delays none of its reads.
struct AppendPipeline<'a> {
    client: &'a mut PeerClient,
    requests: BoxStream<'static, AppendEntriesRequest<Types>>,
    /// Held while any request is unanswered.
    connection: Option<Connection>,
    unanswered_count: usize,
    /// openraft passes each heartbeat as a stream of one request.
    is_heartbeat: bool,
}

impl AppendPipeline<'_> {
    async fn send_request(
        &mut self,
        stream: &mut Connection,
        request: AppendEntriesRequest<Types>,
    ) -> std::io::Result<()> {
        self.client
            .network
            .position
            .lock()
            .advance_committed(request.leader_commit);
        self.unanswered_count += 1;
        stream
            .send_message(&Request::AppendEntries(self.client.node_id, request))
            .await
    }

    /// Returns `None` when the requests have ended and all are answered.
    async fn receive_reply(&mut self) -> anyhow::Result<Option<AppendReply>> {
        let (transport, timeout) = (
            self.client.network.transport.clone(),
            self.client.append_timeout,
        );
        let mut idle_heartbeat = None;
        let (mut next_request, mut stream) = match self.connection.take() {
            Some(stream) => (None, stream),
            None => {
                let Some(request) = self.requests.next().await else {
                    return Ok(None);
                };
                let accepted = self.client.accepted_heartbeat.take();
                if *transport.suspended_vote.lock() == Some(request.vote) {
                    anyhow::bail!("this leader has lost its quorum")
                }
                if self.is_heartbeat {
                    let filter = &self.client.network.heartbeat_filter;
                    idle_heartbeat = filter.classify_request(self.client.node_id, &request);
                }
                if let Some(mut accepted) = accepted {
                    if accepted.is_repeated_by(idle_heartbeat) {
                        self.client.accepted_heartbeat = Some(accepted);
                        return Ok(Some(AppendReply::Accepted(request.prev_log_id)));
                    }
                    transport.release_connection(&self.client.endpoint, accepted.connection);
                }
                let stream = transport.acquire_connection(&self.client.endpoint).await?;
                (Some(request), stream)
            }
        };
        let socket = (!self.is_heartbeat)
            .then(|| stream.get_ref().get_ref().0.as_fd().try_clone_to_owned())
            .transpose()?;
        let start_time = Instant::now();
        let exchange = async {
            loop {
                if let Some(request) = next_request.take() {
                    self.send_request(&mut stream, request).await?;
                }
                let may_send = self.unanswered_count < MAX_UNANSWERED_APPENDS;
                tokio::select! {
                    biased;
                    reply = stream.receive_message::<Reply<_>>() => return Ok(reply?),
                    Some(request) = self.requests.next(), if may_send => next_request = Some(request),
                }
            }
        };
        let result = match socket {
            None => run_with_timeout(timeout, exchange).await,
            Some(socket) => tokio::select! {
                biased;
                result = exchange => result,
                _ = wait_for_silence(socket.into(), timeout) => Err(anyhow::anyhow!("no progress within {timeout:?}")),
            },
        };
        self.client.append_timeout = (2 * start_time.elapsed())
            .min(MAX_APPEND_TIMEOUT)
            .max(transport.get_request_timeout());
        let reply =
            result.inspect_err(|_| transport.close_idle_connections(&self.client.endpoint))?;
        self.unanswered_count -= 1;
        match (self.unanswered_count, idle_heartbeat, &reply) {
            (0, Some(heartbeat), Ok(AppendReply::Accepted(_))) => {
                self.client.accepted_heartbeat = Some(AcceptedHeartbeat {
                    heartbeat,
                    expiry_time: start_time + self.client.network.heartbeat_filter.pause,
                    connection: stream,
                })
            }
            (0, ..) => transport.release_connection(&self.client.endpoint, stream),
            _ => self.connection = Some(stream),
        }
        Ok(Some(reply?))
    }
}

impl RaftNetworkV2<Types> for PeerClient {
    type SnapshotData = Arc<Applied>;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        option: RPCOption,
    ) -> Result<AppendResult<Types>, RPCError<Types>> {
        let mut replies = self.stream_append(stream::iter([request]), option).await?;
        replies
            .next()
            .await
            .expect("each request has a reply or an error")
    }

    fn stream_append<'a, Requests>(
        &'a mut self,
        requests: Requests,
        _: RPCOption,
    ) -> BoxFuture<'a, Result<AppendReplies<'a>, RPCError<Types>>>
    where
        Requests: Stream<Item = AppendEntriesRequest<Types>> + Send + Unpin + 'static,
    {
        let pipeline = AppendPipeline {
            is_heartbeat: requests.size_hint().1 == Some(1),
            client: self,
            requests: requests.fuse().boxed(),
            connection: None,
            unanswered_count: 0,
        };
        let replies = stream::try_unfold(pipeline, |mut pipeline| async move {
            let reply = pipeline.receive_reply().await.map_err(convert_error)?;
            Ok(reply.map(|reply| (reply.into(), pipeline)))
        });
        Box::pin(async { Ok(replies.boxed()) })
    }

    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        self.call(IncarnationRequest::Vote(request)).await
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        self.call(IncarnationRequest::PreVote(request)).await
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        _: RPCOption,
    ) -> Result<TransferLeaderResponse<Types>, RPCError<Types>> {
        self.call(IncarnationRequest::TransferLeader(request)).await
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        snapshot: SnapshotOf<Types, Arc<Applied>>,
        cancellation: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        tokio::select! {
            result = self.send_snapshot(vote, snapshot.snapshot) => Ok(result.map_err(convert_error)?),
            closed = cancellation => Err(closed.into()),
        }
    }
}

#[cfg(test)]
mod tests {
    use splitkey_link::{Authority, Role};
    use tokio::{io::AsyncReadExt, net::TcpListener, sync::oneshot};

    use super::*;
    use crate::state::Command;

    /// Far more than the socket buffers hold.
    const SNAPSHOT_LENGTH: usize = 64 << 20;

    #[tokio::test]
    async fn cancelled_snapshot_transfer_stops() -> anyhow::Result<()> {
        let lifetime = Duration::from_secs(3600);
        let credentials =
            Authority::generate()?.issue_parsed_credentials(Role::Origin, "origin", lifetime)?;
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        let mut member = Member::default();
        member.endpoint.name = "origin".into();
        member.endpoint.address = listener.local_addr()?.to_string();
        let mut network = Network {
            transport: Arc::new(Transport::new(credentials.clone(), Vec::new(), lifetime)),
            position: SharedPosition::default(),
            heartbeat_filter: HeartbeatFilter {
                states: tokio::sync::watch::channel(Arc::default()).1,
                position: SharedPosition::default(),
                pause: Duration::ZERO,
            },
        };
        let mut applied = Applied::default();
        for index in 0..SNAPSHOT_LENGTH >> 16 {
            let edge = format!("{index:04}").repeat(1 << 14);
            Arc::make_mut(&mut applied.catalog)
                .apply(Command::Revoke { edge })
                .unwrap();
        }

        let (cancel, cancellation) = oneshot::channel::<()>();
        let mut client = network.new_client(1, &member).await;
        let transfer = client.full_snapshot(
            Vote::new(1, 1),
            Arc::new(applied).into_snapshot(),
            async { ReplicationClosed::new(format!("{:?}", cancellation.await)) },
            RPCOption::new(lifetime),
        );
        let receive_start = async {
            let mut stream = credentials.accept(listener.accept().await?.0).await?.2;
            stream.read_exact(&mut [0; 1 << 12]).await?;
            drop(cancel);
            anyhow::Ok(stream)
        };
        let (result, stream) = tokio::join!(transfer, receive_start);
        assert!(matches!(result, Err(StreamingError::Closed(_))));
        let mut remainder = Vec::new();
        let _ = stream?.read_to_end(&mut remainder).await;
        assert!(remainder.len() < SNAPSHOT_LENGTH / 2, "{}", remainder.len());
        Ok(())
    }
}
