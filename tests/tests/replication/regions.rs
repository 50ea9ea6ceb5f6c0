//! Commits with read groups in distant regions.

use std::{thread, time::Duration};

use anyhow::{Result, ensure};
use splitkey_harness::{Cluster, ClusterOptions, Mode, wait_until};

const ORIGIN_COUNT: usize = 4;
const PUBLISHER_COUNT: usize = 4;

/// The leader confirms a commit 100 ms before the other region applies it. A request there for a changed
/// path must wait for a majority, while its group still answers the others.
#[test]
fn concurrent_publishes_at_one_prefix_are_fresh_in_every_region() -> Result<()> {
    let cluster = Cluster::start_with(ClusterOptions {
        origin_regions: Some(2),
        ..ClusterOptions::new(ORIGIN_COUNT, 1)
    })?;
    cluster.publish_files(&[("/static", "0"), ("/changed/first", "0")])?;
    let proxies = cluster.delay_paths_to_origins(&cluster.origins, Duration::from_millis(200))?;
    let pairs = (0..ORIGIN_COUNT).flat_map(|source| {
        let targets = (0..ORIGIN_COUNT).filter(move |target| *target != source);
        targets.map(move |target| (source, target))
    });
    for (proxy, _) in
        (proxies.iter().zip(pairs)).filter(|(_, (source, target))| source / 2 == target / 2)
    {
        proxy.set_delay(Duration::ZERO);
    }
    let sum_metric = |name| {
        cluster
            .read_metrics()
            .map_or(0.0, |metrics| metrics.sum(name))
    };
    wait_until("every origin is in a read group", || {
        sum_metric("splitkey_consensus_in_read_group") == ORIGIN_COUNT as f64
    })?;
    cluster.wait_until_serving(0)?;
    let regional_count = sum_metric("splitkey_consensus_regional_barriers_total");
    let run_publisher = |index| {
        let path = format!("/changed/{index}");
        for version in 1..=3 {
            // The edge gives each connection the next origin.
            let clients = (0..ORIGIN_COUNT).map(|_| cluster.connect(0, Mode::Sha256));
            let mut clients = clients.collect::<Result<Vec<_>>>()?;
            cluster.publish_files(&[(&path, version.to_string())])?;
            for client in &mut clients {
                client.send_request("GET", &path, &[])?;
            }
            for client in &mut clients {
                let response = client.read_response()?;
                ensure!(response.get_text() == version.to_string(), "{response:?}");
                ensure!(client.get("/static", &[])?.get_text() == "0");
            }
        }
        Ok(())
    };
    thread::scope(|scope| {
        let threads = Vec::from_iter(
            (0..PUBLISHER_COUNT).map(|index| scope.spawn(move || run_publisher(index))),
        );
        threads
            .into_iter()
            .try_for_each(|thread| thread.join().unwrap())
    })?;
    assert!(sum_metric("splitkey_consensus_regional_barriers_total") > regional_count);
    Ok(())
}
