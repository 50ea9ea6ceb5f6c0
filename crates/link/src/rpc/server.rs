//! Serves HTTP/2 connections, and is the one place that enforces each route's roles and limits.

mod batch;

use std::{
    collections::HashMap,
    convert::Infallible,
    fmt::Debug,
    pin::{Pin, pin},
    sync::{
        Arc, LazyLock, Weak,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    task::{Context, Poll, ready},
    time::{Duration, Instant},
};

use axum::{
    Router,
    body::{Body, HttpBody},
    response::{IntoResponse, Response},
};
use bytes::Bytes;
use http::{Request, StatusCode};
use http_body_util::Limited;
use hyper::body::{Frame, Incoming, SizeHint};
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use prometheus::{IntCounterVec, register_int_counter_vec};
use tokio::{
    sync::{Notify, OnceCell, OwnedSemaphorePermit, Semaphore},
    time,
};
use tower::ServiceExt;

use super::{
    Limits, MAX_FRAME_SIZE, Rejection, Routes, WRITE_BUFFER_SIZE, create_timeout_rejection,
    frame_meter::{FrameAccount, FrameMeter},
};
use crate::{
    Credentials, PeerIdentity, Rate, RateLimiter, Role, ServerStream, TaskQueue,
    fill::{WriteLimiter, message::SegmentHandler},
    polled_stream::StreamPoller,
    task_queue::spawn_task,
};

/// The body of the 404 for an undeclared path. Clients of every release compare it.
pub(super) const UNKNOWN_ROUTE_MESSAGE: &str = "no such route";
/// An edge's process needs a few to each node. Each can buffer one flow-control window of requests.
const MAX_CONNECTIONS_PER_EDGE: usize = 64;
/// At that limit, a new connection replaces one without a request for this long. The edge's replaced
/// processes can hold many.
const MIN_EVICTION_IDLE_TIME: Duration = Duration::from_secs(1);
const MAX_REQUESTS_PER_CONNECTION: u32 = 1024;

/// A refusal costs bytes too. Beyond this rate, the peer's connections are not read.
const REFUSAL_RATE: Rate = Rate::new(200, 2000);
/// An untrusted peer's HTTP/2 frames count as refusals, except for the head and one `DATA` frame of each
/// request. This many may arrive before their requests reach the service.
const MAX_FRAME_ALLOWANCE: u32 = 4 * MAX_REQUESTS_PER_CONNECTION;

/// The period at which an active connection is checked for a revocation and for stalled responses.
const CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// Any other is checked at this period, before it reads or writes again, and when trust changes.
const IDLE_CHECK_INTERVAL: Duration = Duration::from_secs(60);
const EVICTION_TIMEOUT: Duration = Duration::from_secs(2);

/// The `route` label of the paths without a declaration.
const UNDECLARED_LABEL: &str = "undeclared";

static REFUSALS: LazyLock<IntCounterVec> = LazyLock::new(|| {
    register_int_counter_vec!(
        "splitkey_link_refusals_total",
        "Requests of other nodes that a route's roles or limits refused.",
        &["role", "route"]
    )
    .expect("the metric's name is valid and unique")
});

type AccountKey = (Role, Arc<str>);

struct Entry {
    label: String,
    roles: &'static [Role],
    limits: Limits,
}

/// What one credential is spending, over all its connections.
struct Account {
    connections: Arc<Semaphore>,
    /// One for each open connection.
    activities: Mutex<Vec<Weak<Activity>>>,
    refusals: Mutex<RateLimiter>,
    frame_allowance: Mutex<u32>,
    /// Indexed like `RpcServer::entries`.
    routes: Vec<(Mutex<RateLimiter>, Arc<Semaphore>)>,
}

impl Account {
    /// Ends the connection that has been idle for longest, and returns its permit.
    async fn evict_connection(&self) -> Option<OwnedSemaphorePermit> {
        let activities = Vec::from_iter(self.activities.lock().iter().filter_map(Weak::upgrade));
        let oldest = (activities.into_iter())
            .filter(|activity| !activity.is_evicted.load(Relaxed))
            .min_by_key(|activity| *activity.request_time.lock())?;
        if oldest.request_time.lock().elapsed() < MIN_EVICTION_IDLE_TIME
            || oldest.is_evicted.swap(true, Relaxed)
        {
            return None;
        }
        oldest.eviction_signal.notify_one();
        let permit = self.connections.clone().acquire_owned();
        time::timeout(EVICTION_TIMEOUT, permit).await.ok()?.ok()
    }
}

struct Activity {
    /// When the connection opened, or its latest request arrived.
    request_time: Mutex<Instant>,
    is_evicted: AtomicBool,
    eviction_signal: Notify,
}

/// One request, until the last byte of its response has left the HTTP/2 library.
struct Exchange {
    timeout: Duration,
    /// `None` until the response has a head.
    progressed_at: Mutex<Option<time::Instant>>,
    _permit: OwnedSemaphorePermit,
}

impl Exchange {
    fn record_progress(&self) {
        *self.progressed_at.lock() = Some(time::Instant::now());
    }

    fn get_stall_time(&self) -> Option<time::Instant> {
        (self.progressed_at.lock()).map(|time| time + self.timeout)
    }
}

pub(super) struct Connection {
    pub peer: PeerIdentity,
    account: Arc<Account>,
    activity: Arc<Activity>,
    exchanges: Mutex<Vec<Weak<Exchange>>>,
    _permit: OwnedSemaphorePermit,
}

impl Connection {
    pub fn charge_refusal(&self) {
        self.account.refusals.lock().record_event(Instant::now());
    }

    fn refund_frames(&self, frame_count: u32) {
        let mut allowance = self.account.frame_allowance.lock();
        *allowance = MAX_FRAME_ALLOWANCE.min(*allowance + frame_count);
    }

    /// Returns when the first of its responses exceeds its route's timeout, unless it makes progress.
    fn get_stall_time(&self) -> Option<time::Instant> {
        let mut exchanges = self.exchanges.lock();
        exchanges.retain(|exchange| exchange.strong_count() > 0);
        (exchanges.iter().filter_map(Weak::upgrade))
            .filter_map(|exchange| exchange.get_stall_time())
            .min()
    }
}

impl FrameAccount for Connection {
    fn charge_frame(&self, is_for_request: bool) {
        if matches!(self.peer.role, Role::Edge | Role::Steering) {
            let mut allowance = self.account.frame_allowance.lock();
            if is_for_request && *allowance > 0 {
                *allowance -= 1;
            } else {
                self.charge_refusal();
            }
        }
    }

    fn is_paused(&self) -> bool {
        let delay = self.account.refusals.lock().get_delay(Instant::now());
        !delay.is_zero()
    }
}

/// Completes when its task is next woken, by whatever holds the waker.
async fn wait_for_wake_up() {
    let mut was_polled = false;
    std::future::poll_fn(|_| match std::mem::replace(&mut was_polled, true) {
        true => Poll::Ready(()),
        false => Poll::Pending,
    })
    .await
}

/// Runs each request in the task queue of its connection, if that has one.
#[derive(Clone)]
struct RequestExecutor;

impl<F: Future<Output = ()> + Send + 'static> hyper::rt::Executor<F> for RequestExecutor {
    fn execute(&self, future: F) {
        spawn_task(future).detach();
    }
}

pub(crate) struct RpcServer {
    router: Router,
    pub(super) segment_handler: Option<SegmentHandler>,
    pub(super) write_limiter: Option<Arc<dyn WriteLimiter>>,
    /// Gives an index of `entries`.
    paths: matchit::Router<usize>,
    entries: Vec<Entry>,
    credentials: Credentials,
    is_revoked: Box<dyn Fn(&PeerIdentity) -> bool + Send + Sync>,
    /// Only the cluster's CA can add a key.
    accounts: Mutex<HashMap<AccountKey, Arc<Account>>>,
    /// Edges send many short requests, each of which would otherwise wake a second thread.
    edge_queue: OnceCell<TaskQueue>,
    batch_poller: OnceCell<Arc<StreamPoller>>,
}

impl RpcServer {
    pub fn new(
        routes: Routes,
        credentials: Credentials,
        is_revoked: impl Fn(&PeerIdentity) -> bool + Send + Sync + 'static,
    ) -> Self {
        let mut entries = Vec::new();
        let mut paths = matchit::Router::new();
        for route in routes.declarations {
            for (path, roles) in route.list_paths() {
                (paths.insert(&path, entries.len())).expect("each path is valid and declared once");
                // The series that exist from the start list what each role can reach.
                for role in roles {
                    REFUSALS.with_label_values(&[role.as_str(), &path]);
                }
                entries.push(Entry {
                    label: path,
                    roles,
                    limits: route.limits,
                });
            }
        }
        Self {
            router: routes.router.with_state(()),
            segment_handler: routes.segment_handler,
            write_limiter: routes.write_limiter,
            paths,
            entries,
            credentials,
            is_revoked: Box::new(is_revoked),
            accounts: Mutex::default(),
            edge_queue: OnceCell::new(),
            batch_poller: OnceCell::new(),
        }
    }

    pub fn check_revocation(&self, peer: &PeerIdentity) -> anyhow::Result<()> {
        let (role, name) = (peer.role, &peer.name);
        anyhow::ensure!(!(self.is_revoked)(peer), "{role} {name} is revoked");
        Ok(())
    }

    fn get_account(&self, peer: &PeerIdentity) -> Arc<Account> {
        let create_account = || {
            let now = Instant::now();
            let routes = self.entries.iter().map(|Entry { limits, .. }| {
                let permits = Arc::new(Semaphore::new(limits.max_concurrency));
                (Mutex::new(RateLimiter::new(limits.rate, now)), permits)
            });
            Arc::new(Account {
                connections: Semaphore::new(match peer.role {
                    Role::Origin | Role::Admin | Role::Publisher => Semaphore::MAX_PERMITS,
                    Role::Edge | Role::Steering => MAX_CONNECTIONS_PER_EDGE,
                })
                .into(),
                activities: Mutex::default(),
                refusals: Mutex::new(RateLimiter::new(REFUSAL_RATE, now)),
                frame_allowance: MAX_FRAME_ALLOWANCE.into(),
                routes: routes.collect(),
            })
        };
        let mut accounts = self.accounts.lock();
        let entry = accounts.entry((peer.role, peer.name.clone()));
        entry.or_insert_with(create_account).clone()
    }

    pub(super) async fn admit_connection(&self, peer: PeerIdentity) -> anyhow::Result<Connection> {
        let account = self.get_account(&peer);
        let permit = match account.connections.clone().try_acquire_owned() {
            Ok(permit) => Some(permit),
            Err(_) => account.evict_connection().await,
        };
        let Some(permit) = permit else {
            let (role, name) = (peer.role, &peer.name);
            anyhow::bail!("{role} {name} already has {MAX_CONNECTIONS_PER_EDGE} connections");
        };
        let activity = Arc::new(Activity {
            request_time: Mutex::new(Instant::now()),
            is_evicted: AtomicBool::new(false),
            eviction_signal: Notify::new(),
        });
        let mut activities = account.activities.lock();
        activities.retain(|activity| activity.strong_count() > 0);
        activities.push(Arc::downgrade(&activity));
        drop(activities);
        Ok(Connection {
            peer,
            account,
            activity,
            exchanges: Mutex::default(),
            _permit: permit,
        })
    }

    /// Ending the connection ends its handlers, and frees all that they hold.
    pub async fn serve_http(
        self: &Arc<Self>,
        peer: PeerIdentity,
        stream: ServerStream,
    ) -> anyhow::Result<()> {
        if peer.role != Role::Edge {
            return self.clone().run_connection(peer, stream).await;
        }
        let queue = (self.edge_queue.get_or_try_init(async || TaskQueue::start())).await?;
        queue.spawn(self.clone().run_connection(peer, stream)).await
    }

    async fn run_connection(
        self: Arc<Self>,
        peer: PeerIdentity,
        mut stream: ServerStream,
    ) -> anyhow::Result<()> {
        stream.get_mut().1.set_buffer_limit(Some(WRITE_BUFFER_SIZE));
        let window = match peer.role {
            Role::Origin | Role::Admin | Role::Publisher => 16 << 20,
            Role::Edge | Role::Steering => 256 << 10,
        };
        // By default, 20 requests that are cancelled before they are accepted close the connection. An origin's
        // hedged reads cancel more than that during a short stall of this node.
        let max_reset_count = (peer.role == Role::Origin).then_some(usize::MAX);
        let connection = Arc::new(self.admit_connection(peer).await?);
        let service = hyper::service::service_fn(|request| {
            self.clone().answer_request(connection.clone(), request)
        });
        let serving = hyper::server::conn::http2::Builder::new(RequestExecutor)
            .auto_date_header(false)
            .initial_connection_window_size(window)
            .initial_stream_window_size(window / 2)
            .max_frame_size(MAX_FRAME_SIZE)
            .max_concurrent_streams(MAX_REQUESTS_PER_CONNECTION)
            .max_pending_accept_reset_streams(max_reset_count)
            .serve_connection(TokioIo::new(FrameMeter::new(stream, &*connection)), service);
        self.supervise_connection(&connection, serving, || connection.get_stall_time())
            .await
    }

    /// Polls `serving` until it ends, its peer is revoked, it is evicted, or the time from
    /// `get_stall_time` has passed.
    pub(super) async fn supervise_connection(
        &self,
        connection: &Connection,
        serving: impl Future<Output = impl Debug>,
        get_stall_time: impl Fn() -> Option<time::Instant>,
    ) -> anyhow::Result<()> {
        let Connection { peer, activity, .. } = connection;
        let (mut serving, mut trust_changes) = (pin!(serving), self.credentials.watch_trust());
        loop {
            // A paused connection is polled again after the next check.
            let mut is_paused = false;
            let paced_serving = std::future::poll_fn(|context| {
                is_paused = connection.is_paused();
                if is_paused {
                    Poll::Pending
                } else {
                    serving.as_mut().poll(context)
                }
            });
            let check_time = crate::get_next_tick(CHECK_INTERVAL, time::Instant::now());
            if let Ok(result) = time::timeout_at(check_time, paced_serving).await {
                tracing::debug!(peer = %peer.name, ?result, "link connection closed");
                return Ok(());
            }
            self.check_connection(connection, get_stall_time())?;
            if !is_paused {
                let idle_time = crate::get_next_tick(IDLE_CHECK_INTERVAL, check_time);
                let check_time = get_stall_time().map_or(idle_time, |time| idle_time.min(time));
                let signal = pin!(async {
                    tokio::select! {
                        () = activity.eviction_signal.notified() => {}
                        () = trust_changes.wait_for_change() => {}
                        () = time::sleep_until(check_time) => {}
                    }
                });
                // `serving` has this task's waker. `tokio::select!` would lose that wake-up, because it
                // polls no branch once the task's budget is spent.
                futures::future::select(pin!(wait_for_wake_up()), signal).await;
                self.check_connection(connection, get_stall_time())?;
            }
        }
    }

    fn check_connection(
        &self,
        Connection { peer, activity, .. }: &Connection,
        stall_time: Option<time::Instant>,
    ) -> anyhow::Result<()> {
        let (role, name) = (peer.role, &peer.name);
        self.check_revocation(peer)?;
        anyhow::ensure!(
            !activity.is_evicted.load(Relaxed),
            "{role} {name} has {MAX_CONNECTIONS_PER_EDGE} connections, and this one is idle"
        );
        anyhow::ensure!(
            stall_time.is_none_or(|stall_time| time::Instant::now() < stall_time),
            "a response to {role} {name} made no progress within its route's timeout"
        );
        Ok(())
    }

    async fn answer_request(
        self: Arc<Self>,
        connection: Arc<Connection>,
        request: Request<Incoming>,
    ) -> Result<Response, Infallible> {
        connection.refund_frames(1 + u32::from(!request.body().is_end_stream()));
        let result = self.run_handler(&connection, request).await;
        Ok(result.unwrap_or_else(IntoResponse::into_response))
    }

    /// The request is in progress until the permit is dropped.
    pub(super) fn admit_request(
        &self,
        connection: &Connection,
        path: &str,
        body_length: u64,
    ) -> Result<(&Limits, OwnedSemaphorePermit), Rejection> {
        *connection.activity.request_time.lock() = Instant::now();
        let index = self.paths.at(path).ok().map(|route| *route.value);
        let label = index.map_or(UNDECLARED_LABEL, |index| &self.entries[index].label);
        // A revoked peer gets 403 for every path, because 404 would tell it that this node lacks a route.
        let result = match (self.check_revocation(&connection.peer), index) {
            (Err(error), _) => Err((StatusCode::FORBIDDEN, error.to_string())),
            (Ok(()), Some(index)) => self.check_limits(connection, index, body_length),
            (Ok(()), None) => Err((StatusCode::NOT_FOUND, UNKNOWN_ROUTE_MESSAGE.into())),
        };
        result.inspect_err(|_| {
            let labels = [connection.peer.role.as_str(), label];
            REFUSALS.with_label_values(&labels).inc();
            connection.charge_refusal();
        })
    }

    fn check_limits(
        &self,
        connection: &Connection,
        index: usize,
        body_length: u64,
    ) -> Result<(&Limits, OwnedSemaphorePermit), Rejection> {
        let (peer, Entry { roles, limits, .. }) = (&connection.peer, &self.entries[index]);
        let (limiter, permits) = &connection.account.routes[index];
        if !roles.contains(&peer.role) {
            let message = format!("role {} may only request its own routes", peer.role);
            return Err((StatusCode::FORBIDDEN, message));
        }
        if body_length > limits.max_request_size as u64 {
            let message = format!("the body exceeds {} bytes", limits.max_request_size);
            return Err((StatusCode::PAYLOAD_TOO_LARGE, message));
        }
        let permit = permits.clone().try_acquire_owned().map_err(|_| {
            let message = format!("{} requests are in progress", limits.max_concurrency);
            (StatusCode::TOO_MANY_REQUESTS, message)
        })?;
        if !limiter.lock().try_record_event(Instant::now()) {
            let message = format!("over {} requests per second", limits.rate.per_second);
            return Err((StatusCode::TOO_MANY_REQUESTS, message));
        }
        Ok((limits, permit))
    }

    async fn run_handler(
        &self,
        connection: &Connection,
        request: Request<Incoming>,
    ) -> Result<Response, Rejection> {
        let body_length = request.body().size_hint().lower();
        let (limits, permit) = self.admit_request(connection, request.uri().path(), body_length)?;
        let exchange = Arc::new(Exchange {
            timeout: limits.timeout,
            progressed_at: Mutex::new(None),
            _permit: permit,
        });
        connection.exchanges.lock().push(Arc::downgrade(&exchange));
        let mut request = request.map(|body| Limited::new(body, limits.max_request_size));
        request.extensions_mut().insert(connection.peer.clone());
        let handling = time::timeout(limits.timeout, self.router.clone().oneshot(request));
        let Ok(response) =
            (handling.await).map_err(|_| create_timeout_rejection(limits.timeout))?;
        exchange.record_progress();
        Ok(response.map(|body| Body::new(ResponseBody { body, exchange })))
    }
}

/// Keeps `guard` until `bytes` have been written to the socket or discarded. HTTP/2 drops a body
/// once it has taken the last piece, which a receiver can then leave unread for ever.
pub fn hold_until_sent(bytes: Bytes, guard: impl Send + 'static) -> Bytes {
    struct Guarded<Guard> {
        bytes: Bytes,
        _guard: Guard,
    }
    impl<Guard> AsRef<[u8]> for Guarded<Guard> {
        fn as_ref(&self) -> &[u8] {
            &self.bytes
        }
    }
    Bytes::from_owner(Guarded {
        bytes,
        _guard: guard,
    })
}

struct ResponseBody {
    body: Body,
    exchange: Arc<Exchange>,
}

impl HttpBody for ResponseBody {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, axum::Error>>> {
        let frame = ready!(Pin::new(&mut self.body).poll_frame(context));
        self.exchange.record_progress();
        let attach_exchange = |data| hold_until_sent(data, self.exchange.clone());
        Poll::Ready(frame.map(|frame| Ok(frame?.map_data(attach_exchange))))
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Authority;

    #[tokio::test(start_paused = true)]
    async fn connection_that_spends_its_task_budget_is_polled_again() -> anyhow::Result<()> {
        let credentials = Authority::generate()?.issue_parsed_credentials(
            Role::Edge,
            "edge",
            Duration::from_hours(1),
        )?;
        let server = RpcServer::new(Routes::default(), credentials.clone(), |_| false);
        let connection = server.admit_connection(credentials.identity()).await?;
        let start_time = time::Instant::now();
        let serving = async {
            time::advance(2 * CHECK_INTERVAL).await;
            for _ in 0..1000 {
                tokio::task::coop::consume_budget().await;
            }
        };
        tokio::spawn(async move {
            server
                .supervise_connection(&connection, serving, || None)
                .await
        })
        .await??;
        assert_eq!(start_time.elapsed(), 2 * CHECK_INTERVAL);
        Ok(())
    }
}
