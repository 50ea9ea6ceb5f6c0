//! What origins tell each other without a quorum, and how their logs compare. No I/O.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use splitkey_link::{ClusterIdentity, Endpoint};

use crate::consensus::{
    identity::derive_identity,
    storage::DiskCondition,
    types::{
        LogHistory, LogId, Membership, NodeId, get_name, get_newest_members, get_voter_names,
        is_placeholder_id, is_quorum,
    },
};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    pub node_id: NodeId,
    pub condition: DiskCondition,
    pub epoch: u64,
    pub last_log_id: Option<LogId>,
    pub applied: Option<LogId>,
    /// The last membership in the log, committed or not.
    pub membership: Membership,
    /// Encoded separately, and absent from the reply to a fence.
    #[serde(skip)]
    pub details: ReportDetails,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ReportDetails {
    /// The origins in its configuration file, which no rollback of the data directory affects.
    pub configured: Vec<Endpoint>,
    /// Its whole log, committed or not.
    pub history: LogHistory,
    /// No later entry holds a command.
    pub last_command: Option<LogId>,
    pub region: Option<String>,
    /// The reply to `Request::GetClusterIdentity`. A survey asks only if it meets several logs.
    #[serde(skip)]
    pub identity: Option<ClusterIdentity>,
}

/// Reports by origin name.
pub type Reports = BTreeMap<String, Report>;

impl Report {
    pub fn is_voter(&self, name: &str) -> bool {
        self.membership
            .voter_ids()
            .any(|voter| get_name(&self.membership, &voter) == name)
    }

    pub fn can_win_election(&self, reports: &Reports) -> bool {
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

    /// Returns whether the origin `name`, which sent this report, holds a command that may have been
    /// committed and that the cluster with `history` and `membership` has dropped.
    pub fn has_diverged_from(
        &self,
        name: &str,
        history: &LogHistory,
        membership: &Membership,
    ) -> bool {
        let ReportDetails {
            history: own_history,
            last_command: Some(command),
            ..
        } = &self.details
        else {
            return false;
        };
        // A recovery that saw a majority of intact disks drops no committed command of the epochs
        // that it knew. If the origin took part in it, this disk is a backup that ends with an
        // uncommitted entry.
        let is_backup = history.has_epoch_of(*command, own_history)
            && !history.has_accepted_loss_since(own_history)
            && (get_newest_members(membership).get(name))
                .is_some_and(|(node_id, _)| !is_placeholder_id(*node_id));
        history.has_dropped(*command, own_history) && (Some(*command) <= self.applied || !is_backup)
    }

    /// Returns whether an operator chose to continue this log without the disk of the origin `name`,
    /// and that origin, which sent `report`, has started no epoch of its own since.
    pub fn has_left_out(&self, name: &str, report: &Report) -> bool {
        let (own, other) = (&self.details, &report.details);
        let members = get_newest_members(&self.membership);
        let was_absent =
            (members.get(name)).is_some_and(|(node_id, _)| is_placeholder_id(*node_id));
        (was_absent || own.history.has_accepted_loss_since(&other.history))
            && (other.last_command)
                .is_none_or(|command| own.history.has_epoch_of(command, &other.history))
    }

    /// Returns whether the member `other_name`, which sent `other`, could recover without the voter
    /// `name`, which sent this report: its disk and its configuration file are from before `name`
    /// was added.
    pub fn is_unknown_to(&self, name: &str, other_name: &str, other: &Report) -> bool {
        let (history, other_history) = (&self.details.history, &other.details.history);
        let members = get_newest_members(&self.membership);
        let admission =
            (members.get(name)).and_then(|(_, member)| history.find_log_id(member.admission_index));
        let is_known = get_newest_members(&other.membership).contains_key(name)
            || (other.details.configured.iter()).any(|origin| origin.name == name)
            // `other` has seen the origin's removal.
            || other_history.has_prefix(admission);
        let has_restarted =
            members.contains_key(other_name) && self.membership.get_node(&other.node_id).is_none();
        !is_known
            && has_restarted
            && self.is_voter(name)
            && admission < self.last_log_id
            && history.has_same_bootstrap(other_history)
            && !other_history.has_accepted_loss_since(history)
    }
}

/// Iterates over the origins whose logs began with the same bootstrap or restore as that of `report`.
fn iter_copies<'a>(
    reports: &'a Reports,
    report: &Report,
) -> impl Iterator<Item = (&'a String, &'a Report)> {
    (reports.iter())
        .filter(|(_, other)| (other.details.history).has_same_bootstrap(&report.details.history))
}

/// Returns the latest identity in any copy of the log of `report`, or `None` if that log is empty.
fn find_log_identity(reports: &Reports, report: &Report) -> Option<ClusterIdentity> {
    (iter_copies(reports, report).filter_map(|(_, copy)| copy.details.identity))
        .reduce(ClusterIdentity::merge_epochs)
        .or_else(|| derive_identity(&report.details.history))
}

/// Returns whether another origin's cluster replaces that of the origin `name`. Log IDs order only
/// the copies of one log, so identities order different logs.
pub fn is_replaced(reports: &Reports, name: &str) -> bool {
    let report = &reports[name];
    let replaces_own_cluster = |other: &Report| {
        !(other.details.history).has_same_bootstrap(&report.details.history)
            && (find_log_identity(reports, other).zip(find_log_identity(reports, report)))
                .is_some_and(|(other, own)| other.replaces(&own))
    };
    reports.values().any(replaces_own_cluster)
}

/// Returns whether a quorum among `reports` can elect a leader. A rehearsal's quorum is not the site's.
pub fn is_quorum_running(reports: &Reports) -> bool {
    reports.iter().any(|(name, report)| {
        let is_rehearsal = (report.details.identity).is_some_and(|identity| identity.is_rehearsal);
        report.can_win_election(reports) && !(is_rehearsal && is_replaced(reports, name))
    })
}

/// Returns whether the replaced cluster of the origin `name` may have gone on as the site: it has a
/// quorum among `reports`, and no fewer disks than the log of `replacement`.
pub fn may_have_outlived_replacement(reports: &Reports, name: &str, replacement: &Report) -> bool {
    let report = &reports[name];
    let copies = BTreeMap::from_iter(iter_copies(reports, report));
    find_log_identity(reports, report).is_some_and(|identity| !identity.is_rehearsal)
        && is_quorum(&get_voter_names(&report.membership), |voter| {
            copies.contains_key(voter)
        })
        && copies.len() >= iter_copies(reports, replacement).count()
}

/// Returns the report with the most up-to-date log. Among equal logs it prefers a voter's.
pub fn find_newest_report(reports: &Reports) -> Option<(&String, &Report)> {
    let with_log = reports
        .iter()
        .filter(|(name, report)| report.last_log_id.is_some() && !is_replaced(reports, name));
    with_log
        .rev()
        .max_by_key(|(name, report)| (report.last_log_id, report.is_voter(name)))
}

/// Returns the report that stands for the cluster: that of a running quorum or, without one, the
/// most up-to-date log.
pub fn find_cluster_report(reports: &Reports) -> Option<&Report> {
    (reports.iter())
        .filter_map(|(name, report)| (!is_replaced(reports, name)).then_some(report))
        .max_by_key(|report| (report.can_win_election(reports), report.last_log_id))
}

pub fn list_diverged_origins(reports: &Reports) -> Vec<String> {
    let Some(Report {
        details,
        membership,
        ..
    }) = find_cluster_report(reports)
    else {
        return Vec::new();
    };
    let diverged = reports
        .iter()
        .filter(|(name, report)| report.has_diverged_from(name, &details.history, membership));
    diverged.map(|(name, _)| name.clone()).collect()
}

/// Returns whether the side of a divergence that the origin `name` is not on may have committed
/// commands in an epoch of its own.
pub fn has_missed_commands(reports: &Reports, name: &str) -> bool {
    let Some(Report {
        details: cluster, ..
    }) = find_cluster_report(reports)
    else {
        return false;
    };
    list_diverged_origins(reports).iter().any(|diverged| {
        let (own, other) = match diverged == name {
            true => (&reports[diverged].details, cluster),
            false => (cluster, &reports[diverged].details),
        };
        (other.last_command)
            .is_some_and(|command| !own.history.has_epoch_of(command, &other.history))
    })
}

pub fn describe_divergence(name: &str) -> String {
    format!(
        "{name} keeps catalog entries that the cluster has dropped, and they may include confirmed \
         publishes; to let it join without them, stop it and move its catalog directory away"
    )
}
