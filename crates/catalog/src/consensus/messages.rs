//! The requests between origins. postcard encodes by position, so new variants go last.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use openraft::raft::{AppendEntriesRequest, TransferLeaderRequest, VoteRequest};
use serde::{Deserialize, Serialize};
use splitkey_link::{Endpoint, rpc::RequestId};
use splitkey_pages::PageHash;

use super::types::{LogId, NodeId, Proposal, Types, Vote};
use crate::state::Command;

/// By the name of an origin, how much later than its round trip its answers arrive on average.
pub type PeerDelays = BTreeMap<String, Duration>;

/// The reply to each request is a [`Reply`](super::errors::Reply).
#[derive(Serialize, Deserialize)]
pub enum Request {
    GetPosition,
    Reserved1(Reserved),
    AppendEntries(NodeId, AppendEntriesRequest<Types>),
    Reserved3(Reserved),
    ToLeader(LeaderRequest),
    /// Refused by every other incarnation of the origin.
    ToIncarnation(NodeId, IncarnationRequest),
    GetLatestFormat,
    GetDetailedReport,
    /// Tells a member of a read group, or its successor, that an entry is committed.
    AcknowledgeEntry(NodeId, Option<LogId>),
    /// Succeeds if the origin reaches a majority and every read group.
    ProbeReadGroups,
    /// Returns whether the log has space for this many bytes.
    ReserveLogSpace(u64),
    /// Returns the Unix time in seconds.
    GetTime,
    /// Returns whether the origin knows this revocation key as revoked.
    CheckRevocation(String),
    Reserved13(Reserved),
    /// Returns the identity on the origin's disk.
    GetClusterIdentity,
    /// After the reply, the connection carries only the barrier's frames.
    ServeBarrier,
    /// Tells the leader which peers answer the sender late. Since catalog format 7.
    ReportSlowPeers(PeerDelays),
    /// Returns the records of those of the pages that the origin has. Since catalog format 7.
    GetPages(Vec<PageHash>),
    /// After the reply, the origin sends its applied state as a snapshot. Since catalog format 7.
    GetState,
    /// Succeeds if the origin's disk has the log up to this entry. Since catalog format 8.
    CheckDurability(Option<LogId>),
    /// Returns the names of the members that answer the origin. Since catalog format 8.
    ListReachableMembers,
}

/// Keeps the index of a variant that no supported release sends.
#[derive(Serialize, Deserialize)]
pub enum Reserved {}

#[derive(Serialize, Deserialize)]
pub enum IncarnationRequest {
    Vote(VoteRequest<Types>),
    PreVote(VoteRequest<Types>),
    TransferLeader(TransferLeaderRequest<Types>),
    /// Followed on the stream by a [snapshot](super::snapshot_transfer).
    InstallSnapshot(Vote),
    Reserved(Reserved),
    DiscardStorage,
    Fence(Fence),
    Recover(RecoveryOverride),
    /// Ends the incarnation, and makes the next recovery wait for this origin.
    AwaitOrigin(Endpoint),
}

#[derive(Clone, Serialize, Deserialize)]
pub enum LeaderRequest {
    Propose(Proposal),
    AddOrigin(Endpoint),
    RemoveOrigin(String),
    /// Commits `command` after every read group has acknowledged a `Prepare`.
    PrepareAndPropose {
        command: Command,
        voters_version: Option<u64>,
    },
    DeclareStopped(BTreeSet<String>),
    /// In catalog format 3, it replaces the variants that [`MemberChange`] has too.
    ChangeMembers(RequestId, MemberChange),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum MemberChange {
    /// Admits a running origin as a learner. The leader promotes it if a vote is free.
    AddOrigin(Endpoint),
    RemoveOrigin(String),
    /// Dissolves the read groups of these regions, whose origins must all be stopped.
    DeclareStopped(BTreeSet<String>),
}

impl MemberChange {
    pub(super) fn into_request(self, id: Option<RequestId>) -> LeaderRequest {
        match (id, self) {
            (Some(id), change) => LeaderRequest::ChangeMembers(id, change),
            (None, Self::AddOrigin(endpoint)) => LeaderRequest::AddOrigin(endpoint),
            (None, Self::RemoveOrigin(name)) => LeaderRequest::RemoveOrigin(name),
            (None, Self::DeclareStopped(regions)) => LeaderRequest::DeclareStopped(regions),
        }
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Fence {
    pub epoch: u64,
    pub is_bootstrap: bool,
}

/// What an operator permits beyond automatic recovery.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RecoveryOverride {
    /// Origins that are stopped for good.
    pub lost_origins: BTreeSet<String>,
    /// Proceed even if the lost, empty and damaged disks are half of the voters or more, or if two
    /// logs have diverged.
    pub accept_data_loss: bool,
}
