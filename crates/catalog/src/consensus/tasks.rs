//! Starts a replica's background tasks, and keeps its view current and its Raft running.

use std::{collections::BTreeSet, pin::pin, sync::Arc};

use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use openraft::{Instant as _, LogIdOptionExt, async_runtime::WatchReceiver};
use splitkey_link::Endpoint;
use tokio::time::timeout;

use super::{
    metrics::METRICS,
    node::Node,
    storage::DiskCondition,
    types::{generate_node_id, get_newest_members},
    view::ClusterView,
};

impl Node {
    /// Loads the storage and runs the background tasks. Never returns.
    pub async fn run(self: Arc<Self>) {
        let node = self.clone();
        let loading = tokio::task::spawn_blocking(move || node.storage.load());
        loading.await.expect("loading the catalog has panicked");
        self.position.lock().node_id = generate_node_id();
        *self.unchecked_incarnation.lock() = Some(self.get_position().node_id);
        self.probe_peer_releases().await;
        self.start_raft().await;
        tokio::join!(
            self.run_release_probes(),
            self.run_monitor(),
            self.run_lookahead(),
            self.run_supervisor(),
            self.run_recovery(),
            self.run_announcements(),
            self.run_blob_check(),
            self.run_admission(),
            self.run_address_adoption(),
            self.run_promotion(),
            self.run_format_upgrade(),
            self.run_rehearsal_marking(),
            self.run_replacement_expiry(),
            self.run_read_groups(),
            self.run_leader_placement(),
            self.run_partition_checks(),
            self.run_delay_reports(),
            self.run_slow_origin_checks(),
            self.run_reachability_checks(),
            self.run_quorum_checks(),
            self.run_timeout_adjustment(),
            self.run_page_saving(),
            self.run_page_repair(),
            self.run_state_replacement(),
            self.run_page_collection(),
            self.run_blob_indexing(),
        );
    }

    /// At each tick, starts `poll` for those of `list_origins` whose previous poll has ended. So a
    /// silent origin delays no other. Never returns.
    pub(super) async fn poll_origins(
        &self,
        list_origins: impl Fn() -> Vec<Endpoint>,
        poll: impl AsyncFn(&Endpoint),
    ) {
        let (mut polls, mut pending_names) = (FuturesUnordered::new(), BTreeSet::new());
        let run_poll = async |origin: Endpoint| {
            poll(&origin).await;
            origin.name
        };
        loop {
            let mut tick = pin!(self.wait_for_tick());
            loop {
                tokio::select! {
                    () = &mut tick => break,
                    Some(name) = polls.next() => pending_names.remove(&name),
                };
            }
            for origin in list_origins() {
                if pending_names.insert(origin.name.clone()) {
                    polls.push(run_poll(origin));
                }
            }
        }
    }

    /// Keeps the view and the metrics current, and reacts to applied entries.
    async fn run_monitor(&self) {
        let mut receiver = self.storage.state.subscribe_applied();
        loop {
            let applied = receiver.borrow_and_update().clone();
            let (progress, node_id) = (&applied.progress, self.get_position().node_id);
            let leader = self.find_leader().map(|leader| leader.name);
            let view = ClusterView::new(progress, leader, &self.transport);
            METRICS.has_leader.set(view.leader.is_some().into());
            METRICS
                .is_leader
                .set((view.leader.as_ref() == Some(&self.endpoint.name)).into());
            METRICS.is_voter.set(
                progress
                    .membership
                    .voter_ids()
                    .any(|id| id == node_id)
                    .into(),
            );
            METRICS.term.set(view.term as i64);
            METRICS
                .applied_index
                .set(progress.log_id.index().unwrap_or(0) as i64);
            self.view.send_if_modified(|current| {
                if current.leader != view.leader {
                    tracing::info!(
                        leader = view.leader.as_deref().unwrap_or("none"),
                        "the leader changed"
                    );
                }
                std::mem::replace(current, view) != *current
            });
            // A committed entry that names this incarnation follows all that earlier ones acknowledged.
            if progress.membership.get_node(&node_id).is_some() {
                self.storage
                    .log
                    .update_metadata(|metadata| metadata.condition = DiskCondition::Intact);
                self.awaited_origins.lock().clear();
            }
            drop(applied);
            if let Some(raft) = self.get_raft() {
                raft.runtime_config().tick(!self.is_only_member());
            }
            let wait_for_leader_change = async {
                while self.find_leader().map(|leader| leader.name) == self.view.borrow().leader {
                    self.wait_for_leader_check().await;
                }
            };
            tokio::select! {
                _ = receiver.changed() => {}
                () = wait_for_leader_change => {}
                () = self.transport.move_signal.notified() => {}
            }
            if self.storage.state.is_snapshot_due()
                && let Some(raft) = self.get_raft()
            {
                let _ = raft.trigger().snapshot().await;
            }
        }
    }

    /// Returns no later than [`Self::find_leader`] may have changed, give or take a heartbeat interval.
    async fn wait_for_leader_check(&self) {
        let Some(raft) = self
            .get_raft()
            .filter(|_| self.view.borrow().leader.is_some())
        else {
            return self.wait_for_tick().await;
        };
        let mut roles = raft.server_metrics();
        drop(roles.borrow_and_update());
        let remaining = {
            let receiver = raft.metrics();
            let metrics = receiver.borrow_watched();
            (metrics
                .last_leader_contact
                .filter(|_| !metrics.state.is_leader()))
            .and_then(|time| {
                self.get_contact_timeout(&metrics)
                    .checked_sub(time.elapsed())
            })
        };
        drop(raft);
        if let Some(remaining) = remaining
            && let Ok(Ok(())) | Err(_) = timeout(remaining, roles.changed()).await
        {
            return;
        }
        self.wait_for_tick().await
    }

    /// Replaces an incarnation whose Raft has failed, and keeps connections open between members,
    /// so that an election waits for no handshake.
    async fn run_supervisor(&self) {
        loop {
            splitkey_link::wait_for_tick(2 * self.config.election_timeout).await;
            let Some(raft) = self.get_raft() else {
                continue;
            };
            let running_state = raft.metrics().borrow_watched().running_state.clone();
            if let Err(error) = running_state {
                tracing::error!("Raft failed: {error}; rejoining under a new node ID");
                let _ = self.restart_incarnation(*raft.node_id(), async {}).await;
            }
            let membership = self.storage.state.get_applied().progress.membership.clone();
            let members = get_newest_members(membership.membership()).into_values();
            let peers = members
                .map(|(_, member)| &member.endpoint)
                .filter(|peer| peer.name != self.endpoint.name);
            join_all(peers.map(|peer| self.transport.replenish_connections(peer))).await;
        }
    }
}
