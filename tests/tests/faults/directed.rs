//! Orders of events that random faults are unlikely to produce.

use std::{fs, os::unix::fs::FileExt, process::Command};

use anyhow::{Context, Result};
use splitkey_harness::{
    Cluster, ClusterOptions, Content, Mode, Node, RunCommand, identify_version, wait_until,
};

/// More than socket buffers and the initial lookahead hold.
const IMAGE_SIZE: u64 = 40 << 20;

/// Returns once each pair of origins is a read group.
fn start_regional_cluster(region_count: usize) -> Result<Cluster> {
    let cluster = Cluster::start_with(ClusterOptions {
        origin_regions: Some(region_count),
        ..ClusterOptions::new(2 * region_count, 1)
    })?;
    wait_until("every origin is in a read group", || {
        cluster.read_metrics().is_ok_and(|metrics| {
            metrics.sum("splitkey_consensus_in_read_group") == cluster.origins.len() as f64
        })
    })?;
    Ok(cluster)
}

/// Returns where an origin's data directory has the blob of `path`, without pinning it.
fn find_blob_path(cluster: &Cluster, path: &str) -> Result<String> {
    let head = cluster.connect(0, Mode::Sha256)?.head(path, &[])?;
    let hash = (head.get_header("etag").context("no ETag")?).trim_matches('"');
    Ok(format!(
        "blobs/{}/{hash}-{}",
        &hash[..2],
        head.get_body_length()?
    ))
}

/// A download keeps a connection to the old process open, and that process's catalog is frozen.
fn check_request_to_replaced_process(cluster: &Cluster) -> Result<()> {
    // The nodes of `splitkey dev` cannot start successors.
    cluster.origins.iter().try_for_each(Node::restart)?;
    cluster.publish_seeded_file("/image", 1, IMAGE_SIZE)?;
    cluster.publish_files(&[("/index", "old")])?;
    cluster.wait_until_serving(0)?;
    let mut clients = Vec::new();
    for mode in Mode::ALL {
        let mut client = cluster.connect(0, mode)?;
        client.send_request("GET", "/image", &[])?;
        assert_eq!(client.read_head()?.status, 200);
        clients.push(client);
    }
    for origin in &cluster.origins {
        let mut command = Command::new(&cluster.binary);
        (command.args(["restart", "--config"]).arg(&origin.config)).run_checked()?;
    }
    cluster.publish_files(&[("/index", "new")])?;
    for mut client in clients {
        client.send_request("GET", "/index", &[])?;
        let image = client.read_bytes(IMAGE_SIZE)?;
        assert_eq!(identify_version("/image", 0, &image)?, 1);
        if let Ok(response) = client.read_response() {
            assert_eq!(response.status, 503, "{response:?}");
        }
    }
    Ok(())
}

#[test]
fn replaced_process_of_the_only_voter_answers_no_request() -> Result<()> {
    check_request_to_replaced_process(&Cluster::start(1, 1)?)
}

#[test]
fn replaced_processes_of_a_read_group_answer_no_request() -> Result<()> {
    check_request_to_replaced_process(&start_regional_cluster(2)?)
}

#[test]
fn no_command_changes_a_response_while_a_read_group_is_paused() -> Result<()> {
    let cluster = start_regional_cluster(3)?;
    cluster.publish_files(&[("/file", "old")])?;
    cluster.publish_files(&[("/file", "current")])?;
    let generation = cluster.get_generation()?;
    let directory = cluster.create_directory()?;
    fs::write(directory.join("file"), "new")?;
    fs::write(
        directory.join("settings.toml"),
        "roots.localhost = '/other'",
    )?;
    let region = &cluster.origins[4..];
    region.iter().for_each(Node::pause);
    for arguments in [
        format!("publish --timeout=1s {}", directory.display()),
        format!("rollback --timeout=1s {}", generation - 1),
        format!("settings {}/settings.toml", directory.display()),
        "remove --timeout=1s /file".into(),
        "takedown --timeout=1s /file".into(),
    ] {
        let mut command = cluster.create_admin_command(&arguments);
        let output = command.run_unchecked()?;
        assert_eq!(output.status.code(), Some(1), "{arguments}: {output:?}");
        assert!(
            output.stderr.contains("read group"),
            "{arguments}: {output:?}"
        );
    }
    region.iter().for_each(Node::resume);
    assert_eq!(cluster.get_generation()?, generation);
    cluster.wait_until_serving(0)?;
    assert_eq!(cluster.get(0, "/file")?.get_text(), "current");
    Ok(())
}

/// The file and the listing get the time of one publish as their dates.
#[test]
fn date_of_an_index_file_does_not_validate_the_listing_that_replaces_it() -> Result<()> {
    let cluster = Cluster::start(1, 1)?;
    // An earlier publish within this second would make the listing's date later.
    std::thread::sleep(std::time::Duration::from_secs(3));
    let directory = cluster.create_directory()?;
    fs::write(directory.join("index.html"), "page")?;
    let future_time = std::time::SystemTime::now() + std::time::Duration::from_secs(3600);
    fs::File::open(directory.join("index.html"))?.set_modified(future_time)?;
    cluster.publish_directory(&directory)?;
    let page = cluster.get(0, "/")?;
    assert_eq!(page.get_text(), "page");

    let settings_path = directory.join("settings.toml");
    fs::write(&settings_path, "[[location]]\nprefix = '/'\nindex = false")?;
    (cluster.create_admin_command("settings").arg(settings_path)).run_checked()?;
    let date = page.get_header("last-modified").context("no date")?;
    let mut client = cluster.connect(0, Mode::Sha256)?;
    let listing = client.get("/", &[("If-Modified-Since", date)])?;
    assert_eq!(listing.status, 200, "{listing:?}");
    // `wget -N` and `curl -z` compare the dates themselves, and discard a response that is not newer.
    let listing_date = listing.get_header("last-modified").context("no date")?;
    assert!(
        httpdate::parse_http_date(listing_date)? > httpdate::parse_http_date(date)?,
        "the listing's date {listing_date} is not after the index file's date {date}"
    );
    Ok(())
}

/// A write leaves the corrupt page in the kernel's cache, from which workers load without a loader
/// thread. The edge has the right bytes, so a tag over wrong ones would fail the client's MAC check.
#[test]
fn corrupt_page_in_the_kernel_cache_is_neither_tagged_nor_sent() -> Result<()> {
    let cluster = Cluster::start(1, 1)?;
    let origin = &cluster.origins[0];
    for size in [1000, 100_000, 600_000] {
        let path = format!("/file-{size}");
        cluster.publish_seeded_file(&path, 1, size)?;
        let response = cluster.get(0, &path)?;
        assert_eq!(
            response.body,
            Content::new(&path, 1).generate_bytes(0, size as usize)
        );
        let blob_path = find_blob_path(&cluster, &path)?;
        let file = (fs::File::options().write(true)).open(origin.data_directory.join(blob_path))?;
        file.write_all_at(&[!response.body[size as usize - 1]], size - 1)?;
        for mode in Mode::ALL {
            // A restart empties the memory cache, and forgets that the blob is corrupt.
            origin.restart()?;
            cluster.wait_until_serving(0)?;
            match cluster.connect(0, mode)?.get(&path, &[]) {
                Ok(response) => assert_eq!(response.status, 503, "{mode:?}: {response:?}"),
                Err(error) => assert!(
                    !format!("{error:#}").contains("bad record mac"),
                    "{error:#}"
                ),
            }
        }
    }
    Ok(())
}

/// The paused origin keeps the others' repair from concluding that no origin has the blob.
#[test]
fn publish_right_after_a_lifted_takedown_uploads_the_file() -> Result<()> {
    let cluster = Cluster::start(3, 1)?;
    cluster.publish_files(&[("/file", "content")])?;
    let blob_path = find_blob_path(&cluster, "/file")?;
    let count_copies = || {
        let origins = cluster.origins.iter();
        (origins.filter(|origin| origin.data_directory.join(&blob_path).exists())).count()
    };
    wait_until("every origin has the blob", || count_copies() == 3)?;
    (cluster.create_admin_command("takedown /file")).run_checked()?;
    wait_until("no origin has the blob", || count_copies() == 0)?;
    let list = (cluster.create_admin_command("takedown --list")).run_checked()?;
    let (hash, _) = list.split_once(' ').context("no takedown is listed")?;

    let is_follower = |origin: &&Node| {
        (origin.read_metrics())
            .is_ok_and(|metrics| metrics.sum("splitkey_consensus_is_leader") == 0.0)
    };
    let follower = cluster
        .origins
        .iter()
        .rfind(is_follower)
        .context("no follower")?;
    follower.pause_and_wait()?;
    (cluster.create_admin_command(&format!("takedown --lift {hash}"))).run_checked()?;
    cluster.publish_files(&[("/file", "content")])?;
    assert_ne!(count_copies(), 0);
    follower.resume();
    assert_eq!(cluster.get(0, "/file")?.get_text(), "content");
    Ok(())
}

#[test]
fn due_paths_are_staged_once_while_a_read_group_is_paused() -> Result<()> {
    let cluster = start_regional_cluster(3)?;
    let directory = cluster.create_directory()?;
    cluster.publish_files(&[("/index", "1"), ("/omitted/path-that-is-due", "1")])?;
    fs::write(directory.join("index"), "1")?;
    (cluster
        .create_admin_command("publish --delete-after 4s")
        .arg(directory))
    .run_checked()?;
    let region = &cluster.origins[4..];
    region.iter().for_each(Node::pause);
    let count_log_copies_after = |failure_count| {
        wait_until("commits of the removal have failed", || {
            let logs = cluster.group.read_logs(1000);
            let is_failure =
                |line: &&str| line.contains("expiry is postponed") && line.contains("read group");
            logs.lines().filter(is_failure).count() >= failure_count
        })?;
        let log = fs::read(cluster.origins[0].data_directory.join("catalog/log"))?;
        anyhow::Ok(
            String::from_utf8_lossy(&log)
                .matches("path-that-is-due")
                .count(),
        )
    };
    // Only the first attempt writes the path to the log.
    let first_count = count_log_copies_after(1)?;
    assert!(first_count >= 3, "{first_count}");
    assert_eq!(count_log_copies_after(4)?, first_count);
    region.iter().for_each(Node::resume);
    wait_until("the path is removed", || {
        (cluster.get(0, "/omitted/path-that-is-due")).is_ok_and(|response| response.status == 404)
    })
}
