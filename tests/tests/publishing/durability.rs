//! Replication, repair and garbage collection of blobs.

use std::{
    fs,
    sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst},
};

use anyhow::Result;
use splitkey_harness::{Cluster, ClusterOptions, Mode, Node, identify_version, wait_until};

use crate::{Source, expect_failure, fetch_text, find_blob_file, list_blob_files, run_admin};

/// Starts a cluster that retains two generations and audits continuously.
fn start_collecting_cluster(origin_count: usize, publication_timeout: &str) -> Result<Cluster> {
    Cluster::start_with(
        ClusterOptions::new(origin_count, 1)
            .with_origin_setting("publishing.retained_generations=2")
            .with_origin_setting("publishing.minimum_retention=0s")
            .with_origin_setting("publishing.audit_interval=100ms")
            .with_origin_setting(&format!(
                "publishing.publication_timeout={publication_timeout}"
            )),
    )
}

/// With a file in place of its staging directory, an origin fails every blob write, as with a full disk.
fn set_store_writable(origin: &Node, is_writable: bool) -> Result<()> {
    let directory = origin.data_directory.join("blobs/staging");
    Ok(if is_writable {
        fs::remove_file(directory)
    } else {
        fs::remove_dir_all(&directory).and_then(|()| fs::write(directory, ""))
    }?)
}

fn wait_until_stored(origin: &Node, content: &str, is_expected: bool) -> Result<()> {
    let description = format!("it is {is_expected} that {} holds {content:?}", origin.name);
    wait_until(&description, || {
        find_blob_file(origin, content).is_some() == is_expected
    })
}

/// Returns after a complete audit that began after the call.
fn wait_for_audit(origin: &Node) -> Result<()> {
    for _ in 0..2 {
        fs::write(
            origin
                .data_directory
                .join(format!("blobs/ff/{}-7", "f".repeat(64))),
            "garbage",
        )?;
        wait_until_stored(origin, "garbage", false)?;
    }
    Ok(())
}

#[test]
fn publish_needs_its_blobs_on_a_majority_and_resumes_after_a_failure() -> Result<()> {
    let cluster = start_collecting_cluster(3, "1h")?;
    cluster.origins[1..]
        .iter()
        .try_for_each(|origin| set_store_writable(origin, false))?;
    let source = Source::create(&cluster, &[("a", "uploaded")])?;
    expect_failure(
        &cluster,
        source.create_command("--timeout 3s"),
        1,
        "cannot store",
    )?;
    assert_eq!(fetch_text(&cluster, "/a")?, "404");
    wait_for_audit(&cluster.origins[0])?;
    assert!(find_blob_file(&cluster.origins[0], "uploaded").is_some());

    set_store_writable(&cluster.origins[2], true)?;
    source.publish("")?;
    assert!(find_blob_file(&cluster.origins[2], "uploaded").is_some());
    set_store_writable(&cluster.origins[1], true)?;
    wait_until_stored(&cluster.origins[1], "uploaded", true)
}

#[test]
fn uploads_of_an_abandoned_publish_are_collected() -> Result<()> {
    let cluster = start_collecting_cluster(3, "2s")?;
    cluster.origins[1..]
        .iter()
        .try_for_each(|origin| set_store_writable(origin, false))?;
    let source = Source::create(&cluster, &[("a", "abandoned")])?;
    let mut publisher = source.create_command("").spawn()?;
    let upload = wait_until_stored(&cluster.origins[0], "abandoned", true);
    publisher.kill()?;
    publisher.wait()?;
    upload?;
    wait_until_stored(&cluster.origins[0], "abandoned", false)
}

#[test]
fn confirmed_publishes_survive_the_loss_of_each_disk_in_turn() -> Result<()> {
    let cluster = Cluster::start(3, 1)?;
    for origin in &cluster.origins {
        origin.kill()?;
        fs::remove_dir_all(&origin.data_directory)?;
        cluster.publish_files(&[(&origin.name, &origin.name)])?;
        origin.restart()?;
    }
    for origin in &cluster.origins {
        wait_until("the origin holds every blob", || {
            list_blob_files(origin).len() == 3
        })?;
        wait_until("the file is served", || {
            fetch_text(&cluster, &format!("/{}", origin.name)).is_ok_and(|text| text == origin.name)
        })?;
    }
    Ok(())
}

#[test]
fn missing_truncated_and_corrupt_blobs_are_repaired_without_requests() -> Result<()> {
    let cluster = start_collecting_cluster(3, "1h")?;
    let contents = ["missing", "truncated", "corrupt"];
    cluster.publish_files(&contents.map(|content| (content, content)))?;
    let wait_for_all_copies = || {
        cluster.origins.iter().try_for_each(|origin| {
            contents
                .iter()
                .try_for_each(|content| wait_until_stored(origin, content, true))
        })
    };
    wait_for_all_copies()?;
    for origin in &cluster.origins[..2] {
        let [missing, truncated, corrupt] =
            contents.map(|content| find_blob_file(origin, content).unwrap());
        fs::remove_file(missing)?;
        fs::write(truncated, "trunc")?;
        fs::write(corrupt, "CORRUPT")?;
    }
    wait_for_all_copies()
}

#[test]
fn collection_spares_retained_generations_and_responses_in_progress() -> Result<()> {
    const IMAGE_SIZE: u64 = 200 << 20;
    let cluster = start_collecting_cluster(1, "1h")?;
    let origin = &cluster.origins[0];
    cluster.publish_seeded_file("/image", 1, IMAGE_SIZE)?;
    let image_file = list_blob_files(origin).pop_first().unwrap();
    let mut client = cluster.connect(0, Mode::Sha1)?;
    client.send_request("GET", "/image", &[])?;
    assert_eq!(client.read_head()?.status, 200);

    for content in ["expired", "retained", "current"] {
        cluster.publish_files(&[("image", content)])?;
    }
    wait_until("one blob is collected", || {
        list_blob_files(origin).len() < 4
    })?;
    wait_for_audit(origin)?;
    assert!(image_file.exists());
    assert_eq!(
        identify_version("/image", 0, &client.read_bytes(IMAGE_SIZE)?)?,
        1
    );
    drop(client);
    wait_until("the image is collected", || !image_file.exists())?;
    wait_until_stored(origin, "expired", false)?;
    run_admin(
        &cluster,
        &format!("rollback {}", cluster.get_generation()? - 1),
    )?;
    assert_eq!(fetch_text(&cluster, "/image")?, "retained");
    Ok(())
}

#[test]
fn unchanged_publish_restores_a_blob_that_no_origin_holds() -> Result<()> {
    let cluster = start_collecting_cluster(1, "1h")?;
    let source = Source::create(&cluster, &[("a", "lost")])?;
    source.publish("")?;
    fs::write(find_blob_file(&cluster.origins[0], "lost").unwrap(), "LOST")?;
    wait_until("a publish uploads the blob", || {
        source
            .publish("")
            .is_ok_and(|output| output.contains("uploaded 1 blobs"))
    })?;
    assert_eq!(fetch_text(&cluster, "/a")?, "lost");
    Ok(())
}

#[test]
fn publishes_commit_exactly_once_while_each_origin_is_paused() -> Result<()> {
    let cluster = Cluster::start(3, 1)?;
    let (generation, publish_count, is_finished) = (
        cluster.get_generation()?,
        AtomicU64::new(0),
        AtomicBool::new(false),
    );
    std::thread::scope(|scope| {
        let publisher = scope.spawn(|| {
            while !is_finished.load(SeqCst) {
                cluster.publish_files(&[("a", publish_count.fetch_add(1, SeqCst).to_string())])?;
            }
            anyhow::Ok(())
        });
        let wait_for_publishes = || {
            let expected_count = publish_count.load(SeqCst) + 3;
            wait_until("publishes proceed", || {
                publisher.is_finished() || publish_count.load(SeqCst) >= expected_count
            })
        };
        let faults = cluster.origins.iter().try_for_each(|origin| {
            wait_for_publishes()?;
            origin.pause_and_wait()?;
            wait_for_publishes()?;
            origin.resume();
            origin.wait_until_ready()
        });
        is_finished.store(true, SeqCst);
        publisher.join().unwrap().and(faults)
    })?;
    assert_eq!(
        cluster.get_generation()?,
        generation + publish_count.into_inner()
    );
    Ok(())
}

/// The repair on origin 1 has found origin 0 without the blob, and waits for the paused origin 2.
#[test]
fn upload_succeeds_while_a_voter_runs_an_earlier_transfer_that_fails() -> Result<()> {
    let cluster = Cluster::start_with(
        ClusterOptions::new(3, 1)
            .with_origin_setting("consensus.election_timeout=3s")
            .with_origin_setting("publishing.audit_interval=100ms"),
    )?;
    let source = Source::create(&cluster, &[("a", "content")])?;
    source.publish("")?;
    (cluster.origins.iter()).try_for_each(|origin| wait_until_stored(origin, "content", true))?;
    cluster.origins[2].pause_and_wait()?;
    wait_until("origins 0 and 1 repair the blob", || {
        // One origin may copy the blob from the other between the two deletions.
        let origins = &cluster.origins[..2];
        let paths = Vec::from_iter(
            origins
                .iter()
                .filter_map(|origin| find_blob_file(origin, "content")),
        );
        paths.iter().for_each(|path| drop(fs::remove_file(path)));
        paths.is_empty()
            && origins.iter().all(|origin| {
                (origin.read_metrics())
                    .is_ok_and(|metrics| metrics.sum("splitkey_origin_missing_blobs") == 1.0)
            })
    })?;

    // With one origin and a timeout of zero, the publisher makes a single attempt.
    let mut config: toml::Table = fs::read_to_string(&cluster.admin_config)?.parse()?;
    config["origins"] = vec![config["origins"][0].clone()].into();
    fs::write(&cluster.admin_config, config.to_string())?;
    source.write_file("b", "content")?;
    source.publish("--timeout 0s")?;
    assert!(find_blob_file(&cluster.origins[1], "content").is_some());
    Ok(())
}

#[test]
fn learners_receive_blobs_before_the_commit() -> Result<()> {
    let cluster = Cluster::start(7, 1)?;
    let (generation, source) = (
        cluster.get_generation()?,
        Source::create(&cluster, &[("a", "image")])?,
    );
    // The prefetch to a paused edge delays the commit.
    cluster.edges[0].pause_and_wait()?;
    std::thread::scope(|scope| {
        let publisher = scope.spawn(|| source.publish("--prefetch"));
        cluster
            .origins
            .iter()
            .try_for_each(|origin| wait_until_stored(origin, "image", true))?;
        assert!(!publisher.is_finished());
        cluster.edges[0].resume();
        publisher.join().unwrap()
    })?;
    assert_eq!(cluster.get_generation()?, generation + 1);
    Ok(())
}
