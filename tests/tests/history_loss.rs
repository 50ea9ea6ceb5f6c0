//! Validators and the resume guard after confirmed generations were lost.

use std::{fs, process::Command};

use anyhow::{Context, Result};
use splitkey_harness::{Cluster, Mode, RunCommand, wait_until};

fn get_date(cluster: &Cluster, path: &str) -> Result<String> {
    let mut date = None;
    wait_until("the edge serves", || {
        let response = cluster.get(0, path).ok();
        date = response.and_then(|response| Some(response.get_header("last-modified")?.to_owned()));
        date.is_some()
    })?;
    date.context("no date")
}

fn get_status(cluster: &Cluster, path: &str, headers: &[(&str, &str)]) -> Result<u16> {
    Ok(cluster.connect(0, Mode::Sha1)?.get(path, headers)?.status)
}

/// Returns the date of each version. The burst takes dates ahead of the clock.
fn publish_lost_versions(cluster: &Cluster) -> Result<Vec<String>> {
    let publish_version = |version| {
        let content = format!("lost {version}");
        cluster.publish_files(&[("kept", &content), ("file", &content)])?;
        get_date(cluster, "/file")
    };
    (0..30).map(publish_version).collect()
}

fn assert_unrelated_to_lost_versions(
    cluster: &Cluster,
    path: &str,
    dates: &[String],
) -> Result<()> {
    let current_date = httpdate::parse_http_date(&get_date(cluster, path)?)?;
    for date in dates {
        assert!(current_date > httpdate::parse_http_date(date)?, "{path}");
        assert_eq!(
            get_status(cluster, path, &[("If-Modified-Since", date)])?,
            200
        );
        let resume = [("Range", "bytes=1-"), ("If-Range", date)];
        assert_eq!(get_status(cluster, path, &resume)?, 200);
    }
    assert_eq!(get_status(cluster, path, &[("Range", "bytes=1-")])?, 412);
    Ok(())
}

#[test]
fn recovery_with_data_loss_reuses_no_date_and_guards_resumes() -> Result<()> {
    let cluster = Cluster::start(3, 1)?;
    cluster.publish_files(&[("kept", "recovered")])?;
    cluster.origins[0].terminate()?;
    cluster.origins[0].restart()?;
    cluster.origins[0].kill()?;
    wait_until("a publish is confirmed", || {
        cluster.publish_files(&[("other", "1")]).is_ok()
    })?;
    let dates = publish_lost_versions(&cluster)?;
    cluster.origins[1..]
        .iter()
        .try_for_each(|origin| origin.kill())?;
    cluster.origins[0].start()?;
    wait_until("the cluster is recovered", || {
        let command = "recover --without origin-1,origin-2 --accept-data-loss";
        cluster.create_admin_command(command).run_checked().is_ok()
    })?;
    cluster.publish_files(&[("file", "new content")])?;
    assert_unrelated_to_lost_versions(&cluster, "/file", &dates)?;
    assert_unrelated_to_lost_versions(&cluster, "/kept", &dates)?;
    assert_eq!(cluster.get(0, "/kept")?.get_text(), "recovered");
    Ok(())
}

#[test]
fn second_bootstrap_reuses_no_date_and_guards_resumes() -> Result<()> {
    let cluster = Cluster::start(1, 1)?;
    let bootstrap_empty_origin = |command| {
        cluster.origins[0].kill()?;
        fs::remove_dir_all(&cluster.origins[0].data_directory)?;
        cluster.origins[0].start()?;
        cluster.create_admin_command(command).run_checked()?;
        cluster.publish_files(&[("file", "new content")])
    };
    let dates = publish_lost_versions(&cluster)?;
    bootstrap_empty_origin("bootstrap --replace-site")?;
    cluster.origins[0].restart()?;
    assert_unrelated_to_lost_versions(&cluster, "/file", &dates)?;

    bootstrap_empty_origin("bootstrap --first --replace-site")?;
    get_date(&cluster, "/file")?;
    assert_eq!(
        get_status(&cluster, "/file", &[("Range", "bytes=1-")])?,
        206
    );
    Ok(())
}

#[test]
fn single_origin_from_a_backup_reuses_no_date_once_the_loss_is_accepted() -> Result<()> {
    let cluster = Cluster::start(1, 1)?;
    let (origin, backup) = (
        &cluster.origins[0],
        cluster.create_directory()?.join("backup"),
    );
    origin.terminate()?;
    Command::new("cp")
        .arg("-a")
        .args([&origin.data_directory, &backup])
        .run_checked()?;
    origin.restart()?;
    let dates = publish_lost_versions(&cluster)?;
    origin.kill()?;
    fs::remove_dir_all(&origin.data_directory)?;
    fs::rename(backup, &origin.data_directory)?;
    origin.restart()?;
    cluster
        .create_admin_command("recover --accept-data-loss")
        .run_checked()?;
    cluster.publish_files(&[("file", "new content")])?;
    assert_unrelated_to_lost_versions(&cluster, "/file", &dates)
}
