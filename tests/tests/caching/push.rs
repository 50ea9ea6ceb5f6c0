//! Small blobs that origins send with their tags.

use anyhow::Result;
use splitkey_harness::{
    Cluster, ClusterOptions, Content, Mode, Node, http::format_request, identify_version,
};

const FILE_COUNT: usize = 40;
const FILE_SIZES: [usize; 4] = [1000, 65_537, 300_000, 1 << 20];
const ORIGIN_FILL: &str = r#"splitkey_origin_sent_bytes_total{kind="fill"}"#;
const PUSHED_BYTES: &str = "splitkey_origin_pushed_bytes_total";
const SAVED_FILE_NAME: &str = "sent-blobs-1";

/// Returns a cluster and the size of its files.
fn start_cluster(options: ClusterOptions) -> Result<(Cluster, f64)> {
    let cluster = Cluster::start_with(options)?;
    let paths = Vec::from_iter((0..FILE_COUNT).map(|index| format!("/{index}")));
    let files = (paths.iter().zip(FILE_SIZES.iter().cycle()))
        .map(|(path, size)| (&**path, Content::new(path, 1).generate_bytes(0, *size)));
    let files = Vec::from_iter(files);
    cluster.publish_files(&files)?;
    Ok((cluster, files.iter().map(|file| file.1.len() as f64).sum()))
}

fn download_files(cluster: &Cluster, edge_index: usize) -> Result<()> {
    for index in 0..FILE_COUNT {
        let path = format!("/{index}");
        let body = cluster.get(edge_index, &path)?.body;
        assert_eq!(body.len(), FILE_SIZES[index % FILE_SIZES.len()]);
        assert_eq!(identify_version(&path, 0, &body)?, 1);
    }
    Ok(())
}

fn wait_until_origins_know_all_blobs(cluster: &Cluster) -> Result<()> {
    splitkey_harness::wait_until("every origin knows which blobs have left", || {
        cluster.origins.iter().all(|origin| {
            (origin.read_metrics())
                .is_ok_and(|metrics| metrics.sum("splitkey_origin_sent_blobs") == FILE_COUNT as f64)
        })
    })
}

#[test]
fn pushed_blobs_leave_three_origins_once_for_all_edges_and_across_restarts() -> Result<()> {
    let (cluster, total_size) = start_cluster(ClusterOptions::new(3, 6).with_regions(2))?;
    download_files(&cluster, 0)?;
    assert_eq!(cluster.read_metrics()?.sum(PUSHED_BYTES), total_size);
    (1..6).try_for_each(|edge_index| download_files(&cluster, edge_index))?;
    let copy_count = cluster.read_metrics()?.sum(ORIGIN_FILL) / total_size;
    assert!(copy_count <= 1.15, "{copy_count} copies");

    for origin in &cluster.origins {
        origin.kill()?;
        std::fs::remove_file(origin.data_directory.join(SAVED_FILE_NAME))?;
        origin.restart()?;
        wait_until_origins_know_all_blobs(&cluster)?;
    }
    cluster.wait_until_serving(0)?;
    download_files(&cluster, 0)?;
    assert_eq!(cluster.read_metrics()?.sum(PUSHED_BYTES), 0.0);
    Ok(())
}

#[test]
fn pushed_blobs_do_not_leave_again_after_all_origins_were_killed_at_once() -> Result<()> {
    let (cluster, total_size) = start_cluster(ClusterOptions::new(3, 4))?;
    download_files(&cluster, 0)?;
    wait_until_origins_know_all_blobs(&cluster)?;
    splitkey_harness::wait_until("no origin has written its file for a second", || {
        cluster.origins.iter().all(|origin| {
            std::fs::metadata(origin.data_directory.join(SAVED_FILE_NAME))
                .and_then(|metadata| metadata.modified())
                .is_ok_and(|time| time.elapsed().is_ok_and(|age| age.as_secs() >= 1))
        })
    })?;
    // The second start reads the file that the first one has rewritten.
    for edge_index in [1, 2] {
        cluster.origins.iter().try_for_each(Node::kill)?;
        cluster.origins.iter().try_for_each(Node::start)?;
        (cluster.origins.iter()).try_for_each(Node::wait_until_ready)?;
        cluster.wait_for_status("every edge has sent a heartbeat", |status| {
            status["edges"]
                .as_array()
                .is_some_and(|edges| edges.len() == 4)
        })?;
        cluster.wait_until_serving(edge_index)?;
        download_files(&cluster, edge_index)?;
        let copy_count = cluster.read_metrics()?.sum(ORIGIN_FILL) / total_size;
        assert!(copy_count <= 0.15, "{copy_count} copies");
    }
    Ok(())
}

#[test]
fn blobs_that_were_pushed_to_a_lost_edge_are_filled_again() -> Result<()> {
    let (cluster, _) = start_cluster(ClusterOptions::new(1, 2))?;
    cluster.edges[1].kill()?;
    download_files(&cluster, 0)?;
    cluster.edges[0].kill()?;
    cluster.edges[1].restart()?;
    download_files(&cluster, 1)
}

#[test]
fn nothing_is_pushed_for_heads_and_ranges_or_beyond_the_uplinks_burst() -> Result<()> {
    let options =
        ClusterOptions::new(1, 1).with_origin_setting("admission.uplink_megabits_per_second=100");
    let (cluster, _) = start_cluster(options)?;
    let mut client = cluster.connect(0, Mode::Sha256)?;
    assert_eq!(client.get("/0", &[])?.status, 200);
    assert_eq!(client.head("/4", &[])?.status, 200);
    assert_eq!(client.get("/8", &[("Range", "bytes=0-9")])?.status, 206);
    assert_eq!(client.get("/3", &[])?.body.len(), 1 << 20);
    assert_eq!(cluster.read_metrics()?.sum(PUSHED_BYTES), 1000.0);
    Ok(())
}

#[test]
fn every_kind_of_request_may_follow_a_pushed_blob_in_a_pipeline() -> Result<()> {
    let (cluster, _) = start_cluster(ClusterOptions::new(1, 1))?;
    let requests = [
        ("GET", "/0", None, 200),
        ("GET", "/", None, 200),
        ("GET", "/absent", None, 404),
        ("GET", "/0", None, 200),
        ("GET", "/1", Some(("Range", "bytes=0-9,60000-")), 206),
        ("GET", "/4", Some(("Range", "bytes=5000-")), 416),
        ("GET", "/8", Some(("If-None-Match", "*")), 304),
        ("GET", "/2", None, 200),
        ("DELETE", "/12", None, 405),
    ];
    let mut client = cluster.connect(0, Mode::Sha256)?;
    client.send_bytes(String::from_iter(requests.map(
        |(method, path, header, _)| {
            format_request(method, path, &cluster.hostname, header.as_slice())
        },
    )))?;
    for (_, path, _, expected_status) in requests {
        assert_eq!(client.read_response()?.status, expected_status, "{path}");
    }
    assert_eq!(cluster.read_metrics()?.sum(PUSHED_BYTES), 301_000.0);
    Ok(())
}
