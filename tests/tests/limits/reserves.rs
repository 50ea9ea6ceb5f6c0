//! Downloads that stall or abort after their origin has tagged far ahead.

use std::{thread::sleep, time::Duration};

use anyhow::Result;
use splitkey_harness::{Client, Cluster, ClusterOptions, Mode, wait_until};

use crate::flood::{MIB, connect_flood_clients, run_flood};

const IMAGE_SIZE: u64 = 256 * MIB;
const CLIENT_COUNT: usize = 12;
/// The content whose tags fill `admission.outage_reserve_memory`.
const BUDGET_LENGTH: u64 = 1024 * MIB;
/// What a client below has been sent or has had tagged without a reserve, with its socket buffers.
const UNRESERVED_LENGTH: u64 = 48 * MIB;

/// Reads 6 MiB of the image in at least 4 s, which earns each client a reserve of 192 MiB or more.
/// Any longer time gives the same result.
fn start_downloads(clients: &mut [Client]) -> Result<()> {
    for client in &mut *clients {
        client.send_request("GET", "/image", &[])?;
        assert_eq!(client.read_head()?.status, 200);
    }
    for _ in 0..48 {
        for client in &mut *clients {
            client.read_bytes(MIB / 8)?;
        }
        sleep(Duration::from_millis(85));
    }
    Ok(())
}

#[test]
fn stalled_and_aborted_downloads_get_only_their_share_of_outage_reserves() -> Result<()> {
    // Only the bytes that a client has read limit its reserve, not its rate.
    let options = ClusterOptions::new(1, 1)
        .with_origin_setting("tagging.outage_reserve=1000h")
        .with_origin_setting("admission.outage_reserve_memory=\"2 MiB\"");
    let cluster = Cluster::start_with(options)?;
    cluster.publish_seeded_file("/image", 1, IMAGE_SIZE)?;
    let read_tagged_length = || -> Result<u64> {
        let metrics = cluster.origins[0].read_metrics()?;
        Ok(metrics.sum("splitkey_origin_tagged_bytes_total") as u64)
    };
    let _stalled_clients = run_flood(&cluster, 768 * MIB, || {
        let mut clients = Vec::new();
        // Each round but the last aborts. Without a budget, each has over 2 GiB tagged.
        for _ in 0..3 {
            clients = connect_flood_clients(&cluster, Mode::Sha256, CLIENT_COUNT)?;
            start_downloads(&mut clients)?;
        }
        Ok(clients)
    })?;
    wait_until("the flood has reserves", || {
        read_tagged_length().is_ok_and(|length| length >= BUDGET_LENGTH / 2)
    })?;
    let flood_length = read_tagged_length()?;
    println!("the origin tagged {} MiB", flood_length / MIB);
    let max_length = BUDGET_LENGTH + 3 * CLIENT_COUNT as u64 * UNRESERVED_LENGTH;
    assert!(flood_length < max_length, "{flood_length}");

    // A client of another prefix gets a reserve from what the flood must leave.
    let mut other_client = [cluster.connect(0, Mode::Sha256)?];
    start_downloads(&mut other_client)?;
    wait_until("the other client has a reserve", || {
        read_tagged_length().is_ok_and(|length| length > flood_length + UNRESERVED_LENGTH)
    })
}
