//! Keeps each worker linked to the origins that are assigned to it.

use std::{
    collections::{BTreeMap, HashMap},
    io,
    mem::replace,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use backon::{BackoffBuilder, ExponentialBuilder};
use splitkey_link::{
    Credentials, Endpoint, Protocol, RelayStream, Role, rpc,
    slow_origins::{MAX_REPORTED_ORIGIN_COUNT, SlowOrigins, Slowness},
};
use tokio::{
    sync::watch,
    time::{Instant, sleep, timeout},
};

use super::{
    Relay,
    assignment::{Availability, OriginReport, OriginState, assign_links},
    selection::{Candidate, OriginProfile},
    worker::{LinkState, SharedReport, WorkerHandle},
};
use crate::{distance::OriginDistances, metrics, slow_origins::report_slow_origins};

/// Jitter makes each delay up to twice as long.
const RETRY_DELAYS: ExponentialBuilder = ExponentialBuilder::new()
    .with_min_delay(Duration::from_micros(12_500))
    .with_max_delay(Duration::from_millis(500))
    .with_factor(1.5)
    .with_jitter()
    .without_max_times();
/// The retry delays start over after a link has lasted this long.
const STABLE_LINK_AGE: Duration = Duration::from_secs(1);
/// The period at which the assignment follows the origins' latencies.
const ASSIGNMENT_INTERVAL: Duration = Duration::from_millis(500);
/// A link is retired after it has not been assigned for this long.
const RETIREMENT_DELAY: Duration = Duration::from_secs(60);
/// An origin that has been assigned for this long, and has no usable link, is replaced by the next.
const CONNECT_GRACE_PERIOD: Duration = Duration::from_millis(900);

/// The task that links one worker to one origin. It retires the link when this is dropped.
struct LinkTask {
    is_assigned: watch::Sender<bool>,
    started_at: Instant,
    assigned_at: Instant,
    report: SharedReport,
}

/// The links of all workers to one origin.
struct OriginLinks {
    state: OriginState,
    /// By worker index.
    tasks: HashMap<usize, LinkTask>,
}

impl OriginLinks {
    fn new(origin: &Endpoint, distances: &OriginDistances) -> Self {
        let mut state = OriginState::default();
        state.report.candidate = Candidate::new(OriginProfile {
            name: origin.name.as_str().into(),
            round_trip: distances.get_estimator(origin),
        });
        let tasks = HashMap::new();
        Self { state, tasks }
    }

    /// Takes the worst of the workers' reports, since idle workers know least.
    fn update_state(&mut self, now: Instant) {
        let reports = (self.tasks.values()).filter_map(|task| task.report.lock().clone());
        let report = reports.max_by_key(|OriginReport { candidate, .. }| {
            let is_slow = candidate.evidence.is_confirmed_outlier();
            (is_slow, candidate.load.utilization)
        });
        let is_overdue = |task: &LinkTask| now >= task.started_at + CONNECT_GRACE_PERIOD;
        // The first worker gets clients first, so it notices a silent origin up to 20 s before the idle ones.
        let has_failed = |task: &LinkTask| is_overdue(task) && task.report.lock().is_none();
        let state = &mut self.state;
        state.availability = match report {
            _ if self.tasks.get(&0).is_some_and(has_failed) => Availability::Unusable,
            Some(_) => Availability::Usable,
            None if self.tasks.values().any(is_overdue) => Availability::Unusable,
            None => Availability::Unknown,
        };
        let labels = [&*state.report.candidate.origin.name];
        if self.tasks.is_empty() {
            let _ = metrics::ORIGIN_LATENCIES.remove_label_values(&labels);
            let _ = metrics::ORIGIN_LINKS.remove_label_values(&labels);
        } else {
            let latency = (report.as_ref()).and_then(|report| report.candidate.get_latency());
            let seconds = latency.map_or(f64::INFINITY, |latency| latency.as_secs_f64());
            (metrics::ORIGIN_LATENCIES.with_label_values(&labels)).set(seconds);
        }
        match report {
            Some(report) => state.report = report,
            None => state.report.candidate.evidence.verdict = None,
        }
    }

    fn get_slowness(&self) -> Option<Slowness> {
        let verdict = self.state.report.candidate.evidence.verdict?;
        verdict.is_confirmed.then_some(verdict.slowness)
    }
}

pub(super) async fn maintain_links(
    relay: Relay,
    credentials: Credentials,
    mut origins: watch::Receiver<Vec<Endpoint>>,
    distances: OriginDistances,
) {
    let Relay {
        workers, limits, ..
    } = &relay;
    let (slow_sender, slow_receiver) = watch::channel(SlowOrigins::new());
    let client = rpc::Client::new(credentials.clone());
    splitkey_link::spawn_supervised(report_slow_origins(client, origins.clone(), slow_receiver));
    let mut all_links = BTreeMap::<Endpoint, OriginLinks>::new();
    let start_task = |worker_index: usize, origin: &Endpoint, profile: &OriginProfile| {
        let (is_assigned, receiver) = watch::channel(true);
        let report = SharedReport::default();
        let target = LinkTarget {
            worker: Arc::clone(&workers[worker_index]),
            credentials: credentials.clone(),
            origin: origin.clone(),
            report: report.clone(),
            profile: profile.clone(),
        };
        splitkey_link::spawn_supervised(maintain_link(target, receiver));
        LinkTask {
            is_assigned,
            started_at: Instant::now(),
            assigned_at: Instant::now(),
            report,
        }
    };
    // Replaced processes can run for hours, and their links count against the edge's limit.
    let is_drained = |worker_index: usize| {
        limits.tracker.is_closed() && workers[worker_index].client_count.load(Relaxed) == 0
    };
    // Edges that start together must not retry the same origin together.
    for retry_round in usize::from(rand::random::<u16>()).. {
        let is_revoked = credentials.is_own_name_revoked();
        (workers.iter()).for_each(|worker| worker.is_edge_revoked.store(is_revoked, Relaxed));
        let (endpoints, now) = (origins.borrow_and_update().clone(), Instant::now());
        all_links.retain(|origin, _| endpoints.contains(origin));
        for origin in endpoints {
            let create_links = |origin: &Endpoint| OriginLinks::new(origin, &distances);
            (all_links.entry(origin).or_insert_with_key(create_links)).update_state(now);
        }
        let states = Vec::from_iter(all_links.values().map(|links| links.state.clone()));
        let client_counts = workers
            .iter()
            .map(|worker| worker.client_count.load(Relaxed));
        let assignment = assign_links(&Vec::from_iter(client_counts), &states, retry_round);
        for (index, (origin, OriginLinks { state, tasks })) in all_links.iter_mut().enumerate() {
            for (worker_index, origin_indexes) in assignment.iter().enumerate() {
                if origin_indexes.contains(&index) && !is_drained(worker_index) {
                    let profile = &state.report.candidate.origin;
                    let start_task = || start_task(worker_index, origin, profile);
                    (tasks.entry(worker_index).or_insert_with(start_task)).assigned_at = now;
                }
            }
            tasks.retain(|worker_index, task| {
                let is_assigned = task.assigned_at == now;
                (task.is_assigned)
                    .send_if_modified(|value| replace(value, is_assigned) != is_assigned);
                now < task.assigned_at + RETIREMENT_DELAY && !is_drained(*worker_index)
            });
        }
        let slow_origins = (all_links.iter())
            .filter_map(|(origin, links)| Some((origin.name.clone(), links.get_slowness()?)));
        let slow_origins = SlowOrigins::from_iter(slow_origins.take(MAX_REPORTED_ORIGIN_COUNT));
        slow_sender.send_if_modified(|current| replace(current, slow_origins) != *current);
        if let Ok(Err(_)) = timeout(ASSIGNMENT_INTERVAL, origins.changed()).await {
            // The list is final.
            sleep(ASSIGNMENT_INTERVAL).await;
        }
    }
}

struct LinkTarget {
    worker: Arc<WorkerHandle>,
    credentials: Credentials,
    origin: Endpoint,
    report: SharedReport,
    profile: OriginProfile,
}

/// A link that is not assigned keeps its connections, but is not established again.
async fn maintain_link(target: LinkTarget, mut is_assigned: watch::Receiver<bool>) {
    let origin = &target.origin;
    let gauge = metrics::ORIGIN_LINKS.with_label_values(&[&origin.name]);
    let mut retry_delays = RETRY_DELAYS.build();
    let mut last_error = String::new();
    while is_assigned
        .wait_for(|is_assigned| *is_assigned)
        .await
        .is_ok()
    {
        let error = match connect(&target.credentials, origin).await {
            Ok(link) => {
                let start_time = Instant::now();
                gauge.inc();
                let error = tokio::select! {
                    error = run_link(&target, link) => Some(error),
                    _ = is_assigned.wait_for(|_| false) => None,
                };
                gauge.dec();
                *target.report.lock() = None;
                let Some(error) = error else {
                    break;
                };
                if start_time.elapsed() > STABLE_LINK_AGE {
                    retry_delays = RETRY_DELAYS.build();
                    last_error.clear();
                }
                error
            }
            Err(error) => error.to_string(),
        };
        if replace(&mut last_error, error.clone()) != last_error {
            tracing::warn!(%origin, %error, "relay link is down");
        }
        sleep(retry_delays.next().unwrap_or_default()).await;
    }
    target.worker.retire_links(target.report);
}

/// Replaces the link whenever it needs that and the origin accepts another. Returns why the last one
/// was closed.
async fn run_link(
    target: &LinkTarget,
    (stream, mut public_key): (RelayStream, Arc<[u8]>),
) -> String {
    let LinkTarget {
        worker,
        credentials,
        origin,
        report,
        profile,
    } = target;
    let mut state = worker.add_link(stream, report.clone(), profile.clone());
    loop {
        let needs_replacement = match &*state.borrow_and_update() {
            LinkState::Closed(error) => return error.to_string(),
            state => matches!(state, LinkState::NeedsReplacement),
        };
        let reconnect = async {
            // Manifests name the key with which their link began.
            if !needs_replacement {
                credentials.wait_for_new_key(&public_key).await;
            }
            let mut retry_delays = RETRY_DELAYS.build();
            loop {
                match connect(credentials, origin).await {
                    Ok(link) => return link,
                    Err(_) => sleep(retry_delays.next().unwrap_or_default()).await,
                }
            }
        };
        tokio::select! {
            result = state.changed() => if result.is_err() {
                return "the worker has stopped".into();
            },
            (stream, new_key) = reconnect => {
                public_key = new_key;
                tracing::info!(%origin, "replacing a relay link");
                state = worker.add_link(stream, report.clone(), profile.clone());
            }
        }
    }
}

/// Also returns this edge's public key before the handshake.
async fn connect(
    credentials: &Credentials,
    origin: &Endpoint,
) -> io::Result<(RelayStream, Arc<[u8]>)> {
    let public_key = credentials.identity().public_key;
    let stream = credentials
        .connect(origin, Role::Origin, Protocol::Relay)
        .await?;
    let mut stream = RelayStream::from_client(stream)?;
    stream.limit_backoff(&tokio::runtime::Handle::current());
    stream.request_sealed_records()?;
    Ok((stream, public_key))
}
