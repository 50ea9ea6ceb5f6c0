//! Real clients see the same site after the cutover.

use std::{fs, os::unix::fs::MetadataExt, path::Path, process::Command};

use anyhow::Result;
use splitkey_harness::{
    RunCommand,
    programs::{
        PythonInstaller, create_client_command, create_lftp_command, create_micromamba_command,
    },
};

use crate::{ARCHIVES, Mirror};

/// `create_command` takes the site's URL, the CA and the directory of a downstream mirror. The
/// mirror is made from nginx, and then updated from splitkey before and after one file changes.
fn check_downstream_mirror(create_command: impl Fn(&str, &Path, &Path) -> Command) -> Result<()> {
    const CHANGED_PATH: &str = "debian/dists/stable/Release";
    let mirror = Mirror::start()?;
    let cluster = &mirror.cluster;
    let directory = cluster.create_directory()?;
    let mut paths = mirror.list_paths("f")?;
    // nginx lists no hidden file, and an index.html hides its directory's listing.
    paths.retain(|path| !path.contains("/.") && !path.ends_with("index.html"));
    // A marker replaces the content of each transferred file, so that its next transfer is visible.
    let update_mirror = |port: u16| -> Result<Vec<&str>> {
        for archive in ARCHIVES {
            let url = format!("https://{}:{port}/{archive}/", cluster.hostname);
            fs::create_dir_all(directory.join(archive))?;
            create_command(&url, &cluster.ca_certificate, &directory.join(archive))
                .run_checked()?;
        }
        let mut transferred_paths = Vec::new();
        for path in &paths {
            let content = fs::read(directory.join(path))
                .map_err(|error| anyhow::anyhow!("{path}: {error}"))?;
            if !content.is_empty() && content == fs::read(mirror.tree.join(path))? {
                transferred_paths.push(&path[..]);
                overwrite_with_marker(&directory.join(path))?;
            } else {
                assert!(content.iter().all(|&byte| byte == b'#'), "{path} is wrong");
            }
        }
        Ok(transferred_paths)
    };
    assert!(update_mirror(mirror.nginx_address.port())?.len() >= paths.len() - 2);
    assert_eq!(update_mirror(cluster.addresses[0].port())?, [""; 0]);

    fs::write(mirror.tree.join(CHANGED_PATH), "Suite: later\n")?;
    // A snapshot with the same files replaces the symlink's target.
    let script = "cp -a 12.6 12.7 && ln -sfn 12.7 current";
    let mut command = Command::new("sh");
    command
        .args(["-c", script])
        .current_dir(mirror.tree.join("images"))
        .run_checked()?;
    cluster.publish_directory(&mirror.tree)?;
    assert_eq!(update_mirror(cluster.addresses[0].port())?, [CHANGED_PATH]);
    Ok(())
}

/// Keeps the file's size and modification time.
fn overwrite_with_marker(path: &Path) -> Result<()> {
    let metadata = fs::metadata(path)?;
    fs::write(path, vec![b'#'; metadata.size() as usize])?;
    Ok(fs::File::open(path)?.set_modified(metadata.modified()?)?)
}

#[test]
fn wget_mirror_transfers_no_file_after_the_cutover() -> Result<()> {
    check_downstream_mirror(|url, ca_certificate, directory| {
        let mut command = create_client_command("wget", ca_certificate, directory);
        command.args([
            "-m",
            "--no-parent",
            "-nH",
            "--cut-dirs=1",
            "--local-encoding=UTF-8",
            "--restrict-file-names=nocontrol",
        ]);
        command.args([url, "--ca-certificate"]).arg(ca_certificate);
        command
    })
}

#[test]
fn rclone_mirror_transfers_no_file_after_the_cutover() -> Result<()> {
    check_downstream_mirror(|url, ca_certificate, directory| {
        let mut command = create_client_command("rclone", ca_certificate, directory);
        command.args(["copy", "--http-url", url, ":http:", "."]);
        command
    })
}

#[test]
fn lftp_mirror_transfers_no_file_after_the_cutover() -> Result<()> {
    check_downstream_mirror(|url, ca_certificate, directory| {
        create_lftp_command(
            &format!("open {url}; mirror --use-pget-n=4 . ."),
            ca_certificate,
            directory,
        )
    })
}

#[test]
fn pip_uv_and_micromamba_install_from_the_site() -> Result<()> {
    let Mirror { cluster, .. } = Mirror::start()?;
    let arguments = ["--index-url", &cluster.get_url(0, "/pypi/simple")];
    for installer in [PythonInstaller::Pip, PythonInstaller::Uv] {
        let directory = cluster.create_directory()?;
        let output =
            (installer.create_install_command(&arguments, &cluster.ca_certificate, &directory))
                .run_unchecked()?;
        assert!(
            output.status.success() && !output.stderr.contains("Transfer-Encoding"),
            "{output:?}"
        );
        assert_eq!(fs::read(directory.join("demo.py"))?, b"VERSION = '2.0'\n");
    }
    let directory = cluster.create_directory()?;
    create_micromamba_command(
        &cluster.get_url(0, "/conda"),
        &cluster.ca_certificate,
        &directory,
    )
    .run_checked()?;
    assert_eq!(fs::read(directory.join("environment/demo.txt"))?, b"1.0");
    Ok(())
}
