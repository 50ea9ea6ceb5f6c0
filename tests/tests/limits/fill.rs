//! Fill stays bounded under requests that are made to amplify it, and other clients keep their
//! service meanwhile.

use std::time::Duration;

use anyhow::Result;
use splitkey::config::load_config;
use splitkey_edge::config::EdgeConfig;
use splitkey_harness::{Cluster, ClusterOptions, Content, identify_version, wait_until};
use splitkey_link::{
    Credentials, Endpoint, Role,
    fill::{Client, Purpose, SegmentRequest},
};
use splitkey_store::{BlobRef, GROUP_SIZE, Segment};

use crate::flood::run_flood;

const IMAGE_SIZE: u64 = 512 << 20;
const PACKAGE_SIZE: u64 = 600_000;
/// Growth of anonymous memory, with a memory tier of 16 MiB.
const MAX_MEMORY_GROWTH: u64 = 200 << 20;

fn start_cluster(edge_count: usize) -> Result<Cluster> {
    let options = ClusterOptions::new(1, edge_count).with_edge_setting("cache.memory_size=16MiB");
    let cluster = Cluster::start_with(options)?;
    cluster.publish_seeded_file("/image", 1, IMAGE_SIZE)?;
    Ok(cluster)
}

/// Downloads new packages, some of which each edge owns.
fn check_cold_downloads(cluster: &Cluster, edge_index: usize) -> Result<()> {
    for path in (0..8).map(|index| format!("/package-{index}")) {
        cluster.publish_seeded_file(&path, 1, PACKAGE_SIZE)?;
        let body = cluster.get(edge_index, &path)?.body;
        assert_eq!(
            (body.len() as u64, identify_version(&path, 0, &body)?),
            (PACKAGE_SIZE, 1)
        );
    }
    Ok(())
}

#[test]
fn one_byte_ranges_of_a_cold_file_fill_one_group_each() -> Result<()> {
    let cluster = start_cluster(3)?;
    let offsets = || (0..IMAGE_SIZE).step_by(1 << 20);
    let ranges: Vec<_> = offsets()
        .map(|offset| format!("{offset}-{offset}"))
        .collect();
    let response = run_flood(&cluster, MAX_MEMORY_GROWTH, || {
        let mut client = cluster.connect(0, splitkey_harness::Mode::Sha256)?;
        client.send_request(
            "GET",
            "/image",
            &[("Range", &format!("bytes={}", ranges.join(",")))],
        )?;
        check_cold_downloads(&cluster, 0)?;
        client.read_response()
    })?;
    assert_eq!(response.status, 206);
    let (content, mut body) = (Content::new("/image", 1), &response.body[..]);
    for offset in offsets() {
        let head = format!("bytes {offset}-{offset}/{IMAGE_SIZE}");
        let find = |body: &[u8], text: &[u8]| {
            body.windows(text.len())
                .position(|window| window == text)
                .expect("the part is present")
                + text.len()
        };
        body = &body[find(body, head.as_bytes())..];
        body = &body[find(body, b"\r\n\r\n")..];
        assert_eq!(body[..1], content.generate_bytes(offset, 1));
    }
    let metrics = cluster.origins[0].read_metrics()?;
    let fill_bytes = metrics.sum(r#"splitkey_origin_sent_bytes_total{kind="fill"}"#);
    let expected_bytes = (512 * GROUP_SIZE + 8 * PACKAGE_SIZE) as f64;
    assert!(fill_bytes < 1.1 * expected_bytes, "{fill_bytes}");
    Ok(())
}

#[test]
fn unread_segment_responses_hold_bounded_memory_at_a_peer_and_an_origin() -> Result<()> {
    let cluster = start_cluster(3)?;
    let load_edge_config = |index: usize| load_config::<EdgeConfig>(&cluster.edges[index].config);
    let (misused_config, peer_config) = (load_edge_config(0)?, load_edge_config(1)?);
    cluster.edges[0].kill()?;
    let credentials = Credentials::load(&misused_config.credentials)?;
    let peer = Endpoint {
        name: "edge-1".into(),
        address: peer_config.advertised_link_address,
    };
    let content = Content::new("/image", 1).generate_bytes(0, IMAGE_SIZE as usize);
    let segments = Segment::list(BlobRef::from_content(&content)).collect::<Vec<_>>();

    // An unread response stalls its connection, so each connection yields at least one head.
    let runtime = tokio::runtime::Runtime::new()?;
    let (head_sender, head_receiver) = std::sync::mpsc::channel();
    run_flood(&cluster, MAX_MEMORY_GROWTH, || {
        for (endpoint, role) in [
            (peer, Role::Edge),
            (misused_config.origins[0].clone(), Role::Origin),
        ] {
            let clients = [(); 48].map(|()| Client::new(credentials.clone()));
            for (segment, client) in segments
                .iter()
                .cycle()
                .zip(clients.iter().cycle())
                .take(3200)
            {
                let request = SegmentRequest::new(*segment, Purpose::Fill);
                let (client, endpoint, head_sender) =
                    (client.clone(), endpoint.clone(), head_sender.clone());
                runtime.spawn(async move {
                    let response = client.request_segment(&endpoint, role, request).await;
                    let _ = head_sender.send(response.is_ok());
                    std::future::pending::<()>().await;
                });
            }
        }
        let mut head_count = 0;
        wait_until("the nodes stop answering", || {
            let earlier_count = head_count;
            while let Ok(is_success) = head_receiver.recv_timeout(Duration::from_secs(1)) {
                head_count += usize::from(is_success);
            }
            head_count >= 64 && head_count == earlier_count
        })?;
        check_cold_downloads(&cluster, 2)
    })
}
