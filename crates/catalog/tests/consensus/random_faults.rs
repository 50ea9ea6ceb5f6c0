//! Checks linearizability and durability under seeded random faults.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use rand::{RngExt, SeedableRng, rngs::StdRng};
use splitkey_catalog::{Catalog, ProposeError};
use tokio::{task::JoinSet, time::sleep};

use crate::{
    clients::{publish, read_through_handle},
    cluster::{Cluster, create_write},
    restarts::corrupt_file,
};

#[derive(Default)]
struct History {
    proposed_count: usize,
    /// Keys whose write was confirmed or seen by a read. Every later read must see them.
    visible: Vec<String>,
    /// Keys whose write is in progress or had an unknown outcome.
    undecided: Vec<String>,
    not_committed: Vec<String>,
    /// The highest generation that was confirmed or seen by a request.
    generation: u64,
}

async fn write_forever(catalog: Catalog, history: Arc<Mutex<History>>) {
    loop {
        let key = {
            let mut history = history.lock();
            history.proposed_count += 1;
            let key = history.proposed_count.to_string();
            history.undecided.push(key.clone());
            key
        };
        match catalog.propose(create_write(&key)).await {
            Ok(_) => history.lock().visible.push(key),
            Err(ProposeError::NotCommitted(_)) => history.lock().not_committed.push(key),
            Err(ProposeError::Unknown(_)) => {}
        }
        // Makes snapshots frequent.
        let _ = catalog.propose(create_write(&"x".repeat(20_000))).await;
        if let Ok(generation) = publish(&catalog).await {
            let mut history = history.lock();
            history.generation = history.generation.max(generation);
        }
        sleep(Duration::from_millis(15)).await;
    }
}

/// Returns whether the read barrier succeeded.
async fn check_read(catalog: &Catalog, history: &Mutex<History>, checked_count: usize) -> bool {
    let required_count = history.lock().visible.len();
    let Ok(state) = catalog.read_barrier().await else {
        return false;
    };
    let History {
        visible,
        undecided,
        not_committed,
        ..
    } = &mut *history.lock();
    for key in visible[..required_count].iter().rev().take(checked_count) {
        assert!(state.is_revoked(key), "stale read: key {key} is missing");
    }
    assert_eq!(not_committed.iter().find(|key| state.is_revoked(key)), None);
    visible.extend(undecided.extract_if(.., |key| state.is_revoked(key)));
    true
}

/// Reads as a request does, through the origin's read group if it has one.
async fn check_request(catalog: &Catalog, history: &Mutex<History>) {
    let required_generation = history.lock().generation;
    if let Ok(state) = read_through_handle(catalog).await {
        assert!(state.generation() >= required_generation, "stale request");
        let mut history = history.lock();
        history.generation = history.generation.max(state.generation());
    }
}

fn start_clients(catalog: &Catalog, history: &Arc<Mutex<History>>) -> JoinSet<()> {
    let mut clients = JoinSet::new();
    clients.spawn(write_forever(catalog.clone(), history.clone()));
    for _ in 0..2 {
        let (catalog, history) = (catalog.clone(), history.clone());
        clients.spawn(async move {
            loop {
                check_read(&catalog, &history, 32).await;
                sleep(Duration::from_millis(2)).await;
            }
        });
    }
    let (catalog, history) = (catalog.clone(), history.clone());
    clients.spawn(async move {
        loop {
            check_request(&catalog, &history).await;
            sleep(Duration::from_millis(2)).await;
        }
    });
    clients
}

async fn stop_clients(clients: &mut JoinSet<()>) {
    clients.abort_all();
    while let Some(result) = clients.join_next().await {
        assert!(
            result.is_err_and(|error| error.is_cancelled()),
            "a client failed"
        );
    }
}

/// One intact disk of two is not a majority. Takes the operator's steps that a refusal names, but
/// only if it blames the disk of the origin at `index` alone. No write may be lost all the same.
async fn accept_loss_of_one_disk(cluster: &mut Cluster, index: usize) {
    crate::cluster::wait_until("both origins have recovered", async || {
        let Err(refusal) = cluster.get_catalog(1 - index).check_ready().await else {
            return true;
        };
        if refusal
            .0
            .contains(&format!("of origin-{index} have diverged"))
        {
            cluster.stop_origins([index]).await;
            cluster.erase_disk(index);
            cluster.start_origins([index]).await;
        } else if refusal
            .0
            .contains(&format!("voters (origin-{index}) are lost"))
        {
            // The refusal may be out of date.
            let _ = crate::restarts::force_recovery(cluster, &[], true).await;
        }
        false
    })
    .await;
}

async fn run_random_faults(count: usize, regions: &[&'static str], seed: u64, period_count: usize) {
    let mut random = StdRng::seed_from_u64(seed);
    let mut cluster = Cluster::create(count, Some(Duration::from_millis(2))).await;
    cluster.config.election_timeout = Duration::from_millis(200);
    cluster.regions = regions.iter().copied().enumerate().collect();
    cluster.start_origins(0..count).await;
    cluster.bootstrap().await;
    (0..count).for_each(|index| cluster.back_up_disk(index));
    let history = Arc::default();
    let mut clients =
        Vec::from_iter((0..count).map(|index| start_clients(cluster.get_catalog(index), &history)));

    for _ in 0..period_count {
        // A period may begin with a deposed leader that still has clients.
        if random.random_bool(0.4) {
            let leader = cluster.find_leader().await;
            cluster.block_links((0..count).map(|other| (leader, other)));
            sleep(4 * cluster.config.election_timeout).await;
        }
        // One disk may lose data in each period between two moments when all origins are ready.
        let unreliable_index = random.random_range(0..count);
        let mut has_lost_data = false;
        for is_last_step in [false, false, false, false, false, false, true] {
            let links = (0..count * count).map(|link| (link / count, link % count));
            let blocked_share = [0.0, 0.0, 0.1, 0.4][random.random_range(0..4)];
            cluster
                .block_links(links.filter(|_| !is_last_step && random.random_bool(blocked_share)));
            let stopped_share = [0.1, 0.1, 0.3, 0.9][random.random_range(0..4)];
            for (index, clients) in clients.iter_mut().enumerate() {
                if cluster.list_running().contains(&index) && random.random_bool(stopped_share) {
                    stop_clients(clients).await;
                    cluster.stop_origins([index]).await;
                    let has_file = |name| cluster.get_directory(index).join(name).exists();
                    let fault = random.random_range(0..6);
                    has_lost_data |= fault > 0 && index == unreliable_index;
                    match fault {
                        0 => cluster.back_up_disk(index),
                        _ if index != unreliable_index => {}
                        1 => cluster.erase_disk(index),
                        2 if has_file("log") => corrupt_file(&cluster, index, "log"),
                        3 if has_file("snapshot") => corrupt_file(&cluster, index, "snapshot"),
                        _ => cluster.restore_disk(index),
                    }
                }
                if !cluster.list_running().contains(&index)
                    && (is_last_step || random.random_bool(0.8))
                {
                    cluster.start_origins([index]).await;
                    *clients = start_clients(cluster.get_catalog(index), &history);
                }
            }
            sleep(Duration::from_millis(1 << random.random_range(2..10))).await;
        }
        if count == 2 && has_lost_data {
            stop_clients(&mut clients[unreliable_index]).await;
            accept_loss_of_one_disk(&mut cluster, unreliable_index).await;
            clients[unreliable_index] =
                start_clients(cluster.get_catalog(unreliable_index), &history);
        }
        cluster.wait_until_ready().await;
    }
    for (index, clients) in clients.iter_mut().enumerate() {
        stop_clients(clients).await;
        let catalog = cluster.get_catalog(index);
        crate::cluster::wait_until("a read succeeds", async || {
            check_read(catalog, &history, usize::MAX).await
        })
        .await;
    }
    let History {
        visible,
        generation,
        ..
    } = &*history.lock();
    assert!(!visible.is_empty() && *generation > 0);
}

/// `CONSENSUS_TEST_SEED` selects other fault schedules.
fn get_seed() -> u64 {
    std::env::var("CONSENSUS_TEST_SEED").map_or(1, |seed| seed.parse().unwrap())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn reads_are_linearizable_and_writes_durable_under_random_faults() {
    let seed = get_seed();
    tokio::join!(
        run_random_faults(2, &[], seed, 6),
        run_random_faults(3, &[], seed, 8),
        run_random_faults(6, &[], seed, 6)
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn regional_reads_are_linearizable_under_random_faults() {
    run_random_faults(6, &["a", "a", "b", "b", "c", "c"], get_seed(), 8).await;
}
