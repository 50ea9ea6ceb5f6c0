//! Moves the leadership to a voter that reaches more members. A member without a link from the leader gets no
//! entries, and so refuses every request after the next change.

use std::{collections::BTreeSet, time::Duration};

use futures::future::join_all;
use tokio::time::sleep;

use super::{
    membership::plan::Health,
    messages::Request,
    node::Node,
    position::Position,
    types::{NodeId, RaftMetrics, get_newest_members},
};
use crate::state::FormatVersion;

/// The leader asks the voters about a member that has been silent for this many election timeouts.
const SILENCE_FACTOR: u32 = 4;
/// How often it asks while the member stays silent.
const CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// Limits the changes of the leader if links fail in turn, or if the successor hands back because it is slow.
const MIN_HANDOVER_INTERVAL: Duration = Duration::from_secs(30);

impl Node {
    pub async fn run_partition_checks(&self) {
        loop {
            self.wait_for_tick().await;
            let Some((_, metrics)) = self.get_leadership() else {
                continue;
            };
            let max_silence = SILENCE_FACTOR * self.get_election_timeout();
            let mut silent = get_newest_members(metrics.membership_config.membership());
            silent.retain(|_, (id, _)| self.get_health(&metrics, *id, max_silence) == Health::Lost);
            let version = (self.storage.state.get_applied().catalog).get_format_version();
            if silent.is_empty() || version < FormatVersion::EIGHTH {
                continue;
            }
            let silent_names = Vec::from_iter(silent.into_keys());
            let candidates = self
                .list_better_connected_voters(&metrics, &silent_names)
                .await;
            if candidates.is_empty() {
                sleep(CHECK_INTERVAL).await;
                continue;
            }
            tracing::warn!("handing over to a voter that reaches more origins");
            self.transfer_leadership_to(|voter| candidates.contains(voter))
                .await;
            let has_handed_over = self.get_leadership().is_none();
            sleep(if has_handed_over {
                MIN_HANDOVER_INTERVAL
            } else {
                CHECK_INTERVAL
            })
            .await;
        }
    }

    /// Returns the voters that are not slow, and reach every member that this leader reaches, and one of
    /// `silent_names` that it does not.
    async fn list_better_connected_voters(
        &self,
        metrics: &RaftMetrics,
        silent_names: &[&str],
    ) -> Vec<NodeId> {
        let (membership, slow_origins) = (&metrics.membership_config, self.list_slow_origins());
        let voters = (membership.voter_ids())
            .filter(|voter| *voter != metrics.id && self.is_responsive(metrics, *voter));
        // A voter's own probe of a silent member takes up to two request timeouts.
        let timeout = 3 * self.transport.get_request_timeout();
        let requests = voters.map(async |voter| {
            let endpoint = &membership.get_node(&voter)?.endpoint;
            (!slow_origins.contains_key(&endpoint.name)).then_some(())?;
            let reply = (self.transport).call(endpoint, &Request::ListReachableMembers, timeout);
            Some((voter, reply.await.ok()?))
        });
        let replies: Vec<Option<(_, BTreeSet<String>)>> = join_all(requests).await;
        // Asked last, so that a member which has returned meanwhile causes no handover.
        let own_names = self.list_reachable_members().await;
        (replies.into_iter().flatten())
            .filter(|(_, names)| {
                names.is_superset(&own_names)
                    && (names.difference(&own_names))
                        .any(|name| silent_names.contains(&name.as_str()))
            })
            .map(|(voter, _)| voter)
            .collect()
    }

    /// The names include this origin's.
    pub async fn list_reachable_members(&self) -> BTreeSet<String> {
        let membership = self.storage.state.get_applied().progress.membership.clone();
        let members = get_newest_members(membership.membership()).into_values();
        let probes = members.map(async |(_, member)| {
            let (endpoint, timeout) = (&member.endpoint, self.transport.get_request_timeout());
            let is_reachable = endpoint.name == self.endpoint.name
                || (self
                    .transport
                    .call::<Position>(endpoint, &Request::GetPosition, timeout))
                .await
                .is_ok();
            is_reachable.then(|| endpoint.name.clone())
        });
        join_all(probes).await.into_iter().flatten().collect()
    }
}
