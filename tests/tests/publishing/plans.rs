//! What a publish or a rollback may withdraw and restore.

use std::{fs, os::unix::fs::symlink};

use anyhow::Result;
use splitkey_harness::Cluster;

use crate::{Source, expect_failure, fetch_text, run_admin};

fn has_expiry_time(cluster: &Cluster, path: &str) -> Result<bool> {
    let listing = run_admin(cluster, &format!("ls {path} --json"))?;
    Ok(serde_json::from_str::<serde_json::Value>(&listing)?["expires_at"].is_u64())
}

/// `output` starts with "generation N confirmed".
fn parse_generation(output: &str) -> &str {
    output.split(' ').nth(1).unwrap()
}

#[test]
fn excluded_directory_keeps_its_expiry_times_and_loses_its_secrets_unless_it_is_an_archive()
-> Result<()> {
    let cluster = Cluster::start(1, 1)?;
    let outer = Source::create(
        &cluster,
        &[("index", "1"), ("own/.git/config", "2"), ("own/old", "3")],
    )?;
    let inner = Source::create(&cluster, &[(".git/config", "4"), ("old", "5")])?;
    outer.publish("--include-secret .git")?;
    inner.publish("--prefix inner --include-secret .git")?;
    fs::remove_file(outer.root.join("own/old"))?;
    fs::remove_file(inner.root.join("old"))?;
    outer.publish("--include-secret .git --exclude inner --delete-after 1d")?;
    inner.publish("--prefix inner --include-secret .git --delete-after 1d")?;

    outer.publish("--exclude own --exclude inner")?;
    assert_eq!(fetch_text(&cluster, "/own/.git/config")?, "404");
    assert!(has_expiry_time(&cluster, "own/old")?);
    outer.publish("--exclude own --exclude inner --delete")?;
    assert!(has_expiry_time(&cluster, "own/old")?);
    assert!(has_expiry_time(&cluster, "inner/old")?);
    assert_eq!(fetch_text(&cluster, "/inner/.git/config")?, "4");
    Ok(())
}

#[test]
fn deletion_limits_count_symlinks() -> Result<()> {
    let cluster = Cluster::start(1, 1)?;
    let source = Source::create(&cluster, &[("a", "1"), ("b", "2")])?;
    fs::create_dir(source.root.join("links"))?;
    let get_link = |index| source.root.join(format!("links/{index}"));
    (0..50).try_for_each(|index| symlink("../a", get_link(index)))?;
    source.publish("")?;
    (0..5).try_for_each(|index| fs::remove_file(get_link(index)))?;
    expect_failure(
        &cluster,
        source.create_command("--delete --max-delete 4"),
        1,
        "--max-delete 5",
    )?;
    source.publish("--delete")?;
    (5..50).try_for_each(|index| fs::remove_file(get_link(index)))?;
    expect_failure(
        &cluster,
        source.create_command("--delete"),
        1,
        "--max-delete 45",
    )
}

#[test]
fn max_delete_counts_expiring_files_that_are_removed_at_once() -> Result<()> {
    let cluster = Cluster::start(1, 1)?;
    let source = Source::create(&cluster, &[("a", "1"), ("b", "2")])?;
    source.publish("")?;
    fs::remove_file(source.root.join("b"))?;
    source.publish("--delete-after 1d")?;
    source.publish("--delete-after 1d --max-delete 0")?;
    expect_failure(
        &cluster,
        source.create_command("--delete --max-delete 0"),
        1,
        "more than --max-delete 0",
    )
}

#[test]
fn rollback_and_hold_refuse_a_symlink_that_has_not_moved() -> Result<()> {
    let cluster = Cluster::start(1, 1)?;
    let source = Source::create(
        &cluster,
        &[("bookworm/InRelease", "good"), ("trixie/InRelease", "next")],
    )?;
    symlink("bookworm", source.root.join("stable"))?;
    let rollback = format!(
        "rollback {} --prefix stable",
        parse_generation(&source.publish("")?)
    );
    source.write_file("bookworm/InRelease", "bad")?;
    source.publish("")?;
    for command_line in [&rollback, "hold stable"] {
        expect_failure(
            &cluster,
            cluster.create_admin_command(command_line),
            1,
            "is a symlink to bookworm",
        )?;
    }
    fs::remove_file(source.root.join("stable"))?;
    symlink("trixie", source.root.join("stable"))?;
    source.publish("")?;
    run_admin(&cluster, &format!("{rollback} --hold"))?;
    expect_failure(&cluster, source.create_command(""), 1, "/stable is held")
}

#[test]
fn mutable_option_without_effect_is_refused() -> Result<()> {
    let cluster = Cluster::start(1, 1)?;
    let source = Source::create(&cluster, &[("a/pool/nightly/file", "1")])?;
    source.publish("--immutable a/pool")?;
    for options in ["--mutable a/pool/nightly", "--mutable a"] {
        expect_failure(
            &cluster,
            source.create_command(options),
            1,
            "Pass --mutable /a/pool",
        )?;
    }
    for _ in 0..2 {
        source.publish("--mutable a/pool --immutable a/pool/stable")?;
    }
    Ok(())
}
