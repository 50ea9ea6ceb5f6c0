//! An origin runs light load on one worker, and moves open connections when that changes.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use anyhow::{Result, ensure};
use splitkey_harness::{Cluster, ClusterOptions, Mode, wait_until};
use splitkey_load::generator::LoadGenerator;

const DOWNLOAD_COUNT: u64 = 8;
const PIPELINE_COUNT: usize = 8;
const PIPELINE_DEPTH: usize = 32;

/// Repeats pipelined requests on one connection until `is_stopped`. They cost the origin more than
/// their client, so they saturate a worker on any machine.
fn run_pipeline(cluster: &Cluster, is_stopped: &AtomicBool) -> Result<()> {
    let mut client = cluster.connect(0, Mode::Sha256)?;
    let request = "GET /small HTTP/1.1\r\nHost: localhost\r\n\r\n";
    while !is_stopped.load(Relaxed) {
        client.send_bytes(request.repeat(PIPELINE_DEPTH))?;
        for _ in 0..PIPELINE_DEPTH {
            ensure!(client.read_response()?.body == b"small");
        }
    }
    Ok(())
}

#[test]
fn connections_survive_the_activation_and_the_merging_of_workers() -> Result<()> {
    let options = ClusterOptions::new(3, 1)
        .with_origin_setting("workers=4")
        .with_edge_setting("relay.workers=4");
    let cluster = Cluster::start_with(options)?;
    cluster.publish_seeded_file("/images/image-0.iso", 1, 64 << 20)?;
    cluster.publish_files(&[("/small", b"small")])?;
    let options = format!(
        "--clients {DOWNLOAD_COUNT} --mix image --image-size 64MiB --slow 1 --slow-rate 100kB \
         --duration 1h --drain 0s --threads 1 --retries 0"
    );
    let downloads = LoadGenerator::start(&cluster.get_target(), &options.parse()?)?;
    let has_one_worker_per_origin = || {
        let mut metrics = cluster.origins.iter().flat_map(|node| node.read_metrics());
        metrics.all(|metrics| metrics.sum("splitkey_origin_active_workers") == 1.0)
    };
    for _ in 0..2 {
        wait_until("the workers are merged", has_one_worker_per_origin)?;
        let is_stopped = AtomicBool::new(false);
        std::thread::scope(|scope| {
            let pipelines =
                [(); PIPELINE_COUNT].map(|()| scope.spawn(|| run_pipeline(&cluster, &is_stopped)));
            let result = wait_until("workers are activated", || !has_one_worker_per_origin());
            is_stopped.store(true, Relaxed);
            (pipelines.into_iter())
                .try_for_each(|pipeline| pipeline.join().unwrap())
                .and(result)
        })?;
    }
    wait_until("the workers are merged", has_one_worker_per_origin)?;
    assert_eq!(downloads.count_active_responses(), DOWNLOAD_COUNT);
    downloads.stop_and_report()?.ensure_correct()
}
