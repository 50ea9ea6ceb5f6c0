//! Chooses the next membership. No I/O.

use std::collections::{BTreeMap, BTreeSet};

use crate::consensus::types::{
    MAX_VOTERS, Member, Membership, NodeId, get_name, get_newest_members, is_majority,
};

/// The most votes that are no majority.
const MAX_REGION_VOTES: usize = MAX_VOTERS / 2;

#[derive(Clone, Copy, PartialEq)]
pub enum Health {
    /// It answers and has the log.
    CaughtUp,
    Behind,
    /// It has not answered for a long time.
    Lost,
}

/// The region that each origin has reported, by the origin's name.
pub type OriginRegions = BTreeMap<String, Option<String>>;

/// Adds an incarnation as a learner, in place of any learner of the same origin.
pub fn plan_admission(current: &Membership, node_id: NodeId, member: Member) -> Membership {
    let voters = BTreeSet::from_iter(current.voter_ids());
    let mut members = clone_members(current);
    members.retain(|id, other| voters.contains(id) || other.endpoint.name != member.endpoint.name);
    members.insert(node_id, member);
    Membership::new(current.get_joint_config().clone(), members).expect("all voters are kept")
}

/// Returns the next step toward the best voters, which are its last voter set: first a joint
/// membership, then a uniform one. With `spreading_leader`, healthy voters other than that one give up their
/// votes to end their region's majority.
pub fn plan_voter_change(
    current: &Membership,
    leaving_origin: Option<&str>,
    regions: &OriginRegions,
    spreading_leader: Option<NodeId>,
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
    let mut spares = Vec::from_iter(spares.into_values().map(|(id, _)| id).filter(is_caught_up));
    // No removal or restart may depend on the blob check of an optional change.
    let spreading_leader = spreading_leader.filter(|_| {
        leaving_origin.is_none() && voters == *old_voters && voters.iter().all(is_caught_up)
    });
    let get_region = |node_id: &NodeId| regions.get(get_name(current, node_id))?.as_ref();
    // The votes in the region of `node_id`.
    let count_votes = |voters: &BTreeSet<NodeId>, node_id: &NodeId| {
        (voters
            .iter()
            .filter(|voter| get_health(**voter) != Health::Lost))
        .filter(|voter| get_region(voter) == get_region(node_id))
        .count()
    };
    while let Some(index) =
        (0..spares.len()).min_by_key(|index| count_votes(&voters, &spares[*index]))
    {
        let spare = spares[index];
        if voters.len() >= MAX_VOTERS {
            let lost = voters.iter().find(|id| get_health(**id) == Health::Lost);
            let surplus = || {
                let origins = voters.iter().chain(&spares);
                let leader =
                    spreading_leader.filter(|_| can_spread_votes(origins.map(get_region)))?;
                (voters.iter())
                    .find(|id| **id != leader && count_votes(&voters, id) > MAX_REGION_VOTES)
            };
            match lost.or_else(surplus).copied() {
                Some(replaced) => voters.remove(&replaced),
                None => break,
            };
        }
        voters.insert(spare);
        spares.remove(index);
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

/// Tells whether origins of these regions can share the votes so that no region has a majority. `None` is a
/// region that is unset or not known yet.
fn can_spread_votes<'a>(regions: impl Iterator<Item = Option<&'a String>>) -> bool {
    let mut vote_counts = BTreeMap::<_, usize>::new();
    for region in regions {
        let count = vote_counts.entry(region).or_default();
        *count = MAX_REGION_VOTES.min(*count + 1);
    }
    !vote_counts.contains_key(&None) && vote_counts.values().sum::<usize>() >= MAX_VOTERS
}

fn clone_members(membership: &Membership) -> BTreeMap<NodeId, Member> {
    membership
        .nodes()
        .map(|(id, member)| (*id, member.clone()))
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Origin N is in the region `regions[N]`, and lost if that is in upper case. Origin 0 leads, and the
    /// first five vote. Returns the voters' regions once no step remains, and the number of moved votes.
    fn settle_voters(regions: &str) -> (String, usize) {
        let get_letter = |node_id: NodeId| regions.as_bytes()[node_id as usize] as char;
        let members = BTreeMap::from_iter((0..regions.len() as u64).map(|node_id| {
            let mut member = Member::default();
            member.endpoint.name = node_id.to_string();
            (node_id, member)
        }));
        let known_ids = members.keys().filter(|id| get_letter(**id) != '?');
        let origin_regions = OriginRegions::from_iter(known_ids.map(|id| {
            (
                id.to_string(),
                Some(get_letter(*id).to_lowercase().collect()),
            )
        }));
        let get_health = |node_id| match get_letter(node_id).is_uppercase() {
            true => Health::Lost,
            false => Health::CaughtUp,
        };
        let mut membership = Membership::new(vec![(0..5).collect()], members).unwrap();
        let mut step_count = 0;
        while let Some(next) =
            plan_voter_change(&membership, None, &origin_regions, Some(0), get_health)
        {
            (membership, step_count) = (next, step_count + 1);
            assert!(
                step_count <= 2,
                "{regions} takes more than one joint membership"
            );
        }
        assert!(membership.voter_ids().any(|voter| voter == 0));
        let mut letters = Vec::from_iter(membership.voter_ids().map(get_letter));
        letters.sort();
        let moved_count = membership.voter_ids().filter(|voter| *voter >= 5).count();
        (String::from_iter(letters), moved_count)
    }

    #[test]
    fn votes_move_only_to_end_a_regions_majority_or_to_replace_a_lost_voter() {
        for (regions, expected_voters, expected_moves) in [
            ("aaabbbcc", "aabbc", 1),
            ("aaaaabbc", "aabbc", 3),
            ("aaaaabcd", "aabcd", 3),
            ("aabbcd", "aabbc", 0),
            ("aaaaabbb", "aaaaa", 0),
            ("aaaaabc", "aaaaa", 0),
            ("aaabbc?", "aaabb", 0),
            ("aabbCabc", "aabbc", 1),
            ("aabCCaab", "aaabb", 2),
        ] {
            let expected = (expected_voters.to_owned(), expected_moves);
            assert_eq!(settle_voters(regions), expected, "{regions}");
        }
    }
}
