//! Gives the cluster its identity, raises its epoch, and checks it against what a peer expects.

use std::{
    collections::BTreeSet,
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher},
    sync::Arc,
};

use anyhow::Context;
use openraft::EntryPayload;
use splitkey_link::{
    Checkpoint, ClusterId, ClusterIdentity, ClusterMismatch, Endpoint, ExpectedCluster,
    LogPosition, Role,
    cluster_follower::messages::{ClusterReport, PollCluster},
};

use super::{
    encoding::decode_message,
    errors::Unavailable,
    messages::LeaderRequest,
    node::Node,
    storage::Applied,
    types::{Entry, LeaderId, LogHistory, LogId, Proposal},
    view::ClusterView,
};
use crate::state::{Command, ExtensionCommand, FormatVersion};

/// No longer proposal can be a `SetClusterIdentity`, so a search of the log decodes no large command.
const MAX_IDENTITY_COMMAND_LENGTH: usize = 64;

/// Returns the identity of a log that has not stored one. Its ID is the random node ID of the log's
/// first leader, so every copy of the log arrives at the same.
pub fn derive_identity(history: &LogHistory) -> Option<ClusterIdentity> {
    let first_leader = history.get_first_leader()?;
    Some(ClusterIdentity::new(ClusterId(first_leader.node_id)))
}

/// Returns `identity` in a new epoch that begins at `unix_time`, in seconds.
pub fn raise_epoch(identity: ClusterIdentity, unix_time: u64) -> ClusterIdentity {
    let epoch = (identity.epoch.saturating_add(1)).max(unix_time.saturating_mul(1000));
    ClusterIdentity { epoch, ..identity }
}

/// Returns `identity` as that of a cluster that replaces the site in its current epoch.
pub fn mark_as_replacement(identity: ClusterIdentity) -> ClusterIdentity {
    ClusterIdentity {
        replacement_epoch: identity.epoch,
        ..identity
    }
}

pub fn create_identity_command(identity: ClusterIdentity) -> Command {
    Command::Extension(ExtensionCommand::SetClusterIdentity(identity))
}

fn decode_identity(entry: &Entry) -> Option<ClusterIdentity> {
    let EntryPayload::Normal(Proposal { command, .. }) = &entry.payload else {
        return None;
    };
    let command = (command.len() <= MAX_IDENTITY_COMMAND_LENGTH).then_some(command)?;
    match decode_message(command).ok()? {
        Command::Extension(ExtensionCommand::SetClusterIdentity(identity)) => Some(identity),
        _ => None,
    }
}

impl Applied {
    pub fn get_checkpoint(&self) -> Option<Checkpoint> {
        let log_id = (*self.progress.membership.log_id())?;
        let position = LogPosition {
            recovery_id: self.progress.history.get_recovery_id(log_id)?,
            term: log_id.leader_id.term,
            leader_node_id: log_id.leader_id.node_id,
            index: log_id.index,
        };
        let identity = *self.catalog.get_cluster_identity()?;
        Some(Checkpoint { identity, position })
    }

    /// This state must be the result of a read barrier.
    pub fn check_cluster(&self, expected: &ExpectedCluster) -> Result<(), ClusterMismatch> {
        expected.check_origin(self.catalog.get_cluster_identity(), |position| {
            let history = &self.progress.history;
            let leader_id = LeaderId {
                term: position.term,
                node_id: position.leader_node_id,
            };
            // A read group's barrier does not wait for changes of the membership. If no recovery
            // lies between, the entry will still arrive.
            history.has_prefix(Some(LogId::new(leader_id, position.index)))
                || (self.progress.log_id).and_then(|log_id| history.get_recovery_id(log_id))
                    == Some(position.recovery_id)
        })
    }
}

impl Node {
    /// Returns the identity that this disk holds, committed or not. It needs no quorum.
    pub fn find_stored_identity(&self) -> Option<ClusterIdentity> {
        let logged = self.storage.log.filter_map_entries(decode_identity);
        let applied = self.storage.state.get_applied();
        (applied.catalog.get_cluster_identity().copied().into_iter())
            .chain(logged)
            .reduce(ClusterIdentity::merge_epochs)
    }

    /// Commits `change` of the cluster's identity, which it creates if there is none. Fails while a
    /// member runs release 0.4.0.
    pub async fn update_identity(
        &self,
        change: impl FnOnce(ClusterIdentity) -> anyhow::Result<ClusterIdentity>,
    ) -> anyhow::Result<ClusterIdentity> {
        self.require_format(FormatVersion::SEVENTH).await?;
        let applied = self.wait_for_barrier().await?;
        let stored = applied.catalog.get_cluster_identity().copied();
        let identity = stored.or_else(|| derive_identity(&applied.progress.history));
        let identity = change(identity.context("the log is empty")?)?;
        if Some(identity) == stored {
            return Ok(identity);
        }
        let proposal = Proposal::new(&create_identity_command(identity), None);
        let outcome = self.call_leader(LeaderRequest::Propose(proposal)).await?;
        outcome.context("the cluster's identity was not stored")??;
        Ok(identity)
    }

    /// Makes an origin of a rehearsal say so to other origins, which refuse its blob requests unless
    /// they are part of a rehearsal too. Never returns.
    pub async fn run_rehearsal_marking(&self) {
        let mut states = self.storage.state.subscribe_catalog();
        loop {
            let identity = states.borrow_and_update().get_cluster_identity().copied();
            let expected = match identity.is_some_and(|identity| identity.is_rehearsal) {
                true => ExpectedCluster::Rehearsal,
                false => ExpectedCluster::AnySite,
            };
            self.transport.credentials.require_cluster(expected.into());
            states.changed().await.expect("`self` has the sender");
        }
    }

    pub(super) fn create_cluster_report(
        &self,
        applied: &Applied,
        expected: &ExpectedCluster,
    ) -> ClusterReport {
        let members = ClusterView::new(&applied.progress, None, &self.transport).members;
        let members: Vec<Endpoint> = members.into_iter().map(|member| member.endpoint).collect();
        let (checkpoint, catalog) = (applied.get_checkpoint(), &applied.catalog);
        let prefix = Role::Origin.format_revocation_key("");
        let revoked_origins = BTreeSet::from_iter(
            (catalog.get_revoked_edges().range(prefix.clone()..))
                .map_while(|key| Some(key.strip_prefix(&prefix)?.to_owned())),
        );
        let replacement = (self.find_replacement(applied)).map(|_| ClusterMismatch::EarlierEpoch);
        // Followers of release 0.4.0 get the last two instead of the checkpoint.
        let content = (
            replacement.is_some(),
            &members,
            &revoked_origins,
            checkpoint,
            catalog.get_first_nonce(),
            catalog.get_history_loss_date(),
        );
        ClusterReport {
            version: BuildHasherDefault::<DefaultHasher>::new().hash_one(content),
            checkpoint,
            members,
            revoked_origins,
            mismatch: applied.check_cluster(expected).err().or(replacement),
        }
    }

    /// Returns the version of this origin's [`ClusterReport`] once it differs from `known_version`.
    pub async fn wait_for_cluster_version(&self, known_version: Option<u64>) -> u64 {
        let (mut states, mut views) = (
            self.storage.state.subscribe_applied(),
            self.view.subscribe(),
        );
        let mut replacements = self.replacement.subscribe();
        loop {
            let applied = states.borrow_and_update().clone();
            let version = (self.create_cluster_report(&applied, &ExpectedCluster::AnySite)).version;
            if Some(version) != known_version {
                return version;
            }
            drop(applied);
            // The view changes with an origin's address.
            tokio::select! {
                _ = states.changed() => {}
                _ = views.changed() => {}
                _ = replacements.changed() => {}
            }
        }
    }

    /// Answers [`PollCluster`], and returns the state that the report describes.
    pub async fn wait_for_cluster_report(
        &self,
        expected: &ExpectedCluster,
        known_version: Option<u64>,
    ) -> Result<(ClusterReport, Arc<Applied>), Unavailable> {
        let change = self.wait_for_cluster_version(known_version);
        let _ = tokio::time::timeout(PollCluster::MAX_WAIT, change).await;
        let applied = self.wait_for_barrier().await?;
        Ok((self.create_cluster_report(&applied, expected), applied))
    }
}
