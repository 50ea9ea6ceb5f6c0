//! Floods of connections that never become requests.

use std::{
    fs,
    io::{Read, Write},
    net::TcpStream,
    time::Instant,
};

use anyhow::Result;
use rustix::process::{Pid, Resource, Rlimit, prlimit};
use splitkey_harness::{Cluster, TIMEOUT};
use splitkey_link::digest::BLOB_ALPN;

use crate::flood::{MIB, run_flood};

/// Returns a TLS 1.3 ClientHello record that offers digest mode, so that the edge reads it itself.
fn create_client_hello(server_name: &[u8]) -> Vec<u8> {
    let add_length = |bytes: &[u8]| [&(bytes.len() as u16).to_be_bytes(), bytes].concat();
    let names = add_length(&[&[0][..], &add_length(server_name)].concat());
    let protocols = add_length(&[&[BLOB_ALPN.len() as u8], BLOB_ALPN.as_bytes()].concat());
    let extensions = [
        (0, &names[..]),
        (13, &[0, 2, 4, 3]),
        (16, &protocols),
        (43, &[2, 3, 4]),
    ]
    .map(|(kind, data): (u8, &[u8])| [&[0, kind][..], &add_length(data)].concat());
    let hello = [
        &[3, 3][..],
        &[0; 33],
        &[0, 2, 0x13, 1, 1, 0],
        &add_length(&extensions.concat()),
    ]
    .concat();
    [
        &[22, 3, 1][..],
        &add_length(&[&[1, 0][..], &add_length(&hello)].concat()),
    ]
    .concat()
}

#[test]
fn invalid_handshakes_cause_a_bounded_log() -> Result<()> {
    let cluster = Cluster::start(1, 1)?;
    let edge = &cluster.edges[0];
    let link_address = edge.read_config()?["link_address"]
        .as_str()
        .unwrap()
        .parse()?;
    let hello = create_client_hello(&[0xff; 16_000]);
    let start = Instant::now();
    run_flood(&cluster, 64 * MIB, || {
        for address in [cluster.addresses[0], link_address].repeat(2000) {
            let mut socket = TcpStream::connect(address)?;
            socket.set_read_timeout(Some(TIMEOUT))?;
            socket.write_all(&hello)?;
            // The alert, or a reset.
            let _ = socket.read(&mut [0; 100]);
        }
        Ok(())
    })?;
    let log = fs::read_to_string(cluster.state_directory.join("edge-0/edge.log"))?;
    let line_count = log.lines().count() as u64;
    println!("the edge logged {} bytes in {line_count} lines", log.len());
    assert!((1..250 + 10 * start.elapsed().as_secs()).contains(&line_count));
    assert!(log.lines().all(|line| line.len() < 1000));
    assert!(
        edge.read_metrics()?
            .sum("splitkey_log_dropped_events_total")
            > 0.0
    );
    Ok(())
}

#[test]
fn idle_connections_to_the_metrics_port_take_few_descriptors() -> Result<()> {
    const DESCRIPTOR_LIMIT: u64 = 512;
    let cluster = Cluster::start(1, 1)?;
    let nodes = [&cluster.origins[0], &cluster.edges[0]];
    let _sockets = run_flood(&cluster, 64 * MIB, || {
        let mut sockets = Vec::new();
        for node in nodes {
            let pid = node.get_process().pid;
            let count_descriptors = || fs::read_dir(format!("/proc/{pid}/fd")).map(Iterator::count);
            let initial_count = count_descriptors()? as u64;
            let limit = Some(initial_count + DESCRIPTOR_LIMIT);
            let limits = Rlimit {
                current: limit,
                maximum: limit,
            };
            prlimit(Pid::from_raw(pid as i32), Resource::Nofile, limits)?;
            for _ in 0..2 * DESCRIPTOR_LIMIT {
                sockets.push(TcpStream::connect(node.metrics_address)?);
            }
            assert!(node.is_ready());
            assert!(count_descriptors()? as u64 <= initial_count + DESCRIPTOR_LIMIT / 2);
        }
        Ok(sockets)
    })?;
    assert_eq!(cluster.read_metrics()?.sum("splitkey_ready"), 2.0);
    Ok(())
}
