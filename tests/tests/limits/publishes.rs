//! Publishes that fail leave neither memory nor disk space in use.

use std::{fs, process::Command};

use anyhow::{Result, ensure};
use splitkey_harness::{Cluster, Node, RunCommand, write_file, write_hard_links};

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

/// Moves `origin`'s data to a file system of 128 MiB, which only that process sees.
fn restart_on_small_disk(cluster: &Cluster, origin: &Node) -> Result<()> {
    origin.kill()?;
    let script = r#"mv "$2" "$2.old" && mkdir "$2" && mount -t tmpfs -o size=128m tmpfs "$2" &&
        cp -r "$2.old/." "$2" && exec "$0" origin --config "$1""#;
    origin.start_command(
        Command::new("unshare")
            .args(["--map-root-user", "--mount", "sh", "-c", script])
            .args([&cluster.binary, &origin.config, &origin.data_directory]),
    )?;
    origin.wait_until_ready()
}

#[test]
fn publish_to_a_full_disk_names_the_cause() -> Result<()> {
    let cluster = Cluster::start(1, 1)?;
    let origin = &cluster.origins[0];
    restart_on_small_disk(&cluster, origin)?;
    let (pid, directory) = (origin.get_process().pid, origin.data_directory.display());
    let filler = format!("/proc/{pid}/root{directory}/filler");
    let error = fs::write(&filler, vec![0; 128 << 20]).unwrap_err();
    assert_eq!(error.kind(), std::io::ErrorKind::StorageFull);

    // Symlinks need no blob, and these need more than the 4 MiB that the log has preallocated.
    let source = cluster.create_directory()?;
    for index in 0..1500 {
        std::os::unix::fs::symlink("x".repeat(4000), source.join(index.to_string()))?;
    }
    let publish = |timeout| {
        let mut command = cluster.create_admin_command("publish");
        command.args(["--timeout", timeout]).arg(&source);
        command.run_unchecked()
    };
    let output = publish("1s")?;
    ensure!(
        output.status.code() == Some(1) && output.stderr.contains("this origin's disk is full"),
        "{output:?}"
    );
    fs::remove_file(filler)?;
    let output = publish("60s")?;
    ensure!(output.status.success(), "{output:?}");
    Ok(())
}

#[test]
fn publish_larger_than_the_disk_blocks_no_other() -> Result<()> {
    let cluster = Cluster::start(2, 1)?;
    // The publisher's origin has room, so only the copy to the other one fails.
    let small_origin = &cluster.origins[1];
    restart_on_small_disk(&cluster, small_origin)?;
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
