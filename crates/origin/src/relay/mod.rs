//! The origin's end of the relay links: shards that each own their links and connections, and the
//! worker threads that run them.

mod disk_delay;
mod engine;
mod epoch;
mod link;
mod load;
mod lookup;
mod moderation;
mod poller;
mod pool;
mod scheduler;
mod shard;
mod sink;
mod utilization;
mod worker;

use std::{
    sync::{Arc, mpsc},
    task::Waker,
    time::{Duration, Instant},
};

use splitkey_catalog::Catalog;
use splitkey_http::HttpConfig;
use splitkey_link::{Credentials, PeerIdentity, RelayStream, ServerStream, digest::TokenSigner};
use splitkey_store::BlobStore;
use splitkey_tagging::Tagging;
use splitkey_tls::SiteCertificates;
use tokio::sync::oneshot;

pub(crate) use self::{disk_delay::DiskDelaySampler, load::LoadConfig};
pub use self::{
    engine::{Engine, LinkIndex},
    epoch::{BarrierBatch, FinishedBarrier, InputClock, InputEpoch, PendingBarrier},
    link::LinkError,
    lookup::{LookupBatch, LookupResults},
};
use self::{
    poller::{Poller, ShardWaker},
    pool::Pool,
    shard::{Command, Shard},
    worker::Worker,
};
pub use crate::connection::Sha256Cache;
use crate::{
    access_log::AccessLog,
    admission::{Admission, MAX_LINKS_PER_EDGE},
    cluster_guard::check_peer_cluster,
    evidence::Evidence,
    successor::Successor,
};

/// The time in which the edges learn of a drain, and the requests that they have sent get an answer.
pub(crate) const DRAIN_NOTICE_PERIOD: Duration = Duration::from_secs(2);

/// How long a drain waits for a request that its client would not repeat after a close.
pub(crate) const DRAIN_REQUEST_TIMEOUT: Duration = Duration::from_secs(15);

/// What every shard uses.
#[derive(Clone)]
pub struct Dependencies {
    pub origin_name: Arc<str>,
    pub edge_distances: crate::fill::EdgeDistances,
    pub certificates: SiteCertificates,
    pub http: HttpConfig,
    pub admission: Admission,
    pub access_log: AccessLog,
    pub client_controls: crate::traffic::ClientControls,
    pub evidence: Evidence,
    pub store: BlobStore,
    pub sent_blobs: crate::fill::SentBlobs,
    pub sha256_cache: Sha256Cache,
    pub tagging: Tagging,
    pub token_signer: Arc<TokenSigner>,
}

/// The handle of the shards, which end when its last clone is dropped.
#[derive(Clone)]
pub(crate) struct Relay(Arc<Shards>);

struct Shards {
    mailboxes: Vec<(mpsc::Sender<Command>, Waker)>,
    admission: Admission,
    access_log: AccessLog,
    catalog: Catalog,
}

/// Starts `worker_count` threads and as many shards. Must be called on a tokio runtime.
pub(crate) fn start(
    dependencies: Dependencies,
    catalog: Catalog,
    credentials: &Credentials,
    worker_count: usize,
    load_config: LoadConfig,
    input_interval: Duration,
) -> anyhow::Result<Relay> {
    anyhow::ensure!(worker_count > 0, "worker_count must be at least 1");
    (load_config.disk_delay).start_probes(dependencies.store.clone())?;
    let pollers = (0..worker_count).map(|_| Poller::create());
    let pollers = pollers.collect::<Result<Vec<_>, _>>()?;
    let wakers = Arc::<[_]>::from_iter(pollers.iter().map(Poller::get_waker));
    let (senders, receivers): (_, Vec<_>) = (0..worker_count).map(|_| mpsc::channel()).unzip();
    let pool = Arc::new(Pool::new(wakers.clone(), senders));
    let (mut mailboxes, now) = (Vec::new(), Instant::now());
    for index in 0..worker_count {
        let ((sender, receiver), waker) = (mpsc::channel(), ShardWaker::new(wakers.clone()));
        mailboxes.push((sender, waker.clone().into()));
        let (catalog, revoked_keys) = (catalog.clone(), credentials.subscribe_revocations());
        let shard = Shard::new(
            index,
            &dependencies,
            catalog,
            revoked_keys,
            receiver,
            waker,
            now,
        )?;
        pool.send_shard(0, Box::new(shard));
    }
    // The first worker has all shards, so it starts only if the others have.
    for (index, (poller, arrivals)) in pollers.into_iter().zip(receivers).enumerate().rev() {
        let (pool, catalog, load_config) = (pool.clone(), catalog.clone(), load_config.clone());
        let worker = Worker::new(
            index,
            pool,
            arrivals,
            poller,
            catalog,
            dependencies.tagging.clone(),
            input_interval,
        );
        std::thread::Builder::new()
            .name("origin-relay".into())
            .spawn(move || splitkey_allocator::run_with_thread_cache(|| worker.run(load_config)))?;
    }
    Ok(Relay(Arc::new(Shards {
        mailboxes,
        admission: dependencies.admission,
        access_log: dependencies.access_log,
        catalog,
    })))
}

impl Relay {
    /// Hands an edge's authenticated link to a shard, or closes it if the edge has too many or
    /// expects another cluster.
    pub fn accept_link(&self, identity: PeerIdentity, stream: ServerStream) {
        if let Err((_, cause)) = check_peer_cluster(&self.0.catalog.subscribe().borrow(), &identity)
        {
            tracing::debug!(edge = &*identity.name, "link refused: {cause}");
            return;
        }
        let share = self.0.admission.get_edge_share(&identity.name);
        let Some((permit, link_number)) = share.admit_link() else {
            let edge = &*identity.name;
            tracing::warn!("link refused: edge {edge} already has {MAX_LINKS_PER_EDGE} links");
            return;
        };
        match RelayStream::from_server(stream) {
            Ok(stream) => self.send_command(
                link_number % self.0.mailboxes.len(),
                Command::AddLink(identity, Box::new(stream), permit),
            ),
            Err(error) => tracing::warn!(edge = &*identity.name, %error, "cannot take over a link"),
        }
    }

    /// Sends new connections to other origins. Returns when closing the open ones can fail no client,
    /// or after [`DRAIN_REQUEST_TIMEOUT`].
    pub async fn wait_for_requests(&self) {
        let completion = self.run_command(Command::WaitForRequests);
        let _ = tokio::time::timeout(DRAIN_REQUEST_TIMEOUT, completion).await;
    }

    /// Keeps sending new connections to other origins, and admits those of edges that have no other for
    /// [`DRAIN_REQUEST_TIMEOUT`] more. It has no effect on a process that stops or has been replaced.
    pub fn extend_request_wait(&self) {
        for shard_index in 0..self.0.mailboxes.len() {
            self.send_command(shard_index, Command::ExtendRequestWait);
        }
    }

    /// Undoes [`Self::wait_for_requests`], unless a drain has begun.
    pub fn cancel_request_wait(&self) {
        for shard_index in 0..self.0.mailboxes.len() {
            self.send_command(shard_index, Command::CancelRequestWait);
        }
    }

    /// Sends new connections to other origins and to the process that has taken over the port.
    /// With `barrier_source`, requests that clients would not repeat are still answered afterwards.
    pub fn announce_successor(&self, barrier_source: Option<&Successor>) {
        for shard_index in 0..self.0.mailboxes.len() {
            self.send_command(
                shard_index,
                Command::AnnounceSuccessor(barrier_source.cloned()),
            );
        }
    }

    /// Sends new connections to other origins, and returns when the responses in progress have
    /// finished or moved. The shards have then ended.
    pub async fn drain(&self) {
        self.run_command(Command::Drain).await;
        let access_log = self.0.access_log.clone();
        let _ = tokio::task::spawn_blocking(move || access_log.wait_until_written()).await;
    }

    /// Returns when every shard has dropped its command's sender.
    async fn run_command(&self, create_command: fn(oneshot::Sender<()>) -> Command) {
        let signals = (0..self.0.mailboxes.len()).map(|shard_index| {
            let (sender, receiver) = oneshot::channel();
            self.send_command(shard_index, create_command(sender));
            receiver
        });
        futures::future::join_all(signals).await;
    }

    fn send_command(&self, shard_index: usize, command: Command) {
        let (sender, waker) = &self.0.mailboxes[shard_index];
        // A shard that has ended drops the command, which closes its link or ends its wait.
        if sender.send(command).is_ok() {
            waker.wake_by_ref();
        }
    }
}
