//! Compares foyer's hybrid cache with the edge cache. See journal/edge-cache.md.
//!
//! Usage: cargo run --release -- SCRATCH_DIRECTORY

use std::{
    future::poll_fn,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use foyer::{
    BlockEngineConfig, DeviceBuilder, FsDeviceBuilder, HybridCache, HybridCacheBuilder,
    HybridCachePolicy, S3FifoConfig,
};
use futures::{FutureExt, StreamExt, future::BoxFuture, stream};
use rand::{distr::weighted::WeightedIndex, prelude::*};
use splitkey_edge::cache::{Cache, CacheConfig, Load, Source};
use splitkey_store::BlobRef;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;
static MISS_COUNT: AtomicU64 = AtomicU64::new(0);

fn generate_object(index: usize, size: usize) -> Vec<u8> {
    index.to_le_bytes().repeat(size / 8)
}

/// Objects of at most 64 KiB, whose verified stream is their content.
#[derive(Clone)]
struct Corpus {
    blobs: Arc<Vec<BlobRef>>,
    indexes: Arc<std::collections::HashMap<BlobRef, usize>>,
    permits: Arc<tokio::sync::Semaphore>,
}

impl Corpus {
    fn new(count: usize, size: usize) -> Self {
        let blobs: Vec<_> = (0..count)
            .map(|index| BlobRef::from_content(&generate_object(index, size)))
            .collect();
        Self {
            indexes: Arc::new(blobs.iter().copied().zip(0..).collect()),
            blobs: blobs.into(),
            permits: tokio::sync::Semaphore::new(384).into(),
        }
    }
}

impl Source for Corpus {
    fn fetch_segment(&self, load: Arc<Load>) -> BoxFuture<'_, anyhow::Result<()>> {
        MISS_COUNT.fetch_add(1, Relaxed);
        let blob = load.segment().blob;
        let content = generate_object(self.indexes[&blob], blob.size as usize);
        async move {
            Ok(load
                .receive_stream(stream::iter([anyhow::Ok(content.into())]))
                .await?)
        }
        .boxed()
    }

    fn get_fill_permits(&self, _: &Load) -> &tokio::sync::Semaphore {
        &self.permits
    }
}

enum Candidate {
    Foyer(HybridCache<u64, Vec<u8>>),
    Edge(Cache),
}

impl Candidate {
    async fn open(
        name: &str,
        directory: &Path,
        disk_size: u64,
        corpus: &Corpus,
    ) -> anyhow::Result<Self> {
        const MEMORY_SIZE: u64 = 8 << 20;
        if name == "edge" {
            let config = CacheConfig {
                disk_size: bytesize::ByteSize(disk_size),
                memory_size: bytesize::ByteSize(MEMORY_SIZE),
                ..Default::default()
            };
            return Ok(Self::Edge(Cache::open(directory, &config, corpus.clone())?));
        }
        let device = FsDeviceBuilder::new(directory)
            .with_capacity(disk_size as usize)
            .build()?;
        // With the default queues, foyer drops writes under this load.
        let engine = BlockEngineConfig::new(device)
            .with_buffer_pool_size(256 << 20)
            .with_submit_queue_size_threshold(256 << 20);
        let memory = HybridCacheBuilder::new()
            .with_policy(HybridCachePolicy::WriteOnInsertion)
            .memory(MEMORY_SIZE as usize);
        let memory = memory
            .with_eviction_config(S3FifoConfig::default())
            .with_weighter(|_, value: &Vec<u8>| value.len());
        Ok(Self::Foyer(
            memory.storage().with_engine_config(engine).build().await?,
        ))
    }

    async fn read_objects(&self, corpus: &Corpus, indexes: impl Iterator<Item = usize>) {
        let read_object = async |index: usize| {
            let blob = corpus.blobs[index];
            match self {
                Self::Foyer(cache) => {
                    let fetch = async move || {
                        MISS_COUNT.fetch_add(1, Relaxed);
                        anyhow::Ok(generate_object(index, blob.size as usize))
                    };
                    assert_eq!(
                        cache
                            .get_or_fetch(&(index as u64), fetch)
                            .await
                            .unwrap()
                            .value()[..8],
                        index.to_le_bytes()
                    );
                }
                Self::Edge(cache) => {
                    let mut reader = cache.open_reader(blob, 0..blob.size);
                    assert_eq!(
                        poll_fn(|context| reader.poll_read(context, 0))
                            .await
                            .unwrap()[..8],
                        index.to_le_bytes()
                    );
                }
            }
        };
        stream::iter(indexes)
            .for_each_concurrent(8, read_object)
            .await;
    }

    async fn close(self) {
        match self {
            Self::Foyer(cache) => cache.close().await.unwrap(),
            Self::Edge(_) => tokio::time::sleep(Duration::from_secs(1)).await,
        }
    }
}

fn get_cpu_seconds() -> f64 {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}

#[tokio::main(worker_threads = 2)]
async fn main() -> anyhow::Result<()> {
    let scratch_directory = PathBuf::from(std::env::args().nth(1).expect("SCRATCH_DIRECTORY"));
    let corpus = Corpus::new(100_000, 64 << 10);
    for (seed, name) in (0..3).flat_map(|seed| [(seed, "foyer"), (seed, "edge")]) {
        let directory = scratch_directory.join(name);
        // Zipf 0.9 over 5 times the disk, and then the same with 5,000 new objects after each 5,000 requests.
        let cache = Candidate::open(name, &directory, 512 << 20, &corpus).await?;
        let popularity = WeightedIndex::new((1..=40_960).map(|rank| f64::from(rank).powf(-0.9)))?;
        let mut requests = StdRng::seed_from_u64(seed).sample_iter(popularity);
        cache
            .read_objects(&corpus, requests.by_ref().take(60_000))
            .await;
        for scan_length in [0, 5000] {
            let mut miss_count = 0;
            for round in 0..6 {
                cache
                    .read_objects(&corpus, (50_000 + round * scan_length..).take(scan_length))
                    .await;
                MISS_COUNT.store(0, Relaxed);
                cache
                    .read_objects(&corpus, requests.by_ref().take(5000))
                    .await;
                miss_count += MISS_COUNT.load(Relaxed);
            }
            println!(
                "{name}: scan length {scan_length}: {:.1}% misses",
                miss_count as f64 / 300.0
            );
        }
        for _ in 0..3 {
            cache.read_objects(&corpus, 0..1000).await;
        }
        let (cpu_seconds, miss_count) = (get_cpu_seconds(), MISS_COUNT.load(Relaxed));
        cache
            .read_objects(&corpus, (0..1000).cycle().take(30_000))
            .await;
        let gigabytes = 30_000.0 * 65_536e-9;
        println!(
            "{name}: disk hits: {:.2} GB per CPU-second, {} misses",
            gigabytes / (get_cpu_seconds() - cpu_seconds),
            MISS_COUNT.load(Relaxed) - miss_count
        );
        cache.close().await;
        std::fs::remove_dir_all(directory)?;
    }
    let corpus = Corpus::new(1_000_000, 1024);
    for name in ["foyer", "edge"] {
        let directory = scratch_directory.join(name);
        let disk_size = if name == "foyer" { 5 << 30 } else { 20 << 30 };
        let cache = Candidate::open(name, &directory, disk_size, &corpus).await?;
        let cpu_seconds = get_cpu_seconds();
        cache.read_objects(&corpus, 0..corpus.blobs.len()).await;
        cache.close().await;
        println!(
            "{name}: {:.0} CPU microseconds per small miss",
            get_cpu_seconds() - cpu_seconds
        );
        for _ in 0..3 {
            let (started_at, miss_count) = (Instant::now(), MISS_COUNT.load(Relaxed));
            let cache = Candidate::open(name, &directory, disk_size, &corpus).await?;
            cache
                .read_objects(&corpus, (0..corpus.blobs.len()).step_by(10_000))
                .await;
            println!(
                "{name}: restart and 100 reads: {:?}, {} misses",
                started_at.elapsed(),
                MISS_COUNT.load(Relaxed) - miss_count
            );
            if let Candidate::Edge(cache) = &cache {
                while cache.get_statistics().disk_used_bytes < 999_000 << 14 {
                    tokio::time::sleep(Duration::from_millis(10)).await;
                }
                println!("{name}: indexed after {:?}", started_at.elapsed());
            }
            cache.close().await;
        }
        std::fs::remove_dir_all(directory)?;
    }
    Ok(())
}
