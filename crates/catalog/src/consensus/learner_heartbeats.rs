//! Omits most heartbeats to a learner that has the whole log (journal/quiet-origins.md).
//!
//! openraft has one interval for all members, but a learner starts no election, and no quorum counts its
//! replies. So the leader repeats the learner's last reply for a short time, while that connection is open.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use openraft::raft::AppendEntriesRequest;
use tokio::sync::watch;

use super::{
    position::SharedPosition,
    storage::Applied,
    transport::Connection,
    types::{LogId, NodeId, Types, Vote},
};
use crate::state::FormatVersion;

/// What a heartbeat without news tells a learner.
#[derive(Clone, Copy, PartialEq)]
pub struct IdleHeartbeat {
    vote: Vote,
    log_id: Option<LogId>,
}

#[derive(Clone)]
pub struct HeartbeatFilter {
    pub states: watch::Receiver<Arc<Applied>>,
    pub position: SharedPosition,
    /// For how long after an accepted heartbeat its repetitions are omitted.
    pub pause: Duration,
}

impl HeartbeatFilter {
    /// Returns `None` unless `target` is a learner, and every entry is applied here and stored there.
    pub fn classify_request(
        &self,
        target: NodeId,
        request: &AppendEntriesRequest<Types>,
    ) -> Option<IdleHeartbeat> {
        let (log_id, last_log_id) = (request.prev_log_id, self.position.lock().last_log_id);
        let applied = self.states.borrow();
        // Without a later entry, the applied membership is the one in force.
        let is_idle = request.entries.is_empty()
            && [request.leader_commit, last_log_id, applied.progress.log_id] == [log_id; 3]
            && (applied.progress.membership.voter_ids()).all(|voter| voter != target)
            // A learner of release 0.5.0 would take the pause for the loss of its leader.
            && applied.catalog.get_format_version() >= FormatVersion::EIGHTH;
        is_idle.then_some(IdleHeartbeat {
            vote: request.vote,
            log_id,
        })
    }
}

pub struct AcceptedHeartbeat {
    pub heartbeat: IdleHeartbeat,
    /// Until then, its repetitions are omitted.
    pub expiry_time: Instant,
    /// The learner closes it when it stops or is replaced.
    pub connection: Connection,
}

impl AcceptedHeartbeat {
    pub fn is_repeated_by(&mut self, heartbeat: Option<IdleHeartbeat>) -> bool {
        Some(self.heartbeat) == heartbeat
            && Instant::now() < self.expiry_time
            && self.connection.is_idle()
    }
}
