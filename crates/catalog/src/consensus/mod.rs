//! Replicates the catalog between origins with openraft. docs/replication.md explains the design.
//!
//! All of it runs on one thread of its own, so that no other work of the origin delays a heartbeat
//! or a read barrier. Disk writes, applying entries and snapshots run on further threads, and a
//! [`BarrierPort`] may run its own barriers.

pub mod admin;
mod barrier;
mod config;
mod leader;
mod membership;
mod metrics;
#[cfg(test)]
mod model;
mod network;
mod node;
mod recovery;
mod server;
mod storage;
mod transport;
mod types;
mod upgrade;
mod view;

use std::{ops::Deref, path::Path, sync::Arc};

use futures::{TryFutureExt, future::BoxFuture};
use serde::{Deserialize, Serialize};
use splitkey_link::{Credentials, Endpoint, ServerStream};
use tokio::sync::{oneshot, watch};

pub use self::{
    barrier::{BarrierPort, BarrierSchedule},
    config::ConsensusConfig,
    view::{ClusterView, OriginMember},
};
use self::{
    barrier::{ReplyWatcher, Timer, run_barrier, wait_for_barrier},
    leader::LeaderRequest,
    node::Node,
    storage::Applied,
    transport::{MAX_COMMAND_LENGTH, encode_message},
    types::Proposal,
};
use crate::state::{CatalogState, Command, FormatVersion, Outcome};

/// A catalog state that includes every command confirmed before its read barrier began.
pub struct FreshState(Arc<Applied>);

impl Deref for FreshState {
    type Target = CatalogState;

    fn deref(&self) -> &CatalogState {
        &self.0.catalog
    }
}

#[derive(Clone, Debug, thiserror::Error)]
#[error("{0}")]
pub struct Unavailable(String);

#[derive(Clone, Debug, thiserror::Error, Serialize, Deserialize)]
pub enum ProposeError {
    /// The command did not take effect and never will.
    #[error("not committed: {0}")]
    NotCommitted(String),
    /// The command may have taken effect, or may still do so.
    #[error("outcome unknown: {0}")]
    Unknown(String),
}

/// This origin's replica of the catalog. Its methods work on any thread and runtime. The replica
/// stops when the last clone is dropped.
#[derive(Clone)]
pub struct Catalog {
    node: Arc<Node>,
    runtime: tokio::runtime::Handle,
    _stop_sender: Arc<oneshot::Sender<()>>,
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
        let (stop_sender, stop_receiver) = oneshot::channel();
        let catalog = Self {
            node: node.clone(),
            runtime: runtime.handle().clone(),
            _stop_sender: Arc::new(stop_sender),
        };
        let timer = {
            let _context = runtime.enter();
            Timer::create()?
        };
        let replies = ReplyWatcher::create(&node.barrier)?;
        runtime.spawn(run_barrier(node.clone(), timer, replies));
        std::thread::Builder::new()
            .name("consensus".into())
            .spawn(move || {
                runtime.block_on(futures::future::select(Box::pin(node.run()), stop_receiver));
            })?;
        Ok(catalog)
    }

    /// Serves a `Protocol::Consensus` connection from another origin in the background.
    pub fn serve_connection(&self, stream: ServerStream) {
        let serving = self.node.clone().serve_connection(stream);
        self.runtime.spawn(
            serving.map_err(|error| tracing::debug!("consensus connection closed: {error:#}")),
        );
    }

    /// Sets the check that the leader makes before it changes the voters: is every retained blob on
    /// a majority of these origins? No voter changes until it is set.
    pub fn set_blob_check(
        &self,
        check: impl Fn(Vec<Endpoint>) -> BoxFuture<'static, bool> + Send + Sync + 'static,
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
        wait_for_barrier(&self.node).map_ok(FreshState)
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

    /// Commits `command` through the leader, once it is durable on a majority of the voters. It
    /// first calls [`Self::require_format`] for the command's format.
    pub async fn propose(&self, command: Command) -> Result<Outcome, ProposeError> {
        self.submit_proposal(command, None).await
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
        let command = encode_message(&command);
        if command.len() > MAX_COMMAND_LENGTH {
            let cause = format!(
                "the command has {} bytes; the limit is {MAX_COMMAND_LENGTH}",
                command.len()
            );
            return Err(ProposeError::NotCommitted(cause));
        }
        let request = LeaderRequest::Propose(Proposal {
            command: command.into(),
            voters_version,
        });
        let node = self.node.clone();
        let task = self
            .runtime
            .spawn(async move { node.call_leader(request).await });
        let outcome = task
            .await
            .map_err(|error| ProposeError::Unknown(error.to_string()))??;
        outcome.ok_or_else(|| ProposeError::NotCommitted("the voters changed".into()))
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
}
