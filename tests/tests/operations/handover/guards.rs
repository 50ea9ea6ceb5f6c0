//! What `restart`, `reload` and `doctor` refuse.

use std::{fs, net::TcpListener, time::Instant};

use anyhow::Result;
use splitkey_harness::{Cluster, Node};

use super::{assert_failure, restart_in_place, send_command};
use crate::assert_contains;

#[test]
fn restart_that_would_lose_the_quorum_is_refused() -> Result<()> {
    let cluster = Cluster::start(3, 1)?;
    let (origin, dead_origin) = (&cluster.origins[0], &cluster.origins[2]);
    origin.restart()?;
    dead_origin.kill()?;
    cluster.publish_files(&[("/file", "content")])?;
    assert_failure(
        send_command(&cluster, "restart", origin)?,
        "first repair or remove origin-2",
    );
    assert_eq!(cluster.get(0, "/file")?.get_text(), "content");
    dead_origin.restart()?;
    restart_in_place(&cluster, origin).map(drop)
}

#[test]
fn simultaneous_restarts_keep_the_quorum() -> Result<()> {
    let cluster = &Cluster::start(3, 1)?;
    cluster.origins.iter().try_for_each(Node::restart)?;
    let outputs: Vec<_> = std::thread::scope(|scope| {
        let threads = Vec::from_iter(cluster.origins.iter().map(|origin| {
            scope.spawn(move || Ok((send_command(cluster, "restart", origin)?, Instant::now())))
        }));
        let outputs = threads.into_iter().map(|thread| thread.join().unwrap());
        outputs.collect::<Result<_>>()
    })?;
    let mut end_times = Vec::new();
    for (output, end_time) in outputs {
        if output.status.success() {
            end_times.push(end_time);
        } else {
            assert_failure(output, "restart refused");
        }
    }
    end_times.sort();
    // A handover takes 2 s, so restarts that end less far apart have overlapped.
    let is_sequential = (end_times.windows(2)).all(|pair| (pair[1] - pair[0]).as_secs() >= 1);
    assert!(!end_times.is_empty() && is_sequential, "{end_times:?}");
    Ok(())
}

#[test]
fn two_origins_restart_in_turn() -> Result<()> {
    let cluster = Cluster::start(2, 1)?;
    cluster.origins.iter().try_for_each(Node::restart)?;
    for origin in &cluster.origins {
        restart_in_place(&cluster, origin)?;
    }
    cluster.wait_until_serving(0)
}

#[test]
fn doctor_and_restart_find_what_would_fail_the_new_origin() -> Result<()> {
    let cluster = Cluster::start(1, 1)?;
    let origin = &cluster.origins[0];
    origin.restart()?;
    let original = fs::read(&origin.config)?;
    let occupant = TcpListener::bind("127.0.0.1:0")?;
    let link_address = origin.read_config()?["link_address"].clone();
    for (key, value) in [
        ("metrics_address", &*occupant.local_addr()?.to_string()),
        (
            "metrics_address",
            &format!("0.0.0.0:{}", origin.metrics_address.port()),
        ),
        ("metrics_address", link_address.as_str().unwrap()),
        ("link_address", &occupant.local_addr()?.to_string()),
        ("region", "EU-West"),
        ("consensus.election_timeout", "10ms"),
        ("ca_private_key", "origin.key"),
        ("data_directory", "origin.key/data"),
        ("access_log.path", "absent/access.log"),
    ] {
        origin.set_config(key, value)?;
        for command in ["doctor", "restart"] {
            let output = send_command(&cluster, command, origin)?;
            assert_eq!(output.status.code(), Some(1), "{key}: {output:?}");
            assert_contains(&(output.stdout + &output.stderr), &[key]);
        }
        fs::write(&origin.config, &original)?;
    }
    origin.set_config("data_directory", "empty")?;
    assert_failure(send_command(&cluster, "restart", origin)?, "data_directory");
    assert!(origin.get_process().is_running() && origin.is_ready());
    Ok(())
}

#[test]
fn certificate_that_peers_would_reject_replaces_no_valid_one() -> Result<()> {
    let cluster = Cluster::start(1, 1)?;
    let (origin, site) = (&cluster.origins[0], cluster.state_directory.join("site"));
    origin.restart()?;
    let key = rcgen::KeyPair::from_pem(&fs::read_to_string(site.join("ecdsa.key"))?)?;
    for (first_year, expected_text) in [(2019, "expired at"), (2999, "is not valid until")] {
        let mut parameters = rcgen::CertificateParams::new([cluster.hostname.clone()])?;
        parameters.not_before = rcgen::date_time_ymd(first_year, 1, 1);
        parameters.not_after = rcgen::date_time_ymd(first_year + 1, 1, 1);
        fs::write(site.join("ecdsa.pem"), parameters.self_signed(&key)?.pem())?;
        for command in ["reload", "restart"] {
            assert_failure(send_command(&cluster, command, origin)?, expected_text);
        }
    }
    let edge = &cluster.edges[0];
    let other_authority = splitkey_link::Authority::generate()?;
    fs::write(
        edge.config.with_file_name("cluster-ca.pem"),
        other_authority.certificate_pem(),
    )?;
    assert_failure(
        send_command(&cluster, "reload", edge)?,
        "ca_certificate does not validate",
    );
    cluster.wait_until_serving(0)
}
