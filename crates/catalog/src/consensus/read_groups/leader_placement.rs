//! Moves the leadership away from an origin whose own links to a read group have failed.

use futures::future::join_all;

use crate::consensus::{
    membership::plan::Health,
    messages::Request,
    node::Node,
    types::{NodeId, RaftMetrics},
};

impl Node {
    pub async fn run_leader_placement(&self) {
        loop {
            self.wait_for_tick().await;
            let Some((_, metrics)) = self.get_leadership() else {
                continue;
            };
            let applied = self.storage.state.get_applied();
            let groups = &applied.catalog.get_read_groups().get_layout().groups;
            let misses_heartbeats = |region: &String| {
                groups[region].iter().all(|member| {
                    self.get_health(&metrics, member.node_id, self.get_election_timeout())
                        == Health::Lost
                })
            };
            if !groups.keys().any(misses_heartbeats) {
                continue;
            }
            // Restarted origins miss heartbeats too, but acknowledge for their predecessors.
            let (silent, candidates) = tokio::join!(
                self.list_silent_groups(&applied, misses_heartbeats),
                self.list_connected_voters(&metrics)
            );
            if !silent.is_empty() && !candidates.is_empty() {
                tracing::warn!(regions = ?silent, "handing over to a voter that reaches these read groups");
                self.transfer_leadership_to(|voter| candidates.contains(voter))
                    .await;
            }
        }
    }

    /// Returns the other voters that reach a majority and every read group.
    pub async fn list_connected_voters(&self, metrics: &RaftMetrics) -> Vec<NodeId> {
        let membership = &metrics.membership_config;
        let voters = (membership.voter_ids())
            .filter(|voter| *voter != metrics.id && self.is_responsive(metrics, *voter));
        // A voter's own probes of a silent group take up to two request timeouts.
        let timeout = 3 * self.transport.get_request_timeout();
        let probes = voters.map(async |voter| {
            let endpoint = &membership.get_node(&voter)?.endpoint;
            let reply = self
                .transport
                .call(endpoint, &Request::ProbeReadGroups, timeout)
                .await;
            reply.ok().map(|()| voter)
        });
        join_all(probes).await.into_iter().flatten().collect()
    }
}
