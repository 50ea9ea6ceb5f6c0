//! One origin's replica, and the life cycle of its incarnations.

use std::{
    collections::BTreeSet,
    sync::{Arc, OnceLock},
    time::Duration,
};

use anyhow::{Context, ensure};
use futures::future::{BoxFuture, join_all};
use openraft::{Instant, LogIdOptionExt, async_runtime::WatchReceiver};
use parking_lot::Mutex;
use splitkey_link::{Credentials, Endpoint};
use tokio::{
    sync::{Mutex as AsyncMutex, watch},
    time::{sleep, timeout},
};

use super::{
    ClusterView, ConsensusConfig, Unavailable,
    barrier::{Barrier, Position, SharedPosition, wait_for_barrier},
    metrics::METRICS,
    network::Network,
    storage::{DiskCondition, Storage},
    transport::Transport,
    types::{NodeId, Raft, RaftMetrics, generate_node_id},
};

const SINGLE_ORIGIN_TICK_INTERVAL: Duration = Duration::from_secs(2);
const SUPERVISION_TICK_COUNT: usize = 10;

pub type BlobCheck = Box<dyn Fn(Vec<Endpoint>) -> BoxFuture<'static, bool> + Send + Sync>;

pub struct Node {
    pub config: ConsensusConfig,
    pub endpoint: Endpoint,
    pub transport: Arc<Transport>,
    pub storage: Storage,
    pub view: watch::Sender<ClusterView>,
    pub barrier: Barrier,
    pub blob_check: OnceLock<BlobCheck>,
    /// The origin that an operator is removing through this leader.
    pub leaving_origin: Mutex<Option<String>>,
    /// Why the last attempt at recovery did not proceed.
    pub recovery_obstacle: Mutex<Option<String>>,
    /// The origins that have been members together with an incarnation of this process.
    pub observed_members: Mutex<BTreeSet<String>>,
    position: SharedPosition,
    start_time: std::time::Instant,
    raft_config: Arc<openraft::Config>,
    /// `None` while the storage is loading and between incarnations.
    raft: Mutex<Option<Raft>>,
    restart_lock: AsyncMutex<()>,
}

impl Node {
    pub fn open(
        config: ConsensusConfig,
        endpoint: Endpoint,
        mut peers: Vec<Endpoint>,
        directory: &std::path::Path,
        credentials: Credentials,
    ) -> anyhow::Result<Self> {
        if peers.iter().all(|peer| peer.name != endpoint.name) {
            peers.push(endpoint.clone());
        }
        let position = SharedPosition::default();
        let transport = Transport::new(credentials, peers, 2 * config.election_timeout);
        Ok(Self {
            raft_config: Arc::new(config.build_raft_config()?),
            storage: Storage::open(directory, position.clone())?,
            endpoint: transport.resolve_endpoint(&endpoint).clone(),
            transport: Arc::new(transport),
            config,
            position,
            barrier: Barrier::create()?,
            start_time: std::time::Instant::now(),
            view: watch::Sender::default(),
            blob_check: OnceLock::new(),
            leaving_origin: Mutex::default(),
            recovery_obstacle: Mutex::default(),
            observed_members: Mutex::default(),
            raft: Mutex::default(),
            restart_lock: AsyncMutex::default(),
        })
    }

    /// Loads the storage and runs the background tasks. Never returns.
    pub async fn run(self: Arc<Self>) {
        let node = self.clone();
        let loading = tokio::task::spawn_blocking(move || node.storage.load());
        loading.await.expect("loading the catalog has panicked");
        self.position.lock().node_id = generate_node_id();
        self.start_raft().await;
        tokio::join!(
            self.run_monitor(),
            self.run_supervisor(),
            self.run_recovery(),
            self.run_admission(),
            self.run_promotion(),
            self.run_format_upgrade(),
        );
    }

    /// Waits for the next multiple of the heartbeat interval, so that all periodic tasks share one
    /// wake-up of the thread. A single origin has no peer to watch and ticks rarely.
    pub async fn wait_for_tick(&self) {
        if self.is_only_member() && self.view.borrow().leader.is_some() {
            let _ = timeout(SINGLE_ORIGIN_TICK_INTERVAL, self.view.subscribe().changed()).await;
            return;
        }
        let interval = self.config.get_heartbeat_interval();
        let phase = self.start_time.elapsed().as_nanos() % interval.as_nanos();
        sleep(interval - Duration::from_nanos(phase as u64)).await;
    }

    fn is_only_member(&self) -> bool {
        let applied = self.storage.state.get_applied();
        applied
            .progress
            .membership
            .nodes()
            .map(|(id, _)| *id)
            .eq([self.get_position().node_id])
    }

    pub fn get_position(&self) -> Position {
        *self.position.lock()
    }

    pub fn get_raft(&self) -> Option<Raft> {
        self.raft.lock().clone()
    }

    /// Returns the leader, if it was in contact with this origin or, being this origin, with a
    /// quorum within the election timeout.
    pub fn find_leader(&self) -> Option<Endpoint> {
        let receiver = self.get_raft()?.metrics();
        let metrics = receiver.borrow_watched();
        let contact_time = match metrics.state.is_leader() {
            true => metrics.last_quorum_acked,
            false => metrics.last_leader_contact,
        };
        let is_sole_voter = || metrics.membership_config.voter_ids().eq([metrics.id]);
        let leader = metrics
            .membership_config
            .get_node(&metrics.current_leader?)?;
        (contact_time.is_some_and(|time| time.elapsed() < self.config.election_timeout)
            || is_sole_voter())
        .then(|| leader.endpoint.clone())
    }

    /// Returns `None` unless this origin is the leader.
    pub fn get_leadership(&self) -> Option<(Raft, RaftMetrics)> {
        let raft = self.get_raft().filter(Raft::is_leader)?;
        let metrics = raft.metrics().borrow_watched().clone();
        Some((raft, metrics))
    }

    /// Stops the incarnation `node_id` for good, runs `change_storage` under the next node ID, and
    /// starts Raft again. The future must be polled to completion.
    pub async fn restart_incarnation<T>(
        &self,
        node_id: NodeId,
        change_storage: impl Future<Output = T>,
    ) -> anyhow::Result<T> {
        let name = &self.endpoint.name;
        let _guard = self
            .restart_lock
            .try_lock()
            .ok()
            .with_context(|| format!("{name} is in another recovery"))?;
        ensure!(
            self.get_position().node_id == node_id,
            "{name} has restarted"
        );
        let raft = self.raft.lock().take();
        if let Some(raft) = raft {
            let _ = raft.shutdown().await;
        }
        drop(self.storage.state.acquire_state_machine().await);
        self.position.lock().node_id = generate_node_id();
        let output = change_storage.await;
        // Raft takes every entry that it finds at startup to be durable.
        self.storage.log.flush().await;
        self.start_raft().await;
        Ok(output)
    }

    pub async fn discard_storage(&self, node_id: NodeId) -> anyhow::Result<()> {
        self.observed_members.lock().clear();
        self.restart_incarnation(node_id, self.storage.discard())
            .await?;
        tracing::warn!(
            "discarded a catalog whose membership diverged from the cluster's; the files remain as *.diverged"
        );
        Ok(())
    }

    async fn start_raft(&self) {
        let node_id = self.get_position().node_id;
        let network = Network {
            transport: self.transport.clone(),
            position: self.position.clone(),
        };
        let state_machine = self.storage.state.acquire_state_machine().await;
        let log = self.storage.log.clone();
        let raft = Raft::new(
            node_id,
            self.raft_config.clone(),
            network,
            log,
            state_machine,
        )
        .await;
        *self.raft.lock() = Some(raft.expect("the log and the state are consistent and in memory"));
        tracing::info!(node_id, "started a Raft node");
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
                let members = progress.membership.nodes();
                (self.observed_members.lock())
                    .extend(members.map(|(_, member)| member.endpoint.name.clone()));
            }
            drop(applied);
            if let Some(raft) = self.get_raft() {
                raft.runtime_config().tick(!self.is_only_member());
            }
            let wait_for_leader_change = async {
                while self.find_leader().map(|leader| leader.name) == self.view.borrow().leader {
                    self.wait_for_tick().await;
                }
            };
            tokio::select! {
                _ = receiver.changed() => {}
                () = wait_for_leader_change => {}
            }
            if self.storage.state.is_snapshot_due(&self.storage.log)
                && let Some(raft) = self.get_raft()
            {
                let _ = raft.trigger().snapshot().await;
            }
        }
    }

    /// Replaces an incarnation whose Raft has failed, and keeps a connection open between voters,
    /// so that an election waits for no handshake.
    async fn run_supervisor(&self) {
        loop {
            for _ in 0..SUPERVISION_TICK_COUNT {
                self.wait_for_tick().await;
            }
            let Some(raft) = self.get_raft() else {
                continue;
            };
            let running_state = raft.metrics().borrow_watched().running_state.clone();
            if let Err(error) = running_state {
                tracing::error!("Raft failed: {error}; rejoining under a new node ID");
                let _ = self.restart_incarnation(*raft.node_id(), async {}).await;
            }
            let membership = self.storage.state.get_applied().progress.membership.clone();
            let voters = membership
                .voter_ids()
                .filter_map(|id| membership.get_node(&id));
            let peers = voters.filter(|voter| voter.endpoint.name != self.endpoint.name);
            join_all(peers.map(async |peer| {
                if let Ok(stream) = self.transport.acquire_connection(&peer.endpoint).await {
                    self.transport.release_connection(&peer.endpoint, stream);
                }
            }))
            .await;
        }
    }

    pub async fn check_ready(&self) -> Result<(), Unavailable> {
        let applied = wait_for_barrier(self).await?;
        // An earlier incarnation stays in the membership until this one has taken over its vote.
        let members = applied.progress.membership.nodes();
        let incarnations = members.filter(|(_, member)| member.endpoint.name == self.endpoint.name);
        match incarnations
            .map(|(id, _)| *id)
            .eq([self.get_position().node_id])
        {
            true => Ok(()),
            false => Err(Unavailable(
                "this origin has not finished rejoining the cluster".into(),
            )),
        }
    }

    /// Explains why a read barrier fails.
    pub fn describe_unavailability(&self) -> String {
        if self.get_raft().is_none() {
            "the catalog is loading or recovering".into()
        } else if self.find_leader().is_some() {
            "this origin is catching up with the leader".into()
        } else if let Some(obstacle) = self.recovery_obstacle.lock().clone() {
            obstacle
        } else {
            "a majority of the voters is unreachable".into()
        }
    }
}
