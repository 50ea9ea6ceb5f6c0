//! Keeps each worker linked to the origins that are assigned to it.

use std::{
    collections::HashMap,
    io,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use backon::{BackoffBuilder, ExponentialBuilder};
use splitkey_link::{Credentials, Endpoint, Protocol, RelayStream, Role};
use tokio::{
    sync::watch,
    time::{Instant, sleep, timeout},
};

use super::{
    Relay,
    assignment::assign_origins_for_hosts,
    selection::OriginProfile,
    worker::{LinkLatency, LinkState, WorkerHandle},
};
use crate::{distance::OriginDistances, metrics};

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

/// The task that links one worker to one origin. It retires the link when this is dropped.
struct LinkTask {
    is_assigned: watch::Sender<bool>,
    assigned_at: Instant,
    latency: LinkLatency,
}

pub(super) async fn maintain_links(
    Relay {
        workers, limits, ..
    }: Relay,
    credentials: Credentials,
    mut origins: watch::Receiver<Vec<Endpoint>>,
    distances: OriginDistances,
) {
    // Spreads the remainder of an uneven assignment over the fleet.
    let rotation = usize::from(rand::random::<u16>());
    let mut tasks = HashMap::<(usize, Endpoint), LinkTask>::new();
    let start_task = |(worker_index, origin): &(usize, Endpoint)| {
        let (is_assigned, receiver) = watch::channel(true);
        let latency = LinkLatency::default();
        let target = LinkTarget {
            worker: Arc::clone(&workers[*worker_index]),
            credentials: credentials.clone(),
            origin: origin.clone(),
            latency: latency.clone(),
            profile: OriginProfile {
                name: origin.name.as_str().into(),
                round_trip: distances.get_estimator(origin),
            },
        };
        splitkey_link::spawn_supervised(maintain_link(target, receiver));
        LinkTask {
            is_assigned,
            assigned_at: Instant::now(),
            latency,
        }
    };
    // Replaced processes can run for hours, and their links count against the edge's limit.
    let is_drained = |worker_index: usize| {
        limits.tracker.is_closed() && workers[worker_index].client_count.load(Relaxed) == 0
    };
    loop {
        let is_revoked = credentials.is_own_name_revoked();
        (workers.iter()).for_each(|worker| worker.is_edge_revoked.store(is_revoked, Relaxed));
        let mut endpoints = origins.borrow_and_update().clone();
        endpoints.sort();
        let measure_origin = |endpoint: &Endpoint| {
            let tasks = tasks.iter().filter(|((_, origin), _)| origin == endpoint);
            let latency = tasks
                .filter_map(|(_, task)| task.latency.lock().clone())
                .min_by_key(|(latency, _)| *latency);
            let gauge = metrics::ORIGIN_LATENCIES.with_label_values(&[&endpoint.name]);
            let seconds = latency.as_ref().map(|(latency, _)| latency.as_secs_f64());
            gauge.set(seconds.unwrap_or(f64::INFINITY));
            latency
        };
        let latencies: Vec<_> = endpoints.iter().map(measure_origin).collect();
        let assignment = assign_origins_for_hosts(workers.len(), &latencies, rotation);
        let now = Instant::now();
        for (worker_index, origin_indexes) in assignment.into_iter().enumerate() {
            for index in origin_indexes
                .into_iter()
                .filter(|_| !is_drained(worker_index))
            {
                let entry = tasks.entry((worker_index, endpoints[index].clone()));
                entry.or_insert_with_key(start_task).assigned_at = now;
            }
        }
        tasks.retain(|(worker_index, origin), task| {
            task.is_assigned.send_replace(task.assigned_at == now);
            now < task.assigned_at + RETIREMENT_DELAY
                && endpoints.contains(origin)
                && !is_drained(*worker_index)
        });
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
    latency: LinkLatency,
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
                *target.latency.lock() = None;
                let Some(error) = error else {
                    return target.worker.retire_links();
                };
                if start_time.elapsed() > STABLE_LINK_AGE {
                    retry_delays = RETRY_DELAYS.build();
                    last_error.clear();
                }
                error
            }
            Err(error) => error.to_string(),
        };
        if std::mem::replace(&mut last_error, error.clone()) != last_error {
            tracing::warn!(%origin, %error, "relay link is down");
        }
        sleep(retry_delays.next().unwrap_or_default()).await;
    }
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
        latency,
        profile,
    } = target;
    let mut state = worker.add_link(stream, latency.clone(), profile.clone());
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
                drop(state);
                worker.retire_links();
                state = worker.add_link(stream, latency.clone(), profile.clone());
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
    Ok((RelayStream::from_client(stream)?, public_key))
}
