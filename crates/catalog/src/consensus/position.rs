//! An incarnation's answer to a read barrier.

use std::sync::Arc;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::types::{LeaderId, LogId, NodeId};

pub type SharedPosition = Arc<Mutex<Position>>;

/// Each field is updated before Raft acts on it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Position {
    pub node_id: NodeId,
    /// The highest leader or candidate that it has accepted.
    pub vote: Option<LeaderId>,
    pub last_log_id: Option<LogId>,
    /// The last entry that it has applied, has acknowledged for its read group or, as the leader,
    /// has let another node apply.
    pub committed: Option<LogId>,
    /// The last entry that it has acknowledged for its read group. Only the barrier's replies carry it,
    /// beside the other fields.
    #[serde(skip)]
    pub acknowledged: Option<LogId>,
    /// If it is an established leader, each later entry of its log is
    /// [neutral](crate::state::ResponseEffect::is_neutral). It travels like `acknowledged`.
    #[serde(skip)]
    pub last_change_index: Option<u64>,
}

impl Position {
    pub fn advance_committed(&mut self, log_id: Option<LogId>) {
        self.committed = self.committed.max(log_id);
    }

    /// Returns the last entry that its group's barriers wait for. A discarded log resets `committed`.
    pub fn get_acknowledged(&self) -> Option<LogId> {
        self.acknowledged.min(self.committed)
    }

    /// Returns how many neutral entries end with `committed`, or fewer.
    pub fn count_neutral_entries(&self) -> u64 {
        (self.committed.zip(self.last_change_index)).map_or(0, |(committed, index)| {
            committed.index.saturating_sub(index)
        })
    }

    /// Returns the last entry up to `committed` that may change a response. It must be an established leader,
    /// whose own first entry is not neutral.
    pub fn get_last_committed_change(&self) -> Option<LogId> {
        let LogId { leader_id, index } = self.committed?;
        Some(LogId::new(leader_id, index - self.count_neutral_entries()))
    }

    /// Returns whether it is a leader that has committed an entry of its own term.
    pub fn is_established_leader(&self) -> bool {
        self.committed.is_some_and(|LogId { leader_id, .. }| {
            leader_id.node_id == self.node_id && Some(leader_id) == self.vote
        })
    }

    /// From now on, no regional barrier of `member`'s group accepts a state before the committed
    /// entry `log_id`. If this is a later incarnation, `member` has stopped and answers no barrier.
    pub fn acknowledge_entry(&mut self, member: NodeId, log_id: Option<LogId>) {
        if self.node_id == member {
            self.advance_committed(log_id);
            self.acknowledged = self.acknowledged.max(log_id);
        }
    }
}
