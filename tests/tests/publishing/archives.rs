//! Several archives on one site: conflicts, rollbacks, takedowns, dates and symlinks between them.

use std::{
    fs::{self, File},
    os::unix::fs::symlink,
    path::Path,
    process::Command,
    time::{Duration, SystemTime},
};

use anyhow::{Context, Result};
use splitkey_harness::{Cluster, RunCommand, wait_until};

use crate::{Source, expect_failure, fetch_text, find_blob_file, list_paths, run_admin};

#[test]
fn large_publish_succeeds_while_another_prefix_is_published_continuously() -> Result<()> {
    let cluster = Cluster::start(3, 1)?;
    let (large, small) = (
        Source::create(&cluster, &[])?,
        Source::create(&cluster, &[])?,
    );
    splitkey_harness::write_hard_links(&large.root, 400_000)?;
    let small_count = std::thread::scope(|scope| {
        let publisher = scope.spawn(|| large.publish("--prefix large"));
        let mut small_count = 0;
        while !publisher.is_finished() {
            small_count += 1;
            small.write_file("index", small_count.to_string())?;
            small.publish("--prefix small")?;
            assert_eq!(
                fetch_text(&cluster, "/small/index")?,
                small_count.to_string()
            );
            std::thread::sleep(Duration::from_millis(200));
        }
        let output = publisher.join().unwrap()?;
        assert!(output.contains(": 400401 paths written"), "{output}");
        anyhow::Ok(small_count)
    })?;
    assert!(small_count > 1);
    assert_eq!(cluster.get_generation()?, small_count + 1);
    assert_eq!(fetch_text(&cluster, "/large/399/999")?, "399");
    assert_eq!(
        fetch_text(&cluster, "/small/index")?,
        small_count.to_string()
    );
    Ok(())
}

#[test]
fn rollback_of_one_archive_leaves_the_others() -> Result<()> {
    let cluster = Cluster::start(1, 1)?;
    let publish_version = |archive: &str, version, options: &str| {
        let source = Source::create(&cluster, &[("index", version), (version, version)])?;
        source.publish(&format!("--prefix {archive} --delete {options}"))
    };
    publish_version("debian", "good", "")?;
    publish_version("fedora", "vulnerable", "")?;
    publish_version("debian", "bad", "--if-generation 1")?;
    publish_version("fedora", "fixed", "")?;
    let expect_refusal = |command, exit_code, message| {
        expect_failure(
            &cluster,
            cluster.create_admin_command(command),
            exit_code,
            message,
        )
    };
    expect_refusal("rollback 2", 1, "name one with --prefix")?;
    expect_refusal(
        "rollback 1 --prefix fedora",
        1,
        "/fedora is not in generation 1",
    )?;
    expect_refusal(
        "rollback 2 --prefix debian --if-generation 2",
        3,
        "not at generation 2",
    )?;

    run_admin(&cluster, "rollback 2 --prefix debian --if-generation 3")?;
    let expected = "/debian /debian/good /debian/index /fedora /fedora/fixed /fedora/index";
    assert_eq!(list_paths(&cluster)?.join(" "), expected);
    assert_eq!(fetch_text(&cluster, "/debian/index")?, "good");
    assert_eq!(fetch_text(&cluster, "/fedora/index")?, "fixed");
    let history: serde_json::Value = serde_json::from_str(&run_admin(&cluster, "history --json")?)?;
    assert_eq!(history["generations"][4]["author"], "admin");
    assert_eq!(history["generations"][4]["prefix"], "/debian");

    run_admin(&cluster, "rollback 1 --prefix /")?;
    assert_eq!(fetch_text(&cluster, "/fedora/index")?, "404");
    Ok(())
}

#[test]
fn publisher_changes_nothing_outside_its_prefixes() -> Result<()> {
    let cluster = Cluster::start(1, 1)?;
    cluster.publish_files(&[("fedora/index", "1"), ("debian-cd/index", "1")])?;
    run_admin(
        &cluster,
        "enroll debian-sync --role publisher --prefix /debian",
    )?;
    let source = Source::create(&cluster, &[("index", "2")])?;
    let create_command =
        |command_line| source.create_publisher_command("debian-sync", command_line);
    for command_line in [
        "publish .",
        "publish . --prefix debian-cd",
        "publish . --prefix debian --immutable fedora",
        "remove fedora/index",
        "rollback 1",
    ] {
        expect_failure(
            &cluster,
            create_command(command_line),
            1,
            "debian-sync may change only /debian",
        )?;
    }
    for command_line in [
        "publish . --prefix debian",
        "remove debian/index",
        "rollback 2 --prefix debian",
    ] {
        create_command(command_line).run_checked()?;
    }
    assert_eq!(fetch_text(&cluster, "/debian/index")?, "2");
    assert_eq!(
        run_admin(&cluster, "history")?
            .matches(" debian-sync ")
            .count(),
        3
    );
    Ok(())
}

pub fn has_file_with(directory: &Path, text: &str) -> bool {
    let mut grep = Command::new("grep");
    grep.args(["-rqsF", text]).arg(directory);
    grep.run_unchecked().unwrap().status.success()
}

#[test]
fn takedown_survives_hard_links_publishes_and_rollbacks_and_reaches_the_edges() -> Result<()> {
    let cluster = Cluster::start(1, 2)?;
    let content = "unlawful content ".repeat(1000);
    let source = Source::create(&cluster, &[("a/bad", &content), ("a/good", "lawful")])?;
    fs::hard_link(source.root.join("a/bad"), source.root.join("copy"))?;
    symlink("a/bad", source.root.join("link"))?;
    source.publish("")?;
    for (index, edge) in cluster.edges.iter().enumerate() {
        assert!(cluster.get(index, "/copy")?.get_text() == content);
        wait_until("the edge has written its copy", || {
            has_file_with(&edge.data_directory, "unlawful")
        })?;
    }
    cluster.edges[1].terminate()?;
    run_admin(&cluster, "takedown a/bad --yes")?;
    cluster.edges[1].restart()?;

    source.write_file("renamed", &content)?;
    for step in ["history", "publish", "rollback 1"] {
        match step {
            "publish" => assert!(source.publish("")?.contains("uploaded 0 blobs")),
            command => drop(run_admin(&cluster, command)?),
        }
        for path in ["/a/bad", "/copy", "/link", "/renamed"] {
            assert_eq!(fetch_text(&cluster, path)?, "404", "{path} after {step}");
        }
        let listing = fetch_text(&cluster, "/a/")?;
        assert!(
            listing.contains("good") && !listing.contains("bad"),
            "{listing}"
        );
    }
    for node in cluster.origins.iter().chain(&cluster.edges) {
        wait_until("the node has deleted its copy", || {
            !has_file_with(&node.data_directory, "unlawful")
        })?;
    }
    assert!(find_blob_file(&cluster.origins[0], "lawful").is_some());
    let exported = cluster.create_directory()?;
    cluster
        .create_admin_command("export")
        .arg(&exported)
        .run_checked()?;
    assert!(exported.join("a/good").exists() && !exported.join("a/bad").exists());

    let list = run_admin(&cluster, "takedown --list")?;
    let (hash, _) = list.split_once(' ').context("no takedown is listed")?;
    run_admin(&cluster, &format!("takedown --lift {hash}"))?;
    source.publish("")?;
    assert!(fetch_text(&cluster, "/copy")? == content);
    Ok(())
}

#[test]
fn lock_files_get_no_deletion_period() -> Result<()> {
    let cluster = Cluster::start(1, 1)?;
    let locks = [
        "Archive-Update-in-Progress-ftp.example.org",
        "Archive-Update-Required-ftp.example.org",
    ];
    cluster.publish_files(&[
        (locks[0], "1"),
        (locks[1], "1"),
        ("index", "1"),
        ("old", "1"),
    ])?;
    Source::create(&cluster, &[("index", "2"), ("new", "2")])?.publish("--delete-after 3days")?;
    assert_eq!(list_paths(&cluster)?, ["/index", "/new", "/old"]);
    Ok(())
}

#[test]
fn changed_immutable_file_can_be_left_or_replaced() -> Result<()> {
    let cluster = Cluster::start(1, 1)?;
    let source = Source::create(&cluster, &[("pool/a", "1"), ("pool/b", "1")])?;
    source.publish("--immutable pool")?;
    source.write_file("pool/a", "2")?;
    source.write_file("index", "2")?;
    expect_failure(
        &cluster,
        source.create_command(""),
        1,
        "--replace-immutable /pool/a",
    )?;
    source.publish("--exclude /pool/a")?;
    assert_eq!(
        fetch_text(&cluster, "/index")? + &fetch_text(&cluster, "/pool/a")?,
        "21"
    );
    source.publish("--replace-immutable /pool/a")?;
    assert_eq!(fetch_text(&cluster, "/pool/a")?, "2");
    source.write_file("pool/b", "2")?;
    let command = source.create_command("--replace-immutable /pool/a");
    expect_failure(&cluster, command, 1, "/pool/b is below an immutable prefix")
}

#[test]
fn files_have_their_modification_times_also_through_a_moved_symlink() -> Result<()> {
    let cluster = Cluster::start(1, 1)?;
    let source = Source::create(&cluster, &[])?;
    let to_time = |seconds| SystemTime::UNIX_EPOCH + Duration::from_secs(seconds);
    let publish_snapshot = |name: &str, files: [(&str, &str, u64); 2]| {
        for (path, content, modified) in files {
            source.write_file(format!("{name}/{path}"), content)?;
            File::open(source.root.join(name).join(path))?.set_modified(to_time(modified))?;
        }
        let _ = fs::remove_file(source.root.join("latest"));
        symlink(name, source.root.join("latest"))?;
        source.publish("")
    };
    let get_date = |path| {
        let response = cluster.get(0, path)?;
        anyhow::Ok(httpdate::parse_http_date(
            response.get_header("last-modified").context("no date")?,
        )?)
    };
    publish_snapshot("v1", [("same", "1", 1000), ("changed", "1", 1000)])?;
    publish_snapshot("v2", [("same", "1", 1500), ("changed", "2", 2000)])?;
    for (path, expected) in [
        ("/v2/same", 1500),
        ("/latest/same", 1000),
        ("/latest/changed", 2000),
    ] {
        assert_eq!(get_date(path)?, to_time(expected), "{path}");
    }
    let exported = cluster.create_directory()?;
    cluster
        .create_admin_command("export")
        .arg(&exported)
        .run_checked()?;
    assert_eq!(
        exported.join("v2/changed").metadata()?.modified()?,
        to_time(2000)
    );

    run_admin(&cluster, "rollback 1")?;
    assert_eq!(get_date("/latest/same")?, to_time(1000));
    assert!(get_date("/latest/changed")? > to_time(2000));
    Ok(())
}

#[test]
fn symlink_leads_into_another_published_directory() -> Result<()> {
    let cluster = Cluster::start(1, 1)?;
    let site = Source::create(
        &cluster,
        &[
            ("security/v1/fix", "1"),
            ("debian/d/index", "2"),
            ("unpublished", "3"),
        ],
    )?;
    let elsewhere = Source::create(&cluster, &[("image", "4")])?;
    let [debian, security] = ["debian", "security"].map(|name| Source {
        cluster: &cluster,
        root: site.root.join(name),
    });
    symlink("v1", security.root.join("latest"))?;
    symlink("../../security/latest", debian.root.join("d/relative"))?;
    symlink(security.root.join("v1/fix"), debian.root.join("absolute"))?;
    symlink("../unpublished", debian.root.join("dangling"))?;
    symlink(elsewhere.root.join("image"), debian.root.join("image"))?;
    security.publish("--prefix linux/security")?;
    elsewhere.publish("--prefix cd")?;
    debian.publish("--prefix linux/debian")?;
    for (path, expected) in [
        ("d/relative/fix", "1"),
        ("absolute", "1"),
        ("dangling", "404"),
        ("image", "404"),
    ] {
        assert_eq!(
            fetch_text(&cluster, &format!("/linux/debian/{path}"))?,
            expected,
            "{path}"
        );
    }
    assert!(run_admin(&cluster, "ls linux/debian/d")?.contains("-> ../../security/latest"));
    debian.publish(&format!(
        "--prefix linux/debian --symlink-to {}=/cd",
        elsewhere.root.display()
    ))?;
    assert_eq!(fetch_text(&cluster, "/linux/debian/image")?, "4");
    Ok(())
}
