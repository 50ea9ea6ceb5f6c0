//! What a `publisher` credential can make the origins hold or discard.

use anyhow::Result;
use splitkey_harness::{Cluster, ClusterOptions, RunCommand};

use crate::{Source, expect_failure, fetch_text, run_admin};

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
fn publisher_cannot_expire_the_generations_of_other_archives() -> Result<()> {
    let cluster = start_cluster("publishing.max_generations=10")?;
    cluster.publish_files(&[("fedora/index", "1")])?;
    cluster.publish_files(&[("fedora/index", "2")])?;
    let source = Source::create(&cluster, &[("index", "1")])?;
    let create_command = || source.create_publisher_command("sync", "publish . --prefix debian");
    for _ in 0..6 {
        create_command().run_checked()?;
    }
    expect_failure(&cluster, create_command(), 1, "raise max_generations")?;
    run_admin(&cluster, "rollback 1 --prefix fedora")?;
    assert_eq!(fetch_text(&cluster, "/fedora/index")?, "1");
    Ok(())
}
