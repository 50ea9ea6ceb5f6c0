//! Publishes that fail leave neither memory nor disk space in use.

use std::{fs, process::Command};

use anyhow::{Result, ensure};
use splitkey_harness::{Cluster, RunCommand, write_file, write_hard_links};

use crate::flood::{MIB, run_flood};

#[test]
fn rejected_publishes_free_their_memory() -> Result<()> {
    let cluster = Cluster::start(1, 1)?;
    let source = cluster.create_directory()?;
    let publish = || {
        let mut command =
            cluster.create_admin_command("publish --prefix large --immutable large/z");
        command
            .env("XDG_CACHE_HOME", &cluster.group.directory)
            .arg(&source)
            .run_unchecked()
    };
    // This path is staged last.
    fs::create_dir(source.join("z"))?;
    fs::write(source.join("z/immutable"), "1")?;
    ensure!(publish()?.status.success());
    fs::write(source.join("z/immutable"), "2")?;
    write_hard_links(&source, 200_000)?;
    run_flood(&cluster, 300 * MIB, || {
        for _ in 0..24 {
            let output = publish()?;
            ensure!(
                output.stderr.contains("below an immutable prefix"),
                "{output:?}"
            );
        }
        Ok(())
    })
}

#[test]
fn publish_larger_than_the_disk_blocks_no_other() -> Result<()> {
    let cluster = Cluster::start(2, 1)?;
    // The publisher's origin has room, so only the copy to the other one fails.
    let small_origin = &cluster.origins[1];
    small_origin.kill()?;
    let script = r#"mount -t tmpfs -o size=128m tmpfs "$2" && exec "$0" origin --config "$1""#;
    small_origin.start_command(
        Command::new("unshare")
            .args(["--map-root-user", "--mount", "sh", "-c", script])
            .args([
                &cluster.binary,
                &small_origin.config,
                &small_origin.data_directory,
            ]),
    )?;
    small_origin.wait_until_ready()?;
    let publish = |name: &str, file_count, timeout: &str| {
        let source = cluster.create_directory()?;
        for index in 0..file_count {
            write_file(&source, &format!("{name}-{index}"), 1, 20 * MIB)?;
        }
        let mut command = cluster.create_admin_command("publish");
        command
            .args(["--prefix", name, "--timeout", timeout])
            .arg(source)
            .run_unchecked()
    };
    run_flood(&cluster, 400 * MIB, || {
        let output = publish("oversized", 10, "3s")?;
        ensure!(
            output.status.code() == Some(1) && output.stderr.contains("disk space"),
            "{output:?}"
        );
        cluster.publish_files(&[("small", "1")])?;
        let output = publish("fitting", 4, "60s")?;
        ensure!(output.status.success(), "{output:?}");
        Ok(())
    })?;
    assert_eq!(
        cluster.get(0, "/fitting/fitting-3")?.body.len() as u64,
        20 * MIB
    );
    let errors = small_origin
        .read_metrics()?
        .sum("splitkey_consensus_disk_errors_total");
    assert_eq!(errors, 0.0);
    Ok(())
}
