//! Chooses the next membership. No I/O.

use std::collections::{BTreeMap, BTreeSet};

use crate::consensus::types::{
    MAX_VOTERS, Member, Membership, NodeId, get_name, get_newest_members, is_majority,
};

#[derive(Clone, Copy, PartialEq)]
pub enum Health {
    /// It answers and has the log.
    CaughtUp,
    Behind,
    /// It has not answered for a long time.
    Lost,
}

/// Adds an incarnation as a learner, in place of any learner of the same origin.
pub fn plan_admission(current: &Membership, node_id: NodeId, member: Member) -> Membership {
    let voters = BTreeSet::from_iter(current.voter_ids());
    let mut members = clone_members(current);
    members.retain(|id, other| voters.contains(id) || other.endpoint.name != member.endpoint.name);
    members.insert(node_id, member);
    Membership::new(current.get_joint_config().clone(), members).expect("all voters are kept")
}

/// Returns the next step toward the best voters, which are its last voter set: first a joint
/// membership, then a uniform one.
pub fn plan_voter_change(
    current: &Membership,
    leaving_origin: Option<&str>,
    get_health: impl Fn(NodeId) -> Health,
) -> Option<Membership> {
    let current_sets = current.get_joint_config();
    let old_voters = current_sets.first()?;
    let is_caught_up = |node_id: &NodeId| get_health(*node_id) == Health::CaughtUp;
    let mut newest = get_newest_members(current);
    newest.retain(|name, _| Some(*name) != leaving_origin);

    let mut spares = newest.clone();
    let mut voters = BTreeSet::new();
    for voter in old_voters {
        if let Some((successor, _)) = spares.remove(get_name(current, voter)) {
            voters.insert(if is_caught_up(&successor) {
                successor
            } else {
                *voter
            });
        }
    }
    for spare in spares.into_values().map(|(id, _)| id).filter(is_caught_up) {
        if voters.len() >= MAX_VOTERS {
            match voters
                .iter()
                .copied()
                .find(|id| get_health(*id) == Health::Lost)
            {
                Some(lost) => voters.remove(&lost),
                None => break,
            };
        }
        voters.insert(spare);
    }
    if !is_majority(&voters, is_caught_up) {
        return None;
    }

    let mut members = clone_members(current);
    let voter_sets = if current_sets.contains(&voters) {
        members
            .retain(|id, _| voters.contains(id) || newest.values().any(|(newest, _)| newest == id));
        vec![voters]
    } else {
        vec![old_voters.clone(), voters]
    };
    let next = Membership::new(voter_sets, members).expect("all voters are kept");
    (next != *current).then_some(next)
}

fn clone_members(membership: &Membership) -> BTreeMap<NodeId, Member> {
    membership
        .nodes()
        .map(|(id, member)| (*id, member.clone()))
        .collect()
}
