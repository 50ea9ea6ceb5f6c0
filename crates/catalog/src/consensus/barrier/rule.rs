//! Decides whether the applied state is fresh. No I/O and no clock.

use serde::{Deserialize, Serialize};

use crate::consensus::types::{LeaderId, LogId, Membership, NodeId, is_quorum};

/// An incarnation's answer to a read barrier. Each field is updated before Raft acts on it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Position {
    pub node_id: NodeId,
    /// The highest leader or candidate that it has accepted.
    pub vote: Option<LeaderId>,
    pub last_log_id: Option<LogId>,
    /// The last entry that it has applied or, as the leader, has let another node apply.
    pub committed: Option<LogId>,
}

impl Position {
    pub fn advance_committed(&mut self, log_id: Option<LogId>) {
        self.committed = self.committed.max(log_id);
    }

    /// Returns whether it is a leader that has committed an entry of its own term.
    pub fn is_established_leader(&self) -> bool {
        self.committed.is_some_and(|LogId { leader_id, .. }| {
            leader_id.node_id == self.node_id && Some(leader_id) == self.vote
        })
    }
}

/// Returns whether `positions` prove that no origin had applied an entry after `applied` before
/// the first of them was sampled. `membership` is the one in force at `applied`.
///
/// The entry after `applied` can only commit on a quorum that intersects every quorum of
/// `membership`. So either of two proofs is enough:
/// - A quorum has no later entry. This needs no leader.
/// - A leader has released no later entry, and a quorum has accepted no later leader. This does not
///   wait for writes in progress.
pub fn is_fresh(applied: Option<LogId>, membership: &Membership, positions: &[Position]) -> bool {
    let has_quorum = |is_counted: &dyn Fn(&Position) -> bool| {
        is_quorum(membership.get_joint_config(), |voter| {
            positions
                .iter()
                .any(|position| position.node_id == *voter && is_counted(position))
        })
    };
    has_quorum(&|position| position.last_log_id.max(position.committed) <= applied)
        || positions.iter().any(|leader| {
            leader.is_established_leader()
                && leader.committed <= applied
                && has_quorum(&|position| position.vote <= leader.vote)
        })
}
