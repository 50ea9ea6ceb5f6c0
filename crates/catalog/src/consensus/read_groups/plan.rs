//! Chooses the read groups. No I/O.

use std::{collections::BTreeSet, time::Duration};

use splitkey_link::Endpoint;

use crate::{
    consensus::{membership::plan::Health, types::NodeId},
    state::{GroupLayout, GroupMember},
};

/// A group of one origin would stop all publishing when that origin fails.
const MIN_GROUP_SIZE: usize = 2;

/// The newest incarnation of a member of the cluster.
pub struct Candidate {
    pub node_id: NodeId,
    pub endpoint: Endpoint,
    pub health: Health,
    /// Known if `health` is [`Health::CaughtUp`].
    pub region: Option<String>,
    pub is_slow: bool,
}

/// An incarnation joins its region's group once it has caught up. An origin that falls behind or
/// restarts stays as it is until it has caught up or is lost, so that a restart takes one change.
/// Every barrier of a group waits for each member, so a slow one leaves if the group can spare it.
pub fn plan_layout(
    current: &GroupLayout,
    candidates: impl IntoIterator<Item = Candidate>,
    lease: Option<Duration>,
) -> GroupLayout {
    let find_current = |name: &str| {
        current.groups.iter().find_map(|(region, members)| {
            let member = members.iter().find(|member| member.endpoint.name == name)?;
            Some((region.clone(), member.clone()))
        })
    };
    let (mut next, mut slow_members) = (GroupLayout::default(), Vec::new());
    for Candidate {
        node_id,
        endpoint,
        health,
        region,
        is_slow,
    } in candidates
    {
        let assignment = match health {
            Health::CaughtUp => region.map(|region| (region, GroupMember { node_id, endpoint })),
            Health::Behind => find_current(&endpoint.name),
            Health::Lost => None,
        };
        if let Some((region, member)) = assignment {
            slow_members.extend(is_slow.then(|| (region.clone(), node_id)));
            next.groups.entry(region).or_default().push(member);
        }
    }
    for (region, node_id) in slow_members {
        if let Some(members) =
            (next.groups.get_mut(&region)).filter(|members| members.len() > MIN_GROUP_SIZE)
        {
            members.retain(|member| member.node_id != node_id);
        }
    }
    next.groups
        .retain(|_, members| members.len() >= MIN_GROUP_SIZE);
    next.lease = lease.filter(|_| !next.groups.is_empty());
    next
}

/// Returns the regions whose group has a lease, and no origin in that region's `next` group.
pub fn list_evicted_groups(current: &GroupLayout, next: &GroupLayout) -> BTreeSet<String> {
    let evicted = current.groups.iter().filter(|(region, members)| {
        let mut successors = next.groups.get(*region).into_iter().flatten();
        current.lease.is_some()
            && !successors.any(|successor| {
                (members.iter()).any(|member| member.endpoint.name == successor.endpoint.name)
            })
    });
    evicted.map(|(region, _)| region.clone()).collect()
}
