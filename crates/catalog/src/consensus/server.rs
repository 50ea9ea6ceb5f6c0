//! Answers the requests of other origins.

use std::{os::fd::AsFd, sync::Arc};

use futures::{StreamExt, stream::FuturesOrdered};
use openraft::{
    RaftLogReader,
    raft::{AppendEntriesRequest, SnapshotResponse},
};
use serde::Serialize;
use splitkey_link::ServerStream;
use tokio::net::TcpStream;
use tokio_util::io::SyncIoBridge;

use super::{
    errors::RequestError,
    messages::{IncarnationRequest, Request},
    network::AppendReply,
    node::{Node, Raft},
    storage::Applied,
    transport::Connection,
    types::{LogId, NodeId, Types, Vote},
};
use crate::state::FormatVersion;

type ServerConnection = Connection<ServerStream>;

async fn send_reply(
    connection: &mut ServerConnection,
    result: anyhow::Result<impl Serialize>,
) -> std::io::Result<()> {
    let reply = result.map_err(RequestError::from);
    connection.send_message(&reply).await
}

impl Node {
    pub async fn serve_connection(self: Arc<Self>, mut stream: ServerStream) -> anyhow::Result<()> {
        // Moves the socket to this thread's reactor, so that a busy listener delays no heartbeat.
        let socket = stream.get_mut().0;
        *socket = TcpStream::from_std(socket.as_fd().try_clone_to_owned()?.into())?;
        // Only AppendEntries requests are pipelined, so other replies cannot overtake theirs.
        let mut appends = FuturesOrdered::new();
        let mut stream = Connection::new(stream);
        loop {
            let output = &mut stream;
            let request = tokio::select! {
                biased;
                Some(result) = appends.next() => {
                    send_reply(output, result).await?;
                    continue;
                }
                request = output.receive_message() => request?,
            };
            match request {
                Request::AppendEntries(node_id, request) => {
                    let raft = self.find_incarnation(node_id);
                    appends.push_back(async move {
                        Ok(AppendReply::from(raft?.append_entries(request).await?))
                    });
                }
                Request::GetPosition => send_reply(output, Ok(self.get_position())).await?,
                Request::GetLatestFormat => send_reply(output, Ok(FormatVersion::LATEST)).await?,
                Request::GetReport => send_reply(output, self.get_report()).await?,
                Request::GetDetailedReport => {
                    send_reply(output, self.get_detailed_report()).await?
                }
                Request::AcknowledgeEntry(member, log_id) => {
                    self.position.lock().acknowledge_entry(member, log_id);
                    send_reply(output, Ok(())).await?
                }
                Request::ProbeReadGroups => {
                    send_reply(output, self.wait_for_read_groups().await).await?
                }
                Request::Recover(options) => {
                    send_reply(
                        output,
                        self.recover(self.get_position().node_id, &options).await,
                    )
                    .await?
                }
                Request::ToLeader(request) => {
                    send_reply(output, Ok(self.handle_leader_request(request).await)).await?
                }
                Request::ToIncarnation(node_id, request) => {
                    stream = self
                        .serve_incarnation_request(stream, node_id, request)
                        .await?
                }
            }
        }
    }

    fn find_incarnation(&self, node_id: NodeId) -> anyhow::Result<Raft> {
        let raft = self.get_raft().filter(|raft| *raft.node_id() == node_id);
        Ok(raft.ok_or(RequestError::IncarnationStopped)?)
    }

    async fn serve_incarnation_request(
        &self,
        mut stream: ServerConnection,
        node_id: NodeId,
        request: IncarnationRequest,
    ) -> anyhow::Result<ServerConnection> {
        let output = &mut stream;
        let raft = match self.find_incarnation(node_id) {
            // A refused snapshot closes the connection, because its content follows.
            Err(error) if !matches!(request, IncarnationRequest::InstallSnapshot(_)) => {
                send_reply(output, Err::<(), _>(error)).await?;
                return Ok(stream);
            }
            result => result?,
        };
        match request {
            IncarnationRequest::Vote(request) => {
                send_reply(output, Ok(raft.vote(request).await?)).await?
            }
            IncarnationRequest::PreVote(request) => {
                send_reply(output, Ok(raft.pre_vote(request).await?)).await?
            }
            IncarnationRequest::TransferLeader(request) => {
                send_reply(output, Ok(raft.handle_transfer_leader(request).await?)).await?
            }
            IncarnationRequest::Fence(fence) => {
                send_reply(output, self.handle_fence(node_id, fence).await).await?
            }
            IncarnationRequest::Recover(options) => {
                send_reply(output, self.recover(node_id, &options).await).await?
            }
            IncarnationRequest::DiscardStorage => {
                send_reply(output, self.discard_storage(node_id).await).await?
            }
            IncarnationRequest::InstallSnapshot(vote) => {
                let read_snapshot = move || {
                    (
                        Applied::read_from(SyncIoBridge::new(stream.read_unframed())),
                        stream,
                    )
                };
                let applied;
                (applied, stream) = tokio::task::spawn_blocking(read_snapshot).await?;
                send_reply(
                    &mut stream,
                    self.install_snapshot(&raft, vote, applied?).await,
                )
                .await?
            }
        }
        Ok(stream)
    }

    async fn install_snapshot(
        &self,
        raft: &Raft,
        vote: Vote,
        applied: Applied,
    ) -> anyhow::Result<SnapshotResponse<Types>> {
        // openraft 0.10.2 keeps an uncommitted suffix that has a higher term than the snapshot but
        // ends before it (fixed upstream in da57e448e). A conflicting request truncates it.
        if let Some(last) = applied.progress.log_id {
            let entries = self
                .storage
                .log
                .clone()
                .try_get_log_entries(..last.index)
                .await?;
            if let Some(entry) = entries.iter().find(|entry| entry.log_id > last) {
                let request = AppendEntriesRequest {
                    vote,
                    prev_log_id: Some(LogId::new(last.leader_id, entry.log_id.index)),
                    entries: Vec::new(),
                    leader_commit: None,
                };
                let _conflict = raft.append_entries(request).await?;
            }
        }
        Ok(raft
            .install_full_snapshot(vote, Arc::new(applied).into_snapshot())
            .await?)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use anyhow::Context;
    use openraft::EntryPayload;
    use splitkey_link::{Authority, Endpoint, Role};

    use super::*;
    use crate::consensus::{Catalog, transport::retry_until, types::Entry};

    fn create_log_id(term: u64, index: u64) -> LogId {
        LogId::new(Vote::new(term, 1).leader_id, index)
    }

    async fn append_entry(raft: &Raft, prev_log_id: Option<LogId>, log_id: LogId) {
        let request = AppendEntriesRequest {
            vote: Vote::new_committed(log_id.leader_id.term, 1),
            prev_log_id,
            entries: vec![Entry {
                log_id,
                payload: EntryPayload::Blank,
            }],
            leader_commit: None,
        };
        assert_eq!(
            raft.append_entries(request).await.unwrap(),
            Ok(Some(log_id))
        );
    }

    #[tokio::test]
    async fn snapshot_replaces_a_shorter_log_with_a_higher_term() -> anyhow::Result<()> {
        let (authority, directory) = (Authority::generate()?, tempfile::tempdir()?);
        let credentials = authority.issue_parsed_credentials(
            Role::Origin,
            "origin",
            Duration::from_secs(3600),
        )?;
        // Without a silent origin to wait for, a recovery would replace this Raft node.
        let silent_listener = std::net::TcpListener::bind("127.0.0.1:0")?;
        let silent_origin = Endpoint {
            name: "silent".into(),
            address: silent_listener.local_addr()?.to_string(),
        };
        let catalog = Catalog::start(
            Default::default(),
            Endpoint::default(),
            vec![silent_origin],
            directory.path(),
            credentials,
        )?;
        let deadline = tokio::time::Instant::now() + Duration::from_secs(60);
        let raft = retry_until(deadline, || async {
            catalog.node.get_raft().context("loading")
        })
        .await?;

        append_entry(&raft, None, create_log_id(3, 0)).await;
        let mut applied = Applied::default();
        applied.progress.log_id = Some(create_log_id(2, 6));
        catalog
            .node
            .install_snapshot(&raft, Vote::new_committed(4, 1), applied)
            .await?;
        append_entry(&raft, Some(create_log_id(2, 6)), create_log_id(4, 7)).await;
        Ok(())
    }
}
