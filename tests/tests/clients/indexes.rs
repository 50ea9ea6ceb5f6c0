//! Package managers see a new index as soon as it is published.

use std::fs;

use anyhow::Result;
use splitkey_harness::programs::{
    Apt, create_micromamba_command, write_apt_repository, write_conda_channel,
};
use splitkey_harness::{Cluster, RunCommand};

#[test]
fn micromamba_revalidates_its_cached_index() -> Result<()> {
    let cluster = Cluster::start(1, 1)?;
    let (url, directory) = (cluster.get_url(0, "/conda"), cluster.create_directory()?);
    for version in ["1.0", "2.0"] {
        let tree = cluster.create_directory()?;
        write_conda_channel(&tree.join("conda"), &[version])?;
        cluster.publish_directory(&tree)?;
        create_micromamba_command(&url, &cluster.ca_certificate, &directory).run_checked()?;
        let installed_version = fs::read_to_string(directory.join("environment/demo.txt"))?;
        assert_eq!(installed_version, version);
    }
    Ok(())
}

/// No server can change this default, so the deployment guide gives the setting.
#[test]
fn apt_reports_an_unreachable_site_only_with_its_error_mode_set() -> Result<()> {
    let cluster = Cluster::start(1, 1)?;
    let tree = cluster.create_directory()?;
    write_apt_repository(&tree, &[("tiny", 10)], 1)?;
    cluster.publish_directory(&tree)?;
    let (url, directory) = (cluster.get_url(0, "/"), cluster.create_directory()?);
    let apt = Apt::configure(&url, &cluster.ca_certificate, directory)?;
    apt.create_command(&["update"]).run_checked()?;
    cluster.edges[0].kill()?;
    for (error_mode, expected_code) in [("persistent", 0), ("any", 100)] {
        let setting = format!("-oAPT::Update::Error-Mode={error_mode}");
        let mut command = apt.create_command(&["-oAcquire::Retries=0", &setting, "update"]);
        assert_eq!(command.run_unchecked()?.status.code(), Some(expected_code));
    }
    Ok(())
}

/// A mirror cannot sign the restored index with a later date, so apt keeps the withdrawn one.
#[test]
fn apt_with_the_withdrawn_index_downloads_its_packages_after_a_rollback() -> Result<()> {
    let cluster = Cluster::start(1, 1)?;
    for (package, date) in [("good", "Mon, 01"), ("bad", "Tue, 02")] {
        let tree = cluster.create_directory()?;
        write_apt_repository(&tree, &[(package, 10)], 1)?;
        let release = tree.join("dists/stable/Release");
        fs::write(
            &release,
            fs::read_to_string(&release)?.replace("Mon, 01", date),
        )?;
        (cluster
            .create_admin_command("publish --prefix debian --delete")
            .arg(tree))
        .run_checked()?;
    }
    let url = cluster.get_url(0, "/debian");
    let configure_apt =
        || Apt::configure(&url, &cluster.ca_certificate, cluster.create_directory()?);
    let updated_apt = configure_apt()?;
    updated_apt.create_command(&["update"]).run_checked()?;
    (cluster.create_admin_command("rollback 1 --prefix debian --delete-after 1d")).run_checked()?;
    for (apt, package) in [(&updated_apt, "bad"), (&configure_apt()?, "good")] {
        apt.create_command(&["update", "--error-on=any"])
            .run_checked()?;
        apt.create_command(&["download", package]).run_checked()?;
    }
    let listing = cluster
        .create_admin_command("ls debian/pool")
        .run_checked()?;
    assert_eq!(listing.matches("expires").count(), 1, "{listing}");
    Ok(())
}
