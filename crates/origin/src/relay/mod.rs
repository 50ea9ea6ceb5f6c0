//! The origin's end of the relay links: worker threads that each own their links and connections.

mod engine;
mod epoch;
mod link;
mod load;
mod lookup;
mod moderation;
mod poller;
mod scheduler;
mod sink;
mod worker;

use std::{
    sync::{Arc, mpsc},
    task::Waker,
    time::Duration,
};

use splitkey_catalog::Catalog;
use splitkey_http::HttpConfig;
use splitkey_link::{Credentials, PeerIdentity, RelayStream, ServerStream, digest::TokenSigner};
use splitkey_store::BlobStore;
use splitkey_tagging::Tagging;
use splitkey_tls::SiteCertificates;
use tokio::sync::oneshot;

pub(crate) use self::load::LoadConfig;
use self::worker::{Command, Worker};
pub use self::{
    engine::{Engine, LinkIndex},
    epoch::{BarrierBatch, FinishedBarrier, InputClock, InputEpoch, PendingBarrier},
    link::LinkError,
    lookup::{LookupBatch, LookupResults},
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

/// What every worker uses.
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

/// The handle of the workers, which end when its last clone is dropped.
#[derive(Clone)]
pub(crate) struct Relay(Arc<Workers>);

struct Workers {
    mailboxes: Vec<(mpsc::Sender<Command>, Waker)>,
    admission: Admission,
    access_log: AccessLog,
    catalog: Catalog,
}

/// Starts `worker_count` threads. Must be called on a tokio runtime.
pub(crate) fn start(
    dependencies: Dependencies,
    catalog: Catalog,
    credentials: &Credentials,
    worker_count: usize,
    load_config: LoadConfig,
    input_interval: Duration,
) -> anyhow::Result<Relay> {
    anyhow::ensure!(worker_count > 0, "worker_count must be at least 1");
    let mut mailboxes = Vec::new();
    for _ in 0..worker_count {
        let (sender, receiver) = mpsc::channel();
        let worker = Worker::new(
            &dependencies,
            catalog.clone(),
            credentials.subscribe_revocations(),
            receiver,
            input_interval,
        )?;
        mailboxes.push((sender, worker.get_waker()));
        let load_config = load_config.clone();
        std::thread::Builder::new()
            .name("origin-relay".into())
            .spawn(move || worker.run(load_config))?;
    }
    Ok(Relay(Arc::new(Workers {
        mailboxes,
        admission: dependencies.admission,
        access_log: dependencies.access_log,
        catalog,
    })))
}

impl Relay {
    /// Hands an edge's authenticated link to a worker, or closes it if the edge has too many or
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

    /// Undoes [`Self::wait_for_requests`], unless a drain has begun.
    pub fn cancel_request_wait(&self) {
        for worker_index in 0..self.0.mailboxes.len() {
            self.send_command(worker_index, Command::CancelRequestWait);
        }
    }

    /// Sends new connections to other origins and to the process that has taken over the port.
    /// With `barrier_source`, requests that clients would not repeat are still answered afterwards.
    pub fn announce_successor(&self, barrier_source: Option<&Successor>) {
        for worker_index in 0..self.0.mailboxes.len() {
            self.send_command(
                worker_index,
                Command::AnnounceSuccessor(barrier_source.cloned()),
            );
        }
    }

    /// Sends new connections to other origins, and returns when the responses in progress have
    /// finished or moved. The workers have then ended.
    pub async fn drain(&self) {
        self.run_command(Command::Drain).await;
        let access_log = self.0.access_log.clone();
        let _ = tokio::task::spawn_blocking(move || access_log.wait_until_written()).await;
    }

    /// Returns when every worker has dropped its command's sender.
    async fn run_command(&self, create_command: fn(oneshot::Sender<()>) -> Command) {
        let signals = (0..self.0.mailboxes.len()).map(|worker_index| {
            let (sender, receiver) = oneshot::channel();
            self.send_command(worker_index, create_command(sender));
            receiver
        });
        futures::future::join_all(signals).await;
    }

    fn send_command(&self, worker_index: usize, command: Command) {
        let (sender, waker) = &self.0.mailboxes[worker_index];
        // A worker that has ended drops the command, which closes its link or ends its wait.
        if sender.send(command).is_ok() {
            waker.wake_by_ref();
        }
    }
}
