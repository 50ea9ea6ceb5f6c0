//! Requests to whichever origin works.

use std::{
    sync::atomic::{AtomicUsize, Ordering},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail};
use futures::{StreamExt, TryStreamExt, future::select_ok};
use http::StatusCode;
use splitkey_admin_api::publishing::{
    BATCH_LENGTH, CONNECTIONS_PER_PEER, GetEntries, GetGeneration, List, Request, Scope,
};
use splitkey_catalog::state::{CatalogPath, Entry, Outcome, Rejection};
use splitkey_link::{Credentials, Endpoint, Role, rpc};
use tokio::time::sleep;

const PROBE_INTERVAL: Duration = Duration::from_millis(400);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(500);
pub(super) const QUERY_CONCURRENCY: usize = 16;

pub struct Session {
    pub client: rpc::Client,
    /// Has connections of its own, on which no download is queued.
    probe_client: rpc::Client,
    upload_clients: [rpc::Client; CONNECTIONS_PER_PEER],
    upload_count: AtomicUsize,
    pub(super) timeout: Duration,
    origins: Vec<Endpoint>,
    origin_index: AtomicUsize,
}

pub(super) fn describe_absent_path(path: &CatalogPath, generation: u64) -> String {
    format!("{path} is not in generation {generation} (symlinks are not followed)")
}

fn is_retryable(error: &anyhow::Error) -> bool {
    error.downcast_ref().is_some_and(|error| match error {
        rpc::Error::Status { status, .. } => *status == StatusCode::SERVICE_UNAVAILABLE,
        _ => true,
    })
}

impl Session {
    /// Starts with the origin that answers first.
    pub async fn connect(
        origins: Vec<Endpoint>,
        credentials: Credentials,
        timeout: Duration,
    ) -> Self {
        let session = Self {
            client: rpc::Client::new(credentials.clone()),
            upload_clients: std::array::from_fn(|_| rpc::Client::new(credentials.clone())),
            upload_count: AtomicUsize::new(0),
            probe_client: rpc::Client::new(credentials),
            timeout,
            origins,
            origin_index: AtomicUsize::new(0),
        };
        let probes = session.origins.iter().enumerate().map(|(index, origin)| {
            let probe = session.call_origin(origin, &GetGeneration {});
            Box::pin(async move { probe.await.map(|_| index) })
        });
        if let Ok((index, _)) = select_ok(probes).await {
            session.origin_index.store(index, Ordering::Relaxed);
        }
        session
    }

    /// Returns each of several clients in turn, so that uploads use several connections.
    pub(super) fn get_upload_client(&self) -> &rpc::Client {
        let upload_index = self.upload_count.fetch_add(1, Ordering::Relaxed);
        &self.upload_clients[upload_index % CONNECTIONS_PER_PEER]
    }

    /// Returns once `origin` leaves a probe unanswered for much longer than another origin does.
    /// A fixed timeout cannot tell a frozen origin from a long upload. The tolerance grows with the
    /// time already spent, which a failover discards.
    async fn wait_until_unresponsive(&self, origin: &Endpoint) {
        let probe = |origin| {
            Box::pin(self.probe_client.call::<Outcome>(
                origin,
                Role::Origin,
                GetGeneration::PATH,
                &GetGeneration {},
            ))
        };
        let start = Instant::now();
        while self.origins.len() > 1 {
            sleep(PROBE_INTERVAL).await;
            let other_reply = async {
                let _ = select_ok(
                    self.origins
                        .iter()
                        .filter(|other| *other != origin)
                        .map(probe),
                )
                .await
                .ok()?;
                sleep(PROBE_INTERVAL + start.elapsed() / 2).await;
                Some(())
            };
            tokio::select! {
                _ = probe(origin) => {}
                Some(()) = other_reply => return,
            }
        }
        std::future::pending().await
    }

    /// Runs `attempt` on one origin after another until it succeeds, fails with an error that is
    /// not a transient [`rpc::Error`], or has failed for the session's timeout.
    pub async fn run_with_failover<'a, T, F>(
        &'a self,
        attempt: impl Fn(&'a Endpoint) -> F,
    ) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        let (mut first_failure, mut delay) = (None, Duration::from_millis(10));
        let mut failures = vec![String::new(); self.origins.len()];
        loop {
            let index = self.origin_index.load(Ordering::Relaxed);
            let result = tokio::select! {
                result = attempt(&self.origins[index]) => result,
                () = self.wait_until_unresponsive(&self.origins[index]) => {
                    Err(rpc::Error::Transport("the origin stopped responding".into()).into())
                }
            };
            match result {
                Err(error) if is_retryable(&error) => {
                    failures[index] = format!("\n  {}: {error:#}", self.origins[index].name);
                }
                result => return result,
            }
            if first_failure.get_or_insert_with(Instant::now).elapsed() >= self.timeout {
                bail!(
                    "no origin completed the request within {:?}:{}",
                    self.timeout,
                    failures.concat()
                );
            }
            let next_index = (index + 1) % self.origins.len();
            let _ = self.origin_index.compare_exchange(
                index,
                next_index,
                Ordering::Relaxed,
                Ordering::Relaxed,
            );
            sleep(delay).await;
            delay = MAX_RETRY_DELAY.min(delay * 2);
        }
    }

    async fn call_origin<R: Request>(&self, origin: &Endpoint, request: &R) -> Result<R::Reply> {
        let reply: Result<_, Rejection> = self
            .client
            .call(origin, Role::Origin, R::PATH, request)
            .await?;
        Ok(reply?)
    }

    /// A [`Rejection`] can be recovered from the error by downcasting.
    pub async fn call<R: Request>(&self, request: R) -> Result<R::Reply> {
        self.run_with_failover(|origin| self.call_origin(origin, &request))
            .await
    }

    /// Sends `items` in batches and concatenates the replies.
    pub(super) async fn call_in_batches<T: Clone, U, R: Request<Reply = Vec<U>>>(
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
            entry.with_context(|| describe_absent_path(path, generation))?,
        ))
    }

    /// Returns every page of a [`List`] request.
    pub async fn list_entries(
        &self,
        generation: u64,
        prefix: CatalogPath,
        scope: Scope,
    ) -> Result<Vec<(CatalogPath, Option<Entry>)>> {
        let mut entries: Vec<(CatalogPath, _)> = Vec::new();
        loop {
            let after = entries
                .last()
                .map(|(path, _)| path.clone())
                .unwrap_or_default();
            let page = self
                .call(List {
                    generation,
                    prefix: prefix.clone(),
                    scope,
                    after,
                })
                .await?;
            let is_last = page.len() < BATCH_LENGTH;
            entries.extend(page);
            if is_last {
                return Ok(entries);
            }
        }
    }
}
