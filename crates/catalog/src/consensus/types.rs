//! The types that openraft is instantiated with.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
    io::{self, Read, Write},
};

use bytes::Bytes;
use openraft::alias;
use serde::{Deserialize, Serialize};
use splitkey_link::Endpoint;

use super::encoding::{decode_message, encode_message};
use crate::state::{Command, Outcome};

openraft::declare_raft_types!(
    /// The response is `None` for an entry that applied no command.
    pub Types: D = Proposal, R = Option<Outcome>, Node = Member
);

/// Names one incarnation of an origin. It is random, and never used again after a restart, so Raft
/// only ever sees nodes that stop for good.
pub type NodeId = u64;
pub type LeaderId = alias::LeaderIdOf<Types>;
pub type LogId = alias::LogIdOf<Types>;
pub type Vote = alias::VoteOf<Types>;
pub type Entry = alias::EntryOf<Types>;
pub type Membership = openraft::Membership<NodeId, Member>;
pub type StoredMembership = alias::StoredMembershipOf<Types>;
pub type RaftMetrics = openraft::RaftMetrics<Types>;

pub const MAX_VOTERS: usize = 5;

/// Each recovery starts a new epoch, whose terms exceed all terms of earlier epochs. Only the epoch
/// is stored on disk, so an election needs no disk write.
pub const TERMS_PER_EPOCH: u64 = 1_000_000_000;

pub fn get_epoch(leader_id: &LeaderId) -> u64 {
    leader_id.term / TERMS_PER_EPOCH
}

/// Lower IDs are placeholders for the members that were absent from a recovery.
const MIN_NODE_ID: NodeId = 1 << 16;

/// Returns 53 random bits, which survive a JSON parser that reads numbers as doubles.
pub fn generate_node_id() -> NodeId {
    rand::random_range(MIN_NODE_ID..1 << 53)
}

pub fn is_placeholder_id(node_id: NodeId) -> bool {
    node_id < MIN_NODE_ID
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub endpoint: Endpoint,
    /// Exceeds the index of every entry that an earlier incarnation of this origin acknowledged.
    pub admission_index: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Proposal {
    /// An encoded `Command`, so that the consensus thread only copies bytes.
    pub command: Bytes,
    /// If set, the command is skipped unless the voters still have this version.
    pub voters_version: Option<u64>,
}

impl Proposal {
    pub fn new(command: &Command, voters_version: Option<u64>) -> Self {
        Self {
            command: encode_message(command).into(),
            voters_version,
        }
    }
}

impl fmt::Display for Proposal {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "command of {} bytes", self.command.len())
    }
}

pub fn is_majority<T>(voters: &BTreeSet<T>, is_counted: impl Fn(&T) -> bool) -> bool {
    voters.iter().filter(|voter| is_counted(voter)).count() > voters.len() / 2
}

/// A quorum is a majority of each voter set. There are several during a membership change.
pub fn is_quorum<T>(voter_sets: &[BTreeSet<T>], is_counted: impl Fn(&T) -> bool) -> bool {
    !voter_sets.is_empty()
        && voter_sets
            .iter()
            .all(|voters| is_majority(voters, &is_counted))
}

/// Returns the name of the origin that `node_id` is an incarnation of.
pub fn get_name<'a>(membership: &'a Membership, node_id: &NodeId) -> &'a str {
    let member = membership.get_node(node_id);
    &member
        .expect("openraft requires a node for each voter")
        .endpoint
        .name
}

/// Returns the voter sets by origin name.
pub fn get_voter_names(membership: &Membership) -> Vec<BTreeSet<String>> {
    let get_names = |voters: &BTreeSet<NodeId>| {
        voters
            .iter()
            .map(|voter| get_name(membership, voter).to_owned())
            .collect()
    };
    membership
        .get_joint_config()
        .iter()
        .map(get_names)
        .collect()
}

/// Returns the most recently admitted incarnation of each origin, by name.
pub fn get_newest_members(membership: &Membership) -> BTreeMap<&str, (NodeId, &Member)> {
    let mut members = Vec::from_iter(membership.nodes());
    members.sort_by_key(|(_, member)| member.admission_index);
    members
        .into_iter()
        .map(|(node_id, member)| (member.endpoint.name.as_str(), (*node_id, member)))
        .collect()
}

/// The IDs of all entries of a log, compacted ones included, as the last index of each leader.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LogHistory(BTreeMap<LeaderId, u64>);

impl LogHistory {
    pub fn insert(&mut self, log_id: LogId) {
        let last_index = self.0.entry(log_id.leader_id).or_default();
        *last_index = log_id.index.max(*last_index);
    }

    /// Returns whether a log that ends with `last_log_id` is a prefix of this one.
    pub fn has_prefix(&self, last_log_id: Option<LogId>) -> bool {
        last_log_id.is_none_or(|log_id| self.0.get(&log_id.leader_id) >= Some(&log_id.index))
    }

    /// Returns whether this log has a recovery with `accept_data_loss` that the log `other` lacks.
    /// Only such a recovery appends two entries in its epoch's first term, in which nobody leads.
    pub fn has_accepted_loss_since(&self, other: &Self) -> bool {
        let mut leaders = self.0.iter().skip(1).zip(self.0.values());
        leaders.any(|((leader_id, last_index), previous_index)| {
            leader_id.term.is_multiple_of(TERMS_PER_EPOCH)
                && *last_index > previous_index + 1
                && !other.0.contains_key(leader_id)
        })
    }

    /// Returns whether this log has all of the log `earlier`. Returns `None` if either is unknown, or
    /// if a bootstrap or a restore has started this one anew.
    pub fn continues_log(&self, earlier: &Self) -> Option<bool> {
        let (leader_id, index) = earlier.0.last_key_value()?;
        (self.has_same_bootstrap(earlier))
            .then(|| self.has_prefix(Some(LogId::new(*leader_id, *index))))
    }

    /// Writes the history after a catalog snapshot.
    pub fn write_trailer(&self, mut output: impl Write) -> io::Result<()> {
        output.write_all(&encode_message(self))
    }

    /// Reads the rest of `input`. The history is empty if an earlier release wrote the snapshot.
    pub fn read_trailer(mut input: impl Read) -> io::Result<Self> {
        let mut bytes = Vec::new();
        match input.read_to_end(&mut bytes)? {
            0 => Ok(Self::default()),
            _ => decode_message(&bytes),
        }
    }

    /// It is the origin that ran the bootstrap or the restore, under a random node ID.
    pub fn get_first_leader(&self) -> Option<&LeaderId> {
        self.0.keys().next()
    }

    pub fn has_same_bootstrap(&self, other: &Self) -> bool {
        self.get_first_leader() == other.get_first_leader()
    }

    /// Returns the random node ID that began the epoch of `log_id` in this log.
    pub fn get_recovery_id(&self, log_id: LogId) -> Option<NodeId> {
        let first_leader = self.iter_leaders(get_epoch(&log_id.leader_id)).next();
        first_leader.map(|leader_id| leader_id.node_id)
    }

    fn iter_leaders(&self, epoch: u64) -> impl DoubleEndedIterator<Item = &LeaderId> {
        (self.0.keys()).filter(move |leader_id| get_epoch(leader_id) == epoch)
    }

    /// Returns whether this log has the epoch in which the log `source` got the entry `log_id`. The
    /// first leader of an epoch has a random node ID, which tells two epochs of one number apart.
    pub fn has_epoch_of(&self, log_id: LogId, source: &Self) -> bool {
        let epoch = get_epoch(&log_id.leader_id);
        self.iter_leaders(epoch).next() == source.iter_leaders(epoch).next()
    }

    /// Returns the ID of the entry at `index`.
    pub fn find_log_id(&self, index: u64) -> Option<LogId> {
        let (leader_id, _) = self
            .0
            .iter()
            .find(|(_, last_index)| **last_index >= index)?;
        Some(LogId::new(*leader_id, index))
    }

    /// Returns whether a recovery or a bootstrap left the entry `log_id` of the log `source` out of
    /// this one. An entry that the last leader of its own epoch replaced was never committed, and an
    /// entry of this log's last epoch may still arrive.
    pub fn has_dropped(&self, log_id: LogId, source: &Self) -> bool {
        let epoch = get_epoch(&log_id.leader_id);
        let last_leader = self.iter_leaders(epoch).next_back();
        // If `last_leader` committed nothing, a later leader may have committed the entry. After an
        // accepted loss, that leader need not be in either log.
        let is_replaced = last_leader > Some(&log_id.leader_id)
            && last_leader >= source.iter_leaders(epoch).next_back()
            && !self.has_accepted_loss_since(source);
        let may_arrive = last_leader == self.0.keys().next_back();
        !(self.has_prefix(Some(log_id))
            || self.has_epoch_of(log_id, source) && (is_replaced || may_arrive))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_log_id((epoch, term, index): (u64, u64, u64)) -> LogId {
        LogId::new(
            Vote::new(epoch * TERMS_PER_EPOCH + term, 1).leader_id,
            index,
        )
    }

    /// `suffix` has each leader's epoch, term and last index.
    fn create_history(suffix: &[(u64, u64, u64)]) -> LogHistory {
        let mut history = LogHistory::default();
        for entry in [(1, 0, 0), (1, 1, 4)].iter().chain(suffix) {
            history.insert(create_log_id(*entry));
        }
        history
    }

    #[test]
    fn leader_that_committed_nothing_replaces_no_entry() {
        let command = create_log_id((1, 1, 5));
        let holder = create_history(&[(1, 1, 5)]);
        let committer = create_history(&[(1, 1, 5), (1, 3, 6)]);
        let recovered = create_history(&[(1, 2, 5), (2, 0, 6)]);
        let forced = create_history(&[(1, 2, 5), (2, 0, 7)]);
        assert!(!recovered.has_dropped(command, &holder));
        assert!(recovered.has_dropped(command, &committer));
        assert!(forced.has_dropped(command, &holder));
    }
}
