//! Measures replicas in one process.
//!
//! `cargo bench --workspace --bench replication -- barrier ORIGINS RTT_MS INTERVAL_US RATE...`
//! `cargo bench --workspace --bench replication -- catalog PATH_COUNT`
//! `cargo bench --workspace --bench replication -- regions 0|1 SECONDS`

#[allow(dead_code)]
#[path = "../tests/consensus/clients.rs"]
mod clients;
#[allow(dead_code)]
#[path = "../tests/consensus/cluster.rs"]
mod cluster;

use std::{
    fs,
    time::{Duration, Instant},
};

use cluster::{Cluster, wait_until};
use splitkey_catalog::{
    Catalog, Command,
    state::{CatalogPath, Change, Content, PublicationId},
};
use splitkey_store::BlobRef;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Returns the CPU time of all origins' consensus threads.
fn get_consensus_cpu_time() -> Duration {
    let tasks = fs::read_dir("/proc/self/task")
        .unwrap()
        .map(|task| task.unwrap().path());
    let statistics = tasks
        .filter(|task| fs::read(task.join("comm")).is_ok_and(|name| name == b"consensus\n"))
        .map(|task| fs::read_to_string(task.join("schedstat")).unwrap());
    statistics
        .map(|line| Duration::from_nanos(line.split(' ').next().unwrap().parse().unwrap()))
        .sum()
}

/// Starts `rate` barriers per second until `is_finished`. Returns their sorted latencies.
fn run_readers(catalog: &Catalog, rate: u32, is_finished: impl Fn() -> bool) -> Vec<Duration> {
    let (sender, receiver) = std::sync::mpsc::channel::<(Instant, _)>();
    let collector = std::thread::spawn(move || {
        Vec::from_iter(receiver.into_iter().map(|(start_time, barrier)| {
            let result: Result<_, _> = futures::executor::block_on(barrier);
            result.map(|_| start_time.elapsed()).unwrap()
        }))
    });
    let mut next_time = Instant::now();
    while !is_finished() {
        sender
            .send((Instant::now(), catalog.read_barrier()))
            .unwrap();
        next_time += Duration::from_secs_f64(-(1.0 - rand::random::<f64>()).ln() / f64::from(rate));
        std::thread::sleep(next_time - Instant::now());
    }
    drop(sender);
    let mut latencies = collector.join().unwrap();
    latencies.sort();
    latencies
}

fn describe_latencies(latencies: &[Duration]) -> String {
    let [p50, p99, maximum] =
        [50, 99, 100].map(|percent| latencies[(latencies.len() - 1) * percent / 100]);
    format!("p50 {p50:.2?}, p99 {p99:.2?}, max {maximum:.2?}")
}

async fn measure_barrier(
    count: usize,
    round_trip_time: Duration,
    barrier_interval: Duration,
    rates: &[u32],
) {
    let duration = Duration::from_secs(2);
    let mut cluster =
        Cluster::create(count, Some(round_trip_time).filter(|time| !time.is_zero())).await;
    cluster.config.barrier_interval = barrier_interval;
    cluster.start_origins(0..count).await;
    cluster.bootstrap().await;
    tokio::time::sleep(duration / 2).await;
    for rate in rates.iter().copied() {
        let follower = cluster.get_catalog((cluster.find_leader().await + 1) % count);
        let (start_time, start_cpu_time) = (Instant::now(), get_consensus_cpu_time());
        if rate == 0 {
            tokio::time::sleep(duration).await;
            let share = (get_consensus_cpu_time() - start_cpu_time).div_duration_f64(duration);
            println!("idle: {:.2}% of a core in all", 100.0 * share);
            continue;
        }
        let latencies = run_readers(follower, rate, || start_time.elapsed() > duration);
        let cpu_time = (get_consensus_cpu_time() - start_cpu_time) / latencies.len() as u32;
        println!(
            "{rate}/s: {cpu_time:.2?} CPU per call, {}",
            describe_latencies(&latencies)
        );
    }
}

/// Runs 8 origins in 4 regions, with a publish every 10 s. Each region's first origin gets requests.
async fn measure_regions(has_groups: bool, duration: Duration) {
    const REGIONS: [&str; 4] = ["eu", "us-east", "us-west", "asia"];
    const ROUND_TRIP_MILLISECONDS: [[u64; 4]; 4] = [
        [2, 90, 140, 180],
        [90, 2, 60, 180],
        [140, 60, 2, 140],
        [180, 180, 140, 2],
    ];
    const READERS_PER_REGION: usize = 8;
    let get_round_trip_time = |source: usize, target: usize| {
        Some(Duration::from_millis(
            ROUND_TRIP_MILLISECONDS[source % 4][target % 4],
        ))
    };
    let mut cluster = Cluster::create_with_delays(8, get_round_trip_time).await;
    cluster.regions.extend(
        (0..8)
            .filter(|_| has_groups)
            .map(|index| (index, REGIONS[index % 4])),
    );
    cluster.start_origins(0..8).await;
    cluster.bootstrap().await;
    tokio::time::sleep(Duration::from_secs(5)).await;
    let get_term = || cluster.get_catalog(0).subscribe_cluster().borrow().term;
    let (first_term, end_time) = (get_term(), Instant::now() + duration);
    let readers = Vec::from_iter((0..4 * READERS_PER_REGION).map(|index| {
        let mut event_loop =
            clients::EventLoop::new(cluster.get_catalog(index / READERS_PER_REGION));
        tokio::task::spawn_blocking(move || {
            let (mut latencies, mut due_time) = (Vec::new(), Instant::now());
            while due_time < end_time {
                // A fixed schedule, so that a slow barrier does not reduce the number of slow samples.
                due_time += Duration::from_millis(rand::random_range(300..500));
                std::thread::sleep(due_time - Instant::now());
                event_loop.read_state(1).unwrap();
                latencies.push(due_time.elapsed());
            }
            latencies
        })
    }));
    let mut publishes = Vec::new();
    while Instant::now() < end_time {
        let start_time = Instant::now();
        clients::publish(cluster.get_catalog(0)).await.unwrap();
        publishes.push(start_time.elapsed());
        tokio::time::sleep_until((start_time + Duration::from_secs(10)).into()).await;
    }
    let latencies = futures::future::try_join_all(readers).await.unwrap();
    for (region, latencies) in REGIONS.iter().zip(latencies.chunks(READERS_PER_REGION)) {
        let mut latencies = latencies.concat();
        latencies.sort();
        println!("barriers in {region}: {}", describe_latencies(&latencies));
    }
    publishes.sort();
    println!("publishes: {}", describe_latencies(&publishes));
    println!("elections: {}", get_term() - first_term);
}

async fn publish_paths(catalog: &Catalog, path_count: usize) {
    const BATCH_LENGTH: usize = 2000;
    let (id, time) = (
        PublicationId {
            base_generation: 0,
            nonce: 0,
        },
        1_800_000_000,
    );
    let batch_count = path_count.div_ceil(BATCH_LENGTH);
    catalog
        .propose(Command::Begin { id, time })
        .await
        .unwrap()
        .unwrap();
    for batch_index in 0..batch_count {
        let changes = (batch_index * BATCH_LENGTH..)
            .take(BATCH_LENGTH)
            .map(|index| {
                let path = format!(
                    "/pool/{:04}/source-{:07}/package-{index:08}_1.0_amd64.deb",
                    index / 20_000,
                    index / 10
                );
                let content = Content::File(BlobRef::from_content(path.as_bytes()));
                Change::Put(CatalogPath::parse(path).unwrap(), content.into())
            });
        catalog
            .propose(Command::Stage {
                id,
                batch_index,
                changes: changes.collect(),
            })
            .await
            .unwrap()
            .unwrap();
    }
    let durability_epoch = catalog.read_barrier().await.unwrap().get_durability_epoch();
    let commit = Command::Commit {
        id,
        batch_count,
        durability_epoch,
        time,
        description: String::new(),
    };
    catalog.propose(commit).await.unwrap().unwrap();
}

/// Times `operation`, and the barriers that `observer` runs meanwhile.
async fn measure_operation(name: &str, observer: Option<Catalog>, operation: impl Future) {
    let (sender, receiver) = tokio::sync::oneshot::channel::<()>();
    let readers = observer.map(|catalog| {
        std::thread::spawn(move || run_readers(&catalog, 1000, || sender.is_closed()))
    });
    let start_time = Instant::now();
    operation.await;
    println!("{name}: {:.2?}", start_time.elapsed());
    drop(receiver);
    if let Some(readers) = readers {
        println!(
            "  barriers meanwhile: {}",
            describe_latencies(&readers.join().unwrap())
        );
    }
}

async fn measure_catalog(path_count: usize) {
    let mut cluster = Cluster::create(3, None).await;
    cluster.start_origins(0..3).await;
    cluster.bootstrap().await;
    let publishing = async {
        publish_paths(cluster.get_catalog(0), path_count).await;
        let is_writing = |index| cluster.get_directory(index).join("snapshot.tmp").exists();
        wait_until("the snapshots are written", async || {
            !(0..3).any(is_writing)
        })
        .await;
    };
    measure_operation(
        "publish and snapshot",
        Some(cluster.get_catalog(1).clone()),
        publishing,
    )
    .await;
    for name in ["snapshot", "log"] {
        println!(
            "{name}: {} MB",
            fs::metadata(cluster.get_directory(0).join(name)).map_or(0, |file| file.len())
                / 1_000_000
        );
    }
    for (name, indexes, is_erased) in [
        ("restart", 2..3, false),
        ("restart with an empty disk", 2..3, true),
        ("full restart", 0..3, false),
    ] {
        cluster.stop_origins(indexes.clone()).await;
        if is_erased {
            cluster.erase_disk(2);
        }
        let observer = (indexes.start > 0).then(|| cluster.get_catalog(0).clone());
        let restarting = async {
            cluster.start_origins(indexes).await;
            cluster.wait_until_ready().await;
        };
        measure_operation(name, observer, restarting).await;
        let state = cluster.get_catalog(2).read_barrier().await.unwrap();
        assert!(state.get_totals().file_count >= path_count as u64);
    }
}

#[tokio::main(worker_threads = 2)]
async fn main() {
    let mut arguments = std::env::args()
        .skip(1)
        .filter(|argument| argument != "--bench");
    let mode = arguments.next();
    let numbers = Vec::from_iter(arguments.map(|number| number.parse::<u32>().unwrap()));
    match (mode.as_deref(), numbers.as_slice()) {
        (Some("barrier"), [count, milliseconds, microseconds, rates @ ..]) => {
            measure_barrier(
                *count as usize,
                Duration::from_millis((*milliseconds).into()),
                Duration::from_micros((*microseconds).into()),
                rates,
            )
            .await
        }
        (Some("catalog"), [path_count]) => measure_catalog(*path_count as usize).await,
        (Some("regions"), [has_groups, seconds]) => {
            measure_regions(*has_groups == 1, Duration::from_secs((*seconds).into())).await
        }
        _ => eprintln!(
            "usage: barrier ORIGINS RTT_MS INTERVAL_US RATE... | catalog PATH_COUNT | regions 0|1 SECONDS"
        ),
    }
}
