//! Publishing and expiry with skewed clocks.

use std::{
    fs,
    process::Command,
    thread,
    time::{Duration, SystemTime},
};

use anyhow::{Context, Result};
use splitkey_harness::{
    Cluster, ClusterOptions, Mode, Node, Response, RunCommand, create_faketime_command,
    remove_faketime_files, wait_until,
};

use crate::{Source, fetch_text, run_admin};

fn restart_with_clock_offset(cluster: &Cluster, origin: &Node, offset: &str) -> Result<()> {
    origin.kill()?;
    let mut command = create_faketime_command(&cluster.binary);
    command.env("FAKETIME", offset).args(["origin", "--config"]);
    origin.start_command(command.arg(&origin.config))?;
    origin.wait_until_ready()?;
    remove_faketime_files(origin.get_process().pid);
    Ok(())
}

fn find_leader_index(cluster: &Cluster) -> Result<Option<usize>> {
    let status = cluster.get_status()?;
    let mut origins = status["origins"].as_array().into_iter().flatten();
    Ok(origins.position(|origin| origin["state"] == "leader"))
}

#[test]
fn a_leader_whose_clock_is_ahead_expires_nothing_early() -> Result<()> {
    let cluster = Cluster::start_with(
        ClusterOptions::new(3, 1).with_origin_setting("publishing.retained_generations=1"),
    )?;
    let source = Source::create(&cluster, &[("a", "1"), ("b", "2"), ("c", "3")])?;
    source.publish("--prefix pool")?;
    fs::remove_file(source.root.join("c"))?;
    source.publish("--prefix pool --delete-after 1d")?;
    let history = run_admin(&cluster, "history")?;

    restart_with_clock_offset(&cluster, &cluster.origins[0], "+3d")?;
    while let leader_index = find_leader_index(&cluster)?
        && leader_index != Some(0)
    {
        if let Some(index) = leader_index {
            cluster.origins[index].restart()?;
        }
    }
    // The leader checks twice a second.
    thread::sleep(Duration::from_secs(2));
    assert_eq!(run_admin(&cluster, "history")?, history);
    assert_eq!(fetch_text(&cluster, "/pool/c")?, "3");

    // Nor does a majority of the clocks end a duration.
    restart_with_clock_offset(&cluster, &cluster.origins[1], "+3d")?;
    let other = Source::create(&cluster, &[("kept", "1"), ("omitted", "2")])?;
    other.publish("--prefix other")?;
    fs::remove_file(other.root.join("omitted"))?;
    other.publish("--prefix other --delete-after 1s")?;
    wait_until("the path with the short delay expires", || {
        fetch_text(&cluster, "/other/omitted").is_ok_and(|text| text == "404")
    })?;
    assert_eq!(fetch_text(&cluster, "/pool/c")?, "3");
    run_admin(&cluster, "rollback 1 --prefix pool").map(drop)
}

/// Returns `command` with its wall clock shifted by `offset`.
fn shift_clock(command: &Command, offset: &str) -> Command {
    let mut shifted = create_faketime_command(command.get_program().as_ref());
    let variables = (command.get_envs()).filter_map(|(name, value)| Some((name, value?)));
    shifted.args(command.get_args()).envs(variables);
    shifted.env("FAKETIME", offset);
    shifted
}

fn read_unix_time() -> Result<u64> {
    Ok(SystemTime::UNIX_EPOCH.elapsed()?.as_secs())
}

#[test]
fn delete_after_counts_from_the_commit_whatever_the_publishers_clock() -> Result<()> {
    const HOUR: u64 = 3600;
    let cluster = Cluster::start(1, 1)?;
    // The credentials must be valid on a clock that is behind, so the origin's is moved instead.
    restart_with_clock_offset(&cluster, &cluster.origins[0], "+5h")?;
    for (name, publisher_offset) in [("behind", "+0h"), ("ahead", "+8h")] {
        let source = Source::create(&cluster, &[("kept", "1"), ("omitted", "2")])?;
        source.publish(&format!("--prefix {name}"))?;
        fs::remove_file(source.root.join("omitted"))?;
        let command = source.create_command(&format!("--prefix {name} --delete-after 1h"));
        let start = read_unix_time()?;
        shift_clock(&command, publisher_offset).run_checked()?;
        let end = read_unix_time()?;
        let listing = run_admin(&cluster, &format!("ls {name}/omitted --json"))?;
        let entry: serde_json::Value = serde_json::from_str(&listing)?;
        let expires_at = entry["expires_at"].as_u64().context(listing)?;
        assert!(
            (start..=end + 2).contains(&(expires_at - 6 * HOUR)),
            "{name}: {expires_at} for a publish at {start}"
        );
    }
    Ok(())
}

fn parse_date(response: &Response) -> Result<Option<SystemTime>> {
    let text = response.get_header("last-modified");
    Ok(text.map(httpdate::parse_http_date).transpose()?)
}

/// Returns the date of `path` once it has one.
fn wait_for_date(cluster: &Cluster, path: &str) -> Result<SystemTime> {
    let mut date = None;
    wait_until("the date is released", || {
        date = (cluster
            .get(0, path)
            .and_then(|response| parse_date(&response)))
        .ok()
        .flatten();
        date.is_some()
    })?;
    date.context("no date")
}

/// Publishes `source` while the origin's and the publisher's clocks have `offset`.
fn publish_ahead(cluster: &Cluster, source: &Source, options: &str, offset: &str) -> Result<()> {
    restart_with_clock_offset(cluster, &cluster.origins[0], offset)?;
    shift_clock(&source.create_command(options), offset).run_checked()?;
    cluster.origins[0].restart()?;
    cluster.wait_until_serving(0)
}

#[test]
fn dates_that_a_wrong_clock_has_set_still_increase_and_reach_no_other_archive() -> Result<()> {
    let cluster = Cluster::start(1, 1)?;
    let source = Source::create(&cluster, &[("file", "0")])?;
    source.publish("--prefix other")?;
    source.publish("--prefix ahead")?;
    source.write_file("file", "1")?;
    publish_ahead(&cluster, &source, "--prefix ahead", "+2h")?;
    let earlier_date = wait_for_date(&cluster, "/ahead/")?;

    source.write_file("file", "2")?;
    source.publish("--prefix ahead")?;
    assert_eq!(fetch_text(&cluster, "/ahead/file")?, "2");
    assert!(wait_for_date(&cluster, "/ahead/")? > earlier_date);
    source.publish("--prefix other")?;
    for path in ["/other/", "/other/file"] {
        let date = parse_date(&cluster.get(0, path)?)?.context("no date")?;
        assert!(date < SystemTime::now() + Duration::from_secs(10), "{path}");
    }
    Ok(())
}

#[test]
fn burst_keeps_dates_within_an_hour_and_no_validator_matches_other_content() -> Result<()> {
    let cluster = Cluster::start(1, 1)?;
    let source = Source::create(&cluster, &[("file", "0")])?;
    source.publish("--prefix busy")?;
    source.write_file("file", "1")?;
    // Stands for a burst of 3,600 publishes.
    publish_ahead(&cluster, &source, "--prefix busy", "+3600")?;
    let mut client = cluster.connect(0, Mode::Sha256)?;
    // The validators of all earlier responses, by path.
    let mut conditions = ["/busy/", "/busy/file"].map(|path| (path, Vec::<(&str, String)>::new()));
    let (mut version, mut undated_count) = (1, 0);
    while undated_count < 10 {
        version += 1;
        // The listing shows the size.
        source.write_file("file", "x".repeat(version))?;
        source.publish("--prefix busy")?;
        for (path, conditions) in &mut conditions {
            for (name, value) in conditions.iter().rev().take(8) {
                assert_eq!(
                    client.get(path, &[(name, value)])?.status,
                    200,
                    "{path}, {value}"
                );
            }
            let response = client.get(path, &[])?;
            let date = parse_date(&response)?;
            assert!(date.is_none_or(|date| date <= SystemTime::now() + Duration::from_secs(3601)));
            undated_count += usize::from(date.is_none());
            for (field, name) in [
                ("etag", "If-None-Match"),
                ("last-modified", "If-Modified-Since"),
            ] {
                conditions.extend(response.get_header(field).map(|value| (name, value.into())));
            }
        }
        // A machine that publishes less than once a second never withholds a date.
        if version == 200 {
            break;
        }
    }
    let date = httpdate::fmt_http_date(wait_for_date(&cluster, "/busy/file")?);
    assert_eq!(
        client
            .get("/busy/file", &[("If-Modified-Since", &date)])?
            .status,
        304
    );
    Ok(())
}

#[test]
fn concurrent_publishers_keep_dates_within_an_hour_of_the_clock() -> Result<()> {
    let cluster = Cluster::start(1, 1)?;
    let source = Source::create(&cluster, &[("file", "1")])?;
    // Stands for a burst of 3,600 publishes.
    publish_ahead(&cluster, &source, "--prefix first", "+3599")?;
    let check_lead = |date: SystemTime| {
        let lead = date.duration_since(SystemTime::now())?;
        anyhow::ensure!(lead <= Duration::from_secs(3600), "the lead is {lead:?}");
        Ok(())
    };
    let publish_and_check_lead = |index| {
        source.publish(&format!("--prefix archive-{index}"))?;
        parse_date(&cluster.get(0, "/")?)?.map_or(Ok(()), check_lead)
    };
    thread::scope(|scope| {
        let publishers =
            Vec::from_iter((0..10).map(|index| scope.spawn(move || publish_and_check_lead(index))));
        (publishers.into_iter()).try_for_each(|publisher| publisher.join().unwrap())
    })?;
    check_lead(wait_for_date(&cluster, "/")?)
}
