//! Keeps each worker linked to its share of the origins.

use std::{collections::HashMap, io, sync::Arc, time::Duration};

use splitkey_link::{Credentials, Endpoint, Protocol, RelayStream, Role};
use tokio::{
    sync::watch,
    time::{Instant, sleep},
};

use super::worker::{LinkState, WorkerHandle};
use crate::metrics;

const MIN_RETRY_DELAY: Duration = Duration::from_millis(25);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);

pub(super) async fn maintain_links(
    workers: Arc<[Arc<WorkerHandle>]>,
    credentials: Credentials,
    mut origins: watch::Receiver<Vec<Endpoint>>,
) {
    // Spreads the remainder of an uneven assignment over the fleet.
    let rotation = usize::from(rand::random::<u16>());
    let mut links = HashMap::<(usize, Endpoint), watch::Sender<bool>>::new();
    loop {
        let mut endpoints = origins.borrow_and_update().clone();
        endpoints.sort();
        let assignment: Vec<_> = assign_origins(workers.len(), endpoints.len(), rotation)
            .map(|(worker_index, origin_index)| (worker_index, endpoints[origin_index].clone()))
            .collect();
        for (key, is_assigned) in &links {
            is_assigned.send_replace(assignment.contains(key));
        }
        for key in assignment {
            links
                .entry(key)
                .or_insert_with_key(|(worker_index, origin)| {
                    let (sender, receiver) = watch::channel(true);
                    let worker = Arc::clone(&workers[*worker_index]);
                    splitkey_link::spawn_supervised(maintain_link(
                        worker,
                        credentials.clone(),
                        origin.clone(),
                        receiver,
                    ));
                    sender
                });
        }
        if origins.changed().await.is_err() {
            return;
        }
    }
}

/// Returns pairs of a worker index and an origin index.
///
/// A full mesh would cost an origin one descriptor per worker of every edge. Instead each worker gets
/// the fewest origins that leave it an alternative and give all origins the same number of links, or
/// at least four each.
fn assign_origins(
    worker_count: usize,
    origin_count: usize,
    rotation: usize,
) -> impl Iterator<Item = (usize, usize)> {
    let links_per_worker = (2..origin_count)
        .find(|count| {
            let link_count = count * worker_count;
            link_count.is_multiple_of(origin_count) || link_count >= 4 * origin_count
        })
        .unwrap_or(origin_count);
    (0..worker_count * links_per_worker)
        .map(move |index| (index / links_per_worker, (index + rotation) % origin_count))
}

/// A link that is no longer assigned keeps its connections, but is not established again.
async fn maintain_link(
    worker: Arc<WorkerHandle>,
    credentials: Credentials,
    origin: Endpoint,
    mut is_assigned: watch::Receiver<bool>,
) {
    let gauge = metrics::ORIGIN_LINKS.with_label_values(&[&origin.name]);
    let mut retry_delay = MIN_RETRY_DELAY;
    let mut last_error = String::new();
    while is_assigned
        .wait_for(|is_assigned| *is_assigned)
        .await
        .is_ok()
    {
        let error = match connect(&credentials, &origin).await {
            Ok(stream) => {
                let start_time = Instant::now();
                gauge.inc();
                let error = run_link(&worker, stream, &credentials, &origin).await;
                gauge.dec();
                if start_time.elapsed() > MAX_RETRY_DELAY {
                    retry_delay = MIN_RETRY_DELAY;
                    last_error.clear();
                }
                error
            }
            Err(error) => error.to_string(),
        };
        if std::mem::replace(&mut last_error, error.clone()) != last_error {
            tracing::warn!(%origin, %error, "relay link is down");
        }
        sleep(retry_delay.mul_f64(rand::random_range(0.5..1.0))).await;
        retry_delay = MAX_RETRY_DELAY.min(retry_delay * 3 / 2);
    }
}

/// Replaces the link whenever it is silent and the origin accepts another. Returns why the last one
/// was closed.
async fn run_link(
    worker: &WorkerHandle,
    stream: RelayStream,
    credentials: &Credentials,
    origin: &Endpoint,
) -> String {
    let mut state = worker.add_link(stream);
    loop {
        let is_silent = match &*state.borrow_and_update() {
            LinkState::Closed(error) => return error.to_string(),
            state => matches!(state, LinkState::Silent),
        };
        let reconnect = async {
            loop {
                match connect(credentials, origin).await {
                    Ok(stream) => return stream,
                    Err(_) => sleep(MAX_RETRY_DELAY).await,
                }
            }
        };
        tokio::select! {
            Ok(()) = state.changed() => {}
            stream = reconnect, if is_silent => {
                tracing::info!(%origin, "replacing a silent relay link");
                drop(state);
                state = worker.add_link(stream);
            }
            else => return "the worker has stopped".into(),
        }
    }
}

async fn connect(credentials: &Credentials, origin: &Endpoint) -> io::Result<RelayStream> {
    RelayStream::from_client(
        credentials
            .connect(origin, Role::Origin, Protocol::Relay)
            .await?,
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn assignment_is_even_and_gives_each_worker_distinct_origins() {
        for (worker_count, origin_count) in
            (1..=64).flat_map(|count| [count; 16].into_iter().zip(1..))
        {
            let mut link_counts = vec![0; origin_count];
            let mut worker_origins = vec![Vec::new(); worker_count];
            for (worker_index, origin_index) in assign_origins(worker_count, origin_count, 5) {
                assert!(!worker_origins[worker_index].contains(&origin_index));
                worker_origins[worker_index].push(origin_index);
                link_counts[origin_index] += 1;
            }
            assert!(
                worker_origins
                    .iter()
                    .all(|origins| origins.len() >= origin_count.min(2))
            );
            link_counts.sort();
            assert!(4 * link_counts[origin_count - 1] <= 5 * link_counts[0]);
        }
        assert_eq!(assign_origins(16, 8, 0).count(), 32);
        assert_eq!(assign_origins(16, 0, 0).count(), 0);
    }
}
