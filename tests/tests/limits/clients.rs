//! Floods of requests from one client prefix.

use std::time::{Duration, Instant};

use anyhow::Result;
use splitkey_harness::{
    Client, Cluster, ClusterOptions, Direction, Mode, Node, TIMEOUT, http::format_request,
};

use crate::flood::{MIB, connect_flood_clients, run_flood};

fn publish_directory(cluster: &Cluster, entry_count: usize) -> Result<()> {
    let paths = Vec::from_iter(
        (0..entry_count).map(|index| format!("/pool/package-{index}_1.0_amd64.deb")),
    );
    cluster.publish_files(&Vec::from_iter(paths.iter().map(|path| (&**path, ""))))
}

/// Sends `request` up to `depth` times on each of `count` connections, and reads nothing.
fn send_unread_requests(
    cluster: &Cluster,
    count: usize,
    request: &str,
    depth: usize,
) -> Result<Vec<Client>> {
    let mut clients = connect_flood_clients(cluster, Mode::Sha256, count)?;
    for client in &mut clients {
        client.get_socket().set_nonblocking(true)?;
        // A connection that has been refused or is not read any more takes fewer.
        let _ = (0..depth).try_for_each(|_| client.send_bytes(request));
    }
    Ok(clients)
}

#[test]
fn idle_nodes_serve_2000_clients_of_one_address_with_256_ranges_each() -> Result<()> {
    // `splitkey dev` disables the limit. This is its default.
    let options =
        ClusterOptions::new(1, 1).with_edge_setting("relay.max_connections_per_client=1024");
    let cluster = Cluster::start_with(options)?;
    cluster.publish_seeded_file("/file", 1, 2 * MIB)?;
    let ranges = (0..256).map(|index| format!("{}-{}", index << 13, (index << 13) + 1999));
    let range = format!("bytes={}", Vec::from_iter(ranges).join(","));
    let mut clients = Vec::new();
    for _ in 0..40 {
        // The bodies exceed the socket buffers, so all of them stay unread.
        for mut client in connect_flood_clients(&cluster, Mode::Sha256, 50)? {
            client.send_request("GET", "/file", &[("Range", &range)])?;
            assert_eq!(client.read_head()?.status, 206, "client {}", clients.len());
            clients.push(client);
        }
    }
    Ok(())
}

#[test]
fn unread_pipelines_of_many_ranges_stay_within_the_memory_budget() -> Result<()> {
    let options =
        ClusterOptions::new(1, 1).with_origin_setting("admission.connection_memory=\"128 MiB\"");
    let cluster = Cluster::start_with(options)?;
    cluster.publish_seeded_file("/file", 1, MIB)?;
    let ranges = Vec::from_iter((0..512).map(|index| format!("{0}-{0}", 2 * index)));
    let range = format!("bytes={}", ranges.join(","));
    assert_eq!(
        cluster
            .connect(0, Mode::Sha256)?
            .get("/file", &[("Range", &range)])?
            .status,
        206
    );
    let request = format_request("GET", "/file", "localhost", &[("Range", &range)]);
    run_flood(&cluster, 128 * MIB, || {
        send_unread_requests(&cluster, 300, &request, 32)
    })
    .map(drop)
}

#[test]
fn connections_release_the_memory_of_a_drained_response_of_many_ranges() -> Result<()> {
    const CLIENT_COUNT: u64 = 1000;
    let cluster = Cluster::start(1, 1)?;
    cluster.publish_seeded_file("/file", 1, MIB)?;
    let range = format!("bytes=0-0{}", ",0-0".repeat(511));
    let create_idle_clients = |count| -> Result<Vec<Client>> {
        let mut clients = connect_flood_clients(&cluster, Mode::Sha256, count as usize)?;
        for client in &mut clients {
            assert_eq!(client.get("/file", &[("Range", &range)])?.status, 206);
            // A request carries the credit for the previous response.
            client.head("/file", &[])?;
        }
        Ok(clients)
    };
    let nodes = [&cluster.origins[0], &cluster.edges[0]];
    let read_memory = |node: &Node| node.get_process().read_anonymous_memory();
    create_idle_clients(50)?;
    let initial_sizes = nodes.map(read_memory);
    let _clients = create_idle_clients(CLIENT_COUNT)?;
    for (node, initial_size) in nodes.into_iter().zip(initial_sizes) {
        let size = read_memory(node)?.saturating_sub(initial_size?) / CLIENT_COUNT;
        println!("{} has {size} bytes for each connection", node.name);
        // This is the charge for an idle connection.
        assert!(size < 32 << 10);
    }
    Ok(())
}

#[test]
fn unread_pipelines_of_listings_cost_bounded_memory_and_uplink() -> Result<()> {
    let cluster = Cluster::start(1, 1)?;
    let proxies = cluster.delay_paths_to_origins(&cluster.edges, Duration::ZERO)?;
    publish_directory(&cluster, 100)?;
    assert!((13_000..16_000).contains(&cluster.get(0, "/pool/")?.body.len()));
    let request = format_request("GET", "/pool/", "localhost", &[]);
    let _clients = run_flood(&cluster, 384 * MIB, || {
        send_unread_requests(&cluster, 1000, &request, 160)
    })?;
    // The requests ask for 2.3 GB. The budget allows 120 MB, beside the clients' socket buffers.
    let sent_length = proxies[0].get_forwarded_bytes(Direction::ToClient);
    // The link carries a repeated listing only once.
    let metrics = cluster.origins[0].read_metrics()?;
    let tagged_length = metrics.sum("splitkey_origin_tagged_bytes_total") as u64;
    println!("the origin tagged {} MiB", tagged_length / MIB);
    assert!(
        (10 * MIB..400 * MIB).contains(&tagged_length) && sent_length < tagged_length,
        "{tagged_length} tagged, {sent_length} sent"
    );
    Ok(())
}

#[test]
fn head_of_a_large_directory_is_measured_once_and_measuring_is_charged() -> Result<()> {
    let options = ClusterOptions::new(1, 1)
        .with_origin_setting("workers=1")
        .with_origin_setting("admission.passthrough_burst=\"128 MiB\"");
    let cluster = Cluster::start_with(options)?;
    publish_directory(&cluster, 40_000)?;
    // Each alias is a listing with a length of its own.
    let aliases = cluster.create_directory()?;
    for index in 0..100 {
        std::os::unix::fs::symlink("pool", aliases.join(format!("alias-{index}")))?;
    }
    cluster.publish_directory(&aliases)?;
    let origin = cluster.origins[0].get_process();
    let (first_time, repeat_time, statuses) = run_flood(&cluster, 64 * MIB, || {
        let client = &mut connect_flood_clients(&cluster, Mode::Sha256, 1)?[0];
        let mut measure_cpu_time = |request_count| -> Result<Duration> {
            let start = origin.read_cpu_time()?;
            for _ in 0..request_count {
                assert_eq!(client.head("/pool/", &[])?.status, 200);
            }
            Ok((origin.read_cpu_time()? - start) / request_count)
        };
        let (first_time, repeat_time) = (measure_cpu_time(1)?, measure_cpu_time(500)?);
        let statuses =
            (0..100).map(|index| Ok(client.head(&format!("/alias-{index}/"), &[])?.status));
        Ok((
            first_time,
            repeat_time,
            statuses.collect::<Result<Vec<_>>>()?,
        ))
    })?;
    println!("CPU time of the first HEAD: {first_time:?}; of a later one: {repeat_time:?}");
    assert!(repeat_time < first_time / 5);
    // A prefix's share covers ten listings of 5.6 MB.
    assert_eq!(statuses[..5], [200; 5]);
    assert!(
        statuses.iter().filter(|status| **status == 503).count() > 50,
        "{statuses:?}"
    );
    Ok(())
}

#[test]
fn flood_of_heads_that_saturates_the_uplink_loses_its_connection() -> Result<()> {
    let options =
        ClusterOptions::new(1, 1).with_origin_setting("admission.uplink_megabits_per_second=10");
    let cluster = Cluster::start_with(options)?;
    cluster.publish_files(&[("/file", "content")])?;
    let request = format_request("HEAD", "/file", "localhost", &[]);
    let client = &mut connect_flood_clients(&cluster, Mode::Sha256, 1)?[0];
    // The responses in flight take half a second of the uplink.
    client.send_bytes(request.repeat(2000))?;
    let start = Instant::now();
    while client.read_head()?.get_header("connection") != Some("close") {
        assert!(start.elapsed() < TIMEOUT, "the connection stayed open");
        client.send_bytes(&request)?;
    }
    cluster.wait_until_serving(0)
}

/// The budget is an eighth of its default, so the image stands for one of 1 GiB.
#[test]
fn slow_and_unread_passthrough_downloads_leave_the_budget_to_others() -> Result<()> {
    let options =
        ClusterOptions::new(1, 1).with_origin_setting("admission.passthrough_burst=\"768 MiB\"");
    let cluster = Cluster::start_with(options)?;
    cluster.publish_seeded_file("/image", 1, 128 * MIB)?;
    let start_download = |client: &mut Client| {
        client.send_request("GET", "/image", &[])?;
        anyhow::Ok(client.read_head()?.status)
    };
    let mut clients = run_flood(&cluster, 128 * MIB, || {
        let mut clients = connect_flood_clients(&cluster, Mode::Tls13, 24)?;
        for client in &mut clients[..2] {
            assert_eq!(start_download(client)?, 200);
            client.read_bytes(MIB / 2)?;
        }
        assert_eq!(start_download(&mut cluster.connect(0, Mode::Tls13)?)?, 200);
        // Another prefix has a share of its own. This one fits only if the slow bodies hold little.
        assert_eq!(start_download(&mut clients[2])?, 200);
        for client in &mut clients[3..] {
            assert!(matches!(start_download(client)?, 200 | 503));
        }
        Ok(clients)
    })?;
    // The downloads that were admitted still progress.
    clients[0].read_bytes(8 * MIB).map(drop)
}
