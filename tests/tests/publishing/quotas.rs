//! What a `publisher` credential can make the origins hold or discard.

use anyhow::Result;
use splitkey_harness::{Cluster, ClusterOptions, RunCommand, wait_until};

use crate::{Source, expect_failure, fetch_text, find_blob_file, run_admin};

fn start_cluster(setting: &str) -> Result<Cluster> {
    let cluster = Cluster::start_with(ClusterOptions::new(1, 1).with_origin_setting(setting))?;
    run_admin(&cluster, "enroll sync --role publisher --prefix /debian")?;
    Ok(cluster)
}

#[test]
fn publisher_cannot_stage_more_than_its_quota() -> Result<()> {
    let cluster = start_cluster("publishing.max_staged_paths=3000")?;
    let source = Source::create(&cluster, &[])?;
    for index in 0..4000 {
        source.write_file(format!("{}/{index}", index % 2), "content")?;
    }
    let create_command = |command_line| source.create_publisher_command("sync", command_line);
    let command = create_command("publish . --prefix debian");
    expect_failure(&cluster, command, 1, "raise publishing.max_staged_paths")?;
    create_command("publish 0 --prefix debian/0").run_checked()?;
    create_command("publish 1 --prefix debian/1").run_checked()?;
    assert_eq!(fetch_text(&cluster, "/debian/1/3999")?, "content");
    // An administrator has no quota.
    source.publish("--prefix fedora").map(drop)
}

#[test]
fn unchanged_publishes_make_no_generation_and_use_no_quota() -> Result<()> {
    let cluster = start_cluster("publishing.max_generations=10")?;
    let source = Source::create(&cluster, &[("index", "1"), ("pool/a", "1")])?;
    let run_publisher = |command_line| {
        source
            .create_publisher_command("sync", command_line)
            .run_checked()
    };
    let publish = "publish . --prefix debian --immutable debian/pool --delete-after 1d";
    run_publisher(publish)?;
    let history = run_admin(&cluster, "history")?;
    for generation in 2..14 {
        assert!(
            run_publisher(publish)?
                .starts_with(&format!("generation {generation} confirmed: 0 paths"))
        );
    }
    run_publisher("rollback 1 --prefix debian --replace-immutable debian/pool")?;
    // There is only one generation, and then its newest number.
    assert_eq!(
        run_admin(&cluster, "history")?,
        history.replacen(
            "\n\n",
            "\n        14  (no change since generation 1)\n\n",
            1
        )
    );
    assert!(run_publisher("remove debian/index")?.starts_with("generation 15 confirmed"));
    // The number of a publish without changes names the generation that it has confirmed.
    run_publisher("rollback 2 --prefix debian")?;
    assert_eq!(fetch_text(&cluster, "/debian/index")?, "1");
    Ok(())
}

fn count_generations(cluster: &Cluster) -> usize {
    run_admin(cluster, "history").map_or(0, |history| history.lines().count() - 1)
}

#[test]
fn busy_archive_expires_only_its_own_generations_and_is_never_locked_out() -> Result<()> {
    let cluster = start_cluster("publishing.max_generations=10")?;
    let source = Source::create(&cluster, &[])?;
    for version in 1..=26 {
        source.write_file("index", version.to_string())?;
        match version {
            1..=2 => source.publish("--prefix fedora")?,
            3..=14 => source.publish("--prefix arch")?,
            _ => (source.create_publisher_command("sync", "publish . --prefix debian"))
                .run_checked()?,
        };
    }
    wait_until("max_generations applies", || {
        count_generations(&cluster) == 2 + 10 + 10
    })?;
    run_admin(&cluster, "rollback 1 --prefix fedora")?;
    assert_eq!(fetch_text(&cluster, "/fedora/index")?, "1");
    Ok(())
}

#[test]
fn idle_archive_keeps_its_history_but_not_the_old_files_of_others() -> Result<()> {
    let cluster = Cluster::start_with(
        ClusterOptions::new(1, 1)
            .with_origin_setting("publishing.retained_generations=2")
            .with_origin_setting("publishing.minimum_retention=0s")
            .with_origin_setting("publishing.audit_interval=100ms"),
    )?;
    let source = Source::create(&cluster, &[])?;
    for (index, archive) in ["arch", "debian", "debian", "arch", "arch", "arch"]
        .iter()
        .enumerate()
    {
        source.write_file("index", format!("{archive} {}", index + 1))?;
        source.publish(&format!("--prefix {archive}"))?;
    }
    let is_stored = |content| find_blob_file(&cluster.origins[0], content).is_some();
    wait_until("the expired files are deleted", || {
        !is_stored("arch 1") && !is_stored("arch 4")
    })?;
    assert_eq!(
        run_admin(&cluster, "history")?
            .matches("[only /debian]")
            .count(),
        2
    );
    for command_line in [
        "rollback 2 --prefix /",
        "rollback 2 --prefix arch",
        "ls --generation 2",
    ] {
        let command = cluster.create_admin_command(command_line);
        expect_failure(&cluster, command, 1, "generation 2 is not retained")?;
    }
    cluster.origins[0].restart()?;
    cluster.wait_until_serving(0)?;
    run_admin(&cluster, "rollback 2 --prefix debian")?;
    assert_eq!(fetch_text(&cluster, "/debian/index")?, "debian 2");
    assert_eq!(fetch_text(&cluster, "/arch/index")?, "arch 6");
    Ok(())
}
