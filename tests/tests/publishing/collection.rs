//! Expiry and garbage collection, combined with restarts.

use std::{io::Read, process::Stdio, thread, time::Duration};

use anyhow::Result;
use splitkey_harness::{Cluster, ClusterOptions, Content, Node, wait_until};

use crate::{Source, find_blob_file};

const IMAGE: &str = "/image.iso";
/// More than the edge reads ahead.
const IMAGE_SIZE: u64 = 200 << 20;

fn start_collecting_cluster(origin_count: usize) -> Result<Cluster> {
    Cluster::start_with(
        ClusterOptions::new(origin_count, 1)
            .with_origin_setting("publishing.max_generations=1")
            .with_origin_setting("publishing.audit_interval=100ms"),
    )
}

/// Publishes and replaces a file, and waits until `origins` have deleted its first content.
fn wait_for_collection(cluster: &Cluster, origins: &[Node], content: &str) -> Result<()> {
    cluster.publish_files(&[("/marker", content)])?;
    cluster.publish_files(&[("/marker", "current")])?;
    wait_until("the origins collect garbage", || {
        (origins.iter()).all(|origin| find_blob_file(origin, content).is_none())
    })
}

#[test]
fn restarted_origins_regain_their_votes_after_the_collection_of_a_snapshots_blobs() -> Result<()> {
    let cluster = start_collecting_cluster(3)?;
    // Over 1 MiB of log, which causes a snapshot.
    let source = Source::create(&cluster, &[("marker", "in the snapshot")])?;
    for index in 0..6000 {
        source.write_file(format!("paths/{index:0200}"), "")?;
    }
    source.publish("")?;
    // A snapshot after the commit holds the marker in a generation.
    source.write_file("marker-2", "in the snapshot too")?;
    for index in 6000..12_000 {
        source.write_file(format!("paths/{index:0200}"), "")?;
    }
    source.publish("")?;
    wait_until("every origin has a snapshot", || {
        (cluster.origins.iter())
            .all(|origin| origin.data_directory.join("catalog/snapshot").exists())
    })?;
    wait_for_collection(&cluster, &cluster.origins, "expired")?;

    for (index, origin) in cluster.origins.iter().enumerate() {
        origin.set_config("publishing.audit_interval", "10m")?;
        origin.terminate()?;
        // The origin examines the state of its snapshot before it learns what is committed.
        let others = || (cluster.origins.iter()).filter(|other| other.name != origin.name);
        others().for_each(Node::pause);
        origin.start()?;
        wait_until("the origin listens", || origin.read_metrics().is_ok())?;
        thread::sleep(Duration::from_secs(1));
        others().for_each(Node::resume);
        origin.wait_until_ready()?;
        wait_until(&format!("origin {index} lacks no blob"), || {
            (origin.read_metrics())
                .is_ok_and(|metrics| metrics.sum("splitkey_origin_missing_blobs") == 0.0)
        })?;
    }
    Ok(())
}

/// Runs `fault` during a digest-mode download whose file has been replaced and has expired.
fn download_during_fault(cluster: &Cluster, fault: impl FnOnce() -> Result<()>) -> Result<()> {
    cluster.publish_seeded_file(IMAGE, 1, IMAGE_SIZE)?;
    let mut download = std::process::Command::new(&cluster.binary)
        .args(["get", &cluster.get_url(0, IMAGE), "--cacert"])
        .arg(&cluster.ca_certificate)
        .args(["--output=-", "--stall-timeout=2m"])
        .stdout(Stdio::piped())
        .spawn()?;
    let (mut output, mut content) = (download.stdout.take().unwrap(), vec![0]);
    output.read_exact(&mut content)?;
    let result = fault();
    output.read_to_end(&mut content)?;
    let status = download.wait()?;
    result?;
    assert!(status.success());
    assert!(content == Content::new(IMAGE, 1).generate_bytes(0, IMAGE_SIZE as usize));
    Ok(())
}

#[test]
fn a_lease_survives_a_graceful_restart_and_a_crash() -> Result<()> {
    let cluster = start_collecting_cluster(1)?;
    let origin = &cluster.origins[0];
    download_during_fault(&cluster, || {
        cluster.publish_files(&[(IMAGE, "replaced")])?;
        wait_for_collection(&cluster, &cluster.origins, "before the restart")?;
        origin.terminate()?;
        origin.restart()?;
        wait_for_collection(&cluster, &cluster.origins, "after the restart")?;
        origin.restart()?;
        wait_for_collection(&cluster, &cluster.origins, "after the crash")
    })
}

#[test]
fn every_origin_holds_a_lease_so_that_any_may_fail() -> Result<()> {
    let cluster = start_collecting_cluster(3)?;
    download_during_fault(&cluster, || {
        wait_until("the edge has renewed the lease at every origin", || {
            cluster.origins.iter().all(|origin| {
                (origin.read_metrics())
                    .is_ok_and(|metrics| metrics.sum("splitkey_origin_lease_renewals_total") > 0.0)
            })
        })?;
        cluster.publish_files(&[(IMAGE, "replaced")])?;
        wait_for_collection(&cluster, &cluster.origins, "before the failures")?;
        // One of the origins sent the manifest. Each loses its disk in turn, except the last.
        for origin in &cluster.origins[..2] {
            origin.kill()?;
            std::fs::remove_dir_all(&origin.data_directory)?;
            origin.restart()?;
        }
        Ok(())
    })
}
