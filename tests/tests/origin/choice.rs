//! Which origin an edge opens a connection on.

use std::{net::Ipv4Addr, time::Duration};

use anyhow::Result;
use splitkey_harness::{Client, Cluster, ClusterOptions, Mode, wait_until};

fn create_options() -> ClusterOptions {
    ClusterOptions::new(3, 1)
        .with_origin_setting("concentrate_load=true")
        .with_edge_setting("relay.workers=1")
        .with_edge_setting("control.discover_origins=false")
}

fn sum_by_origin(cluster: &Cluster, selector: &str) -> Vec<f64> {
    let all_metrics = cluster.origins.iter().map(|origin| origin.read_metrics());
    (all_metrics.map(|metrics| metrics.map_or(0.0, |metrics| metrics.sum(selector)))).collect()
}

/// Makes `count` requests in turn, each on a new connection, and returns the number at each origin.
fn count_handshakes(cluster: &Cluster, count: usize) -> Vec<f64> {
    let selector = "splitkey_origin_handshakes_total";
    let counts_before = sum_by_origin(cluster, selector);
    for index in 0..count {
        assert_eq!(
            cluster
                .get(index % cluster.edges.len(), "/")
                .unwrap()
                .status,
            200
        );
    }
    let counts = sum_by_origin(cluster, selector).into_iter();
    (counts.zip(counts_before).map(|(now, before)| now - before)).collect()
}

fn add_client(cluster: &Cluster, clients: &mut Vec<Client>) -> Result<()> {
    let context = Mode::Sha256.create_context_builder(&cluster.ca_certificate)?;
    // One client prefix would reach its own limit first.
    let source = Ipv4Addr::new(127, 0, clients.len() as u8, 1).into();
    let (address, hostname) = (cluster.addresses[0], &cluster.hostname);
    clients.push(Client::connect_from(
        source,
        address,
        hostname,
        &context.build(),
    )?);
    Ok(())
}

#[test]
fn light_load_of_all_edges_goes_to_the_first_origin_that_runs() -> Result<()> {
    let options = ClusterOptions::new(3, 2).with_origin_setting("concentrate_load=true");
    let cluster = Cluster::start_with(options.with_origin_setting("workers=8"))?;
    let wait_for_counts = |expected_counts: [f64; 3]| {
        wait_until(&format!("the handshakes are {expected_counts:?}"), || {
            count_handshakes(&cluster, 24) == expected_counts
        })
    };
    wait_for_counts([24.0, 0.0, 0.0])?;
    cluster.origins[0].kill()?;
    wait_for_counts([0.0, 24.0, 0.0])?;
    cluster.origins[0].restart()?;
    wait_for_counts([24.0, 0.0, 0.0])
}

#[test]
fn growing_load_spreads_before_any_origin_is_nearly_full() -> Result<()> {
    let options = create_options().with_origin_setting("admission.max_connections=100");
    let cluster = Cluster::start_with(options)?;
    let mut clients = Vec::new();
    for _ in 0..150 {
        add_client(&cluster, &mut clients)?;
        // A steady arrival is no surge, so only the origins' reports can spread it.
        std::thread::sleep(Duration::from_millis(50));
    }
    let counts = sum_by_origin(&cluster, "splitkey_origin_open_connections");
    assert!(
        counts.iter().all(|count| (10.0..88.0).contains(count)),
        "connections by origin: {counts:?}"
    );
    Ok(())
}

#[test]
fn light_load_rotates_over_the_origins_without_concentration() -> Result<()> {
    let cluster =
        Cluster::start_with(create_options().with_origin_setting("concentrate_load=false"))?;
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

    let mut clients = Vec::new();
    wait_until("origin-1 is at 88% of its connections", || {
        add_client(&cluster, &mut clients).unwrap();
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
