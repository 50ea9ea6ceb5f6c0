//! `splitkey block`, `splitkey unblock` and `splitkey blocks`.

use std::{
    fs,
    io::Read,
    net::Ipv4Addr,
    process::Command,
    thread,
    time::{Duration, Instant},
};

use anyhow::Result;
use serde_json::{Value, json};
use splitkey_harness::{Cluster, Mode, RunCommand, wait_until};

use crate::{connect_from, create_get_command, wait_for_json};

const IMAGE_SIZE: u64 = 100 << 20;

fn run_command(cluster: &Cluster, arguments: &str) -> Result<String> {
    cluster.create_admin_command(arguments).run_checked()
}

fn wait_for_edges(cluster: &Cluster, network_count: u32) -> Result<()> {
    wait_until(&format!("every edge has {network_count} networks"), || {
        cluster.edges.iter().all(|edge| {
            (edge.read_metrics()).is_ok_and(|metrics| {
                metrics.sum("splitkey_edge_blocked_networks") == f64::from(network_count)
            })
        })
    })
}

#[test]
fn block_closes_and_refuses_every_mode_at_every_edge_until_it_is_removed() -> Result<()> {
    let cluster = Cluster::start(3, 2)?;
    cluster.publish_seeded_file("/image", 1, IMAGE_SIZE)?;
    cluster.publish_files(&[("/file", "content")])?;
    let mut downloads = Vec::new();
    for mode in [Mode::Sha1, Mode::Tls13] {
        let mut client = cluster.connect(1, mode)?;
        client.send_request("GET", "/image", &[])?;
        client.read_head()?;
        downloads.push(client);
    }
    // An origin that is paused withholds no block.
    cluster.origins[2].pause_and_wait()?;
    run_command(&cluster, "block 127.0.0.0/24")?;
    wait_for_edges(&cluster, 1)?;
    cluster.origins[2].resume();
    for mut client in downloads {
        let mut body = Vec::new();
        assert!(
            client.stream.read_to_end(&mut body).is_err() || (body.len() as u64) < IMAGE_SIZE / 2
        );
    }
    let count_handshakes = || {
        let metrics = cluster.origins.iter().map(|origin| origin.read_metrics());
        metrics
            .map(|metrics| Ok(metrics?.sum("splitkey_origin_handshakes_total")))
            .sum::<Result<f64>>()
    };
    let handshake_count = count_handshakes()?;
    let run_curl = |edge_index| {
        let mut curl = Command::new("curl");
        (curl.arg("--cacert").arg(&cluster.ca_certificate))
            .args(["--ipv4", &cluster.get_url(edge_index, "/file")])
            .run_checked()
    };
    assert!(run_curl(0).is_err() && run_curl(1).is_err());
    assert!(cluster.connect(0, Mode::Tls13).is_err());
    assert_eq!(count_handshakes()?, handshake_count);
    assert_eq!(
        connect_from(&cluster, [127, 0, 1, 1], 0, Mode::Sha1)?
            .get("/file", &[])?
            .status,
        200
    );

    let error = run_command(&cluster, "unblock 127.0.0.1").unwrap_err();
    assert!(
        format!("{error:#}").contains("Still blocked: 127.0.0.0/24 in list manual"),
        "{error:#}"
    );
    run_command(&cluster, "unblock 127.0.0.0/24")?;
    wait_for_edges(&cluster, 0)?;
    wait_until("curl is served", || {
        run_curl(0).is_ok() && run_curl(1).is_ok()
    })?;
    create_get_command(&cluster, "/file", &cluster.create_directory()?.join("file"))
        .run_checked()?;
    Ok(())
}

#[test]
fn long_list_reaches_a_restarted_edge_and_one_more_block_sends_little() -> Result<()> {
    let cluster = Cluster::start(1, 1)?;
    let path = cluster.create_directory()?.join("list.csv");
    let load_list = |count: u32| {
        let rows = (0..count).map(|index| {
            format!(
                "{index};{}/28;\"a; b\"\r\n",
                Ipv4Addr::from_bits((10 << 24) + (index << 4))
            )
        });
        fs::write(
            &path,
            "\u{feff}id;cidr;note\r\n".to_owned() + &String::from_iter(rows),
        )?;
        cluster
            .create_admin_command("block --list crawlers --replace")
            .arg("--file")
            .arg(&path)
            .run_checked()
    };
    load_list(100_000)?;
    wait_for_edges(&cluster, 100_000)?;
    cluster.origins[0].restart()?;
    cluster.edges[0].restart()?;
    wait_for_edges(&cluster, 100_000)?;

    let read_control_bytes = || {
        anyhow::Ok(
            cluster.origins[0]
                .read_metrics()?
                .sum("splitkey_origin_sent_bytes_total{kind=\"control\"}"),
        )
    };
    let initial_bytes = read_control_bytes()?;
    assert!(initial_bytes > 500_000.0);
    run_command(&cluster, "block 192.0.2.7")?;
    wait_for_edges(&cluster, 100_001)?;
    assert!(read_control_bytes()? - initial_bytes < 50_000.0);

    assert!(load_list(0).is_err());
    load_list(1)?;
    wait_for_edges(&cluster, 2)?;
    assert_eq!(
        wait_for_json(&cluster, "blocks 10.0.0.5", Value::is_array)?,
        json!([{"network": "10.0.0.0/28", "list": "crawlers", "remaining_seconds": null}])
    );
    run_command(&cluster, "unblock --list crawlers")?;
    wait_for_edges(&cluster, 1)
}

#[test]
fn timed_block_ends_by_itself_and_not_early() -> Result<()> {
    let cluster = Cluster::start(3, 1)?;
    run_command(&cluster, "block 192.0.2.0/24 --for 7d")?;
    let start = Instant::now();
    run_command(&cluster, "block 127.0.0.1 --for 3s")?;
    let blocks = wait_for_json(&cluster, "blocks", |blocks| {
        blocks[0]["network"] == "192.0.2.0/24"
    })?;
    assert!(start.elapsed() >= Duration::from_secs(3));
    let remaining_seconds = blocks[0]["remaining_seconds"].as_u64().unwrap_or(0);
    assert!(
        (6 * 86_400..7 * 86_400).contains(&remaining_seconds),
        "{blocks}"
    );
    wait_for_edges(&cluster, 1)?;
    cluster.wait_until_serving(0)
}

#[test]
fn concurrent_commands_all_take_effect() -> Result<()> {
    let cluster = &Cluster::start(1, 1)?;
    thread::scope(|scope| {
        for index in 0..12 {
            scope.spawn(move || run_command(cluster, &format!("block 192.0.2.{index}")).unwrap());
        }
    });
    wait_for_edges(cluster, 12)
}
