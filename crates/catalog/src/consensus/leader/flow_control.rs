//! Keeps the log's backlog at each member short, and empty ahead of a change of responses. A barrier needs
//! that change, and so every entry before it (journal/large-publishes.md). No proof of freshness depends on this.

use std::{collections::BTreeSet, time::Duration};

use futures::future::join_all;
use openraft::{LogIdOptionExt, async_runtime::WatchReceiver};
use parking_lot::Mutex;
use splitkey_link::Endpoint;
use tokio::{
    sync::{RwLock, RwLockReadGuard, RwLockWriteGuard},
    time::{sleep, timeout},
};

use crate::{
    consensus::{
        membership::plan::Health,
        messages::Request,
        node::{Node, Raft},
        position::Position,
        transport::RETRY_INTERVAL,
        types::{NodeId, RaftMetrics, get_newest_members},
    },
    state::{Command, ResponseEffect},
};

/// This many bytes of the log take about one round trip on any link. A longer command is large.
const SHORT_BACKLOG_LENGTH: u64 = 32 << 10;
/// A large command waits while a member lacks more than this.
const WINDOW_LENGTH: u64 = 2 << 20;
/// A member that lacks more than this is catching up, and nothing waits for it.
const MAX_AWAITED_LENGTH: u64 = 4 * WINDOW_LENGTH;
/// Nothing waits for a member that has been silent for this many configured election timeouts.
const SILENCE_FACTOR: u32 = 4;
/// A commit with read groups waits twice, which leaves the proposer a third of its
/// [`COMMIT_TIMEOUT`](crate::consensus::config::COMMIT_TIMEOUT).
const MAX_WAIT_DURATION: Duration = Duration::from_secs(10);
/// A takedown, or a change of the settings or of the read groups, waits at most this long for the backlogs.
const SITE_WIDE_TIMEOUT: Duration = Duration::from_secs(3);
/// How long a large batch waits for the changes in progress, and later changes for that batch.
const BATCH_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct FlowControl {
    /// Shared by the changes of responses in progress. A large batch takes it alone.
    change_lock: RwLock<()>,
    /// The members whose last wait has timed out. Nothing waits for them until their backlog is short.
    stalled_ids: Mutex<BTreeSet<NodeId>>,
}

fn get_matched_length(metrics: &RaftMetrics, node_id: NodeId) -> u64 {
    let matched = metrics.replication.as_ref();
    (matched.and_then(|matched| *matched.get(&node_id)?)).next_index()
}

impl Node {
    /// Precedes a change of some paths, whose proposer holds the guard until that has an outcome.
    pub async fn admit_path_change(&self, raft: &Raft) -> RwLockReadGuard<'_, ()> {
        let guard = self.flow_control.change_lock.read().await;
        self.wait_for_short_backlogs(raft).await;
        guard
    }

    /// Like [`Self::admit_path_change`], for a change of any response.
    pub async fn admit_site_wide_change(&self, raft: &Raft) -> RwLockReadGuard<'_, ()> {
        let guard = self.flow_control.change_lock.read().await;
        let _ = timeout(SITE_WIDE_TIMEOUT, self.wait_for_short_backlogs(raft)).await;
        guard
    }

    /// Admits `command`, which changes responses, as a change of some paths or of the whole site.
    pub async fn admit_change(&self, raft: &Raft, command: &Command) -> RwLockReadGuard<'_, ()> {
        let has_prefix = |id| {
            (self.storage.state.get_applied().catalog)
                .get_publication_provenance(id)
                .is_some_and(|provenance| provenance.prefix.is_some())
        };
        match command.get_response_effect() {
            ResponseEffect::Commit(id) if has_prefix(id) => self.admit_path_change(raft).await,
            _ => self.admit_site_wide_change(raft).await,
        }
    }

    /// Precedes any other command of `length` bytes, whose proposer holds the guard likewise.
    pub async fn admit_command(
        &self,
        raft: &Raft,
        command: &Command,
        length: usize,
    ) -> Option<RwLockWriteGuard<'_, ()>> {
        if length as u64 <= SHORT_BACKLOG_LENGTH {
            return None;
        }
        self.wait_for_backlogs(raft, WINDOW_LENGTH).await;
        // Other commands can be part of a change that is in progress.
        matches!(command.get_response_effect(), ResponseEffect::Stage(_)).then_some(())?;
        let guard = self.flow_control.change_lock.write();
        timeout(BATCH_TIMEOUT, guard).await.ok()
    }

    pub async fn wait_for_short_backlogs(&self, raft: &Raft) {
        self.wait_for_backlogs(raft, SHORT_BACKLOG_LENGTH).await
    }

    /// Returns once each member that keeps up lacks at most `max_length` bytes of the present log.
    async fn wait_for_backlogs(&self, raft: &Raft, max_length: u64) {
        let [short_count, required_count, min_count] =
            [SHORT_BACKLOG_LENGTH, max_length, MAX_AWAITED_LENGTH]
                .map(|length| self.storage.log.find_suffix_start(length));
        let metrics = raft.metrics().borrow_watched().clone();
        let stalled_ids = &self.flow_control.stalled_ids;
        stalled_ids.lock().retain(|node_id| {
            metrics.membership_config.get_node(node_id).is_some()
                && get_matched_length(&metrics, *node_id) < short_count
        });
        let members = get_newest_members(metrics.membership_config.membership()).into_values();
        let awaited = members.filter(|(node_id, _)| {
            *node_id != metrics.id
                && (min_count..required_count).contains(&get_matched_length(&metrics, *node_id))
                && !stalled_ids.lock().contains(node_id)
        });
        let waits = awaited.map(async |(node_id, member)| {
            let is_stalled = tokio::select! {
                biased;
                () = self.wait_for_match(raft, node_id, required_count) => false,
                () = self.poll_log_length(node_id, &member.endpoint, required_count) => false,
                () = sleep(MAX_WAIT_DURATION) => true,
            };
            if is_stalled && stalled_ids.lock().insert(node_id) {
                tracing::warn!(
                    origin = member.endpoint.name,
                    "the origin receives the log too slowly, so publishes no longer wait for it"
                );
            }
        });
        join_all(waits).await;
    }

    /// Returns once `node_id` has stored `entry_count` entries or is silent, or this origin no longer leads.
    async fn wait_for_match(&self, raft: &Raft, node_id: NodeId, entry_count: u64) {
        let max_silence = SILENCE_FACTOR * self.config.election_timeout;
        let is_awaited = |metrics: &RaftMetrics| {
            metrics.state.is_leader()
                && get_matched_length(metrics, node_id) < entry_count
                && self.get_health(metrics, node_id, max_silence) != Health::Lost
        };
        let mut receiver = raft.metrics();
        while is_awaited(&receiver.borrow_watched()) && receiver.changed().await.is_ok() {}
    }

    /// Returns once `node_id` has `entry_count` entries in memory, which its disk does not delay, or has restarted.
    async fn poll_log_length(&self, node_id: NodeId, endpoint: &Endpoint, entry_count: u64) {
        loop {
            sleep(RETRY_INTERVAL).await;
            // A cancelled request would close its connection.
            let (transport, endpoint) = (self.transport.clone(), endpoint.clone());
            let task = tokio::spawn(async move {
                let timeout = transport.get_request_timeout();
                (transport.call::<Position>(&endpoint, &Request::GetPosition, timeout)).await
            });
            if let Ok(Ok(position)) = task.await
                && (position.last_log_id.next_index() >= entry_count || position.node_id != node_id)
            {
                return;
            }
        }
    }
}
