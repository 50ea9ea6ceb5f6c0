//! Requests to whichever origin works.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU32, AtomicUsize, Ordering},
    },
    time::{Duration, Instant},
};

use backon::{BackoffBuilder, ExponentialBuilder};
use futures::{StreamExt, TryStreamExt, stream::FuturesUnordered};
use splitkey_admin_api::publishing::{
    BATCH_LENGTH, CONNECTIONS_PER_PEER, Call, FindMissing, GetEntries, GetGeneration, List,
    Request, Scope, WritesToBucket,
};
use splitkey_catalog::state::{CatalogPath, Entry};
use splitkey_link::{Endpoint, rpc};
use tokio::sync::Mutex;
use tokio::time::{sleep, timeout};

use super::{PublishError, Result, nearest_origin::NearestOrigin};

const PROBE_INTERVAL: Duration = Duration::from_millis(400);
/// The other origins are probed only once a probe has been unanswered for this long, or for as long
/// as any before. Otherwise the probes of waiting commands would overload origins that are merely slow.
const PROBE_HEDGE_DELAY: Duration = Duration::from_millis(250);
const FAILOVER_PROBE_TIMEOUT: Duration = Duration::from_secs(1);
const FAILOVER_BACKOFF: ExponentialBuilder = ExponentialBuilder::new()
    .with_min_delay(Duration::from_millis(10))
    .with_max_delay(Duration::from_millis(500))
    .without_max_times();
pub(super) const QUERY_CONCURRENCY: usize = 16;
/// An attempt that still transfers data after this time has done more than fill buffers.
const MIN_TRANSFER_DURATION: Duration = Duration::from_secs(1);
/// Bounds the repetitions of a transfer that always fails at its end.
const MAX_TIMEOUT_RESET_COUNT: usize = 8;

/// Records whether one attempt has worked for a while before it failed.
#[derive(Clone)]
pub(super) struct TransferActivity {
    started_at: Instant,
    has_progressed: Arc<AtomicBool>,
}

impl TransferActivity {
    pub fn record_progress(&self) {
        if self.started_at.elapsed() >= MIN_TRANSFER_DURATION {
            self.has_progressed.store(true, Ordering::Relaxed);
        }
    }
}

#[derive(Clone, Copy)]
enum Probe {
    /// Needs a quorum and, during a write, a leader.
    ReadBarrier,
    /// Needs only a running process, so it is answered during an election.
    Liveness,
}

pub struct Session {
    pub client: rpc::Client,
    /// Has connections of its own, on which no download is queued.
    probe_client: rpc::Client,
    upload_clients: [rpc::Client; CONNECTIONS_PER_PEER],
    upload_count: AtomicUsize,
    pub(super) timeout: Duration,
    /// The longest wait for other commands' claims.
    pub claim_timeout: Option<Duration>,
    origins: Vec<Endpoint>,
    origin_index: AtomicUsize,
    /// How often an unresponsive origin was abandoned.
    failover_count: AtomicU32,
    /// What the first probe has read, until a command takes it as its base.
    probed_generation: Mutex<Option<u64>>,
}

pub(super) fn describe_absent_path(path: &CatalogPath, generation: u64) -> PublishError {
    PublishError::InvalidRequest(format!(
        "{path} is not in generation {generation} (symlinks are not followed)"
    ))
}

impl Session {
    /// Starts with the origin that answers first. `probe_client` must carry only short messages.
    pub async fn connect(
        origins: Vec<Endpoint>,
        probe_client: rpc::Client,
        timeout: Duration,
    ) -> Self {
        let credentials = probe_client.credentials().clone();
        let session = Self {
            client: rpc::Client::new(credentials.clone()),
            upload_clients: std::array::from_fn(|_| rpc::Client::new(credentials.clone())),
            upload_count: AtomicUsize::new(0),
            probe_client,
            timeout,
            claim_timeout: None,
            origins,
            origin_index: AtomicUsize::new(0),
            failover_count: AtomicU32::new(0),
            probed_generation: Mutex::default(),
        };
        if let Some((index, generation)) = session.probe_nearest_origin().await {
            session.origin_index.store(index, Ordering::Relaxed);
            *session.probed_generation.lock().await = Some(generation);
        }
        session
    }

    /// Returns the index and the generation of the origin that answers first. The one that did so for a recent
    /// command is probed before the others.
    async fn probe_nearest_origin(&self) -> Option<(usize, u64)> {
        let send_probe = async |index: usize| {
            let started_at = Instant::now();
            let reply = self
                .send_probe(&self.origins[index], GetGeneration {})
                .await;
            Some((index, reply.ok()?, started_at.elapsed()))
        };
        let cached = NearestOrigin::read_from_cache(&self.origins);
        let cached_index = cached.as_ref().map(|nearest| nearest.index);
        let mut probes = FuturesUnordered::from_iter(cached_index.map(&send_probe));
        let hedge_delay = cached.map_or(Duration::ZERO, |nearest| nearest.get_hedge_delay());
        if let Ok(Some(Some((index, generation, _)))) = timeout(hedge_delay, probes.next()).await {
            return Some((index, generation));
        }
        let others = (0..self.origins.len()).filter(|index| Some(*index) != cached_index);
        probes.extend(others.map(&send_probe));
        let (index, generation, reply_time) = probes.filter_map(std::future::ready).next().await?;
        if Some(index) != cached_index {
            NearestOrigin { index, reply_time }.write_to_cache(&self.origins);
        }
        Some((index, generation))
    }

    /// Returns a session that starts with the origin `origin_index`, and fails over by itself.
    fn fork_session(&self, origin_index: usize) -> Self {
        Self {
            client: self.client.clone(),
            probe_client: self.probe_client.clone(),
            upload_clients: self.upload_clients.clone(),
            upload_count: AtomicUsize::new(0),
            timeout: self.timeout,
            claim_timeout: None,
            origins: self.origins.clone(),
            origin_index: AtomicUsize::new(origin_index),
            failover_count: AtomicU32::new(0),
            probed_generation: Mutex::default(),
        }
    }

    pub(super) fn fork_at_same_origin(&self) -> Self {
        self.fork_session(self.origin_index.load(Ordering::Relaxed))
    }

    /// Returns a session for each other origin that promptly says that it stores uploads in a bucket.
    /// With local replication each origin receives every blob anyway.
    pub(super) async fn fork_upload_sessions(&self) -> Vec<Self> {
        let own_index = self.origin_index.load(Ordering::Relaxed);
        let queries = (0..self.origins.len())
            .filter(|index| *index != own_index)
            .map(async |index| {
                let (call, origin) = (Call::<WritesToBucket>::default(), &self.origins[index]);
                let reply = timeout(
                    FAILOVER_PROBE_TIMEOUT,
                    self.client.invoke(call, origin, &WritesToBucket {}),
                )
                .await;
                matches!(reply, Ok(Ok(Ok(true)))).then(|| self.fork_session(index))
            });
        match self.call(WritesToBucket {}).await {
            Ok(true) => Vec::from_iter(
                futures::future::join_all(queries)
                    .await
                    .into_iter()
                    .flatten(),
            ),
            _ => Vec::new(),
        }
    }

    /// Returns a generation that includes every command that was confirmed before this session began, and
    /// after the first call, before this call.
    pub(super) async fn read_base_generation(&self) -> Result<u64> {
        let probed = self.probed_generation.lock().await.take();
        match probed {
            Some(generation) => Ok(generation),
            None => self.call(GetGeneration {}).await,
        }
    }

    async fn probe_origin(&self, probe: Probe, origin: &Endpoint) -> Result<()> {
        match probe {
            Probe::ReadBarrier => self.send_probe(origin, GetGeneration {}).await.map(drop),
            Probe::Liveness => (self
                .send_probe(origin, FindMissing { blobs: Vec::new() })
                .await)
                .map(drop),
        }
    }

    async fn send_probe<R: Request>(&self, origin: &Endpoint, request: R) -> Result<R::Reply> {
        let call = Call::<R>::default();
        Ok(self.probe_client.invoke(call, origin, &request).await??)
    }

    /// Returns the index of the candidate that answers first, if any answers.
    async fn find_responsive_origin(
        &self,
        probe: Probe,
        is_candidate: impl Fn(usize) -> bool,
    ) -> Option<usize> {
        let candidates = (0..self.origins.len()).filter(|index| is_candidate(*index));
        let probes = FuturesUnordered::from_iter(candidates.map(async |index| {
            self.probe_origin(probe, &self.origins[index])
                .await
                .ok()
                .map(|_| index)
        }));
        probes.filter_map(std::future::ready).next().await
    }

    /// Returns each of several clients in turn, so that uploads use several connections.
    pub(super) fn get_upload_client(&self) -> &rpc::Client {
        let upload_index = self.upload_count.fetch_add(1, Ordering::Relaxed);
        &self.upload_clients[upload_index % CONNECTIONS_PER_PEER]
    }

    /// Returns once `origin` leaves a probe unanswered for much longer than another origin does.
    /// A fixed timeout cannot tell a frozen origin from a long upload. An upload that delays probes
    /// raises the tolerance, and so does each failover, which may have discarded its progress.
    async fn wait_until_unresponsive(&self, probe: Probe, origin: &Endpoint) {
        let (mut longest_probe, mut delay) = (Duration::ZERO, PROBE_INTERVAL - PROBE_HEDGE_DELAY);
        while self.origins.len() > 1 {
            sleep(std::mem::replace(&mut delay, PROBE_INTERVAL)).await;
            let (start, failover_count) =
                (Instant::now(), self.failover_count.load(Ordering::Relaxed));
            let other_reply = async {
                sleep(PROBE_HEDGE_DELAY.max(longest_probe)).await;
                // All probes can fail during an election.
                let is_other = |index: usize| self.origins[index] != *origin;
                while self.find_responsive_origin(probe, is_other).await.is_none() {
                    sleep(PROBE_INTERVAL / 4).await;
                }
                sleep((PROBE_INTERVAL + 2 * longest_probe) * (1 + failover_count)).await;
            };
            tokio::select! {
                result = self.probe_origin(probe, origin) => if result.is_ok() {
                    longest_probe = longest_probe.max(start.elapsed());
                },
                () = other_reply => return,
            }
        }
        std::future::pending().await
    }

    /// Runs `attempt` on one origin after another until it succeeds, fails with an error that is
    /// not transient, or has failed for the session's timeout.
    pub async fn run_with_failover<'a, T, F>(
        &'a self,
        attempt: impl Fn(&'a Endpoint) -> F,
    ) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        self.run_transfer_with_failover(|origin, _| attempt(origin))
            .await
    }

    /// Like [`Self::run_with_failover`], but after a failure it only chooses the origin for later requests.
    pub(super) async fn run_once<'a, T, F>(
        &'a self,
        attempt: impl Fn(&'a Endpoint) -> F,
    ) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        let (attempt, has_run) = (&attempt, &AtomicBool::new(false));
        let result = self.run_with_failover(|origin| async move {
            match has_run.swap(true, Ordering::Relaxed) {
                true => Ok(None),
                false => attempt(origin).await.map(Some),
            }
        });
        let error = rpc::Error::Transport("the origin failed or stopped responding".into());
        result.await?.ok_or(error.into())
    }

    /// Like [`Self::run_with_failover`], but an attempt that records progress restarts the timeout.
    pub(super) async fn run_transfer_with_failover<'a, T, F>(
        &'a self,
        attempt: impl Fn(&'a Endpoint, TransferActivity) -> F,
    ) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        let mut reset_count = 0;
        let (mut first_failure, mut delays) = (None, FAILOVER_BACKOFF.build());
        let mut failures = vec![String::new(); self.origins.len()];
        loop {
            let index = self.origin_index.load(Ordering::Relaxed);
            let mut is_unresponsive = false;
            let watchers = [Probe::ReadBarrier, Probe::Liveness]
                .map(|probe| Box::pin(self.wait_until_unresponsive(probe, &self.origins[index])));
            let activity = TransferActivity {
                started_at: Instant::now(),
                has_progressed: Arc::default(),
            };
            let result = tokio::select! {
                result = attempt(&self.origins[index], activity.clone()) => result,
                _ = futures::future::select_all(watchers) => {
                    is_unresponsive = true;
                    Err(rpc::Error::Transport("the origin stopped responding".into()).into())
                }
            };
            match result {
                Err(error) if error.is_transient() => {
                    NearestOrigin::remove_from_cache(&self.origins);
                    failures[index] = format!("\n  {}: {error:#}", self.origins[index].name);
                }
                result => return result,
            }
            if activity.has_progressed.load(Ordering::Relaxed)
                && reset_count < MAX_TIMEOUT_RESET_COUNT
            {
                (first_failure, reset_count) = (None, reset_count + 1);
            }
            if first_failure.get_or_insert_with(Instant::now).elapsed() >= self.timeout {
                return Err(PublishError::Unavailable {
                    timeout: self.timeout,
                    failures: failures.concat(),
                });
            }
            // The next origin in order may be the one whose pause caused this failure.
            let has_untried_origin = failures.iter().any(String::is_empty);
            let is_candidate = |other: usize| {
                other != index && (!has_untried_origin || failures[other].is_empty())
            };
            let responsive = timeout(
                FAILOVER_PROBE_TIMEOUT,
                self.find_responsive_origin(Probe::ReadBarrier, is_candidate),
            );
            let next_index =
                (responsive.await.ok().flatten()).unwrap_or((index + 1) % self.origins.len());
            let switch = self.origin_index.compare_exchange(
                index,
                next_index,
                Ordering::Relaxed,
                Ordering::Relaxed,
            );
            (self.failover_count).fetch_add(
                u32::from(is_unresponsive && switch.is_ok()),
                Ordering::Relaxed,
            );
            sleep(delays.next().unwrap_or_default()).await;
        }
    }

    pub async fn call<R: Request>(&self, request: R) -> Result<R::Reply> {
        let request = &request;
        self.run_with_failover(|origin| async move {
            Ok((self.client.invoke(Call::<R>::default(), origin, request)).await??)
        })
        .await
    }

    /// Sends `items` in batches and concatenates the replies.
    pub async fn call_in_batches<T: Clone, U, R: Request<Reply = Vec<U>>>(
        &self,
        items: &[T],
        build_request: impl Fn(Vec<T>) -> R,
    ) -> Result<Vec<U>> {
        let requests = Vec::from_iter(
            items
                .chunks(BATCH_LENGTH)
                .map(|batch| self.call(build_request(batch.to_vec()))),
        );
        futures::stream::iter(requests)
            .buffered(QUERY_CONCURRENCY)
            .try_concat()
            .await
    }

    pub async fn get_entries(
        &self,
        generation: u64,
        paths: &[CatalogPath],
    ) -> Result<Vec<Option<Entry>>> {
        self.call_in_batches(paths, |paths| GetEntries { generation, paths })
            .await
    }

    /// Returns `generation`, by default the current one, and the entry that `path` has in it.
    pub async fn find_entry(
        &self,
        generation: Option<u64>,
        path: &CatalogPath,
    ) -> Result<(u64, Entry)> {
        let generation = match generation {
            Some(generation) => generation,
            None => self.call(GetGeneration {}).await?,
        };
        let entry = self
            .get_entries(generation, std::slice::from_ref(path))
            .await?
            .pop()
            .flatten();
        Ok((
            generation,
            entry.ok_or_else(|| describe_absent_path(path, generation))?,
        ))
    }

    /// Returns every page of a [`List`] request.
    pub async fn list_entries(
        &self,
        generation: u64,
        prefix: CatalogPath,
        scope: Scope,
    ) -> Result<Vec<(CatalogPath, Option<Entry>)>> {
        self.list_pages(generation, prefix, scope, |list| list)
            .await
    }

    /// `wrap_request` turns the request for one page into a request that has its reply.
    pub(super) async fn list_pages<R: Request<Reply = Vec<(CatalogPath, Option<Entry>)>>>(
        &self,
        generation: u64,
        prefix: CatalogPath,
        scope: Scope,
        wrap_request: fn(List) -> R,
    ) -> Result<Vec<(CatalogPath, Option<Entry>)>> {
        let mut entries: Vec<(CatalogPath, _)> = Vec::new();
        loop {
            let after = entries
                .last()
                .map(|(path, _)| path.clone())
                .unwrap_or_default();
            let page = self
                .call(wrap_request(List {
                    generation,
                    prefix: prefix.clone(),
                    scope,
                    after,
                }))
                .await?;
            let is_last = page.len() < BATCH_LENGTH;
            entries.extend(page);
            if is_last {
                return Ok(entries);
            }
        }
    }
}
