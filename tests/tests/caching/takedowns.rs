//! Taken-down content leaves the edges, and stays off them.

use std::{
    fs,
    process::Command,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::Duration,
};

use anyhow::Result;
use splitkey_harness::{Cluster, Mode, Node, RunCommand, wait_until};

fn has_cached_text(edge: &Node, text: &str) -> bool {
    let mut grep = Command::new("grep");
    grep.args(["-rqsF", text]).arg(&edge.data_directory);
    grep.run_unchecked().unwrap().status.success()
}

fn wait_for_removal(edge: &Node, text: &str) -> Result<()> {
    wait_until("the edge has deleted its copy", || {
        !has_cached_text(edge, text)
    })
}

fn take_down_paths(cluster: &Cluster, paths: &[impl AsRef<str>]) -> Result<()> {
    let mut command = cluster.create_admin_command("takedown");
    command.args(paths.iter().map(AsRef::as_ref));
    command.run_checked().map(drop)
}

/// The content of each file is `unlawful PATH.`
fn publish_small_files(cluster: &Cluster, file_count: usize) -> Result<Vec<String>> {
    let paths: Vec<_> = (0..file_count).map(|index| format!("{index}")).collect();
    let files: Vec<_> = (paths.iter())
        .map(|path| (path.as_str(), format!("unlawful {path}.")))
        .collect();
    cluster.publish_files(&files)?;
    Ok(paths)
}

#[test]
fn response_in_progress_does_not_cache_taken_down_content_again() -> Result<()> {
    let cluster = Cluster::start(1, 2)?;
    let content = "unlawful content".repeat(6 << 20);
    cluster.publish_files(&[("image", &content)])?;
    let mut client = cluster.connect(0, Mode::Sha256)?;
    client.send_request("GET", "/image", &[])?;
    client.read_head()?;
    wait_until("the edge has written a segment", || {
        has_cached_text(&cluster.edges[0], "unlawful")
    })?;
    take_down_paths(&cluster, &["image"])?;
    for edge in &cluster.edges {
        wait_for_removal(edge, "unlawful")?;
    }
    assert!(client.read_bytes(content.len() as u64)? == content.as_bytes());
    for edge in &cluster.edges {
        assert!(!has_cached_text(edge, "unlawful"), "{}", edge.name);
    }
    Ok(())
}

#[test]
fn takedown_reaches_what_both_processes_stored_during_a_restart_in_place() -> Result<()> {
    let cluster = Cluster::start(1, 1)?;
    let (edge, paths) = (&cluster.edges[0], publish_small_files(&cluster, 3000)?);
    // A node of `splitkey dev` cannot start a successor.
    edge.restart()?;
    cluster.wait_until_serving(0)?;
    let is_restarted = AtomicBool::new(false);
    std::thread::scope(|scope| {
        let downloader = scope.spawn(|| {
            for path in paths.iter().take_while(|_| !is_restarted.load(Relaxed)) {
                // A draining process may close a connection before its first request.
                let _ = cluster.get(0, &format!("/{path}"));
                std::thread::sleep(Duration::from_millis(1));
            }
        });
        let restart = || {
            wait_until("the edge has written a pack", || {
                has_cached_text(edge, "unlawful")
            })?;
            let mut command = Command::new(&cluster.binary);
            (command.args(["restart", "--config"]).arg(&edge.config)).run_checked()
        };
        let result = (0..5).try_for_each(|_| restart().map(drop));
        is_restarted.store(true, Relaxed);
        downloader.join().unwrap();
        result
    })?;
    take_down_paths(&cluster, &paths)?;
    wait_for_removal(edge, "unlawful")
}

#[test]
fn further_takedown_does_not_process_the_listed_ones_again() -> Result<()> {
    let cluster = Cluster::start(1, 1)?;
    let (edge, paths) = (&cluster.edges[0], publish_small_files(&cluster, 5001)?);
    let process_directory = format!("/proc/{}", edge.get_process().pid);
    // Returns the number of threads, and the sum of their voluntary context switches.
    let read_thread_counts = || {
        let tasks = fs::read_dir(format!("{process_directory}/task")).unwrap();
        let statuses = (tasks.flatten())
            .filter_map(|task| fs::read_to_string(task.path().join("status")).ok())
            .filter(|status| status.starts_with("Name:\tfill"));
        statuses.fold((0, 0), |(thread_count, switch_count), status| {
            let (_, rest) = status.split_once("\nvoluntary_ctxt_switches:").unwrap();
            let count: u64 = rest.split_whitespace().next().unwrap().parse().unwrap();
            (thread_count + 1, switch_count + count)
        })
    };
    let (initial_thread_count, _) = read_thread_counts();
    for batch in [&paths[1..], &paths[..1]] {
        let text = cluster.get(0, &format!("/{}", batch[0]))?.get_text();
        wait_until("the edge has written its copy", || {
            has_cached_text(edge, &text)
        })?;
        take_down_paths(&cluster, batch)?;
        let (_, earlier_switch_count) = read_thread_counts();
        wait_for_removal(edge, &text)?;
        std::thread::sleep(Duration::from_millis(500));
        let (thread_count, switch_count) = read_thread_counts();
        assert!(thread_count <= initial_thread_count + 4, "{thread_count}");
        assert!(switch_count < earlier_switch_count + 1000, "{switch_count}");
    }
    Ok(())
}
