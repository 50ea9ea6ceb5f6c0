use std::fs;

use anyhow::{Context, Result};
use rcgen::{CertificateParams, Issuer, KeyPair};
use splitkey_harness::{Cluster, ClusterOptions, Mode, Signal, TIMEOUT, wait_until};
use splitkey_load::{
    generator::{LoadGenerator, LoadOptions},
    history::Outcome,
};

use crate::{assert_contains, wait_for_load};

/// Replaces the site's ECDSA key and certificate, and returns the certificate in DER.
fn rotate_certificate(cluster: &Cluster) -> Result<Vec<u8>> {
    let site = cluster.state_directory.join("site");
    let ca_key = KeyPair::from_pem(&fs::read_to_string(site.join("ca.key"))?)?;
    let issuer = Issuer::from_ca_cert_pem(&fs::read_to_string(&cluster.ca_certificate)?, ca_key)?;
    let key = KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)?;
    let certificate =
        CertificateParams::new([cluster.hostname.clone()])?.signed_by(&key, &issuer)?;
    fs::write(site.join("ecdsa.key"), key.serialize_pem())?;
    fs::write(site.join("ecdsa.pem"), certificate.pem())?;
    Ok(certificate.der().to_vec())
}

fn fetch_certificate(cluster: &Cluster) -> Result<Vec<u8>> {
    let certificate = cluster
        .connect(0, Mode::Sha256)?
        .get_session()
        .peer_certificate();
    Ok(certificate
        .context("the server sent no certificate")?
        .to_der()?)
}

fn wait_for_log(cluster: &Cluster, origin_name: &str, expected_text: &str) -> Result<()> {
    let path = cluster.state_directory.join(origin_name).join("origin.log");
    wait_until(&format!("{path:?} contains {expected_text:?}"), || {
        fs::read_to_string(&path).is_ok_and(|log| log.contains(expected_text))
    })
}

#[test]
fn certificate_rotation_and_a_rolling_restart_interrupt_no_download() -> Result<()> {
    let cluster = Cluster::start_with(ClusterOptions::new(3, 4).with_regions(2))?;
    let options: LoadOptions = "--packages 100 --package-size 60kB --image-size 8MB --mix package=60,index=30,image=10 \
        --clients 48 --slow 0.9 --slow-rate 8MB --modes sha1=4,sha256=4,tls13=1 --duration 1h --threads 2"
        .parse()?;
    cluster.publish_corpus(&options.corpus, 1)?;
    let load = LoadGenerator::start(&cluster.get_target(), &options)?;
    let wait_for_downloads = || wait_for_load(&load, 200, 16);

    wait_for_downloads()?;
    let certificate = rotate_certificate(&cluster)?;
    for origin in &cluster.origins {
        origin.get_process().send_signal(Signal::HUP);
        wait_for_log(&cluster, &origin.name, "reloaded")?;
    }
    assert_eq!(fetch_certificate(&cluster)?, certificate);
    for node in cluster.origins.iter().chain(&cluster.edges) {
        wait_for_downloads()?;
        node.terminate()?;
        node.start()?;
        node.wait_until_ready()?;
    }
    wait_for_downloads()?;

    let report = load.stop_and_report()?;
    println!("{report}");
    report.ensure_correct()?;
    assert_eq!(
        (
            report.count_downloads(Outcome::Failed),
            report.interrupted_responses
        ),
        (0, 0)
    );
    assert!(
        report
            .statuses
            .keys()
            .all(|status| [200, 304].contains(status))
    );
    Ok(())
}

#[test]
fn a_failed_reload_keeps_the_certificate_and_still_reopens_the_access_log() -> Result<()> {
    let cluster = Cluster::start_with(
        ClusterOptions::new(1, 1).with_origin_setting("access_log.path=access.txt"),
    )?;
    let (origin, certificate) = (&cluster.origins[0], fetch_certificate(&cluster)?);
    let access_log = origin.config.with_file_name("access.txt");
    fs::remove_file(&access_log)?;
    fs::write(cluster.state_directory.join("site/ecdsa.key"), "")?;
    origin.get_process().send_signal(Signal::HUP);
    wait_for_log(&cluster, &origin.name, "ecdsa.key")?;
    assert_eq!(
        origin
            .read_metrics()?
            .sum("splitkey_last_reload_successful"),
        0.0
    );
    assert_eq!(fetch_certificate(&cluster)?, certificate);

    let certificate = rotate_certificate(&cluster)?;
    origin.set_config("http.listings", false)?;
    origin.get_process().send_signal(Signal::HUP);
    wait_for_log(
        &cluster,
        &origin.name,
        r#"the keys {"http"} need a restart"#,
    )?;
    assert_eq!(fetch_certificate(&cluster)?, certificate);
    cluster.get(0, "/last-request")?;
    origin.terminate()?;
    assert_contains(&fs::read_to_string(access_log)?, &["GET /last-request"]);
    Ok(())
}

#[test]
fn a_stalled_download_delays_the_exit_until_drain_timeout_or_sigint() -> Result<()> {
    let cluster =
        Cluster::start_with(ClusterOptions::new(1, 2).with_edge_setting("relay.send_timeout=1h"))?;
    cluster.publish_seeded_file("/image", 1, 64 << 20)?;
    cluster.edges[0].set_config("drain_timeout", "200ms")?;
    cluster.edges[0].restart()?;
    let mut clients = Vec::new();
    for (index, edge) in cluster.edges.iter().enumerate().rev() {
        let mut client = cluster.connect(index, Mode::Sha1)?;
        client.send_request("GET", "/image", &[])?;
        client.read_head()?;
        clients.push(client);
        edge.get_process().send_signal(Signal::TERM);
        wait_until("the edge reports its drain", || !edge.is_ready())?;
    }
    cluster.edges[0].get_process().wait_for_exit(TIMEOUT)?;
    let process = cluster.edges[1].get_process();
    assert!(process.is_running());
    process.send_signal(Signal::INT);
    process.wait_for_exit(TIMEOUT)
}

#[test]
fn a_starting_edge_serves_a_client_that_arrives_before_its_first_link() -> Result<()> {
    let cluster = Cluster::start(1, 1)?;
    let context = Mode::Sha256
        .create_context_builder(&cluster.ca_certificate)?
        .build();
    cluster.edges[0].kill()?;
    cluster.origins[0].pause_and_wait()?;
    cluster.edges[0].start()?;
    let mut socket = None;
    wait_until("the edge listens", || {
        socket = std::net::TcpStream::connect(cluster.addresses[0]).ok();
        socket.is_some()
    })?;
    assert!(!cluster.edges[0].is_ready());
    cluster.origins[0].resume();
    let session = splitkey_harness::tls::create_session(&context, &cluster.hostname)?;
    assert!(session.connect(socket.unwrap())?.ssl().is_init_finished());
    Ok(())
}
