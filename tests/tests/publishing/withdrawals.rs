//! Undoing a bad publish: holds, and the paths that a takedown affects.

use std::{process::Command, time::Duration};

use anyhow::Result;
use splitkey_harness::{Cluster, ClusterOptions, Direction, RunCommand, wait_until};

use crate::{Source, archives::has_file_with, expect_failure, fetch_text, run_admin};

#[test]
fn held_prefix_refuses_publishes_until_it_is_released() -> Result<()> {
    let cluster = Cluster::start(1, 1)?;
    run_admin(&cluster, "enroll sync --role publisher --prefix /debian")?;
    let source = Source::create(&cluster, &[("debian/index", "good"), ("debian/other", "1")])?;
    let create_scheduled_publish =
        || source.create_publisher_command("sync", "publish debian --prefix debian");
    create_scheduled_publish().run_checked()?;
    source.write_file("debian/index", "bad")?;
    create_scheduled_publish().run_checked()?;
    run_admin(&cluster, "rollback 1 --prefix debian --hold")?;
    cluster.origins[0].restart()?;
    cluster.wait_until_serving(0)?;

    for command in [create_scheduled_publish(), source.create_command("")] {
        expect_failure(&cluster, command, 1, "splitkey hold --release /debian")?;
    }
    source.write_file("debian-cd/index", "1")?;
    source.publish("--exclude /debian")?;
    run_admin(&cluster, "remove debian/other")?;
    assert_eq!(fetch_text(&cluster, "/debian/index")?, "good");
    assert_eq!(run_admin(&cluster, "hold --list")?, "/debian\n");
    for command_line in ["hold debain", "hold --release debain"] {
        expect_failure(
            &cluster,
            cluster.create_admin_command(command_line),
            1,
            "/debain is not in",
        )?;
    }
    run_admin(&cluster, "hold debian-cd")?;
    run_admin(&cluster, "hold --release debian")?;
    create_scheduled_publish().run_checked()?;
    assert_eq!(fetch_text(&cluster, "/debian/index")?, "bad");
    assert!(run_admin(&cluster, "history")?.ends_with("Held prefixes: /debian-cd\n"));
    Ok(())
}

#[test]
fn takedown_shows_every_path_and_asks_about_those_that_were_not_named() -> Result<()> {
    let cluster = Cluster::start(1, 1)?;
    cluster.publish_files(&[
        ("project/LICENSE", "GPL"),
        ("ubuntu/COPYING", "GPL"),
        ("a", "other"),
        ("b", "other"),
    ])?;
    let preview = run_admin(&cluster, "takedown project/LICENSE --dry-run")?;
    assert!(
        preview.starts_with("withdraw  /project/LICENSE\nwithdraw  /ubuntu/COPYING  (not named)\n"),
        "{preview}"
    );
    let command = cluster.create_admin_command("takedown project/LICENSE");
    expect_failure(&cluster, command, 1, "Pass --yes")?;
    for (answer, expected) in [("n", "GPL"), ("y", "404")] {
        let output = Command::new("sh")
            .args([
                "-c",
                r#"echo "$0" | python3 -c 'import pty, sys; pty.spawn(sys.argv[1:])' "$@""#,
                answer,
            ])
            .arg(&cluster.binary)
            .args(["takedown", "project/LICENSE", "--config"])
            .arg(&cluster.admin_config)
            .run_checked()?;
        assert!(output.contains("[y/N]"), "{output}");
        assert_eq!(fetch_text(&cluster, "/ubuntu/COPYING")?, expected);
    }
    run_admin(&cluster, "takedown a b")?;
    assert_eq!(fetch_text(&cluster, "/b")?, "404");
    Ok(())
}

#[test]
fn further_takedown_neither_resends_the_list_nor_audits_the_store() -> Result<()> {
    let cluster = Cluster::start_with(
        ClusterOptions::new(1, 1)
            .with_origin_setting("publishing.retained_generations=1")
            .with_origin_setting("publishing.minimum_retention=0s"),
    )?;
    let proxies = cluster.delay_paths_to_origins(&cluster.edges, Duration::ZERO)?;
    cluster.wait_until_serving(0)?;
    let source = Source::create(&cluster, &[("expired", "expired content")])?;
    let format_content = |index| format!("unlawful content {index:04}");
    for index in 0..=2000 {
        source.write_file(index.to_string(), format_content(index))?;
    }
    source.publish("")?;
    let nodes = [&cluster.origins[0], &cluster.edges[0]];
    let find_copies =
        |content: &str| nodes.map(|node| has_file_with(&node.data_directory, content));
    let measure_takedown = |first_index, last_index: u32| {
        let content = fetch_text(&cluster, &format!("/{last_index}"))?;
        wait_until("the edge has written its copy", || {
            find_copies(&content) == [true; 2]
        })?;
        let sent_size = proxies[0].get_forwarded_bytes(Direction::ToClient);
        let paths = (first_index..=last_index).map(|index| index.to_string());
        cluster
            .create_admin_command("takedown")
            .args(paths)
            .run_checked()?;
        wait_until("both copies are deleted", || {
            find_copies(&content) == [false; 2]
        })?;
        anyhow::Ok(proxies[0].get_forwarded_bytes(Direction::ToClient) - sent_size)
    };
    let list_size = 2000 * 32;
    assert!(measure_takedown(0, 1999)? > list_size);
    run_admin(&cluster, "remove expired")?;
    wait_until("the earlier generations expire", || {
        run_admin(&cluster, "history").is_ok_and(|history| history.lines().count() == 2)
    })?;
    let sent_size = measure_takedown(2000, 2000)?;
    assert!(sent_size < list_size / 2, "{sent_size}");
    // Only an audit deletes this.
    assert!(find_copies("expired content")[0]);
    Ok(())
}
