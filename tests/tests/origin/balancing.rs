//! How running downloads and new connections are spread over the origins.

use std::fs;

use anyhow::Result;
use splitkey_harness::{Cluster, ClusterOptions, Node, wait_until};
use splitkey_load::generator::Load;

const DOWNLOAD_COUNT: u64 = 48;

fn read_metric(node: &Node, selector: &str) -> f64 {
    node.read_metrics()
        .map_or(0.0, |metrics| metrics.sum(selector))
}

/// Waits until `origins` have all downloads, and each at least half of an equal share.
fn wait_for_balance(origins: &[Node]) -> Result<()> {
    wait_until(
        &format!("{} origins share the downloads", origins.len()),
        || {
            let counts = origins
                .iter()
                .map(|origin| read_metric(origin, "splitkey_origin_open_connections") as u64);
            let counts = Vec::from_iter(counts);
            counts.iter().sum::<u64>() == DOWNLOAD_COUNT
                && (counts.iter()).all(|count| 2 * count * origins.len() as u64 >= DOWNLOAD_COUNT)
        },
    )
}

#[test]
fn running_downloads_leave_a_dead_or_paused_origin_and_move_to_it_when_it_returns() -> Result<()> {
    let options = ClusterOptions::new(3, 1)
        .with_origin_setting("workers=1")
        .with_origin_setting("tagging.outage_reserve=0s")
        .with_origin_setting("tagging.max_lookahead=\"8 MiB\"");
    let cluster = Cluster::start_with(options)?;
    cluster.publish_seeded_file("/images/image-0.iso", 1, 256 << 20)?;
    let options = format!(
        "--clients {DOWNLOAD_COUNT} --downloads {DOWNLOAD_COUNT} --mix image --image-size 256MiB \
         --slow 1 --slow-rate 2MB --duration 1h --drain 0s --threads 2 --retries 0"
    );
    let load = Load::start(&cluster.get_target(), &options.parse()?)?;
    let origins = &cluster.origins;
    wait_for_balance(origins)?;
    wait_until("every origin holds every descriptor", || {
        (origins.iter()).all(|origin| {
            read_metric(origin, "splitkey_origin_descriptors") as u64 == DOWNLOAD_COUNT
        })
    })?;

    origins[0].kill()?;
    wait_for_balance(&origins[1..])?;
    origins[0].restart()?;
    wait_for_balance(origins)?;
    origins[2].pause();
    wait_for_balance(&origins[..2])?;

    assert_eq!(load.count_active_responses(), DOWNLOAD_COUNT);
    load.stop_and_report()?.ensure_correct()
}

#[test]
fn origin_takes_no_connection_until_it_has_caught_up() -> Result<()> {
    let cluster = Cluster::start(3, 1)?;
    cluster.publish_seeded_file("/image", 1, 32 << 20)?;
    let origin = &cluster.origins[2];
    origin.kill()?;
    fs::remove_dir_all(&origin.data_directory)?;
    // It cannot store the image, so its catch-up lasts.
    origin.set_config("publishing.min_free_space", "1 PB")?;
    origin.start()?;
    let selector = format!(
        "splitkey_edge_origin_latency_seconds{{origin={:?}}}",
        origin.name
    );
    wait_until("the empty origin has a quorum", || {
        read_metric(origin, "splitkey_origin_missing_blobs") == 1.0
            && read_metric(&cluster.edges[0], &selector).is_finite()
    })?;
    let count_handshakes = || {
        for _ in 0..12 {
            assert_eq!(cluster.get(0, "/").unwrap().status, 200);
        }
        read_metric(origin, "splitkey_origin_handshakes_total")
    };
    assert_eq!(count_handshakes(), 0.0);

    origin.set_config("publishing.min_free_space", "1 MB")?;
    origin.restart()?;
    wait_until("the origin takes connections", || count_handshakes() > 0.0)
}
