//! The edge's data path on real sockets. The simulation covers its timing.

use std::{
    io::{Read, Write},
    net::TcpStream,
    thread,
    time::{Duration, Instant},
};

use anyhow::Result;
use splitkey_harness::{
    Cluster, ClusterOptions, Mode, Signal, TIMEOUT, identify_version, wait_until,
};

fn wait_for_edge_metric(cluster: &Cluster, selector: &str, expected: f64) -> Result<()> {
    wait_until(&format!("{selector} is {expected}"), || {
        let metrics = cluster.edges[0].read_metrics();
        metrics.is_ok_and(|metrics| metrics.sum(selector) == expected)
    })
}

#[test]
fn no_handshake_fails_while_an_origin_is_paused_or_killed() -> Result<()> {
    let options = ClusterOptions::new(3, 1)
        .with_edge_setting("relay.workers=2")
        .with_edge_setting("relay.link_timeout=1h");
    let cluster = Cluster::start_with(options)?;
    for origin in &cluster.origins {
        wait_for_edge_metric(&cluster, "splitkey_edge_links", 6.0)?;
        origin.pause_and_wait()?;
        let mut durations = Vec::new();
        for mode in Mode::ALL.repeat(4) {
            let start_time = Instant::now();
            cluster.connect(0, mode)?;
            durations.push(start_time.elapsed());
        }
        println!("slowest handshake: {:?}", durations.iter().max());
        origin.kill()?;
        for mode in Mode::ALL.repeat(4) {
            cluster.connect(0, mode)?;
        }
        origin.restart()?;
    }
    Ok(())
}

#[test]
fn excess_and_silent_connections_are_reset() -> Result<()> {
    let options = ClusterOptions::new(1, 1)
        .with_edge_setting("relay.max_connections=6")
        .with_edge_setting("relay.max_connections_per_client=2")
        .with_edge_setting("relay.handshake_timeout=3s");
    let cluster = Cluster::start_with(options)?;
    wait_for_edge_metric(&cluster, "splitkey_edge_connections", 0.0)?;
    let clients = Mode::ALL.map(|mode| cluster.connect(0, mode).unwrap());
    assert!(cluster.connect(0, Mode::Sha1).is_err());
    let selector = r#"splitkey_edge_closed_connections_total{outcome="client_limit"}"#;
    wait_for_edge_metric(&cluster, selector, 1.0)?;
    drop(clients);
    wait_for_edge_metric(&cluster, "splitkey_edge_connections", 0.0)?;

    let mut socket = TcpStream::connect(cluster.addresses[0])?;
    socket.set_read_timeout(Some(TIMEOUT))?;
    socket.write_all(&[22, 3, 1])?;
    assert_eq!(
        socket.read(&mut [0]).unwrap_err().kind(),
        std::io::ErrorKind::ConnectionReset
    );
    wait_for_edge_metric(&cluster, "splitkey_edge_connections", 0.0)
}

#[test]
fn drain_refuses_new_clients_and_finishes_downloads() -> Result<()> {
    const SIZE: u64 = 40 << 20;
    let cluster = Cluster::start(1, 1)?;
    cluster.publish_seeded_file("/image", 1, SIZE)?;
    let mut clients = Vec::new();
    for mode in Mode::ALL {
        let client = clients.push_mut(cluster.connect(0, mode)?);
        client.send_request("GET", "/image", &[])?;
        assert_eq!(client.read_head()?.status, 200);
    }
    let process = cluster.edges[0].get_process();
    process.send_signal(Signal::TERM);
    wait_until("the listener is closed", || {
        TcpStream::connect(cluster.addresses[0]).is_err()
    })?;
    for mut client in clients {
        assert_eq!(identify_version("/image", 0, &client.read_bytes(SIZE)?)?, 1);
    }
    process.wait_for_exit(TIMEOUT)
}

#[test]
fn killed_edge_resets_a_client_that_is_not_reading() -> Result<()> {
    let cluster = Cluster::start(1, 1)?;
    cluster.publish_seeded_file("/image", 1, 32 << 20)?;
    let mut client = cluster.connect(0, Mode::Sha256)?;
    client.send_bytes("GET /image HTTP/1.1\r\nHost: localhost\r\n\r\n")?;
    client.read_head()?;
    cluster.edges[0].kill()?;
    wait_until("the client's socket is reset", || {
        matches!(client.get_socket().take_error(), Ok(Some(_)))
    })
}

#[test]
fn established_download_completes_while_its_origin_is_paused() -> Result<()> {
    const SIZE: u64 = 60 << 20;
    const STEP_LENGTH: u64 = 128 << 10;
    let cluster = Cluster::start(1, 1)?;
    cluster.publish_seeded_file("/image", 1, SIZE)?;
    cluster.get(0, "/image")?;
    let tagged_before =
        (cluster.origins[0].read_metrics()?).sum("splitkey_origin_tagged_bytes_total");
    let mut client = cluster.connect(0, Mode::Sha256)?;
    client.send_request("GET", "/image", &[])?;
    client.read_head()?;
    // Without a reserve, the tags would be at most 2 MiB ahead of the socket buffers at this rate.
    let mut content = Vec::new();
    for _ in 0..80 {
        content.extend(client.read_bytes(STEP_LENGTH)?);
        thread::sleep(Duration::from_millis(100));
    }
    wait_until("the origin has tagged the whole image", || {
        (cluster.origins[0].read_metrics()).is_ok_and(|metrics| {
            metrics.sum("splitkey_origin_tagged_bytes_total") >= tagged_before + SIZE as f64
        })
    })?;
    cluster.origins[0].pause_and_wait()?;
    wait_until("the edge notices the silence", || {
        !cluster.edges[0].is_ready()
    })?;
    content.extend(client.read_bytes(SIZE - content.len() as u64)?);
    assert_eq!(identify_version("/image", 0, &content)?, 1);
    Ok(())
}

#[test]
fn link_that_stays_silent_is_replaced_and_its_idle_connections_are_closed() -> Result<()> {
    let options = ClusterOptions::new(1, 1).with_edge_setting("relay.workers=1");
    let cluster = Cluster::start_with(options)?;
    cluster.publish_files(&[("/file", "content")])?;
    let proxy = cluster
        .delay_paths_to_origins(&cluster.edges, Duration::ZERO)?
        .remove(0);
    // Each connection through the proxy delivers only this much, and then stays open in silence.
    proxy.hold_new_connections_after(Some(50_000));
    cluster.edges[0].restart()?;
    proxy.hold_new_connections_after(None);

    let mut client = cluster.connect(0, Mode::Sha256)?;
    while client.get("/file", &[]).is_ok() {}
    assert!(proxy.is_holding());
    wait_for_edge_metric(&cluster, "splitkey_edge_failover_closes_total", 1.0)?;
    assert_eq!(cluster.get(0, "/file")?.get_text(), "content");
    Ok(())
}
