//! Unmodified clients download through a running cluster.

mod indexes;
mod load_generator;
mod resume_guard;

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::Result;
use splitkey_harness::programs::{
    Apt, Dnf, Downloader, write_apt_repository, write_dnf_repository,
};
use splitkey_harness::{Cluster, Mode, RunCommand, identify_version, wait_until};

const SENT_BYTES: &str = "splitkey_origin_sent_bytes_total";
const PASSTHROUGH_BYTES: &str = r#"splitkey_origin_sent_bytes_total{kind="passthrough"}"#;
const PACKAGES: [(&str, u64); 4] = [
    ("tiny", 10),
    ("median", 59_000),
    ("mean", 1_500_000),
    ("large", 8_000_000),
];

/// Returns the bytes that origins sent during `download`, divided by `expected_bytes`.
fn measure_origin_share(
    cluster: &Cluster,
    selector: &str,
    expected_bytes: u64,
    download: impl FnOnce() -> Result<()>,
) -> Result<f64> {
    const TAGGED_BYTES: &str = "splitkey_origin_tagged_bytes_total";
    let before = cluster.read_metrics()?;
    download()?;
    // Workers publish their counters periodically.
    wait_until("the origins have counted the download", || {
        cluster.read_metrics().is_ok_and(|after| {
            let counted =
                [TAGGED_BYTES, PASSTHROUGH_BYTES].map(|name| after.sum(name) - before.sum(name));
            counted.iter().sum::<f64>() >= expected_bytes as f64
        })
    })?;
    Ok((cluster.read_metrics()?.sum(selector) - before.sum(selector)) / expected_bytes as f64)
}

fn check_downloader(downloader: Downloader) -> Result<()> {
    const SIZE: u64 = 8_000_001;
    let cluster = Cluster::start(3, 2)?;
    cluster.publish_seeded_file("/image.iso", 1, SIZE)?;
    let passthrough_share = measure_origin_share(&cluster, PASSTHROUGH_BYTES, SIZE, || {
        let url = cluster.get_url(1, "/image.iso");
        let download =
            downloader.download(&url, &cluster.ca_certificate, &cluster.create_directory()?)?;
        assert!(download.is_success, "{}", download.log);
        assert_eq!(download.content.len() as u64, SIZE);
        assert_eq!(identify_version("/image.iso", 0, &download.content)?, 1);
        Ok(())
    })?;
    assert_eq!(passthrough_share > 0.0, downloader == Downloader::Rustls);
    Ok(())
}

#[test]
fn curl_downloads_in_split_mode() -> Result<()> {
    check_downloader(Downloader::Curl)
}

#[test]
fn wget_downloads_in_split_mode() -> Result<()> {
    check_downloader(Downloader::Wget)
}

#[test]
fn aria2_downloads_in_split_mode() -> Result<()> {
    check_downloader(Downloader::Aria2)
}

#[test]
fn python_downloads_in_split_mode() -> Result<()> {
    check_downloader(Downloader::Python)
}

#[test]
fn chromium_downloads_in_split_mode() -> Result<()> {
    check_downloader(Downloader::Chromium)
}

#[test]
fn rustls_downloads_in_passthrough_mode() -> Result<()> {
    check_downloader(Downloader::Rustls)
}

fn check_package_download(
    cluster: &Cluster,
    command: &mut Command,
    package_files: &[PathBuf],
    output_directory: &Path,
) -> Result<()> {
    let size = PACKAGES.iter().map(|package| package.1).sum();
    let passthrough_share = measure_origin_share(cluster, PASSTHROUGH_BYTES, size, || {
        command.run_checked().map(drop)
    })?;
    assert_eq!(passthrough_share, 0.0);
    for path in package_files {
        let downloaded = fs::read(output_directory.join(path.file_name().unwrap()))?;
        assert!(downloaded == fs::read(path)?, "{} differs", path.display());
    }
    Ok(())
}

#[test]
fn apt_updates_and_downloads_in_split_mode() -> Result<()> {
    let cluster = Cluster::start(3, 2)?;
    let tree = cluster.create_directory()?;
    let package_files = write_apt_repository(&tree.join("debian"), &PACKAGES, 1)?;
    cluster.publish_directory(&tree)?;
    let apt = Apt::configure(
        &cluster.get_url(0, "/debian"),
        &cluster.ca_certificate,
        cluster.create_directory()?,
    )?;
    apt.create_command(&["update"]).run_checked()?;
    let second_update = apt.create_command(&["update"]).run_checked()?;
    assert!(second_update.contains("Hit:"), "{second_update}");
    let mut command = apt.create_command(&["download"]);
    command.args(PACKAGES.map(|package| package.0));
    check_package_download(&cluster, &mut command, &package_files, &apt.directory)
}

#[test]
fn dnf_downloads_in_split_mode() -> Result<()> {
    let cluster = Cluster::start(3, 2)?;
    let tree = cluster.create_directory()?;
    let package_files = write_dnf_repository(&tree.join("fedora"), &PACKAGES, 1)?;
    cluster.publish_directory(&tree)?;
    let dnf = Dnf::configure(
        &cluster.get_url(0, "/fedora"),
        &cluster.ca_certificate,
        cluster.create_directory()?,
    )?;
    let mut command = dnf.create_download_command(&PACKAGES.map(|package| package.0));
    check_package_download(&cluster, &mut command, &package_files, &dnf.directory)
}

#[test]
fn origin_share_of_a_warm_image_is_under_0_3_percent() -> Result<()> {
    const SIZE: u64 = 128 << 20;
    let cluster = Cluster::start(1, 1)?;
    cluster.publish_seeded_file("/image.iso", 1, SIZE)?;
    let measure_download = |mode| {
        measure_origin_share(&cluster, SENT_BYTES, SIZE, || {
            let response = cluster.connect(0, mode)?.get("/image.iso", &[])?;
            assert_eq!(response.body.len() as u64, SIZE);
            assert_eq!(identify_version("/image.iso", 0, &response.body)?, 1);
            Ok(())
        })
    };
    let cold_share = measure_download(Mode::Sha1)?;
    assert!(cold_share >= 1.0, "fill is not counted: {cold_share}");
    for (mode, tag_size) in [(Mode::Sha1, 20.0), (Mode::Sha256, 32.0)] {
        let share = measure_download(mode)?;
        println!("origin share with {mode:?}: {:.3}%", share * 100.0);
        assert!((tag_size / 16384.0..0.003).contains(&share));
    }
    Ok(())
}
