//! Keeps commands from using up the logs' reserved space on full disks. An entry that does not
//! fit would block all later ones, including the removals that free space.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, stream::FuturesUnordered};
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::consensus::{
    catalog::Catalog,
    errors::ProposeError,
    messages::Request,
    node::Node,
    transport::run_with_timeout,
    types::{Membership, NodeId, get_name, is_quorum},
};

/// Longer commands must leave [`SMALL_COMMAND_SPACE`] in the log.
const MAX_SMALL_COMMAND_LENGTH: usize = 16 << 10;
const SMALL_COMMAND_SPACE: usize = 1 << 20;

/// With the storage's removal length, the part of the reserved space that no addition may use.
const REMOVAL_SPACE: u64 = 3 << 20;

impl Catalog {
    /// Fails if full disks have left the logs only the space for small commands or, with
    /// `is_addition`, for removals. A publish that keeps failing thus blocks no removal.
    pub async fn check_reserved_log_space(&self, is_addition: bool) -> Result<(), ProposeError> {
        let node = self.node.clone();
        let task =
            self.runtime.spawn(async move {
                let length = match is_addition {
                    true => REMOVAL_SPACE + node.storage.get_removal_length(),
                    false => SMALL_COMMAND_SPACE as u64,
                };
                let stored = node.storage.state.get_applied().progress.membership.clone();
                (node.reserve_space_on_voters(stored.membership(), length).await).map_err(|names| {
                format!("the disks of {names} are full, with not enough disk space for this change; \
                     free space, or run `splitkey remove`")
            })
            });
        let result = task.await.map_err(|error| error.to_string()).flatten();
        result.map_err(ProposeError::NotCommitted)
    }
}

impl Node {
    pub async fn reserve_log_space(&self, length: u64) -> anyhow::Result<bool> {
        let reservation = self.storage.log.reserve_space(length);
        run_with_timeout(self.transport.get_request_timeout(), reservation).await
    }

    /// Fails if too many voters say that they lack the space for a command of `length` bytes. The
    /// command counts toward later checks until the permit is dropped.
    pub async fn check_log_space(
        &self,
        membership: &Membership,
        length: usize,
    ) -> Result<Option<SemaphorePermit<'_>>, ProposeError> {
        if length <= MAX_SMALL_COMMAND_LENGTH {
            return Ok(None);
        }
        let permit = self
            .storage
            .proposed_bytes
            .try_acquire_many(length as u32)
            .ok();
        let proposed_length =
            Semaphore::MAX_PERMITS - self.storage.proposed_bytes.available_permits();
        let length = (proposed_length + SMALL_COMMAND_SPACE) as u64;
        match self.reserve_space_on_voters(membership, length).await {
            Ok(()) => Ok(permit),
            Err(names) => Err(ProposeError::NotCommitted(format!(
                "the disks of {names} are too full for a change of this many paths; free space, or \
                 remove fewer paths at a time"
            ))),
        }
    }

    /// Fails with the names of the voters whose logs lack `length` bytes, if the others are no quorum.
    async fn reserve_space_on_voters(
        &self,
        membership: &Membership,
        length: u64,
    ) -> Result<(), String> {
        let ask_voter = async |voter: NodeId| {
            let endpoint = membership.get_node(&voter)?.endpoint.clone();
            if endpoint.name == self.endpoint.name {
                return Some((voter, self.reserve_log_space(length).await.ok()?));
            }
            // The slower requests run to their end, which keeps their connections.
            let transport = self.transport.clone();
            let task = tokio::spawn(async move {
                let request = Request::ReserveLogSpace(length);
                transport
                    .call(&endpoint, &request, transport.get_request_timeout())
                    .await
            });
            Some((voter, task.await.ok()?.ok()?))
        };
        let mut requests = FuturesUnordered::from_iter(membership.voter_ids().map(ask_voter));
        let (voter_sets, mut has_space) = (membership.get_joint_config(), BTreeMap::new());
        while !is_quorum(voter_sets, |voter| has_space.get(voter) == Some(&true))
            && let Some(reply) = requests.next().await
        {
            has_space.extend(reply);
        }
        let is_full = |voter: &NodeId| has_space.get(voter) == Some(&false);
        if is_quorum(voter_sets, |voter| !is_full(voter)) {
            return Ok(());
        }
        let names =
            (membership.voter_ids().filter(is_full)).map(|voter| get_name(membership, &voter));
        Err(Vec::from_iter(BTreeSet::from_iter(names)).join(", "))
    }
}
