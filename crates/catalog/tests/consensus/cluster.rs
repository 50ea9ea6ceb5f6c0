//! Replicas in one process, on real sockets and files, with an optional proxy on each directed link.

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use futures::FutureExt;
use splitkey_catalog::{Catalog, Command, ConsensusConfig, admin, state::FormatVersion};
use splitkey_link::{Authority, Credentials, Endpoint, NodeListener, Role, rpc};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    net::{TcpListener, TcpSocket, TcpStream},
    runtime::Runtime,
    sync::{mpsc, watch},
    time::{Instant, sleep},
};

pub const TIMEOUT: Duration = Duration::from_secs(60);

pub async fn wait_until(description: &str, mut is_satisfied: impl AsyncFnMut() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !is_satisfied().await {
        assert!(
            Instant::now() < deadline,
            "timed out waiting until {description}"
        );
        sleep(Duration::from_millis(10)).await;
    }
}

/// The set of revoked edges serves as a replicated set of keys.
pub fn create_write(key: &str) -> Command {
    Command::Revoke { edge: key.into() }
}

struct Replica {
    catalog: Catalog,
    listener_runtime: Option<Runtime>,
}

impl Drop for Replica {
    fn drop(&mut self) {
        self.listener_runtime.take().unwrap().shutdown_background();
    }
}

/// The pairs (sender, receiver) whose bytes are held back.
type BlockedLinks = Vec<(usize, usize)>;

/// How often each pair's (sender, receiver) proxies have read bytes.
type ChunkCounts = Arc<parking_lot::Mutex<BTreeMap<(usize, usize), usize>>>;

pub struct Cluster {
    pub config: ConsensusConfig,
    pub endpoints: Vec<Endpoint>,
    /// Origins that start from now on list the first `configured_count` origins as their peers.
    pub configured_count: usize,
    /// By origin index.
    pub regions: BTreeMap<usize, &'static str>,
    pub has_blobs: Arc<AtomicBool>,
    pub client: rpc::Client,
    replicas: Vec<Option<Replica>>,
    peer_lists: Vec<Vec<Endpoint>>,
    blocked_links: watch::Sender<BlockedLinks>,
    chunk_counts: ChunkCounts,
    authority: Authority,
    directory: tempfile::TempDir,
    _handle_reservations: Vec<TcpSocket>,
}

impl Drop for Cluster {
    /// A write in progress would keep the directory from being deleted.
    fn drop(&mut self) {
        self.replicas.clear();
        let deadline = Instant::now() + TIMEOUT;
        for lock in
            (0..self.endpoints.len()).flat_map(|index| fs::File::open(self.get_directory(index)))
        {
            while lock.try_lock().is_err() && Instant::now() < deadline {
                std::thread::sleep(Duration::from_millis(10));
            }
        }
    }
}

impl Cluster {
    /// Starts no origin. Without `round_trip_time`, origins connect to each other directly.
    pub async fn create(count: usize, round_trip_time: Option<Duration>) -> Self {
        Self::create_with_delays(count, |_, _| round_trip_time).await
    }

    /// `get_round_trip_time` takes the indexes of two origins.
    pub async fn create_with_delays(
        count: usize,
        get_round_trip_time: impl Fn(usize, usize) -> Option<Duration>,
    ) -> Self {
        let _ = tracing_subscriber::fmt()
            .with_env_filter(tracing_subscriber::EnvFilter::from_default_env())
            .with_test_writer()
            .try_init();
        let (mut endpoints, mut sockets) = (Vec::new(), Vec::new());
        for index in 0..count {
            let socket = TcpSocket::new_v4().unwrap();
            socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
            socket.set_reuseaddr(true).unwrap();
            let address = socket.local_addr().unwrap().to_string();
            endpoints.push(Endpoint {
                name: format!("origin-{index}"),
                address,
            });
            sockets.push(socket);
        }
        let (blocked_links, chunk_counts) = (watch::Sender::default(), ChunkCounts::default());
        let mut peer_lists = vec![endpoints.clone(); count];
        for (source, peers) in peer_lists.iter_mut().enumerate() {
            for (target, peer) in peers
                .iter_mut()
                .enumerate()
                .filter(|(target, _)| *target != source)
            {
                if let Some(time) = get_round_trip_time(source, target) {
                    let link = Link {
                        source,
                        target,
                        delay: time / 2,
                        blocked_links: blocked_links.subscribe(),
                        chunk_counts: chunk_counts.clone(),
                    };
                    peer.address = link.start_proxy(peer.address.clone()).await;
                }
            }
        }
        let authority = Authority::generate().unwrap();
        Self {
            config: ConsensusConfig::default(),
            endpoints,
            configured_count: count,
            regions: BTreeMap::new(),
            has_blobs: Arc::new(true.into()),
            client: rpc::Client::new(issue_credentials(&authority, Role::Admin, "admin")),
            replicas: (0..count).map(|_| None).collect(),
            peer_lists,
            blocked_links,
            chunk_counts,
            authority,
            directory: tempfile::tempdir().unwrap(),
            _handle_reservations: sockets,
        }
    }

    pub async fn start_bootstrapped(count: usize) -> Self {
        let mut cluster = Self::create(count, Some(Duration::ZERO)).await;
        cluster.start_origins(0..count).await;
        assert!(cluster.bootstrap().await);
        cluster
    }

    pub async fn bootstrap(&self) -> bool {
        admin::bootstrap(
            &self.client,
            &self.endpoints[..self.configured_count],
            TIMEOUT,
        )
        .await
        .unwrap()
    }

    pub async fn start_origins(&mut self, indexes: impl IntoIterator<Item = usize>) {
        for index in indexes {
            let endpoint = self.endpoints[index].clone();
            let credentials = issue_credentials(&self.authority, Role::Origin, &endpoint.name);
            let peers = self.peer_lists[index][..self.configured_count].to_vec();
            let (address, directory) =
                (endpoint.address.parse().unwrap(), self.get_directory(index));
            let catalog = Catalog::start(
                ConsensusConfig {
                    region: self.regions.get(&index).map(|region| region.to_string()),
                    ..self.config.clone()
                },
                endpoint,
                peers,
                &directory,
                credentials.clone(),
            )
            .unwrap();
            let has_blobs = self.has_blobs.clone();
            catalog.set_blob_check(move |_| {
                let result = has_blobs.load(Ordering::SeqCst).then_some(());
                std::future::ready(result.ok_or_else(|| anyhow::anyhow!("blobs are missing")))
                    .boxed()
            });
            let runtime = tokio::runtime::Builder::new_multi_thread()
                .worker_threads(1)
                .enable_all()
                .build()
                .unwrap();
            let server = catalog.clone();
            runtime.spawn(async move {
                let listener = NodeListener::bind(address, credentials).unwrap();
                listener
                    .serve(
                        server.router(),
                        |_| false,
                        move |_, peer, stream| drop(server.serve_connection(peer.name, stream)),
                    )
                    .await
            });
            self.replicas[index] = Some(Replica {
                catalog,
                listener_runtime: Some(runtime),
            });
        }
    }

    pub async fn stop_origins(&mut self, indexes: impl IntoIterator<Item = usize>) {
        let indexes = Vec::from_iter(indexes);
        // A barrier on a blocking thread would keep a dropped replica running.
        let replicas = indexes
            .iter()
            .filter_map(|index| self.replicas[*index].take());
        futures::future::join_all(replicas.map(async |replica| replica.catalog.stop().await)).await;
        for index in indexes {
            let directory = fs::File::open(self.get_directory(index)).unwrap();
            let is_handle_free =
                || std::net::TcpListener::bind(&self.endpoints[index].address).is_ok();
            wait_until("the origin stops", async || {
                directory.try_lock().is_ok() && is_handle_free()
            })
            .await;
        }
    }

    pub fn list_running(&self) -> Vec<usize> {
        (0..self.replicas.len())
            .filter(|index| self.replicas[*index].is_some())
            .collect()
    }

    pub fn get_catalog(&self, index: usize) -> &Catalog {
        &self.replicas[index].as_ref().unwrap().catalog
    }

    pub fn get_directory(&self, index: usize) -> PathBuf {
        self.directory.path().join(index.to_string())
    }

    pub fn block_links(&self, links: impl IntoIterator<Item = (usize, usize)>) {
        self.blocked_links.send_replace(links.into_iter().collect());
    }

    /// Counts the messages that a proxy has carried, or fewer if several arrived together.
    pub fn count_messages(&self, source: usize, target: usize) -> usize {
        let counts = self.chunk_counts.lock();
        counts.get(&(source, target)).copied().unwrap_or(0)
    }

    pub fn erase_disk(&self, index: usize) {
        fs::remove_dir_all(self.get_directory(index)).unwrap();
    }

    pub fn back_up_disk(&self, index: usize) {
        let directory = self.get_directory(index);
        replace_directory(&directory, &directory.with_extension("backup"));
    }

    pub fn restore_disk(&self, index: usize) {
        let directory = self.get_directory(index);
        replace_directory(&directory.with_extension("backup"), &directory);
    }

    pub async fn wait_until_ready(&self) {
        for index in self.list_running() {
            if let Err(error) =
                admin::wait_until_ready(&self.client, &self.endpoints[index], TIMEOUT).await
            {
                panic!(
                    "{error:#}: {:#?}",
                    admin::get_status(&self.client, &self.endpoints).await
                );
            }
        }
    }

    pub async fn find_leader(&self) -> usize {
        let mut leader = None;
        wait_until("there is a leader", async || {
            leader = self.list_running().into_iter().find(|index| {
                self.get_catalog(*index)
                    .subscribe_cluster()
                    .borrow()
                    .leader
                    .as_ref()
                    == Some(&self.endpoints[*index].name)
            });
            leader.is_some()
        })
        .await;
        leader.unwrap()
    }

    pub async fn write_key(&self, index: usize, key: &str) {
        let catalog = self.get_catalog(index);
        wait_until("the write commits", async || {
            catalog.propose(create_write(key)).await.is_ok()
        })
        .await;
    }

    /// Returns once the catalog has the format that orders requests.
    pub async fn create_request_id(&self) -> Option<rpc::RequestId> {
        wait_until("the format is raised", async || {
            (self
                .get_catalog(0)
                .require_format(FormatVersion::THIRD)
                .await)
                .is_ok()
        })
        .await;
        let id = admin::create_request_id(&self.client, &self.endpoints, TIMEOUT).await;
        Some(id.unwrap())
    }

    /// Fails if `change` succeeds before it is refused with `expected_cause`.
    pub async fn assert_change_refused(
        &self,
        id: Option<rpc::RequestId>,
        change: admin::MemberChange,
        expected_cause: &str,
    ) {
        wait_until(expected_cause, async || {
            let result =
                admin::submit_member_change(&self.client, &self.endpoints[..3], id, &change).await;
            result.unwrap_err().to_string().contains(expected_cause)
        })
        .await;
    }

    /// Returns what the first successful read barrier on the origin sees.
    pub async fn has_key(&self, index: usize, key: &str) -> bool {
        let mut state = None;
        wait_until("a read barrier succeeds", async || {
            state = self.get_catalog(index).read_barrier().await.ok();
            state.is_some()
        })
        .await;
        state.unwrap().is_revoked(key)
    }

    pub async fn assert_key_everywhere(&self, key: &str) {
        for index in self.list_running() {
            assert!(self.has_key(index, key).await, "origin-{index} lacks {key}");
        }
        self.wait_until_ready().await;
    }
}

fn issue_credentials(authority: &Authority, role: Role, name: &str) -> Credentials {
    authority
        .issue_parsed_credentials(role, name, Duration::from_secs(86_400))
        .unwrap()
}

fn copy_directory(source: &Path, target: &Path) -> std::io::Result<()> {
    fs::create_dir(target)?;
    fs::read_dir(source)
        .unwrap()
        .map(Result::unwrap)
        .try_for_each(|entry| {
            let (source, target) = (entry.path(), target.join(entry.file_name()));
            match source.is_dir() {
                true => copy_directory(&source, &target),
                false => fs::copy(source, target).map(drop),
            }
        })
}

/// A running origin may rename a file of `source` after it was listed. The copy then starts again.
fn replace_directory(source: &Path, target: &Path) {
    loop {
        let _ = fs::remove_dir_all(target);
        match copy_directory(source, target) {
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => {}
            result => return result.unwrap(),
        }
    }
}

#[derive(Clone)]
struct Link {
    source: usize,
    target: usize,
    delay: Duration,
    blocked_links: watch::Receiver<BlockedLinks>,
    chunk_counts: ChunkCounts,
}

impl Link {
    /// Returns the proxy's address.
    async fn start_proxy(self, target_address: String) -> String {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        tokio::spawn(async move {
            while let Ok((mut client, _)) = listener.accept().await {
                let Ok(mut server) = TcpStream::connect(&target_address).await else {
                    continue;
                };
                let (forward, reverse) = (
                    self.clone(),
                    Self {
                        source: self.target,
                        target: self.source,
                        ..self.clone()
                    },
                );
                tokio::spawn(async move {
                    client.set_nodelay(true)?;
                    server.set_nodelay(true)?;
                    let ((client_input, client_output), (server_input, server_output)) =
                        (client.split(), server.split());
                    tokio::try_join!(
                        forward.copy_bytes(client_input, server_output),
                        reverse.copy_bytes(server_input, client_output)
                    )
                });
            }
        });
        address
    }

    /// Bytes that were held back are delivered when the link heals, even if their sender has stopped.
    async fn copy_bytes(
        mut self,
        mut input: impl AsyncRead + Unpin,
        mut output: impl AsyncWrite + Unpin,
    ) -> std::io::Result<()> {
        let (sender, mut receiver) = mpsc::unbounded_channel();
        let read_chunks = async move {
            let mut buffer = vec![0; 64 << 10];
            while let Ok(length @ 1..) = input.read(&mut buffer).await {
                *(self.chunk_counts.lock().entry((self.source, self.target))).or_default() += 1;
                let _ = sender.send((Instant::now() + self.delay, buffer[..length].to_vec()));
            }
            Ok(())
        };
        let write_chunks = async {
            while let Some((delivery_time, chunk)) = receiver.recv().await {
                if delivery_time > Instant::now() {
                    // tokio's timer would round the delay up to a millisecond.
                    tokio::task::spawn_blocking(move || {
                        std::thread::sleep(delivery_time - Instant::now())
                    })
                    .await?;
                }
                let _ = self
                    .blocked_links
                    .wait_for(|links| !links.contains(&(self.source, self.target)))
                    .await;
                output.write_all(&chunk).await?;
            }
            output.shutdown().await
        };
        tokio::try_join!(read_chunks, write_chunks).map(drop)
    }
}
