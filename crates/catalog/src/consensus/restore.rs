//! Writes the catalog directory from which a site starts again after the loss of all origins.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::Path,
    sync::Arc,
};

use openraft::storage::RaftStateMachine;
use splitkey_link::{ClusterId, ClusterIdentity, Endpoint};

use super::{
    encoding::encode_message,
    identity::create_identity_command,
    position::SharedPosition,
    storage::{Applied, DiskCondition, Progress, RestoreDirectory, Storage},
    types::{
        LeaderId, LogHistory, LogId, Member, Membership, StoredMembership, TERMS_PER_EPOCH,
        generate_node_id,
    },
};
use crate::state::{CatalogState, Command, FormatVersion, GroupLayout, ReadGroupCommand};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RestorePurpose {
    /// The cluster keeps the backup's ID, and gets a new epoch at its first start.
    ReplaceSite,
    /// The cluster gets a new ID, and never serves an edge.
    Rehearse,
}

/// Starts a new log in the [unused](RestoreDirectory::check_unused) `directory`. Its snapshot is `state`,
/// which the log `log_history` has produced. All `origins` are members, but `voter` alone has the blobs,
/// so the others get their votes as they catch up. `time` is a Unix time after the end of the lost
/// cluster. Returns the cluster's ID.
pub async fn restore_catalog(
    directory: &Path,
    mut state: CatalogState,
    log_history: &LogHistory,
    origins: &[Endpoint],
    voter: &str,
    time: u64,
    purpose: RestorePurpose,
) -> anyhow::Result<ClusterId> {
    let leader_id = LeaderId {
        term: TERMS_PER_EPOCH,
        node_id: generate_node_id(),
    };
    let new_identity = ClusterIdentity {
        is_rehearsal: purpose == RestorePurpose::Rehearse,
        ..ClusterIdentity::new(ClusterId(leader_id.node_id))
    };
    state.apply(Command::RaiseFormat(FormatVersion::LATEST))?;
    state.set_restored_log(encode_message(log_history));
    let identity = (state.take_cluster_identity())
        .filter(|saved| !saved.is_rehearsal && !new_identity.is_rehearsal)
        .unwrap_or(new_identity);
    state.apply(create_identity_command(identity))?;
    state.apply(Command::RecordHistoryLoss { time })?;
    state.apply(ReadGroupCommand::SetLayout(GroupLayout::default()).into())?;

    // These are placeholders, which the recovery at the first start replaces.
    let endpoints = (1..).zip(origins);
    let voters = (endpoints.clone()).filter(|(_, endpoint)| endpoint.name == voter);
    let voters = BTreeSet::from_iter(voters.map(|(node_id, _)| node_id));
    let members = endpoints.map(|(node_id, endpoint)| {
        let member = Member {
            endpoint: endpoint.clone(),
            admission_index: 0,
        };
        (node_id, member)
    });
    let membership = Membership::new(vec![voters], BTreeMap::from_iter(members))?;
    let log_id = LogId::new(leader_id, 0);
    let mut progress = Progress {
        log_id: Some(log_id),
        membership: StoredMembership::new(Some(log_id), membership),
        ..Progress::default()
    };
    progress.history.insert(log_id);
    let catalog = Arc::new(state);
    let snapshot = Arc::new(Applied::from_snapshot(progress, catalog)).into_snapshot();

    let directory = RestoreDirectory::open(directory)?;
    let storage = Storage::open(&directory.get_staging_path(), SharedPosition::default(), 0)?;
    storage.load();
    storage.log.update_metadata(|metadata| {
        metadata.epoch = 1;
        metadata.condition = DiskCondition::Intact;
    });
    let write_files = async {
        storage.log.flush().await;
        let mut state_machine = storage.state.acquire_state_machine().await;
        (state_machine.install_snapshot(&snapshot.meta, snapshot.snapshot)).await?;
        storage.log.flush().await;
        anyhow::Ok(())
    };
    tokio::select! {
        result = write_files => result?,
        error = storage.wait_for_write_error() => return Err(error),
    }
    storage.close();
    directory.commit()?;
    Ok(identity.id)
}
