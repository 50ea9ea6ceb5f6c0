//! Carries openraft's requests over the [`Transport`].

use std::{sync::Arc, time::Duration};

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
use rustix::net::sockopt::set_tcp_user_timeout;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use splitkey_link::Endpoint;
use tokio_util::io::SyncIoBridge;

use super::{
    barrier::SharedPosition,
    metrics::METRICS,
    storage::Applied,
    transport::{IncarnationRequest, Request, Transport, read_reply, write_message},
    types::{LogId, Member, NodeId, Types, Vote},
};

const SNAPSHOT_STALL_TIMEOUT_MILLISECONDS: u32 = 10_000;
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
}

impl RaftNetworkFactory<Types> for Network {
    type Network = PeerClient;

    async fn new_client(&mut self, node_id: NodeId, member: &Member) -> PeerClient {
        PeerClient {
            network: self.clone(),
            node_id,
            endpoint: member.endpoint.clone(),
            timeout: self.transport.request_timeout,
        }
    }
}

pub struct PeerClient {
    network: Network,
    node_id: NodeId,
    endpoint: Endpoint,
    /// Doubles when entries time out on an established connection, so that a broken connection is
    /// detected quickly and a slow disk or link still makes progress.
    timeout: Duration,
}

fn convert_error(error: anyhow::Error) -> Unreachable<Types> {
    Unreachable::new(&AnyError::error(format!("{error:#}")))
}

impl PeerClient {
    async fn call<T: DeserializeOwned>(
        &mut self,
        request: IncarnationRequest,
    ) -> Result<T, RPCError<Types>> {
        let has_entries = matches!(&request, IncarnationRequest::AppendEntries(request) if !request.entries.is_empty());
        let request = Request::ToIncarnation(self.node_id, request);
        let transport = &self.network.transport;
        let stream = transport
            .acquire_connection(&self.endpoint)
            .await
            .map_err(convert_error)?;
        let start_time = std::time::Instant::now();
        let result = transport
            .exchange_messages(&self.endpoint, stream, &request, self.timeout)
            .await;
        if has_entries {
            self.timeout = (2 * start_time.elapsed())
                .min(MAX_APPEND_TIMEOUT)
                .max(transport.request_timeout);
        }
        Ok(result.map_err(convert_error)?)
    }

    async fn send_snapshot(
        &self,
        vote: Vote,
        applied: Arc<Applied>,
    ) -> anyhow::Result<SnapshotResponse<Types>> {
        let mut stream = self.network.transport.connect(&self.endpoint).await?;
        set_tcp_user_timeout(stream.get_ref().0, SNAPSHOT_STALL_TIMEOUT_MILLISECONDS)?;
        let request = IncarnationRequest::InstallSnapshot(vote);
        write_message(&mut stream, &Request::ToIncarnation(self.node_id, request)).await?;
        let mut stream = tokio::task::spawn_blocking(move || {
            METRICS
                .sent_bytes
                .inc_by(applied.write_to(SyncIoBridge::new(&mut stream))?);
            anyhow::Ok(stream)
        })
        .await??;
        read_reply(&mut stream).await
    }
}

impl RaftNetworkV2<Types> for PeerClient {
    type SnapshotData = Arc<Applied>;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        _: RPCOption,
    ) -> Result<AppendResult<Types>, RPCError<Types>> {
        self.network
            .position
            .lock()
            .advance_committed(request.leader_commit);
        let reply: AppendReply = self
            .call(IncarnationRequest::AppendEntries(request))
            .await?;
        Ok(reply.into())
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
