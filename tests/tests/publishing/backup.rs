use std::{
    fs,
    path::Path,
    process::Command,
    sync::atomic::{AtomicBool, Ordering},
};

use anyhow::{Context, Result};
use splitkey_harness::{Cluster, ClusterOptions, Content, Mode, RunCommand, wait_until};

use crate::{Source, fetch_text, run_admin};

/// Each version replaces three files, and keeps the last four of a series.
fn list_files(version: u32) -> Vec<(String, Vec<u8>)> {
    let replaced = [("index", 100), ("medium", 70_000), ("image", 3_000_000)];
    let replaced = replaced.map(|(name, size)| (name.to_owned(), version, size));
    let series =
        (version.saturating_sub(3)..=version).map(|old| (format!("pool/{old}"), old, 5000));
    let files = (replaced.into_iter().chain(series)).map(|(name, version, size)| {
        let content = Content::new(&name, version).generate_bytes(0, size);
        (name, content)
    });
    Vec::from_iter(files.chain([("version".into(), version.to_string().into())]))
}

fn publish_version(cluster: &Cluster, version: u32) -> Result<()> {
    let source = Source::create(cluster, &[])?;
    for (name, content) in list_files(version) {
        source.write_file(name, content)?;
    }
    source.publish("--prefix /debian --delete")?;
    Ok(fs::remove_dir_all(source.root)?)
}

fn run_backup(cluster: &Cluster, directory: &Path, options: &str) -> Result<String> {
    let mut command = cluster.create_admin_command("backup");
    (command.arg(directory).args(options.split_whitespace())).run_checked()
}

fn run_restore(cluster: &Cluster, directory: &Path, options: &str) -> Result<String> {
    let origin = cluster.origins.last().context("no origin")?;
    let mut command = Command::new(&cluster.binary);
    command
        .args(["restore", "--replace-site", "--config"])
        .arg(&origin.config);
    (command.arg(directory).args(options.split_whitespace())).run_checked()
}

fn destroy_origins(cluster: &Cluster) -> Result<()> {
    (cluster.origins.iter()).try_for_each(|origin| {
        origin.kill()?;
        Ok(fs::remove_dir_all(&origin.data_directory)?)
    })
}

/// Also empties the edge's cache, so that all content comes from the backup.
fn start_restored_site(cluster: &Cluster) -> Result<()> {
    cluster.origins.iter().try_for_each(|node| node.start())?;
    (cluster.origins.iter()).try_for_each(|node| node.wait_until_ready())?;
    cluster.edges[0].kill()?;
    fs::remove_dir_all(&cluster.edges[0].data_directory)?;
    cluster.edges[0].restart()
}

fn find_files_with_text(directory: &Path, text: &str) -> Result<Vec<String>> {
    let mut command = Command::new("grep");
    let output = command
        .args(["-rlF", text])
        .arg(directory)
        .run_unchecked()?;
    Ok(output.stdout.lines().map(String::from).collect())
}

fn damage_text(directory: &Path, text: &str) -> Result<()> {
    let paths = find_files_with_text(directory, text)?;
    assert!(!paths.is_empty(), "no file has {text:?}");
    let script = format!("s/{text}/{}/", text.to_uppercase());
    let mut command = Command::new("sed");
    command.env("LC_ALL", "C").args(["-i", &script]);
    command.args(paths).run_checked().map(drop)
}

#[track_caller]
fn assert_error(result: Result<String>, expected: &str) {
    let message = format!("{:#}", result.unwrap_err());
    assert!(message.contains(expected), "{message}");
}

#[test]
fn backup_under_continuous_publishing_restores_a_whole_generation() -> Result<()> {
    let options = ClusterOptions::new(3, 1)
        .with_origin_setting("region=\"eu\"")
        .with_origin_setting("publishing.retained_generations=2")
        .with_origin_setting("publishing.minimum_retention=\"0s\"");
    let cluster = Cluster::start_with(options)?;
    let directory = cluster.create_directory()?;
    cluster.publish_files(&[("early", "leaked early"), ("late", "leaked late")])?;
    for job in ["early-job", "late-job", "valid-job"] {
        run_admin(
            &cluster,
            &format!("enroll {job} --role publisher --prefix /debian"),
        )?;
    }
    run_backup(&cluster, &directory, "")?;
    assert!(!find_files_with_text(&directory, "leaked early")?.is_empty());
    run_admin(&cluster, "takedown early")?;
    run_admin(&cluster, "revoke early-job")?;
    publish_version(&cluster, 0)?;
    let first_generation = cluster.get_generation()?;

    let is_finished = AtomicBool::new(false);
    let output = std::thread::scope(|scope| {
        let publisher = scope.spawn(|| {
            ((1..).take_while(|_| !is_finished.load(Ordering::Relaxed)))
                .try_for_each(|version| publish_version(&cluster, version))
        });
        let output = (1..=4).try_fold(String::new(), |_, round| {
            wait_until("the site has changed", || {
                (cluster.get_generation())
                    .is_ok_and(|current| current >= first_generation + 2 * round)
            })?;
            run_backup(&cluster, &directory, "--timeout 5s")
        });
        is_finished.store(true, Ordering::Relaxed);
        publisher.join().unwrap().and(output)
    })?;
    assert_eq!(find_files_with_text(&directory, "leaked early")?, [""; 0]);
    let generation: u64 = output.split(' ').nth(3).context("no generation")?.parse()?;
    publish_version(&cluster, 9999)?;
    let lost_response = cluster.get(0, "/debian/index")?;
    let lost_date = lost_response.get_header("last-modified").unwrap();

    assert_error(run_restore(&cluster, &directory, ""), "exists");
    destroy_origins(&cluster)?;
    let output = run_restore(&cluster, &directory, "--revoke late-job --takedown late")?;
    assert!(
        output.contains(&format!("generation {generation} ")),
        "{output}"
    );
    assert!(
        output.contains("cannot know of changes after 2"),
        "{output}"
    );
    start_restored_site(&cluster)?;

    let version = (generation - first_generation) as u32;
    for (name, expected) in list_files(version) {
        assert!(
            cluster.get(0, &format!("/debian/{name}"))?.body == expected,
            "{name}"
        );
    }
    assert_eq!(fetch_text(&cluster, "/early")?, "404");
    assert_eq!(fetch_text(&cluster, "/late")?, "404");
    let source = Source::create(&cluster, &[("new", "new")])?;
    for job in ["early-job", "late-job", "valid-job"] {
        let mut command =
            source.create_publisher_command(job, "publish . --prefix /debian --timeout 3s");
        assert_eq!(command.run_checked().is_ok(), job == "valid-job", "{job}");
    }
    let mut client = cluster.connect(0, Mode::Sha1)?;
    for (header, expected) in [
        (("If-Modified-Since", lost_date), 200),
        (("Range", "bytes=1-"), 412),
    ] {
        assert_eq!(client.get("/debian/index", &[header])?.status, expected);
    }

    wait_until("every origin votes", || {
        run_admin(&cluster, "origins list").is_ok_and(|text| !text.contains("learner"))
    })?;
    cluster.origins[2].kill()?;
    source.write_file("new", "newer")?;
    source.publish("--prefix /debian")?;
    Ok(())
}

#[test]
fn damage_is_found_named_and_repaired() -> Result<()> {
    let cluster = Cluster::start(1, 1)?;
    let directory = cluster.create_directory()?;
    assert_error(run_restore(&cluster, &directory, ""), "exists");
    cluster.publish_files(&[("one", "first content"), ("two", "second content")])?;
    assert!(run_backup(&cluster, &directory, "")?.contains("copied 27 B of 27 B"));
    assert!(run_backup(&cluster, &directory, "")?.contains("copied 0 B"));
    damage_text(&directory, "first content")?;
    assert!(run_backup(&cluster, &directory, "--verify")?.contains("copied 13 B"));

    cluster.publish_files(&[("three", "third content")])?;
    cluster.origins[0].terminate()?;
    damage_text(&cluster.origins[0].data_directory, "third content")?;
    cluster.origins[0].restart()?;
    assert_error(
        run_backup(&cluster, &directory, "--timeout 5s"),
        "/three is on no origin",
    );

    // A site that was created anew does not replace the backup, even for a credential that accepts it.
    destroy_origins(&cluster)?;
    std::fs::remove_file(cluster.admin_config.with_file_name("publisher.cluster-1"))?;
    cluster.origins[0].start()?;
    run_admin(&cluster, "bootstrap")?;
    assert_error(run_backup(&cluster, &directory, ""), "holds generation");

    destroy_origins(&cluster)?;
    damage_text(&directory, "second content")?;
    assert_error(run_restore(&cluster, &directory, ""), "/two is damaged");
    run_restore(&cluster, &directory, "--accept-data-loss")?;
    start_restored_site(&cluster)?;
    assert_eq!(fetch_text(&cluster, "/one")?, "first content");
    cluster.publish_files(&[("two", "second content")])?;
    assert_eq!(fetch_text(&cluster, "/two")?, "second content");

    destroy_origins(&cluster)?;
    damage_text(&directory, "three")?;
    assert_error(
        run_restore(&cluster, &directory, ""),
        "catalog\" is damaged",
    );
    Ok(())
}

#[test]
fn snapshot_of_hard_links_survives_later_backups() -> Result<()> {
    let cluster = Cluster::start(1, 1)?;
    let directory = cluster.create_directory()?;
    let snapshot = cluster.create_directory()?.join("snapshot");
    let source = Source::create(&cluster, &[])?;
    for index in 0..500 {
        source.write_file(index.to_string(), format!("content {index}"))?;
    }
    source.publish("")?;
    run_backup(&cluster, &directory, "")?;
    (Command::new("cp").arg("-al").args([&directory, &snapshot])).run_checked()?;
    run_admin(&cluster, "takedown 7")?;
    run_backup(&cluster, &directory, "")?;

    destroy_origins(&cluster)?;
    run_restore(&cluster, &snapshot, "")?;
    start_restored_site(&cluster)?;
    assert_eq!(fetch_text(&cluster, "/7")?, "content 7");
    Ok(())
}

#[test]
fn running_edge_applies_a_takedown_after_a_restore() -> Result<()> {
    let cluster = Cluster::start(1, 1)?;
    let directory = cluster.create_directory()?;
    cluster.publish_files(&[("early", "leaked early"), ("late", "leaked late")])?;
    run_backup(&cluster, &directory, "")?;
    let wait_for_cache = |text: &str, is_cached: bool| {
        wait_until(&format!("{text:?} is cached: {is_cached}"), || {
            find_files_with_text(&cluster.edges[0].data_directory, text)
                .is_ok_and(|paths| paths.is_empty() != is_cached)
        })
    };
    for path in ["/early", "/late"] {
        wait_for_cache(&fetch_text(&cluster, path)?, true)?;
    }
    // The edge then knows a takedown of a generation that the restored site does not reach.
    (0..3).try_for_each(|version| cluster.publish_files(&[("other", version.to_string())]))?;
    run_admin(&cluster, "takedown early")?;
    wait_for_cache("leaked early", false)?;

    destroy_origins(&cluster)?;
    run_restore(&cluster, &directory, "")?;
    cluster.origins[0].restart()?;
    run_admin(&cluster, "takedown late")?;
    wait_for_cache("leaked late", false)
}

#[test]
fn verification_keeps_a_copy_that_it_cannot_replace() -> Result<()> {
    let cluster = Cluster::start(1, 1)?;
    let directory = cluster.create_directory()?;
    cluster.publish_files(&[("one", "first content")])?;
    run_backup(&cluster, &directory, "")?;
    cluster.origins[0].terminate()?;
    damage_text(&cluster.origins[0].data_directory, "first content")?;
    cluster.origins[0].restart()?;
    damage_text(&directory, "first content")?;
    assert_error(
        run_backup(&cluster, &directory, "--verify --timeout 5s"),
        "/one is on no origin",
    );
    assert_eq!(find_files_with_text(&directory, "FIRST CONTENT")?.len(), 1);
    Ok(())
}
