//! Decides whether a recovery may proceed, who coordinates it and what it writes. No I/O.

use std::collections::{BTreeMap, BTreeSet};

use splitkey_link::Endpoint;

use super::report::{
    Reports, find_newest_report, is_quorum_running, is_replaced, list_diverged_origins,
    may_have_outlived_replacement,
};
use crate::consensus::{
    messages::RecoveryOverride,
    storage::DiskCondition,
    types::{
        MAX_VOTERS, Member, Membership, NodeId, get_newest_members, get_voter_names, is_majority,
    },
};

#[derive(Debug, PartialEq, thiserror::Error)]
pub enum RecoveryError {
    #[error(
        "no reachable origin has a catalog; if this is a new cluster, run `splitkey bootstrap --first`"
    )]
    NoCatalog,
    #[error(
        "no reachable origin has a readable catalog; repair the disk of {0} and restart it, or \
         restore a backup"
    )]
    Unreadable(String),
    #[error("a majority of the voters is running and needs no recovery")]
    QuorumIsRunning,
    #[error(
        "recovery waits for {}; if lost for good, run `splitkey recover --without {}`",
        .0.join(", "), .0.join(",")
    )]
    Unreachable(Vec<String>),
    #[error(
        "the catalogs of half or more of the voters ({}) are lost, damaged or diverged, so \
         confirmed publishes may be missing; restart an origin with its intact disk, or run \
         `splitkey recover --accept-data-loss`",
        .0.join(", ")
    )]
    MajorityLost(Vec<String>),
    #[error(
        "the catalogs of {} have diverged from that of {newest}, and both may hold confirmed \
         publishes; run `splitkey recover --accept-data-loss` to continue with that of {newest}, \
         or first stop the origins of one side and move their catalog directories away",
        diverged.join(", ")
    )]
    Diverged {
        diverged: Vec<String>,
        newest: String,
    },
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
#[derive(Clone, Debug, PartialEq)]
pub struct Plan {
    pub coordinator: String,
    /// The origins that must be fenced: all that answered, whatever their role.
    pub participants: BTreeSet<String>,
    pub voter_sets: Vec<BTreeSet<String>>,
    pub members: Vec<Endpoint>,
}

/// Returns the origins that could hold a newer log than `reports` show: the members of the most
/// up-to-date log, and the origins in any configuration file.
pub fn list_known_origins(reports: &Reports) -> BTreeMap<&str, &Endpoint> {
    let members = (find_newest_report(reports).into_iter())
        .flat_map(|(_, newest)| get_newest_members(&newest.membership).into_values())
        .map(|(_, member)| &member.endpoint);
    let configured = (reports.values()).flat_map(|report| &report.details.configured);
    (members.chain(configured))
        .map(|endpoint| (endpoint.name.as_str(), endpoint))
        .collect()
}

pub fn plan_recovery(reports: &Reports, options: &RecoveryOverride) -> Result<Plan, RecoveryError> {
    let (coordinator, newest) = find_newest_report(reports).ok_or_else(|| {
        (reports.iter())
            .find(|(_, report)| report.condition == DiskCondition::Damaged)
            .map_or(RecoveryError::NoCatalog, |(name, _)| {
                RecoveryError::Unreadable(name.clone())
            })
    })?;
    if is_quorum_running(reports) {
        return Err(RecoveryError::QuorumIsRunning);
    }
    let is_lost = |name: &String| options.lost_origins.contains(name);
    if let Some(name) = reports.keys().find(|name| is_lost(name)) {
        return Err(RecoveryError::NotLost(name.clone()));
    }
    let members = get_newest_members(&newest.membership);
    let voter_sets = get_voter_names(&newest.membership);

    // Every reported membership may be obsolete, so the role that it gives a silent origin proves
    // nothing: a learner or a nonmember may have become a voter since.
    let known_names = list_known_origins(reports).into_keys().map(str::to_owned);
    let silent =
        Vec::from_iter(known_names.filter(|name| !reports.contains_key(name) && !is_lost(name)));
    if !silent.is_empty() {
        return Err(RecoveryError::Unreachable(silent));
    }

    let diverged = list_diverged_origins(reports);
    let was_left_out = |name: &String| match is_replaced(reports, name) {
        true => !may_have_outlived_replacement(reports, name, newest),
        false => newest.has_left_out(name, &reports[name]),
    };
    let lacks_data = |name: &String| {
        reports
            .get(name)
            .is_none_or(|report| report.condition != DiskCondition::Intact)
    };
    // Half of the voters hold every entry that this membership committed, but the other half may
    // have recovered without them. An origin that is copying this log has not.
    let is_catching_up = |name: &String| {
        (reports.get(name)).is_some_and(|report| {
            report.condition == DiskCondition::Empty && report.last_log_id.is_some()
        })
    };
    let lacks_majority = |voters: &BTreeSet<String>, excluded: &[String]| {
        is_majority(voters, |name| excluded.contains(name) || lacks_data(name))
            || !is_majority(voters, |name| {
                !excluded.contains(name) && (!lacks_data(name) || is_catching_up(name))
            })
    };
    // A diverged disk lacks what its origin has acknowledged with another disk.
    let needs_operator = !diverged.iter().all(was_left_out)
        || (voter_sets.iter())
            .any(|voters| lacks_majority(voters, &diverged) && !lacks_majority(voters, &[]));
    if needs_operator && !options.accept_data_loss {
        return Err(RecoveryError::Diverged {
            diverged,
            newest: coordinator.clone(),
        });
    }

    if let Some(voters) = voter_sets.iter().find(|voters| lacks_majority(voters, &[]))
        && !options.accept_data_loss
    {
        return Err(RecoveryError::MajorityLost(
            voters
                .iter()
                .filter(|name| lacks_data(name))
                .cloned()
                .collect(),
        ));
    }

    let excluded = Vec::from_iter(options.lost_origins.iter().cloned().chain(diverged));
    let mut plan = Plan {
        coordinator: coordinator.clone(),
        participants: reports.keys().cloned().collect(),
        voter_sets,
        members: members
            .into_values()
            .map(|(_, member)| member.endpoint.clone())
            .collect(),
    };
    plan.remove_voters(&excluded);
    // Only a voter can be elected. The leader drops this extra set with its next membership change.
    if !newest.is_voter(coordinator) {
        plan.voter_sets.push([coordinator.clone()].into());
    }
    Ok(plan)
}

/// Plans a new cluster of `origins`, which include `coordinator`.
pub fn plan_bootstrap(
    reports: &Reports,
    origins: &[Endpoint],
    coordinator: &str,
) -> Result<Plan, RecoveryError> {
    if let Some((name, _)) = reports
        .iter()
        .find(|(_, report)| report.last_log_id.is_some())
    {
        return Err(RecoveryError::AlreadyBootstrapped(name.clone()));
    }
    for origin in origins {
        let report = reports
            .get(&origin.name)
            .ok_or_else(|| RecoveryError::BootstrapIncomplete(origin.to_string()))?;
        if report.condition == DiskCondition::Damaged {
            return Err(RecoveryError::Damaged(origin.name.clone()));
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
    pub fn remove_voters(&mut self, names: &[String]) {
        for voters in &mut self.voter_sets {
            voters.retain(|name| !names.contains(name));
        }
        self.voter_sets.retain(|voters| !voters.is_empty());
        self.voter_sets.dedup();
    }

    /// Builds the membership entry at `index`. `coordinator` need not be among `self.members`.
    /// An origin for which `get_node_id` returns `None` gets a placeholder, so that the leader
    /// checks and admits it later.
    pub fn build_membership(
        &self,
        coordinator: &Endpoint,
        index: u64,
        get_node_id: impl Fn(&str) -> Option<NodeId>,
    ) -> Membership {
        let endpoints = [coordinator].into_iter().chain(&self.members);
        let members = BTreeMap::from_iter(endpoints.zip(1..).map(|(endpoint, placeholder_id)| {
            let member = Member {
                endpoint: endpoint.clone(),
                admission_index: index,
            };
            let node_id = get_node_id(&endpoint.name).unwrap_or(placeholder_id);
            (&endpoint.name, (node_id, member))
        }));
        let get_node_ids =
            |names: &BTreeSet<String>| names.iter().map(|name| members[name].0).collect();
        let voter_sets = self.voter_sets.iter().map(get_node_ids).collect();
        Membership::new(voter_sets, BTreeMap::from_iter(members.into_values()))
            .expect("each voter is a member")
    }
}
