//! What other modules see of the cluster.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use splitkey_link::Endpoint;

use super::{
    storage::Progress,
    transport::Transport,
    types::{get_newest_members, get_voter_names, is_quorum},
};

/// The committed membership and the leader, as this origin last saw them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterView {
    /// The leader's name, while this origin hears from one.
    pub leader: Option<String>,
    pub term: u64,
    /// One per origin, sorted by name.
    pub members: Vec<OriginMember>,
    /// Changes whenever a voter is added, removed or replaced by its next incarnation.
    pub voters_version: u64,
    /// The voters' names: one set, or several during a membership change.
    pub voter_sets: Vec<BTreeSet<String>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OriginMember {
    pub endpoint: Endpoint,
    /// Changes with each restart.
    pub node_id: u64,
    /// False from an origin's readmission after a restart until its promotion.
    pub is_voter: bool,
}

impl ClusterView {
    pub(super) fn new(progress: &Progress, leader: Option<String>, transport: &Transport) -> Self {
        let membership = progress.membership.membership();
        let members = get_newest_members(membership).into_values();
        Self {
            leader,
            term: progress.log_id.map_or(0, |log_id| log_id.leader_id.term),
            members: members
                .map(|(node_id, member)| OriginMember {
                    endpoint: transport.resolve_endpoint(&member.endpoint),
                    node_id,
                    is_voter: membership.voter_ids().any(|voter| voter == node_id),
                })
                .collect(),
            voters_version: progress.voters_version,
            voter_sets: get_voter_names(membership),
        }
    }

    /// Returns whether the origins whose names satisfy `is_counted` are a majority of the voters.
    pub fn is_quorum(&self, is_counted: impl Fn(&str) -> bool) -> bool {
        is_quorum(&self.voter_sets, |name| is_counted(name))
    }
}
