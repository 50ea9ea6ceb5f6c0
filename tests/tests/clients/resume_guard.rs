//! Clients that resume without a validator cannot be made to join two versions of a file.

use anyhow::Result;
use splitkey_harness::programs::{Download, Downloader};
use splitkey_harness::{Cluster, Direction, Proxy, identify_version, wait_until};

const PATH: &str = "/image.iso";
const REFUSALS: &str = r#"splitkey_origin_responses_total{status="412"}"#;
const SIZE: u64 = 16 << 20;
/// Bytes on the wire: in the first body record, in the second, and in aria2's second piece.
const CUT_OFFSETS: [u64; 3] = [8_000, 24_000, 1_500_000];

#[derive(Clone, Copy)]
struct Scenario {
    downloader: Downloader,
    arguments: &'static [&'static str],
    /// Bytes that other connections receive before the first one is cut.
    other_bytes: u64,
    is_record_aligned: bool,
}

impl Scenario {
    /// Holds the first connection at `cut_offset`, publishes `next_version`, and cuts it.
    fn download_with_cut(self, cut_offset: u64, next_version: u32) -> Result<Download> {
        let cluster = Cluster::start(1, 1)?;
        cluster.publish_seeded_file(PATH, 1, SIZE)?;
        let proxy = Proxy::start(cluster.addresses[0])?;
        proxy.set_record_aligned(self.is_record_aligned);
        proxy.hold_next_connection_after(cut_offset);
        let url = format!(
            "https://{}:{}{PATH}",
            cluster.hostname,
            proxy.address.port()
        );
        let directory = cluster.create_directory()?;
        let download = || {
            self.downloader.download_with_arguments(
                &url,
                &cluster.ca_certificate,
                &directory,
                self.arguments,
            )
        };
        let first_run = std::thread::scope(|scope| {
            let client = scope.spawn(download);
            proxy.wait_until_held()?;
            wait_until("the other segments have arrived or were refused", || {
                proxy.get_forwarded_bytes(Direction::ToClient) >= cut_offset + self.other_bytes
                    || (cluster.read_metrics()).is_ok_and(|metrics| metrics.sum(REFUSALS) > 0.0)
            })?;
            cluster.publish_seeded_file(PATH, next_version, SIZE)?;
            proxy.cut_held_connections();
            client.join().unwrap()
        })?;
        println!(
            "cut at {cut_offset}, version {next_version}: {}",
            first_run.log
        );
        // A user runs a failed command again.
        (0..2).try_fold(
            first_run,
            |run, _| if run.is_success { Ok(run) } else { download() },
        )
    }

    fn check_resumption(self) -> Result<()> {
        for cut_offset in CUT_OFFSETS {
            let download = self.download_with_cut(cut_offset, 2)?;
            if download.is_success {
                assert_single_version(&download);
            } else {
                let is_guard_error = ["412", "Cannot resume", "Checksum error"]
                    .iter()
                    .any(|text| download.log.contains(text));
                assert!(is_guard_error, "{}", download.log);
            }
        }
        let unchanged = self.download_with_cut(CUT_OFFSETS[2], 1)?;
        assert!(
            unchanged.is_success,
            "an unchanged file must resume: {}",
            unchanged.log
        );
        assert_single_version(&unchanged);
        Ok(())
    }
}

fn assert_single_version(download: &Download) {
    let version = identify_version(PATH, 0, &download.content);
    assert!(
        version.is_ok(),
        "exit status 0 with a mixed file: {version:?}\n{}",
        download.log
    );
    assert_eq!(download.content.len() as u64, SIZE, "{}", download.log);
}

#[test]
fn wget_cannot_mix_versions() -> Result<()> {
    Scenario {
        downloader: Downloader::Wget,
        arguments: &["--continue"],
        other_bytes: 0,
        is_record_aligned: false,
    }
    .check_resumption()
}

#[test]
fn curl_cannot_mix_versions() -> Result<()> {
    Scenario {
        downloader: Downloader::Curl,
        arguments: &["-C", "-"],
        other_bytes: 0,
        is_record_aligned: false,
    }
    .check_resumption()
}

#[test]
fn aria2_cannot_mix_versions() -> Result<()> {
    Scenario {
        downloader: Downloader::Aria2,
        arguments: &[],
        other_bytes: 0,
        is_record_aligned: false,
    }
    .check_resumption()
}

#[test]
fn aria2_with_four_segments_cannot_mix_versions() -> Result<()> {
    Scenario {
        downloader: Downloader::Aria2,
        arguments: &["-x4", "--min-split-size=4M", "--log=-", "--log-level=info"],
        other_bytes: SIZE / 2,
        is_record_aligned: false,
    }
    .check_resumption()
}

/// An empty field stands in for `--no-want-digest-header`, which aria2 1.36 lacks.
#[test]
fn aria2_without_want_digest_cannot_mix_versions() -> Result<()> {
    Scenario {
        downloader: Downloader::Aria2,
        arguments: &[
            "-x4",
            "--min-split-size=4M",
            "--header=Want-Digest:",
            "--log=-",
            "--log-level=info",
        ],
        other_bytes: SIZE / 2,
        is_record_aligned: false,
    }
    .check_resumption()
}

/// The first segment's request has no `Range`, and neither has its retry after 0 bytes of the body.
/// After a later cut, a rerun would take a file with a gap for complete.
#[test]
fn lftp_with_four_segments_cannot_mix_versions() -> Result<()> {
    Scenario {
        downloader: Downloader::Lftp,
        arguments: &["pget -c -n 4"],
        other_bytes: SIZE / 4 * 3,
        is_record_aligned: true,
    }
    .check_resumption()
}

#[test]
fn aria2_splits_a_fresh_download_of_a_replaced_file() -> Result<()> {
    let cluster = Cluster::start(1, 1)?;
    cluster.publish_seeded_file(PATH, 1, SIZE)?;
    cluster.publish_seeded_file(PATH, 2, SIZE)?;
    let local_proxy_url = cluster.start_local_proxy(&cluster.addresses)? + PATH;
    for url in [cluster.get_url(0, PATH), local_proxy_url] {
        let download = Downloader::Aria2.download_with_arguments(
            &url,
            &cluster.ca_certificate,
            &cluster.create_directory()?,
            &[
                "-x4",
                "--min-split-size=4M",
                "--max-download-limit=16M",
                "--user-agent=other",
                "--log=-",
                "--log-level=info",
            ],
        )?;
        assert!(download.is_success, "{}", download.log);
        assert_eq!(identify_version(PATH, 0, &download.content)?, 2);
        for text in ["206 Partial Content", "Verification finished successfully"] {
            assert!(download.log.contains(text), "{}", download.log);
        }
        assert!(!download.log.contains("412 Pre"), "{}", download.log);
    }
    Ok(())
}
