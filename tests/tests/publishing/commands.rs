//! The publishing subcommands and their options.

use std::{fs, os::unix::fs::symlink};

use anyhow::Result;
use splitkey_harness::{Cluster, Mode, Node, identify_version, wait_until, write_file};

use crate::{Source, expect_failure, fetch_text, list_paths, run_admin};

#[test]
fn delete_is_confined_to_the_prefix_and_spares_excluded_paths() -> Result<()> {
    let cluster = Cluster::start(1, 1)?;
    cluster.publish_files(&[
        ("debian-cd/a", "1"),
        ("debian/old/a", "1"),
        ("debian/trace/b/c.log", "1"),
        ("debian/trace/d", "1"),
    ])?;
    let source = Source::create(&cluster, &[("new", "2"), ("skipped.log", "2")])?;
    let (options, before) = (
        "--prefix /debian/ --delete --exclude *.log",
        list_paths(&cluster)?,
    );

    let preview = source.publish(&format!("{options} --dry-run"))?;
    assert!(
        preview.contains("remove    /debian/old/a\n")
            && preview.contains("write     /debian/new\n"),
        "{preview}"
    );
    assert_eq!(list_paths(&cluster)?, before);

    source.publish(options)?;
    let expected = "/debian /debian/new /debian/trace /debian/trace/b /debian/trace/b/c.log /debian-cd /debian-cd/a";
    assert_eq!(list_paths(&cluster)?.join(" "), expected);
    expect_failure(
        &cluster,
        source.create_command("--prefix debian/new"),
        1,
        "is a file or a symlink",
    )?;
    expect_failure(
        &cluster,
        source.create_command("--prefix debian/new/a"),
        1,
        "is a file or a symlink",
    )?;
    expect_failure(&cluster, source.create_command("--prefix ../a"), 2, "`..`")
}

#[test]
fn omitted_paths_are_retained_but_replacements_and_withdrawals_are_immediate() -> Result<()> {
    let cluster = Cluster::start(1, 1)?;
    cluster.publish_files(&[
        ("InRelease", "1"),
        ("by-hash/1", "1"),
        ("pool/withdrawn.deb", "1"),
        ("pool/restored.deb", "1"),
    ])?;
    let source = Source::create(&cluster, &[("InRelease", "2"), ("brief/2", "2")])?;
    source.publish("--delete-after 3days")?;
    assert_eq!(fetch_text(&cluster, "/InRelease")?, "2");
    assert_eq!(fetch_text(&cluster, "/pool/withdrawn.deb")?, "1");
    run_admin(&cluster, "remove pool/withdrawn.deb")?;
    assert_eq!(fetch_text(&cluster, "/pool/withdrawn.deb")?, "404");
    assert!(run_admin(&cluster, "ls pool")?.contains("expires"));

    source.write_file("pool/restored.deb", "1")?;
    fs::remove_dir_all(source.root.join("brief"))?;
    source.publish("--delete-after 1s")?;
    wait_until("the omitted directory expires", || {
        fetch_text(&cluster, "/brief/").is_ok_and(|text| text == "404")
    })?;
    assert_eq!(fetch_text(&cluster, "/by-hash/1")?, "1");
    assert!(!run_admin(&cluster, "ls pool")?.contains("expires"));
    Ok(())
}

#[test]
fn rollback_restores_a_tree_under_newer_dates() -> Result<()> {
    let cluster = Cluster::start(1, 1)?;
    let first = Source::create(&cluster, &[("v1/image", "1"), ("swapped/inner", "1")])?;
    symlink("v1", first.root.join("latest"))?;
    first.publish("")?;
    let (generation, paths) = (cluster.get_generation()?, list_paths(&cluster)?);
    let second = Source::create(&cluster, &[("v2/image", "2"), ("swapped", "2")])?;
    symlink("v2", second.root.join("latest"))?;
    expect_failure(
        &cluster,
        second.create_command(""),
        1,
        "replacing it needs --delete",
    )?;
    second.publish("--delete")?;
    let withdrawn = cluster.get(0, "/latest/image")?;
    assert_eq!(withdrawn.get_text(), "2");

    assert!(run_admin(&cluster, &format!("rollback {generation}"))?.contains("uploaded 0 blobs"));
    assert_eq!(
        (cluster.get_generation()?, list_paths(&cluster)?),
        (generation + 2, paths)
    );
    for (condition, validator) in [
        ("If-Modified-Since", "last-modified"),
        ("If-None-Match", "etag"),
    ] {
        let headers = [(condition, withdrawn.get_header(validator).unwrap())];
        let response = cluster
            .connect(0, Mode::Sha1)?
            .get("/latest/image", &headers)?;
        assert_eq!((response.status, response.get_text()), (200, "1".into()));
    }
    assert!(
        run_admin(&cluster, "history")?.contains(&format!("rollback to generation {generation}"))
    );
    expect_failure(
        &cluster,
        cluster.create_admin_command("rollback 99"),
        1,
        "generation 99 is not retained",
    )
}

#[test]
fn remove_withdraws_all_of_its_paths_or_none() -> Result<()> {
    let cluster = Cluster::start(1, 1)?;
    cluster.publish_files(&[("a", "1"), ("b/c/d", "1"), ("e", "1")])?;
    expect_failure(
        &cluster,
        cluster.create_admin_command("remove a absent"),
        1,
        "/absent is not in generation",
    )?;
    expect_failure(
        &cluster,
        cluster.create_admin_command("remove /"),
        1,
        "root directory",
    )?;
    run_admin(&cluster, "remove a /b/ b/c")?;
    assert_eq!(list_paths(&cluster)?, ["/e"]);
    Ok(())
}

#[test]
fn conditional_retry_never_undoes_a_later_publish() -> Result<()> {
    let cluster = Cluster::start(1, 1)?;
    let source = Source::create(&cluster, &[("a", "1")])?;
    let options = format!("--if-generation {}", cluster.get_generation()?);
    source.publish(&options)?;
    cluster.publish_files(&[("a", "2")])?;
    expect_failure(
        &cluster,
        source.create_command(&options),
        3,
        "nothing was changed",
    )?;
    assert_eq!(fetch_text(&cluster, "/a")?, "2");
    Ok(())
}

#[test]
fn immutable_prefix_is_cacheable_and_refuses_replacement() -> Result<()> {
    let cluster = Cluster::start(1, 1)?;
    let source = Source::create(&cluster, &[("pool/a.deb", "1"), ("InRelease", "1")])?;
    source.publish("--immutable pool")?;
    assert!(
        cluster
            .get(0, "/pool/a.deb")?
            .get_header("cache-control")
            .unwrap()
            .contains("immutable")
    );
    assert_eq!(
        cluster.get(0, "/InRelease")?.get_header("cache-control"),
        Some("no-cache, max-age=0, must-revalidate")
    );
    source.write_file("pool/a.deb", "2")?;
    expect_failure(
        &cluster,
        source.create_command(""),
        1,
        "/pool/a.deb is below an immutable prefix",
    )?;
    source.publish("--mutable pool")?;
    assert_eq!(fetch_text(&cluster, "/pool/a.deb")?, "2");
    Ok(())
}

#[test]
fn concurrent_publishers_all_take_effect() -> Result<()> {
    let cluster = Cluster::start(3, 1)?;
    let generation = cluster.get_generation()?;
    std::thread::scope(|scope| {
        let publishers = ["a", "b", "c", "d"].map(|name| {
            let cluster = &cluster;
            scope.spawn(move || {
                (0..3)
                    .map(|index| format!("{name}{index}"))
                    .try_for_each(|path| cluster.publish_files(&[(&path, &path)]))
            })
        });
        publishers
            .into_iter()
            .try_for_each(|publisher| publisher.join().unwrap())
    })?;
    assert_eq!(
        (cluster.get_generation()?, list_paths(&cluster)?.len()),
        (generation + 12, 12)
    );
    Ok(())
}

#[test]
fn prefetch_fills_edges_and_is_not_held_up_by_a_paused_one() -> Result<()> {
    const FILL_METRIC: &str = r#"splitkey_origin_sent_bytes_total{kind="fill"}"#;
    let cluster = Cluster::start(3, 2)?;
    let source = Source::create(&cluster, &[])?;
    write_file(&source.root, "image", 1, 20_000_000)?;
    source.publish("--prefetch")?;
    let fill_size = cluster.read_metrics()?.sum(FILL_METRIC);
    assert!(fill_size >= 20e6, "{fill_size}");
    assert_eq!(
        identify_version("image", 0, &cluster.get(0, "/image")?.body)?,
        1
    );

    cluster.edges.iter().for_each(Node::pause);
    write_file(&source.root, "image", 2, 1000)?;
    source.publish("--prefetch --prefetch-timeout 200ms")?;
    cluster.edges.iter().for_each(Node::resume);
    cluster.wait_until_serving(0)?;
    assert_eq!(
        identify_version("image", 0, &cluster.get(0, "/image")?.body)?,
        2
    );
    Ok(())
}
