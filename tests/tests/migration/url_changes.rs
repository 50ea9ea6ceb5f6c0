//! Stock clients keep no wrong file when a URL's content changes without a publish of its path.

use std::{
    fs,
    path::Path,
    time::{Duration, UNIX_EPOCH},
};

use anyhow::Result;
use splitkey_harness::{
    Cluster, CommandOutput, RunCommand, programs::create_client_command, wait_until,
};

use crate::apply_settings;

const REDIRECT: &str = "location = [{ prefix = '/latest', redirect = '/release-N/latest' }]";
const SECOND_REDIRECT: &str = "location = [{ prefix = '/latest', redirect = '/stable' }, \
    { prefix = '/stable', redirect = '/release-N/latest' }]";
const ABSOLUTE_REDIRECT: &str =
    "location = [{ prefix = '/latest', redirect = 'SITE/release-N/latest' }]";
const ROOT: &str = "roots.localhost = '/release-N'";
const INDEX: &str = "location = [{ prefix = '/latest', index = 'index-N' }]";
const FILE: &str = "/latest/file";
const SIZE: usize = 50_000;

fn create_content(release: usize) -> String {
    release.to_string().repeat(SIZE)
}

/// Release 2 has the same size as release 1, and a date `age_seconds` before that release's.
fn start_cluster(age_seconds: u64) -> Result<Cluster> {
    let cluster = Cluster::start(1, 1)?;
    let tree = cluster.create_directory()?;
    for (release, date) in [(1, 1_700_000_000), (2, 1_700_000_000 - age_seconds)] {
        for path in [
            format!("release-{release}{FILE}"),
            format!("latest/index-{release}"),
        ] {
            let path = tree.join(path);
            fs::create_dir_all(path.parent().unwrap())?;
            fs::write(&path, create_content(release))?;
            fs::File::open(path)?.set_modified(UNIX_EPOCH + Duration::from_secs(date))?;
        }
    }
    cluster.publish_directory(&tree)?;
    Ok(cluster)
}

fn select_release(cluster: &Cluster, template: &str, release: usize) -> Result<()> {
    let text = template.replace("-N", &format!("-{release}"));
    apply_settings(cluster, &text.replace("SITE", &cluster.get_url(0, "")))
}

fn run_client(
    cluster: &Cluster,
    command: &str,
    path: &str,
    directory: &Path,
) -> Result<CommandOutput> {
    fs::write(
        directory.join(".wgetrc"),
        format!(
            "ca_certificate={}\ndefault_page=file\n",
            cluster.ca_certificate.display()
        ),
    )?;
    create_client_command("sh", &cluster.ca_certificate, directory)
        .args(["-c", &format!("{command} {}", cluster.get_url(0, path))])
        .run_unchecked()
}

/// Each client has a whole or partial copy of release 1 from `templates[0]`, and runs again after
/// `templates[1]` has selected release 2.
fn check_clients(templates: [&str; 2], path: &str) -> Result<()> {
    // The command, the length of its copy, and whether it can replace that copy.
    let clients = [
        ("curl -fsSL -o file -C -", 1000, false),
        ("wget -c", 1000, false),
        (
            "curl -fsSL -o file -C - -H \"If-Range: $(cat date)\"",
            1000,
            false,
        ),
        ("curl -fsSL -o file -z file", SIZE, true),
        ("wget -N", SIZE, true),
        ("wget -N --no-if-modified-since", SIZE, true),
    ];
    let mut failures = Vec::new();
    for age_seconds in [0, 86_400] {
        let cluster = start_cluster(age_seconds)?;
        select_release(&cluster, templates[0], 1)?;
        let mut directories = Vec::new();
        for (_, length, _) in clients {
            let directory = cluster.create_directory()?;
            run_client(
                &cluster,
                "curl -LR -o file -w '%header{last-modified}' >date",
                path,
                &directory,
            )?;
            assert!(fs::read_to_string(directory.join("file"))? == create_content(1));
            if length < SIZE {
                fs::write(directory.join("file"), &create_content(1)[..length])?;
            }
            directories.push(directory);
        }
        select_release(&cluster, templates[1], 2)?;
        for ((command, length, can_replace), directory) in clients.into_iter().zip(directories) {
            let output = run_client(&cluster, command, path, &directory)?;
            let expected = if can_replace {
                create_content(2)
            } else {
                create_content(1)[..length].into()
            };
            if output.status.success() != can_replace
                || fs::read_to_string(directory.join("file"))? != expected
            {
                failures.push(format!(
                    "{command}, {age_seconds} s older: {}",
                    output.status
                ));
            }
        }
    }
    assert!(failures.is_empty(), "{failures:#?}");
    Ok(())
}

#[test]
fn moved_redirect_changes_the_content() -> Result<()> {
    check_clients([REDIRECT; 2], FILE)
}

#[test]
fn moved_second_redirect_changes_the_content() -> Result<()> {
    check_clients([SECOND_REDIRECT; 2], FILE)
}

#[test]
fn moved_absolute_redirect_changes_the_content() -> Result<()> {
    check_clients([ABSOLUTE_REDIRECT; 2], FILE)
}

#[test]
fn changed_root_changes_the_content() -> Result<()> {
    check_clients([ROOT; 2], FILE)
}

#[test]
fn root_and_redirect_that_replace_each_other_change_the_content() -> Result<()> {
    check_clients([ROOT, REDIRECT], FILE)?;
    check_clients([REDIRECT, ROOT], FILE)
}

#[test]
fn changed_index_name_changes_the_content() -> Result<()> {
    check_clients([INDEX; 2], "/latest/")
}

#[test]
fn index_with_an_old_date_replaces_a_listing() -> Result<()> {
    let cluster = start_cluster(0)?;
    let (tree, directory) = (cluster.create_directory()?, cluster.create_directory()?);
    assert!(
        run_client(&cluster, "curl -fR -o file", "/", &directory)?
            .status
            .success()
    );
    fs::write(tree.join("index.html"), "index")?;
    fs::File::open(tree.join("index.html"))?
        .set_modified(UNIX_EPOCH + Duration::from_secs(1_600_000_000))?;
    cluster.publish_directory(&tree)?;
    run_client(&cluster, "curl -f -o file -z file", "/", &directory)?;
    assert_eq!(fs::read_to_string(directory.join("file"))?, "index");
    Ok(())
}

#[test]
fn time_limited_guard_starts_again_when_the_root_changes() -> Result<()> {
    let cluster = start_cluster(0)?;
    let template = format!("{ROOT}\nlocation = [{{ prefix = '/', resume_guard = '10s' }}]");
    let directory = cluster.create_directory()?;
    let resume_download = || {
        fs::write(directory.join("file"), "11")?;
        run_client(&cluster, "curl -fsS -o file -C -", FILE, &directory)
    };
    select_release(&cluster, &template, 2)?;
    select_release(&cluster, &template, 1)?;
    wait_until("the guard has expired", || {
        resume_download().is_ok_and(|output| output.status.success())
    })?;
    select_release(&cluster, &template, 2)?;
    assert!(!resume_download()?.status.success());
    assert_eq!(fs::read_to_string(directory.join("file"))?, "11");
    Ok(())
}
