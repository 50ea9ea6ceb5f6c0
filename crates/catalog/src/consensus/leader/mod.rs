//! Requests that only the leader can execute, and their forwarding from other origins.

mod flow_control;
mod log_space;
mod preview;
mod quorum_loss;

use std::time::Duration;

use openraft::errors::{ClientWriteError, RaftError};
use serde::{Deserialize, Serialize};
use splitkey_link::{Endpoint, rpc::RequestId};
use tokio::time::{Instant, sleep, timeout};

pub use self::flow_control::FlowControl;
use super::{
    config::COMMIT_TIMEOUT,
    encoding::decode_message,
    errors::ProposeError,
    membership::Admission,
    messages::{LeaderRequest, MemberChange, Request},
    node::{Node, Raft},
    storage::Applied,
    transport::RETRY_INTERVAL,
    types::{NodeId, Proposal, RaftMetrics},
};
use crate::state::{Command, Outcome};

/// How long a request waits for a leader to be elected.
const LEADER_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Debug, thiserror::Error)]
#[error("the leader changed")]
pub struct LeaderChanged;

#[derive(Serialize, Deserialize)]
pub enum LeaderReply {
    /// The request had no effect and may be sent again.
    NotLeader,
    /// The outcome is `None` if the log skipped the command.
    Finished(Result<Option<Outcome>, ProposeError>),
}

impl LeaderReply {
    fn from_unknown_outcome(cause: impl std::fmt::Display) -> Self {
        Self::Finished(Err(ProposeError::Unknown(format!("{cause:#}"))))
    }
}

pub async fn write_proposal(raft: &Raft, proposal: Proposal) -> LeaderReply {
    match timeout(COMMIT_TIMEOUT, raft.client_write(proposal)).await {
        Ok(Ok(response)) => LeaderReply::Finished(Ok(response.data)),
        Ok(Err(RaftError::APIError(ClientWriteError::ForwardToLeader(_)))) => {
            LeaderReply::NotLeader
        }
        Ok(Err(error)) => LeaderReply::from_unknown_outcome(error),
        Err(_) => LeaderReply::from_unknown_outcome(format!(
            "no majority of the voters stored the entry within {COMMIT_TIMEOUT:?}"
        )),
    }
}

impl Node {
    /// Commits `command`, after a `Prepare` if read groups exist and it changes responses.
    pub async fn propose(
        &self,
        command: Command,
        proposal: Proposal,
    ) -> Result<Outcome, ProposeError> {
        let voters_version = proposal.voters_version;
        let is_skipped = |applied: &Applied| applied.catalog.get_read_groups().skips(&command);
        let mut needs_prepare = is_skipped(&self.storage.state.get_applied());
        if !needs_prepare {
            if let Some(outcome) = self.call_leader(LeaderRequest::Propose(proposal)).await? {
                return Ok(outcome);
            }
            // The first read group may be newer than this origin's state.
            needs_prepare = self
                .wait_for_barrier()
                .await
                .is_ok_and(|applied| is_skipped(&applied));
        }
        let outcome = match needs_prepare {
            true => {
                self.call_leader(LeaderRequest::PrepareAndPropose {
                    command,
                    voters_version,
                })
                .await?
            }
            false => None,
        };
        outcome.ok_or_else(|| ProposeError::NotCommitted("the voters or the leader changed".into()))
    }

    /// Repeats `request` at the next leader, which is harmless for every request.
    pub async fn call_leader(
        &self,
        request: LeaderRequest,
    ) -> Result<Option<Outcome>, ProposeError> {
        let deadline = Instant::now() + LEADER_TIMEOUT.max(3 * self.get_election_timeout());
        let is_proposal = matches!(
            request,
            LeaderRequest::Propose(_) | LeaderRequest::PrepareAndPropose { .. }
        );
        // Set once a former leader may have executed the request.
        let mut unknown_outcome = None;
        while Instant::now() < deadline {
            if let Some(leader) = self.find_leader() {
                tokio::select! {
                    reply = self.send_to_leader(&leader, request.clone()) => {
                        if let LeaderReply::Finished(result) = reply {
                            // The rejection of a repetition says nothing about the first proposal.
                            let has_effect = result.as_ref().is_ok_and(|outcome| outcome.as_ref().map_or(!is_proposal, Result::is_ok));
                            return unknown_outcome.filter(|_| !has_effect).map_or(result, Err);
                        }
                    }
                    () = self.wait_for_leader_loss(&leader) => {
                        unknown_outcome = Some(ProposeError::Unknown(format!("{} is no longer the leader", leader.name)));
                    }
                }
            }
            sleep(RETRY_INTERVAL).await;
        }
        Err(unknown_outcome
            .unwrap_or_else(|| ProposeError::NotCommitted(self.describe_unavailability())))
    }

    /// Returns once another origin leads, or none has for half an election timeout.
    async fn wait_for_leader_loss(&self, leader: &Endpoint) {
        let mut contact_time = Instant::now();
        while contact_time.elapsed() < self.get_election_timeout() / 2 {
            sleep(RETRY_INTERVAL).await;
            match self.find_leader() {
                Some(current) if current == *leader => contact_time = Instant::now(),
                Some(_) => return,
                None => {}
            }
        }
    }

    async fn send_to_leader(&self, leader: &Endpoint, request: LeaderRequest) -> LeaderReply {
        if leader.name == self.endpoint.name {
            return self.handle_leader_request(request).await;
        }
        let Ok(stream) = self.transport.acquire_connection(leader).await else {
            return LeaderReply::NotLeader;
        };
        let reply_timeout = COMMIT_TIMEOUT + self.transport.get_request_timeout();
        self.transport
            .exchange_messages(leader, stream, &Request::ToLeader(request), reply_timeout)
            .await
            .unwrap_or_else(LeaderReply::from_unknown_outcome)
    }

    pub async fn handle_leader_request(&self, request: LeaderRequest) -> LeaderReply {
        let Some((raft, metrics)) = self.get_leadership() else {
            return LeaderReply::NotLeader;
        };
        // A publish is bound to the voters that store its blobs. The commands of `recover` are not.
        if let LeaderRequest::Propose(Proposal { voters_version, .. })
        | LeaderRequest::PrepareAndPropose { voters_version, .. } = &request
            && voters_version.is_some()
            && let Err(error) = self.check_not_replaced()
        {
            return LeaderReply::Finished(Err(error));
        }
        let command = match &request {
            LeaderRequest::Propose(proposal) => match decode_message(&proposal.command) {
                Ok(command) => Some(command),
                Err(error) => {
                    return LeaderReply::Finished(Err(ProposeError::NotCommitted(
                        error.to_string(),
                    )));
                }
            },
            LeaderRequest::PrepareAndPropose { command, .. } => Some(command.clone()),
            _ => None,
        };
        let _guard = match &command {
            Some(command) => match self.preview_command(&raft, command).await {
                Ok(guard) => guard,
                Err(reply) => return reply,
            },
            None => None,
        };
        let (id, change) = match request {
            LeaderRequest::Propose(proposal) => {
                let (command, length) = (command.expect("it is decoded"), proposal.command.len());
                let _guards = match command.needs_prepare() {
                    true => (Some(self.admit_change(&raft, &command).await), None),
                    false => (None, self.admit_command(&raft, &command, length).await),
                };
                return self.write_if_space_remains(&raft, &metrics, proposal).await;
            }
            LeaderRequest::PrepareAndPropose {
                command,
                voters_version,
            } => {
                return self
                    .prepare_and_propose(&raft, command, voters_version)
                    .await;
            }
            LeaderRequest::DeclareStopped(regions) => (None, MemberChange::DeclareStopped(regions)),
            LeaderRequest::AddOrigin(endpoint) => (None, MemberChange::AddOrigin(endpoint)),
            LeaderRequest::RemoveOrigin(name) => (None, MemberChange::RemoveOrigin(name)),
            LeaderRequest::ChangeMembers(id, change) => (Some(id), change),
        };
        match self.execute_member_change(&raft, id, change).await {
            Ok(()) => LeaderReply::Finished(Ok(None)),
            // These requests are idempotent.
            Err(error) if !raft.is_leader() || error.is::<LeaderChanged>() => {
                LeaderReply::NotLeader
            }
            Err(error) => {
                LeaderReply::Finished(Err(ProposeError::NotCommitted(format!("{error:#}"))))
            }
        }
    }

    pub async fn write_if_space_remains(
        &self,
        raft: &Raft,
        metrics: &RaftMetrics,
        proposal: Proposal,
    ) -> LeaderReply {
        let membership = metrics.membership_config.membership();
        match (self.check_log_space(membership, proposal.command.len())).await {
            Ok(_permit) => write_proposal(raft, proposal).await,
            Err(error) => LeaderReply::Finished(Err(error)),
        }
    }

    async fn execute_member_change(
        &self,
        raft: &Raft,
        id: Option<RequestId>,
        change: MemberChange,
    ) -> anyhow::Result<()> {
        if let Some(id) = id {
            let proposal = Proposal::new(&change.create_command(id), None);
            match write_proposal(raft, proposal).await {
                LeaderReply::Finished(result) => result?.transpose()?,
                LeaderReply::NotLeader => anyhow::bail!(LeaderChanged),
            };
        }
        match change {
            MemberChange::AddOrigin(endpoint) => {
                self.admit_origin(raft, &endpoint, Admission::Operator(id))
                    .await
            }
            MemberChange::RemoveOrigin(name) => self.remove_origin(&name, id).await,
            MemberChange::DeclareStopped(regions) => self.declare_stopped(raft, &regions, id).await,
        }
    }

    /// If this origin is the leader, hands over to the reachable voter with the longest log.
    pub async fn transfer_leadership(&self) {
        self.transfer_leadership_to(|_| true).await
    }

    /// Like [`Self::transfer_leadership`], among the voters that satisfy `is_candidate`.
    pub async fn transfer_leadership_to(&self, is_candidate: impl Fn(&NodeId) -> bool) {
        let Some((raft, metrics)) = self.get_leadership() else {
            return;
        };
        let RaftMetrics {
            id,
            replication,
            membership_config,
            ..
        } = &metrics;
        let successor = membership_config
            .voter_ids()
            .filter(|voter| {
                voter != id && is_candidate(voter) && self.is_responsive(&metrics, *voter)
            })
            .max_by_key(|voter| {
                replication
                    .as_ref()
                    .and_then(|matched| *matched.get(voter)?)
            });
        if let Some(successor) = successor
            && raft.trigger().transfer_leader(successor).await.is_ok()
        {
            let has_successor =
                |metrics: &RaftMetrics| metrics.current_leader.is_some_and(|leader| leader != *id);
            let waiter = raft.wait(Some(self.transport.get_request_timeout()));
            let _ = waiter.metrics(has_successor, "leadership transfer").await;
        }
    }
}
