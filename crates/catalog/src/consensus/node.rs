//! One origin's replica, and the life cycle of its incarnations.

use std::{
    collections::BTreeSet,
    sync::{Arc, OnceLock},
    time::Duration,
};

use anyhow::{Context, ensure};
use openraft::{Instant, async_runtime::WatchReceiver};
use parking_lot::Mutex;
use splitkey_link::{Credentials, Endpoint, rpc::RequestId};
use tokio::{
    sync::{Mutex as AsyncMutex, watch},
    time::sleep,
};

use super::{
    barrier::Barrier,
    blob_check::BlobCheck,
    config::{ConsensusConfig, MAX_LEARNER_PAUSE, build_raft_config},
    errors::Unavailable,
    learner_heartbeats::HeartbeatFilter,
    network::Network,
    position::{Position, SharedPosition},
    replacement::ReplacementEvidence,
    silence::SilenceProbes,
    slow_members::Verdicts,
    storage::{Applied, StateMachine, Storage},
    transport::Transport,
    types::{NodeId, RaftMetrics, Types, Vote, generate_node_id},
    view::ClusterView,
};

const SETTLED_TICK_INTERVAL: Duration = Duration::from_secs(1);

pub type Raft = openraft::Raft<Types, StateMachine>;

pub struct Node {
    pub config: ConsensusConfig,
    pub endpoint: Endpoint,
    pub transport: Arc<Transport>,
    pub storage: Storage,
    pub view: watch::Sender<ClusterView>,
    pub barrier: Arc<Barrier>,
    pub blob_check: OnceLock<BlobCheck>,
    pub blob_check_failure: Mutex<Option<String>>,
    /// The incarnation after a start or a recovery, until every retained blob is on a majority of the voters.
    pub unchecked_incarnation: Mutex<Option<NodeId>>,
    /// The origin that an operator is removing through this leader.
    pub leaving_origin: Mutex<Option<(String, Option<RequestId>)>>,
    /// Why the last attempt at recovery did not proceed.
    pub recovery_failure: Mutex<Option<String>>,
    /// It counts only while [`Self::find_replacement`] returns it.
    pub replacement: watch::Sender<Option<ReplacementEvidence>>,
    /// Keeps a replacement that is followed across restarts.
    pub replacement_path: std::path::PathBuf,
    /// The origins in the configuration file at its last reload.
    pub listed_origins: Mutex<Vec<Endpoint>>,
    /// The origins that a recovery waits for even if they are not members. Until an incarnation of this
    /// process has joined the cluster, its disk may be from before any of them was added.
    pub awaited_origins: Mutex<Vec<Endpoint>>,
    /// Held by the leader from a `Prepare` to its `Commit`.
    pub change_lock: AsyncMutex<()>,
    pub change_tracker: super::read_groups::ChangeTracker,
    pub flow_control: super::leader::FlowControl,
    /// The read groups that did not acknowledge this leader's last `Prepare`.
    pub silent_regions: Mutex<BTreeSet<String>>,
    /// Has a receiver for each `declare-stopped` that waits for `change_lock`.
    pub waiting_declarations: watch::Sender<()>,
    /// What this origin has learned as the leader.
    pub origin_regions: Mutex<super::membership::plan::OriginRegions>,
    pub position: SharedPosition,
    pub silence_probes: SilenceProbes,
    pub verdicts: Mutex<Verdicts>,
    election_timeout: Mutex<Duration>,
    /// The vote under which this origin last led, and when it was first seen leading under it.
    leadership_start: Mutex<Option<(Vote, std::time::Instant)>>,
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
        config.validate()?;
        let transport = Arc::new(Transport::new(
            credentials,
            peers,
            config.get_request_timeout(),
        ));
        let storage = Storage::open(
            directory,
            position.clone(),
            config.catalog_cache_size.as_u64() as usize,
        )?;
        let replacement_path = directory.join("replacement-1");
        let (store, name) = (storage.state.clone(), &endpoint.name);
        let barrier = Barrier::create(&config, name, store, position.clone(), transport.clone())?;
        Ok(Self {
            election_timeout: Mutex::new(config.election_timeout),
            leadership_start: Mutex::default(),
            storage,
            awaited_origins: Mutex::new(transport.configured.clone()),
            listed_origins: Mutex::new(transport.configured.clone()),
            endpoint: transport.resolve_endpoint(&endpoint),
            transport,
            config,
            position,
            barrier: Arc::new(barrier),
            silence_probes: SilenceProbes::default(),
            change_lock: AsyncMutex::default(),
            change_tracker: Default::default(),
            flow_control: Default::default(),
            silent_regions: Mutex::default(),
            waiting_declarations: watch::Sender::default(),
            origin_regions: Mutex::default(),
            verdicts: Mutex::default(),
            view: watch::Sender::default(),
            blob_check: OnceLock::new(),
            blob_check_failure: Mutex::default(),
            unchecked_incarnation: Mutex::default(),
            leaving_origin: Mutex::default(),
            recovery_failure: Mutex::default(),
            replacement: watch::Sender::new(ReplacementEvidence::read_file(&replacement_path)),
            replacement_path,
            raft: Mutex::default(),
            restart_lock: AsyncMutex::default(),
        })
    }

    /// Paces the periodic tasks, which share one wake-up of the thread. They have work only on a leader
    /// with peers, and on an origin that lacks a leader or is starting. Any other ticks rarely, and at
    /// each change of its view.
    pub async fn wait_for_tick(&self) {
        let mut views = self.view.subscribe();
        let is_settled = views.borrow().leader.as_ref().is_some_and(|leader| {
            self.is_only_member()
                || *leader != self.endpoint.name && self.unchecked_incarnation.lock().is_none()
        });
        match is_settled {
            true => tokio::select! {
                () = splitkey_link::wait_for_tick(SETTLED_TICK_INTERVAL) => {}
                _ = views.changed() => {}
            },
            false => splitkey_link::wait_for_tick(self.config.get_heartbeat_interval()).await,
        }
    }

    pub fn is_only_member(&self) -> bool {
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

    /// Returns the election timeout, plus the time for which a leader omits a learner's heartbeats.
    pub fn get_contact_timeout(&self, metrics: &RaftMetrics) -> Duration {
        let mut voter_ids = metrics.membership_config.voter_ids();
        match metrics.state.is_leader() || voter_ids.any(|voter| voter == metrics.id) {
            true => self.get_election_timeout(),
            false => self.get_election_timeout() + MAX_LEARNER_PAUSE,
        }
    }

    /// Returns the leader, if it was in contact with this origin or, being this origin, with a
    /// quorum within [`Self::get_contact_timeout`].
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
        (contact_time.is_some_and(|time| time.elapsed() < self.get_contact_timeout(&metrics))
            || is_sole_voter())
        .then(|| leader.endpoint.clone())
    }

    /// Returns `None` unless this origin is the leader.
    pub fn get_leadership(&self) -> Option<(Raft, RaftMetrics)> {
        let raft = self.get_raft().filter(Raft::is_leader)?;
        let metrics = raft.metrics().borrow_watched().clone();
        Some((raft, metrics))
    }

    /// Returns for how long this origin has led under the vote of `metrics`.
    pub fn get_leadership_duration(&self, metrics: &RaftMetrics) -> Duration {
        let mut start = self.leadership_start.lock();
        start.take_if(|(vote, _)| *vote != metrics.vote);
        let (_, time) = start.get_or_insert((metrics.vote, std::time::Instant::now()));
        time.elapsed()
    }

    /// Returns once the consensus thread of `origin` has failed to answer within an election timeout.
    pub async fn wait_until_silent(&self, origin: &Endpoint) {
        loop {
            sleep(self.config.get_heartbeat_interval()).await;
            let timeout = self.get_election_timeout();
            if !self
                .silence_probes
                .join_probe(&self.transport, origin, timeout)
                .await
            {
                return;
            }
        }
    }

    pub fn get_election_timeout(&self) -> Duration {
        *self.election_timeout.lock()
    }

    /// openraft reads its timeouts only at its start. This restart keeps the node ID, because the vote
    /// and the log stay in memory.
    pub async fn set_election_timeout(&self, timeout: Duration) -> anyhow::Result<()> {
        // Raft would stay stopped for as long as the disk refuses writes.
        self.storage.log.flush_changes().await;
        let set_timeout = async {
            *self.election_timeout.lock() = timeout;
            // A request that arrives during a write may have to wait for an election.
            let factor = timeout.div_duration_f64(self.config.election_timeout);
            let barrier_timeout = self.config.barrier_timeout.mul_f64(factor);
            // An expired request closes its connections, and their handshakes add to the load.
            let request_timeout = self.config.get_request_timeout().max(timeout);
            self.barrier.set_timeouts(barrier_timeout, request_timeout);
            self.transport.set_request_timeout(request_timeout);
        };
        self.restart_raft(self.get_position().node_id, set_timeout)
            .await
    }

    /// Stops the incarnation `node_id` for good, runs `change_storage` under the next node ID, and
    /// starts Raft again. The future must be polled to completion.
    pub async fn restart_incarnation<T>(
        &self,
        node_id: NodeId,
        change_storage: impl Future<Output = T>,
    ) -> anyhow::Result<T> {
        let change = async {
            self.position.lock().node_id = generate_node_id();
            change_storage.await
        };
        self.restart_raft(node_id, change).await
    }

    /// Runs `change` while Raft is stopped.
    pub async fn restart_raft<T>(
        &self,
        node_id: NodeId,
        change: impl Future<Output = T>,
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
        let output = change.await;
        // Raft takes every entry that it finds at startup to be durable.
        self.storage.log.flush_changes().await;
        self.start_raft().await;
        Ok(output)
    }

    /// Fails every barrier and releases the directory. Blocks. The consensus runtime must have ended.
    pub fn close(&self) {
        self.raft.lock().take();
        // No membership has this ID, so this origin no longer passes for the only voter.
        self.position.lock().node_id = 0;
        self.barrier.close();
        self.storage.close();
    }

    pub async fn discard_storage(&self, node_id: NodeId) -> anyhow::Result<()> {
        let discard = async {
            self.storage.discard().await;
            self.extend_awaited_origins(&self.transport.configured);
        };
        self.restart_incarnation(node_id, discard).await?;
        tracing::warn!(
            "discarded a catalog whose membership diverged from the cluster's; the files remain as *.diverged"
        );
        Ok(())
    }

    pub fn extend_awaited_origins(&self, origins: &[Endpoint]) {
        let mut awaited = self.awaited_origins.lock();
        awaited.retain(|origin| !origins.contains(origin));
        awaited.extend_from_slice(origins);
    }

    pub async fn start_raft(&self) {
        let node_id = self.get_position().node_id;
        let network = Network {
            transport: self.transport.clone(),
            position: self.position.clone(),
            heartbeat_filter: HeartbeatFilter {
                states: self.storage.state.subscribe_applied(),
                position: self.position.clone(),
                pause: self.config.get_learner_pause(),
            },
        };
        let state_machine = self.storage.state.acquire_state_machine().await;
        let log = self.storage.log.clone();
        let raft = Raft::new(
            node_id,
            Arc::new(build_raft_config(
                self.get_election_timeout(),
                self.config.get_heartbeat_interval(),
            )),
            network,
            log,
            state_machine,
        )
        .await;
        *self.raft.lock() = Some(raft.expect("the log and the state are consistent and in memory"));
        tracing::info!(node_id, "started a Raft node");
    }

    /// Returns a state with every entry that any origin had applied before this call.
    pub async fn wait_for_barrier(&self) -> Result<Arc<Applied>, Unavailable> {
        let applied = self.barrier.start().await;
        applied.ok_or_else(|| Unavailable(self.describe_unavailability()))
    }

    pub async fn check_ready(&self) -> Result<(), Unavailable> {
        let applied = self.wait_for_barrier().await?;
        if self.unchecked_incarnation.lock().is_some() && !self.is_only_member() {
            return Err(Unavailable(self.describe_blob_check_failure(
                "some blobs may not be on a majority of the voters yet",
            )));
        }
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
        if let Some(refusal) = self.transport.outdated_origins.describe_refusal() {
            return refusal;
        }
        if self.get_raft().is_none() {
            "the catalog is loading, recovering or closed".into()
        } else if self.find_leader().is_some() {
            "this origin is catching up with the leader".into()
        } else if let Some(failure) = self.recovery_failure.lock().clone() {
            failure
        } else {
            "a majority of the voters is unreachable".into()
        }
    }
}
