//! Decides whether a recovery may proceed, who coordinates it and what it writes. No I/O.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
};

use serde::{Deserialize, Serialize};
use splitkey_link::Endpoint;

use crate::consensus::{
    membership::plan::MAX_VOTERS,
    storage::DiskCondition,
    types::{
        LogId, Member, Membership, NodeId, get_name, get_newest_members, get_voter_names,
        is_majority, is_quorum,
    },
};

/// What an origin knows without a quorum.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    pub node_id: NodeId,
    pub condition: DiskCondition,
    pub epoch: u64,
    pub last_log_id: Option<LogId>,
    pub applied: Option<LogId>,
    /// The last membership in the log, committed or not.
    pub membership: Membership,
}

/// Reports by origin name.
pub type Reports = BTreeMap<String, Report>;

/// What an operator permits beyond automatic recovery.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RecoveryOverride {
    /// Origins that are stopped for good.
    pub lost_origins: BTreeSet<String>,
    /// Proceed even if the lost, empty and damaged disks are a majority of the voters.
    pub accept_data_loss: bool,
}

#[derive(Debug, PartialEq, thiserror::Error)]
pub enum Obstacle {
    #[error(
        "no reachable origin has a catalog; if this is a new cluster, run `splitkey bootstrap`"
    )]
    NoCatalog,
    #[error("a majority of the voters is running and needs no recovery")]
    QuorumIsRunning,
    #[error(
        "recovery waits for {}; if lost for good, run `splitkey recover --without {}`",
        .0.join(", "), .0.join(",")
    )]
    Unreachable(Vec<String>),
    #[error(
        "the catalogs of a majority of the voters ({}) are lost or damaged, so confirmed publishes \
         may be missing; restore a disk or run `splitkey recover --accept-data-loss`",
        .0.join(", ")
    )]
    MajorityLost(Vec<String>),
    #[error("{0} is running, so it cannot be left out")]
    NotLost(String),
    #[error("{0} already has a catalog")]
    AlreadyBootstrapped(String),
    #[error("{0} has a damaged catalog; to start a new cluster, empty its data directory")]
    Damaged(String),
    #[error("bootstrap needs every origin, and cannot reach {0}")]
    BootstrapIncomplete(String),
}

/// The membership that starts a new epoch, by origin name.
#[derive(Debug, PartialEq)]
pub struct Plan {
    pub coordinator: String,
    /// The origins that must be fenced.
    pub participants: BTreeSet<String>,
    pub voter_sets: Vec<BTreeSet<String>>,
    pub members: Vec<Endpoint>,
}

impl Report {
    fn is_voter(&self, name: &str) -> bool {
        self.membership
            .voter_ids()
            .any(|voter| get_name(&self.membership, &voter) == name)
    }

    fn can_win_election(&self, reports: &Reports) -> bool {
        let would_grant_vote = |voter: &NodeId| {
            reports
                .values()
                .any(|other| other.node_id == *voter && other.last_log_id <= self.last_log_id)
        };
        self.membership
            .voter_ids()
            .any(|voter| voter == self.node_id)
            && is_quorum(self.membership.get_joint_config(), would_grant_vote)
    }
}

/// `configured` lists the origins in the configuration file, which no disk rollback affects.
pub fn plan_recovery(
    reports: &Reports,
    configured: &[Endpoint],
    options: &RecoveryOverride,
) -> Result<Plan, Obstacle> {
    let (coordinator, newest) = reports
        .iter()
        .filter(|(_, report)| report.last_log_id.is_some())
        .max_by_key(|(name, report)| (report.last_log_id, report.is_voter(name), Reverse(*name)))
        .ok_or(Obstacle::NoCatalog)?;
    if reports
        .values()
        .any(|report| report.can_win_election(reports))
    {
        return Err(Obstacle::QuorumIsRunning);
    }
    let is_lost = |name: &String| options.lost_origins.contains(name);
    if let Some(name) = reports.keys().find(|name| is_lost(name)) {
        return Err(Obstacle::NotLost(name.clone()));
    }
    let members = get_newest_members(&newest.membership);
    let mut voter_sets = get_voter_names(&newest.membership);

    // The newest reported membership may still be old, as on a disk from before the cluster grew.
    // So the configured origins that it does not know must not be able to hide a newer one.
    let is_silent = |name: &&String| !reports.contains_key(*name) && !is_lost(name);
    let configured_names = configured.iter().map(|endpoint| &endpoint.name);
    let reporting_count = configured_names
        .clone()
        .filter(|name| reports.contains_key(*name))
        .count();
    let unknown_names = configured_names.filter(|name| !members.contains_key(name.as_str()));
    let mut silent = BTreeSet::from_iter(unknown_names.filter(is_silent));
    if silent.len() < reporting_count {
        silent.clear();
    }
    silent.extend(voter_sets.iter().flatten().filter(is_silent));
    if !silent.is_empty() {
        return Err(Obstacle::Unreachable(silent.into_iter().cloned().collect()));
    }

    let lacks_data = |name: &String| {
        reports
            .get(name)
            .is_none_or(|report| report.condition != DiskCondition::Intact)
    };
    if let Some(voters) = voter_sets
        .iter()
        .find(|voters| is_majority(voters, lacks_data))
        && !options.accept_data_loss
    {
        return Err(Obstacle::MajorityLost(
            voters
                .iter()
                .filter(|name| lacks_data(name))
                .cloned()
                .collect(),
        ));
    }

    voter_sets
        .iter_mut()
        .for_each(|voters| voters.retain(|name| !is_lost(name)));
    voter_sets.retain(|voters| !voters.is_empty());
    voter_sets.dedup();
    // Only a voter can be elected. The leader drops this extra set with its next membership change.
    if !newest.is_voter(coordinator) {
        voter_sets.push([coordinator.clone()].into());
    }
    Ok(Plan {
        coordinator: coordinator.clone(),
        participants: voter_sets.iter().flatten().cloned().collect(),
        voter_sets,
        members: members
            .into_values()
            .map(|(_, member)| member.endpoint.clone())
            .collect(),
    })
}

/// Plans a new cluster of `origins`, which include `coordinator`.
pub fn plan_bootstrap(
    reports: &Reports,
    origins: &[Endpoint],
    coordinator: &str,
) -> Result<Plan, Obstacle> {
    if let Some((name, _)) = reports
        .iter()
        .find(|(_, report)| report.last_log_id.is_some())
    {
        return Err(Obstacle::AlreadyBootstrapped(name.clone()));
    }
    for origin in origins {
        let report = reports
            .get(&origin.name)
            .ok_or_else(|| Obstacle::BootstrapIncomplete(origin.to_string()))?;
        if report.condition == DiskCondition::Damaged {
            return Err(Obstacle::Damaged(origin.name.clone()));
        }
    }
    let mut names = Vec::from_iter(origins.iter().map(|origin| origin.name.clone()));
    names.sort_by_key(|name| name != coordinator);
    Ok(Plan {
        coordinator: coordinator.to_owned(),
        voter_sets: vec![names.iter().take(MAX_VOTERS).cloned().collect()],
        participants: names.into_iter().collect(),
        members: origins.to_vec(),
    })
}

impl Plan {
    /// Builds the membership entry at `index`. `coordinator` need not be among `self.members`.
    pub fn build_membership(
        &self,
        coordinator: &Endpoint,
        index: u64,
        get_node_id: impl Fn(&str) -> NodeId,
    ) -> Membership {
        let endpoints = [coordinator].into_iter().chain(&self.members);
        let members = BTreeMap::from_iter(endpoints.map(|endpoint| {
            let member = Member {
                endpoint: endpoint.clone(),
                admission_index: index,
            };
            (&endpoint.name, (get_node_id(&endpoint.name), member))
        }));
        let get_node_ids =
            |names: &BTreeSet<String>| names.iter().map(|name| members[name].0).collect();
        let voter_sets = self.voter_sets.iter().map(get_node_ids).collect();
        Membership::new(voter_sets, BTreeMap::from_iter(members.into_values()))
            .expect("each voter is a member")
    }
}
