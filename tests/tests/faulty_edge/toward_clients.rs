//! Real clients fail, and output no wrong byte, under every fault.

use std::{
    fs,
    net::{Ipv4Addr, SocketAddr, TcpStream},
    path::{Path, PathBuf},
    process::Command,
};

use anyhow::Result;
use splitkey_faulty_edge::Fault;
use splitkey_harness::{
    Cluster, RunCommand,
    programs::{
        Apt, Dnf, Download, Downloader, create_isolated_command, write_apt_repository,
        write_dnf_repository,
    },
    wait_until, write_file,
};
use splitkey_store::BlobRef;

use crate::start_faulty_edge;

const SIZE: u64 = 4 << 20;
const INTACT_LENGTH: u64 = 512 << 10;

/// Publishes two versions of the file that `write_version` writes. `download` must fail under each
/// fault, and succeed without one.
fn check_faults(
    is_passthrough: bool,
    write_version: impl Fn(&Path, u32) -> Result<PathBuf>,
    download: impl Fn(&Cluster, PathBuf, Option<Fault>) -> Result<Download>,
) -> Result<()> {
    let cluster = Cluster::start(1, 1)?;
    let edge = start_faulty_edge(&cluster)?;
    let publish_version = |version| -> Result<Vec<u8>> {
        let tree = cluster.create_directory()?;
        let content = fs::read(write_version(&tree, version)?)?;
        cluster.publish_directory(&tree)?;
        Ok(content)
    };
    let old_blob = BlobRef::from_content(&publish_version(1)?);
    let expected = publish_version(2)?;
    for fault in Fault::list_all(old_blob) {
        // In passthrough mode the edge has no key and supplies no content.
        if is_passthrough && matches!(fault, Fault::AlterContent | Fault::SubstituteBlob(_)) {
            continue;
        }
        let injection = edge.inject_fault(fault, INTACT_LENGTH);
        let Download {
            is_success,
            content,
            log,
        } = download(&cluster, cluster.create_directory()?, Some(fault))?;
        assert!(
            injection.get_count() > 0,
            "{fault:?} was not applied: {log}"
        );
        assert!(!is_success, "{fault:?} was accepted: {log}");
        assert!(
            expected.starts_with(&content),
            "{fault:?} gave a wrong byte: {log}"
        );
        assert!(
            content.len() < expected.len(),
            "{fault:?} gave the whole file: {log}"
        );
        println!("{fault:?}: failed after {} correct bytes", content.len());
    }
    edge.clear_fault();
    let result = download(&cluster, cluster.create_directory()?, None)?;
    assert!(
        result.is_success && result.content == expected,
        "{}",
        result.log
    );
    Ok(())
}

fn write_image(tree: &Path, version: u32) -> Result<PathBuf> {
    write_file(tree, "image.iso", version, SIZE)?;
    Ok(tree.join("image.iso"))
}

/// `arguments` only shorten retries and keep a failed download from being padded with zeros.
fn check_downloader(downloader: Downloader, arguments: &[&str]) -> Result<()> {
    check_faults(
        downloader == Downloader::Rustls,
        write_image,
        |cluster, directory, _| {
            let url = cluster.get_url(0, "/image.iso");
            downloader.download_with_arguments(&url, &cluster.ca_certificate, &directory, arguments)
        },
    )
}

/// Runs `command` and reads the complete or partial file in `directory` whose name has `extension`.
fn run_download(command: &mut Command, directory: &Path, extension: &str) -> Result<Download> {
    let output = command.run_unchecked()?;
    assert!(matches!(output.status.code(), Some(0..124)), "{output:?}");
    let mut entries = fs::read_dir(directory)?.flatten();
    let file = entries.find(|entry| entry.file_name().to_string_lossy().contains(extension));
    Ok(Download {
        is_success: output.status.success(),
        content: file.map_or(Ok(Vec::new()), |file| fs::read(file.path()))?,
        log: format!("{}{}", output.stdout, output.stderr),
    })
}

#[test]
fn curl_rejects_every_fault() -> Result<()> {
    check_downloader(Downloader::Curl, &[])
}

#[test]
fn wget_rejects_every_fault() -> Result<()> {
    check_downloader(Downloader::Wget, &["--waitretry=0"])
}

#[test]
fn aria2_rejects_every_fault() -> Result<()> {
    check_downloader(Downloader::Aria2, &["--file-allocation=none"])
}

#[test]
fn python_rejects_every_fault() -> Result<()> {
    check_downloader(Downloader::Python, &[])
}

#[test]
fn chromium_rejects_every_fault() -> Result<()> {
    check_downloader(Downloader::Chromium, &[])
}

#[test]
fn rustls_rejects_every_fault() -> Result<()> {
    check_downloader(Downloader::Rustls, &[])
}

#[test]
fn apt_rejects_every_fault_before_its_own_hash_check() -> Result<()> {
    check_faults(
        false,
        |tree, version| Ok(write_apt_repository(tree, &[("large", SIZE)], version)?.remove(0)),
        |cluster, directory, _| {
            let apt = Apt::configure(&cluster.get_url(0, "/"), &cluster.ca_certificate, directory)?;
            apt.create_command(&["update", "--error-on=any"])
                .run_checked()?;
            let mut command =
                apt.create_command(&["-oAcquire::Retries::Delay=false", "download", "large"]);
            let download = run_download(&mut command, &apt.directory, ".deb")?;
            assert!(!download.log.contains("Hash Sum"), "{}", download.log);
            Ok(download)
        },
    )
}

#[test]
fn dnf_rejects_every_fault_before_its_own_hash_check() -> Result<()> {
    check_faults(
        false,
        |tree, version| Ok(write_dnf_repository(tree, &[("large", SIZE)], version)?.remove(0)),
        |cluster, directory, _| {
            let dnf = Dnf::configure(&cluster.get_url(0, "/"), &cluster.ca_certificate, directory)?;
            let download = run_download(
                &mut dnf.create_download_command(&["large"]),
                &dnf.directory,
                ".rpm",
            )?;
            assert!(!download.log.contains("checksum"), "{}", download.log);
            Ok(download)
        },
    )
}

fn create_digest_command(cluster: &Cluster, subcommand: &str, path: &str) -> Command {
    let mut command = Command::new(&cluster.binary);
    command
        .args([
            subcommand,
            &cluster.get_url(0, path),
            "--retries=1",
            "--cacert",
        ])
        .arg(&cluster.ca_certificate);
    command
}

#[test]
fn splitkey_get_rejects_every_fault() -> Result<()> {
    check_faults(false, write_image, |cluster, _, fault| {
        let output = create_digest_command(cluster, "get", "/image.iso")
            .arg("--output=-")
            .output()?;
        let log = String::from_utf8(output.stderr)?;
        let expected_code = match fault {
            None => 0,
            Some(Fault::TruncateBetweenRecords | Fault::TruncateInsideRecord) => 5,
            Some(_) => 3,
        };
        assert_eq!(
            output.status.code(),
            Some(expected_code),
            "{fault:?}: {log}"
        );
        Ok(Download {
            is_success: output.status.success(),
            content: output.stdout,
            log,
        })
    })
}

#[test]
fn splitkey_proxy_rejects_every_fault() -> Result<()> {
    check_faults(false, write_image, |cluster, directory, _| {
        let address = SocketAddr::from((Ipv4Addr::LOCALHOST, cluster.group.reserve_ports(1)?));
        let mut proxy = create_digest_command(cluster, "proxy", "");
        cluster
            .group
            .spawn(proxy.arg(format!("--listen={address}")), "proxy")?;
        wait_until("the proxy listens", || TcpStream::connect(address).is_ok())?;
        // This client takes an orderly close for the end of the body.
        let script = "import shutil, sys, urllib.request\n\
            shutil.copyfileobj(urllib.request.urlopen(sys.argv[1]), open('image.iso', 'wb'))";
        let mut python = create_isolated_command("python3", &directory);
        python.args(["-c", script, &format!("http://{address}/image.iso")]);
        run_download(&mut python, &directory, ".iso")
    })
}
