//! Which responses get a descriptor, and what other origins do with it. No client resumes.

mod real_clients;

use std::{fs, ops::Range, process::Command};

use anyhow::{Context, Result};
use splitkey_harness::{
    Client, Cluster, ClusterOptions, Content, Mode, Node, RunCommand, TIMEOUT, identify_version,
    wait_until,
};
use splitkey_store::BlobRef;

const MIB: u64 = 1 << 20;
/// More than socket buffers and the initial lookahead hold, as is half of it.
const IMAGE_SIZE: u64 = 48 * MIB + 77;

/// No reserve hides a failed takeover.
fn create_options(origin_count: usize) -> ClusterOptions {
    ClusterOptions::new(origin_count, 1)
        .with_origin_setting("tagging.min_takeover_size=\"32 MiB\"")
        .with_origin_setting("tagging.outage_reserve=0s")
}

fn start_cluster(options: ClusterOptions) -> Result<Cluster> {
    let cluster = Cluster::start_with(options)?;
    cluster.publish_seeded_file("/image", 1, IMAGE_SIZE)?;
    Ok(cluster)
}

fn read_metric(node: &Node, selector: &str) -> Option<f64> {
    Some(node.read_metrics().ok()?.sum(selector))
}

fn wait_for_descriptors<'a>(
    origins: impl IntoIterator<Item = &'a Node>,
    count: usize,
) -> Result<()> {
    origins.into_iter().try_for_each(|origin| {
        wait_until(
            &format!("{} holds {count} descriptors", origin.name),
            || read_metric(origin, "splitkey_origin_descriptors") == Some(count as f64),
        )
    })
}

/// Returns a client that has read the head of the image's response, and the origin that sent it.
fn start_download(cluster: &Cluster) -> Result<(Client, &Node)> {
    let mut client = cluster.connect(0, Mode::Sha256)?;
    client.send_request("GET", "/image", &[])?;
    assert_eq!(client.read_head()?.get_header("connection"), Some("close"));
    wait_for_descriptors(&cluster.origins, 1)?;
    let is_home =
        |origin: &&Node| read_metric(origin, "splitkey_origin_tagged_bytes_total") > Some(2e5);
    Ok((
        client,
        cluster
            .origins
            .iter()
            .find(is_home)
            .context("no origin has tagged the image")?,
    ))
}

fn finish_download(mut client: Client) -> Result<()> {
    assert_eq!(
        identify_version("/image", 0, &client.read_bytes(IMAGE_SIZE)?)?,
        1
    );
    Ok(())
}

fn has_blob(origin: &Node, blob: BlobRef) -> bool {
    let hash = hex::encode(blob.hash.0);
    let shards = fs::read_dir(origin.data_directory.join("blobs"))
        .into_iter()
        .flatten()
        .flatten();
    let mut files = shards
        .filter_map(|shard| fs::read_dir(shard.path()).ok())
        .flatten()
        .flatten();
    files.any(|file| file.file_name().to_string_lossy().contains(&hash[8..]))
}

fn generate_image_range(range: Range<u64>) -> Vec<u8> {
    Content::new("/image", 1).generate_bytes(range.start, (range.end - range.start) as usize)
}

fn get_image_blob() -> BlobRef {
    BlobRef::from_content(&generate_image_range(0..IMAGE_SIZE))
}

fn create_multipart_body(ranges: [Range<u64>; 3]) -> Vec<u8> {
    let (boundary, mut body) = (hex::encode(&get_image_blob().hash.0[..16]), Vec::new());
    for range in ranges {
        let head = format!(
            "\r\n--{boundary}\r\nContent-Type: application/octet-stream\r\n\
             Content-Range: bytes {}-{}/{IMAGE_SIZE}\r\n\r\n",
            range.start,
            range.end - 1
        );
        body.extend(head.bytes());
        body.extend(generate_image_range(range));
    }
    body.extend(format!("\r\n--{boundary}--\r\n").bytes());
    body
}

#[test]
fn short_and_multipart_ranges_of_an_image_survive_a_crash_of_each_origin_in_turn() -> Result<()> {
    const OFFSET: u64 = 24 * MIB + 12_345;
    let cluster = start_cluster(create_options(3))?;
    let multipart_range = format!(
        "bytes=5-{OFFSET},{}-{},-70000",
        OFFSET + MIB,
        OFFSET + 5 * MIB
    );
    let multipart_body = create_multipart_body([
        5..OFFSET + 1,
        OFFSET + MIB..OFFSET + 5 * MIB + 1,
        IMAGE_SIZE - 70_000..IMAGE_SIZE,
    ]);
    let cases = [
        (
            Mode::Sha1,
            format!("bytes={OFFSET}-"),
            generate_image_range(OFFSET..IMAGE_SIZE),
        ),
        (Mode::Sha256, multipart_range, multipart_body),
    ];
    let mut downloads = Vec::new();
    for (mode, range, expected_body) in &cases {
        let headers = [("Range", &**range)];
        let mut client = cluster.connect(0, *mode)?;
        client.send_request("GET", "/image", &headers)?;
        let head = client.read_head()?;
        assert_eq!(
            (head.status, head.get_header("connection")),
            (206, Some("close"))
        );
        downloads.push((client, expected_body));
    }
    wait_for_descriptors(&cluster.origins, 2)?;
    for origin in &cluster.origins {
        origin.restart()?;
        wait_for_descriptors([origin], 2)?;
    }
    for (mut client, expected_body) in downloads {
        assert!(client.read_bytes(expected_body.len() as u64)? == *expected_body);
    }
    wait_for_descriptors(&cluster.origins, 0)?;
    for (mode, range, expected_body) in &cases {
        let response = cluster
            .connect(0, *mode)?
            .get("/image", &[("Range", range)])?;
        assert_eq!(response.status, 206);
        assert!(response.body == *expected_body);
    }
    wait_for_descriptors(&cluster.origins, 0)
}

#[test]
fn packages_pipelines_and_apt_keep_their_connection() -> Result<()> {
    let cluster = start_cluster(create_options(1))?;
    cluster.publish_seeded_file("/package", 1, 31 * MIB)?;
    let mut client = cluster.connect(0, Mode::Sha1)?;
    client.get("/package", &[])?;
    client.head("/image", &[])?;
    client.get("/image", &[("Range", "bytes=1000-1000000")])?;
    client.get("/image", &[("User-Agent", "Debian APT-HTTP/1.3 (2.6.1)")])?;
    let requests = ["/image", "/package"]
        .map(|path| format!("GET {path} HTTP/1.1\r\nHost: localhost\r\n\r\n"));
    client.send_bytes(requests.concat())?;
    for expected_length in [IMAGE_SIZE, 31 * MIB] {
        assert_eq!(client.read_response()?.body.len() as u64, expected_length);
    }
    Ok(())
}

#[test]
fn successor_of_the_only_origin_takes_over_and_each_process_logs_its_part() -> Result<()> {
    // A draining origin gives a descriptor to a download of any file.
    let cluster =
        start_cluster(ClusterOptions::new(1, 1).with_origin_setting("tagging.outage_reserve=0s"))?;
    let (origin, log_path) = (
        &cluster.origins[0],
        cluster.create_directory()?.join("outcomes"),
    );
    origin.set_config(
        "access_log.outcome_path",
        log_path.to_str().context("invalid path")?,
    )?;
    origin.restart()?;
    cluster.wait_until_serving(0)?;
    let mut client = cluster.connect(0, Mode::Sha1)?;
    client.send_request("GET", "/image", &[])?;
    assert_eq!(client.read_head()?.get_header("connection"), None);
    Command::new(&cluster.binary)
        .args(["restart", "--config"])
        .arg(&origin.config)
        .run_checked()?;
    origin.get_process().wait_for_exit(TIMEOUT)?;
    finish_download(client)?;

    let mut lines: Vec<serde_json::Value> = Vec::new();
    wait_until("both processes have logged the download", || {
        let log = fs::read_to_string(&log_path).unwrap_or_default();
        lines = log
            .lines()
            .filter_map(|line| serde_json::from_str(line).ok())
            .collect();
        lines.retain(|line| line["target"] == "/image");
        lines.len() == 2
    })?;
    assert_eq!(
        [&lines[0]["outcome"], &lines[1]["outcome"]],
        ["handed_over", "claimed_sent"]
    );
    let released_length: u64 = lines
        .iter()
        .filter_map(|line| line["released_bytes"].as_u64())
        .sum();
    assert!(
        (IMAGE_SIZE..IMAGE_SIZE + 8 * MIB).contains(&released_length),
        "{lines:?}"
    );
    wait_until("the released bytes bound the download", || {
        read_metric(
            origin,
            r#"splitkey_origin_edge_bytes_total{kind="released"}"#,
        ) > Some(IMAGE_SIZE as f64)
    })
}

#[test]
fn no_origin_takes_over_or_keeps_a_taken_down_file() -> Result<()> {
    let cluster =
        start_cluster(create_options(3).with_origin_setting("publishing.audit_interval=100ms"))?;
    let ((mut client, home), blob) = (start_download(&cluster)?, get_image_blob());
    assert!(has_blob(home, blob));
    cluster
        .create_admin_command("takedown")
        .arg("/image")
        .run_checked()?;
    let holders = || (cluster.origins.iter()).filter(|origin| origin.name != home.name);
    wait_until("the holders have deleted the file", || {
        !holders().any(|origin| has_blob(origin, blob))
    })?;
    home.kill()?;
    assert!(client.read_bytes(IMAGE_SIZE).is_err());
    let sum_metric = |selector| {
        holders()
            .filter_map(|origin| read_metric(origin, selector))
            .sum::<f64>()
    };
    assert_eq!(sum_metric("splitkey_origin_takeovers_total"), 0.0);
    assert!(sum_metric(r#"splitkey_origin_connection_errors_total{cause="taken_down"}"#) > 0.0);
    Ok(())
}

#[test]
fn restarted_holders_keep_a_removed_file_for_its_download() -> Result<()> {
    let options = create_options(3)
        .with_origin_setting("publishing.max_generations=1")
        .with_origin_setting("publishing.audit_interval=100ms");
    let cluster = start_cluster(options)?;
    cluster.publish_files(&[("/marker", "first")])?;
    let (client, home) = start_download(&cluster)?;
    cluster
        .create_admin_command("remove")
        .args(["/image", "/marker"])
        .run_checked()?;
    let (blob, marker) = (get_image_blob(), BlobRef::from_content(b"first"));
    for holder in (cluster.origins.iter()).filter(|origin| origin.name != home.name) {
        wait_until("a collection has run", || !has_blob(holder, marker))?;
        wait_until("the holder has saved a lease on the image", || {
            let leases = fs::read(holder.data_directory.join("leases-1")).unwrap_or_default();
            leases.windows(32).any(|bytes| bytes == blob.hash.0)
        })?;
        holder.restart()?;
        wait_for_descriptors([holder], 1)?;
    }
    home.kill()?;
    finish_download(client)
}

#[test]
fn removed_origin_gets_no_descriptor() -> Result<()> {
    let cluster = start_cluster(create_options(4))?;
    let (removed, members) = cluster.origins.split_last().context("no origins")?;
    // Its process keeps running, with a valid certificate.
    (cluster.create_admin_command("origins remove"))
        .arg(&removed.name)
        .run_checked()?;
    let mut clients = Vec::new();
    for count in 1..=3 {
        wait_until("a member starts a download", || {
            cluster.connect(0, Mode::Sha1).is_ok_and(|client| {
                let client = clients.push_mut(client);
                client.send_request("GET", "/image", &[]).is_ok()
                    && client.read_head().is_ok_and(|head| head.status == 200)
            })
        })?;
        wait_for_descriptors(members, count)?;
    }
    assert_eq!(
        read_metric(removed, "splitkey_origin_descriptors"),
        Some(0.0)
    );
    Ok(())
}
