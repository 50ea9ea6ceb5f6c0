//! The handle through which the rest of an origin uses its replica.

use std::{ops::Deref, path::Path, sync::Arc, time::Duration};

use futures::{
    FutureExt, TryFutureExt,
    future::{BoxFuture, select},
};
use parking_lot::Mutex;
use splitkey_link::{
    ClusterMismatch, Credentials, Endpoint, ExpectedCluster, PeerIdentity, ServerStream,
    cluster_follower::messages::ClusterReport, rpc::RequestId,
};
use tokio::sync::watch;
use tokio_util::{
    sync::{CancellationToken, DropGuard},
    task::AbortOnDropHandle,
};

use super::{
    barrier::BarrierResult,
    blob_check::BlobCheckRequest,
    config::ConsensusConfig,
    encoding::MAX_COMMAND_LENGTH,
    errors::{ProposeError, Unavailable},
    node::Node,
    storage::{Applied, BlobIndex},
    types::{LogHistory, LogId, Proposal},
    view::ClusterView,
};
use crate::state::{CatalogState, Command, FormatVersion, Outcome};

/// A catalog state that includes every command confirmed before its read barrier began.
pub struct FreshState(Arc<Applied>, Proof, SiteStanding);

#[derive(Clone, Copy, PartialEq)]
enum SiteStanding {
    Current,
    /// The origin knew of a replacement of its cluster when the barrier ended.
    Replaced,
}

#[derive(Clone, Copy, PartialEq)]
enum Proof {
    Majority,
    /// The state may lack the commits of its [open changes](crate::state::OpenChanges).
    GroupOrMajority,
}

impl Deref for FreshState {
    type Target = CatalogState;

    fn deref(&self) -> &CatalogState {
        &self.0.catalog
    }
}

/// Names a state by the last entry of its log.
#[derive(serde::Serialize, serde::Deserialize)]
pub struct StateVersion(Option<LogId>);

impl FreshState {
    fn new(node: &Node, applied: Arc<Applied>, proof: Proof) -> Self {
        let standing = match node.find_replacement(&applied) {
            Some(_) => SiteStanding::Replaced,
            None => SiteStanding::Current,
        };
        Self(applied, proof, standing)
    }

    /// Whether it may answer a request that one of its open changes affects.
    pub fn covers_open_changes(&self) -> bool {
        self.1 == Proof::Majority
    }

    /// Whether this is the state that `version` names. It can err only toward `false`.
    pub fn is_unchanged_since(&self, version: &StateVersion) -> bool {
        self.0.is_unchanged_since(version.0)
    }

    /// Fails unless this is the cluster that a peer expects, or one that replaces it.
    #[inline]
    pub fn check_cluster(&self, expected: &ExpectedCluster) -> Result<(), ClusterMismatch> {
        match self.2 {
            SiteStanding::Current => self.0.check_cluster(expected),
            SiteStanding::Replaced => Err(ClusterMismatch::EarlierEpoch),
        }
    }

    pub fn get_checkpoint(&self) -> Option<splitkey_link::Checkpoint> {
        self.0.get_checkpoint()
    }

    pub fn get_log_history(&self) -> &LogHistory {
        &self.0.progress.history
    }
}

/// This origin's replica of the catalog. Its methods work on any thread and runtime. The replica
/// stops when the last clone is dropped.
#[derive(Clone)]
pub struct Catalog {
    pub(super) node: Arc<Node>,
    pub(super) runtime: tokio::runtime::Handle,
    stop_request: Arc<DropGuard>,
    /// Of the last [`Self::update_addresses`].
    address_task: Arc<Mutex<Option<AbortOnDropHandle<()>>>>,
    /// Cancelled when the replica has released its directory.
    stopped: CancellationToken,
}

impl Catalog {
    /// Returns at once. Loading `directory` and rejoining the cluster continue in the background.
    /// `peers` are the origins in the configuration file, with or without this one.
    pub fn start(
        config: ConsensusConfig,
        endpoint: Endpoint,
        peers: Vec<Endpoint>,
        directory: &Path,
        credentials: Credentials,
    ) -> anyhow::Result<Self> {
        let node = Arc::new(Node::open(config, endpoint, peers, directory, credentials)?);
        let runtime = tokio::runtime::Builder::new_current_thread()
            .thread_name("catalog")
            .enable_all()
            .build()?;
        splitkey_link::retain_blocking_threads(runtime.handle());
        let (stop_request, stopped) = (CancellationToken::new(), CancellationToken::new());
        let catalog = Self {
            node: node.clone(),
            runtime: runtime.handle().clone(),
            stop_request: Arc::new(stop_request.clone().drop_guard()),
            address_task: Arc::default(),
            stopped: stopped.clone(),
        };
        let barrier_task = {
            let _context = runtime.enter();
            node.barrier.clone().create_task()?
        };
        std::thread::Builder::new()
            .name("consensus".into())
            .spawn(move || {
                let _stopped = stopped.drop_guard();
                runtime.spawn(barrier_task);
                runtime.block_on(select(
                    Box::pin(node.clone().run()),
                    Box::pin(stop_request.cancelled()),
                ));
                // Waits for the snapshot writes in progress.
                drop(runtime);
                node.close();
            })?;
        Ok(catalog)
    }

    pub fn get_blob_index(&self) -> &Arc<BlobIndex> {
        &self.node.storage.blob_index
    }

    /// Applies the other origins' addresses in `peers` in the background, each once it answers.
    pub fn update_addresses(&self, mut peers: Vec<Endpoint>) {
        self.node.listed_origins.lock().clone_from(&peers);
        peers.retain(|peer| peer.name != self.node.endpoint.name);
        let transport = self.node.transport.clone();
        let members = self.subscribe_cluster().borrow().members.clone();
        let members = Vec::from_iter(members.into_iter().map(|member| member.endpoint));
        let task = self.runtime.spawn(async move {
            let adoptions = (peers.iter()).map(|peer| transport.adopt_address(peer, &members));
            futures::future::join_all(adoptions).await;
        });
        *self.address_task.lock() = Some(AbortOnDropHandle::new(task));
    }

    /// Serves a `Protocol::Consensus` connection from another origin in the background.
    pub fn serve_connection(
        &self,
        peer_name: Arc<str>,
        stream: ServerStream,
    ) -> tokio::task::JoinHandle<impl Send + use<>> {
        let serving = self.node.clone().serve_connection(peer_name, stream);
        self.runtime.spawn(
            serving.map_err(|error| tracing::debug!("consensus connection closed: {error:#}")),
        )
    }

    /// Sets the check that the leader makes before it changes the voters: is every retained blob on
    /// a majority of these origins? Until it is set, no voter changes, and a restarted origin is not ready.
    pub fn set_blob_check(
        &self,
        check: impl Fn(BlobCheckRequest) -> BoxFuture<'static, anyhow::Result<()>>
        + Send
        + Sync
        + 'static,
    ) {
        assert!(
            self.node.blob_check.set(Box::new(check)).is_ok(),
            "the blob check is already set"
        );
    }

    /// Starts a linearizable read barrier now, not when the future is first polled. It fails after
    /// `barrier_timeout`. Concurrent calls share messages.
    pub fn read_barrier(
        &self,
    ) -> impl Future<Output = Result<FreshState, Unavailable>> + Send + Unpin + use<> {
        (self.convert_barrier(self.node.barrier.start())).map_ok(
            |FreshState(applied, _, standing)| FreshState(applied, Proof::Majority, standing),
        )
    }

    /// Starts a barrier that this origin's read group can pass without a majority. Its state has every
    /// confirmed change of responses and every confirmed revocation.
    pub fn start_group_barrier(
        &self,
    ) -> impl Future<Output = Result<FreshState, Unavailable>> + Send + Unpin + use<> {
        self.convert_barrier(self.node.barrier.start_for_responses())
    }

    /// Returns the version of [`Self::wait_for_cluster_report`] once it differs from `known_version`,
    /// without a read barrier.
    pub async fn wait_for_cluster_version(&self, known_version: Option<u64>) -> u64 {
        let node = self.node.clone();
        let task = async move { node.wait_for_cluster_version(known_version).await };
        self.run_on_consensus_thread(task).await
    }

    /// Returns the cluster's identity and members after a read barrier, once their version differs
    /// from `known_version` or the poll's time has ended. The state is the one that they come from.
    pub async fn wait_for_cluster_report(
        &self,
        expected: &ExpectedCluster,
        known_version: Option<u64>,
    ) -> Result<(ClusterReport, FreshState), Unavailable> {
        let (report, applied) = self
            .node
            .wait_for_cluster_report(expected, known_version)
            .await?;
        Ok((
            report,
            FreshState::new(&self.node, applied, Proof::Majority),
        ))
    }

    /// The read barrier of a replica that has stopped: returns its last state if `confirm` does. That must
    /// be the result of [`FreshState::is_unchanged_since`] after a barrier that `confirm` starts elsewhere.
    pub async fn confirm_last_state<Confirmation: Future<Output = bool>>(
        &self,
        confirm: impl FnOnce(StateVersion) -> Confirmation,
    ) -> Option<FreshState> {
        let applied = self.node.storage.state.get_applied();
        let is_current = confirm(StateVersion(applied.progress.log_id)).await;
        is_current.then(|| FreshState::new(&self.node, applied, Proof::Majority))
    }

    pub(super) fn convert_barrier<Barrier: Future<Output = BarrierResult> + Send + Unpin>(
        &self,
        barrier: Barrier,
    ) -> impl Future<Output = Result<FreshState, Unavailable>> + Send + Unpin + use<Barrier> {
        let node = self.node.clone();
        barrier.map(move |applied| {
            let applied = applied.ok_or_else(|| Unavailable(node.describe_unavailability()))?;
            Ok(FreshState::new(&node, applied, Proof::GroupOrMajority))
        })
    }

    /// Returns how long a request is expected to wait for its read barrier: the round trip to this
    /// origin's read group or to the nearest majority. It stays current while the origin is idle,
    /// grows while a required peer is silent, and takes no lock.
    pub fn get_barrier_latency(&self) -> Duration {
        self.node.barrier.get_latency()
    }

    /// Succeeds once every read group has acknowledged the commands that were confirmed before this
    /// call. The error names the silent groups.
    pub async fn wait_for_read_groups(&self) -> Result<(), Unavailable> {
        let node = self.node.clone();
        let task = (self.runtime).spawn(async move { node.wait_for_read_groups().await });
        let result = task.await.map_err(anyhow::Error::from).flatten();
        result.map_err(|error| Unavailable(format!("{error:#}")))
    }

    /// Returns whether the voter `name` is known to have been silent for an election timeout. It may
    /// have returned a moment ago.
    pub fn is_silent(&self, name: &str) -> bool {
        self.node.barrier.get_silence(name) > Some(self.node.get_election_timeout())
    }

    /// Returns once `origin` has left a probe unanswered for an election timeout. The probes have
    /// a connection and a thread of their own, so bulk transfers do not delay them.
    pub async fn wait_until_silent(&self, origin: &Endpoint) {
        let (node, origin) = (self.node.clone(), origin.clone());
        let task = (self.runtime).spawn(async move { node.wait_until_silent(&origin).await });
        let _ = AbortOnDropHandle::new(task).await;
    }

    /// Succeeds once the catalog has at least format `version`, which it gets only while every
    /// origin answers and supports it. The error names the others.
    pub async fn require_format(&self, version: FormatVersion) -> Result<(), ProposeError> {
        if self.subscribe().borrow().get_format_version() >= version {
            return Ok(());
        }
        let node = self.node.clone();
        let task = (self.runtime).spawn(async move { node.require_format(version).await });
        let result = task.await.map_err(anyhow::Error::from).flatten();
        result.map_err(|error| ProposeError::NotCommitted(format!("{error:#}")))
    }

    /// See [`CatalogState::attach_author`].
    pub fn attach_author(&self, author: &PeerIdentity, command: Command) -> Command {
        self.subscribe().borrow().attach_author(author, command)
    }

    /// Commits `command` through the leader, once it is durable on a majority of the voters. It
    /// first calls [`Self::require_format`] for the command's format.
    pub async fn propose(&self, command: Command) -> Result<Outcome, ProposeError> {
        self.submit_proposal(command, None).await
    }

    /// Like [`Self::propose`], for the administrative request `id`, which changes `subject`. The
    /// command takes effect at most once, and is rejected after a later request for that subject.
    /// Without `id`, the request counts as beginning now.
    pub async fn propose_in_order(
        &self,
        id: Option<RequestId>,
        subject: &str,
        command: Command,
    ) -> Result<Outcome, ProposeError> {
        let (node, subject) = (self.node.clone(), subject.to_owned());
        let task =
            (self.runtime).spawn(async move { node.order_command(id, &subject, command).await });
        let result = task.await.map_err(anyhow::Error::from).flatten();
        let command = result.map_err(|error| ProposeError::NotCommitted(format!("{error:#}")))?;
        self.propose(command).await
    }

    /// Like [`Self::propose`], but only while [`ClusterView::voters_version`] is `voters_version`.
    pub async fn propose_for_voters(
        &self,
        command: Command,
        voters_version: u64,
    ) -> Result<Outcome, ProposeError> {
        self.submit_proposal(command, Some(voters_version)).await
    }

    async fn submit_proposal(
        &self,
        command: Command,
        voters_version: Option<u64>,
    ) -> Result<Outcome, ProposeError> {
        self.require_format(command.get_format_version()).await?;
        let proposal = Proposal::new(&command, voters_version);
        let length = proposal.command.len();
        if length > MAX_COMMAND_LENGTH {
            let cause =
                format!("the command has {length} bytes; the limit is {MAX_COMMAND_LENGTH}");
            return Err(ProposeError::NotCommitted(cause));
        }
        let node = self.node.clone();
        let task = (self.runtime).spawn(async move { node.propose(command, proposal).await });
        (task.await).map_err(|error| ProposeError::Unknown(error.to_string()))?
    }

    /// The state may be stale, and is empty until the catalog has loaded.
    pub fn subscribe(&self) -> watch::Receiver<Arc<CatalogState>> {
        self.node.storage.state.subscribe_catalog()
    }

    pub fn subscribe_cluster(&self) -> watch::Receiver<ClusterView> {
        self.node.view.subscribe()
    }

    /// Succeeds if this origin can serve and has regained any vote that it had before its restart,
    /// so that another origin may be restarted.
    pub async fn check_ready(&self) -> Result<(), Unavailable> {
        self.node.check_ready().await
    }

    /// Hands over leadership. Call it before the process stops.
    pub async fn drain(&self) {
        let node = self.node.clone();
        let _ = self
            .runtime
            .spawn(async move { node.transfer_leadership().await })
            .await;
    }

    /// Ends this incarnation and unlocks the directory, so that another process can open it. Every
    /// later barrier and proposal fails at once.
    pub async fn stop(&self) {
        self.stop_request.token().cancel();
        self.stopped.cancelled().await;
    }
}
