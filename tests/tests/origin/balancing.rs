//! How running downloads and new connections are spread over the origins.

use std::{fs, time::Duration};

use anyhow::Result;
use splitkey_harness::{Cluster, ClusterOptions, Mode, Node, wait_until};
use splitkey_load::generator::LoadGenerator;
use splitkey_store::{BlobRef, BlobStore};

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
    let load = LoadGenerator::start(&cluster.get_target(), &options.parse()?)?;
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
    origins[2].pause_and_wait()?;
    wait_for_balance(&origins[..2])?;

    assert_eq!(load.count_active_responses(), DOWNLOAD_COUNT);
    load.stop_and_report()?.ensure_correct()
}

#[test]
fn origin_takes_no_connection_while_it_lacks_a_file_that_others_have() -> Result<()> {
    let cluster = Cluster::start(3, 1)?;
    let content = vec![7; 4 << 20];
    cluster.publish_files(&[("/image", &content)])?;
    let delete_image = |origin: &Node| {
        origin.kill()?;
        let store = BlobStore::open(origin.data_directory.join("blobs"))?;
        fs::remove_file(store.get_path(BlobRef::from_content(&content))).ok();
        anyhow::Ok(())
    };
    let origin = &cluster.origins[0];
    // Its transfers fail, so that the catch-up lasts.
    let paths = cluster.delay_paths_to_origins(&cluster.origins[..1], Duration::ZERO)?;
    paths.iter().for_each(|path| path.set_corrupting(true));
    delete_image(origin)?;
    origin.start()?;
    wait_until(
        "the origin has a quorum and links, and lacks the file",
        || {
            [
                "splitkey_consensus_has_leader",
                "splitkey_origin_open_links",
                "splitkey_origin_missing_blobs",
            ]
            .iter()
            .all(|selector| read_metric(origin, selector) > 0.0)
        },
    )?;
    let count_handshakes = || {
        for _ in 0..30 {
            cluster.connect(0, Mode::Sha256).ok();
        }
        read_metric(origin, "splitkey_origin_handshakes_total")
    };
    assert_eq!(count_handshakes(), 0.0);
    assert!(cluster.get(0, "/image")?.body == content);

    cluster.origins.iter().try_for_each(delete_image)?;
    cluster.origins.iter().try_for_each(Node::start)?;
    wait_until("a file that all origins lack excludes none", || {
        read_metric(origin, "splitkey_origin_catching_up") == 0.0 && count_handshakes() > 0.0
    })
}
