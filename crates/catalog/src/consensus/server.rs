//! Answers the requests of other origins.

use std::{os::fd::AsFd, sync::Arc};

use futures::{StreamExt, stream::FuturesOrdered};
use openraft::{
    RaftLogReader,
    raft::{AppendEntriesRequest, AppendError, AppendResult, SnapshotResponse},
};
use serde::Serialize;
use splitkey_link::ServerStream;
use splitkey_pages::LostPages;
use tokio::{net::TcpStream, time::timeout};

use super::{
    barrier::serve_probes,
    errors::RequestError,
    messages::{IncarnationRequest, Request},
    network::AppendReply,
    node::{Node, Raft},
    recovery::read_unix_time,
    snapshot_transfer::{guard_transfer, receive_state, send_state},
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

/// Passes on a leader's contact without a log position, so that the reply waits for no disk write.
async fn submit_heartbeat(
    raft: &Raft,
    vote: Vote,
    leader_commit: Option<LogId>,
) -> anyhow::Result<AppendResult<Types>> {
    let request = AppendEntriesRequest {
        vote,
        prev_log_id: None,
        entries: Vec::new(),
        leader_commit,
    };
    Ok(raft.append_entries(request).await?)
}

impl Node {
    pub async fn serve_connection(
        self: Arc<Self>,
        peer_name: Arc<str>,
        mut stream: ServerStream,
    ) -> anyhow::Result<()> {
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
            if let Err(error) = self.transport.outdated_origins.check_origin(&peer_name) {
                return Ok(send_reply(output, Err::<(), _>(error)).await?);
            }
            match request {
                Request::AppendEntries(node_id, request) => {
                    appends.push_back(self.append_entries(node_id, request))
                }
                Request::GetPosition => send_reply(output, Ok(self.barrier.answer_probe())).await?,
                Request::ServeBarrier => {
                    send_reply(output, Ok(())).await?;
                    return serve_probes(stream, self.barrier.clone()).await;
                }
                Request::ReportSlowPeers(delays) => {
                    self.record_delay_report(&peer_name, delays);
                    send_reply(output, Ok(())).await?
                }
                Request::GetPages(hashes) => {
                    send_reply(output, self.find_pages(hashes).await).await?
                }
                Request::GetState => {
                    send_reply(output, Ok(())).await?;
                    let (stream, applied) = (stream.into_inner(), self.storage.state.get_applied());
                    let _guard = guard_transfer(stream.get_ref().0)?;
                    return Ok(send_state(stream, applied).await.map(drop)?);
                }
                Request::GetLatestFormat => send_reply(output, Ok(FormatVersion::LATEST)).await?,
                Request::GetTime => send_reply(output, read_unix_time()).await?,
                Request::GetClusterIdentity => {
                    send_reply(output, Ok(self.find_stored_identity())).await?
                }
                Request::CheckRevocation(key) => {
                    let revoked_keys = self.transport.credentials.subscribe_revocations();
                    let is_revoked = revoked_keys.borrow().contains(&key);
                    send_reply(output, anyhow::Ok(is_revoked)).await?
                }
                Request::GetDetailedReport => {
                    send_reply(output, self.get_detailed_report()).await?
                }
                Request::AcknowledgeEntry(member, log_id) => {
                    self.acknowledge_applied_entry(member, log_id).await;
                    send_reply(output, Ok(())).await?
                }
                Request::ProbeReadGroups => {
                    send_reply(output, self.wait_for_read_groups().await).await?
                }
                Request::ReserveLogSpace(length) => {
                    send_reply(output, self.reserve_log_space(length).await).await?
                }
                Request::CheckDurability(log_id) => {
                    let write = self.storage.log.wait_until_durable(log_id);
                    let result = timeout(self.transport.get_request_timeout() / 2, write).await;
                    send_reply(output, result.map_err(Into::into)).await?
                }
                Request::ListReachableMembers => {
                    send_reply(output, Ok(self.list_reachable_members().await)).await?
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

    /// An applied entry is committed already, so it may be acknowledged before it is durable here.
    /// That lets an origin whose disk refuses writes follow the leader past a snapshot.
    fn has_applied(&self, log_id: Option<LogId>) -> bool {
        let applied = self.storage.state.get_applied();
        applied.progress.history.has_prefix(log_id)
    }

    /// A learner must not be promoted without its disk, and a leader checks that only since catalog format 8.
    fn may_skip_disk(&self, node_id: NodeId) -> bool {
        let applied = self.storage.state.get_applied();
        applied.catalog.get_format_version() >= FormatVersion::EIGHTH
            || (applied.progress.membership.voter_ids()).any(|voter| voter == node_id)
    }

    /// Precedes the acknowledgement of the applied entry `log_id`.
    async fn wait_for_required_write(&self, node_id: NodeId, log_id: Option<LogId>) {
        if !self.may_skip_disk(node_id) {
            self.storage.log.wait_until_durable(log_id).await;
        }
    }

    /// After a new vote, openraft accepts entries that are not durable yet.
    async fn append_entries(
        &self,
        node_id: NodeId,
        request: AppendEntriesRequest<Types>,
    ) -> anyhow::Result<AppendReply> {
        let raft = self.find_incarnation(node_id)?;
        let (vote, leader_commit) = (request.vote, request.leader_commit);
        let acknowledge_applied = async |log_id: Option<LogId>| {
            let result = submit_heartbeat(&raft, vote, leader_commit).await?;
            self.wait_for_required_write(node_id, log_id).await;
            anyhow::Ok(AppendReply::from(result.map(|_| log_id)))
        };
        if request.entries.is_empty() && self.has_applied(request.prev_log_id) {
            return acknowledge_applied(request.prev_log_id).await;
        }
        let is_probe =
            (request.prev_log_id).is_none_or(|log_id| log_id.leader_id != request.vote.leader_id);
        let last_log_id = (request.entries.last())
            .map(|entry| entry.log_id)
            .filter(|_| is_probe);
        let write_entries = async {
            let result = raft.append_entries(request).await?;
            if let Ok(log_id) = result
                && !(self.has_applied(log_id) && self.may_skip_disk(node_id))
            {
                self.storage.log.wait_until_durable(log_id).await;
            }
            Ok(result.into())
        };
        // A new leader sends nothing more before the reply to its probe.
        let wait_for_commit = async {
            loop {
                tokio::time::sleep(self.config.election_timeout).await;
                if self.may_skip_disk(node_id) && self.has_applied(last_log_id) {
                    break;
                }
            }
        };
        tokio::select! {
            reply = write_entries => reply,
            () = wait_for_commit, if last_log_id.is_some() => acknowledge_applied(last_log_id).await,
        }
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
                send_reply(output, self.recover(node_id, None, &options).await).await?
            }
            IncarnationRequest::DiscardStorage => {
                send_reply(output, self.discard_storage(node_id).await).await?
            }
            IncarnationRequest::AwaitOrigin(origin) => {
                send_reply(output, self.await_origin(node_id, origin).await).await?
            }
            IncarnationRequest::InstallSnapshot(vote) => {
                let applied;
                let store = self.storage.state.pages.get_current().store;
                (applied, stream) = receive_state(stream, store, LostPages::Accepted).await?;
                let log_id = applied.progress.log_id;
                let reply = self.install_snapshot(&raft, vote, applied).await;
                self.wait_for_required_write(node_id, log_id).await;
                send_reply(&mut stream, reply).await?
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
        if self.has_applied(applied.progress.log_id) {
            return Ok(SnapshotResponse::new(
                match submit_heartbeat(raft, vote, None).await? {
                    Err(AppendError::HigherVote(higher_vote)) => higher_vote,
                    _ => vote,
                },
            ));
        }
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
    use std::{fs, net::TcpListener, path::Path, pin::pin, time::Duration};

    use anyhow::Context;
    use openraft::EntryPayload;
    use splitkey_link::{Authority, Endpoint, Role};

    use super::*;
    use crate::consensus::{Catalog, storage::Storage, transport::retry_until, types::Entry};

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

    async fn start_follower(directory: &Path) -> anyhow::Result<(Catalog, Raft, TcpListener)> {
        let credentials = Authority::generate()?.issue_parsed_credentials(
            Role::Origin,
            "origin",
            Duration::from_secs(3600),
        )?;
        // Without a silent origin to wait for, a recovery would replace this Raft node.
        let silent_listener = TcpListener::bind("127.0.0.1:0")?;
        let silent_origin = Endpoint {
            name: "silent".into(),
            address: silent_listener.local_addr()?.to_string(),
        };
        let catalog = Catalog::start(
            Default::default(),
            Endpoint::default(),
            vec![silent_origin],
            directory,
            credentials,
        )?;
        let deadline = tokio::time::Instant::now() + Duration::from_secs(60);
        let raft = retry_until(deadline, || async {
            catalog.node.get_raft().context("loading")
        })
        .await?;
        Ok((catalog, raft, silent_listener))
    }

    #[tokio::test]
    async fn new_vote_acknowledges_no_unwritten_entry() -> anyhow::Result<()> {
        let directory = tempfile::tempdir()?;
        let (catalog, raft, _listener) = start_follower(directory.path()).await?;
        // The log file cannot be created while a directory has its temporary name.
        let blocking_path = directory.path().join("log.tmp");
        fs::create_dir(&blocking_path)?;
        let send_entries = |term, entries| {
            let request = AppendEntriesRequest {
                vote: Vote::new_committed(term, 1),
                prev_log_id: None,
                entries,
                leader_commit: None,
            };
            catalog.node.append_entries(*raft.node_id(), request)
        };
        let entry = Entry {
            log_id: create_log_id(1, 0),
            payload: EntryPayload::Blank,
        };
        let mut reply = pin!(send_entries(1, vec![entry]));
        let send_new_vote = async {
            while catalog.node.storage.log.get_last_log_id().is_none() {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
            send_entries(2, Vec::new()).await.unwrap();
            tokio::time::sleep(Duration::from_millis(500)).await;
        };
        tokio::select! {
            _ = &mut reply => panic!("an unwritten entry was acknowledged"),
            () = send_new_vote => {}
        }
        fs::remove_dir(blocking_path)?;
        assert!(matches!(reply.await?, AppendReply::Accepted(Some(_))));
        Ok(())
    }

    #[tokio::test]
    async fn restart_of_raft_replaces_no_rejected_file() -> anyhow::Result<()> {
        let directory = tempfile::tempdir()?;
        drop(Storage::open(directory.path(), Default::default(), 0)?);
        let paths = ["log", "snapshot"].map(|name| directory.path().join(name));
        for path in &paths {
            fs::write(path, "unreadable")?;
        }
        let (catalog, raft, _listener) = start_follower(directory.path()).await?;
        let node = &catalog.node;
        node.set_election_timeout(Duration::from_secs(1)).await?;
        node.await_origin(*raft.node_id(), Endpoint::default())
            .await?;
        for path in paths {
            assert_eq!(fs::read(path)?, b"unreadable");
        }
        Ok(())
    }

    #[tokio::test]
    async fn snapshot_replaces_a_shorter_log_with_a_higher_term() -> anyhow::Result<()> {
        let directory = tempfile::tempdir()?;
        let (catalog, raft, _listener) = start_follower(directory.path()).await?;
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
