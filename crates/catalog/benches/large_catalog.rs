//! Measures one origin whose catalog exceeds its cache. The catalog is in `TMPDIR`, which must be on a disk.
//!
//! `cargo bench --workspace --bench large_catalog -- MILLIONS_OF_PATHS CACHE_MIB`

#[allow(dead_code)]
#[path = "../tests/consensus/cluster.rs"]
mod cluster;

use std::{
    fs,
    os::unix::fs::MetadataExt,
    path::Path,
    time::{Duration, Instant},
};

use cluster::{Cluster, wait_until};
use splitkey_catalog::{
    Catalog, CatalogState, Command, Resolution, batch_lookups,
    state::{
        CatalogPath, Change, Content, FileAttributes, FormatVersion, Provenance, PublicationId,
    },
};
use splitkey_store::BlobRef;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const PATHS_PER_ARCHIVE: u64 = 1_000_000;
const FILES_PER_DIRECTORY: u64 = 20;
const TIME: u64 = 1_800_000_000;

fn get_archive(index: u64) -> String {
    format!("archive-{:03}", index / PATHS_PER_ARCHIVE)
}

/// Like a Debian pool, in ascending order.
fn get_path(index: u64) -> String {
    let (archive, source) = (
        get_archive(index),
        index % PATHS_PER_ARCHIVE / FILES_PER_DIRECTORY,
    );
    let letter = source / 2000;
    format!(
        "{archive}/pool/{letter:02}/source-{source:05}/libexample-package-{index:09}_1.2.3-4_amd64.deb"
    )
}

/// Each path has its own content.
fn create_blob(index: u64, version: u64) -> BlobRef {
    BlobRef::from_content(&[index, version].map(u64::to_le_bytes).concat())
}

/// `indexes` are in one archive.
async fn publish_files(catalog: &Catalog, indexes: &[u64], version: u64) {
    let submit_command = async |command| catalog.propose(command).await.unwrap().unwrap();
    let id = PublicationId {
        base_generation: catalog.subscribe().borrow().generation(),
        nonce: rand::random(),
    };
    let provenance = Provenance {
        prefix: Some(CatalogPath::parse(get_archive(indexes[0])).unwrap()),
        is_archive: true,
        author: String::new(),
    };
    submit_command(Command::BeginScoped {
        id,
        time: TIME + version,
        provenance,
        quota: None,
    })
    .await;
    for (batch_index, batch) in indexes.chunks(4096).enumerate() {
        let changes = batch.iter().map(|index| {
            let blob = create_blob(*index, version);
            let attributes = FileAttributes {
                modified: Some(TIME + version - 1),
                sha256: Some(blob.hash.0),
            };
            let path = CatalogPath::parse(get_path(*index)).unwrap();
            Change::PutFile(path, Content::File(blob).into(), attributes)
        });
        submit_command(Command::Stage {
            id,
            batch_index,
            changes: changes.collect(),
        })
        .await;
    }
    submit_command(Command::Commit {
        id,
        batch_count: indexes.len().div_ceil(4096),
        durability_epoch: 0,
        time: TIME + version,
        description: String::new(),
    })
    .await;
}

fn read_counter(path: &str, name: &str) -> u64 {
    let text = fs::read_to_string(path).unwrap();
    let mut words = text.split_once(name).unwrap().1.split_whitespace();
    words.next().unwrap().parse().unwrap()
}

fn describe_memory() -> String {
    let [current, peak] =
        ["RssAnon:", "VmHWM:"].map(|name| read_counter("/proc/self/status", name) >> 10);
    format!("memory {current} MiB, peak {peak} MiB")
}

/// Drops the files from the kernel's cache, as a power loss does. Returns their size.
fn evict_files(path: &Path) -> u64 {
    if path.is_dir() {
        return (fs::read_dir(path)
            .unwrap()
            .map(|entry| evict_files(&entry.unwrap().path())))
        .sum();
    }
    let file = fs::File::open(path).unwrap();
    file.sync_all().unwrap();
    rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed).unwrap();
    // The log's reserved space is beyond its length.
    (file.metadata().unwrap().blocks() * 512).min(file.metadata().unwrap().len())
}

fn check_file(state: &CatalogState, index: u64, path: &str) {
    let Resolution::File(file) = state.resolve(path) else {
        panic!("{path} is missing");
    };
    assert!(
        (0..2).any(|version| file.blob == create_blob(index, version)),
        "{path}"
    );
}

/// A wait of the thread is a read of the disk.
fn measure_lookups(name: &str, state: &CatalogState, path_count: u64, lookup_count: usize) {
    let count_waits = || read_counter("/proc/thread-self/status", "\nvoluntary_ctxt_switches:");
    let (mut latencies, mut wait_counts) = (Vec::new(), Vec::new());
    for _ in 0..lookup_count {
        let index = rand::random_range(0..path_count);
        let (earlier_count, start_time) = (count_waits(), Instant::now());
        check_file(state, index, &get_path(index));
        latencies.push(start_time.elapsed());
        wait_counts.push(count_waits() - earlier_count);
    }
    let mean_count = wait_counts.iter().sum::<u64>() as f64 / lookup_count as f64;
    wait_counts.sort();
    println!(
        "{name}: {}; disk reads mean {mean_count:.2}, p99 {}, max {}",
        describe_latencies(latencies),
        wait_counts[lookup_count * 99 / 100],
        wait_counts[lookup_count - 1]
    );
}

fn describe_latencies(mut latencies: Vec<Duration>) -> String {
    latencies.sort();
    let [p50, p99, maximum] =
        [50, 99, 100].map(|percent| latencies[(latencies.len() - 1) * percent / 100]);
    format!("p50 {p50:.2?}, p99 {p99:.2?}, max {maximum:.2?}")
}

/// All threads resolve the same 100 paths, with Zipf's distribution. A busy worker has 100 in a batch.
fn measure_popular_paths(
    state: &CatalogState,
    path_count: u64,
    thread_count: usize,
    is_batched: bool,
) {
    const LOOKUP_COUNT: u32 = 1_000_000;
    let paths = Vec::from_iter(
        (0..1000).map(|_| get_path(100f64.powf(rand::random()) as u64 * 7_919_311 % path_count)),
    );
    let resolve_paths = || {
        let start_time = read_counter("/proc/thread-self/schedstat", "");
        let resolve_batch = |batch: &[String]| {
            (batch.iter()).for_each(|path| drop(std::hint::black_box(state.resolve(path))))
        };
        for batch in paths.chunks(100).cycle().take(LOOKUP_COUNT as usize / 100) {
            match is_batched {
                true => batch_lookups(|| resolve_batch(batch)),
                false => resolve_batch(batch),
            }
        }
        Duration::from_nanos(read_counter("/proc/thread-self/schedstat", "") - start_time)
    };
    let cpu_time: Duration = std::thread::scope(|scope| {
        let threads = Vec::from_iter((0..thread_count).map(|_| scope.spawn(resolve_paths)));
        threads
            .into_iter()
            .map(|thread| thread.join().unwrap())
            .sum()
    });
    let cpu_time = cpu_time / LOOKUP_COUNT / thread_count as u32;
    println!("popular paths on {thread_count} threads, batched {is_batched}: {cpu_time:.2?} each");
}

async fn measure_changes(name: &str, catalog: &Catalog, archive_count: u64) {
    let mut latencies = Vec::new();
    for _ in 0..100 {
        let start = rand::random_range(0..archive_count) * PATHS_PER_ARCHIVE;
        let indexes = (0..100).map(|part| start + part * 10_000 + rand::random_range(0..10_000));
        let (indexes, start_time) = (Vec::from_iter(indexes), Instant::now());
        publish_files(catalog, &indexes, 1).await;
        latencies.push(start_time.elapsed());
    }
    println!("{name}: {}", describe_latencies(latencies));
}

async fn restart_origin(cluster: &mut Cluster) {
    cluster.stop_origins([0]).await;
    let size = evict_files(&cluster.get_directory(0));
    let start_time = Instant::now();
    cluster.start_origins([0]).await;
    cluster.has_key(0, "").await;
    check_file(
        &cluster.get_catalog(0).read_barrier().await.unwrap(),
        0,
        &get_path(0),
    );
    println!(
        "restart with {} MB on disk: {:.2?}",
        size / 1_000_000,
        start_time.elapsed()
    );
}

#[tokio::main(worker_threads = 2)]
async fn main() {
    let numbers = std::env::args().filter_map(|argument| argument.parse::<u64>().ok());
    let [archive_count, cache_size] = Vec::from_iter(numbers)[..] else {
        return eprintln!("usage: MILLIONS_OF_PATHS CACHE_MIB");
    };
    let (mut cluster, path_count) = (
        Cluster::create(1, None).await,
        archive_count * PATHS_PER_ARCHIVE,
    );
    cluster.config.catalog_cache_size = bytesize::ByteSize::mib(cache_size);
    cluster.start_origins([0]).await;
    cluster.bootstrap().await;
    let (catalog, start_time) = (cluster.get_catalog(0), Instant::now());
    wait_until("the format is raised", async || {
        catalog.require_format(FormatVersion::LATEST).await.is_ok()
    })
    .await;
    for start in (0..path_count).step_by(PATHS_PER_ARCHIVE as usize) {
        publish_files(
            catalog,
            &Vec::from_iter(start..start + PATHS_PER_ARCHIVE),
            0,
        )
        .await;
    }
    let snapshot_path = cluster.get_directory(0).join("snapshot");
    wait_until("the snapshot has the last commit", async || {
        fs::metadata(&snapshot_path).is_ok_and(|file| file.len() < 1 << 20)
    })
    .await;
    println!(
        "publishing: {:.0?}; {}",
        start_time.elapsed(),
        describe_memory()
    );

    restart_origin(&mut cluster).await;
    measure_changes(
        "100 changes on a cold origin",
        cluster.get_catalog(0),
        archive_count,
    )
    .await;
    restart_origin(&mut cluster).await;
    let state = cluster.get_catalog(0).read_barrier().await.unwrap();
    measure_lookups("first lookups", &state, path_count, 1000);
    measure_lookups("next lookups", &state, path_count, 50_000);
    let start_time = Instant::now();
    let mut blob_count = 0;
    state.visit_retained_blobs(&CatalogState::default(), |_| blob_count += 1);
    println!(
        "scan of {blob_count} blobs: {:.1?}; {}",
        start_time.elapsed(),
        describe_memory()
    );
    measure_lookups(
        "lookups with the kernel's cache",
        &state,
        path_count,
        200_000,
    );
    for (thread_count, is_batched) in [(1, false), (4, false), (1, true), (4, true)] {
        measure_popular_paths(&state, path_count, thread_count, is_batched);
    }
    measure_changes("100 changes", cluster.get_catalog(0), archive_count).await;
    println!("{}", describe_memory());
}
