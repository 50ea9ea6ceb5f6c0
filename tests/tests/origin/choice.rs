//! Which origin an edge opens a connection on.

use std::{net::Ipv4Addr, time::Duration};

use anyhow::Result;
use splitkey_harness::{Client, Cluster, ClusterOptions, Mode, wait_until};

fn create_options() -> ClusterOptions {
    ClusterOptions::new(3, 1)
        .with_edge_setting("relay.workers=1")
        .with_edge_setting("control.discover_origins=false")
}

fn sum_by_origin(cluster: &Cluster, selector: &str) -> Vec<f64> {
    let all_metrics = cluster.origins.iter().map(|origin| origin.read_metrics());
    (all_metrics.map(|metrics| metrics.unwrap().sum(selector))).collect()
}

/// Makes `count` requests in turn, each on a new connection, and returns the number at each origin.
fn count_handshakes(cluster: &Cluster, count: usize) -> Vec<f64> {
    let selector = "splitkey_origin_handshakes_total";
    let counts_before = sum_by_origin(cluster, selector);
    for _ in 0..count {
        assert_eq!(cluster.get(0, "/").unwrap().status, 200);
    }
    let counts = sum_by_origin(cluster, selector).into_iter();
    (counts.zip(counts_before).map(|(now, before)| now - before)).collect()
}

#[test]
fn light_load_rotates_over_the_origins_despite_the_obsolete_key() -> Result<()> {
    let cluster =
        Cluster::start_with(create_options().with_origin_setting("concentrate_load=true"))?;
    wait_until("the origins take equal shares", || {
        count_handshakes(&cluster, 12) == [4.0; 3]
    })
}

#[test]
fn nearest_origin_takes_connections_until_it_is_nearly_full() -> Result<()> {
    let options = create_options().with_origin_setting("admission.max_connections=100");
    let cluster = Cluster::start_with(options)?;
    let paths = cluster.delay_paths_to_origins(&cluster.edges, Duration::from_millis(400))?;
    paths[1].set_delay(Duration::ZERO);
    let wait_for_nearest = || {
        wait_until("origin-1 takes every connection", || {
            count_handshakes(&cluster, 4) == [0.0, 4.0, 0.0]
        })
    };
    wait_for_nearest()?;

    let context = Mode::Sha256
        .create_context_builder(&cluster.ca_certificate)?
        .build();
    let mut clients = Vec::new();
    wait_until("origin-1 is at 88% of its connections", || {
        // One client prefix would reach its own limit first.
        let source = Ipv4Addr::new(127, 0, clients.len() as u8, 1).into();
        let client =
            Client::connect_from(source, cluster.addresses[0], &cluster.hostname, &context);
        clients.push(client.unwrap());
        sum_by_origin(&cluster, "splitkey_origin_open_connections")[1] >= 88.0
    })?;
    wait_until("further origins take the connections", || {
        count_handshakes(&cluster, 2)[1] == 0.0
    })?;
    let refusal_counts = sum_by_origin(&cluster, "splitkey_origin_refusals_total");
    assert_eq!(refusal_counts, [0.0; 3]);

    drop(clients);
    wait_for_nearest()
}
